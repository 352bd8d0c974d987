# Covered by: lost_write_of_one_copy_costs_no_entry_where_a_torn_frame_was
"""After a torn write, one outdated copy of a WAL sector destroys an acknowledged record, although the other copy is current.

Steps, on 2 nodes with one group and default settings:
1. Kill node 1, so that node 0 commits alone.
2. Cut the power of node 0 in the flush of an append of 30 KB, whose last page does not reach the disk. --control omits that
   append. Start node 0.
3. Append 30 KB. The disk loses the write of one sector of the first copy, and the second copy is complete.
4. Restart both nodes, and read that record. --reboot also deletes the restart marker of node 0.

Expected: recovery uses the current copy (docs/internals/storage.md#disk-faults). Duration: about 30 s.
"""

import os
import sys
import time

import wal_support
from storage_support import StorageCluster
from support import IS_CONTROL, describe_error, grpc, log_pb2, report_result
from wal_support import PAGE_BYTES, SECTOR_BYTES

VALUE_BYTES = 30_000


def restore_range(path, old_contents, position, length):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), old_contents[position : position + length], position)


def read_wal_files():
    return {path: path.read_bytes() for path in cluster.get_data_directory(0).glob("*.wal")}


def find_page_pair(value, value_position):
    """Returns the WAL file and the position of the two pages that have the byte value_position of value."""
    path, position = wal_support.find_bytes(cluster.get_data_directory(0), value[value_position:][:16])
    return path, position - position % (2 * PAGE_BYTES)


def read_value(offset):
    try:
        records = cluster.call_with_retries("Read", log_pb2.ReadRequest(group=0, from_offset=offset), 15).records
        return records[0].value if records else "no record"
    except grpc.RpcError as error:
        return describe_error(error)


with StorageCluster(2) as cluster:
    cluster.start_cluster(1)
    cluster.stop_process("node-1")
    cluster.stubs = cluster.stubs[:1]
    cluster.append_records(0, [{"value": b"first"}])
    time.sleep(2)

    if not IS_CONTROL:
        torn_value, old_files = os.urandom(VALUE_BYTES), read_wal_files()
        for _ in range(20):
            # The flush of a periodic write can come first, and then hides that of the append.
            cluster.set_flush_stall("node-0", True)
            request = log_pb2.AppendRequest(group=0, records=[{"value": torn_value}])
            future = cluster.stubs[0].Append.future(request, timeout=5)
            time.sleep(0.3)
            if any(torn_value[:16] in wal_support.read_stream(path)[0] for path in old_files):
                break
            cluster.set_flush_stall("node-0", False)
            future.result()
            torn_value, old_files = os.urandom(VALUE_BYTES), read_wal_files()
    cluster.stop_process("node-0", delete_marker=True)
    cluster.set_flush_stall("node-0", False)
    if not IS_CONTROL:
        path, position = find_page_pair(torn_value, VALUE_BYTES - 16)
        restore_range(path, old_files[path], position, 2 * PAGE_BYTES)
    cluster.start_node(0)
    assert read_value(0) == b"first", "node 0 does not serve the group after the power loss"

    value, old_files = os.urandom(VALUE_BYTES), read_wal_files()
    offset = cluster.append_records(0, [{"value": value}]) - 1
    time.sleep(2)
    cluster.stop_process("node-0", delete_marker="--reboot" in sys.argv)
    path, position = find_page_pair(value, VALUE_BYTES // 2)
    restore_range(path, old_files[path], position, SECTOR_BYTES)
    cluster.start_node(0)
    cluster.start_node(1)
    result = read_value(offset)
    cluster.print_log_lines("corruption|only one intact")
    print(cluster.run_command("cluster", "status").stdout, end="")

report_result(f"the record at offset {offset}", "that record" if result == value else result, result == value)
