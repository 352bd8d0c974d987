//! The state of a simulation, and its event loop.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use twinlog_cluster::{build_initial_metadata, build_initial_registers};
use twinlog_consensus::{Generation, GroupId};
use twinlog_proto::v1::{ClusterMetadata, NodeInfo};
use xxhash_rust::xxh3::Xxh3;

use crate::{
    Fault, FaultId, SimulationConfig, Target, Violation,
    backup::{RestoreCalls, SimulatedBackup},
    checker::Checker,
    client::Clients,
    consumers::Consumers,
    copy::NodeCopy,
    event::{Event, EventQueue},
    library_client::LibraryClients,
    link::Links,
    machines::Machines,
    node::Node,
    operator::Operator,
    store::Store,
    violation::{require, violation},
};

/// The period at which [`Simulation::run_until`] evaluates its condition, for each 100 nodes.
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A simulated cluster with its clients, its store and its checkers.
///
/// Every method that advances the time returns the first [`Violation`], which ends the simulation.
pub struct Simulation {
    pub(crate) config: SimulationConfig,
    /// Set in a benchmark, which also leaves out the random misbehavior of streams, clients and loops.
    pub(crate) machines: Option<Machines>,
    /// The calls per second of a benchmark's load, while that runs.
    pub(crate) benchmark_rate: Option<f64>,
    pub(crate) now: Duration,
    pub(crate) random: SmallRng,
    pub(crate) events: EventQueue,
    pub(crate) nodes: Vec<Node>,
    pub(crate) copies: BTreeMap<FaultId, NodeCopy>,
    pub(crate) links: Links,
    pub(crate) store: Store,
    pub(crate) clients: Clients,
    pub(crate) library: LibraryClients,
    pub(crate) consumers: Consumers,
    pub(crate) operator: Operator,
    pub(crate) backup: Option<Box<SimulatedBackup>>,
    pub(crate) restore_calls: RestoreCalls,
    pub(crate) checker: Checker,
    /// Every version of the metadata. A node's disk holds only the number of its version.
    pub(crate) metadata_versions: BTreeMap<u64, Arc<ClusterMetadata>>,
    pub(crate) faults: BTreeMap<FaultId, Fault>,
    pub(crate) fault_count: u64,
    /// Set once a fault has started after which any side of a cut may get a group.
    pub(crate) has_had_other_fault: bool,
    /// For each group, generation and offset of a lost record, a node that has had it since the last fault of a disk.
    pub(crate) restorable_offsets: BTreeMap<(u32, Generation, u64), u32>,
    /// The requests and replies that a cut holds back until it ends, with their sender and receiver.
    pub(crate) stalled_messages: Vec<(Target, Target, Event)>,
    pub(crate) statistics: Statistics,
    /// A hash of every frame and its time.
    pub(crate) digest: Xxh3,
}

/// What happened in a simulation. Callers may reset it between phases.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    /// Counts by name: faults by kind, replies by result, and work of the nodes and the store.
    pub counts: BTreeMap<&'static str, u64>,
    /// The longest time from the first attempt of an append to its acknowledgement, unless it requires two copies.
    pub max_append_latency: Duration,
}

impl Statistics {
    /// Returns the count of `name`, or 0.
    pub fn get_count(&self, name: &str) -> u64 {
        self.counts.get(name).copied().unwrap_or(0)
    }

    /// Adds `amount` to the count of `name`.
    pub fn add_count(&mut self, name: &'static str, amount: u64) {
        *self.counts.entry(name).or_default() += amount;
    }
}

impl Simulation {
    /// Formats the disks, initializes the cluster, and starts the nodes and the load.
    pub fn start(config: SimulationConfig) -> Result<Self, Violation> {
        Self::start_at(config, Duration::ZERO)
    }

    pub(crate) fn start_at(config: SimulationConfig, now: Duration) -> Result<Self, Violation> {
        Self::start_on_machines(config, now, None)
    }

    pub(crate) fn start_on_machines(
        config: SimulationConfig,
        now: Duration,
        machines: Option<Machines>,
    ) -> Result<Self, Violation> {
        let mut simulation = Self {
            machines,
            benchmark_rate: None,
            now,
            random: SmallRng::seed_from_u64(config.seed),
            events: EventQueue::default(),
            nodes: (0..config.node_count).map(|_| Node::default()).collect(),
            copies: BTreeMap::new(),
            links: Links::default(),
            store: Store::default(),
            clients: Clients::new(&config),
            library: LibraryClients::default(),
            consumers: Consumers::default(),
            operator: Operator::default(),
            backup: None,
            restore_calls: RestoreCalls::default(),
            checker: Checker::new(config.group_count as usize, config.format_version),
            metadata_versions: BTreeMap::new(),
            faults: BTreeMap::new(),
            fault_count: 0,
            has_had_other_fault: false,
            restorable_offsets: BTreeMap::new(),
            stalled_messages: Vec::new(),
            statistics: Statistics::default(),
            digest: Xxh3::new(),
            config,
        };
        simulation.start_relays();
        simulation.initialize_cluster()?;
        for (node_id, capacity_bytes) in (0..).zip(simulation.config.disk_capacities.clone()) {
            simulation.set_disk_capacity(node_id, capacity_bytes);
        }
        simulation.create_library_clients();
        simulation.start_consumers();
        simulation.schedule(Duration::ZERO, Event::CreateOperation);
        Ok(simulation)
    }

    fn initialize_cluster(&mut self) -> Result<(), Violation> {
        let mut infos = Vec::new();
        for node_id in 0..self.config.node_count {
            let (_, recovery, _) = self.open_storage(node_id).map_err(|error| violation!(Stability, "{error}"))?;
            let rack = format!("rack-{}", node_id % 2);
            infos.push(NodeInfo { node_id, rack, storage_id: recovery.storage_id.0, ..NodeInfo::default() });
            let delay = self.draw_duration(Duration::from_millis(20));
            self.schedule(delay, Event::StartProcess { node_id });
        }
        let mut metadata = build_initial_metadata(&infos, self.config.group_count, 1)
            .map_err(|error| violation!(Stability, "{error}"))?;
        metadata.retention = Some(self.config.retention);
        metadata.format_version = self.config.format_version.get_number();
        for (group, placement) in (0..).zip(&metadata.groups) {
            placement
                .list_node_ids()
                .for_each(|node_id| self.nodes[node_id as usize].hosted_groups.extend([GroupId(group)]));
        }
        self.store.create_registers(build_initial_registers(&metadata).into_iter().map(|(_, register)| register));
        self.store_metadata(metadata);
        Ok(())
    }

    /// Returns the simulated time since the start.
    pub fn get_time(&self) -> Duration {
        self.now
    }

    /// Returns the counts since the last call, and resets them.
    pub fn take_statistics(&mut self) -> Statistics {
        std::mem::take(&mut self.statistics)
    }

    /// Returns the newest metadata.
    pub fn get_metadata(&self) -> &Arc<ClusterMetadata> {
        self.metadata_versions.last_key_value().expect("the cluster is initialized").1
    }

    /// Returns the lowest offset of `group` that no committed trim has dropped.
    pub fn get_start_offset(&self, group: u32) -> u64 {
        self.checker.get_history(group as usize).1.start_offset
    }

    /// Executes the events of the next `duration`.
    pub fn run_for(&mut self, duration: Duration) -> Result<(), Violation> {
        let end_time = self.now + duration;
        while self.run_next_event(end_time)? {}
        self.now = end_time;
        Ok(())
    }

    /// Runs until `condition` holds. It is a violation of liveness if that takes longer than `timeout`.
    pub fn run_until(
        &mut self,
        description: &str,
        timeout: Duration,
        condition: impl FnMut(&mut Self) -> Result<bool, Violation>,
    ) -> Result<(), Violation> {
        require!(self.try_run_until(timeout, condition)?, Liveness, "no success after {timeout:?}: {description}");
        Ok(())
    }

    /// Runs until `condition` holds, or returns false after `timeout`.
    pub(crate) fn try_run_until(
        &mut self,
        timeout: Duration,
        mut condition: impl FnMut(&mut Self) -> Result<bool, Violation>,
    ) -> Result<bool, Violation> {
        let deadline = self.now + timeout;
        while !condition(self)? {
            if self.now >= deadline {
                return Ok(false);
            }
            self.run_for(POLL_INTERVAL * self.config.node_count.div_ceil(100))?;
        }
        Ok(true)
    }

    /// Executes the next event. Returns false if there is none up to `end_time`.
    pub(crate) fn run_next_event(&mut self, end_time: Duration) -> Result<bool, Violation> {
        let Some((time, event)) = self.events.pop_until(end_time) else { return Ok(false) };
        self.now = time;
        match event {
            Event::StartProcess { node_id } => self.start_process(node_id)?,
            Event::KillProcess(process) => self.kill_process(process),
            Event::StepProcess(process) => {
                self.handle_step_event(process)?;
                self.send_takeover_notices(process);
            }
            Event::DeliverInput(process, input) => self.deliver_input(process, input),
            Event::RunJob(process, job) => self.run_job(process, job),
            Event::StepCopy(fault_id) => self.step_copy(fault_id)?,
            Event::PollMetadata(process) => self.poll_metadata(process),
            Event::DeliverMetadata { node_id, version } => self.deliver_metadata(node_id, version),
            Event::CompleteMetadataPoll { process, start_time, version } => {
                self.complete_metadata_poll(process, start_time, version)
            }
            Event::Dial { process, peer_id, kind } => self.dial_peer(process, peer_id, kind),
            Event::DeliverPacket { connection_id, receiver_side } => self.deliver_packets(connection_id, receiver_side),
            Event::QueueStoreRequest(request) => self.queue_store_request(request),
            Event::ExecuteStoreRequest(request) => self.execute_store_request(request),
            Event::DeliverStoreReply { process, request_time, input } => {
                self.deliver_store_reply(process, request_time, input);
            }
            Event::Relay(index, event) => self.handle_relay_event(index, event),
            Event::CreateOperation => self.create_operations()?,
            Event::CreateBenchmarkCall => self.create_benchmark_call()?,
            Event::RetryOperation { operation_id, attempt_count } => self.retry_operation(operation_id, attempt_count),
            Event::DeliverCall { operation_id, node_id } => self.deliver_call(operation_id, node_id),
            Event::DeliverReply { operation_id, node_id, result } => {
                self.handle_backup_reply(operation_id, &result);
                self.handle_reply(operation_id, node_id, *result)
            }
            Event::DeliverChannelMessage { node_id, message } => self.deliver_channel_message(node_id, message),
            Event::Library(event) => self.handle_library_event(event)?,
            Event::CheckCut(fault_id) => self.check_cut(fault_id)?,
            Event::EndFault(fault_id) => self.end_fault(fault_id),
            Event::StepBackup => self.step_backup()?,
            Event::StepConsumers => self.step_consumers()?,
            Event::RunController => self.run_controller()?,
        }
        Ok(true)
    }

    pub(crate) fn schedule(&mut self, delay: Duration, event: Event) {
        self.events.push(self.now + delay, event);
    }

    /// Returns a duration below `limit`, uniformly distributed.
    pub(crate) fn draw_duration(&mut self, limit: Duration) -> Duration {
        Duration::from_nanos(self.random.random_range(0..=limit.as_nanos() as u64))
    }

    /// Returns a duration near `typical`, or in 2% of the calls one of up to 20 times that, or a benchmark's factor.
    pub(crate) fn draw_latency(&mut self, typical: Duration) -> Duration {
        let tail_factor = self.machines.as_ref().map_or(20, |machines| machines.latency_tail_factor);
        let limit = if self.random.random_ratio(1, 50) { typical * tail_factor } else { typical };
        typical / 2 + self.draw_duration(limit)
    }
}
