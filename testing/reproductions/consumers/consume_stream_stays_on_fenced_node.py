# Covered by: stream_at_the_fenced_one_of_two_nodes_ends
"""In a rack cut, a node must end a `Consume` stream if the other rack leads all its groups.

Steps, with default settings:
1. Start 2 nodes with one group. --control starts 4 nodes with 8 groups.
2. Open a `Consume` stream at node 1 in rack-b, and cut the racks while one client appends.
3. Check that rack-a leads every group, and wait 8 s.

Expected: the stream ends with UNAVAILABLE. Duration: about 15 s.
"""

import sys
import threading
import time

from support import LocalCluster, create_stub, grpc, log_pb2, report_result, wait_until
from twinlog_client import Client, NewRecord

NODE_COUNT, GROUP_COUNT = (4, 8) if "--control" in sys.argv else (2, 1)


def read_stream():
    try:
        for reply in stream:
            stalled_counts.append(len(reply.stalled_groups))
    except grpc.RpcError as error:
        end_codes.append(error.code().name)


def generate_load():
    while not is_stopping.wait(0.005):
        client.append([NewRecord.put("payment", "1")], group=0)


stalled_counts, end_codes, is_stopping = [], [], threading.Event()
with LocalCluster(NODE_COUNT, GROUP_COUNT) as cluster, Client.connect(cluster.endpoints) as client:
    cluster.wait_until_paired()
    stream = create_stub(cluster.endpoints[1]).Consume(log_pb2.ConsumeRequest())
    threading.Thread(target=read_stream, daemon=True).start()
    (load_thread := threading.Thread(target=generate_load, daemon=True)).start()
    time.sleep(1)
    cluster.inject_fault("cut", "--from", "rack-a", "--to", "rack-b")
    time.sleep(2)
    stub = create_stub(cluster.endpoints[0])
    replies = [stub.GetLeader(log_pb2.GetLeaderRequest(group=group), timeout=5) for group in range(GROUP_COUNT)]
    assert all(reply.header.leader_node_id % 2 == 0 for reply in replies), "rack-b leads a group"
    wait_until(lambda: end_codes, 8)
    is_stopping.set()
    load_thread.join()
    result = end_codes[0] if end_codes else f"still open after 10 s, with {stalled_counts[-1]} stalled groups"
report_result("UNAVAILABLE", result, result == "UNAVAILABLE")
