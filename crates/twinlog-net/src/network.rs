//! The credentials and injected faults of a process, and its outgoing connections.

use std::{fmt, io, net::SocketAddr, sync::Arc};

use tokio::net::{TcpSocket, TcpStream, lookup_host};

use crate::{Connection, ConnectionInfo, FaultInjector, NetError, Role, ServerIdentity, TlsOptions, tls::TlsContext};

/// Creates the listeners and connections of a process. Clones share their state.
///
/// The default has no TLS and no fault injection, and listens on loopback addresses only.
#[derive(Clone, Default)]
pub struct Network {
    pub(crate) tls: Option<Arc<TlsContext>>,
    pub(crate) faults: FaultInjector,
    pub(crate) is_insecure: bool,
}

impl Network {
    /// Loads the credentials that `tls` names, if any.
    pub fn new(tls: &TlsOptions) -> Result<Self, NetError> {
        Ok(Self { tls: TlsContext::load(tls)?.map(Arc::new), ..Self::default() })
    }

    /// Applies the link faults of `faults` to every later connection.
    pub fn with_faults(self, faults: FaultInjector) -> Self {
        Self { faults, ..self }
    }

    /// Sets whether a listener without TLS may use an address that is not a loopback address.
    pub fn with_insecure(self, is_insecure: bool) -> Self {
        Self { is_insecure, ..self }
    }

    /// Returns the fault injector of this process.
    pub fn get_faults(&self) -> &FaultInjector {
        &self.faults
    }

    /// Checks that this process's own certificate has the role `expected`, if TLS is on.
    pub fn check_own_role(&self, expected: Role) -> Result<(), NetError> {
        match &self.tls {
            Some(tls) if tls.role != Some(expected) => Err(NetError::InvalidTls(format!(
                "--tls-cert must be a certificate with the role {expected}, but its role is {}",
                tls.role.map_or("missing".into(), |role| role.to_string())
            ))),
            _ => Ok(()),
        }
    }

    /// Connects to `address` (`HOST:PORT`). The caller sets the timeout: across a cut, this never completes.
    pub async fn connect(&self, address: &str, identity: ServerIdentity) -> io::Result<Connection> {
        self.faults.traverse_outbound(address).await;
        self.faults.traverse_inbound(address).await;
        let socket = self.connect_socket(address).await?;
        socket.set_nodelay(true)?;
        let info = ConnectionInfo { remote_address: socket.peer_addr()?, role: None };
        let mut stream = self.faults.wrap_socket(socket, address);
        if let Some(tls) = &self.tls {
            stream = Box::new(tls.connector.connect(identity.get_server_name(address)?, stream).await?);
        }
        Ok(Connection { stream, info, _permit: None })
    }

    async fn connect_socket(&self, address: &str) -> io::Result<TcpStream> {
        let mut result = Err(io::Error::new(io::ErrorKind::NotFound, format!("{address} resolves to no IP address")));
        for remote_address in lookup_host(address).await? {
            let socket = if remote_address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            if self.faults.is_enabled() && remote_address.is_ipv4() && remote_address.ip().is_loopback() {
                bind_member_source(&socket);
            }
            result = socket.connect(remote_address).await.and_then(reject_self_connection);
            if result.is_ok() {
                break;
            }
        }
        result
    }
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
