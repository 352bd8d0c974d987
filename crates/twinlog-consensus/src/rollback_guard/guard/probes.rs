//! Reads of the record that overlap other calls, so that a round takes one round trip.
//!
//! A probe is never repeated. If it is lost, the rounds fall back to one call at a time.

use std::time::Duration;

use super::RollbackGuard;
use crate::{CounterCallId, MonotonicTime, RecordContext, RecordOutput, RecordRequest, RecordRound};

/// A store with a longer round trip may have a queue, in which probes would delay the fences.
const SLOW_ROUND_TRIP: Duration = Duration::from_millis(25);
const PROBE_TIMEOUT: Duration = Duration::from_millis(50);
const MAX_ROUNDS_IN_FLIGHT: u32 = 4;

/// The latest probe.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct SentProbe {
    round: RecordRound,
    sent_at: MonotonicTime,
    deadline: MonotonicTime,
}

impl RollbackGuard {
    /// Sends a probe, if one is due for [`Self::request_round`].
    pub fn start_due_probe(&mut self, context: &mut RecordContext) {
        let now = context.now;
        if self.get_probe_time().is_some_and(|time| now >= time) {
            let round = self.requests.requested_round;
            self.requests.started_round = round;
            let timeout = if self.is_store_slow() { self.get_requested_call_timeout() } else { PROBE_TIMEOUT };
            self.last_probe = SentProbe { round, sent_at: now, deadline: now + timeout };
            let may_use_relay = self.may_use_relay(now);
            if may_use_relay {
                self.schedule_early_write();
            }
            let call_id = CounterCallId { is_probe: true, may_use_relay, ..self.create_call_id(now) };
            context.outputs.push(RecordOutput::Call { call_id, request: RecordRequest::Read });
        }
    }

    /// Accounts for a reply to `call_id`. `latency` excludes the deferral that the store may have added.
    pub(super) fn update_typical_round_trip(
        &mut self,
        now: MonotonicTime,
        call_id: CounterCallId,
        latency: Duration,
        service_time: Duration,
    ) {
        // One slow reply must not reduce the rate of the probes.
        self.typical_round_trip = latency.min((self.typical_round_trip * 7 + latency) / 8);
        let transit_time = now.duration_since(call_id.sent_at).saturating_sub(service_time);
        self.transit.record_call(transit_time, now < self.last_probe.deadline + self.config.period);
        if call_id.is_probe {
            self.transit.record_probe(now, transit_time, self.config.limits.max_probe_spacing);
        }
    }

    /// Returns the latency of the recent calls if the store is slow, and otherwise zero.
    pub fn get_slow_round_trip(&self) -> Duration {
        if self.is_store_slow() { self.round_trip } else { Duration::ZERO }
    }

    pub(super) fn is_store_slow(&self) -> bool {
        self.typical_round_trip > SLOW_ROUND_TRIP
    }

    pub(super) fn handle_probe_failure(&mut self, now: MonotonicTime, call_id: CounterCallId) {
        if call_id.round == self.last_probe.round {
            self.last_probe.deadline = now;
        }
    }

    pub(super) fn get_probe_time(&self) -> Option<MonotonicTime> {
        let requests = &self.requests;
        let round_count = requests.started_round.0 - requests.confirmed_round.0;
        let is_slow = self.is_store_slow();
        let (max_round_count, round_trip) = if is_slow {
            (self.config.limits.max_slow_probes.min(MAX_ROUNDS_IN_FLIGHT), self.round_trip)
        } else {
            (MAX_ROUNDS_IN_FLIGHT, self.typical_round_trip)
        };
        let must_spare_store = is_slow || self.is_relay_bypassed(self.last_probe.sent_at);
        let is_due = requests.probe_round > requests.started_round
            && round_count < max_round_count.into()
            // The writes of leaders carry the rounds, and a store that is slow or needs relays must get no further calls for them.
            && !(must_spare_store && requests.min_commit_counter > self.get_confirmed_counter())
            && self.is_observation_current
            && self.owns_record();
        // A lightly loaded node never waits for this, and a busy one spreads its probes over the round trip.
        let is_paced = round_count >= if is_slow { 1 } else { 2 };
        let pacing = if is_paced { round_trip / max_round_count } else { Duration::ZERO };
        is_due.then(|| self.last_probe.sent_at + pacing.max(self.get_probe_spacing()))
    }

    fn get_probe_spacing(&self) -> Duration {
        let is_relay_bypassed = self.is_relay_bypassed(self.last_probe.sent_at);
        self.transit.get_spacing().max(if is_relay_bypassed {
            self.config.call_spacing
        } else {
            self.config.probe_spacing
        })
    }

    /// Returns the time until which a requested round is left to the probes.
    pub(super) fn get_probe_deadline(&self) -> MonotonicTime {
        if self.last_probe.round > self.requests.confirmed_round {
            self.last_probe.deadline
        } else {
            self.get_probe_time().map_or(MonotonicTime(0), |time| time + PROBE_TIMEOUT)
        }
    }
}
