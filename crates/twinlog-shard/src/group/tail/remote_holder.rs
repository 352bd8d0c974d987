//! Keeps the tail of a group with transfers in the other rack, so that its debits survive the loss of either (T10).

use std::time::Duration;

use twinlog_consensus::{NodeId, ProcessId, ReplicaId};
use twinlog_proto::v1::NodeState;

use crate::context::ShardContext;
use crate::group::Group;

/// A tail moves only to a node that has been healthy for this long. After a rack cut, the peer returns meanwhile.
const MIN_HEALTHY_DURATION: Duration = Duration::from_secs(1);

impl ShardContext {
    /// Returns whether no node of the other rack is known to take writes, as in a rack cut. Only then may a credit rely on a
    /// debit that has one rack (X21).
    pub(in crate::group) fn is_other_rack_unusable(&self) -> bool {
        let peers = &self.peers;
        // A node that was not needed so far has no entry.
        let is_unusable = |node_id: NodeId| {
            peers.is_node_full(node_id)
                || peers.get_status(self.now.monotonic, node_id).is_some_and(|node| node.is_suspected)
                || !self.is_node_active(node_id)
        };
        self.failure_monitor.is_other_rack_lost()
            || peers.list_remote_node_ids().chain(self.tails.get_candidates().list_remote_node_ids()).all(is_unusable)
    }

    /// Returns false for a node that drains, which gets no new replica and no new tail.
    fn is_node_active(&self, node_id: NodeId) -> bool {
        self.metadata.find_node(node_id.0).is_some_and(|node| node.state() == NodeState::Active)
    }
}

impl Group {
    /// Returns the holder for an epoch that starts now.
    pub(in crate::group) fn choose_holder(&self, context: &ShardContext) -> Option<ProcessId> {
        self.find_remote_holder(context).or(context.tails.get_candidates().get_chosen_holder())
    }

    pub(super) fn find_remote_holder(&self, context: &ShardContext) -> Option<ProcessId> {
        let holders = context.tails.get_candidates().get_remote_holders();
        // A holder cannot hold back a credit, which a forced recovery would append from its tail (X23).
        if holders.is_empty() || !self.has_transfers(context) || self.may_have_exposed_credits(context) {
            return None;
        }
        let peer = self.replica.get_peer();
        let is_on_peer_node = |holder: &ProcessId| peer.is_some_and(|peer| peer.node_id == holder.replica_id.node_id);
        let mut holders = holders.iter().copied().filter(|holder| self.has_budget_for_tail(context, holder.replica_id));
        // The new disk of the peer's node comes last, because it also receives the copy.
        let is_new_disk = |holder: &ProcessId| is_on_peer_node(holder) && Some(holder.replica_id) != peer;
        holders.clone().find(|holder| !is_on_peer_node(holder)).or_else(|| holders.find(is_new_disk))
    }

    /// Returns whether `holder` has space for the entries that both it and the peer lack. A move to any other node would end
    /// their protection.
    fn has_budget_for_tail(&self, context: &ShardContext, holder: ReplicaId) -> bool {
        let (mut stored_index, commit_index) = (self.get_required_base(context), self.replica.get_commit_index());
        let has_space_after = |index| {
            let spare_kib = context.peers.get_report(holder.node_id).and_then(|report| report.extension.spare_tail_kib);
            let backlog_bytes = context.storage.get_log(self.id).map_or(0, |log| log.get_bytes_after(index));
            spare_kib.is_none_or(|spare_kib| u64::from(spare_kib) << 10 > backlog_bytes)
        };
        // The tails of a long rebuild can fill one holder after another.
        if self.is_rebuilding() {
            return has_space_after(stored_index);
        }
        if stored_index == commit_index {
            return true;
        }
        if self.list_logged_holders(stored_index).any(|id| id == holder) {
            // A tail in this rack may have replaced one that had outgrown `holder`.
            if !self.has_local_tail(context) {
                return true;
            }
            // A leader that has restarted does not know where the former tail ends.
            let started = self.tail.started_tails.iter().find(|started| started.holder == holder);
            stored_index = started.map_or(commit_index, |started| started.protected_index.max(stored_index));
        }
        has_space_after(stored_index)
    }

    pub(super) fn has_transfers(&self, context: &ShardContext) -> bool {
        // `ledger` is empty while it takes a step.
        self.ledger.is_some()
            || match &self.leader_state {
                Some(leader) => leader.state.has_ledger(),
                None => context.storage.get_log(self.id).is_some_and(|log| log.get_state().has_ledger()),
            }
    }

    /// Returns whether the tail is in this node's rack, and no catch-up of the peer is about to replace it.
    fn has_lasting_local_tail(&self, context: &ShardContext) -> bool {
        let has_failed = |peer| {
            context.peers.is_suspected(peer)
                || context.peers.is_disk_full(peer)
                || self.streams.has_failed_state_sync(peer)
                || (self.replica.get_follower_progress(peer).is_none()
                    && !self.streams.is_resynchronizing(context.now.monotonic))
        };
        self.replica.get_holder().is_some_and(|holder| !context.tails.get_candidates().is_remote(holder))
            && (self.is_rebuilding() || self.replica.get_peer().is_some_and(has_failed))
    }

    /// Returns whether the tail should move to the other rack now.
    pub(super) fn is_remote_move_due(&self, context: &ShardContext) -> bool {
        let holder = self.has_lasting_local_tail(context).then(|| self.find_remote_holder(context)).flatten();
        let node = holder.and_then(|holder| context.peers.get_status(context.now.monotonic, holder.replica_id.node_id));
        node.is_some_and(|node| node.healthy_duration >= MIN_HEALTHY_DURATION)
    }

    /// Returns whether a connected node of the other rack could get the next entries of this leader.
    pub(in crate::group) fn can_replicate_to_other_rack(&self, context: &ShardContext) -> bool {
        let holder = self.replica.get_holder().map(|holder| holder.replica_id);
        let followers = [self.replica.get_peer(), self.replica.get_learner(), holder];
        context.peers.list_healthy_remote_processes().any(|ProcessId { replica_id, .. }| {
            !context.peers.is_disk_full(replica_id)
                && (context.is_node_active(replica_id.node_id) || followers.contains(&Some(replica_id)))
        })
    }

    /// Returns whether an earlier tail on `node_id` may be the only copy of a credit's debit in the other rack.
    pub(super) fn may_need_remote_tail(&self, context: &ShardContext, node_id: NodeId) -> bool {
        self.has_local_tail(context)
            && self.has_transfers(context)
            && context.metadata.spans_racks(&[context.get_node_id().0, node_id.0])
    }
}
