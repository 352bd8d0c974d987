# Covered by: damaged_page_of_a_small_run_costs_only_the_keys_of_that_run
"""One corrupt page of a small key run, beside one corrupt block, makes every older key of the group count as lost.

docs/reference/corruption.md promises about 200 keys for each damaged page. With --control the corrupt page is in the large key run.
"""

import os
import shutil
import time

from single_group_support import IS_CONTROL, SingleGroupCluster
from support import append_with_retries, create_stub, describe_error, grpc, log_pb2, report_result, wait_until

KEY_COUNT, RECENT_KEY_COUNT, MARKER = 20_000, 20, b"RECENT-VALUE"
MAX_LOST_KEY_COUNT = 1000  # Five times the documented number.


def write_checkpoint(keys, value, trim_offset):
    """Appends keys and causes a checkpoint with a trim. Returns the new segment file and the new key run file of node 0."""

    def list_files():
        return set(cluster.get_data_directory(0).glob("*.data"))

    old_files = list_files()
    for start in range(0, len(keys), 500):
        records = [log_pb2.NewRecord(key=key, value=value) for key in keys[start : start + 500]]
        append_with_retries([stub], log_pb2.AppendRequest(group=0, idempotency_key=os.urandom(16), records=records))
    stub.Trim(log_pb2.TrimRequest(group=0, before_offset=trim_offset), timeout=10)
    assert wait_until(lambda: list_files() - old_files, 30), "node 0 has written no checkpoint after 30 s"
    time.sleep(5)
    new_files = list_files() - old_files
    return next(path for path in new_files if keys[-1] in path.read_bytes()), next(
        path for path in new_files if b"key-" not in path.read_bytes()
    )


def flip_bit(path, position):
    with open(path, "r+b") as file:
        byte = os.pread(file.fileno(), 1, position)[0]
        os.pwrite(file.fileno(), bytes([byte ^ 1]), position)


def scan_keys():
    """Returns the keys of a scan with allow_lost_keys, or None if a page fails."""
    request, keys = log_pb2.ScanRequest(group=0, allow_lost_keys=True), set()
    try:
        while True:
            reply = stub.Scan(request, timeout=10)
            keys.update(record.key for record in reply.records)
            if not reply.HasField("next_cursor"):
                return keys
            request.cursor.CopyFrom(reply.next_cursor)
    except grpc.RpcError:
        return None


with SingleGroupCluster(2) as cluster:
    cluster.start_cluster(group_count=1)
    stub, old_keys = create_stub(cluster.endpoints[0]), [b"key-%05d" % number for number in range(KEY_COUNT)]
    for _ in range(2):
        cluster.put_value([0], b"key-trimmed", b"")
    _, large_run_path = write_checkpoint(old_keys, b"x" * 300, trim_offset=1)
    segment_path, small_run_path = write_checkpoint(
        [b"key-recent-%d" % number for number in range(RECENT_KEY_COUNT)], MARKER + b"x" * 300, trim_offset=2
    )
    cluster.stop_process("node-1")
    cluster.put_value([0], b"key-fence", b"")  # Node 0 can now lead without node 1.
    cluster.stop_process("node-0")

    shutil.rmtree(cluster.get_data_directory(1))
    flip_bit(segment_path, segment_path.read_bytes().index(MARKER))
    flip_bit(large_run_path if IS_CONTROL else small_run_path, 100)
    cluster.start_node(0)
    cluster.start_node(1)
    assert cluster.wait_until_paired(90), "the group is not paired after 90 s"
    scanned_keys = wait_until(scan_keys, 30)
    assert scanned_keys, "no scan has completed after 30 s"
    lost_keys = sorted(set(old_keys) - scanned_keys)
    got = f"{len(lost_keys)} of {KEY_COUNT} keys with intact records are omitted, lost records {cluster.get_status()['lost_records']}"
    if lost_keys and isinstance(reply := cluster.get_key(0, lost_keys[0]), grpc.RpcError):
        got += f", Get of {lost_keys[0].decode()}: {describe_error(reply)}"
report_result(
    f"one damaged index page costs about 200 keys, and at most {MAX_LOST_KEY_COUNT}",
    got,
    len(lost_keys) <= MAX_LOST_KEY_COUNT,
)
