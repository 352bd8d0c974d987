"""On a full disk, an unreadable WAL sector fails the start again after `--old-disk` and a forced recovery.

A preloaded library fails each pread that covers the sector with EIO.

Steps (needs root, for a tmpfs):
1. Append 100 records on two copies, kill node 1, and append 100 records on node 0 alone. Kill node 0.
2. Make the sector of record 50 unreadable. Another program fills the disk, unless --control is given.
3. Start node 1, and node 0 with --old-disk. Force a recovery that keeps node 0.
4. Ten seconds later, restart node 0 without the flag.
"""

import subprocess
import sys
import time

import wal_support
from storage_support import StorageCluster
from support import report_result, wait_until

LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t position) {
    struct stat status;
    if (position <= LAST_POSITION && POSITION < position + length && fstat(descriptor, &status) == 0 && status.st_ino == INODE) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, descriptor, buffer, length, position);
}
"""

with StorageCluster(settings=["storage.min_free_disk_mb=32"]) as cluster:
    cluster.mount_tmpfs(0, 200)
    cluster.start_cluster(1)
    for offset in range(200):
        if offset == 100:
            cluster.stop_process("node-1")
        cluster.append_records(0, [{"key": b"key-%d" % offset, "value": b"<value-%04d>" % offset + b"x" * 500}])
    time.sleep(1.5)
    cluster.stop_process("node-0")
    path, position = wal_support.find_bytes(cluster.get_data_directory(0), b"<value-0050>")
    if "--control" not in sys.argv:
        cluster.fill_disk(0, 0)
    cluster.library_path = cluster.directory / "bad_sector.so"
    last_position = wal_support.list_copy_positions(path, position)[-1]
    definitions = [f"-DINODE={path.stat().st_ino}", f"-DPOSITION={position}", f"-DLAST_POSITION={last_position}"]
    command = ["cc", "-shared", "-fPIC", *definitions, "-o", cluster.library_path, "-xc", "-"]
    subprocess.run(command, input=LIBRARY_SOURCE, text=True, check=True)
    cluster.start_node(1)
    cluster.start_node(0, "--old-disk")
    assert wait_until(lambda: "restored entries" in cluster.read_log(0), 15), "node 0 restores nothing within 15 s"
    time.sleep(2)
    cluster.run_command("cluster", "recover", "--group", 0, "--keep-node", 0, "--accept-data-loss").check_returncode()
    time.sleep(10)
    cluster.processes["node-0"].terminate()
    cluster.processes["node-0"].wait(20)
    cluster.start_node(0)
    has_exited = wait_until(lambda: not cluster.is_running(0), 3)
    last_line = cluster.read_log(0).splitlines()[-1]
report_result(
    "node 0 starts, because it needs the flag only once", last_line if has_exited else "it runs", not has_exited
)
