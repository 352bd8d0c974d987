//! The edits that an operator makes to the nodes and the settings in the metadata.

use std::collections::BTreeSet;

use twinlog_proto::v1::{ClusterMetadata, DisplacedLeader, NodeDescriptor, NodeInfo, NodeState, RetentionPolicy};

use super::{
    check_format_support,
    leader_rack::{rename_leader_rack, set_leader_rack},
    placement::{find_placement, swap_leader},
};
use crate::ClusterError;

/// One edit of the metadata. Applying it twice has the same result as applying it once.
#[derive(Clone, Debug)]
pub enum MetadataChange {
    /// Adds a node without replicas. For a known node it ends a drain and updates the addresses.
    AddNode(NodeInfo),
    /// Adds `new_nodes` in the place of `rack`, and drains the other nodes of that. Those take the new nodes' rack name,
    /// so that the cluster has two racks throughout.
    ReplaceRack {
        rack: String,
        new_nodes: Vec<NodeInfo>,
    },
    /// Marks a node, so that its replicas move to other nodes of its rack.
    DrainNode {
        node_id: u32,
    },
    /// Bounds the moves of a node's drain, whoever starts them. 0 is no limit.
    LimitDrain {
        node_id: u32,
        max_moves: u32,
        max_moves_per_node: u32,
    },
    /// Deletes a node that has no replicas.
    RemoveNode {
        node_id: u32,
    },
    /// Makes a node that has a replica of the group its preferred leader.
    PreferLeader {
        group: u32,
        node_id: u32,
    },
    /// Like `PreferLeader`, and records which controller must return the former one. It also accepts a moving
    /// group, whose destination must have joined the pair.
    DisplaceLeader {
        group: u32,
        node_id: u32,
        controller_node_id: u32,
    },
    SetRetention(RetentionPolicy),
    /// Puts all preferred leaders into this rack, or balances them for [`twinlog_proto::BOTH_RACKS`].
    SetLeaderRack(String),
}

impl MetadataChange {
    /// Checks the edit and applies it to `metadata`. It leaves the version unchanged.
    pub fn apply_to(&self, metadata: &mut ClusterMetadata) -> Result<(), ClusterError> {
        match self {
            Self::AddNode(info) => add_node(metadata, info),
            Self::ReplaceRack { rack, new_nodes } => replace_rack(metadata, rack, new_nodes),
            Self::DrainNode { node_id } => drain_node(metadata, *node_id),
            &Self::LimitDrain { node_id, max_moves, max_moves_per_node } => {
                if let Some(node) = find_node_mut(metadata, node_id) {
                    (node.drain_max_moves, node.drain_max_moves_per_node) = (max_moves, max_moves_per_node);
                }
                Ok(())
            }
            Self::RemoveNode { node_id } => remove_node(metadata, *node_id),
            Self::PreferLeader { group, node_id } => {
                if find_placement(metadata, *group)?.leaving_node_id.is_some() {
                    return Err(ClusterError::GroupIsMoving { group: *group });
                }
                metadata.displaced_leaders.remove(group);
                prefer_leader(metadata, *group, *node_id)
            }
            &Self::DisplaceLeader { group, node_id, controller_node_id } => {
                let former_node_id = find_placement(metadata, group)?.primary_node_id;
                prefer_leader(metadata, group, node_id)?;
                // The displacement of a substitute returns the original leader.
                if former_node_id != node_id && metadata.displaced_leaders.remove(&group).is_none() {
                    let displaced = DisplacedLeader { node_id: former_node_id, controller_node_id };
                    metadata.displaced_leaders.insert(group, displaced);
                }
                Ok(())
            }
            Self::SetLeaderRack(rack) => set_leader_rack(metadata, rack),
            Self::SetRetention(retention) => {
                metadata.retention = Some(*retention);
                Ok(())
            }
        }
    }
}

/// Returns the descriptor of an active node that no initial register names.
pub(crate) fn describe_node(info: &NodeInfo) -> NodeDescriptor {
    NodeDescriptor {
        node_id: info.node_id,
        rack: info.rack.clone(),
        client_address: info.client_address.clone(),
        peer_address: info.peer_address.clone(),
        ..NodeDescriptor::default()
    }
}

fn find_node_mut(metadata: &mut ClusterMetadata, node_id: u32) -> Option<&mut NodeDescriptor> {
    metadata.nodes.iter_mut().find(|node| node.node_id == node_id)
}

/// Records where the data directory of the node of `info` is mounted.
pub(crate) fn record_mount(metadata: &mut ClusterMetadata, info: &NodeInfo) {
    if let Some(node) = find_node_mut(metadata, info.node_id) {
        node.mount = info.mount;
    }
}

fn add_node(metadata: &mut ClusterMetadata, info: &NodeInfo) -> Result<(), ClusterError> {
    let node_id = info.node_id;
    if ![0, metadata.cluster_id].contains(&info.cluster_id) {
        return Err(ClusterError::ForeignNode { node_id, cluster_id: info.cluster_id });
    }
    let format_version = metadata.format_version;
    check_format_support(info, format_version).map_err(|reason| ClusterError::NodeTooOld { reason, format_version })?;
    let allowed_racks: BTreeSet<&String> = match metadata.find_node(node_id) {
        Some(known_node) => BTreeSet::from([&known_node.rack]),
        None => metadata.nodes.iter().map(|node| &node.rack).collect(),
    };
    if !allowed_racks.contains(&info.rack) {
        let expected_racks = allowed_racks.into_iter().cloned().collect();
        return Err(ClusterError::WrongRack { node_id, rack: info.rack.clone(), expected_racks });
    }
    match metadata.nodes.binary_search_by_key(&node_id, |node| node.node_id) {
        Ok(index) => {
            let initial_storage_id = metadata.nodes[index].initial_storage_id;
            metadata.nodes[index] = NodeDescriptor { initial_storage_id, ..describe_node(info) };
        }
        Err(index) => metadata.nodes.insert(index, describe_node(info)),
    }
    record_mount(metadata, info);
    super::addresses::check_loopback_addresses(&[describe_node(info)], &metadata.nodes)
}

fn replace_rack(metadata: &mut ClusterMetadata, rack: &str, new_nodes: &[NodeInfo]) -> Result<(), ClusterError> {
    let Some(first_node) = new_nodes.first() else { return Ok(()) };
    let new_rack = &first_node.rack;
    // An interrupted run has renamed the rack. Any other name must not drain the rack of the given nodes.
    if metadata.nodes.iter().all(|node| node.rack != rack) {
        let is_listed = |info: &NodeInfo| metadata.find_node(info.node_id).is_some_and(|node| node.rack == *new_rack);
        return if new_nodes.iter().all(is_listed) {
            Ok(())
        } else {
            Err(ClusterError::UnknownRack { rack: rack.into() })
        };
    }
    if let Some(info) = new_nodes.iter().find(|info| info.rack != *new_rack) {
        let expected_racks = vec![new_rack.clone()];
        return Err(ClusterError::WrongRack { node_id: info.node_id, rack: info.rack.clone(), expected_racks });
    }
    if new_rack != rack && metadata.nodes.iter().any(|node| node.rack == *new_rack) {
        return Err(ClusterError::ReplacementInRemainingRack { node_id: first_node.node_id, rack: new_rack.clone() });
    }
    for node in metadata.nodes.iter_mut().filter(|node| node.rack == rack) {
        node.rack.clone_from(new_rack);
        node.set_state(NodeState::Draining);
    }
    rename_leader_rack(metadata, rack, new_rack);
    new_nodes.iter().try_for_each(|info| add_node(metadata, info))
}

fn drain_node(metadata: &mut ClusterMetadata, node_id: u32) -> Result<(), ClusterError> {
    check_other_active_node(metadata, node_id)?;
    let nodes = metadata.nodes.iter_mut();
    nodes.filter(|node| node.node_id == node_id).for_each(|node| node.set_state(NodeState::Draining));
    Ok(())
}

fn remove_node(metadata: &mut ClusterMetadata, node_id: u32) -> Result<(), ClusterError> {
    if metadata.find_node(node_id).is_none() {
        return Ok(());
    }
    check_other_active_node(metadata, node_id)?;
    let group_count =
        metadata.list_placements().filter(|(_, placement)| placement.list_node_ids().any(|id| id == node_id)).count();
    if group_count > 0 {
        return Err(ClusterError::NodeNotEmpty { node_id, group_count });
    }
    metadata.nodes.retain(|node| node.node_id != node_id);
    Ok(())
}

fn prefer_leader(metadata: &mut ClusterMetadata, group: u32, node_id: u32) -> Result<(), ClusterError> {
    let mut placement = find_placement(metadata, group)?;
    let placed_node_ids = [placement.primary_node_id, placement.secondary_node_id];
    if !placed_node_ids.contains(&node_id) {
        return Err(ClusterError::NoReplicaOnNode { node_id, group, placed_node_ids });
    }
    if placement.primary_node_id != node_id {
        swap_leader(&mut placement);
    }
    metadata.groups[group as usize] = placement;
    Ok(())
}

/// Forgets the displaced leaders that a move or a rebalance has removed or made preferred again.
pub(crate) fn remove_ended_displacements(metadata: &mut ClusterMetadata) {
    let mut displaced_leaders = std::mem::take(&mut metadata.displaced_leaders);
    displaced_leaders.retain(|group, displaced| {
        metadata.find_placement(*group).is_some_and(|placement| placement.secondary_node_id == displaced.node_id)
    });
    metadata.displaced_leaders = displaced_leaders;
}

fn check_other_active_node(metadata: &ClusterMetadata, node_id: u32) -> Result<(), ClusterError> {
    let rack = &metadata.find_node(node_id).ok_or(ClusterError::UnknownNode { node_id })?.rack;
    let is_other_active =
        |node: &NodeDescriptor| node.node_id != node_id && node.rack == *rack && node.state() == NodeState::Active;
    if metadata.nodes.iter().any(is_other_active) {
        Ok(())
    } else {
        Err(ClusterError::LastNodeOfRack { node_id, rack: rack.clone() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::create_metadata;

    fn create_addition(node_id: u32, rack: &str) -> MetadataChange {
        MetadataChange::AddNode(NodeInfo {
            node_id,
            rack: rack.to_owned(),
            newest_format_version: twinlog_proto::format::ClusterVersion::NEWEST.get_number(),
            ..NodeInfo::default()
        })
    }

    #[test]
    fn node_cannot_join_a_third_rack_or_change_its_rack() {
        let mut metadata = create_metadata(2, 4);
        for change in [create_addition(9, "rack-c"), create_addition(0, "rack-b")] {
            assert!(matches!(change.apply_to(&mut metadata), Err(ClusterError::WrongRack { .. })));
        }
    }

    #[test]
    fn rack_is_replaced_once_and_only_by_nodes_of_one_other_rack() {
        let create_replacement = |rack: &str, nodes: &[(u32, &str)]| {
            let create_info = |&(node_id, rack): &(u32, &str)| NodeInfo {
                node_id,
                rack: rack.into(),
                newest_format_version: twinlog_proto::format::ClusterVersion::NEWEST.get_number(),
                ..NodeInfo::default()
            };
            MetadataChange::ReplaceRack { rack: rack.into(), new_nodes: nodes.iter().map(create_info).collect() }
        };
        for (rack, nodes, expected_text) in [
            ("rack-x", &[(4, "rack-c")][..], "nor a rack"),
            ("rack-b", &[(4, "rack-a")], "which remains"),
            ("rack-b", &[(4, "rack-c"), (5, "rack-a")], "node 5 is in rack"),
            ("rack-b", &[(0, "rack-c")], "node 0 is in rack"),
        ] {
            let error = create_replacement(rack, nodes).apply_to(&mut create_metadata(2, 4)).unwrap_err();
            assert!(error.to_string().contains(expected_text), "{error}");
        }
        let mut metadata = create_metadata(2, 4);
        for _ in 0..2 {
            create_replacement("rack-b", &[(3, "rack-c"), (4, "rack-c")]).apply_to(&mut metadata).unwrap();
            let nodes = metadata.nodes.iter().map(|node| (node.rack.as_str(), node.state() == NodeState::Draining));
            let expected =
                [("rack-a", false), ("rack-a", false), ("rack-c", true), ("rack-c", false), ("rack-c", false)];
            assert_eq!(Vec::from_iter(nodes), expected);
        }
    }

    #[test]
    fn rack_keeps_one_active_node() {
        let mut metadata = create_metadata(2, 4);
        MetadataChange::DrainNode { node_id: 0 }.apply_to(&mut metadata).unwrap();
        let second_drain = MetadataChange::DrainNode { node_id: 1 };
        assert!(matches!(second_drain.apply_to(&mut metadata), Err(ClusterError::LastNodeOfRack { node_id: 1, .. })));
        create_addition(0, "rack-a").apply_to(&mut metadata).unwrap();
        second_drain.apply_to(&mut metadata).unwrap();
    }

    #[test]
    fn node_with_replicas_is_not_removed() {
        let result = MetadataChange::RemoveNode { node_id: 0 }.apply_to(&mut create_metadata(2, 4));
        assert!(matches!(result, Err(ClusterError::NodeNotEmpty { node_id: 0, group_count: 2 })));
    }
}
