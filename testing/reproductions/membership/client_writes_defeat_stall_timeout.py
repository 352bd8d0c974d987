# Covered by: writes_that_the_destination_keeps_up_with_are_no_copy_progress
"""A placement command never reaches `--stall-timeout` while clients write to the destination of a stalled move.

The controller polls once a minute, which only widens the window between the switch of a move and its end.

1. Start `cluster move-group 0`, and kill it once it has started the move. The leader completes the switch.
2. Kill the node that has stayed. The destination leads group 0 alone, and the move cannot end.
3. Send a payment to group 0 every 100 ms. --control sends none.
4. Run `cluster rebalance --stall-timeout 3s`, which has nothing to copy.

Expected: the command ends within 30 s.
"""

import time

from operator_support import IS_CONTROL, PaymentCluster
from support import report_result, wait_until

with PaymentCluster(node_count=4, node_flags=["--set", "controller.poll_interval=60s"]) as cluster:
    cluster.start_cluster(group_count=4)
    placement = cluster.get_metadata(0).groups[0]
    staying_id = placement.primary_node_id
    destination_id = (placement.secondary_node_id + 2) % 4
    cluster.set_faults_and_wait(destination_id, {"disk": {"flush_delay_ms": 50}})
    cluster.start_cluster_command("move", "move-group", 0, "--to", destination_id)
    assert wait_until(lambda: cluster.get_metadata(staying_id).groups[0].HasField("leaving_node_id"), 20, 0.005)
    cluster.stop_process("move")
    cluster.set_faults_and_wait(destination_id, {})
    assert wait_until(lambda: cluster.get_status()["moving_group_count"] == 0, 20) and cluster.wait_until_paired(20)
    assert cluster.get_metadata(staying_id).groups[0].HasField("leaving_node_id"), "the move has ended too early"
    cluster.stop_process(f"node-{staying_id}")
    assert cluster.send_payment(0), "group 0 does not fail over"

    command, start_time = (
        cluster.start_cluster_command("rebalance", "rebalance", "--stall-timeout", "3s"),
        time.monotonic(),
    )
    while command.poll() is None and time.monotonic() < start_time + 30:
        if not IS_CONTROL:
            cluster.send_payment(0)
        time.sleep(0.1)
    print((cluster.directory / "rebalance.log").read_text()[-400:])
    state = "still runs" if command.poll() is None else f"has exited with {command.returncode}"
    report_result(
        "the command ends within 30 s",
        f"the command {state} after {time.monotonic() - start_time:.0f} s with --stall-timeout 3s",
        command.poll() is not None,
    )
