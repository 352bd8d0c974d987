//! The messages of bulk catch-up and repair: a format version, a header, a checksum of both, and the entries of a chunk,
//! whose checksum is in the header.
//!
//! The header is the postcard encoding of the types here, which all format versions share. So the order of their
//! fields and variants is frozen, and a new variant goes at the end. The version is that of the sender's cluster: the
//! state in an offer and the entries of a chunk can be of that version.

#[cfg(test)]
mod tests;

use bytes::{BufMut, Bytes};
use serde::{Deserialize, Serialize};
use twinlog_consensus::{Epoch, Generation, GroupId, LogIndex, LogPosition, LogSummary, NodeId};

use crate::codec::{compute_checksum, put_value};
use crate::disk::detached_entries::EntryId;
use crate::storage::context::Context;
use crate::{ClusterVersion, DecodeError, Event};

/// What compaction has done to the start of the sender's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::storage) struct Prefix {
    /// Changes with the contents of the prefix. Chunks of different prefixes must not be combined.
    pub id: u64,
    pub compacted_index: LogIndex,
    pub reference_index: LogIndex,
    pub dropped_tombstone_index: LogIndex,
    pub full_compaction_offset: u64,
}

/// A snapshot, except for its entries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::storage) struct Offer {
    pub state_sync_id: u64,
    pub summary: LogSummary,
    /// The encoded `GroupState`.
    pub state: Bytes,
    pub prefix: Prefix,
    pub context: Bytes,
}

/// Identifies a request, and is repeated in its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::storage) struct ChunkRequest {
    pub download_id: u64,
    pub first_index: LogIndex,
    /// The end of the whole download.
    pub last_index: LogIndex,
    /// The epoch of the committed entry at `last_index`, if the requester still knows it.
    pub last_epoch: Option<Epoch>,
}

/// What a request accepts if the replica has only some of the entries.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::storage) enum ChunkScope {
    /// A chunk from the first requested entry, or a refusal.
    Whole,
    Available,
}

/// Asks for the entries after `previous` up to the index of `link`. They need not be committed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(in crate::storage) struct GapRequest {
    pub generation: Generation,
    pub previous: LogPosition,
    /// The entry that the requester's own entries continue.
    pub link: EntryId,
}

/// Describes all entries that the sender has from the requested index to `last_index`.
/// They lie on one side of the prefix's `compacted_index`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(in crate::storage) struct ChunkHeader {
    pub request: ChunkRequest,
    pub last_index: LogIndex,
    pub prefix: Prefix,
    pub generation: Option<Generation>,
    pub checksum: u32,
}

/// What a replica has lost of its log, which chunks with the same prefix do not show.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::storage) struct LossReport {
    /// Its `last_index` is lowered to the last requested entry that the replica knows to be committed.
    pub request: ChunkRequest,
    pub prefix: Prefix,
    /// The encoded `Losses`.
    pub losses: Bytes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::storage) enum Message {
    Offer(Offer),
    /// Asks whether the receiver still works on the state sync.
    Probe {
        state_sync_id: u64,
    },
    InProgress {
        state_sync_id: u64,
    },
    /// `installed_index` is `None` after a failure.
    Ended {
        state_sync_id: u64,
        installed_index: Option<LogIndex>,
    },
    RequestChunk(ChunkRequest),
    Chunk(ChunkHeader),
    ChunkUnavailable(ChunkRequest),
    /// An offer from a replica with lost ranges, and their encoding.
    OfferWithLosses(Offer, Bytes),
    /// A chunk that is right only together with the lost ranges of such an offer.
    PartialChunk(ChunkHeader),
    /// Asks for the first part of a range that the replica has. The answer is a `Chunk` for that part.
    RequestAvailableChunk(ChunkRequest),
    /// Like `ChunkUnavailable`, after an I/O error that may end.
    ChunkUnreadable(ChunkRequest),
    /// Asks for a `LossReport`.
    RequestLossReport(ChunkRequest),
    LossReport(LossReport),
    /// Before format version 6, there is no answer if the receiver has none of the entries.
    RequestGap(GapRequest),
    /// The first of the requested entries follow. If none does, the sender has `link`, and `previous`
    /// does not precede it.
    GapEntries {
        request: GapRequest,
        checksum: u32,
    },
    /// From format version 6: the sender has none of the requested entries, or cannot read them.
    GapUnavailable(GapRequest),
}

impl Message {
    pub fn encode(&self, version: ClusterVersion, group_id: GroupId, entries: &[u8]) -> Bytes {
        let mut bytes = Vec::with_capacity(128 + entries.len());
        put_value(&mut bytes, &(version.get_number(), group_id, self));
        bytes.put_u32_le(compute_checksum(&bytes));
        bytes.extend_from_slice(entries);
        bytes.into()
    }

    /// Returns the format version, the group, the message and the entries.
    pub fn decode(bytes: &Bytes) -> Result<(ClusterVersion, GroupId, Self, Bytes), DecodeError> {
        let describe_error = |_| DecodeError("a transfer message is malformed");
        let (version_number, rest) = postcard::take_from_bytes::<u32>(bytes).map_err(describe_error)?;
        let version = ClusterVersion::try_from(version_number)
            .map_err(|_| DecodeError("the format version of a transfer message is not supported"))?;
        let ((group_id, message), mut entries) = postcard::take_from_bytes(rest).map_err(describe_error)?;
        let checksum = compute_checksum(&bytes[..bytes.len() - entries.len()]).to_le_bytes();
        entries =
            entries.strip_prefix(&checksum).ok_or(DecodeError("the checksum of a transfer message does not match"))?;
        Ok((version, group_id, message, bytes.slice_ref(entries)))
    }
}

pub(in crate::storage) fn send_message(context: &mut Context, group_id: GroupId, peer: NodeId, message: &Message) {
    let message = message.encode(context.get_format_version(), group_id, &[]);
    context.events.push_back(Event::SendStateSyncMessage { peer, message });
}
