//! The JSON fault file of one process.

use std::{
    fs,
    io::{self, Write},
    num::NonZeroU32,
    path::{Path, PathBuf},
    time::Duration,
};

use serde::{Deserialize, Serialize};

use crate::{NetError, config::read_text_file};

/// The version of the fault file format.
pub const FAULT_FILE_VERSION: u32 = 1;

const APPLIED_EXTENSION: &str = "applied";

/// The faults that are in effect for one process. Every key is optional.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FaultFile {
    pub version: u32,
    /// Chosen by the writer. The process copies it to `FILE.applied` once the faults are in effect.
    pub sequence: u64,
    /// The rules for one remote combine: any cut applies, and delays add up.
    pub links: Vec<LinkRule>,
    /// Of the limits for one direction of a remote, the lowest applies.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub bandwidth_limits: Vec<BandwidthLimit>,
    /// Read by nodes.
    pub disk: DiskFaults,
    /// Read by witness processes.
    pub witness: WitnessFaults,
}

/// Faults on the connections to some remotes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LinkRule {
    /// Each is `HOST:PORT`, spelled as this process dials it, or [`super::CLIENTS_REMOTE`].
    pub remotes: Vec<String>,
    /// Applies to the bytes that this process sends.
    pub outbound: DirectionFaults,
    /// Applies to the bytes that this process receives.
    pub inbound: DirectionFaults,
}

/// Faults on one direction of a connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DirectionFaults {
    /// No byte, close or connection attempt passes until the cut ends, as when TCP retransmits dropped packets.
    pub cut: bool,
    pub delay_ms: u32,
    /// A uniformly distributed extra delay of up to this time. Bytes stay in order.
    pub jitter_ms: u32,
}

/// One direction of a link whose bandwidth all processes with the same `queue_file` share.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BandwidthLimit {
    /// The remotes to which this process sends over the link, as in [`LinkRule::remotes`].
    pub outbound_remotes: Vec<String>,
    /// The remotes from which it receives over the link.
    pub inbound_remotes: Vec<String>,
    pub kbit_per_s: NonZeroU32,
    /// Holds the state of the link's queue. It is created if it is missing.
    pub queue_file: PathBuf,
}

/// Faults of a node's disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DiskFaults {
    /// Every flush takes this much longer.
    pub flush_delay_ms: u32,
    /// Every read and write of a data file takes this much longer. The WAL is not affected.
    pub data_file_delay_ms: u32,
    /// An increase while the process runs makes the next WAL flush fail with EIO, and a decrease cancels that.
    pub failed_flush_count: u32,
    /// Writes that need new space fail with ENOSPC.
    pub full: bool,
}

/// Faults of a witness process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct WitnessFaults {
    /// Added to every reply, probes included: the distance to the store.
    pub base_delay_ms: u32,
    /// Added to the replies of register operations, which are applied at once.
    pub delay_ms: u32,
    /// A uniformly distributed addition to `delay_ms` of up to this time.
    pub jitter_ms: u32,
    /// The share of replies to register operations that is lost, from 0 to 1.
    pub reply_loss: f64,
    /// Register operations above this rate are queued.
    pub ops_per_s: Option<u32>,
}

impl Default for FaultFile {
    fn default() -> Self {
        Self {
            version: FAULT_FILE_VERSION,
            sequence: 0,
            links: Vec::new(),
            bandwidth_limits: Vec::new(),
            disk: DiskFaults::default(),
            witness: WitnessFaults::default(),
        }
    }
}

impl FaultFile {
    /// Reads and validates the file at `path`. A missing file holds no faults.
    pub fn load(path: &Path) -> Result<Self, NetError> {
        let text = match read_text_file(path) {
            Err(NetError::ReadFile { cause, .. }) if cause.kind() == io::ErrorKind::NotFound => {
                return Ok(Self::default());
            }
            result => result?,
        };
        serde_json::from_str(&text)
            .map_err(|error| error.to_string())
            .and_then(Self::validate_values)
            .map_err(|reason| NetError::InvalidFile { path: path.into(), reason })
    }

    /// Replaces the file at `path` atomically. A running process rereads it on SIGUSR1.
    pub fn save(&self, path: &Path) -> Result<(), NetError> {
        let temporary_path = path.with_added_extension("tmp");
        serde_json::to_vec(self)
            .map_err(io::Error::from)
            .and_then(|bytes| fs::write(&temporary_path, bytes))
            .and_then(|()| fs::rename(&temporary_path, path))
            .map_err(|cause| NetError::WriteFile { path: path.into(), cause })
    }

    /// Returns the `sequence` of the last version of the file at `path` that a process has applied.
    pub fn load_applied_sequence(path: &Path) -> Option<u64> {
        fs::read_to_string(path.with_added_extension(APPLIED_EXTENSION)).ok()?.parse().ok()
    }

    /// Writes in place: hundreds of processes that replace a file in one directory hold its lock for half a second.
    pub(super) fn save_applied_sequence(path: &Path, sequence: u64) -> Result<(), NetError> {
        let (path, text) = (path.with_added_extension(APPLIED_EXTENSION), sequence.to_string());
        let write_text = || {
            let mut file = fs::File::options().write(true).create(true).truncate(false).open(&path)?;
            file.write_all(text.as_bytes())?;
            file.set_len(text.len() as u64)
        };
        write_text().map_err(|cause| NetError::WriteFile { path, cause })
    }

    fn validate_values(self) -> Result<Self, String> {
        if self.version != FAULT_FILE_VERSION {
            return Err(format!("version is {}, expected {FAULT_FILE_VERSION}", self.version));
        }
        if !(0.0..=1.0).contains(&self.witness.reply_loss) {
            return Err(format!("witness.reply_loss is {}, expected 0 to 1", self.witness.reply_loss));
        }
        if self.witness.ops_per_s == Some(0) {
            return Err("witness.ops_per_s is 0, expected at least 1".into());
        }
        Ok(self)
    }

    pub(super) fn find_bandwidth_limit(&self, remote: &str, direction: Direction) -> Option<&BandwidthLimit> {
        let applies = |limit: &&BandwidthLimit| {
            let remotes =
                if direction == Direction::Outbound { &limit.outbound_remotes } else { &limit.inbound_remotes };
            remotes.iter().any(|candidate| candidate == remote)
        };
        self.bandwidth_limits.iter().filter(applies).min_by_key(|limit| limit.kbit_per_s)
    }

    /// Combines the rules for one direction of the connections to `remote`.
    pub(super) fn get_faults(&self, remote: &str, direction: Direction) -> DirectionFaults {
        let rules = self.links.iter().filter(|rule| rule.remotes.iter().any(|candidate| candidate == remote));
        rules.fold(DirectionFaults::default(), |total, rule| {
            let faults = if direction == Direction::Outbound { rule.outbound } else { rule.inbound };
            DirectionFaults {
                cut: total.cut || faults.cut,
                delay_ms: total.delay_ms.saturating_add(faults.delay_ms),
                jitter_ms: total.jitter_ms.saturating_add(faults.jitter_ms),
            }
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Direction {
    Outbound,
    Inbound,
}

impl DirectionFaults {
    pub(super) fn is_active(self) -> bool {
        self != Self::default()
    }

    pub(super) fn draw_delay(self) -> Duration {
        let jitter = Duration::from_millis(self.jitter_ms.into()).mul_f64(rand::random());
        Duration::from_millis(self.delay_ms.into()) + jitter
    }
}
