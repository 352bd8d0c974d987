//! The unit of file I/O, and the queue through which the parts of storage start it.

use std::{fmt, pin::Pin, sync::Arc, task::Poll, time::Duration};

use twinlog_core::MonotonicTime;

use super::Completion;
use super::scheduler::{IoClass, IoScheduler, StepPermit};
use super::timers::{Timer, Timers};
use crate::disk::Disk;
use crate::disk::pacing::{PacedDisk, StepMeter};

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
    class: JobClass,
    name: &'static str,
    work: Box<dyn FnOnce() -> JobOutput + Send>,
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

    /// Does the I/O. Pass the result to [`crate::Storage::complete_job`].
    pub fn run(self) -> JobResult {
        JobResult { name: self.name, output: Box::new((self.work)()) }
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Job({})", self.name)
    }
}

/// The result of a [`Job`].
pub struct JobResult {
    name: &'static str,
    output: Box<JobOutput>,
}

impl fmt::Debug for JobResult {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "JobResult({})", self.name)
    }
}

enum JobOutput {
    Finished(Option<Completion>),
    Step { job: PacedJob, permit: StepPermit, byte_count: u64, result: Poll<Completion> },
}

/// A background job between two steps.
struct PacedJob {
    name: &'static str,
    meter: Arc<StepMeter>,
    future: Pin<Box<dyn Future<Output = Completion> + Send>>,
}

/// The jobs that the owner of storage has not taken yet.
pub(super) struct JobQueue {
    disk: Arc<Disk>,
    jobs: Vec<Job>,
    scheduler: IoScheduler<PacedJob>,
}

impl JobQueue {
    pub fn new(disk: Arc<Disk>) -> Self {
        Self { scheduler: IoScheduler::new(&disk.config), disk, jobs: Vec::new() }
    }

    /// Queues a job that runs `work`.
    pub fn start_job<T: Into<Completion>>(
        &mut self,
        class: JobClass,
        name: &'static str,
        work: impl FnOnce(&Disk) -> T + Send + 'static,
    ) {
        let disk = self.disk.clone();
        self.jobs.push(Job { class, name, work: Box::new(move || JobOutput::Finished(Some(work(&disk).into()))) });
    }

    /// Queues a job that runs the future of `work` in steps, each when the scheduler permits it.
    pub fn start_paced_job<F: Future<Output: Into<Completion>> + Send + 'static>(
        &mut self,
        class: IoClass,
        name: &'static str,
        work: impl FnOnce(PacedDisk) -> F,
    ) {
        let disk = PacedDisk::new(self.disk.clone());
        let (meter, work) = (disk.get_meter().clone(), work(disk));
        let future = Box::pin(async move { work.await.into() });
        self.scheduler.push_job(class, PacedJob { name, meter, future });
    }

    /// Queues a job that drops `value`, which would take too long on the caller's thread.
    pub fn drop_in_background(&mut self, value: impl Send + 'static) {
        let work = Box::new(move || {
            drop(value);
            JobOutput::Finished(None)
        });
        self.jobs.push(Job { class: JobClass::Background, name: "free memory", work });
    }

    /// Queues the steps that the scheduler permits.
    pub fn start_due_steps(&mut self, timers: &mut Timers) {
        while let Some((mut job, permit)) = self.scheduler.poll_step(timers.get_time()) {
            let name = job.name;
            let work = Box::new(move || {
                let (result, byte_count) = job.meter.run_step(job.future.as_mut(), permit.extra_bytes);
                JobOutput::Step { job, permit, byte_count, result }
            });
            self.jobs.push(Job { class: JobClass::Background, name, work });
        }
        match self.scheduler.get_deadline() {
            Some(deadline) => timers.set_deadline(Timer::PacedStep, deadline),
            None => timers.cancel_timer(Timer::PacedStep),
        }
    }

    pub fn take_jobs(&mut self, jobs: &mut Vec<Job>) {
        jobs.append(&mut self.jobs);
    }

    /// Returns `None` if the job has further steps.
    pub fn finish_job(&mut self, result: JobResult) -> Option<Completion> {
        match *result.output {
            JobOutput::Finished(completion) => completion,
            JobOutput::Step { job, permit, byte_count, result } => {
                self.scheduler.finish_step(permit, byte_count, result.is_pending().then_some(job));
                match result {
                    Poll::Ready(completion) => Some(completion),
                    Poll::Pending => None,
                }
            }
        }
    }

    /// Sets the rate at which checkpoints must write to keep up with the appends.
    pub fn set_demand(&mut self, now: MonotonicTime, bytes_per_second: u64) {
        self.scheduler.set_demand(now, &self.disk.config, bytes_per_second);
    }

    pub fn record_flush(&mut self, duration: Duration) {
        self.scheduler.record_flush(duration);
    }

    pub fn get_spare_bytes_per_second(&self) -> u64 {
        self.scheduler.get_spare_bytes_per_second()
    }
}
