//! Torn writes, corruption, failed flushes, full disks and old disks.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use twinlog_consensus::LogIndex;
use twinlog_storage::DiskStatus::{Intact, RolledBack, Unverified};
use twinlog_storage::{
    ClusterVersion, DiskFaults, Event, FaultyFileSystem, FileSystem, PAGE_BYTES, SimulatedFileSystem, StorageConfig,
    StorageError,
};

use crate::model::ModelLog;
use crate::node::{
    ALL_VALUES, GROUP, OTHER_GROUP, TestNode, find_bytes, format_key, format_value, list_copy_positions,
};

/// Opens a node that keeps everything in one WAL file.
fn open_without_checkpoints(disk: &SimulatedFileSystem) -> TestNode {
    let config = StorageConfig { min_wal_file_bytes: 16 << 10, ..StorageConfig::default() };
    TestNode::open_at_version(disk, config, 0, ClusterVersion::NEWEST)
}

/// Returns a disk whose two groups have five records each, in alternating flushes.
fn create_wal_disk() -> (SimulatedFileSystem, [ModelLog; 2]) {
    let disk = SimulatedFileSystem::default();
    let mut node = open_without_checkpoints(&disk);
    let mut logs = [node.create_group(GROUP), node.create_group(OTHER_GROUP)];
    for key_number in 0..5 {
        node.put_keys(GROUP, &mut logs[0], [key_number]);
        node.put_keys(OTHER_GROUP, &mut logs[1], [key_number]);
    }
    (disk, logs)
}

#[test]
fn torn_tail_is_dropped_and_later_writes_survive() {
    // A partial record, zero fill, and a later sector without an earlier one.
    for lost_range in [1500..usize::MAX, 0..usize::MAX, 0..512, 512..1024] {
        let (disk, [mut log, _]) = create_wal_disk();
        let mut node = open_without_checkpoints(&disk);
        let before = disk.save_image();
        let entry = log.clone().push_records(&[(format_key(9), Some(vec![7; 2000]))], None);
        node.commit_entry(GROUP, entry);
        let mut torn = disk.save_image();
        for (name, contents) in torn.0.iter_mut().filter(|(name, _)| name.ends_with(".wal")) {
            let first_copy = (0..contents.len()).filter(|position| position & PAGE_BYTES == 0);
            let changed = first_copy.filter(|position| contents[*position] != before.0[name][*position]);
            let lost = changed.skip(lost_range.start).take(lost_range.len());
            let lost: Vec<_> = lost.flat_map(|position| list_copy_positions(contents, position)).collect();
            lost.into_iter().for_each(|position| contents[position] = 0);
        }
        disk.restore_image(torn);
        disk.lose_power(0);

        let mut node = open_without_checkpoints(&disk);
        assert_eq!(node.list_disk_statuses(), [Unverified; 2]);
        assert_eq!(node.get_last_index(GROUP), log.get_last_index());
        node.put_keys(GROUP, &mut log, [10]);
        disk.lose_power(1);
        let mut node = open_without_checkpoints(&disk);
        assert_eq!(node.list_disk_statuses(), [Unverified; 2]);
        node.storage.commit(GROUP, log.get_last_index()).unwrap();
        node.verify_group(GROUP, &log);
    }
}

#[test]
fn corrupt_record_marks_only_its_replica_until_it_saves_a_hard_state() {
    let (disk, [log, other_log]) = create_wal_disk();
    let (name, position) = find_bytes(&disk, "wal", &format_value(GROUP, 2));
    disk.flip_bit(&name, position);
    for _ in 0..2 {
        let mut node = open_without_checkpoints(&disk);
        assert_eq!(node.list_disk_statuses(), [RolledBack, Intact]);
        assert_eq!(node.get_last_index(GROUP), LogIndex(3));
        assert_eq!(node.get_last_index(OTHER_GROUP), other_log.get_last_index());
        node.run_jobs();
    }
    let mut node = open_without_checkpoints(&disk);
    node.storage.save_hard_state(GROUP, Bytes::from_static(b"old")).unwrap();
    node.storage.append_entries(GROUP, &log.entries[3..]).unwrap();
    node.run_jobs();
    let mut node = open_without_checkpoints(&disk);
    assert_eq!(node.list_disk_statuses(), [Intact; 2]);
    node.storage.commit(GROUP, log.get_last_index()).unwrap();
    node.verify_group(GROUP, &log);
}

#[test]
fn writes_after_corruption_survive_while_the_damage_is_still_in_the_wal() {
    let (disk, [log, _]) = create_wal_disk();
    let (name, position) = find_bytes(&disk, "wal", &format_value(GROUP, 2));
    disk.flip_bit(&name, position);
    let mut node = open_without_checkpoints(&disk);
    node.storage.append_entries(GROUP, &log.entries[3..]).unwrap();
    node.storage.poll_jobs(node.now, &mut node.jobs);
    node.jobs
        .into_iter()
        .filter(|job| job.get_class() == twinlog_storage::JobClass::Wal)
        .for_each(|job| drop(job.run()));
    let node = open_without_checkpoints(&disk);
    assert_eq!(node.get_last_index(GROUP), log.get_last_index());
    assert_eq!(node.list_disk_statuses(), [RolledBack, Intact]);
}

#[test]
fn no_flipped_bit_in_the_wal_shortens_a_log_silently() {
    let (disk, logs) = create_wal_disk();
    // The empty frame of an idle WAL covers the last write.
    let mut node = open_without_checkpoints(&disk);
    node.storage.save_hard_state(GROUP, Bytes::from_static(b"last")).unwrap();
    node.run_for(Duration::from_secs(2));
    let (image, (name, last_position)) = (disk.save_image(), find_bytes(&disk, "wal", b"last"));
    for position in 0..last_position + 100 {
        disk.restore_image(image.clone());
        disk.flip_bit(&name, position);
        disk.lose_power(0);
        let mut node = open_without_checkpoints(&disk);
        assert_eq!(node.recovery.replicas.len(), 2, "position {position}");
        for ((replica, log), hard_state) in node.recovery.replicas.clone().iter().zip(&logs).zip(["last", "initial"]) {
            let is_whole = replica.summary.get_last_index() == log.get_last_index() && replica.hard_state == hard_state;
            assert!(is_whole || replica.disk_status == RolledBack, "position {position}");
            node.verify_group(replica.group_id, log);
        }
    }
}

#[test]
fn restart_marker_exposes_corruption_in_the_last_frame() {
    let (disk, _) = create_wal_disk();
    let (name, position) = find_bytes(&disk, "wal", &format_value(OTHER_GROUP, 4));
    disk.flip_bit(&name, position);
    assert_eq!(open_without_checkpoints(&disk).list_disk_statuses(), [Intact, RolledBack]);
}

#[test]
fn disk_status_survives_a_process_crash() {
    let (disk, [mut log, _]) = create_wal_disk();
    let old_image = disk.save_image();
    let mut node = open_without_checkpoints(&disk);
    assert_eq!(node.list_disk_statuses(), [Intact; 2]);
    node.put_keys(GROUP, &mut log, [1]);
    for (expected_status, is_reboot) in [(Unverified, true), (RolledBack, false)] {
        if is_reboot {
            disk.lose_power(0)
        } else {
            disk.restore_image(old_image.clone())
        }
        // A crash before the first flush, one after it, and one after a checkpoint.
        assert_eq!(open_without_checkpoints(&disk).list_disk_statuses(), [expected_status; 2]);
        for run in [TestNode::run_jobs, TestNode::run_checkpoint] {
            let mut node = open_without_checkpoints(&disk);
            assert_eq!(node.list_disk_statuses(), [expected_status; 2]);
            run(&mut node);
        }
        let mut node = open_without_checkpoints(&disk);
        node.storage.save_hard_state(GROUP, Bytes::new()).unwrap();
        node.run_jobs();
        assert_eq!(open_without_checkpoints(&disk).list_disk_statuses(), [Intact, expected_status]);
    }
}

#[test]
fn marker_of_an_old_copy_that_has_run_makes_no_start_of_the_current_disk_old() {
    let (disk, [mut log, _]) = create_wal_disk();
    let old_image = disk.save_image();
    open_without_checkpoints(&disk).put_keys(GROUP, &mut log.clone(), [1]);
    let current_image = disk.save_image();
    disk.restore_image(old_image);
    open_without_checkpoints(&disk).put_keys(GROUP, &mut log, 0..10);
    disk.restore_image(current_image);
    // Each process exits before its first flush.
    for _ in 0..3 {
        assert_eq!(open_without_checkpoints(&disk).list_disk_statuses(), [Unverified; 2]);
    }
}

#[test]
fn crash_between_a_flush_and_the_marker_update_leaves_the_disk_intact() {
    let (disk, [mut log, _]) = create_wal_disk();
    let mut node = open_without_checkpoints(&disk);
    // The write and the flush succeed.
    disk.limit_operations(Some(2));
    node.put_keys(GROUP, &mut log, [1]);
    disk.limit_operations(None);
    let node = open_without_checkpoints(&disk);
    assert_eq!(node.list_disk_statuses(), [Intact; 2]);
    assert_eq!(node.get_last_index(GROUP), log.get_last_index());
}

#[test]
fn failed_flush_is_never_reported_as_durable() {
    let (disk, [mut log, _]) = create_wal_disk();
    let (faults, expected_last_index) = (Arc::new(DiskFaults::default()), log.get_last_index());
    let file_system = Arc::new(FaultyFileSystem::new(Arc::new(disk.clone()), faults.clone()));
    let mut node = TestNode::try_open(file_system, StorageConfig::default(), 0, u64::MAX).unwrap();
    faults.fail_next_wal_flush();
    node.put_keys(GROUP, &mut log, [1, 2, 3]);
    node.run_for(Duration::from_secs(10));
    assert!(matches!(node.events.make_contiguous(), [Event::Failed { cause }] if cause.contains("flush of the WAL")));
    let node = open_without_checkpoints(&disk);
    assert_eq!((node.get_last_index(GROUP), node.list_disk_statuses()), (expected_last_index, vec![Intact; 2]));
}

#[test]
fn full_disk_stalls_writes_across_a_restart_and_recovers() {
    let disk = SimulatedFileSystem::default();
    let mut node = TestNode::open(&disk);
    let mut log = node.create_group(GROUP);
    node.put_keys(GROUP, &mut log, 0..50);
    disk.set_capacity(Some(disk.get_used_bytes()));
    let mut previous_sequences = Vec::new();
    // These are more than the reserve file has space for.
    for key_number in 0..1000 {
        // The entry is the next record of the WAL.
        previous_sequences.push(node.storage.get_last_sequence());
        node.put_keys(GROUP, &mut log, [key_number]);
    }
    let durable_sequence = node.storage.get_durable_sequence();
    let unflushed_count = previous_sequences.iter().filter(|sequence| **sequence >= durable_sequence).count();
    let durable_length = log.entries.len() - unflushed_count;
    assert!(node.storage.get_pressure().is_disk_full && durable_length < log.entries.len());
    assert!(node.events.iter().all(|event| matches!(event, Event::Durable(_))));

    let mut node = TestNode::open(&disk);
    assert!(node.storage.get_pressure().is_disk_full);
    assert_eq!((node.get_last_index(GROUP).0 as usize, node.list_disk_statuses()), (durable_length, vec![Intact]));
    log.entries.truncate(durable_length);
    node.put_keys(GROUP, &mut log, 0..100);
    disk.set_capacity(None);
    node.run_for(Duration::from_secs(2));
    assert!(!node.storage.get_pressure().is_disk_full);
    assert_eq!(node.storage.get_durable_sequence(), node.storage.get_last_sequence());
    let mut node = TestNode::open(&disk);
    node.storage.commit(GROUP, log.get_last_index()).unwrap();
    node.verify_group(GROUP, &log);
}

#[test]
fn missing_wal_file_makes_the_replicas_old() {
    let (disk, _) = create_wal_disk();
    let mut node = open_without_checkpoints(&disk);
    node.run_checkpoint();
    node.storage.save_hard_state(GROUP, Bytes::from_static(b"vote")).unwrap();
    node.run_jobs();
    disk.remove_file(&find_bytes(&disk, "wal", b"vote").0).unwrap();
    assert_eq!(open_without_checkpoints(&disk).list_disk_statuses(), [RolledBack; 2]);
}

#[test]
fn damaged_key_index_is_rebuilt_from_the_log() {
    let disk = SimulatedFileSystem::default();
    let mut node = TestNode::open(&disk);
    let mut log = node.create_group(GROUP);
    node.put_keys(GROUP, &mut log, 0..200);
    node.trim_group(GROUP, &mut log, 100);
    // A segment has values, or is the only entry of its checkpoint: the trim, in a file of 35 bytes and padding.
    let is_index_file = |name: &str, contents: &[u8]| {
        name.ends_with("data")
            && !contents.windows(6).any(|window| window == b"value-")
            && contents[35..].iter().any(|byte| *byte != 0)
    };
    disk.save_image()
        .0
        .iter()
        .filter(|(name, contents)| is_index_file(name, contents))
        .for_each(|(name, _)| assert!(disk.flip_bit(name, 0)));
    node.verify_group(GROUP, &log);
    assert_eq!((node.get_metric("detected_damage"), node.get_metric("index_rebuilds")), (1, 0));
}

#[test]
fn damaged_segment_is_reported_and_never_served() {
    let disk = SimulatedFileSystem::default();
    let mut node = TestNode::open(&disk);
    let mut log = node.create_group(GROUP);
    node.put_keys(GROUP, &mut log, 0..100);
    node.run_checkpoint();
    let (name, position) = find_bytes(&disk, "data", &format_value(GROUP, 10));
    disk.flip_bit(&name, position);
    assert!(matches!(node.read_keys(GROUP, &[format_key(10)], ALL_VALUES), Err(StorageError::Damaged { .. })));
    assert!(node.events.iter().any(|event| matches!(event, Event::RepairNeeded { group_id: GROUP })));
    let other_record = node.read_keys(GROUP, &[format_key(20)], ALL_VALUES).unwrap().remove(0);
    assert_eq!(other_record.unwrap().value, format_value(GROUP, 20));
}

#[test]
fn scrub_leaves_a_group_that_grows_faster_than_it_reads() {
    let disk = SimulatedFileSystem::default();
    let config = StorageConfig { scrub_bytes_per_second: 64 << 10, ..StorageConfig::new_for_simulation() };
    let mut node = TestNode::open_with_config(&disk, config, 0);
    let [mut log, mut growing_log] = [GROUP, OTHER_GROUP].map(|group_id| node.create_group(group_id));
    node.put_keys(GROUP, &mut log, 0..50);
    node.run_checkpoint();
    for round in 0..3000 {
        node.commit_entry(OTHER_GROUP, growing_log.push_records(&[(Vec::new(), Some(vec![1; 1000]))], None));
        if round == 500 {
            let (name, position) = find_bytes(&disk, "data", &format_value(GROUP, 7));
            disk.flip_bit(&name, position);
        }
    }
    assert!(node.storage.is_damaged(GROUP));
}

#[test]
fn corrupt_header_of_the_last_frame_costs_no_entry_beside_a_restart_marker() {
    let (disk, [_, log]) = create_wal_disk();
    let (name, record_position) = find_bytes(&disk, "wal", &format_value(OTHER_GROUP, 4));
    let contents = &disk.save_image().0[&name];
    disk.flip_bit(&name, contents[..record_position].windows(8).rposition(|bytes| bytes == &contents[..8]).unwrap());
    for _ in 0..3 {
        let mut node = open_without_checkpoints(&disk);
        assert_eq!(node.get_last_index(OTHER_GROUP), log.get_last_index());
        assert_eq!(node.list_disk_statuses(), [Unverified; 2]);
        node.run_jobs();
    }
}
