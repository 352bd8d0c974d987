# Covered by: old_disk_with_its_own_restart_marker_waits_through_a_witness_outage
"""A disk and marker that are reverted within a solo epoch win the vote of a peer that has read its fence, and writes vanish.

Steps:
1. Start 2 nodes with 1 group. Kill node 1, so that node 0 fences it.
2. Take a snapshot of node 0's directory and restart marker, without its memory.
3. Node 0 acknowledges a payment, and is stopped 3 s later. Start node 1, which reads its fence and waits.
4. Start node 0 on the snapshot. It reaches the store only after 5 s. With --control, it does so at once.
5. Start node 0 on the right directory, and read the balance.

Expected: no balance lacks the payment of step 3.
Duration: about 40 s.
"""

import time

from rollback_support import IS_CONTROL, FaultCluster, replace_directory
from support import report_result

with FaultCluster() as cluster:
    cluster.start_led_by_node_0()
    cluster.append_payment(0, 1)
    cluster.stop_process("node-1")
    cluster.append_payment(0, 1)
    cluster.save_snapshots("node-0")
    time.sleep(2)
    acknowledged_balance = cluster.append_payment(0, 100).balances[0]
    time.sleep(3)
    cluster.stop_process("node-0")
    replace_directory(cluster.directory / "node-0", cluster.directory / "current")
    cluster.start_node(1)
    print("node 1:", cluster.read_balance(1, 4))
    cluster.restore_memory_image("node-0")
    cluster.set_cuts(0, witness=not IS_CONTROL)
    cluster.start_node(0)
    time.sleep(5)
    states = [cluster.read_balance(1, 0)]
    cluster.try_payment(1, 1000, 1)
    cluster.set_cuts(0)
    print("paired:", cluster.wait_until_paired(10))
    states.append(cluster.read_balance(1, 2))
    cluster.stop_process("node-0", delete_marker=True)
    replace_directory(cluster.directory / "current", cluster.directory / "node-0")
    cluster.start_node(0)
    print("paired:", cluster.wait_until_paired(12))
    states.append(cluster.read_balance(1, 2))
    cluster.print_log_lines("ERROR")

report_result(
    f"balance {acknowledged_balance} or an error",
    states,
    all(isinstance(state, str) or state[1] == acknowledged_balance for state in states),
)
