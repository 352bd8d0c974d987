# Covered by: rack_that_a_waiting_writer_reaches_takes_over
"""If rack-a loses rack-b and all clients, its remaining `Subscribe` streams must not make it take over every group.

Steps, on 4 nodes with 24 groups and default settings, up to 6 times:
1. A generated stub subscribes to every group at node 0 in rack-a. --control omits this.
2. 8 threads pay with generated stubs at the nodes of rack-b, each up to 100 times per second, and repeat a call after 250 ms.
3. Cut rack-a from rack-b and from all clients at once. Both racks still reach the witness.
4. After 3 s, append to each group. Then heal the cut.

Expected: at least half of the groups accept the append in every cut. Duration: up to 80 s.
"""

import contextlib
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from support import ProcessCluster, append_with_retries, create_payment, create_stub, grpc, log_pb2, report_result

GROUPS, CUT_COUNT, THREAD_COUNT = range(24), 6, 8


def try_append(group):
    try:
        return bool(append_with_retries(random.sample(stubs, 2), create_payment(group), 1.5, attempt_timeout_s=0.25))
    except grpc.RpcError:
        return False


def generate_load():
    while not is_stopping.wait(0.01):
        try_append(random.choice(GROUPS))


def read_stream(stream):
    with contextlib.suppress(grpc.RpcError):
        for _ in stream:
            pass


def isolate_rack_a():
    for node_id in range(4):
        other_ids = [other_id for other_id in range(4) if other_id % 2 != node_id % 2]
        remotes = [*map(cluster.get_peer_address, other_ids), *(cluster.endpoints[other_id] for other_id in other_ids)]
        remotes += ["clients"] if node_id % 2 == 0 else []
        cluster.set_faults(
            node_id, {"links": [{"remotes": remotes, "outbound": {"cut": True}, "inbound": {"cut": True}}]}
        )


is_stopping, available_counts = threading.Event(), []
with ProcessCluster(4) as cluster:
    cluster.start_cluster(len(GROUPS))
    stubs = [create_stub(endpoint) for endpoint in cluster.endpoints[1::2]]
    for _ in range(THREAD_COUNT):
        threading.Thread(target=generate_load, daemon=True).start()
    while len(available_counts) < CUT_COUNT and min(available_counts, default=len(GROUPS)) >= len(GROUPS) / 2:
        stub, subscribed_groups = create_stub(cluster.endpoints[0]), [] if "--control" in sys.argv else GROUPS
        streams = [stub.Subscribe(log_pb2.SubscribeRequest(group=group)) for group in subscribed_groups]
        for stream in streams:
            threading.Thread(target=read_stream, args=[stream], daemon=True).start()
        time.sleep(3)
        isolate_rack_a()
        time.sleep(3)
        available_counts.append(sum(ThreadPoolExecutor(len(GROUPS)).map(try_append, GROUPS)))
        for node_id in range(4):
            cluster.set_faults(node_id, {})
        for stream in streams:
            stream.cancel()
        assert cluster.wait_until_paired(30), "the groups are not paired 30 s after the heal"
        time.sleep(2)
    is_stopping.set()
report_result(
    f"at least {len(GROUPS) // 2} of {len(GROUPS)} groups are available in each cut",
    f"available groups in each cut: {available_counts}",
    min(available_counts) >= len(GROUPS) / 2,
)
