//! Pairs with followers that have caught up, and cancels moves that stall (R7, R11).

use std::time::Duration;

use twinlog_consensus::{CommitMode, MonotonicTime, NodeId, Replica, ReplicaId};
use twinlog_proto::v1::GroupPlacement;
use twinlog_storage::WriteSequence;

use crate::context::ShardContext;
use crate::group::Group;
use crate::policy::pairing::{PairingInput, choose_second_node, is_pairing_due};
use crate::policy::timeouts::get_witness_timeout;

/// A move is cancelled if its first entry is not durable on all three replicas after this time.
const MOVE_REPLICATION_TIMEOUT: Duration = Duration::from_secs(12);

/// The timers of the current move.
#[derive(Default)]
pub(super) struct MoveTimers {
    /// The last storage write at the start of the move.
    start_sequence: Option<WriteSequence>,
    /// The time at which a move that still waits for flushes is cancelled.
    replication_deadline: Option<MonotonicTime>,
    /// The time at which a move whose register write has not succeeded is cancelled.
    register_deadline: Option<MonotonicTime>,
}

impl Group {
    /// Returns to the old peer if the witness does not answer, because calls wait during a move (R11).
    pub(super) fn cancel_stalled_move(&mut self, context: &mut ShardContext) {
        let is_moving = self.replica.get_commit_mode() == Some(CommitMode::Moving);
        let Some(peer) = self.replica.get_peer().filter(|_| is_moving) else {
            self.reconcile.move_timers = MoveTimers::default();
            return;
        };
        if self.is_move_stalled(context) {
            // If the peer is not ready, the next tick tries again.
            self.step_replica(context, |replica, step_context| replica.pair_with(step_context, peer)).ok();
        }
    }

    fn is_move_stalled(&mut self, context: &ShardContext) -> bool {
        let now = context.now.monotonic;
        let are_followers_live = self.list_related_replicas().all(|follower| self.is_stream_live(follower));
        let timers = &mut self.reconcile.move_timers;
        if self.replica.is_replicating_move_epoch() {
            return !are_followers_live
                || now >= *timers.replication_deadline.get_or_insert(now + MOVE_REPLICATION_TIMEOUT);
        }
        // The fence is sent only once the first entry of its subterm is durable, and that flush is no delay of the witness.
        let start_sequence = *timers.start_sequence.get_or_insert(context.storage.get_last_sequence());
        if context.storage.get_durable_sequence() < start_sequence {
            return false;
        }
        let timeout =
            get_witness_timeout(context.config.fence_timeout, context.witness.get_registers().get_round_trip());
        now >= *timers.register_deadline.get_or_insert(now + timeout)
    }

    /// Requests a paired subterm with `follower` if it is nearly caught up (R7, R11). Returns whether a subterm has
    /// started. An accepted request may only read the register, which stays missing until the old peer is paired (R13).
    pub(super) fn pair_if_caught_up(&mut self, context: &mut ShardContext, follower: ReplicaId) -> bool {
        let Some(commit_mode) = self.replica.get_commit_mode() else { return false };
        let is_peer = self.replica.get_peer() == Some(follower);
        if (is_peer && matches!(commit_mode, CommitMode::Paired | CommitMode::Moving))
            || !self.is_nearly_caught_up(context, follower)
        {
            return false;
        }
        if context.peers.is_disk_full(follower) {
            if !self.may_pair_with_full_follower(context) {
                return false;
            }
            self.record_pairing_with_full_follower(context);
        }
        let is_rejoin_check_unanswered = self.is_rejoin_check_unanswered(context);
        let (now, config) = (context.now.monotonic, &context.config);
        let input = PairingInput {
            commit_mode,
            is_follower_stable: context.peers.is_stable(now, config, follower.node_id),
            is_follower_flapping: context.peers.is_flapping(now, config, follower),
            is_register_answering: context.witness.get_registers().is_store_answering(now, config.link_timeout)
                && self.replica.get_status().register_error.is_none(),
            is_rejoin_check_unanswered,
        };
        let start_pairing = if is_peer { Replica::pair_with } else { Replica::replace_peer };
        let epoch = self.replica.get_epoch();
        if is_pairing_due(input) && self.may_leave_solo_mode(context, follower) {
            // After a rejection, the next tick tries again.
            self.step_replica(context, |replica, step_context| start_pairing(replica, step_context, follower)).ok();
        }
        self.replica.get_epoch() != epoch
    }
}

/// Returns the node that should hold the second copy while this node leads.
pub(super) fn find_second_node(context: &ShardContext, placement: GroupPlacement) -> NodeId {
    let node_id = context.get_node_id();
    let get_rack = |node_id| context.metadata.find_node(node_id).map(|node| &node.rack);
    choose_second_node(placement, node_id, || get_rack(placement.primary_node_id) == get_rack(node_id.0))
}
