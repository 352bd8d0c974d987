//! The client of the CAS service, and the transport that the service's processes share with it.

mod connection;
mod framing;
mod session;

use async_trait::async_trait;
pub use framing::{MAX_FRAME_BYTES, PROTOCOL_VERSION, receive_messages, send_messages};
pub use session::{HealthCheck, Session};
use twinlog_net::Network;
use twinlog_proto::v1::{
    WitnessEmpty, WitnessOperation, WitnessOperations, WitnessOutcome, WitnessStatus, witness_operation,
    witness_outcome, witness_reply, witness_request,
};

use crate::{Key, Operation, Outcome, Store, StoreError, StoredValue, ValueVersion};

/// Returns the readiness and the counters of the process at `address`. The caller sets the timeout.
pub async fn get_cas_process_status(network: &Network, address: &str) -> Result<WitnessStatus, StoreError> {
    let connection = connection::CallConnection::open(network, address, Default::default()).await?;
    match connection.send_request(witness_request::Kind::GetStatus(WitnessEmpty {})).await? {
        witness_reply::Kind::Status(status) => Ok(status),
        _ => Err(StoreError::new_mismatch()),
    }
}

pub(crate) struct CasStore {
    prefix: String,
    operation_session: Session,
    /// Probes have their own connection, so that they never queue behind operations (R9).
    probe_session: Session,
}

impl CasStore {
    pub fn new(network: &Network, endpoints: &[String], prefix: &str) -> Self {
        let create_session = || Session::new(network.clone(), endpoints.to_vec(), HealthCheck::Majority);
        Self { prefix: prefix.into(), operation_session: create_session(), probe_session: create_session() }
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
        match self.probe_session.send_request(witness_request::Kind::Probe(WitnessEmpty {})).await? {
            witness_reply::Kind::Acknowledgement(_) => Ok(()),
            _ => Err(StoreError::new_mismatch()),
        }
    }
}

fn decode_outcome(outcome: WitnessOutcome) -> Outcome {
    use witness_outcome::Kind;
    match Kind::try_from(outcome.kind) {
        Ok(Kind::Found) => Outcome::Found(StoredValue { value: outcome.value, version: ValueVersion(outcome.version) }),
        Ok(Kind::Absent) => Outcome::Absent,
        Ok(Kind::Written) => Outcome::Written(ValueVersion(outcome.version)),
        Ok(Kind::LimitExceeded) => {
            Outcome::Unknown(StoreError::Refused("the store or the reply has reached its size limit".into()))
        }
        Err(_) => Outcome::Unknown(StoreError::new_mismatch()),
    }
}
