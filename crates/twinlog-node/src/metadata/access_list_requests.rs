//! One round of requests for the access lists of other nodes.

use std::collections::BTreeMap;

use rand::seq::IndexedRandom;
use twinlog_cluster::AdminClient;
use twinlog_net::Network;
use twinlog_proto::v1::{ClusterMetadata, NodeDescriptor};

use super::cache::MetadataCache;

/// The nodes of one rack can all have missed an edit.
const SOURCE_COUNT_PER_RACK: usize = 3;

/// Makes one round of requests to the nodes of `metadata`, and returns whether any has answered.
pub(super) async fn record_peer_access_lists(
    cache: &MetadataCache,
    metadata: &ClusterMetadata,
    network: &Network,
) -> bool {
    let sources = select_sources(metadata, cache.get_node_id());
    // A new client for each round, so that the connections do not add up to one for each node.
    let replies = AdminClient::new(network.clone()).collect_settings(metadata.cluster_id, &sources).await;
    replies.iter().flatten().for_each(|settings| cache.get_access_lists().record_metadata(settings));
    replies.iter().any(Option::is_some)
}

fn select_sources(metadata: &ClusterMetadata, own_node_id: u32) -> Vec<&NodeDescriptor> {
    let mut racks: BTreeMap<&str, Vec<_>> = BTreeMap::new();
    for node in metadata.nodes.iter().filter(|node| node.node_id != own_node_id) {
        racks.entry(&node.rack).or_default().push(node);
    }
    racks.values().flat_map(|nodes| nodes.choose_multiple(&mut rand::rng(), SOURCE_COUNT_PER_RACK).copied()).collect()
}
