//! One `Batch` stream: admits its calls, passes them to the shard or their leaders, and encodes the replies.

use std::{
    future::poll_fn,
    pin::pin,
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{
    StreamExt,
    future::{BoxFuture, OptionFuture},
    stream::FuturesUnordered,
};
use prost::Message;
use slab::Slab;
use tokio::task::coop;
use tokio_util::sync::CancellationToken;
use twinlog_consensus::prefetch_value;
use twinlog_net::NodeIdentity;
use twinlog_proto::{
    limits::MAX_MESSAGE_BYTES,
    v1::{
        BatchReply, Call, CallReply, ClusterMetadata, Error, ErrorCode, call::Request, call_reply::Result as CallResult,
    },
};

use super::{
    Caller,
    backend::CallTimes,
    call::{ClientCall, Route, create_cancellation_error, execute_call, finish_call, submit_call},
    call_batches::{CallBatch, read_call_batches},
    caller::CallStream,
    decoding::{decode_call_id, decode_request},
    framing::{MessageReader, encode_message},
    origin::Origin,
    reads::needs_page_permit,
    routing::is_routing_error,
    takeover_notices::watch_takeovers,
    writer::{MessageWriter, StreamClosed, refuse_request},
};
use crate::{
    access::ReplyFilter,
    budget::{Charge, Priority},
    metrics::CallKind,
    shard_handle::{ShardStream, create_stopping_error},
};

/// The most that the tag and length of one `CallReply` add to a `BatchReply`.
const REPLY_FRAMING_BYTES: usize = 5;
/// An upper bound on the encoding of the reply to a write, apart from the elements of its repeated fields.
const WRITE_REPLY_BYTES: usize = 128;
const SLOW_STAGES_BYTES: usize = 28;
/// An upper bound on the encoding of one integer.
const MAX_VARINT_BYTES: usize = 10;
/// The memory of the futures of one of `indirect_calls`.
const INDIRECT_CALL_BYTES: usize = 3 << 10;
/// The least time between two reports of progress. It is below the silence after which a forwarding node stops sending.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(10);
/// The most results of `indirect_calls` that share one message.
const MAX_INDIRECT_RESULTS: usize = 256;

/// Each yields the index of its [`PendingCall`].
type IndirectCalls<'a> = FuturesUnordered<BoxFuture<'a, (usize, CallResult)>>;

struct PendingCall {
    /// The client's ID of the call, unless it gets no reply. The shard sees the slab index instead, which is unique.
    id: Option<u64>,
    kind: CallKind,
    reply_filter: ReplyFilter,
    memory_bytes: usize,
    times: CallTimes,
    /// Kept while the shard has a call that may be forwarded, since the shard consumes the decoded one.
    encoded_call: Option<Bytes>,
    /// Replaces a reply without records, if the budget did not let the read wait.
    wait_refusal: Option<Box<Error>>,
}

struct BatchSession<'a> {
    caller: &'a Caller,
    origin: Origin,
    shard: ShardStream<'a>,
    pending_calls: Slab<PendingCall>,
    /// The sum of the `memory_bytes` of `pending_calls`.
    pending_bytes: usize,
    /// Follows `pending_bytes` after each batch of calls or replies, which spares each call the atomic operations.
    pending_charge: Charge,
    /// The calls that do not go straight to the shard: reads of pages, and calls for another leader.
    indirect_calls: IndirectCalls<'a>,
    unsent: BatchReply,
    unsent_bytes: usize,
    /// Its queue is bounded by the caller's budget, to which each message is charged.
    writer: MessageWriter,
    /// Cancelled once no reply can reach the client.
    closed: &'a CancellationToken,
}

pub(super) async fn serve_batch(
    stream: CallStream,
    origin: Origin,
    reports_progress: bool,
) -> Result<(), StreamClosed> {
    let CallStream { caller, reader, mut response } = stream;
    let admission = caller
        .get_backend()
        .metadata
        .get_usable()
        .and_then(|metadata| Ok((metadata.cluster_id, caller.admit_long_call()?)));
    let Ok((cluster_id, _permit)) = admission.map_err(|error| refuse_request(&mut response, error)) else {
        return Ok(());
    };
    let headers = NodeIdentity { cluster_id, node_id: caller.get_backend().metadata.get_node_id() }.to_headers();
    let closed = CancellationToken::new();
    let mut session = BatchSession {
        caller: &caller,
        origin,
        shard: caller.get_backend().shard.get_queue().open_stream(),
        pending_calls: Slab::new(),
        pending_bytes: 0,
        pending_charge: caller.get_budget().force_charge(0),
        indirect_calls: FuturesUnordered::new(),
        unsent: BatchReply::default(),
        unsent_bytes: 0,
        writer: MessageWriter::start_response_with_headers(&mut response, headers, caller.get_budget().clone())?,
        closed: &closed,
    };
    let status = session.serve_calls(reader, reports_progress).await;
    while session.writer.has_unsent_bytes() {
        caller.send_chunk_or_reset(&mut session.writer).await?;
    }
    session.writer.send_status(status)
}

/// Sends one chunk of `writer`. Without unsent bytes, waits until the stream is closed. Cancellation safe.
async fn drive_writer(caller: &Caller, writer: &mut MessageWriter) -> Result<(), StreamClosed> {
    if writer.has_unsent_bytes() {
        caller.send_chunk_or_reset(writer).await
    } else {
        writer.run_until_closed(std::future::pending()).await
    }
}

/// Returns the results that are ready, up to the first with records, which must be charged before the next is built.
///
/// The batch as a whole uses Tokio's cooperative budget. Once that is spent, `FuturesUnordered` would still poll every
/// ready call in vain, so the time would grow with the square of their number (journal/node/forwarding-cost.md).
fn poll_indirect_calls(calls: &mut IndirectCalls<'_>, context: &mut Context<'_>) -> Poll<Vec<(usize, CallResult)>> {
    if calls.is_empty() {
        return Poll::Pending;
    }
    let (budget, mut results) = (ready!(coop::poll_proceed(context)), Vec::new());
    while results.len() < MAX_INDIRECT_RESULTS
        && results.last().is_none_or(|(_, result)| {
            !matches!(
                result,
                CallResult::Read(_) | CallResult::Scan(_) | CallResult::History(_) | CallResult::ListCredits(_)
            )
        })
        && let Poll::Ready(Some(result)) = pin!(coop::unconstrained(calls.next())).poll(context)
    {
        budget.made_progress();
        results.push(result);
    }
    if results.is_empty() { Poll::Pending } else { Poll::Ready(results) }
}

impl BatchSession<'_> {
    /// Runs until the requests end and every call has its reply. It outlives a disconnected client, so that the
    /// writes that a shard still holds stay charged to that client.
    async fn serve_calls(&mut self, mut reader: MessageReader, reports_progress: bool) -> Result<(), Error> {
        let (fragment_received, mut report_time) = (reader.watch_fragments(), Instant::now());
        let backend = self.caller.get_backend();
        let mut call_batches =
            pin!(Some(read_call_batches(reader, backend.shard.get_queue(), self.caller.get_pause_limits())));
        let mut draining = pin!(backend.shard.get_draining_token().child_token().cancelled_owned());
        let mut takeover_notices = pin!(watch_takeovers(&backend.shard));
        let (mut end_status, mut is_closed) = (None, false);
        loop {
            let next_call_batch = call_batches.as_mut().as_pin_mut().map(async |mut batches| batches.next().await);
            tokio::select! {
                biased;
                result = drive_writer(self.caller, &mut self.writer), if !is_closed => is_closed = result.is_err(),
                Some(is_taking_over) = takeover_notices.next(), if reports_progress => {
                    self.unsent.is_taking_over = Some(is_taking_over);
                }
                replies = self.shard.receive_replies() => self.handle_shard_replies(replies?),
                results = poll_fn(|context| poll_indirect_calls(&mut self.indirect_calls, context)) => {
                    let now = Instant::now();
                    results.into_iter().for_each(|(index, result)| self.complete_call(index, result, now));
                }
                () = &mut draining, if end_status.is_none() => end_status = Some(Err(create_stopping_error())),
                Some(call_batch) = OptionFuture::from(next_call_batch) => end_status = match call_batch {
                    Some(Ok(call_batch)) => self.submit_calls(call_batch).err().map(Err),
                    Some(Err(error)) => Some(Err(error)),
                    None => Some(Ok(())),
                },
                () = fragment_received.notified(), if reports_progress => {
                    if report_time.elapsed() >= PROGRESS_INTERVAL && !self.writer.has_unsent_bytes() {
                        report_time = Instant::now();
                        self.writer.queue_bytes(encode_message(&BatchReply::default(), self.caller.get_budget()));
                    }
                }
            }
            self.pending_charge.set_byte_count(self.pending_bytes);
            self.encode_replies();
            if is_closed {
                // No reply would reach the client, so no further call is read.
                self.writer.discard_unsent_bytes();
                self.closed.cancel();
                end_status = Some(Ok(()));
            }
            if end_status.is_some() {
                call_batches.set(None);
            }
            if let Some(status) = end_status.take_if(|_| self.pending_calls.is_empty()) {
                return status;
            }
        }
    }

    /// Fails at the first call that is too malformed to have an ID.
    fn submit_calls(&mut self, CallBatch { encoded_calls, arrival_time, permit }: CallBatch) -> Result<(), Error> {
        let permit = match permit {
            Ok(permit) => permit,
            Err(error) => return self.refuse_calls(encoded_calls, &error),
        };
        let (metadata, now) = (self.caller.get_backend().metadata.get_usable()?, Instant::now());
        let mut shard_calls = Vec::with_capacity(encoded_calls.len());
        let result = encoded_calls.into_iter().try_for_each(|encoded_call| {
            match self.start_call(&encoded_call, &metadata, arrival_time, now) {
                Ok(shard_call) => shard_calls.extend(shard_call),
                Err(error) => self.queue_reply(decode_call_id(&encoded_call)?, CallResult::Error(error)),
            }
            Ok(())
        });
        self.shard.submit_calls(shard_calls, permit);
        result
    }

    fn refuse_calls(&mut self, encoded_calls: Vec<Bytes>, error: &Error) -> Result<(), Error> {
        for encoded_call in encoded_calls {
            let id = decode_call_id(&encoded_call)?;
            if let Ok(Call { request: Some(request), .. }) = decode_request(encoded_call) {
                self.caller.get_backend().metrics.record_error(CallKind::from_request(&request), error);
            }
            self.queue_reply(id, CallResult::Error(error.clone()));
        }
        Ok(())
    }

    /// Returns the call for the shard, unless it takes another route.
    fn start_call(
        &mut self,
        encoded_call: &Bytes,
        metadata: &ClusterMetadata,
        arrival_time: Instant,
        now: Instant,
    ) -> Result<Option<Call>, Error> {
        let call: Call = decode_request(encoded_call.clone())?;
        let is_unanswered =
            matches!(&call.request, Some(Request::Deliver(delivery)) if delivery.max_delay_ms.is_some());
        let id = Some(call.id).filter(|_| !is_unanswered);
        let mut call = submit_call(self.caller, self.origin, metadata, call, arrival_time)?;
        if let Request::Deliver(delivery) = &call.request
            && delivery.node_id != self.caller.get_backend().metadata.get_node_id()
        {
            let result = self.caller.get_backend().channel_transport.route_request(delivery.clone());
            if let Some(id) = id {
                self.queue_reply(id, result.map(|()| CallResult::Deliver(Default::default()))?);
            }
            return Ok(None);
        }
        let timeout_ms = call.times.get_remaining_ms(now)?;
        let is_direct = !needs_page_permit(&call.request)
            && match call.route {
                Route::OwnShard => true,
                Route::Leader { node_id, .. } => node_id == self.caller.get_backend().metadata.get_node_id(),
            };
        let mut wait_refusal = None;
        // Reads that wait must leave capacity for their own replies, and for writes.
        if let Request::Read(read) = &mut call.request
            && read.wait_ms > 0
            && let Err(error) = self.caller.check_budget(Priority::NewSubscription, INDIRECT_CALL_BYTES)
        {
            (read.wait_ms, wait_refusal) = (0, Some(error.into()));
        }
        // The request refers to its encoding, which is larger than its content if it repeats a field.
        let (kind, memory_bytes) = (CallKind::from_request(&call.request), call.memory_bytes.max(encoded_call.len()));
        let encoded_call = (is_direct && call.route != Route::OwnShard).then(|| encoded_call.clone());
        let index = self.pending_calls.insert(PendingCall {
            id,
            kind,
            reply_filter: std::mem::take(&mut call.reply_filter),
            memory_bytes,
            times: call.times,
            encoded_call,
            wait_refusal,
        });
        self.pending_bytes += memory_bytes;
        if is_direct {
            return Ok(Some(Call { id: index as u64, timeout_ms, request: Some(call.request) }));
        }
        self.start_indirect_call(index, call);
        Ok(None)
    }

    fn start_indirect_call(&mut self, index: usize, call: ClientCall) {
        self.pending_calls[index].memory_bytes += INDIRECT_CALL_BYTES;
        self.pending_bytes += INDIRECT_CALL_BYTES;
        self.pending_charge.set_byte_count(self.pending_bytes);
        let (caller, origin, closed) = (self.caller, self.origin, self.closed);
        self.indirect_calls.push(Box::pin(async move {
            let is_write = call.request.is_write();
            tokio::select! {
                biased;
                result = execute_call(caller, origin, call) => (index, result),
                () = closed.cancelled(), if !is_write => (index, CallResult::Error(create_cancellation_error())),
            }
        }));
    }

    fn handle_shard_replies(&mut self, replies: Vec<CallReply>) {
        let now = Instant::now();
        replies.iter().filter_map(|reply| self.pending_calls.get(reply.id as usize)).for_each(prefetch_value);
        replies.into_iter().for_each(|reply| self.handle_shard_reply(reply, now));
    }

    fn handle_shard_reply(&mut self, reply: CallReply, now: Instant) {
        let (index, backend) = (reply.id as usize, self.caller.get_backend());
        let (Some(pending), Some(mut result)) = (self.pending_calls.get_mut(index), reply.result) else { return };
        backend.complete_result(&mut result, now - pending.times.arrival_time);
        let is_misrouted = matches!(&result, CallResult::Error(error) if error.is_not_applied()
            && (error.code() == ErrorCode::NotLeader || (is_routing_error(error) && now < pending.times.deadline)));
        let Some(encoded_call) = pending.encoded_call.take_if(|_| is_misrouted) else {
            return self.complete_call(index, result, now);
        };
        let call = decode_request(encoded_call).and_then(|call| {
            submit_call(self.caller, self.origin, &*backend.metadata.get_usable()?, call, pending.times.arrival_time)
        });
        match call {
            Ok(call) => self.start_indirect_call(index, call),
            Err(error) => self.complete_call(index, CallResult::Error(error), now),
        }
    }

    fn complete_call(&mut self, index: usize, mut result: CallResult, now: Instant) {
        let pending = self.pending_calls.remove(index);
        if let (Some(error), CallResult::Read(reply)) = (pending.wait_refusal, &result)
            && reply.records.is_empty()
        {
            result = CallResult::Error(*error);
        }
        self.pending_bytes -= pending.memory_bytes;
        let result =
            finish_call(self.caller, pending.kind, pending.reply_filter, now - pending.times.arrival_time, result);
        if let Some(id) = pending.id {
            self.queue_reply(id, result);
        }
    }

    fn queue_reply(&mut self, id: u64, result: CallResult) {
        let reply = CallReply { id, result: Some(result) };
        let reply_bytes = estimate_reply_bytes(&reply);
        if self.unsent_bytes + reply_bytes > MAX_MESSAGE_BYTES {
            self.encode_replies();
        }
        self.unsent_bytes += reply_bytes;
        self.unsent.replies.push(reply);
    }

    fn encode_replies(&mut self) {
        if !self.unsent.replies.is_empty() || self.unsent.is_taking_over.is_some() {
            self.writer.queue_bytes(encode_message(&self.unsent, self.caller.get_budget()));
            self.unsent.replies.clear();
            (self.unsent.is_taking_over, self.unsent_bytes) = (None, 0);
        }
    }
}

/// Returns an upper bound on the bytes that `reply` adds to a `BatchReply`.
fn estimate_reply_bytes(reply: &CallReply) -> usize {
    match &reply.result {
        Some(CallResult::Append(append)) => {
            let element_count = append.balances.len() + append.credit_states.len() + append.credit_sequences.len();
            let stage_bytes = if append.slow_stages.is_some() { SLOW_STAGES_BYTES } else { 0 };
            WRITE_REPLY_BYTES + stage_bytes + element_count * MAX_VARINT_BYTES
        }
        _ => REPLY_FRAMING_BYTES + reply.encoded_len(),
    }
}

#[cfg(test)]
mod tests {
    use twinlog_proto::{
        limits::MAX_CREDITS,
        v1::{AppendReply, CommitStage, CreditState, ReplyHeader, SlowStages},
    };

    use super::*;

    #[test]
    fn estimate_is_an_upper_bound_for_the_largest_append_replies() {
        let header = ReplyHeader {
            group: u32::MAX,
            generation: u64::MAX,
            term: u64::MAX,
            subterm: u64::MAX,
            leader_node_id: u32::MAX,
            leader_time_us: u32::MAX,
        };
        for (balance_count, credit_count) in [(0, 0), (1, 1), (0, MAX_CREDITS), (10_000, MAX_CREDITS)] {
            let append = AppendReply {
                header: Some(header),
                first_offset: u64::MAX,
                copies: 2,
                balances: vec![i64::MIN; balance_count],
                deduplicated: true,
                credit_states: vec![CreditState::Rejected.into(); credit_count],
                payer_balance: Some(i64::MIN),
                credit_sequences: vec![u64::MAX; credit_count],
                tail_protected: true,
                slow_stages: Some(Box::new(SlowStages {
                    lookup_us: u32::MAX,
                    commit_us: u32::MAX,
                    release_us: u32::MAX,
                    last_stage: CommitStage::Witness.into(),
                    node_id: u32::MAX,
                })),
            };
            let mut batch = BatchReply::default();
            batch.replies.push(CallReply { id: u64::MAX, result: Some(CallResult::Append(append)) });
            let (estimated_bytes, encoded_bytes) = (estimate_reply_bytes(&batch.replies[0]), batch.encoded_len());
            assert!(estimated_bytes >= encoded_bytes, "estimated {estimated_bytes} bytes, encoded {encoded_bytes}");
        }
    }
}
