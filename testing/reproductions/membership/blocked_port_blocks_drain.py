# Covered by: drain_first_replaces_a_peer_whose_client_port_stays_unreachable
"""A node cannot be drained while the client port of its peer is blocked, although all peer links work.

Steps, on 4 nodes with 8 groups and a controller that polls each second:
1. Drop all packets to the client port of node 0, unless --control is set. Wait until its leaders have moved.
2. Run `cluster drain-node 1`, a peer of node 0, with a stall timeout of 30 s.

Expected: the drain completes. Duration: about 60 s. Needs unshare, ip and nft.
"""

from namespace_support import IS_CONTROL, enter_namespaces, list_failing_groups, run_tool
from operator_support import OperatorCluster
from support import create_stub, report_result

enter_namespaces()
with OperatorCluster(node_count=4, node_flags=["--set", "controller.poll_interval=1s"]) as cluster:
    cluster.start_cluster(8)
    if not IS_CONTROL:
        rule = f"tcp dport {cluster.CLIENT_PORT} drop;"
        run_tool("nft -f -", f"table ip faults {{ chain input {{ type filter hook input priority 0; {rule} }}; }}\n")
    stubs = [create_stub(address) for address in cluster.endpoints[1:]]
    assert not list_failing_groups(stubs, 8, 45), "the controller has not moved the leaders after 45 s"
    result = cluster.run_cluster_command("drain-node", 1, "--stall-timeout", "30s")

report_result("exit status 0", f"exit status {result.returncode}: {result.stderr[-250:]}", result.returncode == 0)
