//! The operations of a call on a node's record, and the reading that their outcomes give.

use std::time::Duration;

use twinlog_consensus::{NodeRecord, RecordKey, RecordReading, RecordRequest, RegisterVersion, VersionedRecord};

use crate::{
    Key, Operation, Outcome, StoreError, ValueVersion,
    codec::{decode_value, encode_bound_value},
    store::RECORD_OPERATION_COUNT,
    witness::get_identity_key,
};

fn get_record_key(RecordKey { store_id, replica_id }: RecordKey) -> Key {
    Key::Named(format!("records/{:016x}/{}-{:016x}", store_id.0, replica_id.node_id, replica_id.storage_id.0))
}

/// Returns the operation on the record, and then that on the store's identity.
pub(crate) fn list_record_operations(
    key: RecordKey,
    request: &RecordRequest,
) -> [(Key, Operation); RECORD_OPERATION_COUNT] {
    let record_key = get_record_key(key);
    let (record_operation, identity_operation) = match request {
        RecordRequest::Read => (Operation::Read, Operation::Read),
        RecordRequest::Write { expected_version, record }
        | RecordRequest::DeferrableWrite { expected_version, record } => {
            let expected_version = expected_version.clone().map(|version| ValueVersion(version.0));
            (
                Operation::new_conditional_write(expected_version, encode_bound_value(&record_key, record)),
                Operation::Read,
            )
        }
        RecordRequest::RevokeStore => (Operation::Read, Operation::Delete),
    };
    [(record_key, record_operation), (get_identity_key(key.store_id), identity_operation)]
}

/// Converts the `outcomes` of [`list_record_operations`].
pub(crate) fn convert_record_outcomes(
    key: RecordKey,
    request: RecordRequest,
    outcomes: Vec<Outcome>,
) -> Result<RecordReading, StoreError> {
    let [record_outcome, identity_outcome] = outcomes.try_into().map_err(|_| StoreError::new_mismatch())?;
    // The writer caches the version, and a slice would keep the buffer of the whole reply alive.
    let copy_version = |version: ValueVersion| RegisterVersion(version.0.to_vec().into());
    let stored = match (record_outcome, request.find_written_record()) {
        (Outcome::Found(stored), _) => {
            let record = decode_value(&get_record_key(key), &stored.value).unwrap_or_else(|error| {
                tracing::error!(%error, "the node's record is treated as never written");
                NodeRecord::default()
            });
            Some(VersionedRecord { record, version: copy_version(stored.version) })
        }
        (Outcome::Absent, _) => None,
        (Outcome::Written(version), Some(record)) => {
            Some(VersionedRecord { record: record.clone(), version: copy_version(version) })
        }
        (Outcome::Unknown(error), _) => return Err(error),
        (Outcome::Conflict, _) => return Err(StoreError::Unavailable("the record has another version".into())),
        (Outcome::Written(_), _) => return Err(StoreError::new_mismatch()),
    };
    let identity_version = match identity_outcome {
        Outcome::Found(identity) => Some(copy_version(identity.version)),
        Outcome::Absent => None,
        Outcome::Unknown(error) => return Err(error),
        Outcome::Written(_) | Outcome::Conflict => return Err(StoreError::new_mismatch()),
    };
    Ok(RecordReading { stored, identity_version, service_time: Duration::ZERO, is_relayed: false })
}
