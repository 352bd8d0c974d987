//! Sheds connections while the node reads unary calls only after their clients have cancelled them.
//!
//! Accepting and discarding such calls can take the whole CPU, and each causes a retry. The calls of a connection that
//! is not read cost nothing, so those of the other connections succeed (journal/bug-unary-retries-collapse-node.md).

use std::{
    sync::{Mutex, PoisonError},
    time::{Duration, Instant},
};

/// A connection is late if more than half of this many consecutive calls arrive together with their cancellation.
const SAMPLE_CALL_COUNT: u32 = 64;
/// Connections must be late for this long, which the backlog of a pause is not.
const MIN_OVERLOAD_DURATION: Duration = Duration::from_secs(3);
/// The longest time without a late connection within [`MIN_OVERLOAD_DURATION`].
const MAX_SAMPLE_GAP: Duration = Duration::from_secs(1);
/// Shedding ends after this long without a late connection.
const SHEDDING_TIMEOUT: Duration = Duration::from_secs(10);

/// The recent calls of one connection.
#[derive(Default)]
pub(super) struct CallSample {
    call_count: u32,
    cancelled_count: u32,
}

impl CallSample {
    /// Returns true if this call completes a sample that shows the connection to be late.
    pub fn record_call(&mut self, is_cancelled: bool) -> bool {
        self.call_count += 1;
        self.cancelled_count += u32::from(is_cancelled);
        self.call_count == SAMPLE_CALL_COUNT && std::mem::take(self).cancelled_count > SAMPLE_CALL_COUNT / 2
    }
}

/// The times of the first and the last late sample of the node's current overload.
#[derive(Default)]
pub(super) struct OverloadDetector(Mutex<Option<(Instant, Instant)>>);

impl OverloadDetector {
    /// Returns true if the late connection must be shed.
    pub fn record_late_connection(&self, now: Instant) -> bool {
        let mut times = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let is_current = |(start_time, last_time): &(Instant, Instant)| {
            let is_shedding = *last_time - *start_time >= MIN_OVERLOAD_DURATION;
            now - *last_time <= if is_shedding { SHEDDING_TIMEOUT } else { MAX_SAMPLE_GAP }
        };
        let start_time = times.filter(is_current).map_or(now, |(start_time, _)| start_time);
        *times = Some((start_time, now));
        now - start_time >= MIN_OVERLOAD_DURATION
    }
}

/// Returns how long a shed connection stays open and unread, which keeps its client from opening another.
pub(super) fn draw_shedding_delay() -> Duration {
    Duration::from_millis(rand::random_range(2000..8000))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connection_is_late_only_if_most_of_its_calls_are_cancelled() {
        for (period, expected_count) in [(1, 0), (2, 0), (4, 10)] {
            let mut sample = CallSample::default();
            let late_samples = (0..10 * SAMPLE_CALL_COUNT).filter(|index| sample.record_call(index % period != 0));
            assert_eq!(late_samples.count(), expected_count);
        }
    }

    #[test]
    fn only_a_lasting_overload_sheds_connections() {
        let (detector, start_time) = (OverloadDetector::default(), Instant::now());
        let times_s = [0, 1, 2, 4, 5, 6, 7, 16, 27, 28];
        let is_shed = |time_s: &u64| detector.record_late_connection(start_time + Duration::from_secs(*time_s));
        assert_eq!(times_s.into_iter().filter(is_shed).collect::<Vec<_>>(), [7, 16]);
    }
}
