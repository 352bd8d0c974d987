//! Creates a shard, with the replicas that storage has recovered (R10) and the initial ones of a new cluster.

use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use twinlog_consensus::{
    GroupId, HardState, LogIndex, LogSummary, NodeId, Pair, ProcessId, RecordState, RecoveredState, Replica, ReplicaId,
    StorageId, Verification,
};
use twinlog_proto::v1 as api;
use twinlog_storage::{DiskStatus, RecoveredReplica, Storage};
use twinlog_witness_scheduler::{ProbeConfig, ProbeScheduler, RecordSchedule, RegisterScheduler, SchedulerConfig};

use super::Shard;
use crate::catch_up::CatchUpScheduler;
use crate::config::ShardConfig;
use crate::context::ShardContext;
use crate::group::Group;
use crate::hard_state::{decode_hard_state, encode_hard_state};
use crate::interface::Now;
use crate::lifecycle::Lifecycle;
use crate::peers::FailureMonitor;
use crate::tail::TailHost;
use crate::time::{NodeClock, find_stored_timestamp_ms};
use crate::witness::{RollbackDriver, WitnessDriver};

/// At `cluster init` the nodes learn the metadata one after another, so the startup grace is this many times longer.
const INITIAL_GRACE_FACTOR: u32 = 10;

/// Everything that a [`Shard`] starts from.
pub struct ShardSetup {
    /// Must pass [`ShardConfig::validate`].
    pub config: ShardConfig,
    pub scheduler_config: SchedulerConfig,
    pub probe_config: ProbeConfig,
    pub record_schedule: RecordSchedule,
    pub process_id: ProcessId,
    /// Determines jitter and nonces.
    pub random_seed: u64,
    /// Must be cached durably.
    pub metadata: Arc<api::ClusterMetadata>,
    pub storage: Storage,
    /// The replicas that [`Storage::open`] recovered.
    pub replicas: Vec<RecoveredReplica>,
    /// The status that [`Storage::open`] reported for the node, or `RolledBack` if the operator says so (R10.1).
    pub disk_status: DiskStatus,
    /// The current time by the clock that continues the last [`crate::Output::SaveTime`] of an earlier process.
    pub saved_time: Option<crate::SavedTime>,
}

impl Shard {
    /// Returns the state of R17 that `storage` has recovered, unless it is unreadable.
    pub fn find_record_state(storage: &Storage) -> Option<RecordState> {
        RollbackDriver::decode_state(storage.get_node_state()).ok()
    }

    /// Restores the node's replicas, and creates the initial ones that it lacks.
    pub fn new(mut setup: ShardSetup, now: Now) -> Self {
        let mut random = SmallRng::seed_from_u64(setup.random_seed);
        let stored_timestamp_ms = find_stored_timestamp_ms(&setup.storage, &setup.replicas);
        let registers = RegisterScheduler::new(setup.scheduler_config, random.next_u64());
        let probes = ProbeScheduler::new(setup.probe_config, setup.metadata.nodes.len());
        let record_state = RollbackDriver::decode_state(setup.storage.get_node_state());
        let mut rollback = RollbackDriver::new(
            setup.process_id,
            setup.record_schedule,
            &setup.metadata,
            record_state.clone().unwrap_or_default(),
            setup.disk_status,
            random.next_u64(),
        );
        rollback.start_disk_check(now.monotonic, &setup.replicas);
        let mut peers = Default::default();
        let mut context = ShardContext {
            catch_up: CatchUpScheduler::new(&setup.config),
            tails: TailHost::recover(&mut setup.storage, &mut peers, setup.process_id, setup.disk_status),
            clock: NodeClock::new(now, setup.config.max_clock_offset, stored_timestamp_ms),
            witness: WitnessDriver::new(registers, probes, rollback),
            config: setup.config,
            process_id: setup.process_id,
            metadata: setup.metadata,
            storage: setup.storage,
            now,
            random,
            lifecycle: Lifecycle::Running,
            counters: Default::default(),
            stages: Default::default(),
            event_log: Default::default(),
            outputs: Default::default(),
            damage: Default::default(),

            peers,
            failure_monitor: FailureMonitor::new(now.monotonic),
            slowness: Default::default(),
            credit_order: Default::default(),
            entry_buffer: Vec::new(),
            calls: Default::default(),
            channels: Default::default(),
            scheduler: Default::default(),
            background: Default::default(),
            readiness: Default::default(),
            encoder: Default::default(),
            replica_outputs: Default::default(),
        };
        if let Err(cause) = record_state {
            context.fail_node(format!("the saved state of the node's record is unreadable: {cause}"));
        }
        context.adopt_metadata_format_version();
        context.tails.set_metadata(&context.metadata);
        context.channels.set_metadata(&context.metadata);
        context.clock.set_racks(&context.metadata, context.get_node_id());
        let mut shard = Self {
            context,
            groups: Default::default(),
            next_tick_at: now.monotonic,
            are_links_open: false,
            maintenance: Default::default(),
            generation_check: Default::default(),
            feeds: Default::default(),
            status_requests: Vec::new(),
            durable_admin_replies: Default::default(),
        };
        let grace_factor = if setup.replicas.is_empty() { INITIAL_GRACE_FACTOR } else { 1 };
        for mut replica in setup.replicas {
            replica.disk_status = replica.disk_status.max(setup.disk_status);
            shard.restore_replica(replica);
        }
        shard.create_initial_replicas(setup.disk_status);
        shard.update_needed_peers(shard.context.config.startup_grace.saturating_mul(grace_factor));
        if let Some(saved_time) = setup.saved_time {
            shard.context.clock.restore_saved_time(now, saved_time);
        }
        shard
    }

    fn restore_replica(&mut self, recovered: RecoveredReplica) {
        let group_id = recovered.group_id;
        let mut hard_state = match decode_hard_state(&recovered.hard_state, &recovered.summary) {
            Ok(hard_state) => hard_state,
            Err(cause) => {
                return self.context.fail_node(format!("group {group_id}: the hard state is unreadable: {cause}"));
            }
        };
        let log_generation = recovered.summary.get_last_epoch_start().map(|start| start.generation);
        let detached_generation = self.context.storage.get_detached_generation(group_id);
        hard_state.restore_generation(log_generation.max(detached_generation).unwrap_or_default());
        let state = RecoveredState {
            hard_state,
            log: recovered.summary,
            commit_index: recovered.applied_index,
            disk_verification: match recovered.disk_status {
                DiskStatus::Intact => Verification::Verified,
                DiskStatus::Unverified => Verification::Unverified,
                DiskStatus::RolledBack => Verification::RolledBack,
            },
        };
        self.context.restore_peer_damage(group_id);
        let (config, handle) = (self.context.get_replica_config(), self.groups.create_handle(group_id));
        self.groups.insert(Group::new(&mut self.context, handle, |step_context| {
            Replica::recover(step_context, config, state)
        }));
    }

    /// Creates the missing replicas that the initial registers name. Any other replica starts as a learner.
    fn create_initial_replicas(&mut self, disk_status: DiskStatus) {
        let metadata = Arc::clone(&self.context.metadata);
        let get_initial_replica = |node_id| {
            let storage_id = StorageId(metadata.find_node(node_id)?.initial_storage_id);
            Some(ReplicaId { node_id: NodeId(node_id), storage_id })
        };
        for (placement, group_id) in metadata.groups.iter().zip((0..).map(GroupId)) {
            if placement.moved || !self.context.is_placed_here(group_id) || self.groups.get(group_id).is_some() {
                continue;
            }
            let members =
                get_initial_replica(placement.primary_node_id).zip(get_initial_replica(placement.secondary_node_id));
            let pair = members.map(|(primary, secondary)| Pair::new(primary, secondary));
            let Some(pair) = pair.filter(|pair| pair.contains(self.context.process_id.replica_id)) else { continue };
            let mut hard_state = HardState::new_member(pair);
            if disk_status == DiskStatus::RolledBack {
                hard_state.verification = Verification::RolledBack;
            }
            let hard_state = encode_hard_state(&hard_state);
            let result = self.context.storage.create_replica(group_id, hard_state.clone());
            if self.context.require_success(group_id, result).is_some() {
                let (summary, applied_index) = (LogSummary::default(), LogIndex(0));
                self.restore_replica(RecoveredReplica { group_id, hard_state, summary, applied_index, disk_status });
            }
        }
    }
}
