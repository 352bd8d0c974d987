# Covered by: holder_that_returns_before_the_finalization_restores_the_lost_records_before_it_deletes_its_tail
"""Before `finalize-upgrade`, a holder that returns after the pairing deletes the only intact copy of a protected write.

Steps, on 4 nodes of this release with one group, which release 0.5.0 has created. --control finalizes the upgrade:
1. Cut the racks. Append a record, which is acknowledged as tail_protected.
2. Append 80 MB, so that both the survivor and the holder write a checkpoint.
3. Kill the holder, and flip one bit of the record in the survivor's data file.
4. Heal the cut, and wait for the pairing. Restart both replicas, so that they forget the holder, and start that.

Expected: the record is readable, because the holder's disk has it. Duration: about 140 s.
"""

import os
import time

from rollback_support import IS_CONTROL, flip_bit
from storage_support import DiskCluster
from support import TWINLOG, find_binary, grpc, log_pb2, report_result, wait_until

MEMO = b"memo of the protected write"


def append_value(cluster, value):
    request = log_pb2.AppendRequest(group=0, idempotency_key=os.urandom(16), records=[{"value": value}])
    return cluster.call_with_retries("Append", request, node_ids=[0])


def find_memo_file(cluster, node_id):
    paths = (cluster.directory / f"node-{node_id}").glob("*.data")
    return next((path for path in paths if path.exists() and MEMO in path.read_bytes()), None)


def is_memo_readable(cluster, offset):
    request = log_pb2.ReadRequest(group=0, from_offset=offset, max_records=1)
    try:
        return cluster.call_with_retries("Read", request, 5).records[0].value == MEMO
    except grpc.RpcError:
        return False


with DiskCluster(4, ["shard.preferred_rack=rack-a"]) as cluster:
    cluster.binary = find_binary("TWINLOG_0_5")
    cluster.start_led_by_node_0()
    cluster.binary = TWINLOG
    for index in range(3):
        cluster.stop_process(f"witness-{index}")
        cluster.start_witness(index)
    for node_id in cluster.node_ids:
        cluster.stop_process(f"node-{node_id}")
        cluster.start_node(node_id)
    assert cluster.wait_until_paired(60), "the group is not paired 60 s after the upgrade"
    if IS_CONTROL:
        cluster.run_cluster_command("finalize-upgrade")
    cluster.wait_until_leading(0)
    cluster.set_rack_cut(True)
    assert wait_until(lambda: append_value(cluster, b"first").tail_protected, 20), (
        "no tail protects the group after 20 s"
    )
    reply = append_value(cluster, MEMO)
    assert reply.tail_protected, f"the record is not protected by a tail: {reply}"
    for _ in range(90):
        append_value(cluster, os.urandom(900_000))
    time.sleep(10)  # The checkpoints end, so that the survivor no longer has the record in memory.
    path = find_memo_file(cluster, 0)
    assert path and find_memo_file(cluster, 2), "the survivor or the holder has no data file with the record"
    cluster.stop_process("node-2")
    flip_bit(path, path.read_bytes().index(MEMO))
    cluster.set_rack_cut(False)
    assert cluster.wait_until_paired(120), "the group is not paired after 120 s"
    for node_id in (0, 1):
        cluster.stop_process(f"node-{node_id}")
        cluster.start_node(node_id)
        assert cluster.wait_until_paired(60), f"the group is not paired 60 s after the restart of node {node_id}"
    assert not is_memo_readable(cluster, reply.first_offset), "the record is readable without the holder"
    cluster.start_node(2)
    is_readable = bool(wait_until(lambda: is_memo_readable(cluster, reply.first_offset), 90, 1))
    has_copy = bool(find_memo_file(cluster, 2))

report_result("the record is readable", f"readable: {is_readable}; the holder has its bytes: {has_copy}", is_readable)
