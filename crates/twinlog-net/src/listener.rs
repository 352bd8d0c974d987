//! Listeners: the loopback rule, connection limits and TLS handshakes.

use std::{
    io,
    net::SocketAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::{Duration, Instant},
};

use futures::{Stream, TryStreamExt};
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream, lookup_host},
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_io_timeout::TimeoutReader;

use crate::{
    Connection, ConnectionInfo, NetError, Network, SERVER_KEEPALIVE_INTERVAL,
    accept_queue::AcceptQueue,
    connection_limits::{ConnectionLimits, ConnectionPermit},
    fault::{CLIENTS_REMOTE, MEMBER_SOURCE_ADDRESS},
    handshake::{HANDSHAKE_TIMEOUT, HandshakeThread},
    parse_address,
    socket::Socket,
    tls::{get_certificate_name, get_certificate_role},
};

const LISTEN_BACKLOG: u32 = 4096;
/// The pause after `accept` fails, such as for lack of file descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(20);
/// A listener logs at most one rejected connection in this time.
const REJECTION_LOG_INTERVAL: Duration = Duration::from_secs(1);

/// A stream of authenticated connections. It closes those that are not taken within a few seconds.
/// Dropping it closes the listening socket.
pub struct Listener {
    network: Network,
    local_address: SocketAddr,
    connections: Arc<AcceptQueue>,
    _accept_task: JoinSet<()>,
}

impl Listener {
    /// Returns the network that has created this listener.
    pub fn get_network(&self) -> &Network {
        &self.network
    }

    /// Returns the bound address, with the port that the kernel chose if the requested one was 0.
    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Ends each connection that receives nothing for longer than a gRPC server waits for the answer to a ping. Such a
    /// server sends pings only after the client's first frames, and none on HTTP/1.
    pub fn close_silent_connections(self) -> impl Stream<Item = io::Result<Connection>> {
        self.map_ok(|connection| {
            let mut stream = TimeoutReader::new(connection.stream);
            stream.set_timeout(Some(2 * SERVER_KEEPALIVE_INTERVAL));
            Connection { stream: Box::new(Box::pin(stream)), ..connection }
        })
    }
}

impl Stream for Listener {
    type Item = io::Result<Connection>;

    fn poll_next(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.connections.poll_connection(context).map(|connection| Some(Ok(connection)))
    }
}

impl Network {
    /// Listens on `address` (`HOST:PORT`). Without TLS it must be a loopback address, unless the network is insecure.
    pub async fn listen(&self, address: &str, limits: ConnectionLimits) -> Result<Listener, NetError> {
        let socket_address = self.check_listen_address(address).await?;
        let create_error = |cause| NetError::Listen { address: address.into(), cause };
        let (socket, local_address) = bind_socket(socket_address).map_err(create_error)?;
        let handshake_thread = self.tls.is_some().then(HandshakeThread::start).transpose().map_err(create_error)?;
        if let Some(credentials) = &self.tls {
            credentials.has_listener.store(true, std::sync::atomic::Ordering::Relaxed);
        }
        let authenticator = Arc::new(Authenticator { network: self.clone(), handshake_thread });
        let connections = Arc::<AcceptQueue>::default();
        let mut accept_task = JoinSet::new();
        accept_task.spawn(accept_connections(authenticator, socket, limits, connections.clone()));
        Ok(Listener { network: self.clone(), local_address, connections, _accept_task: accept_task })
    }

    /// Resolves `address`, and checks that this network may listen on it.
    pub async fn check_listen_address(&self, address: &str) -> Result<SocketAddr, NetError> {
        let socket_address = resolve_listen_address(address).await?;
        match self.get_tls_context() {
            Some(tls) if tls.acceptor.is_none() => {
                Err(NetError::InvalidTls("a server needs --tls-cert and --tls-key".into()))
            }
            None if !socket_address.ip().is_loopback() && !self.is_insecure => {
                Err(NetError::InsecureListener { address: socket_address })
            }
            _ => Ok(socket_address),
        }
    }
}

struct Authenticator {
    network: Network,
    handshake_thread: Option<HandshakeThread>,
}

impl Authenticator {
    async fn authenticate_connection(&self, socket: TcpStream, permit: ConnectionPermit) -> io::Result<Connection> {
        socket.set_nodelay(true)?;
        let remote_address = socket.peer_addr()?;
        // A cluster member applies the faults of the connections that it opens.
        let wrap_socket = |socket| match remote_address.ip() {
            MEMBER_SOURCE_ADDRESS => Box::new(Socket::new(socket)),
            _ => self.network.faults.wrap_socket(socket, CLIENTS_REMOTE),
        };
        let mut info = ConnectionInfo { remote_address, role: None, certificate_name: None };
        let Some((thread, credentials)) = self.handshake_thread.as_ref().zip(self.network.tls.clone()) else {
            return Ok(Connection {
                stream: wrap_socket(socket),
                info,
                closing: Default::default(),
                _permit: Some(permit),
            });
        };
        let tls = credentials.get_context();
        let acceptor = tls.acceptor.clone().ok_or_else(|| io::Error::other("the server has no certificate"))?;
        let stream = timeout(HANDSHAKE_TIMEOUT, thread.authenticate_client(acceptor, socket, wrap_socket)).await??;
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let certificate = certificate.ok_or_else(|| io::Error::other("no client certificate"))?;
        (info.role, info.certificate_name) =
            (Some(get_certificate_role(certificate)?), get_certificate_name(certificate)?);
        let stream = credentials.guard_stream(&tls.authorities, stream, None, remote_address)?;
        Ok(Connection { closing: stream.get_closing_token(), stream: Box::new(stream), info, _permit: Some(permit) })
    }
}

async fn resolve_listen_address(address: &str) -> Result<SocketAddr, NetError> {
    let resolved = lookup_host(parse_address(address)?).await;
    resolved
        .and_then(|mut addresses| addresses.next().ok_or_else(|| io::Error::other("the host has no IP address")))
        .map_err(|cause| NetError::Listen { address: address.into(), cause })
}

fn bind_socket(address: SocketAddr) -> io::Result<(TcpListener, SocketAddr)> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    let local_address = socket.local_addr()?;
    Ok((socket.listen(LISTEN_BACKLOG)?, local_address))
}

async fn accept_connections(
    authenticator: Arc<Authenticator>,
    listener: TcpListener,
    limits: ConnectionLimits,
    queue: Arc<AcceptQueue>,
) {
    let counts = Arc::default();
    let mut handshakes = JoinSet::new();
    let mut next_log_time = Instant::now();
    loop {
        let rejection = tokio::select! {
            accepted = listener.accept() => match accepted {
                Ok((socket, remote_address)) => match ConnectionPermit::acquire(&counts, remote_address.ip(), limits) {
                    Ok(permit) => {
                        let (authenticator, queue) = (authenticator.clone(), queue.clone());
                        handshakes.spawn(async move {
                            match authenticator.authenticate_connection(socket, permit).await {
                                Ok(connection) => {
                                    queue.push_connection(connection);
                                    None
                                }
                                // A check of the port closes its connection without a handshake.
                                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => None,
                                Err(error) => Some(format!("the handshake with {remote_address} failed: {error}")),
                            }
                        });
                        None
                    }
                    Err(reason) => Some(reason),
                },
                Err(error) => {
                    sleep(ACCEPT_RETRY_DELAY).await;
                    Some(error.to_string())
                }
            },
            Some(result) = handshakes.join_next() => result.ok().flatten(),
            Some(()) = queue.close_expired_connections() => None,
        };
        if let Some(reason) = rejection.filter(|_| Instant::now() >= next_log_time) {
            next_log_time = Instant::now() + REJECTION_LOG_INTERVAL;
            tracing::warn!(%reason, "rejected a connection");
        }
    }
}
