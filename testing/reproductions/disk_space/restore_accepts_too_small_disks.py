# Covered by: estimate_covers_the_key_index_and_the_wal_of_small_records
"""The disk check of a restore accepts disks that cannot hold the records, so the restore stops with DISK_FULL.

1. Open 4,000,000 accounts with one balance change each, and back up.
2. Create a cluster whose nodes each have a file system of 560 MiB, and restore without --skip-disk-check.

Expected: the restore succeeds, or the check rejects the disks before anything is loaded. --control uses 2 GiB.
It needs root, and mounts in a private mount namespace.
"""

import os
import sys

if "TWINLOG_MOUNT_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "TWINLOG_MOUNT_NAMESPACE": "1"})

from concurrent.futures import ThreadPoolExecutor  # noqa: E402

from backup_support import BackupCluster  # noqa: E402
from storage_support import StorageCluster  # noqa: E402
from support import create_channel, log_pb2, report_result  # noqa: E402

ACCOUNT_COUNT, BATCH_SIZE = 4_000_000, 1000
DISK_MIB = 2048 if "--control" in sys.argv else 560


def open_accounts(address):
    append_bytes = create_channel(address).unary_unary("/twinlog.v1.Log/Append")
    record = log_pb2.NewRecord(key=b"K" * 10, add=log_pb2.BalanceChange(delta=100))
    template = (
        log_pb2.AppendRequest(records=[record]).SerializeToString().replace(b"%", b"%%").replace(b"K" * 10, b"%010d")
    )
    header = log_pb2.AppendRequest(group=0).SerializeToString()

    def append_batch(first):
        append_bytes(header + (template * BATCH_SIZE) % tuple(range(first, first + BATCH_SIZE)), timeout=30)

    with ThreadPoolExecutor(2) as executor:
        list(executor.map(append_batch, range(0, ACCOUNT_COUNT, BATCH_SIZE)))


with BackupCluster() as source, StorageCluster() as target:
    url = source.directory / "backup"
    open_accounts(source.endpoints[0])
    source.run_backup_once(url)
    print("the original's data files have", sum(path.stat().st_size for path in source.list_data_files(0)) >> 20, "MiB")
    for node_id in range(2):
        target.mount_tmpfs(node_id, DISK_MIB)
    target.start_cluster(1, ["--for-restore"])
    result = target.run_command("backup", "restore", "--from", url, "--timeout", "20s")
    print(result.stdout, result.stderr)
    is_rejected = "too little disk space" in result.stderr
    assert result.returncode == 0 or is_rejected or "DISK_FULL" in result.stderr, f"the restore failed: {result.stderr}"
    report_result(
        "success, or a rejection by the check",
        f"exit status {result.returncode}: {result.stderr[-250:]}",
        result.returncode == 0 or is_rejected,
    )
