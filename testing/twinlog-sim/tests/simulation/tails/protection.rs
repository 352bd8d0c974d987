//! A group that can have a holder gets one and keeps it, and its complete tail counts as complete.

use std::ops::Range;
use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use twinlog_cluster::SingleCopyGroup;
use twinlog_consensus::{CommitMode, Replica};
use twinlog_proto::v1::{AppendRequest, NewRecord, RetentionPolicy};
use twinlog_sim::{Fault, Simulation, SimulationConfig, Target, Violation};

use super::{HOLDER, SECOND_HOLDER};
use crate::support::*;

const SLOW_WITNESS: Fault = Fault::WitnessDelay { delay: Duration::from_millis(300), reply_loss: 0.0 };

fn create_config(seed: u64, node_count: u32, group_count: u32) -> SimulationConfig {
    let config = SimulationConfig::new(seed, node_count, group_count);
    SimulationConfig { request_rate: 0.0, has_two_copy_appends: false, has_client_trims: false, ..config }
}

/// Waits until each group on one copy has a tail that protects it, and returns those groups. One without a command since
/// its fence may have no holder if `allows_idle_groups`.
fn wait_until_protected(
    simulation: &mut Simulation,
    allows_idle_groups: bool,
) -> Result<Vec<SingleCopyGroup>, Violation> {
    let is_protected =
        |group: &SingleCopyGroup| group.is_tail_protected || (allows_idle_groups && group.holder_node_id.is_none());
    simulation.run_until("every group on one copy is protected", SECOND * 60, |simulation| {
        simulation.run_for(SECOND / 10)?;
        let status = simulation.get_cluster_status()?;
        Ok(status.unavailable_groups.is_empty() && status.single_copy_groups.iter().all(is_protected))
    })?;
    let mut groups = simulation.get_cluster_status()?.single_copy_groups;
    groups.retain(|group| group.is_tail_protected);
    Ok(groups)
}

fn wait_for_takeover(simulation: &mut Simulation, node_id: u32, group: u32) -> TestResult {
    simulation.run_until("the peer has taken over", SETTLE_TIMEOUT, |simulation| {
        Ok(simulation.get_replica(node_id, group).and_then(Replica::get_commit_mode) == Some(CommitMode::Solo))
    })
}

/// Injects short faults into a long outage. Each group must then keep one complete tail, which elects its peer.
fn run_outage_seed(seed: u64) -> TestResult {
    let random = &mut SmallRng::seed_from_u64(seed);
    let node_count = 2 * random.random_range(2..=6);
    let mut config = create_config(seed, node_count, random.random_range(1..=node_count));
    config.request_rate = *[0.0, 20.0, 200.0].choose(random).unwrap();
    config.transfer_share = *[0.0, 0.5].choose(random).unwrap();
    config.shard.tail_takeover = true;
    let is_idle = config.request_rate == 0.0;
    let mut simulation = start_cluster(config)?;
    if random.random() {
        simulation.inject_fault(SLOW_WITNESS, SECOND * 5);
    }
    let lost_rack = (1..node_count).step_by(2).map(|node_id| Fault::PowerLoss { node_id }).collect();
    let outages = [vec![RACK_CUT], vec![Fault::Kill { node_id: NODE_B }], lost_rack];
    let outage = Vec::from_iter(outages.choose(random).unwrap().iter().map(|fault| simulation.start_fault(*fault)));
    simulation.run_for(SECOND * 8)?;
    for _ in 0..random.random_range(0..3) {
        let groups = wait_until_protected(&mut simulation, is_idle)?;
        let Some(node_id) = groups.choose(random).and_then(|group| group.holder_node_id) else { continue };
        let faults = [
            Fault::Kill { node_id },
            Fault::Stop { node_id },
            Fault::Pause { node_id },
            Fault::PowerLoss { node_id },
            Fault::ResetConnections { node_id },
            Fault::SlowDisk { node_id, delay: SECOND / 2 },
        ];
        simulation.inject_fault(*faults.choose(random).unwrap(), SECOND.mul_f64(random.random_range(0.0..3.0)));
        simulation.run_for(SECOND * 5)?;
    }
    // A tail can still move to the other rack once a failed holder is no longer excluded.
    simulation.run_for(SECOND * 10)?;
    let groups = wait_until_protected(&mut simulation, is_idle)?;
    let change_count = simulation.sum_metric("holder_changes")?;
    simulation.run_for(SECOND * 5)?;
    assert_eq!(simulation.sum_metric("holder_changes")?, change_count, "seed {seed}");

    if let Some(&SingleCopyGroup { group, leader_node_id, holder_node_id: Some(node_id), .. }) = groups.choose(random) {
        let peer = simulation.get_replica(leader_node_id, group).and_then(Replica::get_peer).unwrap();
        simulation.start_fault(Fault::Kill { node_id: leader_node_id });
        simulation.run_for(SECOND * 7)?;
        if random.random() {
            simulation.inject_fault(Fault::PowerLoss { node_id }, SECOND);
        }
        outage.into_iter().for_each(|fault| simulation.end_fault(fault));
        wait_for_takeover(&mut simulation, peer.node_id.0, group)?;
    }
    simulation.finish()?;
    assert_eq!(simulation.take_statistics().get_count("forced_recoveries"), 0, "seed {seed}");
    Ok(())
}

fn assert_outages_keep_complete_tails(seeds: Range<u64>) {
    let failures = seeds.filter_map(|seed| Some((seed, run_outage_seed(seed).err()?.message)));
    assert_eq!(failures.take(10).collect::<Vec<_>>(), []);
}

#[test]
fn every_outage_has_a_complete_tail_that_elects_the_peer() {
    assert_outages_keep_complete_tails(0..40);
}

#[test]
#[ignore = "takes minutes"]
fn every_outage_has_a_complete_tail_that_elects_the_peer_for_many_seeds() {
    assert_outages_keep_complete_tails(40..1000);
}

#[test]
fn holder_in_a_large_rack_seals_the_tail_of_a_dead_survivor() -> TestResult {
    let mut simulation = start_cluster(create_config(0, 8, 1))?;
    let cut = simulation.start_fault(RACK_CUT);
    wait_until_solo(&mut simulation, NODE_A)?;
    assert_eq!(wait_until_protected(&mut simulation, false)?[0].holder_node_id, Some(HOLDER));
    simulation.start_fault(Fault::Wipe { node_id: NODE_A });
    simulation.run_for(SECOND * 7)?;
    simulation.inject_fault(Fault::PowerLoss { node_id: HOLDER }, SECOND);
    simulation.end_fault(cut);
    simulation.finish()?;
    assert_eq!(simulation.take_statistics().get_count("forced_recoveries"), 0);
    Ok(())
}

#[test]
fn idle_tail_learns_of_its_commit_after_a_slow_fence() -> TestResult {
    let mut simulation = start_cluster(create_config(0, 4, 1))?;
    simulation.run_for(SECOND * 7)?;
    simulation.inject_fault(SLOW_WITNESS, SECOND * 8);
    let power_loss = simulation.start_fault(Fault::PowerLoss { node_id: NODE_B });
    simulation.run_for(SECOND * 10)?;
    assert_eq!(wait_until_protected(&mut simulation, false)?.len(), 1);
    simulation.start_fault(Fault::Kill { node_id: NODE_A });
    simulation.end_fault(power_loss);
    wait_for_takeover(&mut simulation, NODE_B, 0)?;
    simulation.finish()
}

#[test]
fn peer_without_a_link_to_the_other_rack_finds_the_new_holder() -> TestResult {
    let mut config = create_config(0, 6, 1);
    config.shard.tail_takeover = true;
    let mut simulation = start_cluster(config)?;
    let cut = simulation.start_fault(RACK_CUT);
    wait_until_solo(&mut simulation, NODE_A)?;
    simulation.run_for(SECOND * 10)?;
    simulation.start_fault(Fault::Kill { node_id: HOLDER });
    simulation.run_for(SECOND)?;
    assert_eq!(wait_until_protected(&mut simulation, false)?[0].holder_node_id, Some(SECOND_HOLDER));
    simulation.start_fault(Fault::Kill { node_id: NODE_A });
    simulation.end_fault(cut);
    wait_for_takeover(&mut simulation, NODE_B, 0)?;
    simulation.finish()
}

#[test]
fn peer_finds_a_new_holder_although_none_of_its_links_has_changed() -> TestResult {
    let mut config = create_config(0, 6, 1);
    config.shard.tail_takeover = true;
    let mut simulation = start_cluster(config)?;
    simulation.start_fault(Fault::Cut { from: Target::Node(NODE_A), to: Target::Node(NODE_B) });
    wait_until_solo(&mut simulation, NODE_A)?;
    simulation.start_fault(Fault::Cut { from: Target::Node(HOLDER), to: Target::Node(NODE_B) });
    simulation.run_for(SECOND * 10)?;
    simulation.start_fault(Fault::Kill { node_id: HOLDER });
    simulation.run_for(SECOND)?;
    assert_eq!(wait_until_protected(&mut simulation, false)?[0].holder_node_id, Some(SECOND_HOLDER));
    simulation.start_fault(Fault::Kill { node_id: NODE_A });
    wait_for_takeover(&mut simulation, NODE_B, 0)?;
    simulation.finish()
}

#[test]
fn seals_of_a_backup_do_not_prevent_the_takeover_of_an_idle_group() -> TestResult {
    let mut simulation = start_cluster(create_config(0, 4, 1))?;
    simulation.run_backup_once()?;
    assert_eq!(append_on_node(&mut simulation, NODE_A)?, Ok(2));
    simulation.run_for(SECOND * 7)?;
    let cut = simulation.start_fault(RACK_CUT);
    simulation.run_for(SECOND * 10)?;
    // The first run moves its cursor, and each change of the settings causes a seal.
    for max_age_ms in [3_600_000, 7_200_000] {
        simulation.set_retention(RetentionPolicy { max_age_ms, ..Default::default() });
        simulation.run_backup_once()?;
        simulation.run_for(SECOND * 70)?;
    }
    let last_position = simulation.get_replica(NODE_A, 0).unwrap().get_log().get_last_position();
    simulation.start_fault(Fault::Kill { node_id: NODE_A });
    simulation.end_fault(cut);
    wait_for_takeover(&mut simulation, NODE_B, 0)?;
    assert!(simulation.get_replica(NODE_B, 0).unwrap().get_log().contains(last_position));
    simulation.finish()
}

/// Returns the number of bytes that a solo leader A has logged under about 6 s of load.
fn load_solo_group(simulation: &mut Simulation) -> Result<u64, Violation> {
    simulation.set_request_rate(300.0);
    simulation.run_for(SECOND * 6)?;
    simulation.set_request_rate(0.0);
    simulation.run_for(SECOND)?;
    Ok(simulation.get_cluster_status()?.single_copy_groups[0].exposed_bytes)
}

#[test]
fn backfill_waits_for_the_checkpoints_of_a_slow_holder() -> TestResult {
    let mut config = SimulationConfig { max_value_bytes: 30_000, ..create_config(0, 4, 1) };
    config.storage.memory_budget_bytes = 1 << 20;
    let mut simulation = start_cluster(config)?;
    simulation.start_fault(Fault::Kill { node_id: NODE_B });
    let holder_kill = simulation.start_fault(Fault::Kill { node_id: HOLDER });
    let backlog_bytes = load_solo_group(&mut simulation)?;
    assert!(backlog_bytes > 4 << 20, "{backlog_bytes}");
    simulation.end_fault(holder_kill);
    simulation.start_fault(Fault::SlowJobs { node_id: HOLDER, delay: SECOND / 2 });
    let mut peak_bytes = 0;
    simulation.run_until("the tail is complete", SECOND * 120, |simulation| {
        simulation.run_for(SECOND / 20)?;
        peak_bytes = peak_bytes.max(simulation.sum_metric("held_tail_memory_bytes")?);
        // The status lists no such group during the fence that names the holder.
        Ok(simulation.get_cluster_status()?.single_copy_groups.first().is_some_and(|group| group.is_tail_protected))
    })?;
    assert!((1 << 18..2 << 20).contains(&peak_bytes), "{peak_bytes}");
    assert_eq!(simulation.sum_metric("holder_changes")?, 1);
    simulation.finish()
}

#[test]
fn backfill_ends_while_appends_keep_megabytes_in_flight_to_the_holder() -> TestResult {
    let mut config = SimulationConfig { max_value_bytes: 3000, ..create_config(0, 4, 1) };
    config.storage = twinlog_storage::StorageConfig { min_free_disk_bytes: 0, ..Default::default() };
    let mut simulation = start_cluster(config)?;
    simulation.start_fault(Fault::Kill { node_id: NODE_B });
    let holder_kill = simulation.start_fault(Fault::Kill { node_id: HOLDER });
    load_solo_group(&mut simulation)?;
    // The holder is never slower than its leader.
    for (node_id, delay) in [(NODE_A, SECOND / 4), (HOLDER, SECOND / 8)] {
        simulation.start_fault(Fault::SlowDisk { node_id, delay });
    }
    simulation.end_fault(holder_kill);
    simulation.run_until("A has a holder", SETTLE_TIMEOUT, |simulation| {
        Ok(simulation.get_replica(NODE_A, 0).and_then(Replica::get_holder).is_some())
    })?;
    simulation.run_for(SECOND * 3 / 4)?;
    assert!(!simulation.get_cluster_status()?.single_copy_groups[0].is_tail_protected);
    simulation.run_until("the tail is complete", SECOND * 5, |simulation| {
        let records = [NewRecord::put("", vec![0; 600_000])];
        simulation.submit_call(
            NODE_A,
            0,
            AppendRequest { group: Some(0), generation: 1, ..AppendRequest::new(records) }.into(),
        );
        simulation.run_for(SECOND / 100)?;
        Ok(simulation.get_cluster_status()?.single_copy_groups[0].is_tail_protected)
    })
}

#[test]
fn restarted_holder_gets_only_the_entries_that_it_has_missed() -> TestResult {
    for fault in
        [Fault::Stop { node_id: HOLDER }, Fault::Kill { node_id: HOLDER }, Fault::PowerLoss { node_id: HOLDER }]
    {
        let mut simulation = start_cluster(create_config(0, 4, 1))?;
        simulation.start_fault(Fault::Kill { node_id: NODE_B });
        load_solo_group(&mut simulation)?;
        let tail_bytes = simulation.sum_metric("held_tail_bytes")?;
        // The budget of the tails is a tenth of that.
        simulation.set_disk_capacity(HOLDER, Some(tail_bytes * 16));
        simulation.set_request_rate(10.0);
        simulation.inject_fault(fault, SECOND * 3);
        simulation.run_for(SECOND * 3)?;
        assert!(!simulation.get_cluster_status()?.single_copy_groups[0].is_tail_protected);
        wait_until_protected(&mut simulation, false)?;
        let sent_bytes = simulation.sum_metric("tail_backfill_bytes")?;
        assert!(sent_bytes < tail_bytes / 10, "{fault:?}: {sent_bytes} of {tail_bytes} bytes");
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn tail_returns_to_the_other_rack_after_each_restart_of_its_holder() -> TestResult {
    const REMOTE_HOLDER: u32 = 3;
    let mut simulation =
        start_cluster(SimulationConfig { transfer_share: 0.5, request_rate: 50.0, ..create_config(0, 4, 2) })?;
    simulation.run_for(SECOND * 2)?;
    simulation.start_fault(Fault::Kill { node_id: NODE_B });
    for restart_count in 0..6 {
        simulation.run_for(SECOND * 3)?;
        let holder = simulation.get_replica(NODE_A, 0).and_then(Replica::get_holder);
        assert_eq!(holder.map(|holder| holder.replica_id.node_id.0), Some(REMOTE_HOLDER), "{restart_count} restarts");
        simulation.inject_fault(Fault::Kill { node_id: REMOTE_HOLDER }, SECOND / 2);
    }
    simulation.finish()
}
