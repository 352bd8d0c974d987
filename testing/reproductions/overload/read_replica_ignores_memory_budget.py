# Covered by: read_of_a_replica_waits_for_buffer_space
"""Admin.ReadReplica passes none of the limits on reads, so each concurrent call takes about 5 MiB beyond the budget.

Steps, on 2 nodes with 8 groups and memory_budget_mb = 128:
1. Append 17,000 records of 100 bytes to each group.
2. For 5 s, 64 threads read pages of up to 16,384 records from node 0 with Admin.ReadReplica. --control uses Log.Read.

Expected: the peak resident memory of node 0 is at most 150% of the budget. Duration: about 15 s.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from rollback_support import IS_CONTROL
from storage_support import DiskCluster
from support import create_channel, grpc, log_pb2, report_result

BUDGET_MIB, GROUP_COUNT, THREAD_COUNT = 128, 8, 64
METHOD_PATH = "/twinlog.v1.Log/Read" if IS_CONTROL else "/twinlog.v1.Admin/ReadReplica"


def read_pages(channel, group):
    """Returns the number of successful calls."""
    request = log_pb2.ReadRequest(group=group, max_records=16_384, max_bytes=3 << 20).SerializeToString()
    page_count, deadline = 0, time.monotonic() + 5
    while time.monotonic() < deadline:
        try:
            page_count += bool(channel.unary_unary(METHOD_PATH)(request, timeout=10))
        except grpc.RpcError:
            time.sleep(0.02)
    return page_count


with DiskCluster(2, [f"storage.memory_budget_mb={BUDGET_MIB}"]) as cluster:
    cluster.start_cluster(GROUP_COUNT)
    records = [{"key": b"account/%d" % index, "value": os.urandom(100)} for index in range(1000)]
    for group in list(range(GROUP_COUNT)) * 17:
        cluster.call_with_retries(
            "Append", log_pb2.AppendRequest(group=group, idempotency_key=os.urandom(16), records=records)
        )
    channels = [create_channel(cluster.endpoints[0]) for _ in range(GROUP_COUNT)]
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        groups = [index % GROUP_COUNT for index in range(THREAD_COUNT)]
        page_count = sum(executor.map(read_pages, [channels[group] for group in groups], groups))
    assert page_count, f"no call of {METHOD_PATH} has succeeded"
    peak_mib = cluster.get_peak_rss_mib("node-0")

report_result(
    f"a peak of at most {BUDGET_MIB * 3 // 2} MiB",
    f"a peak of {peak_mib} MiB, after {page_count} pages",
    peak_mib <= BUDGET_MIB * 3 // 2,
)
