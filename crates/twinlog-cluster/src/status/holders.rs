//! Which holders of tails may be stopped.

use std::collections::{BTreeMap, BTreeSet};

use twinlog_proto::v1::{ClusterMetadata, NodeStatus};

use crate::reports::{copies::CopyIndex, index_replicas};
use crate::{ClusterStatus, NodeReports, NodeSummary, SingleCopyGroup};

/// What one leader moves to another holder in under half of a graceful stop, with the default settings.
const MAX_MOVED_BYTES: u64 = 64_000_000;

/// Returns one of `node_ids` on which groups may need a tail, and those groups. Its disk must not be given up yet.
pub fn find_needed_holder(
    metadata: &ClusterMetadata,
    reports: &NodeReports,
    node_ids: &BTreeSet<u32>,
) -> Option<(u32, Vec<u32>)> {
    let index = CopyIndex::new(metadata, reports);
    let (mut needed_node_id, mut groups) = (None, Vec::new());
    for (group, replicas) in (0..).zip(index_replicas(metadata, reports)) {
        let copies = index.locate_copies(group, &replicas);
        needed_node_id = needed_node_id.or_else(|| copies.list_holders().find(|node_id| node_ids.contains(node_id)));
        groups.extend(copies.list_holders().any(|node_id| Some(node_id) == needed_node_id).then_some(group));
    }
    Some((needed_node_id?, groups))
}

/// Returns how much the tails of a node can grow before it retains no further one, which is at 7/8 of their budget.
pub(super) fn count_spare_tail_bytes(status: &NodeStatus) -> Option<u64> {
    let used_bytes = status.gauges.get("held_tail_bytes").copied().unwrap_or(0);
    Some((status.gauges.get("held_tail_budget_bytes")? / 8 * 7).saturating_sub(used_bytes))
}

impl ClusterStatus {
    /// Returns the groups whose writes would lose the protection of a tail if all of `node_ids` stopped gracefully: their
    /// leader has no other holder, has trimmed their entries, or has too much to move in time.
    pub fn find_groups_losing_protection(&self, node_ids: &BTreeSet<u32>) -> Vec<u32> {
        let mut groups_by_leader = BTreeMap::<u32, Vec<&SingleCopyGroup>>::new();
        for group in &self.single_copy_groups {
            if group.is_tail_protected && group.holder_node_id.is_some_and(|node_id| node_ids.contains(&node_id)) {
                groups_by_leader.entry(group.leader_node_id).or_default().push(group);
            }
        }
        groups_by_leader.retain(|leader_node_id, groups| {
            let moved_bytes = groups.iter().map(|group| group.exposed_bytes).sum::<u64>();
            let is_working = |node: &NodeSummary| {
                node.is_reachable
                    && node.fault.is_none()
                    && !node.is_disk_full
                    && node.spare_tail_bytes.is_none_or(|spare_bytes| spare_bytes > moved_bytes)
            };
            let can_hold_tails =
                |node_id: &u32| !node_ids.contains(node_id) && self.find_node(*node_id).is_some_and(is_working);
            let leader = self.find_node(*leader_node_id);
            if moved_bytes <= MAX_MOVED_BYTES
                && leader.is_some_and(|node| node.holder_candidate_ids.iter().any(can_hold_tails))
            {
                groups.retain(|group| group.is_tail_immovable);
            }
            !groups.is_empty()
        });
        let groups: BTreeSet<u32> = groups_by_leader.into_values().flatten().map(|group| group.group).collect();
        groups.into_iter().collect()
    }

    pub(super) fn mark_required_holders(&mut self) {
        let mut node_ids: BTreeSet<u32> =
            self.single_copy_groups.iter().filter_map(|group| group.holder_node_id).collect();
        node_ids.retain(|node_id| !self.find_groups_losing_protection(&[*node_id].into()).is_empty());
        for node in &mut self.nodes {
            node.is_safe_to_stop &= !node_ids.contains(&node.node_id);
        }
    }

    fn find_node(&self, node_id: u32) -> Option<&NodeSummary> {
        self.nodes.iter().find(|node| node.node_id == node_id)
    }
}

#[cfg(test)]
mod tests {
    use twinlog_proto::v1::{GroupState, ReplicaRole};

    use super::*;
    use crate::summarize_reports;
    use crate::test_support::{create_healthy_reports, create_lost_survivor, create_metadata, get_node};

    #[test]
    fn silent_holder_of_an_unavailable_group_is_not_safe_to_stop_or_remove() {
        let (metadata, mut reports) = create_lost_survivor();
        for node_id in [1, 2] {
            reports.insert(node_id, Err("timeout".to_owned()));
        }
        let status = summarize_reports(&metadata, &reports);
        assert!(status.unavailable_groups[0].action.starts_with("start or reconnect the nodes [0, 1]"));
        for (node_id, is_needed) in [(1, true), (2, true), (3, false)] {
            let expected = is_needed.then(|| (node_id, vec![0]));
            assert_eq!(find_needed_holder(&metadata, &reports, &[node_id].into()), expected);
            assert_eq!(status.find_dependent_groups(&[node_id].into()).len(), usize::from(is_needed));
        }
    }

    #[test]
    fn holder_must_run_if_its_leader_cannot_move_the_tail_or_cannot_fence() {
        let metadata = create_metadata(3, 1);
        type Change = fn(&mut NodeReports);
        let changes: [(Change, bool); 5] = [
            (|_| (), true),
            (|reports| get_node(reports, 0).replicas[0].tail_immovable = true, false),
            (|reports| get_node(reports, 0).replicas[0].register_invalid = true, false),
            (|reports| get_node(reports, 0).store_unreachable = true, false),
            (|reports| get_node(reports, 2).gauges = [("held_tail_budget_bytes".to_owned(), 0)].into(), false),
        ];
        for (index, (change, is_safe)) in changes.into_iter().enumerate() {
            let mut reports = create_healthy_reports(&metadata);
            let leader = &mut get_node(&mut reports, 0).replicas[0];
            leader.set_state(GroupState::Solo);
            (leader.holder_node_id, leader.tail_protected) = (Some(1), true);
            change(&mut reports);
            assert_eq!(summarize_reports(&metadata, &reports).nodes[1].is_safe_to_stop, is_safe, "case {index}");
        }
    }

    #[test]
    fn holder_may_stop_only_if_its_tails_can_move_in_time_or_protect_nothing() {
        let mut metadata = create_metadata(3, 1);
        metadata.format_version = 5;
        for (exposed_bytes, tail_protected, stopped_ids, expected) in [
            (1000, true, &[1][..], (true, 0, vec![])),
            (1000, true, &[1, 2], (true, 0, vec![0])),
            (MAX_MOVED_BYTES + 1, true, &[1], (false, 0, vec![0])),
            (1000, false, &[1, 2], (true, 1000, vec![])),
        ] {
            let mut reports = create_healthy_reports(&metadata);
            let leader = &mut get_node(&mut reports, 0).replicas[0];
            leader.set_role(ReplicaRole::Leader);
            leader.set_state(GroupState::Solo);
            (leader.holder_node_id, leader.exposed_bytes, leader.tail_protected) =
                (Some(1), exposed_bytes, tail_protected);
            let status = summarize_reports(&metadata, &reports);
            let groups = status.find_groups_losing_protection(&stopped_ids.iter().copied().collect());
            assert_eq!((status.nodes[1].is_safe_to_stop, status.unprotected_bytes, groups), expected);
        }
    }
}
