//! Lets credits rely on a tail while the failed peer whose log it continues is being replaced (X3).

use twinlog_consensus::{CommitMode, LogIndex, Replica, ReplicaId};

use crate::calls::ReplicationState;
use crate::context::ShardContext;
use crate::group::Group;

impl Group {
    pub(in crate::group) fn presume_peer_lost(&mut self, context: &mut ShardContext, peer: ReplicaId) {
        let (term, peer_index) = (self.replica.get_epoch().term, self.replica.get_replicated_index());
        self.tail.replaced_peer = Some(Box::new((peer, term, peer_index)));
        self.step_replica(context, Replica::presume_peer_lost);
    }

    /// Like [`Self::get_replication_state`], but still counts the disk of a peer that is only presumed lost. If it is lost
    /// together with this replica, all credits of the group are reversed, so a wait would save none of the earlier ones.
    pub(in crate::group) fn get_channel_replication_state(&self, context: &ShardContext) -> ReplicationState {
        let mut replication = self.get_replication_state(context);
        if let Some(&(peer, term, peer_index)) = self.tail.replaced_peer.as_deref()
            && (self.replica.get_peer(), self.replica.get_epoch().term) == (Some(peer), term)
            && self.replica.get_commit_mode() == Some(CommitMode::Solo)
            && self.replica.get_replicated_index() == LogIndex(0)
            && context.peers.get_healthy_replica(peer.node_id).is_none()
            && self.has_usable_holder(context)
            && let Some(tail) = self.replica.get_holder_progress()
            && (tail.is_retained && !tail.is_rejected && tail.base_index <= peer_index)
        {
            replication.tail_index = self.replica.get_commit_index();
        }
        replication
    }
}
