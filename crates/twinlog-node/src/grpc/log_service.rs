//! The `Log` service.

use std::{future::poll_fn, sync::Arc, time::Instant};

use bytes::Bytes;
use h2::{RecvStream, server::SendResponse};
use http::{HeaderMap, Request};
use prost::Message;
use tonic::Status;
use twinlog_proto::v1::{self as api, Call, Error, call, call_reply};

use super::{
    Caller, LOG_PATH_PREFIX,
    batch::serve_batch,
    call::{create_cancellation_error, execute_call, finish_call, submit_call},
    caller::{CallStream, ClientConnection},
    consumer::spawn_consumer,
    decoding::decode_request,
    framing::{MessageReader, attach_charge, check_encoding, encode_message, parse_timeout_ms},
    metadata_replies::MetadataRequest,
    origin::Origin,
    reports::{spawn_balances, spawn_statement},
    schema::HasSchema,
    subscription::serve_subscription,
    writer::{MessageWriter, StreamClosed, refuse_request},
};
use crate::{
    budget::{Charge, Priority},
    metrics::CallKind,
};

/// A call of a unary method that has been admitted, and has no task yet.
pub(super) struct UnaryCall {
    stream: CallStream,
    timeout_ms: u32,
    arrival_time: Instant,
    spawn_task: fn(CallStream, u32, Instant),
    request_charge: Option<Charge>,
}

impl UnaryCall {
    pub fn start(self) {
        (self.spawn_task)(self.stream, self.timeout_ms, self.arrival_time);
    }

    pub fn reject(mut self, error: Error) {
        refuse_request(&mut self.stream.response, error);
    }

    /// Charges the bytes that HTTP/2 holds until the call starts, or rejects the call.
    pub fn charge_request(mut self) -> Option<Self> {
        match self.stream.reader.charge_received_bytes() {
            Ok(charge) => self.request_charge = Some(charge),
            Err(shortage) => {
                self.reject(shortage.into());
                return None;
            }
        }
        Some(self)
    }
}

/// Returns the call of a unary method. Otherwise rejects `request`, or starts the task that serves it.
pub(super) fn accept_log_request(
    connection: Arc<ClientConnection>,
    request: Request<RecvStream>,
    mut response: SendResponse<Bytes>,
) -> Option<UnaryCall> {
    let (head, body) = request.into_parts();
    let admission = check_encoding(&head.headers).and_then(|()| Ok(Caller::admit_stream(connection)?));
    let caller = admission.map_err(|status| refuse_request(&mut response, status)).ok()?;
    let stream = CallStream { reader: MessageReader::new(body, caller.get_budget().clone()), caller, response };
    let spawn_task = match head.uri.path().strip_prefix(LOG_PATH_PREFIX).unwrap_or_default() {
        "Append" => spawn_unary::<api::AppendRequest, api::AppendReply>,
        "Get" => spawn_unary::<api::GetRequest, api::GetReply>,
        "Read" => spawn_page::<api::ReadRequest, api::ReadReply>,
        "Scan" => spawn_page::<api::ScanRequest, api::ScanReply>,
        "History" => spawn_unary::<api::HistoryRequest, api::HistoryReply>,
        "ListCredits" => spawn_unary::<api::ListCreditsRequest, api::ListCreditsReply>,
        "Reconcile" => spawn_unary::<api::ReconcileRequest, api::ReconcileReply>,
        "Seal" => spawn_unary::<api::SealRequest, api::SealReply>,
        "Ledgers" => spawn_unary::<api::LedgersRequest, api::LedgersReply>,
        "Trim" => spawn_unary::<api::TrimRequest, api::TrimReply>,
        "CommitCursor" => spawn_unary::<api::CommitCursorRequest, api::CommitCursorReply>,
        "ListCursors" => spawn_unary::<api::ListCursorsRequest, api::ListCursorsReply>,
        "DeleteCursor" => spawn_unary::<api::DeleteCursorRequest, api::DeleteCursorReply>,
        "GetLeader" => spawn_unary::<api::GetLeaderRequest, api::GetLeaderReply>,
        method => {
            serve_unscheduled_method(method, &head.headers, stream);
            return None;
        }
    };
    let timeout_ms = parse_timeout_ms(&head.headers);
    Some(UnaryCall { stream, timeout_ms, arrival_time: Instant::now(), spawn_task, request_charge: None })
}

fn serve_unscheduled_method(method: &str, headers: &HeaderMap, mut stream: CallStream) {
    let spawner = stream.caller.get_backend().spawner.clone();
    match method {
        "Subscribe" => spawner.spawn_task(serve_subscription(stream)),
        "Consume" => spawn_consumer(stream),
        "ReadBalances" => spawn_balances(stream),
        "ReadStatement" => spawn_statement(stream),
        "Batch" => {
            let origin = Origin::from_request(headers, stream.caller.get_connection_info().role);
            spawner.spawn_task(serve_batch(stream, origin, headers.contains_key(twinlog_net::PROGRESS_HEADER)))
        }
        "GetMetadata" => drop(tokio::spawn(serve_metadata::<api::GetMetadataRequest>(stream))),
        "GetMetadataDelta" => drop(tokio::spawn(serve_metadata::<api::GetMetadataDeltaRequest>(stream))),
        method => {
            let status = Status::unimplemented(format!("not applied: Log has no method {method:?}"));
            refuse_request(&mut stream.response, status);
        }
    }
}

fn spawn_unary<T, R>(stream: CallStream, timeout_ms: u32, arrival_time: Instant)
where
    T: HasSchema + Into<call::Request> + 'static,
    R: Message + TryFrom<call_reply::Result, Error = Error> + 'static,
{
    tokio::spawn(serve_unary::<T, R>(stream, timeout_ms, arrival_time));
}

/// Like [`spawn_unary`], for a call whose task can [leave the shard's thread](crate::client_threads::leave_shard_thread).
fn spawn_page<T, R>(stream: CallStream, timeout_ms: u32, arrival_time: Instant)
where
    T: HasSchema + Into<call::Request> + 'static,
    R: Message + TryFrom<call_reply::Result, Error = Error> + 'static,
{
    stream.caller.get_backend().spawner.clone().spawn_task(serve_unary::<T, R>(stream, timeout_ms, arrival_time));
}

async fn serve_unary<T, R>(mut stream: CallStream, timeout_ms: u32, arrival_time: Instant) -> Result<(), StreamClosed>
where
    T: HasSchema + Into<call::Request>,
    R: Message + TryFrom<call_reply::Result, Error = Error>,
{
    let CallStream { caller, reader, response } = &mut stream;
    let reply = async {
        let message = reader.read_only_message().await?;
        let (message_bytes, request) = (message.len(), Some(decode_request::<T>(message)?.into()));
        let call = Call { id: 0, timeout_ms, request };
        let mut call =
            submit_call(caller, Origin::Client, &*caller.get_backend().metadata.get_usable()?, call, arrival_time)?;
        let is_long_call = matches!(&call.request, call::Request::Read(read) if read.wait_ms > 0);
        let _permit = is_long_call.then(|| caller.admit_long_call()).transpose()?;
        let _charge = caller.get_budget().force_charge(call.memory_bytes.max(message_bytes));
        let (kind, is_write) = (CallKind::from_request(&call.request), call.request.is_write());
        let reply_filter = std::mem::take(&mut call.reply_filter);
        let result = tokio::select! {
            biased;
            result = execute_call(caller, Origin::Client, call) => result,
            // A write stays charged to its client for as long as a shard holds it.
            _ = poll_fn(|context| response.poll_reset(context)), if !is_write => return Err(create_cancellation_error()),
        };
        let reply = R::try_from(finish_call(caller, kind, reply_filter, arrival_time.elapsed(), result))?;
        Ok(encode_message(&reply, caller.get_budget()))
    };
    let reply = reply.await;
    stream.send_only_reply(reply).await
}

async fn serve_metadata<T: HasSchema + MetadataRequest>(mut stream: CallStream) -> Result<(), StreamClosed> {
    let CallStream { caller, reader, response } = &mut stream;
    let reply = async {
        let request = decode_request::<T>(reader.read_only_message().await?)?;
        let (backend, connection) = (caller.get_backend(), caller.get_connection_info());
        let message =
            backend.metadata_replies.create_reply(&backend.metadata, connection, request.get_base_version()).await?;
        // A client needs the metadata in order to write.
        caller.check_budget(Priority::Call, message.len())?;
        let charge = caller.get_budget().force_charge(message.len());
        Ok(attach_charge(message, charge))
    };
    let reply = tokio::select! {
        biased;
        // A client that asks several nodes cancels the other calls.
        _ = poll_fn(|context| response.poll_reset(context)) => return Err(StreamClosed),
        reply = reply => reply,
    };
    stream.send_only_reply(reply).await
}

impl CallStream {
    async fn send_only_reply(&mut self, reply: Result<Bytes, Error>) -> Result<(), StreamClosed> {
        let Ok(message) = reply.map_err(|error| refuse_request(&mut self.response, error)) else { return Ok(()) };
        let mut writer = MessageWriter::start_response(&mut self.response, self.caller.get_budget().clone())?;
        writer.queue_bytes(message);
        while writer.has_unsent_bytes() {
            self.caller.send_chunk_or_reset(&mut writer).await?;
        }
        writer.send_status(Ok(()))
    }
}
