//! Reads and writes the tails that the node holds.

use std::collections::{BTreeMap, BTreeSet};

use twinlog_consensus::{GroupId, LogIndex, StoredTail, TailKey, TailSpace, TailWrite};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::codec::encode_value;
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

    /// Like [`Self::hash_quarantined_replicas`], and counts the tails of `keys` as archived replicas.
    pub fn hash_archives(&self, keys: &[TailKey]) -> BTreeMap<GroupId, u64> {
        let mut hashes = self.hash_quarantined_replicas();
        for key in keys {
            let hash = hashes.entry(key.group_id).or_insert(self.context.disk.node_file.get_identity().storage_id.0);
            *hash = xxh3_64_with_seed(&encode_value(key), *hash);
        }
        hashes
    }

    /// Returns the size of the tail files that the tails of `keys` keep from being deleted.
    pub fn count_tail_file_bytes(&self, keys: &[TailKey]) -> u64 {
        let tails = &self.context.replicas.tails;
        let file_ids = keys.iter().filter_map(|key| Some(tails.find_chain(*key)?.1.get_file_ids().into_inner()));
        let ranges = BTreeSet::from_iter(file_ids);
        let is_spanned =
            |file_id: u64| ranges.iter().any(|(first_id, last_id)| (*first_id..=*last_id).contains(&file_id));
        tails.get_manifest().files.iter().filter(|file| is_spanned(file.file_id)).map(|file| file.length).sum()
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
