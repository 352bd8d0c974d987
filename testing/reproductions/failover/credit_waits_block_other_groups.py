# Covered by: waits_for_an_unavailable_group_leave_capacity_for_other_calls
"""Committed transfers that wait for the credits of one unavailable group make the payments of healthy groups fail.

Steps, with 4 nodes, 8 groups and default settings:
1. Kill nodes 2 and 3, so that one destination is unavailable. Nodes 0 and 1 keep two paired groups.
2. Within 3 s, one Python client sends 2,400 transfers from the first of them to that destination. Each has a receipt
   of 16 KB, and credit_wait=20. With --control, credit_wait is 0.
3. The same client sends 100 transfers between the two paired groups, without credit_wait and with the default timeout.

Expected: "An unavailable group delays only its own channels", and a transfer with credit_wait_ms is "a success either way".
Duration: about 30 s.
"""

import asyncio
import collections
import os
import sys
import time

from support import LocalCluster, create_stub, log_pb2, report_result
from twinlog_client import AsyncClient, Credit, NewRecord, Transfer, TwinlogError

CREDIT_WAIT_S = 0 if "--control" in sys.argv else 20
RECEIPT = NewRecord.put("", b"v" * 16_000)


async def send_transfer(client, source_group, destination_group, credit_wait_s):
    transfer = Transfer.from_account("bank", [Credit.to_account("shop", 1, group=destination_group)], minimum=None)
    try:
        await client.append(
            [RECEIPT], transfer=transfer, group=source_group, idempotency_key=os.urandom(16), credit_wait=credit_wait_s
        )
        return "success"
    except TwinlogError as error:
        return error.code


async def run_load(endpoints, paired_groups, unavailable_group):
    client, waiting_tasks, healthy_tasks = await AsyncClient.connect(endpoints), [], []
    for _ in range(60):
        transfers = (send_transfer(client, paired_groups[0], unavailable_group, CREDIT_WAIT_S) for _ in range(40))
        waiting_tasks += map(asyncio.create_task, transfers)
        await asyncio.sleep(0.05)
    await asyncio.sleep(2)
    for _ in range(100):
        healthy_tasks.append(asyncio.create_task(send_transfer(client, paired_groups[1], paired_groups[0], 0)))
        await asyncio.sleep(0.05)
    return [dict(collections.Counter(await asyncio.gather(*tasks))) for tasks in (healthy_tasks, waiting_tasks)]


with LocalCluster(4, 8) as cluster:
    placements = create_stub(cluster.endpoints[0]).GetMetadata(log_pb2.GetMetadataRequest(), timeout=5).groups
    pairs = [(placement.primary_node_id, placement.secondary_node_id) for placement in placements]
    paired_groups = [group for group, pair in enumerate(pairs) if pair == (1, 0)]
    assert len(paired_groups) >= 2, f"node 1 leads fewer than 2 groups with node 0: {pairs}"
    for node_id in (2, 3):
        cluster.inject_fault("kill", "--target", f"node:{node_id}")
    time.sleep(3)
    healthy_counts, waiting_counts = asyncio.run(run_load(cluster.endpoints[:2], paired_groups, pairs.index((3, 2))))

report_result(
    "the 100 transfers between healthy groups succeed",
    f"between healthy groups {healthy_counts}, and to the unavailable group {waiting_counts}",
    healthy_counts == {"success": 100},
)
