# Covered by: tail_that_was_sealed_for_a_silent_leader_does_not_block_the_rejoin
"""A holder seals the tail of a leader that is silent for 5 s, after which the healed pair waits for the witness.

Steps, on 4 nodes with 8 groups and default settings, for up to 3 rounds:
1. Pause the witness. Node 0 stops receiving from the other nodes at the same moment, and gets an append for each of its groups.
2. End the cut after 8 s, or after 2 s with --control. The witness stays down. No process restarts.
3. Append to each group for 20 s.

Expected: every group serves once its replicas reach each other. Duration: 40 s.
"""

import time

from core_support import IS_CONTROL, create_stubs
from rollback_support import WITNESS_NAMES, FaultCluster
from support import admin_pb2, admin_pb2_grpc, create_channel, create_payment, report_result, wait_until

GROUP_COUNT, CUT_S, WAIT_S = 8, 2 if IS_CONTROL else 8, 20


def set_inbound_cut(cluster, is_cut):
    def create_rules(node_ids, direction):
        remotes = [
            address
            for node_id in node_ids
            for address in (cluster.get_peer_address(node_id), cluster.endpoints[node_id])
        ]
        return {"links": [{"remotes": remotes, direction: {"cut": True}}] if is_cut else []}

    cluster.set_faults(0, create_rules([1, 2, 3], "inbound"))
    for node_id in (1, 2, 3):
        cluster.set_faults(node_id, create_rules([0], "outbound"))


def list_unavailable_groups(stub, groups):
    futures = [stub.Append.future(create_payment(group), timeout=1) for group in groups]
    return [group for group, future in zip(groups, futures) if future.exception()]


def print_replicas(cluster, group):
    for node_id, address in enumerate(cluster.endpoints):
        admin = admin_pb2_grpc.AdminStub(create_channel(address))
        status = admin.GetNodeStatus(admin_pb2.GetNodeStatusRequest(), timeout=10)
        for replica in (replica for replica in status.replicas if replica.group == group):
            print(
                f"group {group}, node {node_id}: {admin_pb2.ReplicaRole.Name(replica.role)}, "
                f"last epoch {replica.last_epoch.term}.{replica.last_epoch.subterm}, "
                f"healthy peers {[peer.node_id for peer in status.peers if peer.healthy]}: {replica.blocked_reason}"
            )


def run_round(cluster, stub):
    """Returns the groups that are unavailable WAIT_S after the heal."""
    groups = list(range(GROUP_COUNT))
    assert wait_until(lambda: not list_unavailable_groups(stub, groups), 20), "the healthy cluster does not serve"
    with cluster.pause_processes(*WITNESS_NAMES):
        set_inbound_cut(cluster, True)
        cut_end_time = time.monotonic() + CUT_S
        list_unavailable_groups(stub, groups)
        time.sleep(cut_end_time - time.monotonic())
        set_inbound_cut(cluster, False)
        deadline = time.monotonic() + WAIT_S
        while groups and time.monotonic() < deadline:
            groups = list_unavailable_groups(stub, groups)
            time.sleep(0.1)
        for group in groups[:1]:
            print_replicas(cluster, group)
    assert cluster.wait_until_paired(60), "the groups are not paired 60 s after the return of the witness"
    return groups


with FaultCluster(4) as cluster:
    cluster.start_cluster(GROUP_COUNT)
    for round_number in range(1, 4):
        wait_until(lambda: cluster.get_metrics(0).get('led_groups{state="paired"}', 0) >= GROUP_COUNT // 4, 20)
        time.sleep(3)
        if unavailable_groups := run_round(cluster, create_stubs(cluster)[0]):
            break

report_result(
    "every group serves after the heal",
    f"{len(unavailable_groups)} of {GROUP_COUNT} groups are unavailable for {WAIT_S} s in round {round_number}",
    not unavailable_groups,
)
