//! The bytes of the WAL: one frame per flush, with one record per write.
//!
//! A record's header has a checksum of its own, so that corruption of its body is attributed to one group. From format
//! version 5, that checksum is *bound* to the directory's secret, to the frame and to the distance from the frame's end.
//! No value can imitate such a header, so recovery can search for the records behind a corrupt header.
//!
//! At version 5, the checksum of a record's header is XORed with the low 32 bits of the XXH3-64 of `seed u64, distance
//! u64`. The seed is the XXH3-64 of `magic [8], file number u64, last sequence of the frame u64`, and the distance is
//! that from the body to the padded end of the frame. The record that installs a snapshot is written twice.
//!
//! | Kind | Record | Fields |
//! |---|---|---|
//! | 0 | Empty | |
//! | 1 | Append | Applied index varint, entries |
//! | 2 | Truncate | Last kept index varint |
//! | 3 | Hard state | Length varint, bytes |
//! | 4 | Create a replica or install a snapshot | `postcard(StoredReplicaV1)` |
//! | 5, 6 | Remove, archive | |
//! | 7 | Resume after a recovery that was not intact | `postcard(LogPosition, DiskStatus)` |
//! | 8 | The same as 4, at version 2 | The protobuf message `StoredReplicaV2` |
//! | 9 | The end of the log before an append that starts an epoch, at version 4 | `postcard(LogPosition)` |
//! | 10 | The same as 1 after a forced recovery, at version 4 | Generation of the preceding entry varint, then as for 1 |
//! | 11 | The same as 1 at the start of an epoch, at version 5 | `postcard(Option<Generation>, LogPosition)` of the preceding entry, then as for 1 |
//! | 16 | The state of the node (R17), at version 2, under the group 2^32 - 1 | Length varint, bytes |
//! | 17 | A change of a tail, at version 5, under its group plus 2^31 | `postcard(TailKey, WriteHeader)`, which is a deletion, an update or a copy, and the entries of an update |

#[cfg(test)]
mod tests;

use bytes::{Buf, BufMut, Bytes};
use twinlog_consensus::{BootId, Entry, Generation, GroupId, LogIndex, LogPosition, TailWrite};

use crate::codec::{
    DecodeError, Decoder, compute_bound_checksum, compute_checksum, decode_entries, decode_value, put_entry, put_value,
    put_varint, read_value,
};
use crate::disk::manifest::{StoredReplica, v2};
use crate::disk::tail_format::{decode_tail_write, put_tail_write};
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
const KIND_APPEND_WITH_POSITION: u8 = 11;
const KIND_NODE_STATE: u8 = 16;
const KIND_TAIL: u8 = 17;

/// The group ID of the records that belong to no group.
pub(crate) const NO_GROUP: GroupId = GroupId(u32::MAX);
/// Set in the group ID of a tail's record, so that its corruption affects no replica and no other group's tail.
const TAIL_GROUP_FLAG: u32 = 1 << 31;

/// Returns the group ID in the records of the tails of `group_id`.
pub(crate) fn encode_tail_group(group_id: GroupId) -> GroupId {
    GroupId(group_id.0 | TAIL_GROUP_FLAG)
}

/// Returns the group whose tail a record with `record_group_id` belongs to, if any.
pub(crate) fn decode_tail_group(record_group_id: GroupId) -> Option<GroupId> {
    let is_tail = record_group_id != NO_GROUP && record_group_id.0 & TAIL_GROUP_FLAG != 0;
    is_tail.then_some(GroupId(record_group_id.0 & !TAIL_GROUP_FLAG))
}

/// One write. `E` holds the entries of an append.
#[derive(Debug)]
pub(crate) enum WalRecord<E> {
    /// Changes nothing. A frame with this record proves that the previous frame was complete.
    Empty,
    Append {
        applied_index: LogIndex,
        /// From format version 4: the generation of the entry before `entries`, unless that is the first generation.
        previous_generation: Option<Generation>,
        /// From format version 5: the position of that entry, if `entries` start an epoch.
        previous_position: Option<LogPosition>,
        entries: E,
    },
    Truncate {
        last_kept_index: LogIndex,
    },
    HardState(Bytes),
    /// Creates a replica, or installs a snapshot.
    Replace(StoredReplica),
    Remove,
    Archive,
    /// A recovery that did not find the replica intact left its log at `position`. Later records continue from there.
    Resume {
        position: LogPosition,
        disk_status: DiskStatus,
    },
    /// From format version 4: the position that the next append follows, if that starts an epoch.
    LogEnd(LogPosition),
    /// Replaces the state of the node, which is opaque to storage. Its group is [`NO_GROUP`].
    NodeState(Bytes),
    /// From format version 5. Its group is that of [`encode_tail_group`].
    Tail(TailWrite),
}

impl WalRecord<&[Entry]> {
    /// Appends the record without its checksums, which [`write_record_checksums`] adds on the WAL thread.
    pub fn encode(&self, group_id: GroupId, output: &mut Vec<u8>) {
        let start = output.len();
        output.put_slice(&[0; RECORD_HEADER_BYTES]);
        match self {
            Self::Empty => output.put_u8(KIND_EMPTY),
            Self::Append { applied_index, previous_generation, previous_position, entries } => {
                match (previous_generation, previous_position) {
                    (_, Some(position)) => {
                        put_value(output, &(KIND_APPEND_WITH_POSITION, previous_generation, position))
                    }
                    (Some(generation), None) => put_value(output, &(KIND_APPEND_WITH_GENERATION, generation.0)),
                    (None, None) => output.put_u8(KIND_APPEND),
                }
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
            Self::Tail(write) => {
                output.put_u8(KIND_TAIL);
                put_tail_write(output, write);
            }
            Self::LogEnd(position) => put_value(output, &(KIND_LOG_END, position)),
            Self::Remove => output.put_u8(KIND_REMOVE),
            Self::Archive => output.put_u8(KIND_ARCHIVE),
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
            kind @ (KIND_APPEND | KIND_APPEND_WITH_GENERATION | KIND_APPEND_WITH_POSITION) => {
                let (previous_generation, previous_position) = match kind {
                    KIND_APPEND => (None, None),
                    KIND_APPEND_WITH_GENERATION => (Some(Generation(decoder.read_varint()?)), None),
                    _ => (read_value(&mut decoder)?, Some(read_value(&mut decoder)?)),
                };
                let applied_index = LogIndex(decoder.read_varint()?);
                let entries = decode_entries(&body.slice_ref(decoder.remaining)).collect::<Result<_, _>>()?;
                Self::Append { applied_index, previous_generation, previous_position, entries }
            }
            KIND_TRUNCATE => Self::Truncate { last_kept_index: decode_value(decoder.remaining)? },
            KIND_HARD_STATE => Self::HardState(decode_value(decoder.remaining)?),
            KIND_REPLACE_V1 => Self::Replace(decode_value(decoder.remaining)?),
            KIND_REPLACE_V2 => Self::Replace(v2::decode_replica(decoder.remaining)?),
            KIND_NODE_STATE => Self::NodeState(decode_value(decoder.remaining)?),
            KIND_TAIL => Self::Tail(decode_tail_write(&body.slice_ref(decoder.remaining))?),
            KIND_LOG_END => Self::LogEnd(decode_value(decoder.remaining)?),
            KIND_REMOVE => Self::Remove,
            KIND_ARCHIVE => Self::Archive,
            KIND_RESUME => {
                let (position, disk_status) = decode_value(decoder.remaining)?;
                Self::Resume { position, disk_status }
            }
            _ => return Err(DecodeError("the kind of a WAL record is unknown")),
        })
    }
}

/// Returns the seed of the bound checksums in the frame of file `file_number` that ends with the write `last_sequence`.
pub(crate) fn compute_frame_seed(magic: [u8; 8], file_number: u64, last_sequence: WriteSequence) -> u64 {
    xxhash_rust::xxh3::xxh3_64([magic, file_number.to_le_bytes(), last_sequence.0.to_le_bytes()].as_flattened())
}

/// Fills in the checksums of the encoded records in `records`, up to the first incomplete one. With a `frame_seed`, those
/// of the headers are bound.
pub(crate) fn write_record_checksums(mut records: &mut [u8], frame_seed: Option<u64>) {
    let padding_bytes = records.len().wrapping_neg() % FRAME_ALIGNMENT;
    while let Some((header, rest)) = records.split_first_chunk_mut::<RECORD_HEADER_BYTES>() {
        let end_distance = (rest.len() + padding_bytes) as u64;
        let body_length = u32::from_le_bytes([header[0], header[1], header[2], header[3]]);
        let Some((body, rest)) = rest.split_at_mut_checked(body_length as usize) else { return };
        header[8..12].copy_from_slice(&compute_checksum(body).to_le_bytes());
        let header_checksum = match frame_seed {
            Some(seed) => compute_bound_checksum(&header[..12], seed, end_distance),
            None => compute_checksum(&header[..12]),
        };
        header[12..].copy_from_slice(&header_checksum.to_le_bytes());
        records = rest;
    }
}

/// A record whose header is intact. It is an error if its body is not.
pub(crate) type DecodedRecord = (GroupId, Result<WalRecord<Vec<Entry>>, DecodeError>);

/// Iterates over the records of a frame, up to the first one whose header is corrupt.
pub(crate) struct RecordDecoder {
    remaining: Bytes,
    /// The distance from the start of `remaining` to the padded end of the frame.
    end_distance: u64,
    frame_seed: u64,
    needs_bound_checksum: bool,
}

impl RecordDecoder {
    /// `bytes` are the part of `records_length` bytes that the file has.
    pub fn new(bytes: Bytes, records_length: u64, frame_seed: u64) -> Self {
        let end_distance = records_length.saturating_add(records_length.wrapping_neg() % FRAME_ALIGNMENT as u64);
        Self { remaining: bytes, end_distance, frame_seed, needs_bound_checksum: false }
    }

    /// Makes the iteration end at a record whose header is not bound to this frame, as those of format version 4 are.
    pub fn require_bound_checksums(&mut self) {
        self.needs_bound_checksum = true;
    }

    /// Searches the remaining bytes for the consecutive records with which the frame ends.
    pub fn find_last_records(mut self) -> Vec<DecodedRecord> {
        self.require_bound_checksums();
        while !self.remaining.is_empty() {
            let records: Vec<_> = self.by_ref().collect();
            if self.end_distance < FRAME_ALIGNMENT as u64 {
                return records;
            }
            self.skip_bytes(self.remaining.len().min(1));
        }
        Vec::new()
    }

    fn skip_bytes(&mut self, byte_count: usize) {
        self.remaining.advance(byte_count);
        self.end_distance -= byte_count as u64;
    }
}

impl Iterator for RecordDecoder {
    type Item = DecodedRecord;

    fn next(&mut self) -> Option<DecodedRecord> {
        let mut decoder = Decoder::new(&self.remaining);
        let mut read_field = || decoder.read_u32().ok();
        let [body_length, group_id, body_checksum, header_checksum] =
            [read_field()?, read_field()?, read_field()?, read_field()?];
        let (fields, body) = (&self.remaining[..12], decoder.read_bytes(body_length.into()).ok()?);
        let end_distance = self.end_distance - RECORD_HEADER_BYTES as u64;
        if header_checksum != compute_bound_checksum(fields, self.frame_seed, end_distance)
            && (self.needs_bound_checksum || header_checksum != compute_checksum(fields))
        {
            return None;
        }
        let record = if body_checksum == compute_checksum(body) {
            WalRecord::decode(&self.remaining.slice_ref(body))
        } else {
            Err(DecodeError("the checksum of a WAL record does not match"))
        };
        self.skip_bytes(RECORD_HEADER_BYTES + body.len());
        Some((GroupId(group_id), record))
    }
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

    /// Rebuilds the corrupt header of the frame whose records start `bytes`, if all of them are intact and bound to it. The
    /// result has no boot ID, and its `records_checksum` never matches, because the frame can also be torn.
    pub fn rebuild(bytes: &Bytes, magic: [u8; 8], file_number: u64, first_sequence: WriteSequence) -> Option<Self> {
        let (mut decoder, mut last_sequence) = (Decoder::new(bytes), first_sequence);
        loop {
            let mut read_field = || decoder.read_u32().ok();
            let [body_length, _, body_checksum, _] = [read_field()?, read_field()?, read_field()?, read_field()?];
            decoder
                .read_bytes(body_length.into())
                .ok()
                .filter(|body| !body.is_empty() && compute_checksum(body) == body_checksum)?;
            // The checksum of the first record's header shows whether the frame ends here.
            let records = &bytes[..bytes.len() - decoder.remaining.len()];
            let end_distance = (records.len().next_multiple_of(FRAME_ALIGNMENT) - RECORD_HEADER_BYTES) as u64;
            let seed = compute_frame_seed(magic, file_number, last_sequence);
            if compute_bound_checksum(&records[..12], seed, end_distance).to_le_bytes()
                == records[12..RECORD_HEADER_BYTES]
            {
                let (records_length, records_checksum) = (records.len() as u64, !compute_checksum(records));
                return Some(Self {
                    file_number,
                    boot_id: BootId(0),
                    first_sequence,
                    last_sequence,
                    records_length,
                    records_checksum,
                });
            }
            last_sequence.0 += 1;
        }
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
