"""Compares the balances at a past time, and the statements of accounts, with the replayed logs."""

import bisect
import collections

from support import log_pb2 as pb

from check_payments import format_message
from model import HOLD_ROWS, LEDGER_PREFIX, get_row, is_balance

SUM_FIELDS = ("balance", "held", "rejected", "in_transit")
TRANSIENT_CODES = ("UNSPECIFIED", "UNAVAILABLE", "DEADLINE_EXCEEDED", "OVERLOADED", "DISK_FULL")


class CloseChecker:
    """Uses the last generation of each group. Of a close before a forced recovery that may lose writes, it checks only the totals."""

    def __init__(self, ledger):
        self.ledger, self.checker, self.logs, self.counts = ledger, ledger.checker, ledger.logs, ledger.counts
        self.loss_time = max((event["end"] for event in self.checker.list_events("unrepaired")), default=0)

    def report(self, violation, summary, text):
        times = f"{summary['start'] + self.checker.settings['wall_offset_s']:.3f}"
        self.checker.report(violation, f"at {times}, {format_message(summary['parsed_request'])}: {text}")

    def find_end_offset(self, group, time):
        """Returns the first offset whose logical time is at least time, or None if the log is not known that far."""
        log = self.logs[group]
        offset = bisect.bisect_left(log.logical_times, time)
        return offset if offset < log.known_end or self.ledger.is_complete else None

    def build_accounts(self, prefix, end_offsets):
        accounts = collections.defaultdict(pb.AccountBalance)
        for group, log in self.logs.items():
            for key in log.versions:
                if (record := log.get_latest(key, end_offsets[group])) is None:
                    continue
                if record.key and is_balance(record):
                    accounts[group, key].balance = int(record.value)
                elif (hold := record.system.hold).deadline_ms:
                    accounts[group, hold.key].held += hold.amount
                elif hold.amount:
                    accounts[group, hold.key].rejected += hold.amount
        for (source, sequence), debit in self.ledger.debits.items():
            credit, outcome = debit.system.outbox.credit, self.ledger.find_outcome(source, sequence)
            if sequence < end_offsets[source] and not (outcome and outcome.record.offset < end_offsets[credit.group]):
                accounts[credit.group, credit.key].in_transit += credit.amount
        for (group, key), account in accounts.items():
            account.group, account.key = group, key
        return [account for (_, key), account in sorted(accounts.items()) if key.startswith(prefix)]

    def check_balances(self, summary, request):
        pages = list(map(pb.BalancesReply.FromString, summary["pages"]))
        accounts, totals = (
            [entry for page in pages for entry in getattr(page, name)] for name in ("accounts", "totals")
        )
        prefix = request.prefixes[0] if request.prefixes else LEDGER_PREFIX
        if [total.total for total in totals if total.prefix == prefix] != ["0"]:
            self.report("wrong_close_total", summary, format_message(totals))
        for total in totals:
            selected = [account for account in accounts if account.key.startswith(total.prefix)]
            sums = [sum(getattr(account, name) for account in selected) for name in SUM_FIELDS]
            if sums + [sum(sums)] != [int(getattr(total, name + "_sum")) for name in SUM_FIELDS] + [int(total.total)]:
                self.report("wrong_close_total", summary, f"the accounts add up to {sums}: {format_message(total)}")
        end_offsets = {group: self.find_end_offset(group, request.time) for group in self.logs}
        if summary["start"] > self.loss_time and None not in end_offsets.values():
            self.counts["compared_closes"] += 1
            if accounts != (expected := self.build_accounts(prefix, end_offsets)):
                missing, extra = (
                    [each for each in a if each not in b][:2] for a, b in [(expected, accounts), (accounts, expected)]
                )
                self.report("wrong_close", summary, f"expected {format_message(missing)}, got {format_message(extra)}")

    def build_line(self, log, offset, previous_balance):
        """Returns the line of the record at offset, with only its numbers."""
        record, held_change = log.records[offset], 0
        # A transfer logs the end of a hold before the record of its payer, and a new hold after it.
        if offset not in log.boundary_set and not record.HasField("source_group"):
            previous = log.records[offset - 1]
            if get_row(previous) in HOLD_ROWS[1:] and (hold := getattr(previous.system, get_row(previous))).deadline_ms:
                held_change -= hold.amount
        for following in map(
            log.records.get, range(offset + 1, log.boundaries[bisect.bisect_right(log.boundaries, offset)])
        ):
            if get_row(following) != "hold" or record.HasField("source_group"):
                break
            held_change += following.system.hold.amount * bool(following.system.hold.deadline_ms)
        balance = int(record.value or 0)
        return offset, record.logical_time, balance, balance - previous_balance + held_change, held_change

    def check_statement(self, summary, request):
        pages, log = list(map(pb.StatementReply.FromString, summary["pages"])), self.logs[request.group]
        lines, start_offset = (
            [line for page in pages for line in page.lines],
            self.find_end_offset(log.group, request.from_time),
        )
        end_offset = (
            self.find_end_offset(log.group, request.to_time)
            if request.to_time
            else max([log.end.get_lower(summary["start"])] + [line.offset + 1 for line in lines])
        )
        if summary["start"] < self.loss_time or None in (start_offset, end_offset) or end_offset > log.known_end:
            return
        opening_record = log.get_latest(request.key, start_offset)
        expected, balance = [], int(opening_record.value) if opening_record else 0
        # The command does not print whether the account was absent.
        expected_opening = balance, opening_record is None and "is_archived" not in summary
        self.counts["archived_statements"] += "is_archived" in summary
        for offset in log.versions.get(request.key, ()):
            if start_offset <= offset < end_offset:
                expected.append(self.build_line(log, offset, balance))
                balance = expected[-1][2]
        got = [(line.offset, line.time, line.balance, line.amount, line.held_change) for line in lines]
        self.counts["compared_statement_lines"] += len(got)
        got_balances = (pages[0].opening_balance, pages[0].was_absent), pages[-1].closing_balance
        if got != expected or got_balances != (expected_opening, balance):
            differences = sorted(set(got) ^ set(expected))[:4]
            self.report(
                "wrong_statement", summary, f"expected {expected_opening, balance}, got {got_balances}; {differences}"
            )
        for line in lines:
            debit = self.ledger.payment_checkers[log.group].debits.get(line.offset)
            previous = log.records[line.offset - 1].system if line.offset not in log.boundary_set else pb.SystemRecord()
            # The end of a hold that a rejected credit has funded is not that credit.
            if previous.closed_hold.deadline_ms or previous.expired_hold.deadline_ms:
                if debit and line.reference == debit.reference:
                    self.report("wrong_statement_payer", summary, f"{format_message(line)} has the credit's reference")
                continue
            if debit and (line.reference, list(line.counterparties)) != (
                debit.reference,
                [debit.payer] * bool(debit.payer),
            ):
                self.report(
                    "wrong_statement_payer", summary, f"{format_message(line)} has the debit {format_message(debit)}"
                )

    def check_error(self, summary, request):
        error, checker = pb.Error.FromString(summary["error"]), self.checker
        code, is_close = pb.ErrorCode.Name(error.code)[11:], summary["kind"] == "balances"
        self.counts[f"{summary['kind']}_{code}"] += 1
        time, logs = (request.time, self.logs.values()) if is_close else (request.from_time, [self.logs[request.group]])
        may_be_trimmed = checker.has_recovery or any(
            log.get_max_start(summary["end"])
            > (0 if "may be trimmed" in error.message else bisect.bisect_left(log.logical_times, time))
            for log in logs
        )
        is_justified = {
            "OFFSET_OUT_OF_RANGE": may_be_trimmed,
            "GENERATION_MISMATCH": checker.has_recovery,
            "DATA_DAMAGED": checker.damage_time < summary["end"],
            "INVALID_ARGUMENT": "in the future" in error.message and checker.clock_time < summary["end"],
        }
        if not is_justified.get(code, code in TRANSIENT_CODES):
            self.report("wrong_close_error_" + code, summary, error.message)

    def check_summary(self, summary):
        is_close = summary["kind"] == "balances"
        request = (pb.BalancesRequest if is_close else pb.StatementRequest).FromString(summary["request"])
        summary["parsed_request"] = request
        if summary["error"] is not None:
            self.check_error(summary, request)
        else:
            (self.check_balances if is_close else self.check_statement)(summary, request)
