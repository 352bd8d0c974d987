//! The work that frees space always fits, and a state that a lack of space has caused ends when space returns.

use twinlog_consensus::Replica;
use twinlog_proto::v1::{
    AppendRequest, CommitCursorRequest, Credit, DiskSpace, ErrorCode, NewHold, NewRecord, Payer, RetentionPolicy,
    SealRequest, call::Request, call_reply::Result as CallResult,
};
use twinlog_sim::{Fault, Simulation, SimulationConfig, Violation};

use super::{stop_load, wait_until_full};
use crate::support::*;

const MIN_FREE_BYTES: u64 = 256 << 10;

/// Returns the configuration of an idle cluster with one node for each of `disk_capacities`.
fn create_config(group_count: u32, disk_capacities: &[Option<u64>]) -> SimulationConfig {
    let mut config = SimulationConfig::new(0, disk_capacities.len() as u32, group_count);
    (config.request_rate, config.max_value_bytes, config.cold_key_count) = (0.0, 400, 5);
    (config.storage.min_free_disk_bytes, config.shard.replication_window_bytes) = (MIN_FREE_BYTES, 8 << 10);
    (config.has_client_trims, config.channel_message_loss) = (false, 0.0);
    config.retention.idempotency_window_ms = 200;
    config.disk_capacities = disk_capacities.to_vec();
    config
}

/// Returns the error of `request`, if it has one.
fn try_append(simulation: &mut Simulation, group: u32, request: AppendRequest) -> Result<Option<ErrorCode>, Violation> {
    let request = request.with_idempotency_key(format!("{:?}", simulation.get_time()));
    let records = [vec![NewRecord::put("", "")], request.records.clone()].concat();
    let request = AppendRequest { group: Some(group), generation: 1, records, ..request };
    Ok(match simulation.execute_request(group, Request::Append(request))? {
        Some(CallResult::Append(_)) => None,
        Some(CallResult::Error(error)) => Some(error.code()),
        _ => Some(ErrorCode::Unavailable),
    })
}

fn append_bytes(simulation: &mut Simulation, group: u32, kib_count: usize) -> TestResult {
    for _ in 0..kib_count {
        assert_eq!(try_append(simulation, group, AppendRequest::new([NewRecord::put("", vec![0; 1024])]))?, None);
        simulation.run_for(SECOND / 100)?;
    }
    Ok(())
}

/// Sends a credit of about 1 KiB from group 0 to group 1.
fn try_transfer(simulation: &mut Simulation) -> Result<Option<ErrorCode>, Violation> {
    simulation.run_for(SECOND / 10)?;
    let id = format!("{:1000?}", simulation.get_time());
    let credit = Credit::new("account-0", 1).with_group(1).with_header("false", id);
    try_append(simulation, 0, AppendRequest::new_transfer(Payer::new_external("account-external"), [credit]))
}

fn get_disk_space(simulation: &mut Simulation, node_id: u32) -> Result<DiskSpace, Violation> {
    Ok(simulation.collect_reports()?.remove(&node_id).unwrap().unwrap().disk_space.unwrap())
}

fn wait_until_credits_arrive(simulation: &mut Simulation) -> TestResult {
    simulation.run_until("all credits are applied", SETTLE_TIMEOUT, |simulation| {
        Ok(simulation.count_credits_in_transit() == 0)
    })
}

/// Lets another program leave `free_bytes`, also of what the nodes free by themselves.
fn fill_disks(simulation: &mut Simulation, node_ids: &[u32], free_bytes: u64) -> TestResult {
    for node_id in node_ids.repeat(3) {
        simulation.start_fault(Fault::FullDisk { node_id, free_bytes });
        simulation.run_for(SECOND)?;
    }
    Ok(())
}

#[test]
fn outbox_rejects_transfers_before_it_makes_a_disk_full() -> TestResult {
    let mut simulation = start_cluster(create_config(2, &[Some(800 << 10); 2]))?;
    let kill = simulation.start_fault(Fault::Kill { node_id: NODE_B });
    wait_until_solo(&mut simulation, NODE_A)?;
    let error = loop {
        if let Some(error) = try_transfer(&mut simulation)? {
            break error;
        }
    };
    assert_eq!(error, ErrorCode::OutboxFull);
    assert!(simulation.count_credits_in_transit() >= 32 && !simulation.has_full_disk()?);
    simulation.end_fault(kill);
    wait_until_credits_arrive(&mut simulation)?;
    simulation.finish()
}

#[test]
fn outbox_does_not_make_the_smaller_disk_of_a_follower_full() -> TestResult {
    let mut simulation = start_cluster(create_config(2, &[None, Some(480 << 10)]))?;
    let kill = simulation.start_fault(Fault::Kill { node_id: NODE_B });
    wait_until_solo(&mut simulation, NODE_A)?;
    for _ in 0..28 {
        assert_eq!(try_transfer(&mut simulation)?, None);
    }
    simulation.end_fault(kill);
    wait_until_credits_arrive(&mut simulation)?;
    simulation.finish()
}

#[test]
#[ignore = "expected failure: without a holder, a follower needs space for the outboxes that grew while it was down"]
fn credits_arrive_beside_a_follower_that_has_no_space_for_their_outbox() -> TestResult {
    let mut simulation = start_cluster(create_config(2, &[None, Some(480 << 10)]))?;
    let kill = simulation.start_fault(Fault::Kill { node_id: NODE_B });
    wait_until_solo(&mut simulation, NODE_A)?;
    for _ in 0..70 {
        assert_eq!(try_transfer(&mut simulation)?, None);
    }
    simulation.trim_all_groups()?;
    simulation.end_fault(kill);
    wait_until_credits_arrive(&mut simulation)
}

#[test]
fn credits_arrive_while_both_disks_of_their_destination_are_full() -> TestResult {
    let mut simulation = start_cluster(create_config(2, &[None; 4]))?;
    let node_ids = simulation.find_pair(1).unwrap();
    assert!(simulation.find_pair(0).unwrap().iter().all(|node_id| !node_ids.contains(node_id)));
    fill_disks(&mut simulation, &node_ids, MIN_FREE_BYTES / 4 * 3)?;
    wait_until_full(&mut simulation, &node_ids)?;
    for _ in 0..8 {
        assert_eq!(try_transfer(&mut simulation)?, None);
    }
    wait_until_credits_arrive(&mut simulation)?;
    // Further ones must leave the space for a trim.
    for _ in 0..300 {
        assert_eq!(try_transfer(&mut simulation)?, None);
    }
    simulation.run_for(SECOND * 5)?;
    assert!(simulation.count_credits_in_transit() > 0);
    assert_eq!(simulation.sum_metric("storage_unflushed_bytes")?, 0);
    Ok(())
}

#[test]
fn trim_frees_a_disk_that_another_program_has_filled_beside_a_large_outbox() -> TestResult {
    for waits_for_checkpoint in [false, true] {
        let mut config = create_config(3, &[None; 2]);
        config.storage.checkpoint_bytes = 256 << 10;
        let mut simulation = start_cluster(config)?;
        simulation.start_fault(Fault::Kill { node_id: NODE_B });
        wait_until_solo(&mut simulation, NODE_A)?;
        append_bytes(&mut simulation, 2, 1200)?;
        simulation.run_for(SECOND * 610)?;
        for _ in 0..100 {
            assert_eq!(try_transfer(&mut simulation)?, None);
        }
        simulation.run_for(SECOND * if waits_for_checkpoint { 610 } else { 1 })?;
        fill_disks(&mut simulation, &[NODE_A], 0)?;
        simulation.trim_all_groups()?;
        simulation.run_until("the disk has space", SECOND * 60, |simulation| Ok(!simulation.has_full_disk()?))?;
    }
    Ok(())
}

#[test]
fn expiries_of_holds_leave_the_space_for_a_trim() -> TestResult {
    let mut simulation = start_cluster(create_config(1, &[None; 2]))?;
    append_bytes(&mut simulation, 0, 1500)?;
    for number in 0..400 {
        let request = AppendRequest::new_transfer(Payer::new_external(format!("account-{number:0400}")), []);
        let hold = NewHold::new(format!("hold-{number:060}"), 1, SECOND * 30);
        assert_eq!(try_append(&mut simulation, 0, request.with_hold(hold))?, None);
    }
    fill_disks(&mut simulation, &[NODE_A, NODE_B], MIN_FREE_BYTES / 8 * 7)?;
    simulation.run_for(SECOND * 60)?;
    let expired_count = simulation.sum_metric("expired_holds")?;
    assert!((1..400).contains(&expired_count), "{expired_count} holds have expired");
    assert_eq!(simulation.sum_metric("storage_unflushed_bytes")?, 0);
    simulation.trim_all_groups()?;
    simulation.run_until("all holds have expired", SECOND * 60, |simulation| {
        Ok(simulation.sum_metric("expired_holds")? == 400 && simulation.get_cluster_status()?.is_fully_paired())
    })
}

/// Sends `seal_count` seals, each of which needs an entry, and returns their errors.
fn list_seal_errors(simulation: &mut Simulation, group: u32, seal_count: u64) -> Result<Vec<ErrorCode>, Violation> {
    let mut errors = Vec::new();
    for number in 0..seal_count {
        let request = SealRequest {
            group,
            logical_time: (1 << 41) + 10 * number,
            generation: 1,
            no_forward: true,
            ..Default::default()
        };
        if let Some(CallResult::Error(error)) = simulation.execute_request(group, Request::Seal(request))? {
            errors.push(error.code());
        }
    }
    Ok(errors)
}

#[test]
fn seals_continue_after_deliveries_have_taken_their_space() -> TestResult {
    let mut simulation = start_cluster(create_config(2, &[None; 4]))?;
    let node_ids = simulation.find_pair(1).unwrap();
    fill_disks(&mut simulation, &node_ids, MIN_FREE_BYTES / 2)?;
    while simulation.count_credits_in_transit() < 20 {
        assert_eq!(try_transfer(&mut simulation)?, None);
    }
    assert_eq!(list_seal_errors(&mut simulation, 1, 300)?, []);
    Ok(())
}

#[test]
fn last_space_of_both_disks_takes_a_bounded_number_of_seals() -> TestResult {
    let mut simulation = start_cluster(create_config(1, &[None; 2]))?;
    append_bytes(&mut simulation, 0, 100)?;
    fill_disks(&mut simulation, &[NODE_A, NODE_B], 0)?;
    assert_eq!(list_seal_errors(&mut simulation, 0, 70)?, [ErrorCode::DiskFull; 6]);
    Ok(())
}

#[test]
fn takeover_from_a_tail_waits_for_space_and_keeps_the_wal_writable() -> TestResult {
    let mut config = create_config(1, &[None, Some(600 << 10), None, None]);
    config.shard.tail_takeover = true;
    let mut simulation = start_cluster(config)?;
    simulation.set_request_rate(150.0);
    wait_until_full(&mut simulation, &[NODE_B])?;
    simulation.run_for(SECOND * 60)?;
    stop_load(&mut simulation)?;
    simulation.start_fault(Fault::Wipe { node_id: NODE_A });
    simulation.run_for(SECOND * 10)?;
    assert!(!simulation.get_replica(NODE_B, 0).is_some_and(Replica::is_leader));
    let status = simulation.collect_reports()?.remove(&NODE_B).unwrap().unwrap();
    assert_eq!(status.gauges["storage_unflushed_bytes"], 0);
    let description = &status.replicas[0].tail_check.as_ref().unwrap().description;
    assert!(description.contains("does not fit on the disk of node 1"), "{description}");
    simulation.set_disk_capacity(NODE_B, None);
    wait_until_solo(&mut simulation, NODE_B)?;
    simulation.finish()?;
    assert_eq!(simulation.take_statistics().get_count("forced_recoveries"), 0);
    Ok(())
}

#[test]
fn survivor_leads_again_after_a_restart_on_a_nearly_full_disk() -> TestResult {
    let mut config = create_config(1, &[None; 4]);
    config.storage.checkpoint_bytes = 1 << 20;
    let mut simulation = start_cluster(config)?;
    simulation.start_fault(Fault::Kill { node_id: NODE_B });
    wait_until_solo(&mut simulation, NODE_A)?;
    assert_eq!(try_append(&mut simulation, 0, AppendRequest::new([NewRecord::put("", vec![0; 12 << 10])]))?, None);
    simulation.inject_fault(Fault::Kill { node_id: NODE_A }, SECOND);
    simulation.start_fault(Fault::FullDisk { node_id: NODE_A, free_bytes: MIN_FREE_BYTES / 8 });
    simulation.run_for(SECOND * 10)?;
    assert!(simulation.get_replica(NODE_A, 0).is_some_and(Replica::is_leader));
    Ok(())
}

#[test]
fn cursor_advances_on_one_copy_beside_a_nearly_full_follower() -> TestResult {
    let mut simulation = start_cluster(create_config(1, &[None; 2]))?;
    append_bytes(&mut simulation, 0, 1)?;
    assert!(try_rewind(&mut simulation, 0)?);
    fill_disks(&mut simulation, &[NODE_B], MIN_FREE_BYTES / 8)?;
    let request = CommitCursorRequest { name: "x".repeat(64), offset: 1, generation: 1, ..Default::default() };
    let result = simulation.execute_request(0, request.into())?;
    assert!(matches!(result, Some(CallResult::CommitCursor(_))), "{result:?}");
    Ok(())
}

#[test]
fn rejected_snapshots_are_downloaded_together_once_space_returns() -> TestResult {
    const GROUP_COUNT: u32 = 120;
    let mut config = create_config(GROUP_COUNT, &[None; 2]);
    config.shard.bulk_transfer_threshold_bytes = 1;
    let mut simulation = start_cluster(config)?;
    fill_disks(&mut simulation, &[NODE_B], MIN_FREE_BYTES / 4 * 3)?;
    for _ in 0..3 {
        (0..GROUP_COUNT).try_for_each(|group| append_bytes(&mut simulation, group, 1))?;
    }
    simulation.run_for(SECOND * 10)?;
    assert!(get_disk_space(&mut simulation, NODE_B)?.refused_replica_count > GROUP_COUNT * 9 / 10);
    simulation.set_disk_capacity(NODE_B, None);
    // A leader repeats its offer within 4 s.
    simulation.run_until("every group is paired", SECOND * 7, |simulation| {
        Ok(simulation.get_cluster_status()?.is_fully_paired())
    })
}

/// Returns whether a plain cursor has moved to `offset`.
fn try_rewind(simulation: &mut Simulation, offset: u64) -> Result<bool, Violation> {
    let request =
        CommitCursorRequest { name: "x".repeat(64), offset, rewind: true, generation: 1, ..Default::default() };
    Ok(matches!(simulation.execute_request(0, request.into())?, Some(CallResult::CommitCursor(_))))
}

#[test]
fn rewinds_beside_a_holding_cursor_are_bounded_until_the_next_record() -> TestResult {
    let mut simulation = start_cluster(create_config(1, &[None; 2]))?;
    append_bytes(&mut simulation, 0, 1)?;
    commit_two_copy_cursor(&mut simulation)?;
    let mut rewind_count = 0;
    while rewind_count <= 10_000 && try_rewind(&mut simulation, rewind_count % 2)? {
        rewind_count += 1;
    }
    // The simulated network repeats a few calls.
    assert!((9900..=10_000).contains(&rewind_count), "{rewind_count}");
    append_bytes(&mut simulation, 0, 1)?;
    assert!(try_rewind(&mut simulation, 3)?);
    Ok(())
}

#[test]
fn retention_by_size_frees_the_commits_of_a_cursor() -> TestResult {
    let mut simulation = start_cluster(create_config(1, &[None; 2]))?;
    simulation.set_retention(RetentionPolicy { max_bytes: 4 << 10, ..RetentionPolicy::default() });
    append_bytes(&mut simulation, 0, 1)?;
    for number in 0..3000 {
        assert!(try_rewind(&mut simulation, number % 2)?);
    }
    simulation.run_for(SECOND * 20)?;
    let segment_bytes = simulation.list_metric_values("storage_segment_bytes")?;
    assert!(segment_bytes.iter().all(|byte_count| *byte_count < 24 << 10), "{segment_bytes:?}");
    simulation.finish()
}

/// Commits the holding cursor `archive` at the end of the records that have two copies, and returns that offset.
fn commit_two_copy_cursor(simulation: &mut Simulation) -> Result<u64, Violation> {
    let status = simulation.collect_reports()?.remove(&NODE_A).unwrap().unwrap();
    let (name, offset) = ("archive".into(), status.replicas[0].two_copy_offset);
    let request = CommitCursorRequest { name, offset, holding: true, generation: 1, ..Default::default() };
    simulation.execute_request(0, request.into()).map(|_| offset)
}

/// Returns a group whose peer has returned to a backlog of over twice its space, which a holding cursor keeps.
fn start_backlog_behind_cursor(node_count: usize) -> Result<Simulation, Violation> {
    let mut simulation = start_cluster(create_config(1, &[None, Some(1200 << 10), None, None][..node_count]))?;
    simulation.set_retention(RetentionPolicy { max_bytes: 16 << 10, ..RetentionPolicy::default() });
    commit_two_copy_cursor(&mut simulation)?;
    let kill = simulation.start_fault(Fault::Kill { node_id: NODE_B });
    wait_until_solo(&mut simulation, NODE_A)?;
    append_bytes(&mut simulation, 0, 2000)?;
    simulation.end_fault(kill);
    Ok(simulation)
}

#[test]
fn follower_catches_up_in_steps_beside_a_holding_cursor_that_needs_two_copies() -> TestResult {
    for node_count in [2, 4] {
        let mut simulation = start_backlog_behind_cursor(node_count)?;
        simulation.run_until("the cursor has passed the backlog", SECOND * 150, |simulation| {
            simulation.run_for(SECOND / 5)?;
            Ok(commit_two_copy_cursor(simulation)? > 4000)
        })?;
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn stopped_consumer_costs_the_follower_one_step_and_its_cursor_is_named_on_a_full_disk() -> TestResult {
    let mut simulation = start_backlog_behind_cursor(2)?;
    simulation.run_for(SECOND * 120)?;
    let end_offset = simulation.collect_reports()?.remove(&NODE_B).unwrap().unwrap().replicas[0].end_offset;
    assert!(end_offset < 4000 / 3 && !get_disk_space(&mut simulation, NODE_B)?.full, "{end_offset}");
    assert_eq!(simulation.get_start_offset(0), 0);
    fill_disks(&mut simulation, &[NODE_A], MIN_FREE_BYTES / 2)?;
    let request = AppendRequest { group: Some(0), generation: 1, ..AppendRequest::new([NewRecord::put("", "")]) };
    let result = simulation.call_node(NODE_A, 0, Request::Append(request))?;
    let expected_hint = "twinlog cursor delete archive --holding";
    assert!(matches!(&result, Some(CallResult::Error(error)) if error.message.contains(expected_hint)), "{result:?}");
    Ok(())
}

#[test]
fn steps_that_are_smaller_than_the_load_end_once_the_follower_has_space() -> TestResult {
    let mut unpaired_intervals = Vec::new();
    for commit_interval in [4, 7, 10, 13].map(|tenths| SECOND / 10 * tenths) {
        let mut simulation = start_backlog_behind_cursor(2)?;
        simulation.run_until("the follower has a step", SETTLE_TIMEOUT, |simulation| {
            simulation.run_for(SECOND / 10)?;
            Ok(commit_two_copy_cursor(simulation)? > 0)
        })?;
        simulation.set_disk_capacity(NODE_B, None);
        // Each round appends more than a step, which is a quarter of the first backlog.
        for _ in 0..15 {
            let records = (0..600).map(|_| NewRecord::put("", vec![0; 1 << 10]));
            let request = AppendRequest { group: Some(0), generation: 1, ..AppendRequest::new(records) };
            assert!(matches!(simulation.execute_request(0, request.into())?, Some(CallResult::Append(_))));
            simulation.run_for(commit_interval)?;
            commit_two_copy_cursor(&mut simulation)?;
        }
        unpaired_intervals.extend((!simulation.get_cluster_status()?.is_fully_paired()).then_some(commit_interval));
        simulation.finish()?;
    }
    assert!(unpaired_intervals.is_empty(), "{unpaired_intervals:?}");
    Ok(())
}

#[test]
#[ignore = "expected failure: each step of a catch-up waits for a fence, a trim and a compaction"]
fn small_followers_catch_up_in_steps_within_the_bound_of_the_simulator() {
    let results = [4006451, 4006930].map(twinlog_sim::run_transfer_seed).into_iter();
    let results = results.chain([3102394, 4006322, 4006864].map(twinlog_sim::run_backup_seed));
    let violations = Vec::from_iter(results.filter_map(Result::err));
    assert!(violations.is_empty(), "{} seeds fail: {violations:?}", violations.len());
}
