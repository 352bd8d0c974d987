"""A node's resident memory stays near its memory budget, so that a container limit can be derived from it.

docs/reference/configuration.md describes storage.memory_budget_mb as "The memory of the node". The script sets no kernel limit.

Steps:
1. Start 2 nodes with 16 groups and a budget of 128 MiB.
2. Append 600 MB from 32 threads of one Python client, in appends of 500 records of 1 KB, while 16 subscriptions follow.
   --control uses the default budget of 953 MiB.
3. Kill node 1 after the first third, and start it again after the second.

Expected: the peak resident memory of each node is at most 125% of the budget.
Duration: about 15 s.
"""

import os
import re
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support import ProcessCluster, report_result
from namespace_support import IS_CONTROL
from twinlog_client import Client, NewRecord

BUDGET_MIB, GROUP_COUNT = 953 if IS_CONTROL else 128, 16
VALUE_BYTES, RECORDS_PER_APPEND = 1000, 500
APPENDS_PER_PHASE = 200 * 10**6 // (VALUE_BYTES * RECORDS_PER_APPEND)


def get_peak_rss_mib(node_id):
    return (
        int(
            re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{cluster.processes[f'node-{node_id}'].pid}/status").read_text())[
                1
            ]
        )
        >> 10
    )


def append_records(index):
    value = os.urandom(VALUE_BYTES)
    records = [
        NewRecord.put(f"payment/{index}/{position}", value, expires=True) for position in range(RECORDS_PER_APPEND)
    ]
    client.append(records, group=index % GROUP_COUNT, idempotency_key=f"order-{index}", timeout=60)


def consume_records(group):
    for _ in client.subscribe(group, 0):
        pass


with ProcessCluster(2, ["--memory-budget-mb", BUDGET_MIB]) as cluster, ThreadPoolExecutor(32) as executor:
    cluster.start_cluster(GROUP_COUNT)
    client, peaks_mib = Client.connect(cluster.endpoints), []
    for group in range(GROUP_COUNT):
        threading.Thread(target=consume_records, args=(group,), daemon=True).start()
    for phase in range(3):
        list(executor.map(append_records, range(phase * APPENDS_PER_PHASE, (phase + 1) * APPENDS_PER_PHASE)))
        if phase == 2:
            assert cluster.wait_until_paired(120), "the groups are not paired after 120 s"
        peaks_mib.append([get_peak_rss_mib(node_id) for node_id in range(1 if phase == 1 else 2)])
        if phase < 2:
            cluster.start_node(1) if phase else cluster.stop_process("node-1")

max_peak_mib = max(map(max, peaks_mib))
report_result(
    f"at most {BUDGET_MIB * 1.25:.0f} MiB",
    f"{max_peak_mib} MiB; peaks by phase and node: {peaks_mib}",
    max_peak_mib <= BUDGET_MIB * 1.25,
)
