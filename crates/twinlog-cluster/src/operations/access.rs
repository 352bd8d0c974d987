//! Changes the access lists.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use twinlog_proto::v1::{AccessList, ClusterMetadata, NodeDescriptor};

use crate::{AccessChange, ClusterEditor, ClusterError};

const MAX_CONCURRENT_CHECKS: usize = 64;

impl ClusterEditor {
    /// Applies `change` to the list of `name`, and returns the new metadata. Each node checks its own clients, so this
    /// fails after the edit unless all nodes have confirmed it.
    pub async fn change_access(&self, name: &str, change: &AccessChange) -> Result<ClusterMetadata, ClusterError> {
        let (metadata, ()) = self.edit_metadata(|metadata, _| change.apply_to(metadata, name)).await?;
        let mut node_ids = self.list_outdated_nodes(&metadata, |_| true).await;
        if !node_ids.is_empty() {
            self.distribute_metadata(&metadata, |node_id| node_ids.contains(&node_id)).await;
            node_ids = self.list_outdated_nodes(&metadata, |node_id| node_ids.contains(&node_id)).await;
        }
        if node_ids.is_empty() { Ok(metadata) } else { Err(ClusterError::AccessNotConfirmed { node_ids }) }
    }

    /// Returns the selected nodes that do not show the lists of `metadata`, or later ones.
    async fn list_outdated_nodes(&self, metadata: &ClusterMetadata, is_selected: impl Fn(u32) -> bool) -> Vec<u32> {
        let is_current = |lists: BTreeMap<String, AccessList>| {
            metadata.access_lists.iter().all(|(name, expected)| {
                lists.get(name).is_some_and(|list| list == expected || list.version > expected.version)
            })
        };
        let check_node = async |node: &NodeDescriptor| {
            let settings = self.admin.fetch_settings(&node.client_address).await;
            let settings = settings.ok().filter(|settings| settings.cluster_id == metadata.cluster_id);
            (!settings.is_some_and(|settings| is_current(settings.access_lists))).then_some(node.node_id)
        };
        let checks = metadata.nodes.iter().filter(|node| is_selected(node.node_id)).map(check_node);
        stream::iter(checks).buffered(MAX_CONCURRENT_CHECKS).flat_map(stream::iter).collect().await
    }
}
