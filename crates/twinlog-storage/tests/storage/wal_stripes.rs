//! A WAL file for large flushes has a parity page for up to eight data pages, so the loss of any page costs no write.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use twinlog_storage::{
    ClusterVersion, DiskImage, DiskStatus, FileSystem, JobClass, PAGE_BYTES, SimulatedFileSystem, StorageConfig,
    find_redundant_position, is_mirrored_page,
};

use crate::model::ModelLog;
use crate::node::{GROUP, TestNode, find_bytes, format_key};
use crate::wal_copies::{
    append_value, assert_log_is_whole, create_disk, list_wal_pages, list_written_sectors, open_node, revert_sector,
};

/// Their frames take a part of a sector, one page, one stripe, and three stripes.
const VALUE_LENGTHS: [usize; 6] = [10, 3000, 9000, 32_000, 70_000, 5000];

fn open_new_node(disk: &SimulatedFileSystem, config: StorageConfig, version: ClusterVersion) -> (TestNode, ModelLog) {
    let mut node = TestNode::open_at_version(disk, config, 0, version);
    node.recovery.node_file.save_metadata(7, Bytes::new()).unwrap();
    let log = node.create_group(GROUP);
    (node, log)
}

/// Returns a node whose files are all striped.
fn open_striped_node(disk: &SimulatedFileSystem, min_wal_file_bytes: u64) -> (TestNode, ModelLog) {
    let config = StorageConfig { min_wal_file_bytes, min_striped_flush_bytes: Some(0), ..StorageConfig::default() };
    open_new_node(disk, config, ClusterVersion::NEWEST)
}

fn create_value(number: usize, length: usize) -> Vec<u8> {
    format!("value-{number}-").bytes().chain((0..length).map(|index| (index % 251) as u8)).collect()
}

fn create_image() -> (DiskImage, ModelLog) {
    let disk = SimulatedFileSystem::default();
    let (mut node, mut log) = open_striped_node(&disk, 32 << 10);
    for (number, length) in VALUE_LENGTHS.into_iter().enumerate() {
        node.run_for(Duration::from_millis(100));
        append_value(&mut node, &mut log, create_value(number, length));
    }
    let image = disk.save_image();
    assert!(image.0.values().all(|contents| contents.len() < 2 * PAGE_BYTES || !is_first_frame_mirrored(contents)));
    (image, log)
}

fn is_first_frame_mirrored(contents: &[u8]) -> bool {
    !contents.starts_with(b"twinlog") && contents[..8] != [0; 8] && is_mirrored_page(contents, 0)
}

fn open_image(image: DiskImage) -> TestNode {
    open_node(&create_disk(image), ClusterVersion::NEWEST)
}

/// Returns the bytes that the WAL writes for each byte of 100 values of `length` bytes, after 100 others.
fn measure_amplification(node: &mut TestNode, log: &mut ModelLog, length: usize) -> f64 {
    let [first_bytes, last_bytes] = [(); 2].map(|()| {
        for number in 0..100 {
            append_value(node, log, create_value(number, length));
            node.run_for(Duration::from_millis(20));
        }
        node.get_metric("wal_written_bytes")
    });
    (last_bytes - first_bytes) as f64 / (100 * length) as f64
}

#[test]
fn large_flushes_keep_two_copies_by_default() {
    let disk = SimulatedFileSystem::default();
    let config =
        StorageConfig { min_wal_file_bytes: 64 << 10, max_wal_file_bytes: 128 << 10, ..StorageConfig::default() };
    let (mut node, mut log) = open_new_node(&disk, config, ClusterVersion::V7);
    let amplification = measure_amplification(&mut node, &mut log, 30_000);
    assert!(amplification >= 2.0, "the WAL writes {amplification} bytes for each byte");
}

#[test]
fn only_large_flushes_of_version_7_are_striped_and_recycled_files_change_their_encoding() {
    let disk = SimulatedFileSystem::default();
    let config = StorageConfig {
        min_wal_file_bytes: 64 << 10,
        max_wal_file_bytes: 128 << 10,
        checkpoint_bytes: 256 << 10,
        min_striped_flush_bytes: Some(6 << 10),
        ..StorageConfig::default()
    };
    let (mut node, mut log) = open_new_node(&disk, config, ClusterVersion::V6);
    let assert_recovery = |log: &ModelLog| {
        let node = open_image(disk.save_image());
        assert_eq!(node.list_disk_statuses(), [DiskStatus::Unverified]);
        assert_eq!(node.get_last_index(GROUP), log.get_last_index());
    };
    assert!(measure_amplification(&mut node, &mut log, 30_000) > 2.0);
    node.storage.raise_format_version(ClusterVersion::V7);
    for _ in 0..2 {
        node.storage.commit(GROUP, log.get_last_index()).unwrap();
        assert!(measure_amplification(&mut node, &mut log, 30_000) < 1.25);
        assert_recovery(&log);
        node.storage.commit(GROUP, log.get_last_index()).unwrap();
        measure_amplification(&mut node, &mut log, 500);
        append_value(&mut node, &mut log, b"the last value".to_vec());
        let (name, position) = find_bytes(&disk, ".wal", b"the last value");
        assert!(is_mirrored_page(&disk.save_image().0[&name], position));
        assert_recovery(&log);
    }
}

#[test]
fn corrupt_or_unreadable_page_costs_no_entry() {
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
fn corruption_of_one_sector_in_each_column_of_every_stripe_costs_no_entry() {
    let (image, log) = create_image();
    for shift in 0..9 {
        let disk = create_disk(image.clone());
        for (name, page_position) in list_wal_pages(&image) {
            // A stripe has at most nine pages.
            let column = (page_position / PAGE_BYTES + shift) % 9;
            assert!(column == 8 || disk.flip_bit_of_one_copy(&name, page_position + column * 512 + 9));
        }
        assert_log_is_whole(&disk, &log, &format!("shift {shift}"));
    }
}

#[test]
fn checkpoint_replaces_a_write_that_has_needed_its_parity_or_lost_it() {
    let (image, log) = create_image();
    let (name, data_position) = find_bytes(&create_disk(image.clone()), ".wal", b"value-3-");
    let parity_position = find_redundant_position(&image.0[&name], data_position).unwrap();
    for [first_position, second_position] in [[data_position, parity_position], [parity_position, data_position]] {
        let disk = create_disk(image.clone());
        disk.flip_bit_of_one_copy(&name, first_position);
        assert_log_is_whole(&disk, &log, "one sector").run_for(Duration::from_secs(5));
        disk.flip_bit_of_one_copy(&name, second_position);
        disk.lose_power(0);
        assert_log_is_whole(&disk, &log, "both sectors");
    }
}

#[test]
fn lost_write_of_a_sector_or_a_page_costs_no_entry_also_where_a_torn_frame_was() {
    // With the smaller size, the torn frame is the first of the next file.
    for min_wal_file_bytes in [32 << 10, 256 << 10] {
        let disk = SimulatedFileSystem::default();
        let (mut node, mut log) = open_striped_node(&disk, min_wal_file_bytes);
        append_value(&mut node, &mut log, vec![1; 100]);
        node.run_for(Duration::from_secs(2));
        let previous_image = disk.save_image();
        append_value(&mut node, &mut log.clone(), vec![2; 13_000]);
        let mut image = disk.save_image();
        let written_sectors = list_written_sectors(&previous_image, &image);
        let last_pages = written_sectors.iter().rev().take(2 * PAGE_BYTES / 512);
        last_pages.for_each(|sector| revert_sector(&mut image, &previous_image, sector));

        let disk = create_disk(image);
        let config = StorageConfig { min_wal_file_bytes, min_striped_flush_bytes: Some(0), ..StorageConfig::default() };
        let mut node = TestNode::open_with_config(&disk, config, 0);
        assert_eq!(node.get_last_index(GROUP), log.get_last_index());
        node.run_for(Duration::from_secs(2));
        let previous_image = disk.save_image();
        append_value(&mut node, &mut log, vec![3; 9000]);
        let written_sectors = list_written_sectors(&previous_image, &disk.save_image());
        assert!(written_sectors.len() >= 4 * PAGE_BYTES / 512, "{written_sectors:?}");
        for sectors in written_sectors.chunks(1).chain(written_sectors.chunks(PAGE_BYTES / 512)) {
            let mut image = disk.save_image();
            sectors.iter().for_each(|sector| revert_sector(&mut image, &previous_image, sector));
            let node = open_image(image);
            assert_eq!(node.get_last_index(GROUP), log.get_last_index(), "{min_wal_file_bytes} bytes, {sectors:?}");
        }
    }
}

#[test]
fn corruption_beyond_the_parity_or_a_cut_never_loses_an_entry_in_silence() {
    let (image, log) = create_image();
    let mut loss_count = 0;
    for (name, position) in list_wal_pages(&image) {
        let size = image.0[&name].len();
        for end_position in [Some(position + 2 * PAGE_BYTES), Some(position + 11 * PAGE_BYTES), Some(size), None] {
            let mut image = image.clone();
            let contents = image.0.get_mut(&name).unwrap();
            match end_position {
                Some(end_position) => contents[position..end_position.min(size)].fill(0),
                None => contents.truncate(position),
            }
            let node = open_image(image);
            let statuses = node.list_disk_statuses();
            let has_loss = statuses.is_empty() || node.get_last_index(GROUP) < log.get_last_index();
            let is_reported =
                node.recovery.disk_status == DiskStatus::RolledBack || statuses == [DiskStatus::RolledBack];
            assert!(!has_loss || is_reported, "{position} to {end_position:?} of {name}");
            loss_count += usize::from(has_loss);
        }
    }
    assert!(loss_count > 100, "only {loss_count} faults have lost an entry");
}

#[test]
fn no_crash_or_power_loss_looks_like_corruption_while_the_encoding_changes() {
    for seed in 0..100 {
        let (mut random, disk) = (SmallRng::seed_from_u64(seed), SimulatedFileSystem::default());
        let create_config = |min_striped_flush_bytes| StorageConfig {
            checkpoint_bytes: 64 << 10,
            max_wal_file_bytes: 64 << 10,
            min_striped_flush_bytes: Some(min_striped_flush_bytes),
            ..StorageConfig::new_for_simulation()
        };
        let (_, mut log) = open_new_node(&disk, create_config(0), ClusterVersion::NEWEST);
        let mut durable_index = log.get_last_index();
        for boot_id in 1000..1030 {
            if random.random_bool(0.7) {
                disk.lose_power(random.random());
            }
            disk.limit_operations(Some(random.random_range(0..80)));
            let config = create_config([0, 0, 1000, 1 << 20][random.random_range(0..4)]);
            let Ok(mut node) = TestNode::try_open(Arc::new(disk.clone()), config, 0, boot_id) else {
                assert!(disk.is_operation_limit_reached(), "seed {seed}, boot {boot_id}");
                continue;
            };
            assert_ne!(node.list_disk_statuses(), [DiskStatus::RolledBack], "seed {seed}, boot {boot_id}");
            assert!(node.get_last_index(GROUP) >= durable_index, "seed {seed}, boot {boot_id}");
            log.entries.truncate(node.get_last_index(GROUP).0 as usize);
            while !disk.is_operation_limit_reached() {
                let length = [300, 5000, 40_000][random.random_range(0..3)];
                let value = vec![random.random_range(0..2); random.random_range(0..length)];
                let previous_sequence = node.storage.get_last_sequence();
                node.commit_entry(GROUP, log.push_records(&[(format_key(0), Some(value))], None));
                node.run_for(Duration::from_millis(random.random_range(0..100)));
                if node.storage.get_durable_sequence() > previous_sequence {
                    durable_index = log.get_last_index();
                }
            }
        }
    }
}

#[test]
fn padding_of_small_flushes_counts_against_the_free_space_while_no_background_job_runs() {
    const MIN_FREE_BYTES: u64 = 1 << 20;
    let disk = SimulatedFileSystem::default();
    disk.set_capacity(Some(4 * MIN_FREE_BYTES));
    let config = StorageConfig {
        min_free_disk_bytes: MIN_FREE_BYTES,
        min_striped_flush_bytes: Some(0),
        min_wal_file_bytes: 16 << 10,
        ..StorageConfig::default()
    };
    let (mut node, mut log) = open_new_node(&disk, config, ClusterVersion::NEWEST);
    node.run_for(Duration::from_secs(2));
    while !node.storage.lacks_space() {
        node.storage.append_entries(GROUP, &[log.push_records(&[(format_key(0), None)], None)]).unwrap();
        node.storage.poll_jobs(node.now, &mut node.jobs);
        let flushes = Vec::from_iter(node.jobs.extract_if(.., |job| job.get_class() == JobClass::Wal));
        flushes.into_iter().for_each(|job| node.storage.complete_job(job.run()));
    }
    let available_bytes = disk.get_available_bytes().unwrap();
    assert!(available_bytes > MIN_FREE_BYTES / 2, "available_bytes is {available_bytes}");
}

#[test]
fn wal_leaves_a_striped_file_when_another_program_takes_all_free_space() {
    let disk = SimulatedFileSystem::default();
    let (mut node, mut log) = open_striped_node(&disk, 16 << 10);
    measure_amplification(&mut node, &mut log, 10_000);
    for _ in 0..200 {
        disk.set_capacity(Some(disk.get_used_bytes()));
        node.storage.poll_jobs(node.now, &mut node.jobs);
        // The other program is faster than the job after this one.
        if let Some(job) = node.jobs.pop() {
            node.storage.complete_job(job.run());
        }
        node.now = node.now + Duration::from_millis(20);
    }
    disk.set_capacity(Some(disk.get_used_bytes()));
    append_value(&mut node, &mut log, b"the last value".to_vec());
    let (name, position) = find_bytes(&disk, ".wal", b"the last value");
    assert!(is_mirrored_page(&disk.save_image().0[&name], position));
}
