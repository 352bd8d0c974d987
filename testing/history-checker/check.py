"""Replays the log of each group and generation, and compares every recorded reply with it. Usage: check.py RUN_DIRECTORY"""

import bisect
import collections
import itertools
import json
import pickle
import re
import sys
import time
import zlib
from pathlib import Path

from support import log_pb2 as pb

from check_backup import check_backup
from check_ledger import LedgerChecker
from check_payments import list_records, take_identities
from model import (
    HOLD_ROWS,
    Refusal,
    Transaction,
    evaluate_append,
    get_row,
    get_state_key,
    is_balance,
    is_deletion,
    is_same_record,
    remove_leader_fields,
    remove_stub_fields,
    violates_ledger,
)
from replica_events import ReplicaEvents

TYPES = {
    "append": (pb.AppendRequest, pb.AppendReply),
    "get": (pb.GetRequest, pb.GetReply),
    "read": (pb.ReadRequest, pb.ReadReply),
    "subscribe": (pb.SubscribeRequest, pb.ReadReply),
    "scan": (pb.ScanRequest, pb.ScanReply),
    "trim": (pb.TrimRequest, pb.TrimReply),
    "unknown_id": (pb.ReadRequest, pb.Error),
    "consume": (pb.SubscribeRequest, pb.ReadReply),
}
for name in ("History", "Seal", "ListCredits", "GetLeader", "CommitCursor", "ListCursors", "DeleteCursor"):
    TYPES[re.sub("(?<=.)([A-Z])", r"_\1", name).lower()] = (getattr(pb, name + "Request"), getattr(pb, name + "Reply"))
DECLINES = (
    "CONDITION_FAILED",
    "OVERDRAFT",
    "BALANCE_OVERFLOW",
    "NOT_A_BALANCE",
    "HOLD_EXISTS",
    "HOLD_NOT_OPEN",
    "HOLD_EXCEEDED",
    "ACCOUNT_BLOCKED",
    "ACCOUNT_NOT_FOUND",
    "ACCOUNT_EXISTS",
    "ACCOUNT_NOT_EMPTY",
)
END_KINDS = (
    "get",
    "read",
    "subscribe",
    "consume",
    "list_credits",
    "list_cursors",
)  # The end_offset of these replies is committed and current.
CURSOR_NAMES = ("archive", "forward-0", "forward-1", "rewound")
CLOCK_TOLERANCE_MS = 20
EXPECTED_FAILURES = set()
STATUS_NAMES = {
    "UNAVAILABLE": "NOT_LEADER UNAVAILABLE INSUFFICIENT_COPIES",
    "RESOURCE_EXHAUSTED": "OVERLOADED DISK_FULL TOO_MANY_UNCONFIRMED OUTBOX_FULL",
    "DEADLINE_EXCEEDED": "DEADLINE_EXCEEDED",
    "DATA_LOSS": "DATA_DAMAGED",
    "OUT_OF_RANGE": "OFFSET_OUT_OF_RANGE",
    "INVALID_ARGUMENT": "INVALID_ARGUMENT",
    "ABORTED": "SEQUENCE_GAP",
    "FAILED_PRECONDITION": " ".join(DECLINES)
    + " IDEMPOTENCY_MISMATCH GENERATION_MISMATCH RESULT_DISCARDED PRODUCER_EXPIRED HELD_BY_CURSOR",
}
STATUS_BY_CODE = {code: status for status, codes in STATUS_NAMES.items() for code in codes.split()}
INFINITY = float("inf")
MAX_SALVAGE_ROW_COUNT = 250_000
MAX_START_DELAY_S = (
    5  # From the start of a rebooted node until its groups have a leader, which can take two record periods.
)
LOG_DELAY_S = 0.25  # The longest time between an action of a node and its log line.
LostRange = collections.namedtuple("LostRange", "start end may_have_unknown_keys")


def find_label(group, records):
    """Returns what identifies the request of the logged records: its ID, else the label of its credits, else a hold's ID."""
    for record in records:
        if record.value.startswith(b"id="):
            return record.value[3:]
        for header in record.system.outbox.credit.headers or record.headers or record.system.hold.headers:
            if (
                header.key == "id"
                or header.key == "credit"
                and (record.system.HasField("outbox") or record.HasField("source_group"))
            ):
                return header.value.split(b"#")[0]
    return next(
        (
            ("hold", hold.id)
            for record in records
            for hold in (record.system.closed_hold, record.system.hold)
            if hold.id
        ),
        None,
    )


def find_request_label(request):
    transfer = request.transfer
    if request.records:
        record = request.records[-1]
        return record.value[3:] if record.value.startswith(b"id=") else record.headers[-1].value
    return (
        transfer.credits[0].headers[0].value.split(b"#")[0]
        if transfer.credits
        else ("hold", transfer.hold_id or transfer.new_hold.id)
    )


class Attempt:
    def __init__(self, kind, start, end, node, transport, request, is_error, result, session, status, timeout_s=None):
        self.timeout_s, self.has_normalized_flags = timeout_s, False
        self.kind, self.start, self.end, self.node, self.transport, self.session, self.status = (
            kind,
            start,
            end,
            node,
            transport,
            session,
            status,
        )
        self.request, self.result = (
            TYPES[kind][0].FromString(request),
            (pb.Error if is_error else TYPES[kind][1]).FromString(result),
        )
        self.writers = [(record.offset, record.writer) for record in list_records(self.result)]
        self.hold_links = {
            record.offset: record.previous_offset
            for record in list_records(self.result)
            if get_row(record) == "hold" and record.HasField("previous_offset")
        }
        self.identities = take_identities(self.result)

    def derive_fields(self):
        request = self.request
        self.code = pb.ErrorCode.Name(self.result.code)[11:] if isinstance(self.result, pb.Error) else None
        self.generation = self.result.header.generation
        # mutate.py derives the fields twice, and must not take the changed flags for those of the reply.
        if not (self.code and self.result.logged_on_one_copy and self.has_normalized_flags):
            self.reported_outcome, self.has_wrong_flag = self.code and self.result.outcome, False
            if self.code and self.result.logged_on_one_copy:  # Within its generation, it is as final as any decline.
                # A producer's refusal for two copies is logged too, and does not wait for them.
                is_refusal = self.code == "INSUFFICIENT_COPIES"
                self.has_wrong_flag = self.result.logged or (
                    not (request.producer_id or self.transport == "client") if is_refusal else request.min_copies == 2
                )
                self.result.logged, self.result.outcome, self.has_normalized_flags = True, pb.OUTCOME_NOT_APPLIED, True
        self.may_apply = not self.code or self.result.outcome == pb.OUTCOME_UNKNOWN
        if self.kind == "append":
            self.label = find_request_label(request)
            self.id = (self.label, request.idempotency_key, zlib.crc32(request.transfer.SerializeToString()))
            self.token = (
                request.idempotency_key or (request.producer_id and (request.producer_id, request.sequence)) or None
            )
        self.required_generation = (
            getattr(request, "generation", 0) if self.kind not in ("scan", "history") else request.cursor.generation
        )
        if (
            self.kind in ("trim", "commit_cursor")
            or self.kind == "append"
            and (request.producer_id or any(not entry.key_absent for entry in request.conditions))
        ):
            self.required_generation = self.required_generation or 1

    def describe(self, wall_offset_s):
        clocks = [
            time.strftime("%T", time.gmtime(value + wall_offset_s)) + f"{(value + wall_offset_s) % 1:.3f}"[1:]
            for value in (self.start, self.end)
        ]
        request, result = (" ".join(str(message).split()) for message in (self.request, self.result))

        def shorten_text(text):
            return text if len(text) < 460 else text[:260] + " ... " + text[-200:]

        return f"[{'-'.join(clocks)} {self.kind} {self.transport} node {self.node}] {shorten_text(request)} => {shorten_text(result)}"


class Bound:
    """Bounds of a value that never decreases, from (time, value) observations."""

    def __init__(self, lower, upper=()):
        lower, upper = sorted(lower), sorted(upper)
        self.lower_times, self.upper_times = [pair[0] for pair in lower], [pair[0] for pair in upper]
        self.maxima = list(itertools.accumulate((pair[1] for pair in lower), max, initial=0))
        self.minima = list(itertools.accumulate((pair[1] for pair in reversed(upper)), min, initial=INFINITY))[::-1]

    def get_lower(self, at):
        return self.maxima[bisect.bisect_left(self.lower_times, at)]

    def get_upper(self, at):
        return self.minima[bisect.bisect_right(self.upper_times, at)]

    def get_first_time(self, value):
        """Returns the first time at which at least value was observed."""
        index = bisect.bisect_left(self.maxima, value)
        return -INFINITY if index == 0 else self.lower_times[index - 1] if index < len(self.maxima) else INFINITY

    def get_last_time(self, value):
        """Returns the last time at which the value is known to have been below value."""
        index = bisect.bisect_left(self.minima, value)
        return self.upper_times[index - 1] if index else 0


def format_record(record, max_length=250):
    return " ".join(str(record).split())[:max_length]


def is_in_scope(key, request):
    if isinstance(key, bytes):
        return request.scope != pb.SCAN_SCOPE_HOLDS and key.startswith(request.prefix)
    return key[0] == "hold" and (
        request.scope == pb.SCAN_SCOPE_SNAPSHOT
        or request.scope == pb.SCAN_SCOPE_HOLDS
        and key[1].startswith(request.prefix)
    )


class LogChecker:
    """One generation of one group."""

    def __init__(self, checker, group, generation, group_attempts, parent):
        self.checker, self.name, self.generation, self.parent, self.group_attempts = (
            checker,
            f"group {group} generation {generation}",
            generation,
            parent,
            group_attempts,
        )
        self.attempts = [attempt for attempt in group_attempts if attempt.generation == generation]
        self.successes = [attempt for attempt in self.attempts if not attempt.code]
        self.hold_links = dict(link for attempt in self.successes for link in attempt.hold_links.items())
        self.appends = [attempt for attempt in self.successes if attempt.kind == "append"]
        self.by_id, self.by_token, self.ids_by_label = (
            collections.defaultdict(list),
            collections.defaultdict(list),
            collections.defaultdict(dict),
        )
        self.timestamps, self.logical_times, self.cursor_bounds, self.hold_deadlines, self.single_copy_windows = (
            [],
            [],
            {},
            {},
            [],
        )
        for attempt in group_attempts:
            if attempt.kind == "append":
                self.by_id[attempt.id].append(attempt)
                self.by_token[attempt.token].append(attempt)
                self.ids_by_label[attempt.label][attempt.id] = None
        ends = [(attempt, attempt.result.end_offset) for attempt in self.successes if attempt.kind in END_KINDS]
        self.end = Bound(
            [(attempt.end, value) for attempt, value in ends]
            + [(attempt.end, self.get_append_end(attempt)) for attempt in self.appends],
            [(attempt.start, value) for attempt, value in ends]
            + [
                (attempt.start, attempt.result.first_offset)
                for attempt in self.appends
                if not attempt.result.deduplicated
            ],
        )
        starts = [attempt for attempt in self.successes if hasattr(attempt.result, "start_offset")]
        self.start = Bound(
            [(attempt.end, attempt.result.start_offset) for attempt in starts],
            [(attempt.start, attempt.result.start_offset) for attempt in starts],
        )
        self.requested_trims = Bound(
            (attempt.start, attempt.request.before_offset)
            for attempt in group_attempts
            if attempt.kind == "trim" and attempt.may_apply and attempt.request.before_offset < 10**9
        )
        self.records, self.versions, self.boundaries, self.applied, self.known_end = (
            {},
            collections.defaultdict(list),
            [0],
            collections.defaultdict(list),
            0,
        )
        observed = [attempt for attempt in group_attempts if not attempt.code]
        self.generations = Bound(
            [(attempt.end, attempt.generation) for attempt in observed],
            [(attempt.start, attempt.generation) for attempt in observed],
        )
        self.group, self.kept_end = group, INFINITY

    def report(self, violation, text, *attempts):
        self.checker.report(violation, f"{self.name}: {text}", *attempts)

    def get_append_end(self, attempt):
        return max(
            [attempt.result.first_offset + max(1, len(attempt.request.records))]
            + [sequence + 1 for sequence in attempt.result.credit_sequences]
        )

    def get_max_start(self, at):
        return min(
            self.start.get_upper(at),
            INFINITY if self.checker.settings["retention_s"] else self.requested_trims.get_lower(at),
        )

    def get_latest(self, key, end_offset, start_offset=0):
        offsets = self.versions.get(key, ())
        index = bisect.bisect_left(offsets, end_offset)
        record = self.records[offsets[index - 1]] if index else None
        return (
            None if record is None or is_deletion(record) or record.expires and record.offset < start_offset else record
        )

    def list_trim_points(self, keys, offset, start, end):
        """Returns the start offsets between the times start and end that give keys different states at offset."""
        lower, upper = self.start.get_lower(start), self.get_max_start(end)
        records = (self.get_latest(key, offset, lower) for key in keys)
        return [lower] + [
            record.offset + 1 for record in records if record is not None and record.expires and record.offset < upper
        ]

    def list_examined_keys(self, request, offset):
        hold = self.get_latest(("hold", request.transfer.hold_id), offset) or pb.Record()
        return (
            {record.key for record in request.records if record.HasField("add") or record.HasField("account")}
            | {entry.key_absent or entry.key_version.key for entry in request.conditions}
            | {credit.key for credit in request.transfer.credits}
            | {request.transfer.payer.key, hold.system.hold.key}
        )

    def find_writing_generation(self, offset):
        """A forced recovery can keep an entry that no read has shown in its own generation."""
        log, timestamp = self, offset in self.records and self.records[offset].timestamp
        while timestamp and log.parent and timestamp < log.generation and offset < log.end.get_upper(0):
            log = log.parent
        return log.generation

    def list_outcomes(self, request, offset, start, end):
        generation = request.generation or self.find_writing_generation(offset)
        return [
            evaluate_append(
                request, offset, lambda key: self.get_latest(key, offset, trim_point), generation, self.records
            )
            for trim_point in self.list_trim_points(self.list_examined_keys(request, offset), offset, start, end)
        ]

    def collect_records(self):
        for attempt in self.successes:
            records = (
                [entry.record for entry in attempt.result.results if entry.HasField("record")]
                if attempt.kind == "get"
                else getattr(attempt.result, "records", ())
            )
            records = [change.record for change in attempt.result.changes] if attempt.kind == "history" else records
            if (
                attempt.kind == "list_credits"
                or attempt.kind in ("subscribe", "consume")
                and attempt.transport == "client"
            ):
                continue  # These records lack fields. LedgerChecker and check_page compare them.
            for record in records:
                if self.records.setdefault(record.offset, record) != record:
                    self.report(
                        "divergent_log",
                        f"{format_record(self.records[record.offset])} and {format_record(record)}",
                        attempt,
                    )
        if self.parent:
            first_end = self.end.get_upper(0)
            kept_end = min(
                [first_end]
                + [
                    offset
                    for offset, record in self.records.items()
                    if offset in self.parent.records and not is_same_record(record, self.parent.records[offset])
                ]
            )
            self.kept_end = kept_end
            first_time = min(attempt.end for attempt in self.successes)
            recoveries = [
                event["start"]
                for event in self.checker.events
                if event["kind"] == "recover" and event["start"] < first_time
            ]
            episode = [
                event["name"]
                for event in self.checker.events
                if event["kind"] == "episode" and event["start"] < max(recoveries, default=0)
            ][-1:]
            min_copies = 1 if episode == ["site_loss"] else 2
            durable = [
                (self.get_append_end(attempt), attempt)
                for attempt in self.parent.appends
                if attempt.result.copies >= min_copies or episode == ["survivor_loss"] and attempt.result.tail_protected
            ]
            durable += [
                (attempt.result.end_offset, attempt)
                for attempt in self.parent.successes
                if attempt.kind == "seal" and episode == ["survivor_loss"]
            ]
            durable += [
                (attempt.result.two_copy_offset, attempt)
                for attempt in self.parent.successes
                if hasattr(attempt.result, "two_copy_offset")
            ]
            durable_end, attempt = max(durable, key=lambda pair: pair[0], default=(0, None))
            if durable_end > kept_end:
                self.report(
                    "lost_two_copy_write",
                    f"the recovery kept offsets below {kept_end}, expected {durable_end}",
                    attempt,
                )
            last_parent_time = max(attempt.start for attempt in self.parent.successes)
            if last_parent_time > min(attempt.end for attempt in self.successes):
                self.report(
                    "stale_generation",
                    "a call succeeded in the earlier generation",
                    max(self.parent.successes, key=lambda attempt: attempt.start),
                )
            for offset, record in self.parent.records.items():
                if offset < min(kept_end, max(durable_end, self.start.get_upper(0))):
                    self.records.setdefault(offset, record)

    def replay_log(self):
        acknowledged = {attempt.result.first_offset: attempt for attempt in reversed(self.appends)}
        offset, timestamp, logical_time, self.send_times, self.requests = 0, 0, 0, {}, {}
        while True:
            records = []
            while (record := self.records.get(offset + len(records))) is not None and not (
                records and records[-1].last_in_append
            ):
                records.append(record)
            is_complete = bool(records) and records[-1].last_in_append
            if not is_complete and (offset not in acknowledged or acknowledged[offset].request.HasField("transfer")):
                break
            is_inherited = (
                self.parent
                and is_complete
                and offset < self.parent.known_end
                and is_same_record(self.parent.records.get(records[-1].offset), records[-1])
            )
            if is_complete and (
                records[0].HasField("source_group")
                or get_row(records[0]) not in (None, "closed_hold")
                and not self.precedes_capture(records[0])
            ):
                self.check_node_append(records, is_inherited)
            elif not (
                records := self.replay_request(
                    offset, records if is_complete else None, acknowledged.get(offset), is_inherited
                )
            ):
                break
            for record in records:
                if key := get_state_key(record):
                    self.versions[key].append(record.offset)
                if record.timestamp and (
                    record.timestamp < timestamp or record.logical_time < max(logical_time, record.timestamp)
                ):
                    self.report(
                        "decreasing_time",
                        f"{format_record(record)} after timestamp {timestamp} and logical time {logical_time}",
                    )
                timestamp, logical_time = record.timestamp or timestamp, record.logical_time or logical_time
                self.timestamps.append(timestamp)
                self.logical_times.append(logical_time)
            offset += len(records)
            self.boundaries.append(offset)
        self.known_end, self.boundary_set = offset, set(self.boundaries)
        self.checker.counts["replayed_records"] += offset
        self.checker.counts["unverified_records"] += max(0, self.end.get_lower(INFINITY) - offset)

    def precedes_capture(self, record):
        """Returns whether record moves the deadline of the hold that the next record of its append closes."""
        return (
            get_row(record) == "hold"
            and not record.last_in_append
            and self.records[record.offset + 1].system.closed_hold == record.system.hold
        )

    def list_causes(self, request_id):
        return [
            attempt
            for attempt in self.by_id[request_id]
            if attempt.may_apply and attempt.required_generation <= self.generation
        ]

    def find_match(self, request_id, offset, records, acknowledgement):
        """Returns the model's records for request_id if they agree with all observed ones, or None."""
        attempts = self.list_causes(request_id) or self.by_id[request_id]
        # A repeat of a forgotten key can name a later generation, which is part of the ID of a rejected credit.
        requests = {attempt.request.generation: attempt.request for attempt in reversed(attempts)}.values()
        start, end = min(attempt.start for attempt in attempts), acknowledgement.end if acknowledgement else INFINITY
        for outcome in itertools.chain(*(self.list_outcomes(request, offset, start, end) for request in requests)):
            if (
                isinstance(outcome, list)
                and len(outcome) == len(records or outcome)
                and all(
                    record.offset not in self.records or is_same_record(self.records[record.offset], record)
                    for record in outcome
                )
            ):
                if records or self.list_balances(outcome) == list(acknowledgement.result.balances):
                    return outcome

    def replay_request(self, offset, records, acknowledgement, is_inherited):
        """Finds the request of records, which is None if no reader got them, and checks them. Returns the records, or None."""
        candidates = (
            list(self.ids_by_label.get(find_label(self.group, records), ())) if records else [acknowledgement.id]
        )
        if not candidates:
            self.report("foreign_record", format_record(records[0]))
            return records
        if acknowledgement and acknowledgement.id in candidates:
            candidates = [acknowledgement.id]
        elif is_inherited and offset in self.parent.requests:
            candidates = self.parent.requests[offset]
        elif len(candidates) > 1:

            def is_open(request_id):
                return not any(
                    attempt.generation == self.generation and (not attempt.code or attempt.result.logged)
                    for attempt in self.by_id[request_id]
                )

            def is_timely(request_id):
                return any(self.end.get_lower(attempt.start) <= offset for attempt in self.list_causes(request_id))

            candidates = [
                request_id
                for request_id in candidates
                if is_timely(request_id) and self.find_match(request_id, offset, records, None)
            ] or candidates
            candidates.sort(
                key=lambda request_id: (
                    not is_open(request_id),
                    bool(self.applied.get(self.by_id[request_id][0].token)),
                )
            )
        attempts, causes = self.by_id[candidates[0]], self.list_causes(candidates[0])
        request, first_start = attempts[0].request, min(attempt.start for attempt in causes or attempts)
        has_lost_decline = self.parent and any(each.code and each.result.logged_on_one_copy for each in attempts)
        if not causes and not has_lost_decline:
            self.report(
                "refused_write_applied"
                + "_by_recovery" * bool(self.parent and all(attempt.result.logged for attempt in attempts)),
                f"offset {offset}",
                *attempts[:4],
            )
        if self.end.get_lower(first_start) > offset:
            self.report(
                "reordered_write", f"offset {offset} is below an end that was seen before the call", *attempts[:3]
            )
        if not is_inherited:
            if not (match := self.find_match(candidates[0], offset, records, acknowledgement)):
                self.report(
                    "wrong_result",
                    f"offset {offset}: expected {format_record(self.list_outcomes(request, offset, first_start, INFINITY), 1500)}, got {format_record(records, 1500)}",
                    *attempts[:2],
                )
            records = records or match and [self.records.setdefault(record.offset, record) for record in match]
            if not records:
                return None
            for record in filter(self.precedes_capture, records):
                self.check_hold_replacement(self.get_latest(get_state_key(record), offset), record)
            self.check_request_times(request, records, first_start, attempts[0])
        self.requests[offset], self.send_times[offset + len(records)] = candidates, first_start
        self.applied[attempts[0].token or attempts[0].id].append(
            (offset, attempts[0].id, first_start, self.list_balances(records[: len(request.records)]))
        )
        if request.after_sequence:
            self.check_predecessor(attempts[0], offset)
        return records

    def check_request_times(self, request, records, first_start, attempt):
        """A4, G53, T18: compares the timestamp and the deadlines with real time."""
        first, checker = records[0], self.checker
        if not first.timestamp or checker.all_clocks_time < self.end.get_first_time(first.offset + 1):
            return
        earliest_ms, latest_ms = (
            1000 * (at + checker.settings["wall_offset_s"])
            for at in (first_start, self.end.get_first_time(first.offset + 1))
        )
        is_exact = not checker.may_have_wrong_time(self.end.get_first_time(first.offset + 1))
        if is_exact and not earliest_ms - CLOCK_TOLERANCE_MS <= first.timestamp <= latest_ms + CLOCK_TOLERANCE_MS:
            self.report("wrong_timestamp", f"{first.timestamp} is outside {earliest_ms:.0f}..{latest_ms:.0f}", attempt)
        for record in records:
            if (deadline_ms := record.system.hold.deadline_ms) and not self.precedes_capture(record):
                self.hold_deadlines[record.offset] = (
                    first_start + request.transfer.new_hold.timeout_ms / 1000,
                    attempt,
                )
                if (
                    is_exact
                    and abs(deadline_ms - request.transfer.new_hold.timeout_ms - record.timestamp) > CLOCK_TOLERANCE_MS
                ):
                    self.report("wrong_deadline", format_record(record), attempt)
            if is_exact and 0 < record.system.closed_hold.deadline_ms < record.timestamp - CLOCK_TOLERANCE_MS:
                self.report("capture_after_deadline", format_record(record), attempt)

    def check_node_append(self, records, is_inherited):
        """Checks the deliveries, reversals and expiries of records against the model, also for each start offset that hides an expiring key."""
        if is_inherited:
            return
        offset, errors, generation = records[0].offset, [], self.find_writing_generation(records[0].offset)
        keys = {
            record.key or getattr(record.system, get_row(record)).key
            for record in records
            if get_row(record) in (None, *HOLD_ROWS)
        }
        for trim_point in self.list_trim_points(
            keys, offset, self.end.get_last_time(offset), self.end.get_first_time(offset + 1)
        ):
            transaction = Transaction(
                self.group, offset, lambda key: self.get_latest(key, offset, trim_point), generation, self.records
            )
            while len(transaction.records) < len(records):
                self.apply_node_record(transaction, records[len(transaction.records)])
            transaction.records[-1].last_in_append = True
            errors = [pair for pair in itertools.zip_longest(transaction.records, records) if not is_same_record(*pair)]
            if not errors:
                break
        if errors:
            self.report(
                "wrong_node_record",
                f"expected {format_record(errors[0][0], 500)}, got {format_record(errors[0][1], 500)}",
            )
        for record in records:
            if (
                get_row(record) == "expired_hold"
                and (opened := self.get_latest(("hold", record.system.expired_hold.id), offset)) is not None
            ):
                self.check_hold_age(opened, self.end.get_first_time(record.offset + 1), "early_expiry")

    def check_hold_age(self, opened, at, violation, *attempts):
        """T18, T20: the hold of the record opened must not have expired at the monotonic time at before its timeout, unless both racks' clocks have stepped."""
        deadline, attempt = self.hold_deadlines.get(opened.offset, (0, None))
        if at < deadline - CLOCK_TOLERANCE_MS / 1000 and at < self.checker.all_clocks_time:
            self.report(
                violation + "_after_clock_step" * (self.checker.clock_time < at),
                f"{deadline - at:.3f} s early: {format_record(opened)}",
                attempt,
                *attempts,
            )

    def apply_node_record(self, transaction, record):
        """Adds to transaction what the model logs for the event that record starts."""
        row, origin = get_row(record), (record.source_group, record.sequence)
        hold = getattr(record.system, row) if row in HOLD_ROWS else None
        stored = hold and transaction.get_latest(("hold", hold.id))
        is_remote = record.HasField("source_group") and record.source_group != self.group
        if row is None and is_remote and record.delta > 0:
            is_replay = self.checker.is_repair_time(record.timestamp)
            transaction.apply_credit(record.key, record.delta, record.headers, origin, bypasses_rules=is_replay)
        elif row == "hold" and is_remote and not hold.deadline_ms:
            transaction.apply_credit(hold.key, hold.amount, hold.headers, origin)
            if (
                self.checker.has_recovery
                and hold.id.startswith(transaction.records[-1].system.hold.id + b"/")
                and get_row(transaction.records[-1])
            ):  # T50.
                transaction.records[-1].system.hold.id = hold.id
        elif row == "expired_hold" and stored and stored.system.hold.deadline_ms:
            transaction.close_hold(stored.system.hold, 0, row)
        elif row in ("internal", "received", "settled"):
            transaction.add_record(system=record.system)
        elif row == "debit_copy" and self.is_copy_of_debit(record.system.debit_copy):
            transaction.add_record(system=record.system)
        elif (
            row == "hold" and stored and remove_leader_fields(stored).system == remove_leader_fields(record).system
        ):  # T20.
            self.check_hold_replacement(stored, record)
            self.checker.counts["replaced_holds"] += 1
            self.hold_deadlines[record.offset] = self.hold_deadlines.get(stored.offset, (0, None))
            transaction.add_record(system=record.system)
        elif self.checker.has_recovery and is_remote and row is None:  # T36.
            try:
                transaction.change_balance(
                    record.key, record.delta, headers=record.headers, source_group=origin[0], sequence=origin[1]
                )
            except Refusal:
                transaction.add_record()
        elif self.checker.has_recovery and is_remote and row == "closed_hold" and stored:
            transaction.add_record(
                system=pb.SystemRecord(closed_hold=stored.system.hold), source_group=origin[0], sequence=origin[1]
            )
        else:
            transaction.add_record()

    def is_copy_of_debit(self, copy):
        """Returns whether copy equals its `outbox` record, and names the previous credit of its channel."""
        original, group = self.records.get(copy.outbox.sequence), copy.outbox.credit.group
        if original is None or (original.system.outbox, original.timestamp, original.logical_time) != (
            copy.outbox,
            copy.timestamp,
            copy.logical_time,
        ):
            return False
        debits = (self.records[offset] for offset in reversed(range(original.offset)))
        previous = next(
            (
                debit.system.outbox
                for debit in debits
                if get_row(debit) == "outbox" and debit.system.outbox.credit.group == group
            ),
            pb.OutboxCredit(),
        )
        return copy.predecessor == pb.ChannelPosition(
            group=group, sequence=previous.sequence, generation=previous.generation, term=previous.term
        )

    def check_hold_replacement(self, stored, record):
        """Without a clock step, only downtime may move a deadline: it needs an earlier stop of a node, and moves it later by at most the hold's age."""
        if self.hold_links.get(record.offset, stored.offset) != stored.offset:
            self.report("wrong_hold_replacement", f"{format_record(record)} does not name offset {stored.offset}")
        at, shift_ms = (
            self.end.get_first_time(record.offset + 1),
            record.system.hold.deadline_ms - stored.system.hold.deadline_ms,
        )
        has_downtime = any(
            event["start"] - 1 < at
            for kind in ("reboot", "kill", "terminate", "exit", "wipe", "restore", "recover")
            for event in self.checker.list_events(kind)
        )
        if at < self.checker.clock_time and not (has_downtime and 0 < shift_ms <= record.timestamp - stored.timestamp):
            self.report(
                "wrong_hold_replacement",
                f"moved by {shift_ms} ms, has_downtime={has_downtime}: {format_record(stored)} and {format_record(record)}",
            )

    def check_predecessor(self, attempt, offset):
        for earlier in self.by_token[attempt.request.producer_id, attempt.request.after_sequence]:
            if not earlier.code and earlier.generation == self.generation and earlier.result.first_offset > offset:
                self.report("sequence_order", f"offset {offset}", attempt, earlier)

    def list_balances(self, records):
        return [int(record.value) for record in records if record.HasField("delta")]

    def may_be_forgotten(self, token, offset, first_start, at):
        return (
            isinstance(token, bytes)
            and (at - first_start >= self.checker.settings["window_s"] or at > self.checker.all_clocks_time)
            and self.get_max_start(at) > offset
        )

    def may_have_tail(self, at):
        """Of two nodes, one holds tails only while it rebuilds its replicas."""
        may_rebuild = self.generation > 1 or at >= self.checker.wipe_time
        return self.checker.has_tail_budget and (len(self.checker.settings["endpoints"]) > 2 or may_rebuild)

    def check_appends(self):
        for attempt in self.appends:
            result, request = attempt.result, attempt.request
            if (
                result.copies not in (1, 2)
                or result.copies < request.min_copies
                or result.tail_protected
                and (result.copies == 2 or not self.may_have_tail(attempt.end))
            ):
                self.report("too_few_copies", "", attempt)
            if result.deduplicated and not attempt.token and attempt.transport != "client":
                self.report("wrong_deduplicated_flag", "", attempt)
            entry = next(
                (
                    entry
                    for entry in self.applied.get(attempt.token or attempt.id, ())
                    if entry[:2] == (result.first_offset, attempt.id)
                ),
                None,
            )
            if result.first_offset < self.known_end and not entry:
                self.report("lost_write", format_record(self.records[result.first_offset]), attempt)
            elif entry and entry[3] != list(result.balances):
                self.report("wrong_balance", f"expected {entry[3]}", attempt)
        ordered = sorted(
            (attempt for attempt in self.appends if attempt.transport == "client" and not attempt.token),
            key=lambda attempt: attempt.start,
        )
        for first, second in zip(ordered, ordered[1:]):
            if first.result.first_offset > second.result.first_offset:
                self.report("client_order", "", first, second)
        for token, entries in self.applied.items():
            for first, second in zip(entries, entries[1:]):
                attempts = self.by_id[second[1]]
                if not attempts[0].token or not self.may_be_forgotten(
                    token, first[0], first[2], max(attempt.end + 20 * bool(attempt.code) for attempt in attempts)
                ):
                    self.report("duplicated_write", f"offsets {first[0]} and {second[0]}", *attempts[:5])
        for token, attempts in self.by_token.items():
            if token:
                self.check_token(token, attempts)
        for attempt in self.attempts:
            if attempt.code in DECLINES:
                self.check_decline(attempt)

    def check_token(self, token, attempts):
        """Checks that the attempts under one idempotency key or sequence have one outcome."""
        first_start = min((attempt.start for attempt in attempts), default=0)
        current = [attempt for attempt in attempts if attempt.generation == self.generation]
        decided = sorted(
            (attempt for attempt in current if not attempt.code or attempt.result.logged),
            key=lambda attempt: attempt.end,
        )

        def get_outcome(attempt):
            return (
                attempt.id,
                attempt.code,
                attempt.result.failed_index if attempt.code else attempt.result.first_offset,
            )

        fresh = None
        for previous, attempt in zip([None] + decided, decided):
            is_forgotten = previous and self.may_be_forgotten(
                token,
                self.end.get_lower(first_start) - 1
                if previous.code or attempt.code
                else min(previous.result.first_offset, attempt.result.first_offset),
                first_start,
                attempt.end,
            )
            has_changed = previous and get_outcome(previous) != get_outcome(attempt)
            self.checker.counts["forgotten_keys"] += bool(has_changed and is_forgotten)
            if has_changed and not is_forgotten:
                self.report("changed_outcome", "", previous, attempt)
            elif (
                has_changed
                and max(previous.end, attempt.end) - min(previous.start, attempt.start)
                < self.checker.settings["window_s"] / 2
                and attempt.end < self.checker.all_clocks_time
            ):
                self.report("key_forgotten_after_answer", "", previous, attempt)  # A58.
            elif attempt.transport == "client" and attempt.code:
                continue
            elif (
                not attempt.result.deduplicated
                and (fresh or previous and decided[0].end < attempt.start)
                and not is_forgotten
            ):
                self.report("wrong_deduplicated_flag", "", decided[0], attempt)
            fresh = fresh or not attempt.result.deduplicated
        for attempt in current:
            for offset, request_id, _, _ in self.applied.get(token, ()):
                if (
                    attempt.code
                    and attempt.result.logged
                    and not self.may_be_forgotten(token, -1, first_start, max(other.end for other in attempts) + 10)
                ):
                    self.report("refused_write_applied", f"offset {offset}", attempt)
                is_bound = self.end.get_lower(attempt.start) > offset and not self.may_be_forgotten(
                    token, offset, first_start, attempt.end
                )
                if is_bound and attempt.code in ("SEQUENCE_GAP", "INSUFFICIENT_COPIES"):
                    self.report("changed_outcome", f"applied at offset {offset}", attempt)
                if is_bound and attempt.code == "IDEMPOTENCY_MISMATCH" and request_id == attempt.id:
                    self.report("wrong_mismatch", f"applied at offset {offset}", attempt)
            if attempt.code == "IDEMPOTENCY_MISMATCH" and not any(
                other.id != attempt.id
                and other.start < attempt.end
                and (
                    other.may_apply
                    or other.result.logged
                    or isinstance(token, tuple)
                    and other.code == "INSUFFICIENT_COPIES"
                )
                for other in attempts
            ):
                self.report("wrong_mismatch", "", attempt, *attempts[:3])
            if attempt.code == "INSUFFICIENT_COPIES" and attempt.result.logged and not isinstance(token, tuple):
                self.report("wrong_logged_flag", "", attempt)

    def check_writers(self):
        """With TLS, the first record of a request names a certificate of the transport of one of its attempts, in every reply."""
        writers = self.writers = {}
        for attempt in self.successes:
            if attempt.transport != "client" and attempt.kind != "list_credits":
                for offset, writer in attempt.writers:
                    if writers.setdefault(offset, writer) != writer:
                        self.report("wrong_writer", f"offset {offset}: {writers[offset]!r} and {writer!r}", attempt)
        for offset in writers.keys() & self.requests.keys():
            attempts = [attempt for request_id in self.requests[offset] for attempt in self.by_id[request_id]]
            names = {"client" if attempt.transport == "client" else "stubs" for attempt in attempts}
            if writers[offset].split("-")[0] not in (names if self.checker.settings["has_tls"] else {""}):
                self.report("wrong_writer", f"offset {offset}: {writers[offset]!r}, expected {names}", attempts[0])

    def check_producers(self):
        expired, confirmed, sent = {}, collections.defaultdict(list), collections.defaultdict(int)
        for attempt in self.group_attempts:
            if attempt.kind == "append" and (producer_id := attempt.request.producer_id):
                sent[producer_id] = max(sent[producer_id], attempt.request.confirmed_sequence)
        attempts = [attempt for attempt in self.attempts if attempt.kind == "append" and attempt.request.producer_id]
        for attempt in attempts:
            producer_id, is_decided = attempt.request.producer_id, not attempt.code or attempt.result.logged
            if attempt.code == "PRODUCER_EXPIRED":
                expired.setdefault(producer_id, attempt)
            elif attempt.code == "RESULT_DISCARDED" and sent[producer_id] < attempt.request.sequence:
                self.report("wrong_discard", "", attempt)
            elif is_decided:
                if producer_id in expired and expired[producer_id].end < attempt.start:
                    self.report("expired_producer_served", "", expired[producer_id], attempt)
                for earlier in confirmed[producer_id]:
                    if earlier.end < attempt.start and earlier.request.confirmed_sequence >= attempt.request.sequence:
                        self.report("confirmed_sequence_served", "", earlier, attempt)
                confirmed[producer_id] += [attempt] * (not attempt.result.deduplicated)

    def check_decline(self, attempt):
        request, result = attempt.request, attempt.result
        if (
            result.logged != bool(attempt.token or attempt.transport == "client")
            or result.outcome != pb.OUTCOME_NOT_APPLIED
        ):
            self.report("wrong_logged_flag", "", attempt)
        start = (
            min(other.start for other in self.by_id[attempt.id])
            if result.deduplicated or attempt.transport == "client"
            else attempt.start
        )
        lower, upper = self.end.get_lower(start), self.end.get_upper(attempt.end)
        if upper <= self.known_end:
            offsets = self.boundaries[
                bisect.bisect_left(self.boundaries, lower) : bisect.bisect_right(self.boundaries, upper)
            ]
            if not (result.deduplicated and len(offsets) > 300) and not any(
                outcome in ((attempt.code, result.failed_index), (attempt.code, None))
                for offset in offsets
                for outcome in self.list_outcomes(request, offset, start, attempt.end)
            ):
                holds = [
                    hold
                    for offset in offsets
                    if (hold := self.get_latest(("hold", request.transfer.hold_id), offset)) is not None
                    and hold.system.hold.deadline_ms
                ]
                if (
                    attempt.code == "HOLD_NOT_OPEN" and holds
                ):  # T18: the deadline has passed, and the expiry is not logged yet.
                    self.check_hold_age(
                        min(holds, key=lambda hold: hold.system.hold.deadline_ms),
                        attempt.end,
                        "early_hold_not_open",
                        attempt,
                    )
                else:
                    self.report("wrong_refusal", f"no state at offsets {lower}..={upper} causes it", attempt)

    def find_offset_at_time(self, timestamp):
        return bisect.bisect_left(self.timestamps, timestamp)

    def check_get(self, attempt):
        request, result = attempt.request, attempt.result
        got, keys = [entry.record if entry.HasField("record") else None for entry in result.results], list(request.keys)
        keys += [
            (row, name)
            for row, names in [
                ("hold", request.hold_ids),
                ("received", request.source_groups),
                ("settled", request.destination_groups),
            ]
            for name in names
        ]
        states = [
            [self.get_latest(key, result.end_offset, trim_point) for key in keys]
            for trim_point in self.list_trim_points(keys, result.end_offset, attempt.start, attempt.end)
        ]
        if len(got) != len(keys) or not any(all(map(is_same_record, got, state)) for state in states):
            differences = [
                (key, format_record(expected), format_record(record))
                for key, expected, record in zip(keys, states[0], got)
                if not is_same_record(expected, record)
            ]
            self.report(
                "wrong_get",
                f"(key, expected, got): {differences[:2]}, start_offset >= {self.start.get_lower(attempt.start)}",
                attempt,
            )

    def find_first_offset(self, attempt, previous):
        """Returns the offset at which the page of attempt must start. previous is the last page of its stream, or None."""
        request, result = attempt.request, attempt.result
        got = result.records[0].offset if result.records else result.next_offset
        if previous is None and attempt.kind == "consume" and not attempt.status["has_position"]:
            self.check_consumer_start(attempt, got)
            return got
        first = previous.result.next_offset if previous else request.from_offset
        if request.from_time and result.end_offset > self.known_end:
            return got
        return (
            max(first, min(self.find_offset_at_time(request.from_time), result.end_offset))
            if request.from_time
            else first
        )

    def subtract_consumer_delay(self, attempt, end_offset):
        """Returns the offset that precedes end_offset by the duration of attempt. The last gap, and one that has a reboot, count as 0."""
        remaining_s, later_time = attempt.end - attempt.start, attempt.start
        outages = self.checker.reboots + [{"start": attempt.start - 1e-6, "end": attempt.start}]
        for offset in reversed(range(min(end_offset, self.known_end))):
            at = self.timestamps[offset] / 1000 - self.checker.settings["wall_offset_s"]
            if not any(at < event["end"] + 1 and event["start"] < later_time for event in outages):
                remaining_s -= max(0, later_time - at)
            if remaining_s < -CLOCK_TOLERANCE_MS / 1000:
                return offset + 1
            later_time = at
        return 0

    def check_consumer_start(self, attempt, offset):
        """N3."""
        options, ends = attempt.status, (self.end.get_lower(attempt.start), self.end.get_upper(attempt.end))
        lower, upper = self.start.get_lower(attempt.start), self.get_max_start(attempt.end)
        if options["last_records"] is not None:
            end = ends[0]
            if offset < end - options["last_records"] and self.checker.has_unmeasured_downtime(attempt):
                end = self.subtract_consumer_delay(attempt, end)
                self.checker.counts["consumer_starts_after_reboots"] += 1
            index = bisect.bisect_right(self.boundaries, max(0, end - options["last_records"])) - 1
            lower, upper = max(lower, self.boundaries[index]), max(upper, ends[1] - options["last_records"])
        elif options["cursor"]:
            cursor_lower, cursor_upper = self.get_cursor_range(options["cursor"], attempt)
            lower, upper = cursor_lower if cursor_lower >= 0 else 0, max(upper, cursor_upper)
        if not lower <= offset <= upper:
            self.report("wrong_consumer_start", f"{offset} is outside {lower}..={upper}, options {options}", attempt)

    def check_page(self, attempt, previous):
        request, result, first = attempt.request, attempt.result, self.find_first_offset(attempt, previous)
        end = first + len(result.records)
        if (
            [record.offset for record in result.records] != list(range(first, end))
            or not result.start_offset <= first <= end <= result.end_offset
            or result.next_offset != end
        ):
            self.report(
                "gap_or_repeat" + "_from_time" * bool(request.from_time),
                f"expected offsets from {first}",
                attempt,
                *[previous] * bool(previous),
            )
        if attempt.transport == "client":
            for record in result.records:
                if record.offset in self.records and not is_same_record(
                    remove_stub_fields(self.records[record.offset]), record
                ):
                    self.report(
                        "divergent_log",
                        f"{format_record(self.records[record.offset])} and {format_record(record)}",
                        attempt,
                    )
        if attempt.kind == "read":
            sizes = [len(record.key) + len(record.value) for record in result.records]
            if (
                first < result.end_offset
                and not sizes
                or len(sizes) > (request.max_records or INFINITY)
                or len(sizes) > 1
                and sum(sizes) > (request.max_bytes or INFINITY)
            ):
                self.report("wrong_read_size", "", attempt)
        if attempt.kind == "consume" and (
            not attempt.status["is_selected"]
            or attempt.status["two_copies"]
            and result.records
            and end > result.two_copy_offset
        ):
            self.report("wrong_consumer_page", str(attempt.status), attempt)
        if result.records and end <= self.known_end:
            is_cut = end not in self.boundary_set
            may_cut = (
                attempt.kind == "read"
                and (request.max_records or request.max_bytes)
                and not any(record.last_in_append for record in result.records)
            )
            if (
                result.incomplete != is_cut
                or is_cut
                and not may_cut
                or result.starts_inside_append != (first not in self.boundary_set)
            ):
                self.report("wrong_boundary", f"offsets {first}..{end}", attempt)

    def check_reads(self):
        last_pages = {}
        for attempt in self.successes:
            result = attempt.result
            if attempt.kind in END_KINDS + ("seal",) and result.end_offset < self.end.get_lower(attempt.start):
                self.report("stale_read", f"expected end_offset >= {self.end.get_lower(attempt.start)}", attempt)
            if hasattr(result, "start_offset"):
                self.check_start_offset(attempt)
            for name in ("end_offset", "two_copy_offset"):
                if (offset := getattr(result, name, 0)) <= self.known_end and offset not in self.boundary_set:
                    self.report("wrong_boundary_" + name, f"{offset} is inside an append", attempt)
            if getattr(result, "two_copy_offset", 0) > getattr(result, "end_offset", 0):
                self.report("wrong_two_copy_offset", "", attempt)
            if attempt.kind == "get" and result.end_offset <= self.known_end:
                self.check_get(attempt)
            if (
                attempt.kind == "seal"
                and result.end_offset < self.known_end
                and self.records[result.end_offset].timestamp
                and self.logical_times[result.end_offset] <= attempt.request.logical_time
            ):
                self.report("record_after_seal", format_record(self.records[result.end_offset]), attempt)
            if attempt.kind in ("read", "subscribe", "consume"):
                self.check_page(attempt, last_pages.get(attempt.session))
                if attempt.session:
                    last_pages[attempt.session] = attempt
        for attempt in self.attempts:
            request = attempt.request
            if attempt.code != "OFFSET_OUT_OF_RANGE" or attempt.kind == "scan":
                continue
            if attempt.kind in ("trim", "commit_cursor"):
                if getattr(request, "before_offset" if attempt.kind == "trim" else "offset") <= self.end.get_lower(
                    attempt.start
                ):
                    self.report("wrong_out_of_range", "", attempt)
                continue
            offset = (
                last_pages[attempt.session].result.next_offset if attempt.session in last_pages else request.from_offset
            )
            time_offset = self.find_offset_at_time(request.from_time)
            if (
                self.get_max_start(attempt.end) <= max(offset, time_offset)
                and offset <= self.end.get_lower(attempt.start)
                and time_offset <= self.known_end - bool(request.from_time)
            ):
                is_at_start = request.from_time and self.get_max_start(attempt.end) == time_offset
                self.report(
                    "wrong_out_of_range" + "_from_time" * bool(request.from_time) + "_at_start" * bool(is_at_start),
                    f"from_time is at offset {time_offset}, start_offset <= {self.get_max_start(attempt.end)}",
                    attempt,
                )

    def get_cursor_range(self, name, attempt):
        """Returns the bounds during attempt of a cursor that only advances. -1 stands for an absent cursor."""
        if name not in self.cursor_bounds:
            observed = [
                (other, other.result.offset)
                for other in self.successes
                if other.kind == "commit_cursor" and other.request.name == name
            ]
            observed += [
                (other, next((cursor.offset for cursor in other.result.cursors if cursor.name == name), -1))
                for other in self.successes
                if other.kind == "list_cursors" and other.request.name in ("", name)
            ]
            sent = [
                (other.start, other.request.offset + 1)
                for other in self.group_attempts
                if other.kind == "commit_cursor" and other.request.name == name and other.may_apply
            ]
            self.cursor_bounds[name] = (
                Bound((other.end, offset + 1) for other, offset in observed),
                Bound(sent),
                {value - 1 for _, value in sent},
            )
        observed, sent, _ = self.cursor_bounds[name]
        return observed.get_lower(attempt.start) - 1, sent.get_lower(attempt.end) - 1

    def check_cursors(self):
        """N8, N9, N14, N23."""
        changes = sorted(
            (
                attempt
                for attempt in self.group_attempts
                if attempt.kind in ("commit_cursor", "delete_cursor")
                and attempt.request.name == "rewound"
                and attempt.may_apply
            ),
            key=lambda attempt: attempt.start,
        )
        for attempt in self.successes:
            request, result, observed = attempt.request, attempt.result, {}
            if attempt.kind == "commit_cursor":
                observed[request.name] = result.offset
                if (
                    result.offset < request.offset
                    or request.offset > self.end.get_upper(attempt.end)
                    or request.rewind
                    and result.offset != request.offset
                ):
                    self.report("wrong_cursor", "", attempt)
            elif attempt.kind == "list_cursors":
                names = [cursor.name for cursor in result.cursors]
                observed = {name: -1 for name in ([request.name] if request.name else CURSOR_NAMES)} | {
                    cursor.name: cursor.offset
                    for cursor in result.cursors
                    if not cursor.name.startswith(("backup-", "credits-repair"))
                }
                if names != sorted(set(names)) or any(
                    cursor.offset > result.end_offset
                    or cursor.holding != cursor.name.startswith(("archive", "backup-", "credits-repair"))
                    or cursor.offset == result.end_offset
                    and cursor.lag_ms
                    for cursor in result.cursors
                ):
                    self.report("wrong_cursor", "", attempt)
            elif attempt.kind == "delete_cursor":
                earlier = [change for change in changes if change.start < attempt.start]
                if (
                    earlier
                    and not self.parent
                    and not any(change.code for change in earlier)
                    and result.deleted
                    and earlier[-1].kind == "delete_cursor"
                ):
                    self.report("wrong_cursor", "deleted is set", earlier[-1], attempt)
            for name, offset in observed.items():
                if name != "rewound":
                    lower, upper = self.get_cursor_range(name, attempt)
                    if not lower <= offset <= upper or offset >= 0 and offset not in self.cursor_bounds[name][2]:
                        self.report("wrong_cursor", f"{name} is at {offset}, expected {lower}..={upper}", attempt)
                elif attempt.kind == "list_cursors":
                    # A change with an unknown outcome can be applied at any later time.
                    last = max(
                        (
                            change
                            for change in changes
                            if not change.code and change.generation == self.generation and change.end < attempt.start
                        ),
                        key=lambda change: change.end,
                        default=None,
                    )
                    possible = {
                        getattr(change.request, "offset", -1)
                        for change in changes
                        if change.start < attempt.end and (change.code or not last or change.start >= last.start)
                    }
                    if offset not in possible | ({-1} if not last else set()):
                        self.report(
                            "wrong_cursor",
                            f"{name} is at {offset}, expected one of {sorted(possible)[-9:]}",
                            attempt,
                            *[last] * bool(last),
                        )
            if hasattr(result, "start_offset") and self.checker.settings["has_holding_cursor"] and not self.parent:
                lower, upper = self.get_cursor_range("archive", attempt)
                if lower >= 0 and result.start_offset > upper:
                    self.report("trim_past_holding_cursor", f"the cursor is at most at {upper}", attempt)
        for attempt in self.attempts:
            is_held_for_repair = attempt.code == "HELD_BY_CURSOR" and (
                match := re.search(r"beyond offset (\d+) of the holding cursor credits-repair", attempt.result.message)
            )
            if is_held_for_repair:
                self.checker.counts["held_for_repair"] += 1
                if int(match[1]) >= attempt.request.before_offset or not self.checker.settings["has_ledger"]:
                    self.report("wrong_held_by_cursor", "", attempt)
            elif (
                attempt.code == "HELD_BY_CURSOR"
                and not self.checker.settings["has_backup"]
                and (
                    not self.checker.settings["has_holding_cursor"]
                    or self.get_cursor_range("archive", attempt)[0] >= attempt.request.before_offset
                )
            ):
                self.report("wrong_held_by_cursor", "", attempt)

    def build_change(self, offset):
        """A39, A40: returns the expected Change without its record, or None if the request is ambiguous."""
        record, first_offset = self.records[offset], self.boundaries[bisect.bisect_right(self.boundaries, offset) - 1]
        change, previous = pb.Change(), self.records[offset - 1] if offset > first_offset else pb.Record()
        if get_row(previous) in ("closed_hold", "expired_hold") and not record.HasField("source_group"):
            getattr(change, get_row(previous)).CopyFrom(getattr(previous.system, get_row(previous)))
        following = self.records[offset + 1] if not record.last_in_append else pb.Record()
        has_rejected_remainder = (
            record.tombstone
            and get_row(previous) in ("closed_hold", "expired_hold")
            and get_row(following) == "hold"
            and not (following.system.hold.deadline_ms or following.HasField("source_group"))
        )
        if has_rejected_remainder:
            change.new_hold.CopyFrom(following.system.hold)
        if candidates := self.requests.get(first_offset):
            request = self.by_id[candidates[0]][0].request
            change.idempotency_key = request.idempotency_key
            transfer_offset = first_offset + len(request.records)
            if (
                request.HasField("transfer")
                and offset
                == transfer_offset
                + bool(request.transfer.hold_id)
                + self.precedes_capture(self.records[transfer_offset])
                and not record.HasField("source_group")
            ):
                if request.transfer.new_hold.id:
                    if has_rejected_remainder:
                        change.credits.add(
                            group=self.group,
                            key=change.new_hold.key,
                            amount=change.new_hold.amount,
                            headers=change.new_hold.headers,
                        )
                    change.new_hold.CopyFrom(self.records[offset + 1 + has_rejected_remainder].system.hold)
                change.credits.extend(request.transfer.credits)
        return change if len(candidates or ()) < 2 else None

    def check_histories(self):
        """A37 to A41."""
        sessions = collections.defaultdict(list)
        for attempt in self.successes:
            if attempt.kind == "history":
                sessions[attempt.session].append(attempt)
        for pages in sessions.values():
            first, last, request = pages[0], pages[-1], pages[0].request
            changes, upper_end = (
                [change for page in pages for change in page.result.changes],
                self.end.get_upper(first.end),
            )
            if upper_end > self.known_end or first.request.HasField("cursor"):
                continue
            self.checker.counts["checked_histories"] += 1
            start, end = (
                self.find_offset_at_time(request.from_time),
                self.find_offset_at_time(request.to_time or INFINITY),
            )
            expected = [
                offset
                for offset in reversed(self.versions.get(request.key, ()))
                if start <= offset < min(end, upper_end)
            ]
            got = [change.record.offset for change in changes]
            skipped_count = (
                expected.index(got[0])
                if got and got[0] in expected
                else sum(offset >= self.end.get_lower(first.start) for offset in expected)
            )
            omitted, is_last = expected[skipped_count + len(got) :], not last.result.HasField("next_cursor")
            if (
                got != expected[skipped_count : skipped_count + len(got)]
                or skipped_count
                and expected[skipped_count - 1] < self.end.get_lower(first.start)
            ):
                self.report("wrong_history", f"expected offsets {expected[:20]}, got {got[:20]}", first, last)
            elif is_last and omitted and not (last.result.trimmed and omitted[0] < self.get_max_start(last.end)):
                self.report(
                    "incomplete_history",
                    f"omits offsets {omitted[:9]}, start_offset <= {self.get_max_start(last.end)}",
                    first,
                    last,
                )
            if is_last and last.result.trimmed and start >= self.get_max_start(last.end) and start < self.known_end:
                self.report(
                    "wrong_trimmed_flag" + "_at_start" * (start == self.get_max_start(last.end)),
                    f"from_time is at offset {start}, start_offset <= {self.get_max_start(last.end)}",
                    first,
                    last,
                )
            if is_last and not last.result.trimmed and start < min(end, self.start.get_lower(first.start)):
                self.report(
                    "missing_trimmed_flag",
                    f"the range has offsets {start}..{end}, start_offset >= {self.start.get_lower(first.start)}",
                    first,
                    last,
                )
            if any(
                len(page.result.changes) > (request.max_changes or 100)
                or any(change.record.offset < self.start.get_lower(page.start) for change in page.result.changes)
                for page in pages
            ):
                self.report("wrong_history", "a page is too long, or has a trimmed change", first)
            for change in changes:
                if (
                    change.record.offset < self.known_end
                    and (expected_change := self.build_change(change.record.offset)) is not None
                ):
                    expected_change.record.CopyFrom(change.record)
                    for expected_credit, credit in zip(expected_change.credits, change.credits):
                        expected_credit.require_existing = (
                            credit.require_existing if credit.group == self.group else expected_credit.require_existing
                        )
                    if change != expected_change:
                        self.report(
                            "wrong_change",
                            f"expected {format_record(expected_change, 900)}, got {format_record(change, 900)}",
                        )

    def check_start_offset(self, attempt):
        offset, retention_s = attempt.result.start_offset, self.checker.settings["retention_s"]
        if offset < max(self.start.get_lower(attempt.start), getattr(attempt.request, "before_offset", 0)):
            self.report("undone_trim", f"expected start_offset >= {self.start.get_lower(attempt.start)}", attempt)
        if offset > self.requested_trims.get_lower(attempt.end):
            send_time = max(self.send_times.get(offset, -INFINITY), self.end.get_last_time(offset))
            if not retention_s or send_time + retention_s > attempt.end and attempt.end < self.checker.all_clocks_time:
                self.report("early_trim", format_record(self.records.get(offset - 1)), attempt)

    def check_scans(self):
        sessions = collections.defaultdict(list)
        for attempt in self.attempts:
            if attempt.kind == "scan" and not attempt.code:
                sessions[attempt.session].append(attempt)
            elif attempt.kind == "scan" and attempt.code == "OFFSET_OUT_OF_RANGE":
                if self.get_max_start(attempt.end) <= self.end.get_lower(
                    (sessions.get(attempt.session) or [attempt])[0].start
                ):
                    self.report("wrong_out_of_range", "", attempt)
        for pages in sessions.values():
            first, last = pages[0], pages[-1].result
            if last.HasField("next_cursor") or last.end_offset > self.known_end:
                continue
            self.checker.counts["complete_scans"] += 1
            if last.end_offset < self.end.get_lower(first.start):
                self.report("stale_read", "scan", first, pages[-1])
            records = [record for page in pages for record in page.result.records]
            if any(earlier.offset >= later.offset for earlier, later in zip(records, records[1:])):
                self.report("wrong_scan", "the records are not in offset order", first)
            state, request = {get_state_key(record): record for record in records}, first.request
            got = {
                key: record.offset
                for key, record in state.items()
                if not is_deletion(record) and not (record.expires and record.offset < last.start_offset)
            }
            latest = (
                self.get_latest(key, last.end_offset, last.start_offset)
                for key in self.versions
                if is_in_scope(key, request)
            )
            if last.end_offset and last.logical_time < self.logical_times[last.end_offset - 1]:
                self.report("wrong_scan", "a record exceeds logical_time", pages[-1])
            expected = {
                get_state_key(record): record.offset
                for record in latest
                if record is not None
                and not (request.only_balances and record.key and record.key not in got and not is_balance(record))
            }
            omitted = {
                key: offset for key, offset in expected.items() if key not in got and first.request.allow_lost_keys
            }
            differences = [
                (key, expected.get(key), got.get(key))
                for key in expected | got
                if expected.get(key) != got.get(key) and key not in omitted
            ]
            if differences:
                self.report(
                    "wrong_scan",
                    f"{len(pages)} pages, {len(differences)} of (key, expected offset, got): {differences[:4]}",
                    first,
                    pages[-1],
                )
            if omitted:
                self.check_omitted_keys(pages, omitted)
                if first.start > max(
                    (event["end"] for event in self.checker.events if event["kind"] in ("settled", "not_restored")),
                    default=0,
                ):
                    self.check_gets_of_omitted_keys(pages, omitted)

    def may_have_unknown_keys(self, salvage):
        """Returns whether docs/damage.md#lost-records lets the event salvage lose keys outside its range."""
        list_events, node = self.checker.list_events, salvage["node"]
        # Every index is complete in a settled cluster.
        settled = max(
            (event for event in list_events("settled") if event["end"] < salvage["start"] - LOG_DELAY_S),
            key=lambda event: event["end"],
            default={},
        )

        def is_recent(event):
            return settled.get("status_time", 0) < event["end"] and event["start"] <= salvage["end"]

        if node in settled.get("undetected_index_damage_nodes", ()) or any(
            map(is_recent, list_events("index_damage", node=node, group=self.group))
        ):
            return True
        # A salvage logs nothing about a damaged page that it finds itself. So injected damage counts, unless it is known to be elsewhere.
        for damage in filter(is_recent, list_events("damage", node=node, is_index=True)):
            extents = [
                event
                for event in list_events("index_damage", node=node, file=damage["file"])
                if event["group"] != self.group
            ]
            extents += list_events("filter_damage", node=node, file=damage["file"])
            length = {"flip": 1, "block": 4096}.get(damage["method"], INFINITY)
            if not any(0 <= damage["position"] - extent["position"] <= extent["length"] - length for extent in extents):
                return True
        # A replica with lost ranges rebuilds its index after a repair from the start of the log.
        salvages = list_events("salvage", group=self.group)
        if any(
            is_recent(repair) and other["start"] < repair["start"]
            for repair in list_events("prefix_repair", node=node, group=self.group)
            for other in salvages
        ):
            return True
        record_count = sum(
            other["end_offset"] - other["start_offset"]
            for other in salvages
            if other["node"] == node and abs(other["start"] - salvage["start"]) < LOG_DELAY_S
        )
        return (
            record_count + sum(map(bool, self.by_token)) > MAX_SALVAGE_ROW_COUNT
        )  # Idempotency keys and producers have rows too.

    def list_lost_ranges(self, start_time, end_time):
        """Returns each LostRange that a replica of this generation can have had between start_time and end_time."""
        ranges = []
        for salvage in self.checker.list_events("salvage", group=self.group):
            earliest_time, end_offset, log = salvage["start"] - LOG_DELAY_S, salvage["end_offset"], self
            if earliest_time > end_time or self.generations.get_lower(earliest_time) > self.generation:
                continue
            while log and log.generation > self.generations.get_upper(
                salvage["end"]
            ):  # A recovery reuses the offsets from kept_end on.
                end_offset, log = min(end_offset, log.kept_end), log.parent
            parts = [(salvage["start_offset"], end_offset)]
            for settled in self.checker.list_events(
                "settled"
            ):  # The offsets that a settled cluster does not list are restored or forgotten.
                if salvage["end"] < settled["status_time"] and settled["end"] < start_time:
                    listed = [entry["offsets"] for entry in settled["lost_records"] if entry["group"] == self.group]
                    parts = [
                        (max(start, other["start"]), min(end, other["end"]))
                        for start, end in parts
                        for other in listed
                        if other["start"] < end and start < other["end"]
                    ]
            ranges += [
                LostRange(start, end, self.may_have_unknown_keys(salvage)) for start, end in parts if start < end
            ]
        return ranges

    def check_omitted_keys(self, pages, omitted):
        """Checks that each key of omitted, which has the offsets of their latest records, can have been lost during the scan."""
        ranges, intact = self.list_lost_ranges(pages[0].start, pages[-1].end), []
        for key, offset in omitted.items():
            if any(lost.start <= offset < lost.end for lost in ranges):
                self.checker.counts["omitted_inside_range"] += 1
            elif any(lost.may_have_unknown_keys and offset < lost.end for lost in ranges):
                self.checker.counts["omitted_as_unknown_key"] += 1
            else:
                intact.append((key, offset))
        if intact:
            self.report(
                "omitted_key_is_not_lost",
                f"{len(intact)} of (key, offset): {intact[:4]}, lost ranges {[tuple(lost) for lost in ranges]}",
                pages[0],
                pages[-1],
            )

    def check_gets_of_omitted_keys(self, pages, omitted):
        """Requires DATA_DAMAGED from a later Get of each key of omitted, unless a write or a trim has superseded its record."""
        damaged_keys, readers = set(), {}
        for attempt in self.group_attempts:
            if attempt.kind == "get" and attempt.start > pages[-1].end:
                if attempt.code == "DATA_DAMAGED" and len(attempt.request.keys) == 1:
                    damaged_keys.add(attempt.request.keys[0])
                elif not attempt.code:
                    readers.update(
                        (entry.record.offset, attempt) for entry in attempt.result.results if entry.HasField("record")
                    )
        for key, offset in omitted.items():
            latest = self.get_latest(key, self.known_end, self.start.get_lower(INFINITY))
            if offset in readers:
                self.report("omitted_key_is_readable", f"{key} at offset {offset}", pages[0], readers[offset])
            elif key in damaged_keys:
                self.checker.counts["omitted_with_damaged_get"] += 1
            elif latest is not None and latest.offset == offset:
                self.report("omitted_key_without_damaged_get", f"{key} at offset {offset}", pages[0])

    def check_waits(self):
        """Checks that a waiting read does not end early, and that a subscription replies while its node serves the group."""
        served_times, last_reply_times = collections.defaultdict(list), {}
        for attempt in self.successes:
            if attempt.kind in ("get", "append") and attempt.transport != "client":
                served_times[attempt.node].append(attempt.end)
        for attempt in self.group_attempts:
            request, result = attempt.request, attempt.result
            if attempt.kind == "subscribe" and attempt.transport != "client":
                start, last_reply_times[attempt.session] = (
                    last_reply_times.get(attempt.session, attempt.start),
                    attempt.end,
                )
                if (
                    attempt.end - start > 8
                    and len({int(at) for at in served_times[attempt.node] if start < at < attempt.end}) > 6
                ):
                    self.report("stalled_subscription", f"no reply for {attempt.end - start:.1f} s", attempt)
            if (
                attempt.kind == "read"
                and not attempt.code
                and not request.from_time
                and attempt.generation == self.generation
                and not result.records
                and attempt.end - attempt.start < min(request.wait_ms, 15) / 1000
            ):
                has_advanced = (
                    request.HasField("known_two_copy_offset") and result.two_copy_offset > request.known_two_copy_offset
                )
                if not has_advanced and not self.checker.overlaps_event(attempt, ["terminate"], 8):
                    self.report("early_end_of_wait", "", attempt)

    def has_one_copy(self, offset, at):
        """Returns whether a confirmed fault has kept the record at offset from the other replica until after the time at."""
        return any(first_offset <= offset and at < end_time for first_offset, end_time in self.single_copy_windows)

    def needs_no_witness(self, attempt):
        """Returns whether the epoch of attempt is a paired one, or a bypass whose tail has the write."""
        header, result = attempt.result.header, attempt.result
        epoch = [header.term, header.subterm]
        earlier_epoch_time = max(
            (
                other.start
                for other in self.appends
                if other.transport != "client" and [other.result.header.term, other.result.header.subterm] < epoch
            ),
            default=0,
        )
        names = ["rejoined"] + ["bypassed"] * result.tail_protected
        return header.subterm == 0 or any(
            event.node == header.leader_node_id and event.epoch in (None, epoch)
            for event in self.checker.replica_events.list_events(self.group, names, earlier_epoch_time, attempt.end)
        )

    def check_isolation(self):
        for event in self.checker.events:
            if not event.get("is_confirmed"):
                continue
            silent_nodes, node_count = set(event.get("silent_nodes", ())), len(self.checker.settings["endpoints"])
            peerless_nodes = set(event.get("peerless_nodes", ())) | {
                node for node in range(node_count) if silent_nodes >= set(range((node + 1) % 2, node_count, 2))
            }
            isolated_nodes = event.get("isolated_nodes", ())
            if (
                "controller.lost_rack_timeout=3s" in self.checker.settings["node_settings"]
                and event["kind"] != "cut_node"
            ):
                peerless_nodes = isolated_nodes = ()  # Both replicas can be in one rack.
            attempts = [
                attempt
                for attempt in self.successes
                if event["start"] < attempt.start and attempt.end < event["end"] and attempt.transport != "client"
            ]
            single_copy_offset = INFINITY
            for attempt in attempts:
                leader, result = attempt.result.header.leader_node_id, attempt.result
                if attempt.kind in ("append", "trim") and leader in isolated_nodes:
                    self.report("isolated_acknowledgement", event["kind"], attempt)
                if (
                    attempt.kind == "append"
                    and result.copies == 1
                    and leader in event.get("witnessless_nodes", ())
                    and not self.needs_no_witness(attempt)
                ):
                    self.report("isolated_acknowledgement", event["kind"], attempt)
                if leader in peerless_nodes:
                    if attempt.kind == "append" and not result.deduplicated:
                        single_copy_offset = min(single_copy_offset, result.first_offset)
                        if result.copies == 2:
                            self.report("false_second_copy", event["kind"], attempt)
                    if (
                        attempt.kind == "seal"
                        and result.end_offset > single_copy_offset
                        and not self.may_have_tail(attempt.end)
                    ):
                        self.report("sealed_single_copy", event["kind"], attempt)
                    if (
                        getattr(result, "two_copy_offset", 0) > single_copy_offset
                        or attempt.kind == "append"
                        and result.copies == 2
                        and result.first_offset >= single_copy_offset
                    ):
                        self.report("false_second_copy", event["kind"], attempt)
            if single_copy_offset < INFINITY:
                self.single_copy_windows.append((single_copy_offset, event["end"]))
        for attempt in self.successes:
            if (
                attempt.kind == "consume"
                and attempt.status["two_copies"]
                and attempt.result.records
                and self.has_one_copy(attempt.result.records[-1].offset, attempt.end)
            ):
                self.report("consumed_single_copy", "", attempt)
        leaders = {}
        headers = [attempt for attempt in self.successes if attempt.transport != "client" and attempt.kind != "consume"]
        terms = Bound((attempt.end, attempt.result.header.term) for attempt in headers)
        for attempt in headers:
            if attempt.result.header.term < terms.get_lower(attempt.start):
                self.report("outdated_leader", f"expected term >= {terms.get_lower(attempt.start)}", attempt)
        for attempt in self.successes:
            header = attempt.result.header
            if (
                attempt.transport != "client"
                and leaders.setdefault(header.term, attempt).result.header.leader_node_id != header.leader_node_id
            ):
                self.report("two_leaders_in_term", "", leaders[header.term], attempt)


class HistoryChecker:
    def __init__(self, directory, run, attempts, summaries):
        self.directory, self.settings, self.events, self.attempts, self.summaries, self.logs = (
            directory,
            run["settings"],
            run["events"],
            attempts,
            summaries,
            {},
        )
        self.violations, self.counts = collections.defaultdict(list), collections.Counter()

        def get_first_time(kind):
            return min((event["start"] for event in self.events if event["kind"] == kind), default=INFINITY)

        self.damage_time, self.loss_time, self.full_time = map(get_first_time, ("damage", "loss_allowed", "fill_disk"))
        self.has_tail_budget = "storage.tail_disk_percent=0" not in self.settings["node_settings"]
        self.wipe_time = get_first_time("wipe")
        self.all_clocks_time = get_first_time("step_all_clocks")
        self.clock_time, self.has_recovery = (
            min(get_first_time("step_clock") - 0.1, self.all_clocks_time),
            get_first_time("recover") < INFINITY,
        )
        self.events_by_kind = collections.defaultdict(list)
        for event in self.events:
            self.events_by_kind[event["kind"]].append(event)
        finalizations = [event["end"] + 1 for event in self.list_events("finalize-upgrade", status=0)]
        self.upgrade_time = min(finalizations, default=INFINITY) if self.list_events("release", is_old=True) else 0
        self.upgrade_time_ms = self.upgrade_time and 1000 * (self.upgrade_time + self.settings["wall_offset_s"])
        self.payments = collections.defaultdict(dict)  # By group and offset, also None.
        self.reboots, self.replica_events = self.events_by_kind["reboot"], ReplicaEvents(run["replica_events"])

    def find_episode_bounds(self, attempt):
        """Returns the events in which the cluster was paired last before attempt, and first after it. A missing one is {}."""
        events = self.events_by_kind["settled"]
        return (
            next((event for event in reversed(events) if event["status_time"] < attempt.start), {}),
            next((event for event in events if attempt.end < event["status_time"]), {}),
        )

    def list_episode_events(self, attempt, names):
        """Returns the ReplicaEvents of the group of attempt up to its end, since the cluster was last paired."""
        start = self.find_episode_bounds(attempt)[0].get("status_time", 0)
        return self.replica_events.list_events(attempt.request.group, names, start, attempt.end)

    def list_replica_nodes(self, attempt):
        """Returns the nodes on which the group of attempt was placed before or after its episode, or was elected in it."""
        placements = [event["placements"] for event in self.find_episode_bounds(attempt) if event]
        placed_nodes = {node for placement in placements for node in placement[attempt.request.group]}
        return placed_nodes | {event.node for event in self.list_episode_events(attempt, ["elected"])}

    def is_repair_time(self, timestamp):
        at = timestamp / 1000 - self.settings["wall_offset_s"]
        events = self.events_by_kind["recover"] + self.events_by_kind["repair"]
        return any(event["start"] < at < event["end"] or self.clock_time < event["end"] for event in events)

    def has_unmeasured_downtime(self, attempt):
        """docs/known-issues.md: a consumer repeats up to its delay of earlier records if its group's leader reboots while the peer is down."""
        replica_nodes = self.list_replica_nodes(attempt)
        stops = [
            (event, node)
            for event in self.reboots + self.events_by_kind["kill"]
            for node in replica_nodes.intersection(event.get("silent_nodes", event.get("nodes")))
            if event["start"] < attempt.end
        ]
        group, reboots = attempt.request.group, [(event, node) for event, node in stops if event["kind"] == "reboot"]
        for election in self.replica_events.list_events(group, ["elected"], attempt.start, attempt.end):
            for event in (event for event, node in reboots if node == election.node):
                if self.clock_time < event["end"]:
                    return True  # It has had no confirmed time since.
                modes = self.replica_events.list_events(group, ["fenced", "rejoined"], 0, event["start"])
                last_mode = max(modes, key=lambda mode: mode.start, default=None)
                is_recent = attempt.start - MAX_START_DELAY_S < event.get("restarted", event["end"])
                if is_recent and last_mode and (last_mode.name, last_mode.node) == ("fenced", election.node):
                    return True  # It was the only active replica.
        stops = [
            (event, node)
            for event, node in stops
            if attempt.start - MAX_START_DELAY_S < event.get("restarted", event["end"])
        ]
        return {node % 2 for _, node in stops} == {0, 1} and any(event["kind"] == "reboot" for event, _ in stops)

    def may_have_wrong_time(self, at):
        """G53: a clock step of one rack enters timestamps only after a reboot."""
        return self.all_clocks_time < at or any(
            self.clock_time < event["end"] + 3 and event["start"] < at
            for event in self.events_by_kind["reboot"] + self.events_by_kind["wipe"] + self.events_by_kind["restore"]
        )

    def list_events(self, kind, **fields):
        return [
            event for event in self.events_by_kind[kind] if all(event[name] == value for name, value in fields.items())
        ]

    def report(self, violation, text, *attempts):
        is_detailed = len(self.violations[violation]) < 20
        self.violations[violation].append(
            "\n      ".join(
                [text] + [attempt.describe(self.settings["wall_offset_s"]) for attempt in attempts if is_detailed]
            )
        )

    def overlaps_event(self, attempt, kinds, margin_s):
        return any(
            event["kind"] in kinds
            and event["start"] - margin_s < attempt.end
            and attempt.start < event["end"] + margin_s
            for event in self.events
        )

    def repeats_request_for_two_copies(self, attempt):
        """A producer's sequence stays refused, and until the peer's return that refusal has neither `logged` nor `deduplicated`."""
        return attempt.request.producer_id and any(
            other.kind == "append"
            and other.request.min_copies == 2
            and other.start < attempt.end
            and (other.request.group, other.request.producer_id, other.request.sequence)
            == (attempt.request.group, attempt.request.producer_id, attempt.request.sequence)
            for other in self.attempts
        )

    def runs_old_release(self, node, attempt):
        starts = [event for event in self.list_events("release", node=node) if event["start"] < attempt.end]
        return any(
            event["is_old"] for event in starts[-1:] + [each for each in starts if each["start"] > attempt.start]
        )

    def has_lost_flag(self, attempt):
        """A node of 0.6.0 that forwards a decline from a node of 0.7.0 drops its field logged_on_one_copy."""
        request, result, nodes = attempt.request, attempt.result, range(len(self.settings["endpoints"]))
        if attempt.kind != "append" or not isinstance(result, pb.Error) or result.logged or result.logged_on_one_copy:
            return False
        if pb.ErrorCode.Name(result.code)[11:] not in DECLINES or request.min_copies == 2:
            return False
        if attempt.transport == "client":  # Its errors name no node.
            fences = self.list_episode_events(attempt, ["fenced"])
            return any(not self.runs_old_release(fence.node, attempt) for fence in fences) and any(
                self.runs_old_release(node, attempt) for node in nodes
            )
        leader, is_relayed = result.header.leader_node_id, "limits.max_mesh_nodes=2" in self.settings["node_settings"]
        return (
            bool(request.idempotency_key or request.producer_id)
            and attempt.node != leader
            and not self.runs_old_release(leader, attempt)
            and any(self.runs_old_release(node, attempt) for node in (nodes if is_relayed else [attempt.node]))
        )

    def check_slow_stages(self, attempt):
        """The stages fit into the call, and a flush is that of the leader, unlike the reply of a peer or a holder."""
        stages, leader = attempt.result.slow_stages, attempt.result.header.leader_node_id
        self.counts[pb.CommitStage.Name(stages.last_stage)] += 1
        total_s = (stages.lookup_us + stages.commit_us + stages.release_us) / 10**6
        is_remote = stages.last_stage in (pb.COMMIT_STAGE_PEER, pb.COMMIT_STAGE_HOLDER)
        if (
            total_s > attempt.end - attempt.start + CLOCK_TOLERANCE_MS / 1000
            or is_remote
            and (stages.node_id == leader or stages.node_id >= len(self.settings["endpoints"]))
        ):
            self.report("wrong_slow_stages", "", attempt)

    def check_reply(self, attempt):
        code, result = attempt.code, attempt.result
        self.counts[code or attempt.kind] += 1
        self.counts["single_copy"] += getattr(result, "copies", 0) == 1
        self.counts["deduplicated"] += getattr(result, "deduplicated", False)
        if attempt.kind == "unknown_id":
            self.report("unknown_batch_id", "", attempt)
        if (
            code
            and result.message == "no reply to the Batch call"
            and not self.overlaps_event(attempt, ["pause", "copy", "cut_clients"], 2)
        ):
            self.report("unanswered_call", "", attempt)
        if not code:
            if (
                result.header.group != attempt.request.group
                or not attempt.generation
                or not (result.header.term or attempt.transport == "client")
            ):
                self.report("wrong_header", "", attempt)
            if attempt.kind == "append" and attempt.result.tail_protected:
                self.counts["tail_protected"] += 1
            if attempt.kind == "append" and result.HasField("slow_stages"):
                self.check_slow_stages(attempt)
            if attempt.request.no_forward and result.header.leader_node_id != attempt.node:
                self.report("forwarded_no_forward", "", attempt)
        if (
            (not code or code in DECLINES)
            and attempt.generation
            and attempt.required_generation not in (0, attempt.generation)
        ):
            self.report("missed_generation_mismatch", "", attempt)
        if code == "GENERATION_MISMATCH" and (
            attempt.required_generation == attempt.generation != 0
            or not attempt.required_generation
            and attempt.kind not in ("subscribe", "consume")
        ):
            self.report("wrong_generation_mismatch", "", attempt)
        if code and code != "UNSPECIFIED":
            if (
                code not in STATUS_BY_CODE
                or code == "INVALID_ARGUMENT"
                and not (attempt.kind == "append" and violates_ledger(attempt.request))
                or code == "NOT_LEADER"
                and not attempt.request.no_forward
                or code == "DATA_DAMAGED"
                and attempt.end < self.damage_time - 1
                or code == "DISK_FULL"
                and attempt.end < self.full_time - 1
                or code == "INSUFFICIENT_COPIES"
                and attempt.request.min_copies != 2
                and not result.deduplicated
                and not self.repeats_request_for_two_copies(attempt)
            ):
                self.report("unexpected_error_" + code, "", attempt)
            if attempt.has_wrong_flag:
                self.report("wrong_logged_flag", "", attempt)
            prefix = "not applied: " if attempt.reported_outcome == pb.OUTCOME_NOT_APPLIED else "outcome unknown: "
            if attempt.status and (
                attempt.status[0] != STATUS_BY_CODE.get(code, attempt.status[0])
                or not attempt.status[1].startswith(prefix)
            ):
                self.report("wrong_error_format", str(attempt.status), attempt)

    def check_availability(self, event):
        """In the window, no call of the Rust client may time out, and no kind of call to a group may fail for 2 s."""
        if event.get("silent_groups"):
            self.report("unavailable_in_" + event["variant"], f"no Get was answered: {event}")
        failures = collections.defaultdict(list)
        for attempt in self.attempts:
            if (
                event["start"] < attempt.start
                and attempt.end < event["end"]
                and attempt.kind in event["kinds"]
                and (getattr(attempt.request, "min_copies", 0) < 2 or event["variant"] == "bypass_none")
            ):
                failed = failures[attempt.request.group, attempt.kind]
                if attempt.code in (
                    "UNAVAILABLE",
                    "DEADLINE_EXCEEDED",
                    "DISK_FULL",
                    "OVERLOADED",
                    "INSUFFICIENT_COPIES",
                ):
                    failed.append(attempt)
                    is_client_failure = attempt.transport == "client" and (
                        attempt.end - attempt.start > 2 or attempt.code == "DISK_FULL"
                    )
                    if is_client_failure or len(failed) > 25 and attempt.end - failed[0].end > 2:
                        self.report("unavailable_in_" + event["variant"], "", attempt)
                elif not attempt.code or attempt.code in DECLINES:
                    failed.clear()
                if getattr(attempt.result, "copies", 2) < event.get("min_copies", 1):
                    self.report("single_copy_in_move", "", attempt)

    def check_history(self):
        by_group = collections.defaultdict(list)
        for attempt in self.attempts:
            if self.has_lost_flag(attempt):
                attempt.result.logged_on_one_copy = True
                self.counts["flags_dropped_by_old_node"] += 1
            attempt.derive_fields()
            self.check_reply(attempt)
            by_group[attempt.request.group].append(attempt)
        for group, attempts in by_group.items():
            log = None
            # An error of the Python client has no header. Its generation is known unless a recovery overlaps the call.
            observed = [attempt for attempt in attempts if not attempt.code]
            bound = Bound(
                [(attempt.end, attempt.generation) for attempt in observed],
                [(attempt.start, attempt.generation) for attempt in observed],
            )
            for attempt in attempts:
                if (
                    attempt.code
                    and attempt.transport == "client"
                    and bound.get_lower(attempt.start) == bound.get_upper(attempt.end)
                ):
                    attempt.generation = bound.get_lower(attempt.start)
            for generation in sorted({attempt.generation for attempt in attempts if not attempt.code}):
                log = self.logs[group] = LogChecker(self, group, generation, attempts, log)
                for step in (
                    log.collect_records,
                    log.replay_log,
                    log.check_appends,
                    log.check_writers,
                    log.check_producers,
                    log.check_reads,
                    log.check_scans,
                    log.check_histories,
                    log.check_cursors,
                    log.check_waits,
                    log.check_isolation,
                ):
                    step()
        self.counts["compared_entries"] = sum(event["entry_count"] for event in self.list_events("dump"))
        ledger = LedgerChecker(self)
        ledger.check_groups()
        self.payment_checkers = ledger.payment_checkers
        check_backup(self)
        for event in self.events:
            if (
                event["kind"] == "not_restored"
                and "damaged data" in event["status"]
                and any(other["kind"] == "needs_refill" for other in self.events)
            ):
                continue  # docs/damage.md#limits: such a group waits for the operator.
            if event["kind"] == "expect_service":
                self.check_availability(event)
            if (
                event["kind"]
                in (
                    "unexpected_exit",
                    "not_restored",
                    "needless_recovery",
                    "lost_ledger",
                    "wrong_flood_reply",
                    "wrong_status",
                    "revoked_client_served",
                    "bad_log_line",
                    "divergent_replicas",
                    "failed_repair",
                )
                or event.get("lost_records")
                and event["end"] < self.loss_time
            ):
                self.report(
                    "lost_records" if event["kind"] == "settled" else event["kind"],
                    str(event).replace("\\n", "\n")[:2500],
                )
        return self.violations


def load_history(directory):
    rows = []
    with open(Path(directory) / "history.pickle", "rb") as file:
        try:
            while True:
                rows.append(pickle.load(file))
        except (EOFError, pickle.UnpicklingError):
            pass
    return (
        json.loads((Path(directory) / "run.json").read_text()),
        [Attempt(*row) for row in rows if isinstance(row, tuple)],
        [row for row in rows if isinstance(row, dict)],
    )


if __name__ == "__main__":
    run, attempts, summaries = load_history(sys.argv[1])
    checker = HistoryChecker(sys.argv[1], run, attempts, summaries)
    for violation, texts in checker.check_history().items():
        print(
            f"  {violation} x{len(texts)}:",
            *texts[: int(sys.argv[2]) if len(sys.argv) > 2 else violation not in EXPECTED_FAILURES],
            sep="\n    ",
        )
    fault_counts = collections.Counter(event["kind"] for event in run["events"])
    print("COUNTS", json.dumps({"calls": checker.counts, "faults": fault_counts}))
    has_failed = bool(set(checker.violations) - EXPECTED_FAILURES)
    print(
        "FAIL" if has_failed else "XFAIL" if checker.violations else "PASS",
        len(attempts),
        "attempts",
        checker.counts["unverified_records"],
        "unverified records",
        list(checker.violations),
    )
    sys.exit(has_failed)
