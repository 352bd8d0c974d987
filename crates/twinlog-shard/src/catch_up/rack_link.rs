//! Finds this node's share of the rack link from the delay of its queue. journal/protocol/catch-up-pacing.md has the measurements.
//!
//! Hundreds of senders share that queue with the commits and pings of paired groups, and none knows the link's bandwidth. So each
//! raises its rate while its probes arrive without delay, and lowers it when several in a row have waited.

use std::time::Duration;

use twinlog_consensus::MonotonicTime;

use super::budget::ByteBudget;

/// 1,000 senders start with 512 Mbit/s together.
const INITIAL_BYTES_PER_SECOND: f64 = 64e3;
/// Keeps the timeouts of a transfer from expiring. 1,000 senders then use 128 Mbit/s.
const MIN_BYTES_PER_SECOND: f64 = 16e3;
const MAX_BYTES_PER_SECOND: f64 = 10e9;
/// One send occupies the node's share of the link for this long, and has at least `MIN_SEND_BYTES`.
const SEND_DURATION: Duration = Duration::from_millis(1);
const MIN_SEND_BYTES: usize = 2 << 10;
const MAX_BURST: Duration = Duration::from_millis(2);
/// Covers the writes of one long loop iteration.
const MAX_REFUNDED_BYTES: usize = 32 << 10;

const PROBE_INTERVAL: Duration = Duration::from_millis(3);
/// Keeps the probes, of about 70 bytes each, from filling a narrow link.
const MIN_BYTES_PER_PROBE: f64 = 600.0;
/// A probe has waited if its delay exceeds this plus twice the jitter. Busy event loops delay probes too, and commits as much.
const TARGET_DELAY: Duration = Duration::from_micros(500);
/// The first queue must exceed the target by this much, because the jitter is not measured yet.
const FIRST_QUEUE_MARGIN: Duration = Duration::from_millis(1);
const MAX_JITTER: Duration = Duration::from_millis(15);
const JITTER_SMOOTHING_DIVISOR: u32 = 16;
/// This many delayed probes in a row show a queue.
const CONGESTED_PROBE_COUNT: u32 = 3;
/// A probe with a longer delay counts twice, because such a queue is about to cause failovers.
const SEVERE_DELAY: Duration = Duration::from_millis(60);
/// The factors for each probe without delay: until the first queue, after one, and once that is `STEADY_PROBE_COUNT` probes ago.
const INITIAL_GROWTH: f64 = 1.25;
const STEADY_GROWTH: f64 = 1.01;
const SEARCH_GROWTH: f64 = 1.04;
const STEADY_PROBE_COUNT: u32 = 48;
/// After this many, the rate is far above that of the last queue, and grows as at first.
const RESTART_PROBE_COUNT: u32 = 81;
/// Added for each such probe, so that the shares of the senders converge.
const INCREMENT_BYTES_PER_SECOND: f64 = 2e3;
/// A queue lowers the rate by the first share, and by a further one that empties it within `DRAIN_DURATION`. The first queue halves it.
const MIN_DECREASE: f64 = 0.05;
const MAX_DECREASE: f64 = 0.5;
const DRAIN_DURATION: Duration = Duration::from_millis(60);
/// The lowest delay of the last one or two such periods counts as that of an empty queue. Routes change, and clocks drift.
const BASE_DELAY_PERIOD: Duration = Duration::from_secs(2);
/// A rate that was not used for this long is no longer known to be safe.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(2);

/// The lowest transit time to one peer. It includes the difference of the two monotonic clocks.
#[derive(Default)]
pub(super) struct BaseDelay {
    /// The minima of the previous and the current period.
    minima_ns: [Option<i64>; 2],
    period_end: MonotonicTime,
    previous_transit_ns: Option<i64>,
}

impl BaseDelay {
    /// Returns how long a probe with `transit_ns` has waited.
    pub fn measure_delay(&mut self, now: MonotonicTime, transit_ns: i64) -> Duration {
        if now >= self.period_end {
            self.minima_ns = [self.minima_ns[1].filter(|_| now < self.period_end + BASE_DELAY_PERIOD), None];
            self.period_end = now + BASE_DELAY_PERIOD;
        }
        // A peer that is paused after reading its clock reports too early an arrival. Taken as the minimum, that would make
        // all later probes look delayed. So two consecutive probes must show a low transit time.
        if let Some(previous_ns) = self.previous_transit_ns.replace(transit_ns) {
            let confirmed_ns = transit_ns.max(previous_ns);
            self.minima_ns[1] = Some(self.minima_ns[1].map_or(confirmed_ns, |min_ns| min_ns.min(confirmed_ns)));
        }
        let base_ns = self.minima_ns.into_iter().flatten().fold(transit_ns, i64::min);
        Duration::from_nanos(transit_ns.abs_diff(base_ns))
    }
}

pub(super) struct RackLinkPacer {
    budget: ByteBudget,
    last_send_at: MonotonicTime,
    next_probe_at: MonotonicTime,
    /// Set if a send has used up the budget since the last increase. Otherwise a higher rate would be untested.
    is_rate_limiting: bool,
    has_decreased: bool,
    /// When the last delayed probe that counted was answered. One stall of an event loop delays all that were sent before.
    delay_counted_at: MonotonicTime,
    undelayed_probe_count: u32,
    delayed_probe_count: u32,
    last_delay: Duration,
    /// A moving average of the difference between consecutive delays.
    jitter: Duration,
}

impl Default for RackLinkPacer {
    fn default() -> Self {
        Self {
            budget: ByteBudget::new(INITIAL_BYTES_PER_SECOND, MAX_BURST),
            last_send_at: MonotonicTime(0),
            next_probe_at: MonotonicTime(0),
            is_rate_limiting: false,
            has_decreased: false,
            delay_counted_at: MonotonicTime(0),
            undelayed_probe_count: 0,
            delayed_probe_count: 0,
            last_delay: Duration::ZERO,
            jitter: Duration::ZERO,
        }
    }
}

impl RackLinkPacer {
    pub fn get_ready_time(&self) -> MonotonicTime {
        self.budget.get_ready_time()
    }

    /// Returns the size of the next send.
    pub fn get_send_bytes(&mut self, now: MonotonicTime) -> usize {
        if now >= self.last_send_at.max(self.get_ready_time()) + MAX_IDLE_DURATION {
            *self = Self { last_send_at: now, ..Self::default() };
        }
        MIN_SEND_BYTES.max((self.budget.get_rate() * SEND_DURATION.as_secs_f64()) as usize)
    }

    pub fn record_send(&mut self, now: MonotonicTime, byte_count: usize) {
        self.budget.charge_bytes(now, byte_count);
        self.last_send_at = now;
        self.is_rate_limiting |= self.get_ready_time() > now;
    }

    /// Allows 1.5 times the bytes of new writes beyond the rate. The link carries those for paired groups too, and the backlog
    /// shrinks whatever the probes show.
    pub fn refund_bytes(&mut self, now: MonotonicTime, byte_count: usize) {
        self.budget.refund_bytes(now, byte_count + byte_count / 2, MAX_REFUNDED_BYTES);
    }

    pub fn get_probe_time(&self) -> MonotonicTime {
        self.next_probe_at
    }

    fn get_probe_interval(&self) -> Duration {
        PROBE_INTERVAL.max(Duration::from_secs_f64(MIN_BYTES_PER_PROBE / self.budget.get_rate()))
    }

    pub fn record_probe(&mut self, now: MonotonicTime) {
        self.next_probe_at = now + self.get_probe_interval();
    }

    /// Adapts the rate to the `delay` of the probe that was sent at `sent_at`.
    pub fn handle_delay(&mut self, now: MonotonicTime, sent_at: MonotonicTime, delay: Duration) {
        let target = TARGET_DELAY + self.jitter * 2;
        let change = delay.abs_diff(std::mem::replace(&mut self.last_delay, delay)).min(MAX_JITTER);
        self.jitter = (self.jitter * (JITTER_SMOOTHING_DIVISOR - 1) + change) / JITTER_SMOOTHING_DIVISOR;
        let mut rate = self.budget.get_rate();
        if delay <= target {
            self.delayed_probe_count = 0;
            if std::mem::take(&mut self.is_rate_limiting) || self.get_ready_time() > now {
                self.undelayed_probe_count = self.undelayed_probe_count.saturating_add(1);
                rate = rate * self.get_growth_factor() + INCREMENT_BYTES_PER_SECOND;
            }
        } else if sent_at >= self.delay_counted_at {
            self.delay_counted_at = now;
            self.delayed_probe_count += 1 + u32::from(delay > SEVERE_DELAY);
            let may_be_noise = !self.has_decreased && delay <= target + FIRST_QUEUE_MARGIN;
            if self.delayed_probe_count >= CONGESTED_PROBE_COUNT && !may_be_noise {
                let decrease = self.has_decreased.then(|| MIN_DECREASE + delay.div_duration_f64(DRAIN_DURATION));
                rate *= 1.0 - decrease.map_or(MAX_DECREASE, |decrease| decrease.min(MAX_DECREASE));
                (self.has_decreased, self.delayed_probe_count, self.undelayed_probe_count) = (true, 0, 0);
            }
        }
        self.budget.set_rate(now, rate.clamp(MIN_BYTES_PER_SECOND, MAX_BYTES_PER_SECOND));
    }

    fn get_growth_factor(&self) -> f64 {
        let factor = match (self.has_decreased, self.undelayed_probe_count) {
            (false, _) | (true, RESTART_PROBE_COUNT..) => INITIAL_GROWTH,
            (true, ..=STEADY_PROBE_COUNT) => STEADY_GROWTH,
            (true, _) => SEARCH_GROWTH,
        };
        // Probes are rarer at a low rate.
        factor.powf(self.get_probe_interval().div_duration_f64(PROBE_INTERVAL))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;

    const STEP: Duration = Duration::from_micros(100);
    const STEP_COUNT: u32 = 30_000;

    #[derive(Default)]
    struct Sender {
        pacer: RackLinkPacer,
        /// The arrival time, the send time and the delay of each probe in flight.
        probes: VecDeque<(MonotonicTime, MonotonicTime, Duration)>,
    }

    /// Runs senders with an endless backlog for 3 s. Returns the link's utilization, and the sorted delays of its queue.
    fn run_senders(sender_count: u32, bytes_per_second: f64, max_noise: Duration) -> (f64, Vec<Duration>) {
        let mut senders = Vec::from_iter((0..sender_count).map(|_| Sender::default()));
        let (mut random, mut idle_at, mut busy_time) = (SmallRng::seed_from_u64(1), MonotonicTime(0), Duration::ZERO);
        let mut delays = Vec::new();
        for step_index in 0..STEP_COUNT {
            let now = MonotonicTime(0) + STEP * step_index;
            // The connections return within 20 ms.
            for Sender { pacer, probes } in
                senders.iter_mut().take((sender_count * (step_index + 1)).div_ceil(200) as usize)
            {
                while let Some((_, sent_at, delay)) = probes.pop_front_if(|(arrival_time, ..)| *arrival_time <= now) {
                    pacer.handle_delay(now, sent_at, delay);
                }
                if pacer.get_probe_time() <= now && probes.len() < 4 {
                    let delay = idle_at.duration_since(now) + max_noise.mul_f64(random.random::<f64>().powi(3));
                    probes.push_back((now + delay + STEP * 2, now, delay));
                    pacer.record_probe(now);
                }
                while pacer.get_ready_time() <= now {
                    let byte_count = pacer.get_send_bytes(now);
                    pacer.record_send(now, byte_count);
                    let duration = Duration::from_secs_f64(byte_count as f64 / bytes_per_second);
                    (idle_at, busy_time) = (idle_at.max(now) + duration, busy_time + duration);
                }
            }
            delays.push(idle_at.duration_since(now));
        }
        delays.sort_unstable();
        (busy_time.div_duration_f64(STEP * STEP_COUNT), delays)
    }

    #[test]
    fn senders_fill_any_link_and_keep_its_queue_short() {
        for (sender_count, gbit_per_s) in
            [(1, 0.1), (1, 10.0), (20, 0.2), (300, 1.0), (300, 10.0), (300, 100.0), (1000, 10.0)]
        {
            for (noise_ms, max_p95_ms) in [(0, 4), (4, 8)] {
                let (utilization, delays) =
                    run_senders(sender_count, gbit_per_s * 125e6, Duration::from_millis(noise_ms));
                let (p95, max) = (delays[delays.len() / 20 * 19], delays[delays.len() - 1]);
                let summary = format!(
                    "{sender_count} senders, {gbit_per_s} Gbit/s, noise {noise_ms} ms: {utilization:.2}, p95 {p95:?}, max {max:?}"
                );
                println!("{summary}");
                // Pings that wait for 40 ms start a failover.
                assert!(utilization >= 0.8 && p95.as_millis() < max_p95_ms && max.as_millis() < 30, "{summary}");
            }
        }
    }

    /// Returns the time in which a sender passes 2 MB to an unlimited link, while it and its four peers each lose their CPU for
    /// `stalled_share` of the time, in intervals of up to 40 ms.
    fn measure_noisy_catch_up(seed: u64, stalled_share: f64) -> Duration {
        let (mut random, mut pacer) = (SmallRng::seed_from_u64(seed), RackLinkPacer::default());
        let (mut stall_ends, mut probes, mut sent_bytes) = ([MonotonicTime(0); 5], [None; 4], 0);
        let mut now = MonotonicTime(0);
        while sent_bytes < 2_000_000 && now < MonotonicTime(0) + STEP * STEP_COUNT {
            now = now + STEP;
            for stall_end in stall_ends.iter_mut().filter(|stall_end| **stall_end <= now) {
                if random.random_bool(stalled_share / (1.0 - stalled_share) / 200.0) {
                    *stall_end = now + Duration::from_millis(40).mul_f64(random.random());
                }
            }
            if stall_ends[4] > now {
                continue;
            }
            for (probe, stall_end) in probes.iter_mut().zip(stall_ends) {
                if let Some((sent_at, delay)) = probe.take_if(|(sent_at, delay)| *sent_at + *delay + STEP * 20 <= now) {
                    pacer.handle_delay(now, sent_at, delay);
                }
                if probe.is_none() && pacer.get_probe_time() <= now {
                    let network_delay = Duration::from_millis(20).mul_f64(random.random::<f64>().powi(4));
                    *probe = Some((now, stall_end.duration_since(now) + network_delay));
                    pacer.record_probe(now);
                }
            }
            while pacer.get_ready_time() <= now {
                let byte_count = pacer.get_send_bytes(now);
                pacer.record_send(now, byte_count);
                sent_bytes += byte_count;
            }
        }
        now.duration_since(MonotonicTime(0))
    }

    #[test]
    fn starved_machines_do_not_keep_the_rate_low() {
        let mut durations = Vec::from_iter((0..1000).map(|seed| measure_noisy_catch_up(seed, 0.4)));
        durations.sort_unstable();
        println!("median {:?}, p99 {:?}, maximum {:?}", durations[500], durations[990], durations[999]);
        assert!(durations[999] < Duration::from_secs(2));
    }

    /// Returns the delay of each probe, from the second in which it is measured and its transit time in ms.
    fn measure_delays_ms<const N: usize>(probes: [(u64, i64); N]) -> [u128; N] {
        let mut base = BaseDelay::default();
        probes.map(|(time_s, ms)| base.measure_delay(MonotonicTime(time_s * 1_000_000_000), ms * 1_000_000).as_millis())
    }

    #[test]
    fn base_delay_follows_a_longer_route() {
        assert_eq!(measure_delays_ms([(0, -70), (0, -70), (1, 80), (2, 80), (4, 80), (5, 83)]), [0, 0, 150, 150, 0, 3]);
    }

    #[test]
    fn early_timestamp_of_a_paused_peer_does_not_lower_the_base_delay() {
        assert_eq!(measure_delays_ms([(0, 5), (0, 5), (0, -83), (0, 5), (0, 7)]), [0, 0, 0, 0, 2]);
    }
}
