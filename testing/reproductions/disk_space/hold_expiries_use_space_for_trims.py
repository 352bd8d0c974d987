# Covered by: expiries_of_holds_leave_the_space_for_a_trim
"""On a full disk, the expiries of holds use up min_free_disk_mb, and a trim then frees nothing on one replica.

Steps (needs root, for a tmpfs):
1. Start 2 nodes with min_free_disk_mb = 8. Append 200 MB without keys, and open 200,000 holds with a timeout of 20 s.
   With --control their timeout is one hour.
2. Another program fills both disks to 1 MiB below min_free_disk_mb. Wait until 10 s after the deadline of the holds.
3. Trim the 200 MB, which is twice what all expiries write.

Expected: within 40 s of the trim, an append with min_copies = 2 succeeds. Duration: about 80 s.
"""

import errno
import os
import sys
import time

from storage_support import MIB, StorageCluster
from support import describe_error, grpc, log_pb2, report_result, wait_until

MIN_FREE_MIB, HOLD_COUNT, BATCH_SIZE, HOLD_TIMEOUT_S, RECOVERY_TIMEOUT_S = 8, 200_000, 500, 20, 40


def create_hold_call(call_id):
    timeout_ms = 1000 * (3600 if "--control" in sys.argv else HOLD_TIMEOUT_S)
    payer = log_pb2.Payer(key=os.urandom(50).hex().encode(), minimum=-(2**63))
    hold = log_pb2.NewHold(id=os.urandom(32).hex().encode(), amount=5, timeout_ms=timeout_ms)
    transfer = log_pb2.Transfer(payer=payer, new_hold=hold)
    return log_pb2.Call(id=call_id, append={"group": 0, "idempotency_key": os.urandom(16), "transfer": transfer})


def open_holds():
    for _ in range(HOLD_COUNT // BATCH_SIZE):
        request = log_pb2.BatchRequest(calls=map(create_hold_call, range(BATCH_SIZE)))
        list(cluster.stubs[0].Batch(iter([request]), timeout=20))


def fill_disk(node_id):
    """Repeats an allocation that has failed because the node has taken space since it was measured."""
    while True:
        try:
            return cluster.fill_disk(node_id, (MIN_FREE_MIB - 1) * MIB)
        except OSError as error:
            if error.errno != errno.ENOSPC or cluster.get_free_bytes(node_id) == 0:
                raise


def fill_disks():
    """Repeats the allocation, because a full node deletes its unused files."""
    for _ in range(10):
        for node_id in range(2):
            if cluster.get_free_bytes(node_id) > (MIN_FREE_MIB - 1) * MIB:
                fill_disk(node_id)
        time.sleep(1)


def get_call_error(method_name, request):
    try:
        cluster.call_with_retries(method_name, request, 5)
    except grpc.RpcError as error:
        return describe_error(error)
    return None


def list_free_kib():
    return [cluster.get_free_bytes(node_id) >> 10 for node_id in range(2)]


with StorageCluster(settings=["storage.checkpoint_mb=4", f"storage.min_free_disk_mb={MIN_FREE_MIB}"]) as cluster:
    for node_id in range(2):
        cluster.mount_tmpfs(node_id, 550)
    cluster.start_cluster(1)
    for _ in range(200):
        trim_offset = cluster.append_records(0, [{"value": os.urandom(10_000)}] * 100)
    open_holds()
    deadline = time.monotonic() + HOLD_TIMEOUT_S
    fill_disks()
    time.sleep(max(deadline + 10 - time.monotonic(), 0))
    free_kib_before_trim = list_free_kib()
    trim_error = get_call_error("Trim", log_pb2.TrimRequest(group=0, before_offset=trim_offset))
    append = log_pb2.AppendRequest(group=0, min_copies=2, records=[{"value": b"v"}])
    has_recovered = wait_until(lambda: not get_call_error("Append", append), RECOVERY_TIMEOUT_S, 1)
    result = (
        f"free KiB before the trim: {free_kib_before_trim}, at the end: {list_free_kib()}; trim error: {trim_error}; "
        f"append error: {get_call_error('Append', append)}; "
        f"get error: {get_call_error('Get', log_pb2.GetRequest(group=0, keys=[b'absent']))}"
    )
    print(cluster.run_command("cluster", "status").stdout)
report_result(f"an append with two copies within {RECOVERY_TIMEOUT_S} s of the trim", result, has_recovered)
