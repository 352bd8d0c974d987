//! Logs a leader's time marks, and derives the age of entries from them.

use std::time::Duration;

use bytes::Bytes;
use twinlog_consensus::{CommitMode, NodeId};
use twinlog_core::ClusterVersion;
use twinlog_proto::v1::{AgeBound, TimePeriod};
use twinlog_state_machine::{AgeLimit, AppliedState, ClockReading, TimeMark, TimeMarkCommand};

use super::Group;
use crate::context::ShardContext;
use crate::time::{ACCURATE_MARK_INTERVAL_MS, GroupTime};

/// Otherwise marks determine all ages, and the shortest configured age spans this many.
const MARKS_PER_AGE: u64 = 16;
/// A timestamp counts as in the future from this lead on. A failover between synchronized clocks causes less.
const MIN_FUTURE_LEAD_MS: u64 = 1000;
/// The range of the ages of [`AgeBound`], each of which is a quarter above the previous one.
const MIN_BOUND_AGE_MS: u64 = 250;
const MAX_BOUND_AGE_MS: u64 = 24 * 60 * 60 * 1000;

impl Group {
    /// Returns the Unix time in ms with which the leader stamps its next entry. It may first log an entry that has no
    /// records.
    pub(crate) fn prepare_timestamp_ms(&mut self, context: &mut ShardContext) -> u64 {
        let last_mark = self.get_last_time_mark(context);
        let has_lost_confirmation = context.clock.get_confirmed_unix_ms(context.now).is_none()
            && last_mark.is_none_or(|mark| mark.is_confirmed());
        // Only from its own mark can a leader measure exactly, and so notice every step.
        let has_own_mark = self.clock.is_own_mark(last_mark, self.replica.get_epoch().term);
        let mut time = self.get_group_time(context);
        if has_lost_confirmation || time.needs_mark || !has_own_mark {
            let is_first_reading = self.get_newest_state(context).get_time_marks().get_clock_reading().is_none();
            self.log_time_mark(context);
            time = self.get_group_time(context);
            // The first reading continues the last timestamp. A clock that is behind it is a step, which must precede any deadline.
            if is_first_reading && time.step_ms != 0 {
                self.log_time_mark(context);
                time = self.get_group_time(context);
            }
        }
        time.time_ms
    }

    /// Returns the time by which holds expire. Unlike a timestamp, it follows a confirmed time back.
    #[inline]
    pub(crate) fn get_group_time(&self, context: &ShardContext) -> GroupTime {
        GroupTime::new(
            self.get_newest_state(context),
            self.get_time_since_mark_ms(context),
            &context.clock,
            context.now,
            || self.get_peer_node_id(),
        )
    }

    fn get_peer_node_id(&self) -> Option<NodeId> {
        self.replica.get_peer().map(|peer| peer.node_id)
    }

    /// Returns which entries are certainly older than `age`. Whatever deletes by age must use it instead of a clock.
    pub(crate) fn get_age_limit(&self, context: &ShardContext, age: Duration) -> AgeLimit {
        let age_ms = u64::try_from(age.as_millis()).unwrap_or(u64::MAX);
        let (marks, time) = (self.get_newest_state(context).get_time_marks(), self.get_group_time(context));
        let is_time_measured = || time.step_ms == 0 && !self.has_ageless_downtime(context, time);
        marks.get_age_limit(
            age_ms.saturating_add(context.clock.get_age_error_ms().max(marks.get_age_error_ms())),
            self.get_time_since_mark_ms(context),
            context.clock.get_confirmed_unix_ms(context.now).filter(|_| is_time_measured()),
        )
    }

    /// Returns whether `time` has a downtime that counts as no age, and that no mark has logged yet.
    fn has_ageless_downtime(&self, context: &ShardContext, time: GroupTime) -> bool {
        context.get_format_version() >= ClusterVersion::V7 && self.compute_downtime_ms(context, time) > 0
    }

    fn compute_downtime_ms(&self, context: &ShardContext, time: GroupTime) -> i64 {
        let (state, mut elapsed_ms) = (self.get_newest_state(context), self.get_time_since_mark_ms(context));
        // After a reboot, a process can wait for long until it leads, or has a confirmed time.
        if self.clock.are_timestamps_from_earlier_processes()
            && let Some(reading) = state.get_time_marks().get_clock_reading().filter(|reading| !reading.stops_time)
        {
            let logged_ms = state.get_min_group_time_ms() - reading.time_ms;
            elapsed_ms =
                elapsed_ms.max(logged_ms.saturating_add(context.clock.measure_time_since_start_ms(context.now)));
        }
        time.compute_downtime_ms(state, elapsed_ms, &context.clock, context.now, self.get_peer_node_id())
    }

    /// Returns the timestamp below which entries are certainly older than `age`, or seem so by their timestamps.
    pub(crate) fn estimate_age_limit_ms(&self, context: &ShardContext, age: Duration) -> u64 {
        let age_ms = u64::try_from(age.as_millis()).unwrap_or(u64::MAX);
        let suggested_ms = context.clock.estimate_unix_ms(context.now).saturating_sub(age_ms);
        self.get_age_limit(context, age).timestamp_ms.max(suggested_ms)
    }

    /// Returns which timestamps certainly have which age, if they are in the future. Unlike a replica's own samples, the
    /// marks survive a restart and a catch-up.
    pub(crate) fn list_age_bounds(&self, context: &ShardContext) -> Vec<AgeBound> {
        if !self.has_future_timestamps(context) {
            return Vec::new();
        }
        let ages_ms = std::iter::successors(Some(MIN_BOUND_AGE_MS), |age_ms| Some(age_ms * 5 / 4));
        let create_bound = |age_ms| AgeBound {
            age_ms,
            timestamp_ms: self.get_age_limit(context, Duration::from_millis(age_ms)).timestamp_ms,
        };
        let bounds = Vec::from_iter(ages_ms.take_while(|age_ms| *age_ms <= MAX_BOUND_AGE_MS).map(create_bound));
        bounds.chunk_by(|left, right| left.timestamp_ms == right.timestamp_ms).map(|run| run[run.len() - 1]).collect()
    }

    /// Returns the periods of the group time up to now, with the jump that the next mark would log.
    pub(crate) fn list_time_periods(&self, context: &ShardContext) -> Vec<TimePeriod> {
        let state = self.get_newest_state(context);
        if state.get_time_marks().get_clock_reading().is_none() {
            return Vec::new();
        }
        let reading = self.create_clock_reading(context, self.get_group_time(context));
        let mut jumps = state.get_time_marks().get_jumps().clone();
        jumps.record_reading(state.get_last_timestamp_ms() + 1, reading);
        jumps.list_periods(reading.time_ms)
    }

    fn has_future_timestamps(&self, context: &ShardContext) -> bool {
        let last_timestamp_ms = self.get_newest_state(context).get_last_timestamp_ms();
        last_timestamp_ms > context.clock.estimate_unix_ms(context.now) + MIN_FUTURE_LEAD_MS
    }

    /// Notes what this replica has committed by now. Each maintenance of each replica calls it.
    pub(crate) fn observe_time(&mut self, context: &ShardContext) {
        let (log, uptime_ms) = (context.get_log(self.id), context.clock.get_uptime_ms(context.now));
        if let Some(mark) = log.get_state().get_time_marks().get_last() {
            self.clock.observe_committed_mark(mark, self.replica.get_epoch().term, uptime_ms);
        }
    }

    /// Makes a leader log a mark if the last one is old, or if the time has stepped or is confirmed again.
    pub(crate) fn log_due_time_mark(&mut self, context: &mut ShardContext) {
        let (last_mark, confirmed_unix_ms) =
            (self.get_last_time_mark(context), context.clock.get_confirmed_unix_ms(context.now));
        let time = self.get_group_time(context);
        let mut interval_ms = match (last_mark, confirmed_unix_ms) {
            _ if time.needs_mark => 0,
            (Some(mark), Some(unix_ms))
                if mark.has_accurate_timestamps(unix_ms) && !self.has_ageless_downtime(context, time) =>
            {
                ACCURATE_MARK_INTERVAL_MS
            }
            (Some(mark), _) if mark.is_confirmed() == confirmed_unix_ms.is_some() => {
                get_shortest_age_ms(context) / MARKS_PER_AGE
            }
            _ => 0,
        };
        // A mark that is not committed would only be followed by others that are not.
        let is_last_committed = last_mark == context.get_log(self.id).get_state().get_time_marks().get_last();
        // Periodic marks would use up the space that a trim needs. The replicas measure the time since the last one.
        let is_last_entry = last_mark.is_some_and(|mark| mark.index == self.replica.get_log().get_last_index());
        let lacks_space = || {
            context.storage.is_free_space_nearly_used()
                || self.replica.get_peer().is_some_and(|peer| context.peers.is_disk_full(peer))
        };
        // Only a later mark dates an entry whose timestamp is in the future, which a consumer's start depends on.
        if !is_last_entry && self.has_future_timestamps(context) && !lacks_space() {
            interval_ms = 0;
        }
        // The first command of a tail epoch would keep the peer from taking over if this node fails (T5).
        // Only a step of the clocks is worth that, because a peer that has rebooted would count it as age.
        let has_step = || context.clock.has_confirmed_step() && time.step_ms > 0;
        if (self.is_tail_epoch_empty() && !has_step()) || (interval_ms > 0 && is_last_entry && lacks_space()) {
            interval_ms = interval_ms.max(ACCURATE_MARK_INTERVAL_MS);
        }
        if is_last_committed
            && !context.clock.awaits_confirmation()
            && !self.is_time_stopped(context)
            && self.get_time_since_mark_ms(context) >= interval_ms
        {
            let previous_index = self.replica.get_log().get_last_index();
            self.log_time_mark(context);
            if self.replica.get_log().get_last_index() > previous_index {
                self.replica.declare_time_mark();
            }
        }
    }

    /// Logs a mark as the first command of a tail if a write waits for the fence. The holder then writes its record (T9) in
    /// parallel with the fence.
    pub(super) fn log_first_tail_command(&mut self, context: &mut ShardContext) {
        if self.replica.get_commit_mode() == Some(CommitMode::Fencing)
            && self.is_tail_epoch_empty()
            && self.calls.has_queued_append()
            && !context.storage.is_free_space_nearly_used()
        {
            self.log_time_mark(context);
        }
    }

    fn is_tail_epoch_empty(&self) -> bool {
        let log = self.replica.get_log();
        self.replica.get_holder().is_some()
            && log.get_runs().last().is_some_and(|run| run.first_index == log.get_last_index())
    }

    /// Logs the mark with which a restored group continues, so that the outage ages no hold and no entry.
    pub(super) fn log_restore_mark(&mut self, context: &mut ShardContext) -> Option<()> {
        let time = GroupTime::after_restore(self.get_newest_state(context), &context.clock, context.now);
        let command = self.encode_time_mark(context, time, 0);
        self.append_command_unchecked(context, command).map(|_| self.record_own_mark(context))
    }

    fn log_time_mark(&mut self, context: &mut ShardContext) {
        let command =
            self.encode_time_mark(context, self.get_group_time(context), self.get_time_since_mark_ms(context));
        if self.append_command(context, command).is_some() {
            self.record_own_mark(context);
        }
    }

    fn encode_time_mark(&self, context: &mut ShardContext, time: GroupTime, elapsed_ms: u64) -> Bytes {
        let previous_timestamp_ms = self.get_newest_state(context).get_last_timestamp_ms();
        let clock_reading = Some(self.create_clock_reading(context, time));
        let timestamp_ms = time.time_ms.max(previous_timestamp_ms + 1);
        let confirmed_unix_ms = context.clock.get_confirmed_unix_ms(context.now);
        context.encoder.encode_time_mark(TimeMarkCommand { timestamp_ms, elapsed_ms, confirmed_unix_ms, clock_reading })
    }

    fn create_clock_reading(&self, context: &ShardContext, time: GroupTime) -> ClockReading {
        ClockReading {
            time_ms: time.time_ms,
            step_ms: time.step_ms,
            downtime_ms: self.compute_downtime_ms(context, time),
            is_downtime_ageless: self.has_ageless_downtime(context, time),
            age_error_ms: context.clock.get_age_error_ms(),
            has_confirmed_origin: context.clock.has_confirmed_origin(),
            follows_restore: self.is_locked_for_restore(),
            stops_time: self.is_time_stopped(context),
        }
    }

    fn record_own_mark(&mut self, context: &ShardContext) {
        if let Some(mark) = self.get_last_time_mark(context) {
            self.clock.record_own_mark(mark, self.replica.get_epoch().term, context.clock.get_uptime_ms(context.now));
        }
    }

    fn get_time_since_mark_ms(&self, context: &ShardContext) -> u64 {
        let marks = self.get_newest_state(context).get_time_marks();
        let start_ms = self.clock.find_mark_uptime_ms(marks.get_last(), self.replica.get_epoch().term);
        let start_ms = start_ms.filter(|_| marks.get_clock_reading().is_none_or(|reading| !reading.stops_time));
        start_ms.map_or(0, |start_ms| context.clock.measure_time_since_ms(context.now, start_ms))
    }

    /// Returns whether a restore has opened this group, but not yet all others. No hold and no entry ages until then.
    #[inline]
    pub(crate) fn is_time_stopped(&self, context: &ShardContext) -> bool {
        let get_reading = || self.get_newest_state(context).get_time_marks().get_clock_reading();
        context.metadata.created_for_restore
            && (self.is_locked_for_restore() || get_reading().is_some_and(|reading| reading.stops_time))
    }

    fn get_last_time_mark(&self, context: &ShardContext) -> Option<TimeMark> {
        self.get_newest_state(context).get_time_marks().get_last()
    }

    /// Returns the state at the end of a leader's log, or the applied state of another replica.
    fn get_newest_state<'a>(&'a self, context: &'a ShardContext) -> &'a AppliedState {
        self.leader_state.as_ref().map_or_else(|| context.get_log(self.id).get_state(), |leader| &leader.state)
    }
}

/// Returns the shortest age at which something is deleted.
fn get_shortest_age_ms(context: &ShardContext) -> u64 {
    let policy = context.metadata.get_retention();
    let mut age = context.config.producer_idle_timeout.min(policy.get_idempotency_window());
    if policy.max_age_ms > 0 {
        age = age.min(Duration::from_millis(policy.max_age_ms));
    }
    u64::try_from(age.as_millis()).unwrap_or(u64::MAX)
}
