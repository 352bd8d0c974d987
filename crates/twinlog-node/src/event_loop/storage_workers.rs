//! The threads that run storage jobs. A class starts a further thread only when all of its threads are busy.
//!
//! A wake-up costs as much as a tenth of a transfer. So the event loop wakes one thread for a burst of jobs, and each thread that
//! takes a job wakes the next.

use std::{
    collections::VecDeque,
    io,
    sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError},
    thread,
};

use twinlog_storage::{BACKGROUND_THREAD_COUNT, Job, JobClass, JobResult, LOOKUP_THREAD_COUNT};

/// Takes the result of a job, on the job's thread.
type ResultHandler = Arc<dyn Fn(JobResult) + Send + Sync>;

const READ_THREAD_COUNT: usize = 4;
/// Each thread keeps about 2 MiB of the allocator's pages, which no purge returns (journal/node/memory-budget.md).
const STORAGE_BYTES_PER_LOOKUP_THREAD: u64 = 8 << 20;
const MIN_LOOKUP_THREAD_COUNT: usize = 8;

/// One thread pool per class. Dropping it ends each thread after its current job.
pub(crate) struct StorageWorkers {
    wal: ThreadPool,
    lookup: ThreadPool,
    read: ThreadPool,
    background: ThreadPool,
}

impl StorageWorkers {
    /// `storage_bytes` is storage's part of the memory budget.
    pub fn new(handle_result: ResultHandler, storage_bytes: u64) -> Self {
        let lookup_thread_count = (storage_bytes / STORAGE_BYTES_PER_LOOKUP_THREAD) as usize;
        let create_pool = |thread_name, max_thread_count| {
            let mut pool = ThreadPool {
                thread_name,
                thread_count: 0,
                max_thread_count,
                shared: Arc::new(SharedQueue {
                    state: Mutex::default(),
                    job_available: Condvar::new(),
                    handle_result: handle_result.clone(),
                }),
            };
            // A limit of threads can be reached later. After a failure here, the first job tries again.
            let _failed = pool.start_thread();
            pool
        };
        Self {
            wal: create_pool("wal", 1),
            lookup: create_pool("lookup", lookup_thread_count.clamp(MIN_LOOKUP_THREAD_COUNT, LOOKUP_THREAD_COUNT)),
            read: create_pool("read", READ_THREAD_COUNT),
            background: create_pool("background", BACKGROUND_THREAD_COUNT),
        }
    }

    /// Queues `job`. Fails if its class has no thread, and none can be started.
    pub fn submit_job(&mut self, job: Job) -> io::Result<()> {
        match job.get_class() {
            JobClass::Wal => self.wal.submit_job(job),
            JobClass::Lookup => self.lookup.submit_job(job),
            JobClass::Read => self.read.submit_job(job),
            JobClass::Background => self.background.submit_job(job),
        }
    }
}

struct ThreadPool {
    thread_name: &'static str,
    thread_count: usize,
    max_thread_count: usize,
    shared: Arc<SharedQueue>,
}

struct SharedQueue {
    state: Mutex<QueueState>,
    job_available: Condvar,
    handle_result: ResultHandler,
}

#[derive(Default)]
struct QueueState {
    /// Storage bounds the jobs in flight in each class.
    jobs: VecDeque<Job>,
    idle_thread_count: usize,
    /// Set from the notification of an idle thread until a thread takes a job.
    is_wakeup_pending: bool,
    is_closed: bool,
}

impl QueueState {
    /// Returns whether the caller must notify an idle thread.
    fn request_wakeup(&mut self) -> bool {
        !self.jobs.is_empty() && self.idle_thread_count > 0 && !std::mem::replace(&mut self.is_wakeup_pending, true)
    }
}

impl ThreadPool {
    fn submit_job(&mut self, job: Job) -> io::Result<()> {
        let mut state = self.shared.lock_state();
        state.jobs.push_back(job);
        let has_idle_thread = state.jobs.len() <= state.idle_thread_count;
        self.shared.wake_next_thread(state);
        if !has_idle_thread
            && self.thread_count < self.max_thread_count
            && let Err(error) = self.start_thread()
            && self.thread_count == 0
        {
            return Err(error);
        }
        Ok(())
    }

    fn start_thread(&mut self) -> io::Result<()> {
        let shared = self.shared.clone();
        thread::Builder::new().name(self.thread_name.into()).spawn(move || shared.run_jobs())?;
        self.thread_count += 1;
        Ok(())
    }
}

impl Drop for ThreadPool {
    fn drop(&mut self) {
        self.shared.lock_state().is_closed = true;
        self.shared.job_available.notify_all();
    }
}

impl SharedQueue {
    fn lock_state(&self) -> MutexGuard<'_, QueueState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn wake_next_thread(&self, mut state: MutexGuard<'_, QueueState>) {
        if state.request_wakeup() {
            drop(state);
            self.job_available.notify_one();
        }
    }

    fn run_jobs(&self) {
        while let Some(job) = self.wait_for_job() {
            (self.handle_result)(job.run());
        }
    }

    fn wait_for_job(&self) -> Option<Job> {
        let mut state = self.lock_state();
        state.idle_thread_count += 1;
        let wait_result = self.job_available.wait_while(state, |state| state.jobs.is_empty() && !state.is_closed);
        let mut state = wait_result.unwrap_or_else(PoisonError::into_inner);
        state.idle_thread_count -= 1;
        state.is_wakeup_pending = false;
        let job = state.jobs.pop_front().filter(|_| !state.is_closed);
        self.wake_next_thread(state);
        job
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryPlan;

    #[test]
    fn small_memory_budget_has_fewer_lookup_threads() {
        for (budget_mb, expected_count) in [(16, 8), (128, 8), (256, 17), (512, 32), (2560, 32)] {
            let plan = MemoryPlan::new(Some(budget_mb << 20), None);
            let workers = StorageWorkers::new(Arc::new(drop), plan.storage_bytes);
            assert_eq!(workers.lookup.max_thread_count, expected_count, "budget_mb {budget_mb}");
        }
    }
}
