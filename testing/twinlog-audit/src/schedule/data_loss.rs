//! The scenarios that destroy or replace stored data.

use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rand::prelude::*;
use serde_json::Value;
use tokio::time::{Instant, sleep};

use super::directory_copy::DirectoryCopy;
use super::{DETECTABLE_AGE, Driver, FAILOVER_TIMEOUT, RACK_CUT};
use crate::history::Event;
use crate::history::Expectation::{NoAcknowledgement, Progress, SingleCopy};
use crate::load::AcknowledgedWrite;

/// From format version 6, a WAL file has each page twice in a row.
const WAL_PAGE_BYTES: usize = 4096;

fn truncate_to_half(path: &Path) -> std::io::Result<()> {
    let file = std::fs::File::options().write(true).open(path)?;
    file.set_len(file.metadata()?.len() / 2)
}

impl Driver<'_> {
    /// Isolates `node_id`, and returns true once each of its peers has acknowledged a write alone. From then on its
    /// disk holds nothing that is needed.
    async fn force_failover(&mut self, node_id: u32) -> anyhow::Result<bool> {
        self.inject_fault(&format!("cut --from node:{node_id} --to witness")).await?;
        self.inject_fault(RACK_CUT).await?;
        let is_from_peer = |write: AcknowledgedWrite| write.copies == 1 && write.leader_node_id != node_id;
        Ok(self.wait_for_writes(Some(node_id), self.get_time_us(), FAILOVER_TIMEOUT, is_from_peer).await)
    }

    pub(super) async fn lose_disk_after_failover(&mut self, node_id: u32, reboot: &str) -> anyhow::Result<()> {
        let is_wipe: bool = self.rng.random();
        if is_wipe {
            if self.force_failover(node_id).await? {
                self.inject_fault(&format!("wipe --target node:{node_id}")).await?;
                self.hold_faults(&[SingleCopy, Progress], Some(node_id)).await;
            }
            return Ok(());
        }
        // The copy must precede writes that the node acknowledges, so `local fault rollback` does not serve here.
        self.inject_fault(&format!("kill --target node:{node_id}")).await?;
        let copy = DirectoryCopy::create(&self.cluster.read_layout()?.get_node(node_id)?.data_dir)?;
        self.heal_faults().await?;
        self.wait_until_paired(self.recovery_timeout).await?;
        sleep(self.choose_hold()).await;
        if self.force_failover(node_id).await? {
            self.inject_fault(&format!("kill --target node:{node_id} {reboot}")).await?;
            copy.exchange_with_original()?;
            self.hold_faults(&[SingleCopy, Progress], Some(node_id)).await;
        }
        Ok(())
    }

    /// Flips one written bit in each of a few WAL and data files. In a WAL, it mostly flips it in both copies of its page.
    pub(super) async fn corrupt_disk_after_failover(&mut self, node_id: u32, reboot: &str) -> anyhow::Result<()> {
        if !self.force_failover(node_id).await? {
            return Ok(());
        }
        self.inject_fault(&format!("kill --target node:{node_id} {reboot}")).await?;
        let paths = self.list_files(node_id, &[".wal", ".data"])?;
        self.load.client.recorder.record_event(Event::Corruption { groups: self.list_groups(Some(node_id)) });
        for path in paths.choose_multiple(&mut self.rng, 3) {
            let bytes = std::fs::read(path)?;
            let Some(last_position) = bytes.iter().rposition(|byte| *byte != 0) else { continue };
            let position = self.rng.random_range(0..=last_position);
            let flipped_byte = bytes[position] ^ (1 << self.rng.random_range(0..8));
            let file = std::fs::File::options().write(true).open(path)?;
            file.write_all_at(&[flipped_byte], position as u64)?;
            let pages = bytes.chunks_exact(2 * WAL_PAGE_BYTES).nth(position / (2 * WAL_PAGE_BYTES));
            let is_mirrored = pages.is_some_and(|pages| pages[..WAL_PAGE_BYTES] == pages[WAL_PAGE_BYTES..]);
            if is_mirrored && path.extension().is_some_and(|extension| extension == "wal") && position % 4 != 0 {
                file.write_all_at(&[flipped_byte], (position ^ WAL_PAGE_BYTES) as u64)?;
            }
        }
        self.wait_for_repair(node_id).await
    }

    /// Returns the files in the data directory of `node_id` whose names end with one of `suffixes`.
    fn list_files(&self, node_id: u32, suffixes: &[&str]) -> anyhow::Result<Vec<PathBuf>> {
        let entries = std::fs::read_dir(&self.cluster.read_layout()?.get_node(node_id)?.data_dir)?;
        let mut paths = entries.map(|entry| Ok(entry?.path())).collect::<anyhow::Result<Vec<_>>>()?;
        paths.retain(|path| suffixes.iter().any(|suffix| path.to_string_lossy().ends_with(suffix)));
        paths.sort();
        Ok(paths)
    }

    pub(super) async fn lose_files(&mut self, node_id: u32, reboot: &str) -> anyhow::Result<()> {
        if self.rng.random() {
            if !self.force_failover(node_id).await? {
                return Ok(());
            }
            self.inject_fault(&format!("kill --target node:{node_id} {reboot}")).await?;
        }
        let suffixes = self.choose_item::<&[_]>(&[&[".data"], &[".data", ".wal", "/manifest", "/node"]]);
        let (paths, file_count) = (self.list_files(node_id, suffixes)?, self.choose_item(&[1, 3, usize::MAX]));
        self.load.client.recorder.record_event(Event::Corruption { groups: self.list_groups(Some(node_id)) });
        for path in paths.choose_multiple(&mut self.rng, file_count) {
            let is_truncation = path.extension().is_some() && self.rng.random_bool(0.3);
            let arguments = format!("{} {path:?}", if is_truncation { "truncate" } else { "delete" });
            self.load.client.recorder.record_event(Event::Command { at_us: self.get_time_us(), arguments });
            let result = if is_truncation { truncate_to_half(path) } else { std::fs::remove_file(path) };
            // A running node can delete the file first.
            if result.as_ref().is_err_and(|error| error.kind() != ErrorKind::NotFound) {
                result?;
            }
        }
        self.hold_faults_for(DETECTABLE_AGE, &[Progress], Some(node_id)).await;
        self.wait_for_repair(node_id).await
    }

    /// Waits until `dump` can read every entry of the node. Before that, the peer has the only intact copy, and a
    /// later scenario must not destroy it.
    async fn wait_for_repair(&mut self, node_id: u32) -> anyhow::Result<()> {
        let (deadline, mut scrub_duration) = (Instant::now() + self.recovery_timeout, Duration::from_secs(1));
        loop {
            self.heal_faults().await?;
            self.wait_until_paired(self.recovery_timeout).await?;
            sleep(scrub_duration).await;
            scrub_duration *= 2;
            self.inject_fault(&format!("kill --target node:{node_id}")).await?;
            let mut result = Ok(());
            for group in self.list_groups(Some(node_id)) {
                result = result.and(self.cluster.dump_replica(node_id, group, "--from-index 1").await.map(drop));
            }
            if result.is_ok() || Instant::now() >= deadline {
                return result;
            }
        }
    }

    /// Destroys the disk of a node that is paired, solo, or being paired again. Writes with one copy may be lost.
    pub(super) async fn lose_disk_without_failover(&mut self, node_id: u32) -> anyhow::Result<()> {
        let phase_count = self.rng.random_range(0..3);
        if phase_count >= 1 {
            self.inject_fault(RACK_CUT).await?;
            self.hold_faults(&[SingleCopy, Progress], None).await;
        }
        if phase_count == 2 {
            self.heal_faults().await?;
            sleep(self.choose_hold() / 8).await;
        }
        let rollback_with_reboot = format!("rollback --reboot --age-s {}", DETECTABLE_AGE.as_secs());
        let kind = self.choose_item(&["wipe", "rollback --age-s 0.2", &rollback_with_reboot]);
        self.inject_fault(&format!("{kind} --target node:{node_id}")).await?;
        self.recover_unavailable_groups(Some(node_id)).await
    }

    /// Ends the faults, and forces the recovery of each group of `lost_node_id`, or of any, that stays unavailable.
    pub(super) async fn recover_unavailable_groups(&self, lost_node_id: Option<u32>) -> anyhow::Result<()> {
        self.heal_faults().await?;
        let is_active = |node: &Value| node["is_reachable"] == true && node["inactive_reason"] == "";
        self.wait_for_nodes("every node is active", |nodes| nodes.iter().all(is_active)).await?;
        if self.wait_until_paired(FAILOVER_TIMEOUT * 2).await.is_ok() {
            return Ok(());
        }
        let status = self.read_status().await?;
        let is_unavailable = |group: u32| {
            status["unavailable_groups"].as_array().into_iter().flatten().any(|entry| entry["group"] == group)
        };
        let is_affected =
            |group| lost_node_id.is_none_or(|node_id| self.load.client.get_replica_node_ids(group).contains(&node_id));
        let mut groups = Vec::from_iter(0..self.load.client.get_group_count());
        groups.retain(|&group| is_affected(group) && is_unavailable(group));
        for &group in &groups {
            let flag = if groups.last() == Some(&group) { "" } else { " --skip-repair" };
            let [first_node_id, second_node_id] = self.load.client.get_replica_node_ids(group);
            let kept_node_id = if Some(first_node_id) == lost_node_id { second_node_id } else { first_node_id };
            self.load.client.recorder.record_event(Event::ForcedRecovery { group });
            let arguments =
                format!("cluster recover --group {group} --keep-node {kept_node_id} --accept-data-loss{flag}");
            self.cluster.run_command(&arguments).await?;
        }
        Ok(())
    }

    /// The service must survive the loss of any one process, including the fences that it has just stored.
    pub(super) async fn lose_witness_disk(&mut self) -> anyhow::Result<()> {
        let index = self.rng.random_range(0..3);
        self.inject_fault(RACK_CUT).await?;
        sleep(self.choose_hold() / 3).await;
        let kind = self.choose_item(&["wipe", "rollback --age-s 0.5", "rollback --age-s 0.5 --reboot"]);
        self.inject_fault(&format!("{kind} --target witness:{index} --duration-s 0")).await?;
        self.hold_faults(&[SingleCopy, Progress], None).await;
        Ok(())
    }

    /// The service must refuse to serve the data of the remaining process.
    pub(super) async fn lose_witness_majority(&mut self) -> anyhow::Result<()> {
        let mut targets = ["witness:0", "witness:1", "witness:2"];
        targets.shuffle(&mut self.rng);
        let mut fault_ids = vec![self.start_fault(&format!("kill --target {}", targets[0])).await?];
        self.inject_fault(RACK_CUT).await?;
        self.hold_faults(&[SingleCopy, Progress], None).await;
        for target in &targets[1..] {
            fault_ids.push(self.start_fault(&format!("wipe --target {target}")).await?);
        }
        fault_ids.shuffle(&mut self.rng);
        for fault_id in fault_ids {
            self.end_fault(fault_id).await?;
        }
        self.hold_faults_for(DETECTABLE_AGE, &[NoAcknowledgement], None).await;
        self.inject_fault("wipe --target witness").await?;
        self.rebuild_store().await
    }

    pub(super) async fn lose_store(&mut self) -> anyhow::Result<()> {
        let is_solo = self.rng.random();
        if is_solo {
            self.inject_fault(RACK_CUT).await?;
            self.hold_faults(&[SingleCopy, Progress], None).await;
        }
        self.inject_fault("wipe --target witness --duration-s 0").await?;
        if !is_solo {
            self.inject_fault(RACK_CUT).await?;
        }
        self.hold_faults(&[SingleCopy], None).await;
        self.rebuild_store().await
    }

    pub(super) async fn rebuild_store(&self) -> anyhow::Result<()> {
        self.heal_faults().await?;
        let arguments = format!("cluster rebuild-store --timeout {}ms", self.recovery_timeout.as_millis());
        self.cluster.run_command(&arguments).await.map(drop)
    }

    pub(super) async fn replace_node(&mut self, node_id: u32) -> anyhow::Result<()> {
        let rack = self.load.client.get_rack(node_id).unwrap_or_default();
        self.cluster.run_command(&format!("local start-node --rack {rack}")).await?;
        let addresses = self.cluster.read_layout()?.list_node_addresses();
        let arguments = format!("cluster replace-node {node_id} {}", addresses.last().map_or("", String::as_str));
        let (delay, hold) = (self.choose_hold() / 4, self.choose_hold());
        let fault = self.choose_item(&[
            "kill --target rack-a",
            "kill --target rack-b --reboot",
            "pause --target rack-a",
            RACK_CUT,
        ]);
        let disturb_move = async {
            sleep(delay).await;
            self.inject_fault(&format!("{fault} --duration-s {}", hold.as_secs_f64())).await
        };
        let (move_result, fault_result) = tokio::join!(self.cluster.run_command(&arguments), disturb_move);
        fault_result?;
        // The command may fail while nodes are down. Running it again must complete the move.
        if move_result.is_err() {
            self.wait_until_paired(self.recovery_timeout).await?;
            self.cluster.run_command(&arguments).await?;
        }
        self.load.client.refresh_metadata(&addresses).await
    }
}
