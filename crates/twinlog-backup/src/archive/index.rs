//! The index of one group's archive: which file has which offsets, and where the compaction continues.
//!
//! An index is created only if its number is unused, which commits the files that it names. `head.json` is a copy of a
//! recent one. No object is ever changed or needs a deletion, except for that copy.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};
use twinlog_proto::v1::Record;

use crate::catalog::Backup;
use crate::checksum::{decode_document, encode_document};
use crate::documents::read_document;
use crate::store::BackupStore;

/// The next index replaces this many files by a reference to the present one. Otherwise the size of all indexes would
/// grow with the square of the number of files.
const FILES_PER_PAGE: usize = 64;

/// Selects records by one of their two times, in Unix milliseconds.
#[derive(Clone, Debug)]
pub enum TimeRange {
    Timestamps(Range<u64>),
    LogicalTimes(Range<u64>),
}

impl TimeRange {
    pub(super) fn get_range(&self) -> &Range<u64> {
        let (Self::Timestamps(range) | Self::LogicalTimes(range)) = self;
        range
    }

    pub(super) fn select_time(&self, position: Position) -> u64 {
        match self {
            Self::Timestamps(_) => position.timestamp,
            Self::LogicalTimes(_) => position.logical_time,
        }
    }
}

/// Where a record is in its group's log, or a bound of each of these values over several records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Position {
    pub offset: u64,
    pub log_index: u64,
    pub timestamp: u64,
    pub logical_time: u64,
}

impl Position {
    fn combine_values(self, other: Self, select: fn(u64, u64) -> u64) -> Self {
        Self {
            offset: select(self.offset, other.offset),
            log_index: select(self.log_index, other.log_index),
            timestamp: select(self.timestamp, other.timestamp),
            logical_time: select(self.logical_time, other.logical_time),
        }
    }
}

/// The lowest and the highest values of some positions. The times of format version 1 can decrease.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Bounds {
    pub min: Position,
    pub max: Position,
}

impl Bounds {
    pub fn from_positions(positions: impl IntoIterator<Item = Position>) -> Option<Self> {
        positions.into_iter().map(|position| Self { min: position, max: position }).reduce(|left, right| Self {
            min: left.min.combine_values(right.min, u64::min),
            max: left.max.combine_values(right.max, u64::max),
        })
    }

    pub fn get_offsets(&self) -> Range<u64> {
        self.min.offset..self.max.offset + 1
    }
}

/// Tells a record from one that a forced recovery or a restore has lost at the same offset. Two logs that both have it
/// also share all earlier records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordId {
    pub(super) offset: u64,
    timestamp: u64,
    logical_time: u64,
    key_base64: String,
}

impl RecordId {
    pub(super) fn decode_key(&self) -> Result<Vec<u8>> {
        Ok(BASE64_STANDARD.decode(&self.key_base64)?)
    }
}

impl From<&Record> for RecordId {
    fn from(&Record { offset, timestamp, logical_time, ref key, .. }: &Record) -> Self {
        Self { offset, timestamp, logical_time, key_base64: BASE64_STANDARD.encode(key) }
    }
}

/// A range of offsets. A file has every record in it, while the files of a page can have gaps between them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Extent {
    pub bounds: Bounds,
    /// Set if the archive lacks the record before this one. The archive of an earlier cluster can have it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_record: Option<RecordId>,
    pub source: ExtentSource,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum ExtentSource {
    /// It can have further records, which a forced recovery has replaced.
    File(FileReference),
    /// The files at the end of the index with this number.
    Page(u64),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct FileReference {
    /// Within the group's directory.
    pub name: String,
    pub checksum: u64,
    pub block_table_range: Range<u64>,
    pub block_table_checksum: u64,
}

/// Where the compaction of a group continues.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Progress {
    /// No earlier log file has an entry of the group that the archive lacks.
    pub next_file: u64,
    pub series: u32,
    /// That of the last entry of `series` that the archive has.
    pub last_index: u64,
    /// The latest generation whose log is known to have all records of the archive.
    pub generation: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct GroupIndex {
    backup_id: String,
    group: u32,
    /// Counts from 1. It is 0 for a group without an index.
    pub number: u64,
    pub progress: Progress,
    /// `prune` has released the records below this offset.
    pub start_offset: u64,
    /// In the order of their offsets.
    pub extents: Vec<Extent>,
}

impl GroupIndex {
    pub fn get_end_offset(&self) -> Option<u64> {
        self.extents.last().map(|extent| extent.bounds.get_offsets().end)
    }

    fn find_first_own_file(&self) -> usize {
        self.extents
            .iter()
            .rposition(|extent| matches!(extent.source, ExtentSource::Page(_)))
            .map_or(0, |index| index + 1)
    }

    /// Replaces the last files by a page if they are many. The index must be as it is stored.
    pub fn create_page(&mut self) {
        let start = self.find_first_own_file();
        let files = &self.extents[start..];
        let bounds = Bounds::from_positions(files.iter().flat_map(|file| [file.bounds.min, file.bounds.max]));
        if let Some(bounds) = bounds.filter(|_| files.len() >= FILES_PER_PAGE) {
            let first_record = files[0].first_record.clone();
            self.extents.splice(start.., [Extent { bounds, first_record, source: ExtentSource::Page(self.number) }]);
        }
    }
}

/// The objects of one group's archive.
#[derive(Clone)]
pub(super) struct GroupArchive {
    pub store: BackupStore,
    backup_id: String,
    pub group: u32,
}

impl GroupArchive {
    pub fn new(backup: &Backup, group: u32) -> Self {
        Self { store: backup.store.clone(), backup_id: backup.get_descriptor().backup_id.clone(), group }
    }

    pub fn get_object_name(&self, file_name: &str) -> String {
        format!("archive/{:04}/{file_name}", self.group)
    }

    pub fn get_url(&self, file_name: &str) -> String {
        self.store.get_url(&self.get_object_name(file_name))
    }

    fn get_index_name(&self, number: u64) -> String {
        self.get_object_name(&format!("index-{number:09}.json"))
    }

    fn get_head_name(&self) -> String {
        self.get_object_name("head.json")
    }

    fn is_own_index(&self, index: &GroupIndex) -> bool {
        index.backup_id == self.backup_id && index.group == self.group
    }

    async fn find_index(&self, number: u64) -> Result<Option<GroupIndex>> {
        let name = self.get_index_name(number);
        let index: Option<GroupIndex> = read_document(&self.store, &name).await?;
        ensure!(
            index.as_ref().is_none_or(|index| self.is_own_index(index) && index.number == number),
            "{} has the contents of another index",
            self.store.get_url(&name)
        );
        Ok(index)
    }

    pub async fn read_index(&self, number: u64) -> Result<GroupIndex> {
        let index = self.find_index(number).await?;
        index.with_context(|| format!("{} is missing", self.store.get_url(&self.get_index_name(number))))
    }

    /// Returns the latest index. A head that is missing, corrupt or old costs only further reads.
    pub async fn load_index(&self) -> Result<GroupIndex> {
        let head = self.store.read_object(&self.get_head_name()).await?;
        let head = head.and_then(|contents| decode_document(&contents).ok()).filter(|index| self.is_own_index(index));
        let mut index = head.unwrap_or_else(|| GroupIndex {
            backup_id: self.backup_id.clone(),
            group: self.group,
            ..GroupIndex::default()
        });
        while let Some(next_index) = self.find_index(index.number + 1).await? {
            index = next_index;
        }
        Ok(index)
    }

    /// Stores `index` with the next number. Fails if another process has stored a different one.
    pub async fn commit_index(&self, index: &mut GroupIndex) -> Result<()> {
        index.number += 1;
        let (name, contents) = (self.get_index_name(index.number), encode_document(index));
        if !self.store.create_object(&name, contents.clone()).await? {
            ensure!(
                self.find_index(index.number).await?.as_ref() == Some(index),
                "another process has written {} meanwhile. Nothing is lost, and the same command continues",
                self.store.get_url(&name)
            );
        }
        self.store.replace_object(&self.get_head_name(), contents).await
    }

    /// Returns the files of the page `number`, which has `bounds`.
    pub async fn read_page(&self, number: u64, bounds: Bounds) -> Result<Vec<Extent>> {
        let mut index = self.read_index(number).await?;
        let files = index.extents.split_off(index.find_first_own_file());
        ensure!(
            Bounds::from_positions(files.iter().flat_map(|file| [file.bounds.min, file.bounds.max])) == Some(bounds),
            "{} does not have the offsets {:?}",
            self.store.get_url(&self.get_index_name(number)),
            bounds.get_offsets()
        );
        Ok(files)
    }

    /// Returns the files that `extent` stands for.
    pub async fn list_files(&self, extent: Extent) -> Result<Vec<Extent>> {
        match extent.source {
            ExtentSource::Page(number) => self.read_page(number, extent.bounds).await,
            ExtentSource::File(_) => Ok(vec![extent]),
        }
    }
}
