//! `Subscribe`, as a loop of waiting reads.
//!
//! The next read starts only when the subscriber's HTTP/2 window is open, so a slow subscriber holds one reply. One
//! that stops reading gives that up when memory is short, and the reply is read again when it continues.

use std::time::{Duration, Instant};

use bytes::Bytes;
use prost::Message;
use twinlog_proto::{
    limits::{MAX_APPEND_RECORDS, MAX_MESSAGE_BYTES},
    v1::{Call, Error, ErrorCode, ReadReply, ReadRequest, SubscribeRequest},
};

use super::{
    Caller,
    call::{execute_call, finish_call, submit_call},
    caller::{CallStream, SendOutcome},
    decoding::decode_request,
    framing::encode_message,
    origin::Origin,
    writer::{MessageWriter, StreamClosed, StreamEnd, refuse_request},
};
use crate::{budget::Priority, metrics::CallKind, shard_handle::create_stopping_error};

/// How long one read waits for a record, and so the interval between the replies of an idle subscription.
const READ_WAIT_MS: u32 = 1000;
const READ_TIMEOUT_MS: u32 = 5000;
const RETRY_DELAY: Duration = Duration::from_millis(100);

struct Subscription<'a> {
    caller: &'a Caller,
    writer: MessageWriter,
}

pub(super) async fn serve_subscription(stream: CallStream) -> Result<(), StreamClosed> {
    let CallStream { caller, mut reader, mut response } = stream;
    let admission = async {
        caller.get_backend().metadata.get_usable()?;
        caller.check_budget(Priority::NewSubscription, 0)?;
        let permit = caller.admit_long_call()?;
        Ok::<_, Error>((permit, decode_request(reader.read_only_message().await?)?))
    };
    let admission = admission.await.map_err(|error| refuse_request(&mut response, error));
    let Ok((_permit, request)) = admission else { return Ok(()) };
    let writer = MessageWriter::start_response(&mut response, caller.get_budget().clone())?;
    let mut subscription = Subscription { caller: &caller, writer };
    let Err(end) = subscription.send_replies(request).await;
    subscription.writer.end_stream(end)
}

impl Subscription<'_> {
    /// The first reply is sent at once, even if it has no records.
    async fn send_replies(&mut self, request: SubscribeRequest) -> Result<std::convert::Infallible, StreamEnd> {
        let SubscribeRequest { group, from_offset, generation, no_forward, from_time } = request;
        let max_records = MAX_APPEND_RECORDS as u32;
        let mut read =
            ReadRequest { group, from_offset, max_records, generation, no_forward, from_time, ..Default::default() };
        loop {
            let reply = self.read_reply(read).await?;
            read.generation = reply.header.map_or(0, |header| header.generation);
            let next_read = ReadRequest {
                from_offset: reply.get_next_offset(),
                from_time: if reply.records.is_empty() { read.from_time } else { 0 },
                wait_ms: READ_WAIT_MS,
                known_two_copy_offset: Some(reply.two_copy_offset),
                ..read
            };
            self.send_reply(read, reply).await?;
            read = next_read;
        }
    }

    async fn send_reply(&mut self, read: ReadRequest, mut reply: ReadReply) -> Result<(), StreamEnd> {
        let bytes = encode_message(&reply, self.caller.get_budget());
        let encoded_bytes = bytes.len();
        let from_offset = reply.records.first().map_or(read.from_offset, |record| record.offset);
        let max_records = std::mem::take(&mut reply.records).len() as u32;
        let read = ReadRequest { from_offset, from_time: 0, max_records, ..read };
        self.writer.queue_bytes(bytes);
        while self.writer.has_unsent_bytes() {
            if self.caller.send_chunk(&mut self.writer).await? == SendOutcome::Stalled {
                let unsent_bytes = self.writer.discard_unsent_bytes();
                let bytes = self.reload_reply(read, reply.clone(), encoded_bytes).await?;
                self.writer.queue_bytes(bytes.slice(encoded_bytes - unsent_bytes..));
            }
        }
        Ok(())
    }

    /// Adds the records of `read` to `reply`, and encodes it again. They are committed, so within their generation
    /// they cannot have changed.
    async fn reload_reply(
        &mut self,
        mut read: ReadRequest,
        mut reply: ReadReply,
        encoded_bytes: usize,
    ) -> Result<Bytes, StreamEnd> {
        let from_offset = read.from_offset;
        while read.max_records > 0 {
            let records = self.read_reply(read).await?.records;
            read.from_offset += records.len() as u64;
            read.max_records -= records.len() as u32;
            reply.records.extend(records);
        }
        let bytes = encode_message(&reply, self.caller.get_budget());
        if bytes.len() != encoded_bytes {
            // A leader of another release fills other fields of a record.
            let message = format!("the records from offset {from_offset} changed their encoding; subscribe again");
            return Err(StreamEnd::Failed(Error::not_applied(ErrorCode::Unavailable, message)));
        }
        Ok(bytes)
    }

    /// Returns the reply to `read`, which starts once the subscriber can receive some of it.
    async fn read_reply(&mut self, read: ReadRequest) -> Result<ReadReply, StreamEnd> {
        self.writer.wait_for_window(1).await?;
        let reply = self
            .caller
            .get_backend()
            .shard
            .get_draining_token()
            .run_until_cancelled(Box::pin(repeat_read(self.caller, read)));
        let reply = self.writer.run_until_closed(reply).await?;
        reply.unwrap_or_else(|| Err(create_stopping_error())).map_err(StreamEnd::Failed)
    }
}

/// Executes `read` through outages, and within the budget of `caller`.
async fn repeat_read(caller: &Caller, read: ReadRequest) -> Result<ReadReply, Error> {
    loop {
        wait_for_budget(caller).await?;
        let (call, now) = (Call { id: 0, timeout_ms: READ_TIMEOUT_MS, request: Some(read.into()) }, Instant::now());
        let mut call = submit_call(caller, Origin::Client, &*caller.get_backend().metadata.get_usable()?, call, now)?;
        let reply_filter = std::mem::take(&mut call.reply_filter);
        let result = execute_call(caller, Origin::Client, call).await;
        match ReadReply::try_from(finish_call(caller, CallKind::Read, reply_filter, now.elapsed(), result)) {
            // Other subscriptions have taken the capacity during the read.
            Ok(reply) if caller.check_budget(Priority::SubscriptionReply, reply.encoded_len()).is_err() => {}
            Err(error) if is_transient(&error, read) => sleep_before_retry().await,
            result => return result,
        }
    }
}

/// Waits until the budget admits the largest reply. A stalled reader frees its replies within two of its timeouts,
/// and those that waited behind it can stall next, so only a far longer shortage ends the subscription.
async fn wait_for_budget(caller: &Caller) -> Result<(), Error> {
    let deadline = Instant::now() + caller.get_backend().budgets.get_stalled_reader_timeout() * 30;
    loop {
        let result = caller.check_budget(Priority::SubscriptionReply, MAX_MESSAGE_BYTES);
        if result.is_ok() || Instant::now() >= deadline {
            return result;
        }
        sleep_before_retry().await;
    }
}

async fn sleep_before_retry() {
    tokio::time::sleep(RETRY_DELAY.mul_f64(rand::random_range(0.5..1.5))).await;
}

/// A node that cannot reach the leader ends the subscription, so that the subscriber continues at another one.
fn is_transient(error: &Error, read: ReadRequest) -> bool {
    match error.code() {
        ErrorCode::Overloaded => true,
        ErrorCode::NotLeader | ErrorCode::Unavailable | ErrorCode::DeadlineExceeded => {
            !read.no_forward && !error.leader_unreachable
        }
        _ => false,
    }
}
