//! Missing files, and damage that no replica can repair.

use twinlog_cluster::{MetadataChange, MoveGoal};
use twinlog_proto::v1::{ReadRequest, call::Request, call_reply::Result as CallResult};
use twinlog_sim::{Fault, Simulation, SimulationConfig};

use crate::support::{
    NODE_A, NODE_B, SECOND, SETTLE_TIMEOUT, TestResult, finish_slow_move, run_script, start_cluster, start_slow_move,
    wait_until_paired,
};

/// Returns a configuration in which most records stay the latest of their key.
fn create_config(seed: u64, node_count: u32) -> SimulationConfig {
    SimulationConfig { cold_key_count: 3000, scan_share: 0.05, ..SimulationConfig::new(seed, node_count, 1) }
}

fn flip_data_bits(simulation: &mut Simulation, node_id: u32) {
    for _ in 0..20 {
        simulation.start_fault(Fault::FlipBit { node_id, file_name_part: ".data" });
    }
}

fn delete_data_files(simulation: &mut Simulation, node_id: u32) {
    for _ in 0..100 {
        simulation.start_fault(Fault::DeleteFile { node_id, file_name_part: ".data" });
    }
}

#[test]
fn only_copy_with_damaged_blocks_pairs_again_and_gives_no_wrong_answer() -> TestResult {
    let mut lost_range_count = 0;
    for seed in 0..12 {
        let mut simulation = start_cluster(create_config(seed, 2))?;
        simulation.allow_lost_records();
        let wipe = simulation.start_fault(Fault::Wipe { node_id: NODE_B });
        simulation.run_for(SECOND * 3)?;
        flip_data_bits(&mut simulation, NODE_A);
        simulation.end_fault(wipe);
        wait_until_paired(&mut simulation)?;
        lost_range_count += simulation.get_cluster_status()?.lost_records.len();
        // The second copy serves alone for a while.
        simulation.start_fault(Fault::Kill { node_id: NODE_A });
        simulation.run_for(SECOND * 2)?;
        simulation.finish()?;
    }
    assert!(lost_range_count > 0);
    Ok(())
}

#[test]
fn replica_without_its_data_files_is_not_paired_until_it_is_repaired() {
    run_script(|simulation| {
        simulation.run_for(SECOND * 3)?;
        let kill = simulation.start_fault(Fault::Kill { node_id: NODE_B });
        delete_data_files(simulation, NODE_B);
        simulation.end_fault(kill);
        simulation.run_until("the node has restarted", SETTLE_TIMEOUT, |simulation| {
            Ok(simulation.get_replica(NODE_B, 0).is_some())
        })?;
        let status = simulation.get_cluster_status()?;
        assert_eq!(status.nodes[NODE_B as usize].damaged_replica_count, 1);
        assert!(!status.is_fully_paired() && !status.nodes[NODE_A as usize].is_safe_to_stop);
        Ok(())
    });
}

#[test]
fn running_node_replaces_each_kind_of_file() {
    for file_name_part in [".data", ".wal", "manifest", "node"] {
        run_script(|simulation| {
            simulation.run_for(SECOND * 3)?;
            for _ in 0..5 {
                simulation.start_fault(Fault::DeleteFile { node_id: NODE_A, file_name_part });
            }
            simulation.run_for(SECOND * 5)?;
            wait_until_paired(simulation)?;
            simulation.start_fault(Fault::Wipe { node_id: NODE_B });
            simulation.run_for(SECOND * 2)?;
            simulation.start_fault(Fault::Kill { node_id: NODE_A });
            Ok(())
        });
    }
}

#[test]
fn drain_of_the_only_intact_copy_loses_nothing() -> TestResult {
    for seed in 0..8 {
        let mut simulation = start_cluster(create_config(seed, 4))?;
        simulation.run_for(SECOND * 3)?;
        let mut pair = simulation.find_pair(0).expect("the group is paired");
        pair.rotate_left(seed as usize % 2);
        delete_data_files(&mut simulation, pair[0]);
        simulation.change_cluster(Some(MetadataChange::DrainNode { node_id: pair[1] }), MoveGoal::default());
        // The move starts only after the repair, and `finish` waits only for moves that have started.
        simulation.run_until("the drained node has left the pair", SECOND * 5, |simulation| {
            Ok(simulation.find_pair(0).is_some_and(|new_pair| !new_pair.contains(&pair[1])))
        })?;
        simulation.finish()?;
        assert!(!simulation.find_pair(0).expect("the group is paired").contains(&pair[1]));
    }
    Ok(())
}

#[test]
fn replaced_peer_that_returns_refills_both_replicas_before_its_removal() -> TestResult {
    let cases = (0..8).flat_map(|seed| [(seed, 0, false), (seed, 5, false), (seed, 5, true)]);
    for (seed, absence_s, mut restarts_leader) in cases {
        let mut simulation = start_cluster(SimulationConfig { idempotency_share: 0.4, ..create_config(seed, 4) })?;
        simulation.run_for(SECOND * 10)?;
        simulation.set_request_rate(0.0);
        simulation.run_for(SECOND * 5)?;
        let [leader_id, peer_id] = simulation.find_pair(0).expect("the group is paired");
        let kill = simulation.start_fault(Fault::Kill { node_id: peer_id });
        delete_data_files(&mut simulation, leader_id);
        simulation.change_cluster(Some(MetadataChange::DrainNode { node_id: peer_id }), MoveGoal::default());
        simulation.run_until("a new pair has lost records", SETTLE_TIMEOUT * 2, |simulation| {
            let has_new_pair = simulation.find_pair(0).is_some_and(|pair| !pair.contains(&peer_id));
            Ok(has_new_pair && !simulation.get_cluster_status()?.lost_records.is_empty())
        })?;
        let pair = simulation.find_pair(0).expect("the group is paired");
        simulation.run_for(SECOND * absence_s)?;
        simulation.end_fault(kill);
        simulation.run_until("both replicas have every record", SETTLE_TIMEOUT * 2, |simulation| {
            let lost_offsets = pair.map(|node_id| simulation.list_lost_offsets(node_id, 0));
            let is_complete = lost_offsets.iter().all(Vec::is_empty);
            let status = simulation.get_cluster_status()?;
            if restarts_leader
                && lost_offsets[0].is_empty()
                && status.nodes[pair[0] as usize].damaged_replica_count == 0
            {
                restarts_leader = false;
                simulation.inject_fault(Fault::Kill { node_id: pair[0] }, SECOND / 1000);
            }
            let is_shown_complete = status.is_fully_paired() && status.lost_records.is_empty();
            let former_peer = &status.nodes[peer_id as usize];
            let is_removed = former_peer.is_reachable && former_peer.replica_count == 0;
            assert!(is_complete || !(is_shown_complete || is_removed), "seed {seed}: {lost_offsets:?}, {status:?}");
            Ok(is_complete)
        })?;
        // This requires every record and key on both replicas.
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn restarted_leader_counts_no_damaged_record_of_its_peer_as_a_second_copy() -> TestResult {
    for seed in 0..8 {
        let mut simulation = start_cluster(SimulationConfig { has_client_trims: false, ..create_config(seed, 2) })?;
        simulation.run_for(SECOND * 3)?;
        simulation.set_request_rate(0.0);
        simulation.inject_fault(Fault::Kill { node_id: NODE_B }, SECOND / 100);
        delete_data_files(&mut simulation, NODE_B);
        // The repair does not end.
        simulation.start_fault(Fault::SlowJobs { node_id: NODE_B, delay: SECOND * 3600 });
        simulation.run_for(SECOND * 3)?;
        simulation.start_fault(Fault::Kill { node_id: NODE_B });
        simulation.inject_fault(Fault::Kill { node_id: NODE_A }, SECOND / 100);
        simulation.run_until("the leader serves a read", SETTLE_TIMEOUT, |simulation| {
            let result = simulation.call_node(NODE_A, 0, Request::Read(ReadRequest::default()))?;
            let Some(CallResult::Read(reply)) = result else { return Ok(false) };
            assert_eq!(reply.two_copy_offset, 0, "seed {seed}");
            Ok(true)
        })?;
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn orphaned_files_stay_while_a_group_that_has_moved_away_may_need_them() -> TestResult {
    for (seed, loses_records) in (0..3).flat_map(|seed| [(seed, true), (seed, false)]) {
        let mut simulation = start_cluster(create_config(seed, 4))?;
        simulation.allow_lost_records();
        simulation.run_for(SECOND * 3)?;
        simulation.set_request_rate(0.0);
        simulation.run_for(SECOND * 5)?;
        let [leader_id, peer_id] = simulation.find_pair(0).expect("the group is paired");
        let kill = simulation.start_fault(Fault::Kill { node_id: peer_id });
        while simulation.count_files(peer_id, "manifest") > 0 {
            simulation.start_fault(Fault::DeleteFile { node_id: peer_id, file_name_part: "manifest" });
        }
        if loses_records {
            delete_data_files(&mut simulation, leader_id);
        }
        simulation.change_cluster(Some(MetadataChange::DrainNode { node_id: peer_id }), MoveGoal::default());
        simulation.run_until("the move has ended", SETTLE_TIMEOUT * 2, |simulation| {
            Ok(simulation.get_metadata().groups[0].list_node_ids().all(|node_id| node_id != peer_id))
        })?;
        simulation.end_fault(kill);
        if !loses_records {
            let kill = simulation.start_fault(Fault::Kill { node_id: leader_id });
            simulation.run_for(SECOND * 30)?;
            assert!(simulation.count_files(peer_id, ".orphan") > 0, "seed {seed}");
            simulation.end_fault(kill);
        }
        simulation.run_for(SECOND * 30)?;
        let has_files = [".orphan", ".kept.orphan"].map(|suffix| simulation.count_files(peer_id, suffix) > 0);
        assert_eq!(has_files, [loses_records; 2], "seed {seed}");
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn damaged_leader_hands_over_to_a_peer_that_is_leaving() -> TestResult {
    for seed in 0..4 {
        let mut simulation = start_cluster(create_config(seed, 4))?;
        let [leader_id, peer_id] = start_slow_move(&mut simulation)?;
        simulation.start_fault(Fault::ReadErrors { node_id: leader_id });
        simulation.run_until("the peer leads", SETTLE_TIMEOUT, |simulation| {
            Ok(simulation.get_replica(peer_id, 0).is_some_and(|replica| replica.is_leader()))
        })?;
        finish_slow_move(&mut simulation, [leader_id, peer_id])?;
    }
    Ok(())
}
