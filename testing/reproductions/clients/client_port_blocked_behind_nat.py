"""With two nodes that cannot reach their own client addresses, as behind a NAT, a blocked leader keeps its groups.

Steps:
1. Start 2 nodes with 8 groups. Cut each node off its own client address. --control omits this cut.
2. Drop all packets to the client port of node 0. Its peer port and its connections to node 1 work.
3. Send a payment to each group through node 1, with retries for 30 s.

Expected: every payment succeeds.
Duration: about 35 s. Needs unshare, ip and nft.
"""

from namespace_support import IS_CONTROL, enter_namespaces, list_failing_groups, run_tool
from operator_support import OperatorCluster
from rollback_support import create_cut_rule
from support import create_stub, report_result

enter_namespaces()
flags = ["--set", "controller.dead_node_timeout=10s", "--set", "controller.poll_interval=1s"]
with OperatorCluster(node_count=2, node_flags=flags) as cluster:
    cluster.start_cluster(8)
    for node_id in () if IS_CONTROL else (0, 1):
        cluster.set_faults_and_wait(node_id, {"links": [create_cut_rule([cluster.endpoints[node_id]])]})
    rule = f"tcp dport {cluster.CLIENT_PORT} drop;"
    run_tool("nft -f -", f"table ip faults {{ chain input {{ type filter hook input priority 0; {rule} }}; }}\n")
    errors = list_failing_groups([create_stub(cluster.endpoints[1])], 8, 30)

report_result("0 of 8 groups fail", f"{len(errors)} of 8 groups fail", not errors)
