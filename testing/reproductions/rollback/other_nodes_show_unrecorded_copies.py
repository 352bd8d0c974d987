# Covered by: other_nodes_show_the_copies_of_a_pair_from_during_a_witness_outage
"""Both replicas reboot onto copies from during a witness outage, in a cluster that has further nodes.

Steps:
1. Start 4 nodes with 1 group. Cut all off from the witness.
2. Copy the directories of the pair, acknowledge a payment, and wait for 3 s. --no-wait omits the wait.
3. Cut the power of all nodes, and start them with the witness, the pair on its copies. --control keeps its directories.

Expected: an error, or the acknowledged balance, which --control requires. Duration: about 40 s.
"""

import sys
import time

from rollback_support import IS_CONTROL
from storage_support import DiskCluster
from support import report_result

with DiskCluster(4) as cluster:
    cluster.start_led_by_node_0()
    assert cluster.list_placements()[0] == (0, 1), "group 0 is not on the nodes 0 and 1"
    cluster.append_payment(0, 1, min_copies=2)
    for node_id in range(4):
        cluster.set_cuts(node_id, witness=True)
    time.sleep(0.5)
    cluster.save_snapshots("node-0", "node-1")
    reply = cluster.append_payment(0, 100)
    time.sleep(0 if "--no-wait" in sys.argv else 3)
    cluster.cut_power(*(f"node-{node_id}" for node_id in range(4)))
    if not IS_CONTROL:
        cluster.restore_snapshots("node-0", "node-1")
    for node_id in reversed(range(4)):
        cluster.set_cuts(node_id)
        cluster.start_node(node_id)
    state = cluster.read_balance(0, 30)

is_correct = not IS_CONTROL if isinstance(state, str) else state[1] == reply.balances[0]
report_result("balance 101" if IS_CONTROL else "balance 101 or an error", state, is_correct)
