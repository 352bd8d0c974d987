//! The moves off a slow node, and their cancellation when it recovers.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::{MoveStart, Planner};

/// What a plan does about slow nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SlowNodeGoal {
    /// The nodes whose replicas move away.
    pub evacuated_node_ids: BTreeSet<u32>,
    /// The nodes that have just recovered, and keep the replicas that have not left yet.
    pub recovered_node_ids: BTreeSet<u32>,
    /// The nodes that have been slow recently. They receive no replica of a slow node.
    pub avoided_node_ids: BTreeSet<u32>,
    /// The entries that each group of a slow node has logged between the last two polls.
    pub entry_counts: BTreeMap<u32, u64>,
}

impl Planner<'_> {
    /// Moves the groups off `node_id`, the busiest first. Each keeps its replica there until the new one has caught up.
    pub(super) fn evacuate_slow_node(&mut self, node_id: u32, goal: &SlowNodeGoal, destinations: &[u32]) {
        let mut destinations = destinations.to_vec();
        destinations.retain(|destination_id| !goal.avoided_node_ids.contains(destination_id));
        let mut groups: Vec<usize> = self.groups_by_node[&node_id].iter().copied().collect();
        groups.sort_by_key(|group| Reverse(goal.entry_counts.get(&(*group as u32))));
        for group in groups {
            let has_other_copy = self.has_copy_without(group, node_id);
            if !has_other_copy || self.start_move(group, node_id, &destinations) != MoveStart::Started {
                self.plan.waiting_count += 1;
            }
        }
    }

    /// Places the groups on `node_id` again that are leaving it, and still have it in their pair.
    pub(super) fn cancel_moves_from_node(&mut self, node_id: u32) {
        for group in 0..self.plan.groups.len() {
            let mut placement = self.plan.groups[group];
            let is_in_pair = self.leaders[group].is_some_and(|(_, leader)| leader.pair_node_ids.contains(&node_id));
            if placement.leaving_node_id == Some(node_id)
                && is_in_pair
                && self.racks.is_same_rack(node_id, placement.secondary_node_id)
            {
                placement.secondary_node_id = node_id;
                placement.leaving_node_id = None;
                self.set_placement(group, placement);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::test_support::{create_healthy_reports, create_metadata};
    use crate::{MoveGoal, MoveLimits, SlowNodeGoal, plan_moves, test_support::assert_balanced};

    fn create_evacuation_goal() -> MoveGoal {
        let slow_nodes =
            SlowNodeGoal { evacuated_node_ids: [0].into(), avoided_node_ids: [0, 1].into(), ..SlowNodeGoal::default() };
        MoveGoal { slow_nodes, ..MoveGoal::default() }
    }

    #[test]
    fn busiest_group_moves_first_and_is_copied_from_the_other_rack() {
        let metadata = create_metadata(3, 12);
        let busiest_group = metadata.groups.iter().rposition(|placement| placement.primary_node_id == 0).unwrap();
        let mut goal = create_evacuation_goal();
        goal.slow_nodes.entry_counts = [(busiest_group as u32, 1000)].into();
        let limits = MoveLimits { max_moves: 1, ..MoveLimits::default() };
        let plan = plan_moves(&metadata, &create_healthy_reports(&metadata), &goal, limits).unwrap();
        assert_eq!((plan.started_moves.len(), plan.waiting_count), (1, 3));
        let placement = plan.groups[busiest_group];
        assert_eq!(placement.primary_node_id, metadata.groups[busiest_group].secondary_node_id);
        assert_eq!((placement.secondary_node_id, placement.leaving_node_id), (2, Some(0)));
    }

    #[test]
    fn recovery_cancels_the_unfinished_moves() {
        let mut metadata = create_metadata(3, 12);
        let (reports, limits) = (create_healthy_reports(&metadata), MoveLimits::default());
        let plan = plan_moves(&metadata, &reports, &create_evacuation_goal(), limits).unwrap();
        assert_eq!(plan.running_count, 4);
        metadata.groups = plan.groups;
        let slow_nodes = SlowNodeGoal { recovered_node_ids: [0].into(), ..SlowNodeGoal::default() };
        let plan = plan_moves(&metadata, &reports, &MoveGoal { slow_nodes, ..MoveGoal::default() }, limits).unwrap();
        assert_eq!(plan.running_count, 0);
        assert_balanced(&metadata.nodes, &plan.groups);
    }
}
