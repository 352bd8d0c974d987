//! The manifest of format version 1: the postcard encoding of these definitions. They are frozen, so a field that
//! version 1 does not store is `#[serde(skip)]`, and has its default after a read.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinlog_consensus::{Entry, Epoch, GroupId, LogIndex, LogSummary};

use super::{ArchivedReplica, Checkpoint, Manifest, StagedData, StoredReplica, WalStart};
use crate::disk::detached_entries::{DetachedEntries, WalRange};
use crate::disk::{
    data_file::Extent,
    key_run::{Geometry, KeyRun},
    layout::Layout,
    segment::{IdempotencyKeys, Segment},
};
use crate::{DiskStatus, WriteSequence};

// The WAL still writes this one.
twinlog_core::implement_serde!(DiskStatus => DiskStatusV1);
twinlog_core::implement_deserialize!(
    Manifest => ManifestV1,
    WalStart => WalStartV1,
    StoredReplica => StoredReplicaV1,
    Checkpoint => CheckpointV1,
    StagedData => StagedDataV1,
    ArchivedReplica => ArchivedReplicaV1,
    Layout => LayoutV1,
    Segment => SegmentV1,
    Extent => ExtentV1,
);

#[derive(Deserialize)]
#[serde(remote = "Manifest")]
struct ManifestV1 {
    wal_start: WalStart,
    durable_sequence: WriteSequence,
    replicas: Vec<StoredReplica>,
    archived_replicas: Vec<Arc<ArchivedReplica>>,
    #[serde(skip)]
    node_state: Bytes,
    #[serde(skip)]
    detached_entries: BTreeMap<GroupId, Arc<DetachedEntries>>,
    #[serde(skip)]
    tails: crate::disk::tail_format::TailManifest,
}

#[derive(Deserialize)]
#[serde(remote = "WalStart")]
struct WalStartV1 {
    file_number: u64,
    sequence: WriteSequence,
}

#[derive(Deserialize)]
#[serde(remote = "StoredReplica")]
struct StoredReplicaV1 {
    group_id: GroupId,
    checkpoint: Arc<Checkpoint>,
    layout: Arc<Layout>,
    staged: Option<Arc<StagedData>>,
}

#[derive(Deserialize)]
#[serde(remote = "Checkpoint")]
struct CheckpointV1 {
    sequence: WriteSequence,
    hard_state: Bytes,
    disk_status: DiskStatus,
    summary: LogSummary,
    state: Bytes,
    start_offset: u64,
    unapplied_entries: Vec<Entry>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "DiskStatus")]
enum DiskStatusV1 {
    Intact,
    Unverified,
    RolledBack,
}

#[derive(Deserialize)]
#[serde(remote = "StagedData")]
struct StagedDataV1 {
    layout: Layout,
    last_epoch: Option<Epoch>,
    prefix_id: Option<u64>,
}

#[derive(Deserialize)]
#[serde(remote = "ArchivedReplica")]
struct ArchivedReplicaV1 {
    sequence: WriteSequence,
    group_id: GroupId,
    layout: Arc<Layout>,
    entries: Vec<Entry>,
    #[serde(skip)]
    wal_range: Option<WalRange>,
}

#[derive(Deserialize)]
#[serde(remote = "Layout")]
struct LayoutV1 {
    segments: Vec<Segment>,
    runs: Vec<KeyRun>,
    last_index: LogIndex,
    indexed_index: LogIndex,
    compacted_index: LogIndex,
    reference_index: LogIndex,
    dropped_tombstone_index: LogIndex,
    compaction_offset: u64,
    full_compaction_offset: u64,
    #[serde(skip)]
    losses: crate::disk::layout::losses::Losses,
    #[serde(skip)]
    corrupt_extents: std::collections::BTreeSet<Extent>,
    #[serde(skip)]
    peer_corruption: Option<(twinlog_consensus::NodeId, u64)>,
    #[serde(skip)]
    retired_runs: Vec<KeyRun>,
    #[serde(skip)]
    retired_index: LogIndex,
    #[serde(skip)]
    scan_index: crate::disk::scan_index::ScanIndex,
}

#[derive(Deserialize)]
#[serde(remote = "Segment")]
struct SegmentV1 {
    extent: Extent,
    first_index: LogIndex,
    last_index: LogIndex,
    end_offset: u64,
    record_count: u64,
    timestamps_ms: Option<(u64, u64)>,
    #[serde(skip)]
    idempotency_keys: IdempotencyKeys,
    block_count: u64,
    index_checksum: u32,
}

#[derive(Deserialize)]
struct KeyRunV1 {
    extent: Extent,
    row_count: u64,
}

impl<'de> Deserialize<'de> for KeyRun {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let KeyRunV1 { extent, row_count } = KeyRunV1::deserialize(deserializer)?;
        Ok(Self::new(extent, row_count, Geometry::new_v1(extent.length)))
    }
}

#[derive(Deserialize)]
#[serde(remote = "Extent")]
struct ExtentV1 {
    file_id: u64,
    position: u64,
    length: u64,
}
