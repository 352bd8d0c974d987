//! Trims, retention, and the bounds on disk space and memory.

use std::sync::Arc;
use std::time::Duration;

use twinlog_consensus::GroupId;
use twinlog_state_machine::{CommandEncoder, RecordRef};
use twinlog_storage::{
    ClusterVersion, FileSystem, ReadLimits, RetentionLimits, SimulatedFileSystem, StorageConfig, StorageError,
};

use crate::model::{create_header, create_idempotent_result};
use crate::node::{ALL_VALUES, GROUP, OTHER_GROUP, TestNode, format_key};
use crate::node_pair::NodePair;
use crate::tails::count_file_bytes;

fn sum_file_sizes(disk: &SimulatedFileSystem, extension: &str) -> u64 {
    disk.list_files().unwrap().iter().filter(|(name, _)| name.ends_with(extension)).map(|(_, size)| size).sum()
}

#[test]
fn trim_frees_disk_space_and_keeps_latest_records() {
    let disk = SimulatedFileSystem::default();
    let mut node = TestNode::open(&disk);
    let mut log = node.create_group(GROUP);
    node.put_keys(GROUP, &mut log, (100..110).chain((0..2000).map(|number| number % 10)));
    let untrimmed_bytes = sum_file_sizes(&disk, "data");
    node.trim_group(GROUP, &mut log, 2005);
    assert!(sum_file_sizes(&disk, "data") < untrimmed_bytes / 10);
    let result = node.read_records(GROUP, 2004, ReadLimits { max_records: 1, max_bytes: 1 });
    assert_eq!(
        result,
        Err(StorageError::OffsetOutOfRange { group_id: GROUP, offset: 2004, start_offset: 2005, end_offset: 2010 })
    );
    node.verify_group(GROUP, &log);
    disk.lose_power(0);
    TestNode::open(&disk).verify_group(GROUP, &log);
}

#[test]
fn trim_makes_room_on_a_full_disk() {
    // The boot ID seeds the jitter of checkpoints, and so decides how many WAL files remain for reuse.
    for boot_id in 1..=40 {
        check_trim_on_full_disk(boot_id);
    }
}

fn check_trim_on_full_disk(boot_id: u64) {
    let disk = SimulatedFileSystem::default();
    disk.set_capacity(Some(400 << 10));
    let config = StorageConfig { min_free_disk_bytes: 80 << 10, ..StorageConfig::new_for_simulation() };
    let mut node =
        TestNode::try_open_at_version(Arc::new(disk.clone()), config, 0, boot_id, ClusterVersion::NEWEST).unwrap();
    let mut log = node.create_group(GROUP);
    while !node.storage.get_pressure().is_disk_full {
        node.put_keys(GROUP, &mut log, 0..10);
    }
    let end_offset = log.get_next_offset();
    node.trim_group(GROUP, &mut log, end_offset);
    node.run_for(Duration::from_secs(5));
    let files = disk.list_files().unwrap();
    let wal_bytes = count_file_bytes(&disk, ".wal");
    let other_bytes = disk.get_used_bytes() - wal_bytes - count_file_bytes(&disk, "reserve");
    let description = format!("boot_id {boot_id}: {files:?}");
    assert!(!node.storage.get_pressure().is_disk_full, "{description}");
    assert!(other_bytes < 40 << 10 && other_bytes + wal_bytes / 2 < 68 << 10, "{description}");
    assert!(node.get_metric("segment_bytes") < 2 << 10, "more than the 10 latest records remain: {description}");
    node.verify_group(GROUP, &log);
}

#[test]
fn deleted_keys_and_their_tombstones_leave_the_disk() {
    let disk = SimulatedFileSystem::default();
    let mut node = TestNode::open(&disk);
    let mut log = node.create_group(GROUP);
    node.put_keys(GROUP, &mut log, 0..200);
    node.trim_group(GROUP, &mut log, 200);
    (0..200).for_each(|number| node.commit_entry(GROUP, log.push_records(&[(format_key(number), None)], None)));
    node.trim_group(GROUP, &mut log, 400);
    assert_eq!(node.get_metric("segment_bytes"), 39, "only the header of the last trimmed append remains");
    node.verify_group(GROUP, &log);
}

#[test]
fn trim_inside_an_append_ends() {
    let mut node = TestNode::open(&SimulatedFileSystem::default());
    let mut log = node.create_group(GROUP);
    node.commit_entry(GROUP, log.push_records(&[1, 2, 3, 4].map(|number| (format_key(number), Some(vec![1]))), None));
    node.trim_group(GROUP, &mut log, 3);
    assert_eq!(node.get_metric("rewrites"), 1);
    node.verify_group(GROUP, &log);
}

#[test]
fn removing_groups_frees_the_files_that_they_shared() {
    let disk = SimulatedFileSystem::default();
    let config =
        StorageConfig { checkpoint_bytes: 1 << 20, segment_bytes: 1 << 20, ..StorageConfig::new_for_simulation() };
    let mut node = TestNode::open_with_config(&disk, config, 0);
    let mut logs: Vec<_> = (0..20).map(|group| node.create_group(GroupId(group))).collect();
    logs.iter_mut().zip(0..).for_each(|(log, group)| node.put_keys(GroupId(group), log, 0..50));
    node.run_checkpoint();
    assert_eq!(disk.list_files().unwrap().iter().filter(|(name, _)| name.ends_with("data")).count(), 2);
    let shared_bytes = sum_file_sizes(&disk, "data");
    (1..20).for_each(|group| assert!(node.storage.remove_replica(GroupId(group)).is_ok()));
    node.run_for(Duration::from_secs(2));
    assert!(sum_file_sizes(&disk, "data") < shared_bytes / 8);
    node.verify_group(GROUP, &logs[0]);
}

#[test]
fn wal_memory_and_metadata_stay_bounded() {
    let disk = SimulatedFileSystem::default();
    let config =
        StorageConfig { memory_budget_bytes: 1 << 20, segment_bytes: 64 << 10, ..StorageConfig::new_for_simulation() };
    let mut node = TestNode::open_with_config(&disk, config, 0);
    let mut log = node.create_group(GROUP);
    // An idle group with an uncommitted entry must not hold the WAL back.
    let mut idle_log = node.create_group(OTHER_GROUP);
    node.storage.append_entries(OTHER_GROUP, &[idle_log.push_epoch_start(2)]).unwrap();
    node.put_keys(GROUP, &mut log, 0..4000);
    (0..4000)
        .for_each(|number| assert!(node.read_keys(GROUP, &[format_key(number)], ALL_VALUES).unwrap()[0].is_some()));
    assert!(sum_file_sizes(&disk, "wal") <= 64 << 10);
    assert!(node.get_metric("memtable_bytes") <= 16 << 10);
    assert!((1..=128 << 10).contains(&node.get_metric("key_cache_bytes")));
    assert!(node.get_metric("segments") <= 40);
    assert_eq!(TestNode::open(&disk).get_last_index(OTHER_GROUP), idle_log.get_last_index());
}

#[test]
fn memory_pressure_ends_when_entries_commit() {
    let config = StorageConfig { memory_budget_bytes: 1 << 20, ..StorageConfig::new_for_simulation() };
    let mut node = TestNode::open_with_config(&SimulatedFileSystem::default(), config, 0);
    let mut log = node.create_group(GROUP);
    node.storage
        .append_entries(GROUP, &[log.push_records(&[(format_key(1), Some(vec![0; 400 << 10]))], None)])
        .unwrap();
    node.run_for(Duration::from_secs(1));
    assert!(node.storage.get_pressure().is_memory_full);
    node.storage.commit(GROUP, log.get_last_index()).unwrap();
    node.run_for(Duration::from_millis(100));
    assert!(!node.storage.get_pressure().is_memory_full);
}

#[test]
fn retention_never_drops_more_than_its_limits_allow() {
    let mut node = TestNode::open(&SimulatedFileSystem::default());
    let mut log = node.create_group(GROUP);
    node.put_keys(GROUP, &mut log, 0..1000);
    let view = node.storage.get_log(GROUP).unwrap();
    assert_eq!(view.get_retention_offset(RetentionLimits::default()), None);
    // A record's timestamp is its offset, it takes about 130 bytes, and a segment holds at most 64 records.
    let by_age = view.get_retention_offset(RetentionLimits { min_timestamp_ms: Some(500), max_bytes: None });
    assert!((436..=500).contains(&by_age.unwrap()), "{by_age:?}");
    let by_size = view.get_retention_offset(RetentionLimits { min_timestamp_ms: None, max_bytes: Some(300 * 130) });
    assert!((620..=730).contains(&by_size.unwrap()), "{by_size:?}");
}

#[test]
fn time_mark_caps_a_future_timestamp_of_format_version_1_in_its_segment() {
    let mut node = TestNode::open(&SimulatedFileSystem::default());
    let mut log = node.create_group(GROUP);
    let mut encoder = twinlog_state_machine::CommandEncoder::default();
    let future_header = crate::model::create_header(1 << 50, None);
    let append = log.push_command(encoder.encode_append(future_header, 0, [Default::default()].into_iter()));
    let mark = twinlog_state_machine::TimeMarkCommand {
        timestamp_ms: 1,
        elapsed_ms: 0,
        confirmed_unix_ms: Some(1),
        clock_reading: None,
    };
    let mark = log.push_command(encoder.encode_time_mark(mark));
    node.storage.append_entries(GROUP, &[append, mark]).unwrap();
    node.put_keys(GROUP, &mut log, 0..1000);
    let limits = RetentionLimits { min_timestamp_ms: Some(500), max_bytes: None };
    assert!(node.storage.get_log(GROUP).unwrap().get_retention_offset(limits) > Some(400));
}

#[test]
fn overwritten_large_values_do_not_accumulate_beside_many_small_ones() {
    let mut node = TestNode::open(&SimulatedFileSystem::default());
    let mut log = node.create_group(GROUP);
    node.put_keys(GROUP, &mut log, 0..500);
    node.trim_group(GROUP, &mut log, 500);
    let live_bytes = node.get_metric("segment_bytes") + 7000;
    for end_offset in 501..600 {
        node.commit_entry(GROUP, log.push_records(&[(format_key(1000), Some(vec![1; 7000]))], None));
        node.trim_group(GROUP, &mut log, end_offset);
        assert!(node.get_metric("segment_bytes") < 2 * live_bytes, "end_offset {end_offset}");
    }
    node.verify_group(GROUP, &log);
}

#[test]
fn neither_a_merge_nor_a_state_sync_delays_retention_by_more_than_a_day() {
    const HOUR_MS: u64 = 3_600_000;
    // The first segment has no timestamp.
    let mut pair = NodePair::new(0, StorageConfig::new_for_simulation());
    for offset in 0..20 {
        let header = create_header(25 * HOUR_MS * offset, None);
        let command = CommandEncoder::default().encode_append(header, offset, [RecordRef::default()].into_iter());
        pair.nodes[0].commit_entry(GROUP, pair.log.push_command(command));
        pair.nodes[0].run_checkpoint();
    }
    pair.sync_snapshot();
    let limits = RetentionLimits { min_timestamp_ms: Some(HOUR_MS), max_bytes: None };
    let offsets = pair.nodes.each_ref().map(|node| node.storage.get_log(GROUP).unwrap().get_retention_offset(limits));
    assert_eq!(offsets, [Some(1); 2]);
}

#[test]
fn expiry_of_idempotency_keys_restarts_no_state_sync() {
    let mut pair = NodePair::new(0, StorageConfig { segment_bytes: 1 << 20, ..StorageConfig::new_for_simulation() });
    let node = &mut pair.nodes[0];
    let mut logs = [(GROUP, pair.log.clone()), (OTHER_GROUP, node.create_group(OTHER_GROUP))];
    for number in 0..400 {
        let (group_id, log) = &mut logs[usize::from(number % 8 > 0)];
        let records = [RecordRef::default()].into_iter();
        node.commit_entry(*group_id, log.push_append(Some(create_idempotent_result(&format_key(number))), records));
    }
    // The compacted segments share a file, which becomes sparse when the other group drops its keys.
    for (group_id, log) in &mut logs {
        node.commit_entry(*group_id, log.push_command(CommandEncoder::default().encode_trim(log.get_next_offset())));
    }
    node.run_checkpoint();
    let snapshot_index = node.get_last_index(GROUP);
    pair.start_state_sync();
    pair.run_node(0);
    for (group_id, log) in &mut logs {
        let expiry = CommandEncoder::default().encode_idempotency_key_expiry(log.get_last_index().get_next());
        pair.nodes[0].commit_entry(*group_id, log.push_command(expiry));
    }
    pair.nodes[0].run_for(Duration::from_secs(10));
    pair.run_until(|pair| !pair.outcomes.is_empty());
    assert_eq!(pair.outcomes, [twinlog_storage::StateSyncOutcome::Completed(snapshot_index)]);
}
