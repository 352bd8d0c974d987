//! The part of a manifest that is optional. It is protobuf, so that a file without a field stays readable.

use std::ops::Range;

use twinlog_proto::v1::ClusterMetadata;

/// A logical time that is further from the real time no longer tells when its change was made.
pub(crate) const MAX_LOGICAL_LEAD_MS: u64 = 1000;
const MAX_CLOCK_STEPS_PER_GROUP: usize = 4;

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
    /// The last steps of each group's time that no later one has reversed, from old to new.
    #[prost(message, repeated, tag = "4")]
    clock_steps: Vec<ClockStep>,
}

/// A jump of a group's time, which the clocks of both racks have made.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub(crate) struct ClockStep {
    #[prost(uint32, tag = "1")]
    pub group: u32,
    #[prost(uint64, tag = "2")]
    pub from_ms: u64,
    #[prost(uint64, tag = "3")]
    pub to_ms: u64,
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

    /// If `step` reverses the last steps of its group, the clocks were wrong since those, so that no time of that period
    /// can be selected. A single step does not tell whether the clocks were wrong before or after it.
    pub fn add_clock_step(&mut self, step: ClockStep) {
        let mut steps = Vec::from_iter(self.clock_steps.extract_if(.., |earlier| earlier.group == step.group));
        steps.push(step);
        let mut sum_ms = 0i128;
        let first_reversed_index = steps.iter().rposition(|step| {
            sum_ms += i128::from(step.to_ms) - i128::from(step.from_ms);
            sum_ms.unsigned_abs() <= MAX_LOGICAL_LEAD_MS.into()
        });
        let times =
            steps.drain(first_reversed_index.unwrap_or(steps.len())..).flat_map(|step| [step.from_ms, step.to_ms]);
        if let Some(times) =
            times.map(|time| time..time).reduce(|left, right| left.start.min(right.start)..left.end.max(right.end))
        {
            self.add_skipped_times(times);
        }
        self.clock_steps.extend(&steps[steps.len().saturating_sub(MAX_CLOCK_STEPS_PER_GROUP)..]);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_reversed_clock_steps_skip_their_period() {
        let mut extension = ManifestExtension::default();
        // Group 1 has an unrelated step. The first step of group 0 is never reversed, and the last reverses two.
        for (group, from_s, to_s) in [(0, 10, 40), (0, 50, 55), (1, 58, 53), (0, 60, 65), (0, 90, 80)] {
            assert_eq!(extension.iterate_skipped_times().count(), 0);
            extension.add_clock_step(ClockStep { group, from_ms: from_s * 1000, to_ms: to_s * 1000 });
        }
        assert_eq!(Vec::from_iter(extension.iterate_skipped_times()), [Range { start: 50_000, end: 90_000 }]);
        assert_eq!(extension.clock_steps.len(), 2);
    }
}
