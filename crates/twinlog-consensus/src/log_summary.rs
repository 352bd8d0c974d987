//! What consensus knows about a log: its bounds and its epochs, without payloads.

use crate::{Entry, EntryPayload, Epoch, EpochStart, LogIndex, LogPosition};

/// A restarted replica does not know that its last few entries are committed, and each of them can start an epoch.
const UNAPPLIED_RUN_COUNT: usize = 8;

/// The consecutive entries of one epoch. A run ends where the next one starts.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct EpochRun {
    pub first_index: LogIndex,
    pub epoch: Epoch,
    /// The payload of the entry at `first_index`.
    pub start: EpochStart,
}

impl EpochRun {
    /// Returns whether no register could name one replica alone when the epoch started (R7).
    pub(crate) fn is_unfenced(&self) -> bool {
        !self.start.is_solo && self.start.two_copy_index == self.first_index
    }
}

/// The bounds and epochs of a log. The default is the empty log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct LogSummary {
    pub(crate) compacted_index: LogIndex,
    pub(crate) last_index: LogIndex,
    /// Ascending. The first run starts at or before `compacted_index`, or at index 1 if nothing is compacted.
    pub(crate) runs: Vec<EpochRun>,
}

/// An entry or a decoded summary contradicts the structure of a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum LogSummaryError {
    #[error("entry index {index} does not follow last_index {last_index}")]
    IndexNotConsecutive { index: LogIndex, last_index: LogIndex },
    #[error("entry {index} has epoch {epoch}, which its kind does not allow after epoch {last_epoch}")]
    InvalidEpoch { index: LogIndex, epoch: Epoch, last_epoch: Epoch },
    #[error("the epoch runs do not cover compacted_index {compacted_index} to last_index {last_index} in order")]
    InvalidRuns { compacted_index: LogIndex, last_index: LogIndex },
}

impl LogSummary {
    /// Returns the index of the last entry, or 0 for the empty log.
    pub fn get_last_index(&self) -> LogIndex {
        self.last_index
    }

    /// Returns the position of the last entry, which may be compacted. The empty log ends at epoch 0.0 and index 0.
    pub fn get_last_position(&self) -> LogPosition {
        LogPosition { epoch: self.runs.last().map_or_else(Epoch::default, |run| run.epoch), index: self.last_index }
    }

    /// Returns the highest index whose entry is no longer stored, or 0. Its epoch is still known.
    pub fn get_compacted_index(&self) -> LogIndex {
        self.compacted_index
    }

    /// Returns the retained runs in ascending order.
    pub fn get_runs(&self) -> &[EpochRun] {
        &self.runs
    }

    /// Returns the configuration of the last epoch, or `None` for the empty log.
    pub fn get_last_epoch_start(&self) -> Option<&EpochStart> {
        self.runs.last().map(|run| &run.start)
    }

    /// Returns the epoch of the entry at `index`, or `None` beyond the end and before the first retained run.
    /// Index 0 has epoch 0.0.
    pub fn get_epoch(&self, index: LogIndex) -> Option<Epoch> {
        if index > self.last_index {
            return None;
        }
        if index == LogIndex(0) {
            return Some(Epoch::default());
        }
        self.runs.iter().rev().find(|run| run.first_index <= index).map(|run| run.epoch)
    }

    /// Returns the position of the entry at `index`, if its epoch is known.
    pub fn get_position(&self, index: LogIndex) -> Option<LogPosition> {
        Some(LogPosition { epoch: self.get_epoch(index)?, index })
    }

    /// Returns whether the log ends before the committed `position`, or has another entry at its index.
    pub fn contradicts_committed(&self, position: LogPosition) -> bool {
        position.index > self.last_index || self.get_epoch(position.index).is_some_and(|epoch| epoch != position.epoch)
    }

    /// Returns the position that the group's log must contain before this log is deleted. It is that of `commit_index`,
    /// or the start of a later paired epoch, with which the commands after `commit_index` may have committed.
    ///
    /// The last position would not do: the group also lacks the uncommitted entries of each leader that was cut off.
    pub fn find_position_for_removal(&self, commit_index: LogIndex) -> Option<LogPosition> {
        let uncommitted_runs = &self.runs[self.runs.partition_point(|run| run.first_index <= commit_index)..];
        let Some(run_number) = uncommitted_runs.iter().rposition(|run| !run.start.is_solo) else {
            return self.get_position(commit_index);
        };
        let end_index =
            uncommitted_runs.get(run_number + 1).map_or(self.last_index, |run| run.first_index.get_previous());
        // Each run has one entry that is no command.
        let has_commands = end_index.0 - commit_index.0 > run_number as u64 + 1;
        self.get_position(if has_commands { uncommitted_runs[run_number].first_index } else { commit_index })
    }

    /// Returns false if the log is known to have no solo epoch above `epoch`, in its compacted part either.
    pub(crate) fn may_have_solo_epoch_after(&self, epoch: Epoch) -> bool {
        let has_dropped_later_run = self.runs.first().is_some_and(|run| run.first_index.0 > 1 && run.epoch > epoch);
        has_dropped_later_run || self.runs.iter().rev().take_while(|run| run.epoch > epoch).any(|run| run.start.is_solo)
    }

    /// Returns whether the log is known to hold the entry at `position`, and therefore every entry before it.
    pub fn contains(&self, position: LogPosition) -> bool {
        self.get_epoch(position.index) == Some(position.epoch)
    }

    /// Returns the last position of each retained run, newest first.
    pub fn iterate_run_ends(&self) -> impl Iterator<Item = LogPosition> {
        self.runs.iter().rev().scan(self.last_index, |end_index, run| {
            let index = std::mem::replace(end_index, run.first_index.get_previous());
            Some(LogPosition { epoch: run.epoch, index })
        })
    }

    /// Records `entry` as the new last entry. On an error the summary is unchanged.
    pub fn push(&mut self, entry: &Entry) -> Result<(), LogSummaryError> {
        entry.check_follows(self.get_last_position())?;
        if let EntryPayload::EpochStart(start) = &entry.payload {
            self.runs.push(EpochRun { first_index: entry.index, epoch: entry.epoch, start: (**start).clone() });
        }
        self.last_index = entry.index;
        Ok(())
    }

    /// Removes every entry after `last_kept_index`. Compacted entries are never removed.
    ///
    /// The summary of a snapshot is a clone that is truncated to the snapshot's last index.
    pub fn truncate(&mut self, last_kept_index: LogIndex) {
        self.last_index = last_kept_index.clamp(self.compacted_index, self.last_index);
        self.runs.truncate(self.runs.partition_point(|run| run.first_index <= self.last_index));
    }

    /// Records that the entries up to and including `compacted_index`, which must be committed, are no longer stored.
    pub fn compact(&mut self, compacted_index: LogIndex) {
        self.compacted_index = compacted_index.clamp(self.compacted_index, self.last_index);
        self.runs.drain(..self.count_runs_before(self.compacted_index));
    }

    /// Like [`Self::compact`], but keeps the epochs in which the log of an absent peer can end. Only those tell the
    /// peer that its last entries are committed, so that it repairs this log with them.
    pub fn compact_retaining_peer_epochs(&mut self, compacted_index: LogIndex) {
        self.compacted_index = compacted_index.clamp(self.compacted_index, self.last_index);
        let Some(run) = self.runs.get(self.count_runs_before(self.compacted_index)) else { return };
        let peer_index = run.start.two_copy_index.min(self.compacted_index);
        self.runs.drain(..self.count_runs_before(peer_index).saturating_sub(UNAPPLIED_RUN_COUNT));
    }

    /// Returns the number of runs before the one that contains `index`.
    fn count_runs_before(&self, index: LogIndex) -> usize {
        self.runs.partition_point(|run| run.first_index <= index).saturating_sub(1)
    }

    /// Checks a summary that was decoded from a disk or a peer. The other methods assume that it passed.
    pub fn validate(&self) -> Result<(), LogSummaryError> {
        let is_ascending = self.runs.is_sorted_by(|a, b| a.first_index < b.first_index && a.epoch < b.epoch);
        let is_covered = match (self.runs.first(), self.runs.last()) {
            (Some(first), Some(last)) => {
                (1..=self.compacted_index.0.max(1)).contains(&first.first_index.0)
                    && last.first_index <= self.last_index
            }
            _ => self.last_index == LogIndex(0),
        };
        if is_ascending && is_covered && self.compacted_index <= self.last_index {
            return Ok(());
        }
        Err(LogSummaryError::InvalidRuns { compacted_index: self.compacted_index, last_index: self.last_index })
    }
}

impl Entry {
    /// Returns the entry's epoch and index.
    pub fn get_position(&self) -> LogPosition {
        LogPosition { epoch: self.epoch, index: self.index }
    }

    /// Checks that `entries` can directly follow `previous`, and returns the position at which they end.
    pub(crate) fn check_sequence(previous: LogPosition, entries: &[Self]) -> Result<LogPosition, LogSummaryError> {
        entries
            .iter()
            .try_fold(previous, |previous, entry| entry.check_follows(previous).map(|()| entry.get_position()))
    }

    /// Checks that the entry can directly follow `previous`: exactly the first entry of an epoch is an `EpochStart`.
    fn check_follows(&self, previous: LogPosition) -> Result<(), LogSummaryError> {
        if previous.index.0.checked_add(1) != Some(self.index.0) {
            return Err(LogSummaryError::IndexNotConsecutive { index: self.index, last_index: previous.index });
        }
        let is_epoch_valid = match self.payload {
            EntryPayload::Command(_) => self.epoch == previous.epoch && previous.index != LogIndex(0),
            EntryPayload::EpochStart(_) => self.epoch > previous.epoch,
        };
        if is_epoch_valid {
            return Ok(());
        }
        Err(LogSummaryError::InvalidEpoch { index: self.index, epoch: self.epoch, last_epoch: previous.epoch })
    }
}
