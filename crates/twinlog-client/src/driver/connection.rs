//! The `Batch` stream to one node.

use std::sync::Arc;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use futures::stream;
use prost::Message;
use tonic::client::Grpc;
use tonic::codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder};
use tonic::codegen::http::uri::PathAndQuery;
use tonic::{Request, Status, Streaming};
use twinlog_net::ServerIdentity;
use twinlog_proto::limits::MAX_MESSAGE_BYTES;
use twinlog_proto::v1::BatchReply;

use super::Driver;
use crate::Error;
use crate::dispatcher::ConnectionRequest;

/// Leaves room for the metadata of a large cluster.
pub const MAX_RECEIVED_MESSAGE_BYTES: usize = 4 * MAX_MESSAGE_BYTES;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A connection is pinged after this much silence, and replaced if the ping times out.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
const KEEPALIVE_TIMEOUT: Duration = Duration::from_millis(1500);

/// Connects, delivers replies until the stream fails, and reports the failure.
pub async fn run_connection(driver: Arc<Driver>, request: ConnectionRequest) {
    if !request.delay.is_zero() {
        tokio::time::sleep(request.delay).await;
    }
    let status = match tokio::time::timeout(CONNECT_TIMEOUT, open_stream(&driver, &request)).await {
        Ok(Ok(replies)) => receive_replies(&driver, request.node_id, replies).await,
        Ok(Err(status)) => status,
        Err(_) => Status::unavailable(format!("no connection within {CONNECT_TIMEOUT:?}")),
    };
    let cause = format!("node {} at {}: {}", request.node_id, request.address, Error::from(status).message);
    tracing::debug!(cause, "the connection has failed");
    driver.update_dispatcher(|dispatcher| dispatcher.handle_connection_failure(request.node_id, &cause));
}

/// Returns when the node has sent its response headers. No call is sent before that, so the calls
/// for a node that never answers remain not applied.
async fn open_stream(driver: &Arc<Driver>, request: &ConnectionRequest) -> Result<Streaming<BatchReply>, Status> {
    let network = &driver.config.network;
    let channel = network
        .create_channel_with_keepalive(&request.address, ServerIdentity::Node, KEEPALIVE_INTERVAL, KEEPALIVE_TIMEOUT)
        .map_err(|error| Status::unavailable(error.to_string()))?;
    let mut grpc = Grpc::new(channel).max_decoding_message_size(MAX_RECEIVED_MESSAGE_BYTES);
    grpc.ready().await.map_err(|error| Status::from_error(error.into()))?;
    let (driver, node_id, connection_id) = (driver.clone(), request.node_id, request.connection_id);
    // HTTP/2 polls this whenever it can send, and gets all calls that have accumulated meanwhile.
    let batches = stream::poll_fn(move |context| {
        driver.update_dispatcher(|dispatcher| dispatcher.poll_batch(node_id, connection_id, context.waker()))
    });
    let path = PathAndQuery::from_static("/twinlog.v1.Log/Batch");
    Ok(grpc.streaming(Request::new(batches), path, BatchCodec).await?.into_inner())
}

async fn receive_replies(driver: &Arc<Driver>, node_id: u32, mut replies: Streaming<BatchReply>) -> Status {
    driver.update_dispatcher(|dispatcher| dispatcher.handle_connection_established(node_id));
    loop {
        match replies.message().await {
            Ok(Some(batch)) => driver.update_dispatcher(|dispatcher| dispatcher.handle_replies(node_id, batch.replies)),
            Ok(None) => return Status::unavailable("the node has closed the stream"),
            Err(status) => return status,
        }
    }
}

/// Sends `BatchRequest`s that are already encoded, so that a call kept for retries is never cloned.
struct BatchCodec;

impl Codec for BatchCodec {
    type Encode = Bytes;
    type Decode = BatchReply;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Self
    }

    fn decoder(&mut self) -> Self {
        Self
    }
}

impl Encoder for BatchCodec {
    type Item = Bytes;
    type Error = Status;

    fn encode(&mut self, batch: Bytes, buffer: &mut EncodeBuf<'_>) -> Result<(), Status> {
        buffer.put_slice(&batch);
        Ok(())
    }
}

impl Decoder for BatchCodec {
    type Item = BatchReply;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<BatchReply>, Status> {
        BatchReply::decode(buffer).map(Some).map_err(|error| Status::internal(error.to_string()))
    }
}
