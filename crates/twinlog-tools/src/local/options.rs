//! How a new local cluster is configured.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use clap::Args;
use twinlog_proto::v1::RetentionPolicy;
use twinlog_witness::{WitnessArgs, WitnessConfig};
use xxhash_rust::xxh3::xxh3_64;

use crate::workload::{ClusterShape, MAX_RELAY_COUNT};

/// The flags that `local up` and `bench` share.
#[derive(Clone, Debug, Default, Args)]
#[command(next_help_heading = "New local cluster")]
pub struct ClusterSetup {
    /// Create a certificate authority and use mutual TLS on every link
    #[arg(long)]
    pub tls: bool,
    /// A node setting, such as witness.contact_grace=500ms. Repeatable
    #[arg(long = "set", value_name = "KEY=VALUE")]
    pub node_settings: Vec<String>,
    /// Trim the records that are older than this
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    pub retention_age: Option<Duration>,
    /// Trim the oldest records of a group that is larger than this
    #[arg(long, value_name = "BYTES")]
    pub retention_bytes: Option<u64>,
    /// Reject all calls of clients until `twinlog backup restore` has filled the cluster
    #[arg(long)]
    pub for_restore: bool,
    /// The number of relays that batch the nodes' reads of the witness. With etcd the default is 2
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=i64::from(MAX_RELAY_COUNT)))]
    #[arg(default_value_if("witness_backend", "etcd", "2"))]
    pub witness_relays: u32,
    /// An external store that replaces the three witness processes.
    #[command(flatten)]
    pub witness: WitnessArgs,
}

/// Where the processes of one rack, or of the witness, run.
#[derive(Clone, Debug)]
pub struct Site {
    pub ip_address: String,
    /// A command that runs its arguments at the site, such as `ip netns exec NAME`.
    pub command_prefix: Vec<String>,
    /// False if the faults come from outside the processes, whose program then needs no fault injection.
    pub injects_faults: bool,
}

/// Everything that determines a new local cluster.
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The `twinlog` binary.
    pub program: PathBuf,
    pub shape: ClusterShape,
    pub setup: ClusterSetup,
    /// The sites of rack-a, rack-b and the witness. Loopback if unset.
    pub sites: Option<[Site; 3]>,
}

impl ClusterOptions {
    /// Returns the options of a loopback cluster whose processes run the current binary.
    pub fn for_current_binary(shape: ClusterShape, setup: ClusterSetup) -> Result<Self> {
        let program = std::env::current_exe().context("cannot find the path of this binary")?;
        Ok(Self { program, shape, setup, sites: None })
    }
}

impl ClusterSetup {
    /// Returns a hash of the settings, or `None` if no flag is set.
    pub(super) fn compute_fingerprint(&self) -> Option<String> {
        let text = format!("{self:?}");
        (text != format!("{:?}", Self::default())).then(|| format!("{:016x}", xxh3_64(text.as_bytes())))
    }

    pub(super) fn get_retention_policy(&self) -> RetentionPolicy {
        RetentionPolicy {
            idempotency_window_ms: 0,
            max_age_ms: self.retention_age.map_or(0, |age| age.as_millis() as u64),
            max_bytes: self.retention_bytes.unwrap_or(0),
        }
    }

    /// Returns the nodes' `[witness]` table. Its endpoints are empty unless the store is external.
    pub fn build_witness_config(&self) -> Result<WitnessConfig> {
        let mut config = self.witness.clone().apply_to(WitnessConfig::default());
        // The checker needs the grace period, so it is not only passed through.
        for value in self.node_settings.iter().filter_map(|setting| setting.strip_prefix("witness.contact_grace=")) {
            config.contact_grace = humantime::parse_duration(value.trim_matches('"')).with_context(|| {
                format!("witness.contact_grace is {value:?}, which is not a duration such as 500ms")
            })?;
        }
        Ok(config)
    }
}
