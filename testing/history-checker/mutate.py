"""Doctors a passing history in one way at a time, and expects check.py to reject each. Usage: mutate.py RUN_DIRECTORY [--lost-keys | --exemptions]"""

import copy
import os
import sys

from check import Attempt, HistoryChecker, get_row, load_history, pb

run, attempts, summaries = load_history(sys.argv[1])


class NotApplicable(Exception):
    """The run lacks what a mutation changes. The message names the count of check.py that is 0."""


def select_attempt(kind, code=None, condition=lambda attempt: True):
    """Skips the Python client, whose replies have no leader ID, term or gRPC status."""
    matches = [
        attempt
        for attempt in attempts
        if (attempt.kind, attempt.code) == (kind, code) and attempt.transport != "client" and condition(attempt)
    ]
    return matches[len(matches) // 2]


def set_fields(message, **values):
    for name, value in values.items():
        setattr(message, name, value(getattr(message, name)) if callable(value) else value)


def change_logged_record(change, condition=lambda record: True):
    """Changes one record in every reply that has it."""
    read = select_attempt(
        "read", None, lambda attempt: any(map(condition, attempt.result.records)) and attempt.request.from_offset > 9
    )
    offset = next(filter(condition, read.result.records)).offset
    for attempt in attempts:
        if not attempt.code and attempt.request.group == read.request.group:
            entries = getattr(attempt.result, "results" if attempt.kind == "get" else "changes", None)
            for record in (
                getattr(attempt.result, "records", ()) if entries is None else [entry.record for entry in entries]
            ):
                if record.offset == offset:
                    change(record)


def repeat_later(attempt):
    later = copy.deepcopy(attempt)
    later.start, later.end = attempts[-1].end + 1, attempts[-1].end + 2
    attempts.append(later)
    return later


def add_window(attempt, **details):
    run["events"].append(
        {"kind": "cut", "start": attempt.start - 1e-6, "end": attempt.end + 1e-6, "is_confirmed": True, **details}
    )


def refuse_applied(code, **fields):
    attempt = select_attempt("append", None, lambda attempt: not attempt.token)
    attempt.result = pb.Error(code=code, outcome=pb.OUTCOME_NOT_APPLIED, **fields)


def share_idempotency_key():
    first = select_attempt("append", None, is_fresh_payment)
    second = next(
        attempt
        for attempt in attempts
        if attempt.kind == "append"
        and not attempt.code
        and is_fresh_payment(attempt)
        and attempt.request.group == first.request.group
        and attempt.start > first.end
    )
    for attempt in attempts:
        if attempt.kind == "append" and attempt.id == second.id:
            attempt.request.idempotency_key = first.token


def drop_scanned_key():
    page = [
        attempt
        for attempt in attempts
        if attempt.kind == "scan"
        and not attempt.code
        and not attempt.request.allow_lost_keys
        and attempt.result.records
        and not attempt.result.HasField("next_cursor")
    ][-1]
    del page.result.records[:]


def decline_payment():
    attempt = repeat_later(select_attempt("append", None, lambda attempt: attempt.request.producer_id))
    attempt.result = pb.Error(
        code=pb.ERROR_CODE_OVERDRAFT, outcome=pb.OUTCOME_NOT_APPLIED, logged=True, header=attempt.result.header
    )


def create_event(kind, at, **fields):
    return {"kind": kind, "start": at, "end": at, "node": 0, "group": 0, **fields}


def create_salvage(start_offset, end_offset, at=30, **fields):
    return create_event("salvage", at, start_offset=start_offset, end_offset=end_offset, **fields)


def create_detection(kind="index_damage", at=29, **fields):
    return create_event(kind, at, file="1.data", position=0, length=100, **fields)


def create_injection(at=28, is_index=True):
    return create_event("damage", at, file="1.data", position=50, method="flip", is_index=is_index)


def create_settled(at, listed_ranges=(), undetected_nodes=()):
    lost_records = [{"group": 0, "offsets": {"start": start, "end": end}} for start, end in listed_ranges]
    return create_event(
        "settled",
        at,
        status_time=at,
        placements=[[0, 1]],
        lost_records=lost_records,
        undetected_index_damage_nodes=undetected_nodes,
    )


def replace_with_omission(
    *events, listed_ranges=((0, 10**6),), get_code="DATA_DAMAGED", get_keys=(b"k2",), kept_end=None
):
    """Replaces the history by puts of k0 to k5, events, a settled cluster at time 40, a scan without k2 at time 50, and a Get of get_keys.

    With kept_end, a recovery at time 15 discards the offsets from kept_end on, and generation 2 writes them again.
    """

    def add_attempt(kind, at, request, result):
        result.header.generation = result.header.term = 1 + (kept_end is not None and at > 15)
        attempts.append(
            Attempt(
                kind,
                at,
                at + 0.1,
                0,
                "unary",
                request.SerializeToString(),
                isinstance(result, pb.Error),
                result.SerializeToString(),
                1,
                None,
            )
        )

    attempts.clear()
    summaries.clear()
    run["replica_events"] = []
    run["events"] = [
        create_event("loss_allowed", 0),
        create_injection(0, is_index=False),
        *events,
        create_settled(40, listed_ranges),
    ]
    records = {}
    for at, offset in [*enumerate(range(6), 1), *enumerate(range(6 if kept_end is None else kept_end, 6), 16)]:
        fields = {"key": b"k%d" % offset, "value": b"id=%d" % at}
        records[offset] = pb.Record(offset=offset, last_in_append=True, **fields)
        add_attempt(
            "append",
            at,
            pb.AppendRequest(records=[fields]),
            pb.AppendReply(first_offset=offset, copies=1 + (offset < (kept_end or 0))),
        )
    omitted_record = records.pop(2)
    add_attempt("scan", 50, pb.ScanRequest(allow_lost_keys=True), pb.ScanReply(records=records.values(), end_offset=6))
    if get_keys:
        result = (
            pb.Error(code="ERROR_CODE_" + get_code)
            if get_code
            else pb.GetReply(results=[{"record": omitted_record}], end_offset=6)
        )
        add_attempt("get", 51, pb.GetRequest(keys=get_keys), result)


def require_count(name):
    if not original_counts[name]:
        raise NotApplicable(name)


def make_lost_keys_readable():
    """Answers each Get of one key that failed with DATA_DAMAGED with the latest record that a Read returned."""
    require_count("omitted_with_damaged_get")
    records = [
        (attempt.request.group, record)
        for attempt in attempts
        if attempt.kind == "read" and not attempt.code
        for record in attempt.result.records
    ]
    latest = {(group, record.key): record for group, record in sorted(records, key=lambda pair: pair[1].offset)}
    for attempt in attempts:
        if (attempt.kind, attempt.code) == ("get", "DATA_DAMAGED") and (
            record := latest.get((attempt.request.group, *attempt.request.keys))
        ):
            attempt.result = pb.GetReply(
                results=[{"record": record}], end_offset=10**8, header={"group": attempt.request.group, "generation": 1}
            )


def drop_damaged_gets():
    require_count("omitted_with_damaged_get")
    attempts[:] = [attempt for attempt in attempts if (attempt.kind, attempt.code) != ("get", "DATA_DAMAGED")]


def drop_index_damage():
    require_count("omitted_as_unknown_key")
    run["events"] = [
        event | {"is_index": False, "undetected_index_damage_nodes": []}
        for event in run["events"]
        if event["kind"] not in ("index_damage", "prefix_repair")
    ]


def change_events(kind, **fields):
    require_count("omitted_with_damaged_get")
    run["events"] = [event | fields if event["kind"] == kind else event for event in run["events"]]


def select_summary(kind, condition=lambda summary: True):
    matches = [summary for summary in summaries if summary["kind"] == kind and condition(summary)]
    return matches[len(matches) // 2]


def select_snapshot_part(field):
    snapshot = select_summary(
        "snapshot", lambda snapshot: snapshot["prefix"] == b"t/" and any(part[field] for part in snapshot["groups"])
    )
    return next(part for part in snapshot["groups"] if part[field])


def swap_credit_state():
    reply = select_attempt(
        "append", None, lambda attempt: has_remote_credit(attempt) and attempt.result.credit_states[0]
    ).result
    reply.credit_states[0] = 3 - reply.credit_states[0]


def list_pending_replies():
    """Returns the replies of ListCredits whose first credit was applied only after a later read of its destination had started."""

    def is_provably_pending(attempt):
        record = attempt.result.records[0]
        log = original.logs[record.system.outbox.credit.group]
        offset = next(
            offset
            for offset, other in log.records.items()
            if (other.source_group, other.sequence) == (attempt.request.group, record.offset)
            and other.HasField("source_group")
        )
        return log.end.get_upper(attempt.end) <= offset

    return [
        attempt.result
        for attempt in attempts
        if attempt.kind == "list_credits"
        and not attempt.code
        and attempt.result.records
        and is_provably_pending(attempt)
    ]


def repeat_credit():
    """Gives an applied credit the sequence of an earlier one of its channel."""
    log = original.logs[0]
    credits = [
        record for _, record in sorted(log.records.items()) if is_remote_credit(record) and record.source_group == 1
    ]
    change_logged_record(
        lambda record: set_fields(record, sequence=credits[0].sequence), lambda record: record == credits[-1]
    )


def change_timeout(change):
    """Changes the timeout of the request of a hold that has expired."""
    log = original.logs[0]
    hold_id = next(
        record.system.expired_hold.id for record in log.records.values() if b"/u" in record.system.expired_hold.id
    )
    for attempt in attempts:
        if attempt.kind == "append" and attempt.request.transfer.new_hold.id == hold_id:
            set_fields(attempt.request.transfer.new_hold, timeout_ms=change)


def change_restored_group(change):
    change(select_summary("restored")["groups"][0])


def change_page(kind, page_type, field, **values):
    """Changes the first element of field in a page of a close or a statement."""

    def has_field(data):
        return getattr(page_type.FromString(data), field)

    pages = select_summary(kind, lambda summary: summary["start"] > 0 and any(map(has_field, summary["pages"])))[
        "pages"
    ]
    index = next(index for index, data in enumerate(pages) if has_field(data))
    page = page_type.FromString(pages[index])
    set_fields(getattr(page, field)[0], **values)
    pages[index] = page.SerializeToString()


def remove_restored_payments(part):
    require_count("restored_payments")
    records = list(map(pb.Record.FromString, part["records"]))
    for record in records:
        record.ClearField("payment")
    part["records"] = [record.SerializeToString() for record in records]


def cut_racks_without_tails():
    """Claims that no record of the run had a second copy."""
    run["settings"]["node_settings"].append("storage.tail_disk_percent=0")
    run["events"].append(
        {"kind": "cut", "start": 0, "end": attempts[-1].end + 60, "is_confirmed": True, "peerless_nodes": range(9)}
    )


def add_consumer_error(code):
    summaries.append(
        {
            "kind": "consumer_error",
            "start": 0,
            "end": attempts[0].end,
            "code": code,
            "message": "group 0",
            "positions": {0: (0, 1)},
            "groups": [0],
        }
    )


def is_plain_add(record):
    return (
        record.HasField("delta")
        and record.key.startswith(b"a/")
        and not record.HasField("source_group")
        and bool(record.headers)
        and record.headers[-1].key == "id"
    )


def is_remote_credit(record):
    return record.key and record.HasField("source_group") and record.sequence != record.offset


def has_remote_credit(attempt):
    return attempt.request.transfer.credits and attempt.request.transfer.credits[0].group != attempt.request.group


def has_changes(attempt):
    return len(attempt.result.changes) > 2 and not attempt.request.HasField("cursor")


def is_whole_history(attempt):
    return has_changes(attempt) and not attempt.result.HasField("next_cursor") and not attempt.result.trimmed


def has_row(row):
    return lambda record: get_row(record) == row


def has_cursor(name):
    return lambda attempt: any(cursor.name == name and cursor.offset for cursor in attempt.result.cursors)


def find_cursor(name):
    return next(
        cursor
        for cursor in select_attempt("list_cursors", None, has_cursor(name)).result.cursors
        if cursor.name == name
    )


def increment(value):
    return value + 1


def is_fresh_payment(attempt):
    return attempt.request.idempotency_key and attempt.request.records and not attempt.result.deduplicated


def has_records(attempt):
    return len(attempt.result.records) > 2


def has_first_key(attempt):
    return attempt.result.results[0].HasField("record")


def has_two_copies(attempt):
    return attempt.result.copies == 2 and not attempt.result.deduplicated


MUTATIONS = [
    ("lost_write", lambda: set_fields(select_attempt("append").result, first_offset=increment)),
    (
        "wrong_writer",
        lambda: select_attempt("read", None, lambda attempt: attempt.writers).writers.append((0, "other")),
    ),
    ("wrong_balance", lambda: select_attempt("append").result.balances.append(1)),
    (
        "too_few_copies",
        lambda: set_fields(
            select_attempt("append", None, lambda attempt: attempt.request.min_copies == 2).result, copies=1
        ),
    ),
    ("refused_write_applied", lambda: refuse_applied(pb.ERROR_CODE_UNAVAILABLE)),
    ("changed_outcome", decline_payment),
    ("duplicated_write", share_idempotency_key),
    (
        "wrong_deduplicated_flag",
        lambda: repeat_later(
            select_attempt(
                "append", None, lambda attempt: attempt.request.producer_id and not attempt.result.deduplicated
            )
        ),
    ),
    (
        "wrong_refusal",
        lambda: set_fields(
            select_attempt("append", "OVERDRAFT", lambda attempt: not attempt.token).result, failed_index=99
        ),
    ),
    (
        "wrong_logged_flag",
        lambda: set_fields(
            select_attempt("append", "CONDITION_FAILED", lambda attempt: attempt.token).result, logged=False
        ),
    ),
    (
        "divergent_log",
        lambda: set_fields(repeat_later(select_attempt("read", None, has_records)).result.records[1], value=b"other"),
    ),
    ("wrong_result", lambda: change_logged_record(lambda record: set_fields(record, value=b"123456"), is_plain_add)),
    (
        "wrong_result",
        lambda: change_logged_record(lambda record: set_fields(record, expires=lambda value: not value), is_plain_add),
    ),
    (
        "wrong_result",
        lambda: change_logged_record(lambda record: set_fields(record, previous_offset=increment), is_plain_add),
    ),
    (
        "foreign_record",
        lambda: change_logged_record(
            lambda record: set_fields(record, value=b"id=none"), lambda record: record.value.startswith(b"id=")
        ),
    ),
    ("decreasing_time", lambda: change_logged_record(lambda record: set_fields(record, timestamp=1))),
    (
        "wrong_get",
        lambda: (
            select_attempt(
                "get", None, lambda attempt: has_first_key(attempt) and not attempt.result.results[0].record.expires
            )
            .result.results[0]
            .ClearField("record")
        ),
    ),
    ("stale_read", lambda: repeat_later(select_attempt("get"))),
    ("stale_read", lambda: repeat_later(select_attempt("read"))),
    (
        "gap_or_repeat",
        lambda: select_attempt(
            "read", None, lambda attempt: has_records(attempt) and not attempt.request.from_time
        ).result.records.pop(1),
    ),
    (
        "gap_or_repeat",
        lambda: attempts.append(
            select_attempt("subscribe", None, lambda attempt: has_records(attempt) and not attempt.request.from_time)
        ),
    ),
    (
        "wrong_boundary",
        lambda: set_fields(select_attempt("read", None, has_records).result, incomplete=lambda value: not value),
    ),
    ("wrong_read_size", lambda: select_attempt("read", None, has_records).result.ClearField("records")),
    ("wrong_two_copy_offset", lambda: set_fields(select_attempt("read").result, two_copy_offset=10**8)),
    ("wrong_scan", drop_scanned_key),
    (
        "undone_trim",
        lambda: set_fields(
            select_attempt("trim", None, lambda attempt: attempt.request.before_offset).result, start_offset=0
        ),
    ),
    ("wrong_out_of_range", lambda: set_fields(select_attempt("trim", "OFFSET_OUT_OF_RANGE").request, before_offset=0)),
    ("missed_generation_mismatch", lambda: set_fields(select_attempt("read").request, generation=77)),
    ("unexpected_error_NOT_LEADER", lambda: set_fields(select_attempt("get", "NOT_LEADER").request, no_forward=False)),
    (
        "forwarded_no_forward",
        lambda: set_fields(
            select_attempt("get", None, lambda attempt: attempt.node != attempt.result.header.leader_node_id).request,
            no_forward=True,
        ),
    ),
    ("two_leaders_in_term", lambda: set_fields(select_attempt("get").result.header, leader_node_id=increment)),
    ("wrong_error_format", lambda: set_fields(select_attempt("append", "OVERDRAFT"), status=("UNAVAILABLE", "", True))),
    ("isolated_acknowledgement", lambda: add_window(select_attempt("append"), isolated_nodes=range(9))),
    ("false_second_copy", lambda: add_window(select_attempt("append", None, has_two_copies), peerless_nodes=range(9))),
    (
        "lost_two_copy_write",
        lambda: (
            set_fields((result := repeat_later(select_attempt("get")).result).header, generation=50)
            or set_fields(result, end_offset=0)
        ),
    ),
]


def change_identity(change, condition):
    """Replaces the payment and the debit of one record with the result of change, in every reply that has it."""

    def is_match(entry):
        return entry[0] > 9 and condition(*entry[1:])

    read = select_attempt("read", None, lambda attempt: any(map(is_match, attempt.identities)))
    offset, *identity = next(filter(is_match, read.identities))
    entry = (offset, *change(*identity))
    for attempt in attempts:
        if attempt.request.group == read.request.group:
            attempt.identities = [entry if other[0] == offset else other for other in attempt.identities]


def remove_debits():
    """Changes every credit of group 0, because the debit of a single one may be unknown to the checker."""
    for attempt in original.logs[0].successes:
        attempt.identities = [(offset, payment, None) for offset, payment, _ in attempt.identities]


def is_applied_payment(payment, _):
    return payment and not payment.decline


def is_declined_payment(payment, _):
    return payment and payment.decline == pb.ERROR_CODE_OVERDRAFT


def has_outcome(attempt):
    return any(outcome.HasField("first_offset") for outcome in attempt.result.outcomes)


def clear_outcomes():
    for attempt in attempts:
        for outcome in getattr(attempt.result, "outcomes", ()):
            outcome.Clear()


def shift_outcomes():
    for outcome in select_attempt("get", None, has_outcome).result.outcomes:
        outcome.first_offset += 1


LEDGER_MUTATIONS = [
    ("wrong_payment", lambda: change_identity(lambda _, debit: (None, debit), is_applied_payment)),
    ("wrong_payment", lambda: change_identity(lambda _, debit: (pb.Payment(amount=1), debit), is_applied_payment)),
    ("missing_decline_event", lambda: change_identity(lambda _, debit: (None, debit), is_declined_payment)),
    (
        "wrong_decline_event",
        lambda: change_identity(
            lambda payment, _: (pb.Payment(reference=payment.reference, decline=payment.decline), None),
            is_declined_payment,
        ),
    ),
    ("wrong_debit", remove_debits),
    ("wrong_outcome", clear_outcomes),
    ("wrong_outcome", shift_outcomes),
    (
        "wrong_result",
        lambda: change_logged_record(
            lambda record: set_fields(record.account, held=increment),
            lambda record: record.account.held and record.delta < 0 and not record.HasField("source_group"),
        ),
    ),
    (
        "wrong_transfer_reply",
        lambda: set_fields(
            select_attempt("append", None, lambda attempt: attempt.request.transfer.payer.key).result,
            payer_balance=increment,
        ),
    ),
    ("wrong_transfer_reply", lambda: select_attempt("append", None, has_remote_credit).result.credit_sequences.pop()),
    ("wrong_credit_state", swap_credit_state),
    ("wrong_credit_state", lambda: list_pending_replies()[0].records.pop(0)),
    (
        "wrong_credit_list",
        lambda: set_fields(
            select_attempt("list_credits", None, lambda attempt: attempt.result.records)
            .result.records[0]
            .system.outbox.credit,
            amount=increment,
        ),
    ),
    ("duplicated_credit", repeat_credit),
    ("lost_credit", repeat_credit),
    ("credit_out_of_order", repeat_credit),
    (
        "credit_without_debit",
        lambda: change_logged_record(lambda record: set_fields(record, sequence=increment), is_remote_credit),
    ),
    (
        "credit_before_debit",
        lambda: change_logged_record(
            lambda record: set_fields(record, logical_time=lambda value: value + 10**5), has_row("outbox")
        ),
    ),
    (
        "wrong_received_position",
        lambda: change_logged_record(
            lambda record: set_fields(record.system.received, sequence=increment), has_row("received")
        ),
    ),
    (
        "wrong_node_record",
        lambda: change_logged_record(lambda record: set_fields(record, delta=increment), is_remote_credit),
    ),
    (
        "wrong_node_record",
        lambda: change_logged_record(
            lambda record: set_fields(record.system.expired_hold, amount=increment), has_row("expired_hold")
        ),
    ),
    (
        "wrong_node_record",
        lambda: change_logged_record(
            lambda record: set_fields(record.system.expired_hold, id=b"h/resolved"), has_row("expired_hold")
        ),
    ),
    (
        "wrong_result",
        lambda: change_logged_record(
            lambda record: set_fields(record.system.outbox.credit, amount=increment), has_row("outbox")
        ),
    ),
    (
        "wrong_result",
        lambda: change_logged_record(
            lambda record: set_fields(record.system.closed_hold, amount=increment), has_row("closed_hold")
        ),
    ),
    (
        "decreasing_time",
        lambda: change_logged_record(lambda record: set_fields(record, logical_time=lambda value: value - 10**5)),
    ),
    ("wrong_timestamp", lambda: run["settings"].update(wall_offset_s=run["settings"]["wall_offset_s"] + 100)),
    ("early_expiry", lambda: change_timeout(lambda value: value + 60_000)),
    ("wrong_deadline", lambda: change_timeout(lambda value: value + 100)),
    (
        "late_expiry",
        lambda: change_logged_record(
            lambda record: set_fields(record.system.hold, deadline_ms=record.timestamp - 60_000),
            lambda record: record.system.hold.deadline_ms > record.timestamp + 3000,
        ),
    ),
    (
        "wrong_refusal",
        lambda: set_fields(
            select_attempt("append", "HOLD_NOT_OPEN", lambda attempt: not attempt.result.deduplicated).result,
            code=pb.ERROR_CODE_HOLD_EXISTS,
        ),
    ),
    (
        "wrong_get",
        lambda: (
            select_attempt(
                "get",
                None,
                lambda attempt: attempt.request.destination_groups and attempt.result.results[-1].HasField("record"),
            )
            .result.results[-1]
            .ClearField("record")
        ),
    ),
    (
        "wrong_trial_balance",
        lambda: select_summary("snapshot", lambda snapshot: snapshot["prefix"] == b"t/")["sums"].update(total=1),
    ),
    ("wrong_snapshot", lambda: select_snapshot_part("records")["records"].pop()),
    ("wrong_snapshot", lambda: select_snapshot_part("holds")["holds"].pop()),
    ("wrong_snapshot", lambda: select_snapshot_part("credits")["credits"].pop()),
    ("stale_snapshot", lambda: select_summary("snapshot").update(start=attempts[-1].end, end=attempts[-1].end + 1)),
    ("record_after_seal", lambda: set_fields(select_attempt("seal").request, logical_time=lambda value: value + 10**6)),
    ("wrong_history", lambda: select_attempt("history", None, has_changes).result.changes.pop(1)),
    ("wrong_history", lambda: repeat_later(select_attempt("history", None, has_changes))),
    ("incomplete_history", lambda: select_attempt("history", None, is_whole_history).result.changes.pop()),
    (
        "wrong_trimmed_flag",
        lambda: set_fields(
            select_attempt(
                "history", None, lambda attempt: is_whole_history(attempt) and attempt.request.from_time
            ).result,
            trimmed=True,
        ),
    ),
    (
        "missing_trimmed_flag",
        lambda: set_fields(
            select_attempt(
                "history",
                None,
                lambda attempt: (
                    attempt.result.trimmed and not attempt.request.from_time and not attempt.request.to_time
                ),
            ).result,
            trimmed=False,
        ),
    ),
    (
        "wrong_change",
        lambda: set_fields(select_attempt("history", None, has_changes).result.changes[0], idempotency_key=b"other"),
    ),
    (
        "wrong_change",
        lambda: (
            select_attempt("history", None, lambda attempt: has_changes(attempt) and attempt.result.changes[0].credits)
            .result.changes[0]
            .credits.pop()
        ),
    ),
    (
        "gap_or_repeat_from_time",
        lambda: set_fields(
            select_attempt("read", None, lambda attempt: has_records(attempt) and attempt.request.from_time).request,
            from_time=lambda value: value + 10**5,
        ),
    ),
    ("gap_or_repeat", lambda: attempts.append(select_attempt("consume", None, has_records))),
    (
        "gap_or_repeat",
        lambda: attempts.remove(
            select_attempt(
                "consume",
                None,
                lambda attempt: (
                    has_records(attempt) and attempt.end > attempt.start + 10 and attempt.end < attempts[-1].end - 15
                ),
            )
        ),
    ),
    (
        "wrong_consumer_page",
        lambda: set_fields(
            select_attempt(
                "consume", None, lambda attempt: has_records(attempt) and attempt.status["two_copies"]
            ).result,
            two_copy_offset=0,
        ),
    ),
    (
        "wrong_consumer_start",
        lambda: select_attempt(
            "consume",
            None,
            lambda attempt: (
                attempt.start > attempts[0].start + 9
                and not attempt.status["has_position"]
                and attempt.status["last_records"] is not None
                and attempt.result.next_offset - len(attempt.result.records) > attempt.result.start_offset + 200
                and attempt is next(other for other in attempts if other.session == attempt.session)
            ),
        ).status.update(last_records=10**6, cursor=""),
    ),
    *[
        (violation, cut_racks_without_tails)
        for violation in (
            "credit_of_single_copy",
            "sealed_single_copy",
            "snapshot_of_single_copy",
            "consumed_single_copy",
        )
    ],
    ("outdated_leader", lambda: set_fields(select_attempt("get_leader").result.header, term=0)),
    ("wrong_consumer_error", lambda: add_consumer_error("OFFSET_OUT_OF_RANGE")),
    ("wrong_consumer_error", lambda: add_consumer_error("GENERATION_MISMATCH")),
    ("stalled_consumer", lambda: select_summary("consumer_end")["positions"].clear()),
    ("wrong_cursor", lambda: set_fields(find_cursor("forward-0"), offset=0)),
    ("wrong_cursor", lambda: set_fields(find_cursor("rewound"), offset=lambda value: value - 1)),
    (
        "trim_past_holding_cursor",
        lambda: set_fields(select_attempt("list_cursors", None, has_cursor("archive")).result, start_offset=10**7),
    ),
    (
        "wrong_backup_row",
        lambda: (
            require_count("backup_rows") or change_logged_record(lambda record: set_fields(record, timestamp=increment))
        ),
    ),
    ("wrong_restored_trial_balance", lambda: select_summary("restored").update(trial_balance="5")),
    ("wrong_restored_state", lambda: change_restored_group(lambda part: part["scanned"].pop(0))),
    ("wrong_close", lambda: change_page("balances", pb.BalancesReply, "accounts", balance=increment)),
    ("wrong_close_total", lambda: change_page("balances", pb.BalancesReply, "totals", total="1")),
    ("wrong_statement", lambda: change_page("statement", pb.StatementReply, "lines", held_change=increment)),
    ("wrong_restored_payment", lambda: change_restored_group(remove_restored_payments)),
    (
        "wrong_restored_rule",
        lambda: change_restored_group(lambda part: part["probes"].append((b"", "OVERDRAFT", "OK"))),
    ),
    ("wrong_slow_stages", lambda: set_fields(select_attempt("append").result.slow_stages, commit_us=10**8)),
    ("wrong_restored_log", lambda: change_restored_group(lambda part: part.update(end_offset=0))),
    ("wrong_restored_repeat", lambda: change_restored_group(lambda part: part["repeats"].append((0, (10**6, False))))),
]
NOT_LOST, COVERING_SALVAGE, LATER_SALVAGE = "omitted_key_is_not_lost", create_salvage(2, 4), create_salvage(4, 6)
LOST_KEY_CASES = [  # (name, expected violation, mutation). A case with None is permitted, and differs from the next ones in one respect.
    ("inside a range", None, lambda: replace_with_omission(COVERING_SALVAGE)),
    ("Get returns the key", "omitted_key_is_readable", lambda: replace_with_omission(COVERING_SALVAGE, get_code=None)),
    ("no Get", "omitted_key_without_damaged_get", lambda: replace_with_omission(COVERING_SALVAGE, get_keys=[])),
    (
        "Get has another error",
        "omitted_key_without_damaged_get",
        lambda: replace_with_omission(COVERING_SALVAGE, get_code="UNAVAILABLE"),
    ),
    (
        "Get has a second key",
        "omitted_key_without_damaged_get",
        lambda: replace_with_omission(COVERING_SALVAGE, get_keys=[b"k2", b"k3"]),
    ),
    ("no range", NOT_LOST, lambda: replace_with_omission()),
    ("range of another group", NOT_LOST, lambda: replace_with_omission(create_salvage(2, 4, group=1))),
    ("range lost after the scan", NOT_LOST, lambda: replace_with_omission(create_salvage(2, 4, at=50.5))),
    ("range restored before the scan", NOT_LOST, lambda: replace_with_omission(COVERING_SALVAGE, listed_ranges=[])),
    (
        "offset restored before the scan",
        NOT_LOST,
        lambda: replace_with_omission(COVERING_SALVAGE, listed_ranges=[(3, 4)]),
    ),
    ("range kept by a recovery", None, lambda: replace_with_omission(create_salvage(2, 4, at=5), kept_end=4)),
    ("range discarded by a recovery", NOT_LOST, lambda: replace_with_omission(create_salvage(2, 4, at=5), kept_end=2)),
    ("logged index damage", None, lambda: replace_with_omission(create_detection(), LATER_SALVAGE)),
    ("intact index", NOT_LOST, lambda: replace_with_omission(LATER_SALVAGE)),
    ("key written after the range", NOT_LOST, lambda: replace_with_omission(create_detection(), create_salvage(0, 2))),
    ("index damage on another node", NOT_LOST, lambda: replace_with_omission(create_detection(node=1), LATER_SALVAGE)),
    (
        "index damage in another group",
        NOT_LOST,
        lambda: replace_with_omission(create_injection(), create_detection(group=1), LATER_SALVAGE),
    ),
    ("index damage after the salvage", NOT_LOST, lambda: replace_with_omission(create_detection(at=31), LATER_SALVAGE)),
    (
        "index rebuilt before the salvage",
        NOT_LOST,
        lambda: replace_with_omission(create_injection(9), create_detection(at=10), create_settled(20), LATER_SALVAGE),
    ),
    ("injected index damage", None, lambda: replace_with_omission(create_injection(), LATER_SALVAGE)),
    (
        "undetected index damage",
        None,
        lambda: replace_with_omission(create_injection(9), create_settled(20, undetected_nodes=[0]), LATER_SALVAGE),
    ),
    (
        "injected segment damage",
        NOT_LOST,
        lambda: replace_with_omission(create_injection(is_index=False), LATER_SALVAGE),
    ),
    (
        "injected filter damage",
        NOT_LOST,
        lambda: replace_with_omission(create_injection(), create_detection("filter_damage"), LATER_SALVAGE),
    ),
    (
        "index rebuild after a refill",
        None,
        lambda: replace_with_omission(create_salvage(0, 1, at=10), create_event("prefix_repair", 29), LATER_SALVAGE),
    ),
    (
        "repair without an index rebuild",
        NOT_LOST,
        lambda: replace_with_omission(create_event("prefix_repair", 29), LATER_SALVAGE),
    ),
    ("salvage of 250,001 rows", None, lambda: replace_with_omission(create_salvage(4, 250_005))),
    ("salvage of 250,000 rows", NOT_LOST, lambda: replace_with_omission(create_salvage(4, 250_004))),
    ("recorded Gets succeed", "omitted_key_is_readable", make_lost_keys_readable),
    ("recorded Gets are dropped", "omitted_key_without_damaged_get", drop_damaged_gets),
    ("recorded index damage is dropped", NOT_LOST, drop_index_damage),
    (
        "recorded salvages follow the scans",
        NOT_LOST,
        lambda: change_events("salvage", start=attempts[-1].end + 1, end=attempts[-1].end + 1),
    ),
    ("recorded ranges are restored", NOT_LOST, lambda: change_events("settled", lost_records=[])),
]


def add_replica_event(name, at, node, group):
    run["replica_events"].append((group, node, name, None, at - 1e-6, at))


def extend_hold_beside_slow_disk(has_slow_leader):
    """Lets the holds of group 0 outlast their deadlines while the nodes that have led it read slowly, or all others."""
    leaders = {
        attempt.result.header.leader_node_id for attempt in original.logs[0].appends if attempt.transport != "client"
    }
    nodes, fault = [node for node in range(9) if (node in leaders) == has_slow_leader], {"data_file_delay_ms": 700}
    run["events"].append({"kind": "slow_disk", "start": 0, "end": attempts[-1].end, "nodes": nodes, "fault": fault})
    for record in original.logs[0].records.values():
        if record.system.hold.deadline_ms:
            record.system.hold.deadline_ms = record.timestamp - 60_000


def acknowledge_without_witness(event_name, is_recent=True, tail_protected=True):
    """Claims that the leader of a write with one copy had no witness, and had logged event_name in a shared line."""
    attempt = select_attempt(
        "append", None, lambda attempt: attempt.result.copies == 1 and attempt.result.header.subterm > 0
    )
    attempt.result.tail_protected, run["replica_events"] = tail_protected, []
    add_window(attempt, witnessless_nodes=range(9))
    at = attempt.start if is_recent else attempts[0].start - 1
    add_replica_event(event_name, at, attempt.result.header.leader_node_id, attempt.request.group)


def reverse_credit(takeover_group):
    """Makes a credit of group 0 a reversal after the loss of rack-a, before which takeover_group has had a takeover."""
    next(record for _, record in sorted(original.logs[0].records.items()) if is_remote_credit(record)).delta = -1
    loss = {"faults": [], "nodes": [0, 2], "loss_time": 3}
    run["events"].append({"kind": "rack_loss", "start": 0, "end": attempts[-1].end, **loss})
    add_replica_event("tail_appended", 2, 1, takeover_group)


def start_consumer_early(has_rebooted_replicas):
    """Starts a consumer 20 records early, and makes it so slow that a reboot of its group's replicas would explain that."""
    attempt = select_attempt(
        "consume",
        None,
        lambda attempt: (
            not attempt.status["has_position"]
            and attempt.status["last_records"] is not None
            and attempt.result.next_offset - len(attempt.result.records) > attempt.result.start_offset + 200
            and attempt is next(other for other in attempts if other.session == attempt.session)
        ),
    )
    attempt.status["last_records"] -= 20
    attempt.end += 60
    nodes = list(original.list_replica_nodes(attempt)) if has_rebooted_replicas else [8, 9]
    run["events"] = [event for event in run["events"] if event["kind"] not in ("kill", "reboot")]
    run["events"].append(create_event("reboot", attempt.start, nodes=nodes))


def drop_flag_beside_old_node(has_failover):
    attempt = next(
        attempt
        for attempt in attempts
        if (attempt.code, attempt.transport) == ("OVERDRAFT", "client")
        and attempt.request.min_copies < 2
        and attempt.generation
    )
    attempt.result.logged, attempt.result.logged_on_one_copy, run["replica_events"] = False, False, []
    run["events"].append(create_event("release", attempt.start + 1e-6, node=1, is_old=True))
    if has_failover:
        add_replica_event("fenced", attempt.end - 1e-6, 0, attempt.request.group)


# (name, violation, mutation). A violation with the prefix "no " must be absent, because an exemption applies.
EXEMPTION_CASES = [
    ("slow leader", "no late_expiry", lambda: extend_hold_beside_slow_disk(True)),
    ("other slow nodes", "late_expiry", lambda: extend_hold_beside_slow_disk(False)),
    ("bypass", "no isolated_acknowledgement", lambda: acknowledge_without_witness("bypassed")),
    ("former bypass", "isolated_acknowledgement", lambda: acknowledge_without_witness("bypassed", is_recent=False)),
    ("former rejoin", "isolated_acknowledgement", lambda: acknowledge_without_witness("rejoined", is_recent=False)),
    ("no tail", "isolated_acknowledgement", lambda: acknowledge_without_witness("bypassed", tail_protected=False)),
    ("takeover", "no reversed_credit", lambda: reverse_credit(0)),
    ("takeover of another group", "reversed_credit", lambda: reverse_credit(1)),
    ("reboot of the replicas", "no wrong_consumer_start", lambda: start_consumer_early(True)),
    ("reboot of other nodes", "wrong_consumer_start", lambda: start_consumer_early(False)),
    ("failover beside 0.6.0", "no wrong_logged_flag", lambda: drop_flag_beside_old_node(True)),
    ("pair beside 0.6.0", "wrong_logged_flag", lambda: drop_flag_beside_old_node(False)),
]


def run_case(name, expected, apply_mutation):
    """Returns the exit status of a child process: 0 for the expected verdict, 1 for another, 3 if the run lacks what the mutation changes."""
    try:
        apply_mutation()
    except (NotApplicable, IndexError, StopIteration) as error:
        print(f"SKIPPED {name or expected}: the run lacks a suitable attempt: {error!r}")
        return 3
    got = list(HistoryChecker(sys.argv[1], run, attempts, summaries).check_history())
    is_correct = (expected.removeprefix("no ") in got) != expected.startswith("no ") if expected else not got
    print("ok    " if is_correct else "MISSED", f"expected {expected}, got {got}", name and f"({name})")
    return int(not is_correct)


original = HistoryChecker(sys.argv[1], run, attempts, summaries)
assert not original.check_history(), f"the unchanged run has the violations {list(original.violations)}"
original_counts, statuses = original.counts, []
cases = [("", *mutation) for mutation in MUTATIONS + LEDGER_MUTATIONS] + EXEMPTION_CASES
cases = LOST_KEY_CASES if "--lost-keys" in sys.argv else EXEMPTION_CASES if "--exemptions" in sys.argv else cases
for case in cases:
    if not os.fork():
        os._exit(run_case(*case))
    statuses.append(os.waitstatus_to_exitcode(os.wait()[1]))
print(f"{len(cases)} cases, {len(cases) - statuses.count(0) - statuses.count(3)} missed, {statuses.count(3)} skipped")
sys.exit(bool(set(statuses) - {0, 3}))
