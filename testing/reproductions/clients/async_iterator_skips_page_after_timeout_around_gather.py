"""After `asyncio.timeout` around `gather`, a direct step of an `AsyncClient` iterator can skip a page.

Steps, with default settings and no fault. A busy group and an idle one have a subscription each. Repeat 20 times:
1. Append one record to the busy group.
2. `gather` the next page of both subscriptions within `asyncio.timeout`. That ends in a `TimeoutError`, which the
   program does not keep. --control then awaits `asyncio.sleep(0)`.
3. Poll the busy subscription alone, with a timeout of 1 ms.
Then append a last record, and read up to it.

Expected: the program gets all 21 records. Duration: about 6 s.
"""

import asyncio
import contextlib

from support import IS_CONTROL, LocalCluster, report_result
from twinlog_client import AsyncClient, NewRecord

ROUND_COUNT, TIMEOUT_S, POLL_TIMEOUT_S = 20, 0.1, 0.001


async def receive_offsets(endpoints):
    """Returns the offsets that were appended, and those that the program has received."""
    async with await AsyncClient.connect(endpoints) as client:

        async def append_record(group):
            return (await client.append([NewRecord.put("payment", "")], group=group)).first_offset

        busy, idle = [client.subscribe(group, await append_record(group)) for group in (0, 1)]
        for subscription in (busy, idle):
            assert (await anext(subscription)).records, "the first page has no record"
        expected_offsets, offsets = [], []
        for _ in range(ROUND_COUNT):
            expected_offsets.append(await append_record(0))
            await asyncio.sleep(0.05)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(TIMEOUT_S):
                    await asyncio.gather(anext(busy), anext(idle))
                raise AssertionError("the idle group has yielded a page")
            if IS_CONTROL:
                await asyncio.sleep(0)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(POLL_TIMEOUT_S):
                    offsets += [record.offset for record in (await anext(busy)).records]
        expected_offsets.append(await append_record(0))
        while expected_offsets[-1] not in offsets:
            offsets += [record.offset for record in (await anext(busy)).records]
        return expected_offsets, offsets


with LocalCluster(group_count=2) as cluster:
    cluster.wait_until_paired()
    expected_offsets, offsets = asyncio.run(receive_offsets(cluster.endpoints))
report_result(f"the offsets {expected_offsets}", f"the offsets {offsets}", offsets == expected_offsets)
