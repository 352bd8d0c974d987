# Covered by: corrupt_header_of_the_last_frame_costs_no_entry_beside_a_restart_marker
"""Recovery keeps the last WAL frame with a corrupt header after a reboot, but drops it after a restart of the process.

Steps, on 2 nodes with 1 group and default settings:
1. The pair acknowledges a payment. Kill both nodes. Node 1 is lost. --control deletes the restart marker of node 0.
2. Flip one bit in the header of the last frame of node 0, which has that payment.
3. Start node 0, and run a forced recovery.

Expected: the balance has the payment, since all of its records are intact. Duration: about 15 s.
"""

from rollback_support import IS_CONTROL, FaultCluster
from support import report_result
from wal_support import flip_bit_of_copies

with FaultCluster() as cluster:
    cluster.start_led_by_node_0()
    cluster.append_payment(0, 1, min_copies=2)
    cluster.wait_for_next_record(0)
    cluster.set_cuts(0, witness=True)  # No record of the node follows the payment in the WAL.
    balance = cluster.append_payment(0, 100, min_copies=2, idempotency_key=b"last-payment").balances[0]
    with cluster.pause_processes("node-0", "node-1"):
        cluster.stop_process("node-0", delete_marker=IS_CONTROL)
        cluster.stop_process("node-1")
    path, position, frame = cluster.list_wal_frames(0)[-1]
    assert b"last-payment" in frame, "the last frame lacks the payment"
    flip_bit_of_copies(path, position + 20)
    cluster.set_cuts(0)
    cluster.start_node(0)
    print("before the recovery:", cluster.read_balance(0, 3))
    cluster.run_cluster_command("recover", "--group", 0, "--keep-node", 0, "--stopped-node", 1, "--accept-data-loss")
    state = cluster.read_balance(0)

report_result(f"balance {balance}", f"(generation, balance) {state}", state[1] == balance)
