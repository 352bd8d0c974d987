"""Ctrl-C during the wait of an `AsyncClient` iterator can drop a page, and the iterator continues behind it.

Steps, with default settings and no fault:
1. Append 200,000 records to one group.
2. Consume them with one `asyncio.run` for each page. Another process sends one SIGINT at a random time of each call.
   The program catches KeyboardInterrupt, and continues with the same iterator.
   --control does the same with `next` on the iterator of the blocking `Client`.
3. Repeat step 2 up to 10 times, and compare the offsets.

Expected: each page starts where the previous one has ended. Duration: about 20 s.
"""

import asyncio
import signal
import subprocess
import sys
import time
from contextlib import suppress

from support import LocalCluster, report_result
from twinlog_client import AsyncClient, Client, NewRecord

RECORD_COUNT = 200_000
SIGNAL_SENDER = """
import os, random, signal, sys, time
while sys.stdin.buffer.raw.read(1):
    time.sleep(random.uniform(0, 0.004))
    os.kill(os.getppid(), signal.SIGINT)
"""


async def receive_page(iterator):
    return await anext(iterator)


def find_gaps(get_next_page, sender):
    """Returns the ranges of offsets that get_next_page skips."""
    gaps, next_offset, end_time = [], 0, time.monotonic() + 5
    while next_offset < RECORD_COUNT - 4096 * 4 and time.monotonic() < end_time:
        pages = []
        with suppress(KeyboardInterrupt):
            signal.alarm(5)  # An interrupt inside asyncio can make `run` hang in its cleanup, also without this client.
            sender.stdin.write(b"1")
            pages.append(get_next_page())
            time.sleep(2)  # Python ignores the exception if it is raised in a finalizer.
        signal.alarm(0)
        for page in pages:
            if page.records and page.records[0].offset != next_offset:
                gaps.append(range(next_offset, page.records[0].offset))
            next_offset = page.next_position[1]
        if gaps:
            break
    return gaps


def consume_group(sender):
    if "--control" in sys.argv:
        iterator = client.consume()
        return find_gaps(lambda: next(iterator), sender)
    iterator = asyncio.run(AsyncClient.connect(cluster.endpoints)).consume()
    return find_gaps(lambda: asyncio.run(receive_page(iterator)), sender)


signal.signal(signal.SIGINT, signal.default_int_handler)  # A background job inherits SIG_IGN.
signal.signal(signal.SIGALRM, signal.default_int_handler)
with LocalCluster(2, 1) as cluster, Client.connect(cluster.endpoints, timeout=20) as client:
    cluster.wait_until_paired()
    for _ in range(RECORD_COUNT // 1000):
        client.append([NewRecord.put("", "payment")] * 1000, group=0)
    with subprocess.Popen([sys.executable, "-c", SIGNAL_SENDER], stdin=subprocess.PIPE, bufsize=0) as signal_sender:
        skipped_ranges = next(filter(None, (consume_group(signal_sender) for _ in range(10))), [])
report_result("no gap", f"the iterator has skipped the offsets {skipped_ranges}", not skipped_ranges)
