# Covered by: leader_whose_fence_has_failed_is_elected_by_its_peer_after_the_release
"""A leader whose fence with a holder has lost a race can be elected only by the witness, so a healed pair stays down.

Steps, on 4 nodes with 120 groups and default settings, for up to 8 rounds:
1. The witness loses 30% of its replies. --control loses none, and runs 2 rounds.
2. Cut the racks, and send an append to every third group. Some votes of rack-a land without a reply, and depose the leaders.
3. Pause the witness 0.7 s later, and heal the racks after another second. No process restarts.
4. Read each group for 20 s.

Expected: every group serves once its replicas reach each other. Duration: 30 to 150 s. The bug is a race.
"""

import json
import time

from core_support import IS_CONTROL, create_stubs
from support import LocalCluster, admin_pb2, admin_pb2_grpc, create_channel, log_pb2, report_result, wait_until

GROUP_COUNT, ROUND_COUNT = 120, 2 if IS_CONTROL else 8


def list_unreadable_groups(stubs, groups):
    requests = [log_pb2.GetRequest(group=group, keys=[b"alice"], no_forward=True) for group in groups]
    futures = [[stub.Get.future(request, timeout=1) for stub in stubs] for request in requests]
    return [group for group, attempts in zip(groups, futures) if all(attempt.exception() for attempt in attempts)]


def print_replicas(cluster, group):
    for node_id, address in enumerate(cluster.endpoints):
        stub = admin_pb2_grpc.AdminStub(create_channel(address))
        status = stub.GetNodeStatus(admin_pb2.GetNodeStatusRequest(), timeout=10)
        for replica in (replica for replica in status.replicas if replica.group == group):
            print(
                f"group {group}, node {node_id}: {admin_pb2.ReplicaRole.Name(replica.role)}, term {replica.term}, "
                f"last epoch {replica.last_epoch.term}.{replica.last_epoch.subterm}, "
                f"healthy peers {[peer.node_id for peer in status.peers if peer.healthy]}, "
                f"holder changes {cluster.get_metrics(node_id)['holder_changes_total']:.0f}: {replica.blocked_reason}"
            )


def run_round(cluster, stubs):
    """Returns the groups that are unreadable 20 s after the racks are healed."""
    if not IS_CONTROL:
        cluster.inject_fault("witness_delay", "--delay-ms", 1, "--reply-loss", 0.3)
    cut_id = json.loads(cluster.inject_fault("cut", "--from", "rack-a", "--to", "rack-b", "--json"))["id"]
    cut_time = time.monotonic()
    requests = [log_pb2.AppendRequest(group=group, no_forward=True, records=[{}]) for group in range(0, GROUP_COUNT, 3)]
    futures = [stub.Append.future(request, timeout=1) for request in requests for stub in stubs]
    time.sleep(max(0, cut_time + 0.7 - time.monotonic()))
    cluster.inject_fault("pause", "--target", "witness")
    time.sleep(1)
    for future in futures:
        future.exception()
    cluster.run_command("local", "heal", "--id", cut_id)

    groups, deadline = list(range(GROUP_COUNT)), time.monotonic() + 20
    while groups and time.monotonic() < deadline:
        groups = list_unreadable_groups(stubs, groups)
        time.sleep(0.2)
    for group in groups[:2]:
        print_replicas(cluster, group)
    cluster.run_command("local", "heal")
    cluster.wait_until_paired(60)
    return groups


with LocalCluster(4, GROUP_COUNT) as cluster:
    stubs = create_stubs(cluster)
    cluster.wait_until_paired(60)
    for round_number in range(1, ROUND_COUNT + 1):
        wait_until(lambda: cluster.get_metrics(1).get('led_groups{state="paired"}', 0) >= GROUP_COUNT // 5, 20)
        time.sleep(2)
        if unreadable_groups := run_round(cluster, stubs):
            break

report_result(
    "every group serves after the heal",
    f"{len(unreadable_groups)} of {GROUP_COUNT} groups are unreadable for 20 s in round {round_number}",
    not unreadable_groups,
)
