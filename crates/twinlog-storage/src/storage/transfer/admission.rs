//! Keeps downloads within the free disk space, and lets a replica that is behind free its trimmed records.
//!
//! A replica without space cannot receive the entries before a trim, so it cannot receive the trim. But each offer names
//! the leader's start offset, which is committed. The replica compacts its own segments up to that offset, and keeps the
//! latest record of each of its keys, so it remains a complete copy of its part of the log.

use std::collections::{BTreeMap, BTreeSet};

use twinlog_consensus::{Generation, GroupId, LogIndex, NodeId};

use super::message::Offer;
use super::receiver::{Download, Goal};
use super::sender::get_generation;
use crate::disk::layout::Layout;
use crate::storage::space::SpaceClass;
use crate::{Event, GroupLog, Storage};

/// A snapshot that has not fit on the disk.
#[derive(Clone, Copy)]
struct Shortage {
    /// Once the replica's applied index differs from this one, it is catching up in another way. Its last index would
    /// not show that, because a truncation lets it recur.
    applied_index: LogIndex,
    prefix_id: u64,
    /// The space below which a download of a snapshot with `prefix_id` is not tried again.
    min_bytes: u64,
}

/// What the installation of a snapshot adds to a replica and removes from it.
#[derive(Clone, Copy)]
struct SnapshotSize {
    new_bytes: u64,
    replaced_bytes: u64,
}

impl SnapshotSize {
    fn new(log: &GroupLog, staged: &Layout, unstaged_bytes: u64) -> Self {
        let new_bytes = count_exclusive_bytes(staged, &log.stored.layout) + unstaged_bytes;
        Self { new_bytes, replaced_bytes: count_exclusive_bytes(&log.stored.layout, staged) }
    }
}

#[derive(Default)]
pub(super) struct Admission {
    shortages: BTreeMap<GroupId, Shortage>,
    /// The start offsets of the offers that have arrived while space was short.
    offered_start_offsets: BTreeMap<GroupId, (Generation, u64)>,
}

impl Admission {
    pub fn forget_group(&mut self, group_id: GroupId) {
        self.shortages.remove(&group_id);
        self.offered_start_offsets.remove(&group_id);
    }

    /// Returns what earlier attempts have shown about the size of `offer`.
    fn get_min_bytes(&self, log: &GroupLog, offer: &Offer) -> u64 {
        let shortage = self.get_shortage(log).filter(|shortage| shortage.prefix_id == offer.prefix.id);
        shortage.map_or(0, |shortage| shortage.min_bytes)
    }

    fn get_shortage(&self, log: &GroupLog) -> Option<Shortage> {
        let shortage = self.shortages.get(&log.get_group_id())?;
        (shortage.applied_index == log.get_applied_index()).then_some(*shortage)
    }
}

/// Returns the size of the extents of `layout` that `other` does not have.
pub(in crate::storage) fn count_exclusive_bytes(layout: &Layout, other: &Layout) -> u64 {
    let shared: BTreeSet<_> = other.get_extents().map(|extent| (extent.file_id, extent.position)).collect();
    let extents = layout.get_extents().filter(|extent| !shared.contains(&(extent.file_id, extent.position)));
    extents.map(|extent| extent.length).sum()
}

impl Storage {
    /// Returns whether the last attempt to receive the group's snapshot has ended for lack of space.
    pub fn lacks_space_for_snapshot(&self, group_id: GroupId) -> bool {
        let has_shortage = self.get_log(group_id).is_some_and(|log| self.has_shortage(log));
        let download = self.transfers.receiver.get_download(group_id);
        has_shortage && !matches!(download, Some(Download { goal: Goal::Snapshot { .. }, .. }))
    }

    /// Returns the number of groups for which [`Self::lacks_space_for_snapshot`] holds.
    pub fn count_replicas_without_space(&self) -> usize {
        self.transfers.admission.shortages.keys().filter(|group_id| self.lacks_space_for_snapshot(**group_id)).count()
    }

    pub(in crate::storage) fn has_shortage(&self, log: &GroupLog) -> bool {
        self.transfers.admission.get_shortage(log).is_some()
    }

    /// Returns the offset below which the records in the group's segments are known to be trimmed.
    pub(in crate::storage) fn get_known_trim_offset(&self, log: &GroupLog) -> u64 {
        self.get_committed_start_offset(log).min(log.get_end_offset_at(log.get_checkpoint_index()))
    }

    /// Returns the highest start offset that the log or an offer has named.
    pub(in crate::storage) fn get_committed_start_offset(&self, log: &GroupLog) -> u64 {
        let offered_offset = match self.transfers.admission.offered_start_offsets.get(&log.get_group_id()) {
            // A forced recovery starts a generation, in which the offsets beyond its log are used again.
            Some(&(generation, offset)) if get_generation(log) == Some(generation) => offset,
            _ => 0,
        };
        offered_offset.max(log.get_state().get_start_offset())
    }

    /// Returns the offset up to which the group is compacted now. With enough space, a trim waits for its checkpoint.
    pub(in crate::storage) fn get_compaction_offset(&self, log: &GroupLog) -> u64 {
        if self.space.is_full() || self.has_shortage(log) {
            self.get_known_trim_offset(log)
        } else {
            log.stored.checkpoint.start_offset
        }
    }

    /// Decides whether to download `offer` on top of `staged`.
    pub(super) fn admit_offer(
        &mut self,
        group_id: GroupId,
        peer: NodeId,
        offer: &Offer,
        start_offset: u64,
        staged: &Layout,
    ) -> bool {
        let Ok(log) = self.replicas.get_log(group_id) else { return false };
        if !self.has_shortage(log) && self.space.reserve_space(SpaceClass::Growth, 0, 0) {
            return true;
        }
        if let Some(start) = offer.summary.get_last_epoch_start() {
            self.transfers.admission.offered_start_offsets.insert(group_id, (start.generation, start_offset));
        }
        let min_bytes = self.transfers.admission.get_min_bytes(log, offer);
        let staged_bytes = count_exclusive_bytes(staged, &log.stored.layout);
        let missing_bytes = min_bytes.saturating_sub(staged_bytes);
        // A download would keep the segments that it continues, and would compete with the compaction for space.
        let can_compact = self.can_compact_group(log);
        let is_admitted =
            !can_compact && self.can_stage_bytes(SnapshotSize::new(log, staged, missing_bytes), missing_bytes);
        if self.replicas.get_applied_memtable_bytes() > 0 {
            // That lets compaction reach the latest records, and frees the WAL.
            self.request_checkpoint();
        }
        if !is_admitted {
            self.refuse_snapshot(group_id, peer, offer.clone(), min_bytes);
        }
        is_admitted
    }

    /// Returns whether a snapshot of `size` fits while all downloads add `added_bytes`.
    fn can_stage_bytes(&mut self, size: SnapshotSize, added_bytes: u64) -> bool {
        let class = if size.new_bytes < size.replaced_bytes { SpaceClass::Replacement } else { SpaceClass::Growth };
        // If `min_free_disk_bytes` is less than chunks take, a disk that is not full would wait for space in silence.
        self.has_disk_space_for_bytes(self.disk.config.segment_bytes)
            && self.space.reserve_space(class, added_bytes, size.replaced_bytes)
    }

    /// Drops data that is staged for a later transfer to continue, if the disk is full.
    pub(in crate::storage) fn drop_idle_staged_data(&mut self, group_id: GroupId) {
        let has_staged_data = self.get_log(group_id).is_some_and(|log| log.stored.staged.is_some());
        if self.space.is_full() && has_staged_data && self.transfers.receiver.get_download(group_id).is_none() {
            self.discard_snapshot(group_id);
        }
    }

    /// Ends the download of the group's snapshot unless the disk has space for the chunks that it has received.
    pub(super) fn enforce_space_limit(&mut self, group_id: GroupId) {
        let receiver = &self.transfers.receiver;
        let Some(download @ Download { goal: Goal::Snapshot { offer, .. }, .. }) = receiver.get_download(group_id)
        else {
            return;
        };
        let Ok(log) = self.replicas.get_log(group_id) else { return };
        let Some(staged) = &log.stored.staged else { return };
        let size = SnapshotSize::new(log, &staged.layout, download.get_unstaged_bytes());
        let previous_bytes = self.transfers.admission.get_min_bytes(log, offer);
        let (peer, offer) = (download.peer, Offer::clone(offer));
        if !self.can_stage_bytes(size, receiver.get_buffered_bytes()) {
            // Files take more than their extents, so a retry that fails at the same point must raise the bound too.
            self.refuse_snapshot(group_id, peer, offer, size.new_bytes.max(previous_bytes + previous_bytes / 4));
        }
    }

    /// Drops what is staged of a snapshot that takes at least `min_bytes`, and starts to free the trimmed records.
    fn refuse_snapshot(&mut self, group_id: GroupId, peer: NodeId, offer: Offer, min_bytes: u64) {
        let has_staged_data = self.get_log(group_id).is_some_and(|log| log.stored.staged.is_some());
        if has_staged_data && !self.transfers.receiver.is_repairing(group_id) {
            self.discard_snapshot(group_id);
        }
        let Ok(log) = self.replicas.get_log(group_id) else { return };
        if offer.summary.get_last_index() <= log.get_applied_index() {
            // Entries have overtaken the offer, so no later offer or entry would end a shortage.
            return;
        }
        if !self.has_shortage(log) {
            tracing::warn!(
                %group_id,
                min_bytes,
                available_bytes = self.space.get_available_bytes(),
                "a replica cannot catch up, because the disk has no space for its snapshot"
            );
        }
        let shortage = Shortage { applied_index: log.get_applied_index(), prefix_id: offer.prefix.id, min_bytes };
        self.events.push_back(Event::SnapshotRefused {
            group_id,
            peer,
            summary: offer.summary,
            context: offer.context,
        });
        self.transfers.admission.shortages.insert(group_id, shortage);
        self.compaction.add_candidates([group_id]);
        // The space may be that of another group's trimmed entries.
        self.compaction.add_candidates(std::mem::take(&mut self.transfers.holds).into_keys());
        self.delete_unused_wal_files();
    }
}
