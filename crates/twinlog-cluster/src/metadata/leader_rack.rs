//! The setting that keeps all preferred leaders in one rack, so that a rack cut needs no election.
//!
//! journal/cluster/leader-rack.md has the measurements of both placements.

use twinlog_proto::{
    BOTH_RACKS,
    format::ClusterVersion,
    v1::{ClusterMetadata, GroupPlacement, LeaderRack, NodeInfo},
};

use super::placement::{balance_leaders, split_into_racks, swap_leader};
use crate::ClusterError;

/// A smaller cluster sends so few requests to the witness in a cut that elections add little to its stall.
const MIN_NODE_COUNT: usize = 32;
/// Nodes with more replicas are likely to be limited by their CPUs, and one rack's nodes have only half of those.
const MAX_REPLICAS_PER_NODE: usize = 64;

/// Returns the leader rack of a new cluster of the nodes `infos`, or [`BOTH_RACKS`]. It is the rack that would win a cut.
pub(crate) fn choose_default_leader_rack(metadata: &ClusterMetadata, infos: &[NodeInfo]) -> String {
    let is_preferred = |rack: &&String| infos.iter().any(|info| info.preferred_rack == **rack);
    let rack = infos.iter().map(|info| &info.rack).min_by_key(|rack| (!is_preferred(rack), *rack));
    let is_suitable = |rack: &&String| {
        let node_count = infos.iter().filter(|info| info.rack == **rack).count();
        infos.len() >= MIN_NODE_COUNT
            && metadata.get_group_count() <= node_count * MAX_REPLICAS_PER_NODE
            && metadata.allows_format_version(ClusterVersion::V7)
    };
    rack.filter(is_suitable).map_or(BOTH_RACKS, String::as_str).to_owned()
}

/// Chooses the preferred leader of each group that `is_eligible` accepts. Returns how many have changed.
pub(crate) fn assign_leaders(
    metadata: &ClusterMetadata,
    groups: &mut [GroupPlacement],
    is_eligible: impl Fn(&GroupPlacement) -> bool,
) -> Result<usize, ClusterError> {
    let is_in_leader_rack = |node_id| {
        metadata.find_node(node_id).is_some_and(|node| Some(node.rack.as_str()) == metadata.get_leader_rack())
    };
    let (previous_groups, mut undecided_placements) = (groups.to_vec(), Vec::new());
    for placement in groups.iter_mut().filter(|placement| is_eligible(placement)) {
        match [placement.primary_node_id, placement.secondary_node_id].map(is_in_leader_rack) {
            [true, false] => {}
            [false, true] => swap_leader(placement),
            // The cluster has no leader rack, or both copies are in one rack after the loss of the other.
            _ => undecided_placements.push(placement),
        }
    }
    let mut balanced_placements: Vec<_> = undecided_placements.iter().map(|placement| **placement).collect();
    balance_leaders(&mut balanced_placements, &split_into_racks(&metadata.nodes)?[0]);
    undecided_placements.into_iter().zip(balanced_placements).for_each(|(placement, balanced)| *placement = balanced);
    Ok(groups.iter().zip(previous_groups).filter(|(placement, previous)| *placement != previous).count())
}

/// Sets the leader rack to `rack` or, for [`BOTH_RACKS`], clears it, and changes the preferred leaders in the same edit.
/// The planner corrects the moving groups after their moves.
pub(crate) fn set_leader_rack(metadata: &mut ClusterMetadata, rack: &str) -> Result<(), ClusterError> {
    let name = if rack == BOTH_RACKS { "" } else { rack };
    if rack != BOTH_RACKS {
        // A controller or command of 0.6 would drop the field, and balance the leaders again.
        if !metadata.allows_format_version(ClusterVersion::V7) {
            return Err(ClusterError::LeaderRackNeedsUpgrade { format_version: metadata.format_version });
        }
        if metadata.nodes.iter().all(|node| node.rack != rack) {
            let mut rack_names: Vec<_> = metadata.nodes.iter().map(|node| node.rack.clone()).collect();
            rack_names.sort_unstable();
            rack_names.dedup();
            return Err(ClusterError::UnknownLeaderRack { rack: rack.to_owned(), rack_names });
        }
    }
    if name != get_stored_name(metadata) {
        metadata.leader_rack.get_or_insert_default().name = name.to_owned();
    }
    // A displaced leader's client port is unreachable. It is forgotten if it is no longer meant to lead.
    let displaced_node_ids: Vec<u32> = metadata.displaced_leaders.values().map(|leader| leader.node_id).collect();
    let mut groups = metadata.groups.clone();
    assign_leaders(metadata, &mut groups, |placement| {
        placement.leaving_node_id.is_none() && !displaced_node_ids.contains(&placement.secondary_node_id)
    })?;
    metadata.groups = groups;
    let mut displaced_leaders = std::mem::take(&mut metadata.displaced_leaders);
    displaced_leaders.retain(|_, leader| {
        name.is_empty() || metadata.find_node(leader.node_id).is_some_and(|node| node.rack == name)
    });
    metadata.displaced_leaders = displaced_leaders;
    Ok(())
}

/// Makes the setting follow a rack that gets another name.
pub(super) fn rename_leader_rack(metadata: &mut ClusterMetadata, old_name: &str, new_name: &str) {
    if let Some(setting) = metadata.leader_rack.as_mut().filter(|setting| setting.name == old_name) {
        new_name.clone_into(&mut setting.name);
    }
}

/// Gives the version of `metadata` to the setting, if that differs from `predecessor`.
pub(super) fn record_leader_rack_edit(metadata: &mut ClusterMetadata, predecessor: &ClusterMetadata) {
    if get_stored_name(metadata) != get_stored_name(predecessor) {
        metadata.leader_rack.get_or_insert_default().version = metadata.version;
    }
}

/// The later edit wins, as for the placement that it has changed.
pub(super) fn merge_leader_rack(merged: &mut ClusterMetadata, cached: &ClusterMetadata) {
    let get_version = |setting: &Option<LeaderRack>| setting.as_ref().map_or(0, |setting| setting.version);
    if get_version(&cached.leader_rack) > get_version(&merged.leader_rack) {
        merged.leader_rack.clone_from(&cached.leader_rack);
    }
}

fn get_stored_name(metadata: &ClusterMetadata) -> &str {
    metadata.leader_rack.as_ref().map_or("", |setting| &setting.name)
}

#[cfg(test)]
mod tests;
