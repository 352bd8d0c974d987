//! Disks that are mounted too late, with real mounts.

use std::{fs, path::Path, process::Command};

use crate::rollbacks::fixture::*;
use crate::support::{TestCluster, run_in_mount_namespace};

fn mount_disk(disk: &Path, mount_point: &Path) {
    fs::create_dir_all(disk).unwrap();
    fs::create_dir_all(mount_point).unwrap();
    assert!(Command::new("mount").arg("--bind").args([disk, mount_point]).status().unwrap().success());
}

fn mount_empty_disk(mount_point: &Path) {
    assert!(Command::new("mount").args(["-t", "tmpfs", "tmpfs"]).arg(mount_point).status().unwrap().success());
}

fn unmount_disk(mount_point: &Path) {
    assert!(Command::new("umount").arg("--lazy").arg(mount_point).status().unwrap().success());
}

/// Starts node 0, which must refuse its directory, and returns the argument that its error names.
async fn expect_refusal(cluster: &TestCluster) -> String {
    let log = NodeCommand::new(cluster.get_node(0)).start_process().wait_for_failure().await;
    let (_, storage_id) = log.split_once("--abandon-storage ").unwrap_or_else(|| panic!("{log}"));
    format!("--abandon-storage={}", &storage_id[..16])
}

#[test]
fn node_takes_no_write_on_the_mount_point_of_its_disk() {
    run_in_mount_namespace("mounts::node_takes_no_write_on_the_mount_point_of_its_disk", async {
        let cluster = TestCluster::start(2, 1).await;
        let (data_directory, disk) = (&cluster.get_node(0).data_dir, cluster.get_directory().join("disk"));
        let kill = cluster.inject("kill --target node:0").await;
        fs::rename(data_directory, &disk).unwrap();
        mount_disk(&disk, data_directory);
        cluster.undo_fault(kill).await.unwrap();
        cluster.wait_for_new_record(0).await;

        let reboot = cluster.inject("kill --target node:0 --reboot").await;
        cluster.set_balance(1, 100).await;
        unmount_disk(data_directory);
        // The second start finds a formatted directory with metadata and a restart marker.
        assert_eq!(expect_refusal(&cluster).await, expect_refusal(&cluster).await);

        mount_disk(&disk, data_directory);
        cluster.undo_fault(reboot).await.unwrap();
        wait_for_balance(&cluster.get_node(0).address, 100).await;
        unmount_disk(data_directory);
    });
}

#[test]
fn disk_that_hides_the_data_is_refused_and_a_replaced_disk_is_refilled() {
    run_in_mount_namespace("mounts::disk_that_hides_the_data_is_refused_and_a_replaced_disk_is_refilled", async {
        let cluster = TestCluster::start(2, 1).await;
        let node = cluster.get_node(0);
        cluster.set_balance(0, 100).await;
        cluster.wait_for_new_record(0).await;
        let reboot = cluster.inject("kill --target node:0 --reboot").await;
        mount_empty_disk(&node.data_dir);
        let mut command = NodeCommand::new(node);
        command.add_argument(&expect_refusal(&cluster).await);
        let process = command.start_process();
        wait_for_balance(&node.address, 100).await;
        drop(process);

        // The flag names one directory, so it is harmless if it stays in the command.
        unmount_disk(&node.data_dir);
        assert!(command.start_process().wait_for_failure().await.contains("a mount has changed"));

        mount_empty_disk(&node.data_dir);
        cluster.undo_fault(reboot).await.unwrap();
        wait_for_balance(&node.address, 100).await;
        unmount_disk(&node.data_dir);
    });
}

#[test]
fn other_volume_is_refused_while_the_disk_is_still_attached() {
    run_in_mount_namespace("mounts::other_volume_is_refused_while_the_disk_is_still_attached", async {
        let cluster = TestCluster::start(2, 1).await;
        let (node, disk) = (cluster.get_node(0), cluster.get_directory().join("own disk"));
        let reboot = cluster.inject("kill --target node:0 --reboot").await;
        fs::create_dir(&disk).unwrap();
        mount_empty_disk(&disk);
        assert!(Command::new("cp").arg("-aT").args([&node.data_dir, &disk]).status().unwrap().success());
        mount_disk(&disk, &node.data_dir);
        cluster.undo_fault(reboot).await.unwrap();
        cluster.set_balance(0, 100).await;
        cluster.wait_for_new_record(0).await;

        let reboot = cluster.inject("kill --target node:0 --reboot").await;
        unmount_disk(&node.data_dir);
        mount_empty_disk(&node.data_dir);
        expect_refusal(&cluster).await;

        unmount_disk(&disk);
        cluster.undo_fault(reboot).await.unwrap();
        wait_for_balance(&node.address, 100).await;
        unmount_disk(&node.data_dir);
    });
}

#[test]
fn copy_below_the_mount_point_is_refused_without_the_store() {
    run_in_mount_namespace("mounts::copy_below_the_mount_point_is_refused_without_the_store", async {
        let cluster = TestCluster::start(2, 1).await;
        let (node, disk) = (cluster.get_node(0), cluster.get_directory().join("disk"));
        let kill = cluster.inject("kill --target node:0").await;
        assert!(Command::new("cp").arg("-aT").args([&node.data_dir, &disk]).status().unwrap().success());
        mount_disk(&disk, &node.data_dir);
        cluster.undo_fault(kill).await.unwrap();
        cluster.set_balance(0, 100).await;
        cluster.wait_for_new_record(0).await;

        cluster.inject("kill --target nodes --reboot").await;
        let wipe = cluster.inject("wipe --target witness").await;
        cluster.undo_fault(wipe).await.unwrap();
        unmount_disk(&node.data_dir);
        expect_refusal(&cluster).await;
    });
}

#[test]
fn former_disk_is_refused_without_the_store_and_an_outdated_move_record_refuses_nothing() {
    let name = "mounts::former_disk_is_refused_without_the_store_and_an_outdated_move_record_refuses_nothing";
    run_in_mount_namespace(name, async {
        let cluster = TestCluster::start(2, 1).await;
        let (node, disk) = (cluster.get_node(0), cluster.get_directory().join("disk"));
        let restart_after = async |change_mount: &dyn Fn(), balance| {
            let kill = cluster.inject("kill --target node:0").await;
            change_mount();
            cluster.undo_fault(kill).await.unwrap();
            cluster.set_balance(0, balance).await;
            cluster.wait_for_new_record(0).await;
        };
        let move_onto_disk = || {
            fs::rename(&node.data_dir, &disk).unwrap();
            mount_disk(&disk, &node.data_dir);
        };
        restart_after(&move_onto_disk, 1).await;
        let mut paths = fs::read_dir(node.data_dir.parent().unwrap()).unwrap().map(|entry| entry.unwrap().path());
        let record_path = paths.find(|path| path.extension().is_some_and(|extension| extension == "mount")).unwrap();
        let outdated_record = fs::read(&record_path).unwrap();
        let move_off_disk = || {
            unmount_disk(&node.data_dir);
            assert!(Command::new("cp").arg("-aT").args([&disk, &node.data_dir]).status().unwrap().success());
        };
        restart_after(&move_off_disk, 2).await;
        restart_after(&|| fs::write(&record_path, &outdated_record).unwrap(), 3).await;

        cluster.inject("kill --target nodes --reboot").await;
        let wipe = cluster.inject("wipe --target witness").await;
        cluster.undo_fault(wipe).await.unwrap();
        mount_disk(&disk, &node.data_dir);
        expect_refusal(&cluster).await;
        unmount_disk(&node.data_dir);
    });
}
