//! Carries calls to the event loop, and its replies back.
//!
//! The channel holds the calls of four iterations, so a backlog forms in the event loop, which sorts it by group. Beyond
//! that, streams wait in FIFO order, and each gets an equal share (journal/node/node-speed.md). All replies return through one
//! channel, so an iteration wakes the clients' thread once.

use std::{
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

use futures::future::Either;
use slotmap::{DefaultKey, Key, KeyData, SlotMap};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot},
    time::timeout,
};
use twinlog_proto::v1::{Call, CallReply, Error, ErrorCode, call_reply};
use twinlog_shard::{ClientId, UnbuiltReadReply};

use super::{
    create_stopped_error,
    event::{Event, EventSender},
};
use crate::client_threads::ClientSpawner;

/// The work that may wait. A call counts 1, and 1 more for each [`BYTES_PER_UNIT`] of its encoding.
const CAPACITY_UNITS: usize = 1024;
const BYTES_PER_UNIT: usize = 2048;
/// A stream submits about this much work before the next stream does.
pub(crate) const CALL_BATCH_UNITS: usize = 64;
/// Far above the time that a burst waits, and below the delay after which a client asks the other replica.
pub(crate) const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// For one single call at a time, so that a stall of the event loop refuses no client that sends one call at a time.
pub(crate) const MAX_FIRST_CALL_DELAY: Duration = Duration::from_secs(1);
/// The receiver of the replies to all calls outside streams. The ID of a stream is its key in `Receivers::streams`, whose index
/// is never `u32::MAX`.
pub(crate) const SINGLE_CALL_CLIENT_ID: ClientId = ClientId(u64::MAX);

/// Held by calls until the event loop takes them.
pub(crate) type AdmissionPermit = OwnedSemaphorePermit;

/// A key has a version, so a late reply reaches no later user of its slot.
#[derive(Default)]
struct Receivers {
    streams: SlotMap<DefaultKey, mpsc::UnboundedSender<Replies>>,
    /// By call ID.
    single_calls: SlotMap<DefaultKey, oneshot::Sender<Either<call_reply::Result, Box<UnbuiltReadReply>>>>,
}

/// Its receiver builds a reply with records, so that it charges each before it builds the next.
enum Replies {
    Built(Vec<CallReply>),
    Read { call_id: u64, reply: Box<UnbuiltReadReply> },
}

pub(crate) struct ShardQueue {
    events: EventSender,
    capacity: Arc<Semaphore>,
    first_single_call: Semaphore,
    receivers: Arc<Mutex<Receivers>>,
}

/// The event loop's end of a [`ShardQueue`].
pub(crate) struct ReplySender(mpsc::UnboundedSender<(ClientId, Replies)>);

/// Returns the work of a call whose encoding has `encoded_bytes`.
pub(crate) fn estimate_work_units(encoded_bytes: usize) -> usize {
    1 + encoded_bytes / BYTES_PER_UNIT
}

impl ShardQueue {
    /// Starts a task that delivers replies until the event loop ends.
    pub fn start(events: EventSender, spawner: &ClientSpawner) -> (Self, ReplySender) {
        let (replies, reply_receiver) = mpsc::unbounded_channel();
        let receivers = Arc::<Mutex<Receivers>>::default();
        spawner.spawn_task(deliver_replies(reply_receiver, receivers.clone(), events.clone()));
        let capacity = Arc::new(Semaphore::new(CAPACITY_UNITS));
        (Self { events, capacity, first_single_call: Semaphore::new(1), receivers }, ReplySender(replies))
    }

    /// Waits until the event loop's queue has capacity for `unit_count`, or is empty. Refuses calls that have waited
    /// too long since `queue_time`, which keeps the latency of the others low and makes their clients slow down.
    pub async fn acquire_permit(&self, unit_count: usize, queue_time: Instant) -> Result<AdmissionPermit, Error> {
        if queue_time.elapsed() > MAX_QUEUE_DELAY {
            // Refusals need no permit, so this is what lets other tasks run between them.
            tokio::task::coop::consume_budget().await;
            return Err(create_overload_error());
        }
        let permit = self.capacity.clone().acquire_many_owned(unit_count.min(CAPACITY_UNITS) as u32).await;
        Ok(permit.expect("the semaphore is never closed"))
    }

    /// Like [`Self::acquire_permit`], for a call that waits by itself and not behind the others of a stream.
    pub async fn acquire_single_permit(&self, unit_count: usize) -> Result<AdmissionPermit, Error> {
        let first_call = self.first_single_call.try_acquire();
        let max_delay = if first_call.is_ok() { MAX_FIRST_CALL_DELAY } else { MAX_QUEUE_DELAY };
        let permit = timeout(max_delay, self.acquire_permit(unit_count, Instant::now())).await;
        permit.unwrap_or_else(|_| Err(create_overload_error()))
    }

    /// Waits until the event loop has taken the calls that wait for a permit now, or until they would be rejected.
    pub async fn wait_for_capacity(&self) {
        let _permit = timeout(MAX_QUEUE_DELAY, self.capacity.acquire()).await;
    }

    /// Submits one call at once, and returns its future result.
    pub fn submit_call(&self, mut call: Call, _permit: AdmissionPermit) -> impl Future<Output = call_reply::Result> {
        let (sender, result) = oneshot::channel();
        call.id = lock_receivers(&self.receivers).single_calls.insert(sender).data().as_ffi();
        self.events.send_event(Event::Calls { client_id: SINGLE_CALL_CLIENT_ID, calls: vec![call], _permit });
        async {
            match result.await {
                Ok(Either::Left(result)) => result,
                Ok(Either::Right(reply)) => reply.build_result(),
                Err(_) => call_reply::Result::Error(create_stopped_error()),
            }
        }
    }

    /// Opens a stream for batches of calls. Replies that arrive after it is dropped are discarded.
    pub fn open_stream(&self) -> ShardStream<'_> {
        let (sender, replies) = mpsc::unbounded_channel();
        ShardStream { queue: self, key: lock_receivers(&self.receivers).streams.insert(sender), replies }
    }
}

impl ReplySender {
    /// Passes the replies of the shard to their callers.
    pub fn send_replies(&self, client_id: ClientId, replies: Vec<CallReply>) {
        let _stopped = self.0.send((client_id, Replies::Built(replies)));
    }

    /// Like [`Self::send_replies`]. The caller's task builds the records.
    pub fn send_read_reply(&self, client_id: ClientId, call_id: u64, reply: Box<UnbuiltReadReply>) {
        let _stopped = self.0.send((client_id, Replies::Read { call_id, reply }));
    }
}

/// The calls and replies of one `Batch` stream.
pub(crate) struct ShardStream<'a> {
    queue: &'a ShardQueue,
    key: DefaultKey,
    replies: mpsc::UnboundedReceiver<Replies>,
}

impl ShardStream<'_> {
    pub fn submit_calls(&self, calls: Vec<Call>, _permit: AdmissionPermit) {
        if !calls.is_empty() {
            self.queue.events.send_event(Event::Calls {
                client_id: ClientId(self.key.data().as_ffi()),
                calls,
                _permit,
            });
        }
    }

    /// Fails if the event loop has ended.
    pub async fn receive_replies(&mut self) -> Result<Vec<CallReply>, Error> {
        Ok(match self.replies.recv().await.ok_or_else(create_stopped_error)? {
            Replies::Built(replies) => replies,
            Replies::Read { call_id, reply } => vec![reply.build_call_reply(call_id)],
        })
    }
}

impl Drop for ShardStream<'_> {
    fn drop(&mut self) {
        lock_receivers(&self.queue.receivers).streams.remove(self.key);
    }
}

async fn deliver_replies(
    mut batches: mpsc::UnboundedReceiver<(ClientId, Replies)>,
    receivers: Arc<Mutex<Receivers>>,
    events: EventSender,
) {
    let deliver_batches = async {
        // `recv` would yield after 128 batches. With more busy streams than that, calls would be admitted faster than their
        // replies are delivered, and this queue would grow until every reply is too late.
        let mut received_batches = Vec::new();
        while batches.recv_many(&mut received_batches, usize::MAX).await > 0 {
            let mut receivers = lock_receivers(&receivers);
            received_batches.drain(..).for_each(|(client_id, replies)| receivers.deliver_batch(client_id, replies));
        }
    };
    tokio::select! {
        biased;
        () = deliver_batches => {}
        () = events.wait_until_closed() => {}
    }
    *lock_receivers(&receivers) = Receivers::default();
}

impl Receivers {
    fn deliver_batch(&mut self, client_id: ClientId, replies: Replies) {
        if client_id != SINGLE_CALL_CLIENT_ID {
            let _ended = self.streams.get(KeyData::from_ffi(client_id.0).into()).map(|sender| sender.send(replies));
            return;
        }
        let mut send_result = |call_id, result| {
            let _cancelled =
                self.single_calls.remove(KeyData::from_ffi(call_id).into()).map(|sender| sender.send(result));
        };
        match replies {
            Replies::Built(replies) => {
                for CallReply { id, result } in replies {
                    result.into_iter().for_each(|result| send_result(id, Either::Left(result)));
                }
            }
            Replies::Read { call_id, reply } => send_result(call_id, Either::Right(reply)),
        }
    }
}

fn lock_receivers(receivers: &Mutex<Receivers>) -> MutexGuard<'_, Receivers> {
    receivers.lock().unwrap_or_else(PoisonError::into_inner)
}

pub(crate) fn create_overload_error() -> Error {
    let message = format!("the call waited for more than {MAX_QUEUE_DELAY:?} for the node's CPU");
    Error::not_applied(ErrorCode::Overloaded, message)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::client_threads::ClientThreads;

    #[tokio::test]
    async fn reply_for_a_dropped_stream_reaches_no_later_stream() {
        let threads = ClientThreads::start(0, Duration::ZERO).unwrap();
        let (events, mut receiver) = EventSender::create_channel();
        let (queue, replies) = ShardQueue::start(events, &threads.get_spawner());
        let mut submit_call = async |stream: &ShardStream<'_>| {
            stream.submit_calls(vec![Call::default()], queue.acquire_single_permit(1).await.unwrap());
            let Some(Event::Calls { client_id, .. }) = receiver.recv().await else { panic!("expected calls") };
            client_id
        };
        let dropped_client_id = submit_call(&queue.open_stream()).await;
        let mut stream = queue.open_stream();
        let client_id = submit_call(&stream).await;
        replies.send_replies(dropped_client_id, vec![CallReply { id: 1, result: None }]);
        replies.send_replies(client_id, vec![CallReply { id: 2, result: None }]);
        assert_eq!(stream.receive_replies().await.unwrap()[0].id, 2);
    }

    #[tokio::test]
    async fn replies_for_many_streams_are_delivered_before_another_task_runs() {
        let threads = ClientThreads::start(0, Duration::ZERO).unwrap();
        let (events, _receiver) = EventSender::create_channel();
        let (queue, replies) = ShardQueue::start(events, &threads.get_spawner());
        let count_first_deliveries = async move {
            let streams: Vec<_> = (0..1000).map(|_| queue.open_stream()).collect();
            streams.iter().for_each(|stream| replies.send_replies(ClientId(stream.key.data().as_ffi()), Vec::new()));
            while streams[0].replies.is_empty() {
                tokio::task::yield_now().await;
            }
            streams.iter().filter(|stream| !stream.replies.is_empty()).count()
        };
        assert_eq!(tokio::spawn(count_first_deliveries).await.unwrap(), 1000);
    }

    #[tokio::test]
    async fn stall_of_the_event_loop_refuses_all_single_calls_but_the_first() {
        let threads = ClientThreads::start(1, Duration::ZERO).unwrap();
        let (events, _receiver) = EventSender::create_channel();
        let (queue, _replies) = ShardQueue::start(events, &threads.get_spawner());
        let full_permit = queue.acquire_single_permit(CAPACITY_UNITS).await.unwrap();
        let (first_result, second_result) = tokio::join!(queue.acquire_single_permit(1), async {
            let result = queue.acquire_single_permit(1).await;
            tokio::task::yield_now().await;
            drop(full_permit);
            result
        });
        assert!(first_result.is_ok());
        assert_eq!(second_result.unwrap_err().code(), ErrorCode::Overloaded);
    }
}
