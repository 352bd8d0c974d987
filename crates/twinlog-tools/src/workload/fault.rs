//! Faults, as a workload file or the command line describes them, and with their targets resolved.

use std::{collections::BTreeSet, fmt};

use anyhow::{Context, Result, ensure};
use clap::{Args, Command, FromArgMatches, ValueEnum};
use rand::{SeedableRng, rngs::StdRng};
use serde::{Deserialize, Serialize};

use super::{Endpoint, MAX_RATE, MAX_SECONDS, RACK_NAMES, Target, check_range};

const MAX_DELAY_MS: f64 = 3_600_000.0;
const MAX_MBIT_PER_S: f64 = 1_000_000.0;

/// The kinds of fault.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "snake_case")]
#[value(rename_all = "snake_case")]
pub enum FaultKind {
    /// Drops traffic silently, with no connection reset
    #[default]
    Cut,
    /// Delays traffic
    Delay,
    /// Limits the bandwidth of each direction, which all senders share in one queue
    Bandwidth,
    /// SIGKILL, then a restart on the same data
    Kill,
    /// SIGTERM, then a restart on the same data
    Stop,
    /// SIGSTOP, then SIGCONT
    Pause,
    /// SIGKILL, then a restart on an empty data directory
    Wipe,
    /// SIGKILL, then a restart on an earlier copy of the data
    Rollback,
    /// Makes every flush take longer
    SlowDisk,
    /// Makes every write that needs new space fail with ENOSPC
    DiskFull,
    /// Makes the next flush fail with EIO, which ends the node; then a restart
    FlushError,
    /// Delays or loses the replies to register operations
    WitnessDelay,
    /// Queues the register operations above a rate
    WitnessLimit,
}

/// One `[[fault]]` table, or the arguments of `twinlog local fault`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Args)]
#[serde(deny_unknown_fields)]
pub struct FaultSpec {
    /// The start, from the end of the warm-up.
    #[arg(skip)]
    pub at_s: Option<f64>,
    /// Undo the fault after this many seconds
    #[arg(long)]
    pub duration_s: Option<f64>,
    /// The kind of fault
    pub kind: FaultKind,
    /// The senders of a network fault: rack-a, rack-b, node:N, random:K, nodes, witness, witness:N or clients
    #[arg(long)]
    pub from: Option<Target>,
    /// The receivers of a network fault
    #[arg(long)]
    pub to: Option<Target>,
    /// The processes of a process or disk fault
    #[arg(long)]
    pub target: Option<Target>,
    /// Affect only the traffic from --from to --to
    #[arg(long)]
    #[serde(default)]
    pub one_way: bool,
    /// Apply and suspend a cut or a pause alternately, each for this many milliseconds
    #[arg(long)]
    pub flap_ms: Option<f64>,
    /// The added delay
    #[arg(long)]
    pub delay_ms: Option<f64>,
    /// A random extra delay of up to this many milliseconds
    #[arg(long)]
    pub jitter_ms: Option<f64>,
    /// The bandwidth of each direction, in Mbit/s
    #[arg(long)]
    #[serde(default)]
    pub mbit_per_s: Option<f64>,
    /// Delay the reads and writes of data files instead of flushes, so that the WAL works
    #[arg(long)]
    #[serde(default)]
    pub data_files: bool,
    /// Also delete the restart marker, as a reboot does
    #[arg(long)]
    #[serde(default)]
    pub reboot: bool,
    /// The age in seconds of the copy that a rollback restores
    #[arg(long)]
    pub age_s: Option<f64>,
    /// The share of register replies that are lost, from 0 to 1
    #[arg(long)]
    pub reply_loss: Option<f64>,
    /// The register operations per second that the witness serves
    #[arg(long)]
    pub ops_per_s: Option<f64>,
}

/// A validated fault with the endpoints that its targets select.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    pub spec: FaultSpec,
    pub from: BTreeSet<Endpoint>,
    pub to: BTreeSet<Endpoint>,
    pub targets: BTreeSet<Endpoint>,
}

impl FaultKind {
    /// Returns the required keys and the optional keys of this kind.
    fn get_keys(self) -> (&'static [&'static str], &'static [&'static str]) {
        match self {
            Self::Cut => (&["from", "to"], &["one_way", "flap_ms"]),
            Self::Delay => (&["from", "to", "delay_ms"], &["jitter_ms", "one_way"]),
            Self::Bandwidth => (&["from", "to", "mbit_per_s"], &["one_way"]),
            Self::Kill => (&["target"], &["reboot"]),
            Self::Pause => (&["target"], &["flap_ms"]),
            Self::Stop | Self::Wipe | Self::DiskFull | Self::FlushError => (&["target"], &[]),
            Self::Rollback => (&["target", "age_s"], &["reboot"]),
            Self::SlowDisk => (&["target", "delay_ms"], &["data_files"]),
            Self::WitnessDelay => (&["delay_ms"], &["jitter_ms", "reply_loss"]),
            Self::WitnessLimit => (&["ops_per_s"], &[]),
        }
    }

    /// Returns true if the target processes do not run while the fault is active.
    pub fn ends_process(self) -> bool {
        matches!(self, Self::Kill | Self::Stop | Self::Wipe | Self::Rollback)
    }

    /// Returns true if the fault ends or pauses its target processes.
    pub fn halts_process(self) -> bool {
        self.ends_process() || self == Self::Pause
    }

    /// Returns true if the fault discards data that the target had flushed.
    pub fn destroys_storage(self) -> bool {
        matches!(self, Self::Wipe | Self::Rollback)
    }
}

impl fmt::Display for FaultKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.to_possible_value().ok_or(fmt::Error)?.get_name())
    }
}

impl FaultSpec {
    /// Parses the arguments of `local fault`, such as `cut --from rack-a --to rack-b`.
    pub fn parse_arguments(arguments: &str) -> Result<Self> {
        let command = Self::augment_args(Command::new("fault").no_binary_name(true));
        Ok(Self::from_arg_matches(&command.try_get_matches_from(arguments.split_whitespace())?)?)
    }

    /// Validates the keys and values, and selects the endpoints in a new cluster of `node_count` nodes.
    pub fn resolve_targets(&self, node_count: u32, seed: u64) -> Result<Fault> {
        let node_racks: Vec<_> = RACK_NAMES.into_iter().cycle().take(node_count as usize).collect();
        self.resolve_targets_in(&node_racks, super::MAX_RELAY_COUNT, seed)
    }

    /// Like [`Self::resolve_targets`], in a cluster whose nodes are in `node_racks`.
    pub fn resolve_targets_in(&self, node_racks: &[&str], relay_count: u32, seed: u64) -> Result<Fault> {
        self.validate_keys()?;
        let mut rng = StdRng::seed_from_u64(seed);
        let mut select_endpoints = |key: &str, target: Option<Target>| match target {
            Some(target) => target.select_endpoints(node_racks, relay_count, &mut rng).context(key.to_owned()),
            None => Ok(BTreeSet::new()),
        };
        let fault = Fault {
            from: select_endpoints("from", self.from)?,
            to: select_endpoints("to", self.to)?,
            targets: select_endpoints("target", self.target)?,
            spec: self.clone(),
        };
        ensure!(self.target != Some(Target::Clients), "target is clients, but {} needs processes", self.kind);
        let is_disk_fault = matches!(self.kind, FaultKind::SlowDisk | FaultKind::DiskFull | FaultKind::FlushError);
        ensure!(
            !is_disk_fault || fault.targets.iter().all(|target| matches!(target, Endpoint::Node(_))),
            "target selects the witness, but {} needs nodes: use witness_delay for a slow witness",
            self.kind
        );
        Ok(fault)
    }

    fn validate_keys(&self) -> Result<()> {
        let numbers = [
            ("flap_ms", self.flap_ms, 1.0..=MAX_DELAY_MS),
            ("delay_ms", self.delay_ms, 0.0..=MAX_DELAY_MS),
            ("jitter_ms", self.jitter_ms, 0.0..=MAX_DELAY_MS),
            ("mbit_per_s", self.mbit_per_s, 0.001..=MAX_MBIT_PER_S),
            ("age_s", self.age_s, 0.0..=MAX_SECONDS),
            ("reply_loss", self.reply_loss, 0.0..=1.0),
            ("ops_per_s", self.ops_per_s, 1.0..=MAX_RATE),
        ];
        let mut key_presence = vec![
            ("from", self.from.is_some()),
            ("to", self.to.is_some()),
            ("target", self.target.is_some()),
            ("one_way", self.one_way),
            ("reboot", self.reboot),
            ("data_files", self.data_files),
        ];
        for (key, value, range) in numbers {
            key_presence.push((key, value.is_some()));
            value.map_or(Ok(()), |value| check_range(key, value, range))?;
        }
        self.duration_s.map_or(Ok(()), |value| check_range("duration_s", value, 0.0..=MAX_SECONDS))?;
        let (required_keys, optional_keys) = self.kind.get_keys();
        for (key, is_present) in key_presence {
            let is_required = required_keys.contains(&key);
            ensure!(
                is_present || !is_required,
                "the kind {} needs the key `{key}` (--{})",
                self.kind,
                key.replace('_', "-")
            );
            ensure!(
                !is_present || is_required || optional_keys.contains(&key),
                "the kind {} does not take the key `{key}`: it takes {}",
                self.kind,
                [required_keys, optional_keys].concat().join(", ")
            );
        }
        Ok(())
    }
}

impl fmt::Display for FaultSpec {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.kind)?;
        if let (Some(from), Some(to)) = (self.from, self.to) {
            write!(formatter, " {from} {} {to}", if self.one_way { "->" } else { "<->" })?;
        }
        self.target.map_or(Ok(()), |target| write!(formatter, " {target}"))
    }
}

impl Fault {
    /// Returns true if this is a network fault that affects the traffic from `sender` to `receiver`.
    pub fn affects_link(&self, sender: Endpoint, receiver: Endpoint) -> bool {
        let matches = |from, to| self.from.contains(from) && self.to.contains(to);
        sender != receiver && (matches(&sender, &receiver) || (!self.spec.one_way && matches(&receiver, &sender)))
    }
}
