//! Sorts the operations of the load into kinds, phases and seconds.

use std::{collections::BTreeMap, ops::Range};

use rayon::prelude::*;

use super::latency::LatencyRecorder;
use crate::history::{FaultRecord, History, Operation, OperationKind, Outcome, Stream, StreamRole};
use crate::workload::FaultKind;

/// The kinds of the mix, in the order of [`Totals::kinds`].
pub(super) const KIND_NAMES: [&str; 7] = ["append", "transfer", "get", "read", "payment", "remote_transfer", "hold"];
/// The phases, in the order of [`Totals::phases`]. Where faults overlap, the last one applies.
pub(super) const PHASE_NAMES: [&str; 4] = ["healthy", "catching_up", "solo", "failover"];

/// The classes of groups, in the order of [`Totals::group_classes`].
pub(super) const GROUP_CLASS_NAMES: [&str; 2] = ["busiest", "others"];

/// One operation of the mix: a call, or both calls of a transfer.
struct Sample {
    kind_index: usize,
    is_write: bool,
    outcome: Outcome,
    scheduled_us: u64,
    end_us: u64,
    /// At least the timeout for a miss.
    latency_us: u64,
}

/// The figures of one second.
#[derive(Clone, Default)]
pub(super) struct SecondTotals {
    /// By the time of the answer.
    pub succeeded: u64,
    pub acknowledged_writes: u64,
    pub single_copy_acks: u64,
    /// By the scheduled time.
    pub missed: u64,
    pub append_latency: LatencyRecorder,
}

#[derive(Clone, Default)]
pub(super) struct Totals {
    pub kinds: [LatencyRecorder; KIND_NAMES.len()],
    /// The latency of appends.
    pub phases: [LatencyRecorder; 4],
    /// The latency of appends to the busiest group, and to all others.
    pub group_classes: [LatencyRecorder; 2],
    pub seconds: Vec<SecondTotals>,
    /// The latency of appends, by the index of their load machine.
    pub machines: BTreeMap<u32, LatencyRecorder>,
    /// The time from the scheduled time to the send.
    pub send_delay: LatencyRecorder,
    /// Includes the warm-up.
    pub single_copy_acks: u64,
    pub error_counts: BTreeMap<String, u64>,
}

fn get_load_streams(history: &History) -> impl ParallelIterator<Item = &Stream> {
    history.streams.par_iter().filter(|stream| stream.role == StreamRole::Load)
}

fn counts_as_append(operation: &Operation) -> bool {
    operation.kind == OperationKind::Append || operation.kind.has_idempotency_key()
}

fn create_sample(history: &History, operation: &Operation) -> Option<Sample> {
    let kind_index = match operation.kind {
        OperationKind::Append => 0,
        OperationKind::TransferAppend => 1,
        OperationKind::TransferGet if operation.outcome.is_miss() => 1,
        OperationKind::Get => 2,
        OperationKind::Read => 3,
        OperationKind::Payment | OperationKind::PaymentRepeat => 4,
        OperationKind::RemoteTransfer | OperationKind::TransferRepeat => 5,
        OperationKind::Hold | OperationKind::Capture | OperationKind::Void => 6,
        OperationKind::TransferGet | OperationKind::Delivery => return None,
    };
    let (outcome, scheduled_us, end_us) = (operation.outcome, operation.get_scheduled_us(), operation.get_end_us());
    let min_latency_us = if outcome.is_miss() { u64::from(history.workload.load.timeout_ms) * 1000 } else { 0 };
    let is_write = operation.kind.is_write() || operation.kind == OperationKind::TransferGet;
    Some(Sample {
        kind_index,
        is_write,
        outcome,
        scheduled_us,
        end_us,
        latency_us: (end_us - scheduled_us).max(min_latency_us),
    })
}

/// The write that waited longest in a fault.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Stall {
    pub latency_us: u64,
    end_us: u64,
}

/// Returns the longest wait of a write that was in flight when the fault began, or was scheduled during it.
pub(super) fn find_longest_stall(history: &History, record: &FaultRecord) -> Stall {
    let span_us = &record.span_us;
    get_load_streams(history)
        .flat_map(|stream| &stream.operations)
        .filter_map(|operation| create_sample(history, operation))
        .filter(|sample| sample.is_write && sample.end_us >= span_us.start && sample.scheduled_us <= span_us.end)
        .map(|sample| Stall { latency_us: sample.latency_us, end_us: sample.end_us })
        .max()
        .unwrap_or_default()
}

/// The intervals of the phases other than `healthy`, each with its index in [`PHASE_NAMES`].
pub(super) struct Phases(Vec<(usize, Range<u64>)>);

impl Phases {
    /// `stalls` has the result of [`find_longest_stall`] for each fault.
    pub fn new(history: &History, stalls: &[Stall]) -> Self {
        let list_intervals = |(record, stall): (&FaultRecord, &Stall)| {
            let Range { start, end } = record.span_us;
            let failover_end = stall.end_us.max(start).min(end);
            [(1, end..record.restored_us.unwrap_or(u64::MAX)), (2, failover_end..end), (3, start..failover_end)]
        };
        // A limit on the bandwidth is a property of the link during the other faults, whose phases it would hide.
        let faults =
            history.faults.iter().zip(stalls).filter(|(record, _)| record.fault.spec.kind != FaultKind::Bandwidth);
        Self(faults.flat_map(list_intervals).collect())
    }

    pub fn find_index(&self, time_us: u64) -> usize {
        self.0.iter().filter(|(_, interval)| interval.contains(&time_us)).map(|(index, _)| *index).max().unwrap_or(0)
    }
}

/// Returns the group with the most appends.
fn find_busiest_group(history: &History) -> Option<u32> {
    let mut counts = Vec::<u64>::new();
    let load_streams = history.streams.iter().filter(|stream| stream.role == StreamRole::Load);
    for operation in load_streams.flat_map(|stream| &stream.operations) {
        counts.resize(counts.len().max(operation.group as usize + 1), 0);
        counts[operation.group as usize] += u64::from(counts_as_append(operation));
    }
    counts.into_iter().zip(0..).max().map(|(_, group)| group)
}

impl Totals {
    pub fn sum_streams(history: &History, phases: &Phases) -> Self {
        let busiest_group = find_busiest_group(history);
        get_load_streams(history)
            .map(|stream| Self::sum_stream(history, stream, phases, busiest_group))
            .reduce(Self::default, Self::merge_with)
    }

    fn sum_stream(history: &History, stream: &Stream, phases: &Phases, busiest_group: Option<u32>) -> Self {
        let workload = &history.workload;
        let measured_us = workload.get_time_us(0.0)..workload.get_time_us(workload.duration_s);
        let find_second =
            |time_us| measured_us.contains(&time_us).then(|| ((time_us - measured_us.start) / 1_000_000) as usize);
        let seconds = vec![SecondTotals::default(); workload.duration_s.ceil() as usize];
        let mut totals = Self { seconds, error_counts: stream.error_counts.clone(), ..Self::default() };
        let machine_latency = totals.machines.entry(stream.machine).or_default();
        for operation in &stream.operations {
            let Some(sample) = create_sample(history, operation) else { continue };
            let is_single_copy = sample.outcome == Outcome::SucceededSingleCopy;
            totals.single_copy_acks += u64::from(is_single_copy);
            if let Some(second) = find_second(sample.end_us) {
                totals.seconds[second].succeeded += u64::from(sample.outcome.is_success());
                totals.seconds[second].acknowledged_writes +=
                    u64::from(sample.outcome.is_success() && operation.kind.is_write());
                totals.seconds[second].single_copy_acks += u64::from(is_single_copy);
            }
            let Some(second) = find_second(sample.scheduled_us) else { continue };
            totals.seconds[second].missed += u64::from(sample.outcome.is_miss());
            totals.kinds[sample.kind_index].record_latency(sample.outcome, sample.latency_us);
            totals.kinds[sample.kind_index].record_leader_time(operation.leader_time_us);
            if operation.kind != OperationKind::TransferAppend {
                let delay_us = u64::from(operation.delay_us) + u64::from(operation.permit_wait_us);
                totals.send_delay.record_latency(sample.outcome, delay_us);
            }
            if counts_as_append(operation) {
                totals.seconds[second].append_latency.record_latency(sample.outcome, sample.latency_us);
                let phase_index = phases.find_index(sample.scheduled_us);
                totals.phases[phase_index].record_latency(sample.outcome, sample.latency_us);
                totals.phases[phase_index].record_leader_time(operation.leader_time_us);
                machine_latency.record_latency(sample.outcome, sample.latency_us);
                let class_index = usize::from(Some(operation.group) != busiest_group);
                totals.group_classes[class_index].record_latency(sample.outcome, sample.latency_us);
                totals.group_classes[class_index].record_leader_time(operation.leader_time_us);
            }
        }
        totals
    }

    fn merge_with(mut self, other: Self) -> Self {
        let own_recorders =
            self.kinds.iter_mut().chain(&mut self.phases).chain(&mut self.group_classes).chain([&mut self.send_delay]);
        let other_recorders =
            other.kinds.iter().chain(&other.phases).chain(&other.group_classes).chain([&other.send_delay]);
        own_recorders.zip(other_recorders).for_each(|(recorder, other_recorder)| recorder.merge_from(other_recorder));
        self.seconds.resize_with(self.seconds.len().max(other.seconds.len()), SecondTotals::default);
        for (second, other_second) in self.seconds.iter_mut().zip(other.seconds) {
            second.succeeded += other_second.succeeded;
            second.single_copy_acks += other_second.single_copy_acks;
            second.missed += other_second.missed;
            second.acknowledged_writes += other_second.acknowledged_writes;
            second.append_latency.merge_from(&other_second.append_latency);
        }
        for (machine, latency) in other.machines {
            self.machines.entry(machine).or_default().merge_from(&latency);
        }
        self.single_copy_acks += other.single_copy_acks;
        for (code, count) in other.error_counts {
            *self.error_counts.entry(code).or_default() += count;
        }
        self
    }
}
