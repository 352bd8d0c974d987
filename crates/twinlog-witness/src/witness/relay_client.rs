//! A node's connection to one of the relays.

use std::{
    convert::Infallible,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use rand::seq::SliceRandom;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};
use twinlog_consensus::{RecordKey, RecordReading, RecordRequest};
use twinlog_core::Backoff;
use twinlog_net::Network;
use twinlog_proto::v1::{
    WitnessOperations, WitnessOutcome, witness_outcome, witness_reply::Kind as Reply, witness_request::Kind as Request,
};

use crate::{
    Backend, Outcome, RelayCheck, RelayedRead, Store, StoreError, StoredValue, ValueVersion, WitnessConfig,
    backend::{cas::encode_operation, create_timeout_error},
    cas::{HealthCheck, Session},
    witness::record_operations::{convert_record_outcomes, list_record_operations},
};

/// The mean time between two reads that only test the relay.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// A node draws its relay anew at every such check, so that one that was restarted gets its share again.
const CHECKS_PER_SELECTION: u32 = 12;
/// The delay before a node tries another relay.
const SELECTION_BACKOFF: Backoff = Backoff::new(Duration::from_millis(20), CHECK_INTERVAL);
/// A relay is slow if the store has answered a call that was sent this much later, and as much time has passed again. A
/// timeout would also blame the relay for a slow store, and all nodes would then add their own reads to its load. So would the
/// first reply after a stall of the store, which ends both calls at once.
const OVERTAKING_MARGIN: Duration = Duration::from_millis(30);
const READ_TIMEOUT: Duration = Duration::from_secs(5);

/// Why a read through a relay has no result.
pub(crate) enum RelayFailure {
    /// The store has answered a later call of this node, which has replaced the read.
    Overtaken,
    Unusable,
}

/// Sends reads of the node's record to a random relay, and draws another when that one fails, is slow or is wrong.
pub struct RelayClient {
    network: Network,
    addresses: Vec<String>,
    prefix: String,
    overtaking_margin: Duration,
    check: Mutex<RelayCheck>,
    /// `None` while no relay has passed its test.
    session: watch::Sender<Option<Arc<Session>>>,
    /// When the latest call on the record was sent that the store itself has answered.
    answered_call_time: watch::Sender<Instant>,
}

impl RelayClient {
    /// Returns `None` if `config` has no relays, or a backend that cannot use them.
    pub fn new(network: &Network, config: &WitnessConfig) -> Option<Self> {
        (!config.relays.is_empty() && config.backend != Backend::S3).then(|| Self {
            network: network.clone(),
            addresses: config.relays.clone(),
            prefix: config.prefix.clone(),
            overtaking_margin: OVERTAKING_MARGIN + config.get_relay_spacing(),
            check: Mutex::default(),
            session: watch::Sender::new(None),
            answered_call_time: watch::Sender::new(Instant::now()),
        })
    }

    fn lock_check(&self) -> MutexGuard<'_, RelayCheck> {
        self.check.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn start_read(&self) -> Option<RelayedRead> {
        self.lock_check().start_read()
    }

    /// Reports a call that goes to the store itself, and returns its start time.
    pub(crate) fn record_store_call(&self, key: RecordKey, request: &RecordRequest) -> Instant {
        self.lock_check().record_store_call(key, request);
        Instant::now()
    }

    /// Reports the reply to such a call.
    pub(crate) fn record_store_reading(&self, start_time: Instant, key: RecordKey, reading: &RecordReading) {
        self.lock_check().record_store_reading(key, reading);
        self.answered_call_time.send_modify(|time| *time = start_time.max(*time));
    }

    /// Returns whether reads go to a relay now.
    pub fn is_in_use(&self) -> bool {
        self.session.borrow().is_some() && self.start_read().is_some()
    }

    /// Reads the record of `key` through the current relay, and leaves that relay if the read fails.
    pub(crate) async fn read_record(&self, key: RecordKey) -> Result<RecordReading, RelayFailure> {
        let read = self.start_read().filter(|read| read.key == key).ok_or(RelayFailure::Unusable)?;
        let session = self.session.borrow().clone().ok_or(RelayFailure::Unusable)?;
        let (overtaking_time, mut answered_call_times) =
            (Instant::now() + self.overtaking_margin, self.answered_call_time.subscribe());
        let wait_until_overtaken = async {
            let _has_sender = answered_call_times.wait_for(|time| *time >= overtaking_time).await.is_ok();
            sleep(self.overtaking_margin).await;
        };
        let failure = tokio::select! {
            biased;
            result = self.send_read(&session, read) => match result {
                Ok(reading) => return Ok(reading),
                Err(_) => RelayFailure::Unusable,
            },
            () = wait_until_overtaken => RelayFailure::Overtaken,
        };
        self.session.send_if_modified(|current| current.take_if(|current| Arc::ptr_eq(current, &session)).is_some());
        Err(failure)
    }

    async fn send_read(&self, session: &Session, read: RelayedRead) -> Result<RecordReading, StoreError> {
        let operations = list_record_operations(read.key, &RecordRequest::Read);
        let operations = operations.map(|operation| encode_operation(&self.prefix, operation)).into();
        let call = session.send_request(Request::Execute(WitnessOperations { operations, is_deferrable: false }));
        let reply = timeout(READ_TIMEOUT, call).await.map_err(|_| create_timeout_error(READ_TIMEOUT))??;
        let Reply::Outcomes(reply) = reply else { return Err(StoreError::new_mismatch()) };
        let service_time = Duration::from_micros(reply.service_time_us().into());
        let outcomes = reply.outcomes.into_iter().map(decode_outcome).collect();
        let reading = convert_record_outcomes(read.key, RecordRequest::Read, outcomes)?;
        if !self.lock_check().accept_reading(read, &reading) {
            let reason = "the relay has returned another record or identity than the store; check its [witness] table";
            return Err(StoreError::Unavailable(reason.into()));
        }
        Ok(RecordReading { service_time, is_relayed: true, ..reading })
    }

    /// Keeps a working connection open, so that the first read of a failover need not wait for one.
    pub async fn maintain_connection(&self, store: &dyn Store) -> Infallible {
        let (mut check_count, mut backoff, mut failure_count) = (0, SELECTION_BACKOFF, 0u32);
        let (mut sessions, mut answered_call_times) = (self.session.subscribe(), self.answered_call_time.subscribe());
        loop {
            let _has_sender = answered_call_times.wait_for(|_| self.start_read().is_some()).await.is_ok();
            check_count = (check_count + 1) % CHECKS_PER_SELECTION;
            let current_session = self.session.borrow().clone().filter(|_| check_count > 0);
            let is_current = current_session.is_some();
            let session = current_session.unwrap_or_else(|| self.create_session());
            match self.check_session(&session, is_current, store).await {
                Ok(()) => {
                    failure_count = 0;
                    self.session.send_replace(Some(session));
                    let interval = CHECK_INTERVAL.mul_f64(rand::random_range(0.5..1.5));
                    if timeout(interval, sessions.wait_for(Option::is_none)).await.is_err() {
                        backoff = SELECTION_BACKOFF;
                        continue;
                    }
                }
                Err(error) => {
                    self.session.send_if_modified(|current| current.take_if(|_| is_current).is_some());
                    failure_count += 1;
                    if failure_count == 3 {
                        tracing::warn!(%error, "no witness relay works, so reads of the record go to the store");
                    }
                }
            }
            backoff.record_failure();
            let delay = backoff.draw_delay(&mut rand::rng());
            sleep(delay).await;
        }
    }

    /// Succeeds if the relay of `session` returns the node's record, and is not much slower than the store.
    async fn check_session(&self, session: &Session, is_connected: bool, store: &dyn Store) -> Result<(), StoreError> {
        let read_record = async || match self.start_read() {
            Some(read) => self.send_read(session, read).await.map(drop),
            None => Err(StoreError::Unavailable("the store has not returned the record of this node yet".into())),
        };
        if !is_connected {
            read_record().await?;
        }
        let probe_store_later = async {
            sleep(self.overtaking_margin).await;
            store.probe().await?;
            sleep(self.overtaking_margin).await;
            Ok::<_, StoreError>(())
        };
        tokio::select! {
            biased;
            result = read_record() => result,
            Ok(()) = probe_store_later => {
                Err(StoreError::Unavailable(format!("the relay is over {:?} slower than the store", self.overtaking_margin)))
            }
        }
    }

    /// Each node has its own order, so the nodes of a relay that fails spread over all others.
    fn create_session(&self) -> Arc<Session> {
        let mut addresses = self.addresses.clone();
        addresses.shuffle(&mut rand::rng());
        Arc::new(Session::new(self.network.clone(), addresses, HealthCheck::Relay))
    }
}

/// The version is that of the relay's store, so only the frame's checksum protects it.
fn decode_outcome(outcome: WitnessOutcome) -> Outcome {
    match outcome.kind() {
        witness_outcome::Kind::Found => {
            Outcome::Found(StoredValue { value: outcome.value, version: ValueVersion(outcome.version) })
        }
        witness_outcome::Kind::Absent => Outcome::Absent,
        witness_outcome::Kind::Written | witness_outcome::Kind::LimitExceeded => {
            Outcome::Unknown(StoreError::new_mismatch())
        }
    }
}
