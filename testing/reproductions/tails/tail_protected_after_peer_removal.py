# Covered by: tail_does_not_protect_by_the_log_of_a_failed_peer_that_is_being_replaced
"""While `remove-node` replaces a dead peer, replies say tail_protected, although the tail continues only the dead log.

Steps, on 4 nodes with one group. transfer_mb_per_s = 1 stands for the rebuild of a large group.
1. Append 40 MB with two copies.
2. The disk of the peer fails. Run `cluster remove-node` for it, as the runbook says. --control keeps that disk and node.
3. While the new replica is filled, send 5 payments. Note those that are acknowledged as tail_protected.
4. The disk of node 0 fails. Start it on an empty one, and recover the group. The holder runs throughout.

Expected: every tail_protected payment survives. Duration: about 30 s.
"""

import os
import shutil
import time

from rollback_support import IS_CONTROL, FaultCluster
from support import (
    TWINLOG,
    admin_pb2,
    admin_pb2_grpc,
    append_with_retries,
    create_channel,
    create_stub,
    log_pb2,
    report_result,
    wait_until,
)


def get_leader_replica(cluster):
    stub = admin_pb2_grpc.AdminStub(create_channel(cluster.endpoints[0]))
    return stub.GetNodeStatus(admin_pb2.GetNodeStatusRequest(), timeout=10).replicas[0]


def destroy_disk(cluster, node_id):
    cluster.stop_process(f"node-{node_id}", delete_marker=True)
    shutil.rmtree(cluster.directory / f"node-{node_id}")


with FaultCluster(4, ["--set", "storage.transfer_mb_per_s=1"]) as cluster:
    cluster.start_led_by_node_0()
    stubs = [create_stub(cluster.endpoints[0])]
    for _ in range(45):
        records = [{"value": os.urandom(900_000)}]
        append_with_retries(stubs, log_pb2.AppendRequest(group=0, idempotency_key=os.urandom(16), records=records))
    assert cluster.wait_until_paired(30), "the group is not paired after 30 s"
    kept_id = peer_id = max(get_leader_replica(cluster).pair_node_ids)

    if IS_CONTROL:
        cluster.stop_process(f"node-{peer_id}")
    else:
        destroy_disk(cluster, peer_id)
        command = [
            TWINLOG,
            "cluster",
            "remove-node",
            peer_id,
            *cluster.store_flags,
            "--endpoints",
            cluster.endpoints[0],
        ]
        cluster.start_process("remove-node", command, {"XDG_STATE_HOME": str(cluster.directory / "state")})
        has_learner = wait_until(lambda: get_leader_replica(cluster).HasField("learner_node_id"), 30)
        assert has_learner, "remove-node has started no move after 30 s"
        kept_id = get_leader_replica(cluster).learner_node_id
    time.sleep(3)
    replies = [cluster.append_payment(0, 1) for _ in range(5)]
    protected_balance = max((reply.balances[0] for reply in replies if reply.tail_protected), default=0)
    cluster.run_cluster_command("status", check=False)

    destroy_disk(cluster, 0)
    cluster.stop_process("remove-node")
    cluster.start_node(0)
    if IS_CONTROL:
        cluster.start_node(peer_id)
    time.sleep(4)
    flags = [] if IS_CONTROL else ["--accept-data-loss", "--stopped-node", peer_id]
    cluster.run_cluster_command("recover", "--group", 0, "--keep-node", kept_id, *flags)
    state = cluster.read_balance(kept_id)
    assert not isinstance(state, str), f"the recovered group is not readable: {state}"

report_result(
    f"a balance of at least {protected_balance}, the last one that was acknowledged as tail_protected",
    f"balance {state[1]} in generation {state[0]}, after {protected_balance} protected payments",
    state[1] >= protected_balance,
)
