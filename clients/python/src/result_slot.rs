//! Holds the result of a greenlet's call. A signal handler can interrupt a future of Python before it has stored one.

use std::sync::{Mutex, MutexGuard, PoisonError};

use pyo3::prelude::*;

/// It has the methods of a future that a `CompletionQueue` calls.
#[pyclass(frozen)]
pub struct ResultSlot {
    result: Mutex<Option<PyResult<Py<PyAny>>>>,
    /// Is called after the result is stored.
    on_result: Py<PyAny>,
}

impl ResultSlot {
    fn lock_result(&self) -> MutexGuard<'_, Option<PyResult<Py<PyAny>>>> {
        self.result.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn store_result(&self, python: Python<'_>, result: PyResult<Py<PyAny>>) -> PyResult<()> {
        *self.lock_result() = Some(result);
        self.on_result.call0(python).map(drop)
    }
}

#[pymethods]
impl ResultSlot {
    #[new]
    fn new(on_result: Py<PyAny>) -> Self {
        Self { result: Mutex::default(), on_result }
    }

    /// A slot that nobody waits for takes its result too.
    #[pyo3(name = "cancelled")]
    fn is_cancelled(&self) -> bool {
        false
    }

    fn set_result(&self, python: Python<'_>, reply: Py<PyAny>) -> PyResult<()> {
        self.store_result(python, Ok(reply))
    }

    fn set_exception(&self, error: Bound<'_, PyAny>) -> PyResult<()> {
        self.store_result(error.py(), Err(PyErr::from_value(error)))
    }

    fn has_result(&self) -> bool {
        self.lock_result().is_some()
    }

    /// Returns the reply, or raises the exception.
    fn take_result(&self) -> PyResult<Py<PyAny>> {
        self.lock_result().take().expect("the caller has checked has_result")
    }
}
