"""Sends every kind of request with uneven traffic, and records each attempt. Usage: load.py SETTINGS_JSON OUTPUT_PATH"""

import asyncio
import bisect
import itertools
import json
import logging
import os
import pickle
import random
import re
import sys
import time

import twinlog_client
from support import grpc
from support import log_pb2 as pb

from connections import TLS_FILE_KINDS, create_stub, list_tls_paths
from model import LEDGER_PREFIX

SETTINGS, OUTPUT_PATH = json.loads(sys.argv[1]), sys.argv[2]
RANDOM = random.Random(SETTINGS["seed"])
NODE_COUNT = len(SETTINGS["endpoints"])
HAS_MANY_GROUPS = SETTINGS["group_count"] > 10
RETRY_CODES = {0, 4, 5, 6, 7, 8, 15, 18, 23, 24}
GROUP_COUNT, HAS_LEDGER = SETTINGS["group_count"], SETTINGS["has_ledger"]
CURSOR_NAMES = [
    "forward-0",
    "forward-1",
]  # Concurrent commits without rewind. "rewound" has one writer, and "archive" is a holding cursor.
output_file, counter, stubs, batch_streams = open(OUTPUT_PATH, "wb"), itertools.count(1), [], {}
deadline = time.monotonic() + SETTINGS["max_duration_s"]
is_stopping = is_finished = has_accounts = False
groups = []
logging.getLogger("asyncio").setLevel(logging.CRITICAL)


def draw_chance(probability):
    return RANDOM.random() < probability


def record_attempt(kind, start, node, transport, request, result, session=None, status=None, timeout_s=None):
    pickle.dump(
        (
            kind,
            start,
            time.monotonic(),
            node,
            transport,
            request.SerializeToString(),
            isinstance(result, pb.Error),
            result.SerializeToString(),
            session,
            status,
            timeout_s,
        ),
        output_file,
    )


def convert_error(error):
    trailer = dict(tuple(pair) for pair in error.trailing_metadata() or ()).get("twinlog-error-bin")
    result = pb.Error(message=str(error.details())) if trailer is None else pb.Error.FromString(trailer)
    return result, (error.code().name, error.details() or "", trailer is not None)


def convert_client_record(record):
    names = "offset key value delta previous_offset timestamp tombstone expires last_in_append logical_time source_group sequence"
    result = pb.Record(
        headers=convert_client_headers(record.headers), **{name: getattr(record, name) for name in names.split()}
    )
    if record.system_kind == "outbox":
        result.system.outbox.credit.CopyFrom(convert_client_credit(record.credit))
    elif record.hold:
        getattr(result.system, record.system_kind).CopyFrom(convert_client_hold(record.hold))
    elif record.system_kind:
        result.system.SetInParent()
    return result


def convert_client_headers(headers):
    return [pb.Header(key=key, value=value) for key, value in headers]


def convert_client_credit(credit):
    return pb.Credit(
        group=credit.group, key=credit.key, amount=credit.amount, headers=convert_client_headers(credit.headers)
    )


def convert_client_hold(hold):
    return pb.Hold(
        id=hold.id,
        key=hold.key,
        amount=hold.amount,
        deadline_ms=hold.deadline_ms,
        headers=convert_client_headers(hold.headers),
    )


def create_client_transfer(transfer):
    credits = [
        twinlog_client.Credit.to_account(
            credit.key,
            credit.amount,
            group=credit.group,
            require_existing=credit.require_existing,
            headers=[(header.key, header.value) for header in credit.headers],
        )
        for credit in transfer.credits
    ]
    result = (
        twinlog_client.Transfer.from_hold(transfer.hold_id, credits)
        if transfer.hold_id
        else twinlog_client.Transfer.from_account(transfer.payer.key, credits, minimum=transfer.payer.minimum)
    )
    hold = transfer.new_hold
    return result.with_hold(hold.id, hold.amount, hold.timeout_ms / 1000) if hold.id else result


def convert_client_result(result):
    if isinstance(result, twinlog_client.TwinlogError):
        return pb.Error(
            code="ERROR_CODE_" + result.code,
            outcome=int(result.not_applied),
            logged=result.logged,
            logged_on_one_copy=result.logged_on_one_copy,
            failed_index=result.failed_index,
            message=str(result),
        )
    header = pb.ReplyHeader(group=result.group, generation=result.generation)
    if isinstance(result, twinlog_client.AppendReply):
        return pb.AppendReply(
            header=header,
            first_offset=result.first_offset,
            copies=result.copies,
            balances=result.balances,
            deduplicated=result.deduplicated,
            payer_balance=result.payer_balance,
            credit_sequences=result.credit_sequences,
            tail_protected=result.tail_protected,
            credit_states=["CREDIT_STATE_" + state for state in result.credit_states],
        )
    if isinstance(result, twinlog_client.GetReply):
        return pb.GetReply(
            header=header,
            end_offset=result.end_offset,
            results=[pb.KeyResult(record=record and convert_client_record(record)) for record in result.records],
        )
    fields = {
        name: getattr(result, name)
        for name in "start_offset end_offset two_copy_offset incomplete starts_inside_append".split()
    }
    return pb.ReadReply(
        header=header, records=map(convert_client_record, result.records), next_offset=result.next_position[1], **fields
    )


async def call_client(kind, request, timeout_s):
    """Sends an Append or a Get through the Python package, which wraps the Rust client."""
    NewRecord, Condition = twinlog_client.NewRecord, twinlog_client.Condition
    try:
        if kind == "get":
            return await client.get(list(request.keys), group=request.group, timeout=timeout_s)
        records = []
        for record in request.records:
            headers = [(header.key, header.value) for header in record.headers]
            if record.HasField("add"):
                records.append(
                    NewRecord.add_to_balance(
                        record.key,
                        record.add.delta,
                        minimum=0 if record.add.HasField("minimum") else None,
                        headers=headers,
                    )
                )
            else:
                records.append(
                    NewRecord.delete(record.key, headers=headers)
                    if record.tombstone
                    else NewRecord.put(record.key, record.value, expires=record.expires, headers=headers)
                )
        conditions = [
            Condition.require_absent(entry.key_absent)
            if entry.key_absent
            else Condition.require_version(entry.key_version.key, entry.key_version.version)
            if entry.key_version.key
            else Condition.require_next_offset(entry.next_offset)
            for entry in request.conditions
        ]
        options = (
            {"transfer": create_client_transfer(request.transfer), "credit_wait": request.credit_wait_ms / 1000}
            if request.HasField("transfer")
            else {}
        )
        return await client.append(
            records,
            group=request.group,
            idempotency_key=request.idempotency_key or None,
            conditions=conditions,
            **options,
            min_copies=request.min_copies,
            generation=request.generation,
            timeout=timeout_s,
        )
    except twinlog_client.TwinlogError as error:
        return error


def change_transfer_field(transfer):
    """Changes one field, so that a repeat of the request must get IDEMPOTENCY_MISMATCH."""
    draw = RANDOM.random()
    if transfer.new_hold.id and draw < 0.4:
        transfer.new_hold.amount, transfer.new_hold.timeout_ms = (
            transfer.new_hold.amount + (draw < 0.2),
            transfer.new_hold.timeout_ms + 125 * (draw >= 0.2),
        )
    elif transfer.credits and draw < 0.6:
        transfer.credits[-1].amount += 1
    elif transfer.credits and draw < 0.8:
        transfer.credits[-1].group = (transfer.credits[-1].group + 1) % GROUP_COUNT
    elif transfer.payer.key:
        transfer.payer.minimum += 1


def add_receipt(request, label):
    """May add a record whose key is the idempotency key, which an entry stores once. The last record of a request has its label."""
    if draw_chance(0.25):
        value = b"receipt" if request.records else b"id=" + label
        request.records.insert(0, pb.NewRecord(key=request.idempotency_key, value=value, expires=draw_chance(0.5)))


def needs_accounts(request):
    keys = [record.key for record in request.records] + [credit.key for credit in request.transfer.credits]
    return (
        request.transfer.top_up
        or request.transfer.hold_id.startswith((b"h/l/", b"h/r/", b"rejected/")[: 3 * has_accounts])
        or any(key.startswith(LEDGER_PREFIX) for key in keys + [request.transfer.payer.key])
    )


class BatchStream:
    def __init__(self, node):
        self.node, self.futures, self.queue = node, {}, asyncio.Queue()
        self.task = asyncio.create_task(self.receive_replies())

    async def generate_requests(self):
        while True:
            calls = [await self.queue.get()]
            while not self.queue.empty() and len(calls) < 8:
                calls.append(self.queue.get_nowait())
            yield pb.BatchRequest(calls=calls)

    async def receive_replies(self):
        try:
            async for message in stubs[self.node].Batch(self.generate_requests()):
                for reply in message.replies:
                    future = self.futures.pop(reply.id, None)
                    if future is None:
                        record_attempt("unknown_id", time.monotonic(), self.node, "batch", pb.ReadRequest(), pb.Error())
                    elif not future.done():
                        future.set_result(getattr(reply, reply.WhichOneof("result")))
        except grpc.RpcError:
            pass
        finally:
            batch_streams.pop(self.node, None)
            for future in self.futures.values():
                if not future.done():
                    future.set_result(pb.Error(message="the stream failed"))


class Group:
    def __init__(self, group_id):
        self.id, self.generation, self.leader, self.pause_s = group_id, 1, 0, 0.5 if HAS_MANY_GROUPS else 0.05
        self.start_offset = self.end_offset = self.two_copy_offset = 0
        self.archived = (1, 0)
        self.sent_requests, self.versions, self.unique_keys = [], {}, [b"p/0"]
        self.latest_writes = {}  # (generation, offset, tombstone, expires) by key.
        self.key_count, self.account_count = RANDOM.choice([6, 40, 300, 2000]), RANDOM.choice([2, 8, 200])
        self.holds, self.unresolved_transfers, self.timestamps, self.timestamp_offsets, self.logical_time = (
            [],
            {},
            [0],
            [0],
            0,
        )
        self.archive_cursor, self.is_changing_cursor = (0, 0), False

    async def send_call(self, kind, request, session=None, timeout_s=None, node=None):
        if node is None:
            node = self.leader if draw_chance(0.55) else RANDOM.randrange(NODE_COUNT)
        request.no_forward = draw_chance(0.25)
        timeout_s = timeout_s or RANDOM.choice([0.03, 0.3, 1, 1, 1, 3, 8])
        start, status, transport = time.monotonic(), None, "batch" if draw_chance(0.7) else "unary"
        fits_client = (
            kind == "get"
            and not (
                request.idempotency_keys or request.hold_ids or request.source_groups or request.destination_groups
            )
            or kind == "append"
            and not request.producer_id
            and not needs_accounts(request)
            and not any(record.expires and (record.tombstone or record.HasField("add")) for record in request.records)
        )
        if fits_client and draw_chance(0.3 if kind == "get" or request.idempotency_key else 0.6):
            transport, request.no_forward = "client", False
            result = convert_client_result(await call_client(kind, request, timeout_s))
        elif transport == "batch":
            stream = batch_streams.get(node) or batch_streams.setdefault(node, BatchStream(node))
            call_id = next(counter)
            future = stream.futures[call_id] = asyncio.get_running_loop().create_future()
            stream.queue.put_nowait(pb.Call(id=call_id, timeout_ms=int(timeout_s * 1000), **{kind: request}))
            try:
                result = await asyncio.wait_for(future, timeout_s + 4)
            except TimeoutError:
                result = pb.Error(message="no reply to the Batch call")
        else:
            try:
                result = await getattr(stubs[node], kind.title().replace("_", ""))(request, timeout=timeout_s)
            except grpc.RpcError as error:
                result, status = convert_error(error)
        record_attempt(kind, start, node, transport, request, result, session, status, timeout_s)
        self.update_latest_writes(request, result)
        if result.header.generation > self.generation:
            self.generation, self.start_offset, self.end_offset = result.header.generation, 0, 0
        if isinstance(result, pb.Error):
            if result.code in RETRY_CODES:
                if node == self.leader:
                    self.leader = RANDOM.randrange(NODE_COUNT)
                await asyncio.sleep(0.04)
        elif result.header.generation == self.generation:
            self.leader = self.leader if transport == "client" else result.header.leader_node_id
            self.start_offset = max(self.start_offset, getattr(result, "start_offset", 0))
            end_offset = (
                result.first_offset + max(1, len(request.records))
                if kind == "append"
                else getattr(result, "end_offset", 0)
            )
            self.end_offset = max(self.end_offset, end_offset)
            self.two_copy_offset = getattr(result, "two_copy_offset", self.two_copy_offset)
        return result

    def update_latest_writes(self, request, result):
        records = (
            [entry.record for entry in result.results]
            if isinstance(result, pb.GetReply)
            else getattr(result, "records", ())
        )
        for offset, record in (
            enumerate(request.records, result.first_offset)
            if isinstance(result, pb.AppendReply)
            else ((record.offset, record) for record in records)
        ):
            if record.key:
                write = (result.header.generation, offset, record.tombstone, record.expires)
                self.latest_writes[record.key] = max(write, self.latest_writes.get(record.key, write))

    def draw_key(self):
        if draw_chance(0.15):
            return RANDOM.choice(self.unique_keys)
        return b"%s/%d" % (RANDOM.choice([b"a", b"a", b"k", b"e"]), int(self.key_count * RANDOM.random() ** 2))

    def create_record(self):
        key, draw = self.draw_key(), RANDOM.random()
        record = pb.NewRecord(key=key)
        if draw < 0.13:
            record.tombstone, record.expires = True, draw_chance(0.1)
            return record
        if draw < (0.96 if key[0] == ord("a") else 0.4):
            record.add.delta = RANDOM.randint(-60, 80) if draw_chance(0.99) else RANDOM.choice([2**63 - 1, -(2**63)])
            if draw_chance(0.3):
                record.add.minimum = 0
        elif draw_chance(0.75):
            record.value = b"%d" % RANDOM.randrange(500)
        else:
            size = SETTINGS["large_value_bytes"] if draw_chance(0.01) else RANDOM.choice([0, 10, 100, 600])
            record.value = b"x" * bool(size) + RANDOM.randbytes(size)
            if draw_chance(0.4):
                record.key = b""
        record.expires = draw_chance(0.7 if key[0] == ord("e") else 0.03)
        for _ in range(RANDOM.randrange(1, 4) if draw_chance(0.1) else 0):
            record.headers.add(key=RANDOM.choice("hg"), value=RANDOM.randbytes(RANDOM.randrange(8)))
        return record

    def create_append(self):
        request_id = b"%d" % next(counter)
        request = pb.AppendRequest(
            group=self.id, records=[self.create_record() for _ in range(RANDOM.choice([1, 1, 1, 2, 2, 3, 5]))]
        )
        if draw_chance(0.002):
            records = (self.create_record() for _ in range(RANDOM.choice([60, 60, 900])))
            request.records.extend(
                record for record in records if not record.HasField("add") and len(record.value) < 1000
            )
        if draw_chance(0.4):
            request.records.add(key=b"p/" + request_id, value=b"id=" + request_id, expires=draw_chance(0.9))
            self.unique_keys.append(b"p/" + request_id)
        else:
            request.records[-1].headers.add(key="id", value=request_id)
        for _ in range(RANDOM.choice([1, 1, 2]) if draw_chance(0.2) else 0):
            draw = RANDOM.random()
            if draw < 0.55 and self.versions:
                key, version = self.versions.popitem()
                request.conditions.add(key_version=pb.KeyVersion(key=key, version=version))
            elif draw < 0.85:
                request.conditions.add(key_absent=self.draw_key())
            else:
                request.conditions.add(next_offset=self.end_offset)
        request.min_copies = RANDOM.choice([0, 0, 0, 0, 1, 1, 2])
        request.generation = self.draw_generation()
        return request

    def draw_generation(self):
        return (
            self.generation if draw_chance(0.6) else 0 if draw_chance(0.95) else RANDOM.randint(1, self.generation + 1)
        )

    async def append_with_retries(self, request, attempt_count=6):
        for _ in range(attempt_count):
            result = await self.send_call("append", pb.AppendRequest.FromString(request.SerializeToString()))
            if not isinstance(result, pb.Error) or result.code not in RETRY_CODES or is_stopping:
                break
        return result

    async def send_payment(self):
        request = self.create_append()
        request.idempotency_key = b"i/%d" % next(counter)
        add_receipt(request, None)
        self.sent_requests.append(request)
        await asyncio.gather(
            *(self.append_with_retries(request, RANDOM.choice([1, 6])) for _ in range(RANDOM.choice([1, 1, 1, 1, 2])))
        )

    def draw_account(self, is_conserved):
        """Only transfers change the keys with the prefix t/, so their trial balance is 0. The keys t/c/N are closed and opened again.

        is_conserved can also be LEDGER_PREFIX, which selects the accounts of the declared ledger.
        """
        if is_conserved == LEDGER_PREFIX:
            return LEDGER_PREFIX + b"%d" % int(7 * RANDOM.random() ** 2)
        if not is_conserved:
            return self.draw_key()
        return (
            b"t/c/%d" % RANDOM.randrange(3)
            if draw_chance(0.1)
            else b"t/%d" % int(self.account_count * RANDOM.random() ** 2)
        )

    def create_transfer(self, is_conserved, hold_id=None, max_amount=100):
        request = (
            self.create_append()
            if draw_chance(0.3)
            else pb.AppendRequest(
                group=self.id, min_copies=RANDOM.choice([0] * 6 + [2]), generation=self.draw_generation()
            )
        )
        transfer, label = request.transfer, b"%d" % next(counter)
        request.idempotency_key, request.credit_wait_ms = b"i/" + label, RANDOM.choice([0, 0, 0, 5, 100, 2000])
        add_receipt(request, label)
        if hold_id:
            transfer.hold_id, transfer.top_up = hold_id, has_accounts and draw_chance(0.3)
        else:
            transfer.payer.key, transfer.payer.minimum = (
                self.draw_account(is_conserved),
                RANDOM.choice([0, -300, -(2**63), -(2**63)]),
            )
        has_hold = draw_chance(0.15 if hold_id else 0.3) and not transfer.hold_id.startswith(b"h/r/")
        credit_count = RANDOM.choice([0, 1, 1, 2] if hold_id or has_hold else [1, 1, 1, 2, 3, 8])
        for index in range(credit_count):
            destination = RANDOM.choice([self, RANDOM.choice(groups), RANDOM.choice(groups), RANDOM.choice(groups[:4])])
            amount = max_amount if draw_chance(0.3) else RANDOM.randint(1, max(1, max_amount // credit_count))
            credit = transfer.credits.add(
                group=destination.id, key=destination.draw_account(is_conserved), amount=min(amount, 2**59)
            )
            if credit_count == 1 and not has_hold and is_conserved != LEDGER_PREFIX and draw_chance(0.004):
                credit.amount = 2**62 + RANDOM.randrange(100)
            credit.headers.add(key="credit", value=b"%s#%d" % (label, index))
            if credit.key.startswith(b"t/c/") and draw_chance(0.9) or draw_chance(0.1):
                credit.require_existing = True
                credit.headers.add(key="require_existing")  # A Hold does not have this flag of its rejected credit.
        if has_hold:
            area = {False: b"a", True: b"t", LEDGER_PREFIX: b"r" if transfer.hold_id[:1] == b"r" else b"l"}[
                is_conserved
            ]
            name = b"%d" % RANDOM.randrange(5) if draw_chance(0.3) else b"u" + label
            transfer.new_hold.id = (
                hold_id if hold_id and hold_id.startswith(b"h/") and draw_chance(0.6) else b"h/%s/%s" % (area, name)
            )
            transfer.new_hold.amount = RANDOM.randint(1, max(1, min(max_amount, 2**59) // (2 if hold_id else 1)))
            transfer.new_hold.timeout_ms = RANDOM.choice(
                [250, 1000, 4000, 3_600_000, 125 * int(2 ** RANDOM.uniform(0, 7))]
            )
            self.holds.append((transfer.new_hold.id, is_conserved, transfer.new_hold.amount))
        return request

    async def submit_transfer(self, request):
        self.sent_requests.append(request)
        self.unresolved_transfers[request.idempotency_key] = request
        results = await asyncio.gather(
            *(self.append_with_retries(request, RANDOM.choice([1, 6])) for _ in range(RANDOM.choice([1, 1, 1, 1, 2])))
        )
        if (
            any(not isinstance(result, pb.Error) or result.logged for result in results)
            or all(result.outcome for result in results)
            and results[0].code not in RETRY_CODES
        ):
            self.unresolved_transfers.pop(request.idempotency_key, None)

    async def send_transfer(self):
        is_conserved = LEDGER_PREFIX if has_accounts and draw_chance(0.35) else draw_chance(0.75)
        await self.submit_transfer(self.create_transfer(is_conserved))

    async def change_account(self):
        """Opens an account or changes its rules. A few requests would change the ledger in a way that it must refuse."""
        if not has_accounts:
            return
        label, draw = b"%d" % next(counter), RANDOM.random()
        request = pb.AppendRequest(group=self.id, idempotency_key=b"i/" + label, generation=self.draw_generation())
        record = request.records.add(key=self.draw_account(LEDGER_PREFIX), headers=[pb.Header(key="id", value=label)])
        if draw < 0.04:
            record.add.delta = 5
        elif draw < 0.08:
            request = self.create_transfer(draw_chance(0.5) or LEDGER_PREFIX)
            for key in (b"t/0", LEDGER_PREFIX + b"0"):
                request.transfer.credits.add(
                    group=self.id, key=key, amount=1, headers=[pb.Header(key="credit", value=label)]
                )
            del request.transfer.credits[:-8]
        else:
            record.account.create = draw < 0.4 and record.key < LEDGER_PREFIX + b"6"
            if draw_chance(0.7):
                record.account.state = RANDOM.choice([0] * 8 + [1, 2, 3] * (not record.account.create))
            if draw_chance(0.4) or not record.account.HasField("state"):
                record.account.minimum = RANDOM.choice([0, -500, 20, -(2**63), -(2**63)])
            self.sent_requests.append(request)
        await self.append_with_retries(request)

    async def send_capture(self):
        """Captures or voids a hold or a rejected credit, in 20% of the cases with two competing requests."""
        if self.holds:
            hold_id, is_conserved, amount = self.holds.pop(
                -RANDOM.randint(1, min(len(self.holds), RANDOM.choice([1, 5, 1000])))
            )
            await asyncio.gather(
                *(
                    self.submit_transfer(self.create_transfer(is_conserved, hold_id, amount))
                    for _ in range(RANDOM.choice([1, 1, 1, 1, 2]))
                )
            )

    async def close_account(self):
        key = b"t/c/%d" % RANDOM.randrange(3)
        for _ in range(2):
            result = await self.send_call("get", pb.GetRequest(group=self.id, keys=[key]))
            if isinstance(result, pb.Error) or not (record := result.results[0].record).key:
                return
            label, balance = b"%d" % next(counter), int(record.value)
            request = pb.AppendRequest(
                group=self.id, idempotency_key=b"i/" + label, generation=result.header.generation
            )
            request.conditions.add(key_version=pb.KeyVersion(key=key, version=record.offset))
            if balance == 0:
                request.records.add(key=key, tombstone=True, headers=[pb.Header(key="id", value=label)])
            else:
                payer, payee = (key, b"t/0") if balance > 0 else (b"t/0", key)
                request.transfer.payer.key, request.transfer.payer.minimum = payer, -(2**63)
                request.transfer.credits.add(
                    group=self.id,
                    key=payee,
                    amount=min(abs(balance), 2**63 - 1),
                    headers=[pb.Header(key="credit", value=label + b"#0")],
                )
            await self.submit_transfer(request)

    async def send_history(self):
        request = pb.HistoryRequest(
            group=self.id,
            key=self.draw_account(HAS_LEDGER and RANDOM.choice([False, False, True, LEDGER_PREFIX])),
            max_changes=RANDOM.choice([0, 1, 3, 20, 1000]),
            from_time=self.draw_timestamp() * draw_chance(0.6),
            to_time=self.draw_timestamp() * draw_chance(0.4),
        )
        if request.to_time and request.to_time <= request.from_time:
            request.from_time, request.to_time = request.to_time, request.from_time + 1
        session, pause_s = next(counter), RANDOM.choice([0, 0, 0.05, 0.5])
        for _ in range(12):
            result = await self.send_call("history", request, session, 3)
            if isinstance(result, pb.Error):
                if result.code not in RETRY_CODES:
                    return
            elif not result.HasField("next_cursor"):
                return
            else:
                request.cursor.CopyFrom(result.next_cursor)
                await asyncio.sleep(0 if is_stopping else pause_s * RANDOM.random())

    def draw_timestamp(self):
        if draw_chance(0.25) and self.start_offset:  # Around the first retained record.
            index = bisect.bisect_right(self.timestamp_offsets, self.start_offset) + RANDOM.choice([-2, -1, -1, 0, 1])
            return max(0, self.timestamps[max(0, min(index, len(self.timestamps) - 1))] + RANDOM.choice([0, 0, 1, -1]))
        if draw_chance(0.1):
            return int(time.time() * 1000) + RANDOM.choice([0, 30, 2000, -5000])
        return max(
            0, RANDOM.choice(self.timestamps[-RANDOM.choice([2, 20, 200, 10000]) :]) + RANDOM.choice([0, 0, 1, -1])
        )

    async def send_ledger_read(self):
        draw = RANDOM.random()
        if draw < 0.35:
            await self.send_call(
                "list_credits",
                pb.ListCreditsRequest(group=self.id, from_sequence=self.draw_offset() * draw_chance(0.3)),
            )
        elif draw < 0.5:
            logical_time = RANDOM.choice([self, RANDOM.choice(groups)]).logical_time
            await self.send_call(
                "seal", pb.SealRequest(group=self.id, logical_time=logical_time, generation=self.draw_generation())
            )
        elif draw < 0.6:
            await self.send_call("get_leader", pb.GetLeaderRequest(group=self.id))
        else:
            other_groups = [group.id for group in RANDOM.sample(groups, min(3, GROUP_COUNT)) if group is not self]
            hold_ids = [hold[0] for hold in self.holds[-4:]] + [b"h/t/%d" % RANDOM.randrange(5)]
            requests = (self.sent_requests[-4:] + self.sent_requests[-400:][:2]) * has_accounts
            await self.send_call(
                "get",
                pb.GetRequest(
                    group=self.id,
                    keys=[self.draw_account(RANDOM.choice([True, LEDGER_PREFIX])) for _ in range(3)],
                    hold_ids=hold_ids,
                    idempotency_keys=[request.idempotency_key for request in requests if request.idempotency_key],
                    source_groups=other_groups,
                    destination_groups=other_groups,
                ),
            )

    async def send_cursor_call(self):
        draw = RANDOM.random()
        if draw < 0.4:
            await self.send_call(
                "list_cursors",
                pb.ListCursorsRequest(group=self.id, name=RANDOM.choice(["", "", "rewound", CURSOR_NAMES[0]])),
            )
        elif draw < 0.7:
            await self.send_call(
                "commit_cursor",
                pb.CommitCursorRequest(
                    group=self.id,
                    name=RANDOM.choice(CURSOR_NAMES),
                    offset=self.draw_offset(),
                    generation=self.generation,
                ),
            )
        elif not self.is_changing_cursor:
            self.is_changing_cursor = True
            if draw < 0.9:
                await self.send_call(
                    "commit_cursor",
                    pb.CommitCursorRequest(
                        group=self.id,
                        name="rewound",
                        offset=self.draw_offset(),
                        generation=self.generation,
                        rewind=True,
                    ),
                )
            else:
                await self.send_call("delete_cursor", pb.DeleteCursorRequest(group=self.id, name="rewound"))
            self.is_changing_cursor = False

    async def send_burst(self):
        send_request = RANDOM.choice([self.send_payment, self.send_transfer if HAS_LEDGER else self.send_payment])
        await asyncio.gather(*(send_request() for _ in range(150)))

    async def send_waiting_reads(self):
        """One append wakes more reads than the node answers in one turn of its background work."""
        fields = {"from_offset": self.end_offset, "wait_ms": 1500, "max_records": 3, "generation": self.generation}
        requests = [pb.ReadRequest(group=self.id, **fields) for _ in range(300)]
        await asyncio.gather(*(self.send_call("read", request, timeout_s=3) for request in requests))

    async def send_holds_with_one_deadline(self):
        """Opens more holds than one turn expires, and captures some around their deadline."""
        is_conserved, requests = LEDGER_PREFIX if has_accounts and draw_chance(0.5) else True, []
        while len(requests) < 300:
            request = self.create_transfer(is_conserved, max_amount=2)
            if request.transfer.new_hold.id:
                request.transfer.new_hold.timeout_ms = 1000
                requests.append(request)
        await asyncio.gather(*map(self.submit_transfer, requests))
        await asyncio.sleep(RANDOM.uniform(0.3, 1))
        await asyncio.gather(*(self.send_capture() for _ in range(40)))

    async def send_plain_append(self):
        await asyncio.gather(
            *(self.send_call("append", self.create_append()) for _ in range(RANDOM.choice([1, 1, 1, 6])))
        )

    async def send_repeat(self):
        if self.sent_requests:
            original = RANDOM.choice(self.sent_requests[-RANDOM.choice([3, 50, 1000, 100000]) :])
            request = pb.AppendRequest.FromString(original.SerializeToString())
            if request.HasField("transfer") and draw_chance(0.15):
                change_transfer_field(request.transfer)
            elif draw_chance(0.15):
                request = self.create_append()
                for name in (
                    "idempotency_key",
                    "producer_id",
                    "sequence",
                    "after_sequence",
                    "generation",
                    "producer_start_index",
                ):
                    setattr(request, name, getattr(original, name))
            request.min_copies = RANDOM.choice([0, 0, 2])
            if draw_chance(0.3):
                request.generation = self.generation
            await self.append_with_retries(request, 2)

    async def send_producer_appends(self):
        producer_id, sequence, confirmed, generation = f"producer-{next(counter)}", 0, 0, self.generation
        for _ in range(RANDOM.randint(1, 3)):
            requests = [self.create_append() for _ in range(RANDOM.randint(1, 5))]
            for request in requests:
                sequence += 1
                request.producer_id, request.sequence, request.generation = producer_id, sequence, generation
                request.confirmed_sequence, request.after_sequence = confirmed, sequence - 1 if draw_chance(0.8) else 0
            self.sent_requests += requests
            results = await asyncio.gather(*map(self.append_with_retries, requests))
            if any(isinstance(result, pb.Error) and not result.logged for result in results):
                return
            confirmed = RANDOM.randint(confirmed, sequence)

    async def send_get(self):
        keys = [self.draw_key() for _ in range(RANDOM.choice([1, 1, 3, 10, 40]))]
        result = await self.send_call("get", pb.GetRequest(group=self.id, keys=keys))
        for entry in getattr(result, "results", [])[:3]:
            if entry.HasField("record"):
                self.versions[entry.record.key] = entry.record.offset

    def draw_offset(self):
        if draw_chance(0.5):
            return max(0, self.end_offset - RANDOM.choice([0, 0, 1, 5, 30, -3]))
        return max(
            0,
            RANDOM.choice(
                [
                    self.start_offset,
                    self.start_offset - 1,
                    RANDOM.randint(self.start_offset, max(self.start_offset, self.end_offset)),
                ]
            ),
        )

    async def send_read(self):
        request = pb.ReadRequest(
            group=self.id,
            from_offset=self.draw_offset(),
            max_records=RANDOM.choice([1, 1, 2, 3, 7, 20, 20, 100, 0]),
            max_bytes=RANDOM.choice([0, 0, 1, 100, 3000]),
            generation=self.draw_generation(),
            wait_ms=RANDOM.choice([0, 0, 0, 50, 1500]),
        )
        if draw_chance(0.2):
            request.known_two_copy_offset = self.two_copy_offset
        if draw_chance(0.35):
            request.from_time, request.from_offset = self.draw_timestamp(), request.from_offset * draw_chance(0.3)
        await self.send_call("read", request)

    async def send_scan(self, is_final=False):
        """Returns the keys of a complete scan, or None."""
        request = pb.ScanRequest(
            group=self.id,
            prefix=b"" if is_final else RANDOM.choice([b"", b"a/", b"e/", b"k/1", b"p/", b"t/"]),
            max_records=0 if is_final else RANDOM.choice([0, 10, 100, 400]),
            max_bytes=RANDOM.choice([0, 0, 20000]),
            allow_lost_keys=is_final or draw_chance(0.3),
            only_balances=has_accounts and not is_final and draw_chance(0.5),
        )
        request.scope = (
            pb.SCAN_SCOPE_SNAPSHOT
            if is_final
            else RANDOM.choice([pb.SCAN_SCOPE_KEYS, pb.SCAN_SCOPE_KEYS, pb.SCAN_SCOPE_SNAPSHOT, pb.SCAN_SCOPE_HOLDS])
        )
        if request.scope == pb.SCAN_SCOPE_HOLDS:
            request.prefix = RANDOM.choice([b"", b"rejected/", b"h/t/"])
        session, error_count, pause_s = next(counter), 0, 0 if is_final else RANDOM.choice([0, 0, 0.05, 0.5])
        keys = set()
        for _ in range(3000 if is_final else 150):
            result = await self.send_call("scan", request, session, 3)
            keys.update(record.key for record in getattr(result, "records", ()))
            if isinstance(result, pb.Error):
                error_count += 1
                if result.code not in RETRY_CODES | {20} or error_count > 40:
                    return
                await asyncio.sleep(0.1)
            elif not result.HasField("next_cursor"):
                return keys
            else:
                request.cursor.CopyFrom(result.next_cursor)
                await asyncio.sleep(0 if is_stopping else pause_s * RANDOM.random())

    async def get_omitted_keys(self, scanned_keys):
        """Sends one Get for each key that may be live and is not in scanned_keys. A Get of several keys would not show which one fails."""
        keys = [
            key
            for key, (generation, offset, tombstone, expires) in self.latest_writes.items()
            if key not in scanned_keys
            and (generation < self.generation or not (tombstone or expires and offset < self.start_offset))
        ]

        async def get_remaining_keys():
            while keys:
                key = keys.pop()
                for _ in range(20):
                    result = await self.send_call(
                        "get", pb.GetRequest(group=self.id, keys=[key]), timeout_s=4, node=self.leader
                    )
                    if not isinstance(result, pb.Error) or result.code not in RETRY_CODES:
                        break

        await asyncio.gather(*(get_remaining_keys() for _ in range(min(len(keys), 400))))

    async def send_trim(self):
        generation, offset = self.archived
        if generation == self.generation and offset >= self.start_offset:
            before_offset = offset if draw_chance(0.25) else RANDOM.randint(max(0, self.start_offset - 3), offset)
            await self.send_call(
                "trim", pb.TrimRequest(group=self.id, before_offset=before_offset, generation=generation)
            )
            if self.archive_cursor[0] == generation and draw_chance(0.3):
                await self.send_call(
                    "trim", pb.TrimRequest(group=self.id, before_offset=self.end_offset, generation=generation)
                )
            if draw_chance(0.1):
                await self.send_call(
                    "trim", pb.TrimRequest(group=self.id, before_offset=10**9, generation=self.draw_generation())
                )

    async def run_subscription(self):
        request = pb.SubscribeRequest(
            group=self.id,
            from_offset=max(self.draw_offset(), self.end_offset - 1500),
            generation=self.draw_generation(),
            no_forward=draw_chance(0.15),
        )
        if draw_chance(0.3):
            request.from_time, request.from_offset = (
                self.timestamps[-RANDOM.randint(1, min(20, len(self.timestamps)))] + RANDOM.choice([0, 1, 1500]),
                0,
            )
        node, session, start = RANDOM.randrange(NODE_COUNT), next(counter), time.monotonic()
        if draw_chance(0.3):
            return await self.run_client_subscription(request, session, start)
        try:
            call = stubs[node].Subscribe(request, timeout=RANDOM.choice([2, 10, 30]))
            async for reply in call:
                record_attempt("subscribe", start, node, "unary", request, reply, session)
                self.update_latest_writes(request, reply)
                if is_stopping:
                    return call.cancel()
        except grpc.RpcError as error:
            result, status = convert_error(error)
            record_attempt("subscribe", start, node, "unary", request, result, session, status)

    async def run_client_subscription(self, request, session, start):
        request.no_forward = False
        replies = client.subscribe(
            self.id, request.from_offset, generation=request.generation, from_time=request.from_time
        )
        while not is_stopping and time.monotonic() < start + 20:
            try:
                reply = convert_client_result(await asyncio.wait_for(anext(replies), 0.3))
                record_attempt("subscribe", start, 0, "client", request, reply, session)
                self.update_latest_writes(request, reply)
            except TimeoutError:
                pass
            except twinlog_client.TwinlogError as error:
                return record_attempt("subscribe", start, 0, "client", request, convert_client_result(error), session)

    async def archive_page(self):
        """Reads the next page of the whole log. Trims stay below self.archived. Returns True at the end of the log."""
        generation, offset = self.archived
        if generation != self.generation:
            generation, offset = self.archived = (self.generation, 0)
        result = await self.send_call(
            "read", pb.ReadRequest(group=self.id, from_offset=offset, generation=generation), timeout_s=3
        )
        if not isinstance(result, pb.Error):
            self.archived = (generation, offset + len(result.records))
            for record in result.records:
                self.logical_time = record.logical_time
                if record.timestamp != self.timestamps[-1]:
                    self.timestamps.append(record.timestamp)
                    self.timestamp_offsets.append(record.offset)
                if (hold := record.system.hold).id.startswith(b"rejected/") and draw_chance(0.7):
                    is_conserved = LEDGER_PREFIX if hold.key.startswith(LEDGER_PREFIX) else hold.key.startswith(b"t/")
                    self.holds.append((hold.id, is_conserved, hold.amount))
            if (
                SETTINGS["has_holding_cursor"]
                and self.archive_cursor != self.archived
                and (self.archive_cursor[0] != generation or draw_chance(0.3))
            ):
                position, request = (
                    self.archived,
                    pb.CommitCursorRequest(
                        group=self.id, name="archive", offset=self.archived[1], generation=generation, holding=True
                    ),
                )
                if not isinstance(await self.send_call("commit_cursor", request, timeout_s=1), pb.Error):
                    self.archive_cursor = position
            return self.archived[1] == result.end_offset
        if result.code == 19 and (match := re.search(r"range (\d+)\.\.", result.message)):
            self.archived = (generation, int(match[1]))
        elif result.code == 20 and (match := re.search(r"(\d+)\.\.(\d+)", result.message)):
            self.archived = (generation, max(offset, int(match[2])))

    async def run_archiver(self):
        while not is_stopping:
            is_current = self.archived == (self.generation, self.end_offset) and not draw_chance(
                0.1
            )  # Nodes append too.
            if is_current or await self.archive_page():
                await asyncio.sleep(0.15)
        for _ in range(300):
            if await self.archive_page():
                break

    async def run_worker(self, actions, weights, extra_pause_s=0):
        while not is_stopping:
            if self.pause_s is None:
                await asyncio.sleep(0.1)
                continue
            await asyncio.sleep((self.pause_s + extra_pause_s) * RANDOM.random() * 2)
            await RANDOM.choices(actions, weights)[0]()

    async def run_load(self):
        actions = [
            self.send_payment,
            self.send_plain_append,
            self.send_repeat,
            self.send_producer_appends,
            self.send_get,
            self.send_read,
            self.send_burst,
            self.send_trim,
        ]
        weights = [35, 10, 12, 3, 20, 10, 0.04, SETTINGS["trim_weight"] * RANDOM.choice([0.1, 1, 3])]
        actions += [
            self.send_history,
            self.send_cursor_call,
            self.send_transfer,
            self.send_capture,
            self.close_account,
            self.send_ledger_read,
            self.change_account,
        ]
        weights += [5, 8] + [weight * HAS_LEDGER for weight in (40, 14, 2, 8, 6)]
        actions += [self.send_waiting_reads, self.send_holds_with_one_deadline]
        weights += [SETTINGS.get("crowd_weight", 0.02), SETTINGS.get("crowd_weight", 0.02) * HAS_LEDGER]
        await self.archive_page()
        archiver = asyncio.create_task(self.run_archiver())
        await asyncio.gather(
            *(self.run_worker(actions, weights) for _ in range(6 if self.id < 3 or not HAS_MANY_GROUPS else 1)),
            *(
                []
                if self.id > 6
                else [self.run_worker([self.send_scan], [1], 1.5), self.run_worker([self.run_subscription], [1], 0.3)]
            ),
        )
        await archiver
        for request in list(self.unresolved_transfers.values())[-300:]:
            await self.send_call("append", request, timeout_s=2, node=self.leader)
        await self.run_archiver()
        if (scanned_keys := await self.send_scan(is_final=True)) is not None:
            await self.get_omitted_keys(scanned_keys)
        for request in RANDOM.sample(self.sent_requests, min(15 if HAS_MANY_GROUPS else 100, len(self.sent_requests))):
            await self.send_call("append", request, timeout_s=0.3, node=self.leader)
        await self.run_archiver()

    async def wait_for_credits(self):
        for _ in range(40):
            result = await self.send_call("list_credits", pb.ListCreditsRequest(group=self.id), timeout_s=2)
            if not isinstance(result, pb.Error) and not result.records:
                return
            await asyncio.sleep(0.25)


def record_summary(kind, start, **fields):
    pickle.dump({"kind": kind, "start": start, "end": time.monotonic(), **fields}, output_file)


async def read_snapshot(snapshot_client, prefix):
    start, serialize_all = (
        time.monotonic(),
        lambda convert, items: [convert(item).SerializeToString() for item in items],
    )
    try:
        snapshot = await snapshot_client.read_snapshot(prefix=prefix)
    except twinlog_client.TwinlogError as error:
        return record_summary("snapshot_error", start, code=error.code, message=str(error))
    sums = {
        name: getattr(snapshot.trial_balance, name)
        for name in "account_count balance_sum held_sum rejected_sum in_transit_sum total".split()
    }
    parts = [
        {
            "generation": part.generation,
            "end_offset": part.end_offset,
            "records": serialize_all(convert_client_record, part.records),
            "holds": serialize_all(convert_client_hold, part.holds),
            "credits": serialize_all(convert_client_credit, part.credits_in_transit),
        }
        for part in snapshot.groups
    ]
    record_summary("snapshot", start, prefix=prefix, logical_time=snapshot.logical_time, sums=sums, groups=parts)


async def run_snapshots():
    while not is_stopping:
        await read_snapshot(client, RANDOM.choice([b"t/"] * 6 + [b"t/1", b"e/", b"a/"]))
        await asyncio.sleep(RANDOM.choice([0.05, 0.5, 1.5]) * (3 if HAS_MANY_GROUPS else 1))


def draw_past_time():
    """Returns a time just before now, or that of a recent or an old record."""
    latest_time, group = int(time.time() * 1000) - 1, RANDOM.choice(groups)
    logged_time = RANDOM.choice(group.timestamps[-RANDOM.choice([3, 30, 300, 10000]) :]) + RANDOM.choice([0, 1])
    return latest_time - RANDOM.choice([0, 5, 300]) if draw_chance(0.4) else max(1, min(latest_time, logged_time))


async def run_closes():
    while not is_stopping:
        await asyncio.sleep(RANDOM.choice([0.02, 0.1, 0.3]) * (3 if HAS_MANY_GROUPS else 1))
        if not has_accounts:
            continue
        stub, group, times = RANDOM.choice(stubs), RANDOM.choice(groups), sorted({draw_past_time(), draw_past_time()})
        if draw_chance(0.3):
            kind, method = "balances", stub.ReadBalances
            request = pb.BalancesRequest(
                time=times[0], prefixes=[b"t/"] * draw_chance(0.5), totals_depth=RANDOM.randrange(3)
            )
        else:
            kind, method, key = (
                "statement",
                stub.ReadStatement,
                group.draw_account(RANDOM.choice([True, LEDGER_PREFIX])),
            )
            request = pb.StatementRequest(
                group=group.id, key=key, from_time=times[0], to_time=sum(times[1:]) * draw_chance(0.7)
            )
        start, pages, error = time.monotonic(), [], None
        try:
            pages = [page.SerializeToString() async for page in method(request, timeout=RANDOM.choice([1, 3, 15]))]
        except grpc.RpcError as rpc_error:
            error = convert_error(rpc_error)[0].SerializeToString()
        record_summary(kind, start, request=request.SerializeToString(), pages=pages, error=error)


class Consumer:
    """Records each page as an attempt of the kind consume. Its status has the options that select the first offset."""

    def __init__(self, uses_client, duration_s):
        self.groups = sorted(RANDOM.sample(range(GROUP_COUNT), RANDOM.choice([1, min(GROUP_COUNT, 3), GROUP_COUNT])))
        self.transport, self.id, self.start, self.has_failed = (
            "client" if uses_client else "unary",
            next(counter),
            time.monotonic(),
            False,
        )
        self.end_time, self.pause_s, draw = (
            self.start + duration_s,
            RANDOM.choice([0, 0, 0, 0, 0.05, 6]) * (duration_s < 100),
            RANDOM.random(),
        )
        self.options = {
            "two_copies": draw_chance(0.4),
            "cursor": CURSOR_NAMES[0] if draw < 0.3 else "",
            "last_records": RANDOM.choice([0, 3, 50]) if draw > 0.4 else None,
        }
        self.positions = {
            group: (groups[group].end_offset, groups[group].generation) for group in self.groups if draw_chance(0.3)
        }
        self.first_positions, self.last_error = dict(self.positions), ""

    def record_page(self, node, page):
        group = page.header.group
        offset, generation = self.first_positions.get(group, (0, 0))
        status = {
            **self.options,
            "has_position": group in self.first_positions,
            "is_slow": bool(self.pause_s),
            "is_selected": group in self.groups,
        }
        record_attempt(
            "consume",
            self.start,
            node,
            self.transport,
            pb.SubscribeRequest(group=group, from_offset=offset, generation=generation),
            page,
            (self.id, group),
            status,
        )
        self.positions[group] = (page.next_offset, page.header.generation)

    def record_error(self, error):
        self.has_failed = True
        record_summary(
            "consumer_error",
            self.start,
            code=pb.ErrorCode.Name(error.code)[11:],
            message=error.message,
            positions=self.positions,
            groups=self.groups,
            options=self.options,
        )

    def is_running(self):
        return not (is_finished or self.has_failed or time.monotonic() > self.end_time)

    async def pause_consumer(self):
        if self.pause_s and draw_chance(0.02 if self.pause_s > 1 else 0.5) and not is_stopping:
            await asyncio.sleep(self.pause_s)

    async def consume_with_client(self):
        positions = [(group, offset, generation) for group, (offset, generation) in self.positions.items()]
        options = {name: value for name, value in self.options.items() if value is not None and value != ""}
        pages = client.consume(groups=self.groups, positions=positions, **options)
        while self.is_running():
            try:
                self.record_page(0, convert_client_result(await asyncio.wait_for(anext(pages), 0.3)))
                await self.pause_consumer()
            except TimeoutError:
                pass
            except twinlog_client.TwinlogError as error:
                self.record_error(convert_client_result(error))

    async def consume_with_stub(self):
        while self.is_running():
            node, positions = (
                RANDOM.randrange(NODE_COUNT),
                [
                    pb.GroupPosition(group=group, offset=offset, generation=generation)
                    for group, (offset, generation) in self.positions.items()
                ],
            )
            call = stubs[node].Consume(
                pb.ConsumeRequest(
                    groups=self.groups * (len(self.groups) < GROUP_COUNT), positions=positions, **self.options
                )
            )
            try:
                while self.is_running() and (reply := await asyncio.wait_for(call.read(), 3)) is not grpc.aio.EOF:
                    for page in reply.pages:
                        self.record_page(node, page)
                    await self.pause_consumer()
            except (TimeoutError, asyncio.CancelledError):
                pass
            except grpc.RpcError as rpc_error:
                if (error := convert_error(rpc_error)[0]).code not in RETRY_CODES:
                    self.record_error(error)
                self.last_error = error.message
            call.cancel()
            await asyncio.sleep(0.1)


async def run_consumers(uses_client, durations_s):
    while not is_finished:
        consumer = Consumer(uses_client, RANDOM.choice(durations_s))
        await (consumer.consume_with_client() if uses_client else consumer.consume_with_stub())
        if is_finished and not consumer.has_failed and not consumer.pause_s and consumer.start < drain_time:
            record_summary(
                "consumer_end",
                consumer.start,
                positions=consumer.positions,
                groups=consumer.groups,
                transport=consumer.transport,
                drain_time=drain_time,
                last_error=consumer.last_error,
            )
        await asyncio.sleep(0.3)


async def run_groups():
    global has_accounts, is_stopping, is_finished, drain_time, client
    paths = list_tls_paths(SETTINGS["endpoints"][0], "client")
    tls_options = {f"tls_{kind}": path for kind, path in zip(TLS_FILE_KINDS, paths)}
    client, sweeps = await twinlog_client.AsyncClient.connect(SETTINGS["endpoints"], **tls_options), []
    stubs.extend(create_stub(endpoint, grpc.aio) for endpoint in SETTINGS["endpoints"])
    groups.extend(map(Group, range(GROUP_COUNT)))
    consumers = asyncio.gather(
        *(
            run_consumers(uses_client, durations_s)
            for uses_client in (True, False)
            for durations_s in ([1000], [1, 5, 15])
        )
    )
    tasks = asyncio.gather(
        *(group.run_load() for group in groups),
        *[read() for read in [run_snapshots, run_closes, run_closes] * HAS_LEDGER],
    )
    while (
        not os.path.exists(OUTPUT_PATH + ".stop")
        and time.monotonic() < deadline
        and not tasks.done()
        and not consumers.done()
    ):
        has_accounts = os.path.exists(OUTPUT_PATH + ".ledger")
        if os.path.exists(OUTPUT_PATH + ".sweep"):
            os.unlink(OUTPUT_PATH + ".sweep")
            sweeps += [asyncio.create_task(group.send_scan(is_final=True)) for group in groups]
        elif draw_chance(0.02):
            for group in groups:
                group.pause_s = None
            await asyncio.sleep(RANDOM.uniform(1, 5))
        for group in RANDOM.sample(groups, 1 + len(groups) // 12):
            group.pause_s = RANDOM.choice([None, None, 1, 0.1, 0.1, 0.1, 0.04, 0.015] + [None, 1] * 10 * (group.id > 6))
        await asyncio.sleep(0.4)
    is_stopping = True
    try:
        await asyncio.wait_for(tasks, 45)
        await asyncio.gather(*(group.wait_for_credits() for group in groups))
        drain_time = time.monotonic()
        await asyncio.sleep(4)
        is_finished = True
        await read_snapshot(client, b"t/")
        await asyncio.wait_for(asyncio.gather(*(group.run_archiver() for group in groups)), 10)
        record_summary("finished", drain_time)
        await asyncio.wait_for(consumers, 8)
    except TimeoutError:
        print("the final reads have timed out")
    finally:
        output_file.close()
    os._exit(0)


asyncio.run(run_groups())
