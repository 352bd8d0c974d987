//! Decides how far a leader's log is safe enough to pay its credits, to seal it and to back it up (X3, X21).
//!
//! [`ReplicationState`] says what a reply may promise about the copies of a write. Every other use of those copies asks
//! [`LogSafety`], which differs from it in a rebuild, and knows the racks.

use twinlog_consensus::LogIndex;

use super::Group;
use crate::calls::{EntryLocation, ReplicationState};
use crate::context::ShardContext;

/// Where the committed entries of one leader are.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LogSafety {
    /// In a rebuild, `tail_index` counts a tail that continues the lost peer's log and the earlier tails.
    copies: ReplicationState,
    is_pair_in_one_rack: bool,
    has_local_tail: bool,
    /// Set in a rebuild: the index up to which the lost peer or a tail that counts for the other rack has had the log.
    rebuild_index: Option<LogIndex>,
}

impl LogSafety {
    /// Returns the index up to which a backup may copy the log.
    pub fn get_snapshot_index(self) -> LogIndex {
        self.copies.get_protected_index()
    }

    /// Returns whether a seal or the acknowledgement of a credit may rely on `entry`.
    pub fn is_final(self, entry: EntryLocation) -> bool {
        self.copies.is_protected(entry)
    }

    /// Returns the index up to which each rack has a replica with the log. A credit whose debit or outcome is after it
    /// needs the repair cursor (X20).
    pub fn get_replica_index(self) -> LogIndex {
        if self.is_pair_in_one_rack { LogIndex(0) } else { self.copies.two_copy_index }
    }

    /// Returns the index up to which the loss of this rack leaves a copy of each entry, or no more than a rebuild has left.
    pub fn get_other_rack_index(self) -> LogIndex {
        if self.is_confined_to_rack() {
            self.get_replica_index().max(self.rebuild_index.unwrap_or_default())
        } else {
            self.get_snapshot_index()
        }
    }

    /// Returns whether other groups may trim the records of the credits that they have exchanged with the log up to
    /// `index` (X20). After the loss of its survivor, a group in a rebuild would need their whole history anyway.
    pub fn allows_partner_trims(self, index: LogIndex) -> bool {
        index <= self.rebuild_index.unwrap_or(self.get_replica_index())
            && self.is_final(EntryLocation { is_new: true, ..index.into() })
    }

    /// Returns whether the second copy of new entries is in this node's rack, although the cluster uses both.
    pub fn is_confined_to_rack(self) -> bool {
        self.has_local_tail || (self.is_pair_in_one_rack && self.rebuild_index.is_none())
    }

    /// Returns the index up to which debits may be paid. A copy in this rack suffices only if `is_other_rack_unusable`.
    pub fn get_payment_index(self, is_other_rack_unusable: impl FnOnce() -> bool) -> LogIndex {
        let mut index = self.get_snapshot_index();
        if self.get_other_rack_index() < index && !is_other_rack_unusable() {
            index = self.get_other_rack_index();
        }
        if self.is_final(EntryLocation { is_new: true, ..index.into() }) { index } else { LogIndex(0) }
    }
}

impl Group {
    /// Returns what decides the payments, seals and backups of a leader.
    pub fn get_log_safety(&self, context: &ShardContext) -> LogSafety {
        let mut copies = self.get_replication_state(context);
        let rebuild_index = self.is_rebuilding().then(|| self.get_rebuild_index(context));
        if rebuild_index.is_some() && self.has_rebuild_tail(context) {
            copies.tail_index = self.replica.get_commit_index();
        }
        LogSafety {
            copies,
            is_pair_in_one_rack: self.is_pair_in_one_rack(context),
            has_local_tail: self.has_local_tail(context),
            rebuild_index,
        }
    }

    /// Returns whether the loss of one rack would take both replicas, and leave another group.
    pub(super) fn is_pair_in_one_rack(&self, context: &ShardContext) -> bool {
        context.channels.has_group_in_both_racks()
            && self.replica.get_peer().is_some_and(|peer| !context.is_in_other_rack(peer))
    }

    /// Returns whether the tail is in this node's rack, although the peer or another group is in the other.
    pub(super) fn has_local_tail(&self, context: &ShardContext) -> bool {
        self.replica.get_holder().is_some_and(|holder| !context.tails.get_candidates().is_remote(holder))
            && (context.channels.has_group_in_both_racks()
                || self.replica.get_peer().is_some_and(|peer| context.is_in_other_rack(peer)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The peer has the log up to index 10, and a tail up to 20.
    const REMOTE_TAIL: LogSafety = LogSafety {
        copies: ReplicationState {
            two_copy_index: LogIndex(10),
            tail_index: LogIndex(20),
            first_corrupt_offset: None,
            is_wal_corrupt: false,
        },
        is_pair_in_one_rack: false,
        has_local_tail: false,
        rebuild_index: None,
    };

    #[test]
    fn copy_in_this_rack_pays_a_debit_only_while_the_other_rack_is_unusable() {
        let rebuild = LogSafety {
            copies: ReplicationState { two_copy_index: LogIndex(0), ..REMOTE_TAIL.copies },
            rebuild_index: Some(LogIndex(15)),
            ..REMOTE_TAIL
        };
        for (safety, expected_index) in [
            (REMOTE_TAIL, 20),
            (LogSafety { has_local_tail: true, ..REMOTE_TAIL }, 10),
            (LogSafety { is_pair_in_one_rack: true, ..REMOTE_TAIL }, 0),
            (rebuild, 20),
            (LogSafety { is_pair_in_one_rack: true, ..rebuild }, 20),
            (LogSafety { has_local_tail: true, ..rebuild }, 15),
        ] {
            let indexes = [safety.get_payment_index(|| false), safety.get_payment_index(|| true)];
            assert_eq!(indexes, [LogIndex(expected_index), LogIndex(20)], "{safety:?}");
            assert_eq!(safety.get_snapshot_index(), LogIndex(20));
        }
    }

    #[test]
    fn gap_in_a_wal_stops_payments() {
        let copies = ReplicationState { first_corrupt_offset: Some(0), is_wal_corrupt: true, ..REMOTE_TAIL.copies };
        assert_eq!(LogSafety { copies, ..REMOTE_TAIL }.get_payment_index(|| true), LogIndex(0));
    }
}
