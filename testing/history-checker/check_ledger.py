"""The checks that span groups: channels, the states of credits, snapshots and the progress of consumers."""

import bisect
import collections
import re

from support import log_pb2 as pb

from check_closes import CloseChecker
from check_payments import PaymentChecker
from model import BALANCE_PATTERN, get_row, is_same_record, remove_stub_fields

Outcome = collections.namedtuple("Outcome", "record key amount headers is_rejected")


def format_message(message):
    return " ".join(str(message).split())[:400]


def list_header_pairs(headers):
    return tuple((header.key, header.value) for header in headers)


def describe_credit(credit):
    return credit.group, credit.key, credit.amount, list_header_pairs(credit.headers)


class LedgerChecker:
    """Uses the last generation of each group. A reply or a snapshot of an earlier one is compared only with its own group."""

    def __init__(self, checker):
        self.checker, self.logs, self.report, self.counts = checker, checker.logs, checker.report, checker.counts
        self.debits, self.outcomes = {}, collections.defaultdict(list)  # By (source group, sequence).
        self.healthy_seconds, self.reversed_offsets = {}, collections.defaultdict(set)
        self.payment_checkers = {group: PaymentChecker(log) for group, log in self.logs.items()}
        self.end = next((summary for summary in checker.summaries if summary["kind"] == "finished"), None)
        self.is_restored = not checker.list_events("not_restored")
        self.is_complete = (
            self.end
            and self.is_restored
            and all(log.known_end >= log.end.get_lower(self.end["start"]) for log in self.logs.values())
        )
        self.recovery_time = max(
            (event["end"] for event in checker.list_events("recover") + checker.list_events("repair")), default=0
        )

    def collect_credits(self):
        for group, log in self.logs.items():
            last_sequences = {}
            for record in map(log.records.get, range(log.known_end)):
                row, origin = get_row(record), (record.source_group, record.sequence)
                self.counts[f"records_{row}"] += bool(row)
                if row == "outbox":
                    self.debits[group, record.offset] = record
                elif (
                    row == "received"
                    and record.system.received == pb.ChannelPosition(group=record.system.received.group)
                    and (record.system.received.group not in last_sequences and not record.last_in_append)
                ):
                    pass  # The empty position precedes the first credit of a channel in the same append.
                elif (
                    row == "received"
                    and not self.checker.has_recovery
                    and record.system.received.sequence != last_sequences.get(record.system.received.group)
                ):
                    self.report("wrong_received_position", f"group {group}: {format_message(record)}")
                elif record.HasField("source_group") and record.source_group != group:
                    hold, outcomes = getattr(record.system, row or "hold"), self.outcomes[origin]
                    outcome = Outcome(
                        record,
                        record.key or hold.key,
                        abs(record.delta) or hold.amount,
                        list_header_pairs(record.headers or hold.headers),
                        bool(row),
                    )
                    if record.delta < 0 or row == "closed_hold":
                        self.counts["reversals"] += 1
                        self.check_reversal(log, record)
                        reversed_outcomes = [
                            entry for entry in outcomes if entry[0] == group and entry[1][2:4] == outcome[2:4]
                        ]
                        self.reversed_offsets[group].update(entry[1].record.offset for entry in reversed_outcomes[-1:])
                        outcomes.remove(reversed_outcomes[-1]) if reversed_outcomes else self.report(
                            "wrong_reversal", f"group {group}: {format_message(record)}"
                        )
                        continue
                    outcomes.append((group, outcome))
                    if record.sequence <= last_sequences.get(record.source_group, -1) and not self.checker.has_recovery:
                        self.report("credit_out_of_order", f"group {group}: {format_message(record)}")
                    last_sequences[record.source_group] = record.sequence

    def check_reversal(self, log, record):
        """The loss of a rack after a cut reverses no credit, unless the barrier has given up, or the payee's peer has taken over from a tail."""
        at = record.timestamp / 1000 - self.checker.settings["wall_offset_s"]
        for event in self.checker.list_events("rack_loss"):
            start, end = event["start"], event["loss_time"]
            has_given_up = any(
                start < each["end"] and each["start"] < end for each in self.checker.list_events("barrier_timeout")
            )
            has_takeover = self.checker.replica_events.has_takeover(log.group, event["nodes"], start, end)
            if start < at < event["end"] and not (has_given_up or has_takeover):
                self.report(
                    "reversed_credit", f"{log.name}, after the faults {event['faults']}: {format_message(record)}"
                )

    def find_outcome(self, source, sequence):
        return next((outcome for _, outcome in self.outcomes.get((source, sequence), ())), None)

    def check_channels(self):
        """T1, T5, T10, T11, T23, T36, T37."""
        for (source, sequence), outcomes in self.outcomes.items():
            debit = self.debits.get((source, sequence))
            if (
                sequence >= self.logs[source].known_end
                and not self.is_complete
                or self.checker.has_recovery
                and not self.is_complete
            ):
                continue
            if len(outcomes) > 1:
                self.report(
                    "duplicated_credit",
                    f"from group {source}: {[(group, outcome.record.offset) for group, outcome in outcomes]}, {format_message(debit)}",
                )
            for group, outcome in outcomes:
                self.counts["rejected_credits" if outcome.is_rejected else "applied_credits"] += 1
                if debit is None or describe_credit(debit.system.outbox.credit) != (group, *outcome[1:4]):
                    self.report(
                        "credit_without_debit",
                        f"group {group}: {format_message(outcome.record)}, debit {format_message(debit)}",
                    )
                elif outcome.record.logical_time < debit.logical_time or self.logs[source].end.get_last_time(
                    sequence + 1
                ) > self.logs[group].end.get_first_time(outcome.record.offset + 1):
                    self.report(
                        "credit_before_debit",
                        f"group {group}: {format_message(outcome.record)}, debit {format_message(debit)}",
                    )
                else:
                    self.check_delivery_time(debit, self.logs[source], self.logs[group], outcome.record.offset)
        for (source, sequence), debit in self.debits.items():
            if self.is_complete and not self.find_outcome(source, sequence):
                self.report("lost_credit", f"group {source}: {format_message(debit)}")

    def list_healthy_seconds(self, log):
        """Returns the seconds without a fault of a link or a process, in which log has acknowledged an append with two copies."""
        if log not in self.healthy_seconds:
            faults = [
                event
                for event in self.checker.events
                if event["kind"] not in ("episode", "settled", "command", "expect_service", "variant", "release")
            ]
            faulty_seconds = {
                second for event in faults for second in range(int(event["start"]) - 1, int(event["end"]) + 2)
            }
            self.healthy_seconds[log] = {
                int(attempt.end) for attempt in log.appends if attempt.result.copies == 2
            } - faulty_seconds
        return self.healthy_seconds[log]

    def check_delivery_time(self, debit, source, destination, offset):
        """T5, T11, T32."""
        applied_at = destination.end.get_first_time(offset + 1)
        if not source.may_have_tail(applied_at) and source.has_one_copy(debit.offset, applied_at):
            self.report("credit_of_single_copy", f"{source.name}: {format_message(debit)}")
        start, end = source.end.get_first_time(debit.offset + 1), destination.end.get_last_time(offset + 1)
        if (
            end - start > 3
            and start > self.recovery_time
            and len(
                self.list_healthy_seconds(source)
                & self.list_healthy_seconds(destination)
                & set(range(int(start) + 1, int(end)))
            )
            > 2
        ):
            self.report("late_credit", f"{source.name}: in transit for {end - start:.1f} s: {format_message(debit)}")

    def check_consumer_delays(self):
        """N6, N22: a consumer that asks for records must get them within 4 healthy seconds."""
        for log in self.logs.values():
            for attempt in log.successes:
                if attempt.kind == "consume" and attempt.result.records and not attempt.status["is_slow"]:
                    start = max(attempt.start, log.end.get_first_time(attempt.result.records[0].offset + 1))
                    if (
                        attempt.end - start > 4
                        and attempt.transport == "client"
                        and len(self.list_healthy_seconds(log).intersection(range(int(start) + 1, int(attempt.end))))
                        > 3
                    ):
                        self.report(
                            "late_consumer_page",
                            f"after {attempt.end - start:.1f} s, options {attempt.status}",
                            attempt,
                        )

    def check_credit_state(self, source, sequence, state, attempt, logical_time=None):
        """The outcome that attempt reports must be committed at its destination. state is None if any outcome will do."""
        destination, outcome = (
            self.logs[self.debits[source, sequence].system.outbox.credit.group],
            self.find_outcome(source, sequence),
        )
        if attempt.start < self.recovery_time or not outcome:
            return
        if (
            destination.end.get_upper(attempt.end) <= outcome.record.offset
            or state
            and outcome.is_rejected != (state == pb.CREDIT_STATE_REJECTED)
            and not self.checker.has_recovery
        ):
            self.report("wrong_credit_state", f"sequence {sequence}: {format_message(outcome.record)}", attempt)
        if logical_time is not None and outcome.record.logical_time > logical_time:
            self.report(
                "omitted_credit_after_logical_time", f"sequence {sequence}: {format_message(outcome.record)}", attempt
            )

    def check_transfer_reply(self, log, attempt):
        """T9, T10."""
        request, result, transfer = attempt.request, attempt.result, attempt.request.transfer
        end_offset = log.boundaries[bisect.bisect_right(log.boundaries, result.first_offset)]
        records = [log.records[offset] for offset in range(result.first_offset + len(request.records), end_offset)]
        credits = [record for record in records if get_row(record) == "outbox" or record.HasField("source_group")]
        payer_balance = (
            int(records[0].value)
            if transfer.payer.key and records and BALANCE_PATTERN.fullmatch(records[0].value)
            else None
        )
        if (
            list(result.credit_sequences) != [record.offset for record in credits]
            or len(result.credit_states) != len(credits)
            or payer_balance != (result.payer_balance if result.HasField("payer_balance") else None)
        ):
            return self.report("wrong_transfer_reply", "", attempt)
        wait_s = min(request.credit_wait_ms / 1000, (attempt.timeout_s or 0) * 7 / 8)
        if (
            pb.CREDIT_STATE_PENDING in result.credit_states
            and attempt.end - attempt.start < wait_s - 0.06
            and not self.checker.overlaps_event(attempt, ["terminate"], 8)
        ):
            self.counts["early_end_of_credit_wait"] += 1  # T8 says "at most", so this is no violation.
        for record, state in zip(credits, result.credit_states):
            self.counts[pb.CreditState.Name(state)] += 1
            if get_row(record) != "outbox":
                if state != (pb.CREDIT_STATE_REJECTED if get_row(record) else pb.CREDIT_STATE_APPLIED):
                    self.report("wrong_credit_state", format_message(record), attempt)
            elif state and log is self.logs[log.group]:
                self.check_credit_state(log.group, record.offset, state, attempt)

    def check_credit_list(self, log, attempt, sequences):
        """T43."""
        result = attempt.result
        end_index = bisect.bisect_left(sequences, result.next_sequence or result.end_offset)
        expected, listed = (
            sequences[bisect.bisect_left(sequences, attempt.request.from_sequence) : end_index],
            [record.offset for record in result.records],
        )
        if (
            listed != sorted(set(listed).intersection(expected))
            or any(record.system != log.records[record.offset].system for record in result.records)
            or result.end_offset
            and result.logical_time < log.logical_times[result.end_offset - 1]
            or result.stopped_channels
            and not self.checker.has_recovery
        ):
            self.report("wrong_credit_list", "", attempt)
        for sequence in set(expected[-300:]).difference(listed):
            self.check_credit_state(log.group, sequence, None, attempt, result.logical_time)

    def check_replies(self):
        for group, log in self.logs.items():
            sequences = sorted(sequence for source, sequence in self.debits if source == group)
            for attempt in log.successes:
                if attempt.kind == "list_credits" and attempt.result.end_offset <= log.known_end:
                    self.check_credit_list(log, attempt, sequences)
            while log:
                for attempt in log.appends:
                    if attempt.request.HasField("transfer") and attempt.result.first_offset < log.known_end:
                        self.check_transfer_reply(log, attempt)
                log = log.parent

    def check_snapshot(self, snapshot):
        """T2, T24, T25, T27."""
        prefix, parts, name = (
            snapshot["prefix"],
            snapshot["groups"],
            f"snapshot at {snapshot['logical_time']} with prefix {snapshot['prefix']}",
        )
        self.counts["snapshots"] += 1
        is_exempt = any(
            event["start"] < snapshot["end"] and snapshot["start"] < event["end"]
            for event in self.checker.list_events("unrepaired")
        )
        if prefix == b"t/" and snapshot["sums"]["total"] and not is_exempt:
            self.report("wrong_trial_balance", f"{name}: {snapshot['sums']}")
        if (
            is_exempt
            or snapshot["start"] < self.recovery_time
            or any(
                part["generation"] != self.logs[group].generation or part["end_offset"] > self.logs[group].known_end
                for group, part in enumerate(parts)
            )
        ):
            return
        self.counts["compared_snapshots"] += 1
        in_transit, total = collections.defaultdict(list), 0
        for (source, sequence), debit in self.debits.items():
            credit, outcome = debit.system.outbox.credit, self.find_outcome(source, sequence)
            if (
                sequence < parts[source]["end_offset"]
                and credit.key.startswith(prefix)
                and not (outcome and outcome.record.offset < parts[credit.group]["end_offset"])
            ):
                in_transit[source].append(describe_credit(credit))
            elif (
                sequence >= parts[source]["end_offset"]
                and outcome
                and outcome.record.offset < parts[credit.group]["end_offset"]
            ):
                self.report("wrong_snapshot", f"{name} has a credit without its debit {format_message(debit)}")
        for group, part in enumerate(parts):
            log, end_offset = self.logs[group], part["end_offset"]
            if end_offset < log.end.get_lower(snapshot["start"]) or end_offset not in log.boundary_set:
                self.report(
                    "stale_snapshot",
                    f"{name}: group {group} ends at {end_offset}, expected an append's end from {log.end.get_lower(snapshot['start'])} on",
                )
            if not log.may_have_tail(snapshot["end"]) and log.has_one_copy(end_offset - 1, snapshot["end"]):
                self.report("snapshot_of_single_copy", f"{name}: group {group} ends at {end_offset}")
            if end_offset != bisect.bisect_right(log.logical_times, snapshot["logical_time"]):
                self.report(
                    "wrong_snapshot",
                    f"{name}: group {group} ends at {end_offset}, expected {bisect.bisect_right(log.logical_times, snapshot['logical_time'])}",
                )
            records, holds = (
                [pb.Record.FromString(data) for data in part["records"]],
                [pb.Hold.FromString(data) for data in part["holds"]],
            )
            credits = [describe_credit(pb.Credit.FromString(data)) for data in part["credits"]]
            latest = [
                record
                for key in log.versions
                if (key.startswith(prefix) if isinstance(key, bytes) else key[0] == "hold")
                and (record := log.get_latest(key, end_offset, log.start.get_lower(snapshot["start"]))) is not None
            ]
            expected, got = (
                {record.key: remove_stub_fields(record) for record in latest if record.key},
                {record.key: record for record in records},
            )

            def may_expire(key):
                return (
                    key not in got
                    and expected[key].expires
                    and expected[key].offset < log.get_max_start(snapshot["end"])
                )

            differences = [
                (format_message(expected.get(key)), format_message(got.get(key)))
                for key in expected | got
                if not is_same_record(expected.get(key), got.get(key)) and not may_expire(key)
            ]
            if differences or len(got) != len(records):
                self.report("wrong_snapshot", f"{name}: group {group} has (expected, got) {differences[:2]}")
            if sorted(map(format_message, holds)) != sorted(
                format_message(record.system.hold)
                for record in latest
                if not record.key and record.system.hold.key.startswith(prefix)
            ):
                self.report("wrong_snapshot", f"{name}: group {group} has other holds")
            if sorted(credits) != sorted(in_transit[group]):
                self.report(
                    "wrong_snapshot",
                    f"{name}: group {group} has the credits {credits[:3]} in transit, expected {in_transit[group][:3]}",
                )
            total += (
                sum(int(record.value) for record in records if BALANCE_PATTERN.fullmatch(record.value))
                + sum(hold.amount for hold in holds)
                + sum(credit[2] for credit in credits)
            )
        if total != snapshot["sums"]["total"]:
            self.report(
                "wrong_trial_balance", f"{name}: the parts add up to {total}, and the sums are {snapshot['sums']}"
            )

    def check_hold_expiry(self):
        """T18: no hold may stay open for 3 s after its deadline while its group acknowledges appends in each of these seconds."""
        slow_events = [
            event
            for event in self.checker.list_events("slow_disk")
            if event.get("fault", {}).get("data_file_delay_ms", 0) >= 200
        ]

        def has_slow_leader(attempt):
            """An expiry needs several reads in turn, and an append may need none. A reply of the Python client names no leader."""
            return any(
                event["start"] < attempt.end < event["end"]
                and (attempt.transport == "client" or attempt.result.header.leader_node_id in event["nodes"])
                for event in slow_events
            )

        for log in self.logs.values():
            served_seconds = {
                int(attempt.end + self.checker.settings["wall_offset_s"])
                for attempt in log.appends
                if not attempt.result.deduplicated and not has_slow_leader(attempt)
            }
            for key, offsets in log.versions.items():
                for offset, next_offset in zip(offsets, offsets[1:] + [log.known_end]) if key[0] == "hold" else ():
                    deadline_ms, open_time = (
                        log.records[offset].system.hold.deadline_ms,
                        log.end.get_last_time(next_offset + 1),
                    )
                    late_seconds = range(
                        deadline_ms // 1000 + 1, int(open_time + self.checker.settings["wall_offset_s"])
                    )
                    if (
                        deadline_ms
                        and len(late_seconds) > 2
                        and not self.checker.may_have_wrong_time(open_time)
                        and len(served_seconds.intersection(late_seconds)) > 2
                    ):
                        self.report(
                            "late_expiry",
                            f"{log.name}: open for {len(late_seconds)} s after the deadline: {format_message(log.records[offset])}",
                        )

    def check_consumer(self, summary):
        """N6, N7."""
        if summary["kind"] == "consumer_end" and self.is_restored:
            self.counts["drained_consumers"] += 1
            for group in summary["groups"]:
                expected, position = (
                    self.logs[group].end.get_lower(summary["drain_time"]),
                    summary["positions"].get(group),
                )
                if not position or position[0] < expected:
                    self.report(
                        "stalled_consumer",
                        f"group {group} is at {position}, expected {expected} 4 s after the load, transport {summary['transport']}, last error {summary['last_error']!r}",
                    )
        elif summary["kind"] == "consumer_error":
            self.counts["consumer_" + summary["code"]] += 1
            group = int(match[1]) if (match := re.search(r"group (\d+)", summary["message"])) else None
            if group in summary["groups"] and summary["code"] == "OFFSET_OUT_OF_RANGE":
                log, position = self.logs[group], summary["positions"].get(group)
                is_justified = log.parent or log.get_max_start(summary["end"]) > (position[0] if position else 0)
            else:
                is_justified = group in summary["groups"] and (
                    summary["code"] == "GENERATION_MISMATCH"
                    and self.logs[group].parent
                    or summary["code"] == "DATA_DAMAGED"
                    and self.checker.loss_time < summary["end"]
                )
            if not is_justified:
                self.report("wrong_consumer_error", str(summary))

    def check_groups(self):
        if self.is_restored and not self.is_complete and self.checker.loss_time == float("inf"):
            self.report(
                "incomplete_final_reads",
                str({group: (log.known_end, log.end.get_lower(float("inf"))) for group, log in self.logs.items()}),
            )
        for step in (
            self.collect_credits,
            self.check_channels,
            self.check_replies,
            self.check_hold_expiry,
            self.check_consumer_delays,
        ):
            step()
        for payments in self.payment_checkers.values():
            payments.collect_identities()
        for payments in self.payment_checkers.values():
            payments.check_group(self)
        for summary in self.checker.summaries:
            if summary["kind"] == "snapshot":
                self.check_snapshot(summary)
            elif summary["kind"] in ("balances", "statement"):
                CloseChecker(self).check_summary(summary)
            elif summary["kind"] == "snapshot_error":
                self.counts["snapshot_" + summary["code"]] += 1
                is_last = self.end and self.is_restored and summary["start"] > self.end["start"]
                if summary["code"] == "DATA_DAMAGED" and self.checker.loss_time < summary["end"]:  # G54.
                    continue
                if is_last or summary["code"] not in (
                    "UNAVAILABLE",
                    "DEADLINE_EXCEEDED",
                    "OVERLOADED",
                    "DISK_FULL",
                    "OFFSET_OUT_OF_RANGE",
                    *["GENERATION_MISMATCH"] * self.checker.has_recovery,
                ):
                    self.report("wrong_snapshot_error", str(summary))
            else:
                self.check_consumer(summary)
