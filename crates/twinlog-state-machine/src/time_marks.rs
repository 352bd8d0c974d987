//! Bounds the age of a group's entries from below, whichever clocks stamped them.
//!
//! A leader logs a time mark now and then. Each mark says how much time has certainly passed since the previous one,
//! and gives the Unix time if two clocks confirm it. The timestamps of the entries after a confirmed mark are confirmed
//! too. Those after any other mark prove nothing, and such an entry counts as written at the next mark.
//!
//! A step of the group time is no age, nor is a downtime that can hide one. Each moves the earlier marks, and the timestamps after them.

use twinlog_consensus::LogIndex;
use twinlog_core::{DecodeError, Decoder, prefetch_value, put_signed_varint, put_varint};

use crate::{ClockReading, TimeJumps};

/// With this many marks, the age of an entry is underestimated by at most a tenth.
const MAX_MARK_COUNT: usize = 256;
/// A timestamp that is further ahead of the confirmed time is left from a wrong clock.
const MAX_TIMESTAMP_LEAD_MS: u64 = 2000;

/// The command that adds a mark.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TimeMarkCommand {
    /// Above the timestamp of the previous entry.
    pub timestamp_ms: u64,
    /// At least this much time has passed since the previous mark.
    pub elapsed_ms: u64,
    pub confirmed_unix_ms: Option<u64>,
    /// Needs version 6.
    pub clock_reading: Option<ClockReading>,
}

/// One point in the log, and its time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TimeMark {
    pub index: LogIndex,
    timestamp_ms: u64,
    /// The difference to the time of any later mark is at most the real time between them.
    time_ms: u64,
    is_confirmed: bool,
    /// By how much later steps have left the timestamps after this mark behind. No later mark has a higher value.
    timestamp_lag_ms: u64,
}

impl TimeMark {
    /// Returns whether the entries after this mark must have confirmed timestamps.
    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed
    }

    /// Returns whether the timestamps after this mark give the age of their entries at `unix_ms`, without further marks.
    pub fn has_accurate_timestamps(&self, unix_ms: u64) -> bool {
        self.is_confirmed && self.timestamp_ms <= self.time_ms.min(unix_ms).saturating_add(MAX_TIMESTAMP_LEAD_MS)
    }
}

/// Selects the entries that certainly have some age.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AgeLimit {
    /// Every entry up to this index has the age.
    pub index: LogIndex,
    /// So has every entry whose timestamp is below this one.
    pub timestamp_ms: u64,
}

impl AgeLimit {
    /// Returns whether the entry at `index`, with `timestamp_ms`, certainly has the age.
    pub fn covers_entry(&self, index: LogIndex, timestamp_ms: u64) -> bool {
        index <= self.index || timestamp_ms < self.timestamp_ms
    }
}

/// The marks of one group, in ascending order of index and time.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TimeMarks {
    marks: Vec<TimeMark>,
    /// That of the last mark.
    clock_reading: Option<ClockReading>,
    /// The sum of the steps and ageless downtimes since the last confirmed mark.
    pending_step_ms: i64,
    /// The highest `age_error_ms` from the last confirmed mark on.
    age_error_ms: u64,
    /// The next offset and the last timestamp before the first mark of version 6, unless that offset was 0.
    upgrade_point: Option<(u64, u64)>,
    jumps: TimeJumps,
}

impl TimeMarks {
    /// Returns the newest mark, which never changes.
    pub fn get_last(&self) -> Option<TimeMark> {
        self.marks.last().copied()
    }

    /// Starts to load the newest mark, which each timestamp needs.
    #[inline]
    pub fn prefetch_last(&self) {
        self.marks.last().inspect(|mark| prefetch_value(*mark));
    }

    /// Returns what the newest mark says about the group time, if it has version 6.
    pub fn get_clock_reading(&self) -> Option<ClockReading> {
        self.clock_reading
    }

    /// Returns the error of ages that the settings of the leaders so far allow.
    pub fn get_age_error_ms(&self) -> u64 {
        self.age_error_ms
    }

    /// Returns the jumps of the group time at the marks of version 6.
    pub fn get_jumps(&self) -> &TimeJumps {
        &self.jumps
    }

    /// Returns the group time at the newest mark. For a mark before version 6, that is a lower bound.
    pub(crate) fn get_last_time_ms(&self) -> u64 {
        self.clock_reading.map_or(self.compute_time_ms(0), |reading| reading.time_ms)
    }

    /// Returns whether `timestamp_ms` exceeds that of the newest mark. It is then the group time of its entry.
    pub(crate) fn is_after_last_mark(&self, timestamp_ms: u64) -> bool {
        self.get_last().is_none_or(|mark| mark.timestamp_ms < timestamp_ms)
    }

    /// Returns an offset below which all records precede `timestamp_ms`. Before version 6, compaction kept no timestamp
    /// of the trimmed ones.
    pub fn get_min_offset_at(&self, timestamp_ms: u64) -> u64 {
        self.upgrade_point.filter(|(_, last_ms)| *last_ms < timestamp_ms).map_or(0, |(offset, _)| offset)
    }

    /// Notes that `command` follows the records below `next_offset`. `last_ms` is their highest timestamp, or 0 at
    /// version 1. Call it before [`Self::apply_command`].
    pub(crate) fn record_upgrade(&mut self, next_offset: u64, last_ms: u64, command: &TimeMarkCommand) {
        if self.clock_reading.is_none() && command.clock_reading.is_some() && next_offset > 0 {
            self.upgrade_point = Some((next_offset, if last_ms > 0 { last_ms } else { command.timestamp_ms }));
        }
    }

    /// Adds the mark of the entry at `index`.
    pub fn apply_command(&mut self, index: LogIndex, command: TimeMarkCommand) {
        self.clock_reading = command.clock_reading;
        if let Some(reading) = command.clock_reading {
            self.jumps.record_reading(command.timestamp_ms, reading);
            self.pending_step_ms = self.pending_step_ms.saturating_add(reading.get_ageless_ms());
            self.age_error_ms = self.age_error_ms.max(reading.age_error_ms);
            if command.confirmed_unix_ms.is_some() {
                let step_ms = std::mem::take(&mut self.pending_step_ms);
                // The earlier timestamps keep the error of the setting that confirmed them.
                let former_error_ms = std::mem::replace(&mut self.age_error_ms, reading.age_error_ms);
                self.shift_marks(step_ms.saturating_add_unsigned(former_error_ms - reading.age_error_ms));
            }
        }
        let mut time_ms = self.compute_time_ms(command.elapsed_ms);
        if let Some(confirmed_unix_ms) = command.confirmed_unix_ms {
            self.confirm_time(time_ms, confirmed_unix_ms);
            time_ms = confirmed_unix_ms;
        }
        if let [.., previous, last] = self.marks[..]
            && previous.has_accurate_timestamps(time_ms)
            && last.has_accurate_timestamps(time_ms)
            && previous.timestamp_lag_ms == last.timestamp_lag_ms
            && command.confirmed_unix_ms.is_some()
        {
            self.marks.pop();
        }
        let is_confirmed = command.confirmed_unix_ms.is_some();
        self.marks.push(TimeMark {
            index,
            timestamp_ms: command.timestamp_ms,
            time_ms,
            is_confirmed,
            timestamp_lag_ms: 0,
        });
        if self.marks.len() > MAX_MARK_COUNT {
            self.remove_least_useful_mark(time_ms);
        }
    }

    /// Returns which entries are at least `age_ms` old, at a moment `elapsed_ms` or more after the last mark.
    pub fn get_age_limit(&self, age_ms: u64, elapsed_ms: u64, confirmed_unix_ms: Option<u64>) -> AgeLimit {
        // An unconfirmed mark can be later than its time says, until a confirmed one follows it.
        let time_ms = match confirmed_unix_ms {
            Some(unix_ms) if self.get_last().is_none_or(|last| last.is_confirmed) => unix_ms,
            _ => self.compute_time_ms(elapsed_ms),
        };
        let Some(limit_ms) = time_ms.checked_sub(age_ms) else { return AgeLimit::default() };
        let old_count = self.marks.partition_point(|mark| mark.time_ms <= limit_ms);
        let recent_marks = &self.marks[old_count.saturating_sub(1)..];
        let limit_ms = limit_ms.saturating_sub(recent_marks.first().map_or(0, |mark| mark.timestamp_lag_ms));
        let first_unconfirmed = recent_marks.iter().find(|mark| !mark.is_confirmed);
        let timestamp_ms = first_unconfirmed.map_or(limit_ms, |mark| mark.timestamp_ms.min(limit_ms));
        match self.marks[..old_count].last() {
            Some(mark) => AgeLimit { index: mark.index, timestamp_ms: timestamp_ms.max(mark.timestamp_ms) },
            None => AgeLimit { index: LogIndex(0), timestamp_ms },
        }
    }

    /// Makes the marks bound ages only through timestamps, for a log with other indexes.
    pub(crate) fn clear_indexes(&mut self) {
        self.marks.iter_mut().for_each(|mark| mark.index = LogIndex(0));
    }

    /// Appends the marks to an encoded state.
    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        put_varint(output, self.marks.len() as u64);
        let mut previous_time_ms = 0;
        for mark in &self.marks {
            put_varint(output, mark.index.0);
            put_varint(output, mark.timestamp_ms);
            put_varint(output, mark.time_ms - previous_time_ms);
            output.push(mark.is_confirmed.into());
            previous_time_ms = mark.time_ms;
        }
    }

    pub(crate) fn decode(decoder: &mut Decoder<'_>) -> Result<Self, DecodeError> {
        let mut marks = Self::default();
        for _ in 0..decoder.read_varint()? {
            marks.marks.push(TimeMark {
                index: LogIndex(decoder.read_varint()?),
                timestamp_ms: decoder.read_varint()?,
                time_ms: marks.compute_time_ms(decoder.read_varint()?),
                is_confirmed: decoder.read_u8()? != 0,
                timestamp_lag_ms: 0,
            });
        }
        Ok(marks)
    }

    /// Appends the fields of version 6.
    pub(crate) fn encode_steps(&self, output: &mut Vec<u8>) {
        self.marks.iter().for_each(|mark| put_varint(output, mark.timestamp_lag_ms));
        put_signed_varint(output, self.pending_step_ms);
        put_varint(output, self.age_error_ms);
        output.push(
            u8::from(self.clock_reading.is_some())
                | u8::from(self.upgrade_point.is_some()) << 1
                | u8::from(!self.jumps.is_empty()) << 2,
        );
        self.clock_reading.inspect(|reading| reading.encode(output));
        self.upgrade_point.into_iter().flat_map(<[u64; 2]>::from).for_each(|field| put_varint(output, field));
        if !self.jumps.is_empty() {
            self.jumps.encode(output);
        }
    }

    pub(crate) fn decode_steps(&mut self, decoder: &mut Decoder<'_>) -> Result<(), DecodeError> {
        for mark in &mut self.marks {
            mark.timestamp_lag_ms = decoder.read_varint()?;
        }
        (self.pending_step_ms, self.age_error_ms) = (decoder.read_signed_varint()?, decoder.read_varint()?);
        let flags = decoder.read_u8()?;
        self.clock_reading = (flags & 1 != 0).then(|| ClockReading::decode(decoder)).transpose()?;
        if flags & 2 != 0 {
            self.upgrade_point = Some((decoder.read_varint()?, decoder.read_varint()?));
        }
        if flags & 4 != 0 {
            self.jumps = TimeJumps::decode(decoder)?;
        }
        Ok(())
    }

    /// Moves all marks by `step_ms`. A step back only undoes earlier steps forward, so it makes no entry older.
    fn shift_marks(&mut self, step_ms: i64) {
        if self.marks.is_empty() && step_ms > 0 {
            // A restore can have entries without any mark. They count as written at the next one.
            self.marks.push(TimeMark::default());
        }
        for mark in &mut self.marks {
            let lag_ms = mark.timestamp_lag_ms.saturating_add_signed(step_ms);
            mark.time_ms = mark.time_ms.saturating_add(lag_ms).saturating_sub(mark.timestamp_lag_ms);
            mark.timestamp_lag_ms = lag_ms;
        }
    }

    fn compute_time_ms(&self, elapsed_ms: u64) -> u64 {
        self.get_last().map_or(0, |last| last.time_ms).saturating_add(elapsed_ms)
    }

    /// Adjusts the marks to the knowledge that `time_ms` on their scale is `unix_ms`.
    fn confirm_time(&mut self, time_ms: u64, unix_ms: u64) {
        // The time that nobody has counted may all have passed before the unconfirmed marks.
        for mark in self.marks.iter_mut().rev().take_while(|mark| !mark.is_confirmed) {
            mark.time_ms = mark.time_ms.saturating_add(unix_ms.saturating_sub(time_ms));
        }
        for mark in self.marks.iter_mut().rev().take_while(|mark| mark.time_ms > unix_ms) {
            mark.time_ms = unix_ms;
        }
    }

    /// Removes the mark whose neighbours are closest to each other, relative to their age at `time_ms`.
    fn remove_least_useful_mark(&mut self, time_ms: u64) {
        let compute_error = |position: &usize| {
            let (previous, next) = (self.marks[position - 1], self.marks[position + 1]);
            (u128::from(next.time_ms - previous.time_ms) << 32) / (u128::from(time_ms - next.time_ms) + 1)
        };
        let position = (1..self.marks.len() - 2).min_by_key(compute_error).expect("MAX_MARK_COUNT is above 2");
        let removed = self.marks.remove(position);
        self.marks[position - 1].is_confirmed &= removed.is_confirmed;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW_MS: u64 = 1_800_000_000_000;
    const DAY_MS: u64 = 86_400_000;

    fn add_mark(marks: &mut TimeMarks, index: u64, timestamp_ms: u64, elapsed_ms: u64, unix_ms: Option<u64>) {
        let command = TimeMarkCommand { timestamp_ms, elapsed_ms, confirmed_unix_ms: unix_ms, clock_reading: None };
        marks.apply_command(LogIndex(index), command);
    }

    /// Adds a confirmed mark of version 6 at `time_ms`.
    fn add_reading(marks: &mut TimeMarks, time_ms: u64, step_ms: i64, age_error_ms: u64) {
        let last = marks.get_last().unwrap_or_default();
        let clock_reading =
            Some(ClockReading { time_ms, step_ms, age_error_ms, has_confirmed_origin: true, ..Default::default() });
        let (timestamp_ms, confirmed_unix_ms) = (time_ms.max(last.timestamp_ms + 1), Some(time_ms));
        let command = TimeMarkCommand { timestamp_ms, elapsed_ms: 0, confirmed_unix_ms, clock_reading };
        marks.apply_command(LogIndex(last.index.0 + 10), command);
    }

    /// Returns the first time at which the entry after the first mark, stamped a day after `NOW_MS`, is 90 days old.
    fn find_expiry_day(marks: &TimeMarks) -> Option<u64> {
        let get_limit = |day| marks.get_age_limit(90 * DAY_MS, 0, Some(NOW_MS + day * DAY_MS + 1));
        (0..1000).find(|day| get_limit(*day).covers_entry(LogIndex(11), NOW_MS + DAY_MS))
    }

    #[test]
    fn step_forward_is_no_age_and_a_step_back_undoes_it() {
        let mut marks = TimeMarks::default();
        add_reading(&mut marks, NOW_MS, 0, 0);
        add_reading(&mut marks, NOW_MS + 410 * DAY_MS, 400 * DAY_MS as i64, 0);
        (411..414).for_each(|day| add_reading(&mut marks, NOW_MS + day * DAY_MS, 0, 0));
        assert_eq!(find_expiry_day(&marks), Some(491));
        add_reading(&mut marks, NOW_MS + 20 * DAY_MS, -400 * DAY_MS as i64, 0);
        assert_eq!(find_expiry_day(&marks), Some(91));
    }

    #[test]
    fn timestamps_keep_the_error_of_the_setting_that_confirmed_them() {
        let mut marks = TimeMarks::default();
        add_reading(&mut marks, NOW_MS, 0, 3 * DAY_MS);
        add_reading(&mut marks, NOW_MS + 10 * DAY_MS, 0, 0);
        assert_eq!((find_expiry_day(&marks), marks.get_age_error_ms()), (Some(94), 0));
    }

    #[test]
    fn entries_before_the_first_mark_count_as_written_at_its_step() {
        let mut marks = TimeMarks::default();
        add_reading(&mut marks, NOW_MS + 400 * DAY_MS, 400 * DAY_MS as i64, 0);
        assert_eq!(find_expiry_day(&marks), Some(490));
    }

    #[test]
    fn confirmed_timestamps_give_the_exact_age_with_two_marks() {
        let mut marks = TimeMarks::default();
        for day in 0..100 {
            add_mark(&mut marks, 1 + day, NOW_MS + day * DAY_MS, DAY_MS, Some(NOW_MS + day * DAY_MS));
        }
        let limit = marks.get_age_limit(90 * DAY_MS, 0, Some(NOW_MS + 100 * DAY_MS + 7));
        assert_eq!((limit.timestamp_ms, marks.marks.len()), (NOW_MS + 10 * DAY_MS + 7, 2));
    }

    #[test]
    fn entries_with_unconfirmed_past_timestamps_age_from_their_confirmation() {
        let (mut marks, past_ms) = (TimeMarks::default(), NOW_MS - 91 * DAY_MS);
        add_mark(&mut marks, 1, past_ms, 0, None);
        let is_old = |marks: &TimeMarks, unix_ms| {
            marks.get_age_limit(90 * DAY_MS, 0, Some(unix_ms)).covers_entry(LogIndex(2), past_ms + 5)
        };
        assert!(!is_old(&marks, NOW_MS));
        add_mark(&mut marks, 3, NOW_MS, 10, Some(NOW_MS));
        assert!(!is_old(&marks, NOW_MS + 90 * DAY_MS - 1));
        assert!(is_old(&marks, NOW_MS + 90 * DAY_MS));
    }

    #[test]
    fn entries_with_future_timestamps_age_from_the_next_mark() {
        let (mut marks, future_ms) = (TimeMarks::default(), 2 * NOW_MS);
        for hour in 0..5 {
            add_mark(&mut marks, 10 * hour + 1, future_ms + hour, 0, Some(NOW_MS + hour * DAY_MS / 24));
        }
        let limit = marks.get_age_limit(DAY_MS, 0, Some(NOW_MS + DAY_MS + DAY_MS / 12));
        assert_eq!(limit, AgeLimit { index: LogIndex(21), timestamp_ms: future_ms + 2 });
    }

    #[test]
    fn a_year_without_confirmation_keeps_ages_within_a_tenth() {
        let (mut marks, interval_ms) = (TimeMarks::default(), 225_000);
        let mark_count = 365 * DAY_MS / interval_ms;
        (1..=mark_count).for_each(|index| add_mark(&mut marks, index, index, interval_ms, None));
        assert_eq!(marks.marks.len(), MAX_MARK_COUNT);
        for age_ms in [DAY_MS / 24, DAY_MS, 7 * DAY_MS, 90 * DAY_MS, 300 * DAY_MS] {
            let actual_age_ms = (mark_count - marks.get_age_limit(age_ms, 0, None).index.0) * interval_ms;
            assert!((age_ms..=age_ms + age_ms / 10).contains(&actual_age_ms), "{actual_age_ms} for {age_ms}");
        }
    }
}
