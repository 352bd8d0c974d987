//! What one round of reports says about the nodes and the groups. It performs no I/O and keeps no state.

pub(crate) mod copies;
pub(crate) mod disk_space;
pub(crate) mod node_condition;
pub(crate) mod node_health;
pub(crate) mod slowness;

use std::collections::{BTreeMap, BTreeSet};

use twinlog_proto::format::ClusterVersion;
use twinlog_proto::v1::{
    ClusterMetadata, GroupState, NodeDescriptor, NodeInfo, NodeStatus, ReplicaRole, ReplicaStatus,
};

/// The status of each node by node ID, or the reason why the node did not answer.
pub type NodeReports = BTreeMap<u32, Result<NodeStatus, String>>;

/// The replicas of one group on the nodes that answered, by node ID.
pub(crate) type GroupReplicas<'a> = BTreeMap<u32, &'a ReplicaStatus>;

/// Returns the reported replicas of each group, indexed by group ID.
pub(crate) fn index_replicas<'a>(metadata: &ClusterMetadata, reports: &'a NodeReports) -> Vec<GroupReplicas<'a>> {
    let mut replicas_by_group = vec![GroupReplicas::new(); metadata.get_group_count()];
    for (&node_id, report) in reports {
        for replica in report.iter().flat_map(|status| &status.replicas) {
            if let Some(replicas) = replicas_by_group.get_mut(replica.group as usize) {
                replicas.insert(node_id, replica);
            }
        }
    }
    replicas_by_group
}

/// Returns false for the status of a process that the metadata lists at another address. It has not opened its replicas.
pub(crate) fn lists_replicas(status: &NodeStatus) -> bool {
    status.inactive_reason.is_empty() || status.disk_space.is_some()
}

/// Returns the nodes that have a replica of `group`, or may have one by its placement, a reported pair or a fence.
pub(crate) fn list_possible_holders(metadata: &ClusterMetadata, group: u32, replicas: &GroupReplicas) -> BTreeSet<u32> {
    let member_node_ids =
        replicas.values().flat_map(|replica| replica.pair_node_ids.iter().chain(&replica.fencing_node_ids));
    metadata.list_placed_nodes(group).chain(replicas.keys().chain(member_node_ids).copied()).collect()
}

/// Returns the node and the status of the group's current leader, if that leader can commit.
pub(crate) fn find_leader<'a>(replicas: &GroupReplicas<'a>) -> Option<(u32, &'a ReplicaStatus)> {
    find_newest_leader(replicas).filter(|(_, leader)| leader.state() != GroupState::Unavailable)
}

/// Returns the node and the status of the group's current leader, if that resumes once it reaches the witness store.
pub(crate) fn find_leader_awaiting_store<'a>(replicas: &GroupReplicas<'a>) -> Option<(u32, &'a ReplicaStatus)> {
    find_newest_leader(replicas).filter(|(_, leader)| leader.awaits_store)
}

fn find_newest_leader<'a>(replicas: &GroupReplicas<'a>) -> Option<(u32, &'a ReplicaStatus)> {
    let (&node_id, &leader) = replicas
        .iter()
        .filter(|(_, replica)| replica.role() == ReplicaRole::Leader)
        .max_by_key(|(_, replica)| (replica.generation, replica.term))?;
    // A paired leader needs its peer, which refuses it after adopting a higher term.
    let is_superseded = replicas.iter().any(|(node_id, replica)| {
        replica.generation > leader.generation
            || (leader.state() == GroupState::Paired
                && leader.pair_node_ids.contains(node_id)
                && replica.generation == leader.generation
                && replica.term > leader.term)
    });
    (!is_superseded).then_some((node_id, leader))
}

/// Returns whether `node_id` is in the latest pair that any of `replicas` has logged.
pub(crate) fn is_latest_member(replicas: &GroupReplicas, node_id: u32) -> bool {
    let get_rank =
        |replica: &&&ReplicaStatus| (replica.generation, replica.last_epoch.map(|epoch| (epoch.term, epoch.subterm)));
    replicas.values().max_by_key(get_rank).is_some_and(|replica| replica.pair_node_ids.contains(&node_id))
}

/// Returns true if the pair in the log of `replica` is on the nodes of the group's placement.
pub(crate) fn is_placed(metadata: &ClusterMetadata, replica: &ReplicaStatus) -> bool {
    metadata.find_placement(replica.group).is_some_and(|placement| {
        [placement.primary_node_id, placement.secondary_node_id].iter().all(|id| replica.pair_node_ids.contains(id))
    })
}

/// Returns true if both replicas of the pair count toward commits, and neither is known to be damaged.
pub(crate) fn has_two_intact_copies(replicas: &GroupReplicas, leader: &ReplicaStatus) -> bool {
    let lacks_records = |node_id: &u32| {
        is_damaged(replicas, *node_id) || replicas.get(node_id).is_some_and(|replica| has_own_loss(replica, leader))
    };
    leader.state() == GroupState::Paired && !leader.pair_node_ids.iter().any(lacks_records)
}

/// Returns whether `replica` has lost a range of which `leader` has every record. It does not know that until it asks again.
fn has_own_loss(replica: &ReplicaStatus, leader: &ReplicaStatus) -> bool {
    replica.lost_ranges.iter().filter(|range| range.end_offset > leader.start_offset).any(|range| {
        leader
            .lost_ranges
            .iter()
            .all(|other| other.end_offset <= range.start_offset || range.end_offset <= other.start_offset)
    })
}

pub(crate) fn is_damaged(replicas: &GroupReplicas, node_id: u32) -> bool {
    replicas.get(&node_id).is_some_and(|replica| replica.damaged)
}

/// Returns the nodes that write when they check their store. One at an unlisted address passes without a write.
pub(crate) fn list_active_nodes<'a>(
    metadata: &'a ClusterMetadata,
    reports: &'a NodeReports,
) -> impl Iterator<Item = (&'a NodeDescriptor, &'a NodeStatus)> {
    let nodes = metadata.nodes.iter().filter_map(|node| Some((node, reports.get(&node.node_id)?.as_ref().ok()?)));
    nodes.filter(|(_, status)| status.inactive_reason.is_empty())
}

pub(crate) fn get_node_info(node_id: u32, reports: &NodeReports) -> Option<&NodeInfo> {
    reports.get(&node_id)?.as_ref().ok()?.info.as_ref()
}

/// Returns the format version of the cluster. A node can have a newer one than the newest metadata names, if it has
/// learned it from a peer.
pub(crate) fn find_format_version(metadata: &ClusterMetadata, reports: &NodeReports) -> u32 {
    let infos = reports.keys().filter_map(|node_id| get_node_info(*node_id, reports));
    infos.map(|info| info.format_version).fold(metadata.format_version, u32::max)
}

/// Returns the identity of the node that reported the highest metadata version.
pub(crate) fn find_newest_node(reports: &NodeReports) -> Option<NodeInfo> {
    let infos = reports.values().filter_map(|report| report.as_ref().ok()?.info.as_ref());
    infos.max_by_key(|info| info.metadata_version).cloned()
}

/// Fails unless `node_id` reports a release that supports the newest format version.
pub(crate) fn check_node_release(node_id: u32, reports: &NodeReports) -> Result<(), String> {
    if let Some(Err(reason)) = reports.get(&node_id) {
        return Err(format!("node {node_id} does not answer ({reason})"));
    }
    let info = get_node_info(node_id, reports).ok_or_else(|| format!("node {node_id} reports no release"))?;
    crate::metadata::check_format_support(info, ClusterVersion::NEWEST.get_number())
}

/// Returns why `replica` does not lead, and what it knows of a tail.
pub(crate) fn describe_wait(reports: &NodeReports, replica: &ReplicaStatus) -> String {
    match copies::confirm_tail_check(reports, replica) {
        Some(check) => format!("{}; {}", replica.blocked_reason, check.description),
        None => replica.blocked_reason.clone(),
    }
}
