# Covered by: entries_that_the_holder_has_not_confirmed_do_not_block_the_rejoin
"""In a witness outage, a survivor that has logged over 4 MiB in a tail without a command never pairs with its returned peer.

Steps, on 4 nodes with one idle group and default settings:
1. Cut the racks. Node 0 becomes solo, with a tail on node 2.
2. Pause the witness processes.
3. Send 8 concurrent appends of 900 kB to node 0, which time out. --control sends 2.
4. Heal the racks, and send a payment for 25 s. The witness stays paused.

Expected: the pair acknowledges the payment. Duration: about 45 s.
"""

import os
import time

from rollback_support import IS_CONTROL, WITNESS_NAMES, FaultCluster, create_cut_rule
from support import admin_pb2, admin_pb2_grpc, create_channel, create_stub, log_pb2, report_result, wait_until

NODE_COUNT, APPEND_COUNT, VALUE_BYTES = 4, 2 if IS_CONTROL else 8, 900_000


def get_replica(cluster, node_id):
    stub = admin_pb2_grpc.AdminStub(create_channel(cluster.endpoints[node_id]))
    return stub.GetNodeStatus(admin_pb2.GetNodeStatusRequest(), timeout=10).replicas[0]


def set_rack_cut(cluster, node_ids, is_cut):
    for node_id in node_ids:
        remotes = [cluster.get_peer_address(other_id) for other_id in range(NODE_COUNT) if (other_id - node_id) % 2]
        cluster.set_faults(node_id, {"links": [create_cut_rule(remotes)] if is_cut else []})


with FaultCluster(NODE_COUNT) as cluster:
    cluster.start_led_by_node_0()
    cluster.append_payment(0, 100)
    peer_id = max(get_replica(cluster, 0).pair_node_ids)
    time.sleep(7)  # The first timestamp entry must commit before the fence.
    set_rack_cut(cluster, range(NODE_COUNT), True)
    assert wait_until(lambda: get_replica(cluster, 0).tail_protected, 30), "node 0 has no tail after 30 s"
    time.sleep(1)

    stub = create_stub(cluster.endpoints[0])
    stub.GetMetadata(log_pb2.GetMetadataRequest(), timeout=5)
    with cluster.pause_processes(*WITNESS_NAMES):
        requests = [
            log_pb2.AppendRequest(group=0, idempotency_key=os.urandom(16), records=[{"value": bytes(VALUE_BYTES)}])
            for _ in range(APPEND_COUNT)
        ]
        futures = [stub.Append.future(request, timeout=2) for request in requests]
        assert all(future.exception() for future in futures), "an append has succeeded without the witness"
        set_rack_cut(cluster, range(NODE_COUNT), False)
        reply = cluster.try_payment(0, 1, 25)
        last_indexes = [get_replica(cluster, node_id).last_index for node_id in (0, peer_id)]
    assert cluster.wait_until_paired(30), "the group is not paired 30 s after the witness has returned"

report_result(
    "the group serves once its peer is back",
    f"the payment is {'acknowledged' if reply else 'not acknowledged for 25 s'}; last indexes {last_indexes}",
    bool(reply),
)
