# Covered by: consumer_keeps_no_repeated_groups
"""The node keeps the decoded request of each Consume stream, and does not charge it to any buffer.

1. Start two nodes with the default buffers.
2. A read-only name opens Consume streams until the node refuses one. Each request is under 4 MiB, and lists group 0
   four million times.

Expected: the requests are refused, or the client holds "about 128 MiB at most". --control lists the group once.
"""

import sys

from access_support import GuardedCluster
from support import describe_error, grpc, log_pb2, report_result

MAX_GROWTH_MIB = 160
request = log_pb2.ConsumeRequest(groups=[0] * (1 if "--control" in sys.argv else 4_190_000))

# With a higher budget, the node takes 448 MiB at once under load. The buffers are those of the default budget.
with GuardedCluster(settings=["storage.memory_budget_mb=768", "limits.max_buffer_mb=256"]) as cluster:
    cluster.issue_certificate("points", "read-only", [("read", "loyalty/")])
    cluster.wait_until_paired()
    stub, streams, initial_mib = cluster.create_log_stub("points", 0), [], cluster.get_peak_rss_mib(0)
    try:
        while len(streams) < 50:
            next(stream := stub.Consume(request, timeout=60))
            streams.append(stream)
    except grpc.RpcError as error:
        print(describe_error(error))
    growth_mib = cluster.get_peak_rss_mib(0) - initial_mib

report_result(
    f"the node's resident memory grows by at most {MAX_GROWTH_MIB} MiB",
    f"it grows by {growth_mib} MiB with {len(streams)} open streams",
    growth_mib <= MAX_GROWTH_MIB,
)
