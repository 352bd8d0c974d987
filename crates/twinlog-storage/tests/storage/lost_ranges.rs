//! Damage that no replica can repair as a whole: only the damaged records are lost, and those fail loudly.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use twinlog_consensus::NodeId;
use twinlog_state_machine::{CommandEncoder, IndexKey, ProducerId, RecordRef, TimeMarkCommand};
use twinlog_storage::{
    Event, FileSystem, KeyDetail, ReadLimits, RetentionLimits, SimulatedFileSystem, StateSyncOutcome, StorageConfig,
    StorageError,
};

use crate::model::create_idempotent_result;
use crate::node::{ALL_VALUES, GROUP, TestNode, find_bytes, format_key, format_value};
use crate::node_pair::NodePair;
use crate::scans::ModelScan;

/// Enough for a pass of the scrub, the failure of the repair, and the salvage.
const SALVAGE_ROUND_COUNT: usize = 1200;
const EMPTY_NODE_ID: NodeId = NodeId(2);
const EXPIRED_PRODUCER_ID: ProducerId = ProducerId(7);

fn create_pair(record_count: u64) -> NodePair {
    NodePair::new(record_count, StorageConfig::new_for_simulation())
}

fn create_config_with_one_segment() -> StorageConfig {
    StorageConfig { checkpoint_bytes: 1 << 20, segment_bytes: 1 << 20, ..StorageConfig::new_for_simulation() }
}

impl NodePair {
    pub fn commit_on_both(&mut self, entry: twinlog_consensus::Entry) {
        self.nodes.iter_mut().for_each(|node| node.commit_entry(GROUP, entry.clone()));
    }

    /// Lets node 0 find its damage, and gives node 1 a snapshot.
    fn salvage_and_state_sync(&mut self) {
        self.run_rounds(SALVAGE_ROUND_COUNT);
        self.start_state_sync();
        self.run_rounds(300);
        assert_eq!(self.outcomes.pop(), Some(StateSyncOutcome::Completed(self.log.get_last_index())));
        assert!(self.nodes.iter().all(|node| !node.storage.is_damaged(GROUP)));
    }

    /// Runs `check` on both nodes, and again after a trim of everything, a rebuild of the index and a power loss.
    fn check_through_rewrites(&mut self, check: impl Fn(&mut TestNode)) {
        self.nodes.iter_mut().for_each(&check);
        let trim = self.log.push_command(CommandEncoder::default().encode_trim(self.log.get_next_offset()));
        self.commit_on_both(trim);
        for node in 0..2 {
            self.nodes[node].run_for(Duration::from_secs(60));
            check(&mut self.nodes[node]);
            self.delete_index_files(node);
            self.disks[node].lose_power(0);
            self.nodes[node] =
                TestNode::open_with_config(&self.disks[node], StorageConfig::new_for_simulation(), node as u32);
            self.nodes[node].storage.commit(GROUP, self.log.get_last_index()).unwrap();
            self.nodes[node].run_for(Duration::from_secs(5));
            check(&mut self.nodes[node]);
        }
    }

    /// Deletes a key on node 0, trims everything, and lets compaction drop the tombstone.
    pub fn delete_key_and_compact(&mut self, key_number: u64) {
        let node = &mut self.nodes[0];
        node.commit_entry(GROUP, self.log.push_records(&[(format_key(key_number), None)], None));
        // That many trimmed records make the pass a full one.
        node.put_keys(GROUP, &mut self.log, [99; 1000]);
        let end_offset = self.log.get_next_offset();
        node.trim_group(GROUP, &mut self.log, end_offset);
        node.run_for(Duration::from_secs(60));
    }

    /// Makes `node` give up the record at `offset` without knowing its key, while it reaches only an empty node.
    fn salvage_without_index(&mut self, node: usize, offset: u64) {
        self.damage_record(node, offset);
        self.delete_index_files(node);
        let node = &mut self.nodes[node];
        let (disk, config) = (Arc::new(SimulatedFileSystem::default()), StorageConfig::new_for_simulation());
        let mut empty_node =
            TestNode::try_open_at_version(disk, config, 0, 1, node.storage.get_format_version()).unwrap();
        for _ in 0..SALVAGE_ROUND_COUNT {
            node.storage.start_repair(GROUP, &[EMPTY_NODE_ID]);
            deliver_messages(node, NodeId(0), &mut empty_node);
            deliver_messages(&mut empty_node, EMPTY_NODE_ID, node);
        }
        assert_key_is_lost(node, 1000, offset);
    }

    /// Makes the files of node 1 orphans, and offers it a snapshot once node 0 has found its damage.
    fn refill_receiver_without_manifest(&mut self, is_disk_full: bool) {
        self.disks[1].remove_file("manifest").unwrap();
        self.disks[1].sync_directory().unwrap();
        self.restart_receiver();
        self.nodes[1].storage.create_replica(GROUP, Bytes::new()).unwrap();
        self.run_rounds(SALVAGE_ROUND_COUNT);
        self.disks[1].set_capacity(is_disk_full.then(|| self.disks[1].get_used_bytes()));
        self.start_state_sync();
        self.run_rounds(300);
    }

    fn delete_segment_file(&self, node: usize, offset: u64) {
        let (name, _) = find_bytes(&self.disks[node], "data", &format_value(GROUP, offset));
        self.disks[node].remove_file(&name).unwrap();
        self.disks[node].sync_directory().unwrap();
    }

    fn delete_index_files(&self, node: usize) {
        let is_segment_file = |contents: &[u8]| contents.windows(4).any(|text| text == b"key-" || text == b"expi");
        for (name, contents) in self.disks[node].save_image().0 {
            if name.ends_with(".data") && !is_segment_file(&contents) {
                self.disks[node].remove_file(&name).unwrap();
            }
        }
        self.disks[node].sync_directory().unwrap();
    }
}

/// Runs `sender` for 10 ms, and passes its messages to `receiver`.
fn deliver_messages(sender: &mut TestNode, sender_id: NodeId, receiver: &mut TestNode) {
    sender.run_for(Duration::from_millis(10));
    for event in std::mem::take(&mut sender.events) {
        if let Event::SendStateSyncMessage { message, .. } = event {
            receiver.storage.handle_state_sync_message(sender_id, message).unwrap();
        }
    }
}

fn read_offset(node: &mut TestNode, key_number: u64, detail: KeyDetail) -> Result<Option<u64>, StorageError> {
    let results = node.read_keys(GROUP, &[format_key(key_number)], detail)?;
    Ok(results[0].as_ref().map(|record| record.offset))
}

#[track_caller]
fn assert_key_is_lost(node: &mut TestNode, key_number: u64, offset: u64) {
    for detail in [ALL_VALUES, KeyDetail::Version] {
        let result = read_offset(node, key_number, detail);
        assert!(matches!(&result, Err(StorageError::Lost { offsets, .. }) if offsets.contains(&offset)), "{result:?}");
    }
}

#[test]
fn only_copy_with_a_damaged_block_gets_a_second_copy_that_lacks_only_that_block() {
    let mut pair = create_pair(100);
    pair.nodes[0].put_keys(GROUP, &mut pair.log, 0..100);
    pair.nodes[0].run_checkpoint();
    pair.damage_record(0, 150);
    pair.salvage_and_state_sync();
    for node in &mut pair.nodes {
        let [lost] = &node.storage.list_lost_offsets(GROUP)[..] else { panic!("expected one lost range") };
        assert!(lost.contains(&150) && lost.end - lost.start <= 3, "{lost:?}");
        let limits = ReadLimits { max_records: usize::MAX, max_bytes: usize::MAX };
        assert_eq!(node.read_records(GROUP, 0, limits).unwrap().len() as u64, lost.start);
        let expected_error = StorageError::Lost { group_id: GROUP, offsets: lost.clone() };
        assert_eq!(node.read_records(GROUP, lost.start, limits), Err(expected_error));
        assert_eq!(node.read_records(GROUP, lost.end, limits).unwrap().len() as u64, 200 - lost.end);
    }
    // Key 50 has an older record, which must not return.
    pair.check_through_rewrites(|node| {
        assert_key_is_lost(node, 50, 150);
        assert_eq!(read_offset(node, 40, ALL_VALUES), Ok(Some(140)));
        assert_eq!(read_offset(node, 1000, ALL_VALUES), Ok(None));
    });
}

#[test]
fn lost_key_is_readable_once_it_is_written_or_deleted_and_the_range_is_then_forgotten() {
    let mut pair = create_pair(100);
    pair.damage_record(0, 50);
    pair.salvage_and_state_sync();
    for key_number in 47..=53 {
        let value = (key_number != 50).then(|| b"new".to_vec());
        let entry = pair.log.push_records(&[(format_key(key_number), value)], None);
        pair.commit_on_both(entry);
    }
    pair.check_through_rewrites(|node| {
        assert_eq!(read_offset(node, 50, ALL_VALUES), Ok(None));
        assert_eq!(read_offset(node, 51, ALL_VALUES), Ok(Some(104)));
    });
    for node in &mut pair.nodes {
        assert_eq!(node.storage.list_lost_offsets(GROUP), []);
        node.verify_group(GROUP, &pair.log);
    }
}

#[test]
fn lost_tombstone_does_not_revive_its_key_although_the_index_has_forgotten_it() {
    let mut pair = create_pair(20);
    let records = [(format_key(11), None), (format_key(20), Some(format_value(GROUP, 21)))];
    pair.nodes[0].commit_entry(GROUP, pair.log.push_records(&records, None));
    // The merges of these checkpoints drop the tombstone from the index.
    pair.nodes[0].put_keys(GROUP, &mut pair.log, 20..500);
    pair.nodes[0].run_checkpoint();
    pair.damage_record(0, 21);
    pair.salvage_and_state_sync();
    pair.check_through_rewrites(|node| assert_eq!(read_offset(node, 11, ALL_VALUES), Ok(None)));
}

#[test]
fn lost_expiry_of_a_producer_and_lost_idempotency_key_are_never_absent() {
    for is_index_lost in [false, true] {
        let mut pair = create_pair(50);
        let producer_id = ProducerId(u128::from_le_bytes(*b"expired producer"));
        let expiry = CommandEncoder::default().encode_producer_expiry(&[producer_id]);
        pair.nodes[0].commit_entry(GROUP, pair.log.push_command(expiry));
        let result = create_idempotent_result(b"payment");
        pair.nodes[0].commit_entry(GROUP, pair.log.push_records(&[(format_key(0), None)], Some(result)));
        pair.nodes[0].put_keys(GROUP, &mut pair.log, 50..100);
        pair.nodes[0].run_checkpoint();
        pair.flip_bit_in(0, b"expired producer");
        pair.flip_bit_in(0, b"payment");
        if is_index_lost {
            pair.delete_index_files(0);
        }
        pair.salvage_and_state_sync();
        pair.check_through_rewrites(|node| {
            let expiry = node.read_index(GROUP, IndexKey::ExpiredProducer(producer_id));
            let result = node.read_index(GROUP, IndexKey::Idempotency(b"payment"));
            assert!(matches!(result, Err(StorageError::Lost { .. })), "{result:?}");
            if is_index_lost {
                assert!(matches!(expiry, Err(StorageError::Lost { .. })), "{expiry:?}");
            } else {
                assert!(matches!(expiry, Ok(Some(_))), "{expiry:?}");
                assert_eq!(node.read_index(GROUP, IndexKey::Idempotency(b"new payment")), Ok(None));
            }
        });
    }
}

#[test]
fn without_the_index_every_key_that_was_not_written_since_fails() {
    let mut pair = create_pair(100);
    pair.damage_record(0, 50);
    pair.delete_index_files(0);
    pair.salvage_and_state_sync();
    let entry = pair.log.push_records(&[(format_key(10), None)], None);
    pair.commit_on_both(entry);
    pair.check_through_rewrites(|node| {
        [50, 20, 1000].into_iter().for_each(|key_number| assert_key_is_lost(node, key_number, 50));
        assert_eq!(read_offset(node, 10, ALL_VALUES), Ok(None));
        assert_eq!(read_offset(node, 90, ALL_VALUES), Ok(Some(90)));
        // The intact entries account for every expiry and idempotency key, so new requests are served.
        assert_eq!(node.read_index(GROUP, IndexKey::ExpiredProducer(ProducerId(1))), Ok(None));
        assert_eq!(node.read_index(GROUP, IndexKey::Idempotency(b"payment")), Ok(None));
    });
}

#[test]
fn accepted_loss_ends_the_failure_of_a_scan_only_if_the_replica_knows_the_lost_keys() {
    for has_index in [true, false] {
        let mut pair = create_pair(100);
        pair.damage_record(0, 50);
        if !has_index {
            pair.delete_index_files(0);
        }
        pair.salvage_and_state_sync();
        let offsets = pair.nodes[0].storage.list_lost_offsets(GROUP).remove(0);
        let entry = pair.log.push_command(CommandEncoder::default().encode_loss_acceptance(&offsets, true));
        pair.commit_on_both(entry);
        let limits = ReadLimits { max_records: 1000, max_bytes: 1 << 20 };
        let result = pair.nodes[0].scan_keys(GROUP, ModelScan::new("", limits).get_query());
        assert_eq!(result.is_ok(), has_index, "{result:?}");
    }
}

#[test]
fn damaged_index_page_costs_only_the_keys_of_its_hashes() {
    let mut pair = NodePair::new(1000, create_config_with_one_segment());
    pair.damage_record(0, 990);
    let image = pair.disks[0].save_image().0;
    let is_index = |contents: &[u8]| contents.windows(4).all(|text| text != b"key-");
    let (name, _) = image.iter().find(|(name, contents)| name.ends_with(".data") && is_index(contents)).unwrap();
    pair.disks[0].flip_bit(name, 5000);
    pair.salvage_and_state_sync();
    for node in &mut pair.nodes {
        assert_key_is_lost(node, 990, 990);
        let failed_count =
            (0..1000).filter(|number| read_offset(node, *number, ALL_VALUES) != Ok(Some(*number))).count();
        // A page has 13 or 14 rows, and the damaged block has a few more records.
        assert!((13..=20).contains(&failed_count), "{failed_count}");
    }
}

#[test]
fn replicas_that_are_damaged_in_different_blocks_of_a_segment_lose_nothing() {
    for trim_offset in [0, 100] {
        let mut pair = NodePair::new(100, create_config_with_one_segment());
        pair.nodes[0].commit_entry(GROUP, pair.log.push_records(&[(format_key(25), None)], None));
        pair.nodes[0].trim_group(GROUP, &mut pair.log, trim_offset);
        pair.nodes[0].run_checkpoint();
        pair.sync_snapshot();
        pair.damage_record(0, 20);
        pair.damage_record(1, 30);
        pair.run_rounds(SALVAGE_ROUND_COUNT);
        for node in &mut pair.nodes {
            assert!(!node.storage.is_damaged(GROUP) && node.storage.list_lost_offsets(GROUP).is_empty());
            node.verify_group(GROUP, &pair.log);
        }
        assert!(pair.nodes[0].get_metric("salvages") + pair.nodes[1].get_metric("salvages") > 0);
    }
}

#[test]
fn peer_that_has_a_part_of_the_damaged_block_provides_it_before_it_gets_a_snapshot() {
    let config = StorageConfig { block_bytes: 4096, ..StorageConfig::new_for_simulation() };
    let mut pair = NodePair::new(100, config);
    // The peer does not know that its entries, with the offsets up to 9, are committed.
    pair.nodes[1].storage.append_entries(GROUP, &pair.log.entries[..11]).unwrap();
    pair.damage_record(0, 5);
    pair.salvage_and_state_sync();
    for node in &mut pair.nodes {
        assert_eq!(node.storage.list_lost_offsets(GROUP)[0].start, 10);
        assert_eq!(read_offset(node, 5, ALL_VALUES), Ok(Some(5)));
        assert_key_is_lost(node, 10, 10);
    }
}

#[test]
fn peer_provides_its_unapplied_entries_of_a_compacted_epoch() {
    let mut pair = create_pair(100);
    pair.nodes[1].storage.append_entries(GROUP, &pair.log.entries).unwrap();
    for term in 2..20 {
        pair.nodes[0].commit_entry(GROUP, pair.log.push_epoch_start(term));
    }
    pair.delete_key_and_compact(10);
    pair.damage_record(0, 50);
    pair.salvage_and_state_sync();
    for node in &mut pair.nodes {
        assert_eq!(read_offset(node, 50, ALL_VALUES), Ok(Some(50)));
        assert_eq!(read_offset(node, 10, ALL_VALUES), Ok(None));
    }
}

#[test]
fn peer_that_returns_after_the_salvage_restores_the_lost_range() {
    let mut pair = create_pair(100);
    pair.sync_snapshot();
    pair.damage_record(0, 50);
    pair.nodes[0].run_for(Duration::from_secs(200));
    assert_eq!(pair.nodes[0].storage.list_lost_offsets(GROUP), []);
    pair.nodes[0].run_for(Duration::from_secs(200));
    assert_key_is_lost(&mut pair.nodes[0], 50, 50);
    // Neither a snapshot nor a removal may destroy the peer's copy first.
    assert!(pair.nodes[0].storage.start_state_sync(GROUP, NodeId(1), Bytes::new()).is_err());
    assert!(pair.nodes[0].storage.may_need_replica(GROUP, NodeId(1)));
    pair.run_rounds(200);
    assert!(!pair.nodes[0].storage.may_need_replica(GROUP, NodeId(1)));
    pair.nodes[0].verify_group(GROUP, &pair.log);
}

/// Returns two replicas of 100 keys whose compaction has dropped key 10 and its tombstone.
fn create_compacted_pair() -> NodePair {
    let mut pair = create_pair(100);
    pair.delete_key_and_compact(10);
    pair.sync_snapshot();
    pair
}

#[test]
fn replica_that_has_lost_unknown_keys_is_damaged_until_its_peer_has_refilled_it() {
    for new_record_count in [0, 50] {
        let mut pair = create_compacted_pair();
        pair.salvage_without_index(0, 50);
        pair.nodes[0].put_keys(GROUP, &mut pair.log, 200..200 + new_record_count);
        for _ in 0..500 {
            pair.run_rounds(1);
            let disk_copy = SimulatedFileSystem::default();
            disk_copy.restore_image(pair.disks[0].save_image());
            let is_lost_on_disk = !TestNode::open(&disk_copy).storage.list_lost_offsets(GROUP).is_empty();
            assert_eq!(pair.nodes[0].storage.may_need_replica(GROUP, NodeId(1)), is_lost_on_disk);
        }
        assert!(!pair.nodes[0].storage.is_damaged(GROUP));
        pair.nodes[0].verify_group(GROUP, &pair.log);
    }
}

#[test]
fn peer_with_entries_that_cannot_be_restored_is_neither_overwritten_nor_removed() {
    const REQUEST_LOSS_REPORT_KIND: u8 = 11;
    let mut pair = NodePair::new(100, StorageConfig::new_for_simulation());
    pair.delete_key_and_compact(10);
    pair.sync_snapshot();
    // Without these tombstones and the index, nothing tells that the peer's records of their keys are deleted.
    [50, 52].into_iter().for_each(|key_number| pair.delete_key_and_compact(key_number));
    pair.salvage_without_index(0, 51);
    // Node 1 receives the offer for an empty node.
    pair.nodes[0].storage.start_state_sync(GROUP, EMPTY_NODE_ID, Bytes::new()).unwrap();
    pair.dropped_message_kind = Some(REQUEST_LOSS_REPORT_KIND);
    pair.run_rounds(5000);
    let storage = &mut pair.nodes[0].storage;
    assert!(storage.is_damaged(GROUP) && storage.may_need_replica(GROUP, NodeId(1)));
    assert!(storage.start_state_sync(GROUP, NodeId(1), Bytes::new()).is_err());
    assert_key_is_lost(&mut pair.nodes[0], 50, 51);
    assert_eq!(pair.nodes[1].storage.list_lost_offsets(GROUP), []);
    assert_eq!(read_offset(&mut pair.nodes[1], 51, ALL_VALUES), Ok(Some(51)));

    // A loss report restores them, and only the keys of that block still fail.
    pair.dropped_message_kind = None;
    let key_numbers = pair.combine_replicas(100);
    assert!(key_numbers.contains(&52) && key_numbers.len() <= 5, "{key_numbers:?}");
    pair.salvage_and_state_sync();
    pair.check_through_rewrites(|node| assert_key_is_lost(node, 52, 52));
}

#[test]
fn key_index_lets_a_peer_that_is_behind_repair_a_compacted_segment() {
    let mut pair = create_compacted_pair();
    pair.delete_key_and_compact(50);
    pair.damage_record(0, 51);
    pair.run_rounds(SALVAGE_ROUND_COUNT);
    assert_eq!(["repairs", "salvages"].map(|name| pair.nodes[0].get_metric(name)), [1, 0]);
    pair.sync_snapshot();
    pair.check_through_rewrites(|node| assert_eq!(read_offset(node, 50, ALL_VALUES), Ok(None)));
}

#[test]
fn replicas_that_are_damaged_in_different_compacted_segments_repair_each_other() {
    let mut pair = create_pair(300);
    pair.delete_key_and_compact(10);
    pair.sync_snapshot();
    pair.damage_record(0, 20);
    pair.damage_record(1, 280);
    pair.run_rounds(SALVAGE_ROUND_COUNT);
    for node in &mut pair.nodes {
        assert_eq!(["repairs", "salvages"].map(|name| node.get_metric(name)), [1, 0]);
        node.verify_group(GROUP, &pair.log);
    }
}

#[test]
fn file_with_more_keys_than_a_salvage_records_waits_for_the_peer() {
    let config = StorageConfig { min_free_disk_bytes: 1, ..StorageConfig::default() };
    let mut pair = NodePair::new(0, config);
    for first_number in (0..260_000).step_by(1000) {
        let records: Vec<_> =
            (first_number..first_number + 1000).map(|number| (format_key(number), Some(vec![1; 40]))).collect();
        pair.nodes[0].commit_entry(GROUP, pair.log.push_records(&records, None));
    }
    pair.nodes[0].run_checkpoint();
    pair.start_state_sync();
    pair.run_rounds(300);
    pair.disks[0].remove_file(&find_bytes(&pair.disks[0], "data", b"key-259999").0).unwrap();
    pair.nodes[0].run_for(Duration::from_secs(400));
    assert!(pair.nodes[0].storage.is_damaged(GROUP));
    assert_eq!(read_offset(&mut pair.nodes[0], 260_000, ALL_VALUES), Ok(None));
    pair.run_rounds(300);
    assert_eq!(read_offset(&mut pair.nodes[0], 1000, ALL_VALUES), Ok(Some(1000)));
}

#[test]
fn peer_that_has_the_start_of_a_missing_file_provides_it_before_the_salvage() {
    let mut pair = NodePair::new(100, create_config_with_one_segment());
    pair.nodes[1].storage.append_entries(GROUP, &pair.log.entries[..91]).unwrap();
    pair.delete_segment_file(0, 5);
    for _ in 0..SALVAGE_ROUND_COUNT {
        pair.run_rounds(1);
        assert!(pair.nodes[0].storage.list_lost_offsets(GROUP).iter().all(|offsets| *offsets == (90..100)));
    }
    pair.salvage_and_state_sync();
    pair.check_through_rewrites(|node| {
        assert_eq!(read_offset(node, 89, ALL_VALUES), Ok(Some(89)));
        assert_key_is_lost(node, 90, 90);
    });
}

#[test]
fn peer_that_is_behind_and_damaged_in_the_same_block_catches_up() {
    let mut pair = create_pair(300);
    pair.sync_snapshot();
    pair.damage_record(0, 250);
    pair.nodes[0].run_for(Duration::from_secs(200));
    pair.nodes[0].run_for(Duration::from_secs(200));
    pair.delete_key_and_compact(10);
    // Node 0 has this segment, but compacted for entries that node 1 lacks.
    pair.damage_record(1, 20);
    pair.damage_record(1, 250);
    pair.run_rounds(SALVAGE_ROUND_COUNT);
    pair.salvage_and_state_sync();
    assert_eq!(read_offset(&mut pair.nodes[1], 20, ALL_VALUES), Ok(Some(20)));
}

#[test]
fn replicas_whose_missing_files_overlap_give_up_only_the_overlap() {
    let config = StorageConfig { segment_merge_count: 1024, ..create_config_with_one_segment() };
    let mut pair = NodePair::new(0, config);
    pair.sync_snapshot();
    for offset in 0..100 {
        let entry = pair.log.push_records(&[(format_key(offset), Some(format_value(GROUP, offset)))], None);
        pair.commit_on_both(entry);
        for (node, boundary_offset) in pair.nodes.iter_mut().zip([60, 40]) {
            if [boundary_offset, 100].contains(&(offset + 1)) {
                node.run_checkpoint();
            }
        }
    }
    pair.delete_segment_file(0, 0);
    pair.delete_segment_file(1, 99);
    for _ in 0..2 * SALVAGE_ROUND_COUNT {
        pair.run_rounds(1);
        let mut lost_ranges = pair.nodes.iter().flat_map(|node| node.storage.list_lost_offsets(GROUP));
        assert!(lost_ranges.all(|offsets| offsets == (40..60)));
    }
    assert!(pair.nodes.iter().all(|node| !node.storage.is_damaged(GROUP)));
    pair.check_through_rewrites(|node| {
        assert_eq!([39, 60].map(|number| read_offset(node, number, ALL_VALUES)), [Ok(Some(39)), Ok(Some(60))]);
        assert_key_is_lost(node, 50, 50);
    });
}

/// Returns a pair in which node 1 has lost the entry of an expiry, and has forgotten that range.
fn create_pair_with_forgotten_expiry() -> NodePair {
    let mut pair = NodePair::new(20, create_config_with_one_segment());
    let node = &mut pair.nodes[0];
    node.put_keys(GROUP, &mut pair.log, [99; 10]);
    node.commit_entry(
        GROUP,
        pair.log.push_command(CommandEncoder::default().encode_producer_expiry(&[EXPIRED_PRODUCER_ID])),
    );
    node.put_keys(GROUP, &mut pair.log, [99; 100]);
    node.run_checkpoint();
    pair.sync_snapshot();
    // One of these records shares its block with the expiry.
    [29, 30].into_iter().for_each(|offset| pair.damage_record(1, offset));
    (0..2).for_each(|_| pair.nodes[1].run_for(Duration::from_secs(200)));
    let trim = pair.log.push_command(CommandEncoder::default().encode_trim(130));
    pair.commit_on_both(trim);
    pair.nodes.iter_mut().for_each(TestNode::run_checkpoint);
    assert_eq!((pair.nodes[1].get_metric("salvages"), pair.nodes[1].get_metric("lost_offsets")), (1, 0));
    pair
}

#[test]
fn repair_from_a_peer_that_has_lost_the_entry_of_an_expiry_keeps_the_expiry() {
    let mut pair = create_pair_with_forgotten_expiry();
    pair.damage_record(0, 5);
    pair.run_rounds(SALVAGE_ROUND_COUNT);
    pair.delete_index_files(0);
    pair.run_rounds(SALVAGE_ROUND_COUNT);
    let node = &mut pair.nodes[0];
    assert_eq!(read_offset(node, 5, ALL_VALUES), Ok(Some(5)));
    assert!(node.read_index(GROUP, IndexKey::ExpiredProducer(EXPIRED_PRODUCER_ID)).unwrap().is_some());
}

#[test]
fn replica_that_asks_for_its_removal_is_a_source_of_repairs() {
    let mut pair = create_compacted_pair();
    pair.damage_record(0, 50);
    let [node, former_replica] = &mut pair.nodes;
    for _ in 0..SALVAGE_ROUND_COUNT {
        node.storage.may_need_replica(GROUP, NodeId(1));
        node.storage.start_repair(GROUP, &[]);
        deliver_messages(node, NodeId(0), former_replica);
        deliver_messages(former_replica, NodeId(1), node);
    }
    assert_eq!(node.get_metric("repairs"), 1);
    node.verify_group(GROUP, &pair.log);
}

#[test]
fn restart_does_not_forget_a_damaged_block() {
    let mut pair = create_pair(100);
    pair.damage_record(0, 50);
    pair.nodes[0].run_for(Duration::from_secs(10));
    pair.disks[0].lose_power(0);
    assert!(TestNode::open(&pair.disks[0]).storage.is_damaged(GROUP));
}

#[test]
fn trim_frees_a_full_disk_with_a_damaged_block() {
    let mut pair = create_pair(0);
    pair.nodes[0].put_keys(GROUP, &mut pair.log, [0; 1000]);
    pair.nodes[0].run_checkpoint();
    pair.sync_snapshot();
    pair.nodes[0].run_for(Duration::from_secs(60));
    pair.disks[0].set_capacity(Some(pair.disks[0].get_used_bytes()));
    pair.nodes[0].run_for(Duration::from_secs(2));
    // Another program takes the space of the reserve file too, except for the repair of one segment.
    pair.disks[0].set_capacity(Some(pair.disks[0].get_used_bytes() + (32 << 10)));
    pair.damage_record(0, 10);
    pair.nodes[0].run_for(Duration::from_secs(5));
    let trim = pair.log.push_command(CommandEncoder::default().encode_trim(1000));
    pair.commit_on_both(trim);
    pair.run_rounds(SALVAGE_ROUND_COUNT);
    assert!(!pair.nodes[0].storage.get_pressure().is_disk_full && !pair.nodes[0].storage.is_damaged(GROUP));
    pair.nodes[0].verify_group(GROUP, &pair.log);
}

#[test]
fn retention_by_age_covers_lost_records_at_the_end_of_the_segments() {
    let mut pair = NodePair::new(100, create_config_with_one_segment());
    pair.delete_segment_file(0, 99);
    pair.salvage_and_state_sync();
    assert!(pair.nodes.iter().all(|node| node.storage.list_lost_offsets(GROUP).last() == Some(&(0..100))));
    let get_offsets = |pair: &NodePair, timestamp_ms| {
        let limits = RetentionLimits { min_timestamp_ms: Some(timestamp_ms), max_bytes: None };
        pair.nodes.each_ref().map(|node| node.storage.get_log(GROUP).unwrap().get_retention_offset(limits))
    };
    assert_eq!(get_offsets(&pair, 1001)[1], None, "a snapshot of format version 1 has no last timestamp");
    let mark =
        TimeMarkCommand { timestamp_ms: 1000, elapsed_ms: 0, confirmed_unix_ms: Some(1000), clock_reading: None };
    let entry = pair.log.push_command(CommandEncoder::default().encode_time_mark(mark));
    pair.commit_on_both(entry);
    assert_eq!(get_offsets(&pair, 1000), [None; 2]);
    assert_eq!(get_offsets(&pair, 1001), [Some(100); 2]);
}

#[test]
fn time_in_a_lost_range_that_includes_the_start_offset_is_lost_and_not_trimmed() {
    let mut pair = NodePair::new(100, create_config_with_one_segment());
    pair.delete_segment_file(0, 99);
    pair.salvage_and_state_sync();
    for (start_offset, expected) in [(1, Err(StorageError::Lost { group_id: GROUP, offsets: 0..100 })), (100, Ok(0))] {
        let trim = pair.log.push_command(CommandEncoder::default().encode_trim(start_offset));
        pair.commit_on_both(trim);
        assert_eq!(pair.nodes[0].find_offset_at_time(50), expected, "start_offset is {start_offset}");
    }
}

#[test]
fn retention_by_age_keeps_recent_lost_records_before_a_segment_without_records() {
    let mut pair = NodePair::new(100, create_config_with_one_segment());
    pair.nodes[0].commit_entry(GROUP, pair.log.push_epoch_start(2));
    pair.nodes[0].run_checkpoint();
    pair.delete_segment_file(0, 99);
    pair.run_until(|pair| pair.nodes[0].storage.list_lost_offsets(GROUP).last() == Some(&(0..100)));
    let limits = RetentionLimits { min_timestamp_ms: Some(50), max_bytes: None };
    assert_eq!(pair.nodes[0].storage.get_log(GROUP).unwrap().get_retention_offset(limits), None);
}

#[test]
fn restored_record_that_has_expired_does_not_revive_the_older_value_of_its_key() {
    let mut pair = NodePair::new(0, create_config_with_one_segment());
    pair.nodes[0].put_keys(GROUP, &mut pair.log, 0..10);
    let (key, value) = (format_key(0), format_value(GROUP, 10));
    let record = RecordRef { key: &key, value: &value, expires: true, ..RecordRef::default() };
    pair.nodes[0]
        .commit_entry(GROUP, pair.log.push_append(Some(create_idempotent_result(b"put")), [record].into_iter()));
    pair.nodes[0].put_keys(GROUP, &mut pair.log, 11..100);
    pair.nodes[0].run_checkpoint();
    pair.sync_snapshot();
    // Too little is trimmed for a compaction, but the merge of these runs drops the rows of the key.
    pair.nodes[0].trim_group(GROUP, &mut pair.log, 20);
    for _ in 0..4 {
        pair.nodes[0].put_keys(GROUP, &mut pair.log, 100..200);
        pair.nodes[0].run_checkpoint();
    }
    pair.damage_record(0, 10);
    (0..2).for_each(|_| pair.nodes[0].run_for(Duration::from_secs(200)));
    // The rebuilt index names the older record, as that of a new replica does.
    pair.delete_index_files(0);
    pair.nodes[0].run_for(Duration::from_secs(10));
    assert_eq!(pair.nodes[0].get_metric("salvages"), 1);
    pair.run_until(|pair| pair.nodes[0].storage.list_lost_offsets(GROUP).is_empty());
    pair.nodes[0].verify_group(GROUP, &pair.log);
}

#[test]
fn unknown_idempotency_keys_of_a_lost_range_expire_without_a_later_key() {
    let mut pair = create_pair(50);
    let entry = pair.log.push_records(&[(format_key(0), None)], Some(create_idempotent_result(b"payment")));
    pair.nodes[0].commit_entry(GROUP, entry);
    pair.nodes[0].run_checkpoint();
    let expiry_index = pair.log.get_last_index().get_next();
    pair.flip_bit_in(0, b"payment");
    pair.delete_index_files(0);
    pair.run_rounds(SALVAGE_ROUND_COUNT);
    let node = &mut pair.nodes[0];
    node.put_keys(GROUP, &mut pair.log, 0..50);
    // A restart must not raise the timestamp from which the window counts.
    let mark =
        TimeMarkCommand { timestamp_ms: 1000, elapsed_ms: 0, confirmed_unix_ms: Some(1000), clock_reading: None };
    node.commit_entry(GROUP, pair.log.push_command(CommandEncoder::default().encode_time_mark(mark)));
    node.run_checkpoint();
    *node = TestNode::open(&pair.disks[0]);
    assert!(node.read_index(GROUP, IndexKey::Idempotency(b"new payment")).is_err());
    // The payment has the offset and the timestamp 50.
    for (start_offset, min_timestamp_ms, expected_index) in
        [(50, 51, None), (51, 50, None), (51, 51, Some(expiry_index))]
    {
        node.trim_group(GROUP, &mut pair.log, start_offset);
        let log = node.storage.get_log(GROUP).unwrap();
        assert_eq!(
            log.find_idempotency_expiry_index(log.get_state().get_trim_point(), min_timestamp_ms),
            expected_index
        );
    }
    node.commit_entry(
        GROUP,
        pair.log.push_command(CommandEncoder::default().encode_idempotency_key_expiry(expiry_index)),
    );
    assert_eq!(node.read_index(GROUP, IndexKey::Idempotency(b"new payment")), Ok(None));
    let log = node.storage.get_log(GROUP).unwrap();
    assert_eq!(log.find_idempotency_expiry_index(log.get_state().get_trim_point(), 51), None);
}

#[test]
fn uncommitted_entries_of_a_former_leader_do_not_block_its_salvage() {
    let mut pair = NodePair::new(100, create_config_with_one_segment());
    pair.sync_snapshot();
    let mut former_log = pair.log.clone();
    let entries: Vec<_> = (0..40).map(|_| former_log.push_records(&[(format_key(0), None)], None)).collect();
    pair.nodes[1].storage.append_entries(GROUP, &entries).unwrap();
    pair.nodes[0].commit_entry(GROUP, pair.log.push_epoch_start(2));
    pair.nodes[0].trim_group(GROUP, &mut pair.log, 100);
    pair.nodes[0].run_for(Duration::from_secs(60));
    pair.damage_record(1, 20);
    pair.run_rounds(SALVAGE_ROUND_COUNT);
    assert_eq!(pair.nodes[1].get_metric("salvages"), 1);
    pair.sync_snapshot();
}

#[test]
fn orphaned_file_stays_only_if_it_has_a_lost_entry() {
    for (is_orphan_intact, is_disk_full) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut pair = create_pair(300);
        pair.sync_snapshot();
        pair.nodes[1].run_checkpoint();
        pair.damage_record(0, 50);
        if !is_orphan_intact {
            (47..54).for_each(|offset| pair.damage_record(1, offset));
        }
        pair.refill_receiver_without_manifest(is_disk_full);

        let disk = pair.disks[1].clone();
        let count_orphans = || disk.save_image().0.keys().filter(|name| name.contains(".data.")).count();
        let initial_count = count_orphans();
        pair.nodes[1].storage.delete_orphaned_files();
        pair.run_rounds(300);
        let expected_count = if is_disk_full { 1 } else { initial_count };
        assert!(initial_count > 2);
        assert_eq!(count_orphans(), if is_orphan_intact { expected_count } else { 0 }, "is_disk_full {is_disk_full}");
        if is_orphan_intact {
            find_bytes(&disk, "orphan", &format_value(GROUP, 50));
        }
    }
}

#[test]
fn orphaned_wal_file_is_kept_for_a_lost_entry_that_spans_sectors() {
    let mut pair = create_pair(10);
    pair.sync_snapshot();
    let entry = pair.log.push_records(&[(format_key(10), Some(format_value(GROUP, 10).repeat(12)))], None);
    pair.commit_on_both(entry);
    pair.nodes[0].run_checkpoint();
    pair.damage_record(0, 10);
    pair.refill_receiver_without_manifest(false);
    pair.nodes[1].storage.delete_orphaned_files();
    pair.run_rounds(300);
    assert!(find_bytes(&pair.disks[1], "kept.orphan", &format_value(GROUP, 10)).0.contains(".wal."));
}

#[test]
fn orphaned_wal_file_is_kept_for_a_lost_entry_that_spans_stripes() {
    let config = StorageConfig { min_striped_flush_bytes: Some(0), ..create_config_with_one_segment() };
    let mut pair = NodePair::new(10, config);
    pair.sync_snapshot();
    let entry = pair.log.push_records(&[(format_key(10), Some(format_value(GROUP, 10).repeat(400)))], None);
    pair.commit_on_both(entry);
    pair.nodes[0].run_checkpoint();
    pair.damage_record(0, 10);
    pair.refill_receiver_without_manifest(false);
    pair.nodes[1].storage.delete_orphaned_files();
    pair.run_rounds(300);
    assert!(find_bytes(&pair.disks[1], "kept.orphan", &format_value(GROUP, 10)).0.contains(".wal."));
}

#[test]
fn kept_orphaned_file_outlasts_its_group_and_keeps_no_large_file_on_a_full_disk() {
    let mut pair = create_pair(300);
    pair.sync_snapshot();
    pair.nodes[1].run_checkpoint();
    pair.damage_record(0, 50);
    pair.refill_receiver_without_manifest(false);
    pair.nodes[1].storage.delete_orphaned_files();
    pair.run_rounds(300);
    pair.nodes[1].storage.remove_replica(GROUP).unwrap();
    pair.nodes[1].run_checkpoint();
    pair.restart_receiver();
    pair.disks[1].set_capacity(Some(pair.disks[1].get_used_bytes()));
    pair.run_rounds(300);
    pair.nodes[1].storage.delete_orphaned_files();
    pair.run_rounds(300);
    let (kept_name, _) = find_bytes(&pair.disks[1], "orphan", &format_value(GROUP, 50));
    let is_large_orphan =
        |name: &String| name.ends_with("orphan") && !name.starts_with("node") && !name.starts_with("manifest");
    assert_eq!(Vec::from_iter(pair.disks[1].save_image().0.into_keys().filter(is_large_orphan)), [kept_name]);
}

#[test]
fn replicas_with_a_lost_range_repair_each_other_across_a_gap_between_damaged_segments() {
    let mut pair = NodePair::new(0, StorageConfig { checkpoint_bytes: 1 << 20, ..StorageConfig::new_for_simulation() });
    pair.sync_snapshot();
    // The trim drops every second entry.
    for offset in 0..600 {
        let key = if offset % 2 == 0 { format_key(offset) } else { Vec::new() };
        let entry = pair.log.push_records(&[(key, Some(format_value(GROUP, offset)))], None);
        pair.commit_on_both(entry);
    }
    let trim = pair.log.push_command(CommandEncoder::default().encode_trim(600));
    pair.commit_on_both(trim);
    pair.nodes.iter_mut().for_each(|node| node.run_for(Duration::from_secs(60)));
    (0..2).for_each(|node| pair.damage_record(node, 580));
    pair.run_rounds(SALVAGE_ROUND_COUNT);

    let damaged_offsets: Vec<u64> = (30..240).step_by(12).collect();
    damaged_offsets.iter().enumerate().for_each(|(index, offset)| pair.damage_record(index % 2, *offset));
    // Each scrub finds all damage first, so that one request covers several segments.
    pair.nodes.iter_mut().for_each(|node| node.run_for(Duration::from_secs(10)));
    pair.run_rounds(4 * SALVAGE_ROUND_COUNT);
    for node in &mut pair.nodes {
        assert!(!node.storage.is_damaged(GROUP));
        for offset in &damaged_offsets {
            assert_eq!(read_offset(node, *offset, ALL_VALUES), Ok(Some(*offset)));
        }
    }
}

#[test]
fn answer_that_the_peer_lacks_a_range_ends_with_its_process_or_after_five_seconds() {
    let mut pair = create_pair(100);
    pair.damage_record(0, 50);
    pair.salvage_and_state_sync();
    for _ in 0..2000 {
        pair.run_rounds(1);
        assert!(!pair.nodes[1].storage.is_damaged(GROUP));
    }
    pair.nodes[1].storage.forget_loss_answers(NodeId(0));
    assert!(pair.nodes[1].storage.is_damaged(GROUP));
    pair.run_until(|pair| !pair.nodes[1].storage.is_damaged(GROUP));
    pair.nodes[1].run_for(Duration::from_millis(5010));
    assert!(pair.nodes[1].storage.is_damaged(GROUP));
}

impl NodePair {
    /// Checks that both replicas have every entry again. Returns the keys below `key_count` that fail on node 0.
    fn combine_replicas(&mut self, key_count: u64) -> Vec<u64> {
        self.run_rounds(3 * SALVAGE_ROUND_COUNT);
        for node in &self.nodes {
            assert!(!node.storage.is_damaged(GROUP) && node.storage.list_lost_offsets(GROUP).is_empty());
        }
        let expected = self.log.compute_state(self.log.get_last_index()).latest_records;
        let has_failed = |number: &u64| {
            let expected_offset = expected.get(&format_key(*number)[..]).map(|record| record.offset);
            let result = read_offset(&mut self.nodes[0], *number, ALL_VALUES);
            result.map(|offset| assert_eq!(offset, expected_offset, "key {number}")).is_err()
        };
        (0..key_count).filter(has_failed).collect()
    }

    fn try_scan(&mut self, node: usize) -> Result<u64, StorageError> {
        let scan = ModelScan::new("", ReadLimits { max_records: 50, max_bytes: usize::MAX });
        scan.run_to_end(&mut self.nodes[node], GROUP, &self.log)
    }
}

#[test]
fn replicas_that_have_lost_different_blocks_and_their_indexes_combine_their_entries() {
    let mut pair = create_compacted_pair();
    pair.salvage_without_index(0, 30);
    pair.salvage_without_index(1, 70);
    assert_eq!(pair.combine_replicas(100), []);
    pair.nodes.iter_mut().for_each(|node| node.verify_group(GROUP, &pair.log));
}

/// Returns a pair in which only node 1 has dropped the record of key 10 and its tombstone, which is at offset 50.
fn create_pair_with_one_dropped_tombstone() -> NodePair {
    let mut pair = create_pair(50);
    let records = [(format_key(10), None), (format_key(51), Some(format_value(GROUP, 51)))];
    pair.nodes[0].commit_entry(GROUP, pair.log.push_records(&records, None));
    pair.nodes[0].put_keys(GROUP, &mut pair.log, 52..100);
    pair.nodes[0].run_checkpoint();
    pair.sync_snapshot();
    pair.salvage_without_index(0, 51);
    let trim = pair.log.push_command(CommandEncoder::default().encode_trim(100));
    pair.commit_on_both(trim);
    pair.nodes.iter_mut().for_each(|node| node.run_for(Duration::from_secs(60)));
    pair
}

#[test]
fn tombstone_that_one_replica_has_lost_and_the_other_has_dropped_still_deletes_its_key() {
    let mut pair = create_pair_with_one_dropped_tombstone();
    pair.salvage_without_index(1, 30);
    let key_numbers = pair.combine_replicas(100);
    assert!(key_numbers.iter().all(|number| (28..=32).contains(number)), "{key_numbers:?}");
    pair.check_through_rewrites(|node| assert_eq!(read_offset(node, 10, ALL_VALUES), Ok(None)));
}

#[test]
fn only_keys_of_which_no_replica_knows_the_tombstone_fail_until_they_are_written() {
    let mut pair = create_pair_with_one_dropped_tombstone();
    pair.damage_record(1, 9);
    pair.salvage_without_index(1, 11);
    let key_numbers = pair.combine_replicas(100);
    assert!(key_numbers.contains(&10) && key_numbers.iter().all(|number| (6..15).contains(number)), "{key_numbers:?}");
    pair.check_through_rewrites(|node| assert_key_is_lost(node, 10, 10));
    assert!(matches!(pair.try_scan(0), Err(StorageError::Lost { .. })));
    assert!(pair.nodes.iter().all(|node| node.storage.has_lost_keys(GROUP)));
    assert!(pair.nodes.iter().all(|node| node.storage.get_lost_entries(GROUP).is_none()), "a lost range is left");
    let entry = pair.log.push_records(&Vec::from_iter((6..15).map(|number| (format_key(number), Some(vec![1])))), None);
    pair.commit_on_both(entry);
    for node in &mut pair.nodes {
        node.run_checkpoint();
        node.verify_group(GROUP, &pair.log);
        assert!(!node.storage.has_lost_keys(GROUP));
    }
}

#[test]
fn peer_that_has_only_the_row_of_an_expiry_restores_unknown_keys_and_that_row() {
    let mut pair = create_pair_with_forgotten_expiry();
    // The expiry is between these records.
    pair.damage_record(0, 19);
    pair.salvage_without_index(0, 129);
    assert_eq!(pair.combine_replicas(100), []);
    pair.check_through_rewrites(|node| {
        assert!(node.read_index(GROUP, IndexKey::ExpiredProducer(EXPIRED_PRODUCER_ID)).unwrap().is_some());
    });
}

#[test]
fn damaged_page_of_a_small_run_costs_only_the_keys_of_that_run() {
    check_damage_to_small_run(5..6);
}

#[test]
#[ignore = "expected failure: without the block, its index page and that page's filter, nothing names the lost keys"]
fn bad_sector_in_a_small_run_costs_only_the_keys_of_that_run() {
    check_damage_to_small_run(0..4096);
}

fn check_damage_to_small_run(byte_positions: std::ops::Range<usize>) {
    let mut pair = NodePair::new(1000, create_config_with_one_segment());
    pair.nodes[0].put_keys(GROUP, &mut pair.log, [5, 1001, 1002]);
    pair.nodes[0].run_checkpoint();
    pair.damage_record(0, 1000);
    let is_index = |contents: &[u8]| contents.windows(4).all(|text| text != b"key-");
    let image = pair.disks[0].save_image().0;
    let (name, _) = image.iter().rfind(|(name, contents)| name.ends_with(".data") && is_index(contents)).unwrap();
    for position in byte_positions {
        pair.disks[0].flip_bit(name, position);
    }
    pair.salvage_and_state_sync();
    pair.check_through_rewrites(|node| {
        assert_key_is_lost(node, 5, 1000);
        assert_eq!((0..1000).filter(|number| read_offset(node, *number, ALL_VALUES) != Ok(Some(*number))).count(), 1);
    });
}

#[test]
fn lost_expiry_blocks_a_scan_only_beside_a_lost_key_at_offset_0() {
    let cases = [(Vec::new(), "version-3-expiry"), (format_key(0), "version-3-expiry-and-key")];
    for (key, fixture_name) in cases.into_iter().flat_map(|(key, name)| [(key.clone(), None), (key, Some(name))]) {
        let mut pair = NodePair::new(0, create_config_with_one_segment());
        let node = &mut pair.nodes[0];
        node.commit_entry(GROUP, pair.log.push_records(&[(key.clone(), Some(format_value(GROUP, 0)))], None));
        // With the repeated ID, the count of expiries equals that of the rows at offset 0.
        let expiry = CommandEncoder::default().encode_producer_expiry(&[EXPIRED_PRODUCER_ID; 2]);
        node.commit_entry(GROUP, pair.log.push_command(expiry));
        node.run_checkpoint();
        if let Some(name) = fixture_name {
            pair.restart_sender_on_fixture(name, create_config_with_one_segment());
        }
        pair.nodes[0].run_for(Duration::from_secs(5));
        pair.damage_record(0, 0);
        pair.salvage_and_state_sync();
        assert_eq!([0, 1].map(|node| pair.try_scan(node).is_ok()), [key.is_empty(); 2]);
        let entry = pair.log.push_records(&[(format_key(0), Some(vec![1]))], None);
        pair.commit_on_both(entry);
        pair.nodes.iter_mut().for_each(TestNode::run_checkpoint);
        assert_eq!([0, 1].map(|node| pair.try_scan(node)), [Ok(2), Ok(2)]);
        pair.check_through_rewrites(|node| {
            assert!(node.read_index(GROUP, IndexKey::ExpiredProducer(EXPIRED_PRODUCER_ID)).unwrap().is_some());
        });
    }
}

#[test]
fn silent_source_counts_as_unreachable_and_not_as_a_refusal() {
    for is_file_missing in [true, false] {
        let mut pair = create_pair(100);
        pair.sync_snapshot();
        if is_file_missing {
            pair.delete_segment_file(0, 50);
        } else {
            pair.damage_record(0, 50);
        }
        let node = &mut pair.nodes[0];
        let salvage_counts = [330, 3600].map(|duration_s| {
            for _ in 0..duration_s {
                node.storage.start_repair(GROUP, &[NodeId(1)]);
                node.run_for(Duration::from_secs(1));
                node.events.clear();
            }
            node.get_metric("salvages")
        });
        assert_eq!(salvage_counts, [0, u64::from(!is_file_missing)]);
        pair.run_rounds(7000);
        pair.nodes[0].verify_group(GROUP, &pair.log);
    }
}

#[test]
fn next_source_takes_over_from_a_silent_one() {
    let mut pair = create_pair(100);
    pair.sync_snapshot();
    pair.damage_record(0, 50);
    let [node, source] = &mut pair.nodes;
    for _ in 0..200 {
        node.storage.start_repair(GROUP, &[EMPTY_NODE_ID, NodeId(1)]);
        node.run_for(Duration::from_millis(500));
        for event in std::mem::take(&mut node.events) {
            if let Event::SendStateSyncMessage { peer: NodeId(1), message } = event {
                source.storage.handle_state_sync_message(NodeId(0), message).unwrap();
            }
        }
        deliver_messages(source, NodeId(1), node);
    }
    assert_eq!(["repairs", "salvages"].map(|name| node.get_metric(name)), [1, 0]);
}

#[test]
#[ignore = "expected failure: at format version 3, the row of a lost expiry equals that of a lost key at offset 0"]
fn expiry_that_was_lost_at_format_version_3_blocks_no_scan() {
    let mut pair = NodePair::new(0, create_config_with_one_segment());
    let node = &mut pair.nodes[0];
    node.commit_entry(GROUP, pair.log.push_records(&[(Vec::new(), Some(format_value(GROUP, 0)))], None));
    let expiry = CommandEncoder::default().encode_producer_expiry(&[EXPIRED_PRODUCER_ID, ProducerId(8)]);
    node.commit_entry(GROUP, pair.log.push_command(expiry));
    pair.restart_sender_on_fixture("version-3-lost-expiry", create_config_with_one_segment());
    pair.salvage_and_state_sync();
    pair.run_rounds(500);
    assert_eq!(pair.try_scan(0), Ok(1));
}

#[test]
fn lookup_that_spans_a_salvage_does_not_cache_the_lost_key() {
    let mut pair = create_pair(100);
    let node = &mut pair.nodes[0];
    node.storage.read_keys(GROUP, &[format_key(50)], ALL_VALUES).unwrap();
    node.storage.poll_jobs(node.now, &mut node.jobs);
    let results: Vec<_> = node.jobs.drain(..).map(|job| job.run()).collect();
    assert_eq!(results.len(), 1);
    pair.damage_record(0, 50);
    pair.salvage_and_state_sync();
    results.into_iter().for_each(|result| pair.nodes[0].storage.complete_job(result));
    pair.run_rounds(1);
    pair.nodes.iter_mut().for_each(|node| assert_key_is_lost(node, 50, 50));
}
