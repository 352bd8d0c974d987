# Covered by: snapshot_excludes_a_later_time_mark
"""`restore --until` takes the time marks that an idle group has logged after the snapshot, and ages its holds up to them.

Steps:
1. Create a hold of 20 s, and note a snapshot time 0.5 s later.
2. After 16 s, change the leader, which logs a time mark. An idle group also logs one every hour. --control keeps the leader.
3. Capture the hold, run the backup, and restore the snapshot.
4. Repeat the capture 6 s after the restore.

Expected: the capture is applied, because the hold had over 19 s left at the snapshot. Duration: about 30 s.
"""

import time

from backup_support import BackupCluster, CallError, create_restore_target
from support import IS_CONTROL, get_leader, get_unix_ms, log_pb2, report_result

HOLD_TIMEOUT_S, IDLE_S, REPEAT_DELAY_S = 20, 16, 6


def send_transfer(cluster, idempotency_key, **fields):
    return cluster.append_records(0, [], idempotency_key=idempotency_key, transfer=log_pb2.Transfer(**fields))


def capture_hold(cluster):
    credit = log_pb2.Credit(group=0, key=b"shop", amount=50)
    return send_transfer(cluster, b"capture", hold_id=b"order", credits=[credit])


def get_deadline_ms(cluster):
    """Returns 0 unless the hold is open."""
    reply = cluster.send_request("Get", log_pb2.GetRequest(group=0, hold_ids=[b"order"]))
    return reply.results[0].record.system.hold.deadline_ms


with BackupCluster() as source, create_restore_target(1) as target:
    url = source.directory / "backup"
    source.run_backup_once(url)
    hold = log_pb2.NewHold(id=b"order", amount=50, timeout_ms=HOLD_TIMEOUT_S * 1000)
    send_transfer(source, b"authorize", payer=log_pb2.Payer(key=b"alice", minimum=-50), new_hold=hold)
    time.sleep(0.5)
    snapshot_time = get_unix_ms()
    expected_ms = get_deadline_ms(source) - snapshot_time
    time.sleep(IDLE_S)
    if not IS_CONTROL:
        source.run_command("cluster", "move-leader", 0, "--to", 1 - get_leader(source.stub))
    capture_hold(source)
    source.run_backup_once(url)

    target.restore_backup(url, "--until", snapshot_time)
    restore_time = get_unix_ms()
    time.sleep(1)
    remaining_ms = max(get_deadline_ms(target) - restore_time, 0)
    time.sleep(REPEAT_DELAY_S - 1)
    try:
        capture_hold(target)
        outcome = "applied"
    except CallError as error:
        outcome = error.name
    report_result(
        f"the hold has at least {expected_ms} ms left, and its capture after {REPEAT_DELAY_S} s is applied",
        f"it has {remaining_ms} ms left, and the capture is {outcome}",
        outcome == "applied",
    )
