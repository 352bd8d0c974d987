"""Records payments and balance reads at every replica of some groups, and checks them against the final logs."""

import bisect
import itertools
import os
import threading
import time
from dataclasses import dataclass

from support import create_payment, create_stub, grpc, log_pb2

CALL_TIMEOUT_S = 1
CALL_INTERVAL_S = 0.02
RETRY_INTERVAL_S = 0.05


@dataclass
class Observation:
    """A successful call. payment_id and reply are None for a read."""

    start_time: float
    end_time: float
    generation: int
    balance: int
    payment_id: bytes | None = None
    reply: object = None


class History:
    """Each endpoint has its own writer and reader with no_forward, so that a stale leader keeps getting calls."""

    def __init__(self, value_bytes):
        self.value_bytes, self.observations, self.threads = value_bytes, {}, []
        self.writable_groups, self.stop_event = set(), threading.Event()

    def start_clients(self, address, groups):
        stub = create_stub(address)
        for group, target in itertools.product(
            groups, (self.write_payments, self.read_balances)
        ):
            self.observations.setdefault(group, [])
            self.threads.append(
                threading.Thread(target=target, args=(stub, group), daemon=True)
            )
            self.threads[-1].start()

    def stop_clients(self):
        self.stop_event.set()
        for thread in self.threads:
            thread.join()

    def write_payments(self, stub, group):
        request = None
        while not self.stop_event.wait(CALL_INTERVAL_S):
            if group not in self.writable_groups:
                continue
            if request is None:
                request, start_time = create_payment(group), time.monotonic()
                request.records.add(
                    value=request.idempotency_key + os.urandom(self.value_bytes)
                )
                request.no_forward = True
            if reply := try_call(stub.Append, request):
                state = (
                    reply.header.generation,
                    reply.balances[0],
                    request.idempotency_key,
                    reply,
                )
                self.observations[group].append(
                    Observation(start_time, time.monotonic(), *state)
                )
                request = None

    def read_balances(self, stub, group):
        while not self.stop_event.wait(CALL_INTERVAL_S):
            start_time = time.monotonic()
            if reply := try_call(
                stub.Get,
                log_pb2.GetRequest(group=group, keys=[b"alice"], no_forward=True),
            ):
                state = (
                    reply.header.generation,
                    int(reply.results[0].record.value or 0),
                )
                self.observations[group].append(
                    Observation(start_time, time.monotonic(), *state)
                )

    def list_payments(self, group):
        return [
            observation for observation in self.observations[group] if observation.reply
        ]

    def list_unavailable_groups(self, start_time):
        """Returns the groups in which no call that started after start_time has succeeded."""
        return [
            group
            for group, observations in self.observations.items()
            if all(
                observation.start_time < start_time
                for observation in observations[-10:]
            )
        ]

    def check_group(self, group, records):
        """Returns the number of violations of each kind. records is the final log of group."""
        payment_ids = [record.value[:16] for record in records[1::2]]
        payments = self.list_payments(group)
        lost = [
            it
            for it in payments
            if payment_ids[it.balance - 1 : it.balance] != [it.payment_id]
        ]
        ordered = sorted(self.observations[group], key=lambda it: it.end_time)
        end_times = [it.end_time for it in ordered]
        newest_states = list(
            itertools.accumulate(
                ((it.generation, it.balance) for it in ordered), max, initial=(0, 0)
            )
        )
        return {
            "lost_protected": sum(
                it.reply.tail_protected or it.reply.copies == 2 for it in lost
            ),
            "lost": len(lost),
            "duplicated": len(payment_ids) - len(set(payment_ids)),
            "wrong_offset": sum(
                it.reply.first_offset != 2 * (it.balance - 1) for it in payments
            ),
            "uncommitted_read": sum(
                not it.reply and it.balance > len(payment_ids) for it in ordered
            ),
            "stale": sum(
                (it.generation, it.balance - bool(it.reply))
                < newest_states[bisect.bisect(end_times, it.start_time)]
                for it in ordered
            ),
        }


def try_call(method, request):
    """Returns the reply, or None after an error and RETRY_INTERVAL_S."""
    try:
        return method(request, timeout=CALL_TIMEOUT_S)
    except grpc.RpcError:
        time.sleep(RETRY_INTERVAL_S)


def read_log(addresses, group, timeout_s=30):
    records, deadline = [], time.monotonic() + timeout_s
    for stub in itertools.cycle(map(create_stub, addresses)):
        assert time.monotonic() < deadline, (
            f"group {group} is not readable after timeout_s={timeout_s}"
        )
        if reply := try_call(
            stub.Read, log_pb2.ReadRequest(group=group, from_offset=len(records))
        ):
            records += reply.records
            if len(records) >= reply.end_offset:
                return records
