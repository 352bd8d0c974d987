//! Lets the writes for which no client waits share the flush of a later write (journal/ledger/shared-flushes.md).

use std::time::Duration;

use twinlog_core::MonotonicTime;

/// The longest wait of a deferrable write for the start of its flush. At 500 other writes per second, 5% wait this long.
const MAX_FLUSH_DELAY: Duration = Duration::from_millis(6);
/// No write waits beyond this time after the last urgent one, because an idle node has no flush to share.
const MAX_IDLE_TIME: Duration = Duration::from_millis(20);

/// Classifies the writes that are in no flush yet.
#[derive(Default)]
pub(super) struct FlushDeferral {
    /// Set while new writes are deferrable.
    is_deferring: bool,
    /// Which kinds of writes have followed the last poll.
    has_new_deferrable_write: bool,
    has_new_urgent_write: bool,
    were_polled_writes_deferrable: bool,
    /// When the next flush must start. `None` if no write that a poll has seen waits for it.
    flush_deadline: Option<MonotonicTime>,
    /// [`MAX_IDLE_TIME`] after the last urgent write.
    idle_at: MonotonicTime,
}

impl FlushDeferral {
    pub fn set_deferring(&mut self, is_deferring: bool) {
        self.is_deferring = is_deferring;
    }

    pub fn record_write(&mut self) {
        self.has_new_deferrable_write |= self.is_deferring;
        self.has_new_urgent_write |= !self.is_deferring;
    }

    /// Returns whether writes have followed the last poll, and all of them are deferrable.
    pub fn are_new_writes_deferrable(&self) -> bool {
        self.has_new_deferrable_write && !self.has_new_urgent_write
    }

    /// Returns [`Self::are_new_writes_deferrable`] as of the last poll.
    pub fn were_polled_writes_deferrable(&self) -> bool {
        self.were_polled_writes_deferrable
    }

    /// Returns when the next flush must start, if a write waits for it.
    pub fn poll_flush_deadline(&mut self, now: MonotonicTime) -> Option<MonotonicTime> {
        self.were_polled_writes_deferrable = self.are_new_writes_deferrable();
        if std::mem::take(&mut self.has_new_urgent_write) {
            (self.flush_deadline, self.idle_at) = (Some(now), now + MAX_IDLE_TIME);
        }
        if std::mem::take(&mut self.has_new_deferrable_write) {
            self.flush_deadline.get_or_insert(self.idle_at.min(now + MAX_FLUSH_DELAY));
        }
        self.flush_deadline
    }

    /// Follows the start of a flush with all writes.
    pub fn record_flush_start(&mut self) {
        self.flush_deadline = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_time(time_ms: u64) -> MonotonicTime {
        MonotonicTime(0) + Duration::from_millis(time_ms)
    }

    /// Makes one write at `time_ms`, and returns the deadline of its flush.
    fn write_record(deferral: &mut FlushDeferral, time_ms: u64, is_deferrable: bool) -> MonotonicTime {
        deferral.set_deferring(is_deferrable);
        deferral.record_write();
        assert_eq!(deferral.are_new_writes_deferrable(), is_deferrable);
        deferral.poll_flush_deadline(get_time(time_ms)).unwrap()
    }

    #[test]
    fn deferrable_write_waits_for_the_next_urgent_one_and_no_later_write_prolongs_that() {
        let mut deferral = FlushDeferral::default();
        assert_eq!(write_record(&mut deferral, 100, false), get_time(100));
        assert_eq!(write_record(&mut deferral, 101, true), get_time(100));
        deferral.record_flush_start();
        assert_eq!([102, 104].map(|time_ms| write_record(&mut deferral, time_ms, true)), [get_time(108); 2]);
        assert_eq!(write_record(&mut deferral, 105, false), get_time(105));
    }

    #[test]
    fn idle_node_defers_no_write() {
        let mut deferral = FlushDeferral::default();
        write_record(&mut deferral, 100, false);
        deferral.record_flush_start();
        assert_eq!(deferral.poll_flush_deadline(get_time(110)), None);
        assert!(write_record(&mut deferral, 120, true) <= get_time(120));
    }
}
