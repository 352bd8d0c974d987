"""An `AsyncClient` iterator skips a page after a timeout around a `gather` that has another `gather` as an argument.

Steps, on 2 nodes with default settings and no fault:
1. Append 20 records with different keys, and scan them in pages of one record.
2. Each step awaits `wait_for(gather(gather(anext(pages), get), third_call))`. In every fourth step the third call is slow,
   so the timeout ends the step. The program keeps no exception and no task. --control has one `gather` of all three.

Expected: the program gets all 20 records. Duration: about 10 s.
"""

import asyncio
import contextlib
import itertools

from support import IS_CONTROL, LocalCluster, report_result
from twinlog_client import AsyncClient, NewRecord

RECORD_COUNT = 20


async def receive_page(client, pages, delay_s):
    calls = anext(pages, None), client.get(["payment-0"])
    if IS_CONTROL:
        page, _, _ = await asyncio.wait_for(asyncio.gather(*calls, asyncio.sleep(delay_s)), 0.3)
    else:
        (page, _), _ = await asyncio.wait_for(asyncio.gather(asyncio.gather(*calls), asyncio.sleep(delay_s)), 0.3)
    return page


async def list_scanned_offsets(endpoints):
    async with await AsyncClient.connect(endpoints) as client:
        for index in range(RECORD_COUNT):
            await client.append([NewRecord.put(f"payment-{index}", "1")], group=0)
        pages, offsets = client.scan(0, max_records=1), []
        for step in itertools.count(1):
            with contextlib.suppress(TimeoutError):
                if (page := await receive_page(client, pages, 0 if step % 4 else 5)) is None:
                    return offsets
                offsets += [record.offset for record in page.records]


with LocalCluster() as cluster:
    cluster.wait_until_paired()
    offsets = asyncio.run(list_scanned_offsets(cluster.endpoints))
report_result(
    f"{RECORD_COUNT} records", f"{len(offsets)} records, at offsets {offsets}", offsets == list(range(RECORD_COUNT))
)
