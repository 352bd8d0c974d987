//! The history of one key, in pages that keep no state between them.
//!
//! The first page converts its times into offsets. A page then searches the memtable and the segments from new to old.

use std::time::Duration;

use twinlog_consensus::Entry;
use twinlog_state_machine::{IndexKey, KeyHistory};

use super::time_search::TimeSearch;
use crate::codec::get_payload_bytes;
use crate::disk::history_search::HistorySearch;
use crate::disk::key_directory::DirectoryKey;
use crate::disk::key_run::{KeyHash, KeyHasher, find_versions};
use crate::disk::layout::Layout;
use crate::disk::layout::losses::LostRange;
use crate::disk::{Disk, ReadFailure};
use crate::{GroupLog, HistoryQuery, StartTime};

/// Bounds the entries of the memtable that the shard searches itself before each job.
const MAX_SHARD_SEARCH_BYTES: usize = 8 << 10;
/// Bound the entries of the memtable that the shard passes to one job.
const MAX_JOB_ENTRY_COUNT: usize = 2048;
const MAX_JOB_BYTES: usize = 4 << 20;

/// One page in progress.
pub(super) struct HistoryRead {
    query: HistoryQuery,
    start_search: TimeSearch,
    end_search: TimeSearch,
    /// The lost ranges at the last job of those searches.
    searched_losses: Option<Vec<LostRange>>,
    /// Set once the offsets are known.
    history: Option<KeyHistory>,
    /// Set while the key runs have yet to name the key's latest record.
    unresolved_hash: Option<KeyHash>,
    /// What the next job searches, from new to old. If it is empty, that job searches the segments.
    memtable_entries: Vec<Entry>,
    search_duration: Duration,
}

impl HistoryRead {
    pub fn new(query: HistoryQuery) -> Self {
        Self {
            start_search: TimeSearch::new(StartTime::TimestampMs(query.timestamps_ms.start)),
            end_search: TimeSearch::new(StartTime::TimestampMs(query.timestamps_ms.end)),
            query,
            searched_losses: None,
            history: None,
            unresolved_hash: None,
            memtable_entries: Vec::new(),
            search_duration: Duration::ZERO,
        }
    }

    /// Drops the results, which jobs have read from another replica.
    pub fn restart_search(&mut self) {
        *self = Self::new(self.query.clone());
    }

    /// Returns the page, or `None` after it has prepared the next job.
    pub fn advance_search(&mut self, log: &mut GroupLog, key_hasher: &KeyHasher) -> Option<KeyHistory> {
        // A search ends before lost records. If a repair has restored those since, no loss extends its result.
        if self.searched_losses.take().is_some_and(|ranges| ranges != log.stored.layout.losses.get_ranges()) {
            self.restart_search();
        }
        if self.history.is_none() {
            self.history = self.start_history(log, key_hasher);
        }
        let history = self.history.as_mut()?;
        history.set_min_offset(log.get_readable_offset(0));
        let find_entry = |offset: u64| {
            log.get_entries_from_offset(offset).next().filter(|_| offset >= log.memtable.get_start().offset)
        };
        let mut byte_count = 0;
        while history.is_linked()
            && let Some(entry) = history.get_search_range().next_back().and_then(find_entry)
            && byte_count + get_payload_bytes(entry) <= MAX_SHARD_SEARCH_BYTES
        {
            byte_count += get_payload_bytes(entry);
            history.search_entry(entry);
        }
        let mut offsets = history.get_search_range();
        if offsets.is_empty() {
            return self.history.take();
        }
        self.memtable_entries.clear();
        while self.memtable_entries.len() < MAX_JOB_ENTRY_COUNT
            && byte_count < MAX_JOB_BYTES
            && let Some(entry) = offsets.next_back().and_then(find_entry)
        {
            byte_count += get_payload_bytes(entry);
            offsets.end = log.get_end_offset_at(entry.index.get_previous());
            self.memtable_entries.push(entry.clone());
        }
        None
    }

    fn start_history(&mut self, log: &mut GroupLog, key_hasher: &KeyHasher) -> Option<KeyHistory> {
        let offsets = match self.query.offsets.clone() {
            Some(offsets) => offsets,
            None => {
                let (start_offset, end_offset) = (self.start_search.find_offset(log), self.end_search.find_offset(log));
                let (start_offset, mut end_offset) = start_offset.zip(end_offset)?;
                // Lost records of unknown age may be in the range.
                while let Some(lost) = log.stored.layout.losses.find_offsets_from(end_offset)
                    && lost.0.start <= end_offset.max(log.get_readable_offset(0))
                {
                    end_offset = lost.0.end;
                }
                start_offset..end_offset
            }
        };
        let offsets = offsets.start..offsets.end.min(log.get_state().get_next_offset());
        let mut history = KeyHistory::new(self.query.key.clone(), offsets, self.query.max_change_count);
        let hash = key_hasher.hash_index_key(IndexKey::Record(&self.query.key));
        match log.index_keys(key_hasher).get_memtable_row(hash).map(|row| row.version.get_offset()) {
            Some(latest_offset) => history.link_record(latest_offset),
            None => {
                history.skip_offsets_from(log.memtable.get_start().offset);
                self.unresolved_hash = self.query.offsets.is_none().then_some(hash);
            }
        }
        Some(history)
    }

    /// Runs the prepared job. `layout` must be that of the time of its preparation.
    pub fn read_disk(&mut self, disk: &Disk, layout: &Layout) -> Result<(), ReadFailure> {
        let Some(history) = &mut self.history else {
            self.searched_losses = Some(layout.losses.get_ranges().to_vec());
            self.start_search.read_disk(disk, layout)?;
            return Ok(self.end_search.read_disk(disk, layout)?);
        };
        let start_time = disk.file_system.read_clock();
        if !self.memtable_entries.is_empty() {
            self.memtable_entries.drain(..).for_each(|entry| history.search_entry(&entry));
            self.search_duration += disk.file_system.read_clock().saturating_sub(start_time);
            if self.search_duration >= disk.config.scan_lookup_duration {
                history.close_page();
            }
            return Ok(());
        }
        // A key without a row can have records, because a merge of all runs drops the rows of tombstones.
        if let Some(hash) = self.unresolved_hash.take().filter(|_| layout.is_indexed() && layout.losses.is_empty())
            && let Some(version) = find_versions(disk, &layout.runs, &[hash])?[0]
        {
            history.link_record(version.get_offset());
        }
        let deadline = start_time + disk.config.scan_lookup_duration.saturating_sub(self.search_duration);
        HistorySearch { disk, layout, key: DirectoryKey::new(&self.query.key), history, deadline }.search_segments()
    }
}
