//! A replica that reports no damage stays intact through a crash or a snapshot.

use std::time::Duration;

use twinlog_consensus::NodeId;
use twinlog_storage::{ReadLimits, StorageConfig};

use crate::node::{GROUP, TestNode};
use crate::node_pair::NodePair;

const DAMAGED_OFFSET: u64 = 20;

/// Returns two complete replicas that no scrub reads. Node 1 has a corrupt block, and does not know it yet.
fn create_pair_with_corrupt_block() -> NodePair {
    let config = StorageConfig { scrub_bytes_per_second: 0, ..StorageConfig::new_for_simulation() };
    let mut pair = NodePair::new(100, config);
    pair.sync_snapshot();
    pair.damage_record(1, DAMAGED_OFFSET);
    pair
}

/// Lets a read find the corrupt block, within 10 ms.
fn find_corrupt_block(node: &mut TestNode) {
    node.storage.read_records(GROUP, DAMAGED_OFFSET, ReadLimits { max_records: 1, max_bytes: 1000 }).unwrap();
    node.run_for(Duration::from_millis(10));
    assert!(node.storage.is_damaged(GROUP));
}

#[test]
fn new_damage_is_published_without_the_interval_between_manifests() {
    let mut pair = create_pair_with_corrupt_block();
    // This writes a manifest.
    pair.nodes[1].storage.discard_snapshot(GROUP);
    pair.nodes[1].run_for(Duration::from_millis(10));
    find_corrupt_block(&mut pair.nodes[1]);
    pair.restart_receiver();
    assert!(pair.nodes[1].storage.is_damaged(GROUP));
}

#[test]
fn replica_is_damaged_until_its_repair_is_durable() {
    let mut pair = create_pair_with_corrupt_block();
    find_corrupt_block(&mut pair.nodes[1]);
    pair.run_until(|pair| !pair.nodes[1].storage.is_damaged(GROUP));
    pair.restart_receiver();
    pair.nodes[1].verify_group(GROUP, &pair.log);
}

#[test]
fn source_of_a_fill_is_needed_until_the_fill_is_durable() {
    let mut pair = create_pair_with_corrupt_block();
    find_corrupt_block(&mut pair.nodes[1]);
    (0..2).for_each(|_| pair.nodes[1].run_for(Duration::from_secs(200)));
    assert_eq!(pair.nodes[1].get_metric("salvages"), 1);
    pair.run_until(|pair| {
        // A manifest is written as often as the interval allows, as on a busy node.
        pair.nodes[1].storage.discard_snapshot(GROUP);
        !pair.nodes[1].storage.may_need_replica(GROUP, NodeId(0))
    });
    pair.restart_receiver();
    pair.nodes[1].verify_group(GROUP, &pair.log);
}

#[test]
fn snapshot_keeps_the_damage_that_was_found_during_its_state_sync() {
    let mut pair = create_pair_with_corrupt_block();
    pair.nodes[0].put_keys(GROUP, &mut pair.log, 100..400);
    pair.start_state_sync();
    pair.run_rounds(2);
    find_corrupt_block(&mut pair.nodes[1]);
    assert_eq!(pair.nodes[1].get_metric("installed_snapshots"), 1);
    pair.run_until(|pair| !pair.nodes[1].storage.is_damaged(GROUP));
    assert_eq!(["installed_snapshots", "repairs"].map(|name| pair.nodes[1].get_metric(name)), [2, 1]);
    pair.nodes[1].verify_group(GROUP, &pair.log);
}

#[test]
#[ignore = "expected failure: a crash before the first write after a failed read leaves no trace of it"]
fn crash_during_the_manifest_write_keeps_new_damage() {
    let mut pair = create_pair_with_corrupt_block();
    let disk = &pair.disks[1];
    disk.limit_operations(Some(0));
    find_corrupt_block(&mut pair.nodes[1]);
    disk.limit_operations(None);
    pair.restart_receiver();
    assert!(pair.nodes[1].storage.is_damaged(GROUP), "the restart has forgotten the damage");
}

#[test]
fn source_of_a_fill_is_not_presumed_to_lack_its_entries() {
    let mut pair = NodePair::new(100, StorageConfig::new_for_simulation());
    pair.sync_snapshot();
    // The first loss is on both replicas, so each rejects the other's request. The second is filled from node 0.
    for (node_indexes, offset) in [(0..2, 20), (1..2, 60)] {
        for node_index in node_indexes {
            pair.damage_record(node_index, offset);
            (0..2).for_each(|_| pair.nodes[node_index].run_for(Duration::from_secs(200)));
        }
        pair.run_until(|pair| {
            pair.run_node(0);
            let node = &mut pair.nodes[1];
            node.storage.poll_jobs(node.now, &mut node.jobs);
            while let Some(job) = node.jobs.pop() {
                node.storage.complete_job(job.run());
                assert_eq!(node.storage.list_outdated_rejections(GROUP), []);
                node.storage.poll_jobs(node.now, &mut node.jobs);
            }
            pair.nodes.iter().all(|node| !node.storage.is_damaged(GROUP))
        });
    }
    assert_eq!(["salvages", "repairs"].map(|name| pair.nodes[1].get_metric(name)), [2, 1]);
}
