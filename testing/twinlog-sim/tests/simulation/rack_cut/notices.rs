//! How the clients follow a takeover. Rack 0 is the preferred one.

use std::time::Duration;

use twinlog_consensus::{CommitMode, Replica};
use twinlog_proto::v1::{AppendRequest, NewRecord, call_reply::Result as CallResult};
use twinlog_sim::{Fault, Simulation, SimulationConfig, Target, Violation};

use crate::support::*;

/// A call whose group has a leader that commits ends within this time, also after a redirect and a new connection.
const CALL_DURATION: Duration = Duration::from_millis(40);

fn start_loaded_cluster(seed: u64, node_count: u32, request_rate: f64) -> Result<Simulation, Violation> {
    start_cluster(SimulationConfig {
        request_rate,
        library_share: 1.0,
        // A third client would have no producer, and so could not repeat its calls.
        client_count: 2,
        has_client_trims: false,
        has_two_copy_appends: false,
        network_latency: Duration::from_micros(100),
        disk_latency: Duration::from_micros(200),
        ..SimulationConfig::new(seed, node_count, node_count * 4)
    })
}

/// Returns the number of groups that commit alone in each rack.
fn count_solo_groups(simulation: &Simulation) -> [usize; 2] {
    let mut counts = [0; 2];
    for (group, placement) in simulation.get_metadata().list_placements() {
        for node_id in placement.list_node_ids() {
            let mode = simulation.get_replica(node_id, group).and_then(Replica::get_commit_mode);
            counts[node_id as usize % 2] += usize::from(mode == Some(CommitMode::Solo));
        }
    }
    counts
}

/// Returns the time until every group commits alone in `rack`.
fn wait_for_takeover(simulation: &mut Simulation, rack: usize) -> Result<Duration, Violation> {
    let (start_time, group_count) = (simulation.get_time(), simulation.get_metadata().get_group_count());
    while count_solo_groups(simulation)[rack] < group_count {
        assert!(simulation.get_time() < start_time + SECOND * 5, "rack {rack} has not taken over");
        simulation.run_for(Duration::from_millis(2))?;
    }
    Ok(simulation.get_time() - start_time)
}

/// Runs for `duration`, and asserts that appends have ended since the last check, each within `max_latency`.
#[track_caller]
fn assert_latency(simulation: &mut Simulation, duration: Duration, max_latency: Duration) {
    simulation.run_for(duration).unwrap();
    let latency = simulation.take_statistics().max_append_latency;
    assert!(
        !latency.is_zero() && latency <= max_latency,
        "an append took {latency:?}, expected at most {max_latency:?}"
    );
}

fn list_rack_faults(node_count: u32, create_fault: fn(u32) -> Fault) -> Vec<Fault> {
    (0..node_count).step_by(2).map(create_fault).collect()
}

#[test]
fn calls_end_with_the_takeover_whether_or_not_a_loser_answers() -> TestResult {
    let node_count = 40;
    let cases = [
        (vec![RACK_CUT], 0),
        (vec![RACK_CUT, Fault::Cut { from: Target::Rack(1), to: Target::Clients }], 0),
        (vec![RACK_CUT, Fault::Cut { from: Target::Rack(0), to: Target::Clients }], 1),
        (list_rack_faults(node_count, |node_id| Fault::Pause { node_id }), 1),
        (list_rack_faults(node_count, |node_id| Fault::PowerLoss { node_id }), 1),
    ];
    // At the lower rate, a client uses only a few groups, and has earned few probes.
    for (seed, (faults, winner)) in (0..).zip(cases) {
        for request_rate in [40.0, 1000.0] {
            let mut simulation = start_loaded_cluster(seed, node_count, request_rate)?;
            faults.iter().for_each(|fault| _ = simulation.start_fault(*fault));
            let duration = wait_for_takeover(&mut simulation, winner)?;
            println!("{:?} at {request_rate} calls/s: taken over after {duration:?}", faults[faults.len() - 1]);
            assert_latency(&mut simulation, SECOND, duration + CALL_DURATION / 2);
        }
    }
    Ok(())
}

#[test]
fn client_without_a_recent_call_sends_none_to_a_hung_rack() -> TestResult {
    let mut simulation = start_loaded_cluster(0, 20, 500.0)?;
    simulation.set_request_rate(0.0);
    simulation.run_for(SECOND)?;
    list_rack_faults(20, |node_id| Fault::Pause { node_id })
        .into_iter()
        .for_each(|fault| _ = simulation.start_fault(fault));
    wait_for_takeover(&mut simulation, 1)?;
    simulation.take_statistics();
    simulation.set_request_rate(500.0);
    assert_latency(&mut simulation, SECOND, CALL_DURATION);
    Ok(())
}

#[test]
fn losing_rack_refuses_a_client_that_reaches_no_winner() -> TestResult {
    let mut simulation = start_loaded_cluster(0, 8, 200.0)?;
    // The takeover lasts, so the losers have not stepped down.
    simulation.start_fault(Fault::WitnessDelay { delay: SECOND / 5, reply_loss: 0.0 });
    simulation.start_fault(RACK_CUT);
    simulation
        .run_until("rack 0 has the claim", SECOND * 2, |simulation| Ok(simulation.get_takeover_claim().is_some()))?;
    let client_cut = simulation.start_fault(Fault::Cut { from: Target::Rack(0), to: Target::Clients });
    simulation.run_for(SECOND / 2)?;
    let (group, _) =
        simulation.get_metadata().list_placements().find(|(_, placement)| placement.primary_node_id == 1).unwrap();
    let append = AppendRequest {
        group: Some(group),
        no_forward: true,
        generation: 1,
        ..AppendRequest::new([NewRecord::put("key-0", "")])
    };
    let start_time = simulation.get_time();
    let Some(CallResult::Error(error)) = simulation.call_node(1, group, append.into())? else {
        panic!("expected an error")
    };
    assert!(error.is_not_applied() && error.leader_node_id.is_some_and(|node_id| node_id % 2 == 0), "{error:?}");
    assert!(simulation.get_time() - start_time < CALL_DURATION, "{error:?}");

    // The refusals cause no storm of retries.
    let call_count = simulation.sum_metric("calls")?;
    simulation.run_for(SECOND * 2)?;
    let call_count = simulation.sum_metric("calls")? - call_count;
    assert!(call_count < 2000, "{call_count} attempts for about 800 calls");
    simulation.end_fault(client_cut);
    simulation.finish()
}

#[test]
fn notices_of_a_winner_that_fails_do_not_keep_the_clients_from_the_other_rack() -> TestResult {
    let mut simulation = start_loaded_cluster(0, 8, 500.0)?;
    simulation.start_fault(Fault::WitnessDelay { delay: SECOND / 50, reply_loss: 0.0 });
    // The votes of the winners wait for their disks.
    for node_id in [0, 2, 4, 6] {
        simulation.start_fault(Fault::SlowDisk { node_id, delay: SECOND / 10 });
    }
    simulation.start_fault(RACK_CUT);
    simulation.run_until("a client has a notice", SECOND, |simulation| {
        Ok(simulation.take_statistics().get_count("takeover_notices") > 0)
    })?;
    simulation.run_for(SECOND / 100)?;
    list_rack_faults(8, |node_id| Fault::PowerLoss { node_id })
        .into_iter()
        .for_each(|fault| _ = simulation.start_fault(fault));
    wait_for_takeover(&mut simulation, 1)?;
    // A refused group backs off for up to 256 ms.
    simulation.run_for(SECOND / 2)?;
    simulation.take_statistics();
    assert_latency(&mut simulation, SECOND, SECOND / 10);
    simulation.finish()
}

#[test]
fn groups_that_the_winner_cannot_take_return_to_their_leaders() -> TestResult {
    let mut simulation = start_loaded_cluster(0, 8, 500.0)?;
    // Each rack gets a leader that commits alone, which the other cannot replace.
    for leader in [0, 3] {
        let placement = *simulation.get_metadata().groups.iter().find(|group| group.primary_node_id == leader).unwrap();
        simulation
            .start_fault(Fault::Cut { from: Target::Node(leader), to: Target::Node(placement.secondary_node_id) });
    }
    simulation.run_for(SECOND * 2)?;
    assert!(!count_solo_groups(&simulation).contains(&0));
    simulation.take_statistics();
    simulation.start_fault(RACK_CUT);
    assert_latency(&mut simulation, SECOND, SECOND / 5);
    assert!(!count_solo_groups(&simulation).contains(&0));
    assert_latency(&mut simulation, SECOND, CALL_DURATION);
    simulation.finish()
}

#[test]
fn each_cut_of_a_flapping_link_gets_its_notices_and_the_leaderships_return_without_a_stall() -> TestResult {
    let mut simulation = start_loaded_cluster(0, 8, 500.0)?;
    for healthy_ms in [7000, 300, 1500, 0] {
        let cut = simulation.start_fault(RACK_CUT);
        let duration = wait_for_takeover(&mut simulation, 0)?;
        simulation.run_for(SECOND / 2)?;
        simulation.end_fault(cut);
        simulation.run_for(Duration::from_millis(healthy_ms))?;
        let statistics = simulation.take_statistics();
        assert!(statistics.get_count("takeover_notices") > 0);
        assert!(statistics.max_append_latency <= duration + CALL_DURATION * 2, "before {healthy_ms} ms without a cut");
    }
    simulation.run_until("the leaderships have returned", SECOND * 60, |simulation| {
        simulation.run_for(SECOND / 10)?;
        let mut placements = simulation.get_metadata().list_placements();
        Ok(placements.all(|(group, placement)| {
            simulation.find_pair(group).is_some_and(|pair| pair[0] == placement.primary_node_id)
        }))
    })?;
    assert_latency(&mut simulation, SECOND, CALL_DURATION * 2);
    Ok(())
}
