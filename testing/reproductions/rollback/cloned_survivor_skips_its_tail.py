# Covered by: clone_with_a_restart_marker_is_not_elected_without_the_holder
"""A clone of a survivor, with its restart marker, leads without the writes that only the original and the holder have.

Steps:
1. Start 4 nodes with 1 group, and kill both nodes of rack-b. Node 2 becomes the holder of node 0.
2. Just after a node record, copy the disk and the restart marker of node 0. Node 0 then acknowledges a payment.
3. Before its next record, cut node 0 off from the witness. With --control, this happens 3 s later.
4. Start the copy with the addresses of node 0, and read the balance from it. The holder keeps its link to the original.

Expected: the acknowledged balance, or an error.
Duration: about 15 s.
"""

import time

from rollback_support import IS_CONTROL, FaultCluster
from support import report_result, wait_until

with FaultCluster(4) as cluster:
    cluster.start_led_by_node_0()
    for name in ("node-1", "node-3"):
        cluster.stop_process(name)
    has_holder = wait_until(lambda: cluster.append_payment(0, 1) and cluster.get_metrics(0)["groups_with_holder"], 20)
    assert has_holder, "node 0 has no holder after 20 s"
    cluster.append_payment(0, 1)
    cluster.wait_for_next_record(0)
    cluster.save_snapshots("node-0")
    balance = cluster.append_payment(0, 100).balances[0]
    time.sleep(3 if IS_CONTROL else 0)
    cluster.set_cuts(0, witness=True)
    for directory in (cluster.directory, cluster.marker_directory):
        (directory / "node-0-snapshot").rename(directory / "clone")
    cluster.adopt_marker("clone")
    answer = cluster.read_balance(cluster.start_with_other_route("clone"), 8, no_forward=True)

is_correct = isinstance(answer, str) or answer[1] == balance
report_result(f"balance {balance} or an error", f"the clone answers (generation, balance) {answer}", is_correct)
