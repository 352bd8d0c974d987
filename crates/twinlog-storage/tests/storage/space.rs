//! Disks of a limited size, and state syncs that cannot advance.

use std::{ops::ControlFlow, sync::Arc, time::Duration};

use bytes::Bytes;
use twinlog_consensus::{Entry, GroupId, LogIndex, NodeId};
use twinlog_state_machine::{CommandEncoder, RecordRef};
use twinlog_storage::{
    Event, FileSystem, Job, OfflineReader, PAGE_BYTES, SimulatedFileSystem, StateSyncOutcome, StorageConfig,
};

use crate::model::{ModelLog, create_idempotent_result};
use crate::node::{GROUP, OTHER_GROUP, TestNode, find_bytes, format_key, format_value};
use crate::node_pair::NodePair;

pub const MIN_FREE_BYTES: u64 = 128 << 10;
pub const MAX_SMALL_MANIFEST_BYTES: u64 = 4 * PAGE_BYTES as u64;

fn open_node(disk: &SimulatedFileSystem) -> TestNode {
    let config = StorageConfig { min_free_disk_bytes: MIN_FREE_BYTES, ..StorageConfig::new_for_simulation() };
    TestNode::open_with_config(disk, config, 0)
}

pub fn count_manifest_bytes(disk: &SimulatedFileSystem) -> u64 {
    disk.list_files().unwrap().iter().filter(|(name, _)| name.contains("manifest")).map(|(_, size)| size).sum()
}

pub fn set_free_bytes(disk: &SimulatedFileSystem, free_bytes: u64) {
    disk.set_capacity(Some(disk.get_used_bytes() + free_bytes));
}

#[test]
fn full_disk_needs_a_margin_to_have_space_again() {
    let disk = SimulatedFileSystem::default();
    let mut node = open_node(&disk);
    node.create_group(GROUP);
    node.run_checkpoint();
    let steps = [
        (MIN_FREE_BYTES + (12 << 10), false),
        (0, true),
        (MIN_FREE_BYTES + (12 << 10), true),
        (2 * MIN_FREE_BYTES, false),
    ];
    for (free_bytes, is_full) in steps {
        // The second round follows the deletion of files that a full disk causes.
        for _ in 0..2 {
            set_free_bytes(&disk, free_bytes);
            node.run_for(Duration::from_secs(5));
            assert_eq!(node.storage.get_pressure().is_disk_full, is_full, "{free_bytes} free bytes");
        }
    }
    assert!(disk.list_files().unwrap().iter().any(|(name, size)| name == "reserve" && *size > 0));
}

#[test]
fn trim_frees_space_after_another_program_has_repeatedly_taken_all_free_space() {
    let disk = SimulatedFileSystem::default();
    let mut node = open_node(&disk);
    let mut log = node.create_group(GROUP);
    for _ in 0..200 {
        node.put_keys(GROUP, &mut log, [1; 100]);
    }
    node.run_checkpoint();
    node.run_for(Duration::from_secs(5));
    for _ in 0..5 {
        set_free_bytes(&disk, 0);
        node.run_for(Duration::from_secs(5));
    }
    set_free_bytes(&disk, 0);
    assert!(node.storage.get_pressure().is_disk_full);

    let trim = CommandEncoder::default().encode_trim(log.get_next_offset());
    node.commit_entry(GROUP, log.push_command(trim));
    node.run_for(Duration::from_secs(60));
    assert!(!node.storage.get_pressure().is_disk_full);
    node.verify_group(GROUP, &log);
}

#[test]
fn trim_frees_records_that_are_only_in_the_wal() {
    // Without a flush in between, all records are in one WAL file.
    for flushes_each_record in [true, false] {
        let disk = SimulatedFileSystem::default();
        let config = StorageConfig {
            min_free_disk_bytes: MIN_FREE_BYTES,
            checkpoint_bytes: 2 << 20,
            ..StorageConfig::new_for_simulation()
        };
        let mut node = TestNode::open_with_config(&disk, config.clone(), 0);
        let mut log = node.create_group(GROUP);
        for number in 0..600 {
            let value = (number != 599).then(|| vec![number as u8; 1000]);
            let entry = log.push_records(&[(format_key(number % 3), value)], None);
            node.storage.append_entries(GROUP, &[entry]).unwrap();
            if flushes_each_record {
                node.run_for(Duration::from_millis(10));
            }
        }
        node.run_for(Duration::from_secs(2));
        let mut node = TestNode::open_with_config(&disk, config.clone(), 0);
        set_free_bytes(&disk, 0);
        node.storage.commit(GROUP, log.get_last_index()).unwrap();
        node.run_for(Duration::from_secs(10));
        assert!(node.storage.get_pressure().is_disk_full && node.get_metric("segment_bytes") == 0);

        node.trim_group(GROUP, &mut log, 598);
        node.run_for(Duration::from_secs(30));
        assert!(!node.storage.get_pressure().is_disk_full, "{:?}", disk.list_files());
        node.verify_group(GROUP, &log);
        disk.lose_power(0);
        TestNode::open_with_config(&disk, config, 0).verify_group_from(GROUP, &log, 598);
    }
}

#[test]
fn reserve_outlasts_small_writes_and_a_blocked_checkpoint_without_a_trim() {
    let disk = SimulatedFileSystem::default();
    let config =
        StorageConfig { checkpoint_bytes: 2 << 20, segment_bytes: 256 << 10, ..StorageConfig::new_for_simulation() };
    let mut node = TestNode::open_with_config(&disk, config.clone(), 0);
    let mut log = node.create_group(GROUP);
    // The first WAL file is far larger than the entries of it that are in no segment.
    for value_bytes in [1_000_000, 100_000, 100_000] {
        node.commit_entry(GROUP, log.push_records(&[(format_key(0), Some(vec![0; value_bytes]))], None));
        if value_bytes > 100_000 {
            node.storage.remove_replica(GROUP).unwrap();
            log = node.create_group(GROUP);
        }
    }
    node.run_for(Duration::from_millis(900));
    let mut node = TestNode::open_with_config(&disk, config, 0);
    let get_reserve_bytes =
        || disk.list_files().unwrap().iter().find(|(name, _)| name == "reserve").map_or(0, |file| file.1);
    let initial_bytes = get_reserve_bytes();
    for _ in 0..10 {
        set_free_bytes(&disk, 0);
        node.storage.save_hard_state(GROUP, vec![0; PAGE_BYTES].into()).unwrap();
        node.run_for(Duration::from_secs(3));
    }
    assert_eq!(node.storage.get_durable_sequence(), node.storage.get_last_sequence());
    assert!((initial_bytes / 2..initial_bytes).contains(&get_reserve_bytes()), "{}", get_reserve_bytes());
}

/// Runs all other jobs until one named `name` is due, and returns that.
fn take_job(node: &mut TestNode, name: &str) -> Job {
    for _ in 0..10_000 {
        node.storage.poll_jobs(node.now, &mut node.jobs);
        if let Some(position) = node.jobs.iter().position(|job| job.get_name() == name) {
            return node.jobs.remove(position);
        }
        node.jobs.drain(..).for_each(|job| node.storage.complete_job(job.run()));
        node.now = node.now + Duration::from_millis(10);
    }
    panic!("no job is named {name}");
}

#[test]
fn wal_file_that_is_replaced_by_a_smaller_one_during_a_check_is_not_lost() {
    let disk = SimulatedFileSystem::default();
    let config = StorageConfig {
        checkpoint_bytes: 2 << 20,
        max_wal_file_bytes: 16 << 10,
        ..StorageConfig::new_for_simulation()
    };
    let mut node = TestNode::open_with_config(&disk, config, 0);
    let mut log = node.create_group(GROUP);
    node.put_keys(GROUP, &mut log, 0..300);
    let check_job = take_job(&mut node, "check files");
    set_free_bytes(&disk, 0);
    let deletion_result = take_job(&mut node, "delete WAL file").run();
    let check_result = check_job.run();
    node.storage.complete_job(deletion_result);
    disk.set_capacity(None);
    node.put_keys(GROUP, &mut log, 0..150);
    node.storage.complete_job(check_result);
    node.run_jobs();
    assert!(!node.events.iter().any(|event| matches!(event, Event::RepairNeeded { .. })));
}

#[test]
fn receiver_without_space_compacts_the_entries_that_it_holds_for_a_peer() {
    let config = StorageConfig { min_free_disk_bytes: MIN_FREE_BYTES, ..StorageConfig::new_for_simulation() };
    let mut pair = NodePair::new(300, config);
    let receiver = &mut pair.nodes[1];
    let mut other_log = receiver.create_group(OTHER_GROUP);
    receiver.put_keys(OTHER_GROUP, &mut other_log, [1; 2000]);
    receiver.storage.read_entries(OTHER_GROUP, LogIndex(1), 1000, &mut Vec::new()).unwrap();
    receiver.trim_group(OTHER_GROUP, &mut other_log, 2000);
    set_free_bytes(&pair.disks[1], MIN_FREE_BYTES + (40 << 10));
    pair.run_rounds(100);
    pair.start_state_sync();
    pair.run_rounds(300);
    assert_eq!(pair.outcomes.pop(), Some(StateSyncOutcome::Failed));
    pair.sync_snapshot();
}

#[test]
fn manifest_does_not_keep_the_memtable_of_a_quarantined_replica() {
    let disk = SimulatedFileSystem::default();
    let config = StorageConfig { checkpoint_bytes: 2 << 20, ..StorageConfig::new_for_simulation() };
    let mut node = TestNode::open_with_config(&disk, config, 0);
    let mut log = node.create_group(GROUP);
    node.put_keys(GROUP, &mut log, 0..1000);
    assert_eq!(node.get_metric("segment_bytes"), 0);
    node.storage.quarantine_replica(GROUP).unwrap();
    node.run_for(Duration::from_secs(5));
    assert!(count_manifest_bytes(&disk) <= MAX_SMALL_MANIFEST_BYTES);

    disk.lose_power(0);
    TestNode::open(&disk).run_checkpoint();
    let mut entries = Vec::new();
    let collect_entry = |entry: &Entry| {
        entries.push(entry.clone());
        ControlFlow::Continue(())
    };
    OfflineReader::open(Arc::new(disk))
        .unwrap()
        .visit_quarantined_entries(GROUP, 0, LogIndex(1), collect_entry)
        .unwrap();
    assert_eq!(entries, log.entries);
}

#[test]
fn manifest_drops_a_large_entry_soon_after_its_commit() {
    let disk = SimulatedFileSystem::default();
    let config = StorageConfig { checkpoint_bytes: 2 << 20, ..StorageConfig::new_for_simulation() };
    let mut node = TestNode::open_with_config(&disk, config, 0);
    let mut log = node.create_group(GROUP);
    let entry = log.push_records(&[(format_key(0), Some(vec![0; 500_000]))], None);
    node.storage.append_entries(GROUP, &[entry]).unwrap();
    node.run_checkpoint();
    assert!(count_manifest_bytes(&disk) > 500_000);
    node.storage.commit(GROUP, log.get_last_index()).unwrap();
    node.run_for(Duration::from_secs(5));
    assert!(count_manifest_bytes(&disk) <= MAX_SMALL_MANIFEST_BYTES);
}

#[test]
fn trim_frees_shared_files_whose_live_records_exceed_the_free_space() {
    let disk = SimulatedFileSystem::default();
    let config = StorageConfig {
        min_free_disk_bytes: MIN_FREE_BYTES,
        // Each checkpoint writes one file for all groups, and no merge separates them.
        checkpoint_bytes: 64 << 10,
        segment_bytes: 64 << 10,
        segment_merge_count: 1024,
        ..StorageConfig::new_for_simulation()
    };
    let mut node = TestNode::open_with_config(&disk, config, 0);
    let mut logs: Vec<_> = (0..16).map(|group| node.create_group(GroupId(group))).collect();
    for round in 0..60 {
        for (group, log) in (0..).zip(&mut logs) {
            // Two of five records stay the latest of their keys.
            node.put_keys(GroupId(group), log, [0, 0, 0, 2 * round + 1, 2 * round + 2]);
        }
    }
    node.run_checkpoint();
    set_free_bytes(&disk, 0);
    node.run_for(Duration::from_secs(1));
    assert!(node.storage.get_pressure().is_disk_full);

    for (group, log) in (0..).zip(&mut logs) {
        let trim = CommandEncoder::default().encode_trim(log.get_next_offset());
        node.commit_entry(GroupId(group), log.push_command(trim));
    }
    node.run_for(Duration::from_secs(60));
    assert!(!node.storage.get_pressure().is_disk_full);
    (0..).zip(&logs).for_each(|(group, log)| node.verify_group(GroupId(group), log));
}

#[test]
fn state_sync_to_a_receiver_that_only_answers_probes_ends_and_releases_compaction() {
    let mut sender = TestNode::open(&SimulatedFileSystem::default());
    let mut log = sender.create_group(GROUP);
    sender.put_keys(GROUP, &mut log, [1; 1000]);
    sender.run_checkpoint();
    let receiver_disk = SimulatedFileSystem::default();
    let mut receiver = TestNode::open_with_config(&receiver_disk, StorageConfig::new_for_simulation(), 1);
    receiver.storage.create_replica(GROUP, Bytes::new()).unwrap();
    sender.storage.start_state_sync(GROUP, NodeId(1), Bytes::new()).unwrap();
    let end_offset = log.get_next_offset();
    sender.trim_group(GROUP, &mut log, end_offset);

    let mut outcomes = Vec::new();
    for _ in 0..800 {
        sender.run_for(Duration::from_millis(100));
        for event in std::mem::take(&mut sender.events) {
            match event {
                Event::SendStateSyncMessage { message, .. } => {
                    receiver.storage.handle_state_sync_message(NodeId(0), message).unwrap()
                }
                Event::StateSyncEnded { outcome, .. } => outcomes.push(outcome),
                _ => {}
            }
        }
        // The receiver's jobs never run.
        receiver.storage.poll_jobs(sender.now, &mut receiver.jobs);
        while let Some(event) = receiver.storage.poll_event() {
            if let Event::SendStateSyncMessage { message, .. } = event {
                sender.storage.handle_state_sync_message(NodeId(1), message).unwrap();
            }
        }
    }
    assert_eq!(outcomes, [StateSyncOutcome::Failed]);
    assert!(sender.get_metric("segment_bytes") < 1000);
}

#[test]
fn receiver_that_is_not_full_refuses_a_snapshot_while_it_cannot_request_a_chunk() {
    let config =
        StorageConfig { min_free_disk_bytes: 4096, segment_bytes: 256 << 10, ..StorageConfig::new_for_simulation() };
    let mut pair = NodePair::new(100, config);
    pair.run_rounds(100);
    set_free_bytes(&pair.disks[1], 128 << 10);
    pair.run_rounds(100);
    assert!(!pair.nodes[1].storage.get_pressure().is_disk_full);

    pair.start_state_sync();
    pair.run_rounds(200);
    assert_eq!(pair.outcomes.pop(), Some(StateSyncOutcome::Failed));
    assert!(pair.nodes[1].storage.lacks_space_for_snapshot(GROUP));

    pair.disks[1].set_capacity(None);
    pair.run_rounds(100);
    pair.sync_snapshot();
}

#[test]
fn stored_bytes_include_the_padding_of_data_files() {
    let mut pair = NodePair::new(300, StorageConfig { segment_bytes: 2 << 10, ..StorageConfig::new_for_simulation() });
    pair.sync_snapshot();
    pair.run_rounds(1000);
    for (disk, node) in pair.disks.iter().zip(&pair.nodes) {
        let files = disk.list_files().unwrap();
        let file_bytes: u64 = files.iter().filter(|(name, _)| name.ends_with(".data")).map(|(_, size)| size).sum();
        let storage = &node.storage;
        let stored_bytes = storage.get_stored_bytes(storage.get_log(GROUP).unwrap());
        assert!(stored_bytes.abs_diff(file_bytes) < file_bytes / 8, "{stored_bytes} bytes for files of {file_bytes}");
    }
}

#[test]
fn trim_frees_space_although_min_free_disk_bytes_is_below_two_manifests() {
    for free_page_count in (0..40).step_by(2) {
        let disk = SimulatedFileSystem::default();
        let config = StorageConfig { min_free_disk_bytes: 0, ..StorageConfig::new_for_simulation() };
        let mut node = TestNode::open_with_config(&disk, config, 0);
        for group in 100..164 {
            node.storage.create_replica(GroupId(group), Bytes::from(vec![1; 500])).unwrap();
        }
        let mut log = node.create_group(GROUP);
        for number in 0..300 {
            node.commit_entry(GROUP, log.push_records(&[(format_key(number % 3), Some(vec![1; 1000]))], None));
        }
        node.run_checkpoint();
        node.run_for(Duration::from_secs(5));
        assert!(count_manifest_bytes(&disk) > MAX_SMALL_MANIFEST_BYTES && node.get_metric("segment_bytes") > 300_000);

        set_free_bytes(&disk, free_page_count * PAGE_BYTES as u64);
        node.trim_group(GROUP, &mut log, 300);
        node.run_for(Duration::from_secs(30));
        assert!(node.get_metric("segment_bytes") < 30_000, "{free_page_count} free pages: {:?}", disk.list_files());
        assert!(!node.storage.get_pressure().is_disk_full, "{free_page_count} free pages");
    }
}

#[test]
fn trim_frees_records_that_were_unapplied_when_the_checkpoint_started() {
    let disk = SimulatedFileSystem::default();
    let config = StorageConfig {
        min_free_disk_bytes: MIN_FREE_BYTES,
        checkpoint_bytes: 2 << 20,
        ..StorageConfig::new_for_simulation()
    };
    let mut node = TestNode::open_with_config(&disk, config.clone(), 0);
    let mut log = node.create_group(GROUP);
    for number in 0..600 {
        let entry = log.push_records(&[(format_key(number % 3), Some(vec![number as u8; 1000]))], None);
        node.storage.append_entries(GROUP, &[entry]).unwrap();
        node.run_for(Duration::from_millis(10));
    }
    node.storage.commit(GROUP, LogIndex(10)).unwrap();
    node.run_for(Duration::from_secs(2));
    set_free_bytes(&disk, 0);
    node.run_for(Duration::from_secs(10));
    assert!(node.storage.get_pressure().is_disk_full && node.get_metric("segment_bytes") == 0);

    node.trim_group(GROUP, &mut log, 598);
    node.run_for(Duration::from_secs(30));
    assert!(!node.storage.get_pressure().is_disk_full, "{:?}", disk.list_files());
    node.verify_group(GROUP, &log);
    disk.lose_power(0);
    TestNode::open_with_config(&disk, config, 0).verify_group_from(GROUP, &log, 598);
}

#[test]
fn wal_file_whose_creation_was_interrupted_is_completed_before_its_use() {
    let disk = SimulatedFileSystem::default();
    let mut node = open_node(&disk);
    let mut log = node.create_group(GROUP);
    node.run_for(Duration::from_secs(2));
    let get_last_wal_file =
        || disk.list_files().unwrap().into_iter().rfind(|(name, _)| name.ends_with(".wal")).unwrap();
    let (name, size) = get_last_wal_file();
    disk.open_file(&name, twinlog_storage::OpenMode::Create).unwrap();

    let mut node = open_node(&disk);
    node.commit_entry(GROUP, log.push_records(&[(format_key(0), Some(vec![1]))], None));
    node.run_for(Duration::from_secs(2));
    disk.lose_power(0);
    assert_eq!(get_last_wal_file(), (name, size));
}

#[test]
fn checkpoint_of_a_trimmed_tombstone_during_a_full_pass_does_not_revive_its_key() {
    let config = StorageConfig {
        min_free_disk_bytes: MIN_FREE_BYTES,
        checkpoint_bytes: 2 << 20,
        ..StorageConfig::new_for_simulation()
    };
    let mut pair = NodePair::new(300, config);
    let (node, log) = (&mut pair.nodes[0], &mut pair.log);
    let get_compacted_offset = |node: &TestNode| node.storage.get_log(GROUP).unwrap().get_compacted_offset();
    node.trim_group(GROUP, log, 300);
    node.put_keys(GROUP, log, 300..600);
    node.run_checkpoint();
    // The compaction of these records doubles the retained ones, so a full pass follows it.
    node.commit_entry(GROUP, log.push_command(CommandEncoder::default().encode_trim(600)));
    let mut step = take_job(node, "rewrite segments");
    while get_compacted_offset(node) < 600 {
        node.storage.complete_job(step.run());
        step = take_job(node, "rewrite segments");
    }

    set_free_bytes(&pair.disks[0], MIN_FREE_BYTES * 3 / 4);
    node.run_for(Duration::from_secs(5));
    set_free_bytes(&pair.disks[0], MIN_FREE_BYTES * 3 / 4);
    node.put_keys(GROUP, log, [1; 3]);
    node.commit_entry(GROUP, log.push_records(&[(format_key(0), None)], None));
    node.trim_group(GROUP, log, 604);
    assert_eq!(get_compacted_offset(node), 604);

    pair.disks[0].set_capacity(None);
    node.storage.complete_job(step.run());
    node.run_for(Duration::from_secs(10));
    pair.sync_snapshot();
}

/// Returns a node whose trimmed segments retain large values of deleted keys.
fn open_with_deleted_values(disk: &SimulatedFileSystem) -> (TestNode, ModelLog) {
    let mut node = open_node(disk);
    let mut log = node.create_group(GROUP);
    node.put_keys(GROUP, &mut log, 0..500);
    for value in [Some(vec![1; 7000]), None] {
        for number in 1000..1030 {
            node.commit_entry(GROUP, log.push_records(&[(format_key(number), value.clone())], None));
        }
        let end_offset = log.get_next_offset();
        node.trim_group(GROUP, &mut log, end_offset);
    }
    (node, log)
}

#[test]
fn restart_continues_the_trim_of_a_disk_without_free_space() {
    let disk = SimulatedFileSystem::default();
    let (mut node, log) = open_with_deleted_values(&disk);
    // Another program takes the space of each file that the node deletes.
    for _ in 0..3000 {
        node.now = node.now + Duration::from_millis(1);
        node.storage.poll_jobs(node.now, &mut node.jobs);
        for job in std::mem::take(&mut node.jobs) {
            set_free_bytes(&disk, 0);
            node.storage.complete_job(job.run());
        }
    }
    let mut node = open_node(&disk);
    node.run_for(Duration::from_secs(60));
    assert!(
        node.get_metric("segment_bytes") < 100_000 && !node.storage.get_pressure().is_disk_full,
        "{:?}",
        disk.list_files()
    );
    node.verify_group(GROUP, &log);
}

#[test]
fn full_disk_frees_large_retained_values_that_were_deleted() {
    let disk = SimulatedFileSystem::default();
    let (mut node, log) = open_with_deleted_values(&disk);
    set_free_bytes(&disk, MIN_FREE_BYTES * 3 / 4);
    node.run_for(Duration::from_secs(30));
    assert!(node.get_metric("segment_bytes") < 100_000 && !node.storage.get_pressure().is_disk_full);
    node.verify_group(GROUP, &log);
}

#[test]
fn key_index_that_does_not_fit_twice_blocks_no_trim_of_another_group() {
    let disk = SimulatedFileSystem::default();
    let config =
        StorageConfig { segment_bytes: 32 << 10, scrub_bytes_per_second: 0, ..StorageConfig::new_for_simulation() };
    let mut node = TestNode::open_with_config(&disk, StorageConfig { min_free_disk_bytes: 2 << 20, ..config }, 0);
    let [mut log, mut other_log] = [GROUP, OTHER_GROUP].map(|group_id| node.create_group(group_id));
    for batch in 0..210 {
        let keys: Vec<_> = (100 * batch..100 * (batch + 1)).map(format_key).collect();
        let (value, expires) = if batch < 100 { (&[1; 30][..], false) } else { (&[][..], true) };
        let records = keys.iter().map(|key| RecordRef { key, value, expires, ..RecordRef::default() });
        node.commit_entry(GROUP, log.push_append(Some(create_idempotent_result(&keys[0])), records));
        node.commit_entry(OTHER_GROUP, other_log.push_records(&[(format_key(0), Some(vec![1; 15_000]))], None));
    }
    node.run_checkpoint();
    set_free_bytes(&disk, 200 << 10);
    node.trim_group(GROUP, &mut log, 21_000);
    node.run_for(Duration::from_secs(60));
    node.trim_group(OTHER_GROUP, &mut other_log, 210);
    node.run_for(Duration::from_secs(120));
    assert!(!node.storage.get_pressure().is_disk_full);
}

#[test]
fn full_disk_leaves_an_oversized_wal_file_with_one_flush() {
    let disk = SimulatedFileSystem::default();
    let mut node = open_node(&disk);
    let mut log = node.create_group(GROUP);
    node.commit_entry(GROUP, log.push_records(&[(format_key(0), Some(vec![1; 200_000]))], None));
    node.run_checkpoint();
    let get_file_bytes = |name: &str| disk.save_image().0.get(name).map_or(0, Vec::len);
    // The file that has grown is recycled.
    let name = loop {
        node.put_keys(GROUP, &mut log, [0]);
        let (name, position) = find_bytes(&disk, ".wal", &format_value(GROUP, log.get_next_offset() - 1));
        if get_file_bytes(&name) > position + 150_000 {
            break name;
        }
    };
    let initial_flush_count = node.get_metric("wal_flushes");
    set_free_bytes(&disk, MIN_FREE_BYTES * 3 / 4);
    node.run_for(Duration::from_secs(10));
    let flush_count = node.get_metric("wal_flushes") - initial_flush_count;
    assert!(flush_count < 10, "{flush_count} flushes");
    assert_eq!(get_file_bytes(&name), 0);
}

#[test]
fn node_starts_on_a_full_copy_on_write_file_system() {
    let disk = SimulatedFileSystem::default();
    let mut node = open_node(&disk);
    let mut log = node.create_group(GROUP);
    node.put_keys(GROUP, &mut log, 0..100);
    disk.enable_copy_on_write();
    set_free_bytes(&disk, 0);
    let mut node = open_node(&disk);
    node.storage.commit(GROUP, log.get_last_index()).unwrap();
    node.verify_group(GROUP, &log);
    assert!(!disk.save_image().0.contains_key("reserve"), "btrfs frees no space for a partial truncation");
}
