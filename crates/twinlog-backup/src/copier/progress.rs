//! How far the backup is behind the cluster, as the rounds of one copier show it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use crate::catalog::{Backup, Catalog, PartitionState};
use crate::chain::{Chain, ChainState, PruneMarker};
use crate::manifest::{ChainKind, FileId, Series};
use crate::part::Part;

/// The key of a problem with the heads of the other parts.
const OTHER_PARTS: &str = "other parts";

/// The outcome of a round in which the store has not failed.
#[derive(Default)]
pub(super) struct RoundResult {
    /// Set if the next round has work that is not new.
    pub has_backlog: bool,
    /// Set if another copier, or a request whose reply was lost, has created the file.
    pub has_conflict: bool,
    pub failures: Vec<(u32, anyhow::Error)>,
}

impl RoundResult {
    pub fn create_for_conflict() -> Self {
        Self { has_conflict: true, ..Self::default() }
    }
}

/// The state of a running copier.
#[derive(Clone, Debug, Default, Serialize)]
pub struct CopierStatus {
    /// What this copier has stored.
    pub file_count: u64,
    pub byte_count: u64,
    /// The logical time of the latest complete snapshot.
    pub restorable_time: Option<u64>,
    /// That snapshot has every change before this Unix time of the nodes. It also advances while nothing changes.
    pub complete_until_ms: Option<u64>,
    /// Why chains have not advanced in their last rounds.
    pub problems: Vec<String>,
}

#[derive(Clone, Copy, Default)]
struct GroupProgress {
    /// The log files have every entry from before this Unix time.
    copied_until_ms: u64,
    /// The series, and the time of a snapshot with all that the group had at the start. Set once the log files have that.
    initial_copy: Option<(u32, u64)>,
}

pub(super) struct Progress {
    catalog: Catalog,
    groups: Vec<GroupProgress>,
    /// By the directory of the chain.
    problems: BTreeMap<String, String>,
    /// The partitions that have not finished a round of their bases, which may start one.
    unchecked_partitions: BTreeSet<u32>,
    status: CopierStatus,
    /// Those that this copier writes.
    own_partitions: Range<usize>,
    /// Set for a part until it has read the heads of the others.
    lacks_other_parts: bool,
    /// As of the last update of `status`, which a single run returns.
    is_part_complete: bool,
    /// In a single run of a part, the logical time of the whole cluster at its start.
    pub start_time: u64,
    /// The shortest round trip to a leader in the last round of a log.
    pub round_trip: Duration,
}

impl Progress {
    pub fn new(backup: &Backup, part: Part) -> Self {
        let own_partitions = part.select_range(backup.count_partitions());
        let create_partition = |partition| PartitionState {
            log: backup.get_chain(ChainKind::Log, partition).create_empty_state(),
            bases: backup.get_chain(ChainKind::Base, partition).create_empty_state(),
        };
        let partitions = (0..backup.count_partitions()).map(create_partition).collect();
        Self {
            catalog: Catalog { partitions, pruned: PruneMarker::default(), problems: Vec::new() },
            groups: vec![GroupProgress::default(); backup.get_descriptor().group_count as usize],
            problems: BTreeMap::new(),
            unchecked_partitions: own_partitions.clone().collect(),
            own_partitions: own_partitions.start as usize..own_partitions.end as usize,
            lacks_other_parts: !part.is_whole(),
            is_part_complete: false,
            start_time: 0,
            round_trip: Duration::ZERO,
            status: CopierStatus::default(),
        }
    }

    pub fn get_status(&self) -> &CopierStatus {
        &self.status
    }

    pub fn get_catalog(&self) -> &Catalog {
        &self.catalog
    }

    pub fn get_chain_state(&self, kind: ChainKind, partition: u32) -> &ChainState {
        let partition = &self.catalog.partitions[partition as usize];
        if kind == ChainKind::Log { &partition.log } else { &partition.bases }
    }

    pub fn set_chain_state(&mut self, state: ChainState) {
        let FileId { kind, partition, number } = state.manifest.file_id;
        let partition = &mut self.catalog.partitions[partition as usize];
        let current = if kind == ChainKind::Log { &mut partition.log } else { &mut partition.bases };
        if number >= current.get_file_number() {
            *current = state;
        }
    }

    pub fn set_state_of_other_part(&mut self, state: ChainState) {
        if state.manifest.file_id.kind == ChainKind::Log {
            for (group, _) in state.manifest.iterate_groups() {
                self.groups[group as usize].copied_until_ms = state.complete_until_ms;
            }
        }
        self.set_chain_state(state);
    }

    /// Updates the status after the heads of the other parts were read.
    pub fn finish_poll_of_other_parts(&mut self, problem: Option<String>) {
        self.lacks_other_parts &= problem.is_some();
        self.update_status(OTHER_PARTS.to_owned(), problem);
    }

    /// Returns the logical time after which each group needs an entry.
    pub fn get_seal_time(&self) -> u64 {
        self.catalog.get_required_time().max(self.start_time)
    }

    pub fn add_file(&mut self, state: ChainState, byte_count: u64) {
        self.set_chain_state(state);
        self.status.file_count += 1;
        self.status.byte_count += byte_count;
    }

    /// Records that `series` is stored. If `is_current`, it has every entry that was committed at `unix_ms`.
    pub fn record_copy(&mut self, group: u32, series: &Series, unix_ms: u64, is_current: bool) {
        let progress = &mut self.groups[group as usize];
        progress.copied_until_ms = if is_current { unix_ms } else { unix_ms.min(series.logical_time) };
        progress.initial_copy.take_if(|(number, _)| *number != series.number);
        if is_current {
            progress.initial_copy.get_or_insert((series.number, series.get_required_time()));
        }
    }

    /// Updates the status after a round of `chain`.
    pub fn finish_round(&mut self, chain: &Chain, problem: Option<String>) {
        if chain.kind == ChainKind::Base && problem.is_none() {
            self.unchecked_partitions.remove(&chain.partition);
        }
        self.update_status(chain.get_directory(), problem);
    }

    fn update_status(&mut self, problem_key: String, problem: Option<String>) {
        match problem {
            Some(problem) => self.problems.insert(problem_key, problem),
            None => self.problems.remove(&problem_key),
        };
        self.status.problems = self.problems.values().cloned().collect();
        self.status.restorable_time = self.catalog.get_restorable_times().last().map(|range| *range.end());
        self.is_part_complete = !self.lacks_other_parts
            && self.status.restorable_time >= Some(self.catalog.get_min_current_time())
            && self.is_own_part_copied();
        let Some(restorable_time) = self.status.restorable_time else { return };
        let copied_until_ms = self.groups.iter().map(|group| group.copied_until_ms).min().filter(|time| *time > 0);
        let has_all_changes = restorable_time >= self.catalog.get_required_time();
        let complete_until_ms = match copied_until_ms {
            Some(time) if has_all_changes => time,
            time => time.unwrap_or(u64::MAX).min(restorable_time),
        };
        self.status.complete_until_ms = self.status.complete_until_ms.max(Some(complete_until_ms));
    }

    fn get_own_partitions(&self) -> &[PartitionState] {
        &self.catalog.partitions[self.own_partitions.clone()]
    }

    /// Returns the time of a snapshot with everything that was committed at the start, once the log files have that.
    fn get_initial_time(&self) -> Option<u64> {
        let mut groups = self.get_own_partitions().iter().flat_map(|partition| partition.log.manifest.iterate_groups());
        let min_time = self.get_min_snapshot_time().max(self.start_time);
        groups.try_fold(min_time, |time, (group, _)| Some(self.groups[group as usize].initial_copy?.1.max(time)))
    }

    /// Returns the time of the earliest snapshot that uses the latest series and base of every group.
    fn get_min_snapshot_time(&self) -> u64 {
        self.catalog.get_min_current_time().max(self.catalog.get_min_latest_time())
    }

    fn has_finished_own_bases(&self) -> bool {
        let mut bases = self.get_own_partitions().iter().flat_map(|partition| &partition.bases.manifest.groups);
        self.unchecked_partitions.is_empty() && bases.all(|group| group.pending_base.is_none())
    }

    /// Returns whether a complete snapshot has everything that was committed at the start.
    ///
    /// A part needs that only in its own groups, and any current snapshot of all. It would otherwise wait in vain for
    /// a part that has started earlier and ended. The last part thus ends with the snapshot of the first one's start.
    pub fn has_initial_snapshot(&self) -> bool {
        if self.own_partitions.len() < self.catalog.partitions.len() {
            return self.is_part_complete;
        }
        self.get_initial_time().is_some_and(|time| self.status.restorable_time >= Some(time))
            && self.has_finished_own_bases()
    }

    fn is_own_part_copied(&self) -> bool {
        let has_copy = |time| self.get_own_partitions().iter().all(|partition| partition.has_snapshot_from(time));
        self.get_initial_time().is_some_and(has_copy) && self.has_finished_own_bases()
    }

    /// Returns the partitions that keep a part from its initial snapshot, unless it has work of its own left.
    pub fn list_awaited_partitions(&self) -> Option<Vec<u32>> {
        let time = self.get_min_snapshot_time();
        let partitions = (0..).zip(&self.catalog.partitions).filter(|(_, state)| !state.has_snapshot_from(time));
        self.is_own_part_copied().then(|| partitions.map(|(partition, _)| partition).collect())
    }

    /// Returns whether [`Self::has_initial_snapshot`] waits for a round of the log `chain`.
    pub fn awaits_log_round(&self, chain: &Chain) -> bool {
        let time = self.get_initial_time();
        let log = &self.get_chain_state(ChainKind::Log, chain.partition).manifest;
        // A base fails, for example, if the log files lack a forced recovery.
        self.problems.contains_key(&Chain { kind: ChainKind::Base, ..chain.clone() }.get_directory())
            || log.iterate_groups().any(|(group, manifest)| {
                self.groups[group as usize].initial_copy.is_none()
                    || manifest.series.last().map(|series| series.logical_time) <= time
            })
    }
}
