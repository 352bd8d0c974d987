# Expected failure: credits flow while one rack is unreachable (journal/ledger/credits-wait-for-both-racks.md)
"""The loss of a rack takes back a credit that was APPLIED while the other rack was down, before its debit is copied.

Steps, on 4 nodes with default settings. Group 0 is on nodes 0 and 1, and group 1 on nodes 2 and 3:
1. Stop rack b. Pay 100 from group 0 to `shop` in group 1.
2. Group 1 catches up. With --control, group 0 does too.
3. Rack a loses its disks. Start all nodes, and recover group 0 from node 1.

Expected: the shop keeps a credit that was reported as APPLIED. Duration: about 30 s.
"""

from ledger_support import LedgerCluster, stop_rack_b
from support import IS_CONTROL, log_pb2, report_result

BANK, SHOP = (0, b"bank"), (1, b"shop")

with LedgerCluster(2) as cluster:
    with stop_rack_b(cluster):
        reply = cluster.send_transfer(b"order-1", BANK, SHOP, 100)
        assert reply.credit_states[0] == log_pb2.CREDIT_STATE_APPLIED, "the credit does not flow without rack b"
    if IS_CONTROL:
        cluster.run_command("local", "heal")
        cluster.wait_until_paired()
    cluster.lose_rack_a()
    cluster.recover_group_0()
    cluster.wait_until_paired()
    shop_balance = cluster.get_balance(SHOP)

report_result("the shop has 100", f"the shop has {shop_balance}", shop_balance == 100)
