//! The peer transport: one connection per peer node and kind, replaced whenever it ends.

mod connector;
mod event;
mod handshake;
mod link;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, HashMap},
    sync::atomic::Ordering,
    time::{Duration, Instant},
};

use bytes::Bytes;
use tokio_util::task::AbortOnDropHandle;
use twinlog_consensus::{BootId, NodeId};
use twinlog_core::Backoff;
use twinlog_net::{Listener, Network};
use twinlog_shard::{ConnectionKind, Input, LinkId};

use self::{
    connector::{Connector, FormatVersionSource},
    event::{PeerConnection, PeerEventSender},
    handshake::is_arbiter,
    link::{FrameSender, LinkTask},
};
pub(crate) use self::{
    event::PeerEvent,
    handshake::{FORWARDING_MAGIC, PeerIdentity},
};

/// Simultaneous dials can close each other's connection. If both nodes then redialed at once, that would repeat for ever.
/// So the replacement of a link that was younger than this waits for a random time, up to [`MAX_REDIAL_JITTER`].
const STABLE_LINK_AGE: Duration = Duration::from_secs(1);
const MAX_REDIAL_JITTER: Duration = Duration::from_millis(20);
/// After this many such links in a row the jitter doubles, up to [`MAX_REJECTED_REDIAL_JITTER`]. A peer that is connected
/// to another process of this node closes each connection after its handshake.
const MAX_FAST_REDIAL_COUNT: u32 = 8;
const MAX_REJECTED_REDIAL_JITTER: Duration = Duration::from_millis(500);

/// A peer node and a kind. Each has at most one link.
type Route = (NodeId, ConnectionKind);

struct Link {
    route: Route,
    boot_id: BootId,
    adoption_time: Instant,
    sender: FrameSender,
    _task: AbortOnDropHandle<()>,
}

/// Owns the peer connections of a node. Dropping it closes them and the listener.
pub(crate) struct PeerTransport {
    connector: Connector,
    /// The nodes that this node dials.
    peer_addresses: BTreeMap<NodeId, String>,
    links: HashMap<LinkId, Link, foldhash::fast::FixedState>,
    link_ids: BTreeMap<Route, LinkId>,
    dial_tasks: BTreeMap<Route, AbortOnDropHandle<()>>,
    next_link_id: u64,
    /// The consecutive links of each route that ended before [`STABLE_LINK_AGE`].
    short_link_counts: BTreeMap<Route, u32>,
    /// The nodes for which a second process has dialed, and whose listed address is being asked for its boot ID.
    identification_tasks: BTreeMap<NodeId, AbortOnDropHandle<()>>,
    is_own_address_checked: bool,
    are_links_requested: bool,
    /// Set until the transport opens its links.
    idle_listener: Option<Listener>,
    _accept_task: Option<AbortOnDropHandle<()>>,
}

impl PeerTransport {
    /// Creates a transport that neither accepts nor dials before [`Self::open_links`].
    pub fn new(
        network: Network,
        identity: PeerIdentity,
        get_format_version: FormatVersionSource,
        listener: Listener,
        send_event: PeerEventSender,
        forwarding_connections: tokio::sync::mpsc::Sender<twinlog_net::Connection>,
    ) -> Self {
        let connector = Connector {
            network,
            identity,
            get_format_version,
            send_event,
            forwarding_connections,
            is_refusing: Default::default(),
        };
        Self {
            identification_tasks: BTreeMap::new(),
            is_own_address_checked: false,
            are_links_requested: false,
            idle_listener: Some(listener),
            _accept_task: None,
            connector,
            peer_addresses: BTreeMap::new(),
            links: HashMap::default(),
            link_ids: BTreeMap::new(),
            dial_tasks: BTreeMap::new(),
            next_link_id: 1,
            short_link_counts: BTreeMap::new(),
        }
    }

    /// Sets the nodes to which both kinds are kept connected. Links to other nodes stay until they end, because
    /// those nodes may need them.
    pub fn set_peers(&mut self, peer_addresses: BTreeMap<NodeId, String>) {
        self.dial_tasks.retain(|(node_id, _), _| peer_addresses.get(node_id) == self.peer_addresses.get(node_id));
        self.peer_addresses = peer_addresses;
        self.dial_all_peers();
    }

    /// Starts to accept and to dial, now or at [`PeerEvent::OwnAddressChecked`].
    pub fn open_links(&mut self) {
        self.are_links_requested = true;
        self.connector.is_refusing.store(false, Ordering::Relaxed);
        if let Some(listener) = self.idle_listener.take_if(|_| self.is_own_address_checked) {
            let task = tokio::spawn(self.connector.clone().accept_peers(listener));
            self._accept_task = Some(AbortOnDropHandle::new(task));
            self.dial_all_peers();
        }
    }

    /// Closes each new connection before its handshake, until [`Self::open_links`]. A peer that learned this process's boot
    /// ID at the listed address would close its link to another process of this node.
    pub fn refuse_links(&mut self) {
        self.connector.is_refusing.store(true, Ordering::Relaxed);
    }

    fn dial_all_peers(&mut self) {
        for node_id in self.peer_addresses.keys().copied().collect::<Vec<_>>() {
            self.start_dialing((node_id, ConnectionKind::Replication), Duration::ZERO);
            self.start_dialing((node_id, ConnectionKind::Bulk), Duration::ZERO);
        }
    }

    /// Sends `frame`, or drops it if its link has ended.
    pub fn send_frame(&self, link_id: LinkId, frame: Bytes) {
        if let Some(link) = self.links.get(&link_id) {
            link.sender.send_frame(frame);
        }
    }

    /// Closes a link and dials its replacement. Returns false if it was already closed.
    pub fn close_link(&mut self, link_id: LinkId, reason: &str) -> bool {
        let Some(Link { route, adoption_time, .. }) = self.links.remove(&link_id) else { return false };
        if route.1 == ConnectionKind::Replication {
            tracing::info!(peer = route.0.0, reason, "the peer link ended");
        }
        self.link_ids.remove(&route);
        let count = self.short_link_counts.entry(route).or_default();
        *count = if adoption_time.elapsed() >= STABLE_LINK_AGE { 0 } else { count.saturating_add(1) };
        let delay = get_max_redial_jitter(*count).mul_f64(rand::random());
        self.start_dialing(route, delay);
        true
    }

    /// Applies `event`, and returns what the shard must learn from it.
    pub fn handle_event(&mut self, event: PeerEvent) -> Option<Input> {
        match event {
            PeerEvent::Input(input) => Some(input),
            PeerEvent::Connected(connection) => self.adopt_connection(*connection),
            PeerEvent::ConnectionRefused { node_id } => {
                let is_current = !self.link_ids.contains_key(&(node_id, ConnectionKind::Replication));
                is_current.then_some(Input::ConnectionRefused { node_id })
            }
            PeerEvent::OwnAddressChecked => {
                self.is_own_address_checked = true;
                if self.are_links_requested {
                    self.open_links();
                }
                None
            }
            PeerEvent::PeerIdentified { node_id, boot_id } => {
                self.identification_tasks.remove(&node_id);
                let link_id = self.find_link_of_other_process(node_id, boot_id?)?;
                self.close_link(link_id, "another process has the peer's address");
                Some(Input::LinkClosed { link_id })
            }
            PeerEvent::LinkEnded { link_id, reason } => {
                self.close_link(link_id, &reason).then_some(Input::LinkClosed { link_id })
            }
        }
    }

    fn start_dialing(&mut self, route: Route, delay: Duration) {
        let Some(address) = self.peer_addresses.get(&route.0) else { return };
        if self.idle_listener.is_none() && !self.link_ids.contains_key(&route) {
            self.dial_tasks.entry(route).or_insert_with(|| {
                AbortOnDropHandle::new(tokio::spawn(self.connector.clone().dial_peer(
                    route.0,
                    route.1,
                    address.clone(),
                    delay,
                )))
            });
        }
    }

    /// Returns the replication link to `node_id`, if its process has another boot ID than `boot_id`.
    fn find_link_of_other_process(&self, node_id: NodeId, boot_id: BootId) -> Option<LinkId> {
        let link_id = self.link_ids.get(&(node_id, ConnectionKind::Replication));
        link_id.copied().filter(|link_id| self.links[link_id].boot_id != boot_id)
    }

    fn adopt_connection(&mut self, candidate: PeerConnection) -> Option<Input> {
        let PeerIdentity { node_id, storage_id, boot_id, .. } = candidate.peer.identity;
        let kind = candidate.peer.kind;
        let route = (node_id, kind);
        // The former machine of a node can dial too. The listed address decides which process keeps the link.
        if self.find_link_of_other_process(node_id, boot_id).is_some()
            && let Some(address) = self.peer_addresses.get(&node_id)
        {
            self.identification_tasks.entry(node_id).or_insert_with(|| {
                AbortOnDropHandle::new(tokio::spawn(self.connector.clone().identify_peer(node_id, address.clone())))
            });
            if self.dial_tasks.get(&route).is_some_and(AbortOnDropHandle::is_finished) {
                self.dial_tasks.remove(&route);
                self.start_dialing(route, MAX_REDIAL_JITTER);
            }
            return None;
        }
        let is_arbiter = is_arbiter(self.connector.identity.node_id, node_id);
        if let Some(current_id) = self.link_ids.get(&route) {
            // Both nodes dialed at once, and the first connection wins. A later dial means that the peer lost it.
            if is_arbiter && self.links[current_id].adoption_time >= candidate.handshake_start_time {
                return None;
            }
            self.links.remove(current_id);
        }
        self.dial_tasks.remove(&route);

        let link_id = LinkId(self.next_link_id);
        self.next_link_id += 1;
        let sender = FrameSender::default();
        let task = LinkTask {
            link_id,
            kind,
            is_arbiter,
            sender: sender.clone(),
            send_event: self.connector.send_event.clone(),
        };
        let task = AbortOnDropHandle::new(tokio::spawn(task.run(candidate.connection)));
        self.links.insert(link_id, Link { route, boot_id, adoption_time: Instant::now(), sender, _task: task });
        self.link_ids.insert(route, link_id);
        if kind == ConnectionKind::Replication {
            tracing::info!(peer = node_id.0, "the peer link is established");
        }
        Some(Input::LinkEstablished { link_id, node_id, kind, storage_id, boot_id })
    }
}

fn get_max_redial_jitter(short_link_count: u32) -> Duration {
    if short_link_count == 0 {
        return Duration::ZERO;
    }
    let failure_count = short_link_count.saturating_sub(MAX_FAST_REDIAL_COUNT) + 1;
    Backoff::new(MAX_REDIAL_JITTER, MAX_REJECTED_REDIAL_JITTER).with_failure_count(failure_count).get_delay()
}
