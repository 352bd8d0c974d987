//! Merges concurrent requests, so that many writes share a Raft entry, and many reads a read index confirmation.

use futures::{StreamExt, stream::FuturesUnordered};
use prost::Message;
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, sleep_until},
};
use tokio_util::task::AbortOnDropHandle;
use twinlog_consensus::RecordRequest;
use twinlog_proto::v1::{WitnessOperations, WitnessOutcomes, witness_reply::Kind as Reply};

use crate::key_value::limit_reply_size;

/// A request waits only while this many batches are in progress.
const MAX_BATCHES_IN_FLIGHT: usize = 3;
/// A batch takes no further request once it has this size.
const FULL_BATCH_BYTES: usize = 256 << 10;

type QueuedRequest = (WitnessOperations, oneshot::Sender<Reply>);

/// Executes requests in the order of their submission.
pub struct Batcher {
    /// The memory budget of the frontend bounds it.
    requests: mpsc::UnboundedSender<QueuedRequest>,
    _task: AbortOnDropHandle<()>,
}

impl Batcher {
    /// Starts a task that calls `execute_batch` with the operations of requests that were submitted before that call.
    pub fn start<F>(execute_batch: impl Fn(WitnessOperations) -> F + Send + 'static) -> Self
    where
        F: Future<Output = Reply> + Send + 'static,
    {
        let (requests, queue) = mpsc::unbounded_channel();
        Self { requests, _task: AbortOnDropHandle::new(tokio::spawn(execute_batches(queue, execute_batch))) }
    }

    pub async fn execute_request(&self, request: WitnessOperations) -> Reply {
        let (sender, reply) = oneshot::channel();
        let _task_has_ended = self.requests.send((request, sender)).is_err();
        reply.await.unwrap_or_else(|_| Reply::Unavailable("the process stops".into()))
    }
}

#[derive(Default)]
struct Batch {
    request: WitnessOperations,
    /// The operation count of each merged request, and the recipient of its reply.
    callers: Vec<(usize, oneshot::Sender<Reply>)>,
    byte_count: usize,
    /// `None` while the batch is empty.
    due_time: Option<Instant>,
}

impl Batch {
    fn add_request(&mut self, now: Instant, (request, caller): QueuedRequest) {
        self.byte_count += request.encoded_len();
        let due_time = if request.is_deferrable && !self.is_full() { now + RecordRequest::MAX_DEFERRAL } else { now };
        self.due_time = Some(self.due_time.map_or(due_time, |previous| previous.min(due_time)));
        self.callers.push((request.operations.len(), caller));
        self.request.is_deferrable |= request.is_deferrable;
        self.request.operations.extend(request.operations);
    }

    fn is_full(&self) -> bool {
        self.byte_count >= FULL_BATCH_BYTES
    }
}

async fn execute_batches<F: Future<Output = Reply>>(
    mut queue: mpsc::UnboundedReceiver<QueuedRequest>,
    execute_batch: impl Fn(WitnessOperations) -> F,
) {
    let (mut batch, mut executions) = (Batch::default(), FuturesUnordered::new());
    loop {
        let now = Instant::now();
        while !batch.is_full()
            && let Ok(request) = queue.try_recv()
        {
            batch.add_request(now, request);
        }
        let due_time = batch.due_time.filter(|_| executions.len() < MAX_BATCHES_IN_FLIGHT);
        if due_time.is_some_and(|due_time| due_time <= now) {
            let Batch { request, callers, .. } = std::mem::take(&mut batch);
            let execution = execute_batch(request);
            executions.push(async move { send_replies(callers, execution.await) });
            continue;
        }
        tokio::select! {
            biased;
            Some(()) = executions.next() => {}
            Some(request) = queue.recv(), if !batch.is_full() => batch.add_request(Instant::now(), request),
            () = sleep_until(due_time.unwrap_or(now)), if due_time.is_some() => {}
            else => return,
        }
    }
}

fn send_replies(callers: Vec<(usize, oneshot::Sender<Reply>)>, reply: Reply) {
    let Reply::Outcomes(WitnessOutcomes { outcomes, unix_ms, free_bytes, term, service_time_us }) = reply else {
        return callers.into_iter().for_each(|(_, caller)| drop(caller.send(reply.clone())));
    };
    let mut remaining_outcomes = outcomes.into_iter();
    for (operation_count, caller) in callers {
        let outcomes = limit_reply_size(remaining_outcomes.by_ref().take(operation_count));
        drop(caller.send(Reply::Outcomes(WitnessOutcomes { outcomes, unix_ms, free_bytes, term, service_time_us })));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join_all;
    use tokio::time::sleep;
    use twinlog_proto::v1::{WitnessOperation, WitnessOutcome};

    use super::*;

    const EXECUTION_MS: u64 = 100;

    /// Submits one request at each time in ms, and returns when the batch of each has started.
    async fn list_start_times(requests: &[(u64, bool)]) -> Vec<u64> {
        let origin = Instant::now();
        let batcher = Batcher::start(move |batch: WitnessOperations| async move {
            let unix_ms = Some(origin.elapsed().as_millis() as u64);
            sleep(Duration::from_millis(EXECUTION_MS)).await;
            let echo_value =
                |operation: WitnessOperation| WitnessOutcome { value: operation.value, ..Default::default() };
            let outcomes = batch.operations.into_iter().map(echo_value).collect();
            Reply::Outcomes(WitnessOutcomes { outcomes, unix_ms, ..Default::default() })
        });
        let submit_request = async |(index, &(time_ms, is_deferrable)): (usize, &(u64, bool))| {
            sleep(Duration::from_millis(time_ms)).await;
            let operation = WitnessOperation { value: index.to_string().into(), ..Default::default() };
            let request = WitnessOperations { operations: vec![operation.clone(); index + 1], is_deferrable };
            let Reply::Outcomes(reply) = batcher.execute_request(request).await else { panic!("no outcomes") };
            let values = Vec::from_iter(reply.outcomes.into_iter().map(|outcome| outcome.value));
            assert_eq!(values, vec![operation.value; index + 1]);
            reply.unix_ms.unwrap()
        };
        join_all(requests.iter().enumerate().map(submit_request)).await
    }

    #[tokio::test(start_paused = true)]
    async fn request_never_joins_a_batch_that_has_started() {
        let requests = [0, 10, 20, 30, 40, 105].map(|time_ms| (time_ms, false));
        assert_eq!(list_start_times(&requests).await, [0, 10, 20, 100, 100, 110]);
    }

    #[tokio::test(start_paused = true)]
    async fn deferrable_requests_wait_until_their_limit_or_another_request() {
        let requests = [(0, true), (15, true), (30, true), (35, false)];
        assert_eq!(list_start_times(&requests).await, [20, 20, 35, 35]);
    }
}
