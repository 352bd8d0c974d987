# Covered by: one_of_two_nodes_forwards_through_the_peer_port_if_the_client_port_is_cut
"""With two nodes, the groups of a leader that has lost the client network in both directions are unavailable.

Steps:
1. Start 2 nodes with 8 groups and controller.dead_node_timeout=10s.
2. Cut each node off the client port of the other. With --control, node 0 still reaches that of node 1.
3. For up to 25 s, append to each group through node 1 only. Without --control, then do so through node 0 only.

Expected: a client that reaches either node can write to every group.
Duration: about 10 s.
"""

from namespace_support import list_failing_groups
from operator_support import IS_CONTROL, OperatorCluster
from rollback_support import create_cut_rule
from support import create_stub, report_result

flags = ["--set", "controller.dead_node_timeout=10s", "--set", "controller.poll_interval=1s"]
with OperatorCluster(node_count=2, node_flags=flags) as cluster:
    cluster.start_cluster(8)
    node_ids = [1] if IS_CONTROL else [1, 0]
    for node_id in node_ids:
        cluster.set_faults_and_wait(node_id, {"links": [create_cut_rule([cluster.endpoints[1 - node_id]])]})
    failing_groups = [list_failing_groups([create_stub(cluster.endpoints[node_id])], 8, 25) for node_id in node_ids]

report_result("no group fails", f"through the nodes {node_ids}, {failing_groups} fail", not any(failing_groups))
