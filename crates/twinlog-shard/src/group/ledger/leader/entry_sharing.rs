//! Lets a leader log its own entries together with that of a call, so that they share its frame and its acknowledgement
//! (journal/ledger/shared-flushes.md).

use std::time::Duration;

use twinlog_consensus::{LogIndex, MonotonicTime};

/// For how long deliveries wait for another entry. The node may add its `INBOX_SLACK`.
const MAX_INBOX_DELAY: Duration = Duration::from_millis(5);
/// The deliveries for a group that has had no other entry for this long do not wait.
const MAX_IDLE_TIME: Duration = Duration::from_millis(250);

/// When a leader logs the deliveries of its inbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum InboxSchedule {
    Now,
    /// The caller must poll again at this time.
    StartWait(MonotonicTime),
    ContinueWait,
}

#[derive(Default)]
pub(super) struct EntrySharing {
    /// The end of the log after the last step of the ledger.
    seen_index: LogIndex,
    /// [`MAX_IDLE_TIME`] after the last entry that no such step has logged.
    idle_at: MonotonicTime,
    inbox_due_at: Option<MonotonicTime>,
}

impl EntrySharing {
    /// Returns whether an entry has followed [`Self::finish_step`], which the current loop iteration will replicate.
    pub fn has_new_entry(&self, last_index: LogIndex) -> bool {
        last_index > self.seen_index
    }

    /// Starts a step. `can_wait` is set if the inbox has deliveries, and none of them is urgent.
    pub fn poll_inbox(&mut self, now: MonotonicTime, last_index: LogIndex, can_wait: bool) -> InboxSchedule {
        let has_new_entry = self.has_new_entry(last_index);
        if has_new_entry {
            self.idle_at = now + MAX_IDLE_TIME;
        }
        if has_new_entry || !can_wait || now >= self.inbox_due_at.unwrap_or(self.idle_at) {
            self.inbox_due_at = None;
            return InboxSchedule::Now;
        }
        match self.inbox_due_at {
            Some(_) => InboxSchedule::ContinueWait,
            None => InboxSchedule::StartWait(*self.inbox_due_at.insert(now + MAX_INBOX_DELAY)),
        }
    }

    pub fn finish_step(&mut self, last_index: LogIndex) {
        self.seen_index = last_index;
    }
}

#[cfg(test)]
mod tests {
    use super::InboxSchedule::{ContinueWait, Now, StartWait};
    use super::*;

    #[test]
    fn inbox_waits_for_an_entry_or_its_deadline_unless_it_is_urgent_or_the_group_is_idle() {
        let get_time = |time_ms| MonotonicTime(0) + Duration::from_millis(time_ms);
        let mut sharing = EntrySharing::default();
        for (time_ms, last_index, can_wait, expected) in [
            (100, 1, false, Now),
            (101, 1, true, StartWait(get_time(106))),
            (105, 1, true, ContinueWait),
            (106, 1, true, Now),
            (110, 1, true, StartWait(get_time(115))),
            (111, 2, true, Now),
            (112, 2, true, StartWait(get_time(117))),
            (113, 2, false, Now),
            (361, 2, true, Now),
        ] {
            assert_eq!(sharing.poll_inbox(get_time(time_ms), LogIndex(last_index), can_wait), expected, "{time_ms} ms");
            sharing.finish_step(LogIndex(last_index));
        }
    }
}
