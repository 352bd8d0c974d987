# Covered by: holder_in_a_large_rack_seals_the_tail_of_a_dead_survivor
"""In a rack of four or more nodes, a holder never seals the tail of a dead survivor, so its power loss at any later time
makes the tail incomplete.

Steps, on 8 nodes with default settings. --control uses 6 nodes.
1. Kill the nodes of rack-b. Write 5 payments to a group of node 0, which are acknowledged as tail_protected.
2. Kill node 0, and wait 20 s. The documented window is about 6 s.
3. Cut the power of the holder. Start it and rack-b.
4. Run `cluster recover` without --accept-data-loss.

Expected: the group continues in generation 1 with all payments. Duration: about 40 s.
"""

import time

from rollback_support import IS_CONTROL, FaultCluster
from support import (
    admin_pb2,
    admin_pb2_grpc,
    append_with_retries,
    create_channel,
    create_payment,
    create_stub,
    report_result,
    wait_until,
)

NODE_COUNT, SURVIVOR_ID, PAYMENT_COUNT = 6 if IS_CONTROL else 8, 0, 5
RACK_B_IDS = range(1, NODE_COUNT, 2)


def get_survivor_replica(cluster):
    stub = admin_pb2_grpc.AdminStub(create_channel(cluster.endpoints[SURVIVOR_ID]))
    return stub.GetNodeStatus(admin_pb2.GetNodeStatusRequest(groups=[0]), timeout=10).replicas[0]


with FaultCluster(NODE_COUNT) as cluster:
    cluster.start_led_by_node_0()
    peer_id = max(get_survivor_replica(cluster).pair_node_ids)
    time.sleep(2)
    for node_id in RACK_B_IDS:
        cluster.stop_process(f"node-{node_id}")
    stubs = [create_stub(cluster.endpoints[SURVIVOR_ID])]
    append_with_retries(stubs, create_payment(0))
    assert wait_until(lambda: get_survivor_replica(cluster).tail_protected, 30), "group 0 is unprotected after 30 s"
    replies = [append_with_retries(stubs, create_payment(0)) for _ in range(PAYMENT_COUNT)]
    assert all(reply.tail_protected for reply in replies), f"a payment is not protected: {replies}"
    holder_id = get_survivor_replica(cluster).holder_node_id

    cluster.stop_process(f"node-{SURVIVOR_ID}")
    time.sleep(20)
    cluster.cut_power(f"node-{holder_id}")
    for node_id in (holder_id, *RACK_B_IDS):
        cluster.start_node(node_id)
    time.sleep(5)

    arguments = ["recover", "--group", 0, "--keep-node", peer_id, "--stopped-node", SURVIVOR_ID]
    plan = cluster.run_cluster_command(*arguments, "--dry-run").stdout
    exit_status = cluster.run_cluster_command(*arguments, check=False).returncode
    state = cluster.read_balance(peer_id, 5)

warnings = [" ".join(line.split()[1:]) for line in plan.splitlines() if "the tail on" in line]
report_result(
    f"(generation, balance) = (1, {replies[-1].balances[0]}) without --accept-data-loss",
    f"recover exits with status {exit_status}: {warnings or state}",
    state == (1, replies[-1].balances[0]),
)
