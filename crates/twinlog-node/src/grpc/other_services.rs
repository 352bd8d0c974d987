//! Passes a request to the services that tonic implements: `Admin`, health and reflection.

use std::{future::poll_fn, time::Duration};

use bytes::Bytes;
use futures::{TryStreamExt, stream};
use h2::{RecvStream, server::SendResponse};
use http::{Request, Response};
use http_body::{Body as _, Frame};
use http_body_util::{BodyExt, Limited, StreamBody};
use tokio::{sync::Semaphore, time::timeout};
use tonic::{codegen::Service, service::Routes};
use twinlog_net::{ConnectionInfo, Permission};
use twinlog_proto::v1::admin_server;

use crate::budget::Budget;
use crate::wire::framing::ChunkSource;
use crate::wire::writer::{MessageWriter, StreamClosed};

/// No budget covers these services, so an `Admin` call of a certificate that may only see the status has these limits.
const MAX_STATUS_REQUEST_BYTES: usize = 16 << 10;
const STATUS_TIMEOUT: Duration = Duration::from_secs(10);
static STATUS_PERMITS: Semaphore = Semaphore::const_new(8);

pub(super) async fn serve_other_request(
    services: Routes,
    request: Request<RecvStream>,
    response: SendResponse<Bytes>,
) -> Result<(), StreamClosed> {
    let connection = request.extensions().get::<ConnectionInfo>();
    let is_trusted = connection.is_some_and(|info| info.check_permission(Permission::Inspect).is_ok());
    if is_trusted || !request.uri().path().contains(admin_server::SERVICE_NAME) {
        return call_service(services, request, usize::MAX, response).await;
    }
    let limited_call = async {
        let _permit = STATUS_PERMITS.acquire().await;
        call_service(services, request, MAX_STATUS_REQUEST_BYTES, response).await
    };
    timeout(STATUS_TIMEOUT, limited_call).await.unwrap_or(Err(StreamClosed))
}

async fn call_service(
    mut services: Routes,
    request: Request<RecvStream>,
    max_request_bytes: usize,
    mut response: SendResponse<Bytes>,
) -> Result<(), StreamClosed> {
    let request = request
        .map(|mut body| StreamBody::new(stream::poll_fn(move |context| body.poll_chunk(context)).map_ok(Frame::data)));
    let request = request.map(|body| Limited::new(body, max_request_bytes));
    let (head, mut body) = tokio::select! {
        Ok(result) = services.call(request) => result.into_parts(),
        _ = poll_fn(|context| response.poll_reset(context)) => return Err(StreamClosed),
    };
    let stream = response.send_response(Response::from_parts(head, ()), body.is_end_stream())?;
    let mut writer = MessageWriter::new(stream, Budget::new_unlimited());
    loop {
        let Some(Ok(frame)) = writer.run_until_closed(body.frame()).await? else { return Ok(()) };
        match frame.into_data().map_err(Frame::into_trailers) {
            Ok(bytes) => writer.queue_bytes(bytes),
            Err(trailers) => return writer.send_trailers(trailers.unwrap_or_default()),
        }
        while writer.has_unsent_bytes() {
            writer.send_chunk().await?;
        }
    }
}
