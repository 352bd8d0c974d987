"""One corrupt block on a disk that another program has filled is never repaired, and no trim frees that disk.

Steps (needs root, for a tmpfs):
1. Append 80 MB without keys. Another program fills the disk of node 1, and then stops.
2. Corrupt one byte of a segment on node 1, unless --control is given. The scrub finds it. Node 0 is intact.
3. Trim the whole log, as docs/runbook.md#full-disk says.
"""

import contextlib
import os
import sys
import time

from storage_support import MIB, StorageCluster
from support import report_result, wait_until

SETTINGS = ["storage.min_free_disk_mb=32", "storage.scrub_interval=1s", "storage.scrub_mb_per_s=40"]
MARKER = b"<0005-000>"


def get_node():
    return cluster.get_status()["nodes"][1]


with StorageCluster(settings=SETTINGS) as cluster:
    cluster.mount_tmpfs(1, 400)
    cluster.start_cluster(1)
    for number in range(80):
        cluster.append_records(0, [{"value": b"<%04d-%03d>" % (number, index) + b"v" * 10_000} for index in range(100)])
    cluster.wait_until_files_are_stable(2)
    for _ in range(4):  # The node first deletes its unused WAL files.
        with contextlib.suppress(OSError):
            cluster.fill_disk(1, 0)
        time.sleep(0.8)
    if "--control" not in sys.argv:
        (path,) = [path for path in cluster.list_data_files(1) if MARKER in path.read_bytes()]
        with open(path, "r+b") as file:
            os.pwrite(file.fileno(), b"X", path.read_bytes().index(MARKER))
        assert wait_until(lambda: get_node()["damaged_replica_count"], 15), "the scrub finds no damage within 15 s"
    cluster.trim_to_end(0)
    wait_until(lambda: not get_node()["is_disk_full"], 35, 1)
    node, free_mib, segment_mib = get_node(), cluster.get_free_bytes(1) // MIB, cluster.get_segment_mib(1)
    has_reserve = (cluster.get_data_directory(1) / "reserve").exists()
report_result(
    "the trim ends the full disk of node 1",
    f"full: {node['is_disk_full']}, {node['damaged_replica_count']} damaged replicas, {segment_mib} MiB of segments, "
    f"{free_mib} MiB free, reserve file: {has_reserve}",
    not node["is_disk_full"],
)
