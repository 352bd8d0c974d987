# Expected failure: no node can tell its downtime from a step of its clock (journal/clients/late-start.md).
"""With correct clocks, a consumer with `last_records=0` repeats old records if it starts while its group reboots.

Steps, on 2 nodes with default settings:
1. Kill node 0, and append a record every 100 ms for 10 s.
2. Kill node 1, and start a consumer with `last_records=0`. Both kills are reboots. With --control they are only crashes.
3. Start node 1 after 8 s, and append a record. Then start node 0, append another one, and read the consumer.

With --trim, the old records are trimmed before step 2. With --whole-site, the witness stops and starts with node 1,
and node 0 starts before the first new record.

Expected: the consumer gets only the two new records. Duration: about 30 s.
"""

import sys
import time

from support import IS_CONTROL, ProcessCluster, report_result
from twinlog_client import Client, NewRecord, TwinlogError

OLD_RECORD_COUNT = 100
IS_WHOLE_SITE = "--whole-site" in sys.argv
WITNESS_INDEXES = range(3 if IS_WHOLE_SITE else 0)


def append_record():
    return client.append([NewRecord.put("payment", "")], group=0).first_offset


def stop_node(node_id):
    cluster.stop_process(f"node-{node_id}", delete_marker=not IS_CONTROL)


with ProcessCluster(2) as cluster:
    cluster.start_cluster(1)
    client = Client.connect(cluster.endpoints, timeout=15)
    stop_node(0)
    for _ in range(OLD_RECORD_COUNT):
        append_record()
        time.sleep(0.1)
    if "--trim" in sys.argv:
        client.trim(0, OLD_RECORD_COUNT)
    stop_node(1)
    for index in WITNESS_INDEXES:
        cluster.stop_process(f"witness-{index}", delete_marker=not IS_CONTROL)
    pages = client.consume(last_records=0)
    time.sleep(8)
    for index in WITNESS_INDEXES:
        cluster.start_witness(index)
    cluster.start_node(1)
    if IS_WHOLE_SITE:
        cluster.start_node(0)
    append_record()
    if not IS_WHOLE_SITE:
        cluster.start_node(0)
    assert cluster.wait_until_paired(20), "the group is not paired after 20 s"
    last_offset, offsets, error_text = append_record(), [], ""
    try:
        for page in pages:
            offsets += [record.offset for record in page.records]
            if page.next_position[1] > last_offset:
                break
    except TwinlogError as error:
        error_text = f", and then {error}"
expected_offsets = list(range(OLD_RECORD_COUNT, last_offset + 1))
report_result(
    f"the offsets {expected_offsets}",
    f"{len(offsets)} records, from offset {offsets[:1]}{error_text}",
    offsets == expected_offsets,
)
