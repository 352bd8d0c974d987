//! What the tasks of the transport report to its owner.

use std::{sync::Arc, time::Instant};

use twinlog_consensus::{BootId, NodeId};
use twinlog_net::Connection;
use twinlog_shard::{Input, LinkId};

use super::handshake::Hello;

/// Queues an event for `PeerTransport::handle_event`.
pub(crate) type PeerEventSender = Arc<dyn Fn(PeerEvent) + Send + Sync>;

/// A report from one of the transport's tasks.
#[expect(clippy::large_enum_variant, reason = "nearly every event is an input, which a box would allocate")]
pub(crate) enum PeerEvent {
    /// Goes to the shard unchanged.
    Input(Input),
    Connected(Box<PeerConnection>),
    ConnectionRefused {
        node_id: NodeId,
    },
    /// The store's metadata lists this process's address, or the store has not answered in time.
    OwnAddressChecked,
    /// The process at the listed address of `node_id` has `boot_id`, or has not answered.
    PeerIdentified {
        node_id: NodeId,
        boot_id: Option<BootId>,
    },
    LinkEnded {
        link_id: LinkId,
        reason: String,
    },
}

/// A connection that completed its handshake.
pub(crate) struct PeerConnection {
    pub(super) connection: Connection,
    pub(super) peer: Hello,
    pub(super) handshake_start_time: Instant,
}
