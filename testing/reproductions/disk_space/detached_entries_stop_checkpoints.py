"""Detached entries of a group that waits for a recovery stop all checkpoints, so a healthy group fills the disk.

Steps (needs root, for a tmpfs):
1. Kill node 1, append 50 MB to group 0 on node 0 alone, and kill node 0.
2. Corrupt the first of these records in the WAL, unless --control is given. Start both nodes.
3. Set a retention of 10 MB, and append 400 MB to group 1, at 20 MB/s. The disk of node 0 has 460 MiB.
"""

import sys
import time

import wal_support
from storage_support import MIB, StorageCluster
from support import report_result

RECORDS = [{"value": b"v" * 10_000}] * 100

with StorageCluster(settings=["storage.min_free_disk_mb=32", "shard.maintenance_interval=1s"]) as cluster:
    cluster.mount_tmpfs(0, 460)
    cluster.start_cluster(2)
    cluster.stop_process("node-1")
    cluster.append_records(0, [{"value": b"<marker>"}])
    for _ in range(50):
        cluster.append_records(0, RECORDS)
    time.sleep(1.5)
    cluster.stop_process("node-0")
    if "--control" not in sys.argv:
        path, position = wal_support.find_bytes(cluster.get_data_directory(0), b"<marker>")
        wal_support.overwrite_copies(path, position, b"=")
    for node_id in (0, 1):
        cluster.start_node(node_id, "--set", "storage.checkpoint_mb=8")
    flags = ["--yes", "--retention-size", "10MB", *cluster.store_flags]
    time.sleep(2)
    print(cluster.run_command("cluster", "retention", *flags).stderr)
    for _ in range(400):
        cluster.append_records(1, RECORDS)
        time.sleep(0.05)
    time.sleep(10)
    print(cluster.run_command("cluster", "status").stdout)
    is_full = cluster.get_status()["nodes"][0]["is_disk_full"]
    wal_mib = sum(path.stat().st_size for path in cluster.get_data_directory(0).glob("*.wal")) // MIB
report_result("retention keeps the disk of node 0 free", f"full: {is_full}, {wal_mib} MiB of WAL files", not is_full)
