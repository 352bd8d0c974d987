//! R9: proves that the node was in contact with the store after a write arrived.

use std::{collections::VecDeque, time::Duration};

use twinlog_consensus::MonotonicTime;

use super::congestion::RoundTripEstimate;

/// A probe runs beside a flush, so closer probes would cost CPU time and release no write sooner.
const MIN_SPACING: Duration = Duration::from_micros(500);
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(20);
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// Beyond this many unanswered probes, probes are sent only at the retry interval.
const MAX_PIPELINED_PROBES: usize = 256;

/// The settings of a [`ProbeScheduler`], from [`crate::WitnessConfig::get_probe_config`]. The
/// default is that of the CAS service.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProbeConfig {
    /// The most probes per second from the whole cluster.
    pub probe_budget: u32,
    /// A probe reply also proves contact for the writes of this period after it.
    pub contact_grace: Duration,
}

impl Default for ProbeConfig {
    fn default() -> Self {
        Self { probe_budget: 100_000, contact_grace: Duration::ZERO }
    }
}

/// Marks the arrival of a write. Sequences never decrease, and many writes share one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ProbeSequence(pub u64);

/// Identifies a probe of one scheduler.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ProbeId(pub u64);

/// Schedules the probes of one node.
///
/// A write takes a sequence when it arrives. If its group is solo, the shard calls
/// [`Self::request_contact`] at once, so that the probe runs beside the flush, and releases the
/// acknowledgement when [`Self::get_proven_sequence`] is at least the sequence.
pub struct ProbeScheduler {
    config: ProbeConfig,
    spacing: Duration,
    /// The sequence of the writes that arrive now. No probe that has been sent covers it.
    current_sequence: ProbeSequence,
    proven_sequence: ProbeSequence,
    /// The newest sequence for which a write waits.
    requested_sequence: ProbeSequence,
    /// The unanswered probes in ascending order. A probe covers the sequences up to its ID.
    probes_in_flight: VecDeque<(ProbeId, MonotonicTime)>,
    last_probe: Option<(ProbeId, MonotonicTime)>,
    last_reply_time: Option<MonotonicTime>,
    /// Set if a write used the grace period when half of it had elapsed.
    is_refresh_due: bool,
    /// Probes that failed or were repeated since the last reply.
    failure_count: u32,
    round_trip: RoundTripEstimate,
}

impl ProbeScheduler {
    /// Creates an idle scheduler for a node in a cluster of `node_count` nodes.
    pub fn new(config: ProbeConfig, node_count: usize) -> Self {
        let mut scheduler = Self {
            config,
            spacing: MIN_SPACING,
            current_sequence: ProbeSequence(1),
            proven_sequence: ProbeSequence(0),
            requested_sequence: ProbeSequence(0),
            probes_in_flight: VecDeque::new(),
            last_probe: None,
            last_reply_time: None,
            is_refresh_due: false,
            failure_count: 0,
            round_trip: RoundTripEstimate::default(),
        };
        scheduler.set_node_count(node_count);
        scheduler
    }

    /// Divides the probe budget among `node_count` nodes.
    pub fn set_node_count(&mut self, node_count: usize) {
        let seconds = node_count as f64 / f64::from(self.config.probe_budget.max(1));
        self.spacing = Duration::from_secs_f64(seconds).max(MIN_SPACING);
    }

    /// Returns the sequence of a write that arrives now.
    #[inline]
    pub fn take_sequence(&self) -> ProbeSequence {
        self.current_sequence
    }

    /// Reports that a write with `sequence` needs proof of contact.
    #[inline]
    pub fn request_contact(&mut self, sequence: ProbeSequence) {
        self.requested_sequence = self.requested_sequence.max(sequence);
    }

    /// Reports that no write waits any more, for example after a timeout, so that probing stops.
    pub fn cancel_requests(&mut self) {
        self.requested_sequence = ProbeSequence(0);
    }

    /// Returns the newest sequence for which contact is proven. The result never decreases.
    pub fn get_proven_sequence(&mut self, now: MonotonicTime) -> ProbeSequence {
        if self.is_write_waiting()
            && let Some(reply_age) = self.last_reply_time.map(|reply_time| now.duration_since(reply_time))
            && reply_age < self.config.contact_grace
        {
            self.proven_sequence = self.close_current_sequence();
            self.is_refresh_due |= reply_age >= self.config.contact_grace / 2;
        }
        self.proven_sequence
    }

    /// Returns a probe to send, if one is due. Call [`Self::get_proven_sequence`] first, so that the
    /// grace period saves the probe.
    pub fn poll_probe(&mut self, now: MonotonicTime) -> Option<ProbeId> {
        if self.get_next_deadline()? > now {
            return None;
        }
        if !self.can_pipeline_probe() && !self.probes_in_flight.is_empty() {
            self.failure_count = self.failure_count.saturating_add(1);
        }
        if self.probes_in_flight.len() >= 2 * MAX_PIPELINED_PROBES {
            self.probes_in_flight.pop_front();
        }
        let id = ProbeId(self.close_current_sequence().0);
        self.probes_in_flight.push_back((id, now));
        self.last_probe = Some((id, now));
        self.is_refresh_due = false;
        Some(id)
    }

    /// Takes the result of a probe. Results may come late, in any order, or never.
    pub fn complete_probe(&mut self, now: MonotonicTime, id: ProbeId, is_answered: bool) {
        let Ok(index) = self.probes_in_flight.binary_search_by_key(&id, |(id, _)| *id) else { return };
        if !is_answered {
            self.probes_in_flight.remove(index);
            self.failure_count = self.failure_count.saturating_add(1);
            return;
        }
        self.round_trip.record_reply(now, self.probes_in_flight[index].1);
        self.probes_in_flight.drain(..=index);
        self.proven_sequence = self.proven_sequence.max(ProbeSequence(id.0));
        self.last_reply_time = Some(now);
        self.is_refresh_due = false;
        self.failure_count = 0;
    }

    /// Returns when the next probe is due.
    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        if !self.is_write_waiting() && !self.is_refresh_due {
            return None;
        }
        let Some((_, last_send_time)) = self.last_probe else { return Some(MonotonicTime::default()) };
        if self.can_pipeline_probe() {
            // With a distant store, this adds at most a sixteenth to the wait.
            return Some(last_send_time + self.spacing.max(self.round_trip.get_value() / 16));
        }
        let base_interval = (self.round_trip.get_value() * 2).max(MIN_RETRY_INTERVAL);
        let retry_interval =
            (base_interval * (1 << self.failure_count.saturating_sub(1).min(8))).min(MAX_RETRY_INTERVAL);
        Some(last_send_time + retry_interval.max(self.spacing))
    }

    /// Returns the measured latency of a probe.
    pub fn get_round_trip(&self) -> Duration {
        self.round_trip.get_value()
    }

    fn is_write_waiting(&self) -> bool {
        self.requested_sequence > self.proven_sequence
    }

    /// Returns whether the next probe is a new one to a responsive store, and not a retry.
    fn can_pipeline_probe(&self) -> bool {
        let is_store_responsive = self.failure_count == 0 && self.probes_in_flight.len() < MAX_PIPELINED_PROBES;
        is_store_responsive && (self.probes_in_flight.is_empty() || self.has_uncovered_write())
    }

    /// Returns whether a waiting write arrived after the last probe was sent.
    fn has_uncovered_write(&self) -> bool {
        self.is_write_waiting() && self.last_probe.is_none_or(|(id, _)| id.0 < self.requested_sequence.0)
    }

    /// Returns the current sequence, and gives later writes a greater one.
    fn close_current_sequence(&mut self) -> ProbeSequence {
        let sequence = self.current_sequence;
        self.current_sequence.0 += 1;
        sequence
    }
}
