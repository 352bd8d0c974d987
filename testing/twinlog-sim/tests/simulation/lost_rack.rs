//! Groups that have both copies in rack 0, because rack 1 is lost.

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use twinlog_cluster::MoveGoal;
use twinlog_proto::v1::CreditState;
use twinlog_sim::{Fault, Simulation, SimulationConfig, Target, Violation};

use crate::support::*;
use crate::transfers::execute_transfer;

pub fn lose_rack(simulation: &mut Simulation) {
    let node_ids = (1..simulation.get_metadata().nodes.len() as u32).step_by(2);
    for node_id in node_ids.clone() {
        simulation.start_fault(Fault::PowerLoss { node_id });
    }
    simulation.change_cluster(None, MoveGoal { lost_node_ids: node_ids.collect(), ..MoveGoal::default() });
}

pub fn wait_for_colocated_groups(simulation: &mut Simulation, group_count: usize) -> TestResult {
    simulation.run_until(&format!("{group_count} groups are colocated"), 2 * SETTLE_TIMEOUT, |simulation| {
        let status = simulation.get_cluster_status()?;
        Ok(status.is_fully_paired() && (status.moving_group_count, status.colocated_group_count) == (0, group_count))
    })
}

fn start_colocated_cluster(node_count: u32) -> Result<Simulation, Violation> {
    let mut simulation = start_cluster(SimulationConfig::new(0, node_count, 1))?;
    lose_rack(&mut simulation);
    wait_for_colocated_groups(&mut simulation, 1)?;
    simulation.run_for(SECOND)?;
    Ok(simulation)
}

fn restore_rack(simulation: &mut Simulation) {
    simulation.end_all_faults();
    simulation.change_cluster(None, MoveGoal::default());
}

/// Returns the rack, and makes the final checks, which read every group in both racks.
fn finish_with_both_racks(simulation: &mut Simulation) -> TestResult {
    restore_rack(simulation);
    wait_for_colocated_groups(simulation, 0)?;
    simulation.finish()?;
    assert_eq!(simulation.take_statistics().get_count("forced_recoveries"), 0);
    Ok(())
}

/// The rack fails and returns several times, and other faults strike during the moves. Unless `expects_colocation`, they
/// include those after which a group must wait for the rack.
fn run_random_schedule(seed: u64, expects_colocation: bool) -> TestResult {
    let mut random = SmallRng::seed_from_u64(seed);
    let (node_count, group_count) = (random.random_range(3..=6), random.random_range(1..=3));
    let mut simulation = start_cluster(SimulationConfig::new(seed, node_count, group_count))?;
    for is_rack_lost in [true, false, true] {
        // A group whose only current copy is in the lost rack would have to wait for it.
        if is_rack_lost && expects_colocation {
            simulation.end_all_faults();
            simulation.run_for(SECOND / 2)?;
            wait_until_paired(&mut simulation)?;
        }
        if is_rack_lost {
            lose_rack(&mut simulation);
        } else {
            restore_rack(&mut simulation);
        }
        for _ in 0..random.random_range(1..5) {
            let node_id = random.random_range(0..node_count);
            let (from, to) = (Target::Node(node_id), *[Target::AllNodes, Target::Witness].choose(&mut random).unwrap());
            let faults = [
                Fault::Kill { node_id },
                // A pair that reboots together waits for both replicas (R10).
                if is_rack_lost && expects_colocation { Fault::Stop { node_id } } else { Fault::PowerLoss { node_id } },
                Fault::Pause { node_id },
                Fault::Cut { from, to },
                Fault::OneWayCut { from, to },
            ];
            simulation.run_for(SECOND.mul_f64(random.random()))?;
            simulation.inject_fault(*faults.choose(&mut random).unwrap(), SECOND.mul_f64(random.random()) * 2);
        }
    }
    if expects_colocation {
        wait_for_colocated_groups(&mut simulation, group_count as usize)?;
    } else {
        simulation.run_for(SECOND.mul_f64(random.random()) * 5)?;
    }
    finish_with_both_racks(&mut simulation)
}

#[test]
fn groups_are_colocated_and_separated_again_under_random_faults() {
    for seed in 0..60 {
        assert_eq!(run_random_schedule(seed, true), Ok(()), "seed {seed}");
    }
}

#[test]
fn rack_loss_before_the_pairing_and_beside_power_losses_needs_no_recovery() {
    for seed in 0..60 {
        assert_eq!(run_random_schedule(seed, false), Ok(()), "seed {seed}");
    }
}

/// Returns a cluster whose rack 1 has just returned with outdated replicas, and the size of those.
fn return_evacuated_rack(config: SimulationConfig) -> Result<(Simulation, u64), Violation> {
    let group_count = config.group_count as usize;
    let mut simulation = start_cluster(SimulationConfig { has_client_trims: false, ..config })?;
    simulation.run_for(60 * SECOND)?;
    let stored_bytes = simulation.sum_metric("storage_segment_bytes")? / 2;
    lose_rack(&mut simulation);
    wait_for_colocated_groups(&mut simulation, group_count)?;
    simulation.end_all_faults();
    simulation.run_for(3 * SECOND)?;
    Ok((simulation, stored_bytes))
}

#[test]
fn returned_rack_receives_only_what_it_has_missed() -> TestResult {
    let (mut simulation, stored_bytes) = return_evacuated_rack(SimulationConfig::new(0, 10, 5))?;
    let count_sent_bytes = |simulation: &mut Simulation| {
        Ok(simulation.sum_metric("storage_transfer_sent_bytes")? + simulation.sum_metric("catch_up_bytes")?)
    };
    let earlier_bytes = count_sent_bytes(&mut simulation)?;
    restore_rack(&mut simulation);
    wait_for_colocated_groups(&mut simulation, 0)?;
    let sent_bytes = count_sent_bytes(&mut simulation)? - earlier_bytes;
    assert!(sent_bytes < stored_bytes / 3, "{sent_bytes} bytes were sent for replicas of {stored_bytes}");
    simulation.finish()
}

#[test]
#[ignore = "expected failure: a pair has no tail, so its debits reach the returned rack only with the move"]
fn credits_do_not_wait_for_the_move_to_a_returned_rack() -> TestResult {
    let config = SimulationConfig { transfer_share: 1.0, channel_message_loss: 0.0, ..SimulationConfig::new(0, 4, 2) };
    let (mut simulation, _) = return_evacuated_rack(config)?;
    simulation.change_cluster(None, MoveGoal { refused_moves: [(1, 0), (3, 0)].into(), ..MoveGoal::default() });
    wait_for_colocated_groups(&mut simulation, 1)?;
    assert_eq!(execute_transfer(&mut simulation, 0, 1)?, Ok(CreditState::Applied));
    Ok(())
}

#[test]
fn colocated_pair_resumes_after_a_power_loss_of_both_nodes() -> TestResult {
    for node_count in [4, 6] {
        let mut simulation = start_colocated_cluster(node_count)?;
        for node_id in simulation.find_pair(0).expect("the group is paired") {
            simulation.inject_fault(Fault::PowerLoss { node_id }, SECOND);
        }
        simulation.run_for(SECOND * 2)?;
        wait_for_colocated_groups(&mut simulation, 1)?;
        let [leader_id, _] = simulation.find_pair(0).expect("the group is paired");
        assert_eq!(append_on_node(&mut simulation, leader_id)?, Ok(2));
        finish_with_both_racks(&mut simulation)?;
    }
    Ok(())
}

#[test]
fn colocated_group_survives_the_loss_of_either_disk() -> TestResult {
    for (node_id, survivor_id) in [(0, 2), (2, 0)] {
        let mut simulation = start_colocated_cluster(4)?;
        simulation.start_fault(Fault::Wipe { node_id });
        wait_until_solo(&mut simulation, survivor_id)?;
        finish_with_both_racks(&mut simulation)?;
    }
    Ok(())
}

#[test]
fn nodes_of_a_colocated_group_stay_ready_without_the_witness() -> TestResult {
    let mut simulation = start_colocated_cluster(6)?;
    let pair = simulation.find_pair(0).expect("the group is paired");
    // Only a node that suspects a peer checks its contact with the witness.
    let node_id = [0, 2, 4].into_iter().find(|node_id| !pair.contains(node_id)).expect("a pair has two nodes");
    simulation.start_fault(Fault::Kill { node_id });
    simulation.start_fault(Fault::Cut { from: Target::AllNodes, to: Target::Witness });
    simulation.run_for(SECOND * 20)?;
    assert_eq!(pair.map(|node_id| simulation.get_unready_reason(node_id)), [None, None]);
    finish_with_both_racks(&mut simulation)
}

#[test]
fn colocated_leader_that_receives_nothing_does_not_fence_its_peer() -> TestResult {
    let mut simulation = start_colocated_cluster(4)?;
    let [leader_id, follower_id] = simulation.find_pair(0).expect("the group is paired");
    for from in [Target::Node(follower_id), Target::Witness] {
        simulation.start_fault(Fault::OneWayCut { from, to: Target::Node(leader_id) });
    }
    wait_until_solo(&mut simulation, follower_id)?;
    finish_with_both_racks(&mut simulation)
}
