# Covered by: dead_node_is_replaced_after_a_forced_recovery
"""Follows docs/runbook.md#lost-survivor for a machine that is gone, and then replaces it as step 4 says.

--control loses the machine while the group is paired, so that no forced recovery is needed.
"""

from support import report_result
from operator_support import IS_CONTROL, OperatorCluster

CONTROLLER_FLAGS = ["--set", "controller.dead_node_timeout=15s", "--set", "controller.poll_interval=1s"]

with OperatorCluster(node_count=2, node_flags=CONTROLLER_FLAGS) as cluster:
    cluster.start_cluster(group_count=1)
    cluster.append_values(0, [b"two copies"], [0, 1])
    if IS_CONTROL:
        cluster.stop_process("node-0")
    else:
        cluster.stop_process("node-1")
        cluster.append_values(0, [b"one copy"], [0])
        cluster.stop_process("node-0")
        cluster.start_node(1)
        cluster.wait_for_group_counts(unavailable=1)
        recovery = cluster.run_cluster_command(
            "recover",
            "--all-unavailable",
            "--keep-node",
            1,
            "--stopped-node",
            0,
            "--accept-data-loss",
            uses_store=False,
        )
        assert recovery.returncode == 0, recovery.stderr
    cluster.wait_for_group_counts(solo=1)

    new_node_id = cluster.start_spare_node()
    replacement = cluster.run_cluster_command(
        "replace-node", 0, cluster.endpoints[new_node_id], "--stall-timeout", "20s"
    )
    is_paired = cluster.wait_until_paired(20)
    cluster.run_cluster_command("status", uses_store=False)
    if not is_paired:
        cluster.run_cluster_command("move-group", 0, "--to", new_node_id, "--stall-timeout", "3s")
    copy_count = cluster.append_values(0, [b"after the replacement"], [1]).copies
    report_result(
        "replace-node exits with 0, the group is paired, and an append has 2 copies",
        f"replace-node exits with {replacement.returncode}, paired={is_paired}, and an append has {copy_count} copies",
        is_paired and copy_count == 2 and replacement.returncode == 0,
    )
