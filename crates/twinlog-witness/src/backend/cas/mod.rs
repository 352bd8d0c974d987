//! The client of the CAS service, and the transport that the service's processes share with it.

mod connection;
mod framing;
mod session;

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicU64, Ordering},
    time::{Duration, Instant, SystemTime},
};

use async_trait::async_trait;
use bytes::Bytes;
pub use connection::RELAY_REFUSAL;
pub use framing::{MAX_FRAME_BYTES, PROTOCOL_VERSION, get_transfer_timeout, receive_messages, send_messages};
use futures::future::join_all;
pub use session::{HealthCheck, Session};
use tokio::time::timeout;
use twinlog_net::{Network, ServerIdentity};
use twinlog_proto::v1::{
    WitnessEmpty, WitnessOperation, WitnessOperations, WitnessOutcome, WitnessOutcomes, WitnessStatus,
    witness_operation, witness_outcome, witness_reply, witness_request,
};
use xxhash_rust::xxh3::xxh3_128;

use crate::{
    Key, Operation, Outcome, Store, StoreError, StoredValue, UNKNOWN_TERM, ValueVersion, WitnessConfig,
    store_clock::StoreClock,
};

/// The number of processes of the service.
pub const PROCESS_COUNT: usize = 3;
/// A tenth of the store. With less, an edit of the metadata may not fit.
const MIN_FREE_BYTES: u64 = 6 << 20;
/// A process that takes longer to name its release counts as down.
const RELEASE_CHECK_TIMEOUT: Duration = Duration::from_secs(2);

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
    network: Network,
    endpoints: Vec<String>,
    clock: StoreClock,
    /// By the latest reply that has named it.
    free_bytes: AtomicU64,
    operation_session: Session,
    /// Probes have their own connection, so that they never queue behind operations (R9).
    probe_session: Session,
}

impl CasStore {
    /// Sends its calls to one of `endpoints`, which are among those of `config`.
    pub fn new(network: &Network, config: &WitnessConfig, endpoints: &[String]) -> Self {
        let create_session = || Session::new(network.clone(), endpoints.to_vec(), HealthCheck::Majority);
        Self {
            prefix: config.prefix.clone(),
            network: network.clone(),
            endpoints: config.endpoints.clone(),
            clock: StoreClock::default(),
            free_bytes: AtomicU64::new(u64::MAX),
            operation_session: create_session(),
            probe_session: create_session(),
        }
    }

    async fn send_operations(
        &self,
        operations: Vec<(Key, Operation)>,
        is_deferrable: bool,
    ) -> Result<(Vec<Outcome>, Duration), StoreError> {
        self.probe_session.prepare_connection();
        let written_versions: Vec<_> =
            operations.iter().map(|(_, operation)| find_written_version(operation)).collect();
        let operations = operations.into_iter().map(|operation| encode_operation(&self.prefix, operation)).collect();
        let reply = self.execute_request(WitnessOperations { operations, is_deferrable }).await?;
        let service_time = Duration::from_micros(reply.service_time_us().into());
        let outcomes = reply.outcomes.into_iter().zip(written_versions);
        Ok((outcomes.map(|(outcome, version)| decode_outcome(outcome, version)).collect(), service_time))
    }

    async fn execute_request(&self, request: WitnessOperations) -> Result<WitnessOutcomes, StoreError> {
        let (operation_count, sent_at) = (request.operations.len(), Instant::now());
        let request = witness_request::Kind::Execute(request);
        let witness_reply::Kind::Outcomes(reply) = self.operation_session.send_request(request).await? else {
            return Err(StoreError::new_mismatch());
        };
        if reply.outcomes.len() != operation_count {
            return Err(StoreError::new_mismatch());
        }
        if let Some(unix_ms) = reply.unix_ms {
            self.clock.record_time(SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms), sent_at);
        }
        if let Some(free_bytes) = reply.free_bytes {
            self.free_bytes.store(free_bytes, Ordering::Relaxed);
        }
        Ok(reply)
    }
}

pub(crate) fn encode_operation(prefix: &str, (key, operation): (Key, Operation)) -> WitnessOperation {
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
        key: key.get_path(prefix),
        value: value.unwrap_or_default(),
        expected_version: expected_version.unwrap_or_default(),
        is_register: matches!(key, Key::Register(_)),
    }
}

#[async_trait]
impl Store for CasStore {
    async fn execute(&self, operations: Vec<(Key, Operation)>) -> Result<Vec<Outcome>, StoreError> {
        Ok(self.send_operations(operations, false).await?.0)
    }

    async fn execute_record_call(
        &self,
        operations: Vec<(Key, Operation)>,
        is_deferrable: bool,
    ) -> Result<(Vec<Outcome>, Duration), StoreError> {
        self.send_operations(operations, is_deferrable).await
    }

    async fn probe(&self) -> Result<(), StoreError> {
        match self.probe_session.send_request(witness_request::Kind::Probe(WitnessEmpty {})).await? {
            witness_reply::Kind::Acknowledgement(_) => Ok(()),
            _ => Err(StoreError::new_mismatch()),
        }
    }

    /// Every process must name its index, which releases before 0.4.0 do not. One that is down could return with such a release.
    async fn check_release(&self) -> Result<(), StoreError> {
        let request_status = |address| timeout(RELEASE_CHECK_TIMEOUT, get_cas_process_status(&self.network, address));
        let results = join_all(Vec::from_iter(self.endpoints.iter().map(String::as_str).map(request_status))).await;
        let (mut indexes, mut reasons) = (BTreeSet::new(), Vec::new());
        for (address, result) in self.endpoints.iter().zip(results) {
            match result.unwrap_or_else(|elapsed| Err(StoreError::Unavailable(elapsed.to_string()))) {
                Ok(status) => indexes.extend([session::get_process_index(address, &status)?]),
                Err(error) => {
                    reasons.push(format!("the witness process at {address} does not answer ({})", error.get_reason()))
                }
            }
        }
        if indexes.len() == PROCESS_COUNT {
            return Ok(());
        }
        reasons.push(format!(
            "all {PROCESS_COUNT} processes must run and be among the endpoints, so that their release is known"
        ));
        Err(StoreError::Unavailable(reasons.join("; ")))
    }

    /// A restarted process leads only in a new term. One of release 0.5.0 names none.
    async fn read_term(&self) -> Result<Option<u64>, StoreError> {
        let operations = vec![encode_operation(&self.prefix, (Key::Named("probe".into()), Operation::Read))];
        let reply = self.execute_request(WitnessOperations { operations, is_deferrable: false }).await?;
        Ok(Some(reply.term.unwrap_or(UNKNOWN_TERM)))
    }

    fn find_capacity_problem(&self) -> Option<String> {
        let free_bytes = self.free_bytes.load(Ordering::Relaxed);
        (free_bytes < MIN_FREE_BYTES).then(|| {
            format!("the CAS service has only {free_bytes} free bytes; replace it by an empty one, and run `twinlog cluster rebuild-store`")
        })
    }

    fn set_node_count(&self, node_count: usize) {
        self.operation_session.set_node_count(node_count);
        self.probe_session.set_node_count(node_count);
    }

    fn get_time(&self) -> Option<SystemTime> {
        self.clock.get_time()
    }
}

/// Returns the version that `operation` creates if it is applied.
fn find_written_version(operation: &Operation) -> Option<Bytes> {
    operation.find_written_value().map(|value| compute_version(value))
}

/// Without TLS a reply can be corrupt, so its kind, value and version must agree with each other and with the request.
fn decode_outcome(outcome: WitnessOutcome, written_version: Option<Bytes>) -> Outcome {
    use witness_outcome::Kind;
    let WitnessOutcome { kind, value, version } = outcome;
    match Kind::try_from(kind) {
        Ok(Kind::Found) if version == compute_version(&value) => {
            Outcome::Found(StoredValue { value, version: ValueVersion(version) })
        }
        Ok(Kind::Absent) if value.is_empty() && version.is_empty() => Outcome::Absent,
        Ok(Kind::Written) if written_version.as_ref() == Some(&version) => Outcome::Written(ValueVersion(version)),
        Ok(Kind::LimitExceeded) => {
            Outcome::Unknown(StoreError::Refused("the store or the reply has reached its size limit".into()))
        }
        _ => Outcome::Unknown(StoreError::new_mismatch()),
    }
}

#[cfg(test)]
mod tests {
    use witness_outcome::Kind;

    use super::*;

    /// Decodes a reply to a write of the value "sent".
    fn decode_reply(kind: Kind, value: &'static str, version: &Bytes) -> Outcome {
        let outcome = WitnessOutcome { kind: kind.into(), value: value.into(), version: version.clone() };
        decode_outcome(outcome, find_written_version(&Operation::Create { value: "sent".into() }))
    }

    #[test]
    fn value_that_does_not_match_its_version_is_an_unknown_outcome() {
        let version = compute_version(b"stored");
        assert!(
            matches!(decode_reply(Kind::Found, "stored", &version), Outcome::Found(stored) if stored.value == "stored")
        );
        assert!(matches!(decode_reply(Kind::Found, "stoRed", &version), Outcome::Unknown(_)));
    }

    #[test]
    fn reply_with_a_corrupt_kind_is_an_unknown_outcome() {
        let replies = [
            (Kind::Found, "stored", compute_version(b"stored")),
            (Kind::Absent, "", Bytes::new()),
            (Kind::Written, "", compute_version(b"sent")),
        ];
        for (sent_kind, value, version) in &replies {
            for (received_kind, ..) in &replies {
                let outcome = decode_reply(*received_kind, value, version);
                assert_eq!(
                    matches!(outcome, Outcome::Unknown(_)),
                    received_kind != sent_kind,
                    "{sent_kind:?}: {outcome:?}"
                );
            }
        }
    }
}
