//! The shard's time.

use std::time::{Duration, SystemTime};

use tokio::time::Instant;
use twinlog_core::MonotonicTime;
use twinlog_shard::Now;

const MAX_READ_DURATION: Duration = Duration::from_millis(1);
const MAX_READ_ATTEMPTS: usize = 8;

/// Converts between Tokio's clock and the shard's.
#[derive(Clone, Copy)]
pub(crate) struct Clock {
    origin: Instant,
}

/// A thread that loses its CPU between the reads of the two clocks would take that pause for a step of the wall clock.
fn read_simultaneous_times(read_monotonic: impl Fn() -> Duration, read_unix: impl Fn() -> Duration) -> Now {
    let (mut start_time, mut attempt_count) = (read_monotonic(), 1);
    loop {
        let (unix_time, end_time) = (read_unix(), read_monotonic());
        if end_time - start_time <= MAX_READ_DURATION || attempt_count == MAX_READ_ATTEMPTS {
            return Now { monotonic: MonotonicTime(0) + end_time, unix_ms: unix_time.as_millis() as u64 };
        }
        (start_time, attempt_count) = (end_time, attempt_count + 1);
    }
}

impl Clock {
    pub fn new() -> Self {
        Self { origin: Instant::now() }
    }

    pub fn read_time(self) -> Now {
        read_simultaneous_times(|| self.origin.elapsed(), || SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default())
    }

    /// An `instant` before the clock's creation becomes time 0.
    pub fn convert_from_instant(self, instant: Instant) -> MonotonicTime {
        MonotonicTime(0) + instant.saturating_duration_since(self.origin)
    }

    pub fn convert_to_instant(self, time: MonotonicTime) -> Instant {
        self.origin + Duration::from_nanos(time.0)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn pause_between_the_reads_of_both_clocks_is_no_offset() {
        for paused_read_index in 0..3 {
            let (time, read_count) = (Cell::new(Duration::ZERO), Cell::new(0));
            let read_clock = || {
                let is_paused = read_count.replace(read_count.get() + 1) == paused_read_index;
                time.replace(time.get() + Duration::from_millis(if is_paused { 88 } else { 0 }))
            };
            let now = read_simultaneous_times(read_clock, read_clock);
            assert_eq!(now.unix_ms, now.monotonic.0 / 1_000_000, "pause after read {paused_read_index}");
        }
    }
}
