//! The part of one group's key index that is in memory: the keys of the memtable, and a cache of the disk.
//!
//! Entries are indexed lazily, so a group that nobody looks keys up in pays nothing for them.

use std::collections::HashMap;

use bytes::Bytes;
use foldhash::fast::FixedState;
use twinlog_consensus::LogIndex;
use twinlog_state_machine::RowTarget;

use super::memtable::Memtable;
use crate::disk::key_run::{KeyHash, KeyHasher, Version};

/// The memory of one cached key besides its command.
const CACHED_KEY_OVERHEAD_BYTES: u64 = 160;

/// The hashes are keyed with a secret, so clients cannot choose the buckets.
type KeyMap<T> = HashMap<KeyHash, T, FixedState>;

/// What the segments hold for a key.
#[derive(Clone, Debug)]
pub(crate) struct StoredKey {
    /// `None` if the key has no row.
    pub target: Option<RowTarget>,
    /// The part of the target's entry that answers a lookup, if it has been read.
    pub command: Option<Bytes>,
}

impl StoredKey {
    fn get_memory_bytes(&self) -> u64 {
        CACHED_KEY_OVERHEAD_BYTES + self.command.as_ref().map_or(0, Bytes::len) as u64
    }
}

/// One generation of the cache.
#[derive(Default)]
pub(crate) struct CacheGeneration {
    keys: KeyMap<StoredKey>,
    /// Removals do not reduce it, since the table keeps its capacity.
    byte_count: u64,
}

#[derive(Default)]
pub(crate) struct KeyTable {
    /// The maps below reflect the entries up to this index.
    indexed_index: LogIndex,
    active: KeyMap<Version>,
    frozen: KeyMap<Version>,
    /// The size of `active` at the last checkpoint.
    previous_key_count: usize,
    /// A key is cached only while the indexed part of the memtable does not have it.
    recent_cache: CacheGeneration,
    older_cache: CacheGeneration,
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
                versions.insert(hash, version);
                for cache in [&mut self.recent_cache, &mut self.older_cache] {
                    if !cache.keys.is_empty() {
                        cache.keys.remove(&hash);
                    }
                }
            });
        }
        self.indexed_index = applied_index;
    }

    pub fn get_memtable_version(&self, hash: KeyHash) -> Option<Version> {
        self.active.get(&hash).or_else(|| self.frozen.get(&hash)).copied()
    }

    /// Follows [`Memtable::freeze`].
    pub fn freeze(&mut self) {
        self.frozen = std::mem::take(&mut self.active);
        self.previous_key_count = self.frozen.len();
    }

    /// Follows [`Memtable::release_frozen`]. If anything is cached, the frozen entries must be indexed.
    pub fn release_frozen(&mut self, frozen_index: LogIndex) -> KeyMap<Version> {
        self.indexed_index = self.indexed_index.max(frozen_index);
        std::mem::take(&mut self.frozen)
    }

    pub fn get_cache_bytes(&self) -> u64 {
        self.recent_cache.byte_count + self.older_cache.byte_count
    }

    pub fn get_recent_key_count(&self) -> usize {
        self.recent_cache.keys.len()
    }

    /// Returns a cached key, and marks it as recently used.
    pub fn get_cached_key(&mut self, hash: KeyHash) -> Option<StoredKey> {
        if let Some(key) = self.recent_cache.keys.get(&hash) {
            return Some(key.clone());
        }
        let key = self.older_cache.keys.remove(&hash)?;
        self.older_cache.byte_count -= key.get_memory_bytes();
        self.cache_key(hash, key.clone());
        Some(key)
    }

    /// Caches a key that the memtable does not have.
    pub fn cache_key(&mut self, hash: KeyHash, key: StoredKey) {
        self.recent_cache.byte_count += key.get_memory_bytes();
        self.recent_cache.keys.insert(hash, key);
    }

    /// Evicts and returns the keys that were not used since the previous call.
    pub fn rotate_cache(&mut self) -> CacheGeneration {
        std::mem::replace(&mut self.older_cache, std::mem::take(&mut self.recent_cache))
    }
}
