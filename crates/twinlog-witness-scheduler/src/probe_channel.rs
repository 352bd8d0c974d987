//! When the next probe may go to the store: spacing, pipelining and retries.

use std::{collections::VecDeque, time::Duration};

use twinlog_consensus::MonotonicTime;

use super::congestion::{RoundTripEstimate, get_storm_duration};

/// A probe runs beside a flush, so a higher sustained rate would cost CPU time and release no write sooner.
const MIN_MEAN_SPACING: Duration = Duration::from_micros(500);
/// This many probes may exceed that rate, so that the writes of a lightly loaded node never wait for it.
const BURST_PROBE_COUNT: u32 = 4;
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(20);
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// Beyond this many unanswered probes, probes are sent only at the retry interval.
const MAX_PIPELINED_PROBES: usize = 256;

/// Marks the start of a contact check. Sequences never decrease, and many checks share one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ProbeSequence(pub u64);

/// The probes in flight.
#[derive(Default)]
pub(super) struct ProbeChannel {
    /// This node's share of the budget.
    spacing: Duration,
    /// The same after a probe that is still unanswered.
    overlap_spacing: Duration,
    /// The unanswered probes in ascending order. A probe covers the sequences up to its own.
    probes_in_flight: VecDeque<(ProbeSequence, MonotonicTime)>,
    last_probe: Option<(ProbeSequence, MonotonicTime)>,
    /// When the probes so far would have been sent at [`MIN_MEAN_SPACING`].
    paced_until: MonotonicTime,
    /// Probes that failed or were repeated since the last reply.
    failure_count: u32,
    round_trip: RoundTripEstimate,
}

impl ProbeChannel {
    pub fn set_budget(&mut self, node_count: usize, probe_budget: u32) {
        self.spacing = Duration::from_secs_f64(node_count as f64 / f64::from(probe_budget.max(1)));
        self.overlap_spacing = self.spacing.max(get_storm_duration(node_count));
    }

    pub fn get_round_trip(&self) -> Duration {
        self.round_trip.get_value()
    }

    /// Returns when a probe is due if writes up to `requested_sequence` wait.
    pub fn get_send_time(&self, requested_sequence: ProbeSequence) -> MonotonicTime {
        let Some((_, last_send_time)) = self.last_probe else { return MonotonicTime::default() };
        let spacing = if self.probes_in_flight.is_empty() { self.spacing } else { self.overlap_spacing };
        if self.can_pipeline_probe(requested_sequence) {
            let burst_nanoseconds = (MIN_MEAN_SPACING * BURST_PROBE_COUNT).as_nanos() as u64;
            let paced_time = MonotonicTime(self.paced_until.0.saturating_sub(burst_nanoseconds));
            return paced_time.max(last_send_time + spacing);
        }
        let base_interval = (self.get_round_trip() * 2).max(MIN_RETRY_INTERVAL);
        let retry_interval = base_interval * (1 << self.failure_count.saturating_sub(1).min(8));
        last_send_time + retry_interval.min(MAX_RETRY_INTERVAL).max(spacing)
    }

    pub fn record_probe(&mut self, now: MonotonicTime, sequence: ProbeSequence, requested_sequence: ProbeSequence) {
        if !self.can_pipeline_probe(requested_sequence) && !self.probes_in_flight.is_empty() {
            self.failure_count = self.failure_count.saturating_add(1);
        }
        if self.probes_in_flight.len() >= 2 * MAX_PIPELINED_PROBES {
            self.probes_in_flight.pop_front();
        }
        self.probes_in_flight.push_back((sequence, now));
        self.last_probe = Some((sequence, now));
        // With a distant store, this adds at most a sixteenth to the wait.
        self.paced_until = self.paced_until.max(now) + MIN_MEAN_SPACING.max(self.get_round_trip() / 16);
    }

    /// Takes the result of a probe. Returns whether it is a reply that no later one has preceded.
    pub fn record_result(&mut self, now: MonotonicTime, sequence: ProbeSequence, is_answered: bool) -> bool {
        let Ok(index) = self.probes_in_flight.binary_search_by_key(&sequence, |probe| probe.0) else { return false };
        if is_answered {
            self.round_trip.record_reply(now, self.probes_in_flight[index].1);
            self.probes_in_flight.drain(..=index);
            self.failure_count = 0;
        } else {
            self.probes_in_flight.remove(index);
            self.failure_count = self.failure_count.saturating_add(1);
        }
        is_answered
    }

    /// Returns whether the next probe is a new one to a responsive store, and not a retry.
    fn can_pipeline_probe(&self, requested_sequence: ProbeSequence) -> bool {
        let is_responsive = self.failure_count == 0 && self.probes_in_flight.len() < MAX_PIPELINED_PROBES;
        let has_uncovered_write = self.last_probe.is_none_or(|(sequence, _)| sequence < requested_sequence);
        is_responsive && (self.probes_in_flight.is_empty() || has_uncovered_write)
    }
}
