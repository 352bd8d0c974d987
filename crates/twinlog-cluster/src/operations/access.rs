//! Changes the access lists.

use futures::{StreamExt, stream};
use twinlog_proto::v1::{ClusterMetadata, NodeDescriptor};

use crate::{AccessChange, AdminClient, ClusterEditor, ClusterError};

const MAX_CONCURRENT_CHECKS: usize = 64;

impl ClusterEditor {
    /// Applies `change` to the list of `name`, and returns the new metadata. Each node checks its own clients, so this
    /// fails after the edit unless all nodes have confirmed it.
    pub async fn change_access(&self, name: &str, change: &AccessChange) -> Result<ClusterMetadata, ClusterError> {
        let edit = self.edit_metadata(|metadata, reports| {
            // A restore compares this with the times of records, so the operator's clock must not count.
            let unix_ms = reports.values().flatten().map(|status| status.unix_ms).max().unwrap_or(0);
            change.apply_to(metadata, name, unix_ms)
        });
        let (metadata, ()) = edit.await?;
        let mut node_ids = self.list_outdated_nodes(&metadata, |_| true).await;
        if !node_ids.is_empty() {
            self.distribute_metadata(&metadata, |node_id| node_ids.contains(&node_id)).await;
            node_ids = self.list_outdated_nodes(&metadata, |node_id| node_ids.contains(&node_id)).await;
        }
        if node_ids.is_empty() { Ok(metadata) } else { Err(ClusterError::AccessNotConfirmed { node_ids }) }
    }

    /// Returns the selected nodes that do not show the lists of `metadata`, or later ones.
    async fn list_outdated_nodes(&self, metadata: &ClusterMetadata, is_selected: impl Fn(u32) -> bool) -> Vec<u32> {
        let is_current = |settings: &ClusterMetadata| {
            metadata.access_lists.iter().all(|(name, expected)| match settings.access_lists.get(name) {
                Some(list) => list == expected || list.version > expected.version,
                None => settings.version > metadata.version && settings.pruned_access_version >= expected.version,
            })
        };
        let nodes = Vec::from_iter(metadata.nodes.iter().filter(|node| is_selected(node.node_id)));
        let replies = self.admin.collect_settings(metadata.cluster_id, &nodes).await;
        let outdated_nodes =
            nodes.iter().zip(replies).filter(|(_, settings)| !settings.as_ref().is_some_and(is_current));
        outdated_nodes.map(|(node, _)| node.node_id).collect()
    }
}

impl AdminClient {
    /// Returns the saved metadata of each of `nodes` without the nodes and groups, if it answers for `cluster_id`.
    pub async fn collect_settings(&self, cluster_id: u64, nodes: &[&NodeDescriptor]) -> Vec<Option<ClusterMetadata>> {
        let requests = Vec::from_iter(nodes.iter().map(|node| self.fetch_settings(&node.client_address)));
        let replies = stream::iter(requests).buffered(MAX_CONCURRENT_CHECKS);
        replies.map(|settings| settings.ok().filter(|settings| settings.cluster_id == cluster_id)).collect().await
    }
}
