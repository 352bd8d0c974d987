//! Finds the nodes that work, but so slowly that they decide the cluster's tail latency.
//!
//! A commit needs both copies, so a group cannot hide a slow replica. A node is compared with the cluster's median, and
//! a latency that its own load explains does not count, because that load would follow its replicas.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    time::Duration,
};

use serde::Serialize;
use tokio::time::Instant;
use twinlog_proto::v1::{NodeLoad, NodeStatus};

use crate::{NodeReports, dead_nodes::is_rack_failure};

/// A slow node has at least this many times the median latency.
const SLOW_LATENCY_FACTOR: u64 = 4;
/// A latency below this leaves a commit within 10 ms, so it is never slow.
const MIN_SLOW_LATENCY_US: u64 = 6000;
/// From this rate on, calls can queue for a healthy node's CPU, which delays its acknowledgements.
const BUSY_OPERATIONS_PER_SECOND: u64 = 20_000;
/// Below this rate, writes do not delay the flushes of a healthy disk.
const BUSY_WRITTEN_BYTES_PER_SECOND: u64 = 16 << 20;
/// The controller acts on the start or the end of a slowness once this many consecutive polls have shown it.
const CONFIRMING_POLL_COUNT: u32 = 2;

/// The stage in which a node is slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SlowStage {
    Flush,
    Acknowledgement,
}

/// Why a node counts as slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Slowness {
    pub stage: SlowStage,
    /// The latency that the stage has had for five seconds.
    pub latency_us: u64,
    /// The median of that latency over all nodes.
    pub median_us: u64,
}

impl fmt::Display for Slowness {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let stage = match self.stage {
            SlowStage::Flush => "flushes",
            SlowStage::Acknowledgement => "acknowledgements",
        };
        let [latency_ms, median_ms] = [self.latency_us, self.median_us].map(|value_us| value_us as f64 / 1000.0);
        write!(formatter, "{stage} take {latency_ms:.1} ms, and {median_ms:.1} ms on the median node")
    }
}

/// Returns the nodes of `reports` whose flushes or acknowledgements are far slower than the median node's.
pub(crate) fn find_slow_nodes(reports: &NodeReports) -> BTreeMap<u32, Slowness> {
    let statuses: BTreeMap<u32, &NodeStatus> =
        reports.iter().filter_map(|(node_id, report)| Some((*node_id, report.as_ref().ok()?))).collect();
    let mut slow_nodes = find_slow_acknowledgements(&statuses);
    // A slow flush also delays the acknowledgement, and is the more specific cause.
    slow_nodes.extend(find_slow_flushes(&statuses));
    slow_nodes
}

fn find_slow_flushes(statuses: &BTreeMap<u32, &NodeStatus>) -> BTreeMap<u32, Slowness> {
    let median_us = compute_median(statuses.values().filter_map(|status| status.sustained_flush_us));
    let median_write_rate = compute_median(statuses.values().map(|status| get_load(status).written_bytes_per_second));
    let ordinary_write_rate = median_write_rate.max(BUSY_WRITTEN_BYTES_PER_SECOND);
    let mut slow_nodes = BTreeMap::new();
    for (&node_id, status) in statuses {
        let Some(latency_us) = status.sustained_flush_us else { continue };
        let write_rate = get_load(status).written_bytes_per_second;
        let is_busy = write_rate > ordinary_write_rate * 2;
        if latency_us > compute_threshold_us(median_us) && !is_busy {
            slow_nodes.insert(node_id, Slowness { stage: SlowStage::Flush, latency_us, median_us });
        }
    }
    slow_nodes
}

/// A round trip can be slow at either end. So a node is slow only if every peer finds it slow, and one of those has
/// a fast round trip with another node.
fn find_slow_acknowledgements(statuses: &BTreeMap<u32, &NodeStatus>) -> BTreeMap<u32, Slowness> {
    let mut latencies_us = BTreeMap::<u32, u64>::new();
    for (node_id, latency_us) in statuses.values().flat_map(|status| iterate_peer_latencies(status)) {
        let lowest_us = latencies_us.entry(node_id).or_insert(latency_us);
        *lowest_us = latency_us.min(*lowest_us);
    }
    let median_us = compute_median(latencies_us.values().copied());
    let threshold_us = compute_threshold_us(median_us);
    let median_operation_rate = compute_median(statuses.values().map(|status| get_load(status).operations_per_second));
    let is_busy = |status: &&NodeStatus| {
        let load = get_load(status);
        load.operations_per_second >= BUSY_OPERATIONS_PER_SECOND.max(median_operation_rate / 2)
            || load.written_bytes_per_second > BUSY_WRITTEN_BYTES_PER_SECOND * 2
    };
    let mut slow_nodes = BTreeMap::new();
    for (reporter_id, status) in statuses {
        let outgoing_us = iterate_peer_latencies(status).map(|(_, latency_us)| latency_us);
        let mut round_trips_us = outgoing_us.chain(latencies_us.get(reporter_id).copied());
        if round_trips_us.all(|latency_us| latency_us > threshold_us) {
            continue;
        }
        for (node_id, _) in iterate_peer_latencies(status) {
            let latency_us = latencies_us[&node_id];
            if latency_us > threshold_us && !statuses.get(&node_id).is_none_or(is_busy) {
                slow_nodes.insert(node_id, Slowness { stage: SlowStage::Acknowledgement, latency_us, median_us });
            }
        }
    }
    slow_nodes
}

fn iterate_peer_latencies(status: &NodeStatus) -> impl Iterator<Item = (u32, u64)> {
    status.peers.iter().filter_map(|peer| Some((peer.node_id, peer.sustained_replication_us?)))
}

fn get_load(status: &NodeStatus) -> NodeLoad {
    status.load.unwrap_or_default()
}

fn compute_threshold_us(median_us: u64) -> u64 {
    median_us.saturating_mul(SLOW_LATENCY_FACTOR).max(MIN_SLOW_LATENCY_US)
}

/// Returns the lower median, or 0 without values.
fn compute_median(values: impl Iterator<Item = u64>) -> u64 {
    let mut values: Vec<u64> = values.collect();
    values.sort_unstable();
    values.get(values.len().saturating_sub(1) / 2).copied().unwrap_or(0)
}

/// What a plan does about slow nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SlowNodeGoal {
    /// The nodes whose replicas move away.
    pub evacuated_node_ids: BTreeSet<u32>,
    /// The nodes that have just recovered, and keep the replicas that have not left yet.
    pub recovered_node_ids: BTreeSet<u32>,
    /// The nodes that have been slow recently. They receive no replica of a slow node.
    pub avoided_node_ids: BTreeSet<u32>,
    /// The entries that each group of a slow node has logged between the last two polls.
    pub entry_counts: BTreeMap<u32, u64>,
}

struct SlowNodeHistory {
    last_slow_time: Instant,
    is_slow: bool,
    /// The number of consecutive polls with the current `is_slow`.
    poll_count: u32,
    is_evacuated: bool,
}

/// Turns the slow nodes of successive polls into a goal.
#[derive(Default)]
pub(crate) struct SlowNodeDetector {
    histories: BTreeMap<u32, SlowNodeHistory>,
    /// By group, at the previous poll.
    last_indexes: BTreeMap<u32, u64>,
}

impl SlowNodeDetector {
    /// Records one poll. `slow_reports` has the report of each slow node, with its replicas. A node is avoided until it
    /// has not been slow for `avoidance_duration`.
    pub fn record_poll(
        &mut self,
        racks: &[Vec<u32>; 2],
        slow_reports: &NodeReports,
        failed_node_ids: &BTreeSet<u32>,
        now: Instant,
        avoidance_duration: Duration,
    ) -> SlowNodeGoal {
        for &node_id in slow_reports.keys() {
            let new_history =
                SlowNodeHistory { last_slow_time: now, is_slow: true, poll_count: 0, is_evacuated: false };
            self.histories.entry(node_id).or_insert(new_history).last_slow_time = now;
        }
        self.histories.retain(|_, history| history.is_evacuated || now - history.last_slow_time <= avoidance_duration);
        let mut goal = SlowNodeGoal { entry_counts: self.count_new_entries(slow_reports), ..SlowNodeGoal::default() };
        for (&node_id, history) in &mut self.histories {
            let is_slow = slow_reports.contains_key(&node_id);
            history.poll_count = if history.is_slow == is_slow { history.poll_count + 1 } else { 1 };
            history.is_slow = is_slow;
            goal.avoided_node_ids.insert(node_id);
            if history.poll_count < CONFIRMING_POLL_COUNT {
                continue;
            }
            if is_slow {
                goal.evacuated_node_ids.insert(node_id);
            } else if history.is_evacuated {
                goal.recovered_node_ids.insert(node_id);
            }
            history.is_evacuated = is_slow;
        }
        // Many slow or failed nodes have a common cause, which copying would only add to.
        let impaired_node_ids = slow_reports.keys().chain(failed_node_ids).copied().collect();
        let mut racks_with_slow_node = racks.iter().filter(|rack| rack.iter().any(|id| slow_reports.contains_key(id)));
        if racks_with_slow_node.any(|rack| is_rack_failure(rack, &impaired_node_ids)) {
            goal.evacuated_node_ids.clear();
        }
        goal
    }

    /// Returns whether `node_id` has been slow recently.
    pub fn is_watched(&self, node_id: u32) -> bool {
        self.histories.contains_key(&node_id)
    }

    fn count_new_entries(&mut self, slow_reports: &NodeReports) -> BTreeMap<u32, u64> {
        let replicas = slow_reports.values().flatten().flat_map(|status| &status.replicas);
        let last_indexes = replicas.map(|replica| (replica.group, replica.last_index)).collect();
        let previous_indexes = std::mem::replace(&mut self.last_indexes, last_indexes);
        let count_entries = |(group, last_index): (&u32, &u64)| {
            let previous_index = previous_indexes.get(group)?;
            Some((*group, last_index.saturating_sub(*previous_index)))
        };
        self.last_indexes.iter().filter_map(count_entries).collect()
    }
}

#[cfg(test)]
mod tests;
