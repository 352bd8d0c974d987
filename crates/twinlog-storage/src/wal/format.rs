//! The bytes of the WAL: one frame per flush, with one record per write.
//!
//! A record's header has a checksum of its own, so that damage to its body is attributed to one group.

#[cfg(test)]
mod tests;

use bytes::{BufMut, Bytes};
use twinlog_consensus::{BootId, Entry, Generation, GroupId, LogIndex, LogPosition};

use crate::codec::{
    DecodeError, Decoder, compute_checksum, decode_entries, decode_value, put_entry, put_value, put_varint,
};
use crate::disk::manifest::{StoredReplica, v2};
use crate::{DiskStatus, WriteSequence};

pub(crate) const FRAME_HEADER_BYTES: usize = 56;
/// Frames start at multiples of this, which limits the search for one.
pub(crate) const FRAME_ALIGNMENT: usize = 8;
const RECORD_HEADER_BYTES: usize = 16;

// The encoding of a kind is frozen, so a record that changes gets a new kind. Format version 1 has the kinds up to 7.
const KIND_EMPTY: u8 = 0;
const KIND_APPEND: u8 = 1;
const KIND_TRUNCATE: u8 = 2;
const KIND_HARD_STATE: u8 = 3;
const KIND_REPLACE_V1: u8 = 4;
const KIND_REMOVE: u8 = 5;
const KIND_ARCHIVE: u8 = 6;
const KIND_RESUME: u8 = 7;
const KIND_REPLACE_V2: u8 = 8;
const KIND_LOG_END: u8 = 9;
const KIND_APPEND_WITH_GENERATION: u8 = 10;
const KIND_NODE_STATE: u8 = 16;

/// The group ID of the records that belong to no group.
pub(crate) const NO_GROUP: GroupId = GroupId(u32::MAX);

/// One write. `E` holds the entries of an append.
#[derive(Debug)]
pub(crate) enum WalRecord<E> {
    /// Changes nothing. A frame with this record proves that the previous frame was complete.
    Empty,
    Append {
        applied_index: LogIndex,
        /// From format version 4: the generation of the entry before `entries`, unless that is the first generation.
        previous_generation: Option<Generation>,
        entries: E,
    },
    Truncate {
        last_kept_index: LogIndex,
    },
    HardState(Bytes),
    /// Creates a replica, or installs a snapshot.
    Replace(StoredReplica),
    Remove,
    Quarantine,
    /// A recovery that did not find the replica intact left its log at `position`. Later records continue from there.
    Resume {
        position: LogPosition,
        disk_status: DiskStatus,
    },
    /// From format version 4: the position that the next append follows, if that starts an epoch.
    LogEnd(LogPosition),
    /// Replaces the state of the node, which is opaque to storage. Its group is [`NO_GROUP`].
    NodeState(Bytes),
}

impl WalRecord<&[Entry]> {
    /// Appends the record without its checksums, which [`seal_records`] adds on the WAL thread.
    pub fn encode(&self, group_id: GroupId, output: &mut Vec<u8>) {
        let start = output.len();
        output.put_slice(&[0; RECORD_HEADER_BYTES]);
        match self {
            Self::Empty => output.put_u8(KIND_EMPTY),
            Self::Append { applied_index, previous_generation, entries } => {
                output.put_u8(if previous_generation.is_some() { KIND_APPEND_WITH_GENERATION } else { KIND_APPEND });
                previous_generation.iter().for_each(|generation| put_varint(output, generation.0));
                put_varint(output, applied_index.0);
                entries.iter().for_each(|entry| put_entry(output, entry));
            }
            Self::Truncate { last_kept_index } => put_value(output, &(KIND_TRUNCATE, last_kept_index)),
            Self::HardState(hard_state) => put_value(output, &(KIND_HARD_STATE, hard_state)),
            Self::Replace(replica) => {
                output.put_u8(KIND_REPLACE_V2);
                v2::put_replica(output, replica);
            }
            Self::NodeState(state) => put_value(output, &(KIND_NODE_STATE, state)),
            Self::LogEnd(position) => put_value(output, &(KIND_LOG_END, position)),
            Self::Remove => output.put_u8(KIND_REMOVE),
            Self::Quarantine => output.put_u8(KIND_ARCHIVE),
            Self::Resume { position, disk_status } => put_value(output, &(KIND_RESUME, position, disk_status)),
        }
        let body_length = (output.len() - start - RECORD_HEADER_BYTES) as u32;
        output[start..][..4].copy_from_slice(&body_length.to_le_bytes());
        output[start + 4..][..4].copy_from_slice(&group_id.0.to_le_bytes());
    }
}

impl WalRecord<Vec<Entry>> {
    fn decode(body: &Bytes) -> Result<Self, DecodeError> {
        let mut decoder = Decoder::new(body);
        Ok(match decoder.read_u8()? {
            KIND_EMPTY => Self::Empty,
            kind @ (KIND_APPEND | KIND_APPEND_WITH_GENERATION) => Self::Append {
                previous_generation: (kind != KIND_APPEND)
                    .then(|| decoder.read_varint().map(Generation))
                    .transpose()?,
                applied_index: LogIndex(decoder.read_varint()?),
                entries: decode_entries(&body.slice_ref(decoder.remaining)).collect::<Result<_, _>>()?,
            },
            KIND_TRUNCATE => Self::Truncate { last_kept_index: decode_value(decoder.remaining)? },
            KIND_HARD_STATE => Self::HardState(decode_value(decoder.remaining)?),
            KIND_REPLACE_V1 => Self::Replace(decode_value(decoder.remaining)?),
            KIND_REPLACE_V2 => Self::Replace(v2::decode_replica(decoder.remaining)?),
            KIND_NODE_STATE => Self::NodeState(decode_value(decoder.remaining)?),
            KIND_LOG_END => Self::LogEnd(decode_value(decoder.remaining)?),
            KIND_REMOVE => Self::Remove,
            KIND_ARCHIVE => Self::Quarantine,
            KIND_RESUME => {
                let (position, disk_status) = decode_value(decoder.remaining)?;
                Self::Resume { position, disk_status }
            }
            _ => return Err(DecodeError("the kind of a WAL record is unknown")),
        })
    }
}

/// Fills in the checksums of the encoded records in `records`, up to the first incomplete one.
pub(crate) fn seal_records(mut records: &mut [u8]) {
    while let Some((header, rest)) = records.split_first_chunk_mut::<RECORD_HEADER_BYTES>() {
        let body_length = u32::from_le_bytes([header[0], header[1], header[2], header[3]]);
        let Some((body, rest)) = rest.split_at_mut_checked(body_length as usize) else { return };
        header[8..12].copy_from_slice(&compute_checksum(body).to_le_bytes());
        let header_checksum = compute_checksum(&header[..12]);
        header[12..].copy_from_slice(&header_checksum.to_le_bytes());
        records = rest;
    }
}

/// A record whose header is intact. It is an error if its body is not.
pub(crate) type DecodedRecord = (GroupId, Result<WalRecord<Vec<Entry>>, DecodeError>);

/// Iterates over the records of a frame, up to the first one whose header is damaged.
pub(crate) fn decode_records(records: &Bytes) -> impl Iterator<Item = DecodedRecord> {
    let mut decoder = Decoder::new(records);
    std::iter::from_fn(move || {
        let mut header = Decoder::new(strip_checksum(decoder.read_bytes(RECORD_HEADER_BYTES as u64).ok()?)?);
        let body = decoder.read_bytes(header.read_u32().ok()?.into()).ok()?;
        let group_id = GroupId(header.read_u32().ok()?);
        let record = if header.read_u32().ok()? == compute_checksum(body) {
            WalRecord::decode(&records.slice_ref(body))
        } else {
            Err(DecodeError("the checksum of a WAL record does not match"))
        };
        Some((group_id, record))
    })
}

/// Returns `bytes` without their trailing checksum, if that matches.
pub(crate) fn strip_checksum(bytes: &[u8]) -> Option<&[u8]> {
    let (contents, checksum) = bytes.split_last_chunk()?;
    (compute_checksum(contents) == u32::from_le_bytes(*checksum)).then_some(contents)
}

/// The header of the records of one flush.
#[derive(Clone, Copy, Debug)]
pub(crate) struct FrameHeader {
    /// Tells the frames of a recycled file from its earlier contents.
    pub file_number: u64,
    pub boot_id: BootId,
    pub first_sequence: WriteSequence,
    pub last_sequence: WriteSequence,
    pub records_length: u64,
    pub records_checksum: u32,
}

impl FrameHeader {
    /// Returns whether this is an *end frame*, which has no record and says that the next file continues the WAL.
    pub fn is_end_frame(&self) -> bool {
        self.first_sequence > self.last_sequence
    }

    pub fn encode(&self, magic: [u8; 8]) -> [u8; FRAME_HEADER_BYTES] {
        let mut header = [0; FRAME_HEADER_BYTES];
        let (contents, checksum) = header.split_at_mut(FRAME_HEADER_BYTES - 4);
        let words =
            [self.file_number, self.boot_id.0, self.first_sequence.0, self.last_sequence.0, self.records_length];
        let mut output = &mut *contents;
        output.put_slice(&magic);
        words.into_iter().for_each(|word| output.put_u64_le(word));
        output.put_u32_le(self.records_checksum);
        checksum.copy_from_slice(&compute_checksum(contents).to_le_bytes());
        header
    }

    /// Returns the header at the start of `bytes`, if there is a valid one.
    pub fn decode(bytes: &[u8], magic: [u8; 8]) -> Option<Self> {
        let header = bytes.get(..FRAME_HEADER_BYTES).filter(|header| header.starts_with(&magic))?;
        let mut decoder = Decoder::new(&strip_checksum(header)?[magic.len()..]);
        let header = Self {
            file_number: decoder.read_u64().ok()?,
            boot_id: BootId(decoder.read_u64().ok()?),
            first_sequence: WriteSequence(decoder.read_u64().ok()?),
            last_sequence: WriteSequence(decoder.read_u64().ok()?),
            records_length: decoder.read_u64().ok()?,
            records_checksum: decoder.read_u32().ok()?,
        };
        let is_valid =
            header.last_sequence.0 < 1 << 63 && (1..=header.last_sequence.0 + 1).contains(&header.first_sequence.0);
        is_valid.then_some(header)
    }
}
