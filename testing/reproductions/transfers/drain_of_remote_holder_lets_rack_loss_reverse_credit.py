# Covered by: debit_stays_on_a_draining_holder_in_the_other_rack
"""A drain deletes the other rack's only copy of a debit, so the loss of a rack reverses a credit that has had both racks.

Steps, on 4 nodes with default settings. Group 0 is on nodes 0 and 1, and group 1 on nodes 2 and 3:
1. Kill node 1. Pay 100 from group 0 to `shop` in group 1. The tail of group 0 is on node 3.
2. Start to drain node 3. No replica can move, so the command fails. --control omits this step.
3. Rack a loses its disks. Start all nodes, and recover group 0 from node 1.

Expected: the shop keeps a credit that was reported as APPLIED. Duration: about 35 s.
"""

import time

from ledger_support import LedgerCluster
from support import IS_CONTROL, log_pb2, report_result, wait_until

BANK, SHOP = (0, b"bank"), (1, b"shop")


def is_credit_applied(idempotency_key, payee):
    return cluster.send_transfer(idempotency_key, BANK, payee, 100).credit_states[0] == log_pb2.CREDIT_STATE_APPLIED


with LedgerCluster(2) as cluster:
    assert wait_until(lambda: is_credit_applied(b"order-1", (1, b"other")), 20), "the first credit is not applied"
    time.sleep(2)  # The nodes connect to their holder candidates in the other rack.
    cluster.inject_fault("kill", "--target", "node:1")
    assert wait_until(lambda: is_credit_applied(b"order-2", SHOP), 20), "the credit beside node 1 is not applied"
    assert cluster.get_metrics(3)["held_tails"] > 0, "node 3 holds no tail"
    if not IS_CONTROL:
        cluster.run_step("cluster", "drain-node", 3, "--stall-timeout", "3s", check=False)
    time.sleep(3)
    print(f"node 3 holds {cluster.get_metrics(3)['held_tails']:.0f} tails")
    cluster.lose_rack_a()
    cluster.recover_group_0()
    shop_balance = cluster.get_balance(SHOP)

report_result("the shop has 100", f"the shop has {shop_balance}", shop_balance == 100)
