//! Registers on top of a [`Store`].

mod attestation;
mod directory_record;
mod identity_anchor;
mod metadata;
mod node_record;
mod race_check;
mod record_operations;
mod register_chain;
mod relay_client;
mod write_check;

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep, timeout};
use twinlog_consensus::{
    GroupId, RecordKey, RecordReading, RecordRequest, Register, RegisterReply, RegisterRequest, RegisterVersion,
    StoreId, VersionedRegister,
};
use twinlog_net::Network;

use self::record_operations::{convert_record_outcomes, list_record_operations};
pub(crate) use self::relay_client::RelayClient;
use self::write_check::ObservedStore;
pub use self::{
    directory_record::DirectoryRecord,
    metadata::{MetadataSummary, StoredMetadata},
};
use crate::{
    BatchResult, Key, Operation, Outcome, RegisterBatch, Store, StoreError, StoredValue, ValueVersion, WitnessError,
    backend::{create_timeout_error, limit_probe_duration},
    codec::{decode_value, encode_bound_value, encode_value},
};

/// Bounds the memory that unanswered batches hold. The scheduler gives up on a batch earlier.
const BATCH_TIMEOUT: Duration = Duration::from_secs(60);
/// The time for which the methods that retry start further attempts.
const RETRY_TIMEOUT: Duration = Duration::from_secs(15);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
const BULK_REQUEST_OPERATIONS: usize = 128;
const BULK_REQUESTS_IN_FLIGHT: usize = 4;

/// Typed access to the registers and the cluster metadata in a store. Clones share connections.
///
/// [`Self::execute_batch`] and [`Self::probe`] make one attempt, because the schedulers decide on
/// retries. All other methods retry each request for up to 15 s.
#[derive(Clone)]
pub struct Witness {
    store: Arc<dyn Store>,
    /// The same object as `store`.
    observed_store: Arc<ObservedStore>,
    relays: Option<Arc<RelayClient>>,
    /// Has the certificates of `witness.tls`.
    store_network: Network,
}

impl Witness {
    /// Wraps `store`. [`crate::WitnessConfig::connect`] does this for a configured backend.
    pub fn new(store: Arc<dyn Store>) -> Self {
        let observed_store = Arc::new(ObservedStore::new(store));
        Self { store: observed_store.clone(), observed_store, relays: None, store_network: Network::default() }
    }

    pub(crate) fn with_relays(self, relays: Option<Arc<RelayClient>>) -> Self {
        Self { relays, ..self }
    }

    pub(crate) fn with_store_network(self, store_network: Network) -> Self {
        Self { store_network, ..self }
    }

    /// Returns the Unix time at which the first certificate or CA of `network` or `witness.tls` expires, or 0 without any.
    pub fn get_first_certificate_expiry_s(&self, network: &Network) -> u64 {
        let expiry_times = [network, &self.store_network].map(Network::get_certificate_expiry_s);
        expiry_times.into_iter().filter(|time| *time > 0).min().unwrap_or(0)
    }

    pub(crate) fn get_relays(&self) -> Option<&Arc<RelayClient>> {
        self.relays.as_ref()
    }

    pub(crate) fn get_observed_store(&self) -> &ObservedStore {
        &self.observed_store
    }

    /// Returns the underlying store.
    pub fn get_store(&self) -> &Arc<dyn Store> {
        &self.store
    }

    /// See [`Store::find_capacity_problem`].
    pub fn find_capacity_problem(&self) -> Option<String> {
        self.store.find_capacity_problem()
    }

    /// See [`Store::check_prefix`].
    pub async fn check_prefix(&self) -> Result<(), WitnessError> {
        Ok(self.store.check_prefix().await?)
    }

    /// See [`Store::check_durability`].
    pub async fn check_durability(&self) -> Result<(), WitnessError> {
        Ok(self.store.check_durability().await?)
    }

    /// Fails unless the store meets what this release requires of it: both checks above, and [`Store::check_release`].
    /// Values are opaque to the CAS service and to relays, so their format requires no release of either.
    pub async fn check_before_finalization(&self) -> Result<(), WitnessError> {
        self.check_prefix().await?;
        self.check_durability().await?;
        Ok(self.store.check_release().await?)
    }

    /// Executes a batch of the scheduler. A failure yields [`RegisterReply::Unknown`].
    pub async fn execute_batch(&self, batch: RegisterBatch) -> BatchResult {
        self.execute_batch_with(batch, Vec::new()).await.0
    }

    /// Does the same, and reads the record of `key` in the same request (R17).
    pub async fn execute_checked_batch(
        &self,
        batch: RegisterBatch,
        key: RecordKey,
    ) -> (BatchResult, Option<RecordReading>) {
        let operations = list_record_operations(key, &RecordRequest::Read).into();
        let (result, mut outcomes) = self.execute_batch_with(batch, operations).await;
        self.check_identity_outcome(key.store_id, &mut outcomes).await;
        (result, convert_record_outcomes(key, RecordRequest::Read, outcomes).ok())
    }

    /// Also returns the outcomes of `extra_operations`, or none after a failure.
    async fn execute_batch_with(
        &self,
        batch: RegisterBatch,
        extra_operations: Vec<(Key, Operation)>,
    ) -> (BatchResult, Vec<Outcome>) {
        let result = timeout(BATCH_TIMEOUT, self.execute_calls(&batch.calls, extra_operations)).await;
        let result = result.unwrap_or_else(|_| Err(create_timeout_error(BATCH_TIMEOUT)));
        let (replies, extra_outcomes) = result.unwrap_or_else(|error| {
            tracing::warn!(%error, call_count = batch.calls.len(), "register calls failed");
            (vec![RegisterReply::Unknown; batch.calls.len()], Vec::new())
        });
        (BatchResult { id: batch.id, replies }, extra_outcomes)
    }

    /// Sends one probe (R9), and succeeds when the store has answered it.
    pub async fn probe(&self) -> Result<(), StoreError> {
        limit_probe_duration(self.store.probe()).await
    }

    /// Returns whether the probes of the node's record go to a relay now.
    pub fn is_relay_in_use(&self) -> bool {
        self.relays.as_ref().is_some_and(|relays| relays.is_in_use())
    }

    /// Keeps a connection to one of the relays open, for ever. Returns at once if there are none.
    pub async fn maintain_relay_connection(self) {
        if let Some(relays) = self.relays {
            relays.maintain_connection(&*self.store).await;
        }
    }

    /// Reads the registers of `group_ids`, in order. A missing or invalid register is `None`.
    pub async fn read_registers(&self, group_ids: &[GroupId]) -> Result<Vec<Option<VersionedRegister>>, WitnessError> {
        let operations = group_ids.iter().map(|group_id| (Key::Register(*group_id), Operation::Read)).collect();
        let outcomes = self.execute_with_retries(operations).await?;
        let calls: Vec<_> = group_ids.iter().map(|group_id| (*group_id, RegisterRequest::Read)).collect();
        let replies = self.convert_outcomes(&calls, outcomes).await?;
        Ok(replies
            .into_iter()
            .map(|reply| if let RegisterReply::Value(value) = reply { Some(value) } else { None })
            .collect())
    }

    /// Creates each register whose key is absent. Returns for each whether this call created it.
    pub async fn create_registers(&self, registers: &[(GroupId, Register)]) -> Result<Vec<bool>, WitnessError> {
        self.create_identities(registers.iter().map(|(_, register)| register.store_id)).await?;
        let operations = registers.iter().map(|(group_id, register)| {
            (Key::Register(*group_id), Operation::Create { value: encode_register(*group_id, register) })
        });
        let outcomes = self.execute_with_retries(operations.collect()).await?;
        self.prepare_register_writes(&Vec::from_iter(registers.iter().map(|(group_id, _)| *group_id))).await?;
        Ok(outcomes.iter().map(|outcome| matches!(outcome, Outcome::Written(_))).collect())
    }

    /// Writes each of `registers` if `may_replace` accepts it as the successor of the stored one, which may be of a
    /// revoked identity. A concurrent write wins.
    pub async fn replace_registers(
        &self,
        registers: &[(GroupId, Register)],
        may_replace: impl Fn(Option<Register>, &Register) -> bool,
    ) -> Result<(), WitnessError> {
        let reads = registers.iter().map(|(group_id, _)| (Key::Register(*group_id), Operation::Read));
        let outcomes = self.execute_with_retries(reads.collect()).await?;
        let mut checked_outcomes = outcomes.clone();
        self.check_found_registers(registers.iter().map(|(group_id, _)| *group_id).collect(), &mut checked_outcomes)
            .await?;
        let mut writes = Vec::new();
        for (((group_id, register), outcome), checked_outcome) in registers.iter().zip(outcomes).zip(checked_outcomes) {
            let key = Key::Register(*group_id);
            let (previous, version) = match (outcome, checked_outcome) {
                (_, Outcome::Found(stored)) => (decode_value(&key, &stored.value).ok(), Some(stored.version)),
                (Outcome::Found(stored), _) => (None, Some(stored.version)),
                _ => (None, None),
            };
            if may_replace(previous, register) {
                writes.push((key, Operation::new_conditional_write(version, encode_register(*group_id, register))));
            }
        }
        self.execute_with_retries(writes).await?;
        Ok(())
    }

    async fn execute_calls(
        &self,
        calls: &[(GroupId, RegisterRequest)],
        extra_operations: Vec<(Key, Operation)>,
    ) -> Result<(Vec<RegisterReply>, Vec<Outcome>), StoreError> {
        let mut outcomes = self.execute_chained_calls(calls, extra_operations).await?;
        if let Some(Outcome::Unknown(error)) = outcomes.iter().find(|outcome| matches!(outcome, Outcome::Unknown(_))) {
            tracing::warn!(%error, "a register call failed");
        }
        let extra_outcomes = outcomes.split_off(calls.len().min(outcomes.len()));
        let mut replies = self.convert_outcomes(calls, outcomes).await?;
        for ((group_id, request), reply) in calls.iter().zip(&mut replies) {
            if let (RegisterRequest::Create { register }, RegisterReply::Missing | RegisterReply::Conflict) =
                (request, &*reply)
            {
                *reply = self.replace_invalid_register(*group_id, register).await?;
            }
        }
        Ok((replies, extra_outcomes))
    }

    /// Completes a create that found a value. An invalid value counts as a missing register, so the
    /// create replaces it.
    async fn replace_invalid_register(
        &self,
        group_id: GroupId,
        register: &Register,
    ) -> Result<RegisterReply, StoreError> {
        let Some(stored) = self.read_value(Key::Register(group_id)).await? else { return Ok(RegisterReply::Conflict) };
        let expected_version = RegisterVersion(stored.version.0.clone());
        let mut replies =
            self.convert_outcomes(&[(group_id, RegisterRequest::Read)], vec![Outcome::Found(stored)]).await?;
        if replies == [RegisterReply::Missing] {
            let call = [(group_id, RegisterRequest::CompareAndSwap { expected_version, register: register.clone() })];
            replies = self
                .convert_outcomes(&call, self.store.execute(call.iter().map(convert_call).collect()).await?)
                .await?;
        }
        Ok(replies.pop().unwrap_or(RegisterReply::Unknown))
    }

    async fn convert_outcomes(
        &self,
        calls: &[(GroupId, RegisterRequest)],
        mut outcomes: Vec<Outcome>,
    ) -> Result<Vec<RegisterReply>, StoreError> {
        self.check_found_registers(calls.iter().map(|(group_id, _)| *group_id).collect(), &mut outcomes).await?;
        let mut replies: Vec<_> =
            calls.iter().zip(outcomes).map(|((group_id, _), outcome)| convert_outcome(*group_id, outcome)).collect();
        let mut valid_identities = BTreeMap::new();
        for ((_, request), reply) in calls.iter().zip(&mut replies) {
            let store_id = match (request, &*reply) {
                (_, RegisterReply::Value(value)) => value.register.store_id,
                (
                    RegisterRequest::CompareAndSwap { register, .. } | RegisterRequest::Create { register },
                    RegisterReply::Written(_),
                ) => register.store_id,
                _ => continue,
            };
            if let Entry::Vacant(entry) = valid_identities.entry(store_id) {
                entry.insert(self.check_identity(store_id).await?);
            }
            if !valid_identities[&store_id] {
                *reply = RegisterReply::Missing;
            }
        }
        Ok(replies)
    }

    /// Returns whether a value of `store_id` that was just read or written can be trusted.
    ///
    /// On some stores a compare-and-swap creates an absent key, so a stale leader could create a
    /// register in an emptied store. Nodes never create the identity key. If it exists after an
    /// operation, the store had not been emptied before that operation.
    pub(crate) async fn check_identity(&self, store_id: StoreId) -> Result<bool, StoreError> {
        if self.store.refuses_cas_on_absent_key().await {
            return Ok(true);
        }
        Ok(self.read_identity(store_id).await?.is_some())
    }

    /// Creates the key of each of `store_ids` that is absent. Only operator commands may do that.
    pub async fn create_identities(&self, store_ids: impl Iterator<Item = StoreId>) -> Result<(), StoreError> {
        let operations = store_ids
            .collect::<BTreeSet<_>>()
            .into_iter()
            .map(|store_id| (get_identity_key(store_id), Operation::Create { value: encode_value(&store_id) }));
        self.execute_with_retries(operations.collect()).await.map(drop)
    }

    pub(crate) async fn read_value(&self, key: Key) -> Result<Option<StoredValue>, StoreError> {
        match self.execute_with_retries(vec![(key, Operation::Read)]).await?.pop() {
            Some(Outcome::Found(stored)) => Ok(Some(stored)),
            _ => Ok(None),
        }
    }

    /// Executes any number of operations. No outcome is `Unknown` or `Conflict`. A write that finds
    /// its own bytes, which an earlier attempt wrote, has the outcome `Written`.
    pub(crate) async fn execute_with_retries(
        &self,
        operations: Vec<(Key, Operation)>,
    ) -> Result<Vec<Outcome>, StoreError> {
        let requests: Vec<_> =
            operations.chunks(BULK_REQUEST_OPERATIONS).map(|chunk| self.retry_request(chunk)).collect();
        stream::iter(requests).buffered(BULK_REQUESTS_IN_FLIGHT).try_concat().await
    }

    async fn retry_request(&self, operations: &[(Key, Operation)]) -> Result<Vec<Outcome>, StoreError> {
        let deadline = Instant::now() + RETRY_TIMEOUT;
        let mut outcomes = vec![Outcome::Unknown(create_timeout_error(ATTEMPT_TIMEOUT)); operations.len()];
        loop {
            let is_unsettled = |index: &usize| matches!(outcomes[*index], Outcome::Unknown(_) | Outcome::Conflict);
            let indexes: Vec<_> = (0..operations.len()).filter(is_unsettled).collect();
            let request = indexes.iter().map(|index| match outcomes[*index] {
                Outcome::Conflict => (operations[*index].0.clone(), Operation::Read),
                _ => operations[*index].clone(),
            });
            // The last attempt may pass the deadline, because a timeout would hide the cause of its failure.
            let attempt = timeout(ATTEMPT_TIMEOUT, self.store.execute(request.collect()));
            let result = attempt.await.unwrap_or_else(|_| Err(create_timeout_error(ATTEMPT_TIMEOUT)));
            let results = result.unwrap_or_else(|error| vec![Outcome::Unknown(error); indexes.len()]);
            for (index, outcome) in indexes.into_iter().zip(results) {
                outcomes[index] = interpret_outcome(&operations[index].1, outcome);
            }
            match outcomes.iter().find(|outcome| matches!(outcome, Outcome::Unknown(_) | Outcome::Conflict)) {
                None => return Ok(outcomes),
                Some(Outcome::Unknown(error @ StoreError::Refused(_))) => return Err(error.clone()),
                Some(Outcome::Unknown(error)) if Instant::now() + 2 * RETRY_INTERVAL >= deadline => {
                    return Err(error.clone());
                }
                Some(Outcome::Unknown(_)) => sleep(RETRY_INTERVAL).await,
                Some(_) => {}
            }
        }
    }
}

/// Interprets the outcome of a retry of `operation`, or of the read that followed its conflict.
fn interpret_outcome(operation: &Operation, outcome: Outcome) -> Outcome {
    let is_own_value = |stored: &Bytes| operation.find_written_value() == Some(stored);
    let create_transient_error =
        || Outcome::Unknown(StoreError::Unavailable("a write conflicted with a concurrent request".into()));
    match (operation, outcome) {
        (_, Outcome::Found(stored)) if is_own_value(&stored.value) => Outcome::Written(stored.version),
        (Operation::Create { .. }, Outcome::Absent) => create_transient_error(),
        (Operation::CompareAndSwap { expected_version, .. }, Outcome::Found(stored))
            if stored.version == *expected_version =>
        {
            create_transient_error()
        }
        (_, outcome) => outcome,
    }
}

pub(crate) fn get_identity_key(store_id: StoreId) -> Key {
    Key::Named(format!("identity/{:016x}", store_id.0))
}

fn encode_register(group_id: GroupId, register: &Register) -> Bytes {
    encode_bound_value(&Key::Register(group_id), register)
}

pub(crate) fn convert_call((group_id, request): &(GroupId, RegisterRequest)) -> (Key, Operation) {
    let operation = match request {
        RegisterRequest::Read => Operation::Read,
        RegisterRequest::Create { register } => Operation::Create { value: encode_register(*group_id, register) },
        RegisterRequest::CompareAndSwap { expected_version, register } => Operation::CompareAndSwap {
            expected_version: ValueVersion(expected_version.0.clone()),
            value: encode_register(*group_id, register),
        },
    };
    (Key::Register(*group_id), operation)
}

fn convert_outcome(group_id: GroupId, outcome: Outcome) -> RegisterReply {
    // Replicas cache versions, and a slice would keep the buffer of the whole reply alive.
    let copy_version = |version: ValueVersion| RegisterVersion(Bytes::copy_from_slice(&version.0));
    match outcome {
        Outcome::Found(stored) => match decode_value(&Key::Register(group_id), &stored.value) {
            Ok(register) => RegisterReply::Value(VersionedRegister { register, version: copy_version(stored.version) }),
            Err(error) => {
                tracing::error!(%error, "a register is treated as missing");
                RegisterReply::Missing
            }
        },
        Outcome::Absent => RegisterReply::Missing,
        Outcome::Written(version) => RegisterReply::Written(copy_version(version)),
        Outcome::Conflict => RegisterReply::Conflict,
        Outcome::Unknown(_) => RegisterReply::Unknown,
    }
}
