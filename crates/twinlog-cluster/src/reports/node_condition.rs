//! Everything that one round of reports says about a node, as the planner, the controller and the status use it.

use std::collections::{BTreeMap, BTreeSet};

use twinlog_proto::v1::{ClusterMetadata, NodeDescriptor, NodeState};

use super::NodeReports;
use super::disk_space::is_short_of_space;
use super::node_health::{NodeFault, find_node_faults};
use super::slowness::{Slowness, find_slow_nodes};

/// The condition of every node of the metadata, by node ID.
pub(crate) type NodeConditions = BTreeMap<u32, NodeCondition>;

#[derive(Clone, Debug, Default)]
pub(crate) struct NodeCondition {
    pub is_draining: bool,
    pub poll_result: PollResult,
    /// Whether a controller has taken leaders from the node because it does not reach its client port.
    pub is_displaced: bool,
    pub fault: Option<NodeFault>,
    pub slowness: Option<Slowness>,
    pub is_short_of_space: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum PollResult {
    #[default]
    NotPolled,
    Answered,
    Failed,
}

impl NodeCondition {
    /// Returns whether the node has answered, and can do its work.
    pub fn is_working(&self) -> bool {
        self.poll_result == PollResult::Answered && self.fault.is_none()
    }

    /// Returns whether the node has not answered this poll, although its peers find it healthy.
    pub fn is_client_port_unreachable(&self) -> bool {
        self.poll_result == PollResult::Failed && self.fault.is_none()
    }

    /// Returns false if the node would accept the leadership of a group, and calls might then not reach that group.
    pub fn may_become_preferred_leader(&self) -> bool {
        !self.is_client_port_unreachable() && !self.is_displaced
    }
}

pub(crate) fn assess_nodes(metadata: &ClusterMetadata, reports: &NodeReports) -> NodeConditions {
    let (mut faults, slow_nodes) = (find_node_faults(metadata, reports), find_slow_nodes(reports));
    let displaced_node_ids: BTreeSet<u32> = metadata.displaced_leaders.values().map(|leader| leader.node_id).collect();
    let assess_node = |node: &NodeDescriptor| {
        let report = reports.get(&node.node_id);
        let condition = NodeCondition {
            is_draining: node.state() == NodeState::Draining,
            poll_result: match report {
                None => PollResult::NotPolled,
                Some(Ok(_)) => PollResult::Answered,
                Some(Err(_)) => PollResult::Failed,
            },
            is_displaced: displaced_node_ids.contains(&node.node_id),
            fault: faults.remove(&node.node_id),
            slowness: slow_nodes.get(&node.node_id).copied(),
            is_short_of_space: matches!(report, Some(Ok(status)) if is_short_of_space(status)),
        };
        (node.node_id, condition)
    };
    metadata.nodes.iter().map(assess_node).collect()
}

/// Returns the nodes whose condition satisfies `predicate`.
pub(crate) fn filter_nodes(conditions: &NodeConditions, predicate: impl Fn(&NodeCondition) -> bool) -> BTreeSet<u32> {
    conditions.iter().filter(|(_, condition)| predicate(condition)).map(|(node_id, _)| *node_id).collect()
}

/// Returns whether at least half of the nodes of `rack` that are not draining work. Otherwise the rack may be lost.
pub(crate) fn is_rack_working(conditions: &NodeConditions, rack: &[u32]) -> bool {
    let active_nodes = rack.iter().map(|node_id| &conditions[node_id]).filter(|condition| !condition.is_draining);
    2 * active_nodes.clone().filter(|condition| condition.is_working()).count() >= active_nodes.count()
}
