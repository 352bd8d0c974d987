//! A [`Layout`] in the manifest of format version 2.

use bytes::Bytes;
use prost::Message;
use twinlog_consensus::{LogIndex, NodeId};

use crate::disk::{
    data_file::Extent,
    key_run::{Geometry, KeyRun},
    layout::Layout,
    layout::losses::Losses,
    scan_index::{OmittedKeys, OmittedPrefix, RecordList, ScanIndex},
    segment::{IdempotencyKeys, Segment},
};
use crate::{DecodeError, StoredVersion};

#[derive(Message)]
pub(super) struct LayoutV2 {
    #[prost(message, repeated, tag = "1")]
    segments: Vec<SegmentV2>,
    #[prost(message, repeated, tag = "2")]
    runs: Vec<KeyRunV2>,
    #[prost(uint64, tag = "3")]
    last_index: u64,
    #[prost(uint64, tag = "4")]
    indexed_index: u64,
    #[prost(uint64, tag = "5")]
    compacted_index: u64,
    #[prost(uint64, tag = "6")]
    reference_index: u64,
    #[prost(uint64, tag = "7")]
    dropped_tombstone_index: u64,
    #[prost(uint64, tag = "8")]
    compaction_offset: u64,
    #[prost(uint64, tag = "9")]
    full_compaction_offset: u64,
    #[prost(bytes = "bytes", tag = "20")]
    losses: Bytes,
    #[prost(message, repeated, tag = "21")]
    retired_runs: Vec<KeyRunV2>,
    #[prost(uint64, tag = "22")]
    retired_index: u64,
    #[prost(message, repeated, tag = "23")]
    corrupt_extents: Vec<ExtentV2>,
    #[prost(uint32, optional, tag = "24")]
    corrupt_peer_id: Option<u32>,
    #[prost(uint64, optional, tag = "25")]
    corrupt_peer_offset: Option<u64>,
    #[prost(message, optional, tag = "26")]
    scan_index: Option<ScanIndexV7>,
}

impl From<&Layout> for LayoutV2 {
    fn from(layout: &Layout) -> Self {
        Self {
            segments: layout.segments.iter().map(Into::into).collect(),
            runs: layout.runs.iter().map(Into::into).collect(),
            last_index: layout.last_index.0,
            indexed_index: layout.indexed_index.0,
            compacted_index: layout.compacted_index.0,
            reference_index: layout.reference_index.0,
            dropped_tombstone_index: layout.dropped_tombstone_index.0,
            compaction_offset: layout.compaction_offset,
            full_compaction_offset: layout.full_compaction_offset,
            losses: layout.losses.encode(),
            retired_runs: layout.retired_runs.iter().map(Into::into).collect(),
            retired_index: layout.retired_index.0,
            corrupt_peer_id: layout.peer_corruption.map(|(node_id, _)| node_id.0),
            corrupt_peer_offset: layout.peer_corruption.map(|(_, offset)| offset),
            corrupt_extents: layout.corrupt_extents.iter().copied().map(Into::into).collect(),
            scan_index: (layout.scan_index.last_index > LogIndex(0)).then(|| (&layout.scan_index).into()),
        }
    }
}

impl TryFrom<LayoutV2> for Layout {
    type Error = DecodeError;

    fn try_from(stored: LayoutV2) -> Result<Self, DecodeError> {
        Ok(Self {
            segments: stored.segments.into_iter().map(Into::into).collect(),
            runs: stored.runs.into_iter().map(TryInto::try_into).collect::<Result<_, _>>()?,
            last_index: LogIndex(stored.last_index),
            indexed_index: LogIndex(stored.indexed_index),
            compacted_index: LogIndex(stored.compacted_index),
            reference_index: LogIndex(stored.reference_index),
            dropped_tombstone_index: LogIndex(stored.dropped_tombstone_index),
            compaction_offset: stored.compaction_offset,
            full_compaction_offset: stored.full_compaction_offset,
            losses: Losses::decode(&stored.losses)?,
            retired_runs: stored.retired_runs.into_iter().map(TryInto::try_into).collect::<Result<_, _>>()?,
            retired_index: LogIndex(stored.retired_index),
            peer_corruption: stored.corrupt_peer_id.map(NodeId).zip(stored.corrupt_peer_offset),
            corrupt_extents: stored.corrupt_extents.into_iter().map(Into::into).collect(),
            scan_index: stored.scan_index.map(TryInto::try_into).transpose()?.unwrap_or_default(),
        })
    }
}

#[derive(Message)]
struct ScanIndexV7 {
    #[prost(uint64, tag = "1")]
    last_index: u64,
    #[prost(uint64, tag = "2")]
    end_offset: u64,
    #[prost(message, repeated, tag = "3")]
    lists: Vec<RecordListV7>,
    #[prost(message, repeated, tag = "4")]
    omitted_prefixes: Vec<OmittedPrefixV7>,
}

#[derive(Message)]
struct RecordListV7 {
    #[prost(message, repeated, tag = "1")]
    segments: Vec<SegmentV2>,
    #[prost(uint64, tag = "2")]
    merged_record_count: u64,
}

#[derive(Message)]
struct OmittedPrefixV7 {
    #[prost(bytes, tag = "1")]
    bytes: Vec<u8>,
    #[prost(uint64, tag = "2")]
    start_offset: u64,
    #[prost(uint64, tag = "3")]
    end_offset: u64,
    #[prost(bool, tag = "4")]
    has_balances: bool,
}

impl From<&ScanIndex> for ScanIndexV7 {
    fn from(index: &ScanIndex) -> Self {
        let lists = index.lists.iter().map(|list| RecordListV7 {
            segments: list.segments.iter().map(Into::into).collect(),
            merged_record_count: list.merged_record_count,
        });
        let omitted_prefixes = index.omitted_keys.prefixes.iter().map(|prefix| OmittedPrefixV7 {
            bytes: prefix.bytes.clone(),
            start_offset: prefix.offsets.start,
            end_offset: prefix.offsets.end,
            has_balances: prefix.has_balances,
        });
        Self {
            last_index: index.last_index.0,
            end_offset: index.end_offset,
            lists: lists.collect(),
            omitted_prefixes: omitted_prefixes.collect(),
        }
    }
}

impl TryFrom<ScanIndexV7> for ScanIndex {
    type Error = DecodeError;

    fn try_from(stored: ScanIndexV7) -> Result<Self, DecodeError> {
        let lists = Vec::from_iter(stored.lists.into_iter().map(|list| RecordList {
            segments: list.segments.into_iter().map(Into::into).collect(),
            merged_record_count: list.merged_record_count,
        }));
        let prefixes = stored.omitted_prefixes.into_iter().map(|prefix| OmittedPrefix {
            bytes: prefix.bytes,
            offsets: prefix.start_offset..prefix.end_offset,
            has_balances: prefix.has_balances,
        });
        Ok(Self {
            last_index: LogIndex(stored.last_index),
            end_offset: stored.end_offset,
            lists: lists.try_into().map_err(|_| DecodeError("a scan index has a wrong number of lists"))?,
            omitted_keys: OmittedKeys { prefixes: prefixes.collect() },
        })
    }
}

#[derive(Message)]
struct SegmentV2 {
    #[prost(message, required, tag = "1")]
    extent: ExtentV2,
    #[prost(uint64, tag = "2")]
    first_index: u64,
    #[prost(uint64, tag = "3")]
    last_index: u64,
    #[prost(uint64, tag = "4")]
    end_offset: u64,
    #[prost(uint64, tag = "5")]
    record_count: u64,
    #[prost(uint64, optional, tag = "6")]
    min_timestamp_ms: Option<u64>,
    #[prost(uint64, optional, tag = "7")]
    max_timestamp_ms: Option<u64>,
    #[prost(uint64, tag = "8")]
    block_count: u64,
    #[prost(fixed32, tag = "9")]
    index_checksum: u32,
    #[prost(uint64, tag = "10")]
    idempotency_key_count: u64,
    #[prost(uint64, tag = "11")]
    max_idempotency_timestamp_ms: u64,
}

impl From<&Segment> for SegmentV2 {
    fn from(segment: &Segment) -> Self {
        let (min_timestamp_ms, max_timestamp_ms) = segment.timestamps_ms.unzip();
        Self {
            extent: segment.extent.into(),
            first_index: segment.first_index.0,
            last_index: segment.last_index.0,
            end_offset: segment.end_offset,
            record_count: segment.record_count,
            min_timestamp_ms,
            max_timestamp_ms,
            block_count: segment.block_count,
            index_checksum: segment.index_checksum,
            idempotency_key_count: segment.idempotency_keys.count,
            max_idempotency_timestamp_ms: segment.idempotency_keys.max_timestamp_ms,
        }
    }
}

impl From<SegmentV2> for Segment {
    fn from(stored: SegmentV2) -> Self {
        Self {
            extent: stored.extent.into(),
            first_index: LogIndex(stored.first_index),
            last_index: LogIndex(stored.last_index),
            end_offset: stored.end_offset,
            record_count: stored.record_count,
            timestamps_ms: stored.min_timestamp_ms.zip(stored.max_timestamp_ms),
            idempotency_keys: IdempotencyKeys {
                count: stored.idempotency_key_count,
                max_timestamp_ms: stored.max_idempotency_timestamp_ms,
            },
            block_count: stored.block_count,
            index_checksum: stored.index_checksum,
        }
    }
}

#[derive(Message)]
struct KeyRunV2 {
    #[prost(message, required, tag = "1")]
    extent: ExtentV2,
    #[prost(uint64, tag = "2")]
    row_count: u64,
    /// Absent for a run of version 1.
    #[prost(message, optional, tag = "3")]
    geometry: Option<GeometryV2>,
}

#[derive(Message)]
struct GeometryV2 {
    #[prost(uint32, tag = "1")]
    page_bytes: u32,
    #[prost(uint32, tag = "2")]
    partition_page_count: u32,
    #[prost(uint64, tag = "3")]
    total_page_bytes: u64,
    #[prost(fixed64, optional, tag = "4")]
    checksum_seed: Option<u64>,
}

impl From<&KeyRun> for KeyRunV2 {
    fn from(run: &KeyRun) -> Self {
        let geometry = (run.geometry.format_version >= StoredVersion::V2).then_some(GeometryV2 {
            page_bytes: run.geometry.page_bytes as u32,
            partition_page_count: run.geometry.partition_page_count as u32,
            total_page_bytes: run.geometry.total_page_bytes,
            checksum_seed: run.geometry.checksum_seed,
        });
        Self { extent: run.extent.into(), row_count: run.row_count, geometry }
    }
}

impl TryFrom<KeyRunV2> for KeyRun {
    type Error = DecodeError;

    fn try_from(stored: KeyRunV2) -> Result<Self, DecodeError> {
        let geometry = stored.geometry.map_or(Geometry::new_v1(stored.extent.length), |geometry| Geometry {
            format_version: StoredVersion::V2,
            page_bytes: geometry.page_bytes.into(),
            partition_page_count: geometry.partition_page_count.into(),
            total_page_bytes: geometry.total_page_bytes,
            checksum_seed: geometry.checksum_seed,
        });
        if geometry.page_bytes == 0 || geometry.partition_page_count == 0 {
            return Err(DecodeError("page_bytes or partition_page_count of a key run is 0"));
        }
        Ok(Self::new(stored.extent.into(), stored.row_count, geometry))
    }
}

#[derive(Message)]
struct ExtentV2 {
    #[prost(uint64, tag = "1")]
    file_id: u64,
    #[prost(uint64, tag = "2")]
    position: u64,
    #[prost(uint64, tag = "3")]
    length: u64,
}

impl From<Extent> for ExtentV2 {
    fn from(Extent { file_id, position, length }: Extent) -> Self {
        Self { file_id, position, length }
    }
}

impl From<ExtentV2> for Extent {
    fn from(ExtentV2 { file_id, position, length }: ExtentV2) -> Self {
        Self { file_id, position, length }
    }
}
