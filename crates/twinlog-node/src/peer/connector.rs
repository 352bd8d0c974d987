//! Dials and accepts peer connections, and runs their handshakes.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use futures::StreamExt;
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};
use twinlog_consensus::NodeId;
use twinlog_core::{Backoff, ClusterVersion};
use twinlog_net::{Connection, Listener, Network, Permission, ServerIdentity};
use twinlog_shard::ConnectionKind;

use super::{
    event::{PeerConnection, PeerEvent, PeerEventSender},
    handshake::{
        HandshakeError, Hello, PeerIdentity, accept_handshake, exchange_hellos, initiate_handshake, is_arbiter,
    },
};

/// Covers one retransmission of the SYN. A longer wait would follow the kernel's exponential backoff.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// When an outage ends, the pending dials of both nodes succeed together. The arbiter's gets this long to complete its
/// handshake, which cancels the other.
const ARBITER_PRECEDENCE: Duration = Duration::from_millis(50);
const MIN_REDIAL_DELAY: Duration = Duration::from_millis(2);
/// A restarted peer dials by itself, so this delay is not part of its recovery time.
const MAX_REDIAL_DELAY: Duration = Duration::from_millis(500);
/// The acceptor logs at most one failed handshake in this time.
const REJECTION_LOG_INTERVAL: Duration = Duration::from_secs(5);

/// Returns the current format version of the node.
pub(crate) type FormatVersionSource = Arc<dyn Fn() -> ClusterVersion + Send + Sync>;

/// What the dialing and accepting tasks share.
#[derive(Clone)]
pub(super) struct Connector {
    pub network: Network,
    pub identity: PeerIdentity,
    pub get_format_version: FormatVersionSource,
    pub send_event: PeerEventSender,
    /// Takes the connections for forwarded calls to the gRPC server.
    pub forwarding_connections: tokio::sync::mpsc::Sender<Connection>,
    pub is_refusing: Arc<AtomicBool>,
}

impl Connector {
    /// Waits for `delay`, then dials `address` until a handshake with `node_id` succeeds.
    pub async fn dial_peer(self, node_id: NodeId, kind: ConnectionKind, address: String, delay: Duration) {
        if !delay.is_zero() {
            sleep(delay).await;
        }
        let mut backoff = Backoff::new(MIN_REDIAL_DELAY, MAX_REDIAL_DELAY);
        let mut last_message = String::new();
        loop {
            let error = match self.connect_once(node_id, kind, &address).await {
                Ok(connection) => return self.report_connection(connection),
                Err(error) => error,
            };
            // Both kinds fail alike, so one of them reports.
            if kind == ConnectionKind::Replication {
                if matches!(&error, HandshakeError::Io(error) if error.kind() == io::ErrorKind::ConnectionRefused) {
                    (self.send_event)(PeerEvent::ConnectionRefused { node_id });
                }
                if error.to_string() != last_message && !is_disconnection(&error) {
                    last_message = error.to_string();
                    tracing::warn!(peer = node_id.0, address, %error, "cannot connect to the peer");
                }
            }
            backoff.record_failure();
            let delay = backoff.draw_delay(&mut rand::rng());
            sleep(delay).await;
        }
    }

    /// Reports which process answers at `address`. The handshake stays incomplete, so it replaces no link there.
    pub async fn identify_peer(self, node_id: NodeId, address: String) {
        let read_hello = async {
            let mut connection = self.network.connect(&address, ServerIdentity::Node).await?;
            exchange_hellos(&mut connection, self.create_hello(ConnectionKind::Replication), node_id).await
        };
        let hello = timeout(CONNECT_TIMEOUT, read_hello).await.ok().and_then(Result::ok);
        let boot_id = hello.map(|hello| hello.identity.boot_id);
        (self.send_event)(PeerEvent::PeerIdentified { node_id, boot_id });
    }

    fn create_hello(&self, kind: ConnectionKind) -> Hello {
        Hello { identity: self.identity, kind, format_version: (self.get_format_version)() }
    }

    async fn connect_once(
        &self,
        node_id: NodeId,
        kind: ConnectionKind,
        address: &str,
    ) -> Result<PeerConnection, HandshakeError> {
        let handshake_start_time = Instant::now();
        let connect = self.network.connect(address, ServerIdentity::Node);
        let mut connection = timeout(CONNECT_TIMEOUT, connect).await.map_err(io::Error::from)??;
        if !is_arbiter(self.identity.node_id, node_id) && handshake_start_time.elapsed() >= ARBITER_PRECEDENCE {
            sleep(ARBITER_PRECEDENCE).await;
        }
        let handshake = initiate_handshake(&mut connection, self.create_hello(kind), node_id);
        let peer = timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(io::Error::from)??;
        Ok(PeerConnection { connection, peer, handshake_start_time })
    }

    /// Accepts connections from any node of the cluster.
    pub async fn accept_peers(self, mut listener: Listener) {
        let mut handshakes = JoinSet::new();
        let mut next_log_time = Instant::now();
        loop {
            tokio::select! {
                Some(Ok(connection)) = listener.next() => {
                    if self.is_refusing.load(Ordering::Relaxed) {
                        continue;
                    }
                    let remote_address = connection.get_info().remote_address;
                    let handshake = self.clone().accept_once(connection);
                    handshakes.spawn(async move { (remote_address, handshake.await) });
                }
                Some(Ok((remote_address, result))) = handshakes.join_next() => match result {
                    Ok(Some(connection)) => self.report_connection(connection),
                    Ok(None) => {}
                    Err(error) if is_disconnection(&error) || Instant::now() < next_log_time => {}
                    Err(error) => {
                        next_log_time = Instant::now() + REJECTION_LOG_INTERVAL;
                        tracing::warn!(%remote_address, %error, "rejected a peer connection");
                    }
                },
                else => return,
            }
        }
    }

    /// Returns `None` for a connection that carries forwarded calls.
    async fn accept_once(self, mut connection: Connection) -> Result<Option<PeerConnection>, HandshakeError> {
        let handshake_start_time = Instant::now();
        connection.get_info().check_permission(Permission::Replicate).map_err(io::Error::other)?;
        let handshake = accept_handshake(&mut connection, self.identity, (self.get_format_version)());
        match timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(io::Error::from)? {
            Err(HandshakeError::ForwardingConnection) => {
                let _closed_if_stopping = self.forwarding_connections.try_send(connection);
                Ok(None)
            }
            result => Ok(Some(PeerConnection { connection, peer: result?, handshake_start_time })),
        }
    }

    fn report_connection(&self, connection: PeerConnection) {
        (self.send_event)(PeerEvent::Connected(Box::new(connection)));
    }
}

/// Returns whether the remote closed the connection, which is normal when both nodes dial at once.
fn is_disconnection(error: &HandshakeError) -> bool {
    use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
    matches!(error, HandshakeError::Io(error) if matches!(error.kind(), UnexpectedEof | ConnectionReset | BrokenPipe))
}
