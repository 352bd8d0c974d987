//! The scan index: copies of a group's balances and holds in offset order, so that a scan need not read the log.
//!
//! Below `end_offset`, it has every record of each [`ScanClass`] that is the latest of its key. It also has superseded
//! ones, which a scan drops by the key index like those of the log. So the scan index may lag or be dropped at any
//! time, and the replicas of a group need not agree on it.

mod omitted_keys;
mod writer;

use std::ops::Range;

use twinlog_consensus::LogIndex;
use twinlog_state_machine::ScanClass;

pub(crate) use self::omitted_keys::{OmittedKeys, OmittedPrefix};
pub(crate) use self::writer::{extend_index, merge_list};
use super::data_file::Extent;
use super::segment::Segment;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct ScanIndex {
    /// The last entry that the index covers.
    pub last_index: LogIndex,
    /// Above every offset up to `last_index`, and not above any later one.
    pub end_offset: u64,
    /// In the order of [`ScanClass::ALL`].
    pub lists: [RecordList; ScanClass::ALL.len()],
    pub omitted_keys: OmittedKeys,
}

/// The records of one class. Each entry is a part of the log's entry with the same index.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct RecordList {
    pub segments: Vec<Segment>,
    /// The number of records after the last merge of all segments.
    pub merged_record_count: u64,
}

impl ScanIndex {
    pub fn get_list(&self, class: ScanClass) -> &RecordList {
        &self.lists[class as usize]
    }

    pub fn iterate_segments(&self) -> impl Iterator<Item = &Segment> {
        self.lists.iter().flat_map(|list| &list.segments)
    }

    pub fn count_bytes(&self) -> u64 {
        self.iterate_segments().map(|segment| segment.extent.length).sum()
    }

    pub fn contains_extent(&self, extent: Extent) -> bool {
        self.iterate_segments().any(|segment| segment.extent == extent)
    }
}

impl RecordList {
    pub fn count_records(&self) -> u64 {
        self.segments.iter().map(|segment| segment.record_count).sum()
    }

    fn replace_segments(&mut self, positions: Range<usize>, segments: Vec<Segment>) {
        let is_whole_list = positions.len() == self.segments.len();
        self.segments.splice(positions, segments);
        if is_whole_list {
            self.merged_record_count = self.count_records();
        }
    }
}
