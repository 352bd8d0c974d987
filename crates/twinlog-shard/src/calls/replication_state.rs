//! Decides which committed entries have two copies, and which a tail protects. Every reply and status derives that from here.

use twinlog_consensus::LogIndex;
use twinlog_storage::GroupLog;

/// The entry whose copies a reply reports. The default stands for no entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct EntryLocation {
    pub index: LogIndex,
    /// `None` for an entry without records.
    pub first_offset: Option<u64>,
    /// Set if the call that waits for the entry has logged it, so that both replicas have just written it.
    pub is_new: bool,
}

impl From<LogIndex> for EntryLocation {
    fn from(index: LogIndex) -> Self {
        Self { index, ..Self::default() }
    }
}

/// What a replica knows about the copies of its group's log.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ReplicationState {
    /// The committed entries up to this index were flushed by both replicas, and survive the rollback of either disk.
    pub two_copy_index: LogIndex,
    /// The peer's log, continued by the tail that the register names, has the committed entries up to this index.
    /// It is 0 without such a tail.
    pub tail_index: LogIndex,
    /// The lowest offset that either replica is known to be unable to read. The end of the corruption is unknown.
    pub first_corrupt_offset: Option<u64>,
    /// Set while the WAL of either replica has a gap. After a crash, it would not serve the entries behind that.
    pub is_wal_corrupt: bool,
}

impl ReplicationState {
    /// Returns the index up to which committed entries have two copies or are protected by a tail. It decreases when the
    /// holder changes, and from the start of a paired epoch until R7's write. The former tail still has those entries (T8).
    pub fn get_protected_index(self) -> LogIndex {
        self.two_copy_index.max(self.tail_index)
    }

    /// Returns whether `entry` survives the loss of either replica's disk, on the other replica or in a tail.
    pub fn is_protected(self, entry: EntryLocation) -> bool {
        entry.index <= self.get_protected_index() && self.is_intact(entry)
    }

    /// Returns whether both replicas have `entry`, so that it survives the loss of either disk.
    pub fn has_two_copies(self, entry: EntryLocation) -> bool {
        entry.index <= self.two_copy_index && self.is_intact(entry)
    }

    fn is_intact(self, entry: EntryLocation) -> bool {
        match self.first_corrupt_offset {
            None => true,
            Some(_) if entry.is_new => !self.is_wal_corrupt,
            Some(corrupt_offset) => {
                entry.index == LogIndex(0) || entry.first_offset.is_some_and(|offset| offset < corrupt_offset)
            }
        }
    }

    /// Returns the offset below which every committed record of `log` has two copies.
    pub fn get_two_copy_offset(self, log: &GroupLog) -> u64 {
        let offset = log.get_end_offset_at(self.two_copy_index.min(log.get_applied_index()));
        offset.min(self.first_corrupt_offset.unwrap_or(offset))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STATE: ReplicationState = ReplicationState {
        two_copy_index: LogIndex(10),
        tail_index: LogIndex(0),
        first_corrupt_offset: None,
        is_wal_corrupt: false,
    };

    #[test]
    fn tail_protects_an_entry_without_adding_a_copy() {
        let state = ReplicationState { tail_index: LogIndex(12), ..STATE };
        for (index, expected) in [(10, (true, true)), (12, (false, true)), (13, (false, false))] {
            let entry = LogIndex(index).into();
            assert_eq!((state.has_two_copies(entry), state.is_protected(entry)), expected, "index {index}");
        }
    }

    #[test]
    fn new_entry_lacks_a_copy_only_behind_a_gap_in_the_wal() {
        for is_wal_corrupt in [false, true] {
            let state = ReplicationState { first_corrupt_offset: Some(0), is_wal_corrupt, ..STATE };
            assert_eq!(state.has_two_copies(EntryLocation { is_new: true, ..LogIndex(10).into() }), !is_wal_corrupt);
        }
    }

    #[test]
    fn entry_has_two_copies_only_below_the_two_copy_index_and_the_corruption() {
        let cases = [
            (10, Some(50), None, true),
            (11, Some(50), None, false),
            (10, None, None, true),
            (5, Some(19), Some(20), true),
            (5, Some(20), Some(20), false),
            (5, None, Some(20), false),
            (0, None, Some(0), true),
        ];
        for (index, first_offset, first_corrupt_offset, expected) in cases {
            let state = ReplicationState { first_corrupt_offset, ..STATE };
            let entry = EntryLocation { index: LogIndex(index), first_offset, is_new: false };
            assert_eq!(state.has_two_copies(entry), expected, "{entry:?}, {state:?}");
        }
    }
}
