# Covered by: idle_time_selects_the_same_snapshot_after_the_backup_has_grown
"""An interrupted restore to a time of an idle period cannot be repeated once the backup has grown.

Steps:
1. Pay 100 and take a backup. Note a time 1 s later, and continue the backup after another second.
2. Restore the noted time into a new cluster whose disks are slow, and kill the command once it has locked a group.
3. Pay 1 in the source, and continue the backup. --control omits this step.
4. Run the same restore command again.

Expected: it continues at the same snapshot, with the balance 100. Duration: about 15 s.
"""

import time

from backup_support import BackupCluster
from command_support import run_twinlog, start_twinlog, stop_process, summarize_output
from ledger_support import create_stubs, get_balance
from support import IS_CONTROL, ProcessCluster, create_payment, get_unix_ms, report_result

with BackupCluster() as source, ProcessCluster(2) as target:
    url = source.directory / "backup"
    source.send_request("Append", create_payment(0, delta=100))
    for _ in range(2):  # The second run stores the commit of the backup's cursor.
        source.run_backup_once(url)
    time.sleep(1)
    until_ms = get_unix_ms()
    time.sleep(1)
    source.run_backup_once(url)

    target.start_cluster(1)
    arguments = ["backup", "restore", "--from", url, "--until", until_ms, "--endpoints", ",".join(target.endpoints)]
    for node_id in range(2):
        target.set_faults(node_id, {"disk": {"flush_delay_ms": 300}})
    restore, deadline = start_twinlog(*arguments), time.monotonic() + 20
    while "UNFINISHED RESTORE" not in target.run_command("cluster", "status").stdout:
        assert time.monotonic() < deadline and restore.poll() is None, "the restore was not interrupted"
    stop_process(restore)
    for node_id in range(2):
        target.set_faults(node_id, {})

    if not IS_CONTROL:
        source.send_request("Append", create_payment(0))
        source.run_backup_once(url)
    result = run_twinlog(*arguments)
    balance = None if result.returncode else get_balance(create_stubs(target)[0], 0, b"alice")

report_result(
    "exit status 0, and the balance 100",
    f"exit status {result.returncode}, and the balance {balance}: {summarize_output(result)}",
    balance == 100,
)
