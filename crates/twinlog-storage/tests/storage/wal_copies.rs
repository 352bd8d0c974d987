//! The WAL has each page twice, so the loss of one copy costs no write.

use std::time::Duration;

use bytes::Bytes;
use twinlog_consensus::GroupId;
use twinlog_storage::{
    ClusterVersion, DiskImage, DiskStatus, PAGE_BYTES, SimulatedFileSystem, StorageConfig, is_mirrored_page,
};

use crate::migration::{load_migrated_fixture, read_logs};
use crate::model::ModelLog;
use crate::node::{GROUP, TestNode, find_all_bytes, find_bytes, format_key, format_value};

pub fn open_node(disk: &SimulatedFileSystem, version: ClusterVersion) -> TestNode {
    let config = StorageConfig { min_wal_file_bytes: 16 << 10, ..StorageConfig::default() };
    TestNode::open_at_version(disk, config, 0, version)
}

/// Returns the files and the log of a node without a checkpoint. Its last frame has 60 appends, and spans several pages.
fn create_image() -> (DiskImage, ModelLog) {
    let disk = SimulatedFileSystem::default();
    let mut node = open_node(&disk, ClusterVersion::NEWEST);
    node.recovery.node_file.save_metadata(7, Bytes::new()).unwrap();
    let mut log = node.create_group(GROUP);
    node.put_keys(GROUP, &mut log, 0..100);
    for number in 100..160 {
        let entry = log.push_records(&[(format_key(number), Some(format_value(GROUP, number)))], None);
        node.storage.append_entries(GROUP, &[entry]).unwrap();
    }
    node.run_jobs();
    (disk.save_image(), log)
}

pub fn list_wal_pages(image: &DiskImage) -> Vec<(String, usize)> {
    let files = Vec::from_iter(image.0.iter().filter(|(name, _)| name.ends_with(".wal")));
    assert!(files.len() > 2, "the WAL has only {} files", files.len());
    let list_pages = |(name, contents): (&String, &Vec<u8>)| {
        Vec::from_iter((0..contents.len()).step_by(PAGE_BYTES).map(|position| (name.clone(), position)))
    };
    files.into_iter().flat_map(list_pages).collect()
}

/// Returns a disk with `image`, and without a restart marker.
pub fn create_disk(image: DiskImage) -> SimulatedFileSystem {
    let disk = SimulatedFileSystem::default();
    disk.restore_image(image);
    disk
}

#[track_caller]
pub fn assert_log_is_whole(disk: &SimulatedFileSystem, log: &ModelLog, fault: &str) -> TestNode {
    let mut node = open_node(disk, ClusterVersion::NEWEST);
    assert_eq!(node.list_disk_statuses(), [DiskStatus::Unverified], "{fault}");
    assert_eq!(node.get_last_index(GROUP), log.get_last_index(), "{fault}");
    node.storage.commit(GROUP, log.get_last_index()).unwrap();
    node.verify_group(GROUP, log);
    node
}

#[test]
fn corrupt_or_unreadable_wal_page_costs_no_entry() {
    let (image, log) = create_image();
    for (name, position) in list_wal_pages(&image) {
        let mut corrupt_image = image.clone();
        corrupt_image.0.get_mut(&name).unwrap()[position..][..PAGE_BYTES].fill(0);
        let (disk, mut log_after_restart) = (create_disk(corrupt_image), log.clone());
        let fault = format!("zeros at {position} of {name}");
        assert_log_is_whole(&disk, &log, &fault).put_keys(GROUP, &mut log_after_restart, [0]);
        disk.lose_power(0);
        assert_log_is_whole(&disk, &log_after_restart, &fault);

        let disk = create_disk(image.clone());
        disk.fail_reads(&name, position as u64..position as u64 + 1);
        assert_log_is_whole(&disk, &log, &format!("an I/O error at {position} of {name}"));
    }
}

#[test]
fn lost_write_of_one_copy_of_a_page_costs_no_entry() {
    let disk = SimulatedFileSystem::default();
    let mut node = TestNode::open(&disk);
    node.recovery.node_file.save_metadata(7, Bytes::new()).unwrap();
    let mut log = node.create_group(GROUP);
    // The later writes go to recycled files.
    for number in 0..300 {
        let previous_image = disk.save_image();
        node.put_keys(GROUP, &mut log, [number]);
        let Some((name, position)) = find_all_bytes(&disk, ".wal", &format_value(GROUP, number)).pop() else {
            continue;
        };
        for start in [0, PAGE_BYTES].map(|shift| position / PAGE_BYTES * PAGE_BYTES + shift) {
            let page = start..start + PAGE_BYTES;
            let Some(previous_page) = previous_image.0.get(&name).and_then(|contents| contents.get(page.clone()))
            else {
                continue;
            };
            let mut image = disk.save_image();
            image.0.get_mut(&name).unwrap()[page].copy_from_slice(previous_page);
            let node = TestNode::open(&create_disk(image));
            assert_eq!(node.get_last_index(GROUP), log.get_last_index(), "position {start} of {name}");
        }
    }
}

#[test]
fn corruption_of_one_copy_of_every_sector_costs_no_entry() {
    let (image, log) = create_image();
    let disk = create_disk(image.clone());
    for (name, page_position) in list_wal_pages(&image) {
        let first_sector_position = page_position + page_position / PAGE_BYTES % 2 * 512;
        for position in (first_sector_position..page_position + PAGE_BYTES).step_by(1024) {
            assert!(disk.flip_bit_of_one_copy(&name, position + 9));
        }
    }
    assert_log_is_whole(&disk, &log, "every second sector of each page");
}

#[test]
#[ignore = "expected failure: a log has no gap, so the entries after one without any copy go only to the archive"]
fn corruption_of_both_copies_of_a_record_costs_no_later_entry() {
    let (image, log) = create_image();
    let disk = create_disk(image);
    let (name, position) = find_bytes(&disk, ".wal", &format_value(GROUP, 20));
    disk.flip_bit(&name, position);
    assert_eq!(open_node(&disk, ClusterVersion::NEWEST).get_last_index(GROUP), log.get_last_index());
}

#[test]
fn checkpoint_replaces_a_write_that_has_lost_a_copy() {
    let (image, log) = create_image();
    let disk = create_disk(image);
    let (name, position) = find_bytes(&disk, ".wal", &format_value(GROUP, 20));
    disk.flip_bit_of_one_copy(&name, position);
    assert_log_is_whole(&disk, &log, "the first copy").run_for(Duration::from_secs(5));
    disk.flip_bit_of_one_copy(&name, position + PAGE_BYTES);
    disk.lose_power(0);
    assert_log_is_whole(&disk, &log, "both copies");
}

/// A group that the fixtures lack.
const NEW_GROUP: GroupId = GroupId(77);

/// Returns a disk of format version 5, whose WAL has one copy of each page, after its migration and the first writes.
fn write_after_migration() -> (SimulatedFileSystem, TestNode, ModelLog) {
    let disk = load_migrated_fixture("version-5");
    let mut node = open_node(&disk, ClusterVersion::OLDEST);
    let mut log = node.create_group(NEW_GROUP);
    node.put_keys(NEW_GROUP, &mut log, 0..3);
    (disk, node, log)
}

fn verify_new_group_after_power_loss(disk: &SimulatedFileSystem, log: &ModelLog) {
    disk.lose_power(0);
    let mut node = open_node(disk, ClusterVersion::NEWEST);
    assert_eq!(node.recovery.disk_status, DiskStatus::Unverified);
    assert_eq!(node.get_last_index(NEW_GROUP), log.get_last_index());
    node.storage.commit(NEW_GROUP, log.get_last_index()).unwrap();
    node.verify_group(NEW_GROUP, log);
}

#[test]
fn checkpoint_replaces_the_wal_files_from_before_a_migration() {
    let (disk, mut node, log) = write_after_migration();
    node.run_for(Duration::from_secs(5));
    let (expected_logs, mut image) = (read_logs(&disk), disk.save_image());
    for name in load_migrated_fixture("version-5").save_image().0.keys().filter(|name| name.ends_with(".wal")) {
        let contents = image.0.get_mut(name).filter(|contents| !is_mirrored_page(contents, 0));
        contents.into_iter().for_each(|contents| contents.fill(0xff));
    }
    let disk = create_disk(image);
    assert!(read_logs(&disk) == expected_logs);
    verify_new_group_after_power_loss(&disk, &log);
}

#[test]
fn first_write_after_a_migration_has_two_copies() {
    let (disk, _node, log) = write_after_migration();
    let expected_logs = read_logs(&disk);
    let (name, position) = find_bytes(&disk, ".wal", &format_value(NEW_GROUP, 0));
    disk.flip_bit_of_one_copy(&name, position);
    assert!(read_logs(&disk) == expected_logs);
    verify_new_group_after_power_loss(&disk, &log);
}

/// Appends one record of `value` in its own flush.
pub fn append_value(node: &mut TestNode, log: &mut ModelLog, value: Vec<u8>) {
    node.storage.append_entries(GROUP, &[log.push_records(&[(format_key(0), Some(value))], None)]).unwrap();
    node.run_jobs();
}

/// Returns the WAL file and the position of each sector that `current` has changed since `previous`.
pub fn list_written_sectors(previous: &DiskImage, current: &DiskImage) -> Vec<(String, usize)> {
    let mut sectors = Vec::new();
    for (name, old_contents) in previous.0.iter().filter(|(name, _)| name.ends_with(".wal")) {
        let pairs = old_contents.chunks(512).zip(current.0[name].chunks(512)).enumerate();
        sectors.extend(pairs.filter(|(_, (old, new))| old != new).map(|(index, _)| (name.clone(), index * 512)));
    }
    sectors
}

pub fn revert_sector(image: &mut DiskImage, previous: &DiskImage, (name, position): &(String, usize)) {
    image.0.get_mut(name).unwrap()[*position..][..512].copy_from_slice(&previous.0[name][*position..][..512]);
}

#[test]
fn lost_write_of_one_copy_costs_no_entry_where_a_torn_frame_was() {
    // With the smaller size, the torn frame is the first of the next file.
    for min_wal_file_bytes in [16 << 10, 256 << 10] {
        let (disk, config) =
            (SimulatedFileSystem::default(), StorageConfig { min_wal_file_bytes, ..Default::default() });
        let mut node = TestNode::open_with_config(&disk, config, 0);
        node.recovery.node_file.save_metadata(7, Bytes::new()).unwrap();
        let mut log = node.create_group(GROUP);
        append_value(&mut node, &mut log, vec![1; 100]);
        node.run_for(Duration::from_secs(2));
        let previous_image = disk.save_image();
        append_value(&mut node, &mut log.clone(), vec![2; 13_000]);
        let mut image = disk.save_image();
        let written_sectors = list_written_sectors(&previous_image, &image);
        let last_pages = written_sectors.iter().rev().take(2 * PAGE_BYTES / 512);
        last_pages.for_each(|sector| revert_sector(&mut image, &previous_image, sector));

        let disk = create_disk(image);
        let mut node = assert_log_is_whole(&disk, &log, "a torn frame");
        node.run_for(Duration::from_secs(1));
        let previous_image = disk.save_image();
        append_value(&mut node, &mut log, vec![3; 9000]);
        let written_sectors = list_written_sectors(&previous_image, &disk.save_image());
        assert!(written_sectors.len() > 2 * 9000 / 512, "{written_sectors:?}");
        for sector in written_sectors {
            let mut image = disk.save_image();
            revert_sector(&mut image, &previous_image, &sector);
            let node = open_node(&create_disk(image), ClusterVersion::NEWEST);
            assert_eq!(node.get_last_index(GROUP), log.get_last_index(), "{min_wal_file_bytes} bytes, {sector:?}");
        }
    }
}
