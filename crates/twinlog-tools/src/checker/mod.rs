//! Checks a history against the promises.
//!
//! The final log of a group gives the order of its operations, so each check takes linear time, and groups
//! are checked in parallel.

mod clock_offsets;
mod deliveries;
mod fault_rules;
mod group;
#[cfg(test)]
mod hold_tests;
#[cfg(test)]
mod payment_tests;
mod payments;
mod real_time;
mod snapshots;
#[cfg(test)]
mod tests;
mod transfers;

use std::fmt;

use foldhash::HashMap;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use twinlog_proto::v1::ErrorCode;

use self::clock_offsets::ClockOffsets;
pub use self::deliveries::check_deliveries;
pub use self::fault_rules::accepts_unavailability;
use crate::{
    history::{CreditMatches, History, Operation, Outcome, Stream, StreamRole},
    records::RecordId,
    transfer::TransferCall,
};

const MAX_LISTED_VIOLATIONS: usize = 100;
const MAX_LISTED_VIOLATIONS_PER_GROUP: usize = 5;

/// The rule that a violation breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// An acknowledged record is not at its offset.
    LostWrite,
    /// A record is in the log more than once.
    DuplicatedWrite,
    /// A write that was refused is in the log.
    RefusedWriteApplied,
    /// A record has wrong bytes, no client sent it to this group, or only part of an append is present.
    DamagedRecord,
    /// An operation took effect before another one that had ended before it started.
    RealTimeOrder,
    /// A read returned other records than the log has.
    WrongRead,
    /// An append was applied although its condition failed, or refused although it held.
    WrongCondition,
    /// A balance is not the previous one plus the payment's amount, is negative, or differs from the reply.
    WrongBalance,
    /// The attempts of one payment have different results.
    WrongRepeat,
    /// A credit to another group was lost, repeated, changed or never debited.
    WrongCredit,
    /// A hold was resolved twice, never, or on the wrong side of its deadline.
    WrongHold,
    /// A snapshot does not sum to 0, differs from the logs at its logical time, or lacks an earlier write.
    WrongSnapshot,
    /// A subscription skipped or repeated records, or did not reach the end of the log.
    BrokenSubscription,
    /// A write was acknowledged with fewer copies than `min_copies`.
    TooFewCopies,
    /// A write was acknowledged before it could be durable on as many replicas as the reply states.
    NotDurable,
    /// A replica that reached neither its peer nor the witness acknowledged a write.
    IsolatedAcknowledgement,
    /// The two replicas hold different records, or one cannot be read.
    CopiesDiffer,
    /// The group was not paired again after the faults.
    NotRestored,
    /// A process exited although no fault ended it.
    ProcessExited,
    /// The history itself is inconsistent, or no operation succeeded.
    InvalidHistory,
}

/// One broken promise, with its evidence.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Violation {
    pub kind: ViolationKind,
    pub group: Option<u32>,
    pub message: String,
}

/// The result of a check.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CheckResult {
    /// The first violations. Empty if every check passed.
    pub violations: Vec<Violation>,
    /// The number of violations, listed or not.
    pub violation_count: u64,
    /// Acknowledged records that were found again, exactly once, at their offsets.
    pub verified_records: u64,
    /// Gets, reads and deliveries that match the log.
    pub verified_reads: u64,
    /// Repeats of a payment whose answer was compared with that of its other attempts.
    pub verified_repeats: u64,
    /// Snapshots that were compared with the logs.
    pub verified_snapshots: u64,
    /// Acknowledged records that retention dropped unread, or that are in an accepted unavailable group.
    pub unverified_records: u64,
    /// Single-copy writes that were lost with a disk that the schedule rolled back.
    pub accepted_lost_records: u64,
    /// Groups that stay unavailable because the schedule destroyed the storage that they need.
    pub accepted_unavailable_groups: u64,
}

/// An operation with its position in the history.
#[derive(Clone, Copy)]
struct OperationRef<'a> {
    stream: &'a Stream,
    index: usize,
    operation: &'a Operation,
}

/// Finds the operations of a history by group and by record ID.
struct HistoryIndex<'a> {
    history: &'a History,
    streams_by_id: HashMap<u32, &'a Stream>,
    /// For each stream, the indexes of its operations in the order of their groups.
    sorted_indexes: Vec<Vec<u32>>,
    credits: CreditMatches<'a>,
    /// False if a log may lack records. A credit cannot be checked without the logs of both its groups.
    are_logs_complete: bool,
    clock_offsets: ClockOffsets,
}

/// Checks every operation of `history`.
pub fn check_history(history: &History) -> CheckResult {
    let index = HistoryIndex::build_index(history);
    let mut verdict = (0..history.groups.len() as u32)
        .into_par_iter()
        .map(|group| group::check_group(&index, group))
        .reduce(CheckResult::default, CheckResult::merge_with);
    if index.streams_by_id.len() != history.streams.len() {
        verdict.add_violation(ViolationKind::InvalidHistory, None, "two streams have the same ID".into());
    }
    let get_operations = || history.streams.par_iter().flat_map(|stream| &stream.operations);
    if let Some(operation) = get_operations().find_any(|operation| operation.group as usize >= history.groups.len()) {
        verdict.add_violation(ViolationKind::InvalidHistory, Some(operation.group), "the group has no log".into());
    }
    if !get_operations().any(|operation| operation.outcome.is_success()) {
        verdict.add_violation(ViolationKind::InvalidHistory, None, "no operation succeeded".into());
    }
    for stream in history.streams.iter().filter(|stream| stream.role == StreamRole::Subscriber) {
        check_subscription(history, stream, &mut verdict);
    }
    for snapshot in history.snapshots.iter().flatten() {
        verdict.verified_snapshots += u64::from(index.are_logs_complete);
        if let Some(message) = snapshots::find_total_error(history, snapshot) {
            verdict.add_violation(ViolationKind::WrongSnapshot, None, message);
        }
    }
    if let Some(Err(error)) = history.snapshots.last()
        && history.groups.iter().all(|log| log.unpaired.is_none())
    {
        verdict.add_violation(
            ViolationKind::WrongSnapshot,
            None,
            format!("the snapshot after the load failed: {error}"),
        );
    }
    verdict
}

/// Checks that the deliveries cover the log without a gap or a repeat. `check_group` checks their contents.
fn check_subscription(history: &History, stream: &Stream, verdict: &mut CheckResult) {
    let Some(group) = stream.operations.first().map(|operation| operation.group) else { return };
    let Some(log) = history.groups.get(group as usize) else { return };
    let mut expected_offset = log.initial_offset;
    for range in stream.operations.iter().filter_map(Operation::get_range) {
        if range.offsets.start != expected_offset {
            let message = format!("a delivery starts at offset {}, not at {expected_offset}", range.offsets.start);
            verdict.add_violation(ViolationKind::BrokenSubscription, Some(group), message);
        }
        expected_offset = range.offsets.end;
    }
    let acknowledged_offset = (history.streams.iter().flat_map(|stream| &stream.operations))
        .filter(|operation| operation.group == group && operation.kind.is_write() && operation.outcome.is_success())
        .map(|operation| operation.offset)
        .max();
    // A subscription whose next record was trimmed must end with an error instead of skipping it.
    let was_overtaken = history.settings.has_retention
        && log.start_offset > expected_offset
        && stream.error_counts.keys().any(|name| name.starts_with(&format!("{:?} ", ErrorCode::OffsetOutOfRange)))
        && stream.operations.last().is_some_and(|operation| operation.outcome == Outcome::NotApplied);
    let may_be_stalled = was_overtaken || log.unpaired.is_some() || fault_rules::is_rollback_undetectable(history, log);
    if let Some(offset) = acknowledged_offset.filter(|offset| *offset >= expected_offset && !may_be_stalled) {
        let message = format!("the subscription ends at offset {expected_offset}, before the record at {offset}");
        verdict.add_violation(ViolationKind::BrokenSubscription, Some(group), message);
    }
}

impl CheckResult {
    /// Counts a violation, and lists it unless the list is full.
    pub fn add_violation(&mut self, kind: ViolationKind, group: Option<u32>, message: String) {
        self.violation_count += 1;
        if self.violations.len() < MAX_LISTED_VIOLATIONS {
            self.violations.push(Violation { kind, group, message });
        }
    }

    /// Returns the sum of two verdicts.
    pub fn merge_with(mut self, other: Self) -> Self {
        self.violations.extend(other.violations);
        self.violations.truncate(MAX_LISTED_VIOLATIONS);
        self.violation_count += other.violation_count;
        self.verified_records += other.verified_records;
        self.verified_reads += other.verified_reads;
        self.verified_repeats += other.verified_repeats;
        self.verified_snapshots += other.verified_snapshots;
        self.unverified_records += other.unverified_records;
        self.accepted_lost_records += other.accepted_lost_records;
        self.accepted_unavailable_groups += other.accepted_unavailable_groups;
        self
    }
}

impl fmt::Display for CheckResult {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { verified_records, verified_reads, violation_count, .. } = self;
        write!(
            formatter,
            "verified {verified_records} records and {verified_reads} reads: {violation_count} violations"
        )?;
        let optional_counts = [
            (self.verified_repeats, "repeats of a payment were verified"),
            (self.verified_snapshots, "snapshots, and every credit and hold, were compared with the logs"),
            (self.unverified_records, "records could not be read again"),
            (self.accepted_lost_records, "single-copy records were lost with a rolled-back disk"),
            (self.accepted_unavailable_groups, "groups are unavailable because their storage was destroyed"),
        ];
        for (count, description) in optional_counts.into_iter().filter(|(count, _)| *count > 0) {
            write!(formatter, "\n{count} {description}")?;
        }
        for Violation { kind, group, message } in &self.violations {
            let location = group.map(|group| format!(" in group {group}")).unwrap_or_default();
            write!(formatter, "\n{kind:?}{location}: {message}")?;
        }
        Ok(())
    }
}

impl<'a> HistoryIndex<'a> {
    fn build_index(history: &'a History) -> Self {
        let sort_by_group = |stream: &Stream| {
            let mut pairs: Vec<_> = stream.operations.iter().map(|operation| operation.group).zip(0u32..).collect();
            pairs.par_sort_unstable();
            pairs.iter().map(|(_, index)| *index).collect()
        };
        let index = Self {
            history,
            clock_offsets: ClockOffsets::default(),
            streams_by_id: history.streams.iter().map(|stream| (stream.id, stream)).collect(),
            credits: CreditMatches::new(&history.groups),
            are_logs_complete: history.groups.iter().all(|log| group::is_history_complete(history, log)),
            sorted_indexes: history.streams.par_iter().map(sort_by_group).collect(),
        };
        Self { clock_offsets: ClockOffsets::measure_offsets(&index), ..index }
    }

    fn get_group_operations(&self, group: u32) -> impl Iterator<Item = OperationRef<'a>> {
        self.history.streams.iter().zip(&self.sorted_indexes).flat_map(move |(stream, indexes)| {
            let start = indexes.partition_point(|index| stream.operations[*index as usize].group < group);
            indexes[start..]
                .iter()
                .map(move |index| *index as usize)
                .map(move |index| OperationRef { stream, index, operation: &stream.operations[index] })
                .take_while(move |reference| reference.operation.group == group)
        })
    }

    /// Returns true if a stream of this history, and not another client of the cluster, wrote `id`.
    fn is_own_record(&self, id: RecordId) -> bool {
        self.streams_by_id.contains_key(&id.get_stream_id())
    }

    fn find_transfer_call(&self, id: RecordId) -> Option<TransferCall> {
        self.find_writer(id)?.operation.get_transfer_call(id)
    }

    fn find_writer(&self, id: RecordId) -> Option<OperationRef<'a>> {
        let stream = *self.streams_by_id.get(&id.get_stream_id())?;
        let index = id.get_operation_index();
        Some(OperationRef { stream, index, operation: stream.operations.get(index)? })
    }
}

impl OperationRef<'_> {
    fn get_record_id(&self, record_index: usize) -> RecordId {
        match self.operation.get_repeated_id() {
            Some(id) => RecordId::new(id.get_stream_id(), id.get_operation_index(), record_index),
            None => RecordId::new(self.stream.id, self.index, record_index),
        }
    }

    /// Returns the earliest start and the latest end on the clock of machine 0.
    fn get_widened_interval(&self) -> std::ops::Range<u64> {
        let error_us = self.stream.clock_error_us;
        self.operation.start_us.saturating_sub(error_us)..self.operation.get_end_us().saturating_add(error_us)
    }
}

impl fmt::Display for OperationRef<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Operation { kind, outcome, start_us, offset, node_id, term, .. } = self.operation;
        let Stream { id, role, .. } = self.stream;
        let (start_s, end_s) = (*start_us as f64 / 1e6, self.operation.get_end_us() as f64 / 1e6);
        write!(formatter, "{kind:?} {id}/{} ({role:?}, {start_s:.6} s to {end_s:.6} s, {outcome:?}", self.index)?;
        if outcome.is_success() {
            write!(formatter, " at offset {offset} by node {node_id} in term {term}")?;
        }
        formatter.write_str(")")
    }
}
