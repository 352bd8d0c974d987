//! A tail counts as a copy in recoveries, drains, replacements and repairs.

use twinlog_cluster::{MetadataChange, MoveGoal, SingleCopyGroup};
use twinlog_consensus::{GroupState, LogPosition, Replica};
use twinlog_sim::{Fault, FaultId, Simulation, SimulationConfig, Violation};

use crate::support::*;

/// The next node in the rack of A.
const HOLDER: u32 = 2;

fn get_solo_group(simulation: &mut Simulation) -> Result<SingleCopyGroup, Violation> {
    Ok(simulation.get_cluster_status()?.single_copy_groups.remove(0))
}

/// Returns an idle group whose leader A has committed several checkpoints on [`HOLDER`], the kill of B, and the last position.
fn start_protected_group(seed: u64) -> Result<(Simulation, FaultId, LogPosition), Violation> {
    let config = SimulationConfig {
        has_two_copy_appends: false,
        has_client_trims: false,
        cold_key_count: 3000,
        request_rate: 300.0,
        ..SimulationConfig::new(seed, 6, 1)
    };
    let mut simulation = start_cluster(config)?;
    let peer_kill = simulation.start_fault(Fault::Kill { node_id: NODE_B });
    simulation.run_for(SECOND * 6)?;
    simulation.set_request_rate(0.0);
    simulation.run_for(SECOND)?;
    let group = get_solo_group(&mut simulation)?;
    assert_eq!((group.holder_node_id, group.is_tail_protected), (Some(HOLDER), true));
    let last_position = simulation.get_replica(NODE_A, 0).unwrap().get_log().get_last_position();
    Ok((simulation, peer_kill, last_position))
}

fn is_committing(simulation: &Simulation, node_id: u32) -> bool {
    let status = simulation.get_replica(node_id, 0).map(Replica::get_status);
    status.is_some_and(|status| status.group_state != GroupState::Unavailable)
}

fn has_entry(simulation: &Simulation, node_id: u32, position: LogPosition) -> bool {
    simulation.get_replica(node_id, 0).is_some_and(|replica| replica.get_log().contains(position))
}

#[test]
fn forced_recovery_waits_for_a_tail_with_read_errors() -> TestResult {
    let (mut simulation, peer_kill, last_position) = start_protected_group(0)?;
    simulation.start_fault(Fault::Wipe { node_id: NODE_A });
    let read_errors = simulation.start_fault(Fault::ReadErrors { node_id: HOLDER });
    simulation.end_fault(peer_kill);
    simulation.run_for(SECOND * 3)?;
    assert!(simulation.recover_group(0, NODE_B, Some(NODE_A))?);
    simulation.run_for(SECOND * 4)?;
    assert!(!is_committing(&simulation, NODE_B));
    simulation.end_fault(read_errors);
    simulation.run_until("B commits", SETTLE_TIMEOUT, |simulation| Ok(is_committing(simulation, NODE_B)))?;
    assert!(has_entry(&simulation, NODE_B, last_position));
    simulation.finish()
}

#[test]
fn tail_does_not_protect_by_the_log_of_a_failed_peer_that_is_being_replaced() -> TestResult {
    let (mut simulation, _, _) = start_protected_group(0)?;
    simulation.trim_all_groups()?;
    simulation.run_for(SECOND * 5)?;
    let slow_jobs = [3, 5].map(|node_id| simulation.start_fault(Fault::SlowJobs { node_id, delay: SECOND * 20 }));
    assert!(get_solo_group(&mut simulation)?.is_tail_protected);
    simulation.change_cluster(Some(MetadataChange::DrainNode { node_id: NODE_B }), MoveGoal::default());
    simulation.run_until("the leader has a learner", SETTLE_TIMEOUT, |simulation| {
        Ok(simulation.get_replica(NODE_A, 0).and_then(Replica::get_learner).is_some())
    })?;
    assert_eq!(append_on_node(&mut simulation, NODE_A)?, Ok(1));
    assert!(!get_solo_group(&mut simulation)?.is_tail_protected);
    slow_jobs.into_iter().for_each(|fault| simulation.end_fault(fault));
    finish_slow_move(&mut simulation, [NODE_A, NODE_B])
}

#[test]
fn holder_of_trimmed_entries_is_not_safe_to_stop_and_keeps_its_tail_in_a_drain() -> TestResult {
    let (mut simulation, _, _) = start_protected_group(0)?;
    assert!(simulation.get_cluster_status()?.nodes[HOLDER as usize].is_safe_to_stop);
    simulation.trim_all_groups()?;
    simulation.run_for(SECOND * 5)?;
    assert!(!simulation.get_cluster_status()?.nodes[HOLDER as usize].is_safe_to_stop);
    simulation.change_cluster(Some(MetadataChange::DrainNode { node_id: HOLDER }), MoveGoal::default());
    simulation.run_for(SECOND * 5)?;
    assert_eq!(append_on_node(&mut simulation, NODE_A)?, Ok(1));
    let group = get_solo_group(&mut simulation)?;
    assert_eq!((group.holder_node_id, group.is_tail_protected), (Some(HOLDER), true));
    simulation.finish()
}
