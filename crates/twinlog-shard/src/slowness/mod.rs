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
/// The part of the median above [`SLOW_MARGIN_US`] counts this many times more, because the latencies of overloaded machines differ more.
const OVERLOAD_FACTOR: u32 = 2;
/// After the whole other rack was unreachable for this long, the catch-up makes some nodes of both racks slower than others.
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(1);
/// For this long after such an outage, a node finds no further peer slow, and starts no episode.
const CATCH_UP_DURATION: Duration = Duration::from_secs(15);
/// A peer is found slow with this many slow slots among its latest eight. A single stall fills only one. A lower count for a
/// peer that is slow already would let the ordinary outliers of a noisy disk prolong its episode without end.
const MIN_SLOW_SLOT_COUNT: usize = 4;
/// So it is if as many round trips of the last 4 s have stalled, beyond this multiple of the other peers' median count.
/// A peer that is slow already needs half as many, because the losses of its links are random.
const STALL_FACTOR: usize = 3;
/// Long flushes that take this much of a slot are reported even if a short one has followed. The outliers of a healthy disk are not.
const MIN_THROTTLED_DURATION: Duration = Duration::from_millis(25);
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
    /// A long flush of this node that no sample for the peer has had yet, with the time at which it is outdated.
    unreported_delay: Option<(MonotonicTime, Duration)>,
}

impl PeerState {
    fn has_slow_samples(&self, usual_stall_count: Option<usize>) -> bool {
        let margin = if self.is_slow { MIN_SLOW_SLOT_COUNT / 2 } else { MIN_SLOW_SLOT_COUNT };
        self.count_slow_slots() >= MIN_SLOW_SLOT_COUNT
            || usual_stall_count
                .is_some_and(|count| self.samples.round_trips.count_stalls() >= count * STALL_FACTOR + margin)
    }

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
    /// The last tick with a healthy peer in the other rack.
    other_rack_seen_at: Option<MonotonicTime>,
    catch_up_end: MonotonicTime,
    /// The argument of the last [`Self::record_own_delay`].
    own_delay: Option<Duration>,
    /// The end of a window of [`SLOT_DURATION`], and the sum of the long delays in it.
    long_delays: (MonotonicTime, Duration),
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

    /// Returns whether `node_id` has recently flushed late, and answered every frame in time.
    pub fn has_only_slow_flushes(&self, node_id: NodeId) -> bool {
        self.peers.get(&node_id).is_some_and(|PeerState { samples, .. }| {
            samples.flushes.count_slow_slots() > 0 && samples.round_trips.count_slow_slots() == 0
        })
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

    /// Notes the duration of a flush that has just ended, or of a late tick. A throttled disk follows each long flush with short
    /// ones, which must not hide it from the next sample.
    pub fn record_own_delay(&mut self, now: MonotonicTime, delay: Option<Duration>) {
        let is_new = mem::replace(&mut self.own_delay, delay) != delay;
        let Some(delay) = delay.filter(|delay| is_new && delay.as_micros() > SLOW_MARGIN_US.into()) else { return };
        let (window_end, total_delay) = &mut self.long_delays;
        if now >= *window_end {
            (*window_end, *total_delay) = (now + SLOT_DURATION, Duration::ZERO);
        }
        *total_delay += delay;
        if *total_delay >= MIN_THROTTLED_DURATION {
            self.peers.values_mut().for_each(|peer| peer.unreported_delay = Some((now + SLOT_DURATION, delay)));
        }
    }

    /// Completes the report for `node_id`.
    pub fn fill_report(&mut self, now: MonotonicTime, node_id: NodeId, report: &mut ReportExtension) {
        report.is_slow = self.episodes.is_active();
        let Some(peer) = self.peers.get_mut(&node_id).filter(|peer| peer.is_in_other_rack) else { return };
        peer.samples.fill_report(now, report);
        if report.sent_at_us.is_some() {
            let delay = peer.unreported_delay.take().filter(|(expires_at, _)| now < *expires_at);
            let delay = delay.map(|(_, delay)| delay).max(self.own_delay);
            report.recent_flush_us = delay.map(|duration| duration.as_micros().try_into().unwrap_or(u32::MAX));
            report.finds_recipient_slow = peer.own_verdict;
        }
    }

    /// Ends the slot if that is due, and counts the verdicts of the peers for which `is_healthy` holds. Returns whether this node
    /// has become slow, or has ceased to be. It is not slow while `is_busy`, because its load would follow its leaderships.
    pub fn handle_tick(&mut self, now: MonotonicTime, is_busy: bool, is_healthy: impl Fn(NodeId) -> bool) -> bool {
        if self.peers.iter().any(|(node_id, peer)| peer.is_in_other_rack && is_healthy(*node_id))
            && self.other_rack_seen_at.replace(now).is_some_and(|time| now > time + MIN_OUTAGE_DURATION)
        {
            self.catch_up_end = now + CATCH_UP_DURATION;
        }
        let is_catching_up = now < self.catch_up_end;
        if now >= self.slot_end {
            // Ticks are a little late, and would otherwise prolong every second slot by a whole tick.
            self.slot_end = now + SLOT_DURATION * 9 / 10;
            self.judge_slot(|samples| &mut samples.round_trips);
            self.judge_slot(|samples| &mut samples.flushes);
            self.update_verdicts(is_catching_up);
        }
        let observers = self.peers.iter().filter(|(node_id, peer)| !peer.is_slow && is_healthy(**node_id));
        let verdicts = observers.filter_map(|(_, peer)| peer.remote_verdict);
        let (total_count, slow_count) =
            verdicts.fold((0, 0), |(total, slow), is_slow| (total + 1, slow + usize::from(is_slow)));
        let was_slow = self.episodes.is_active();
        let has_majority = slow_count >= MIN_VERDICT_COUNT && slow_count * 2 > total_count;
        self.episodes.update_episode(now, has_majority && !is_busy && (was_slow || !is_catching_up));
        was_slow != self.episodes.is_active()
    }

    /// Compares each peer with the others in the same slot, in which a stall of this node or of the rack link has delayed all.
    fn judge_slot(&mut self, get_series: fn(&mut LinkSamples) -> &mut LatencySeries) {
        let median_us =
            find_median(self.peers.values_mut().filter_map(|peer| get_series(&mut peer.samples).get_slot_max_us()));
        let threshold_us = median_us.map(|median| {
            let overload_us = median.saturating_sub(SLOW_MARGIN_US).saturating_mul(OVERLOAD_FACTOR);
            median.saturating_mul(SLOW_FACTOR).saturating_add(SLOW_MARGIN_US).saturating_add(overload_us)
        });
        self.peers.values_mut().for_each(|peer| get_series(&mut peer.samples).end_slot(threshold_us));
    }

    /// The peers that are slow already have the first claim to the limited verdicts, and then the slowest.
    fn update_verdicts(&mut self, is_catching_up: bool) {
        let mut peers = Vec::from_iter(self.peers.values_mut().filter(|peer| peer.is_in_other_rack));
        let max_count = peers.len().div_ceil(PEERS_PER_VERDICT);
        for peer in &mut peers {
            peer.own_verdict = (peer.samples.round_trips.count_judged_slots() >= MIN_SLOW_SLOT_COUNT).then_some(false);
        }
        let judged_peers = peers.iter().filter(|peer| peer.own_verdict.is_some());
        let usual_stall_count = find_median(judged_peers.map(|peer| peer.samples.round_trips.count_stalls()));
        // A slow peer keeps its share until its episode has ended.
        peers.retain(|peer| peer.is_slow || (!is_catching_up && peer.has_slow_samples(usual_stall_count)));
        peers.sort_by_key(|peer| Reverse((peer.is_slow, peer.count_slow_slots())));
        for peer in peers.into_iter().take(max_count).filter(|peer| peer.has_slow_samples(usual_stall_count)) {
            peer.own_verdict = Some(true);
        }
    }
}

/// Only a peer above the result can be slow, so that is the upper median of the others. One peer has none.
fn find_median<T: Copy + Ord>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    (values.len() > 1).then(|| values[(values.len() - 1) / 2])
}
