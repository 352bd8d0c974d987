//! The entries that belong to no log: those of archived replicas, and detached ones.
//!
//! Until a job has written them to segments, the manifest names their records in the WAL. A copy of the entries in each
//! manifest would take several times their size, and a full disk frees nothing without a manifest.

use std::collections::BTreeMap;
use std::sync::Arc;

use twinlog_consensus::{Entry, GroupId, LogIndex};

use super::ReplicaTable;
use crate::disk::detached_entries::{DetachedEntries, Fragment, FragmentLocation, WalRange};
use crate::disk::layout::Layout;
use crate::disk::manifest::ArchivedReplica;
use crate::disk::segment::Segment;
use crate::{GroupLog, StorageError, WriteSequence};

impl ReplicaTable {
    /// Returns the archives from old to new.
    pub fn get_archives(&self) -> &[Arc<ArchivedReplica>] {
        &self.archived
    }

    /// Sets the archives of the manifest, and keeps those that a replay has added after them.
    pub fn load_archives(&mut self, archives: Vec<Arc<ArchivedReplica>>) {
        self.archived.splice(..archives.len().min(self.archived.len()), archives);
    }

    /// Records that `layout` has all entries of `written`, unless an operator has deleted that archive.
    pub fn set_archive_layout(&mut self, written: Arc<ArchivedReplica>, layout: Arc<Layout>) {
        if let Some(archive) = self.archived.iter_mut().find(|archive| Arc::ptr_eq(archive, &written)) {
            *archive = Arc::new(ArchivedReplica { layout, entries: Vec::new(), wal_range: None, ..*written });
        }
        self.add_garbage(written);
    }

    pub fn delete_archives(&mut self, group_id: GroupId) {
        let deleted: Vec<_> = self.archived.extract_if(.., |archive| archive.group_id == group_id).collect();
        self.add_garbage(deleted);
    }

    pub fn get_detached_entries(&self) -> &BTreeMap<GroupId, Arc<DetachedEntries>> {
        &self.detached
    }

    pub fn set_detached_entries(&mut self, group_id: GroupId, detached: Arc<DetachedEntries>) {
        self.detached.insert(group_id, detached);
    }

    pub fn take_detached_entries(&mut self, group_id: GroupId) -> Option<Arc<DetachedEntries>> {
        self.detached.remove(&group_id)
    }

    /// Removes a replica with the write `sequence`, and archives its log unless the manifest has that archive.
    pub fn quarantine_replica(&mut self, group_id: GroupId, sequence: WriteSequence) -> Result<(), StorageError> {
        let log = self.get_log(group_id)?;
        let mut layout = log.stored.layout.clone();
        Arc::make_mut(&mut layout).drop_summaries();
        if self.archived.iter().all(|earlier| earlier.sequence != sequence) {
            self.archived.push(Arc::new(ArchivedReplica { layout, ..create_archive(log, LogIndex(0), sequence) }));
        }
        self.remove_replica(group_id)
    }

    /// Like [`Self::quarantine_replica`], and archives only the entries after the applied index.
    pub fn quarantine_unapplied_entries(
        &mut self,
        group_id: GroupId,
        sequence: WriteSequence,
    ) -> Result<(), StorageError> {
        let log = self.get_log(group_id)?;
        self.archived.push(Arc::new(create_archive(log, log.get_applied_index(), sequence)));
        self.remove_replica(group_id)
    }

    /// Adds to the group's detached entries, which have `detached` already if a manifest followed an earlier replay.
    /// The WAL has them after the group's checkpoint of `sequence`.
    pub fn add_detached_entries(&mut self, group_id: GroupId, mut detached: DetachedEntries, sequence: WriteSequence) {
        self.replayable_detached.insert(group_id, sequence);
        if let Some(earlier) = self.detached.remove(&group_id) {
            self.replayable_detached.remove(&group_id);
            if earlier.generation == detached.generation {
                detached
                    .fragments
                    .retain(|fragment| earlier.fragments.iter().all(|other| other.entries != fragment.entries));
                detached.fragments.splice(..0, earlier.fragments.iter().cloned());
            } else {
                self.archive_detached_entries(group_id, &earlier);
            }
        }
        self.detached.insert(group_id, Arc::new(detached));
    }

    /// Returns whether a manifest can omit the group's detached entries, for which a full disk may have no space.
    pub fn are_detached_entries_replayable(&self, group_id: GroupId) -> bool {
        let sequence = self.replayable_detached.get(&group_id);
        self.get_log(group_id).is_ok_and(|log| Some(&log.stored.checkpoint.sequence) == sequence)
    }

    /// Records that the fragments of `written` are in `segment_lists`, unless they are no longer those of the group.
    pub fn set_detached_segments(
        &mut self,
        group_id: GroupId,
        written: Arc<DetachedEntries>,
        segment_lists: Vec<Vec<Segment>>,
    ) {
        let Some(detached) = self.detached.get_mut(&group_id).filter(|detached| Arc::ptr_eq(detached, &written)) else {
            return self.garbage.push(Box::new(written));
        };
        drop(written);
        for (fragment, segments) in Arc::make_mut(detached).fragments.iter_mut().zip(segment_lists) {
            fragment.location = FragmentLocation::Segments(segments);
        }
        self.replayable_detached.remove(&group_id);
    }

    /// Keeps entries that no log will regain for export, as an archived replica.
    pub fn archive_detached_entries(&mut self, group_id: GroupId, detached: &DetachedEntries) {
        let (entries, fragments) = (detached.merge_fragments(), &detached.fragments);
        let (Some(first), Some(last)) = (entries.first(), entries.last()) else { return };
        tracing::warn!(%group_id, "`twinlog dump --archived` prints the intact entries behind the damage in the WAL");
        let (sequence, indexes) = (WriteSequence(0), first.index..=last.index);
        let mut archive = ArchivedReplica { sequence, group_id, layout: Arc::default(), entries, wal_range: None };
        let segments: Vec<_> = fragments.iter().flat_map(Fragment::get_segments).copied().collect();
        if fragments.iter().all(|fragment| !fragment.get_segments().is_empty())
            && segments.is_sorted_by(|segment, next_segment| segment.last_index < next_segment.first_index)
        {
            archive.layout = Arc::new(Layout { segments, last_index: *indexes.end(), ..Layout::default() });
            self.garbage.push(Box::new(std::mem::take(&mut archive.entries)));
        } else if let Some(ranges) = fragments.iter().map(Fragment::get_wal_range).collect::<Option<Vec<_>>>() {
            let sequences = ranges.iter().flat_map(|range| [*range.sequences.start(), *range.sequences.end()]);
            let bounds = sequences.clone().min().zip(sequences.max());
            archive.wal_range = bounds.map(|(first, last)| WalRange { sequences: first..=last, indexes });
        }
        self.archived.push(Arc::new(archive));
    }

    /// Returns whether the WAL has the only stored copy of such entries, so that its start must not advance.
    pub fn has_wal_ranges(&self) -> bool {
        let mut fragments = self.detached.values().flat_map(|detached| &detached.fragments);
        fragments.any(|fragment| fragment.get_wal_range().is_some())
            || self.archived.iter().any(|archive| archive.wal_range.is_some())
    }
}

/// Returns an archive of the entries after `previous_index` that `log` has in memory.
fn create_archive(log: &GroupLog, previous_index: LogIndex, sequence: WriteSequence) -> ArchivedReplica {
    let entries: Vec<_> = log.memtable.get_entries_after(previous_index).cloned().collect();
    let checkpoint = &log.stored.checkpoint;
    let is_in_wal = |entry: &&Entry| {
        checkpoint.unapplied_entries.binary_search_by_key(&entry.get_position(), Entry::get_position).is_err()
    };
    let wal_range = entries.iter().find(is_in_wal).map(|first| WalRange {
        sequences: WriteSequence(checkpoint.sequence.0 + 1)..=sequence,
        indexes: first.index..=log.get_last_index(),
    });
    ArchivedReplica { sequence, group_id: log.get_group_id(), layout: Arc::default(), entries, wal_range }
}
