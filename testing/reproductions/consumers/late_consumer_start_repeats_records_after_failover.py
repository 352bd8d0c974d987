# Covered by: successor_dates_the_records_whose_timestamps_are_in_the_future
"""After a correction of the clocks, a late consumer repeats the records that the group's new leader has received late.

Steps, on 2 nodes with default settings:
1. Step both clocks forward by 1 h, append a record, and correct the clocks. --control omits the steps.
2. Pause node 1, and append 20 records. Wait 20 s.
3. Pause node 0, start a consumer with `last_records=0`, and resume both nodes 2 s later.
4. Once the group is paired, kill node 0. Append a record, and read the consumer.

With --restart nothing is paused. Instead, the consumer starts during a restart of both nodes.

Expected: the consumer's first record is that one. Duration: about 40 s.
"""

import signal
import sys
import time

from support import IS_CONTROL, ProcessCluster, report_result
from twinlog_client import Client, NewRecord

IS_RESTART = "--restart" in sys.argv


def signal_node(node_id, signal_number):
    cluster.processes[f"node-{node_id}"].send_signal(signal_number)


def append_record():
    return client.append([NewRecord.put("payment", "")], group=0).first_offset


with ProcessCluster(2) as cluster:
    cluster.start_cluster(1)
    client = Client.connect(cluster.endpoints)
    for offset_s in (3600, 0):
        for node_id in range(2):
            cluster.set_clock_offset(f"node-{node_id}", 0 if IS_CONTROL else offset_s)
        time.sleep(3)
        append_record()
    if not IS_RESTART:
        signal_node(1, signal.SIGSTOP)
    for _ in range(20):
        append_record()
    time.sleep(20)
    if IS_RESTART:
        for node_id in range(2):
            cluster.stop_process(f"node-{node_id}")
        pages = client.consume(last_records=0)
        time.sleep(0.5)
        for node_id in range(2):
            cluster.start_node(node_id)
        assert cluster.wait_until_paired(20), "the group is not paired after 20 s"
    else:
        signal_node(0, signal.SIGSTOP)
        pages = client.consume(last_records=0)
        time.sleep(2)
        for node_id in range(2):
            signal_node(node_id, signal.SIGCONT)
        assert cluster.wait_until_paired(20), "the group is not paired after 20 s"
        cluster.stop_process("node-0")
    expected_offset = append_record()
    first_offset = next(page for page in pages if page.records).records[0].offset
report_result(
    f"the first record has offset {expected_offset}",
    f"the first record has offset {first_offset}",
    first_offset == expected_offset,
)
