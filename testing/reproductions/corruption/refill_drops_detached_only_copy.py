# Covered by: detached_entries_repair_a_later_block_of_the_leader
"""Replicas that are damaged in different records lose a two-copy record, if one of the two faults is in a WAL.

Steps:
1. Append 100 records on two copies, and kill node 1. Append on node 0 until a checkpoint has put them into a segment.
2. Corrupt record 10 in the WAL of node 1 (record 90 with --control), and record 50 in the segment of node 0.
3. Start node 1, and wait until the group is paired. No operator's command runs.
"""

import os
import time

import wal_support
from file_fault_support import IS_CONTROL, Cluster
from support import report_result, wait_until

RECORD_COUNT, SEGMENT_OFFSET = 100, 50
WAL_OFFSET = 90 if IS_CONTROL else 10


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
    cluster.start_node(1)
    cluster.read_records()  # The read finds the corrupt block, unless the catch-up has found it.
    assert cluster.wait_until_paired(30), "the group is not paired after 30 s"
    wait_until(lambda: not cluster.get_status()["lost_records"], 10)
    records, error = cluster.read_records()
    lost_records = cluster.get_status()["lost_records"]
    cluster.stop_process("node-1")
    archive = cluster.run_command("dump", "--data-dir", cluster.directory / "node-1", "--group", 0, "--archived")
    cluster.print_log_lines("WAL|given up|repaired")
report_result(
    f"all {RECORD_COUNT} records, because each is intact on one disk",
    f"{min(len(records), RECORD_COUNT)} records, lost_records={lost_records}, "
    f"{len(archive.stdout.splitlines())} archived entries, error {error}",
    len(records) >= RECORD_COUNT and not lost_records,
)
