//! Checks that an idempotency key has one outcome until it expires, and that it expires only once it is trimmed.

use std::collections::BTreeMap;

use twinlog_consensus::LogIndex;
use twinlog_proto::v1::{AppendRequest, ErrorCode, RequestOutcome, call_reply::Result as CallResult};
use twinlog_state_machine::{CommandHeader, Fingerprint};

use super::history::{History, LogState, Refusal};
use crate::{Violation, violation::require};

/// An entry that has bound an idempotency key.
struct Binding {
    index: LogIndex,
    /// The entry with which the key expires: that at `index`, or its latest renewal.
    expiry_index: LogIndex,
    fingerprint: Option<Fingerprint>,
    /// The state before the entry.
    state: LogState,
    timestamp_ms: u64,
    record_count: u64,
    outcome: RequestOutcome,
}

/// The idempotency keys of one history. It keeps those that have expired too.
#[derive(Default)]
pub(crate) struct KeyBindings {
    bindings: BTreeMap<Vec<u8>, Vec<Binding>>,
    start_index: LogIndex,
}

/// The entries that a reply may rely on.
#[derive(Clone, Copy, Default)]
pub(crate) struct KeyBounds {
    /// The keys of earlier entries had expired when the call arrived.
    start_index: LogIndex,
    /// The last entry that was committed then.
    last_index: LogIndex,
}

impl KeyBindings {
    /// Records the key of the committed entry at `index`, if it has one.
    pub fn bind_key(
        &mut self,
        index: LogIndex,
        header: &CommandHeader,
        state: LogState,
        (record_count, outcome): (u64, RequestOutcome),
    ) -> Result<(), Violation> {
        let Some(key) = header.get_idempotency_key() else { return Ok(()) };
        let bindings = self.bindings.entry(key.to_vec()).or_default();
        let bound_index =
            bindings.last().map(|binding| binding.expiry_index).filter(|index| *index >= self.start_index);
        require!(bound_index.is_none(), RequestOutcome, "entry {index} uses the idempotency key of {bound_index:?}");
        let fingerprint = header.result.and_then(|result| result.fingerprint);
        bindings.push(Binding {
            index,
            expiry_index: index,
            fingerprint,
            state,
            timestamp_ms: header.timestamp_ms,
            record_count,
            outcome,
        });
        Ok(())
    }

    /// Records that the committed entry at `index` renews the binding of the entry at `outcome_index`.
    pub fn renew_key(
        &mut self,
        index: LogIndex,
        header: &CommandHeader,
        outcome_index: LogIndex,
    ) -> Result<(), Violation> {
        let fingerprint = header.result.and_then(|result| result.fingerprint);
        let binding = header.get_idempotency_key().and_then(|key| self.bindings.get_mut(key)?.last_mut());
        let binding = binding.filter(|binding| {
            (binding.index, binding.fingerprint) == (outcome_index, fingerprint)
                && binding.expiry_index >= self.start_index
        });
        let is_renewed = binding.map(|binding| binding.expiry_index = index).is_some();
        require!(is_renewed, RequestOutcome, "entry {index} renews a key that entry {outcome_index} does not bind");
        Ok(())
    }

    /// Applies the expiry of the keys below `before_index` in a log that is trimmed up to `start_offset`.
    pub fn expire_keys(&mut self, before_index: LogIndex, start_offset: u64) -> Result<(), Violation> {
        for binding in self.bindings.values().flatten().filter(|binding| binding.index < before_index) {
            let is_trimmed = binding.state.end_offset + binding.record_count <= start_offset;
            require!(is_trimmed, Retention, "the idempotency key of the retained entry {} expires", binding.index);
        }
        self.start_index = self.start_index.max(before_index);
        Ok(())
    }

    /// Returns the outcomes that `key` has had since a call arrived with `bounds`. The default stands for none.
    pub fn list_possible_outcomes(&self, key: &[u8], bounds: KeyBounds) -> Vec<RequestOutcome> {
        let bindings = self.bindings.get(key).into_iter().flatten();
        let was_always_bound = bindings
            .clone()
            .any(|binding| binding.index <= bounds.last_index && binding.expiry_index >= self.start_index);
        let outcomes =
            bindings.filter(|binding| binding.expiry_index >= bounds.start_index).map(|binding| binding.outcome);
        outcomes.chain((!was_always_bound).then(RequestOutcome::default)).collect()
    }

    /// Returns how many entries have bound `key`. After an expiry, a request can have a second outcome.
    pub fn count_bindings(&self, key: &[u8]) -> usize {
        self.bindings.get(key).map_or(0, Vec::len)
    }
}

impl History {
    /// Returns the bounds for a call that arrives now.
    pub fn get_key_bounds(&self) -> KeyBounds {
        KeyBounds { start_index: self.idempotency_keys.start_index, last_index: LogIndex(self.entry_ids.len() as u64) }
    }

    /// Checks that `result`, which answers a request with an idempotency key, is what an entry has bound the key to.
    pub fn check_keyed_result(
        &self,
        request: &AppendRequest,
        bounds: KeyBounds,
        result: &CallResult,
    ) -> Result<(), Violation> {
        let fingerprint = Some(Fingerprint::from_request(request));
        let bindings = self.idempotency_keys.bindings.get(&request.idempotency_key[..]).into_iter().flatten();
        let mut bindings = bindings.filter(|binding| binding.expiry_index >= bounds.start_index);
        let is_own = |binding: &Binding, deduplicated: bool| {
            binding.fingerprint == fingerprint && (deduplicated || binding.index > bounds.last_index)
        };
        let is_justified = match result {
            CallResult::Append(reply) => bindings.any(|binding| {
                is_own(binding, reply.deduplicated) && binding.outcome.first_offset == Some(reply.first_offset)
            }),
            CallResult::Error(error) if error.code() == ErrorCode::IdempotencyMismatch => {
                bindings.any(|binding| binding.fingerprint != fingerprint)
            }
            CallResult::Error(error) => match Refusal::from_error(error) {
                Some(refusal) => bindings.any(|binding| {
                    error.is_logged_in_generation()
                        && is_own(binding, error.deduplicated)
                        && binding.outcome.get_decline() == Some(error.code())
                        && (binding.record_count == 0
                            || self.payments.get(&binding.state.end_offset)
                                == self.create_payment(request, binding.state, error.code()).as_ref())
                        && [
                            Some(binding.timestamp_ms),
                            self.ledger.future_timestamps_ms.contains(&binding.timestamp_ms).then_some(0),
                        ]
                        .into_iter()
                        .flatten()
                        .any(|time_ms| {
                            self.evaluate_with_transfer(request, binding.state, binding.timestamp_ms, time_ms, false)
                                == Err(refusal)
                        })
                }),
                None => !error.is_logged_in_generation(),
            },
            _ => false,
        };
        require!(is_justified, RequestOutcome, "no entry has bound the idempotency key to this result");
        Ok(())
    }
}
