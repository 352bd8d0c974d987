//! Which nodes may hold the tails of a node.

use crate::v1::{ClusterMetadata, NodeDescriptor, NodeState};

const CANDIDATE_COUNT: usize = 2;
/// One of them can be the failed peer of a group.
const REMOTE_CANDIDATE_COUNT: usize = CANDIDATE_COUNT + 1;

impl NodeDescriptor {
    /// Returns the host of the peer address, which the nodes of one machine share.
    pub fn get_peer_host(&self) -> &str {
        self.peer_address.rsplit_once(':').map_or("", |(host, _)| host)
    }
}

/// Returns the index of the machine of `node_id`, and the node's rank on that.
fn locate_node(machines: &[Vec<u32>], node_id: u32) -> (usize, usize) {
    let find_rank = |machine: &[u32]| machine.iter().position(|other_id| *other_id == node_id);
    let mut ranks = machines.iter().enumerate().filter_map(|(index, machine)| Some((index, find_rank(machine)?)));
    ranks.next().expect("the rack has the node")
}

/// Takes one node of each machine in turn. `rank` spreads the nodes of one machine over different holders.
fn select_candidates(machines: &[Vec<u32>], rank: usize, count: usize) -> Vec<u32> {
    let list_round = |round: usize| {
        let machines = machines.iter().filter(move |machine| round < machine.len());
        machines.map(move |machine| machine[(rank + round) % machine.len()])
    };
    (0..count).flat_map(list_round).take(count).collect()
}

impl ClusterMetadata {
    /// Returns the nodes that may hold the tails of `node_id`: active ones on the next machines in the cyclic order of its
    /// rack.
    pub fn list_holder_candidates(&self, node_id: u32) -> Vec<u32> {
        let Some(own_node) = self.find_node(node_id) else { return Vec::new() };
        let mut machines = self.group_rack_by_machine(own_node);
        let (own_index, rank) = locate_node(&machines, node_id);
        machines.rotate_left(own_index);
        select_candidates(&machines[1..], rank, CANDIDATE_COUNT)
    }

    /// Returns the active nodes of the other rack that may hold the tails of the groups with transfers that `node_id` leads.
    pub fn list_remote_holder_candidates(&self, node_id: u32) -> Vec<u32> {
        let Some(own_node) = self.find_node(node_id) else { return Vec::new() };
        let remote_node =
            self.nodes.iter().find(|node| node.rack != own_node.rack && node.state() == NodeState::Active);
        let Some(mut machines) = remote_node.map(|node| self.group_rack_by_machine(node)) else { return Vec::new() };
        let (own_index, rank) = locate_node(&self.group_rack_by_machine(own_node), node_id);
        let first_index = own_index % machines.len();
        machines.rotate_left(first_index);
        select_candidates(&machines, rank, REMOTE_CANDIDATE_COUNT)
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
    /// Upper case selects the second rack.
    fn create_metadata(hosts: &str) -> ClusterMetadata {
        let create_node = |(node_id, host): (u32, char)| NodeDescriptor {
            node_id,
            rack: host.is_uppercase().to_string(),
            peer_address: format!("{host}:{}", 7400 + node_id),
            state: NodeState::Active.into(),
            ..NodeDescriptor::default()
        };
        let nodes = (0..).zip(hosts.chars()).map(create_node).collect();
        ClusterMetadata { nodes, ..ClusterMetadata::default() }
    }

    fn list_all_candidates(hosts: &str) -> Vec<Vec<u32>> {
        let metadata = create_metadata(hosts);
        (0..hosts.len() as u32).map(|node_id| metadata.list_holder_candidates(node_id)).collect()
    }

    #[test]
    fn holders_are_on_other_machines_if_the_rack_has_any() {
        assert_eq!(list_all_candidates("aabb"), [[2, 3], [3, 2], [0, 1], [1, 0]]);
        assert_eq!(list_all_candidates("aabbc"), [[2, 4], [3, 4], [4, 0], [4, 1], [0, 2]]);
        assert_eq!(list_all_candidates("aab"), [vec![2], vec![2], vec![0, 1]]);
    }

    #[test]
    fn remote_holders_are_spread_over_the_machines_of_the_other_rack() {
        let metadata = create_metadata("aabAABB");
        let candidates = [0, 1, 2, 3].map(|node_id| metadata.list_remote_holder_candidates(node_id));
        assert_eq!(candidates, [[3, 5, 4], [4, 6, 3], [5, 3, 6], [0, 2, 1]]);
        assert_eq!(create_metadata("aab").list_remote_holder_candidates(0), [0; 0]);
    }

    #[test]
    fn holders_are_the_next_nodes_on_one_machine_or_with_one_node_per_machine() {
        for hosts in ["aaaa", "dbca"] {
            assert_eq!(list_all_candidates(hosts), [[1, 2], [2, 3], [3, 0], [0, 1]]);
        }
    }
}
