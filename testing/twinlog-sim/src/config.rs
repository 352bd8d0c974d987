//! The parameters of a simulated cluster.

use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use twinlog_proto::{format::ClusterVersion, v1::RetentionPolicy};
use twinlog_shard::ShardConfig;
use twinlog_storage::StorageConfig;

use crate::clock::CLOCK_ERRORS_MS;

/// The shape, the settings and the load of a simulated cluster.
#[derive(Clone, Debug)]
pub struct SimulationConfig {
    pub seed: u64,
    /// Even node IDs are in the first rack.
    pub node_count: u32,
    pub group_count: u32,
    /// The version with which the cluster starts.
    pub format_version: ClusterVersion,
    pub shard: ShardConfig,
    pub storage: StorageConfig,
    pub retention: RetentionPolicy,
    /// A node, and by how many ms its wall clock is ahead for the whole run.
    pub wrong_clock: Option<(u32, i64)>,
    /// Whether the error of a node's wall clock applies to its whole rack.
    pub has_rack_clocks: bool,
    /// The capacity of each node's disk. A node beyond the end has no limit.
    pub disk_capacities: Vec<Option<u64>>,
    /// Whether one request in a hundred is a trim.
    pub has_client_trims: bool,
    /// Whether one append in five requires two copies.
    pub has_two_copy_appends: bool,
    /// Whether two consumers follow all groups. They need the newest format version.
    pub has_consumers: bool,
    pub client_count: usize,
    /// New requests per second, over all clients.
    pub request_rate: f64,
    /// The share of the requests that go through the dispatcher of the client library.
    pub library_share: f64,
    /// The share of the requests that are pages of scans.
    pub scan_share: f64,
    /// The share of requests that are pages of histories, or reads from a time.
    pub history_share: f64,
    /// The share of the appends with an idempotency key. As many have expiring records, and some repeat older requests.
    pub idempotency_share: f64,
    /// The share of the requests that use transfers, holds or seals.
    pub transfer_share: f64,
    /// Whether most of those use declared ledgers, and others declare those and change their accounts.
    pub has_ledgers: bool,
    /// The share of the messages with credits that are lost without a fault.
    pub channel_message_loss: f64,
    /// One value in a hundred is up to 30 times larger, and so exceeds a WAL file or a segment.
    pub max_value_bytes: usize,
    /// The keys of a group, besides a few hot ones. With more than 100, some appends have many records.
    pub cold_key_count: u32,
    /// Set if damage may hit the only copy of a record.
    pub allows_lost_records: bool,
    /// The typical one-way latency of the network. The tail reaches 20 times this value.
    pub network_latency: Duration,
    /// The typical duration of a storage job. The tail reaches 20 times this value.
    pub disk_latency: Duration,
    /// Whether the store returns the current value with a conflict, as etcd does and S3 does not.
    pub returns_conflicting_value: bool,
    /// The least time for which a claim holds off the other rack, as on S3.
    pub min_claim_timeout: Duration,
    /// The least time between two record writes of a node that wait for the call spacing, as in a large cluster.
    pub min_call_spacing: Duration,
    pub relay_count: u32,
    /// Whether a random schedule makes a node slow before most of its faults.
    pub has_slow_nodes: bool,
}

impl SimulationConfig {
    /// Returns a cluster with the default timeouts, and with tiny storage limits under a light load.
    pub fn new(seed: u64, node_count: u32, group_count: u32) -> Self {
        Self {
            seed,
            node_count,
            group_count,
            format_version: ClusterVersion::NEWEST,
            shard: ShardConfig { bulk_transfer_threshold_bytes: 2 << 10, ..ShardConfig::default() },
            storage: StorageConfig::new_for_simulation(),
            retention: RetentionPolicy::default(),
            wrong_clock: None,
            has_rack_clocks: seed.is_multiple_of(2),
            disk_capacities: Vec::new(),
            has_client_trims: true,
            has_two_copy_appends: true,
            has_consumers: false,
            client_count: 3,
            request_rate: 100.0,
            library_share: 0.0,
            scan_share: 0.0,
            history_share: 0.0,
            idempotency_share: 0.0,
            transfer_share: 0.0,
            has_ledgers: false,
            channel_message_loss: 0.02,
            max_value_bytes: 200,
            cold_key_count: 60,
            allows_lost_records: false,
            network_latency: Duration::from_micros(300),
            disk_latency: Duration::from_micros(500),
            returns_conflicting_value: true,
            min_claim_timeout: Duration::ZERO,
            min_call_spacing: Duration::ZERO,
            relay_count: 0,
            has_slow_nodes: false,
        }
    }

    /// Draws every parameter, so that each seed stresses another combination of limits.
    pub(crate) fn draw(seed: u64, random: &mut impl Rng) -> Self {
        let mut config =
            Self::new(seed, choose(random, &[2, 2, 3, 4, 4, 6]), choose(random, &[1, 1, 1, 2, 2, 3, 6, 16]));
        let shard = &mut config.shard;
        shard.tail_takeover = seed % 4 == 3;
        shard.leader_return_delay = Duration::from_millis(choose(random, &[300, 1000, 5000]));
        shard.max_rejoin_delay = Duration::from_millis(choose(random, &[100, 1000, 4000]));
        shard.maintenance_interval = Duration::from_millis(choose(random, &[200, 1000]));
        shard.producer_idle_timeout = Duration::from_millis(choose(random, &[150, 1000, 3_600_000]));
        shard.max_producers_per_group = choose(random, &[2, 1024, 1024]);
        shard.max_pending_call_bytes = choose(random, &[16 << 10, 64 << 20, 64 << 20]);
        shard.replication_window_bytes = choose(random, &[2 << 10, 8 << 20]);
        shard.catch_up_bytes_per_second = choose(random, &[64 << 10, 64 << 20]);
        shard.bulk_transfer_threshold_bytes = choose(random, &[256, 4 << 10, 1 << 20]);
        config.storage.checkpoint_bytes = choose(random, &[2 << 10, 8 << 10]);
        config.storage.state_sync_bytes_per_second = choose(random, &[128 << 10, 400 << 20]);
        config.retention.max_bytes = choose(random, &[0, 0, 4 << 10]);
        config.retention.max_age_ms = choose(random, &[0, 0, 1000, 4000]);
        config.shard.max_clock_offset = Duration::from_millis(choose(random, &[20, 20, 500]));
        let (node_id, error_ms) = (random.random_range(0..config.node_count), choose(random, &CLOCK_ERRORS_MS));
        config.wrong_clock = Some((node_id, choose(random, &[0, 0, error_ms])));
        config.client_count = choose(random, &[1, 3, 5]);
        config.request_rate = choose(random, &[5.0, 30.0, 60.0, 150.0]);
        config.max_value_bytes = choose(random, &[20, 200, 600]);
        config.cold_key_count = choose(random, &[10, 60, 60, 3000]);
        config.storage.memory_budget_bytes = choose(random, &[1 << 20, 16 << 20]);
        config.network_latency = Duration::from_micros(choose(random, &[50, 300, 2000]));
        config.disk_latency = Duration::from_micros(choose(random, &[100, 1000, 4000]));
        config.returns_conflicting_value = random.random();
        config.library_share = choose(random, &[0.2, 0.5, 0.9]);
        config.scan_share = 0.05;
        config.relay_count = (seed % 3) as u32;
        config.idempotency_share = choose(random, &[0.1, 0.4]);
        config.retention.idempotency_window_ms = choose(random, &[0, 200, 2000]);
        if seed % 4 == 3 || seed % 8 == 5 {
            config.format_version = ClusterVersion::OLDEST;
        }
        config
    }

    /// Adds the nodes and the format version that a bypass needs. Three seeds in four get transfers.
    pub(crate) fn add_slow_nodes(&mut self) {
        let random = &mut SmallRng::seed_from_u64(self.seed.rotate_left(8));
        self.has_slow_nodes = true;
        self.node_count = self.node_count.max(choose(random, &[4, 6, 6]));
        self.group_count = self.group_count.max(self.node_count / 2 + 1);
        self.request_rate = self.request_rate.max(60.0);
        self.format_version = ClusterVersion::NEWEST;
        // This repeats the draw for the added nodes.
        self.draw_disk_capacity();
        if random.random_ratio(3, 4) {
            self.draw_transfer_load();
        }
    }
}

/// Returns one of `values`, which must not be empty.
pub(crate) fn choose<T: Copy>(random: &mut impl Rng, values: &[T]) -> T {
    *values.choose(random).expect("values is not empty")
}
