//! The latency of the consumer of a run.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;

use super::latency::{LatencyRecorder, LatencySummary};
use crate::history::{Deliveries, FaultRecord, History, Outcome};

/// The figures of the consumer.
#[derive(Clone, Debug, Serialize)]
pub struct ConsumerReport {
    /// The delivered records that were compared with the logs.
    pub verified_records: u64,
    /// For `healthy` and `fault`, the time from the commit of a write to its delivery. The commit counts as the start of
    /// the call plus its time at the leader, so this includes the way to the leader and all earlier attempts.
    pub commit_to_delivery: BTreeMap<&'static str, LatencySummary>,
    /// The same from the arrival of the write's acknowledgement.
    pub ack_to_delivery: BTreeMap<&'static str, LatencySummary>,
}

impl ConsumerReport {
    pub fn build_report(history: &History, deliveries: &Deliveries, verified_records: u64) -> Self {
        let mut recorders: [BTreeMap<_, LatencyRecorder>; 2] = Default::default();
        let start_us = history.workload.get_time_us(0.0);
        for operation in history.streams.iter().flat_map(|stream| &stream.operations) {
            let is_new_write =
                operation.kind.is_write() && operation.outcome.is_success() && !operation.is_deduplicated;
            if is_new_write
                && operation.start_us >= start_us
                && let Some(delivery_us) = deliveries.find_time_us(operation.group, operation.offset)
            {
                let overlaps = |fault: &FaultRecord| {
                    fault.span_us.start <= delivery_us && operation.start_us <= fault.restored_us.unwrap_or(u64::MAX)
                };
                let phase = if history.faults.iter().any(overlaps) { "fault" } else { "healthy" };
                let commit_us =
                    operation.start_us + u64::from(operation.permit_wait_us) + u64::from(operation.leader_time_us);
                for (phases, origin_us) in recorders.iter_mut().zip([commit_us, operation.get_end_us()]) {
                    phases
                        .entry(phase)
                        .or_default()
                        .record_latency(Outcome::Succeeded, delivery_us.saturating_sub(origin_us));
                }
            }
        }
        let [commit_to_delivery, ack_to_delivery] =
            recorders.map(|phases| phases.iter().map(|(phase, recorder)| (*phase, recorder.build_summary())).collect());
        Self { verified_records, commit_to_delivery, ack_to_delivery }
    }
}

impl fmt::Display for ConsumerReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "consumer: {} records verified", self.verified_records)?;
        for (origin, phases) in [("commit", &self.commit_to_delivery), ("acknowledgement", &self.ack_to_delivery)] {
            for (phase, LatencySummary { p50_ms, p99_ms, max_ms, .. }) in phases {
                write!(
                    formatter,
                    "\n{origin} to delivery, {phase}: p50 {p50_ms:.2} ms, p99 {p99_ms:.2} ms, max {max_ms:.2} ms"
                )?;
            }
        }
        Ok(())
    }
}
