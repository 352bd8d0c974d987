# Covered by: forced_recovery_does_not_wait_for_a_tail_of_an_earlier_epoch_than_its_log
"""In a rack cut, a forced recovery that keeps the survivor waits for an obsolete tail in the other rack, and never completes.

Steps, on 4 nodes with one group and default settings. The operator reaches both racks throughout.
1. Let the replica in rack-b lead. Cut the racks. Node 0 wins. The loser's failed fence leaves a tail in rack-b.
   --control lets node 0 lead, so that there is no such tail.
2. Send a payment. Node 0 crashes, and its holder loses its disk. Start both.
3. Run `cluster recover --keep-node 0 --accept-data-loss` twice, as the runbook says for a lost holder.

Expected: the group serves again with the payment. Duration: about 50 s.
"""

import shutil
import time

from rollback_support import IS_CONTROL, FaultCluster, create_cut_rule
from support import admin_pb2, admin_pb2_grpc, create_channel, report_result, wait_until

NODE_COUNT = 4


def get_status(cluster, node_id):
    stub = admin_pb2_grpc.AdminStub(create_channel(cluster.endpoints[node_id]))
    return stub.GetNodeStatus(admin_pb2.GetNodeStatusRequest(), timeout=10, wait_for_ready=True)


def cut_racks(cluster):
    for node_id in range(NODE_COUNT):
        remotes = [cluster.get_peer_address(other_id) for other_id in range(NODE_COUNT) if (other_id - node_id) % 2]
        cluster.set_faults(node_id, {"links": [create_cut_rule(remotes)]})


with FaultCluster(NODE_COUNT) as cluster:
    cluster.start_led_by_node_0()
    peer_id = max(get_status(cluster, 0).replicas[0].pair_node_ids)
    if not IS_CONTROL:
        cluster.run_cluster_command("move-leader", 0, "--to", peer_id)
        cluster.wait_until_leading(peer_id)
    assert cluster.wait_until_paired(30), "the group is not paired after 30 s"
    time.sleep(2)
    cut_racks(cluster)
    reply = cluster.append_payment(0, 100, no_forward=True)
    assert wait_until(lambda: get_status(cluster, 0).replicas[0].tail_protected, 30), "node 0 has no tail after 30 s"
    time.sleep(2)
    holder_id = get_status(cluster, 0).replicas[0].holder_node_id
    print(
        "retained tails:", {node_id: len(get_status(cluster, node_id).retained_tails) for node_id in range(NODE_COUNT)}
    )

    cluster.stop_process("node-0")
    cluster.stop_process(f"node-{holder_id}", delete_marker=True)
    shutil.rmtree(cluster.directory / f"node-{holder_id}")
    cluster.start_node(holder_id)
    cluster.start_node(0)
    time.sleep(4)
    arguments = ["recover", "--group", 0, "--keep-node", 0, "--accept-data-loss", "--timeout", "10s"]
    is_recovered = any(cluster.run_cluster_command(*arguments, check=False).returncode == 0 for _ in range(2))
    state = cluster.read_balance(0, 3)

report_result(
    f"the recovery succeeds, and the balance is {reply.balances[0]}",
    f"recovered: {is_recovered}; {state}",
    is_recovered and state[1] == reply.balances[0],
)
