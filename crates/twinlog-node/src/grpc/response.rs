//! The body of a gRPC response, which gives up its memory if its client has stopped reading and others need it.
//!
//! HTTP/2 does not poll a body whose client has no window left, and never returns the bytes that it was given. So it
//! gets small chunks, and the rest stays here, where a monitor task can drop it.

use std::{
    convert::Infallible,
    sync::{Arc, Mutex, MutexGuard, PoisonError, Weak},
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, future::BoxFuture, stream::BoxStream};
use http::{HeaderMap, HeaderValue, Response, header::CONTENT_TYPE};
use http_body::Frame;
use http_body_util::StreamBody;
use tonic::{Status, body::Body};
use twinlog_proto::v1::{Error, ErrorCode};

use super::{Caller, framing::charge_bytes};
use crate::budget::{BudgetExceeded, Priority};

/// HTTP/2 keeps up to two chunks for a client that has no window left.
const CHUNK_BYTES: usize = 32 << 10;

/// The first error ends the messages, and becomes the status of the call.
pub(super) type Messages = BoxStream<'static, Result<OutgoingMessage, Error>>;
/// Produces the bytes of a message again.
pub(super) type Reload = Arc<dyn Fn() -> BoxFuture<'static, Result<Bytes, Error>> + Send + Sync>;

/// An encoded message, or its end.
pub(super) struct OutgoingMessage {
    pub bytes: Bytes,
    /// With this, a stalled client loses nothing when the bytes are dropped. Without, its call ends.
    pub reload: Option<Reload>,
}

impl From<Bytes> for OutgoingMessage {
    fn from(bytes: Bytes) -> Self {
        Self { bytes, reload: None }
    }
}

struct ResponseState {
    caller: Caller,
    /// `None` once the status has been sent.
    messages: Option<Messages>,
    /// The rest of the current message.
    unsent_bytes: Bytes,
    reload: Option<Reload>,
    /// Set from the delivery of a chunk until HTTP/2 asks for the next.
    is_waiting_for_client: bool,
    sent_chunk_count: u64,
}

/// Returns a response that carries one message.
pub(super) fn create_unary_response(message: Bytes, caller: Caller) -> Response<Body> {
    let needs_monitor = message.len() > CHUNK_BYTES;
    create_response(futures::stream::iter([Ok(message.into())]).boxed(), caller, needs_monitor)
}

/// Returns a response that carries `messages`.
pub(super) fn create_streaming_response(messages: Messages, caller: Caller) -> Response<Body> {
    create_response(messages, caller, true)
}

fn create_response(messages: Messages, caller: Caller, needs_monitor: bool) -> Response<Body> {
    let timeout = caller.stalled_reader_timeout;
    let state = Arc::new(Mutex::new(ResponseState {
        caller,
        messages: Some(messages),
        unsent_bytes: Bytes::new(),
        reload: None,
        is_waiting_for_client: false,
        sent_chunk_count: 0,
    }));
    if needs_monitor {
        tokio::spawn(monitor_reader(Arc::downgrade(&state), timeout));
    }
    let frames = futures::stream::poll_fn(move |context| lock_state(&state).poll_frame(context));
    let mut response = Response::new(Body::new(StreamBody::new(frames.map(Ok::<_, Infallible>))));
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/grpc"));
    response
}

/// Frees the unsent replies if the client reads nothing for `timeout` while the budget is short.
async fn monitor_reader(state: Weak<Mutex<ResponseState>>, timeout: Duration) {
    let mut previous_chunk_count = 0;
    loop {
        tokio::time::sleep(timeout).await;
        let Some(state) = state.upgrade() else { return };
        let mut state = lock_state(&state);
        let is_stalled = state.is_waiting_for_client && state.sent_chunk_count == previous_chunk_count;
        previous_chunk_count = state.sent_chunk_count;
        if is_stalled && let Err(shortage) = state.caller.budget.check_capacity_for(Priority::NewSubscription, 0) {
            match state.reload.clone() {
                Some(reload) => state.unload_message(reload),
                None => state.discard_messages(timeout, shortage),
            }
        }
    }
}

fn lock_state(state: &Mutex<ResponseState>) -> MutexGuard<'_, ResponseState> {
    state.lock().unwrap_or_else(PoisonError::into_inner)
}

impl ResponseState {
    fn poll_frame(&mut self, context: &mut Context<'_>) -> Poll<Option<Frame<Bytes>>> {
        self.is_waiting_for_client = false;
        if !self.unsent_bytes.is_empty() {
            return Poll::Ready(Some(self.take_chunk()));
        }
        let Some(messages) = &mut self.messages else { return Poll::Ready(None) };
        let frame = match ready!(messages.poll_next_unpin(context)) {
            Some(Ok(message)) => self.start_message(message),
            Some(Err(error)) => self.create_status_frame(error.into()),
            None => self.create_status_frame(Status::ok("")),
        };
        Poll::Ready(Some(frame))
    }

    fn start_message(&mut self, message: OutgoingMessage) -> Frame<Bytes> {
        self.reload = message.reload;
        if message.bytes.len() <= CHUNK_BYTES {
            return self.create_data_frame(message.bytes);
        }
        self.unsent_bytes = message.bytes;
        self.take_chunk()
    }

    /// Copies the chunk, because a slice would keep the whole message in memory.
    fn take_chunk(&mut self) -> Frame<Bytes> {
        let chunk = self.unsent_bytes.split_to(self.unsent_bytes.len().min(CHUNK_BYTES));
        let chunk = charge_bytes(chunk.to_vec(), &self.caller.budget);
        self.create_data_frame(chunk)
    }

    fn create_data_frame(&mut self, chunk: Bytes) -> Frame<Bytes> {
        self.is_waiting_for_client = true;
        self.sent_chunk_count += 1;
        Frame::data(chunk)
    }

    fn create_status_frame(&mut self, status: Status) -> Frame<Bytes> {
        self.messages = None;
        let mut trailers = HeaderMap::new();
        if let Err(status) = status.add_header(&mut trailers) {
            tracing::error!(%status, "cannot encode a gRPC status");
        }
        Frame::trailers(trailers)
    }

    /// Drops the rest of the current message, and loads it again when the client continues.
    fn unload_message(&mut self, reload: Reload) {
        let unsent_count = std::mem::take(&mut self.unsent_bytes).len();
        if unsent_count == 0 {
            return;
        }
        let budget = self.caller.budget.clone();
        let remainder = futures::stream::once(async move {
            let bytes = reload().await?;
            let bytes = charge_bytes(bytes[bytes.len() - unsent_count..].to_vec(), &budget);
            Ok(OutgoingMessage { bytes, reload: Some(reload) })
        });
        self.messages = self.messages.take().map(|messages| remainder.chain(messages).boxed());
    }

    /// Replaces everything that is unsent by an error. The discarded replies can be those of applied writes.
    fn discard_messages(&mut self, timeout: Duration, shortage: BudgetExceeded) {
        let message = format!(
            "the node ended the call, because the client read nothing for {timeout:?} (limits.stalled_reader_timeout) \
             while {shortage}"
        );
        tracing::debug!(client = %self.caller.connection.remote_address, message);
        let error = Error::outcome_unknown(ErrorCode::Overloaded, message);
        self.unsent_bytes = Bytes::new();
        self.messages = Some(futures::stream::iter([Err(error)]).boxed());
    }
}
