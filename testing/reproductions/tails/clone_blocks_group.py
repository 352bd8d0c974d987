# Covered by: process_that_yields_to_a_running_copy_gives_up_its_links_until_the_copy_ends
"""A clone of a survivor that wins the node record blocks the group, although the original and its holder are intact.

Steps, on 4 nodes with 1 group and default settings:
1. Kill rack-b. Just after a node record, copy the disk and the restart marker of node 0. Node 0 acknowledges a payment.
2. Cut node 0 off from the witness. Start the copy with the addresses of node 0, for 5 s.
3. End the cut. --control also stops the clone.

Expected: the original or the clone answers with the payment within 30 s. Duration: about 40 s.
"""

import time

from rollback_support import IS_CONTROL, FaultCluster
from support import report_result, wait_until

with FaultCluster(4) as cluster:
    cluster.start_led_by_node_0()
    for name in ("node-1", "node-3"):
        cluster.stop_process(name)
    assert wait_until(lambda: cluster.append_payment(0, 1).tail_protected, 20), "no payment is protected after 20 s"
    cluster.wait_for_next_record(0)
    cluster.save_snapshots("node-0")
    balance = cluster.append_payment(0, 100).balances[0]
    cluster.set_cuts(0, witness=True)
    for directory in (cluster.directory, cluster.marker_directory):
        (directory / "node-0-snapshot").rename(directory / "clone")
    cluster.adopt_marker("clone")
    clone_index = cluster.start_with_other_route("clone")
    time.sleep(5)
    if IS_CONTROL:
        cluster.stop_process("clone")
    cluster.set_cuts(0)
    time.sleep(3)

    def read_balances():
        return [cluster.read_balance(index, 0.5, no_forward=True) for index in (0, clone_index)]

    is_served = wait_until(lambda: (1, balance) in read_balances(), 30)
    states = read_balances()
    cluster.print_log_lines("ERROR")

report_result(f"(generation, balance) is (1, {balance})", f"the original and the clone answer {states}", is_served)
