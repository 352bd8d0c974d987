//! A fenced peer that a tail elects (T5, T9).

use rand::{Rng, SeedableRng, rngs::SmallRng};
use twinlog_consensus::{CommitMode, Replica, TailCheckResult};
use twinlog_proto::v1::{AppendRequest, NewRecord, call::Request, call_reply::Result as CallResult};
use twinlog_sim::{Fault, FaultId, Simulation, SimulationConfig, Target, Violation};

use crate::support::*;

/// Returns an idle group whose leader A has fenced in a tail epoch, and the cut.
fn start_idle_tail(seed: u64, tail_failover: bool, cut: Fault) -> Result<(Simulation, FaultId), Violation> {
    let mut config = SimulationConfig { request_rate: 0.0, ..SimulationConfig::new(seed, 6, 1) };
    config.shard.tail_takeover = tail_failover;
    let mut simulation = start_cluster(config)?;
    assert_eq!(append_on_node(&mut simulation, NODE_A)?, Ok(2));
    let cut = simulation.start_fault(cut);
    simulation.run_for(SECOND * 10)?;
    assert_eq!(simulation.get_replica(NODE_A, 0).and_then(Replica::get_commit_mode), Some(CommitMode::Solo));
    Ok((simulation, cut))
}

fn is_peer_leading(simulation: &Simulation) -> bool {
    simulation.get_replica(NODE_B, 0).and_then(Replica::get_commit_mode) == Some(CommitMode::Solo)
}

#[test]
fn peer_resumes_the_group_of_a_dead_survivor_unless_that_has_written() -> TestResult {
    for (seed, has_write, reboots_peer) in [(0, false, false), (1, false, true), (2, true, false), (3, true, true)] {
        let (mut simulation, cut) = start_idle_tail(seed, false, RACK_CUT)?;
        if has_write {
            assert_eq!(append_on_node(&mut simulation, NODE_A)?, Ok(1));
        }
        if reboots_peer {
            simulation.inject_fault(Fault::PowerLoss { node_id: NODE_B }, SECOND);
        }
        simulation.start_fault(Fault::Kill { node_id: NODE_A });
        simulation.end_fault(cut);
        simulation.run_for(SECOND * 7)?;
        assert_eq!(append_on_node(&mut simulation, NODE_B)?.is_ok(), !has_write, "seed {seed}");
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn peer_takes_over_within_a_second_of_the_survivors_failure_and_not_before() -> TestResult {
    let faults = [Fault::Wipe { node_id: NODE_A }, Fault::Kill { node_id: NODE_A }, Fault::Pause { node_id: NODE_A }];
    for (seed, fault) in (0..).zip(faults) {
        let cut = Fault::Cut { from: Target::Node(NODE_A), to: Target::Node(NODE_B) };
        let (mut simulation, _) = start_idle_tail(seed, true, cut)?;
        simulation.set_request_rate(200.0);
        simulation.run_for(SECOND * 5)?;
        assert_eq!(append_on_node(&mut simulation, NODE_A)?, Ok(1));
        simulation.start_fault(fault);
        simulation.run_until("the peer leads", SECOND, |simulation| Ok(is_peer_leading(simulation)))?;
        simulation.finish()?;
        assert_eq!(simulation.take_statistics().get_count("forced_recoveries"), 0);
    }
    Ok(())
}

#[test]
fn idle_survivor_replaces_a_holder_that_does_not_reach_the_witness() -> TestResult {
    let (mut simulation, _) = start_idle_tail(0, false, RACK_CUT)?;
    let holder = simulation.get_replica(NODE_A, 0).and_then(Replica::get_holder).unwrap();
    simulation.start_fault(Fault::Cut { from: Target::Node(holder.replica_id.node_id.0), to: Target::Witness });
    simulation.run_until("A commits", SECOND * 2, |simulation| Ok(append_on_node(simulation, NODE_A)? == Ok(1)))?;
    assert_ne!(simulation.get_replica(NODE_A, 0).and_then(Replica::get_holder), Some(holder));
    simulation.finish()
}

#[test]
fn read_errors_of_the_holder_only_delay_a_tail_failover() -> TestResult {
    let (mut simulation, cut) = start_idle_tail(0, true, RACK_CUT)?;
    let node_id = simulation.get_replica(NODE_A, 0).and_then(Replica::get_holder).unwrap().replica_id.node_id.0;
    simulation.set_request_rate(300.0);
    simulation.run_for(SECOND * 10)?;
    simulation.start_fault(Fault::Wipe { node_id: NODE_A });
    simulation.run_for(SECOND)?;
    let read_errors = simulation.start_fault(Fault::ReadErrors { node_id });
    simulation.end_fault(cut);
    simulation.run_for(SECOND * 5)?;
    let check = simulation.get_replica(NODE_B, 0).and_then(Replica::get_tail_check);
    assert_eq!(check.and_then(|check| check.result), Some(TailCheckResult::Unreadable));
    simulation.end_fault(read_errors);
    simulation.run_until("the peer leads", SECOND * 2, |simulation| Ok(is_peer_leading(simulation)))?;
    simulation.finish()
}

#[test]
fn holder_without_space_keeps_the_tail_of_a_lost_survivor() -> TestResult {
    let (mut simulation, cut) = start_idle_tail(0, false, RACK_CUT)?;
    let node_id = simulation.get_replica(NODE_A, 0).and_then(Replica::get_holder).unwrap().replica_id.node_id.0;
    for _ in 0..3 {
        assert_eq!(append_on_node(&mut simulation, NODE_A)?, Ok(1));
    }
    simulation.start_fault(Fault::Wipe { node_id: NODE_A });
    simulation.run_for(SECOND)?;
    simulation.inject_fault(Fault::FullDisk { node_id, free_bytes: 0 }, SECOND * 5);
    simulation.run_for(SECOND * 6)?;
    simulation.end_fault(cut);
    simulation.finish()?;
    assert_eq!(simulation.take_statistics().get_count("forced_recoveries"), 0);
    Ok(())
}

#[test]
fn holder_that_reboots_after_the_loss_of_its_survivor_needs_no_forced_recovery() -> TestResult {
    let (mut simulation, cut) = start_idle_tail(0, false, RACK_CUT)?;
    let node_id = simulation.get_replica(NODE_A, 0).and_then(Replica::get_holder).unwrap().replica_id.node_id.0;
    assert_eq!(append_on_node(&mut simulation, NODE_A)?, Ok(1));
    simulation.start_fault(Fault::Wipe { node_id: NODE_A });
    simulation.run_for(SECOND * 7)?;
    simulation.inject_fault(Fault::PowerLoss { node_id }, SECOND);
    simulation.end_fault(cut);
    simulation.finish()?;
    assert_eq!(simulation.take_statistics().get_count("forced_recoveries"), 0);
    Ok(())
}

#[test]
fn peer_takes_over_from_a_holder_that_was_chosen_after_its_refusal() -> TestResult {
    let (mut simulation, cut) = start_idle_tail(0, true, RACK_CUT)?;
    let first_holder = simulation.get_replica(NODE_B, 0).and_then(Replica::get_awaited_holder).unwrap();
    simulation.start_fault(Fault::Kill { node_id: first_holder.node_id.0 });
    simulation.run_for(SECOND)?;
    assert_eq!(append_on_node(&mut simulation, NODE_A)?, Ok(1));
    simulation.inject_fault(Fault::Wipe { node_id: NODE_A }, SECOND);
    simulation.run_for(SECOND * 2)?;
    simulation.end_fault(cut);
    simulation.run_until("the peer leads a new pair", SECOND * 6, |simulation| {
        Ok(simulation.get_replica(NODE_B, 0).and_then(Replica::get_commit_mode) == Some(CommitMode::Paired))
    })?;
    simulation.finish()
}

/// Injects one random fault of a survivor or a holder during a loaded rack cut. No group may need a forced recovery, so
/// the checker requires every acknowledged write.
fn run_single_fault_in_a_cut(seed: u64) -> Result<u64, Violation> {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut config = SimulationConfig { has_two_copy_appends: false, ..SimulationConfig::new(seed, 6, 3) };
    config.shard.tail_takeover = random.random();
    let mut simulation = start_cluster(config)?;
    simulation.set_request_rate(random.random_range(5.0..300.0));
    let cut = simulation.start_fault(RACK_CUT);
    simulation.run_for(SECOND.mul_f64(random.random_range(1.0..2.0)))?;
    let node_id = random.random_range(0..6);
    simulation.back_up_disk(node_id);
    simulation.run_for(SECOND.mul_f64(random.random_range(0.0..1.0_f64).powi(3) * 2.0))?;
    let faults = [
        Fault::Wipe { node_id },
        Fault::Rollback { node_id, reboots: true },
        Fault::Rollback { node_id, reboots: false },
        Fault::Kill { node_id },
        Fault::PowerLoss { node_id },
        Fault::Pause { node_id },
        Fault::Cut { from: Target::Node(node_id), to: Target::AllNodes },
        Fault::Cut { from: Target::Node(node_id), to: Target::Witness },
    ];
    simulation.inject_fault(faults[seed as usize % faults.len()], SECOND.mul_f64(random.random_range(0.0..3.0)));
    simulation.run_for(SECOND.mul_f64(random.random_range(0.0..3.0)))?;
    simulation.end_fault(cut);
    simulation.run_for(SECOND)?;
    simulation.set_request_rate(10.0);
    simulation.finish()?;
    Ok(simulation.take_statistics().get_count("forced_recoveries"))
}

fn assert_no_single_fault_loses_a_write(seeds: std::ops::Range<u64>) {
    let results = seeds.map(|seed| (seed, run_single_fault_in_a_cut(seed)));
    assert_eq!(results.filter(|(_, result)| *result != Ok(0)).take(5).collect::<Vec<_>>(), []);
}

#[test]
fn no_single_fault_in_a_cut_loses_a_write() {
    assert_no_single_fault_loses_a_write(0..48);
}

#[test]
#[ignore = "takes minutes"]
fn no_single_fault_in_a_cut_loses_a_write_for_many_seeds() {
    assert_no_single_fault_loses_a_write(48..2000);
}

#[test]
fn unreadable_tail_supports_a_survivor_that_restarts_before_its_next_fence() -> TestResult {
    twinlog_sim::run_seed(731_506).map(drop)
}

#[test]
fn holder_answers_the_peer_of_a_retired_leader() -> TestResult {
    twinlog_sim::run_seed(744_917).map(drop)
}

/// Each leader of rack-a needs a write of its own record for its epoch (T2), and one of its holder's for its first command (T9).
#[test]
fn first_writes_after_a_cut_do_not_wait_for_the_call_spacing() -> TestResult {
    const GROUP_COUNT: u32 = 24;
    let min_call_spacing = SECOND * 2 / 5;
    let config = SimulationConfig { request_rate: 0.0, min_call_spacing, ..SimulationConfig::new(0, 6, GROUP_COUNT) };
    let mut simulation = start_cluster(config)?;
    simulation.start_fault(RACK_CUT);
    let find_survivor = |simulation: &Simulation, group| {
        let get_mode = |node_id| simulation.get_replica(node_id, group).and_then(Replica::get_commit_mode);
        (0..6).find(|node_id| get_mode(*node_id) == Some(CommitMode::Solo))
    };
    simulation.run_until("every group has fenced", SETTLE_TIMEOUT, |simulation| {
        Ok((0..GROUP_COUNT).all(|group| find_survivor(simulation, group).is_some()))
    })?;
    for group in 0..GROUP_COUNT {
        let (node_id, start_time) = (find_survivor(&simulation, group).unwrap(), simulation.get_time());
        let request =
            AppendRequest { group: Some(group), generation: 1, ..AppendRequest::new([NewRecord::put("key-0", "")]) };
        let result = simulation.call_node(node_id, group, Request::Append(request))?;
        assert!(matches!(result, Some(CallResult::Append(_))), "group {group}: {result:?}");
        let latency = simulation.get_time() - start_time;
        assert!(latency < min_call_spacing / 10, "group {group}: {latency:?}");
    }
    Ok(())
}
