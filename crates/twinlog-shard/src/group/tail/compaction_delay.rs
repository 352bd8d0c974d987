//! Keeps the trimmed entries that a failed peer lacks, because the next holder of the tail needs them (T6).

use twinlog_consensus::{GroupId, LogIndex};

use crate::context::ShardContext;
use crate::group::Group;

impl Group {
    /// Returns the group, its peer's index and the size of the later entries, if those have had a tail and can get another.
    /// That follows from the log, so it outlasts a change of the holder and a restart of this node.
    pub fn find_tail_backlog(&self, context: &ShardContext) -> Option<(GroupId, LogIndex, u64)> {
        // A follower that catches up may have space only for the compacted log.
        let has_follower = self.replica.get_learner().is_some()
            || context.peers.get_healthy_replica(self.replica.get_peer()?.node_id).is_some();
        let log = context.storage.get_log(self.id).filter(|_| !has_follower)?;
        let peer_index = self.replica.get_replicated_index();
        self.list_logged_holders(peer_index).next()?;
        let is_sendable = log.get_first_sendable_index() <= peer_index.get_next();
        let backlog_bytes = is_sendable.then(|| log.get_bytes_after(peer_index))?;
        (self.relies_on_tail(context) || backlog_bytes < context.storage.get_tail_usage().budget_bytes).then_some((
            self.id,
            peer_index,
            backlog_bytes,
        ))
    }
}
