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
/// Most samples must be late for this long, which the backlog of a pause is not.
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
    /// If this call completes a sample, returns whether the connection is late.
    pub fn record_call(&mut self, is_cancelled: bool) -> Option<bool> {
        self.call_count += 1;
        self.cancelled_count += u32::from(is_cancelled);
        (self.call_count == SAMPLE_CALL_COUNT).then(|| std::mem::take(self).cancelled_count > SAMPLE_CALL_COUNT / 2)
    }
}

#[derive(Clone, Copy)]
struct Overload {
    start_time: Instant,
    last_late_time: Instant,
    /// The late samples since `start_time`, minus the others.
    late_excess: u64,
}

impl Overload {
    fn is_shedding(self) -> bool {
        self.last_late_time - self.start_time >= MIN_OVERLOAD_DURATION
    }

    fn has_ended(self, now: Instant) -> bool {
        let gap = now - self.last_late_time;
        if self.is_shedding() { gap > SHEDDING_TIMEOUT } else { gap > MAX_SAMPLE_GAP || self.late_excess == 0 }
    }
}

/// Combines the samples of all connections.
#[derive(Default)]
pub(super) struct OverloadDetector(Mutex<Option<Overload>>);

impl OverloadDetector {
    /// Returns true if the connection of the sample must be shed.
    pub fn record_sample(&self, is_late: bool, now: Instant) -> bool {
        let mut state = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        state.take_if(|overload| overload.has_ended(now));
        let overload = state.get_or_insert(Overload { start_time: now, last_late_time: now, late_excess: 0 });
        overload.late_excess = overload.late_excess.saturating_add_signed(if is_late { 1 } else { -1 });
        if is_late {
            overload.last_late_time = now;
        }
        is_late && overload.is_shedding()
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
            let late_samples =
                (0..10 * SAMPLE_CALL_COUNT).filter(|index| sample.record_call(index % period != 0) == Some(true));
            assert_eq!(late_samples.count(), expected_count);
        }
    }

    #[test]
    fn only_a_lasting_overload_sheds_connections() {
        let (detector, start_time) = (OverloadDetector::default(), Instant::now());
        let times_s = [0, 1, 2, 4, 5, 6, 7, 16, 27, 28];
        let is_shed = |time_s: &u64| detector.record_sample(true, start_time + Duration::from_secs(*time_s));
        assert_eq!(times_s.into_iter().filter(is_shed).collect::<Vec<_>>(), [7, 16]);
    }

    #[test]
    fn short_stalls_of_a_link_shed_no_connection() {
        let (detector, start_time) = (OverloadDetector::default(), Instant::now());
        let is_shed =
            |index: u32| detector.record_sample(index % 8 < 3, start_time + index * Duration::from_millis(100));
        assert!(!(0..1000).any(is_shed));
    }
}
