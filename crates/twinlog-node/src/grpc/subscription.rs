//! `Subscribe`, as a loop of waiting reads.
//!
//! The next read starts only when HTTP/2 flow control asks for the next message, so a slow subscriber holds one reply.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::Stream;
use twinlog_proto::{
    limits::MAX_READ_RECORDS,
    v1::{Call, Error, ErrorCode, ReadReply, ReadRequest, SubscribeRequest},
};

use super::{Caller, framing::encode_message, log_service::execute_call};
use crate::context::{NodeContext, create_stopping_error};

/// How long one read waits for a record. It bounds the time that a subscription stays with a deposed leader.
const READ_WAIT_MS: u32 = 1000;
const READ_TIMEOUT_MS: u32 = 3000;
const RETRY_DELAY: Duration = Duration::from_millis(100);

struct Subscription {
    context: Arc<NodeContext>,
    caller: Caller,
    next_read: ReadRequest,
}

/// Returns the encoded replies of a subscription. The first is sent at once, even if it has no records.
pub(super) fn create_subscription(
    context: Arc<NodeContext>,
    caller: Caller,
    request: SubscribeRequest,
) -> impl Stream<Item = Result<Bytes, Error>> {
    let SubscribeRequest { group, from_offset, generation, no_forward } = request;
    let max_records = MAX_READ_RECORDS as u32;
    let next_read = ReadRequest { group, from_offset, max_records, max_bytes: 0, generation, wait_ms: 0, no_forward };
    futures::stream::unfold(Subscription { context, caller, next_read }, |mut subscription| async {
        let draining = subscription.context.draining.clone();
        let reply = draining.run_until_cancelled(subscription.read_next_reply()).await;
        let reply = reply.unwrap_or_else(|| Err(create_stopping_error()));
        Some((reply.map(|reply| encode_message(&reply, &subscription.caller.budget)), subscription))
    })
}

impl Subscription {
    async fn read_next_reply(&mut self) -> Result<ReadReply, Error> {
        loop {
            let call = Call { id: 0, timeout_ms: READ_TIMEOUT_MS, request: Some(self.next_read.into()) };
            match ReadReply::try_from(execute_call(&self.context, &self.caller, call, 0).await) {
                Ok(reply) if reply.records.is_empty() && self.next_read.wait_ms > 0 => {}
                Ok(reply) => {
                    self.next_read.from_offset += reply.records.len() as u64;
                    self.next_read.generation = reply.header.map_or(0, |header| header.generation);
                    self.next_read.wait_ms = READ_WAIT_MS;
                    return Ok(reply);
                }
                Err(error) if self.is_transient(&error) => tokio::time::sleep(RETRY_DELAY).await,
                Err(error) => return Err(error),
            }
        }
    }

    fn is_transient(&self, error: &Error) -> bool {
        match error.code() {
            ErrorCode::Overloaded => true,
            ErrorCode::NotLeader | ErrorCode::Unavailable | ErrorCode::DeadlineExceeded => !self.next_read.no_forward,
            _ => false,
        }
    }
}
