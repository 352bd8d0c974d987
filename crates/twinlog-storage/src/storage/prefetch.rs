//! Loads the memory of a batch of key lookups or commits into the CPU's cache.
//!
//! One lookup is a chain of up to ten cache misses. Each pass here takes one step of all chains, so their misses overlap.
//! A hint that misses the TLB delays the instructions after it, so hashing and parsing have passes of their own.

use smallvec::SmallVec;
use twinlog_consensus::{Entry, LogIndex, prefetch_value};
use twinlog_state_machine::{IndexKey, Producer, get_command, get_command_bytes};

use super::Storage;
use crate::GroupLog;
use crate::disk::key_run::KeyRun;

/// About the size of a payment's command with a small receipt.
const COMMAND_PREFIX_BYTES: usize = 320;
/// A group with more unapplied entries than this is busy, so its state is cached.
const MAX_PREFETCHED_ENTRY_COUNT: u64 = 4;

type Batch<T> = SmallVec<[T; 96]>;

impl Storage {
    /// Prefetches for the lookups of `keys`, each in a log of this storage.
    pub fn prefetch_lookups<'a>(&self, keys: impl Iterator<Item = (&'a GroupLog, IndexKey<'a>)>) {
        let mut hashed_keys = Batch::new();
        keys.for_each(|(log, key)| {
            hashed_keys.push((log, self.disk.key_hasher.hash_index_key(key), matches!(key, IndexKey::Record(_))));
        });
        // A leader searches its unapplied entries too, and has not indexed the last one.
        let mut entries = Batch::<(&GroupLog, LogIndex)>::new();
        for &(log, hash, is_cacheable) in &hashed_keys {
            log.keys.prefetch_slot(hash);
            prefetch_value(&*log.stored.layout);
            if is_cacheable && log.get_applied_index() < log.get_last_index() {
                entries.push((log, log.get_last_index()));
            }
        }
        for &(log, hash, _) in hashed_keys.iter().filter(|(_, _, is_cacheable)| *is_cacheable) {
            self.disk.key_cache.prefetch_key(log.cache_id, hash);
        }
        let (mut memtable_keys, mut stored_keys) = (Batch::new(), Batch::new());
        for &(log, hash, is_cacheable) in &hashed_keys {
            if log.keys.prefetch_row(hash) {
                memtable_keys.push((log, hash));
            } else if !is_cacheable || !self.disk.key_cache.prefetch_entry(log.cache_id, hash) {
                prefetch_value(&log.stored.layout.runs[..]);
                stored_keys.push((log, hash));
            }
        }
        for (log, _) in &stored_keys {
            log.stored.layout.runs.iter().for_each(KeyRun::prefetch_summaries);
        }
        entries.extend(
            memtable_keys.iter().filter_map(|&(log, hash)| Some((log, log.keys.get_memtable_row(hash)?.index))),
        );
        prefetch_slots(&entries);
        for (log, hash) in &stored_keys {
            log.stored.layout.runs.iter().for_each(|run| run.prefetch_filter(*hash));
        }
        prefetch_commands(&entries);
    }

    /// Prefetches for the calls of [`Self::commit`] that `commits` predicts, each in a log of this storage.
    pub fn prefetch_commits<'a>(&self, commits: impl Iterator<Item = (&'a GroupLog, LogIndex)>) {
        let mut entries = Batch::new();
        for (log, commit_index) in commits.filter(|(log, commit_index)| log.get_applied_index() < *commit_index) {
            let applied_index = log.get_applied_index().0;
            let last_index = commit_index.0.min(applied_index + MAX_PREFETCHED_ENTRY_COUNT);
            entries.extend((applied_index..last_index).map(|previous_index| (log, LogIndex(previous_index + 1))));
            log.get_state().prefetch_producers();
        }
        prefetch_slots(&entries);
        prefetch_commands(&entries);
        let mut producers = Batch::<&Producer>::new();
        for (log, entry) in iterate_entries(&entries) {
            let tag = get_command(entry).and_then(|command| command.get_header()?.get_producer());
            producers.extend(tag.and_then(|tag| log.get_state().get_producer(tag.producer_id)));
        }
        producers.iter().for_each(|producer| producer.prefetch_results());
    }
}

fn iterate_entries<'a>(entries: &[(&'a GroupLog, LogIndex)]) -> impl Iterator<Item = (&'a GroupLog, &'a Entry)> {
    entries.iter().filter_map(|&(log, index)| Some((log, log.memtable.get_entries_after(index.get_previous()).next()?)))
}

fn prefetch_slots(entries: &[(&GroupLog, LogIndex)]) {
    entries.iter().for_each(|(log, index)| log.memtable.prefetch_slot_after(index.get_previous()));
}

/// Starts to load the headers and the keys of `entries`.
fn prefetch_commands(entries: &[(&GroupLog, LogIndex)]) {
    for command in iterate_entries(entries).filter_map(|(_, entry)| get_command_bytes(entry)) {
        prefetch_value(&command[..command.len().min(COMMAND_PREFIX_BYTES)]);
    }
}
