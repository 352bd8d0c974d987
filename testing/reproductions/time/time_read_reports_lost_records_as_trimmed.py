# Covered by: time_in_a_lost_range_that_includes_the_start_offset_is_lost_and_not_trimmed
"""A read from a time inside a lost range fails as trimmed, although the records from that time are lost and not trimmed.

Steps, with default settings:
1. Append 3 records. Wait for a second, put 260,000 keys, and take the timestamp T of the record at offset 100,003.
2. Trim the log to offset 1, which also starts a checkpoint. With --control, omit the trim and start the checkpoint with 70 MiB.
3. Give node 1 an empty disk, and delete the segment of the keys on node 0. Wait until the group is paired with a lost range.
4. Call Read with from_offset = 100,003, and with from_time = T.

Expected: both calls fail with DATA_DAMAGED, which names the lost offsets (S28, A25).
Duration: about 30 s.
"""

import shutil
import sys
import time

from storage_support import MIB, StorageCluster
from support import get_error_name, grpc, log_pb2, report_result

LOST_OFFSET = 100_003


def get_read_error(**fields):
    """Returns the name and the message of the error of a Read with fields."""
    try:
        reply = cluster.call_with_retries("Read", log_pb2.ReadRequest(group=0, max_records=1, **fields))
        return "no error", f"offsets {[record.offset for record in reply.records]}"
    except grpc.RpcError as error:
        return get_error_name(error), error.details()


with StorageCluster() as cluster:
    cluster.start_cluster(group_count=1)
    cluster.append_records(0, [{"value": b"v"}] * 3)
    time.sleep(1)
    cluster.load_keys(0, range(260_000), value=b"100")
    request = log_pb2.ReadRequest(group=0, from_offset=LOST_OFFSET, max_records=1)
    from_time_ms = cluster.call_with_retries("Read", request).records[0].timestamp
    if "--control" in sys.argv:
        for _ in range(70):
            cluster.append_records(0, [{"value": bytes(MIB)}])
    else:
        cluster.trim_log(0, 1)
    cluster.wait_until_files_are_stable()
    assert get_read_error(from_time=from_time_ms)[0] == "no error", "a Read with from_time fails before the loss"

    cluster.stop_process("node-1")
    shutil.rmtree(cluster.get_data_directory(1))
    cluster.find_segment(0, 100_000).unlink()
    time.sleep(3)
    cluster.start_node(1)
    assert cluster.wait_until_paired(60), "the group is not paired 60 s after the loss"
    offset_error = get_read_error(from_offset=LOST_OFFSET)
    assert offset_error[0] == "DATA_DAMAGED", f"a Read with from_offset {LOST_OFFSET} gets {offset_error}"
    time_error = get_read_error(from_time=from_time_ms)

report_result(
    "DATA_DAMAGED for a Read with a from_time inside the lost range",
    f"from_offset gets {offset_error}, and from_time gets {time_error}",
    time_error[0] == "DATA_DAMAGED",
)
