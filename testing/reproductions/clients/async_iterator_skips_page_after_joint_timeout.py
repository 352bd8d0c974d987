"""One timeout around the steps of two `AsyncClient` iterators makes the faster one skip a page. No fault is needed.

Steps, with default settings, for `wait_for(gather(...))` and for `asyncio.timeout` around a `TaskGroup`:
1. Subscribe to a busy group and to an idle one, and read the first page of each.
2. Append one record to the busy group, and wait for the next page of both subscriptions. That ends in a `TimeoutError`,
   so the program gets no page. Repeat this 5 times.
   --control calls `gc.collect` after each timeout, which frees the reference cycle of the `CancelledError`.
3. Append a last record, and read the busy subscription up to it.

Expected: the program gets all 6 records. Duration: about 8 s.
"""

import asyncio
import gc

from support import IS_CONTROL, LocalCluster, report_result
from twinlog_client import AsyncClient, NewRecord

TIMEOUT_COUNT, TIMEOUT_S = 5, 0.3


async def receive_page(subscription):
    return await anext(subscription)


async def wait_with_gather(subscriptions):
    return await asyncio.wait_for(asyncio.gather(*map(anext, subscriptions)), TIMEOUT_S)


async def wait_with_task_group(subscriptions):
    async with asyncio.timeout(TIMEOUT_S), asyncio.TaskGroup() as task_group:
        tasks = [task_group.create_task(receive_page(subscription)) for subscription in subscriptions]
    return [task.result() for task in tasks]


async def count_received_records(endpoints, wait_for_pages):
    async with await AsyncClient.connect(endpoints) as client:

        async def append_record(group):
            return (await client.append([NewRecord.put("payment", "")], group=group)).first_offset

        subscriptions = [client.subscribe(group, await append_record(group)) for group in (0, 1)]
        for subscription in subscriptions:
            assert (await anext(subscription)).records, "the first page has no record"
        offsets = []
        for _ in range(TIMEOUT_COUNT):
            await append_record(0)
            try:
                offsets += [record.offset for record in (await wait_for_pages(subscriptions))[0].records]
            except TimeoutError:
                pass
            await asyncio.sleep(0.05)
            if IS_CONTROL:
                gc.collect()
        last_offset = await append_record(0)
        while last_offset not in offsets:
            offsets += [record.offset for record in (await anext(subscriptions[0])).records]
        return len(offsets)


with LocalCluster(group_count=2) as cluster:
    cluster.wait_until_paired()
    record_counts = {
        function.__name__: asyncio.run(count_received_records(cluster.endpoints, function))
        for function in (wait_with_gather, wait_with_task_group)
    }
report_result(
    f"{TIMEOUT_COUNT + 1} records in each case",
    f"the numbers of records are {record_counts}",
    set(record_counts.values()) == {TIMEOUT_COUNT + 1},
)
