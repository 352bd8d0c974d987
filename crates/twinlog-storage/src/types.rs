//! The arguments, results and events of [`crate::Storage`].

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinlog_consensus::{BootId, Entries, Entry, GroupId, LogIndex, LogSummary, NodeId, TailKey};
use twinlog_state_machine::{IndexValue, KeyHistory};

use crate::{LatestRecord, Record, RecordPage, StorageError};

/// Numbers the writes of a node, over all groups. Writes become durable in this order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WriteSequence(pub u64);

/// Identifies a read that waits for the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReadId(pub u64);

/// The result of a read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Lookup<T> {
    Ready(T),
    /// Exactly one later [`Event`] with this read_id carries the result.
    Pending(ReadId),
}

/// What a key lookup returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyDetail {
    Version,
    /// Fails if the found values add up to more than `max_bytes`.
    Value {
        max_bytes: usize,
    },
}

/// Bounds a read of records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadLimits {
    pub max_records: usize,
    /// Counts keys, values and headers.
    pub max_bytes: usize,
}

/// The limits of a read of records. It ends at the end of an append, and exceeds `limits` to complete the first one.
#[derive(Clone, Copy, Debug)]
pub struct RecordLimits {
    pub limits: ReadLimits,
    /// Allows the read to end one record after `max_records`, even inside the first append.
    pub may_cut_append: bool,
}

impl From<ReadLimits> for RecordLimits {
    fn from(limits: ReadLimits) -> Self {
        Self { limits, may_cut_append: false }
    }
}

/// Where a scan continues. It is valid on both replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScanPosition {
    pub next_offset: u64,
    /// The end of the current phase.
    pub end_offset: u64,
    pub is_catching_up: bool,
}

/// Selects one page of a scan.
#[derive(Clone, Debug)]
pub struct ScanQuery {
    pub scope: twinlog_state_machine::ScanScope,
    pub key_prefix: Bytes,
    /// Leaves out the keys whose latest record is lost, instead of failing.
    pub allows_lost_keys: bool,
    /// Leaves out the keys whose value is not a balance, unless they are written during the scan.
    pub selects_only_balances: bool,
    /// `None` for the first page.
    pub position: Option<ScanPosition>,
    pub limits: ReadLimits,
}

/// The time from which a search selects records. Neither kind decreases within a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StartTime {
    TimestampMs(u64),
    /// A record's logical time is at least its timestamp.
    LogicalTime(u64),
}

impl StartTime {
    pub(crate) fn get_time_ms(self) -> u64 {
        let (Self::TimestampMs(time_ms) | Self::LogicalTime(time_ms)) = self;
        time_ms
    }

    /// Returns whether a record with these times precedes the start.
    pub fn is_after(self, timestamp_ms: u64, logical_time: u64) -> bool {
        match self {
            Self::TimestampMs(start_ms) => timestamp_ms < start_ms,
            Self::LogicalTime(start_time) => logical_time < start_time,
        }
    }
}

/// Selects one page of a key's history.
#[derive(Clone, Debug)]
pub struct HistoryQuery {
    pub key: Bytes,
    pub timestamps_ms: Range<u64>,
    /// Replaces `timestamps_ms` after the first page.
    pub offsets: Option<Range<u64>>,
    pub max_change_count: usize,
}

/// One page of a scan. It can be empty although more follow.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ScanPage {
    /// In ascending order of offset, with at most one record of each key.
    pub records: Vec<Record>,
    /// `None` on the last page.
    pub next_position: Option<ScanPosition>,
    pub start_offset: u64,
    /// On the last page, the offset at which the records of all pages, applied in order, are the state of the keys.
    pub end_offset: u64,
}

/// What retention may drop. A limit that is `None` drops nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RetentionLimits {
    /// Records with an earlier timestamp may be dropped.
    pub min_timestamp_ms: Option<u64>,
    /// At least this much of a group's newest history is kept.
    pub max_bytes: Option<u64>,
}

/// The space of the tails that a node holds.
#[derive(Clone, Copy, Debug)]
pub struct TailUsage {
    pub memory_bytes: u64,
    /// The size of the tail files and of the entries in memory.
    pub stored_bytes: u64,
    pub budget_bytes: u64,
}

/// Why a read of a tail has no entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TailReadError {
    /// The first entry is corrupt.
    Corrupt,
    /// The file system has returned an error. The entry may be intact.
    Unreadable,
    /// Another attempt can succeed, unless the tail no longer has the entry.
    Transient,
}

/// Something that the node's holder must act on.
#[derive(Debug)]
pub enum TailEvent {
    /// The result of [`crate::Storage::read_tail`].
    EntriesRead { key: TailKey, result: Result<Entries, TailReadError> },
    /// The budget is exceeded. These are the tails with committed entries, in batches from old to new. The holder trims
    /// the first batch in which it may trim a tail (T8).
    TrimDue(Vec<Vec<TailKey>>),
    /// The scrub has found entries of this tail that are corrupt.
    Corrupt(TailKey),
    /// The scrub has found corruption that the parity of the tail's files corrects.
    Degraded(TailKey),
    /// The file system has returned an error to the scrub of this tail.
    Unreadable(TailKey),
}

/// Something that the owner of storage must act on.
#[derive(Debug)]
pub enum Event {
    /// Every write up to this sequence is durable, and the restart marker says so.
    Durable(WriteSequence),
    Tail(TailEvent),
    /// Exact as of the applied index at the time of [`crate::Storage::poll_event`].
    KeysRead {
        read_id: ReadId,
        result: Result<Vec<Option<LatestRecord>>, StorageError>,
    },
    /// The result of [`crate::Storage::read_index`], exact in the same way.
    IndexRead {
        read_id: ReadId,
        result: Result<Vec<Option<IndexValue>>, StorageError>,
    },
    RecordsRead {
        read_id: ReadId,
        result: Result<RecordPage, StorageError>,
    },
    HistoryRead {
        read_id: ReadId,
        result: Result<KeyHistory, StorageError>,
    },
    OffsetFound {
        read_id: ReadId,
        result: Result<u64, StorageError>,
    },
    KeysScanned {
        read_id: ReadId,
        result: Result<ScanPage, StorageError>,
    },
    EntriesRead {
        read_id: ReadId,
        result: Result<Vec<Entry>, StorageError>,
    },
    /// Deliver `message` to [`crate::Storage::handle_state_sync_message`] on `peer`. It may be lost.
    SendStateSyncMessage {
        peer: NodeId,
        message: Bytes,
    },
    /// A whole snapshot from `peer` is on disk. Install or discard it.
    SnapshotStaged {
        group_id: GroupId,
        peer: NodeId,
        summary: LogSummary,
        context: Bytes,
    },
    /// The disk has no space for the snapshot that `peer` has offered.
    SnapshotRefused {
        group_id: GroupId,
        peer: NodeId,
        summary: LogSummary,
        context: Bytes,
    },
    /// The state sync that [`crate::Storage::start_state_sync`] began has ended.
    StateSyncEnded {
        group_id: GroupId,
        peer: NodeId,
        outcome: StateSyncOutcome,
    },
    /// The replica is corrupt or has lost entries. Call [`crate::Storage::start_repair`]. Repeats while that lasts.
    RepairNeeded {
        group_id: GroupId,
    },
    /// A WAL write or flush failed. No write becomes durable any more, so the process must stop.
    Failed {
        cause: String,
    },
}

/// How far an outgoing state sync is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StateSyncProgress {
    /// The receiver has requested the chunk after this index.
    pub received_index: LogIndex,
    /// The end of the snapshot.
    pub last_index: LogIndex,
}

/// How a state sync ended, on its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StateSyncOutcome {
    /// The peer durably holds the log up to this index. Entries continue from there.
    Completed(LogIndex),
    /// The peer has no replica, discarded the snapshot or fell silent, or a read failed.
    Failed,
}

/// Identifies the process that opens a data directory.
#[derive(Clone, Copy, Debug)]
pub struct OpenOptions {
    pub node_id: NodeId,
    pub boot_id: BootId,
    /// Random bytes. They give the storage ID and the secret of the key hash when the directory is formatted.
    pub random_seed: [u8; 32],
}

/// How far the disk can be trusted after a restart (R10), in increasing order of severity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum DiskStatus {
    /// The restart marker proves that no durable write is missing, or the directory is new.
    #[default]
    Intact,
    /// There is no restart marker, as after a reboot.
    Unverified,
    /// The disk is behind the marker, or durable writes were lost to corruption.
    RolledBack,
}

/// The durable state of one replica.
#[derive(Clone, Debug)]
pub struct RecoveredReplica {
    pub group_id: GroupId,
    /// Empty if corruption destroyed every hard state of the replica, which is then `RolledBack`.
    pub hard_state: Bytes,
    pub summary: LogSummary,
    /// A lower bound of the commit index before the restart.
    pub applied_index: LogIndex,
    /// Every restart reports this status again until the replica's next hard state is durable.
    pub disk_status: DiskStatus,
}

/// The state that admission control needs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Pressure {
    /// The bytes of the writes that are not durable yet.
    pub unflushed_bytes: u64,
    /// The memtable has reached its share of the budget: append nothing until checkpoints catch up.
    pub is_memory_full: bool,
    /// Refuse client writes other than trims.
    pub is_disk_full: bool,
}

/// The memory of the producers in the applied states of all replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProducerMemory {
    pub used_bytes: u64,
    /// A third of their share of the memory budget. A leader's state and the last checkpoint hold further copies.
    pub budget_bytes: u64,
    pub replica_count: u64,
}

/// The kind of a metric.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MetricKind {
    Counter,
    Gauge,
}

/// One current value for monitoring.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Metric {
    pub name: &'static str,
    pub kind: MetricKind,
    pub value: u64,
}

/// A change that restores a log after corruption in the WAL.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RestorationStep {
    Append(Vec<Entry>),
    /// A truncation that the corruption has destroyed had removed this entry, which is not applied.
    RemoveLastEntry,
}

/// What a replica can read of its stored data, in increasing order of health.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum ReplicaHealth {
    /// Records from `offset` on may be unreadable, now or after a crash, and a repair may restore them.
    Corrupt { offset: u64 },
    /// Every record is readable, but lookups of keys fail until the key index is rebuilt.
    IndexCorrupt,
    #[default]
    Intact,
}

impl ReplicaHealth {
    /// Returns the offset that stands for this value in the manifest and in the messages between nodes.
    pub fn encode_as_offset(self) -> Option<u64> {
        match self {
            Self::Corrupt { offset } => Some(offset),
            Self::IndexCorrupt => Some(u64::MAX),
            Self::Intact => None,
        }
    }

    /// Reverses [`Self::encode_as_offset`].
    pub fn decode_from_offset(offset: Option<u64>) -> Self {
        match offset {
            Some(u64::MAX) => Self::IndexCorrupt,
            Some(offset) => Self::Corrupt { offset },
            None => Self::Intact,
        }
    }

    /// Returns the first offset that may be unreadable.
    pub fn get_corrupt_offset(self) -> Option<u64> {
        if let Self::Corrupt { offset } = self { Some(offset) } else { None }
    }
}
