//! Transfers and repairs between two nodes.

use std::time::Duration;

use bytes::Bytes;
use proptest::prelude::*;
use twinlog_consensus::NodeId;
use twinlog_storage::{
    CommandEncoder, Event, FileSystem, ProducerId, SimulatedFileSystem, StorageConfig, StorageError, TransferOutcome,
};

use crate::model::ModelLog;
use crate::node::{ALL_VALUES, GROUP, TestNode, find_bytes, format_key, format_value};

struct NodePair {
    disks: [SimulatedFileSystem; 2],
    nodes: [TestNode; 2],
    log: ModelLog,
    outcomes: Vec<TransferOutcome>,
    delivered_messages: Vec<Bytes>,
}

impl NodePair {
    /// Node 0 has `record_count` records in segments, and node 1 an empty replica.
    fn new(record_count: u64, config: StorageConfig) -> Self {
        let disks: [SimulatedFileSystem; 2] = Default::default();
        let mut nodes = [0, 1].map(|node| TestNode::open_with_config(&disks[node], config.clone(), node as u32));
        let mut log = nodes[0].create_group(GROUP);
        nodes[0].put_keys(GROUP, &mut log, 0..record_count);
        nodes[0].run_checkpoint();
        nodes[1].storage.create_replica(GROUP, Bytes::from_static(b"learner")).unwrap();
        Self { disks, nodes, log, outcomes: Vec::new(), delivered_messages: Vec::new() }
    }

    /// Exchanges messages for `round_count` rounds of 10 ms, and acts on events as the shard does.
    fn run_rounds(&mut self, round_count: usize) {
        for node in [0, 1].repeat(round_count) {
            self.nodes[node].run_for(Duration::from_millis(10));
            for event in std::mem::take(&mut self.nodes[node].events) {
                match event {
                    Event::SendTransferMessage { message, .. } => {
                        self.delivered_messages.push(message.clone());
                        self.nodes[1 - node].storage.handle_transfer_message(NodeId(node as u32), message).unwrap();
                    }
                    Event::SnapshotStaged { .. } => assert!(self.nodes[node].storage.install_snapshot(GROUP).is_ok()),
                    Event::RepairNeeded { .. } => self.nodes[node].storage.start_repair(GROUP, NodeId(1 - node as u32)),
                    Event::TransferEnded { outcome, .. } => self.outcomes.push(outcome),
                    _ => {}
                }
            }
        }
    }

    fn start_transfer(&mut self) {
        self.nodes[0].storage.start_transfer(GROUP, NodeId(1), Bytes::new()).unwrap();
    }

    /// Runs a whole transfer, checks the result, and returns the bytes that it took.
    fn transfer_snapshot(&mut self) -> u64 {
        let previous_bytes = self.nodes[1].get_metric("transfer_received_bytes");
        self.start_transfer();
        self.run_rounds(200);
        assert_eq!(self.outcomes.pop(), Some(TransferOutcome::Completed(self.log.get_last_index())));
        self.nodes[1].verify_group(GROUP, &self.log);
        self.nodes[1].get_metric("transfer_received_bytes") - previous_bytes
    }

    /// Flips a bit in the record at `offset` on node 0, and lets the scrub find it.
    fn damage_record(&mut self, offset: u64) {
        let (name, position) = find_bytes(&self.disks[0], "data", &format_value(GROUP, offset));
        self.disks[0].flip_bit(&name, position);
        self.run_rounds(500);
    }

    fn trim_sender(&mut self, before_offset: u64) {
        self.nodes[0].trim_group(GROUP, &mut self.log, before_offset);
    }

    #[track_caller]
    fn assert_damage_blocks_transfer(&mut self) {
        self.start_transfer();
        self.run_rounds(200);
        assert_eq!(self.outcomes.pop(), Some(TransferOutcome::Failed));
        assert_eq!(self.nodes[0].get_metric("damaged_groups"), 1);
    }

    /// Asserts that both nodes end with the whole log, and that node 0 has it after a power loss too.
    fn assert_damage_is_dropped(&mut self) {
        assert_eq!(["damaged_groups", "repairs"].map(|name| self.nodes[0].get_metric(name)), [0, 0]);
        self.transfer_snapshot();
        self.disks[0].lose_power(0);
        TestNode::open(&self.disks[0]).verify_group(GROUP, &self.log);
    }

    fn restart_receiver(&mut self) {
        self.disks[1].lose_power(0);
        self.nodes[1] = TestNode::open_with_config(&self.disks[1], StorageConfig::new_for_simulation(), 1);
    }
}

#[test]
fn transfer_sends_only_what_the_receiver_lacks() {
    let mut pair = NodePair::new(300, StorageConfig::new_for_simulation());
    let full_bytes = pair.transfer_snapshot();
    pair.nodes[0].put_keys(GROUP, &mut pair.log, 0..30);
    pair.nodes[0].run_checkpoint();
    assert!(pair.transfer_snapshot() < full_bytes / 8);
    pair.restart_receiver();
    assert_eq!(pair.nodes[1].recovery.replicas[0].hard_state, "learner");
    assert_eq!(pair.nodes[1].get_last_index(GROUP), pair.log.get_last_index());
}

#[test]
fn interrupted_transfer_counts_for_nothing_and_resumes_after_a_power_loss() {
    let mut pair = NodePair::new(300, StorageConfig::new_for_simulation());
    pair.nodes[0].trim_group(GROUP, &mut pair.log, 280);
    pair.start_transfer();
    pair.run_rounds(30);
    pair.nodes[1].run_for(Duration::from_secs(1));
    assert_eq!(pair.nodes[1].storage.install_snapshot(GROUP), Err(StorageError::NoStagedSnapshot(GROUP)));
    pair.restart_receiver();
    assert_eq!(pair.nodes[1].get_last_index(GROUP).0, 0);
    assert!(pair.transfer_snapshot() < pair.nodes[0].get_metric("segment_bytes") / 2);
}

#[test]
fn transfer_after_a_trim_does_not_revive_a_deleted_key() {
    let mut pair = NodePair::new(100, StorageConfig::new_for_simulation());
    pair.transfer_snapshot();
    pair.nodes[0].commit_entry(GROUP, pair.log.push_records(&[(format_key(1), None)], None));
    pair.nodes[0].run_for(Duration::from_secs(60));
    pair.nodes[0].trim_group(GROUP, &mut pair.log, 101);
    assert_eq!(pair.nodes[0].storage.get_log(GROUP).unwrap().get_first_index(), pair.log.get_last_index().get_next());
    pair.transfer_snapshot();
}

#[test]
fn tombstone_outlives_a_trim_while_an_older_record_of_its_key_is_retained() {
    let mut pair = NodePair::new(200, StorageConfig::new_for_simulation());
    pair.nodes[0].trim_group(GROUP, &mut pair.log, 200);
    pair.nodes[0].commit_entry(GROUP, pair.log.push_records(&[(format_key(1), None)], None));
    // This trim is too small for a compaction of the 200 retained records.
    pair.nodes[0].trim_group(GROUP, &mut pair.log, 201);
    // The receiver builds its key index from the records that are left.
    pair.transfer_snapshot();
}

#[test]
fn compaction_waits_for_a_transfer_and_the_entries_after_it() {
    let mut pair = NodePair::new(300, StorageConfig::new_for_simulation());
    let snapshot_index = pair.log.get_last_index();
    pair.start_transfer();
    pair.run_rounds(5);
    pair.nodes[0].put_keys(GROUP, &mut pair.log, 0..100);
    pair.nodes[0].trim_group(GROUP, &mut pair.log, 400);
    pair.run_rounds(200);
    assert_eq!(pair.outcomes, [TransferOutcome::Completed(snapshot_index)]);
    assert!(pair.nodes[0].storage.get_log(GROUP).unwrap().get_first_index() <= snapshot_index);
    pair.nodes[0].run_for(Duration::from_secs(60));
    assert!(pair.nodes[0].storage.get_log(GROUP).unwrap().get_first_index() > snapshot_index);
}

#[test]
fn replaced_snapshot_is_not_announced() {
    let mut pair = NodePair::new(1, StorageConfig::new_for_simulation());
    pair.start_transfer();
    pair.run_rounds(1);
    pair.nodes[0].put_keys(GROUP, &mut pair.log, [1]);
    pair.nodes[0].run_checkpoint();
    pair.start_transfer();
    pair.nodes[0].run_jobs();
    let [sender, receiver] = &mut pair.nodes;
    // The only chunk of the first snapshot is staged, and the second offer arrives before the event is taken.
    for event in sender.events.drain(..) {
        let Event::SendTransferMessage { message, .. } = event else { continue };
        receiver.storage.poll_jobs(receiver.now, &mut receiver.jobs);
        receiver.jobs.drain(..).for_each(|job| receiver.storage.complete_job(job.run()));
        receiver.storage.handle_transfer_message(NodeId(0), message).unwrap();
    }
    assert!(
        std::iter::from_fn(|| receiver.storage.poll_event())
            .all(|event| !matches!(event, Event::SnapshotStaged { .. }))
    );
}

#[test]
fn transfer_keeps_to_its_rate() {
    let config = StorageConfig {
        transfer_bytes_per_second: 10_000,
        transfer_chunk_bytes: 256,
        ..StorageConfig::new_for_simulation()
    };
    let mut pair = NodePair::new(1000, config);
    pair.start_transfer();
    // The rate needs some time to reach its limit.
    pair.run_rounds(300);
    let previous_bytes = pair.nodes[1].get_metric("transfer_received_bytes");
    pair.run_rounds(100);
    let byte_count = pair.nodes[1].get_metric("transfer_received_bytes") - previous_bytes;
    assert!((6000..=10_500).contains(&byte_count), "{byte_count}");
}

#[test]
fn transfer_fails_without_a_replica_or_an_answer() {
    let mut pair = NodePair::new(10, StorageConfig::new_for_simulation());
    pair.nodes[1].storage.remove_replica(GROUP).unwrap();
    pair.start_transfer();
    pair.run_rounds(2);
    pair.start_transfer();
    pair.nodes[0].run_for(Duration::from_secs(61));
    pair.nodes[0].events.retain(|event| matches!(event, Event::TransferEnded { .. }));
    pair.run_rounds(1);
    assert_eq!(pair.outcomes, [TransferOutcome::Failed; 2]);
}

#[test]
fn scrub_finds_damage_that_the_peer_repairs() {
    // The damaged record is in the history, or is a key's latest record that has outlived a trim.
    for trim_offset in [0, 200] {
        let mut pair = NodePair::new(300, StorageConfig::new_for_simulation());
        pair.nodes[0].trim_group(GROUP, &mut pair.log, trim_offset);
        pair.nodes[0].run_checkpoint();
        pair.transfer_snapshot();
        pair.run_rounds(100);
        let (name, position) = find_bytes(&pair.disks[1], "data", &format_value(GROUP, 150));
        pair.disks[1].flip_bit(&name, position);
        pair.run_rounds(500);
        assert_eq!(
            ["detected_damage", "repairs", "damaged_groups"].map(|name| pair.nodes[1].get_metric(name)),
            [1, 1, 0]
        );
        pair.restart_receiver();
        pair.nodes[1].verify_group(GROUP, &pair.log);
    }
}

#[test]
fn repair_becomes_durable_without_waiting_for_the_rewrite_interval() {
    // At this rate, a manifest of 8 KiB has intervals of 1 s and 16 s, as a large one has at the default rate.
    let config = StorageConfig { compaction_bytes_per_second: 16 << 10, ..StorageConfig::new_for_simulation() };
    let mut pair = NodePair::new(300, config);
    pair.transfer_snapshot();
    pair.nodes[0].run_for(Duration::from_secs(300));
    // This checkpoint's manifest starts both intervals.
    pair.nodes[0].put_keys(GROUP, &mut pair.log, [300]);
    pair.nodes[0].run_checkpoint();
    pair.damage_record(150);
    assert_eq!(["repairs", "damaged_groups"].map(|name| pair.nodes[0].get_metric(name)), [1, 0]);
    pair.disks[0].lose_power(0);
    TestNode::open(&pair.disks[0]).verify_group(GROUP, &pair.log);
}

#[test]
fn peer_that_is_behind_repairs_the_records_that_it_has() {
    let mut pair = NodePair::new(300, StorageConfig::new_for_simulation());
    pair.transfer_snapshot();
    pair.nodes[0].put_keys(GROUP, &mut pair.log, 300..400);
    pair.nodes[0].run_for(Duration::from_secs(60));
    pair.nodes[0].trim_group(GROUP, &mut pair.log, 400);
    let (name, position) = find_bytes(&pair.disks[0], "data", &format_value(GROUP, 10));
    pair.disks[0].flip_bit(&name, position);
    pair.run_rounds(500);
    pair.transfer_snapshot();
}

#[test]
fn peer_repairs_from_entries_that_it_does_not_know_to_be_committed() {
    let mut pair = NodePair::new(100, StorageConfig::new_for_simulation());
    pair.nodes[1].storage.append_entries(GROUP, &pair.log.entries).unwrap();
    let (name, position) = find_bytes(&pair.disks[0], "data", &format_value(GROUP, 99));
    pair.disks[0].flip_bit(&name, position);
    pair.run_rounds(500);
    assert_eq!(pair.nodes[0].get_metric("repairs"), 1);
    pair.nodes[0].verify_group(GROUP, &pair.log);
}

#[test]
fn repair_from_an_uncompacted_peer_does_not_revive_a_deleted_key() {
    let mut pair = NodePair::new(200, StorageConfig::new_for_simulation());
    pair.nodes[0].commit_entry(GROUP, pair.log.push_records(&[(format_key(11), None)], None));
    pair.nodes[0].run_checkpoint();
    pair.transfer_snapshot();
    pair.nodes[0].run_for(Duration::from_secs(60));
    pair.nodes[0].trim_group(GROUP, &mut pair.log, 201);
    let (name, position) = find_bytes(&pair.disks[0], "data", &format_value(GROUP, 10));
    pair.disks[0].flip_bit(&name, position);
    pair.run_rounds(500);
    pair.transfer_snapshot();
}

#[test]
fn damaged_block_on_the_only_copy_is_dropped_once_it_is_trimmed() {
    let mut pair = NodePair::new(20, StorageConfig::new_for_simulation());
    pair.nodes[0].put_keys(GROUP, &mut pair.log, [20; 280]);
    pair.nodes[0].run_checkpoint();
    pair.damage_record(150);
    pair.assert_damage_blocks_transfer();
    pair.trim_sender(150);
    pair.assert_damage_blocks_transfer();
    // The failed transfer still holds compaction back, and the rest of the damaged segment stays readable.
    pair.trim_sender(155);
    pair.assert_damage_is_dropped();
}

#[test]
fn damaged_block_stays_while_it_holds_the_latest_record_of_a_key() {
    // The record is in the history, or has outlived an earlier trim.
    for (damaged_offset, first_trim_offset) in [(0, 0), (150, 0), (0, 200), (150, 200)] {
        let mut pair = NodePair::new(300, StorageConfig::new_for_simulation());
        pair.trim_sender(first_trim_offset);
        pair.damage_record(damaged_offset);
        pair.nodes[0].put_keys(GROUP, &mut pair.log, (0..160).filter(|number| *number != damaged_offset));
        pair.trim_sender(201);
        pair.assert_damage_blocks_transfer();
        let result = pair.nodes[0].read_keys(GROUP, &[format_key(damaged_offset)], ALL_VALUES);
        assert!(matches!(result, Err(StorageError::Damaged { .. })), "{result:?}");

        pair.nodes[0].commit_entry(GROUP, pair.log.push_records(&[(format_key(damaged_offset), None)], None));
        pair.trim_sender(202);
        pair.assert_damage_is_dropped();
    }
}

#[test]
fn dropped_block_with_a_tombstone_does_not_revive_its_key() {
    let mut pair = NodePair::new(200, StorageConfig::new_for_simulation());
    pair.trim_sender(200);
    // Both nodes retain the record that the damaged tombstone deletes.
    pair.transfer_snapshot();
    pair.nodes[0].put_keys(GROUP, &mut pair.log, [200; 20]);
    let records = [(format_key(11), None), (format_key(200), Some(format_value(GROUP, 221)))];
    pair.nodes[0].commit_entry(GROUP, pair.log.push_records(&records, None));
    pair.nodes[0].put_keys(GROUP, &mut pair.log, [200; 20]);
    pair.nodes[0].run_checkpoint();
    pair.damage_record(221);
    pair.trim_sender(230);
    pair.assert_damage_is_dropped();
}

#[test]
fn repair_that_a_dropped_tombstone_overtakes_does_not_revive_its_key() {
    let mut pair = NodePair::new(200, StorageConfig::new_for_simulation());
    pair.trim_sender(200);
    pair.transfer_snapshot();
    pair.nodes[0].run_for(Duration::from_secs(60));
    // The tombstone outlives this trim, at the other end of the compacted prefix than the record that it deletes.
    let records = [(format_key(11), None), (format_key(200), Some(format_value(GROUP, 201)))];
    pair.nodes[0].commit_entry(GROUP, pair.log.push_records(&records, None));
    pair.trim_sender(202);
    for offset in [30, 201] {
        let (name, position) = find_bytes(&pair.disks[0], "data", &format_value(GROUP, offset));
        pair.disks[0].flip_bit(&name, position);
    }
    pair.nodes[0].put_keys(GROUP, &mut pair.log, (25..35).chain(190..=200));
    pair.nodes[0].run_checkpoint();
    // The repair of the first segment gets its answers only after both blocks are dropped.
    pair.nodes[0].storage.start_repair(GROUP, NodeId(1));
    pair.trim_sender(203);
    assert_eq!(pair.nodes[0].get_metric("damaged_groups"), 0);
    pair.run_rounds(200);
    pair.transfer_snapshot();
}

#[test]
fn damaged_block_stays_if_it_holds_the_expiry_of_a_producer() {
    for is_expiry_damaged in [false, true] {
        let mut pair = NodePair::new(0, StorageConfig::new_for_simulation());
        let producer_id = ProducerId(u128::from_le_bytes(*b"expired producer"));
        pair.nodes[0].put_keys(GROUP, &mut pair.log, [0; 100]);
        let expiry = CommandEncoder::default().encode_producer_expiry(&[producer_id]);
        pair.nodes[0].commit_entry(GROUP, pair.log.push_command(expiry));
        pair.nodes[0].put_keys(GROUP, &mut pair.log, [0; 100]);
        pair.nodes[0].run_checkpoint();
        if is_expiry_damaged {
            let (name, position) = find_bytes(&pair.disks[0], "data", b"expired producer");
            pair.disks[0].flip_bit(&name, position);
        }
        pair.damage_record(50);
        pair.trim_sender(150);
        if is_expiry_damaged { pair.assert_damage_blocks_transfer() } else { pair.assert_damage_is_dropped() }
    }
}

#[test]
fn missing_segment_file_is_dropped_once_it_is_trimmed() {
    let mut pair = NodePair::new(0, StorageConfig::new_for_simulation());
    pair.nodes[0].put_keys(GROUP, &mut pair.log, [0; 300]);
    pair.nodes[0].run_checkpoint();
    pair.disks[0].remove_file(&find_bytes(&pair.disks[0], "data", &format_value(GROUP, 100)).0).unwrap();
    pair.assert_damage_blocks_transfer();
    pair.trim_sender(250);
    pair.assert_damage_is_dropped();
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 200, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn malformed_transfer_message_harms_no_stored_data(selector: prop::sample::Index, changes: [(prop::sample::Index, u8); 2]) {
        let mut pair = NodePair::new(20, StorageConfig::new_for_simulation());
        pair.transfer_snapshot();
        let mut message = selector.get(&pair.delivered_messages).to_vec();
        for (position, byte) in changes {
            let header_length = message.len().min(120);
            message[position.index(header_length)] = byte;
        }
        for node in &mut pair.nodes {
            let _ = node.storage.handle_transfer_message(NodeId(0), message.clone().into());
            node.run_for(Duration::from_secs(5));
            node.verify_group(GROUP, &pair.log);
        }
    }
}
