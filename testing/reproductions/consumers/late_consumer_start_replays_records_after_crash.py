# Covered by: restarted_node_counts_no_tolerated_offset_as_elapsed_time
"""With correct clocks and no reboot, a late consumer with `last_records=0` repeats old records after crashes of a survivor.

Steps, on 2 nodes with default settings:
1. Kill node 1. Kill and start node 0 twice, which --control omits. Then append a record every 100 ms for 5 s.
2. Cut the clients off from both nodes, and start a consumer with `last_records=0`.
3. Start node 1. End the cut after 10 s, append a record, and read the consumer.

Expected: the consumer gets only the new record. Duration: about 30 s.
"""

import time

from rollback_support import FaultCluster
from support import IS_CONTROL, report_result
from twinlog_client import Client, NewRecord


def append_record():
    return client.append([NewRecord.put("payment", "")], group=0, timeout=20).first_offset


with FaultCluster(2) as cluster:
    cluster.start_cluster(1)
    client = Client.connect(cluster.endpoints, timeout=15)
    append_record()
    time.sleep(2)
    cluster.stop_process("node-1")
    for _ in range(0 if IS_CONTROL else 2):
        append_record()
        cluster.stop_process("node-0")
        time.sleep(2)
        cluster.start_node(0)
    for _ in range(50):
        first_new_offset = append_record() + 1
        time.sleep(0.1)
    for node_id in range(2):
        cluster.set_cuts(node_id, clients=True)
    pages = client.consume(last_records=0)
    cluster.start_node(1)
    time.sleep(10)
    for node_id in range(2):
        cluster.set_cuts(node_id)
    last_offset, offsets = append_record(), []
    for page in pages:
        offsets += [record.offset for record in page.records]
        if page.next_position[1] > last_offset:
            break
expected_offsets = list(range(first_new_offset, last_offset + 1))
report_result(
    f"the offsets {expected_offsets}", f"{len(offsets)} records, from offset {offsets[:1]}", offsets == expected_offsets
)
