//! The frames of one established peer connection. Each has a 4-byte big-endian length prefix.

use std::io;

use bytes::{Buf, Bytes};
use futures::StreamExt;
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt},
    sync::mpsc,
};
use tokio_util::codec::{FramedRead, LengthDelimitedCodec};
use twinlog_net::Connection;
use twinlog_shard::{ConnectionKind, Input, LinkId, MAX_FRAME_BYTES};

use super::{PeerEvent, handshake::announce_adoption};
use crate::event::{Event, EventSender};

const READ_BUFFER_BYTES: usize = 64 << 10;

/// The state of the task that reads and writes one connection.
pub(super) struct LinkTask {
    pub link_id: LinkId,
    pub kind: ConnectionKind,
    pub is_arbiter: bool,
    /// Bounded by the shard, which limits the bytes in flight on each link.
    pub outgoing_frames: mpsc::UnboundedReceiver<Bytes>,
    pub events: EventSender,
}

impl LinkTask {
    /// Transfers frames until the connection ends, and then reports that.
    pub async fn run(mut self, connection: Connection) {
        let (reader, writer) = tokio::io::split(connection);
        let result = tokio::select! {
            biased;
            result = write_frames(writer, &mut self.outgoing_frames, self.is_arbiter) => result,
            result = read_frames(reader, self.link_id, self.kind, &self.events) => result,
        };
        let reason = result.map_or_else(|error| error.to_string(), |()| "the peer closed the connection".into());
        self.events.send_event(Event::Peer(PeerEvent::LinkEnded { link_id: self.link_id, reason }));
    }
}

async fn read_frames(
    reader: impl AsyncRead + Unpin,
    link_id: LinkId,
    kind: ConnectionKind,
    events: &EventSender,
) -> io::Result<()> {
    let codec = LengthDelimitedCodec::builder().max_frame_length(MAX_FRAME_BYTES).new_codec();
    let mut frames = FramedRead::with_capacity(reader, codec, READ_BUFFER_BYTES);
    while let Some(frame) = frames.next().await {
        events.send_event(Event::Input(Input::Frame { link_id, frame: frame?.freeze() }));
        if kind == ConnectionKind::Bulk {
            // A backlog of bulk frames must not keep the thread from the commit path.
            tokio::task::yield_now().await;
        }
    }
    Ok(())
}

async fn write_frames(
    mut writer: impl AsyncWrite + Unpin,
    frames: &mut mpsc::UnboundedReceiver<Bytes>,
    is_arbiter: bool,
) -> io::Result<()> {
    if is_arbiter {
        announce_adoption(&mut writer).await?;
    }
    while let Some(frame) = frames.recv().await {
        let length_prefix = u32::try_from(frame.len()).map_err(io::Error::other)?.to_be_bytes();
        writer.write_all_buf(&mut Buf::chain(&length_prefix[..], frame)).await?;
        if frames.is_empty() {
            writer.flush().await?;
        }
    }
    Ok(())
}
