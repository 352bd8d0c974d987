//! The etcd backend. A batch is one transaction with a nested transaction for each write.
//!
//! A value is its own version. Revisions would match again in a store that was emptied or restored.

mod client;
mod compaction;
mod messages;

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use futures::future::join_all;
use tokio::sync::Mutex;
use twinlog_net::Network;

use self::{
    client::EtcdClient,
    compaction::HistoryCompactor,
    messages::{
        Compare, DeleteRangeRequest, PutRequest, RangeRequest, Request, ResponseOperation, TARGET_CREATE_REVISION,
        TARGET_VALUE, TRANSACTION_PATH, TransactionRequest, TransactionResponse,
    },
};
use super::failover::Failover;
use crate::{
    Key, Operation, Outcome, Store, StoreError, StoredValue, ValueVersion, WitnessConfig, config::Credentials,
};

/// etcd allows 128 operations by default, and a nested transaction needs one of them for itself.
pub(crate) const MAX_TRANSACTION_OPERATIONS: usize = 127;

pub(crate) struct EtcdStore {
    prefix: String,
    client: Arc<EtcdClient>,
    operation_link: Failover<Arc<EtcdClient>>,
    /// Probes have their own connection, so that they never queue behind operations (R9).
    probe_link: Failover<Arc<EtcdClient>>,
    /// `None` if the operator keeps the history.
    compactor: Option<Mutex<HistoryCompactor>>,
}

impl EtcdStore {
    pub fn new(network: Network, config: &WitnessConfig, credentials: Option<Credentials>) -> Self {
        let WitnessConfig { endpoints, prefix, keep_etcd_history, .. } = config;
        let compactor = (!keep_etcd_history).then(Mutex::default);
        let client = Arc::new(EtcdClient::new(network, prefix, credentials));
        let create_link = || Failover::new(client.clone(), endpoints.to_vec());
        Self { prefix: prefix.into(), operation_link: create_link(), probe_link: create_link(), client, compactor }
    }

    async fn execute_transaction(&self, operations: &[(Key, Operation)]) -> Vec<Outcome> {
        let requests =
            operations.iter().map(|(key, operation)| encode_operation(key.get_path(&self.prefix), operation).into());
        let request = TransactionRequest { on_success: requests.collect(), ..TransactionRequest::default() };
        let call = |connection| async move { self.client.send_request(&connection, TRANSACTION_PATH, request).await };
        match self.operation_link.run_call::<TransactionResponse, _>(call).await {
            Ok(response) => {
                let mut responses = response.responses.into_iter();
                let mut decode_next = |operation| decode_outcome(operation, responses.next()?);
                let create_error = || Outcome::Unknown(StoreError::new_mismatch());
                operations.iter().map(|(_, operation)| decode_next(operation).unwrap_or_else(create_error)).collect()
            }
            Err(error) => vec![Outcome::Unknown(error); operations.len()],
        }
    }
}

#[async_trait]
impl Store for EtcdStore {
    async fn execute(&self, operations: Vec<(Key, Operation)>) -> Result<Vec<Outcome>, StoreError> {
        self.probe_link.prepare_connection();
        Ok(join_all(operations.chunks(MAX_TRANSACTION_OPERATIONS).map(|chunk| self.execute_transaction(chunk)))
            .await
            .concat())
    }

    async fn probe(&self) -> Result<(), StoreError> {
        self.probe_link.run_call(|connection| async move { self.client.send_probe(&connection).await }).await
    }

    async fn compact_history(&self, min_age: Duration) -> Result<(), StoreError> {
        let Some(compactor) = &self.compactor else { return Ok(()) };
        let mut compactor = compactor.lock().await;
        if !compactor.is_due(min_age) {
            return Ok(());
        }
        self.operation_link.run_call(|connection| compactor.compact_history(&self.client, connection)).await
    }
}

fn encode_operation(key: String, operation: &Operation) -> Request {
    let read = Request::Range(RangeRequest { key: key.clone(), revision: 0 });
    let (condition, value) = match operation {
        Operation::Read => return read,
        Operation::Delete => return Request::DeleteRange(DeleteRangeRequest { key }),
        Operation::Create { value } => {
            (Compare { target: TARGET_CREATE_REVISION, create_revision: Some(0), ..Compare::default() }, value)
        }
        Operation::CompareAndSwap { expected_version, value } => {
            (Compare { target: TARGET_VALUE, value: Some(expected_version.0.clone()), ..Compare::default() }, value)
        }
    };
    Request::Transaction(TransactionRequest {
        conditions: vec![Compare { key: key.clone(), ..condition }],
        on_success: vec![Request::Put(PutRequest { key, value: value.clone() }).into()],
        on_failure: vec![read.into()],
    })
}

/// Returns `None` if `response` does not have the shape that `operation` requires.
fn decode_outcome(operation: &Operation, response: ResponseOperation) -> Option<Outcome> {
    let mut range = match operation {
        Operation::Read => response.range?,
        Operation::Delete => return Some(Outcome::Absent),
        Operation::Create { value } | Operation::CompareAndSwap { value, .. } => {
            let mut transaction = response.transaction?;
            if transaction.succeeded {
                return Some(Outcome::Written(ValueVersion(value.clone())));
            }
            transaction.responses.pop()?.range?
        }
    };
    Some(
        range
            .entries
            .pop()
            .map_or(Outcome::Absent, |entry| Outcome::Found(StoredValue::new_self_versioned(entry.value))),
    )
}
