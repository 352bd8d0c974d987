# Covered by: consumer_gets_no_leader_address_of_another_cluster
"""`Consume` names an address at which its node has met another cluster, so a consumer gets that cluster's records.

Steps, with 4 nodes, 2 groups and default settings. Group 1 is on the nodes 2 and 3:
1. The nodes 2 and 3 are down. A node of another cluster gets the client address of node 3, and stores a payment.
   With --control, it gets an unused address.
2. A call through node 0 finds the other cluster there, and its error correctly has no such `leader_address`.
3. A consumer calls `Consume` at node 0. As documented, it opens a second stream at the address in `stalled_groups`.

Expected: the consumer gets no record, because its cluster has none. Duration: about 15 s.
"""

import sys

from support import (
    ProcessCluster,
    append_with_retries,
    create_payment,
    create_stub,
    decode_error,
    grpc,
    log_pb2,
    report_result,
)

PORT_OFFSET = 10 if "--control" in sys.argv else 3


class OtherCluster(ProcessCluster):
    CLIENT_PORT, PEER_PORT, METRICS_PORT = 17000 + PORT_OFFSET, 17110, 17210
    WITNESS_PORT, WITNESS_METRICS_PORT = 17520, 17530

    def __init__(self, host):
        super().__init__(2)
        self.host = host
        self.endpoints = [f"{host}:{self.CLIENT_PORT + node_id}" for node_id in range(2)]
        self.witness_addresses = [f"{host}:{self.WITNESS_PORT + index}" for index in range(3)]
        self.store_flags = ["--witness-endpoints", ",".join(self.witness_addresses)]


def read_replies(address, groups):
    """Returns the replies of a stream of 4 s."""
    positions = [log_pb2.GroupPosition(group=group, offset=0, generation=1) for group in groups]
    request, replies = log_pb2.ConsumeRequest(groups=groups, positions=positions), []
    try:
        for reply in create_stub(address).Consume(request, timeout=4):
            replies.append(reply)
    except grpc.RpcError as error:
        print(f"the stream at {address} ends with {error.code().name}")
    return replies


def get_leader_address():
    try:
        create_stub(cluster.endpoints[0]).Get(log_pb2.GetRequest(group=1, keys=[b"alice"]), timeout=3)
    except grpc.RpcError as error:
        return decode_error(error).leader_address
    raise AssertionError("group 1 is available without its nodes")


with ProcessCluster(4) as cluster, OtherCluster(cluster.host) as other_cluster:
    cluster.start_cluster(2)
    for node_id in range(4):
        cluster.run_command("cluster", "move-group", node_id // 2, "--to", node_id, *cluster.store_flags)
    assert cluster.wait_until_paired(30), "the groups are not paired after their moves"
    for node_id in (2, 3):
        cluster.stop_process(f"node-{node_id}")
    other_cluster.start_cluster(2)
    append_with_retries([create_stub(other_cluster.endpoints[0])], create_payment(1, key=b"mallory", delta=500))
    print("leader_address of 4 calls of Get:", [get_leader_address() for _ in range(4)])

    stalls = [stall for reply in read_replies(cluster.endpoints[0], [0, 1]) for stall in reply.stalled_groups]
    assert stalls, "no reply has stalled_groups"
    address = stalls[-1].leader_address
    pages = [page for reply in read_replies(address, [1]) for page in reply.pages] if address else []
    records = [(record.key, record.value) for page in pages for record in page.records]
    report_result("no record", f"stalled_groups names {address!r}, which gives the records {records}", not records)
