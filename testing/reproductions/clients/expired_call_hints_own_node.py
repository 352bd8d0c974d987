"""In a rack cut, a leader with a stalled disk is replaced. The retry loop of docs/reference/api.md starts at that former leader.

The loop is read from docs/reference/api.md, and runs unchanged.
With --control the rack cut is the only fault.
"""

import collections
import contextlib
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

WAIT_S = 30
attempt_counts, replies = collections.Counter(), []


def load_documented_loop(addresses):
    """Returns a function that runs the documented loop, with its first attempt at addresses[0]."""
    block = next(
        block
        for block in re.findall(r"```python\n(.*?)```", Path("docs/reference/api.md").read_text(), re.S)
        if "Append(" in block
    )
    setup, separator, loop = block.partition("payment = ")
    scope = {
        **vars(log_pb2),
        "LogStub": log_pb2_grpc.LogStub,
        "addresses": addresses,
        "details": b"details",
        **{module.__name__: module for module in (collections, functools, grpc, itertools, random, time)},
    }
    exec(setup + "def send_payment():\n" + textwrap.indent(separator + loop, "    "), scope)
    get_cached_stub = functools.cache(create_stub)
    scope["get_stub"] = lambda address: attempt_counts.update([address]) or get_cached_stub(address)
    scope["nodes"] = collections.deque(addresses)
    return scope["send_payment"]


with LocalCluster(node_count=2, group_count=8) as cluster:
    cluster.wait_until_paired()
    stubs = [create_stub(address) for address in cluster.endpoints]
    leader_ids = [
        append_with_retries(stubs, create_payment(group, delta=100)).header.leader_node_id for group in range(8)
    ]
    leader_id, follower_id = leader_ids[7], 1 - leader_ids[7]
    forwarded_group = leader_ids.index(follower_id)
    append_with_retries([stubs[leader_id]], create_payment(forwarded_group))
    if "--control" not in sys.argv:
        cluster.inject_fault("slow_disk", "--target", f"node:{leader_id}", "--delay-ms", 40_000)
    cluster.inject_fault("cut", "--from", "rack-a", "--to", "rack-b")
    append_with_retries([stubs[follower_id]], create_payment(7))
    with contextlib.suppress(grpc.RpcError):  # Any forwarded call shows the node that its link is silent.
        stubs[leader_id].Append(create_payment(forwarded_group), timeout=0.5)

    send_payment = load_documented_loop([cluster.endpoints[leader_id], cluster.endpoints[follower_id]])
    thread = threading.Thread(target=lambda: replies.append(send_payment()), daemon=True)
    thread.start()
    thread.join(WAIT_S)
    counts = {cluster.endpoints.index(address): count for address, count in list(attempt_counts.items())}
    reply_count = len(replies)
    cluster.inject_fault("kill", "--target", f"node:{leader_id}")

report_result(
    f"the payment has a result within {WAIT_S} s, since node {follower_id} serves its group",
    f"{reply_count} results; attempts by node: {counts}",
    reply_count == 1,
)
