//! The part of a manifest that is optional. It is protobuf, so that a file without a field stays readable.

use std::ops::Range;

use twinlog_proto::v1::ClusterMetadata;

#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct ManifestExtension {
    /// From old to new. Only the log files of partition 0 have them.
    #[prost(message, repeated, tag = "1")]
    pub former_settings: Vec<FormerSettings>,
    /// The logical times that some change of the partition has skipped, because it was logged ahead of the real time.
    /// Their snapshots are consistent, but lack changes that the cluster had at that real time. They do not overlap.
    #[prost(message, repeated, tag = "2")]
    skipped_times: Vec<TimeRange>,
    /// The bases that lack keys, because damage had destroyed their entries on both replicas.
    #[prost(message, repeated, tag = "3")]
    incomplete_bases: Vec<BaseId>,
}

/// What one change of the cluster's settings has replaced.
#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct FormerSettings {
    /// The settings can have applied to any snapshot before this logical time.
    #[prost(uint64, tag = "1")]
    pub end_time: u64,
    /// Only the retention policy, and the access lists that the change has removed.
    #[prost(message, required, tag = "2")]
    pub settings: ClusterMetadata,
}

#[derive(Clone, Copy, PartialEq, prost::Message)]
struct TimeRange {
    #[prost(uint64, tag = "1")]
    start: u64,
    #[prost(uint64, tag = "2")]
    end: u64,
}

#[derive(Clone, Copy, PartialEq, prost::Message)]
struct BaseId {
    #[prost(uint32, tag = "1")]
    group: u32,
    #[prost(uint64, tag = "2")]
    first_file: u64,
}

impl ManifestExtension {
    pub fn is_base_incomplete(&self, group: u32, first_file: u64) -> bool {
        self.incomplete_bases.contains(&BaseId { group, first_file })
    }

    pub fn add_incomplete_base(&mut self, group: u32, first_file: u64) {
        if !self.is_base_incomplete(group, first_file) {
            self.incomplete_bases.push(BaseId { group, first_file });
        }
    }

    pub fn iterate_skipped_times(&self) -> impl Iterator<Item = Range<u64>> {
        self.skipped_times.iter().map(|range| range.start..range.end)
    }

    pub fn add_skipped_times(&mut self, Range { mut start, mut end }: Range<u64>) {
        let (first_time, last_time) = (start, end);
        for range in self.skipped_times.extract_if(.., |range| range.start <= last_time && first_time <= range.end) {
            (start, end) = (start.min(range.start), end.max(range.end));
        }
        let index = self.skipped_times.partition_point(|range| range.start < start);
        self.skipped_times.insert(index, TimeRange { start, end });
    }
}
