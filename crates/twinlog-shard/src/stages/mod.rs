//! Measures the stages of a write, so that an operator and the controller can tell what makes it slow.

mod latency;
mod slow_writes;

use std::collections::BTreeMap;
use std::time::Duration;

use twinlog_consensus::{GroupId, LogIndex, MonotonicTime, NodeId};
use twinlog_proto::v1 as api;

use self::latency::{LatencyHistogram, SustainedLatency};
use self::slow_writes::SlowWrites;
pub(crate) use self::slow_writes::{CommitInput, WriteTimes};

/// An entry that is not acknowledged within this time was lost, or its recipient has been fenced.
const REPLICATION_SAMPLE_TIMEOUT: Duration = Duration::from_secs(1);
/// The replication latency of a peer is unknown once it has been sent no entry for this long.
const PEER_LATENCY_LIFETIME: Duration = Duration::from_secs(10);
/// It is reported only for this long, which is less than the time between two polls of a controller. Otherwise both would
/// see the last samples of a burst, and evacuate an idle peer.
const MAX_REPORTED_LATENCY_AGE: Duration = Duration::from_secs(3);
const RATE_INTERVAL: Duration = Duration::from_secs(2);
/// From these rates on, calls can queue for the CPU or the disk of a healthy node.
const BUSY_OPERATIONS_PER_SECOND: u64 = 20_000;
const BUSY_WRITTEN_BYTES_PER_SECOND: u64 = 32 << 20;
/// A shorter delay of a tick is not reported, because an idle node would then make the flushes of the others look slow.
const MIN_REPORTED_TICK_DELAY: Duration = Duration::from_millis(5);
/// Frames report a flush for this long after its end. An idle node would otherwise repeat one slow flush.
const MAX_REPORTED_FLUSH_AGE: Duration = Duration::from_millis(50);

/// Times one entry at a time on its way to a peer and back.
struct ReplicationSampler {
    sent_at: MonotonicTime,
    awaited_entry: Option<(GroupId, LogIndex)>,
    latency: SustainedLatency,
}

/// The amount of work that a node has done since its start.
#[derive(Clone, Copy)]
pub(crate) struct WorkTotals {
    pub operation_count: u64,
    pub written_bytes: u64,
}

/// The latencies of a node's stages, and the load under which they arose.
#[derive(Default)]
pub(crate) struct StageMonitor {
    flushes: LatencyHistogram,
    replication: LatencyHistogram,
    probe_waits: LatencyHistogram,
    key_lookups: LatencyHistogram,
    tick_delay: Duration,
    flush_started_at: Option<MonotonicTime>,
    /// The end and the duration of the last flush by the shard's clock, which includes the wake-ups of both threads.
    last_flush_wait: Option<(MonotonicTime, Duration)>,
    flush_latency: SustainedLatency,
    samplers: BTreeMap<NodeId, ReplicationSampler>,
    pub slow_writes: SlowWrites,
    last_totals: Option<(MonotonicTime, WorkTotals)>,
    load: api::NodeLoad,
}

impl StageMonitor {
    pub fn record_tick_delay(&mut self, delay: Duration) {
        self.tick_delay = delay;
    }

    pub fn record_flush_start(&mut self, start_time: Option<MonotonicTime>) {
        self.flush_started_at = start_time;
    }

    pub fn record_flush(&mut self, now: MonotonicTime, duration: Duration) {
        self.last_flush_wait = self.flush_started_at.take().map(|start_time| (now, now.duration_since(start_time)));
        self.flushes.record_sample(duration);
        self.flush_latency.record_sample(now, duration);
    }

    /// Returns the duration of a flush that has just ended, or the delay of the last tick if that is longer. No round trip shows
    /// the stalls of a leader, because its peers send only in reply, while it runs.
    pub fn find_recent_delay(&self, now: MonotonicTime) -> Option<Duration> {
        self.last_flush_wait
            .filter(|(end_time, _)| now < *end_time + MAX_REPORTED_FLUSH_AGE)
            .map(|(_, duration)| duration)
            .max(Some(self.tick_delay).filter(|delay| *delay >= MIN_REPORTED_TICK_DELAY))
    }

    /// Returns whether the node's own load can explain its latencies.
    pub fn is_node_busy(&self) -> bool {
        self.load.operations_per_second >= BUSY_OPERATIONS_PER_SECOND
            || self.load.written_bytes_per_second > BUSY_WRITTEN_BYTES_PER_SECOND
    }

    /// Records the time from a call's arrival to the end of its lookup on the disk.
    pub fn record_key_lookup(&mut self, duration: Duration) {
        self.key_lookups.record_sample(duration);
    }

    /// Records for how long a write that has committed on one copy has waited for its probe.
    pub fn record_probe_wait(&mut self, duration: Duration) {
        self.probe_waits.record_sample(duration);
    }

    /// Records that a commit waits for `peer` to acknowledge `last_index`.
    pub fn record_sent_entries(&mut self, now: MonotonicTime, peer: NodeId, group_id: GroupId, last_index: LogIndex) {
        let create_sampler = || ReplicationSampler { sent_at: now, awaited_entry: None, latency: Default::default() };
        let sampler = self.samplers.entry(peer).or_insert_with(create_sampler);
        if sampler.awaited_entry.is_none() || now >= sampler.sent_at + REPLICATION_SAMPLE_TIMEOUT {
            sampler.sent_at = now;
            sampler.awaited_entry = Some((group_id, last_index));
        }
    }

    pub fn record_acknowledgement(&mut self, now: MonotonicTime, peer: NodeId, group_id: GroupId, index: LogIndex) {
        let Some(sampler) = self.samplers.get_mut(&peer) else { return };
        let is_acknowledged = |awaited: &mut (GroupId, LogIndex)| awaited.0 == group_id && awaited.1 <= index;
        if sampler.awaited_entry.take_if(is_acknowledged).is_some() {
            let duration = now.duration_since(sampler.sent_at);
            self.replication.record_sample(duration);
            sampler.latency.record_sample(now, duration);
        }
    }

    pub fn handle_tick(&mut self, now: MonotonicTime, totals: WorkTotals) {
        self.slow_writes.log_if_due(now);
        let (previous_time, previous_totals) = *self.last_totals.get_or_insert((now, totals));
        let elapsed = now.duration_since(previous_time);
        if elapsed < RATE_INTERVAL {
            return;
        }
        let compute_rate = |growth: u64| (growth as f64 / elapsed.as_secs_f64()) as u64;
        self.load = api::NodeLoad {
            operations_per_second: compute_rate(totals.operation_count - previous_totals.operation_count),
            written_bytes_per_second: compute_rate(totals.written_bytes - previous_totals.written_bytes),
        };
        self.last_totals = Some((now, totals));
        self.samplers.retain(|_, sampler| now < sampler.sent_at + PEER_LATENCY_LIFETIME);
    }

    /// Adds the measurements to `status`, which must already list the peers.
    pub fn fill_status(&self, now: MonotonicTime, status: &mut api::NodeStatus) {
        let histograms = [
            ("wal_flush", &self.flushes),
            ("replication", &self.replication),
            ("probe", &self.probe_waits),
            ("key_lookup", &self.key_lookups),
        ];
        status.latencies = histograms.map(|(name, histogram)| (name.to_owned(), histogram.into())).into();
        status.load = Some(self.load);
        status.sustained_flush_us = self.flush_latency.get_microseconds();
        for peer in &mut status.peers {
            let sampler = self.samplers.get(&NodeId(peer.node_id));
            let sampler = sampler.filter(|sampler| now < sampler.sent_at + MAX_REPORTED_LATENCY_AGE);
            peer.sustained_replication_us = sampler.and_then(|sampler| sampler.latency.get_microseconds());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn latency_of_a_burst_is_not_reported_after_the_peer_has_become_idle() {
        let get_time = |time_ms| MonotonicTime(0) + Duration::from_millis(time_ms);
        let mut monitor = StageMonitor::default();
        for time_ms in [0, 1000, 2000, 3000, 4000] {
            monitor.record_sent_entries(get_time(time_ms), NodeId(1), GroupId(7), LogIndex(5));
            monitor.record_acknowledgement(get_time(time_ms + 30), NodeId(1), GroupId(7), LogIndex(5));
        }
        let peers = vec![api::PeerStatus { node_id: 1, ..Default::default() }];
        let mut status = api::NodeStatus { peers, ..Default::default() };
        for (time_ms, expected_us) in [(4100, Some(30_000)), (4100 + 3750, None)] {
            monitor.fill_status(get_time(time_ms), &mut status);
            assert_eq!(status.peers[0].sustained_replication_us, expected_us);
        }
    }

    #[test]
    fn replication_sample_ends_with_the_acknowledgement_of_its_own_entry() {
        let at = |time_ms| MonotonicTime(0) + Duration::from_millis(time_ms);
        let mut monitor = StageMonitor::default();
        monitor.record_sent_entries(at(0), NodeId(1), GroupId(7), LogIndex(5));
        monitor.record_sent_entries(at(1), NodeId(1), GroupId(8), LogIndex(9));
        monitor.record_acknowledgement(at(2), NodeId(1), GroupId(7), LogIndex(4));
        monitor.record_acknowledgement(at(3), NodeId(1), GroupId(8), LogIndex(9));
        monitor.record_acknowledgement(at(4), NodeId(2), GroupId(7), LogIndex(5));
        monitor.record_acknowledgement(at(30), NodeId(1), GroupId(7), LogIndex(6));
        let mut status = api::NodeStatus::default();
        monitor.fill_status(at(30), &mut status);
        let histogram = &status.latencies["replication"];
        assert_eq!((histogram.sum_us, histogram.counts.iter().sum::<u64>()), (30_000, 1));
    }
}
