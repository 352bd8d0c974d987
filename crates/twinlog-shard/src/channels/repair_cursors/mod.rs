//! What the leaders of a node know about their repair cursors, and the sweeps that release those (X20).

#[cfg(test)]
mod model;

use std::collections::BTreeMap;
use std::mem;
use std::ops::Range;

use twinlog_consensus::{GroupId, LogIndex, MonotonicTime, ReadRound, Term};
use twinlog_storage::{Lookup, ReadId};

use super::message::ReplyAddress;
use super::sweep::{Sweep, SweepResult, SweepScope};

/// What one leadership knows about its repair cursor.
struct TrimLimit {
    term: Term,
    /// The last time at which a record may have relied on the cursor.
    used_at: MonotonicTime,
    /// The log ended at `sampled_offset` then. A later sweep can move the cursor up to there.
    sampled_at: MonotonicTime,
    sampled_offset: u64,
    /// The search that waits for a read.
    search: Option<(ReadId, CursorSearch)>,
}

impl TrimLimit {
    fn new(now: MonotonicTime, term: Term) -> Self {
        // A sweep that has started earlier in this pass lacks the scope of an inherited cursor.
        Self { term, used_at: now, sampled_at: MonotonicTime(now.0 + 1), sampled_offset: 0, search: None }
    }
}

/// What the last sweep allows a leader to do with its cursor.
pub(crate) enum CursorRelease {
    Delete,
    /// The cursor advances to the result of the search.
    Advance(CursorSearch),
}

/// A binary search for the first record whose logical time is not below `safe_time`. No index has logical times.
pub(crate) struct CursorSearch {
    /// All earlier records are below `safe_time`.
    pub offsets: Range<u64>,
    pub safe_time: u64,
}

impl CursorSearch {
    /// Returns the record to read next.
    pub fn get_next_offset(&self) -> u64 {
        self.offsets.start.midpoint(self.offsets.end)
    }

    /// Applies the `logical_time` of that record, which is `None` if it is unreadable.
    pub fn narrow_offsets(&mut self, logical_time: Option<u64>) {
        if logical_time.is_some_and(|logical_time| logical_time < self.safe_time) {
            self.offsets.start = self.get_next_offset() + 1;
        } else {
            self.offsets.end = self.get_next_offset();
        }
    }
}

/// The first record of a solo leader that its peer may lack.
pub(crate) struct ExposedRecord {
    pub term: Term,
    /// The last entry with two copies.
    pub previous_index: LogIndex,
    pub logical_time: Lookup<u64>,
}

/// The probe of another node's sweep, which waits for a proof of leadership.
#[derive(Clone, Copy)]
pub(crate) struct PendingProbe {
    pub round: ReadRound,
    /// The commit index at the probe's arrival.
    pub commit_index: LogIndex,
}

/// A group, and the term in which this node leads it.
pub(crate) type Leadership = (GroupId, Term);

#[derive(Default)]
pub(crate) struct RepairCursors {
    sweep: Sweep,
    /// When the node last learned of a forced recovery, or else 0.
    recovery_seen_at: MonotonicTime,
    /// One for each leader with a repair cursor.
    trim_limits: BTreeMap<GroupId, TrimLimit>,
    /// One for each leader whose peer lacks the space to catch up.
    exposed_records: BTreeMap<GroupId, ExposedRecord>,
    pending_probes: Vec<(ReplyAddress, PendingProbe)>,
}

impl RepairCursors {
    /// Notes that the leader has logged a cursor where there was none, so that it knows all uses of that.
    pub fn record_new_cursor(&mut self, now: MonotonicTime, (group_id, term): Leadership) {
        self.trim_limits.insert(group_id, TrimLimit::new(now, term));
    }

    /// Notes that a new record relies on the cursor, so that only a later sweep of `scope` can delete it.
    pub fn record_use(&mut self, now: MonotonicTime, leadership: Leadership, scope: SweepScope) {
        self.get_trim_limit(now, leadership).used_at = now;
        self.sweep.extend_scope(scope);
    }

    /// Makes the next sweep include `group_id`, although no credit relies on it.
    pub fn include_group(&mut self, group_id: GroupId) {
        self.sweep.extend_scope(SweepScope::Group(group_id));
    }

    /// Forgets the uses and the sample of `group_id`, so that no earlier sweep moves its cursor.
    pub fn forget_cursor(&mut self, group_id: GroupId) {
        self.trim_limits.remove(&group_id);
    }

    /// Returns what may happen to the cursor at `offsets.start`, if `can_log`. The committed log ends at `offsets.end`,
    /// which is the sample for the next sweep.
    pub fn poll_release(
        &mut self,
        now: MonotonicTime,
        leadership: Leadership,
        offsets: Range<u64>,
        can_log: bool,
    ) -> Option<CursorRelease> {
        let &mut TrimLimit { used_at, sampled_at, .. } = self.get_trim_limit(now, leadership);
        if !can_log {
            return None;
        }
        if self.sweep.find_result_after(used_at).is_some_and(|result| result.are_other_groups_paired(leadership.0)) {
            return Some(CursorRelease::Delete);
        }
        // A sweep that starts in the pass of the sample sends its probes after it.
        let SweepResult { safe_time, .. } =
            self.sweep.find_result_after(MonotonicTime(sampled_at.0.saturating_sub(1)))?;
        let limit = Some(self.get_trim_limit(now, leadership)).filter(|limit| limit.search.is_none())?;
        limit.sampled_at = now;
        let end_offset = mem::replace(&mut limit.sampled_offset, offsets.end);
        let start_offset = if safe_time == u64::MAX { end_offset } else { offsets.start };
        Some(CursorRelease::Advance(CursorSearch { offsets: start_offset..end_offset, safe_time }))
    }

    /// Keeps `search` until [`Self::take_search`] gets the result of `read_id`.
    pub fn suspend_search(
        &mut self,
        now: MonotonicTime,
        leadership: Leadership,
        read_id: ReadId,
        search: CursorSearch,
    ) {
        self.get_trim_limit(now, leadership).search = Some((read_id, search));
    }

    pub fn take_search(&mut self, (group_id, term): Leadership, read_id: ReadId) -> Option<CursorSearch> {
        let limit = self.trim_limits.get_mut(&group_id).filter(|limit| limit.term == term)?;
        Some(limit.search.take_if(|(id, _)| *id == read_id)?.1)
    }

    /// An earlier leader may have used the cursor until this one was elected, so a new term starts with a use by any group.
    fn get_trim_limit(&mut self, now: MonotonicTime, (group_id, term): Leadership) -> &mut TrimLimit {
        let mut create_limit = || {
            self.sweep.extend_scope(SweepScope::AllGroups);
            TrimLimit::new(now, term)
        };
        let limit = self.trim_limits.entry(group_id).or_insert_with(&mut create_limit);
        if limit.term != term {
            *limit = create_limit();
        }
        limit
    }

    /// Does nothing while a sweep runs, or in the pause after one.
    pub fn request_sweep(&mut self, now: MonotonicTime, group_count: usize) {
        self.sweep.start_sweep(now, group_count as u32);
    }

    pub(super) fn take_due_probe(&mut self, now: MonotonicTime) -> Option<GroupId> {
        self.sweep.take_due_probe(now)
    }

    /// `safe_time` is `u64::MAX` for a paired group.
    pub(super) fn record_passed_probe(&mut self, now: MonotonicTime, group_id: GroupId, safe_time: u64) {
        self.sweep.record_passed_probe(now, group_id, safe_time);
    }

    /// Returns the lowest safe time of the last sweep.
    pub fn find_safe_time(&self) -> Option<u64> {
        Some(self.sweep.find_result_after(MonotonicTime(0))?.safe_time)
    }

    pub fn record_recovery(&mut self, now: MonotonicTime) {
        self.recovery_seen_at = now;
    }

    /// Returns whether a sweep has found every group checked since the last forced recovery.
    pub fn is_recovery_repaired(&self) -> bool {
        self.sweep.has_passed_all_groups_after(self.recovery_seen_at)
    }

    pub fn get_exposed_record(&self, group_id: GroupId) -> Option<&ExposedRecord> {
        self.exposed_records.get(&group_id)
    }

    pub fn set_exposed_record(&mut self, group_id: GroupId, record: Option<ExposedRecord>) {
        match record {
            Some(record) => self.exposed_records.insert(group_id, record),
            None => self.exposed_records.remove(&group_id),
        };
    }

    pub fn add_pending_probe(&mut self, address: ReplyAddress, probe: PendingProbe) {
        self.pending_probes.push((address, probe));
    }

    pub fn take_pending_probes(&mut self) -> Vec<(ReplyAddress, PendingProbe)> {
        mem::take(&mut self.pending_probes)
    }
}
