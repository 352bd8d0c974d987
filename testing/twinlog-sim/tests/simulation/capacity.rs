//! Disks and memtables at their limits. No script gives a disk more space.

mod admission;
mod repair_cursor;

use twinlog_cluster::{MetadataChange, MoveGoal};
use twinlog_proto::v1::{
    AppendRequest, ErrorCode, NewRecord, NodeInfo, ReadRequest, RetentionPolicy, call::Request,
    call_reply::Result as CallResult,
};
use twinlog_sim::{Fault, Simulation, SimulationConfig, Target, Violation};

use crate::support::*;

const SMALL_DISK: Option<u64> = Some(600 << 10);
const FILL_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(120);

/// Runs `script` for several seeds, on disks of `disk_capacities` and under a load that never trims.
fn run_on_small_disks(
    group_count: u32,
    disk_capacities: &[Option<u64>],
    script: impl Fn(&mut Simulation) -> TestResult,
) {
    run_seeds_on_small_disks(8, group_count, disk_capacities, script);
}

fn run_seeds_on_small_disks(
    seed_count: u64,
    group_count: u32,
    disk_capacities: &[Option<u64>],
    script: impl Fn(&mut Simulation) -> TestResult,
) {
    for seed in 0..seed_count {
        let mut config = SimulationConfig::new(seed, disk_capacities.len() as u32, group_count);
        (config.request_rate, config.max_value_bytes, config.cold_key_count) = (150.0, 400, 5);
        config.storage.min_free_disk_bytes = 256 << 10;
        config.shard.replication_window_bytes = 8 << 10;
        config.disk_capacities = disk_capacities.to_vec();
        config.has_client_trims = false;
        let result = start_cluster(config).and_then(|mut simulation| {
            script(&mut simulation)?;
            simulation
                .run_until("every group is paired, and no disk is full", 2 * SETTLE_TIMEOUT, |simulation| {
                    Ok(simulation.get_cluster_status()?.is_fully_paired() && !simulation.has_full_disk()?)
                })
                .inspect_err(|_| println!("{}", simulation.describe_limited_disks()))?;
            simulation.finish()
        });
        assert_eq!(result, Ok(()), "seed {seed}");
    }
}

/// Runs until the disks of `node_ids` have been full for five seconds.
fn wait_until_full(simulation: &mut Simulation, node_ids: &[u32]) -> TestResult {
    let mut last_time_with_space = simulation.get_time();
    simulation.run_until("the disks stay full", FILL_TIMEOUT, |simulation| {
        let nodes = simulation.get_cluster_status()?.nodes;
        if nodes.iter().any(|node| node_ids.contains(&node.node_id) && !node.is_disk_full) {
            last_time_with_space = simulation.get_time();
        }
        Ok(simulation.get_time() - last_time_with_space >= SECOND * 5)
    })
}

fn stop_load(simulation: &mut Simulation) -> TestResult {
    simulation.set_request_rate(0.0);
    // The clients repeat their requests for five seconds.
    simulation.run_for(SECOND * 6)
}

fn count_replicas(simulation: &mut Simulation, node_id: u32) -> Result<usize, Violation> {
    Ok(simulation.collect_reports()?[&node_id].as_ref().map_or(0, |status| status.replicas.len()))
}

#[test]
fn trim_frees_a_full_follower_that_is_behind() {
    run_on_small_disks(2, &[None, SMALL_DISK], |simulation| {
        wait_until_full(simulation, &[NODE_B])?;
        assert_eq!(append_on_node(simulation, NODE_A)?, Ok(1));
        stop_load(simulation)?;
        simulation.trim_all_groups()
    });
}

#[test]
fn trim_frees_a_former_leader_whose_unapplied_entries_fill_its_disk() {
    // With the one-way cut, the peer receives the entry and commits it.
    let one_way_cut = Fault::OneWayCut { from: Target::Node(NODE_B), to: Target::Node(NODE_A) };
    for (peer_cut, value_kib) in [(RACK_CUT, 40), (RACK_CUT, 90), (RACK_CUT, 200), (one_way_cut, 60)] {
        run_on_small_disks(1, &[SMALL_DISK, None], |simulation| {
            let cuts = [peer_cut, Fault::Cut { from: Target::Node(NODE_A), to: Target::Witness }]
                .map(|fault| simulation.start_fault(fault));
            let records = [NewRecord::put("", ""), NewRecord::put("", vec![0; value_kib << 10])];
            let request = AppendRequest { group: Some(0), ..AppendRequest::new(records) };
            simulation.call_node(NODE_A, 0, Request::Append(request))?;
            wait_until_full(simulation, &[NODE_A])?;
            stop_load(simulation)?;
            simulation.trim_all_groups()?;
            simulation.run_for(SECOND * 5)?;
            cuts.into_iter().for_each(|cut| simulation.end_fault(cut));
            Ok(())
        });
    }
}

#[test]
fn election_does_not_send_a_full_follower_its_backlog() {
    // With 8 groups, each backlog is one that a peer with space would receive while paired.
    run_election_beside_full_follower(8, SECOND / 10);
    run_election_beside_full_follower(1, SECOND / 2);
}

fn run_election_beside_full_follower(group_count: u32, witness_delay: std::time::Duration) {
    run_on_small_disks(group_count, &[None, SMALL_DISK], |simulation| {
        wait_until_full(simulation, &[NODE_B])?;
        let full_disk = simulation.start_fault(Fault::FullDisk { node_id: NODE_B, free_bytes: 100 << 10 });
        simulation.run_for(SECOND * 5)?;
        stop_load(simulation)?;
        let get_last_index = |simulation: &Simulation| {
            simulation.get_replica(NODE_B, 0).map(|replica| replica.get_log().get_last_index())
        };
        let expected_index = get_last_index(simulation);
        // The new term starts paired, and stays so until the witness has answered its fence.
        simulation.inject_fault(Fault::WitnessDelay { delay: witness_delay, reply_loss: 0.0 }, SECOND * 5);
        simulation.inject_fault(Fault::Kill { node_id: NODE_A }, SECOND);
        simulation.run_for(SECOND * 8)?;
        assert_eq!(get_last_index(simulation), expected_index);
        simulation.end_fault(full_disk);
        simulation.trim_all_groups()
    });
}

#[test]
fn new_retention_reaches_nodes_whose_disks_are_filled_to_the_last_byte() {
    run_on_small_disks(2, &[None, None], |simulation| {
        simulation.run_for(SECOND * 25)?;
        stop_load(simulation)?;
        // The later rounds take what the nodes free by themselves.
        for node_id in [NODE_A, NODE_B].repeat(4) {
            simulation.start_fault(Fault::FullDisk { node_id, free_bytes: 0 });
            simulation.run_for(SECOND * 3)?;
        }
        simulation.set_retention(RetentionPolicy { max_bytes: 4 << 10, ..RetentionPolicy::default() });
        Ok(())
    });
}

#[test]
fn retention_frees_two_disks_that_filled_in_turn() {
    run_retention_on_two_full_disks(8);
}

#[test]
#[ignore = "takes minutes"]
fn retention_frees_two_disks_that_filled_in_turn_for_many_seeds() {
    run_retention_on_two_full_disks(1000);
}

fn run_retention_on_two_full_disks(seed_count: u64) {
    run_seeds_on_small_disks(seed_count, 2, &[Some(800 << 10), SMALL_DISK], |simulation| {
        wait_until_full(simulation, &[NODE_A, NODE_B])?;
        assert_eq!(append_on_node(simulation, NODE_A)?, Err(Some(ErrorCode::DiskFull)));
        simulation.set_retention(RetentionPolicy { max_bytes: 4 << 10, ..RetentionPolicy::default() });
        Ok(())
    });
}

#[test]
fn follower_without_space_waits_for_neither_maintenance_nor_the_pause_between_offers() {
    run_on_small_disks(1, &[None, SMALL_DISK], |simulation| {
        wait_until_full(simulation, &[NODE_B])?;
        stop_load(simulation)?;
        simulation.set_retention(RetentionPolicy { max_bytes: 4 << 10, ..RetentionPolicy::default() });
        // The next offer fails within 4 s, and the leader compacts 2 s after the resulting trim.
        simulation.run_until("the group is paired", SECOND * 7, |simulation| {
            Ok(simulation.get_cluster_status()?.is_fully_paired())
        })
    });
}

#[test]
fn holder_without_replicas_frees_the_wal_of_deleted_tails() {
    const HOLDER: u32 = 2;
    run_on_small_disks(1, &[None; 4], |simulation| {
        let kill = simulation.start_fault(Fault::Kill { node_id: NODE_B });
        simulation.run_for(SECOND * 3)?;
        // That leaves 32 KiB for the WAL.
        simulation.set_disk_capacity(HOLDER, Some(400 << 10));
        simulation.run_for(SECOND * 3)?;
        simulation.end_fault(kill);
        Ok(())
    });
}

#[test]
fn idle_group_logs_no_time_marks_on_a_full_disk_and_its_records_still_expire() {
    run_on_small_disks(1, &[SMALL_DISK; 2], |simulation| {
        let max_age = SECOND * 160;
        simulation
            .set_retention(RetentionPolicy { max_age_ms: max_age.as_millis() as u64, ..RetentionPolicy::default() });
        simulation.start_fault(Fault::WrongClock { node_id: NODE_A, error_ms: 3_600_000 });
        simulation.start_fault(Fault::WrongClock { node_id: NODE_B, error_ms: -3_600_000 });
        wait_until_full(simulation, &[NODE_A, NODE_B])?;
        stop_load(simulation)?;
        for node_id in [NODE_A, NODE_B] {
            simulation.inject_fault(Fault::FullDisk { node_id, free_bytes: 32 << 10 }, SECOND * 100);
        }
        simulation.run_for(SECOND * 50)?;
        let get_last_indexes = |simulation: &Simulation| {
            [NODE_A, NODE_B].map(|node_id| simulation.get_replica(node_id, 0).unwrap().get_log().get_last_index())
        };
        let expected_indexes = get_last_indexes(simulation);
        simulation.run_for(SECOND * 40)?;
        assert_eq!((get_last_indexes(simulation), simulation.get_start_offset(0)), (expected_indexes, 0));
        simulation.run_for(max_age)
    });
}

#[test]
fn disks_that_fill_together_cause_no_further_election_or_fence() {
    run_on_small_disks(6, &[Some(700 << 10); 4], |simulation| {
        wait_until_full(simulation, &[0, 1, 2, 3])?;
        let count_changes = |simulation: &mut Simulation| {
            Ok::<_, Violation>(simulation.sum_metric("elections_won")? + simulation.sum_metric("fences_started")?)
        };
        simulation.run_for(SECOND * 10)?;
        let change_count = count_changes(simulation)?;
        simulation.run_for(SECOND * 20)?;
        assert_eq!(count_changes(simulation)?, change_count);
        stop_load(simulation)?;
        simulation.trim_all_groups()
    });
}

#[test]
fn retention_frees_full_disks_beside_a_running_backup() {
    for disk_capacities in [[SMALL_DISK, SMALL_DISK], [SMALL_DISK, None], [None, SMALL_DISK]] {
        run_seeds_on_small_disks(4, 2, &disk_capacities, |simulation| {
            simulation.start_continuous_backup()?;
            let node_ids = Vec::from_iter((0..2).filter(|node_id| disk_capacities[*node_id as usize].is_some()));
            wait_until_full(simulation, &node_ids)?;
            stop_load(simulation)?;
            simulation.set_retention(RetentionPolicy { max_bytes: 2 << 10, ..Default::default() });
            simulation.run_until("the disks have space", 2 * SETTLE_TIMEOUT, |simulation| {
                Ok(simulation.get_cluster_status()?.is_fully_paired() && !simulation.has_full_disk()?)
            })?;
            simulation.finish_with_backup()?;
            // The backup has kept its cursors, so it has no gap.
            assert_eq!(simulation.load_backup_catalog()?.get_restorable_times().len(), 1);
            Ok(())
        });
    }
}

#[test]
fn idle_group_stays_paired_beside_a_full_disk() {
    run_on_small_disks(1, &[None, None], |simulation| {
        simulation.run_for(SECOND * 10)?;
        stop_load(simulation)?;
        let fence_count = simulation.sum_metric("fences_started")?;
        // The node's first reaction can free enough space to end the shortage, so the fault takes that too.
        for _ in 0..2 {
            simulation.start_fault(Fault::FullDisk { node_id: NODE_B, free_bytes: 200 << 10 });
            simulation.run_for(SECOND * 5)?;
        }
        wait_until_full(simulation, &[NODE_B])?;
        simulation.trim_all_groups()?;
        simulation.run_for(SECOND * 5)?;
        assert_eq!(simulation.sum_metric("fences_started")?, fence_count);
        Ok(())
    });
}

#[test]
fn trim_frees_disks_that_another_program_has_filled_to_the_last_byte() {
    run_on_small_disks(2, &[None, None], |simulation| {
        simulation.run_for(SECOND * 25)?;
        for node_id in [NODE_A, NODE_B] {
            simulation.start_fault(Fault::FullDisk { node_id, free_bytes: 0 });
            simulation.inject_fault(Fault::Kill { node_id }, SECOND);
        }
        wait_until_full(simulation, &[NODE_A, NODE_B])?;
        stop_load(simulation)?;
        simulation.trim_all_groups()
    });
}

#[test]
fn trim_commits_beside_a_full_follower_while_the_witness_is_cut_off() {
    run_on_small_disks(1, &[None, SMALL_DISK], |simulation| {
        let cut = simulation.start_fault(Fault::Cut { from: Target::AllNodes, to: Target::Witness });
        wait_until_full(simulation, &[NODE_B])?;
        stop_load(simulation)?;
        simulation.trim_all_groups()?;
        simulation.run_until("the disk has space", SETTLE_TIMEOUT, |simulation| Ok(!simulation.has_full_disk()?))?;
        simulation.end_fault(cut);
        Ok(())
    });
}

#[test]
fn new_node_relieves_a_full_node() {
    run_on_small_disks(1, &[None, SMALL_DISK, None, None], |simulation| {
        simulation.change_cluster(Some(MetadataChange::DrainNode { node_id: 3 }), MoveGoal::default());
        wait_until_full(simulation, &[NODE_B])?;
        let newest_format_version = simulation.get_metadata().format_version;
        let info = NodeInfo { node_id: 3, rack: "rack-1".to_owned(), newest_format_version, ..NodeInfo::default() };
        let goal = MoveGoal { rebalance: true, ..MoveGoal::default() };
        simulation.change_cluster(Some(MetadataChange::AddNode(info)), goal);
        Ok(())
    });
}

#[test]
fn move_that_stops_fitting_fills_no_disk_and_is_undone() {
    run_on_small_disks(1, &[None; 4], |simulation| {
        simulation.run_for(SECOND * 15)?;
        let kill = simulation.start_fault(Fault::Kill { node_id: NODE_B });
        wait_until_solo(simulation, NODE_A)?;
        // The destination loses its space after the planner has chosen it.
        let cut = simulation.start_fault(RACK_CUT);
        simulation.change_cluster(None, MoveGoal { dead_node_ids: [NODE_B].into(), ..MoveGoal::default() });
        simulation.run_for(SECOND)?;
        assert_eq!(simulation.get_metadata().groups[0].secondary_node_id, 3);
        simulation.set_disk_capacity(3, Some(450 << 10));
        simulation.run_for(SECOND)?;
        simulation.end_fault(cut);
        for _ in 0..100 {
            simulation.run_for(SECOND / 10)?;
            assert_eq!(simulation.sum_metric("storage_disk_full")?, 0);
        }
        assert!(simulation.get_cluster_status()?.single_copy_groups[0].remark.contains("node 3: disk full"));

        simulation.end_fault(kill);
        simulation.change_cluster(None, MoveGoal::default());
        simulation
            .run_until("the move is undone", SETTLE_TIMEOUT, |simulation| Ok(count_replicas(simulation, 3)? == 0))?;
        assert_eq!(simulation.get_metadata().groups[0].secondary_node_id, NODE_B);
        Ok(())
    });
}

#[test]
fn forced_recovery_keeps_a_trim_that_the_replica_has_only_been_offered() {
    // With some seeds, B has space for the snapshot at once, and so gets the trim in its log.
    let unlogged_trim_count = std::cell::Cell::new(0);
    run_seeds_on_small_disks(12, 1, &[None, SMALL_DISK], |simulation| {
        wait_until_full(simulation, &[NODE_B])?;
        stop_load(simulation)?;
        simulation.trim_all_groups()?;
        let get_replica_status = |simulation: &mut Simulation| {
            Ok::<_, Violation>(simulation.collect_reports()?.remove(&NODE_B).unwrap().unwrap().replicas.remove(0))
        };
        simulation.run_until("B has freed its records", SETTLE_TIMEOUT, |simulation| {
            Ok(get_replica_status(simulation)?.stored_bytes < 100 << 10)
        })?;
        let wipe = simulation.start_fault(Fault::Wipe { node_id: NODE_A });
        let is_trim_unlogged = get_replica_status(simulation)?.start_offset == 0;
        unlogged_trim_count.update(|count| count + u32::from(is_trim_unlogged));
        assert!(simulation.recover_group(0, NODE_B, Some(NODE_A))?);
        simulation.run_until("B serves the group", SETTLE_TIMEOUT, |simulation| {
            Ok(simulation.get_cluster_status()?.groups.unavailable == 0)
        })?;
        simulation.run_for(SECOND)?;
        let result = simulation.execute_request(0, Request::Read(ReadRequest::default()))?;
        let is_refused =
            matches!(&result, Some(CallResult::Error(error)) if error.code() == ErrorCode::OffsetOutOfRange);
        assert!(is_refused && simulation.get_start_offset(0) > 0, "{result:?}");
        simulation.end_fault(wipe);
        Ok(())
    });
    assert!(unlogged_trim_count.get() >= 8, "only {unlogged_trim_count:?} seeds lack the trim in the log of B");
}

fn create_small_memory_config(seed: u64) -> SimulationConfig {
    let mut config = SimulationConfig::new(seed, 2, 2);
    config.storage.memory_budget_bytes = 1 << 20;
    config.shard.replication_window_bytes = 2 << 10;
    config
}

#[test]
fn groups_commit_again_after_both_memtables_have_filled_with_uncommitted_entries() -> TestResult {
    for seed in 0..8 {
        let mut simulation = start_cluster(create_small_memory_config(seed))?;
        simulation.fill_memtables(SECOND * 8);
        simulation.run_for(SECOND * 7)?;
        assert!(simulation.sum_metric("overloaded_calls")? > 0, "seed {seed}");
        assert_eq!(simulation.get_cluster_status()?.groups.unavailable, 2, "seed {seed}");
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn peer_whose_checkpoint_never_ends_is_fenced() -> TestResult {
    for seed in 0..8 {
        let mut simulation = start_cluster(create_small_memory_config(seed))?;
        simulation.start_fault(Fault::SlowJobs { node_id: NODE_B, delay: SECOND * 3600 });
        simulation.run_until("A commits both groups alone", FILL_TIMEOUT, |simulation| {
            let groups = simulation.get_cluster_status()?.single_copy_groups;
            Ok(groups.iter().filter(|group| group.leader_node_id == NODE_A).count() == 2)
        })?;
        assert_eq!(append_on_node(&mut simulation, NODE_A)?, Ok(1));
        // A restart ends the jobs that hang.
        simulation.start_fault(Fault::Kill { node_id: NODE_B });
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn largest_appends_replicate_and_catch_up_within_the_frame_limit() -> TestResult {
    for bulk_transfer_threshold_bytes in [1, u64::MAX] {
        let mut config = SimulationConfig { has_client_trims: false, ..SimulationConfig::new(1, 2, 1) };
        config.shard.bulk_transfer_threshold_bytes = bulk_transfer_threshold_bytes;
        config.storage.state_sync_chunk_bytes = 4 << 20;
        config.storage.memory_budget_bytes = 256 << 20;
        let mut simulation = start_cluster(config)?;
        simulation.submit_largest_append(0);
        simulation.start_fault(Fault::Kill { node_id: NODE_B });
        wait_until_solo(&mut simulation, NODE_A)?;
        // The client sends some of them to the node that is down, so their number varies.
        simulation.run_until("the appends exceed the largest frame together", SETTLE_TIMEOUT, |simulation| {
            simulation.submit_largest_append(0);
            simulation.run_for(SECOND / 10)?;
            Ok(simulation.sum_metric("storage_segment_bytes")? > twinlog_shard::MAX_FRAME_BYTES as u64)
        })?;
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn full_leader_hands_over_to_a_peer_that_is_leaving_only_for_an_append() -> TestResult {
    for seed in 0..4 {
        let mut config = SimulationConfig { cold_key_count: 3000, ..SimulationConfig::new(seed, 4, 1) };
        config.storage.min_free_disk_bytes = 256 << 10;
        let mut simulation = start_cluster(config)?;
        let [leader_id, peer_id] = start_slow_move(&mut simulation)?;
        stop_load(&mut simulation)?;
        simulation.start_fault(Fault::FullDisk { node_id: leader_id, free_bytes: 128 << 10 });
        wait_until_full(&mut simulation, &[leader_id])?;
        assert_eq!(simulation.find_pair(0), Some([leader_id, peer_id]));
        assert_eq!(append_on_node(&mut simulation, leader_id)?, Err(Some(ErrorCode::Unavailable)));
        simulation.run_for(SECOND / 2)?;
        assert!(append_on_node(&mut simulation, peer_id)?.is_ok());
        wait_until_solo(&mut simulation, peer_id)?;
        finish_slow_move(&mut simulation, [leader_id, peer_id])?;
    }
    Ok(())
}

#[test]
fn backfill_does_not_block_the_compaction_of_a_refused_snapshot() -> TestResult {
    twinlog_sim::run_seed(705_699).map(drop)
}
