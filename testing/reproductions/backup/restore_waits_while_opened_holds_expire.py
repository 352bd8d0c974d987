# Covered by: restored_hold_keeps_its_remaining_time_until_all_groups_are_open
"""A restore opens some groups and then waits for a failed node. The holds of the open groups expire meanwhile.

Steps:
1. Create a hold of 12 s in group 1, take a backup, and capture the hold.
2. Restore the backup into a cluster whose node of group 1 has a slow disk, so that group 0 is loaded first.
3. Kill a node of group 0 once that group is loaded, and start it 16 s later. --control kills it before group 0 is loaded.
4. Repeat the acknowledged capture as soon as the restore has succeeded (docs/backup.md, step 6).

Expected: the capture is applied, because the timeouts of holds run from the end of the restore. Duration: about 30 s.
"""

import subprocess
import time

from backup_support import BackupCluster, CallError, create_restore_target
from command_support import start_twinlog, stop_process
from support import IS_CONTROL, log_pb2, report_result, wait_until

HOLD_TIMEOUT_S, OUTAGE_S, FLUSH_DELAY_MS = 12, 16, 700


def send_transfer(cluster, idempotency_key, **fields):
    return cluster.append_records(1, [], idempotency_key=idempotency_key, transfer=log_pb2.Transfer(**fields))


def capture_hold(cluster):
    credit = log_pb2.Credit(group=1, key=b"shop", amount=50)
    return send_transfer(cluster, b"capture", hold_id=b"order", credits=[credit])


def get_restore_phase(cluster, group):
    """Inspects group, which changes nothing."""
    call = log_pb2.Call(id=1, timeout_ms=2000, restore=log_pb2.RestoreRequest(group=group))
    return next(cluster.stubs[0].Batch(iter([log_pb2.BatchRequest(calls=[call])]))).replies[0].restore.state.phase


def list_replica_node_ids(cluster, group):
    placement = cluster.stubs[0].GetMetadata(log_pb2.GetMetadataRequest()).groups[group]
    return {placement.primary_node_id, placement.secondary_node_id}


with BackupCluster(group_count=2) as source, create_restore_target(2, node_count=4) as target:
    url = source.directory / "backup"
    hold = log_pb2.NewHold(id=b"order", amount=50, timeout_ms=HOLD_TIMEOUT_S * 1000)
    send_transfer(source, b"authorize", payer=log_pb2.Payer(key=b"alice", minimum=-50), new_hold=hold)
    source.run_backup_once(url)
    capture_hold(source)

    target.wait_until_paired()
    first_node_ids, second_node_ids = (list_replica_node_ids(target, group) for group in range(2))
    failed_node_id, slow_node_id = max(first_node_ids - second_node_ids), max(second_node_ids - first_node_ids)
    target.inject_fault("slow_disk", "--target", f"node:{slow_node_id}", "--delay-ms", FLUSH_DELAY_MS)
    restore = start_twinlog("backup", "restore", "--from", url, cluster=target, stderr=subprocess.PIPE, text=True)
    try:
        phase = log_pb2.RESTORE_PHASE_LOADING if IS_CONTROL else log_pb2.RESTORE_PHASE_LOADED
        assert wait_until(lambda: get_restore_phase(target, 0) == phase, 20, 0.01), f"group 0 has no phase {phase}"
        target.inject_fault("kill", "--target", f"node:{failed_node_id}")
        time.sleep(OUTAGE_S)
        assert restore.poll() is None, f"the restore has not waited for node {failed_node_id}"
        target.run_command("local", "heal")
        error_text = restore.communicate(timeout=60)[1]
        assert restore.returncode == 0, f"the restore has failed: {error_text[-300:]}"
    finally:
        stop_process(restore)
    try:
        capture_hold(target)
        outcome = "applied"
    except CallError as error:
        outcome = str(error)
    report_result("the repeated capture is applied", f"the repeated capture is {outcome}", outcome == "applied")
