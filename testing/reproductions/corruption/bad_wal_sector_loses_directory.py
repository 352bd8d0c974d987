# Covered by: unreadable_wal_page_is_skipped_by_the_offline_reader_and_on_an_old_disk
"""One unreadable WAL sector loses all one-copy records of a node, although its peer has the records of that sector.

A preloaded library fails each pread that covers the sector with EIO. With --control, its page holds zeros instead.

Steps:
1. Append 100 records on two copies, kill node 1, and append 100 records on node 0 alone. Kill node 0.
2. Make the sector of record 50 unreadable, and start both nodes. Give node 0 --old-disk if its error says so.
3. Follow the runbook's "Lost survivor": keep node 0 if it runs. Otherwise keep node 1, and dump the disk of node 0.
"""

import subprocess
import sys
import time

import wal_support
from storage_support import StorageCluster
from support import TWINLOG, log_pb2, report_result, wait_until

PAIRED_COUNT, RECORD_COUNT, PAGE_BYTES = 100, 200, 4096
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

with StorageCluster() as cluster:
    cluster.start_cluster(1)
    for offset in range(RECORD_COUNT):
        if offset == PAIRED_COUNT:
            cluster.stop_process("node-1")
        cluster.append_records(0, [{"key": b"key-%d" % offset, "value": b"<value-%04d>" % offset + b"x" * 500}])
    time.sleep(1.5)
    cluster.stop_process("node-0")
    path, position = wal_support.find_bytes(cluster.get_data_directory(0), b"<value-0050>")
    if "--control" in sys.argv:
        wal_support.overwrite_copies(path, position - position % PAGE_BYTES, bytes(PAGE_BYTES))
    else:
        cluster.library_path = cluster.directory / "bad_sector.so"
        last_position = wal_support.list_copy_positions(path, position)[-1]
        definitions = [f"-DINODE={path.stat().st_ino}", f"-DPOSITION={position}", f"-DLAST_POSITION={last_position}"]
        command = ["cc", "-shared", "-fPIC", *definitions, "-o", cluster.library_path, "-xc", "-"]
        subprocess.run(command, input=LIBRARY_SOURCE, text=True, check=True)
    cluster.start_node(1)
    for _ in range(3):
        if not cluster.is_running(0):
            cluster.start_node(0, *["--old-disk"] * ("once with --old-disk" in cluster.read_log(0)))
        wait_until(lambda: not cluster.is_running(0) or "restored entries" in cluster.read_log(0), 15)
    time.sleep(2)
    flags = ["--keep-node", 0] if cluster.is_running(0) else ["--keep-node", 1, "--stopped-node", 0]
    recovery = cluster.run_command("cluster", "recover", "--group", 0, *flags, "--accept-data-loss")
    assert recovery.returncode == 0, f"recover has failed: {recovery.stderr}"
    end_offset = cluster.call_with_retries("Get", log_pb2.GetRequest(group=0, keys=[b"absent"])).end_offset
    print(cluster.read_log(0).splitlines()[-1])
    cluster.stop_process("node-0")
    dump = subprocess.run(
        [TWINLOG, "dump", "--data-dir", cluster.get_data_directory(0), "--group", "0"],
        env={"LD_PRELOAD": str(cluster.library_path)},
        capture_output=True,
        text=True,
    )
    print(dump.stderr)
is_last_record_dumped = f"offsets={RECORD_COUNT - 1}.." in dump.stdout
report_result(
    f"the recovery keeps {RECORD_COUNT} records, or dump prints those at risk",
    f"end_offset={end_offset}, and dump prints {dump.stdout.count('kind=append')} appends",
    end_offset == RECORD_COUNT or is_last_record_dumped,
)
