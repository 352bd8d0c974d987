//! A Rust future that Python can wait for on a thread or in an event loop.

use futures::future::{BoxFuture, FutureExt};
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tokio::sync::{Mutex, watch};

use crate::completion_queue::{Completion, CompletionQueue, Recipient};
use crate::runtime::{ProcessLocal, ProcessRuntime};

/// Runs once. Its drop cancels it.
#[pyclass(frozen)]
pub struct Operation(ProcessLocal<OperationState>);

struct OperationState {
    future: Mutex<Option<BoxFuture<'static, Completion>>>,
    drop_sender: watch::Sender<()>,
}

impl Operation {
    pub fn new(runtime: ProcessRuntime, future: impl Future<Output = Completion> + Send + 'static) -> Self {
        let state = OperationState { future: Mutex::new(Some(future.boxed())), drop_sender: watch::Sender::new(()) };
        Self(ProcessLocal::new(runtime, state))
    }
}

impl OperationState {
    fn take_future(&self) -> PyResult<BoxFuture<'static, Completion>> {
        let future = self.future.try_lock().ok().and_then(|mut future| future.take());
        future.ok_or_else(|| PyRuntimeError::new_err("the operation has already started"))
    }
}

#[pymethods]
impl Operation {
    fn wait_for_result(&self, python: Python<'_>) -> PyResult<Py<PyAny>> {
        let (state, runtime) = self.0.get_with_runtime()?;
        runtime.block_on(python, state.take_future()?)?(python)
    }

    fn start_task(&self, queue: &CompletionQueue, future: Py<PyAny>) -> PyResult<()> {
        let (state, runtime) = self.0.get_with_runtime()?;
        let (task, mut drop_receiver) = (state.take_future()?, state.drop_sender.subscribe());
        let callback = queue.create_callback(Recipient::Future(future));
        runtime.spawn_task(async move {
            tokio::select! {
                // A stream must advance even if each of its waits is cancelled at once.
                biased;
                completion = task => callback(completion),
                _closed = drop_receiver.changed() => {}
            }
        });
        Ok(())
    }
}
