//! Compares the operations of one group with its final log.

use std::{cell::OnceCell, fmt::Arguments};

use foldhash::{HashMap, HashMapExt};

use super::{
    CheckResult, HistoryIndex, MAX_LISTED_VIOLATIONS_PER_GROUP, OperationRef, ViolationKind,
    fault_rules::{FaultRules, accepts_unavailability, is_rollback_undetectable},
    payments::Ledger,
    real_time::{Effect, find_order_violations},
    snapshots::find_group_error,
    transfers::check_transfers,
};
use crate::{
    history::{GroupLog, History, KeyState, OperationKind, Outcome, RecordRange},
    records::{RecordId, compute_digest, is_account_key},
};

struct GroupChecker<'a> {
    index: &'a HistoryIndex<'a>,
    group: u32,
    log: &'a GroupLog,
    rules: FaultRules<'a>,
    ledger: Ledger<'a>,
    /// The ascending offsets of each key's records. Built only if an operation needs it.
    key_offsets: OnceCell<HashMap<u32, Vec<u64>>>,
    effects: Vec<Effect<'a>>,
    verdict: CheckResult,
}

/// Checks the operations and the final state of `group`.
pub(super) fn check_group<'a>(index: &'a HistoryIndex<'a>, group: u32) -> CheckResult {
    let log = &index.history.groups[group as usize];
    let operations: Vec<_> = index.get_group_operations(group).collect();
    let rules = FaultRules::select_faults(index.history, log, &operations);
    let is_complete = is_history_complete(index.history, log);
    let mut checker = GroupChecker {
        index,
        group,
        log,
        ledger: Ledger::new(index, log, &operations, is_complete),
        rules,
        key_offsets: OnceCell::new(),
        effects: Vec::with_capacity(operations.len()),
        verdict: CheckResult::default(),
    };
    checker.check_final_state();
    checker.check_log_records();
    for (kind, message) in checker.ledger.check_payments(&operations) {
        checker.report_violation(kind, format_args!("{message}"));
    }
    if index.history.workload.load.has_transfers() && index.are_logs_complete {
        let snapshot_errors = index.history.snapshots.iter().flatten().filter_map(|snapshot| {
            Some((ViolationKind::WrongSnapshot, find_group_error(index, snapshot, group, &operations)?))
        });
        for (kind, message) in check_transfers(index, group, &operations).into_iter().chain(snapshot_errors) {
            checker.report_violation(kind, format_args!("{message}"));
        }
    }
    for reference in operations {
        let operation = reference.operation;
        if operation.get_repeated_id().is_some() && !operation.outcome.is_miss() {
            checker.verdict.verified_repeats += u64::from(is_complete);
        }
        match operation.outcome {
            Outcome::Unknown | Outcome::NotApplied => {}
            Outcome::Conflict if operation.kind.has_idempotency_key() => {}
            Outcome::Conflict => checker.check_conflict(reference),
            _ if reference.operation.kind.is_write() => checker.check_acknowledged_write(reference),
            _ => checker.check_read(reference),
        }
    }
    for (earlier, later) in find_order_violations(&checker.effects) {
        checker.report_violation(
            ViolationKind::RealTimeOrder,
            format_args!(
                "{} took effect at offset {}, but {} had already ended and implies offset {}",
                later.reference, later.offset_before, earlier.reference, earlier.offset_after
            ),
        );
    }
    checker.verdict
}

/// An unreadable copy is a violation of its own, and says nothing about the records in it.
fn is_log_incomplete(log: &GroupLog) -> bool {
    log.unpaired.is_some() || log.copies.iter().any(|copy| copy.error.is_some())
}

/// Returns whether `log` has every record that a refusal can have been based on.
pub(super) fn is_history_complete(history: &History, log: &GroupLog) -> bool {
    log.first_offset == log.initial_offset && !is_log_incomplete(log) && !is_rollback_undetectable(history, log)
}

impl<'a> GroupChecker<'a> {
    fn report_violation(&mut self, kind: ViolationKind, message: Arguments<'_>) {
        let listed_count = self.verdict.violations.iter().filter(|violation| violation.kind == kind).count();
        if listed_count < MAX_LISTED_VIOLATIONS_PER_GROUP {
            self.verdict.add_violation(kind, Some(self.group), message.to_string());
        } else {
            self.verdict.violation_count += 1;
        }
    }

    fn check_final_state(&mut self) {
        let log = self.log;
        if log.first_offset != log.initial_offset && !self.index.history.settings.has_retention {
            let (initial_offset, first_offset) = (log.initial_offset, log.first_offset);
            let message = format_args!("offsets {initial_offset} to {first_offset} were trimmed without retention");
            self.report_violation(ViolationKind::LostWrite, message);
        }
        match (&log.unpaired, log.copies.as_slice()) {
            _ if accepts_unavailability(&self.index.history.faults, log) => {
                self.verdict.accepted_unavailable_groups += 1;
            }
            (Some(unpaired), _) => self.report_violation(ViolationKind::NotRestored, format_args!("{unpaired:?}")),
            (None, [first, second])
                if (first.end_offset, first.digest) == (second.end_offset, second.digest)
                    && first.error.is_none()
                    && second.error.is_none() => {}
            (None, copies) => self.report_violation(ViolationKind::CopiesDiffer, format_args!("{copies:?}")),
        }
    }

    /// Checks that each record of the log is one that a client sent, and that its append could be applied there.
    fn check_log_records(&mut self) {
        let log = self.log;
        let mut unacknowledged_offsets = HashMap::<RecordId, u64>::new();
        for (offset, record) in (log.first_offset..).zip(&log.records) {
            // The record of a balance has no ID, so the receipt after it stands for the payment.
            if is_account_key(record.key) || !self.index.is_own_record(record.id) {
                continue;
            }
            let record_index = record.id.get_record_index();
            let Some(writer) = self.index.find_writer(record.id).filter(|writer| {
                let is_same_key = writer.operation.get_written_keys().get(record_index) == Some(&record.key);
                record.is_intact && is_same_key && writer.operation.group == self.group
            }) else {
                let message = format_args!("no client sent the record at offset {offset}: {record:?}");
                self.report_violation(ViolationKind::DamagedRecord, message);
                continue;
            };
            let first_offset = offset.saturating_sub(record_index as u64);
            let other_offset = match writer.operation.outcome {
                Outcome::NotApplied if self.ledger.may_be_applied_by_repeat(record.id) => {
                    unacknowledged_offsets.insert(record.id, offset)
                }
                Outcome::NotApplied | Outcome::Conflict => {
                    let message = format_args!("{writer} is in the log at offset {offset}");
                    self.report_violation(ViolationKind::RefusedWriteApplied, message);
                    continue;
                }
                _ if self.holds_append(writer, writer.operation.offset) && writer.operation.outcome.is_success() => {
                    Some(writer.operation.offset + record_index as u64).filter(|expected| *expected != offset)
                }
                _ => unacknowledged_offsets.insert(record.id, offset),
            };
            if let Some(other_offset) = other_offset {
                let message = format_args!("{writer} is in the log at offsets {other_offset} and {offset}");
                self.report_violation(ViolationKind::DuplicatedWrite, message);
            } else if first_offset >= log.first_offset && !self.holds_append(writer, first_offset) {
                let message = format_args!("only part of {writer} is in the log at offset {offset}");
                self.report_violation(ViolationKind::DamagedRecord, message);
            } else if record_index == 0 || writer.operation.kind.is_payment() {
                self.check_applied_write(writer, first_offset);
            }
        }
    }

    /// Returns true if every record of the append is in the log, from `first_offset`.
    fn holds_append(&self, writer: OperationRef<'_>, first_offset: u64) -> bool {
        let keys = writer.operation.get_written_keys();
        self.log.get_records(first_offset..first_offset.saturating_add(keys.len() as u64)).is_some_and(|records| {
            records.iter().zip(keys).enumerate().all(|(index, (record, key))| {
                if is_account_key(key) { record.key == key } else { record.id == writer.get_record_id(index) }
            })
        })
    }

    fn check_applied_write(&mut self, writer: OperationRef<'a>, offset: u64) {
        let operation = writer.operation;
        let is_acknowledged_here = operation.outcome.is_success() && operation.offset == offset;
        self.effects.push(Effect {
            reference: writer,
            offset_before: offset,
            offset_after: offset + operation.get_written_keys().len() as u64,
            has_ended: is_acknowledged_here,
        });
        // A condition is only a version, and a version can name another record after an accepted loss.
        let get_version = |state: &KeyState| state.latest.map(|(version, _)| version);
        for state in operation.get_key_states() {
            if !self.is_current_version(state.key, get_version(state), offset) {
                let message = format_args!("{writer} was applied at offset {offset}, where {state:?} did not hold");
                self.report_violation(ViolationKind::WrongCondition, message);
            }
        }
    }

    fn check_acknowledged_write(&mut self, writer: OperationRef<'a>) {
        let operation = writer.operation;
        let record_count = operation.get_written_keys().len() as u64;
        if operation.outcome == Outcome::SucceededSingleCopy && self.index.history.workload.load.min_copies > 1 {
            self.report_violation(ViolationKind::TooFewCopies, format_args!("{writer} needed two copies"));
        }
        // Another attempt can have made the payment durable before this one started.
        let is_logged_result = operation.kind.has_idempotency_key() && operation.is_deduplicated;
        if !is_logged_result && let Some((kind, reason)) = self.rules.find_impossible_acknowledgement(writer) {
            self.report_violation(kind, format_args!("{writer}: {reason}"));
        }
        let is_in_log = self.holds_append(writer, operation.offset);
        if is_in_log && operation.get_repeated_id().is_some() {
            let offset_after = operation.offset + record_count;
            self.effects.push(Effect { reference: writer, offset_before: u64::MAX, offset_after, has_ended: true });
        } else if is_in_log {
            self.verdict.verified_records += record_count;
        } else if self.rules.accepts_loss(writer) {
            self.verdict.accepted_lost_records += record_count;
        } else if (self.log.initial_offset..self.log.first_offset).contains(&operation.offset)
            || self.is_beyond_readable_log(operation.offset.saturating_add(record_count))
        {
            self.verdict.unverified_records += record_count;
        } else {
            let found = self.log.get_records(operation.offset..operation.offset.saturating_add(1));
            let end_offset = self.log.get_end_offset();
            let message = format_args!("{writer} is missing: the log ends at {end_offset}, and has {found:?} there");
            self.report_violation(ViolationKind::LostWrite, message);
        }
    }

    /// An unpaired group's replicas may not know that their last records are committed, and do not return them.
    fn is_beyond_readable_log(&self, end_offset: u64) -> bool {
        is_log_incomplete(self.log) && end_offset > self.log.get_end_offset()
    }

    /// A version never becomes current again, so a refusal is right from the first change of any key onward.
    fn check_conflict(&mut self, reference: OperationRef<'a>) {
        let find_first_change = |state: &KeyState| {
            let offsets = self.get_key_offsets(state.key);
            let version = state.latest.map(|(version, _)| version);
            offsets.get(offsets.partition_point(|offset| Some(*offset) <= version)).copied()
        };
        let first_change = reference.operation.get_key_states().iter().filter_map(find_first_change).min();
        match first_change {
            _ if !is_history_complete(self.index.history, self.log) => {}
            Some(offset) => self.effects.push(Effect {
                reference,
                offset_before: u64::MAX,
                offset_after: offset + 1,
                has_ended: true,
            }),
            None => {
                let message = format_args!("{reference} was refused, but none of its keys changed");
                self.report_violation(ViolationKind::WrongCondition, message);
            }
        }
    }

    fn check_read(&mut self, reference: OperationRef<'a>) {
        let operation = reference.operation;
        let end_offset = operation.offset;
        let error = if end_offset > self.log.get_end_offset() || end_offset < self.log.initial_offset {
            Some(format!("the log went from offset {} to {}", self.log.initial_offset, self.log.get_end_offset()))
        } else if let Some(range) = operation.get_range() {
            self.find_range_error(range, end_offset)
        } else {
            operation.get_key_states().iter().find_map(|state| self.find_key_error(state, end_offset))
        };
        let may_be_lost = self.rules.accepts_loss(reference);
        match error {
            Some(_) if may_be_lost || self.is_beyond_readable_log(end_offset) => {}
            Some(error) => self.report_violation(ViolationKind::WrongRead, format_args!("{reference}: {error}")),
            None => {
                self.verdict.verified_reads += 1;
                // A delivery shows that its records are committed, but may be arbitrarily late.
                let offset_before = if operation.kind == OperationKind::Delivery { u64::MAX } else { end_offset };
                self.effects.push(Effect {
                    reference,
                    offset_before,
                    offset_after: end_offset,
                    has_ended: !may_be_lost,
                });
            }
        }
    }

    fn find_range_error(&self, range: &RecordRange, end_offset: u64) -> Option<String> {
        let offsets = &range.offsets;
        if !range.is_contiguous || offsets.end > end_offset || (offsets.is_empty() && offsets.start < end_offset) {
            return Some(format!("it did not return the consecutive records from its start: {range:?}"));
        }
        let records = self.log.get_records(offsets.clone())?;
        (compute_digest(records.iter().copied()) != range.digest)
            .then(|| format!("the log has other records at the offsets {offsets:?}"))
    }

    fn find_key_error(&self, state: &KeyState, end_offset: u64) -> Option<String> {
        if let Some(error) = self.ledger.find_initial_balance_error(state) {
            return Some(error);
        }
        let has_logged_contents = state.latest.is_none_or(|(version, record)| {
            let logged_records = self.log.get_records(version..version.saturating_add(1));
            record.key == state.key && logged_records.is_none_or(|logged| logged[0] == record)
        });
        let version = state.latest.map(|(version, _)| version);
        (!has_logged_contents || !self.is_current_version(state.key, version, end_offset)).then(|| {
            format!("it returned {state:?}, but the version was {:?}", self.find_version(state.key, end_offset))
        })
    }

    /// Returns true if `key` can have had `version` when the group's next offset was `end_offset`.
    fn is_current_version(&self, key: u32, version: Option<u64>, end_offset: u64) -> bool {
        match self.find_version(key, end_offset) {
            Some(logged_version) => version == Some(logged_version),
            None => version.is_none_or(|version| version < self.log.first_offset),
        }
    }

    fn find_version(&self, key: u32, end_offset: u64) -> Option<u64> {
        let offsets = self.get_key_offsets(key);
        offsets[..offsets.partition_point(|offset| *offset < end_offset)].last().copied()
    }

    fn get_key_offsets(&self, key: u32) -> &[u64] {
        let key_offsets = self.key_offsets.get_or_init(|| {
            let mut key_offsets = HashMap::<u32, Vec<u64>>::new();
            for (offset, record) in (self.log.first_offset..).zip(&self.log.records) {
                key_offsets.entry(record.key).or_default().push(offset);
            }
            key_offsets
        });
        key_offsets.get(&key).map_or(&[], Vec::as_slice)
    }
}
