# Covered by: single_pause_within_a_reply_extends_no_timeout
"""After a pause within one large reply, a consumer stays on a silent leader for up to 30 s.

Steps, on 2 nodes with default settings, behind a link of 5 MB/s:
1. Append 10 MB, and start `twinlog tail --all`. While it catches up, pause it for 8 s. --control pauses it afterwards.
2. Once it has all records, pause the leader, and append a record, which succeeds at the other node.

Expected: the record is printed within 5 s. docs/reference/consumers.md says "about a second". Duration: about 50 s.
"""

import signal
import subprocess
import time

from clients_support import ProxiedCluster
from support import IS_CONTROL, TWINLOG, create_stub, get_leader, report_result
from twinlog_client import Client, NewRecord


def wait_for_offset(offset):
    while int(process.stdout.readline().split()[1]) < offset:
        pass


def append_record():
    return client.append([NewRecord.put("payment", "1")], group=0).first_offset


with ProxiedCluster() as cluster:
    cluster.start_cluster(1)
    client = Client.connect(cluster.endpoints)
    for _ in range(20):
        client.append([NewRecord.put("file", "x" * 500_000)], group=0)
    cluster.link.bytes_per_s = 5e6
    command = [TWINLOG, "tail", "--all", "--last", "20", "--endpoints", ",".join(cluster.endpoints)]
    cluster.processes["tail"] = process = subprocess.Popen(command, stdout=subprocess.PIPE)
    wait_for_offset(19 if IS_CONTROL else 3)
    time.sleep(0.06)
    process.send_signal(signal.SIGSTOP)
    time.sleep(8)
    process.send_signal(signal.SIGCONT)
    wait_for_offset(append_record())
    time.sleep(1)
    cluster.processes[f"node-{get_leader(create_stub(cluster.endpoints[0]))}"].send_signal(signal.SIGSTOP)
    offset = append_record()
    start_time = time.monotonic()
    wait_for_offset(offset)
    delay_s = time.monotonic() - start_time
report_result("a delay below 5 s", f"a delay of {delay_s:.1f} s", delay_s < 5)
