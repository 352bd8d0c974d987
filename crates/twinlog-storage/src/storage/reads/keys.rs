//! Lookups in the key index: in the memtable, in the cache and in the key runs.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use smallvec::SmallVec;
use twinlog_consensus::{GroupId, LogIndex};
use twinlog_state_machine::{IndexKey, IndexQuery, IndexValue, RecordAttributes, RowTarget, TrimPoint};

use super::{ReadQueue, Request};
use crate::disk::key_cache::{CacheId, StoredKey};
use crate::disk::key_run::{KeyHash, Version, find_rows};
use crate::disk::layout::Layout;
use crate::disk::layout::losses::{LossKey, Losses};
use crate::disk::{Disk, ReadFailure};
use crate::memory::checkpoint_watch::CheckpointWatch;
use crate::storage::context::Context;
use crate::{Event, KeyDetail, LatestRecord, Lookup, ReadId, StorageError, WriteSequence};

type IndexValues = Vec<Option<IndexValue>>;

pub(super) struct KeyRead {
    keys: SmallVec<[RequestedKey; 2]>,
    max_value_bytes: usize,
    /// True if a loss and `max_value_bytes` apply to each key, and fail no other.
    isolates_keys: bool,
    /// That of the group when such a read was last evaluated.
    layout: Weak<Layout>,
    /// True if the result is an [`Event::KeysRead`].
    returns_records: bool,
    /// The incarnation and the checkpoint index for which the keys' `stored` fields are valid.
    stored_version: (WriteSequence, LogIndex),
    /// The checkpoints after `stored_version`.
    checkpoint_watch: Option<CheckpointWatch>,
    /// That of the group when the read was last evaluated. A repair or a salvage replaces it.
    cache_id: CacheId,
    /// The trim point when the read was last evaluated.
    trim_point: TrimPoint,
}

#[derive(Clone, Copy)]
enum Omission {
    Lost,
    TooLarge,
}

struct RequestedKey {
    hash: KeyHash,
    loss_key: LossKey,
    needs_entry: bool,
    /// False for an idempotency key, which is nearly always written next.
    is_cacheable: bool,
    /// What the segments hold, once it is known.
    stored: Option<StoredKey>,
    /// Set for an isolated key whose value a job has not read, until the layout changes.
    omission: Option<Omission>,
    /// True if neither the memtable nor `stored` answers the request.
    needs_disk: bool,
}

impl ReadQueue {
    pub fn read_keys(
        &mut self,
        context: &mut Context,
        group_id: GroupId,
        keys: &[impl AsRef<[u8]>],
        detail: KeyDetail,
    ) -> Result<Lookup<Vec<Option<LatestRecord>>>, StorageError> {
        let (needs_entry, max_value_bytes) = match detail {
            KeyDetail::Version => (false, 0),
            KeyDetail::Value { max_bytes } => (true, max_bytes),
        };
        let queries = keys.iter().map(|key| IndexQuery::new(IndexKey::Record(key.as_ref()), needs_entry));
        let read = KeyRead { returns_records: true, ..create_key_read(context, group_id, queries, max_value_bytes) };
        Ok(match self.start_key_read(context, group_id, read)? {
            Lookup::Ready(values) => Lookup::Ready(convert_to_records(values)),
            Lookup::Pending(read_id) => Lookup::Pending(read_id),
        })
    }

    pub fn read_index(
        &mut self,
        context: &mut Context,
        group_id: GroupId,
        queries: &[IndexQuery<'_>],
        max_value_bytes: usize,
    ) -> Result<Lookup<IndexValues>, StorageError> {
        let read = create_key_read(context, group_id, queries.iter().copied(), max_value_bytes);
        self.start_key_read(context, group_id, read)
    }

    pub fn read_isolated_keys(
        &mut self,
        context: &mut Context,
        group_id: GroupId,
        queries: &[IndexQuery<'_>],
        max_value_bytes: usize,
    ) -> Result<Lookup<IndexValues>, StorageError> {
        let read = create_key_read(context, group_id, queries.iter().copied(), max_value_bytes);
        self.start_key_read(context, group_id, KeyRead { isolates_keys: true, ..read })
    }

    fn start_key_read(
        &mut self,
        context: &mut Context,
        group_id: GroupId,
        mut read: KeyRead,
    ) -> Result<Lookup<IndexValues>, StorageError> {
        let Some(results) = read_memory_keys(context, group_id, &mut read)? else {
            return self.defer_read(context, group_id, Request::Keys(read));
        };
        context.counters.memory_key_reads += 1;
        Ok(Lookup::Ready(results))
    }
}

fn create_key_read<'a>(
    context: &Context,
    group_id: GroupId,
    queries: impl Iterator<Item = IndexQuery<'a>>,
    max_value_bytes: usize,
) -> KeyRead {
    let no_losses = Losses::default();
    let losses = context.get_log(group_id).map_or(&no_losses, |log| &log.stored.layout.losses);
    let keys = queries.map(|query| RequestedKey {
        hash: context.disk.key_hasher.hash_index_key(query.key),
        loss_key: losses.hash_key(query.key).with_start_index(query.start_index),
        needs_entry: query.needs_entry,
        is_cacheable: !matches!(query.key, IndexKey::Idempotency(_)),
        stored: None,
        omission: None,
        needs_disk: false,
    });
    KeyRead {
        keys: keys.collect(),
        max_value_bytes,
        isolates_keys: false,
        layout: Weak::new(),
        returns_records: false,
        stored_version: Default::default(),
        checkpoint_watch: None,
        cache_id: CacheId::default(),
        trim_point: TrimPoint::default(),
    }
}

/// Answers from the memtable, from what a job has read, from the cache and from the filters. Otherwise marks the keys
/// that need a job.
pub(super) fn read_memory_keys(
    context: &mut Context,
    group_id: GroupId,
    read: &mut KeyRead,
) -> Result<Option<IndexValues>, StorageError> {
    let log = context.replicas.get_log_mut(group_id)?;
    let version = (log.incarnation, log.get_checkpoint_index());
    let (stored_incarnation, stored_index) = std::mem::replace(&mut read.stored_version, version);
    let watch = read.checkpoint_watch.take().filter(|_| stored_incarnation == log.incarnation);
    let new_runs = watch.as_ref().and_then(|watch| watch.list_runs(stored_index, log.get_checkpoint_index()));
    read.trim_point = log.get_state().get_trim_point();
    // A full disk may have compacted up to a trim that is not applied yet.
    read.trim_point.start_offset = read.trim_point.start_offset.max(log.get_compacted_offset());
    let cache = &context.disk.key_cache;
    let is_same_cache = std::mem::replace(&mut read.cache_id, log.cache_id) == log.cache_id;
    if read.isolates_keys && read.layout.as_ptr() != Arc::as_ptr(&log.stored.layout) {
        read.keys.iter_mut().for_each(|key| key.omission = None);
    }
    let mut results = Vec::with_capacity(read.keys.len());
    for key in &mut read.keys {
        let keys = log.index_keys(&context.disk.key_hasher);
        let was_read = std::mem::take(&mut key.needs_disk);
        if new_runs.as_ref().is_none_or(|runs| runs.iter().any(|run| run.may_contain(key.hash))) {
            key.stored = None;
        }
        if let Some(row) = keys.get_memtable_row(key.hash) {
            let target = row.version.get_target();
            let is_live = target.is_live(read.trim_point);
            let command = (is_live && key.needs_entry).then(|| log.get_memtable_command(row.index));
            results.push(if is_live { target.read_value(command) } else { None });
            continue;
        }
        if let Some(omission) = key.omission {
            results.push(match omission {
                Omission::Lost => Some(IndexValue::Lost),
                Omission::TooLarge => key.get_stored_value(read.trim_point),
            });
            continue;
        }
        match &key.stored {
            Some(stored) if was_read && is_same_cache && key.is_cacheable => {
                cache.insert_key(log.cache_id, key.hash, stored)
            }
            Some(_) => {}
            None => {
                if key.is_cacheable {
                    key.stored = cache.get_key(log.cache_id, key.hash);
                }
                if key.stored.is_none() && log.stored.layout.is_known_absent(key.hash) {
                    key.stored = Some(StoredKey { target: None, command: None });
                }
            }
        }
        key.needs_disk = key.stored.is_none() || key.get_unread_target(read.trim_point).is_some();
        results.push(key.get_stored_value(read.trim_point));
    }

    if read.isolates_keys {
        results.iter_mut().flatten().for_each(|value| remove_large_value(value, read.max_value_bytes));
    } else if results.iter().flatten().map(IndexValue::get_value_bytes).sum::<usize>() > read.max_value_bytes {
        return Err(StorageError::ValuesTooLarge { group_id, max_bytes: read.max_value_bytes });
    }
    if read.keys.iter().all(|key| !key.needs_disk) {
        return Ok(Some(results));
    }
    read.layout = Arc::downgrade(&log.stored.layout);
    read.checkpoint_watch = Some(log.keys.checkpoint_watch.get_or_insert_default().clone());
    Ok(None)
}

/// Empties the value of a record if it exceeds `max_value_bytes`.
fn remove_large_value(value: &mut IndexValue, max_value_bytes: usize) {
    if value.get_value_bytes() > max_value_bytes
        && let IndexValue::Record(record) = value
    {
        let attributes = RecordAttributes { expires: record.attributes.expires, ..RecordAttributes::default() };
        *record = LatestRecord { offset: record.offset, value: Bytes::new(), attributes };
    }
}

fn convert_to_records(values: IndexValues) -> Vec<Option<LatestRecord>> {
    values.into_iter().map(|value| value?.into_record()).collect()
}

impl RequestedKey {
    /// Returns the row that the segments have for the key, and what has been read of its entry, unless it is dead.
    fn get_live_row(&self, trim_point: TrimPoint) -> Option<(RowTarget, Option<&Bytes>)> {
        let stored = self.stored.as_ref()?;
        let target = stored.target.filter(|target| target.is_live(trim_point))?;
        Some((target, stored.command.as_ref()))
    }

    /// Returns the target of a live row whose entry is needed and has not been read.
    fn get_unread_target(&self, trim_point: TrimPoint) -> Option<RowTarget> {
        let (target, command) = self.get_live_row(trim_point)?;
        (self.needs_entry && command.is_none()).then_some(target)
    }

    fn get_stored_value(&self, trim_point: TrimPoint) -> Option<IndexValue> {
        let (target, command) = self.get_live_row(trim_point)?;
        target.read_value(if self.needs_entry { command } else { None })
    }
}

impl KeyRead {
    pub fn read_disk(&mut self, disk: &Disk, layout: &Layout) -> Result<(), ReadFailure> {
        if !layout.losses.is_empty() {
            // A row from the cache may point into a range that has been lost since.
            self.keys.iter_mut().filter(|key| key.needs_disk).for_each(|key| key.stored = None);
        }
        let is_unknown = |key: &RequestedKey| key.needs_disk && key.stored.is_none();
        let hashes: Vec<_> = self.keys.iter().filter(|key| is_unknown(key)).map(|key| key.hash).collect();
        let rows = find_rows(disk, &layout.runs, &hashes)?;
        for (key, row) in self.keys.iter_mut().filter(|key| is_unknown(key)).zip(rows) {
            let indexed_version = row.as_ref().map(|row| row.version);
            let version = layout.resolve_version(disk, &key.loss_key, key.hash, indexed_version, self.trim_point);
            if self.isolates_keys && version.is_err() {
                key.omission = Some(Omission::Lost);
                continue;
            }
            let version = version?;
            let command = row.filter(|row| Some(row.version) == version).and_then(|row| row.command);
            key.stored = Some(StoredKey { target: version.map(Version::get_target), command });
        }
        let mut value_bytes = 0;
        for key in self.keys.iter_mut().filter(|key| key.needs_disk) {
            if value_bytes > self.max_value_bytes {
                // The lookup fails, so the remaining values are not needed.
                break;
            }
            let Some(target) = key.get_unread_target(self.trim_point) else { continue };
            let command = layout.read_row_command(disk, target)?;
            key.stored = Some(StoredKey { target: Some(target), command: Some(command) });
            let byte_count = key.get_stored_value(self.trim_point).map_or(0, |value| value.get_value_bytes());
            if !self.isolates_keys {
                value_bytes += byte_count;
            } else if byte_count > self.max_value_bytes {
                key.stored = Some(StoredKey { target: Some(target), command: None });
                key.omission = Some(Omission::TooLarge);
            }
        }
        Ok(())
    }

    /// Returns the event that delivers `result`.
    pub fn create_event(&self, read_id: ReadId, result: Result<IndexValues, StorageError>) -> Event {
        if self.returns_records {
            Event::KeysRead { read_id, result: result.map(convert_to_records) }
        } else {
            Event::IndexRead { read_id, result }
        }
    }
}
