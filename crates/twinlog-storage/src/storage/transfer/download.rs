//! What a download starts from, and what becomes of it: a snapshot to install, or a repaired range.

use std::sync::Arc;

use twinlog_consensus::{GroupId, LogIndex, NodeId};
use twinlog_state_machine::AppliedState;

use super::message::{Message, Offer};
use super::receiver::{Download, Goal};
use crate::disk::layout::Layout;
use crate::disk::manifest::{Checkpoint, StagedData, StoredReplica};
use crate::{DecodeError, Event, Storage, StorageError, WriteSequence};

/// Returns whether `offer` can continue `candidate`, so that only the later entries are transferred.
fn can_continue(candidate: &StagedData, offer: &Offer) -> bool {
    let (layout, last_index) = (&candidate.layout, offer.summary.get_last_index());
    if candidate.prefix_id.is_none() || layout.last_index.max(layout.reference_index) > last_index {
        return false;
    }
    if layout.last_index < offer.prefix.compacted_index {
        // The rest of another prefix may lack the tombstone of a record in this one.
        return candidate.prefix_id == Some(offer.prefix.id);
    }
    // Committed entries differ only after a forced recovery. The summary may not reach back far enough to tell.
    candidate.last_epoch.is_some() && candidate.last_epoch == offer.summary.get_epoch(layout.last_index)
}

impl Storage {
    pub(super) fn handle_offer(&mut self, group_id: GroupId, peer: NodeId, offer: Offer) -> Result<(), DecodeError> {
        let state = AppliedState::decode(&offer.state)?;
        if offer.summary.validate().is_err() || offer.summary.get_compacted_index() < offer.prefix.compacted_index {
            return Err(DecodeError("the log summary of a snapshot is invalid"));
        }
        let Some(log) = self.get_log(group_id) else {
            self.send_message(
                group_id,
                peer,
                &Message::Ended { transfer_id: offer.transfer_id, installed_index: None },
            );
            return Ok(());
        };
        let own = StagedData {
            layout: (*log.stored.layout).clone(),
            last_epoch: Some(log.stored.checkpoint.summary.get_last_position().epoch),
            // Differs from the sender's ID, because this prefix was compacted here.
            prefix_id: Some(!offer.prefix.id),
        };
        let candidates = log.stored.staged.as_deref().cloned().into_iter().chain([own]);
        let staged = candidates
            .filter(|candidate| can_continue(candidate, &offer))
            .max_by_key(|candidate| candidate.layout.last_index);
        let staged = staged.unwrap_or(StagedData { prefix_id: Some(offer.prefix.id), ..StagedData::default() });
        let last_index = offer.summary.get_last_index();
        let goal = Goal::Snapshot { offer: Box::new(offer), start_offset: state.get_start_offset() };
        self.start_download(group_id, peer, goal, staged, last_index);
        Ok(())
    }

    /// Fetches the group's damaged segments from `peer`, the node of its other replica.
    pub fn start_repair(&mut self, group_id: GroupId, peer: NodeId) {
        let (Some(log), Some(extents)) = (self.get_log(group_id), self.scrub.damaged_extents.get(&group_id)) else {
            return;
        };
        let layout = &log.stored.layout;
        let Some(segment) = layout.segments.iter().find(|segment| extents.contains(&segment.extent)) else { return };
        if self
            .transfers
            .receiver
            .get_download(group_id)
            .is_none_or(|download| download.peer != peer && matches!(download.goal, Goal::Repair { .. }))
        {
            let first_index =
                if segment.first_index <= layout.compacted_index { LogIndex(1) } else { segment.first_index };
            self.start_range_repair(group_id, peer, first_index, segment.last_index);
        }
    }

    /// Compacted prefixes differ between replicas, so a repair in one starts at index 1, and reaches past every
    /// dropped tombstone. It reaches no further, because a peer that is behind may not have more.
    pub(super) fn start_range_repair(
        &mut self,
        group_id: GroupId,
        peer: NodeId,
        first_index: LogIndex,
        last_index: LogIndex,
    ) {
        let Some(log) = self.get_log(group_id) else { return };
        let layout = &log.stored.layout;
        let (compacted_index, min_last_index) =
            (layout.compacted_index, last_index.max(layout.dropped_tombstone_index));
        let last_segment =
            layout.segments[..layout.segments.partition_point(|segment| segment.first_index <= min_last_index)].last();
        let last_index = last_segment.map_or(min_last_index, |segment| segment.last_index.max(min_last_index));
        let staged = StagedData {
            layout: Layout { last_index: first_index.get_previous(), ..Layout::default() },
            ..StagedData::default()
        };
        self.start_download(group_id, peer, Goal::Repair { first_index, compacted_index }, staged, last_index);
    }

    /// Acts on a download whose last chunk is staged.
    pub(super) fn finish_download(&mut self, group_id: GroupId) {
        let Some(Download { peer, goal, .. }) = self.transfers.receiver.get_download(group_id) else { return };
        match goal {
            Goal::Snapshot { offer, .. } => {
                let (summary, context) = (offer.summary.clone(), offer.context.clone());
                self.events.push_back(Event::SnapshotStaged { group_id, peer: *peer, summary, context });
            }
            &Goal::Repair { first_index, compacted_index } => {
                self.apply_repair(group_id, first_index, compacted_index);
                self.discard_snapshot(group_id);
            }
        }
    }

    fn apply_repair(&mut self, group_id: GroupId, first_index: LogIndex, compacted_index: LogIndex) {
        let Ok(log) = self.replicas.get_log_mut(group_id) else { return };
        let (Some(staged), layout) = (log.stored.staged.take(), &log.stored.layout) else { return };
        let received = &staged.layout;
        if received.reference_index > layout.last_index {
            // The peer dropped records for later ones that are not in the segments here yet.
            return self.request_checkpoint();
        }
        let end = layout.segments.partition_point(|segment| segment.first_index <= received.last_index);
        let positions = layout.find_segment_after(first_index.get_previous()).min(end)..end;
        let is_inside = |segment: &crate::disk::segment::Segment| {
            segment.first_index >= first_index && segment.last_index <= received.last_index
        };
        if layout.compacted_index != compacted_index
            || layout.dropped_tombstone_index > received.last_index
            || !layout.segments[positions.clone()].iter().all(is_inside)
        {
            // A rewrite has moved the boundaries meanwhile, or has dropped the tombstone of a received record.
            return;
        }
        log.update_layout(|layout| {
            layout.replace_segments(positions, received.segments.clone());
            if first_index == LogIndex(1) {
                layout.compacted_index = layout.compacted_index.max(received.compacted_index);
                layout.reference_index = layout.reference_index.max(received.reference_index);
                layout.dropped_tombstone_index = layout.dropped_tombstone_index.max(received.dropped_tombstone_index);
                layout.full_compaction_offset = 0;
                if !layout.is_indexed() {
                    // The part that is already indexed can name a record whose tombstone is now gone.
                    layout.reset_index();
                }
            }
        });
        tracing::info!(%group_id, %first_index, last_index = %received.last_index, "repaired entries from the peer");
        self.counters.repairs += 1;
        self.publisher.has_new_repair = true;
        self.compaction.cancel_pass(group_id);
        self.update_damaged_segments(group_id);
    }

    /// Atomically replaces the whole log and the applied state with the staged snapshot, which must
    /// not end before the applied index. Keeps the hard state.
    pub fn install_snapshot(&mut self, group_id: GroupId) -> Result<WriteSequence, StorageError> {
        let log = self.replicas.get_log(group_id)?;
        let download = self.transfers.receiver.get_download(group_id);
        let (Some(Download { peer, goal: Goal::Snapshot { offer, start_offset }, .. }), Some(staged)) =
            (download, &log.stored.staged)
        else {
            return Err(StorageError::NoStagedSnapshot(group_id));
        };
        let last_index = offer.summary.get_last_index();
        if staged.layout.last_index != last_index {
            return Err(StorageError::NoStagedSnapshot(group_id));
        }
        log.check_index(last_index, log.get_applied_index(), LogIndex(u64::MAX))?;
        let mut layout = staged.layout.clone();
        if layout.compacted_index == offer.prefix.compacted_index {
            layout.full_compaction_offset = layout.full_compaction_offset.max(offer.prefix.full_compaction_offset);
        }
        let checkpoint = Checkpoint {
            sequence: self.wal.get_next_sequence(),
            hard_state: log.hard_state.clone(),
            disk_status: log.disk_status,
            summary: offer.summary.clone(),
            state: offer.state.clone(),
            start_offset: *start_offset,
            unapplied_entries: Vec::new(),
        };
        let (peer, transfer_id) = (*peer, offer.transfer_id);
        let sequence = self.replace_replica(StoredReplica {
            group_id,
            checkpoint: Arc::new(checkpoint),
            layout: Arc::new(layout),
            staged: None,
        })?;
        self.transfers.receiver.confirm_when_durable(sequence, group_id, peer, transfer_id, last_index);
        self.cancel_transfer(group_id);
        self.counters.installed_snapshots += 1;
        self.compaction.add_candidates([group_id]);
        self.publisher.is_dirty = true;
        Ok(sequence)
    }

    /// Drops whatever is staged for the group.
    pub fn discard_snapshot(&mut self, group_id: GroupId) {
        self.abandon_download(group_id);
        if let Ok(log) = self.replicas.get_log_mut(group_id) {
            log.stored.staged = None;
        }
        (self.publisher.is_dirty, self.needs_poll) = (true, true);
    }

    /// Drops staged data that no transfer can use any more.
    pub(in crate::storage) fn drop_obsolete_staged_data(&mut self, group_id: GroupId) {
        let Some(stored) = self.get_log(group_id).map(|log| &log.stored) else { return };
        let is_obsolete =
            |staged: &StagedData| staged.prefix_id.is_none() || staged.layout.last_index <= stored.layout.last_index;
        if stored.staged.as_deref().is_some_and(is_obsolete) && self.transfers.receiver.get_download(group_id).is_none()
        {
            self.discard_snapshot(group_id);
        }
    }
}
