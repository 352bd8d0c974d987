# Covered by: unknown_idempotency_keys_of_a_lost_range_expire_without_a_later_key
"""After the loss of the newest data file of an only copy, the group refuses every idempotency key for good.

Usage: lost_idempotency_keys_never_expire.py [--control]. In the control, two segments with idempotency keys follow the lost one.

Steps, with an idempotency window of 3 s:
1. Put 260,000 keys in appends with idempotency keys, and cause a checkpoint.
2. Give node 1 an empty disk, and delete that segment's file on node 0. Wait until the group is paired with a lost range.
3. For 60 s: put a balance without an idempotency key, trim the log to its end, and send a payment with a new idempotency key.

Expected: a payment succeeds once the lost entries are trimmed and older than the window.
Duration: about 90 s.
"""

import shutil
import sys
import time

from storage_support import StorageCluster
from support import create_payment, get_error_name, grpc, log_pb2, report_result, wait_until

with StorageCluster() as cluster:
    cluster.start_cluster(group_count=1)
    cluster.run_command(
        "cluster", "retention", "--idempotency-window", "3s", "--yes", *cluster.store_flags
    ).check_returncode()
    cluster.append_records(0, [{"value": b"v"}] * 3)
    cluster.load_keys(0, range(260_000), value=b"100")
    cluster.trim_log(0, 1)  # A trim starts a checkpoint.
    cluster.wait_until_files_are_stable()
    for before_offset in (2, 3) if "--control" in sys.argv else ():
        cluster.append_records(0, [{"value": b"v"}])
        cluster.trim_log(0, before_offset)
        cluster.wait_until_files_are_stable()

    cluster.stop_process("node-1")
    shutil.rmtree(cluster.get_data_directory(1))
    cluster.find_segment(0, 259_999).unlink()
    time.sleep(3)
    cluster.start_node(1)
    assert cluster.wait_until_paired(60), "the group is not paired 60 s after the loss"
    error_messages = []

    def try_payment():
        request = log_pb2.AppendRequest(group=0, records=[{"key": b"alice", "value": b"100"}])
        cluster.trim_log(0, cluster.call_with_retries("Append", request).first_offset + 1)
        try:
            return cluster.call_with_retries("Append", create_payment(0))
        except grpc.RpcError as error:
            if get_error_name(error) != "DATA_DAMAGED":
                raise
            error_messages.append(error.details())

    reply = wait_until(try_payment, 60, interval_s=3)

report_result(
    "a payment with a new idempotency key succeeds within 60 s of the trim, with a window of 3 s",
    f"it succeeds after {len(error_messages)} refusals"
    if reply
    else f"{len(error_messages)} refusals: {error_messages[-1]}",
    bool(reply),
)
