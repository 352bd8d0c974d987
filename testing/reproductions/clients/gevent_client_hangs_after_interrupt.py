# Expected failure: the bug is open.
"""Under gevent, the Python client must keep working after an exception of a signal handler.

Steps, with default settings and no fault:
1. A monkey-patched program runs 100 greenlets that call `get` in a loop. Its main greenlet catches `KeyboardInterrupt`.
2. Send it SIGINT, as Ctrl-C does. Repeat that up to 60 times while its calls still complete. --control sends no signal.
3. The program then connects a new client and appends a record, with the default timeout of 5 s.

Expected: calls complete after each signal, and the append returns. Duration: up to 30 s. Needs gevent.
"""

import signal
import subprocess
import sys
import time

from support import LocalCluster, report_result

PROGRAM = """
from gevent import monkey; monkey.patch_all()
import os, signal, sys, time, gevent
from twinlog_client import Client, NewRecord

signal.signal(signal.SIGINT, signal.default_int_handler)
client, last_reply_time = Client.connect(sys.argv[1:]), time.monotonic()

def call_repeatedly():
    global last_reply_time
    while True:
        try:
            client.get(["alice"])
            last_reply_time = time.monotonic()
        except KeyboardInterrupt:
            pass

workers = [gevent.spawn(call_repeatedly) for _ in range(100)]
gevent.sleep(0.5)
while True:
    try:
        print("ready", flush=True)
        gevent.sleep(0.3)
    except KeyboardInterrupt:
        pass
    stall_time = time.monotonic()
    while last_reply_time < stall_time and time.monotonic() < stall_time + 8:
        gevent.sleep(0.01)
    if last_reply_time < stall_time or os.path.exists(os.environ["STOP_PATH"]):
        break
result = "no result after 8 s"
with gevent.Timeout(8, False):
    result = f"offset {Client.connect(sys.argv[1:]).append([NewRecord.put('payment', '1')]).first_offset}"
print(f"live_workers={sum(not worker.dead for worker in workers)}, new client: {result}", flush=True)
"""
MAX_SIGNAL_COUNT = 60

with LocalCluster() as cluster:
    cluster.wait_until_paired()
    stop_path, signal_count = cluster.directory / "stop", 0
    with open(cluster.directory / "stderr", "w") as error_file:
        command = ["env", f"STOP_PATH={stop_path}", sys.executable, "-c", PROGRAM, *cluster.endpoints]
        process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=error_file, text=True)
    try:
        while (line := process.stdout.readline().strip()) == "ready":
            time.sleep(0.05)
            signal_count += 1
            if signal_count > MAX_SIGNAL_COUNT:
                stop_path.touch()
            elif "--control" not in sys.argv:
                process.send_signal(signal.SIGINT)
    finally:
        process.kill()
    print((cluster.directory / "stderr").read_text()[-900:])
assert "new client" in line, f"the program ended with {line!r}"
report_result("the append returns", f"after {min(signal_count, MAX_SIGNAL_COUNT)} rounds: {line}", "offset" in line)
