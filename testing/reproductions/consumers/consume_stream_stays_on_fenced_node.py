# Covered by: stream_at_the_fenced_one_of_two_nodes_ends
"""In a rack cut, a node must end a `Consume` stream if the other rack leads all its groups.

Steps, with default settings:
1. Start 2 nodes with one group. --control starts 4 nodes with 8 groups.
2. Open a `Consume` stream at node 0 in rack-a and at node 1 in rack-b, and cut the racks while one client appends.
3. Check that one rack leads every group, and wait 8 s.

Expected: the stream in the other rack ends with UNAVAILABLE. Duration: about 15 s.
"""

import sys
import threading
import time

from support import LocalCluster, create_stub, grpc, log_pb2, report_result, wait_until
from twinlog_client import Client, NewRecord

NODE_COUNT, GROUP_COUNT = (4, 8) if "--control" in sys.argv else (2, 1)


def read_stream(node_id):
    try:
        for reply in stubs[node_id].Consume(log_pb2.ConsumeRequest()):
            stalled_counts[node_id] = len(reply.stalled_groups)
    except grpc.RpcError as error:
        end_codes[node_id] = error.code().name


def count_solo_groups(node_id):
    return cluster.get_metrics(node_id).get('led_groups{state="solo"}', 0)


def generate_load():
    while not is_stopping.wait(0.005):
        client.append([NewRecord.put("payment", "1")], group=0)


stalled_counts, end_codes, is_stopping = {}, {}, threading.Event()
with LocalCluster(NODE_COUNT, GROUP_COUNT) as cluster, Client.connect(cluster.endpoints) as client:
    cluster.wait_until_paired()
    stubs = [create_stub(endpoint) for endpoint in cluster.endpoints[:2]]
    for node_id in range(2):
        threading.Thread(target=read_stream, args=[node_id], daemon=True).start()
    (load_thread := threading.Thread(target=generate_load, daemon=True)).start()
    time.sleep(1)
    cluster.inject_fault("cut", "--from", "rack-a", "--to", "rack-b")
    time.sleep(2)
    rack_indexes = {node_id % 2 for node_id in range(NODE_COUNT) if count_solo_groups(node_id)}
    solo_count = sum(map(count_solo_groups, range(NODE_COUNT)))
    assert (len(rack_indexes), solo_count) == (1, GROUP_COUNT), "no rack leads every group"
    loser_id = 1 - rack_indexes.pop()
    wait_until(lambda: loser_id in end_codes, 8)
    is_stopping.set()
    load_thread.join()
    result = end_codes.get(loser_id) or f"still open after 10 s, with {stalled_counts[loser_id]} stalled groups"
report_result("UNAVAILABLE", result, result == "UNAVAILABLE")
