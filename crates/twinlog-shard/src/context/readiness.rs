//! Recognizes a replica or a node that cannot serve a call until its network returns.

use std::time::Duration;

use twinlog_consensus::MonotonicTime;
use twinlog_witness_scheduler::ProbeSequence;

use super::ShardContext;
use crate::interface::{Output, UnreadyReason};

/// Calls on the record that fail for this long make a node without peers unready, even if the store answers its probes.
const RECORD_FAILURE_TIMEOUT: Duration = Duration::from_secs(5);

/// The readiness of the node, as of the last tick.
#[derive(Default)]
pub(crate) struct Readiness {
    unready_reason: Option<UnreadyReason>,
    contact_check: Option<ContactCheck>,
}

/// A probe that tells an unreachable store from one whose register calls are slow or fail, as in a large failover.
#[derive(Clone, Copy)]
pub(super) struct ContactCheck {
    sequence: ProbeSequence,
    started_at: MonotonicTime,
    /// As of the last tick.
    is_overdue: bool,
    /// Set while several calls on the node's record have failed, as of the last tick.
    record_unanswered_since: Option<MonotonicTime>,
}

impl ShardContext {
    pub fn get_unready_reason(&self) -> Option<UnreadyReason> {
        self.readiness.unready_reason
    }

    /// `is_taken_over` says that the other rack has fenced every replica of this node in a cut.
    pub fn update_unready_reason(&mut self, is_taken_over: bool) {
        let unanswered_call_count = self.witness.get_rollback_driver().count_unanswered_calls();
        self.update_contact_check(unanswered_call_count);

        let unanswered_since = self.readiness.contact_check.and_then(|check| check.record_unanswered_since);
        let is_record_failing =
            unanswered_since.is_some_and(|time| self.now.monotonic >= time + RECORD_FAILURE_TIMEOUT);
        let is_store_lost =
            self.witness.get_rollback_guard().get_store_loss().is_some() && self.peers.has_suspected_peer();
        let store_reason = (self.is_store_silent() || is_record_failing)
            .then_some(UnreadyReason::CutOff)
            .or(is_store_lost.then_some(UnreadyReason::StoreLost))
            .filter(|_| !self.peers.has_healthy_second_node());
        let inactive_reason = self.witness.get_rollback_guard().get_inactive_reason().map(UnreadyReason::Inactive);
        let reason = inactive_reason.or(store_reason).or(is_taken_over.then_some(UnreadyReason::TakenOver));
        if std::mem::replace(&mut self.readiness.unready_reason, reason) != reason {
            self.outputs.push(Output::SetUnreadyReason(reason));
        }
    }

    /// Keeps one check in progress while a peer is suspected and calls on registers, the record or the claim are unanswered.
    fn update_contact_check(&mut self, unanswered_record_call_count: u8) {
        let (now, delay) = (self.now.monotonic, self.config.fence_timeout / 4);
        let previous_check = self.readiness.contact_check.take();
        let register_delay = self.failure_monitor.get_register_probe_delay(&self.config, &self.peers, delay);
        let is_answering = self.witness.get_registers().is_store_answering(now, register_delay)
            && unanswered_record_call_count == 0
            && !self.failure_monitor.awaits_store(now, delay, &self.witness);
        if is_answering || !self.peers.has_suspected_peer() {
            return;
        }
        let new_check = ContactCheck {
            sequence: self.witness.get_probes().take_sequence(),
            started_at: now,
            is_overdue: false,
            record_unanswered_since: None,
        };
        let proven_sequence = self.witness.get_probes().get_proven_sequence();
        let mut check = previous_check.filter(|check| check.sequence > proven_sequence).unwrap_or(new_check);
        check.is_overdue =
            now.duration_since(check.started_at) >= delay + self.witness.get_probes().get_round_trip() * 2;
        let unanswered_since = previous_check.and_then(|check| check.record_unanswered_since).unwrap_or(now);
        check.record_unanswered_since = (unanswered_record_call_count > 1).then_some(unanswered_since);
        self.readiness.contact_check = Some(check);
    }

    /// Replaces the requests for probes. The detector of rack cuts repeats its own while it needs one.
    pub fn request_contact_check_probe(&mut self) {
        self.witness.cancel_contact_requests();
        if let Some(check) = self.readiness.contact_check {
            self.witness.request_contact(check.sequence);
        }
    }

    pub fn is_contact_check_overdue(&self) -> bool {
        self.readiness.contact_check.is_some_and(|check| check.is_overdue)
    }

    pub fn is_store_silent(&self) -> bool {
        let timeout = self.config.fence_timeout.max(self.witness.get_registers().get_round_trip() * 2);
        self.readiness.contact_check.is_some_and(|check| {
            check.is_overdue
                && (check.record_unanswered_since.is_some()
                    || !self.witness.get_registers().is_store_answering(self.now.monotonic, timeout))
        })
    }
}
