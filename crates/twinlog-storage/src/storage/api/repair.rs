//! The health of the replicas, and their repair.

use std::ops::{Range, RangeInclusive};

use twinlog_consensus::{Generation, GroupId, LogIndex, NodeId};

use crate::orphans::entry_search::LostEntries;
use crate::{ReplicaHealth, RestorationStep, Storage};

impl Storage {
    /// Returns what the replica can read. A group without a replica counts as intact.
    pub fn get_health(&self, group_id: GroupId) -> ReplicaHealth {
        let health = self.repair.get_health(&self.context, group_id);
        if self.wal.is_wal_corrupt()
            && let Some(log) = self.context.get_log(group_id)
        {
            return health.min(ReplicaHealth::Corrupt { offset: log.get_end_offset_at(log.get_checkpoint_index()) });
        }
        health
    }

    /// Returns whether the replica has data that it cannot read, now or after a crash, and that a repair may restore.
    pub fn is_damaged(&self, group_id: GroupId) -> bool {
        self.get_health(group_id) != ReplicaHealth::Intact
    }

    /// Returns whether a restart would forget corruption that was found, or undo a repair.
    pub fn has_unpublished_damage(&self) -> bool {
        self.manifest_writer.has_pending_urgent_manifest(&self.context)
    }

    /// Returns the entries that the replica has given up, if any.
    pub fn get_lost_entries(&self, group_id: GroupId) -> Option<LostEntries> {
        let log = self.context.get_log(group_id)?;
        LostEntries::new(&log.stored.layout.losses, log.get_summary())
    }

    /// Returns whether the replica has a lost range, or a key of which no replica knows whether a tombstone has deleted it.
    pub fn has_lost_keys(&self, group_id: GroupId) -> bool {
        self.context.get_log(group_id).is_some_and(|log| {
            let losses = &log.stored.layout.losses;
            !losses.get_ranges().is_empty()
                || losses.iterate_lost_keys(log.get_state().get_trim_point()).next().is_some()
        })
    }

    /// Returns the latest report of [`Self::save_peer_health`], unless that peer is intact again.
    pub fn get_peer_health(&self, group_id: GroupId) -> Option<(NodeId, ReplicaHealth)> {
        let (node_id, offset) = self.context.get_log(group_id)?.stored.layout.peer_corruption?;
        Some((node_id, ReplicaHealth::decode_from_offset(Some(offset))))
    }

    /// Stores the `health` that the replica on `node_id` has reported.
    pub fn save_peer_health(&mut self, group_id: GroupId, node_id: NodeId, health: ReplicaHealth) {
        let stored = self.context.get_log(group_id).and_then(|log| log.stored.layout.peer_corruption);
        let reported = health.encode_as_offset().map(|offset| (node_id, offset));
        let corruption = reported.or(stored.filter(|(stored_id, _)| *stored_id != node_id));
        if corruption != stored {
            self.context.update_layout(group_id, |layout| layout.peer_corruption = corruption);
            self.context.requests.request_urgent_manifest();
        }
    }

    /// Returns the offsets of the records that this replica has given up, in ascending order.
    pub fn list_lost_offsets(&self, group_id: GroupId) -> Vec<Range<u64>> {
        self.iterate_lost_ranges(group_id).filter(|offsets| !offsets.is_empty()).collect()
    }

    /// Iterates over the offsets of all lost ranges. One whose entries have no record, such as refusals, is empty.
    pub fn iterate_lost_ranges(&self, group_id: GroupId) -> impl Iterator<Item = Range<u64>> {
        let ranges = self.context.get_log(group_id).map_or(&[][..], |log| log.stored.layout.losses.get_ranges());
        ranges.iter().map(|range| range.offsets.clone())
    }

    /// Iterates over the indexes of the lost ranges whose loss no operator has accepted.
    pub fn iterate_unaccepted_losses(&self, group_id: GroupId) -> impl Iterator<Item = RangeInclusive<LogIndex>> {
        self.context.get_log(group_id).into_iter().flat_map(|log| {
            let ranges = log.stored.layout.losses.get_ranges().iter();
            ranges
                .filter(|range| !range.offsets.is_empty() && !log.get_state().is_loss_accepted(&range.offsets))
                .map(|range| range.first_index..=range.last_index)
        })
    }

    /// Returns whether the replica cannot name the keys that it has lost at `offsets`.
    pub fn has_unknown_lost_keys(&self, group_id: GroupId, offsets: &Range<u64>) -> bool {
        self.get_log(group_id).is_some_and(|log| log.stored.layout.losses.has_unknown_keys(offsets))
    }

    /// Returns the offsets that a scan names because the latest record of a key is lost, or may be.
    pub fn list_lost_key_offsets(&self, group_id: GroupId) -> Vec<Range<u64>> {
        let Some(log) = self.get_log(group_id) else { return Vec::new() };
        log.stored.layout.losses.iterate_lost_keys(log.get_state().get_trim_point()).map(|lost| lost.0).collect()
    }

    /// Returns whether a source of the last [`Self::take_restoration_step`] has yet to answer, or has supplied the next step.
    pub fn has_pending_restoration_step(&self, group_id: GroupId) -> bool {
        self.reattachment.has_pending_step(group_id)
    }

    /// Returns whether recovery has found intact entries of the group that corruption in the WAL separates from its log.
    pub fn has_detached_entries(&self, group_id: GroupId) -> bool {
        self.context.replicas.get_detached_entries().contains_key(&group_id)
    }

    /// Returns the generation that the group's log had reached with its detached entries, if it has any.
    pub fn get_detached_generation(&self, group_id: GroupId) -> Option<Generation> {
        self.context.replicas.get_detached_entries().get(&group_id).map(|detached| detached.generation)
    }

    /// Verifies every segment and key run of a group at the rate of a state sync, after those of the earlier requests.
    pub fn request_verification(&mut self, group_id: GroupId) {
        self.scrubber.request_verification(&mut self.context, group_id);
    }

    /// Returns whether the last requested verification of the group has ended, and has left data unread.
    pub fn has_verification_failed(&self, group_id: GroupId) -> bool {
        self.scrubber.has_verification_failed(group_id)
    }

    /// Returns whether the WAL lacks writes since the last checkpoint.
    pub fn is_wal_corrupt(&self) -> bool {
        self.wal.is_wal_corrupt()
    }

    /// Returns whether a requested verification of the group has not ended.
    pub fn is_verifying(&self, group_id: GroupId) -> bool {
        self.scrubber.is_verifying(group_id)
    }

    /// Returns the nodes that may lack records which this replica has just restored, each with its presumed health.
    /// Those nodes do not report that as corruption until they ask for the records again.
    pub fn list_outdated_rejections(&self, group_id: GroupId) -> Vec<(NodeId, ReplicaHealth)> {
        self.repair.list_outdated_rejections(group_id)
    }

    /// Returns the groups for which [`crate::Event::RepairNeeded`] recurs.
    pub fn list_groups_in_repair(&self) -> Vec<GroupId> {
        self.repair.list_groups_in_repair()
    }

    /// Continues to fetch what the replica lacks. `sources` are the reachable nodes that may have a replica of the
    /// group, the most promising first.
    pub fn start_repair(&mut self, group_id: GroupId, sources: &[NodeId]) {
        self.repair.start_repair(&mut self.context, &mut self.fetcher, group_id, sources);
    }

    /// Makes [`Self::start_repair`] also ask `node_ids`, which are reachable and may have a tail of the group.
    pub fn set_repair_holders(&mut self, group_id: GroupId, node_ids: Vec<NodeId>) {
        self.repair.set_holders(group_id, node_ids);
    }

    /// Returns whether the replica on `node_id` may have data that this one lacks, so that it must not be removed.
    /// It becomes a source of repairs for the next seconds.
    pub fn may_need_replica(&mut self, group_id: GroupId, node_id: NodeId) -> bool {
        self.repair.may_need_replica(&mut self.context, &mut self.fetcher, group_id, node_id)
    }

    /// Drops the answers of an earlier process of `node_id`. The new one does not know whom that has rejected.
    pub fn forget_loss_answers(&mut self, node_id: NodeId) {
        self.repair.forget_loss_answers(node_id);
    }

    /// Returns whether this replica has lost entries that the one on `node_id` is not known to lack too.
    pub fn may_have_lost_entries(&self, group_id: GroupId, node_id: NodeId) -> bool {
        self.repair.may_have_lost_entries(&self.context, group_id, node_id)
    }

    /// Returns the nodes that have answered that they lack this replica's lost entries too.
    pub fn list_exhausted_sources(&self, group_id: GroupId) -> impl Iterator<Item = NodeId> {
        self.repair.list_exhausted_sources(group_id)
    }

    /// Returns the next change that leads the group's log toward the end of its detached entries. If this node knows
    /// none, it asks `sources`, and an answer causes [`crate::Event::RepairNeeded`].
    pub fn take_restoration_step(&mut self, group_id: GroupId, sources: &[NodeId]) -> Option<RestorationStep> {
        self.reattachment.take_restoration_step(&mut self.context, group_id, sources)
    }

    /// Ends the wait of the group's detached entries. A leader of `leader_generation` has each committed one if that is
    /// their generation, except in lost ranges. The others are kept for export, as an archived replica.
    pub fn release_detached_entries(&mut self, group_id: GroupId, leader_generation: Option<Generation>) {
        self.reattachment.release_detached_entries(&mut self.context, group_id, leader_generation);
    }
}
