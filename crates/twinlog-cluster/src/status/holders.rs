//! Which holders of tails may be stopped.

use std::collections::{BTreeMap, BTreeSet};

use crate::{ClusterStatus, NodeReports, NodeSummary, SingleCopyGroup};

/// What one leader moves to another holder in under half of a graceful stop, with the default settings.
const MAX_MOVED_BYTES: u64 = 64_000_000;

/// Returns each group with each node that reports a tail of it.
pub(super) fn list_tail_holders(reports: &NodeReports) -> BTreeSet<(u32, u32)> {
    let statuses = reports.iter().filter_map(|(node_id, report)| Some((*node_id, report.as_ref().ok()?)));
    statuses.flat_map(|(node_id, status)| status.held_tail_groups.iter().map(move |group| (*group, node_id))).collect()
}

impl ClusterStatus {
    /// Returns the groups that commit with a tail on `node_id`, that rely on an earlier one there, or that have no
    /// leader and may need one of its tails.
    pub fn find_groups_using_holder(&self, reports: &NodeReports, node_id: u32) -> Vec<u32> {
        let tail_holders = list_tail_holders(reports);
        let retained_tails = reports.get(&node_id).into_iter().flatten().flat_map(|status| &status.retained_tails);
        let retained_groups: BTreeSet<u32> = retained_tails.map(|tail| tail.group).collect();
        let committing = self.single_copy_groups.iter().filter(|group| {
            group.holder_node_id == Some(node_id)
                || (!group.is_tail_protected && retained_groups.contains(&group.group))
        });
        let waiting = self.unavailable_groups.iter().filter(|group| tail_holders.contains(&(group.group, node_id)));
        committing.map(|group| group.group).chain(waiting.map(|group| group.group)).collect()
    }

    /// Returns the groups whose writes would lose the protection of a tail if all of `node_ids` stopped gracefully: their
    /// leader has no other holder, or too much to move there in time.
    pub fn find_groups_losing_protection(&self, node_ids: &BTreeSet<u32>) -> Vec<u32> {
        let mut groups_by_leader = BTreeMap::<u32, Vec<&SingleCopyGroup>>::new();
        for group in &self.single_copy_groups {
            if group.is_tail_protected && group.holder_node_id.is_some_and(|node_id| node_ids.contains(&node_id)) {
                groups_by_leader.entry(group.leader_node_id).or_default().push(group);
            }
        }
        let can_hold_tails = |node_id: &u32| {
            let is_working = |node: &NodeSummary| node.is_reachable && node.fault.is_none() && !node.is_disk_full;
            !node_ids.contains(node_id) && self.find_node(*node_id).is_some_and(is_working)
        };
        groups_by_leader.retain(|leader_node_id, groups| {
            groups.iter().map(|group| group.exposed_bytes).sum::<u64>() > MAX_MOVED_BYTES
                || !self
                    .find_node(*leader_node_id)
                    .is_some_and(|node| node.holder_candidate_ids.iter().any(can_hold_tails))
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
    use crate::test_support::{create_healthy_reports, create_metadata, get_node};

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
