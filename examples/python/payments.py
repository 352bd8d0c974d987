"""Payments through generated gRPC stubs.

A payment is one append with an idempotency key. It has one result, whichever process repeats it on whichever node, so
the client keeps no state: it repeats the request until it has that result.
"""

import argparse
import itertools
import os
import random
import sys
import threading
import time
import uuid
from collections.abc import Callable
from dataclasses import dataclass
from typing import TypeVar

import grpc

from twinlog.v1 import log_pb2, log_pb2_grpc

# The timeouts of successive attempts. The first is short, because a node without power sends no error.
ATTEMPT_TIMEOUTS_S = (0.25, 0.5, 1.0, 2.0)
# A node sends a reply each second, also without records.
SUBSCRIPTION_SILENCE_TIMEOUT_S = 3.0
# By default, a channel fails the calls to a node that has returned for up to 120 s.
CHANNEL_OPTIONS = [
    ("grpc.max_reconnect_backoff_ms", 1000),
    ("grpc.min_reconnect_backoff_ms", 5000),  # The timeout of a connection attempt.
    ("grpc.keepalive_time_ms", 3000),
    ("grpc.keepalive_timeout_ms", 5000),
    ("grpc.http2.ping_timeout_ms", 5000),
]
MAX_BACKOFF_S = 0.5
MAX_AMOUNT = 2**63 - 1
TRANSIENT_CODES = {
    log_pb2.ERROR_CODE_UNAVAILABLE,
    log_pb2.ERROR_CODE_FORWARDING_REFUSED,
    log_pb2.ERROR_CODE_OVERLOADED,
    log_pb2.ERROR_CODE_DEADLINE_EXCEEDED,
    log_pb2.ERROR_CODE_INSUFFICIENT_COPIES,
}
DECLINE_CODES = {log_pb2.ERROR_CODE_OVERDRAFT, log_pb2.ERROR_CODE_BALANCE_OVERFLOW, log_pb2.ERROR_CODE_NOT_A_BALANCE}

Reply = TypeVar("Reply")


class CallError(Exception):
    """A call without a result. An earlier attempt may have applied a payment, so repeat it with the same ID."""

    def __init__(self, error: log_pb2.Error) -> None:
        super().__init__(error.message)
        self.error = error


@dataclass(frozen=True)
class Applied:
    first_offset: int
    balances: tuple[int, ...]


@dataclass(frozen=True)
class Declined:
    reason: str


def decode_error(failure: grpc.RpcError) -> log_pb2.Error:
    """Returns the error in the trailer. A failure without one comes from the transport."""
    for trailer in failure.trailing_metadata() or ():
        if trailer.key == "twinlog-error-bin":
            return log_pb2.Error.FromString(trailer.value)
    return log_pb2.Error(code=log_pb2.ERROR_CODE_UNAVAILABLE, message=failure.details() or "transport failure")


class GroupClient:
    """Calls one group through any node. Threads can share it."""

    def __init__(self, endpoints: list[str], group: int, timeout_s: float) -> None:
        self.group = group
        self.timeout_s = timeout_s
        self.endpoints = endpoints
        # Selects the node for first attempts. A random start spreads the processes over the nodes.
        self.endpoint_index = random.randrange(len(endpoints))
        self.stubs: dict[str, log_pb2_grpc.LogStub] = {}

    def get_stub(self, address: str) -> log_pb2_grpc.LogStub:
        if address not in self.stubs:
            self.stubs[address] = log_pb2_grpc.LogStub(grpc.insecure_channel(address, CHANNEL_OPTIONS))
        return self.stubs[address]

    def call_with_retries(self, send_attempt: Callable[[log_pb2_grpc.LogStub, float], Reply]) -> Reply:
        """Repeats `send_attempt(stub, timeout_s)` after each transient error, at the hinted node or the next one."""
        deadline = time.monotonic() + self.timeout_s
        error = log_pb2.Error()
        for attempt_index in itertools.count():
            if not error.leader_address:
                endpoint_index = self.endpoint_index
            address = error.leader_address or self.endpoints[endpoint_index]
            timeout_s = ATTEMPT_TIMEOUTS_S[min(attempt_index, len(ATTEMPT_TIMEOUTS_S) - 1)]
            try:
                return send_attempt(self.get_stub(address), timeout_s)
            except grpc.RpcError as failure:
                error = decode_error(failure)
            if error.code not in TRANSIENT_CODES or time.monotonic() > deadline:
                break
            # The hints of hinted nodes can form a cycle.
            if error.leader_address == address or address != self.endpoints[endpoint_index]:
                error.leader_address = ""
            if not error.leader_address and endpoint_index == self.endpoint_index:
                self.endpoint_index = (endpoint_index + 1) % len(self.endpoints)
            time.sleep(random.uniform(0, min(0.01 * attempt_index**2, MAX_BACKOFF_S)))
        raise CallError(error)


def append_payment(client: GroupClient, payment_id: bytes, *records: log_pb2.NewRecord) -> Applied | Declined:
    """Returns the one result of `payment_id`. Raises ValueError if that ID belongs to another payment."""
    if not payment_id:
        # An empty idempotency key is no key, so each retry would pay again.
        raise ValueError("payment_id is empty")
    request = log_pb2.AppendRequest(group=client.group, idempotency_key=payment_id, records=records)
    try:
        reply = client.call_with_retries(lambda stub, timeout_s: stub.Append(request, timeout=timeout_s))
    except CallError as failure:
        if failure.error.code == log_pb2.ERROR_CODE_IDEMPOTENCY_MISMATCH:
            raise ValueError(f"payment_id {payment_id!r} was used for another payment") from failure
        if failure.error.code in DECLINE_CODES:
            return Declined(log_pb2.ErrorCode.Name(failure.error.code).removeprefix("ERROR_CODE_"))
        raise
    return Applied(reply.first_offset, tuple(reply.balances))


def check_amount(amount: int) -> None:
    if type(amount) is not int or not 0 < amount <= MAX_AMOUNT:
        raise ValueError(f"amount is {amount!r}, but must be an integer from 1 to {MAX_AMOUNT}, in minor units")


def deposit_money(client: GroupClient, deposit_id: bytes, account: bytes, amount: int) -> Applied | Declined:
    check_amount(amount)
    return append_payment(client, deposit_id, log_pb2.NewRecord(key=account, add=log_pb2.BalanceChange(delta=amount)))


def transfer_money(
    client: GroupClient, transfer_id: bytes, source: bytes, destination: bytes, amount: int
) -> Applied | Declined:
    """Moves money between two accounts of the client's group, atomically."""
    check_amount(amount)
    debit = log_pb2.NewRecord(key=source, add=log_pb2.BalanceChange(delta=-amount, minimum=0))
    credit = log_pb2.NewRecord(key=destination, add=log_pb2.BalanceChange(delta=amount))
    return append_payment(client, transfer_id, debit, credit)


def get_balances(client: GroupClient, *accounts: bytes) -> list[int]:
    """Returns the balances at one point in time. An account that was never used has 0."""
    request = log_pb2.GetRequest(group=client.group, keys=accounts)
    reply = client.call_with_retries(lambda stub, timeout_s: stub.Get(request, timeout=timeout_s))
    return [int(result.record.value) if result.HasField("record") else 0 for result in reply.results]


def receive_records(client: GroupClient, from_offset: int, record_count: int) -> list[log_pb2.Record]:
    """Subscribes until `record_count` records have arrived. A retry resumes after the last one, in its generation."""
    records: list[log_pb2.Record] = []
    request = log_pb2.SubscribeRequest(group=client.group, from_offset=from_offset)

    def subscribe(stub: log_pb2_grpc.LogStub, _attempt_timeout_s: float) -> None:
        replies = stub.Subscribe(request, timeout=client.timeout_s)
        while len(records) < record_count:
            timer = threading.Timer(SUBSCRIPTION_SILENCE_TIMEOUT_S, replies.cancel)
            timer.start()
            try:
                reply = next(replies)
            finally:
                timer.cancel()
            records.extend(reply.records)
            request.from_offset += len(reply.records)
            request.generation = reply.header.generation
        replies.cancel()

    client.call_with_retries(subscribe)
    return records[:record_count]


def describe_result(result: Applied | Declined) -> str:
    return f"new balances {list(result.balances)}" if isinstance(result, Applied) else f"declined, {result.reason}"


def run_payments(client: GroupClient) -> None:
    # An application takes each ID from its order, and stores it before the first attempt. This prefix separates runs.
    prefix = f"{uuid.uuid4()}/".encode()
    alice, bob = prefix + b"alice", prefix + b"bob"
    deposit = deposit_money(client, prefix + b"d1", alice, 100)
    print(f"deposit: {describe_result(deposit)}")
    for transfer_id, amount in [("t1", 30), ("t1", 30), ("t2", 500)]:
        result = transfer_money(client, prefix + transfer_id.encode(), alice, bob, amount)
        print(f"transfer {transfer_id} of {amount}: {describe_result(result)}")
    print("get:", get_balances(client, alice, bob))
    if isinstance(deposit, Applied):
        print("subscribe:", [record.delta for record in receive_records(client, deposit.first_offset, 3)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--endpoints", default=os.environ.get("TWINLOG_ENDPOINTS"), help="HOST:PORT,... of any nodes")
    parser.add_argument("--group", type=int, default=0)
    parser.add_argument("--timeout", type=float, default=10.0, help="seconds for one call, with its retries")
    arguments = parser.parse_args()
    if not arguments.endpoints:
        parser.error("set --endpoints or TWINLOG_ENDPOINTS")
    try:
        run_payments(GroupClient(arguments.endpoints.split(","), arguments.group, arguments.timeout))
    except CallError as failure:
        sys.exit(f"error: outcome unknown: {failure}")


if __name__ == "__main__":
    main()
