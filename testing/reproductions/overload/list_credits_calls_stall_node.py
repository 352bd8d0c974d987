# Covered by: history_and_list_of_credits_reserve_their_page_before_it_is_built
"""ListCredits calls of one reader stall the node for seconds, and take several times its memory budget.

1. Start four nodes with memory_budget_mb = 256, and cut nodes 0 and 1 from nodes 2 and 3. Each pair keeps its groups.
2. `payments` makes 1,000 transfers from group 0 to a group of the other pair, each with 8 headers. They stay pending.
3. A read-only name that may read none of these credits opens one Batch stream. It sends 300 ListCredits calls every
   20 ms, 3,000 in all, and reads every reply at once. Another client makes payments in group 0.

Expected: the leader's peak resident memory stays within memory_budget_mb. Calls may be refused as OVERLOADED.
--control sends Read calls for the same records instead.
"""

import sys
import time

from access_support import GuardedCluster, PaymentLoad, count_batch_results, get_leader_id
from support import log_pb2, report_result

MEMORY_BUDGET_MIB = 256


def generate_requests():
    call = {"read": {"group": 0}} if "--control" in sys.argv else {"list_credits": {"group": 0}}
    for _ in range(10):
        yield log_pb2.BatchRequest(calls=[call] * 300)
        time.sleep(0.02)


def create_transfer(index, destination_group):
    headers = [{"key": f"field-{number}", "value": b"v" * 20} for number in range(8)]
    credit = {"group": destination_group, "key": b"card/bob", "amount": 1, "headers": headers}
    transfer = {"payer": {"key": b"external", "minimum": -(2**63)}, "credits": [credit]}
    return {"append": {"group": 0, "idempotency_key": b"order-%d" % index, "transfer": transfer}}


with GuardedCluster(4, 4, [f"storage.memory_budget_mb={MEMORY_BUDGET_MIB}"]) as cluster:
    cluster.issue_certificate("payments")
    cluster.issue_certificate("points", "read-only", [("read", "loyalty/")])
    cluster.wait_until_paired()
    placements = cluster.create_log_stub("payments", 0).GetMetadata(log_pb2.GetMetadataRequest(), timeout=10).groups
    pairs = [{placement.primary_node_id, placement.secondary_node_id} for placement in placements]
    destination_group = next(group for group, pair in enumerate(pairs) if not pair & pairs[0])
    for source_id in pairs[0]:
        for destination_id in pairs[destination_group]:
            cluster.inject_fault("cut", "--from", f"node:{source_id}", "--to", f"node:{destination_id}")
    leader_id = get_leader_id(cluster.create_log_stub("payments", min(pairs[0])), 0)
    payments, points = (cluster.create_log_stub(name, leader_id) for name in ("payments", "points"))
    for first_index in range(0, 1000, 100):
        calls = [create_transfer(index, destination_group) for index in range(first_index, first_index + 100)]
        counts = count_batch_results(payments, iter([log_pb2.BatchRequest(calls=calls)]))
        assert counts == {"OK": 100}, counts
    assert len(payments.ListCredits(log_pb2.ListCreditsRequest(group=0), timeout=10).records) == 1000
    initial_mib, (peer_id,) = cluster.get_peak_rss_mib(leader_id), pairs[0] - {leader_id}
    with PaymentLoad(payments, 0) as load:
        counts = count_batch_results(points, generate_requests())
    peak_mib = cluster.get_peak_rss_mib(leader_id)
    fence_count = cluster.read_node_log(peer_id).count('event="fenced"')

report_result(
    f"a peak resident memory of at most {MEMORY_BUDGET_MIB} MiB",
    f"{peak_mib} MiB, from {initial_mib} MiB; results {dict(counts)}; payments {dict(load.count_results())}, the slowest "
    f"in {load.get_max_latency_s():.2f} s; the peer fenced the node {fence_count} times",
    peak_mib <= MEMORY_BUDGET_MIB,
)
