//! Transfers the leadership to the replica that [`crate::policy::leadership`] chooses (R15).

use std::mem;
use std::time::Duration;

use twinlog_consensus::{GroupState, MonotonicTime, ReplicaId, Status};
use twinlog_proto::v1::GroupPlacement;
use twinlog_storage::ReplicaHealth;

use super::pairing::find_second_node;
use crate::config::ShardConfig;
use crate::context::ShardContext;
use crate::damage::Evidence;
use crate::group::Group;
use crate::lifecycle::Lifecycle;
use crate::policy::leadership::{
    HandoverReason, LeaderChoice, LeaderRank, PlacementRole, Successor, choose_leader, is_handover_due,
};

/// The timeout of a handover doubles after each cancelled one, up to this many times.
const MAX_TIMEOUT_DOUBLINGS: u32 = 3;
/// Slow flushes of either node prolong a handover up to this duration. One that is cancelled during the successor's
/// election fails again and again, because stepping down resets the doublings.
const MAX_SLOW_HANDOVER_DURATION: Duration = Duration::from_secs(24);

/// The timers of one group's handovers.
#[derive(Default)]
pub(super) struct HandoverTimers {
    /// The end of the current handover. It is kept until the successor is known.
    deadline: Option<MonotonicTime>,
    /// The time up to which slow flushes postpone `deadline`.
    max_deadline: MonotonicTime,
    /// Whether the successor had been asked to start its election, at the last poll.
    is_election_requested: bool,
    next_start_at: MonotonicTime,
    timeout_doublings: u32,
}

impl HandoverTimers {
    pub fn is_running(&self) -> bool {
        self.deadline.is_some()
    }

    pub fn end_handover(&mut self) {
        self.deadline = None;
    }

    pub fn handle_step_down(&mut self) {
        self.timeout_doublings = 0;
    }

    /// Prolongs the current handover no further, because its messages may be lost.
    pub fn handle_link_change(&mut self) {
        self.max_deadline = MonotonicTime::default();
    }

    fn start_handover(&mut self, now: MonotonicTime, config: &ShardConfig) {
        self.deadline = Some(now + config.campaign_timeout * (1 << self.timeout_doublings));
        self.max_deadline = now + MAX_SLOW_HANDOVER_DURATION;
        self.is_election_requested = false;
        self.next_start_at = now + config.leader_return_delay;
    }

    /// Returns whether the current handover must be cancelled.
    fn poll_timeout(
        &mut self,
        now: MonotonicTime,
        config: &ShardConfig,
        is_election_requested: bool,
        has_slow_flush: bool,
    ) -> bool {
        // An append during the successor's election makes it lose, so that election gets a timeout of its own.
        let was_election_requested = mem::replace(&mut self.is_election_requested, is_election_requested);
        if has_slow_flush || (is_election_requested && !was_election_requested) {
            self.deadline = self.deadline.max(Some(self.max_deadline.min(now + config.campaign_timeout * 2)));
        }
        let has_expired = self.deadline.is_none_or(|deadline| now >= deadline);
        self.timeout_doublings = MAX_TIMEOUT_DOUBLINGS.min(self.timeout_doublings + u32::from(has_expired));
        has_expired
    }
}

impl Group {
    /// Transfers the leadership if the peer should lead. Returns whether this replica may stay the leader.
    pub(super) fn reconcile_leadership(
        &mut self,
        context: &mut ShardContext,
        status: &Status,
        placement: GroupPlacement,
    ) -> bool {
        let (now, config, timers) = (context.now.monotonic, &context.config, &mut self.reconcile.handover_timers);
        let Some(peer) = self.replica.get_peer() else { return true };
        if status.is_handing_over_leadership {
            let has_slow_flush = context.failure_monitor.has_slow_flush(now, config, &context.peers, peer);
            if timers.poll_timeout(now, config, self.replica.has_requested_handover(), has_slow_flush) {
                self.step_replica(context, |replica, step_context| replica.cancel_handover(step_context));
            }
            return false;
        }
        timers.end_handover();
        let is_interval_over = now >= timers.next_start_at;
        let leading_since = *self.reconcile.leading_since.get_or_insert(now);
        // A leaving node leads for long enough to get the retry of the append that its full peer has rejected.
        let expects_append = if context.storage.get_pressure().is_disk_full {
            self.full_peer_fence.has_rejected_append(now)
        } else {
            now < leading_since + config.leader_return_delay
        };
        let LeaderChoice::Peer(reason) = self.choose_leader(context, placement, peer, expects_append) else {
            return true;
        };
        if status.group_state != GroupState::Paired
            || !(is_interval_over || reason == HandoverReason::Shutdown)
            || !self.can_peer_take_over(context, placement, peer, reason)
        {
            return false;
        }
        // The limits on moves already bound the handovers that start one.
        let is_leaving = placement.leaving_node_id == Some(context.get_node_id().0);
        if !reason.is_urgent() && !is_leaving && !context.scheduler.request_handover(self.id) {
            return true;
        }
        if self.step_replica(context, |replica, step_context| replica.hand_over_leadership(step_context)).is_ok() {
            context.counters.leadership_transfers += 1;
            context.scheduler.record_handover();
            self.reconcile.handover_timers.start_handover(now, &context.config);
        }
        false
    }

    pub(super) fn choose_leader(
        &self,
        context: &ShardContext,
        placement: GroupPlacement,
        peer: ReplicaId,
        expects_append: bool,
    ) -> LeaderChoice {
        let has_fast_lookups =
            || !context.peers.get_report(peer.node_id).unwrap_or_default().extension.has_fragmented_key_index;
        let has_slower_reads = context.peers.has_slow_reads() && context.peers.is_healthy(peer) && has_fast_lookups();
        let local_rank = LeaderRank {
            is_running: context.lifecycle == Lifecycle::Running,
            has_free_space: !context.storage.get_pressure().is_disk_full,
            is_intact: !has_slower_reads && !context.damage.has_lasting_corruption(context.now.monotonic, self.id),
            may_win_cut: !context.failure_monitor.has_lost_flapping_cut(
                context.now.monotonic,
                &context.config,
                &context.peers,
                peer,
            ),
            is_fast: !context.slowness.is_own_node_slow(),
            role: PlacementRole::new(placement, context.get_node_id()),
        };
        choose_leader(local_rank, self.get_peer_rank(context, placement, peer), expects_append)
    }

    pub(super) fn can_peer_take_over(
        &self,
        context: &ShardContext,
        placement: GroupPlacement,
        peer: ReplicaId,
        reason: HandoverReason,
    ) -> bool {
        let status = context.peers.get_status(context.now.monotonic, peer.node_id);
        let Some(status) = status.filter(|_| context.peers.is_healthy(peer)) else { return false };
        let report = context.peers.get_report(peer.node_id).unwrap_or_default();
        let successor = Successor {
            rank: self.get_peer_rank(context, placement, peer),
            is_second_node: peer.node_id == find_second_node(context, placement),
            healthy_duration: status.healthy_duration,
            has_fragmented_key_index: report.extension.has_fragmented_key_index,
        };
        is_handover_due(&context.config, reason, successor)
    }

    fn get_peer_rank(&self, context: &ShardContext, placement: GroupPlacement, peer: ReplicaId) -> LeaderRank {
        LeaderRank {
            is_running: !context.peers.is_stopping(peer.node_id),
            has_free_space: !context.peers.is_disk_full(peer),
            is_intact: self.get_peer_health(context, Evidence::Reported) == ReplicaHealth::Intact,
            may_win_cut: true,
            is_fast: !context.slowness.is_peer_slow(peer.node_id),
            role: PlacementRole::new(placement, peer.node_id),
        }
    }
}
