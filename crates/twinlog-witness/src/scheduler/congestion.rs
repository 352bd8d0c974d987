//! The round trip estimate and the concurrency window of the register scheduler.

use std::time::Duration;

use twinlog_consensus::MonotonicTime;

/// Latency below this much above twice the minimum is not taken as queueing in the store.
const QUEUEING_TOLERANCE: Duration = Duration::from_millis(100);

/// A moving average that rises quickly and falls slowly, because the back-offs and timeouts that
/// depend on it are harmful only when too short.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct RoundTripEstimate(Option<Duration>);

impl RoundTripEstimate {
    const INITIAL: Duration = Duration::from_millis(10);

    pub fn add_sample(&mut self, sample: Duration) {
        self.0 = Some(match self.0 {
            None => sample,
            Some(estimate) if sample > estimate => (estimate + sample) / 2,
            Some(estimate) => (estimate * 3 + sample) / 4,
        });
    }

    pub fn get_value(self) -> Duration {
        self.0.unwrap_or(Self::INITIAL)
    }
}

/// Limits the calls in flight.
///
/// A distant store has a high but constant latency and needs a large window. A saturated store has
/// a latency that rises with the calls in flight, and there a small window keeps the backlog on the
/// node, where it is ordered by priority. So the window compares each latency with the minimum of
/// the current and the previous round, and never with an absolute target.
pub(super) struct Window {
    size: usize,
    initial_size: usize,
    max_size: usize,
    /// A round ends with the first reply to a batch that was sent during it.
    round_start: MonotonicTime,
    /// The minimum latency of the previous and of the current round.
    min_latencies: [Option<Duration>; 2],
    last_decrease: Option<MonotonicTime>,
}

impl Window {
    const MIN_SIZE: usize = 16;

    pub fn new(initial_size: usize, max_size: usize) -> Self {
        Self {
            size: initial_size,
            initial_size,
            max_size,
            round_start: MonotonicTime::default(),
            min_latencies: [None; 2],
            last_decrease: None,
        }
    }

    pub fn get_size(&self) -> usize {
        self.size
    }

    /// Discards the measurements, which are outdated after an idle period or an outage.
    pub fn reset(&mut self) {
        *self = Self::new(self.initial_size, self.max_size);
    }

    /// Accounts for the reply to a batch. `has_backlog` says whether calls wait for the window.
    pub fn record_reply(&mut self, now: MonotonicTime, sent_at: MonotonicTime, call_count: usize, has_backlog: bool) {
        let latency = now.duration_since(sent_at);
        if sent_at >= self.round_start {
            self.round_start = now;
            self.min_latencies = [self.min_latencies[1], None];
        }
        self.min_latencies[1] = Some(self.min_latencies[1].map_or(latency, |minimum| minimum.min(latency)));
        let min_latency = self.min_latencies.into_iter().flatten().min().unwrap_or(latency);
        if latency > min_latency * 2 + QUEUEING_TOLERANCE {
            self.decrease(now, sent_at);
        } else if has_backlog {
            self.size = (self.size + call_count).min(self.max_size);
        }
    }

    /// Halves the window, at most once per round trip.
    pub fn decrease(&mut self, now: MonotonicTime, sent_at: MonotonicTime) {
        if self.last_decrease.is_none_or(|last_decrease| sent_at >= last_decrease) {
            self.last_decrease = Some(now);
            self.size = (self.size / 2).max(Self::MIN_SIZE.min(self.initial_size));
        }
    }
}
