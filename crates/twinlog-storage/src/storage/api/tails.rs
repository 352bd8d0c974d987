//! Reads and writes the tails that the node holds.

use twinlog_consensus::{GroupId, LogIndex, StoredTail, TailKey, TailSpace, TailWrite};

use crate::storage::tails::{classify_space, compute_budget_bytes};
use crate::wal::format::{WalRecord, encode_tail_group};
use crate::{Storage, TailUsage, WriteSequence};

impl Storage {
    /// Returns how much of their budget the tails take.
    pub fn get_tail_space(&self) -> TailSpace {
        classify_space(&self.context, self.lacks_space())
    }

    /// Iterates over the tails in ascending order of key, including writes that are not durable yet.
    pub fn iterate_tails(&self) -> impl Iterator<Item = (TailKey, &StoredTail)> {
        self.context.replicas.tails.iterate_tails()
    }

    /// Returns the groups of which the recovery found a corrupt write of a tail. Their tails are old, or missing.
    pub fn list_groups_with_lost_tail_writes(&self) -> Vec<GroupId> {
        self.context.replicas.tails.get_corrupt_group_ids().iter().copied().collect()
    }

    /// Creates, changes or deletes a tail. It needs format version 5. A base that has advanced must not be lowered, and
    /// a deleted tail must not be created again.
    pub fn write_tail(&mut self, write: TailWrite) -> WriteSequence {
        let (TailWrite::Update { key, .. } | TailWrite::Copy { key, .. } | TailWrite::Delete(key)) = write;
        self.context.replicas.tails.apply_write(&write, self.wal.get_next_sequence());
        self.wal.write_record(&mut self.context, encode_tail_group(key.group_id), &WalRecord::Tail(write))
    }

    /// Starts to read about `max_bytes` of the tail of `key`. Exactly one [`crate::TailEvent::EntriesRead`] follows.
    pub fn read_tail(&mut self, key: TailKey, first_index: LogIndex, max_bytes: u64) {
        self.tail_manager.start_read(&mut self.context, key, first_index, max_bytes);
    }

    /// Returns the space that the tails take, and their budget.
    pub fn get_tail_usage(&self) -> TailUsage {
        let tails = &self.context.replicas.tails;
        TailUsage {
            memory_bytes: tails.get_memory_bytes(),
            stored_bytes: tails.get_stored_bytes(),
            budget_bytes: compute_budget_bytes(&self.context, self.lacks_space()),
        }
    }
}
