"""An `AsyncClient` iterator skips pages after a timeout around several tasks, if another iterator runs beside it.

Steps, on 2 nodes with default settings and no fault:
1. Append 40 records with different keys. Four workers each scan them with their own iterator, in pages of one record.
   With --control the workers run one after the other.
2. Each step gathers `wait_for(anext(pages))` and a second call under one timeout. In some steps the second call is
   slow, so the timeout ends the step. The program keeps no exception and no task.
3. The other steps put their page into a queue, which is read later.

Expected: each worker has all 40 records. Duration: about 10 s.
"""

import asyncio
import contextlib
import itertools

from support import IS_CONTROL, LocalCluster, report_result
from twinlog_client import AsyncClient, NewRecord

RECORD_COUNT = 40
SLOW_STEP_INTERVALS = 4, 5, 6, 7


async def receive_page(pages):
    return await asyncio.wait_for(anext(pages, None), 5)


async def list_scanned_offsets(client, slow_step_interval):
    pages, queued_pages = client.scan(0, max_records=1), []
    for step in itertools.count(1):
        with contextlib.suppress(TimeoutError):
            second_call = asyncio.sleep(0 if step % slow_step_interval else 5)
            page, _ = await asyncio.wait_for(asyncio.gather(receive_page(pages), second_call), 0.1)
            if page is None:
                return [record.offset for page in queued_pages for record in page.records]
            queued_pages.append(page)


async def run_workers(endpoints):
    async with await AsyncClient.connect(endpoints) as client:
        for index in range(RECORD_COUNT):
            await client.append([NewRecord.put(f"payment-{index}", "1")], group=0)
        workers = [list_scanned_offsets(client, interval) for interval in SLOW_STEP_INTERVALS]
        return [await worker for worker in workers] if IS_CONTROL else await asyncio.gather(*workers)


with LocalCluster() as cluster:
    cluster.wait_until_paired()
    offset_lists = asyncio.run(run_workers(cluster.endpoints))
report_result(
    f"{RECORD_COUNT} records for each worker",
    f"{[len(offsets) for offsets in offset_lists]} records",
    all(offsets == list(range(RECORD_COUNT)) for offsets in offset_lists),
)
