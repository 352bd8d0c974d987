# Covered by: rebooted_node_learns_the_tracked_time_of_its_peer
"""A consumer with `last_records=0` repeats old records of an idle group after the reboot of only one replica.

Steps, on 2 nodes with default settings and correct clocks:
1. Append 20 records. 20 s later, pause both nodes, start a consumer with `last_records=0`, and resume them after 2 s.
2. 6 s later, reboot the follower. --control only restarts its process. Once the group is paired, make it the leader.
3. Append a record, and read the consumer.

Expected: the consumer starts at that record. Duration: about 40 s.
"""

import signal
import time

from support import IS_CONTROL, ProcessCluster, create_stub, get_leader, report_result
from twinlog_client import Client, NewRecord


def signal_nodes(signal_number):
    for node_id in range(2):
        cluster.processes[f"node-{node_id}"].send_signal(signal_number)


def append_record():
    return client.append([NewRecord.put("payment", "")], group=0).first_offset


with ProcessCluster(2) as cluster:
    cluster.start_cluster(1)
    client = Client.connect(cluster.endpoints)
    time.sleep(7)
    for _ in range(20):
        append_record()
    time.sleep(20)
    signal_nodes(signal.SIGSTOP)
    pages = client.consume(last_records=0)
    time.sleep(2)
    signal_nodes(signal.SIGCONT)
    time.sleep(6)
    follower_id = 1 - get_leader(create_stub(cluster.endpoints[0]))
    cluster.stop_process(f"node-{follower_id}", delete_marker=not IS_CONTROL)
    cluster.start_node(follower_id)
    time.sleep(1)
    assert cluster.wait_until_paired(30), "the group is not paired after 30 s"
    result = cluster.run_command("cluster", "move-leader", 0, "--to", follower_id, *cluster.store_flags)
    assert result.returncode == 0, result.stderr
    expected_offset = append_record()
    page = next(pages)
start_offset = page.records[0].offset if page.records else page.next_position[1]
report_result(
    f"a start at offset {expected_offset}", f"a start at offset {start_offset}", start_offset == expected_offset
)
