//! What the footer of a file says about all files of its chain up to itself.

use std::ops::{Range, RangeInclusive};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use twinlog_core::StoredVersion;
use twinlog_state_machine::Command;

use crate::manifest_extension::{MAX_LOGICAL_LEAD_MS, ManifestExtension, Recovery};

/// A partition has one chain of files of each kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ChainKind {
    Log,
    Base,
}

/// Names one Parquet file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileId {
    pub kind: ChainKind,
    pub partition: u32,
    /// Counts from 1 in each chain.
    pub number: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub backup_id: String,
    /// The number is 0 for a chain without files.
    pub file_id: FileId,
    pub previous_checksum: String,
    /// An encoded `ClusterMetadata` with only the version, the hash ranges, the retention policy and the access lists.
    /// Only that of the log files of partition 0 is current.
    pub settings: Vec<u8>,
    pub first_group: u32,
    pub groups: Vec<GroupManifest>,
    /// It has a key of its own in the footer.
    #[serde(skip)]
    pub extension: ManifestExtension,
}

/// A log file has only `series` and `lost_times`, and a base file only the other fields.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct GroupManifest {
    pub series: Vec<Series>,
    /// The logical times from the last entry that a forced recovery has kept to the next entry. The group may lack
    /// entries of those times, while another has them in an earlier series. So no snapshot is offered.
    pub lost_times: Vec<Range<u64>>,
    pub bases: Vec<Base>,
    pub pending_base: Option<Base>,
}

/// Consecutive entries of a group. The next series starts when the group's log no longer continues this one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Series {
    /// Counts from 1.
    pub number: u32,
    /// The leader's clock at the start of the copy.
    pub first_unix_ms: u64,
    /// The entries up to this index were compacted, so unless it is 0, a restore needs a base.
    pub compacted_index: u64,
    pub last_index: u64,
    /// The generation, term and subterm in which the entry at `last_index` was logged.
    pub last_epoch: Option<[u64; 3]>,
    /// The latest generation whose log is known to contain the series.
    pub generation: u64,
    /// Until `has_append`, an upper bound: the compacted offset of a restored log includes gaps after the compacted index.
    pub next_offset: u64,
    pub has_append: bool,
    /// Set from the first entry after a forced recovery until `logical_time` rises.
    pub is_at_recovery: bool,
    /// The highest trim among the entries.
    pub start_offset: u64,
    /// The highest logical time among the entries. Every earlier snapshot is final.
    pub logical_time: u64,
    /// The value of `logical_time` at the last entry that changes what clients can read.
    pub changed_logical_time: u64,
    /// No earlier snapshot is offered: an earlier series has it, or the group was restored or trimmed before the copy.
    pub min_snapshot_time: u64,
    /// The size of the commands.
    pub byte_count: u64,
}

/// A copy of a group's compacted log and of its state, which replaces the start of a series.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Base {
    pub(crate) series: u32,
    pub(crate) generation: u64,
    /// Identifies the compacted log that all pages must come from.
    pub(crate) compaction_id: u64,
    pub(crate) first_file: u64,
    pub(crate) last_file: u64,
    /// The copy continues at least to this index.
    pub(crate) target_index: u64,
    /// The series continues after this index.
    pub(crate) last_index: u64,
    /// The index of the state, or 0 while that is not copied.
    pub state_index: u64,
    /// The commit index at the end of the copy. Entries up to it can have made compaction drop others.
    pub(crate) commit_index: u64,
    /// The logical time at `commit_index`, and so the earliest snapshot that the base can restore.
    pub(crate) logical_time: u64,
    /// The start offset at `commit_index`. Records below it can be missing.
    pub start_offset: u64,
    /// The size of the items.
    pub(crate) byte_count: u64,
}

impl Manifest {
    pub fn get_group(&self, group: u32) -> Option<&GroupManifest> {
        self.groups.get(group.checked_sub(self.first_group)? as usize)
    }

    pub fn iterate_groups(&self) -> impl Iterator<Item = (u32, &GroupManifest)> {
        (self.first_group..=u32::MAX).zip(&self.groups)
    }

    /// Returns the recovery of `group` to `generation` as the file after this one must name it.
    pub fn describe_recovery(&self, group: u32, generation: u64) -> Recovery {
        let named = self.extension.recoveries.iter().filter(|named| named.group == group);
        let named_time = named.filter(|named| named.generation >= generation).map(|named| named.complete_time).min();
        let get_complete_time = |(other_group, stored): (u32, &GroupManifest)| {
            // A file of release 0.5.0 can have entries of a recovery without naming it.
            let series = stored.series.last().filter(|series| other_group != group || series.generation < generation);
            series.map_or(0, |series| series.logical_time)
        };
        let complete_time = named_time.or_else(|| self.iterate_groups().map(get_complete_time).min()).unwrap_or(0);
        Recovery { group, generation, complete_time }
    }
}

impl GroupManifest {
    /// Adds `times` to [`Self::lost_times`], whose ends ascend.
    pub fn add_lost_times(&mut self, times: Range<u64>) {
        let is_known = self.lost_times.iter().any(|known| known.start <= times.start && times.end <= known.end);
        if !is_known && !times.is_empty() {
            self.lost_times.insert(self.lost_times.partition_point(|known| known.end <= times.end), times);
        }
    }

    /// Records that the generation of `recovery` has used the logical times from `start_time` on. A series that it has cut
    /// off can be further ahead, and would mix its lost entries with the later ones of other groups. The complete snapshots
    /// up to the last change of that series stay, because no other snapshot has that change.
    pub fn exclude_reused_times(&mut self, recovery: Recovery, start_time: u64) {
        let times = find_unchanged_times(self.series.iter().filter(|series| series.generation < recovery.generation));
        self.add_lost_times(start_time.max(times.start.min(recovery.complete_time))..times.end);
    }

    /// Returns the times that follow `recovery`, and that a series without its generation has reached. The complete
    /// snapshots stay up to the last change of that series, and for the usual lead of a logical time.
    pub fn find_cut_off_times(&self, recovery: Recovery) -> Option<Range<u64>> {
        let Recovery { generation, complete_time, .. } = recovery;
        // A generation from before the series is no recovery of it.
        let is_cut_off = |series: &&Series| series.generation.max(series.first_unix_ms) < generation;
        let times = find_unchanged_times(self.series.iter().filter(is_cut_off));
        let kept_end = complete_time.min(times.start.max(generation.saturating_add(MAX_LOGICAL_LEAD_MS)));
        Some(generation.max(kept_end)..times.end).filter(|times| !times.is_empty())
    }

    /// Returns the series and the generation of the group's rows in the file with this manifest.
    pub fn get_row_labels(&self) -> (u32, u64) {
        let base = self.pending_base.as_ref().or(self.bases.last()).map(|base| (base.series, base.generation));
        base.or(self.series.last().map(|series| (series.number, series.generation))).unwrap_or_default()
    }
}

/// Returns the times that `all_series` have reached after their last change.
fn find_unchanged_times<'a>(all_series: impl Iterator<Item = &'a Series>) -> Range<u64> {
    all_series.fold(0..0, |times, series| {
        times.start.max(series.changed_logical_time.saturating_add(1))..times.end.max(series.logical_time)
    })
}

/// Returns the logical time that `command` itself sets, or 0.
pub(crate) fn get_logical_time(command: &Command<'_>) -> u64 {
    match (command, command.get_header()) {
        (Command::Seal { logical_time }, _) => *logical_time,
        (_, Some(header)) if header.format_version >= StoredVersion::V2 => header.get_logical_time(),
        _ => 0,
    }
}

impl Series {
    /// Advances the series past the entry at `index`. Fails if that leaves a gap in the offsets, or repeats anything.
    /// Returns the range of [`GroupManifest::lost_times`] that the entry ends.
    pub fn add_command(&mut self, index: u64, command: &Command<'_>) -> Result<Option<Range<u64>>> {
        ensure!(index > self.last_index, "entry {index} follows entry {}", self.last_index);
        match command {
            Command::Append { records, .. } => {
                let (offsets, expected) = (records.get_offsets(), self.next_offset);
                let is_consecutive = offsets.start == expected || (offsets.start < expected && !self.has_append);
                ensure!(is_consecutive, "entry {index} starts at offset {}, not {expected}", offsets.start);
                (self.next_offset, self.has_append) = (offsets.end, true);
            }
            Command::RecoveryMark(mark) => self.is_at_recovery |= !mark.checked,
            Command::Trim { before_offset } => self.start_offset = self.start_offset.max(*before_offset),
            _ => {}
        }
        self.last_index = index;
        let previous_time = self.logical_time;
        self.logical_time = previous_time.max(get_logical_time(command));
        if !matches!(command, Command::Seal { .. } | Command::TimeMark(_)) {
            self.changed_logical_time = self.logical_time;
        }
        let ends_loss = self.logical_time > previous_time && std::mem::take(&mut self.is_at_recovery);
        Ok(Some(previous_time.max(self.min_snapshot_time)..self.logical_time)
            .filter(|times| ends_loss && !times.is_empty()))
    }

    /// Returns a series without entries or snapshots that follows this one, and that no log continues. It skips the number
    /// that a corrupt file in between may have used.
    pub fn create_placeholder(self) -> Self {
        let min_snapshot_time = self.min_snapshot_time.max(self.logical_time);
        Self { number: self.number + 2, last_index: u64::MAX, min_snapshot_time, ..self }
    }

    pub fn is_placeholder(&self) -> bool {
        self.last_index == u64::MAX
    }

    /// Returns the time of the earliest snapshot that has every change of the series.
    pub fn get_required_time(&self) -> u64 {
        self.changed_logical_time.max(self.min_snapshot_time)
    }

    /// Iterates over those of `bases` that belong to the series, from old to new.
    pub fn select_bases(self, bases: &[Base]) -> impl DoubleEndedIterator<Item = Base> {
        bases.iter().copied().filter(move |base| base.series == self.number)
    }

    /// Returns the times of the snapshots that the series and the group's `bases` contain.
    pub fn get_restorable_times(&self, bases: &[Base]) -> Option<RangeInclusive<u64>> {
        let first_time = if self.compacted_index == 0 { 0 } else { self.select_bases(bases).next()?.logical_time };
        let first_time = first_time.max(self.min_snapshot_time);
        (first_time < self.logical_time).then(|| first_time..=self.logical_time - 1)
    }
}

#[cfg(test)]
mod tests {
    use twinlog_state_machine::{CommandEncoder, CommandHeader};

    use super::*;

    #[test]
    fn only_the_first_append_may_start_below_the_compacted_offset() {
        let add_appends = |ranges: &[Range<u64>]| {
            let mut series = Series { compacted_index: 5, last_index: 5, next_offset: 189, ..Series::default() };
            ranges.iter().zip(6..).all(|(offsets, index)| {
                let header = CommandHeader::new(StoredVersion::V2, 1);
                let bytes = CommandEncoder::default().encode_sparse_append(header, offsets.clone(), std::iter::empty());
                series.add_command(index, &Command::parse(&bytes).unwrap()).is_ok()
            })
        };
        assert!(add_appends(&[40..100, 100..189]));
        assert!(!add_appends(&[40..100, 99..189]));
        assert!(!add_appends(&[190..191, 191..192]));
    }
}
