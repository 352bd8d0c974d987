//! Runs a [`BatchQueue`], so that a waiting request costs no task and no timer.

use std::{
    convert::Infallible,
    pin::pin,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use tokio::{
    sync::{Notify, OwnedSemaphorePermit, Semaphore},
    task::JoinSet,
    time::{Instant, sleep_until},
};
use twinlog_consensus::MonotonicTime;
use twinlog_proto::v1::{WitnessReply, witness_reply::Kind as Reply};
use twinlog_witness::BatchQueue;

use crate::faults::{ReplyClass, ReplyQueue, ReplySender};

/// Each batcher has its own limit, so that other kinds of requests cannot crowd its own out.
const MAX_PENDING_OPERATIONS: usize = 1 << 17;

/// A request, and where its reply goes.
pub struct BatchedRequest<T> {
    pub body: T,
    pub arrival_time: Instant,
    id: u64,
    class: ReplyClass,
    replies: ReplyQueue,
    _permit: OwnedSemaphorePermit,
}

impl<T> BatchedRequest<T> {
    pub fn send_reply(&self, sender: &ReplySender, reply: Reply) {
        sender.send_reply(self.class, &self.replies, WitnessReply { id: self.id, kind: Some(reply) });
    }
}

/// Answers each request after an upstream call that was sent after it arrived.
pub struct RequestBatcher<T> {
    queue: Mutex<BatchQueue<BatchedRequest<T>>>,
    operation_budget: Arc<Semaphore>,
    deadline_changed: Notify,
    origin: Instant,
    batch_count: AtomicU64,
}

impl<T> RequestBatcher<T> {
    /// See [`BatchQueue::new`].
    pub fn new(min_spacing: Duration) -> Self {
        Self {
            queue: Mutex::new(BatchQueue::new(min_spacing)),
            operation_budget: Arc::new(Semaphore::new(MAX_PENDING_OPERATIONS)),
            deadline_changed: Notify::new(),
            origin: Instant::now(),
            batch_count: AtomicU64::new(0),
        }
    }

    fn lock_queue(&self) -> MutexGuard<'_, BatchQueue<BatchedRequest<T>>> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn convert_time(&self, time: Instant) -> MonotonicTime {
        MonotonicTime(0) + time.duration_since(self.origin)
    }

    pub fn get_batch_count(&self) -> u64 {
        self.batch_count.load(Ordering::Relaxed)
    }

    /// Queues the request `id` of the connection of `replies`.
    pub fn add_request(
        &self,
        (id, class, replies): (u64, ReplyClass, &ReplyQueue),
        operation_count: usize,
        body: T,
    ) -> Result<(), String> {
        let permit = self.operation_budget.clone().try_acquire_many_owned(operation_count as u32);
        let permit = permit.map_err(|_| format!("{MAX_PENDING_OPERATIONS} such operations already wait"))?;
        let arrival_time = Instant::now();
        let request = BatchedRequest { body, arrival_time, id, class, replies: replies.clone(), _permit: permit };
        let mut queue = self.lock_queue();
        let previous_deadline = queue.get_next_deadline();
        queue.add_request(request);
        drop(queue);
        // A deadline that has passed is reported too, because the timer fires up to 2 ms late.
        if previous_deadline.is_none_or(|deadline| deadline <= self.convert_time(arrival_time)) {
            self.deadline_changed.notify_one();
        }
        Ok(())
    }

    /// Runs `answer_batch` for each batch, for ever. Each run is a task, so batches overlap and use all threads.
    pub async fn answer_batches<F>(&self, answer_batch: impl Fn(Vec<BatchedRequest<T>>) -> F) -> Infallible
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let mut batches = JoinSet::new();
        let mut timer = pin!(sleep_until(self.origin));
        loop {
            let now = self.convert_time(Instant::now());
            let (requests, deadline) = {
                let mut queue = self.lock_queue();
                (queue.poll_batch(now), queue.get_next_deadline())
            };
            if let Some(requests) = requests {
                self.batch_count.fetch_add(1, Ordering::Relaxed);
                let answer = answer_batch(requests);
                batches.spawn(async move {
                    answer.await;
                    now
                });
            }
            if let Some(deadline) = deadline {
                timer.as_mut().reset(self.origin + Duration::from_nanos(deadline.0));
            }
            tokio::select! {
                biased;
                Some(Ok(start_time)) = batches.join_next() => {
                    self.lock_queue().complete_batch(self.convert_time(Instant::now()), start_time);
                }
                () = self.deadline_changed.notified() => {}
                () = &mut timer, if deadline.is_some() => {}
            }
        }
    }
}
