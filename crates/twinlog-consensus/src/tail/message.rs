//! Messages between a replica and a holder, from format version 5. The order of the fields and variants is the format.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::format::deserialize_entries;
use crate::{BootId, Entries, Entry, EntryPayload, LogIndex, LogPosition, ReplicaId, TailId, TailState};

/// A message from a replica to a holder. The transport adds the group, and reports the sender's process.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TailRequest {
    pub tail_id: TailId,
    pub body: TailRequestBody,
}

impl TailRequest {
    /// Returns the request that closes a tail and asks for none of its entries.
    pub fn new_close_request(tail_id: TailId) -> Self {
        Self { tail_id, body: TailRequestBody::Close { after_index: LogIndex(u64::MAX), is_tail_failover: false } }
    }
}

/// What a replica asks of a holder.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TailRequestBody {
    Append(TailAppend),
    /// Closes the tail (T3), and asks for its entries after `after_index`.
    Close {
        after_index: LogIndex,
        /// The sender is not the survivor, and would be elected on the evidence of the reply (T5).
        is_tail_failover: bool,
    },
    /// The register has reached the ID of this request, so it can name no earlier tail any more (T8).
    DeleteEarlierTails {
        /// The peer's log and the current tail have every committed entry of those tails.
        includes_retained: bool,
    },
    /// Lowers the base to `previous` (T6). `entries` are committed, and end at the current base.
    Backfill {
        /// As in [`TailAppend`].
        peer_index: LogIndex,
        previous: LogPosition,
        #[serde(deserialize_with = "deserialize_entries")]
        entries: Entries,
    },
    /// Committed `entries` for the holder of the *next* epoch, whose tail adopts them (T6). It gets no reply.
    Prefill {
        previous: LogPosition,
        #[serde(deserialize_with = "deserialize_entries")]
        entries: Entries,
    },
    /// From version 6: answers a [`TailReplyBody::DeletionQuery`] with its `last`. Two disks have the tail's committed entries.
    Delete {
        last: LogPosition,
    },
    /// From version 6: closes and releases a tail to which the sender no longer appends (T7). A refusal gets no reply.
    Release(TailRelease),
}

/// The request for a release, from the process that has started the tail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TailRelease {
    /// The only process that may accept the message.
    pub holder_boot_id: BootId,
    /// The base of the tail, if no append has arrived.
    pub base: LogPosition,
    /// The process with which the sender will pair. It may have read the closed tail.
    pub peer_replica_id: ReplicaId,
    pub peer_boot_id: BootId,
}

/// Entries, a read round or the release from the leader of a tail epoch. `entries` may be empty.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TailAppend {
    /// The only process that may accept the message.
    pub holder_boot_id: BootId,
    /// The position before the first of `entries`, and the running checksum up to there.
    pub previous: LogPosition,
    pub previous_checksum: u64,
    /// The leader's commit position, which is at most `previous`.
    pub commit: LogPosition,
    /// The leader's peer has the log at least up to this index. A tail whose base is not after it can be retained (T8).
    pub peer_index: LogIndex,
    /// The last time mark or other background command of the leader's term, or 0. In a tail epoch, no other command before it
    /// was uncommitted at its append (T9).
    pub time_mark_index: LogIndex,
    pub read_round: u64,
    /// The leader is about to start a paired epoch (T7).
    pub is_released: bool,
    #[serde(deserialize_with = "deserialize_entries")]
    pub entries: Entries,
}

/// A message from a holder to a replica.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TailReply {
    pub tail_id: TailId,
    pub body: TailReplyBody,
}

/// What a holder tells a replica.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TailReplyBody {
    Acknowledge(TailAcknowledgement),
    /// The tail accepts no further append, so its leader needs a new epoch (T6).
    Rejected,
    Closed(Box<ClosedTail>),
    /// Another replica asks for the tail. A recipient that no longer leads answers with [`TailRequest::new_close_request`] (T3).
    CloseRequested,
    /// From version 6: no register can name the tail, which ends at `last`. The holder keeps it until a leader answers (T8).
    DeletionQuery {
        last: LogPosition,
    },
    /// Answers a [`TailRequestBody::Release`] once that is durable. It commits no entry.
    Released {
        last_index: LogIndex,
        /// The running checksum up to `last_index`.
        checksum: u64,
    },
}

/// The durable state of an open tail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TailAcknowledgement {
    pub base_index: LogIndex,
    pub durable_index: LogIndex,
    /// The running checksum up to `durable_index`.
    pub checksum: u64,
    /// The read round of the last append that the holder has accepted.
    pub read_round: u64,
    pub is_released: bool,
    pub is_retained: bool,
    /// The holder has more to acknowledge once the witness has answered it (T9).
    pub is_delayed: bool,
}

/// A part of a closed tail. A missing tail has no entries, and the default positions.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClosedTail {
    /// The values in the request.
    pub after_index: LogIndex,
    pub is_tail_failover: bool,
    pub state: TailState,
    /// The highest position that the holder knows to be committed.
    pub commit: LogPosition,
    /// The end of the whole tail.
    pub last: LogPosition,
    /// The position before the first of `entries`. It has `after_index`, unless that is outside the tail.
    pub previous: LogPosition,
    #[serde(deserialize_with = "deserialize_entries")]
    pub entries: Entries,
}

/// Returns the running checksum after `entry`. Positions are compared apart, and determine the start of an epoch.
pub(crate) fn extend_checksum(checksum: u64, entry: &Entry) -> u64 {
    match &entry.payload {
        EntryPayload::Command(command) => xxh3_64_with_seed(command, checksum),
        EntryPayload::EpochStart(_) => checksum,
    }
}
