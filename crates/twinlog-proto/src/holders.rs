//! Which nodes may hold the tails of a node.

use crate::format::ClusterVersion;
use crate::v1::{ClusterMetadata, NodeDescriptor, NodeState};

const CANDIDATE_COUNT: usize = 2;

impl NodeDescriptor {
    /// Returns the host of the peer address, which the nodes of one machine share.
    pub fn get_peer_host(&self) -> &str {
        self.peer_address.rsplit_once(':').map_or("", |(host, _)| host)
    }
}

impl ClusterMetadata {
    /// Returns the nodes that may hold the tails of `node_id`: active ones on the next machines in the cyclic order of its
    /// rack. There are none before format version 5.
    pub fn list_holder_candidates(&self, node_id: u32) -> Vec<u32> {
        let own_node = self.find_node(node_id).filter(|_| self.allows_format_version(ClusterVersion::V5));
        let Some(own_node) = own_node else { return Vec::new() };
        let mut machines = self.group_rack_by_machine(own_node);
        let find_rank = |machine: &[u32]| machine.iter().position(|other_id| *other_id == node_id);
        let mut ranks = machines.iter().enumerate().filter_map(|(index, machine)| Some((index, find_rank(machine)?)));
        let (own_index, rank) = ranks.next().expect("the rack has the node");
        machines.rotate_left(own_index);
        // The rank spreads the nodes of one machine over different holders.
        let list_round = |round: usize| {
            let machines = machines[1..].iter().filter(move |machine| round < machine.len());
            machines.map(move |machine| machine[(rank + round) % machine.len()])
        };
        (0..CANDIDATE_COUNT).flat_map(list_round).take(CANDIDATE_COUNT).collect()
    }

    /// Returns the IDs of `own_node` and the active nodes of its rack, in ascending order. No tail survives the loss of a
    /// rack, so in a rack of one machine each node counts as a machine.
    fn group_rack_by_machine(&self, own_node: &NodeDescriptor) -> Vec<Vec<u32>> {
        let is_eligible = |node: &&NodeDescriptor| {
            node.rack == own_node.rack && (node.node_id == own_node.node_id || node.state() == NodeState::Active)
        };
        let mut nodes: Vec<_> =
            self.nodes.iter().filter(is_eligible).map(|node| (node.get_peer_host(), node.node_id)).collect();
        nodes.sort_unstable();
        let has_other_machine = nodes.iter().any(|(host, _)| *host != own_node.get_peer_host());
        let machines = nodes.chunk_by(|first, second| has_other_machine && first.0 == second.0);
        let mut machines: Vec<Vec<u32>> = machines.map(|nodes| nodes.iter().map(|node| node.1).collect()).collect();
        machines.sort_unstable();
        machines
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each character of `hosts` is the host of one node.
    fn list_all_candidates(hosts: &str) -> Vec<Vec<u32>> {
        let create_node = |(node_id, host)| NodeDescriptor {
            node_id,
            peer_address: format!("{host}:{}", 7400 + node_id),
            state: NodeState::Active.into(),
            ..NodeDescriptor::default()
        };
        let nodes = (0..).zip(hosts.chars()).map(create_node).collect();
        let metadata = ClusterMetadata { nodes, format_version: 5, ..ClusterMetadata::default() };
        (0..hosts.len() as u32).map(|node_id| metadata.list_holder_candidates(node_id)).collect()
    }

    #[test]
    fn holders_are_on_other_machines_if_the_rack_has_any() {
        assert_eq!(list_all_candidates("aabb"), [[2, 3], [3, 2], [0, 1], [1, 0]]);
        assert_eq!(list_all_candidates("aabbc"), [[2, 4], [3, 4], [4, 0], [4, 1], [0, 2]]);
        assert_eq!(list_all_candidates("aab"), [vec![2], vec![2], vec![0, 1]]);
    }

    #[test]
    fn holders_are_the_next_nodes_on_one_machine_or_with_one_node_per_machine() {
        for hosts in ["aaaa", "dbca"] {
            assert_eq!(list_all_candidates(hosts), [[1, 2], [2, 3], [3, 0], [0, 1]]);
        }
    }
}
