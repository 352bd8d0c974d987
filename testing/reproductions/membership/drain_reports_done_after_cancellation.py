# Covered by: drain_fails_once_another_command_has_ended_it
"""`drain-node` prints `done` and exits with 0 although a concurrent `add-node` has ended the drain.

1. Delay the flushes of the destinations, and start `cluster drain-node 2 --max-moves 1`.
2. Run `cluster add-node` with the address of node 2, which ends the drain. --control leaves this out.

Expected: `drain-node` fails, or node 2 has no replica when it succeeds.
"""

from operator_support import IS_CONTROL, OperatorCluster
from support import report_result, wait_until


def count_placed_groups(cluster, node_id):
    return sum(node_id in (each.primary_node_id, each.secondary_node_id) for each in cluster.get_metadata(0).groups)


with OperatorCluster(node_count=6) as cluster:
    cluster.start_cluster(group_count=18)
    initial_count = count_placed_groups(cluster, 2)
    for node_id in (0, 4):
        cluster.set_faults_and_wait(node_id, {"disk": {"flush_delay_ms": 200}})
    drain = cluster.start_cluster_command("drain", "drain-node", 2, "--max-moves", 1)
    assert wait_until(lambda: count_placed_groups(cluster, 2) < initial_count, 20, 0.02), "the drain has not started"
    if not IS_CONTROL:
        assert cluster.run_cluster_command("add-node", cluster.endpoints[2], "--no-rebalance").returncode == 0
    exit_status, remaining_count = drain.wait(90), count_placed_groups(cluster, 2)
    print((cluster.directory / "drain.log").read_text())
    report_result(
        "drain-node fails, or node 2 is empty",
        f"drain-node exited with {exit_status}, and node 2 has {remaining_count} of {initial_count} replicas",
        exit_status != 0 or remaining_count == 0,
    )
