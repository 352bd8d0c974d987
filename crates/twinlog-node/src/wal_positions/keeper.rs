//! The WAL positions that other nodes have saved on this one.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use prost::Message;
use tokio::task::spawn_blocking;
use tonic::Status;
use twinlog_proto::v1::{ClusterMetadata, SaveWalPositionRequest, WalPosition, WalPositions};
use twinlog_storage::NodeFile;

pub(crate) struct WalPositionKeeper {
    node_file: NodeFile,
    positions: Mutex<WalPositions>,
    /// Held during a write of the file, so that a stalled disk blocks one thread at most.
    write_lock: Arc<tokio::sync::Mutex<()>>,
}

impl WalPositionKeeper {
    /// Blocks on I/O. An unreadable file counts as empty, like that of a replaced disk.
    pub fn load(node_file: NodeFile) -> Self {
        let bytes = node_file.read_wal_positions().unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot read the WAL positions of other nodes");
            None
        });
        let positions = bytes.and_then(|bytes| WalPositions::decode(bytes).ok()).unwrap_or_default();
        Self { node_file, positions: Mutex::new(positions), write_lock: Arc::default() }
    }

    pub fn get_position(&self, node_id: u32) -> WalPosition {
        self.lock_positions().positions.get(&node_id).copied().unwrap_or_default()
    }

    /// Returns once the position of `request`, or a later one with its stamp, is durable.
    pub async fn save_position(
        &self,
        metadata: &ClusterMetadata,
        request: SaveWalPositionRequest,
    ) -> Result<(), Status> {
        let SaveWalPositionRequest { cluster_id, node_id, position } = request;
        if cluster_id != metadata.cluster_id || metadata.find_node(node_id).is_none() {
            return Err(Status::failed_precondition(format!(
                "this node has no metadata that lists node {node_id} in cluster {cluster_id:016x}"
            )));
        }
        let write_guard = self.write_lock.clone().lock_owned().await;
        let bytes = {
            let (mut positions, position) = (self.lock_positions(), position.unwrap_or_default());
            positions.positions.retain(|node_id, _| metadata.find_node(*node_id).is_some());
            let stored = positions.positions.entry(node_id).or_default();
            let has_same_stamp = WalPosition { sequence: stored.sequence, ..position } == *stored;
            if !has_same_stamp || position.sequence > stored.sequence {
                *stored = position;
            }
            positions.encode_to_vec()
        };
        let node_file = self.node_file.clone();
        let write = spawn_blocking(move || {
            let _write_guard = write_guard;
            node_file.save_wal_positions(&bytes)
        });
        let result = write.await.unwrap_or_else(|error| Err(error.into()));
        result.map_err(|error| Status::unavailable(format!("cannot write the WAL positions: {error}")))
    }

    fn lock_positions(&self) -> MutexGuard<'_, WalPositions> {
        self.positions.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use twinlog_consensus::{BootId, NodeId};
    use twinlog_proto::v1::NodeDescriptor;
    use twinlog_storage::OpenOptions;

    use super::*;
    use crate::{NodeConfig, startup::open_storage};

    #[tokio::test]
    async fn latest_position_of_a_member_survives_a_restart() {
        let directory = tempfile::tempdir().unwrap();
        let (data_dir, marker_file) = (directory.path().join("data"), Some(directory.path().join("marker")));
        let config = NodeConfig { data_dir, marker_file, ..NodeConfig::default() };
        let load_keeper = || {
            let options = OpenOptions { node_id: NodeId(0), boot_id: BootId(rand::random()), random_seed: [1; 32] };
            WalPositionKeeper::load(open_storage(&config, options, None, Default::default()).unwrap().1.node_file)
        };
        let nodes = vec![NodeDescriptor { node_id: 1, ..Default::default() }];
        let metadata = ClusterMetadata { cluster_id: 5, format_version: 6, nodes, ..Default::default() };
        // The cluster, the node, the stamp and the sequence of a request, whether it succeeds, and the sequence after it.
        for (cluster_id, node_id, stamp_nonce, sequence, is_accepted, expected_sequence) in [
            (5, 1, 7, 20, true, 20),
            (5, 1, 7, 10, true, 20),
            (6, 1, 7, 30, false, 20),
            (5, 2, 7, 30, false, 20),
            (5, 1, 8, 15, true, 15),
        ] {
            let position = Some(WalPosition { stamp_counter: 1, stamp_nonce, sequence });
            let request = SaveWalPositionRequest { cluster_id, node_id, position };
            let result = load_keeper().save_position(&metadata, request).await;
            assert_eq!(result.is_ok(), is_accepted, "{request:?}");
            assert_eq!(load_keeper().get_position(1).sequence, expected_sequence, "{request:?}");
        }
    }
}
