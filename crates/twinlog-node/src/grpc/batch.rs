//! One `Batch` stream: admits its calls, passes them to the shard, and encodes the replies.

use std::{pin::pin, sync::Arc, time::Instant};

use bytes::Bytes;
use futures::{StreamExt, future::BoxFuture, stream::FuturesUnordered};
use prost::Message;
use slab::Slab;
use tokio::sync::mpsc;
use twinlog_consensus::prefetch_value;
use twinlog_proto::{
    limits::MAX_MESSAGE_BYTES,
    v1::{BatchReply, Call, CallReply, Error, call_reply},
};
use twinlog_shard::ClientId;

use super::{
    Caller,
    call_batches::{CallBatch, read_call_batches},
    decoding::{decode_call, decode_call_id, estimate_call_bytes},
    framing::{MessageReader, encode_message},
};
use crate::{
    budget::Charge,
    context::{NodeContext, create_stopped_error, create_stopping_error},
    event::Event,
    forwarding::{copy_for_forwarding, is_forwardable},
    metrics::CallKind,
};

/// The most that the tag and length of one `CallReply` add to a `BatchReply`.
const REPLY_FRAMING_BYTES: usize = 5;
/// An upper bound on the encoding of the reply to a write, apart from its balances.
const WRITE_REPLY_BYTES: usize = 96;

struct PendingCall {
    /// The client's ID of the call. The shard sees the slab index instead, which is unique.
    id: u64,
    kind: CallKind,
    charged_bytes: usize,
    arrival_time: Instant,
    forwardable_copy: Option<Box<Call>>,
}

/// The state of one `Batch` stream.
pub(super) struct BatchSession {
    context: Arc<NodeContext>,
    caller: Caller,
    client_id: ClientId,
    pending_calls: Slab<PendingCall>,
    /// The sum of the `charged_bytes` of `pending_calls`.
    pending_bytes: usize,
    /// Follows `pending_bytes` after each call_batch or batch of replies, which spares each call the atomic operations.
    pending_charge: Charge,
    forwarded_calls: FuturesUnordered<BoxFuture<'static, (usize, call_reply::Result)>>,
    unsent: BatchReply,
    unsent_bytes: usize,
    /// Bounded by the caller's budget, to which each message is charged.
    output: mpsc::UnboundedSender<Result<Bytes, Error>>,
}

impl BatchSession {
    pub fn new(context: Arc<NodeContext>, caller: Caller, output: mpsc::UnboundedSender<Result<Bytes, Error>>) -> Self {
        Self {
            client_id: context.allocate_client_id(),
            pending_bytes: 0,
            pending_charge: caller.budget.force_charge(0),
            context,
            caller,
            pending_calls: Slab::new(),
            forwarded_calls: FuturesUnordered::new(),
            unsent: BatchReply::default(),
            unsent_bytes: 0,
            output,
        }
    }

    /// Runs until the requests end and every call has its reply. It outlives a disconnected client, so that the
    /// calls that the shard still holds stay charged to that client.
    pub async fn run(mut self, reader: MessageReader) {
        let (replies, mut shard_replies) = mpsc::unbounded_channel();
        self.context.events.send_event(Event::OpenStream { client_id: self.client_id, replies });
        let mut call_batches = pin!(read_call_batches(reader, self.context.clone()));
        let mut draining = pin!(self.context.draining.clone().cancelled_owned());
        let mut end_status = None;
        while end_status.is_none() || !self.pending_calls.is_empty() {
            tokio::select! {
                biased;
                replies = shard_replies.recv() => match replies {
                    Some(replies) => self.handle_shard_replies(replies),
                    None => return drop(self.output.send(Err(create_stopped_error()))),
                },
                Some((index, result)) = self.forwarded_calls.next() => self.complete_call(index, result, Instant::now()),
                call_batch = call_batches.next(), if end_status.is_none() => end_status = match call_batch {
                    Some(Ok(call_batch)) => self.submit_calls(call_batch).err().map(Err),
                    Some(Err(error)) => Some(Err(error)),
                    None => Some(Ok(())),
                },
                () = &mut draining, if end_status.is_none() => end_status = Some(Err(create_stopping_error())),
            }
            self.pending_charge.set_byte_count(self.pending_bytes);
            self.send_replies();
            if self.output.is_closed() {
                // No reply would reach the client, so no further call is read.
                end_status = Some(Ok(()));
            }
        }
        if let Some(Err(error)) = end_status {
            let _disconnected = self.output.send(Err(error));
        }
        self.context.events.send_event(Event::CloseStream { client_id: self.client_id });
    }

    fn submit_calls(&mut self, call_batch: CallBatch) -> Result<(), Error> {
        let _permit = match call_batch.permit {
            Ok(permit) => permit,
            Err(error) => return self.refuse_calls(call_batch.encoded_calls, &error),
        };
        let mut calls = Vec::with_capacity(call_batch.encoded_calls.len());
        let result = self.admit_calls(call_batch.encoded_calls, call_batch.arrival_time, &mut calls);
        self.context.events.send_event(Event::StreamCalls { client_id: self.client_id, calls, _permit });
        result
    }

    fn refuse_calls(&mut self, encoded_calls: Vec<Bytes>, error: &Error) -> Result<(), Error> {
        for encoded_call in encoded_calls {
            let id = decode_call_id(&encoded_call)?;
            if let Ok(Call { request: Some(request), .. }) = decode_call(encoded_call) {
                self.context.metrics.record_error(CallKind::from_request(&request), error);
            }
            self.queue_reply(id, call_reply::Result::Error(error.clone()));
        }
        Ok(())
    }

    /// Decodes `encoded_calls`, and appends the admitted ones to `calls`. Fails at the first malformed one.
    fn admit_calls(
        &mut self,
        encoded_calls: Vec<Bytes>,
        arrival_time: Instant,
        calls: &mut Vec<Call>,
    ) -> Result<(), Error> {
        for encoded_call in encoded_calls {
            let encoded_bytes = encoded_call.len();
            let mut call = match decode_call(encoded_call.clone()) {
                Ok(call) => call,
                Err(error) => {
                    self.queue_reply(decode_call_id(&encoded_call)?, call_reply::Result::Error(error));
                    continue;
                }
            };
            let charged_bytes = estimate_call_bytes(call.request.as_ref(), encoded_bytes);
            match self.caller.admit_call(&self.context, &mut call, charged_bytes) {
                Ok(kind) => {
                    self.pending_bytes += charged_bytes;
                    let forwardable_copy = copy_for_forwarding(&call).map(Box::new);
                    let pending = PendingCall { id: call.id, kind, charged_bytes, arrival_time, forwardable_copy };
                    call.id = self.pending_calls.insert(pending) as u64;
                    calls.push(call);
                }
                Err(error) => self.queue_reply(call.id, call_reply::Result::Error(error)),
            }
        }
        Ok(())
    }

    fn handle_shard_replies(&mut self, replies: Vec<CallReply>) {
        let now = Instant::now();
        replies.iter().filter_map(|reply| self.pending_calls.get(reply.id as usize)).for_each(prefetch_value);
        replies.into_iter().for_each(|reply| self.handle_shard_reply(reply, now));
    }

    fn handle_shard_reply(&mut self, reply: CallReply, now: Instant) {
        let index = reply.id as usize;
        let (Some(pending), Some(mut result)) = (self.pending_calls.get_mut(index), reply.result) else { return };
        self.context.complete_result(&mut result, now - pending.arrival_time);
        match pending.forwardable_copy.take_if(|_| is_forwardable(&result)) {
            Some(call) => {
                let (context, arrival_time) = (self.context.clone(), pending.arrival_time);
                self.forwarded_calls
                    .push(Box::pin(async move { (index, context.forwarder.forward_call(*call, arrival_time).await) }));
            }
            None => self.complete_call(index, result, now),
        }
    }

    fn complete_call(&mut self, index: usize, result: call_reply::Result, now: Instant) {
        let pending = self.pending_calls.remove(index);
        self.pending_bytes -= pending.charged_bytes;
        let result = self.caller.admit_reply(result);
        self.context.metrics.record_call(pending.kind, now - pending.arrival_time, &result);
        self.queue_reply(pending.id, result);
    }

    fn queue_reply(&mut self, id: u64, result: call_reply::Result) {
        let reply = CallReply { id, result: Some(result) };
        let reply_bytes = match &reply.result {
            Some(call_reply::Result::Append(append)) if append.balances.is_empty() => WRITE_REPLY_BYTES,
            _ => REPLY_FRAMING_BYTES + reply.encoded_len(),
        };
        if self.unsent_bytes + reply_bytes > MAX_MESSAGE_BYTES {
            self.send_replies();
        }
        self.unsent_bytes += reply_bytes;
        self.unsent.replies.push(reply);
    }

    fn send_replies(&mut self) {
        if !self.unsent.replies.is_empty() {
            let _disconnected = self.output.send(Ok(encode_message(&self.unsent, &self.caller.budget)));
            self.unsent.replies.clear();
            self.unsent_bytes = 0;
        }
    }
}
