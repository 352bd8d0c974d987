//! I/O errors of reads, which may or may not mean that the bytes are lost.

use std::{ops::Range, sync::Arc, time::Duration};

use twinlog_storage::{DiskStatus, FileSystem, ReadLimits, SimulatedFileSystem, StorageConfig};

use crate::model::ModelLog;
use crate::node::{ALL_VALUES, GROUP, TestNode, fail_reads_of_byte, find_bytes, format_key, format_value};
use crate::node_pair::NodePair;

const ALL_BYTES: Range<u64> = 0..u64::MAX;
const ROUNDS_PER_MINUTE: usize = 6000;

fn fail_reads_of_record(disk: &SimulatedFileSystem, extension: &str, offset: u64) {
    let (name, position) = find_bytes(disk, extension, &format_value(GROUP, offset));
    fail_reads_of_byte(disk, &name, position);
}

/// Returns the disk of a stopped node with 40 records in segments, and 5 in the WAL.
fn write_directory() -> (SimulatedFileSystem, ModelLog) {
    let mut pair = NodePair::new(40, StorageConfig::new_for_simulation());
    pair.nodes[0].put_keys(GROUP, &mut pair.log, 40..45);
    (pair.disks[0].clone(), pair.log)
}

#[test]
fn only_copy_survives_read_errors_of_one_file_for_minutes_and_of_all_files_for_longer() {
    for (is_whole_disk, minute_count) in [(false, 4), (true, 12)] {
        let mut pair = NodePair::new(100, StorageConfig::new_for_simulation());
        let (name, _) = find_bytes(&pair.disks[0], "data", &format_value(GROUP, 50));
        pair.disks[0].fail_reads(if is_whole_disk { ".data" } else { &name }, ALL_BYTES);
        pair.run_rounds(minute_count * ROUNDS_PER_MINUTE);
        assert!(pair.nodes[0].storage.is_damaged(GROUP));
        pair.disks[0].end_read_errors();
        pair.run_until(|pair| !pair.nodes[0].storage.is_damaged(GROUP));
        pair.sync_snapshot();
    }
}

#[test]
fn replica_without_a_peer_serves_as_soon_as_read_errors_end() {
    let (disk, log) = write_directory();
    let mut node = TestNode::open(&disk);
    disk.fail_reads(".data", ALL_BYTES);
    assert!(node.read_keys(GROUP, &[format_key(7)], ALL_VALUES).is_err());
    disk.end_read_errors();
    node.verify_group(GROUP, &log);
    node.run_for(Duration::from_secs(11));
    assert!(!node.storage.is_damaged(GROUP));
}

#[test]
fn bad_sectors_of_the_only_copy_cost_only_their_blocks_and_one_delay() {
    const OFFSETS: [u64; 3] = [50, 150, 250];
    let config = StorageConfig { scrub_bytes_per_second: 0, ..StorageConfig::new_for_simulation() };
    let mut pair = NodePair::new(300, config);
    OFFSETS.into_iter().for_each(|offset| fail_reads_of_record(&pair.disks[0], "data", offset));
    pair.start_state_sync();
    pair.run_rounds(6 * ROUNDS_PER_MINUTE);
    let lost_ranges = pair.nodes[0].storage.list_lost_offsets(GROUP);
    assert_eq!(lost_ranges.len(), OFFSETS.len());
    for (lost, offset) in lost_ranges.iter().zip(OFFSETS) {
        assert!(lost.contains(&offset) && lost.end - lost.start <= 3, "{lost:?}");
    }
    assert!(!pair.nodes[0].storage.is_damaged(GROUP));
}

#[test]
fn bad_sector_in_any_data_file_is_repaired() {
    let create_pair = || {
        let mut pair = NodePair::new(100, StorageConfig::new_for_simulation());
        pair.sync_snapshot();
        pair
    };
    let list_names = |pair: &NodePair| {
        Vec::from_iter(pair.disks[0].save_image().0.into_keys().filter(|name| name.ends_with(".data")))
    };
    for file_index in 0.. {
        let mut pair = create_pair();
        let Some(name) = list_names(&pair).into_iter().nth(file_index) else { return assert!(file_index >= 2) };
        pair.disks[0].fail_reads(&name, 0..1);
        pair.run_until(|pair| pair.nodes[0].get_metric("detected_damage") > 0);
        pair.run_until(|pair| !pair.nodes[0].storage.is_damaged(GROUP));
        pair.nodes[0].verify_group(GROUP, &pair.log);
    }
}

#[test]
fn node_starts_with_a_bad_sector_that_holds_nothing_unique() {
    for suffix in ["manifest", "node", ".wal"] {
        let config = StorageConfig { min_wal_file_bytes: 8 << 10, ..StorageConfig::new_for_simulation() };
        let NodePair { disks: [disk, _], log, .. } = NodePair::new(40, config);
        let (name, contents) = disk.save_image().0.into_iter().rfind(|(name, _)| name.ends_with(suffix)).unwrap();
        let position = if suffix == ".wal" { contents.len() - 1 } else { 0 };
        fail_reads_of_byte(&disk, &name, position);
        let mut node = TestNode::open(&disk);
        assert_eq!(node.list_disk_statuses(), [DiskStatus::Intact], "{name}");
        node.verify_group(GROUP, &log);
    }
}

#[test]
fn unreadable_wal_page_with_writes_fails_the_start_and_changes_nothing() {
    for offset in 40..45 {
        let (disk, log) = write_directory();
        disk.lose_power(0);
        fail_reads_of_record(&disk, "wal", offset);
        let result = TestNode::try_open(Arc::new(disk.clone()), StorageConfig::new_for_simulation(), 0, u64::MAX);
        let message = result.err().expect("opening fails").to_string();
        assert!(message.contains(".wal: ") && message.contains("may hold acknowledged writes"), "{message}");
        disk.end_read_errors();
        let node = TestNode::open(&disk);
        assert_eq!(node.list_disk_statuses(), [DiskStatus::Unverified]);
        assert_eq!(node.get_last_index(GROUP), log.get_last_index());
    }
}

#[test]
fn undeletable_data_file_keeps_no_other_from_being_deleted() {
    let disk = SimulatedFileSystem::default();
    let mut node = TestNode::open(&disk);
    let mut log = node.create_group(GROUP);
    node.put_keys(GROUP, &mut log, [0; 500]);
    node.run_checkpoint();
    let names = [0, 400].map(|offset| find_bytes(&disk, "data", &format_value(GROUP, offset)).0);
    let check_presence = || names.each_ref().map(|name| disk.save_image().0.contains_key(name));
    disk.fail_removal(Some(names[0].clone()));
    node.trim_group(GROUP, &mut log, 500);
    assert_eq!(check_presence(), [true, false]);
    disk.fail_removal(None);
    node.run_for(Duration::from_secs(6));
    assert_eq!(check_presence(), [false, false]);
}

#[test]
fn read_errors_of_the_source_postpone_the_salvage_for_five_minutes() {
    for (minute_count, expected_salvage_count) in [(4, 0), (6, 1)] {
        let mut pair = NodePair::new(100, StorageConfig::new_for_simulation());
        pair.sync_snapshot();
        pair.disks[1].fail_reads(".data", ALL_BYTES);
        pair.damage_record(0, 50);
        pair.run_rounds(minute_count * ROUNDS_PER_MINUTE);
        pair.disks[1].end_read_errors();
        pair.run_until(|pair| !pair.nodes[0].storage.is_damaged(GROUP));
        assert_eq!(pair.nodes[0].get_metric("salvages"), expected_salvage_count);
        pair.nodes[0].verify_group(GROUP, &pair.log);
    }
}

#[test]
fn source_whose_read_errors_have_ended_no_longer_postpones_the_salvage() {
    for (is_reachable, expected_salvage_count) in [(false, 0), (true, 1)] {
        let mut pair = NodePair::new(100, StorageConfig::new_for_simulation());
        pair.sync_snapshot();
        pair.disks[1].fail_reads(".data", ALL_BYTES);
        pair.damage_record(0, 50);
        pair.run_rounds(ROUNDS_PER_MINUTE / 20);
        pair.nodes[1].storage.remove_replica(GROUP).unwrap();
        pair.nodes[1].storage.create_replica(GROUP, Default::default()).unwrap();
        if is_reachable {
            pair.run_rounds(ROUNDS_PER_MINUTE / 4);
        } else {
            pair.nodes[0].run_for(Duration::from_secs(15));
        }
        assert_eq!(pair.nodes[0].get_metric("salvages"), expected_salvage_count);
    }
}

#[test]
fn replica_without_a_source_gives_up_a_missing_or_unreadable_file_only_on_a_full_disk() {
    for (is_missing, is_disk_full) in [(false, false), (true, false), (false, true), (true, true)] {
        let config = StorageConfig { min_free_disk_bytes: 1 << 20, ..StorageConfig::new_for_simulation() };
        let NodePair { disks: [disk, _], nodes: [mut node, _], log, .. } = NodePair::new(100, config);
        let (name, _) = find_bytes(&disk, "data", &format_value(GROUP, 50));
        if is_missing {
            disk.rename_file(&name, "misplaced").unwrap();
        } else {
            disk.fail_reads(&name, ALL_BYTES);
        }
        disk.set_capacity(is_disk_full.then(|| disk.get_used_bytes() + (512 << 10)));
        (0..15).for_each(|_| node.run_for(Duration::from_secs(60)));
        assert_eq!(node.get_metric("salvages"), u64::from(is_disk_full), "is_missing {is_missing}");
        if !is_disk_full {
            disk.end_read_errors();
            assert_eq!(disk.rename_file("misplaced", &name).is_ok(), is_missing);
            node.run_for(Duration::from_secs(11));
            assert!(!node.storage.is_damaged(GROUP));
            node.verify_group(GROUP, &log);
        }
    }
}

#[test]
fn repair_of_read_errors_leaves_a_full_disk_its_last_space_for_five_minutes() {
    let config = StorageConfig { min_free_disk_bytes: 1 << 20, ..StorageConfig::new_for_simulation() };
    let mut pair = NodePair::new(100, config);
    pair.sync_snapshot();
    pair.disks[0].set_capacity(Some(pair.disks[0].get_used_bytes() + (256 << 10)));
    pair.run_rounds(100);
    fail_reads_of_record(&pair.disks[0], "data", 50);
    pair.run_rounds(4 * ROUNDS_PER_MINUTE);
    assert_eq!(["damaged_groups", "repairs"].map(|name| pair.nodes[0].get_metric(name)), [1, 0]);
    pair.run_rounds(2 * ROUNDS_PER_MINUTE);
    assert_eq!(["damaged_groups", "repairs"].map(|name| pair.nodes[0].get_metric(name)), [0, 1]);
}

#[test]
fn corrupt_segments_do_not_keep_the_others_marked_after_an_outage() {
    const CORRUPT_OFFSETS: [u64; 3] = [200, 500, 800];
    let config = StorageConfig { scrub_bytes_per_second: 0, ..StorageConfig::new_for_simulation() };
    let mut pair = NodePair::new(1000, config);
    CORRUPT_OFFSETS.into_iter().for_each(|offset| pair.damage_record(0, offset));
    let new_mark_counts = [(); 2].map(|()| {
        let previous_count = pair.nodes[0].get_metric("detected_damage");
        pair.disks[0].fail_reads(".data", ALL_BYTES);
        for offset in (0..1000).step_by(10) {
            pair.nodes[0].storage.read_records(GROUP, offset, ReadLimits { max_records: 1, max_bytes: 1 }).unwrap();
            pair.nodes[0].run_for(Duration::from_millis(100));
        }
        pair.disks[0].end_read_errors();
        pair.nodes[0].run_for(Duration::from_secs(11));
        pair.nodes[0].get_metric("detected_damage") - previous_count
    });
    assert!(new_mark_counts[0] > 10, "{new_mark_counts:?}");
    assert_eq!(new_mark_counts[1], new_mark_counts[0] - 3);
}
