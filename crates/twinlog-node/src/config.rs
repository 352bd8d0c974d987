//! The settings of a node. docs/reference/configuration.md describes each.

use std::{path::PathBuf, time::Duration};

use serde::Deserialize;
use twinlog_cluster::ControllerConfig;
use twinlog_net::{ConnectionLimits, LogOptions, TlsOptions, parse_address};
use twinlog_shard::ShardConfig;
use twinlog_storage::StorageConfig;
use twinlog_witness::WitnessConfig;

use crate::{MemoryPlan, NodeError};

const MEBIBYTE: u64 = 1 << 20;
const MAX_RACK_BYTES: usize = 64;
/// The shard, its WAL, its background jobs and the client thread can then all run at once.
const MIN_CPUS_FOR_CLIENT_THREAD: usize = 4;
/// With a longer one, forwarding nodes would take this node for silent, and only once it is busy.
const MAX_CLIENT_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// A stream gets half of this, which must hold a message, its calls and the budget's headroom.
const MIN_BUFFER_PER_ADDRESS_MB: u32 = 24;

/// The contents of a node's config file.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeConfig {
    /// Required.
    pub node_id: Option<u32>,
    /// Required.
    pub rack: String,
    /// Required.
    pub data_dir: PathBuf,
    /// The `HOST:PORT` at which clients reach the gRPC services. Port 0 selects a free port.
    pub client_address: String,
    /// The `HOST:PORT` at which other nodes reach the replication listener. Port 0 selects a free port.
    pub peer_address: String,
    /// The address to bind, if it differs from `client_address`.
    pub client_listen_address: Option<String>,
    /// The address to bind, if it differs from `peer_address`.
    pub peer_listen_address: Option<String>,
    /// Where `/metrics`, `/healthz` and `/readyz` are served. Off if unset.
    pub metrics_address: Option<String>,
    /// Where `/healthz` and `/readyz` are served without TLS. Off if unset.
    pub health_address: Option<String>,
    /// The restart marker (R10). The default is a file in `/dev/shm`.
    pub marker_file: Option<PathBuf>,
    /// Turns fault injection on.
    pub fault_file: Option<PathBuf>,
    /// Allows listening beyond loopback without TLS.
    pub insecure: bool,
    /// Declares that the data directory was restored from a copy (R10). It applies to one restore, so it is only a flag.
    #[serde(skip)]
    pub is_old_disk: bool,
    /// The storage ID of a data directory that may be replaced although a mount has changed. It is only a flag.
    #[serde(skip)]
    pub abandoned_storage_id: Option<u64>,
    /// The mean time between two checks of the store for newer cluster metadata.
    #[serde(with = "humantime_serde")]
    pub metadata_poll_interval: Duration,
    /// The threads that serve clients while the shard's thread is busy. With 0, the shard's thread always does.
    ///
    /// One thread raises the rate that holds 10 ms by a third or more. Its hand-offs cost CPU time, so the default is 0
    /// on a machine with few CPUs (journal/node/node-speed.md).
    pub client_threads: u8,
    /// How long a client thread may leave its sockets unread, so that more messages share a wake-up. A higher value saves
    /// CPU time and adds latency (journal/node/front-end.md).
    #[serde(with = "humantime_serde")]
    pub client_poll_interval: Duration,
    pub witness: WitnessConfig,
    pub shard: ShardConfig,
    pub storage: StorageSettings,
    pub controller: ControllerConfig,
    pub limits: ClientLimits,
    pub tls: TlsOptions,
    pub log: LogOptions,
}

impl Default for NodeConfig {
    fn default() -> Self {
        Self {
            node_id: None,
            rack: String::new(),
            data_dir: PathBuf::new(),
            client_address: "127.0.0.1:7400".into(),
            peer_address: "127.0.0.1:7401".into(),
            client_listen_address: None,
            peer_listen_address: None,
            metrics_address: None,
            health_address: None,
            marker_file: None,
            fault_file: None,
            insecure: false,
            is_old_disk: false,
            abandoned_storage_id: None,
            metadata_poll_interval: Duration::from_secs(10),
            client_threads: std::thread::available_parallelism()
                .is_ok_and(|count| count.get() >= MIN_CPUS_FOR_CLIENT_THREAD)
                .into(),
            client_poll_interval: Duration::from_micros(500),
            witness: WitnessConfig::default(),
            shard: ShardConfig::default(),
            storage: StorageSettings::default(),
            controller: ControllerConfig::default(),
            limits: ClientLimits::default(),
            tls: TlsOptions::default(),
            log: LogOptions::default(),
        }
    }
}

/// The `[storage]` table. An unset key has the default of [`StorageConfig`]. `mb` stands for 2^20 bytes.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StorageSettings {
    pub memory_budget_mb: Option<u32>,
    pub min_free_disk_mb: Option<u32>,
    pub checkpoint_mb: Option<u32>,
    pub compaction_mb_per_s: Option<u32>,
    pub transfer_mb_per_s: Option<u32>,
    pub scrub_mb_per_s: Option<u32>,
    pub tail_disk_percent: Option<u32>,
    #[serde(with = "humantime_serde")]
    pub scrub_interval: Option<Duration>,
    /// For fault tests: a few megabytes then cause checkpoints, merges, WAL recycling and chunked transfers.
    /// It is off because it multiplies the file operations.
    pub small_files: bool,
    /// Gives the large flushes of a busy node parity instead of a second copy, which saves a quarter of its written bytes. It is off
    /// because two corrupt pages of a stripe then lose records. Turn it on if the disk limits the rate (journal/storage/wal-parity.md).
    pub wal_parity: bool,
}

impl StorageSettings {
    /// Returns the settings with their defaults filled in.
    pub fn create_storage_config(&self, plan: MemoryPlan) -> StorageConfig {
        let mut config = StorageConfig { memory_budget_bytes: plan.storage_bytes, ..StorageConfig::default() };
        config.key_filter_bytes = Some(config.get_key_filter_bytes() + plan.extra_filter_bytes);
        config.min_striped_flush_bytes = self.wal_parity.then_some(if self.small_files { 384 } else { 6 << 10 });
        if self.small_files {
            (config.checkpoint_bytes, config.segment_bytes, config.segment_merge_count) = (128 << 10, 64 << 10, 3);
            (config.unmerged_segment_count, config.small_run_merge_count, config.min_base_segment_count) = (0, 4, 8);
            (config.min_wal_file_bytes, config.max_wal_file_bytes) = (32 << 10, 128 << 10);
            config.state_sync_chunk_bytes = 16 << 10;
            config.move_delay = Duration::from_millis(200);
        }
        for (setting, field) in [
            (self.min_free_disk_mb, &mut config.min_free_disk_bytes),
            (self.checkpoint_mb, &mut config.checkpoint_bytes),
            (self.compaction_mb_per_s, &mut config.compaction_bytes_per_second),
            (self.transfer_mb_per_s, &mut config.state_sync_bytes_per_second),
            (self.scrub_mb_per_s, &mut config.scrub_bytes_per_second),
        ] {
            *field = setting.map_or(*field, convert_to_bytes);
        }
        config.scrub_interval = self.scrub_interval.unwrap_or(config.scrub_interval);
        config.tail_disk_percent = self.tail_disk_percent.map_or(config.tail_disk_percent, u64::from);
        config
    }
}

/// The `[limits]` table: what clients may occupy on a node.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClientLimits {
    pub max_connections: usize,
    pub max_connections_per_address: usize,
    /// In a cluster with more nodes, forwarded calls and credits pass through a relay (journal/node/forwarding.md).
    pub max_mesh_nodes: usize,
    /// The requests and replies of all clients. The default follows the memory budget.
    pub max_buffer_mb: Option<u32>,
    /// The requests and replies of one IP address.
    pub max_buffer_per_address_mb: u32,
    /// How long a call whose client reads nothing keeps its replies while the buffers are nearly full.
    #[serde(with = "humantime_serde")]
    pub stalled_reader_timeout: Duration,
}

impl Default for ClientLimits {
    fn default() -> Self {
        Self {
            max_connections: 16_384,
            max_connections_per_address: 4096,
            max_mesh_nodes: 64,
            max_buffer_mb: None,
            max_buffer_per_address_mb: 64,
            stalled_reader_timeout: Duration::from_secs(5),
        }
    }
}

impl ClientLimits {
    /// Returns the limits on the buffered bytes of the node and of one address.
    pub(crate) fn get_buffer_limits(&self, plan: MemoryPlan) -> (usize, usize) {
        let address_bytes = convert_to_bytes(self.max_buffer_per_address_mb);
        // By default, one address leaves capacity for the others.
        let max_address_bytes =
            if self.max_buffer_mb.is_some() { plan.buffer_bytes } else { plan.buffer_bytes / 4 * 3 };
        (plan.buffer_bytes as usize, address_bytes.min(max_address_bytes) as usize)
    }

    pub(crate) fn get_connection_limits(&self) -> ConnectionLimits {
        ConnectionLimits {
            max_connections: self.max_connections,
            max_connections_per_address: self.max_connections_per_address,
        }
    }
}

pub(crate) fn convert_to_bytes(mebibytes: u32) -> u64 {
    u64::from(mebibytes) * MEBIBYTE
}

impl NodeConfig {
    /// Returns the memory budget and its division.
    pub fn plan_memory(&self) -> MemoryPlan {
        MemoryPlan::new(
            self.storage.memory_budget_mb.map(convert_to_bytes),
            self.limits.max_buffer_mb.map(convert_to_bytes),
        )
    }

    /// Checks the settings without touching a file or a socket, and returns the node ID.
    pub fn validate(&self) -> Result<u32, NodeError> {
        let node_id = self.check_required_settings().map_err(NodeError::InvalidConfig)?;
        self.check_addresses().and_then(|()| self.check_ranges()).map_err(NodeError::InvalidConfig)?;
        self.shard.validate().map_err(|error| NodeError::InvalidConfig(format!("shard.{error}")))?;
        self.witness.validate()?;
        Ok(node_id)
    }

    fn check_required_settings(&self) -> Result<u32, String> {
        let node_id = self.node_id.ok_or("node_id (--node-id) is required")?;
        if self.rack.is_empty() {
            return Err("rack (--rack) is required".into());
        }
        if self.rack.len() > MAX_RACK_BYTES || !self.rack.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(format!(
                "rack {:?} must be at most {MAX_RACK_BYTES} ASCII characters without spaces",
                self.rack
            ));
        }
        if self.data_dir.as_os_str().is_empty() {
            return Err("data_dir (--data-dir) is required".into());
        }
        Ok(node_id)
    }

    fn check_addresses(&self) -> Result<(), String> {
        for (name, address) in [("client", &self.client_address), ("peer", &self.peer_address)] {
            let (host, _) = parse_address(address).map_err(|error| format!("{name}_address: {error}"))?;
            if host.parse::<std::net::IpAddr>().is_ok_and(|host| host.is_unspecified()) {
                return Err(format!(
                    "{name}_address {address} must be an address that other hosts can dial; \
                     set {name}_listen_address to bind all interfaces"
                ));
            }
        }
        for address in
            [&self.client_listen_address, &self.peer_listen_address, &self.metrics_address, &self.health_address]
        {
            address.as_deref().map(parse_address).transpose().map_err(|error| error.to_string())?;
        }
        Ok(())
    }

    fn check_ranges(&self) -> Result<(), String> {
        if self.client_poll_interval > MAX_CLIENT_POLL_INTERVAL {
            let interval = self.client_poll_interval;
            return Err(format!("client_poll_interval is {interval:?}, expected at most {MAX_CLIENT_POLL_INTERVAL:?}"));
        }
        let limits = &self.limits;
        let address_mb = u128::from(limits.max_buffer_per_address_mb);
        let get_setting = |setting: Option<u32>| setting.map_or(u128::MAX, u128::from);
        let minimums = [
            ("storage.memory_budget_mb", get_setting(self.storage.memory_budget_mb), 1),
            ("storage.checkpoint_mb", get_setting(self.storage.checkpoint_mb), 1),
            ("storage.compaction_mb_per_s", get_setting(self.storage.compaction_mb_per_s), 1),
            ("storage.transfer_mb_per_s", get_setting(self.storage.transfer_mb_per_s), 1),
            ("metadata_poll_interval in ms", self.metadata_poll_interval.as_millis(), 10),
            ("controller.poll_interval in ms", self.controller.poll_interval.as_millis(), 10),
            ("limits.max_connections", limits.max_connections as u128, 1),
            ("limits.max_connections_per_address", limits.max_connections_per_address as u128, 1),
            ("limits.max_buffer_per_address_mb", address_mb, MIN_BUFFER_PER_ADDRESS_MB.into()),
            ("limits.stalled_reader_timeout in ms", limits.stalled_reader_timeout.as_millis(), 100),
            ("limits.max_buffer_mb", get_setting(limits.max_buffer_mb), address_mb),
        ];
        match minimums.into_iter().find(|(_, value, minimum)| value < minimum) {
            Some((name, value, minimum)) => Err(format!("{name} is {value}, expected at least {minimum}")),
            None => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn client_poll_interval_in_the_wrong_unit_is_refused() {
        let config = NodeConfig { client_poll_interval: Duration::from_millis(500), ..NodeConfig::default() };
        assert_eq!(config.check_ranges(), Err("client_poll_interval is 500ms, expected at most 10ms".into()));
    }
}
