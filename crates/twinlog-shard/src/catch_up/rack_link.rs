//! Finds this node's share of the rack link from the delay of its queue. journal/protocol/catch-up-pacing.md has the measurements.
//!
//! Hundreds of senders share that queue with the commits and pings of paired groups, and none knows the link's bandwidth. So each
//! raises its rate while its probes arrive without delay, and lowers it when several in a row have waited. Busy machines delay
//! probes too, so that takes time. Meanwhile a node pauses while its echoes are overdue, which bounds the queue.

#[cfg(test)]
mod tests;

use std::time::Duration;

use twinlog_consensus::MonotonicTime;

use super::budget::ByteBudget;
use super::probes::{DelaySample, RecentMinimum};

/// 1,000 senders start with 1 Gbit/s together.
const INITIAL_BYTES_PER_SECOND: f64 = 128e3;
/// 1,000 senders then use 32 Mbit/s.
const MIN_BYTES_PER_SECOND: f64 = 4e3;
const MAX_BYTES_PER_SECOND: f64 = 10e9;
/// One send occupies the node's share of the link for this long, and has at least `MIN_SEND_BYTES`.
const SEND_DURATION: Duration = Duration::from_millis(1);
const MIN_SEND_BYTES: usize = 2 << 10;
/// Below the initial rate, sends shrink to this time instead. On a narrow link, those of all nodes would outlast a ping's timeout.
const MAX_SEND_DURATION: Duration = Duration::from_millis(16);
/// A fragment adds about 40 bytes.
const MIN_NARROW_SEND_BYTES: usize = 256;
const MAX_BURST: Duration = Duration::from_millis(2);
/// Covers the writes of one long loop iteration.
const MAX_REFUNDED_BYTES: usize = 32 << 10;

const PROBE_INTERVAL: Duration = Duration::from_millis(3);
/// The interval until the first queue. On quiet machines, that nearly halves the time in which the rate reaches that of the link.
const FIRST_PROBE_INTERVAL: Duration = Duration::from_millis(1);
/// Keeps the probes, of about 70 bytes each, from filling a narrow link.
const MIN_BYTES_PER_PROBE: f64 = 600.0;
/// A probe has waited if its delay exceeds this plus twice the noise. Busy event loops delay commits as much as probes.
const TARGET_DELAY: Duration = Duration::from_micros(500);
/// The target is at least the time of this many bytes at the node's rate. On a narrow link, a probe waits for whole packets.
const TARGET_QUEUE_BYTES: f64 = 64.0;
/// The first queue must exceed the target by this much, because the noise is hardly measured yet.
const FIRST_QUEUE_MARGIN: Duration = Duration::from_millis(1);
const MAX_NOISE: Duration = Duration::from_millis(8);
const MAX_NOISE_SAMPLE_COUNT: u32 = 16;
/// This many delayed probes in a row show a queue, and one more from `HIGH_NOISE` on.
const CONGESTED_PROBE_COUNT: u32 = 3;
const HIGH_NOISE: Duration = Duration::from_millis(1);
/// The factors for each step of time without delay: until the first queue, after one, and `STEADY_DURATION` after it.
const INITIAL_GROWTH: f64 = 1.25;
const STEADY_GROWTH: f64 = 1.01;
const SEARCH_GROWTH: f64 = 1.04;
const STEADY_DURATION: Duration = Duration::from_millis(145);
/// After this time without delay, the rate is far above that of the last queue, and grows as at first.
const RESTART_DURATION: Duration = Duration::from_millis(245);
/// A step lasts at least from one probe to the next, and the feedback takes at most this many. That bounds the overshoot.
const MAX_STEPS_PER_FEEDBACK: f64 = 3.5;
/// The rate grows only while the sends use this share of it. A sender whose base delay includes a queue sees no other limit.
const MIN_USED_SHARE: f64 = 1.0 / 8.0;
/// Added for each step, so that the shares of the senders converge.
const INCREMENT_BYTES_PER_SECOND: f64 = 2e3;
/// The increment is at most this share of the rate.
const MAX_INCREMENT_SHARE: f64 = 1.0 / 16.0;
/// A queue lowers the rate by the first share, and by a further one that empties it within `DRAIN_DURATION`. One that ends the
/// initial growth halves it.
const MIN_DECREASE: f64 = 0.05;
const MAX_DECREASE: f64 = 0.5;
const DRAIN_DURATION: Duration = Duration::from_millis(60);
/// Above twice this delay, the rate falls in proportion. A queue that stands for seconds would count as the length of the route.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(25);
/// A rate that was not used for this long is no longer known to be safe.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(2);

/// Consecutive probes that have waited.
#[derive(Clone, Copy)]
struct DelayedProbes {
    count: u32,
    min_delay: Duration,
    /// When the first was answered. One stall of an event loop delays all that were sent before.
    first_echo_at: MonotonicTime,
}

pub(super) struct RackLinkPacer {
    budget: ByteBudget,
    /// No send starts later than this, until a further echo has arrived.
    send_deadline: MonotonicTime,
    last_send_at: MonotonicTime,
    last_echo_at: MonotonicTime,
    next_probe_at: MonotonicTime,
    /// Set if a send has used up the budget since the last increase. Otherwise a higher rate would be untested.
    is_rate_limiting: bool,
    /// What was sent since then.
    sent_bytes: usize,
    decreased_at: Option<MonotonicTime>,
    /// For how long the rate has grown since then.
    growth_duration: Duration,
    delayed_probes: Option<DelayedProbes>,
    min_round_trip: RecentMinimum,
    /// A moving average of the samples.
    noise: Duration,
    noise_sample_count: u32,
}

impl Default for RackLinkPacer {
    fn default() -> Self {
        Self {
            budget: ByteBudget::new(INITIAL_BYTES_PER_SECOND, MAX_BURST),
            send_deadline: MonotonicTime(0),
            last_send_at: MonotonicTime(0),
            last_echo_at: MonotonicTime(0),
            next_probe_at: MonotonicTime(0),
            is_rate_limiting: false,
            sent_bytes: 0,
            decreased_at: None,
            growth_duration: Duration::ZERO,
            delayed_probes: None,
            min_round_trip: RecentMinimum::default(),
            noise: Duration::ZERO,
            noise_sample_count: 0,
        }
    }
}

impl RackLinkPacer {
    /// Returns when the rate allows the next send.
    pub fn get_budget_time(&self) -> MonotonicTime {
        self.budget.get_ready_time()
    }

    /// Returns when the next send may start, or `None` if that needs an echo.
    pub fn find_send_time(&self) -> Option<MonotonicTime> {
        Some(self.get_budget_time()).filter(|time| *time <= self.send_deadline)
    }

    /// Returns the size of the next send.
    pub fn get_send_bytes(&mut self, now: MonotonicTime) -> usize {
        self.restart_if_idle(now);
        let count_bytes = |duration: Duration| (self.budget.get_rate() * duration.as_secs_f64()) as usize;
        let min_bytes = count_bytes(MAX_SEND_DURATION).clamp(MIN_NARROW_SEND_BYTES, MIN_SEND_BYTES);
        min_bytes.max(count_bytes(SEND_DURATION)).max(self.budget.get_balance_bytes().min(MAX_REFUNDED_BYTES))
    }

    /// Returns the largest send that cannot be split, if a queue has recently limited the rate.
    pub fn find_max_burst_bytes(&mut self, now: MonotonicTime) -> Option<usize> {
        self.restart_if_idle(now);
        self.decreased_at.map(|_| (self.budget.get_rate() * MAX_SEND_DURATION.as_secs_f64()) as usize)
    }

    pub fn record_send(&mut self, now: MonotonicTime, byte_count: usize) {
        self.budget.charge_bytes(now, byte_count);
        (self.last_send_at, self.sent_bytes) = (now, self.sent_bytes + byte_count);
        self.is_rate_limiting |= self.get_budget_time() > now;
    }

    /// Allows 1.5 times the bytes of new writes beyond the rate. The link carries those for paired groups too, and the backlog
    /// shrinks whatever the probes show.
    pub fn refund_bytes(&mut self, now: MonotonicTime, byte_count: usize) {
        self.budget.refund_bytes(now, byte_count + byte_count / 2, MAX_REFUNDED_BYTES);
    }

    pub fn get_probe_time(&self) -> MonotonicTime {
        self.next_probe_at
    }

    pub fn record_probe(&mut self, now: MonotonicTime) {
        self.restart_if_idle(now);
        let interval = self.get_probe_interval(self.get_min_probe_interval());
        // The rate does not grow before the first sample.
        self.next_probe_at = now + if self.noise_sample_count == 0 { FIRST_PROBE_INTERVAL } else { interval };
    }

    /// Handles the echo of the probe that was sent at `sent_at`.
    pub fn handle_echo(&mut self, now: MonotonicTime, sent_at: MonotonicTime, sample: Option<DelaySample>) {
        if let Some(sample) = sample {
            self.noise_sample_count = MAX_NOISE_SAMPLE_COUNT.min(self.noise_sample_count + 1);
            self.noise =
                (self.noise * (self.noise_sample_count - 1) + sample.noise.min(MAX_NOISE)) / self.noise_sample_count;
        }
        let round_trip_ns = self.min_round_trip.add_value(now, now.duration_since(sent_at).as_nanos() as i64);
        let target =
            TARGET_DELAY.max(Duration::from_secs_f64(TARGET_QUEUE_BYTES / self.budget.get_rate())) + self.noise * 2;
        // The time from a probe to the echo of the next one, unless that waits in a queue.
        let feedback_duration = Duration::from_nanos(round_trip_ns as u64)
            + (self.get_probe_interval(PROBE_INTERVAL) + SEND_DURATION)
            + (target + self.noise);
        // Each echo allows one send, so the queue of other traffic stops no backlog.
        self.send_deadline = self.send_deadline.max(sent_at + feedback_duration).max(now);
        let elapsed = now.duration_since(std::mem::replace(&mut self.last_echo_at, now)).min(feedback_duration);
        let rate = match sample {
            Some(sample) if sample.delay <= target => self.compute_increase(now, elapsed, feedback_duration),
            Some(sample) => self.compute_decrease(now, sent_at, sample.delay, target),
            None => None,
        };
        let rate = rate.unwrap_or(self.budget.get_rate());
        self.budget.set_rate(now, rate.clamp(MIN_BYTES_PER_SECOND, MAX_BYTES_PER_SECOND));
    }

    /// Returns the new rate after `elapsed` without a queue, if it changes.
    fn compute_increase(&mut self, now: MonotonicTime, elapsed: Duration, feedback_duration: Duration) -> Option<f64> {
        self.delayed_probes = None;
        // Each send uses up the budget, also if something else allows only a few.
        let min_used_bytes = self.budget.get_rate() * elapsed.as_secs_f64() * MIN_USED_SHARE;
        let is_used = std::mem::take(&mut self.sent_bytes) as f64 >= min_used_bytes;
        if !(std::mem::take(&mut self.is_rate_limiting) && is_used) && self.get_budget_time() <= now {
            return None;
        }
        // At a low rate, the probes are further apart, and the slow growth must last for as many of them.
        self.growth_duration +=
            elapsed.mul_f64(PROBE_INTERVAL.div_duration_f64(self.get_probe_interval(PROBE_INTERVAL)));
        let factor = match self.growth_duration {
            _ if self.is_growing_fast() => INITIAL_GROWTH,
            duration if duration <= STEADY_DURATION => STEADY_GROWTH,
            _ => SEARCH_GROWTH,
        };
        let step_count = elapsed
            .div_duration_f64(self.get_min_probe_interval().max(feedback_duration.div_f64(MAX_STEPS_PER_FEEDBACK)));
        let increment = INCREMENT_BYTES_PER_SECOND.min(self.budget.get_rate() * MAX_INCREMENT_SHARE);
        Some(self.budget.get_rate() * factor.powf(step_count) + increment * step_count.min(1.0))
    }

    /// Returns the new rate after a probe whose `delay` exceeds `target`, if it changes.
    fn compute_decrease(
        &mut self,
        now: MonotonicTime,
        sent_at: MonotonicTime,
        delay: Duration,
        target: Duration,
    ) -> Option<f64> {
        if Some(sent_at) < self.decreased_at {
            return None;
        }
        let probes =
            self.delayed_probes.get_or_insert(DelayedProbes { count: 0, min_delay: delay, first_echo_at: now });
        (probes.count, probes.min_delay) = (probes.count + 1, probes.min_delay.min(delay));
        let DelayedProbes { count, min_delay, first_echo_at } = *probes;
        if count < CONGESTED_PROBE_COUNT + u32::from(self.noise >= HIGH_NOISE)
            || sent_at < first_echo_at
            || (self.decreased_at.is_none() && delay <= target + FIRST_QUEUE_MARGIN)
        {
            return None;
        }
        let draining_decrease = MIN_DECREASE + min_delay.div_duration_f64(DRAIN_DURATION);
        let decrease = if self.is_growing_fast() { MAX_DECREASE } else { draining_decrease.min(MAX_DECREASE) };
        (self.decreased_at, self.growth_duration, self.delayed_probes) = (Some(now), Duration::ZERO, None);
        Some(self.budget.get_rate() * (1.0 - decrease).min(MAX_QUEUE_DELAY.div_duration_f64(min_delay)))
    }

    fn is_growing_fast(&self) -> bool {
        self.decreased_at.is_none() || self.growth_duration >= RESTART_DURATION
    }

    fn get_min_probe_interval(&self) -> Duration {
        if self.decreased_at.is_none() { FIRST_PROBE_INTERVAL } else { PROBE_INTERVAL }
    }

    fn get_probe_interval(&self, min_interval: Duration) -> Duration {
        min_interval.max(Duration::from_secs_f64(MIN_BYTES_PER_PROBE / self.budget.get_rate()))
    }

    fn restart_if_idle(&mut self, now: MonotonicTime) {
        if now >= self.last_send_at + self.budget.get_debt_duration() + MAX_IDLE_DURATION {
            *self = Self { last_send_at: now, ..Self::default() };
        }
    }
}
