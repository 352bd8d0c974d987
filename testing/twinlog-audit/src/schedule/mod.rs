//! The fault scenarios. Each starts on a paired cluster under load, and ends when every group is paired again.

mod clients;
mod copied_node;
mod data_loss;
mod directory_copy;
mod old_state;
mod slow_node;
mod upgrade;

use std::time::Duration;

use anyhow::{Context, ensure};
use rand::prelude::*;
use serde_json::Value;
use tokio::time::{Instant, sleep};

use crate::history::{Event, Expectation, Window};
use crate::load::{AcknowledgedWrite, Load};
use crate::local_cluster::{LocalCluster, Process};

const RACK_CUT: &str = "cut --from rack-a --to rack-b";
/// How long a scenario waits for a failover that the protocol does not guarantee.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(4);
/// An old disk or store must be detected if it is older than the period of the nodes' records, which is 1 s.
const DETECTABLE_AGE: Duration = Duration::from_secs(3);

/// A sequence of faults.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// Cuts the rack link in one or both directions.
    RackCut,
    /// Cuts the rack link while the witness is slow, loses replies and limits its rate.
    RackCutSlowWitness,
    /// Cuts one rack off from the other and from the witness. Clients reach both.
    ForgottenLeader,
    /// Pauses one rack until the other has taken over, and resumes it behind a cut. Its leaders still count as paired.
    PausedLeader,
    /// Cuts every replica off from its peer and the witness, while it is paired or solo.
    Isolation,
    /// Kills, pauses or cuts off the whole witness.
    WitnessOutage,
    /// Kills, slows or cuts off the relays during a rack cut, and then leaves the nodes only relays without the store.
    RelayOutage,
    /// Kills, stops or pauses one node.
    NodeOutage,
    /// Stops one rack, then kills the other, and restarts the stale rack first.
    StaleReplicaFirst,
    /// Kills every node and the witness at once.
    TotalOutage,
    /// Slows the flushes of some nodes.
    SlowDisk,
    /// Fills a disk, or fails a flush.
    DiskError,
    /// Wipes or rolls back a node after its peers have taken over.
    DiskLoss,
    /// Flips bits in the files of a node after its peers have taken over.
    Corruption,
    /// Deletes or truncates files of a running node, or of a stopped one after its peers have taken over.
    FileLoss,
    /// Reboots every survivor onto an old copy of its disk, and then onto its current disk.
    OldSurvivorDisks,
    /// Reboots both replicas of every group onto old copies, and then onto their current disks for a forced
    /// recovery.
    OldPairDisks,
    /// Starts a copy of a node at other addresses, and sends it a share of the load.
    CopiedNode,
    /// Wipes or rolls back a node that may hold the only copy, and forces the recovery of the groups that stay unavailable.
    SurvivorLoss,
    /// Wipes or rolls back one witness process during a rack cut.
    WitnessDiskLoss,
    /// Wipes the two witness processes that have stored the fences, and starts the third, which lacks them.
    WitnessMajorityLoss,
    /// Restores every witness process from a backup that lacks the fences, and rebuilds the store.
    StoreRollback,
    /// Wipes the whole witness, possibly during a rack cut, and rebuilds the store.
    StoreLoss,
    /// Injects several random faults that destroy no data, without a pause for recovery.
    Overlap,
    /// Replaces a node with a new one, while a random fault comes and goes.
    NodeReplacement,
    /// Slows the flushes of one node until the controller moves its replicas, and disturbs the moves.
    SlowNode,
    /// Runs the documented retry loop from every node during a rack cut.
    RetryLoop,
    /// Pauses the load during a rack cut, and heals the cut while only subscriptions are open.
    IdleSubscription,
}

/// Injects faults and records what must hold during each.
pub(crate) struct Driver<'a> {
    pub cluster: &'a LocalCluster,
    pub load: &'a Load,
    pub rng: StdRng,
    /// The longest time for which a fault is held beyond what its scenario needs.
    pub max_hold: Duration,
    /// Bounds each wait for something that the product promises.
    pub recovery_timeout: Duration,
}

impl Driver<'_> {
    pub async fn run_scenario(&mut self, scenario: Scenario) -> anyhow::Result<()> {
        self.inject_scenario(scenario).await?;
        self.heal_faults().await?;
        // A node exits after a failed flush. It may do so just after the heal has found it running.
        let deadline = Instant::now() + self.recovery_timeout;
        while matches!(scenario, Scenario::DiskError | Scenario::Overlap) && Instant::now() < deadline {
            let is_paired = self.wait_until_paired(Duration::from_secs(1)).await.is_ok();
            let has_flushed = is_paired
                && self
                    .wait_for_writes(None, self.get_time_us(), Duration::from_secs(1), |write| write.copies == 2)
                    .await;
            if has_flushed && self.cluster.read_layout()?.processes.iter().all(Process::is_running) {
                break;
            }
            self.heal_faults().await?;
        }
        self.wait_until_paired(self.recovery_timeout).await?;
        sleep(self.choose_hold() / 2).await;
        for process in self.cluster.read_layout()?.processes {
            ensure!(process.is_running(), "{} exited although no fault was in force", process.name);
        }
        self.wait_for_final_placement().await
    }

    async fn inject_scenario(&mut self, scenario: Scenario) -> anyhow::Result<()> {
        use Expectation::{NoAcknowledgement, Progress, SingleCopy, SlowFlush};
        let node_id = self.choose_item(&self.load.client.get_node_ids());
        let (rack, other_rack) = self.choose_item(&[("rack-a", "rack-b"), ("rack-b", "rack-a")]);
        let reboot = self.choose_item(&["", "--reboot"]);
        match scenario {
            Scenario::RackCut => {
                let one_way = self.choose_item(&["", "--one-way"]);
                self.inject_fault(&format!("cut --from {rack} --to {other_rack} {one_way}")).await?;
                self.hold_faults(&[SingleCopy, Progress], None).await;
            }
            Scenario::RackCutSlowWitness => {
                let delay_ms = self.choose_item(&[50, 300]);
                self.inject_fault(&format!("witness_delay --delay-ms {delay_ms} --jitter-ms 100 --reply-loss 0.1"))
                    .await?;
                self.inject_fault("witness_limit --ops-per-s 200").await?;
                self.inject_fault(RACK_CUT).await?;
                self.hold_faults(&[SingleCopy, Progress], None).await;
            }
            Scenario::ForgottenLeader => {
                self.inject_fault(&format!("cut --from {rack} --to witness")).await?;
                self.inject_fault(RACK_CUT).await?;
                // A replica that was solo by a false suspicion just before the cut blocks its group.
                let start_us = self.get_time_us();
                self.wait_for_writes(None, start_us, FAILOVER_TIMEOUT, |_| true).await;
                self.hold_faults(&[SingleCopy], None).await;
            }
            Scenario::PausedLeader => {
                let pause = format!("pause --target {rack} --duration-s 1.5");
                let cut_links = async {
                    sleep(Duration::from_millis(300)).await;
                    self.inject_fault(RACK_CUT).await?;
                    self.inject_fault(&format!("cut --from {rack} --to witness")).await
                };
                tokio::try_join!(self.inject_fault(&pause), cut_links)?;
                self.hold_faults(&[SingleCopy], None).await;
            }
            Scenario::Isolation => {
                self.inject_fault(RACK_CUT).await?;
                if self.rng.random_bool(0.7) {
                    self.hold_faults(&[SingleCopy, Progress], None).await;
                }
                self.inject_fault("cut --from nodes --to witness").await?;
                self.hold_faults(&[NoAcknowledgement], None).await;
            }
            Scenario::WitnessOutage => {
                let faults = ["kill --target witness", "pause --target witness", "cut --from nodes --to witness"];
                let fault = self.choose_item(&faults);
                self.inject_fault(fault).await?;
                self.hold_faults(&[Progress], None).await;
            }
            Scenario::RelayOutage => {
                self.inject_fault(RACK_CUT).await?;
                for fault in
                    ["kill --target relays", "pause --target relay:0", "delay --from relays --to store --delay-ms 300"]
                {
                    let fault_id = self.start_fault(fault).await?;
                    self.hold_faults(&[SingleCopy, Progress], None).await;
                    self.end_fault(fault_id).await?;
                }
                // Answers from before the isolation then still arrive during it.
                self.inject_fault("delay --from relays --to nodes --one-way --delay-ms 200").await?;
                self.inject_fault("cut --from nodes --to store").await?;
                self.hold_faults(&[SingleCopy], None).await;
                self.inject_fault("cut --from relays --to store").await?;
                self.hold_faults(&[NoAcknowledgement], None).await;
            }
            Scenario::NodeOutage => {
                let kind = self.choose_item(&["kill", "kill --reboot", "stop", "pause"]);
                self.inject_fault(&format!("{kind} --target node:{node_id}")).await?;
                // A node that was sent SIGTERM still replicates while it hands over.
                self.hold_faults(if kind == "stop" { &[] } else { &[SingleCopy] }, Some(node_id)).await;
            }
            Scenario::StaleReplicaFirst => {
                self.inject_fault(&format!("stop --target {rack}")).await?;
                self.hold_faults(&[], None).await;
                self.inject_fault(&format!("cut --from {other_rack} --to clients")).await?;
                self.inject_fault(&format!("kill --target {other_rack} {reboot}")).await?;
                // The heal restarts both racks. The pause then keeps the survivor from answering.
                self.heal_faults().await?;
                self.inject_fault(&format!("pause --target {other_rack}")).await?;
                self.hold_faults(&[SingleCopy], None).await;
            }
            Scenario::TotalOutage => {
                self.inject_fault(&format!("kill --target nodes {reboot}")).await?;
                self.inject_fault("kill --target witness").await?;
            }
            Scenario::SlowDisk => {
                let delay_ms = self.choose_item(&[40, 150, 900]);
                let (target, node_ids, expectation_node_id) = if self.rng.random() {
                    ("nodes".to_owned(), self.load.client.get_node_ids(), None)
                } else {
                    (format!("node:{node_id}"), vec![node_id], Some(node_id))
                };
                self.inject_fault(&format!("slow_disk --target {target} --delay-ms {delay_ms}")).await?;
                self.hold_faults(&[SlowFlush { node_ids, delay_us: delay_ms * 1000 }], expectation_node_id).await;
            }
            Scenario::DiskError => {
                let mut kinds = ["disk_full", "flush_error"];
                kinds.shuffle(&mut self.rng);
                if self.rng.random_bool(0.3) {
                    self.inject_fault(RACK_CUT).await?;
                }
                for kind in kinds {
                    self.inject_fault(&format!("{kind} --target node:{node_id}")).await?;
                    self.hold_faults(&[], None).await;
                }
            }
            Scenario::DiskLoss => self.lose_disk_after_failover(node_id, reboot).await?,
            Scenario::Corruption => self.corrupt_disk_after_failover(node_id, reboot).await?,
            Scenario::FileLoss => self.lose_files(node_id, reboot).await?,
            Scenario::OldSurvivorDisks => self.reboot_survivors_onto_old_disks(rack, other_rack).await?,
            Scenario::OldPairDisks => {
                self.reboot_onto_old_disks("nodes", &self.load.client.get_node_ids()).await?;
                // Only a lone survivor resumes by itself after a start on the wrong disk.
                self.recover_unavailable_groups(None).await?;
            }
            Scenario::CopiedNode => self.run_node_copy(node_id).await?,
            Scenario::WitnessMajorityLoss => self.lose_witness_majority().await?,
            Scenario::StoreRollback => self.restore_store_backup(rack).await?,
            Scenario::WitnessDiskLoss => self.lose_witness_disk().await?,
            Scenario::StoreLoss => self.lose_store().await?,
            Scenario::SurvivorLoss => self.lose_disk_without_failover(node_id).await?,
            Scenario::Overlap => {
                for _ in 0..self.rng.random_range(3..10) {
                    let fault = self.choose_harmless_fault();
                    self.inject_fault(&fault).await?;
                    sleep(self.choose_hold() / 2).await;
                    if self.rng.random_bool(0.4) {
                        self.heal_faults().await?;
                        sleep(self.choose_hold() / 4).await;
                    }
                }
            }
            Scenario::NodeReplacement => self.replace_node(node_id).await?,
            Scenario::SlowNode => self.evacuate_slow_node(node_id).await?,
            Scenario::RetryLoop => self.run_retry_loops(rack, other_rack).await?,
            Scenario::IdleSubscription => self.check_idle_subscriptions().await?,
        }
        Ok(())
    }

    fn choose_harmless_fault(&mut self) -> String {
        let node = format!("node:{}", self.choose_item(&self.load.client.get_node_ids()));
        let witness = format!("witness:{}", self.rng.random_range(0..3));
        let nodes = self.choose_item(&[&node, &node, "rack-a", "rack-b"]);
        let remote = if nodes == node {
            "nodes"
        } else if nodes == "rack-a" {
            "rack-b"
        } else {
            "rack-a"
        };
        let remote = self.choose_item(&[remote, remote, "witness", &witness, "clients"]);
        let (from, to) = self.choose_item(&[(nodes, remote), (remote, nodes)]);
        let delay_ms = self.choose_item(&[5, 60, 190, 350, 700]);
        match self.rng.random_range(0..12) {
            0 => format!("cut --from {from} --to {to}"),
            1 => format!("cut --from {from} --to {to} --one-way"),
            2 => format!("{RACK_CUT} --flap-ms {}", delay_ms + 100),
            3 => format!("delay --from {from} --to {to} --delay-ms {delay_ms} --jitter-ms {delay_ms}"),
            4 => format!("witness_delay --delay-ms {delay_ms} --jitter-ms {delay_ms} --reply-loss 0.3"),
            5 => format!("slow_disk --target {nodes} --delay-ms {delay_ms}"),
            6 => format!("{} --target {witness}", self.choose_item(&["kill", "stop", "pause"])),
            7 => format!("{} --target {nodes}", self.choose_item(&["disk_full", "flush_error"])),
            8 => RACK_CUT.to_owned(),
            _ => format!("{} --target {nodes}", self.choose_item(&["kill", "kill --reboot", "stop", "pause"])),
        }
    }

    fn choose_item<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.rng.random_range(0..items.len())]
    }

    fn choose_hold(&mut self) -> Duration {
        self.max_hold.mul_f64(self.rng.random_range(0.15..1.0))
    }

    fn get_time_us(&self) -> u64 {
        self.load.client.recorder.get_time_us()
    }

    /// Returns the groups with a replica on `node_id`, or all groups.
    fn list_groups(&self, node_id: Option<u32>) -> Vec<u32> {
        let is_selected = |group| node_id.is_none_or(|id| self.load.client.get_replica_node_ids(group).contains(&id));
        self.load.groups.iter().map(|group| group.id).filter(|&group| is_selected(group)).collect()
    }

    async fn inject_fault(&self, arguments: &str) -> anyhow::Result<()> {
        self.start_fault(arguments).await.map(drop)
    }

    /// Injects a fault, and returns the ID with which [`end_fault`](Self::end_fault) ends it.
    async fn start_fault(&self, arguments: &str) -> anyhow::Result<u64> {
        let output = self.cluster.run_command(&format!("local fault {arguments} --json")).await?;
        let reply: Value = serde_json::from_str(&output)?;
        reply["id"].as_u64().with_context(|| format!("`local fault {arguments}` printed no id: {output}"))
    }

    /// Leaves the other faults in force.
    async fn end_fault(&self, fault_id: u64) -> anyhow::Result<()> {
        self.cluster.run_command(&format!("local heal --id {fault_id}")).await.map(drop)
    }

    async fn read_status(&self) -> anyhow::Result<Value> {
        Ok(serde_json::from_str(&self.cluster.run_command("cluster status --all --json").await?)?)
    }

    /// Waits until the elements of `nodes` in the status satisfy `is_expected`.
    async fn wait_for_nodes(&self, description: &str, is_expected: impl Fn(&[Value]) -> bool) -> anyhow::Result<()> {
        let deadline = Instant::now() + self.recovery_timeout;
        loop {
            // The command fails while no node listens.
            let status = self.read_status().await;
            if status.as_ref().is_ok_and(|status| status["nodes"].as_array().is_some_and(|nodes| is_expected(nodes))) {
                return Ok(());
            }
            ensure!(Instant::now() < deadline, "timeout while waiting until {description}: {status:?}");
            sleep(Duration::from_millis(200)).await;
        }
    }

    async fn heal_faults(&self) -> anyhow::Result<()> {
        self.cluster.run_command("local heal").await.map(drop)
    }

    async fn wait_until_paired(&self, timeout: Duration) -> anyhow::Result<()> {
        self.cluster.run_command(&format!("cluster status --wait-paired {}ms", timeout.as_millis())).await.map(drop)
    }

    /// Keeps the current faults for a while, and records `expectations` for the groups of `node_id`.
    async fn hold_faults(&mut self, expectations: &[Expectation], node_id: Option<u32>) {
        self.hold_faults_for(Duration::ZERO, expectations, node_id).await;
    }

    async fn hold_faults_for(&mut self, min_duration: Duration, expectations: &[Expectation], node_id: Option<u32>) {
        let start_us = self.get_time_us();
        if expectations.iter().any(|expectation| matches!(expectation, Expectation::Progress)) {
            self.wait_for_writes(node_id, start_us, self.recovery_timeout, |_| true).await;
        }
        sleep(min_duration + self.choose_hold()).await;
        let (end_us, groups) = (self.get_time_us(), self.list_groups(node_id));
        for expectation in expectations.iter().cloned() {
            let window = Window { expectation, groups: groups.clone(), start_us, end_us };
            self.load.client.recorder.record_event(Event::Window(window));
        }
    }

    /// Returns true once each group of `node_id` has acknowledged an expected write that is newer than `start_us`.
    async fn wait_for_writes(
        &self,
        node_id: Option<u32>,
        start_us: u64,
        timeout: Duration,
        is_expected: impl Fn(AcknowledgedWrite) -> bool,
    ) -> bool {
        let (deadline, group_ids) = (Instant::now() + timeout, self.list_groups(node_id));
        while Instant::now() < deadline {
            let groups = self.load.groups.iter().filter(|group| group_ids.contains(&group.id));
            let mut latest_writes = groups.map(|group| group.lock_hints().latest_write);
            if latest_writes.all(|write| write.is_some_and(|write| write.created_us > start_us && is_expected(write))) {
                return true;
            }
            sleep(Duration::from_millis(10)).await;
        }
        false
    }
}
