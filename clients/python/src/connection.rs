//! Executes requests and subscriptions, blocking or for an asyncio future.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use tokio::sync::Mutex;
use twinlog_client::{self as api, CallResult, Client, ClientConfig, Network, TlsOptions};

use crate::completion_queue::{CompletionQueue, Recipient};
use crate::replies::{convert_error, convert_result};
use crate::requests::{ByteString, Request, convert_seconds};
use crate::runtime::{ProcessLocal, ProcessRuntime};

#[pyclass(frozen)]
pub struct Connection {
    client: ProcessLocal<Client>,
    /// The group of a key never changes, so finding it need not wait for the client's lock.
    initial_metadata: Arc<api::ClusterMetadata>,
}

impl Connection {
    pub fn get_client(&self) -> PyResult<(&Client, ProcessRuntime)> {
        self.client.get_with_runtime()
    }
}

#[pymethods]
impl Connection {
    #[new]
    #[pyo3(signature = (endpoints, *, log=None, timeout=None, tls_ca=None, tls_cert=None, tls_key=None))]
    fn new(
        python: Python<'_>,
        endpoints: Vec<String>,
        log: Option<String>,
        timeout: Option<f64>,
        tls_ca: Option<PathBuf>,
        tls_cert: Option<PathBuf>,
        tls_key: Option<PathBuf>,
    ) -> PyResult<Self> {
        let tls = TlsOptions { ca: tls_ca, cert: tls_cert, key: tls_key };
        let network = Network::new(&tls).map_err(|error| PyValueError::new_err(error.to_string()))?;
        let mut config = ClientConfig { network, ..ClientConfig::default() };
        if let Some(log) = log {
            config.log = log;
        }
        if let Some(timeout) = timeout {
            config.timeout = convert_seconds("timeout", timeout)?;
        }
        let runtime = ProcessRuntime::get_or_start()?;
        match runtime.block_on(python, Client::connect(&endpoints, config))? {
            Ok(client) => {
                Ok(Self { initial_metadata: client.get_metadata(), client: ProcessLocal::new(runtime, client) })
            }
            Err(error) => Err(convert_error(python, error)),
        }
    }

    fn get_group_count(&self) -> PyResult<usize> {
        Ok(self.get_client()?.0.get_metadata().groups.len())
    }

    fn find_group(&self, key: ByteString) -> PyResult<u32> {
        let (client, _) = self.get_client()?;
        let group = self.initial_metadata.find_group(&key.0).or_else(|| client.find_group(&key.0));
        group.ok_or_else(|| PyValueError::new_err("the log is routed by group, not by key"))
    }

    fn execute_request(&self, python: Python<'_>, request: &Request) -> PyResult<Py<PyAny>> {
        let (client, runtime) = self.get_client()?;
        let result = runtime.block_on(python, client.execute(request.message.clone(), get_timeout(client, request)))?;
        convert_result(python, result)
    }

    /// Returns true if the caller must schedule `queue.send_requests`.
    fn submit_request(
        &self,
        request: &Request,
        queue: &CompletionQueue,
        recipient: Bound<'_, PyAny>,
    ) -> PyResult<bool> {
        let (client, runtime) = self.get_client()?;
        let wrap_recipient = if recipient.is_callable() { Recipient::Callback } else { Recipient::Future };
        let callback = queue.create_callback(wrap_recipient(recipient.unbind()));
        let (message, timeout, client) = (request.message.clone(), get_timeout(client, request), client.clone());
        Ok(queue.push_submission(runtime, move || {
            client.clone().submit(message, timeout, move |result| {
                callback(Some(result));
                // The connections stay open until here, also after `close`.
                drop(client);
            });
        }))
    }

    fn create_subscription(
        &self,
        group: u32,
        from_offset: u64,
        from_time: u64,
        generation: u64,
    ) -> PyResult<Subscription> {
        let (client, runtime) = self.get_client()?;
        let subscription =
            client.subscribe(api::SubscribeRequest { group, from_offset, from_time, generation, ..Default::default() });
        Ok(Subscription(ProcessLocal::new(runtime, Arc::new(Mutex::new(subscription)))))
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
pub struct Subscription(ProcessLocal<Arc<Mutex<api::Subscription>>>);

async fn receive_result(subscription: Arc<Mutex<api::Subscription>>) -> Option<CallResult> {
    let result = subscription.lock().await.receive_records().await?;
    Some(result.map_or_else(CallResult::Error, CallResult::Read))
}

#[pymethods]
impl Subscription {
    fn receive_reply(&self, python: Python<'_>) -> PyResult<Option<Py<PyAny>>> {
        let (subscription, runtime) = self.0.get_with_runtime()?;
        let result = runtime.block_on(python, receive_result(subscription.clone()))?;
        result.map(|result| convert_result(python, result)).transpose()
    }

    fn request_reply(&self, queue: &CompletionQueue, future: Py<PyAny>) -> PyResult<()> {
        let (subscription, runtime) = self.0.get_with_runtime()?;
        let callback = queue.create_callback(Recipient::Future(future));
        let result = receive_result(subscription.clone());
        runtime.spawn_task(async { callback(result.await) });
        Ok(())
    }
}
