//! The node's knowledge of the time, from its own clocks and the wall clocks of its peers.
//!
//! The nodes of a rack share a time source, so their wall clocks count as one. Only the other rack can confirm the time.
//! Without confirmation the node continues the last confirmed time with its monotonic clock, which no step affects.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use twinlog_consensus::NodeId;
use twinlog_proto::v1::ClusterMetadata;

use super::tracked_time::{TrackedPeriod, TrackedTime};
use crate::interface::{Now, SavedTime};
use crate::peers::report::LinkReport;

/// A peer's clock counts for this long after its last reading.
const READING_LIFETIME_MS: i64 = 5000;
/// A longer step of the monotonic clock may be a fault of that clock, so it adds to no age.
const MAX_COUNTED_PAUSE: Duration = Duration::from_secs(10);
/// Earlier ones add to no age, unless a time mark has followed them.
const MAX_KEPT_PAUSE_COUNT: usize = 16;
/// After such a pause, the groups wait this long for the other rack to confirm it. An earlier entry would log it as a step.
const MAX_CONFIRMATION_WAIT_MS: u64 = 2000;
/// After a reboot, an unconfirmed clock may move the timestamps forward by this much: the age of the last time mark of
/// an idle group, and an hour of downtime. Timestamps never decrease, so a larger error would stay in them.
const MAX_UNCONFIRMED_ADVANCE_MS: i64 = 2 * super::ACCURATE_MARK_INTERVAL_MS as i64;
/// A smaller lag is the noise of synchronized clocks, and no step of a group's time.
const MAX_UNSAVED_LAG_MS: i64 = 50;
/// From this age on, a node's own tracked period includes the last time mark of every group.
const SUFFICIENT_TRACKED_MS: u64 = 2 * super::ACCURATE_MARK_INTERVAL_MS;
/// Later readings count as this one, in the year 10889, so that no sum overflows.
const MAX_UNIX_MS: u64 = 1 << 48;

#[derive(Default)]
struct PeerClock {
    last_uptime_ms: u64,
    reading: Option<Reading>,
    /// The longest one that any process of the peer has reported.
    tracked_period: Option<TrackedPeriod>,
    /// The reports to the peer have the tracked time up to this uptime.
    tracked_report_deadline_ms: u64,
}

#[derive(Clone, Copy)]
struct Reading {
    origin_ms: i64,
    /// The peer's origin can be higher by this much.
    max_delay_ms: i64,
    received_at_ms: i64,
}

/// Compares wall clocks. Each is represented by its *origin*: the Unix time in ms that it implies for uptime 0.
pub(crate) struct NodeClock {
    max_offset_ms: i64,
    /// The sum of the pauses that the uptime omits.
    skipped_ms: i64,
    /// The uptime at which this process had opened its logs.
    start_uptime_ms: u64,
    /// An echo of an earlier uptime has an unknown delay.
    min_echoed_uptime_ms: u64,
    own_origin_ms: i64,
    peers: BTreeMap<NodeId, PeerClock>,
    /// The nodes whose clocks can confirm this node's.
    other_rack_node_ids: BTreeSet<NodeId>,
    /// The origin of timestamps.
    estimated_origin_ms: i64,
    /// Whether this node's wall clock and those of the other rack agree with `estimated_origin_ms`.
    is_confirmed: bool,
    /// The origins to which an unconfirmed clock may set the estimate. `None` once a confirmed time is known.
    plausible_origins_ms: Option<RangeInclusive<i64>>,
    /// The lowest origin that a clock of either rack has had while the time was confirmed.
    min_confirmed_origin_ms: Option<i64>,
    /// The uptime of the first confirmation since the boot. It is negative if an earlier process has had it.
    first_confirmed_uptime_ms: Option<i64>,
    /// The lowest origin of a peer's estimate. Any peer can have logged a time mark with it, however wrong it is.
    min_peer_estimate_origin_ms: Option<i64>,
    /// Whether this process has had a confirmation, and not only the saved time of an earlier one.
    has_been_confirmed: bool,
    /// By how much pauses have advanced the estimate since the time was last confirmed.
    unconfirmed_pause_ms: i64,
    /// The uptime at each of the last long pauses, and by how much it has advanced the estimate.
    pauses_ms: VecDeque<(u64, u64)>,
    /// The pauses up to this uptime are confirmed.
    confirmed_uptime_ms: u64,
    /// The uptime up to which the groups wait for the confirmation of a pause.
    confirmation_deadline_ms: Option<u64>,
    /// Whether any wall clock has been within `plausible_origins_ms`.
    has_plausible_clock: bool,
    is_store_time_missing: bool,
    /// The last origin for which [`Self::take_unsaved_time`] has returned a time.
    saved_origin_ms: Option<i64>,
    /// The lowest origin that the saved time implies.
    saved_min_origin_ms: i64,
    /// How far this node's wall clock is ahead of the other evidence.
    own_offset_ms: i64,
}

impl NodeClock {
    /// `stored_timestamp_ms` is a recent timestamp from the node's logs.
    pub fn new(now: Now, max_offset: Duration, stored_timestamp_ms: Option<u64>) -> Self {
        let mut clock = Self {
            max_offset_ms: convert_to_ms(max_offset),
            skipped_ms: 0,
            start_uptime_ms: 0,
            min_echoed_uptime_ms: 1,
            own_origin_ms: 0,
            peers: BTreeMap::new(),
            other_rack_node_ids: BTreeSet::new(),
            estimated_origin_ms: 0,
            is_confirmed: false,
            plausible_origins_ms: Some(i64::MIN..=i64::MAX),
            min_confirmed_origin_ms: None,
            first_confirmed_uptime_ms: None,
            min_peer_estimate_origin_ms: None,
            has_been_confirmed: false,
            unconfirmed_pause_ms: 0,
            pauses_ms: VecDeque::new(),
            confirmed_uptime_ms: 0,
            confirmation_deadline_ms: None,
            has_plausible_clock: false,
            is_store_time_missing: false,
            saved_origin_ms: None,
            saved_min_origin_ms: i64::MIN,
            own_offset_ms: 0,
        };
        clock.start_uptime_ms = clock.get_uptime_ms(now);
        clock.own_origin_ms = clock.compute_origin_ms(now, now.unix_ms);
        clock.estimated_origin_ms = clock.own_origin_ms;
        if let Some(timestamp_ms) = stored_timestamp_ms {
            let stored_origin_ms = clock.compute_origin_ms(now, timestamp_ms);
            // The stored timestamp can itself be from a clock that was ahead, and must not spread to the other groups.
            clock.estimated_origin_ms = stored_origin_ms.min(clock.own_origin_ms);
            clock.plausible_origins_ms =
                Some(stored_origin_ms - clock.max_offset_ms..=stored_origin_ms + MAX_UNCONFIRMED_ADVANCE_MS);
        }
        clock.compare_clocks(now);
        clock
    }

    /// Applies the racks in `metadata`, in which this node has `own_node_id`.
    pub fn set_racks(&mut self, metadata: &ClusterMetadata, own_node_id: NodeId) {
        let own_rack = metadata.find_node(own_node_id.0).map(|node| &node.rack);
        let other_rack_nodes = metadata.nodes.iter().filter(|node| own_rack.is_some_and(|rack| *rack != node.rack));
        self.other_rack_node_ids = other_rack_nodes.map(|node| NodeId(node.node_id)).collect();
    }

    /// Returns the time to save, unless the last result, continued by the monotonic clock, still gives it. An unconfirmed
    /// one is saved only for a slower clock of a peer.
    pub fn take_unsaved_time(&mut self, now: Now) -> Option<SavedTime> {
        let min_origin_ms = self.find_min_origin_ms()?.min(self.estimated_origin_ms);
        let drift_ms = self.saved_origin_ms.map(|origin_ms| (origin_ms - self.estimated_origin_ms).abs());
        let has_drifted = self.is_confirmed && drift_ms.is_none_or(|drift_ms| drift_ms > self.max_offset_ms / 4);
        if !has_drifted && min_origin_ms + MAX_UNSAVED_LAG_MS >= self.saved_min_origin_ms {
            return None;
        }
        let lag_ms =
            Some(self.estimated_origin_ms - min_origin_ms).filter(|lag_ms| *lag_ms > MAX_UNSAVED_LAG_MS).unwrap_or(0);
        (self.saved_origin_ms, self.saved_min_origin_ms) =
            (self.is_confirmed.then_some(self.estimated_origin_ms), self.estimated_origin_ms - lag_ms);
        Some(SavedTime {
            unix_ms: self.estimate_unix_ms(now),
            lag_ms: lag_ms as u64,
            tracked_ms: self.get_tracked_ms(now),
        })
    }

    /// Continues from what an earlier process has saved, plus the monotonic time since.
    pub fn restore_saved_time(&mut self, now: Now, SavedTime { unix_ms, lag_ms, tracked_ms }: SavedTime) {
        self.estimated_origin_ms = self.compute_origin_ms(now, unix_ms);
        self.saved_min_origin_ms = self.estimated_origin_ms - lag_ms.min(MAX_UNIX_MS) as i64;
        self.min_confirmed_origin_ms = Some(self.saved_min_origin_ms);
        self.first_confirmed_uptime_ms = Some(self.get_uptime_ms(now) as i64 - tracked_ms.min(MAX_UNIX_MS) as i64);
        self.plausible_origins_ms = None;
        self.compare_clocks(now);
    }

    /// Returns for how long this node has known a confirmed time, against which it notices a step.
    fn get_tracked_ms(&self, now: Now) -> u64 {
        self.first_confirmed_uptime_ms.map_or(0, |start_ms| self.get_uptime_ms(now).saturating_sub_signed(start_ms))
    }

    /// Returns the period for which this node has known a confirmed time.
    pub fn get_own_tracked_time(&self, now: Now) -> Option<TrackedTime> {
        Some(TrackedTime { duration_ms: self.get_tracked_ms(now), min_unix_ms: self.get_min_unix_ms(now)? })
    }

    /// Returns the period that `node_id` has reported, continued by this node. It can precede this node's boot.
    pub fn get_peer_tracked_time(&self, now: Now, node_id: NodeId) -> Option<TrackedTime> {
        Some(self.peers.get(&node_id)?.tracked_period?.get_time(self.get_uptime_ms(now), self.get_min_unix_ms(now)?))
    }

    /// Returns a time that never runs faster than real time, whatever any wall clock does. It is at least 1.
    pub fn get_uptime_ms(&self, now: Now) -> u64 {
        (now.monotonic.0 / 1_000_000).saturating_sub(self.skipped_ms as u64) + 1
    }

    /// Returns the time that has certainly passed since the uptime `start_ms`, with the confirmed pauses.
    #[inline]
    pub fn measure_time_since_ms(&self, now: Now, start_ms: u64) -> u64 {
        let pauses = self.pauses_ms.iter().rev().take_while(|(uptime_ms, _)| *uptime_ms > start_ms);
        let confirmed_pauses = pauses.filter(|(uptime_ms, _)| *uptime_ms <= self.confirmed_uptime_ms);
        self.get_uptime_ms(now) - start_ms + confirmed_pauses.map(|(_, pause_ms)| pause_ms).sum::<u64>()
    }

    /// Returns the time that has certainly passed since this process had opened its logs.
    pub fn measure_time_since_start_ms(&self, now: Now) -> u64 {
        self.measure_time_since_ms(now, self.start_uptime_ms)
    }

    /// Returns the best estimate of the Unix time in ms.
    pub fn estimate_unix_ms(&self, now: Now) -> u64 {
        self.get_uptime_ms(now).saturating_add_signed(self.estimated_origin_ms)
    }

    /// Returns the Unix time in ms, if the other rack confirms it.
    pub fn get_confirmed_unix_ms(&self, now: Now) -> Option<u64> {
        self.is_confirmed.then(|| self.estimate_unix_ms(now))
    }

    /// Returns the time of the slowest clock that this node has seen confirmed or in use by a peer, without any later
    /// step forward.
    pub fn get_min_unix_ms(&self, now: Now) -> Option<u64> {
        Some(self.get_uptime_ms(now).saturating_add_signed(self.find_min_origin_ms()?.min(self.own_origin_ms)))
    }

    fn find_min_origin_ms(&self) -> Option<i64> {
        Some(self.min_confirmed_origin_ms?.min(self.min_peer_estimate_origin_ms.unwrap_or(i64::MAX)))
    }

    /// Returns whether the confirmed time has stepped forward since this node's boot.
    pub fn has_confirmed_step(&self) -> bool {
        let is_earlier = |origin_ms| origin_ms + self.max_offset_ms < self.estimated_origin_ms;
        self.is_confirmed && self.min_confirmed_origin_ms.is_some_and(is_earlier)
    }

    /// Returns how far the estimate is ahead of the wall clock, if it has a confirmed origin.
    pub fn get_estimate_offset_ms(&self, now: Now) -> Option<i64> {
        self.has_confirmed_origin().then(|| self.estimate_unix_ms(now).wrapping_sub(now.unix_ms).cast_signed())
    }

    /// Returns whether this process has compared its clock with the other rack's, and found them in agreement.
    pub fn has_been_confirmed(&self) -> bool {
        self.has_been_confirmed
    }

    /// Returns whether the estimate is a confirmed time, or continues one.
    pub fn has_confirmed_origin(&self) -> bool {
        self.plausible_origins_ms.is_none()
    }

    /// Returns by how much the difference of two confirmed times can exceed the real time between them: the earlier
    /// one can be low by an offset and the delay of a reading, and the later one high by an offset.
    pub fn get_age_error_ms(&self) -> u64 {
        3 * self.max_offset_ms as u64
    }

    /// Returns the node's gauges about its clock.
    pub fn list_gauges(&self) -> [(&'static str, u64); 3] {
        [
            ("clock_confirmed", self.is_confirmed.into()),
            ("clock_disagrees", self.has_disagreement().into()),
            ("clock_offset_ms", self.own_offset_ms.unsigned_abs()),
        ]
    }

    /// Sets the clock fields of the next `report` to `node_id`.
    pub fn fill_report(&self, now: Now, node_id: NodeId, report: &mut LinkReport) {
        report.extension.unix_ms = now.unix_ms;
        report.extension.uptime_ms = self.get_uptime_ms(now);
        let peer = self.peers.get(&node_id);
        report.extension.echoed_uptime_ms = peer.map_or(0, |peer| peer.last_uptime_ms);
        let is_link_new = peer.is_some_and(|peer| self.get_uptime_ms(now) <= peer.tracked_report_deadline_ms);
        let tracked_time = is_link_new.then(|| self.select_reported_time(now, node_id)).flatten();
        (report.extension.tracked_ms, report.extension.tracked_lag_ms) =
            tracked_time.map_or((0, 0), |time| (time.duration_ms, now.unix_ms.saturating_sub(time.min_unix_ms)));
    }

    /// Returns to a rebooted `node_id` what it has reported before, so that two reboots in turn lose no time. That ends once
    /// the own period suffices, or else the lag of one step forward would last for ever.
    #[cold]
    fn select_reported_time(&self, now: Now, node_id: NodeId) -> Option<TrackedTime> {
        let own_time = self.get_own_tracked_time(now)?;
        let is_better = |time: &TrackedTime| own_time.duration_ms < time.duration_ms.min(SUFFICIENT_TRACKED_MS);
        Some(self.get_peer_tracked_time(now, node_id).filter(is_better).unwrap_or(own_time))
    }

    /// Records the clock fields of a report from `node_id`.
    pub fn record_report(&mut self, now: Now, node_id: NodeId, link_report: &LinkReport) {
        // The sender has held the echoed uptime since the last frame that it received.
        let (report, hold_time) = (link_report.extension, link_report.silence);
        let (uptime_ms, origin_ms) = (self.get_uptime_ms(now), self.compute_origin_ms(now, report.unix_ms));
        let peer = self.peers.entry(node_id).or_default();
        if std::mem::replace(&mut peer.last_uptime_ms, report.uptime_ms) == 0 {
            peer.tracked_report_deadline_ms = uptime_ms + READING_LIFETIME_MS as u64;
        }
        if report.tracked_ms > 0 {
            let min_unix_ms = report.unix_ms.min(MAX_UNIX_MS).saturating_sub(report.tracked_lag_ms);
            let time = TrackedTime { duration_ms: report.tracked_ms.min(MAX_UNIX_MS), min_unix_ms };
            let periods = peer.tracked_period.into_iter().chain([TrackedPeriod::from_report(time, uptime_ms)]);
            peer.tracked_period = periods.min_by_key(|period| period.start_uptime_ms);
        }
        if !(self.min_echoed_uptime_ms..=uptime_ms).contains(&report.echoed_uptime_ms) {
            return;
        }
        // A delayed reading looks like a clock that is behind, and could confirm one that is.
        let round_trip_ms = (uptime_ms - report.echoed_uptime_ms) as i64 - convert_to_ms(hold_time);
        if round_trip_ms > self.max_offset_ms {
            return;
        }
        let reading = Reading { origin_ms, max_delay_ms: round_trip_ms.max(0), received_at_ms: uptime_ms as i64 };
        let is_first_reading = peer.reading.replace(reading).is_none();
        if let Some(offset_ms) = report.estimate_offset_ms {
            let estimate_ms = report.unix_ms.wrapping_add_signed(offset_ms);
            let origin_ms = self.compute_origin_ms(now, estimate_ms) + reading.max_delay_ms;
            self.min_peer_estimate_origin_ms =
                Some(origin_ms.min(self.min_peer_estimate_origin_ms.unwrap_or(i64::MAX)));
        }
        if is_first_reading {
            self.compare_clocks(now);
        }
    }

    /// Compares the own clock with the store's, which shows at most `unix_ms`, while no confirmed time is known. The time
    /// that both have reached is plausible after any downtime. It confirms nothing, so no age depends on it.
    pub fn record_store_time(&mut self, now: Now, unix_ms: u64) {
        self.is_store_time_missing = false;
        let store_origin_ms = self.compute_origin_ms(now, unix_ms);
        let origin_ms = self.compute_origin_ms(now, now.unix_ms).min(store_origin_ms + self.max_offset_ms);
        let Some(origins_ms) = &mut self.plausible_origins_ms else { return };
        *origins_ms = *origins_ms.start()..=origin_ms.max(*origins_ms.end());
        self.adopt_plausible_origin(origin_ms);
        self.compare_clocks(now);
    }

    /// Records that the store answers without its time.
    pub fn record_missing_store_time(&mut self) {
        self.is_store_time_missing = true;
    }

    /// Returns whether this node's clock is far ahead of its logs, and nothing tells a long downtime from a wrong clock.
    pub fn is_time_unknown(&self) -> bool {
        self.is_store_time_missing
            && !self.has_plausible_clock
            && self.plausible_origins_ms.as_ref().is_some_and(|origins_ms| self.own_origin_ms > *origins_ms.end())
    }

    /// Returns whether the other rack may be about to confirm a pause, which then counts as age.
    pub fn awaits_confirmation(&self) -> bool {
        self.confirmation_deadline_ms.is_some()
    }

    /// Stops echoing an uptime that may be of an earlier process of `node_id`.
    pub fn handle_link_established(&mut self, node_id: NodeId) {
        self.peers.entry(node_id).or_default().last_uptime_ms = 0;
    }

    /// Records that the monotonic clock has advanced by `pause` in one step.
    pub fn handle_own_pause(&mut self, now: Now, pause: Duration) {
        if pause <= MAX_COUNTED_PAUSE {
            return;
        }
        self.skipped_ms += convert_to_ms(pause);
        // Timestamps advance by the part of the pause that both clocks show.
        let wall_clock_pause_ms = self.compute_origin_ms(now, now.unix_ms) - self.own_origin_ms;
        let advance_ms = wall_clock_pause_ms.clamp(0, convert_to_ms(pause));
        self.own_origin_ms += advance_ms;
        self.estimated_origin_ms += advance_ms;
        self.unconfirmed_pause_ms += advance_ms;
        self.pauses_ms.push_back((self.get_uptime_ms(now), advance_ms as u64));
        self.pauses_ms.drain(..self.pauses_ms.len().saturating_sub(MAX_KEPT_PAUSE_COUNT));
        if let Some(origin_ms) = &mut self.min_peer_estimate_origin_ms {
            *origin_ms += advance_ms;
        }
        if let Some(origins_ms) = &mut self.plausible_origins_ms {
            *origins_ms = *origins_ms.start()..=origins_ms.end().saturating_add(advance_ms);
        }
        if self.is_confirmed || self.awaits_confirmation() {
            self.confirmation_deadline_ms = Some(self.get_uptime_ms(now) + MAX_CONFIRMATION_WAIT_MS);
        }
        self.saved_origin_ms = None;
        self.min_echoed_uptime_ms = self.get_uptime_ms(now);
        self.peers.clear();
        self.compare_clocks(now);
    }

    /// Updates the estimate of the time, and logs a clock that has become wrong. Call it at each tick.
    pub fn compare_clocks(&mut self, now: Now) {
        let own_origin_ms = self.compute_origin_ms(now, now.unix_ms);
        let step_ms = own_origin_ms - self.own_origin_ms;
        if step_ms.abs() > self.max_offset_ms {
            tracing::warn!(step_ms, "this node's wall clock has jumped");
        }
        self.own_origin_ms = own_origin_ms;

        let peer_origins_ms = self.collect_peer_origins(now);
        let is_close = |origin_ms: &&i64| (*origin_ms - own_origin_ms).abs() <= self.max_offset_ms;
        let agreeing_count = peer_origins_ms.iter().filter(is_close).count();
        self.is_confirmed = agreeing_count > 0 && 2 * agreeing_count >= peer_origins_ms.len();
        let other_rack_origin_ms = peer_origins_ms.get(peer_origins_ms.len() / 2).copied();

        let uptime_ms = self.get_uptime_ms(now);
        self.confirmation_deadline_ms.take_if(|deadline_ms| self.is_confirmed || *deadline_ms <= uptime_ms);

        let had_disagreement = self.has_disagreement();
        if self.is_confirmed {
            self.estimated_origin_ms = own_origin_ms;
            (self.has_been_confirmed, self.confirmed_uptime_ms) = (true, self.get_uptime_ms(now));
            self.first_confirmed_uptime_ms.get_or_insert(uptime_ms as i64);
            self.update_min_confirmed_origin();
            self.plausible_origins_ms = None;
            self.own_offset_ms = 0;
        } else {
            for origin_ms in other_rack_origin_ms.into_iter().chain([own_origin_ms]) {
                self.adopt_plausible_origin(origin_ms);
            }
            self.own_offset_ms = own_origin_ms - other_rack_origin_ms.unwrap_or(self.estimated_origin_ms);
        }
        if self.has_disagreement() != had_disagreement {
            self.log_agreement(peer_origins_ms.len());
        }
    }

    fn update_min_confirmed_origin(&mut self) {
        let pause_ms = std::mem::take(&mut self.unconfirmed_pause_ms);
        let other_rack_peers = self.peers.iter().filter(|(node_id, _)| self.other_rack_node_ids.contains(node_id));
        let peer_origins_ms = other_rack_peers
            .filter_map(|(_, peer)| peer.reading)
            .filter(|reading| (reading.origin_ms - self.own_origin_ms).abs() <= self.max_offset_ms)
            .map(|reading| reading.origin_ms + reading.max_delay_ms);
        let previous_origin_ms = self.min_confirmed_origin_ms.map(|origin_ms| origin_ms + pause_ms);
        self.min_confirmed_origin_ms = peer_origins_ms.chain(previous_origin_ms).chain([self.own_origin_ms]).min();
    }

    /// Drops the expired readings, and returns the origins of the other rack's clocks in ascending order.
    fn collect_peer_origins(&mut self, now: Now) -> Vec<i64> {
        let oldest_valid_ms = self.get_uptime_ms(now) as i64 - READING_LIFETIME_MS;
        let mut origins_ms = Vec::with_capacity(self.peers.len());
        for (node_id, peer) in &mut self.peers {
            peer.reading.take_if(|reading| reading.received_at_ms < oldest_valid_ms);
            if self.other_rack_node_ids.contains(node_id) {
                origins_ms.extend(peer.reading.map(|reading| reading.origin_ms));
            }
        }
        origins_ms.sort_unstable();
        origins_ms
    }

    /// Follows the earliest plausible clock while no confirmed time is known. No age depends on the choice. A timestamp
    /// that is too early affects one entry, while one that is too late holds back all later ones of its group.
    fn adopt_plausible_origin(&mut self, origin_ms: i64) {
        if let Some(origins_ms) = &mut self.plausible_origins_ms
            && origins_ms.contains(&origin_ms)
        {
            *origins_ms = *origins_ms.start()..=origin_ms;
            self.estimated_origin_ms = origin_ms;
            self.has_plausible_clock = true;
        }
    }

    fn has_disagreement(&self) -> bool {
        self.own_offset_ms.abs() > self.max_offset_ms
    }

    fn log_agreement(&self, peer_count: usize) {
        if !self.has_disagreement() {
            return tracing::info!(peer_count, "this node's wall clock no longer disagrees with another");
        }
        tracing::warn!(
            offset_ms = self.own_offset_ms,
            timestamp_offset_ms = self.own_origin_ms - self.estimated_origin_ms,
            max_clock_offset_ms = self.max_offset_ms,
            peer_count,
            "this node's wall clock disagrees with the other rack or with the last known time; timestamps and ages now \
             follow the monotonic clock"
        );
    }

    fn compute_origin_ms(&self, now: Now, unix_ms: u64) -> i64 {
        unix_ms.min(MAX_UNIX_MS) as i64 - self.get_uptime_ms(now) as i64
    }
}

fn convert_to_ms(duration: Duration) -> i64 {
    duration.as_millis().min(MAX_UNIX_MS.into()) as i64
}

#[cfg(test)]
mod tests {
    use twinlog_consensus::MonotonicTime;
    use twinlog_proto::v1::NodeDescriptor;

    use super::*;

    const START_MS: i64 = 1_800_000_000_000;
    const DAY_MS: i64 = 86_400_000;
    const STEPS_MS: [i64; 5] = [-9000 * DAY_MS, -3000, 3000, 9 * DAY_MS / 24, 9000 * DAY_MS];
    const MAX_OFFSET: Duration = Duration::from_millis(500);

    fn read_clocks(elapsed_ms: i64, offset_ms: i64) -> Now {
        let monotonic = MonotonicTime(elapsed_ms as u64 * 1_000_000);
        Now { monotonic, unix_ms: (START_MS + elapsed_ms + offset_ms) as u64 }
    }

    fn receive_reading(clock: &mut NodeClock, now: Now, node_id: u32, unix_ms: i64, round_trip_ms: u64) {
        let echoed_uptime_ms = clock.get_uptime_ms(now) - round_trip_ms;
        let mut report = LinkReport::default();
        (report.extension.unix_ms, report.extension.echoed_uptime_ms) = (unix_ms as u64, echoed_uptime_ms);
        clock.record_report(now, NodeId(node_id), &report);
    }

    #[test]
    fn rebooted_node_learns_the_tracked_time_of_its_peer() {
        const HOUR_MS: i64 = DAY_MS / 24;
        let send_report = |clock: &mut NodeClock, now: Now, tracked_ms: i64, lag_ms: u64| {
            let mut report = LinkReport::default();
            (report.extension.unix_ms, report.extension.uptime_ms) = (now.unix_ms, 1);
            (report.extension.tracked_ms, report.extension.tracked_lag_ms) = (tracked_ms as u64, lag_ms);
            clock.handle_link_established(NodeId(1));
            clock.record_report(now, NodeId(1), &report);
        };
        let get_reported_time = |clock: &NodeClock, now: Now| {
            let mut report = LinkReport::default();
            clock.fill_report(now, NodeId(1), &mut report);
            (report.extension.tracked_ms as i64, report.extension.tracked_lag_ms)
        };
        let start = read_clocks(0, 0);
        let mut clock = create_clock(start, None);
        receive_reading(&mut clock, start, 1, START_MS, 0);
        send_report(&mut clock, start, DAY_MS, 700);
        let time = clock.get_peer_tracked_time(start, NodeId(1)).unwrap();
        assert_eq!(time.advance_time_ms((START_MS - HOUR_MS) as u64), START_MS as u64 - 700);
        assert_eq!(time.advance_time_ms((START_MS - 2 * DAY_MS) as u64), (START_MS - DAY_MS) as u64);
        assert_eq!(get_reported_time(&clock, read_clocks(60_000, 0)), (0, 0));

        // After the peer's own reboot, it gets its earlier period back, until this node has tracked enough time.
        for (elapsed_ms, expected_time) in [(HOUR_MS, (DAY_MS + HOUR_MS, 700)), (3 * HOUR_MS, (3 * HOUR_MS, 0))] {
            let now = read_clocks(elapsed_ms, 0);
            send_report(&mut clock, now, 10, 0);
            assert_eq!(get_reported_time(&clock, now), expected_time);
        }
    }

    /// Creates the clock of node 0. Nodes 1 to 9 are in the other rack, and node 10 is in its own.
    fn create_clock(now: Now, stored_age_ms: Option<i64>) -> NodeClock {
        let mut clock = NodeClock::new(now, MAX_OFFSET, stored_age_ms.map(|age_ms| (START_MS - age_ms) as u64));
        let create_node = |node_id: u32| {
            let rack = if node_id.is_multiple_of(10) { "a" } else { "b" };
            NodeDescriptor { node_id, rack: rack.into(), ..Default::default() }
        };
        clock.set_racks(
            &ClusterMetadata { nodes: (0..=10).map(create_node).collect(), ..Default::default() },
            NodeId(0),
        );
        clock
    }

    /// Sets the errors of the wall clocks. Returns the error of the estimate, and whether it is confirmed.
    fn set_offsets(clock: &mut NodeClock, own_offset_ms: i64, peer_offsets_ms: &[i64]) -> (i64, bool) {
        let now = read_clocks(0, own_offset_ms);
        clock.peers.retain(|node_id, _| node_id.0 as usize <= peer_offsets_ms.len());
        for (node_id, offset_ms) in (1..).zip(peer_offsets_ms) {
            receive_reading(clock, now, node_id, START_MS + offset_ms, 0);
        }
        clock.compare_clocks(now);
        (clock.estimate_unix_ms(now) as i64 - START_MS, clock.get_confirmed_unix_ms(now).is_some())
    }

    /// Returns the result of [`set_offsets`] for a node that boots with these errors.
    fn boot_with_offsets(own_offset_ms: i64, peer_offsets_ms: &[i64], stored_age_ms: Option<i64>) -> (i64, bool) {
        set_offsets(&mut create_clock(read_clocks(0, own_offset_ms), stored_age_ms), own_offset_ms, peer_offsets_ms)
    }

    #[test]
    fn step_of_either_rack_is_neither_confirmed_nor_used() {
        for step_ms in STEPS_MS {
            let mut clock = create_clock(read_clocks(0, 0), None);
            assert_eq!(set_offsets(&mut clock, 0, &[0; 3]), (0, true));
            assert_eq!(set_offsets(&mut clock, 0, &[step_ms; 3]), (0, false));
            assert_eq!(set_offsets(&mut clock, step_ms, &[0; 3]), (0, false));
            assert_eq!(set_offsets(&mut clock, step_ms, &[step_ms, 0, 0]), (0, false));
            assert_eq!(set_offsets(&mut clock, step_ms, &[]), (0, false));
            assert_eq!(set_offsets(&mut clock, 0, &[step_ms, 0]), (0, true));
        }
    }

    #[test]
    fn minimum_time_follows_the_slowest_confirmed_clock_and_no_step_forward() {
        let (now, mut clock) = (read_clocks(0, 0), create_clock(read_clocks(0, 0), None));
        assert_eq!(clock.get_min_unix_ms(now), None);
        for (own_offset_ms, peer_offset_ms, expected_error_ms) in
            [(0, -400, -400), (DAY_MS, DAY_MS, -400), (0, -DAY_MS, -400), (-DAY_MS, 0, -DAY_MS), (0, 0, -400)]
        {
            set_offsets(&mut clock, own_offset_ms, &[peer_offset_ms]);
            assert_eq!(clock.get_min_unix_ms(now), Some((START_MS + expected_error_ms) as u64));
        }
    }

    #[test]
    fn long_pause_enters_the_minimum_time_once_it_is_confirmed() {
        let mut clock = create_clock(read_clocks(0, 0), None);
        set_offsets(&mut clock, 0, &[0]);
        let now = read_clocks(60_050, 0);
        clock.handle_own_pause(now, Duration::from_secs(60));
        assert_eq!(clock.get_min_unix_ms(now), Some(now.unix_ms - 60_000));
        receive_reading(&mut clock, now, 1, now.unix_ms as i64, 0);
        assert_eq!(clock.get_min_unix_ms(now), Some(now.unix_ms));
    }

    #[test]
    fn time_after_a_long_downtime_is_unknown_until_the_store_or_the_other_rack_tells_it() {
        let now = read_clocks(0, 0);
        let reboot_after = |downtime_ms| {
            let mut clock = create_clock(now, Some(downtime_ms));
            clock.record_missing_store_time();
            clock
        };
        assert!(!reboot_after(MAX_UNCONFIRMED_ADVANCE_MS).is_time_unknown());
        let mut clocks = [(); 2].map(|()| reboot_after(3 * DAY_MS));
        assert!(clocks[0].is_time_unknown());
        clocks[0].record_store_time(now, now.unix_ms);
        set_offsets(&mut clocks[1], 0, &[0]);
        assert_eq!(
            clocks.map(|clock| (clock.is_time_unknown(), clock.estimate_unix_ms(now))),
            [(false, now.unix_ms); 2]
        );
    }

    #[test]
    fn node_of_the_same_rack_confirms_nothing() {
        let now = read_clocks(0, 0);
        let mut clock = create_clock(now, None);
        receive_reading(&mut clock, now, 10, START_MS, 0);
        assert_eq!(clock.get_confirmed_unix_ms(now), None);
    }

    #[test]
    fn restarted_process_continues_the_saved_time() {
        for step_ms in STEPS_MS {
            let now = read_clocks(0, step_ms);
            let mut clock = create_clock(now, Some(600_000));
            let saved_time = SavedTime { unix_ms: START_MS as u64, lag_ms: 0, tracked_ms: 5000 };
            clock.restore_saved_time(now, saved_time);
            assert_eq!(set_offsets(&mut clock, step_ms, &[]), (0, false));
            assert_eq!(clock.take_unsaved_time(now), None);
            set_offsets(&mut clock, 0, &[0]);
            assert_eq!([clock.take_unsaved_time(now), clock.take_unsaved_time(now)], [Some(saved_time), None]);
        }
    }

    #[test]
    fn rebooted_node_follows_a_correction_and_no_later_forward_step() {
        let mut clock = create_clock(read_clocks(0, DAY_MS / 8), Some(1000));
        assert_eq!(set_offsets(&mut clock, DAY_MS / 8, &[]), (-1000, false));
        assert_eq!(set_offsets(&mut clock, 0, &[]), (0, false));
        assert_eq!(set_offsets(&mut clock, 60_000, &[]), (0, false));
    }

    #[test]
    fn empty_node_that_is_ahead_keeps_the_time_of_a_lost_peer() {
        let mut clock = create_clock(read_clocks(0, DAY_MS), None);
        assert_eq!(set_offsets(&mut clock, DAY_MS, &[0]), (0, false));
        assert_eq!(set_offsets(&mut clock, DAY_MS, &[]), (0, false));
    }

    #[test]
    fn time_is_unconfirmed_without_a_second_clock_that_agrees() {
        assert_eq!(boot_with_offsets(0, &[], Some(1000)), (0, false));
        assert_eq!(boot_with_offsets(0, &[400], None), (0, true));
        for error_ms in [-91 * DAY_MS, 3000, 91 * DAY_MS] {
            assert_eq!(boot_with_offsets(error_ms, &[0], Some(1000)), (0, false));
            assert_eq!(boot_with_offsets(0, &[error_ms], Some(1000)), (0, false));
        }
    }

    #[test]
    fn lone_clock_far_ahead_of_the_log_does_not_reach_timestamps() {
        assert_eq!(boot_with_offsets(91 * DAY_MS, &[], Some(1000)), (-1000, false));
    }

    #[test]
    fn rebooted_node_stamps_with_the_time_that_its_clock_and_the_store_have_reached() {
        for (own_offset_ms, store_offset_ms, stored_age_ms, expected_error_ms) in [
            (0, 0, 3 * DAY_MS, 0),
            (DAY_MS / 24, 0, 1000, 500),
            (91 * DAY_MS, 0, 3 * DAY_MS, 500),
            (0, 91 * DAY_MS, 3 * DAY_MS, 0),
            (0, -91 * DAY_MS, 1000, 0),
        ] {
            let now = read_clocks(0, own_offset_ms);
            let mut clock = create_clock(now, Some(stored_age_ms));
            clock.record_store_time(now, (START_MS + store_offset_ms) as u64);
            assert_eq!(set_offsets(&mut clock, own_offset_ms, &[]), (expected_error_ms, false));
        }
    }

    #[test]
    fn delayed_reading_does_not_confirm_a_clock_that_is_behind() {
        let now = read_clocks(9000, -3000);
        let mut clock = create_clock(now, None);
        receive_reading(&mut clock, now, 1, START_MS + 6000, 3000);
        assert_eq!(clock.get_confirmed_unix_ms(now), None);
    }

    #[test]
    fn confirmation_ends_with_a_jump_or_with_the_silence_of_the_peer() {
        let mut clock = create_clock(read_clocks(0, 0), None);
        receive_reading(&mut clock, read_clocks(0, 0), 1, START_MS, 0);
        let after_jump = read_clocks(100, 91 * DAY_MS);
        assert_eq!(clock.get_confirmed_unix_ms(after_jump), Some(START_MS as u64 + 100));
        clock.compare_clocks(after_jump);
        assert_eq!((clock.get_confirmed_unix_ms(after_jump), clock.has_disagreement()), (None, true));
        clock.compare_clocks(read_clocks(200, 0));
        assert!(clock.is_confirmed && !clock.has_disagreement());
        clock.compare_clocks(read_clocks(READING_LIFETIME_MS + 1, 0));
        assert!(!clock.is_confirmed);
    }

    #[test]
    fn readings_that_waited_through_a_long_pause_do_not_outvote_the_node() {
        let mut clock = create_clock(read_clocks(0, 0), None);
        let now = read_clocks(60_050, 0);
        clock.handle_own_pause(now, Duration::from_secs(60));
        (1..3).for_each(|node_id| receive_reading(&mut clock, now, node_id, START_MS, 50));
        assert_eq!(clock.get_confirmed_unix_ms(now), None);
        assert_eq!(clock.estimate_unix_ms(now), now.unix_ms);
    }

    #[test]
    fn jump_of_the_monotonic_clock_adds_no_uptime() {
        let mut clock = create_clock(read_clocks(0, 0), None);
        let now = read_clocks(91 * DAY_MS + 50, 0);
        clock.handle_own_pause(now, Duration::from_millis(91 * DAY_MS as u64));
        assert_eq!(clock.get_uptime_ms(now), 51);
    }
}
