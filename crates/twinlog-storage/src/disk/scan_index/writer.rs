//! Extends the scan index by segments of the log, and merges its lists. Neither reads the key index.

use std::collections::HashMap;
use std::ops::Range;

use foldhash::fast::RandomState;
use twinlog_consensus::Entry;
use twinlog_state_machine::{
    CommandEncoder, RecordRef, ScanClass, ScanRole, select_class_records, visit_scanned_records,
};

use super::ScanIndex;
use crate::disk::data_file::DataWriter;
use crate::disk::key_run::KeyHash;
use crate::disk::segment::{Segment, SegmentBuilder, scan_paced};
use crate::disk::{JobError, ReadError};

/// The table of a merge takes about this much for each key, and a 32nd of the memory budget in all.
const TABLE_BYTES_PER_KEY: u64 = 64;

/// Finds the records that a later one of the same sequence supersedes. A record's ordinal is its position there.
#[derive(Default)]
struct SupersededRecords {
    latest_ordinals: HashMap<KeyHash, u64, RandomState>,
    /// One bit for each ordinal.
    words: Vec<u64>,
}

impl SupersededRecords {
    fn add_record(&mut self, key: KeyHash, ordinal: u64) {
        if let Some(previous) = self.latest_ordinals.insert(key, ordinal) {
            let position = (previous / 64) as usize;
            self.words.resize(self.words.len().max(position + 1), 0);
            self.words[position] |= 1 << (previous % 64);
        }
    }

    /// Returns a function that gets the entries of the sequence in order, and returns what is left of each.
    /// A tombstone is needed only to cancel a record in an earlier segment of the list.
    fn into_filter(self, class: ScanClass, keeps_tombstones: bool) -> impl FnMut(&Entry) -> Option<Entry> + use<> {
        let (words, mut next_ordinal, mut encoder) = (self.words, 0, CommandEncoder::default());
        move |entry| {
            let is_selected = |record: &RecordRef<'_>| {
                let is_superseded =
                    words.get(next_ordinal / 64).is_some_and(|word| word >> (next_ordinal % 64) & 1 == 1);
                next_ordinal += 1;
                !is_superseded && (keeps_tombstones || !record.is_tombstone)
            };
            select_class_records(entry, class, is_selected, &mut encoder)
        }
    }
}

/// Returns `index` with the entries of `log_segments`, which include the one after its last.
pub(crate) async fn extend_index(
    index: &ScanIndex,
    log_segments: &[Segment],
    writer: &mut DataWriter<'_>,
) -> Result<ScanIndex, JobError> {
    let mut index = index.clone();
    let (disk, last_index) = (writer.disk, index.last_index);
    // Entries keep their read buffers, so a node with a small budget reads a large step again for each class.
    let input_bytes: u64 = log_segments.iter().map(|segment| segment.extent.length).sum();
    let keeps_entries = input_bytes <= disk.config.memory_budget_bytes / 32;
    let mut classes = ScanClass::ALL.map(|_| (SupersededRecords::default(), 0, Vec::<Entry>::new()));
    scan_paced::<ReadError>(disk, log_segments, |entry| {
        if entry.index <= last_index {
            return Ok(());
        }
        visit_scanned_records(&entry, |offset, record, role| match role {
            ScanRole::Omitted { is_balance } => index.omitted_keys.add_record(record.key, offset, is_balance),
            ScanRole::Indexed(class) => {
                let (superseded, record_count, class_entries) = &mut classes[class as usize];
                superseded.add_record(disk.key_hasher.hash_key(record.key), *record_count);
                *record_count += 1;
                if keeps_entries && class_entries.last().is_none_or(|last| last.index != entry.index) {
                    class_entries.push(entry.clone());
                }
            }
        });
        Ok(())
    })
    .await?;
    for ((class, list), (superseded, record_count, class_entries)) in
        ScanClass::ALL.into_iter().zip(&mut index.lists).zip(classes)
    {
        let mut filter_entry = superseded.into_filter(class, !list.segments.is_empty());
        let mut builder = SegmentBuilder::new_without_directory(writer, 0);
        for entry in class_entries.iter().filter_map(&mut filter_entry) {
            builder.push_entry(&entry)?;
            builder.yield_if_due().await;
        }
        if !keeps_entries && record_count > 0 {
            scan_paced::<JobError>(disk, log_segments, |entry| {
                let entry = (entry.index > last_index).then(|| filter_entry(&entry)).flatten();
                Ok(entry.iter().try_for_each(|entry| builder.push_entry(entry))?)
            })
            .await?;
        }
        let end = list.segments.len();
        list.replace_segments(end..end, builder.finish()?);
    }
    if let Some(last) = log_segments.last() {
        (index.last_index, index.end_offset) = (last.last_index, last.end_offset.max(index.end_offset));
    }
    Ok(index)
}

/// Returns `index` with only the latest record of each key in the segments at `positions` of the list of `class`.
pub(crate) async fn merge_list(
    index: &ScanIndex,
    class: ScanClass,
    positions: Range<usize>,
    writer: &mut DataWriter<'_>,
) -> Result<ScanIndex, JobError> {
    let (disk, segments) = (writer.disk, &index.get_list(class).segments[positions.clone()]);
    let record_count: u64 = segments.iter().map(|segment| segment.record_count).sum();
    // Each pass takes a part of the hashes, which bounds the table for any number of keys.
    let pass_count = (record_count * TABLE_BYTES_PER_KEY).div_ceil(disk.config.memory_budget_bytes / 32);
    let mut superseded = SupersededRecords::default();
    for pass in 0..pass_count {
        let mut ordinal = 0;
        scan_paced::<ReadError>(disk, segments, |entry| {
            visit_scanned_records(&entry, |_, record, _| {
                let hash = disk.key_hasher.hash_key(record.key);
                if hash.0 % pass_count == pass {
                    superseded.add_record(hash, ordinal);
                }
                ordinal += 1;
            });
            Ok(())
        })
        .await?;
        superseded.latest_ordinals.clear();
    }
    let mut filter_entry = superseded.into_filter(class, positions.start > 0);
    let input_bytes = segments.iter().map(|segment| segment.extent.length).sum();
    let mut builder = SegmentBuilder::new_without_directory(writer, input_bytes);
    scan_paced::<JobError>(disk, segments, |entry| {
        Ok(filter_entry(&entry).iter().try_for_each(|entry| builder.push_entry(entry))?)
    })
    .await?;
    let mut index = index.clone();
    index.lists[class as usize].replace_segments(positions, builder.finish()?);
    Ok(index)
}
