//! The `Log` service.

use std::{
    convert::Infallible,
    sync::Arc,
    task::{Context, Poll},
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, future::BoxFuture};
use http::{Request, Response};
use prost::Message;
use tokio::{sync::mpsc, time::timeout};
use tokio_stream::wrappers::UnboundedReceiverStream;
use tonic::{Status, body::Body, codegen::Service, server::NamedService};
use twinlog_net::ConnectionInfo;
use twinlog_proto::{
    limits::MAX_CALL_TIMEOUT_MS,
    v1::{self as api, Call, Error, ErrorCode, call, call_reply, log_server},
};

use super::{
    Caller,
    batch::BatchSession,
    decoding::{decode_request, estimate_call_bytes},
    framing::{MessageReader, check_encoding, encode_message, parse_timeout_ms},
    origin::Origin,
    response::{create_streaming_response, create_unary_response},
    schema::{CALL_SCHEMA, GET_METADATA_SCHEMA, SUBSCRIBE_SCHEMA},
    subscription::create_subscription,
};
use crate::{
    budget::Priority,
    context::NodeContext,
    forwarding::{copy_for_forwarding, is_forwardable},
};

/// The time in which a client must send the request of a unary call or a subscription.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(MAX_CALL_TIMEOUT_MS as u64);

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
        let mut caller = Caller::admit_stream(&self.context, connection)?;
        check_encoding(&head.headers)?;
        let metadata = self.context.get_metadata()?;
        let reader = MessageReader::new(body, caller.budget.clone());
        let timeout_ms = parse_timeout_ms(&head.headers);

        let response = match head.uri.path().rsplit('/').next().unwrap_or_default() {
            "Append" => self.serve_unary::<api::AppendRequest, api::AppendReply>(3, caller, reader, timeout_ms).await?,
            "Get" => self.serve_unary::<api::GetRequest, api::GetReply>(4, caller, reader, timeout_ms).await?,
            "Read" => self.serve_unary::<api::ReadRequest, api::ReadReply>(5, caller, reader, timeout_ms).await?,
            "Scan" => self.serve_unary::<api::ScanRequest, api::ScanReply>(7, caller, reader, timeout_ms).await?,
            "Trim" => self.serve_unary::<api::TrimRequest, api::TrimReply>(6, caller, reader, timeout_ms).await?,
            "Subscribe" => {
                caller.check_budget(Priority::NewSubscription, 0)?;
                caller.admit_long_call(&self.context)?;
                let request = decode_request(&SUBSCRIBE_SCHEMA, read_only_message(reader).await?)?;
                create_streaming_response(create_subscription(self.context, caller.clone(), request).boxed(), caller)
            }
            "Batch" => {
                caller.admit_long_call(&self.context)?;
                caller.origin = Origin::from_request(&head.headers, caller.connection.role);
                let (output, messages) = mpsc::unbounded_channel();
                tokio::spawn(BatchSession::new(self.context, caller.clone(), output).run(reader));
                create_streaming_response(UnboundedReceiverStream::new(messages).map_ok(Into::into).boxed(), caller)
            }
            "GetMetadata" => {
                decode_request::<api::GetMetadataRequest>(&GET_METADATA_SCHEMA, read_only_message(reader).await?)?;
                // A client needs the metadata in order to write.
                caller.check_budget(Priority::Call, metadata.encoded_len())?;
                create_unary_response(encode_message(&*metadata, &caller.budget), caller)
            }
            method => return Err(Status::unimplemented(format!("not applied: Log has no method {method:?}"))),
        };
        Ok(response)
    }

    async fn serve_unary<T, R>(
        &self,
        call_field: u32,
        mut caller: Caller,
        reader: MessageReader,
        timeout_ms: u32,
    ) -> Result<Response<Body>, Error>
    where
        T: Message + Default + Into<call::Request>,
        R: Message + TryFrom<call_reply::Result, Error = Error>,
    {
        let message = read_only_message(reader).await?;
        let encoded_bytes = message.len();
        let request =
            decode_request::<T>(CALL_SCHEMA.get_field_schema(call_field).expect("a request"), message)?.into();
        if matches!(&request, call::Request::Read(read) if read.wait_ms > 0) {
            caller.admit_long_call(&self.context)?;
        }
        let call = Call { id: 0, timeout_ms, request: Some(request) };
        let reply = R::try_from(execute_call(&self.context, &caller, call, encoded_bytes).await)?;
        Ok(create_unary_response(encode_message(&reply, &caller.budget), caller))
    }
}

/// Admits `call`, whose encoding has `encoded_bytes`, and executes it here or at its group's leader.
pub(super) async fn execute_call(
    context: &NodeContext,
    caller: &Caller,
    mut call: Call,
    encoded_bytes: usize,
) -> call_reply::Result {
    let arrival_time = Instant::now();
    let call_bytes = estimate_call_bytes(call.request.as_ref(), encoded_bytes);
    let kind = match caller.admit_call(context, &mut call, call_bytes) {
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
