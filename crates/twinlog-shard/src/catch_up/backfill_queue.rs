//! Paces the committed entries that this node's leaders send to holders (T6).
//!
//! One group at a time has one part in flight, because a tail protects nothing until its last part has arrived.

use std::collections::BTreeSet;
use std::time::Duration;

use twinlog_consensus::{GroupId, LogIndex, MonotonicTime};
use twinlog_core::Backoff;
use twinlog_storage::ReadId;

/// A holder that has not accepted a part within this time has refused it.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(1);
/// Each read delays the compaction of its group by 30 s, so a full holder is soon asked more rarely than that.
const FAILURE_BACKOFF: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(120));

/// The part that is being read or sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum BackfillPhase {
    #[default]
    Idle,
    Reading(ReadId),
    /// The part is complete once the base is no longer `base_index`.
    Sent {
        base_index: LogIndex,
    },
}

/// The groups whose tails do not reach back to the logs of their peers.
#[derive(Default)]
pub(crate) struct BackfillQueue {
    group_ids: BTreeSet<GroupId>,
    /// The current group if it is in `group_ids`, and otherwise the previous one.
    current_group_id: Option<GroupId>,
    phase: BackfillPhase,
    /// When the next part may start.
    next_part_at: MonotonicTime,
    /// When the rack link allows that, after a part that has crossed it.
    link_ready_at: MonotonicTime,
    sent_at: MonotonicTime,
    failure_count: u32,
}

impl BackfillQueue {
    pub fn add_group(&mut self, group_id: GroupId) {
        self.group_ids.insert(group_id);
    }

    pub fn remove_current_group(&mut self) {
        if let Some(group_id) = self.current_group_id {
            self.group_ids.remove(&group_id);
        }
        self.phase = BackfillPhase::Idle;
    }

    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        match self.phase {
            BackfillPhase::Idle => (!self.group_ids.is_empty()).then_some(self.next_part_at.max(self.link_ready_at)),
            BackfillPhase::Reading(_) => None,
            BackfillPhase::Sent { .. } => Some(self.sent_at + ACKNOWLEDGEMENT_TIMEOUT),
        }
    }

    /// Returns the group that may start a part now.
    pub fn poll_group(&mut self, now: MonotonicTime) -> Option<GroupId> {
        self.get_next_deadline().filter(|deadline| *deadline <= now)?;
        if self.phase != BackfillPhase::Idle {
            self.record_failure(now);
            return None;
        }
        if self.current_group_id.is_none_or(|group_id| !self.group_ids.contains(&group_id)) {
            self.select_next_group();
        }
        self.current_group_id
    }

    pub fn start_read(&mut self, read_id: ReadId) {
        self.phase = BackfillPhase::Reading(read_id);
    }

    /// Returns the current group if `read_id` is its read.
    pub fn finish_read(&mut self, read_id: ReadId) -> Option<GroupId> {
        let group_id = self.current_group_id.filter(|_| self.phase == BackfillPhase::Reading(read_id))?;
        self.phase = BackfillPhase::Idle;
        Some(group_id)
    }

    /// Delays the next part by at least `duration`.
    pub fn delay_next_part(&mut self, now: MonotonicTime, duration: Duration) {
        self.next_part_at = self.next_part_at.max(now + duration);
    }

    pub fn await_rack_link(&mut self, ready_at: MonotonicTime) {
        self.link_ready_at = ready_at;
    }

    /// Ends that wait at `ready_at`, if the link's rate has grown meanwhile.
    pub fn shorten_link_wait(&mut self, ready_at: MonotonicTime) {
        self.link_ready_at = self.link_ready_at.min(ready_at);
    }

    pub fn await_base(&mut self, now: MonotonicTime, base_index: LogIndex) {
        (self.phase, self.sent_at) = (BackfillPhase::Sent { base_index }, now);
    }

    /// Returns the group whose part is in flight, and the base of its tail before that part.
    pub fn get_sent_part(&self) -> Option<(GroupId, LogIndex)> {
        let BackfillPhase::Sent { base_index } = self.phase else { return None };
        Some((self.current_group_id?, base_index))
    }

    pub fn complete_part(&mut self) {
        (self.phase, self.failure_count) = (BackfillPhase::Idle, 0);
    }

    /// Turns to the next group. The pause grows only after every group has failed.
    pub fn record_failure(&mut self, now: MonotonicTime) {
        self.failure_count = self.failure_count.saturating_add(1);
        let round_count = self.failure_count.div_ceil(self.group_ids.len().max(1) as u32);
        self.next_part_at = now + FAILURE_BACKOFF.with_failure_count(round_count).get_delay();
        self.phase = BackfillPhase::Idle;
        self.select_next_group();
    }

    /// Ends the pause after a failure, because a tail has another holder or connection.
    pub fn reset_failures(&mut self) {
        if std::mem::take(&mut self.failure_count) > 0 {
            self.next_part_at = MonotonicTime(0);
        }
    }

    fn select_next_group(&mut self) {
        let first_id = GroupId(self.current_group_id.map_or(0, |group_id| group_id.0 + 1));
        self.current_group_id = self.group_ids.range(first_id..).next().or(self.group_ids.first()).copied();
    }
}
