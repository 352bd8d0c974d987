//! Lets a leader log its own entries together with that of a call, so that they share its frame and its acknowledgement
//! (journal/ledger/shared-flushes.md).

use std::time::Duration;

use twinlog_consensus::{LogIndex, MonotonicTime};

use crate::channels::InboxWait;

/// The deliveries for a group that has had no other entry for this long do not wait.
const MAX_IDLE_TIME: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct EntrySharing {
    /// The end of the log after the last step of the ledger.
    seen_index: LogIndex,
    /// [`MAX_IDLE_TIME`] after the last entry that no such step has logged.
    idle_at: MonotonicTime,
    inbox_wait: Option<InboxWait>,
}

impl EntrySharing {
    /// Returns whether an entry has followed [`Self::finish_step`], which the current loop iteration will replicate.
    pub fn has_new_entry(&self, last_index: LogIndex) -> bool {
        last_index > self.seen_index
    }

    /// Returns whether the inbox waits after a new delivery. `can_wait` is set if none of its deliveries is urgent.
    pub fn delay_inbox(&mut self, now: MonotonicTime, can_wait: bool, start_wait: impl FnOnce() -> InboxWait) -> bool {
        self.inbox_wait =
            self.inbox_wait.filter(|_| can_wait).or_else(|| (can_wait && now < self.idle_at).then(start_wait));
        self.inbox_wait.is_some()
    }

    /// Returns false if no step at `now` can log the inbox.
    pub fn may_log_inbox(&self, now: MonotonicTime) -> bool {
        self.inbox_wait.is_none_or(|wait| now >= wait.share_at)
    }

    /// Starts a step, and returns whether that logs the inbox.
    pub fn poll_inbox(&mut self, now: MonotonicTime, last_index: LogIndex) -> bool {
        let has_new_entry = self.has_new_entry(last_index);
        if has_new_entry {
            self.idle_at = now + MAX_IDLE_TIME;
        }
        self.inbox_wait.take_if(|wait| now >= if has_new_entry { wait.share_at } else { wait.due_at });
        self.inbox_wait.is_none()
    }

    pub fn finish_step(&mut self, last_index: LogIndex) {
        self.seen_index = last_index;
    }
}

#[cfg(test)]
mod tests {
    use twinlog_consensus::GroupId;

    use super::*;
    use crate::channels::NodeChannels;

    /// Each step has a time in ms, the end of the log, whether a new delivery can wait, and whether the inbox must be logged.
    fn check_steps(iteration_call_count: u64, steps: &[(u64, u64, Option<bool>, bool)]) {
        let (mut sharing, mut channels) = (EntrySharing::default(), NodeChannels::default());
        channels.record_iteration(iteration_call_count);
        for &(time_ms, last_index, can_wait, is_expected) in steps {
            let now = MonotonicTime(0) + Duration::from_millis(time_ms);
            if let Some(can_wait) = can_wait {
                sharing.delay_inbox(now, can_wait, || channels.add_waiting_inbox(now, GroupId(0)));
            }
            assert_eq!(sharing.poll_inbox(now, LogIndex(last_index)), is_expected, "{time_ms} ms");
            sharing.finish_step(LogIndex(last_index));
        }
    }

    #[test]
    fn inbox_waits_for_an_entry_or_its_deadline_unless_it_is_urgent_or_the_group_is_idle() {
        let steps = [
            (100, 1, Some(false), true),
            (101, 1, Some(true), false),
            (105, 1, Some(true), false),
            (106, 1, None, true),
            (110, 1, Some(true), false),
            (111, 2, None, true),
            (112, 2, Some(true), false),
            (113, 2, Some(false), true),
            (361, 2, Some(true), true),
        ];
        check_steps(20, &steps);
    }

    #[test]
    fn inbox_of_a_saturated_node_waits_longer_and_joins_no_early_entry() {
        let steps = [
            (100, 1, None, true),
            (101, 2, Some(true), false),
            (128, 3, None, false),
            (129, 4, None, true),
            (130, 4, Some(true), false),
            (189, 4, None, false),
            (190, 4, None, true),
            (191, 4, Some(true), false),
            (192, 4, Some(false), true),
        ];
        check_steps(240, &steps);
    }
}
