//! The handshake of a peer connection.
//!
//! Either node of a pair may dial, so the node with the lower ID arbitrates:
//! 1. The dialer sends a [`Hello`], and the acceptor answers with its own.
//! 2. The node with the higher ID sends [`READY`]. So a connection that its dialer abandoned in the backlog of a
//!    paused process never replaces a working one.
//! 3. The arbiter sends [`ADOPTED`] if it uses the connection, and otherwise closes it.
//!
//! A node can use the format versions from that of its cluster metadata to the newest one of its release. Its hello
//! names the lower bound, and the receiver checks that against its own upper bound. So a connection exists only if the
//! two ranges overlap. A hello ends with its checksum.

use std::io;

use bytes::{Buf, BufMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use twinlog_consensus::{BootId, NodeId, StorageId};
use twinlog_core::{ClusterVersion, UnsupportedFormatVersion};
use twinlog_shard::ConnectionKind;
use twinlog_storage::compute_checksum;

const MAGIC: [u8; 8] = *b"TWINPEER";
/// Takes the place of a hello on a connection that then carries forwarded calls, as if it had reached the client port.
pub(crate) const FORWARDING_MAGIC: [u8; 8] = *b"TWINCALL";
/// The version of the handshake and of the length prefix.
const TRANSPORT_VERSION: u32 = 1;
const HELLO_BODY_BYTES: usize = 29;
const READY: u8 = b'R';
const ADOPTED: u8 = b'A';

/// Identifies the process at one end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PeerIdentity {
    pub cluster_id: u64,
    pub node_id: NodeId,
    pub storage_id: StorageId,
    pub boot_id: BootId,
}

/// The first message in each direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Hello {
    pub identity: PeerIdentity,
    pub kind: ConnectionKind,
    /// The oldest version that the sender can still use.
    pub format_version: ClusterVersion,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum HandshakeError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the remote does not speak the peer protocol; check peer_address, and that both nodes use TLS or neither")]
    WrongMagic,
    #[error("the connection is for forwarded calls")]
    ForwardingConnection,
    #[error("the peer's transport version is {0}, expected {TRANSPORT_VERSION}")]
    WrongTransportVersion(u32),
    #[error("the peer's {0}; upgrade this node")]
    UnsupportedFormatVersion(#[from] UnsupportedFormatVersion),
    #[error(
        "the peer runs at format version {0}; upgrade the cluster to release 0.4 and run `twinlog cluster \
         finalize-upgrade` first, or stop the peer, upgrade it and run `twinlog migrate` on its data_dir"
    )]
    ObsoleteFormatVersion(u32),
    #[error("the peer belongs to cluster {actual:016x}, expected {expected:016x}")]
    WrongCluster { actual: u64, expected: u64 },
    #[error("the peer is node {actual}, expected node {expected}")]
    WrongNode { actual: NodeId, expected: NodeId },
    #[error("the peer has this node's own node_id {0}")]
    DuplicateNodeId(NodeId),
    #[error("the peer sent the invalid handshake byte {0:#04x}")]
    InvalidByte(u8),
    #[error("the checksum of the peer's hello does not match")]
    ChecksumMismatch,
}

fn encode_header(format_version: ClusterVersion) -> Vec<u8> {
    [&MAGIC[..], &TRANSPORT_VERSION.to_be_bytes(), &format_version.get_number().to_be_bytes()].concat()
}

impl Hello {
    async fn send_to(self, stream: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        let mut bytes = encode_header(self.format_version);
        bytes.put_u64(self.identity.cluster_id);
        bytes.put_u32(self.identity.node_id.0);
        bytes.put_u64(self.identity.storage_id.0);
        bytes.put_u64(self.identity.boot_id.0);
        bytes.put_u8(u8::from(self.kind == ConnectionKind::Bulk));
        bytes.put_u32(compute_checksum(&bytes));
        send_bytes(stream, &bytes).await
    }

    async fn receive_from(stream: &mut (impl AsyncRead + Unpin), own: PeerIdentity) -> Result<Self, HandshakeError> {
        match stream.read_u64().await?.to_be_bytes() {
            MAGIC => {}
            FORWARDING_MAGIC => return Err(HandshakeError::ForwardingConnection),
            _ => return Err(HandshakeError::WrongMagic),
        }
        let transport_version = stream.read_u32().await?;
        if transport_version != TRANSPORT_VERSION {
            return Err(HandshakeError::WrongTransportVersion(transport_version));
        }
        let format_version = match stream.read_u32().await? {
            number if number < ClusterVersion::OLDEST.get_number() => {
                return Err(HandshakeError::ObsoleteFormatVersion(number));
            }
            number => number.try_into()?,
        };
        let mut body = [0; HELLO_BODY_BYTES];
        stream.read_exact(&mut body).await?;
        let mut body = &body[..];
        if stream.read_u32().await? != compute_checksum(&[&encode_header(format_version), body].concat()) {
            return Err(HandshakeError::ChecksumMismatch);
        }
        let identity = PeerIdentity {
            cluster_id: body.get_u64(),
            node_id: NodeId(body.get_u32()),
            storage_id: StorageId(body.get_u64()),
            boot_id: BootId(body.get_u64()),
        };
        if identity.cluster_id != own.cluster_id {
            return Err(HandshakeError::WrongCluster { actual: identity.cluster_id, expected: own.cluster_id });
        }
        if identity.node_id == own.node_id {
            return Err(HandshakeError::DuplicateNodeId(own.node_id));
        }
        match body.get_u8() {
            0 => Ok(Self { identity, kind: ConnectionKind::Replication, format_version }),
            1 => Ok(Self { identity, kind: ConnectionKind::Bulk, format_version }),
            byte => Err(HandshakeError::InvalidByte(byte)),
        }
    }
}

/// Runs the dialer's side, up to the arbiter's decision, and returns the peer's hello.
pub(crate) async fn initiate_handshake(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    own: Hello,
    expected_node_id: NodeId,
) -> Result<Hello, HandshakeError> {
    let peer = exchange_hellos(stream, own, expected_node_id).await?;
    confirm_connection(stream, own.identity, peer.identity).await?;
    Ok(peer)
}

/// Runs the dialer's side of step 1, and returns the peer's hello.
pub(crate) async fn exchange_hellos(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    own: Hello,
    expected_node_id: NodeId,
) -> Result<Hello, HandshakeError> {
    own.send_to(stream).await?;
    let peer = Hello::receive_from(stream, own.identity).await?;
    let identity = peer.identity;
    if identity.node_id != expected_node_id {
        return Err(HandshakeError::WrongNode { actual: identity.node_id, expected: expected_node_id });
    }
    Ok(Hello { kind: own.kind, ..peer })
}

/// Runs the acceptor's side, up to the arbiter's decision, and returns the peer's hello.
pub(crate) async fn accept_handshake(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    own: PeerIdentity,
    format_version: ClusterVersion,
) -> Result<Hello, HandshakeError> {
    let peer = Hello::receive_from(stream, own).await?;
    Hello { identity: own, kind: peer.kind, format_version }.send_to(stream).await?;
    confirm_connection(stream, own, peer.identity).await?;
    Ok(peer)
}

/// Sends the arbiter's decision to use the connection.
pub(crate) async fn announce_adoption(stream: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
    send_bytes(stream, &[ADOPTED]).await
}

/// Returns whether the node `own` decides which connection to `peer` is used.
pub(crate) fn is_arbiter(own: NodeId, peer: NodeId) -> bool {
    own < peer
}

async fn confirm_connection(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    own: PeerIdentity,
    peer: PeerIdentity,
) -> Result<(), HandshakeError> {
    let expected_byte = if is_arbiter(own.node_id, peer.node_id) {
        READY
    } else {
        send_bytes(stream, &[READY]).await?;
        ADOPTED
    };
    let byte = stream.read_u8().await?;
    if byte == expected_byte { Ok(()) } else { Err(HandshakeError::InvalidByte(byte)) }
}

async fn send_bytes(stream: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> io::Result<()> {
    stream.write_all(bytes).await?;
    stream.flush().await
}
