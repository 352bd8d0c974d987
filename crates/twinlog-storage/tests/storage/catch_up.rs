//! State syncs and repairs between two nodes.

use std::time::Duration;

use proptest::prelude::*;
use twinlog_consensus::NodeId;
use twinlog_storage::{Event, StateSyncOutcome, StorageConfig, StorageError};

use crate::node::{GROUP, TestNode, find_bytes, format_key, format_value};
use crate::node_pair::NodePair;

#[test]
fn state_sync_sends_only_what_the_receiver_lacks() {
    let mut pair = NodePair::new(300, StorageConfig::new_for_simulation());
    let full_bytes = pair.sync_snapshot();
    pair.nodes[0].put_keys(GROUP, &mut pair.log, 0..30);
    pair.nodes[0].run_checkpoint();
    assert!(pair.sync_snapshot() < full_bytes / 8);
    pair.restart_receiver();
    assert_eq!(pair.nodes[1].recovery.replicas[0].hard_state, "learner");
    assert_eq!(pair.nodes[1].get_last_index(GROUP), pair.log.get_last_index());
}

#[test]
fn interrupted_state_sync_counts_for_nothing_and_resumes_after_a_power_loss() {
    let mut pair = NodePair::new(300, StorageConfig::new_for_simulation());
    pair.nodes[0].trim_group(GROUP, &mut pair.log, 280);
    pair.start_state_sync();
    pair.run_rounds(30);
    pair.nodes[1].run_for(Duration::from_secs(1));
    assert_eq!(pair.nodes[1].storage.install_snapshot(GROUP), Err(StorageError::NoStagedSnapshot(GROUP)));
    pair.restart_receiver();
    assert_eq!(pair.nodes[1].get_last_index(GROUP).0, 0);
    assert!(pair.sync_snapshot() < pair.nodes[0].get_metric("segment_bytes") / 2);
}

#[test]
fn state_sync_after_a_trim_does_not_revive_a_deleted_key() {
    let mut pair = NodePair::new(100, StorageConfig::new_for_simulation());
    pair.sync_snapshot();
    pair.nodes[0].commit_entry(GROUP, pair.log.push_records(&[(format_key(1), None)], None));
    pair.nodes[0].run_for(Duration::from_secs(60));
    pair.nodes[0].trim_group(GROUP, &mut pair.log, 101);
    assert_eq!(pair.nodes[0].storage.get_log(GROUP).unwrap().get_first_index(), pair.log.get_last_index().get_next());
    pair.sync_snapshot();
}

#[test]
fn tombstone_outlives_a_trim_while_an_older_record_of_its_key_is_retained() {
    let mut pair = NodePair::new(200, StorageConfig::new_for_simulation());
    pair.nodes[0].trim_group(GROUP, &mut pair.log, 200);
    pair.nodes[0].commit_entry(GROUP, pair.log.push_records(&[(format_key(1), None)], None));
    // This trim is too small for a compaction of the 200 retained records.
    pair.nodes[0].trim_group(GROUP, &mut pair.log, 201);
    // The receiver builds its key index from the records that are left.
    pair.sync_snapshot();
}

#[test]
fn compaction_waits_for_a_state_sync_and_the_entries_after_it() {
    let mut pair = NodePair::new(300, StorageConfig::new_for_simulation());
    let snapshot_index = pair.log.get_last_index();
    pair.start_state_sync();
    pair.run_rounds(5);
    pair.nodes[0].put_keys(GROUP, &mut pair.log, 0..100);
    pair.nodes[0].trim_group(GROUP, &mut pair.log, 400);
    pair.run_rounds(200);
    assert_eq!(pair.outcomes, [StateSyncOutcome::Completed(snapshot_index)]);
    assert!(pair.nodes[0].storage.get_log(GROUP).unwrap().get_first_index() <= snapshot_index);
    pair.nodes[0].run_for(Duration::from_secs(60));
    assert!(pair.nodes[0].storage.get_log(GROUP).unwrap().get_first_index() > snapshot_index);
}

#[test]
fn replaced_snapshot_is_not_announced() {
    let mut pair = NodePair::new(1, StorageConfig::new_for_simulation());
    pair.start_state_sync();
    pair.run_rounds(1);
    pair.nodes[0].put_keys(GROUP, &mut pair.log, [1]);
    pair.nodes[0].run_checkpoint();
    pair.start_state_sync();
    pair.nodes[0].run_jobs();
    let [sender, receiver] = &mut pair.nodes;
    // The only chunk of the first snapshot is staged, and the second offer arrives before the event is taken.
    for event in sender.events.drain(..) {
        let Event::SendStateSyncMessage { message, .. } = event else { continue };
        receiver.storage.poll_jobs(receiver.now, &mut receiver.jobs);
        receiver.jobs.drain(..).for_each(|job| receiver.storage.complete_job(job.run()));
        receiver.storage.handle_state_sync_message(NodeId(0), message).unwrap();
    }
    assert!(
        std::iter::from_fn(|| receiver.storage.poll_event())
            .all(|event| !matches!(event, Event::SnapshotStaged { .. }))
    );
}

#[test]
fn state_sync_keeps_to_its_rate() {
    let config = StorageConfig {
        state_sync_bytes_per_second: 10_000,
        state_sync_chunk_bytes: 256,
        step_bytes: 256,
        ..StorageConfig::new_for_simulation()
    };
    let mut pair = NodePair::new(1000, config);
    pair.start_state_sync();
    // The rate needs some time to reach its limit.
    pair.run_rounds(300);
    let byte_counts = [(); 5].map(|()| {
        let previous_bytes = pair.nodes[1].get_metric("transfer_received_bytes");
        pair.run_rounds(100);
        pair.nodes[1].get_metric("transfer_received_bytes") - previous_bytes
    });
    assert!(byte_counts.iter().all(|byte_count| *byte_count <= 10_500), "{byte_counts:?}");
    // The receiver frees its buffer 4 KiB at a time, so one second is too short a sample for the lower bound.
    assert!(byte_counts.iter().sum::<u64>() >= 5 * 6000, "{byte_counts:?}");
}

#[test]
fn state_sync_fails_without_a_replica_or_an_answer() {
    let mut pair = NodePair::new(10, StorageConfig::new_for_simulation());
    pair.nodes[1].storage.remove_replica(GROUP).unwrap();
    pair.start_state_sync();
    pair.run_rounds(2);
    pair.start_state_sync();
    pair.nodes[0].run_for(Duration::from_secs(61));
    pair.nodes[0].events.retain(|event| matches!(event, Event::StateSyncEnded { .. }));
    pair.run_rounds(1);
    assert_eq!(pair.outcomes, [StateSyncOutcome::Failed; 2]);
}

#[test]
fn scrub_finds_damage_that_the_peer_repairs() {
    // The damaged record is in the history, or is a key's latest record that has outlived a trim.
    for trim_offset in [0, 200] {
        let mut pair = NodePair::new(300, StorageConfig::new_for_simulation());
        pair.nodes[0].trim_group(GROUP, &mut pair.log, trim_offset);
        pair.nodes[0].run_checkpoint();
        pair.sync_snapshot();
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
    pair.sync_snapshot();
    pair.nodes[0].run_for(Duration::from_secs(300));
    // This checkpoint's manifest starts both intervals.
    pair.nodes[0].put_keys(GROUP, &mut pair.log, [300]);
    pair.nodes[0].run_checkpoint();
    pair.damage_record(0, 150);
    pair.run_rounds(500);
    assert_eq!(["repairs", "damaged_groups"].map(|name| pair.nodes[0].get_metric(name)), [1, 0]);
    pair.disks[0].lose_power(0);
    TestNode::open(&pair.disks[0]).verify_group(GROUP, &pair.log);
}

#[test]
fn peer_that_is_behind_repairs_the_records_that_it_has() {
    let mut pair = NodePair::new(300, StorageConfig::new_for_simulation());
    pair.sync_snapshot();
    pair.nodes[0].put_keys(GROUP, &mut pair.log, 300..400);
    pair.nodes[0].run_for(Duration::from_secs(60));
    pair.nodes[0].trim_group(GROUP, &mut pair.log, 400);
    let (name, position) = find_bytes(&pair.disks[0], "data", &format_value(GROUP, 10));
    pair.disks[0].flip_bit(&name, position);
    pair.run_rounds(500);
    pair.sync_snapshot();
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
    pair.sync_snapshot();
    pair.nodes[0].run_for(Duration::from_secs(60));
    pair.nodes[0].trim_group(GROUP, &mut pair.log, 201);
    let (name, position) = find_bytes(&pair.disks[0], "data", &format_value(GROUP, 10));
    pair.disks[0].flip_bit(&name, position);
    pair.run_rounds(500);
    pair.sync_snapshot();
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 200, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn malformed_state_sync_message_harms_no_stored_data(selector: prop::sample::Index, changes: [(prop::sample::Index, u8); 2]) {
        let mut pair = NodePair::new(20, StorageConfig::new_for_simulation());
        pair.sync_snapshot();
        let mut message = selector.get(&pair.delivered_messages).to_vec();
        for (position, byte) in changes {
            let header_length = message.len().min(120);
            message[position.index(header_length)] = byte;
        }
        for node in &mut pair.nodes {
            let _ = node.storage.handle_state_sync_message(NodeId(0), message.clone().into());
            node.run_for(Duration::from_secs(5));
            node.verify_group(GROUP, &pair.log);
        }
    }
}

#[test]
fn key_index_ceases_to_be_fragmented_although_new_checkpoints_keep_a_merge_due() {
    let config = StorageConfig { state_sync_bytes_per_second: 128 << 10, ..StorageConfig::new_for_simulation() };
    let mut pair = NodePair::new(3000, config);
    pair.start_state_sync();
    for _ in 0..10_000 {
        pair.run_rounds(1);
        if pair.nodes[1].storage.has_fragmented_key_index() {
            break;
        }
    }
    let receiver = &mut pair.nodes[1];
    assert!(receiver.storage.has_fragmented_key_index());
    for round in 0..1500 {
        let records: Vec<_> = (0..20).map(|number| (format_key((20 * round + number) % 3000), Some(vec![0]))).collect();
        receiver.commit_entry(GROUP, pair.log.push_records(&records, None));
    }
    assert!(!receiver.storage.has_fragmented_key_index());
}

/// Returns a pair whose state sync was cancelled in the second half of the compacted prefix, at a reboot of the receiver.
fn interrupt_state_sync_within_prefix() -> NodePair {
    let mut pair = NodePair::new(300, StorageConfig::new_for_simulation());
    pair.nodes[0].trim_group(GROUP, &mut pair.log, 280);
    pair.start_state_sync();
    let segment_bytes = pair.nodes[0].get_metric("segment_bytes");
    pair.run_until(|pair| pair.nodes[1].get_metric("transfer_received_bytes") > segment_bytes * 2 / 3);
    pair.nodes[1].run_for(Duration::from_secs(1));
    pair.nodes[0].storage.cancel_state_sync(GROUP);
    pair.restart_receiver();
    pair
}

#[test]
fn interrupted_state_sync_resumes_after_a_trim_unless_a_later_tombstone_is_dropped() {
    for (has_tombstone, minute_count, is_resumed) in [(false, 12, true), (true, 5, true), (true, 12, false)] {
        let mut pair = interrupt_state_sync_within_prefix();
        let value = (!has_tombstone).then(|| b"new".to_vec());
        pair.nodes[0].commit_entry(GROUP, pair.log.push_records(&[(format_key(1), value)], None));
        // That many trimmed records make the pass a full one.
        pair.nodes[0].commit_entry(GROUP, pair.log.push_records(&vec![(Vec::new(), Some(Vec::new())); 3000], None));
        pair.nodes[0].trim_group(GROUP, &mut pair.log, 3301);
        (0..minute_count).for_each(|_| pair.nodes[0].run_for(Duration::from_secs(60)));
        let saved_bytes = pair.nodes[0].get_metric("segment_bytes") - pair.sync_snapshot();
        assert_eq!(saved_bytes > 15_000, is_resumed, "{saved_bytes} bytes are saved after {minute_count} minutes");
    }
}

#[test]
fn slow_link_carries_each_chunk_once() {
    // A chunk takes about 10 s.
    const BYTES_PER_ROUND: usize = 1;
    let mut pair = NodePair::new(100, StorageConfig::new_for_simulation());
    let (mut link_queue, mut sent_bytes) = (std::collections::VecDeque::new(), 0);
    for round in 0..100_000 {
        // The load on the link causes suspicions, after each of which the offer is repeated.
        if round % 300 == 0 && round < 3000 {
            pair.nodes[0].put_keys(GROUP, &mut pair.log, [0]);
            pair.start_state_sync();
        }
        let [sender, receiver] = &mut pair.nodes;
        sender.run_for(Duration::from_millis(10));
        link_queue.extend(sender.events.drain(..).filter_map(|event| match event {
            Event::SendStateSyncMessage { message, .. } => Some(message),
            Event::StateSyncEnded { outcome, .. } => {
                pair.outcomes.push(outcome);
                None
            }
            _ => None,
        }));
        if !pair.outcomes.is_empty() {
            break;
        }
        sent_bytes = if link_queue.is_empty() { 0 } else { sent_bytes + BYTES_PER_ROUND };
        if let Some(message) = link_queue.pop_front_if(|message| message.len() <= sent_bytes) {
            sent_bytes = 0;
            receiver.storage.handle_state_sync_message(NodeId(0), message).unwrap();
        } else if sent_bytes > 0 {
            receiver.storage.record_state_sync_progress(NodeId(0));
        }
        pair.run_node(1);
    }
    assert_eq!(pair.outcomes, [StateSyncOutcome::Completed(pair.log.get_last_index())]);
    pair.nodes[1].verify_group(GROUP, &pair.log);
    pair.nodes[0].run_checkpoint();
    assert!(pair.nodes[0].get_metric("transfer_sent_bytes") < pair.nodes[0].get_metric("segment_bytes") * 11 / 10);
}

#[test]
fn offers_that_a_full_disk_refuses_do_not_end_its_repair() {
    let config = StorageConfig { min_free_disk_bytes: 1 << 20, ..StorageConfig::new_for_simulation() };
    let mut pair = NodePair::new(300, config);
    pair.sync_snapshot();
    pair.disks[1].set_capacity(Some(pair.disks[1].get_used_bytes() + (512 << 10)));
    pair.nodes[0].put_keys(GROUP, &mut pair.log, 300..400);
    pair.damage_record(1, 150);
    pair.nodes[1].run_for(Duration::from_secs(10));
    assert!(pair.nodes[1].storage.is_damaged(GROUP));
    pair.run_until(|pair| {
        pair.start_state_sync();
        !pair.nodes[1].storage.is_damaged(GROUP)
    });
    assert_eq!(pair.nodes[1].get_metric("repairs"), 1);
}
