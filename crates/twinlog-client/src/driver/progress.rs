//! Reports the bytes that arrive on a connection. HTTP/2 shows only complete frames, which a slow link delays for seconds.

use std::io::{IoSlice, Result};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// A smaller read may have only control frames and empty replies, which do not delay a page.
const MIN_REPORTED_BYTES: usize = 512;
const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(10);

/// A connection that calls `on_progress` while it receives data.
pub struct ObservedConnection<F> {
    connection: twinlog_net::Connection,
    on_progress: F,
    next_report_time: Instant,
}

impl<F> ObservedConnection<F> {
    pub fn new(connection: twinlog_net::Connection, on_progress: F) -> Self {
        Self { connection, on_progress, next_report_time: Instant::now() }
    }
}

impl<F: Fn() + Unpin> AsyncRead for ObservedConnection<F> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<Result<()>> {
        let initial_bytes = buffer.filled().len();
        let poll = Pin::new(&mut self.connection).poll_read(context, buffer);
        if buffer.filled().len() - initial_bytes >= MIN_REPORTED_BYTES
            && let now = Instant::now()
            && now >= self.next_report_time
        {
            self.next_report_time = now + MIN_REPORT_INTERVAL;
            (self.on_progress)();
        }
        poll
    }
}

impl<F: Unpin> AsyncWrite for ObservedConnection<F> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<Result<usize>> {
        Pin::new(&mut self.connection).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<Result<usize>> {
        Pin::new(&mut self.connection).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.connection.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<()>> {
        Pin::new(&mut self.connection).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<()>> {
        Pin::new(&mut self.connection).poll_shutdown(context)
    }
}
