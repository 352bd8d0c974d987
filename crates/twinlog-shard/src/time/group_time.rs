//! Derives a group's time from its log and the node's clock, and finds its steps.

use twinlog_consensus::NodeId;
use twinlog_state_machine::AppliedState;

use super::NodeClock;
use crate::interface::Now;

/// A smaller difference is the noise of synchronized clocks. Each step makes the leader log all open holds again.
pub(super) const MAX_IGNORED_STEP_MS: u64 = 50;

/// The time by which a leader stamps entries, expires holds and measures ages.
#[derive(Clone, Copy)]
pub(crate) struct GroupTime {
    pub time_ms: u64,
    /// The part of `time_ms` that is not known to have passed, and that the log does not have yet.
    pub step_ms: i64,
    /// Whether the last time mark does not describe this time. At version 6, another must then precede its use.
    pub needs_mark: bool,
}

impl GroupTime {
    /// `state` is the end of the log, whose last time mark is at least `elapsed_ms` old. `get_peer_id` returns the node of the
    /// other replica.
    #[inline]
    pub fn new(
        state: &AppliedState,
        elapsed_ms: u64,
        clock: &NodeClock,
        now: Now,
        get_peer_id: impl FnOnce() -> Option<NodeId>,
    ) -> Self {
        let (unix_ms, has_confirmed_origin) = (clock.estimate_unix_ms(now), clock.has_confirmed_origin());
        let marks = state.get_time_marks();
        let Some(reading) = marks.get_clock_reading() else {
            // Marks before version 6 have no steps. The timers then detect a step back themselves.
            let min_time_ms = state.get_ledger().get_min_hold_time_ms(state.get_last_timestamp_ms());
            let is_step_back = has_confirmed_origin && unix_ms + clock.get_age_error_ms() < min_time_ms;
            let time_ms = if is_step_back { unix_ms } else { unix_ms.max(min_time_ms) };
            return Self { time_ms, step_ms: 0, needs_mark: true };
        };
        // The node's clock also covers the time before this process saw the mark. Unless it has been compared with the
        // clock of the mark, the two can differ by their tolerated offsets.
        let is_compared = clock.has_been_confirmed() && marks.get_last().is_some_and(|mark| mark.is_confirmed());
        let error_ms = if is_compared { 0 } else { marks.get_age_error_ms().max(clock.get_age_error_ms()) };
        let min_time_ms = state.get_min_group_time_ms();
        let measured_ms = reading.time_ms.saturating_add(elapsed_ms).max(min_time_ms);
        let own_time = clock.get_own_tracked_time(now).filter(|_| reading.has_confirmed_origin && !reading.stops_time);
        let min_unix_ms = own_time.filter(|time| time.min_unix_ms > measured_ms).map_or(0, |time| {
            // After a reboot, only the peer has seen the clock that has stamped the last entry.
            let has_rebooted = time.advance_time_ms(min_time_ms) < time.min_unix_ms;
            let peer_time = has_rebooted.then(|| clock.get_peer_tracked_time(now, get_peer_id()?)).flatten();
            // A larger lag is that of an earlier step of both racks, which the log has.
            peer_time.unwrap_or(time).min_unix_ms.max(time.min_unix_ms.saturating_sub(clock.get_age_error_ms()))
        });
        let expected_ms = measured_ms.max(min_unix_ms.saturating_sub(error_ms));
        // An unconfirmed clock that is behind the log is no evidence against it.
        let time_ms = if has_confirmed_origin { unix_ms } else { unix_ms.max(expected_ms) };
        let needs_mark =
            reading.age_error_ms != clock.get_age_error_ms() || reading.has_confirmed_origin != has_confirmed_origin;
        if time_ms.abs_diff(expected_ms) > MAX_IGNORED_STEP_MS {
            return Self { time_ms, step_ms: time_ms.wrapping_sub(expected_ms).cast_signed(), needs_mark: true };
        }
        // The time equals the next timestamp, unless wrong clocks have left that in the future.
        let timestamp_ms =
            Some(state.get_last_timestamp_ms()).filter(|last_ms| *last_ms <= time_ms + MAX_IGNORED_STEP_MS);
        Self { time_ms: time_ms.max(timestamp_ms.unwrap_or(min_time_ms)), step_ms: 0, needs_mark }
    }

    /// Returns the time at which a restore opens the group with `state`. None of the time since its last entry counts.
    pub fn after_restore(state: &AppliedState, clock: &NodeClock, now: Now) -> Self {
        let time_ms = clock.estimate_unix_ms(now);
        // Without a clock reading, the last timestamp can be left in the future by a wrong clock.
        let last_time_ms = match state.get_time_marks().get_clock_reading() {
            Some(_) => state.get_min_group_time_ms(),
            None => state.get_last_clock_time_ms(),
        };
        Self { time_ms, step_ms: time_ms.wrapping_sub(last_time_ms).cast_signed(), needs_mark: true }
    }

    /// Returns by how much the time without its step exceeds the one that monotonic clocks have measured since the last
    /// entry of `state`, on this node or on `peer_id`, which has the other replica. The last mark is at least `elapsed_ms` old.
    pub fn compute_downtime_ms(
        &self,
        state: &AppliedState,
        elapsed_ms: u64,
        clock: &NodeClock,
        now: Now,
        peer_id: Option<NodeId>,
    ) -> i64 {
        let marks = state.get_time_marks();
        let Some(reading) = marks.get_clock_reading() else { return 0 };
        let last_time_ms = state.get_min_group_time_ms();
        // The peer may never have seen the clock of an unconfirmed mark, which can be behind by any amount.
        let peer_id = peer_id.filter(|_| marks.get_last().is_some_and(|mark| mark.is_confirmed()));
        let tracked_times =
            [clock.get_own_tracked_time(now), peer_id.and_then(|id| clock.get_peer_tracked_time(now, id))];
        let tracked_times =
            tracked_times.into_iter().flatten().filter(|_| reading.has_confirmed_origin && !reading.stops_time);
        let tracked_time_ms = tracked_times.map(|time| time.advance_time_ms(last_time_ms)).max().unwrap_or(0);
        let measured_ms = reading.time_ms.saturating_add(elapsed_ms).max(tracked_time_ms).max(last_time_ms);
        let jump_ms = self.time_ms.wrapping_sub(measured_ms).cast_signed();
        (if jump_ms.unsigned_abs() > MAX_IGNORED_STEP_MS { jump_ms } else { 0 }).saturating_sub(self.step_ms)
    }

    /// Returns the time without its step, which the deadlines in the log do not include yet.
    pub fn get_time_before_step_ms(&self) -> u64 {
        self.time_ms.saturating_sub_signed(self.step_ms)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use twinlog_consensus::LogIndex;
    use twinlog_state_machine::{ClockReading, Command, TimeMarkCommand};

    use super::*;

    #[test]
    fn restarted_node_counts_no_tolerated_offset_as_elapsed_time() {
        let (mut state, time_ms) = (AppliedState::default(), 1_800_000_000_000);
        let clock_reading = Some(ClockReading {
            time_ms,
            step_ms: 0,
            age_error_ms: 1500,
            has_confirmed_origin: true,
            ..Default::default()
        });
        let mark =
            TimeMarkCommand { timestamp_ms: time_ms, elapsed_ms: 0, confirmed_unix_ms: Some(time_ms), clock_reading };
        state.apply(LogIndex(1), &Command::TimeMark(mark));
        for (difference_ms, expected_step_ms) in [(450, 450), (60_000, 1500)] {
            let now = Now { unix_ms: time_ms + difference_ms, ..Now::default() };
            let mut clock = NodeClock::new(now, Duration::from_millis(500), None);
            clock.restore_saved_time(now, crate::SavedTime { unix_ms: now.unix_ms, lag_ms: 0, tracked_ms: 0 });
            let time = GroupTime::new(&state, 0, &clock, now, || None);
            assert_eq!(time.step_ms, expected_step_ms);
            // For a consumer, only the time before the node's first confirmation is a jump.
            for (tracked_ms, expected_jump_ms) in [(100, difference_ms - 100), (difference_ms, 0)] {
                clock.restore_saved_time(now, crate::SavedTime { unix_ms: now.unix_ms, lag_ms: 0, tracked_ms });
                assert_eq!(
                    time.step_ms + time.compute_downtime_ms(&state, 0, &clock, now, None),
                    expected_jump_ms as i64
                );
            }
        }
    }
}
