//! The replicated map and its operations.

use std::collections::BTreeMap;

use bytes::Bytes;
use prost::Message;
use twinlog_proto::v1::{
    WitnessOperation, WitnessOperations, WitnessOutcome, WitnessOutcomes, witness_operation::Kind, witness_outcome,
};
use twinlog_witness::cas::{MAX_FRAME_BYTES, compute_version};

pub const MAX_OPERATIONS: usize = 1024;
const MAX_KEY_BYTES: usize = 512;
/// The limit of an encoded request, and of the values in a reply.
pub const MAX_REQUEST_BYTES: usize = 4 << 20;
/// The limit of the encoded map, so that a snapshot fits into one message.
const MAX_STORE_BYTES: usize = MAX_FRAME_BYTES - MAX_REQUEST_BYTES;
/// An upper bound of the two length prefixes of an entry in a snapshot.
const ENTRY_OVERHEAD_BYTES: usize = 8;

/// Checks the limits of a request.
pub fn validate_request(request: &WitnessOperations) -> Result<(), String> {
    let check_limit = |name: &str, value: usize, limit: usize| {
        if value > limit { Err(format!("{name} is {value}, above the limit of {limit}")) } else { Ok(()) }
    };
    check_limit("the operation count", request.operations.len(), MAX_OPERATIONS)?;
    check_limit("the request size in bytes", request.encoded_len(), MAX_REQUEST_BYTES)?;
    request.operations.iter().try_for_each(|operation| {
        Kind::try_from(operation.kind).map_err(|_| format!("operation kind {} is unknown", operation.kind))?;
        check_limit("the key size in bytes", operation.key.len(), MAX_KEY_BYTES)
    })
}

pub fn is_read_only(request: &WitnessOperations) -> bool {
    request.operations.iter().all(|operation| operation.kind() == Kind::Read)
}

/// Replaces each value beyond the size limit of one reply by `LimitExceeded`.
pub fn limit_reply_size(outcomes: impl Iterator<Item = WitnessOutcome>) -> Vec<WitnessOutcome> {
    let mut reply_bytes = 0;
    let limit_outcome = |outcome: WitnessOutcome| {
        reply_bytes += outcome.value.len();
        if reply_bytes > MAX_REQUEST_BYTES && !outcome.value.is_empty() {
            return create_outcome(witness_outcome::Kind::LimitExceeded);
        }
        outcome
    };
    outcomes.map(limit_outcome).collect()
}

#[derive(Default)]
pub struct KeyValueMap {
    values: BTreeMap<String, Bytes>,
    stored_bytes: usize,
}

impl KeyValueMap {
    pub fn new(values: BTreeMap<String, Bytes>) -> Self {
        Self { stored_bytes: values.iter().map(|(key, value)| get_entry_bytes(key, value)).sum(), values }
    }

    pub fn get_values(&self) -> &BTreeMap<String, Bytes> {
        &self.values
    }

    pub fn get_stored_bytes(&self) -> usize {
        self.stored_bytes
    }

    /// Applies the operations in order. The result depends only on the map and on `request`.
    pub fn apply_request(&mut self, request: WitnessOperations) -> WitnessOutcomes {
        let outcomes = request.operations.into_iter().map(|operation| self.apply_operation(operation));
        WitnessOutcomes {
            outcomes: outcomes.collect(),
            unix_ms: None,
            term: None,
            service_time_us: None,
            free_bytes: Some(MAX_STORE_BYTES.saturating_sub(self.stored_bytes) as u64),
        }
    }

    fn apply_operation(&mut self, operation: WitnessOperation) -> WitnessOutcome {
        let current = self.values.get(&operation.key);
        let other_bytes = self.stored_bytes - current.map_or(0, |value| get_entry_bytes(&operation.key, value));
        match (operation.kind(), current) {
            (Kind::Create, None) => {}
            (Kind::CompareAndSwap, Some(value)) if compute_version(value) == operation.expected_version => {}
            (Kind::Delete, _) | (_, None) => {
                self.values.remove(&operation.key);
                self.stored_bytes = other_bytes;
                return create_outcome(witness_outcome::Kind::Absent);
            }
            (_, Some(value)) => {
                let found = create_outcome(witness_outcome::Kind::Found);
                return WitnessOutcome { value: value.clone(), version: compute_version(value), ..found };
            }
        }
        let stored_bytes = other_bytes + get_entry_bytes(&operation.key, &operation.value);
        if stored_bytes > MAX_STORE_BYTES {
            return create_outcome(witness_outcome::Kind::LimitExceeded);
        }
        self.stored_bytes = stored_bytes;
        // The value is a slice of a log entry, and would keep all of it alive.
        self.values.insert(operation.key, Bytes::copy_from_slice(&operation.value));
        WitnessOutcome { version: compute_version(&operation.value), ..create_outcome(witness_outcome::Kind::Written) }
    }
}

fn get_entry_bytes(key: &str, value: &[u8]) -> usize {
    key.len() + value.len() + ENTRY_OVERHEAD_BYTES
}

fn create_outcome(kind: witness_outcome::Kind) -> WitnessOutcome {
    WitnessOutcome { kind: kind.into(), ..WitnessOutcome::default() }
}
