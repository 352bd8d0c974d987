//! The scenario in which the controller moves the replicas of a slow node.

use std::time::Duration;

use anyhow::ensure;
use tokio::time::{Instant, sleep};

use super::{Driver, RACK_CUT};
use crate::history::Expectation::Progress;

impl Driver<'_> {
    pub(super) async fn evacuate_slow_node(&mut self, node_id: u32) -> anyhow::Result<()> {
        let replica_count = self.list_groups(Some(node_id)).len();
        self.inject_fault(&format!("slow_disk --target node:{node_id} --delay-ms 80")).await?;
        self.hold_faults(&[Progress], None).await;
        // With one node in each rack, a move has no destination.
        if self.load.client.get_node_ids().len() == 2 || replica_count == 0 {
            return Ok(());
        }
        let addresses = self.cluster.read_layout()?.list_node_addresses();
        let deadline = Instant::now() + self.recovery_timeout;
        while !self.load.client.has_moves() && self.list_groups(Some(node_id)).len() == replica_count {
            ensure!(Instant::now() < deadline, "the controller moves no replica of the slow node {node_id}");
            sleep(Duration::from_millis(50)).await;
            self.load.client.refresh_metadata(&addresses).await?;
        }
        let fault = self.choose_item(&["kill --target rack-a", "kill --target rack-b --reboot", RACK_CUT]);
        self.inject_fault(fault).await?;
        self.hold_faults(&[], None).await;
        self.heal_faults().await?;
        self.wait_until_paired(self.recovery_timeout).await?;
        // Until then the controller can start further moves.
        self.wait_for_nodes("no node is slow", |nodes| nodes.iter().all(|node| node["slow"].is_null())).await?;
        self.cluster.run_command("cluster rebalance").await?;
        // Without a restart, the controllers would refuse this node as the destination of a later scenario's moves.
        self.inject_fault("kill --target nodes").await
    }

    /// Reads the placement until it has no move. The expectations of the next scenario name the groups of a node.
    pub(super) async fn wait_for_final_placement(&self) -> anyhow::Result<()> {
        let addresses = self.cluster.read_layout()?.list_node_addresses();
        let deadline = Instant::now() + self.recovery_timeout;
        loop {
            self.load.client.refresh_metadata(&addresses).await?;
            if !self.load.client.has_moves() {
                return Ok(());
            }
            ensure!(Instant::now() < deadline, "a move has not ended after {:?}", self.recovery_timeout);
            sleep(Duration::from_millis(200)).await;
        }
    }
}
