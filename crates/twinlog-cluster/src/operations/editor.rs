//! Edits the metadata in the store with a compare-and-swap, and tells the nodes.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use tokio::sync::watch;
use twinlog_proto::v1::{ClusterMetadata, NodeDescriptor, NodeInfo, NodeStatus};
use twinlog_witness::{Outcome, StoredMetadata, Witness, WitnessError};

use crate::metadata::{
    changes::record_mount,
    check_supported,
    write::{MetadataUpdate, update_metadata},
};
use crate::paced_calls::join_paced;
use crate::reports::node_condition::{assess_nodes, is_rack_working};
use crate::reports::{
    find_format_version, find_newest_node, get_node_info, index_replicas, is_latest_member, list_active_nodes,
};
use crate::{
    AdminClient, ClusterError, MetadataChange, MoveGoal, MoveLimits, MovePlan, NodeReports, find_needed_holder,
    plan_moves,
};

/// All nodes of a cluster use one store, so a few suffice to identify it.
const STORE_CHECK_NODE_COUNT: usize = 4;
/// Stands for a command in the key of a write check. A node with this ID would only cause a refusal.
const COMMAND_WRITER_ID: u32 = u32::MAX;

/// Changes a running cluster. Any number of editors may run at once, and any of them may crash:
/// each edit is one compare-and-swap, and the metadata holds all state.
pub struct ClusterEditor {
    pub admin: AdminClient,
    pub witness: Witness,
    /// The latest stored metadata that this editor has seen, so that it reads only the changes since.
    known_metadata: watch::Sender<Option<Arc<ClusterMetadata>>>,
}

impl ClusterEditor {
    pub fn new(admin: AdminClient, witness: Witness) -> Self {
        Self { admin, witness, known_metadata: watch::Sender::default() }
    }

    /// Returns the stored metadata.
    pub async fn load_metadata(&self) -> Result<StoredMetadata, ClusterError> {
        let known = self.known_metadata.borrow().clone();
        let stored = self.witness.get_metadata_since(known.as_deref()).await?.ok_or(ClusterError::StoreEmpty)?;
        self.known_metadata.send_replace(Some(Arc::new(stored.metadata.clone())));
        Ok(stored)
    }

    /// Returns the stored metadata and the reports of its nodes, unless the store has lost data.
    pub async fn load_cluster(&self) -> Result<(StoredMetadata, NodeReports), ClusterError> {
        let stored = self.load_metadata().await?;
        let reports = self.collect_current_reports(&stored.metadata).await?;
        Ok((stored, reports))
    }

    /// Returns the reports of the nodes of `stored`, unless one of them shows that the store has lost data.
    async fn collect_current_reports(&self, stored: &ClusterMetadata) -> Result<NodeReports, ClusterError> {
        let reports = self.admin.collect_reports(stored).await;
        if let Some(info) = find_newest_node(&reports).filter(|info| info.metadata_version > stored.version) {
            // Another editor may have written since the first read, so only a second read is proof.
            let store_version = self.witness.get_metadata_summary().await?.ok_or(ClusterError::StoreEmpty)?.version;
            if store_version < info.metadata_version {
                let NodeInfo { node_id, metadata_version: node_version, .. } = info;
                return Err(ClusterError::StoreBehind { store_version, node_id, node_version });
            }
        }
        check_supported(find_format_version(stored, &reports))?;
        Ok(reports)
    }

    /// Fails unless the store, the nodes that it lists and `endpoints` belong to one installation. A copy of a store
    /// lists the nodes of the original.
    pub async fn check_installation(&self, endpoints: &[String]) -> Result<(), ClusterError> {
        let metadata = self.load_metadata().await?.metadata;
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
        let results = join_paced(addresses.iter().map(|address| self.admin.check_store(address))).await;
        let values_after = self.witness.read_write_checks(&node_ids).await?;
        match (0..node_ids.len()).find(|index| results[*index].is_ok() && values_before[*index] == values_after[*index])
        {
            Some(index) => Err(ClusterError::OtherStore { node_id: node_ids[index] }),
            None => Ok(()),
        }
    }

    /// Fails unless a node of `metadata` sees a write of this command. Nodes write nothing to a lost store, so only this
    /// shows that it is theirs.
    pub(crate) async fn require_visible_write(
        &self,
        metadata: &ClusterMetadata,
        reports: &NodeReports,
    ) -> Result<(), ClusterError> {
        self.witness.check_writes(COMMAND_WRITER_ID, Duration::ZERO).await.map_err(WitnessError::from)?;
        let expected_version = read_command_write(&self.witness).await?;
        let nodes = metadata.nodes.iter().filter(|node| matches!(reports.get(&node.node_id), Some(Ok(_))));
        let read_version =
            async |node: &NodeDescriptor| (node.node_id, self.admin.fetch_command_write(&node.client_address).await);
        let results = join_paced(nodes.map(read_version)).await;
        if results.iter().any(|(_, result)| matches!(result, Ok(version) if *version == expected_version)) {
            return Ok(());
        }
        match results.into_iter().max_by_key(|(_, result)| result.is_ok()) {
            Some((node_id, Ok(_))) => Err(ClusterError::WriteNotVisible { node_id }),
            Some((_, Err(error))) => Err(error),
            None => Ok(()),
        }
    }

    /// Returns the identity of each node at `addresses`, unless another running process has its node ID.
    pub async fn get_joining_nodes(&self, addresses: &[String]) -> Result<Vec<NodeInfo>, ClusterError> {
        let infos = join_paced(addresses.iter().map(|address| self.admin.get_node_info(address))).await;
        let infos = infos.into_iter().collect::<Result<Vec<_>, _>>()?;
        let (_, reports) = self.load_cluster().await?;
        for info in &infos {
            let mut processes = get_node_info(info.node_id, &reports).into_iter().chain(&infos);
            if let Some(other) = processes.find(|other| other.node_id == info.node_id && other.boot_id != info.boot_id)
            {
                return Err(ClusterError::DuplicateNode {
                    node_id: info.node_id,
                    first_address: other.client_address.clone(),
                    second_address: info.client_address.clone(),
                });
            }
        }
        Ok(infos)
    }

    /// Returns the failed nodes of `rack`, for [`MoveGoal::lost_node_ids`]. Fails unless they are most of its nodes.
    pub async fn list_lost_nodes(&self, rack: &str) -> Result<BTreeSet<u32>, ClusterError> {
        let (StoredMetadata { metadata, .. }, reports) = self.load_cluster().await?;
        let nodes = metadata.nodes.iter().filter(|node| node.rack == rack);
        let (node_ids, conditions) =
            (Vec::from_iter(nodes.map(|node| node.node_id)), assess_nodes(&metadata, &reports));
        if node_ids.is_empty() {
            return Err(ClusterError::UnknownRack { rack: rack.into() });
        }
        // A node that only this command cannot reach has no fault.
        let lost_node_ids = BTreeSet::from_iter(node_ids.iter().copied().filter(|id| conditions[id].fault.is_some()));
        if lost_node_ids.is_empty() || is_rack_working(&conditions, &node_ids) {
            return Err(ClusterError::RackNotLost { rack: rack.into() });
        }
        Ok(lost_node_ids)
    }

    /// Applies `changes` as one edit, and returns the new metadata.
    pub async fn apply_changes(&self, changes: &[MetadataChange]) -> Result<ClusterMetadata, ClusterError> {
        let edit = |metadata: &mut ClusterMetadata, reports: &NodeReports| {
            let holder_result = check_removed_holders(metadata, reports, changes);
            changes.iter().try_for_each(|change| change.apply_to(metadata))?;
            changes.iter().try_for_each(|change| check_removal(metadata, reports, change)).and(holder_result)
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
        let (edit, known) = (&edit, self.known_metadata.borrow().clone());
        let update = update_metadata(&self.witness, known.as_deref(), None, |stored| async move {
            let reports = self.collect_current_reports(&stored).await?;
            let mut metadata = stored.clone();
            let output = edit(&mut metadata, &reports)?;
            if metadata != stored {
                record_mounts(&mut metadata, &reports);
            }
            Ok((metadata, (output, reports)))
        });
        let MetadataUpdate { metadata, predecessor, output: (output, reports) } = update.await?;
        self.known_metadata.send_replace(Some(Arc::new(metadata.clone())));
        if let Some(predecessor) = predecessor {
            self.notify_nodes(&predecessor, &metadata, &reports).await;
        }
        Ok((metadata, output))
    }

    /// Sends `metadata` to the nodes that must act on it. The others find it in the store later.
    async fn notify_nodes(&self, previous: &ClusterMetadata, metadata: &ClusterMetadata, reports: &NodeReports) {
        let affects_all_nodes = previous.nodes != metadata.nodes
            || previous.get_retention() != metadata.get_retention()
            || previous.access_lists != metadata.access_lists;
        let changed_groups = previous.list_placements().zip(metadata.list_placements()).filter(|(old, new)| old != new);
        let affected_node_ids: BTreeSet<u32> =
            changed_groups.flat_map(|((_, old), (_, new))| old.list_node_ids().chain(new.list_node_ids())).collect();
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

/// Returns the version of the key that a command writes to identify its store. It is empty if the key is absent.
pub async fn read_command_write(witness: &Witness) -> Result<Vec<u8>, WitnessError> {
    Ok(match witness.read_write_checks(&[COMMAND_WRITER_ID]).await?.pop() {
        Some(Outcome::Found(stored)) => stored.version.0.into(),
        _ => Vec::new(),
    })
}

/// Updates the mount of each node that has entries. An empty directory may be a bare mount point.
fn record_mounts(metadata: &mut ClusterMetadata, reports: &NodeReports) {
    for status in reports.values().flatten() {
        if let Some(info) = &status.info
            && status.replicas.iter().any(|replica| replica.last_index > 0)
        {
            record_mount(metadata, info);
        }
    }
}

/// Refuses to remove a member of a pair. The destination of a reversed move can be one without being in the placement.
fn check_removal(
    metadata: &ClusterMetadata,
    reports: &NodeReports,
    change: &MetadataChange,
) -> Result<(), ClusterError> {
    let &MetadataChange::RemoveNode { node_id } = change else { return Ok(()) };
    match index_replicas(metadata, reports).iter().filter(|replicas| is_latest_member(replicas, node_id)).count() {
        0 => Ok(()),
        group_count => Err(ClusterError::NodeNotEmpty { node_id, group_count }),
    }
}

/// Refuses to remove a node on which a group may need a tail. `metadata` must still list the node.
fn check_removed_holders(
    metadata: &ClusterMetadata,
    reports: &NodeReports,
    changes: &[MetadataChange],
) -> Result<(), ClusterError> {
    let node_ids = BTreeSet::from_iter(changes.iter().filter_map(|change| match change {
        MetadataChange::RemoveNode { node_id } => Some(*node_id),
        _ => None,
    }));
    match (!node_ids.is_empty()).then(|| find_needed_holder(metadata, reports, &node_ids)).flatten() {
        Some((node_id, groups)) => Err(ClusterError::NodeHoldsTails { node_id, group_count: groups.len() }),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{create_healthy_reports, create_lost_survivor, create_metadata};

    #[test]
    fn silent_holder_of_a_leaderless_group_is_not_removed() {
        let (metadata, mut reports) = create_lost_survivor();
        reports.insert(1, Err("timeout".to_owned()));
        let remove_node =
            |node_id| check_removed_holders(&metadata, &reports, &[MetadataChange::RemoveNode { node_id }]);
        let results = [2, 1].map(remove_node);
        assert!(matches!(results, [Ok(()), Err(ClusterError::NodeHoldsTails { node_id: 1, group_count: 1 })]));
    }

    #[test]
    fn unplaced_member_of_a_leaderless_group_is_neither_drained_nor_removed() {
        let mut metadata = create_metadata(2, 1);
        metadata.groups[0].secondary_node_id = 3;
        let mut reports = create_healthy_reports(&metadata);
        reports.insert(0, Err("timeout".to_owned()));
        metadata.groups[0].secondary_node_id = 2;
        MetadataChange::DrainNode { node_id: 3 }.apply_to(&mut metadata).unwrap();
        assert_eq!(
            plan_moves(&metadata, &reports, &MoveGoal::default(), MoveLimits::default()).unwrap().waiting_count,
            1
        );
        let results = [1, 3].map(|node_id| check_removal(&metadata, &reports, &MetadataChange::RemoveNode { node_id }));
        assert!(matches!(results, [Ok(()), Err(ClusterError::NodeNotEmpty { node_id: 3, group_count: 1 })]));
    }

    #[test]
    fn mount_of_an_empty_directory_is_not_recorded_for_a_migrated_node() {
        let mut metadata = create_metadata(1, 1);
        let mut reports = create_healthy_reports(&metadata);
        for (node_id, report) in &mut reports {
            let status = report.as_mut().unwrap();
            status.info = Some(NodeInfo { node_id: *node_id, mount: Some(Default::default()), ..NodeInfo::default() });
            status.replicas[0].last_index = (*node_id).into();
        }
        record_mounts(&mut metadata, &reports);
        assert_eq!([0, 1].map(|index| metadata.nodes[index].mount.is_some()), [false, true]);
    }
}
