//! A second linearizability check by porcupine-rs, against a sequential model of one group.
//!
//! The model rebuilds the log from the operations, and shares no logic with the other checks. The final log
//! is one more read, and says where the writes with an unknown outcome took effect.

use std::{
    hash::{Hash, Hasher},
    iter::successors,
    sync::Arc,
    time::Duration,
};

use foldhash::{HashMap, HashMapExt};
use porcupine_rs::{Model, check_operations_timeout};
use rayon::prelude::*;

use super::{CheckResult, HistoryIndex, OperationRef, ViolationKind, fault_rules::is_rollback_undetectable};
use crate::{
    history::{History, KeyState, OperationKind, Outcome, RecordRange},
    records::{RecordSummary, compute_digest, mix_bits},
};

/// The search keeps a bit set of all operations for each step, so its memory is quadratic in this count.
const MAX_GROUP_OPERATIONS: usize = 50_000;

#[derive(Clone)]
struct LogModel;

#[derive(Clone, Debug)]
enum Call {
    Append {
        offset: u64,
        records: Vec<RecordSummary>,
        conditions: Vec<KeyState>,
        /// The number of reads that reported `offset` as the end. No order that puts one of them after the append
        /// can succeed, so the model refuses such an order at once and saves an exponential search.
        read_count: usize,
    },
    Conflict(Vec<KeyState>),
    Get(u64, Vec<KeyState>),
    Read(u64, RecordRange),
}

/// A record and the records before it. States share their common prefix.
struct ListNode {
    record: RecordSummary,
    previous: Option<Arc<ListNode>>,
}

#[derive(Clone, Default)]
struct LogState {
    last: Option<Arc<ListNode>>,
    end_offset: u64,
    digest: u64,
    read_count: usize,
}

/// Checks each group that holds only records of this history and lost nothing by an accepted cause. A timeout is a violation.
pub fn check_with_porcupine(history: &History, timeout: Duration) -> CheckResult {
    let index = HistoryIndex::build_index(history);
    let check_group = |group: u32| {
        let mut verdict = CheckResult::default();
        let log = &history.groups[group as usize];
        let has_foreign_records = log.records.iter().any(|record| !index.is_own_record(record.id));
        if log.first_offset > 0
            || has_foreign_records
            || log.unpaired.is_some()
            || is_rollback_undetectable(history, log)
        {
            return verdict;
        }
        let calls = build_calls(&index, group);
        let message = if calls.len() > MAX_GROUP_OPERATIONS {
            format!("{} operations exceed the limit of {MAX_GROUP_OPERATIONS} for porcupine-rs", calls.len())
        } else {
            match check_operations_timeout(&calls, timeout) {
                porcupine_rs::CheckResult::Ok => return CheckResult { porcupine_groups: 1, ..verdict },
                porcupine_rs::CheckResult::Illegal => {
                    format!("porcupine-rs found no order of the {} operations", calls.len())
                }
                porcupine_rs::CheckResult::Unknown => {
                    format!("porcupine-rs found no order within the timeout of {timeout:?}")
                }
            }
        };
        verdict.add_violation(ViolationKind::NotLinearizable, Some(group), message);
        verdict
    };
    (0..history.groups.len() as u32)
        .into_par_iter()
        .map(check_group)
        .reduce(CheckResult::default, CheckResult::merge_with)
}

fn build_calls(index: &HistoryIndex<'_>, group: u32) -> Vec<porcupine_rs::Operation<LogModel>> {
    let log = &index.history.groups[group as usize];
    let logged_offsets: HashMap<_, _> = log.records.iter().map(|record| record.id).zip(0u64..).collect();
    let mut calls = Vec::new();
    let mut add_call = |op, call_time, return_time| {
        calls.push(porcupine_rs::Operation { client_id: None, call_time, return_time, op, metadata: None });
    };
    for reference in index.get_group_operations(group) {
        let operation = reference.operation;
        let interval_us = reference.get_widened_interval();
        let (start_time, end_time) = (interval_us.start as i64, interval_us.end as i64);
        let key_states = operation.get_key_states().to_vec();
        match (operation.outcome, operation.get_range()) {
            (Outcome::Unknown, _) => {
                if let Some(offset) = logged_offsets.get(&reference.get_record_id(0)) {
                    add_call(build_append(reference, *offset), start_time, i64::MAX - 2);
                }
            }
            (Outcome::NotApplied, _) => {}
            (Outcome::Conflict, _) => add_call(Call::Conflict(key_states), start_time, end_time),
            _ if operation.kind == OperationKind::Delivery => {}
            _ if operation.kind.is_write() => add_call(build_append(reference, operation.offset), start_time, end_time),
            (_, Some(range)) => add_call(Call::Read(operation.offset, range.clone()), start_time, end_time),
            (_, None) => add_call(Call::Get(operation.offset, key_states), start_time, end_time),
        }
    }
    let end_offset = log.get_end_offset();
    let digest = compute_digest(log.records.iter().copied());
    let final_range = RecordRange { offsets: 0..end_offset, is_contiguous: true, digest };
    add_call(Call::Read(end_offset, final_range), i64::MAX - 1, i64::MAX);

    let mut read_counts = HashMap::<u64, usize>::new();
    for call in &calls {
        if let Call::Get(end_offset, _) | Call::Read(end_offset, _) = call.op {
            *read_counts.entry(end_offset).or_default() += 1;
        }
    }
    for call in &mut calls {
        if let Call::Append { offset, read_count, .. } = &mut call.op {
            *read_count = read_counts.get(offset).copied().unwrap_or(0);
        }
    }
    calls
}

fn build_append(writer: OperationRef<'_>, offset: u64) -> Call {
    let keys = writer.operation.get_written_keys().into_iter().enumerate();
    let records = keys.map(|(index, key)| RecordSummary { id: writer.get_record_id(index), key, is_intact: true });
    Call::Append {
        offset,
        records: records.collect(),
        conditions: writer.operation.get_key_states().to_vec(),
        read_count: 0,
    }
}

impl Model for LogModel {
    type State = LogState;
    type Op = Call;
    type Metadata = ();

    fn init() -> LogState {
        LogState::default()
    }

    fn step(state: &LogState, call: &Call) -> (bool, LogState) {
        let after_read = LogState { read_count: state.read_count + 1, ..state.clone() };
        match call {
            Call::Append { offset, records, conditions, read_count } => {
                if (*offset, *read_count) == (state.end_offset, state.read_count) && state.matches_keys(conditions) {
                    (true, records.iter().fold(state.clone(), LogState::append_record))
                } else {
                    (false, state.clone())
                }
            }
            Call::Conflict(conditions) => (!state.matches_keys(conditions), state.clone()),
            Call::Get(end_offset, states) => {
                (*end_offset == state.end_offset && state.matches_keys(states), after_read)
            }
            Call::Read(end_offset, range) => {
                (*end_offset == state.end_offset && state.matches_range(range), after_read)
            }
        }
    }
}

impl LogState {
    fn append_record(self, record: &RecordSummary) -> Self {
        Self {
            last: Some(Arc::new(ListNode { record: *record, previous: self.last })),
            end_offset: self.end_offset + 1,
            digest: mix_bits(self.digest ^ compute_digest([*record])),
            read_count: 0,
        }
    }

    /// Returns the records with their offsets, from the last to the first.
    fn iterate_backward(&self) -> impl Iterator<Item = (u64, RecordSummary)> {
        let nodes = successors(self.last.as_deref(), |node| node.previous.as_deref());
        (0..self.end_offset).rev().zip(nodes.map(|node| node.record))
    }

    fn matches_keys(&self, states: &[KeyState]) -> bool {
        states.iter().all(|state| self.iterate_backward().find(|(_, record)| record.key == state.key) == state.latest)
    }

    fn matches_range(&self, range: &RecordRange) -> bool {
        let records: Vec<_> = (self.iterate_backward())
            .skip_while(|(offset, _)| *offset >= range.offsets.end)
            .take_while(|(offset, _)| *offset >= range.offsets.start)
            .collect();
        range.is_contiguous && compute_digest(records.into_iter().rev().map(|(_, record)| record)) == range.digest
    }

    fn get_identity(&self) -> (u64, u64, usize) {
        (self.end_offset, self.digest, self.read_count)
    }
}

impl PartialEq for LogState {
    fn eq(&self, other: &Self) -> bool {
        self.get_identity() == other.get_identity()
    }
}

impl Eq for LogState {}

impl Hash for LogState {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.get_identity().hash(hasher);
    }
}

impl std::fmt::Debug for LogState {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.get_identity().fmt(formatter)
    }
}

impl Drop for ListNode {
    /// Frees the prefix in a loop, because the recursive default would overflow the stack.
    fn drop(&mut self) {
        let mut previous = self.previous.take();
        while let Some(mut node) = previous.and_then(Arc::into_inner) {
            previous = node.previous.take();
        }
    }
}
