"""A peer of an earlier generation does not answer from its detached entries, so a recovery loses intact records.

Steps:
1. Append 100 records on two copies, and kill both nodes.
2. Start node 0 with --old-disk, and force a recovery that keeps it. With --control, start it normally.
3. Append 100 records on node 0 alone, and kill it.
4. Corrupt record 50 in the WAL of node 0, and record 10 in the WAL of node 1.
5. Start both, and force a recovery that keeps node 0, which has the longer log.
"""

import time

import wal_support
from file_fault_support import IS_CONTROL, Cluster
from support import report_result

PAIRED_COUNT, RECORD_COUNT = 100, 200
RECOVER_ARGUMENTS = ["cluster", "recover", "--group", 0, "--keep-node", 0, "--accept-data-loss"]


def append_values(offsets):
    for offset in offsets:
        cluster.append_records([{"key": b"key-%d" % offset, "value": b"<value-%04d>" % offset}])


with Cluster() as cluster:
    cluster.start_cluster(1)
    append_values(range(PAIRED_COUNT))
    time.sleep(1.5)
    for node_id in (1, 0):
        cluster.stop_process(f"node-{node_id}")
    cluster.start_node(0, *["--old-disk"] * (not IS_CONTROL))
    if not IS_CONTROL:
        time.sleep(2)
        cluster.run_checked(*RECOVER_ARGUMENTS, "--stopped-node", 1)
    append_values(range(PAIRED_COUNT, RECORD_COUNT))
    time.sleep(1.5)
    cluster.stop_process("node-0")
    for node_id, offset in ((0, 50), (1, 10)):
        path, position = wal_support.find_bytes(cluster.directory / f"node-{node_id}", b"<value-%04d>" % offset)
        wal_support.overwrite_copies(path, position, b"=")
        cluster.start_node(node_id)
    time.sleep(8)
    print(cluster.run_checked(*RECOVER_ARGUMENTS))
    records, error = cluster.read_records()
report_result(
    f"{RECORD_COUNT} records, because each is intact on one disk",
    f"{len(records)} records, error {error}",
    len(records) == RECORD_COUNT,
)
