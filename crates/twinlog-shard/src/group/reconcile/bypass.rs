//! When a leader starts, continues and ends a bypass epoch (B1 to B5), in which a holder commits in place of a slow peer.

use std::time::Duration;

use twinlog_consensus::{
    CommitMode, Context, Epoch, GroupState, MonotonicTime, ProcessId, RecordRound, Replica, ReplicaId, Status,
};
use twinlog_core::ClusterVersion;
use twinlog_proto::v1::GroupPlacement;

use crate::context::ShardContext;
use crate::group::Group;
use crate::lifecycle::Lifecycle;
use crate::policy::leadership::LeaderChoice;
use crate::policy::rack::TakeoverStage;
use crate::policy::timeouts::get_witness_timeout;

/// A new epoch drops the tail, which the peer no longer needs. It starts once the tail has this share of a holder's budget.
const TAIL_BUDGET_DIVISOR: u64 = 64;
const MAX_TAIL_BYTES: u64 = 256 << 20;

/// The timers of one leader's bypass epochs.
#[derive(Default)]
pub(super) struct BypassTimers {
    /// The call on the witness for which the next epoch waits, and its start. The group serves no call during the fence.
    witness_check: Option<(RecordRound, MonotonicTime)>,
    /// The time at which the leader gives up the fence of an epoch, and pairs again.
    fence_deadline: Option<(Epoch, MonotonicTime)>,
    retry_at: MonotonicTime,
}

impl Group {
    /// Returns whether the replica leads alone, and no peer follows that could take over by itself.
    pub fn has_lost_peer(&self) -> bool {
        self.is_solo() && !self.replica.is_bypassing_peer()
    }

    /// Returns the peer of a bypass epoch, unless it is suspected.
    pub(in crate::group) fn find_bypassed_peer(&self, context: &ShardContext) -> Option<ReplicaId> {
        self.replica
            .is_bypassing_peer()
            .then(|| self.replica.get_peer().filter(|peer| context.peers.is_healthy(*peer)))?
    }

    /// Returns whether a bypassed peer gets each entry, so that its flush follows the commit soon.
    pub(in crate::group) fn is_bypassed_peer_following(&self, context: &ShardContext) -> bool {
        self.find_bypassed_peer(context).is_some_and(|peer| self.is_stream_live(peer))
    }

    /// Returns whether commits and reads wait only for the peer's echo, because a call on the witness would be no faster (B2).
    pub(in crate::group) fn relies_on_echoes(&self, context: &ShardContext) -> bool {
        self.is_bypassed_peer_following(context)
            && self.replica.get_peer().is_some_and(|peer| context.slowness.has_only_slow_flushes(peer.node_id))
    }

    /// Returns whether a bypass epoch commits even if its peer is silent.
    pub(super) fn commits_without_bypassed_peer(&self, context: &ShardContext) -> bool {
        self.replica.is_bypassing_peer() && self.is_solo() && !self.has_holder_failed(context)
    }

    /// Returns the replica's state, in which a bypass counts as paired while both racks get each write and either replica can take
    /// over. Every bypass starts from a recorded pair.
    pub fn get_group_state(&self, context: &ShardContext) -> GroupState {
        let progress = self.find_bypassed_peer(context).and_then(|peer| self.replica.get_follower_progress(peer));
        let is_redundant = progress.is_some_and(|progress| progress.is_verified)
            && self.commits_without_bypassed_peer(context)
            && self.is_bypassed_peer_following(context);
        if is_redundant { GroupState::Paired } else { self.replica.get_status().group_state }
    }

    /// Returns whether new calls must wait for a bypassed peer, whose backlog would otherwise prolong its takeover without a bound.
    pub(in crate::group) fn is_bypassed_peer_lagging(&self, context: &ShardContext) -> bool {
        let log = context.get_log(self.id);
        let unreplicated_bytes = log.get_bytes_after(self.replica.get_replicated_index());
        let lag_bytes = unreplicated_bytes.saturating_sub(log.get_bytes_after(self.replica.get_commit_index()));
        lag_bytes > context.config.replication_window_bytes / 2
    }

    /// Starts the next bypass epoch if one is due. Returns whether the leader must not pair with `peer`.
    pub(super) fn reconcile_bypass(
        &mut self,
        context: &mut ShardContext,
        status: &Status,
        placement: GroupPlacement,
        peer: ReplicaId,
    ) -> bool {
        let is_useful = self.is_bypass_useful(context, placement, peer);
        if !self.replica.is_bypassing_peer() {
            let may_start = is_useful
                && status.group_state == GroupState::Paired
                && self.replica.get_commit_mode() == Some(CommitMode::Paired)
                && !status.is_handing_over_leadership;
            if self.start_bypass_epoch(context, peer, may_start, |replica, step| replica.bypass_peer(step).is_ok()) {
                context.counters.bypasses_started += 1;
            }
            return self.replica.is_bypassing_peer();
        }
        if !self.is_solo() {
            return self.await_bypass_fence(context, peer) && is_useful;
        }
        let Some(tail) = self.replica.get_holder_progress() else { return false };
        let keeps_holder =
            is_fit_holder(context, tail.holder) && !context.tails.get_candidates().is_leaving(tail.holder);
        let budget_share_bytes = context.storage.get_tail_usage().budget_bytes / TAIL_BUDGET_DIVISOR;
        let max_tail_bytes = budget_share_bytes.min(MAX_TAIL_BYTES).max(context.config.replication_window_bytes);
        let is_renewal_due =
            !keeps_holder || context.get_log(self.id).get_bytes_after(tail.base_index) > max_tail_bytes;
        let renew_fence = |replica: &mut Replica, step_context: &mut Context| {
            replica.renew_fence(step_context);
            true
        };
        if self.start_bypass_epoch(context, peer, is_useful && is_renewal_due, renew_fence) {
            context.counters.holder_changes += u64::from(self.replica.get_holder() != Some(tail.holder));
        }
        is_useful && (keeps_holder || self.find_bypass_holder(context).is_some())
    }

    /// Returns whether `peer` is slow, and nothing needs the pair.
    fn is_bypass_useful(&self, context: &ShardContext, placement: GroupPlacement, peer: ReplicaId) -> bool {
        context.slowness.is_peer_slow(peer.node_id)
            && context.config.bypass_slow_nodes
            && context.get_format_version() >= ClusterVersion::V7
            && !context.slowness.is_own_node_slow()
            && context.lifecycle == Lifecycle::Running
            && context.is_in_other_rack(peer)
            && !self.has_full_replica(context)
            && self.has_intact_store(context)
            && self.find_first_damaged_offset(context).is_none()
            && self.replica.get_follower_progress(peer).is_none_or(|progress| progress.is_verified)
            // A holder cannot hold back a credit (X23).
            && !self.may_have_exposed_credits(context)
            && !matches!(self.choose_leader(context, placement, peer, false), LeaderChoice::Peer(_))
    }

    /// Returns whether the leader pairs only after an answer of the witness. Without that it would report one copy (R7).
    pub(super) fn keeps_bypass_without_witness(&self, context: &ShardContext) -> bool {
        self.commits_without_bypassed_peer(context) && self.has_intact_store(context)
    }

    /// Only a pair restores the register of a lost store (R13).
    fn has_intact_store(&self, context: &ShardContext) -> bool {
        context.witness.get_rollback_guard().get_store_loss().is_none() && self.has_register(context)
    }

    /// If `is_due`, calls `start_epoch` once `peer` follows, a holder is available and the witness has answered. Returns its result.
    fn start_bypass_epoch(
        &mut self,
        context: &mut ShardContext,
        peer: ReplicaId,
        is_due: bool,
        start_epoch: impl FnOnce(&mut Replica, &mut Context) -> bool,
    ) -> bool {
        let (now, check) = (context.now.monotonic, self.reconcile.bypass_timers.witness_check.take());
        let is_ready = is_due
            && now >= self.reconcile.bypass_timers.retry_at
            && context.peers.is_healthy(peer)
            && self.is_nearly_caught_up(context, peer);
        let Some(holder) = is_ready.then(|| self.find_bypass_holder(context)).flatten() else { return false };
        let (round, requested_at) = check.unwrap_or((context.witness.get_waits().get_next_round(), now));
        if !context.witness.get_waits_mut().require_round(self.id, round) {
            self.reconcile.bypass_timers.witness_check = Some((round, requested_at));
            return false;
        }
        if !self.replica.is_bypassing_peer() && !is_witness_fast_enough(context, peer, now.duration_since(requested_at))
        {
            self.reconcile.bypass_timers.retry_at = now + context.config.fence_timeout;
            return false;
        }
        self.step_with_holder(context, holder, start_epoch)
    }

    fn step_with_holder<T>(
        &mut self,
        context: &mut ShardContext,
        holder: ProcessId,
        call: impl FnOnce(&mut Replica, &mut Context) -> T,
    ) -> T {
        self.step_replica(context, |replica, step_context| {
            step_context.holder = Some(holder);
            call(replica, step_context)
        })
    }

    /// Returns false once the fence has taken too long. It waits for the flush in progress on `peer`, for the next, and for the witness.
    fn await_bypass_fence(&mut self, context: &ShardContext, peer: ReplicaId) -> bool {
        let (now, epoch, timers) = (context.now.monotonic, self.replica.get_epoch(), &mut self.reconcile.bypass_timers);
        timers.fence_deadline.take_if(|(other_epoch, _)| *other_epoch != epoch);
        let (_, deadline) = *timers.fence_deadline.get_or_insert_with(|| {
            let peer_latency: Duration = context.slowness.get_slow_latencies(peer.node_id).iter().sum();
            let round_trip = context.witness.get_registers().get_round_trip();
            (epoch, now + get_witness_timeout(context.config.campaign_timeout, round_trip) + peer_latency * 2)
        });
        if now >= deadline {
            timers.retry_at = now + context.config.leader_return_delay;
        }
        now < deadline
    }

    /// Returns a fast node in the peer's rack, so that both racks still get each write.
    pub(in crate::group) fn find_bypass_holder(&self, context: &ShardContext) -> Option<ProcessId> {
        let peer = self.replica.get_peer()?;
        let mut holders = context.tails.get_candidates().get_remote_holders().iter().copied();
        holders.find(|holder| holder.replica_id.node_id != peer.node_id && is_fit_holder(context, *holder))
    }

    /// Returns whether the leader of a bypass epoch leaves a failed holder in place, because its peer may have failed too.
    /// The claim of a rack cut then decides who gets the group.
    pub(in crate::group) fn may_have_lost_other_rack(&self, context: &ShardContext) -> bool {
        let holder = self.replica.get_holder().map(|holder| holder.replica_id);
        self.get_takeover_stage(context, holder) != TakeoverStage::PerGroup
            || self
                .find_bypassed_peer(context)
                .is_none_or(|peer| context.peers.is_ping_overdue(context.now.monotonic, &context.config, peer.node_id))
    }

    /// Continues the bypass with another holder. Without one it starts an ordinary solo epoch, after whose fence the group pairs (T7).
    pub(in crate::group) fn replace_bypass_holder(&mut self, context: &mut ShardContext) {
        match self.find_bypass_holder(context) {
            Some(holder) => self.step_with_holder(context, holder, Replica::replace_holder),
            None => {
                self.status_observer.set_fence_cause("the holder of a bypass has failed");
                self.step_replica(context, Replica::fence_peer)
            }
        }
    }
}

fn is_fit_holder(context: &ShardContext, holder: ProcessId) -> bool {
    let node_id = holder.replica_id.node_id;
    !context.slowness.is_peer_slow(node_id)
        && context.peers.get_report(node_id).is_some_and(|report| report.extension.spare_tail_kib != Some(0))
}

/// Returns whether the fence is short, and either the echo of `peer` or a probe would save time afterwards.
fn is_witness_fast_enough(context: &ShardContext, peer: ReplicaId, witness_round_trip: Duration) -> bool {
    let [round_trip, flush] = context.slowness.get_slow_latencies(peer.node_id);
    witness_round_trip < context.config.fence_timeout / 2
        && (round_trip.is_zero() || !flush.is_zero() || witness_round_trip < round_trip)
}
