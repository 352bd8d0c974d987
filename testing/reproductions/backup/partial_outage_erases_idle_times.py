# Covered by: idle_times_stay_selectable_while_one_group_is_down_and_another_changes
"""A backup forgets the idle times that it has offered once one group fails and another takes a write.

Steps, on 4 nodes with default settings. Group 0 is on nodes 0 and 1, and group 1 on nodes 2 and 3:
1. Start `backup run`, write to both groups, and note a time 4 s later. Wait until `verify` offers it as an idle time.
2. Kill nodes 0 and 1. --control omits that. Write to group 1, and wait until the backup has stored that.
3. Restore to the noted time.

Expected: the restore succeeds. Duration: about 30 s.
"""

import time

from backup_support import create_restore_target
from command_support import run_json, start_twinlog, stop_process, stop_replicas_of_group_zero, summarize_output
from ledger_support import LedgerCluster
from support import IS_CONTROL, get_unix_ms, report_result, wait_until

with LedgerCluster(2) as source, create_restore_target(2) as target:
    url = source.directory / "backup"

    def verify_backup():
        return run_json("backup", "verify", "--from", url)

    backup = start_twinlog("backup", "run", "--to", url, "--interval", "500ms", cluster=source)
    try:
        for group in range(2):
            source.put_key(group, b"first")
        time.sleep(4)
        until_ms = get_unix_ms()
        assert wait_until(lambda: (verify_backup()["idle_until_ms"] or 0) > until_ms, 10), "the time is not offered"
        if not IS_CONTROL:
            stop_replicas_of_group_zero(source)
        source.put_key(1, b"second")
        assert wait_until(lambda: verify_backup()["record_count"] == 3, 60), "the backup lacks the write after 60 s"
    finally:
        stop_process(backup)
    result = target.restore_backup(url, "--until", until_ms, check=False)

report_result("exit status 0", f"exit status {result.returncode}: {summarize_output(result)}", result.returncode == 0)
