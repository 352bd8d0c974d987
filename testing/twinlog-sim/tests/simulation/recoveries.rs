//! Forced recoveries that do not complete at the first attempt.

use twinlog_sim::{Fault, Simulation, SimulationConfig, Target, Violation};

use crate::support::*;

fn get_generation(simulation: &Simulation) -> Option<u64> {
    simulation.get_replica(NODE_A, 0).map(|replica| replica.get_generation().0)
}

/// Returns a cluster whose only copy was on B, and B has a new disk. A has the older part of the log.
fn start_with_lost_survivor() -> Result<Simulation, Violation> {
    let mut simulation = start_cluster(SimulationConfig::new(1, 2, 1))?;
    simulation.start_fault(Fault::Kill { node_id: NODE_A });
    wait_until_solo(&mut simulation, NODE_B)?;
    simulation.start_fault(Fault::Wipe { node_id: NODE_B });
    simulation.end_all_faults();
    simulation.run_for(SECOND * 5)?;
    assert_refuses_service(&mut simulation, NODE_A)?;
    Ok(simulation)
}

#[test]
fn recovery_that_a_stopped_node_has_prevented_succeeds_after_its_start() -> TestResult {
    let mut simulation = start_with_lost_survivor()?;
    simulation.start_fault(Fault::Kill { node_id: NODE_B });
    assert!(!simulation.recover_group(0, NODE_A, None)?);
    simulation.finish()?;
    assert_eq!(get_generation(&simulation), Some(2));
    Ok(())
}

#[test]
fn recovery_is_repeated_after_a_restart_of_the_kept_node() -> TestResult {
    let mut simulation = start_with_lost_survivor()?;
    simulation.start_fault(Fault::Cut { from: Target::Node(NODE_A), to: Target::Witness });
    assert!(simulation.recover_group(0, NODE_A, None)?);
    simulation.start_fault(Fault::Kill { node_id: NODE_A });
    simulation.finish()?;
    assert_eq!(simulation.take_statistics().get_count("forced_recoveries"), 2);
    assert_eq!(get_generation(&simulation), Some(2));
    Ok(())
}

#[test]
fn empty_restart_is_repeated_if_the_register_has_its_generation() -> TestResult {
    let mut simulation = start_with_lost_survivor()?;
    assert!(simulation.recover_group(0, NODE_A, None)?);
    wait_until_register_is_recovered(&mut simulation)?;
    for node_id in [NODE_A, NODE_B] {
        simulation.start_fault(Fault::Wipe { node_id });
    }
    assert!(simulation.get_metadata().get_generation(0) < 2);
    simulation.finish()?;
    assert_eq!(simulation.take_statistics().get_count("forced_recoveries"), 3);
    assert_eq!(get_generation(&simulation), Some(3));
    Ok(())
}

#[test]
fn recovery_is_repeated_while_its_rolled_back_node_is_inactive() -> TestResult {
    let mut simulation = start_with_lost_survivor()?;
    simulation.back_up_disk(NODE_A);
    // The start writes a record that the backup lacks.
    simulation.inject_fault(Fault::Kill { node_id: NODE_A }, SECOND);
    simulation.run_for(SECOND * 5)?;
    assert!(simulation.recover_group(0, NODE_A, None)?);
    wait_until_register_is_recovered(&mut simulation)?;
    simulation.inject_fault(Fault::Rollback { node_id: NODE_A, reboots: true }, SECOND);
    simulation.run_until("A is inactive", SETTLE_TIMEOUT, |simulation| {
        Ok(!simulation.get_cluster_status()?.nodes[NODE_A as usize].inactive_reason.is_empty())
    })?;
    assert_eq!(get_generation(&simulation), Some(1));
    assert!(simulation.recover_group(0, NODE_A, None)?);
    wait_until_paired(&mut simulation)?;
    assert_eq!(get_generation(&simulation), Some(2));
    simulation.finish()
}

fn wait_until_register_is_recovered(simulation: &mut Simulation) -> TestResult {
    // The delay keeps A from acting on the reply.
    let delay =
        simulation.start_fault(Fault::Delay { from: Target::Witness, to: Target::Node(NODE_A), delay: SECOND / 10 });
    simulation.run_until("the register has generation 2", SETTLE_TIMEOUT, |simulation| {
        Ok(simulation.get_register(0).is_some_and(|register| register.generation.0 == 2))
    })?;
    simulation.end_fault(delay);
    Ok(())
}
