//! Racks in which only a few delegates call the key `takeover`.

use super::*;

const NODE_COUNT: u32 = 200;
const GROUP_COUNT: u32 = 400;
/// Every fifth node of a rack is a delegate, and the racks alternate.
const DELEGATE_STEP: usize = 10;

fn start_large_cluster() -> Result<Simulation, Violation> {
    start_cluster(SimulationConfig { group_count: GROUP_COUNT, ..create_config(0, NODE_COUNT, 2000.0) })
}

fn cut_delegates_from_witness(simulation: &mut Simulation, rack: u32) {
    for node_id in (rack..NODE_COUNT).step_by(DELEGATE_STEP) {
        simulation.start_fault(Fault::Cut { from: Target::Node(node_id), to: Target::Witness });
    }
}

/// Waits until each group commits alone in the rack that `select_rack` returns for its nodes in racks 0 and 1, if it returns one.
fn wait_for_solo_leaders(simulation: &mut Simulation, select_rack: impl Fn([u32; 2]) -> Option<usize>) -> TestResult {
    simulation.run_until("each group commits alone in its rack", SECOND * 6, |simulation| {
        Ok(simulation.get_metadata().list_placements().all(|(group, placement)| {
            let mut node_ids = [placement.primary_node_id, placement.secondary_node_id];
            node_ids.sort_by_key(|node_id| node_id % 2);
            let get_mode = |rack: usize| simulation.get_replica(node_ids[rack], group)?.get_commit_mode();
            select_rack(node_ids).is_none_or(|rack| get_mode(rack) == Some(CommitMode::Solo))
        }))
    })
}

#[test]
fn losers_write_no_register_and_most_nodes_never_call_the_key() -> TestResult {
    let mut simulation = start_large_cluster()?;
    let election_count = (0..GROUP_COUNT).filter(|group| simulation.find_pair(*group).unwrap()[0] % 2 == 1).count();
    simulation.start_fault(RACK_CUT);
    simulation.run_for(SECOND * 3 / 2)?;
    assert_eq!(measure_solo_percentages(&simulation), [100, 0]);
    assert!((1..NODE_COUNT).step_by(2).all(|id| simulation.get_unready_reason(id) == Some(UnreadyReason::TakenOver)));
    let statistics = simulation.take_statistics();
    assert_eq!(statistics.get_count("witness_cas"), u64::from(GROUP_COUNT) + election_count as u64);
    // Each of the 40 delegates reads the key, writes it, and then renews or polls it.
    assert!((1..=240).contains(&statistics.get_count("witness_takeover_calls")), "{statistics:?}");
    Ok(())
}

#[test]
fn winners_keep_the_claim_through_a_long_takeover() -> TestResult {
    let mut simulation = start_large_cluster()?;
    simulation.start_fault(Fault::WitnessDelay { delay: SECOND / 5, reply_loss: 0.0 });
    simulation.start_fault(RACK_CUT);
    wait_for_solo_leaders(&mut simulation, |_| Some(0))
}

#[test]
fn rack_wins_without_its_delegates() -> TestResult {
    let mut simulation = start_large_cluster()?;
    cut_delegates_from_witness(&mut simulation, 0);
    simulation.start_fault(RACK_CUT);
    wait_for_solo_leaders(&mut simulation, |[node_id, _]| {
        Some(usize::from((node_id as usize).is_multiple_of(DELEGATE_STEP)))
    })
}

#[test]
fn losers_take_the_groups_of_winners_that_fail_after_the_claim() -> TestResult {
    for has_delegates in [true, false] {
        let mut simulation = start_large_cluster()?;
        // The winners fail before the reply to the claim, so they have fenced no group.
        simulation.start_fault(Fault::WitnessDelay { delay: SECOND / 10, reply_loss: 0.0 });
        simulation.start_fault(RACK_CUT);
        simulation
            .run_until("a rack has the claim", SECOND, |simulation| Ok(simulation.get_takeover_claim().is_some()))?;
        for node_id in (0..NODE_COUNT / 2).step_by(2) {
            simulation.start_fault(Fault::PowerLoss { node_id });
        }
        if !has_delegates {
            // The delegates first tell their rack that it has lost.
            simulation.run_for(SECOND / 4)?;
            cut_delegates_from_witness(&mut simulation, 1);
        }
        wait_for_solo_leaders(&mut simulation, |[winner_id, loser_id]| match winner_id < NODE_COUNT / 2 {
            true => (has_delegates || loser_id as usize % DELEGATE_STEP != 1).then_some(1),
            false => Some(0),
        })?;
    }
    Ok(())
}

#[test]
#[ignore = "expected failure: the peers of the first nodes see single failures, and fence although the other rack has the claim"]
fn cut_that_reaches_some_nodes_first_leaves_all_leaders_in_one_rack() -> TestResult {
    let mut simulation = start_large_cluster()?;
    for node_id in (1..NODE_COUNT).step_by(8) {
        simulation.start_fault(Fault::Cut { from: Target::Node(node_id), to: Target::Rack(0) });
    }
    simulation.run_for(SECOND * 2)?;
    simulation.start_fault(RACK_CUT);
    simulation.run_for(SECOND * 6)?;
    let percentages = measure_solo_percentages(&simulation);
    assert!(percentages.contains(&100), "the racks lead {percentages:?} percent of the groups");
    Ok(())
}
