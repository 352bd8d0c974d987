//! The client's producer ID and sequences in one group (R16).

use twinlog_proto::limits::MAX_UNCONFIRMED_RESULTS;

use super::Dispatcher;
use super::call::{CallId, PendingCall};
use super::group::Group;
use super::sorted_deque::SortedDeque;
use crate::{CallResult, Error, ErrorCode};

/// The most sequences that are sent beyond the confirmed one. It stays well below the node's limit.
const MAX_SEQUENCE_SPAN: u64 = MAX_UNCONFIRMED_RESULTS as u64 / 2;

pub struct Producer {
    id: u128,
    last_sequence: u64,
    /// The highest sequence with a result in the current generation. By `after_sequence`, each pending one below it is logged too.
    pub logged_sequence: u64,
    /// The sequence and ID of each call without a result.
    pending: SortedDeque<(u64, CallId)>,
    /// The group has answered `PRODUCER_EXPIRED`.
    pub is_expired: bool,
    /// The generation whose log is known to have no pending sequence.
    pub unlogged_generation: Option<u64>,
    /// The `producer_start_index` that the group had named before this producer was drawn, or 0.
    start_index: u64,
    /// The same for its successor.
    pub next_start_index: u64,
}

impl Producer {
    pub fn new(id: u128) -> Self {
        Self {
            id,
            last_sequence: 0,
            logged_sequence: 0,
            pending: SortedDeque::new(),
            is_expired: false,
            unlogged_generation: None,
            start_index: 0,
            next_start_index: 0,
        }
    }

    /// Gives the append in `call` this producer's ID and next sequence.
    pub fn assign_sequence(&mut self, call_id: CallId, call: &mut PendingCall) {
        let Some(append) = call.get_append_mut() else { return };
        self.last_sequence += 1;
        self.pending.insert((self.last_sequence, call_id));
        (append.producer_id, append.sequence) = (format_producer_id(self.id), self.last_sequence);
        append.producer_start_index = self.start_index;
        call.assigned_sequence = Some(self.last_sequence);
    }

    /// Records that `sequence` is never sent again.
    pub fn release_sequence(&mut self, sequence: u64, call_id: CallId) {
        self.pending.remove((sequence, call_id));
    }

    /// Returns the highest sequence up to which no call is pending. Confirming it also stops a
    /// delayed attempt of a call that timed out from being applied.
    pub fn get_confirmed_sequence(&self) -> u64 {
        self.pending.get_first().map_or(self.last_sequence, |(sequence, _)| sequence - 1)
    }

    /// Returns the pending call with the highest sequence below `sequence`.
    pub fn find_predecessor(&self, sequence: u64, call_id: CallId) -> Option<(u64, CallId)> {
        self.pending.find_predecessor((sequence, call_id))
    }
}

/// Returns 32 hexadecimal digits. This runs for every append, and `format!` is several times slower.
fn format_producer_id(id: u128) -> String {
    let digits = id.to_be_bytes().map(|byte| [byte >> 4, byte & 15].map(|nibble| b"0123456789abcdef"[nibble as usize]));
    str::from_utf8(digits.as_flattened()).expect("hexadecimal digits are UTF-8").to_owned()
}

impl Dispatcher {
    /// Returns false if an attempt with `sequence` would certainly be refused now.
    pub(super) fn can_send_sequence(&self, group: u32, sequence: u64, call_id: CallId) -> bool {
        let producer = &self.groups[group as usize].producer;
        let follows_gap = |(_, call_id)| self.calls[&call_id].attempt.is_some_and(|attempt| attempt.follows_gap);
        !producer.is_expired
            && sequence - producer.get_confirmed_sequence() <= MAX_SEQUENCE_SPAN
            && !producer.find_predecessor(sequence, call_id).is_some_and(follows_gap)
    }

    /// Marks the attempts behind `failed_sequence`. New calls then wait until those have been
    /// refused and sent again, and do not extend the chain of refusals.
    pub(super) fn mark_sequence_gap(&mut self, group: u32, failed_sequence: u64) {
        let pending = &self.groups[group as usize].producer.pending;
        for (_, call_id) in pending.iterate_from((failed_sequence + 1, CallId(0))) {
            match self.calls.get_mut(&call_id).and_then(|call| call.attempt.as_mut()) {
                Some(attempt) if !attempt.follows_gap => attempt.follows_gap = true,
                _ => break,
            }
        }
    }

    /// Replaces a producer that cannot confirm its results, because the leader holds the reply to a logged call until it
    /// has two copies. Such a call keeps its producer ID, as if its caller had set it. Returns false, and changes
    /// nothing, if there is none, or if a later call may have been applied.
    pub(super) fn replace_blocked_producer(&mut self, group: u32) -> bool {
        let Group { producer, detached_calls, generation, .. } = &mut self.groups[group as usize];
        let logged_sequence = producer.logged_sequence;
        let may_be_applied =
            |(_, call_id)| self.calls[&call_id].attempt.is_some() || self.calls[&call_id].has_unknown_outcome();
        if producer.is_expired
            || producer.get_confirmed_sequence() >= logged_sequence
            || producer.pending.iterate_from((logged_sequence, CallId(0))).any(may_be_applied)
        {
            return false;
        }
        while let Some((sequence, call_id)) =
            producer.pending.get_first().filter(|(sequence, _)| *sequence < logged_sequence)
        {
            producer.release_sequence(sequence, call_id);
            let call = self.calls.get_mut(&call_id).expect("a pending sequence has its call");
            call.assigned_sequence = None;
            detached_calls.push_back((call_id, *generation));
        }
        self.replace_expired_producer(group);
        true
    }

    /// Replaces an expired producer once none of its calls waits for an answer. A call that may
    /// be logged cannot move to the new producer, because it could be applied twice.
    pub(super) fn replace_expired_producer(&mut self, group: u32) {
        let pending = &self.groups[group as usize].producer.pending;
        let list_call_ids = || pending.iterate_from((0, CallId(0))).map(|(_, call_id)| call_id);
        if list_call_ids().rev().any(|call_id| self.calls[&call_id].attempt.is_some()) {
            return;
        }
        let call_ids: Vec<CallId> = list_call_ids().collect();
        let mut producer = Producer::new(rand::Rng::random(&mut self.random));
        producer.start_index = self.groups[group as usize].producer.next_start_index;
        let unlogged_generation = self.groups[group as usize].producer.unlogged_generation;
        for call_id in call_ids {
            let call = self.calls.get_mut(&call_id).expect("a pending sequence has its call");
            if let Some(refusal) = call.provisional_refusal.take() {
                self.complete_call(call_id, CallResult::Error(*refusal));
                continue;
            }
            let is_unlogged =
                call.get_append_mut().is_some_and(|append| Some(append.generation) == unlogged_generation);
            // A forced recovery can keep a former leader's log, which has such a call under its old producer.
            call.has_assigned_generation &= !call.has_unknown_outcome();
            match self.calls.get_mut(&call_id).filter(|call| is_unlogged || !call.has_unknown_outcome()) {
                Some(call) => producer.assign_sequence(call_id, call),
                None => {
                    let message = format!("group {group} expired the producer before the client learned the result");
                    let error = Error::outcome_unknown(ErrorCode::ProducerExpired, message);
                    self.complete_call(call_id, CallResult::Error(error));
                }
            }
        }
        self.groups[group as usize].producer = producer;
    }
}
