# Covered by: late_status_finds_the_end_of_its_start_across_a_step_of_the_clocks
"""A consumer with `last_records` skips records without an error, if slow clocks are corrected before its first status.

Steps, on 2 nodes with default settings:
1. Append a record. Set both clocks back by 1 min while the group is idle. --control appends another record afterwards.
2. Pause both nodes, start a consumer with `last_records=0`, and resume the nodes 2 s later.
3. After 3 s, append 20 records. Then correct both clocks.
4. After 3 s, append a last record, and read the consumer.

Expected: the consumer gets all 21 records, since all were appended after its start. Duration: about 20 s.
"""

import signal
import time

from support import IS_CONTROL, ProcessCluster, report_result
from twinlog_client import Client, NewRecord

RECORD_COUNT = 20


def signal_nodes(signal_number):
    for node_id in range(2):
        cluster.processes[f"node-{node_id}"].send_signal(signal_number)


def set_clock_offsets(offset_s):
    for node_id in range(2):
        cluster.set_clock_offset(f"node-{node_id}", offset_s)
    time.sleep(3)


def append_record():
    return client.append([NewRecord.put("payment", "")], group=0).first_offset


with ProcessCluster(2) as cluster:
    cluster.start_cluster(1)
    client = Client.connect(cluster.endpoints)
    append_record()
    set_clock_offsets(-60)
    if IS_CONTROL:
        append_record()
    time.sleep(2)
    signal_nodes(signal.SIGSTOP)
    pages = client.consume(last_records=0)
    time.sleep(2)
    signal_nodes(signal.SIGCONT)
    time.sleep(3)
    for _ in range(RECORD_COUNT):
        append_record()
    set_clock_offsets(0)
    last_offset, offsets = append_record(), []
    for page in pages:
        offsets += [record.offset for record in page.records]
        if page.next_position[1] > last_offset:
            break
report_result(
    f"{RECORD_COUNT + 1} records", f"{len(offsets)} records, at offsets {offsets}", len(offsets) == RECORD_COUNT + 1
)
