//! The stream of one call, which sends one reply, or replies until it fails.

use std::convert::Infallible;

use bytes::Bytes;
use h2::server::SendResponse;
use prost::Message;
use twinlog_proto::v1::Error;

use super::Caller;
use crate::budget::Priority;
use crate::error::create_stopping_error;
use crate::wire::framing::{MessageReader, encode_message};
use crate::wire::writer::{MessageWriter, StreamClosed, refuse_request};

/// Why a stream of replies ends.
pub(super) enum StreamEnd {
    Closed,
    Failed(Error),
}

impl From<StreamClosed> for StreamEnd {
    fn from(StreamClosed: StreamClosed) -> Self {
        Self::Closed
    }
}

impl From<Error> for StreamEnd {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

/// Admits `stream`, and runs `send_replies` until that fails or the node stops.
pub(super) async fn serve_reply_stream(
    stream: CallStream,
    send_replies: impl AsyncFnOnce(&Caller, MessageReader, &mut MessageWriter) -> Result<Infallible, StreamEnd>,
) -> Result<(), StreamClosed> {
    let CallStream { caller, reader, mut response } = stream;
    let admission = caller.check_budget(Priority::NewSubscription, 0).and_then(|()| caller.admit_long_call());
    let Ok(_permit) = admission.map_err(|error| refuse_request(&mut response, error)) else { return Ok(()) };
    let mut writer = MessageWriter::start_response(&mut response, caller.get_budget().clone())?;
    let result = caller.get_context().draining.run_until_cancelled(send_replies(&caller, reader, &mut writer)).await;
    let Err(StreamEnd::Failed(error)) = result.unwrap_or_else(|| Err(create_stopping_error().into())) else {
        return Err(StreamClosed);
    };
    while writer.has_unsent_bytes() {
        caller.send_chunk_or_reset(&mut writer).await?;
    }
    writer.send_status(Err(error))
}

/// Sends `message`, unless it exceeds the budget. Returns once the HTTP/2 window has admitted all of it.
pub(super) async fn send_message(
    caller: &Caller,
    writer: &mut MessageWriter,
    message: impl Message,
) -> Result<(), StreamEnd> {
    let bytes = encode_message(&message, caller.get_budget());
    drop(message);
    caller.check_budget(Priority::ReadReply, 0)?;
    writer.queue_bytes(bytes);
    while writer.has_unsent_bytes() {
        caller.send_chunk_or_reset(writer).await?;
    }
    Ok(())
}

/// One gRPC call.
pub(super) struct CallStream {
    pub caller: Caller,
    pub reader: MessageReader,
    pub response: SendResponse<Bytes>,
}

impl CallStream {
    pub(super) async fn send_only_reply(&mut self, reply: Result<Bytes, Error>) -> Result<(), StreamClosed> {
        let Ok(message) = reply.map_err(|error| refuse_request(&mut self.response, error)) else { return Ok(()) };
        let mut writer = MessageWriter::start_response(&mut self.response, self.caller.get_budget().clone())?;
        writer.queue_bytes(message);
        while writer.has_unsent_bytes() {
            self.caller.send_chunk_or_reset(&mut writer).await?;
        }
        writer.send_status(Ok(()))
    }
}
