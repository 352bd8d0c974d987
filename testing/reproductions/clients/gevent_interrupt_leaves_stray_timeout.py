"""An interrupt of a Python call under gevent can leave a timer, which raises in the same greenlet 0.5 s later.

Steps, on 2 nodes with default settings and no fault:
1. In a monkey-patched program, three greenlets append records, and the main greenlet iterates a consumer.
2. A signal handler raises KeyboardInterrupt if the main greenlet is running inside `next`. With --control it never raises.
3. After each interrupt the program continues, for up to 10 s.

Expected: the iterator raises nothing else. Duration: about 15 s. Needs gevent.
"""

import subprocess
import sys

from support import IS_CONTROL, LocalCluster, report_result

PROGRAM = f"""
from gevent import monkey; monkey.patch_all()
import os, signal, sys, time, gevent
from twinlog_client import Client, NewRecord

def raise_interrupt(*_):
    global is_armed
    if is_armed and gevent.getcurrent() is main_greenlet:
        is_armed = False
        raise KeyboardInterrupt

def append_records():
    while True:
        client.append([NewRecord.put("payment", "1")], group=0)

client, main_greenlet, is_armed = Client.connect(sys.argv[1:]), gevent.getcurrent(), False
writers = [gevent.spawn(append_records) for _ in range(3)]
pages, end_time, result = client.consume(), time.monotonic() + 10, "nothing"
signal.signal(signal.SIGALRM, raise_interrupt)
signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
while time.monotonic() < end_time and result == "nothing":
    try:
        try:
            is_armed = {not IS_CONTROL}
            next(pages)
        finally:
            is_armed = False
    except KeyboardInterrupt:
        pass
    except BaseException as error:
        result = repr(error)
print(result, flush=True)
os._exit(0)
"""

with LocalCluster() as cluster:
    cluster.wait_until_paired()
    output = subprocess.check_output([sys.executable, "-c", PROGRAM, *cluster.endpoints], timeout=60, text=True)
report_result("the iterator raises nothing else", f"it raises {output}", output.strip() == "nothing")
