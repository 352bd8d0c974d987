"""Checks what names a payment: its event in the log, the debit on each of its credits, and the outcome of its idempotency key."""

import collections

from support import log_pb2 as pb

from model import HOLD_ROWS, get_row, violates_ledger


def format_message(message):
    return " ".join(str(message).split())[:400]


def take_field(message, name):
    if message.HasField(name):
        value = type(getattr(message, name)).FromString(getattr(message, name).SerializeToString())
        message.ClearField(name)
        return value


def take_identity(record):
    """Removes the payment and the debit from record, and returns them. Not every call returns them. It also removes the writer, and the link of a hold."""
    record.writer = ""
    row, owner = get_row(record), record
    if row == "hold":  # Release 0.6.0 does not return it.
        record.ClearField("previous_offset")
    if row in (*HOLD_ROWS, "outbox"):
        owner = getattr(record.system, row)
    elif row == "debit_copy":
        owner = record.system.debit_copy.outbox
    return take_field(record, "payment"), take_field(owner, "debit")


def list_records(result):
    records = [entry.record for entry in getattr(result, "results", ()) if entry.HasField("record")]
    return records + [change.record for change in getattr(result, "changes", ())] + list(getattr(result, "records", ()))


def take_identities(result):
    """Returns (offset, payment, debit) for each record of the reply result, which then lacks those fields."""
    for change in getattr(result, "changes", ()):
        for name in ("new_hold", "closed_hold", "expired_hold"):
            change.HasField(name) and take_field(getattr(change, name), "debit")
    return [(record.offset, *take_identity(record)) for record in list_records(result)]


def build_payment(request, payer, decline):
    transfer = request.transfer
    return pb.Payment(
        reference=request.idempotency_key,
        payer=transfer.payer.key or payer,
        amount=sum(credit.amount for credit in transfer.credits),
        credits=[
            pb.Credit(group=credit.group, key=credit.key, amount=credit.amount, headers=credit.headers)
            for credit in transfer.credits
        ],
        hold_id=transfer.hold_id,
        new_hold_id=transfer.new_hold.id,
        new_hold_amount=transfer.new_hold.amount,
        decline=decline,
    )


class PaymentChecker:
    """Uses the last generation of one group."""

    def __init__(self, log):
        self.log, self.checker, self.counts = log, log.checker, log.checker.counts
        self.payments, self.debits, self.declines = log.checker.payments[log.group], {}, collections.defaultdict(list)

    def collect_identities(self):
        for attempt in self.log.successes:
            # Release 0.6.0 drops these fields, and load.py does not copy them from the Python client.
            is_complete = attempt.transport != "client" and attempt.start > self.checker.upgrade_time
            for offset, payment, debit in attempt.identities * is_complete:
                is_same = attempt.kind not in ("read", "subscribe", "consume") or (
                    self.payments.setdefault(offset, payment) == payment
                )
                if attempt.kind != "get" and not (is_same and self.debits.setdefault(offset, debit) == debit):
                    self.log.report(
                        "divergent_payment", f"offset {offset}: {format_message((payment, debit))}", attempt
                    )

    def list_requests(self, request_ids):
        return [self.log.by_id[request_id][0].request for request_id in request_ids]

    def check_transfer(self, offset, end_offset, requests):
        """Exactly one record of the append has its event."""
        offsets = [each for each in range(offset, end_offset) if self.payments.get(each)]
        records = [self.log.records[each] for each in range(offset, end_offset)]
        payer = next((record.system.closed_hold.key for record in records if get_row(record) == "closed_hold"), b"")
        expected = [[build_payment(request, payer, 0)] * request.HasField("transfer") for request in requests]
        self.counts["payment_events"] += len(offsets)
        if [self.payments[each] for each in offsets] not in expected:
            self.log.report("wrong_payment", f"offset {offset}: expected {format_message(expected)}, got {offsets}")

    def check_decline(self, offset, payment):
        """The model must decline a request with that key at that offset."""
        log, code = self.log, pb.ErrorCode.Name(payment.decline)[11:]
        self.declines[payment.reference].append((offset, code))
        self.counts["decline_events"] += 1
        for attempt in (attempts := log.by_token.get(payment.reference, [])):
            hold = log.get_latest(("hold", attempt.request.transfer.hold_id), offset) or pb.Record()
            if build_payment(attempt.request, hold.system.hold.key, payment.decline) == payment and (
                code == "HOLD_NOT_OPEN"  # Its deadline can have passed.
                or code == "INVALID_ARGUMENT"
                and violates_ledger(attempt.request)
                or any(
                    outcome[0] == code
                    for outcome in log.list_outcomes(attempt.request, offset, attempt.start, float("inf"))
                )
            ):
                return
        log.report("wrong_decline_event", f"offset {offset}: {code}, {format_message(payment)}", *attempts[:2])

    def check_events(self):
        log = self.log
        for offset, end_offset in zip(log.boundaries, log.boundaries[1:]):
            if not all(each in self.payments for each in range(offset, end_offset)):
                continue
            if offset in log.requests:
                if log.records[offset].timestamp > self.checker.upgrade_time_ms:
                    self.check_transfer(offset, end_offset, self.list_requests(log.requests[offset]))
                continue
            for payment in filter(None, map(self.payments.get, range(offset, end_offset))):
                self.check_decline(offset, payment)
        has_all_events = all(offset in self.payments for offset in range(log.known_end))
        for token, attempts in log.by_token.items():
            declined = [
                attempt
                for attempt in attempts
                if attempt.generation == log.generation
                and attempt.code
                and attempt.result.logged
                and attempt.request.HasField("transfer")
                and log.end.get_upper(attempt.end) <= log.known_end
            ]
            events, first_start = self.declines.get(token, []), min((each.start for each in attempts), default=0)
            if first_start < self.checker.upgrade_time or not has_all_events:
                continue
            if any(attempt.code not in [code for _, code in events] for attempt in declined):
                log.report("missing_decline_event", str(events), *declined[:2])
            entry_count = len(events) + len(log.applied.get(token, ()))
            if events and entry_count > 1 and not log.may_be_forgotten(token, -1, first_start, attempts[-1].end + 20):
                log.report("repeated_payment_event", str(events), *attempts[:4])

    def check_debits(self, ledger):
        """Each credit names the payer, the key and the time of its transfer."""
        log = self.log
        for offset, debit in self.debits.items():
            record = log.records.get(offset)
            if offset >= log.known_end or offset in ledger.reversed_offsets[log.group] or record.delta < 0:
                continue
            source, sequence = (
                (log.group, offset) if get_row(record) == "outbox" else (record.source_group, record.sequence)
            )
            if get_row(record) == "closed_hold" or not (record.HasField("source_group") or get_row(record) == "outbox"):
                continue
            if (expected := ledger.payment_checkers[source].find_debit(sequence)) is not None:
                self.counts["compared_debits"] += 1
                if debit != expected:
                    log.report(
                        "wrong_debit",
                        f"offset {offset}: expected {format_message(expected)}, got {format_message(debit)}",
                    )

    def find_debit(self, sequence):
        """Returns the Debit of the credit with sequence, or None if its event is unknown."""
        record = self.log.records.get(sequence)
        if record is None or record.timestamp <= self.checker.upgrade_time_ms:
            return None
        for offset in range(sequence, -1, -1):
            if payment := self.payments.get(offset):
                # The refund of a rejected credit, whose hold has a debit, must not name the account that has rejected it.
                is_refund = payment.hold_id.startswith(b"rejected/") or payment.hold_id and self.debits.get(offset)
                payer = b"" if is_refund else payment.payer
                return pb.Debit(payer=payer, reference=payment.reference, timestamp=record.timestamp)
            if offset in self.log.boundary_set:
                return None

    def check_outcomes(self, attempt):
        """Compares the outcomes of a Get with the replies that precede and follow it."""
        log = self.log
        if len(attempt.result.outcomes) != len(attempt.request.idempotency_keys):
            return log.report("wrong_outcome", "", attempt)
        for token, outcome in zip(attempt.request.idempotency_keys, attempt.result.outcomes):
            self.counts["compared_outcomes"] += 1
            attempts = log.by_token.get(token, [])
            first_start = min((each.start for each in attempts), default=attempt.end)
            got = outcome.first_offset if outcome.HasField("first_offset") else None, outcome.decline
            offsets = [entry[0] for entry in log.applied.get(token, ()) if entry[0] < attempt.result.end_offset]
            is_wrong = got[0] is not None and got[0] not in offsets or any(got) and first_start >= attempt.end
            if not log.may_be_forgotten(token, -1, first_start, max([attempt.end] + [each.end for each in attempts])):
                is_wrong |= bool(offsets) and got != (offsets[0], 0)
                for other in attempts:
                    if other.generation == log.generation and (not other.code or other.result.logged):
                        expected = (None, other.result.code) if other.code else (other.result.first_offset, 0)
                        is_wrong |= got != expected and (got != (None, 0) or other.end < attempt.start)
            if is_wrong:
                log.report("wrong_outcome", f"{token}: {got}, applied at {offsets}", attempt, *attempts[:3])

    def check_group(self, ledger):
        self.check_events()
        self.check_debits(ledger)
        for attempt in self.log.successes:
            if attempt.kind == "get" and attempt.result.end_offset <= self.log.known_end:
                self.check_outcomes(attempt)
