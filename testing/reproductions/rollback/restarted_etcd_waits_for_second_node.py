# Covered by: nodes_that_start_on_a_restarted_store_wait_for_each_other
"""After a power loss of the whole site with etcd, a survivor resumes once its peer runs, or with the operator's consent.

Steps, on 2 nodes with 1 group:
1. Kill node 1, and send a payment. Cut the power of node 0 and etcd.
2. Start etcd and node 0, which must wait. --control starts it with witness.trust_restarted_store, and it must serve.
3. Start node 1.

Expected: the group resumes with the payment. Duration: about 20 s. Needs etcd.
"""

from rollback_support import IS_CONTROL, FaultCluster
from support import report_result

with FaultCluster() as cluster:
    cluster.start_etcd()
    cluster.start_led_by_node_0(has_cas_service=False)
    cluster.wait_for_next_record(1)
    cluster.cut_power("node-1")
    cluster.append_payment(0, 100)
    cluster.cut_power("node-0", "etcd")
    cluster.node_flags = [*cluster.node_flags, "--set", f"witness.trust_restarted_store={str(IS_CONTROL).lower()}"]
    cluster.start_etcd()
    cluster.start_node(0)
    serves_alone = not isinstance(cluster.read_balance(0, 30 if IS_CONTROL else 10), str)
    cluster.start_node(1)
    state = cluster.read_balance(0, 30)

report_result(
    f"node 0 serves alone: {IS_CONTROL}; then (1, 100)",
    f"node 0 serves alone: {serves_alone}; then {state}",
    (serves_alone, state) == (IS_CONTROL, (1, 100)),
)
