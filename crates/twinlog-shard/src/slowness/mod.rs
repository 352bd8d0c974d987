//! Finds the nodes that are much slower than the others of their rack, so that commits can bypass them.
//!
//! A peer acknowledges an entry after a round trip and a flush. Frames sample both, so a node can judge its leaders
//! and idle holders as well as its followers. It compares each peer in the other rack with the median of the others, and tells
//! it the verdict. A node that most of its peers find slow reports that to all. So both replicas of a group see the same state,
//! and neither general overload nor the error of one observer makes a node slow.

mod episodes;
mod link;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use twinlog_consensus::{MonotonicTime, NodeId};

use self::episodes::Episodes;
use self::link::{LatencySeries, LinkSamples};
use crate::peers::report::ReportExtension;

/// Each slot contributes its longest sample, so a node that stalls for a part of each slot is slow too.
const SLOT_DURATION: Duration = Duration::from_millis(100);
/// A sample is slow above this multiple of the median, plus [`SLOW_MARGIN_US`].
const SLOW_FACTOR: u32 = 2;
const SLOW_MARGIN_US: u32 = 5000;
/// A peer is found slow with this many slow slots among its latest eight. A single stall fills only one. A lower count for a
/// peer that is slow already would let the ordinary outliers of a noisy disk prolong its episode without end.
const MIN_SLOW_SLOT_COUNT: usize = 4;
/// A node finds at most one of this many peers slow, rounded up. On shared hosts, a tenth of the machines are slow at any time.
const PEERS_PER_VERDICT: usize = 5;
/// One verdict can come from a fault of the link or of the observer.
const MIN_VERDICT_COUNT: usize = 2;

#[derive(Default)]
struct PeerState {
    is_in_other_rack: bool,
    samples: LinkSamples,
    /// Whether this node finds the peer slow, if it has enough samples.
    own_verdict: Option<bool>,
    /// The same from the peer's latest report.
    remote_verdict: Option<bool>,
    is_slow: bool,
    /// Set if a round trip of the latest slots was slow.
    has_slow_round_trip: bool,
}

impl PeerState {
    fn count_slow_slots(&self) -> usize {
        self.samples.round_trips.count_slow_slots().max(self.samples.flushes.count_slow_slots())
    }
}

/// Which nodes are slow, as far as this node knows.
#[derive(Default)]
pub(crate) struct SlownessMonitor {
    /// One for each replication connection.
    peers: BTreeMap<NodeId, PeerState>,
    slow_peer_count: usize,
    slot_end: MonotonicTime,
    episodes: Episodes,
}

impl SlownessMonitor {
    /// Returns whether this node is slow.
    pub fn is_own_node_slow(&self) -> bool {
        self.episodes.is_active()
    }

    #[inline]
    pub fn is_peer_slow(&self, node_id: NodeId) -> bool {
        self.slow_peer_count > 0 && self.peers.get(&node_id).is_some_and(|peer| peer.is_slow)
    }

    pub fn count_slow_peers(&self) -> usize {
        self.slow_peer_count
    }

    /// Returns whether `node_id` has recently answered a frame late, and not only flushed late.
    pub fn has_slow_round_trip(&self, node_id: NodeId) -> bool {
        self.peers.get(&node_id).is_none_or(|peer| peer.has_slow_round_trip)
    }

    /// Returns the latest slow round trip and the latest slow flush of `node_id`, each of which is zero without one.
    pub fn get_slow_latencies(&self, node_id: NodeId) -> [Duration; 2] {
        let Some(PeerState { samples, .. }) = self.peers.get(&node_id) else { return Default::default() };
        [samples.round_trips, samples.flushes].map(|series| Duration::from_micros(series.get_slow_latency_us().into()))
    }

    /// Starts the samples of a new connection. Its predecessor must have been removed.
    pub fn add_link(&mut self, node_id: NodeId, is_in_other_rack: bool) {
        self.peers.insert(node_id, PeerState { is_in_other_rack, ..PeerState::default() });
    }

    pub fn remove_link(&mut self, node_id: NodeId) {
        self.slow_peer_count -= usize::from(self.peers.remove(&node_id).is_some_and(|peer| peer.is_slow));
    }

    /// Returns whether `node_id` has become slow, or has ceased to be.
    pub fn record_report(&mut self, now: MonotonicTime, node_id: NodeId, report: &ReportExtension) -> bool {
        let Some(peer) = self.peers.get_mut(&node_id) else { return false };
        peer.samples.record_report(now, report);
        if report.sent_at_us.is_some() {
            peer.remote_verdict = report.finds_recipient_slow;
        }
        let was_slow = mem::replace(&mut peer.is_slow, report.is_slow);
        self.slow_peer_count = self.slow_peer_count + usize::from(report.is_slow) - usize::from(was_slow);
        was_slow != report.is_slow
    }

    /// Completes the report for `node_id`. `recent_flush` is the duration of a flush that has just ended.
    pub fn fill_report(
        &mut self,
        now: MonotonicTime,
        node_id: NodeId,
        recent_flush: Option<Duration>,
        report: &mut ReportExtension,
    ) {
        report.is_slow = self.episodes.is_active();
        let Some(peer) = self.peers.get_mut(&node_id).filter(|peer| peer.is_in_other_rack) else { return };
        peer.samples.fill_report(now, report);
        if report.sent_at_us.is_some() {
            report.recent_flush_us = recent_flush.map(|duration| duration.as_micros().try_into().unwrap_or(u32::MAX));
            report.finds_recipient_slow = peer.own_verdict;
        }
    }

    /// Ends the slot if that is due, and counts the verdicts of the peers for which `is_healthy` holds. Returns whether this node
    /// has become slow, or has ceased to be. It is not slow while `is_busy`, because its load would follow its leaderships.
    pub fn handle_tick(&mut self, now: MonotonicTime, is_busy: bool, is_healthy: impl Fn(NodeId) -> bool) -> bool {
        if now >= self.slot_end {
            // Ticks are a little late, and would otherwise prolong every second slot by a whole tick.
            self.slot_end = now + SLOT_DURATION * 9 / 10;
            self.judge_slot(|samples| &mut samples.round_trips);
            self.judge_slot(|samples| &mut samples.flushes);
            self.update_verdicts();
        }
        let observers = self.peers.iter().filter(|(node_id, peer)| !peer.is_slow && is_healthy(**node_id));
        let verdicts = observers.filter_map(|(_, peer)| peer.remote_verdict);
        let (total_count, slow_count) =
            verdicts.fold((0, 0), |(total, slow), is_slow| (total + 1, slow + usize::from(is_slow)));
        let was_slow = self.episodes.is_active();
        self.episodes.update_episode(now, !is_busy && slow_count >= MIN_VERDICT_COUNT && slow_count * 2 > total_count);
        was_slow != self.episodes.is_active()
    }

    /// Compares each peer with the others in the same slot, in which a stall of this node or of the rack link has delayed all.
    fn judge_slot(&mut self, get_series: fn(&mut LinkSamples) -> &mut LatencySeries) {
        let mut latencies_us =
            Vec::from_iter(self.peers.values_mut().filter_map(|peer| get_series(&mut peer.samples).get_slot_max_us()));
        latencies_us.sort_unstable();
        // Only a peer above the median can be slow, so this is the upper median of the others.
        let median_us = (latencies_us.len() > 1).then(|| latencies_us[(latencies_us.len() - 1) / 2]);
        let threshold_us = median_us.map(|median| median.saturating_mul(SLOW_FACTOR).saturating_add(SLOW_MARGIN_US));
        self.peers.values_mut().for_each(|peer| get_series(&mut peer.samples).end_slot(threshold_us));
    }

    /// The peers that are slow already have the first claim to the limited verdicts, and then the slowest.
    fn update_verdicts(&mut self) {
        let max_count = self.peers.values().filter(|peer| peer.is_in_other_rack).count().div_ceil(PEERS_PER_VERDICT);
        let mut suspects = Vec::new();
        for peer in self.peers.values_mut() {
            peer.has_slow_round_trip = peer.samples.round_trips.count_slow_slots() > 0;
            peer.own_verdict = (peer.samples.round_trips.count_judged_slots() >= MIN_SLOW_SLOT_COUNT).then_some(false);
            // A slow peer keeps its share until its episode has ended.
            if peer.is_in_other_rack && (peer.is_slow || peer.count_slow_slots() >= MIN_SLOW_SLOT_COUNT) {
                suspects.push(peer);
            }
        }
        suspects.sort_by_key(|peer| Reverse((peer.is_slow, peer.count_slow_slots())));
        for peer in suspects.into_iter().take(max_count).filter(|peer| peer.count_slow_slots() >= MIN_SLOW_SLOT_COUNT) {
            peer.own_verdict = Some(true);
        }
    }
}
