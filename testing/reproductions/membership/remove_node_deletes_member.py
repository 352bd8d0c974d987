"""`remove-node` exits with 0 for a node that is the only current replica of a group, and the operator erases its disk.

Steps:
1. Start nodes 0 and 1 with 1 group, and the empty nodes 2 and 3. Pause the unrelated node 2, so that each collection of
   reports takes 1.2 s.
2. Start `move-group 0 --to 3` and interrupt it. A cut link from node 0 to node 3 stands for the duration of a large copy.
3. Run `remove-node 3`, which reverses the move. While it collects reports, the copy completes, a payment is
   acknowledged on nodes 0 and 3, and node 0 crashes. From then on the witness answers node 3 after 300 ms.
   With --control, node 0 crashes after the command instead.
4. After exit status 0, stop node 3 and erase its disk, as docs/deployment.md says. Start node 0 again.

Expected: the group serves every acknowledged payment.
Duration: about 40 s.
"""

import shutil
import signal
import time

from operator_support import IS_CONTROL, OperatorCluster
from support import append_with_retries, create_payment, create_stub, report_result, wait_until

with OperatorCluster(node_count=2) as cluster:

    def set_link_cut(is_cut):
        for node_id, peer_id in ((0, 3), (3, 0)):
            remotes = [f"{cluster.host}:{cluster.PEER_PORT + peer_id}"]
            rule = {"remotes": remotes, "inbound": {"cut": True}, "outbound": {"cut": True}}
            cluster.set_faults_and_wait(node_id, {"links": [rule] * is_cut})

    cluster.start_cluster(group_count=1)
    for _ in range(2):
        address = cluster.endpoints[cluster.start_spare_node()]
        cluster.run_cluster_command("add-node", address, "--no-rebalance", is_printed=False).check_returncode()
    stubs = [create_stub(cluster.endpoints[node_id]) for node_id in (0, 1)]
    append_with_retries(stubs, create_payment(0, delta=100))

    set_link_cut(True)
    cluster.start_cluster_command("move", "move-group", 0, "--to", 3)
    assert wait_until(lambda: cluster.get_metadata(0).groups[0].secondary_node_id == 3, 30, 0.02), "no move starts"
    cluster.stop_process("move")
    cluster.processes["node-2"].send_signal(signal.SIGSTOP)

    command = cluster.start_cluster_command("remove", "remove-node", 3, "--stall-timeout", "8s")
    # The collection of reports that decides the reversal starts when node 3 is marked as draining.
    assert wait_until(lambda: cluster.get_metadata(0).nodes[3].state, 30, 0.005), "node 3 is not draining after 30 s"
    crash_time = time.monotonic() + 1.05
    set_link_cut(False)
    time.sleep(crash_time - time.monotonic())
    reply = append_with_retries(stubs, create_payment(0, delta=7), timeout_s=10)
    print(f"node {reply.header.leader_node_id} acknowledges balance {reply.balances[0]} with copies={reply.copies}")
    cluster.set_faults_and_wait(3, {"links": [{"remotes": cluster.witness_addresses, "inbound": {"delay_ms": 300}}]})
    if not IS_CONTROL:
        cluster.stop_process("node-0")
    exit_status = command.wait(40)
    print(f"remove-node: exit status {exit_status}:", (cluster.directory / "remove.log").read_text().splitlines()[-1])
    cluster.processes["node-2"].send_signal(signal.SIGCONT)
    cluster.stop_process("node-0")
    if exit_status == 0:
        cluster.stop_process("node-3")
        shutil.rmtree(cluster.directory / "node-3")
    cluster.start_node(0)
    cluster.wait_until_listening(0)
    result = cluster.run_command("get", "--group", 0, "--timeout", "15s", "alice")
    cluster.run_cluster_command("status", uses_store=False)

report_result("balance 107", result.stdout + result.stderr, result.stdout.strip() == "107")
