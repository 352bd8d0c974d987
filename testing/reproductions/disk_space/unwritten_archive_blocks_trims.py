"""On a full disk, an archive whose entries are only in the WAL blocks trims.

Steps (needs root, for a tmpfs):
1. Append 150 MB to group 1, and let a checkpoint follow. Append 40 MB to group 0 (10 MB with --control).
2. Another program fills the disk of node 1, and then stops.
3. Restart both nodes with --old-disk. Recover group 0 from node 0, and group 1 from node 1.
4. Trim group 1 completely, as docs/runbook.md#full-disk says.
"""

import contextlib
import sys
import time

from storage_support import MIB, StorageCluster
from support import log_pb2, report_result

APPEND_COUNT = 10 if "--control" in sys.argv else 40
RECORDS = [{"value": b"v" * 10_000}] * 100

with StorageCluster(settings=["storage.min_free_disk_mb=32"]) as cluster:
    cluster.mount_tmpfs(1, 600)
    cluster.start_cluster(2)
    for _ in range(150):
        cluster.append_records(1, RECORDS)
    cluster.trim_log(1, 1)  # The trim causes a checkpoint.
    cluster.wait_until_files_are_stable(3)
    cluster.append_records(0, [{"value": b"<marker>"}])
    for _ in range(APPEND_COUNT):
        cluster.append_records(0, RECORDS)
    time.sleep(2)
    for _ in range(4):  # The node first deletes its unused WAL files.
        with contextlib.suppress(OSError):
            cluster.fill_disk(1, 0)
        time.sleep(0.8)
    for node_id in (0, 1):
        cluster.stop_process(f"node-{node_id}")
    for node_id in (0, 1):
        cluster.start_node(node_id, "--old-disk")
    time.sleep(2)
    for group in (0, 1):
        flags = ["--group", group, "--keep-node", group, "--accept-data-loss"]
        cluster.run_command("cluster", "recover", *flags).check_returncode()
    time.sleep(2)
    reply = cluster.call_with_retries("Get", log_pb2.GetRequest(group=1, keys=[b"absent"]))
    flags = ["--group", 1, "--before", reply.end_offset, "--generation", reply.header.generation]
    cluster.run_command("trim", *flags).check_returncode()
    is_paired = cluster.wait_until_paired(25)
    print(cluster.run_command("cluster", "status").stdout)
    free_mib, segment_mib = cluster.get_free_bytes(1) // MIB, cluster.get_segment_mib(1)
    has_reserve = (cluster.get_data_directory(1) / "reserve").exists()
report_result(
    "the trim frees the disk of node 1, and both groups are paired",
    f"paired: {is_paired}, {segment_mib} MiB of segments, {free_mib} MiB free, reserve file: {has_reserve}",
    is_paired,
)
