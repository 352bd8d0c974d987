//! The unit of file I/O.

use std::fmt;

use crate::Storage;

/// The number of threads with which a background step rarely waits for another.
pub const BACKGROUND_THREAD_COUNT: usize = 8;

/// The most jobs of [`JobClass::Lookup`] at a time.
pub const LOOKUP_THREAD_COUNT: usize = 32;

/// The kind of thread that runs a job. Storage bounds the number of jobs in flight in each class.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobClass {
    /// At most one job at a time. It is on the commit path, so give it a thread of its own.
    Wal,
    /// Lookups of keys, most of which read one page. Use [`LOOKUP_THREAD_COUNT`] threads, so that they overlap.
    Lookup,
    /// Other reads that a client or a peer waits for. Jobs may run in parallel and in any order.
    Read,
    /// Bounded steps of background work, which may run in parallel and in any order. Use [`BACKGROUND_THREAD_COUNT`] threads.
    Background,
}

/// Blocking file I/O, which can run on any thread.
pub struct Job {
    pub(crate) class: JobClass,
    pub(crate) name: &'static str,
    pub(crate) work: Box<dyn FnOnce() -> JobResult + Send>,
}

impl Job {
    /// Returns the kind of thread that must run the job.
    pub fn get_class(&self) -> JobClass {
        self.class
    }

    /// Returns what the job does, for logs and traces.
    pub fn get_name(&self) -> &'static str {
        self.name
    }

    /// Does the I/O. Pass the result to [`Storage::complete_job`].
    pub fn run(self) -> JobResult {
        (self.work)()
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Job({})", self.name)
    }
}

/// The result of a [`Job`].
pub struct JobResult {
    pub(crate) name: &'static str,
    pub(crate) complete: Box<dyn FnOnce(&mut Storage) + Send>,
}

impl fmt::Debug for JobResult {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "JobResult({})", self.name)
    }
}
