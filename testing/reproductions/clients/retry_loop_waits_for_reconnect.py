"""The retry loop of docs/reference/api.md sends nothing to a node that has returned, until gRPC's reconnect backoff ends.

Steps:
1. Start 2 nodes. Run the documented loop, unchanged and with its own channels.
2. Kill both nodes, and restart them after 32 s (--outage-s).
3. Measure how long the loop goes on failing after a new channel has appended.

--control gives the loop's channels grpc.max_reconnect_backoff_ms=300.
Duration: about 55 s.
"""

import collections
import functools
import itertools
import random
import re
import sys
import textwrap
import threading
import time
from pathlib import Path

from support import (
    LocalCluster,
    append_with_retries,
    create_payment,
    create_stub,
    grpc,
    log_pb2,
    log_pb2_grpc,
    report_result,
)

OUTAGE_S = int(sys.argv[sys.argv.index("--outage-s") + 1]) if "--outage-s" in sys.argv else 32
MAX_DELAY_S = 4


def load_documented_loop(addresses):
    blocks = re.findall(r"```python\n(.*?)```", Path("docs/reference/api.md").read_text(), re.S)
    setup, separator, loop = next(block for block in blocks if "Append(" in block).partition("payment = ")
    scope = {
        **vars(log_pb2),
        "LogStub": log_pb2_grpc.LogStub,
        "addresses": addresses,
        "details": b"details",
        **{module.__name__: module for module in (collections, functools, grpc, itertools, random, time)},
    }
    exec(setup + "def send_payment():\n" + textwrap.indent(separator + loop, "    "), scope)
    if "--control" in sys.argv:
        scope["get_stub"] = functools.cache(create_stub)
    return scope["send_payment"]


with LocalCluster(group_count=8) as cluster:
    cluster.wait_until_paired()
    append_with_retries([create_stub(cluster.endpoints[0])], create_payment(7, delta=100))
    send_payment, reply_times = load_documented_loop(cluster.endpoints), []
    send_payment()
    cluster.inject_fault("kill", "--target", "nodes")
    thread = threading.Thread(target=lambda: reply_times.append((send_payment(), time.monotonic())[1]), daemon=True)
    thread.start()
    time.sleep(OUTAGE_S)
    cluster.run_command("local", "heal")
    append_with_retries([create_stub(address) for address in cluster.endpoints], create_payment(7))
    service_time = time.monotonic()
    thread.join(150)
    assert reply_times or thread.is_alive(), "the documented loop raised an exception"
    delay_s = (reply_times or [time.monotonic()])[0] - service_time

report_result(
    f"the loop has its result within {MAX_DELAY_S} s after the cluster serves again",
    f"after an outage of {OUTAGE_S} s, the loop fails for {delay_s:.1f} s more",
    delay_s <= MAX_DELAY_S,
)
