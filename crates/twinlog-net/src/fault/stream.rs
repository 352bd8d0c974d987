//! A TCP stream with injected cuts, delays and bandwidth limits. While no rule names its remote, calls go straight to the socket.

use std::{
    collections::VecDeque,
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
};

use bytes::{Buf, Bytes};
use futures::{FutureExt, future::BoxFuture};
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf},
    runtime::Handle,
    sync::{mpsc, watch},
    task::JoinHandle,
    time::{Instant, sleep_until},
};
use tokio_util::sync::PollSender;

use super::{DirectionFaults, FaultFile, bandwidth::LinkQueue, schema::Direction};
use crate::socket::Socket;

const MAX_CHUNK_BYTES: usize = 64 << 10;
/// The most chunks that one direction holds, in place of the kernel's socket buffer.
const MAX_QUEUED_CHUNKS: usize = 1024;

/// Bytes in transit. Empty bytes stand for the end of the stream.
struct Chunk {
    delivery_time: Instant,
    bytes: Bytes,
}

/// The faults that are in effect for one direction of a stream.
#[derive(Default)]
struct DirectionState {
    faults: DirectionFaults,
    queue: Option<LinkQueue>,
}

impl DirectionState {
    fn new(file: &FaultFile, remote: &str, direction: Direction) -> Self {
        let queue = file.find_bandwidth_limit(remote, direction).and_then(|limit| {
            let path = limit.queue_file.display();
            LinkQueue::open(limit).inspect_err(|error| tracing::error!(%error, %path, "cannot map queue_file")).ok()
        });
        Self { faults: file.get_faults(remote, direction), queue }
    }

    fn is_active(&self) -> bool {
        self.faults.is_active() || self.queue.is_some()
    }

    fn poll_window(&mut self, context: &mut Context<'_>) -> Poll<()> {
        self.queue.as_mut().map_or(Poll::Ready(()), |queue| queue.poll_window(context))
    }

    fn create_chunk(&mut self, bytes: Bytes) -> Chunk {
        let queueing_delay = self.queue.as_mut().map(|queue| queue.queue_chunk(bytes.len())).unwrap_or_default();
        Chunk { delivery_time: Instant::now() + queueing_delay + self.faults.draw_delay(), bytes }
    }
}

/// Decides when a chunk may pass one direction of a link.
#[derive(Clone)]
struct Link {
    fault_file: watch::Receiver<FaultFile>,
    remote: String,
}

impl Link {
    async fn wait_until_deliverable(self, delivery_time: Instant, direction: Direction) {
        if delivery_time > Instant::now() {
            sleep_until(delivery_time).await;
        }
        wait_until_healed(self.fault_file, &self.remote, direction).await;
    }
}

pub(super) async fn wait_until_healed(mut fault_file: watch::Receiver<FaultFile>, remote: &str, direction: Direction) {
    drop(fault_file.wait_for(|file| !file.get_faults(remote, direction).cut).await);
}

enum Writer {
    Direct,
    /// A task writes to a second descriptor. It ends after the sender closes and the queue is empty.
    Queued(PollSender<Chunk>, JoinHandle<io::Result<()>>),
    Failed,
}

pub(super) struct FaultyStream {
    link: Link,
    fault_file: watch::Receiver<FaultFile>,
    outbound: DirectionState,
    inbound: DirectionState,
    writer: Writer,
    socket: Socket,
    received_chunks: VecDeque<Chunk>,
    /// Completes when the first of `received_chunks` may be delivered.
    delivery: Option<BoxFuture<'static, ()>>,
}

impl FaultyStream {
    pub fn new(socket: Socket, mut fault_file: watch::Receiver<FaultFile>, remote: &str) -> Self {
        fault_file.mark_changed();
        Self {
            link: Link { fault_file: fault_file.clone(), remote: remote.into() },
            fault_file,
            outbound: DirectionState::default(),
            inbound: DirectionState::default(),
            writer: Writer::Direct,
            socket,
            received_chunks: VecDeque::new(),
            delivery: None,
        }
    }

    fn refresh_faults(&mut self) {
        if self.fault_file.has_changed().unwrap_or(false) {
            let file = self.fault_file.borrow_and_update();
            self.outbound = DirectionState::new(&file, &self.link.remote, Direction::Outbound);
            self.inbound = DirectionState::new(&file, &self.link.remote, Direction::Inbound);
        }
    }

    /// Passes further writes to a task if an outbound fault is active.
    fn start_write_queue(&mut self) {
        self.refresh_faults();
        if self.outbound.is_active() && matches!(self.writer, Writer::Direct) {
            self.writer = self.socket.duplicate_descriptor().map_or(Writer::Failed, |socket| {
                let (sender, chunks) = mpsc::channel(MAX_QUEUED_CHUNKS);
                Writer::Queued(PollSender::new(sender), tokio::spawn(write_chunks(socket, chunks, self.link.clone())))
            });
        }
    }

    /// Prepares `self.writer` for one write: either direct, or with a reserved slot in the queue.
    fn poll_writer(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        loop {
            self.start_write_queue();
            let Writer::Queued(sender, task) = &mut self.writer else { return Poll::Ready(Ok(())) };
            if self.outbound.is_active() && ready!(sender.poll_reserve(context)).is_ok() {
                return self.outbound.poll_window(context).map(Ok);
            }
            sender.abort_send();
            sender.close();
            let result = ready!(task.poll_unpin(context));
            self.writer = Writer::Failed;
            result??;
            self.writer = Writer::Direct;
        }
    }

    /// Moves what the socket has received into `received_chunks`. A read error counts as the end of the stream.
    fn receive_chunks(&mut self, context: &mut Context<'_>) {
        let mut storage = [0; MAX_CHUNK_BYTES];
        while self.received_chunks.len() < MAX_QUEUED_CHUNKS
            && self.received_chunks.back().is_none_or(|chunk| !chunk.bytes.is_empty())
            && self.inbound.poll_window(context).is_ready()
        {
            let mut buffer = ReadBuf::new(&mut storage);
            if Pin::new(&mut self.socket).poll_read(context, &mut buffer).is_pending() {
                return;
            }
            self.received_chunks.push_back(self.inbound.create_chunk(Bytes::copy_from_slice(buffer.filled())));
        }
    }
}

async fn write_chunks(mut socket: Socket, mut chunks: mpsc::Receiver<Chunk>, link: Link) -> io::Result<()> {
    while let Some(chunk) = chunks.recv().await {
        link.clone().wait_until_deliverable(chunk.delivery_time, Direction::Outbound).await;
        if chunk.bytes.is_empty() { socket.shutdown().await } else { socket.write_all(&chunk.bytes).await }?;
    }
    // If the stream was dropped, returning closes the socket, which the remote must not see during a cut.
    link.wait_until_deliverable(Instant::now(), Direction::Outbound).await;
    Ok(())
}

impl AsyncRead for FaultyStream {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let stream = self.get_mut();
        stream.refresh_faults();
        if stream.inbound.is_active() {
            stream.receive_chunks(context);
        } else if stream.received_chunks.is_empty() {
            return Pin::new(&mut stream.socket).poll_read(context, buffer);
        }
        let Some(chunk) = stream.received_chunks.front_mut() else { return Poll::Pending };
        let delivery = stream.delivery.get_or_insert_with(|| {
            stream.link.clone().wait_until_deliverable(chunk.delivery_time, Direction::Inbound).boxed()
        });
        ready!(delivery.poll_unpin(context));
        stream.delivery = None;
        let byte_count = chunk.bytes.len().min(buffer.remaining());
        buffer.put_slice(&chunk.bytes[..byte_count]);
        chunk.bytes.advance(byte_count);
        if chunk.bytes.is_empty() {
            stream.received_chunks.pop_front();
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for FaultyStream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let stream = self.get_mut();
        ready!(stream.poll_writer(context))?;
        match &mut stream.writer {
            Writer::Direct => Pin::new(&mut stream.socket).poll_write_vectored(context, slices),
            Writer::Queued(sender, _) => {
                let mut bytes = Vec::new();
                for slice in slices {
                    bytes.extend_from_slice(&slice[..slice.len().min(MAX_CHUNK_BYTES - bytes.len())]);
                }
                let byte_count = bytes.len();
                if byte_count > 0 {
                    sender.send_item(stream.outbound.create_chunk(bytes.into())).map_err(create_broken_pipe_error)?;
                }
                Poll::Ready(Ok(byte_count))
            }
            Writer::Failed => Poll::Ready(Err(create_broken_pipe_error(()))),
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let stream = self.get_mut();
        ready!(stream.poll_writer(context))?;
        match &mut stream.writer {
            Writer::Direct => Pin::new(&mut stream.socket).poll_shutdown(context),
            Writer::Queued(sender, _) => Poll::Ready(
                sender.send_item(stream.outbound.create_chunk(Bytes::new())).map_err(create_broken_pipe_error),
            ),
            Writer::Failed => Poll::Ready(Ok(())),
        }
    }
}

fn create_broken_pipe_error<T>(_cause: T) -> io::Error {
    io::ErrorKind::BrokenPipe.into()
}

impl Drop for FaultyStream {
    /// Keeps the socket open while the outbound direction is cut.
    fn drop(&mut self) {
        if Handle::try_current().is_ok() {
            self.start_write_queue();
        }
    }
}
