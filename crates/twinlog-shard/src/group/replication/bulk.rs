//! Starts state syncs of segments to followers that are far behind, and installs received ones (R14).
//!
//! Storage moves, paces and verifies the data.

use std::time::Duration;

use bytes::Bytes;
use twinlog_consensus::{LogIndex, MonotonicTime, NodeId, ReplicaId, StorageId};

use super::partial_catch_up::Step;
use super::{Phase, Streams};
use crate::context::ShardContext;
use crate::group::Group;

/// What the offer of a snapshot says about its sender.
pub(crate) struct SnapshotContext {
    pub sender: ReplicaId,
    /// From format version 7: the receiver holds the staged snapshot until the barrier (X23).
    pub is_held: bool,
}

impl SnapshotContext {
    /// Returns the sender's storage ID, followed by a 1 if the snapshot is held.
    fn encode(&self) -> Bytes {
        self.sender.storage_id.0.to_le_bytes().into_iter().chain(self.is_held.then_some(1)).collect()
    }

    pub fn decode(node_id: NodeId, bytes: &[u8]) -> Option<Self> {
        let (storage_id, flags @ ([] | [1])) = bytes.split_first_chunk()? else { return None };
        let sender = ReplicaId { node_id, storage_id: StorageId(u64::from_le_bytes(*storage_id)) };
        Some(Self { sender, is_held: !flags.is_empty() })
    }
}

/// What a follower lacked at the start of a state sync.
pub(crate) struct StateSync {
    pub follower: ReplicaId,
    next_index: LogIndex,
    bytes: u64,
    /// If set, the pause after a failure ends once the follower has space.
    was_follower_full: bool,
    /// Set if this state sync has failed: when the next may start.
    pub retry_at: MonotonicTime,
    /// The pause after the last of the consecutive failures.
    pub retry_delay: Duration,
    /// Set while entries replace this state sync.
    pub(super) step: Option<Step>,
}

impl StateSync {
    fn is_much_larger_than(&self, backlog_bytes: u64) -> bool {
        backlog_bytes < self.bytes / 4 * 3
    }
}

impl Streams {
    /// Records that `follower` gets entries. Those reduce its backlog, which must not make a further state sync look small.
    pub(super) fn end_state_sync_series(&mut self, follower: ReplicaId) {
        if let Some(state_sync) = self.find_last_state_sync(follower) {
            state_sync.bytes = 0;
        }
    }

    pub fn find_last_state_sync(&mut self, follower: ReplicaId) -> Option<&mut StateSync> {
        self.last_state_syncs.iter_mut().find(|state_sync| state_sync.follower == follower)
    }
}

impl Group {
    /// Returns whether the pause after a failed state sync to `follower` has ended. A compaction of the backlog ends it,
    /// because under load the snapshot may fit on the follower only directly afterwards.
    pub(super) fn is_state_sync_due(&self, context: &ShardContext, follower: ReplicaId) -> bool {
        let get_backlog_bytes =
            |next_index: LogIndex| context.get_log(self.id).get_bytes_after(next_index.get_previous());
        !self.streams.last_state_syncs.iter().any(|state_sync| {
            state_sync.follower == follower
                && context.now.monotonic < state_sync.retry_at
                && (!state_sync.was_follower_full || context.peers.is_disk_full(follower))
                && !state_sync.is_much_larger_than(get_backlog_bytes(state_sync.next_index))
        })
    }

    /// Returns whether the log is compacted in the pause after a failed state sync to another replica than `receiver`.
    /// Each state sync and each backfill of a tail stops that, and would keep the snapshot too large for that replica.
    pub(in crate::group) fn is_compacting_for_other_follower(
        &self,
        context: &ShardContext,
        receiver: ReplicaId,
    ) -> bool {
        let is_paused = |other: &StateSync| other.follower != receiver && context.now.monotonic < other.retry_at;
        self.streams.last_state_syncs.iter().any(is_paused) && context.storage.is_compaction_due(self.id)
    }

    /// Returns whether the entries from `next_index` are trimmed, are cheaper to send as segments, or may not fit.
    pub(super) fn needs_state_sync(&self, context: &ShardContext, follower: ReplicaId, next_index: LogIndex) -> bool {
        let log = context.get_log(self.id);
        if context.peers.is_disk_full(follower)
            && self
                .replica
                .get_follower_progress(follower)
                .is_some_and(|progress| self.is_out_of_space(context, follower, progress))
        {
            return next_index <= log.get_checkpoint_index();
        }
        // The log grows during every state sync, whereas catch-up by entries always converges. So a further
        // state sync must be at most half as large as the last one.
        let is_completed =
            |state_sync: &&StateSync| state_sync.follower == follower && state_sync.next_index < next_index;
        let last_state_sync = self.streams.last_state_syncs.iter().find(is_completed);
        let max_bytes = last_state_sync.map_or(u64::MAX, |state_sync| state_sync.bytes / 2);
        let unapplied_bytes = log.get_bytes_after(log.get_applied_index());
        let backlog_bytes = log.get_bytes_after(next_index.get_previous()).saturating_sub(unapplied_bytes);
        // A state sync also repeats what the follower has only in its memtable, which is about as large as this one.
        let is_mostly_backlog = 2 * backlog_bytes >= log.get_bytes_after(log.get_checkpoint_index());
        // A group runs one state sync at a time, and the peer must not wait for the whole copy of a learner.
        let is_blocked_by_learner = self.replica.get_learner().is_some_and(|learner| {
            learner != follower && self.streams.get_phase(learner).is_some_and(Phase::has_state_sync)
        });
        let is_cheaper =
            is_mostly_backlog && (context.config.bulk_transfer_threshold_bytes..=max_bytes).contains(&backlog_bytes);
        let exceeds_memory = self.must_hold(context, follower) && context.is_held_memory_used_up(follower);
        next_index < log.get_first_sendable_index()
            || ((is_cheaper || exceeds_memory)
                && !is_blocked_by_learner
                && !context.storage.may_have_lost_entries(self.id, follower.node_id))
    }

    pub(super) fn queue_state_sync(&mut self, context: &mut ShardContext, follower: ReplicaId) {
        self.streams.set_phase(follower, Phase::AwaitingStateSync);
        let priority = self.get_catch_up_priority(context, follower);
        context.catch_up.enqueue_state_sync(context.get_route(follower.node_id), self.id, follower, priority);
    }

    pub fn start_state_sync(&mut self, context: &mut ShardContext, follower: ReplicaId) {
        if self.streams.get_phase(follower) != Some(Phase::AwaitingStateSync) {
            return;
        }
        let Some(next_index) = self.get_next_index(follower) else { return };
        // Entries that were appended while the stream was queued can put the state sync above its size limit.
        if !self.needs_state_sync(context, follower, next_index) {
            self.streams.set_phase(follower, Phase::Behind);
            self.mark_ready(context);
            return;
        }
        // Without a link the offer would be dropped, and only a timeout would show that.
        let has_link =
            context.peers.get_status(context.now.monotonic, follower.node_id).is_some_and(|peer| peer.has_bulk_link);
        if !has_link
            || self.is_compacting_for_other_follower(context, follower)
            || self.awaits_inherited_debits(context, follower)
        {
            self.streams.set_phase(follower, Phase::Behind);
            self.streams.retry_at = context.now.monotonic + context.config.heartbeat_interval;
            self.request_reconcile_at_tick(context);
            return;
        }
        if self.has_oversized_state(context) {
            self.restart_after_failure(context, follower, &"the producer state is too large");
            return;
        }
        let snapshot_context =
            SnapshotContext { sender: context.process_id.replica_id, is_held: self.must_hold(context, follower) };
        match context.storage.start_state_sync(self.id, follower.node_id, snapshot_context.encode()) {
            Ok(()) => {
                context.counters.bulk_transfers += 1;
                let bytes = context.get_log(self.id).get_bytes_after(next_index.get_previous());
                context.catch_up.record_state_sync_start(self.id, bytes);
                // The follower may need the trim in this offer before it has space for the next.
                let last = self.streams.find_last_state_sync(follower).filter(|last| !last.is_much_larger_than(bytes));
                let retry_delay = last.map_or(Duration::ZERO, |last| last.retry_delay);
                self.streams.last_state_syncs.retain(|state_sync| state_sync.follower.node_id != follower.node_id);
                self.streams.last_state_syncs.push(StateSync {
                    follower,
                    next_index,
                    bytes,
                    was_follower_full: context.peers.is_disk_full(follower),
                    retry_at: context.now.monotonic,
                    retry_delay,
                    step: None,
                });
                self.streams.set_phase(follower, Phase::Syncing);
            }
            Err(error) => self.restart_after_failure(context, follower, &error),
        }
    }
}
