//! The connections on which `grpc::routing` sends calls to the leaders on other nodes.
//!
//! - [`Forwarder`] remembers the leaders and holds a [`link::Link`] to each node.
//! - [`stream`] keeps the `Batch` stream of a link open, and finds out whether the node answers.

pub(crate) mod link;
pub(crate) mod stream;

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use foldhash::fast::FixedState;
use twinlog_net::Network;
use twinlog_proto::v1::ClusterMetadata;

use self::link::{Link, LinkKind};
use crate::client_threads::ClientSpawner;

/// What a node knows about the other nodes. It connects to one when a call first needs it.
pub(crate) struct Forwarder {
    pub node_id: u32,
    network: Network,
    /// The shard's setting. All timeouts of forwarding are in proportion to it.
    pub fence_timeout: Duration,
    spawner: ClientSpawner,
    tables: Mutex<Tables>,
}

#[derive(Default)]
struct Tables {
    /// By group, the last leader that was not the expected one.
    leader_node_ids: HashMap<u32, u32, FixedState>,
    links: HashMap<(u32, LinkKind), Arc<Link>, FixedState>,
    /// The version of the newest metadata against which the addresses of `links` have been checked.
    metadata_version: u64,
}

impl Forwarder {
    pub fn new(node_id: u32, network: Network, fence_timeout: Duration, spawner: ClientSpawner) -> Self {
        Self { node_id, network, fence_timeout, spawner, tables: Mutex::default() }
    }

    /// Returns the node that probably leads `group`, which must exist in `metadata`.
    pub fn get_leader(&self, metadata: &ClusterMetadata, group: u32) -> u32 {
        let placement = metadata.get_placement(group).unwrap_or_default();
        let last_leader = self.lock_tables().leader_node_ids.get(&group).copied();
        placement.list_node_ids().find(|node_id| Some(*node_id) == last_leader).unwrap_or(placement.primary_node_id)
    }

    pub(crate) fn set_leader(&self, group: u32, node_id: u32) {
        self.lock_tables().leader_node_ids.insert(group, node_id);
    }

    /// Returns `None` for this node itself, and for one that `metadata` does not list.
    pub(crate) fn get_link(&self, metadata: &ClusterMetadata, node_id: u32, kind: LinkKind) -> Option<Arc<Link>> {
        let node = metadata.find_node(node_id).filter(|_| node_id != self.node_id)?;
        let mut tables = self.lock_tables();
        if tables.metadata_version < metadata.version {
            tables.metadata_version = metadata.version;
            tables.links.retain(|(node_id, _), link| {
                metadata.find_node(*node_id).is_some_and(|node| node.client_address == link.get_address())
            });
        }
        let link = tables.links.entry((node_id, kind)).or_insert_with(|| Arc::new(Link::start(self, node, kind)));
        // A call with older metadata may have started the link.
        if link.get_address() != node.client_address {
            *link = Arc::new(Link::start(self, node, kind));
        }
        Some(link.clone())
    }

    fn lock_tables(&self) -> MutexGuard<'_, Tables> {
        self.tables.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
