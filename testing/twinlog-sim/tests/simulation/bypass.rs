//! A slow node leaves the commit path, and other faults strike meanwhile (B1 to B5).

use std::time::Duration;

use twinlog_cluster::{MetadataChange, MoveGoal};
use twinlog_consensus::{CommitMode, Replica};
use twinlog_proto::format::ClusterVersion;
use twinlog_proto::v1::{
    AppendRequest, CreditState, ErrorCode, GetRequest, ListCreditsRequest, NewRecord, SealRequest, call::Request,
    call_reply::Result as CallResult,
};
use twinlog_sim::{Fault, FaultId, Simulation, SimulationConfig, Statistics, Target, Violation, run_slow_node_seed};

use crate::support::*;
use crate::transfers::{execute_transfer, trim_group};

const NODE_COUNT: u32 = 6;
const GROUP_COUNT: u32 = 18;
const DELAY: Duration = Duration::from_millis(40);
const SLOW_DISK: Fault = Fault::SlowDisk { node_id: NODE_B, delay: DELAY };
const SLOW_LINKS: Fault = Fault::Delay { from: Target::Node(NODE_B), to: Target::AllNodes, delay: DELAY };
const WITNESS_CUT: Fault = Fault::Cut { from: Target::AllNodes, to: Target::Witness };

fn create_config(seed: u64) -> SimulationConfig {
    let config = SimulationConfig::new(seed, NODE_COUNT, GROUP_COUNT);
    SimulationConfig { request_rate: 300.0, transfer_share: 0.5, channel_message_loss: 0.0, ..config }
}

fn start_placed_cluster(config: SimulationConfig) -> Result<Simulation, Violation> {
    let mut simulation = start_cluster(config)?;
    simulation.run_for(SECOND)?;
    simulation.run_until("every leader is on its preferred node", SETTLE_TIMEOUT, |simulation| {
        let status = simulation.get_cluster_status()?;
        Ok(status.is_fully_paired() && status.displaced_leader_count == 0)
    })?;
    Ok(simulation)
}

/// Returns a cluster in which B has been slow for a second. It follows group 0, and has led others.
fn start_bypass(config: SimulationConfig, fault: Fault) -> Result<(Simulation, FaultId), Violation> {
    let mut simulation = start_placed_cluster(config)?;
    assert_eq!(simulation.find_pair(0), Some([NODE_A, NODE_B]));
    assert!(count_led_groups(&simulation, NODE_B) > 0);
    let fault_id = simulation.start_fault(fault);
    simulation.run_for(SECOND)?;
    assert!(find_bypass_holder(&simulation).is_some());
    Ok((simulation, fault_id))
}

fn count_led_groups(simulation: &Simulation, node_id: u32) -> usize {
    (0..GROUP_COUNT).filter(|group| simulation.get_replica(node_id, *group).is_some_and(Replica::is_leader)).count()
}

/// Returns the node that commits in place of B in group 0.
fn find_bypass_holder(simulation: &Simulation) -> Option<u32> {
    let leader = simulation.get_replica(NODE_A, 0).filter(|leader| leader.is_bypassing_peer())?;
    leader.get_holder().filter(|_| is_solo(simulation, NODE_A)).map(|holder| holder.replica_id.node_id.0)
}

fn is_solo(simulation: &Simulation, node_id: u32) -> bool {
    simulation.get_replica(node_id, 0).and_then(Replica::get_commit_mode) == Some(CommitMode::Solo)
}

/// Returns the `copies` and `tail_protected` of an append to group 0, and its latency.
fn time_append(simulation: &mut Simulation, min_copies: u32) -> Result<((u32, bool), Duration), Violation> {
    let request = AppendRequest::new([NewRecord::put("key-0", "")]);
    let request = AppendRequest { group: Some(0), generation: 1, min_copies, ..request };
    let start_time = simulation.get_time();
    match simulation.call_node(NODE_A, 0, Request::Append(request))? {
        Some(CallResult::Append(reply)) => {
            Ok(((reply.copies, reply.tail_protected), simulation.get_time() - start_time))
        }
        result => panic!("the result of an append is {result:?}"),
    }
}

/// Requires that writes and reads of group 0 do not wait for B, and that `min_copies = 2` does.
fn check_service(simulation: &mut Simulation) -> TestResult {
    let mut latencies = Vec::new();
    for _ in 0..21 {
        let (copies, latency) = time_append(simulation, 1)?;
        assert_eq!(copies, (1, true));
        let (request, start_time) =
            (GetRequest { group: Some(0), ..GetRequest::new(["key-0"]) }, simulation.get_time());
        let result = simulation.call_node(NODE_A, 0, Request::Get(request))?;
        assert!(matches!(result, Some(CallResult::Get(_))), "{result:?}");
        latencies.push(latency.max(simulation.get_time() - start_time));
    }
    latencies.sort();
    assert!(latencies[15] < DELAY / 3, "{latencies:?}");
    let (copies, latency) = time_append(simulation, 2)?;
    assert!(copies == (2, false) && latency >= DELAY, "{copies:?} after {latency:?}");
    Ok(())
}

fn get_end_offset(simulation: &mut Simulation, group: u32) -> Result<u64, Violation> {
    match simulation.execute_request(group, ListCreditsRequest { group, ..Default::default() }.into())? {
        Some(CallResult::ListCredits(reply)) => Ok(reply.end_offset),
        result => panic!("the credits of group {group} are {result:?}"),
    }
}

/// Returns a group that has no replica on `node_ids`.
fn find_other_group(simulation: &Simulation, node_ids: &[u32]) -> u32 {
    let placements = &simulation.get_metadata().groups;
    placements.iter().position(|placement| placement.list_node_ids().all(|id| !node_ids.contains(&id))).unwrap() as u32
}

fn finish_without_operator(mut simulation: Simulation) -> TestResult {
    simulation.finish()?;
    let statistics = simulation.take_statistics();
    assert_eq!(["forced_recoveries", "takeovers_by_the_operator"].map(|name| statistics.get_count(name)), [0, 0]);
    Ok(())
}

#[test]
fn slow_node_leaves_the_commit_path_and_gets_its_groups_back() -> TestResult {
    for (seed, fault) in [(0, SLOW_DISK), (1, SLOW_LINKS)] {
        let (mut simulation, fault_id) = start_bypass(create_config(seed), fault)?;
        assert_eq!(find_bypass_holder(&simulation).map(|node_id| node_id % 2), Some(NODE_B % 2));
        simulation.run_for(SECOND)?;
        let replica_count = (0..GROUP_COUNT).filter(|group| simulation.get_replica(NODE_B, *group).is_some()).count();
        assert_eq!((count_led_groups(&simulation, NODE_B), simulation.count_bypassing_groups()), (0, replica_count));
        let status = simulation.get_cluster_status()?;
        assert!(status.is_fully_paired() && status.groups.bypassing == replica_count, "{:?}", status.groups);
        simulation.take_statistics();
        check_service(&mut simulation)?;
        simulation.run_for(10 * SECOND)?;
        assert_eq!(simulation.take_statistics().get_count("witness_cas"), 0);
        simulation.end_fault(fault_id);
        simulation.run_for(4 * SECOND)?;
        assert_eq!(simulation.count_bypassing_groups(), 0);
        assert_eq!(simulation.get_cluster_status()?.displaced_leader_count, 0);
        assert_eq!(simulation.sum_metric("slow_episodes")?, 1);
        finish_without_operator(simulation)?;
    }
    Ok(())
}

#[test]
fn no_node_is_bypassed_before_version_7_without_the_setting_or_with_a_slow_rack() -> TestResult {
    let mut disabled = create_config(0);
    disabled.shard.bypass_slow_nodes = false;
    let upgrading = SimulationConfig { format_version: ClusterVersion::V6, ..create_config(1) };
    for (config, node_ids) in [(disabled, &[1][..]), (upgrading, &[1]), (create_config(2), &[1, 3, 5])] {
        let mut simulation = start_placed_cluster(config)?;
        node_ids
            .iter()
            .for_each(|&node_id| simulation.inject_fault(Fault::SlowDisk { node_id, delay: DELAY }, 5 * SECOND));
        simulation.run_for(6 * SECOND)?;
        assert_eq!((simulation.sum_metric("slow_episodes")?, simulation.sum_metric("bypasses_started")?), (0, 0));
    }
    Ok(())
}

#[test]
fn distant_or_unreachable_witness_fails_no_call() -> TestResult {
    let delay = Fault::Delay { from: Target::Witness, to: Target::AllNodes, delay: DELAY };
    for (seed, fault) in [(0, delay), (1, WITNESS_CUT)] {
        let (mut simulation, _) = start_bypass(create_config(seed), SLOW_DISK)?;
        simulation.run_for(SECOND)?;
        simulation.start_fault(fault);
        for _ in 0..10 {
            simulation.run_for(SECOND)?;
            check_service(&mut simulation)?;
        }
        assert!(simulation.get_cluster_status()?.is_fully_paired());
        finish_without_operator(simulation)?;
    }
    Ok(())
}

#[test]
fn pair_stays_while_the_witness_is_unreachable_and_so_does_a_bypass() -> TestResult {
    let mut simulation = start_placed_cluster(create_config(0))?;
    let cut = simulation.start_fault(WITNESS_CUT);
    let slow_disk = simulation.start_fault(SLOW_DISK);
    simulation.run_for(5 * SECOND)?;
    assert_eq!((simulation.sum_metric("bypasses_started")?, time_append(&mut simulation, 1)?.0), (0, (2, false)));
    simulation.end_fault(cut);
    simulation.run_until("A bypasses B", 5 * SECOND, |simulation| Ok(find_bypass_holder(simulation).is_some()))?;
    simulation.start_fault(WITNESS_CUT);
    simulation.end_fault(slow_disk);
    simulation.run_for(15 * SECOND)?;
    assert_eq!(time_append(&mut simulation, 2)?.0, (2, false));
    finish_without_operator(simulation)
}

#[test]
fn credits_seals_the_backup_and_the_repair_cursors_go_on() -> TestResult {
    let (mut simulation, _) = start_bypass(create_config(0), SLOW_DISK)?;
    simulation.start_continuous_backup()?;
    simulation.run_for(5 * SECOND)?;
    let start_ms = simulation.get_unix_ms();
    for (source, destination) in [(0, 2), (2, 0)] {
        assert_eq!(execute_transfer(&mut simulation, source, destination)?, Ok(CreditState::Applied));
    }
    let request = SealRequest { group: 0, logical_time: start_ms, ..Default::default() };
    assert!(matches!(simulation.execute_request(0, request.into())?, Some(CallResult::Seal(_))));
    simulation.run_for(10 * SECOND)?;
    let restorable_times = simulation.load_backup_catalog()?.get_restorable_times();
    assert!(restorable_times.last().is_some_and(|times| *times.end() > start_ms), "{restorable_times:?}");

    // Trims follow the log, also in the groups whose credits keep relying on the tails.
    let end_offsets =
        (0..GROUP_COUNT).map(|group| get_end_offset(&mut simulation, group)).collect::<Result<Vec<_>, _>>()?;
    simulation.run_for(3 * SECOND)?;
    for (group, end_offset) in (0..).zip(end_offsets) {
        assert_eq!(trim_group(&mut simulation, group, Some(end_offset))?, None, "group {group}");
    }

    // The sweeps after another outage must pass the groups of the slow node.
    simulation.inject_fault(Fault::Kill { node_id: 4 }, 3 * SECOND);
    simulation.run_for(3 * SECOND)?;
    simulation.set_request_rate(0.0);
    assert!(!simulation.list_groups_with_repair_cursor().is_empty());
    simulation.run_until("the cursors are deleted", SETTLE_TIMEOUT, |simulation| {
        Ok(simulation.list_groups_with_repair_cursor().is_empty())
    })?;
    assert!(find_bypass_holder(&simulation).is_some());
    simulation.finish_with_backup()
}

#[test]
fn credits_and_seals_do_not_wait_for_the_slow_peer() -> TestResult {
    for (seed, fault) in [(0, SLOW_DISK), (1, SLOW_LINKS)] {
        let (mut simulation, _) = start_bypass(create_config(seed), fault)?;
        simulation.run_for(SECOND)?;
        let other = find_other_group(&simulation, &[NODE_B]);
        let mut latencies = [const { Vec::new() }; 3];
        for _ in 0..21 {
            for (index, (source, destination)) in [(0, other), (other, 0)].into_iter().enumerate() {
                let start_time = simulation.get_time();
                assert_eq!(execute_transfer(&mut simulation, source, destination)?, Ok(CreditState::Applied));
                latencies[index].push(simulation.get_time() - start_time);
            }
            let (start_time, logical_time) = (simulation.get_time(), simulation.get_unix_ms());
            let request = SealRequest { group: 0, logical_time, ..Default::default() };
            assert!(matches!(simulation.call_node(NODE_A, 0, request.into())?, Some(CallResult::Seal(_))));
            latencies[2].push(simulation.get_time() - start_time);
        }
        latencies.iter_mut().for_each(|latencies| latencies.sort());
        assert!(latencies.iter().all(|latencies| latencies[10] < DELAY * 3 / 4), "{fault:?}: {latencies:?}");
        finish_without_operator(simulation)?;
    }
    Ok(())
}

#[test]
fn partner_keeps_a_credit_that_only_the_leader_and_the_holder_had() -> TestResult {
    for is_source_bypassing in [true, false] {
        let (mut simulation, _) = start_bypass(create_config(0), SLOW_LINKS)?;
        simulation.set_request_rate(0.0);
        let holder_node_id = find_bypass_holder(&simulation).unwrap();
        let other = find_other_group(&simulation, &[NODE_A, NODE_B, holder_node_id]);
        simulation.start_fault(Fault::OneWayCut { from: Target::Node(NODE_A), to: Target::Node(NODE_B) });
        let (source, destination) = if is_source_bypassing { (0, other) } else { (other, 0) };
        assert_eq!(execute_transfer(&mut simulation, source, destination)?, Ok(CreditState::Applied));
        for node_id in [NODE_A, holder_node_id] {
            simulation.start_fault(Fault::PowerLoss { node_id });
        }
        simulation.run_for(20 * SECOND)?;
        assert_eq!(trim_group(&mut simulation, other, None)?, Some(ErrorCode::HeldByCursor));
        finish_without_operator(simulation)?;
    }
    Ok(())
}

/// Wipes two of the leader, the peer and the holder of group 0 under transfers and trims. Returns the counts of the recovery.
fn wipe_two_nodes_of_a_bypass(seed: u64) -> Result<Statistics, Violation> {
    let fault = [SLOW_LINKS, SLOW_DISK][(seed / 3 % 2) as usize];
    let mut simulation = start_placed_cluster(create_config(seed))?;
    simulation.start_fault(fault);
    simulation.run_until("A bypasses B", 3 * SECOND, |simulation| Ok(find_bypass_holder(simulation).is_some()))?;
    let node_ids = [NODE_A, find_bypass_holder(&simulation).unwrap(), NODE_B];
    simulation.run_for(Duration::from_millis(seed * 137 % 2000))?;
    for index in [seed % 3, (seed + 1) % 3] {
        let node_id = node_ids[index as usize];
        simulation.inject_fault(Fault::PowerLoss { node_id }, SECOND);
        simulation.inject_fault(Fault::Wipe { node_id }, SECOND);
    }
    simulation.run_for(3 * SECOND)?;
    simulation.finish()?;
    Ok(simulation.take_statistics())
}

#[test]
fn money_is_conserved_after_the_loss_of_any_two_disks_of_a_bypass() {
    // In the last seed, a group of the same nodes has not fenced yet.
    for seed in [0, 1, 2, 45] {
        let statistics =
            wipe_two_nodes_of_a_bypass(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        assert!(statistics.get_count("forced_recoveries") > 0 || seed == 1, "seed {seed} has lost the leader");
    }
}

#[test]
fn slow_peer_takes_over_within_a_second() -> TestResult {
    let node_id = NODE_A;
    let isolation = Fault::Cut { from: Target::Node(node_id), to: Target::AllNodes };
    let faults = [Fault::Kill { node_id }, Fault::Wipe { node_id }, Fault::PowerLoss { node_id }, isolation];
    for (seed, fault) in (0..).zip(faults.into_iter().chain([Fault::Pause { node_id }, Fault::Stop { node_id }])) {
        let (mut simulation, _) = start_bypass(create_config(seed), SLOW_DISK)?;
        simulation.run_for(2 * SECOND)?;
        simulation.start_fault(fault);
        simulation
            .run_until(&format!("B leads after {fault:?}"), SECOND, |simulation| Ok(is_solo(simulation, NODE_B)))?;
        finish_without_operator(simulation)?;
    }
    Ok(())
}

/// Heartbeats are a second apart here, and every leader is in one rack.
#[test]
fn slow_node_of_a_large_leader_rack_hands_over_and_takes_over_within_a_second() -> TestResult {
    let config = SimulationConfig { request_rate: 12_000.0, library_share: 1.0, ..SimulationConfig::new(0, 160, 320) };
    let mut simulation = start_cluster(config)?;
    simulation.run_for(SECOND)?;
    let [slow_node_id, node_id] = simulation.find_pair(0).unwrap();
    simulation.start_fault(Fault::SlowDisk { node_id: slow_node_id, delay: DELAY });
    simulation.run_until("the peer bypasses the slow node", 3 * SECOND, |simulation| {
        Ok(is_solo(simulation, node_id) && simulation.get_replica(node_id, 0).is_some_and(Replica::is_bypassing_peer))
    })?;
    simulation.run_for(SECOND / 4)?;
    simulation.set_request_rate(0.0);
    assert_eq!(append_on_node(&mut simulation, node_id)?, Ok(1));
    simulation.start_fault(Fault::PowerLoss { node_id });
    simulation.run_until("the slow node commits", SECOND * 3 / 4, |simulation| {
        Ok(append_on_node(simulation, slow_node_id)?.is_ok())
    })
}

#[test]
fn starved_node_that_only_leads_is_found_slow() -> TestResult {
    let config = SimulationConfig { request_rate: 3000.0, library_share: 1.0, ..SimulationConfig::new(0, 40, 120) };
    let mut simulation = start_cluster(config)?;
    simulation.run_for(SECOND)?;
    let [node_id, _] = simulation.find_pair(0).unwrap();
    for _ in 0..50 {
        simulation.inject_fault(Fault::Pause { node_id }, DELAY / 2);
        simulation.run_for(DELAY)?;
    }
    assert_eq!(simulation.list_metric_values("slow")?[node_id as usize], 1);
    Ok(())
}

#[test]
fn one_rack_takes_over_every_group_in_a_cut_and_after_the_loss_of_the_other() -> TestResult {
    for (rack, is_lost) in [(0, false), (1, false), (0, true), (1, true)] {
        let mut config = create_config(rack.into());
        config.shard.preferred_rack = Some(format!("rack-{rack}"));
        let (mut simulation, _) = start_bypass(config, SLOW_DISK)?;
        simulation.run_for(2 * SECOND)?;
        simulation.start_fault(RACK_CUT);
        for node_id in (1 - rack..NODE_COUNT).step_by(2).filter(|_| is_lost) {
            simulation.start_fault(Fault::PowerLoss { node_id });
        }
        simulation.run_until(&format!("rack {rack} leads every group"), SECOND, |simulation| {
            let commits_alone = |node_id, group| {
                let replica = simulation.get_replica(node_id, group).filter(|replica| !replica.is_bypassing_peer());
                replica.and_then(Replica::get_commit_mode) == Some(CommitMode::Solo)
            };
            Ok((0..GROUP_COUNT).all(|group| (rack..NODE_COUNT).step_by(2).any(|node_id| commits_alone(node_id, group))))
        })?;
        finish_without_operator(simulation)?;
    }
    Ok(())
}

#[test]
fn failed_or_stopping_holder_is_replaced_in_its_rack() -> TestResult {
    let create_faults = |node_id| [Fault::Kill { node_id }, Fault::Pause { node_id }, Fault::Stop { node_id }];
    for index in 0..3 {
        let (mut simulation, _) = start_bypass(create_config(index as u64), SLOW_DISK)?;
        let holder_node_id = find_bypass_holder(&simulation).unwrap();
        simulation.start_fault(create_faults(holder_node_id)[index]);
        simulation.run_until("another holder commits", SECOND, |simulation| {
            Ok(find_bypass_holder(simulation).is_some_and(|node_id| node_id != holder_node_id && node_id % 2 == 1))
        })?;
        check_service(&mut simulation)?;
        finish_without_operator(simulation)?;
    }
    Ok(())
}

#[test]
fn late_holder_without_a_successor_protects_every_write() -> TestResult {
    let (mut simulation, _) = start_bypass(SimulationConfig { node_count: 4, ..create_config(0) }, SLOW_DISK)?;
    let node_id = find_bypass_holder(&simulation).unwrap();
    simulation.inject_fault(Fault::SlowDisk { node_id, delay: SECOND * 3 / 10 }, SECOND / 10);
    for _ in 0..5 {
        assert_ne!(time_append(&mut simulation, 1)?.0, (1, false));
    }
    assert_eq!((find_bypass_holder(&simulation), simulation.sum_metric("holder_changes")?), (Some(node_id), 0));
    finish_without_operator(simulation)
}

#[test]
fn slow_holder_of_an_outage_is_replaced() -> TestResult {
    let mut simulation = start_placed_cluster(create_config(0))?;
    let find_holder = |simulation: &Simulation| {
        simulation.get_replica(NODE_A, 0).and_then(Replica::get_holder).map(|holder| holder.replica_id.node_id.0)
    };
    simulation.start_fault(Fault::Kill { node_id: NODE_B });
    simulation.run_for(3 * SECOND)?;
    let node_id = find_holder(&simulation).unwrap();
    simulation.start_fault(Fault::SlowDisk { node_id, delay: DELAY / 2 });
    simulation.run_for(2 * SECOND)?;
    assert!(find_holder(&simulation).is_some_and(|other_id| other_id != node_id && other_id % 2 == 1));
    assert_eq!(time_append(&mut simulation, 1)?.0, (1, true));
    finish_without_operator(simulation)
}

#[test]
fn failed_or_full_peer_leaves_the_bypass_and_needs_consent_again() -> TestResult {
    let node_id = NODE_B;
    for fault in [Fault::Kill { node_id }, Fault::Pause { node_id }, Fault::FullDisk { node_id, free_bytes: 0 }] {
        let mut config = create_config(0);
        config.storage.min_free_disk_bytes = 256 << 10;
        let (mut simulation, _) = start_bypass(config, SLOW_DISK)?;
        simulation.start_fault(fault);
        simulation.run_until(&format!("A fences B after {fault:?}"), 3 * SECOND, |simulation| {
            Ok(is_solo(simulation, NODE_A) && find_bypass_holder(simulation).is_none())
        })?;
        finish_without_operator(simulation)?;
    }
    Ok(())
}

#[test]
fn replicas_of_a_bypassed_node_and_of_its_leader_can_move() -> TestResult {
    for node_id in [NODE_A, NODE_B] {
        let (mut simulation, _) = start_bypass(create_config(node_id.into()), SLOW_DISK)?;
        simulation.run_until("the drained node has no replica", 4 * SETTLE_TIMEOUT, |simulation| {
            simulation.change_cluster(Some(MetadataChange::DrainNode { node_id }), MoveGoal::default());
            simulation.run_for(SECOND)?;
            Ok((0..GROUP_COUNT).all(|group| simulation.get_replica(node_id, group).is_none()))
        })?;
        finish_without_operator(simulation)?;
    }
    Ok(())
}

#[test]
fn lag_of_the_peer_and_the_size_of_the_tail_are_bounded() -> TestResult {
    const WINDOW_BYTES: u64 = 8 << 10;
    let mut config = SimulationConfig { transfer_share: 0.0, has_two_copy_appends: false, ..create_config(0) };
    (config.shard.replication_window_bytes, config.disk_capacities) =
        (WINDOW_BYTES, vec![Some(16 << 20); NODE_COUNT as usize]);
    let (mut simulation, _) = start_bypass(config, SLOW_DISK)?;
    let first_epoch = simulation.get_replica(NODE_A, 0).unwrap().get_epoch();
    for _ in 0..200 {
        let request = AppendRequest::new([NewRecord::put("key-0", vec![0; 1000])]);
        simulation.submit_call(NODE_A, 0, Request::Append(AppendRequest { group: Some(0), generation: 1, ..request }));
        simulation.run_for(Duration::from_millis(4))?;
        let leader = simulation.get_replica(NODE_A, 0).unwrap();
        assert!(leader.is_bypassing_peer() && leader.get_commit_index().0 - leader.get_replicated_index().0 < 30);
    }
    simulation.run_for(5 * SECOND)?;
    let leader = simulation.get_replica(NODE_A, 0).unwrap();
    assert!(leader.is_bypassing_peer() && leader.get_epoch() > first_epoch);
    finish_without_operator(simulation)
}

#[test]
#[ignore = "expected failure: with transfers, a small disk catches up in steps that miss the bound, also without a bypass"]
fn small_disks_pair_within_the_bound_after_slow_nodes_and_wipes() {
    for seed in 5000..7000 {
        assert_eq!(run_slow_node_seed(seed).map(drop), Ok(()), "seed {seed}");
    }
}

#[test]
fn random_faults_during_a_bypass_keep_every_promise() {
    let mut totals = Statistics::default();
    for seed in 0..24 {
        let summary = run_slow_node_seed(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        summary.statistics.counts.iter().for_each(|(name, count)| totals.add_count(name, *count));
    }
    for name in ["actions_during_a_bypass", "fault_wipe", "remote_credits"] {
        assert!(totals.get_count(name) > 10, "{name} is {}", totals.get_count(name));
    }
}
