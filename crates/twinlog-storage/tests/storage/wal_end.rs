//! After a reboot, damage to the end of the WAL makes the disk old, and a torn write does not.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use twinlog_storage::{ClusterVersion, DiskImage, DiskStatus, PAGE_BYTES, SimulatedFileSystem, StorageConfig};

use crate::model::ModelLog;
use crate::node::{GROUP, TestNode, find_bytes, format_key};

const LAST_KEY: &[u8] = b"the last key";

/// Returns the files of a node of a cluster whose last frame has a value of `value_length` zeros, and the file and the
/// position of that value's key.
fn create_image(record_count: u64, value_length: usize) -> (DiskImage, String, usize) {
    let disk = SimulatedFileSystem::default();
    let mut node = TestNode::open(&disk);
    node.recovery.node_file.save_metadata(7, Bytes::new()).unwrap();
    let mut log = node.create_group(GROUP);
    node.put_keys(GROUP, &mut log, 0..record_count);
    let entry = log.push_records(&[(LAST_KEY.to_vec(), Some(vec![0; value_length]))], None);
    node.storage.append_entries(GROUP, &[entry]).unwrap();
    // A checkpoint does not get as far as its manifest.
    node.storage.poll_jobs(node.now, &mut node.jobs);
    node.jobs.into_iter().for_each(|job| drop(job.run()));
    let (name, position) = find_bytes(&disk, ".wal", LAST_KEY);
    assert_eq!(recover_image(disk.save_image()), DiskStatus::Unverified);
    (disk.save_image(), name, position)
}

/// Opens `image` without a restart marker. A process that exits before its first flush must not change the status.
fn recover_image(image: DiskImage) -> DiskStatus {
    let disk = SimulatedFileSystem::default();
    disk.restore_image(image);
    let statuses = TestNode::open(&disk).list_disk_statuses();
    assert_eq!(TestNode::open(&disk).list_disk_statuses(), statuses);
    statuses[0]
}

fn recover_changed_image(image: &DiskImage, name: &str, change: impl FnOnce(&mut Vec<u8>)) -> DiskStatus {
    let mut image = image.clone();
    change(image.0.get_mut(name).unwrap());
    recover_image(image)
}

#[test]
fn corruption_in_the_last_frame_makes_the_disk_old() {
    let copy_count = 2;
    for (record_count, value_length) in [(3, 10), (3, 1500), (200, 1500)] {
        let (image, name, key_position) = create_image(record_count, value_length);
        // The range includes most of the header of the frame.
        let stream_position = key_position / (copy_count * PAGE_BYTES) * PAGE_BYTES + key_position % PAGE_BYTES;
        for position in stream_position.saturating_sub(80)..stream_position + value_length {
            let position = position + position / PAGE_BYTES * (copy_count - 1) * PAGE_BYTES;
            let flip_bits =
                |contents: &mut Vec<u8>| (0..copy_count).for_each(|index| contents[position + index * PAGE_BYTES] ^= 1);
            let status = recover_changed_image(&image, &name, flip_bits);
            // A trailer is not needed if the checksum of its frame matches.
            assert!(status == DiskStatus::RolledBack || position % 512 >= 504, "position {position}");
        }
        for start in [key_position / 512 * 512, 0] {
            let status = recover_changed_image(&image, &name, |contents| contents[start..].fill(0));
            assert_eq!(status, DiskStatus::RolledBack, "zeros from {start}");
        }
    }
}

#[test]
fn wal_file_that_is_cut_at_a_page_boundary_makes_the_disk_old() {
    // The file grows for this value.
    const VALUE_LENGTH: usize = 5 * PAGE_BYTES;
    let (image, name, key_position) = create_image(3, VALUE_LENGTH);
    for size in (0..key_position + VALUE_LENGTH).step_by(PAGE_BYTES).rev() {
        let status = recover_changed_image(&image, &name, |contents| contents.truncate(size));
        assert_eq!(status, DiskStatus::RolledBack, "size {size}");
    }
}

#[test]
fn deletion_of_the_last_wal_files_makes_the_disk_old() {
    for record_count in 0..100 {
        let (mut image, first_deleted_name, _) = create_image(record_count, 10);
        image.0.retain(|name, _| !name.ends_with(".wal") || *name < first_deleted_name);
        assert_eq!(recover_image(image), DiskStatus::RolledBack, "record_count {record_count}");
    }
}

#[test]
fn no_crash_or_power_loss_looks_like_damage_during_or_after_a_change_of_the_format_version() {
    for seed in 0..300 {
        let mut random = SmallRng::seed_from_u64(seed);
        // Its WAL files have no sector checksums.
        let disk = crate::migration::load_migrated_fixture("version-3-expiry");
        let open_node = |boot_id| {
            let config = StorageConfig { checkpoint_bytes: 32 << 10, ..StorageConfig::new_for_simulation() };
            TestNode::try_open_at_version(Arc::new(disk.clone()), config, 0, boot_id, ClusterVersion::OLDEST)
        };
        open_node(1).unwrap().recovery.node_file.save_metadata(7, Bytes::new()).unwrap();
        let mut log = ModelLog { entries: crate::migration::read_logs(&disk).remove(0) };
        let mut durable_index = log.get_last_index();
        for boot_id in 2..40 {
            if random.random_bool(0.7) {
                disk.lose_power(random.random());
            }
            disk.limit_operations(Some(random.random_range(0..50)));
            let Ok(mut node) = open_node(boot_id) else {
                assert!(disk.is_operation_limit_reached(), "seed {seed}, boot {boot_id}");
                continue;
            };
            assert_ne!(node.list_disk_statuses(), [DiskStatus::RolledBack], "seed {seed}, boot {boot_id}");
            assert!(node.get_last_index(GROUP) >= durable_index, "seed {seed}, boot {boot_id}");
            log.entries.truncate(node.get_last_index(GROUP).0 as usize);
            while !disk.is_operation_limit_reached() {
                if random.random_bool(0.05) {
                    node.storage.raise_format_version(ClusterVersion::NEWEST);
                }
                if put_random_value(&mut node, &mut log, &mut random) {
                    durable_index = log.get_last_index();
                }
            }
        }
    }
}

/// Returns whether the new entry is durable.
fn put_random_value(node: &mut TestNode, log: &mut ModelLog, random: &mut SmallRng) -> bool {
    let max_length = [300, 3000, 12_000][random.random_range(0..3)];
    let value = vec![random.random_range(0..2); random.random_range(0..max_length)];
    let previous_sequence = node.storage.get_last_sequence();
    node.commit_entry(GROUP, log.push_records(&[(format_key(0), Some(value))], None));
    node.run_for(Duration::from_millis(random.random_range(0..100)));
    node.storage.get_durable_sequence() > previous_sequence
}
