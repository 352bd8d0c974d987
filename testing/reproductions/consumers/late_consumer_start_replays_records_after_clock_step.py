# Covered by: late_status_finds_the_end_of_its_start_across_a_step_of_the_clocks
"""After the clocks were corrected backward, a consumer with `last_records=0` gets old records if its first reply is late.

Steps, on 2 nodes with 1 group and default settings:
1. Both clocks are 1 hour ahead, unless --control is set. Append a record, and correct the clocks.
2. Append 200 records. Their timestamps stay in the future, because timestamps never decrease.
3. Pause both nodes for 0.6 s, and meanwhile start a consumer with `last_records=0`. Nobody writes any more.

Expected: the consumer gets no record. Duration: about 10 s.
"""

import signal
import threading
import time

import twinlog_client
from support import IS_CONTROL, ProcessCluster, append_with_retries, create_payment, create_stub, report_result

NODE_NAMES = ("node-0", "node-1")


def signal_nodes(signal_number):
    for name in NODE_NAMES:
        cluster.processes[name].send_signal(signal_number)


with ProcessCluster(2) as cluster:
    for name in NODE_NAMES:
        (cluster.directory / f"{name}.clock").write_bytes(bytes(8))
        cluster.set_clock_offset(name, 0 if IS_CONTROL else 3600)
    cluster.start_cluster(1)
    stubs = [create_stub(address) for address in cluster.endpoints]
    append_with_retries(stubs, create_payment(0))
    for name in NODE_NAMES:
        cluster.set_clock_offset(name, 0)
    time.sleep(2)
    for _ in range(200):
        append_with_retries(stubs, create_payment(0))
    client = twinlog_client.Client.connect(cluster.endpoints)
    client.get([b"alice"], group=0)
    time.sleep(2)
    signal_nodes(signal.SIGSTOP)
    threading.Timer(0.6, signal_nodes, [signal.SIGCONT]).start()
    offsets = [record.offset for record in next(client.consume(groups=[0], last_records=0)).records]

report_result(
    "the first page has no record",
    f"the first page has {len(offsets)} records from before the consumer's start, beginning with the offsets {offsets[:3]}",
    not offsets,
)
