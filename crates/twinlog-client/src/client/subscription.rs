//! Subscriptions, as a loop of waiting reads.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::stream::{self, BoxStream, Stream, StreamExt};
use twinlog_proto::limits::{MAX_CALL_TIMEOUT_MS, MAX_READ_RECORDS};

use crate::{Client, Error, ErrorCode, ReadReply, ReadRequest, SubscribeRequest};

/// How long one read waits for a record. An idle subscription leaves a silent leader after this
/// time plus the hedge delay.
const READ_WAIT_MS: u32 = 1000;

/// The committed records of a group in offset order, without gaps or repeats.
///
/// An item has no record only if it reports that delivered records have gained their second copy.
/// The next one is requested only when the stream is polled, so a slow consumer holds no memory on
/// the node or in the client. The stream waits through any outage, and for the repair of damaged data.
/// It ends after a permanent error, such as `OFFSET_OUT_OF_RANGE` or `GENERATION_MISMATCH`.
///
/// ```no_run
/// # use twinlog_client::*;
/// # async fn run_example(client: Client) -> Result<(), Error> {
/// let mut subscription = client.subscribe(SubscribeRequest { group: 7, ..SubscribeRequest::default() });
/// while let Some(reply) = subscription.receive_records().await {
///     for record in reply?.records {
///         println!("offset {}: {} bytes", record.offset, record.value.len());
///     }
/// }
/// # Ok(()) }
/// ```
pub struct Subscription {
    replies: BoxStream<'static, Result<ReadReply, Error>>,
    has_failed: bool,
}

impl Subscription {
    pub(crate) fn new(client: Client, request: SubscribeRequest, known_two_copy_offset: Option<u64>) -> Self {
        let cursor = ReadRequest {
            group: request.group,
            from_offset: request.from_offset,
            from_time: request.from_time,
            generation: request.generation,
            max_records: MAX_READ_RECORDS as u32,
            wait_ms: READ_WAIT_MS,
            known_two_copy_offset,
            ..ReadRequest::default()
        };
        let replies = stream::unfold((client, cursor), |(client, mut cursor)| async move {
            let reply = read_next_records(&client, &mut cursor).await;
            Some((reply, (client, cursor)))
        });
        Self { replies: replies.boxed(), has_failed: false }
    }

    /// Makes a stream that has ended with an error repeat the failed read.
    pub fn clear_error(&mut self) {
        self.has_failed = false;
    }

    /// Waits for the next records. If this future is dropped, the next call continues without a gap.
    pub async fn receive_records(&mut self) -> Option<Result<ReadReply, Error>> {
        self.next().await
    }
}

impl Stream for Subscription {
    type Item = Result<ReadReply, Error>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        if self.has_failed {
            return Poll::Ready(None);
        }
        let poll = self.replies.poll_next_unpin(context);
        self.has_failed = matches!(poll, Poll::Ready(Some(Err(_))));
        poll
    }
}

/// Reads at `cursor` until a reply has records, or a higher `two_copy_offset` for delivered records, and advances `cursor`.
async fn read_next_records(client: &Client, cursor: &mut ReadRequest) -> Result<ReadReply, Error> {
    // A reply can wait behind the pages of other subscriptions, and a timeout would discard it.
    let mut timeout = client.get_config().timeout.max(Duration::from_millis(MAX_CALL_TIMEOUT_MS.into()));
    loop {
        match ReadReply::try_from(client.execute_with_idle_timeout(None, (*cursor).into(), timeout).await) {
            Ok(reply) => {
                cursor.generation = reply.header.map_or(cursor.generation, |header| header.generation);
                if let Some(record) = reply.records.last() {
                    (cursor.from_offset, cursor.from_time) = (record.offset + 1, 0);
                } else if cursor.from_time != 0 {
                    cursor.from_offset = reply.end_offset;
                }
                let has_more_copies = cursor.known_two_copy_offset.is_some_and(|offset| offset < reply.two_copy_offset);
                if has_more_copies || !reply.records.is_empty() {
                    cursor.known_two_copy_offset =
                        Some(reply.two_copy_offset).filter(|&offset| offset < cursor.from_offset);
                    return Ok(reply);
                }
            }
            Err(error)
                if error.repair_pending
                    || matches!(error.code(), ErrorCode::DeadlineExceeded | ErrorCode::Overloaded) =>
            {
                tracing::warn!(group = cursor.group, %error, "the subscription is waiting for its group");
                if error.code() == ErrorCode::DeadlineExceeded {
                    timeout = timeout.saturating_mul(2);
                }
            }
            Err(error) => return Err(error),
        }
    }
}
