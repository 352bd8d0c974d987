//! Suspends the reads of a socket that `h2` owns, while its writes continue.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll},
};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use twinlog_net::Connection;

/// The number of bytes after which a [`LimitedSocket`] starts no further read.
#[derive(Clone)]
pub(super) struct ReadLimit(Arc<ReadState>);

struct ReadState {
    remaining_bytes: AtomicUsize,
    has_read_bytes: AtomicBool,
}

impl Default for ReadLimit {
    fn default() -> Self {
        Self(Arc::new(ReadState { remaining_bytes: usize::MAX.into(), has_read_bytes: false.into() }))
    }
}

impl ReadLimit {
    /// Wakes no task, so poll the connection after raising the limit.
    pub fn set_remaining_bytes(&self, byte_count: usize) {
        self.0.remaining_bytes.store(byte_count, Relaxed);
    }

    pub fn get_remaining_bytes(&self) -> usize {
        self.0.remaining_bytes.load(Relaxed)
    }

    pub fn record_read(&self, byte_count: usize) {
        self.set_remaining_bytes(self.get_remaining_bytes().saturating_sub(byte_count));
        if byte_count > 0 {
            self.0.has_read_bytes.store(true, Relaxed);
        }
    }

    /// Returns whether the socket has read any byte since the last call.
    pub fn take_read_flag(&self) -> bool {
        self.0.has_read_bytes.swap(false, Relaxed)
    }
}

pub(super) struct LimitedSocket {
    socket: Connection,
    limit: ReadLimit,
}

impl LimitedSocket {
    /// The limit starts at `usize::MAX`.
    pub fn new(socket: Connection) -> (Self, ReadLimit) {
        let limit = ReadLimit::default();
        (Self { socket, limit: limit.clone() }, limit)
    }
}

impl AsyncRead for LimitedSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (remaining_bytes, filled_bytes) = (self.limit.get_remaining_bytes(), buffer.filled().len());
        if remaining_bytes == 0 {
            return Poll::Pending;
        }
        let result = Pin::new(&mut self.socket).poll_read(context, buffer);
        self.limit.record_read(buffer.filled().len() - filled_bytes);
        result
    }
}

impl AsyncWrite for LimitedSocket {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
