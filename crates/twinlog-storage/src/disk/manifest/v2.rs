//! The manifest of format version 2: protobuf messages, so that a later version can add a field under a new tag.

use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use twinlog_consensus::{Entry, Epoch, Generation, GroupId, LogIndex, Subterm, Term};

use super::layout_v2::LayoutV2;
use super::{ArchivedReplica, Checkpoint, Manifest, StagedData, StoredReplica, WalStart};
use crate::codec::{decode_entries, decode_value, encode_value, put_entry};
use crate::disk::detached_entries::{DetachedEntries, Fragment, FragmentLocation, WalRange};
use crate::disk::layout::Layout;
use crate::disk::tail_format::TailManifest;
use crate::{DecodeError, WriteSequence};

const MALFORMED: DecodeError = DecodeError("a protobuf message is malformed");

pub(super) fn encode_manifest(manifest: &Manifest) -> Bytes {
    ManifestV2::from(manifest).encode_to_vec().into()
}

pub(super) fn decode_manifest(bytes: &[u8]) -> Result<Manifest, DecodeError> {
    ManifestV2::decode(bytes).map_err(|_| MALFORMED)?.try_into()
}

pub(crate) fn put_replica(output: &mut Vec<u8>, replica: &StoredReplica) {
    StoredReplicaV2::from(replica).encode(output).expect("a vector accepts any message");
}

pub(crate) fn decode_replica(bytes: &[u8]) -> Result<StoredReplica, DecodeError> {
    StoredReplicaV2::decode(bytes).map_err(|_| MALFORMED)?.try_into()
}

fn encode_entries(entries: &[Entry]) -> Bytes {
    let mut bytes = Vec::new();
    entries.iter().for_each(|entry| put_entry(&mut bytes, entry));
    bytes.into()
}

fn encode_entries_before(entries: &[Entry], end_index: Option<LogIndex>) -> Bytes {
    encode_entries(&entries[..entries.partition_point(|entry| end_index.is_none_or(|index| entry.index < index))])
}

#[derive(Message)]
struct ManifestV2 {
    #[prost(uint64, tag = "1")]
    wal_start_file_number: u64,
    #[prost(uint64, tag = "2")]
    wal_start_sequence: u64,
    #[prost(uint64, tag = "3")]
    durable_sequence: u64,
    #[prost(message, repeated, tag = "4")]
    replicas: Vec<StoredReplicaV2>,
    #[prost(message, repeated, tag = "5")]
    archived_replicas: Vec<ArchivedReplicaV2>,
    #[prost(bytes = "bytes", tag = "6")]
    node_state: Bytes,
    #[prost(message, repeated, tag = "7")]
    detached_entries: Vec<DetachedEntriesV4>,
    /// From format version 5, an encoded [`TailManifest`].
    #[prost(bytes = "bytes", tag = "8")]
    tails: Bytes,
}

#[derive(Message)]
struct DetachedEntriesV4 {
    #[prost(uint32, tag = "1")]
    group_id: u32,
    #[prost(uint64, tag = "2")]
    generation: u64,
    #[prost(message, repeated, tag = "3")]
    fragments: Vec<FragmentV4>,
}

#[derive(Message)]
struct FragmentV4 {
    #[prost(uint64, tag = "1")]
    previous_generation: u64,
    /// In the encoding of segments.
    #[prost(bytes = "bytes", tag = "2")]
    entries: Bytes,
    #[prost(message, optional, tag = "3")]
    wal_range: Option<WalRangeV5>,
    /// From format version 5. It has only segments.
    #[prost(message, optional, tag = "4")]
    layout: Option<LayoutV2>,
}

#[derive(Clone, Copy, Message)]
struct WalRangeV5 {
    #[prost(uint64, tag = "1")]
    first_sequence: u64,
    #[prost(uint64, tag = "2")]
    last_sequence: u64,
    #[prost(uint64, tag = "3")]
    first_index: u64,
    #[prost(uint64, tag = "4")]
    last_index: u64,
}

impl From<&WalRange> for WalRangeV5 {
    fn from(WalRange { sequences, indexes }: &WalRange) -> Self {
        Self {
            first_sequence: sequences.start().0,
            last_sequence: sequences.end().0,
            first_index: indexes.start().0,
            last_index: indexes.end().0,
        }
    }
}

impl From<WalRangeV5> for WalRange {
    fn from(stored: WalRangeV5) -> Self {
        Self {
            sequences: WriteSequence(stored.first_sequence)..=WriteSequence(stored.last_sequence),
            indexes: LogIndex(stored.first_index)..=LogIndex(stored.last_index),
        }
    }
}

impl From<&Fragment> for FragmentV4 {
    fn from(fragment: &Fragment) -> Self {
        let (wal_range, segments) = (fragment.get_wal_range(), fragment.get_segments());
        let first_omitted_index =
            wal_range.map(|range| *range.indexes.start()).or(segments.first().map(|segment| segment.first_index));
        Self {
            previous_generation: fragment.previous_generation.0,
            entries: encode_entries_before(&fragment.entries, first_omitted_index),
            wal_range: wal_range.map(Into::into),
            layout: (!segments.is_empty())
                .then(|| (&Layout { segments: segments.to_vec(), ..Layout::default() }).into()),
        }
    }
}

impl TryFrom<FragmentV4> for Fragment {
    type Error = DecodeError;

    fn try_from(stored: FragmentV4) -> Result<Self, DecodeError> {
        let location = match (stored.wal_range, stored.layout) {
            (Some(range), _) => FragmentLocation::Wal(range.into()),
            (None, Some(layout)) => FragmentLocation::Segments(Layout::try_from(layout)?.segments),
            (None, None) => FragmentLocation::Manifest,
        };
        let entries = decode_entries(&stored.entries).collect::<Result<_, _>>()?;
        Ok(Self { previous_generation: Generation(stored.previous_generation), entries, location })
    }
}

impl From<(&GroupId, &Arc<DetachedEntries>)> for DetachedEntriesV4 {
    fn from((group_id, detached): (&GroupId, &Arc<DetachedEntries>)) -> Self {
        let fragments = detached.fragments.iter().map(Into::into).collect();
        Self { group_id: group_id.0, generation: detached.generation.0, fragments }
    }
}

impl TryFrom<DetachedEntriesV4> for (GroupId, Arc<DetachedEntries>) {
    type Error = DecodeError;

    fn try_from(stored: DetachedEntriesV4) -> Result<Self, DecodeError> {
        let fragments = stored.fragments.into_iter().map(TryInto::try_into).collect::<Result<_, _>>()?;
        let detached = DetachedEntries { generation: Generation(stored.generation), fragments };
        Ok((GroupId(stored.group_id), Arc::new(detached)))
    }
}

impl From<&Manifest> for ManifestV2 {
    fn from(manifest: &Manifest) -> Self {
        Self {
            wal_start_file_number: manifest.wal_start.file_number,
            wal_start_sequence: manifest.wal_start.sequence.0,
            durable_sequence: manifest.durable_sequence.0,
            replicas: manifest.replicas.iter().map(Into::into).collect(),
            archived_replicas: manifest.archived_replicas.iter().map(|replica| replica.as_ref().into()).collect(),
            node_state: manifest.node_state.clone(),
            tails: manifest.tails.encode(),
            detached_entries: manifest.detached_entries.iter().map(Into::into).collect(),
        }
    }
}

impl TryFrom<ManifestV2> for Manifest {
    type Error = DecodeError;

    fn try_from(stored: ManifestV2) -> Result<Self, DecodeError> {
        let archived_replicas = stored.archived_replicas.into_iter().map(|replica| replica.try_into().map(Arc::new));
        Ok(Self {
            wal_start: WalStart {
                file_number: stored.wal_start_file_number,
                sequence: WriteSequence(stored.wal_start_sequence),
            },
            durable_sequence: WriteSequence(stored.durable_sequence),
            replicas: stored.replicas.into_iter().map(TryInto::try_into).collect::<Result<_, _>>()?,
            archived_replicas: archived_replicas.collect::<Result<_, _>>()?,
            node_state: stored.node_state,
            tails: TailManifest::decode(&stored.tails)?,
            detached_entries: stored.detached_entries.into_iter().map(TryInto::try_into).collect::<Result<_, _>>()?,
        })
    }
}

#[derive(Message)]
struct StoredReplicaV2 {
    #[prost(uint32, tag = "1")]
    group_id: u32,
    #[prost(message, required, tag = "2")]
    checkpoint: CheckpointV2,
    #[prost(message, required, tag = "3")]
    layout: LayoutV2,
    #[prost(message, optional, tag = "4")]
    staged: Option<StagedDataV2>,
}

impl From<&StoredReplica> for StoredReplicaV2 {
    fn from(replica: &StoredReplica) -> Self {
        Self {
            group_id: replica.group_id.0,
            checkpoint: replica.checkpoint.as_ref().into(),
            layout: replica.layout.as_ref().into(),
            staged: replica.staged.as_deref().map(Into::into),
        }
    }
}

impl TryFrom<StoredReplicaV2> for StoredReplica {
    type Error = DecodeError;

    fn try_from(stored: StoredReplicaV2) -> Result<Self, DecodeError> {
        Ok(Self {
            group_id: GroupId(stored.group_id),
            checkpoint: Arc::new(stored.checkpoint.try_into()?),
            layout: Arc::new(stored.layout.try_into()?),
            staged: stored.staged.map(|staged| staged.try_into().map(Arc::new)).transpose()?,
        })
    }
}

#[derive(Message)]
struct CheckpointV2 {
    #[prost(uint64, tag = "1")]
    sequence: u64,
    #[prost(bytes = "bytes", tag = "2")]
    hard_state: Bytes,
    /// In the encoding of version 1, like `summary`.
    #[prost(bytes = "bytes", tag = "3")]
    disk_status: Bytes,
    #[prost(bytes = "bytes", tag = "4")]
    summary: Bytes,
    #[prost(bytes = "bytes", tag = "5")]
    state: Bytes,
    #[prost(uint64, tag = "6")]
    start_offset: u64,
    /// In the encoding of segments.
    #[prost(bytes = "bytes", tag = "7")]
    unapplied_entries: Bytes,
}

impl From<&Checkpoint> for CheckpointV2 {
    fn from(checkpoint: &Checkpoint) -> Self {
        Self {
            sequence: checkpoint.sequence.0,
            hard_state: checkpoint.hard_state.clone(),
            disk_status: encode_value(&checkpoint.disk_status),
            summary: encode_value(&checkpoint.summary),
            state: checkpoint.state.clone(),
            start_offset: checkpoint.start_offset,
            unapplied_entries: encode_entries(&checkpoint.unapplied_entries),
        }
    }
}

impl TryFrom<CheckpointV2> for Checkpoint {
    type Error = DecodeError;

    fn try_from(stored: CheckpointV2) -> Result<Self, DecodeError> {
        Ok(Self {
            sequence: WriteSequence(stored.sequence),
            hard_state: stored.hard_state,
            disk_status: decode_value(&stored.disk_status)?,
            summary: decode_value(&stored.summary)?,
            state: stored.state,
            start_offset: stored.start_offset,
            unapplied_entries: decode_entries(&stored.unapplied_entries).collect::<Result<_, _>>()?,
        })
    }
}

#[derive(Message)]
struct StagedDataV2 {
    #[prost(message, required, tag = "1")]
    layout: LayoutV2,
    #[prost(uint64, optional, tag = "2")]
    last_term: Option<u64>,
    #[prost(uint64, optional, tag = "3")]
    last_subterm: Option<u64>,
    #[prost(fixed64, optional, tag = "4")]
    prefix_id: Option<u64>,
}

impl From<&StagedData> for StagedDataV2 {
    fn from(staged: &StagedData) -> Self {
        Self {
            layout: (&staged.layout).into(),
            last_term: staged.last_epoch.map(|epoch| epoch.term.0),
            last_subterm: staged.last_epoch.map(|epoch| epoch.subterm.0),
            prefix_id: staged.prefix_id,
        }
    }
}

impl TryFrom<StagedDataV2> for StagedData {
    type Error = DecodeError;

    fn try_from(stored: StagedDataV2) -> Result<Self, DecodeError> {
        let last_epoch = stored.last_term.zip(stored.last_subterm);
        Ok(Self {
            layout: stored.layout.try_into()?,
            last_epoch: last_epoch.map(|(term, subterm)| Epoch { term: Term(term), subterm: Subterm(subterm) }),
            prefix_id: stored.prefix_id,
        })
    }
}

#[derive(Message)]
struct ArchivedReplicaV2 {
    #[prost(uint64, tag = "1")]
    sequence: u64,
    #[prost(uint32, tag = "2")]
    group_id: u32,
    #[prost(message, required, tag = "3")]
    layout: LayoutV2,
    /// In the encoding of segments.
    #[prost(bytes = "bytes", tag = "4")]
    entries: Bytes,
    #[prost(message, optional, tag = "5")]
    wal_range: Option<WalRangeV5>,
}

impl From<&ArchivedReplica> for ArchivedReplicaV2 {
    fn from(replica: &ArchivedReplica) -> Self {
        Self {
            sequence: replica.sequence.0,
            group_id: replica.group_id.0,
            layout: replica.layout.as_ref().into(),
            entries: encode_entries_before(
                &replica.entries,
                replica.wal_range.as_ref().map(|range| *range.indexes.start()),
            ),
            wal_range: replica.wal_range.as_ref().map(Into::into),
        }
    }
}

impl TryFrom<ArchivedReplicaV2> for ArchivedReplica {
    type Error = DecodeError;

    fn try_from(stored: ArchivedReplicaV2) -> Result<Self, DecodeError> {
        Ok(Self {
            sequence: WriteSequence(stored.sequence),
            group_id: GroupId(stored.group_id),
            layout: Arc::new(stored.layout.try_into()?),
            entries: decode_entries(&stored.entries).collect::<Result<_, _>>()?,
            wal_range: stored.wal_range.map(Into::into),
        })
    }
}
