//! Queues the messages of a `Batch` stream, and splits them into call_batches at the event loop's admission.
//!
//! Messages are read as they arrive, so their waiting time is known. Calls that have waited too long are refused,
//! which makes the client library slow down. HTTP/2 flow control alone would hide the queue from both ends.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{Stream, StreamExt, stream::BoxStream};
use twinlog_proto::v1::{Error, ErrorCode};

use super::{decoding::split_batch, framing::MessageReader};
use crate::{
    admission::{AdmissionPermit, CALL_BATCH_UNITS, estimate_work_units},
    budget::Charge,
    context::NodeContext,
};

/// Far above the time that a burst waits, and below the delay after which a client asks the other replica.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);

/// Consecutive calls of one message.
pub(super) struct CallBatch {
    pub encoded_calls: Vec<Bytes>,
    pub arrival_time: Instant,
    /// The calls' room in the event loop's queue, or their refusal.
    pub permit: Result<AdmissionPermit, Error>,
}

struct QueuedMessage {
    bytes: Bytes,
    arrival_time: Instant,
    _charge: Charge,
}

struct CallBatchReader {
    context: Arc<NodeContext>,
    /// It has ended once it yields `None` or an error.
    messages: futures::stream::Fuse<BoxStream<'static, Result<QueuedMessage, Error>>>,
    /// Bounded by the caller's budget.
    queue: VecDeque<Result<QueuedMessage, Error>>,
    /// The message that is being split, and its remaining calls.
    current: Option<(QueuedMessage, std::vec::IntoIter<Bytes>)>,
}

/// Returns the call_batches of the messages of `reader`. The caller stops at the first error.
pub(super) fn read_call_batches(
    reader: MessageReader,
    context: Arc<NodeContext>,
) -> impl Stream<Item = Result<CallBatch, Error>> {
    let messages = futures::stream::try_unfold(reader, |mut reader| async {
        let message = reader.read_message().await?;
        Ok(message.map(|(bytes, _charge)| (QueuedMessage { bytes, arrival_time: Instant::now(), _charge }, reader)))
    });
    let call_batch_reader =
        CallBatchReader { context, messages: messages.boxed().fuse(), queue: VecDeque::new(), current: None };
    futures::stream::try_unfold(call_batch_reader, |mut call_batch_reader| async {
        Ok(call_batch_reader.read_call_batch().await?.map(|call_batch| (call_batch, call_batch_reader)))
    })
}

impl CallBatchReader {
    async fn read_call_batch(&mut self) -> Result<Option<CallBatch>, Error> {
        let (arrival_time, calls) = loop {
            match &mut self.current {
                Some((message, calls)) if calls.len() > 0 => break (message.arrival_time, calls),
                _ => self.current = None,
            }
            let message = match self.queue.pop_front() {
                Some(message) => Some(message),
                None => self.messages.next().await,
            };
            let Some(message) = message.transpose()? else { return Ok(None) };
            let calls = split_batch(&message.bytes)?;
            self.current = Some((message, calls.into_iter()));
        };
        let mut encoded_calls = Vec::with_capacity(calls.len().min(CALL_BATCH_UNITS));
        let mut unit_count = 0;
        while unit_count < CALL_BATCH_UNITS
            && let Some(call) = calls.next()
        {
            unit_count += estimate_work_units(call.len());
            encoded_calls.push(call);
        }
        let permit = self.acquire_permit(unit_count, arrival_time).await;
        Ok(Some(CallBatch { encoded_calls, arrival_time, permit }))
    }

    /// Waits for room at the admission, and queues the messages that arrive meanwhile.
    async fn acquire_permit(&mut self, unit_count: usize, arrival_time: Instant) -> Result<AdmissionPermit, Error> {
        if arrival_time.elapsed() > MAX_QUEUE_DELAY {
            // Refusals need no permit, so this is what lets other tasks run between them.
            tokio::task::coop::consume_budget().await;
            let message = format!("the call waited for more than {MAX_QUEUE_DELAY:?} for the node's CPU");
            return Err(Error::not_applied(ErrorCode::Overloaded, message));
        }
        let mut permit = std::pin::pin!(self.context.admission.acquire_permit(unit_count));
        loop {
            tokio::select! {
                biased;
                permit = &mut permit => return Ok(permit),
                Some(message) = self.messages.next() => self.queue.push_back(message),
            }
        }
    }
}
