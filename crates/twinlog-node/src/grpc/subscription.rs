//! `Subscribe`, as a loop of waiting reads.
//!
//! The next read starts only when HTTP/2 flow control asks for the next message, so a slow subscriber holds one reply.
//! One that stops reading gives that up when memory is short, and the reply is read again when it continues.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{FutureExt, Stream};
use prost::Message;
use twinlog_proto::{
    limits::{MAX_MESSAGE_BYTES, MAX_READ_RECORDS},
    v1::{Call, Error, ErrorCode, ReadReply, ReadRequest, SubscribeRequest},
};

use super::{Caller, framing::encode_message, log_service::execute_call, response::OutgoingMessage};
use crate::{
    budget::Priority,
    context::{NodeContext, create_stopping_error},
};

/// How long one read waits for a record. It bounds the time that a subscription stays with a deposed leader.
const READ_WAIT_MS: u32 = 1000;
const READ_TIMEOUT_MS: u32 = 3000;
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Reads for one subscriber, through outages and within its budget.
struct Reader {
    context: Arc<NodeContext>,
    caller: Caller,
}

/// What is needed to encode a reply again, byte for byte.
struct SentReply {
    /// The read that returns its records.
    read: ReadRequest,
    /// The reply without its records.
    other_fields: ReadReply,
    encoded_bytes: usize,
}

/// Returns the encoded replies of a subscription. The first is sent at once, even if it has no records.
pub(super) fn create_subscription(
    context: Arc<NodeContext>,
    caller: Caller,
    request: SubscribeRequest,
) -> impl Stream<Item = Result<OutgoingMessage, Error>> {
    let SubscribeRequest { group, from_offset, generation, no_forward } = request;
    let max_records = MAX_READ_RECORDS as u32;
    let first_read = ReadRequest { group, from_offset, max_records, max_bytes: 0, generation, wait_ms: 0, no_forward };
    futures::stream::try_unfold((Arc::new(Reader { context, caller }), first_read), |(reader, read)| async move {
        let reply = reader.read_reply(read).await?;
        let read = ReadRequest { generation: reply.header.map_or(0, |header| header.generation), ..read };
        let from_offset = read.from_offset + reply.records.len() as u64;
        let message = reader.create_message(read, reply);
        Ok(Some((message, (reader, ReadRequest { from_offset, wait_ms: READ_WAIT_MS, ..read }))))
    })
}

impl Reader {
    fn create_message(self: &Arc<Self>, read: ReadRequest, reply: ReadReply) -> OutgoingMessage {
        let bytes = encode_message(&reply, &self.caller.budget);
        let sent = Arc::new(SentReply {
            read: ReadRequest { max_records: reply.records.len() as u32, ..read },
            other_fields: ReadReply { records: Vec::new(), ..reply },
            encoded_bytes: bytes.len(),
        });
        let reader = self.clone();
        let reload = move || {
            let (reader, sent) = (reader.clone(), sent.clone());
            async move { reader.reload_reply(&sent).await }.boxed()
        };
        OutgoingMessage { bytes, reload: Some(Arc::new(reload)) }
    }

    /// Encodes a reply again. Its records are committed, so within their generation they cannot have changed.
    async fn reload_reply(&self, sent: &SentReply) -> Result<Bytes, Error> {
        let (mut reply, mut read) = (sent.other_fields.clone(), sent.read);
        while read.max_records > 0 {
            let records = self.read_reply(read).await?.records;
            read.from_offset += records.len() as u64;
            read.max_records -= records.len() as u32;
            reply.records.extend(records);
        }
        let bytes = encode_message(&reply, &self.caller.budget);
        if bytes.len() != sent.encoded_bytes {
            // A leader of another release fills other fields of a record.
            let message =
                format!("the records from offset {} changed their encoding; subscribe again", sent.read.from_offset);
            return Err(Error::not_applied(ErrorCode::Unavailable, message));
        }
        Ok(bytes)
    }

    /// Returns the reply to `read`. If it waits for records, the reply has some.
    async fn read_reply(&self, read: ReadRequest) -> Result<ReadReply, Error> {
        let reply = self.context.draining.run_until_cancelled(self.repeat_read(read)).await;
        reply.unwrap_or_else(|| Err(create_stopping_error()))
    }

    async fn repeat_read(&self, read: ReadRequest) -> Result<ReadReply, Error> {
        loop {
            self.wait_for_budget().await?;
            let call = Call { id: 0, timeout_ms: READ_TIMEOUT_MS, request: Some(read.into()) };
            match ReadReply::try_from(execute_call(&self.context, &self.caller, call, 0).await) {
                Ok(reply) if reply.records.is_empty() && read.wait_ms > 0 => {}
                // Other subscriptions have taken the capacity during the read.
                Ok(reply) if self.caller.check_budget(Priority::SubscriptionReply, reply.encoded_len()).is_err() => {}
                Err(error) if is_transient(&error, read) => tokio::time::sleep(RETRY_DELAY).await,
                result => return result,
            }
        }
    }

    /// Waits until the budget admits the largest reply. A stalled reader frees its replies within two of its timeouts,
    /// and those that waited behind it can stall next, so only a far longer shortage ends the subscription.
    async fn wait_for_budget(&self) -> Result<(), Error> {
        let deadline = Instant::now() + self.caller.stalled_reader_timeout * 30;
        loop {
            let result = self.caller.check_budget(Priority::SubscriptionReply, MAX_MESSAGE_BYTES);
            if result.is_ok() || Instant::now() >= deadline {
                return result;
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}

fn is_transient(error: &Error, read: ReadRequest) -> bool {
    match error.code() {
        ErrorCode::Overloaded => true,
        ErrorCode::NotLeader | ErrorCode::Unavailable | ErrorCode::DeadlineExceeded => !read.no_forward,
        _ => false,
    }
}
