//! Combines the reports of the nodes into the state of the cluster.

pub(crate) mod cursors;
pub(crate) mod holders;
pub(crate) mod rack_outage;
pub(crate) mod restarts;
pub(crate) mod transfers;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use serde::Serialize;
use twinlog_proto::format::ClusterVersion;
use twinlog_proto::v1::{ClusterMetadata, GroupState, ReplicaRole, ReplicaStatus};

use crate::reports::{
    GroupReplicas, NodeReports, check_node_release,
    copies::{CopyIndex, GroupCopies, find_complete_tail},
    disk_space::{SpaceLedger, list_space_remarks},
    find_format_version, find_leader, find_leader_awaiting_store, has_two_intact_copies, index_replicas, is_damaged,
    is_placed, lists_replicas,
    node_condition::assess_nodes,
    node_health::NodeFault,
    slowness::Slowness,
};

/// The state of the cluster, as far as its reachable nodes know it.
#[derive(Clone, Debug, Serialize)]
pub struct ClusterStatus {
    /// Hexadecimal, because many JSON parsers round 64-bit integers.
    pub cluster_id: String,
    pub metadata_version: u64,
    pub format_version: u32,
    /// True if every node answers and supports a newer format version than the cluster has.
    pub can_finalize_upgrade: bool,
    pub rack_outage: Option<rack_outage::RackOutage>,
    pub groups: GroupCounts,
    /// The groups that lack a current copy in one of the racks: all that are not paired, and the colocated ones.
    pub groups_without_rack_redundancy: usize,
    /// The paired groups that have both copies in one rack.
    pub colocated_group_count: usize,
    /// The groups whose replicas are not yet on the nodes of their placement.
    pub moving_group_count: usize,
    /// The rack that has all preferred leaders, unless both racks have half of them.
    pub leader_rack: Option<String>,
    /// The groups that a node other than their preferred leader leads.
    pub displaced_leader_count: usize,
    /// The committed bytes that exist on one replica only, over all groups.
    pub exposed_bytes: u64,
    /// The part of them that no tail protects, so that it is lost with one disk.
    pub unprotected_bytes: u64,
    pub nodes: Vec<NodeSummary>,
    /// The groups that are solo or catching up, those with the most exposed bytes first.
    pub single_copy_groups: Vec<SingleCopyGroup>,
    pub unavailable_groups: Vec<UnavailableGroup>,
    pub lost_records: Vec<LostRecords>,
    pub transfers: transfers::TransferSummary,
    /// The named cursors of the groups that have a reachable leader.
    pub cursors: Vec<cursors::CursorLag>,
    /// Not in the JSON form, whose size does not grow with the healthy groups.
    #[serde(skip)]
    pub available_groups: Vec<AvailableGroup>,
}

/// A group that has a leader which can commit, by that leader's report.
#[derive(Clone, Debug, Serialize)]
pub struct AvailableGroup {
    pub group: u32,
    pub leader_node_id: u32,
    /// The nodes of its pair.
    pub node_ids: Vec<u32>,
    pub end_offset: u64,
    pub stored_bytes: u64,
}

/// The number of groups in each state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct GroupCounts {
    pub total: usize,
    pub paired: usize,
    /// The paired groups in which a holder commits in place of a slow replica.
    pub bypassing: usize,
    pub solo: usize,
    pub catching_up: usize,
    pub unavailable: usize,
}

/// One node of a [`ClusterStatus`].
#[derive(Clone, Debug, Serialize)]
pub struct NodeSummary {
    pub node_id: u32,
    pub rack: String,
    pub address: String,
    /// The version of the node's program, if the node answers.
    pub release: Option<String>,
    pub is_draining: bool,
    pub is_reachable: bool,
    /// Why the node did not answer.
    pub error: Option<String>,
    /// Why the node cannot do its work, by its own report and those of its peers.
    pub fault: Option<NodeFault>,
    /// Set while the node works far more slowly than the others.
    pub slow: Option<Slowness>,
    /// True while its peers find it slow, so that commits do not wait for it.
    pub is_bypassed: bool,
    /// True if the node's latest request to the external store failed.
    pub is_store_unreachable: bool,
    /// Why the node treats the external store as lost (R13, R17). Otherwise empty.
    pub store_loss_reason: String,
    /// Why the node calls no register of a store that answers (R17). Otherwise empty.
    pub store_wait_reason: String,
    /// Why the process takes no part in its groups (R17). Otherwise empty.
    pub inactive_reason: String,
    /// Why it failed, if the node says so.
    pub store_error: String,
    /// Why the witness store is nearly full or will fill. Empty otherwise.
    pub store_capacity_problem: String,
    /// True while the node refuses appends, or the data of a replica, for lack of disk space.
    pub is_disk_full: bool,
    /// The bytes that the node can store before its disk is full. If negative, the bytes that must be freed.
    pub spare_disk_bytes: Option<i64>,
    /// The groups of which it has archived replicas, and their disk space.
    pub archived_groups: Vec<u32>,
    pub archived_bytes: u64,
    pub orphaned_bytes: u64,
    /// The disk space of its replicas.
    pub stored_bytes: u64,
    /// The replicas with damaged data that has not been repaired yet.
    pub damaged_replica_count: usize,
    pub replica_count: usize,
    pub leader_count: usize,
    /// True if every group keeps or regains a leader with intact data without this node, and no write loses the
    /// protection of a tail. It holds for one node at a time.
    pub is_safe_to_stop: bool,
    /// The groups that would be unavailable, or lack records, while this node is stopped. Of those whose tails a silent
    /// node only may have, it lists one.
    pub dependent_groups: Vec<u32>,
    /// The nodes that can hold the tails of its groups. Empty unless a tail protects one of them.
    #[serde(skip)]
    pub holder_candidate_ids: Vec<u32>,
    /// The bytes of further tails that the node would retain.
    #[serde(skip)]
    pub spare_tail_bytes: Option<u64>,
}

/// A group that commits on one replica, or has a damaged one.
#[derive(Clone, Debug, Serialize)]
pub struct SingleCopyGroup {
    pub group: u32,
    pub leader_node_id: u32,
    pub is_catching_up: bool,
    /// The node that holds the leader's tail. Without one, each commit waits for a write to the witness.
    pub holder_node_id: Option<u32>,
    /// True if that tail has everything that the peer lacks.
    pub is_tail_protected: bool,
    /// True if no other holder can get that tail.
    #[serde(skip)]
    pub is_tail_immovable: bool,
    /// The Unix time, by the leader's wall clock, at which the group lost its second copy.
    pub since_unix_ms: u64,
    /// The time since then, which no wall clock affects.
    pub duration_ms: u64,
    pub exposed_bytes: u64,
    /// Set if the second copy may need an operator: the register is lost, a disk is full, or a replica has stopped or is
    /// damaged.
    pub remark: String,
}

/// A group without a leader that can commit.
#[derive(Clone, Debug, Serialize)]
pub struct UnavailableGroup {
    pub group: u32,
    pub reason: String,
    /// What the operator can do.
    pub action: String,
}

/// Records of one group that damage has destroyed on every replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct LostRecords {
    pub group: u32,
    pub offsets: Range<u64>,
}

impl ClusterStatus {
    /// Returns true if every group has two copies.
    pub fn is_fully_paired(&self) -> bool {
        self.groups.paired == self.groups.total
    }
}

/// Computes the state of every group and node from `reports`.
pub fn summarize_reports(metadata: &ClusterMetadata, reports: &NodeReports) -> ClusterStatus {
    let mut nodes = summarize_nodes(metadata, reports);
    let mut status = ClusterStatus {
        cluster_id: format!("{:016x}", metadata.cluster_id),
        metadata_version: metadata.version,
        format_version: find_format_version(metadata, reports),
        can_finalize_upgrade: can_finalize_upgrade(metadata, reports),
        groups: GroupCounts { total: metadata.get_group_count(), ..GroupCounts::default() },
        rack_outage: None,
        groups_without_rack_redundancy: 0,
        colocated_group_count: 0,
        moving_group_count: 0,
        leader_rack: metadata.get_leader_rack().map(str::to_owned),
        displaced_leader_count: 0,
        exposed_bytes: 0,
        unprotected_bytes: 0,
        nodes: Vec::new(),
        single_copy_groups: Vec::new(),
        unavailable_groups: Vec::new(),
        lost_records: Vec::new(),
        transfers: transfers::summarize_transfers(reports),
        cursors: Vec::new(),
        available_groups: Vec::new(),
    };
    let replicas_by_group = index_replicas(metadata, reports);
    let mut cursor_lags = cursors::CursorLags::default();
    let copy_index = CopyIndex::new(metadata, reports);
    for (group, replicas) in (0..).zip(&replicas_by_group) {
        let copies = copy_index.locate_copies(group, replicas);
        let required_node_ids: BTreeSet<u32> = match find_leader(replicas) {
            Some((leader_node_id, leader)) => {
                status.count_available_group(metadata, replicas, leader_node_id);
                cursor_lags.add_leader(leader);
                nodes.entry(leader_node_id).and_modify(|node| node.leader_count += 1);
                let committing_node_ids = find_committing_nodes(&nodes, replicas, leader_node_id, leader);
                committing_node_ids.into_iter().chain(find_repair_sources(replicas, leader, &copies)).collect()
            }
            None => {
                status.groups.unavailable += 1;
                find_leader_awaiting_store(replicas).inspect(|(_, leader)| status.count_exposed_bytes(leader));
                let explanation = explain_unavailable_group(metadata, reports, &nodes, group, replicas, &copies);
                status.unavailable_groups.push(explanation);
                // A node that does not report may lead the group, or have its only current copy. No replica is elected
                // without the tail, which may also have the only copy of some writes.
                let is_unlisted = |node_id: &&u32| nodes.get(node_id).is_some_and(|node| node.is_safe_to_stop);
                let unknown_node_ids = copies.unknown_node_ids.iter().filter(is_unlisted);
                copies.replica_node_ids.iter().chain(&copies.holder_node_ids).chain(unknown_node_ids).copied().collect()
            }
        };
        for node_id in required_node_ids {
            nodes.entry(node_id).and_modify(|node| {
                node.is_safe_to_stop = false;
                node.dependent_groups.push(group);
            });
        }
    }
    status.groups_without_rack_redundancy = status.groups.total - status.groups.paired + status.colocated_group_count;
    let ledger = SpaceLedger::new(metadata, reports, &replicas_by_group);
    for group in &mut status.single_copy_groups {
        for remark in list_space_remarks(metadata, reports, &ledger, group.leader_node_id, group.group as usize) {
            group.remark += if group.remark.is_empty() { "" } else { "; " };
            group.remark += &remark;
        }
    }
    status.single_copy_groups.sort_by_key(|group| std::cmp::Reverse(group.exposed_bytes));
    status.cursors = cursor_lags.into_sorted_list();
    status.rack_outage = rack_outage::find_rack_outage(metadata, reports, &nodes);
    status.nodes = nodes.into_values().collect();
    status.mark_required_holders();
    status
}

impl ClusterStatus {
    fn count_exposed_bytes(&mut self, leader: &ReplicaStatus) {
        self.exposed_bytes += leader.exposed_bytes;
        self.unprotected_bytes += if leader.tail_protected { 0 } else { leader.exposed_bytes };
    }

    fn count_available_group(&mut self, metadata: &ClusterMetadata, replicas: &GroupReplicas, leader_node_id: u32) {
        let leader = replicas[&leader_node_id];
        let ReplicaStatus { group, end_offset, stored_bytes, .. } = *leader;
        let node_ids = leader.pair_node_ids.clone();
        self.available_groups.push(AvailableGroup { group, leader_node_id, node_ids, end_offset, stored_bytes });
        self.moving_group_count += usize::from(!is_placed(metadata, leader));
        self.displaced_leader_count += usize::from(
            metadata.find_placement(group).is_some_and(|placement| placement.primary_node_id != leader_node_id),
        );
        for range in &leader.lost_ranges {
            self.lost_records.push(LostRecords { group: leader.group, offsets: range.start_offset..range.end_offset });
        }
        if has_two_intact_copies(replicas, leader) {
            self.groups.paired += 1;
            self.groups.bypassing += usize::from(leader.bypasses_peer);
            self.colocated_group_count += usize::from(!metadata.spans_racks(&leader.pair_node_ids));
            return;
        }
        let is_catching_up = leader.state() != GroupState::Solo;
        *(if is_catching_up { &mut self.groups.catching_up } else { &mut self.groups.solo }) += 1;
        self.count_exposed_bytes(leader);
        let mut remarks = Vec::new();
        for (node_id, replica) in replicas {
            if replica.register_invalid || replica.role() == ReplicaRole::Stopped {
                remarks.push(format!("node {node_id}: {}", replica.blocked_reason));
            }
            if replica.damaged {
                remarks.push(format!("node {node_id}: damaged data"));
            }
        }
        self.single_copy_groups.push(SingleCopyGroup {
            group: leader.group,
            leader_node_id,
            is_catching_up,
            holder_node_id: leader.holder_node_id,
            is_tail_protected: leader.tail_protected,
            is_tail_immovable: leader.tail_immovable,
            since_unix_ms: leader.single_copy_since_ms,
            duration_ms: leader.single_copy_duration_ms(),
            exposed_bytes: leader.exposed_bytes,
            remark: remarks.join("; "),
        });
    }
}

/// Returns whether [`crate::ClusterEditor::finalize_upgrade`] would raise the format version.
fn can_finalize_upgrade(metadata: &ClusterMetadata, reports: &NodeReports) -> bool {
    !metadata.allows_format_version(ClusterVersion::NEWEST)
        && metadata.nodes.iter().all(|node| check_node_release(node.node_id, reports).is_ok())
}

fn summarize_nodes(metadata: &ClusterMetadata, reports: &NodeReports) -> BTreeMap<u32, NodeSummary> {
    let conditions = assess_nodes(metadata, reports);
    let summaries = metadata.nodes.iter().map(|node| {
        let (report, condition) = (reports.get(&node.node_id), &conditions[&node.node_id]);
        let status = report.and_then(|report| report.as_ref().ok());
        let disk_space = status.and_then(|status| status.disk_space);
        let summary = NodeSummary {
            node_id: node.node_id,
            rack: node.rack.clone(),
            address: node.client_address.clone(),
            release: status.and_then(|status| status.info.as_ref()).map(|info| info.release.clone()),
            is_draining: condition.is_draining,
            is_reachable: status.is_some(),
            error: report.and_then(|report| report.as_ref().err().cloned()),
            fault: condition.fault.clone(),
            slow: condition.slowness,
            is_bypassed: status.is_some_and(|status| status.bypassed),
            is_store_unreachable: status.is_some_and(|status| status.store_unreachable),
            store_capacity_problem: status.map(|status| status.store_capacity_problem.clone()).unwrap_or_default(),
            store_error: status.map(|status| status.store_error.clone()).unwrap_or_default(),
            store_loss_reason: status.map(|status| status.store_loss_reason.clone()).unwrap_or_default(),
            store_wait_reason: status.map(|status| status.store_wait_reason.clone()).unwrap_or_default(),
            inactive_reason: status.map(|status| status.inactive_reason.clone()).unwrap_or_default(),
            is_disk_full: condition.is_short_of_space,
            spare_disk_bytes: disk_space.map(|space| space.spare_bytes),
            archived_groups: status.iter().flat_map(|status| status.archive_hashes.keys().copied()).collect(),
            archived_bytes: disk_space.map_or(0, |space| space.archived_bytes),
            orphaned_bytes: disk_space.map_or(0, |space| space.orphaned_bytes),
            stored_bytes: status.iter().flat_map(|status| &status.replicas).map(|replica| replica.stored_bytes).sum(),
            damaged_replica_count: status
                .iter()
                .flat_map(|status| &status.replicas)
                .filter(|replica| replica.damaged)
                .count(),
            replica_count: status.map_or(0, |status| status.replicas.len()),
            leader_count: 0,
            is_safe_to_stop: true,
            dependent_groups: Vec::new(),
            holder_candidate_ids: status
                .filter(|status| status.replicas.iter().any(|replica| replica.tail_protected))
                .map_or_else(Vec::new, |_| metadata.list_holder_candidates(node.node_id)),
            spare_tail_bytes: status.and_then(holders::count_spare_tail_bytes),
        };
        (node.node_id, summary)
    });
    summaries.collect()
}

/// Returns the nodes that may hold the only intact copy of a block: every replica beside a damaged one of the pair,
/// also one that is behind or is leaving, and the holders.
fn find_repair_sources(replicas: &GroupReplicas, leader: &ReplicaStatus, copies: &GroupCopies) -> Vec<u32> {
    let has_damaged_peer =
        |node_id: &u32| leader.pair_node_ids.iter().any(|other| other != node_id && is_damaged(replicas, *other));
    let is_pair_damaged = leader.pair_node_ids.iter().any(|node_id| is_damaged(replicas, *node_id));
    let holder_node_ids = copies.list_holders().filter(|_| is_pair_damaged);
    replicas.keys().copied().filter(has_damaged_peer).chain(holder_node_ids).collect()
}

/// Returns the nodes without which an available group would stop committing.
fn find_committing_nodes(
    nodes: &BTreeMap<u32, NodeSummary>,
    replicas: &GroupReplicas,
    leader_node_id: u32,
    leader: &ReplicaStatus,
) -> Vec<u32> {
    let can_commit_alone = |node_id: &u32| {
        replicas.get(node_id).is_some_and(|replica| !replica.unverified && !replica.register_invalid)
            && nodes.get(node_id).is_some_and(|node| {
                !node.is_store_unreachable
                    && node.fault.is_none()
                    && node.store_loss_reason.is_empty()
                    && node.store_wait_reason.is_empty()
                    && node.inactive_reason.is_empty()
            })
    };
    if leader.state() != GroupState::Paired {
        if can_commit_alone(&leader_node_id) {
            return vec![leader_node_id];
        }
        // Only a fence replaces the holder. A peer that has rejoined without the witness commits, although the group
        // counts as catching up.
        let is_committing = |node_id: &u32| *node_id == leader_node_id || leader.state() != GroupState::Solo;
        return replicas.keys().copied().filter(is_committing).chain(leader.holder_node_id).collect();
    }
    let is_disk_full = |node_id: &u32| nodes.get(node_id).is_some_and(|node| node.is_disk_full);
    let can_replace = |other: &u32, node_id: &u32| {
        other != node_id && can_commit_alone(other) && (!is_disk_full(other) || is_disk_full(node_id))
    };
    let pair = &leader.pair_node_ids;
    // A member that does not report may have fenced this leader.
    let is_required =
        |node_id: &u32| !replicas.contains_key(node_id) || !pair.iter().any(|other| can_replace(other, node_id));
    // Only a fence replaces the holder of a bypass.
    let required_holder = leader.holder_node_id.filter(|_| !can_commit_alone(&leader_node_id));
    pair.iter().copied().filter(is_required).chain(required_holder).collect()
}

fn explain_unavailable_group(
    metadata: &ClusterMetadata,
    reports: &NodeReports,
    nodes: &BTreeMap<u32, NodeSummary>,
    group: u32,
    replicas: &GroupReplicas,
    copies: &GroupCopies,
) -> UnavailableGroup {
    let node_ids: BTreeSet<u32> = metadata.list_placed_nodes(group).chain(replicas.keys().copied()).collect();
    let is_reachable = |node_id: &u32| nodes.get(node_id).is_some_and(|node| node.is_reachable);
    let describe_node = |node_id: &u32| match replicas.get(node_id) {
        None if matches!(reports.get(node_id), Some(Ok(status)) if !lists_replicas(status)) => {
            format!("node {node_id} is inactive, and does not report its replicas")
        }
        None if is_reachable(node_id) => format!("node {node_id} has no replica"),
        None => format!("node {node_id} does not answer"),
        Some(replica) if replica.blocked_reason.is_empty() => {
            format!("node {node_id} waits for an election or a fence")
        }
        Some(replica) => format!("node {node_id}: {}", crate::reports::describe_wait(reports, replica)),
    };
    let unreachable_node_ids: Vec<_> = node_ids.union(&copies.holder_node_ids).filter(|id| !is_reachable(id)).collect();
    let list_nodes = || node_ids.iter().filter_map(|node_id| nodes.get(node_id));
    let has_complete_tail = |replica| find_complete_tail(reports, replica).is_some();
    let recovery_advice = "run `twinlog cluster recover --group GROUP --keep-node NODE --dry-run`";
    let action = if replicas.values().any(|replica| replica.commit_stalled) {
        "check the disks of these nodes; the group continues by itself once they work, and needs no recovery".to_owned()
    } else if list_nodes().any(|node| node.is_store_unreachable) {
        "restore the nodes' access to the witness store; if its data is lost, run `twinlog cluster rebuild-store`"
            .to_owned()
    } else if list_nodes().any(|node| !node.store_loss_reason.is_empty())
        || replicas.values().any(|replica| replica.register_invalid)
    {
        format!("run `twinlog cluster rebuild-store` once; if the group stays unavailable, {recovery_advice}")
    } else if let Some(node) = list_nodes().find(|node| !node.inactive_reason.is_empty()) {
        format!("node {} is inactive: {}", node.node_id, node.inactive_reason)
    } else if let Some(node) = list_nodes().find(|node| !node.store_wait_reason.is_empty()) {
        format!("node {} waits for a second node: {}", node.node_id, node.store_wait_reason)
    } else if let Some((node_id, _)) = replicas.iter().find(|(_, replica)| has_complete_tail(replica)) {
        format!(
            "unless the survivor returns, run `twinlog cluster recover --all-unavailable --keep-node {node_id}`, which \
             loses no write"
        )
    } else if let Some((node_id, _)) = find_leader_awaiting_store(replicas) {
        format!("restore the access of node {node_id} to the witness store; the group then continues by itself")
    } else if !unreachable_node_ids.is_empty() {
        format!("start or reconnect the nodes {unreachable_node_ids:?}; if their storage is lost, {recovery_advice}")
    } else if replicas.values().all(|replica| replica.blocked_reason.is_empty()) && replicas.len() > 1 {
        "wait a few seconds for the election".to_owned()
    } else {
        format!("if this state lasts, no replica can prove that it is current: {recovery_advice}")
    };
    UnavailableGroup { group, reason: node_ids.iter().map(describe_node).collect::<Vec<_>>().join("; "), action }
}

#[cfg(test)]
mod tests {
    use twinlog_proto::v1::NodeStatus;

    use super::*;
    use crate::test_support::{create_healthy_reports, create_metadata, get_node};

    fn get_safe_node_ids(status: &ClusterStatus) -> Vec<u32> {
        status.nodes.iter().filter(|node| node.is_safe_to_stop).map(|node| node.node_id).collect()
    }

    #[test]
    fn any_node_of_a_paired_cluster_is_safe_to_stop() {
        let metadata = create_metadata(2, 8);
        let status = summarize_reports(&metadata, &create_healthy_reports(&metadata));
        assert_eq!(status.groups, GroupCounts { total: 8, paired: 8, ..GroupCounts::default() });
        assert_eq!(get_safe_node_ids(&status), [0, 1, 2, 3]);
    }

    #[test]
    fn solo_leader_of_a_higher_term_supersedes_a_forgotten_leader() {
        let metadata = create_metadata(1, 1);
        let mut reports = create_healthy_reports(&metadata);
        let replica = &mut get_node(&mut reports, 1).replicas[0];
        (replica.term, replica.exposed_bytes, replica.single_copy_since_ms) = (2, 300, 17);
        replica.set_role(ReplicaRole::Leader);
        replica.set_state(GroupState::Solo);
        let status = summarize_reports(&metadata, &reports);
        assert_eq!(status.groups, GroupCounts { total: 1, solo: 1, ..GroupCounts::default() });
        assert_eq!((status.exposed_bytes, status.single_copy_groups[0].since_unix_ms), (300, 17));
        assert_eq!(get_safe_node_ids(&status), [0]);
    }

    #[test]
    fn higher_term_of_a_replaced_replica_does_not_supersede_the_leader() {
        let metadata = create_metadata(2, 1);
        let mut reports = create_healthy_reports(&metadata);
        get_node(&mut reports, 1).replicas.push(ReplicaStatus { generation: 1, term: 2, ..ReplicaStatus::default() });
        assert!(summarize_reports(&metadata, &reports).is_fully_paired());
    }

    #[test]
    fn node_is_not_safe_to_stop_if_its_peer_cannot_reach_the_store() {
        let metadata = create_metadata(1, 1);
        let mut reports = create_healthy_reports(&metadata);
        get_node(&mut reports, 1).store_unreachable = true;
        assert_eq!(get_safe_node_ids(&summarize_reports(&metadata, &reports)), [1]);
    }

    #[test]
    fn damaged_replica_is_no_second_copy() {
        for damaged_node_id in [0, 1] {
            let metadata = create_metadata(1, 1);
            let mut reports = create_healthy_reports(&metadata);
            get_node(&mut reports, damaged_node_id).replicas[0].damaged = true;
            let status = summarize_reports(&metadata, &reports);
            assert_eq!(status.groups, GroupCounts { total: 1, catching_up: 1, ..GroupCounts::default() });
            assert_eq!(status.single_copy_groups[0].remark, format!("node {damaged_node_id}: damaged data"));
            assert_eq!(get_safe_node_ids(&status), [damaged_node_id]);
        }
    }

    #[test]
    fn unavailable_group_names_the_cause_and_the_action() {
        let metadata = create_metadata(1, 1);
        let mut reports = create_healthy_reports(&metadata);
        reports.insert(0, Err("connection refused".to_owned()));
        get_node(&mut reports, 1).replicas[0].blocked_reason = "fenced by node 0".to_owned();
        let status = summarize_reports(&metadata, &reports);
        assert_eq!(status.unavailable_groups[0].reason, "node 0 does not answer; node 1: fenced by node 0");
        assert!(status.unavailable_groups[0].action.starts_with("start or reconnect the nodes [0]"));

        get_node(&mut reports, 1).store_wait_reason = "the store has restarted".to_owned();
        let status = summarize_reports(&metadata, &reports);
        assert_eq!(status.unavailable_groups[0].action, "node 1 waits for a second node: the store has restarted");
    }

    #[test]
    fn node_that_does_not_report_its_replica_is_not_safe_to_stop() {
        let metadata = create_metadata(2, 1);
        let inactive_status = NodeStatus { inactive_reason: "another address".into(), ..NodeStatus::default() };
        for report in [Err("timeout".to_owned()), Ok(inactive_status)] {
            for node_id in [0, 2] {
                let mut reports = create_healthy_reports(&metadata);
                reports.insert(node_id, report.clone());
                assert_eq!(get_safe_node_ids(&summarize_reports(&metadata, &reports)), [1, 3], "node {node_id}");
            }
        }
    }

    #[test]
    fn node_is_not_safe_to_stop_if_only_its_peer_is_full() {
        let metadata = create_metadata(1, 1);
        let mut reports = create_healthy_reports(&metadata);
        for (full_node_id, expected_node_ids) in [(1, vec![1]), (0, vec![0, 1])] {
            get_node(&mut reports, full_node_id).disk_space.get_or_insert_default().full = true;
            assert_eq!(get_safe_node_ids(&summarize_reports(&metadata, &reports)), expected_node_ids);
        }
    }
}
