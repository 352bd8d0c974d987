//! Answers requests in batches, and limits those that wait.

use std::{convert::Infallible, io, sync::Arc, time::Duration};

use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::Instant,
};
use twinlog_proto::v1::{WitnessReply, witness_reply::Kind as Reply};

use crate::{
    batch_scheduler::BatchScheduler,
    faults::{ReplyClass, ReplyQueue, ReplySender},
};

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
    scheduler: BatchScheduler<BatchedRequest<T>>,
    operation_budget: Arc<Semaphore>,
}

impl<T> RequestBatcher<T> {
    /// See [`BatchScheduler::new`].
    pub fn new(min_spacing: Duration) -> Self {
        Self {
            scheduler: BatchScheduler::new(min_spacing),
            operation_budget: Arc::new(Semaphore::new(MAX_PENDING_OPERATIONS)),
        }
    }

    pub fn get_batch_count(&self) -> u64 {
        self.scheduler.get_batch_count()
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
        self.scheduler.add_item(request);
        Ok(())
    }

    /// See [`BatchScheduler::run_batches`].
    pub async fn answer_batches<F>(&self, answer_batch: impl Fn(Vec<BatchedRequest<T>>) -> F) -> io::Result<Infallible>
    where
        F: Future<Output = ()> + Send + 'static,
    {
        self.scheduler.run_batches(answer_batch).await
    }
}
