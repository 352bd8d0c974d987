//! The `Log` service.

use std::{
    convert::Infallible,
    sync::Arc,
    task::{Context, Poll},
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::BoxStream};
use http::{Request, Response};
use prost::Message;
use tokio::{sync::mpsc, time::timeout};
use tokio_stream::wrappers::UnboundedReceiverStream;
use tonic::{Status, body::Body, codegen::Service, server::NamedService};
use twinlog_net::{ConnectionInfo, Permission};
use twinlog_proto::{
    limits::MAX_CALL_TIMEOUT_MS,
    v1::{self as api, Call, Error, ErrorCode, call, call_reply, log_server},
};

use super::{
    Caller,
    batch::BatchSession,
    decoding::{decode_request, estimate_call_bytes},
    framing::{MessageReader, create_response, encode_message, parse_timeout_ms},
    subscription::create_subscription,
};
use crate::{
    context::NodeContext,
    forwarding::{copy_for_forwarding, is_forwardable},
};

/// The charge for the state of one open HTTP/2 stream. It limits the streams of a client address.
const STREAM_OVERHEAD_BYTES: usize = 8 << 10;
/// The time in which a client must send the request of a unary call or a subscription.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(MAX_CALL_TIMEOUT_MS as u64);

type Messages = BoxStream<'static, Result<Bytes, Error>>;

/// Serves `twinlog.v1.Log`.
#[derive(Clone)]
pub(crate) struct LogService {
    pub context: Arc<NodeContext>,
}

impl NamedService for LogService {
    const NAME: &'static str = log_server::SERVICE_NAME;
}

impl Service<Request<Body>> for LogService {
    type Response = Response<Body>;
    type Error = Infallible;
    type Future = BoxFuture<'static, Result<Response<Body>, Infallible>>;

    fn poll_ready(&mut self, _context: &mut Context<'_>) -> Poll<Result<(), Infallible>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: Request<Body>) -> Self::Future {
        self.clone().handle_request(request).map(|result| Ok(result.unwrap_or_else(Status::into_http))).boxed()
    }
}

impl LogService {
    async fn handle_request(self, request: Request<Body>) -> Result<Response<Body>, Status> {
        let (mut head, body) = request.into_parts();
        let connection = head.extensions.remove::<ConnectionInfo>();
        let connection = connection.ok_or_else(|| Status::unauthenticated("not applied: unknown connection"))?;
        let budget = self.context.budgets.create_stream_budget(connection.remote_address.ip());
        let caller = Caller { connection, budget };
        caller.check_permission(Permission::Read)?;
        caller.check_budget(STREAM_OVERHEAD_BYTES)?;
        let metadata = self.context.get_metadata()?;
        let stream_charge = caller.budget.force_charge(STREAM_OVERHEAD_BYTES);
        let reader = MessageReader::new(body, caller.budget.clone());
        let timeout_ms = parse_timeout_ms(&head.headers);

        let messages = match head.uri.path().rsplit('/').next().unwrap_or_default() {
            "Append" => self.serve_unary::<api::AppendRequest, api::AppendReply>(caller, reader, timeout_ms).await?,
            "Get" => self.serve_unary::<api::GetRequest, api::GetReply>(caller, reader, timeout_ms).await?,
            "Read" => self.serve_unary::<api::ReadRequest, api::ReadReply>(caller, reader, timeout_ms).await?,
            "Trim" => self.serve_unary::<api::TrimRequest, api::TrimReply>(caller, reader, timeout_ms).await?,
            "Subscribe" => {
                let request = decode_request(read_only_message(reader).await?)?;
                create_subscription(self.context, caller, request).boxed()
            }
            "Batch" => {
                let (output, messages) = mpsc::unbounded_channel();
                tokio::spawn(BatchSession::new(self.context, caller, output).run(reader));
                UnboundedReceiverStream::new(messages).boxed()
            }
            "GetMetadata" => {
                decode_request::<api::GetMetadataRequest>(read_only_message(reader).await?)?;
                caller.check_budget(metadata.encoded_len())?;
                create_single_message(&*metadata, &caller)
            }
            method => return Err(Status::unimplemented(format!("not applied: Log has no method {method:?}"))),
        };
        Ok(create_response(messages.inspect(move |_| {
            let _held_until_the_response_is_dropped = &stream_charge;
        })))
    }

    async fn serve_unary<T, R>(&self, caller: Caller, reader: MessageReader, timeout_ms: u32) -> Result<Messages, Error>
    where
        T: Message + Default + Into<call::Request>,
        R: Message + TryFrom<call_reply::Result, Error = Error>,
    {
        let message = read_only_message(reader).await?;
        let encoded_bytes = message.len();
        let call = Call { id: 0, timeout_ms, request: Some(decode_request::<T>(message)?.into()) };
        let reply = R::try_from(execute_call(&self.context, &caller, call, encoded_bytes).await)?;
        Ok(create_single_message(&reply, &caller))
    }
}

/// Admits `call`, whose encoding has `encoded_bytes`, and executes it here or at its group's leader.
pub(super) async fn execute_call(
    context: &NodeContext,
    caller: &Caller,
    call: Call,
    encoded_bytes: usize,
) -> call_reply::Result {
    let arrival_time = Instant::now();
    let call_bytes = estimate_call_bytes(call.request.as_ref(), encoded_bytes);
    let kind = match caller.admit_call(context, &call, call_bytes) {
        Ok(kind) => kind,
        Err(error) => return call_reply::Result::Error(error),
    };
    let forwardable_copy = copy_for_forwarding(&call);
    let mut result = context.execute_locally(call, caller.budget.force_charge(call_bytes)).await;
    if let Some(call) = forwardable_copy.filter(|_| is_forwardable(&result)) {
        let _charge = caller.budget.force_charge(call_bytes);
        result = context.forwarder.forward_call(call, arrival_time).await;
    }
    let result = caller.admit_reply(result);
    context.metrics.record_call(kind, arrival_time.elapsed(), &result);
    result
}

async fn read_only_message(mut reader: MessageReader) -> Result<Bytes, Error> {
    let message = timeout(REQUEST_TIMEOUT, reader.read_message()).await.map_err(|_| {
        Error::not_applied(ErrorCode::DeadlineExceeded, format!("the request was incomplete after {REQUEST_TIMEOUT:?}"))
    })?;
    message?.map(|(message, _charge)| message).ok_or_else(|| Error::invalid_argument("the call has no request message"))
}

fn create_single_message(message: &impl Message, caller: &Caller) -> Messages {
    futures::stream::iter([Ok(encode_message(message, &caller.budget))]).boxed()
}
