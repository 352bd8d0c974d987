//! When failures are detected, and when they must not be. All durations are in virtual time.

use std::time::Duration;

use twinlog_cluster::{MetadataChange, MoveGoal};
use twinlog_proto::v1::{GetRequest, call::Request};
use twinlog_sim::{Fault, Simulation, SimulationConfig, Statistics, Target, Violation};

use crate::support::*;

const GROUP_COUNT: u32 = 64;
/// The reads with which the nodes check for lost replies of a slow store. They do not grow with the groups.
const MAX_LOSS_CHECK_COUNT: u64 = 80;
const WITNESS_CUT: Fault = Fault::Cut { from: Target::Rack(0), to: Target::Witness };
const RACK_PAUSE: [Fault; 4] = [
    Fault::Pause { node_id: 0 },
    Fault::Pause { node_id: 2 },
    Fault::Pause { node_id: 4 },
    Fault::Pause { node_id: 6 },
];
const SLOW_WITNESS: Fault = Fault::WitnessDelay { delay: Duration::from_millis(300), reply_loss: 0.0 };

fn create_config(seed: u64) -> SimulationConfig {
    SimulationConfig {
        request_rate: 2500.0,
        library_share: 1.0,
        // A third client would have no producer, and could not repeat an append on the new leader.
        client_count: 2,
        has_client_trims: false,
        // Such an append waits for the heal, and can fill the window of its client after a refusal.
        has_two_copy_appends: false,
        network_latency: Duration::from_micros(100),
        disk_latency: Duration::from_micros(200),
        ..SimulationConfig::new(seed, 8, GROUP_COUNT)
    }
}

/// Runs `faults` together for `duration_ms`, then a second without them, and returns the statistics of both.
fn run_faults(simulation: &mut Simulation, faults: &[Fault], duration_ms: u64) -> Result<Statistics, Violation> {
    let fault_ids: Vec<_> = faults.iter().map(|fault| simulation.start_fault(*fault)).collect();
    simulation.run_for(Duration::from_millis(duration_ms))?;
    fault_ids.into_iter().for_each(|fault_id| simulation.end_fault(fault_id));
    simulation.run_for(SECOND)?;
    Ok(simulation.take_statistics())
}

fn count_register_calls(statistics: &Statistics) -> u64 {
    statistics.get_count("witness_reads") + statistics.get_count("witness_cas")
}

/// Asserts the median of the longest stall in three runs. The simulation also resets the streams of clients at random,
/// which can prolong a single run.
fn assert_stall_below(create_config: fn(u64) -> SimulationConfig, faults: &[Fault], limit_ms: u128) -> TestResult {
    let mut stalls_ms = Vec::new();
    for seed in 0..3 {
        let mut simulation = start_cluster(create_config(seed))?;
        stalls_ms.push(run_faults(&mut simulation, faults, 1000)?.max_append_latency.as_millis());
        wait_until_paired(&mut simulation)?;
    }
    stalls_ms.sort_unstable();
    assert!((40..limit_ms).contains(&stalls_ms[1]) && stalls_ms[2] < 2 * limit_ms, "{stalls_ms:?} ms in {faults:?}");
    Ok(())
}

#[test]
fn rack_cut_stalls_writes_for_less_than_100_ms() -> TestResult {
    assert_stall_below(create_config, &[RACK_CUT], 100)
}

#[test]
fn rack_cut_under_a_light_load_stalls_writes_for_less_than_100_ms() -> TestResult {
    assert_stall_below(|seed| SimulationConfig { request_rate: 100.0, ..create_config(seed) }, &[RACK_CUT], 100)
}

#[test]
fn forgotten_leader_stalls_writes_for_less_than_200_ms() -> TestResult {
    assert_stall_below(create_config, &[RACK_CUT, WITNESS_CUT], 200)
}

#[test]
fn paused_node_stalls_writes_for_less_than_200_ms() -> TestResult {
    assert_stall_below(create_config, &[Fault::Pause { node_id: 0 }], 200)
}

#[test]
fn leader_is_drained_although_every_flush_takes_seconds() -> TestResult {
    for delay in [1200, 2000].map(Duration::from_millis) {
        let mut simulation = start_cluster(SimulationConfig { request_rate: 20.0, ..SimulationConfig::new(0, 4, 1) })?;
        for node_id in 0..4 {
            simulation.start_fault(Fault::SlowDisk { node_id, delay });
        }
        simulation.change_cluster(Some(MetadataChange::DrainNode { node_id: NODE_A }), MoveGoal::default());
        simulation.run_until("A has no replica", SECOND * 300, |simulation| {
            Ok(simulation.get_replica(NODE_A, 0).is_none())
        })?;
    }
    Ok(())
}

#[test]
fn paused_rack_stalls_writes_for_less_than_200_ms() -> TestResult {
    assert_stall_below(create_config, &RACK_PAUSE, 200)
}

/// Asserts that `faults` of `duration_ms` make no replica turn to its register.
fn assert_no_suspicion(simulation: &mut Simulation, faults: &[Fault], duration_ms: u64) -> TestResult {
    let statistics = run_faults(simulation, faults, duration_ms)?;
    assert_eq!(count_register_calls(&statistics), 0, "{faults:?}: {statistics:?}");
    Ok(())
}

#[test]
fn short_silence_is_no_cut_without_complete_evidence() -> TestResult {
    let delay = Duration::from_millis(55);
    let slow_interface =
        [Target::Rack(1), Target::Witness].map(|from| Fault::Delay { from, to: Target::Node(0), delay });
    for faults in [&RACK_PAUSE[..1], &RACK_PAUSE[..3], &slow_interface] {
        (0..6).try_for_each(|seed| assert_no_suspicion(&mut start_cluster(create_config(seed))?, faults, 85))?;
    }
    Ok(())
}

/// Returns the fences, plus the elections that follow no handover.
fn count_failovers(simulation: &mut Simulation) -> Result<u64, Violation> {
    let election_count = simulation.sum_metric("elections_won")? - simulation.sum_metric("leadership_transfers")?;
    Ok(election_count + simulation.sum_metric("fences_started")?)
}

/// Runs `check` without and with bypasses, for a node that is slow on purpose. Its argument injects faults that must start no failover.
fn check_with_slow_node(
    config: SimulationConfig,
    check: impl Fn(&mut Simulation, fn(&mut Simulation, &[Fault], u64) -> TestResult) -> TestResult,
) -> TestResult {
    let mut config_without_bypass = config.clone();
    config_without_bypass.shard.bypass_slow_nodes = false;
    check(&mut start_cluster(config_without_bypass)?, assert_no_suspicion)?;
    // The register calls of a bypass would hide those of a suspicion.
    check(&mut start_cluster(config)?, |simulation, faults, duration_ms| {
        let expected_count = count_failovers(simulation)?;
        run_faults(simulation, faults, duration_ms)?;
        assert_eq!(count_failovers(simulation)?, expected_count, "{faults:?}");
        Ok(())
    })
}

#[test]
fn pause_of_all_nodes_during_a_flush_is_no_failure() -> TestResult {
    check_with_slow_node(create_config(0), |simulation, assert_no_failover| {
        // Node 1 is then nearly always in a flush, and its peers mostly are not.
        simulation.start_fault(Fault::SlowDisk { node_id: 1, delay: Duration::from_millis(20) });
        let pauses: Vec<_> = (0..8).map(|node_id| Fault::Pause { node_id }).collect();
        (0..8).try_for_each(|_| assert_no_failover(simulation, &pauses, 1000))
    })
}

/// Each node loses over 5% of its time, alone, with its rack or with all nodes.
#[test]
fn cpu_steal_causes_no_failover() -> TestResult {
    let mut simulation = start_cluster(create_config(0))?;
    for (node_id, duration_ms) in (0..8).zip([30, 5, 20, 35, 10, 25, 15, 30]) {
        for stride in [8, 2, 1] {
            for node_id in (node_id % stride..8).step_by(stride as usize) {
                simulation.inject_fault(Fault::Pause { node_id }, Duration::from_millis(duration_ms));
            }
            simulation.run_for(SECOND / 8)?;
        }
    }
    let statistics = simulation.take_statistics();
    assert_eq!((count_register_calls(&statistics), statistics.get_count("single_copy_appends")), (0, 0));
    Ok(())
}

/// No client waits during the short pauses, so only the node itself can measure them.
#[test]
fn node_that_reports_its_jitter_gets_longer_timeouts() -> TestResult {
    check_with_slow_node(
        SimulationConfig { request_rate: 0.0, ..create_config(0) },
        |simulation, assert_no_failover| {
            for _ in 0..20 {
                simulation.inject_fault(Fault::Pause { node_id: 0 }, Duration::from_millis(35));
                simulation.run_for(SECOND / 17)?;
            }
            simulation.set_request_rate(2500.0);
            assert_no_failover(simulation, &RACK_PAUSE[..1], 160)
        },
    )
}

#[test]
fn slow_flushes_of_a_whole_rack_are_no_cut() -> TestResult {
    let faults = [1, 3, 5, 7].map(|node_id| Fault::SlowDisk { node_id, delay: Duration::from_millis(150) });
    assert_no_suspicion(&mut start_cluster(create_config(0))?, &faults, 1000)
}

#[test]
fn link_with_jitter_gets_longer_timeouts_until_it_is_stable_again() -> TestResult {
    let mut simulation = start_cluster(SimulationConfig { request_rate: 1000.0, ..create_config(0) })?;
    for duration_ms in [40, 65, 90, 300] {
        // A node measures only the links on which a client waits, and the random load misses some of them in 40 ms.
        for group in 0..GROUP_COUNT {
            for node_id in simulation.find_pair(group).unwrap() {
                let request = GetRequest { group: Some(group), ..GetRequest::new(["key-0"]) };
                simulation.submit_call(node_id, group, Request::Get(request));
            }
        }
        assert_no_suspicion(&mut simulation, &RACK_PAUSE, duration_ms)?;
    }
    simulation.run_for(SECOND * 10)?;
    let statistics = run_faults(&mut simulation, &[RACK_CUT], 1000)?;
    assert!(statistics.max_append_latency < Duration::from_millis(200), "{statistics:?}");
    Ok(())
}

/// A link on which no client waits during a pause is not measured, so the next pause can raise a suspicion on it.
#[test]
fn jitter_on_sparsely_used_links_fences_few_groups_and_changes_no_leader() -> TestResult {
    for seed in 0..8 {
        let mut simulation = start_cluster(SimulationConfig { request_rate: 100.0, ..create_config(seed) })?;
        let list_pairs =
            |simulation: &Simulation| Vec::from_iter((0..GROUP_COUNT).map(|group| simulation.find_pair(group)));
        let expected_pairs = list_pairs(&simulation);
        for duration_ms in [40, 65, 90] {
            let statistics = run_faults(&mut simulation, &RACK_PAUSE, duration_ms)?;
            assert_eq!(list_pairs(&simulation), expected_pairs, "seed {seed}, {duration_ms} ms: {statistics:?}");
            assert!(count_register_calls(&statistics) < u64::from(GROUP_COUNT / 2), "seed {seed}: {statistics:?}");
        }
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn peer_that_returns_during_the_fence_causes_no_single_copy_append() -> TestResult {
    // The fences of a takeover follow the two round trips of its claim.
    for (fail_over_to_one_rack, pause_ms, has_fence) in [(false, 80, true), (true, 80, false), (true, 900, true)] {
        let mut config = create_config(0);
        config.shard.fail_over_to_one_rack = fail_over_to_one_rack;
        let mut simulation = start_cluster(config)?;
        simulation.start_fault(SLOW_WITNESS);
        let statistics = run_faults(&mut simulation, &RACK_PAUSE, pause_ms)?;
        assert_eq!(statistics.get_count("witness_cas") > 0, has_fence, "{statistics:?}");
        assert_eq!(statistics.get_count("single_copy_appends"), 0, "{statistics:?}");
    }
    Ok(())
}

/// Cuts and heals the rack link alternately for `flap_ms` each, during at least `duration`.
fn flap_link(simulation: &mut Simulation, flap_ms: u64, duration: Duration) -> TestResult {
    let end_time = simulation.get_time() + duration;
    while simulation.get_time() < end_time {
        let cut = simulation.start_fault(RACK_CUT);
        simulation.run_for(Duration::from_millis(flap_ms))?;
        simulation.end_fault(cut);
        simulation.run_for(Duration::from_millis(flap_ms))?;
    }
    Ok(())
}

#[test]
fn flapping_link_costs_at_most_five_register_calls_per_group() -> TestResult {
    for flap_ms in [100, 200, 350, 400, 450, 700, 1000, 1500, 2000] {
        let mut simulation = start_cluster(SimulationConfig { request_rate: 400.0, ..create_config(flap_ms) })?;
        simulation.start_fault(SLOW_WITNESS);
        flap_link(&mut simulation, flap_ms, SECOND * 20)?;
        simulation.end_all_faults();
        wait_until_paired(&mut simulation)?;
        let statistics = simulation.take_statistics();
        let (read_count, cas_count) = (statistics.get_count("witness_reads"), statistics.get_count("witness_cas"));
        println!("{flap_ms} ms: {read_count} reads, {cas_count} CAS, stall {:?}", statistics.max_append_latency);
        let limit = 5 * u64::from(GROUP_COUNT) + MAX_LOSS_CHECK_COUNT;
        assert!(read_count + cas_count <= limit, "{flap_ms} ms: {statistics:?}");
    }
    Ok(())
}

#[test]
fn flapping_link_commits_between_its_cuts_without_the_witness() -> TestResult {
    let mut simulation = start_cluster(SimulationConfig { request_rate: 400.0, ..create_config(0) })?;
    for rack in [0, 1] {
        simulation.start_fault(Fault::Cut { from: Target::Rack(rack), to: Target::Witness });
    }
    flap_link(&mut simulation, 600, SECOND * 10)?;
    let statistics = simulation.take_statistics();
    assert!((SECOND / 2..SECOND * 2).contains(&statistics.max_append_latency), "{statistics:?}");
    Ok(())
}

#[test]
fn most_exposed_groups_pair_first_while_they_stay_busy() -> TestResult {
    let mut config = SimulationConfig { request_rate: 400.0, ..SimulationConfig::new(0, 2, 32) };
    config.has_client_trims = false;
    config.shard.catch_up_bytes_per_second = 64 << 10;
    // The entries stay in memory, so that the order of disk reads plays no part.
    config.storage.checkpoint_bytes = 4 << 20;
    config.storage.memory_budget_bytes = 64 << 20;
    config.shard.bulk_transfer_threshold_bytes = u64::MAX;
    let mut simulation = start_cluster(config)?;
    let cut = simulation.start_fault(RACK_CUT);
    simulation.run_for(SECOND * 10)?;
    let mut groups = simulation.get_cluster_status()?.single_copy_groups;
    // A follower that lost an election in the cut causes another at the heal, and a new term starts paired.
    let get_term =
        |node_id, group| simulation.get_replica(node_id, group).map(|replica| replica.get_status().epoch.term);
    groups.retain(|group| {
        group.leader_node_id == NODE_A && get_term(NODE_B, group.group) <= get_term(NODE_A, group.group)
    });
    groups.sort_by_key(|group| group.exposed_bytes);
    let (least_exposed, most_exposed) = (groups[0].group, groups[groups.len() - 1].group);
    simulation.end_fault(cut);
    let is_exposed = |simulation: &mut Simulation, group: u32| {
        Ok(simulation.get_cluster_status()?.single_copy_groups.iter().any(|exposed| exposed.group == group))
    };
    simulation.run_until("the most exposed group is paired", SETTLE_TIMEOUT, |simulation| {
        is_exposed(simulation, most_exposed).map(|is_exposed: bool| !is_exposed)
    })?;
    assert!(is_exposed(&mut simulation, least_exposed)?, "{groups:?}");
    wait_until_paired(&mut simulation)
}

#[test]
fn leader_that_receives_nothing_does_not_fence_a_distant_peer() {
    for cut_delay_ms in [15, 25, 35] {
        run_script(|simulation| {
            simulation.set_request_rate(0.0);
            let [leader, follower] = [NODE_A, NODE_B].map(Target::Node);
            for (from, to) in [(leader, follower), (follower, leader)] {
                simulation.start_fault(Fault::Delay { from, to, delay: SECOND / 50 });
            }
            for _ in 0..20 {
                assert_eq!(append_on_node(simulation, NODE_A)?, Ok(2));
            }
            simulation.submit_call(
                NODE_A,
                0,
                Request::Get(GetRequest { group: Some(0), ..GetRequest::new(["key-0"]) }),
            );
            simulation.run_for(Duration::from_millis(cut_delay_ms))?;
            for from in [Target::Witness, follower] {
                simulation.start_fault(Fault::OneWayCut { from, to: leader });
            }
            wait_until_solo(simulation, NODE_B)
        });
    }
}
