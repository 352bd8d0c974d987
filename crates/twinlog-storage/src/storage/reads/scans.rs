//! Scans of the latest record of each key, in pages that keep no state between them.
//!
//! A scan goes through the log in offset order, in two phases. Up to the end that the log had at its first page, it
//! returns the records that are the latest of their key when their page is read. It then catches up: it returns the
//! keyed records that were appended meanwhile, which replace every record that has been superseded.
//!
//! A page takes three steps, of which a later checkpoint voids none:
//! 1. A job collects the last record of each key in a range of offsets, from the scan index if that has all of them.
//! 2. The shard drops those that the memtable supersedes. This is the point in time of the page.
//! 3. A job drops those that the key runs of that time supersede. That can take one read per record, so the job ends
//!    the page early if the reads are slow.

use std::collections::HashMap;
use std::ops::{ControlFlow, Range};

use foldhash::fast::FixedState;
use twinlog_consensus::{Entry, GroupId};
use twinlog_state_machine::{
    ReplySize, RowTarget, ScanClass, ScanScope, TrimPoint, get_entry_offsets, iterate_records,
};

use super::{ReadQueue, Request};
use crate::codec::get_payload_bytes;
use crate::disk::key_run::{KeyHash, KeyHasher, KeyRow, Version, find_scanned_versions};
use crate::disk::layout::Layout;
use crate::disk::layout::losses::LostOffsets;
use crate::disk::scan_index::ScanIndex;
use crate::disk::segment::{Scan, ScanStart};
use crate::disk::{Disk, ReadError};
use crate::storage::context::Context;
use crate::{GroupLog, ReadId, ReadLimits, Record, ScanPage, ScanPosition, ScanQuery, StorageError};

/// Bound the work of a page whose records are mostly superseded or do not match.
const MAX_EXAMINED_BYTES: usize = 4 << 20;
const MAX_EXAMINED_RECORD_COUNT: usize = 65_536;
/// Bounds the time that the shard spends on handing entries of the memtable to a job.
const MAX_MEMORY_ENTRY_COUNT: usize = 2048;
/// Commits wait about 0.15 µs for each record of a page.
const SHORT_PAGE_RECORD_COUNT: usize = 1024;
/// Batches of lookups double from this size. Larger ones share more pages of the key index.
const FIRST_LOOKUP_COUNT: usize = 16;
/// Sizes the disk reads of a page with a low `max_records`.
const TYPICAL_RECORD_BYTES: usize = 512;

/// One page in progress.
pub(super) struct ScanRead {
    query: ScanQuery,
    step: Step,
    /// That of the node when the page was requested.
    pub appended_entry_count: u64,
}

#[derive(Default)]
enum Step {
    #[default]
    Start,
    /// A job collects the records below `end_offset` from `source`.
    Collect {
        source: Source,
        end_offset: u64,
    },
    Collected(Candidates),
    /// A job looks up the candidates below `segments_end_offset`. `page` has all but its records.
    LookUp {
        candidates: Candidates,
        segments_end_offset: u64,
        page: ScanPage,
    },
    Done(ScanPage),
}

enum Source {
    /// The segments, which end at this offset.
    Segments {
        end_offset: u64,
    },
    Memtable(Vec<Entry>),
}

/// The last record of each key in the offsets of a page.
struct Candidates {
    /// In ascending order of offset.
    records: Vec<(KeyHash, Record)>,
    next_offset: u64,
}

impl ReadQueue {
    pub fn scan_keys(
        &mut self,
        context: &mut Context,
        group_id: GroupId,
        query: ScanQuery,
    ) -> Result<ReadId, StorageError> {
        check_position(context.replicas.get_log(group_id)?, query.position)?;
        let read = ScanRead { query, step: Step::Start, appended_entry_count: context.counters.appended_entries };
        self.defer_scan(context, group_id, Request::Scan(read))
    }
}

/// Returns the page, or `None` after it has prepared the next job of `read`.
pub(super) fn advance_scan(
    context: &mut Context,
    group_id: GroupId,
    read: &mut ScanRead,
    is_same_replica: bool,
) -> Result<Option<ScanPage>, StorageError> {
    if let Some(LostOffsets(offsets)) = find_lost_offsets(context.replicas.get_log(group_id)?, &read.query) {
        // A key that has been written again stops counting as lost once its new record is in the segments.
        context.request_checkpoint();
        return Err(StorageError::Lost { group_id, offsets });
    }
    let log = context.replicas.get_log_mut(group_id)?;
    let step = if is_same_replica { std::mem::take(&mut read.step) } else { Step::Start };
    let next_step = match step {
        // `Collect` and `LookUp` are left by a job that has failed, for example on a replaced file.
        Step::Start | Step::Collect { .. } => prepare_collection(log, &read.query)?,
        Step::Collected(candidates) | Step::LookUp { candidates, .. } => {
            prepare_lookup(log, &context.disk.key_hasher, &read.query, candidates)?
        }
        Step::Done(page) => Step::Done(page),
    };
    if let Step::Done(page) = next_step {
        return Ok(Some(page));
    }
    read.step = next_step;
    Ok(None)
}

/// Fails unless `log` has every record that the scan must return while it catches up.
fn check_position(log: &GroupLog, position: Option<ScanPosition>) -> Result<(), StorageError> {
    let Some(position) = position else { return Ok(()) };
    let (group_id, state) = (log.get_group_id(), log.get_state());
    let (start_offset, end_offset) = (state.get_start_offset(), state.get_next_offset());
    if position.end_offset > end_offset {
        return Err(StorageError::OffsetOutOfRange { group_id, offset: position.end_offset, start_offset, end_offset });
    }
    let required_offset = position.get_required_offset();
    let start_offset = log.get_readable_offset(required_offset);
    if required_offset < start_offset {
        return Err(StorageError::ScanTrimmed { group_id, required_offset, start_offset });
    }
    Ok(())
}

/// Returns lost offsets that would make the result of the scan incomplete, unless the query or the log accepts that.
fn find_lost_offsets(log: &GroupLog, query: &ScanQuery) -> Option<LostOffsets> {
    let losses = &log.stored.layout.losses;
    // A later record may have replaced or deleted one that an earlier page has returned.
    let later_offsets = query.position.and_then(|position| losses.find_offsets_from(position.get_required_offset()));
    if later_offsets.is_some() || query.allows_lost_keys {
        return later_offsets;
    }
    let state = log.get_state();
    // A scan would omit every earlier key for such a range, although another replica may have named only one at the acceptance.
    let is_accepted = |offsets: &Range<u64>| state.is_loss_accepted(offsets) && !losses.has_unknown_keys(offsets);
    losses.iterate_lost_keys(state.get_trim_point()).find(|LostOffsets(offsets)| !is_accepted(offsets))
}

fn prepare_collection(log: &GroupLog, query: &ScanQuery) -> Result<Step, StorageError> {
    check_position(log, query.position)?;
    let from_offset = query.get_from_offset();
    let end_offset = query.position.map_or(log.get_state().get_next_offset(), |position| position.end_offset);
    let segments_end_offset = log.get_end_offset_at(log.get_checkpoint_index());
    if from_offset < segments_end_offset {
        return Ok(Step::Collect { source: Source::Segments { end_offset: segments_end_offset }, end_offset });
    }
    let (mut entries, mut byte_count) = (Vec::new(), 0);
    for entry in log.get_entries_from_offset(from_offset).take(MAX_MEMORY_ENTRY_COUNT) {
        entries.push(entry.clone());
        byte_count += get_payload_bytes(entry);
        if byte_count >= MAX_EXAMINED_BYTES {
            break;
        }
    }
    Ok(Step::Collect { source: Source::Memtable(entries), end_offset })
}

/// Fixes the point in time of the page, and drops the candidates that are deleted or that the memtable supersedes.
fn prepare_lookup(
    log: &mut GroupLog,
    key_hasher: &KeyHasher,
    query: &ScanQuery,
    mut candidates: Candidates,
) -> Result<Step, StorageError> {
    check_position(log, query.position)?;
    let page = create_empty_page(log, query.position, candidates.next_offset);
    if query.is_catching_up() || candidates.records.is_empty() {
        return Ok(Step::Done(candidates.fill_page(page)));
    }
    let segments_end_offset = log.get_end_offset_at(log.get_checkpoint_index());
    let keys = log.index_keys(key_hasher);
    // No earlier page can have returned a key that a record of this phase deletes.
    candidates.records.retain(|(hash, record)| {
        !record.deletes_key(page.start_offset)
            && keys.get_memtable_row(*hash).is_none_or(|row| row.version.get_offset() == record.offset)
    });
    if candidates.records.first().is_none_or(|(_, record)| record.offset >= segments_end_offset) {
        return Ok(Step::Done(candidates.fill_page(page)));
    }
    Ok(Step::LookUp { candidates, segments_end_offset, page })
}

/// Returns the page that goes from `position` to `next_offset`, as of now.
fn create_empty_page(log: &GroupLog, position: Option<ScanPosition>, next_offset: u64) -> ScanPage {
    let (start_offset, log_end_offset) = (log.get_readable_offset(0), log.get_state().get_next_offset());
    let first_position = ScanPosition { next_offset: 0, end_offset: log_end_offset, is_catching_up: false };
    let mut next_position = ScanPosition { next_offset, ..position.unwrap_or(first_position) };
    if !next_position.is_catching_up && next_offset >= next_position.end_offset {
        // Every record that has superseded one of the first phase is below this end, which no longer moves.
        next_position = ScanPosition { next_offset, end_offset: log_end_offset, is_catching_up: true };
    }
    ScanPage {
        records: Vec::new(),
        next_position: (next_offset < next_position.end_offset).then_some(next_position),
        start_offset,
        end_offset: next_position.end_offset,
    }
}

impl ScanPosition {
    /// Returns the offset from which the scan needs every record.
    fn get_required_offset(self) -> u64 {
        if self.is_catching_up { self.next_offset } else { self.end_offset }
    }
}

impl ScanQuery {
    fn get_from_offset(&self) -> u64 {
        self.position.map_or(0, |position| position.next_offset)
    }

    fn is_catching_up(&self) -> bool {
        self.position.is_some_and(|position| position.is_catching_up)
    }

    fn selects_record(&self, record: &Record) -> bool {
        // In the second phase, any record can replace a balance that the first has returned.
        record.matches_scan(self.scope, &self.key_prefix)
            && !(self.selects_only_balances && !self.is_catching_up() && record.has_other_value_than_balance())
    }

    /// Returns the end of the offsets from the query's position for which `index` can replace the log, if it can.
    fn find_indexed_end_offset(&self, index: &ScanIndex) -> Option<u64> {
        let from_offset = self.get_from_offset();
        let omitted_offset = (self.scope != ScanScope::Holds)
            .then(|| index.omitted_keys.find_next_offset(from_offset, &self.key_prefix, self.selects_only_balances));
        let end_offset = omitted_offset.flatten().unwrap_or(index.end_offset);
        (end_offset > from_offset && !self.is_catching_up()).then_some(end_offset)
    }
}

impl ScanRead {
    pub fn shorten_page(&mut self) {
        self.query.limits.max_records = self.query.limits.max_records.min(SHORT_PAGE_RECORD_COUNT);
    }

    pub fn needs_key_index(&self) -> bool {
        matches!(self.step, Step::LookUp { .. })
    }

    /// Runs the prepared job. `layout` must be that of the time of its preparation.
    pub fn read_disk(&mut self, disk: &Disk, layout: &Layout) -> Result<(), ReadError> {
        self.step = match &mut self.step {
            Step::Collect { source, end_offset } => {
                let mut collector = CandidateCollector::new(&disk.key_hasher, &self.query, *end_offset);
                collector.visit_source(disk, layout, source)?;
                Step::Collected(collector.finish())
            }
            Step::LookUp { candidates, segments_end_offset, page } => {
                if let Some(next_offset) = candidates.drop_superseded(disk, layout, *segments_end_offset)? {
                    // The first phase continues, although `page` may have ended it.
                    page.end_offset = self.query.position.map_or(page.end_offset, |position| position.end_offset);
                    page.next_position =
                        Some(ScanPosition { next_offset, end_offset: page.end_offset, is_catching_up: false });
                }
                Step::Done(candidates.fill_page(page.clone()))
            }
            Step::Start | Step::Collected(_) | Step::Done(_) => unreachable!("the scan has prepared no job"),
        };
        Ok(())
    }
}

impl Candidates {
    fn fill_page(&mut self, page: ScanPage) -> ScanPage {
        ScanPage { records: self.records.drain(..).map(|(_, record)| record).collect(), ..page }
    }

    /// Drops the records below `segments_end_offset` that are not the latest in `layout`. At the time limit, drops the
    /// records that are not looked up yet, and returns the offset of the first. A failure changes nothing.
    fn drop_superseded(
        &mut self,
        disk: &Disk,
        layout: &Layout,
        segments_end_offset: u64,
    ) -> Result<Option<u64>, ReadError> {
        let stored_count = self.records.partition_point(|(_, record)| record.offset < segments_end_offset);
        let deadline = disk.file_system.read_clock() + disk.config.scan_lookup_duration;
        let mut latest_flags = Vec::new();
        let mut next_offset = None;
        while latest_flags.len() < stored_count {
            let start = latest_flags.len();
            if start > 0 && disk.file_system.read_clock() >= deadline {
                next_offset = Some(self.records[start].1.offset);
                self.records.truncate(start);
                break;
            }
            let end = stored_count.min(2 * start + FIRST_LOOKUP_COUNT);
            latest_flags.extend(find_latest_flags(disk, layout, &self.records[start..end])?);
        }
        let mut latest_flags = latest_flags.into_iter();
        self.records.retain(|_| latest_flags.next().unwrap_or(true));
        Ok(next_offset)
    }
}

/// Returns for each of `records` whether it is the latest of its key in `layout`.
fn find_latest_flags(disk: &Disk, layout: &Layout, records: &[(KeyHash, Record)]) -> Result<Vec<bool>, ReadError> {
    let create_row = |(hash, Record { offset, attributes, .. }): &(KeyHash, Record)| -> KeyRow {
        let offset = *offset;
        let target =
            if attributes.expires { RowTarget::ExpiringRecord { offset } } else { RowTarget::Record { offset } };
        (*hash, Version::new(target))
    };
    let versions = find_scanned_versions(disk, &layout.runs, &Vec::from_iter(records.iter().map(create_row)))?;
    let is_latest = |((hash, record), indexed_version): (&(KeyHash, Record), Option<Version>)| {
        let key = layout.losses.hash_key(record.get_index_key());
        let version = layout.resolve_version(disk, &key, *hash, indexed_version, TrimPoint::default());
        version.ok().flatten().and_then(Version::get_live_offset) == Some(record.offset)
    };
    Ok(records.iter().zip(versions).map(is_latest).collect())
}

/// Collects [`Candidates`] within the limits of a page. It stops only after it has passed at least one offset.
struct CandidateCollector<'a> {
    key_hasher: &'a KeyHasher,
    query: &'a ScanQuery,
    next_offset: u64,
    end_offset: u64,
    records: HashMap<KeyHash, Record, FixedState>,
    /// Also counts the records that later ones have replaced.
    size: ReplySize,
    examined_bytes: usize,
    examined_record_count: usize,
}

impl<'a> CandidateCollector<'a> {
    fn new(key_hasher: &'a KeyHasher, query: &'a ScanQuery, end_offset: u64) -> Self {
        Self {
            key_hasher,
            query,
            next_offset: query.get_from_offset(),
            end_offset,
            records: HashMap::default(),
            size: ReplySize::default(),
            examined_bytes: 0,
            examined_record_count: 0,
        }
    }

    fn visit_source(&mut self, disk: &Disk, layout: &Layout, source: &Source) -> Result<(), ReadError> {
        let segments_end_offset = match source {
            Source::Segments { end_offset } => *end_offset,
            Source::Memtable(entries) => {
                let _ = entries.iter().try_for_each(|entry| self.push_entry(entry));
                return Ok(());
            }
        };
        if let Some(end_offset) = self.query.find_indexed_end_offset(&layout.scan_index) {
            return self.visit_index(disk, &layout.scan_index, end_offset.min(self.end_offset));
        }
        let mut flow = ControlFlow::Continue(());
        self.create_scan(self.end_offset).visit_entries::<ReadError>(disk, &layout.segments, |entry| {
            flow = self.push_entry(&entry);
            Ok(flow)
        })?;
        if flow.is_continue() {
            // Compaction has dropped the remaining offsets.
            self.next_offset = segments_end_offset.min(self.end_offset);
        }
        Ok(())
    }

    fn create_scan(&self, expected_end_offset: u64) -> Scan {
        let ReadLimits { max_records, max_bytes } = self.query.limits;
        let expected_bytes = max_bytes.min(max_records.saturating_mul(TYPICAL_RECORD_BYTES)) as u64;
        Scan { start: ScanStart::Offset(self.next_offset), expected_bytes, expected_end_offset }
    }

    /// Collects records below `end_offset` from the lists of `index`. The page ends where the first list reaches a limit.
    fn visit_index(&mut self, disk: &Disk, index: &ScanIndex, mut end_offset: u64) -> Result<(), ReadError> {
        let (query, from_offset, mut records) = (self.query, self.next_offset, Vec::new());
        for class in ScanClass::ALL.into_iter().filter(|class| class.can_match_scan(query.scope, &query.key_prefix)) {
            let (max_record_count, mut examined_bytes) = (records.len().saturating_add(query.limits.max_records), 0);
            self.create_scan(end_offset).visit_entries::<ReadError>(
                disk,
                &index.get_list(class).segments,
                |entry| {
                    let entry_end_offset = get_entry_offsets(&entry).map_or(0, |offsets| offsets.end);
                    records.extend(iterate_records(&entry, from_offset).filter(|record| query.selects_record(record)));
                    examined_bytes += get_payload_bytes(&entry);
                    if entry_end_offset > from_offset
                        && (records.len() >= max_record_count || examined_bytes >= MAX_EXAMINED_BYTES)
                    {
                        end_offset = end_offset.min(entry_end_offset);
                    }
                    Ok(if entry_end_offset >= end_offset { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
                },
            )?;
        }
        records.sort_by_key(|record| record.offset);
        for record in records.into_iter().take_while(|record| record.offset < end_offset) {
            self.next_offset = record.offset;
            if self.push_record(record).is_break() {
                return Ok(());
            }
        }
        self.next_offset = end_offset;
        Ok(())
    }

    fn push_entry(&mut self, entry: &Entry) -> ControlFlow<()> {
        for record in iterate_records(entry, self.next_offset) {
            if record.offset >= self.end_offset {
                break;
            }
            self.next_offset = record.offset;
            self.push_record(record)?;
        }
        if let Some(offsets) = get_entry_offsets(entry) {
            self.next_offset = self.next_offset.max(offsets.end).min(self.end_offset);
        }
        self.examined_bytes += get_payload_bytes(entry);
        let is_limit_reached =
            self.examined_bytes >= MAX_EXAMINED_BYTES || self.examined_record_count >= MAX_EXAMINED_RECORD_COUNT;
        let has_advanced = self.next_offset > self.query.get_from_offset();
        if self.next_offset == self.end_offset || (is_limit_reached && has_advanced) {
            return ControlFlow::Break(());
        }
        ControlFlow::Continue(())
    }

    /// Breaks if the page has no capacity for `record`, or must not replace the previous one of its key.
    fn push_record(&mut self, record: Record) -> ControlFlow<()> {
        self.examined_record_count += 1;
        if !self.query.selects_record(&record) {
            return ControlFlow::Continue(());
        }
        let hash = self.key_hasher.hash_index_key(record.get_index_key());
        let previous = self.records.get(&hash);
        // Another account can reuse the ID of a closed hold, and the caller may read only the first account.
        if self.query.is_catching_up() && previous.is_some_and(|hold| hold.attributes.is_system && hold.is_tombstone) {
            return ControlFlow::Break(());
        }
        let record_count = self.records.len() + usize::from(previous.is_none());
        self.size.add_record(&record);
        let ReadLimits { max_records, max_bytes } = self.query.limits;
        if !self.records.is_empty() && (record_count > max_records || !self.size.is_within(max_bytes)) {
            return ControlFlow::Break(());
        }
        self.records.insert(hash, record);
        ControlFlow::Continue(())
    }

    fn finish(self) -> Candidates {
        let mut records: Vec<_> = self.records.into_iter().collect();
        records.sort_unstable_by_key(|(_, record)| record.offset);
        Candidates { records, next_offset: self.next_offset }
    }
}
