# Expected failure: the bug is open.
"""A wait of a Python iterator that `gevent.Timeout` cancels must leave no memory behind.

Steps, with default settings and no fault:
1. A monkey-patched program polls an idle consumer 20,000 times, each time under a `gevent.Timeout` of 0.2 ms.
   With --control it uses `AsyncClient` and `asyncio.timeout` instead.
2. It then appends a record, receives it, drops the consumer, closes the client and collects the garbage.

Expected: its traced memory has grown by less than 2 MiB. Duration: about 40 s. Needs gevent.
"""

import subprocess
import sys

from support import LocalCluster, report_result

GEVENT_PROGRAM = """
from gevent import monkey; monkey.patch_all()
import gc, sys, tracemalloc, gevent
from twinlog_client import Client, NewRecord

tracemalloc.start()
with Client.connect(sys.argv[1:]) as client:
    pages = client.consume()
    next(pages)
    for _ in range(20_000):
        with gevent.Timeout(0.0002, False):
            next(pages)
    client.append([NewRecord.put("payment", "1")], group=0)
    assert len(next(pages).records) == 1
del pages
gevent.sleep(1)
gc.collect()
print(tracemalloc.get_traced_memory()[0])
"""
ASYNCIO_PROGRAM = """
import asyncio, contextlib, gc, sys, tracemalloc
from twinlog_client import AsyncClient, NewRecord

async def poll_consumer():
    async with await AsyncClient.connect(sys.argv[1:]) as client:
        pages = client.consume()
        await anext(pages)
        for _ in range(20_000):
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(0.0002):
                    await anext(pages)
        await client.append([NewRecord.put("payment", "1")], group=0)
        assert len((await anext(pages)).records) == 1
    gc.collect()
    print(tracemalloc.get_traced_memory()[0])

tracemalloc.start()
asyncio.run(poll_consumer())
"""

with LocalCluster() as cluster:
    cluster.wait_until_paired()
    program = ASYNCIO_PROGRAM if "--control" in sys.argv else GEVENT_PROGRAM
    growth_bytes = int(subprocess.check_output([sys.executable, "-c", program, *cluster.endpoints], timeout=110))
report_result("less than 2 MiB", f"{growth_bytes / 2**20:.1f} MiB after 20,000 timeouts", growth_bytes < 2 << 20)
