# Covered by: end_of_another_backup_withdraws_no_time
"""The end of one backup makes another one withdraw its snapshots, in a cluster that has only run format version 6.

Steps, with default settings:
1. Append a record to both groups, and commit the cursor of a consumer in group 0. Run two backups at different URLs.
2. Delete the cursor of the first backup, as docs/backup.md says. --control omits this step. Continue the second backup.
3. The consumer commits its last record of group 0, which takes no further append. With --trim, that group is trimmed instead.
4. Pay 100 in group 1, note a time 1 s later, and pay 1 after another second.
5. Continue the second backup, and restore the noted time from it.

Expected: the restore succeeds with the balance 100. Duration: about 10 s.
"""

import sys
import time

from backup_support import BackupCluster, create_restore_target
from command_support import summarize_output
from ledger_support import get_balance
from support import IS_CONTROL, create_payment, get_unix_ms, log_pb2, report_result

with BackupCluster(group_count=2) as source:
    old_url, url = source.directory / "old-backup", source.directory / "backup"
    for group in range(2):
        source.append_records(group, [{"value": b"first"}])
    source.send_request("CommitCursor", log_pb2.CommitCursorRequest(group=0, name="billing", offset=0))
    old_cursor = source.run_backup_once(old_url)["cursor"]
    source.run_backup_once(url)
    if not IS_CONTROL:
        source.run_command("cursor", "delete", old_cursor, "--holding")
    source.run_backup_once(url)

    if "--trim" in sys.argv:
        source.trim_group(0, 1)
    else:
        source.send_request("CommitCursor", log_pb2.CommitCursorRequest(group=0, name="billing", offset=1))
    source.send_request("Append", create_payment(1, delta=100))
    time.sleep(1)
    until_ms = get_unix_ms()
    time.sleep(1)
    source.send_request("Append", create_payment(1, delta=1))
    source.run_backup_once(url)

    with create_restore_target(2) as target:
        result = target.restore_backup(url, "--until", until_ms, check=False)
        balance = None if result.returncode else get_balance(target.stub, 1, b"alice")

report_result(
    "exit status 0, and the balance 100",
    f"exit status {result.returncode}, and the balance {balance}: {summarize_output(result)}",
    balance == 100,
)
