# Covered by: search_for_a_leader_waits_for_credits_only_without_other_calls
"""After a group's short outage, a client's transfers with credit_wait keep its other calls of that group from being sent.

Steps, with 4 nodes, 8 groups and default settings:
1. Kill nodes 2 and 3, so that one destination is unavailable. Nodes 0 and 1 keep a paired group.
2. Kill nodes 0 and 1 for 1 s. Meanwhile one Python client sends 100 transfers from that group to the destination, with
   credit_wait=20. With --control, credit_wait is 0.
3. Once another client has appended to the group, the first client sends it 20 appends with the default timeout.

Expected: the appends succeed, because "an unavailable group delays only its own channels". Duration: about 35 s.
"""

import asyncio
import collections
import os
import time

from support import IS_CONTROL, LocalCluster, append_with_retries, create_payment, create_stub, log_pb2, report_result
from twinlog_client import AsyncClient, Credit, NewRecord, Transfer, TwinlogError

CREDIT_WAIT_S = 0 if IS_CONTROL else 20


async def get_result_name(call):
    try:
        await call
    except TwinlogError as error:
        return error.code
    return "OK"


def find_group(placements, node_ids):
    return next(
        group
        for group, placement in enumerate(placements)
        if {placement.primary_node_id, placement.secondary_node_id} == node_ids
    )


async def send_calls(cluster):
    stubs = [create_stub(address) for address in cluster.endpoints[:2]]
    placements = stubs[0].GetMetadata(log_pb2.GetMetadataRequest(), timeout=10).groups
    source, destination = (find_group(placements, node_ids) for node_ids in ({0, 1}, {2, 3}))
    client = await AsyncClient.connect(cluster.endpoints)
    await client.append([NewRecord.add_to_balance("alice", 1)], group=source)
    for node_id in (2, 3):
        cluster.inject_fault("kill", "--target", f"node:{node_id}")
    for node_id in (0, 1):
        cluster.inject_fault("kill", "--target", f"node:{node_id}", "--duration-s", 1)

    transfer = Transfer.from_account("bank", [Credit.to_account("shop", 1, group=destination)], minimum=None)
    options = {"group": source, "credit_wait": CREDIT_WAIT_S}
    calls = (client.transfer(transfer, idempotency_key=os.urandom(16), **options) for _ in range(100))
    transfers = asyncio.gather(*map(get_result_name, calls))
    await asyncio.to_thread(append_with_retries, stubs, create_payment(source))
    await asyncio.sleep(1)

    start_time = time.monotonic()
    calls = (client.append([NewRecord.add_to_balance("alice", 1)], group=source) for _ in range(20))
    results = collections.Counter(await asyncio.gather(*map(get_result_name, calls)))
    print(f"the appends have taken {time.monotonic() - start_time:.1f} s")
    print(f"another client's append: offset {stubs[0].Append(create_payment(source), timeout=2).first_offset}")
    print(f"the transfers: {dict(collections.Counter(await transfers))}")
    return results


with LocalCluster(node_count=4, group_count=8) as cluster:
    cluster.wait_until_paired()
    results = asyncio.run(send_calls(cluster))

report_result("20 appends succeed", dict(results), results["OK"] == 20)
