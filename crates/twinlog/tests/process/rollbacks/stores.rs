//! A witness store that is restored from a backup, on machines that have rebooted, so that it cannot notice itself.

use std::path::PathBuf;

use twinlog_cluster::ClusterEditor;
use twinlog_tools::workload::Endpoint;
use twinlog_witness::WitnessConfig;

use crate::rollbacks::fixture::*;
use crate::support::TestCluster;

impl TestCluster {
    pub fn create_editor(&self) -> ClusterEditor {
        let get_address = |index| self.get_layout().find_process(Endpoint::Witness(index)).unwrap().address.clone();
        let config = WitnessConfig { endpoints: (0..3).map(get_address).collect(), ..WitnessConfig::default() };
        ClusterEditor::new(self.create_admin_client(), config.connect(self.get_network()).unwrap())
    }
}

pub async fn back_up_store(cluster: &TestCluster) -> Vec<PathBuf> {
    let pause = cluster.inject("pause --target witness").await;
    let mut copies = Vec::new();
    for index in 0..3 {
        copies.push(cluster.copy_directory(&format!("witness:{index}")).await);
    }
    cluster.undo_fault(pause).await.unwrap();
    copies
}

pub async fn restore_store(cluster: &TestCluster, copies: &[PathBuf]) {
    let reboot = cluster.inject("kill --target witness --reboot").await;
    for (index, copy) in (0..).zip(copies) {
        cluster.replace_directory(cluster.get_layout().find_process(Endpoint::Witness(index)).unwrap(), copy);
    }
    cluster.undo_fault(reboot).await.unwrap();
}

async fn wait_for_store_loss(cluster: &TestCluster, node_id: u32) {
    cluster.wait_for_node(&cluster.get_node(node_id).address, |status| !status.store_loss_reason.is_empty()).await;
}

/// Rebuilds the store without `--restored-from-backup`, and requires a failover on it.
async fn assert_rebuild_repairs_the_store(cluster: &TestCluster, expected_balance: i64) {
    assert!(cluster.run_successfully("cluster status").contains("witness store lost"));
    cluster.run_successfully("cluster rebuild-store --timeout 2m");
    cluster.wait_for_status("two copies", |status| status.is_fully_paired()).await;
    cluster.inject("kill --target node:0").await;
    wait_for_balance(&cluster.get_node(1).address, expected_balance).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn paired_nodes_report_a_restored_store_and_keep_committing() {
    let cluster = TestCluster::start(2, 1).await;
    let backup = back_up_store(&cluster).await;
    cluster.wait_for_new_record(0).await;
    restore_store(&cluster, &backup).await;

    tokio::join!(wait_for_store_loss(&cluster, 0), wait_for_store_loss(&cluster, 1));
    let logs = [0, 1].map(|node_id| std::fs::read_to_string(&cluster.get_node(node_id).log_file).unwrap());
    assert!(logs.concat().contains("the witness store has gone back in time"));
    cluster.set_balance(0, 100).await;
    assert_rebuild_repairs_the_store(&cluster, 100).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn fenced_node_detects_the_restore_while_the_survivor_is_unreachable() {
    let cluster = TestCluster::start(2, 1).await;
    cluster.set_balance(0, 100).await;
    let backup = back_up_store(&cluster).await;
    cluster.wait_for_new_record(1).await;
    let kill = cluster.inject("kill --target node:1").await;
    cluster.set_balance(0, 30).await;
    let pause = cluster.inject("pause --target node:0").await;
    restore_store(&cluster, &backup).await;

    cluster.undo_fault(kill).await.unwrap();
    wait_for_store_loss(&cluster, 1).await;
    assert_no_service(&cluster.get_node(1).address).await;
    cluster.undo_fault(pause).await.unwrap();
    assert_rebuild_repairs_the_store(&cluster, 30).await;
}

/// The backup is newer than the fenced node's last record, and older than its fence.
#[tokio::test(flavor = "multi_thread")]
async fn fenced_node_learns_of_the_restore_from_a_node_that_it_cannot_reach() {
    let cluster = TestCluster::start(2, 1).await;
    cluster.set_balance(0, 100).await;
    let store_cut = cluster.inject("cut --from nodes --to witness").await;
    let kill = cluster.inject("kill --target node:1").await;
    let backup = back_up_store(&cluster).await;
    cluster.undo_fault(store_cut).await.unwrap();
    cluster.set_balance(0, 30).await;
    cluster.wait_for_new_record(0).await;
    restore_store(&cluster, &backup).await;
    let address = &cluster.get_node(0).address;
    cluster.wait_for_node(address, |status| status.store_loss_reason.contains("lacks identity")).await;
    let pause = cluster.inject("pause --target node:0").await;

    cluster.undo_fault(kill).await.unwrap();
    wait_for_store_loss(&cluster, 1).await;
    assert_no_service(&cluster.get_node(1).address).await;
    cluster.undo_fault(pause).await.unwrap();
    assert_rebuild_repairs_the_store(&cluster, 30).await;
}

fn assert_command_fails(cluster: &TestCluster, arguments: &str, expected_text: &str) {
    let output = cluster.run_command(&arguments.split(' ').collect::<Vec<_>>());
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains(expected_text), "{output:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn rebuild_with_a_wrong_prefix_changes_no_node() {
    let cluster = TestCluster::start(2, 1).await;
    cluster.set_balance(0, 100).await;
    let command = "cluster rebuild-store --timeout 0s --witness-prefix mistyped";
    for flag in ["--json", "--dry-run", "--restored-from-backup"] {
        assert_command_fails(&cluster, &format!("{command} {flag}"), "uses another witness store than this command");
    }

    cluster.inject("wipe --target witness").await;
    cluster.heal_faults().await.unwrap();
    wait_for_store_loss(&cluster, 0).await;
    assert_command_fails(&cluster, command, "does not find store_id");
    assert_eq!(cluster.wait_for_status("the status", |_| true).await.metadata_version, 1);
    assert_rebuild_repairs_the_store(&cluster, 100).await;
}

/// Leaves node 0 with a balance of 30 that node 1 lacks, and both nodes without power.
async fn cut_power_after_solo_write(cluster: &TestCluster) {
    cluster.inject("kill --target node:1 --reboot").await;
    cluster.set_balance(0, 30).await;
    cluster.wait_for_new_record(0).await;
    cluster.inject("kill --target node:0 --reboot").await;
}

async fn assert_group_resumes(cluster: &TestCluster, expected_balance: i64) {
    cluster.wait_for_status("two copies", |status| status.is_fully_paired()).await;
    cluster.inject("kill --target node:0").await;
    let address = &cluster.get_node(1).address;
    wait_for_balance(address, expected_balance).await;
    assert_eq!(cluster.wait_for_node(address, |_| true).await.replicas[0].generation, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn rebooted_pair_on_a_recent_backup_needs_an_attestation() {
    let cluster = TestCluster::start(2, 1).await;
    cluster.set_balance(0, 100).await;
    let backup = back_up_store(&cluster).await;
    cluster.wait_for_new_record(1).await;
    cluster.set_balance(0, 30).await;
    cluster.wait_for_status("two copies", |status| status.is_fully_paired()).await;
    // Otherwise one node would start a solo epoch when the other's connection closes.
    cluster.inject("pause --target nodes").await;
    cluster.inject("kill --target nodes --reboot").await;
    restart_on_restored_store(&cluster, &backup).await;
    assert_rebuild_needs_attestation(&cluster).await;
    cluster.run_successfully("cluster rebuild-store --disks-are-current --timeout 2m");
    assert_group_resumes(&cluster, 30).await;
}

async fn restart_on_restored_store(cluster: &TestCluster, backup: &[PathBuf]) {
    restore_store(cluster, backup).await;
    cluster.heal_faults().await.unwrap();
    tokio::join!(wait_for_store_loss(cluster, 0), wait_for_store_loss(cluster, 1));
}

async fn assert_rebuild_needs_attestation(cluster: &TestCluster) {
    assert_command_fails(cluster, "cluster rebuild-store --timeout 5s", "--disks-are-current");
    tokio::join!(assert_no_service(&cluster.get_node(0).address), assert_no_service(&cluster.get_node(1).address));
}

/// The backup has the survivor's fence, so nothing tells the two disks apart.
#[tokio::test(flavor = "multi_thread")]
async fn rebooted_survivor_resumes_on_a_restored_store_only_if_its_disk_is_attested() {
    for is_disk_old in [true, false] {
        let (cluster, _) = TestCluster::start_with_survivor().await;
        let backup = back_up_store(&cluster).await;
        cluster.wait_for_new_record(0).await;
        let copy = cluster.copy_directory("node:0").await;
        cluster.set_balance(0, 30).await;
        cluster.inject("kill --target node:0 --reboot").await;
        if is_disk_old {
            cluster.replace_directory(cluster.get_node(0), &copy);
        }
        restart_on_restored_store(&cluster, &backup).await;
        assert_rebuild_needs_attestation(&cluster).await;
        if !is_disk_old {
            cluster.run_successfully("cluster rebuild-store --disks-are-current --timeout 2m");
            assert_group_resumes(&cluster, 30).await;
        }
    }
}

/// Nodes 2 and 3 have no replica. Their counters show that the site ran on after the copies.
#[tokio::test(flavor = "multi_thread")]
async fn pair_on_old_copies_does_not_resume_on_a_backup_of_the_same_age() {
    let cluster = TestCluster::start(4, 1).await;
    cluster.set_balance(0, 100).await;
    let backup = back_up_store(&cluster).await;
    tokio::join!(cluster.wait_for_new_record(0), cluster.wait_for_new_record(1));
    let copies = [cluster.copy_directory("node:0").await, cluster.copy_directory("node:1").await];
    cluster.set_balance(0, 30).await;
    for _ in 0..3 {
        cluster.wait_for_new_record(2).await;
    }
    cluster.inject("kill --target nodes --reboot").await;
    for (node_id, copy) in (0..).zip(&copies) {
        cluster.replace_directory(cluster.get_node(node_id), copy);
    }
    restart_on_restored_store(&cluster, &backup).await;
    wait_for_store_loss(&cluster, 2).await;
    assert_rebuild_needs_attestation(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rebooted_nodes_resume_on_an_emptied_store_only_if_their_disks_are_attested() {
    let cluster = TestCluster::start(2, 1).await;
    cut_power_after_solo_write(&cluster).await;
    cluster.inject("wipe --target witness").await;
    cluster.heal_faults().await.unwrap();
    tokio::join!(wait_for_store_loss(&cluster, 0), wait_for_store_loss(&cluster, 1));
    assert_rebuild_needs_attestation(&cluster).await;
    cluster.run_successfully("cluster rebuild-store --disks-are-current --timeout 2m");
    assert_group_resumes(&cluster, 30).await;
}
