# Covered by: nodes_change_under_load_without_a_failed_or_single_copy_write
"""An interrupted `remove-node` fails in every later run, if the interruption followed its last edit.

Steps. Six nodes:
1. Start `remove-node 5`. Node 0 is paused, so the command waits for it after each edit.
2. Kill the command as soon as the metadata lacks node 5. Resume node 0.
3. Run the same command again, as docs/reference/placement.md says.

Expected: exit status 0. Duration: about 25 s. --control kills the command after its first edit.
"""

import signal
import sys

from operator_support import OperatorCluster
from support import report_result, wait_until

IS_CONTROL = "--control" in sys.argv


def has_reached_edit(cluster):
    nodes = [node for node in cluster.get_metadata(1).nodes if node.node_id == 5]
    return nodes[0].state != 0 if IS_CONTROL else not nodes


with OperatorCluster(node_count=6) as cluster:
    cluster.start_cluster(group_count=3)
    cluster.processes["node-0"].send_signal(signal.SIGSTOP)
    process = cluster.start_cluster_command("removal", "remove-node", 5)
    assert wait_until(lambda: has_reached_edit(cluster), 100, 0.01), "the command has made no such edit after 100 s"
    assert process.poll() is None, f"the command has already exited with status {process.returncode}"
    cluster.stop_process("removal")
    cluster.processes["node-0"].send_signal(signal.SIGCONT)
    result = cluster.run_cluster_command("remove-node", 5)

got = f"exit status {result.returncode} {result.stderr[-100:] if result.returncode else ''}"
report_result("exit status 0", got, result.returncode == 0)
