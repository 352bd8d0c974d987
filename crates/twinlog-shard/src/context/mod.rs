//! The state that all replicas of a node share.

mod readiness;
mod replies;

use std::sync::Arc;

use rand::rngs::SmallRng;
use twinlog_consensus::{self as consensus, GroupId, NodeId, ProcessId, ReplicaConfig, StoreId};
use twinlog_proto::format::ClusterVersion;
use twinlog_proto::v1 as api;
use twinlog_state_machine::CommandEncoder;
use twinlog_storage::{GroupLog, Storage, StorageError};

use crate::background::BackgroundBudget;
use crate::calls::NodeCalls;
use crate::catch_up::CatchUpScheduler;
use crate::channels::NodeChannels;
use crate::config::ShardConfig;
use crate::counters::Counters;
use crate::credit_order::CreditOrder;
use crate::damage::DamageTracker;
use crate::event_log::EventLog;
use crate::interface::{Now, Output};
use crate::lifecycle::Lifecycle;
use crate::peers::{FailureMonitor, PeerTable};
use crate::scheduler::GroupScheduler;
use crate::slowness::SlownessMonitor;
use crate::stages::{StageMonitor, WorkTotals};
use crate::tail::{TailHost, TailIo};
use crate::time::NodeClock;
use crate::witness::WitnessDriver;

/// Everything in a shard but its groups. A group's methods borrow it beside the group.
pub(crate) struct ShardContext {
    pub config: ShardConfig,
    pub process_id: ProcessId,
    pub metadata: Arc<api::ClusterMetadata>,
    pub now: Now,
    pub clock: NodeClock,
    pub random: SmallRng,
    pub lifecycle: Lifecycle,
    pub counters: Counters,
    pub stages: StageMonitor,
    pub event_log: EventLog,
    pub outputs: Vec<Output>,

    pub storage: Storage,
    pub damage: DamageTracker,

    pub peers: PeerTable,
    pub failure_monitor: FailureMonitor,
    pub slowness: SlownessMonitor,
    pub catch_up: CatchUpScheduler,
    pub credit_order: CreditOrder,
    pub calls: NodeCalls,
    pub channels: NodeChannels,
    pub witness: WitnessDriver,
    pub tails: TailHost,
    pub scheduler: GroupScheduler,
    pub background: BackgroundBudget,
    pub readiness: readiness::Readiness,
    pub encoder: CommandEncoder,
    /// An empty buffer that is reused for the outputs of replicas.
    pub replica_outputs: Vec<consensus::Output>,
    /// The same for reads of entries.
    pub entry_buffer: Vec<consensus::Entry>,
}

impl ShardContext {
    pub fn get_node_id(&self) -> NodeId {
        self.process_id.replica_id.node_id
    }

    /// Makes one call on the host of the tails.
    pub fn step_tails<T>(&mut self, call: impl FnOnce(&mut TailHost, &mut TailIo) -> T) -> T {
        let Self { now, config, metadata, storage, peers, slowness, witness, tails, .. } = self;
        call(tails, &mut TailIo { now: now.monotonic, config, metadata, storage, peers, slowness, witness })
    }

    /// Returns the newest format that this node may store and send.
    pub fn get_format_version(&self) -> ClusterVersion {
        self.storage.get_format_version()
    }

    /// Raises the node's format version to that of its metadata.
    pub fn adopt_metadata_format_version(&mut self) {
        match self.metadata.get_format_version() {
            Ok(version) => self.storage.raise_format_version(version),
            Err(error) => self.fail_node(format!("cannot use the cluster metadata: {error}")),
        }
    }

    pub fn get_work_totals(&self) -> WorkTotals {
        let operation_count = self.counters.calls + self.storage.get_appended_entry_count();
        WorkTotals { operation_count, written_bytes: self.storage.get_written_bytes() }
    }

    pub fn get_replica_config(&self) -> ReplicaConfig {
        ReplicaConfig { process_id: self.process_id, store_id: StoreId(self.metadata.store_id) }
    }

    pub fn get_placement(&self, group_id: GroupId) -> Option<api::GroupPlacement> {
        self.metadata.groups.get(group_id.0 as usize).copied()
    }

    /// Returns whether the metadata allows a replica of the group on this node.
    pub fn is_placed_here(&self, group_id: GroupId) -> bool {
        let node_id = self.get_node_id().0;
        self.get_placement(group_id).is_some_and(|placement| placement.list_node_ids().any(|id| id == node_id))
    }

    /// Returns the stored log of a group that has a replica on this node.
    pub fn get_log(&self, group_id: GroupId) -> &GroupLog {
        self.storage.get_log(group_id).expect("every replica has a log in storage")
    }

    /// Returns the value of a storage call that only a broken invariant can fail, and otherwise stops the node:
    /// the replica's state would no longer describe its disk.
    pub fn require_success<T>(&mut self, group_id: GroupId, result: Result<T, StorageError>) -> Option<T> {
        result.map_err(|error| self.fail_node(format!("group {group_id}: storage refused a write: {error}"))).ok()
    }

    /// Stops the node. The shard emits no further output.
    pub fn fail_node(&mut self, cause: String) {
        if self.lifecycle != Lifecycle::Failed {
            self.event_log.write_events(self.now.monotonic);
            self.lifecycle = Lifecycle::Failed;
            self.outputs = vec![Output::Fatal(cause)];
        }
    }
}
