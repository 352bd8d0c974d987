//! The state of a subscription, a consumer or a scan. Waiting and taking are separate steps, so a cancelled wait loses no reply.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use futures::stream::{BoxStream, Stream, StreamExt};
use pyo3::exceptions::PyEOFError;
use pyo3::prelude::*;
use twinlog_client::CallResult;

use crate::completion_queue::Completion;
use crate::operation::Operation;
use crate::record_list::DiscardHandler;
use crate::replies::convert_result;
use crate::runtime::{ProcessLocal, ProcessRuntime};

#[pyclass(frozen)]
pub struct ReplyStream(ProcessLocal<Arc<SharedStream>>);

struct SharedStream {
    source: tokio::sync::Mutex<BoxStream<'static, Vec<CallResult>>>,
    buffer: Mutex<ReplyBuffer>,
}

#[derive(Default)]
struct ReplyBuffer {
    results: VecDeque<CallResult>,
    taken_count: u64,
    has_source_ended: bool,
}

impl SharedStream {
    fn lock_buffer(&self) -> MutexGuard<'_, ReplyBuffer> {
        self.buffer.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn needs_result(&self) -> bool {
        let buffer = self.lock_buffer();
        buffer.results.is_empty() && !buffer.has_source_ended
    }
}

impl ReplyStream {
    pub fn new(runtime: ProcessRuntime, source: impl Stream<Item = CallResult> + Send + 'static) -> Self {
        Self::from_batches(runtime, source.map(|result| vec![result]))
    }

    pub fn from_batches(runtime: ProcessRuntime, source: impl Stream<Item = Vec<CallResult>> + Send + 'static) -> Self {
        let stream = SharedStream { source: source.boxed().into(), buffer: Mutex::default() };
        Self(ProcessLocal::new(runtime, Arc::new(stream)))
    }
}

#[pymethods]
impl ReplyStream {
    /// Returns an operation that ends when the buffer has a result, or the source has ended.
    fn fill_buffer(&self) -> PyResult<Operation> {
        let (stream, runtime) = self.0.get_with_runtime()?;
        let stream = stream.clone();
        Ok(Operation::new(runtime, async move {
            let mut source = stream.source.lock().await;
            if stream.needs_result() {
                match source.next().await {
                    Some(results) => stream.lock_buffer().results.extend(results),
                    None => stream.lock_buffer().has_source_ended = true,
                }
            }
            Box::new(|python: Python<'_>| Ok(python.None())) as Completion
        }))
    }

    /// Returns the buffered reply, or `None` without one. Raises a buffered error, or `EOFError` after the last reply.
    #[pyo3(signature = (task_reference=None))]
    fn take_reply(&self, python: Python<'_>, task_reference: Option<Py<PyAny>>) -> PyResult<Option<Py<PyAny>>> {
        let (stream, runtime) = self.0.get_with_runtime()?;
        let mut buffer = stream.lock_buffer();
        let Some(result) = buffer.results.pop_front() else {
            return if buffer.has_source_ended { Err(PyEOFError::new_err(())) } else { Ok(None) };
        };
        buffer.taken_count += 1;
        let (taken_count, result_copy) = (buffer.taken_count, result.clone());
        drop(buffer);
        let stream = Arc::downgrade(stream);
        let restore_reply = Box::new(move || {
            let Some(stream) = stream.upgrade().filter(|_| !runtime.is_inherited()) else { return };
            let mut buffer = stream.lock_buffer();
            if buffer.taken_count == taken_count {
                buffer.results.push_front(result_copy);
            }
        });
        convert_result(python, result, Some(DiscardHandler { restore_reply, task_reference })).map(Some)
    }
}
