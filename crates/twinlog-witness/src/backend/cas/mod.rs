//! The client of the CAS service, and the transport that the service's processes share with it.

mod connection;
mod framing;
mod session;

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
pub use connection::RELAY_REFUSAL;
pub use framing::{MAX_FRAME_BYTES, PROTOCOL_VERSION, get_transfer_timeout, receive_messages, send_messages};
pub use session::{HealthCheck, Session};
use tokio::sync::watch;
use twinlog_net::{Network, ServerIdentity};
use twinlog_proto::v1::{
    WitnessEmpty, WitnessOperation, WitnessOperations, WitnessOutcome, WitnessStatus, witness_operation,
    witness_outcome, witness_reply, witness_request,
};
use xxhash_rust::xxh3::xxh3_128;

use crate::{Key, Operation, Outcome, Store, StoreError, StoredValue, ValueVersion, WitnessConfig};

/// Returns the readiness and the counters of the process at `address`. The caller sets the timeout.
pub async fn get_cas_process_status(network: &Network, address: &str) -> Result<WitnessStatus, StoreError> {
    let connection =
        connection::CallConnection::open(network, address, ServerIdentity::Witness, Default::default()).await?;
    match connection.send_request(witness_request::Kind::GetStatus(WitnessEmpty {})).await? {
        witness_reply::Kind::Status(status) => Ok(status),
        _ => Err(StoreError::new_mismatch()),
    }
}

/// Returns the version that the service gives to `value`.
pub fn compute_version(value: &[u8]) -> Bytes {
    Bytes::copy_from_slice(&xxh3_128(value).to_le_bytes())
}

pub(crate) struct CasStore {
    prefix: String,
    operation_session: Session,
    /// Probes have their own connection, so that they never queue behind operations (R9).
    probe_session: Session,
    /// The spacing of the latest reply. `None` if the setting `probe_budget` replaces it.
    probe_spacing: Option<watch::Sender<Option<Duration>>>,
}

impl CasStore {
    pub fn new(network: &Network, config: &WitnessConfig) -> Self {
        let create_session = || Session::new(network.clone(), config.endpoints.clone(), HealthCheck::Majority);
        Self {
            prefix: config.prefix.clone(),
            operation_session: create_session(),
            probe_session: create_session(),
            probe_spacing: config.probe_budget.is_none().then(watch::Sender::default),
        }
    }

    fn encode_operation(&self, (key, operation): (Key, Operation)) -> WitnessOperation {
        use witness_operation::Kind;
        let (kind, value, expected_version) = match operation {
            Operation::Read => (Kind::Read, None, None),
            Operation::Create { value } => (Kind::Create, Some(value), None),
            Operation::CompareAndSwap { expected_version, value } => {
                (Kind::CompareAndSwap, Some(value), Some(expected_version.0))
            }
            Operation::Delete => (Kind::Delete, None, None),
        };
        WitnessOperation {
            kind: kind.into(),
            key: key.get_path(&self.prefix),
            value: value.unwrap_or_default(),
            expected_version: expected_version.unwrap_or_default(),
            is_register: matches!(key, Key::Register(_)),
        }
    }
}

#[async_trait]
impl Store for CasStore {
    async fn execute(&self, operations: Vec<(Key, Operation)>) -> Result<Vec<Outcome>, StoreError> {
        self.probe_session.prepare_connection();
        let operation_count = operations.len();
        let operations = operations.into_iter().map(|operation| self.encode_operation(operation)).collect();
        match self
            .operation_session
            .send_request(witness_request::Kind::Execute(WitnessOperations { operations }))
            .await?
        {
            witness_reply::Kind::Outcomes(reply) if reply.outcomes.len() == operation_count => {
                Ok(reply.outcomes.into_iter().map(decode_outcome).collect())
            }
            _ => Err(StoreError::new_mismatch()),
        }
    }

    async fn probe(&self) -> Result<(), StoreError> {
        let spacing = self.probe_session.send_probe().await?;
        if let Some(probe_spacing) = &self.probe_spacing {
            probe_spacing.send_replace(spacing);
        }
        Ok(())
    }

    fn get_probe_spacing(&self) -> Option<Duration> {
        *self.probe_spacing.as_ref()?.borrow()
    }
}

fn decode_outcome(outcome: WitnessOutcome) -> Outcome {
    use witness_outcome::Kind;
    match Kind::try_from(outcome.kind) {
        // A write on the condition of this version would replace a value that the caller has not seen.
        Ok(Kind::Found) if compute_version(&outcome.value) != outcome.version => {
            Outcome::Unknown(StoreError::Unavailable("a value in the reply does not match its version".into()))
        }
        Ok(Kind::Found) => Outcome::Found(StoredValue { value: outcome.value, version: ValueVersion(outcome.version) }),
        Ok(Kind::Absent) => Outcome::Absent,
        Ok(Kind::Written) => Outcome::Written(ValueVersion(outcome.version)),
        Ok(Kind::LimitExceeded) => {
            Outcome::Unknown(StoreError::Refused("the store or the reply has reached its size limit".into()))
        }
        Err(_) => Outcome::Unknown(StoreError::new_mismatch()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn value_that_does_not_match_its_version_is_an_unknown_outcome() {
        let decode_value = |value: &'static str| {
            let kind = witness_outcome::Kind::Found.into();
            decode_outcome(WitnessOutcome { kind, value: value.into(), version: compute_version(b"stored") })
        };
        assert!(matches!(decode_value("stored"), Outcome::Found(stored) if stored.value == "stored"));
        assert!(matches!(decode_value("stoRed"), Outcome::Unknown(_)));
    }
}
