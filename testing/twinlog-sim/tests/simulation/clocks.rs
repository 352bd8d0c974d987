//! Retention by age through long outages. `finish` checks by the true time that nothing was deleted early.

use std::time::Duration;

use twinlog_proto::v1::{AppendRequest, NewRecord, call::Request};
use twinlog_sim::{Fault, Simulation, SimulationConfig, Violation};

use crate::support::*;

const MAX_AGE: Duration = Duration::from_secs(50);
const YEAR_MS: i64 = 365 * 86_400_000;

/// Starts a pair without the random load, whose trims would hide those of retention.
fn start_with_retention() -> Result<Simulation, Violation> {
    let mut config = SimulationConfig { request_rate: 0.0, ..SimulationConfig::new(1, 2, 1) };
    config.retention.max_age_ms = MAX_AGE.as_millis() as u64;
    config.shard.maintenance_interval = SECOND;
    start_cluster(config)
}

/// Appends enough records for a checkpoint.
fn fill_segments(simulation: &mut Simulation) -> TestResult {
    for _ in 0..20 {
        let append = AppendRequest::new([NewRecord::put("", vec![0; 1000])]);
        simulation.execute_request(0, Request::Append(AppendRequest { group: Some(0), generation: 1, ..append }))?;
    }
    Ok(())
}

#[test]
fn survivor_that_restarts_with_ever_other_clocks_keeps_counting_ages() -> TestResult {
    let mut simulation = start_with_retention()?;
    simulation.start_fault(Fault::Kill { node_id: NODE_B });
    simulation.start_fault(Fault::WrongClock { node_id: NODE_A, error_ms: -YEAR_MS });
    simulation.run_for(SECOND * 10)?;
    fill_segments(&mut simulation)?;
    for error_years in [70, -50, 0, 1, -1] {
        simulation.start_fault(Fault::WrongClock { node_id: NODE_A, error_ms: error_years * YEAR_MS });
        simulation.inject_fault(Fault::PowerLoss { node_id: NODE_A }, SECOND);
        simulation.run_for(MAX_AGE * 2 / 5)?;
    }
    assert!(simulation.get_start_offset(0) > 0);
    simulation.finish()
}

#[test]
fn time_in_which_both_nodes_are_down_counts_once_their_clocks_agree() -> TestResult {
    let mut simulation = start_with_retention()?;
    fill_segments(&mut simulation)?;
    for node_id in [NODE_A, NODE_B] {
        simulation.inject_fault(Fault::Kill { node_id }, MAX_AGE);
    }
    simulation.run_for(MAX_AGE + SECOND * 5)?;
    assert!(simulation.get_start_offset(0) > 0);
    simulation.finish()
}

#[test]
fn wrong_time_source_of_either_rack_deletes_nothing_early() -> TestResult {
    for (node_id, error_ms) in [(NODE_A, YEAR_MS), (NODE_A, -YEAR_MS), (NODE_B, YEAR_MS), (NODE_B, -YEAR_MS)] {
        let mut config =
            SimulationConfig { request_rate: 0.0, has_rack_clocks: true, ..SimulationConfig::new(1, 4, 16) };
        config.retention.max_age_ms = 20_000;
        config.shard.maintenance_interval = SECOND;
        let mut simulation = start_cluster(config)?;
        fill_segments(&mut simulation)?;
        let fault = simulation.start_fault(Fault::WrongClock { node_id, error_ms });
        simulation.run_for(SECOND * 3)?;
        simulation.inject_fault(Fault::PowerLoss { node_id }, SECOND);
        simulation.run_for(SECOND * 6)?;
        simulation.end_fault(fault);
        simulation.run_for(SECOND * 3)?;
        assert_eq!(simulation.get_start_offset(0), 0, "node_id {node_id}, error_ms {error_ms}");
        simulation.finish()?;
        assert!(simulation.get_start_offset(0) > 0);
    }
    Ok(())
}

/// Data of format version 1 can have such timestamps after a single wrong clock.
#[test]
fn records_with_future_timestamps_still_age() -> TestResult {
    let mut simulation = start_with_retention()?;
    let faults =
        [NODE_A, NODE_B].map(|node_id| simulation.start_fault(Fault::WrongClock { node_id, error_ms: 70 * YEAR_MS }));
    simulation.run_for(SECOND * 3)?;
    fill_segments(&mut simulation)?;
    assert_eq!(simulation.sum_metric("clock_confirmed")?, 2, "only a confirmed step enters the timestamps");
    // The disagreement between the corrections causes a time mark at once, as the upgrade does.
    for fault in faults {
        simulation.end_fault(fault);
        simulation.run_for(SECOND * 3)?;
    }
    simulation.run_for(MAX_AGE - SECOND * 8)?;
    assert_eq!(simulation.get_start_offset(0), 0);
    simulation.run_for(SECOND * 8)?;
    assert!(simulation.get_start_offset(0) > 0);
    simulation.finish()
}
