//! Executes requests and subscriptions, blocking or for an asyncio future.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use tokio::sync::Mutex;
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
        let callback = queue.create_callback(future);
        client.submit(request.message.clone(), get_timeout(client, request), |result| callback(Some(result)));
        Ok(())
    }

    fn create_subscription(&self, group: u32, from_offset: u64, generation: u64) -> PyResult<Subscription> {
        let (client, runtime) = self.0.get_with_runtime()?;
        let subscription =
            client.subscribe(api::SubscribeRequest { group, from_offset, generation, ..Default::default() });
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
        let callback = queue.create_callback(future);
        let result = receive_result(subscription.clone());
        runtime.spawn_task(async { callback(result.await) });
        Ok(())
    }
}
