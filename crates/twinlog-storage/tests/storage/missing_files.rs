//! Files that are missing or too short, at the start and while the node runs.

use std::time::Duration;

use bytes::Bytes;
use twinlog_storage::{DiskStatus, FileSystem, OpenMode, SimulatedFileSystem};

use crate::model::ModelLog;
use crate::node::{GROUP, TestNode, find_bytes, format_value};

/// Within this time a running node has noticed a missing file and, if that needs no peer, has replaced it.
const REPAIR_TIME: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug)]
enum Loss {
    Deleted,
    Emptied,
}

const LOSSES: [Loss; 2] = [Loss::Deleted, Loss::Emptied];

/// Returns a node of a cluster that has records in segments and in the WAL.
fn start_node(disk: &SimulatedFileSystem) -> (TestNode, ModelLog) {
    let mut node = TestNode::open(disk);
    node.recovery.node_file.save_metadata(7, Bytes::from_static(b"metadata")).unwrap();
    let mut log = node.create_group(GROUP);
    node.put_keys(GROUP, &mut log, 0..40);
    node.run_checkpoint();
    node.put_keys(GROUP, &mut log, 40..45);
    (node, log)
}

fn list_names(disk: &SimulatedFileSystem, suffix: &str) -> Vec<String> {
    disk.list_files().unwrap().into_iter().map(|(name, _)| name).filter(|name| name.ends_with(suffix)).collect()
}

fn lose_files(disk: &SimulatedFileSystem, suffix: &str, loss: Loss) {
    let names = list_names(disk, suffix);
    assert!(!names.is_empty(), "no file name ends with {suffix}");
    for name in names {
        match loss {
            Loss::Deleted => disk.remove_file(&name).unwrap(),
            Loss::Emptied => {
                let file = disk.open_file(&name, OpenMode::Write).unwrap();
                file.truncate(0).unwrap();
                file.sync_data().unwrap();
            }
        }
    }
    disk.sync_directory().unwrap();
}

#[test]
fn lost_data_files_are_found_at_the_start_and_while_running() {
    for loss in LOSSES {
        let disk = SimulatedFileSystem::default();
        let (mut node, _) = start_node(&disk);
        assert!(!node.storage.is_damaged(GROUP));
        lose_files(&disk, ".data", loss);
        assert!(TestNode::open(&disk).storage.is_damaged(GROUP), "{loss:?}");
        // The first pass of the scrub would be later.
        node.run_for(Duration::from_millis(1100));
        assert!(node.storage.is_damaged(GROUP), "{loss:?}");
    }
}

#[test]
fn lost_wal_files_make_the_disk_old_also_after_a_reboot() {
    for loss in LOSSES {
        let disk = SimulatedFileSystem::default();
        start_node(&disk);
        lose_files(&disk, ".wal", loss);
        disk.lose_power(0);
        // This process exits before its first flush.
        TestNode::open(&disk);
        let mut node = TestNode::open(&disk);
        assert_eq!(node.list_disk_statuses(), [DiskStatus::RolledBack], "{loss:?}");
        node.run_jobs();
        assert_eq!(TestNode::open(&disk).list_disk_statuses(), [DiskStatus::RolledBack], "{loss:?}");
    }
}

#[test]
fn running_node_replaces_its_wal_manifest_and_node_file() {
    for (suffix, loss) in [".wal", "manifest", "node"].into_iter().flat_map(|name| LOSSES.map(|loss| (name, loss))) {
        let disk = SimulatedFileSystem::default();
        let (mut node, mut log) = start_node(&disk);
        lose_files(&disk, suffix, loss);
        node.put_keys(GROUP, &mut log, 45..48);
        node.run_for(REPAIR_TIME);
        assert!(!node.storage.is_damaged(GROUP), "{suffix} {loss:?}");
        disk.lose_power(0);
        let mut node = TestNode::open(&disk);
        assert_eq!(node.list_disk_statuses(), [DiskStatus::Unverified], "{suffix} {loss:?}");
        assert_eq!(node.recovery.node_file.get_metadata().unwrap(), "metadata");
        assert_eq!(node.get_last_index(GROUP), log.get_last_index());
        node.verify_group(GROUP, &log);
    }
}

#[test]
fn manifest_restores_a_lost_node_file() {
    for loss in LOSSES {
        let disk = SimulatedFileSystem::default();
        let (node, log) = start_node(&disk);
        lose_files(&disk, "node", loss);
        let mut restored = TestNode::open(&disk);
        assert_eq!(restored.recovery.storage_id, node.recovery.storage_id);
        assert_eq!(restored.recovery.node_file.get_cluster_id(), Some(7));
        assert_eq!(restored.list_disk_statuses(), [DiskStatus::Intact]);
        restored.verify_group(GROUP, &log);
    }
}

#[test]
fn first_copy_of_a_shortened_manifest_is_used_and_the_file_is_written_again() {
    let disk = SimulatedFileSystem::default();
    let (_, log) = start_node(&disk);
    let manifest = disk.open_file("manifest", OpenMode::Write).unwrap();
    let size = manifest.get_size().unwrap();
    manifest.truncate(size / 2).unwrap();
    let mut node = TestNode::open(&disk);
    node.run_jobs();
    node.verify_group(GROUP, &log);
    assert_eq!(disk.save_image().0["manifest"].len() as u64, size);
}

#[test]
fn directory_without_its_manifest_starts_empty_and_keeps_its_files_until_told() {
    for loss in LOSSES {
        let disk = SimulatedFileSystem::default();
        start_node(&disk);
        let data_file_count = list_names(&disk, ".data").len();
        disk.open_file("old-disk-applied", OpenMode::Create).unwrap();
        lose_files(&disk, "manifest", loss);
        let mut node = TestNode::open(&disk);
        node.run_for(REPAIR_TIME);
        assert!(node.recovery.replicas.is_empty() && node.recovery.node_file.get_cluster_id().is_none());
        assert_eq!(list_names(&disk, ".orphan").iter().filter(|name| name.contains(".data")).count(), data_file_count);
        assert!(node.storage.has_orphaned_files());
        node.storage.delete_orphaned_files();
        node.run_for(REPAIR_TIME);
        assert_eq!(list_names(&disk, ".orphan"), [""; 0]);
    }
}

#[test]
fn wal_file_that_is_cut_within_its_frames_makes_the_disk_old_after_a_reboot() {
    for (is_frame_cut, expected_status) in [(true, DiskStatus::RolledBack), (false, DiskStatus::Unverified)] {
        let disk = SimulatedFileSystem::default();
        start_node(&disk);
        disk.lose_power(0);
        let (name, position) = find_bytes(&disk, ".wal", &format_value(GROUP, 44));
        let size = if is_frame_cut { position } else { (position + 300).next_multiple_of(512) + 1 };
        disk.open_file(&name, OpenMode::Write).unwrap().truncate(size as u64).unwrap();
        // The first process exits before its first flush.
        assert_eq!(TestNode::open(&disk).list_disk_statuses(), [expected_status]);
        let mut node = TestNode::open(&disk);
        assert_eq!(node.list_disk_statuses(), [expected_status]);
        node.run_for(REPAIR_TIME);
        assert_eq!(TestNode::open(&disk).list_disk_statuses(), [expected_status]);
    }
}

#[test]
fn node_with_lost_wal_files_starts_on_a_full_disk() {
    for (loss, has_reserve) in LOSSES.into_iter().flat_map(|loss| [(loss, true), (loss, false)]) {
        let disk = SimulatedFileSystem::default();
        start_node(&disk);
        lose_files(&disk, ".wal", loss);
        if !has_reserve {
            lose_files(&disk, "reserve", Loss::Deleted);
        }
        disk.lose_power(0);
        disk.set_capacity(Some(disk.get_used_bytes()));
        // These processes exit before their first flush.
        for _ in 0..20 {
            assert_eq!(TestNode::open(&disk).list_disk_statuses(), [DiskStatus::RolledBack]);
        }
        let mut node = TestNode::open(&disk);
        node.run_for(REPAIR_TIME);
        assert_eq!(node.storage.get_durable_sequence() == node.storage.get_last_sequence(), has_reserve);
        disk.set_capacity(None);
        node.storage.save_hard_state(GROUP, Bytes::from_static(b"old")).unwrap();
        node.run_for(REPAIR_TIME);
        disk.lose_power(0);
        assert_eq!(TestNode::open(&disk).list_disk_statuses(), [DiskStatus::Unverified]);
    }
}
