//! The intact entries behind a corrupt WAL record return to the log once another replica supplies the missing ones.

use std::{ops::ControlFlow, sync::Arc, time::Duration};

use twinlog_consensus::{Entry, EntryPayload, Generation, LogIndex, NodeId};
use twinlog_storage::{ClusterVersion, OfflineReader, RestorationStep, StorageConfig};

use crate::model::ModelLog;
use crate::node::{GROUP, OTHER_GROUP, TestNode, fail_reads_of_byte, find_bytes, format_key, format_value};
use crate::node_pair::NodePair;
use crate::space::set_free_bytes;

fn create_config() -> StorageConfig {
    StorageConfig { checkpoint_bytes: 1 << 20, ..StorageConfig::new_for_simulation() }
}

fn push_records(log: &mut ModelLog, record_count: u64) {
    for number in 0..record_count {
        log.push_records(&[(format_key(number), Some(format_value(GROUP, log.get_next_offset())))], None);
    }
}

/// Starts `term` as the first of `generation`, as a forced recovery does.
fn push_generation_start(log: &mut ModelLog, generation: u64, term: u64) {
    log.push_epoch_start(term);
    let EntryPayload::EpochStart(start) = &mut log.entries.last_mut().unwrap().payload else { unreachable!() };
    start.generation = Generation(generation);
}

/// Appends the rest of `log` to the node in one WAL record, without applying it.
fn write_one_record(pair: &mut NodePair, node: usize, log: &ModelLog) {
    let node = &mut pair.nodes[node];
    node.storage.append_entries(GROUP, &log.entries[node.get_last_index(GROUP).0 as usize..]).unwrap();
    node.run_jobs();
}

#[track_caller]
fn assert_log_is_restored(pair: &mut NodePair, node: usize, log: &ModelLog) {
    restore_logs(pair);
    assert_eq!(pair.nodes[node].get_last_index(GROUP), log.get_last_index());
    pair.nodes[node].verify_group(GROUP, log);
}

/// Appends the rest of `log` to the node, corrupts the WAL records at `offsets`, and restarts the node twice.
fn write_damaged_log(pair: &mut NodePair, node: usize, log: &ModelLog, offsets: &[u64]) {
    log.entries[pair.nodes[node].get_last_index(GROUP).0 as usize..]
        .iter()
        .for_each(|entry| pair.nodes[node].commit_entry(GROUP, entry.clone()));
    for offset in offsets {
        let (name, position) = find_bytes(&pair.disks[node], "wal", &format_value(GROUP, *offset));
        pair.disks[node].flip_bit(&name, position);
    }
    for _ in 0..2 {
        pair.nodes[node] = TestNode::open_with_config(&pair.disks[node], create_config(), node as u32);
        pair.nodes[node].run_checkpoint();
    }
}

/// Acts as the shards of two old replicas do.
fn restore_logs(pair: &mut NodePair) {
    restore_logs_of(pair, &[0, 1]);
}

fn restore_logs_of(pair: &mut NodePair, restoring_nodes: &[usize]) {
    for node in [0, 1].repeat(100) {
        let storage = &mut pair.nodes[node].storage;
        if restoring_nodes.contains(&node)
            && let Some(step) = storage.take_restoration_step(GROUP, &[NodeId(1 - node as u32)])
        {
            let last_index = storage.get_log(GROUP).unwrap().get_last_index();
            match step {
                RestorationStep::Append(entries) => storage.append_entries(GROUP, &entries).unwrap(),
                RestorationStep::RemoveLastEntry => storage.truncate_log(GROUP, last_index.get_previous()).unwrap(),
            };
        }
        pair.run_node(node);
    }
}

pub fn read_archived_entries(pair: &NodePair, node: usize) -> Vec<Entry> {
    let (reader, mut entries) = (OfflineReader::open(Arc::new(pair.disks[node].clone())).unwrap(), Vec::new());
    for replica_index in 0..reader.count_quarantined_replicas(GROUP) {
        let push_entry = |entry: &Entry| {
            entries.push(entry.clone());
            ControlFlow::Continue(())
        };
        reader.visit_quarantined_entries(GROUP, replica_index, LogIndex(0), push_entry).unwrap();
    }
    entries
}

#[test]
fn replicas_with_different_corrupt_wal_records_restore_each_other() {
    let mut pair = NodePair::new(0, create_config());
    let mut log = pair.log.clone();
    push_records(&mut log, 30);
    log.push_epoch_start(3);
    push_records(&mut log, 30);
    write_damaged_log(&mut pair, 0, &log, &[5, 6, 29, 50]);
    write_damaged_log(&mut pair, 1, &log, &[20, 30, 51]);
    restore_logs(&mut pair);
    for node in 0..2 {
        assert!(!pair.nodes[node].storage.has_detached_entries(GROUP));
        assert_eq!(read_archived_entries(&pair, node), []);
        let mut node = TestNode::open_with_config(&pair.disks[node], create_config(), node as u32);
        node.storage.commit(GROUP, log.get_last_index()).unwrap();
        node.verify_group(GROUP, &log);
    }
}

#[test]
fn detached_entries_repair_a_later_block_of_the_leader() {
    let mut pair = NodePair::new(100, StorageConfig::new_for_simulation());
    pair.nodes[1] = TestNode::open_with_config(&pair.disks[1], create_config(), 1);
    pair.nodes[1].storage.create_replica(GROUP, Default::default()).unwrap();
    let log = pair.log.clone();
    write_damaged_log(&mut pair, 1, &log, &[10]);
    pair.damage_record(0, 50);
    pair.run_rounds(2000);
    pair.nodes[0].verify_group(GROUP, &log);
    pair.sync_snapshot();
}

#[test]
fn full_follower_keeps_its_detached_entries_until_the_leader_has_compacted_them() {
    [Vec::new(), format_key(0)].into_iter().for_each(check_full_follower);
}

fn check_full_follower(key: Vec<u8>) {
    let mut pair = NodePair::new(0, create_config());
    for offset in 0..100 {
        let entry = pair.log.push_records(&[(key.clone(), Some(format_value(GROUP, offset)))], None);
        pair.nodes[0].commit_entry(GROUP, entry);
    }
    let log = pair.log.clone();
    write_damaged_log(&mut pair, 1, &log, &[10]);
    let config = StorageConfig { min_free_disk_bytes: 1 << 30, ..create_config() };
    pair.disks[1].set_capacity(Some(1 << 29));
    pair.nodes[1] = TestNode::open_with_config(&pair.disks[1], config, 1);
    for before_offset in [50, 100] {
        pair.nodes[0].trim_group(GROUP, &mut pair.log, before_offset);
        pair.nodes[0].run_for(Duration::from_secs(60));
        pair.start_state_sync();
        pair.run_rounds(100);
        assert_eq!(pair.nodes[1].storage.has_detached_entries(GROUP), before_offset == 50 || !key.is_empty());
    }
}

#[test]
fn peer_that_lacks_the_next_term_closes_the_gap_before_it() {
    let mut pair = NodePair::new(0, create_config());
    let mut log = pair.log.clone();
    push_records(&mut log, 10);
    write_damaged_log(&mut pair, 1, &log, &[]);
    log.push_epoch_start(3);
    push_records(&mut log, 10);
    write_damaged_log(&mut pair, 0, &log, &[9]);
    assert_log_is_restored(&mut pair, 0, &log);
}

#[test]
fn entries_of_a_diverged_log_close_no_gap_and_a_forced_recovery_archives_the_rest() {
    let mut pair = NodePair::new(3, create_config());
    let [mut log, mut diverged_log] = [pair.log.clone(), pair.log.clone()];
    for (log, term) in [(&mut log, 3), (&mut diverged_log, 2)] {
        log.push_epoch_start(term);
        push_records(log, 1);
    }
    let gap_end_index = log.get_last_index();
    // One record holds the whole term 3.
    pair.nodes[0].storage.append_entries(GROUP, &log.entries[4..]).unwrap();
    log.push_epoch_start(4);
    push_records(&mut log, 5);
    write_damaged_log(&mut pair, 0, &log, &[3]);
    write_damaged_log(&mut pair, 1, &diverged_log, &[]);
    restore_logs(&mut pair);
    assert_eq!(pair.nodes[0].get_last_index(GROUP), gap_end_index);

    pair.nodes[0].storage.release_detached_entries(GROUP, Some(Generation(99)));
    pair.nodes[0].run_for(Duration::from_secs(5));
    assert_eq!(read_archived_entries(&pair, 0), log.entries[gap_end_index.0 as usize..]);
}

#[test]
fn log_whose_first_entry_is_destroyed_is_restored() {
    let mut pair = NodePair::new(5, create_config());
    let mut log = pair.log.clone();
    write_one_record(&mut pair, 1, &log);
    push_records(&mut log, 10);
    write_damaged_log(&mut pair, 1, &log, &[2]);
    assert_log_is_restored(&mut pair, 1, &log);
}

#[test]
fn gap_before_or_around_a_forced_recovery_is_closed() {
    // The record of offset 10 also holds the start of generation 2.
    for (damaged_offset, peer_entry_count) in [(5, 9), (5, 15), (10, 15)] {
        let mut pair = NodePair::new(0, create_config());
        let mut log = pair.log.clone();
        push_records(&mut log, 10);
        log.entries[1..].iter().for_each(|entry| pair.nodes[0].commit_entry(GROUP, entry.clone()));
        push_generation_start(&mut log, 2, 2);
        push_records(&mut log, 1);
        write_one_record(&mut pair, 0, &log);
        push_records(&mut log, 10);
        write_damaged_log(&mut pair, 0, &log, &[damaged_offset]);
        write_damaged_log(&mut pair, 1, &ModelLog { entries: log.entries[..peer_entry_count].to_vec() }, &[]);
        assert_log_is_restored(&mut pair, 0, &log);
    }
}

#[test]
fn detached_entries_of_an_earlier_generation_close_a_gap() {
    let mut pair = NodePair::new(0, create_config());
    let mut log = pair.log.clone();
    push_records(&mut log, 10);
    write_damaged_log(&mut pair, 1, &log, &[2]);
    push_generation_start(&mut log, 2, 2);
    push_records(&mut log, 10);
    write_damaged_log(&mut pair, 0, &log, &[6]);
    // The superseded peer restores nothing itself.
    restore_logs_of(&mut pair, &[0]);
    assert_eq!(pair.nodes[0].get_last_index(GROUP), log.get_last_index());
    pair.nodes[0].verify_group(GROUP, &log);
}

#[test]
fn retired_log_with_the_same_positions_closes_no_gap() {
    let mut pair = NodePair::new(3, create_config());
    let [mut log, mut retired_log] = [pair.log.clone(), pair.log.clone()];
    for (log, generation) in [(&mut log, 2), (&mut retired_log, 1)] {
        push_generation_start(log, generation, 2);
        push_records(log, 1);
    }
    write_one_record(&mut pair, 0, &log);
    push_records(&mut log, 5);
    write_damaged_log(&mut pair, 0, &log, &[3]);
    write_damaged_log(&mut pair, 1, &retired_log, &[]);
    restore_logs(&mut pair);
    assert_eq!(pair.nodes[0].get_last_index(GROUP), pair.log.get_last_index());
}

#[test]
fn truncation_that_the_damage_has_destroyed_is_repeated() {
    for (lost_record_count, version) in
        [0, 1, 8].into_iter().flat_map(|count| ClusterVersion::ALL.map(|version| (count, version)))
    {
        let mut pair = NodePair::new_at_version(3, create_config(), version);
        let [mut log, mut uncommitted_log] = [pair.log.clone(), pair.log.clone()];
        (0..4).for_each(|number| drop(uncommitted_log.push_records(&[(format_key(number), None)], None)));
        write_one_record(&mut pair, 0, &uncommitted_log);
        // At format version 4, the other writes of this frame are lost with the header of its first record.
        pair.nodes[0].storage.save_hard_state(GROUP, "new term".into()).unwrap();
        pair.nodes[0].storage.truncate_log(GROUP, log.get_last_index()).unwrap();
        log.push_epoch_start(2);
        if lost_record_count > 0 {
            push_records(&mut log, lost_record_count);
            write_one_record(&mut pair, 0, &log);
            write_damaged_log(&mut pair, 1, &log, &[]);
        }
        pair.nodes[0].run_jobs();
        push_records(&mut log, 1);
        write_one_record(&mut pair, 0, &log);
        let (name, position) = find_bytes(&pair.disks[0], "wal", b"new term");
        pair.disks[0].flip_bit(&name, position - 3);
        write_damaged_log(&mut pair, 0, &log, &[]);
        assert_eq!(pair.nodes[0].get_last_index(GROUP), uncommitted_log.get_last_index());
        assert_log_is_restored(&mut pair, 0, &log);
    }
}

#[test]
fn unreadable_wal_page_is_skipped_by_the_offline_reader_and_on_an_old_disk() {
    let mut pair = NodePair::new(0, create_config());
    let mut log = pair.log.clone();
    push_records(&mut log, 100);
    write_damaged_log(&mut pair, 1, &log, &[]);
    push_records(&mut log, 10);
    log.entries[1..].iter().for_each(|entry| pair.nodes[0].commit_entry(GROUP, entry.clone()));
    let (name, position) = find_bytes(&pair.disks[0], "wal", &format_value(GROUP, 50));
    fail_reads_of_byte(&pair.disks[0], &name, position);
    assert!(read_archived_entries(&pair, 0).ends_with(&log.entries[80..]));

    let config = StorageConfig { skips_unreadable_wal_pages: true, ..create_config() };
    pair.nodes[0] = TestNode::open_with_config(&pair.disks[0], config, 0);
    // Only the first flush is durable, and no checkpoint.
    let TestNode { storage, now, jobs, .. } = &mut pair.nodes[0];
    storage.poll_jobs(*now, jobs);
    jobs.drain(..).for_each(|job| drop(job.run()));
    pair.nodes[0] = TestNode::open_with_config(&pair.disks[0], create_config(), 0);
    assert_log_is_restored(&mut pair, 0, &log);
    pair.nodes[0] = TestNode::open_with_config(&pair.disks[0], create_config(), 0);
    assert_log_is_restored(&mut pair, 0, &log);
}

#[test]
fn trim_of_another_group_frees_a_full_disk_and_the_detached_entries_survive() {
    ClusterVersion::ALL.into_iter().for_each(check_trim_beside_detached_entries);
}

fn check_trim_beside_detached_entries(version: ClusterVersion) {
    let mut pair = NodePair::new_at_version(0, StorageConfig { checkpoint_bytes: 2 << 20, ..create_config() }, version);
    let mut other_log = pair.nodes[0].create_group(OTHER_GROUP);
    pair.nodes[0].put_keys(OTHER_GROUP, &mut other_log, [0; 2000]);
    pair.nodes[0].run_checkpoint();
    let mut log = pair.log.clone();
    push_records(&mut log, 10);
    write_damaged_log(&mut pair, 1, &log, &[]);
    push_records(&mut log, 800);
    log.entries[1..].iter().for_each(|entry| pair.nodes[0].commit_entry(GROUP, entry.clone()));
    let (name, position) = find_bytes(&pair.disks[0], "wal", &format_value(GROUP, 5));
    pair.disks[0].flip_bit(&name, position);
    for _ in 0..3 {
        set_free_bytes(&pair.disks[0], 0);
        pair.nodes[0] = TestNode::open_at_version(&pair.disks[0], create_config(), 0, version);
        pair.nodes[0].run_for(Duration::from_secs(3));
    }
    pair.nodes[0].trim_group(OTHER_GROUP, &mut other_log, 2000);
    assert!(!pair.nodes[0].storage.get_pressure().is_disk_full);

    pair.disks[0].set_capacity(None);
    write_damaged_log(&mut pair, 0, &ModelLog { entries: log.entries[..6].to_vec() }, &[]);
    assert_log_is_restored(&mut pair, 0, &log);
}

#[test]
fn crash_between_a_quarantine_and_its_manifest_keeps_the_detached_entries() {
    let mut pair = NodePair::new(0, create_config());
    let mut log = pair.log.clone();
    pair.nodes[0].put_keys(GROUP, &mut log, 0..10);
    let (name, position) = find_bytes(&pair.disks[0], "wal", &format_value(GROUP, 5));
    pair.disks[0].flip_bit(&name, position);
    let mut node = TestNode::open_with_config(&pair.disks[0], create_config(), 0);
    node.storage.quarantine_replica(GROUP).unwrap();
    node.storage.poll_jobs(node.now, &mut node.jobs);
    node.jobs.drain(..).for_each(|job| drop(job.run()));
    pair.nodes[0] = TestNode::open_with_config(&pair.disks[0], create_config(), 0);
    assert!(pair.nodes[0].storage.get_log(GROUP).is_none());
    pair.nodes[0].run_checkpoint();
    assert!(read_archived_entries(&pair, 0).ends_with(&log.entries[7..]));
}

/// Returns a pair whose node 0 is stopped, and has 800 records behind a corrupt one. Node 1 has only the first 10.
fn create_pair_with_large_fragment() -> (NodePair, ModelLog) {
    let mut pair = NodePair::new(0, create_config());
    let mut log = pair.log.clone();
    push_records(&mut log, 10);
    write_damaged_log(&mut pair, 1, &log, &[]);
    push_records(&mut log, 800);
    log.entries[1..].iter().for_each(|entry| pair.nodes[0].commit_entry(GROUP, entry.clone()));
    let (name, position) = find_bytes(&pair.disks[0], "wal", &format_value(GROUP, 5));
    pair.disks[0].flip_bit(&name, position);
    (pair, log)
}

#[test]
fn detached_entries_stop_no_checkpoint_on_a_small_disk() {
    let (mut pair, log) = create_pair_with_large_fragment();
    set_free_bytes(&pair.disks[0], 400 << 10);
    let mut node = TestNode::open(&pair.disks[0]);
    let mut other_log = node.create_group(OTHER_GROUP);
    for round in 1..=40 {
        node.put_keys(OTHER_GROUP, &mut other_log, [0; 100]);
        node.trim_group(OTHER_GROUP, &mut other_log, 100 * round);
        assert!(!node.storage.get_pressure().is_disk_full, "round {round}");
    }
    pair.disks[0].lose_power(0);
    pair.nodes[0] = TestNode::open(&pair.disks[0]);
    assert_log_is_restored(&mut pair, 0, &log);
}

#[test]
fn later_corruption_of_detached_entries_costs_only_the_corrupt_ones() {
    // On a full disk they stay in the WAL, although a checkpoint has passed them.
    for (extension, max_lost_count) in [("data", 3), ("wal", 1)] {
        let (mut pair, log) = create_pair_with_large_fragment();
        if extension == "wal" {
            set_free_bytes(&pair.disks[0], 60 << 10);
        }
        pair.nodes[0] = TestNode::open_with_config(&pair.disks[0], create_config(), 0);
        pair.nodes[0].run_checkpoint();
        assert!(pair.nodes[0].get_metric("checkpoints") > 0);
        assert_eq!(read_archived_entries(&pair, 0), log.entries[7..]);
        let (name, position) = find_bytes(&pair.disks[0], extension, &format_value(GROUP, 400));
        pair.disks[0].flip_bit(&name, position);
        let lost_count = log.entries[7..].len() - read_archived_entries(&pair, 0).len();
        assert!((1..=max_lost_count).contains(&lost_count), "{lost_count} entries of the {extension} file are lost");

        pair.disks[0].set_capacity(None);
        pair.nodes[0] = TestNode::open_with_config(&pair.disks[0], create_config(), 0);
        write_damaged_log(&mut pair, 1, &ModelLog { entries: log.entries[..410].to_vec() }, &[]);
        restore_logs(&mut pair);
        assert_log_is_restored(&mut pair, 0, &log);
    }
}

#[test]
fn restoration_is_pending_until_each_source_has_answered() {
    for has_source_entries in [false, true] {
        let mut pair = NodePair::new_at_version(0, create_config(), ClusterVersion::NEWEST);
        let mut log = pair.log.clone();
        push_records(&mut log, 30);
        if has_source_entries {
            write_damaged_log(&mut pair, 1, &log, &[]);
        }
        write_damaged_log(&mut pair, 0, &log, &[5]);
        let is_pending = |pair: &NodePair| pair.nodes[0].storage.has_pending_restoration_step(GROUP);
        for (sources, is_pending_expected) in [(&[NodeId(1)][..], true), (&[], false), (&[NodeId(1)], true)] {
            assert_eq!(pair.nodes[0].storage.take_restoration_step(GROUP, sources), None);
            pair.nodes[0].run_for(Duration::from_secs(10));
            assert_eq!(is_pending(&pair), is_pending_expected);
        }
        restore_logs_of(&mut pair, &[0]);
        assert!(!is_pending(&pair));
        assert_eq!(pair.nodes[0].storage.has_detached_entries(GROUP), !has_source_entries);
    }
}
