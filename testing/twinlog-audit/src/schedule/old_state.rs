//! The scenarios that start processes on copies which are older than the period of the nodes' records.

use rand::prelude::*;
use serde_json::Value;

use super::directory_copy::DirectoryCopy;
use super::{DETECTABLE_AGE, Driver, FAILOVER_TIMEOUT, RACK_CUT};
use crate::history::Expectation::{NoAcknowledgement, Progress, SingleCopy};
use crate::load::AcknowledgedWrite;
use crate::local_cluster::Process;

impl Driver<'_> {
    /// Copies the data directories of the selected processes while `target`, which names them, is paused.
    pub(super) async fn copy_directories(
        &self,
        target: &str,
        is_selected: impl Fn(&Process) -> bool,
    ) -> anyhow::Result<Vec<DirectoryCopy>> {
        let fault_id = self.start_fault(&format!("pause --target {target}")).await?;
        let processes = self.cluster.read_layout()?.processes.into_iter().filter(is_selected);
        let copies = processes.map(|process| DirectoryCopy::create(&process.data_dir)).collect();
        self.end_fault(fault_id).await?;
        copies
    }

    /// Returns the ID of the fault that keeps `target` from starting again.
    async fn exchange_directories(&self, target: &str, copies: &[DirectoryCopy]) -> anyhow::Result<u64> {
        let fault_id = self.start_fault(&format!("kill --target {target} --reboot")).await?;
        copies.iter().try_for_each(DirectoryCopy::exchange_with_original)?;
        Ok(fault_id)
    }

    pub(super) async fn reboot_survivors_onto_old_disks(&mut self, rack: &str, other_rack: &str) -> anyhow::Result<()> {
        self.inject_fault(&format!("cut --from {other_rack} --to witness")).await?;
        self.inject_fault(RACK_CUT).await?;
        let mut node_ids = self.load.client.get_node_ids();
        node_ids.retain(|&node_id| self.load.client.get_rack(node_id).as_deref() == Some(rack));
        let is_from_rack = |write: AcknowledgedWrite| write.copies == 1 && node_ids.contains(&write.leader_node_id);
        if self.wait_for_writes(None, self.get_time_us(), FAILOVER_TIMEOUT, is_from_rack).await {
            self.reboot_onto_old_disks(rack, &node_ids).await?;
        }
        Ok(())
    }

    /// The nodes hold every current replica. So no group may serve on their old disks, and none may lose a write.
    pub(super) async fn reboot_onto_old_disks(&mut self, target: &str, node_ids: &[u32]) -> anyhow::Result<()> {
        let is_selected = |process: &Process| node_ids.iter().any(|node_id| process.name == format!("node-{node_id}"));
        let copies = self.copy_directories(target, is_selected).await?;
        self.hold_faults_for(DETECTABLE_AGE, &[Progress], None).await;
        self.exchange_directories(target, &copies).await?;
        self.heal_faults().await?;
        // A node is inactive for up to three periods after such a start.
        self.hold_faults_for(DETECTABLE_AGE * 2, &[NoAcknowledgement], None).await;
        self.exchange_directories(target, &copies).await.map(drop)
    }

    /// The registers of the backup let the fenced replicas lead. `rack` may be cut off from the restored store, so that
    /// the other rack must detect the rollback alone.
    pub(super) async fn restore_store_backup(&mut self, rack: &str) -> anyhow::Result<()> {
        let copies = self.copy_directories("witness", |process| process.name.starts_with("witness-")).await?;
        self.inject_fault(RACK_CUT).await?;
        self.hold_faults_for(DETECTABLE_AGE, &[SingleCopy, Progress], None).await;
        let fault_id = self.exchange_directories("witness", &copies).await?;
        if self.rng.random() {
            self.inject_fault(&format!("cut --from {rack} --to witness")).await?;
        }
        self.end_fault(fault_id).await?;
        self.hold_faults_for(DETECTABLE_AGE, &[SingleCopy], None).await;
        let reports_loss = |node: &Value| node["store_loss_reason"].as_str().is_some_and(|reason| !reason.is_empty());
        self.wait_for_nodes("a node reports the rollback of the store", |nodes| nodes.iter().any(reports_loss)).await?;
        self.rebuild_store().await
    }
}
