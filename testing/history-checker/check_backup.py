"""Compares the rows of the backup, and a cluster that run.py has restored from it, with the replayed logs."""

import bisect
from pathlib import Path

import duckdb
from support import log_pb2 as pb

from check_payments import take_identity
from model import HOLD_ROWS, get_row, get_state_key, is_deletion, is_same_record

COLUMNS = "group_id, record_offset, kind, epoch_ms(timestamp), logical_time, key, value, delta, tombstone, source_group, hold_id, account, amount, idempotency_key"


def format_message(message):
    return " ".join(str(message).split())[:400]


def check_backup_rows(checker):
    pattern = Path(checker.directory) / "backup/log/*/*.parquet"
    rows = (
        duckdb.connect(config={"threads": 1})
        .sql(f"SELECT {COLUMNS} FROM '{pattern}' QUALIFY series = max(series) OVER (PARTITION BY group_id)")
        .fetchall()
    )
    offsets = {group: [] for group in checker.logs}
    for (
        group,
        offset,
        kind,
        timestamp,
        logical_time,
        key,
        value,
        delta,
        tombstone,
        source_group,
        hold_id,
        account,
        amount,
        idempotency_key,
    ) in rows:
        log = checker.logs[group]
        if (
            kind in ("rejection", "maintenance", "recovery")
            or offset >= log.known_end
            or not (record := log.records[offset]).timestamp
        ):
            continue
        offsets[group].append(offset)
        row = get_row(record)
        got, expected = (
            [kind, timestamp, logical_time],
            [
                row if row in (*HOLD_ROWS, "outbox") else "system" if row else "record",
                record.timestamp,
                record.logical_time,
            ],
        )
        payment = checker.payments[group].get(offset, kind == "decline")  # No reader may have got that event.
        if row == "internal" and payment:
            expected[0] = "decline"
        elif not row:
            got += [key or b"", value or b"", delta, tombstone, source_group]
            expected += [
                record.key,
                record.value,
                record.delta if record.HasField("delta") else None,
                record.tombstone,
                record.source_group if record.HasField("source_group") else None,
            ]
        elif expected[0] != "system":
            entry = record.system.outbox.credit if row == "outbox" else getattr(record.system, row)
            got, expected = (
                got + [hold_id, account, amount],
                expected + [getattr(entry, "id", None), entry.key, entry.amount],
            )
        if len(candidates := log.requests.get(offset, ())) == 1:
            got, expected = got + [idempotency_key or b""], expected + [candidates[0][1]]
        if got != expected:
            checker.report(
                "wrong_backup_row",
                f"group {group} offset {offset}: expected {format_message(expected)}, got {format_message(got)}",
            )
    for group, log in checker.logs.items():
        checker.counts["backup_rows"] += len(offsets[group])
        first_offset = min(offsets[group], default=log.known_end)
        if sorted(offsets[group]) != list(range(first_offset, log.known_end)) or first_offset > log.start.get_lower(
            float("inf")
        ):
            checker.report(
                "incomplete_backup",
                f"group {group} has {len(offsets[group])} rows for the offsets {first_offset}..{log.known_end}",
            )


def check_restored_group(checker, log, restored, part):
    name, end_offset = (
        f"group {log.group} at {restored['until']}",
        bisect.bisect_right(log.logical_times, restored["until"]),
    )
    records, scanned = ([pb.Record.FromString(data) for data in part[field]] for field in ("records", "scanned"))
    identities = [(record.offset, record.writer, *take_identity(record)) for record in records]
    for record in scanned:
        take_identity(record)
    if end_offset == log.known_end:
        return
    payments = checker.payment_checkers[log.group]
    for offset, writer, payment, debit in identities:
        expected = (
            log.writers.get(offset, writer),
            payments.payments.get(offset, payment),
            payments.debits.get(offset, debit),
        )
        checker.counts["restored_payments"] += bool(offset < end_offset and payments.payments.get(offset))
        if offset < end_offset and (writer, payment, debit) != expected:
            checker.report(
                "wrong_restored_payment",
                f"{name}: offset {offset}: expected {format_message(expected)}, got {format_message((writer, payment, debit))}",
            )
    checker.counts["restored_records"] += len(records)
    differences = [
        record
        for record in records
        if not (
            is_same_record(record, log.records[record.offset])
            if record.offset < end_offset
            else record.logical_time > restored["until"]
        )
    ]
    if differences or part["end_offset"] < end_offset or part["start_offset"] > log.start.get_lower(float("inf")):
        checker.report(
            "wrong_restored_log",
            f"{name}: offsets {part['start_offset']}..{part['end_offset']}, expected the end {end_offset}; {format_message(differences[:1])}",
        )
    state = {get_state_key(record): record for record in records + scanned if record.offset >= end_offset}
    got = {
        key: record
        for key, record in {get_state_key(record): record for record in scanned}.items()
        if key not in state and not is_deletion(record)
    }
    expected = {
        key: record
        for key in log.versions
        if (isinstance(key, bytes) or key[0] == "hold")
        and key not in state
        and (record := log.get_latest(key, end_offset, part["start_offset"])) is not None
    }
    if differences := [
        (key, format_message(expected.get(key)), format_message(got.get(key)))
        for key in expected | got
        if not is_same_record(expected.get(key), got.get(key))
    ]:
        checker.report("wrong_restored_state", f"{name}: {len(differences)} of (key, expected, got): {differences[:2]}")
    for first_offset, result in part["repeats"] * (checker.settings["window_s"] > 3600 and not log.parent):
        checker.counts["restored_repeats"] += first_offset < end_offset
        if (result == (first_offset, True)) != (first_offset < end_offset) and result != "DEADLINE_EXCEEDED":
            checker.report(
                "wrong_restored_repeat",
                f"{name}: the request at offset {first_offset} got {result}, and the snapshot ends at {end_offset}",
            )


def check_backup(checker):
    events = [
        event for kind in ("backup_run", "backup_verify", "backup_restore") for event in checker.list_events(kind)
    ]
    for event in events:
        if event["status"] and not event.get("may_fail") and checker.loss_time == float("inf"):
            checker.report("failed_" + event["kind"], str(event))
    for event in checker.list_events("failed_compaction") + checker.list_events("failed_statement"):
        is_clock_behind = "in the future" in event["error"] and checker.clock_time < event["end"]
        if checker.loss_time == float("inf") and not is_clock_behind:
            checker.report(event["kind"], str(event))
    if events and not any(event["status"] for event in checker.list_events("backup_run")):
        check_backup_rows(checker)
    for restored in (summary for summary in checker.summaries if summary["kind"] == "restored"):
        checker.counts["restores"] += 1
        if restored["trial_balance"] != "0":
            checker.report("wrong_restored_trial_balance", f"{restored['trial_balance']} at {restored['until']}")
        for group, part in enumerate(restored["groups"]):
            checker.counts["restored_rule_probes"] += len(part["probes"])
            if wrong_probes := [probe for probe in part["probes"] if probe[1] != probe[2]]:
                checker.report("wrong_restored_rule", f"group {group} has (account, expected, got) {wrong_probes}")
        recovery_time = max((event["end"] for event in checker.list_events("recover")), default=0)
        if (
            not recovery_time
            or restored["until"] > 1000 * (recovery_time + checker.settings["wall_offset_s"])
            and checker.clock_time == float("inf")
        ):
            for group, log in checker.logs.items():
                check_restored_group(checker, log, restored, restored["groups"][group])
