//! The TLS handshakes of one listener.
//!
//! A handshake costs as much CPU time as dozens of calls, and thousands arrive together after a restart. They run on a
//! thread of their own, so they take no time from established connections. Few run at once, so that each finishes soon
//! instead of all timing out together (journal/connections.md).

use std::{io, pin::pin, sync::Arc, time::Duration};

use tokio::{io::Interest, net::TcpStream, sync::Semaphore, time::timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::task::AbortOnDropHandle;

use crate::{
    BackgroundRuntime, Role,
    connection::ByteStream,
    tls::{get_certificate_role, get_valid_certificate_name},
};

/// The time in which a new connection must complete the handshake of TLS, and again that of HTTP/2.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_HANDSHAKES: usize = 64;
/// A handshake that takes longer waits for its client, and gives up its permit.
const MAX_PERMIT_DURATION: Duration = Duration::from_millis(100);

pub(crate) struct HandshakeThread {
    runtime: BackgroundRuntime,
    permits: Semaphore,
}

/// A TLS stream, and what the certificate of its client states.
pub(crate) struct AuthenticatedStream {
    pub stream: Box<dyn ByteStream>,
    pub role: Role,
    pub certificate_name: Option<Arc<str>>,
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
    ) -> io::Result<AuthenticatedStream> {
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

async fn run_handshake(acceptor: TlsAcceptor, stream: Box<dyn ByteStream>) -> io::Result<AuthenticatedStream> {
    let stream = acceptor.accept(stream).await?;
    let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
    let certificate = certificate.ok_or_else(|| io::Error::other("no client certificate"))?;
    let (role, certificate_name) = (get_certificate_role(certificate)?, get_valid_certificate_name(certificate)?);
    Ok(AuthenticatedStream { stream: Box::new(stream), role, certificate_name })
}
