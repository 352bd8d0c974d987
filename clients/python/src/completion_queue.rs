//! Passes results to an event loop, with one wake-up for all that arrive together.

use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex, PoisonError};

use pyo3::exceptions::PyException;
use pyo3::intern;
use pyo3::prelude::*;

/// A result, whose conversion to Python waits for a thread that has the interpreter's lock.
pub type Completion = Box<dyn FnOnce(Python<'_>) -> PyResult<Py<PyAny>> + Send>;

/// What gets a result.
pub enum Recipient {
    Future(Py<PyAny>),
    /// Its argument is the reply or the exception.
    Callback(Py<PyAny>),
}

/// The results that wait for their recipients. Its file descriptor is readable while there are any.
#[pyclass(frozen, weakref)]
pub struct CompletionQueue(Arc<SharedQueue>);

struct SharedQueue {
    completions: Mutex<Vec<(Recipient, Completion)>>,
    reader: UnixStream,
    writer: UnixStream,
}

impl CompletionQueue {
    /// Returns the function that queues the result for `recipient`, on any thread.
    pub fn create_callback(&self, recipient: Recipient) -> impl FnOnce(Completion) + Send + use<> {
        let queue = self.0.clone();
        move |result| {
            let mut completions = queue.completions.lock().unwrap_or_else(PoisonError::into_inner);
            completions.push((recipient, result));
            let is_first = completions.len() == 1;
            drop(completions);
            if is_first {
                // A full socket is readable already.
                let _would_block = (&queue.writer).write(&[0]);
            }
        }
    }
}

#[pymethods]
impl CompletionQueue {
    #[new]
    fn new() -> PyResult<Self> {
        let (reader, writer) = UnixStream::pair()?;
        reader.set_nonblocking(true)?;
        writer.set_nonblocking(true)?;
        Ok(Self(Arc::new(SharedQueue { completions: Mutex::default(), reader, writer })))
    }

    fn fileno(&self) -> i32 {
        self.0.reader.as_raw_fd()
    }

    fn complete_futures(&self, python: Python<'_>) -> PyResult<()> {
        // This comes first, so that a later result finds the list empty and writes another byte.
        let _would_block = (&self.0.reader).read(&mut [0; 64]);
        let completions = std::mem::take(&mut *self.0.completions.lock().unwrap_or_else(PoisonError::into_inner));
        // A signal handler can raise inside any of these calls, and the other futures still need their results.
        let mut first_result = Ok(());
        for (recipient, result) in completions {
            first_result = first_result.and(deliver_result(python, recipient, result));
        }
        first_result
    }
}

fn deliver_result(python: Python<'_>, recipient: Recipient, completion: Completion) -> PyResult<()> {
    let callback = match recipient {
        Recipient::Future(future) => return complete_future(future.into_bound(python), completion),
        Recipient::Callback(callback) => callback.into_bound(python),
    };
    match callback.call1((completion(python).unwrap_or_else(|error| error.into_value(python).into_any()),)) {
        // Only one exception of a batch could be raised.
        Err(error) if error.is_instance_of::<PyException>(python) => error.write_unraisable(python, Some(&callback)),
        result => drop(result?),
    }
    Ok(())
}

fn complete_future(future: Bound<'_, PyAny>, completion: Completion) -> PyResult<()> {
    let python = future.py();
    if !future.call_method0(intern!(python, "cancelled"))?.is_truthy()? {
        match completion(python) {
            Ok(reply) => future.call_method1(intern!(python, "set_result"), (reply,))?,
            Err(error) => future.call_method1(intern!(python, "set_exception"), (error,))?,
        };
    }
    Ok(())
}
