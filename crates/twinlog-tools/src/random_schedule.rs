//! Random fault schedules on small clusters of real processes.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::{
    bench::{BenchOptions, run_on_new_cluster},
    checker::CheckResult,
    local::{ClusterOptions, ClusterSetup},
    workload::{ClientKind, ClusterShape, FaultKind, FaultSpec, Load, Mix, Target, WITNESS_PROCESS_COUNT, Workload},
};

const DURATION_S: f64 = 10.0;
/// The relative frequency of each kind.
const KIND_WEIGHTS: [(FaultKind, u32); 12] = [
    (FaultKind::Cut, 14),
    (FaultKind::Delay, 4),
    (FaultKind::Kill, 10),
    (FaultKind::Stop, 4),
    (FaultKind::Pause, 5),
    (FaultKind::Wipe, 2),
    (FaultKind::Rollback, 3),
    (FaultKind::SlowDisk, 3),
    (FaultKind::DiskFull, 1),
    (FaultKind::FlushError, 2),
    (FaultKind::WitnessDelay, 4),
    (FaultKind::WitnessLimit, 1),
];
/// With these, a schedule's few megabytes cause checkpoints, merges, WAL recycling and state syncs.
const SMALL_STORAGE_SETTINGS: [&str; 2] = ["storage.small_files=true", "shard.bulk_transfer_threshold_bytes=16384"];

/// A workload with random faults, and the cluster that it runs on.
#[derive(Clone, Debug)]
pub struct RandomSchedule {
    pub workload: Workload,
    pub setup: ClusterSetup,
}

struct FaultGenerator {
    rng: StdRng,
    node_count: u32,
    /// Only this rack's disks are rolled back, because R10 cannot detect that both disks of a group are old.
    rollback_rack: u32,
}

impl RandomSchedule {
    /// Returns the schedule of `seed`.
    pub fn generate_schedule(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let cluster = ClusterShape {
            nodes: [2, 2, 4, 6][rng.random_range(0..4)],
            groups: rng.random_range(6..=32),
            witness_delay_ms: [0.0, 1.0, 10.0][rng.random_range(0..3)],
        };
        let mut load = Load {
            rate: rng.random_range(500..3000).into(),
            clients: rng.random_range(1..=3),
            client: ClientKind::Library,
            key_count: [200, 1000, 100_000][rng.random_range(0..3)],
            zipf_exponent: [0.0, 0.9][rng.random_range(0..2)],
            hot_key_shift_s: 3.0,
            record_bytes: vec![(64, 0.5), (256, 0.45), (1200, 0.049), (100_000, 0.001)],
            timeout_ms: [300, 1000, 5000][rng.random_range(0..3)],
            min_copies: if rng.random_bool(0.1) { 2 } else { 1 },
            subscribers: 2,
            hot_group_share: 0.0,
            scanners: 0,
            repeat_share: 0.0,
            preload_payments: 0,
            cold_cache: false,
            mix: Mix { append: 0.5, transfer: 0.2, get: 0.25, read: 0.05, ..Mix::default() },
            hot_payee_share: 0.0,
            snapshot_interval_s: 0.0,
            steps: Vec::new(),
        };
        let mut setup = ClusterSetup { tls: rng.random_bool(0.1), ..ClusterSetup::default() };
        let optional_settings: [(f64, &[&str]); 3] = [
            (0.6, &SMALL_STORAGE_SETTINGS),
            (0.5, &["shard.leader_return_delay=500ms", "shard.max_rejoin_delay=300ms"]),
            (0.1, &["witness.contact_grace=200ms"]),
        ];
        for (_, settings) in optional_settings.into_iter().filter(|(probability, _)| rng.random_bool(*probability)) {
            setup.node_settings.extend(settings.iter().map(|setting| setting.to_string()));
        }
        if rng.random_bool(0.15) {
            setup.retention_age = Some(Duration::from_secs(4));
            setup.node_settings.push("shard.maintenance_interval=1s".into());
        }
        let mut generator = FaultGenerator { node_count: cluster.nodes, rollback_rack: rng.random_range(0..2), rng };
        let mut faults = generator.draw_faults();
        if generator.rng.random_bool(0.5) {
            (load.mix.append, load.mix.payment, load.repeat_share) = (0.15, 0.35, 0.1);
        }
        if generator.rng.random_bool(0.25) {
            load.client = ClientKind::Unary;
        }
        if generator.rng.random_bool(0.15) {
            faults.insert(0, generator.draw_bandwidth_limit());
        }
        let name = format!("random-{seed}");
        Self { workload: Workload { name, seed, warmup_s: 0.5, duration_s: DURATION_S, cluster, load, faults }, setup }
    }

    /// Runs the schedule in `directory` and checks it. Unless it passes, `directory` keeps the workload, the
    /// history, the report and the cluster's logs and data.
    pub async fn run_schedule(&self, program: PathBuf, directory: &Path) -> Result<CheckResult> {
        fs::create_dir(directory).with_context(|| format!("cannot create {}", directory.display()))?;
        let workload_text = format!("# Cluster: {:?}\n{}", self.setup, toml::to_string(&self.workload)?);
        fs::write(directory.join("workload.toml"), workload_text)?;
        let cluster_options =
            ClusterOptions { program, shape: self.workload.cluster.clone(), setup: self.setup.clone(), sites: None };
        let options = BenchOptions::default();
        let outcome =
            run_on_new_cluster(&self.workload, Some(&directory.join("cluster")), &cluster_options, options).await?;
        if outcome.report.verdict.violation_count == 0 {
            fs::remove_dir_all(directory)?;
        } else {
            outcome.history.write_file(&directory.join("history"))?;
            fs::write(directory.join("report.json"), serde_json::to_vec_pretty(&outcome.report)?)?;
        }
        Ok(outcome.report.verdict)
    }
}

impl FaultGenerator {
    fn draw_faults(&mut self) -> Vec<FaultSpec> {
        let mut faults: Vec<FaultSpec> = Vec::new();
        for _ in 0..self.rng.random_range(3..=9) {
            // Most races need a fault during the failover or the catch-up that another one causes.
            let at_s = match faults.choose(&mut self.rng).filter(|_| self.rng.random_bool(0.6)) {
                Some(other) => {
                    let other_duration_s = if self.rng.random_bool(0.5) { other.duration_s } else { None };
                    other.at_s.unwrap_or(0.0) + other_duration_s.unwrap_or(0.0) + self.draw_scale(0.001, 0.6)
                }
                None => self.rng.random_range(0.0..DURATION_S - 2.0),
            };
            let at_s = (at_s.min(DURATION_S - 1.0) * 1e3).round() / 1e3;
            let duration_s = self.draw_scale(0.1, 5.0).min(DURATION_S - at_s);
            faults.push(FaultSpec { at_s: Some(at_s), duration_s: Some(duration_s), ..self.draw_fault() });
        }
        faults.sort_by(|a, b| a.at_s.partial_cmp(&b.at_s).unwrap_or(std::cmp::Ordering::Equal));
        faults
    }

    /// Limits the rack link for the whole run. A limit below the load's own bandwidth would only overload the cluster.
    fn draw_bandwidth_limit(&mut self) -> FaultSpec {
        FaultSpec {
            kind: FaultKind::Bandwidth,
            at_s: Some(0.0),
            duration_s: Some(DURATION_S),
            from: Some(Target::Rack(0)),
            to: Some(Target::Rack(1)),
            mbit_per_s: Some(self.draw_scale(20.0, 200.0)),
            ..FaultSpec::default()
        }
    }

    /// Draws a number with three decimals whose logarithm is uniform.
    fn draw_scale(&mut self, min: f64, max: f64) -> f64 {
        (self.rng.random_range(min.ln()..max.ln()).exp() * 1e3).round() / 1e3
    }

    fn draw_nodes(&mut self) -> Target {
        match self.rng.random_range(0..10) {
            0..=3 => Target::Node(self.rng.random_range(0..self.node_count)),
            4..=7 => Target::Rack(self.rng.random_range(0..2)),
            8 => Target::RandomNodes(2),
            _ => Target::AllNodes,
        }
    }

    fn draw_witness(&mut self) -> Target {
        let process = Target::WitnessProcess(self.rng.random_range(0..WITNESS_PROCESS_COUNT));
        if self.rng.random_bool(0.6) { Target::WitnessService } else { process }
    }

    fn draw_link(&mut self) -> FaultSpec {
        let rack = self.rng.random_range(0..2);
        let mut ends = match self.rng.random_range(0..10) {
            0..=3 => [Target::Rack(rack), Target::Rack(1 - rack)],
            4 => [self.draw_nodes(), Target::AllNodes],
            5..=7 => [self.draw_nodes(), self.draw_witness()],
            8 => [self.draw_nodes(), Target::Clients],
            _ => [Target::WitnessProcess(rack), Target::WitnessService],
        };
        ends.rotate_left(self.rng.random_range(0..2));
        FaultSpec { from: Some(ends[0]), to: Some(ends[1]), one_way: self.rng.random_bool(0.3), ..FaultSpec::default() }
    }

    fn draw_fault(&mut self) -> FaultSpec {
        let (kind, _) =
            *KIND_WEIGHTS.choose_weighted(&mut self.rng, |(_, weight)| *weight).expect("a weight is positive");
        let mut spec = FaultSpec::default();
        let delay_ms = self.draw_scale(5.0, 1500.0).round();
        match kind {
            FaultKind::Cut => {
                spec = self.draw_link();
                spec.flap_ms = self.rng.random_bool(0.25).then(|| self.draw_scale(30.0, 800.0).round());
            }
            FaultKind::Delay => {
                spec = FaultSpec { delay_ms: Some(delay_ms), jitter_ms: Some(delay_ms), ..self.draw_link() }
            }
            FaultKind::Bandwidth => unreachable!("no weight selects a bandwidth limit"),
            FaultKind::Kill | FaultKind::Stop | FaultKind::Pause => {
                spec.target = Some(if self.rng.random_bool(0.2) { self.draw_witness() } else { self.draw_nodes() });
            }
            FaultKind::Wipe => spec.target = Some(Target::Node(self.rng.random_range(0..self.node_count))),
            FaultKind::Rollback => {
                spec.target =
                    Some(Target::Node(self.rng.random_range(0..self.node_count / 2) * 2 + self.rollback_rack));
                spec.age_s = Some(self.draw_scale(0.05, 5.0));
            }
            FaultKind::SlowDisk => (spec.target, spec.delay_ms) = (Some(self.draw_nodes()), Some(delay_ms)),
            FaultKind::DiskFull | FaultKind::FlushError => spec.target = Some(self.draw_nodes()),
            FaultKind::WitnessDelay => {
                (spec.delay_ms, spec.jitter_ms) = (Some(delay_ms), Some(delay_ms));
                spec.reply_loss = [0.0, 0.1, 0.5].choose(&mut self.rng).copied();
            }
            FaultKind::WitnessLimit => spec.ops_per_s = Some(self.draw_scale(10.0, 500.0).round()),
        }
        spec.reboot = matches!(kind, FaultKind::Kill | FaultKind::Rollback) && self.rng.random_bool(0.4);
        FaultSpec { kind, ..spec }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn schedules_are_valid_repeatable_and_use_every_kind() {
        let workloads: Vec<_> = (0..200).map(|seed| RandomSchedule::generate_schedule(seed).workload).collect();
        workloads.iter().for_each(|workload| workload.validate_values().unwrap());
        assert_eq!(RandomSchedule::generate_schedule(7).workload, workloads[7]);
        for kind in <FaultKind as clap::ValueEnum>::value_variants() {
            assert!(workloads.iter().flat_map(|workload| &workload.faults).any(|spec| spec.kind == *kind), "{kind}");
        }
    }
}
