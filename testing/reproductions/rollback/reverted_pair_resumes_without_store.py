# Covered by: copied_restart_marker_does_not_verify_its_disk
"""Two machines that are reverted with their markers serve an old balance until they have read their records.

Steps:
1. Start 2 nodes with 1 group and shard.trust_restart_marker. Copy both directories with their markers.
2. Acknowledge a payment, and wait for the next record of each node.
3. Start both nodes on the copies. They reach the witness only with --control.
   With --memory-images, each restored marker gets a matching origin file.

Expected: the acknowledged balance, or an error.
Duration: about 20 s.
"""

import sys

from rollback_support import IS_CONTROL, FaultCluster
from support import report_result

with FaultCluster(node_flags=["--set", "shard.trust_restart_marker=true"]) as cluster:
    cluster.start_led_by_node_0()
    cluster.append_payment(0, 1, min_copies=2)
    cluster.save_snapshots("node-0", "node-1")
    reply = cluster.append_payment(0, 100)
    for node_id in (0, 0, 1, 1):
        cluster.wait_for_next_record(node_id)
    cluster.cut_power("node-0", "node-1")
    cluster.restore_snapshots("node-0", "node-1", with_marker=True)
    for node_id in range(2):
        if "--memory-images" in sys.argv:
            cluster.adopt_marker(f"node-{node_id}")
        cluster.set_cuts(node_id, witness=not IS_CONTROL)
        cluster.start_node(node_id)
    state = cluster.read_balance(0, 8 if IS_CONTROL else 30)

report_result("balance 101 or an error", state, isinstance(state, str) or state[1] == reply.balances[0])
