# Covered by: credits_pass_through_another_node_if_the_link_between_their_leaders_is_cut
"""Up to 64 nodes, credits take only the direct link between two leaders, so one failed link stops them.

Steps, on 8 nodes with 16 groups and default settings:
1. Cut the link between nodes 4 and 6, which share no group and run no controller. Each still reaches all other nodes.
   --control cuts nothing.
2. Transfer 100 from a group that node 4 leads to one that node 6 leads.
3. Read the payee's balance through node 4 for 50 s.

Expected: the credit arrives, as the forwarded reads do. Duration: 60 s.
"""

import itertools
import os

from core_support import IS_CONTROL, create_stubs, find_group_led_by
from rollback_support import FaultCluster, create_cut_rule
from support import append_with_retries, grpc, log_pb2, report_result, wait_until

SOURCE_NODE_ID, DESTINATION_NODE_ID, WAIT_S = 4, 6, 50

with FaultCluster(8) as cluster:
    cluster.start_cluster(16)
    stub = create_stubs(cluster)[SOURCE_NODE_ID]
    payer_group, payee_group = (
        find_group_led_by(stub, node_id)[0] for node_id in (SOURCE_NODE_ID, DESTINATION_NODE_ID)
    )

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
    for node_id, remote_id in [] if IS_CONTROL else itertools.permutations([SOURCE_NODE_ID, DESTINATION_NODE_ID]):
        remotes = [cluster.get_peer_address(remote_id), cluster.endpoints[remote_id]]
        cluster.set_faults(node_id, {"links": [create_cut_rule(remotes)]})
        assert wait_until((cluster.directory / f"node-{node_id}.faults.applied").exists, 10), "the cut is not applied"
    get_payee_balance()

    credit = log_pb2.Credit(group=payee_group, key=b"bob", amount=100)
    transfer = log_pb2.Transfer(payer=log_pb2.Payer(key=b"bank", minimum=-100), credits=[credit])
    request = log_pb2.AppendRequest(group=payer_group, idempotency_key=os.urandom(16), transfer=transfer)
    reply = append_with_retries([stub], request)
    balance = wait_until(get_payee_balance, WAIT_S)
    status = cluster.run_command("cluster", "status")
    print(f"the debit has copies {reply.copies}; `cluster status` exits with {status.returncode}:\n{status.stdout}")

report_result("the payee has 100", f"the payee has {balance} within {WAIT_S} s", balance == 100)
