//! The part of a manifest that is optional. It is protobuf, so that a file without a field stays readable.

use std::collections::BTreeMap;
use std::ops::Range;

use twinlog_proto::v1::ClusterMetadata;
use twinlog_state_machine::ClockReading;

/// A logical time that is further from the real time no longer tells when its change was made.
pub(crate) const MAX_LOGICAL_LEAD_MS: u64 = 1000;
const MAX_CLOCK_STEPS_PER_GROUP: usize = 4;
/// By how much the step of a reboot without a jump can exceed `age_error_ms`.
const MAX_ALLOWANCE_ERROR_MS: u64 = 50;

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
    /// The forced recoveries of any partition's groups that can precede entries of this partition, and have cut off a
    /// series beyond their time, or were not copied yet.
    #[prost(message, repeated, tag = "5")]
    pub recoveries: Vec<Recovery>,
    /// By group, where a forced recovery has cut off the series before the one that starts in this file. Release 0.6 sets it
    /// only if the new one lacks that index.
    /// The file has a row for each, so that a query can omit the lost entries.
    #[prost(btree_map = "uint32, uint64", tag = "6")]
    pub first_lost_indexes: BTreeMap<u32, u64>,
    /// The groups whose copied entries end between the deletion of the backup's cursor and its next commit.
    #[prost(uint32, repeated, tag = "7")]
    pub groups_without_cursor: Vec<u32>,
    /// By group, the last step that a restart can explain. It counts as a jump only if the copier's clock contradicts it.
    #[prost(btree_map = "uint32, message", tag = "8")]
    small_clock_steps: BTreeMap<u32, ClockStep>,
    /// The groups whose last series has a command of format version 6.
    #[prost(uint32, repeated, tag = "9")]
    pub groups_with_version_6: Vec<u32>,
    /// The last corrupt log file that a copier has skipped.
    #[prost(message, optional, tag = "11")]
    pub skipped_file: Option<SkippedFile>,
    /// By group with several series. A leader can report an index only after the start of a series, so every later file
    /// has these, unlike `first_lost_indexes`.
    #[prost(btree_map = "uint32, message", tag = "12")]
    pub recovery_indexes: BTreeMap<u32, RecoveryIndexes>,
}

/// What the leaders of a group have reported of its forced recoveries.
#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct RecoveryIndexes {
    /// By generation.
    #[prost(btree_map = "uint64, uint64", tag = "1")]
    pub first_lost_indexes: BTreeMap<u64, u64>,
}

impl RecoveryIndexes {
    /// Returns the first index that the recoveries after `old_generation` and up to `generation` have lost, unless that of
    /// `generation` is unknown.
    pub fn find_first_lost_index(&self, old_generation: u64, generation: u64) -> Option<u64> {
        let indexes = self.first_lost_indexes.range(..=generation).filter(|(other, _)| **other > old_generation);
        indexes.map(|(_, index)| *index).min().filter(|_| self.first_lost_indexes.contains_key(&generation))
    }
}

/// A log file that can have later snapshots than the files after it, until its groups are copied again.
#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct SkippedFile {
    #[prost(uint64, tag = "1")]
    pub number: u64,
    /// The groups whose new series has not reached the end of their log.
    #[prost(uint32, repeated, tag = "2")]
    pub pending_groups: Vec<u32>,
    /// The earliest snapshot that has what the other groups had when they reached it.
    #[prost(uint64, tag = "3")]
    pub required_time: u64,
}

impl SkippedFile {
    /// Records that `group` is copied again, and that the snapshot at `required_time` has all its changes.
    pub fn record_copy(&mut self, group: u32, required_time: u64) {
        if self.pending_groups.contains(&group) {
            set_membership(&mut self.pending_groups, group, false);
            self.required_time = self.required_time.max(required_time);
        }
    }

    /// Returns whether the snapshot at `latest_time` has every change of the file.
    pub fn is_replaced(&self, latest_time: Option<u64>) -> bool {
        self.pending_groups.is_empty() && latest_time >= Some(self.required_time)
    }
}

/// Adds `group` to the ascending `groups`, or removes it.
pub(crate) fn set_membership(groups: &mut Vec<u32>, group: u32, is_member: bool) {
    match groups.binary_search(&group) {
        Ok(index) if !is_member => _ = groups.remove(index),
        Err(index) if is_member => groups.insert(index, group),
        _ => {}
    }
}

/// A forced recovery. Its generation is its Unix time.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub(crate) struct Recovery {
    #[prost(uint32, tag = "1")]
    pub group: u32,
    #[prost(uint64, tag = "2")]
    pub generation: u64,
    /// The earlier snapshots of this partition were complete before any of its files showed the recovery.
    #[prost(uint64, tag = "3")]
    pub complete_time: u64,
}

/// A jump of a group's time, which the clocks of both racks have made.
#[derive(Clone, Copy, PartialEq, prost::Message)]
struct ClockStep {
    #[prost(uint32, tag = "1")]
    pub group: u32,
    #[prost(uint64, tag = "2")]
    pub from_ms: u64,
    #[prost(uint64, tag = "3")]
    pub to_ms: u64,
    /// Set while the copier's clock contradicts the step.
    #[prost(bool, tag = "4")]
    pub is_contradicted: bool,
}

impl ClockStep {
    fn get_size_ms(&self) -> i64 {
        self.to_ms.wrapping_sub(self.from_ms).cast_signed()
    }

    /// Returns the times from this step to `end_ms`.
    fn get_times_until(&self, end_ms: u64) -> Range<u64> {
        self.from_ms.min(self.to_ms).min(end_ms)..self.from_ms.max(self.to_ms).max(end_ms)
    }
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

    /// Records the step in a time mark of `group`. A restart alone can log a step forward of about `age_error_ms`, or any
    /// step without a confirmed origin. The outage before a restore is no jump of a clock.
    pub fn add_clock_reading(&mut self, group: u32, reading: ClockReading) {
        // A negative `downtime_ms` is the part of the step that is only that allowance.
        let jump_ms = reading.step_ms.saturating_add(reading.downtime_ms.min(0));
        let from_ms = reading.time_ms.saturating_sub_signed(jump_ms);
        let step = ClockStep { group, from_ms, to_ms: reading.time_ms, is_contradicted: false };
        let size_ms = jump_ms.unsigned_abs();
        // An older offset of the copier's clock could match the allowance of a reboot.
        let is_allowance = reading.downtime_ms != 0
            && u64::try_from(reading.step_ms)
                .is_ok_and(|step_ms| step_ms <= reading.age_error_ms.saturating_add(MAX_ALLOWANCE_ERROR_MS));
        if reading.has_confirmed_origin
            && !reading.follows_restore
            && size_ms > MAX_LOGICAL_LEAD_MS
            && !self.add_partial_correction(step)
        {
            if size_ms > reading.age_error_ms.saturating_add(MAX_LOGICAL_LEAD_MS) {
                self.add_clock_step(step);
            } else if !is_allowance {
                self.small_clock_steps.insert(group, step);
            }
        }
    }

    /// If `step` reverses the last steps of its group, the clocks were wrong since those, so that no time of that period
    /// can be selected. A single step does not tell whether the clocks were wrong before or after it.
    fn add_clock_step(&mut self, step: ClockStep) {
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

    /// Treats a `step` back as a correction of the last step forward of its group, however large that was. Downtime hides a
    /// part of a correction, and a time daemon can make several. Returns whether there is such a step.
    fn add_partial_correction(&mut self, step: ClockStep) -> bool {
        let Some(index) = self.clock_steps.iter().rposition(|earlier| earlier.group == step.group) else {
            return false;
        };
        let (earlier, max_lead_ms) = (self.clock_steps[index], MAX_LOGICAL_LEAD_MS as i64);
        let remainder_ms = earlier.get_size_ms().saturating_add(step.get_size_ms());
        if step.get_size_ms() >= 0 || earlier.get_size_ms() <= 0 || remainder_ms < -max_lead_ms {
            return false;
        }
        self.add_skipped_times(earlier.get_times_until(step.from_ms));
        if remainder_ms <= max_lead_ms {
            self.clock_steps.remove(index);
        } else {
            self.clock_steps[index].to_ms = earlier.from_ms.saturating_add_signed(remainder_ms);
        }
        true
    }

    /// Records that the time of `group` is `time_ms`, and `offset_ms` ahead of the copier's clock. If the last steps add up
    /// to that offset, two clocks contradict them. No time can then be selected until the offset has ended.
    pub fn compare_clocks(&mut self, group: u32, time_ms: u64, offset_ms: i64) {
        let (has_offset, mut sum_ms) = (offset_ms.unsigned_abs() > MAX_LOGICAL_LEAD_MS, 0_i64);
        if let Some(step) = self.small_clock_steps.remove(&group) {
            if has_offset && step.get_size_ms().abs_diff(offset_ms) <= MAX_LOGICAL_LEAD_MS {
                self.add_clock_step(step);
            } else if time_ms <= step.from_ms.max(step.to_ms) {
                // The offset may be from before the step.
                self.small_clock_steps.insert(group, step);
            }
        }
        for step in self.clock_steps.iter_mut().rev().filter(|step| step.group == group) {
            sum_ms = sum_ms.saturating_add(step.get_size_ms());
            step.is_contradicted |= has_offset && sum_ms.abs_diff(offset_ms) <= MAX_LOGICAL_LEAD_MS;
        }
        let is_contradicted = |step: &ClockStep| step.group == group && step.is_contradicted;
        let Some(step) = self.clock_steps.iter().copied().find(is_contradicted) else { return };
        self.add_skipped_times(step.get_times_until(time_ms.max(time_ms.saturating_sub_signed(offset_ms))));
        if !has_offset {
            self.clock_steps.retain(|step| !is_contradicted(step));
        }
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
            extension.add_clock_step(ClockStep {
                group,
                from_ms: from_s * 1000,
                to_ms: to_s * 1000,
                is_contradicted: false,
            });
        }
        assert_eq!(Vec::from_iter(extension.iterate_skipped_times()), [Range { start: 50_000, end: 90_000 }]);
        assert_eq!(extension.clock_steps.len(), 2);
    }

    #[test]
    fn small_step_that_the_copier_contradicts_skips_times_unless_it_follows_a_restart() {
        let reading =
            ClockReading { time_ms: 11_500, age_error_ms: 1500, has_confirmed_origin: true, ..Default::default() };
        for (step_ms, downtime_ms, expected_count) in
            [(1500, 0, 1), (1500, -1500, 0), (1500, 500, 0), (1500, 4000, 0), (2000, 4000, 1)]
        {
            let mut extension = ManifestExtension::default();
            // A round can see the offset before the group has logged the step.
            extension.compare_clocks(0, 11_000, 2000);
            extension.add_clock_reading(0, ClockReading { step_ms, downtime_ms, ..reading });
            [20_000, 30_000].into_iter().for_each(|time_ms| extension.compare_clocks(0, time_ms, 2000));
            assert_eq!(
                extension.iterate_skipped_times().count(),
                expected_count,
                "step_ms is {step_ms}, and downtime_ms is {downtime_ms}"
            );
        }
    }

    #[test]
    fn allowance_of_a_restart_hides_no_jump_from_the_copier() {
        let (time_ms, step_ms, downtime_ms, age_error_ms) = (50_000, 31_500, -1500, 1500);
        let reading = ClockReading {
            time_ms,
            step_ms,
            downtime_ms,
            age_error_ms,
            has_confirmed_origin: true,
            ..Default::default()
        };
        let mut extension = ManifestExtension::default();
        extension.add_clock_reading(0, reading);
        extension.compare_clocks(0, 60_000, 30_000);
        assert_eq!(extension.iterate_skipped_times().count(), 1);
    }

    #[test]
    fn offset_of_the_copier_skips_times_only_after_a_step_of_its_size() {
        let mut extension = ManifestExtension::default();
        extension.compare_clocks(0, 5000, 6000);
        extension.add_clock_step(ClockStep { group: 0, from_ms: 10_000, to_ms: 16_000, is_contradicted: false });
        [0, 2000, 12_000, -6000].into_iter().for_each(|offset_ms| extension.compare_clocks(0, 20_000, offset_ms));
        assert_eq!(extension.iterate_skipped_times().count(), 0);
        for (time_ms, offset_ms) in [(30_000, 6000), (40_000, 3000), (50_000, 0), (60_000, 6000)] {
            extension.compare_clocks(0, time_ms, offset_ms);
        }
        assert_eq!(Vec::from_iter(extension.iterate_skipped_times()), [Range { start: 10_000, end: 50_000 }]);
    }
}
