//! Erasure, and the removal of expired producers.

use std::time::Duration;

use twinlog_consensus::LogIndex;
use twinlog_simulated_disk::SimulatedFileSystem;
use twinlog_state_machine::{CommandEncoder, IndexKey, ProducerId};
use twinlog_storage::{ErasureStatus, FileSystem, OfflineReader, OpenMode, StorageConfig};

use crate::model::ModelLog;
use crate::node::{GROUP, OTHER_GROUP, TestNode, format_key, format_value};
use crate::node_pair::NodePair;

fn contains_bytes(disk: &SimulatedFileSystem, pattern: &[u8]) -> bool {
    disk.list_files().unwrap().into_iter().any(|(name, size)| {
        let mut bytes = vec![0; size as usize];
        disk.open_file(&name, OpenMode::Read).unwrap().read_at(&mut bytes, 0).unwrap();
        bytes.windows(pattern.len()).any(|window| window == pattern)
    })
}

/// Erases the trimmed records of `GROUP`, and returns the bytes that this has written.
fn erase_group(node: &mut TestNode) -> u64 {
    let state = node.storage.get_log(GROUP).unwrap().get_state();
    let (offsets, written_bytes) =
        (state.get_start_offset()..state.get_next_offset(), node.storage.get_written_bytes());
    assert_eq!(node.storage.request_erasure(GROUP, offsets.clone()), ErasureStatus::Running);
    node.run_for(Duration::from_secs(20));
    assert_eq!(node.storage.request_erasure(GROUP, offsets), ErasureStatus::Complete);
    node.storage.get_written_bytes() - written_bytes
}

fn put_small_value(node: &mut TestNode, log: &mut ModelLog, value: &[u8]) {
    node.commit_entry(GROUP, log.push_records(&[(b"card".to_vec(), Some(value.to_vec()))], None));
}

#[test]
fn second_erasure_does_not_rewrite_the_rows_without_values_even_after_a_restart() {
    let disk = SimulatedFileSystem::default();
    let mut node = TestNode::open(&disk);
    let mut log = node.create_group(GROUP);
    put_small_value(&mut node, &mut log, b"first secret");
    for first_key in (0..30_000).step_by(100) {
        let records: Vec<_> = (first_key..first_key + 100).map(|key| (format_key(key), Some(vec![1; 33]))).collect();
        node.commit_entry(GROUP, log.push_records(&records, None));
    }
    node.trim_group(GROUP, &mut log, 1);
    let index_bytes = node.get_metric("key_index_bytes");
    assert!(erase_group(&mut node) > index_bytes / 2);
    assert!(contains_bytes(&disk, b"first secret"));

    drop(node);
    let mut node = TestNode::open(&disk);
    put_small_value(&mut node, &mut log, b"second secret");
    let written_bytes = erase_group(&mut node);
    assert!(written_bytes < index_bytes / 2, "{written_bytes} bytes for an index of {index_bytes}");
    assert!(!contains_bytes(&disk, b"first secret"));
    assert!(node.read_index(GROUP, IndexKey::Record(&format_key(17))).unwrap().is_some());
}

#[test]
fn quarantined_replica_leaves_a_shared_file_and_stays_readable() {
    let disk = SimulatedFileSystem::default();
    let mut node = TestNode::open(&disk);
    let (mut log, mut other_log) = (node.create_group(GROUP), node.create_group(OTHER_GROUP));
    put_small_value(&mut node, &mut log, b"first secret");
    node.put_keys(OTHER_GROUP, &mut other_log, 0..3);
    node.run_checkpoint();
    node.storage.quarantine_replica(OTHER_GROUP).unwrap();
    put_small_value(&mut node, &mut log, b"second secret");
    node.trim_group(GROUP, &mut log, 1);
    assert!(contains_bytes(&disk, b"first secret"));

    erase_group(&mut node);
    assert!(!contains_bytes(&disk, b"first secret"));
    assert_eq!(node.storage.request_erasure(OTHER_GROUP, 0..0), ErasureStatus::Quarantined);
    drop(node);
    let mut entries = Vec::new();
    let reader = OfflineReader::open(std::sync::Arc::new(disk)).unwrap();
    let collect_entry = |entry: &twinlog_consensus::Entry| {
        entries.push(entry.clone());
        std::ops::ControlFlow::Continue(())
    };
    reader.visit_quarantined_entries(OTHER_GROUP, LogIndex(0), collect_entry).unwrap();
    assert_eq!(entries, other_log.entries);
}

#[test]
fn forgotten_producers_leave_the_segments_and_the_key_index() {
    let disk = SimulatedFileSystem::default();
    let mut node = TestNode::open(&disk);
    let (mut log, mut encoder) = (node.create_group(GROUP), CommandEncoder::default());
    let producer_ids: Vec<_> = (0..200).map(ProducerId).collect();
    for batch in producer_ids.chunks(100) {
        node.commit_entry(GROUP, log.push_command(encoder.encode_producer_expiry(batch, Some(1))));
    }
    for expected_flags in [[true, true], [false, true], [false, false]] {
        put_small_value(&mut node, &mut log, b"value");
        let next_offset = log.get_next_offset();
        node.trim_group(GROUP, &mut log, next_offset);
        erase_group(&mut node);
        drop(node);
        node = TestNode::open(&disk);
        let is_remembered = |id| node.read_index(GROUP, IndexKey::ExpiredProducer(ProducerId(id))).unwrap().is_some();
        assert_eq!([0, 199].map(is_remembered), expected_flags);
        let stored_bytes = node.get_metric("segment_bytes") + node.get_metric("key_index_bytes");
        assert_eq!(stored_bytes > 1000, expected_flags[1], "{stored_bytes} bytes");
        node.commit_entry(GROUP, log.push_command(encoder.encode_expiry_removal()));
    }
}

#[test]
fn erasure_drops_staged_data_that_no_transfer_continues() {
    let mut pair = NodePair::new(1000, StorageConfig::new_for_simulation());
    pair.start_transfer();
    pair.run_rounds(30);
    pair.nodes[1].run_for(Duration::from_secs(1));
    pair.restart_receiver();
    // The replica continues with a shorter log, as after a forced recovery.
    let (receiver, mut log) = (&mut pair.nodes[1], ModelLog::default());
    receiver.commit_entry(GROUP, log.push_epoch_start(2));
    put_small_value(receiver, &mut log, b"value");
    receiver.trim_group(GROUP, &mut log, 1);
    assert!(contains_bytes(&pair.disks[1], &format_value(GROUP, 0)));
    erase_group(&mut pair.nodes[1]);
    assert!(!contains_bytes(&pair.disks[1], &format_value(GROUP, 0)));
}
