# Covered by: credits_leave_a_relay_that_answers_but_has_no_route
"""Above 64 nodes, a relay that answers its senders but cannot connect to any node drops their credits, and is never replaced.

Steps, on 66 nodes with 66 groups and default settings:
1. Choose a payer's and a payee's group whose credits pass through a relay that has a replica of neither.
2. Block the connections that this relay opens to client ports, as an egress rule would. --control pauses the relay instead.
3. Transfer 100, and read the payee's balance through the payer's leader for 40 s.

Expected: a second relay takes over, as it does for the forwarded reads. Duration: 60 s.
"""

import math
import os

from core_support import IS_CONTROL, create_stubs, find_group_led_by
from rollback_support import FaultCluster, create_cut_rule
from support import append_with_retries, grpc, log_pb2, report_result, wait_until

NODE_COUNT, SOURCE_NODE_ID, DESTINATION_NODE_ID, WAIT_S = 66, 16, 43, 40
COLUMN_COUNT = math.isqrt(NODE_COUNT)
RELAY_NODE_ID = 2 * (SOURCE_NODE_ID // 2 // COLUMN_COUNT * COLUMN_COUNT + DESTINATION_NODE_ID % COLUMN_COUNT)

with FaultCluster(NODE_COUNT) as cluster:
    cluster.start_cluster(NODE_COUNT, ["--leader-rack", "both"])
    stub = create_stubs(cluster)[SOURCE_NODE_ID]
    payer_group, payer_follower_id = find_group_led_by(stub, SOURCE_NODE_ID)
    payee_group, payee_follower_id = find_group_led_by(stub, DESTINATION_NODE_ID)
    assert RELAY_NODE_ID not in (payer_follower_id, payee_follower_id), f"relay {RELAY_NODE_ID} has a replica"

    def read_payee(group):
        try:
            return stub.Get(log_pb2.GetRequest(group=group, keys=[b"bob"]), timeout=5)
        except grpc.RpcError:
            return None

    def is_led_by(group, node_id):
        return (reply := read_payee(group)) and reply.header.leader_node_id == node_id

    def get_payee_balance():
        return int(wait_until(lambda: read_payee(payee_group), 20).results[0].record.value or 0)

    assert wait_until(
        lambda: is_led_by(payer_group, SOURCE_NODE_ID) and is_led_by(payee_group, DESTINATION_NODE_ID), 30
    ), "the preferred leaders do not lead after 30 s"
    if not IS_CONTROL:
        applied_path = cluster.directory / f"node-{RELAY_NODE_ID}.faults.applied"
        applied_path.unlink(missing_ok=True)
        cluster.set_faults(RELAY_NODE_ID, {"links": [create_cut_rule(cluster.endpoints)]})
        assert wait_until(applied_path.exists, 10), f"node {RELAY_NODE_ID} has not applied its faults after 10 s"
    with cluster.pause_processes(*([f"node-{RELAY_NODE_ID}"] if IS_CONTROL else [])):
        credit = log_pb2.Credit(group=payee_group, key=b"bob", amount=100)
        transfer = log_pb2.Transfer(payer=log_pb2.Payer(key=b"bank", minimum=-100), credits=[credit])
        request = log_pb2.AppendRequest(group=payer_group, idempotency_key=os.urandom(16), transfer=transfer)
        print(f"the debit has copies {append_with_retries([stub], request).copies}")
        balance = wait_until(get_payee_balance, WAIT_S)
        print(*cluster.run_command("cluster", "status").stdout.splitlines()[:7], sep="\n")

report_result(
    "the payee has 100", f"the payee has {balance} within {WAIT_S} s, with relay {RELAY_NODE_ID}", balance == 100
)
