//! Which tail counts as the second copy while the peer's log is lost, or presumed lost (X3).
//!
//! No tail can continue an empty log, and the loss of the survivor then takes the whole history of the group, however long
//! its last debits have waited. So a tail only has to continue what the lost peer and the earlier tails have had. The next
//! holder then needs no earlier entry, however long the rebuild has lasted.

use twinlog_consensus::{CommitMode, LogIndex, Replica, TailRequest, TailRequestBody};

use crate::context::ShardContext;
use crate::group::Group;

/// The index up to which each entry has been on the peer, or in a tail that has continued this index.
#[derive(Clone, Copy, Default)]
pub(super) struct CopiedIndex(LogIndex);

impl CopiedIndex {
    /// The log does not show which tails were retained, so after a restart in a rebuild they are adopted or backfilled.
    pub fn from_log(replica: &Replica) -> Self {
        if replica.get_replicated_index() > LogIndex(0) {
            return Self(replica.get_replicated_index());
        }
        let log = replica.get_log();
        let paired_ends = log.get_runs().windows(2).filter(|runs| !runs[0].start.is_solo);
        let paired_ends = paired_ends.map(|runs| runs[1].first_index.get_previous());
        Self(paired_ends.chain(log.get_runs().iter().map(|run| run.start.two_copy_index)).max().unwrap_or_default())
    }

    fn raise_to(&mut self, index: LogIndex) {
        self.0 = self.0.max(index);
    }
}

impl Group {
    /// Returns whether this replica leads alone, and knows of no entry on a peer.
    pub fn is_rebuilding(&self) -> bool {
        self.replica.get_replicated_index() == LogIndex(0) && self.replica.get_commit_mode() == Some(CommitMode::Solo)
    }

    /// Follows each change of the commit index or of `replicated_index`.
    #[inline]
    pub(in crate::group) fn track_second_copy(&mut self, context: &ShardContext, replicated_index: LogIndex) {
        self.tail.copied_index.raise_to(replicated_index);
        if replicated_index == LogIndex(0) {
            self.tail.copied_index.raise_to(self.get_rebuild_index(context));
        }
    }

    /// Returns the index up to which the lost peer or a tail has had the log. With transfers, only a tail in the other rack
    /// counts, so that a tail which moves there gets the debits that wait for it (X21).
    pub(in crate::group) fn get_rebuild_index(&self, context: &ShardContext) -> LogIndex {
        if self.has_rebuild_tail(context) && !(self.has_local_tail(context) && self.has_transfers(context)) {
            self.replica.get_commit_index()
        } else {
            self.tail.copied_index.0
        }
    }

    /// Returns whether the replica is in a rebuild, and its holder retains the entries after the required base.
    pub(in crate::group) fn has_rebuild_tail(&self, context: &ShardContext) -> bool {
        self.is_rebuilding()
            && self.has_usable_holder(context)
            && self.replica.get_holder_progress().is_some_and(|tail| {
                tail.is_retained && !tail.is_rejected && tail.base_index <= self.get_required_base(context)
            })
    }

    /// Returns the index after which a tail must have the log before credits and seals rely on it.
    pub(super) fn get_required_base(&self, context: &ShardContext) -> LogIndex {
        if !self.is_rebuilding() {
            return self.replica.get_replicated_index();
        }
        // No holder can get compacted entries, so a wait for those would last as long as the rebuild.
        let compacted_index = context.get_log(self.id).get_first_sendable_index().get_previous();
        self.tail.copied_index.0.max(compacted_index)
    }

    /// Makes the holder retain a tail that reaches the required base (T8), as it does one that continues the peer's log.
    pub(super) fn request_retention(&self, context: &ShardContext, request: &mut TailRequest) {
        match &mut request.body {
            TailRequestBody::Append(append) if self.is_rebuilding() => {
                append.peer_index = self.get_required_base(context)
            }
            TailRequestBody::Backfill { peer_index, .. } => *peer_index = self.get_required_base(context),
            _ => {}
        }
    }
}
