# Covered by: history_and_list_of_credits_reserve_their_page_before_it_is_built
"""History calls of one reader take several times the node's memory budget.

1. Start two nodes with memory_budget_mb = 256, and make 1,200 single payments to one account.
2. A read-only name that may read only `shop/` opens one Batch stream. It sends 100 History calls for that account every
   10 ms, 6,000 in all, and reads every reply at once.

Expected: the leader's peak resident memory stays within memory_budget_mb. Calls may be refused as OVERLOADED.
--control sends Read calls for the same 1,000 records instead.
"""

import sys
import time

from access_support import GuardedCluster, PaymentLoad, count_batch_results, get_leader_id
from support import log_pb2, report_result

MEMORY_BUDGET_MIB, ACCOUNT = 256, b"shop/till"


def generate_requests():
    if "--control" in sys.argv:
        call = {"read": {"group": 0, "max_records": 1000}}
    else:
        call = {"history": {"group": 0, "key": ACCOUNT, "max_changes": 1000}}
    for _ in range(60):
        yield log_pb2.BatchRequest(calls=[{"id": index, **call} for index in range(100)])
        time.sleep(0.01)


with GuardedCluster(2, 2, [f"storage.memory_budget_mb={MEMORY_BUDGET_MIB}"]) as cluster:
    cluster.issue_certificate("payments")
    cluster.issue_certificate("statements", "read-only", [("read", "shop/")])
    cluster.wait_until_paired()
    leader_id = get_leader_id(cluster.create_log_stub("payments", 0), 0)
    payments, statements = (cluster.create_log_stub(name, leader_id) for name in ("payments", "statements"))
    payment = {"append": {"group": 0, "records": [{"key": ACCOUNT, "add": {"delta": 1}}]}}
    for _ in range(12):
        counts = count_batch_results(payments, iter([log_pb2.BatchRequest(calls=[payment] * 100)]))
        assert counts == {"OK": 100}, counts
    initial_mib = cluster.get_peak_rss_mib(leader_id)
    with PaymentLoad(payments, 0) as load:
        counts = count_batch_results(statements, generate_requests())
    peak_mib = cluster.get_peak_rss_mib(leader_id)
    suspicion_count = cluster.read_node_log(1 - leader_id).count("peer is suspected of failure")

report_result(
    f"a peak resident memory of at most {MEMORY_BUDGET_MIB} MiB",
    f"{peak_mib} MiB, from {initial_mib} MiB; results {dict(counts)}; the slowest payment took "
    f"{load.get_max_latency_s():.2f} s; the peer suspected the leader {suspicion_count} times",
    peak_mib <= MEMORY_BUDGET_MIB,
)
