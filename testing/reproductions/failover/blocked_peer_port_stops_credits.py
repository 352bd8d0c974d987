# Covered by: isolated_node_lets_its_peers_go_first_and_takes_the_groups_that_are_left
"""A node whose peer links fail takes over its groups without a holder, so their credits stay pending.

Steps, on 6 nodes with 12 groups and default settings:
1. Cut all peer links of node 2. Its client port and its route to the witness work. --control pauses node 2 instead.
2. Send a Get to a group that node 2 leads, as any client would.
3. 2 s later, transfer 100 from each group whose follower was node 2, and whose leader is healthy, to an unaffected group.
4. Read the payee's balance for 20 s.

Expected: the credits arrive, since each of these leaders has a holder and the witness. Duration: 35 s.
"""

import os
import time

from core_support import IS_CONTROL, create_stubs, find_group_led_by
from rollback_support import FaultCluster, create_cut_rule
from support import append_with_retries, log_pb2, report_result, wait_until

FAULTY_NODE_ID, NODE_COUNT, WAIT_S = 2, 6, 20

with FaultCluster(NODE_COUNT) as cluster:
    cluster.start_cluster(12)
    stubs = create_stubs(cluster)
    placements = stubs[0].GetMetadata(log_pb2.GetMetadataRequest(), timeout=5).groups
    pairs = [(placement.primary_node_id, placement.secondary_node_id) for placement in placements]
    payer_groups = [group for group, pair in enumerate(pairs) if pair[1] == FAULTY_NODE_ID]
    payee_group = next(group for group, pair in enumerate(pairs) if FAULTY_NODE_ID not in pair)
    led_group = find_group_led_by(stubs[0], FAULTY_NODE_ID)[0]

    def read_payee(group):
        return stubs[0].Get(log_pb2.GetRequest(group=group, keys=[b"bob"]), timeout=10)

    def get_payee_balance():
        return int(read_payee(payee_group).results[0].record.value or 0)

    def has_preferred_leaders():
        return all(read_payee(group).header.leader_node_id == pair[0] for group, pair in enumerate(pairs))

    assert wait_until(has_preferred_leaders, 30), "the preferred leaders do not lead after 30 s"
    with cluster.pause_processes(*([f"node-{FAULTY_NODE_ID}"] if IS_CONTROL else [])):
        for node_id in range(0 if IS_CONTROL else NODE_COUNT):
            remote_ids = range(NODE_COUNT) if node_id == FAULTY_NODE_ID else [FAULTY_NODE_ID]
            cluster.set_faults(node_id, {"links": [create_cut_rule([*map(cluster.get_peer_address, remote_ids)])]})
        read_payee(led_group)
        time.sleep(2)
        for group in payer_groups:
            credit = log_pb2.Credit(group=payee_group, key=b"bob", amount=100)
            transfer = log_pb2.Transfer(payer=log_pb2.Payer(key=b"bank", minimum=-100), credits=[credit])
            request = log_pb2.AppendRequest(group=group, idempotency_key=os.urandom(16), transfer=transfer)
            reply = append_with_retries(stubs[:1], request)
            print(
                f"group {group} on nodes {pairs[group]}: node {reply.header.leader_node_id} leads, "
                f"copies {reply.copies}, tail_protected {reply.tail_protected}"
            )
        expected_balance = 100 * len(payer_groups)
        wait_until(lambda: get_payee_balance() == expected_balance, WAIT_S)
        balance = get_payee_balance()

report_result(
    f"the payee has {expected_balance}", f"the payee has {balance} within {WAIT_S} s", balance == expected_balance
)
