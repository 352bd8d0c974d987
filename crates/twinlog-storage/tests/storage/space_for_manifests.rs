//! A full disk must keep the space for its next manifest, without which no file is freed.

use std::time::Duration;

use bytes::Bytes;
use twinlog_consensus::GroupId;
use twinlog_storage::{FileSystem, PAGE_BYTES, SimulatedFileSystem, StorageConfig};

use crate::model::ModelLog;
use crate::node::{GROUP, TestNode, format_key};
use crate::space::{MAX_SMALL_MANIFEST_BYTES, MIN_FREE_BYTES, count_manifest_bytes, set_free_bytes};

const UNAPPLIED_BYTES: u64 = 100_000;

fn open_node(disk: &SimulatedFileSystem) -> TestNode {
    let config = StorageConfig {
        min_free_disk_bytes: MIN_FREE_BYTES,
        checkpoint_bytes: 2 << 20,
        ..StorageConfig::new_for_simulation()
    };
    TestNode::open_with_config(disk, config, 0)
}

fn open_with_unapplied_entry(disk: &SimulatedFileSystem) -> (TestNode, ModelLog) {
    let mut node = open_node(disk);
    let mut log = node.create_group(GROUP);
    let entry = log.push_records(&[(format_key(0), Some(vec![0; UNAPPLIED_BYTES as usize]))], None);
    node.storage.append_entries(GROUP, &[entry]).unwrap();
    node.run_for(Duration::from_secs(2));
    (node, log)
}

fn get_file_bytes(disk: &SimulatedFileSystem, file_name: &str) -> u64 {
    disk.list_files().unwrap().iter().find(|(name, _)| name == file_name).map_or(0, |(_, size)| *size)
}

/// Leaves `free_bytes` and no reserve file, as after many writes to the WAL of a full disk.
fn spend_reserve(disk: &SimulatedFileSystem, node: &mut TestNode, free_bytes: u64) {
    set_free_bytes(disk, 0);
    node.run_for(Duration::from_secs(5));
    disk.remove_file("reserve").unwrap();
    set_free_bytes(disk, free_bytes);
    node.run_for(Duration::from_millis(600));
    assert!(node.storage.get_pressure().is_disk_full);
}

#[test]
fn unapplied_entries_of_a_checkpoint_leave_space_for_the_next_manifest() {
    let mut admission_results = Vec::new();
    for free_bytes in (0..6 * UNAPPLIED_BYTES).step_by(25_000) {
        let disk = SimulatedFileSystem::default();
        let (mut node, _) = open_with_unapplied_entry(&disk);
        set_free_bytes(&disk, free_bytes);
        node.run_checkpoint();
        let (manifest_bytes, available_bytes) = (count_manifest_bytes(&disk), disk.get_available_bytes().unwrap());
        let is_admitted = manifest_bytes > UNAPPLIED_BYTES;
        assert!(!is_admitted || available_bytes >= manifest_bytes, "{available_bytes} of {free_bytes} bytes are left");
        admission_results.push(is_admitted);
    }
    assert!(admission_results.contains(&true) && admission_results.contains(&false));
}

#[test]
fn checkpoint_shrinks_a_manifest_that_exceeds_the_free_space() {
    let disk = SimulatedFileSystem::default();
    let (mut node, log) = open_with_unapplied_entry(&disk);
    node.run_checkpoint();
    let free_bytes = UNAPPLIED_BYTES * 7 / 4;
    assert!(count_manifest_bytes(&disk) > free_bytes);
    spend_reserve(&disk, &mut node, free_bytes);

    node.storage.commit(GROUP, log.get_last_index()).unwrap();
    node.run_for(Duration::from_secs(10));
    assert!(count_manifest_bytes(&disk) <= MAX_SMALL_MANIFEST_BYTES, "{:?}", disk.list_files());
    node.verify_group(GROUP, &log);
}

#[test]
fn trim_frees_a_disk_that_has_no_reserve_and_space_for_only_one_manifest() {
    let disk = SimulatedFileSystem::default();
    let mut node = open_node(&disk);
    for group in 100..164 {
        node.storage.create_replica(GroupId(group), Bytes::from(vec![1; 500])).unwrap();
    }
    let mut log = node.create_group(GROUP);
    for number in 0..500 {
        node.commit_entry(GROUP, log.push_records(&[(format_key(number % 3), Some(vec![1; 1000]))], None));
        // Every step of the compaction then writes a file.
        node.put_keys(GROUP, &mut log, [3 + number]);
    }
    node.run_checkpoint();
    spend_reserve(&disk, &mut node, get_file_bytes(&disk, "manifest") * 3 / 2);

    node.trim_group(GROUP, &mut log, 500);
    node.run_for(Duration::from_secs(30));
    assert!(!node.storage.get_pressure().is_disk_full, "{:?}", disk.list_files());
    node.verify_group(GROUP, &log);
}

#[test]
fn small_checkpoints_of_a_full_disk_are_merged() {
    let disk = SimulatedFileSystem::default();
    let mut node = open_node(&disk);
    let mut log = node.create_group(GROUP);
    node.run_checkpoint();
    set_free_bytes(&disk, MIN_FREE_BYTES * 3 / 4);
    let initial_bytes = disk.get_used_bytes();
    for _ in 0..20 {
        node.put_keys(GROUP, &mut log, [0]);
        node.run_checkpoint();
        assert!(node.storage.get_pressure().is_disk_full);
    }
    assert!(disk.get_used_bytes() < initial_bytes + 12 * PAGE_BYTES as u64, "{:?}", disk.list_files());
    assert_eq!(node.get_metric("memtable_bytes"), 0);
    node.verify_group(GROUP, &log);
}

#[test]
fn released_reserve_does_not_grow_back_before_the_failed_job_is_repeated() {
    let disk = SimulatedFileSystem::default();
    let mut node = open_node(&disk);
    node.create_group(GROUP);
    node.run_checkpoint();
    set_free_bytes(&disk, 0);
    node.run_for(Duration::from_secs(5));
    set_free_bytes(&disk, 0);
    let initial_bytes = get_file_bytes(&disk, "reserve");
    node.storage.save_hard_state(GROUP, vec![0; 3 * PAGE_BYTES].into()).unwrap();
    node.run_for(Duration::from_millis(10));
    let remaining_bytes = get_file_bytes(&disk, "reserve");
    assert!(remaining_bytes < initial_bytes);

    disk.set_capacity(None);
    node.run_for(Duration::from_millis(1200));
    assert!(!node.storage.get_pressure().is_disk_full);
    assert_eq!(get_file_bytes(&disk, "reserve"), remaining_bytes);
    node.run_for(Duration::from_secs(2));
    assert!(get_file_bytes(&disk, "reserve") >= initial_bytes);
}

#[test]
fn reserve_file_grows_before_unapplied_entries_enlarge_the_manifest() {
    for min_free_disk_bytes in [MIN_FREE_BYTES, 1 << 30] {
        let disk = SimulatedFileSystem::default();
        let config = StorageConfig { min_free_disk_bytes, ..StorageConfig::new_for_simulation() };
        let mut node = TestNode::open_with_config(&disk, config, 0);
        let mut log = node.create_group(GROUP);
        set_free_bytes(&disk, 100 << 20);
        node.run_for(Duration::from_secs(2));
        let entry = log.push_records(&[(format_key(0), Some(vec![0; 1 << 20]))], None);
        node.storage.append_entries(GROUP, &[entry]).unwrap();
        node.storage.request_checkpoint();
        for _ in 0..5000 {
            node.run_for(Duration::from_millis(1));
            assert!(get_file_bytes(&disk, "reserve") >= get_file_bytes(&disk, "manifest"));
        }
        assert!(get_file_bytes(&disk, "manifest") > 2 << 20);
    }
}

#[test]
fn reserve_file_does_not_shrink_for_a_checkpoint_that_starts_before_the_large_manifest_is_written() {
    let disk = SimulatedFileSystem::default();
    let mut node = open_node(&disk);
    let mut log = node.create_group(GROUP);
    node.run_checkpoint();
    node.storage.append_entries(GROUP, &[log.push_records(&[(format_key(0), Some(vec![0; 1 << 20]))], None)]).unwrap();
    let mut manifest_jobs = Vec::new();
    for _ in 0..10_000 {
        node.storage.request_checkpoint();
        node.now = node.now + Duration::from_millis(1);
        node.storage.poll_jobs(node.now, &mut node.jobs);
        manifest_jobs.extend(node.jobs.extract_if(.., |job| job.get_name() == "publish manifest"));
        std::mem::take(&mut node.jobs).into_iter().for_each(|job| node.storage.complete_job(job.run()));
    }
    assert_eq!(manifest_jobs.len(), 1);
    assert!(get_file_bytes(&disk, "reserve") > 4 << 20);
}

#[test]
fn reserve_file_that_cannot_be_written_blocks_no_checkpoint() {
    let directory = tempfile::tempdir().unwrap();
    let mut node = crate::directory::open_real_node(directory.path(), 0).unwrap();
    std::fs::create_dir(directory.path().join("data/reserve")).unwrap();
    let mut log = node.create_group(GROUP);
    node.storage.append_entries(GROUP, &[log.push_records(&[(format_key(0), Some(vec![0; 1 << 20]))], None)]).unwrap();
    node.run_checkpoint();
    assert!(std::fs::metadata(directory.path().join("data/manifest")).unwrap().len() > 2 << 20);
}

#[test]
fn manifest_that_frees_the_wal_gets_space_of_the_reserve_file() {
    let disk = SimulatedFileSystem::default();
    let mut node = open_node(&disk);
    node.storage.create_replica(GroupId(100), Bytes::from(vec![1; 4 * PAGE_BYTES])).unwrap();
    let mut log = node.create_group(GROUP);
    node.run_checkpoint();
    for number in 0..300 {
        node.commit_entry(GROUP, log.push_records(&[(format_key(number), Some(vec![1; 1000]))], None));
    }
    node.run_for(Duration::from_secs(5));
    node.storage.request_checkpoint();
    // Another program fills the disk between the checkpoint and its manifest, and takes what the node frees meanwhile.
    let mut manifest_jobs = Vec::new();
    for _ in 0..10_000 {
        node.now = node.now + Duration::from_millis(1);
        node.storage.poll_jobs(node.now, &mut node.jobs);
        manifest_jobs.extend(node.jobs.extract_if(.., |job| job.get_name() == "publish manifest"));
        std::mem::take(&mut node.jobs).into_iter().for_each(|job| node.storage.complete_job(job.run()));
        if !manifest_jobs.is_empty() {
            // An empty checkpoint fits, and so releases nothing.
            set_free_bytes(&disk, 2 * PAGE_BYTES as u64);
        }
    }
    assert_eq!((manifest_jobs.len(), node.get_metric("memtable_bytes")), (1, 0));
    assert!(node.storage.get_pressure().is_disk_full);

    node.jobs.append(&mut manifest_jobs);
    node.run_for(Duration::from_secs(10));
    assert!(!node.storage.get_pressure().is_disk_full, "{:?}", disk.list_files());
    node.verify_group(GROUP, &log);
}

#[test]
fn checkpoint_without_a_trim_gets_space_of_the_reserve_file_only_if_it_ends_the_full_state() {
    for (free_bytes, is_expected_full) in [(0, true), (40 << 10, true), (112 << 10, false), (160 << 10, false)] {
        let disk = SimulatedFileSystem::default();
        let config = StorageConfig { checkpoint_bytes: 2 << 20, ..StorageConfig::new_for_simulation() };
        let mut node = TestNode::open_with_config(&disk, config, 0);
        node.storage.create_replica(GroupId(100), Bytes::from(vec![1; 8 * PAGE_BYTES])).unwrap();
        let mut log = node.create_group(GROUP);
        node.run_checkpoint();
        // These records take 200 kB in the two copies of the WAL, and half of that in segments.
        for number in 0..100 {
            node.commit_entry(GROUP, log.push_records(&[(format_key(number), Some(vec![1; 1000]))], None));
        }
        node.run_for(Duration::from_secs(5));
        let reserve_bytes = get_file_bytes(&disk, "reserve");
        set_free_bytes(&disk, free_bytes);
        node.run_for(Duration::from_millis(600));
        assert!(node.storage.get_pressure().is_disk_full, "free_bytes {free_bytes}");

        node.run_for(Duration::from_secs(20));
        assert_eq!(node.storage.get_pressure().is_disk_full, is_expected_full, "free_bytes {free_bytes}");
        assert!(get_file_bytes(&disk, "reserve") >= reserve_bytes, "free_bytes {free_bytes}: {:?}", disk.list_files());
        node.verify_group(GROUP, &log);
    }
}

#[test]
fn checkpoint_is_not_paced_while_a_wal_below_min_free_disk_bytes_exceeds_the_usable_space() {
    for (usable_bytes, is_expected_paced) in [(1 << 20, false), (16 << 20, true)] {
        let disk = SimulatedFileSystem::default();
        let config = StorageConfig {
            min_free_disk_bytes: 8 << 20,
            checkpoint_bytes: 2 << 20,
            compaction_bytes_per_second: 64 << 10,
            ..StorageConfig::new_for_simulation()
        };
        let mut node = TestNode::open_with_config(&disk, config, 0);
        let mut log = node.create_group(GROUP);
        // The WAL then has 2 MB, and a paced checkpoint takes 15 s.
        for number in 0..1000 {
            node.commit_entry(GROUP, log.push_records(&[(format_key(number), Some(vec![1; 1000]))], None));
        }
        node.run_for(Duration::from_secs(1));
        set_free_bytes(&disk, (10 << 20) + usable_bytes);
        node.run_checkpoint();
        assert!(!node.storage.get_pressure().is_disk_full);
        assert_eq!(node.get_metric("memtable_bytes") > 0, is_expected_paced, "usable_bytes {usable_bytes}");
    }
}
