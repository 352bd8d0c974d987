//! Which nodes may hold the tails of a node.

use std::collections::HashSet;

use xxhash_rust::xxh3::xxh3_64;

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
fn select_candidates(machines: &[Vec<u32>], rank: usize) -> Vec<u32> {
    let list_round = |round: usize| {
        let machines = machines.iter().filter(move |machine| round < machine.len());
        machines.map(move |machine| machine[(rank + round) % machine.len()])
    };
    (0..CANDIDATE_COUNT).flat_map(list_round).take(CANDIDATE_COUNT).collect()
}

impl ClusterMetadata {
    /// Returns the nodes that may hold the tails of `node_id`: active ones on the next machines in the cyclic order of its
    /// rack.
    pub fn list_holder_candidates(&self, node_id: u32) -> Vec<u32> {
        let Some(own_node) = self.find_node(node_id) else { return Vec::new() };
        let mut machines = self.group_rack_by_machine(own_node);
        let (own_index, rank) = locate_node(&machines, node_id);
        machines.rotate_left(own_index);
        select_candidates(&machines[1..], rank)
    }

    /// Returns the active nodes of the other rack that may hold the tails of the groups with transfers that `node_id` leads,
    /// on different machines if possible. A hash of both IDs ranks them, so a node that leaves either rack changes only the
    /// lists that have it. Each change of a holder costs a fence.
    pub fn list_remote_holder_candidates(&self, node_id: u32) -> Vec<u32> {
        let Some(own_node) = self.find_node(node_id) else { return Vec::new() };
        let is_eligible = |node: &&NodeDescriptor| node.rack != own_node.rack && node.state() == NodeState::Active;
        let mut nodes = Vec::from_iter(self.nodes.iter().filter(is_eligible));
        nodes.sort_by_cached_key(|node| xxh3_64([node_id, node.node_id].map(u32::to_le_bytes).as_flattened()));
        let mut used_hosts = HashSet::new();
        let (first_nodes, other_nodes): (Vec<_>, Vec<_>) =
            nodes.into_iter().partition(|node| used_hosts.insert(node.get_peer_host()));
        first_nodes.into_iter().chain(other_nodes).take(REMOTE_CANDIDATE_COUNT).map(|node| node.node_id).collect()
    }

    /// Returns the IDs of `own_node` and the active nodes of its rack, in ascending order. No tail survives the loss of a
    /// rack, so in a rack of one machine each node counts as a machine.
    pub fn group_rack_by_machine(&self, own_node: &NodeDescriptor) -> Vec<Vec<u32>> {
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
        let hosts = "aabbccddAABBCCDD";
        let metadata = create_metadata(hosts);
        for node_id in 0..8 {
            let candidates = metadata.list_remote_holder_candidates(node_id);
            let used_hosts = HashSet::<u8>::from_iter(candidates.iter().map(|id| hosts.as_bytes()[*id as usize]));
            assert!(used_hosts.len() == 3 && used_hosts.iter().all(u8::is_ascii_uppercase), "{candidates:?}");
        }
        let metadata = create_metadata("abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ");
        let first_ids = Vec::from_iter((0..26).map(|node_id| metadata.list_remote_holder_candidates(node_id)[0]));
        assert!((26..52).all(|id| first_ids.iter().filter(|other| **other == id).count() <= 4), "{first_ids:?}");
        assert_eq!(create_metadata("aAAAA").list_remote_holder_candidates(0).len(), 3);
        assert_eq!(create_metadata("aab").list_remote_holder_candidates(0), [0; 0]);
    }

    #[test]
    fn node_that_leaves_displaces_no_other_remote_holder() {
        let metadata = create_metadata("aAbBcCdDeEfFaAbBcC");
        for leaving_id in 0..metadata.nodes.len() as u32 {
            let mut changed = metadata.clone();
            changed.nodes.retain(|node| node.node_id != leaving_id);
            for node_id in changed.nodes.iter().map(|node| node.node_id) {
                let (previous, current) =
                    (metadata.list_remote_holder_candidates(node_id), changed.list_remote_holder_candidates(node_id));
                let is_kept = previous.iter().all(|id| *id == leaving_id || current.contains(id));
                assert!(is_kept, "node {node_id} has {previous:?}, and without node {leaving_id} {current:?}");
            }
        }
    }

    #[test]
    fn holders_are_the_next_nodes_on_one_machine_or_with_one_node_per_machine() {
        for hosts in ["aaaa", "dbca"] {
            assert_eq!(list_all_candidates(hosts), [[1, 2], [2, 3], [3, 0], [0, 1]]);
        }
    }
}
