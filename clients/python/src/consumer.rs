//! One stream of the records of many groups.

use std::sync::Arc;

use futures::FutureExt;
use pyo3::prelude::*;
use tokio::sync::Mutex;
use tokio::task::AbortHandle;
use twinlog_client::{self as api, CallResult};

use crate::completion_queue::{CompletionQueue, Recipient};
use crate::connection::Connection;
use crate::replies::{ConsumedPage, convert_error, convert_page};
use crate::runtime::ProcessLocal;

#[pyclass(frozen)]
pub struct ConsumerState(ProcessLocal<Arc<Mutex<api::Consumer>>>);

/// An operation on the runtime's thread.
#[pyclass(frozen)]
pub struct Operation(AbortHandle);

#[pymethods]
impl Operation {
    fn cancel(&self) {
        self.0.abort();
    }
}

fn convert_pages(
    python: Python<'_>,
    result: Result<Vec<api::ConsumedPage>, api::Error>,
) -> PyResult<Vec<ConsumedPage>> {
    let pages = result.map_err(|error| convert_error(python, error))?;
    pages.into_iter().map(|page| convert_page(python, page)).collect()
}

impl ConsumerState {
    fn start_operation<F: Future<Output = Result<(), api::Error>> + Send + 'static>(
        &self,
        queue: &CompletionQueue,
        future: Py<PyAny>,
        create_operation: impl FnOnce(Arc<Mutex<api::Consumer>>) -> F,
    ) -> PyResult<Operation> {
        let (consumer, runtime) = self.0.get_with_runtime()?;
        let callback = queue.create_callback(Recipient::Future(future));
        let operation = create_operation(consumer.clone());
        Ok(Operation(runtime.spawn_task(async { callback(operation.await.err().map(CallResult::Error)) })))
    }
}

#[pymethods]
impl ConsumerState {
    #[new]
    #[pyo3(signature = (
        connection, *, groups=Vec::new(), positions=Vec::new(), cursor=String::new(), from_time=0, last_records=None,
        two_copies=false
    ))]
    #[allow(clippy::too_many_arguments, reason = "they are keyword arguments")]
    fn new(
        python: Python<'_>,
        connection: &Connection,
        groups: Vec<u32>,
        positions: Vec<(u32, u64, u64)>,
        cursor: String,
        from_time: u64,
        last_records: Option<u64>,
        two_copies: bool,
    ) -> PyResult<Self> {
        let positions = positions
            .into_iter()
            .map(|(group, offset, generation)| api::GroupPosition { group, offset, generation })
            .collect();
        let request = api::ConsumeRequest {
            groups,
            positions,
            cursor,
            from_time,
            last_records,
            two_copies,
            ..Default::default()
        };
        let (client, runtime) = connection.get_client()?;
        let result = runtime.block_on(python, async { client.consume(request) })?;
        let consumer = result.map_err(|error| convert_error(python, error))?;
        Ok(Self(ProcessLocal::new(runtime, Arc::new(Mutex::new(consumer)))))
    }

    fn receive_records(&self, python: Python<'_>) -> PyResult<Vec<ConsumedPage>> {
        let (consumer, runtime) = self.0.get_with_runtime()?;
        convert_pages(python, runtime.block_on(python, async { consumer.lock().await.receive_records().await })?)
    }

    fn commit_cursor(&self, python: Python<'_>) -> PyResult<()> {
        let (consumer, runtime) = self.0.get_with_runtime()?;
        let result = runtime.block_on(python, async { consumer.lock().await.commit_cursor().await })?;
        result.map_err(|error| convert_error(python, error))
    }

    /// Returns the pages that have arrived, which may be none.
    fn take_records(&self, python: Python<'_>) -> PyResult<Vec<ConsumedPage>> {
        let (consumer, runtime) = self.0.get_with_runtime()?;
        let result = runtime.block_on(python, async { consumer.try_lock().ok()?.receive_records().now_or_never() })?;
        convert_pages(python, result.unwrap_or(Ok(Vec::new())))
    }

    /// Completes `future` once there are pages. It takes none, so after a cancellation no commit passes an unseen record.
    fn start_wait(&self, queue: &CompletionQueue, future: Py<PyAny>) -> PyResult<Operation> {
        self.start_operation(queue, future, async |consumer| {
            consumer.lock().await.receive_records_up_to(0).await.map(drop)
        })
    }

    fn start_commit(&self, queue: &CompletionQueue, future: Py<PyAny>) -> PyResult<Operation> {
        self.start_operation(queue, future, async |consumer| consumer.lock().await.commit_cursor().await)
    }
}
