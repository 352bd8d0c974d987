//! An established byte stream.

use std::{
    io::{self, IoSlice},
    net::SocketAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_util::sync::CancellationToken;
use tonic::transport::server::Connected;

use crate::{Permission, PermissionDenied, Role, connection_limits::ConnectionPermit};

pub(crate) const ADMIN_LOG_TARGET: &str = "twinlog::admin";

/// A byte stream of any layer.
pub(crate) trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> ByteStream for T {}

/// Describes the remote end of a connection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConnectionInfo {
    pub remote_address: SocketAddr,
    /// The role of the client's certificate. `None` on an outgoing connection, and without TLS, where every
    /// request is allowed.
    pub role: Option<Role>,
    /// The common name of the client's certificate.
    pub certificate_name: Option<Arc<str>>,
}

impl ConnectionInfo {
    /// Logs that the remote end has requested `action`, whatever the log level is.
    pub fn log_admin_action(&self, action: &str) {
        let (caller, role) = (self.certificate_name.as_deref(), self.role.map(|role| role.to_string()));
        let address = self.remote_address;
        tracing::info!(target: ADMIN_LOG_TARGET, caller, role, %address, action, "administrative action");
    }

    /// Checks that the remote end may make the requests of `permission`.
    pub fn check_permission(&self, permission: Permission) -> Result<(), PermissionDenied> {
        match self.role {
            Some(role) if !role.has_permission(permission) => Err(PermissionDenied { role, permission }),
            _ => Ok(()),
        }
    }
}

/// A TCP connection with `TCP_NODELAY`, after its TLS handshake if TLS is on. Writes need a flush.
pub struct Connection {
    pub(crate) stream: Box<dyn ByteStream>,
    pub(crate) info: ConnectionInfo,
    pub(crate) closing: CancellationToken,
    /// Counts an accepted connection toward its listener's limits.
    pub(crate) _permit: Option<ConnectionPermit>,
}

impl Connection {
    /// Returns the description of the remote end.
    pub fn get_info(&self) -> &ConnectionInfo {
        &self.info
    }

    /// Completes once the remote certificate is no longer valid. The connection fails about a second later.
    pub fn wait_for_invalid_certificate(&self) -> impl Future<Output = ()> + use<> {
        self.closing.clone().cancelled_owned()
    }
}

impl Connected for Connection {
    type ConnectInfo = ConnectionInfo;

    fn connect_info(&self) -> ConnectionInfo {
        self.info.clone()
    }
}

impl AsyncRead for Connection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for Connection {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
