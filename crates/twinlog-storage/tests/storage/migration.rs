//! The migration of directories of format versions 1 to 5.

use std::{fs, ops::ControlFlow, sync::Arc, time::Duration};

use bytes::Bytes;
use twinlog_consensus::{Entry, LogIndex};
use twinlog_storage::{
    ClusterVersion, DiskImage, DiskStatus, FileSystem, OfflineReader, OpenError, SimulatedFileSystem, StorageConfig,
    migrate_directory,
};

use crate::directory::DAMAGED_GROUP;
use crate::node::TestNode;

const OLD_VERSIONS: [u32; 5] = [1, 2, 3, 4, 5];

/// Returns a disk with the files of `tests/fixtures/NAME`.
fn load_fixture(name: &str) -> SimulatedFileSystem {
    let files = fs::read_dir(format!("{}/tests/fixtures/{name}", env!("CARGO_MANIFEST_DIR"))).unwrap();
    let read_file = |file: fs::DirEntry| (file.file_name().into_string().unwrap(), fs::read(file.path()).unwrap());
    let disk = SimulatedFileSystem::default();
    disk.restore_image(DiskImage(files.map(Result::unwrap).map(read_file).collect()));
    disk
}

pub fn load_migrated_fixture(name: &str) -> SimulatedFileSystem {
    let disk = load_fixture(name);
    assert_eq!(migrate_directory(Arc::new(disk.clone())).unwrap(), ClusterVersion::OLDEST);
    disk
}

fn try_open(disk: &SimulatedFileSystem, version: ClusterVersion) -> Result<TestNode, OpenError> {
    TestNode::try_open_at_version(Arc::new(disk.clone()), StorageConfig::new_for_simulation(), 0, 99, version)
}

/// Returns the entries of each replica that no trim covers, except for the replica that a fixture has corrupted.
pub fn read_logs(disk: &SimulatedFileSystem) -> Vec<Vec<Entry>> {
    let reader = OfflineReader::open(Arc::new(disk.clone())).unwrap();
    let read_log = |group_id| {
        assert!(!reader.has_lost_writes(group_id), "group {group_id} has lost writes");
        let (mut entries, start_offset) =
            (Vec::new(), reader.get_log(group_id).unwrap().get_state().get_start_offset());
        let push_entry = |entry: &Entry| {
            entries.push(entry.clone());
            if twinlog_state_machine::get_entry_offsets(entry).is_some_and(|offsets| offsets.start < start_offset) {
                entries.clear();
            }
            ControlFlow::Continue(())
        };
        reader.visit_entries(group_id, LogIndex(1), push_entry).unwrap();
        assert!(!entries.is_empty());
        entries
    };
    reader.list_group_ids().into_iter().filter(|group_id| *group_id != DAMAGED_GROUP).map(read_log).collect()
}

#[test]
fn directory_that_is_not_migrated_is_rejected_unchanged_even_if_it_has_lost_a_file() {
    for (version, lost_name) in
        OLD_VERSIONS.into_iter().flat_map(|version| ["", "node", "manifest"].map(|name| (version, name)))
    {
        let disk = load_fixture(&format!("version-{version}"));
        assert_eq!(disk.remove_file(lost_name).is_err(), lost_name.is_empty());
        let image = disk.save_image();
        let message = try_open(&disk, ClusterVersion::OLDEST).err().unwrap().to_string();
        assert!(message.contains(&format!("has format version {version}")), "{message}");
        assert!(message.contains("twinlog migrate --data-dir"), "{message}");
        assert!(disk.save_image().0 == image.0, "version {version} without {lost_name:?} was changed");

        // From version 2, the manifest restores the node file.
        let is_recoverable = lost_name.is_empty() || (lost_name == "node" && version >= 2);
        assert_eq!(migrate_directory(Arc::new(disk.clone())).is_ok(), is_recoverable);
        assert_eq!(disk.save_image().0 != image.0, is_recoverable);
        assert_eq!(
            try_open(&disk, ClusterVersion::OLDEST).is_ok_and(|node| node.recovery.replicas.len() >= 2),
            is_recoverable
        );
    }
}

#[test]
fn directory_that_has_joined_no_cluster_needs_no_migration() {
    let node = try_open(&load_fixture("version-3-expiry"), ClusterVersion::OLDEST).unwrap();
    assert_eq!(
        (node.recovery.node_file.get_cluster_id(), node.storage.get_format_version()),
        (None, ClusterVersion::OLDEST)
    );
}

#[test]
fn migration_does_not_change_a_current_directory() {
    assert!(load_migrated_fixture("version-6").save_image().0 == load_fixture("version-6").save_image().0);
}

/// Migrates `disk`, and runs a node until a checkpoint has replaced the old files. Returns false after a crash.
fn migrate_and_run_node(disk: &SimulatedFileSystem, version: ClusterVersion) -> bool {
    let Ok(mut node) = migrate_directory(Arc::new(disk.clone())).and_then(|_| try_open(disk, version)) else {
        assert!(disk.is_operation_limit_reached());
        return false;
    };
    assert_ne!(node.recovery.disk_status, DiskStatus::RolledBack);
    assert_eq!(node.recovery.node_file.get_metadata().unwrap(), "metadata");
    for _ in 0..2 {
        node.storage.save_node_state(Bytes::new());
        node.storage.request_checkpoint();
        node.run_for(Duration::from_millis(2500));
    }
    !disk.is_operation_limit_reached()
}

#[test]
fn crash_at_each_operation_of_the_migration_and_of_the_first_run_loses_nothing() {
    for stored_version in OLD_VERSIONS {
        let fixture = load_fixture(&format!("version-{stored_version}"));
        let (image, expected_logs) = (fixture.save_image(), read_logs(&fixture));
        // Seed 0 is a crash of the process, and the others are power losses.
        for (seed, version) in (0..4).zip(ClusterVersion::ALL.into_iter().cycle()) {
            for operation_count in 0.. {
                let disk = SimulatedFileSystem::default();
                disk.restore_image(image.clone());
                disk.limit_operations(Some(operation_count));
                let is_complete = migrate_and_run_node(&disk, version);
                disk.limit_operations(None);
                if seed > 0 {
                    disk.lose_power(4 * operation_count + seed);
                }
                let case = format!("version {stored_version}, seed {seed}, operation_count {operation_count}");
                assert!(read_logs(&disk) == expected_logs, "{case}");
                assert!(migrate_and_run_node(&disk, version) && read_logs(&disk) == expected_logs, "{case}");
                if is_complete {
                    assert!(operation_count > 20, "{case}");
                    break;
                }
            }
        }
    }
}

/// Returns the name of the last WAL file of `image` that has a frame, and the end of its contents.
fn find_wal_end(image: &DiskImage) -> (String, usize) {
    let wal_files = image.0.iter().filter(|(name, _)| name.ends_with(".wal"));
    let ends =
        wal_files.filter_map(|(name, bytes)| Some((name.clone(), bytes.iter().rposition(|byte| *byte != 0)? + 1)));
    ends.max().unwrap()
}

#[test]
fn corrupt_or_zeroed_end_of_a_wal_with_one_copy_loses_nothing_or_makes_the_migrated_disk_old() {
    for version in [4, 5] {
        let fixture = load_fixture(&format!("version-{version}"));
        let (image, expected_logs) = (fixture.save_image(), read_logs(&fixture));
        let ((name, end_position), mut old_disk_count) = (find_wal_end(&image), 0);
        let flips = (end_position.saturating_sub(1500)..end_position).step_by(7).map(|position| (position, false));
        for (position, is_zeroed) in flips.chain((0..end_position).step_by(512).map(|position| (position, true))) {
            let (disk, mut image) = (SimulatedFileSystem::default(), image.clone());
            let contents = image.0.get_mut(&name).unwrap();
            if is_zeroed {
                contents[position..].fill(0);
            } else {
                contents[position] ^= 1;
            }
            disk.restore_image(image);
            migrate_directory(Arc::new(disk.clone())).unwrap();
            let node = try_open(&disk, ClusterVersion::OLDEST).unwrap();
            let is_old = node.list_disk_statuses().contains(&DiskStatus::RolledBack);
            old_disk_count += usize::from(is_old);
            assert!(is_old || read_logs(&disk) == expected_logs, "version {version}, {position}, zeroed: {is_zeroed}");
        }
        assert!(old_disk_count > 0, "no change of {name} has reached a frame");
    }
}

#[test]
fn manifest_of_version_3_may_name_a_wal_file_without_a_frame() {
    let disk = load_migrated_fixture("version-3-expiry");
    try_open(&disk, ClusterVersion::OLDEST).unwrap().recovery.node_file.save_metadata(7, Bytes::new()).unwrap();
    let mut image = disk.save_image();
    image.0.iter_mut().filter(|(name, _)| name.ends_with(".wal")).for_each(|(_, contents)| contents.fill(0));
    disk.restore_image(image);
    // The first run writes a manifest of a later version.
    for _ in 0..2 {
        disk.lose_power(0);
        let mut node = try_open(&disk, ClusterVersion::OLDEST).unwrap();
        assert_eq!(node.list_disk_statuses(), [DiskStatus::Unverified]);
        node.run_for(Duration::from_secs(1));
    }
}
