# Covered by: lack_of_copies_is_final_only_if_the_peer_can_have_no_other_attempt
"""A payment with min_copies=2 and generation=1 that got a `logged` refusal must never be applied.

The cut-off leader logs the first attempt and cannot commit it. Its successor refuses the repeat without `logged`,
and a further repeat with min_copies=1 with `logged`, although the refusal has one copy.
The successor's disk is lost, and the forced recovery keeps the former leader. With --control the cut heals before the disk is lost.
With --overdraft, the successor first applies a debit of 80, and so declines the repeat with OVERDRAFT.
"""

import sys
import time
from support import (
    ProcessCluster,
    append_with_retries,
    create_payment,
    create_stub,
    decode_error,
    get_leader,
    grpc,
    log_pb2,
    report_result,
    wait_until,
)

DEBIT = 80 if "--overdraft" in sys.argv else 0

with ProcessCluster(node_count=2) as cluster:
    cluster.start_cluster(group_count=1)
    stubs = [create_stub(endpoint) for endpoint in cluster.endpoints]
    old_id = append_with_retries(stubs, create_payment(group=0, delta=100)).header.leader_node_id
    new_id = 1 - old_id
    records = [log_pb2.NewRecord(key=b"alice", add=log_pb2.BalanceChange(delta=-30, minimum=0))]
    payment = log_pb2.AppendRequest(
        group=0, records=records, producer_id="terminal-1", sequence=1, generation=1, no_forward=True
    )

    payment.min_copies = 1 if DEBIT else 2

    def send_payment(node_id):
        try:
            stubs[node_id].Append(payment, timeout=1)
        except grpc.RpcError as error:
            return decode_error(error)
        raise AssertionError(f"node {node_id} acknowledged the payment during the cut")

    def cut_links(node_id, other_node_id, further_remotes):
        remotes = [
            cluster.endpoints[other_node_id],
            f"{cluster.host}:{cluster.PEER_PORT + other_node_id}",
            *further_remotes,
        ]
        cluster.set_faults(
            node_id, {"links": [{"remotes": remotes, "outbound": {"cut": True}, "inbound": {"cut": True}}]}
        )

    assert cluster.wait_until_paired(30) and get_leader(stubs[old_id]) == old_id, (
        "the leader has changed before the cut"
    )
    cut_links(old_id, new_id, cluster.witness_addresses)
    cut_links(new_id, old_id, [])
    applied_paths = [cluster.directory / f"node-{node_id}.faults.applied" for node_id in range(2)]
    assert wait_until(lambda: all(path.exists() and len(path.read_text()) > 1 for path in applied_paths), 5, 0.001), (
        "the cut is not applied"
    )
    print("first attempt:", send_payment(old_id).message)
    assert wait_until(lambda: get_leader(stubs[new_id]) == new_id, 20), "the other replica has not taken over"
    if DEBIT:
        append_with_retries([stubs[new_id]], create_payment(group=0, delta=-DEBIT))
    else:
        send_payment(new_id)
    payment.min_copies = 1
    refusal = send_payment(new_id)
    print(f"repeat: logged={refusal.logged}, {refusal.message}")

    if "--control" in sys.argv:
        for node_id in range(2):
            cluster.set_faults(node_id, {})
        assert cluster.wait_until_paired(30), "the group is not paired after the cut"
    cluster.stop_process(f"node-{new_id}")
    cluster.set_faults(old_id, {})
    time.sleep(4)
    print(
        cluster.run_command(
            "cluster", "recover", "--group", 0, "--keep-node", old_id, "--stopped-node", new_id, "--accept-data-loss"
        ).stdout
    )
    assert wait_until(lambda: get_leader(stubs[old_id]) == old_id, 20), "the kept replica does not lead"
    balance = int(stubs[old_id].Get(log_pb2.GetRequest(group=0, keys=[b"alice"]), timeout=10).results[0].record.value)

report_result(
    "a payment that was refused with logged=True is not applied",
    f"logged={refusal.logged}, balance={balance}",
    balance in (100, 100 - DEBIT) or not refusal.logged,
)
