# Covered by: other_nodes_show_the_copies_of_a_pair_from_during_a_witness_outage
"""A node that restarts during a witness outage saves no WAL position, so its copies from that outage count as current.

Steps:
1. Start 4 nodes with 1 group. Cut all off from the witness.
2. Restart both replicas with shard.trust_restart_marker, as the runbook says. --control omits this step.
3. Copy the directories of the pair, acknowledge a payment, and wait for 8 s.
4. Cut the power of the pair, and start it on its copies, with the witness. The other two nodes run throughout.

Expected: an error, or the acknowledged balance. Duration: about 45 s.
"""

import time

from storage_support import DiskCluster
from support import IS_CONTROL, report_result

with DiskCluster(4) as cluster:
    cluster.start_led_by_node_0()
    assert cluster.list_placements()[0] == (0, 1), "group 0 is not on the nodes 0 and 1"
    cluster.append_payment(0, 1, min_copies=2)
    time.sleep(1.5)
    for node_id in range(4):
        cluster.set_cuts(node_id, witness=True)
    time.sleep(0.5)
    for node_id in [] if IS_CONTROL else [1, 0]:
        cluster.stop_process(f"node-{node_id}")
        cluster.start_node(node_id, "--set", "shard.trust_restart_marker=true")
        time.sleep(5)
    cluster.append_payment(0, 10)
    cluster.save_snapshots("node-0", "node-1")
    reply = cluster.append_payment(0, 100)
    time.sleep(8)
    cluster.cut_power("node-0", "node-1")
    cluster.restore_snapshots("node-0", "node-1")
    for node_id in range(4):
        cluster.set_cuts(node_id)
    for node_id in range(2):
        cluster.start_node(node_id)
    state = cluster.read_balance(0, 15)
    cluster.print_log_lines("has seen a later WAL")

report_result("balance 111 or an error", state, isinstance(state, str) or state[1] == reply.balances[0])
