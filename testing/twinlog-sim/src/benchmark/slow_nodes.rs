//! Measures each second of a cluster in which one node of each rack is slow.

use std::{fmt, time::Duration};

use clap::{Parser, ValueEnum, value_parser};

use super::{BenchmarkOptions, IDLE_DURATION, LatencySummary, POLL_INTERVAL, SECOND};
use crate::{Fault, Target, Violation, event::Event};

/// The links have their first samples by then.
const HEALTHY_SECOND_COUNT: u32 = 2;
const COUNTER_NAMES: [&str; 6] =
    ["slow_episodes", "bypasses_started", "peer_suspicions", "fences_started", "elections_won", "sweep_probes"];

/// What makes a node slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum SlownessCause {
    /// Each flush takes `severity` ms longer
    Disk,
    /// The process stops and runs in turn, each for `severity` ms
    Cpu,
    /// `severity` percent of the packets that the node sends or receives are lost
    Loss,
    /// Each packet that the node sends takes `severity` ms longer
    Delay,
}

/// Measure the latency of each second beside one slow node in each rack, in simulated time
#[derive(Clone, Debug, Parser)]
pub struct SlowNodeOptions {
    #[arg(value_enum)]
    pub cause: SlownessCause,
    #[arg(value_parser = value_parser!(u32).range(1..100))]
    pub severity: u32,
    /// For how long the nodes are slow
    #[arg(long, default_value_t = 15, value_parser = value_parser!(u32).range(1..))]
    pub slow_s: u32,
    #[command(flatten)]
    pub cluster: BenchmarkOptions,
}

/// The result of [`run_slow_node_benchmark`].
#[derive(Clone, Debug)]
pub struct SlowNodeReport {
    pub healthy: LatencySummary,
    /// One for each second of the fault.
    pub seconds: Vec<LatencySummary>,
    /// The sums over all nodes since the start of the fault.
    pub counters: Vec<(&'static str, u64)>,
}

impl fmt::Display for SlowNodeReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let p99s = Vec::from_iter(self.seconds.iter().map(|second| second.p99));
        let longest_calls = Vec::from_iter(self.seconds.iter().map(|second| second.max.as_millis()));
        let failed_count: usize = self.seconds.iter().map(|second| second.failed_call_count).sum();
        writeln!(formatter, "p99: healthy {:.1?}, then {p99s:.1?}", self.healthy.p99)?;
        writeln!(formatter, "longest call in ms: {longest_calls:?}\nfailed calls: {failed_count}, {:?}", self.counters)
    }
}

/// Runs two healthy seconds, and then the fault.
pub fn run_slow_node_benchmark(options: &SlowNodeOptions) -> Result<SlowNodeReport, Violation> {
    let mut simulation = options.cluster.start_simulation()?;
    simulation.has_had_other_fault = true;
    simulation.run_for(IDLE_DURATION)?;
    simulation.run_until_paired()?;
    simulation.benchmark_rate = Some(options.cluster.rate.into());
    simulation.schedule(Duration::ZERO, Event::CreateBenchmarkCall);
    simulation.run_for(SECOND * HEALTHY_SECOND_COUNT)?;
    let start_counts = COUNTER_NAMES.map(|name| simulation.sum_metric(name));
    let (start_time, delay) = (simulation.now, Duration::from_millis(options.severity.into()));
    let node_ids = [0, (options.cluster.node_count / 2) | 1];
    for node_id in node_ids {
        simulation.start_fault(match options.cause {
            SlownessCause::Disk => Fault::SlowDisk { node_id, delay },
            SlownessCause::Loss => Fault::PacketLoss { node_id, percent: options.severity },
            SlownessCause::Delay => Fault::Delay { from: Target::Node(node_id), to: Target::AllNodes, delay },
            SlownessCause::Cpu => continue,
        });
    }
    while simulation.now < start_time + SECOND * options.slow_s {
        for node_id in node_ids.into_iter().filter(|_| options.cause == SlownessCause::Cpu) {
            simulation.inject_fault(Fault::Pause { node_id }, delay);
        }
        simulation.run_for(delay * 2)?;
    }
    let mut counters = Vec::new();
    for (name, start_count) in COUNTER_NAMES.into_iter().zip(start_counts) {
        counters.push((name, simulation.sum_metric(name)?.saturating_sub(start_count?)));
    }
    simulation.benchmark_rate = None;
    while simulation.library.has_pending_calls() {
        simulation.run_for(POLL_INTERVAL)?;
    }
    let summarize_second =
        |time| LatencySummary::summarize_calls(&simulation.library.call_samples, &(time..time + SECOND));
    Ok(SlowNodeReport {
        healthy: summarize_second(start_time - SECOND),
        seconds: (0..options.slow_s).map(|index| summarize_second(start_time + SECOND * index)).collect(),
        counters,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn p99_is_at_most_twice_the_healthy_one_from_the_third_second_on() {
        for fault in ["disk 12", "cpu 20", "loss 10"] {
            let command_line = format!(
                "benchmark {fault} --slow-s 5 --nodes 20 --groups 130 --rate 5000 --clients 2 --hardware dedicated --skip-checks"
            );
            let report =
                run_slow_node_benchmark(&SlowNodeOptions::parse_from(command_line.split_whitespace())).unwrap();
            let is_met =
                |second: &LatencySummary| second.p99 <= report.healthy.p99 * 2 && second.failed_call_count == 0;
            assert!(!is_met(&report.seconds[0]) && report.seconds[2..].iter().all(is_met), "{fault}: {report}");
        }
    }
}
