# Covered by: late_start_is_found_across_a_step_during_a_reboot_of_both_replicas
"""A consumer with `last_records` skips records if its restarted leader answers before it has logged a step of the clocks.

Steps, on 2 nodes with default settings:
1. Pause both nodes, start a consumer with `last_records=0`, and resume the nodes 2 s later.
2. Append 20 records. Kill both nodes without a reboot, and step both clocks forward by 1 min. --control omits the step.
3. Read the consumer, and meanwhile start both nodes.

Expected: the consumer starts at the first of the 20 records, which were appended after its start. Duration: about 15 s.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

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
    offsets = [append_record() for _ in range(RECORD_COUNT)]
    for node_id in range(2):
        cluster.stop_process(f"node-{node_id}")
    for node_id in range(2):
        cluster.set_clock_offset(f"node-{node_id}", 0 if IS_CONTROL else 60)
    page_future = ThreadPoolExecutor().submit(next, pages)
    time.sleep(1)
    for node_id in range(2):
        cluster.start_node(node_id)
    page = page_future.result(timeout=30)
start_offset = page.records[0].offset if page.records else page.next_position[1]
report_result(f"a start at offset {offsets[0]}", f"a start at offset {start_offset}", start_offset == offsets[0])
