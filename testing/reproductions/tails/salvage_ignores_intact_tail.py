# Covered by: tail_repairs_a_corrupt_survivor
"""One corrupt block on a survivor loses tail_protected writes. No repair asks the holder, which then deletes its copy.

Steps, on 4 nodes with one group and default settings:
1. Cut the racks. Send a payment of 500 to alice, which is acknowledged as tail_protected.
2. Append 80 MB, so that both the survivor and the holder write a checkpoint.
3. Flip one bit of that payment in the survivor's data file. --control leaves that out. The holder's copy stays intact.
4. Heal the cut, and wait for the pairing and for the deletion of the tail.

Expected: alice has 500, because a protected write is lost only with the disks of both the survivor and the holder.
Duration: about 30 s.
"""

import os
import time

from rollback_support import IS_CONTROL, flip_bit
from storage_support import DiskCluster
from support import create_payment, grpc, log_pb2, report_result, wait_until

MEMO = b"memo of the protected payment"


def find_memo_files(cluster, node_id):
    """Returns the data files of node_id that have the payment's entry."""
    paths = sorted((cluster.directory / f"node-{node_id}").glob("*.data"))
    return [path for path in paths if path.exists() and MEMO in path.read_bytes()]


with DiskCluster(4, ["shard.preferred_rack=rack-a"]) as cluster:
    cluster.start_led_by_node_0()
    cluster.set_rack_cut(True)
    assert wait_until(lambda: cluster.append_payment(0, 0).tail_protected, 20), "no tail protects the group after 20 s"
    payment = create_payment(0, delta=500)
    payment.records.add(value=MEMO)
    reply = cluster.call_with_retries("Append", payment, node_ids=[0])
    assert reply.tail_protected, f"the payment is not protected by a tail: {reply}"
    for _ in range(90):
        request = log_pb2.AppendRequest(
            group=0, idempotency_key=os.urandom(16), records=[{"value": os.urandom(900_000)}]
        )
        cluster.call_with_retries("Append", request, node_ids=[0])
    for node_id in (0, 2):
        has_checkpoint = wait_until(lambda: cluster.get_metrics(node_id)["storage_checkpoints_total"], 20)
        assert has_checkpoint and find_memo_files(cluster, node_id), f"no data file of node {node_id} has the payment"
    (path,) = find_memo_files(cluster, 0)
    if not IS_CONTROL:
        flip_bit(path, path.read_bytes().index(MEMO))

    cluster.set_rack_cut(False)
    assert cluster.wait_until_paired(60), "the group is not paired after 60 s"
    wait_until(lambda: not find_memo_files(cluster, 2), 30, 1)
    time.sleep(3)
    cluster.run_cluster_command("status")
    state = cluster.read_balance(0, timeout_s=5)
    try:
        request = log_pb2.ReadRequest(group=0, from_offset=reply.first_offset, max_records=2)
        records = cluster.call_with_retries("Read", request).records
        read_result = "returns it" if records[1].value == MEMO else f"returns {records}"
    except grpc.RpcError as error:
        read_result = f"fails: {error.details()}"
    copy_count = sum(bool(find_memo_files(cluster, node_id)) for node_id in cluster.node_ids)

report_result(
    "the protected payment is readable, and alice has 500",
    f"the read of the payment {read_result}; (generation, balance) is {state}; {copy_count} nodes have its bytes",
    read_result == "returns it" and state == (1, 500),
)
