//! The figures of one benchmark run.

use std::{collections::BTreeSet, fmt, ops::Range, time::Duration};

use super::load::CallSample;
use crate::StoreCounts;

/// The latencies of some calls. A failed call counts with the time until its failure.
#[derive(Clone, Copy, Debug, Default)]
pub struct LatencySummary {
    pub call_count: usize,
    pub failed_call_count: usize,
    pub p50: Duration,
    pub p99: Duration,
    pub max: Duration,
}

impl LatencySummary {
    /// Summarizes the calls that have started within `start_times`.
    pub(super) fn summarize_calls(samples: &[CallSample], start_times: &Range<Duration>) -> Self {
        let samples = samples.iter().filter(|sample| start_times.contains(&sample.start_time));
        let mut latencies: Vec<_> = samples.clone().map(|sample| sample.latency).collect();
        latencies.sort_unstable();
        let get_percentile = |percent: usize| {
            latencies.get(latencies.len().saturating_sub(1) * percent / 100).copied().unwrap_or_default()
        };
        Self {
            call_count: latencies.len(),
            failed_call_count: samples.filter(|sample| sample.has_failed).count(),
            p50: get_percentile(50),
            p99: get_percentile(99),
            max: get_percentile(100),
        }
    }
}

/// The figures of one phase. A call belongs to the phase in which it starts.
#[derive(Clone, Debug, Default)]
pub struct PhaseReport {
    pub duration: Duration,
    pub latencies: LatencySummary,
    pub store_counts: StoreCounts,
    /// The work that the busiest process of the store has received in the phase, as a share of what it can do in that time.
    pub store_utilization: f64,
}

impl PhaseReport {
    /// Returns the count of `kind` over all senders.
    pub fn sum_store_count(&self, kind: &str) -> u64 {
        self.store_counts.get(kind).into_iter().flatten().sum()
    }
}

/// The result of [`run_benchmark`](super::run_benchmark).
#[derive(Clone, Debug)]
pub struct BenchmarkReport {
    pub healthy: PhaseReport,
    /// The first second of the fault, or longer if the fences take that long.
    pub takeover: PhaseReport,
    /// The rest of the fault.
    pub one_copy: PhaseReport,
    /// From the end of the fault until every group is paired.
    pub catch_up: PhaseReport,
    /// The highest p99 of any second since the start of the fault.
    pub worst_second_p99: Duration,
    /// The longest call that was in flight when the fault began, or has started during it.
    pub stall: Duration,
    /// From the start of the fault until the register of each affected group names one replica.
    pub fencing_duration: Duration,
    /// From the end of the fault until half of the groups, and 90% of them, are paired.
    pub pairing_durations: [Duration; 2],
    /// By rack, the groups whose register names a replica there alone at the end of the fault.
    pub solo_group_counts: [usize; 2],
    /// The fences that have started during the catch-up.
    pub catch_up_fence_count: u64,
    /// The share of a limited rack link that its busier direction has used in the catch-up.
    pub link_utilization: Option<f64>,
}

impl BenchmarkReport {
    /// Returns the phases in order, with their names.
    pub fn list_phases(&self) -> [(&'static str, &PhaseReport); 4] {
        [
            ("healthy", &self.healthy),
            ("takeover", &self.takeover),
            ("one copy", &self.one_copy),
            ("catch-up", &self.catch_up),
        ]
    }

    /// Returns the failed calls of all phases.
    pub fn count_failed_calls(&self) -> usize {
        self.list_phases().iter().map(|(_, phase)| phase.latencies.failed_call_count).sum()
    }
}

fn format_ms(duration: Duration) -> String {
    format!("{:.1}", duration.as_secs_f64() * 1000.0)
}

impl fmt::Display for BenchmarkReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let phases = self.list_phases();
        let mut write_row = |label: &str, format_cell: &dyn Fn(&str, &PhaseReport) -> String| {
            let cells = phases.map(|(name, phase)| format!("{:>25}", format_cell(name, phase)));
            writeln!(formatter, "{label:<20}{}", cells.concat())
        };
        write_row("", &|name, _| name.to_owned())?;
        write_row("duration, ms", &|_, phase| format_ms(phase.duration))?;
        write_row("calls / failed", &|_, PhaseReport { latencies, .. }| {
            format!("{} / {}", latencies.call_count, latencies.failed_call_count)
        })?;
        write_row("p50 / p99 / max, ms", &|_, PhaseReport { latencies, .. }| {
            [latencies.p50, latencies.p99, latencies.max].map(format_ms).join(" / ")
        })?;
        write_row("store utilization", &|_, phase| format!("{:.0}%", phase.store_utilization * 100.0))?;
        write_row("to the store, from", &|_, _| "rack-a / rack-b / site".to_owned())?;
        for kind in phases.iter().flat_map(|(_, phase)| phase.store_counts.keys()).collect::<BTreeSet<_>>() {
            write_row(&format!("  {kind}"), &|_, phase| {
                phase.store_counts.get(kind).copied().unwrap_or_default().map(|count| count.to_string()).join(" / ")
            })?;
        }
        let [rack_a_count, rack_b_count] = self.solo_group_counts;
        writeln!(
            formatter,
            "stall {} ms, worst second's p99 {} ms, {} failed calls, one-copy p50 {:.1} times the healthy one\n\
             all fenced after {} ms ({rack_a_count} groups in rack-a, {rack_b_count} in rack-b), paired after {} ms (half, 90%, all)",
            format_ms(self.stall),
            format_ms(self.worst_second_p99),
            self.count_failed_calls(),
            self.one_copy.latencies.p50.div_duration_f64(self.healthy.latencies.p50),
            format_ms(self.fencing_duration),
            [self.pairing_durations[0], self.pairing_durations[1], self.catch_up.duration].map(format_ms).join(" / "),
        )?;
        let link = self.link_utilization.map(|share| format!(", {:.0}% of the rack link in use", share * 100.0));
        writeln!(formatter, "{} fences in the catch-up{}", self.catch_up_fence_count, link.unwrap_or_default())
    }
}
