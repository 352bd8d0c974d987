//! Answers many probes with one: the part of a relay, or of a process of the CAS service, that does no I/O.

use std::{collections::VecDeque, time::Duration};

use twinlog_consensus::MonotonicTime;

use super::{ProbeConfig, ProbeId, ProbeScheduler, ProbeSequence};

/// A probe that waits this long fails.
pub const PROBE_WAIT_TIMEOUT: Duration = Duration::from_secs(1);
/// The rate of arrivals is compared with the capacity once per this period.
const RATE_PERIOD: Duration = Duration::from_millis(50);
/// A node sends no faster than this by itself, so a smaller spacing would have no effect.
const MIN_REQUESTED_SPACING: Duration = Duration::from_micros(500);
const MAX_REQUESTED_SPACING: Duration = Duration::from_millis(200);

/// Holds each received probe until the reply to an upstream probe that was sent after it arrived. `T` says where its
/// answer goes.
pub struct ProbeQueue<T> {
    upstream: ProbeScheduler,
    /// In the order of arrival.
    waiting_probes: VecDeque<(ProbeSequence, MonotonicTime, T)>,
    /// The arrivals per second above which the senders are asked to space their probes.
    capacity: u32,
    period_start: MonotonicTime,
    period_arrival_count: u32,
    requested_spacing: Duration,
}

impl<T> ProbeQueue<T> {
    /// Creates an empty queue. It shares the budget of `config` among `process_count` queues.
    pub fn new(config: ProbeConfig, process_count: usize, capacity: u32) -> Self {
        let config = ProbeConfig { has_relays: false, ..config };
        Self {
            upstream: ProbeScheduler::new(config, process_count),
            waiting_probes: VecDeque::new(),
            capacity,
            period_start: MonotonicTime::default(),
            period_arrival_count: 0,
            requested_spacing: Duration::ZERO,
        }
    }

    pub fn add_probe(&mut self, now: MonotonicTime, sender: T) {
        let sequence = self.upstream.take_sequence();
        self.upstream.request_contact(sequence);
        self.waiting_probes.push_back((sequence, now, sender));
        self.period_arrival_count += 1;
        self.update_spacing(now);
    }

    pub fn get_waiting_count(&self) -> usize {
        self.waiting_probes.len()
    }

    /// Returns the spacing that an answer asks for. It is zero below the capacity.
    pub fn get_requested_spacing(&self) -> Duration {
        self.requested_spacing
    }

    /// Returns an upstream probe to send, if one is due.
    pub fn poll_upstream_probe(&mut self, now: MonotonicTime) -> Option<ProbeId> {
        self.upstream.poll_probe(now)
    }

    /// Takes the reply to an upstream probe with the spacing that it asks for, and returns the probes to acknowledge.
    pub fn handle_reply(&mut self, now: MonotonicTime, id: ProbeId, spacing: Option<Duration>) -> Vec<T> {
        self.upstream.set_requested_spacing(id.route, spacing);
        self.upstream.complete_probe(now, id, true);
        let proven_sequence = self.upstream.get_proven_sequence();
        self.remove_probes(self.waiting_probes.partition_point(|probe| probe.0 <= proven_sequence))
    }

    /// Takes the failure of an upstream probe, which is repeated while probes wait.
    pub fn handle_failure(&mut self, now: MonotonicTime, id: ProbeId) {
        self.upstream.complete_probe(now, id, false);
    }

    /// Returns the probes that have waited for [`PROBE_WAIT_TIMEOUT`].
    pub fn remove_expired_probes(&mut self, now: MonotonicTime) -> Vec<T> {
        self.remove_probes(self.waiting_probes.partition_point(|probe| probe.1 + PROBE_WAIT_TIMEOUT <= now))
    }

    /// Returns when an upstream probe is due or a waiting one expires.
    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        let expiry_time = self.waiting_probes.front()?.1 + PROBE_WAIT_TIMEOUT;
        Some(self.upstream.get_next_deadline().map_or(expiry_time, |send_time| send_time.min(expiry_time)))
    }

    fn remove_probes(&mut self, count: usize) -> Vec<T> {
        if count == self.waiting_probes.len() {
            self.upstream.cancel_requests();
        }
        self.waiting_probes.drain(..count).map(|probe| probe.2).collect()
    }

    /// Scales the spacing by the load of each period, so that the rate converges to the capacity without a count of
    /// the senders.
    pub fn update_spacing(&mut self, now: MonotonicTime) {
        let duration = now.duration_since(self.period_start);
        if duration < RATE_PERIOD.max(self.requested_spacing * 2) {
            return;
        }
        let load = f64::from(self.period_arrival_count) / duration.as_secs_f64() / f64::from(self.capacity.max(1));
        let spacing = self.requested_spacing.max(MIN_REQUESTED_SPACING).mul_f64(load.min(4.0));
        self.requested_spacing =
            if spacing > MIN_REQUESTED_SPACING { spacing.min(MAX_REQUESTED_SPACING) } else { Duration::ZERO };
        (self.period_start, self.period_arrival_count) = (now, 0);
    }
}
