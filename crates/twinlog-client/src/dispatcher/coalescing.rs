//! Lets the calls of a busy connection share a message. journal/clients/client-cost.md has the measurements.
//!
//! A message costs both ends several times as much as a call in it. With few calls in flight no call waits, and below 4,000
//! calls per second to one node, fewer than 16 count as few.

const RATE_PERIOD_MS: u64 = 4;
/// A batch has the calls of 0.5 ms.
const BATCHES_PER_PERIOD: usize = 8;
/// The unanswered calls divided by this limit a batch too, so that the wait is a small part of the latency.
const MIN_BATCHES_IN_FLIGHT: usize = 3;
/// A slow node gets larger batches, up to the calls of one period. They delay a call by an eighth of its latency at most, and
/// lower the load that probably causes it (journal/node/transfers-through-a-cut.md).
const MAX_BATCHES_IN_FLIGHT: usize = 8;

/// Measures the rate of calls to one node.
#[derive(Default)]
pub struct Coalescing {
    period_index: u64,
    current_call_count: usize,
    previous_call_count: usize,
}

impl Coalescing {
    pub fn record_call(&mut self, now_ms: u64) {
        let period_index = now_ms / RATE_PERIOD_MS;
        if period_index != self.period_index {
            let previous_call_count = if period_index == self.period_index + 1 { self.current_call_count } else { 0 };
            *self = Self { period_index, current_call_count: 0, previous_call_count };
        }
        self.current_call_count += 1;
    }

    /// Returns the number of queued calls that are sent at once, while `in_flight_count` others wait for their replies.
    pub fn get_batch_size(&self, in_flight_count: usize) -> usize {
        let usual_size = (self.previous_call_count / BATCHES_PER_PERIOD).min(in_flight_count / MIN_BATCHES_IN_FLIGHT);
        usual_size.max(self.previous_call_count.min(in_flight_count / MAX_BATCHES_IN_FLIGHT))
    }

    /// Returns for how long an incomplete batch waits, which is about the time that `batch_size` calls take to arrive.
    pub fn get_max_wait_ms(&self, batch_size: usize) -> u64 {
        (batch_size as u64 * RATE_PERIOD_MS / self.previous_call_count.max(1) as u64).max(1)
    }
}
