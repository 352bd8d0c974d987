//! Starts transfers of segments to followers that are far behind, and installs received ones (R14).
//!
//! Storage moves, paces and verifies the data.

use std::time::Duration;

use bytes::Bytes;
use twinlog_consensus::{GroupId, LogIndex, LogSummary, MonotonicTime, NodeId, ReplicaId, StorageId};
use twinlog_storage::TransferOutcome;

use super::{Phase, Streams};
use crate::Shard;
use crate::context::ShardContext;
use crate::group::Group;

/// Bounds the time of a loop iteration, on both nodes.
const MAX_STARTS_PER_ITERATION: usize = 4;
/// The pause after a failed transfer doubles up to the maximum. A follower without space refuses each offer.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(125);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(4);

/// What a follower lacked at the start of a transfer.
pub(super) struct Transfer {
    pub follower: ReplicaId,
    next_index: LogIndex,
    bytes: u64,
    /// Set if this transfer has failed: when the next may start.
    retry_at: MonotonicTime,
    /// The pause after the last of the consecutive failures.
    retry_delay: Duration,
}

impl Transfer {
    fn is_much_larger_than(&self, backlog_bytes: u64) -> bool {
        backlog_bytes < self.bytes / 4 * 3
    }
}

impl Streams {
    /// Records that `follower` gets entries. Those reduce its backlog, which must not make a further transfer look small.
    pub(super) fn end_transfer_series(&mut self, follower: ReplicaId) {
        if let Some(transfer) = self.find_last_transfer(follower) {
            transfer.bytes = 0;
        }
    }

    fn find_last_transfer(&mut self, follower: ReplicaId) -> Option<&mut Transfer> {
        self.last_transfers.iter_mut().find(|transfer| transfer.follower == follower)
    }
}

impl Shard {
    pub(super) fn start_transfers(&mut self) {
        for _ in 0..MAX_STARTS_PER_ITERATION {
            let Some((group_id, follower)) = self.context.catch_up.transfers.pop_next() else { break };
            if let Some(group) = self.groups.get_mut(group_id) {
                group.start_transfer(&mut self.context, follower);
            }
        }
    }

    pub(crate) fn handle_transfer_ended(&mut self, group_id: GroupId, node_id: NodeId, outcome: TransferOutcome) {
        let context = &mut self.context;
        let Some(group) = self.groups.get_mut(group_id) else { return };
        let mut streams = group.streams.streams.iter();
        let stream = streams.find(|stream| stream.phase == Phase::Transferring && stream.follower.node_id == node_id);
        let Some(follower) = stream.map(|stream| stream.follower) else { return };
        context.catch_up.transfers.record_end(group_id);
        if outcome == TransferOutcome::Failed {
            self.maintenance.urgent_group_ids.push(group_id);
        }
        if let Some(transfer) = group.streams.find_last_transfer(follower) {
            transfer.retry_delay = match outcome {
                TransferOutcome::Completed(_) => Duration::ZERO,
                TransferOutcome::Failed => (transfer.retry_delay * 2).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY),
            };
            transfer.retry_at = context.now.monotonic + transfer.retry_delay;
        }
        group.streams.set_phase(follower, Phase::Behind);
        group.resynchronize_with(context, follower);
    }

    /// Offers a staged snapshot to its replica. `snapshot_context` is the sender's storage ID.
    pub(crate) fn handle_snapshot_staged(
        &mut self,
        group_id: GroupId,
        node_id: NodeId,
        log: LogSummary,
        snapshot_context: &[u8],
    ) {
        let sender = decode_sender(node_id, snapshot_context);
        let is_accepted = self.groups.get_mut(group_id).zip(sender).is_some_and(|(group, sender)| {
            group.step_replica(&mut self.context, |replica, step_context| {
                replica.offer_snapshot(step_context, sender, log)
            })
        });
        if !is_accepted {
            self.context.storage.discard_snapshot(group_id);
        }
    }

    /// Frees the space of the replica's unapplied entries, which it gets no other message about until the snapshot fits.
    pub(crate) fn handle_snapshot_refused(
        &mut self,
        group_id: GroupId,
        node_id: NodeId,
        log: &LogSummary,
        snapshot_context: &[u8],
    ) {
        if let Some((group, sender)) = self.groups.get_mut(group_id).zip(decode_sender(node_id, snapshot_context))
            && group.step_replica(&mut self.context, |replica, step_context| {
                replica.resolve_tail(step_context, sender, log)
            })
        {
            self.context.storage.request_checkpoint();
        }
    }
}

fn decode_sender(node_id: NodeId, snapshot_context: &[u8]) -> Option<ReplicaId> {
    Some(ReplicaId { node_id, storage_id: StorageId(u64::from_le_bytes(snapshot_context.try_into().ok()?)) })
}

impl Group {
    /// Returns whether the pause after a failed transfer to `follower` has ended. A compaction of the backlog ends it,
    /// because under load the snapshot may fit on the follower only directly afterwards.
    pub(super) fn is_transfer_due(&self, context: &ShardContext, follower: ReplicaId) -> bool {
        let get_backlog_bytes =
            |next_index: LogIndex| context.get_log(self.id).get_bytes_after(next_index.get_previous());
        !self.streams.last_transfers.iter().any(|transfer| {
            transfer.follower == follower
                && context.now.monotonic < transfer.retry_at
                && !transfer.is_much_larger_than(get_backlog_bytes(transfer.next_index))
        })
    }

    /// Returns whether the entries from `next_index` are trimmed, are cheaper to send as segments, or may not fit.
    pub(super) fn needs_transfer(&self, context: &ShardContext, follower: ReplicaId, next_index: LogIndex) -> bool {
        let log = context.get_log(self.id);
        if context.peers.is_disk_full(follower)
            && self
                .replica
                .get_follower_progress(follower)
                .is_some_and(|progress| self.is_out_of_space(context, follower, progress))
        {
            return next_index <= log.get_checkpoint_index();
        }
        // The log grows during every transfer, whereas catch-up by entries always converges. So a further
        // transfer must be at most half as large as the last one.
        let is_completed = |transfer: &&Transfer| transfer.follower == follower && transfer.next_index < next_index;
        let last_transfer = self.streams.last_transfers.iter().find(is_completed);
        let max_bytes = last_transfer.map_or(u64::MAX, |transfer| transfer.bytes / 2);
        let unapplied_bytes = log.get_bytes_after(log.get_applied_index());
        let backlog_bytes = log.get_bytes_after(next_index.get_previous()).saturating_sub(unapplied_bytes);
        // A transfer also repeats what the follower has only in its memtable, which is about as large as this one.
        let is_mostly_backlog = 2 * backlog_bytes >= log.get_bytes_after(log.get_checkpoint_index());
        // A group runs one transfer at a time, and the peer must not wait for the whole copy of a learner.
        let is_blocked_by_learner = self
            .replica
            .get_learner()
            .is_some_and(|learner| learner != follower && self.streams.get_phase(learner) == Some(Phase::Transferring));
        next_index < log.get_first_sendable_index()
            || (is_mostly_backlog
                && !is_blocked_by_learner
                && (context.config.bulk_transfer_threshold_bytes..=max_bytes).contains(&backlog_bytes)
                && !context.storage.may_have_lost_entries(self.id, follower.node_id))
    }

    pub(super) fn queue_transfer(&mut self, context: &mut ShardContext, follower: ReplicaId) {
        self.streams.set_phase(follower, Phase::AwaitingTransfer);
        let next_index = self.get_next_index(follower).unwrap_or(LogIndex(1));
        let byte_count = context.get_log(self.id).get_bytes_after(next_index.get_previous());
        context.catch_up.transfers.push_transfer(self.id, follower, byte_count);
    }

    fn start_transfer(&mut self, context: &mut ShardContext, follower: ReplicaId) {
        if self.streams.get_phase(follower) != Some(Phase::AwaitingTransfer) {
            return;
        }
        let Some(next_index) = self.get_next_index(follower) else { return };
        // Entries that were appended while the stream was queued can put the transfer above its size limit.
        if !self.needs_transfer(context, follower, next_index) {
            self.streams.set_phase(follower, Phase::Behind);
            self.mark_ready(context);
            return;
        }
        if context.peers.nodes.get(&follower.node_id).is_none_or(|peer| peer.bulk_link_id.is_none()) {
            // The offer would be dropped, and only a timeout would show that.
            self.streams.set_phase(follower, Phase::Behind);
            self.streams.retry_at = context.now.monotonic + context.config.heartbeat_interval;
            self.request_reconcile_at_tick(context);
            return;
        }
        if self.has_oversized_state(context) {
            self.restart_after_failure(context, follower, &"the producer state is too large");
            return;
        }
        let snapshot_context = Bytes::copy_from_slice(&context.process_id.replica_id.storage_id.0.to_le_bytes());
        match context.storage.start_transfer(self.id, follower.node_id, snapshot_context) {
            Ok(()) => {
                context.counters.bulk_transfers += 1;
                let bytes = context.get_log(self.id).get_bytes_after(next_index.get_previous());
                context.catch_up.transfers.record_start(self.id, bytes);
                // The follower may need the trim in this offer before it has space for the next.
                let last = self.streams.find_last_transfer(follower).filter(|last| !last.is_much_larger_than(bytes));
                let retry_delay = last.map_or(Duration::ZERO, |last| last.retry_delay);
                self.streams.last_transfers.retain(|transfer| transfer.follower.node_id != follower.node_id);
                self.streams.last_transfers.push(Transfer {
                    follower,
                    next_index,
                    bytes,
                    retry_at: context.now.monotonic,
                    retry_delay,
                });
                self.streams.set_phase(follower, Phase::Transferring);
            }
            Err(error) => self.restart_after_failure(context, follower, &error),
        }
    }
}
