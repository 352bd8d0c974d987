//! Decides when the event loop takes the calls of clients.
//!
//! A write that arrives during a WAL flush waits for the next one anyway. So a busy node leaves calls queued until the
//! flush ends. They then wake no thread, and share the frames that acknowledge the flush (`journal/call-batching.md`).

use std::time::Duration;

use twinlog_consensus::MonotonicTime;

/// A node is busy if it has taken [`MIN_BUSY_EVENT_COUNT`] events of clients within this time.
const RATE_WINDOW: Duration = Duration::from_millis(10);
/// Below about two events per flush, few would share a frame.
const MIN_BUSY_EVENT_COUNT: usize = 50;
/// Bounds the wait during a slow flush, which would otherwise delay reads and the peer's flush.
const MAX_BATCH_INTERVAL: Duration = Duration::from_micros(400);

#[derive(Default)]
pub(crate) struct CallBatching {
    window_start: MonotonicTime,
    window_event_count: usize,
    previous_window_event_count: usize,
    last_batch_time: MonotonicTime,
}

impl CallBatching {
    /// Records that the event loop has taken `event_count` events of clients at `now`.
    pub fn record_batch(&mut self, now: MonotonicTime, event_count: usize) {
        let elapsed = now.duration_since(self.window_start);
        if elapsed >= RATE_WINDOW {
            self.previous_window_event_count = if elapsed < 2 * RATE_WINDOW { self.window_event_count } else { 0 };
            self.window_start = now;
            self.window_event_count = 0;
        }
        self.window_event_count += event_count;
        self.last_batch_time = now;
    }

    /// Returns until when calls stay queued, or `None` if they are taken at once.
    pub fn get_delay_end(&self, now: MonotonicTime, is_flushing: bool) -> Option<MonotonicTime> {
        let is_busy = self.previous_window_event_count >= MIN_BUSY_EVENT_COUNT;
        let delay_end = self.last_batch_time + MAX_BATCH_INTERVAL;
        (is_flushing && is_busy && now < delay_end).then_some(delay_end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records `batch_count` single events that are `interval` apart, and returns the time of the last.
    fn record_events(batching: &mut CallBatching, interval: Duration, batch_count: u32) -> MonotonicTime {
        for _ in 0..batch_count {
            batching.record_batch(batching.last_batch_time + interval, 1);
        }
        batching.last_batch_time
    }

    #[test]
    fn busy_node_delays_calls_until_the_flush_or_the_interval_ends() {
        let mut batching = CallBatching::default();
        let now = record_events(&mut batching, Duration::from_micros(50), 500);
        assert_eq!(batching.get_delay_end(now, true), Some(now + MAX_BATCH_INTERVAL));
        assert_eq!(batching.get_delay_end(now, false), None);
        assert_eq!(batching.get_delay_end(now + MAX_BATCH_INTERVAL, true), None);
    }

    #[test]
    fn node_with_few_calls_delays_none() {
        let mut batching = CallBatching::default();
        for _ in 0..100 {
            record_events(&mut batching, Duration::from_millis(4), 1);
            let now = record_events(&mut batching, Duration::from_micros(10), 3);
            assert_eq!(batching.get_delay_end(now, true), None);
        }
    }

    #[test]
    fn first_call_after_a_pause_ends_the_delays() {
        let mut batching = CallBatching::default();
        record_events(&mut batching, Duration::from_micros(50), 550);
        let now = record_events(&mut batching, 2 * RATE_WINDOW, 1);
        assert_eq!(batching.get_delay_end(now, true), None);
    }
}
