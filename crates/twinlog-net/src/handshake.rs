//! The TLS handshakes of one listener.
//!
//! A handshake costs as much CPU time as dozens of calls, and thousands arrive together after a restart. They run on a
//! thread of their own, so they take no time from established connections. Few run at once, so that each finishes soon
//! instead of all timing out together (journal/node/connections.md).

use std::{io, pin::pin, time::Duration};

use tokio::{
    io::{AsyncReadExt, Interest},
    net::TcpStream,
    sync::Semaphore,
    time::timeout,
};
use tokio_rustls::{TlsAcceptor, TlsStream};
use tokio_util::task::AbortOnDropHandle;

use crate::{BackgroundRuntime, connection::ByteStream};

/// The time in which a new connection must complete the handshake of TLS, and again that of HTTP/2.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_HANDSHAKES: usize = 64;
/// A handshake that takes longer waits for its client, and gives up its permit.
const MAX_PERMIT_DURATION: Duration = Duration::from_millis(100);
/// A refused client has this long to read the TLS alert. Closing at once would fail its first write, and hide the cause.
const ALERT_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_DISCARDED_BYTES: u64 = 64 << 10;

pub(crate) struct HandshakeThread {
    runtime: BackgroundRuntime,
    permits: Semaphore,
}

impl HandshakeThread {
    pub fn start() -> io::Result<Self> {
        Ok(Self {
            runtime: BackgroundRuntime::start("handshake", 1, Duration::ZERO)?,
            permits: Semaphore::new(MAX_CONCURRENT_HANDSHAKES),
        })
    }

    /// Runs the handshake on `wrap_socket(socket)`. The socket stays registered with the caller's runtime.
    pub async fn authenticate_client(
        &self,
        acceptor: TlsAcceptor,
        socket: TcpStream,
        wrap_socket: impl FnOnce(TcpStream) -> Box<dyn ByteStream>,
    ) -> io::Result<TlsStream<Box<dyn ByteStream>>> {
        socket.readable().await?;
        let permit = self.permits.acquire().await;
        if socket.ready(Interest::READABLE).await?.is_read_closed() {
            return Err(io::Error::other("the client has closed the connection"));
        }
        let handshake = self.runtime.get_handle().spawn(run_handshake(acceptor, wrap_socket(socket)));
        let mut handshake = pin!(AbortOnDropHandle::new(handshake));
        let result = timeout(MAX_PERMIT_DURATION, &mut handshake).await;
        drop(permit);
        match result {
            Ok(result) => result?,
            Err(_) => handshake.await?,
        }
    }
}

async fn run_handshake(
    acceptor: TlsAcceptor,
    stream: Box<dyn ByteStream>,
) -> io::Result<TlsStream<Box<dyn ByteStream>>> {
    match acceptor.accept(stream).into_fallible().await {
        Ok(stream) => Ok(stream.into()),
        Err((error, stream)) => {
            let mut unread_bytes = stream.take(MAX_DISCARDED_BYTES);
            let _closed = timeout(ALERT_TIMEOUT, tokio::io::copy(&mut unread_bytes, &mut tokio::io::sink())).await;
            Err(error)
        }
    }
}
