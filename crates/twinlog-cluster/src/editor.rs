//! Edits the metadata in the store with a compare-and-swap, and tells the nodes.

use std::collections::BTreeSet;

use futures::future::join_all;
use twinlog_proto::format::FormatVersion;
use twinlog_proto::v1::{ClusterMetadata, NodeDescriptor, NodeInfo, NodeStatus};
use twinlog_witness::{StoredMetadata, Witness};

use crate::{
    AdminClient, ClusterError, MetadataChange, MoveGoal, MoveLimits, MovePlan, NodeReports,
    admin_client::find_newest_node,
    plan_moves,
    upgrade::{check_editable, find_format_version},
};

const MAX_EDIT_ATTEMPTS: usize = 20;
/// All nodes of a cluster use one store, so a few suffice to identify it.
const STORE_CHECK_NODE_COUNT: usize = 4;

/// Changes a running cluster. Any number of editors may run at once, and any of them may crash:
/// each edit is one compare-and-swap, and the metadata holds all state.
pub struct ClusterEditor {
    pub admin: AdminClient,
    pub witness: Witness,
}

impl ClusterEditor {
    /// Returns the stored metadata and the reports of its nodes, unless the store has lost data.
    pub async fn load_cluster(&self) -> Result<(StoredMetadata, NodeReports), ClusterError> {
        let stored = self.witness.get_metadata().await?.ok_or(ClusterError::StoreEmpty)?;
        let reports = self.admin.collect_reports(&stored.metadata).await;
        if let Some(info) = find_newest_node(&reports).filter(|info| info.metadata_version > stored.metadata.version) {
            // Another editor may have written since the first read, so only a second read is proof.
            let store_version = self.witness.get_metadata_summary().await?.ok_or(ClusterError::StoreEmpty)?.version;
            if store_version < info.metadata_version {
                let NodeInfo { node_id, metadata_version: node_version, .. } = info;
                return Err(ClusterError::StoreBehind { store_version, node_id, node_version });
            }
        }
        Ok((stored, reports))
    }

    /// Fails unless the store, the nodes that it lists and `endpoints` belong to one installation. A copy of a store
    /// lists the nodes of the original.
    pub async fn check_installation(&self, endpoints: &[String]) -> Result<(), ClusterError> {
        let metadata = self.witness.get_metadata().await?.ok_or(ClusterError::StoreEmpty)?.metadata;
        let reports = self.admin.collect_health_reports(metadata.cluster_id, &Vec::from_iter(&metadata.nodes)).await;
        let has_member = self.admin.check_endpoints(endpoints, metadata.cluster_id, &reports).await?
            || metadata.nodes.iter().any(|node| endpoints.contains(&node.client_address));
        if let Some(address) = endpoints.first().filter(|_| !has_member).cloned() {
            let reason = "the store lists none of the endpoints, and none answers as a member".to_owned();
            return Err(ClusterError::ForeignEndpoint { address, cluster_id: metadata.cluster_id, reason });
        }
        let nodes = list_active_nodes(&metadata, &reports).filter(|(_, status)| !status.store_unreachable);
        self.require_store_of_nodes(nodes.map(|(node, _)| node).take(STORE_CHECK_NODE_COUNT)).await
    }

    /// Makes each of `nodes` write to its store, and fails if one succeeds and this command cannot see that write.
    pub(crate) async fn require_store_of_nodes(
        &self,
        nodes: impl Iterator<Item = &NodeDescriptor>,
    ) -> Result<(), ClusterError> {
        let (node_ids, addresses): (Vec<u32>, Vec<_>) = nodes.map(|node| (node.node_id, &node.client_address)).unzip();
        let values_before = self.witness.read_write_checks(&node_ids).await?;
        let results = join_all(addresses.iter().map(|address| self.admin.check_store(address))).await;
        let values_after = self.witness.read_write_checks(&node_ids).await?;
        match (0..node_ids.len()).find(|index| results[*index].is_ok() && values_before[*index] == values_after[*index])
        {
            Some(index) => Err(ClusterError::OtherStore { node_id: node_ids[index] }),
            None => Ok(()),
        }
    }

    /// Returns the identity of the node at `address`, unless another running process has its node ID.
    pub async fn get_joining_node(&self, address: &str) -> Result<NodeInfo, ClusterError> {
        let info = self.admin.get_node_info(address).await?;
        let (_, reports) = self.load_cluster().await?;
        match reports.get(&info.node_id).and_then(|report| report.as_ref().ok()?.info.as_ref()) {
            Some(running) if running.boot_id != info.boot_id => Err(ClusterError::DuplicateNode {
                node_id: info.node_id,
                first_address: running.client_address.clone(),
                second_address: info.client_address,
            }),
            _ => Ok(info),
        }
    }

    /// Applies `changes` as one edit, and returns the new metadata.
    pub async fn apply_changes(&self, changes: &[MetadataChange]) -> Result<ClusterMetadata, ClusterError> {
        let edit = |metadata: &mut ClusterMetadata, _: &NodeReports| {
            changes.iter().try_for_each(|change| change.apply_to(metadata))
        };
        Ok(self.edit_metadata(edit).await?.0)
    }

    /// Returns the moves that `changes` and `goal` would cause, without making any.
    pub async fn preview_moves(&self, changes: &[MetadataChange], goal: &MoveGoal) -> Result<MovePlan, ClusterError> {
        let (stored, mut reports) = self.load_cluster().await?;
        let mut metadata = stored.metadata;
        for change in changes {
            change.apply_to(&mut metadata)?;
            if let MetadataChange::AddNode(info) = change {
                reports.entry(info.node_id).or_insert_with(|| Ok(NodeStatus::default()));
            }
        }
        plan_moves(&metadata, &reports, goal, MoveLimits::UNLIMITED)
    }

    /// Ends the completed moves and starts the next ones. Call it until the plan has no work left.
    pub async fn advance_moves(&self, goal: &MoveGoal, limits: MoveLimits) -> Result<MovePlan, ClusterError> {
        let edit = |metadata: &mut ClusterMetadata, reports: &NodeReports| {
            let plan = plan_moves(metadata, reports, goal, limits)?;
            metadata.groups.clone_from(&plan.groups);
            Ok(plan)
        };
        Ok(self.edit_metadata(edit).await?.1)
    }

    pub(crate) async fn edit_metadata<T>(
        &self,
        edit: impl Fn(&mut ClusterMetadata, &NodeReports) -> Result<T, ClusterError>,
    ) -> Result<(ClusterMetadata, T), ClusterError> {
        for _ in 0..MAX_EDIT_ATTEMPTS {
            let (stored, reports) = self.load_cluster().await?;
            check_editable(&stored.metadata)?;
            let mut metadata = stored.metadata.clone();
            let result = edit(&mut metadata, &reports)?;
            if metadata != stored.metadata {
                metadata.version += 1;
                // After `twinlog migrate` only the members have the oldest supported version, which a new node needs too.
                let migrated_version = find_format_version(&metadata, &reports).min(FormatVersion::OLDEST.get_number());
                metadata.format_version = metadata.format_version.max(migrated_version);
                if self.witness.replace_metadata(&stored, metadata.clone()).await?.is_none() {
                    continue;
                }
                self.notify_nodes(&stored.metadata, &metadata, &reports).await;
            }
            return Ok((metadata, result));
        }
        Err(ClusterError::EditConflict { attempt_count: MAX_EDIT_ATTEMPTS })
    }

    /// Sends `metadata` to the nodes that must act on it. The others find it in the store later.
    async fn notify_nodes(&self, previous: &ClusterMetadata, metadata: &ClusterMetadata, reports: &NodeReports) {
        let affects_all_nodes = previous.nodes != metadata.nodes || previous.retention != metadata.retention;
        let changed_groups = previous.groups.iter().zip(&metadata.groups).filter(|(old, new)| old != new);
        let affected_node_ids: BTreeSet<u32> =
            changed_groups.flat_map(|(old, new)| old.list_node_ids().chain(new.list_node_ids())).collect();
        // A node that is new or has a new address has no report. Any other silent node would only delay the edit.
        let is_selected = |node_id| {
            let is_silent = reports.get(&node_id).is_some_and(Result::is_err)
                && previous.find_node(node_id).map(|node| &node.client_address)
                    == metadata.find_node(node_id).map(|node| &node.client_address);
            !is_silent && (affects_all_nodes || affected_node_ids.contains(&node_id))
        };
        self.distribute_metadata(metadata, is_selected).await;
    }

    /// Sends the stored `metadata` to the selected nodes, and logs each that it does not reach.
    pub async fn distribute_metadata(&self, metadata: &ClusterMetadata, is_selected: impl Fn(u32) -> bool) {
        for error in self.admin.distribute_metadata(metadata, is_selected).await {
            tracing::warn!(%error, version = metadata.version, "a node will read the new metadata from the store");
        }
    }
}

/// Returns the nodes that write when they check their store. One at an unlisted address passes without a write.
pub(crate) fn list_active_nodes<'a>(
    metadata: &'a ClusterMetadata,
    reports: &'a NodeReports,
) -> impl Iterator<Item = (&'a NodeDescriptor, &'a NodeStatus)> {
    let nodes = metadata.nodes.iter().filter_map(|node| Some((node, reports.get(&node.node_id)?.as_ref().ok()?)));
    nodes.filter(|(_, status)| status.inactive_reason.is_empty())
}

#[cfg(test)]
pub(crate) mod tests {
    use std::sync::Arc;

    use twinlog_net::Network;
    use twinlog_witness::MemoryStore;

    use super::*;

    /// Returns an editor with an empty store.
    pub(crate) fn create_editor() -> ClusterEditor {
        ClusterEditor {
            admin: AdminClient::new(Network::default()),
            witness: Witness::new(Arc::new(MemoryStore::default())),
        }
    }
}
