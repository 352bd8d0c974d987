//! Passes a request to the services that tonic implements: `Admin`, health and reflection.

use std::future::poll_fn;

use bytes::Bytes;
use futures::{TryStreamExt, stream};
use h2::{RecvStream, server::SendResponse};
use http::{Request, Response};
use http_body::{Body as _, Frame};
use http_body_util::{BodyExt, StreamBody};
use tonic::{codegen::Service, service::Routes};

use super::{
    framing::ChunkSource,
    writer::{MessageWriter, StreamClosed},
};
use crate::budget::Budget;

pub(super) async fn serve_other_request(
    mut services: Routes,
    request: Request<RecvStream>,
    mut response: SendResponse<Bytes>,
) -> Result<(), StreamClosed> {
    let request = request
        .map(|mut body| StreamBody::new(stream::poll_fn(move |context| body.poll_chunk(context)).map_ok(Frame::data)));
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
