//! Suspends the reads of a socket that `h2` owns, while its writes continue.
//!
//! Tokio runs its tasks in the order of their wake-ups. With 1,000 readable sockets, each step of a call would wait for all of
//! them, and so would the shard and its peer links. So the sockets take turns, and a call waits only once (journal/clients/many-clients.md).

use std::{
    io::{self, IoSlice},
    mem,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
};

use futures::{FutureExt, future::BoxFuture};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use twinlog_net::Connection;

use super::call_scheduler::CallScheduler;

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
    /// Its rounds count the sockets that are read to their end.
    read_scheduler: Arc<CallScheduler>,
    /// The wait for the next turn. It starts at the end of the last one, so it delays no call while the node keeps up.
    next_turn: Option<BoxFuture<'static, ()>>,
    has_used_turn: bool,
}

impl LimitedSocket {
    /// The limit starts at `usize::MAX`.
    pub fn new(socket: Connection, read_scheduler: Arc<CallScheduler>) -> (Self, ReadLimit) {
        let limit = ReadLimit::default();
        (Self { socket, limit: limit.clone(), read_scheduler, next_turn: None, has_used_turn: false }, limit)
    }

    fn end_turn(&mut self) {
        if mem::take(&mut self.has_used_turn) && self.next_turn.is_none() && !self.read_scheduler.try_start_call() {
            let scheduler = self.read_scheduler.clone();
            self.next_turn = Some(async move { scheduler.wait_in_order().await }.boxed());
        }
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
        // A limited read has had a turn as a unary call, and its caller takes `Pending` for the end of the backlog.
        if let Some(next_turn) = self.next_turn.as_mut().filter(|_| remaining_bytes > usize::MAX / 2) {
            ready!(next_turn.poll_unpin(context));
            self.next_turn = None;
        }
        let result = Pin::new(&mut self.socket).poll_read(context, buffer);
        self.limit.record_read(buffer.filled().len() - filled_bytes);
        self.has_used_turn |= result.is_ready();
        if result.is_pending() {
            self.end_turn();
        }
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
