"""Uses twinlog through generated gRPC stubs: appends, retries, balances, reads and a subscription.

Any node accepts any call, so this client needs no routing. It only has to retry correctly.
"""

import argparse
import itertools
import os
import sys
import time
import uuid
from collections.abc import Callable
from typing import TypeVar

import grpc

from twinlog.v1 import log_pb2, log_pb2_grpc

ATTEMPT_TIMEOUT_S = 2.0
RETRY_INTERVAL_S = 0.1
TRANSIENT_CODES = {
    log_pb2.ERROR_CODE_NOT_LEADER,
    log_pb2.ERROR_CODE_UNAVAILABLE,
    log_pb2.ERROR_CODE_OVERLOADED,
    log_pb2.ERROR_CODE_DEADLINE_EXCEEDED,
}

Reply = TypeVar("Reply")


class CallError(Exception):
    """A failed call. `error.outcome` covers all of its attempts."""

    def __init__(self, error: log_pb2.Error) -> None:
        outcome = "not applied" if error.outcome == log_pb2.OUTCOME_NOT_APPLIED else "outcome unknown"
        super().__init__(f"{outcome}: {error.message}")
        self.error = error


def decode_error(failure: grpc.RpcError) -> log_pb2.Error:
    """Returns the error in the trailer. A failure without one comes from the transport, and is unknown."""
    for trailer in failure.trailing_metadata() or ():
        if trailer.key == "twinlog-error-bin":
            return log_pb2.Error.FromString(trailer.value)
    return log_pb2.Error(code=log_pb2.ERROR_CODE_UNAVAILABLE, message=failure.details() or "transport failure")


class GroupClient:
    """Makes one call at a time to one group, and moves to the next endpoint after a transient error."""

    def __init__(self, endpoints: list[str], group: int, timeout_s: float) -> None:
        self.group = group
        self.timeout_s = timeout_s
        self.stubs = itertools.cycle([log_pb2_grpc.LogStub(grpc.insecure_channel(address)) for address in endpoints])
        self.stub = next(self.stubs)
        self.producer_id = str(uuid.uuid4())
        self.last_sequence = 0
        self.generation = self.get_records(b"generation").header.generation

    def call_with_retries(self, send_attempt: Callable[[], Reply], is_write: bool) -> Reply:
        deadline = time.monotonic() + self.timeout_s
        has_unknown_attempt = False
        while True:
            try:
                return send_attempt()
            except grpc.RpcError as failure:
                error = decode_error(failure)
            has_unknown_attempt |= is_write and error.outcome == log_pb2.OUTCOME_UNKNOWN
            if error.code not in TRANSIENT_CODES or time.monotonic() > deadline:
                # Only a logged refusal proves that an earlier unknown attempt was not applied.
                is_unknown = has_unknown_attempt and not error.logged
                error.outcome = log_pb2.OUTCOME_UNKNOWN if is_unknown else log_pb2.OUTCOME_NOT_APPLIED
                raise CallError(error)
            self.stub = next(self.stubs)
            time.sleep(RETRY_INTERVAL_S)

    def append_records(self, *records: log_pb2.NewRecord, absent_key: bytes | None = None) -> log_pb2.AppendReply:
        """Appends atomically and at most once: every attempt has the same producer ID, sequence and generation."""
        self.last_sequence += 1
        request = log_pb2.AppendRequest(
            group=self.group,
            records=records,
            conditions=[log_pb2.Condition(key_absent=absent_key)] if absent_key else [],
            producer_id=self.producer_id,
            sequence=self.last_sequence,
            confirmed_sequence=self.last_sequence - 1,
            generation=self.generation,
        )
        return self.call_with_retries(lambda: self.stub.Append(request, timeout=ATTEMPT_TIMEOUT_S), is_write=True)

    def get_records(self, *keys: bytes) -> log_pb2.GetReply:
        request = log_pb2.GetRequest(group=self.group, keys=keys)
        return self.call_with_retries(lambda: self.stub.Get(request, timeout=ATTEMPT_TIMEOUT_S), is_write=False)

    def read_records(self, from_offset: int) -> log_pb2.ReadReply:
        request = log_pb2.ReadRequest(group=self.group, from_offset=from_offset, generation=self.generation)
        return self.call_with_retries(lambda: self.stub.Read(request, timeout=ATTEMPT_TIMEOUT_S), is_write=False)

    def receive_records(self, from_offset: int, record_count: int) -> list[log_pb2.Record]:
        """Subscribes until `record_count` records have arrived. A retry resumes after the last record."""
        records: list[log_pb2.Record] = []

        def subscribe() -> list[log_pb2.Record]:
            request = log_pb2.SubscribeRequest(
                group=self.group, from_offset=from_offset + len(records), generation=self.generation
            )
            replies = self.stub.Subscribe(request, timeout=self.timeout_s)
            while len(records) < record_count:
                records.extend(next(replies).records)
            replies.cancel()
            return records[:record_count]

        return self.call_with_retries(subscribe, is_write=False)


def transfer_money(client: GroupClient, transfer_id: bytes, source: bytes, destination: bytes, amount: int) -> str:
    """Moves money in one round trip. The record under `transfer_id` makes it idempotent across restarts."""
    try:
        reply = client.append_records(
            log_pb2.NewRecord(key=source, add=log_pb2.BalanceChange(delta=-amount, minimum=0)),
            log_pb2.NewRecord(key=destination, add=log_pb2.BalanceChange(delta=amount)),
            log_pb2.NewRecord(key=transfer_id, value=b"completed"),
            absent_key=transfer_id,
        )
    except CallError as failure:
        if failure.error.code == log_pb2.ERROR_CODE_CONDITION_FAILED:
            return "already applied"
        if failure.error.code == log_pb2.ERROR_CODE_OVERDRAFT:
            return "insufficient funds"
        raise
    return f"new balances {list(reply.balances)}"


def run_payments(client: GroupClient) -> None:
    prefix = client.producer_id.encode() + b"/"
    alice, bob = prefix + b"alice", prefix + b"bob"
    deposit = client.append_records(log_pb2.NewRecord(key=alice, add=log_pb2.BalanceChange(delta=100)))
    print(f"deposit: balance {deposit.balances[0]}")
    for transfer_id, amount in [("t1", 30), ("t1", 30), ("t2", 500)]:
        result = transfer_money(client, prefix + transfer_id.encode(), alice, bob, amount)
        print(f"transfer {transfer_id} of {amount}: {result}")
    print("get:", [int(result.record.value) for result in client.get_records(alice, bob).results])
    print("read:", [record.value for record in client.read_records(deposit.first_offset).records])
    print("subscribe:", [record.value for record in client.receive_records(deposit.first_offset, 4)])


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
        sys.exit(f"error: {failure}")


if __name__ == "__main__":
    main()
