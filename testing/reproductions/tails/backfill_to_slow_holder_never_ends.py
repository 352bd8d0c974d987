# Covered by: backfill_waits_for_the_checkpoints_of_a_slow_holder
"""A backfill ignores the holder's window. It fills that node's memory, so the leader replaces it and starts again.

Steps, on 4 nodes with one group and memory_budget_mb = 128:
1. Kill the follower and node 2, the only holder. Append 400 MB.
2. Start node 2. Each read and write of its data files takes 15 ms more, which leaves over 20 MB/s for checkpoints.
   --control leaves out that delay.
3. Send two payments per second until one is tail_protected, for at most 75 s.

Expected: the backfill slows down to the holder's rate and ends. Duration: about 100 s.
"""

import os

from rollback_support import IS_CONTROL
from storage_support import MIB, DiskCluster
from support import create_payment, log_pb2, report_result, wait_until

with DiskCluster(4, ["storage.memory_budget_mb=128"]) as cluster:

    def is_payment_protected():
        return cluster.call_with_retries("Append", create_payment(0), node_ids=[0]).tail_protected

    cluster.start_led_by_node_0()
    _, follower_id = cluster.list_placements()[0]
    cluster.stop_process(f"node-{follower_id}")
    cluster.stop_process("node-2")
    for _ in range(4000):
        request = log_pb2.AppendRequest(group=0, idempotency_key=os.urandom(16), records=[{"value": os.urandom(10**5)}])
        cluster.call_with_retries("Append", request, node_ids=[0])
    cluster.set_faults(2, {"disk": {"data_file_delay_ms": 0 if IS_CONTROL else 15}})
    cluster.start_node(2)
    is_protected = wait_until(is_payment_protected, 75, 0.5)
    metrics, peak_mib = cluster.get_metrics(0), cluster.get_peak_rss_mib("node-2")
    cluster.print_log_lines("flush does not finish|replacing the holder")

report_result(
    "a payment is tail_protected within 75 s",
    f"protected: {is_protected}, after {metrics['tail_backfill_bytes_total'] // MIB:.0f} MiB of backfills for a tail of "
    f"381 MiB, and {metrics['holder_changes_total']:.0f} changes of holder; the holder's peak is {peak_mib} MiB",
    is_protected,
)
