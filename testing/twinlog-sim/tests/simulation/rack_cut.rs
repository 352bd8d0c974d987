//! The storm of a rack cut, in clusters of different sizes.

mod notices;

use std::time::Duration;

use twinlog_sim::{Fault, SimulationConfig, Statistics, Violation};

use crate::support::*;

const GROUPS_PER_NODE: u32 = 20;
const REQUESTS_PER_NODE_AND_SECOND: f64 = 40.0;
const CUT_DURATION: Duration = Duration::from_secs(2);

/// Cuts the rack link, requires that every group commits alone and is paired again after the heal,
/// and returns the statistics of the cut.
fn run_rack_cut(node_count: u32, fail_over_to_one_rack: bool) -> Result<Statistics, Violation> {
    let group_count = node_count * GROUPS_PER_NODE;
    let request_rate = REQUESTS_PER_NODE_AND_SECOND * f64::from(node_count);
    let mut config = SimulationConfig { request_rate, ..SimulationConfig::new(1, node_count, group_count) };
    config.shard.fail_over_to_one_rack = fail_over_to_one_rack;
    let mut simulation = start_cluster(config)?;
    let cut = simulation.start_fault(RACK_CUT);
    simulation.run_for(CUT_DURATION)?;
    let statistics = simulation.take_statistics();
    assert_eq!(simulation.get_cluster_status()?.groups.solo, group_count as usize);
    let register_call_count = statistics.get_count("witness_reads") + statistics.get_count("witness_cas");
    // Half of the groups then also need a read, a vote and the old leader's rejected fence.
    let max_calls_per_group = if fail_over_to_one_rack { 4 } else { 3 };
    assert!(register_call_count <= max_calls_per_group * u64::from(group_count), "{statistics:?}");

    simulation.run_for(SECOND)?;
    let converged_statistics = simulation.take_statistics();
    assert_eq!(converged_statistics.get_count("witness_reads") + converged_statistics.get_count("witness_cas"), 0);
    simulation.end_fault(cut);
    wait_until_paired(&mut simulation)?;
    Ok(statistics)
}

fn assert_constant_work_per_node(
    small_node_count: u32,
    large_node_count: u32,
    fail_over_to_one_rack: bool,
) -> TestResult {
    let (small, large) = (
        run_rack_cut(small_node_count, fail_over_to_one_rack)?,
        run_rack_cut(large_node_count, fail_over_to_one_rack)?,
    );
    for name in ["steps", "frames", "storage_jobs", "witness_reads", "witness_cas", "witness_probes"] {
        let small_work = small.get_count(name) as f64 / f64::from(small_node_count);
        let large_work = large.get_count(name) as f64 / f64::from(large_node_count);
        println!("{name} per node: {small_work:.1} at {small_node_count} nodes, {large_work:.1} at {large_node_count}");
        assert!(large_work <= small_work * 1.2, "{name} per node grows from {small_work} to {large_work}");
    }
    println!("longest append: {:?} and {:?}", small.max_append_latency, large.max_append_latency);
    Ok(())
}

#[test]
fn work_per_node_is_constant_up_to_100_nodes() -> TestResult {
    assert_constant_work_per_node(20, 100, true)
}

#[test]
fn work_per_node_is_constant_up_to_100_nodes_if_each_leader_stays() -> TestResult {
    assert_constant_work_per_node(20, 100, false)
}

#[test]
#[ignore = "takes about 6 minutes with --profile simulation"]
fn work_per_node_is_constant_up_to_2000_nodes() -> TestResult {
    assert_constant_work_per_node(20, 2000, true)
}

#[test]
fn backlog_drains_near_the_rate_of_a_slow_witness() -> TestResult {
    // The detection of the cut and the delay of the last reply are not the store's time.
    assert_backlog_drains(false, SECOND * 2)
}

#[test]
fn backlog_of_a_takeover_drains_near_the_rate_of_a_slow_witness() -> TestResult {
    // Nor are the delays of the claim's read and write, which precede all register calls, and that of the last vote.
    assert_backlog_drains(true, SECOND * 5)
}

fn assert_backlog_drains(fail_over_to_one_rack: bool, idle_time: Duration) -> TestResult {
    let (group_count, operations_per_second) = (1000, 250);
    let mut config = SimulationConfig::new(1, 8, group_count);
    config.shard.fail_over_to_one_rack = fail_over_to_one_rack;
    let mut simulation = start_cluster(config)?;
    simulation.start_fault(Fault::WitnessLimit { operations_per_second });
    simulation.start_fault(Fault::WitnessDelay { delay: SECOND, reply_loss: 0.0 });
    simulation.start_fault(RACK_CUT);
    let start_time = simulation.get_time();
    simulation.run_until("every group commits alone", SECOND * 60, |simulation| {
        simulation.run_for(SECOND / 5)?;
        Ok(simulation.get_cluster_status()?.groups.solo == group_count as usize)
    })?;
    let statistics = simulation.take_statistics();
    let call_count = statistics.get_count("witness_reads") + statistics.get_count("witness_cas");
    assert!(call_count <= 4 * u64::from(group_count), "{statistics:?}");
    let busy_time = simulation.get_time() - start_time - idle_time;
    let call_rate = call_count as f64 / busy_time.as_secs_f64();
    assert!(call_rate >= 0.8 * f64::from(operations_per_second), "{call_count} calls in {busy_time:?}");
    simulation.end_all_faults();
    wait_until_paired(&mut simulation)
}
