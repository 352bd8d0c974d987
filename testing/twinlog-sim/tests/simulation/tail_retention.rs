//! A holder keeps the entries on which credits have relied (T8).

use std::time::Duration;

use twinlog_sim::{Fault, Simulation, SimulationConfig};

use crate::support::*;

fn create_config(seed: u64, request_rate: f64) -> SimulationConfig {
    SimulationConfig {
        transfer_share: 1.0,
        channel_message_loss: 0.0,
        request_rate,
        ..SimulationConfig::new(seed, 6, 18)
    }
}

/// Runs `script` in a loaded rack cut, and then wipes a survivor. No channel may need a correction.
fn assert_lost_survivor_loses_no_money(config: SimulationConfig, script: impl Fn(&mut Simulation)) -> TestResult {
    let mut simulation = start_cluster(config)?;
    let cut = simulation.start_fault(RACK_CUT);
    simulation.run_for(2 * SECOND)?;
    script(&mut simulation);
    simulation.run_for(3 * SECOND)?;
    assert_eq!(append_on_node(&mut simulation, NODE_A)?, Ok(1));
    simulation.set_request_rate(0.0);
    simulation.inject_fault(Fault::Wipe { node_id: NODE_A }, Duration::ZERO);
    simulation.end_fault(cut);
    simulation.finish()?;
    let statistics = simulation.take_statistics();
    assert!(statistics.get_count("forced_recoveries") > 0);
    assert_eq!(
        ["groups_with_two_copy_loss", "planned_reversals", "planned_replays"].map(|name| statistics.get_count(name)),
        [0; 3]
    );
    Ok(())
}

#[test]
fn tail_at_its_budget_keeps_what_it_has_protected() -> TestResult {
    (0..2).try_for_each(|seed| {
        let mut config = create_config(seed, 1000.0);
        (config.storage.tail_disk_percent, config.disk_capacities) = (1, vec![Some(8 << 20); 6]);
        assert_lost_survivor_loses_no_money(config, |_| ())
    })
}

#[test]
fn replaced_holder_keeps_what_it_has_protected() -> TestResult {
    let node_id = 2;
    let faults = [Fault::Pause { node_id }, Fault::Kill { node_id }, Fault::FullDisk { node_id, free_bytes: 0 }];
    faults.into_iter().try_for_each(|fault| {
        let mut config = create_config(0, 300.0);
        // The backfill of the next holder does not end before the wipe.
        config.shard.catch_up_bytes_per_second = 1000;
        assert_lost_survivor_loses_no_money(config, |simulation| simulation.inject_fault(fault, 2 * SECOND))
    })
}
