//! Executes requests and subscriptions, blocking or for an asyncio future.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use tokio::sync::{Mutex, watch};
use twinlog_client::{self as api, CallResult, Client, ClientConfig, Network, TlsOptions};

use crate::completion_queue::CompletionQueue;
use crate::replies::{convert_error, convert_result};
use crate::requests::{ByteString, Request, convert_seconds};
use crate::runtime::{ProcessLocal, ProcessRuntime};

#[pyclass(frozen)]
pub struct Connection(ProcessLocal<Client>);

#[pymethods]
impl Connection {
    #[new]
    #[pyo3(signature = (endpoints, *, timeout=None, tls_ca=None, tls_cert=None, tls_key=None))]
    fn new(
        python: Python<'_>,
        endpoints: Vec<String>,
        timeout: Option<f64>,
        tls_ca: Option<PathBuf>,
        tls_cert: Option<PathBuf>,
        tls_key: Option<PathBuf>,
    ) -> PyResult<Self> {
        let tls = TlsOptions { ca: tls_ca, cert: tls_cert, key: tls_key };
        let network = Network::new(&tls).map_err(|error| PyValueError::new_err(error.to_string()))?;
        let mut config = ClientConfig { network, ..ClientConfig::default() };
        if let Some(timeout) = timeout {
            config.timeout = convert_seconds("timeout", timeout)?;
        }
        let runtime = ProcessRuntime::get_or_start()?;
        match runtime.block_on(python, Client::connect(&endpoints, config))? {
            Ok(client) => Ok(Self(ProcessLocal::new(runtime, client))),
            Err(error) => Err(convert_error(python, error)),
        }
    }

    fn get_group_count(&self) -> PyResult<usize> {
        Ok(self.0.get_with_runtime()?.0.get_metadata().groups.len())
    }

    fn find_group(&self, key: ByteString) -> PyResult<u32> {
        let metadata = self.0.get_with_runtime()?.0.get_metadata();
        metadata.find_group(&key.0).ok_or_else(|| PyValueError::new_err("the cluster metadata maps no group to key"))
    }

    fn execute_request(&self, python: Python<'_>, request: &Request) -> PyResult<Py<PyAny>> {
        let (client, runtime) = self.0.get_with_runtime()?;
        let result = runtime.block_on(python, client.execute(request.message.clone(), get_timeout(client, request)))?;
        convert_result(python, result)
    }

    fn submit_request(&self, request: &Request, queue: &CompletionQueue, future: Py<PyAny>) -> PyResult<()> {
        let (client, _) = self.0.get_with_runtime()?;
        client.submit(request.message.clone(), get_timeout(client, request), queue.create_callback(future));
        Ok(())
    }

    fn create_subscription(&self, group: u32, from_offset: u64, generation: u64) -> PyResult<Subscription> {
        let (client, runtime) = self.0.get_with_runtime()?;
        let subscription =
            client.subscribe(api::SubscribeRequest { group, from_offset, generation, ..Default::default() });
        let state = SubscriptionState { subscription, undelivered_reply: None };
        let handle = SubscriptionHandle { state: Arc::new(Mutex::new(state)), drop_sender: watch::Sender::new(()) };
        Ok(Subscription(ProcessLocal::new(runtime, handle)))
    }
}

fn get_timeout(client: &Client, request: &Request) -> Duration {
    let timeout = request.timeout.unwrap_or(client.get_config().timeout);
    match &request.message {
        api::Request::Read(read) => timeout + Duration::from_millis(read.wait_ms.into()),
        _ => timeout,
    }
}

#[pyclass(frozen)]
pub struct Subscription(ProcessLocal<SubscriptionHandle>);

struct SubscriptionHandle {
    state: Arc<Mutex<SubscriptionState>>,
    /// Its drop ends the tasks that wait for a reply.
    drop_sender: watch::Sender<()>,
}

struct SubscriptionState {
    subscription: api::Subscription,
    /// A reply that arrived during a call which a signal handler has interrupted.
    undelivered_reply: Option<Py<PyAny>>,
}

impl SubscriptionState {
    /// Repeats a failed read, because the end of an iterator would look like the end of the log.
    async fn receive_result(&mut self) -> CallResult {
        self.subscription.clear_error();
        let result = self.subscription.receive_records().await.expect("a subscription ends only after an error");
        result.map_or_else(CallResult::Error, CallResult::Read)
    }
}

#[pymethods]
impl Subscription {
    fn receive_reply(&self, python: Python<'_>) -> PyResult<Option<Py<PyAny>>> {
        let (handle, runtime) = self.0.get_with_runtime()?;
        let mut state = runtime.block_on(python, handle.state.lock())?;
        if state.undelivered_reply.is_none() {
            let result = runtime.block_on(python, state.receive_result())?;
            state.undelivered_reply = Some(convert_result(python, result)?);
        }
        // Otherwise a pending handler would raise after the return, before the caller has stored the reply.
        python.check_signals()?;
        Ok(state.undelivered_reply.take())
    }

    fn request_reply(&self, queue: &CompletionQueue, future: Py<PyAny>) -> PyResult<()> {
        let (handle, runtime) = self.0.get_with_runtime()?;
        let callback = queue.create_callback(future);
        let (state, mut drop_receiver) = (handle.state.clone(), handle.drop_sender.subscribe());
        runtime.spawn_task(async move {
            tokio::select! {
                result = async { state.lock().await.receive_result().await } => callback(result),
                _closed = drop_receiver.changed() => {}
            }
        });
        Ok(())
    }
}
