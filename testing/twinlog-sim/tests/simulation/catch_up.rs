//! The catch-up after a rack cut: its order of credits and debits (X23), and its pace on a limited link.
//!
//! The simulator checks at every step that no credit reaches a rack before its debit.

use std::time::Duration;

use twinlog_consensus::{LogIndex, Replica};
use twinlog_proto::format::ClusterVersion;
use twinlog_sim::{Fault, Simulation, SimulationConfig, Target, Violation};

use crate::support::{RACK_CUT, SECOND, SETTLE_TIMEOUT, TestResult, start_cluster, wait_until_paired};

const NODE_COUNT: u32 = 8;
const GROUP_COUNT: u32 = 12;
const MILLISECOND: Duration = Duration::from_millis(1);
/// The catch-up of `cut_racks` then takes over a second.
const SLOW_LINK: Fault = Fault::RackBandwidth { bytes_per_second: 300_000 };

/// With `uses_snapshots`, the followers catch up by transfers, and otherwise by entries.
fn create_config(seed: u64, uses_snapshots: bool) -> SimulationConfig {
    let mut config = SimulationConfig::new(seed, NODE_COUNT, GROUP_COUNT);
    config.shard.bulk_transfer_threshold_bytes = if uses_snapshots { 1 } else { u64::MAX };
    SimulationConfig {
        transfer_share: 1.0,
        request_rate: 300.0,
        has_client_trims: false,
        has_two_copy_appends: false,
        ..config
    }
}

/// Cuts the racks for 3 s under load, runs `during_cut`, and heals the link.
fn cut_racks(
    config: SimulationConfig,
    during_cut: impl FnOnce(&mut Simulation) -> TestResult,
) -> Result<Simulation, Violation> {
    let has_transfers = config.transfer_share > 0.0;
    let mut simulation = start_cluster(config)?;
    let cut = simulation.start_fault(RACK_CUT);
    let credit_count = simulation.sum_metric("applied_credits")?;
    simulation.run_for(3 * SECOND)?;
    assert!(
        !has_transfers || simulation.sum_metric("applied_credits")? > credit_count + 100,
        "no credits flow in the cut"
    );
    during_cut(&mut simulation)?;
    simulation.end_fault(cut);
    Ok(simulation)
}

fn limit_link(simulation: &mut Simulation) -> TestResult {
    simulation.start_fault(SLOW_LINK);
    Ok(())
}

/// Returns the last index of each replica in rack 1.
fn list_follower_ends(simulation: &Simulation) -> Vec<LogIndex> {
    let replicas = (1..NODE_COUNT)
        .step_by(2)
        .flat_map(|node_id| (0..GROUP_COUNT).filter_map(move |group| simulation.get_replica(node_id, group)));
    replicas.map(|replica| Replica::get_log(replica).get_last_index()).collect()
}

/// Runs until a replica in rack 1 has applied a part of its backlog.
fn run_until_first_release(simulation: &mut Simulation) -> TestResult {
    let (ends, deadline) = (list_follower_ends(simulation), simulation.get_time() + SETTLE_TIMEOUT);
    while list_follower_ends(simulation) == ends {
        assert!(simulation.get_time() < deadline, "no follower advances");
        simulation.run_for(MILLISECOND / 10)?;
    }
    Ok(())
}

/// Wipes rack 0, recovers the groups, and returns how many credits the repair has reversed.
fn count_reversals_after_rack_loss(mut simulation: Simulation) -> Result<u64, Violation> {
    // The cut drops what the nodes have sent already.
    simulation.start_fault(RACK_CUT);
    for node_id in (0..NODE_COUNT).step_by(2) {
        simulation.start_fault(Fault::PowerLoss { node_id });
        simulation.start_fault(Fault::Wipe { node_id });
    }
    simulation.run_for(2 * SECOND)?;
    simulation.finish()?;
    Ok(simulation.take_statistics().get_count("planned_reversals"))
}

fn count_paired_groups(simulation: &Simulation) -> usize {
    (0..GROUP_COUNT).filter_map(|group| simulation.find_pair(group)).count()
}

#[test]
fn loss_of_the_winning_rack_during_the_copy_reverses_no_credit() -> TestResult {
    for (seed, delay_ms) in (0..).zip([50, 200, 400, 700, 1000, 1500, 2000, 3000]) {
        let mut simulation = cut_racks(create_config(seed, seed % 2 == 0), limit_link)?;
        simulation.run_for(MILLISECOND * delay_ms)?;
        assert_eq!(count_reversals_after_rack_loss(simulation)?, 0, "after {delay_ms} ms");
    }
    Ok(())
}

#[test]
fn loss_of_the_winning_rack_during_the_release_reverses_no_credit() -> TestResult {
    for seed in 0..8 {
        let mut simulation = cut_racks(create_config(seed, seed % 2 == 0), |simulation| {
            // Node 5 can learn of the release in time only from its own rack.
            simulation.start_fault(Fault::Delay {
                from: Target::Rack(0),
                to: Target::Node(5),
                delay: 10 * MILLISECOND,
            });
            Ok(())
        })?;
        run_until_first_release(&mut simulation)?;
        simulation.run_for(MILLISECOND * (seed as u32 / 2))?;
        assert_eq!(count_reversals_after_rack_loss(simulation)?, 0, "seed {seed}");
    }
    Ok(())
}

#[test]
fn survivor_that_has_restarted_in_the_cut_keeps_the_order() -> TestResult {
    // Node 0 is also the coordinator.
    for (seed, node_id) in [(0, 0), (1, 0), (2, 4), (3, 4)] {
        let mut simulation = cut_racks(create_config(seed, seed % 2 == 0), |simulation| {
            simulation.set_request_rate(0.0);
            simulation.inject_fault(Fault::Kill { node_id }, SECOND);
            limit_link(simulation)
        })?;
        run_until_first_release(&mut simulation)?;
        assert_eq!(simulation.sum_metric("credit_barrier_timeouts")?, 0);
        assert_eq!(count_reversals_after_rack_loss(simulation)?, 0, "seed {seed}");
    }
    Ok(())
}

#[test]
fn long_second_cut_during_the_catch_up_does_not_time_the_barrier_out() -> TestResult {
    for seed in 0..4 {
        let mut simulation = cut_racks(create_config(seed, seed % 2 == 0), limit_link)?;
        simulation.run_for(SECOND / 2)?;
        simulation.inject_fault(RACK_CUT, 7 * SECOND);
        simulation.run_for(SECOND)?;
        simulation.set_request_rate(0.0);
        wait_until_paired(&mut simulation)?;
        assert_eq!(simulation.sum_metric("credit_barrier_timeouts")?, 0);
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn chunk_that_takes_longer_than_the_timeout_counts_as_progress() -> TestResult {
    let mut config = create_config(0, true);
    config.storage.state_sync_chunk_bytes = 1 << 20;
    (config.group_count, config.max_value_bytes, config.storage.checkpoint_bytes) = (4, 600, 1 << 20);
    let mut simulation = cut_racks(config, |simulation| {
        simulation.run_for(20 * SECOND)?;
        simulation.set_request_rate(0.0);
        simulation.start_fault(Fault::RackBandwidth { bytes_per_second: 240_000 });
        Ok(())
    })?;
    let start_time = simulation.get_time();
    simulation
        .run_until("a group is paired", 4 * SETTLE_TIMEOUT, |simulation| Ok(count_paired_groups(simulation) > 0))?;
    assert!(simulation.get_time() > start_time + 7 * SECOND);
    assert_eq!(simulation.sum_metric("credit_barrier_timeouts")?, 0);
    simulation.finish()
}

/// Heartbeats take half of this link. Each suspicion discards the held entries, so a queue that causes them prevents the barrier.
#[test]
fn catch_up_ends_on_a_link_of_half_a_megabit() -> TestResult {
    for seed in 0..8 {
        let mut config = create_config(seed, seed % 2 == 0);
        (config.storage.state_sync_chunk_bytes, config.storage.checkpoint_bytes) = (1 << 20, 1 << 20);
        let mut simulation = cut_racks(config, |simulation| {
            simulation.set_request_rate(20.0);
            simulation.run_for(2 * SECOND)?;
            simulation.start_fault(Fault::RackBandwidth { bytes_per_second: 60_000 });
            Ok(())
        })?;
        let suspicion_count = simulation.sum_metric("peer_suspicions")?;
        simulation.run_until("every group is paired", 30 * SECOND, |simulation| {
            Ok(count_paired_groups(simulation) == GROUP_COUNT as usize)
        })?;
        assert!(simulation.sum_metric("peer_suspicions")? < suspicion_count + 100, "seed {seed}");
        assert_eq!(simulation.sum_metric("credit_barrier_timeouts")?, 0);
    }
    Ok(())
}

/// The resynchronization after a snapshot counted as a failure of the peer, so the whole backlog crossed the link again.
#[test]
fn installed_snapshot_moves_no_tail_to_the_other_rack() -> TestResult {
    for seed in 0..4 {
        let mut simulation = cut_racks(create_config(seed, true), limit_link)?;
        let change_count = simulation.sum_metric("holder_changes")?;
        wait_until_paired(&mut simulation)?;
        assert_eq!(simulation.sum_metric("holder_changes")?, change_count, "seed {seed}");
    }
    Ok(())
}

#[test]
fn stuck_group_delays_the_others_for_a_bounded_time() -> TestResult {
    let faults = [
        Fault::Kill { node_id: 3 },
        Fault::Pause { node_id: 0 },
        Fault::Cut { from: Target::Node(2), to: Target::Rack(1) },
    ];
    for (seed, fault) in (0..).zip(faults) {
        let mut simulation = cut_racks(create_config(seed, seed % 2 == 0), |simulation| {
            simulation.start_fault(fault);
            Ok(())
        })?;
        simulation.run_for(4 * SECOND)?;
        assert_eq!(count_paired_groups(&simulation), 0, "{fault:?}");
        simulation.run_for(4 * SECOND)?;
        assert_eq!(count_paired_groups(&simulation), GROUP_COUNT as usize / 4 * 3, "{fault:?}");
        simulation.finish()?;
    }
    Ok(())
}

/// A held snapshot kept the next download of a small disk waiting, and a leader without the witness waited for its own commit.
#[test]
fn barrier_does_not_wait_for_a_copy_that_waits_for_the_barrier() -> TestResult {
    for seed in [1149, 1929] {
        twinlog_sim::run_transfer_seed(seed)?;
    }
    Ok(())
}

#[test]
fn cut_without_credits_needs_no_barrier_and_format_6_has_none() -> TestResult {
    for (transfer_share, format_version, has_barrier) in
        [(0.0, ClusterVersion::V7, false), (1.0, ClusterVersion::V6, false), (1.0, ClusterVersion::V7, true)]
    {
        let mut simulation =
            cut_racks(SimulationConfig { transfer_share, format_version, ..create_config(0, true) }, |_| Ok(()))?;
        wait_until_paired(&mut simulation)?;
        assert_eq!(simulation.sum_metric("credit_barriers")? > 0, has_barrier);
        simulation.finish()?;
    }
    Ok(())
}
