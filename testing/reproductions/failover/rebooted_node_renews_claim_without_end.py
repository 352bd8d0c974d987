# Covered by: claim_of_a_rebooted_node_that_can_lead_no_group_expires
"""With an S3 witness, a rebooted node that can lead no group renews its rack's claim without end, so no group fails over.

Steps, on 2 nodes with 8 groups, MinIO and default settings:
1. Cut the rack link and the links of all nodes to the witness, as the failure of a core switch does.
2. Power off node 0, which deletes its restart marker. --control only kills its process.
3. Restore the links of rack-a to the witness, and start node 0. Restore those of rack-b 5 s later. The racks stay cut.

Expected: every group takes a payment within 40 s, because rack-b and the witness work. Duration: about 70 s. Needs minio.
"""

import time

from support import (
    IS_CONTROL,
    ProcessCluster,
    append_with_retries,
    create_payment,
    create_stub,
    report_result,
    wait_until,
)

NODE_COUNT, GROUP_COUNT, TIMEOUT_S = 2, 8, 40


def cut_rack(cluster, rack, is_witness_cut):
    """Cuts the nodes of rack (0 or 1) off from the other rack, and with is_witness_cut from MinIO."""
    ports = [
        port + node_id
        for node_id in range(1 - rack, NODE_COUNT, 2)
        for port in (cluster.CLIENT_PORT, cluster.PEER_PORT)
    ]
    remotes = [f"{cluster.host}:{port}" for port in ports + [cluster.MINIO_PORT] * is_witness_cut]
    for node_id in range(rack, NODE_COUNT, 2):
        cluster.set_faults(
            node_id, {"links": [{"remotes": remotes, "outbound": {"cut": True}, "inbound": {"cut": True}}]}
        )


def remove_available_groups(stubs, groups):
    """Removes each group that takes a payment at any node from groups, and returns whether none is left."""
    calls = [(group, stub.Append.future(create_payment(group), timeout=1)) for group in groups for stub in stubs]
    groups.difference_update(group for group, call in calls if call.exception() is None)
    return not groups


with ProcessCluster(NODE_COUNT) as cluster:
    cluster.start_minio()
    cluster.start_cluster(GROUP_COUNT, has_cas_service=False)
    stubs = [create_stub(endpoint) for endpoint in cluster.endpoints]
    for group in range(GROUP_COUNT):
        append_with_retries(stubs, create_payment(group))
    time.sleep(3)
    assert cluster.wait_until_paired(20), "the groups are not paired before the cut"
    for rack in (0, 1):
        cut_rack(cluster, rack, is_witness_cut=True)
    time.sleep(3)
    cluster.stop_process("node-0", delete_marker=not IS_CONTROL)
    time.sleep(11)
    cut_rack(cluster, 0, is_witness_cut=False)
    cluster.start_node(0)
    time.sleep(5)
    cut_rack(cluster, 1, is_witness_cut=False)
    start_time, unavailable_groups = time.monotonic(), set(range(GROUP_COUNT))
    wait_until(lambda: remove_available_groups(stubs, unavailable_groups), TIMEOUT_S)
    elapsed_s = time.monotonic() - start_time
    cluster.print_log_lines("rack_claim")
    print(cluster.run_command("cluster", "status").stdout)

report_result(
    f"every group takes a payment within {TIMEOUT_S} s",
    f"{len(unavailable_groups)} of {GROUP_COUNT} groups are unavailable after {elapsed_s:.0f} s",
    not unavailable_groups,
)
