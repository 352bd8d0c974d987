# Covered by: copied_restart_marker_does_not_verify_its_disk
"""One replica that is reverted with its restart marker wins at the witness, without writes that had two copies.

Steps:
1. Start 2 nodes with 1 group. Node 1, the follower, loses the witness. Take a snapshot of its directory and its marker.
2. Node 0 acknowledges payments with copies = 2 for 5 s.
3. Kill both nodes. Revert node 1 to the snapshot, and start it with the witness. With --control, the marker is deleted.
4. Read the balance from node 1. The disk of node 0 is intact.

Expected: the acknowledged balance, or an error. A reverted machine "serves nothing alone" (guarantees.md).
Duration: about 25 s.
"""

import time

from rollback_support import IS_CONTROL, FaultCluster
from support import report_result

with FaultCluster() as cluster:
    cluster.start_led_by_node_0()
    cluster.append_payment(0, 1, min_copies=2)
    cluster.wait_for_next_record(1)
    cluster.set_cuts(1, witness=True)
    time.sleep(0.3)
    cluster.save_snapshots("node-1")
    for _ in range(5):
        time.sleep(1)
        reply = cluster.append_payment(0, 100, min_copies=2)
    cluster.cut_power("node-0", "node-1")
    cluster.restore_snapshots("node-1", with_marker=not IS_CONTROL)
    cluster.set_cuts(1)
    cluster.start_node(1)
    state = cluster.read_balance(1, 12)

report_result(
    f"balance {reply.balances[0]} or an error",
    f"node 1 answers (generation, balance) {state}",
    isinstance(state, str) or state[1] == reply.balances[0],
)
