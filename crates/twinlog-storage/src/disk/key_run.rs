//! The key index on disk: runs of (key hash, version) rows, sorted by hash.
//!
//! Hashes are uniform, so a lookup finds its page by interpolation, and a run needs nothing in memory.

use std::{cmp::Reverse, collections::BinaryHeap, io, ops::RangeInclusive};

use bytes::{BufMut, Bytes};
use siphasher::sip128::SipHasher13;
use twinlog_consensus::{Entry, LogIndex};
use twinlog_state_machine::{IndexKey, RowTarget, TrimPoint, visit_index_rows};

use super::data_file::{DataWriter, Extent, ExtentReader};
use super::pacer::Pacer;
use super::{Disk, JobError, ReadError};
use crate::codec::{DecodeError, compute_checksum};

pub(super) const ROW_BYTES: usize = 24;
const ROWS_PER_PAGE: u64 = 170;
const CHECKSUM_BYTES: usize = 4;
const RUN_PAGE_BYTES: u64 = ROWS_PER_PAGE * ROW_BYTES as u64 + CHECKSUM_BYTES as u64;
/// The number of pages in one read of a merge.
const MERGE_READ_PAGE_COUNT: u64 = 32;

/// The keyed 128-bit hash that stands for an [`IndexKey`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct KeyHash(pub(super) u64, pub(super) u64);

impl KeyHash {
    pub const MIN: Self = Self(0, 0);
    pub const MAX: Self = Self(u64::MAX, u64::MAX);
}

/// An encoded [`RowTarget`]. Of two versions of one key, the later is the greater.
///
/// The stored word is `kind << 62 | position << 1 | is a tombstone`, where version 1 has only kind 0. In memory it is
/// rotated, so that the position decides comparisons.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Version(u64);

impl Version {
    const KIND_BITS: u32 = 2;
    const FLAG_BITS: u32 = Self::KIND_BITS + 1;
    const EXPIRING_RECORD: u64 = 1;
    const RESULT: u64 = 2;
    const TOMBSTONE: u64 = 4;

    /// The version in the row of an expired producer. It equals that of a record at offset 0.
    pub const PRODUCER_EXPIRY: Self = Self::new(RowTarget::PRODUCER_EXPIRY);

    pub const fn new(target: RowTarget) -> Self {
        let (position, flags) = match target {
            RowTarget::Record { offset } => (offset, 0),
            RowTarget::ExpiringRecord { offset } => (offset, Self::EXPIRING_RECORD),
            RowTarget::Tombstone { offset } => (offset, Self::TOMBSTONE),
            RowTarget::Result { index } => (index.0, Self::RESULT),
        };
        Self(position << Self::FLAG_BITS | flags)
    }

    pub fn get_target(self) -> RowTarget {
        let position = self.0 >> Self::FLAG_BITS;
        match self.0 % (1 << Self::FLAG_BITS) {
            0 => RowTarget::Record { offset: position },
            Self::EXPIRING_RECORD => RowTarget::ExpiringRecord { offset: position },
            Self::RESULT => RowTarget::Result { index: LogIndex(position) },
            _ => RowTarget::Tombstone { offset: position },
        }
    }

    /// Returns the offset of a record or a tombstone, or the index of a result.
    pub fn get_offset(self) -> u64 {
        self.0 >> Self::FLAG_BITS
    }

    /// Returns the offset of a record that is not a tombstone. It may have expired.
    pub fn get_live_offset(self) -> Option<u64> {
        (self.0 & (Self::TOMBSTONE | Self::RESULT) == 0).then_some(self.get_offset())
    }

    fn from_stored_word(word: u64) -> Self {
        Self(word.rotate_left(Self::KIND_BITS))
    }

    fn to_stored_word(self) -> u64 {
        self.0.rotate_right(Self::KIND_BITS)
    }
}

pub(crate) type KeyRow = (KeyHash, Version);

pub(super) fn put_row(output: &mut Vec<u8>, (hash, version): KeyRow) {
    for word in [hash.0, hash.1, version.to_stored_word()] {
        output.put_u64_le(word);
    }
}

pub(super) fn decode_row(bytes: &[u8; ROW_BYTES]) -> KeyRow {
    let [high, low, version] = std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index]));
    (KeyHash(high, low), Version::from_stored_word(version))
}

/// Hashes each kind of [`IndexKey`] into a key space of its own.
#[derive(Clone, Copy)]
pub(crate) struct KeyHasher {
    keys: SipHasher13,
    producers: SipHasher13,
    idempotency_keys: SipHasher13,
}

impl KeyHasher {
    pub fn new(secret: [u8; 16]) -> Self {
        let create_hasher = |mask: u8| SipHasher13::new_with_key(&secret.map(|byte| byte ^ mask));
        Self { keys: create_hasher(0), producers: create_hasher(0xff), idempotency_keys: create_hasher(0x55) }
    }

    pub fn hash_key(&self, key: &[u8]) -> KeyHash {
        let hash = self.keys.hash(key);
        KeyHash(hash.h1, hash.h2)
    }

    pub fn hash_index_key(&self, key: IndexKey<'_>) -> KeyHash {
        let hash = match key {
            IndexKey::Record(key) => return self.hash_key(key),
            IndexKey::ExpiredProducer(producer_id) => self.producers.hash(&producer_id.0.to_le_bytes()),
            IndexKey::Idempotency(key) => self.idempotency_keys.hash(key),
        };
        KeyHash(hash.h1, hash.h2)
    }

    /// Visits the rows that `entry` adds to the key index, in order.
    pub fn visit_rows(&self, entry: &Entry, mut visit: impl FnMut(KeyRow)) {
        visit_index_rows(entry, |key, target| visit((self.hash_index_key(key), Version::new(target))));
    }
}

/// The location of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct KeyRun {
    pub extent: Extent,
    pub row_count: u64,
}

impl KeyRun {
    fn get_page_count(&self) -> u64 {
        self.row_count.div_ceil(ROWS_PER_PAGE)
    }

    /// Reads up to `page_count` pages from `first_page`, and returns their verified rows.
    fn read_rows(&self, reader: &ExtentReader, first_page: u64, page_count: u64) -> Result<Vec<KeyRow>, ReadError> {
        let start = first_page * RUN_PAGE_BYTES;
        let bytes: Bytes = reader.read_range(start, (page_count * RUN_PAGE_BYTES).min(self.extent.length - start))?;
        let mut rows = Vec::with_capacity(bytes.len() / ROW_BYTES);
        for page in bytes.chunks(RUN_PAGE_BYTES as usize) {
            let (body, _) = page
                .split_last_chunk()
                .filter(|(body, checksum)| !body.is_empty() && compute_checksum(body) == u32::from_le_bytes(**checksum))
                .ok_or_else(|| {
                    self.extent.describe_damage(DecodeError("the checksum of an index page does not match"))
                })?;
            rows.extend(body.as_chunks().0.iter().map(decode_row));
        }
        Ok(rows)
    }

    /// Visits the rows of the intact pages in order, and returns the hashes that the other pages may have had.
    pub fn scan_intact_pages(
        &self,
        disk: &Disk,
        pacer: &mut Pacer,
        mut visit: impl FnMut(KeyRow),
    ) -> Result<Vec<RangeInclusive<KeyHash>>, ReadError> {
        let reader = match ExtentReader::open(disk, self.extent) {
            Err(ReadError { is_damage: true, .. }) => return Ok(vec![KeyHash::MIN..=KeyHash::MAX]),
            result => result?,
        };
        let (mut gaps, mut gap_start, mut previous_hash) = (Vec::new(), None, KeyHash::MIN);
        for page in 0..self.get_page_count() {
            pacer.reserve_bytes(disk, RUN_PAGE_BYTES);
            let rows = match self.read_rows(&reader, page, 1) {
                Err(ReadError { is_damage: true, .. }) => {
                    gap_start = Some(previous_hash);
                    continue;
                }
                result => result?,
            };
            for row in rows {
                gaps.extend(gap_start.take().map(|start| start..=row.0));
                previous_hash = row.0;
                visit(row);
            }
        }
        gaps.extend(gap_start.map(|start| start..=KeyHash::MAX));
        Ok(gaps)
    }

    /// Reads and verifies the whole run, and visits its rows in order.
    pub fn scan_paced(&self, disk: &Disk, pacer: &mut Pacer, mut visit: impl FnMut(KeyRow)) -> Result<(), ReadError> {
        let reader = ExtentReader::open(disk, self.extent)?;
        (0..self.get_page_count()).step_by(MERGE_READ_PAGE_COUNT as usize).try_for_each(|page| {
            let rows = self.read_rows(&reader, page, MERGE_READ_PAGE_COUNT)?;
            pacer.reserve_bytes(disk, (rows.len() * ROW_BYTES) as u64);
            rows.into_iter().for_each(&mut visit);
            Ok(())
        })
    }
}

struct RunBuilder<'a, 'b> {
    writer: &'a mut DataWriter<'b>,
    page: Vec<u8>,
    row_count: u64,
}

impl<'a, 'b> RunBuilder<'a, 'b> {
    fn new(writer: &'a mut DataWriter<'b>) -> Self {
        writer.start_extent();
        Self { writer, page: Vec::with_capacity(RUN_PAGE_BYTES as usize), row_count: 0 }
    }

    fn push_row(&mut self, row: KeyRow) -> io::Result<()> {
        put_row(&mut self.page, row);
        self.row_count += 1;
        if self.row_count.is_multiple_of(ROWS_PER_PAGE) { self.finish_page() } else { Ok(()) }
    }

    fn finish_page(&mut self) -> io::Result<()> {
        if !self.page.is_empty() {
            self.page.put_u32_le(compute_checksum(&self.page));
            self.writer.append_bytes(&self.page)?;
            self.page.clear();
        }
        Ok(())
    }

    fn finish(mut self) -> io::Result<Option<KeyRun>> {
        self.finish_page()?;
        Ok(self.writer.finish_extent().map(|extent| KeyRun { extent, row_count: self.row_count }))
    }
}

/// Writes the latest version of each key in `rows` as a run, unless there is none.
pub(crate) fn write_run(writer: &mut DataWriter<'_>, mut rows: Vec<KeyRow>) -> io::Result<Option<KeyRun>> {
    rows.sort_unstable_by_key(|(hash, version)| (*hash, Reverse(*version)));
    rows.dedup_by_key(|(hash, _)| *hash);
    let mut builder = RunBuilder::new(writer);
    rows.into_iter().try_for_each(|row| builder.push_row(row))?;
    builder.finish()
}

/// What a merge or a compaction does with tombstones, and with the expired records that act as such.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Tombstones {
    Keep,
    /// Correct only if nothing older than the inputs holds the deleted keys.
    Drop,
}

/// Merges `runs` into one, in memory that does not depend on their size.
pub(crate) fn merge_runs(
    writer: &mut DataWriter<'_>,
    runs: &[KeyRun],
    tombstones: Tombstones,
    trim_point: TrimPoint,
) -> Result<Option<KeyRun>, JobError> {
    let disk = writer.disk;
    let mut cursors: Vec<_> = runs.iter().map(|run| (run, 0, Vec::new().into_iter())).collect();
    let mut read_next_row = |input: usize| -> Result<_, ReadError> {
        let (run, next_page, rows) = &mut cursors[input];
        if rows.len() == 0 && *next_page < run.get_page_count() {
            let reader = ExtentReader::open(disk, run.extent)?;
            *rows = run.read_rows(&reader, *next_page, MERGE_READ_PAGE_COUNT)?.into_iter();
            *next_page += MERGE_READ_PAGE_COUNT;
        }
        Ok(rows.next().map(|(hash, version)| (Reverse(hash), version, input)))
    };
    let mut heap = BinaryHeap::new();
    for input in 0..runs.len() {
        heap.extend(read_next_row(input)?);
    }
    let mut builder = RunBuilder::new(writer);
    let mut previous_hash = None;
    while let Some((Reverse(hash), version, input)) = heap.pop() {
        let is_latest = previous_hash.replace(hash) != Some(hash);
        let target = version.get_target();
        // A deleted or expired key must hide its rows in older runs. Those of a forgotten idempotency key are dead too.
        let hides_older_rows = tombstones == Tombstones::Keep && target.get_offset().is_some();
        if is_latest && (hides_older_rows || target.is_live(trim_point)) {
            builder.push_row((hash, version))?;
        }
        heap.extend(read_next_row(input)?);
    }
    Ok(builder.finish()?)
}

/// Returns the latest version of each of `hashes` in `runs`, which are ordered from old to new.
/// Hashes in ascending order share page reads.
pub(crate) fn find_versions(
    disk: &Disk,
    runs: &[KeyRun],
    hashes: &[KeyHash],
) -> Result<Vec<Option<Version>>, ReadError> {
    let mut versions = vec![None; hashes.len()];
    for run in runs.iter().rev() {
        if versions.iter().all(Option::is_some) {
            break;
        }
        let mut search = RunSearch { run, reader: ExtentReader::open(disk, run.extent)?, page: 0, rows: Vec::new() };
        for (hash, version) in hashes.iter().zip(&mut versions).filter(|(_, version)| version.is_none()) {
            *version = search.find_version(*hash)?;
        }
    }
    Ok(versions)
}

/// A search in one run, which remembers the last page that it read.
struct RunSearch<'a> {
    run: &'a KeyRun,
    reader: ExtentReader,
    page: u64,
    rows: Vec<KeyRow>,
}

impl RunSearch<'_> {
    fn find_version(&mut self, hash: KeyHash) -> Result<Option<Version>, ReadError> {
        // The hash can only be in the rows `low_row..high_row`, whose hashes lie in `low_hash..=high_hash`.
        let (mut low_row, mut high_row, mut low_hash, mut high_hash) = (0, self.run.row_count, 0, u64::MAX);
        loop {
            if let (Some((first, _)), Some((last, _))) = (self.rows.first(), self.rows.last()) {
                let first_row = self.page * ROWS_PER_PAGE;
                if hash < *first {
                    (high_row, high_hash) = (first_row, first.0);
                } else if hash > *last {
                    (low_row, low_hash) = (first_row + self.rows.len() as u64, last.0);
                } else {
                    let position = self.rows.binary_search_by_key(&hash, |(hash, _)| *hash);
                    return Ok(position.ok().map(|position| self.rows[position].1));
                }
            }
            if low_row >= high_row {
                return Ok(None);
            }
            let scaled_distance = u128::from(hash.0 - low_hash) * u128::from(high_row - low_row);
            let row = low_row + (scaled_distance / (u128::from(high_hash - low_hash) + 1)) as u64;
            self.page = row / ROWS_PER_PAGE;
            self.rows = self.run.read_rows(&self.reader, self.page, 1)?;
        }
    }
}
