//! Failures of comparable systems that need control over time, the disk or the store. A leads at the start.

use std::time::Duration;

use twinlog_consensus::{CommitMode, Replica, ReplicationSet, Verification};
use twinlog_proto::v1::{AppendRequest, ErrorCode, NewRecord, call::Request, call_reply::Result as CallResult};
use twinlog_sim::{Fault, Simulation, SimulationConfig, Target, Violation};

use crate::support::*;

const A_WITNESS_CUT: Fault = Fault::Cut { from: Target::Node(NODE_A), to: Target::Witness };
const B_WITNESS_CUT: Fault = Fault::Cut { from: Target::Node(NODE_B), to: Target::Witness };

fn wait_until_register_names(simulation: &mut Simulation, node_id: u32) -> TestResult {
    simulation.run_until("the register names the node alone", SETTLE_TIMEOUT, |simulation| {
        let set = simulation.get_register(0).map(|register| register.replication_set);
        Ok(matches!(set, Some(ReplicationSet::Alone(replica_id)) if replica_id.node_id.0 == node_id))
    })
}

fn wait_until_metric_is_positive(simulation: &mut Simulation, name: &str) -> TestResult {
    simulation.run_until(name, SETTLE_TIMEOUT, |simulation| Ok(simulation.sum_metric(name)? > 0))
}

#[test]
fn leader_recognizes_its_fence_after_a_lost_reply() {
    run_script(|simulation| {
        let reply_loss = simulation.start_fault(Fault::WitnessDelay { delay: Duration::ZERO, reply_loss: 1.0 });
        simulation.start_fault(RACK_CUT);
        wait_until_register_names(simulation, NODE_A)?;
        let fence = simulation.get_register(0).cloned();
        assert_eq!(simulation.get_replica(NODE_A, 0).unwrap().get_commit_mode(), Some(CommitMode::Fencing));
        simulation.end_fault(reply_loss);
        wait_until_solo(simulation, NODE_A)?;
        assert_eq!(simulation.get_register(0).cloned(), fence);
        Ok(())
    });
}

#[test]
fn late_fence_success_of_an_earlier_subterm_commits_nothing() {
    run_script(|simulation| {
        let delay = simulation.start_fault(Fault::WitnessDelay { delay: SECOND * 8, reply_loss: 0.0 });
        let cut = simulation.start_fault(RACK_CUT);
        wait_until_register_names(simulation, NODE_A)?;
        simulation.end_fault(delay);
        simulation.end_fault(cut);
        wait_until_paired(simulation)?;
        // B takes over while A's success is still on its way. Nothing that A sends arrives.
        simulation.start_fault(RACK_CUT);
        simulation.start_fault(Fault::OneWayCut { from: Target::Node(NODE_A), to: Target::Witness });
        wait_until_solo(simulation, NODE_B)?;
        simulation.run_for(SECOND * 9)?;
        assert_refuses_service(simulation, NODE_A)
    });
}

#[test]
fn emptied_or_restored_store_grants_nothing() {
    for store_loss in [Fault::EmptyStore, Fault::RestoreStore] {
        run_script(|simulation| {
            simulation.back_up_store();
            let cut = cut_racks_with_a_as_survivor(simulation)?;
            // B reads the fence when it campaigns, so both replicas have seen a register that is newer than the backup.
            simulation.run_for(SECOND * 2)?;
            simulation.end_fault(cut);
            wait_until_paired(simulation)?;
            simulation.start_fault(store_loss);
            assert_eq!(append_on_node(simulation, NODE_A)?, Ok(2));
            simulation.start_fault(RACK_CUT);
            simulation.run_for(SECOND * 3)?;
            assert_refuses_service(simulation, NODE_A)?;
            assert_refuses_service(simulation, NODE_B)?;
            let reason = simulation.get_cluster_status()?.unavailable_groups.remove(0).reason;
            assert!(reason.contains("rebuild the store"), "{reason}");
            Ok(())
        });
    }
}

#[test]
fn stale_replica_waits_for_a_survivor_that_lost_power() {
    run_script(|simulation| {
        let stop = simulation.start_fault(Fault::Kill { node_id: NODE_B });
        wait_until_solo(simulation, NODE_A)?;
        simulation.start_fault(Fault::PowerLoss { node_id: NODE_A });
        simulation.end_fault(stop);
        simulation.run_for(SECOND * 30)?;
        assert_refuses_service(simulation, NODE_B)
    });
}

#[test]
fn acknowledgement_from_before_a_wipe_counts_for_nothing() {
    run_script(|simulation| {
        let stop = simulation.start_fault(Fault::Kill { node_id: NODE_B });
        wait_until_solo(simulation, NODE_A)?;
        simulation.end_fault(stop);
        simulation.run_until("B follows A", SETTLE_TIMEOUT, |simulation| {
            Ok(simulation.get_replica(NODE_B, 0).and_then(Replica::get_leader).is_some())
        })?;
        for to in [Target::Node(NODE_A), Target::Witness] {
            let from = Target::Node(if to == Target::Witness { NODE_A } else { NODE_B });
            simulation.inject_fault(Fault::Delay { from, to, delay: SECOND / 4 }, SECOND / 2);
        }
        simulation.run_for(SECOND / 10)?;
        simulation.start_fault(RACK_CUT);
        simulation.inject_fault(Fault::Wipe { node_id: NODE_B }, Duration::ZERO);
        simulation.run_for(SECOND)?;
        simulation.start_fault(Fault::Kill { node_id: NODE_A });
        simulation.run_for(SECOND * 5)?;
        assert_refuses_service(simulation, NODE_B)
    });
}

#[test]
fn old_disk_is_refilled_and_never_replaces_the_survivor() {
    for reboots in [false, true] {
        run_script(|simulation| {
            simulation.back_up_disk(NODE_B);
            simulation.run_for(SECOND * 3)?;
            simulation.inject_fault(Fault::Rollback { node_id: NODE_B, reboots }, SECOND);
            simulation.run_for(SECOND)?;
            wait_until_paired(simulation)?;
            let rollback = simulation.start_fault(Fault::Rollback { node_id: NODE_B, reboots });
            wait_until_solo(simulation, NODE_A)?;
            simulation.start_fault(Fault::Kill { node_id: NODE_A });
            simulation.end_fault(rollback);
            simulation.run_for(SECOND * 3)?;
            assert_ne!(simulation.get_replica(NODE_B, 0).unwrap().get_status().verification, Verification::Verified);
            assert_refuses_service(simulation, NODE_B)
        });
    }
}

#[test]
fn rack_that_was_down_for_ten_minutes_catches_up_without_an_election() -> TestResult {
    let mut config = SimulationConfig { request_rate: 30.0, ..SimulationConfig::new(1, 4, 4) };
    // Every leader stays in the surviving rack, so that any later election is one that catch-up caused.
    config.shard.leader_return_delay = SECOND * 3600;
    config.storage.state_sync_bytes_per_second = 256 << 10;
    config.storage.scrub_bytes_per_second = 0;
    let mut simulation = start_cluster(config)?;
    for _ in 0..2 {
        for node_id in [1, 3] {
            simulation.start_fault(Fault::PowerLoss { node_id });
        }
        simulation.run_for(SECOND * 600)?;
        // A request from the outage can go to a dead node twice, and would count although no catch-up has delayed it.
        simulation.set_request_rate(0.0);
        simulation.run_for(SECOND * 6)?;
        let election_count = simulation.sum_metric("elections_won")?;
        simulation.take_statistics();
        simulation.end_all_faults();
        simulation.set_request_rate(30.0);
        wait_until_paired(&mut simulation)?;
        assert!(simulation.sum_metric("storage_installed_snapshots")? >= 4);
        assert_eq!(simulation.sum_metric("elections_won")?, election_count);
        let statistics = simulation.take_statistics();
        // A request that first goes to a node which is still down costs one hedge of 300 ms.
        assert!(statistics.get_count("appends") > 0 && statistics.max_append_latency < SECOND / 2, "{statistics:?}");
    }
    simulation.finish()
}

#[test]
fn transfer_that_outlasts_compactions_completes() -> TestResult {
    let mut config = SimulationConfig { request_rate: 40.0, ..SimulationConfig::new(1, 2, 1) };
    config.retention.max_bytes = 96 << 10;
    // Each further transfer is at most half as large and above the threshold, unless a trim passes the follower.
    (config.shard.bulk_transfer_threshold_bytes, config.has_client_trims) = (32 << 10, false);
    config.storage.state_sync_bytes_per_second = 16 << 10;
    config.shard.maintenance_interval = SECOND / 5;
    let mut simulation = start_cluster(config)?;
    let stop = simulation.start_fault(Fault::Kill { node_id: NODE_B });
    simulation.run_for(SECOND * 60)?;
    assert_eq!(simulation.get_cluster_status()?.single_copy_groups.len(), 1);
    let checkpoint_count = simulation.sum_metric("storage_checkpoints")?;
    simulation.end_fault(stop);
    simulation.start_fault(Fault::Delay { from: Target::Node(NODE_A), to: Target::Node(NODE_B), delay: SECOND / 20 });
    simulation.run_until("B has caught up", SECOND * 60, |simulation| Ok(simulation.find_pair(0).is_some()))?;
    assert!(simulation.sum_metric("storage_checkpoints")? > checkpoint_count);
    assert!((1..=3).contains(&simulation.sum_metric("storage_installed_snapshots")?));
    simulation.finish()
}

#[test]
fn survivor_recovers_from_repeated_torn_writes() {
    run_script(|simulation| {
        simulation.start_fault(Fault::Kill { node_id: NODE_B });
        for operation_count in 0..12 {
            wait_until_solo(simulation, NODE_A)?;
            let crash =
                simulation.start_fault(Fault::CrashDuringIo { node_id: NODE_A, operation_count, loses_power: true });
            simulation.run_until("A crashes", SETTLE_TIMEOUT, |simulation| {
                Ok(simulation.take_statistics().get_count("crashes_during_io") > 0)
            })?;
            simulation.end_fault(crash);
        }
        wait_until_solo(simulation, NODE_A)
    });
}

#[test]
fn replica_with_a_damaged_wal_waits_for_its_peer() {
    run_script(|simulation| {
        // Without other load, no checkpoint moves these records out of the WAL.
        simulation.set_request_rate(0.0);
        simulation.run_for(SECOND)?;
        for _ in 0..3 {
            assert_eq!(append_on_node(simulation, NODE_A)?, Ok(2));
        }
        let stop = simulation.start_fault(Fault::Kill { node_id: NODE_B });
        simulation.start_fault(Fault::Kill { node_id: NODE_A });
        // Most of a WAL file is unused or recycled, so many flips are needed to hit a live record.
        for _ in 0..2000 {
            simulation.start_fault(Fault::FlipBit { node_id: NODE_B, file_name_part: ".wal" });
        }
        simulation.end_fault(stop);
        simulation.run_for(SECOND * 3)?;
        assert_refuses_service(simulation, NODE_B)
    });
}

#[test]
fn scrub_repairs_a_damaged_segment_from_the_peer() {
    run_script(|simulation| {
        simulation.run_for(SECOND * 3)?;
        simulation.set_request_rate(0.0);
        // After a trim, only a tenth of the files' bytes belongs to a segment.
        for _ in 0..200 {
            simulation.start_fault(Fault::FlipBit { node_id: NODE_B, file_name_part: ".data" });
        }
        wait_until_metric_is_positive(simulation, "storage_repairs")
    });
}

#[test]
fn failed_flush_is_never_counted_as_durable() {
    run_script(|simulation| {
        for is_solo in [false, true] {
            if is_solo {
                simulation.start_fault(B_WITNESS_CUT);
                simulation.start_fault(RACK_CUT);
                wait_until_solo(simulation, NODE_A)?;
            }
            simulation.start_fault(Fault::FlushError { node_id: NODE_A });
            simulation.run_until("A exits", SETTLE_TIMEOUT, |simulation| {
                Ok(simulation.take_statistics().get_count("fatal_exits") > 0)
            })?;
            simulation.run_until("A leads again", SETTLE_TIMEOUT, |simulation| {
                Ok(append_on_node(simulation, NODE_A)?.is_ok())
            })?;
        }
        Ok(())
    });
}

#[test]
fn full_disks_refuse_writes_and_recover_with_space() {
    run_script(|simulation| {
        simulation.start_fault(Fault::FullDisk { node_id: NODE_B, free_bytes: 0 });
        wait_until_solo(simulation, NODE_A)?;
        simulation.inject_fault(Fault::Kill { node_id: NODE_B }, Duration::ZERO);
        simulation.run_for(SECOND)?;
        assert!(simulation.get_replica(NODE_B, 0).is_some(), "B does not start on a full disk");
        simulation.start_fault(Fault::FullDisk { node_id: NODE_A, free_bytes: 0 });
        // If a trim has freed B meanwhile, the leadership moves there until B is full again.
        simulation.run_until("the leader reports its full disk", SETTLE_TIMEOUT, |simulation| {
            let results = [append_on_node(simulation, NODE_A)?, append_on_node(simulation, NODE_B)?];
            Ok(results.contains(&Err(Some(ErrorCode::DiskFull))))
        })
    });
}

#[test]
fn isolated_survivor_acknowledges_nothing() {
    run_script(|simulation| {
        cut_racks_with_a_as_survivor(simulation)?;
        simulation.start_fault(A_WITNESS_CUT);
        assert!(append_on_node(simulation, NODE_A)?.is_err());
        assert_refuses_service(simulation, NODE_B)
    });
}

/// Sends an append with `min_copies = 2` to A, and returns its number of copies or its error code.
fn append_with_two_copies(simulation: &mut Simulation) -> Result<Result<u32, ErrorCode>, Violation> {
    let records = [NewRecord::put("key-0", "")];
    let request = AppendRequest { group: Some(0), generation: 1, min_copies: 2, ..AppendRequest::new(records) };
    Ok(match simulation.call_node(NODE_A, 0, Request::Append(request))? {
        Some(CallResult::Append(reply)) => Ok(reply.copies),
        Some(CallResult::Error(error)) => Err(error.code()),
        result => panic!("the append has the result {result:?}"),
    })
}

#[test]
fn rejoin_without_the_witness_acknowledges_with_one_copy() {
    run_script(|simulation| {
        let kill = simulation.start_fault(Fault::Kill { node_id: NODE_B });
        wait_until_solo(simulation, NODE_A)?;
        let cut = simulation.start_fault(Fault::Cut { from: Target::Node(NODE_A), to: Target::Witness });
        simulation.end_fault(kill);
        simulation.run_for(SECOND * 8)?;
        assert_eq!(append_on_node(simulation, NODE_A)?, Ok(1));
        assert_eq!(append_with_two_copies(simulation)?, Err(ErrorCode::InsufficientCopies));
        simulation.end_fault(cut);
        wait_until_paired(simulation)?;
        assert_eq!(append_with_two_copies(simulation)?, Ok(2));
        Ok(())
    });
}
