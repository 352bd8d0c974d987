"""Each step of an `AsyncClient` iterator traverses the results of unrelated tasks, which blocks the event loop.

Steps, on 2 nodes with default settings and no fault:
1. The program caches 500,000 accounts as the result of a task, which it awaits at each use.
   With --control it also keeps that result in a variable.
2. It takes 20 pages with `wait_for(anext(pages))`, and puts them into a queue that is read later.

Expected: the 20 pages take under 2 s of CPU time. Duration: about 15 s.
"""

import asyncio
import time

from support import IS_CONTROL, LocalCluster, report_result
from twinlog_client import AsyncClient, NewRecord

PAGE_COUNT, ACCOUNT_COUNT = 20, 500_000


async def load_accounts():
    return {index: [str(index)] for index in range(ACCOUNT_COUNT)}


async def measure_scan_s(endpoints):
    async with await AsyncClient.connect(endpoints) as client:
        for index in range(PAGE_COUNT):
            await client.append([NewRecord.put(f"payment-{index}", "1")], group=0)
        accounts_task = asyncio.create_task(load_accounts())
        _kept_result = await accounts_task if IS_CONTROL else len(await accounts_task)
        pages, queued_pages, start_time = client.scan(0, max_records=1), [], time.thread_time()
        while page := await asyncio.wait_for(anext(pages, None), 60):
            queued_pages.append(page)
        return time.thread_time() - start_time


with LocalCluster() as cluster:
    cluster.wait_until_paired()
    duration_s = asyncio.run(measure_scan_s(cluster.endpoints))
report_result("under 2 s of CPU time", f"{duration_s:.2f} s of CPU time for {PAGE_COUNT} pages", duration_s < 2)
