"""An `AsyncClient` iterator skips pages after a timeout if a discarded `gather` or `shield` shares the page with a task.

Steps, on 2 nodes with default settings and no fault. The program keeps no exception and no task:
1. Append 20 records with different keys, and scan them in pages of one record, once with each kind of step.
2. In every fourth step the second call is slow, so the timeout ends the step. With --control it is never slow.
   - `wait_for(gather(gather(wait_for(anext(pages)), get), second_call))`, with pages that are queued and read later.
   - `wait_for(gather(shield(anext(pages)), second_call))`, likewise.
   - `wait_for(gather(gather(anext(pages), get), future))`, whose second call is a future. Each page is read at once.

Expected: each scan has all 20 records. Duration: about 10 s.
"""

import asyncio
import contextlib
import itertools
from asyncio import gather, shield, sleep, wait_for

from support import IS_CONTROL, LocalCluster, report_result
from twinlog_client import AsyncClient, NewRecord

RECORD_COUNT, TIMEOUT_S = 20, 0.3


async def receive_with_inner_timeout(client, pages, delay_s):
    calls = wait_for(anext(pages, None), 5), client.get(["payment-0"])
    (page, _), _ = await wait_for(gather(gather(*calls), sleep(delay_s)), TIMEOUT_S)
    return page


async def receive_with_shield(_client, pages, delay_s):
    page, _ = await wait_for(gather(shield(anext(pages, None)), sleep(delay_s)), TIMEOUT_S)
    return page


async def receive_beside_future(client, pages, delay_s):
    future = asyncio.get_running_loop().create_future()
    if not delay_s:
        future.set_result(None)
    (page, _), _ = await wait_for(gather(gather(anext(pages, None), client.get(["payment-0"])), future), TIMEOUT_S)
    return page and page.records and page


async def count_scanned_records(client, receive_page):
    pages, queued_pages = client.scan(0, max_records=1), []
    for step in itertools.count(1):
        with contextlib.suppress(TimeoutError):
            if (page := await receive_page(client, pages, 0 if step % 4 or IS_CONTROL else 5)) is None:
                return sum(len(page.records) for page in queued_pages)
            if page:
                queued_pages.append(page)


async def run_scans(endpoints):
    async with await AsyncClient.connect(endpoints) as client:
        for index in range(RECORD_COUNT):
            await client.append([NewRecord.put(f"payment-{index}", "1")], group=0)
        functions = receive_with_inner_timeout, receive_with_shield, receive_beside_future
        return {function.__name__: await count_scanned_records(client, function) for function in functions}


with LocalCluster() as cluster:
    cluster.wait_until_paired()
    record_counts = asyncio.run(run_scans(cluster.endpoints))
report_result(f"{RECORD_COUNT} records in each scan", record_counts, set(record_counts.values()) == {RECORD_COUNT})
