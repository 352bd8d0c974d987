"""A service with 2,000 concurrent asyncio appends gets SIGINT, catches KeyboardInterrupt, and waits for its calls to end.

Each call has a timeout of 2 s, so all must end. That is repeated up to 100 times. With --control the event loop handles
the signal, so that no exception is raised.
"""

import asyncio
import os
import random
import signal
import subprocess
import sys
import time

from support import LocalCluster, report_result
from twinlog_client import AsyncClient, NewRecord, TwinlogError

TASK_COUNT, ROUND_COUNT, WAIT_S = 2000, 100, 4
# asyncio itself can lose the one callback that the exception interrupts.
MAX_LOST_COUNT = 2


async def send_payments(client, is_stopping):
    while not is_stopping.is_set():
        try:
            await client.append([NewRecord.add_to_balance("alice", 1)], timeout=2)
        except TwinlogError:
            pass


def count_unfinished_calls(endpoints):
    loop, is_stopping = asyncio.new_event_loop(), asyncio.Event()
    loop.set_exception_handler(lambda *_: None)
    signal.signal(signal.SIGINT, signal.default_int_handler)
    if "--control" in sys.argv:
        loop.add_signal_handler(signal.SIGINT, loop.stop)
    client = loop.run_until_complete(AsyncClient.connect(endpoints))
    tasks = [loop.create_task(send_payments(client, is_stopping)) for _ in range(TASK_COUNT)]
    with subprocess.Popen(["sh", "-c", f"sleep {random.uniform(0.3, 0.5):.3f}; kill -INT {os.getpid()}"]):
        try:
            timer = loop.call_later(3, loop.stop)
            loop.run_forever()
        except KeyboardInterrupt:
            pass
    timer.cancel()
    is_stopping.set()
    _, pending_tasks = loop.run_until_complete(asyncio.wait(tasks, timeout=WAIT_S))
    loop.close()
    return len(pending_tasks)


with LocalCluster() as cluster:
    cluster.wait_until_paired()
    counts = []
    deadline = time.monotonic() + 150
    while len(counts) < ROUND_COUNT and max(counts, default=0) <= MAX_LOST_COUNT and time.monotonic() < deadline:
        counts.append(count_unfinished_calls(cluster.endpoints))

report_result(
    f"at most {MAX_LOST_COUNT} calls without a result {WAIT_S} s after each signal",
    f"calls without a result, by round: {counts}",
    max(counts) <= MAX_LOST_COUNT,
)
