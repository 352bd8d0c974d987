# Covered by: late_start_is_found_across_a_step_during_a_reboot_of_both_replicas
"""A consumer with `last_records` skips records if both nodes reboot with later clocks before its first status.

Steps, on 2 nodes with default settings:
1. Pause both nodes, start a consumer with `last_records=0`, and resume the nodes 2 s later.
2. Append 20 records. Reboot both nodes with their clocks 1 min ahead. --control omits that step of the clocks.
3. Append a last record, and read the consumer.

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


def append_record():
    return client.append([NewRecord.put("payment", "")], group=0).first_offset


with ProcessCluster(2) as cluster:
    cluster.start_cluster(1)
    client = Client.connect(cluster.endpoints)
    append_record()
    time.sleep(2)
    signal_nodes(signal.SIGSTOP)
    pages = client.consume(last_records=0)
    time.sleep(2)
    signal_nodes(signal.SIGCONT)
    time.sleep(3)
    for _ in range(RECORD_COUNT):
        append_record()
    for node_id in range(2):
        cluster.stop_process(f"node-{node_id}", delete_marker=True)
    for node_id in range(2):
        cluster.set_clock_offset(f"node-{node_id}", 0 if IS_CONTROL else 60)
        cluster.start_node(node_id)
    assert cluster.wait_until_paired(20), "the group is not paired after 20 s"
    last_offset, offsets = append_record(), []
    for page in pages:
        offsets += [record.offset for record in page.records]
        if page.next_position[1] > last_offset:
            break
report_result(
    f"{RECORD_COUNT + 1} records", f"{len(offsets)} records, at offsets {offsets}", len(offsets) == RECORD_COUNT + 1
)
