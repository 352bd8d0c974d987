"""An `AsyncClient` iterator skips pages after a timeout if an unrelated task of the program has been cancelled.

Steps, on 2 nodes with default settings and no fault:
1. Append 20 records with different keys, and scan them in pages of one record, which are queued and read later.
2. Each step awaits `wait_for(gather(anext(pages), second_call))`. In every fourth step the second call is slow, so the
   timeout ends the step. The program keeps the last successful step, and nothing of a failed one.
3. Each page cancels the task of an idle timer and starts a new one, and the last of these tasks are kept. --control has no timer.

Expected: the program gets all 20 records. Duration: about 10 s.
"""

import asyncio
import collections
import itertools

from support import IS_CONTROL, LocalCluster, report_result
from twinlog_client import AsyncClient, NewRecord

RECORD_COUNT = 20


async def list_scanned_offsets(endpoints):
    async with await AsyncClient.connect(endpoints) as client:
        for index in range(RECORD_COUNT):
            await client.append([NewRecord.put(f"payment-{index}", "1")], group=0)
        pages, queued_pages, timers = client.scan(0, max_records=1), [], collections.deque(maxlen=2)
        for number in itertools.count(1):
            step = asyncio.gather(anext(pages, None), asyncio.sleep(0 if number % 4 else 5))
            try:
                page, _ = await asyncio.wait_for(step, 0.3)
            except TimeoutError:
                del step
                continue
            if page is None:
                return [record.offset for page in queued_pages for record in page.records]
            queued_pages.append(page)
            _last_step = step
            if not IS_CONTROL:
                for timer in timers:
                    timer.cancel()
                timers.append(asyncio.create_task(asyncio.sleep(60)))


with LocalCluster() as cluster:
    cluster.wait_until_paired()
    offsets = asyncio.run(list_scanned_offsets(cluster.endpoints))
report_result(f"{RECORD_COUNT} records", f"{len(offsets)} records: {offsets}", offsets == list(range(RECORD_COUNT)))
