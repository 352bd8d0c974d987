# Smoke test: no Rust test has a full file system.
"""`backup prune` frees nothing once the backup's file system is full, so the backup cannot continue.

Steps. The backup's directory is a tmpfs of 8 MiB:
1. Back up appends and trims with periodic bases, so that a prune can delete the first files.
2. Fill the file system, as another program would. `backup run --once` fails.
3. Run `backup prune`, and `backup run --once` again.

Expected: both succeed. Duration: about 20 s. --control leaves one block of 4 KiB free.
"""

import os
import sys
import time

from namespace_support import enter_namespaces, run_tool
from storage_support import StorageCluster
from support import TWINLOG, report_result

enter_namespaces()
FREE_BYTES = 4096 if "--control" in sys.argv else 0


def append_random_value(cluster):
    return cluster.append_records(0, [{"key": b"document", "value": os.urandom(20_000)}])


with StorageCluster(settings=["storage.small_files=true"]) as cluster:
    mount_point = cluster.directory / "backup-disk"
    mount_point.mkdir()
    run_tool(f"mount -t tmpfs -o size=8m tmpfs {mount_point}")
    cluster.mount_points.append(mount_point)
    url = mount_point / "backup"
    cluster.start_cluster(group_count=1)
    command = [TWINLOG, "backup", "run", "--to", url, "--interval", "200ms", "--base-interval", "2s"]
    cluster.start_process("backup", command, {"TWINLOG_ENDPOINTS": ",".join(cluster.endpoints)})
    for _ in range(8):
        for _ in range(5):
            end_offset = append_random_value(cluster)
        time.sleep(1)
        cluster.run_command("trim", "--group", 0, "--before", end_offset)
    cluster.stop_process("backup")
    append_random_value(cluster)
    prune_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 1))
    cluster.run_command("backup", "run", "--once", "--to", url).check_returncode()

    statistics = os.statvfs(mount_point)
    (mount_point / "filler").write_bytes(bytes(statistics.f_bavail * statistics.f_frsize - FREE_BYTES))
    append_random_value(cluster)
    single_run = ("backup", "run", "--once", "--timeout", "2s", "--to", url)
    assert cluster.run_command(*single_run).returncode != 0, "the backup has succeeded on the full file system"
    prune = cluster.run_command("backup", "prune", "--from", url, "--before", prune_time)
    backup = cluster.run_command(*single_run)

report_result(
    "the prune and the next backup succeed",
    f"prune: {prune.stdout}{prune.stderr} backup: {backup.stdout[:40]}{backup.stderr}",
    prune.returncode == backup.returncode == 0,
)
