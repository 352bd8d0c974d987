//! A leader's side of X23: its follower in the other rack holds what it receives while the log has exposed credits.

use std::time::Duration;

use twinlog_consensus::{CommitMode, FollowerProgress, LogIndex, ReplicaId};
use twinlog_core::ClusterVersion;

use super::{Phase, Stream};
use crate::catch_up::get_space_for_entries;
use crate::context::ShardContext;
use crate::credit_order::{Exposure, NodeSurvey, PeerMessage};
use crate::group::Group;
use crate::peers::frame::Item;

/// A peer that had failed before a cut is waited for this long after the return of its group's former holder.
const PEER_RETURN_TIMEOUT: Duration = Duration::from_secs(1);
/// A follower holds the entries of about four nodes. Each gets this part of the memory budget.
const HELD_MEMORY_DIVISOR: u64 = 32;

impl ShardContext {
    /// Returns whether further groups of `follower` need a snapshot, which is held on disk. It applies held entries without a
    /// report of its free space, so those beyond the window must fit into what it has reported.
    pub(super) fn is_held_memory_used_up(&self, follower: ReplicaId) -> bool {
        let max_bytes = get_space_for_entries(&self.peers, follower.node_id);
        let max_bytes = max_bytes.min(self.storage.get_memory_budget_bytes() / HELD_MEMORY_DIVISOR);
        self.credit_order.exposures.get_held_bytes() >= max_bytes.max(self.config.replication_window_bytes)
    }

    /// Before format version 7, a follower may be unable to hold anything.
    fn orders_credits(&self) -> bool {
        self.get_format_version() >= ClusterVersion::V7
    }

    pub(in crate::group) fn is_in_other_rack(&self, replica_id: ReplicaId) -> bool {
        self.metadata.spans_racks(&[self.get_node_id().0, replica_id.node_id.0])
    }
}

impl Group {
    /// Records that the debits up to `last_index` are paid on copies in this rack alone.
    pub(in crate::group) fn record_exposed_debits(&self, context: &mut ShardContext, last_index: LogIndex) {
        if context.orders_credits() {
            context.credit_order.exposures.record_debits(self.id, last_index);
        }
    }

    /// Must precede the entry of a credit whose debit has copies in this rack alone.
    pub(in crate::group) fn record_exposed_credit(&self, context: &mut ShardContext) {
        if context.orders_credits() {
            context.credit_order.exposures.record_credit(self.id);
        }
    }

    #[inline]
    fn has_exposed_credits(&self, context: &ShardContext) -> bool {
        context.credit_order.exposures.get_exposure(self.id).is_some_and(|exposure| exposure.has_credits)
    }

    /// Also covers a replica that will inherit them, because the holder of its first epoch is chosen before its election.
    pub(in crate::group) fn may_have_exposed_credits(&self, context: &ShardContext) -> bool {
        self.has_exposed_credits(context)
            || (!self.replica.is_leader() && context.orders_credits() && self.has_unreplicated_solo_epoch(context))
    }

    /// Returns whether the next commit needs a node of the other rack, which would get an exposed credit without holding it.
    pub(in crate::group) fn commits_in_other_rack(&self, context: &ShardContext) -> bool {
        match self.replica.get_commit_mode() {
            Some(CommitMode::Solo | CommitMode::Fencing) => {
                self.replica.get_holder().is_some_and(|holder| context.is_in_other_rack(holder.replica_id))
            }
            _ => self.list_related_replicas().any(|replica_id| context.is_in_other_rack(replica_id)),
        }
    }

    /// Returns whether the log has solo epochs that the other rack lacks. A log does not show which of those
    /// have relied on one rack. No epoch has a holder in the other rack while earlier credits are exposed.
    fn has_unreplicated_solo_epoch(&self, context: &ShardContext) -> bool {
        let replicated_index = self.replica.get_replicated_index();
        let runs = self.replica.get_log().get_runs().iter().rev();
        let mut runs = runs
            .skip_while(|run| self.replica.is_leader() && run.epoch.term == self.replica.get_epoch().term)
            .take_while(|run| run.first_index > replicated_index)
            .take_while(|run| !run.start.tail.get_holder().is_some_and(|holder| context.is_in_other_rack(holder)));
        runs.any(|run| run.start.is_solo)
    }

    /// Gives a new leader the exposure that an earlier process may have had.
    pub(in crate::group) fn inherit_exposure(&self, context: &mut ShardContext) {
        if self.ledger.is_some() && self.has_unreplicated_solo_epoch(context) {
            self.record_exposed_debits(context, self.replica.get_log().get_last_index());
            self.record_exposed_credit(context);
        }
    }

    pub fn may_inherit_exposure(&self, context: &ShardContext) -> bool {
        self.replica.get_leader().is_none() && self.has_unreplicated_solo_epoch(context)
    }

    /// Returns whether `follower` must hold the entries and snapshots that it gets now.
    #[inline]
    pub(super) fn must_hold(&self, context: &ShardContext, follower: ReplicaId) -> bool {
        self.has_exposed_credits(context)
            && context.is_in_other_rack(follower)
            && self.streams.unordered_follower != Some(follower)
    }

    pub(super) fn has_sent_exposed_debits(&self, context: &ShardContext, follower: ReplicaId) -> bool {
        let exposure = context.credit_order.exposures.get_exposure(self.id).unwrap_or_default();
        self.get_next_index(follower) > Some(exposure.debit_index)
    }

    pub(super) fn pause_held_stream(&mut self, context: &mut ShardContext, follower: ReplicaId) {
        self.streams.set_phase(follower, Phase::Held);
        context.credit_order.record_progress(context.now.monotonic);
    }

    /// Returns whether a snapshot for `follower` would lack exposed debits, because this leader has not committed them yet.
    pub(super) fn awaits_inherited_debits(&self, context: &ShardContext, follower: ReplicaId) -> bool {
        let exposure = context.credit_order.exposures.get_exposure(self.id).unwrap_or_default();
        self.must_hold(context, follower) && self.replica.get_commit_index() < exposure.debit_index
    }

    /// Must precede the sends to `follower`.
    #[inline]
    pub(super) fn track_exposure(
        &mut self,
        context: &mut ShardContext,
        follower: ReplicaId,
        progress: FollowerProgress,
    ) {
        let exposure = context.credit_order.exposures.get_exposure(self.id);
        let Some(exposure) = exposure.filter(|_| context.is_in_other_rack(follower)) else { return };
        if !exposure.has_credits && exposure.debit_index <= progress.durable_index {
            context.credit_order.exposures.remove_group(self.id);
            return context.credit_order.record_progress(context.now.monotonic);
        }
        let must_queue = match self.streams.get_phase(follower) {
            Some(Phase::Live(_)) => self.must_hold(context, follower),
            Some(Phase::Held) => {
                progress.next_index <= exposure.debit_index.min(progress.sendable_index)
                    && !context.is_held_memory_used_up(follower)
            }
            _ => false,
        };
        if must_queue {
            self.streams.set_phase(follower, Phase::Behind);
        }
    }

    pub fn handle_held_snapshot(&mut self, context: &mut ShardContext, follower: ReplicaId, last_index: LogIndex) {
        if !self.must_hold(context, follower) {
            // The release may have overtaken the snapshot. A replica that no longer leads does not know.
            return if self.replica.is_leader() {
                self.send_apply_request(context, follower)
            };
        }
        // The answer to an earlier offer would name a snapshot that the current one replaces.
        if self.streams.get_phase(follower) == Some(Phase::Syncing)
            && context
                .storage
                .find_outgoing_state_sync(self.id)
                .is_some_and(|state_sync| state_sync.last_index == last_index)
        {
            self.streams.set_phase(follower, Phase::SnapshotHeld(last_index));
            context.catch_up.record_state_sync_end(self.id);
            context.credit_order.record_progress(context.now.monotonic);
        }
    }

    /// Resumes the streams after a barrier, unless the group has exposed a further credit.
    pub fn handle_release(&mut self, context: &mut ShardContext) {
        for Stream { follower, phase, .. } in self.streams.streams.clone() {
            if context.peers.is_disk_full(follower) || self.streams.has_failed_state_sync(follower) {
                self.streams.unordered_follower = Some(follower);
            }
            if !self.must_hold(context, follower) {
                self.send_apply_request(context, follower);
                self.streams.set_phase(follower, if phase == Phase::Held { Phase::Behind } else { phase });
            }
        }
        self.request_reconcile(context);
    }

    fn send_apply_request(&self, context: &mut ShardContext, follower: ReplicaId) {
        context.peers.send_to_replica(follower, &Item::CreditOrder(PeerMessage::Apply { group_id: self.id }));
    }

    /// Returns whether the peer had failed before the cut and is still down. The debits then cross only with the tail, which waits
    /// for the barrier. A holder in the other rack shows that this rack was usable after the peer's failure.
    fn awaits_move_of_tail(&self, context: &ShardContext, exposure: Exposure) -> bool {
        let has_returned = |node_id| {
            context
                .peers
                .get_status(context.now.monotonic, node_id)
                .is_some_and(|node| node.healthy_duration >= PEER_RETURN_TIMEOUT)
        };
        let mut holders = self.list_logged_holders(self.replica.get_replicated_index());
        exposure.has_credits
            && self.replica.get_peer().is_some_and(|peer| context.peers.is_suspected(peer))
            && holders.any(|holder| context.is_in_other_rack(holder) && has_returned(holder.node_id))
    }

    /// Returns whether `peer` can get further entries. A suspected one counts while it is connected, as on an overloaded link.
    fn can_copy_to(&self, context: &ShardContext, peer: ReplicaId) -> bool {
        context.peers.get_status(context.now.monotonic, peer.node_id).is_some_and(|node| node.is_connected)
            && !matches!(self.streams.get_phase(peer), Some(Phase::Held | Phase::SnapshotHeld(_)))
            && !self.streams.has_failed_state_sync(peer)
            && !context.peers.is_disk_full(peer)
            // Without the witness, this leader may commit nothing until it has paired.
            && !self.awaits_inherited_debits(context, peer)
    }

    pub fn add_to_survey(&self, context: &mut ShardContext, exposure: Exposure, survey: &mut NodeSurvey) {
        let stored_index = self.get_log_safety(context).get_other_rack_index();
        let mut crossed_index = stored_index;
        for stream in self.streams.streams.iter().filter(|stream| self.must_hold(context, stream.follower)) {
            survey.follower_node_ids.insert(stream.follower.node_id);
            survey.is_waiting = true;
            let sent_index = self.get_next_index(stream.follower).map_or(LogIndex(0), LogIndex::get_previous);
            crossed_index =
                crossed_index.max(if let Phase::SnapshotHeld(index) = stream.phase { index } else { sent_index });
        }
        if let Some(state_sync) = context.storage.find_outgoing_state_sync(self.id) {
            // The progress of a state sync defers the timeout of the barrier.
            crossed_index = crossed_index.max(state_sync.received_index.min(exposure.debit_index.get_previous()));
            if self.streams.streams.iter().any(|stream| matches!(stream.phase, Phase::SnapshotHeld(_))) {
                context.storage.prolong_state_sync(self.id);
            }
        }
        let missing_entry_count = exposure.debit_index.0.saturating_sub(crossed_index.0);
        // The loss of this rack takes all earlier debits of a group whose peer is here too, or has no log. Its copy takes hours.
        let has_peer_in_other_rack = self.replica.get_peer().is_some_and(|peer| context.is_in_other_rack(peer));
        if missing_entry_count > 0 && has_peer_in_other_rack && !self.is_rebuilding() {
            if self.awaits_move_of_tail(context, exposure) {
                tracing::warn!(
                    group = self.id.0,
                    "the catch-up no longer waits for the debits of a group whose peer is down; until its tail has moved, \
                     the loss of this rack can reverse their credits"
                );
                context.counters.credit_barrier_timeouts += 1;
                context.credit_order.exposures.abandon_debits(self.id);
            } else {
                survey.missing_entry_count += missing_entry_count;
                survey.is_copying |= self.replica.get_peer().is_some_and(|peer| self.can_copy_to(context, peer));
            }
        }
        if exposure.has_credits {
            survey.is_waiting = survey.is_waiting || self.can_replicate_to_other_rack(context);
        } else if exposure.debit_index <= stored_index {
            context.credit_order.exposures.remove_group(self.id);
        }
    }
}
