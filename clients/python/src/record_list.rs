//! The `records` of a reply, which notice if an exception discards them unread.
//!
//! Python runs signal handlers between the return of `next` and the assignment of its value. If one raises, the
//! interpreter drops that value while the exception is set. A program that skips a reply drops it without one.
//!
//! A reply that is the result of an asyncio task outlives the exception, or the cancellation, that keeps it from the
//! program. So it also counts as discarded if it is dropped after the end of its task, and no field was read.

use std::convert::Infallible;
use std::sync::{Mutex, PoisonError};

use pyo3::prelude::*;
use pyo3::types::PyList;

pub struct DiscardHandler {
    pub restore_reply: Box<dyn FnOnce() + Send>,
    /// A weak reference to the task that has taken the reply, until the program reads any field.
    pub task_reference: Option<Py<PyAny>>,
}

impl DiscardHandler {
    fn is_discarded(&self, python: Python<'_>) -> bool {
        let has_task_ended = |reference: &Py<PyAny>| {
            let task = reference.bind(python).call0()?;
            PyResult::Ok(task.is_none() || task.call_method0("done")?.is_truthy()?)
        };
        PyErr::occurred(python)
            || self.task_reference.as_ref().is_some_and(|reference| has_task_ended(reference).unwrap_or(true))
    }
}

pub struct RecordList {
    records: Py<PyList>,
    /// `None` once the program has read `records`.
    discard_handler: Mutex<Option<DiscardHandler>>,
}

impl RecordList {
    pub fn new(records: Bound<'_, PyList>, discard_handler: Option<DiscardHandler>) -> Self {
        Self { records: records.unbind(), discard_handler: Mutex::new(discard_handler) }
    }

    /// Records that the program has read a field of the reply, which is this list if `is_record_list`.
    pub fn record_read(&self, is_record_list: bool) {
        if let Some(handler) = self.take_discard_handler().filter(|_| !is_record_list) {
            let handler = DiscardHandler { restore_reply: handler.restore_reply, task_reference: None };
            *self.discard_handler.lock().unwrap_or_else(PoisonError::into_inner) = Some(handler);
        }
    }

    /// Returns the reference to the task that has taken the reply, unless the program has read a field.
    pub fn get_task_reference(&self, python: Python<'_>) -> Option<Py<PyAny>> {
        let handler = self.discard_handler.lock().unwrap_or_else(PoisonError::into_inner);
        Some(handler.as_ref()?.task_reference.as_ref()?.clone_ref(python))
    }

    /// Makes the iterator repeat the reply if the program has not received it.
    pub fn restore_if_discarded(&self, python: Python<'_>) {
        if let Some(handler) = self.take_discard_handler().filter(|handler| handler.is_discarded(python)) {
            (handler.restore_reply)();
        }
    }

    fn take_discard_handler(&self) -> Option<DiscardHandler> {
        self.discard_handler.lock().unwrap_or_else(PoisonError::into_inner).take()
    }
}

impl Drop for RecordList {
    fn drop(&mut self) {
        Python::try_attach(|python| self.restore_if_discarded(python));
    }
}

/// Returns whether `reprlib` takes the current `repr`. It shows no record, and asyncio uses it for the result of a task.
pub fn is_repr_abbreviated(python: Python<'_>) -> bool {
    let find_module = || python.import("sys")?.call_method0("_getframe")?.getattr("f_globals")?.get_item("__name__");
    find_module().and_then(|name| name.eq("reprlib")).unwrap_or(false)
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
