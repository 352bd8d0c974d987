# Covered by: small_memory_budget_has_fewer_lookup_threads
"""Transfers whose accounts are read from disk take a node beyond a small memory budget.

Steps, on 2 nodes with 16 groups and memory_budget_mb = 128:
1. Delay each access to a data file by 1 ms, so that lookups overlap.
2. For 30 s, 6 threads send batches of 50 transfers between 32,000 accounts, with headers of up to 3,000 bytes.
   --control sends the same transfers between 16 accounts, which stay in the cache.

Expected: the peak resident memory of each node is at most the budget. Duration: about 40 s.
"""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from storage_support import DiskCluster
from support import IS_CONTROL, log_pb2, report_result

BUDGET_MIB, GROUP_COUNT, THREAD_COUNT = 128, 16, 6
ACCOUNTS_PER_GROUP = 1 if IS_CONTROL else 2000


def create_transfer():
    def choose_key():
        return b"account/%d" % random.randrange(ACCOUNTS_PER_GROUP)

    def create_credit():
        headers = [{"key": "memo", "value": os.urandom(random.choice([0, 0, 200, 3000]))}]
        return {"group": random.randrange(GROUP_COUNT), "key": choose_key(), "amount": 1, "headers": headers}

    credits = [create_credit() for _ in range(random.choice([1, 1, 2, 8]))]
    transfer = {"payer": {"key": choose_key(), "minimum": -(2**63)}, "credits": credits}
    return log_pb2.AppendRequest(group=random.randrange(GROUP_COUNT), idempotency_key=os.urandom(16), transfer=transfer)


def send_transfers(thread_index):
    """Returns the number of applied transfers."""
    applied_count, deadline = 0, time.monotonic() + 30
    while (start_time := time.monotonic()) < deadline:
        replies = cluster.send_batch(thread_index % 2, [create_transfer() for _ in range(50)])
        applied_count += sum(bool(reply and reply.HasField("append")) for reply in replies)
        time.sleep(max(0, start_time + 0.12 - time.monotonic()))
    return applied_count


with DiskCluster(2, [f"storage.memory_budget_mb={BUDGET_MIB}"]) as cluster:
    cluster.start_cluster(GROUP_COUNT)
    for node_id in range(2):
        cluster.set_faults(node_id, {"disk": {"data_file_delay_ms": 1}})
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        transfer_count = sum(executor.map(send_transfers, range(THREAD_COUNT)))
    assert transfer_count > 10_000, f"only {transfer_count} transfers were applied"
    peaks_mib = [cluster.get_peak_rss_mib(f"node-{node_id}") for node_id in range(2)]

report_result(
    f"peaks of at most {BUDGET_MIB} MiB",
    f"peaks of {peaks_mib} MiB, after {transfer_count} transfers",
    max(peaks_mib) <= BUDGET_MIB,
)
