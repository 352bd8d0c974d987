# Covered by: one_rack_takes_over_from_busy_nodes
"""Busy nodes without transfers keep their leaders in a rack cut, so a client in the preferred rack loses half of the groups.

Steps, on 4 nodes with 16 groups and default settings:
1. The Rust client reaches both racks, and sends 48,000 calls/s, a tenth of them payments. --control sends 2,000 calls/s.
2. Cut the racks. After 2 s, a generated client that reaches only rack-a, the preferred rack, reads each group for 3 s.

Expected: it reads every group. Duration: about 20 s.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from ledger_support import run_load
from support import IS_CONTROL, LocalCluster, create_stub, grpc, log_pb2, report_result
from namespace_support import call_with_retries

GROUP_COUNT = 16


def is_readable(group):
    try:
        return bool(call_with_retries(rack_a_stubs, "Get", log_pb2.GetRequest(group=group, keys=[b"alice"]), 3))
    except grpc.RpcError:
        return False


with LocalCluster(4, GROUP_COUNT) as cluster:
    cluster.wait_until_paired()
    rack_a_stubs = [create_stub(endpoint) for endpoint in cluster.endpoints[::2]]
    with run_load(cluster, 2000 if IS_CONTROL else 48_000, 30, {"payment": 0.1, "get": 0.9}) as load:
        time.sleep(8)
        assert load.poll() is None, f"the load has exited with status {load.returncode}"
        cluster.inject_fault("cut", "--from", "rack-a", "--to", "rack-b")
        time.sleep(2)
        with ThreadPoolExecutor(GROUP_COUNT) as executor:
            readable_count = sum(executor.map(is_readable, range(GROUP_COUNT)))

report_result(
    f"the client in rack-a reads {GROUP_COUNT} groups",
    f"it reads {readable_count} of {GROUP_COUNT} groups",
    readable_count == GROUP_COUNT,
)
