//! The keys of one group's memtable.
//!
//! Entries are indexed lazily, so a group that nobody looks keys up in pays nothing for them.

use std::collections::HashMap;

use foldhash::fast::FixedState;
use twinlog_consensus::LogIndex;

use super::memtable::Memtable;
use crate::disk::key_run::{KeyHash, KeyHasher, Version};

/// The hashes are keyed with a secret, so clients cannot choose the buckets.
type KeyMap = HashMap<KeyHash, MemtableRow, FixedState>;

/// The latest version of a key, and its entry.
#[derive(Clone, Copy)]
pub(crate) struct MemtableRow {
    pub version: Version,
    pub index: LogIndex,
}

#[derive(Default)]
pub(crate) struct KeyTable {
    /// The maps below reflect the entries up to this index.
    indexed_index: LogIndex,
    active: KeyMap,
    frozen: KeyMap,
    /// The size of `active` at the last checkpoint.
    previous_key_count: usize,
}

impl KeyTable {
    pub fn get_indexed_index(&self) -> LogIndex {
        self.indexed_index
    }

    /// Indexes the entries of `memtable` up to `applied_index`.
    pub fn index_entries(&mut self, memtable: &Memtable, applied_index: LogIndex, key_hasher: &KeyHasher) {
        if self.indexed_index == applied_index {
            return;
        }
        // Growing the table of a busy group step by step would stall the shard.
        self.active.reserve(std::mem::take(&mut self.previous_key_count));
        let frozen_index = memtable.get_frozen_index();
        for entry in memtable.get_entries_after(self.indexed_index).take_while(|entry| entry.index <= applied_index) {
            let versions = if entry.index <= frozen_index { &mut self.frozen } else { &mut self.active };
            key_hasher.visit_rows(entry, |(hash, version)| {
                versions.insert(hash, MemtableRow { version, index: entry.index });
            });
        }
        self.indexed_index = applied_index;
    }

    pub fn get_memtable_row(&self, hash: KeyHash) -> Option<MemtableRow> {
        self.active.get(&hash).or_else(|| self.frozen.get(&hash)).copied()
    }

    /// Follows [`Memtable::freeze`].
    pub fn freeze(&mut self) {
        self.frozen = std::mem::take(&mut self.active);
        self.previous_key_count = self.frozen.len();
    }

    /// Follows [`Memtable::release_frozen`].
    pub fn release_frozen(&mut self, frozen_index: LogIndex) -> KeyMap {
        self.indexed_index = self.indexed_index.max(frozen_index);
        std::mem::take(&mut self.frozen)
    }
}
