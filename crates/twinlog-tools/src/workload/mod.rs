//! The workload file: a cluster shape, an open-loop load and a fault schedule.

mod fault;
mod target;
#[cfg(test)]
mod tests;

use std::{
    fmt,
    fs::File,
    io::{self, Read},
    ops::RangeInclusive,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use twinlog_cluster::MAX_GROUP_COUNT;
use twinlog_proto::limits::{MAX_CALL_TIMEOUT_MS, MAX_VALUE_BYTES};

pub use self::{
    fault::{Fault, FaultKind, FaultSpec},
    target::{Endpoint, MAX_RELAY_COUNT, RACK_NAMES, Target, WITNESS_PROCESS_COUNT},
};
use crate::records::MIN_VALUE_BYTES;

/// The most nodes of a local cluster.
pub const MAX_NODE_COUNT: u32 = 2000;
/// The most clients of one load machine.
pub const MAX_CLIENT_COUNT: u32 = 1024;
const MAX_FILE_BYTES: u64 = 1 << 20;
const MAX_RATE: f64 = 100_000_000.0;
const MAX_SECONDS: f64 = 86_400.0;
const SHARE_TOLERANCE: f64 = 1e-6;

/// A parsed workload file. docs/reference/benchmark.md describes each key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub name: String,
    /// Determines the requests and the fault targets.
    pub seed: u64,
    /// The time before the measurement, during which the load runs and is verified.
    pub warmup_s: f64,
    /// The measured time.
    pub duration_s: f64,
    #[serde(default)]
    pub cluster: ClusterShape,
    pub load: Load,
    #[serde(default, rename = "fault")]
    pub faults: Vec<FaultSpec>,
}

/// The local cluster that a workload starts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterShape {
    pub nodes: u32,
    pub groups: u32,
    /// Added to every witness reply, probes included.
    #[serde(default)]
    pub witness_delay_ms: f64,
}

/// The open-loop load.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Load {
    /// Operations per second over all clients.
    pub rate: f64,
    pub clients: u32,
    #[serde(default)]
    pub client: ClientKind,
    pub key_count: u32,
    #[serde(default)]
    pub zipf_exponent: f64,
    #[serde(default)]
    pub hot_key_shift_s: f64,
    /// Pairs of a value size and its share of the records.
    pub record_bytes: Vec<(u32, f64)>,
    #[serde(default = "get_default_timeout_ms")]
    pub timeout_ms: u32,
    #[serde(default = "get_default_min_copies")]
    pub min_copies: u32,
    /// The number of groups that are followed live, most popular first.
    #[serde(default)]
    pub subscribers: u32,
    /// The share of the operations that go to the group of the most popular key, in addition to its own.
    #[serde(default)]
    pub hot_group_share: f64,
    /// The number of tasks that read whole logs from their start, beside the load.
    #[serde(default)]
    pub scanners: u32,
    /// The share of the payments, transfers and holds that repeat an earlier one of another client.
    #[serde(default)]
    pub repeat_share: f64,
    /// The share of the credits of transfers and captures that go to one account.
    #[serde(default)]
    pub hot_payee_share: f64,
    /// With transfers or holds, the time between the starts of two snapshots. 0 takes none before the end of the load.
    #[serde(default = "get_default_snapshot_interval_s")]
    pub snapshot_interval_s: f64,
    /// The number of payments that are written before the warm-up.
    #[serde(default)]
    pub preload_payments: u32,
    /// Evicts the nodes' data files from the page cache every second.
    #[serde(default)]
    pub cold_cache: bool,
    pub mix: Mix,
    #[serde(default, rename = "step")]
    pub steps: Vec<RateStep>,
}

/// How the clients call the cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum ClientKind {
    /// The Rust client, which routes and batches
    #[default]
    Library,
    /// Unary calls to any node with the documented retry loop, as a generated client makes them
    Unary,
}

/// The share of each kind of operation.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Mix {
    pub append: f64,
    pub transfer: f64,
    pub get: f64,
    pub read: f64,
    pub payment: f64,
    pub remote_transfer: f64,
    pub hold: f64,
}

/// A change of the rate.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RateStep {
    pub at_s: f64,
    pub rate: f64,
}

/// The flags that select a workload file and override its values.
#[derive(Clone, Debug, clap::Args)]
pub struct WorkloadArguments {
    /// The workload file
    #[arg(long, value_name = "FILE")]
    workload: Option<PathBuf>,
    /// Operations per second, instead of load.rate
    #[arg(long, value_name = "N")]
    rate: Option<f64>,
    /// The measured seconds, instead of duration_s. Later steps and faults are dropped
    #[arg(long, value_name = "N")]
    duration_s: Option<f64>,
    /// The number of clients, instead of load.clients
    #[arg(long, value_name = "N")]
    clients: Option<u32>,
    /// How the clients call the cluster, instead of load.client
    #[arg(long, value_name = "KIND")]
    client: Option<ClientKind>,
}

impl WorkloadArguments {
    /// Reads the workload file and applies the overrides.
    pub fn load_workload(&self) -> Result<Workload> {
        let mut workload = Workload::read_file(self.workload.as_ref().context("--workload FILE is required")?)?;
        workload.load.rate = self.rate.unwrap_or(workload.load.rate);
        workload.duration_s = self.duration_s.unwrap_or(workload.duration_s);
        workload.load.steps.retain(|step| step.at_s <= workload.duration_s);
        workload.faults.retain(|spec| spec.at_s <= Some(workload.duration_s));
        workload.load.clients = self.clients.unwrap_or(workload.load.clients);
        workload.load.client = self.client.unwrap_or(workload.load.client);
        workload.validate_values().context("the workload is invalid with --rate, --duration-s or --clients")?;
        Ok(workload)
    }
}

fn get_default_timeout_ms() -> u32 {
    5000
}

fn get_default_snapshot_interval_s() -> f64 {
    60.0
}

fn get_default_min_copies() -> u32 {
    1
}

impl Default for ClusterShape {
    fn default() -> Self {
        Self { nodes: 4, groups: 64, witness_delay_ms: 0.0 }
    }
}

impl Workload {
    /// Reads and validates the workload file at `path`.
    pub fn read_file(path: &Path) -> Result<Self> {
        let read_workload = || {
            let text = io::read_to_string(File::open(path)?.take(MAX_FILE_BYTES + 1))?;
            ensure!(text.len() as u64 <= MAX_FILE_BYTES, "it is larger than the limit of {MAX_FILE_BYTES} bytes");
            Self::parse_toml(&text)
        };
        read_workload().with_context(|| format!("workload file {}", path.display()))
    }

    /// Parses and validates the text of a workload file.
    pub fn parse_toml(text: &str) -> Result<Self> {
        let workload: Self = toml::from_str(text)?;
        workload.validate_values()?;
        Ok(workload)
    }

    /// Returns an error that names the first key whose value is out of range.
    pub fn validate_values(&self) -> Result<()> {
        check_range("warmup_s", self.warmup_s, 0.0..=MAX_SECONDS)?;
        check_range("duration_s", self.duration_s, 0.001..=MAX_SECONDS)?;
        self.cluster.validate_values()?;
        self.load.validate_values(self.duration_s)?;
        for (index, spec) in self.faults.iter().enumerate() {
            self.validate_fault(spec).with_context(|| format!("fault {} ({})", index + 1, spec.kind))?;
        }
        Ok(())
    }

    fn validate_fault(&self, spec: &FaultSpec) -> Result<()> {
        let at_s = spec.at_s.context("the key at_s is missing")?;
        check_range("at_s", at_s, 0.0..=self.duration_s)?;
        check_range("duration_s", spec.duration_s.context("the key duration_s is missing")?, 0.0..=MAX_SECONDS)?;
        spec.resolve_targets(self.cluster.nodes, self.seed).map(drop)
    }

    /// Returns the microseconds from the start of the load to the instant `at_s` of the schedule.
    pub fn get_time_us(&self, at_s: f64) -> u64 {
        ((self.warmup_s + at_s) * 1e6) as u64
    }

    /// Returns the deadline of one operation, retries included.
    pub fn get_timeout(&self) -> Duration {
        Duration::from_millis(self.load.timeout_ms.into())
    }
}

impl fmt::Display for ClusterShape {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { nodes, groups, witness_delay_ms } = self;
        write!(formatter, "{nodes} nodes, {groups} groups and a witness delay of {witness_delay_ms} ms")
    }
}

impl ClusterShape {
    /// Returns an error that names the first key whose value is out of range.
    pub fn validate_values(&self) -> Result<()> {
        check_range("cluster.nodes", self.nodes, 2..=MAX_NODE_COUNT)?;
        check_range("cluster.groups", self.groups, 1..=MAX_GROUP_COUNT)?;
        check_range("cluster.witness_delay_ms", self.witness_delay_ms, 0.0..=60_000.0)
    }
}

impl Mix {
    /// Returns the kind of operation whose latency is the main figure. A report has it even if its share is 0.
    pub fn get_main_write_name(&self) -> &'static str {
        if self.remote_transfer > self.payment.max(self.append) {
            "remote_transfer"
        } else if self.payment > self.append {
            "payment"
        } else {
            "append"
        }
    }

    /// Returns the shares in the order of the fields.
    pub fn list_shares(&self) -> [f64; 7] {
        [self.append, self.transfer, self.get, self.read, self.payment, self.remote_transfer, self.hold]
    }
}

impl Load {
    /// Returns whether the accounts are funded before the load.
    pub fn has_accounts(&self) -> bool {
        self.mix.payment > 0.0 || self.preload_payments > 0
    }

    /// Returns whether the mix has transfers between groups, or holds.
    pub fn has_transfers(&self) -> bool {
        self.mix.remote_transfer + self.mix.hold > 0.0
    }

    fn validate_values(&self, duration_s: f64) -> Result<()> {
        check_range("load.rate", self.rate, 0.001..=MAX_RATE)?;
        check_range("load.clients", self.clients, 1..=MAX_CLIENT_COUNT)?;
        check_range("load.key_count", self.key_count, 1..=1_000_000_000)?;
        check_range("load.zipf_exponent", self.zipf_exponent, 0.0..=10.0)?;
        check_range("load.hot_key_shift_s", self.hot_key_shift_s, 0.0..=MAX_SECONDS)?;
        check_range("load.timeout_ms", self.timeout_ms, 1..=MAX_CALL_TIMEOUT_MS)?;
        check_range("load.min_copies", self.min_copies, 1..=2)?;
        check_range("load.subscribers", self.subscribers, 0..=MAX_GROUP_COUNT)?;
        check_range("load.hot_group_share", self.hot_group_share, 0.0..=1.0)?;
        check_range("load.hot_payee_share", self.hot_payee_share, 0.0..=1.0)?;
        check_range("load.snapshot_interval_s", self.snapshot_interval_s, 0.0..=MAX_SECONDS)?;
        check_range("load.scanners", self.scanners, 0..=MAX_CLIENT_COUNT)?;
        for &(size, _) in &self.record_bytes {
            check_range("a size in load.record_bytes", size as usize, MIN_VALUE_BYTES..=MAX_VALUE_BYTES)?;
        }
        check_shares("load.record_bytes", &self.record_bytes.iter().map(|&(_, share)| share).collect::<Vec<_>>())?;
        check_shares("load.mix", &self.mix.list_shares())?;
        check_range("load.repeat_share", self.repeat_share, 0.0..=0.5)?;
        check_range("load.preload_payments", self.preload_payments, 0..=1_000_000_000)?;
        for step in &self.steps {
            check_range("load.step.at_s", step.at_s, 0.0..=duration_s)?;
            check_range("load.step.rate", step.rate, 0.0..=MAX_RATE)?;
        }
        Ok(())
    }
}

fn check_range<T: PartialOrd + fmt::Display>(key: &str, value: T, range: RangeInclusive<T>) -> Result<()> {
    ensure!(range.contains(&value), "{key} is {value}, but must be between {} and {}", range.start(), range.end());
    Ok(())
}

fn check_shares(key: &str, shares: &[f64]) -> Result<()> {
    for &share in shares {
        check_range(&format!("a share in {key}"), share, 0.0..=1.0)?;
    }
    let total: f64 = shares.iter().sum();
    ensure!((total - 1.0).abs() <= SHARE_TOLERANCE, "the shares in {key} add up to {total}, but must add up to 1");
    Ok(())
}
