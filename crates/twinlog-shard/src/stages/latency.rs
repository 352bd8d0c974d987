//! Two summaries of latency samples: a histogram of all of them, and the latency that has lasted for several seconds.

use std::collections::VecDeque;
use std::time::Duration;

use twinlog_consensus::MonotonicTime;
use twinlog_proto::limits::LATENCY_BOUNDS_US;
use twinlog_proto::v1 as api;

const WINDOW_DURATION: Duration = Duration::from_secs(1);
const WINDOW_COUNT: usize = 5;

/// Counts samples by [`LATENCY_BOUNDS_US`].
#[derive(Default)]
pub(super) struct LatencyHistogram {
    counts: [u64; LATENCY_BOUNDS_US.len() + 1],
    sum_us: u64,
}

impl LatencyHistogram {
    pub fn record_sample(&mut self, duration: Duration) {
        let duration_us = duration.as_micros() as u64;
        let bucket_index = LATENCY_BOUNDS_US.partition_point(|bound_us| *bound_us < duration_us);
        self.counts[bucket_index] += 1;
        self.sum_us += duration_us;
    }
}

impl From<&LatencyHistogram> for api::LatencyHistogram {
    fn from(histogram: &LatencyHistogram) -> Self {
        Self { upper_bounds_us: LATENCY_BOUNDS_US.into(), counts: histogram.counts.into(), sum_us: histogram.sum_us }
    }
}

/// The lowest mean of the last few seconds that had samples. A pause or a burst raises only some of those means.
///
/// An idle period keeps the value, so a slow node does not look healthy once its replicas have left.
#[derive(Default)]
pub(super) struct SustainedLatency {
    means: VecDeque<Duration>,
    window_end: MonotonicTime,
    sum: Duration,
    sample_count: u32,
}

impl SustainedLatency {
    pub fn record_sample(&mut self, now: MonotonicTime, duration: Duration) {
        self.sum += duration;
        self.sample_count += 1;
        if now < self.window_end {
            return;
        }
        self.means.push_front(self.sum / self.sample_count);
        self.means.truncate(WINDOW_COUNT);
        self.window_end = now + WINDOW_DURATION;
        self.sum = Duration::ZERO;
        self.sample_count = 0;
    }

    /// Returns `None` until enough seconds have had samples.
    pub fn get_microseconds(&self) -> Option<u64> {
        let lowest_mean = self.means.iter().min().filter(|_| self.means.len() == WINDOW_COUNT)?;
        Some(lowest_mean.as_micros() as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the sustained latency in milliseconds after one sample per second.
    fn compute_sustained_ms(samples_ms: &[u64]) -> Option<u64> {
        let mut latency = SustainedLatency::default();
        for (time_s, sample_ms) in (0..).zip(samples_ms) {
            latency.record_sample(MonotonicTime(0) + Duration::from_secs(time_s), Duration::from_millis(*sample_ms));
        }
        latency.get_microseconds().map(|latency_us| latency_us / 1000)
    }

    #[test]
    fn latency_is_sustained_only_after_five_slow_seconds() {
        assert_eq!(compute_sustained_ms(&[30; 4]), None);
        assert_eq!(compute_sustained_ms(&[1, 900, 30, 30, 30]), Some(1));
        assert_eq!(compute_sustained_ms(&[1, 900, 30, 30, 30, 30]), Some(30));
        assert_eq!(compute_sustained_ms(&[30, 30, 30, 30, 30, 1]), Some(1));
    }

    #[test]
    fn bucket_includes_its_upper_bound() {
        let mut histogram = LatencyHistogram::default();
        for duration_us in [LATENCY_BOUNDS_US[0], LATENCY_BOUNDS_US[0] + 1, 60_000_000] {
            histogram.record_sample(Duration::from_micros(duration_us));
        }
        assert_eq!([histogram.counts[0], histogram.counts[1], histogram.counts[LATENCY_BOUNDS_US.len()]], [1; 3]);
    }
}
