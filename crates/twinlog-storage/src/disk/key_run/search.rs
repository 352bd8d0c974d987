//! Lookups in runs.

use bytes::Bytes;

use super::page_reader::PageReader;
use super::row_offsets::RowOffsets;
use super::summary::PageChecker;
use super::{KeyHash, KeyRow, KeyRun, Version};
use crate::disk::{Disk, ReadError, pacing::PacedDisk};

/// The lookups between two points at which a paced job can be suspended.
const PACED_BATCH_SIZE: usize = 512;
/// A read of the index is often cached, and otherwise delays a flush far less than a write does.
const READ_BYTES_PER_CHARGED_BYTE: u64 = 16;

/// The latest row of a key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct FoundRow {
    pub version: Version,
    /// The inline record, if the row has one.
    pub command: Option<Bytes>,
}

/// Returns the latest row of each of `hashes` in `runs`, which are ordered from old to new.
pub(crate) fn find_rows(disk: &Disk, runs: &[KeyRun], hashes: &[KeyHash]) -> Result<Vec<Option<FoundRow>>, ReadError> {
    search_runs(disk, runs, hashes).map(|(rows, _)| rows)
}

/// Also returns the number of bytes read.
fn search_runs(disk: &Disk, runs: &[KeyRun], hashes: &[KeyHash]) -> Result<(Vec<Option<FoundRow>>, u64), ReadError> {
    let mut sorted_indexes: Vec<usize> = (0..hashes.len()).collect();
    sorted_indexes.sort_unstable_by_key(|index| hashes[*index]);
    let (mut rows, mut read_bytes) = (vec![None; hashes.len()], 0);
    for run in runs.iter().rev() {
        let needs_search = |index: &usize| rows[*index].is_none() && run.may_contain(hashes[*index]);
        let indexes: Vec<usize> = sorted_indexes.iter().copied().filter(needs_search).collect();
        if indexes.is_empty() {
            continue;
        }
        let mut search = RunSearch::start(disk, run, indexes.iter().map(|index| hashes[*index]), None)?;
        for index in indexes {
            rows[index] = search.find_row(hashes[index])?;
        }
        read_bytes += search.pages.get_read_bytes();
    }
    Ok((rows, read_bytes))
}

/// Returns the latest version of the key of each of `rows`, which are those of live records in offset order.
pub(crate) fn find_scanned_versions(
    disk: &Disk,
    runs: &[KeyRun],
    rows: &[KeyRow],
) -> Result<Vec<Option<Version>>, ReadError> {
    let mut sorted_indexes: Vec<usize> = (0..rows.len()).collect();
    sorted_indexes.sort_unstable_by_key(|index| rows[*index].0);
    let mut versions = vec![None; rows.len()];
    for run in runs.iter().rev() {
        let needs_search = |index: &usize| versions[*index].is_none() && run.may_contain(rows[*index].0);
        let mut indexes: Vec<usize> = sorted_indexes.iter().copied().filter(needs_search).collect();
        if indexes.is_empty() {
            continue;
        }
        let mut offsets = disk.row_offsets.take_offsets(run.extent, rows[0].1.get_offset());
        for index in indexes.extract_if(.., |index| offsets.contains_offset(rows[*index].1.get_offset())) {
            versions[index] = Some(rows[index].1);
        }
        if !indexes.is_empty() {
            let mut search =
                RunSearch::start(disk, run, indexes.iter().map(|index| rows[*index].0), Some(&mut offsets))?;
            for index in indexes {
                versions[index] = search.find_row(rows[index].0)?.map(|row| row.version);
            }
        }
        disk.row_offsets.return_offsets(offsets);
    }
    Ok(versions)
}

/// Like [`find_versions`], for a background job. `hashes` ascend, so that each batch reads other pages.
pub(crate) async fn find_versions_paced(
    disk: &PacedDisk,
    runs: &[KeyRun],
    hashes: &[KeyHash],
) -> Result<Vec<Option<Version>>, ReadError> {
    let mut versions = Vec::with_capacity(hashes.len());
    for batch in hashes.chunks(PACED_BATCH_SIZE) {
        let (rows, read_bytes) = search_runs(disk, runs, batch)?;
        versions.extend(rows.into_iter().map(|row| row.map(|row| row.version)));
        disk.pace_bytes(read_bytes / READ_BYTES_PER_CHARGED_BYTE).await;
    }
    Ok(versions)
}

/// Like [`find_rows`], without the inline records.
pub(crate) fn find_versions(
    disk: &Disk,
    runs: &[KeyRun],
    hashes: &[KeyHash],
) -> Result<Vec<Option<Version>>, ReadError> {
    Ok(find_rows(disk, runs, hashes)?.into_iter().map(|row| row.map(|row| row.version)).collect())
}

struct PageRow {
    hash: KeyHash,
    version: Version,
    command_start: u16,
    command_bytes: u16,
}

/// A search in one run, which remembers the last page that it read.
struct RunSearch<'a> {
    pages: PageReader<'a>,
    checker: PageChecker<'a>,
    run: &'a KeyRun,
    page_number: Option<u64>,
    page: Bytes,
    page_rows: Vec<PageRow>,
    /// Gets the rows of each page that is read.
    row_offsets: Option<&'a mut RowOffsets>,
}

impl<'a> RunSearch<'a> {
    /// Starts to read the pages of `hashes`, which ascend.
    fn start(
        disk: &'a Disk,
        run: &'a KeyRun,
        hashes: impl Iterator<Item = KeyHash>,
        row_offsets: Option<&'a mut RowOffsets>,
    ) -> Result<Self, ReadError> {
        let (pages, checker) = (PageReader::open(disk, run, hashes)?, PageChecker::new(disk, run));
        Ok(Self { pages, checker, run, page_number: None, page: Bytes::new(), page_rows: Vec::new(), row_offsets })
    }

    fn find_row(&mut self, hash: KeyHash) -> Result<Option<FoundRow>, ReadError> {
        // The hash can only be in `pages`, whose hashes lie in `low_hash..=high_hash`.
        let candidate_pages = self.run.find_candidate_pages(hash);
        if let Some(pages) = &candidate_pages {
            // A further page has the hash only if its prefix equals that of another row.
            self.load_page(pages.start)?;
        }
        let mut pages = candidate_pages.unwrap_or(0..self.run.geometry.get_page_count());
        let (mut low_hash, mut high_hash) = (0, u64::MAX);
        while !pages.is_empty() {
            let page_number = self.page_number.filter(|number| pages.contains(number)).unwrap_or_else(|| {
                let scaled_distance = u128::from(hash.0 - low_hash) * u128::from(pages.end - pages.start);
                pages.start + (scaled_distance / (u128::from(high_hash - low_hash) + 1)) as u64
            });
            let page_number = self.refine_estimate(page_number, hash)?.clamp(pages.start, pages.end - 1);
            self.load_page(page_number)?;
            match self.page_rows.binary_search_by_key(&hash, |row| row.hash) {
                Ok(position) => return Ok(Some(self.copy_row(&self.page_rows[position]))),
                Err(0) => (pages.end, high_hash) = (page_number, self.page_rows[0].hash.0),
                Err(count) if count == self.page_rows.len() => {
                    (pages.start, low_hash) = (page_number + 1, self.page_rows[count - 1].hash.0);
                }
                Err(_) => break,
            }
        }
        Ok(None)
    }

    /// Returns the page that is nearest to `hash` in the partition of page `estimated_number`.
    fn refine_estimate(&mut self, estimated_number: u64, hash: KeyHash) -> Result<u64, ReadError> {
        let partition = estimated_number / self.run.geometry.partition_page_count;
        let first_page = self.run.geometry.get_partition_pages(partition).start;
        Ok(self
            .checker
            .load_summary(partition)?
            .map_or(estimated_number, |summary| first_page + summary.find_page(hash)))
    }

    fn load_page(&mut self, page_number: u64) -> Result<(), ReadError> {
        if self.page_number == Some(page_number) {
            return Ok(());
        }
        self.page = self.pages.read_page(page_number)?;
        self.page_rows.clear();
        self.page_rows.reserve(self.page.len() / size_of::<KeyHash>());
        let last_hash = self.run.visit_page_rows(page_number, &self.page, |row| {
            let command_start =
                row.command.first().map_or(0, |byte| (&raw const *byte).addr() - self.page.as_ptr().addr());
            self.page_rows.push(PageRow {
                hash: row.hash,
                version: row.version,
                command_start: command_start as u16,
                command_bytes: row.command.len() as u16,
            });
        })?;
        self.checker.check_page(page_number, last_hash)?;
        self.page_number = Some(page_number);
        if let Some(offsets) = &mut self.row_offsets {
            self.page_rows.iter().for_each(|row| offsets.insert_row(row.version));
        }
        Ok(())
    }

    fn copy_row(&self, row: &PageRow) -> FoundRow {
        let command = &self.page[row.command_start.into()..][..row.command_bytes.into()];
        FoundRow { version: row.version, command: (!command.is_empty()).then(|| Bytes::copy_from_slice(command)) }
    }
}
