//! The connections on which calls reach other nodes.
//!
//! - [`Forwarder`] remembers the leaders and holds a [`link::Link`] to each node.
//! - [`grid`] selects the relays of a large cluster.
//! - [`stalls`] measures for how long a group has had no leader.
//! - [`stream`] keeps the `Batch` stream of a link open, and finds out whether the node answers.

mod grid;
mod link;
mod stalls;
mod stream;

use std::{
    collections::{HashMap, HashSet},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

use foldhash::fast::FixedState;
use tokio::sync::watch;
use twinlog_net::Network;
use twinlog_proto::v1::{ClusterMetadata, Error};

use self::grid::RelayGrid;
pub(super) use self::{
    link::{Attempt, Link, LinkKind},
    stream::{LinkState, MAX_FORWARDED_REQUEST_BYTES},
};
use crate::{NodeConfig, client_threads::ClientSpawner};

/// A link is closed after one to two such periods without a call. An open one costs memory on both nodes, and a failed
/// one dials several times per second.
const IDLE_LINK_TIMEOUT: Duration = Duration::from_mins(10);

/// What a node knows about the other nodes. It connects to one when a call first needs it.
pub(super) struct Forwarder {
    node_id: u32,
    network: Network,
    /// The shard's setting. All timeouts of forwarding are in proportion to it.
    fence_timeout: Duration,
    max_mesh_node_count: usize,
    spawner: ClientSpawner,
    /// The time since which this node's rack takes over all groups.
    takeovers: watch::Receiver<Option<Instant>>,
    /// The grid, and the version of its metadata.
    grid: Mutex<(u64, RelayGrid)>,
    tables: Mutex<Tables>,
}

#[derive(Default)]
struct Tables {
    /// By group, the last leader that was not the expected one.
    leader_node_ids: HashMap<u32, u32, FixedState>,
    /// The start of the last takeover by this node's rack, which has cleared `leader_node_ids`. From then on, the expected
    /// leader is in this rack. That stays so after the cut, because the leaderships return only gradually.
    last_takeover_time: Option<Instant>,
    stalls: stalls::StallTable,
    links: HashMap<(u32, LinkKind), Arc<Link>, FixedState>,
    /// The keys of the `links` that a call has needed in the current period of [`IDLE_LINK_TIMEOUT`].
    used_links: HashSet<(u32, LinkKind), FixedState>,
    /// The version of the newest metadata against which the addresses of `links` have been checked.
    metadata_version: u64,
}

impl Forwarder {
    pub fn new(
        node_id: u32,
        network: Network,
        config: &NodeConfig,
        spawner: ClientSpawner,
        takeovers: watch::Receiver<Option<Instant>>,
    ) -> Self {
        let (fence_timeout, max_mesh_node_count) = (config.shard.fence_timeout, config.limits.max_mesh_nodes);
        let (grid, tables) = Default::default();
        Self { node_id, network, fence_timeout, max_mesh_node_count, spawner, takeovers, grid, tables }
    }

    /// Returns whether this node forwards directly to every other.
    pub fn is_mesh(&self, metadata: &ClusterMetadata) -> bool {
        metadata.nodes.len() <= self.max_mesh_node_count
    }

    /// See [`RelayGrid::list_next_hops`].
    pub fn list_next_hops(
        &self,
        metadata: &ClusterMetadata,
        destination: u32,
        hop_count: u32,
    ) -> impl Iterator<Item = u32> + use<> {
        let (version, grid) = &mut *self.grid.lock().unwrap_or_else(PoisonError::into_inner);
        if *version < metadata.version {
            (*version, *grid) = (metadata.version, RelayGrid::new(metadata, self.node_id, self.max_mesh_node_count));
        }
        grid.list_next_hops(destination, hop_count)
    }

    /// Resolves the addresses of `metadata` in advance. The peer links share the results.
    pub async fn resolve_addresses(&self, metadata: &ClusterMetadata) {
        let addresses =
            metadata.nodes.iter().flat_map(|node| [&node.client_address, &node.peer_address]).cloned().collect();
        self.network.resolve_new_addresses(addresses).await;
    }

    /// Returns the node that probably leads `group`, which must exist in `metadata`.
    pub fn get_leader(&self, metadata: &ClusterMetadata, group: u32) -> u32 {
        let placement = metadata.groups[group as usize];
        let (last_leader, has_taken_over) = {
            let tables = self.lock_current_leaders();
            (tables.leader_node_ids.get(&group).copied(), tables.last_takeover_time.is_some())
        };
        let leader = placement.list_node_ids().find(|node_id| Some(*node_id) == last_leader);
        let find_successor = || if has_taken_over { self.find_own_rack_replica(metadata, group) } else { None };
        leader.or_else(find_successor).unwrap_or(placement.primary_node_id)
    }

    /// Forgets the leaders from before a takeover.
    fn lock_current_leaders(&self) -> MutexGuard<'_, Tables> {
        let (takeover_time, mut tables) = (*self.takeovers.borrow(), self.lock_tables());
        if takeover_time > tables.last_takeover_time {
            tables.last_takeover_time = takeover_time;
            tables.leader_node_ids.clear();
        }
        tables
    }

    fn find_own_rack_replica(&self, metadata: &ClusterMetadata, group: u32) -> Option<u32> {
        metadata.list_placed_nodes(group).find(|node_id| !metadata.spans_racks(&[self.node_id, *node_id]))
    }

    /// Waits until this node's rack takes `group` over from `node_id`, at `min_time` or later. Returns the successor.
    pub async fn wait_for_takeover(
        &self,
        metadata: &ClusterMetadata,
        group: u32,
        node_id: u32,
        min_time: Instant,
    ) -> u32 {
        if metadata.spans_racks(&[self.node_id, node_id])
            && let Some(successor) = self.find_own_rack_replica(metadata, group)
            && self.takeovers.clone().wait_for(|start_time| *start_time >= Some(min_time)).await.is_ok()
        {
            return successor;
        }
        std::future::pending().await
    }

    /// Removes the `leader_address` of `error` if another node has answered there, since a generated client follows it
    /// without a check.
    pub fn remove_reassigned_hint(&self, error: &mut Error) {
        if error.leader_node_id.is_some_and(|node_id| self.is_address_reassigned(node_id, &error.leader_address)) {
            error.leader_address.clear();
        }
    }

    /// Returns whether another node than `node_id` has answered at `address`.
    pub fn is_address_reassigned(&self, node_id: u32, address: &str) -> bool {
        let tables = self.lock_tables();
        let mut links =
            [LinkKind::Calls, LinkKind::Pages].into_iter().filter_map(|kind| tables.links.get(&(node_id, kind)));
        links.any(|link| link.is_address_reassigned() && link.get_address() == address)
    }

    pub fn get_fence_timeout(&self) -> Duration {
        self.fence_timeout
    }

    /// Records that an attempt has found no leader of `group`, and returns for how long that has been so.
    pub fn record_failure(&self, group: u32, now: Instant) -> Duration {
        self.lock_tables().stalls.record_failure(group, now)
    }

    pub fn record_success(&self, group: u32) {
        self.lock_tables().stalls.record_success(group);
    }

    pub fn set_leader(&self, group: u32, node_id: u32) {
        self.lock_current_leaders().leader_node_ids.insert(group, node_id);
    }

    /// Returns `None` for this node itself, and for one that `metadata` does not list.
    pub fn get_link(&self, metadata: &ClusterMetadata, node_id: u32, kind: LinkKind) -> Option<Arc<Link>> {
        let node = metadata.find_node(node_id).filter(|_| node_id != self.node_id)?;
        let mut tables = self.lock_tables();
        if tables.metadata_version < metadata.version {
            tables.metadata_version = metadata.version;
            tables.links.retain(|(node_id, _), link| {
                metadata.find_node(*node_id).is_some_and(|node| node.client_address == link.get_address())
            });
        }
        tables.used_links.insert((node_id, kind));
        let start_link = || Arc::new(Link::start(self, metadata, node, kind));
        let link = tables.links.entry((node_id, kind)).or_insert_with(start_link);
        // A call with older metadata may have started the link.
        if link.get_address() != node.client_address {
            *link = start_link();
        }
        Some(link.clone())
    }

    /// Runs until it is dropped.
    pub async fn close_idle_links_periodically(&self) {
        loop {
            tokio::time::sleep(IDLE_LINK_TIMEOUT).await;
            self.close_idle_links();
        }
    }

    /// Keeps a link whose address is reassigned, for [`Self::remove_reassigned_hint`].
    fn close_idle_links(&self) {
        let Tables { links, used_links, .. } = &mut *self.lock_tables();
        links.retain(|key, link| used_links.contains(key) || link.is_address_reassigned());
        used_links.clear();
    }

    fn lock_tables(&self) -> MutexGuard<'_, Tables> {
        self.tables.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::{io::AsyncReadExt, net::TcpListener};
    use twinlog_proto::v1::{GroupPlacement, NodeDescriptor};

    use super::*;
    use crate::client_threads::ClientThreads;

    /// Returns the forwarder of node 0, and the sender of its takeovers.
    fn create_forwarder(threads: &ClientThreads) -> (Forwarder, watch::Sender<Option<Instant>>) {
        let (sender, takeovers) = watch::channel(None);
        (Forwarder::new(0, Network::default(), &NodeConfig::default(), threads.get_spawner(), takeovers), sender)
    }

    #[tokio::test]
    async fn takeover_moves_every_expected_leader_to_this_rack_until_a_call_finds_another() {
        let threads = ClientThreads::start(0, Duration::ZERO).unwrap();
        let (forwarder, takeovers) = create_forwarder(&threads);
        let create_node = |node_id| NodeDescriptor { node_id, rack: format!("{}", node_id % 2), ..Default::default() };
        let groups = [[1, 2], [2, 3], [2, 1]].map(|[primary_node_id, secondary_node_id]| GroupPlacement {
            primary_node_id,
            secondary_node_id,
            ..Default::default()
        });
        let metadata =
            ClusterMetadata { nodes: (0..4).map(create_node).collect(), groups: groups.into(), ..Default::default() };
        let list_leaders = || [0, 1, 2].map(|group| forwarder.get_leader(&metadata, group));
        let poll_takeover = |node_id, time| forwarder.wait_for_takeover(&metadata, 0, node_id, time).now_or_never();
        forwarder.set_leader(1, 3);
        let start_time = Instant::now();
        assert_eq!((list_leaders(), poll_takeover(1, start_time)), ([1, 3, 2], None));

        takeovers.send_replace(Some(start_time));
        forwarder.set_leader(2, 1);
        assert_eq!((list_leaders(), poll_takeover(1, start_time)), ([2, 2, 1], Some(2)));
        assert_eq!([poll_takeover(2, start_time), poll_takeover(1, start_time + Duration::from_millis(1))], [None; 2]);
        takeovers.send_replace(None);
        assert_eq!(list_leaders(), [2, 2, 1]);
    }

    #[tokio::test]
    async fn calls_pass_through_relays_only_above_max_mesh_nodes() {
        let threads = ClientThreads::start(0, Duration::ZERO).unwrap();
        let forwarder = create_forwarder(&threads).0;
        for (node_count, is_mesh) in [(64, true), (65, false)] {
            let nodes = vec![NodeDescriptor::default(); node_count];
            assert_eq!(forwarder.is_mesh(&ClusterMetadata { nodes, ..Default::default() }), is_mesh);
        }
    }

    #[tokio::test]
    async fn link_is_closed_after_a_whole_period_without_a_call() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client_address = listener.local_addr().unwrap().to_string();
        let nodes = vec![NodeDescriptor { node_id: 1, client_address, ..Default::default() }];
        let metadata = ClusterMetadata { nodes, ..Default::default() };
        let threads = ClientThreads::start(0, Duration::ZERO).unwrap();
        let forwarder = create_forwarder(&threads).0;
        let use_link = || Arc::downgrade(&forwarder.get_link(&metadata, 1, LinkKind::Calls).unwrap());
        let link = use_link();
        let (mut socket, _) = listener.accept().await.unwrap();
        for is_used in [true, true, false] {
            is_used.then(use_link);
            forwarder.close_idle_links();
            assert_eq!(link.upgrade().is_some(), is_used);
        }
        socket.read_to_end(&mut Vec::new()).await.unwrap();
    }
}
