//! When a [`RollbackGuard`] saves a stamp, and when it reads, writes and revokes.

use std::time::Duration;

use super::{MAX_FAILED_CLAIMS, PendingCall, Proposal, RollbackGuard, Standing};
use crate::{
    CounterCallId, MonotonicTime, NodeRecord, RecordContext, RecordOutput, RecordReading, RecordRequest, RecordStamp,
};

/// The timeout of a call. It doubles with each failure. A reply that comes later still counts.
const MIN_CALL_TIMEOUT: Duration = Duration::from_millis(500);
/// The first call for which a solo leader waits times out after this time plus two round trips.
const REQUESTED_CALL_TIMEOUT: Duration = Duration::from_millis(50);
/// The second of these round trips counts up to this time, so that an outage of a slow store shows soon.
const MAX_TIMEOUT_MARGIN: Duration = Duration::from_secs(1);
/// A reply that an outage has delayed counts with this latency at most.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(5);
/// The delay after a failed call. It doubles with each failure too.
pub(super) const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_DOUBLING_COUNT: u8 = 2;
/// No unconfirmed stamp may be dropped, because its write can land at any later time. Instead, the interval between two
/// proposals grows by a second for this many of them, so their number grows with the square root of an outage.
const PROPOSALS_PER_BACK_OFF_SECOND: u32 = 64;
const MAX_DISPLACED_STAMPS: usize = 4;

impl RollbackGuard {
    /// Saves the next stamp or makes the next call, if one is due.
    pub fn start_due_work(&mut self, context: &mut RecordContext) {
        if self.call.is_some() {
            return;
        }
        if let Some(request) = self.rollback_test.take_if(|_| context.now >= self.next_rollback_test_at) {
            self.next_rollback_test_at = context.now + self.config.period;
            return self.send_request(context, request);
        }
        let may_write = self.may_write_at(context.now);
        let next_proposal_at = self.next_write_at.max(self.last_proposal_at + self.get_back_off());
        let next_proposal_at = self.get_requested_proposal_time().into_iter().fold(next_proposal_at, Ord::min);
        let next_read_at = self.get_requested_read_time().into_iter().fold(self.next_read_at, Ord::min);
        match self.proposal {
            Some(Proposal { stamp, is_durable: true }) if may_write => self.write_record(context, stamp),
            None if may_write && context.now >= next_proposal_at => self.propose_stamp(context),
            _ if context.now < next_read_at => {}
            _ if self.is_revocation_due() => self.send_request(context, RecordRequest::RevokeStore),
            _ => self.send_request(context, RecordRequest::Read),
        }
    }

    /// Reports that every [`RecordOutput::Save`] so far is durable.
    pub fn handle_saves_durable(&mut self) {
        if let Some(proposal) = &mut self.proposal {
            proposal.is_durable = true;
        }
    }

    /// Handles the reply to a [`RecordOutput::Call`], or `None` for its failure. Replies may come late or never.
    pub fn handle_reply(
        &mut self,
        context: &mut RecordContext,
        call_id: CounterCallId,
        reading: Option<RecordReading>,
    ) {
        let is_awaited = !call_id.is_probe
            && call_id.key == self.get_key()
            && self.call.is_some_and(|call| call.sent_at == call_id.sent_at);
        match reading {
            Some(reading) => {
                self.call.take_if(|_| is_awaited);
                let deferral = if call_id.is_deferrable { RecordRequest::MAX_DEFERRAL } else { Duration::ZERO };
                let latency = context.now.duration_since(call_id.sent_at).saturating_sub(deferral).min(MAX_ROUND_TRIP);
                self.round_trip = latency.max(self.round_trip * 3 / 4);
                self.update_typical_round_trip(context.now, call_id, latency, reading.service_time);
                if call_id.may_use_relay {
                    self.relay_use.is_unavailable = !reading.is_relayed;
                }
                self.handle_reading(context, call_id, reading);
            }
            None if is_awaited => self.fail_call(context.now),
            None if call_id.is_probe => self.handle_probe_failure(context.now, call_id),
            None => {}
        }
    }

    /// Gives up the call in flight if its deadline has passed.
    pub fn handle_timeout(&mut self, now: MonotonicTime) {
        if self.call.is_some_and(|call| now >= call.deadline) {
            self.fail_call(now);
        }
    }

    /// Reports that the store has answered a probe. The first answer after a period without any ends the back-off of the
    /// reads, because an outage has ended.
    pub fn handle_store_contact(&mut self, now: MonotonicTime) {
        let previous_contact_at = std::mem::replace(&mut self.last_store_contact_at, now);
        if self.failure_count > 0 && now >= previous_contact_at + self.config.period {
            self.call.take_if(|call| call.is_read);
            self.next_read_at = now;
        }
    }

    pub(super) fn get_back_off(&self) -> Duration {
        Duration::from_secs((self.unconfirmed_proposal_count / PROPOSALS_PER_BACK_OFF_SECOND).into())
    }

    fn may_write_at(&self, now: MonotonicTime) -> bool {
        let is_entitled = match self.standing {
            Standing::Claiming { .. } | Standing::Claimed => true,
            Standing::Watching { until: time } | Standing::Superseded { adoption_at: time, .. } => now >= time,
            Standing::Unchecked | Standing::Duplicate => false,
        };
        is_entitled && self.is_observation_current && self.store_loss.is_none()
    }

    /// Each attempt gets a stamp of its own, so that a late write cannot repeat a value that a rollback has undone.
    fn propose_stamp(&mut self, context: &mut RecordContext) {
        let stamp = RecordStamp { counter: self.get_highest_counter().saturating_add(1), nonce: context.nonce };
        self.unconfirmed_proposal_count += 1;
        self.state.proposed_stamps.push(stamp);
        self.proposal = Some(Proposal { stamp, is_durable: false });
        self.last_proposal_at = context.now;
        let is_last = self.is_disk_full && self.is_claim_settled();
        self.next_write_at = context.now + if is_last { Duration::MAX } else { self.get_interval(self.config.period) };
        // If the disk is stalled or full, reads continue the checks.
        self.next_read_at = context.now + self.config.period;
        context.outputs.push(RecordOutput::Save(self.state.clone()));
    }

    fn write_record(&mut self, context: &mut RecordContext, stamp: RecordStamp) {
        self.proposal = None;
        let previous = self.newest.as_ref().map(|stored| &stored.record);
        let mut displaced_stamps = previous.map_or_else(Vec::new, |record| record.displaced_stamps.clone());
        if matches!(self.standing, Standing::Superseded { .. }) {
            displaced_stamps.retain(|displaced| !self.is_own_stamp(*displaced));
            displaced_stamps.extend(previous.map(|record| record.stamp));
            displaced_stamps.drain(..displaced_stamps.len().saturating_sub(MAX_DISPLACED_STAMPS));
        }
        let record = NodeRecord {
            stamp,
            previous_counter: self.get_newest_counter(),
            boot_id: self.config.process_id.boot_id,
            unix_ms: context.unix_ms,
            is_stopped: self.is_stopping,
            displaced_stamps,
        };
        let expected_version = self.newest.as_ref().map(|stored| stored.version.clone());
        let is_periodic = self.owns_record() && !self.has_request() && !self.is_stopping;
        let request = if is_periodic && self.config.limits.may_defer_writes {
            RecordRequest::DeferrableWrite { expected_version, record }
        } else {
            RecordRequest::Write { expected_version, record }
        };
        self.send_request(context, request);
    }

    fn send_request(&mut self, context: &mut RecordContext, request: RecordRequest) {
        let is_urgent = self.is_write_urgent() && request.find_written_record().is_some();
        let min_timeout = if is_urgent { self.config.limits.min_urgent_timeout } else { Duration::ZERO };
        let deadline = context.now + self.get_call_timeout().max(min_timeout);
        self.last_call_at = context.now;
        self.requests.started_round = self.requests.requested_round;
        self.call = Some(PendingCall { sent_at: context.now, deadline, is_read: request == RecordRequest::Read });
        let is_deferrable = matches!(request, RecordRequest::DeferrableWrite { .. });
        let call_id = CounterCallId { is_deferrable, ..self.create_call_id(context.now) };
        context.outputs.push(RecordOutput::Call { call_id, request });
    }

    /// A lost reply must not stall solo leaders for long, and a store that is only slow must get no additional calls.
    fn get_call_timeout(&self) -> Duration {
        let default_timeout = MIN_CALL_TIMEOUT * (1 << self.failure_count);
        let requested_timeout = self.get_requested_call_timeout();
        match self.failure_count {
            _ if !self.has_request() => default_timeout,
            0 => requested_timeout,
            _ => requested_timeout.max(default_timeout / 2),
        }
    }

    pub(super) fn get_requested_call_timeout(&self) -> Duration {
        REQUESTED_CALL_TIMEOUT + self.round_trip + self.round_trip.min(MAX_TIMEOUT_MARGIN)
    }

    fn fail_call(&mut self, now: MonotonicTime) {
        if self.call.take().is_some_and(|call| !call.is_read) {
            self.standing = match self.standing {
                Standing::Watching { .. } => Standing::Claiming { failed_write_count: 1 },
                Standing::Claiming { failed_write_count } if !self.is_claim_required => {
                    Standing::Claiming { failed_write_count: MAX_FAILED_CLAIMS.min(failed_write_count + 1) }
                }
                standing => standing,
            };
        }
        self.is_observation_current = false;
        let delay = if self.failure_count == 0 { MIN_RETRY_DELAY } else { self.get_interval(self.config.period) };
        self.next_read_at = now + delay;
        self.failure_count = (self.failure_count + 1).min(MAX_DOUBLING_COUNT);
    }

    /// Returns `period`, or a short retry delay if something waits for the record.
    pub(super) fn get_interval(&self, period: Duration) -> Duration {
        let is_awaited = !self.is_claim_settled() && self.standing != Standing::Duplicate;
        if is_awaited || self.resumed_at.is_some() { MIN_RETRY_DELAY * (1 << self.failure_count) } else { period }
    }
}
