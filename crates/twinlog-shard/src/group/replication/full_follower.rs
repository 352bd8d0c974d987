//! Replication to a follower whose disk is full and that does not count toward commits.
//!
//! Entries would use up the space that it needs to free any. It gets the commit index, so that it applies the trims that
//! it has, and offers of a snapshot, which tell it of later trims and which it accepts as soon as one fits.

use twinlog_consensus::{CommitMode, Entries, FollowerProgress, ReplicaId};

use super::{MAX_PAIRED_BACKLOG_BYTES, Phase};
use crate::context::ShardContext;
use crate::group::Group;

impl Group {
    /// Returns whether `follower` must not be sent entries for lack of space.
    pub(super) fn is_out_of_space(
        &self,
        context: &ShardContext,
        follower: ReplicaId,
        progress: FollowerProgress,
    ) -> bool {
        if !context.peers.is_disk_full(follower) {
            return false;
        }
        // Until its fence has succeeded, a leader logs no further append and may still need a peer that is not far behind.
        let is_counted =
            self.replica.get_peer() == Some(follower) && self.replica.get_commit_mode() != Some(CommitMode::Solo);
        if is_counted && !self.is_far_behind(context, follower) {
            return false;
        }
        let backlog_bytes = context.get_log(self.id).get_bytes_after(progress.next_index.get_previous());
        !self.may_pair_with_full_follower(context) || backlog_bytes > MAX_PAIRED_BACKLOG_BYTES
    }

    pub(super) fn replicate_without_entries(
        &mut self,
        context: &mut ShardContext,
        follower: ReplicaId,
        progress: FollowerProgress,
    ) {
        if !matches!(self.streams.get_phase(follower), Some(Phase::Behind | Phase::Queued | Phase::Live(_))) {
            return;
        }
        self.streams.set_phase(follower, Phase::Behind);
        if self.needs_state_sync(context, follower, progress.next_index) && self.is_state_sync_due(context, follower) {
            self.queue_state_sync(context, follower);
        }
        if progress.is_commit_index_due && progress.next_index >= context.get_log(self.id).get_first_sendable_index() {
            self.send_append(context, follower, Entries::new());
        }
    }
}
