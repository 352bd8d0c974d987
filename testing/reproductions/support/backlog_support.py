"""Gives group 0 on node 0 a backlog that no new holder can get.

By default a backfill is limited to 1 KiB/s. With --compacted, the leader has compacted the entries instead, which takes
a full disk. That needs root or user namespaces.
"""

import os
import subprocess
import sys
import time

from rollback_support import enter_mount_namespace

from support import append_with_retries, create_stub, log_pb2, wait_until

IS_COMPACTED = "--compacted" in sys.argv
SETTING = "storage.checkpoint_mb=1" if IS_COMPACTED else "shard.catch_up_bytes_per_second=1024"
NODE_FLAGS = ["--set", SETTING]
VALUE_BYTES, VALUE_COUNT = 10**6, 3
# Less than the default min_free_disk_mb.
FULL_DISK_FREE_BYTES = 200 << 20

if IS_COMPACTED:
    enter_mount_namespace()


def mount_leader_disk(cluster):
    """Call it before the start of the cluster."""
    if IS_COMPACTED:
        (cluster.directory / "node-0").mkdir(exist_ok=True)
        subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", cluster.directory / "node-0"])


def unmount_leader_disk(cluster):
    """Call it directly before node 0 loses its disk."""
    if IS_COMPACTED:
        subprocess.check_call(["umount", "--lazy", cluster.directory / "node-0"])


def append_backlog(cluster):
    for _ in range(VALUE_COUNT):
        records = [{"value": os.urandom(VALUE_BYTES)}]
        request = log_pb2.AppendRequest(group=0, idempotency_key=os.urandom(16), records=records)
        last_offset = append_with_retries([create_stub(cluster.endpoints[0])], request).first_offset
    if not IS_COMPACTED:
        return

    def get_segment_bytes():
        return cluster.get_metrics(0)["storage_segment_bytes"]

    assert wait_until(lambda: get_segment_bytes() > 2 * VALUE_BYTES, 10), "the backlog is in no segment after 10 s"
    assert cluster.run_command("trim", "--group", 0, "--before", last_offset).returncode == 0, "the trim has failed"
    filler_path = cluster.directory / "node-0" / "other-program" / "filler"
    filler_path.parent.mkdir()
    statistics = os.statvfs(filler_path.parent)
    with open(filler_path, "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, statistics.f_bavail * statistics.f_frsize - FULL_DISK_FREE_BYTES)
    assert wait_until(lambda: get_segment_bytes() < 2 * VALUE_BYTES, 30), "the backlog is not compacted after 30 s"
    filler_path.unlink()
    time.sleep(2)
