# Covered by: groups_of_a_winner_with_a_full_disk_do_not_wait_for_a_long_claim
"""With an S3 witness, a survivor with a full disk serves no read or trim for 16 s after the crash of its only peer.

Steps, on 2 nodes with 8 groups, MinIO and default settings:
1. Make a payment in each group. Fill the disk of node 1, so that node 0 leads all groups. --control omits the full disk.
2. Kill node 0, and read each group from node 1.

Expected: each group answers within 3 s. Duration: about 35 s. Needs minio.
"""

import time

from rollback_support import IS_CONTROL, FaultCluster
from support import append_with_retries, create_payment, create_stub, grpc, log_pb2, report_result, wait_until

GROUP_COUNT, MAX_STALL_S = 8, 3


def is_readable(stub, group):
    try:
        stub.Get(log_pb2.GetRequest(group=group, keys=[b"alice"]), timeout=1)
    except grpc.RpcError:
        return False
    return True


with FaultCluster() as cluster:
    cluster.start_minio()
    cluster.start_cluster(GROUP_COUNT, has_cas_service=False)
    stubs = [create_stub(endpoint) for endpoint in cluster.endpoints]
    for group in range(GROUP_COUNT):
        append_with_retries(stubs, create_payment(group))
    time.sleep(3)
    cluster.set_faults(1, {"disk": {"full": not IS_CONTROL}})
    time.sleep(3)
    assert cluster.wait_until_paired(10), "the groups are not paired before the crash"
    cluster.stop_process("node-0")
    crash_time = time.monotonic()
    wait_until(lambda: all(is_readable(stubs[1], group) for group in range(GROUP_COUNT)), 60, 0.05)
    stall_s = time.monotonic() - crash_time
    cluster.print_log_lines("rack_claim")

report_result(f"each group answers within {MAX_STALL_S} s", f"the stall is {stall_s:.1f} s", stall_s <= MAX_STALL_S)
