# Covered by: consumer_of_all_groups_fits_into_the_smallest_memory_budget
"""An idle node with a small memory budget refuses every Consume stream of a few groups, with an error that asks for a retry.

Steps:
1. Start two nodes with storage.memory_budget_mb = 128, and 8 groups. That is the documented need of a node, and the
   default in a container with 256 MiB.
2. Append one payment to each group.
3. Open a Consume stream for all groups, as the only call of the cluster. Repeat that on both nodes for 10 s, as
   docs/reference/consumers.md#generated-stubs asks after RESOURCE_EXHAUSTED.

Expected: the stream delivers the 8 payments (N6, N17, N20).
--control leaves the memory budget at its default.
"""

import sys
import time

from support import (
    ProcessCluster,
    append_with_retries,
    create_payment,
    create_stub,
    describe_error,
    grpc,
    log_pb2,
    report_result,
)

GROUP_COUNT, MEMORY_BUDGET_MB = 8, 128


def count_consumed_records(stub):
    record_count = 0
    for reply in stub.Consume(log_pb2.ConsumeRequest(), timeout=5):
        record_count += sum(len(page.records) for page in reply.pages)
        if record_count == GROUP_COUNT:
            break
    return record_count


node_flags = [] if "--control" in sys.argv else ["--set", f"storage.memory_budget_mb={MEMORY_BUDGET_MB}"]
with ProcessCluster(node_count=2, node_flags=node_flags) as cluster:
    cluster.start_cluster(GROUP_COUNT)
    stubs = [create_stub(endpoint) for endpoint in cluster.endpoints]
    for group in range(GROUP_COUNT):
        append_with_retries(stubs, create_payment(group))
    record_count, errors, deadline = 0, [], time.monotonic() + 10
    while record_count < GROUP_COUNT and time.monotonic() < deadline:
        try:
            record_count = count_consumed_records(stubs[len(errors) % len(stubs)])
        except grpc.RpcError as rpc_error:
            errors.append(describe_error(rpc_error))
            time.sleep(0.5)
    got = f"{record_count} records after {len(errors)} failed streams {errors[-1:]}"
    report_result(f"{GROUP_COUNT} records", got, record_count == GROUP_COUNT)
