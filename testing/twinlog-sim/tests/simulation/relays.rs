//! Relays that are dead, slow or cut off from the store. They may cost only time (T2).

use twinlog_proto::v1::{ErrorCode, GetRequest, call::Request, call_reply::Result as CallResult};
use twinlog_shard::UnreadyReason;
use twinlog_sim::{Fault, Simulation, SimulationConfig, Target};

use crate::support::*;

const RELAY_FAULTS: [Fault; 3] = [
    Fault::KillRelay { index: 0 },
    Fault::Delay { from: Target::Relay(0), to: Target::AllNodes, delay: SECOND },
    Fault::Cut { from: Target::Relay(0), to: Target::Store },
];

/// Runs `script` while A commits alone and has one relay.
fn run_relay_script(script: impl Fn(&mut Simulation) -> TestResult) -> TestResult {
    (0..8).try_for_each(|seed| {
        let mut simulation = start_cluster(SimulationConfig { relay_count: 1, ..SimulationConfig::new(seed, 2, 1) })?;
        simulation.start_fault(Fault::Kill { node_id: NODE_B });
        wait_until_solo(&mut simulation, NODE_A)?;
        script(&mut simulation)?;
        simulation.finish().map(drop)
    })
}

fn assert_acknowledges_without_delay(simulation: &mut Simulation) -> TestResult {
    simulation.run_for(SECOND * 2)?;
    let start_time = simulation.get_time();
    assert_eq!(append_on_node(simulation, NODE_A)?, Ok(1));
    assert!(simulation.get_time() - start_time < SECOND / 10);
    let start_time = simulation.get_time();
    assert!(read_on_node(simulation)?);
    assert!(simulation.get_time() - start_time < SECOND / 10);
    Ok(())
}

/// Returns whether A answers a read, which waits for a probe.
fn read_on_node(simulation: &mut Simulation) -> Result<bool, twinlog_sim::Violation> {
    let request = Request::Get(GetRequest { group: Some(0), ..GetRequest::new(["key-0"]) });
    Ok(matches!(simulation.call_node(NODE_A, 0, request)?, Some(CallResult::Get(_))))
}

#[test]
fn node_acknowledges_while_its_relay_fails() -> TestResult {
    run_relay_script(|simulation| {
        for fault in RELAY_FAULTS {
            let fault_id = simulation.start_fault(fault);
            assert_acknowledges_without_delay(simulation)?;
            simulation.end_fault(fault_id);
        }
        Ok(())
    })
}

#[test]
fn relay_without_the_store_lets_no_write_be_acknowledged() -> TestResult {
    run_relay_script(|simulation| {
        let cuts = [Target::AllNodes, Target::Relay(0)].map(|from| Fault::Cut { from, to: Target::Store });
        let fault_ids = cuts.map(|cut| simulation.start_fault(cut));
        assert!(!read_on_node(simulation)?);
        assert!(append_on_node(simulation, NODE_A)?.is_err());
        fault_ids.into_iter().for_each(|fault_id| simulation.end_fault(fault_id));
        assert_acknowledges_without_delay(simulation)
    })
}

#[test]
fn node_that_reaches_only_its_relay_stops_serving() -> TestResult {
    run_relay_script(|simulation| {
        let cut = simulation.start_fault(Fault::Cut { from: Target::AllNodes, to: Target::Store });
        simulation.take_statistics();
        assert!(read_on_node(simulation)?);
        assert_refuses_service(simulation, NODE_A)?;
        assert!(simulation.take_statistics().get_count("relayed_reads") > 0);
        simulation.end_fault(cut);
        assert_acknowledges_without_delay(simulation)
    })
}

/// Makes 50 reads, which must succeed, and returns how many record calls the relay and the store have answered, and how many
/// of the latter were reads. The writes of the other clients never use a relay.
fn count_record_calls(simulation: &mut Simulation) -> Result<[u64; 3], twinlog_sim::Violation> {
    simulation.run_for(SECOND * 2)?;
    simulation.take_statistics();
    for _ in 0..50 {
        assert!(read_on_node(simulation)?);
    }
    let statistics = simulation.take_statistics();
    Ok(["relayed_reads", "witness_record_calls", "direct_record_reads"].map(|name| statistics.get_count(name)))
}

#[test]
fn busy_node_stops_reading_through_its_relay_once_it_cannot_write_its_record() -> TestResult {
    run_relay_script(|simulation| {
        let cut = simulation.start_fault(Fault::Cut { from: Target::AllNodes, to: Target::Store });
        // The record is at most a period old.
        let deadline = simulation.get_time() + SECOND;
        assert!(read_on_node(simulation)?);
        while read_on_node(simulation)? {
            assert!(simulation.get_time() < deadline);
        }
        simulation.end_fault(cut);
        assert_acknowledges_without_delay(simulation)
    })
}

#[test]
fn relay_lets_no_write_with_a_holder_commit_later_than_a_quarter_period_after_the_record() -> TestResult {
    (0..8).try_for_each(|seed| {
        let config = SimulationConfig { relay_count: 1, request_rate: 0.0, ..SimulationConfig::new(seed, 4, 1) };
        let mut simulation = start_cluster(config)?;
        let [leader, follower] = simulation.find_pair(0).expect("the group is paired");
        simulation.start_fault(Fault::Kill { node_id: follower });
        wait_until_solo(&mut simulation, leader)?;
        let load_end_time = simulation.get_time() + SECOND + SECOND * seed as u32 / 32;
        while simulation.get_time() < load_end_time {
            assert_eq!(append_on_node(&mut simulation, leader)?, Ok(1));
        }
        simulation.start_fault(Fault::Cut { from: Target::AllNodes, to: Target::Store });
        let (deadline, mut start_time) = (simulation.get_time() + SECOND / 4, simulation.get_time());
        assert_eq!(append_on_node(&mut simulation, leader)?, Ok(1), "the relay has confirmed no write in the cut");
        while append_on_node(&mut simulation, leader)?.is_ok() {
            assert!(start_time < deadline, "a write is acknowledged {:?} too late", start_time - deadline);
            start_time = simulation.get_time();
        }
        simulation.finish().map(drop)
    })
}

#[test]
fn node_probes_the_store_while_its_relay_fails() -> TestResult {
    run_relay_script(|simulation| {
        for fault in RELAY_FAULTS {
            let fault_id = simulation.start_fault(fault);
            let [_, direct_count, _] = count_record_calls(simulation)?;
            assert!(direct_count >= 50, "{fault:?}: {direct_count} calls");
            simulation.end_fault(fault_id);
            let [relayed_count, _, direct_count] = count_record_calls(simulation)?;
            assert!(relayed_count > 25 * direct_count, "{fault:?}: {relayed_count} and {direct_count} calls");
        }
        Ok(())
    })
}

#[test]
fn solo_leader_is_not_ready_with_only_a_relay_or_a_lost_store() -> TestResult {
    run_relay_script(|simulation| {
        for (fault, expected_reason) in [
            (Fault::WitnessDelay { delay: SECOND * 3, reply_loss: 0.0 }, None),
            (Fault::Cut { from: Target::AllNodes, to: Target::Store }, Some(UnreadyReason::CutOff)),
            (Fault::KillRelay { index: 0 }, None),
            (Fault::EmptyStore, Some(UnreadyReason::StoreLost)),
        ] {
            let fault_id = simulation.start_fault(fault);
            simulation.run_for(SECOND * 20)?;
            assert_eq!(simulation.get_unready_reason(NODE_A), expected_reason, "{fault:?}");
            simulation.end_fault(fault_id);
        }
        Ok(())
    })
}

#[test]
fn isolated_solo_leader_refuses_a_read_at_once() -> TestResult {
    run_relay_script(|simulation| {
        simulation.start_fault(Fault::Cut { from: Target::AllNodes, to: Target::Witness });
        simulation.run_for(SECOND * 2)?;
        let (start_time, request) =
            (simulation.get_time(), GetRequest { group: Some(0), ..GetRequest::new(["key-0"]) });
        let result = simulation.call_node(NODE_A, 0, Request::Get(request))?;
        assert!(
            matches!(&result, Some(CallResult::Error(error)) if error.code() == ErrorCode::Unavailable),
            "{result:?}"
        );
        assert!(simulation.get_time() - start_time < SECOND / 10);
        Ok(())
    })
}
