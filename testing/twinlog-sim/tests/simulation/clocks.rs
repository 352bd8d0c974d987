//! Retention by age and holds through long outages and steps of clocks. `finish` checks by the true time that nothing was deleted early.

use std::time::Duration;

use twinlog_proto::v1::{AppendRequest, NewHold, NewRecord, Payer, call::Request, call_reply::Result as CallResult};
use twinlog_sim::{Fault, Simulation, SimulationConfig, Target, Violation};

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
        simulation.execute_request(0, create_filler())?;
    }
    Ok(())
}

fn create_filler() -> Request {
    let append = AppendRequest::new([NewRecord::put("", vec![0; 1000])]);
    Request::Append(AppendRequest { group: Some(0), generation: 1, ..append })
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
fn step_during_a_reboot_of_both_replicas_deletes_nothing_early() -> TestResult {
    let mut simulation = start_with_retention()?;
    fill_segments(&mut simulation)?;
    for node_id in [NODE_A, NODE_B] {
        simulation.inject_fault(Fault::PowerLoss { node_id }, SECOND);
    }
    set_clocks(&mut simulation, 3_600_000)?;
    simulation.run_for(MAX_AGE - SECOND * 10)?;
    assert_eq!(simulation.get_start_offset(0), 0);
    simulation.run_for(SECOND * 20)?;
    assert!(simulation.get_start_offset(0) > 0);
    simulation.finish()
}

#[test]
fn idle_group_keeps_counting_ages_while_its_replicas_reboot() -> TestResult {
    // In turn, each tells the other what it has measured. Together, they lose the time since the last mark.
    for (node_ids, max_delay) in [([&[NODE_A][..], &[NODE_B]], SECOND * 10), ([&[NODE_A, NODE_B]; 2], MAX_AGE * 4)] {
        let mut simulation = start_with_retention()?;
        simulation.run_for(SECOND * 2)?;
        fill_segments(&mut simulation)?;
        for node_ids in node_ids.iter().cycle().take(((MAX_AGE + max_delay).as_secs() / 10) as usize) {
            simulation.run_for(SECOND)?;
            node_ids.iter().for_each(|&node_id| simulation.inject_fault(Fault::PowerLoss { node_id }, SECOND));
            simulation.run_for(SECOND * 9)?;
        }
        assert!(simulation.get_start_offset(0) > 0, "{node_ids:?}");
        simulation.finish()?;
    }
    Ok(())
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

const HOLD_TIMEOUT: Duration = Duration::from_secs(30);

fn start_with_transfers() -> Result<Simulation, Violation> {
    let config = SimulationConfig { request_rate: 0.0, transfer_share: 1.0, ..SimulationConfig::new(1, 2, 1) };
    start_cluster(config)
}

fn open_hold(simulation: &mut Simulation, id: &'static str) -> TestResult {
    let request = AppendRequest::new_transfer(Payer::new_external("account-external"), []);
    let request = request.with_hold(NewHold::new(id, 5, HOLD_TIMEOUT)).with_idempotency_key(id);
    let request = AppendRequest { group: Some(0), records: vec![NewRecord::put("", "")], ..request };
    let result = simulation.execute_request(0, Request::Append(request))?;
    assert!(matches!(result, Some(CallResult::Append(_))), "the result is {result:?}");
    Ok(())
}

/// Requires that no hold expires within `min_duration`, and that `hold_count` holds do in the 5 s after that.
fn expect_expiries(simulation: &mut Simulation, min_duration: Duration, hold_count: u64) -> TestResult {
    simulation.run_for(min_duration)?;
    assert_eq!(simulation.sum_metric("expired_holds")?, 0);
    simulation.run_for(SECOND * 5)?;
    assert_eq!(simulation.sum_metric("expired_holds")?, hold_count);
    simulation.finish()
}

fn set_clocks(simulation: &mut Simulation, error_ms: i64) -> TestResult {
    for node_id in [NODE_A, NODE_B] {
        simulation.start_fault(Fault::WrongClock { node_id, error_ms });
    }
    simulation.run_for(SECOND)
}

#[test]
fn hold_lasts_for_its_timeout_while_the_clocks_of_both_racks_step() -> TestResult {
    for errors_ms in [[-3_600_000, 0, 0], [0, YEAR_MS, 0], [YEAR_MS, -YEAR_MS, 60_000]] {
        let mut simulation = start_with_transfers()?;
        set_clocks(&mut simulation, errors_ms[0])?;
        open_hold(&mut simulation, "order")?;
        errors_ms[1..].iter().try_for_each(|error_ms| set_clocks(&mut simulation, *error_ms))?;
        expect_expiries(&mut simulation, HOLD_TIMEOUT - SECOND * 3, 1)?;
    }
    Ok(())
}

#[test]
fn follower_keeps_a_hold_through_a_step_that_its_leader_has_not_logged() -> TestResult {
    let mut simulation = start_with_transfers()?;
    open_hold(&mut simulation, "order")?;
    simulation.start_fault(Fault::Kill { node_id: NODE_A });
    simulation.inject_fault(Fault::Kill { node_id: NODE_B }, SECOND);
    set_clocks(&mut simulation, YEAR_MS)?;
    simulation.end_all_faults();
    set_clocks(&mut simulation, YEAR_MS)?;
    expect_expiries(&mut simulation, HOLD_TIMEOUT - SECOND * 3, 1)
}

#[test]
fn hold_of_a_leader_that_has_booted_with_a_slow_clock_lasts_for_its_timeout() -> TestResult {
    let mut simulation = start_with_transfers()?;
    let downtime = HOLD_TIMEOUT * 2;
    simulation.inject_fault(Fault::PowerLoss { node_id: NODE_A }, downtime);
    let fault = simulation.start_fault(Fault::WrongClock { node_id: NODE_A, error_ms: -(downtime.as_millis() as i64) });
    simulation.run_for(downtime + SECOND * 20)?;
    assert_eq!(simulation.find_pair(0), Some([NODE_A, NODE_B]));
    open_hold(&mut simulation, "order")?;
    simulation.end_fault(fault);
    expect_expiries(&mut simulation, HOLD_TIMEOUT - SECOND, 1)
}

#[test]
fn reboot_of_a_solo_leader_whose_timestamps_are_in_the_future_expires_no_hold() -> TestResult {
    let mut simulation = start_with_transfers()?;
    set_clocks(&mut simulation, YEAR_MS)?;
    fill_segments(&mut simulation)?;
    set_clocks(&mut simulation, 0)?;
    let deadline = simulation.get_time() + HOLD_TIMEOUT;
    open_hold(&mut simulation, "order")?;
    simulation.start_fault(Fault::Kill { node_id: NODE_B });
    simulation.run_for(SECOND * 7)?;
    // A client that tries B first takes 0 to 20 s for these appends.
    for _ in 0..20 {
        let result = simulation.call_node(NODE_A, 0, create_filler())?;
        assert!(matches!(result, Some(CallResult::Append(_))), "the result is {result:?}");
        simulation.run_for(SECOND / 2)?;
    }
    simulation.inject_fault(Fault::PowerLoss { node_id: NODE_A }, SECOND);
    let remaining_duration = deadline - simulation.get_time();
    assert!(remaining_duration > SECOND * 5, "the hold must outlast the reboot, but has only {remaining_duration:?}");
    expect_expiries(&mut simulation, remaining_duration, 1)
}

#[test]
fn step_of_both_racks_deletes_nothing_early() -> TestResult {
    let mut simulation = start_with_retention()?;
    fill_segments(&mut simulation)?;
    set_clocks(&mut simulation, YEAR_MS)?;
    simulation.run_for(MAX_AGE - SECOND * 3)?;
    assert_eq!(simulation.get_start_offset(0), 0);
    simulation.run_for(SECOND * 8)?;
    assert!(simulation.get_start_offset(0) > 0);
    simulation.finish()
}

#[test]
fn failover_from_a_leader_whose_clock_has_omitted_a_pause_expires_no_hold() -> TestResult {
    let mut simulation = start_with_transfers()?;
    let pause = HOLD_TIMEOUT * 2;
    simulation.run_for(SECOND * 2)?;
    let fault = simulation.start_fault(Fault::Pause { node_id: NODE_A });
    simulation.run_for(pause)?;
    simulation.start_fault(Fault::WrongClock { node_id: NODE_A, error_ms: -(pause.as_millis() as i64) });
    simulation.end_fault(fault);
    simulation.run_for(SECOND * 40)?;
    assert_eq!(simulation.find_pair(0), Some([NODE_A, NODE_B]));
    open_hold(&mut simulation, "order")?;
    simulation.start_fault(Fault::Kill { node_id: NODE_A });
    expect_expiries(&mut simulation, HOLD_TIMEOUT - SECOND, 1)
}

#[test]
fn failover_after_an_earlier_step_of_both_racks_extends_no_hold() -> TestResult {
    let mut config = SimulationConfig { request_rate: 0.0, transfer_share: 1.0, ..SimulationConfig::new(1, 2, 1) };
    config.shard.maintenance_interval = SECOND * 20;
    let mut simulation = start_cluster(config)?;
    simulation.run_for(SECOND * 2)?;
    set_clocks(&mut simulation, 60_000)?;
    open_hold(&mut simulation, "order")?;
    simulation.run_for(SECOND * 8)?;
    simulation.start_fault(Fault::Kill { node_id: NODE_A });
    simulation.run_for(HOLD_TIMEOUT - SECOND * 9)?;
    assert_eq!(simulation.sum_metric("expired_holds")?, 0);
    simulation.run_for(SECOND * 2)?;
    assert_eq!(simulation.sum_metric("expired_holds")?, 1);
    simulation.finish()
}

#[test]
fn pause_or_downtime_of_all_nodes_extends_no_hold() -> TestResult {
    let faults: [fn(u32) -> Fault; 3] =
        [|node_id| Fault::Pause { node_id }, |node_id| Fault::Kill { node_id }, |node_id| Fault::PowerLoss { node_id }];
    for create_fault in faults {
        let mut simulation = start_with_transfers()?;
        simulation.run_for(SECOND * 2)?;
        open_hold(&mut simulation, "order")?;
        for node_id in [NODE_A, NODE_B] {
            simulation.inject_fault(create_fault(node_id), HOLD_TIMEOUT / 2);
        }
        expect_expiries(&mut simulation, HOLD_TIMEOUT - SECOND, 1)?;
    }
    Ok(())
}

#[test]
fn pauses_of_all_nodes_count_for_retention() -> TestResult {
    let mut simulation = start_with_retention()?;
    fill_segments(&mut simulation)?;
    for _ in 0..2 {
        for node_id in [NODE_A, NODE_B] {
            simulation.inject_fault(Fault::Pause { node_id }, MAX_AGE / 2);
        }
        simulation.run_for(MAX_AGE / 2 + SECOND * 3)?;
    }
    assert!(simulation.get_start_offset(0) > 0);
    simulation.finish()
}

#[test]
fn idle_survivor_logs_a_step_for_its_rebooted_peer() -> TestResult {
    let config = SimulationConfig { request_rate: 0.0, transfer_share: 1.0, ..SimulationConfig::new(1, 4, 16) };
    let mut simulation = start_cluster(config)?;
    simulation.run_for(SECOND * 2)?;
    open_hold(&mut simulation, "order")?;
    let [leader_id, follower_id] = simulation.find_pair(0).expect("the group is paired");
    let outage = simulation.start_fault(Fault::PowerLoss { node_id: follower_id });
    simulation.run_for(SECOND * 5)?;
    (0..4).for_each(|node_id| _ = simulation.start_fault(Fault::WrongClock { node_id, error_ms: YEAR_MS }));
    simulation.run_for(SECOND * 3)?;
    simulation.inject_fault(Fault::PowerLoss { node_id: leader_id }, SECOND);
    simulation.end_fault(outage);
    simulation.run_for(SECOND * 15)?;
    assert_eq!(simulation.sum_metric("expired_holds")?, 0);
    simulation.finish()
}

#[test]
#[ignore = "expected failure: no clock tells a step of both racks during their reboot from downtime"]
fn step_during_a_reboot_of_both_replicas_expires_no_hold() -> TestResult {
    let mut simulation = start_with_transfers()?;
    simulation.run_for(SECOND * 2)?;
    open_hold(&mut simulation, "order")?;
    for node_id in [NODE_A, NODE_B] {
        simulation.inject_fault(Fault::PowerLoss { node_id }, SECOND);
    }
    set_clocks(&mut simulation, 60_000)?;
    expect_expiries(&mut simulation, HOLD_TIMEOUT - SECOND * 2, 1)
}

#[test]
fn tolerated_step_during_the_reboot_of_a_leader_expires_no_hold() -> TestResult {
    let mut simulation = start_with_transfers()?;
    simulation.start_fault(Fault::WrongClock { node_id: NODE_A, error_ms: -450 });
    simulation.run_for(SECOND * 6)?;
    assert_eq!(simulation.find_pair(0), Some([NODE_A, NODE_B]));
    open_hold(&mut simulation, "order")?;
    // The follower cannot take over, which would log the difference of the two clocks.
    simulation.inject_fault(Fault::Cut { from: Target::Node(NODE_B), to: Target::Store }, SECOND * 2);
    simulation.inject_fault(Fault::PowerLoss { node_id: NODE_A }, SECOND / 100);
    simulation.start_fault(Fault::WrongClock { node_id: NODE_A, error_ms: 0 });
    expect_expiries(&mut simulation, HOLD_TIMEOUT - SECOND / 10, 1)
}

#[test]
fn hold_expires_although_its_solo_leader_keeps_rebooting() -> TestResult {
    let mut simulation = start_with_transfers()?;
    simulation.run_for(SECOND * 2)?;
    simulation.start_fault(Fault::Kill { node_id: NODE_B });
    simulation.run_for(SECOND * 5)?;
    open_hold(&mut simulation, "order")?;
    for _ in 0..4 {
        simulation.inject_fault(Fault::PowerLoss { node_id: NODE_A }, SECOND);
        simulation.run_for(HOLD_TIMEOUT * 2 / 3)?;
    }
    assert_eq!(simulation.get_cluster_status()?.transfers.open_hold_count, 0);
    simulation.finish()
}

#[test]
fn restart_of_both_processes_right_after_a_step_expires_no_hold() -> TestResult {
    let mut config = SimulationConfig { request_rate: 0.0, transfer_share: 1.0, ..SimulationConfig::new(1, 2, 1) };
    config.shard.maintenance_interval = SECOND * 20;
    let mut simulation = start_cluster(config)?;
    simulation.run_for(SECOND * 2)?;
    open_hold(&mut simulation, "order")?;
    // The disks keep the step out of the log.
    let faults = [NODE_A, NODE_B].map(|node_id| simulation.start_fault(Fault::SlowDisk { node_id, delay: SECOND * 2 }));
    set_clocks(&mut simulation, YEAR_MS)?;
    for (node_id, fault) in [NODE_A, NODE_B].into_iter().zip(faults) {
        simulation.inject_fault(Fault::Kill { node_id }, SECOND);
        simulation.end_fault(fault);
    }
    expect_expiries(&mut simulation, HOLD_TIMEOUT - SECOND * 2, 1)
}
