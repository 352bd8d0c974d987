//! A leader whose metadata may be outdated.

use twinlog_shard::{Input, MetadataPollStatus};
use twinlog_storage::StorageConfig;

use crate::*;

#[test]
fn paired_leader_stops_for_a_generation_that_its_node_cannot_save() {
    let mut pair = ShardPair::start(1);
    for (generation, expected_mode) in [(1, Some(CommitMode::Paired)), (2, None)] {
        let status = MetadataPollStatus { unsaved_generations: [(GROUP.0, generation)].into(), ..Default::default() };
        pair.nodes[LEADER].inputs.push(Input::MetadataPolled(status));
        pair.run_for(Duration::from_secs(2));
        assert_eq!(pair.get_commit_mode(LEADER, GROUP), expected_mode);
    }
}

#[test]
fn retention_deletes_only_after_a_later_poll_has_found_the_same_limits() {
    let config = StorageConfig { checkpoint_bytes: 8 << 10, ..StorageConfig::default() };
    let mut pair = ShardPair::start_with_storage_config(1, Duration::ZERO, &config);
    let policy = api::RetentionPolicy { max_age_ms: 1000, ..Default::default() };
    let metadata = pair.runtime.block_on(pair.witness.get_metadata()).unwrap().unwrap().metadata;
    let metadata = api::ClusterMetadata { version: 2, retention: Some(policy), ..metadata };
    pair.nodes.iter_mut().for_each(|node| node.inputs.push(Input::Metadata(metadata.clone().into())));
    let append = api::AppendRequest::new([api::NewRecord::put("", vec![0; 20 << 10])]);
    pair.start_call(LEADER, api::AppendRequest { group: Some(GROUP.0), ..append });
    pair.nodes[LEADER].reaches_witness = false;
    // The first poll precedes the expiry, and the second finds that the limit was removed.
    for (stored_policy, expected_offset) in [(policy, 0), (api::RetentionPolicy::default(), 0), (policy, 1)] {
        let shard = &pair.nodes[LEADER].shard;
        let stored_policy = Some((shard.get_next_deadline(), stored_policy));
        pair.nodes[LEADER]
            .inputs
            .push(Input::MetadataPolled(MetadataPollStatus { stored_policy, ..Default::default() }));
        pair.run_for(Duration::from_secs(30));
        let call_id =
            pair.start_call(LEADER, api::ReadRequest { group: GROUP.0, from_offset: 1, ..Default::default() });
        let Some(Reply::Read(reply)) = pair.find_reply(call_id) else { panic!("{:?}", pair.find_reply(call_id)) };
        assert_eq!(reply.start_offset, expected_offset, "{stored_policy:?}");
    }
}

/// Returns a pair with a retention size of 1 MiB and no witness, of which one node may have only 64 MiB of free space.
fn start_witness_outage(limited_node_index: Option<usize>) -> ShardPair {
    let config = StorageConfig {
        checkpoint_bytes: 256 << 10,
        segment_bytes: 1 << 20,
        max_wal_file_bytes: 1 << 20,
        min_free_disk_bytes: 8 << 20,
        ..StorageConfig::default()
    };
    let policy = api::RetentionPolicy { max_bytes: 1 << 20, ..Default::default() };
    let mut pair = ShardPair::new(1, Duration::ZERO, &config, |metadata| metadata.retention = Some(policy));
    pair.run_for(Duration::from_secs(2));
    for (node_index, node) in pair.nodes.iter_mut().enumerate() {
        node.reaches_witness = false;
        let capacity_bytes = node.file_system.get_used_bytes() + (64 << 20);
        node.file_system.set_capacity((limited_node_index == Some(node_index)).then_some(capacity_bytes));
    }
    pair
}

/// Sends `record_count` records of 200 KiB, four per second. Returns the copies or the error of each, and the log's start offset.
fn append_large_records(pair: &mut ShardPair, record_count: usize) -> (Vec<Result<u32, api::ErrorCode>>, u64) {
    let append_record = |_| {
        // A leader with a full disk hands over to its peer.
        let node_index = if pair.get_commit_mode(FOLLOWER, GROUP).is_some() { FOLLOWER } else { LEADER };
        let call_id =
            pair.start_call(node_index, api::AppendRequest::new([api::NewRecord::put("key", vec![0; 200 << 10])]));
        pair.run_for(Duration::from_millis(250));
        match pair.find_reply(call_id) {
            Some(Reply::Error(error)) => Err(error.code()),
            Some(_) => Ok(pair.get_append_reply(call_id).copies),
            None => Err(api::ErrorCode::DeadlineExceeded),
        }
    };
    let results = (0..record_count).map(append_record).collect();
    (results, pair.nodes[LEADER].shard.get_storage().get_log(GROUP).unwrap().get_state().get_start_offset())
}

#[test]
fn pair_with_space_commits_every_append_without_the_witness_and_trims_nothing() {
    assert_eq!(append_large_records(&mut start_witness_outage(None), 400), (vec![Ok(2); 400], 0));
}

#[test]
fn disk_that_fills_without_the_witness_loses_no_record_and_recovers_with_the_witness() {
    for limited_node_index in [LEADER, FOLLOWER] {
        let mut pair = start_witness_outage(Some(limited_node_index));
        let (results, start_offset) = append_large_records(&mut pair, 400);
        assert_eq!(start_offset, 0, "{limited_node_index}");
        // These take 49 of the 56 MiB above `min_free_disk_bytes`.
        assert_eq!(results[..250], [Ok(2); 250], "{limited_node_index}");
        assert!(results.contains(&Err(api::ErrorCode::DiskFull)), "{results:?}");
        pair.nodes.iter_mut().for_each(|node| node.reaches_witness = true);
        pair.run_for(Duration::from_secs(60));
        let (results, start_offset) = append_large_records(&mut pair, 40);
        assert_eq!((results, start_offset > 0), (vec![Ok(2); 40], true), "{limited_node_index}");
    }
}

#[test]
fn leader_applies_no_retention_limit_while_its_peer_has_newer_metadata() {
    for is_limit_raised in [false, true] {
        let mut pair = start_witness_outage(None);
        // The store confirms the old limit, as it does after a restore from a backup.
        pair.nodes.iter_mut().for_each(|node| node.reaches_witness = true);
        if is_limit_raised {
            let metadata = pair.runtime.block_on(pair.witness.get_metadata()).unwrap().unwrap().metadata;
            let metadata = api::ClusterMetadata { version: 2, retention: None, ..metadata };
            pair.nodes[FOLLOWER].inputs.push(Input::Metadata(metadata.into()));
        }
        let (results, start_offset) = append_large_records(&mut pair, 100);
        assert_eq!((results, start_offset == 0), (vec![Ok(2); 100], is_limit_raised));
    }
}

#[test]
fn full_leader_that_cannot_hand_over_without_the_witness_reports_its_full_disk() {
    let mut pair = start_witness_outage(Some(FOLLOWER));
    // After a fence without a reply, only the witness can show that the register still names both replicas.
    assert!(append_large_records(&mut pair, 300).0.contains(&Err(api::ErrorCode::DiskFull)));
    pair.nodes[FOLLOWER].file_system.set_capacity(None);
    let file_system = &pair.nodes[LEADER].file_system;
    file_system.set_capacity(Some(file_system.get_used_bytes() + (10 << 20)));
    let results = append_large_records(&mut pair, 100).0;
    assert_eq!(results[80..], [Err(api::ErrorCode::DiskFull); 20]);
}
