//! The JSON documents that describe an archive, and the checksum that each of its files carries.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinlog_state_machine::Command;
use xxhash_rust::xxh3::Xxh3;

/// The last occurrence in a file precedes its checksum, which covers all other bytes of the file.
const CHECKSUM_MARKER: &[u8] = br#""xxh3":""#;
const CHECKSUM_PLACEHOLDER: &str = "0000000000000000";

/// What never changes about the archive of a log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Descriptor {
    pub archive_version: u32,
    /// The IDs of the cluster and the log.
    pub source: String,
    /// The cursor that holds the log's history until it is archived here.
    pub cursor: String,
    pub group_count: u32,
    pub groups_per_partition: u32,
    /// Identifies the map from keys to groups.
    pub routing: String,
}

/// The state of a partition after `file_count` files. In a file, it has only the groups that the file changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub source: String,
    pub first_group: u32,
    pub file_count: u64,
    /// The files have every record that was committed before this Unix time on an archiver's clock.
    pub complete_until_ms: Option<u64>,
    pub groups: BTreeMap<u32, GroupManifest>,
}

/// How far one *series* of a group goes: its live keys below `start_offset`, and every record from there on.
///
/// A group starts a further series if its log no longer continues the last one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct GroupManifest {
    #[serde(skip_serializing_if = "is_zero")]
    pub series: u64,
    pub generation: u64,
    #[serde(skip_serializing_if = "is_zero")]
    pub start_offset: u64,
    pub end_offset: u64,
    pub record_count: u64,
    /// The appends and the logged refusals.
    pub request_count: u64,
    pub last_timestamp_ms: u64,
    /// The last log entry that was read.
    pub last_index: u64,
    /// The generation and the term of the leader that logged that entry, unless it was compacted.
    pub last_term: Option<(u64, u64)>,
    /// The live keys omit those that were written again below this offset. So a shorter series is no state of the group.
    #[serde(skip_serializing_if = "is_zero")]
    pub consistent_offset: u64,
    /// Not below the timestamp of any record before `consistent_offset`.
    #[serde(skip_serializing_if = "is_zero")]
    pub consistent_timestamp_ms: u64,
    /// The highest timestamp in the earlier series.
    #[serde(skip_serializing_if = "is_zero")]
    pub previous_timestamp_ms: u64,
    /// The first timestamp above that one, or 0. From then on, this series is the group's history.
    pub first_new_timestamp_ms: u64,
    /// The group had lost the latest records of keys below `start_offset`, so the series omits those keys.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_lost_keys: bool,
}

fn is_zero(value: &u64) -> bool {
    *value == 0
}

impl GroupManifest {
    /// Returns the offset from which the group must keep every record for the archive.
    pub fn get_held_offset(&self) -> u64 {
        self.end_offset.max(self.start_offset)
    }

    /// Returns whether the series gives the state of every key at `end_offset`.
    pub fn is_consistent(&self) -> bool {
        self.end_offset >= self.consistent_offset
    }

    /// Counts an append or a refusal. Fails if it overlaps the series or leaves out an offset from `start_offset` on.
    pub fn add_request(&mut self, command: &Command<'_>) -> Result<()> {
        let timestamp_ms = command.get_header().context("a command is not an append or a refusal")?.timestamp_ms;
        if let Command::Append { records, .. } = command {
            let (offsets, held_offset) = (records.get_offsets(), self.get_held_offset());
            ensure!(
                (self.end_offset..=held_offset).contains(&offsets.start),
                "an append starts at offset {}, expected {held_offset}",
                offsets.start
            );
            let mut missing_count = offsets.end.saturating_sub(held_offset);
            for (offset, _) in *records {
                missing_count -= u64::from(offset >= held_offset);
                self.record_count += 1;
            }
            ensure!(missing_count == 0, "the append at offsets {offsets:?} lacks {missing_count} records");
            self.end_offset = offsets.end;
        }
        self.request_count += 1;
        self.last_timestamp_ms = self.last_timestamp_ms.max(timestamp_ms);
        if self.first_new_timestamp_ms == 0 && timestamp_ms > self.previous_timestamp_ms {
            self.first_new_timestamp_ms = timestamp_ms;
        }
        Ok(())
    }
}

/// Returns `document` as JSON, with a last field that [`set_checksum`] fills.
pub(crate) fn encode_document(document: &impl Serialize) -> String {
    #[derive(Serialize)]
    struct WithChecksum<T> {
        #[serde(flatten)]
        document: T,
        xxh3: &'static str,
    }
    serde_json::to_string(&WithChecksum { document, xxh3: CHECKSUM_PLACEHOLDER }).expect("documents are JSON objects")
}

/// Completes a file whose last document comes from [`encode_document`].
pub(crate) fn set_checksum(mut file: Vec<u8>) -> Bytes {
    let (position, checksum) = compute_checksum(&file).expect("the file has a document");
    file[position..][..checksum.len()].copy_from_slice(checksum.as_bytes());
    file.into()
}

pub(crate) fn verify_checksum(file: &[u8]) -> Result<()> {
    let (position, checksum) = compute_checksum(file).context("its checksum is missing")?;
    ensure!(file[position..].starts_with(checksum.as_bytes()), "its checksum does not match");
    Ok(())
}

/// Returns the position of the checksum in `file`, and its expected text.
fn compute_checksum(file: &[u8]) -> Option<(usize, String)> {
    let position = memchr::memmem::rfind(file, CHECKSUM_MARKER)? + CHECKSUM_MARKER.len();
    let mut hasher = Xxh3::new();
    hasher.update(&file[..position]);
    hasher.update(file.get(position + CHECKSUM_PLACEHOLDER.len()..)?);
    Some((position, format!("{:016x}", hasher.digest())))
}

#[cfg(test)]
mod tests {
    use twinlog_proto::format::FormatVersion;
    use twinlog_state_machine::{CommandEncoder, CommandHeader, RecordRef};

    use super::*;

    #[test]
    fn checksum_covers_every_byte() {
        let file = set_checksum([b"rows", encode_document(&Manifest::default()).as_bytes(), b"PAR1"].concat());
        verify_checksum(&file).unwrap();
        for position in 0..file.len() {
            let mut damaged_file = file.to_vec();
            damaged_file[position] ^= 1;
            assert!(verify_checksum(&damaged_file).is_err(), "a changed byte at {position}");
            assert!(verify_checksum(&file[..position]).is_err(), "a cut at {position}");
        }
    }

    #[test]
    fn only_offsets_below_the_start_offset_may_be_missing() {
        for (offsets, stored_offsets, is_accepted) in [
            (4..6, vec![], true),
            (9..12, vec![10, 11], true),
            (10..11, vec![10], true),
            (1..4, vec![3], false),
            (9..12, vec![9, 11], false),
            (11..12, vec![11], false),
        ] {
            let records = stored_offsets.iter().map(|offset| (*offset, RecordRef::default()));
            let header = CommandHeader::new(FormatVersion::V2, 1);
            let command = CommandEncoder::default().encode_sparse_append(header, offsets.clone(), records);
            let mut manifest = GroupManifest { start_offset: 10, end_offset: 2, ..GroupManifest::default() };
            assert_eq!(manifest.add_request(&Command::parse(&command).unwrap()).is_ok(), is_accepted, "{offsets:?}");
        }
    }
}
