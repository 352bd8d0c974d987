# Covered by: backfill_ends_while_appends_keep_megabytes_in_flight_to_the_holder
"""Steady appends keep over 1 MiB in flight to a holder, so its backfill sends no part and no write becomes protected.

Steps, on 4 nodes with 1 group and default settings:
1. Kill the follower and node 2, the only holder. Append 3 MB.
2. Delay each flush by 250 ms on the leader and by 100 ms on node 2, so that the holder is never the slower one. Start node 2.
3. Once the backfill has started, append 20 MB/s for up to 18 s. --control appends 2 MB/s.

Expected: the backfill of 3 MB ends under the load, as it does without it in about 6 s. Duration: about 30 s.
"""

import os
import time

from rollback_support import IS_CONTROL, FaultCluster
from support import append_with_retries, create_payment, create_stub, log_pb2, report_result, wait_until

APPENDS_PER_S, LOAD_S, VALUE = 20 if IS_CONTROL else 200, 18, os.urandom(10**5)


def create_append():
    return log_pb2.AppendRequest(group=0, idempotency_key=os.urandom(16), records=[{"value": VALUE}])


with FaultCluster(4) as cluster:
    replies = []

    def record_reply(future):
        if not future.exception():
            replies.append(future.result().tail_protected)

    def has_backfill_started():
        append_with_retries([stub], create_payment(0))
        return cluster.get_metrics(0)["tail_backfill_bytes_total"] > 0

    cluster.start_led_by_node_0()
    cluster.stop_process("node-1")
    cluster.stop_process("node-2")
    stub = create_stub(cluster.endpoints[0])
    for _ in range(30):
        append_with_retries([stub], create_append())
    cluster.set_faults(0, {"disk": {"flush_delay_ms": 250}})
    cluster.set_faults(2, {"disk": {"flush_delay_ms": 100}})
    cluster.start_node(2)
    assert wait_until(has_backfill_started, 30, 0), "no backfill has started after 30 s"
    first_metrics, start_time = cluster.get_metrics(0), time.monotonic()
    for append_index in range(APPENDS_PER_S * LOAD_S):
        time.sleep(max(0, start_time + append_index / APPENDS_PER_S - time.monotonic()))
        stub.Append.future(create_append(), timeout=10).add_done_callback(record_reply)
        if any(replies):
            break
    load_s, is_protected, reply_count = time.monotonic() - start_time, any(replies), len(replies)
    metrics = {name: value - first_metrics.get(name, 0) for name, value in cluster.get_metrics(0).items()}
    assert is_protected or not metrics["holder_changes_total"], "the leader has replaced its holder during the load"

report_result(
    f"an append is tail_protected within {LOAD_S} s",
    f"protected: {is_protected} after {load_s:.0f} s and {reply_count} acknowledged appends, "
    f"with {metrics['tail_backfill_bytes_total'] // 1000:.0f} kB of backfill in that time",
    is_protected,
)
