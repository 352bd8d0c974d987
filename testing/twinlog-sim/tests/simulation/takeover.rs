//! Which rack leads after a cut. Rack 0 is the preferred one, unless a test sets the other.

mod large_racks;

use std::time::Duration;

use twinlog_consensus::{CommitMode, Replica};
use twinlog_proto::v1::{AppendRequest, GetRequest, NewRecord, call::Request};
use twinlog_shard::UnreadyReason;
use twinlog_sim::{Fault, Simulation, SimulationConfig, Target, Violation};

use crate::support::*;

const GROUPS_PER_NODE: u32 = 8;

fn create_config(seed: u64, node_count: u32, request_rate: f64) -> SimulationConfig {
    SimulationConfig {
        request_rate,
        library_share: 1.0,
        client_count: 2,
        has_client_trims: false,
        has_two_copy_appends: false,
        network_latency: Duration::from_micros(100),
        disk_latency: Duration::from_micros(200),
        ..SimulationConfig::new(seed, node_count, node_count * GROUPS_PER_NODE)
    }
}

/// Returns the percentage of the groups that commit alone in each rack.
fn measure_solo_percentages(simulation: &Simulation) -> [usize; 2] {
    measure_percentages(simulation, |mode| mode == CommitMode::Solo)
}

/// Returns the percentage of the groups that have a leader in each rack whose mode meets `is_counted`.
fn measure_percentages(simulation: &Simulation, is_counted: impl Fn(CommitMode) -> bool) -> [usize; 2] {
    let mut counts = [0; 2];
    for (group, placement) in simulation.get_metadata().list_placements() {
        for node_id in placement.list_node_ids() {
            let mode = simulation.get_replica(node_id, group).and_then(Replica::get_commit_mode);
            counts[node_id as usize % 2] += usize::from(mode.is_some_and(&is_counted));
        }
    }
    counts.map(|count| count * 100 / simulation.get_metadata().get_group_count())
}

/// Runs a rack cut together with `faults` for a second.
fn run_cut(config: SimulationConfig, faults: &[Fault]) -> Result<Simulation, Violation> {
    let mut simulation = start_cluster(config)?;
    for fault in faults.iter().chain([&RACK_CUT]) {
        simulation.start_fault(*fault);
    }
    simulation.run_for(SECOND)?;
    Ok(simulation)
}

fn assert_winner(create_config: impl Fn(u64) -> SimulationConfig, faults: &[Fault], rack: usize) -> TestResult {
    for seed in 0..3 {
        let mut simulation = run_cut(create_config(seed), faults)?;
        let statistics = simulation.take_statistics();
        let call_count = statistics.get_count("witness_reads") + statistics.get_count("witness_cas");
        println!("{faults:?}: stall {:?}, {call_count} register calls", statistics.max_append_latency);
        assert_eq!(measure_solo_percentages(&simulation)[rack], 100, "seed {seed}, {faults:?}");
        assert_eq!(simulation.get_unready_reason(rack as u32), None);
        if faults.is_empty() {
            assert_eq!(simulation.get_unready_reason(1 - rack as u32), Some(UnreadyReason::TakenOver));
        }
    }
    Ok(())
}

#[test]
fn preferred_rack_takes_over_every_group_under_load_and_without_any() -> TestResult {
    [0.0, 100.0, 400.0, 2500.0]
        .into_iter()
        .try_for_each(|rate| assert_winner(|seed| create_config(seed, 8, rate), &[], 0))
}

#[test]
fn nodes_without_a_call_take_over_together_with_their_rack() -> TestResult {
    [100.0, 400.0].into_iter().try_for_each(|rate| assert_winner(|seed| create_config(seed, 60, rate), &[], 0))
}

#[test]
fn large_idle_cluster_sends_few_heartbeats_and_fails_over_to_one_rack() -> TestResult {
    let mut simulation = start_cluster(create_config(0, 80, 0.0))?;
    simulation.run_for(SECOND * 2)?;
    // A node has at most 16 peers and 4 links within its rack.
    let frame_count = simulation.take_statistics().get_count("frames");
    assert!((1..=80 * 20 * 4).contains(&frame_count), "{frame_count} frames");
    assert_eq!(simulation.sum_metric("peer_suspicions")?, 0);
    simulation.start_fault(RACK_CUT);
    simulation.run_for(SECOND / 2)?;
    assert_eq!(measure_solo_percentages(&simulation), [100, 0]);
    Ok(())
}

#[test]
fn setting_selects_the_preferred_rack() -> TestResult {
    let rack = Simulation::start(create_config(0, 8, 0.0))?.get_metadata().nodes[1].rack.clone();
    let create_config = |seed| {
        let mut config = create_config(seed, 8, 1000.0);
        config.shard.preferred_rack = Some(rack.clone());
        config
    };
    assert_winner(create_config, &[], 1)
}

#[test]
fn other_rack_takes_over_if_the_preferred_one_lacks_the_clients_or_the_witness() -> TestResult {
    for to in [Target::Clients, Target::Witness] {
        for (node_count, rate) in [(8, 100.0), (8, 2500.0), (60, 100.0), (60, 400.0)] {
            assert_winner(
                |seed| create_config(seed, node_count, rate),
                &[Fault::Cut { from: Target::Rack(0), to }],
                1,
            )?;
        }
    }
    Ok(())
}

#[test]
fn other_rack_takes_over_if_the_preferred_one_has_lost_power() -> TestResult {
    assert_winner(|seed| create_config(seed, 8, 1000.0), &[0, 2, 4, 6].map(|node_id| Fault::PowerLoss { node_id }), 1)
}

#[test]
fn leaders_stay_without_the_setting() -> TestResult {
    let mut config = create_config(0, 8, 1000.0);
    config.shard.fail_over_to_one_rack = false;
    let simulation = run_cut(config, &[])?;
    // A follower with a call still goes before an idle leader.
    let changed_placements = simulation.get_metadata().list_placements().filter(|(group, placement)| {
        simulation.get_replica(placement.primary_node_id, *group).and_then(Replica::get_commit_mode)
            != Some(CommitMode::Solo)
    });
    let change_count = changed_placements.count();
    assert!(change_count <= 3, "{change_count} of 64 leaders changed");
    Ok(())
}

#[test]
fn one_rack_takes_over_on_a_slow_witness_whatever_its_clock_shows() -> TestResult {
    for (delay_ms, error_ms) in [(20, 0), (60, 0), (150, 3_600_000), (300, -3_600_000), (1000, 0)] {
        let config = SimulationConfig {
            wrong_clock: Some((0, error_ms)),
            has_rack_clocks: true,
            ..create_config(delay_ms, 8, 400.0)
        };
        let delay = Duration::from_millis(delay_ms);
        let mut simulation = run_cut(config, &[Fault::WitnessDelay { delay, reply_loss: 0.0 }])?;
        simulation.run_for(delay * 20)?;
        assert!(measure_solo_percentages(&simulation).contains(&100), "{delay:?}");
        assert!(simulation.take_statistics().get_count("cut_checks") > 0);
    }
    Ok(())
}

#[test]
fn preferred_rack_takes_over_if_the_cut_resets_connections() -> TestResult {
    for (node_count, rate) in [(4, 1000.0), (8, 0.0), (8, 2500.0), (40, 1000.0)] {
        let mut simulation = start_cluster(create_config(0, node_count, rate))?;
        simulation.start_fault(Fault::RejectingCut { from: Target::Rack(0), to: Target::Rack(1) });
        simulation.run_for(SECOND)?;
        assert_eq!(measure_solo_percentages(&simulation), [100, 0], "{node_count} nodes, {rate} calls/s");
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn one_rack_takes_over_in_a_one_way_cut() -> TestResult {
    for (seed, [from, to]) in (0..8).zip([[1, 0], [0, 1]].into_iter().cycle()) {
        let mut simulation = start_cluster(create_config(seed, 4, 1000.0))?;
        // The takeover of the rack that hears nothing still runs when the other detects the cut.
        for node_id in [to, to + 2] {
            simulation.start_fault(Fault::SlowDisk { node_id, delay: SECOND / 6 });
        }
        simulation.start_fault(Fault::OneWayCut { from: Target::Rack(from), to: Target::Rack(to) });
        simulation
            .run_until("a rack has the claim", SECOND, |simulation| Ok(simulation.get_takeover_claim().is_some()))?;
        let winner = simulation.get_takeover_claim().unwrap().rack.clone();
        let (end_time, rack) = (simulation.get_time() + SECOND * 3, usize::from(winner == "rack-1"));
        simulation.run_until("the winner has every group", SECOND * 3, |simulation| {
            Ok(measure_solo_percentages(simulation)[rack] == 100)
        })?;
        simulation.run_for(end_time.saturating_sub(simulation.get_time()))?;
        assert_eq!(simulation.get_takeover_claim().unwrap().rack, winner, "seed {seed}");
        // A leader may be fencing again, because it replaces a slow holder.
        let is_alone = |mode| matches!(mode, CommitMode::Solo | CommitMode::Fencing);
        assert_eq!(measure_percentages(&simulation, is_alone)[rack], 100, "seed {seed}");
        assert_eq!(measure_solo_percentages(&simulation)[1 - rack], 0, "seed {seed}");
        simulation.run_until("every fence ends", SECOND, |simulation| {
            Ok(measure_solo_percentages(simulation)[rack] == 100)
        })?;
    }
    Ok(())
}

#[test]
fn node_with_the_writers_wins_if_the_cut_of_two_nodes_resets_connections() -> TestResult {
    for (seed, rack) in (0..8).zip([0, 1].into_iter().cycle()) {
        let mut simulation = start_cluster(create_config(seed, 2, 1000.0))?;
        simulation.start_fault(Fault::Cut { from: Target::Rack(1 - rack), to: Target::Clients });
        simulation.start_fault(Fault::RejectingCut { from: Target::Rack(0), to: Target::Rack(1) });
        simulation.run_for(SECOND)?;
        assert_eq!(measure_solo_percentages(&simulation)[rack as usize], 100, "seed {seed}");
    }
    Ok(())
}

#[test]
fn one_rack_takes_over_after_a_flap() -> TestResult {
    for heal_ms in [100, 400, 2000, 3500] {
        let mut simulation = start_cluster(create_config(heal_ms, 6, 300.0))?;
        simulation.inject_fault(RACK_CUT, SECOND / 2);
        simulation.run_for(SECOND / 2 + Duration::from_millis(heal_ms))?;
        simulation.start_fault(RACK_CUT);
        simulation.run_for(SECOND)?;
        assert!(measure_solo_percentages(&simulation).contains(&100), "{heal_ms} ms");
    }
    Ok(())
}

#[test]
fn one_of_two_nodes_takes_over() -> TestResult {
    for seed in 0..3 {
        let mut simulation = run_cut(create_config(seed, 2, 1000.0), &[])?;
        assert_eq!(measure_solo_percentages(&simulation), [100, 0], "seed {seed}");
        assert_eq!(simulation.get_unready_reason(0), None);
        // The winner renews its claim until it has taken the idle groups too, after 600 ms.
        simulation.run_for(SECOND / 2)?;
        assert_eq!([0, 1].map(|id| simulation.get_unready_reason(id)), [None, Some(UnreadyReason::TakenOver)]);
    }
    let client_cut = Fault::Cut { from: Target::Rack(0), to: Target::Clients };
    assert_winner(|seed| create_config(seed, 2, 1000.0), &[client_cut], 1)
}

#[test]
fn isolated_node_lets_its_peers_go_first_and_takes_the_groups_that_are_left() -> TestResult {
    for (node_id, rate, fail_over_to_one_rack) in [(2, 0.0, true), (2, 1000.0, true), (3, 1000.0, false)] {
        for is_peer_dead in [false, true] {
            let mut config = create_config(0, 6, rate);
            config.shard.fail_over_to_one_rack = fail_over_to_one_rack;
            let mut simulation = start_cluster(config)?;
            let pairs =
                Vec::from_iter((0..).map_while(|group| (group < 48).then(|| simulation.find_pair(group).unwrap())));
            let find_peer = |pair: &[u32; 2]| pair.iter().position(|id| *id == node_id).map(|index| pair[1 - index]);
            let dead_node_id = pairs.iter().find_map(find_peer).filter(|_| is_peer_dead);
            simulation.start_fault(Fault::Cut { from: Target::Node(node_id), to: Target::AllNodes });
            dead_node_id.into_iter().for_each(|node_id| _ = simulation.start_fault(Fault::Kill { node_id }));
            simulation.run_for(SECOND * 2)?;
            for (group, peer) in (0..).zip(&pairs).filter_map(|(group, pair)| Some((group, find_peer(pair)?))) {
                let expected = if Some(peer) == dead_node_id { node_id } else { peer };
                let mode = simulation.get_replica(expected, group).and_then(Replica::get_commit_mode);
                assert_eq!(mode, Some(CommitMode::Solo), "node {expected}, group {group}, {rate} calls/s");
            }
        }
    }
    Ok(())
}

#[test]
fn rack_with_the_writers_wins_against_the_preferred_one_with_readers() -> TestResult {
    let mut simulation = start_cluster(create_config(0, 4, 0.0))?;
    simulation.start_fault(RACK_CUT);
    for _ in 0..50 {
        let append =
            AppendRequest { group: Some(1), generation: 1, ..AppendRequest::new([NewRecord::put("key-0", "")]) };
        let writer_node_id = simulation.get_metadata().groups[1].list_node_ids().find(|id| id % 2 == 1).unwrap();
        simulation.submit_call(writer_node_id, 1, Request::Append(append));
        simulation.submit_call(0, 0, Request::Get(GetRequest { group: Some(0), ..GetRequest::new(["key-0"]) }));
        simulation.run_for(SECOND / 100)?;
    }
    assert_eq!(measure_solo_percentages(&simulation), [0, 100]);
    Ok(())
}

#[test]
fn rack_with_the_writers_wins_although_jitter_delays_its_detection() -> TestResult {
    let mut simulation = start_cluster(create_config(0, 4, 0.0))?;
    let writer_node_id = simulation.get_metadata().groups[1].list_node_ids().find(|id| id % 2 == 1).unwrap();
    for _ in 0..4 {
        for node_id in [1, 3] {
            simulation.inject_fault(Fault::Pause { node_id }, Duration::from_millis(70));
        }
        simulation.run_for(SECOND / 7)?;
    }
    // A new connection of each pair ends the jitter that rack 0 has measured.
    [0, 2].into_iter().for_each(|node_id| simulation.inject_fault(Fault::Kill { node_id }, Duration::ZERO));
    wait_until_paired(&mut simulation)?;
    simulation.start_fault(RACK_CUT);
    for _ in 0..100 {
        let append =
            AppendRequest { group: Some(1), generation: 1, ..AppendRequest::new([NewRecord::put("key-0", "")]) };
        simulation.submit_call(writer_node_id, 1, Request::Append(append));
        simulation.submit_call(0, 0, Request::Get(GetRequest { group: Some(0), ..GetRequest::new(["key-0"]) }));
        simulation.run_for(SECOND / 100)?;
    }
    assert_eq!(measure_solo_percentages(&simulation), [0, 100]);
    Ok(())
}

#[test]
fn preferred_rack_wins_although_jitter_delays_its_detection() -> TestResult {
    for (seed, pause_ms) in (0..).zip([25, 40, 70, 70]) {
        let mut simulation = start_cluster(create_config(seed, 4, 0.0))?;
        for _ in 0..6 {
            for node_id in [0, 2] {
                simulation.inject_fault(Fault::Pause { node_id }, Duration::from_millis(pause_ms));
            }
            simulation.run_for(SECOND / 7)?;
        }
        simulation.set_request_rate(2000.0);
        simulation.start_fault(RACK_CUT);
        simulation.run_for(SECOND)?;
        assert_eq!(measure_solo_percentages(&simulation), [100, 0], "pauses of {pause_ms} ms");
    }
    Ok(())
}

#[test]
fn other_rack_takes_the_groups_if_the_winner_fails_after_its_claim() -> TestResult {
    let witness_cut = Fault::Cut { from: Target::Rack(0), to: Target::Witness };
    for faults in [&[witness_cut][..], &[0, 2].map(|node_id| Fault::PowerLoss { node_id })] {
        let mut simulation = start_cluster(create_config(0, 4, 1000.0))?;
        simulation.start_fault(Fault::WitnessDelay { delay: SECOND / 20, reply_loss: 0.0 });
        simulation.start_fault(RACK_CUT);
        simulation
            .run_until("rack 0 has the claim", SECOND, |simulation| Ok(simulation.get_takeover_claim().is_some()))?;
        assert_eq!(simulation.get_takeover_claim().unwrap().rack, "rack-0");
        faults.iter().for_each(|fault| _ = simulation.start_fault(*fault));
        simulation.run_for(SECOND * 3 / 2)?;
        assert_eq!(measure_solo_percentages(&simulation), [0, 100], "{faults:?}");
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn groups_of_a_winner_with_a_full_disk_do_not_wait_for_a_long_claim() -> TestResult {
    let rejecting_cut = Fault::RejectingCut { from: Target::Rack(0), to: Target::Rack(1) };
    for node_count in [2, 4] {
        let crashes = Vec::from_iter((1..node_count).step_by(2).map(|node_id| Fault::Kill { node_id }));
        for (faults, expected_rack) in [(&crashes[..], 0), (&[RACK_CUT], 1), (&[rejecting_cut], 1)] {
            let config = SimulationConfig { min_claim_timeout: SECOND * 8, ..create_config(0, node_count, 0.0) };
            let mut simulation = start_cluster(config)?;
            simulation.start_fault(Fault::FullDisk { node_id: 0, free_bytes: 0 });
            simulation.run_for(SECOND * 8)?;
            let pairs = (0..node_count * GROUPS_PER_NODE).map(|group| (group, simulation.find_pair(group).unwrap()));
            let pairs = Vec::from_iter(pairs.filter(|(_, pair)| pair.contains(&0)));
            faults.iter().for_each(|fault| _ = simulation.start_fault(*fault));
            // This writer makes the rack of the full node win.
            for _ in 0..10 {
                let append = AppendRequest::new([NewRecord::put("key-0", "")]);
                simulation.submit_call(0, 0, Request::Append(AppendRequest { group: Some(0), ..append }));
                simulation.run_for(SECOND / 100)?;
            }
            simulation.run_for(SECOND * 3)?;
            for (group, pair) in pairs {
                assert_eq!(pair[1], 0, "the full node leads group {group}");
                let mode = simulation.get_replica(pair[1 - expected_rack], group).and_then(Replica::get_commit_mode);
                assert_eq!(mode, Some(CommitMode::Solo), "{node_count} nodes, group {group}, {faults:?}");
            }
            assert_eq!(simulation.get_takeover_claim().unwrap().rack, "rack-0", "{node_count} nodes, {faults:?}");
        }
    }
    Ok(())
}

#[test]
fn losers_keep_the_groups_of_a_winner_whose_disk_fills_during_the_cut() -> TestResult {
    for min_claim_timeout in [Duration::ZERO, SECOND * 8] {
        let mut simulation = start_cluster(SimulationConfig { min_claim_timeout, ..create_config(0, 4, 0.0) })?;
        let groups = Vec::from_iter((0..32).filter(|group| simulation.find_pair(*group) == Some([1, 0])));
        // The node notices its disk before the claim is decided, and its peers do not learn of it.
        let witness_cuts = [0, 1].map(|rack| Fault::Cut { from: Target::Rack(rack), to: Target::Witness });
        let witness_cuts = witness_cuts.map(|fault| simulation.start_fault(fault));
        simulation.start_fault(Fault::WitnessDelay { delay: Duration::from_millis(80), reply_loss: 0.0 });
        simulation.start_fault(Fault::FullDisk { node_id: 0, free_bytes: 0 });
        simulation.start_fault(RACK_CUT);
        simulation.run_until("the disk is full", SECOND * 2, Simulation::has_full_disk)?;
        simulation.end_fault(witness_cuts[0]);
        simulation.run_until("rack 0 has the claim", SECOND * 5, |simulation| {
            Ok(simulation.get_takeover_claim().is_some())
        })?;
        simulation.end_fault(witness_cuts[1]);
        simulation.run_for(SECOND * 25)?;
        let get_mode = |group: &u32| simulation.get_replica(1, *group).and_then(Replica::get_commit_mode);
        let modes = Vec::from_iter(groups.iter().map(get_mode));
        assert_eq!(modes, [Some(CommitMode::Solo); 4], "{min_claim_timeout:?}");
    }
    Ok(())
}

#[test]
fn claim_of_a_rebooted_node_that_can_lead_no_group_expires() -> TestResult {
    let mut simulation =
        start_cluster(SimulationConfig { min_claim_timeout: SECOND * 8, ..create_config(0, 2, 100.0) })?;
    simulation.start_fault(RACK_CUT);
    let witness_cuts =
        [0, 1].map(|rack| simulation.start_fault(Fault::Cut { from: Target::Rack(rack), to: Target::Witness }));
    simulation.run_for(SECOND * 3)?;
    simulation.inject_fault(Fault::PowerLoss { node_id: 0 }, SECOND * 11);
    simulation.run_for(SECOND * 10)?;
    simulation.end_fault(witness_cuts[0]);
    simulation.run_for(SECOND * 6)?;
    assert_eq!(simulation.get_takeover_claim().unwrap().rack, "rack-0");
    simulation.end_fault(witness_cuts[1]);
    simulation.run_until("rack 1 has every group", SECOND * 25, |simulation| {
        Ok(measure_solo_percentages(simulation) == [0, 100])
    })
}

#[test]
fn solo_groups_of_the_losers_do_not_wait_for_a_long_claim() -> TestResult {
    let config = SimulationConfig { min_claim_timeout: SECOND * 8, transfer_share: 0.5, ..create_config(0, 6, 400.0) };
    let mut simulation = start_cluster(config)?;
    let group = (0..48).find(|group| simulation.find_pair(*group) == Some([1, 0])).unwrap();
    simulation.start_fault(Fault::Kill { node_id: 0 });
    simulation.run_for(SECOND * 10)?;
    simulation.inject_fault(Fault::Cut { from: Target::Rack(1), to: Target::Clients }, SECOND);
    simulation.start_fault(RACK_CUT);
    simulation.run_for(SECOND * 2)?;
    assert_eq!(simulation.get_takeover_claim().unwrap().rack, "rack-0");
    let request = AppendRequest { group: Some(group), ..AppendRequest::new([NewRecord::put("key-0", "")]) };
    let result = simulation.call_node(1, group, Request::Append(request))?;
    assert!(matches!(result, Some(twinlog_proto::v1::call_reply::Result::Append(_))), "{result:?}");
    Ok(())
}

#[test]
fn rack_that_leads_groups_alone_wins() -> TestResult {
    let mut simulation = start_cluster(create_config(0, 6, 1000.0))?;
    simulation.start_fault(Fault::Kill { node_id: 0 });
    simulation.run_for(SECOND * 3)?;
    simulation.start_fault(RACK_CUT);
    simulation.run_for(SECOND)?;
    assert_eq!(measure_solo_percentages(&simulation), [0, 100]);
    Ok(())
}

#[test]
fn every_busy_leader_stays_without_the_setting() -> TestResult {
    let mut config = create_config(0, 4, 8000.0);
    config.shard.fail_over_to_one_rack = false;
    let simulation = run_cut(config, &[])?;
    for (group, placement) in simulation.get_metadata().list_placements() {
        let mode = simulation.get_replica(placement.primary_node_id, group).and_then(Replica::get_commit_mode);
        assert_eq!(mode, Some(CommitMode::Solo), "group {group}");
    }
    Ok(())
}

#[test]
fn leadership_returns_after_the_heal_without_a_stall() -> TestResult {
    let mut simulation = run_cut(create_config(0, 8, 1000.0), &[])?;
    simulation.end_all_faults();
    wait_until_paired(&mut simulation)?;
    simulation.take_statistics();
    simulation.run_until("every primary leads", SETTLE_TIMEOUT, |simulation| {
        Ok(simulation.get_metadata().list_placements().all(|(group, placement)| {
            simulation.get_replica(placement.primary_node_id, group).is_some_and(Replica::is_leader)
        }))
    })?;
    let statistics = simulation.take_statistics();
    assert!(statistics.max_append_latency < Duration::from_millis(40), "{statistics:?}");
    assert_eq!(statistics.get_count("single_copy_appends"), 0);
    simulation.finish()
}

#[test]
fn preferred_rack_takes_over_although_its_flushes_are_slow() -> TestResult {
    let delay = Duration::from_millis(40);
    let faults: Vec<_> = (0..8).map(|node_id| Fault::SlowDisk { node_id, delay }).collect();
    assert_winner(|seed| create_config(seed, 8, 1000.0), &faults, 0)
}

#[test]
fn one_rack_takes_over_from_busy_nodes() -> TestResult {
    let pauses = [0, 2].map(|node_id| Fault::Pause { node_id });
    for (transfer_share, faults, expected) in
        [(0.0, &[RACK_CUT][..], [100, 0]), (0.0, &pauses, [0, 100]), (0.5, &[RACK_CUT], [100, 0])]
    {
        let mut simulation = start_cluster(SimulationConfig { transfer_share, ..create_config(0, 4, 400.0) })?;
        for index in 0..44_000 {
            let request = GetRequest { group: Some(0), no_forward: true, ..GetRequest::new(["key-0"]) };
            simulation.submit_call(index % 4, 0, Request::Get(request));
        }
        simulation.run_for(SECOND / 10)?;
        faults.iter().for_each(|fault| _ = simulation.start_fault(*fault));
        simulation.run_for(SECOND / 4)?;
        assert_eq!(measure_solo_percentages(&simulation), expected, "{faults:?}");
    }
    Ok(())
}

/// The holder's record write (T9) then overlaps the fence, and an idle group can still fail over to its peer (T5).
#[test]
fn tail_gets_a_command_during_the_fence_only_if_a_write_waits() -> TestResult {
    let mut simulation =
        run_cut(create_config(0, 4, 0.0), &[Fault::WitnessDelay { delay: SECOND * 2, reply_loss: 0.0 }])?;
    let leaders = [0, 1].map(|group| (simulation.get_metadata().groups[group as usize].primary_node_id, group));
    let request = AppendRequest { group: Some(0), generation: 1, ..AppendRequest::new([NewRecord::put("key-0", "")]) };
    simulation.submit_call(leaders[0].0, 0, Request::Append(request));
    simulation.run_for(SECOND / 5)?;
    let states = leaders.map(|(node_id, group)| {
        let replica = simulation.get_replica(node_id, group).unwrap();
        let log = replica.get_log();
        (replica.get_commit_mode(), log.get_last_index().0 - log.get_runs().last().unwrap().first_index.0)
    });
    assert_eq!(states, [(Some(CommitMode::Fencing), 1), (Some(CommitMode::Fencing), 0)]);
    Ok(())
}

#[test]
fn last_node_resynchronizes_as_early_as_the_first() -> TestResult {
    let config = SimulationConfig { group_count: 400, ..create_config(0, 200, 0.0) };
    let mut simulation = run_cut(config, &[])?;
    simulation.run_for(SECOND)?;
    let count_solo_groups = |simulation: &Simulation| {
        let get_commit_mode = |group| simulation.get_replica(198, group).and_then(Replica::get_commit_mode);
        (0..400).filter(|group| get_commit_mode(*group) == Some(CommitMode::Solo)).count()
    };
    assert_eq!(count_solo_groups(&simulation), 4);
    simulation.end_all_faults();
    simulation.run_for(SECOND * 3 / 4)?;
    assert_eq!(count_solo_groups(&simulation), 0);
    Ok(())
}

#[test]
fn every_group_fails_over_if_only_some_nodes_are_busy() -> TestResult {
    for busy_node_ids in [[0, 2], [1, 3], [0, 1]] {
        let mut simulation = start_cluster(SimulationConfig { transfer_share: 0.0, ..create_config(0, 4, 2500.0) })?;
        for index in 0..22_000 {
            let request = GetRequest { group: Some(0), no_forward: true, ..GetRequest::new(["key-0"]) };
            simulation.submit_call(busy_node_ids[index % 2], 0, Request::Get(request));
        }
        simulation.run_for(SECOND / 10)?;
        simulation.start_fault(RACK_CUT);
        simulation.run_for(SECOND / 4)?;
        // Each percentage is rounded down, and one group is over 3%.
        let percentages = measure_solo_percentages(&simulation);
        assert!((99..=100).contains(&(percentages[0] + percentages[1])), "{busy_node_ids:?}: {percentages:?}");
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn claim_stays_with_its_rack_if_its_writer_alone_has_a_wrong_clock() -> TestResult {
    for (error_ms, seed) in
        [0, -7_200_000, 7_200_000].into_iter().flat_map(|error_ms| (0..40).map(move |seed| (error_ms, seed)))
    {
        // With two groups, node 2 has no link to node 1.
        let config = SimulationConfig {
            wrong_clock: Some((2, error_ms)),
            has_rack_clocks: false,
            group_count: 2,
            ..create_config(seed, 4, 60.0)
        };
        let mut simulation = start_cluster(config)?;
        simulation.start_fault(RACK_CUT);
        simulation
            .run_until("a rack has the claim", SECOND, |simulation| Ok(simulation.get_takeover_claim().is_some()))?;
        let winner = simulation.get_takeover_claim().unwrap().rack.clone();
        for _ in 0..100 {
            simulation.run_for(SECOND / 100)?;
            assert_eq!(simulation.get_takeover_claim().unwrap().rack, winner, "error_ms {error_ms}, seed {seed}");
        }
    }
    Ok(())
}
