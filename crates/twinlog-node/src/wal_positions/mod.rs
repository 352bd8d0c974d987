//! Lets other nodes stand in for a node's record (R17) while the witness store does not confirm it.
//!
//! A pair commits without the store, so the record cannot show a copy of a disk from during an outage. The node then saves the
//! end of its WAL on its *keepers*. After a reboot, a disk that ends before a saved position is old.
//!
//! A position names the node's last confirmed stamp, and counts only for a disk that still has that stamp. So the next
//! confirmed record makes it obsolete, and a copy that may not commit saves none.

mod keeper;
mod rollback_check;
mod sender;

use twinlog_proto::v1::{ClusterMetadata, NodeDescriptor};

pub(crate) use self::{
    keeper::WalPositionKeeper,
    rollback_check::is_disk_behind_saved_position,
    sender::{CurrentWalPosition, send_wal_positions},
};

/// One keeper can be restored together with the node, and a second can be down.
const KEEPER_COUNT: usize = 3;

/// Returns the nodes that follow `node_id` in the cyclic order of their IDs. A cluster of two nodes has no keeper, because the
/// other node shows a rollback by its log unless it is restored too.
fn list_keepers(metadata: &ClusterMetadata, node_id: u32) -> Vec<&NodeDescriptor> {
    let has_keepers = metadata.nodes.len() > 2;
    let mut nodes = Vec::from_iter(metadata.nodes.iter().filter(|node| has_keepers && node.node_id != node_id));
    nodes.sort_unstable_by_key(|node| node.node_id.wrapping_sub(node_id));
    nodes.truncate(KEEPER_COUNT);
    nodes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keepers_are_the_next_nodes_of_a_cluster_with_a_third_node() {
        let cases: [(&[u32], &[u32]); 3] = [(&[9, 0, 7, 2, 1], &[9, 0, 1]), (&[0, 1, 7], &[0, 1]), (&[0, 7], &[])];
        for (node_ids, expected_ids) in cases {
            let nodes = node_ids.iter().map(|&node_id| NodeDescriptor { node_id, ..Default::default() }).collect();
            let metadata = ClusterMetadata { nodes, ..Default::default() };
            assert_eq!(Vec::from_iter(list_keepers(&metadata, 7).iter().map(|node| node.node_id)), expected_ids);
        }
    }
}
