//! Finds out up to which logical time both racks have the records of every group, so that no repair needs earlier ones (X20).

use std::ops::Range;
use std::time::Duration;

use twinlog_consensus::{GroupId, MonotonicTime};

/// A group that fails its probe keeps its share, so this also bounds the repeated probes during an outage.
const MAX_PENDING_PROBE_COUNT: usize = 64;
/// The pause for each group after a sweep that has found an unpaired one. This bounds the probes during a catch-up in steps.
const PAUSE_PER_GROUP: Duration = Duration::from_millis(5);
/// Beside a rebuild, every sweep passes and the cursors stay in use, so each node would sweep without a pause. It sends one
/// probe in this time on average, whatever the size of the cluster.
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// The sweeps that run at full speed after a quiet period. The end of an outage needs two.
const BURST_SWEEP_COUNT: u32 = 3;

/// What the probes of one sweep have shown. Every group was checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct SweepResult {
    pub started_at: MonotonicTime,
    /// Both racks have each record with an earlier logical time that had committed at `started_at`.
    pub safe_time: u64,
    unpaired_count: u32,
    last_unpaired_group: Option<GroupId>,
}

impl SweepResult {
    fn new(started_at: MonotonicTime) -> Self {
        Self { started_at, safe_time: u64::MAX, unpaired_count: 0, last_unpaired_group: None }
    }

    /// Returns whether all groups but `group_id` were paired. A repair needs no record of a group for that group's own loss.
    pub fn are_other_groups_paired(self, group_id: GroupId) -> bool {
        self.unpaired_count == u32::from(self.last_unpaired_group == Some(group_id))
    }
}

/// The node's passes over all groups. One runs at a time, and serves all leaders of the node.
#[derive(Default)]
pub(crate) struct Sweep {
    /// Set while a sweep runs.
    partial_result: Option<SweepResult>,
    unprobed_groups: Range<u32>,
    pending_count: usize,
    last_result: Option<SweepResult>,
    next_start_at: MonotonicTime,
    /// The time by which the probes so far would have been sent at one per [`PROBE_INTERVAL`].
    paced_until: MonotonicTime,
}

impl Sweep {
    /// Does nothing while a sweep runs, or in the pause after one.
    pub fn start_sweep(&mut self, now: MonotonicTime, group_count: u32) {
        if self.partial_result.is_none() && now >= self.next_start_at {
            (self.partial_result, self.unprobed_groups) = (Some(SweepResult::new(now)), 0..group_count);
        }
    }

    /// Returns the next group, which the caller must probe until it passes.
    pub fn take_due_probe(&mut self, now: MonotonicTime) -> Option<GroupId> {
        if self.unprobed_groups.is_empty() || self.pending_count >= MAX_PENDING_PROBE_COUNT {
            return None;
        }
        // A catch-up in steps waits for each sweep, and has its own pause.
        if self.last_result.is_none_or(|result| result.unpaired_count == 0) {
            if self.paced_until >= now + PROBE_INTERVAL * BURST_SWEEP_COUNT * self.unprobed_groups.end {
                return None;
            }
            self.paced_until = self.paced_until.max(now) + PROBE_INTERVAL;
        }
        self.pending_count += 1;
        self.unprobed_groups.next().map(GroupId)
    }

    /// `safe_time` is `u64::MAX` for a paired group.
    pub fn record_passed_probe(&mut self, now: MonotonicTime, group_id: GroupId, safe_time: u64) {
        self.pending_count -= 1;
        if let Some(result) = self.partial_result.as_mut().filter(|_| safe_time < u64::MAX) {
            result.safe_time = result.safe_time.min(safe_time);
            (result.unpaired_count, result.last_unpaired_group) = (result.unpaired_count + 1, Some(group_id));
        }
        if self.pending_count == 0 && self.unprobed_groups.is_empty() {
            self.last_result = self.partial_result.take();
            if self.last_result.is_some_and(|result| result.unpaired_count > 0) {
                self.next_start_at = now + PAUSE_PER_GROUP * self.unprobed_groups.end;
            }
        }
    }

    /// Returns the result of the last sweep that has ended, if that has started after `time`.
    pub fn find_result_after(&self, time: MonotonicTime) -> Option<SweepResult> {
        self.last_result.filter(|result| result.started_at > time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sweep_covers_only_the_time_before_its_start_and_needs_every_group() {
        let mut sweep = Sweep::default();
        sweep.start_sweep(MonotonicTime(10), 100);
        for group in 0..100 {
            assert_eq!(sweep.take_due_probe(MonotonicTime(20)), Some(GroupId(group)));
            sweep.start_sweep(MonotonicTime(20), 100);
            assert_eq!(sweep.find_result_after(MonotonicTime(9)), None);
            sweep.record_passed_probe(MonotonicTime(20), GroupId(group), u64::MAX);
        }
        assert_eq!([9, 10].map(|time| sweep.find_result_after(MonotonicTime(time)).is_some()), [true, false]);
    }

    #[test]
    fn sweep_has_the_lowest_safe_time_and_pauses_after_an_unpaired_group() {
        const PAIRED: u64 = u64::MAX;
        for (safe_times, expected) in [
            ([PAIRED; 3], (PAIRED, [true; 3])),
            ([PAIRED, 7, PAIRED], (7, [false, true, false])),
            ([5, 7, PAIRED], (5, [false; 3])),
        ] {
            let (mut sweep, now) = (Sweep::default(), MonotonicTime(10));
            sweep.start_sweep(now, 3);
            while let Some(group_id) = sweep.take_due_probe(now) {
                sweep.record_passed_probe(now, group_id, safe_times[group_id.0 as usize]);
            }
            let result = sweep.find_result_after(MonotonicTime(0)).unwrap();
            assert_eq!((result.safe_time, [0, 1, 2].map(|id| result.are_other_groups_paired(GroupId(id)))), expected);
            sweep.start_sweep(now, 3);
            assert_eq!(sweep.take_due_probe(now).is_some(), result.safe_time == PAIRED);
        }
    }

    #[test]
    fn rate_of_continuous_sweeps_is_independent_of_the_group_count() {
        for group_count in [10, 4000, 40_000] {
            let (mut sweep, mut probe_counts) = (Sweep::default(), [0; 2]);
            for second in 0..200 {
                let now = MonotonicTime(0) + Duration::from_secs(second);
                sweep.start_sweep(now, group_count);
                while let Some(group_id) = sweep.take_due_probe(now) {
                    sweep.record_passed_probe(now, group_id, u64::MAX);
                    sweep.start_sweep(now, group_count);
                    probe_counts[usize::from(second > 0)] += 1;
                }
            }
            assert_eq!(probe_counts, [BURST_SWEEP_COUNT * group_count, 199 * 20]);
        }
    }
}
