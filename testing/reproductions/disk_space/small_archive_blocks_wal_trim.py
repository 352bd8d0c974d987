"""On a full disk, a small unwritten archive blocks the checkpoint that would free the trimmed records in the WAL.

Steps (needs root, for a tmpfs):
1. Append 42 MB to group 1 and 3 MB to group 0 (one small record with --control). No checkpoint follows.
2. Another program fills the disk of node 1, and then stops.
3. Restart both nodes with --old-disk. Recover group 0 from node 0, and group 1 from node 1.
4. Trim group 1 completely, as docs/runbook.md#full-disk says.
"""

import contextlib
import sys
import time

from storage_support import MIB, StorageCluster
from support import log_pb2, report_result

RECORDS = [{"value": b"v" * 10_000}] * 100

with StorageCluster(settings=["storage.min_free_disk_mb=8"]) as cluster:
    cluster.mount_tmpfs(1, 600)
    cluster.start_cluster(2)
    for _ in range(42):
        cluster.append_records(1, RECORDS)
    cluster.append_records(0, [{"value": b"<marker>"}])
    for _ in range(0 if "--control" in sys.argv else 3):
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
    is_paired = cluster.wait_until_paired(45)
    free_mib = cluster.get_free_bytes(1) // MIB
    wal_mib = sum(path.stat().st_size for path in cluster.get_data_directory(1).glob("*.wal")) // MIB
report_result(
    "the trim frees the disk of node 1, and both groups are paired",
    f"paired: {is_paired}, {wal_mib} MiB of WAL, {free_mib} MiB free",
    is_paired,
)
