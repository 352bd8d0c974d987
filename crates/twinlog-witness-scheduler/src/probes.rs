//! Tests whether the node reaches the store after a given moment, for its failure detector and its readiness.

use std::time::Duration;

use twinlog_consensus::MonotonicTime;

use super::probe_channel::{ProbeChannel, ProbeSequence};

/// The settings of a [`ProbeScheduler`], from `WitnessConfig::get_probe_config`. The
/// default is that of the CAS service.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProbeConfig {
    /// The most probes per second from the whole cluster.
    pub probe_budget: u32,
}

impl Default for ProbeConfig {
    fn default() -> Self {
        Self { probe_budget: 100_000 }
    }
}

/// Identifies a probe of one scheduler.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ProbeId {
    /// The probe covers the checks up to this sequence.
    sequence: ProbeSequence,
}

/// Schedules the probes of one node.
///
/// A check takes a sequence when it starts, calls [`Self::request_contact`], and has succeeded when
/// [`Self::get_proven_sequence`] is at least that sequence.
pub struct ProbeScheduler {
    config: ProbeConfig,
    store: ProbeChannel,
    /// The sequence of the checks that start now. No probe that has been sent covers it.
    current_sequence: ProbeSequence,
    proven_sequence: ProbeSequence,
    /// The newest sequence for which a check waits.
    requested_sequence: ProbeSequence,
}

impl ProbeScheduler {
    /// Creates an idle scheduler for a node in a cluster of `node_count` nodes.
    pub fn new(config: ProbeConfig, node_count: usize) -> Self {
        let mut scheduler = Self {
            config,
            store: ProbeChannel::default(),
            current_sequence: ProbeSequence(1),
            proven_sequence: ProbeSequence(0),
            requested_sequence: ProbeSequence(0),
        };
        scheduler.set_node_count(node_count);
        scheduler
    }

    /// Divides the probe budget among `node_count` nodes.
    pub fn set_node_count(&mut self, node_count: usize) {
        self.store.set_budget(node_count, self.config.probe_budget);
    }

    /// Returns the sequence of a check that starts now.
    #[inline]
    pub fn take_sequence(&self) -> ProbeSequence {
        self.current_sequence
    }

    /// Reports that a check with `sequence` needs proof of contact.
    #[inline]
    pub fn request_contact(&mut self, sequence: ProbeSequence) {
        self.requested_sequence = self.requested_sequence.max(sequence);
    }

    /// Reports that no check waits any more, for example after a timeout, so that probing stops.
    pub fn cancel_requests(&mut self) {
        self.requested_sequence = ProbeSequence(0);
    }

    /// Returns the newest sequence for which contact is proven.
    pub fn get_proven_sequence(&self) -> ProbeSequence {
        self.proven_sequence
    }

    /// Returns a probe to send, if one is due.
    pub fn poll_probe(&mut self, now: MonotonicTime) -> Option<ProbeId> {
        self.get_next_deadline().filter(|send_time| *send_time <= now)?;
        let (sequence, requested_sequence) = (self.close_current_sequence(), self.get_waiting_sequence());
        self.store.record_probe(now, sequence, requested_sequence);
        Some(ProbeId { sequence })
    }

    /// Takes the result of a probe. Results may come late, in any order, or never.
    pub fn complete_probe(&mut self, now: MonotonicTime, id: ProbeId, is_answered: bool) {
        if self.store.record_result(now, id.sequence, is_answered) {
            self.proven_sequence = self.proven_sequence.max(id.sequence);
        }
    }

    /// Returns when the next probe is due.
    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        self.is_check_waiting().then(|| self.store.get_send_time(self.get_waiting_sequence()))
    }

    /// Returns the measured latency of a probe.
    pub fn get_round_trip(&self) -> Duration {
        self.store.get_round_trip()
    }

    fn is_check_waiting(&self) -> bool {
        self.requested_sequence > self.proven_sequence
    }

    /// Returns the newest sequence for which a check waits, or 0 if none does.
    fn get_waiting_sequence(&self) -> ProbeSequence {
        if self.is_check_waiting() { self.requested_sequence } else { ProbeSequence(0) }
    }

    /// Returns the current sequence, and gives later writes a greater one.
    fn close_current_sequence(&mut self) -> ProbeSequence {
        let sequence = self.current_sequence;
        self.current_sequence.0 += 1;
        sequence
    }
}
