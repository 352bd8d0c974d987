//! One failure at each stage of a planned move (R11).

use twinlog_cluster::{MetadataChange, MoveGoal};
use twinlog_consensus::{CommitMode, Replica};
use twinlog_sim::{Fault, Simulation, SimulationConfig, Target};

use crate::support::*;

const LEARNER: u32 = 3;

/// Delays the witness, drains B, and runs until A has logged the move epoch.
fn start_move_epoch(simulation: &mut Simulation) -> TestResult {
    for (from, to) in [(Target::AllNodes, Target::Witness), (Target::Witness, Target::AllNodes)] {
        simulation.start_fault(Fault::Delay { from, to, delay: SECOND / 20 });
    }
    simulation.change_cluster(Some(MetadataChange::DrainNode { node_id: NODE_B }), MoveGoal::default());
    let deadline = simulation.get_time() + SETTLE_TIMEOUT;
    while simulation.get_replica(NODE_A, 0).and_then(Replica::get_commit_mode) != Some(CommitMode::Moving) {
        assert!(simulation.get_time() < deadline, "no move has started");
        simulation.run_for(SECOND / 10_000)?;
    }
    Ok(())
}

/// Starts `fault` at each stage of a move from B to the learner, and requires that the group commits while it lasts.
fn assert_move_survives(fault: Fault) {
    for delay_ms in [0, 1, 2, 40, 100, 160, 220, 280] {
        let result = start_cluster(SimulationConfig::new(delay_ms.into(), 4, 1)).and_then(|mut simulation| {
            start_move_epoch(&mut simulation)?;
            simulation.run_for(SECOND * delay_ms / 1000)?;
            simulation.start_fault(fault);
            simulation.run_for(SECOND * 6)?;
            assert!(can_append(&mut simulation)?, "no node commits 6 s after {fault:?} at delay_ms {delay_ms}");
            simulation.finish()?;
            assert_eq!(simulation.take_statistics().get_count("forced_recoveries"), 0);
            Ok(())
        });
        assert_eq!(result, Ok(()), "{fault:?} at delay_ms {delay_ms}");
    }
}

fn can_append(simulation: &mut Simulation) -> Result<bool, twinlog_sim::Violation> {
    let is_leader = |node_id: &u32| simulation.get_replica(*node_id, 0).is_some_and(Replica::is_leader);
    let Some(leader) = [NODE_A, NODE_B, LEARNER].into_iter().rfind(is_leader) else { return Ok(false) };
    Ok(append_on_node(simulation, leader)?.is_ok())
}

#[test]
fn move_survives_the_failure_of_its_leader() {
    assert_move_survives(Fault::Kill { node_id: NODE_A });
    assert_move_survives(Fault::Pause { node_id: NODE_A });
}

#[test]
fn move_survives_the_failure_of_either_follower() {
    for node_id in [NODE_B, LEARNER] {
        assert_move_survives(Fault::PowerLoss { node_id });
    }
}

#[test]
fn move_survives_a_witness_outage() {
    assert_move_survives(Fault::Cut { from: Target::AllNodes, to: Target::Witness });
}

#[test]
fn former_pair_is_recovered_after_the_loss_of_the_elected_learner() -> TestResult {
    let mut simulation = start_cluster(SimulationConfig::new(0, 4, 1))?;
    start_move_epoch(&mut simulation)?;
    // The register now lets the learner lead, and no log has the new pair yet.
    simulation.run_for(SECOND / 10)?;
    for node_id in [NODE_A, NODE_B] {
        simulation.start_fault(Fault::Kill { node_id });
    }
    wait_until_solo(&mut simulation, LEARNER)?;
    simulation.start_fault(Fault::Wipe { node_id: LEARNER });
    simulation.finish()?;
    assert_eq!(simulation.take_statistics().get_count("forced_recoveries"), 1);
    Ok(())
}

/// The learner cannot replace the peer of a tail epoch without a register, and only a pair creates one in a new store.
#[test]
fn survivor_without_a_register_pairs_with_its_old_peer_although_the_learner_is_ready() -> TestResult {
    let mut simulation = start_cluster(SimulationConfig::new(0, 4, 1))?;
    simulation.start_fault(Fault::Cut { from: Target::Node(NODE_A), to: Target::Node(NODE_B) });
    wait_until_solo(&mut simulation, NODE_A)?;
    simulation.start_fault(Fault::SlowDisk { node_id: LEARNER, delay: SECOND / 10 });
    simulation.change_cluster(Some(MetadataChange::DrainNode { node_id: NODE_B }), MoveGoal::default());
    simulation.run_until("the learner has read the register", SETTLE_TIMEOUT, |simulation| {
        Ok(simulation.get_replica(LEARNER, 0).is_some_and(|replica| replica.get_hard_state().newest_register.is_some()))
    })?;
    let learner_cut = simulation.start_fault(Fault::Cut { from: Target::Node(NODE_A), to: Target::Node(LEARNER) });
    simulation.start_fault(Fault::EmptyStore);
    simulation.rebuild_store();
    simulation.run_for(SECOND * 2)?;
    simulation.end_fault(learner_cut);
    simulation.run_for(SECOND * 5)?;
    assert!(simulation.get_replica(NODE_A, 0).and_then(Replica::get_holder).is_some());
    simulation.end_all_faults();
    wait_until_paired(&mut simulation)?;
    simulation.finish()
}
