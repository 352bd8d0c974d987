# Covered by: idle_tail_learns_of_its_commit_after_a_slow_fence
"""After a fence that takes 300 ms, the holder of an idle group never learns of its commit, so a rebooted peer cannot take over.

Steps, on 4 nodes with 4 idle groups and default settings:
1. Write one payment to each group, with two copies, and wait 7 s.
2. Delay each reply of the witness by 300 ms. --control leaves that out.
3. Cut the power of rack-b. Wait until node 0 reports its groups as solo and protected by a tail. End the delay, and wait 8 s.
4. Stop node 0, and start rack-b. No write has followed the fence.
5. Wait 15 s for the takeover, and then run `cluster recover` without --accept-data-loss.

Expected: the groups of node 0 serve again in generation 1. Duration: about 45 s.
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

GROUP_COUNT, SURVIVOR_ID, RACK_B_IDS = 4, 0, (1, 3)


def list_replicas(cluster, node_id):
    stub = admin_pb2_grpc.AdminStub(create_channel(cluster.endpoints[node_id]))
    return stub.GetNodeStatus(admin_pb2.GetNodeStatusRequest(), timeout=10, wait_for_ready=True).replicas


def set_witness_delay(cluster, delay_ms):
    rule = {"remotes": cluster.witness_addresses, "inbound": {"delay_ms": delay_ms}}
    for node_id in (0, 2):
        cluster.set_faults(node_id, {"links": [rule] if delay_ms else []})


def list_leaderless_groups(cluster, groups):
    replicas = [replica for node_id in RACK_B_IDS for replica in list_replicas(cluster, node_id)]
    led_groups = {replica.group for replica in replicas if replica.state != admin_pb2.GROUP_STATE_UNAVAILABLE}
    return sorted(set(groups) - led_groups)


with FaultCluster(4) as cluster:
    cluster.start_cluster(GROUP_COUNT)
    stubs = [create_stub(address) for address in cluster.endpoints]
    for group in range(GROUP_COUNT):
        append_with_retries(stubs, create_payment(group))
    assert cluster.wait_until_paired(30), "the groups are not paired after 30 s"
    time.sleep(7)  # The first timestamp entry of each group must commit before the fence.
    peer_ids = {replica.group: max(replica.pair_node_ids) for replica in list_replicas(cluster, SURVIVOR_ID)}

    set_witness_delay(cluster, 0 if IS_CONTROL else 300)
    time.sleep(0.2)
    cluster.cut_power(*(f"node-{node_id}" for node_id in RACK_B_IDS))
    is_protected = wait_until(lambda: all(it.tail_protected for it in list_replicas(cluster, SURVIVOR_ID)), 30)
    assert is_protected, f"node {SURVIVOR_ID} has an unprotected group after 30 s"
    set_witness_delay(cluster, 0)
    time.sleep(8)
    cluster.run_cluster_command("status", check=False)

    cluster.stop_process(f"node-{SURVIVOR_ID}")
    for node_id in RACK_B_IDS:
        cluster.start_node(node_id)
    wait_until(lambda: not list_leaderless_groups(cluster, peer_ids), 15)
    waiting_groups = list_leaderless_groups(cluster, peer_ids)
    for group in waiting_groups:
        arguments = ["recover", "--group", group, "--keep-node", peer_ids[group], "--stopped-node", SURVIVOR_ID]
        cluster.run_cluster_command(*arguments, "--dry-run", check=False)
        cluster.run_cluster_command(*arguments, check=False)
    unrecovered_groups = list_leaderless_groups(cluster, peer_ids)

report_result(
    f"the peers take over groups {sorted(peer_ids)}, whose tails are reported as complete",
    f"groups {waiting_groups} have no takeover, and groups {unrecovered_groups} need --accept-data-loss",
    not waiting_groups,
)
