//! The etcd backend. A batch is one transaction with a nested transaction for each write.
//!
//! A value is its own version. Revisions would match again in a store that was emptied or restored.

mod client;
mod clock;
mod compaction;
mod durability;
mod guards;
mod http;
mod incarnation;
mod member_reads;
mod members;
mod messages;
mod transaction;
mod version;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use async_trait::async_trait;
use futures::future::{join_all, try_join_all};
use tokio::sync::{Mutex, watch};
use twinlog_consensus::GroupId;
use twinlog_net::Network;

pub use self::member_reads::{EtcdMember, MemberRevision, StoreMember};
use self::{
    client::{EtcdClient, EtcdConnection, PERMISSION_DENIED, has_error},
    clock::EtcdClock,
    compaction::HistoryCompactor,
    durability::find_unflushed_member,
    guards::{add_guards, list_similar_prefixes},
    http::list_configured_urls,
    members::MemberCheck,
    messages::{
        RANGE_PATH, RangeRequest, Request, ResponseOperation, TRANSACTION_PATH, TransactionRequest, TransactionResponse,
    },
    transaction::{add_quota_check, decode_outcome, encode_transaction, find_repair},
};
use super::failover::Failover;
use crate::{
    Key, Operation, Outcome, Store, StoreError, WitnessConfig,
    codec::{correct_value, is_intact_value},
    config::{Credentials, MAX_TRANSACTION_OPERATIONS},
    store::RECORD_OPERATION_COUNT,
};

const QUOTA_EXCEEDED: &str = "database space exceeded";
/// Parts of the messages with which etcd refuses a transaction that only reads, although it would answer each read. Its
/// guards can count against the quota, and need the permission to write.
const TRANSACTION_REFUSALS: [&str; 2] = [QUOTA_EXCEEDED, PERMISSION_DENIED];

pub(crate) struct EtcdStore {
    prefix: String,
    /// Without TLS, messages have no checksum.
    needs_guards: bool,
    network: Network,
    http_urls: Vec<String>,
    client: Arc<EtcdClient>,
    clock: Arc<EtcdClock>,
    member_check: Arc<MemberCheck>,
    operation_link: Failover<Arc<EtcdClient>>,
    /// Probes have their own connection, so that they never queue behind operations (R9).
    probe_link: Failover<Arc<EtcdClient>>,
    /// `None` if the operator keeps the history.
    compactor: Option<Mutex<HistoryCompactor>>,
    /// By the reply to the latest compaction.
    is_compaction_denied: AtomicBool,
    /// By the reply to the latest write.
    is_quota_exceeded: AtomicBool,
    /// The result of the latest completed check of the flushes.
    durability_result: watch::Sender<Result<(), StoreError>>,
}

impl EtcdStore {
    /// Sends its calls to one of `call_endpoints`, and checks the members at all endpoints of `config`.
    pub fn new(
        network: Network,
        config: &WitnessConfig,
        call_endpoints: &[String],
        credentials: Option<Credentials>,
    ) -> Self {
        let WitnessConfig { endpoints, prefix, keep_etcd_history, .. } = config;
        let compactor = (!keep_etcd_history).then(Mutex::default);
        let clock = Arc::new(EtcdClock::new(network.clone(), config));
        let client = Arc::new(EtcdClient::new(network.clone(), prefix, credentials));
        let create_link = || Failover::new(client.clone(), call_endpoints.to_vec());
        let needs_guards = config.tls.ca.is_none();
        Self {
            prefix: prefix.into(),
            needs_guards,
            network,
            http_urls: list_configured_urls(config),
            operation_link: create_link(),
            probe_link: create_link(),
            member_check: Arc::new(MemberCheck::new(client.clone(), endpoints.clone())),
            client,
            clock,
            compactor,
            is_compaction_denied: AtomicBool::new(false),
            is_quota_exceeded: AtomicBool::new(false),
            durability_result: watch::Sender::new(Ok(())),
        }
    }

    /// Runs `call` on `link`, unless the members of etcd have failed one of their checks.
    async fn run_call<T, F: Future<Output = Result<T, StoreError>>>(
        &self,
        link: &Failover<Arc<EtcdClient>>,
        call: impl FnOnce(EtcdConnection) -> F,
    ) -> Result<T, StoreError> {
        self.durability_result.borrow().clone()?;
        let checked_call = |connection| async move {
            self.member_check.get_result(&connection).await?;
            call(connection).await
        };
        link.run_call(checked_call).await
    }

    /// A corrupt message can make a key seem absent or its value invalid, so a second read must repeat such an outcome.
    async fn execute_verified(&self, operations: &[(Key, Operation)]) -> Vec<Outcome> {
        let mut outcomes = self.execute_transaction(operations).await;
        let (mut reads, mut unverified_outcomes) = (Vec::new(), Vec::new());
        for ((key, _), outcome) in operations.iter().zip(&mut outcomes) {
            if *outcome == Outcome::Absent
                || matches!(outcome, Outcome::Found(stored) if !is_intact_value(key, &stored.value))
            {
                reads.push((key.clone(), Operation::Read));
                unverified_outcomes.push(outcome);
            }
        }
        if !reads.is_empty() {
            let second_outcomes = self.execute_transaction(&reads).await;
            for ((outcome, second_outcome), (key, _)) in
                unverified_outcomes.into_iter().zip(second_outcomes).zip(&reads)
            {
                if matches!(second_outcome, Outcome::Unknown(_)) {
                    *outcome = second_outcome;
                } else if second_outcome != *outcome {
                    *outcome = Outcome::Unknown(StoreError::Unavailable("a second read has another result".into()));
                } else if let Outcome::Found(stored) = outcome
                    && let Some(value) = correct_value(key, &stored.value)
                {
                    tracing::warn!(%key, "correcting a value that a corrupt message to etcd has written; TLS prevents those");
                    stored.value = value;
                }
            }
        }
        outcomes
    }

    async fn execute_transaction(&self, operations: &[(Key, Operation)]) -> Vec<Outcome> {
        let operations: Vec<_> =
            operations.iter().map(|(key, operation)| (key.get_path(&self.prefix), operation.clone())).collect();
        let responses = match self.send_operations(&operations).await {
            Ok(responses) if responses.len() == operations.len() => responses,
            result => {
                return vec![Outcome::Unknown(result.err().unwrap_or_else(StoreError::new_mismatch)); operations.len()];
            }
        };
        let (mut outcomes, mut repairs) = (Vec::new(), Vec::new());
        for ((path, operation), response) in operations.iter().zip(&responses) {
            outcomes.push(decode_outcome(path, operation, response, self.needs_guards).unwrap_or_else(|| {
                repairs.extend(find_repair(path, operation, response));
                Outcome::Unknown(StoreError::new_mismatch())
            }));
        }
        if let Some((path, _)) = repairs.first() {
            let error = self.send_transaction(&repairs).await.err().map(tracing::field::display);
            tracing::warn!(path, error, "repairing a key after a corrupt message to or from etcd; TLS prevents those");
        }
        outcomes
    }

    async fn send_operations(&self, operations: &[(String, Operation)]) -> Result<Vec<ResponseOperation>, StoreError> {
        let is_read_only = operations.iter().all(|(_, operation)| *operation == Operation::Read);
        // Guards make etcd write a transaction to its log, which costs more than a few separate reads.
        if !(is_read_only && self.needs_guards && operations.len() <= RECORD_OPERATION_COUNT) {
            let is_refusal =
                |error: &StoreError| TRANSACTION_REFUSALS.iter().any(|text| error.get_reason().contains(text));
            match self.send_transaction(operations).await {
                Err(error) if is_read_only && is_refusal(&error) => {}
                result => return result,
            }
        }
        // The first call runs the check of the members, so its result is known only afterwards.
        if !self.member_check.needs_logged_reads() {
            let responses = try_join_all(operations.iter().map(|(path, _)| self.send_read(path))).await?;
            if !self.member_check.needs_logged_reads() {
                return Ok(responses);
            }
        }
        self.send_encoded_transaction(operations, false).await
    }

    async fn send_read(&self, path: &str) -> Result<ResponseOperation, StoreError> {
        // One bit would turn `limit` into `serializable`.
        let request = RangeRequest { key: path.into(), limit: 0, ..RangeRequest::default() };
        let call = |connection| async move { self.client.send_request(&connection, RANGE_PATH, request).await };
        Ok(ResponseOperation {
            range: Some(self.run_call(&self.operation_link, call).await?),
            ..ResponseOperation::default()
        })
    }

    async fn send_transaction(&self, operations: &[(String, Operation)]) -> Result<Vec<ResponseOperation>, StoreError> {
        self.send_encoded_transaction(operations, self.needs_guards).await
    }

    async fn send_encoded_transaction(
        &self,
        operations: &[(String, Operation)],
        has_guards: bool,
    ) -> Result<Vec<ResponseOperation>, StoreError> {
        let request = encode_transaction(operations, self.needs_guards);
        // etcd passes each nested transaction through its log.
        let is_nested = has_guards || self.member_check.needs_logged_reads();
        let mut request = match (has_guards, is_nested) {
            (true, _) => add_guards(request, operations),
            (false, true) => {
                TransactionRequest { on_success: vec![Request::Transaction(request).into()], ..Default::default() }
            }
            (false, false) => request,
        };
        let has_write = operations.iter().any(|(_, operation)| operation.find_written_value().is_some());
        if has_write {
            add_quota_check(&mut request, format!("{}/quota", self.prefix));
        }
        let call = |connection| async move { self.client.send_request(&connection, TRANSACTION_PATH, request).await };
        let result = self.run_call(&self.operation_link, call).await;
        if has_write {
            self.is_quota_exceeded.store(has_error(&result, QUOTA_EXCEEDED), Ordering::Relaxed);
        }
        let TransactionResponse { responses, .. } = result?;
        if !is_nested {
            return Ok(responses);
        }
        let response = responses.into_iter().next().and_then(|response| response.transaction);
        Ok(response.ok_or_else(StoreError::new_mismatch)?.responses)
    }
}

#[async_trait]
impl Store for EtcdStore {
    async fn execute(&self, operations: Vec<(Key, Operation)>) -> Result<Vec<Outcome>, StoreError> {
        self.probe_link.prepare_connection();
        Ok(join_all(operations.chunks(MAX_TRANSACTION_OPERATIONS).map(|chunk| self.execute_verified(chunk)))
            .await
            .concat())
    }

    fn set_node_count(&self, node_count: usize) {
        self.operation_link.set_node_count(node_count);
        self.probe_link.set_node_count(node_count);
    }

    fn get_time(&self) -> Option<std::time::SystemTime> {
        self.clock.get_time()
    }

    async fn load_time(&self) {
        let call = |connection| async move { self.client.list_members(&connection).await };
        self.clock.load_time(self.probe_link.run_call(call)).await
    }

    /// Without TLS, one flipped bit must not direct a write at another cluster. Every cluster has group 0.
    async fn check_prefix(&self) -> Result<(), StoreError> {
        let prefixes = if self.needs_guards { list_similar_prefixes(&self.prefix) } else { Vec::new() };
        let check_prefix = |other_prefix: String| async move {
            match self.send_read(&Key::Register(GroupId(0)).get_path(&other_prefix)).await {
                Ok(ResponseOperation { range: Some(range), .. }) if !range.entries.is_empty() => {
                    Err(StoreError::Refused(format!(
                        "prefix {:?} differs in one bit from {other_prefix:?}, so a corrupt request could overwrite that cluster's \
                     keys; use TLS, another prefix, or an etcd user for each prefix",
                        self.prefix
                    )))
                }
                Err(error) if !error.get_reason().contains(PERMISSION_DENIED) => Err(error),
                _ => Ok(()),
            }
        };
        try_join_all(prefixes.into_iter().map(check_prefix)).await.map(drop)
    }

    async fn check_durability(&self) -> Result<(), StoreError> {
        let call = |connection| async move { self.client.list_members(&connection).await };
        let members = self.operation_link.run_call(call).await?;
        let urls = members.into_iter().flat_map(|member| member.client_urls).chain(self.http_urls.clone());
        // A nested transaction is an entry of etcd's log, also without an operation.
        let send_write = || {
            let on_success = vec![Request::Transaction(TransactionRequest::default()).into()];
            let request = TransactionRequest { on_success, ..Default::default() };
            self.operation_link.run_call(|connection| async move {
                self.client.send_request(&connection, TRANSACTION_PATH, request).await.map(|_: TransactionResponse| ())
            })
        };
        let result = find_unflushed_member(&self.network, urls.collect(), send_write).await?.map_or(Ok(()), Err);
        drop(self.durability_result.send_replace(result.clone()));
        result
    }

    async fn read_term(&self) -> Result<Option<u64>, StoreError> {
        self.read_unique_term().await.map(Some)
    }

    fn find_capacity_problem(&self) -> Option<String> {
        if self.is_quota_exceeded.load(Ordering::Relaxed) {
            return Some("etcd is above its quota; run `etcdctl compact`, `defrag` and `alarm disarm`".into());
        }
        self.is_compaction_denied.load(Ordering::Relaxed).then(|| {
            "etcd denies the compaction of its history, which grows until its quota; grant the user the role root, or set \
             witness.keep_etcd_history and run etcd with --auto-compaction-retention"
                .into()
        })
    }

    async fn probe(&self) -> Result<(), StoreError> {
        self.run_call(&self.probe_link, |connection| async move { self.client.send_probe(&connection).await }).await
    }

    async fn compact_history(&self, min_age: Duration) -> Result<(), StoreError> {
        let Some(compactor) = &self.compactor else { return Ok(()) };
        let mut compactor = compactor.lock().await;
        if !compactor.is_due(min_age) {
            return Ok(());
        }
        let result =
            self.run_call(&self.operation_link, |connection| compactor.compact_history(&self.client, connection)).await;
        self.is_compaction_denied.store(has_error(&result, PERMISSION_DENIED), Ordering::Relaxed);
        result
    }
}
