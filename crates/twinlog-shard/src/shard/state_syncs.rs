//! Handles the results of state syncs on both nodes (R14).

use std::time::Duration;

use twinlog_consensus::{GroupId, LogPosition, LogSummary, NodeId, ReplicaId};
use twinlog_storage::StateSyncOutcome;

use super::Shard;
use crate::credit_order::{HeldInput, PeerMessage};
use crate::group::replication::{Phase, SnapshotContext};
use crate::peers::frame::Item;

/// The pause after a failed state sync doubles up to the maximum. A follower without space refuses each offer.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(125);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(4);

impl Shard {
    pub(crate) fn handle_state_sync_ended(&mut self, group_id: GroupId, node_id: NodeId, outcome: StateSyncOutcome) {
        let context = &mut self.context;
        let Some(group) = self.groups.get_mut(group_id) else { return };
        let mut streams = group.streams.streams.iter();
        let stream = streams.find(|stream| stream.phase.has_state_sync() && stream.follower.node_id == node_id);
        let Some(follower) = stream.map(|stream| stream.follower) else { return };
        context.catch_up.record_state_sync_end(group_id);
        if outcome == StateSyncOutcome::Failed {
            self.maintenance.urgent_group_ids.push(group_id);
        }
        if let Some(state_sync) = group.streams.find_last_state_sync(follower) {
            state_sync.retry_delay = match outcome {
                StateSyncOutcome::Completed(_) => Duration::ZERO,
                StateSyncOutcome::Failed => (state_sync.retry_delay * 2).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY),
            };
            state_sync.retry_at = context.now.monotonic + state_sync.retry_delay;
        }
        group.streams.set_phase(follower, Phase::Behind);
        group.resynchronize_with(context, follower);
    }

    /// Offers a staged snapshot to its replica, or holds it until the barrier (X23).
    pub(crate) fn handle_snapshot_staged(
        &mut self,
        group_id: GroupId,
        node_id: NodeId,
        log: LogSummary,
        snapshot_context: &[u8],
    ) {
        let context = &mut self.context;
        match SnapshotContext::decode(node_id, snapshot_context) {
            Some(SnapshotContext { sender, is_held: true }) => {
                let message = PeerMessage::SnapshotHeld { group_id, last_index: log.get_last_index() };
                context.peers.send_to_replica(sender, &Item::CreditOrder(message));
                context.credit_order.held_inputs.hold_input(
                    group_id,
                    node_id,
                    HeldInput::Snapshot(log.get_last_position()),
                );
            }
            Some(SnapshotContext { sender, is_held: false }) => self.offer_snapshot(group_id, sender, log),
            None => context.storage.discard_snapshot(group_id),
        }
    }

    /// Offers the snapshot that ends at `last_position`, unless a later offer has replaced it or its download has ended.
    pub(super) fn offer_held_snapshot(&mut self, group_id: GroupId, last_position: LogPosition) {
        if let Some((node_id, log, snapshot_context)) = self.context.storage.find_staged_snapshot(group_id)
            && log.get_last_position() == last_position
            && let Some(SnapshotContext { sender, .. }) = SnapshotContext::decode(node_id, snapshot_context)
        {
            self.offer_snapshot(group_id, sender, log.clone());
        }
    }

    fn offer_snapshot(&mut self, group_id: GroupId, sender: ReplicaId, log: LogSummary) {
        let is_accepted = self.groups.get_mut(group_id).is_some_and(|group| {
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
        if let Some(SnapshotContext { sender, .. }) = SnapshotContext::decode(node_id, snapshot_context)
            && let Some(group) = self.groups.get_mut(group_id)
            && group.step_replica(&mut self.context, |replica, step_context| {
                replica.resolve_tail(step_context, sender, log)
            })
        {
            self.context.storage.request_checkpoint();
        }
    }
}
