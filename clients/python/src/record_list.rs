//! The `records` of a reply, which notice if an exception discards them unread.
//!
//! Python runs signal handlers between the return of `next` and the assignment of its value. If one raises, the
//! interpreter drops that value while the exception is set. A program that skips a reply drops it without one.
//!
//! A reply that is the result of an asyncio task outlives the exception, or the cancellation, that keeps it from the
//! program. So it also counts as discarded if it is dropped after the end of its task, and no field was read.

use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use pyo3::prelude::*;
use pyo3::types::PyList;

/// Returns a reply to its stream if that does not reach the program.
pub struct DiscardHandler(Mutex<DeliveryState>);

struct DeliveryState {
    /// `None` once the program has read `records`.
    restore_reply: Option<Box<dyn FnOnce() + Send>>,
    /// A weak reference to the task that has taken the reply, until the program reads any field.
    task_reference: Option<Py<PyAny>>,
}

impl DiscardHandler {
    pub fn new(restore_reply: impl FnOnce() + Send + 'static, task_reference: Option<Py<PyAny>>) -> Arc<Self> {
        Arc::new(Self(Mutex::new(DeliveryState { restore_reply: Some(Box::new(restore_reply)), task_reference })))
    }

    /// Restores the unread reply if only garbage refers to it, or a task that no event loop can wait for any more.
    /// Once the stream has returned the next reply, this one could not be restored in order.
    pub fn restore_abandoned_reply(&self, python: Python<'_>) -> PyResult<()> {
        let find_ended_task = || match self.find_task(python)? {
            Some(task) if !task.is_none() && is_task_done(&task)? => PyResult::Ok(Some(task)),
            _ => Ok(None),
        };
        if find_ended_task()?.is_some() {
            python.import("gc")?.call_method0("collect")?;
        }
        if let Some(task) = find_ended_task()?
            && task.call_method0("get_loop")?.call_method0("is_closed")?.is_truthy()?
        {
            self.restore_reply();
        }
        Ok(())
    }

    /// Returns the task of an unread reply, which is Python's `None` if it no longer exists.
    fn find_task<'py>(&self, python: Python<'py>) -> PyResult<Option<Bound<'py, PyAny>>> {
        let reference = self.lock_state().task_reference.as_ref().map(|reference| reference.bind(python).clone());
        reference.map(|reference| reference.call0()).transpose()
    }

    fn is_discarded(&self, python: Python<'_>) -> bool {
        let has_ended = |task: Bound<'_, PyAny>| task.is_none() || is_task_done(&task).unwrap_or(true);
        PyErr::occurred(python) || self.find_task(python).map_or(true, |task| task.is_some_and(has_ended))
    }

    fn restore_reply(&self) {
        let mut state = self.lock_state();
        let (restore_reply, _task_reference) = (state.restore_reply.take(), state.task_reference.take());
        drop(state);
        if let Some(restore_reply) = restore_reply {
            restore_reply();
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, DeliveryState> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn is_task_done(task: &Bound<'_, PyAny>) -> PyResult<bool> {
    task.call_method0("done")?.is_truthy()
}

pub struct RecordList {
    records: Py<PyList>,
    discard_handler: Option<Arc<DiscardHandler>>,
}

impl RecordList {
    pub fn new(records: Bound<'_, PyList>, discard_handler: Option<Arc<DiscardHandler>>) -> Self {
        Self { records: records.unbind(), discard_handler }
    }

    /// Records that the program has read a field of the reply, which is this list if `is_record_list`.
    pub fn record_read(&self, is_record_list: bool) {
        if let Some(mut state) = self.discard_handler.as_ref().map(|handler| handler.lock_state()) {
            state.task_reference = None;
            state.restore_reply.take_if(|_| is_record_list);
        }
    }
}

impl Drop for RecordList {
    fn drop(&mut self) {
        if let Some(handler) = &self.discard_handler
            && Python::try_attach(|python| handler.is_discarded(python)) == Some(true)
        {
            handler.restore_reply();
        }
    }
}

impl<'py> IntoPyObject<'py> for &RecordList {
    type Target = PyList;
    type Output = Bound<'py, PyList>;
    type Error = Infallible;

    fn into_pyobject(self, python: Python<'py>) -> Result<Self::Output, Infallible> {
        Ok(self.records.bind(python).clone())
    }
}

impl FromPyObject<'_, '_> for RecordList {
    type Error = PyErr;

    fn extract(object: Borrowed<'_, '_, PyAny>) -> PyResult<Self> {
        Ok(Self::new(object.cast::<PyList>()?.to_owned(), None))
    }
}
