# Covered by: one_rack_takes_over_in_a_one_way_cut
"""In a one-way rack cut, the rack that still receives frames discards the other rack's claim as outdated, so both take over.

Steps, on 4 nodes with 12 groups and default settings, up to 4 times because the split is a race:
1. Delay the flushes of rack-a by 200 ms, so that its takeover lasts for about 1 s. Send payments to each group.
2. Drop the traffic from rack-b to rack-a. --control drops both directions. Clients and the witness reach both racks.
3. After 5 s, list the leaders, and the nodes that have logged a won claim.

Expected: one rack wins the claim and leads every group. Duration: 15 to 60 s.
"""

import time
from pathlib import Path

from namespace_support import PaymentLoad, call_with_retries
from support import IS_CONTROL, LocalCluster, create_stub, log_pb2, report_result

NODE_COUNT, GROUP_COUNT = 4, 12


def has_won_claim(cluster, node_id):
    return "state=Won" in Path(cluster.get_process(node_id)["log_file"]).read_text()


def cut_racks():
    """Returns the number of leaders in each rack, and the IDs of the nodes that have won the claim."""
    with LocalCluster(NODE_COUNT, GROUP_COUNT) as cluster:
        cluster.wait_until_paired()
        stubs = [create_stub(endpoint) for endpoint in cluster.endpoints]
        cluster.inject_fault("slow_disk", "--target", "rack-a", "--delay-ms", 200)
        load = PaymentLoad(cluster.endpoints, range(GROUP_COUNT), interval_s=0.01)
        time.sleep(2)
        cluster.inject_fault("cut", "--from", "rack-b", "--to", "rack-a", *([] if IS_CONTROL else ["--one-way"]))
        time.sleep(5)
        load.stop_load()
        requests = [log_pb2.GetRequest(group=group, keys=[b"alice"]) for group in range(GROUP_COUNT)]
        racks = [call_with_retries(stubs, "Get", request).header.leader_node_id % 2 for request in requests]
        winner_ids = [node_id for node_id in range(NODE_COUNT) if has_won_claim(cluster, node_id)]
    return (racks.count(0), racks.count(1)), winner_ids


for attempt in range(4):
    leader_counts, winner_ids = cut_racks()
    print(f"cut {attempt}: leaders per rack {leader_counts}, claim won by nodes {winner_ids}")
    if 0 not in leader_counts:
        break

report_result(
    "one rack wins the claim and leads every group",
    f"leaders per rack {leader_counts}, claim won by nodes {winner_ids}",
    0 in leader_counts,
)
