//! Finds the trims and cursor commits that release 0.5.0 has logged without a seal, in a group without a cursor.
//!
//! Such a command has the logical time of the previous entry, so the snapshots up to the next entry may not have had it.

use std::ops::Range;

use twinlog_state_machine::Command;

use crate::catalog::CURSOR_PREFIX;
use crate::manifest::Series;

/// Follows the commands of one series.
#[derive(Clone, Copy)]
pub(super) struct UndatedCommands {
    follows_seal: bool,
    /// The logical time of an undated command that no later time has followed yet.
    pending_time: Option<u64>,
}

impl UndatedCommands {
    pub fn new(series: &Series) -> Self {
        Self { follows_seal: series.changed_logical_time < series.logical_time, pending_time: None }
    }

    /// Returns the uncertain times that `command` ends. It is the last one of `series`.
    pub fn add_command(&mut self, series: &Series, command: &Command<'_>) -> Option<Range<u64>> {
        let needs_seal = match command {
            Command::SetCursor { name, .. } => !name.starts_with(CURSOR_PREFIX),
            command => matches!(command, Command::Trim { .. }),
        };
        if !std::mem::replace(&mut self.follows_seal, matches!(command, Command::Seal { .. })) && needs_seal {
            self.pending_time = Some(series.logical_time);
        }
        let start_time = self.pending_time.take_if(|time| *time < series.logical_time)?;
        limit_times(series, start_time..series.logical_time)
    }

    /// Returns the uncertain times that no command of `series` has ended.
    pub fn find_pending_times(&self, series: &Series) -> Option<Range<u64>> {
        limit_times(series, self.pending_time?..u64::MAX)
    }
}

/// From the start of `series` on, the group has the backup's cursor.
fn limit_times(series: &Series, times: Range<u64>) -> Option<Range<u64>> {
    Some(times.start.max(series.min_snapshot_time)..times.end.min(series.first_unix_ms))
        .filter(|times| !times.is_empty())
}

#[cfg(test)]
mod tests {
    use twinlog_state_machine::{CommandEncoder, CommandHeader, Cursor};

    use super::*;

    #[test]
    fn cursor_without_a_seal_makes_the_times_up_to_the_next_entry_uncertain() {
        let encode_append = |timestamp_ms| {
            let header = CommandHeader::new(twinlog_core::StoredVersion::V2, timestamp_ms);
            CommandEncoder::default().encode_sparse_append(header, 0..0, std::iter::empty())
        };
        let cursor = Some(Cursor { offset: 0, generation: 1, is_holding: false });
        let encode_cursor = |name| CommandEncoder::default().encode_cursor_change(name, cursor);
        let commands = [
            [encode_append(100), encode_cursor("billing")],
            [CommandEncoder::default().encode_seal(200), encode_cursor("billing")],
            [encode_append(300), encode_cursor("backup-0")],
            [encode_append(400), CommandEncoder::default().encode_trim(0)],
        ];
        let mut series = Series { first_unix_ms: 500, ..Series::default() };
        let (mut undated_commands, mut ranges) = (UndatedCommands::new(&series), Vec::new());
        for (index, bytes) in (1..).zip(commands.as_flattened()) {
            let command = Command::parse(bytes).unwrap();
            series.add_command(index, &command).unwrap();
            ranges.extend(undated_commands.add_command(&series, &command));
        }
        ranges.extend(undated_commands.find_pending_times(&series));
        assert_eq!(ranges, [100..200, 400..500]);
    }
}
