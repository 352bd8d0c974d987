# Covered by: copied_restart_marker_does_not_verify_its_disk
"""`cluster recover` without --accept-data-loss loses a protected payment after the holder is reverted with its marker.

Steps, on 4 nodes with 1 group and default settings:
1. Kill rack-b. Node 2 becomes the holder of node 0, and gets two payments.
2. Just after a node record of the holder, copy its disk and its restart marker. Node 0 acknowledges 100 with `tail_protected`.
3. Kill both nodes before the holder's next record. With --control, they run for 3 s more.
4. Start the holder on the copy, and rack-b. Run `cluster recover` without --accept-data-loss.

Expected: the acknowledged balance, an error, or a new generation. Duration: about 20 s.
"""

import time

from rollback_support import IS_CONTROL, FaultCluster
from support import report_result, wait_until

with FaultCluster(4) as cluster:
    cluster.start_led_by_node_0()
    for name in ("node-1", "node-3"):
        cluster.stop_process(name)
    assert wait_until(lambda: cluster.append_payment(0, 1).tail_protected, 20), "no payment is protected after 20 s"
    cluster.append_payment(0, 1)
    time.sleep(1)
    cluster.wait_for_next_record(2)
    cluster.save_snapshots("node-2")
    reply = cluster.append_payment(0, 100)
    time.sleep(3 if IS_CONTROL else 0)
    with cluster.pause_processes("node-0", "node-2"):
        for name in ("node-2", "node-0"):
            cluster.stop_process(name)
    assert reply.tail_protected, "the payment of 100 is not protected by the tail"
    cluster.restore_snapshots("node-2", with_marker=True)
    if globals().get("IS_MEMORY_IMAGE"):
        cluster.adopt_marker("node-2")
    for node_id in (2, 1, 3):
        cluster.start_node(node_id)
    time.sleep(5)
    exit_status = cluster.run_cluster_command("recover", "--group", 0, "--keep-node", 1, check=False).returncode
    state = cluster.read_balance(1, 5)

report_result(
    f"balance {reply.balances[0]} in generation 1, an error, or a new generation",
    f"`cluster recover` exits with {exit_status}, and (generation, balance) is {state}",
    isinstance(state, str) or state[0] != reply.header.generation or state[1] == reply.balances[0],
)
