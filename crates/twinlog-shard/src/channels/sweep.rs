//! Finds out that every group has been paired and checked since some time, so that no repair needs earlier records (X20).

use std::ops::Range;

use twinlog_consensus::{GroupId, MonotonicTime};

/// A group that fails its probe keeps its share, so this also bounds the repeated probes during an outage.
const MAX_PENDING_PROBE_COUNT: usize = 64;

/// The node's passes over all groups. One runs at a time, and serves all leaders of the node.
#[derive(Default)]
pub(crate) struct Sweep {
    started_at: MonotonicTime,
    unprobed_groups: Range<u32>,
    pending_count: usize,
    /// The start of the last sweep that has ended.
    ended_start_time: MonotonicTime,
}

impl Sweep {
    fn is_running(&self) -> bool {
        self.pending_count > 0 || !self.unprobed_groups.is_empty()
    }

    /// Does nothing while a sweep runs.
    pub fn start_sweep(&mut self, now: MonotonicTime, group_count: u32) {
        if !self.is_running() {
            (self.started_at, self.unprobed_groups) = (now, 0..group_count);
        }
    }

    /// Returns the next group, which the caller must probe until it passes.
    pub fn take_due_probe(&mut self) -> Option<GroupId> {
        let group = (self.pending_count < MAX_PENDING_PROBE_COUNT).then(|| self.unprobed_groups.next())??;
        self.pending_count += 1;
        Some(GroupId(group))
    }

    pub fn record_passed_probe(&mut self) {
        self.pending_count -= 1;
        if !self.is_running() {
            self.ended_start_time = self.started_at;
        }
    }

    pub fn has_ended_sweep_after(&self, time: MonotonicTime) -> bool {
        self.ended_start_time > time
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
            assert_eq!(sweep.take_due_probe(), Some(GroupId(group)));
            sweep.start_sweep(MonotonicTime(20), 100);
            assert!(!sweep.has_ended_sweep_after(MonotonicTime(9)));
            sweep.record_passed_probe();
        }
        assert_eq!([9, 10].map(|time| sweep.has_ended_sweep_after(MonotonicTime(time))), [true, false]);
    }
}
