"""An `AsyncClient` iterator returns the same page forever, although the program has received it. No fault is needed.

Steps: append 16,000 records, and take 4 pages of `consume()` in two ways.
1. `print(await asyncio.wait_for(anext(pages), 5))`, which shows every field. This needs Python 3.11 or older.
2. One `asyncio.run` for each page. The program keeps the page and its task in lists, and reads the pages afterwards.
--control reads `page.records` as soon as it has the page.

Expected: 4 different pages in each case, as with the client of 0.5.0. Duration: about 5 s.
"""

import asyncio

from support import IS_CONTROL, LocalCluster, report_result
from twinlog_client import AsyncClient, Client, NewRecord

PAGE_COUNT = 4


def accept_page(page):
    if IS_CONTROL:
        assert page.records, "the page has no records"
    return page


async def format_pages(client):
    pages = client.consume()
    return [str(accept_page(await asyncio.wait_for(anext(pages), 5))) for _ in range(PAGE_COUNT)]


def collect_pages(client):
    pages, tasks, kept_pages = client.consume(), [], []

    async def fetch_page():
        tasks.append(asyncio.ensure_future(anext(pages)))
        kept_pages.append(accept_page(await tasks[-1]))

    for _ in range(PAGE_COUNT):
        asyncio.run(fetch_page())
    return [page.records[0].offset for page in kept_pages]


with LocalCluster() as cluster, Client.connect(cluster.endpoints) as writer:
    cluster.wait_until_paired()
    for _ in range(16):
        writer.append([NewRecord.put("payment", "")] * 1000, group=0)
    client = asyncio.run(AsyncClient.connect(cluster.endpoints))
    printed_count, offsets = len(set(asyncio.run(format_pages(client)))), collect_pages(client)
report_result(
    f"{PAGE_COUNT} different pages in each case",
    f"{printed_count} different printed pages, and the kept pages start at offsets {offsets}",
    printed_count == len(set(offsets)) == PAGE_COUNT,
)
