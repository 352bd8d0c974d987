//! The writes and the readings of the record for which solo leaders wait (R8, R9).

use std::time::Duration;

use super::{RollbackGuard, Standing, calls::MIN_RETRY_DELAY};
use crate::{MonotonicTime, StoreId, rollback_guard::RecordRound};

/// A repeated call waits for at most this multiple of [`MIN_RETRY_DELAY`].
const MAX_RETRY_DELAY_FACTOR: u32 = 4;
const TAIL_WRITES_PER_PERIOD: u32 = 4;

/// Stands for every stamp that is proposed after a call of [`RollbackGuard::request_write`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct WriteRequestId {
    store_id: StoreId,
    min_counter: u64,
    /// An earlier read can show the write, but only the reply to a later call proves contact (promise 4).
    round: RecordRound,
}

/// What solo leaders wait for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Requests {
    /// The lowest counter whose confirmation satisfies every request for a write.
    pub min_counter: u64,
    /// The same for the requests for which a commit waits.
    pub min_commit_counter: u64,
    /// The same for the requests that skip the call spacing.
    pub min_urgent_counter: u64,
    pub requested_round: RecordRound,
    /// The highest requested round that needs no write.
    pub probe_round: RecordRound,
    /// The highest round that any call carries.
    pub started_round: RecordRound,
    pub confirmed_round: RecordRound,
}

impl Requests {
    /// Drops the requested counters, which refer to the record of a previous store identity.
    pub fn reset_counters(&mut self) {
        (self.min_counter, self.min_commit_counter, self.min_urgent_counter) = (0, 0, 0);
    }
}

impl RollbackGuard {
    /// Requests a write whose stamp follows everything that is now in the WAL. Once it is confirmed, the record shows
    /// every copy of the disk that lacks any of that.
    pub fn request_write(&mut self, now: MonotonicTime) -> WriteRequestId {
        let (store_id, contact_grace) = (self.config.store_id, self.config.contact_grace);
        let grace_start =
            self.last_confirmed_at.filter(|time| now < *time + contact_grace && self.resumed_at.is_none());
        if let Some(start_time) = grace_start {
            self.next_write_at = self.next_write_at.min(start_time + contact_grace / 2);
            return WriteRequestId { store_id, min_counter: 0, round: RecordRound(0) };
        }
        self.requests.min_counter = self.get_highest_counter().saturating_add(1);
        let round = self.get_next_round();
        self.requests.requested_round = round;
        WriteRequestId { store_id, min_counter: self.requests.min_counter, round }
    }

    /// Does the same for entries whose commit waits for the write. On a slow store, probes then wait for it too.
    pub fn request_write_for_commit(&mut self, now: MonotonicTime) -> WriteRequestId {
        let request_id = self.request_write(now);
        self.requests.min_commit_counter = self.requests.min_counter;
        request_id
    }

    /// Lets the write of `request_id` wait only for a write in flight, and for the spacing of probes.
    ///
    /// The call spacing bounds the writes of leaders that need one for each batch (R9). Use this only for a write that
    /// a group needs once per epoch (T2, T9), so that the store gets at most two of them for each fence.
    pub fn expedite_write(&mut self, request_id: WriteRequestId) {
        self.requests.min_urgent_counter = self.requests.min_urgent_counter.max(request_id.min_counter);
        // The write carries the round of that read, and a late reply still counts.
        let can_replace_read = self.is_write_urgent() && self.is_observation_current;
        self.call.take_if(|call| call.is_read && can_replace_read);
    }

    /// Requests the round for the entries of tail epochs that were just appended, and returns it. It also shortens the current
    /// period, which narrows the window in which only the holder shows a rollback of this disk.
    pub fn request_round_for_entries(&mut self) -> RecordRound {
        let round = self.get_next_round();
        self.request_round(round);
        self.relay_use.entry_round = round;
        self.next_write_at = self.next_write_at.min(self.last_proposal_at + self.get_tail_period());
        round
    }

    pub(super) fn get_tail_period(&self) -> Duration {
        (self.config.period / TAIL_WRITES_PER_PERIOD).max(self.config.call_spacing)
    }

    /// Returns whether the store has confirmed the write of `request_id`, or a later one.
    pub fn is_write_confirmed(&self, request_id: WriteRequestId) -> bool {
        // Every stamp of a later store identity was proposed after the request.
        let is_reached =
            request_id.store_id != self.config.store_id || self.get_confirmed_counter() >= request_id.min_counter;
        is_reached && request_id.round <= self.requests.confirmed_round && self.owns_record()
    }

    /// Returns the round of a read that arrives now. No call that has been sent carries it.
    pub fn get_next_round(&self) -> RecordRound {
        RecordRound(self.requests.started_round.0 + 1)
    }

    /// Requests a call that carries `round`.
    pub fn request_round(&mut self, round: RecordRound) {
        self.requests.requested_round = self.requests.requested_round.max(round);
        self.requests.probe_round = self.requests.probe_round.max(round);
    }

    /// Returns the highest round in which the store still held a record of this process. No other copy of the disk had
    /// committed alone before that round started.
    pub fn get_confirmed_round(&self) -> RecordRound {
        self.requests.confirmed_round
    }

    /// Returns when the guard next acts for a request.
    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        let call_deadline = match self.call {
            Some(call) => self.has_request().then_some(call.deadline),
            None => self.get_requested_proposal_time().into_iter().chain(self.get_requested_read_time()).min(),
        };
        call_deadline.into_iter().chain(self.get_probe_time()).min()
    }

    /// Returns whether a request waits that a call can satisfy.
    pub(super) fn has_request(&self) -> bool {
        (self.is_write_requested() || self.is_round_requested()) && self.is_claim_settled() && self.store_loss.is_none()
    }

    /// Returns when a request needs the next stamp.
    pub(super) fn get_requested_proposal_time(&self) -> Option<MonotonicTime> {
        let is_due =
            self.has_request() && self.is_write_requested() && self.is_observation_current && self.proposal.is_none();
        let retry_delay = compute_retry_delay(self.unconfirmed_proposal_count.saturating_sub(1));
        is_due.then(|| self.get_spaced_time().max(self.last_proposal_at + retry_delay.max(self.get_back_off())))
    }

    /// Returns when a request needs the next read.
    pub(super) fn get_requested_read_time(&self) -> Option<MonotonicTime> {
        let earliest_time = match self.proposal {
            _ if !self.has_request() => return None,
            _ if !self.is_observation_current => {
                self.last_call_at + compute_retry_delay(u32::from(self.failure_count).pow(2).max(1))
            }
            _ if !self.is_round_requested() || !self.owns_record() => return None,
            // The write carries the round, unless the disk delays it.
            Some(_) => self.get_probe_deadline().max(self.last_proposal_at + MIN_RETRY_DELAY),
            None => self.get_probe_deadline(),
        };
        Some(earliest_time.max(self.get_spaced_time()))
    }

    pub(super) fn owns_record(&self) -> bool {
        self.standing == Standing::Claimed && self.store_loss.is_none()
    }

    fn get_spaced_time(&self) -> MonotonicTime {
        self.last_call_at + if self.is_write_urgent() { self.config.probe_spacing } else { self.config.call_spacing }
    }

    pub(super) fn is_write_urgent(&self) -> bool {
        self.requests.min_urgent_counter > self.get_confirmed_counter()
    }

    fn is_write_requested(&self) -> bool {
        self.requests.min_counter > self.get_confirmed_counter()
    }

    fn is_round_requested(&self) -> bool {
        self.requests.requested_round > self.requests.confirmed_round
    }
}

fn compute_retry_delay(factor: u32) -> Duration {
    MIN_RETRY_DELAY * factor.min(MAX_RETRY_DELAY_FACTOR)
}
