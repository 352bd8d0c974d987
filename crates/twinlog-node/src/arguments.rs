//! The flags of `twinlog node`, and how they override the config file.

use std::path::PathBuf;

use toml::{Table, Value};
use twinlog_net::{LogOptions, TlsOptions, load_toml_file};
use twinlog_witness::WitnessArgs;

use crate::{NodeConfig, NodeError};

/// Run a storage node
#[derive(Clone, Debug, Default, clap::Args)]
pub struct NodeArguments {
    /// TOML config file. Flags override it
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// This node's ID, unique in the cluster
    #[arg(long, value_name = "ID")]
    node_id: Option<u32>,
    /// This node's rack
    #[arg(long)]
    rack: Option<String>,
    /// The data directory. It is formatted if it is empty or missing
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// Where clients reach this node [default: 127.0.0.1:7400]
    #[arg(long, value_name = "HOST:PORT")]
    client_address: Option<String>,
    /// Where other nodes reach this node [default: 127.0.0.1:7401]
    #[arg(long, value_name = "HOST:PORT")]
    peer_address: Option<String>,
    /// Serve /metrics, /healthz and /readyz at this address
    #[arg(long, value_name = "HOST:PORT")]
    metrics_address: Option<String>,
    /// Serve only /healthz and /readyz at this address, without TLS
    #[arg(long, value_name = "HOST:PORT")]
    health_address: Option<String>,
    /// The restart marker, in memory-backed storage [default: a file in /dev/shm]
    #[arg(long, value_name = "FILE")]
    marker_file: Option<PathBuf>,
    /// The memory budget in MiB [default: half of the memory of the machine or the cgroup, at most 2560]
    #[arg(long, value_name = "MB")]
    memory_budget_mb: Option<u32>,
    /// Declare that the data directory was restored from a copy, so that it catches up before it votes. For one start
    #[arg(long)]
    old_disk: bool,
    /// Give up the data directory with this storage ID, which the error about a changed mount names
    #[arg(long, value_name = "ID", value_parser = |text: &str| u64::from_str_radix(text, 16))]
    abandon_storage: Option<u64>,
    /// Allow listening beyond loopback without TLS. Any host can then read, write and administer
    #[arg(long)]
    insecure: bool,
    /// For tests: inject the faults of this JSON file, which is reread on SIGUSR1
    #[arg(long, value_name = "FILE")]
    fault_file: Option<PathBuf>,
    /// Override any key of the config file, such as witness.contact_grace=500ms. Repeatable
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<String>,
    #[command(flatten)]
    tls: TlsOptions,
    #[command(flatten)]
    log: LogOptions,
    #[command(flatten)]
    witness: WitnessArgs,
}

impl NodeArguments {
    /// Returns the validated settings of the config file, `--set` and the other flags, in rising precedence.
    pub fn load_config(self) -> Result<NodeConfig, NodeError> {
        let mut table = Table::new();
        let mut config = NodeConfig::default();
        if let Some(path) = &self.config {
            // Only a direct conversion reports the line of an invalid key.
            config = load_toml_file(path)?;
            table = load_toml_file(path)?;
        }
        for setting in &self.settings {
            config = apply_setting(&mut table, setting)
                .map_err(|reason| NodeError::InvalidConfig(format!("--set {setting}: {}", reason.trim_end())))?;
        }
        config.storage.memory_budget_mb = self.memory_budget_mb.or(config.storage.memory_budget_mb);
        let config = NodeConfig {
            node_id: self.node_id.or(config.node_id),
            rack: self.rack.unwrap_or(config.rack),
            data_dir: self.data_dir.unwrap_or(config.data_dir),
            client_address: self.client_address.unwrap_or(config.client_address),
            peer_address: self.peer_address.unwrap_or(config.peer_address),
            health_address: self.health_address.or(config.health_address),
            metrics_address: self.metrics_address.or(config.metrics_address),
            marker_file: self.marker_file.or(config.marker_file),
            fault_file: self.fault_file.or(config.fault_file),
            insecure: self.insecure || config.insecure,
            is_old_disk: self.old_disk,
            abandoned_storage_id: self.abandon_storage,
            witness: self.witness.apply_to(config.witness),
            tls: self.tls.merge_with(config.tls),
            log: self.log.merge_with(config.log),
            ..config
        };
        config.validate()?;
        Ok(config)
    }
}

/// Stores `KEY=VALUE` in `table`, and returns the resulting config. A value that is not valid TOML is a string.
fn apply_setting(table: &mut Table, setting: &str) -> Result<NodeConfig, String> {
    let (path, text) = setting.split_once('=').ok_or("expected KEY=VALUE")?;
    let mut keys = path.trim().split('.');
    let last_key = keys.next_back().unwrap_or_default();
    let mut parent = &mut *table;
    for key in keys {
        let value = parent.entry(key).or_insert_with(|| Table::new().into());
        parent = value.as_table_mut().ok_or_else(|| format!("{key} is not a table"))?;
    }
    parent.insert(last_key.into(), text.trim().parse().unwrap_or_else(|_| Value::from(text.trim())));
    table.clone().try_into().map_err(|error| error.to_string())
}
