//! The report of a run, as JSON, text or HTML. docs/reference/benchmark.md defines each key.

mod backup;
mod comparison;
mod consumer;
mod html;
mod latency;
#[cfg(test)]
mod tests;
mod text;
mod totals;
mod transfers;

use std::{collections::BTreeMap, ops::Range};

use serde::Serialize;

pub use self::backup::BackupReport;
pub use self::comparison::ComparisonReport;
pub use self::consumer::ConsumerReport;
pub use self::latency::{LatencyRecorder, LatencySummary};
use self::totals::{GROUP_CLASS_NAMES, KIND_NAMES, PHASE_NAMES, Phases, SecondTotals, Totals, find_longest_stall};
pub use self::transfers::{TransferReport, TrialBalanceReport};
use crate::{
    checker::CheckResult,
    history::{FaultRecord, History, StreamRole},
    monitor::{CPU_COUNTER, Samples, WITNESS_COUNTERS, sum_growth},
    workload::FaultKind,
};

/// What the harness observed beside the history.
#[derive(Clone, Debug, Default)]
pub struct Measurements {
    pub node_count: usize,
    pub(crate) samples: Samples,
    /// By how much the term of each group grew.
    pub term_growth: Vec<u64>,
}

/// The figures of a run.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub workload: String,
    pub nodes: usize,
    pub groups: usize,
    pub duration_s: f64,
    #[serde(flatten)]
    pub verdict: CheckResult,
    pub offered_rate: f64,
    pub achieved_rate: f64,
    pub single_copy_acks: u64,
    pub cpu_us_per_operation: Option<f64>,
    pub client_cpu_us_per_operation: Option<f64>,
    pub disk_reads_per_operation: Option<f64>,
    pub written_bytes_per_write: Option<f64>,
    pub max_rss_mb: Option<f64>,
    pub elections: u64,
    pub max_term_growth: u64,
    pub operations: BTreeMap<&'static str, LatencySummary>,
    pub phases: BTreeMap<&'static str, LatencySummary>,
    pub appends_by_group: BTreeMap<&'static str, LatencySummary>,
    pub send_delay_p99_ms: f64,
    pub max_clock_error_ms: f64,
    pub steal_percent: Option<f64>,
    pub load_machines: Vec<LoadMachineReport>,
    pub direct_calls: u64,
    pub scanned_records: u64,
    pub errors: BTreeMap<String, u64>,
    pub node_counters: BTreeMap<String, u64>,
    pub timeline: Vec<TimelineEntry>,
    pub faults: Vec<FaultReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub transfers: Option<TransferReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub floor: Option<ComparisonReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub backup: Option<BackupReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub consumer: Option<ConsumerReport>,
}

/// The appends and payments of one load machine.
#[derive(Clone, Debug, Serialize)]
pub struct LoadMachineReport {
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub steal_percent: Option<f64>,
}

/// The figures of one second.
#[derive(Clone, Debug, Serialize)]
pub struct TimelineEntry {
    pub at_s: usize,
    pub succeeded: u64,
    pub missed: u64,
    pub append_p99_ms: f64,
    pub acknowledged_writes: u64,
    pub single_copy_acks: u64,
    pub witness_operations: u64,
    pub witness_probes: u64,
}

/// The figures of one fault.
#[derive(Clone, Debug, Serialize)]
pub struct FaultReport {
    pub kind: FaultKind,
    pub description: String,
    pub at_s: f64,
    pub duration_s: f64,
    pub max_stall_ms: f64,
    pub two_copy_restore_ms: Option<f64>,
    pub witness_reads: u64,
    pub witness_cas: u64,
    pub witness_probes: u64,
}

impl Measurements {
    /// Returns the register reads, the CAS operations and the probes in `interval_us`.
    fn count_witness_calls(&self, interval_us: Range<u64>) -> [u64; 3] {
        let Samples { nodes, witnesses } = &self.samples;
        let growth = sum_growth(if witnesses.is_empty() { nodes } else { witnesses }, interval_us);
        WITNESS_COUNTERS.map(|name| growth.get(name).copied().unwrap_or(0))
    }

    fn describe_fault(&self, record: &FaultRecord, stall_us: u64) -> FaultReport {
        let spec = &record.fault.spec;
        let [witness_reads, witness_cas, witness_probes] = self.count_witness_calls(record.span_us.clone());
        FaultReport {
            kind: spec.kind,
            description: spec.to_string(),
            at_s: spec.at_s.unwrap_or(0.0),
            duration_s: spec.duration_s.unwrap_or(0.0),
            max_stall_ms: stall_us as f64 / 1e3,
            two_copy_restore_ms: record
                .restored_us
                .map(|time_us| time_us.saturating_sub(record.span_us.end) as f64 / 1e3),
            witness_reads,
            witness_cas,
            witness_probes,
        }
    }
}

impl Report {
    /// Returns the share of the measured operations that failed or stayed unknown.
    pub fn get_miss_percent(&self) -> f64 {
        let miss_count: u64 = self.operations.values().map(|summary| summary.failed + summary.unknown).sum();
        let offered_count: u64 = self.operations.values().map(|summary| summary.offered).sum();
        100.0 * miss_count as f64 / offered_count.max(1) as f64
    }

    pub fn build_report(history: &History, measurements: &Measurements, verdict: CheckResult) -> Self {
        let workload = &history.workload;
        let stalls: Vec<_> = history.faults.iter().map(|record| find_longest_stall(history, record)).collect();
        let phases = Phases::new(history, &stalls);
        let totals = Totals::sum_streams(history, &phases);
        let transfers = workload.load.has_transfers().then(|| TransferReport::build_report(history, &phases));
        let mix = &workload.load.mix;
        let operations: BTreeMap<_, _> = (KIND_NAMES.into_iter().zip(&totals.kinds))
            .zip(mix.list_shares())
            .filter(|((name, _), share)| *share > 0.0 || *name == mix.get_main_write_name())
            .map(|((name, recorder), _)| (name, recorder.build_summary()))
            .collect();
        let phases = PHASE_NAMES.into_iter().zip(totals.phases.iter().map(LatencyRecorder::build_summary));
        let achieved_rate =
            totals.seconds.iter().map(|second| second.succeeded).sum::<u64>() as f64 / workload.duration_s;
        let nodes = &measurements.samples.nodes;
        // Nodes are sampled at whole seconds.
        let sampled_s = workload.duration_s.floor();
        let node_counters = sum_growth(nodes, workload.get_time_us(0.0)..workload.get_time_us(sampled_s));
        let write_rate =
            totals.seconds.iter().map(|second| second.acknowledged_writes).sum::<u64>() as f64 / workload.duration_s;
        let divide_counter = |name: &str, rate: f64| {
            let quotient = *node_counters.get(name)? as f64 / sampled_s / rate;
            quotient.is_finite().then_some(quotient)
        };
        let client_cpu_us = history.streams.iter().map(|stream| stream.cpu_us).sum::<u64>() as f64;
        let client_cpu_us_per_operation = client_cpu_us / workload.duration_s / achieved_rate;
        let get_operations = |role| {
            history.streams.iter().filter(move |stream| stream.role == role).flat_map(|stream| &stream.operations)
        };
        let scanned_ranges = get_operations(StreamRole::Scanner).filter_map(|operation| operation.get_range());
        let describe_second = |(at_s, second): (usize, &SecondTotals)| {
            let interval_us = workload.get_time_us(at_s as f64)..workload.get_time_us(at_s as f64 + 1.0);
            let [witness_reads, witness_cas, witness_probes] = measurements.count_witness_calls(interval_us);
            TimelineEntry {
                at_s,
                succeeded: second.succeeded,
                missed: second.missed,
                append_p99_ms: second.append_latency.build_summary().p99_ms,
                acknowledged_writes: second.acknowledged_writes,
                single_copy_acks: second.single_copy_acks,
                witness_operations: witness_reads + witness_cas,
                witness_probes,
            }
        };
        let describe_machine = |(machine, latency): (&u32, &LatencyRecorder)| {
            let LatencySummary { p50_ms, p99_ms, .. } = latency.build_summary();
            let mut streams = history.streams.iter().filter(|stream| stream.machine == *machine);
            LoadMachineReport { p50_ms, p99_ms, steal_percent: streams.find_map(|stream| stream.steal_percent) }
        };
        let load_machines: Vec<_> = totals.machines.iter().map(describe_machine).collect();
        Self {
            workload: workload.name.clone(),
            nodes: measurements.node_count,
            groups: history.groups.len(),
            duration_s: workload.duration_s,
            verdict,
            offered_rate: operations.values().map(|summary| summary.offered).sum::<u64>() as f64 / workload.duration_s,
            achieved_rate,
            single_copy_acks: totals.single_copy_acks,
            cpu_us_per_operation: divide_counter(CPU_COUNTER, achieved_rate),
            client_cpu_us_per_operation: client_cpu_us_per_operation.is_finite().then_some(client_cpu_us_per_operation),
            disk_reads_per_operation: divide_counter("process_file_reads", achieved_rate),
            written_bytes_per_write: divide_counter("process_disk_written_bytes", write_rate),
            max_rss_mb: nodes
                .iter()
                .map(|node| node.peak_rss_bytes)
                .max()
                .filter(|bytes| *bytes > 0)
                .map(|bytes| bytes as f64 / 1e6),
            elections: measurements.term_growth.iter().sum(),
            max_term_growth: measurements.term_growth.iter().copied().max().unwrap_or(0),
            operations,
            phases: phases.filter(|(_, summary)| summary.offered > 0).collect(),
            appends_by_group: GROUP_CLASS_NAMES
                .into_iter()
                .zip(totals.group_classes.iter().map(LatencyRecorder::build_summary))
                .collect(),
            send_delay_p99_ms: totals.send_delay.build_summary().p99_ms,
            max_clock_error_ms: history.streams.iter().map(|stream| stream.clock_error_us).max().unwrap_or(0) as f64
                / 1e3,
            steal_percent: load_machines.first().and_then(|machine| machine.steal_percent),
            load_machines,
            direct_calls: get_operations(StreamRole::Direct).count() as u64,
            scanned_records: scanned_ranges.map(|range| range.offsets.end - range.offsets.start).sum(),
            node_counters,
            timeline: totals.seconds.iter().enumerate().map(describe_second).collect(),
            errors: totals.error_counts,
            transfers,
            floor: None,
            backup: None,
            consumer: None,
            faults: history
                .faults
                .iter()
                .zip(stalls)
                .map(|(record, stall)| measurements.describe_fault(record, stall.latency_us))
                .collect(),
        }
    }
}
