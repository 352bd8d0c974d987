//! Loads the memory of a batch of key lookups into the CPU's cache.
//!
//! One lookup is a chain of up to ten cache misses. Each pass here takes one step of all chains, so their misses overlap.

use smallvec::SmallVec;
use twinlog_consensus::prefetch_value;
use twinlog_state_machine::IndexKey;

use crate::disk::key_run::{KeyHash, KeyRun};
use crate::{GroupLog, Storage};

type KeyBatch<'a> = SmallVec<[(&'a GroupLog, KeyHash); 64]>;

impl Storage {
    /// Prefetches for the lookups of `keys`, each in a log of this storage.
    pub fn prefetch_lookups<'a>(&self, keys: impl Iterator<Item = (&'a GroupLog, IndexKey<'a>)>) {
        let mut hashed_keys = SmallVec::<[_; 64]>::new();
        keys.for_each(|(log, key)| {
            let hash = self.context.disk.key_hasher.hash_index_key(key);
            let is_cacheable = matches!(key, IndexKey::Record(_) | IndexKey::System(_));
            log.keys.prefetch_slot(hash);
            prefetch_value(&*log.stored.layout);
            if is_cacheable {
                self.context.disk.key_cache.prefetch_key(log.cache_id, hash);
            }
            hashed_keys.push((log, hash, is_cacheable));
        });
        let (mut memtable_keys, mut stored_keys) = (KeyBatch::new(), KeyBatch::new());
        for &(log, hash, is_cacheable) in &hashed_keys {
            if log.keys.prefetch_row(hash) {
                memtable_keys.push((log, hash));
            } else if !is_cacheable || !self.context.disk.key_cache.prefetch_entry(log.cache_id, hash) {
                prefetch_value(&log.stored.layout.runs[..]);
                stored_keys.push((log, hash));
            }
        }
        for (log, _) in &stored_keys {
            log.stored.layout.runs.iter().for_each(KeyRun::prefetch_summaries);
        }
        let rows = memtable_keys.iter().filter_map(|(log, hash)| Some((log, log.keys.get_memtable_row(*hash)?)));
        for (log, row) in rows.clone() {
            log.memtable.prefetch_slot_after(row.index.get_previous());
        }
        for (log, hash) in &stored_keys {
            log.stored.layout.runs.iter().for_each(|run| run.prefetch_filter(*hash));
        }
        for (log, row) in rows {
            log.prefetch_command(row.index);
        }
    }
}
