"""The retry loop of docs/reference/api.md starts at a node that is cut off from the cluster, while the group's first leader is down.

The other replica leads, and every other node serves the group. The loop is read from docs/reference/api.md, and runs unchanged.
With --control the first leader is not killed.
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
    decode_error,
    grpc,
    log_pb2,
    log_pb2_grpc,
    report_result,
    wait_until,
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


def has_replica(address):
    try:
        return bool(create_stub(address).Read(log_pb2.ReadRequest(group=7, no_forward=True), timeout=5))
    except grpc.RpcError as error:
        return "has no replica" not in error.details()


def get_hint(stub):
    try:
        stub.Append(create_payment(7), timeout=0.25)
    except grpc.RpcError as error:
        return decode_error(error).leader_address


with LocalCluster(node_count=6, group_count=8) as cluster:
    cluster.wait_until_paired()
    endpoints = cluster.endpoints
    leader_id = append_with_retries([create_stub(endpoints[0])], create_payment(7, delta=100)).header.leader_node_id
    isolated_id = next(
        node_id
        for node_id, address in enumerate(endpoints)
        if node_id % 2 == leader_id % 2 and not has_replica(address)
    )
    append_with_retries([create_stub(endpoints[isolated_id])], create_payment(7))
    for destination in ("nodes", "witness"):
        cluster.inject_fault("cut", "--from", f"node:{isolated_id}", "--to", destination)
    if "--control" not in sys.argv:
        cluster.inject_fault("kill", "--target", f"node:{leader_id}")
    for node_id, address in enumerate(endpoints):
        if node_id not in (leader_id, isolated_id):
            append_with_retries([create_stub(address)], create_payment(7))
    isolated_stub = create_stub(endpoints[isolated_id])
    print("the isolated node's hint:", wait_until(lambda: get_hint(isolated_stub), 15), "of", endpoints)

    send_payment = load_documented_loop(endpoints[isolated_id:] + endpoints[:isolated_id])
    thread = threading.Thread(target=lambda: replies.append(send_payment()), daemon=True)
    thread.start()
    thread.join(WAIT_S)
    assert replies or thread.is_alive(), "the documented loop raised an exception"
    counts = {endpoints.index(address): count for address, count in list(attempt_counts.items())}

report_result(
    f"the payment has a result within {WAIT_S} s, since four nodes serve its group",
    f"{len(replies)} results; attempts by node: {counts} (node {isolated_id} is cut off, node {leader_id} led first)",
    bool(replies),
)
