//! A TCP socket that follows its task from one Tokio runtime to another.

use std::{
    io::{self, IoSlice},
    os::fd::AsFd,
    pin::Pin,
    task::{Context, Poll},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    runtime::{Handle, Id},
};

/// Registers with the runtime that polls it. Otherwise each packet would wake the thread of its first runtime too.
pub(crate) struct Socket {
    stream: TcpStream,
    runtime_id: Id,
}

impl Socket {
    /// `stream` must belong to the current runtime.
    pub fn new(stream: TcpStream) -> Self {
        Self { stream, runtime_id: Handle::current().id() }
    }

    /// Returns a second descriptor of the connection, in the current runtime.
    pub fn duplicate_descriptor(&self) -> io::Result<Self> {
        TcpStream::from_std(self.stream.as_fd().try_clone_to_owned()?.into()).map(Self::new)
    }

    fn get_stream(&mut self) -> Pin<&mut TcpStream> {
        // The old registration still works if the process has no descriptor left.
        if Handle::try_current().is_ok_and(|runtime| runtime.id() != self.runtime_id)
            && let Ok(socket) = self.duplicate_descriptor()
        {
            *self = socket;
        }
        Pin::new(&mut self.stream)
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.get_stream().poll_read(context, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.get_stream().poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.get_stream().poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_stream().poll_shutdown(context)
    }
}
