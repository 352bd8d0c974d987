//! Starts requests, scans and subscriptions.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::stream;
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use twinlog_client::{self as api, CallResult, Client, ClientConfig, Network, TlsOptions};

use crate::closes::{convert_balances, convert_statement, convert_time};
use crate::completion_queue::{Completion, CompletionQueue, Recipient};
use crate::cursors::{Position, convert_positions};
use crate::ledgers::{Ledger, RequestOutcome};
use crate::operation::Operation;
use crate::replies::{Record, convert_error, convert_result};
use crate::reply_stream::ReplyStream;
use crate::requests::Request;
use crate::runtime::{ProcessLocal, ProcessRuntime};
use crate::snapshots::convert_snapshot;
use crate::transfers::Hold;
use crate::values::{ByteString, MAX_CALL_SECONDS, convert_seconds};

#[pyclass(frozen)]
pub struct Connection {
    client: ProcessLocal<Client>,
    /// The groups and their hash ranges never change, and the current metadata is behind a busy lock.
    initial_metadata: Arc<api::ClusterMetadata>,
}

#[pymethods]
impl Connection {
    #[staticmethod]
    #[pyo3(signature = (endpoints, *, timeout=None, tls_ca=None, tls_cert=None, tls_key=None))]
    fn open_connection(
        endpoints: Vec<String>,
        timeout: Option<f64>,
        tls_ca: Option<PathBuf>,
        tls_cert: Option<PathBuf>,
        tls_key: Option<PathBuf>,
    ) -> PyResult<Operation> {
        let tls = TlsOptions { ca: tls_ca, cert: tls_cert, key: tls_key };
        let network = Network::new(&tls).map_err(|error| PyValueError::new_err(error.to_string()))?;
        let mut config = ClientConfig { network, ..ClientConfig::default() };
        if let Some(timeout) = timeout {
            config.timeout = convert_seconds("timeout", timeout, MAX_CALL_SECONDS)?;
        }
        let runtime = ProcessRuntime::get_or_start()?;
        let connect = async move {
            let client = Client::connect(&endpoints, config).await?;
            Ok(Self { initial_metadata: client.get_metadata(), client: ProcessLocal::new(runtime, client) })
        };
        Ok(create_operation(runtime, connect, |python, connection| connection.into_py_any(python)))
    }

    fn get_group_count(&self) -> usize {
        self.initial_metadata.get_group_count()
    }

    fn find_group(&self, key: ByteString) -> PyResult<u32> {
        let group = self.initial_metadata.find_group(&key.0);
        group.ok_or_else(|| PyValueError::new_err("the cluster metadata maps no group to key"))
    }

    fn execute_request(&self, python: Python<'_>, request: &Request) -> PyResult<Py<PyAny>> {
        let (client, runtime) = self.client.get_with_runtime()?;
        let result = runtime.block_on(python, client.execute(request.message.clone(), get_timeout(client, request)))?;
        convert_result(python, result, None)
    }

    /// `recipient` is a future or a callback.
    fn submit_request(&self, request: &Request, queue: &CompletionQueue, recipient: Bound<'_, PyAny>) -> PyResult<()> {
        let (client, _) = self.client.get_with_runtime()?;
        // No coroutine waits for a callback, so the call itself keeps the connections open after `close`.
        let owner = recipient.is_callable().then(|| client.clone());
        let wrap_recipient = if owner.is_some() { Recipient::Callback } else { Recipient::Future };
        let callback = queue.create_callback(wrap_recipient(recipient.unbind()));
        client.submit(request.message.clone(), get_timeout(client, request), move |result| {
            callback(Box::new(|python| convert_result(python, result, None)));
            drop(owner);
        });
        Ok(())
    }

    fn declare_ledger(&self, prefix: ByteString) -> PyResult<Operation> {
        let declare = |client: Client| async move { client.declare_ledger(prefix.0).await };
        self.create_read(declare, |python, ()| Ok(python.None()))
    }

    fn remove_ledger(&self, prefix: ByteString) -> PyResult<Operation> {
        let remove = |client: Client| async move { client.remove_ledger(prefix.0).await };
        self.create_read(remove, |python, ()| Ok(python.None()))
    }

    fn list_ledgers(&self) -> PyResult<Operation> {
        let read = |client: Client| async move { client.list_ledgers().await };
        self.create_read(read, |python, list| Vec::from_iter(list.into_iter().map(Ledger::from)).into_py_any(python))
    }

    fn get_outcome(&self, group: u32, idempotency_key: ByteString) -> PyResult<Operation> {
        let read = |client: Client| async move { client.get_outcome(group, idempotency_key.0).await };
        self.create_read(read, |python, outcome| outcome.map(RequestOutcome).into_py_any(python))
    }

    fn get_hold(&self, group: u32, hold_id: ByteString) -> PyResult<Operation> {
        let read = |client: Client| async move { client.get_hold(group, hold_id.0).await };
        self.create_read(read, |python, hold| hold.map(Hold).into_py_any(python))
    }

    fn list_holds(&self, group: u32, id_prefix: ByteString) -> PyResult<Operation> {
        let read = |client: Client| async move { client.list_holds(group, id_prefix.0).await };
        self.create_read(read, |python, holds| Vec::from_iter(holds.into_iter().map(Hold)).into_py_any(python))
    }

    fn list_pending_credits(&self, group: u32) -> PyResult<Operation> {
        let read = |client: Client| async move { client.list_pending_credits(group).await };
        self.create_read(read, |python, list| Vec::from_iter(list.records.into_iter().map(Record)).into_py_any(python))
    }

    fn read_snapshot(&self, prefix: ByteString) -> PyResult<Operation> {
        self.create_read(|client: Client| async move { client.read_snapshot(prefix.0).await }, convert_snapshot)
    }

    fn read_balances(
        &self,
        time: Bound<'_, PyAny>,
        prefixes: Vec<ByteString>,
        totals_depth: u32,
        only_totals: bool,
    ) -> PyResult<Operation> {
        let prefixes = prefixes.into_iter().map(|prefix| prefix.0).collect();
        let request = api::BalancesRequest { time: convert_time("time", &time)?, prefixes, totals_depth, only_totals };
        self.create_read(|client: Client| async move { client.read_balances(request).await }, convert_balances)
    }

    fn read_statement(
        &self,
        key: ByteString,
        group: Option<u32>,
        from_time: Bound<'_, PyAny>,
        to_time: Bound<'_, PyAny>,
    ) -> PyResult<Operation> {
        let (from_time, to_time) = (convert_time("from_time", &from_time)?, convert_time("to_time", &to_time)?);
        let request = api::StatementRequest { group, key: key.0, from_time, to_time };
        self.create_read(|client: Client| async move { client.read_statement(request).await }, convert_statement)
    }

    /// After an error the stream repeats the failed read, because its end would look like the end of the log.
    fn create_subscription(
        &self,
        group: u32,
        from_offset: u64,
        generation: u64,
        from_time: u64,
    ) -> PyResult<ReplyStream> {
        let (client, runtime) = self.client.get_with_runtime()?;
        let request = api::SubscribeRequest { group, from_offset, generation, from_time, ..Default::default() };
        let source = stream::unfold(client.subscribe(request), |mut subscription| async move {
            subscription.clear_error();
            let result = subscription.receive_records().await.expect("a subscription ends only after an error");
            Some((result.map_or_else(CallResult::Error, CallResult::Read), subscription))
        });
        Ok(ReplyStream::new(runtime, source))
    }

    /// After an error the stream repeats the failed calls.
    #[pyo3(signature = (*, groups=None, positions=Vec::new(), cursor=None, last_records=None, two_copies=false))]
    fn create_consumer(
        &self,
        python: Python<'_>,
        groups: Option<Vec<u32>>,
        positions: Vec<Position>,
        cursor: Option<String>,
        last_records: Option<u64>,
        two_copies: bool,
    ) -> PyResult<ReplyStream> {
        if groups.as_ref().is_some_and(Vec::is_empty) || cursor.as_ref().is_some_and(String::is_empty) {
            return Err(PyValueError::new_err("groups or cursor is empty; pass None for all groups, or for no cursor"));
        }
        let (client, runtime) = self.client.get_with_runtime()?;
        let (groups, cursor, positions) =
            (groups.unwrap_or_default(), cursor.unwrap_or_default(), convert_positions(positions));
        let consumer = client.consume(api::ConsumeRequest { groups, positions, cursor, last_records, two_copies });
        let source =
            stream::unfold(consumer.map_err(|error| convert_error(python, error))?, |mut consumer| async move {
                consumer.clear_error();
                let results = match consumer.receive_pages().await {
                    Ok(pages) => pages.into_iter().map(CallResult::Read).collect(),
                    Err(error) => vec![CallResult::Error(error)],
                };
                Some((results, consumer))
            });
        Ok(ReplyStream::from_batches(runtime, source))
    }

    fn commit_positions(&self, name: &str, positions: Vec<Position>) -> PyResult<Operation> {
        let commit = |client: Client| client.commit_positions(name, convert_positions(positions));
        self.create_read(commit, |python, ()| Ok(python.None()))
    }

    /// Starts with the page of `request`. After an error the stream repeats the failed page.
    fn create_page_stream(&self, request: &Request) -> PyResult<ReplyStream> {
        let (client, runtime) = self.client.get_with_runtime()?;
        let timeout = get_timeout(client, request);
        let source = stream::unfold(Some((client.clone(), request.message.clone())), move |state| async move {
            let (client, mut request) = state?;
            let result = client.execute(request.clone(), timeout).await;
            let mut is_last_page = false;
            if let (CallResult::Scan(page), api::Request::Scan(scan)) = (&result, &mut request) {
                (scan.cursor, is_last_page) = (page.next_cursor, page.next_cursor.is_none());
            } else if let (CallResult::History(page), api::Request::History(history)) = (&result, &mut request) {
                (history.cursor, is_last_page) = (page.next_cursor, page.next_cursor.is_none());
            }
            Some((result, (!is_last_page).then_some((client, request))))
        });
        Ok(ReplyStream::new(runtime, source))
    }
}

/// Converts the result of an operation, on a thread that has the interpreter's lock.
type Conversion<T> = fn(Python<'_>, T) -> PyResult<Py<PyAny>>;

impl Connection {
    fn create_read<T: Send + 'static, F: Future<Output = Result<T, api::Error>> + Send + 'static>(
        &self,
        read: impl FnOnce(Client) -> F,
        convert_value: Conversion<T>,
    ) -> PyResult<Operation> {
        let (client, runtime) = self.client.get_with_runtime()?;
        Ok(create_operation(runtime, read(client.clone()), convert_value))
    }
}

fn create_operation<T: Send + 'static>(
    runtime: ProcessRuntime,
    future: impl Future<Output = Result<T, api::Error>> + Send + 'static,
    convert_value: Conversion<T>,
) -> Operation {
    Operation::new(runtime, async move {
        let result = future.await;
        Box::new(move |python: Python<'_>| convert_value(python, result.map_err(|error| convert_error(python, error))?))
            as Completion
    })
}

fn get_timeout(client: &Client, request: &Request) -> Duration {
    request.timeout.unwrap_or(client.get_config().timeout) + request.message.get_wait_time()
}
