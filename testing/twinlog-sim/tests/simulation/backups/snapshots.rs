//! Each offered snapshot equals the cluster at that real time.

use std::ops::RangeInclusive;

use twinlog_proto::v1::{
    AppendRequest, CommitCursorRequest, NewRecord, RetentionPolicy, SealRequest, call::Request,
    call_reply::Result as CallResult,
};
use twinlog_sim::{Fault, Simulation, SimulationConfig, Violation};
use twinlog_state_machine::AppliedState;

use crate::support::*;

const HOUR_MS: u64 = 3_600_000;

/// Returns a cluster whose only group has records, and no further load.
fn start_idle_cluster() -> Result<Simulation, Violation> {
    let mut simulation = start_cluster(SimulationConfig { has_client_trims: false, ..SimulationConfig::new(1, 2, 1) })?;
    simulation.set_request_rate(0.0);
    simulation.run_for(SECOND * 7)?;
    Ok(simulation)
}

fn execute_request(simulation: &mut Simulation, request: impl Into<Request>) -> TestResult {
    let result = simulation.execute_request(0, request.into())?.expect("the call has timed out");
    assert!(!matches!(result, CallResult::Error(_)), "{result:?}");
    Ok(())
}

fn get_generation(simulation: &Simulation) -> u64 {
    simulation.get_replica(NODE_B, 0).expect("node B runs").get_generation().0
}

fn append_record(simulation: &mut Simulation) -> TestResult {
    let (generation, records) = (get_generation(simulation), [NewRecord::put("key-0", "")]);
    execute_request(simulation, AppendRequest { group: Some(0), generation, ..AppendRequest::new(records) })
}

/// Returns a time that is a second from the previous step, and from the next.
fn take_quiet_time(simulation: &mut Simulation) -> Result<u64, Violation> {
    simulation.run_for(SECOND * 2)?;
    Ok(simulation.get_unix_ms() - 1000)
}

/// Commits the cursor `billing`, trims all records, and waits for the compaction.
fn commit_cursor_and_trim(simulation: &mut Simulation) -> TestResult {
    let (name, generation) = ("billing".into(), get_generation(simulation));
    execute_request(simulation, CommitCursorRequest { name, offset: 1, generation, ..Default::default() })?;
    simulation.trim_all_groups()?;
    simulation.run_for(SECOND * 10)
}

/// Returns whether the only group is trimmed, and whether it has a cursor.
fn describe_group(states: Vec<AppliedState>) -> (bool, bool) {
    (states[0].get_start_offset() > 0, states[0].get_cursors().iterate_cursors().next().is_some())
}

fn contains_time(ranges: Vec<RangeInclusive<u64>>, time: u64) -> bool {
    ranges.iter().any(|range| range.contains(&time))
}

fn is_restorable(simulation: &Simulation, time: u64) -> Result<bool, Violation> {
    Ok(contains_time(simulation.load_backup_catalog()?.get_restorable_times(), time))
}

/// Loses the disk of node A, and recovers the group from node B.
fn recover_from_node_b(simulation: &mut Simulation) -> TestResult {
    simulation.start_fault(Fault::Wipe { node_id: NODE_A });
    simulation.start_fault(Fault::Rollback { node_id: NODE_B, reboots: true });
    simulation.end_all_faults();
    simulation.run_for(SECOND)?;
    assert!(simulation.recover_group(0, NODE_B, None)?);
    wait_until_paired(simulation)
}

#[test]
fn trim_to_the_cursor_of_the_backup_drops_no_entry_that_it_lacks() -> TestResult {
    let mut simulation = start_idle_cluster()?;
    simulation.run_backup_once()?;
    let time = take_quiet_time(&mut simulation)?;
    commit_cursor_and_trim(&mut simulation)?;
    simulation.run_backup_once()?;
    assert_eq!(describe_group(simulation.restore_states(Some(time))?), (false, false));
    assert_eq!(describe_group(simulation.restore_states(None)?), (true, true));
    Ok(())
}

#[test]
fn entries_that_are_compacted_without_a_cursor_leave_a_gap() -> TestResult {
    let mut simulation = start_idle_cluster()?;
    simulation.run_backup_once()?;
    simulation.release_backup_cursors()?;
    let time = take_quiet_time(&mut simulation)?;
    commit_cursor_and_trim(&mut simulation)?;
    simulation.run_backup_once()?;
    assert!(!is_restorable(&simulation, time)?);
    assert_eq!(describe_group(simulation.restore_states(None)?), (true, true));
    Ok(())
}

#[test]
fn snapshot_excludes_a_later_command_of_a_group_without_a_cursor() -> TestResult {
    let mut simulation = start_idle_cluster()?;
    let time = take_quiet_time(&mut simulation)?;
    execute_request(&mut simulation, CommitCursorRequest { name: "billing".into(), ..Default::default() })?;
    simulation.run_backup_once()?;
    assert_eq!(describe_group(simulation.restore_states(Some(time))?), (false, false));
    Ok(())
}

#[test]
fn snapshot_excludes_a_later_time_mark() -> TestResult {
    let mut simulation = start_idle_cluster()?;
    simulation.run_backup_once()?;
    let time = take_quiet_time(&mut simulation)?;
    // The next leader logs a mark before its first record.
    simulation.inject_fault(Fault::Kill { node_id: NODE_A }, SECOND);
    simulation.run_for(SECOND * 10)?;
    append_record(&mut simulation)?;
    simulation.run_backup_once()?;
    assert!(simulation.restore_states(Some(time))?[0].get_last_clock_time_ms() <= time);
    Ok(())
}

#[test]
fn log_that_has_outgrown_the_lost_entries_does_not_continue_their_series() -> TestResult {
    let mut simulation = start_idle_cluster()?;
    simulation.back_up_disk(NODE_B);
    append_record(&mut simulation)?;
    simulation.run_backup_once()?;
    recover_from_node_b(&mut simulation)?;
    (0..20).try_for_each(|_| append_record(&mut simulation))?;
    simulation.run_backup_once()?;
    let log = simulation.get_replica(NODE_B, 0).expect("node B runs").get_log();
    assert!(log.get_runs()[0].first_index.0 <= 1, "the log is compacted, which would start a series too");
    simulation.restore_states(None).map(drop)
}

#[test]
fn trim_after_a_forced_recovery_offers_no_lost_time() -> TestResult {
    let mut simulation = start_idle_cluster()?;
    simulation.run_backup_once()?;
    simulation.run_for(SECOND)?;
    simulation.back_up_disk(NODE_B);
    append_record(&mut simulation)?;
    let time = take_quiet_time(&mut simulation)?;
    recover_from_node_b(&mut simulation)?;
    commit_cursor_and_trim(&mut simulation)?;
    simulation.run_backup_once()?;
    assert!(!is_restorable(&simulation, time)?);
    assert_eq!(describe_group(simulation.restore_states(None)?), (true, true));
    Ok(())
}

/// Recovers group 0 with the loss of a backed-up record and seal, and returns a time between those two.
fn lose_series_that_is_sealed_ahead(simulation: &mut Simulation) -> Result<u64, Violation> {
    simulation.back_up_disk(NODE_B);
    append_record(simulation)?;
    simulation.run_backup_once()?;
    let earlier_time = take_quiet_time(simulation)?;
    let logical_time = simulation.get_unix_ms() + HOUR_MS;
    execute_request(simulation, SealRequest { logical_time, ..Default::default() })?;
    simulation.run_backup_once()?;
    recover_from_node_b(simulation)?;
    Ok(earlier_time)
}

#[test]
fn lost_series_that_was_sealed_ahead_ends_at_the_recovery() -> TestResult {
    let mut simulation = start_idle_cluster()?;
    let earlier_time = lose_series_that_is_sealed_ahead(&mut simulation)?;
    append_record(&mut simulation)?;
    let later_time = take_quiet_time(&mut simulation)?;
    simulation.run_backup_once()?;
    assert_eq!([is_restorable(&simulation, earlier_time)?, is_restorable(&simulation, later_time)?], [true, false]);
    simulation.restore_states(None).map(drop)
}

#[test]
fn lost_series_of_an_unreachable_group_ends_at_its_recovery() -> TestResult {
    let config = SimulationConfig { has_client_trims: false, request_rate: 0.0, ..SimulationConfig::new(1, 4, 2) };
    let mut simulation = start_cluster(config)?;
    simulation.run_for(SECOND * 7)?;
    let earlier_time = lose_series_that_is_sealed_ahead(&mut simulation)?;
    let later_time = take_quiet_time(&mut simulation)?;
    for node_id in [NODE_A, NODE_B] {
        simulation.start_fault(Fault::Kill { node_id });
    }
    let request = AppendRequest { group: Some(1), generation: 1, ..AppendRequest::new([NewRecord::put("key-0", "")]) };
    assert!(matches!(simulation.execute_request(1, request.into())?, Some(CallResult::Append(_))));
    let message = simulation.run_backup_once().expect_err("group 0 is down").message;
    assert!(message.contains("the backup is incomplete"), "{message}");
    assert_eq!([is_restorable(&simulation, earlier_time)?, is_restorable(&simulation, later_time)?], [true, false]);
    Ok(())
}

#[test]
fn recovery_keeps_the_times_that_were_restorable_with_a_lost_record_ahead_of_the_clock() -> TestResult {
    let mut simulation = start_idle_cluster()?;
    simulation.back_up_disk(NODE_B);
    let logical_time = simulation.get_unix_ms() + HOUR_MS;
    execute_request(&mut simulation, SealRequest { logical_time, ..Default::default() })?;
    append_record(&mut simulation)?;
    simulation.run_backup_once()?;
    let (record_time, next_offset) = (logical_time + 1, simulation.restore_states(None)?[0].get_next_offset());
    recover_from_node_b(&mut simulation)?;
    (0..2).try_for_each(|_| append_record(&mut simulation))?;
    let later_time = take_quiet_time(&mut simulation)?;
    simulation.run_backup_once()?;
    assert!(is_restorable(&simulation, record_time)?);
    assert!(!contains_time(simulation.load_backup_catalog()?.get_selectable_times(), later_time));
    assert_eq!(simulation.restore_states(Some(record_time))?[0].get_next_offset(), next_offset);
    simulation.restore_states(None).map(drop)
}

#[test]
fn recovery_of_an_unreachable_group_keeps_the_times_that_were_restorable() -> TestResult {
    let config = SimulationConfig { has_client_trims: false, request_rate: 0.0, ..SimulationConfig::new(1, 4, 2) };
    let mut simulation = start_cluster(config)?;
    simulation.run_for(SECOND * 7)?;
    simulation.back_up_disk(NODE_B);
    let logical_time = simulation.get_unix_ms() + HOUR_MS;
    execute_request(&mut simulation, SealRequest { logical_time, ..Default::default() })?;
    append_record(&mut simulation)?;
    simulation.run_backup_once()?;
    let times = simulation.load_backup_catalog()?.get_restorable_times();
    assert!(contains_time(times.clone(), logical_time + 1), "{times:?}");
    recover_from_node_b(&mut simulation)?;
    simulation.run_until("the metadata has the recovery", SETTLE_TIMEOUT, |simulation| {
        Ok(!simulation.get_metadata().generations.is_empty())
    })?;
    for node_id in [NODE_A, NODE_B] {
        simulation.start_fault(Fault::Kill { node_id });
    }
    let request = AppendRequest { group: Some(1), generation: 1, ..AppendRequest::new([NewRecord::put("key-0", "")]) };
    assert!(matches!(simulation.execute_request(1, request.into())?, Some(CallResult::Append(_))));
    simulation.run_backup_once().expect_err("group 0 is down");
    assert_eq!(simulation.load_backup_catalog()?.get_restorable_times(), times);
    Ok(())
}

#[test]
fn times_that_a_clock_jump_has_skipped_cannot_be_selected() -> TestResult {
    for runs_during_jump in [false, true] {
        let mut simulation = start_idle_cluster()?;
        simulation.run_backup_once()?;
        let earlier_time = take_quiet_time(&mut simulation)?;
        append_record(&mut simulation)?;
        for node_id in [NODE_A, NODE_B] {
            simulation.start_fault(Fault::WrongClock { node_id, error_ms: 8 * HOUR_MS as i64 });
        }
        simulation.run_for(SECOND * 4)?;
        append_record(&mut simulation)?;
        let jump_time = take_quiet_time(&mut simulation)?;
        if runs_during_jump {
            simulation.run_backup_once()?;
        }
        simulation.end_all_faults();
        simulation.run_for(SECOND * 4)?;
        append_record(&mut simulation)?;
        let later_time = take_quiet_time(&mut simulation)?;
        simulation.run_backup_once()?;
        let catalog = simulation.load_backup_catalog()?;
        let ranges = catalog.get_selectable_times();
        assert_eq!(ranges.last().unwrap().end(), catalog.get_restorable_times().last().unwrap().end());
        let are_selectable = [earlier_time, jump_time, later_time].map(|time| contains_time(ranges.clone(), time));
        assert_eq!(are_selectable, [true, false, false], "runs_during_jump is {runs_during_jump}");
        simulation.restore_states(None)?;
    }
    Ok(())
}

/// Returns which of `times` can be selected after a further record and a run of the backup.
fn list_selectable<const N: usize>(simulation: &mut Simulation, times: [u64; N]) -> Result<[bool; N], Violation> {
    append_record(simulation)?;
    simulation.run_backup_once()?;
    let ranges = simulation.load_backup_catalog()?.get_selectable_times();
    Ok(times.map(|time| contains_time(ranges.clone(), time)))
}

#[test]
fn times_between_a_clock_jump_and_its_correction_cannot_be_selected() -> TestResult {
    for error_ms in [5000, -5000] {
        let mut simulation = start_idle_cluster()?;
        let earlier_time = take_quiet_time(&mut simulation)?;
        append_record(&mut simulation)?;
        simulation.run_for(SECOND * 6)?;
        for node_id in [NODE_A, NODE_B] {
            simulation.start_fault(Fault::WrongClock { node_id, error_ms });
        }
        let mut jump_times = [0; 2];
        for time in &mut jump_times {
            simulation.run_for(SECOND * 2)?;
            append_record(&mut simulation)?;
            *time = take_quiet_time(&mut simulation)?;
            simulation.run_backup_once()?;
            simulation.run_for(SECOND * 10)?;
        }
        simulation.end_all_faults();
        simulation.run_for(SECOND * 2)?;
        append_record(&mut simulation)?;
        simulation.run_for(SECOND * 10)?;
        let times = [earlier_time, jump_times[0], jump_times[1], take_quiet_time(&mut simulation)?];
        assert_eq!(list_selectable(&mut simulation, times)?, [true, false, false, true], "error_ms is {error_ms}");
    }
    Ok(())
}

#[test]
fn times_of_a_small_clock_jump_that_the_copier_contradicts_cannot_be_selected() -> TestResult {
    check_small_clock_jump(true)
}

#[test]
#[ignore = "expected failure: without a copier's clock, a jump of up to 2.5 s equals the step of a restart"]
fn times_of_a_small_clock_jump_between_two_runs_cannot_be_selected() -> TestResult {
    check_small_clock_jump(false)
}

fn check_small_clock_jump(runs_during_jump: bool) -> TestResult {
    let mut simulation = start_idle_cluster()?;
    simulation.run_backup_once()?;
    let earlier_time = take_quiet_time(&mut simulation)?;
    append_record(&mut simulation)?;
    simulation.run_for(SECOND * 6)?;
    for node_id in [NODE_A, NODE_B] {
        simulation.start_fault(Fault::WrongClock { node_id, error_ms: 2000 });
    }
    simulation.run_for(SECOND * 4)?;
    append_record(&mut simulation)?;
    // The record has a later logical time than this.
    let jump_time = take_quiet_time(&mut simulation)?;
    if runs_during_jump {
        simulation.run_backup_once()?;
    }
    simulation.run_for(SECOND * 10)?;
    simulation.end_all_faults();
    simulation.run_for(SECOND * 10)?;
    simulation.run_backup_once()?;
    simulation.run_for(SECOND * 2)?;
    let times = [earlier_time, jump_time, take_quiet_time(&mut simulation)?];
    assert_eq!(list_selectable(&mut simulation, times)?, [true, false, true]);
    Ok(())
}

#[test]
fn times_before_a_correction_in_steps_or_during_downtime_cannot_be_selected() -> TestResult {
    // Only the copier's clock shows a correction that is shorter than the downtime.
    for (errors_ms, downtime_s, runs_during_jump) in
        [(&[4000, 2000, 0][..], 0, false), (&[0], 2, false), (&[0], 20, true)]
    {
        let set_clocks = |simulation: &mut Simulation, error_ms| {
            for node_id in [NODE_A, NODE_B] {
                simulation.start_fault(Fault::WrongClock { node_id, error_ms });
            }
        };
        let mut simulation = start_idle_cluster()?;
        simulation.run_backup_once()?;
        let earlier_time = take_quiet_time(&mut simulation)?;
        set_clocks(&mut simulation, if downtime_s == 2 { 20_000 } else { 6000 });
        simulation.run_for(SECOND * 8)?;
        append_record(&mut simulation)?;
        let jump_time = take_quiet_time(&mut simulation)?;
        simulation.run_for(SECOND * 10)?;
        if runs_during_jump {
            simulation.run_backup_once()?;
        }
        append_record(&mut simulation)?;
        for node_id in [NODE_A, NODE_B].into_iter().filter(|_| downtime_s > 0) {
            simulation.inject_fault(Fault::PowerLoss { node_id }, SECOND * downtime_s);
        }
        for error_ms in errors_ms {
            set_clocks(&mut simulation, *error_ms);
            simulation.run_for(SECOND * (downtime_s + 25))?;
            append_record(&mut simulation)?;
        }
        simulation.run_backup_once()?;
        let times = [earlier_time, jump_time, take_quiet_time(&mut simulation)?];
        assert_eq!(list_selectable(&mut simulation, times)?, [true, false, true], "downtime_s is {downtime_s}");
    }
    Ok(())
}

#[test]
fn times_that_a_seal_has_skipped_between_two_runs_cannot_be_selected() -> TestResult {
    let mut simulation = start_idle_cluster()?;
    let earlier_time = take_quiet_time(&mut simulation)?;
    append_record(&mut simulation)?;
    let logical_time = simulation.get_unix_ms() + 1800;
    execute_request(&mut simulation, SealRequest { logical_time, ..Default::default() })?;
    append_record(&mut simulation)?;
    let skipped_time = take_quiet_time(&mut simulation)?;
    let times = [earlier_time, skipped_time, take_quiet_time(&mut simulation)?];
    assert_eq!(list_selectable(&mut simulation, times)?, [true, false, true]);
    Ok(())
}

#[test]
fn idle_times_before_a_lead_can_be_selected() -> TestResult {
    for is_seal in [false, true] {
        let mut simulation = start_idle_cluster()?;
        simulation.run_backup_once()?;
        simulation.run_for(SECOND * 10)?;
        let idle_time = take_quiet_time(&mut simulation)?;
        if is_seal {
            let logical_time = simulation.get_unix_ms() + 5000;
            execute_request(&mut simulation, SealRequest { logical_time, ..Default::default() })?;
        } else {
            for node_id in [NODE_A, NODE_B] {
                simulation.start_fault(Fault::WrongClock { node_id, error_ms: 5000 });
            }
        }
        simulation.run_for(SECOND)?;
        append_record(&mut simulation)?;
        simulation.end_all_faults();
        let times = [idle_time, take_quiet_time(&mut simulation)?];
        assert_eq!(list_selectable(&mut simulation, times)?, [true, false], "is_seal is {is_seal}");
    }
    Ok(())
}

#[test]
fn idle_time_during_a_backward_clock_jump_cannot_be_selected() -> TestResult {
    let mut simulation = start_idle_cluster()?;
    (0..3).try_for_each(|_| simulation.run_backup_once())?;
    for node_id in [NODE_A, NODE_B] {
        simulation.start_fault(Fault::WrongClock { node_id, error_ms: -60_000 });
    }
    simulation.run_for(SECOND * 5)?;
    let jump_time = take_quiet_time(&mut simulation)?;
    append_record(&mut simulation)?;
    (0..3).try_for_each(|_| simulation.run_backup_once())?;
    simulation.end_all_faults();
    simulation.run_for(SECOND * 20)?;
    let later_time = take_quiet_time(&mut simulation)?;
    simulation.run_backup_once()?;
    assert!(simulation.resolve_restore_time(later_time)? < jump_time, "the latest snapshot follows jump_time");
    let message = simulation.resolve_restore_time(jump_time).expect_err("the snapshot has a later record").message;
    assert!(message.contains("has no snapshot at"), "{message}");
    Ok(())
}

#[test]
fn idle_times_stay_selectable_while_one_group_is_down_and_another_changes() -> TestResult {
    let config = SimulationConfig { has_client_trims: false, request_rate: 0.0, ..SimulationConfig::new(1, 4, 2) };
    let mut simulation = start_cluster(config)?;
    simulation.run_for(SECOND * 7)?;
    (0..3).try_for_each(|_| simulation.run_backup_once())?;
    let idle_time = take_quiet_time(&mut simulation)?;
    simulation.run_backup_once()?;
    let snapshot_time = simulation.resolve_restore_time(idle_time)?;
    assert!(snapshot_time < idle_time);
    for node_id in [NODE_A, NODE_B] {
        simulation.start_fault(Fault::Kill { node_id });
    }
    let outage_time = take_quiet_time(&mut simulation)?;
    let request = AppendRequest { group: Some(1), generation: 1, ..AppendRequest::new([NewRecord::put("key-0", "")]) };
    assert!(matches!(simulation.execute_request(1, request.into())?, Some(CallResult::Append(_))));
    simulation.run_backup_once().expect_err("group 0 is down");
    assert_eq!(simulation.resolve_restore_time(idle_time)?, snapshot_time);
    assert!(!is_restorable(&simulation, simulation.resolve_restore_time(outage_time)?)?);
    Ok(())
}

#[test]
fn idle_time_selects_the_same_snapshot_after_the_backup_has_grown() -> TestResult {
    let mut simulation = start_idle_cluster()?;
    (0..3).try_for_each(|_| simulation.run_backup_once())?;
    let idle_time = take_quiet_time(&mut simulation)?;
    simulation.run_backup_once()?;
    let snapshot_time = simulation.resolve_restore_time(idle_time)?;
    assert!(snapshot_time < idle_time && simulation.is_same_snapshot(snapshot_time, idle_time)?);
    append_record(&mut simulation)?;
    let later_time = take_quiet_time(&mut simulation)?;
    simulation.run_backup_once()?;
    assert!(simulation.is_same_snapshot(snapshot_time, idle_time)?);
    assert!(!simulation.is_same_snapshot(snapshot_time, later_time)?);
    assert!(!simulation.is_same_snapshot(snapshot_time, later_time + HOUR_MS)?);
    Ok(())
}

#[test]
fn snapshot_requires_the_longest_retention_since_its_time() -> TestResult {
    let mut simulation = start_idle_cluster()?;
    let mut times = Vec::new();
    for hour_count in [2, 9, 1] {
        simulation.set_retention(RetentionPolicy { max_age_ms: hour_count * HOUR_MS, ..Default::default() });
        // The last run finds no entry but the seals of the others.
        (0..3).try_for_each(|_| simulation.run_backup_once())?;
        times.push(*simulation.load_backup_catalog()?.get_restorable_times().last().unwrap().end());
        simulation.run_for(SECOND)?;
    }
    let catalog = simulation.load_backup_catalog()?;
    let get_hour_count = |time| catalog.get_required_settings(time).unwrap().get_retention().max_age_ms / HOUR_MS;
    assert_eq!(Vec::from_iter(times.into_iter().map(get_hour_count)), [9, 9, 1]);
    Ok(())
}

#[test]
fn running_backup_undoes_a_late_rewind_of_its_cursor() -> TestResult {
    let mut simulation = start_idle_cluster()?;
    simulation.start_continuous_backup()?;
    simulation.run_for(SECOND * 10)?;
    let name = simulation.get_backup_cursor_name();
    execute_request(&mut simulation, CommitCursorRequest { name, holding: true, rewind: true, ..Default::default() })?;
    simulation.run_for(SECOND * 5)?;
    simulation.trim_all_groups()?;
    assert!(simulation.get_start_offset(0) > 0, "the cursor still holds every record");
    Ok(())
}

/// Returns a cluster whose backup has continued after a trim past records that both replicas have lost, or
/// `None` if the damage has missed the records that the backup lacks.
fn back_up_lost_range(seed: u64) -> Result<Option<Simulation>, Violation> {
    let mut simulation = start_cluster(SimulationConfig {
        has_client_trims: false,
        cold_key_count: 3000,
        ..SimulationConfig::new(seed, 2, 1)
    })?;
    simulation.allow_lost_records();
    simulation.run_backup_once()?;
    let wipe = simulation.start_fault(Fault::Wipe { node_id: NODE_B });
    simulation.run_for(SECOND * 5)?;
    for _ in 0..5 {
        simulation.start_fault(Fault::FlipBit { node_id: NODE_A, file_name_part: ".data" });
    }
    simulation.end_fault(wipe);
    simulation.set_request_rate(0.0);
    wait_until_paired(&mut simulation)?;
    let Err(violation) = simulation.run_backup_once() else { return Ok(None) };
    assert!(violation.message.contains("damage has destroyed"), "{violation}");
    simulation.release_backup_cursors()?;
    simulation.trim_all_groups()?;
    simulation.run_backup_once()?;
    Ok(Some(simulation))
}

fn has_lost_keys(simulation: &mut Simulation) -> Result<bool, Violation> {
    simulation.restore_states(None)?;
    Ok(simulation.take_statistics().get_count("backup_restored_lost_keys") > 0)
}

#[test]
fn backup_continues_after_a_trim_past_lost_records_and_reports_their_keys() -> TestResult {
    let mut forgotten_range_count = 0;
    for seed in 0..8 {
        let Some(mut simulation) = back_up_lost_range(seed)? else { continue };
        // If later records replace all lost ones, the trim has already made the range obsolete.
        let has_lost_range = !simulation.get_cluster_status()?.lost_records.is_empty();
        assert_eq!(has_lost_keys(&mut simulation)?, has_lost_range, "seed {seed}");
        let expected_groups = Vec::from_iter(has_lost_range.then_some(0));
        assert_eq!(simulation.load_backup_catalog()?.list_groups_with_lost_keys(), expected_groups, "seed {seed}");
        // This writes every key again. Only a range with unknown keys remains.
        simulation.finish()?;
        let is_range_forgotten = simulation.get_cluster_status()?.lost_records.is_empty();
        simulation.run_backup_once()?;
        assert_eq!(has_lost_keys(&mut simulation)?, !is_range_forgotten, "seed {seed}");
        forgotten_range_count += u32::from(has_lost_range && is_range_forgotten);
    }
    assert!(forgotten_range_count > 0);
    Ok(())
}
