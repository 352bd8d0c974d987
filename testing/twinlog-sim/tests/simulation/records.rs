//! Old disks, copies and restored stores that only the records of the nodes show (R17).

use std::time::Duration;

use twinlog_consensus::{InactiveReason, Verification};
use twinlog_proto::format::ClusterVersion;
use twinlog_sim::{Fault, Simulation, SimulationConfig, Statistics, Target, Violation};

use crate::support::*;

/// Makes A the survivor, and backs up its disk two record periods before its latest write.
fn back_up_survivor(simulation: &mut Simulation) -> TestResult {
    cut_racks_with_a_as_survivor(simulation)?;
    simulation.back_up_disk(NODE_A);
    simulation.run_for(SECOND * 2)
}

fn get_verification(simulation: &Simulation, node_id: u32) -> Option<Verification> {
    Some(simulation.get_replica(node_id, 0)?.get_status().verification)
}

#[test]
fn survivor_on_an_old_disk_serves_nothing_and_returns_on_its_own_disk() {
    run_script(|simulation| {
        back_up_survivor(simulation)?;
        let swap = simulation.start_fault(Fault::SwapDisk { node_id: NODE_A });
        simulation.run_for(SECOND * 5)?;
        assert_eq!(get_verification(simulation, NODE_A), Some(Verification::RolledBack));
        assert_refuses_service(simulation, NODE_A)?;
        simulation.end_fault(swap);
        wait_until_solo(simulation, NODE_A)
    });
}

#[test]
fn old_disk_with_its_own_restart_marker_does_not_elect_the_fenced_peer() {
    start_old_disk_with_marker(
        Fault::Delay { from: Target::Witness, to: Target::AllNodes, delay: SECOND / 2 },
        SECOND * 3,
    );
}

#[test]
fn old_disk_with_its_own_restart_marker_waits_through_a_witness_outage() {
    start_old_disk_with_marker(Fault::Cut { from: Target::Witness, to: Target::AllNodes }, SECOND * 12);
}

fn start_old_disk_with_marker(witness_fault: Fault, fault_duration: Duration) {
    run_script(|simulation| {
        let kill = simulation.start_fault(Fault::Kill { node_id: NODE_A });
        simulation.back_up_disk(NODE_A);
        let marker = simulation.read_restart_marker(NODE_A).unwrap();
        let peer_kill = simulation.start_fault(Fault::Kill { node_id: NODE_B });
        simulation.end_fault(kill);
        wait_until_solo(simulation, NODE_A)?;
        simulation.run_for(SECOND * 2)?;
        simulation.inject_fault(witness_fault, fault_duration);
        let swap = simulation.start_fault(Fault::SwapDisk { node_id: NODE_A });
        simulation.write_restart_marker(NODE_A, &marker).unwrap();
        simulation.end_fault(peer_kill);
        simulation.run_for(SECOND * 8)?;
        assert_refuses_service(simulation, NODE_B)?;
        simulation.end_fault(swap);
        wait_until_paired(simulation)
    });
}

#[test]
fn both_replicas_on_old_disks_serve_nothing() -> TestResult {
    let mut simulation = start_cluster(SimulationConfig::new(0, 2, 1))?;
    let node_ids = [NODE_A, NODE_B];
    node_ids.into_iter().for_each(|node_id| simulation.back_up_disk(node_id));
    simulation.run_for(SECOND * 2)?;
    node_ids
        .into_iter()
        .for_each(|node_id| simulation.inject_fault(Fault::Rollback { node_id, reboots: true }, SECOND));
    simulation.run_for(SECOND * 6)?;
    for node_id in node_ids {
        assert_eq!(get_verification(&simulation, node_id), Some(Verification::RolledBack));
        assert_refuses_service(&mut simulation, node_id)?;
    }
    assert_eq!(simulation.take_statistics().get_count("rollbacks_that_only_the_record_shows"), 1);
    simulation.finish()
}

#[test]
fn copy_of_a_running_survivor_disturbs_nothing() {
    run_script(|simulation| {
        back_up_survivor(simulation)?;
        let expected_epoch = simulation.get_replica(NODE_A, 0).map(|replica| replica.get_epoch());
        let copy = simulation.start_fault(Fault::Copy { node_id: NODE_A });
        simulation.run_for(SECOND * 5)?;
        // The copy has seen the original run, so it does not take over while that is paused either.
        simulation.inject_fault(Fault::Pause { node_id: NODE_A }, SECOND * 5);
        simulation.run_for(SECOND * 6)?;
        assert!(!simulation.has_copy_dialed(copy));
        assert_eq!(simulation.get_replica(NODE_A, 0).map(|replica| replica.get_epoch()), expected_epoch);
        wait_until_solo(simulation, NODE_A)
    });
}

#[test]
fn survivor_yields_to_a_copy_that_took_over_during_its_pause_and_returns_after_it() {
    run_script(|simulation| {
        back_up_survivor(simulation)?;
        simulation.inject_fault(Fault::Pause { node_id: NODE_A }, SECOND * 5);
        let copy = simulation.start_fault(Fault::Copy { node_id: NODE_A });
        simulation.run_for(SECOND * 10)?;
        let reason = simulation.get_rollback_guard(NODE_A).and_then(|writer| writer.get_inactive_reason());
        assert!(simulation.has_copy_dialed(copy) && matches!(reason, Some(InactiveReason::Superseded { .. })));
        assert_refuses_service(simulation, NODE_A)?;
        simulation.end_fault(copy);
        wait_until_solo(simulation, NODE_A)
    });
}

#[test]
fn fenced_replica_does_not_act_on_a_restored_register() {
    for fault in [Fault::Kill { node_id: NODE_B }, Fault::Pause { node_id: NODE_B }] {
        run_script(|simulation| {
            simulation.back_up_store();
            simulation.run_for(SECOND * 2)?;
            let absence = simulation.start_fault(fault);
            wait_until_solo(simulation, NODE_A)?;
            simulation.start_fault(Fault::Pause { node_id: NODE_A });
            simulation.start_fault(Fault::RestoreStore);
            simulation.end_fault(absence);
            simulation.run_for(SECOND * 3)?;
            assert!(simulation.get_rollback_guard(NODE_B).is_some_and(|writer| writer.get_store_loss().is_some()));
            assert_refuses_service(simulation, NODE_B)
        });
    }
}

#[test]
fn survivor_serves_nothing_while_no_call_on_its_record_is_answered() {
    for fault in [
        Fault::WitnessDelay { delay: SECOND, reply_loss: 1.0 },
        Fault::Cut { from: Target::AllNodes, to: Target::Witness },
    ] {
        run_script(|simulation| {
            cut_racks_with_a_as_survivor(simulation)?;
            let fault_id = simulation.start_fault(fault);
            assert_refuses_service(simulation, NODE_A)?;
            simulation.run_for(SECOND * 2)?;
            let get_last_index =
                |simulation: &Simulation| simulation.get_replica(NODE_A, 0).unwrap().get_log().get_last_index().0;
            let last_index = get_last_index(simulation);
            simulation.run_for(SECOND * 10)?;
            assert!(
                get_last_index(simulation) <= last_index + 2,
                "only the maintenance may extend the uncommitted tail"
            );
            simulation.end_fault(fault_id);
            simulation.run_for(SECOND * 3 / 2)?;
            assert_eq!(append_on_node(simulation, NODE_A)?, Ok(1));
            Ok(())
        });
    }
}

#[test]
fn record_shows_every_backup_that_lacks_a_write_on_one_copy() {
    run_script(|simulation| {
        cut_racks_with_a_as_survivor(simulation)?;
        for _ in 0..20 {
            simulation.back_up_disk(NODE_A);
            assert_eq!(append_on_node(simulation, NODE_A)?, Ok(1));
            assert!(simulation.is_backup_outdated(NODE_A));
        }
        let swap = simulation.start_fault(Fault::SwapDisk { node_id: NODE_A });
        simulation.run_for(SECOND * 5)?;
        assert_refuses_service(simulation, NODE_A)?;
        simulation.end_fault(swap);
        wait_until_solo(simulation, NODE_A)
    });
}

#[test]
fn slow_store_gets_one_record_call_per_round_trip_from_a_survivor() -> TestResult {
    for delay in [SECOND / 10, SECOND, SECOND * 3] {
        let mut simulation = start_cluster(SimulationConfig::new(0, 2, 20))?;
        simulation.start_fault(Fault::Kill { node_id: NODE_B });
        wait_until_solo(&mut simulation, NODE_A)?;
        simulation.run_for(SECOND * 2)?;
        simulation.start_fault(Fault::WitnessDelay { delay, reply_loss: 0.0 });
        simulation.run_for(delay * 5)?;
        let get_counter =
            |simulation: &Simulation| simulation.get_rollback_guard(NODE_A).unwrap().get_confirmed_counter();
        let first_counter = get_counter(&simulation);
        simulation.take_statistics();
        simulation.run_for(delay * 20)?;
        let call_count = simulation.take_statistics().get_count("witness_record_calls");
        let write_count = get_counter(&simulation) - first_counter;
        assert!(call_count <= 21 && write_count >= 15, "{delay:?}: {call_count} calls, {write_count} writes");
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn interval_between_records_does_not_grow_with_uptime() -> TestResult {
    let mut simulation = start_cluster(SimulationConfig::new(0, 2, 1))?;
    simulation.set_request_rate(0.0);
    let get_counter =
        |simulation: &Simulation| simulation.get_rollback_guard(NODE_A).map(|writer| writer.get_confirmed_counter());
    for _ in 0..300 {
        let previous_counter = get_counter(&simulation);
        simulation.run_for(SECOND * 6 / 5)?;
        assert!(get_counter(&simulation) > previous_counter, "no record follows {previous_counter:?} within 1.2 s");
    }
    Ok(())
}

#[test]
fn graceful_stop_writes_the_record() -> TestResult {
    let mut simulation = start_cluster(SimulationConfig::new(0, 2, 1))?;
    simulation.back_up_disk(NODE_B);
    assert!(!simulation.is_backup_outdated(NODE_B));
    simulation.start_fault(Fault::Stop { node_id: NODE_B });
    simulation
        .run_until("B has stopped", SETTLE_TIMEOUT, |simulation| Ok(simulation.get_replica(NODE_B, 0).is_none()))?;
    assert!(simulation.is_backup_outdated(NODE_B));
    Ok(())
}

/// A full disk ends the periodic writes of the record, but not the write of a takeover.
#[test]
fn survivor_with_a_full_disk_returns_after_a_copy_has_taken_over() {
    run_script(|simulation| {
        back_up_survivor(simulation)?;
        simulation.start_fault(Fault::FullDisk { node_id: NODE_A, free_bytes: 4096 });
        simulation.run_for(SECOND * 3)?;
        simulation.inject_fault(Fault::Pause { node_id: NODE_A }, SECOND * 5);
        let copy = simulation.start_fault(Fault::Copy { node_id: NODE_A });
        let is_active = |simulation: &Simulation| {
            simulation.get_rollback_guard(NODE_A).is_some_and(|writer| writer.get_inactive_reason().is_none())
        };
        simulation.run_until("the copy has taken over", SETTLE_TIMEOUT, |simulation| Ok(!is_active(simulation)))?;
        simulation.end_fault(copy);
        simulation.run_until("A is active again", SETTLE_TIMEOUT, |simulation| Ok(is_active(simulation)))
    });
}

/// The simulation itself requires that no node reports a lost store or another copy of its disk without that fault.
#[test]
fn writes_that_land_after_a_stall_of_hours_cause_no_verdict() -> TestResult {
    for (seed, stall_duration) in [(0, SECOND * 3 * 3600), (1, SECOND * 400), (2, SECOND * 400), (3, SECOND * 400)] {
        let mut simulation = start_cluster(SimulationConfig::new(seed, 2, 1))?;
        simulation.set_request_rate(0.0);
        let stall = simulation.start_fault(Fault::WitnessStall);
        for fault in [Fault::Kill { node_id: NODE_A }, RACK_CUT, Fault::PowerLoss { node_id: NODE_B }] {
            simulation.inject_fault(fault, SECOND * 5);
            simulation.run_for(stall_duration / 3)?;
        }
        simulation.end_fault(stall);
        wait_until_paired(&mut simulation)?;
        simulation.start_fault(Fault::Kill { node_id: NODE_A });
        wait_until_solo(&mut simulation, NODE_B)?;
        simulation.finish()?;
        let statistics = simulation.take_statistics();
        let write_count = statistics.get_count("stalled_record_writes");
        assert!((200..3000).contains(&write_count), "seed {seed} has {write_count} stalled writes");
        assert_eq!(statistics.get_count("forced_recoveries"), 0, "seed {seed}");
    }
    Ok(())
}

#[test]
fn proxy_that_hides_records_and_registers_revokes_nothing() {
    for probability in [0.2, 1.0] {
        run_script(|simulation| {
            simulation.inject_fault(Fault::FaultyProxy { probability }, SECOND * 15);
            simulation.inject_fault(Fault::PowerLoss { node_id: NODE_B }, SECOND * 3);
            simulation.run_for(SECOND * 15)?;
            assert!(simulation.take_statistics().get_count("records_hidden_by_a_proxy") > 0);
            wait_until_paired(simulation)?;
            simulation.start_fault(Fault::Kill { node_id: NODE_A });
            wait_until_solo(simulation, NODE_B)
        });
    }
}

#[test]
fn node_that_yields_after_its_copy_has_stopped_returns_with_a_restart() -> TestResult {
    let has_yielded = |simulation: &Simulation| {
        let reason = simulation.get_rollback_guard(NODE_A).and_then(|writer| writer.get_inactive_reason());
        matches!(reason, Some(InactiveReason::Duplicate))
    };
    // The copy must stop while the reply that shows its second write is on its way to A.
    for overlap_tenths in (10..100).step_by(3) {
        let mut simulation = start_cluster(SimulationConfig::new(0, 2, 1))?;
        back_up_survivor(&mut simulation)?;
        simulation.inject_fault(Fault::Rollback { node_id: NODE_A, reboots: true }, SECOND * 5);
        let copy = simulation.start_fault(Fault::Copy { node_id: NODE_A });
        simulation.start_fault(Fault::Delay { from: Target::Witness, to: Target::Node(NODE_A), delay: SECOND / 2 });
        simulation.run_for(SECOND * 5 + SECOND * overlap_tenths / 10)?;
        simulation.end_fault(copy);
        simulation.run_for(SECOND * 3)?;
        if has_yielded(&simulation) {
            return simulation.finish();
        }
    }
    panic!("A has never yielded after the end of its copy");
}

#[test]
fn survivor_on_a_disk_from_before_its_forced_recovery_keeps_its_log_in_the_next() -> TestResult {
    let mut simulation = start_cluster(SimulationConfig::new(0, 2, 1))?;
    simulation.back_up_disk(NODE_A);
    simulation.run_for(SECOND * 2)?;
    simulation.set_request_rate(0.0);
    simulation.inject_fault(Fault::Wipe { node_id: NODE_B }, SECOND);
    let swap = simulation.start_fault(Fault::SwapDisk { node_id: NODE_A });
    simulation.run_for(SECOND * 8)?;
    // B learns of the new generation, and A gets no answer with which to start its catch-up.
    let slow_disk = simulation.start_fault(Fault::SlowDisk { node_id: NODE_B, delay: SECOND / 5 });
    assert!(simulation.recover_group(0, NODE_A, None)?);
    simulation.run_until("B has a learner", SETTLE_TIMEOUT, |simulation| {
        Ok(simulation.get_replica(NODE_B, 0).is_some_and(|replica| replica.get_generation().0 > 1))
    })?;
    let first_generation = simulation.get_replica(NODE_A, 0).expect("the node runs").get_generation().0;
    simulation.start_fault(RACK_CUT);
    simulation.end_fault(swap);
    simulation.end_fault(slow_disk);
    simulation.run_for(SECOND * 8)?;
    let describe_replica = |simulation: &Simulation, node_id| {
        let replica = simulation.get_replica(node_id, 0).expect("the node runs");
        (replica.get_generation().0, replica.get_log().get_last_index().0)
    };
    let (generation, last_index) = describe_replica(&simulation, NODE_A);
    assert_eq!((generation, describe_replica(&simulation, NODE_B)), (1, (first_generation, 0)));
    assert!(simulation.recover_group(0, NODE_A, None)?);
    simulation.run_for(SECOND)?;
    simulation.finish()?;
    let (generation, new_last_index) = describe_replica(&simulation, NODE_B);
    assert!(
        generation > first_generation && new_last_index > last_index,
        "generation {generation}, last index {new_last_index}"
    );
    Ok(())
}

#[test]
fn idle_survivor_detects_a_restored_store_within_half_a_period() {
    for delay_ms in [3000, 3500] {
        run_script(|simulation| {
            simulation.back_up_store();
            simulation.start_fault(Fault::Kill { node_id: NODE_B });
            wait_until_solo(simulation, NODE_A)?;
            simulation.set_request_rate(0.0);
            simulation.run_for(Duration::from_millis(delay_ms))?;
            simulation.start_fault(Fault::RestoreStore);
            simulation.run_for(SECOND * 4 / 10)?;
            assert!(simulation.get_rollback_guard(NODE_A).is_some_and(|writer| writer.get_store_loss().is_some()));
            Ok(())
        });
    }
}

/// Cuts the racks under load, and returns the statistics of one second on one copy.
fn measure_cut(config: SimulationConfig, witness_delay: Duration) -> Result<Statistics, Violation> {
    let node_count = config.node_count;
    let mut simulation =
        start_cluster(SimulationConfig { has_two_copy_appends: false, request_rate: 500.0, ..config })?;
    simulation.start_fault(Fault::WitnessDelay { delay: witness_delay, reply_loss: 0.0 });
    simulation.start_fault(RACK_CUT);
    simulation.run_for(SECOND * 3)?;
    let count_writes = |simulation: &Simulation| -> u64 {
        (0..node_count).map(|node_id| simulation.get_rollback_guard(node_id).unwrap().get_confirmed_counter()).sum()
    };
    let first_write_count = count_writes(&simulation);
    simulation.take_statistics();
    simulation.run_for(SECOND)?;
    let mut statistics = simulation.take_statistics();
    statistics.add_count("witness_record_writes", count_writes(&simulation) - first_write_count);
    simulation.finish()?;
    Ok(statistics)
}

#[test]
fn writes_without_a_holder_do_not_overlap() -> TestResult {
    let round_trips_per_second = 100;
    for format_version in ClusterVersion::ALL {
        let config = SimulationConfig { format_version, ..SimulationConfig::new(0, 2, 4) };
        let write_count = measure_cut(config, SECOND / round_trips_per_second)?.get_count("witness_record_writes");
        assert!((1..=u64::from(2 * round_trips_per_second)).contains(&write_count), "{write_count} writes");
    }
    Ok(())
}

#[test]
fn leaders_with_a_holder_overlap_their_probes_on_a_slow_store_and_rarely_write() -> TestResult {
    let (node_count, round_trips_per_second) = (4, 10);
    let statistics = measure_cut(SimulationConfig::new(0, node_count, 16), SECOND / round_trips_per_second)?;
    // Only the winning rack leads.
    let [call_count, write_count] = ["witness_record_calls", "witness_record_writes"]
        .map(|name| statistics.get_count(name) as u32 / (node_count / 2));
    assert!((3 * round_trips_per_second..=5 * round_trips_per_second).contains(&call_count), "{call_count} calls");
    assert!((1..=10).contains(&write_count), "{write_count} writes");
    Ok(())
}

/// Returns the stall of a rack cut of 1,500 groups on a store that executes 1,000 operations per second.
fn measure_stall_on_limited_store(fail_over_to_one_rack: bool) -> Result<Duration, Violation> {
    let mut config = SimulationConfig { has_two_copy_appends: false, ..SimulationConfig::new(0, 8, 1500) };
    config.shard.fail_over_to_one_rack = fail_over_to_one_rack;
    let mut simulation = start_cluster(config)?;
    simulation.start_fault(Fault::WitnessLimit { operations_per_second: 1000 });
    simulation.start_fault(RACK_CUT);
    simulation.run_for(SECOND * 5)?;
    Ok(simulation.take_statistics().max_append_latency)
}

#[test]
fn campaign_reads_do_not_double_the_queue_of_a_limited_store() -> TestResult {
    // The fences take 1.5 s, and so would one read per group.
    let stall = measure_stall_on_limited_store(false)?;
    assert!((SECOND..SECOND * 3).contains(&stall), "{stall:?}");
    Ok(())
}

#[test]
#[ignore = "expected failure: a takeover needs two register calls per group, which alone take 3 s"]
fn takeover_on_a_limited_store_stalls_for_less_than_3_s() -> TestResult {
    let stall = measure_stall_on_limited_store(true)?;
    assert!((SECOND..SECOND * 3).contains(&stall), "{stall:?}");
    Ok(())
}

#[test]
fn calls_of_the_losing_rack_do_not_delay_the_takeover_on_a_limited_store() -> TestResult {
    // The fences, reads and votes of the winners take 3 s. One call of the losers per group would add 1.5 s.
    let stall = measure_stall_on_limited_store(true)?;
    assert!((SECOND * 2..SECOND * 4).contains(&stall), "{stall:?}");
    Ok(())
}
