# Covered by: losers_keep_the_groups_of_a_winner_whose_disk_fills_during_the_cut
"""On S3, a node whose disk fills at the start of a rack cut takes groups from a leader with space, and refuses their appends.

Steps, on 4 nodes with 24 groups, MinIO and preferred_rack = rack-b:
1. Delay the requests to MinIO by 80 ms, so that node 3 notices its full disk before it has won the claim.
2. Cut the racks, and fill the disk of node 3 at the same moment. --control fills it 3 s earlier.
3. Append to the groups that node 2 leads with node 3 as its peer, for up to 25 s.

Expected: node 2 keeps those groups, and acknowledges an append in each. Duration: about 35 s.
"""

import time

from rollback_support import IS_CONTROL, FaultCluster, create_cut_rule
from support import create_payment, create_stub, get_error_name, grpc, log_pb2, report_result, wait_until

WAIT_S, FULL_DISK = 25, {"full": True}

with FaultCluster(4, ["--set", "shard.preferred_rack=rack-b"]) as cluster:

    def list_remote_addresses(node_id):
        remote_ids = range(1 - node_id % 2, 4, 2)
        return [
            address for other in remote_ids for address in (cluster.get_peer_address(other), cluster.endpoints[other])
        ]

    def try_append(node_id, group):
        """Returns None after an acknowledgement, and otherwise the name of the error."""
        request = create_payment(group)
        request.no_forward = True
        try:
            stubs[node_id].Append(request, timeout=0.3)
        except grpc.RpcError as error:
            return get_error_name(error)

    cluster.start_minio()
    cluster.start_cluster(24, has_cas_service=False)
    stubs = [create_stub(address) for address in cluster.endpoints]
    placements = stubs[0].GetMetadata(log_pb2.GetMetadataRequest(), timeout=5).groups
    groups = [
        index for index, pair in enumerate(placements) if (pair.primary_node_id, pair.secondary_node_id) == (2, 3)
    ]
    assert groups and wait_until(lambda: not any(try_append(2, group) for group in groups), 30), "node 2 does not lead"
    store_rule = {"remotes": [f"{cluster.host}:{cluster.MINIO_PORT}"], "outbound": {"delay_ms": 80}}
    for node_id in range(4):
        cluster.set_faults(node_id, {"links": [store_rule], "disk": FULL_DISK if IS_CONTROL and node_id == 3 else {}})
    time.sleep(3)  # The writer on node 2 no longer counts for the claim.
    for node_id in (3, 2, 0, 1):
        links = [store_rule, create_cut_rule(list_remote_addresses(node_id))]
        cluster.set_faults(node_id, {"links": links, "disk": FULL_DISK if node_id == 3 else {}})
    cut_time = time.monotonic()
    time.sleep(1)
    while groups and time.monotonic() < cut_time + WAIT_S:
        groups = [group for group in groups if try_append(2, group)]
        time.sleep(0.2)
    errors = {group: [try_append(node_id, group) for node_id in (2, 3)] for group in groups}
    duration_s = time.monotonic() - cut_time
    cluster.print_log_lines("claim of this rack|the disk is full")

report_result(
    "each group acknowledges an append in the cut",
    f"after {duration_s:.0f} s, the errors of nodes 2 and 3 by group are {errors}",
    not errors,
)
