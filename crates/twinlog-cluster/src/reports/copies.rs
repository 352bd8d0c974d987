//! Which disks have the acknowledged writes of a group. The status, the removal of a node and a recovery all use this.

use std::collections::{BTreeMap, BTreeSet};

use twinlog_proto::v1::{ClusterMetadata, NodeStatus, ReplicaStatus, RetainedTail, TailCheck, TailCheckState};

use super::{GroupReplicas, NodeReports, find_leader, has_two_intact_copies, is_damaged, list_possible_holders};

/// The nodes whose disks have acknowledged writes of one group, or may have.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct GroupCopies {
    /// The nodes that have a replica, or may have one by the placement, a reported pair or a fence.
    pub replica_node_ids: BTreeSet<u32>,
    /// The present and former holders whose tails may have writes that a replica lacks or cannot read.
    pub holder_node_ids: BTreeSet<u32>,
    /// The unreachable or inactive nodes in the rack of a replica that may be lost, and from format version 6 in both racks.
    /// Only that replica's log and each holder itself know the former holders, so any of these nodes may be one.
    pub unknown_node_ids: Vec<u32>,
}

impl GroupCopies {
    /// Returns the nodes on which the group may need a tail. A node can occur twice.
    pub fn list_holders(&self) -> impl Iterator<Item = u32> {
        self.holder_node_ids.iter().chain(&self.unknown_node_ids).copied()
    }
}

/// The tails in one round of reports.
pub(crate) struct CopyIndex<'a> {
    metadata: &'a ClusterMetadata,
    reports: &'a NodeReports,
    holders_by_group: BTreeMap<u32, Vec<u32>>,
    unavailable_node_ids: Vec<u32>,
}

/// Returns the status of `node_id` if the node can send its tails. An inactive process answers no seal, because its disk
/// may be a copy.
pub(crate) fn find_active_status(reports: &NodeReports, node_id: u32) -> Option<&NodeStatus> {
    reports.get(&node_id)?.as_ref().ok().filter(|status| status.inactive_reason.is_empty())
}

impl<'a> CopyIndex<'a> {
    pub fn new(metadata: &'a ClusterMetadata, reports: &'a NodeReports) -> Self {
        let mut holders_by_group = BTreeMap::<_, Vec<_>>::new();
        for (&node_id, report) in reports {
            for &group in report.iter().flat_map(|status| &status.held_tail_groups) {
                holders_by_group.entry(group).or_default().push(node_id);
            }
        }
        let node_ids = metadata.nodes.iter().map(|node| node.node_id);
        let mut unavailable_node_ids = Vec::from_iter(node_ids.filter(|id| find_active_status(reports, *id).is_none()));
        unavailable_node_ids.sort_unstable();
        Self { metadata, reports, holders_by_group, unavailable_node_ids }
    }

    /// Returns the copies of `group`, whose reported replicas are `replicas`.
    pub fn locate_copies(&self, group: u32, replicas: &GroupReplicas) -> GroupCopies {
        let replica_node_ids = list_possible_holders(self.metadata, group, replicas);
        if let Some((_, leader)) = find_leader(replicas) {
            let holder_node_ids = self.list_holders_of_leader(replicas, leader);
            return GroupCopies { replica_node_ids, holder_node_ids, unknown_node_ids: Vec::new() };
        }
        let named_node_ids = replicas.values().flat_map(|replica| list_named_holders(replica));
        let named_node_ids = named_node_ids.filter(|node_id| self.is_node_unavailable(*node_id));
        let holder_node_ids = self.list_reporting_holders(group).chain(named_node_ids).collect();
        // An intact replica has everything that it has sent to its holders.
        let may_be_lost =
            |node_id: &u32| replicas.get(node_id).is_none_or(|replica| replica.old || replica.last_index == 0);
        let has_lost_replica = replica_node_ids.iter().any(may_be_lost);
        // Only the lost log may show that the group has had transfers, and the metadata lacks the former candidates.
        let unknown_node_ids = if has_lost_replica { self.unavailable_node_ids.clone() } else { Vec::new() };
        GroupCopies { replica_node_ids, holder_node_ids, unknown_node_ids }
    }

    /// Returns the retained tails of `group` that their holders can send.
    pub fn list_retained_tails(&self, group: u32) -> Vec<RetainedTail> {
        let statuses = self.list_reporting_holders(group).filter_map(|id| find_active_status(self.reports, id));
        let tails = statuses.flat_map(|status| {
            let start_index = status.retained_tails.partition_point(|tail| tail.group < group);
            status.retained_tails[start_index..].iter().take_while(|tail| tail.group == group)
        });
        tails.copied().collect()
    }

    fn is_node_unavailable(&self, node_id: u32) -> bool {
        self.metadata.find_node(node_id).is_some() && find_active_status(self.reports, node_id).is_none()
    }

    fn list_reporting_holders(&self, group: u32) -> impl Iterator<Item = u32> {
        self.holders_by_group.get(&group).into_iter().flatten().copied()
    }

    fn list_holders_of_leader(&self, replicas: &GroupReplicas, leader: &ReplicaStatus) -> BTreeSet<u32> {
        let has_second_copy = leader.tail_protected || has_two_intact_copies(replicas, leader);
        let mut node_ids = BTreeSet::from_iter(leader.holder_node_id);
        if !has_second_copy || has_unreadable_records(replicas, leader) {
            let tails = self.list_retained_tails(leader.group).into_iter();
            node_ids.extend(tails.filter(|tail| tail.generation == leader.generation).map(|tail| tail.holder_node_id));
            node_ids.extend(leader.known_holder_node_ids.iter().filter(|node_id| self.is_node_unavailable(**node_id)));
        }
        node_ids
    }
}

/// Returns whether the group of `leader` has damaged or lost records, which a tail may restore.
fn has_unreadable_records(replicas: &GroupReplicas, leader: &ReplicaStatus) -> bool {
    !leader.lost_ranges.is_empty() || leader.pair_node_ids.iter().any(|node_id| is_damaged(replicas, *node_id))
}

/// Returns the holders that the register and the last epoch of `replica` name.
fn list_named_holders(replica: &ReplicaStatus) -> impl Iterator<Item = u32> {
    let registered_id = replica.tail_check.as_ref().map(|check| check.holder_node_id);
    let logged_id = replica.log_report.as_ref().and_then(|report| report.holder_node_id);
    [registered_id, logged_id, replica.holder_node_id].into_iter().flatten()
}

/// Returns the tail check of `replica`. That repeats the holder's last answer, so a complete tail counts only if the
/// holder still reports it.
pub(crate) fn confirm_tail_check(reports: &NodeReports, replica: &ReplicaStatus) -> Option<TailCheck> {
    let check = replica.tail_check.clone()?;
    let problem = match find_active_status(reports, check.holder_node_id) {
        _ if check.state() != TailCheckState::Complete => return Some(check),
        None => "was complete, but that node is unreachable, inactive or removed",
        Some(status) if !status.held_tail_groups.contains(&replica.group) => "was lost with that node's disk",
        Some(status) if status.doubtful_tail_groups.contains(&replica.group) => {
            "was complete, but has since become corrupt, unreadable or unverified; see that node's log"
        }
        Some(_) => return Some(check),
    };
    let description = format!("the tail on node {} {problem}", check.holder_node_id);
    Some(TailCheck { state: TailCheckState::Unavailable.into(), description, ..check })
}

/// Returns the holder from whose tail `replica` can take over without a loss, if any.
pub(crate) fn find_complete_tail(reports: &NodeReports, replica: &ReplicaStatus) -> Option<u32> {
    let check = confirm_tail_check(reports, replica)?;
    (check.state() == TailCheckState::Complete).then_some(check.holder_node_id)
}

#[cfg(test)]
mod tests {
    use twinlog_proto::v1::{GroupState, NodeState, OffsetRange};

    use super::*;
    use crate::reports::index_replicas;
    use crate::test_support::{
        add_retained_tail, create_healthy_reports, create_lost_survivor, create_metadata, get_node,
    };
    use crate::{plan_tail_failovers, summarize_reports};

    fn locate_copies(metadata: &ClusterMetadata, reports: &NodeReports) -> GroupCopies {
        CopyIndex::new(metadata, reports).locate_copies(0, &index_replicas(metadata, reports)[0])
    }

    #[test]
    fn silent_nodes_of_the_other_rack_count_as_holders() {
        let (mut metadata, mut reports) = create_lost_survivor();
        reports.insert(5, Err("timeout".to_owned()));
        for state in [NodeState::Active, NodeState::Draining] {
            metadata.nodes[5].set_state(state);
            assert_eq!(locate_copies(&metadata, &reports).unknown_node_ids, [0, 5], "{state:?}");
        }
    }

    #[test]
    fn silent_former_holder_of_an_available_group_counts_until_it_has_a_second_copy() {
        let metadata = create_metadata(2, 1);
        for (state, is_silent, expected_count) in
            [(GroupState::Solo, true, 1), (GroupState::Solo, false, 0), (GroupState::Paired, true, 0)]
        {
            let mut reports = create_healthy_reports(&metadata);
            if is_silent {
                reports.insert(1, Err("timeout".to_owned()));
            }
            let leader = &mut get_node(&mut reports, 0).replicas[0];
            leader.known_holder_node_ids = vec![1];
            leader.set_state(state);
            assert_eq!(locate_copies(&metadata, &reports).holder_node_ids.len(), expected_count, "{state:?}");
        }
    }

    #[test]
    fn former_holder_of_an_available_group_counts_until_its_entries_have_two_readable_copies() {
        let metadata = create_metadata(2, 1);
        for (state, lost_range_count, generation, expected_count) in [
            (GroupState::Paired, 0, 1, 0),
            (GroupState::Paired, 1, 1, 1),
            (GroupState::Solo, 0, 1, 1),
            (GroupState::Solo, 0, 2, 0),
        ] {
            let mut reports = create_healthy_reports(&metadata);
            add_retained_tail(&mut reports, 1);
            let leader = &mut get_node(&mut reports, 0).replicas[0];
            (leader.lost_ranges, leader.generation) = (vec![OffsetRange::default(); lost_range_count], generation);
            leader.set_state(state);
            assert_eq!(locate_copies(&metadata, &reports).holder_node_ids.len(), expected_count, "{state:?}");
        }
    }

    #[test]
    fn recovery_without_a_loss_is_promised_only_while_the_holder_reports_the_tail() {
        let (metadata, mut reports) = create_lost_survivor();
        let intact_status = get_node(&mut reports, 1).clone();
        for (holder_report, is_promised) in [
            (Ok(intact_status.clone()), true),
            (Ok(NodeStatus { doubtful_tail_groups: vec![0], ..intact_status }), false),
            (Ok(NodeStatus::default()), false),
            (Err("timeout".to_owned()), false),
        ] {
            reports.insert(1, holder_report);
            let group = summarize_reports(&metadata, &reports).unavailable_groups.remove(0);
            assert_eq!(group.action.contains("loses no write"), is_promised, "{group:?}");
            assert_eq!(group.reason.contains("has every acknowledged write"), is_promised, "{group:?}");
            assert_eq!(plan_tail_failovers(&metadata, &reports, 4, |_| true).len(), usize::from(is_promised));
        }
    }
}
