# Covered by: credit_waits_while_only_its_source_is_cut_off_from_the_other_rack
"""The loss of a rack takes back an APPLIED credit if a cut has kept its debit's tail in that rack.

Steps, on 4 nodes with default settings. Group 0 is on nodes 0 and 1, and group 1 on nodes 2 and 3:
1. Kill node 1, and cut node 0 off from rack b. --control omits the cut.
2. Pay 100 from group 0 to `shop` in group 1.
3. Rack a loses its disks. Start all nodes, and recover group 0 from node 1.

Expected: the shop keeps a credit that was reported as APPLIED. Duration: about 25 s.
"""

import time

from ledger_support import LedgerCluster
from support import IS_CONTROL, log_pb2, report_result

BANK, SHOP = (0, b"bank"), (1, b"shop")

with LedgerCluster(2) as cluster:
    if IS_CONTROL:
        cluster.inject_fault("kill", "--target", "node:1")
        time.sleep(3)
    else:
        cluster.kill_node(1)
    credit_state = log_pb2.CreditState.Name(cluster.send_transfer(b"order-1", BANK, SHOP, 100).credit_states[0])
    cluster.lose_rack_a()
    cluster.recover_group_0()
    cluster.wait_until_paired()
    shop_balance = cluster.get_balance(SHOP)

report_result(
    "the shop has 100 after a reply with APPLIED",
    f"the shop has {shop_balance} after a reply with {credit_state}",
    shop_balance == 100 or not credit_state.endswith("APPLIED"),
)
