//! Measures a large cluster through one fault, in simulated time, with a store of limited capacity.
//!
//! A node's speed does not depend on its work, so the figures show what the nodes wait for, and not what they compute.

mod load;
mod report;
mod slow_nodes;
#[cfg(test)]
mod tests;

use std::{ops::Range, time::Duration};

use clap::{Parser, ValueEnum, value_parser};
pub(crate) use load::{CALL_TIMEOUT, CallSample};
pub use report::{BenchmarkReport, LatencySummary, PhaseReport};
pub use slow_nodes::{SlowNodeOptions, SlowNodeReport, SlownessCause, run_slow_node_benchmark};
use twinlog_cluster::MetadataChange;
use twinlog_consensus::{GroupState, ReplicationSet};
use twinlog_proto::{BOTH_RACKS, v1::ClusterMetadata};
use twinlog_shard::ShardConfig;
use twinlog_storage::StorageConfig;
use twinlog_witness::{Backend, WitnessConfig};

use crate::{
    Fault, Simulation, SimulationConfig, Target, Violation,
    event::Event,
    machines::Machines,
    store_capacity::{StoreCosts, StoreQueue},
    violation::{require, violation},
};

const SECOND: Duration = Duration::from_secs(1);
/// The nodes run this long before the load, so that their start has no effect on it.
const IDLE_DURATION: Duration = Duration::from_millis(1500);
const WARM_UP_DURATION: Duration = Duration::from_millis(300);
/// The takeover phase lasts a second, or until this long after the last fence.
const MIN_SETTLING_DURATION: Duration = Duration::from_millis(500);
const EARLIER_PAUSE_LEAD: Duration = Duration::from_secs(2);
const CATCH_UP_PAUSE_DELAY: Duration = Duration::from_millis(50);
const PHASE_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// The fault of a benchmark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum BenchmarkFault {
    /// The link between the racks drops all traffic
    Cut,
    /// The first node of the rack stops, as with SIGSTOP
    NodeHang,
    /// The first node of the rack loses power
    NodeLoss,
    /// Every node of the rack stops
    RackHang,
    /// Every node of the rack loses power
    RackLoss,
}

/// One of the two racks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum BenchmarkRack {
    /// The preferred rack
    A,
    B,
}

/// Where the preferred leaders are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum BenchmarkLeaderRack {
    A,
    B,
    Both,
}

/// The store of a benchmark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum BenchmarkStore {
    Cas,
    Etcd,
}

/// The network and the disks of a benchmark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Hardware {
    /// Virtual machines on shared hosts: a round trip of 2.2 ms with a long tail, and flushes of 0.7 ms
    Shared,
    /// Dedicated machines: a round trip of 0.2 ms, or 1.2 ms to the witness, and flushes of 0.5 ms
    Dedicated,
}

/// Measure the latency and the store's load through one fault, in simulated time
#[derive(Clone, Debug, Parser)]
pub struct BenchmarkOptions {
    #[arg(long = "nodes", default_value_t = 600, value_parser = value_parser!(u32).range(2..))]
    pub node_count: u32,
    #[arg(long = "groups", default_value_t = 4000, value_parser = value_parser!(u32).range(1..))]
    pub group_count: u32,
    /// Appends per second
    #[arg(long, default_value_t = 150_000, value_parser = value_parser!(u32).range(1..))]
    pub rate: u32,
    #[arg(long = "clients", default_value_t = 66, value_parser = value_parser!(u32).range(1..))]
    pub client_count: u32,
    #[arg(long, value_enum, default_value_t = BenchmarkFault::Cut)]
    pub fault: BenchmarkFault,
    /// The rack in which the fault strikes
    #[arg(long, value_enum, default_value_t = BenchmarkRack::A)]
    pub rack: BenchmarkRack,
    /// For how long the load runs before the fault. A backlog that is less than half of a memtable is sent as entries
    #[arg(long, default_value_t = 500, value_parser = value_parser!(u64).range(1..))]
    pub healthy_ms: u64,
    /// The size of a full memtable, in MiB. The default lets 2,000 nodes fit into memory
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u64).range(1..=1024))]
    pub checkpoint_mb: u64,
    /// For how long the fault continues after the takeover
    #[arg(long, default_value_t = 500, value_parser = value_parser!(u64).range(1..))]
    pub one_copy_ms: u64,
    /// The bandwidth of each direction of the rack link in the catch-up [default: unlimited]
    #[arg(long, value_parser = value_parser!(u64).range(1..=1_000_000))]
    pub link_mbit_per_s: Option<u64>,
    /// Make each append a transfer to a random account
    #[arg(long = "transfers", requires = "skip_checks")]
    pub has_transfers: bool,
    /// The rack that has all preferred leaders
    #[arg(long, value_enum, default_value_t = BenchmarkLeaderRack::A)]
    pub leader_rack: BenchmarkLeaderRack,
    #[arg(long, value_enum, default_value_t = BenchmarkStore::Cas)]
    pub store: BenchmarkStore,
    /// Divides the store's capacity, so that a smaller cluster loads it as a large one does
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..))]
    pub store_slowdown: u32,
    /// The number of relays at the witness's site
    #[arg(long = "relays", default_value_t = 0)]
    pub relay_count: u32,
    #[arg(long, value_enum, default_value_t = Hardware::Shared)]
    pub hardware: Hardware,
    /// The number of nodes that have no CPU for a third of the time, in intervals of up to 20 ms
    #[arg(long = "starved-nodes", default_value_t = 0)]
    pub starved_node_count: u32,
    /// For how long four nodes of rack-b, as on one machine, are paused. That ends 2 s before the fault
    #[arg(long, default_value_t = 0)]
    pub earlier_pause_ms: u64,
    /// For how long four nodes of rack-a are paused, from 50 ms after the end of the fault
    #[arg(long, default_value_t = 0)]
    pub catch_up_pause_ms: u64,
    /// The typical duration of a loop iteration, and wait of a storage job for a CPU, as on saturated machines
    #[arg(long, default_value_t = 0)]
    pub iteration_us: u64,
    /// The share of the calls that go to one further key. The busiest node of a small cluster then has the load of a large one's
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u32).range(..=100))]
    pub hot_key_percent: u32,
    /// Check neither logs nor replies, which halves the running time and changes no figure
    #[arg(long)]
    pub skip_checks: bool,
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

impl Default for BenchmarkOptions {
    fn default() -> Self {
        Self::parse_from(["benchmark"])
    }
}

impl BenchmarkOptions {
    fn start_simulation(&self) -> Result<Simulation, Violation> {
        let (network_latency_us, disk_latency_us, witness_distance_us, latency_tail_factor) = match self.hardware {
            Hardware::Shared => (1100, 550, 0, 10),
            Hardware::Dedicated => (100, 400, 500, 3),
        };
        let config = SimulationConfig {
            shard: ShardConfig::default(),
            storage: StorageConfig {
                memory_budget_bytes: self.checkpoint_mb << 24,
                checkpoint_bytes: self.checkpoint_mb << 20,
                min_wal_file_bytes: 64 << 10,
                max_wal_file_bytes: 512 << 10,
                ..StorageConfig::default()
            },
            client_count: self.client_count as usize,
            request_rate: 0.0,
            transfer_share: f64::from(u8::from(self.has_transfers)),
            channel_message_loss: 0.0,
            network_latency: Duration::from_micros(network_latency_us),
            disk_latency: Duration::from_micros(disk_latency_us),
            relay_count: self.relay_count,
            ..SimulationConfig::new(self.seed, self.node_count, self.group_count)
        };
        let (backend, costs) = match self.store {
            BenchmarkStore::Cas => (Backend::Cas, StoreCosts::CAS_SERVICE),
            BenchmarkStore::Etcd => (Backend::Etcd, StoreCosts::ETCD),
        };
        // An odd step spreads the starved nodes over both racks.
        let starved_node_ids = (0..self.starved_node_count)
            .map(|index| (1 + index * ((self.node_count / self.starved_node_count) | 1)) % self.node_count);
        let machines = Machines {
            witness: WitnessConfig { backend, ..WitnessConfig::default() },
            store_queue: StoreQueue::new(costs, self.store_slowdown),
            witness_distance: Duration::from_micros(witness_distance_us),
            latency_tail_factor,
            skips_checks: self.skip_checks,
            starvation_intervals: starved_node_ids.map(|node_id| (node_id, Range::default())).collect(),
            iteration_duration: Duration::from_micros(self.iteration_us),
            hot_key_percent: self.hot_key_percent,
        };
        let mut simulation = Simulation::start_on_machines(config, Duration::ZERO, Some(machines))?;
        // No process has started yet, so this replaces the initial metadata.
        let mut metadata = ClusterMetadata::clone(simulation.get_metadata());
        let rack = match self.leader_rack {
            BenchmarkLeaderRack::A => &metadata.nodes[0].rack,
            BenchmarkLeaderRack::B => &metadata.nodes[1].rack,
            BenchmarkLeaderRack::Both => BOTH_RACKS,
        };
        let change = MetadataChange::SetLeaderRack(rack.to_owned());
        change.apply_to(&mut metadata).map_err(|error| violation!(Stability, "{error}"))?;
        simulation.store_metadata(metadata);
        // The existing clients would send each group's first call to its former primary.
        simulation.library = Default::default();
        simulation.create_library_clients();
        Ok(simulation)
    }

    fn list_failing_node_ids(&self) -> Vec<u32> {
        let node_ids = (self.rack as u32..self.node_count).step_by(2);
        let is_one_node = matches!(self.fault, BenchmarkFault::NodeHang | BenchmarkFault::NodeLoss);
        node_ids.take(if is_one_node { 1 } else { usize::MAX }).collect()
    }

    fn list_faults(&self) -> Vec<Fault> {
        let node_ids = self.list_failing_node_ids().into_iter();
        match self.fault {
            BenchmarkFault::Cut => vec![Fault::Cut { from: Target::Rack(0), to: Target::Rack(1) }],
            BenchmarkFault::NodeHang | BenchmarkFault::RackHang => {
                node_ids.map(|node_id| Fault::Pause { node_id }).collect()
            }
            BenchmarkFault::NodeLoss | BenchmarkFault::RackLoss => {
                node_ids.map(|node_id| Fault::PowerLoss { node_id }).collect()
            }
        }
    }
}

/// Runs a healthy phase, the fault and the catch-up under load.
pub fn run_benchmark(options: &BenchmarkOptions) -> Result<BenchmarkReport, Violation> {
    let mut simulation = options.start_simulation()?;
    // The check of a cut visits every node for every group. `solo_group_counts` shows its result instead.
    simulation.has_had_other_fault = true;
    simulation.run_for(IDLE_DURATION)?;
    simulation.run_until_paired()?;
    simulation.benchmark_rate = Some(options.rate.into());
    simulation.schedule(Duration::ZERO, Event::CreateBenchmarkCall);
    simulation.run_for(WARM_UP_DURATION)?;
    if options.earlier_pause_ms > 0 {
        let duration = Duration::from_millis(options.earlier_pause_ms);
        simulation.pause_machine((options.node_count / 2) | 1, duration);
        simulation.run_for(duration + EARLIER_PAUSE_LEAD.saturating_sub(Duration::from_millis(options.healthy_ms)))?;
    }
    let healthy = simulation.run_phase(|simulation| simulation.run_for(Duration::from_millis(options.healthy_ms)))?;

    let (fault_start_time, failing_node_ids) = (simulation.now, options.list_failing_node_ids());
    let affected_groups: Vec<u32> = (0..)
        .zip(&simulation.get_metadata().groups)
        .filter(|(_, placement)| placement.list_node_ids().any(|node_id| failing_node_ids.contains(&node_id)))
        .map(|(group, _)| group)
        .collect();
    for fault in options.list_faults() {
        simulation.start_fault(fault);
    }
    let mut fencing_duration = Duration::ZERO;
    let takeover = simulation.run_phase(|simulation| {
        let is_fenced = |simulation: &Simulation, group| simulation.find_solo_node_id(group).is_some();
        simulation.run_until_each_group(affected_groups, "fenced", is_fenced)?;
        fencing_duration = simulation.now - fault_start_time;
        simulation.run_for(SECOND.saturating_sub(fencing_duration).max(MIN_SETTLING_DURATION))
    })?;
    let one_copy = simulation.run_phase(|simulation| simulation.run_for(Duration::from_millis(options.one_copy_ms)))?;
    let fault_times = fault_start_time..simulation.now;
    let mut solo_group_counts = [0; 2];
    for node_id in (0..options.group_count).filter_map(|group| simulation.find_solo_node_id(group)) {
        solo_group_counts[node_id as usize % 2] += 1;
    }

    simulation.end_all_faults();
    let link_bytes_per_second = options.link_mbit_per_s.map(|mbit_per_s| mbit_per_s * 125_000);
    if let Some(bytes_per_second) = link_bytes_per_second {
        simulation.start_fault(Fault::RackBandwidth { bytes_per_second });
    }
    let fence_count = simulation.sum_metric("fences_started")?;
    let mut pairing_durations = [Duration::ZERO; 2];
    let catch_up = simulation.run_phase(|simulation| {
        let mut delay = Duration::ZERO;
        if options.catch_up_pause_ms > 0 {
            delay = CATCH_UP_PAUSE_DELAY;
            simulation.run_for(delay)?;
            simulation.pause_machine(options.node_count / 8 * 2, Duration::from_millis(options.catch_up_pause_ms));
        }
        let durations = simulation.run_until_paired()?;
        pairing_durations = [50, 90].map(|percent| delay + durations[(durations.len() - 1) * percent / 100]);
        Ok(())
    })?;
    let link_bytes = ["rack_0_link_bytes", "rack_1_link_bytes"].map(|name| simulation.statistics.get_count(name));
    let link_utilization = link_bytes_per_second.map(|bytes_per_second| {
        link_bytes[0].max(link_bytes[1]) as f64 / (bytes_per_second as f64 * catch_up.1.duration.as_secs_f64())
    });
    let catch_up_fence_count = simulation.sum_metric("fences_started")?.saturating_sub(fence_count);
    let end_time = simulation.now;
    simulation.benchmark_rate = None;
    while simulation.library.has_pending_calls() {
        simulation.run_for(POLL_INTERVAL)?;
    }

    let samples = &mut simulation.library.call_samples;
    // A call that was in flight when the fault began belongs to the takeover.
    for sample in samples.iter_mut().filter(|sample| sample.start_time + sample.latency > fault_times.start) {
        sample.start_time = sample.start_time.max(fault_times.start);
    }
    let [healthy, takeover, one_copy, catch_up] = [healthy, takeover, one_copy, catch_up]
        .map(|(times, phase)| PhaseReport { latencies: LatencySummary::summarize_calls(samples, &times), ..phase });
    let second_start_times = (0..).map(|index| fault_times.start + SECOND * index).take_while(|time| *time < end_time);
    let second_p99s =
        second_start_times.map(|time| LatencySummary::summarize_calls(samples, &(time..time + SECOND)).p99);
    Ok(BenchmarkReport {
        healthy,
        takeover,
        one_copy,
        catch_up,
        worst_second_p99: second_p99s.max().unwrap_or_default(),
        stall: LatencySummary::summarize_calls(samples, &fault_times).max,
        fencing_duration,
        pairing_durations,
        solo_group_counts,
        catch_up_fence_count,
        link_utilization,
    })
}

impl Simulation {
    /// Returns the interval in which `advance` has run, and a report that lacks the latencies.
    fn run_phase(
        &mut self,
        advance: impl FnOnce(&mut Self) -> Result<(), Violation>,
    ) -> Result<(Range<Duration>, PhaseReport), Violation> {
        let take_usage = |simulation: &mut Self| {
            simulation.machines.as_mut().expect("a benchmark has machines").store_queue.take_usage()
        };
        let start_time = self.now;
        take_usage(self);
        advance(self)?;
        let ((store_counts, busy_time), duration) = (take_usage(self), self.now - start_time);
        let store_utilization = busy_time.div_duration_f64(duration);
        Ok((start_time..self.now, PhaseReport { duration, store_counts, store_utilization, ..PhaseReport::default() }))
    }

    /// Pauses `first_node_id` and the next three nodes of its rack.
    fn pause_machine(&mut self, first_node_id: u32, duration: Duration) {
        for node_id in (first_node_id..self.config.node_count).step_by(2).take(4) {
            self.inject_fault(Fault::Pause { node_id }, duration);
        }
    }

    fn run_until_paired(&mut self) -> Result<Vec<Duration>, Violation> {
        self.run_until_each_group(0..self.config.group_count, "paired", Self::is_paired_on_placement)
    }

    /// Runs until `condition` has held for each of `groups`. Returns how long each has taken, in ascending order.
    fn run_until_each_group(
        &mut self,
        groups: impl IntoIterator<Item = u32>,
        description: &str,
        condition: impl Fn(&Self, u32) -> bool,
    ) -> Result<Vec<Duration>, Violation> {
        let (start_time, mut groups, mut durations) = (self.now, Vec::from_iter(groups), Vec::new());
        loop {
            let duration = self.now - start_time;
            durations.extend(groups.extract_if(.., |group| condition(self, *group)).map(|_| duration));
            let Some(group) = groups.first() else { return Ok(durations) };
            require!(duration < PHASE_TIMEOUT, Liveness, "group {group} is not {description} after {PHASE_TIMEOUT:?}");
            self.run_for(POLL_INTERVAL)?;
        }
    }

    fn is_paired_on_placement(&self, group: u32) -> bool {
        let node_ids = self.get_metadata().groups[group as usize].list_node_ids();
        let replicas: Vec<_> = node_ids.filter_map(|node_id| self.get_replica(node_id, group)).collect();
        matches!(replicas[..], [first, second] if first.get_epoch() == second.get_epoch())
            && replicas.iter().any(|replica| replica.get_status().group_state == GroupState::Paired)
    }

    fn find_solo_node_id(&self, group: u32) -> Option<u32> {
        match self.get_register(group)?.replication_set {
            ReplicationSet::Alone(replica_id) => Some(replica_id.node_id.0),
            ReplicationSet::Both(_) => None,
        }
    }
}
