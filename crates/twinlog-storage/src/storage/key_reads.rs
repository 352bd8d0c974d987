//! Lookups of keys and of expired producers: in the memtable, in the cache and in the key runs.

use bytes::Bytes;
use twinlog_consensus::{GroupId, LogIndex};

use super::{Storage, reads::Request};
use crate::disk::key_run::{KeyHash, Version, find_versions};
use crate::disk::{Disk, ReadError, layout::Layout};
use crate::memory::key_table::StoredKey;
use crate::{KeyDetail, LatestRecord, Lookup, ProducerId, StorageError, WriteSequence};

/// Bounds the time that growing one group's cache table can take.
const MAX_RECENT_KEY_COUNT: usize = 28_000;

type KeyResults = Vec<Option<LatestRecord>>;

pub(super) struct KeyRead {
    keys: Vec<RequestedKey>,
    detail: KeyDetail,
    pub is_producer: bool,
    /// The incarnation and the checkpoint index for which the keys' `stored` fields are valid.
    stored_version: (WriteSequence, LogIndex),
}

struct RequestedKey {
    hash: KeyHash,
    length: usize,
    /// What the segments hold, once it is known.
    stored: Option<StoredKey>,
    /// True if neither the memtable nor `stored` answers the request.
    needs_disk: bool,
}

impl Storage {
    /// Returns the latest applied record of each key, or `None` for an absent or deleted key.
    pub fn read_keys(
        &mut self,
        group_id: GroupId,
        keys: &[impl AsRef<[u8]>],
        detail: KeyDetail,
    ) -> Result<Lookup<KeyResults>, StorageError> {
        let keys = keys.iter().map(|key| (self.disk.key_hasher.hash_key(key.as_ref()), key.as_ref().len()));
        self.start_key_read(group_id, KeyRead::new(keys, detail))
    }

    /// Returns whether an applied entry has expired the producer.
    pub fn read_producer_expiry(
        &mut self,
        group_id: GroupId,
        producer_id: ProducerId,
    ) -> Result<Lookup<bool>, StorageError> {
        let keys = [(self.disk.key_hasher.hash_producer(producer_id), 0)];
        let read = KeyRead { is_producer: true, ..KeyRead::new(keys.into_iter(), KeyDetail::Version) };
        Ok(match self.start_key_read(group_id, read)? {
            Lookup::Ready(results) => Lookup::Ready(results[0].is_some()),
            Lookup::Pending(ticket) => Lookup::Pending(ticket),
        })
    }

    fn start_key_read(&mut self, group_id: GroupId, mut read: KeyRead) -> Result<Lookup<KeyResults>, StorageError> {
        let Some(results) = self.read_memory_keys(group_id, &mut read)? else {
            return self.defer_read(group_id, Request::Keys(read));
        };
        self.counters.memory_key_reads += 1;
        Ok(Lookup::Ready(results))
    }

    /// Answers from the memtable, from what a job has read and from the cache. Otherwise marks the keys that need a job.
    pub(super) fn read_memory_keys(
        &mut self,
        group_id: GroupId,
        read: &mut KeyRead,
    ) -> Result<Option<KeyResults>, StorageError> {
        let log = self.replicas.get_log_mut(group_id)?;
        let version = (log.incarnation, log.get_checkpoint_index());
        let is_stored_current = std::mem::replace(&mut read.stored_version, version) == version;
        let is_disk_empty = log.stored.layout.runs.is_empty() && log.stored.layout.is_indexed();
        let previous_cache_bytes = log.get_cache_bytes();
        let needs_value = read.detail != KeyDetail::Version;
        let mut results = Vec::with_capacity(read.keys.len());
        for key in &mut read.keys {
            let keys = log.index_keys(&self.disk.key_hasher);
            let was_read = std::mem::take(&mut key.needs_disk);
            key.stored.take_if(|_| !is_stored_current);
            if let Some(version) = keys.get_memtable_version(key.hash) {
                let read_value = |offset| if needs_value { log.get_memtable_value(offset) } else { Bytes::new() };
                results
                    .push(version.get_live_offset().map(|offset| LatestRecord { offset, value: read_value(offset) }));
                continue;
            }
            match &key.stored {
                Some(stored) if was_read => keys.cache_key(key.hash, stored.clone()),
                Some(_) => {}
                None if is_disk_empty => key.stored = Some(StoredKey { offset: None, value: None }),
                None => key.stored = keys.get_cached_key(key.hash),
            }
            let stored = key
                .stored
                .as_ref()
                .filter(|stored| !(needs_value && stored.offset.is_some() && stored.value.is_none()));
            key.needs_disk = stored.is_none();
            let value = stored.and_then(|stored| stored.value.clone()).filter(|_| needs_value).unwrap_or_default();
            results.push(stored.and_then(|stored| stored.offset).map(|offset| LatestRecord { offset, value }));
        }
        let cache_bytes = log.get_cache_bytes();
        let is_cache_large = log.keys.as_ref().is_some_and(|keys| keys.get_recent_key_count() >= MAX_RECENT_KEY_COUNT);
        self.replicas.cache_bytes = self.replicas.cache_bytes + cache_bytes - previous_cache_bytes;
        if previous_cache_bytes == 0 && cache_bytes > 0 {
            self.reads.cached_group_ids.push_back(group_id);
        }
        if is_cache_large {
            self.replicas.rotate_cache(group_id);
        }

        if let KeyDetail::Value { max_bytes } = read.detail {
            let sizes = read
                .keys
                .iter()
                .zip(&results)
                .filter_map(|(key, result)| Some(key.length + result.as_ref()?.value.len()));
            if sizes.sum::<usize>() > max_bytes {
                return Err(StorageError::ValuesTooLarge { group_id, max_bytes });
            }
        }
        Ok(read.keys.iter().all(|key| !key.needs_disk).then_some(results))
    }

    /// Rotates the cache of a few groups while the cache exceeds its share of the budget.
    pub(super) fn evict_cached_keys(&mut self) {
        const GROUPS_PER_POLL: usize = 32;
        for _ in 0..GROUPS_PER_POLL {
            if self.replicas.cache_bytes <= self.disk.config.memory_budget_bytes / 8 {
                break;
            }
            let Some(group_id) = self.reads.cached_group_ids.pop_front() else { break };
            if self.replicas.rotate_cache(group_id) > 0 {
                self.reads.cached_group_ids.push_back(group_id);
            }
        }
    }
}

impl KeyRead {
    fn new(keys: impl Iterator<Item = (KeyHash, usize)>, detail: KeyDetail) -> Self {
        let keys = keys.map(|(hash, length)| RequestedKey { hash, length, stored: None, needs_disk: false }).collect();
        Self { keys, detail, is_producer: false, stored_version: Default::default() }
    }

    pub fn read_disk(&mut self, disk: &Disk, layout: &Layout) -> Result<(), ReadError> {
        let is_unknown = |key: &RequestedKey| key.needs_disk && key.stored.is_none();
        let hashes: Vec<_> = self.keys.iter().filter(|key| is_unknown(key)).map(|key| key.hash).collect();
        let versions = find_versions(disk, &layout.runs, &hashes)?;
        for (key, version) in self.keys.iter_mut().filter(|key| is_unknown(key)).zip(versions) {
            key.stored = Some(StoredKey { offset: version.and_then(Version::get_live_offset), value: None });
        }
        let KeyDetail::Value { max_bytes } = self.detail else { return Ok(()) };
        let mut byte_count = 0;
        for stored in self.keys.iter_mut().filter(|key| key.needs_disk).filter_map(|key| key.stored.as_mut()) {
            // Beyond the limit the lookup fails, so the remaining values are not needed.
            if let Some(offset) = stored.offset.filter(|_| byte_count <= max_bytes) {
                byte_count += stored.value.insert(layout.read_value(disk, offset)?).len();
            }
        }
        Ok(())
    }
}
