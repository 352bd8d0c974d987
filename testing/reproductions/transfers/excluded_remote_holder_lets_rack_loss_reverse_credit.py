# Covered by: tail_returns_to_the_other_rack_after_each_restart_of_its_holder
"""Beside a dead node, credits rely on a tail in their own rack while the back-off excludes a healthy remote holder.

Steps, on 4 nodes with default settings. Group 0 is on nodes 0 and 1, and group 1 on nodes 2 and 3:
1. Make a transfer, and kill node 1. The tail of group 0 is on node 3, in the other rack.
2. Kill and start node 3 four times, each time once it holds that tail again. --control does so once.
3. After node 3 has been healthy for 8 s, pay 100 from group 0 to `shop` in group 1.
4. Rack a loses its disks. Start all nodes, and recover group 0 from node 1.

Expected: the shop keeps a credit that was reported as APPLIED. Duration: about 60 s.
"""

import json
import time

from ledger_support import LedgerCluster
from support import IS_CONTROL, log_pb2, report_result, wait_until

BANK, SHOP = (0, b"bank"), (1, b"shop")


def get_holder_id(cluster):
    """Returns the node ID of the holder of group 0, or None."""
    status = json.loads(cluster.run_command("cluster", "status", "--json"))
    return next((entry["holder_node_id"] for entry in status["single_copy_groups"] if entry["group"] == 0), None)


with LedgerCluster(2) as cluster:
    cluster.send_transfer(b"first", BANK, (1, b"other"), 1)
    time.sleep(2)
    cluster.inject_fault("kill", "--target", "node:1")
    cluster.put_key(0, b"marker")
    for _ in range(1 if IS_CONTROL else 4):
        assert wait_until(lambda: get_holder_id(cluster) == 3, 30), "node 3 does not hold the tail after 30 s"
        fault_id = json.loads(cluster.inject_fault("kill", "--target", "node:3", "--json"))["id"]
        time.sleep(0.5)
        cluster.run_command("local", "heal", "--id", fault_id)
    time.sleep(8)
    credit_state = log_pb2.CreditState.Name(cluster.send_transfer(b"order-1", BANK, SHOP, 100).credit_states[0])
    cluster.run_step("cluster", "status")
    cluster.lose_rack_a()
    cluster.recover_group_0()
    cluster.wait_until_paired()
    shop_balance = cluster.get_balance(SHOP)

report_result(
    "the shop has 100 after a reply with APPLIED",
    f"the shop has {shop_balance} after a reply with {credit_state}",
    shop_balance == 100 or not credit_state.endswith("APPLIED"),
)
