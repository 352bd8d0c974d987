//! Sends messages on an HTTP/2 stream, as far as the receiver's window allows.
//!
//! `h2` never returns the bytes that it was given. So the rest of a message stays here, where it can be dropped if the
//! client has stopped reading and others need the memory.

use std::{collections::VecDeque, future::poll_fn, sync::Arc};

use bytes::{Buf, Bytes};
use h2::{Reason, SendStream, server::SendResponse};
use http::{HeaderMap, HeaderValue, Response, header::CONTENT_TYPE};
use tokio::time::Instant;
use tonic::Status;
use twinlog_proto::v1::Error;

use super::framing::charge_bytes;
use crate::budget::Budget;

/// The remote end has reset the stream, or the connection has ended.
#[derive(Debug)]
pub(super) struct StreamClosed;

impl From<h2::Error> for StreamClosed {
    fn from(_error: h2::Error) -> Self {
        Self
    }
}

pub(super) struct MessageWriter {
    stream: SendStream<Bytes>,
    unsent: VecDeque<Bytes>,
    budget: Arc<Budget>,
    /// When the wait for the window began, if no chunk has been sent since.
    wait_start_time: Option<Instant>,
}

/// Ends a call that has no response yet with `status`.
pub(super) fn refuse_request(response: &mut SendResponse<Bytes>, status: impl Into<Status>) {
    let _closed = response.send_response(status.into().into_http(), true);
}

impl MessageWriter {
    pub fn new(stream: SendStream<Bytes>, budget: Arc<Budget>) -> Self {
        Self { stream, unsent: VecDeque::new(), budget, wait_start_time: None }
    }

    /// Sends the headers of a gRPC response.
    pub fn start_response(response: &mut SendResponse<Bytes>, budget: Arc<Budget>) -> Result<Self, StreamClosed> {
        Self::start_response_with_headers(response, HeaderMap::new(), budget)
    }

    /// Like [`Self::start_response`], with further `headers`.
    pub fn start_response_with_headers(
        response: &mut SendResponse<Bytes>,
        headers: HeaderMap,
        budget: Arc<Budget>,
    ) -> Result<Self, StreamClosed> {
        let mut head = Response::new(());
        *head.headers_mut() = headers;
        head.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/grpc"));
        Ok(Self::new(response.send_response(head, false)?, budget))
    }

    pub fn queue_bytes(&mut self, bytes: Bytes) {
        self.unsent.push_back(bytes);
    }

    /// Sends the error of `end`, unless the stream is closed.
    pub fn end_stream(self, end: StreamEnd) -> Result<(), StreamClosed> {
        match end {
            StreamEnd::Closed => Err(StreamClosed),
            StreamEnd::Failed(error) => self.send_status(Err(error)),
        }
    }

    pub fn has_unsent_bytes(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// Returns the time of the first call since the last sent chunk or [`Self::reset_wait_timer`].
    pub fn start_wait_timer(&mut self) -> Instant {
        *self.wait_start_time.get_or_insert_with(Instant::now)
    }

    pub fn reset_wait_timer(&mut self) {
        self.wait_start_time = None;
    }

    /// Drops the queued bytes, and returns their number.
    pub fn discard_unsent_bytes(&mut self) -> usize {
        self.unsent.drain(..).map(|bytes| bytes.len()).sum()
    }

    /// Waits until the window is open, and returns how many of `byte_count` bytes it admits. Cancellation safe.
    pub async fn wait_for_window(&mut self, byte_count: usize) -> Result<usize, StreamClosed> {
        self.stream.reserve_capacity(byte_count.max(1));
        while self.stream.capacity() == 0 {
            poll_fn(|context| self.stream.poll_capacity(context)).await.ok_or(StreamClosed)??;
        }
        Ok(self.stream.capacity().min(byte_count))
    }

    /// Sends the first of the queued messages, or a part of it. Cancellation safe.
    pub async fn send_chunk(&mut self) -> Result<(), StreamClosed> {
        let chunk_bytes = self.wait_for_window(self.unsent[0].len()).await?;
        self.reset_wait_timer();
        let chunk = self.unsent.pop_front_if(|bytes| bytes.len() == chunk_bytes).unwrap_or_else(|| {
            // A slice would keep the whole message in memory.
            let chunk = charge_bytes(self.unsent[0][..chunk_bytes].to_vec(), &self.budget);
            self.unsent[0].advance(chunk_bytes);
            chunk
        });
        Ok(self.stream.send_data(chunk, false)?)
    }

    /// Returns the output of `future`, unless the stream is closed first.
    pub async fn run_until_closed<T>(&mut self, future: impl Future<Output = T>) -> Result<T, StreamClosed> {
        tokio::select! {
            biased;
            output = future => Ok(output),
            _ = poll_fn(|context| self.stream.poll_reset(context)) => Err(StreamClosed),
        }
    }

    /// Ends the call with the status of `result`.
    pub fn send_status(self, result: Result<(), Error>) -> Result<(), StreamClosed> {
        let mut trailers = HeaderMap::new();
        match result {
            Ok(()) => drop(trailers.insert(Status::GRPC_STATUS, HeaderValue::from_static("0"))),
            Err(error) => Status::from(error).add_header(&mut trailers).map_err(|_| StreamClosed)?,
        }
        self.send_trailers(trailers)
    }

    pub fn send_trailers(mut self, trailers: HeaderMap) -> Result<(), StreamClosed> {
        Ok(self.stream.send_trailers(trailers)?)
    }

    /// Drops all that is unsent, and ends the call in a way that gRPC libraries report as `RESOURCE_EXHAUSTED`.
    pub fn reset_stream(&mut self) -> StreamClosed {
        self.unsent.clear();
        self.stream.send_reset(Reason::ENHANCE_YOUR_CALM);
        StreamClosed
    }
}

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
