# Covered by: replicas_with_different_corrupt_wal_records_restore_each_other
"""One corrupt WAL record on each replica, at different offsets, loses all later records, which are intact on both.

--solo: one corrupt WAL record on a solo leader, which its returning peer has intact, loses all later one-copy records.
--control corrupts only node 0 of a paired group.
"""

import sys
import time

import wal_support
from file_fault_support import IS_CONTROL, Cluster
from support import report_result

IS_SOLO = "--solo" in sys.argv and not IS_CONTROL
RECORD_COUNT = 300


def corrupt_value(cluster, node_id, value):
    path, position = wal_support.find_bytes(cluster.directory / f"node-{node_id}", value)
    wal_support.overwrite_copies(path, position, bytes([value[0] ^ 0xFF]))


with Cluster() as cluster:
    cluster.start_cluster(1)
    for offset in range(RECORD_COUNT):
        if IS_SOLO and offset == 100:
            cluster.stop_process("node-1")
        reply = cluster.append_records([{"key": b"key-%d" % offset, "value": b"<value-%04d>" % offset + b"x" * 1000}])
        assert reply.first_offset == offset
    assert IS_SOLO or cluster.wait_until_paired(30)
    time.sleep(2)
    for node_id in (0, 1):
        cluster.stop_process(f"node-{node_id}")
    corrupt_value(cluster, 0, b"<value-0020>")
    if not IS_CONTROL and not IS_SOLO:
        corrupt_value(cluster, 1, b"<value-0100>")
    for node_id in (0, 1):
        cluster.start_node(node_id)
    records, error = cluster.read_records(40)
    got = f"{len(records)} records, error {error}"
    if error:
        print(cluster.run_command("cluster", "status").stdout)
        print(
            cluster.run_checked(
                "cluster", "recover", "--group", 0, "--keep-node", int(not IS_SOLO), "--accept-data-loss"
            )
        )
        records, error = cluster.read_records()
        got += f"; after a forced recovery that keeps the longer log: {len(records)} records, error {error}"
    report_result(
        f"{RECORD_COUNT} records, because each is intact on at least one replica", got, len(records) == RECORD_COUNT
    )
