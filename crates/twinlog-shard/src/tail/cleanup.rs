//! Schedules the register reads that let a holder delete a tail whose leader has not asked for that (T8).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use twinlog_consensus::{GroupId, Holder, MonotonicTime, TailKey};
use twinlog_core::Backoff;

const SCAN_INTERVAL: Duration = Duration::from_secs(1);
/// Most tails are in use, or are deleted at their leader's request before the first read.
const READ_BACKOFF: Backoff = Backoff::new(Duration::from_secs(30), Duration::from_secs(480)).with_failure_count(1);

#[derive(Default)]
pub(super) struct CleanupSchedule {
    /// The time of the next read for each tail.
    reads: BTreeMap<TailKey, (MonotonicTime, Backoff)>,
    /// The groups with an unanswered read.
    reading_group_ids: BTreeSet<GroupId>,
    next_scan_at: MonotonicTime,
}

impl CleanupSchedule {
    pub fn is_scan_due(&self, now: MonotonicTime) -> bool {
        now >= self.next_scan_at
    }

    /// Returns the groups whose register must be read now. Report each result with [`Self::record_reply`].
    pub fn take_due_reads(&mut self, now: MonotonicTime, holder: &Holder) -> Vec<GroupId> {
        let mut group_ids = Vec::new();
        if !self.is_scan_due(now) {
            return group_ids;
        }
        self.next_scan_at = now + SCAN_INTERVAL;
        self.reads.retain(|key, _| holder.get_tail(*key).is_some());
        for key in holder.iterate_tails().map(|tail| tail.key) {
            let (due_at, backoff) = self.reads.entry(key).or_insert((now + READ_BACKOFF.get_delay(), READ_BACKOFF));
            if now >= *due_at && self.reading_group_ids.insert(key.group_id) {
                backoff.record_failure();
                *due_at = now + backoff.get_delay();
                group_ids.push(key.group_id);
            }
        }
        group_ids
    }

    pub fn record_reply(&mut self, group_id: GroupId) {
        self.reading_group_ids.remove(&group_id);
    }
}
