"""After one corrupt WAL record on a full follower, a trim of another group frees nothing, and all groups stay solo.

Steps (needs root, for a tmpfs):
1. Append 150 MB to group 1, and let a checkpoint follow. Append 20 MB to group 0, which stay in the WAL.
2. Another program fills the disk of node 1, and then stops.
3. Kill node 1, and corrupt the first record of group 0 in its WAL, unless --control is given. Start it.
4. Trim group 1 completely, as docs/runbook.md#full-disk says.
"""

import contextlib
import sys
import time

import wal_support
from storage_support import MIB, StorageCluster
from support import report_result

RECORDS = [{"value": b"v" * 10_000}] * 100

with StorageCluster(settings=["storage.min_free_disk_mb=32"]) as cluster:
    cluster.mount_tmpfs(1, 600)
    cluster.start_cluster(2)
    for _ in range(150):
        cluster.append_records(1, RECORDS)
    cluster.trim_log(1, 1)  # The trim causes a checkpoint.
    cluster.wait_until_files_are_stable(3)
    cluster.append_records(0, [{"value": b"<marker>"}])
    for _ in range(20):
        cluster.append_records(0, RECORDS)
    time.sleep(2)
    for _ in range(4):  # The node first deletes its unused WAL files.
        with contextlib.suppress(OSError):
            cluster.fill_disk(1, 0)
        time.sleep(0.8)
    cluster.stop_process("node-1")
    if "--control" not in sys.argv:
        path, position = wal_support.find_bytes(cluster.get_data_directory(1), b"<marker>")
        wal_support.overwrite_copies(path, position, b"=")
    cluster.start_node(1)
    time.sleep(3)
    cluster.trim_to_end(1)
    is_paired = cluster.wait_until_paired(30)
    print(cluster.run_command("cluster", "status").stdout)
    free_mib, segment_mib = cluster.get_free_bytes(1) // MIB, cluster.get_segment_mib(1)
    has_reserve = (cluster.get_data_directory(1) / "reserve").exists()
report_result(
    "the trim frees the disk of node 1, and both groups are paired",
    f"paired: {is_paired}, {segment_mib} MiB of segments, {free_mib} MiB free, reserve file: {has_reserve}",
    is_paired,
)
