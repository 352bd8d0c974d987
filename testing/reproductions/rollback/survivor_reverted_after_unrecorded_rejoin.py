# Covered by: follower_records_a_rejoin_whose_leader_lacks_the_witness
"""A survivor that returns to a copy from before a rejoin leads without the pair's writes, if the witness saw neither.

Steps:
1. Start 2 nodes with 1 group. Pause node 1, so that node 0 fences it, and copy the directory of node 0.
2. Cut node 0 off from the witness, unless --control is given. Node 1 rejoins, and the pair acknowledges a payment.
3. Cut the power of both, and start node 0 on the copy, with the witness.

Expected: the acknowledged balance, or an error.
Duration: about 20 s.
"""

import time

from rollback_support import IS_CONTROL, FaultCluster
from support import report_result

with FaultCluster() as cluster:
    cluster.start_led_by_node_0()
    with cluster.pause_processes("node-1"):
        cluster.append_payment(0, 1)
        cluster.set_cuts(0, witness=not IS_CONTROL)
        time.sleep(0.5)
        cluster.save_snapshots("node-0")
    reply = cluster.append_payment(0, 100)
    time.sleep(3)
    cluster.cut_power("node-0", "node-1")
    cluster.restore_snapshots("node-0")
    cluster.set_cuts(0)
    cluster.start_node(0)
    state = cluster.read_balance(0, 8 if IS_CONTROL else 30)

report_result("balance 101 or an error", state, isinstance(state, str) or state[1] == reply.balances[0])
