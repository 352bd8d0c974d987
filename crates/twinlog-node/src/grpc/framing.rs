//! gRPC's message framing over HTTP/2 bodies, with every buffered byte charged to a [`Budget`].
//!
//! The `Log` service does not use tonic's codec, which reserves the announced size of each message unchecked and
//! keeps its largest buffer for the life of a stream (journal/node/client-limits.md).

use std::{
    future::poll_fn,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use h2::RecvStream;
use http::HeaderMap;
use prost::Message;
use tokio::{
    sync::{Notify, Semaphore},
    time::{Instant, sleep, timeout},
};
use tonic::{Status, metadata::MetadataValue};
use twinlog_proto::{
    limits::{MAX_CALL_TIMEOUT_MS, MAX_MESSAGE_BYTES},
    v1::{Error, ErrorCode},
};

use crate::budget::{Budget, BudgetExceeded, Charge};

/// A compression flag and a big-endian length.
pub(super) const PREFIX_BYTES: usize = 5;
/// The memory of a queued message apart from its bytes. It bounds the number of empty messages.
const MESSAGE_OVERHEAD_BYTES: usize = 64;
/// How often a reader checks whether its budget has room again.
const BUDGET_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// A reader that waits longer for its budget needs a permit.
const MAX_PAUSE_WITHOUT_PERMIT: Duration = Duration::from_secs(1);
/// A waiting stream may hold this much uncharged, so that large messages do not end the streams of small ones.
const UNCHARGED_UNREAD_BYTES: usize = 16 << 10;
/// A call ends this long before its `grpc-timeout`, so that the client learns the outcome before its own deadline.
/// The shard expires calls every 50 ms.
const DEADLINE_MARGIN_MS: u64 = 70;
/// The time in which a client must send the request of a unary call or a subscription, or a started message.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(MAX_CALL_TIMEOUT_MS as u64);

/// Bounds the streams of a connection that wait for their budget.
pub(super) struct PauseLimits {
    /// For streams that wait long.
    pub permits: Semaphore,
    /// For the bytes that their readers and HTTP/2 hold meanwhile.
    pub unread_budget: Arc<Budget>,
}

/// The chunks of an HTTP/2 body.
pub(super) trait ChunkSource {
    fn poll_chunk(&mut self, context: &mut Context<'_>) -> Poll<Option<Result<Bytes, h2::Error>>>;
}

impl ChunkSource for RecvStream {
    /// Also reopens the sender's window.
    fn poll_chunk(&mut self, context: &mut Context<'_>) -> Poll<Option<Result<Bytes, h2::Error>>> {
        let chunk = ready!(self.poll_data(context));
        let release_chunk = |chunk: Bytes| self.flow_control().release_capacity(chunk.len()).map(|()| chunk);
        Poll::Ready(chunk.map(|chunk| chunk.and_then(release_chunk)))
    }
}

/// Splits a body into messages.
pub(super) struct MessageReader<B = RecvStream> {
    body: B,
    unread_bytes: Bytes,
    budget: Arc<Budget>,
    fragment_received: Option<Arc<Notify>>,
}

impl MessageReader {
    /// Returns the next message with its charge, or `None` at the end of the body. While the budget has no capacity for
    /// the message, this waits, and HTTP/2 flow control stops the client. A wait beyond `limits` fails.
    /// Not cancellation safe.
    pub async fn read_charged_message(&mut self, limits: &PauseLimits) -> Result<Option<(Bytes, Charge)>, Error> {
        let Some(message_bytes) = self.read_prefix().await? else { return Ok(None) };
        let (mut pause_time, mut permit) = (None, None);
        let charge = loop {
            let shortage = match self.budget.try_charge(MESSAGE_OVERHEAD_BYTES + message_bytes) {
                Ok(charge) => break charge,
                Err(shortage) => shortage,
            };
            if permit.is_none() && pause_time.get_or_insert_with(Instant::now).elapsed() > MAX_PAUSE_WITHOUT_PERMIT {
                permit = Some(limits.permits.try_acquire().map_err(|_| shortage)?);
            }
            let unread_bytes = self.unread_bytes.len() + self.body.flow_control().used_capacity();
            let _unread_charge = (unread_bytes > UNCHARGED_UNREAD_BYTES)
                .then(|| limits.unread_budget.try_charge(unread_bytes))
                .transpose()?;
            sleep(BUDGET_POLL_INTERVAL).await;
        };
        drop(permit);
        limit_request_time(self.read_bytes(message_bytes)).await.map(|message| Some((message, charge)))
    }

    /// Charges the bytes that HTTP/2 has received for this reader.
    pub fn charge_received_bytes(&mut self) -> Result<Charge, BudgetExceeded> {
        self.budget.try_charge(self.body.flow_control().used_capacity())
    }

    /// Returns the status that follows the last message of a response.
    pub async fn read_status(&mut self) -> Option<Status> {
        Status::from_header_map(&self.body.trailers().await.ok()??)
    }
}

impl<B: ChunkSource> MessageReader<B> {
    pub fn new(body: B, budget: Arc<Budget>) -> Self {
        Self { body, unread_bytes: Bytes::new(), budget, fragment_received: None }
    }

    /// Returns a notification of each chunk that leaves its message incomplete.
    pub fn watch_fragments(&mut self) -> Arc<Notify> {
        self.fragment_received.get_or_insert_default().clone()
    }

    /// Returns the next message of a node's response, or `None` at its end. Not cancellation safe.
    pub async fn read_message(&mut self) -> Result<Option<Bytes>, Error> {
        let Some(message_bytes) = self.read_prefix().await? else { return Ok(None) };
        self.read_bytes(message_bytes).await.map(Some)
    }

    /// Returns the request of a unary call or a subscription. Refuses it if the budget has no capacity, because HTTP/2
    /// would keep the received part of each waiting request. It keeps no slice of the connection's read buffer.
    pub async fn read_only_message(&mut self) -> Result<Bytes, Error> {
        let read_message = async {
            let message_bytes = self.read_prefix().await?;
            let message_bytes =
                message_bytes.ok_or_else(|| Error::invalid_argument("the call has no request message"))?;
            if let Some(message) = self.unread_bytes.get(..message_bytes) {
                return Ok(Bytes::copy_from_slice(message));
            }
            let _charge = self.budget.try_charge(message_bytes)?;
            self.read_bytes(message_bytes).await
        };
        let result = limit_request_time(read_message).await;
        self.unread_bytes = Bytes::new();
        result
    }

    /// Returns the size of the next message, or `None` at the end of the body.
    async fn read_prefix(&mut self) -> Result<Option<usize>, Error> {
        if !self.fill_buffer().await? {
            return Ok(None);
        }
        let mut prefix = self.read_bytes(PREFIX_BYTES).await?;
        if prefix.get_u8() != 0 {
            return Err(Error::invalid_argument("the message is compressed, and the node accepts no compression"));
        }
        let message_bytes = prefix.get_u32() as usize;
        if message_bytes > MAX_MESSAGE_BYTES {
            let message = format!("the message has {message_bytes} bytes, and the limit is {MAX_MESSAGE_BYTES}");
            return Err(Error::invalid_argument(message));
        }
        Ok(Some(message_bytes))
    }

    async fn read_bytes(&mut self, byte_count: usize) -> Result<Bytes, Error> {
        if self.unread_bytes.len() >= byte_count {
            return Ok(self.unread_bytes.split_to(byte_count));
        }
        let mut bytes = BytesMut::with_capacity(byte_count);
        while bytes.len() < byte_count {
            if !self.fill_buffer().await? {
                let message = format!("the request ended after {} of {byte_count} bytes", bytes.len());
                return Err(Error::invalid_argument(message));
            }
            bytes.put((&mut self.unread_bytes).take(byte_count - bytes.len()));
            if let Some(fragment_received) = self.fragment_received.as_ref().filter(|_| bytes.len() < byte_count) {
                fragment_received.notify_one();
            }
        }
        Ok(bytes.freeze())
    }

    /// Waits until `unread_bytes` is not empty. Returns false at the end of the body.
    async fn fill_buffer(&mut self) -> Result<bool, Error> {
        while self.unread_bytes.is_empty() {
            // Even an empty slice can keep its buffer allocated.
            self.unread_bytes = Bytes::new();
            let Some(chunk) = poll_fn(|context| self.body.poll_chunk(context)).await else { return Ok(false) };
            self.unread_bytes = chunk.map_err(|error| Error::not_applied(ErrorCode::Unavailable, error.to_string()))?;
        }
        Ok(true)
    }
}

async fn limit_request_time(read_message: impl Future<Output = Result<Bytes, Error>>) -> Result<Bytes, Error> {
    timeout(REQUEST_TIMEOUT, read_message).await.unwrap_or_else(|_| {
        let message = format!("the request was incomplete after {REQUEST_TIMEOUT:?}");
        Err(Error::not_applied(ErrorCode::DeadlineExceeded, message))
    })
}

struct ChargedBuffer<B, C> {
    bytes: B,
    _charge: C,
}

impl<B: AsRef<[u8]>, C> AsRef<[u8]> for ChargedBuffer<B, C> {
    fn as_ref(&self) -> &[u8] {
        self.bytes.as_ref()
    }
}

/// Returns `bytes`, which hold `_charge` until they are dropped.
pub(super) fn attach_charge(bytes: impl AsRef<[u8]> + Send + 'static, _charge: impl Send + 'static) -> Bytes {
    Bytes::from_owner(ChargedBuffer { bytes, _charge })
}

/// Encodes `message` with its prefix. The bytes count toward `budget` until they are written to the socket.
pub(super) fn encode_message(message: &impl Message, budget: &Arc<Budget>) -> Bytes {
    charge_bytes(encode_with_prefix(message), budget)
}

pub(super) fn encode_with_prefix(message: &impl Message) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(PREFIX_BYTES + message.encoded_len());
    bytes.resize(PREFIX_BYTES, 0);
    message.encode_raw(&mut bytes);
    write_prefix(&mut bytes);
    bytes
}

/// Fills in the prefix of `bytes`, which hold [`PREFIX_BYTES`] zeros and then a message.
pub(super) fn write_prefix(bytes: &mut [u8]) {
    let message_bytes = (bytes.len() - PREFIX_BYTES) as u32;
    bytes[1..PREFIX_BYTES].copy_from_slice(&message_bytes.to_be_bytes());
}

/// Returns `bytes`, which count toward `budget` until they are dropped.
pub(super) fn charge_bytes(bytes: Vec<u8>, budget: &Arc<Budget>) -> Bytes {
    let charge = budget.force_charge(bytes.len());
    attach_charge(bytes, charge)
}

/// Refuses a request that announces compression, in the way that gRPC specifies.
pub(super) fn check_encoding(headers: &HeaderMap) -> Result<(), Status> {
    let Some(encoding) = headers.get("grpc-encoding").filter(|encoding| *encoding != "identity") else { return Ok(()) };
    let mut status = Status::unimplemented(format!(
        "not applied: grpc-encoding is {encoding:?}, and the node accepts only identity"
    ));
    status.metadata_mut().insert("grpc-accept-encoding", MetadataValue::from_static("identity"));
    Err(status)
}

/// Returns the `timeout_ms` for a unary call, from its `grpc-timeout` header. 0 selects the default.
pub(super) fn parse_timeout_ms(headers: &HeaderMap) -> u32 {
    let parse_header = || {
        let text = headers.get("grpc-timeout")?.to_str().ok()?;
        let (digits, unit) = text.split_at_checked(text.len().checked_sub(1)?)?;
        let value = u64::from(digits.parse::<u32>().ok()?);
        match unit {
            "H" => Some(value * 3_600_000),
            "M" => Some(value * 60_000),
            "S" => Some(value * 1000),
            "m" => Some(value),
            "u" => Some(value / 1000),
            "n" => Some(value / 1_000_000),
            _ => None,
        }
    };
    parse_header().map_or(0, |timeout_ms| {
        (timeout_ms - DEADLINE_MARGIN_MS.min(timeout_ms / 4)).clamp(1, MAX_CALL_TIMEOUT_MS.into()) as u32
    })
}

#[cfg(test)]
mod tests {
    use http::HeaderValue;

    use super::*;

    impl ChunkSource for std::slice::Iter<'_, &'static [u8]> {
        fn poll_chunk(&mut self, _context: &mut Context<'_>) -> Poll<Option<Result<Bytes, h2::Error>>> {
            Poll::Ready(self.next().map(|chunk| Ok(Bytes::from_static(chunk))))
        }
    }

    fn create_reader(chunks: &[&'static [u8]], budget_bytes: usize) -> MessageReader<impl ChunkSource> {
        MessageReader::new(chunks.iter(), Budget::new("test", budget_bytes, None))
    }

    #[tokio::test]
    async fn messages_are_reassembled_across_chunks() {
        let mut reader = create_reader(&[b"\0\0", b"\0\0\x03a", b"", b"bc\0\0\0\0\0\0\0\0\0\x01d"], 100);
        for expected in ["abc", "", "d"] {
            assert_eq!(reader.read_message().await.unwrap().unwrap(), expected);
        }
        assert!(reader.read_message().await.unwrap().is_none());
    }

    #[tokio::test]
    async fn only_message_does_not_refer_to_the_read_buffer() {
        let chunks: [&[u8]; 1] = [b"\0\0\0\0\x03abc"];
        let message = create_reader(&chunks, 100).read_only_message().await.unwrap();
        assert_eq!(message, "abc");
        assert!(!chunks[0].as_ptr_range().contains(&message.as_ptr()));
    }

    #[tokio::test]
    async fn malformed_prefix_is_refused_with_its_cause() {
        let cases: [(&[u8], &str); 3] = [
            (b"\x01\0\0\0\0", "compressed"),
            (b"\0\xff\xff\xff\xff", "4294967295 bytes, and the limit is 4194304"),
            (b"\0\0\0\0\x09abc", "ended after 3 of 9 bytes"),
        ];
        for (bytes, expected) in cases {
            let error = create_reader(&[bytes], 100).read_message().await.unwrap_err();
            assert!(error.message.contains(expected) && error.is_not_applied(), "{error}");
        }
    }

    #[test]
    fn grpc_timeout_is_converted_with_a_margin() {
        let cases = [("2S", 1930), ("40m", 30), ("1n", 1), ("99999999H", 60_000), ("", 0), ("5x", 0), ("-1S", 0)];
        for (header, expected) in cases {
            let headers = HeaderMap::from_iter([("grpc-timeout".parse().unwrap(), HeaderValue::from_static(header))]);
            assert_eq!(parse_timeout_ms(&headers), expected, "{header}");
        }
    }
}
