//! Finds the trims and cursor commits that release 0.5.0 has logged without a seal, in a group without a cursor.
//!
//! Such a command has the logical time of the previous entry, so the snapshots up to the next entry may not have had it.
//! That entry can be the seal of an earlier snapshot. A later release logs two equal seals while the log shows neither
//! a cursor nor format version 6.

use std::ops::Range;

use twinlog_core::StoredVersion;
use twinlog_state_machine::Command;

use crate::catalog::CURSOR_PREFIX;
use crate::manifest::Series;

/// Follows the commands of one series.
#[derive(Clone, Copy)]
pub(super) struct UndatedCommands {
    /// Set if the last command was a seal.
    seal_time: Option<u64>,
    follows_equal_seals: bool,
    /// Set if the commands show that the group has a cursor. Every release then seals a trim or a cursor commit.
    has_cursor: bool,
    /// Set once a command of the series has shown format version 6.
    pub has_version_6: bool,
    /// Set from the deletion of this backup's cursor to its next commit. Otherwise the group has one from the start of the series.
    pub is_cursor_deleted: bool,
    /// The possible real times of an undated command that no later time has followed yet.
    pending_times: Option<(u64, u64)>,
}

impl UndatedCommands {
    pub fn new(series: &Series) -> Self {
        let seal_time = Some(series.logical_time).filter(|time| series.changed_logical_time < *time);
        Self {
            seal_time,
            follows_equal_seals: false,
            has_cursor: false,
            has_version_6: false,
            is_cursor_deleted: false,
            pending_times: None,
        }
    }

    /// Returns the uncertain times that `command` ends. It is the last one of `series`, and was read at `unix_ms`
    /// by the backup with `cursor_name`.
    pub fn add_command(
        &mut self,
        series: &Series,
        command: &Command<'_>,
        unix_ms: u64,
        cursor_name: &str,
    ) -> Option<Range<u64>> {
        let needs_seal = match command {
            Command::SetCursor { name, cursor } if name.starts_with(CURSOR_PREFIX) => {
                if *name == cursor_name {
                    self.is_cursor_deleted = cursor.is_none();
                }
                false
            }
            command => matches!(command, Command::SetCursor { .. } | Command::Trim { .. }),
        };
        let is_dated =
            self.follows_equal_seals || (self.seal_time.is_some() && (self.has_cursor || self.has_version_6));
        let seal_time = if let Command::Seal { logical_time } = command { Some(*logical_time) } else { None };
        self.follows_equal_seals = seal_time.is_some() && seal_time == self.seal_time;
        self.seal_time = seal_time;
        if let Command::SetCursor { cursor, .. } = command {
            self.has_cursor = cursor.is_some();
        }
        self.has_version_6 |= matches!(command, Command::TimeMark(mark) if mark.clock_reading.is_some())
            || command.get_header().is_some_and(|header| header.format_version >= StoredVersion::V6);
        if needs_seal && !is_dated {
            let end_time = if self.is_cursor_deleted { unix_ms } else { series.first_unix_ms };
            let earlier_end_time = self.pending_times.map_or(0, |(_, time)| time);
            self.pending_times = Some((series.logical_time, end_time.max(earlier_end_time)));
        }
        let (start_time, end_time) = self.pending_times.take_if(|(time, _)| *time < series.logical_time)?;
        limit_times(series, start_time..end_time.min(series.logical_time))
    }

    /// Returns the uncertain times that no command of `series` has ended.
    pub fn find_pending_times(&self, series: &Series) -> Option<Range<u64>> {
        self.pending_times.and_then(|(start_time, end_time)| limit_times(series, start_time..end_time))
    }
}

fn limit_times(series: &Series, times: Range<u64>) -> Option<Range<u64>> {
    Some(times.start.max(series.min_snapshot_time)..times.end).filter(|times| !times.is_empty())
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use twinlog_state_machine::{ClockReading, CommandEncoder, CommandHeader, Cursor, TimeMarkCommand};

    use super::*;

    fn encode_append(timestamp_ms: u64) -> Bytes {
        let header = CommandHeader::new(twinlog_core::StoredVersion::V2, timestamp_ms);
        CommandEncoder::default().encode_sparse_append(header, 0..0, std::iter::empty())
    }

    fn encode_cursor(name: &str) -> Bytes {
        CommandEncoder::default()
            .encode_cursor_change(name, Some(Cursor { offset: 0, generation: 1, is_holding: false }))
    }

    /// Returns the uncertain times of a series that has started at 500, and whose `commands` are read at 1000.
    fn list_uncertain_times(commands: &[[Bytes; 2]]) -> Vec<Range<u64>> {
        let mut series = Series { first_unix_ms: 500, ..Series::default() };
        let (mut undated_commands, mut ranges) = (UndatedCommands::new(&series), Vec::new());
        for (index, bytes) in (1..).zip(commands.as_flattened()) {
            let command = Command::parse(bytes).unwrap();
            series.add_command(index, &command).unwrap();
            ranges.extend(undated_commands.add_command(&series, &command, 1000, "backup-0"));
        }
        ranges.extend(undated_commands.find_pending_times(&series));
        ranges
    }

    #[test]
    fn cursor_without_a_seal_makes_the_times_up_to_the_next_entry_uncertain() {
        let commands = [
            [encode_append(100), encode_cursor("billing")],
            [CommandEncoder::default().encode_seal(200), encode_cursor("billing")],
            [encode_append(300), encode_cursor("backup-0")],
            [encode_append(400), CommandEncoder::default().encode_trim(0)],
        ];
        assert_eq!(list_uncertain_times(&commands), [100..200, 400..500]);
    }

    #[test]
    fn single_seal_dates_no_command_of_a_group_without_a_cursor() {
        let encode_seal = |logical_time| CommandEncoder::default().encode_seal(logical_time);
        let encode_trim = || CommandEncoder::default().encode_trim(0);
        let commands = [
            [encode_seal(100), encode_trim()],
            [encode_append(150), encode_seal(200)],
            [encode_seal(200), encode_trim()],
            [encode_seal(300), encode_cursor("billing")],
            [encode_seal(400), encode_trim()],
        ];
        assert_eq!(list_uncertain_times(&commands), [100..150, 300..400]);
    }

    #[test]
    fn time_mark_shows_version_6_only_with_a_clock_reading() {
        let encoder = &mut CommandEncoder::default();
        for (clock_reading, expected_count) in [(None, 1), (Some(ClockReading::default()), 0)] {
            let mark = TimeMarkCommand { timestamp_ms: 60, elapsed_ms: 0, confirmed_unix_ms: None, clock_reading };
            let commands = [
                [encode_append(50), encoder.encode_time_mark(mark)],
                [encoder.encode_seal(100), encoder.encode_trim(0)],
                [encode_append(150), encode_append(160)],
            ];
            assert_eq!(list_uncertain_times(&commands), vec![100..150; expected_count]);
        }
    }

    #[test]
    fn end_of_another_backup_withdraws_no_time() {
        let encoder = &mut CommandEncoder::default();
        let commands = [
            [encode_append(600), encoder.encode_cursor_change("backup-1", None)],
            [encoder.encode_seal(700), encoder.encode_trim(0)],
        ];
        assert_eq!(list_uncertain_times(&commands), []);
    }

    #[test]
    fn trim_after_the_start_is_uncertain_only_while_the_cursor_is_deleted() {
        let encode_trim = || CommandEncoder::default().encode_trim(0);
        let encode_deletion = || CommandEncoder::default().encode_cursor_change("backup-0", None);
        let commands = [
            [encode_append(600), encode_deletion()],
            [encode_append(700), encode_trim()],
            [encode_append(750), encode_cursor("backup-0")],
            [encode_append(800), encode_trim()],
            [encode_append(850), encode_deletion()],
            [encode_append(900), encode_trim()],
        ];
        assert_eq!(list_uncertain_times(&commands), [700..750, 900..1000]);
    }
}
