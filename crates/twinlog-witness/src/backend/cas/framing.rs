//! Length-prefixed protobuf messages on a byte stream, as `witness.proto` describes.

use std::{io, time::Duration};

use futures::{SinkExt, StreamExt};
use prost::Message;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::mpsc,
};
use tokio_util::codec::LengthDelimitedCodec;

/// The `protocol_version` of every request.
pub const PROTOCOL_VERSION: u32 = 1;
/// The largest message. A snapshot of the whole store fits into one.
pub const MAX_FRAME_BYTES: usize = 64 << 20;

/// The lowest bandwidth at which a large request arrives before its timeout: 1 Mbit/s.
const MIN_BYTES_PER_SECOND: f64 = 125_000.0;

/// Returns the time that sending `byte_count` bytes may take.
pub fn get_transfer_timeout(byte_count: usize) -> Duration {
    Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_SECOND)
}

/// Writes the messages of `queue` until it is closed. Messages that are queued together share a write.
pub async fn send_messages<M: Message>(
    writer: impl AsyncWrite + Unpin,
    mut queue: mpsc::Receiver<M>,
) -> io::Result<()> {
    let mut frames = LengthDelimitedCodec::builder().max_frame_length(MAX_FRAME_BYTES).new_write(writer);
    while let Some(message) = queue.recv().await {
        frames.feed(bytes::Bytes::from(message.encode_to_vec())).await?;
        if queue.is_empty() {
            SinkExt::<bytes::Bytes>::flush(&mut frames).await?;
        }
    }
    Ok(())
}

/// Passes each received message to `handle_message`, until the stream ends, is malformed, or
/// announces a message above `max_frame_bytes`.
pub async fn receive_messages<M: Message + Default>(
    reader: impl AsyncRead + Unpin,
    max_frame_bytes: usize,
    mut handle_message: impl FnMut(M),
) -> io::Result<()> {
    let mut frames = LengthDelimitedCodec::builder().max_frame_length(max_frame_bytes).new_read(reader);
    while let Some(frame) = frames.next().await {
        handle_message(M::decode(frame?).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?);
        // Buffered frames are decoded without a socket operation, which would yield otherwise.
        tokio::task::consume_budget().await;
    }
    Ok(())
}
