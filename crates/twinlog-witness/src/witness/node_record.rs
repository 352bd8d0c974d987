//! The records of the nodes in the store (R17), and how often a node writes its own.

use std::time::{Duration, UNIX_EPOCH};

use tokio::time::timeout;
use twinlog_consensus::{CounterCallId, RecordKey, RecordReading, RecordRequest, StoreId};

use super::{
    record_operations::{convert_record_outcomes, list_record_operations},
    relay_client::RelayFailure,
};
use crate::{Operation, Outcome, StoreError, Witness, WitnessError, witness::get_identity_key};

/// Bounds the memory that unanswered calls hold. The node gives up on a call earlier.
const CALL_TIMEOUT: Duration = Duration::from_secs(60);

impl Witness {
    /// Makes a call of the node's [`twinlog_consensus::RollbackGuard`]. The guard decides which may use a relay.
    pub async fn execute_guard_call(&self, call_id: CounterCallId, request: RecordRequest) -> Option<RecordReading> {
        if call_id.may_use_relay() {
            self.probe_record(call_id.key).await
        } else {
            self.execute_record_call(call_id.key, request).await
        }
    }

    /// Reads the record of `key` through a relay if one is usable, and otherwise from the store.
    pub async fn probe_record(&self, key: RecordKey) -> Option<RecordReading> {
        if let Some(relays) = self.get_relays() {
            match relays.read_record(key).await {
                Ok(reading) => return Some(reading),
                Err(RelayFailure::Overtaken) => return None,
                Err(RelayFailure::Unusable) => {}
            }
        }
        self.execute_record_call(key, RecordRequest::Read).await
    }

    /// Makes one attempt at `request`. Returns `None` if its outcome is unknown, or if it needs a read.
    pub async fn execute_record_call(&self, key: RecordKey, request: RecordRequest) -> Option<RecordReading> {
        let operations = list_record_operations(key, &request).into();
        let relays = self.get_relays().map(|relays| (relays, relays.record_store_call(key, &request)));
        let execute_call = async {
            let is_deferrable = matches!(request, RecordRequest::DeferrableWrite { .. });
            let (mut outcomes, service_time) = self.get_store().execute_record_call(operations, is_deferrable).await?;
            if matches!((&request, outcomes.last()), (RecordRequest::RevokeStore, Some(Outcome::Absent))) {
                self.delete_anchor(key.store_id).await?;
            }
            self.check_identity_outcome(key.store_id, &mut outcomes).await;
            Ok::<_, StoreError>((outcomes, service_time))
        };
        let result = timeout(CALL_TIMEOUT, execute_call).await.ok()?;
        let reading = result.and_then(|(outcomes, service_time)| {
            Ok(RecordReading { service_time, ..convert_record_outcomes(key, request, outcomes)? })
        });
        if let Ok(reading) = &reading {
            if let Some((relays, start_time)) = relays {
                relays.record_store_reading(start_time, key, reading);
            }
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
