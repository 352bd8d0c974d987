//! Snapshots and repairs that do not fit on the disk.

use std::time::Duration;

use twinlog_consensus::NodeId;
use twinlog_storage::{FileSystem, StateSyncOutcome, StorageConfig};

use crate::node::{GROUP, OTHER_GROUP, format_key};
use crate::node_pair::NodePair;
use crate::space::set_free_bytes;

/// Returns two equal replicas of 100 records.
fn create_pair() -> NodePair {
    let mut pair = NodePair::new(100, StorageConfig::new_for_simulation());
    pair.sync_snapshot();
    pair.run_rounds(500);
    pair
}

fn fill_receiver_disk(pair: &mut NodePair) {
    // The second round takes the space of the WAL files that a full disk deletes.
    for _ in 0..2 {
        set_free_bytes(&pair.disks[1], 0);
        pair.nodes[1].run_for(Duration::from_secs(1));
    }
    assert!(pair.nodes[1].storage.get_pressure().is_disk_full);
}

fn offer_snapshot_to_full_disk(pair: &mut NodePair) {
    pair.nodes[0].run_checkpoint();
    fill_receiver_disk(pair);
    pair.start_state_sync();
    pair.run_rounds(200);
    assert_eq!(pair.outcomes.pop(), Some(StateSyncOutcome::Failed));
}

#[test]
fn shortage_ends_although_a_truncation_leads_to_the_same_last_index() {
    let mut pair = create_pair();
    let applied_index = pair.log.get_last_index();
    let entry = pair.log.push_records(&[(format_key(0), None)], None);
    pair.nodes[0].commit_entry(GROUP, entry.clone());
    pair.nodes[1].storage.append_entries(GROUP, std::slice::from_ref(&entry)).unwrap();
    offer_snapshot_to_full_disk(&mut pair);
    let receiver = &mut pair.nodes[1];
    assert!(receiver.storage.lacks_space_for_snapshot(GROUP));

    receiver.storage.truncate_log(GROUP, applied_index).unwrap();
    receiver.commit_entry(GROUP, entry);
    assert_eq!(receiver.storage.count_replicas_without_space(), 0);
}

#[test]
fn shortage_ends_without_a_further_offer_once_the_snapshot_would_fit() {
    let mut pair = create_pair();
    pair.nodes[0].put_keys(GROUP, &mut pair.log, 0..10);
    offer_snapshot_to_full_disk(&mut pair);
    assert!(pair.nodes[1].storage.lacks_space_for_snapshot(GROUP));
    set_free_bytes(&pair.disks[1], 10 << 20);
    pair.nodes[1].run_for(Duration::from_secs(5));
    assert!(!pair.nodes[1].storage.lacks_space());
}

#[test]
fn shortage_lasts_while_downloads_run_out_of_space() {
    let mut pair = NodePair::new(2000, StorageConfig::new_for_simulation());
    set_free_bytes(&pair.disks[1], 150 << 10);
    for attempt in 0..3 {
        pair.start_state_sync();
        pair.run_until(|pair| pair.outcomes.pop() == Some(StateSyncOutcome::Failed));
        pair.run_rounds(350);
        assert!(!pair.nodes[1].storage.get_pressure().is_disk_full);
        assert!(pair.nodes[1].storage.lacks_space_for_snapshot(GROUP), "attempt {attempt}");
    }
    set_free_bytes(&pair.disks[1], 10 << 20);
    pair.run_rounds(1000);
    assert!(!pair.nodes[1].storage.lacks_space());
}

#[test]
fn refused_offer_of_applied_entries_is_no_shortage() {
    let mut pair = create_pair();
    let entry = pair.log.push_records(&[(format_key(0), None)], None);
    pair.commit_on_both(entry);
    offer_snapshot_to_full_disk(&mut pair);
    assert_eq!(pair.nodes[1].storage.count_replicas_without_space(), 0);
}

#[test]
fn download_of_a_repair_does_not_hide_a_shortage() {
    let mut pair = create_pair();
    pair.nodes[0].put_keys(GROUP, &mut pair.log, 0..10);
    offer_snapshot_to_full_disk(&mut pair);
    pair.damage_record(1, 50);
    let receiver = &mut pair.nodes[1];
    receiver.run_for(Duration::from_secs(5));
    receiver.storage.start_repair(GROUP, &[NodeId(0)]);
    assert_eq!(receiver.get_metric("incoming_transfers"), 1);
    assert!(receiver.storage.lacks_space_for_snapshot(GROUP));
}

#[test]
fn download_of_a_repair_gets_the_reserve() {
    let mut pair = create_pair();
    fill_receiver_disk(&mut pair);
    pair.damage_record(1, 50);
    pair.run_rounds(1500);
    assert_eq!(["repairs", "salvages"].map(|name| pair.nodes[1].get_metric(name)), [1, 0]);
    pair.nodes[1].verify_group(GROUP, &pair.log);
}

#[test]
fn repair_uses_the_key_index_if_the_compacted_prefix_does_not_fit_twice() {
    let mut pair = NodePair::new(2000, StorageConfig::new_for_simulation());
    pair.delete_key_and_compact(10);
    pair.start_state_sync();
    pair.run_rounds(1500);
    let free_bytes = 100 << 10;
    assert!(pair.nodes[1].get_metric("segment_bytes") > 2 * free_bytes);
    set_free_bytes(&pair.disks[1], free_bytes);
    pair.damage_record(1, 1990);
    pair.run_rounds(1500);
    assert_eq!(["repairs", "salvages"].map(|name| pair.nodes[1].get_metric(name)), [1, 0]);
    pair.nodes[1].verify_group(GROUP, &pair.log);
}

#[test]
fn download_whose_files_are_larger_than_its_chunks_leaves_a_full_disk_its_last_space() {
    let min_free_disk_bytes = 256 << 10;
    let config =
        StorageConfig { min_free_disk_bytes, state_sync_chunk_bytes: 4 << 10, ..StorageConfig::new_for_simulation() };
    let mut pair = NodePair::new(2000, config);
    pair.sync_snapshot();
    // Every record outlives the trim, so the next snapshot replaces as much as it brings.
    pair.nodes[0].put_keys(GROUP, &mut pair.log, 2000..2100);
    pair.nodes[0].trim_group(GROUP, &mut pair.log, 2100);
    pair.run_rounds(4000);
    set_free_bytes(&pair.disks[1], min_free_disk_bytes / 8 * 7);
    let (previous_bytes, mut min_available_bytes) = (pair.nodes[1].get_metric("transfer_received_bytes"), u64::MAX);
    for round in 0..2000 {
        if round % 500 == 0 {
            pair.start_state_sync();
        }
        pair.run_rounds(1);
        min_available_bytes = min_available_bytes.min(pair.disks[1].get_available_bytes().unwrap());
    }
    assert!(pair.nodes[1].get_metric("transfer_received_bytes") > previous_bytes);
    assert!(min_available_bytes >= min_free_disk_bytes / 8 * 3, "{min_available_bytes}");
}

fn create_large_pair() -> NodePair {
    let mut pair = NodePair::new(2000, StorageConfig::new_for_simulation());
    pair.start_state_sync();
    pair.run_rounds(1500);
    pair
}

fn damage_all_segments_on_full_disk(pair: &mut NodePair) {
    fill_receiver_disk(pair);
    (0..2000).step_by(20).for_each(|offset| pair.damage_record(1, offset));
}

#[test]
fn repair_that_does_not_fit_leaves_space_for_the_trim_of_another_group() {
    let mut pair = create_large_pair();
    let mut other_log = pair.nodes[1].create_group(OTHER_GROUP);
    pair.nodes[1].put_keys(OTHER_GROUP, &mut other_log, (0..6000).map(|offset| offset / 8));
    pair.nodes[1].run_checkpoint();
    damage_all_segments_on_full_disk(&mut pair);
    pair.run_rounds(2000);
    assert!(pair.nodes[1].storage.is_damaged(GROUP));
    pair.nodes[1].trim_group(OTHER_GROUP, &mut other_log, 6000);
    pair.run_until(|pair| !pair.nodes[1].storage.get_pressure().is_disk_full);
    pair.run_until(|pair| !pair.nodes[1].storage.is_damaged(GROUP));
    pair.nodes[1].verify_group(GROUP, &pair.log);
}

#[test]
fn repair_that_does_not_fit_continues_in_smaller_parts() {
    let mut pair = create_large_pair();
    damage_all_segments_on_full_disk(&mut pair);
    pair.run_rounds(20_000);
    assert!(!pair.nodes[1].storage.is_damaged(GROUP));
    pair.nodes[1].verify_group(GROUP, &pair.log);
}

#[test]
fn shortage_does_not_change_with_each_write_on_a_disk_with_0_usable_bytes() {
    let config = StorageConfig { min_free_disk_bytes: 256 << 10, ..StorageConfig::new_for_simulation() };
    let mut pair = NodePair::new(100, config);
    offer_snapshot_to_full_disk(&mut pair);
    let (disk, receiver) = (&pair.disks[1], &mut pair.nodes[1]);
    set_free_bytes(disk, 10 << 20);
    receiver.run_for(Duration::from_secs(5));
    set_free_bytes(disk, disk.get_available_bytes().unwrap() - receiver.storage.get_usable_disk_bytes().unsigned_abs());
    receiver.run_for(Duration::from_secs(1));
    assert_eq!(receiver.storage.get_usable_disk_bytes(), 0);
    assert!(receiver.storage.lacks_space_for_snapshot(GROUP));

    receiver.storage.save_hard_state(GROUP, vec![1].into()).unwrap();
    assert!(receiver.storage.get_usable_disk_bytes() < 0 && receiver.storage.lacks_space_for_snapshot(GROUP));
}
