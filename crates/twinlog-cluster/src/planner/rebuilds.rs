//! Spreads the copies for groups that have one replica left over many destinations (journal/cluster/rebuild-from-many-to-many.md).
//!
//! A wiped or new node is the emptiest of its rack, so it would receive all of them, at the speed of one disk.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use twinlog_proto::v1::{GroupState, ReplicaRole};

use super::{MoveStart, Planner};

/// A copy changes its destination only if that has this much less to receive, which takes a few seconds.
const MIN_SAVED_BYTES: u64 = 256 << 20;

/// The copy of a group with one replica, to a node that has no earlier one.
#[derive(Clone, Copy)]
struct Rebuild {
    group: usize,
    node_id: u32,
    stored_bytes: u64,
    missing_bytes: u64,
}

impl Planner<'_> {
    /// Redirects each rebuild that another of `destinations` would complete much sooner.
    pub(super) fn spread_rebuilds(&mut self, destinations: &[u32]) {
        let mut rebuilds = Vec::from_iter((0..self.plan.groups.len()).filter_map(|group| self.find_rebuild(group)));
        let mut pending_bytes = BTreeMap::from_iter(destinations.iter().map(|node_id| (*node_id, 0)));
        rebuilds.retain(|rebuild| {
            pending_bytes.get_mut(&rebuild.node_id).map(|sum| *sum += rebuild.missing_bytes).is_some()
        });
        // The copies that have advanced least lose least.
        rebuilds.sort_by_key(|rebuild| (rebuild.stored_bytes, Reverse(rebuild.missing_bytes)));
        for Rebuild { group, node_id, stored_bytes, missing_bytes } in rebuilds {
            let total_bytes = stored_bytes + missing_bytes;
            let Some(max_bytes) = pending_bytes[&node_id].checked_sub(total_bytes + MIN_SAVED_BYTES) else { continue };
            let min_bytes = pending_bytes.values().copied().min().unwrap_or(0);
            let max_bytes = max_bytes.min(min_bytes + MIN_SAVED_BYTES);
            let mut node_ids = destinations.to_vec();
            node_ids.retain(|node_id| pending_bytes[node_id] <= max_bytes);
            if !node_ids.is_empty() && self.redirect_rebuild(group, node_id, &node_ids) {
                pending_bytes.entry(node_id).and_modify(|sum| *sum -= missing_bytes);
                pending_bytes.entry(self.plan.groups[group].secondary_node_id).and_modify(|sum| *sum += total_bytes);
            }
        }
    }

    fn find_rebuild(&self, group: usize) -> Option<Rebuild> {
        let (leader_node_id, leader) =
            self.leaders[group].filter(|(_, leader)| leader.state() != GroupState::Paired)?;
        let placement = self.plan.groups[group];
        let node_ids = [placement.primary_node_id, placement.secondary_node_id];
        let node_id = node_ids[1 - node_ids.iter().position(|node_id| *node_id == leader_node_id)?];
        let stored_bytes = match self.replicas_by_group[group].get(&node_id) {
            Some(replica) if replica.role() != ReplicaRole::Learner => return None,
            // A member that reports no replica may only be starting.
            None if leader.pair_node_ids.contains(&node_id) => return None,
            replica => replica.map_or(0, |replica| replica.stored_bytes),
        };
        Some(Rebuild { group, node_id, stored_bytes, missing_bytes: leader.stored_bytes.saturating_sub(stored_bytes) })
    }

    /// Returns whether the group has one of `node_ids` instead of `from_node_id`. A lack of space there is no problem of the group.
    fn redirect_rebuild(&mut self, group: usize, from_node_id: u32, node_ids: &[u32]) -> bool {
        let group_number = group as u32;
        let lacked_space = self.plan.groups_without_space.contains(&group_number);
        if self.start_move(group, from_node_id, node_ids) != MoveStart::Started {
            self.plan.groups_without_space.retain(|number| lacked_space || *number != group_number);
            return false;
        }
        // This plan may have started the move to `from_node_id`.
        let moves = &mut self.plan.started_moves;
        if let Some(index) =
            moves.iter().position(|step| step.group == group_number).filter(|index| index + 1 < moves.len())
        {
            let first_node_id = moves.remove(index).from_node_id;
            moves.last_mut().into_iter().for_each(|step| step.from_node_id = first_node_id);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use twinlog_proto::v1::{ClusterMetadata, NodeDescriptor};

    use super::*;
    use crate::test_support::{create_healthy_reports, create_metadata, get_node};
    use crate::{MoveGoal, MoveLimits, NodeReports, plan_moves};

    const FAILED_NODE_ID: u32 = 20;

    /// Returns a cluster in which each group has `stored_bytes`, and the groups of the failed node. It has their replicas in `role`.
    fn fail_node(stored_bytes: u64, role: ReplicaRole) -> (ClusterMetadata, NodeReports, Vec<usize>) {
        let metadata = create_metadata(20, 260);
        let mut reports = create_healthy_reports(&metadata);
        for replica in reports.values_mut().flatten().flat_map(|status| &mut status.replicas) {
            replica.stored_bytes = stored_bytes;
            if replica.pair_node_ids.contains(&FAILED_NODE_ID) {
                replica.set_role(ReplicaRole::Leader);
                replica.set_state(GroupState::Solo);
            }
        }
        let replicas = &mut get_node(&mut reports, FAILED_NODE_ID).replicas;
        for replica in replicas.iter_mut() {
            replica.set_role(role);
            replica.stored_bytes = 0;
        }
        let groups = replicas.iter().map(|replica| replica.group as usize).collect();
        (metadata, reports, groups)
    }

    /// Applies plans until one changes nothing, and returns the number of nodes that receive `groups`.
    fn count_destinations(
        mut metadata: ClusterMetadata,
        reports: &NodeReports,
        goal: &MoveGoal,
        groups: &[usize],
    ) -> usize {
        for index in 0..3 {
            let plan = plan_moves(&metadata, reports, goal, MoveLimits::default()).unwrap();
            let moved_groups = BTreeSet::from_iter(plan.started_moves.iter().map(|step| step.group));
            assert_eq!(moved_groups.len(), plan.started_moves.len());
            assert!(index > 0 || plan.started_moves.iter().all(|step| step.from_node_id == FAILED_NODE_ID));
            if std::mem::replace(&mut metadata.groups, plan.groups) == metadata.groups {
                let placements = groups.iter().map(|group| metadata.groups[*group]);
                let node_ids = placements.map(|placement| placement.primary_node_id.max(placement.secondary_node_id));
                return BTreeSet::from_iter(node_ids).len();
            }
        }
        panic!("the plans do not converge");
    }

    #[test]
    fn large_groups_of_a_wiped_node_are_rebuilt_on_one_node_each() {
        for (stored_bytes, role, expected_count) in [
            (20 << 30, ReplicaRole::Learner, 13),
            (10 << 20, ReplicaRole::Learner, 1),
            (20 << 30, ReplicaRole::Follower, 1),
        ] {
            let (metadata, reports, groups) = fail_node(stored_bytes, role);
            assert_eq!(count_destinations(metadata, &reports, &MoveGoal::default(), &groups), expected_count);
        }
    }

    #[test]
    fn empty_node_does_not_receive_all_large_groups_of_a_dead_one() {
        for (stored_bytes, expected_count) in [(20 << 30, 13), (1 << 20, 1)] {
            let (mut metadata, mut reports, groups) = fail_node(stored_bytes, ReplicaRole::Follower);
            metadata.nodes.push(NodeDescriptor { node_id: 40, rack: "rack-b".to_owned(), ..NodeDescriptor::default() });
            reports.extend([(40, Ok(Default::default())), (FAILED_NODE_ID, Err("timeout".to_owned()))]);
            let goal = MoveGoal { dead_node_ids: [FAILED_NODE_ID].into(), ..MoveGoal::default() };
            assert_eq!(count_destinations(metadata, &reports, &goal, &groups), expected_count);
        }
    }
}
