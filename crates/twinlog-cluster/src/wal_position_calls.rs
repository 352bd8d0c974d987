//! The calls by which a node keeps its WAL position on other nodes while it cannot write its record (R17).

use twinlog_proto::v1::{GetWalPositionRequest, SaveWalPositionRequest, WalPosition};

use crate::{AdminClient, ClusterError};

impl AdminClient {
    /// Makes the node at `address` keep the position of `request` durably.
    pub async fn save_wal_position(&self, address: &str, request: SaveWalPositionRequest) -> Result<(), ClusterError> {
        self.change_node(address, async |mut stub| stub.save_wal_position(request).await).await.map(drop)
    }

    /// Returns the position that `node_id` has saved on the node at `address`, or the default.
    pub async fn fetch_wal_position(&self, address: &str, node_id: u32) -> Result<WalPosition, ClusterError> {
        self.change_node(address, async |mut stub| stub.get_wal_position(GetWalPositionRequest { node_id }).await).await
    }
}
