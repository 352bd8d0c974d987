//! Finds the boundaries of the appends that the lines of an input were exported from.

use std::collections::HashSet;

use anyhow::{anyhow, ensure};
use xxhash_rust::xxh3::xxh3_64;

use crate::commands::data::record_format::RecordLine;

/// Bounds the memory of the search for a repeated key.
const MAX_KEY_HASH_COUNT: usize = 1 << 20;

/// The append boundaries next to one line.
#[derive(Clone, Copy)]
pub struct Boundaries {
    pub starts_append: bool,
    pub ends_append: bool,
    /// The line has the first `last_in_append` of its input, so the lines before it belong to its append.
    pub continues_unmarked_lines: bool,
}

/// Classifies the record lines of one input, in order.
///
/// The latest records of keys, as `scan` writes them, are fragments of appends, and have gaps in their offsets. In a
/// range of the log, a gap inside an append is a missing line. Only a range of the log can have `first_in_append`, a
/// tombstone, a record without a key, or one key twice.
#[derive(Default)]
pub struct BoundaryDetector {
    record_count: u64,
    is_inside_append: bool,
    /// Set once a line that is not from an export has `last_in_append`. Until then, each such line is an append.
    has_manual_markers: bool,
    /// The previous line was taken for an append of its own only because `has_manual_markers` was false.
    is_after_unmarked_line: bool,
    previous_offset: Option<u64>,
    previous_trim_offset: Option<u64>,
    /// Whether the lines since the last gap are known to be a range of the log.
    is_log_range: bool,
    /// The keys since the last gap.
    key_hashes: HashSet<u64>,
    /// The number of records and the offset before the first gap inside an append that only a scan would explain.
    unexplained_gap: Option<(u64, u64)>,
}

impl BoundaryDetector {
    pub fn get_record_count(&self) -> u64 {
        self.record_count
    }

    pub fn is_after_unmarked_line(&self) -> bool {
        self.is_after_unmarked_line
    }

    /// Fails if the first `unscanned_count` records, which belong to no scan, are complete only as one.
    pub fn check_gaps(&self, unscanned_count: u64) -> anyhow::Result<()> {
        let gap = self.unexplained_gap.filter(|(record_count, _)| *record_count <= unscanned_count);
        gap.map_or(Ok(()), |(_, offset)| Err(create_gap_error(offset)))
    }

    /// Fails if the lines before `line` lack a record of their append.
    pub fn classify_line(&mut self, line: &RecordLine) -> anyhow::Result<Boundaries> {
        let previous_count = self.record_count;
        self.record_count += u64::from(line.system.is_none());
        let was_after_unmarked_line = self.is_after_unmarked_line;
        // The trimmed keys hold all that is left of the start of an append that a trim has split.
        let follows_trimmed_keys = line.offset.is_some() && line.offset == self.previous_trim_offset;
        if let Some(previous_offset) = std::mem::replace(&mut self.previous_offset, line.offset)
            && line.offset != previous_offset.checked_add(1)
        {
            if self.is_inside_append && self.is_log_range {
                return Err(create_gap_error(previous_offset));
            }
            let is_unexplained = self.is_inside_append && self.previous_trim_offset.is_none();
            *self = Self {
                record_count: self.record_count,
                previous_offset: line.offset,
                has_manual_markers: self.has_manual_markers,
                unexplained_gap: self.unexplained_gap.or(is_unexplained.then_some((previous_count, previous_offset))),
                ..Self::default()
            };
        }
        self.previous_trim_offset = line.trim_offset;
        ensure!(
            self.is_inside_append || follows_trimmed_keys || line.first_in_append != Some(false),
            "the first record of an append is missing"
        );
        // With offsets, only a gap shows a missing record: an export also starts an append where a trim has split it.
        ensure!(
            !(self.is_inside_append && line.first_in_append == Some(true) && line.offset.is_none()),
            "the last record of an append is missing"
        );
        self.is_log_range |= line.first_in_append.is_some();
        if !self.is_log_range && line.system.is_none() {
            let key_hash = xxh3_64(&line.record.key);
            self.is_log_range =
                line.record.tombstone || line.record.key.is_empty() || self.key_hashes.contains(&key_hash);
            if line.offset.is_some() && self.key_hashes.len() < MAX_KEY_HASH_COUNT {
                self.key_hashes.insert(key_hash);
            }
        }
        // An export omits `last_in_append` where it is false.
        let is_exported = line.is_exported();
        self.has_manual_markers |= !is_exported && line.last_in_append.or(line.first_in_append).is_some();
        self.is_after_unmarked_line = !is_exported && !self.has_manual_markers;
        let continues_unmarked_lines =
            was_after_unmarked_line && self.has_manual_markers && line.first_in_append.is_none();
        let ends_append = line.last_in_append.unwrap_or(self.is_after_unmarked_line);
        let starts_append = !std::mem::replace(&mut self.is_inside_append, !ends_append);
        Ok(Boundaries { starts_append, ends_append, continues_unmarked_lines })
    }
}

fn create_gap_error(previous_offset: u64) -> anyhow::Error {
    anyhow!("the record after offset {previous_offset} is missing, which is inside an append")
}
