# Expected failure: without a confirmed clock, a replica knows no time before it has appended the tail (journal/checks/outside-tests-0.7.md).
"""While the racks' clocks disagree, a consumer with `last_records=0` repeats old records if it starts before a takeover from a tail.

Steps, on 4 nodes with default settings:
1. Set the clocks of the follower's rack 5,000 s ahead. --control leaves them.
2. Stop the follower as in a reboot, and append a record every 100 ms for 10 s.
3. Kill the leader, start the follower, and 4 s later start a consumer with `last_records=0`.
4. After 8 s, recover the group from the follower and the tail. Append a record, and read the consumer.

Expected: the consumer starts at that record. Duration: about 35 s.
"""

import time

from support import IS_CONTROL, ProcessCluster, create_stub, get_leader, log_pb2, report_result
from twinlog_client import Client, NewRecord


def append_record():
    return client.append([NewRecord.put("payment", "")], group=0).first_offset


with ProcessCluster(4) as cluster:
    cluster.start_cluster(1)
    client, stub = Client.connect(cluster.endpoints, timeout=30), create_stub(cluster.endpoints[0])
    append_record()
    leader_id, [group] = get_leader(stub), stub.GetMetadata(log_pb2.GetMetadataRequest()).groups
    peer_id = group.primary_node_id + group.secondary_node_id - leader_id
    for node_id in range(peer_id % 2, 4, 2):
        cluster.set_clock_offset(f"node-{node_id}", 0 if IS_CONTROL else 5000)
    time.sleep(3)
    cluster.stop_process(f"node-{peer_id}", delete_marker=True)
    for _ in range(100):
        append_record()
        time.sleep(0.1)
    cluster.stop_process(f"node-{leader_id}")
    cluster.start_node(peer_id)
    time.sleep(4)
    pages = client.consume(last_records=0)
    time.sleep(8)
    flags = ["--keep-node", peer_id, "--accept-data-loss", "--stopped-node", leader_id]
    result = cluster.run_command("cluster", "recover", "--group", 0, *flags)
    assert result.returncode == 0, result.stderr
    expected_offset = append_record()
    page = next(pages)
start_offset = page.records[0].offset if page.records else page.next_position[1]
report_result(
    f"a start at offset {expected_offset}", f"a start at offset {start_offset}", start_offset == expected_offset
)
