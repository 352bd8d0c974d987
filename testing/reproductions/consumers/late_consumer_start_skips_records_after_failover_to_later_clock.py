# Covered by: late_start_is_found_across_a_step_during_a_reboot_of_both_replicas
"""A consumer with `last_records` skips records after a failover to a node whose clock is ahead by a tolerated offset.

Steps, on 2 nodes with `shard.max_clock_offset = 5s`, because the offsets of preload.c are whole seconds:
1. The clock of node 1 is always 4 s ahead. With --control it is not. No clock steps.
2. Pause both nodes, start a consumer with `last_records=0`, and resume the nodes 1.3 s later.
3. Append 20 records, kill the leader, which is node 0, and read the consumer.

Expected: the consumer starts at the first of the 20 records, which were appended after its start. Duration: about 15 s.
"""

import signal
import struct
import time

from support import IS_CONTROL, ProcessCluster, create_stub, get_leader, report_result
from twinlog_client import Client, NewRecord

RECORD_COUNT = 20


def signal_nodes(signal_number):
    for node_id in range(2):
        cluster.processes[f"node-{node_id}"].send_signal(signal_number)


def append_record():
    return client.append([NewRecord.put("payment", "")], group=0).first_offset


with ProcessCluster(2, ["--set", "shard.max_clock_offset=5s"]) as cluster:
    (cluster.directory / "node-1.clock").write_bytes(struct.pack("q", 0 if IS_CONTROL else 4))
    cluster.start_cluster(1)
    client = Client.connect(cluster.endpoints)
    append_record()
    time.sleep(6)
    signal_nodes(signal.SIGSTOP)
    pages = client.consume(last_records=0)
    time.sleep(1.3)
    signal_nodes(signal.SIGCONT)
    offsets = [append_record() for _ in range(RECORD_COUNT)]
    assert get_leader(create_stub(cluster.endpoints[0])) == 0, "node 0 does not lead group 0"
    cluster.stop_process("node-0")
    page = next(pages)
start_offset = page.records[0].offset if page.records else page.next_position[1]
report_result(f"a start at offset {offsets[0]}", f"a start at offset {start_offset}", start_offset == offsets[0])
