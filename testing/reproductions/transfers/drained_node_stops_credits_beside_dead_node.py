# Covered by: credits_flow_beside_a_dead_node_whose_rack_has_only_a_drained_one
"""A drained node that still runs stops all credits beside one dead node, although every tail is complete.

Steps, on 4 nodes with 4 groups and default settings:
1. Pay once from group 0 to group 1. Drain node 3, so that node 1 has all replicas of rack b.
2. Kill node 1. --control kills node 3 too, so that fewer nodes run.
3. Pay again.

Expected: the credit is APPLIED within 20 s. Duration: about 45 s.
"""

import time

from ledger_support import create_stubs, create_transfer
from support import IS_CONTROL, LocalCluster, append_with_retries, log_pb2, report_result, wait_until


def send_payment(idempotency_key):
    request = create_transfer(idempotency_key, 0, b"bank", [(1, b"shop", 100)])
    request.credit_wait_ms = 1000
    return append_with_retries(stubs, request, attempt_timeout_s=5)


def is_credit_applied(idempotency_key):
    return send_payment(idempotency_key).credit_states[0] == log_pb2.CREDIT_STATE_APPLIED


with LocalCluster(4, 4) as cluster:
    stubs = create_stubs(cluster)
    assert wait_until(lambda: is_credit_applied(b"order-1"), 20), "the first credit is not applied after 20 s"
    time.sleep(2)  # The nodes connect to their holder candidates in the other rack.
    cluster.run_command("cluster", "drain-node", 3)
    cluster.wait_until_paired()
    for node_id in (3, 1) if IS_CONTROL else (1,):
        cluster.inject_fault("kill", "--target", f"node:{node_id}")
    time.sleep(2)
    is_applied = wait_until(lambda: is_credit_applied(b"order-2"), 20)
    print(cluster.run_command("cluster", "status", check=False))

report_result("the credit is applied", f"the credit is {'applied' if is_applied else 'pending after 20 s'}", is_applied)
