//! The summary that `bench` prints.

use std::fmt;

use super::{LatencySummary, LoadMachineReport, Report};

impl LatencySummary {
    /// The column names of this type's `Display` output.
    pub const TABLE_HEADER: &str =
        "   offered  succeeded   failed  unknown conflicts    p50 ms    p99 ms  p99.9 ms    max ms";
}

impl fmt::Display for LatencySummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { offered, succeeded, failed, unknown, conflicts, p50_ms, p99_ms, p999_ms, max_ms, .. } = self;
        write!(formatter, "{offered:>10} {succeeded:>10} {failed:>8} {unknown:>8} {conflicts:>9} ")?;
        write!(formatter, "{p50_ms:>9.2} {p99_ms:>9.2} {p999_ms:>9.2} {max_ms:>9.2}")
    }
}

fn format_figure(value: Option<f64>, unit: &str) -> String {
    value.map_or_else(|| "unknown".into(), |value| format!("{value:.1} {unit}"))
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { workload, nodes, groups, duration_s, offered_rate, achieved_rate, .. } = self;
        writeln!(formatter, "{workload}: {nodes} nodes, {groups} groups, {duration_s} s")?;
        writeln!(formatter, "offered {offered_rate:.0} operations/s, achieved {achieved_rate:.0}\n")?;
        writeln!(formatter, "{:20}{}", "", LatencySummary::TABLE_HEADER)?;
        for (name, summary) in &self.operations {
            writeln!(formatter, "{name:20}{summary}")?;
        }
        for (name, summary) in self.phases.iter().filter(|_| !self.faults.is_empty()) {
            writeln!(formatter, "append, {name:12}{summary}")?;
        }
        if let Some(backup) = &self.backup {
            writeln!(formatter, "{:20}{backup}", "backup")?;
        }
        if let Some(floor) = &self.floor {
            let name = ["append", "payment"]
                .into_iter()
                .find(|name| self.operations.contains_key(name))
                .unwrap_or("remote_transfer");
            let ratio = self.operations[name].p99_ms / floor.append.p99_ms;
            writeln!(formatter, "{:20}{}\n{name} p99 is {ratio:.2} times the floor", "floor", floor.append)?;
        }
        writeln!(formatter)?;
        for fault in &self.faults {
            writeln!(formatter, "{} at {} s for {} s:", fault.description, fault.at_s, fault.duration_s)?;
            writeln!(
                formatter,
                "  longest write stall {:.0} ms; {}; witness: {} reads, {} CAS, {} probes",
                fault.max_stall_ms,
                fault
                    .two_copy_restore_ms
                    .map_or("not paired again".into(), |ms| format!("paired {ms:.0} ms after its end")),
                fault.witness_reads,
                fault.witness_cas,
                fault.witness_probes
            )?;
        }
        for (code, count) in &self.errors {
            writeln!(formatter, "error {code}: {count}")?;
        }
        writeln!(
            formatter,
            "single-copy acknowledgements {}, elections {}, node CPU per operation {}, largest node {}",
            self.single_copy_acks,
            self.elections,
            format_figure(self.cpu_us_per_operation, "µs"),
            format_figure(self.max_rss_mb, "MB"),
        )?;
        writeln!(
            formatter,
            "per operation: client CPU {}, {}; per write: {}",
            format_figure(self.client_cpu_us_per_operation, "µs"),
            format_figure(self.disk_reads_per_operation, "file reads"),
            format_figure(self.written_bytes_per_write, "B written"),
        )?;
        for (name, summary) in &self.operations {
            write!(formatter, "{name} p99 at the leader {}, ", format_figure(summary.leader_p99_ms, "ms"))?;
        }
        writeln!(formatter, "CPU steal {}", format_figure(self.steal_percent, "%"))?;
        for (index, machine) in self.load_machines.iter().enumerate().filter(|_| self.load_machines.len() > 1) {
            let LoadMachineReport { p50_ms, p99_ms, steal_percent } = machine;
            let steal = format_figure(*steal_percent, "%");
            writeln!(formatter, "load machine {index}: p50 {p50_ms:.2} ms, p99 {p99_ms:.2} ms, CPU steal {steal}")?;
        }
        self.verdict.fmt(formatter)?;
        self.consumer.iter().try_for_each(|consumer| write!(formatter, "\n\n{consumer}"))?;
        self.transfers.iter().try_for_each(|transfers| write!(formatter, "\n\n{transfers}"))
    }
}
