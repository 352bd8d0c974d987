# Expected failure: see journal/bugs/rollback/reverted-follower-wins-alone.md.
"""A follower that is reverted with its memory wins at the witness, without a write that had two copies.

The script stands in for a memory image by giving the restored restart marker a matching origin file.

Steps, on 2 nodes, or 4 with --four-nodes, and 1 group:
1. Cut the follower off from the witness, and copy it. The pair acknowledges a payment.
2. Kill both nodes. Start the follower on the image, with the witness. --control starts it on the disk of the image alone.

Expected: the acknowledged balance, or an error. Duration: about 20 s.
"""

import sys
import time

from rollback_support import IS_CONTROL, FaultCluster
from support import report_result

with FaultCluster(4 if "--four-nodes" in sys.argv else 2) as cluster:
    cluster.start_led_by_node_0()
    cluster.wait_for_next_record(1)
    cluster.set_cuts(1, witness=True)
    time.sleep(0.3)
    cluster.save_snapshots("node-1")
    balance = cluster.append_payment(0, 100, min_copies=2).balances[0]
    cluster.cut_power("node-0", "node-1")
    (cluster.restore_snapshots if IS_CONTROL else cluster.restore_memory_image)("node-1")
    cluster.set_cuts(1)
    cluster.start_node(1)
    state = cluster.read_balance(1, 12)

report_result(f"balance {balance} or an error", state, isinstance(state, str) or state[1] == balance)
