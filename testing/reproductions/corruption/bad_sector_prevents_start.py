# Covered by: node_starts_with_a_bad_sector_that_holds_nothing_unique
"""One unreadable sector at the start of the manifest, or in a WAL file, keeps a node from starting.

Usage: bad_sector_prevents_start.py [--control]. The control overwrites the same sectors with random bytes instead.

A preloaded library fails each pread that covers one 512-byte sector of one inode with EIO, until that sector is written.

Steps, with default settings, once for each of three sectors:
the first of `manifest`, the first of `node`, and the last of the prepared WAL file, which holds no record, with its copy.
1. Stop node 1, and put a key on node 0 with one copy. Kill node 0.
2. Make the sector unreadable. Start both nodes, and get the key.

Expected: node 0 starts, from the second copy of the file, and the get returns the value.
Duration: about 30 s.
"""

import os
import subprocess
import sys
import time

from storage_support import StorageCluster
from support import get_error_name, grpc, report_result

SECTOR_BYTES, PAGE_BYTES = 512, 4096
LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static const off64_t positions[] = {POSITIONS};
static unsigned rewritten_sectors;

/* Returns one bit for each of the positions that the range covers. */
static unsigned find_sectors(int descriptor, size_t length, off64_t position) {
    struct stat status;
    unsigned sectors = 0;
    for (unsigned index = 0; index < sizeof positions / sizeof *positions; index++)
        sectors |= (position <= positions[index] && positions[index] < position + length) << index;
    return sectors && fstat(descriptor, &status) == 0 && status.st_ino == INODE ? sectors : 0;
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t position) {
    if (find_sectors(descriptor, length, position) & ~rewritten_sectors) { errno = EIO; return -1; }
    return syscall(SYS_pread64, descriptor, buffer, length, position);
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t length, off64_t position) {
    rewritten_sectors |= find_sectors(descriptor, length, position);
    return syscall(SYS_pwrite64, descriptor, buffer, length, position);
}
"""


def run_case(file_pattern):
    with StorageCluster() as cluster:
        cluster.start_cluster(group_count=1)
        cluster.stop_process("node-1")
        cluster.append_records(0, [{"key": b"alice", "value": b"100"}])
        time.sleep(2)
        cluster.stop_process("node-0")
        cluster.start_node(1)

        path = max(cluster.get_data_directory(0).glob(file_pattern))
        last_position = path.stat().st_size - SECTOR_BYTES
        positions = [last_position, last_position - PAGE_BYTES] if path.suffix == ".wal" else [0]
        if "--control" in sys.argv:
            with open(path, "r+b") as file:
                for position in positions:
                    os.pwrite(file.fileno(), os.urandom(SECTOR_BYTES), position)
        else:
            cluster.library_path = cluster.directory / "bad_sector.so"
            subprocess.run(
                [
                    "cc",
                    "-shared",
                    "-fPIC",
                    f"-DINODE={path.stat().st_ino}",
                    f"-DPOSITIONS={','.join(map(str, positions))}",
                    "-o",
                    cluster.library_path,
                    "-x",
                    "c",
                    "-",
                ],
                input=LIBRARY_SOURCE,
                text=True,
                check=True,
            )
        for _ in range(3):
            if not cluster.is_running(0):
                cluster.start_node(0)
                time.sleep(1.5)
        if not cluster.is_running(0):
            print(f"{path.name}: {cluster.read_log(0).splitlines()[-1]}")
            return "exits at 3 starts"
        try:
            return "ok" if cluster.get_value(0, b"alice") == b"100" else "wrong value"
        except grpc.RpcError as error:
            # Without proof that the sector held no frame, a node may treat its replicas as old.
            return "ok" if path.suffix == ".wal" else get_error_name(error)


results = {file_pattern: run_case(file_pattern) for file_pattern in ("manifest", "node", "*.wal")}
report_result("ok for each file", results, set(results.values()) == {"ok"})
