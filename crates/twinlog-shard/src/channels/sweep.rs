//! Finds out up to which logical time both racks have the records of other groups, so that no repair needs earlier ones (X20).

use std::collections::BTreeSet;
use std::mem;
use std::time::Duration;

use twinlog_consensus::{GroupId, MonotonicTime};

/// A group that fails its probe keeps its share, so this also bounds the repeated probes during an outage.
const MAX_PENDING_PROBE_COUNT: usize = 64;
/// The pause for each group after a sweep that has found an unpaired one. This bounds the probes during a catch-up in steps.
const PAUSE_PER_GROUP: Duration = Duration::from_millis(5);
/// Beside a rebuild or a bypass, every sweep passes and the cursors stay in use, so each node would sweep without a pause. It sends one
/// probe in this time on average, whatever the size of the cluster.
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// The sweeps that run at full speed after a quiet period. The end of an outage needs two.
const BURST_SWEEP_COUNT: u32 = 3;

/// What the probes of one sweep have shown. Each of its groups was checked.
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

/// The groups whose loss could make a repair need the records behind a cursor.
#[derive(Clone, Copy, Debug)]
pub(crate) enum SweepScope {
    /// The other end of a credit that has relied on a tail.
    Group(GroupId),
    /// After a forced recovery, and for the cursor of an earlier leader.
    AllGroups,
}

/// The node's passes over the groups on which its cursors rely. One runs at a time, and serves all leaders of the node.
#[derive(Default)]
#[cfg_attr(test, derive(Debug))]
pub(crate) struct Sweep {
    /// What the next sweep probes. Every other group that a cursor has relied on is part of an earlier sweep.
    due_groups: BTreeSet<GroupId>,
    are_all_groups_due: bool,
    /// Set while a sweep runs.
    partial_result: Option<SweepResult>,
    has_all_groups: bool,
    /// The groups of the current sweep, of which the first `probed_count` have got their probe.
    groups: Vec<GroupId>,
    probed_count: usize,
    pending_count: usize,
    last_result: Option<SweepResult>,
    /// The start of the last sweep of all groups that has ended.
    last_full_start: Option<MonotonicTime>,
    next_start_at: MonotonicTime,
    /// The time by which the probes so far would have been sent at one per [`PROBE_INTERVAL`].
    paced_until: MonotonicTime,
}

impl Sweep {
    /// Makes the next sweep include `scope`.
    pub fn extend_scope(&mut self, scope: SweepScope) {
        match scope {
            SweepScope::Group(group_id) => _ = self.due_groups.insert(group_id),
            SweepScope::AllGroups => self.are_all_groups_due = true,
        }
    }

    /// Does nothing while a sweep runs, or in the pause after one.
    pub fn start_sweep(&mut self, now: MonotonicTime, group_count: u32) {
        if self.partial_result.is_some() || now < self.next_start_at {
            return;
        }
        let due_groups = mem::take(&mut self.due_groups);
        self.groups = match mem::take(&mut self.are_all_groups_due) {
            true => (0..group_count).map(GroupId).collect(),
            false => due_groups.into_iter().filter(|group_id| group_id.0 < group_count).collect(),
        };
        self.has_all_groups = self.groups.len() == group_count as usize;
        (self.partial_result, self.probed_count) = (Some(SweepResult::new(now)), 0);
        // A short sweep does not wait for the debt of a long one.
        self.paced_until = self.paced_until.min(now + self.get_burst_duration());
        self.end_complete_sweep(now);
    }

    fn get_burst_duration(&self) -> Duration {
        PROBE_INTERVAL * BURST_SWEEP_COUNT * self.groups.len() as u32
    }

    /// Returns the next group, which the caller must probe until it passes.
    pub fn take_due_probe(&mut self, now: MonotonicTime) -> Option<GroupId> {
        let group_id = *self.groups.get(self.probed_count).filter(|_| self.pending_count < MAX_PENDING_PROBE_COUNT)?;
        // A catch-up in steps waits for each sweep, and has its own pause.
        if self.last_result.is_none_or(|result| result.unpaired_count == 0) {
            if self.paced_until >= now + self.get_burst_duration() {
                return None;
            }
            self.paced_until = self.paced_until.max(now) + PROBE_INTERVAL;
        }
        self.pending_count += 1;
        self.probed_count += 1;
        Some(group_id)
    }

    /// `safe_time` is `u64::MAX` for a paired group.
    pub fn record_passed_probe(&mut self, now: MonotonicTime, group_id: GroupId, safe_time: u64) {
        self.pending_count -= 1;
        if let Some(result) = self.partial_result.as_mut().filter(|_| safe_time < u64::MAX) {
            result.safe_time = result.safe_time.min(safe_time);
            (result.unpaired_count, result.last_unpaired_group) = (result.unpaired_count + 1, Some(group_id));
        }
        self.end_complete_sweep(now);
    }

    fn end_complete_sweep(&mut self, now: MonotonicTime) {
        let is_complete = self.pending_count == 0 && self.probed_count == self.groups.len();
        let Some(result) = self.partial_result.take_if(|_| is_complete) else { return };
        // Only the group that is furthest behind in the whole cluster takes a step, so a safe time needs all groups.
        self.are_all_groups_due |= result.unpaired_count > 0;
        if self.has_all_groups {
            self.last_full_start = Some(result.started_at);
            if result.unpaired_count > 0 {
                self.next_start_at = now + PAUSE_PER_GROUP * self.groups.len() as u32;
            }
        }
        if self.has_all_groups || result.unpaired_count == 0 {
            self.last_result = Some(result);
        }
    }

    /// Returns the result of the last sweep that has ended, if that has started after `time`.
    pub fn find_result_after(&self, time: MonotonicTime) -> Option<SweepResult> {
        self.last_result.filter(|result| result.started_at > time)
    }

    /// Returns whether every group has passed a probe that was sent after `time`.
    pub fn has_passed_all_groups_after(&self, time: MonotonicTime) -> bool {
        self.last_full_start.is_some_and(|started_at| started_at > time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn start_full_sweep(sweep: &mut Sweep, now: MonotonicTime, group_count: u32) {
        sweep.extend_scope(SweepScope::AllGroups);
        sweep.start_sweep(now, group_count);
    }

    /// Runs one sweep of 100 groups, of which only `unpaired_group` has a safe time. Returns the probed groups.
    fn run_sweep(sweep: &mut Sweep, now: MonotonicTime, unpaired_group: u32) -> Vec<u32> {
        sweep.start_sweep(now, 100);
        let pass_probe = || {
            let group_id = sweep.take_due_probe(now)?;
            sweep.record_passed_probe(now, group_id, if group_id.0 == unpaired_group { 7 } else { u64::MAX });
            Some(group_id.0)
        };
        std::iter::from_fn(pass_probe).collect()
    }

    #[test]
    fn sweep_probes_only_the_due_groups_until_one_is_unpaired() {
        let mut sweep = Sweep::default();
        [5, 3, 5].into_iter().for_each(|id| sweep.extend_scope(SweepScope::Group(GroupId(id))));
        assert_eq!(run_sweep(&mut sweep, MonotonicTime(10), 9), [3, 5]);
        assert!(sweep.find_result_after(MonotonicTime(9)).is_some());
        sweep.extend_scope(SweepScope::Group(GroupId(9)));
        assert_eq!(run_sweep(&mut sweep, MonotonicTime(20), 9), [9]);
        assert_eq!(sweep.find_result_after(MonotonicTime(19)), None);
        assert!(!sweep.has_passed_all_groups_after(MonotonicTime(0)));
        assert_eq!(run_sweep(&mut sweep, MonotonicTime(30), 9).len(), 100);
        assert!(sweep.has_passed_all_groups_after(MonotonicTime(29)));
    }

    #[test]
    fn sweep_covers_only_the_time_before_its_start_and_needs_every_group() {
        let mut sweep = Sweep::default();
        start_full_sweep(&mut sweep, MonotonicTime(10), 100);
        for group in 0..100 {
            assert_eq!(sweep.take_due_probe(MonotonicTime(20)), Some(GroupId(group)));
            start_full_sweep(&mut sweep, MonotonicTime(20), 100);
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
            start_full_sweep(&mut sweep, now, 3);
            while let Some(group_id) = sweep.take_due_probe(now) {
                sweep.record_passed_probe(now, group_id, safe_times[group_id.0 as usize]);
            }
            let result = sweep.find_result_after(MonotonicTime(0)).unwrap();
            assert_eq!((result.safe_time, [0, 1, 2].map(|id| result.are_other_groups_paired(GroupId(id)))), expected);
            start_full_sweep(&mut sweep, now, 3);
            assert_eq!(sweep.take_due_probe(now).is_some(), result.safe_time == PAIRED);
        }
    }

    #[test]
    fn rate_of_continuous_sweeps_is_independent_of_the_group_count() {
        for group_count in [10, 4000, 40_000] {
            let (mut sweep, mut probe_counts) = (Sweep::default(), [0; 2]);
            for second in 0..200 {
                let now = MonotonicTime(0) + Duration::from_secs(second);
                start_full_sweep(&mut sweep, now, group_count);
                while let Some(group_id) = sweep.take_due_probe(now) {
                    sweep.record_passed_probe(now, group_id, u64::MAX);
                    start_full_sweep(&mut sweep, now, group_count);
                    probe_counts[usize::from(second > 0)] += 1;
                }
            }
            assert_eq!(probe_counts, [BURST_SWEEP_COUNT * group_count, 199 * 20]);
        }
    }
}
