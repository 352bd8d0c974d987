//! With both replicas and the holder healthy and connected, a group serves.

use twinlog_consensus::Replica;
use twinlog_proto::v1::{AppendRequest, NewRecord, call::Request};
use twinlog_sim::{Fault, Simulation, SimulationConfig, Target};

use crate::support::*;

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
