"""The state machine of one group, as docs/reference/api.md and docs/reference/transfers.md specify it."""

import re

from support import log_pb2 as pb

BALANCE_PATTERN = re.compile(rb"-?\d+")
HOLD_ROWS = ("hold", "closed_hold", "expired_hold")
LEDGER_PREFIX = b"t/l/"  # run.py declares it before load.py uses it.


class Refusal(Exception):
    """The arguments are the error code, and failed_index or None if no document specifies it."""


def get_row(record):
    """Returns the field of SystemRecord that is set, "internal" if none is, or None for a record of a client."""
    return record.system.WhichOneof("row") or "internal" if record.HasField("system") else None


def get_state_key(record):
    """Returns the key of a client's record, a tuple for a hold or a channel position, or None."""
    row = get_row(record)
    if row in HOLD_ROWS:
        return "hold", getattr(record.system, row).id
    if row in ("received", "settled"):
        return row, record.system.received.group if row == "received" else record.system.settled.position.group
    return record.key or None


def is_balance(record):
    return bool(BALANCE_PATTERN.fullmatch(record.value))


def is_deletion(record):
    return record.tombstone or get_row(record) in ("closed_hold", "expired_hold")


def copy_record(record):
    return pb.Record.FromString(record.SerializeToString())


def remove_leader_fields(record):
    """Returns record without the fields that the request does not determine."""
    record, row = copy_record(record), get_row(record)
    record.timestamp = record.logical_time = 0
    if row == "hold":
        record.system.hold.deadline_ms = min(1, record.system.hold.deadline_ms)
    elif row == "outbox":
        record.system.outbox.generation = record.system.outbox.term = 0
    return record


def remove_stub_fields(record):
    """Returns record without the fields that the Python client does not expose."""
    if record.HasField("account"):
        record = copy_record(record)
        record.ClearField("account")
    if not record.HasField("system"):
        return record
    record, row = copy_record(record), get_row(record)
    if row == "outbox":
        record.system.outbox.generation = record.system.outbox.term = record.system.outbox.sequence = 0
        record.system.outbox.credit.require_existing = False
    elif row in ("received", "settled", "debit_copy"):
        record.system.ClearField(row)
    return record


def is_same_record(first, second):
    """A record without a timestamp comes from the model."""
    if first is None or second is None or first.timestamp and second.timestamp:
        return first == second
    return remove_leader_fields(first) == remove_leader_fields(second)


def is_replacement(stored, record):
    """Returns whether record differs from the hold stored only in its deadline."""
    return (
        stored is not None
        and get_row(record) == "hold"
        and stored.system.hold.deadline_ms > 0
        and remove_leader_fields(stored).system == remove_leader_fields(record).system
    )


def requires_existing(headers):
    """load.py marks each credit that has require_existing with a header. The remainder of a hold has no header, and has that flag."""
    return not headers or any(header.key == "require_existing" for header in headers)


def violates_ledger(request):
    """Returns whether request would change a balance of the ledger other than by a transfer within it."""
    keys = [credit.key for credit in request.transfer.credits] + [request.transfer.payer.key]
    return len({key.startswith(LEDGER_PREFIX) for key in keys if key}) > 1 or any(
        record.key.startswith(LEDGER_PREFIX) != record.HasField("account") for record in request.records
    )


class Transaction:
    """Builds the records of one append at offset, on the state that get_latest returns."""

    def __init__(self, group, offset, get_latest, generation, logged_records):
        self.generation, self.logged_records = generation, logged_records
        self.accounts = {}  # The rules and held amounts that the next record of a key shows.
        self.group, self.offset, self.get_stored, self.records, self.written = group, offset, get_latest, [], {}

    def get_latest(self, key):
        return self.written[key] if key in self.written else self.get_stored(key)

    def get_next_offset(self):
        return self.offset + len(self.records)

    def add_record(self, **fields):
        record = pb.Record(offset=self.get_next_offset(), **fields)
        self.written[get_state_key(record)] = None if is_deletion(record) else record
        self.records.append(record)

    def get_account(self, key):
        if key not in self.accounts:
            self.accounts[key] = copy_record(self.get_latest(key) or pb.Record()).account
        return self.accounts[key]

    def accepts_credits(self, key):
        return self.get_account(key).state in (pb.ACCOUNT_STATE_OPEN, pb.ACCOUNT_STATE_NO_DEBITS)

    def change_account(self, new, index):
        latest, account, change = self.get_latest(new.key), self.get_account(new.key), new.account
        if change.create != (latest is None):
            raise Refusal("ACCOUNT_EXISTS" if change.create else "ACCOUNT_NOT_FOUND", index)
        if change.state == pb.ACCOUNT_STATE_CLOSED and latest is not None and (int(latest.value) or account.held):
            raise Refusal("ACCOUNT_NOT_EMPTY", index)
        if change.HasField("state"):
            account.state = change.state
        if change.HasField("minimum") or change.create:
            account.minimum = change.minimum
        self.change_balance(new.key, 0, headers=new.headers)

    def debit_payer(self, key, amount, minimum):
        if key.startswith(LEDGER_PREFIX):
            account = self.get_account(key)
            if self.get_latest(key) is None or account.state:
                raise Refusal("ACCOUNT_BLOCKED" if account.state else "ACCOUNT_NOT_FOUND", None)
            if account.HasField("minimum"):
                minimum = max(minimum, account.minimum) if minimum else account.minimum
        self.change_balance(key, -amount, minimum)

    def count_hold(self, hold_id, key, amount):
        """load.py gives the holds that take money from an account of the ledger the prefix h/l/."""
        if hold_id.startswith(b"h/l/"):
            self.get_account(key).held += amount

    def change_balance(self, key, delta, minimum=None, index=None, **fields):
        latest = self.get_latest(key)
        if latest is not None and not BALANCE_PATTERN.fullmatch(latest.value):
            raise Refusal("NOT_A_BALANCE", index)
        balance = delta + (0 if latest is None else int(latest.value))
        if not -(2**63) <= balance < 2**63:
            raise Refusal("BALANCE_OVERFLOW", index)
        if minimum is not None and balance < minimum:
            raise Refusal("OVERDRAFT", index)
        self.add_record(
            key=key,
            value=b"%d" % balance,
            delta=delta,
            previous_offset=None if latest is None else latest.offset,
            account=self.get_account(key) if self.get_account(key).ByteSize() else None,
            **fields,
        )

    def apply_credit(self, key, amount, headers, origin=None, is_existing_required=None, bypasses_rules=False):
        """T13, T14, T19. origin is (source_group, sequence), or None for the remainder of a hold."""
        fields = dict(zip(("source_group", "sequence"), origin or ()))
        try:
            if key.startswith(LEDGER_PREFIX) and not bypasses_rules:
                if self.get_latest(key) is None or not self.accepts_credits(key):
                    raise Refusal
            if self.get_latest(key) is not None or not (requires_existing(headers) if origin else is_existing_required):
                return self.change_balance(key, amount, headers=headers, **fields)
        except Refusal:
            pass
        hold_id = b"rejected/%d/%d" % (origin or (self.group, self.get_next_offset()))
        if self.generation > 1 and (not origin or origin[0] == self.group):
            hold_id += b"/%d" % self.generation
        self.add_record(
            system=pb.SystemRecord(hold=pb.Hold(id=hold_id, key=key, amount=amount, headers=headers)), **fields
        )

    def requires_existing_account(self, record):
        """The remainder of a hold with a deadline needs an existing account. That of a rejected credit keeps the credit's flag."""
        while not record.system.hold.deadline_ms and not record.HasField("source_group"):
            offset = next(
                offset
                for offset in (record.offset - 1, record.offset - 2)
                if get_row(self.logged_records[offset]) in HOLD_ROWS
            )
            parent = getattr(self.logged_records[offset].system, get_row(self.logged_records[offset]))
            earlier_records = map(self.logged_records.get, reversed(range(offset)))
            # The record that has opened parent is missing only from a log that is reported as wrong.
            if (record := next((each for each in earlier_records if each.system.hold == parent), None)) is None:
                return True
        return bool(record.system.hold.deadline_ms) or requires_existing(record.system.hold.headers)

    def close_hold(self, hold, captured_amount, row="closed_hold"):
        is_existing_required = bool(hold.deadline_ms) or self.requires_existing_account(
            self.get_latest(("hold", hold.id))
        )
        self.add_record(system=pb.SystemRecord(**{row: hold}))
        self.count_hold(hold.id, hold.key, -hold.amount)
        if captured_amount > hold.amount:
            return self.debit_payer(hold.key, captured_amount - hold.amount, 0)
        latest = self.get_latest(hold.key)
        # The history of a closed account shows the end of its hold.
        if latest is None and hold.deadline_ms:
            self.add_record(key=hold.key, tombstone=True)
        if captured_amount < hold.amount:
            remainder = hold.amount - captured_amount
            self.apply_credit(hold.key, remainder, hold.headers, None, is_existing_required, bool(hold.deadline_ms))
        elif hold.deadline_ms and latest is not None and BALANCE_PATTERN.fullmatch(latest.value):
            self.change_balance(hold.key, 0)

    def apply_transfer(self, transfer):
        new_hold, debit = (
            transfer.new_hold,
            transfer.new_hold.amount + sum(credit.amount for credit in transfer.credits),
        )
        if new_hold.id and new_hold.id != transfer.hold_id and self.get_latest(("hold", new_hold.id)) is not None:
            raise Refusal("HOLD_EXISTS", None)
        if transfer.hold_id:
            if (record := self.get_latest(("hold", transfer.hold_id))) is None:
                raise Refusal("HOLD_NOT_OPEN", None)
            hold = record.system.hold
            if hold.key.startswith(LEDGER_PREFIX) and (
                debit and self.get_account(hold.key).state
                if hold.deadline_ms
                else new_hold.id and not self.accepts_credits(hold.key)
            ):
                raise Refusal("ACCOUNT_BLOCKED", None)
            if debit > hold.amount and not (transfer.top_up and hold.deadline_ms):
                raise Refusal("HOLD_EXCEEDED", None)
            self.count_hold(new_hold.id, hold.key, new_hold.amount)
            logged = self.logged_records.get(self.get_next_offset())
            if logged is not None and is_replacement(
                record, logged
            ):  # The leader may first move the deadline. check.py checks by how much.
                self.add_record(system=logged.system)
                record = logged
            self.close_hold(record.system.hold, debit)
            payer_key, headers = record.system.hold.key, record.system.hold.headers
        else:
            headers = ()
            self.count_hold(new_hold.id, transfer.payer.key, new_hold.amount)
            self.debit_payer(payer_key := transfer.payer.key, debit, transfer.payer.minimum)
        if new_hold.id:
            self.add_record(
                system=pb.SystemRecord(
                    hold=pb.Hold(id=new_hold.id, key=payer_key, amount=new_hold.amount, deadline_ms=1, headers=headers)
                )
            )
            self.add_record(system=pb.SystemRecord())  # The timer.
        for credit in transfer.credits:
            if credit.group == self.group:
                self.apply_credit(credit.key, credit.amount, credit.headers, (self.group, self.get_next_offset()))
            else:
                self.add_record(
                    system=pb.SystemRecord(outbox=pb.OutboxCredit(sequence=self.get_next_offset(), credit=credit))
                )

    def apply_request(self, request):
        for index, condition in enumerate(request.conditions):
            kind = condition.WhichOneof("kind")
            if kind == "next_offset":
                is_met = condition.next_offset == self.offset
            elif kind == "key_absent":
                is_met = self.get_latest(condition.key_absent) is None
            else:
                is_met = (
                    latest := self.get_latest(condition.key_version.key)
                ) is not None and latest.offset == condition.key_version.version
            if not is_met:
                raise Refusal("CONDITION_FAILED", index)
        for index, new in enumerate(request.records):
            if new.HasField("account"):
                self.change_account(new, index)
            elif new.HasField("add"):
                self.change_balance(
                    new.key,
                    new.add.delta,
                    new.add.minimum if new.add.HasField("minimum") else None,
                    index,
                    expires=new.expires,
                    headers=new.headers,
                )
            else:
                self.add_record(
                    key=new.key, value=new.value, tombstone=new.tombstone, expires=new.expires, headers=new.headers
                )
        if request.HasField("transfer"):
            self.apply_transfer(request.transfer)
        if violates_ledger(request):
            raise Refusal("INVALID_ARGUMENT", None)
        self.records[-1].last_in_append = True


def evaluate_append(request, offset, get_latest, generation, logged_records):
    """Returns (code, failed_index), or the records without the fields that the leader chooses."""
    transaction = Transaction(request.group, offset, get_latest, generation, logged_records)
    try:
        transaction.apply_request(request)
    except Refusal as refusal:
        return refusal.args
    return transaction.records
