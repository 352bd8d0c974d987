# Expected failure: a race with the survivor's next record (journal/bugs/rollback/unrecorded-windows.md).
"""A survivor and its holder reboot onto copies that no record has followed, and lose a protected payment without an error.

Steps, on 4 nodes with 1 group and default settings:
1. Kill rack-b. Node 2 becomes the holder of node 0.
2. Cut node 2 off from the witness. Just after a record of node 0, copy both directories.
   Node 0 acknowledges 100 with `tail_protected`.
3. Cut their power, and start both on the copies, with the witness. --control keeps their directories.

Expected: the acknowledged balance, or an error. Duration: about 15 s.
"""

import time

from rollback_support import IS_CONTROL, FaultCluster, report_balance
from support import wait_until

NAMES = ("node-0", "node-2")

with FaultCluster(4) as cluster:
    cluster.start_led_by_node_0()
    cluster.cut_power("node-1", "node-3")
    assert wait_until(lambda: cluster.append_payment(0, 1).tail_protected, 20), "no payment is protected after 20 s"
    time.sleep(2)
    cluster.set_cuts(2, witness=True)
    cluster.append_payment(0, 1)
    cluster.wait_for_next_record(0)
    cluster.save_snapshots(*NAMES)
    reply = cluster.append_payment(0, 100)
    assert reply.tail_protected, "the payment of 100 is not protected by the tail"
    cluster.cut_power(*NAMES)
    if not IS_CONTROL:
        cluster.restore_snapshots(*NAMES)
    cluster.set_cuts(2)
    for node_id in (0, 2):
        cluster.start_node(node_id)
    state = cluster.read_balance(0, 30)

report_balance(reply, state)
