# Covered by: fast_reads_do_not_end_a_claim_before_the_minimum_of_its_store
"""With MinIO as the witness, the claim of a healthy winner expires during its takeover, so both racks lead groups.

Steps, on 4 nodes with default settings and MinIO, up to 3 times because the split is a race:
1. Create 400 groups, or 8 with --control. Send payments to 8 of them.
2. Cut the racks in both directions. Clients and the witness reach both.
3. Wait until every group commits on one copy, and count the leaders of each rack.

Expected: one rack leads every group. Duration: 30 to 120 s.
"""

import time

from namespace_support import PaymentLoad
from support import IS_CONTROL, ProcessCluster, report_result, wait_until

NODE_COUNT, GROUP_COUNT = 4, 8 if IS_CONTROL else 400


def inject_rack_cut(cluster):
    for node_id in range(NODE_COUNT):
        remote_ids = range(1 - node_id % 2, NODE_COUNT, 2)
        remotes = [cluster.get_peer_address(index) for index in remote_ids]
        remotes += [cluster.endpoints[index] for index in remote_ids]
        cluster.set_faults(
            node_id, {"links": [{"remotes": remotes, "outbound": {"cut": True}, "inbound": {"cut": True}}]}
        )


def count_solo_leaders(cluster):
    counts = [int(cluster.get_metrics(node_id).get('led_groups{state="solo"}', 0)) for node_id in range(NODE_COUNT)]
    return sum(counts[0::2]), sum(counts[1::2])


def cut_racks():
    """Returns the number of leaders in each rack during one cut of a new cluster."""
    with ProcessCluster(NODE_COUNT) as cluster:
        cluster.start_minio()
        cluster.start_cluster(GROUP_COUNT, has_cas_service=False)
        load = PaymentLoad(cluster.endpoints, range(8))
        time.sleep(3)
        inject_rack_cut(cluster)
        is_settled = wait_until(lambda: sum(count_solo_leaders(cluster)) == GROUP_COUNT, 90, interval_s=0.5)
        load.stop_load()
        assert is_settled, f"solo leaders per rack after 90 s: {count_solo_leaders(cluster)}"
        cluster.print_log_lines("rack_claim")
        return count_solo_leaders(cluster)


for attempt in range(3):
    leader_counts = cut_racks()
    print(f"cut {attempt}: leaders per rack {leader_counts}")
    if 0 not in leader_counts:
        break

report_result("one rack leads every group", f"leaders per rack {leader_counts}", 0 in leader_counts)
