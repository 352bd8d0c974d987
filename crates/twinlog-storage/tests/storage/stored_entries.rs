//! What a backup can read after a trim: the entries that a cursor holds, and a base beside a lost range.

use std::time::Duration;

use twinlog_consensus::{Entry, LogIndex};
use twinlog_state_machine::{CommandEncoder, Cursor, iterate_records};
use twinlog_storage::{Event, SimulatedFileSystem, StorageConfig, StorageError};

use crate::model::{ModelLog, create_header, create_idempotent_result};
use crate::node::{GROUP, TestNode, format_key, format_value};
use crate::node_pair::NodePair;

fn read_stored_entries(node: &mut TestNode, first_index: LogIndex) -> Result<Vec<Entry>, StorageError> {
    let mut entries: Vec<Entry> = Vec::new();
    loop {
        let index = entries.last().map_or(first_index, |entry| entry.index.get_next());
        let lookup = node.storage.read_stored_entries(GROUP, index, 1 << 20)?;
        let page = node.wait_for_read(lookup, |event| match event {
            Event::EntriesRead { result, .. } => Some(result.clone()),
            _ => None,
        })?;
        if page.is_empty() {
            return Ok(entries);
        }
        entries.extend(page);
    }
}

fn set_holding_cursor(node: &mut TestNode, log: &mut ModelLog, offset: u64) {
    let cursor = Cursor { offset, generation: 1, is_holding: true };
    node.commit_entry(GROUP, log.push_command(CommandEncoder::default().encode_cursor_change("backup", Some(cursor))));
}

/// Commits a holding cursor at the end of `log` and `rejection_count` rejections, trims all records, and expires all
/// idempotency keys. Then asserts that compaction ends exactly at the last record.
fn assert_later_entries_are_held(node: &mut TestNode, log: &mut ModelLog, rejection_count: u64) {
    let (last_record_index, end_offset) = (log.get_last_index(), log.get_next_offset());
    let encoder = &mut CommandEncoder::default();
    set_holding_cursor(node, log, end_offset);
    for key in (0..rejection_count).map(format_key) {
        let header = create_header(1, Some(create_idempotent_result(&key)));
        node.commit_entry(GROUP, log.push_command(encoder.encode_refusal(header)));
    }
    node.commit_entry(GROUP, log.push_command(encoder.encode_idempotency_key_expiry(log.get_last_index().get_next())));
    node.trim_group(GROUP, log, end_offset);
    node.run_checkpoint();
    assert_eq!(node.storage.get_log(GROUP).unwrap().get_last_sparse_index(), last_record_index);
    let expected_entries = &log.entries[last_record_index.0 as usize..];
    assert_eq!(read_stored_entries(node, last_record_index.get_next()).unwrap(), expected_entries);
    let rewrite_count = node.get_metric("rewrites");
    node.run_for(Duration::from_secs(5));
    assert_eq!(node.get_metric("rewrites"), rewrite_count, "compaction repeats without progress");
}

#[test]
fn holding_cursor_keeps_the_entries_after_the_last_trimmed_record() {
    let mut node = TestNode::open(&SimulatedFileSystem::default());
    let mut log = node.create_group(GROUP);
    // Each trim passes the entries that the previous one has kept, which fill several segments.
    for rejection_count in [1, 1000, 1] {
        node.put_keys(GROUP, &mut log, (0..200).map(|number| number % 10));
        assert_later_entries_are_held(&mut node, &mut log, rejection_count);
    }
}

#[test]
fn holding_cursor_keeps_later_entries_on_a_full_disk() {
    let disk = SimulatedFileSystem::default();
    disk.set_capacity(Some(400 << 10));
    let config = StorageConfig {
        min_free_disk_bytes: 80 << 10,
        checkpoint_bytes: 1 << 20,
        ..StorageConfig::new_for_simulation()
    };
    let mut node = TestNode::open_with_config(&disk, config, 0);
    let mut log = node.create_group(GROUP);
    while !node.storage.get_pressure().is_disk_full {
        node.put_keys(GROUP, &mut log, 0..10);
    }
    assert_later_entries_are_held(&mut node, &mut log, 1);
    assert!(!node.storage.get_pressure().is_disk_full);
}

#[test]
fn base_omits_a_record_whose_tombstone_is_lost_although_the_index_has_forgotten_it() {
    let mut pair = NodePair::new(20, StorageConfig::new_for_simulation());
    pair.nodes[0].trim_group(GROUP, &mut pair.log, 20);
    let records = [(format_key(11), None), (format_key(20), Some(format_value(GROUP, 21)))];
    pair.nodes[0].commit_entry(GROUP, pair.log.push_records(&records, None));
    // The merges of these checkpoints drop the tombstone from the index.
    pair.nodes[0].put_keys(GROUP, &mut pair.log, 20..500);
    pair.nodes[0].run_checkpoint();
    pair.damage_record(0, 21);
    pair.run_rounds(1200);
    let (node, log) = (&mut pair.nodes[0], &mut pair.log);
    node.trim_group(GROUP, log, 24);
    let entries = read_stored_entries(node, LogIndex(1)).unwrap();
    let keys = Vec::from_iter(entries.iter().flat_map(|entry| iterate_records(entry, 0)).map(|record| record.key));
    assert_eq!([10, 11].map(|number| keys.contains(&format_key(number).into())), [true, false]);
}

#[test]
fn base_is_readable_once_a_lost_range_is_trimmed() {
    let mut pair = NodePair::new(10, StorageConfig::new_for_simulation());
    pair.nodes[0].trim_group(GROUP, &mut pair.log, 10);
    // The lost entry deletes key 3, replaces key 5, and has an idempotency key that outlives the trim.
    let records = [(format_key(3), None), (format_key(5), Some(format_value(GROUP, 11)))];
    pair.nodes[0].commit_entry(GROUP, pair.log.push_records(&records, Some(create_idempotent_result(b"order"))));
    pair.nodes[0].run_checkpoint();
    pair.damage_record(0, 11);
    pair.run_rounds(1200);
    let (node, log) = (&mut pair.nodes[0], &mut pair.log);
    assert!(matches!(&node.storage.list_lost_offsets(GROUP)[..], [offsets] if offsets.end == 12));
    node.put_keys(GROUP, log, 30..60);
    assert!(read_stored_entries(node, LogIndex(1)).is_err(), "the lost records are not trimmed");
    node.trim_group(GROUP, log, 12);
    let entries = read_stored_entries(node, LogIndex(1)).unwrap();
    let offsets =
        Vec::from_iter(entries.iter().flat_map(|entry| iterate_records(entry, 0)).map(|record| record.offset));
    assert_eq!(offsets, Vec::from_iter([0, 1, 2, 4].into_iter().chain(6..10).chain(12..42)));
}
