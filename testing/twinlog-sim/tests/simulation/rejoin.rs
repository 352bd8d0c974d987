//! With both replicas and the holder healthy and connected, a group serves.

use twinlog_consensus::Replica;
use twinlog_proto::v1::{AppendRequest, NewRecord, call::Request};
use twinlog_sim::{Fault, Simulation, SimulationConfig, Target, run_rejoin_seed};

use crate::support::*;

/// The next node in the rack of A.
const HOLDER: u32 = 2;
const WITNESS_OUTAGE: Fault = Fault::Cut { from: Target::AllNodes, to: Target::Witness };

fn wait_until_tail_is_protected(simulation: &mut Simulation) -> TestResult {
    simulation.run_until("A has a retained tail", SETTLE_TIMEOUT, |simulation| {
        Ok(simulation.get_replica(NODE_A, 0).map(Replica::get_tail_index).is_some_and(|index| index.0 > 0))
    })
}

fn wait_until_a_commits(simulation: &mut Simulation) -> TestResult {
    simulation.run_until("A commits", SETTLE_TIMEOUT, |simulation| Ok(append_on_node(simulation, NODE_A)?.is_ok()))
}

#[test]
fn entries_that_the_holder_has_not_confirmed_do_not_block_the_rejoin() -> TestResult {
    let mut config = SimulationConfig { request_rate: 0.0, ..SimulationConfig::new(0, 4, 1) };
    config.storage.memory_budget_bytes = 256 << 20;
    let mut simulation = start_cluster(config)?;
    simulation.run_for(SECOND * 10)?;
    let cut = simulation.start_fault(RACK_CUT);
    wait_until_tail_is_protected(&mut simulation)?;
    simulation.run_for(SECOND)?;
    simulation.start_fault(WITNESS_OUTAGE);
    for _ in 0..8 {
        let request = AppendRequest::new([NewRecord::put("key-0", vec![0; 900_000])]);
        simulation.submit_call(NODE_A, 0, Request::Append(AppendRequest { group: Some(0), generation: 1, ..request }));
    }
    simulation.run_for(SECOND * 2)?;
    let replica = simulation.get_replica(NODE_A, 0).unwrap();
    let unconfirmed_count =
        replica.get_log().get_last_index().0 - replica.get_holder_progress().unwrap().durable_index.0;
    assert!(unconfirmed_count >= 6, "{unconfirmed_count}");
    simulation.end_fault(cut);
    wait_until_a_commits(&mut simulation)
}

#[test]
fn connected_groups_serve_without_the_witness_after_random_faults() {
    for seed in 0..60 {
        assert_eq!(run_rejoin_seed(seed).map(drop), Ok(()), "seed {seed}");
    }
}

#[test]
fn tail_that_was_sealed_for_a_silent_leader_does_not_block_the_rejoin() -> TestResult {
    for node_count in [4, 8] {
        let mut simulation = start_cluster(SimulationConfig::new(0, node_count, 1))?;
        let cut = simulation.start_fault(RACK_CUT);
        wait_until_tail_is_protected(&mut simulation)?;
        simulation.start_fault(WITNESS_OUTAGE);
        let pause = simulation.start_fault(Fault::Pause { node_id: NODE_A });
        simulation.run_for(SECOND * 10)?;
        [cut, pause].into_iter().for_each(|fault_id| simulation.end_fault(fault_id));
        wait_until_a_commits(&mut simulation)?;
        simulation.finish()?;
    }
    Ok(())
}

/// Stops A gracefully in a tail epoch, and starts it again while its holder and its peer are down.
fn restart_without_holder(reboots: bool) -> Result<Simulation, twinlog_sim::Violation> {
    let mut simulation = start_cluster(SimulationConfig::new(0, 4, 1))?;
    simulation.start_fault(RACK_CUT);
    wait_until_tail_is_protected(&mut simulation)?;
    let stop = simulation.start_fault(Fault::Stop { node_id: NODE_A });
    simulation
        .run_until("A has stopped", SETTLE_TIMEOUT, |simulation| Ok(simulation.get_replica(NODE_A, 0).is_none()))?;
    simulation.start_fault(Fault::Kill { node_id: HOLDER });
    if reboots {
        simulation.inject_fault(Fault::PowerLoss { node_id: NODE_A }, SECOND);
    }
    simulation.end_fault(stop);
    simulation.run_for(SECOND * 5)?;
    Ok(simulation)
}

#[test]
fn planned_restart_of_a_survivor_does_not_need_its_holder() -> TestResult {
    for reboots in [false, true] {
        let mut simulation = restart_without_holder(reboots)?;
        wait_until_solo(&mut simulation, NODE_A)?;
        simulation.finish()?;
    }
    Ok(())
}

/// Its peers would otherwise keep their links to it, and refuse the copy that has the node's record.
#[test]
fn process_that_yields_to_a_running_copy_gives_up_its_links_until_the_copy_ends() {
    run_script(|simulation| {
        simulation.back_up_disk(NODE_A);
        simulation.run_for(SECOND * 3)?;
        simulation.inject_fault(Fault::Pause { node_id: NODE_A }, SECOND * 5);
        let copy = simulation.start_fault(Fault::Copy { node_id: NODE_A });
        simulation.run_for(SECOND * 12)?;
        let reports = simulation.collect_reports()?;
        let peers = &reports[&NODE_B].as_ref().unwrap().peers;
        assert!(!peers.is_empty() && peers.iter().all(|peer| !peer.healthy), "{peers:?}");
        simulation.end_fault(copy);
        wait_until_paired(simulation)
    });
}
