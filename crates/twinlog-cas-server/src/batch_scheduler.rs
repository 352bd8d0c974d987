//! Runs a [`BatchQueue`], so that a waiting item costs no task and no timer.

use std::{
    convert::Infallible,
    io,
    sync::{
        Mutex, MutexGuard, PoisonError,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use tokio::{sync::Notify, task::JoinSet};
use tokio_util::task::AbortOnDropHandle;
use twinlog_consensus::MonotonicTime;
use twinlog_net::PreciseTimer;
use twinlog_witness::BatchQueue;

use crate::ServerError;

/// Runs `batches` in a task, which saves each batch the wake-ups of the caller's thread, and returns why it has ended.
pub async fn run_in_task(batches: impl Future<Output = io::Result<Infallible>> + Send + 'static) -> ServerError {
    let Err(error) = AbortOnDropHandle::new(tokio::spawn(batches)).await.unwrap_or_else(|error| Err(error.into()));
    ServerError::Stopped(error.to_string())
}

/// Passes each item to a batch that starts after it was added.
pub struct BatchScheduler<T> {
    queue: Mutex<BatchQueue<T>>,
    first_item_added: Notify,
    origin: Instant,
    batch_count: AtomicU64,
}

impl<T> BatchScheduler<T> {
    /// See [`BatchQueue::new`].
    pub fn new(min_spacing: Duration) -> Self {
        Self {
            queue: Mutex::new(BatchQueue::new(min_spacing)),
            first_item_added: Notify::new(),
            origin: Instant::now(),
            batch_count: AtomicU64::new(0),
        }
    }

    fn lock_queue(&self) -> MutexGuard<'_, BatchQueue<T>> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn get_time(&self) -> MonotonicTime {
        MonotonicTime(0) + self.origin.elapsed()
    }

    pub fn get_batch_count(&self) -> u64 {
        self.batch_count.load(Ordering::Relaxed)
    }

    pub fn add_item(&self, item: T) {
        let mut queue = self.lock_queue();
        let is_first = queue.get_next_deadline().is_none();
        queue.add_request(item);
        drop(queue);
        if is_first {
            self.first_item_added.notify_one();
        }
    }

    /// Runs `run_batch` for each batch, until the timer fails. Each run is a task, so batches overlap and use all threads.
    pub async fn run_batches<F>(&self, run_batch: impl Fn(Vec<T>) -> F) -> io::Result<Infallible>
    where
        F: Future<Output = ()> + Send + 'static,
    {
        // Tokio's timers fire up to 2 ms late, which is longer than the spacing of the batches.
        let (mut batches, mut timer, mut timer_deadline) = (JoinSet::new(), PreciseTimer::new()?, None);
        loop {
            let now = self.get_time();
            let (items, deadline) = {
                let mut queue = self.lock_queue();
                (queue.poll_batch(now), queue.get_next_deadline())
            };
            if let Some(items) = items {
                self.batch_count.fetch_add(1, Ordering::Relaxed);
                let batch = run_batch(items);
                batches.spawn(async move {
                    batch.await;
                    now
                });
            }
            if std::mem::replace(&mut timer_deadline, deadline) != deadline
                && let Some(deadline) = deadline
            {
                timer.set_deadline(self.origin + Duration::from_nanos(deadline.0))?;
            }
            tokio::select! {
                biased;
                Some(Ok(start_time)) = batches.join_next() => self.lock_queue().complete_batch(self.get_time(), start_time),
                () = self.first_item_added.notified() => {}
                result = timer.wait_for_deadline(), if deadline.is_some() => result?,
            }
        }
    }
}
