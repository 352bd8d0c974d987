//! Bugs that random schedules found, as scripts that stay valid when the schedules change.

use twinlog_cluster::{MetadataChange, MoveGoal};
use twinlog_proto::v1::{
    AppendRequest, ErrorCode, GetRequest, NewRecord, NodeInfo, ReadRequest, call::Request,
    call_reply::Result as CallResult,
};
use twinlog_sim::{Fault, Simulation, SimulationConfig, Target, Violation};
use twinlog_storage::StorageConfig;

use crate::support::*;

#[test]
fn call_that_waits_for_a_disk_read_times_out() -> TestResult {
    let mut simulation = start_cluster(SimulationConfig::new(1, 2, 1))?;
    simulation.run_for(SECOND * 5)?;
    simulation.set_request_rate(0.0);
    simulation.start_fault(Fault::SlowJobs { node_id: NODE_A, delay: SECOND * 3600 });
    let request = Request::Read(ReadRequest { from_offset: simulation.get_start_offset(0), ..ReadRequest::default() });
    let result = simulation.call_node(NODE_A, 0, request)?;
    assert!(matches!(&result, Some(CallResult::Error(error)) if error.code() == ErrorCode::Unavailable), "{result:?}");
    Ok(())
}

/// Drains the peer after `solo_duration` of a rack cut, so that it and its replacement both catch up after the heal.
fn catch_up_peer_and_learner(config: SimulationConfig, solo_duration: std::time::Duration) -> TestResult {
    let mut simulation = start_cluster(config)?;
    let cut = simulation.start_fault(RACK_CUT);
    // Otherwise either side can win the register.
    let witness_cut = simulation.start_fault(Fault::Cut { from: Target::Node(NODE_B), to: Target::Witness });
    wait_until_solo(&mut simulation, NODE_A)?;
    simulation.end_fault(witness_cut);
    simulation.run_for(solo_duration)?;
    simulation.change_cluster(Some(MetadataChange::DrainNode { node_id: NODE_B }), MoveGoal::default());
    simulation.run_for(SECOND)?;
    simulation.end_fault(cut);
    wait_until_paired(&mut simulation)?;
    simulation.finish()
}

#[test]
fn peer_and_learner_catch_up_while_checkpoints_outpace_transfers() -> TestResult {
    let mut config = SimulationConfig { request_rate: 150.0, max_value_bytes: 600, ..SimulationConfig::new(1, 4, 1) };
    config.shard.bulk_transfer_threshold_bytes = 256;
    config.storage.checkpoint_bytes = 2 << 10;
    config.storage.state_sync_bytes_per_second = 128 << 10;
    catch_up_peer_and_learner(config, SECOND * 2)
}

#[test]
fn transfer_that_grows_while_it_is_queued_is_replaced_by_entries() -> TestResult {
    for seed in 0..8 {
        let mut config = SimulationConfig::new(seed, 4, 1);
        // The load takes about half of the transfer rate, so each follower falls back while the other has its turn.
        (config.request_rate, config.max_value_bytes, config.cold_key_count) = (150.0, 600, 3000);
        config.storage.state_sync_bytes_per_second = 128 << 10;
        catch_up_peer_and_learner(config, SECOND * 8)?;
    }
    Ok(())
}

fn append_large_records(simulation: &mut Simulation, group: u32, record_count: usize) -> TestResult {
    for _ in 0..record_count {
        let append = AppendRequest::new([NewRecord::put("", vec![0; 32 << 10])]);
        simulation
            .execute_request(group, Request::Append(AppendRequest { group: Some(group), generation: 1, ..append }))?;
    }
    Ok(())
}

#[test]
fn group_moves_back_to_a_peer_that_was_replaced_during_its_catch_up() -> TestResult {
    const NEW_PEER: u32 = 3;
    let mut config = SimulationConfig { request_rate: 0.0, ..SimulationConfig::new(0, 4, 1) };
    // B gets its backlog by entries, which takes 10 s. The new peer gets the whole log sooner, by a transfer.
    config.storage = StorageConfig::default();
    config.shard.bulk_transfer_threshold_bytes = 1 << 20;
    config.shard.catch_up_bytes_per_second = 64 << 10;
    let mut simulation = start_cluster(config)?;
    append_large_records(&mut simulation, 0, 32)?;
    simulation.start_fault(RACK_CUT);
    simulation.start_fault(Fault::Cut { from: Target::Node(NODE_B), to: Target::Witness });
    wait_until_solo(&mut simulation, NODE_A)?;
    append_large_records(&mut simulation, 0, 20)?;
    simulation.end_all_faults();
    let sent_bytes = simulation.sum_metric("catch_up_bytes")?;
    simulation.run_until("B receives entries", SECOND * 30, |simulation| {
        Ok(simulation.sum_metric("catch_up_bytes")? > sent_bytes)
    })?;
    let replace_peer = |simulation: &mut Simulation, node_id, new_node_id| {
        simulation.change_cluster(Some(MetadataChange::DrainNode { node_id }), MoveGoal::default());
        simulation.run_until("the peer is replaced", SECOND * 30, |simulation| {
            Ok(simulation.find_pair(0) == Some([NODE_A, new_node_id]))
        })
    };
    replace_peer(&mut simulation, NODE_B, NEW_PEER)?;
    let get_last_index = |node_id| simulation.get_replica(node_id, 0).unwrap().get_log().get_last_index().0;
    assert!(get_last_index(NODE_B) + 5 < get_last_index(NODE_A), "B has caught up before its replacement");
    simulation.run_for(SECOND * 5)?;

    let newest_format_version = simulation.get_metadata().format_version;
    let info = NodeInfo { node_id: NODE_B, rack: "rack-1".to_owned(), newest_format_version, ..NodeInfo::default() };
    simulation.change_cluster(Some(MetadataChange::AddNode(info)), MoveGoal::default());
    replace_peer(&mut simulation, NEW_PEER, NODE_B)?;
    simulation.finish()
}

#[test]
fn small_backlog_does_not_wait_for_the_transfers_of_a_rebuild() -> TestResult {
    const OTHER_PEER: u32 = 3;
    for peer_id in [OTHER_PEER, NODE_B] {
        let mut config = SimulationConfig { request_rate: 0.0, ..SimulationConfig::new(0, 4, 96) };
        config.storage = StorageConfig {
            segment_bytes: 256 << 10,
            step_bytes: 16 << 10,
            state_sync_chunk_bytes: 16 << 10,
            state_sync_bytes_per_second: 256 << 10,
            ..StorageConfig::default()
        };
        let mut simulation = start_cluster(config)?;
        let [mut large_groups, small_groups] = [NODE_B, peer_id].map(|node_id| {
            Vec::from_iter((0..96).filter(|group| simulation.find_pair(*group) == Some([NODE_A, node_id])))
        });
        let small_group = small_groups[small_groups.len() - 1];
        large_groups.retain(|group| *group != small_group);
        for group in &large_groups[..9] {
            append_large_records(&mut simulation, *group, 48)?;
        }
        let outage = simulation.start_fault(Fault::Kill { node_id: OTHER_PEER });
        let wipe = simulation.start_fault(Fault::Wipe { node_id: NODE_B });
        simulation.run_for(SECOND * 2)?;
        append_large_records(&mut simulation, small_group, 1)?;
        simulation.end_fault(wipe);
        simulation.run_until("the rebuild has started", SETTLE_TIMEOUT, |simulation| {
            Ok(simulation.sum_metric("storage_incoming_transfers")? >= 8)
        })?;
        simulation.end_fault(outage);
        simulation.run_until(&format!("node {peer_id} has the small backlog"), SECOND * 10, |simulation| {
            Ok(simulation.find_pair(small_group).is_some())
        })?;
        assert!(simulation.sum_metric("storage_incoming_transfers")? >= 8, "peer_id {peer_id}");
    }
    Ok(())
}

#[test]
fn survivor_repairs_trimmed_segments_from_a_peer_that_is_behind() {
    // The flipped bit must hit a segment that holds only latest records, so many positions are tried.
    for seed in 0..30 {
        assert_eq!(run_solo_period_with_damage(seed), Ok(()), "seed {seed}");
    }
}

fn run_solo_period_with_damage(seed: u64) -> TestResult {
    let mut config =
        SimulationConfig { cold_key_count: 3000, max_value_bytes: 20, ..SimulationConfig::new(seed, 2, 1) };
    config.retention.max_age_ms = 500;
    config.shard.maintenance_interval = SECOND / 5;
    let mut simulation = start_cluster(config)?;
    simulation.run_for(SECOND * 2)?;
    simulation.start_fault(Fault::Kill { node_id: NODE_B });
    simulation.start_fault(Fault::FlipBit { node_id: NODE_A, file_name_part: ".data" });
    simulation.run_for(SECOND * 3)?;
    simulation.finish()
}

#[test]
fn retention_gives_a_damaged_only_copy_a_second_one() {
    for seed in 0..30 {
        assert_eq!(run_only_copy_with_damage(seed), Ok(()), "seed {seed}");
    }
}

/// The clients overwrite every key and no producer expires, so retention makes each block obsolete.
fn run_only_copy_with_damage(seed: u64) -> TestResult {
    let mut config = SimulationConfig { cold_key_count: 10, scan_share: 0.05, ..SimulationConfig::new(seed, 2, 1) };
    config.retention.max_age_ms = 5000;
    config.shard.maintenance_interval = SECOND / 5;
    let mut simulation = start_cluster(config)?;
    simulation.start_fault(Fault::Wipe { node_id: NODE_B });
    simulation.run_for(SECOND * 3)?;
    simulation.start_fault(Fault::FlipBit { node_id: NODE_A, file_name_part: ".data" });
    match simulation.finish() {
        // Retention keeps the latest record of each key, and the bit destroys one of those in 1 of 300 seeds.
        Err(violation) if violation.message.contains("serves Get") && overwrite_lost_keys(&mut simulation)? > 0 => {
            simulation.finish()
        }
        result => result,
    }
}

/// Writes each key whose latest record A has lost, and returns their number. Until then, reads of them must fail.
fn overwrite_lost_keys(simulation: &mut Simulation) -> Result<usize, Violation> {
    let mut key_count = 0;
    for key in (0..2).map(|number| format!("balance-{number}")).chain((0..10).map(|number| format!("key-{number}"))) {
        let get = Request::Get(GetRequest { group: Some(0), ..GetRequest::new([key.clone()]) });
        if let Some(CallResult::Error(error)) = simulation.call_node(NODE_A, 0, get)?
            && error.code() == ErrorCode::DataDamaged
        {
            assert_eq!(simulation.list_lost_offsets(NODE_A, 0).len(), 1, "{error:?}");
            // The client replaces the value of the first record.
            let append = AppendRequest::new([NewRecord::put("", ""), NewRecord::put(key, "0")]);
            simulation.call_node(
                NODE_A,
                0,
                Request::Append(AppendRequest { group: Some(0), generation: 1, ..append }),
            )?;
            key_count += 1;
        }
    }
    Ok(key_count)
}

#[test]
fn key_reads_complete_although_checkpoints_outpace_their_queue() -> TestResult {
    let mut config = SimulationConfig { request_rate: 150.0, cold_key_count: 3000, ..SimulationConfig::new(1, 2, 1) };
    config.storage.checkpoint_bytes = 2 << 10;
    config.disk_latency = SECOND / 250;
    let mut simulation = start_cluster(config)?;
    let slow_jobs = simulation.start_fault(Fault::SlowJobs { node_id: NODE_A, delay: SECOND });
    simulation.run_for(SECOND * 10)?;
    simulation.end_fault(slow_jobs);
    simulation.run_for(SECOND * 10)?;
    simulation.take_statistics();
    simulation.run_for(SECOND * 2)?;
    let statistics = simulation.take_statistics();
    assert!(statistics.get_count("storage_jobs") < 3000, "the queue of reads has not drained: {statistics:?}");
    Ok(())
}

#[test]
fn get_that_spans_a_forced_recovery_does_not_mix_generations() -> TestResult {
    let config = SimulationConfig { request_rate: 300.0, cold_key_count: 3000, ..SimulationConfig::new(1, 2, 1) };
    let mut simulation = start_cluster(config)?;
    simulation.start_fault(Fault::Kill { node_id: NODE_B });
    wait_until_solo(&mut simulation, NODE_A)?;
    simulation.start_fault(Fault::SlowJobs { node_id: NODE_A, delay: SECOND / 5 });
    simulation.run_for(SECOND / 5)?;
    assert!(simulation.recover_group(0, NODE_A, Some(NODE_B))?);
    simulation.run_for(SECOND * 2)?;
    simulation.finish()
}

#[test]
fn backlog_of_a_rack_cut_bypasses_the_wal_of_the_followers() -> TestResult {
    let config = SimulationConfig { request_rate: 1000.0, has_client_trims: false, ..SimulationConfig::new(1, 2, 8) };
    let mut simulation = start_cluster(config)?;
    let cut = simulation.start_fault(RACK_CUT);
    simulation.run_for(SECOND * 10)?;
    simulation.end_fault(cut);
    wait_until_paired(&mut simulation)?;
    let entry_bytes = simulation.sum_metric("catch_up_bytes")?;
    let transfer_bytes = simulation.sum_metric("storage_transfer_received_bytes")?;
    assert!(transfer_bytes > 5 * entry_bytes, "transfer_bytes is {transfer_bytes}, entry_bytes is {entry_bytes}");
    simulation.finish()
}

#[test]
fn rebuild_of_a_register_backs_off_if_the_new_store_is_lost_too() {
    run_script(|simulation| {
        let get_subterm = |simulation: &Simulation| simulation.get_replica(NODE_A, 0).unwrap().get_epoch().subterm.0;
        let initial_subterm = get_subterm(simulation);
        simulation.start_fault(Fault::EmptyStore);
        simulation.rebuild_store();
        // The first entry of the rebuild is not committed before the second loss.
        let slow_disk = simulation.start_fault(Fault::SlowDisk { node_id: NODE_B, delay: SECOND / 10 });
        simulation.run_until("the rebuild starts", SETTLE_TIMEOUT, |simulation| {
            Ok(get_subterm(simulation) > initial_subterm)
        })?;
        simulation.start_fault(Fault::EmptyStore);
        simulation.end_fault(slow_disk);
        simulation.run_for(SECOND * 5)?;
        let attempt_count = get_subterm(simulation) - initial_subterm;
        assert!((2..=3).contains(&attempt_count), "attempt_count is {attempt_count}");
        Ok(())
    });
}

/// Returns one group under a load of large records that never trims, with transfers of 128 KiB/s.
fn create_throttled_config(seed: u64, node_count: u32) -> SimulationConfig {
    let mut config = SimulationConfig::new(seed, node_count, 1);
    (config.request_rate, config.max_value_bytes, config.cold_key_count) = (150.0, 600, 10);
    config.has_client_trims = false;
    config.storage.state_sync_bytes_per_second = 128 << 10;
    config
}

fn stop_load_after(simulation: &mut Simulation, seconds: u32) -> TestResult {
    simulation.run_for(SECOND * seconds)?;
    simulation.set_request_rate(0.0);
    simulation.run_for(SECOND * 6)
}

fn get_stored_bytes(simulation: &mut Simulation) -> Result<u64, Violation> {
    Ok(simulation.get_cluster_status()?.available_groups[0].stored_bytes)
}

#[test]
fn limit_on_transfers_does_not_slow_a_salvage() -> TestResult {
    for seed in 0..6 {
        let mut simulation =
            start_cluster(SimulationConfig { allows_lost_records: true, ..create_throttled_config(seed, 2) })?;
        // A salvage needs a lost segment that B does not have. The random file may hold only a key index.
        simulation.start_fault(Fault::Wipe { node_id: NODE_B });
        stop_load_after(&mut simulation, 30)?;
        simulation.run_until("the leader has lost a segment", SECOND * 30, |simulation| {
            simulation.start_fault(Fault::DeleteFile { node_id: NODE_A, file_name_part: ".data" });
            simulation.run_for(SECOND * 3)?;
            Ok(simulation.sum_metric("storage_damaged_groups")? > 0)
        })?;
        simulation.end_all_faults();
        // At the rate of transfers, this takes over 9 s.
        simulation.run_until("the leader has salvaged its segments", SECOND * 5, |simulation| {
            Ok(simulation.sum_metric("storage_salvages")? > 0)
        })?;
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn leader_compacts_between_the_failing_transfers_to_two_followers() -> TestResult {
    for seed in 0..4 {
        let mut config = create_throttled_config(seed, 4);
        (config.storage.min_free_disk_bytes, config.shard.replication_window_bytes) = (256 << 10, 8 << 10);
        config.disk_capacities = vec![None, Some(500 << 10), None, Some(660 << 10)];
        config.disk_latency = SECOND / 250;
        let mut simulation = start_cluster(config)?;
        stop_load_after(&mut simulation, 30)?;
        simulation.change_cluster(Some(MetadataChange::DrainNode { node_id: NODE_B }), MoveGoal::default());
        simulation.run_for(SECOND * 10)?;
        let initial_bytes = get_stored_bytes(&mut simulation)?;
        simulation.trim_all_groups()?;
        // One failing transfer takes up to 6 s.
        simulation.run_until("the leader has compacted its log", SECOND * 12, |simulation| {
            Ok(get_stored_bytes(simulation)? < initial_bytes / 10)
        })?;
        simulation.finish()?;
    }
    Ok(())
}
