# Covered by: restore_fails_until_the_store_has_recorded_its_end
"""If the witness is down when a restore ends, no hold expires, and a new hold can be captured long after its deadline.

Steps, with default settings:
1. Take a backup, and start a cluster with --for-restore. Kill its witness once all groups are paired.
   --control leaves it running. --one-leader instead cuts only the leader of group 1 off from it.
2. Restore the backup. If that fails and names the witness, start the witness, and wait until the nodes reach it.
   --interrupt first kills a run after its summary. The status must then show an unfinished restore.
3. Open a new hold of 2 s, and capture it 12 s later.

Expected: the capture fails with HOLD_NOT_OPEN. Duration: about 20 s.
"""

import subprocess
import sys
import time

from backup_support import BackupCluster, CallError, create_restore_target
from command_support import start_twinlog, stop_process
from support import IS_CONTROL, log_pb2, report_result

HOLD_TIMEOUT_S, CAPTURE_DELAY_S = 2, 12


def send_transfer(cluster, idempotency_key, **fields):
    return cluster.append_records(1, [], idempotency_key=idempotency_key, transfer=log_pb2.Transfer(**fields))


with BackupCluster(group_count=2) as source, create_restore_target(2, node_count=2) as target:
    url = source.directory / "backup"
    credit = log_pb2.Credit(group=1, key=b"alice", amount=50)
    send_transfer(source, b"deposit", payer=log_pb2.Payer(key=b"bank", minimum=-50), credits=[credit])
    source.run_backup_once(url)
    target.wait_until_paired()
    if "--one-leader" in sys.argv and not IS_CONTROL:
        for group in range(2):
            target.run_command("cluster", "move-leader", group, "--to", group)
        target.wait_until_paired()
        target.inject_fault("cut", "--from", "node:1", "--to", "witness")
    elif not IS_CONTROL:
        target.inject_fault("kill", "--target", "witness")
    if "--interrupt" in sys.argv and not IS_CONTROL:
        process = start_twinlog("backup", "restore", "--from", url, cluster=target, stdout=subprocess.PIPE, text=True)
        process.stdout.readline()
        time.sleep(2)
        stop_process(process)
        if "UNFINISHED RESTORE" not in target.run_command("cluster", "status"):
            report_result("an unfinished restore", "the status shows none", False)
    result = target.restore_backup(url, "--timeout", "10s", check=False)
    if result.returncode:
        assert "witness store" in result.stderr, result.stderr
        target.run_command("local", "heal")
        time.sleep(10)
    hold = log_pb2.NewHold(id=b"order", amount=50, timeout_ms=HOLD_TIMEOUT_S * 1000)
    send_transfer(target, b"authorize", payer=log_pb2.Payer(key=b"alice"), new_hold=hold)
    time.sleep(CAPTURE_DELAY_S)
    try:
        send_transfer(target, b"capture", hold_id=b"order", credits=[log_pb2.Credit(group=1, key=b"shop", amount=50)])
        outcome = "applied"
    except CallError as error:
        outcome = str(error)

report_result("the late capture fails with HOLD_NOT_OPEN", f"the late capture is {outcome}", "HOLD_NOT_OPEN" in outcome)
