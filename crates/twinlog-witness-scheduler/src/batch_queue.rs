//! Answers many requests with one upstream call: the part of a relay, or of a process of the CAS service, that does no I/O.

use std::{collections::VecDeque, time::Duration};

use twinlog_consensus::MonotonicTime;

/// While a batch is unanswered, the next one starts after this fraction of the round trip.
const BATCHES_PER_ROUND_TRIP: u32 = 4;
/// Overlapping batches are at least this far apart, because the packets of more would delay all others by more than they save.
const MIN_OVERLAP_SPACING: Duration = Duration::from_millis(1);
/// The end of an outage delays a request by at most this.
const MAX_OVERLAP_SPACING: Duration = Duration::from_millis(50);

/// Collects requests, and decides when they start as one batch.
///
/// A batch takes its requests out of the queue before its upstream call is sent, so no request can get the reply to a call
/// that began before it arrived (promise 4). The rate of batches follows the upstream latency and not the rate of requests.
pub struct BatchQueue<T> {
    requests: Vec<T>,
    min_spacing: Duration,
    last_start_time: Option<MonotonicTime>,
    /// The start times of the batches that are later than every completed one, in ascending order.
    pending_start_times: VecDeque<MonotonicTime>,
    /// Follows a lower latency at once, and a higher one slowly.
    round_trip: Duration,
}

impl<T> BatchQueue<T> {
    /// Creates an empty queue whose batches start at least `min_spacing` apart.
    pub fn new(min_spacing: Duration) -> Self {
        Self {
            requests: Vec::new(),
            min_spacing,
            last_start_time: None,
            pending_start_times: VecDeque::new(),
            round_trip: Duration::ZERO,
        }
    }

    pub fn add_request(&mut self, request: T) {
        self.requests.push(request);
    }

    /// Returns the requests of a batch that starts at `now`, if one is due.
    pub fn poll_batch(&mut self, now: MonotonicTime) -> Option<Vec<T>> {
        self.get_next_deadline().filter(|deadline| *deadline <= now)?;
        self.last_start_time = Some(now);
        self.pending_start_times.push_back(now);
        Some(std::mem::take(&mut self.requests))
    }

    /// Reports that the batch of `start_time` has been answered or has failed.
    pub fn complete_batch(&mut self, now: MonotonicTime, start_time: MonotonicTime) {
        let latency = now.duration_since(start_time);
        self.round_trip = latency.min((self.round_trip * 7 + latency) / 8);
        self.pending_start_times.retain(|time| *time > start_time);
    }

    /// Returns when the next batch is due, or `None` if no request waits.
    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        if self.requests.is_empty() {
            return None;
        }
        let Some(last_start_time) = self.last_start_time else { return Some(MonotonicTime::default()) };
        // While the upstream is silent, the spacing grows geometrically, so that few batches are in flight.
        let overlap_spacing = self.pending_start_times.front().map_or(Duration::ZERO, |first_start_time| {
            let round_trip = self.round_trip.max(last_start_time.duration_since(*first_start_time));
            (round_trip / BATCHES_PER_ROUND_TRIP).clamp(MIN_OVERLAP_SPACING, MAX_OVERLAP_SPACING)
        });
        Some(last_start_time + overlap_spacing.max(self.min_spacing))
    }
}
