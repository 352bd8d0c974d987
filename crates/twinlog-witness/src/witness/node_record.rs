//! The records of the nodes in the store (R17), and how often a node writes its own.

use std::time::{Duration, UNIX_EPOCH};

use tokio::time::timeout;
use twinlog_consensus::{
    NodeRecord, RecordKey, RecordReading, RecordRequest, RegisterVersion, StoreId, VersionedRecord,
};

use crate::{
    Key, Operation, Outcome, StoreError, ValueVersion, Witness, WitnessError,
    codec::{decode_value, encode_bound_value},
    store::RECORD_OPERATION_COUNT,
    witness::get_identity_key,
};

/// Bounds the memory that unanswered calls hold. The node gives up on a call earlier.
const CALL_TIMEOUT: Duration = Duration::from_secs(60);

impl Witness {
    /// Makes one attempt at `request`. Returns `None` if its outcome is unknown, or if it needs a read.
    pub async fn execute_record_call(&self, key: RecordKey, request: RecordRequest) -> Option<RecordReading> {
        let operations = list_record_operations(key, &request).into();
        let execute_call = async {
            let mut outcomes = match request {
                RecordRequest::DeferrableWrite { .. } => self.get_store().execute_deferrable(operations).await?,
                _ => self.get_store().execute(operations).await?,
            };
            if matches!((&request, outcomes.last()), (RecordRequest::RevokeStore, Some(Outcome::Absent))) {
                self.delete_anchor(key.store_id).await?;
            }
            self.check_identity_outcome(key.store_id, &mut outcomes).await;
            Ok(outcomes)
        };
        let result = timeout(CALL_TIMEOUT, execute_call).await.ok()?;
        let reading = result.and_then(|outcomes| convert_record_outcomes(key, request, outcomes));
        if reading.is_ok() {
            // A rebooted node stamps its first entry after this reading.
            self.get_store().load_time().await;
        }
        // The poll of the metadata reports a store that stays unreachable.
        reading.inspect_err(|error| tracing::debug!(%error, "a call on the node's record failed")).ok()
    }

    /// Returns [`crate::Store::get_time`] as a Unix time in ms.
    pub fn get_store_unix_ms(&self) -> Option<u64> {
        self.get_store().get_time()?.duration_since(UNIX_EPOCH).ok()?.as_millis().try_into().ok()
    }

    /// Gives the identity `store_id` a new version, if the store has it. Each node sees that in its next call on its
    /// record, and its solo leaders then read their registers before they answer (R12).
    pub async fn announce_recovery(&self, store_id: StoreId) -> Result<(), WitnessError> {
        let Some(identity) = self.read_identity(store_id).await? else { return Ok(()) };
        let Some(value) = self.prepare_announcement(store_id, &identity).await? else { return Ok(()) };
        // After a conflict, another node has changed the version.
        let operation = Operation::new_conditional_write(Some(identity.version), value);
        self.execute_with_retries(vec![(get_identity_key(store_id), operation)]).await?;
        Ok(())
    }

    /// Returns whether the store has the identity `store_id`. A node deletes it when it detects a rollback.
    pub async fn has_identity(&self, store_id: StoreId) -> Result<bool, WitnessError> {
        Ok(self.read_identity(store_id).await?.is_some())
    }
}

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
    match identity_outcome {
        Outcome::Found(identity) => {
            Ok(RecordReading { stored, identity_version: Some(copy_version(identity.version)) })
        }
        Outcome::Absent => Ok(RecordReading { stored, identity_version: None }),
        Outcome::Unknown(error) => Err(error),
        Outcome::Written(_) | Outcome::Conflict => Err(StoreError::new_mismatch()),
    }
}
