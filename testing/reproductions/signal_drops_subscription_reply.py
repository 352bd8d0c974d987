"""A blocking Python subscription is interrupted by a signal handler that raises, and is then read again.

SIGALRM bounds each wait, since the iterator has no timeout. A writer appends a record every 0.1 to 0.4 s.
With --control the handler does not raise.
"""

import random
import signal
import sys
import threading
import time

from support import LocalCluster, report_result
from twinlog_client import Client, NewRecord

RECORD_COUNT, WAIT_LIMIT_S = 60, 0.21
is_waiting = False


def handle_alarm(*_):
    if is_waiting and "--control" not in sys.argv:
        raise TimeoutError


def append_records(client, is_done):
    for index in range(RECORD_COUNT + 50):
        if is_done.wait(random.uniform(0.1, 0.4)):
            return
        client.append([NewRecord.put("key", str(index))], group=0)


with LocalCluster() as cluster:
    cluster.wait_until_paired()
    client, is_done = Client.connect(cluster.endpoints, timeout=20), threading.Event()
    writer = threading.Thread(target=append_records, args=(client, is_done), daemon=True)
    writer.start()
    signal.signal(signal.SIGALRM, handle_alarm)
    subscription, offsets, timeout_count = client.subscribe(0, 0), [], 0
    deadline = time.monotonic() + 120
    while not offsets or offsets[-1] < RECORD_COUNT:
        assert time.monotonic() < deadline, f"only {len(offsets)} records have arrived after 120 s"
        reply = None
        try:
            is_waiting = True
            signal.setitimer(signal.ITIMER_REAL, WAIT_LIMIT_S)
            reply = next(subscription)
        except TimeoutError:
            timeout_count += 1
        is_waiting = False
        signal.setitimer(signal.ITIMER_REAL, 0)
        if reply is not None:
            offsets += [record.offset for record in reply.records]
    is_done.set()
    writer.join()

missing_offsets = sorted(set(range(offsets[-1])) - set(offsets))
report_result(
    "every offset once, in order",
    f"missing offsets {missing_offsets} after {timeout_count} interrupted waits",
    offsets == list(range(len(offsets))),
)
