"""An `AsyncClient` iterator runs full garbage collections for each page, which block the event loop. No fault is needed.

Steps, in a program with 2,000,000 objects on its heap:
1. Take 30 pages with `asyncio.wait` and a timeout, and put them in a batch that is processed afterwards.
   --control reads `page.records` as soon as it has the page.

Expected: the iterator starts no full collection, as with the client of 0.5.0. Duration: about 20 s.
"""

import asyncio
import gc
import time

from support import IS_CONTROL, LocalCluster, report_result
from twinlog_client import AsyncClient, NewRecord

PAGE_COUNT = 30


async def collect_batch(endpoints):
    """Returns the number of full collections, and the duration in seconds."""
    async with await AsyncClient.connect(endpoints) as client:
        pages, batch = client.consume(), []
        start_count, start_time = gc.get_stats()[2]["collections"], time.monotonic()
        for _ in range(PAGE_COUNT):
            await client.append([NewRecord.put("payment", "")], group=0)
            done_tasks, _ = await asyncio.wait({asyncio.ensure_future(anext(pages))}, timeout=5)
            batch += [task.result() for task in done_tasks]
            if IS_CONTROL:
                len(batch[-1].records)
        return gc.get_stats()[2]["collections"] - start_count, time.monotonic() - start_time


accounts = {index: [index] for index in range(2_000_000)}
with LocalCluster() as cluster:
    cluster.wait_until_paired()
    collection_count, duration_s = asyncio.run(collect_batch(cluster.endpoints))
report_result(
    "at most 1 full collection",
    f"{collection_count} full collections, and {duration_s:.2f} s for {PAGE_COUNT} pages",
    collection_count <= 1,
)
