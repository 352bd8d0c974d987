"""In a gevent worker, a thread that follows a subscription does not stop the worker's other threads.

Steps:
1. Start 2 nodes with 1 group.
2. Run a program that applies gevent's monkey patches, as a gevent worker of gunicorn or Celery does. --control omits them.
3. In it, one thread follows a subscription, and the main thread sends 10 payments with the same client.

Expected: 10 payments within 15 s. docs/reference/python.md says to share a client between threads, and does not exclude gevent.
Duration: about 20 s. Needs gevent.
"""

import subprocess
import sys

from support import ProcessCluster, report_result
from namespace_support import IS_CONTROL

PATCH = "from gevent import monkey; monkey.patch_all()"
PROGRAM = """
import sys, threading, time
from twinlog_client import Client, NewRecord

client = Client.connect([sys.argv[1]])
print("connected", flush=True)

def consume_records():
    for _ in client.subscribe(0, 0):
        pass

threading.Thread(target=consume_records, daemon=True).start()
for index in range(10):
    time.sleep(0.05)
    client.append([NewRecord.add_to_balance("alice", 1)], idempotency_key=f"order-{index}")
    print("paid", flush=True)
"""

with ProcessCluster(2) as cluster:
    cluster.start_cluster(1)
    command = [
        "timeout",
        "--signal=KILL",
        "15",
        sys.executable,
        "-c",
        ("" if IS_CONTROL else PATCH) + PROGRAM,
        cluster.endpoints[0],
    ]
    result = subprocess.run(command, capture_output=True, text=True)
    assert "connected" in result.stdout, f"the program has not connected: {result.stderr}"

payment_count = result.stdout.count("paid")
report_result(
    "10 payments",
    f"{payment_count} payments, exit status {result.returncode}, standard error {result.stderr!r}",
    payment_count == 10,
)
