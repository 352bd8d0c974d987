//! A returned replica catches up although its disk is too small for the records that `credits-repair` holds (X20).

use std::time::Duration;

use twinlog_cluster::RepairScope;
use twinlog_proto::v1::{AppendRequest, NewRecord, RetentionPolicy};
use twinlog_sim::{Fault, Simulation, SimulationConfig, Violation};

use crate::support::*;
use crate::transfers::execute_transfer;

const GROUP_COUNT: u32 = 4;
const CAPACITY_BYTES: u64 = 1 << 20;
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(120);

fn create_config(seed: u64) -> SimulationConfig {
    let mut config = SimulationConfig {
        transfer_share: 0.15,
        request_rate: 300.0,
        cold_key_count: 5,
        max_value_bytes: 1000,
        has_client_trims: false,
        has_two_copy_appends: false,
        disk_capacities: vec![None, Some(CAPACITY_BYTES)],
        retention: RetentionPolicy { max_bytes: 32 << 10, idempotency_window_ms: 200, ..Default::default() },
        ..SimulationConfig::new(seed, 4, GROUP_COUNT)
    };
    (config.storage.min_free_disk_bytes, config.shard.replication_window_bytes) = (256 << 10, 8 << 10);
    config
}

/// Returns a cluster under a load of transfers, just after an `outage` of B. The groups of B have more than its space.
fn end_long_outage(seed: u64, outage: Fault) -> Result<Simulation, Violation> {
    let mut simulation = start_cluster(create_config(seed))?;
    let outage = simulation.start_fault(outage);
    simulation.run_until("two groups have a large backlog", CATCH_UP_TIMEOUT, |simulation| {
        simulation.run_for(SECOND)?;
        let groups = simulation.get_cluster_status()?.single_copy_groups;
        let min_bytes = CAPACITY_BYTES / 4 * (2 + seed % 4);
        Ok(groups.iter().filter(|group| group.leader_node_id == NODE_A && group.exposed_bytes > min_bytes).count() == 2)
    })?;
    assert_eq!(simulation.list_groups_with_repair_cursor().len(), GROUP_COUNT as usize);
    simulation.set_request_rate(30.0);
    simulation.end_fault(outage);
    Ok(simulation)
}

#[test]
fn small_replica_catches_up_beside_the_repair_cursor_under_continued_transfers() -> TestResult {
    for (seed, outage) in (0..4).zip([Fault::Kill { node_id: NODE_B }, RACK_CUT].into_iter().cycle()) {
        let mut simulation = end_long_outage(seed, outage)?;
        let description = format!("seed {seed} is paired after {outage:?}, and has no repair cursor");
        simulation
            .run_until(&description, CATCH_UP_TIMEOUT, |simulation| {
                simulation.run_for(SECOND / 4)?;
                Ok(simulation.get_cluster_status()?.is_fully_paired()
                    && simulation.list_groups_with_repair_cursor().is_empty())
            })
            .inspect_err(|_| println!("{}", simulation.describe_limited_disks()))?;
        simulation.finish()?;
    }
    Ok(())
}

#[test]
#[ignore = "expected failure: a wiped group without a tail stops the repair cursors, because its replaced disk may return"]
fn wiped_small_replica_catches_up_although_no_holder_has_space_for_its_tail() -> TestResult {
    for seed in 0..2 {
        let mut simulation = start_cluster(create_config(seed))?;
        simulation.run_for(5 * SECOND)?;
        // The cursors start in the cut, and the tails in rack 0 outgrow both disks of rack 1.
        simulation.start_fault(RACK_CUT);
        simulation.start_fault(Fault::Wipe { node_id: NODE_B });
        simulation.run_for(20 * SECOND)?;
        simulation.set_disk_capacity(3, Some(CAPACITY_BYTES));
        simulation.set_request_rate(30.0);
        simulation.end_all_faults();
        simulation.run_until("every group is paired", CATCH_UP_TIMEOUT, |simulation| {
            simulation.run_for(SECOND / 4)?;
            Ok(simulation.get_cluster_status()?.is_fully_paired())
        })?;
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn repair_is_complete_after_the_loss_of_a_rack_between_two_steps() -> TestResult {
    let mut counts = [0; 2];
    for seed in 0..3 {
        let mut simulation = end_long_outage(4 * seed + 2, RACK_CUT)?;
        // Node 3 then catches up in steps too, and has no space for a tail.
        simulation.set_disk_capacity(3, Some(CAPACITY_BYTES));
        let get_start_offsets = |simulation: &Simulation| [0, 1, 2, 3].map(|group| simulation.get_start_offset(group));
        for _ in 0..=seed {
            let held_offsets = get_start_offsets(&simulation);
            simulation.run_until("every group has trimmed held records", CATCH_UP_TIMEOUT, |simulation| {
                Ok(get_start_offsets(simulation).iter().zip(held_offsets).all(|(offset, held)| *offset > held))
            })?;
        }
        // The trims reach the other rack.
        simulation.run_for(SECOND / 4 * (seed % 2) as u32)?;
        assert!(!simulation.get_cluster_status()?.is_fully_paired(), "seed {seed}");
        simulation.set_request_rate(0.0);
        [NODE_B, 3].into_iter().for_each(|node_id| simulation.set_disk_capacity(node_id, None));
        for node_id in [NODE_A, NODE_A + 2] {
            simulation.inject_fault(Fault::Wipe { node_id }, Duration::ZERO);
        }
        simulation.finish()?;
        assert!(simulation.plan_channel_repair(RepairScope::AllGroups)?.unwrap().channels.is_empty());
        let statistics = simulation.take_statistics();
        assert_eq!(statistics.get_count("incomplete_repairs"), 0, "seed {seed}");
        counts[0] += statistics.get_count("planned_reversals");
        counts[1] += statistics.get_count("planned_replays");
    }
    assert!(counts.iter().all(|count| *count > 20), "{counts:?}");
    Ok(())
}

fn append_value(simulation: &mut Simulation, group: u32, byte_count: usize) -> TestResult {
    let records = [NewRecord::put("", vec![0; byte_count])];
    let request = AppendRequest { group: Some(group), generation: 1, ..AppendRequest::new(records) };
    simulation.call_node(NODE_A, group, request.into()).map(drop)
}

#[test]
fn quiet_groups_of_a_full_follower_do_not_stop_the_steps() -> TestResult {
    check_steps_on_full_follower(create_config(0), 3 << 20)
}

#[test]
fn steps_advance_the_cursors_inside_a_segment() -> TestResult {
    let mut config = create_config(0);
    (config.storage.segment_bytes, config.storage.segment_merge_count) = (4 << 20, 2);
    check_steps_on_full_follower(config, 3 << 20)
}

/// Requires that two busy groups trim held records while B has only `free_bytes`, and two other groups are quiet.
fn check_steps_on_full_follower(config: SimulationConfig, free_bytes: u64) -> TestResult {
    let mut config = SimulationConfig { group_count: 8, request_rate: 0.0, ..config };
    // The records of the quiet groups stay in the memtable.
    config.storage.checkpoint_bytes = 128 << 10;
    (config.storage.min_free_disk_bytes, config.disk_capacities) = (4 << 20, Vec::new());
    let mut simulation = start_cluster(config)?;
    let groups = Vec::from_iter((0..8).filter(|group| simulation.find_pair(*group).unwrap().contains(&NODE_B)));
    let (busy_groups, quiet_groups) = groups.split_at(2);
    let kill = simulation.start_fault(Fault::Kill { node_id: NODE_B });
    simulation.run_for(SECOND * 4)?;
    for (source, destination) in groups.iter().zip(groups.iter().rev()) {
        execute_transfer(&mut simulation, *source, *destination)?.unwrap();
    }
    simulation.run_for(SECOND * 4)?;
    assert_eq!(simulation.list_groups_with_repair_cursor(), groups);
    for _ in 0..400 {
        busy_groups.iter().try_for_each(|group| append_value(&mut simulation, *group, 2000))?;
    }
    simulation.start_fault(Fault::FullDisk { node_id: NODE_B, free_bytes });
    simulation.end_fault(kill);
    simulation.run_until("the busy groups have trimmed held records", CATCH_UP_TIMEOUT, |simulation| {
        quiet_groups.iter().try_for_each(|group| append_value(simulation, *group, 1))?;
        simulation.run_for(SECOND / 2)?;
        Ok(busy_groups.iter().all(|group| simulation.get_start_offset(*group) > 40))
    })?;
    simulation.set_disk_capacity(NODE_B, None);
    simulation.finish()
}
