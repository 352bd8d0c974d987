//! The rack of a new replica. A group is *colocated*, with both copies in one rack, only while the other rack is lost
//! (journal/cluster/lost-rack.md).

use std::collections::BTreeMap;

use twinlog_proto::v1::{ClusterMetadata, GroupPlacement};

use super::{MoveGoal, MoveStart, Planner, node_actions::list_destinations};
use crate::ClusterError;
use crate::metadata::placement::split_into_racks;
use crate::reports::node_condition::{NodeConditions, is_rack_working};

pub(super) struct Rack {
    /// In ascending order.
    pub node_ids: Vec<u32>,
    /// The nodes that may receive replicas, if they have the disk space.
    pub destinations: Vec<u32>,
    is_working: bool,
    /// The machine of each node. It is empty in a rack of one machine, where each node counts as a machine.
    hosts: BTreeMap<u32, String>,
}

fn list_hosts(metadata: &ClusterMetadata, node_ids: &[u32]) -> BTreeMap<u32, String> {
    let nodes = Vec::from_iter(metadata.nodes.iter().filter(|node| node_ids.binary_search(&node.node_id).is_ok()));
    if nodes.iter().all(|node| node.get_peer_host() == nodes[0].get_peer_host()) {
        return BTreeMap::new();
    }
    nodes.iter().map(|node| (node.node_id, node.get_peer_host().to_owned())).collect()
}

pub(super) struct Racks(pub [Rack; 2]);

impl Racks {
    pub fn new(metadata: &ClusterMetadata, conditions: &NodeConditions, goal: &MoveGoal) -> Result<Self, ClusterError> {
        Ok(Self(split_into_racks(&metadata.nodes)?.map(|node_ids| Rack {
            destinations: list_destinations(&node_ids, conditions, goal),
            is_working: is_rack_working(conditions, &node_ids),
            hosts: list_hosts(metadata, &node_ids),
            node_ids,
        })))
    }

    fn get_rack_index(&self, node_id: u32) -> usize {
        self.0[0].node_ids.binary_search(&node_id).is_err().into()
    }

    pub fn is_same_rack(&self, node_id: u32, other_node_id: u32) -> bool {
        self.get_rack_index(node_id) == self.get_rack_index(other_node_id)
    }

    /// Returns whether the two nodes must not have both replicas of a group.
    pub fn is_same_machine(&self, node_id: u32, other_node_id: u32) -> bool {
        let hosts = &self.0[self.get_rack_index(node_id)].hosts;
        node_id == other_node_id || hosts.get(&node_id).is_some_and(|host| hosts.get(&other_node_id) == Some(host))
    }
}

impl Planner<'_> {
    /// Replaces `from_node_id` by a node outside the rack of the staying replica. Failing that, it uses that rack if the
    /// group is colocated already, or if `from_node_id` `is_lost` together with its rack.
    pub(super) fn move_to_best_rack(&mut self, group: usize, from_node_id: u32, is_lost: bool) -> MoveStart {
        let Some(staying_node_id) = self.find_staying_node(group, from_node_id) else { return MoveStart::Delayed };
        let (racks, rack_index) = (self.racks, self.racks.get_rack_index(staying_node_id));
        let (staying_rack, other_rack) = (&racks.0[rack_index], &racks.0[1 - rack_index]);
        let mut members = self.leaders[group].iter().flat_map(|(_, leader)| leader.pair_node_ids.iter().copied());
        let peer_node_id = members.find(|node_id| *node_id != staying_node_id).unwrap_or(from_node_id);
        let is_colocated =
            [from_node_id, peer_node_id].iter().any(|id| staying_rack.node_ids.binary_search(id).is_ok());
        let may_colocate = is_colocated || (is_lost && !other_rack.is_working);
        let mut move_to_rack = |rack: &Rack| {
            // The reversal of a move between the racks needs no copy.
            if !racks.is_same_rack(peer_node_id, from_node_id)
                && rack.destinations.contains(&peer_node_id)
                && self.space.can_add_group(peer_node_id, group)
            {
                return self.start_move(group, from_node_id, &[peer_node_id]);
            }
            self.start_move(group, from_node_id, &rack.destinations)
        };
        if other_rack.is_working || !may_colocate {
            let result = move_to_rack(other_rack);
            if result != MoveStart::NoSpace || !may_colocate {
                return result;
            }
        }
        move_to_rack(staying_rack)
    }

    /// Moves one replica of each colocated group to the other rack, if that works, or else off a shared machine.
    pub(super) fn separate_colocated_groups(&mut self) {
        let racks = self.racks;
        for group in 0..self.plan.groups.len() {
            let GroupPlacement { primary_node_id, secondary_node_id, leaving_node_id, .. } = self.plan.groups[group];
            if !racks.is_same_rack(primary_node_id, secondary_node_id) {
                continue;
            }
            let rack_index = racks.get_rack_index(primary_node_id);
            let destination_rack = if racks.0[1 - rack_index].is_working {
                &racks.0[1 - rack_index]
            } else if racks.is_same_machine(primary_node_id, secondary_node_id) {
                &racks.0[rack_index]
            } else {
                continue;
            };
            let is_member = |id| self.leaders[group].is_some_and(|(_, leader)| leader.pair_node_ids.contains(&id));
            let from_node_id = [primary_node_id, secondary_node_id]
                .into_iter()
                .filter(|node_id| self.has_copy_without(group, *node_id))
                .filter(|id| self.find_staying_node(group, *id).is_some_and(|staying| racks.is_same_rack(staying, *id)))
                .max_by_key(|id| (!is_member(*id), self.conditions[id].is_draining, self.get_replica_count(*id)));
            // A node that has kept its outdated replica, or that returns before the move has ended, only has to catch up. The
            // credits of the group wait until then (X21).
            let replicas = &self.replicas_by_group[group];
            let generation = self.leaders[group].map(|(_, leader)| leader.generation);
            let can_catch_up = |id: &u32| {
                let replica =
                    replicas.get(id).filter(|replica| Some(replica.generation) == generation && !replica.damaged);
                let rank = (leaving_node_id == Some(*id), replica.map(|replica| replica.last_index));
                (rank > (false, None) && ![primary_node_id, secondary_node_id].contains(id)).then_some((rank, *id))
            };
            let candidates = replicas.keys().chain(&leaving_node_id).filter_map(can_catch_up);
            let returned_node_id = candidates
                .filter(|(_, id)| destination_rack.destinations.contains(id) && self.space.can_add_group(*id, group))
                .max()
                .map(|(_, id)| id);
            let destinations =
                if returned_node_id.is_some() { returned_node_id.as_slice() } else { &destination_rack.destinations };
            if from_node_id.is_none_or(|node_id| self.start_move(group, node_id, destinations) == MoveStart::Delayed) {
                self.plan.waiting_count += 1;
            }
        }
    }
}

#[cfg(test)]
mod tests;
