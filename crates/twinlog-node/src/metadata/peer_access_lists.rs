//! Reads the access lists from other nodes after a start, and at a start, and while the polls of the store fail.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rand::seq::IndexedRandom;
use tokio::time::sleep;
use twinlog_cluster::AdminClient;
use twinlog_core::ClusterVersion;
use twinlog_net::Network;
use twinlog_proto::v1::{ClusterMetadata, NodeDescriptor};

use super::{cache::MetadataCache, sync::MetadataSync};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// The pause after a round of requests. During an outage of the store every node makes them.
const FETCH_INTERVAL: Duration = Duration::from_secs(2);
/// The nodes of one rack can all have missed an edit.
const SOURCE_COUNT_PER_RACK: usize = 3;

/// Runs for ever, unless `network` has no TLS. A caller then has no name.
pub(crate) async fn fetch_peer_access_lists(sync: Arc<MetadataSync>, network: Network) {
    let cache = sync.get_cache();
    let lists = cache.get_access_lists();
    // A node with an empty disk cannot tell whether the store has been restored from a backup.
    let mut has_reply = false;
    while network.get_certificate_expiry_s() > 0 {
        sleep(CHECK_INTERVAL).await;
        let Some(metadata) = cache.get_current().filter(|metadata| metadata.allows_format_version(ClusterVersion::V5))
        else {
            continue;
        };
        if has_reply && !sync.is_poll_failing() {
            continue;
        }
        if record_peer_access_lists(cache, &metadata, &network).await {
            has_reply = true;
            lists.set_confirmed();
        }
        if lists.is_confirmed() {
            sleep(FETCH_INTERVAL).await;
        }
    }
}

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
