# Covered by: retention_by_size_frees_the_commits_of_a_cursor
"""A read-only certificate grows a group without a bound, and retention by size frees none of it.

1. Start two nodes with a retention size of 1 MB, and make one payment.
2. A read-only name whose only grant is `cursor` on its own prefix moves its cursor back and forth 1,200,000 times.
3. Wait for 30 s, which is six times shard.maintenance_interval.

Expected: the status shows that the node stores at most the limit plus two segments of 16 MiB.
--control appends as many records instead.
"""

import json
import sys
import time

from access_support import GuardedCluster, count_batch_results, get_leader_id
from support import append_with_retries, create_payment, log_pb2, report_result, wait_until

MAX_STORED_BYTES, CALL_COUNT, IS_CONTROL = 1_000_000 + (32 << 20), 1_200_000, "--control" in sys.argv


def create_call(index):
    if IS_CONTROL:
        return {"append": {"group": 0, "records": [{"value": bytes(64)}]}}
    return {"commit_cursor": {"group": 0, "name": "report-".ljust(64, "x"), "offset": index % 2, "rewind": True}}


def count_stored_bytes(cluster):
    return json.loads(cluster.run_command("cluster", "status", "--json"))["nodes"][0]["stored_bytes"]


cluster = GuardedCluster(settings=["storage.memory_budget_mb=256"])
cluster.up_arguments += ["--retention-bytes", 1_000_000]
with cluster:
    cluster.issue_certificate("payments")
    cluster.issue_certificate("report", "read-only", [("cursor", "report-")])
    leader_id = get_leader_id(cluster.create_log_stub("payments", 0), 0)
    append_with_retries([cluster.create_log_stub("payments", leader_id)], create_payment(0))
    stub = cluster.create_log_stub("payments" if IS_CONTROL else "report", leader_id)
    request, applied_count = log_pb2.BatchRequest(calls=map(create_call, range(2000))), 0
    deadline = time.monotonic() + 60
    while applied_count < CALL_COUNT and time.monotonic() < deadline:
        applied_count += count_batch_results(stub, iter([request]))["OK"]
    time.sleep(10)
    wait_until(lambda: count_stored_bytes(cluster) <= MAX_STORED_BYTES, 20, 1)
    stored_bytes, log_bytes = count_stored_bytes(cluster), len(cluster.read_node_log(leader_id))

report_result(
    f"at most {MAX_STORED_BYTES} stored bytes",
    f"{stored_bytes} bytes after {applied_count} calls, and a log file of {log_bytes} bytes",
    stored_bytes <= MAX_STORED_BYTES,
)
