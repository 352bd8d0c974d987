//! The moves that a lack of disk space causes: off a full node, and away from a destination that a group does not fit.

use std::cmp::Reverse;

use twinlog_proto::v1::GroupState;

use super::{MoveStart, Planner};

impl Planner<'_> {
    /// Redirects the running moves to `node_id` if they do not fit there, or else marks them as blocked.
    ///
    /// A group returns to the node that it was leaving if that is among `destinations`, for example after its restart.
    pub(super) fn redirect_moves(&mut self, node_id: u32, destinations: &[u32]) {
        for group in self.list_largest_groups_first(node_id) {
            let placement = self.plan.groups[group];
            let (Some(leaving_node_id), Some((_, leader))) = (placement.leaving_node_id, self.leaders[group]) else {
                continue;
            };
            let is_copying = placement.secondary_node_id == node_id && !leader.pair_node_ids.contains(&node_id);
            if !is_copying || (!self.space.is_short(node_id) && self.space.is_sufficient(node_id)) {
                continue;
            }
            let can_return =
                destinations.contains(&leaving_node_id) && self.space.can_add_group(leaving_node_id, group);
            let mut candidates = if can_return { vec![leaving_node_id] } else { destinations.to_vec() };
            candidates.retain(|candidate_id| *candidate_id != node_id);
            if self.start_move(group, node_id, &candidates) != MoveStart::Started {
                self.plan.groups_without_space.insert(leader.group);
                self.plan.blocked_count += 1;
            } else {
                self.plan.refused_moves.insert((node_id, leader.group));
            }
        }
    }

    /// Moves groups off `node_id`, which is short of space, until it has enough for the others.
    pub(super) fn plan_moves_from_node(&mut self, node_id: u32, destinations: &[u32]) {
        let mut groups = self.list_largest_groups_first(node_id);
        // The groups that have lost their second copy regain it soonest by moving.
        groups
            .sort_by_key(|group| self.leaders[*group].is_some_and(|(_, leader)| leader.state() == GroupState::Paired));
        for group in groups {
            if self.space.is_sufficient(node_id) {
                return;
            }
            // A leaving node that leads alone waits for `node_id`, so that move is replaced.
            let has_advancing_move = self.plan.groups[group].leaving_node_id.is_some_and(|leaving_node_id| {
                self.leaders[group]
                    .is_none_or(|(id, leader)| id != leaving_node_id || leader.state() == GroupState::Paired)
            });
            if !self.has_copy_without(group, node_id) || has_advancing_move {
                continue;
            }
            if !destinations.iter().any(|destination_id| self.space.can_add_group(*destination_id, group)) {
                self.plan.groups_without_space.insert(group as u32);
            } else if self.start_move(group, node_id, destinations) != MoveStart::Started {
                self.plan.waiting_count += 1;
                return;
            }
        }
    }

    fn list_largest_groups_first(&self, node_id: u32) -> Vec<usize> {
        let mut groups: Vec<usize> = self.groups_by_node[&node_id].iter().copied().collect();
        groups.sort_by_cached_key(|group| Reverse(self.space.get_final_bytes(node_id, *group)));
        groups
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use twinlog_proto::v1::{ClusterMetadata, DiskSpace, GroupPlacement, NodeDescriptor, NodeStatus, ReplicaStatus};

    use super::*;
    use crate::test_support::{create_healthy_reports, create_metadata, get_node};
    use crate::{Move, MoveGoal, MoveLimits, MovePlan, NodeReports, plan_moves, summarize_reports};

    const GROUP_BYTES: i64 = 1000;

    /// Returns a cluster with the nodes 0 to 2 in one rack and 3 to 5 in the other, and every group on nodes 0 and 3.
    /// Nodes 4 and 5 have no space.
    fn create_cluster(group_count: u32) -> (ClusterMetadata, NodeReports) {
        let mut metadata = create_metadata(3, group_count);
        metadata.groups.fill(GroupPlacement { primary_node_id: 0, secondary_node_id: 3, ..GroupPlacement::default() });
        metadata.nodes.retain(|node| ![1, 2].contains(&node.node_id));
        let mut reports = create_healthy_reports(&metadata);
        for status in reports.values_mut().flatten() {
            status.disk_space = Some(DiskSpace::default());
            status.replicas.iter_mut().for_each(|replica| replica.stored_bytes = GROUP_BYTES as u64);
        }
        (metadata, reports)
    }

    fn set_spare_bytes(reports: &mut NodeReports, node_id: u32, spare_bytes: i64) {
        get_node(reports, node_id).disk_space =
            Some(DiskSpace { full: spare_bytes < 0, spare_bytes, ..DiskSpace::default() });
    }

    fn make_groups_solo(reports: &mut NodeReports) {
        get_node(reports, 0).replicas.iter_mut().for_each(|replica| replica.set_state(GroupState::Solo));
    }

    fn kill_node_3(reports: &mut NodeReports) -> MoveGoal {
        reports.insert(3, Err("timeout".to_owned()));
        make_groups_solo(reports);
        MoveGoal { dead_node_ids: BTreeSet::from([3]), ..MoveGoal::default() }
    }

    fn create_plan(metadata: &ClusterMetadata, reports: &NodeReports, goal: &MoveGoal) -> MovePlan {
        plan_moves(metadata, reports, goal, MoveLimits::default()).unwrap()
    }

    /// Starts a move of group 0 to node 4, which refuses the data.
    fn start_refused_move(metadata: &mut ClusterMetadata, reports: &mut NodeReports) {
        metadata.groups[0] =
            GroupPlacement { primary_node_id: 0, secondary_node_id: 4, moved: true, leaving_node_id: Some(3) };
        get_node(reports, 4).disk_space = Some(DiskSpace { refused_replica_count: 1, ..DiskSpace::default() });
        get_node(reports, 4).replicas.push(ReplicaStatus { lacks_disk_space: true, ..ReplicaStatus::default() });
    }

    #[test]
    fn rebuild_starts_only_the_moves_that_fit_together() {
        let (metadata, mut reports) = create_cluster(3);
        let goal = kill_node_3(&mut reports);
        set_spare_bytes(&mut reports, 5, GROUP_BYTES * 2);
        let plan = create_plan(&metadata, &reports, &goal);
        assert_eq!(plan.started_moves, [Move { group: 0, from_node_id: 3, to_node_id: 5 }]);
        assert_eq!((plan.waiting_count, plan.groups_without_space), (2, BTreeSet::from([1, 2])));
    }

    #[test]
    fn status_reports_a_rebuild_without_space() {
        let (metadata, mut reports) = create_cluster(1);
        kill_node_3(&mut reports);
        let get_remark =
            |reports: &NodeReports| summarize_reports(&metadata, reports).single_copy_groups.remove(0).remark;
        assert_eq!(get_remark(&reports), "no other node in the rack of node 3 has disk space for the group");
        set_spare_bytes(&mut reports, 5, GROUP_BYTES * 2);
        assert_eq!(get_remark(&reports), "");
    }

    #[test]
    fn refused_move_is_blocked_until_the_dead_node_returns() {
        let (mut metadata, mut reports) = create_cluster(1);
        let returned_report = reports[&3].clone();
        let goal = kill_node_3(&mut reports);
        start_refused_move(&mut metadata, &mut reports);
        let plan = create_plan(&metadata, &reports, &goal);
        assert_eq!((&plan.groups, plan.running_count, plan.blocked_count), (&metadata.groups, 1, 1));

        reports.insert(3, returned_report);
        let plan = create_plan(&metadata, &reports, &MoveGoal::default());
        assert_eq!(plan.started_moves, [Move { group: 0, from_node_id: 4, to_node_id: 3 }]);
        assert_eq!((plan.groups[0].leaving_node_id, plan.running_count), (None, 0));
    }

    #[test]
    fn refused_move_goes_to_a_node_with_space() {
        let (mut metadata, mut reports) = create_cluster(1);
        let goal = kill_node_3(&mut reports);
        start_refused_move(&mut metadata, &mut reports);
        set_spare_bytes(&mut reports, 5, GROUP_BYTES * 2);
        let placement = create_plan(&metadata, &reports, &goal).groups[0];
        assert_eq!((placement.secondary_node_id, placement.leaving_node_id), (5, Some(3)));
    }

    #[test]
    fn full_node_gives_up_as_many_groups_as_it_must() {
        let (metadata, mut reports) = create_cluster(4);
        make_groups_solo(&mut reports);
        set_spare_bytes(&mut reports, 3, -GROUP_BYTES - 1);
        set_spare_bytes(&mut reports, 5, GROUP_BYTES * 100);
        assert_eq!(create_plan(&metadata, &reports, &MoveGoal::default()).started_moves, []);
        let goal = MoveGoal { full_node_ids: BTreeSet::from([3]), ..MoveGoal::default() };
        assert_eq!(create_plan(&metadata, &reports, &goal).started_moves.len(), 2);
    }

    #[test]
    fn only_copy_stays_on_a_full_node() {
        let (mut metadata, mut reports) = create_cluster(1);
        make_groups_solo(&mut reports);
        set_spare_bytes(&mut reports, 0, -1);
        metadata.nodes.insert(1, NodeDescriptor { node_id: 1, ..metadata.nodes[0].clone() });
        reports.insert(1, Ok(NodeStatus::default()));
        let plan = create_plan(&metadata, &reports, &MoveGoal { rebalance: true, ..MoveGoal::default() });
        assert_eq!((plan.started_moves.len(), plan.waiting_count), (0, 0));
    }

    #[test]
    fn rebalance_ends_without_the_moves_that_do_not_fit() {
        let (metadata, reports) = create_cluster(6);
        let plan = create_plan(&metadata, &reports, &MoveGoal { rebalance: true, ..MoveGoal::default() });
        assert_eq!((plan.running_count, plan.waiting_count, plan.groups_without_space.len()), (0, 0, 6));
    }

    #[test]
    fn group_does_not_return_to_a_destination_that_has_refused_it() {
        let (mut metadata, mut reports) = create_cluster(1);
        let mut goal = kill_node_3(&mut reports);
        metadata.groups[0] = GroupPlacement { secondary_node_id: 4, leaving_node_id: Some(3), ..metadata.groups[0] };
        for full_node_id in [4, 5] {
            for node_id in [4, 5] {
                let space =
                    DiskSpace { full: node_id == full_node_id, spare_bytes: 2 * GROUP_BYTES, ..Default::default() };
                get_node(&mut reports, node_id).disk_space = Some(space);
            }
            let plan = plan_moves(&metadata, &reports, &goal, MoveLimits::default()).unwrap();
            (metadata.groups, goal.refused_moves) = (plan.groups, plan.refused_moves);
            assert_eq!(metadata.groups[0].secondary_node_id, 5);
        }
    }
}
