# Covered by: isolated_node_lets_its_peers_go_first_and_takes_the_groups_that_are_left
"""One node that reaches only the witness takes its isolation for a rack cut, and takes the groups of healthy leaders.

Steps, on 6 nodes with 12 groups and default settings:
1. Cut node 2, of the preferred rack, from all nodes and from the clients. --control cuts it from the witness too.
2. From 2 s later, append to each group that another node led, through all other nodes, for 20 s.

Expected: those groups continue, since their leader reaches its rack, the clients and the witness. Duration: 35 s.
"""

import time

from core_support import IS_CONTROL, create_stubs
from rollback_support import FaultCluster, create_cut_rule
from support import create_payment, describe_error, grpc, log_pb2, report_result, wait_until

ISOLATED_NODE_ID, NODE_COUNT, WAIT_S = 2, 6, 20

with FaultCluster(NODE_COUNT) as cluster:
    cluster.start_cluster(12)
    other_node_ids = [node_id for node_id in range(NODE_COUNT) if node_id != ISOLATED_NODE_ID]
    stubs = [stub for node_id, stub in enumerate(create_stubs(cluster)) if node_id != ISOLATED_NODE_ID]
    placements = stubs[0].GetMetadata(log_pb2.GetMetadataRequest(), timeout=5).groups
    groups = [group for group, placement in enumerate(placements) if placement.secondary_node_id == ISOLATED_NODE_ID]
    assert groups, f"node {ISOLATED_NODE_ID} is the follower of no group"

    def has_preferred_leader(group):
        header = stubs[0].Get(log_pb2.GetRequest(group=group, keys=[b"alice"]), timeout=10).header
        return header.leader_node_id == placements[group].primary_node_id

    def try_payment(group):
        for stub in stubs:
            try:
                return stub.Append(create_payment(group), timeout=2)
            except grpc.RpcError as error:
                errors[group] = describe_error(error)

    assert wait_until(lambda: all(map(has_preferred_leader, groups)), 30), (
        "the preferred leaders do not lead after 30 s"
    )
    time.sleep(1)
    cluster.set_cuts(ISOLATED_NODE_ID, peers=True, clients=True, witness=IS_CONTROL)
    remotes = [cluster.get_peer_address(ISOLATED_NODE_ID), cluster.endpoints[ISOLATED_NODE_ID]]
    for node_id in other_node_ids:
        cluster.set_faults(node_id, {"links": [create_cut_rule(remotes)]})
    time.sleep(2)

    errors, unavailable_groups, deadline = {}, groups, time.monotonic() + WAIT_S
    while unavailable_groups and time.monotonic() < deadline:
        unavailable_groups = [group for group in unavailable_groups if not try_payment(group)]
        time.sleep(0.2)
    for group in unavailable_groups:
        print(f"group {group}, which node {placements[group].primary_node_id} led: {errors[group]}")

report_result(
    f"the {len(groups)} groups with a healthy leader continue",
    f"{len(unavailable_groups)} of {len(groups)} are unavailable for {WAIT_S} s",
    not unavailable_groups,
)
