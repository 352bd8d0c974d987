//! Tail replicas, in a rack of three nodes.

mod protection;

use std::time::Duration;

use twinlog_cluster::{MetadataChange, MoveGoal};
use twinlog_consensus::Replica;
use twinlog_sim::{Fault, FaultId, Simulation, SimulationConfig, Target, Violation};

use crate::support::*;

/// The next nodes in the rack of A.
const HOLDER: u32 = 2;
const SECOND_HOLDER: u32 = 4;

fn create_config(seed: u64) -> SimulationConfig {
    SimulationConfig { has_two_copy_appends: false, ..SimulationConfig::new(seed, 6, 1) }
}

fn get_holder(simulation: &Simulation) -> Option<u32> {
    simulation.get_replica(NODE_A, 0).and_then(Replica::get_holder).map(|holder| holder.replica_id.node_id.0)
}

fn wait_for_holder(simulation: &mut Simulation, expected: Option<u32>) -> TestResult {
    let description = format!("the holder is {expected:?}");
    simulation.run_until(&description, SETTLE_TIMEOUT, |simulation| Ok(get_holder(simulation) == expected))?;
    wait_until_solo(simulation, NODE_A)
}

/// Runs `script` for several seeds while A commits alone with [`HOLDER`]. It gets the rack cut.
fn run_tail_script(expected_recovery_count: u64, script: impl Fn(&mut Simulation, FaultId) -> TestResult) {
    for seed in 0..4 {
        let result = start_cluster(create_config(seed)).and_then(|mut simulation| {
            let cut = simulation.start_fault(RACK_CUT);
            wait_for_holder(&mut simulation, Some(HOLDER))?;
            script(&mut simulation, cut)?;
            simulation.finish()?;
            Ok(simulation.take_statistics().get_count("forced_recoveries"))
        });
        assert_eq!(result, Ok(expected_recovery_count), "seed {seed}");
    }
}

fn is_tail_complete(simulation: &Simulation) -> bool {
    simulation.get_replica(NODE_A, 0).is_some_and(|replica| {
        replica.get_holder_progress().is_some_and(|progress| progress.base_index <= replica.get_replicated_index())
    })
}

/// Runs `script` once [`HOLDER`] has the writes of several checkpoints, none of which is trimmed.
fn run_protected_script(script: impl Fn(&mut Simulation) -> TestResult) {
    for seed in 0..4 {
        let config = SimulationConfig { has_client_trims: false, request_rate: 300.0, ..create_config(seed) };
        let result = start_cluster(config).and_then(|mut simulation| {
            simulation.start_fault(RACK_CUT);
            wait_for_holder(&mut simulation, Some(HOLDER))?;
            simulation.run_for(SECOND * 4)?;
            assert!(is_tail_complete(&simulation));
            script(&mut simulation)?;
            simulation.finish()
        });
        assert_eq!(result, Ok(()), "seed {seed}");
    }
}

fn measure_append(simulation: &mut Simulation) -> Result<Duration, Violation> {
    let start_time = simulation.get_time();
    assert_eq!(append_on_node(simulation, NODE_A)?, Ok(1));
    Ok(simulation.get_time() - start_time)
}

#[test]
fn tail_epoch_writes_the_witness_at_most_ten_times_per_second_at_any_load() {
    run_tail_script(0, |simulation, _| {
        simulation.set_request_rate(1000.0);
        let mut read_counts = || {
            simulation.run_for(SECOND)?;
            Ok((simulation.list_metric_values("witness_record_writes")?[0], simulation.sum_metric("single_copy_acks")?))
        };
        let (before, after) = (read_counts()?, read_counts()?);
        assert!(after.0 - before.0 <= 10 && after.1 - before.1 > 100, "{before:?} {after:?}");
        simulation.set_request_rate(10.0);
        Ok(())
    });
}

#[test]
fn failed_holder_is_replaced_within_200_ms() {
    for fault in [
        Fault::Kill { node_id: HOLDER },
        Fault::Stop { node_id: HOLDER },
        Fault::Pause { node_id: HOLDER },
        Fault::PowerLoss { node_id: HOLDER },
        Fault::SlowDisk { node_id: HOLDER, delay: SECOND * 3 },
        Fault::OneWayCut { from: Target::Node(NODE_A), to: Target::Node(HOLDER) },
    ] {
        run_tail_script(0, |simulation, _| {
            simulation.start_fault(fault);
            let duration = measure_append(simulation)?.max(measure_append(simulation)?);
            assert!(duration < SECOND / 5, "{fault:?}: {duration:?}");
            wait_for_holder(simulation, Some(SECOND_HOLDER))
        });
    }
}

/// A leader that was reverted with its memory starts like this, and must hear from the same holder.
#[test]
fn leader_that_loses_its_connections_continues_its_tail() {
    run_tail_script(0, |simulation, _| {
        let get_epoch = |simulation: &Simulation| simulation.get_replica(NODE_A, 0).map(Replica::get_epoch);
        let expected_epoch = get_epoch(simulation);
        // The witness then answers before the handshake has completed.
        let delay = Duration::from_millis(5);
        simulation.start_fault(Fault::Delay { from: Target::Node(NODE_A), to: Target::Node(HOLDER), delay });
        simulation.run_for(SECOND * 2)?;
        simulation.inject_fault(Fault::ResetConnections { node_id: NODE_A }, SECOND);
        simulation.run_for(SECOND)?;
        measure_append(simulation)?;
        assert_eq!(get_epoch(simulation), expected_epoch);
        Ok(())
    });
}

#[test]
fn backfill_extends_the_tail_of_a_new_holder_to_the_log_of_the_peer() {
    run_protected_script(|simulation| {
        simulation.start_fault(Fault::Kill { node_id: HOLDER });
        wait_for_holder(simulation, Some(SECOND_HOLDER))?;
        simulation.run_until("the tail reaches the peer", SECOND, |simulation| Ok(is_tail_complete(simulation)))?;
        assert!(simulation.sum_metric("tail_backfill_bytes")? > 20_000);
        Ok(())
    });
}

#[test]
fn no_write_is_unprotected_after_a_restart_of_the_leader_or_a_planned_change_of_the_holder() {
    let drain = MetadataChange::DrainNode { node_id: HOLDER };
    for (fault, expected_holder) in [
        (Some(Fault::Kill { node_id: NODE_A }), HOLDER),
        (Some(Fault::Stop { node_id: HOLDER }), SECOND_HOLDER),
        (None, SECOND_HOLDER),
    ] {
        run_protected_script(|simulation| {
            let first_epoch = simulation.get_replica(NODE_A, 0).map(Replica::get_epoch);
            match fault {
                Some(fault) => simulation.inject_fault(fault, SECOND),
                None => simulation.change_cluster(Some(drain.clone()), MoveGoal::default()),
            }
            simulation.run_until("a later epoch commits", SECOND * 3, |simulation| {
                let replica = simulation.get_replica(NODE_A, 0);
                let commit = replica.and_then(|replica| replica.get_log().get_position(replica.get_commit_index()));
                Ok(commit.map(|position| position.epoch) > first_epoch)
            })?;
            assert_eq!(
                (get_holder(simulation), is_tail_complete(simulation)),
                (Some(expected_holder), true),
                "{fault:?}"
            );
            Ok(())
        });
    }
}

#[test]
fn leader_without_a_holder_falls_back_to_its_record_until_one_returns() {
    run_tail_script(0, |simulation, _| {
        let kill = simulation.start_fault(Fault::Kill { node_id: SECOND_HOLDER });
        simulation.change_cluster(Some(MetadataChange::DrainNode { node_id: HOLDER }), MoveGoal::default());
        simulation.start_fault(Fault::Stop { node_id: HOLDER });
        wait_for_holder(simulation, None)?;
        simulation.end_fault(kill);
        wait_for_holder(simulation, Some(SECOND_HOLDER))
    });
}

#[test]
fn leader_with_only_its_holder_serves_nothing_and_pairs_again_without_the_witness() {
    run_tail_script(0, |simulation, cut| {
        simulation.start_fault(Fault::Cut { from: Target::AllNodes, to: Target::Witness });
        assert_refuses_service(simulation, NODE_A)?;
        simulation.end_fault(cut);
        simulation.run_until("A commits", SETTLE_TIMEOUT, |simulation| Ok(append_on_node(simulation, NODE_A)?.is_ok()))
    });
}

#[test]
fn holder_repairs_a_rollback_that_the_record_does_not_show() {
    run_tail_script(0, |simulation, _| {
        let get_counter =
            |simulation: &Simulation| simulation.get_rollback_guard(NODE_A).map(|guard| guard.get_confirmed_counter());
        let counter = get_counter(simulation);
        simulation.run_until("A writes its record", SECOND * 2, |simulation| Ok(get_counter(simulation) > counter))?;
        simulation.back_up_disk(NODE_A);
        (0..3).try_for_each(|_| measure_append(simulation).map(drop))?;
        assert!(!simulation.is_backup_outdated(NODE_A));
        simulation.inject_fault(Fault::Rollback { node_id: NODE_A, reboots: true }, SECOND);
        wait_until_solo(simulation, NODE_A)
    });
}

#[test]
fn restarted_or_rebooted_survivor_waits_for_its_holder() {
    for create_fault in [|node_id| Fault::Kill { node_id }, |node_id| Fault::PowerLoss { node_id }] {
        run_tail_script(0, |simulation, _| {
            simulation.inject_fault(create_fault(NODE_A), SECOND);
            let holder_fault = simulation.start_fault(create_fault(HOLDER));
            simulation.run_for(SECOND * 10)?;
            assert_refuses_service(simulation, NODE_A)?;
            simulation.end_fault(holder_fault);
            wait_until_solo(simulation, NODE_A)
        });
    }
}

#[test]
fn holders_delete_their_tails_after_the_rejoin() {
    run_tail_script(0, |simulation, cut| {
        simulation.inject_fault(Fault::Kill { node_id: HOLDER }, SECOND);
        wait_for_holder(simulation, Some(SECOND_HOLDER))?;
        assert_eq!(simulation.sum_metric("held_tails")?, 1);
        simulation.end_fault(cut);
        wait_until_paired(simulation)?;
        simulation.run_for(SECOND * 5)?;
        assert_eq!(simulation.sum_metric("held_tails")?, 0);
        Ok(())
    });
}
