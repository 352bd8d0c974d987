//! Limits a node's connections to about twice the square root of the node count (journal/ledger/credit-delivery.md).
//!
//! The nodes of a rack form rows. A message goes to the node of its sender's row whose column serves the destination,
//! and that node sends it on. The relay is in the sender's rack, so a rack cut stops no message within a rack.

use std::collections::BTreeMap;

use twinlog_proto::v1::ClusterMetadata;

#[derive(Default)]
pub(super) struct RelayGrid {
    own_node_id: u32,
    /// The nodes of this node's rack. Each column starts in this node's row. Empty in a mesh.
    columns: Vec<Vec<u32>>,
    /// In a mesh, the node IDs of each rack.
    mesh_racks: Vec<Vec<u32>>,
}

impl RelayGrid {
    pub fn new(metadata: &ClusterMetadata, own_node_id: u32, max_mesh_node_count: usize) -> Self {
        let own_node = metadata.find_node(own_node_id).filter(|_| metadata.nodes.len() > max_mesh_node_count);
        let Some(own_node) = own_node else {
            let mut racks = BTreeMap::<_, Vec<_>>::new();
            metadata.nodes.iter().for_each(|node| racks.entry(&node.rack).or_default().push(node.node_id));
            return Self { own_node_id, columns: Vec::new(), mesh_racks: racks.into_values().collect() };
        };
        let rack_nodes = metadata.nodes.iter().filter(|node| node.rack == own_node.rack);
        let mut rack_node_ids: Vec<_> = rack_nodes.map(|node| node.node_id).collect();
        rack_node_ids.sort_unstable();
        let column_count = metadata.nodes.len().isqrt().min(rack_node_ids.len());
        let own_index = rack_node_ids.partition_point(|node_id| *node_id < own_node_id);
        let create_column = |index: usize| {
            let mut column: Vec<_> = rack_node_ids[index..].iter().copied().step_by(column_count).collect();
            let own_row = own_index / column_count % column.len();
            column.rotate_left(own_row);
            column
        };
        Self { own_node_id, columns: (0..column_count).map(create_column).collect(), mesh_racks: Vec::new() }
    }

    /// Returns, best first, the nodes that may get a message for `destination` that has made `hop_count` hops.
    pub fn list_next_hops(&self, destination: u32, hop_count: u32) -> impl Iterator<Item = u32> + use<> {
        let mut relays = self.iterate_relays(destination);
        let relay = relays.next().filter(|node_id| *node_id != self.own_node_id);
        // It replaces a dead relay, or one that does not reach the destination.
        let other_relay = relays.find(|node_id| ![self.own_node_id, destination].contains(node_id));
        let find_neighbor = |node_id| self.find_mesh_neighbor(node_id, destination);
        let node_ids = match (hop_count, relay) {
            // Either end may have lost its link to the other's whole rack.
            (0, _) if self.columns.is_empty() => {
                [Some(destination), find_neighbor(self.own_node_id), find_neighbor(destination)]
            }
            (1, _) if self.columns.is_empty() => [Some(destination), find_neighbor(destination), None],
            (0, Some(_)) => [relay, other_relay, Some(destination)],
            (0 | 1, _) => [Some(destination), other_relay, None],
            _ => [Some(destination), None, None],
        };
        node_ids.into_iter().flatten()
    }

    /// Returns the next node in the rack of `node_id`, other than this node and `destination`. Without one, any other node.
    fn find_mesh_neighbor(&self, node_id: u32, destination: u32) -> Option<u32> {
        let rack = self.mesh_racks.iter().find(|rack| rack.contains(&node_id))?;
        let later_node_ids = rack.iter().skip_while(|id| **id != node_id);
        let mut node_ids = later_node_ids.chain(rack).chain(self.mesh_racks.iter().flatten()).copied();
        node_ids.find(|id| ![self.own_node_id, destination].contains(id))
    }

    /// Returns the nodes of the column of `destination`, starting in this node's row.
    fn iterate_relays(&self, destination: u32) -> impl Iterator<Item = u32> {
        let column = (destination as usize).checked_rem(self.columns.len()).map(|index| &self.columns[index]);
        column.into_iter().flatten().copied()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use twinlog_proto::v1::NodeDescriptor;

    use super::*;

    /// Returns the grid of each node. Even nodes are in one rack, and odd ones in the other.
    fn create_grids(node_count: u32) -> Vec<RelayGrid> {
        let create_node = |node_id| NodeDescriptor { node_id, rack: format!("{}", node_id % 2), ..Default::default() };
        let metadata = ClusterMetadata { nodes: (0..node_count).map(create_node).collect(), ..Default::default() };
        (0..node_count).map(|node_id| RelayGrid::new(&metadata, node_id, 64)).collect()
    }

    /// Returns the links that a message takes, among those that are `is_usable`.
    fn find_path(
        grids: &[RelayGrid],
        source: u32,
        destination: u32,
        is_usable: impl Fn([u32; 2]) -> bool,
    ) -> Vec<[u32; 2]> {
        let (mut path, mut node_id) = (Vec::new(), source);
        while node_id != destination {
            let mut next_hops = grids[node_id as usize].list_next_hops(destination, path.len() as u32);
            let next_hop = next_hops.find(|next_hop| is_usable([node_id, *next_hop]));
            let next_hop = next_hop.unwrap_or_else(|| panic!("no route from {source} to {destination} after {path:?}"));
            path.push([std::mem::replace(&mut node_id, next_hop), next_hop]);
            assert!(path.len() <= 3, "{path:?}");
        }
        path
    }

    fn list_pairs(node_count: u32) -> impl Iterator<Item = (u32, u32)> {
        (0..node_count).flat_map(move |source| (0..node_count).map(move |destination| (source, destination)))
    }

    #[test]
    fn connections_grow_with_the_square_root_of_the_node_count() {
        for (node_count, max_hop_count, max_outgoing_count) in [(64, 1, 63), (65, 2, 17), (600, 2, 49), (2000, 2, 90)] {
            let (grids, mut links) = (create_grids(node_count), HashSet::new());
            for (source, destination) in list_pairs(node_count).filter(|(source, _)| *source < 200 || *source >= 1900) {
                let path = find_path(&grids, source, destination, |_| true);
                assert!(path.len() <= max_hop_count);
                links.extend(path);
            }
            let mut outgoing_counts = vec![0; node_count as usize];
            links.iter().for_each(|[from, _]| outgoing_counts[*from as usize] += 1);
            assert!(outgoing_counts.iter().all(|count| *count <= max_outgoing_count), "{outgoing_counts:?}");
        }
    }

    #[test]
    fn route_in_a_mesh_survives_a_failed_link_and_a_failed_uplink() {
        for node_count in [3, 4, 8, 64] {
            let grids = create_grids(node_count);
            for (source, destination) in list_pairs(node_count).filter(|(source, destination)| source != destination) {
                find_path(&grids, source, destination, |link| link != [source, destination]);
                for node_id in [source, destination].into_iter().filter(|_| node_count > 3) {
                    find_path(&grids, source, destination, |link| {
                        !link.contains(&node_id) || link[0] % 2 == link[1] % 2
                    });
                }
            }
        }
    }

    #[test]
    fn route_survives_a_rack_cut_a_dead_relay_and_any_one_failed_link() {
        let grids = create_grids(101);
        for (source, destination) in list_pairs(101) {
            for link in find_path(&grids, source, destination, |_| true) {
                assert!(source % 2 != destination % 2 || link[0] % 2 == link[1] % 2);
                find_path(&grids, source, destination, |other_link| other_link != link);
                find_path(&grids, source, destination, |[_, to]| to == destination || to != link[1]);
            }
        }
    }
}
