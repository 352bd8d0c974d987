//! The credentials and injected faults of a process, and its outgoing connections.

use std::{fmt, io, net::SocketAddr, sync::Arc, time::Duration};

use futures::stream::{FuturesUnordered, StreamExt};
use rustix::net::sockopt;
use tokio::{
    net::{TcpSocket, TcpStream},
    time::timeout,
};

use crate::{
    Connection, ConnectionInfo, FaultInjector, NetError, Role, ServerIdentity, TlsOptions,
    credentials::Credentials,
    resolver::Resolver,
    tls::{TlsContext, explain_handshake_error},
};

/// How long a connection attempt may be silent before one to the next address joins it.
const ATTEMPT_DELAY: Duration = Duration::from_millis(50);

/// Creates the listeners and connections of a process. Clones share their state.
///
/// The default has no TLS and no fault injection, and listens on loopback addresses only.
#[derive(Clone, Default)]
pub struct Network {
    pub(crate) tls: Option<Arc<Credentials>>,
    pub(crate) faults: FaultInjector,
    pub(crate) is_insecure: bool,
    resolver: Arc<Resolver>,
    user_agent: Option<Arc<str>>,
}

impl Network {
    /// Loads the credentials that `tls` names, if any, and again whenever their files change.
    pub fn new(tls: &TlsOptions) -> Result<Self, NetError> {
        Ok(Self { tls: Credentials::load_and_watch(tls)?, ..Self::default() })
    }

    /// Applies the link faults of `faults` to every later connection.
    pub fn with_faults(self, faults: FaultInjector) -> Self {
        Self { faults, ..self }
    }

    /// Sets whether a listener without TLS may use an address that is not a loopback address.
    pub fn with_insecure(self, is_insecure: bool) -> Self {
        Self { is_insecure, ..self }
    }

    /// Sets the user agent of the client library's calls.
    pub fn with_user_agent(self, user_agent: String) -> Self {
        Self { user_agent: Some(user_agent.into()), ..self }
    }

    /// Returns the user agent of the client library's calls, unless that is the default.
    pub fn get_user_agent(&self) -> Option<&str> {
        self.user_agent.as_deref()
    }

    /// Returns the fault injector of this process.
    pub fn get_faults(&self) -> &FaultInjector {
        &self.faults
    }

    /// Returns the Unix time at which this process's certificate or its CA expires, or 0 if TLS is off.
    pub fn get_certificate_expiry_s(&self) -> u64 {
        self.get_tls_context().map_or(0, |tls| tls.validity.end.as_secs())
    }

    /// Returns the number of certificates in the loaded revocation lists.
    pub fn count_revoked_certificates(&self) -> u64 {
        self.tls
            .as_ref()
            .map_or(0, |credentials| credentials.get_context().authorities.revoked_certificate_count as u64)
    }

    pub(crate) fn get_tls_context(&self) -> Option<Arc<TlsContext>> {
        self.tls.as_deref().map(Credentials::get_context)
    }

    /// Checks that this process's own certificate has the role `expected`, if TLS is on.
    pub fn check_own_role(&self, expected: Role) -> Result<(), NetError> {
        match self.get_tls_context() {
            Some(tls) if tls.role != Some(expected) => Err(NetError::InvalidTls(format!(
                "--tls-cert must be a certificate with the role {expected}, but its role is {}",
                tls.role.map_or("missing".into(), |role| role.to_string())
            ))),
            _ => Ok(()),
        }
    }

    /// Returns the IP addresses of `address` (`HOST:PORT`), or its previous ones if DNS is slow or fails. A caller with a
    /// short timeout and no retry calls this before [`Self::connect`], which then waits for no name server.
    pub async fn resolve_address(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        self.resolver.resolve_address(address).await
    }

    /// Each DNS lookup takes a thread.
    pub const MAX_CONCURRENT_LOOKUPS: usize = 8;

    /// Runs until each of `addresses` has been resolved once, so that no failover waits for DNS.
    pub async fn resolve_new_addresses(&self, addresses: Vec<String>) {
        self.resolver.resolve_new_addresses(addresses, Self::MAX_CONCURRENT_LOOKUPS).await;
    }

    /// Connects to `address` (`HOST:PORT`). The caller sets the timeout: across a cut, this never completes.
    pub async fn connect(&self, address: &str, identity: ServerIdentity) -> io::Result<Connection> {
        self.start_tls(self.connect_without_tls(address).await?, address, identity).await
    }

    /// The first step of [`Self::connect`], for a caller that has a timeout for each.
    pub async fn connect_without_tls(&self, address: &str) -> io::Result<Connection> {
        self.faults.traverse_outbound(address).await;
        self.faults.traverse_inbound(address).await;
        let remote_addresses = self.resolve_address(address).await?;
        let socket = self.connect_to_any(&remote_addresses).await?;
        socket.set_nodelay(true)?;
        enable_keepalive(&socket)?;
        let info = ConnectionInfo { remote_address: socket.peer_addr()?, role: None, certificate_name: None };
        Ok(Connection {
            stream: self.faults.wrap_socket(socket, address),
            info,
            closing: Default::default(),
            _permit: None,
        })
    }

    /// The second step of [`Self::connect`]. It does nothing if TLS is off.
    pub async fn start_tls(
        &self,
        mut connection: Connection,
        address: &str,
        identity: ServerIdentity,
    ) -> io::Result<Connection> {
        if let Some(credentials) = self.tls.clone() {
            let (tls, server_name) = (credentials.get_context(), identity.get_server_name(address)?);
            let handshake = tls.get_connector(address).connect(server_name.clone(), connection.stream);
            let stream = handshake.await.map_err(explain_handshake_error)?.into();
            let remote_address = connection.info.remote_address;
            let stream = credentials.guard_stream(&tls.authorities, stream, Some(server_name), remote_address)?;
            connection.closing = stream.get_closing_token();
            connection.stream = Box::new(stream);
        }
        Ok(connection)
    }

    /// Returns a plain socket to the first of `remote_addresses` that accepts. The attempts start in order and
    /// overlap, so an address that drops packets costs little time. The caller sets the timeout.
    pub async fn connect_to_any(&self, remote_addresses: &[SocketAddr]) -> io::Result<TcpStream> {
        let mut attempts = FuturesUnordered::new();
        let mut last_error = io::Error::new(io::ErrorKind::NotFound, "the host has no IP address");
        for remote_address in remote_addresses {
            attempts.push(self.connect_socket(*remote_address));
            match timeout(ATTEMPT_DELAY, attempts.next()).await {
                Ok(Some(Ok(socket))) => return Ok(socket),
                Ok(Some(Err(error))) => last_error = error,
                Ok(None) | Err(_) => {}
            }
        }
        while let Some(result) = attempts.next().await {
            match result {
                Ok(socket) => return Ok(socket),
                Err(error) => last_error = error,
            }
        }
        Err(last_error)
    }

    async fn connect_socket(&self, remote_address: SocketAddr) -> io::Result<TcpStream> {
        let socket = if remote_address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        if self.faults.is_enabled() && remote_address.is_ipv4() && remote_address.ip().is_loopback() {
            bind_member_source(&socket);
        }
        socket.connect(remote_address).await.and_then(reject_self_connection)
    }
}

/// Makes a restarted machine reset a connection that only waits, as in a handshake. Silence ends it only after minutes.
fn enable_keepalive(socket: &TcpStream) -> rustix::io::Result<()> {
    const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(3);
    const MAX_PROBE_COUNT: u32 = 100;
    sockopt::set_tcp_keepidle(socket, KEEPALIVE_INTERVAL)?;
    sockopt::set_tcp_keepintvl(socket, KEEPALIVE_INTERVAL)?;
    sockopt::set_tcp_keepcnt(socket, MAX_PROBE_COUNT)?;
    sockopt::set_socket_keepalive(socket, true)
}

/// Marks a loopback connection as one whose faults the dialer applies.
#[cfg(target_os = "linux")]
fn bind_member_source(socket: &TcpSocket) {
    // Without this option, `bind` would reserve one of the machine's ephemeral ports for all destinations.
    let result = nix::sys::socket::setsockopt(socket, nix::sys::socket::sockopt::IpBindAddressNoPort, &true);
    if let Err(error) = result
        .map_err(io::Error::from)
        .and_then(|()| socket.bind(SocketAddr::new(crate::fault::MEMBER_SOURCE_ADDRESS, 0)))
    {
        tracing::warn!(%error, "cannot bind the source address, so faults for clients also apply to this connection");
    }
}

/// Other systems have one loopback address, so faults for clients also apply to connections between members.
#[cfg(not(target_os = "linux"))]
fn bind_member_source(_socket: &TcpSocket) {}

/// TCP connects a socket to itself if the kernel draws the port of a stopped local server as the source port.
fn reject_self_connection(socket: TcpStream) -> io::Result<TcpStream> {
    if socket.local_addr()? == socket.peer_addr()? {
        socket.set_zero_linger()?;
        return Err(io::ErrorKind::ConnectionRefused.into());
    }
    Ok(socket)
}

impl fmt::Debug for Network {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Network").field("uses_tls", &self.tls.is_some()).finish_non_exhaustive()
    }
}
