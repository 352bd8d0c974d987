"""Node 0 reaches the leader, but all its calls fail while its relay is cut off from both replicas.

With --control, no link is cut.
"""

import time

from access_support import AccessCluster, call_method, is_error
from support import IS_CONTROL, append_with_retries, create_payment, log_pb2, report_result

with AccessCluster() as cluster:
    stub = cluster.create_stubs("payments")[0]
    cluster.wait_until_paired()
    placements = stub.GetMetadata(log_pb2.GetMetadataRequest(), timeout=10).groups
    group = [placement.secondary_node_id for placement in placements].index(4)
    append_with_retries([stub], create_payment(group))
    for receivers in () if IS_CONTROL else ("rack-b", "node:4"):
        cluster.inject_fault("cut", "--from", "node:2", "--to", receivers)
    results, deadline = [], time.monotonic() + 4
    while time.monotonic() < deadline:
        results.append(call_method(stub.Append, create_payment(group)))
    errors = list(filter(is_error, results))
    print(*errors[:1])

report_result("no call fails", f"{len(errors)} of {len(results)} calls fail", not errors)
