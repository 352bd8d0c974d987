//! Applies the decisions of [`crate::policy`] to one group.
//!
//! They follow from the current state and not from events, so a group that has not converged is reconciled again at the
//! next tick.

mod bypass;
mod failover;
pub(crate) mod full_disk;
mod leadership;
mod pairing;
mod rejoin_check;
mod rejoin_record;

use std::mem;
use std::time::Duration;

use twinlog_consensus::{CommitMode, GroupState, LogIndex, MonotonicTime, NodeId, Replica, ReplicaId, Role, Status};
use twinlog_proto::v1::{GroupPlacement, NodeState};

use self::bypass::BypassTimers;
use self::leadership::HandoverTimers;
use self::pairing::{MoveTimers, find_second_node};
use self::rejoin_check::RejoinCheck;
use super::Group;
use crate::context::ShardContext;
use crate::peers::frame::Item;
use crate::policy::removal::RemovalCheck;

/// The period in which a node is asked again for a replica that it lacked, and a removal query is repeated.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// The timers and observations behind the decisions for one group.
#[derive(Default)]
pub(crate) struct ReconcileState {
    /// Set if nothing remains to be decided until the next change of the replica, a peer or the metadata.
    pub is_converged: bool,
    /// Set from a change until the next reconciliation.
    pub has_status_changed: bool,
    /// The peer whose link has returned, until the replica is told.
    pub delayed_peer: Option<ReplicaId>,
    /// The time at which a leader's group ceased to be paired.
    pub single_copy_since: Option<MonotonicTime>,
    leading_since: Option<MonotonicTime>,
    /// Set if a node has said that it runs no replica of the group. It may create one later.
    has_unavailable_follower: bool,
    next_retry_at: MonotonicTime,
    /// The time from which a replica without a leader campaigns although its peer is healthy.
    campaign_at: Option<MonotonicTime>,
    handover_timers: HandoverTimers,
    rejoin_check: Option<RejoinCheck>,
    /// The time from which this follower has been in a paired epoch that the register may lack.
    unrecorded_rejoin_since: Option<MonotonicTime>,
    pub removal_check: RemovalCheck,
    move_timers: MoveTimers,
    bypass_timers: BypassTimers,
}

impl ReconcileState {
    /// Leaves the successor time until `campaign_at` to win its election.
    pub fn handle_step_down(&mut self, campaign_at: MonotonicTime) {
        self.campaign_at = Some(campaign_at);
        (self.single_copy_since, self.leading_since) = (None, None);
        self.handover_timers.handle_step_down();
    }

    /// Prolongs the current handover no further, and repeats the check before a rejoin, because messages may be lost.
    pub fn handle_link_change(&mut self) {
        self.handover_timers.handle_link_change();
        self.rejoin_check.iter_mut().for_each(|check| check.is_link_new = true);
    }

    pub fn is_handing_over_leadership(&self) -> bool {
        self.handover_timers.is_running()
    }
}

impl Group {
    /// Schedules a reconciliation for the end of the loop iteration.
    pub fn request_reconcile(&mut self, context: &mut ShardContext) {
        self.reconcile.is_converged = false;
        self.reconcile.has_status_changed = true;
        context.scheduler.add_unconverged_group(self.id);
        self.mark_ready(context);
    }

    /// Schedules a reconciliation for the next tick.
    pub fn request_reconcile_at_tick(&mut self, context: &mut ShardContext) {
        self.reconcile.is_converged = false;
        context.scheduler.add_unconverged_group(self.id);
    }

    /// Returns the replicas with which this one exchanges messages. The leader may repeat another.
    pub fn list_related_replicas(&self) -> impl Iterator<Item = ReplicaId> + use<> {
        let leader = self.replica.get_leader().filter(|_| !self.replica.is_leader());
        [self.replica.get_peer(), self.replica.get_learner(), leader].into_iter().flatten()
    }

    /// Tells the replica that messages to and from `remote` may have been lost.
    pub fn resynchronize_with(&mut self, context: &mut ShardContext, remote: ReplicaId) {
        self.step_replica(context, |replica, step_context| replica.handle_link_established(step_context, remote));
    }

    /// Must precede each message on the new link: a campaign against a failed leader would otherwise outlast the rejoin.
    pub fn run_delayed_resynchronization(&mut self, context: &mut ShardContext) {
        if let Some(peer) = self.reconcile.delayed_peer.take() {
            self.resynchronize_with(context, peer);
            self.request_reconcile(context);
        }
    }

    /// Makes a leader ask again later, because only its message makes a node create a replica.
    pub fn handle_unavailable_replica(&mut self, context: &mut ShardContext) {
        self.reconcile.has_unavailable_follower = self.replica.is_leader();
        self.request_reconcile(context);
    }

    /// Takes the steps that the current state calls for.
    pub fn reconcile_replica(&mut self, context: &mut ShardContext) {
        self.check_recorded_generation(context);
        self.reconcile.has_status_changed = false;
        let status = self.replica.get_status();
        let Some(placement) = context.get_placement(self.id) else { return };
        for replica_id in self.list_related_replicas() {
            context.peers.require_node(replica_id.node_id);
        }
        let is_role_converged = match status.role {
            Role::Leader => self.reconcile_leader(context, &status, placement),
            Role::Stopped => true,
            Role::Follower | Role::Candidate | Role::Learner => self.reconcile_follower(context, &status, placement),
        };
        let has_pending_query = self.repeat_pending_queries(context, placement) | self.record_overdue_rejoin(context);
        self.reconcile.is_converged = is_role_converged && !has_pending_query && !self.reconcile.has_status_changed;
    }

    /// Repeats the queries for unavailable replicas and for the removal of this one. Returns whether a query is pending.
    fn repeat_pending_queries(&mut self, context: &mut ShardContext, placement: GroupPlacement) -> bool {
        let is_misplaced = !context.is_placed_here(self.id);
        if !is_misplaced {
            self.reconcile.removal_check = RemovalCheck::default();
        }
        let has_pending_query = is_misplaced || self.reconcile.has_unavailable_follower;
        if !has_pending_query || context.now.monotonic < self.reconcile.next_retry_at {
            return has_pending_query;
        }
        self.reconcile.next_retry_at = context.now.monotonic + RETRY_INTERVAL;
        if mem::take(&mut self.reconcile.has_unavailable_follower) {
            for replica_id in self.list_related_replicas() {
                if self.replica.get_follower_progress(replica_id).is_none() {
                    self.resynchronize_with(context, replica_id);
                }
            }
        }
        if is_misplaced {
            let commit_position = self.reconcile.removal_check.start_query(&self.replica);
            let query = Item::RemovalQueryWithPosition { group_id: self.id, commit_position };
            placement.list_node_ids().for_each(|node_id| context.peers.send_to_node(NodeId(node_id), &query));
        }
        true
    }

    /// Returns whether this solo leader still counts on the disk of `peer`, which has failed and leaves the group. In a
    /// rack cut that is no sign of a lost disk, and no replacement can start.
    fn is_replacing_failed_peer(&self, context: &ShardContext, peer: ReplicaId, target_node_id: NodeId) -> bool {
        let is_leaving = || {
            peer.node_id != target_node_id
                || context.metadata.find_node(peer.node_id.0).is_none_or(|node| node.state() != NodeState::Active)
        };
        let reaches_other_rack = || context.peers.list_healthy_remote_processes().next().is_some();
        self.replica.get_commit_mode() == Some(CommitMode::Solo)
            && self.replica.get_replicated_index() > LogIndex(0)
            && context.peers.is_suspected(peer)
            && is_leaving()
            && (self.replica.get_learner().is_some() || reaches_other_rack())
    }

    /// Returns whether the group is paired as its placement says, or can only wait for its peer to catch up.
    fn reconcile_leader(&mut self, context: &mut ShardContext, status: &Status, placement: GroupPlacement) -> bool {
        if status.group_state == GroupState::Paired || self.is_bypassed_peer_following(context) {
            self.reconcile.single_copy_since = None;
        } else {
            self.reconcile.single_copy_since.get_or_insert(context.now.monotonic);
        }
        let peer = self.replica.get_peer();
        let is_peer_healthy = peer.is_some_and(|peer| !context.peers.is_suspected(peer));
        self.log_lost_trim(context);
        self.fence_failed_peer(context);
        self.log_first_tail_command(context);
        self.cancel_stalled_move(context);

        let target_node_id = find_second_node(context, placement);
        let target = context.peers.get_healthy_replica(target_node_id);
        let learner = target.filter(|target| Some(*target) != peer);
        if learner != status.learner {
            // A refusal leaves the learner as it is, and the next tick tries again.
            self.step_replica(context, |replica, step_context| replica.set_learner(step_context, learner)).ok();
        }
        if peer.is_some_and(|peer| self.is_replacing_failed_peer(context, peer, target_node_id)) {
            self.step_replica(context, Replica::presume_peer_lost);
        }
        let is_peer_bypassed = peer.is_some_and(|peer| self.reconcile_bypass(context, status, placement, peer));
        for follower in [learner, peer.filter(|_| is_peer_healthy && !is_peer_bypassed)].into_iter().flatten() {
            if self.pair_if_caught_up(context, follower) {
                break;
            }
        }

        let is_peer_placed = peer.is_some_and(|peer| peer.node_id == target_node_id);
        let is_leader_placed = self.reconcile_leadership(context, status, placement);
        // Only replication can bring a fenced peer closer to a rejoin. Thousands of groups wait so after a cut, and
        // reconciling each of them at every write and tick would delay the commits.
        let awaits_catch_up = self.has_lost_peer()
            && is_peer_placed
            && self.replica.get_learner().or(learner).is_none()
            && peer.is_some_and(|peer| !self.is_stream_live(peer))
            && !context.peers.has_full_disk();
        let is_peer_fit = is_peer_healthy && !peer.is_some_and(|peer| context.slowness.is_peer_slow(peer.node_id));
        awaits_catch_up
            || (status.group_state == GroupState::Paired && is_peer_fit && is_peer_placed && is_leader_placed)
    }
}
