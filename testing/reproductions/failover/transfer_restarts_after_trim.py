# Covered by: interrupted_state_sync_resumes_after_a_trim_unless_a_later_tombstone_is_dropped
"""A transfer starts again at its first byte if its receiver is down for over 30 s and the group is trimmed meanwhile.

Most of the group is live keys below the trim point, as in an old group with retention. A low transfer rate
stands in for a large group. --control leaves out the trim.
"""

import os
import shutil
import sys
import time
from support import ProcessCluster, append_with_retries, create_payment, create_stub, log_pb2, report_result, wait_until

RECORD_COUNT, RECORD_BYTES, FIRST_TRIM_OFFSET, DOWNTIME_S = 300, 1_000_000, 270, 45


def get_received_mb():
    try:
        return cluster.get_metrics(1)["storage_transfer_received_bytes_total"] / 1e6
    except (OSError, KeyError):
        return 0


with ProcessCluster(2, ["--set", "storage.transfer_mb_per_s=12"]) as cluster:
    cluster.start_cluster(1)
    stubs = [create_stub(cluster.endpoints[0])]
    for index in range(RECORD_COUNT):
        record = log_pb2.NewRecord(key=b"record-%d" % index, value=os.urandom(RECORD_BYTES))
        append_with_retries(stubs, log_pb2.AppendRequest(group=0, idempotency_key=record.key, records=[record]))
    stubs[0].Trim(log_pb2.TrimRequest(group=0, before_offset=FIRST_TRIM_OFFSET), timeout=10)
    time.sleep(25)
    cluster.stop_process("node-1", delete_marker=True)
    append_with_retries(stubs, create_payment(0))
    shutil.rmtree(cluster.directory / "node-1")
    cluster.start_node(1)
    assert wait_until(lambda: get_received_mb() >= 240, 60), "the empty node has not received 240 MB after 60 s"

    cluster.stop_process("node-1", delete_marker=True)
    if "--control" not in sys.argv:
        stubs[0].Trim(log_pb2.TrimRequest(group=0, before_offset=RECORD_COUNT), timeout=10)
    time.sleep(DOWNTIME_S)
    cluster.start_node(1)
    assert cluster.wait_until_paired(80), "the group is not paired 80 s after the reboot"
    received_mb = get_received_mb()
    report_result(
        "with 240 of 300 MB received before the reboot, under 150 MB follow it",
        f"{received_mb:.0f} MB follow it",
        received_mb < 150,
    )
