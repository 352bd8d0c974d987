"""A follower with a full disk drops its detached WAL entries before a refill has shown that the leader can read them.

Steps:
1. Append 100 records on two copies, and kill node 1. Append on node 0 until a checkpoint has put them into a segment.
2. Corrupt record 10 in the WAL of node 1, and record 50 in the segment of node 0.
3. Run node 1 for 6 s with less free space than min_free_disk_mb (not with --control).
4. Start node 1 with enough space, and wait until the group is paired.
"""

import os
import time

import wal_support
from file_fault_support import IS_CONTROL, Cluster
from support import report_result, wait_until

RECORD_COUNT, WAL_OFFSET, SEGMENT_OFFSET = 100, 10, 50


def format_marker(offset):
    return b"<value-%04d>" % offset


def is_checkpointed():
    return cluster.get_metrics(0)["storage_segment_bytes"] > 0


with Cluster(settings=["storage.checkpoint_mb=4"]) as cluster:
    cluster.start_cluster(1)
    for offset in range(RECORD_COUNT):
        reply = cluster.append_records([{"key": b"key-%d" % offset, "value": format_marker(offset) + b"x" * 9000}])
        assert (reply.first_offset, reply.copies) == (offset, 2), f"record {offset} has the reply {reply}"
    time.sleep(1.5)
    cluster.stop_process("node-1")
    for _ in range(9):
        cluster.append_records([{"key": b"filler", "value": os.urandom(400_000)}])
    assert wait_until(is_checkpointed, 20), "node 0 has no segment after 20 s"
    path, position = wal_support.find_bytes(cluster.directory / "node-1", format_marker(WAL_OFFSET))
    wal_support.overwrite_copies(path, position, b"=")
    cluster.corrupt_value(0, "*.data", format_marker(SEGMENT_OFFSET))
    if not IS_CONTROL:
        cluster.start_node(1, "--set", "storage.min_free_disk_mb=100000000")
        time.sleep(6)
        cluster.stop_process("node-1")
    cluster.start_node(1)
    cluster.read_records()  # The read finds the corrupt block, unless the catch-up has found it.
    assert cluster.wait_until_paired(30), "the group is not paired after 30 s"
    wait_until(lambda: not cluster.get_status()["lost_records"], 10)
    records, error = cluster.read_records()
    lost_records = cluster.get_status()["lost_records"]
    cluster.stop_process("node-1")
    archive = cluster.run_command("dump", "--data-dir", cluster.directory / "node-1", "--group", 0, "--archived")
    cluster.print_log_lines("WAL|given up|repaired|disk is full|has started")
report_result(
    f"all {RECORD_COUNT} records, because each is intact on one disk",
    f"{min(len(records), RECORD_COUNT)} records, lost_records={lost_records}, "
    f"{len(archive.stdout.splitlines())} archived entries, error {error}",
    len(records) >= RECORD_COUNT and not lost_records,
)
