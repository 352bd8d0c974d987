# Expected failure: a race. If the nodes stop before a mark has the step, no clock has measured the time since the last record.
"""A consumer with `last_records=0` starts as early as the clocks were behind, if its leader has restarted.

Steps, on 2 nodes with default settings:
1. Append 20 records, and wait 25 s. Step both clocks back by 1 h. --control omits the step.
2. Kill both nodes, start a consumer with `last_records=0`, and start the nodes 1.5 s later.
3. Once the group is paired, correct the clocks. Append a record after 2 s, and read the consumer.

Expected: the consumer's first record is that one. Its start may be early by 7 s and a quarter of its delay.
Duration: about 40 s.
"""

import time

from support import IS_CONTROL, ProcessCluster, report_result
from twinlog_client import Client, NewRecord


def append_record():
    return client.append([NewRecord.put("payment", "")], group=0).first_offset


def set_clock_offsets(offset_s):
    for node_id in range(2):
        cluster.set_clock_offset(f"node-{node_id}", offset_s)
    time.sleep(2)


with ProcessCluster(2) as cluster:
    cluster.start_cluster(1)
    client = Client.connect(cluster.endpoints)
    for _ in range(20):
        append_record()
    time.sleep(25)
    set_clock_offsets(0 if IS_CONTROL else -3600)
    for node_id in range(2):
        cluster.stop_process(f"node-{node_id}")
    pages = client.consume(last_records=0)
    time.sleep(1.5)
    for node_id in range(2):
        cluster.start_node(node_id)
    assert cluster.wait_until_paired(20), "the group is not paired after 20 s"
    set_clock_offsets(0)
    expected_offset = append_record()
    first_offset = next(page for page in pages if page.records).records[0].offset
report_result(
    f"the first record has offset {expected_offset}",
    f"the first record has offset {first_offset}",
    first_offset == expected_offset,
)
