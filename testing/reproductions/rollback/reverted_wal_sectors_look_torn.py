# Expected failure: see journal/bugs/rollback/reverted-wal-sectors-look-torn.md.
"""If both disks lose the flushed sectors of the last append, it is dropped as a torn write, without an error.

Steps:
1. Cut both nodes off from the witness, so that they write no record there, and save their WAL files.
2. Node 0 acknowledges a payment with min_copies = 2, and both nodes lose power at once.
3. On each disk, return the sectors that have changed to their saved contents. With --control, only on node 0.
4. End the cut, start both nodes, and read the balance.
"""

import time

from rollback_support import IS_CONTROL, FaultCluster, report_balance

with FaultCluster() as cluster:
    cluster.start_led_by_node_0()
    cluster.append_payment(0, 1, min_copies=2)
    time.sleep(3)
    for node_id in (0, 1):
        cluster.set_cuts(node_id, witness=True)
    time.sleep(2)
    pattern = "node-0/*.wal" if IS_CONTROL else "node-*/*.wal"
    saved_contents = {path: path.read_bytes() for path in cluster.directory.glob(pattern)}
    assert saved_contents, f"no file matches {pattern}"
    reply = cluster.append_payment(0, 100, min_copies=2)
    cluster.cut_power("node-0", "node-1")
    for path, contents in saved_contents.items():
        with open(path, "r+b") as file:
            file.write(contents)
    for node_id in (0, 1):
        cluster.set_cuts(node_id)
        cluster.start_node(node_id)
    print("the group is paired again:", cluster.wait_until_paired(20))
    state = cluster.read_balance(1)

report_balance(reply, state)
