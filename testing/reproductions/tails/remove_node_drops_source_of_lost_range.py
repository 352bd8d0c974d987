# Covered by: holder_that_returns_after_the_pairing_restores_the_lost_records_before_it_deletes_its_tail
"""After a change of the leader, `remove-node` removes the stopped holder whose tail has the only intact copy of a payment.

Steps, on 4 nodes with one group and default settings:
1. Cut the racks. Send a payment of 500 to alice, which is acknowledged as tail_protected, with the tail on node 2.
2. Append 80 MB, so that the survivor writes a checkpoint. Flip one bit in its block with the payment.
3. Kill node 2, and heal the cut. The group pairs with a lost range.
4. Make node 1 the leader, as the corruption often does by itself. --control selects node 0, the former survivor.
5. Run `cluster remove-node 2`.

Expected: the command refuses, because node 2 can restore the payment. Duration: about 30 s.
"""

import os

from rollback_support import IS_CONTROL, flip_bit
from storage_support import DiskCluster
from support import create_payment, log_pb2, report_result, wait_until

MEMO = b"memo of the protected payment"


def find_memo_files(cluster, node_id):
    """Returns the data files of node_id that have the payment's entry."""
    return [path for path in (cluster.directory / f"node-{node_id}").glob("*.data") if MEMO in path.read_bytes()]


with DiskCluster(4, ["shard.preferred_rack=rack-a"]) as cluster:
    cluster.start_led_by_node_0()
    cluster.set_rack_cut(True)
    assert wait_until(lambda: cluster.append_payment(0, 0).tail_protected, 20), "no tail protects the group after 20 s"
    payment = create_payment(0, delta=500)
    payment.records.add(value=MEMO)
    assert cluster.call_with_retries("Append", payment, node_ids=[0]).tail_protected, "no tail has the payment"
    for _ in range(90):
        filler = log_pb2.AppendRequest(
            group=0, idempotency_key=os.urandom(16), records=[{"value": os.urandom(900_000)}]
        )
        cluster.call_with_retries("Append", filler, node_ids=[0])
    for node_id in (0, 2):
        has_checkpoint = wait_until(lambda: cluster.get_metrics(node_id)["storage_checkpoints_total"], 20)
        assert has_checkpoint and find_memo_files(cluster, node_id), f"no data file of node {node_id} has the payment"
    (path,) = find_memo_files(cluster, 0)
    flip_bit(path, path.read_bytes().index(MEMO))

    cluster.stop_process("node-2")
    cluster.set_rack_cut(False)
    assert cluster.wait_until_paired(60), "the group is not paired after 60 s"
    assert cluster.get_status()["lost_records"], "the status lists no lost records"
    leader_id = 0 if IS_CONTROL else 1
    cluster.run_cluster_command("move-leader", 0, "--to", leader_id)
    header = cluster.call_with_retries("GetLeader", log_pb2.GetLeaderRequest(group=0)).header
    assert header.leader_node_id == leader_id, f"node {header.leader_node_id} leads, expected node {leader_id}"
    result = cluster.run_cluster_command("remove-node", 2, "--stall-timeout", "10s", check=False)
    node_ids = [node_id for node_id in cluster.node_ids if find_memo_files(cluster, node_id)]

report_result(
    "remove-node 2 fails, because only that node has the payment",
    f"remove-node 2 exits with {result.returncode}, and the nodes {node_ids} have the payment's bytes",
    result.returncode != 0,
)
