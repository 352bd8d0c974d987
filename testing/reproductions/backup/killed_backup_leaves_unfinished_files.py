# Covered by: unfinished_file_is_deleted_unless_it_is_being_written
"""Each kill of a backup to a directory can leave a hidden file of up to one data file's size, which nothing deletes.

Steps:
1. Append 30 MB to 1 group.
2. Three times, start `backup run`, and kill it while it writes its file. --control omits this step.
3. Run `backup run --once`, `backup verify` and `backup prune`. Before that, make the hidden files one day old.

Expected: the directory has no file named .unfinished-*.
Duration: about 10 s.
"""

import os
import subprocess
import time

from backup_support import run_backup_command
from support import (
    IS_CONTROL,
    TWINLOG,
    LocalCluster,
    append_with_retries,
    create_stub,
    log_pb2,
    report_result,
    wait_until,
)


def list_unfinished_files(min_bytes=0):
    try:
        return [path for path in url.rglob(".unfinished-*") if path.stat().st_size >= min_bytes]
    except FileNotFoundError:
        return []


with LocalCluster() as cluster:
    url, stubs = cluster.directory / "backup", [create_stub(address) for address in cluster.endpoints]
    for _ in range(60):
        records = [log_pb2.NewRecord(value=os.urandom(50_000)) for _ in range(10)]
        append_with_retries(stubs, log_pb2.AppendRequest(group=0, records=records))
    for kill_count in range(0 if IS_CONTROL else 3):
        process = subprocess.Popen([TWINLOG, "backup", "run", "--to", url, "--dir", cluster.directory])
        wait_until(lambda: len(list_unfinished_files(10 << 20)) > kill_count, 10, 0.005)
        process.kill()
        process.wait()
    for path in list_unfinished_files():
        os.utime(path, (time.time() - 86_400,) * 2)
    cluster.run_command("backup", "run", "--once", "--to", url)
    print(
        run_backup_command({}, "verify", "--from", url).stdout,
        run_backup_command({}, "prune", "--from", url, "--before", "1h"),
    )
    sizes = [path.stat().st_size for path in list_unfinished_files()]

report_result("no unfinished file", f"{len(sizes)} unfinished files with {sum(sizes)} bytes", not sizes)
