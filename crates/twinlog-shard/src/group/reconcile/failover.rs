//! Fences and campaigns at the times that [`crate::policy::failover`] chooses.

use std::time::Duration;

use twinlog_consensus::{BlockedReason, CommitMode, PeerHealth, Replica, ReplicaId, Status};
use twinlog_proto::v1::GroupPlacement;

use crate::context::ShardContext;
use crate::group::Group;
use crate::lifecycle::Lifecycle;
use crate::policy::failover::{
    CampaignInput, FenceInput, FollowerState, WaitingCalls, WitnessLoad, find_fence_cause, is_witness_campaign_due,
};
use crate::policy::leadership::LeaderChoice;
use crate::policy::rack::TakeoverStage;

impl Group {
    /// Returns what the replica does if `peer` may be running behind a cut.
    pub(in crate::group) fn get_takeover_stage(
        &self,
        context: &ShardContext,
        peer: Option<ReplicaId>,
    ) -> TakeoverStage {
        match context.failure_monitor.get_takeover_stage(&context.peers, peer) {
            TakeoverStage::Checking { since }
                if !self.replica.is_leader() || self.replica.has_observed_register_since(since) =>
            {
                TakeoverStage::Completing
            }
            stage => stage,
        }
    }

    /// Starts a solo subterm if the peer has failed, or would delay commits while it catches up (R1, R3).
    pub(super) fn fence_failed_peer(&mut self, context: &mut ShardContext) {
        let (is_space_requested, is_bypassing) =
            (self.full_peer_fence.take_request(), self.replica.is_bypassing_peer());
        if !is_bypassing && !matches!(self.replica.get_commit_mode(), Some(CommitMode::Paired | CommitMode::Moving)) {
            return;
        }
        let takeover_stage = self.get_takeover_stage(context, self.replica.get_peer());
        if matches!(takeover_stage, TakeoverStage::Checking { .. }) {
            self.step_replica(context, Replica::refresh_register);
        }
        let peer = self.replica.get_peer().map(|peer| FollowerState {
            failure: context.peers.get_failure(peer),
            lacks_space: is_space_requested || (is_bypassing && context.peers.is_disk_full(peer)),
            is_far_behind: self.is_far_behind(context, peer),
        });
        // A slow peer is often silent for a moment. Its bypass has the timeouts of an idle group while no commit waits for it.
        let calls = if self.commits_without_bypassed_peer(context) {
            WaitingCalls::default()
        } else {
            self.summarize_waiting_calls()
        };
        let input = FenceInput { lifecycle: context.lifecycle, calls, takeover_stage, peer };
        if let Some(cause) = find_fence_cause(&context.config, input) {
            self.status_observer.set_fence_cause(cause.get_description());
            self.full_peer_fence.record_start(context);
            context.counters.fences_started += 1;
            self.step_replica(context, |replica, step_context| replica.fence_peer(step_context));
        }
    }

    /// Campaigns if the leader is missing or has failed. Returns whether the replica has a healthy leader, or is fenced
    /// and must wait for it.
    pub(super) fn reconcile_follower(
        &mut self,
        context: &mut ShardContext,
        status: &Status,
        placement: GroupPlacement,
    ) -> bool {
        let now = context.now.monotonic;
        if status.leader.is_some_and(|leader| !context.peers.is_suspected(leader)) {
            self.reconcile.campaign_at = None;
            self.reconcile.handover_timers.end_handover();
            return true;
        }
        if context.lifecycle != Lifecycle::Running {
            return false;
        }
        // A pre-vote would start the resynchronization before its time.
        if self.reconcile.delayed_peer.is_some() {
            return true;
        }
        let peer = self.replica.get_peer();
        // The witness can elect the learner of a move, so that waits for its leader as a follower does.
        let monitored_peer = peer.or(status.leader.filter(|_| self.replica.is_in_move_epoch()));
        if monitored_peer.is_none_or(|peer| self.needs_witness_vote(context, peer)) {
            self.step_replica(context, |replica, step_context| replica.campaign(step_context, PeerHealth::Failed));
            if peer.is_some_and(|peer| context.witness.is_probably_fenced(self.id, peer)) {
                self.refuse_parked_calls(context);
            }
            return matches!(status.blocked_reason, Some(BlockedReason::Fenced { .. }));
        }
        if let Some(peer) = peer.filter(|peer| context.peers.is_healthy(*peer)) {
            // The preferred leader goes first, so that two healthy replicas do not split the vote.
            let is_preferred = match self.choose_leader(context, placement, peer, false) {
                LeaderChoice::Local => true,
                LeaderChoice::Either => placement.primary_node_id == context.get_node_id().0,
                LeaderChoice::Peer(_) => false,
            };
            let delay = if is_preferred { Duration::ZERO } else { context.config.campaign_timeout };
            if now >= *self.reconcile.campaign_at.get_or_insert(now + delay) {
                self.step_replica(context, |replica, step_context| replica.campaign(step_context, PeerHealth::Healthy));
            }
        }
        false
    }

    /// Returns whether `peer` has failed for so long that this follower must turn to the witness.
    fn needs_witness_vote(&self, context: &ShardContext, peer: ReplicaId) -> bool {
        let Some(failure) = context.peers.get_failure(peer) else { return false };
        let (now, registers) = (context.now.monotonic, context.witness.get_registers());
        // The register would only show the fence that the log already has, again at each flap.
        let is_fenced = self.replica.get_log().get_last_epoch_start().is_some_and(|start| start.is_solo);
        let takeover_stage = match self.get_takeover_stage(context, Some(peer)) {
            TakeoverStage::TakingOver | TakeoverStage::Completing if is_fenced && failure.is_flapping => {
                TakeoverStage::PerGroup
            }
            stage => stage,
        };
        let input = CampaignInput {
            failure,
            calls: self.summarize_waiting_calls(),
            witness: WitnessLoad {
                current_latency: registers.get_current_latency(now),
                round_trip: registers.get_round_trip(),
                busy_duration: registers.get_busy_duration(now),
            },
            has_only_full_disk: context.storage.get_pressure().is_disk_full && !context.peers.is_disk_full(peer),
            is_corrupt: context.damage.has_lasting_corruption(now, self.id),
            takeover_stage,
        };
        is_witness_campaign_due(&context.config, input)
    }

    fn summarize_waiting_calls(&self) -> WaitingCalls {
        WaitingCalls {
            has_any_call: !self.calls.is_empty(),
            has_single_copy_call: self.calls.has_call_for_single_copy(),
        }
    }
}
