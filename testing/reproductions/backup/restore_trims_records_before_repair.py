# Covered by: restored_group_keeps_its_records_until_all_groups_are_repaired
"""Retention in a restored cluster trims the records that the restore's own repair of credits still needs.

Steps, on 4 nodes with a retention age of 20 s. Group 0 is on nodes 0 and 1, and group 1 on nodes 2 and 3:
1. Stop rack b. Alice in group 0 pays Bob in group 1. Rack a loses its disks. Recover group 0 with --skip-repair.
2. Run the backup, and wait until its snapshot is older than the retention age.
3. Restore it, and interrupt the command before its repair. --control does not interrupt it.
4. Run the restore again once retention has run, or after 40 s.

After the payments without rack b, all groups but group 0 catch up.

Expected: the rerun finishes the restore, and the trial balance is 0. Duration: about 45 s.
"""

import subprocess
import time

from ledger_support import LedgerCluster, stop_rack_b
from support import IS_CONTROL, log_pb2, report_result, wait_until

ALICE, BOB, RETENTION_AGE_S = (0, b"alice"), (1, b"bob"), 20


def get_start_offset():
    return target.call_with_retries("ListCursors", log_pb2.ListCursorsRequest(group=1)).start_offset


with LedgerCluster(2) as source, LedgerCluster(2, is_restore_target=True) as target:
    url = source.directory / "backup"
    for cluster in (source, target):
        cluster.run_command("cluster", "retention", "--retention-age", f"{RETENTION_AGE_S}s", "--yes")
    source.put_key(1, b"first")
    time.sleep(1)
    for group in (1, 0):
        source.put_key(group, b"before-the-loss")
        time.sleep(1)
    source.run_step("backup", "run", "--to", url, "--once")
    with stop_rack_b(source):
        source.send_transfer(b"lost", ALICE, BOB, 100)
    source.lose_rack_a()
    source.run_step("cluster", "recover", "--group", 0, "--keep-node", 1, "--accept-data-loss", "--skip-repair")
    source.wait_until_paired()
    # A backup of format 5 has no such cursor, so the restore itself must keep the records.
    source.run_step("cursor", "delete", "credits-repair", "--holding", check=False)
    # A trim starts a checkpoint. Retention sees only the records in segments.
    source.call_with_retries("Trim", log_pb2.TrimRequest(group=1, before_offset=1))
    for group in range(2):
        source.put_key(group, b"later")
    source.run_step("backup", "run", "--to", url, "--once")
    time.sleep(RETENTION_AGE_S + 5)

    arguments = ["backup", "restore", "--from", url]
    with subprocess.Popen(target.create_command(*arguments), stdout=subprocess.PIPE, text=True) as process:
        for line in process.stdout:
            print(line, end="")
            if line.startswith("restored") and not IS_CONTROL:
                process.terminate()
    assert IS_CONTROL or process.returncode < 0, f"the first run has exited with status {process.returncode}"
    exit_status = process.returncode
    if not IS_CONTROL:
        wait_until(lambda: get_start_offset() > 2, 40)
        exit_status = target.run_step(*arguments, check=False).returncode
    trial_balance = target.get_trial_balance()
    got = f"the restore exits with {exit_status}; trial balance {trial_balance}; start_offset {get_start_offset()}"

report_result("exit status 0 and trial balance 0", got, (exit_status, trial_balance) == (0, 0))
