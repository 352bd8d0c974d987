//! A tail counts as a copy in recoveries, drains, replacements and repairs.

use twinlog_cluster::{MetadataChange, MoveGoal, SingleCopyGroup, find_needed_holder};
use twinlog_consensus::{GroupState, LogPosition, Replica};
use twinlog_proto::v1::{
    self as api, HistoryRequest, ReadRequest, Record, SealRequest, call_reply::Result as CallResult,
};
use twinlog_sim::{Fault, FaultId, Simulation, SimulationConfig, Violation};

use crate::support::*;

/// The next node in the rack of A.
const HOLDER: u32 = 2;

fn get_solo_group(simulation: &mut Simulation) -> Result<SingleCopyGroup, Violation> {
    Ok(simulation.get_cluster_status()?.single_copy_groups.remove(0))
}

/// Returns an idle group whose leader A has committed several checkpoints on [`HOLDER`], the kill of B, and the last position.
fn start_protected_group(seed: u64) -> Result<(Simulation, FaultId, LogPosition), Violation> {
    let config = SimulationConfig {
        has_two_copy_appends: false,
        has_client_trims: false,
        cold_key_count: 3000,
        request_rate: 300.0,
        ..SimulationConfig::new(seed, 6, 1)
    };
    let mut simulation = start_cluster(config)?;
    let peer_kill = simulation.start_fault(Fault::Kill { node_id: NODE_B });
    simulation.run_for(SECOND * 6)?;
    simulation.set_request_rate(0.0);
    simulation.run_for(SECOND)?;
    let group = get_solo_group(&mut simulation)?;
    assert_eq!((group.holder_node_id, group.is_tail_protected), (Some(HOLDER), true));
    let last_position = simulation.get_replica(NODE_A, 0).unwrap().get_log().get_last_position();
    Ok((simulation, peer_kill, last_position))
}

/// Trims the log of A, and ends the delay of its compaction by a temporarily full disk.
fn trim_and_compact_log(simulation: &mut Simulation) -> TestResult {
    simulation.trim_all_groups()?;
    // The entries that B has can free enough space for the delay to continue, so the disk fills a second time.
    for _ in 0..2 {
        let full_disk = simulation.start_fault(Fault::FullDisk { node_id: NODE_A, free_bytes: 0 });
        simulation.run_for(SECOND * 10)?;
        simulation.end_fault(full_disk);
    }
    simulation.set_disk_capacity(NODE_A, None);
    simulation.run_for(SECOND * 5)
}

fn is_committing(simulation: &Simulation, node_id: u32) -> bool {
    let status = simulation.get_replica(node_id, 0).map(Replica::get_status);
    status.is_some_and(|status| status.group_state != GroupState::Unavailable)
}

fn has_entry(simulation: &Simulation, node_id: u32, position: LogPosition) -> bool {
    simulation.get_replica(node_id, 0).is_some_and(|replica| replica.get_log().contains(position))
}

#[test]
fn forced_recovery_waits_for_a_tail_with_read_errors() -> TestResult {
    let (mut simulation, peer_kill, last_position) = start_protected_group(0)?;
    simulation.start_fault(Fault::Wipe { node_id: NODE_A });
    let read_errors = simulation.start_fault(Fault::ReadErrors { node_id: HOLDER });
    simulation.end_fault(peer_kill);
    simulation.run_for(SECOND * 3)?;
    assert!(simulation.recover_group(0, NODE_B, Some(NODE_A))?);
    simulation.run_for(SECOND * 4)?;
    assert!(!is_committing(&simulation, NODE_B));
    simulation.end_fault(read_errors);
    simulation.run_until("B commits", SETTLE_TIMEOUT, |simulation| Ok(is_committing(simulation, NODE_B)))?;
    assert!(has_entry(&simulation, NODE_B, last_position));
    simulation.finish()
}

#[test]
fn tail_does_not_protect_by_the_log_of_a_failed_peer_that_is_being_replaced() -> TestResult {
    let (mut simulation, _, _) = start_protected_group(0)?;
    trim_and_compact_log(&mut simulation)?;
    let slow_jobs = [3, 5].map(|node_id| simulation.start_fault(Fault::SlowJobs { node_id, delay: SECOND * 20 }));
    assert!(get_solo_group(&mut simulation)?.is_tail_protected);
    simulation.change_cluster(Some(MetadataChange::DrainNode { node_id: NODE_B }), MoveGoal::default());
    simulation.run_until("the leader has a learner", SETTLE_TIMEOUT, |simulation| {
        Ok(simulation.get_replica(NODE_A, 0).and_then(Replica::get_learner).is_some())
    })?;
    assert_eq!(append_on_node(&mut simulation, NODE_A)?, Ok(1));
    assert!(!get_solo_group(&mut simulation)?.is_tail_protected);
    slow_jobs.into_iter().for_each(|fault| simulation.end_fault(fault));
    finish_slow_move(&mut simulation, [NODE_A, NODE_B])
}

#[test]
fn trim_after_the_approval_to_stop_a_holder_does_not_end_the_protection() -> TestResult {
    for fault in [Fault::Stop { node_id: HOLDER }, Fault::Kill { node_id: HOLDER }] {
        let (mut simulation, _, _) = start_protected_group(0)?;
        assert!(simulation.get_cluster_status()?.nodes[HOLDER as usize].is_safe_to_stop);
        simulation.trim_all_groups()?;
        simulation.run_for(SECOND * 60)?;
        simulation.start_fault(fault);
        simulation.run_for(SECOND)?;
        assert_eq!(append_on_node(&mut simulation, NODE_A)?, Ok(1));
        simulation.run_for(SECOND * 10)?;
        let group = get_solo_group(&mut simulation)?;
        assert_eq!((group.holder_node_id, group.is_tail_protected), (Some(4), true), "{fault:?}");
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn trim_frees_the_entries_that_a_failed_peer_has_and_keeps_the_later_ones() -> TestResult {
    let config = SimulationConfig {
        has_two_copy_appends: false,
        has_client_trims: false,
        request_rate: 300.0,
        ..SimulationConfig::new(0, 6, 1)
    };
    let mut simulation = start_cluster(config)?;
    simulation.run_for(SECOND * 30)?;
    simulation.start_fault(Fault::Kill { node_id: NODE_B });
    simulation.run_for(SECOND * 2)?;
    simulation.set_request_rate(0.0);
    simulation.run_for(SECOND * 6)?;
    let initial_bytes = simulation.get_cluster_status()?.available_groups[0].stored_bytes;
    simulation.trim_all_groups()?;
    simulation.run_for(SECOND * 20)?;
    let stored_bytes = simulation.get_cluster_status()?.available_groups[0].stored_bytes;
    assert!(stored_bytes < initial_bytes / 3, "stored_bytes is {stored_bytes}, and was {initial_bytes}");
    simulation.start_fault(Fault::Kill { node_id: HOLDER });
    simulation.run_for(SECOND)?;
    assert_eq!(append_on_node(&mut simulation, NODE_A)?, Ok(1));
    simulation.run_for(SECOND * 10)?;
    let group = get_solo_group(&mut simulation)?;
    assert_eq!((group.holder_node_id, group.is_tail_protected), (Some(4), true));
    simulation.finish()
}

#[test]
fn holder_of_trimmed_entries_is_not_safe_to_stop_and_keeps_its_tail_in_a_drain() -> TestResult {
    let (mut simulation, _, _) = start_protected_group(0)?;
    assert!(simulation.get_cluster_status()?.nodes[HOLDER as usize].is_safe_to_stop);
    trim_and_compact_log(&mut simulation)?;
    assert!(!simulation.get_cluster_status()?.nodes[HOLDER as usize].is_safe_to_stop);
    simulation.change_cluster(Some(MetadataChange::DrainNode { node_id: HOLDER }), MoveGoal::default());
    simulation.run_for(SECOND * 5)?;
    assert_eq!(append_on_node(&mut simulation, NODE_A)?, Ok(1));
    let group = get_solo_group(&mut simulation)?;
    assert_eq!((group.holder_node_id, group.is_tail_protected), (Some(HOLDER), true));
    simulation.finish()
}

/// Returns whether `remove-node` would give up a killed holder whose successor cannot get its entries.
fn can_remove_silent_former_holder(restarts_leader: bool) -> Result<bool, Violation> {
    let (mut simulation, _, _) = start_protected_group(0)?;
    trim_and_compact_log(&mut simulation)?;
    simulation.start_fault(Fault::Kill { node_id: HOLDER });
    simulation.set_request_rate(500.0);
    simulation.run_for(SECOND * 5)?;
    simulation.set_request_rate(0.0);
    trim_and_compact_log(&mut simulation)?;
    if restarts_leader {
        simulation.inject_fault(Fault::Stop { node_id: NODE_A }, SECOND);
        simulation.run_for(SECOND * 10)?;
    }
    assert_eq!(append_on_node(&mut simulation, NODE_A)?, Ok(1));
    assert!(!get_solo_group(&mut simulation)?.is_tail_protected);
    let reports = simulation.collect_reports()?;
    Ok(find_needed_holder(simulation.get_metadata(), &reports, &[HOLDER].into()).is_none())
}

#[test]
fn leader_reports_a_silent_former_holder() -> TestResult {
    for restarts_leader in [false, true] {
        assert!(!can_remove_silent_former_holder(restarts_leader)?, "restarts_leader is {restarts_leader}");
    }
    Ok(())
}

fn flip_data_bits(simulation: &mut Simulation, node_id: u32) {
    for _ in 0..10 {
        simulation.start_fault(Fault::FlipBit { node_id, file_name_part: ".data" });
    }
}

fn wait_until_tails_are_deleted(simulation: &mut Simulation) -> TestResult {
    for _ in 0..120 {
        if simulation.sum_metric("held_tails")? == 0 {
            return Ok(());
        }
        simulation.run_for(SECOND)?;
    }
    panic!("a holder still has a tail after 120 s");
}

#[test]
fn tail_repairs_a_corrupt_survivor() -> TestResult {
    for seed in 0..8 {
        let (mut simulation, peer_kill, _) = start_protected_group(seed)?;
        flip_data_bits(&mut simulation, NODE_A);
        simulation.end_fault(peer_kill);
        simulation.run_for(SECOND * 30)?;
        wait_until_tails_are_deleted(&mut simulation)?;
        assert_eq!(simulation.get_cluster_status()?.lost_records, [], "seed {seed}");
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn holder_that_returns_after_the_pairing_restores_the_lost_records_before_it_deletes_its_tail() -> TestResult {
    for seed in 0..4 {
        let (mut simulation, peer_kill, _) = start_protected_group(seed)?;
        simulation.allow_lost_records();
        flip_data_bits(&mut simulation, NODE_A);
        let holder_kill = simulation.start_fault(Fault::Kill { node_id: HOLDER });
        simulation.end_fault(peer_kill);
        simulation.run_for(SECOND * 40)?;
        let status = simulation.get_cluster_status()?;
        assert!(status.is_fully_paired() && !status.lost_records.is_empty(), "seed {seed}: {status:?}");
        // No leader remembers the holder.
        for node_id in [NODE_A, NODE_B] {
            simulation.inject_fault(Fault::Stop { node_id }, SECOND);
            simulation.run_for(SECOND * 15)?;
        }
        let reports = simulation.collect_reports()?;
        assert!(find_needed_holder(simulation.get_metadata(), &reports, &[HOLDER].into()).is_some(), "seed {seed}");
        simulation.end_fault(holder_kill);
        simulation.run_for(SECOND * 5)?;
        wait_until_tails_are_deleted(&mut simulation)?;
        simulation.run_for(SECOND * 20)?;
        assert_eq!([NODE_A, NODE_B].map(|node_id| simulation.list_lost_offsets(node_id, 0)), [[], []], "seed {seed}");
        simulation.finish()?;
    }
    Ok(())
}

fn read_records(simulation: &mut Simulation, request: ReadRequest) -> Result<Vec<Record>, Violation> {
    let result = simulation.call_node(NODE_A, 0, request.into())?;
    Ok(if let Some(CallResult::Read(page)) = result { page.records } else { Vec::new() })
}

#[test]
fn read_from_a_time_skips_the_earlier_records_that_a_repair_restores_meanwhile() -> TestResult {
    query_lost_ranges(|simulation, timestamps| {
        let from_time = timestamps[timestamps.len() - 1];
        let records = read_records(simulation, ReadRequest { from_time, max_records: 1, ..Default::default() })?;
        assert!(records.iter().all(|record| record.timestamp == from_time), "from_time {from_time}: {records:?}");
        Ok(records.len())
    })
}

#[test]
fn history_until_a_time_omits_the_later_records_that_a_repair_restores_meanwhile() -> TestResult {
    query_lost_ranges(|simulation, timestamps| {
        let to_time = timestamps[0] + 1;
        let request = HistoryRequest { group: Some(0), to_time, ..HistoryRequest::new("key-2") };
        let Some(CallResult::History(page)) = simulation.call_node(NODE_A, 0, request.into())? else { return Ok(0) };
        let records = Vec::from_iter(page.changes.iter().flat_map(|change| &change.record));
        assert!(records.iter().all(|record| record.timestamp < to_time), "to_time {to_time}: {records:?}");
        Ok(records.len())
    })
}

/// Calls `query` with the timestamps of a range while that is lost. It returns the number of records in its reply.
fn query_lost_ranges(query: impl Fn(&mut Simulation, &[u64]) -> Result<usize, Violation>) -> TestResult {
    let mut success_count = 0;
    for seed in 0..12 {
        let (mut simulation, peer_kill, _) = start_protected_group(seed)?;
        let mut timestamps = Vec::new();
        while let request = (ReadRequest { from_offset: timestamps.len() as u64, ..Default::default() })
            && let records @ [_, ..] = &read_records(&mut simulation, request)?[..]
        {
            timestamps.extend(records.iter().map(|record| record.timestamp));
        }
        // Neither the peer nor the tail has the whole first segment, so a corrupt one is salvaged and then filled.
        (0..10).for_each(|_| flip_data_bits(&mut simulation, NODE_A));
        simulation.end_fault(peer_kill);
        let end_time = simulation.get_time() + SECOND * 30;
        while simulation.get_time() < end_time {
            simulation.run_for(SECOND / 1000)?;
            let Some(lost_offsets) = simulation.list_lost_offsets(NODE_A, 0).pop() else { continue };
            success_count +=
                query(&mut simulation, &timestamps[lost_offsets.start as usize..lost_offsets.end as usize])?;
        }
        simulation.finish()?;
    }
    assert!(success_count > 0, "no read of a lost range has waited for its repair");
    Ok(())
}

#[test]
fn acceptance_of_a_loss_ends_when_the_holder_restores_the_records() -> TestResult {
    let mut acceptance_count = 0;
    for seed in 0..8 {
        let (mut simulation, peer_kill, _) = start_protected_group(seed)?;
        simulation.allow_lost_records();
        simulation.start_fault(Fault::FlipBit { node_id: NODE_A, file_name_part: ".data" });
        let holder_kill = simulation.start_fault(Fault::Kill { node_id: HOLDER });
        simulation.end_fault(peer_kill);
        simulation.run_for(SECOND * 40)?;
        // The bit can be in the key index, or in an entry that the peer has.
        let Some(offsets) = simulation.list_lost_offsets(NODE_A, 0).pop() else { continue };
        let accepted_loss = Some(api::OffsetRange { start_offset: offsets.start, end_offset: offsets.end });
        let request =
            api::ReconcileRequest { generation: 1, accepted_loss, has_read_debit_copies: true, ..Default::default() };
        let result = simulation.execute_request(0, request.into())?;
        assert!(matches!(result, Some(CallResult::Reconcile(_))), "seed {seed}: {result:?}");
        simulation.run_for(SECOND * 20)?;
        assert_eq!(simulation.list_accepted_losses(NODE_A, 0), [offsets]);
        acceptance_count += 1;
        simulation.end_fault(holder_kill);
        simulation.run_for(SECOND * 60)?;
        assert_eq!([NODE_A, NODE_B].map(|node_id| simulation.list_accepted_losses(node_id, 0)), [[], []]);
        simulation.finish()?;
    }
    assert!(acceptance_count > 0);
    Ok(())
}

#[test]
fn refusals_of_a_holder_do_not_make_a_survivor_give_up_what_its_absent_peer_has() -> TestResult {
    let (mut simulation, _, _) = start_protected_group(0)?;
    for _ in 0..100 {
        simulation.start_fault(Fault::DeleteFile { node_id: NODE_A, file_name_part: ".data" });
    }
    simulation.run_for(SECOND * 60)?;
    assert_eq!(simulation.list_lost_offsets(NODE_A, 0), []);
    simulation.end_all_faults();
    simulation.run_for(SECOND * 90)?;
    simulation.finish()
}

#[test]
fn tail_stays_as_an_archive_unless_the_forced_recovery_has_appended_it() -> TestResult {
    for fault in [None, Some(Fault::FlipBit { node_id: HOLDER, file_name_part: ".data" })] {
        let (mut simulation, peer_kill, last_position) = start_protected_group(0)?;
        let wipe = simulation.start_fault(Fault::Wipe { node_id: NODE_A });
        // These exceed what the parity of the tail files corrects.
        fault.into_iter().cycle().take(1000).for_each(|fault| _ = simulation.start_fault(fault));
        simulation.end_fault(peer_kill);
        simulation.run_for(SECOND * 3)?;
        assert!(simulation.recover_group(0, NODE_B, Some(NODE_A))?);
        simulation.run_until("B commits", SETTLE_TIMEOUT, |simulation| Ok(is_committing(simulation, NODE_B)))?;
        assert_eq!(has_entry(&simulation, NODE_B, last_position), fault.is_none());
        simulation.end_fault(wipe);
        simulation.run_for(SECOND * 200)?;
        let archived_groups = simulation.get_cluster_status()?.nodes.remove(HOLDER as usize).archived_groups;
        let expected_count = u64::from(fault.is_some());
        assert_eq!(
            (simulation.sum_metric("held_tails")?, archived_groups.len() as u64),
            (expected_count, expected_count)
        );
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn forced_recovery_appends_the_entries_after_a_corrupt_block_of_a_tail() -> TestResult {
    check_recovery_from_corrupt_tail(1)
}

#[test]
#[ignore = "expected failure: a log has no gap, so the entries after a block that the parity cannot correct go only to the archive"]
fn forced_recovery_appends_the_entries_after_corruption_beyond_the_parity_of_a_tail() -> TestResult {
    check_recovery_from_corrupt_tail(100)
}

fn check_recovery_from_corrupt_tail(round_count: usize) -> TestResult {
    let (mut simulation, peer_kill, last_position) = start_protected_group(0)?;
    simulation.start_fault(Fault::Wipe { node_id: NODE_A });
    (0..round_count).for_each(|_| flip_data_bits(&mut simulation, HOLDER));
    simulation.end_fault(peer_kill);
    simulation.run_for(SECOND * 3)?;
    assert!(simulation.recover_group(0, NODE_B, Some(NODE_A))?);
    simulation.run_until("B commits", SETTLE_TIMEOUT, |simulation| Ok(is_committing(simulation, NODE_B)))?;
    assert!(has_entry(&simulation, NODE_B, last_position));
    simulation.finish()
}

#[test]
fn restarted_leader_reports_a_silent_former_holder_whose_epoch_it_has_compacted() -> TestResult {
    let (mut simulation, _, _) = start_protected_group(0)?;
    trim_and_compact_log(&mut simulation)?;
    simulation.start_fault(Fault::Kill { node_id: HOLDER });
    for _ in 0..3 {
        simulation.set_request_rate(500.0);
        simulation.run_for(SECOND * 5)?;
        simulation.set_request_rate(0.0);
        trim_and_compact_log(&mut simulation)?;
        simulation.inject_fault(Fault::Stop { node_id: NODE_A }, SECOND);
        simulation.run_for(SECOND * 10)?;
    }
    assert_eq!(append_on_node(&mut simulation, NODE_A)?, Ok(1));
    assert!(!get_solo_group(&mut simulation)?.is_tail_protected);
    let reports = simulation.collect_reports()?;
    assert!(find_needed_holder(simulation.get_metadata(), &reports, &[HOLDER].into()).is_some());
    Ok(())
}

#[test]
fn seal_waits_while_corruption_leaves_a_record_on_one_copy() -> TestResult {
    let (mut simulation, peer_kill, _) = start_protected_group(0)?;
    simulation.end_fault(peer_kill);
    wait_until_tails_are_deleted(&mut simulation)?;
    let [leader, follower] = simulation.find_pair(0).expect("the group is paired");
    simulation.start_fault(Fault::SlowJobs { node_id: follower, delay: SECOND * 300 });
    flip_data_bits(&mut simulation, leader);
    let has_single_copy_record = |simulation: &mut Simulation| {
        let reports = simulation.collect_reports()?;
        let mut replicas = reports[&leader].iter().flat_map(|status| &status.replicas);
        Ok(replicas.any(|replica| replica.two_copy_offset < replica.end_offset))
    };
    simulation.run_until("the leader finds the corruption", SECOND * 60, has_single_copy_record)?;
    let request = SealRequest { group: 0, logical_time: 1, ..Default::default() };
    let is_sealed = matches!(simulation.execute_request(0, request.into())?, Some(CallResult::Seal(_)));
    assert!(!(is_sealed && has_single_copy_record(&mut simulation)?), "Seal has succeeded with one intact copy");
    let request = SealRequest { allow_corrupt_copy: true, ..request };
    assert!(matches!(simulation.execute_request(0, request.into())?, Some(CallResult::Seal(_))));
    assert!(has_single_copy_record(&mut simulation)?, "the corruption has ended before the seal of a backup");
    Ok(())
}

#[test]
fn idle_leader_regains_a_holder() -> TestResult {
    let (mut simulation, _, _) = start_protected_group(0)?;
    let kills = [HOLDER, 4].map(|node_id| simulation.start_fault(Fault::Kill { node_id }));
    simulation.run_for(SECOND)?;
    assert_eq!(append_on_node(&mut simulation, NODE_A)?, Ok(1));
    assert_eq!(get_solo_group(&mut simulation)?.holder_node_id, None);
    simulation.end_fault(kills[0]);
    simulation.run_for(SECOND * 10)?;
    assert!(get_solo_group(&mut simulation)?.is_tail_protected);
    simulation.finish()
}

#[test]
fn tail_protects_nothing_while_the_wal_of_its_holder_has_a_gap() -> TestResult {
    let (mut simulation, _, _) = start_protected_group(0)?;
    let slow_jobs = simulation.start_fault(Fault::SlowJobs { node_id: HOLDER, delay: SECOND / 2 });
    for _ in 0..20 {
        simulation.start_fault(Fault::DeleteFile { node_id: HOLDER, file_name_part: ".wal" });
    }
    for expected in [false, true] {
        simulation.run_until("the protection changes", SETTLE_TIMEOUT, |simulation| {
            let group = get_solo_group(simulation)?;
            Ok((group.holder_node_id, group.is_tail_protected) == (Some(HOLDER), expected))
        })?;
    }
    simulation.end_fault(slow_jobs);
    simulation.finish()
}
