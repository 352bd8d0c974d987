"""After a cut between a generated client and the nodes, the retry loop of docs/reference/api.md waits for TCP's retransmission timer.

Steps:
1. Start 2 nodes. Run the documented loop with its own channel options, and open a connection to each node.
2. Drop the packets between the client and the nodes for 29 s, while the loop repeats a payment.
3. Measure how long the loop goes on failing after a new channel has appended.

--control adds keepalive and a short reconnect backoff to the loop's channels. Duration: about 58 s.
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
import types
from pathlib import Path

from network_support import NetworkCluster
from support import append_with_retries, create_payment, grpc, log_pb2, log_pb2_grpc, report_result

CUT_S, MAX_DELAY_S = 29, 8
CONTROL_OPTIONS = [
    ("grpc.keepalive_time_ms", 2000),
    ("grpc.keepalive_timeout_ms", 2000),
    ("grpc.http2.ping_timeout_ms", 2000),
    ("grpc.max_reconnect_backoff_ms", 1000),
    ("grpc.min_reconnect_backoff_ms", 2000),
]


def create_tls_channel(address, options=()):
    ca, certificate, key = (Path(path).read_bytes() for path in cluster.get_tls_paths("client"))
    options = [*(CONTROL_OPTIONS if "--control" in sys.argv else options), ("grpc.enable_http_proxy", 0)]
    return grpc.secure_channel(address, grpc.ssl_channel_credentials(ca, key, certificate), options)


def load_documented_loop(addresses):
    blocks = re.findall(r"```python\n(.*?)```", Path("docs/reference/api.md").read_text(), re.S)
    setup, separator, loop = next(block for block in blocks if "Append(" in block).partition("payment = ")
    scope = {
        **vars(log_pb2),
        "LogStub": log_pb2_grpc.LogStub,
        "addresses": addresses,
        "details": b"details",
        "grpc": types.SimpleNamespace(RpcError=grpc.RpcError, insecure_channel=create_tls_channel),
        **{module.__name__: module for module in (collections, functools, itertools, random, time)},
    }
    exec(setup + "def send_payment():\n" + textwrap.indent(separator + loop, "    "), scope)
    for address in addresses:
        append_with_retries([scope["get_stub"](address)], create_payment(7, delta=100))
    return scope["send_payment"]


with NetworkCluster(group_count=8) as cluster:
    send_payment, reply_times = load_documented_loop(cluster.endpoints), []
    for site in "ab":
        cluster.add_rule(site, "ip saddr 10.201.4.1 drop")
        cluster.add_rule(site, "ip daddr 10.201.4.1 drop")
    thread = threading.Thread(target=lambda: reply_times.append((send_payment(), time.monotonic())[1]), daemon=True)
    thread.start()
    time.sleep(CUT_S)
    cluster.delete_rules()
    append_with_retries([cluster.create_stub(0)], create_payment(7))
    service_time = time.monotonic()
    thread.join(25)
    assert reply_times or thread.is_alive(), "the documented loop raised an exception"
    delay_s = (reply_times or [time.monotonic()])[0] - service_time

report_result(
    f"the loop has its result within {MAX_DELAY_S} s after the cut",
    f"after a cut of {CUT_S} s, the loop fails for {delay_s:.1f} s more",
    delay_s <= MAX_DELAY_S,
)
