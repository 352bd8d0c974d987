//! The node's knowledge of the time, from its own clocks and the wall clocks of its peers.

use std::collections::BTreeMap;
use std::time::Duration;

use twinlog_consensus::NodeId;

use crate::Now;
use crate::peers::report::LinkReport;

/// A peer's clock counts for this long after its last reading.
const READING_LIFETIME_MS: i64 = 5000;
/// A longer step of the monotonic clock may be a fault of that clock, so it adds to no age.
const MAX_COUNTED_PAUSE: Duration = Duration::from_secs(10);
/// A clock that nothing confirms may move the timestamps forward by this much. They never come back.
const MAX_UNCONFIRMED_STEP_MS: i64 = 24 * 60 * 60 * 1000;
/// Later readings count as this one, in the year 10889, so that no sum overflows.
const MAX_UNIX_MS: u64 = 1 << 48;

#[derive(Default)]
struct PeerClock {
    last_uptime_ms: u64,
    reading: Option<Reading>,
}

#[derive(Clone, Copy)]
struct Reading {
    origin_ms: i64,
    received_at_ms: i64,
}

/// Compares wall clocks. Each is represented by its *origin*: the Unix time in ms that it implies for uptime 0.
pub(crate) struct NodeClock {
    max_offset_ms: i64,
    /// The sum of the pauses that the uptime omits.
    skipped_ms: i64,
    /// An echo of an earlier uptime has an unknown delay.
    min_echoed_uptime_ms: u64,
    own_origin_ms: i64,
    peers: BTreeMap<NodeId, PeerClock>,
    /// The origin of timestamps.
    estimated_origin_ms: i64,
    /// Whether a majority of at least two clocks agrees with `estimated_origin_ms`.
    is_confirmed: bool,
    last_confirmed_origin_ms: Option<i64>,
    /// The origin if no time has passed since the timestamp that the node found in its logs at its start.
    stored_origin_ms: Option<i64>,
    /// How far this node's wall clock is ahead of the other evidence.
    own_offset_ms: i64,
}

impl NodeClock {
    /// `stored_timestamp_ms` is a recent timestamp from the node's logs.
    pub fn new(now: Now, max_offset: Duration, stored_timestamp_ms: Option<u64>) -> Self {
        let mut clock = Self {
            max_offset_ms: convert_to_ms(max_offset),
            skipped_ms: 0,
            min_echoed_uptime_ms: 1,
            own_origin_ms: 0,
            peers: BTreeMap::new(),
            estimated_origin_ms: 0,
            is_confirmed: false,
            last_confirmed_origin_ms: None,
            stored_origin_ms: None,
            own_offset_ms: 0,
        };
        clock.own_origin_ms = clock.compute_origin_ms(now, now.unix_ms);
        clock.stored_origin_ms = stored_timestamp_ms.map(|timestamp_ms| clock.compute_origin_ms(now, timestamp_ms));
        clock.compare_clocks(now);
        clock
    }

    /// Returns a time that never runs faster than real time, whatever any wall clock does. It is at least 1.
    pub fn get_uptime_ms(&self, now: Now) -> u64 {
        (now.monotonic.0 / 1_000_000).saturating_sub(self.skipped_ms as u64) + 1
    }

    /// Returns the best estimate of the Unix time in ms.
    pub fn estimate_unix_ms(&self, now: Now) -> u64 {
        self.get_uptime_ms(now).saturating_add_signed(self.estimated_origin_ms)
    }

    /// Returns the Unix time in ms, if another node's clock confirms it.
    pub fn get_confirmed_unix_ms(&self, now: Now) -> Option<u64> {
        self.is_confirmed.then(|| self.estimate_unix_ms(now))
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
        report.extension.echoed_uptime_ms = self.peers.get(&node_id).map_or(0, |peer| peer.last_uptime_ms);
    }

    /// Records the clock fields of a report from `node_id`.
    pub fn record_report(&mut self, now: Now, node_id: NodeId, link_report: &LinkReport) {
        // The sender has held the echoed uptime since the last frame that it received.
        let (report, hold_time) = (link_report.extension, link_report.silence);
        let (uptime_ms, origin_ms) = (self.get_uptime_ms(now), self.compute_origin_ms(now, report.unix_ms));
        let peer = self.peers.entry(node_id).or_default();
        peer.last_uptime_ms = report.uptime_ms;
        if !(self.min_echoed_uptime_ms..=uptime_ms).contains(&report.echoed_uptime_ms) {
            return;
        }
        // A delayed reading looks like a clock that is behind, and could confirm one that is.
        let round_trip_ms = (uptime_ms - report.echoed_uptime_ms) as i64 - convert_to_ms(hold_time);
        if round_trip_ms > self.max_offset_ms {
            return;
        }
        let previous_reading = peer.reading.replace(Reading { origin_ms, received_at_ms: uptime_ms as i64 });
        if previous_reading.is_none() {
            self.compare_clocks(now);
        }
    }

    /// Stops echoing an uptime that may be of an earlier process of `node_id`.
    pub fn handle_link_established(&mut self, node_id: NodeId) {
        self.peers.entry(node_id).or_default().last_uptime_ms = 0;
    }

    /// Records that the monotonic clock has advanced by `pause` in one step.
    pub fn handle_own_pause(&mut self, now: Now, pause: Duration) {
        if pause > MAX_COUNTED_PAUSE {
            self.skipped_ms += convert_to_ms(pause);
            self.own_origin_ms += convert_to_ms(pause);
            self.min_echoed_uptime_ms = self.get_uptime_ms(now);
            self.peers.clear();
            self.compare_clocks(now);
        }
    }

    /// Updates the estimate of the time, and logs a clock that has become wrong. Call it at each tick.
    pub fn compare_clocks(&mut self, now: Now) {
        let own_origin_ms = self.compute_origin_ms(now, now.unix_ms);
        let step_ms = own_origin_ms - self.own_origin_ms;
        if step_ms.abs() > self.max_offset_ms {
            tracing::warn!(step_ms, "this node's wall clock has jumped");
        }
        self.own_origin_ms = own_origin_ms;

        let oldest_valid_ms = self.get_uptime_ms(now) as i64 - READING_LIFETIME_MS;
        let mut origins_ms = Vec::with_capacity(self.peers.len() + 1);
        for peer in self.peers.values_mut() {
            peer.reading.take_if(|reading| reading.received_at_ms < oldest_valid_ms);
            origins_ms.extend(peer.reading.map(|reading| reading.origin_ms));
        }
        origins_ms.sort_unstable();
        let peer_origin_ms = origins_ms.get(origins_ms.len() / 2).copied();
        origins_ms.insert(origins_ms.partition_point(|origin_ms| *origin_ms < own_origin_ms), own_origin_ms);

        let majority_origin_ms = self.find_majority_origin(&origins_ms);
        self.is_confirmed = majority_origin_ms.is_some();
        self.estimated_origin_ms = majority_origin_ms.unwrap_or_else(|| self.choose_unconfirmed_origin(&origins_ms));
        self.last_confirmed_origin_ms = majority_origin_ms.or(self.last_confirmed_origin_ms);

        let had_disagreement = self.has_disagreement();
        let other_origin_ms = majority_origin_ms.or(peer_origin_ms).unwrap_or(self.estimated_origin_ms);
        self.own_offset_ms = own_origin_ms - other_origin_ms;
        if self.has_disagreement() != had_disagreement {
            self.log_agreement(origins_ms.len() - 1);
        }
    }

    /// Returns an origin with which more than half of the sorted `origins_ms`, and at least two, agree.
    fn find_majority_origin(&self, origins_ms: &[i64]) -> Option<i64> {
        let median_ms = origins_ms[origins_ms.len() / 2];
        // This node's own reading has no delay.
        [self.own_origin_ms, median_ms].into_iter().find(|candidate_ms| {
            let is_close = |origin_ms: &&i64| (*origin_ms - candidate_ms).abs() <= self.max_offset_ms;
            let agreeing_count = origins_ms.iter().filter(is_close).count();
            agreeing_count >= 2 && 2 * agreeing_count > origins_ms.len()
        })
    }

    /// Chooses among the sorted `origins_ms` of clocks that disagree. No age depends on the choice. A timestamp that
    /// is too early is harmless, while one that is too late holds back all later ones of its group.
    fn choose_unconfirmed_origin(&self, origins_ms: &[i64]) -> i64 {
        let Some(earliest_origin_ms) = self.last_confirmed_origin_ms.or(self.stored_origin_ms) else {
            return origins_ms[0];
        };
        let is_possible = |origin_ms: &&i64| **origin_ms >= earliest_origin_ms - self.max_offset_ms;
        match origins_ms.iter().find(is_possible) {
            Some(&origin_ms) if origin_ms > earliest_origin_ms + MAX_UNCONFIRMED_STEP_MS => earliest_origin_ms,
            Some(&origin_ms) => origin_ms,
            // The stored timestamp can itself be from a wrong clock, and must not spread to the other groups.
            None => self.last_confirmed_origin_ms.unwrap_or(origins_ms[origins_ms.len() - 1]),
        }
    }

    fn has_disagreement(&self) -> bool {
        self.own_offset_ms.abs() > self.max_offset_ms
    }

    fn log_agreement(&self, peer_count: usize) {
        let (offset_ms, max_clock_offset_ms) = (self.own_offset_ms, self.max_offset_ms);
        if !self.has_disagreement() {
            tracing::info!(peer_count, "this node's wall clock no longer disagrees with another");
        } else if self.is_confirmed {
            tracing::warn!(
                offset_ms,
                max_clock_offset_ms,
                peer_count,
                "this node's wall clock disagrees with the majority of its peers, and is ignored"
            );
        } else {
            tracing::warn!(
                offset_ms,
                max_clock_offset_ms,
                peer_count,
                "this node's wall clock disagrees with its peers or its log; ages now count only the time that the node runs"
            );
        }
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

    use super::*;

    const START_MS: i64 = 1_800_000_000_000;
    const DAY_MS: i64 = 86_400_000;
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

    /// Returns the error of the estimate and whether it is confirmed, for clocks with the given errors.
    fn compare(own_offset_ms: i64, peer_offsets_ms: &[i64], stored_age_ms: Option<i64>) -> (i64, bool) {
        let now = read_clocks(0, own_offset_ms);
        let mut clock = NodeClock::new(now, MAX_OFFSET, stored_age_ms.map(|age_ms| (START_MS - age_ms) as u64));
        for (node_id, offset_ms) in (1..).zip(peer_offsets_ms) {
            receive_reading(&mut clock, now, node_id, START_MS + offset_ms, 0);
        }
        (clock.estimate_unix_ms(now) as i64 - START_MS, clock.get_confirmed_unix_ms(now).is_some())
    }

    #[test]
    fn majority_outvotes_one_wrong_clock() {
        for error_ms in [-9000 * DAY_MS, -3000, 3000, 9000 * DAY_MS] {
            assert_eq!(compare(error_ms, &[0, 0], None), (0, true));
            assert_eq!(compare(0, &[error_ms, 0], None), (0, true));
            assert_eq!(compare(0, &[error_ms, 0, 0], None), (0, true));
        }
    }

    #[test]
    fn time_is_unconfirmed_without_a_second_clock_that_agrees() {
        assert_eq!(compare(0, &[], Some(1000)), (0, false));
        assert_eq!(compare(0, &[400], None), (0, true));
        for error_ms in [-91 * DAY_MS, 3000, 91 * DAY_MS] {
            assert_eq!(compare(error_ms, &[0], Some(1000)), (0, false));
            assert_eq!(compare(0, &[error_ms], Some(1000)), (0, false));
        }
    }

    #[test]
    fn lone_clock_far_ahead_of_the_log_does_not_reach_timestamps() {
        assert_eq!(compare(91 * DAY_MS, &[], Some(1000)), (-1000, false));
    }

    #[test]
    fn delayed_reading_does_not_confirm_a_clock_that_is_behind() {
        let now = read_clocks(9000, -3000);
        let mut clock = NodeClock::new(now, MAX_OFFSET, None);
        receive_reading(&mut clock, now, 1, START_MS + 6000, 3000);
        assert_eq!(clock.get_confirmed_unix_ms(now), None);
    }

    #[test]
    fn confirmation_ends_with_a_jump_or_with_the_silence_of_the_peer() {
        let mut clock = NodeClock::new(read_clocks(0, 0), MAX_OFFSET, None);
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
        let mut clock = NodeClock::new(read_clocks(0, 0), MAX_OFFSET, None);
        let now = read_clocks(60_050, 0);
        clock.handle_own_pause(now, Duration::from_secs(60));
        (1..3).for_each(|node_id| receive_reading(&mut clock, now, node_id, START_MS, 50));
        assert_eq!(clock.get_confirmed_unix_ms(now), None);
    }

    #[test]
    fn jump_of_the_monotonic_clock_adds_no_uptime() {
        let mut clock = NodeClock::new(read_clocks(0, 0), MAX_OFFSET, None);
        let now = read_clocks(91 * DAY_MS + 50, 0);
        clock.handle_own_pause(now, Duration::from_millis(91 * DAY_MS as u64));
        assert_eq!(clock.get_uptime_ms(now), 51);
    }
}
