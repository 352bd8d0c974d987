//! Decides from a node's condition whether it gives up replicas, and whether it receives any.

use super::MoveGoal;
use crate::reports::node_condition::{NodeCondition, NodeConditions};

/// What a plan does with the replicas of one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum NodeAction {
    /// Replaces those of a dead node. Its groups have one copy, so the limits of a drain do not apply.
    Rebuild,
    Drain,
    /// Moves them away until the node has disk space for the others.
    FreeSpace,
    /// Moves them away from a slow node.
    Evacuate,
    /// Keeps those that have not left a node which is no longer slow.
    CancelEvacuation,
    Keep,
}

pub(super) fn choose_action(node_id: u32, condition: &NodeCondition, goal: &MoveGoal) -> NodeAction {
    if goal.is_dead(node_id) {
        NodeAction::Rebuild
    } else if condition.is_draining {
        NodeAction::Drain
    } else if condition.is_short_of_space && (goal.rebalance || goal.full_node_ids.contains(&node_id)) {
        NodeAction::FreeSpace
    } else if goal.slow_nodes.evacuated_node_ids.contains(&node_id) {
        NodeAction::Evacuate
    } else if goal.slow_nodes.recovered_node_ids.contains(&node_id) {
        NodeAction::CancelEvacuation
    } else {
        NodeAction::Keep
    }
}

/// Returns the nodes of `rack` that may receive replicas, if they have the disk space.
pub(super) fn list_destinations(rack: &[u32], conditions: &NodeConditions, goal: &MoveGoal) -> Vec<u32> {
    let mut node_ids = rack.to_vec();
    node_ids.retain(|id| conditions[id].is_working() && !conditions[id].is_draining && !goal.is_dead(*id));
    // A slow second copy is better than none.
    if node_ids.iter().any(|id| conditions[id].slowness.is_none()) {
        node_ids.retain(|id| conditions[id].slowness.is_none() || goal.replacement_node_id == Some(*id));
    }
    node_ids
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_cause_takes_precedence_over_the_previous_ones() {
        type Cause = fn(&mut NodeCondition, &mut MoveGoal);
        let causes: [(Cause, NodeAction); 6] = [
            (|condition, _| condition.is_short_of_space = true, NodeAction::Keep),
            (|_, goal| goal.slow_nodes.recovered_node_ids = [7].into(), NodeAction::CancelEvacuation),
            (|_, goal| goal.slow_nodes.evacuated_node_ids = [7].into(), NodeAction::Evacuate),
            (|_, goal| goal.full_node_ids = [7].into(), NodeAction::FreeSpace),
            (|condition, _| condition.is_draining = true, NodeAction::Drain),
            (|_, goal| goal.dead_node_ids = [7].into(), NodeAction::Rebuild),
        ];
        let (mut condition, mut goal) = Default::default();
        for (add_cause, expected_action) in causes {
            add_cause(&mut condition, &mut goal);
            assert_eq!(choose_action(7, &condition, &goal), expected_action);
        }
    }
}
