//! Passes calls and their results between an asyncio event loop and the runtime's thread. A wake-up costs more than a
//! call, so all that are ready together share one.

use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use pyo3::exceptions::PyException;
use pyo3::intern;
use pyo3::prelude::*;
use twinlog_client::CallResult;

use crate::replies::convert_result;
use crate::runtime::ProcessRuntime;

/// So many calls do not wait for the end of the event loop's iteration, which also keeps the client's memory limit in force.
const MAX_QUEUED_SUBMISSION_COUNT: usize = 32;

/// The calls and results of one event loop. Its file descriptor is readable while there are results.
#[pyclass(frozen, weakref)]
pub struct CompletionQueue(Arc<SharedQueue>);

/// What gets the result of a call.
pub enum Recipient {
    Future(Py<PyAny>),
    /// Its argument is the reply or the exception.
    Callback(Py<PyAny>),
}

impl Recipient {
    fn deliver_result(self, python: Python<'_>, result: PyResult<Option<Py<PyAny>>>) -> PyResult<()> {
        match (self, result) {
            (Self::Future(future), _)
                if future.call_method0(python, intern!(python, "cancelled"))?.is_truthy(python)? =>
            {
                return Ok(());
            }
            (Self::Future(future), Ok(reply)) => {
                future.call_method1(python, intern!(python, "set_result"), (reply,))?
            }
            (Self::Future(future), Err(error)) => {
                future.call_method1(python, intern!(python, "set_exception"), (error,))?
            }
            (Self::Callback(callback), Ok(reply)) => callback.call1(python, (reply,))?,
            (Self::Callback(callback), Err(error)) => callback.call1(python, (error,))?,
        };
        Ok(())
    }
}

fn lock_list<T>(list: &Mutex<Vec<T>>) -> MutexGuard<'_, Vec<T>> {
    list.lock().unwrap_or_else(PoisonError::into_inner)
}

struct SharedQueue {
    submissions: Mutex<Vec<Box<dyn FnOnce() + Send>>>,
    /// Whether the event loop is going to call `send_requests`.
    is_send_scheduled: AtomicBool,
    completions: Mutex<Vec<(Recipient, Option<CallResult>)>>,
    reader: UnixStream,
    writer: UnixStream,
}

impl CompletionQueue {
    /// Queues `submit` for the runtime's thread. Returns true if the caller must schedule `send_requests`.
    pub fn push_submission(&self, runtime: ProcessRuntime, submit: impl FnOnce() + Send + 'static) -> bool {
        let mut submissions = lock_list(&self.0.submissions);
        submissions.push(Box::new(submit));
        let is_full = submissions.len() == MAX_QUEUED_SUBMISSION_COUNT;
        drop(submissions);
        if is_full {
            self.start_submissions(runtime);
        }
        !self.0.is_send_scheduled.swap(true, Relaxed)
    }

    /// The task takes the list itself, so the calls keep their order however the runtime orders its tasks.
    fn start_submissions(&self, runtime: ProcessRuntime) {
        let queue = self.0.clone();
        runtime.spawn_task(async move {
            let submissions = std::mem::take(&mut *lock_list(&queue.submissions));
            submissions.into_iter().for_each(|submit| submit());
        });
    }

    /// Returns the function that queues the result for `recipient`, on any thread.
    pub fn create_callback(&self, recipient: Recipient) -> impl FnOnce(Option<CallResult>) + Send + use<> {
        let queue = self.0.clone();
        move |result| {
            let mut completions = lock_list(&queue.completions);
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
        let (submissions, is_send_scheduled, completions) = Default::default();
        Ok(Self(Arc::new(SharedQueue { submissions, is_send_scheduled, completions, reader, writer })))
    }

    fn fileno(&self) -> i32 {
        self.0.reader.as_raw_fd()
    }

    fn send_requests(&self) -> PyResult<()> {
        self.0.is_send_scheduled.store(false, Relaxed);
        self.start_submissions(ProcessRuntime::get_or_start()?);
        Ok(())
    }

    /// An exception of a callback loses no other result. One that ends the program is raised afterwards.
    fn deliver_results(&self, python: Python<'_>) -> PyResult<()> {
        // This comes first, so that a later result finds the list empty and writes another byte.
        let _would_block = (&self.0.reader).read(&mut [0; 64]);
        let completions = std::mem::take(&mut *lock_list(&self.0.completions));
        let mut outcome = Ok(());
        for (recipient, result) in completions {
            match recipient.deliver_result(python, result.map(|result| convert_result(python, result)).transpose()) {
                Ok(()) => {}
                Err(error) if error.is_instance_of::<PyException>(python) => error.write_unraisable(python, None),
                Err(error) => outcome = Err(error),
            }
        }
        outcome
    }
}
