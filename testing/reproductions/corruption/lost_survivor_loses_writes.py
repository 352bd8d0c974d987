# Covered by: recover_takes_the_tail_of_a_lost_survivor_without_a_loss_or_a_new_generation
"""The disk of a leader is lost after it has acknowledged payments without its peer, in a cluster with two more nodes.

With --control its disk is kept. With --two-nodes, no other node can hold a tail.

Expected: after at most one `recover`, the balance includes every acknowledged payment.
"""

import sys
import time

from support import LocalCluster, append_with_retries, create_payment, create_stub, log_pb2, report_result

IS_CONTROL = "--control" in sys.argv
PAYMENT_COUNT = 200

with LocalCluster(node_count=2 if "--two-nodes" in sys.argv else 4, group_count=2) as cluster:
    cluster.wait_until_paired()
    stubs = [create_stub(address) for address in cluster.endpoints]
    leader_id = append_with_retries(stubs, create_payment(0)).header.leader_node_id
    placement = stubs[0].GetMetadata(log_pb2.GetMetadataRequest(), timeout=5).groups[0]
    (peer_id,) = {placement.primary_node_id, placement.secondary_node_id} - {leader_id}
    cluster.inject_fault("kill", "--target", f"node:{peer_id}")
    for _ in range(PAYMENT_COUNT - 1):
        append_with_retries([stubs[leader_id]], create_payment(0))
    cluster.inject_fault("kill" if IS_CONTROL else "wipe", "--target", f"node:{leader_id}")
    cluster.run_command("local", "heal")
    time.sleep(5)
    recover_flags = ["--all-unavailable", "--keep-node", peer_id, "--accept-data-loss"]
    print(cluster.run_command("cluster", "recover", *recover_flags, check=False))
    balance = append_with_retries(stubs, create_payment(0, delta=0)).balances[0]

report_result(f"balance={PAYMENT_COUNT}", f"balance={balance}", balance == PAYMENT_COUNT)
