"""A corrupt WAL sector that holds no entry undoes a later truncation, so a recovery loses intact two-copy records.

Steps:
1. Append 20 records. Isolate the leader, and send it an append that cannot commit.
2. Its peer takes over. Heal the cut, so that the former leader truncates that entry, and append 100 records on two copies.
3. Kill both nodes. The peer's disk is lost. On the former leader, corrupt the header of one frame from the time of the
   cut, which holds no entry and no hard state of any group. With --control, corrupt such a frame from before the cut.
4. Start the former leader, and force a recovery that keeps it.
"""

import struct
import time

import wal_support
from file_fault_support import IS_CONTROL, Cluster
from support import get_leader, grpc, log_pb2, report_result, wait_until

FIRST_COUNT, RECORD_COUNT = 20, 120
KIND_EMPTY, KIND_NODE_STATE = 0, 16


def list_record_kinds(frame):
    kinds, position = set(), wal_support.FRAME_HEADER_BYTES
    while position < len(frame):
        kinds.add(frame[position + 16])
        position += 16 + struct.unpack_from("<I", frame, position)[0]
    return kinds


def append_values(offsets):
    for offset in offsets:
        reply = cluster.append_records([{"key": b"key-%d" % offset, "value": b"value-%d" % offset}])
        assert (reply.first_offset, reply.copies) == (offset, 2), f"record {offset} has the reply {reply}"


with Cluster() as cluster:
    cluster.start_cluster(1)
    append_values(range(FIRST_COUNT - 1))
    time.sleep(2.5)
    append_values([FIRST_COUNT - 1])
    kept_id = get_leader(cluster.stubs[0])
    lost_id, data_directory = 1 - kept_id, cluster.directory / f"node-{kept_id}"
    remotes = [*cluster.witness_addresses, cluster.endpoints[lost_id], f"{cluster.host}:{cluster.PEER_PORT + lost_id}"]
    cut = {"outbound": {"cut": True}, "inbound": {"cut": True}}
    cluster.set_faults(kept_id, {"links": [{"remotes": remotes, **cut}]})
    remotes = [cluster.endpoints[kept_id], f"{cluster.host}:{cluster.PEER_PORT + kept_id}"]
    cluster.set_faults(lost_id, {"links": [{"remotes": remotes, **cut}]})
    time.sleep(0.05)
    try:
        cluster.stubs[kept_id].Append(log_pb2.AppendRequest(group=0, records=[{"value": b"uncommitted"}]), timeout=1)
        raise AssertionError("the isolated leader has acknowledged an append")
    except grpc.RpcError:
        pass
    assert wait_until(lambda: get_leader(cluster.stubs[lost_id]) == lost_id, 20), "the peer has not taken over"
    time.sleep(3)
    frames = wal_support.list_frames(data_directory)
    if IS_CONTROL:
        frames = frames[: next(index for index, frame in enumerate(frames) if b"value-19" in frame[2])]
    path, position, _ = [frame for frame in frames if list_record_kinds(frame[2]) <= {KIND_EMPTY, KIND_NODE_STATE}][-1]
    for node_id in (0, 1):
        cluster.set_faults(node_id, {})
    assert cluster.wait_until_paired(20), "the group is not paired after the cut"
    append_values(range(FIRST_COUNT, RECORD_COUNT))
    time.sleep(1.5)
    for node_id in (kept_id, lost_id):
        cluster.stop_process(f"node-{node_id}")
    wal_support.overwrite_copies(path, position + 16, b"corrupt!" * 9)
    cluster.start_node(kept_id)
    time.sleep(8)
    arguments = ["--group", 0, "--keep-node", kept_id, "--stopped-node", lost_id, "--accept-data-loss"]
    print(cluster.run_checked("cluster", "recover", *arguments))
    records, error = cluster.read_records()
    cluster.print_log_lines("WAL")
    assert "WAL record" in (cluster.directory / f"node-{kept_id}.log").read_text(), (
        "the node has not found the corruption"
    )
values = [record.value for record in records]
report_result(
    f"{RECORD_COUNT} records, because the kept WAL has every entry intact",
    f"{len(values)} records, the last one {values[-1:]}, error {error}",
    values == [b"value-%d" % offset for offset in range(RECORD_COUNT)],
)
