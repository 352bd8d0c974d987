"""An `AsyncClient` iterator skips pages after a timeout around several tasks, if the program queues its other pages.

Steps, on 2 nodes with default settings and no fault:
1. Append 20 records with different keys, and scan them in pages of one record.
2. Each step gathers `wait_for(anext(pages))` and a second call under one timeout. In every fourth step the second call is
   slow, so the timeout ends the step. The program keeps no exception and no task.
3. The other steps put their page into a queue, which is read later. With --control they read its records first.

Expected: the queue has all 20 records. Duration: about 10 s.
"""

import asyncio
import contextlib
import itertools

from support import IS_CONTROL, LocalCluster, report_result
from twinlog_client import AsyncClient, NewRecord

RECORD_COUNT = 20


async def receive_page(pages):
    return await asyncio.wait_for(anext(pages, None), 5)


async def list_scanned_offsets(endpoints):
    async with await AsyncClient.connect(endpoints) as client:
        for index in range(RECORD_COUNT):
            await client.append([NewRecord.put(f"payment-{index}", "1")], group=0)
        pages, queued_pages = client.scan(0, max_records=1), []
        for step in itertools.count(1):
            with contextlib.suppress(TimeoutError):
                second_call = asyncio.sleep(0 if step % 4 else 5)
                page, _ = await asyncio.wait_for(asyncio.gather(receive_page(pages), second_call), 0.3)
                if page is None:
                    return [record.offset for page in queued_pages for record in page.records]
                if IS_CONTROL:
                    assert len(page.records) <= 1, f"page has {len(page.records)} records, with max_records=1"
                queued_pages.append(page)


with LocalCluster() as cluster:
    cluster.wait_until_paired()
    offsets = asyncio.run(list_scanned_offsets(cluster.endpoints))
report_result(
    f"{RECORD_COUNT} records", f"{len(offsets)} records, at offsets {offsets}", offsets == list(range(RECORD_COUNT))
)
