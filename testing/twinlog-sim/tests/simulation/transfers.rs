//! Transfers, holds and snapshots under random and scripted faults.

use std::cell::Cell;
use std::ops::Range;
use std::time::Duration;

use twinlog_cluster::{MetadataChange, MoveGoal, RepairScope};
use twinlog_consensus::Replica;
use twinlog_proto::v1::{
    AppendRequest, Credit, CreditState, ErrorCode, ListCreditsRequest, NewRecord, Payer, TrimRequest, call::Request,
    call_reply::Result as CallResult,
};
use twinlog_sim::{Fault, FaultId, Simulation, SimulationConfig, Statistics, Target, Violation, run_transfer_seed};

use crate::lost_rack::{lose_rack, wait_for_colocated_groups};
use crate::support::{
    NODE_A, RACK_CUT, SECOND, SETTLE_TIMEOUT, TestResult, append_on_node, start_cluster, wait_until_paired,
};

fn run_seeds(seeds: Range<u64>) {
    let mut totals = Statistics::default();
    for seed in seeds {
        let summary = run_transfer_seed(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        summary.statistics.counts.iter().for_each(|(name, count)| totals.add_count(name, *count));
    }
    for name in ["remote_credits", "rejected_credits", "closed_holds", "expired_holds", "balanced_snapshots"] {
        assert!(totals.get_count(name) > 100, "{name} is {}", totals.get_count(name));
    }
}

// Three tests, so that the seeds run in parallel.
#[test]
fn first_seeds_conserve_money() {
    run_seeds(0..80);
}

#[test]
fn second_seeds_conserve_money() {
    run_seeds(80..160);
}

#[test]
fn third_seeds_conserve_money() {
    run_seeds(160..240);
}

#[test]
fn seeds_keep_the_rules_of_accounts() {
    let mut totals = Statistics::default();
    for seed in 0..80 {
        let summary = twinlog_sim::run_ledger_seed(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        summary.statistics.counts.iter().for_each(|(name, count)| totals.add_count(name, *count));
    }
    for name in ["ledger_payments", "blocked_payments", "payments_without_an_account", "payments_between_ledgers"] {
        assert!(totals.get_count(name) > 100, "{name} is {}", totals.get_count(name));
    }
}

#[test]
fn due_hold_does_not_hang_a_leader_that_cannot_fence_its_full_follower() {
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || sender.send(run_transfer_seed(5_009_826).map(|_| ())));
    assert_eq!(receiver.recv_timeout(std::time::Duration::from_secs(300)), Ok(Ok(())));
}

#[test]
fn first_hold_after_the_finalization_has_its_timeout_if_the_clock_is_behind_the_last_timestamp() -> TestResult {
    run_transfer_seed(7_001_893).map(|_| ())
}

#[test]
fn one_seed_reproduces_a_run_with_transfers() {
    for seed in 0..10 {
        assert_eq!(run_transfer_seed(seed), run_transfer_seed(seed), "seed {seed}");
    }
}

#[test]
fn reconciliation_of_a_lost_position_rejects_no_credit_twice() -> TestResult {
    run_transfer_seed(11274).map(drop)
}

fn create_config(seed: u64, node_count: u32, group_count: u32, request_rate: f64) -> SimulationConfig {
    let config = SimulationConfig::new(seed, node_count, group_count);
    SimulationConfig { transfer_share: 1.0, channel_message_loss: 0.0, request_rate, ..config }
}

/// Returns a group that has no replica on `node_ids`.
fn find_group_outside(simulation: &Simulation, group_count: u32, node_ids: [u32; 2]) -> u32 {
    let is_outside = |group: &u32| simulation.find_pair(*group).unwrap().iter().all(|id| !node_ids.contains(id));
    (0..group_count).find(is_outside).expect("a group is on the other nodes")
}

/// Transfers 1 between two groups, and returns the state of the credit after up to 300 ms.
pub fn execute_transfer(
    simulation: &mut Simulation,
    source: u32,
    destination: u32,
) -> Result<Result<CreditState, ErrorCode>, Violation> {
    execute_transfer_to(simulation, source, (destination, "account-0".to_owned()))
}

fn execute_transfer_to(
    simulation: &mut Simulation,
    source: u32,
    (destination, key): (u32, String),
) -> Result<Result<CreditState, ErrorCode>, Violation> {
    let id = format!("{:?}", simulation.get_time());
    let credit = Credit::new(key, 1).with_group(destination).with_header("false", id.clone());
    let request =
        AppendRequest::new_transfer(Payer::new_external("account-external"), [credit]).with_idempotency_key(id);
    let request =
        AppendRequest { group: Some(source), records: vec![NewRecord::put("", "")], credit_wait_ms: 300, ..request };
    Ok(match simulation.execute_request(source, Request::Append(request))? {
        Some(CallResult::Append(reply)) => Ok(reply.credit_states().next().expect("the transfer has a credit")),
        Some(CallResult::Error(error)) => Err(error.code()),
        result => panic!("the result of a transfer is {result:?}"),
    })
}

#[test]
fn unavailable_group_fills_only_its_own_channel_and_shows_in_the_status() -> TestResult {
    let mut config = create_config(0, 4, 4, 0.0);
    config.shard.max_credits_per_channel = 8;
    let mut simulation = start_cluster(config)?;
    let failed_node_ids = simulation.find_pair(0).unwrap();
    let is_intact = |group: &u32| simulation.find_pair(*group).unwrap().iter().all(|id| !failed_node_ids.contains(id));
    let source = (1..4).find(is_intact).expect("a group is on the other two nodes");
    let faults = failed_node_ids.map(|node_id| simulation.start_fault(Fault::Kill { node_id }));
    for _ in 0..8 {
        assert_eq!(execute_transfer(&mut simulation, source, 0)?, Ok(CreditState::Pending));
    }
    assert_eq!(execute_transfer(&mut simulation, source, 0)?, Err(ErrorCode::OutboxFull));
    assert!(execute_transfer(&mut simulation, source, source % 3 + 1)?.is_ok());
    simulation.run_for(SECOND)?;
    assert_eq!(simulation.count_credits_in_transit(), 8);
    let statuses = simulation.list_transfer_statuses()?;
    assert!(
        statuses.iter().any(|status| status.pending_credit_count >= 8 && status.oldest_pending_credit_age_ms > 3000)
    );

    // One delivery in 500 ms tests the group.
    let previous_count = simulation.sum_metric("channel_messages")?;
    simulation.run_for(5 * SECOND)?;
    assert!(simulation.sum_metric("channel_messages")? - previous_count <= 30);
    faults.into_iter().for_each(|fault| simulation.end_fault(fault));
    simulation.finish()
}

#[test]
fn outdated_leader_logs_no_credit_without_its_predecessor() -> TestResult {
    for has_source_failover in [false, true] {
        let mut simulation = start_cluster(create_config(0, 6, 18, 0.0))?;
        let pair @ [leader, follower] = simulation.find_pair(0).unwrap();
        let source = find_group_outside(&simulation, 18, pair);
        let source_pair = simulation.find_pair(source).unwrap();
        let other_source = (source + 1..18).find(|group| simulation.find_pair(*group) == Some(source_pair)).unwrap();
        let pause = simulation.start_fault(Fault::Pause { node_id: leader });
        for from in [Target::Node(follower), Target::Witness] {
            simulation.start_fault(Fault::Cut { from, to: Target::Node(leader) });
        }
        // The first credit finds the new leader, so the paused one never gets the second.
        for group in [other_source, source] {
            assert!(execute_transfer(&mut simulation, group, 0)?.is_ok());
            simulation.run_for(3 * SECOND)?;
        }
        assert_eq!(simulation.count_credits_in_transit(), 0);
        if has_source_failover {
            simulation.start_fault(Fault::Kill { node_id: source_pair[0] });
        }
        simulation.start_fault(Fault::Kill { node_id: follower });
        simulation.run_for(3 * SECOND)?;
        assert_eq!(execute_transfer(&mut simulation, source, 0)?, Ok(CreditState::Pending));
        simulation.run_for(2 * SECOND)?;
        simulation.end_fault(pause);
        simulation.run_for(SECOND)?;
        assert_eq!(simulation.list_metric_values("applied_credits")?[leader as usize], 1, "only the first credit fits");
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn tail_that_lacks_earlier_entries_releases_no_credit() -> TestResult {
    let mut config = create_config(0, 6, 18, 1000.0);
    config.storage.tail_disk_percent = 0;
    let mut simulation = start_cluster(config)?;
    simulation.start_fault(RACK_CUT);
    simulation.run_for(2 * SECOND)?;
    assert_eq!(execute_transfer(&mut simulation, 0, 1)?, Ok(CreditState::Pending));
    simulation.set_request_rate(0.0);
    simulation.finish()
}

#[test]
fn tail_that_has_outgrown_its_budget_releases_no_credit() -> TestResult {
    let mut config = create_config(0, 6, 18, 1000.0);
    (config.storage.tail_disk_percent, config.disk_capacities) = (1, vec![Some(4 << 20); 6]);
    let mut simulation = start_cluster(config)?;
    simulation.start_fault(RACK_CUT);
    simulation.run_for(4 * SECOND)?;
    assert!(simulation.sum_metric("tail_trims")? > 0);
    assert_eq!(execute_transfer(&mut simulation, 0, 1)?, Ok(CreditState::Pending));
    simulation.set_request_rate(0.0);
    simulation.finish()
}

#[test]
fn new_tail_without_a_budget_releases_no_credit() -> TestResult {
    for (tail_disk_percent, expected_state) in [(10, CreditState::Applied), (0, CreditState::Pending)] {
        let mut config = create_config(0, 6, 18, 0.0);
        config.storage.tail_disk_percent = tail_disk_percent;
        let mut simulation = start_cluster(config)?;
        simulation.start_fault(RACK_CUT);
        simulation.run_for(SECOND / 4)?;
        assert_eq!(execute_transfer(&mut simulation, 0, 1)?, Ok(expected_state));
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn forced_recovery_from_the_fenced_replica_loses_no_money() -> TestResult {
    for seed in 0..4 {
        let mut simulation = start_cluster(create_config(seed, 2, 3, 200.0))?;
        let kill = simulation.start_fault(Fault::Kill { node_id: 1 });
        simulation.run_for(2 * SECOND)?;
        assert!(simulation.count_credits_in_transit() > 20, "seed {seed}");
        simulation.inject_fault(Fault::Wipe { node_id: NODE_A }, Duration::ZERO);
        simulation.end_fault(kill);
        simulation.finish()?;
        let statistics = simulation.take_statistics();
        let counts = ["forced_recoveries", "groups_with_two_copy_loss"].map(|name| statistics.get_count(name));
        assert_eq!(counts, [3, 0], "seed {seed}");
    }
    Ok(())
}

#[test]
fn loss_of_both_copies_stops_the_channels_of_a_group_until_they_are_repaired() -> TestResult {
    let mut simulation = start_cluster(create_config(0, 4, 4, 0.0))?;
    let lost_node_ids = simulation.find_pair(0).unwrap();
    let is_intact = |group: &u32| simulation.find_pair(*group).unwrap().iter().all(|id| !lost_node_ids.contains(id));
    let other = (1..4).find(is_intact).expect("a group is on the other two nodes");
    let is_lost = |group: &u32| simulation.find_pair(*group).unwrap().iter().all(|id| lost_node_ids.contains(id));
    let lost_groups: Vec<_> = (0..4).filter(is_lost).collect();
    let channels = [(0, other), (other, 0)];
    for (source, destination) in channels {
        assert_eq!(execute_transfer(&mut simulation, source, destination)?, Ok(CreditState::Applied));
    }
    simulation.run_for(3 * SECOND)?;
    for node_id in lost_node_ids {
        simulation.inject_fault(Fault::Wipe { node_id }, Duration::ZERO);
    }
    simulation.run_for(3 * SECOND)?;
    for group in lost_groups {
        assert!(simulation.recover_group(group, lost_node_ids[0], None)?);
    }
    wait_until_paired(&mut simulation)?;

    for (source, destination) in channels {
        assert_eq!(execute_transfer(&mut simulation, source, destination)?, Ok(CreditState::Pending));
    }
    simulation.run_until("both channels are stopped", SETTLE_TIMEOUT, |simulation| {
        Ok(simulation.list_transfer_statuses()?.iter().map(|status| status.stopped_channel_count).sum::<u64>() == 2)
    })?;
    simulation.finish()?;
    let statistics = simulation.take_statistics();
    assert_eq!(["planned_reversals", "planned_replays"].map(|name| statistics.get_count(name)), [1, 1]);
    for (source, destination) in channels {
        assert_eq!(execute_transfer(&mut simulation, source, destination)?, Ok(CreditState::Applied));
    }
    Ok(())
}

#[test]
fn credits_flow_during_a_rack_cut_and_survive_the_loss_of_a_lone_leader() -> TestResult {
    for (seed, group_count) in [(0, 6), (1, 6), (2, 6), (3, 6), (0, 18), (1, 18)] {
        let mut simulation = start_cluster(create_config(seed, 6, group_count, 1000.0))?;
        let cut = simulation.start_fault(RACK_CUT);
        simulation.run_for(3 * SECOND)?;
        simulation.set_request_rate(0.0);
        simulation.run_for(6 * SECOND)?;
        assert_eq!(simulation.count_credits_in_transit(), 0, "seed {seed}");
        assert_eq!(execute_transfer(&mut simulation, 0, 1)?, Ok(CreditState::Applied), "seed {seed}");

        simulation.inject_fault(Fault::Wipe { node_id: NODE_A }, Duration::ZERO);
        simulation.end_fault(cut);
        simulation.finish()?;
        assert_eq!(simulation.take_statistics().get_count("groups_with_two_copy_loss"), 0, "seed {seed}");
    }
    Ok(())
}

/// Starts a fault at node 1, and returns a group that has no replica there or on the leader of group 0.
fn fail_follower(simulation: &mut Simulation, group_count: u32, fault: Fault) -> Result<(u32, FaultId), Violation> {
    assert_eq!(simulation.find_pair(0), Some([NODE_A, 1]));
    let other = find_group_outside(simulation, group_count, [NODE_A, 1]);
    let fault_id = simulation.start_fault(fault);
    simulation.run_for(2 * SECOND).map(|()| (other, fault_id))
}

/// Wipes the rack of `NODE_A`, and requires that no group loses a credit or a debit that another has relied on.
fn lose_rack_without_repair(mut simulation: Simulation, node_count: u32) -> TestResult {
    for node_id in (NODE_A..node_count).step_by(2) {
        simulation.inject_fault(Fault::Wipe { node_id }, Duration::ZERO);
    }
    simulation.finish()?;
    assert_eq!(take_repair_counts(&mut simulation), [0; 3]);
    Ok(())
}

#[test]
fn credits_flow_beside_a_dead_node_and_survive_the_loss_of_the_other_rack() -> TestResult {
    // Without a load, the first transfer of each group follows the failure.
    for (node_count, group_count, request_rate) in [(4, 2, 0.0), (4, 4, 0.0), (4, 2, 200.0), (6, 18, 500.0)] {
        let mut simulation = start_cluster(create_config(0, node_count, group_count, request_rate))?;
        let (other, _) = fail_follower(&mut simulation, group_count, Fault::Kill { node_id: 1 })?;
        execute_transfer(&mut simulation, 0, other)?.unwrap();
        simulation.set_request_rate(0.0);
        simulation.run_until("the credits are applied", 2 * SECOND, |simulation| {
            Ok(simulation.count_credits_in_transit() == 0)
        })?;
        lose_rack_without_repair(simulation, node_count)?;
    }
    Ok(())
}

/// Requires that a credit from group 0 to `destination` stays pending for 10 s, and that the loss of a rack then reverses none.
fn check_credit_waits_for_other_rack(mut simulation: Simulation, destination: u32) -> TestResult {
    assert_eq!(execute_transfer(&mut simulation, 0, destination)?, Ok(CreditState::Pending));
    simulation.run_for(10 * SECOND)?;
    assert_eq!(simulation.count_credits_in_transit(), 1);
    lose_rack_without_repair(simulation, 4)
}

/// Returns a cluster of 4 nodes whose groups 0 and 1 have exchanged a credit, and share no node.
fn start_cluster_with_channel() -> Result<Simulation, Violation> {
    let mut simulation = start_cluster(create_config(0, 4, 2, 0.0))?;
    assert_eq!(execute_transfer(&mut simulation, 0, 1)?, Ok(CreditState::Applied));
    simulation.run_for(3 * SECOND).map(|()| simulation)
}

#[test]
fn credit_waits_while_only_its_source_is_cut_off_from_the_other_rack() -> TestResult {
    // The destination is led from either rack.
    for follower in [2, 3] {
        let mut simulation = start_cluster_with_channel()?;
        simulation.start_fault(Fault::Cut { from: Target::Node(NODE_A), to: Target::Rack(1) });
        simulation.start_fault(Fault::Kill { node_id: 1 });
        simulation.inject_fault(Fault::Kill { node_id: follower }, 2 * SECOND);
        simulation.run_for(6 * SECOND)?;
        assert_eq!(simulation.find_pair(1).map(|pair| pair[1]), Some(follower));
        check_credit_waits_for_other_rack(simulation, 1)?;
    }
    Ok(())
}

#[test]
fn credit_waits_while_its_source_catches_up_after_a_rack_cut() -> TestResult {
    let mut simulation = start_cluster_with_channel()?;
    let cut = simulation.start_fault(RACK_CUT);
    simulation.run_for(3 * SECOND)?;
    append_on_node(&mut simulation, NODE_A)?.unwrap();
    simulation.start_fault(Fault::SlowDisk { node_id: 1, delay: 2 * SECOND });
    simulation.end_fault(cut);
    simulation.run_until("group 1 is paired", SETTLE_TIMEOUT, |simulation| Ok(simulation.find_pair(1).is_some()))?;
    assert_eq!(execute_transfer(&mut simulation, 0, 1)?, Ok(CreditState::Pending));
    assert_eq!(simulation.find_pair(0), None);
    lose_rack_without_repair(simulation, 4)
}

#[test]
fn credit_waits_while_no_node_of_the_other_rack_holds_its_tail() -> TestResult {
    let mut simulation = start_cluster_with_channel()?;
    let cut = simulation.start_fault(RACK_CUT);
    simulation.start_fault(Fault::Kill { node_id: 1 });
    simulation.run_for(3 * SECOND)?;
    append_large_records(&mut simulation)?;
    simulation.set_disk_capacity(3, Some(8 << 20));
    simulation.end_fault(cut);
    simulation.run_for(10 * SECOND)?;
    check_credit_waits_for_other_rack(simulation, 1)
}

#[test]
fn credits_flow_beside_a_dead_node_whose_rack_has_only_a_drained_one() -> TestResult {
    let mut simulation = start_cluster_with_channel()?;
    simulation.change_cluster(Some(MetadataChange::DrainNode { node_id: 3 }), MoveGoal::default());
    simulation.run_until("group 1 has left node 3", SETTLE_TIMEOUT, |simulation| {
        Ok(simulation.find_pair(1).is_some_and(|pair| pair.contains(&1)))
    })?;
    simulation.run_for(3 * SECOND)?;
    simulation.start_fault(Fault::Kill { node_id: 1 });
    simulation.run_for(3 * SECOND)?;
    assert_eq!(execute_transfer(&mut simulation, 0, 1)?, Ok(CreditState::Applied));
    simulation.finish()
}

#[test]
fn incomplete_tail_returns_to_its_former_holder_in_the_other_rack() -> TestResult {
    let mut simulation = start_cluster_with_channel()?;
    fail_follower(&mut simulation, 2, Fault::Kill { node_id: 1 })?;
    append_large_records(&mut simulation)?;
    simulation.set_disk_capacity(2, Some(8 << 20));
    simulation.inject_fault(RACK_CUT, 10 * SECOND);
    simulation.run_for(9 * SECOND)?;
    assert_eq!(execute_transfer(&mut simulation, 0, 1)?, Ok(CreditState::Pending), "node 2 has the whole tail");
    simulation.run_for(20 * SECOND)?;
    assert_eq!(execute_transfer(&mut simulation, 0, 1)?, Ok(CreditState::Applied));
    simulation.set_disk_capacity(2, None);
    simulation.finish()
}

#[test]
fn debit_stays_on_a_draining_holder_in_the_other_rack() -> TestResult {
    let mut simulation = start_cluster_with_channel()?;
    fail_follower(&mut simulation, 2, Fault::Kill { node_id: 1 })?;
    assert_eq!(execute_transfer(&mut simulation, 0, 1)?, Ok(CreditState::Applied));
    let goal = MoveGoal { refused_moves: [(1, 1)].into(), ..MoveGoal::default() };
    simulation.change_cluster(Some(MetadataChange::DrainNode { node_id: 3 }), goal);
    simulation.run_for(40 * SECOND)?;
    let holder = simulation.get_replica(NODE_A, 0).and_then(Replica::get_holder).unwrap();
    assert_eq!(holder.replica_id.node_id.0, 2);
    assert!(simulation.list_metric_values("held_tails")?.last() > Some(&0), "node 3 has deleted its tail");
    simulation.finish()
}

#[test]
fn complete_tail_does_not_return_to_a_holder_that_it_has_outgrown() -> TestResult {
    let mut simulation = start_cluster_with_channel()?;
    simulation.set_disk_capacity(3, Some(12 << 20));
    fail_follower(&mut simulation, 2, Fault::Kill { node_id: 1 })?;
    append_large_records(&mut simulation)?;
    simulation.run_for(90 * SECOND)?;
    let groups = simulation.get_cluster_status()?.single_copy_groups;
    assert!(groups.iter().any(|group| group.group == 0 && group.is_tail_protected), "{groups:?}");
    simulation.set_disk_capacity(3, None);
    simulation.finish()
}

#[test]
fn debit_stays_in_the_other_rack_after_its_tail_has_left_that_rack() -> TestResult {
    let mut simulation = start_cluster_with_channel()?;
    fail_follower(&mut simulation, 2, Fault::Kill { node_id: 1 })?;
    assert_eq!(execute_transfer(&mut simulation, 0, 1)?, Ok(CreditState::Applied));
    let cut = simulation.start_fault(RACK_CUT);
    simulation.run_for(5 * SECOND)?;
    simulation.end_fault(cut);
    // The former holder is connected, and the tail has not moved back yet.
    simulation.run_for(SECOND * 9 / 10)?;
    let holder = simulation.get_replica(NODE_A, 0).and_then(Replica::get_holder).unwrap();
    assert_eq!(holder.replica_id.node_id.0, 2);
    lose_rack_without_repair(simulation, 4)
}

#[test]
fn tail_of_a_dead_node_follows_a_rack_cut_and_its_end() -> TestResult {
    let mut simulation = start_cluster(create_config(0, 6, 18, 200.0))?;
    let (other, _) = fail_follower(&mut simulation, 18, Fault::Kill { node_id: 1 })?;
    let get_holder_rack = |simulation: &Simulation| {
        simulation.get_replica(NODE_A, 0).and_then(Replica::get_holder).map(|holder| holder.replica_id.node_id.0 % 2)
    };
    assert_eq!(get_holder_rack(&simulation), Some(1));
    let cut = simulation.start_fault(RACK_CUT);
    simulation.run_for(3 * SECOND)?;
    assert_eq!(get_holder_rack(&simulation), Some(0));
    assert_eq!(execute_transfer(&mut simulation, 0, other)?, Ok(CreditState::Applied));
    simulation.set_request_rate(0.0);
    simulation.end_fault(cut);
    simulation.run_for(10 * SECOND)?;
    assert_eq!(get_holder_rack(&simulation), Some(1));
    lose_rack_without_repair(simulation, 6)
}

/// Kills node 1, trims group 0 beyond that node's log, and requires that its credits flow in and after a rack cut.
/// `prepare_cut` runs a minute before the cut.
fn check_credits_of_trimmed_group_in_cut(
    config: SimulationConfig,
    prepare_cut: impl FnOnce(&mut Simulation) -> TestResult,
) -> TestResult {
    let mut simulation = start_cluster(config)?;
    let (other, _) = fail_follower(&mut simulation, 18, Fault::Kill { node_id: 1 })?;
    simulation.set_request_rate(0.0);
    for _ in 0..50 {
        assert_eq!(execute_transfer(&mut simulation, 0, other)?, Ok(CreditState::Applied));
    }
    // The cursor would hold the trim, since group 0 has exchanged credits while it relied on a tail.
    simulation.delete_repair_cursors()?;
    assert_eq!(trim_group(&mut simulation, 0, None)?, None);
    prepare_cut(&mut simulation)?;
    simulation.run_for(60 * SECOND)?;
    let cut = simulation.start_fault(RACK_CUT);
    simulation.run_for(5 * SECOND)?;
    assert_eq!(execute_transfer(&mut simulation, 0, other)?, Ok(CreditState::Applied));
    simulation.end_fault(cut);
    simulation.run_for(10 * SECOND)?;
    assert_eq!(execute_transfer(&mut simulation, 0, other)?, Ok(CreditState::Applied));
    simulation.finish()
}

#[test]
fn credits_of_a_trimmed_group_flow_through_a_rack_cut_beside_a_dead_node() -> TestResult {
    check_credits_of_trimmed_group_in_cut(create_config(0, 6, 18, 200.0), |_| Ok(()))
}

#[test]
fn credits_of_a_trimmed_group_flow_through_a_rack_cut_after_a_restart_of_its_leader() -> TestResult {
    check_credits_of_trimmed_group_in_cut(create_config(0, 6, 18, 200.0), |simulation| {
        simulation.run_for(10 * SECOND)?;
        simulation.inject_fault(Fault::Kill { node_id: NODE_A }, SECOND);
        Ok(())
    })
}

#[test]
fn credits_of_a_trimmed_group_flow_through_a_rack_cut_after_a_minute_without_a_holder() -> TestResult {
    check_credits_of_trimmed_group_in_cut(create_config(0, 6, 18, 200.0), |simulation| {
        (2..6).for_each(|node_id| simulation.inject_fault(Fault::Kill { node_id }, 45 * SECOND));
        Ok(())
    })
}

#[test]
fn credits_of_a_trimmed_group_flow_through_a_rack_cut_on_a_nearly_full_disk() -> TestResult {
    let mut config = create_config(0, 6, 18, 200.0);
    config.storage.tail_disk_percent = 100;
    let free_bytes = config.storage.min_free_disk_bytes + (2 << 20);
    check_credits_of_trimmed_group_in_cut(config, |simulation| {
        simulation.start_fault(Fault::FullDisk { node_id: NODE_A, free_bytes });
        Ok(())
    })
}

#[test]
fn credits_flow_while_a_dead_node_is_being_replaced() -> TestResult {
    let mut simulation = start_cluster(create_config(0, 6, 18, 200.0))?;
    simulation.run_for(2 * SECOND)?;
    simulation.trim_all_groups()?;
    simulation.run_for(10 * SECOND)?;
    let is_led_by_node_2 = |group: &u32| simulation.find_pair(*group).is_some_and(|[leader, _]| leader == 2);
    let other = (0..18).find(is_led_by_node_2).expect("node 2 leads a group");
    fail_follower(&mut simulation, 18, Fault::Kill { node_id: 1 })?;
    simulation.set_request_rate(0.0);
    simulation.run_for(SECOND)?;
    // These nodes are slow as destinations of the move, and not as holders.
    let slow_jobs = [3, 5].map(|node_id| simulation.start_fault(Fault::SlowJobs { node_id, delay: 20 * SECOND }));
    simulation.change_cluster(Some(MetadataChange::DrainNode { node_id: 1 }), MoveGoal::default());
    simulation.run_for(2 * SECOND)?;
    for (source, destination) in [(0, other), (other, 0)] {
        assert_eq!(execute_transfer(&mut simulation, source, destination)?, Ok(CreditState::Applied));
    }
    let leader = simulation.get_replica(NODE_A, 0).unwrap();
    assert_eq!((leader.get_replicated_index().0, leader.get_tail_index().0), (0, 0), "the move has ended");
    slow_jobs.into_iter().for_each(|fault| simulation.end_fault(fault));
    simulation.finish()
}

#[test]
fn tail_in_the_other_rack_sets_the_repair_cursor_of_the_partner() -> TestResult {
    for is_source_on_tail in [true, false] {
        let mut simulation = start_cluster(create_config(0, 4, 2, 0.0))?;
        let other = find_group_outside(&simulation, 2, [NODE_A, 1]);
        assert_eq!(execute_transfer(&mut simulation, other, 0)?, Ok(CreditState::Applied));
        simulation.run_for(2 * SECOND)?;
        fail_follower(&mut simulation, 2, Fault::Kill { node_id: 1 })?;
        let (source, destination) = if is_source_on_tail { (0, other) } else { (other, 0) };
        assert_eq!(execute_transfer(&mut simulation, source, destination)?, Ok(CreditState::Applied));
        simulation.run_for(5 * SECOND)?;
        assert_eq!(trim_group(&mut simulation, other, None)?, Some(ErrorCode::HeldByCursor), "source {source}");
        simulation.finish()?;
    }
    Ok(())
}

#[test]
#[ignore = "expected failure: every tail sets credits-repair, because a tail can move into its survivor's rack later"]
fn tail_in_the_other_rack_holds_no_trim_and_no_settlement() -> TestResult {
    let mut simulation = start_cluster(create_config(0, 4, 2, 0.0))?;
    let other = find_group_outside(&simulation, 2, [NODE_A, 1]);
    assert_eq!(execute_transfer(&mut simulation, other, 0)?, Ok(CreditState::Applied));
    simulation.run_for(2 * SECOND)?;
    fail_follower(&mut simulation, 2, Fault::Kill { node_id: 1 })?;
    for (source, destination) in [(0, other), (other, 0)] {
        assert_eq!(execute_transfer(&mut simulation, source, destination)?, Ok(CreditState::Applied));
        assert_eq!(trim_group(&mut simulation, other, None)?, None);
    }
    let pause = simulation.start_fault(Fault::Pause { node_id: NODE_A });
    assert_eq!(execute_transfer(&mut simulation, other, 0)?, Ok(CreditState::Pending));
    assert_eq!(trim_group(&mut simulation, other, None)?, None);
    simulation.end_fault(pause);
    simulation.run_for(5 * SECOND)?;
    assert_eq!(execute_transfer(&mut simulation, other, 0)?, Ok(CreditState::Applied));
    simulation.finish()
}

fn take_repair_counts(simulation: &mut Simulation) -> [u64; 3] {
    let statistics = simulation.take_statistics();
    ["planned_reversals", "planned_replays", "incomplete_repairs"].map(|name| statistics.get_count(name))
}

/// Wipes the rack of `NODE_A` while node 1 has missed `run_transfers` and four seconds of the load, and recovers all groups.
/// The racks are cut during `run_transfers`. The groups without a replica on node 1 then catch up, while `NODE_A` still
/// reaches no holder in the other rack.
fn lose_rack_while_node_is_down(
    simulation: &mut Simulation,
    run_transfers: impl FnOnce(&mut Simulation) -> TestResult,
) -> TestResult {
    lose_rack_around_barrier(simulation, true, run_transfers)
}

fn lose_rack_around_barrier(
    simulation: &mut Simulation,
    waits_for_barrier: bool,
    run_transfers: impl FnOnce(&mut Simulation) -> TestResult,
) -> TestResult {
    let pairs: Vec<_> = (0..4).map(|group| simulation.find_pair(group).unwrap()).collect();
    let kill = simulation.start_fault(Fault::Kill { node_id: 1 });
    let cut = simulation.start_fault(Fault::Cut { from: Target::Node(NODE_A), to: Target::Rack(1) });
    // Rack 1 must not take over the groups of the nodes 2 and 3.
    let other_kill = simulation.start_fault(Fault::Kill { node_id: 3 });
    simulation.run_for(2 * SECOND)?;
    run_transfers(simulation)?;
    simulation.run_for(2 * SECOND)?;
    simulation.end_fault(other_kill);
    // The barrier first waits for the debits that cannot reach node 1.
    simulation.run_until("the groups of node 3 are paired", SETTLE_TIMEOUT, |simulation| {
        let is_paired = |(group, pair): (u32, &[u32; 2])| pair.contains(&1) || simulation.find_pair(group).is_some();
        Ok(!waits_for_barrier || (0..).zip(&pairs).all(is_paired))
    })?;
    simulation.run_for(5 * SECOND)?;
    for node_id in [NODE_A, NODE_A + 2] {
        simulation.inject_fault(Fault::Wipe { node_id }, Duration::ZERO);
    }
    simulation.end_fault(kill);
    simulation.end_fault(cut);
    simulation.run_for(3 * SECOND)?;
    for (group, pair) in (0..).zip(pairs) {
        if pair.contains(&1) {
            assert!(simulation.recover_group(group, 1, None)?);
        } else if !waits_for_barrier && simulation.find_pair(group).is_none() {
            assert!(simulation.recover_group(group, 3, None)?);
        }
    }
    wait_until_paired(simulation)?;
    simulation.run_for(3 * SECOND)
}

#[test]
fn repair_is_complete_after_the_loss_of_a_rack_5_s_into_a_barrier_beside_a_dead_node() -> TestResult {
    for seed in 0..3 {
        let mut simulation = start_cluster(create_config(seed, 4, 4, 200.0))?;
        lose_rack_around_barrier(&mut simulation, false, |_| Ok(()))?;
        let plan = simulation.plan_channel_repair(RepairScope::UncheckedGroups)?.unwrap();
        assert!(plan.channels.iter().all(|channel| channel.is_complete), "seed {seed}: {plan:?}");
        simulation.execute_channel_repair(&plan, usize::MAX)?.unwrap();
        assert!(simulation.plan_channel_repair(RepairScope::AllGroups)?.unwrap().channels.is_empty());
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn interrupted_and_repeated_repairs_under_load_conserve_money_through_two_losses_of_a_rack() -> TestResult {
    for seed in 0..3 {
        let mut simulation = start_cluster(create_config(seed, 4, 4, 200.0))?;
        for max_call_count in [2, 5] {
            lose_rack_while_node_is_down(&mut simulation, |_| Ok(()))?;
            let plan = simulation.plan_channel_repair(RepairScope::UncheckedGroups)?.unwrap();
            assert!(simulation.execute_channel_repair(&plan, max_call_count)?.is_err());
            let later_plan = simulation.plan_channel_repair(RepairScope::UncheckedGroups)?.unwrap();
            simulation.execute_channel_repair(&later_plan, usize::MAX)?.unwrap();
            let error = simulation.execute_channel_repair(&plan, usize::MAX)?.unwrap_err();
            assert_eq!(error.code(), ErrorCode::ConditionFailed);
            assert!(simulation.plan_channel_repair(RepairScope::AllGroups)?.unwrap().channels.is_empty());
        }
        simulation.finish()?;
        let counts = take_repair_counts(&mut simulation);
        assert!(counts[0].min(counts[1]) >= 20 && counts[2] == 0, "seed {seed}: {counts:?}");
    }
    Ok(())
}

/// Returns a cluster whose group 0 loses the entries of `run_transfers`, and a group that loses nothing.
fn lose_entries_of_group(
    trims_logs: bool,
    run_transfers: impl FnOnce(&mut Simulation, u32) -> TestResult,
) -> Result<(Simulation, u32), Violation> {
    let mut simulation = start_cluster(create_config(0, 4, 4, 0.0))?;
    let other = find_group_outside(&simulation, 4, [NODE_A, 1]);
    // Another channel makes every node connect to its holders in the other rack.
    assert_eq!(execute_transfer(&mut simulation, 1, 3)?, Ok(CreditState::Applied));
    for group in [0, other, 0, other] {
        assert_eq!(execute_transfer(&mut simulation, group, group)?, Ok(CreditState::Applied));
        let request = TrimRequest { group, before_offset: 3 * u64::from(trims_logs), ..Default::default() };
        simulation.execute_request(group, request.into())?;
        simulation.run_for(SECOND)?;
    }
    lose_rack_while_node_is_down(&mut simulation, |simulation| run_transfers(simulation, other))?;
    Ok((simulation, other))
}

/// Returns the error of a trim of `group` to `before_offset`, or to its end.
pub fn trim_group(
    simulation: &mut Simulation,
    group: u32,
    before_offset: Option<u64>,
) -> Result<Option<ErrorCode>, Violation> {
    let request = ListCreditsRequest { group, ..Default::default() };
    let Some(CallResult::ListCredits(list)) = simulation.execute_request(group, request.into())? else {
        panic!("group {group} is unavailable")
    };
    let (before_offset, generation) = (before_offset.unwrap_or(list.end_offset), list.header.unwrap().generation);
    let request = TrimRequest { group, before_offset, generation, no_forward: true };
    Ok(match simulation.execute_request(group, request.into())? {
        Some(CallResult::Trim(_)) => None,
        Some(CallResult::Error(error)) => Some(error.code()),
        result => panic!("the result of a trim is {result:?}"),
    })
}

#[test]
fn trims_keep_the_records_that_a_repair_needs_until_it_has_ended() -> TestResult {
    for is_debit_lost in [true, false] {
        let (mut simulation, other) = lose_entries_of_group(false, |simulation, other| {
            let (source, destination) = if is_debit_lost { (0, other) } else { (other, 0) };
            assert_eq!(execute_transfer(simulation, source, destination)?, Ok(CreditState::Applied));
            simulation.run_for(3 * SECOND)?;
            assert_eq!(trim_group(simulation, other, None)?, Some(ErrorCode::HeldByCursor));
            // Each of the two earlier transfers has three records.
            assert_eq!(trim_group(simulation, other, Some(6))?, None);
            Ok(())
        })?;
        assert_eq!(trim_group(&mut simulation, other, None)?, Some(ErrorCode::HeldByCursor));
        let plan = simulation.plan_channel_repair(RepairScope::UncheckedGroups)?.unwrap();
        let [channel] = &plan.channels[..] else { panic!("the plan is {plan:?}") };
        assert_eq!([channel.reversals.len(), channel.replays.len()], [is_debit_lost, !is_debit_lost].map(usize::from));
        assert_eq!((channel.is_complete, channel.is_in_doubt), (true, false));
        simulation.execute_channel_repair(&plan, usize::MAX)?.unwrap();
        simulation.run_for(2 * SECOND)?;
        assert_eq!(trim_group(&mut simulation, other, None)?, None);
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn repair_cursors_outlast_a_failover_and_end_once_every_group_is_paired() -> TestResult {
    let mut simulation = start_cluster(create_config(0, 4, 4, 0.0))?;
    let other = find_group_outside(&simulation, 4, [NODE_A, 1]);
    let kill = simulation.start_fault(Fault::Kill { node_id: 1 });
    simulation.run_for(2 * SECOND)?;
    execute_transfer(&mut simulation, 0, other)?.unwrap();
    // The first credit of a cluster waits for the connection to a holder in the other rack.
    simulation.run_for(2 * SECOND)?;
    assert_eq!(simulation.count_credits_in_transit(), 0);
    assert_eq!(execute_transfer(&mut simulation, 0, other)?, Ok(CreditState::Applied));
    simulation.run_for(2 * SECOND)?;
    simulation.inject_fault(Fault::Stop { node_id: simulation.find_pair(other).unwrap()[0] }, SECOND);
    simulation.run_for(10 * SECOND)?;
    assert_eq!(simulation.list_groups_with_repair_cursor(), [other]);
    simulation.end_fault(kill);
    wait_until_paired(&mut simulation)?;
    simulation.run_until("the cursor is deleted", SETTLE_TIMEOUT, |simulation| {
        Ok(simulation.list_groups_with_repair_cursor().is_empty())
    })?;
    simulation.finish()
}

/// Trims a debit whose credit for group 0 is pending, and lets that group apply it on a tail. Returns the source too.
fn trim_pending_debit(fault: Fault) -> Result<(Simulation, u32), Violation> {
    let mut simulation = start_cluster(create_config(0, 6, 18, 0.0))?;
    let (source, _) = fail_follower(&mut simulation, 18, fault)?;
    let kill = simulation.start_fault(Fault::Kill { node_id: NODE_A });
    simulation.run_for(2 * SECOND)?;
    assert_eq!(execute_transfer(&mut simulation, source, 0)?, Ok(CreditState::Pending));
    assert_eq!(trim_group(&mut simulation, source, None)?, None);
    simulation.end_fault(kill);
    simulation.run_for(10 * SECOND).map(|()| (simulation, source))
}

/// The outbox used to keep such a credit until the pairing.
#[test]
fn settled_credits_whose_debits_are_trimmed_are_replayed_after_the_loss_of_their_tail() -> TestResult {
    for has_earlier_credit in [false, true] {
        let mut simulation = start_cluster(create_config(0, 4, 4, 0.0))?;
        let source = find_group_outside(&simulation, 4, [NODE_A, 1]);
        assert_eq!(execute_transfer(&mut simulation, 1, 3)?, Ok(CreditState::Applied));
        if has_earlier_credit {
            assert_eq!(execute_transfer(&mut simulation, source, 0)?, Ok(CreditState::Applied));
        }
        simulation.run_for(2 * SECOND)?;
        lose_rack_while_node_is_down(&mut simulation, |simulation| {
            let kill = simulation.start_fault(Fault::Kill { node_id: NODE_A });
            for _ in 0..3 {
                assert_eq!(execute_transfer(simulation, source, 0)?, Ok(CreditState::Pending));
            }
            assert_eq!(trim_group(simulation, source, None)?, None);
            simulation.end_fault(kill);
            simulation.run_for(10 * SECOND)?;
            assert_eq!(execute_transfer(simulation, source, 0)?, Ok(CreditState::Applied));
            Ok(())
        })?;
        let plan = simulation.plan_channel_repair(RepairScope::UncheckedGroups)?.unwrap();
        let [channel] = &plan.channels[..] else { panic!("the plan is {plan:?}") };
        assert_eq!((channel.replays.len(), channel.is_complete), (4, true));
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn credit_that_was_applied_in_a_rack_cut_after_the_trim_of_its_debit_survives_the_loss_of_that_rack() -> TestResult {
    let mut simulation = start_cluster(create_config(0, 4, 2, 0.0))?;
    let source = find_group_outside(&simulation, 2, [NODE_A, 1]);
    let kills = [NODE_A, 1].map(|node_id| simulation.start_fault(Fault::Kill { node_id }));
    assert_eq!(execute_transfer(&mut simulation, source, 0)?, Ok(CreditState::Pending));
    assert_eq!(trim_group(&mut simulation, source, None)?, None);
    simulation.run_for(10 * SECOND)?;
    let cut = simulation.start_fault(RACK_CUT);
    simulation.run_for(2 * SECOND)?;
    simulation.end_fault(kills[0]);
    simulation.run_until("the credit is applied", SETTLE_TIMEOUT, |simulation| {
        Ok(simulation.count_credits_in_transit() == 0)
    })?;
    simulation.run_for(10 * SECOND)?;
    for node_id in [NODE_A, NODE_A + 2] {
        simulation.inject_fault(Fault::Wipe { node_id }, Duration::ZERO);
    }
    simulation.end_fault(cut);
    simulation.finish()?;
    let statistics = simulation.take_statistics();
    assert!(statistics.get_count("groups_with_two_copy_loss") > 0, "{statistics:?}");
    assert_eq!(statistics.get_count("incomplete_repairs"), 0);
    Ok(())
}

#[test]
fn repair_is_complete_after_a_trim_of_the_destination_before_its_loss() -> TestResult {
    let mut simulation = start_cluster(create_config(0, 4, 4, 0.0))?;
    let source = find_group_outside(&simulation, 4, [NODE_A, 1]);
    assert_eq!(execute_transfer(&mut simulation, source, 0)?, Ok(CreditState::Applied));
    simulation.run_for(2 * SECOND)?;
    append_on_node(&mut simulation, NODE_A)?.unwrap();
    assert_eq!(trim_group(&mut simulation, 0, None)?, None);
    lose_rack_while_node_is_down(&mut simulation, |simulation| {
        assert_eq!(execute_transfer(simulation, source, 0)?, Ok(CreditState::Applied));
        simulation.run_for(2 * SECOND)
    })?;
    let plan = simulation.plan_channel_repair(RepairScope::UncheckedGroups)?.unwrap();
    let [channel] = &plan.channels[..] else { panic!("the plan is {plan:?}") };
    assert_eq!((channel.replays.len(), channel.is_complete), (1, true));
    simulation.finish()
}

#[test]
fn accepted_incomplete_repair_leaves_its_destination_unchecked_until_the_cursor_is_deleted() -> TestResult {
    let (mut simulation, _) = lose_entries_of_group(false, |simulation, other| {
        assert_eq!(execute_transfer(simulation, 0, other)?, Ok(CreditState::Applied));
        simulation.run_for(2 * SECOND)?;
        simulation.delete_repair_cursors()?;
        assert_eq!(trim_group(simulation, other, None)?, None);
        Ok(())
    })?;
    let count_unchecked_groups = |simulation: &mut Simulation| {
        let statuses = simulation.list_transfer_statuses();
        statuses.map(|statuses| statuses.iter().map(|status| status.unchecked_group_count).sum::<u64>())
    };
    for expected_channel_count in [1, 0] {
        let plan = simulation.plan_channel_repair(RepairScope::AllGroups)?.unwrap();
        assert_eq!(plan.channels.iter().filter(|channel| !channel.is_complete).count(), expected_channel_count);
        simulation.execute_channel_repair(&plan, usize::MAX)?.unwrap();
        simulation.run_for(5 * SECOND)?;
        assert_eq!(count_unchecked_groups(&mut simulation)?, 1);
    }
    assert!(simulation.list_groups_with_repair_cursor().is_empty());
    simulation.delete_remainder_cursors()?;
    assert_eq!(count_unchecked_groups(&mut simulation)?, 0);
    simulation.finish()
}

#[test]
fn trimmed_debit_delays_no_later_credit_beside_a_dead_node() -> TestResult {
    let (mut simulation, source) = trim_pending_debit(Fault::Kill { node_id: 1 })?;
    assert_eq!(execute_transfer(&mut simulation, source, 0)?, Ok(CreditState::Applied));
    simulation.finish()
}

#[test]
fn trimmed_debit_delays_no_later_credit_in_a_rack_cut() -> TestResult {
    let (mut simulation, source) = trim_pending_debit(RACK_CUT)?;
    assert_eq!(execute_transfer(&mut simulation, source, 0)?, Ok(CreditState::Applied));
    simulation.finish()
}

#[test]
fn credit_of_a_colocated_group_waits_for_its_replica_in_the_returned_rack() -> TestResult {
    for is_rack_lost in [true, false] {
        let mut simulation = start_cluster_with_channel()?;
        lose_rack(&mut simulation);
        wait_for_colocated_groups(&mut simulation, 2)?;
        simulation.end_all_faults();
        simulation.change_cluster(None, MoveGoal { refused_moves: [(1, 0), (3, 0)].into(), ..MoveGoal::default() });
        wait_for_colocated_groups(&mut simulation, 1)?;
        assert_eq!(execute_transfer(&mut simulation, 1, 0)?, Ok(CreditState::Applied));
        assert_eq!(execute_transfer(&mut simulation, 0, 1)?, Ok(CreditState::Pending));
        simulation.run_for(10 * SECOND)?;
        assert_eq!(simulation.count_credits_in_transit(), 1);
        if is_rack_lost {
            [0, 2].into_iter().for_each(|node_id| simulation.inject_fault(Fault::Wipe { node_id }, Duration::ZERO));
            simulation.run_for(3 * SECOND)?;
            assert!(simulation.recover_group(0, 1, None)?);
        }
        simulation.change_cluster(None, MoveGoal::default());
        wait_for_colocated_groups(&mut simulation, 0)?;
        simulation.finish()?;
        assert_eq!(take_repair_counts(&mut simulation), [0, u64::from(is_rack_lost), 0]);
    }
    Ok(())
}

#[test]
fn loss_of_the_rack_of_a_colocated_group_conserves_money_after_a_trim_of_its_partner() -> TestResult {
    for (source, destination) in [(0, 1), (1, 0)] {
        let mut simulation = start_cluster(create_config(0, 4, 2, 0.0))?;
        assert_eq!(execute_transfer(&mut simulation, source, destination)?, Ok(CreditState::Applied));
        simulation.run_for(2 * SECOND)?;
        lose_rack(&mut simulation);
        wait_for_colocated_groups(&mut simulation, 2)?;
        assert_eq!(execute_transfer(&mut simulation, source, destination)?, Ok(CreditState::Applied));
        simulation.run_for(5 * SECOND)?;
        assert!(simulation.list_groups_with_repair_cursor().is_empty(), "no group would outlast the loss of this rack");
        simulation.end_all_faults();
        simulation.change_cluster(None, MoveGoal { refused_moves: [(1, 0), (3, 0)].into(), ..MoveGoal::default() });
        wait_for_colocated_groups(&mut simulation, 1)?;
        // The credits of group 0 flow only while the other rack is down.
        let kills = [1, 3].map(|node_id| (source == 0).then(|| simulation.start_fault(Fault::Kill { node_id })));
        simulation.run_for(3 * SECOND)?;
        assert_eq!(execute_transfer(&mut simulation, source, destination)?, Ok(CreditState::Applied));
        kills.into_iter().flatten().for_each(|kill| simulation.end_fault(kill));
        simulation.run_for(10 * SECOND)?;
        assert_eq!(trim_group(&mut simulation, 1, None)?, Some(ErrorCode::HeldByCursor));
        [0, 2].into_iter().for_each(|node_id| simulation.inject_fault(Fault::Wipe { node_id }, Duration::ZERO));
        simulation.run_for(3 * SECOND)?;
        assert!(simulation.recover_group(0, 1, None)?);
        simulation.change_cluster(None, MoveGoal::default());
        wait_for_colocated_groups(&mut simulation, 0)?;
        simulation.finish()?;
        let expected_counts = if source == 0 { [2, 0, 0] } else { [0, 2, 0] };
        assert_eq!(take_repair_counts(&mut simulation), expected_counts, "source {source}");
    }
    Ok(())
}

#[test]
fn group_without_a_leader_at_a_forced_recovery_holds_its_trims_after_its_election() -> TestResult {
    let mut simulation = start_cluster(create_config(0, 4, 2, 0.0))?;
    assert_eq!(execute_transfer(&mut simulation, 0, 1)?, Ok(CreditState::Applied));
    simulation.run_for(2 * SECOND)?;
    let kills = [2, 3].map(|node_id| simulation.start_fault(Fault::Kill { node_id }));
    [0, 1].into_iter().for_each(|node_id| simulation.inject_fault(Fault::Wipe { node_id }, Duration::ZERO));
    simulation.run_for(3 * SECOND)?;
    assert!(simulation.recover_group(0, 1, None)?);
    simulation.run_for(3 * SECOND)?;
    kills.into_iter().for_each(|kill| simulation.end_fault(kill));
    simulation.run_for(15 * SECOND)?;
    assert_eq!(trim_group(&mut simulation, 1, None)?, Some(ErrorCode::HeldByCursor));
    simulation.finish()?;
    assert_eq!(take_repair_counts(&mut simulation), [1, 0, 0]);
    Ok(())
}

/// Appends 2 MB to group 0.
pub fn append_large_records(simulation: &mut Simulation) -> TestResult {
    for _ in 0..2000 {
        let records = [NewRecord::put("", ""), NewRecord::put("", vec![0; 1 << 10])];
        let request = AppendRequest::new(records).with_idempotency_key(format!("{:?}", simulation.get_time()));
        let request = AppendRequest { group: Some(0), generation: 1, ..request };
        simulation.run_for(SECOND / 100)?;
        assert!(matches!(simulation.execute_request(0, request.into())?, Some(CallResult::Append(_))));
    }
    Ok(())
}

#[test]
fn tail_stays_complete_if_the_holders_of_the_other_rack_have_no_budget_for_it() -> TestResult {
    let mut simulation = start_cluster(create_config(0, 6, 18, 200.0))?;
    simulation.run_for(2 * SECOND)?;
    simulation.set_request_rate(0.0);
    let cut = simulation.start_fault(RACK_CUT);
    simulation.start_fault(Fault::Kill { node_id: 1 });
    simulation.run_for(3 * SECOND)?;
    append_large_records(&mut simulation)?;
    let is_protected = |simulation: &mut Simulation| {
        let groups = simulation.get_cluster_status()?.single_copy_groups;
        Ok::<_, Violation>(groups.iter().any(|group| group.group == 0 && group.is_tail_protected))
    };
    assert!(is_protected(&mut simulation)?);
    [3, 5].into_iter().for_each(|node_id| simulation.set_disk_capacity(node_id, Some(8 << 20)));
    simulation.end_fault(cut);
    simulation.run_for(60 * SECOND)?;
    assert!(is_protected(&mut simulation)?);
    Ok(())
}

#[test]
fn repair_that_is_killed_within_a_channel_continues_in_the_next_run() -> TestResult {
    let (mut simulation, other) = lose_entries_of_group(false, |simulation, other| {
        for (source, destination) in [(0, other), (other, 0)].repeat(300) {
            assert_eq!(execute_transfer(simulation, source, destination)?, Ok(CreditState::Applied));
        }
        Ok(())
    })?;
    for expected_count in [600, 344, 300, 44, 0] {
        for (source, destination) in [(0, other), (other, 0)] {
            assert!(execute_transfer(&mut simulation, source, destination)?.is_ok());
        }
        let plan = simulation.plan_channel_repair(RepairScope::UncheckedGroups)?.unwrap();
        let counts = plan.channels.iter().map(|channel| channel.reversals.len() + channel.replays.len());
        assert_eq!(counts.sum::<usize>(), expected_count);
        simulation.execute_channel_repair(&plan, 1)?.ok();
    }
    simulation.finish()
}

#[test]
fn repair_logs_a_generation_fence_in_every_group() -> TestResult {
    let (mut simulation, _) = lose_entries_of_group(false, |_, _| Ok(()))?;
    simulation.plan_channel_repair(RepairScope::UncheckedGroups)?.unwrap();
    for group in 0..4 {
        let request = ListCreditsRequest { group, ..Default::default() };
        let Some(CallResult::ListCredits(list)) = simulation.execute_request(group, request.into())? else {
            panic!("group {group} is unavailable")
        };
        assert!(list.generation_sum > 0);
        assert_eq!(list.min_generation_sum, Some(list.generation_sum), "group {group}");
    }
    simulation.finish()
}

#[test]
fn plan_that_overlaps_another_repair_reverses_no_later_credit() -> TestResult {
    let (mut simulation, other) = lose_entries_of_group(false, |simulation, other| {
        assert_eq!(execute_transfer(simulation, 0, other)?, Ok(CreditState::Applied));
        Ok(())
    })?;
    let other_plan = simulation.plan_channel_repair(RepairScope::UncheckedGroups)?.unwrap();
    let is_repaired = Cell::new(false);
    let result = simulation.plan_channel_repair_with(RepairScope::UncheckedGroups, |simulation, group, request| {
        // This call starts the read of the outcomes, which follows that of the debits.
        let reads_outcomes = matches!(request, Request::ListCredits(request) if request.from_sequence == u64::MAX);
        if group == other && reads_outcomes && !is_repaired.replace(true) {
            simulation.execute_channel_repair(&other_plan, usize::MAX).unwrap().unwrap();
            for _ in 0..3 {
                assert_eq!(execute_transfer(simulation, 0, other), Ok(Ok(CreditState::Applied)));
            }
        }
    })?;
    assert_eq!(result.unwrap_err().code(), ErrorCode::ConditionFailed);
    simulation.finish()
}

#[test]
fn credits_wait_for_a_peer_that_has_the_lost_balances() -> TestResult {
    let mut waiting_count = 0;
    for seed in 0..24 {
        waiting_count += count_credits_that_wait_for_the_peer(seed)?;
    }
    assert!(waiting_count > 0);
    Ok(())
}

/// Corrupts a leader while its peer is down until the salvage, and pays each account. No credit may be rejected.
fn count_credits_that_wait_for_the_peer(seed: u64) -> Result<usize, Violation> {
    let mut simulation = start_cluster(create_config(seed, 4, 4, 0.0))?;
    simulation.allow_lost_records();
    let pair @ [leader, follower] = simulation.find_pair(0).unwrap();
    let source = find_group_outside(&simulation, 4, pair);
    transfer_to_all_accounts(&mut simulation, source)?;
    simulation.run_for(5 * SECOND)?;
    let stop = simulation.start_fault(Fault::Stop { node_id: follower });
    simulation.run_for(2 * SECOND)?;
    for _ in 0..4 {
        simulation.start_fault(Fault::FlipBit { node_id: leader, file_name_part: ".data" });
    }
    simulation.inject_fault(Fault::Stop { node_id: leader }, SECOND);
    simulation.run_for(330 * SECOND)?;
    transfer_to_all_accounts(&mut simulation, source)?;
    let has_loss = !simulation.list_lost_offsets(leader, 0).is_empty();
    let waiting_count = if has_loss { simulation.count_credits_in_transit() } else { 0 };
    simulation.end_fault(stop);
    wait_until_paired(&mut simulation)?;
    simulation.run_for(5 * SECOND)?;
    assert_eq!(
        (simulation.count_credits_in_transit(), simulation.sum_metric("credit_rejections")?),
        (0, 0),
        "seed {seed}"
    );
    simulation.finish().map(|()| waiting_count)
}

#[test]
fn credits_wait_for_a_holder_that_may_have_the_lost_balances() -> TestResult {
    for is_tail_lost in [false, true] {
        let mut waiting_count = 0;
        for seed in 0..4 {
            waiting_count += count_credits_that_wait_for_the_holder(seed, is_tail_lost)?;
        }
        assert!(waiting_count > 0);
    }
    Ok(())
}

/// Corrupts a survivor, pairs it while its holder is down, and pays each account. Only the loss of the tail rejects credits.
fn count_credits_that_wait_for_the_holder(seed: u64, is_tail_lost: bool) -> Result<usize, Violation> {
    let mut simulation = start_cluster(create_config(seed, 10, 5, 0.0))?;
    simulation.allow_lost_records();
    let pair @ [leader, follower] = simulation.find_pair(0).unwrap();
    let source = find_group_outside(&simulation, 5, pair);
    let follower_kill = simulation.start_fault(Fault::Kill { node_id: follower });
    simulation.run_for(2 * SECOND)?;
    transfer_to_all_accounts(&mut simulation, source)?;
    simulation.run_for(5 * SECOND)?;
    let node_id = simulation.get_replica(leader, 0).unwrap().get_holder().unwrap().replica_id.node_id.0;
    for _ in 0..4 {
        simulation.start_fault(Fault::FlipBit { node_id: leader, file_name_part: ".data" });
    }
    let holder_fault =
        simulation.start_fault(if is_tail_lost { Fault::Wipe { node_id } } else { Fault::Kill { node_id } });
    simulation.end_fault(follower_kill);
    simulation.run_for(60 * SECOND)?;
    transfer_to_all_accounts(&mut simulation, source)?;
    let has_loss = !simulation.list_lost_offsets(leader, 0).is_empty();
    let waiting_count = if has_loss { simulation.count_credits_in_transit() } else { 0 };
    simulation.end_fault(holder_fault);
    simulation.run_for(30 * SECOND)?;
    assert_eq!(simulation.count_credits_in_transit(), 0, "seed {seed}");
    assert!(is_tail_lost || simulation.sum_metric("credit_rejections")? == 0, "seed {seed}");
    simulation.finish().map(|()| waiting_count)
}

#[test]
fn credits_wait_for_a_replaced_replica_that_has_the_lost_balances() -> TestResult {
    let mut waiting_count = 0;
    for seed in 0..4 {
        let mut simulation = start_cluster(create_config(seed, 6, 3, 0.0))?;
        simulation.allow_lost_records();
        let pair @ [leader, follower] = simulation.find_pair(0).unwrap();
        let source = find_group_outside(&simulation, 3, pair);
        transfer_to_all_accounts(&mut simulation, source)?;
        simulation.run_for(5 * SECOND)?;
        let kill = simulation.start_fault(Fault::Kill { node_id: follower });
        for _ in 0..4 {
            simulation.start_fault(Fault::FlipBit { node_id: leader, file_name_part: ".data" });
        }
        simulation.change_cluster(Some(MetadataChange::DrainNode { node_id: follower }), MoveGoal::default());
        simulation.run_for(60 * SECOND)?;
        assert!(simulation.find_pair(0).is_some_and(|pair| !pair.contains(&follower)), "seed {seed}");
        transfer_to_all_accounts(&mut simulation, source)?;
        waiting_count += simulation.count_credits_in_transit();
        simulation.end_fault(kill);
        simulation.run_for(30 * SECOND)?;
        assert_eq!(
            (simulation.count_credits_in_transit(), simulation.sum_metric("credit_rejections")?),
            (0, 0),
            "seed {seed}"
        );
        simulation.finish()?;
    }
    assert!(waiting_count > 0);
    Ok(())
}

fn transfer_to_all_accounts(simulation: &mut Simulation, source: u32) -> TestResult {
    (0..100).try_for_each(|number| execute_transfer_to(simulation, source, (0, format!("account-{number}"))).map(drop))
}

#[test]
fn delayed_repair_replays_no_debit_that_a_second_recovery_has_lost() -> TestResult {
    let mut simulation = start_cluster(create_config(0, 4, 4, 0.0))?;
    let pairs: Vec<_> = (0..4).map(|group| simulation.find_pair(group).unwrap()).collect();
    let source = find_group_outside(&simulation, 4, pairs[0]);
    assert_eq!(execute_transfer(&mut simulation, source, 0)?, Ok(CreditState::Applied));
    let mut plans = Vec::new();
    for lost_pair in [pairs[0], pairs[source as usize]] {
        simulation.run_for(3 * SECOND)?;
        for node_id in lost_pair {
            simulation.inject_fault(Fault::Wipe { node_id }, Duration::ZERO);
        }
        simulation.run_for(3 * SECOND)?;
        for (group, _) in (0..).zip(&pairs).filter(|(_, pair)| pair.iter().all(|id| lost_pair.contains(id))) {
            assert!(simulation.recover_group(group, lost_pair[0], None)?);
        }
        wait_until_paired(&mut simulation)?;
        simulation.run_for(3 * SECOND)?;
        plans.push(simulation.plan_channel_repair(RepairScope::UncheckedGroups)?.unwrap());
    }
    assert_eq!((plans[0].channels[0].replays.len(), plans[1].channels.len()), (1, 0));
    simulation.execute_channel_repair(&plans[1], usize::MAX)?.unwrap();
    let result = simulation.execute_channel_repair(&plans[0], usize::MAX)?;
    simulation.finish()?;
    assert_eq!(result.unwrap_err().code(), ErrorCode::ConditionFailed);
    Ok(())
}

#[test]
fn holds_resolve_once_while_all_clocks_jump_ahead_and_back() -> TestResult {
    let mut simulation = start_cluster(create_config(0, 2, 2, 200.0))?;
    for node_id in 0..2 {
        simulation.inject_fault(Fault::WrongClock { node_id, error_ms: 600_000 }, 2 * SECOND);
    }
    simulation.run_for(4 * SECOND)?;
    let previous_count = simulation.sum_metric("expired_holds")?;
    simulation.run_for(4 * SECOND)?;
    assert!(simulation.sum_metric("expired_holds")? > previous_count + 5);
    simulation.finish()
}

#[test]
fn outboxes_of_followers_stay_within_the_memory_of_their_node() -> TestResult {
    let mut config = create_config(0, 8, 32, 0.0);
    config.storage.memory_budget_bytes = 1 << 20;
    let mut simulation = start_cluster(config)?;
    let failed_node_ids = simulation.find_pair(0).unwrap();
    let follower = simulation.find_pair(find_group_outside(&simulation, 32, failed_node_ids)).unwrap()[1];
    let is_source = |group: &u32| {
        simulation.find_pair(*group).is_some_and(|pair| pair[1] == follower && !failed_node_ids.contains(&pair[0]))
    };
    let sources: Vec<_> = (0..32).filter(is_source).collect();
    assert_eq!(sources.len(), 3);
    let faults = failed_node_ids.map(|node_id| simulation.start_fault(Fault::Kill { node_id }));
    let mut credit_count = 0;
    while execute_transfer(&mut simulation, sources[credit_count % 3], 0)? != Err(ErrorCode::OutboxFull) {
        credit_count += 1;
    }
    // A backlog may take 32 KiB, at about 170 bytes for each credit with its debit.
    assert!((175..230).contains(&credit_count), "credit_count is {credit_count}");
    faults.into_iter().for_each(|fault| simulation.end_fault(fault));
    simulation.finish()
}

#[test]
fn idle_channels_whose_only_credits_are_lost_are_repaired_although_the_logs_are_trimmed() -> TestResult {
    let (mut simulation, _) = lose_entries_of_group(true, |simulation, other| {
        for (source, destination) in [(0, other), (other, 0)] {
            assert_eq!(execute_transfer(simulation, source, destination)?, Ok(CreditState::Applied));
        }
        Ok(())
    })?;
    simulation.finish()?;
    assert_eq!(take_repair_counts(&mut simulation), [1, 1, 0]);
    Ok(())
}
