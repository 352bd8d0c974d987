//! Producers that never confirm their results, and idempotency keys under faults.

use std::time::Duration;

use twinlog_proto::v1::{AppendRequest, ErrorCode, NewRecord, call::Request, call_reply::Result as CallResult};
use twinlog_sim::{Fault, Simulation, SimulationConfig, Violation};

use crate::support::*;

const MEMORY_BUDGET_BYTES: u64 = 4 << 20;
const PRODUCER_BUDGET_BYTES: u64 = MEMORY_BUDGET_BYTES / 16;

/// Starts 3 nodes without a load. Node 1 is alone in its rack, so it has twice the replicas of the other two.
fn start_idle_cluster(group_count: u32) -> Result<Simulation, Violation> {
    let mut config = SimulationConfig::new(0, 3, group_count);
    config.storage.memory_budget_bytes = MEMORY_BUDGET_BYTES;
    config.request_rate = 0.0;
    start_cluster(config)
}

/// Returns the error code, if the append fails.
fn append_as_producer(
    simulation: &mut Simulation,
    group: u32,
    producer_id: &str,
    (sequence, confirmed_sequence): (u64, u64),
) -> Result<Option<ErrorCode>, Violation> {
    let request = AppendRequest {
        group: Some(group),
        producer_id: producer_id.to_owned(),
        sequence,
        confirmed_sequence,
        generation: 1,
        ..AppendRequest::new([NewRecord::put("", "")])
    };
    Ok(match simulation.execute_request(group, Request::Append(request))? {
        Some(CallResult::Append(_)) => None,
        Some(CallResult::Error(error)) => Some(error.code()),
        _ => Some(ErrorCode::DeadlineExceeded),
    })
}

/// Appends without confirming until the producer is refused, and returns the refused sequence.
fn append_until_refused(simulation: &mut Simulation, group: u32, producer_id: &str) -> Result<u64, Violation> {
    for sequence in 1.. {
        if let Some(code) = append_as_producer(simulation, group, producer_id, (sequence, 0))? {
            assert_eq!(code, ErrorCode::TooManyUnconfirmed);
            return Ok(sequence);
        }
    }
    unreachable!("the number of results is limited")
}

fn assert_within_budget(simulation: &mut Simulation) -> TestResult {
    let byte_counts = simulation.list_metric_values("storage_producer_bytes")?;
    let max_bytes = byte_counts.iter().copied().max().unwrap_or(0);
    assert!((PRODUCER_BUDGET_BYTES / 2..=PRODUCER_BUDGET_BYTES).contains(&max_bytes), "{byte_counts:?}");
    Ok(())
}

#[test]
fn unconfirmed_results_stay_within_the_budget_of_a_follower_and_lock_nobody_out() -> TestResult {
    const GROUP_COUNT: u32 = 24;
    let mut simulation = start_idle_cluster(GROUP_COUNT)?;
    let mut refused_sequences = Vec::new();
    for group in 0..GROUP_COUNT {
        for producer_id in ["first", "second", "third"] {
            refused_sequences.push((group, producer_id, append_until_refused(&mut simulation, group, producer_id)?));
        }
    }
    assert_within_budget(&mut simulation)?;
    for group in 0..GROUP_COUNT {
        for sequence in 1..5 {
            assert_eq!(append_as_producer(&mut simulation, group, "careful", (sequence, sequence - 1))?, None);
        }
    }
    simulation.inject_fault(Fault::Wipe { node_id: 1 }, Duration::ZERO);
    simulation.run_for(SECOND)?;
    wait_until_paired(&mut simulation)?;
    // No producer has expired, and a confirmation ends the refusal.
    for (group, producer_id, sequence) in refused_sequences {
        let mut result = append_as_producer(&mut simulation, group, producer_id, (sequence, sequence - 1))?;
        // The simulation delivers some requests again seconds later, when the producer's share may have grown.
        if result == Some(ErrorCode::IdempotencyMismatch) {
            result = append_as_producer(&mut simulation, group, producer_id, (sequence + 1, sequence))?;
        }
        assert_eq!(result, None);
    }
    simulation.finish()
}

#[test]
fn more_producers_than_fit_into_the_budget_expire_the_least_recent() -> TestResult {
    const GROUP_COUNT: u32 = 12;
    let mut simulation = start_idle_cluster(GROUP_COUNT)?;
    for number in 0..300 {
        for group in 0..GROUP_COUNT {
            assert_eq!(append_as_producer(&mut simulation, group, &format!("producer-{number}"), (1, 0))?, None);
        }
        let byte_counts = simulation.list_metric_values("storage_producer_bytes")?;
        assert!(byte_counts.iter().all(|bytes| *bytes <= PRODUCER_BUDGET_BYTES * 21 / 20), "{byte_counts:?}");
    }
    assert_eq!(append_as_producer(&mut simulation, 0, "producer-299", (2, 1))?, None);
    assert_eq!(append_as_producer(&mut simulation, 0, "producer-0", (2, 1))?, Some(ErrorCode::ProducerExpired));
    simulation.finish()
}

#[test]
fn keys_are_repeated_mismatched_and_expired_across_failovers_and_rebuilds() -> TestResult {
    let mut config = SimulationConfig::new(0, 2, 1);
    config.idempotency_share = 0.4;
    config.library_share = 0.3;
    config.shard.maintenance_interval = Duration::from_millis(200);
    config.retention.idempotency_window_ms = 3000;
    let mut simulation = start_cluster(config)?;
    for node_id in [NODE_A, NODE_B] {
        for fault in [Fault::Kill { node_id }, Fault::Wipe { node_id }] {
            simulation.inject_fault(fault, SECOND);
            simulation.run_for(SECOND * 5)?;
            wait_until_paired(&mut simulation)?;
        }
    }
    simulation.finish()?;
    let statistics = simulation.take_statistics();
    for name in [
        "repeats_of_keyed_appends",
        "repeats_of_keyed_refusals",
        "key_mismatches",
        "sequence_mismatches",
        "expiries_of_idempotency_keys",
    ] {
        assert!(statistics.get_count(name) > 0, "the run has no {name}");
    }
    Ok(())
}
