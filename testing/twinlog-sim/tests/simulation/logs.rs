//! Logs are created and deleted while nodes fail (R18).

use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use twinlog_sim::{Fault, Simulation, SimulationConfig, Statistics, Target, Violation};

use crate::support::{RACK_CUT, SECOND, SETTLE_TIMEOUT, TestResult, start_cluster};

fn create_log(simulation: &mut Simulation, name: &str, group_count: u32, timeout: Duration) -> Result<u32, Violation> {
    let log_id = simulation.start_log(name, group_count)?.expect("both racks have a usable node");
    simulation.run_until("the log is active", timeout, |simulation| simulation.try_activate_log(log_id))?;
    Ok(log_id)
}

fn inject_random_fault(simulation: &mut Simulation, random: &mut SmallRng, node_count: u32) -> TestResult {
    let (node_id, delay) = (random.random_range(0..node_count), Duration::from_millis(100));
    let faults = [
        RACK_CUT,
        Fault::Cut { from: Target::Node(node_id), to: Target::Witness },
        Fault::Cut { from: Target::Node(node_id), to: Target::Clients },
        Fault::Kill { node_id },
        Fault::PowerLoss { node_id },
        Fault::CrashDuringIo { node_id, operation_count: random.random_range(0..30), loses_power: random.random() },
        Fault::Stop { node_id },
        Fault::Pause { node_id },
        Fault::SlowDisk { node_id, delay },
    ];
    let duration = SECOND.mul_f64(random.random_range(0.0..1.5));
    if random.random_ratio(1, 10) {
        (0..node_count).for_each(|node_id| simulation.inject_fault(Fault::PowerLoss { node_id }, duration));
    } else {
        simulation.inject_fault(*faults.choose(random).unwrap(), duration);
    }
    simulation.run_for(SECOND.mul_f64(random.random_range(0.0..0.1)))
}

/// Starts logs, and activates, abandons or deletes them. Faults strike between all steps.
fn run_random_schedule(seed: u64, counts: &mut Statistics) -> TestResult {
    let mut random = SmallRng::seed_from_u64(seed);
    let node_count = random.random_range(2..=4);
    let simulation = &mut start_cluster(SimulationConfig::new(seed, node_count, 1))?;
    let mut log_ids = Vec::new();
    // Few faults outlast 2 s, so one creation has a timeout that many do.
    for timeout in [2000, 2000, 200, 2000, 2000, 2000, 2000].map(Duration::from_millis) {
        let name = ["orders", "events", "refunds"].choose(&mut random).unwrap();
        if let Some(log_id) = simulation.start_log(name, random.random_range(1..4))? {
            simulation.run_for(SECOND.mul_f64(random.random_range(0.0..0.1)))?;
            inject_random_fault(simulation, &mut random, node_count)?;
            let (deadline, mut is_active) = (simulation.get_time() + timeout, false);
            while !is_active && simulation.get_time() < deadline {
                simulation.run_for(Duration::from_millis(20))?;
                is_active = simulation.try_activate_log(log_id)?;
            }
            counts.add_count(if is_active { "activated" } else { "abandoned" }, 1);
            if is_active { log_ids.push(log_id) } else { simulation.delete_log(log_id) }
        }
        inject_random_fault(simulation, &mut random, node_count)?;
        simulation.run_for(SECOND.mul_f64(random.random_range(0.0..1.5)))?;
        if !log_ids.is_empty() && random.random_ratio(1, 3) {
            simulation.delete_log(log_ids.swap_remove(random.random_range(0..log_ids.len())));
            counts.add_count("deleted", 1);
        }
    }
    simulation.finish()?;
    assert_eq!(simulation.take_statistics().get_count("forced_recoveries"), 0, "seed {seed}");
    simulation.run_until("no replica of a deleted log remains", SETTLE_TIMEOUT, |simulation| {
        let replica_count: usize = simulation.get_cluster_status()?.nodes.iter().map(|node| node.replica_count).sum();
        Ok(replica_count == 2 * simulation.list_active_groups().len())
    })
}

/// `TWINLOG_LOG_SEEDS` sets the number of seeds.
#[test]
fn logs_are_created_and_deleted_under_random_faults() {
    let seed_count = std::env::var("TWINLOG_LOG_SEEDS").map_or(40, |text| text.parse().unwrap());
    let mut counts = Statistics::default();
    for seed in 0..seed_count {
        assert_eq!(run_random_schedule(seed, &mut counts), Ok(()), "seed {seed}");
    }
    assert!(["activated", "abandoned", "deleted"].iter().all(|name| counts.get_count(name) >= 5), "{counts:?}");
}

#[test]
fn log_of_1000_groups_starts_within_2_s_and_neither_that_nor_its_deletion_causes_a_fence() -> TestResult {
    let mut config = SimulationConfig::new(0, 4, 8);
    config.storage.checkpoint_bytes = 1 << 20;
    let simulation = &mut start_cluster(config)?;
    let log_id = create_log(simulation, "orders", 1000, SECOND * 2)?;
    simulation.set_request_rate(3000.0);
    simulation.run_for(SECOND / 10)?;
    simulation.delete_log(log_id);
    simulation.set_request_rate(100.0);
    simulation.run_for(SECOND * 2)?;
    assert_eq!(simulation.sum_metric("fences_started")?, 0);
    simulation.finish()
}

#[test]
fn node_that_returns_with_a_disk_from_before_the_log_catches_up_and_elects_no_empty_replica() -> TestResult {
    for (seed, reboots) in [(0, false), (1, true), (2, false), (3, true)] {
        let simulation = &mut start_cluster(SimulationConfig::new(seed, 2, 1))?;
        simulation.back_up_disk(1);
        let log_id = create_log(simulation, "orders", 2, SETTLE_TIMEOUT)?;
        simulation.run_for(SECOND)?;
        simulation.inject_fault(Fault::Kill { node_id: 0 }, SECOND * 20);
        simulation.inject_fault(Fault::Rollback { node_id: 1, reboots }, Duration::ZERO);
        simulation.run_for(SECOND * 15)?;
        assert!(simulation.get_replica(1, 0).is_some() && simulation.get_replica(1, log_id).is_none(), "seed {seed}");
        simulation.finish()?;
        assert_eq!(simulation.take_statistics().get_count("forced_recoveries"), 0, "seed {seed}");
    }
    Ok(())
}
