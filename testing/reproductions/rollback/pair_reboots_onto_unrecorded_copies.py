# Expected failure: see journal/bugs/rollback/unrecorded-windows.md.
"""Both replicas reboot onto copies that no later record of their nodes has followed, and lose acknowledged writes.

Steps:
1. Start 2 nodes with 1 group. Cut both off from the witness, unless --control is given.
2. Copy both directories, acknowledge a payment, and wait for 3 s.
3. Cut the power, and start both nodes on the copies, with the witness.

Expected: the acknowledged balance, or an error.
Duration: about 20 s.
"""

import time

from rollback_support import IS_CONTROL, FaultCluster
from support import report_result

with FaultCluster() as cluster:
    cluster.start_led_by_node_0()
    cluster.append_payment(0, 1, min_copies=2)
    for node_id in range(2):
        cluster.set_cuts(node_id, witness=not IS_CONTROL)
    time.sleep(0.5)
    cluster.save_snapshots("node-0", "node-1")
    reply = cluster.append_payment(0, 100)
    time.sleep(3)
    cluster.cut_power("node-0", "node-1")
    cluster.restore_snapshots("node-0", "node-1")
    for node_id in range(2):
        cluster.set_cuts(node_id)
        cluster.start_node(node_id)
    state = cluster.read_balance(0, 8 if IS_CONTROL else 30)

report_result("balance 101 or an error", state, isinstance(state, str) or state[1] == reply.balances[0])
