# Covered by: idle_leader_regains_a_holder
"""A solo leader that has lost its holder takes none again without a client call, so its credits stay pending.

Steps, on 4 nodes with 4 groups and default settings:
1. Kill rack-b. Node 0 leads the payer's group, with node 2 as its holder.
2. Pause node 2 for 1 s, and send one transfer to another group meanwhile. --control leaves out the pause.
3. Send no further call to the payer's group, and read the payee's balance for 30 s.
4. Send one Get to the payer's group, and read the payee's balance again.

Expected: the credit arrives within 30 s, because both nodes of rack-a are healthy. Duration: 50 s.
"""

import os
import time

from core_support import IS_CONTROL, create_stubs, find_group_led_by
from rollback_support import FaultCluster
from support import (
    admin_pb2,
    admin_pb2_grpc,
    append_with_retries,
    create_channel,
    create_payment,
    log_pb2,
    report_result,
    wait_until,
)

WAIT_S = 30

with FaultCluster(4) as cluster:
    cluster.start_cluster(4)
    stubs, admin = create_stubs(cluster), admin_pb2_grpc.AdminStub(create_channel(cluster.endpoints[0]))
    payer_group, payee_group = find_group_led_by(stubs[0], 0)[0], find_group_led_by(stubs[0], 2)[0]
    cluster.cut_power("node-1", "node-3")

    def is_tail_protected(group):
        return append_with_retries(stubs[:1], create_payment(group)).tail_protected

    def get_payee_balance():
        reply = stubs[2].Get(log_pb2.GetRequest(group=payee_group, keys=[b"bob"]), timeout=5)
        return int(reply.results[0].record.value or 0)

    assert wait_until(lambda: is_tail_protected(payer_group) and is_tail_protected(payee_group), 20), (
        "no tail after 20 s"
    )
    transfer = log_pb2.Transfer(
        payer=log_pb2.Payer(key=b"bank", minimum=-100),
        credits=[log_pb2.Credit(group=payee_group, key=b"bob", amount=100)],
    )
    with cluster.pause_processes(*([] if IS_CONTROL else ["node-2"])):
        time.sleep(0.5)
        request = log_pb2.AppendRequest(group=payer_group, idempotency_key=os.urandom(16), transfer=transfer)
        reply = append_with_retries(stubs[:1], request)
        time.sleep(0.5)
    print(f"the transfer has copies {reply.copies} and tail_protected {reply.tail_protected}")

    balance = wait_until(get_payee_balance, WAIT_S)
    status = admin.GetNodeStatus(admin_pb2.GetNodeStatusRequest(), timeout=5)
    replica = next(replica for replica in status.replicas if replica.group == payer_group)
    holder = replica.holder_node_id if replica.HasField("holder_node_id") else None
    healthy_node_ids = [peer.node_id for peer in status.peers if peer.healthy]
    assert 2 in healthy_node_ids, f"node 0 has the healthy peers {healthy_node_ids}, expected node 2"
    stubs[0].Get(log_pb2.GetRequest(group=payer_group, keys=[b"bank"]), timeout=5)
    print(f"after one Get in the payer's group, the payee has {wait_until(get_payee_balance, 5)}")

report_result(
    "the payee has 100 while both nodes of rack-a are healthy",
    f"the payee has {balance} within {WAIT_S} s, and the payer's group has the holder {holder}",
    balance == 100,
)
