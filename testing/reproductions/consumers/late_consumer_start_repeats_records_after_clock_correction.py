# Covered by: late_status_finds_the_end_of_its_start_across_a_step_of_the_clocks
"""After a correction of the clocks, a consumer with `last_records` whose first reply is late starts far too early.

Steps, on 2 nodes with default settings:
1. Step both clocks forward by 1 h, append 20 records, correct the clocks, and append 20 more. --control omits the steps.
2. Wait 5 s. Delay the traffic from clients to the nodes by 0.4 s.
3. Start a consumer with `last_records=0`, and append one record 4 s later.

Expected: the consumer's first record is that one, at offset 40. Duration: about 25 s.
"""

import time

from support import IS_CONTROL, ProcessCluster, report_result
from twinlog_client import Client, NewRecord

RECORD_COUNT = 20

with ProcessCluster(2) as cluster:
    cluster.start_cluster(1)
    client = Client.connect(cluster.endpoints)
    for offset_s in (3600, 0):
        for node_id in range(2):
            cluster.set_clock_offset(f"node-{node_id}", 0 if IS_CONTROL else offset_s)
        time.sleep(3)
        for _ in range(RECORD_COUNT):
            client.append([NewRecord.put("payment", "old")], group=0)
    time.sleep(5)
    for node_id in range(2):
        cluster.set_faults(node_id, {"links": [{"remotes": ["clients"], "inbound": {"delay_ms": 400}}]})
    time.sleep(0.5)
    pages = client.consume(last_records=0)
    time.sleep(4)
    expected_offset = client.append([NewRecord.put("payment", "new")], group=0).first_offset
    first_offset = next(page for page in pages if page.records).records[0].offset
report_result(
    f"the first record has offset {expected_offset}",
    f"the first record has offset {first_offset}",
    first_offset == expected_offset,
)
