//! A checkpoint encodes the states of groups on the node's thread, so it must do that in short turns.

use std::time::Duration;

use twinlog_consensus::GroupId;
use twinlog_state_machine::{ProducerId, ProducerTag};
use twinlog_storage::{SimulatedFileSystem, StorageConfig};

use crate::model::create_result;
use crate::node::{TestNode, format_key};

/// Returns the pauses of 1 to 5 ms in a checkpoint of 8 groups with `producer_count` producers each.
fn count_capture_pauses(producer_count: u128) -> usize {
    let config = StorageConfig { checkpoint_bytes: 64 << 20, ..StorageConfig::default() };
    let mut node = TestNode::open_with_config(&SimulatedFileSystem::default(), config, 0);
    for group_id in (0..8).map(GroupId) {
        let mut log = node.create_group(group_id);
        for producer_id in (0..producer_count).map(ProducerId) {
            let result = create_result(ProducerTag { producer_id, sequence: 1, confirmed_sequence: 0 }, &[0; 100]);
            node.commit_entry(group_id, log.push_records(&[(format_key(0), None)], Some(result)));
        }
    }
    node.run_for(Duration::from_secs(1));
    node.storage.request_checkpoint();
    let mut pauses = Vec::new();
    while node.get_metric("segment_bytes") == 0 {
        let deadline = node.storage.get_next_deadline().unwrap().max(node.now);
        pauses.push(deadline.duration_since(std::mem::replace(&mut node.now, deadline)));
        node.run_jobs();
    }
    pauses.iter().filter(|pause| (1..5).contains(&pause.as_millis())).count()
}

#[test]
fn checkpoint_pauses_only_between_large_states() {
    // The pacing of writes has a few such pauses too.
    let pause_counts = [10, 2000].map(count_capture_pauses);
    assert!(pause_counts[0] < 7 && pause_counts[1] >= 7, "the checkpoints have {pause_counts:?} pauses");
}
