# Covered by: waits_for_credits_leave_half_of_the_window_of_a_node
"""After one brief overload, a client's transfers with credit_wait make its calls to other groups fail on an idle node.

Steps, with 2 nodes, 4 groups and default settings:
1. Kill node 0, so that no credit flows. One Python client sends 150 transfers/s from groups 0 to 2, with credit_wait=20.
   With --control, credit_wait is 0.
2. After 2 s, it sends 100 appends of 1 MB at once, some of which the node refuses with OVERLOADED.
3. From 6 s later on, it sends 50 small appends to group 3 within 5 s.

Expected: these appends succeed, because the overload has ended, and pending credits delay only their own channels.
Duration: about 45 s.
"""

import asyncio
import collections
import os

from support import IS_CONTROL, LocalCluster, append_with_retries, create_payment, create_stub, report_result
from twinlog_client import AsyncClient, Credit, NewRecord, Transfer, TwinlogError

CREDIT_WAIT_S = 0 if IS_CONTROL else 20


async def send_append(client, group, records, **options):
    try:
        await client.append(records, group=group, idempotency_key=os.urandom(16), **options)
    except TwinlogError as error:
        return error.code
    return "OK"


async def count_results(calls, interval_s):
    """Starts one of calls in each interval_s, and counts their results."""
    tasks = []
    for call in calls:
        tasks.append(asyncio.create_task(call))
        await asyncio.sleep(interval_s)
    return dict(collections.Counter(await asyncio.gather(*tasks)))


async def send_calls(cluster):
    client, stop_event = await AsyncClient.connect(cluster.endpoints), asyncio.Event()
    transfer = Transfer.from_account("bank", [Credit.to_account("shop", 1, group=3)], minimum=None)

    def iterate_transfers(group):
        while not stop_event.is_set():
            yield send_append(client, group, [], transfer=transfer, credit_wait=CREDIT_WAIT_S)

    transfers = asyncio.gather(*(count_results(iterate_transfers(group), 0.02) for group in range(3)))
    await asyncio.sleep(2)
    large_appends = [send_append(client, 3, [NewRecord.put("file", bytes(10**6))]) for _ in range(100)]
    burst = asyncio.gather(*large_appends)
    await asyncio.sleep(6)
    print(f"the large appends: {dict(collections.Counter(await burst))}")
    record = NewRecord.add_to_balance("alice", 1)
    results = await count_results((send_append(client, 3, [record]) for _ in range(50)), 0.1)
    reply = create_stub(cluster.endpoints[1]).Append(create_payment(3), timeout=2)
    print(f"another client's append has taken {reply.header.leader_time_us} us")
    stop_event.set()
    print(f"the transfers: {await transfers}")
    return results


with LocalCluster(node_count=2, group_count=4) as cluster:
    cluster.wait_until_paired()
    cluster.inject_fault("kill", "--target", "node:0")
    for group in range(4):
        append_with_retries([create_stub(cluster.endpoints[1])], create_payment(group))
    results = asyncio.run(send_calls(cluster))

report_result("50 appends succeed", results, results == {"OK": 50})
