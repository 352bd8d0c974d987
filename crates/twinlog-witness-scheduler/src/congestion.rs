//! The round trip estimate and the concurrency window of the register scheduler.

use std::time::Duration;

use twinlog_consensus::MonotonicTime;

/// Latency below this much above twice the minimum is not taken as queueing in the store.
const QUEUEING_TOLERANCE: Duration = Duration::from_millis(100);

/// A latency above twice the estimate plus this much may be an outage.
const OUTLIER_MARGIN: Duration = Duration::from_millis(100);
/// Only a request that is sent this soon after an outlier can confirm it. A later one may meet another outage.
const CONFIRMATION_PERIOD: Duration = Duration::from_secs(1);

/// Returns for how long the first requests of `node_count` nodes in a rack cut can queue in a healthy store: about three for each
/// node, at 30,000 per second.
///
/// A node that repeats a request or opens a connection within this time only lengthens that queue. With 1,950 nodes, such
/// requests delayed the store's own heartbeats until it lost its leader (journal/witness/storm-amplification.md).
pub fn get_storm_duration(node_count: usize) -> Duration {
    Duration::from_micros(100) * node_count as u32
}

/// Returns for how long a write can wait behind the fences of that cut. A read overtakes it meanwhile, and so shows no loss.
pub(super) fn get_storm_write_duration(node_count: usize) -> Duration {
    get_storm_duration(node_count) * 4
}

/// A moving average of the store's latency that no outage enters.
///
/// A request that waits out an outage looks like one to a slow store. But an outage has ended when the first
/// such reply arrives, and a slow store is still slow. So a much higher latency counts only once a request
/// that was sent after that reply is slow too.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct RoundTripEstimate {
    average: Option<Duration>,
    outliers: Option<Outliers>,
}

/// Slow replies to requests that were all sent before the first of these replies arrived.
#[derive(Clone, Copy, Debug)]
struct Outliers {
    first_reply_time: MonotonicTime,
    last_reply_time: MonotonicTime,
    min_latency: Duration,
}

impl RoundTripEstimate {
    const INITIAL: Duration = Duration::from_millis(10);

    /// Accounts for a reply that arrives at `now`.
    pub fn record_reply(&mut self, now: MonotonicTime, sent_at: MonotonicTime) {
        let latency = now.duration_since(sent_at);
        let overlapping_outliers = self.outliers.filter(|outliers| sent_at < outliers.first_reply_time);
        if latency <= self.get_value() * 2 + OUTLIER_MARGIN {
            self.outliers = overlapping_outliers;
            self.add_sample(latency);
            return;
        }
        if let Some(outliers) = overlapping_outliers {
            let min_latency = outliers.min_latency.min(latency);
            self.outliers = Some(Outliers { last_reply_time: now, min_latency, ..outliers });
            return;
        }
        if let Some(earlier) = self.outliers
            && sent_at <= earlier.last_reply_time + CONFIRMATION_PERIOD
        {
            self.average = Some(latency.min(earlier.min_latency));
        }
        self.outliers = Some(Outliers { first_reply_time: now, last_reply_time: now, min_latency: latency });
    }

    /// Rises quickly and falls slowly, because the back-offs and timeouts that depend on it are most harmful
    /// when too short. But one fast reply shows that a very slow period is over.
    fn add_sample(&mut self, sample: Duration) {
        self.average = Some(match self.average {
            None => sample,
            Some(average) if sample > average => (average + sample) / 2,
            Some(average) => ((average * 3 + sample) / 4).min(sample * 4 + OUTLIER_MARGIN),
        });
    }

    pub fn get_value(self) -> Duration {
        self.average.unwrap_or(Self::INITIAL)
    }
}

/// Limits the calls in flight.
///
/// A distant store has a high but constant latency and needs a large window. A saturated store has
/// a latency that rises with the calls in flight, and there a small window keeps the backlog on the
/// node, where it is ordered by priority. So the window compares each latency with the minimum of
/// the current and the previous round, and never with an absolute target. Its own growth raises that minimum round
/// by round, so beyond its initial size it grows only while the latency stays near the lowest one of all rounds.
pub(super) struct Window {
    size: usize,
    initial_size: usize,
    max_size: usize,
    /// A round ends with the first reply to a batch that was sent during it.
    round_start: MonotonicTime,
    /// The minimum latency of the previous and of the current round.
    min_latencies: [Option<Duration>; 2],
    lowest_latency: Duration,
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
            lowest_latency: Duration::MAX,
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
        self.lowest_latency = self.lowest_latency.min(latency);
        let may_grow = self.size < self.initial_size || latency <= self.lowest_latency * 5 / 4 + QUEUEING_TOLERANCE;
        if latency > min_latency * 2 + QUEUEING_TOLERANCE {
            self.decrease(now, sent_at);
        } else if has_backlog && may_grow {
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
