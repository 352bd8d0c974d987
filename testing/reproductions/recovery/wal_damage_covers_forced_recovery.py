"""WAL damage that covers a forced recovery loses all later records, although the peer has the damaged entries.

Steps:
1. Append 20 records, restart both nodes with --old-disk, and force a recovery that keeps node 0.
2. Append 20 records on two copies, kill node 1, and append 20 on node 0 alone. Kill node 0.
3. Corrupt each frame of node 0 from record 10 to record 30. With --control, start at record 25.
4. Start both nodes, and force a recovery that keeps the better log.
"""

import time

import wal_support
from file_fault_support import IS_CONTROL, Cluster
from support import report_result, wait_until

RECORD_COUNT = 60


def append_values(offsets):
    for offset in offsets:
        assert cluster.append_records([{"value": b"<value-%04d>" % offset}]).first_offset == offset


def try_recovery(node_id):
    arguments = ["--all-unavailable", "--keep-node", node_id, "--accept-data-loss"]
    return cluster.run_command("cluster", "recover", *arguments).returncode == 0


with Cluster() as cluster:
    cluster.start_cluster(1)
    append_values(range(20))
    for node_id in (1, 0):
        cluster.stop_process(f"node-{node_id}")
    for node_id in (0, 1):
        cluster.start_node(node_id, "--old-disk")
    assert wait_until(lambda: try_recovery(0), 30), "the first recovery has failed"
    assert cluster.wait_until_paired(30), "the group is not paired after the first recovery"
    append_values(range(20, 40))
    cluster.stop_process("node-1")
    append_values(range(40, RECORD_COUNT))
    cluster.stop_process("node-0")
    frames = wal_support.list_frames(cluster.directory / "node-0")
    first_index, last_index = (
        next(index for index, frame in enumerate(frames) if b"<value-%04d>" % offset in frame[2])
        for offset in (25 if IS_CONTROL else 10, 30)
    )
    for path, position, _ in frames[first_index : last_index + 1]:
        # Recovery would rebuild the header of a frame whose first record has an intact one.
        wal_support.overwrite_copies(path, position, b"corrupt!" * 9)
    for node_id in (0, 1):
        cluster.start_node(node_id)
    wait_until(lambda: "restored entries" in (cluster.directory / "node-0.log").read_text(), 15)
    time.sleep(2)
    assert "WAL record" in (cluster.directory / "node-0.log").read_text(), "the node has not found the corruption"
    assert wait_until(lambda: try_recovery(0) or try_recovery(1), 30), "the second recovery has failed"
    records, error = cluster.read_records()
report_result(
    f"{RECORD_COUNT} records, because each is intact on at least one replica",
    f"{len(records)} records, error {error}",
    [record.value for record in records] == [b"<value-%04d>" % offset for offset in range(RECORD_COUNT)],
)
