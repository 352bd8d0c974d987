//! Replaces damaged segments by the same entries from another replica.

use std::collections::BTreeSet;

use twinlog_consensus::{GroupId, LogIndex, NodeId};

use super::receiver::Goal;
use crate::disk::data_file::Extent;
use crate::disk::layout::Layout;
use crate::disk::manifest::StagedData;
use crate::disk::segment::Segment;
use crate::{Event, Storage};

/// A repair has failed once every damaged segment has been refused this many times. The rounds go through the sources.
const MAX_ROUND_COUNT: u32 = 3;
/// The pause between two rounds grows by one tick each time, up to this.
const MAX_PAUSE_TICK_COUNT: u32 = 20;
/// A repair has also failed after this many ticks without a source, or five minutes. Damage stops a group's compaction.
const MAX_SOURCELESS_TICK_COUNT: u32 = 600;
/// Bounds the data that is staged beside the damaged segments.
const MAX_SEGMENTS_PER_REQUEST: usize = 64;

/// The damaged segments of one replica, and how their repair has gone.
#[derive(Default)]
pub(in crate::storage) struct SegmentRepair {
    extents: BTreeSet<Extent>,
    /// The segments that were refused in this round, each by itself.
    refused_extents: BTreeSet<Extent>,
    /// The segments of the running download.
    requested_extents: Vec<Extent>,
    /// How often the number of segments in one request has been halved, because a source had only some of them.
    halving_count: u32,
    failed_round_count: u32,
    pause_tick_count: u32,
    sourceless_tick_count: u32,
}

impl SegmentRepair {
    pub fn has_segments(&self) -> bool {
        !self.extents.is_empty()
    }

    /// Returns false if the segment was known to be damaged.
    pub fn add_segment(&mut self, extent: Extent) -> bool {
        let is_new = self.extents.insert(extent);
        if is_new {
            self.failed_round_count = 0;
        }
        is_new
    }

    /// Iterates over the positions of the damaged segments in ascending order.
    pub fn find_positions(&self, layout: &Layout) -> impl Iterator<Item = usize> {
        let segment_count = if self.has_segments() { layout.segments.len() } else { 0 };
        (0..segment_count).filter(|position| self.extents.contains(&layout.segments[*position].extent))
    }

    /// Adds the damaged segments that `layout` lists, forgets those that it no longer has, and returns the result.
    pub fn update_segments(&mut self, layout: &Layout) -> Vec<Extent> {
        self.extents.extend(&layout.damaged_extents);
        let extents: Vec<_> = self.find_positions(layout).map(|position| layout.segments[position].extent).collect();
        if extents.is_empty() {
            *self = Self::default();
        }
        self.extents = extents.iter().copied().collect();
        extents
    }

    pub fn advance_tick(&mut self) {
        self.pause_tick_count = self.pause_tick_count.saturating_sub(1);
        self.sourceless_tick_count += u32::from(self.has_segments());
    }

    /// Returns whether waiting longer for a repair would keep the rest of the replica from being copied or compacted.
    pub fn has_failed(&self, layout: &Layout) -> bool {
        // Without the key index a salvage is coarse, and some of it could not be undone when the peer returns.
        self.failed_round_count >= MAX_ROUND_COUNT
            || (self.sourceless_tick_count >= MAX_SOURCELESS_TICK_COUNT && layout.is_indexed())
    }

    /// Selects the next adjacent segments to request. Ends the round if there are none.
    fn select_segments<'a>(&mut self, layout: &'a Layout) -> &'a [Segment] {
        let is_due = |segment: &Segment| {
            self.extents.contains(&segment.extent) && !self.refused_extents.contains(&segment.extent)
        };
        let Some(start) = layout.segments.iter().position(is_due) else {
            self.refused_extents.clear();
            self.failed_round_count += 1;
            self.pause_tick_count = self.failed_round_count.min(MAX_PAUSE_TICK_COUNT);
            return &[];
        };
        let candidates = &layout.segments[start..];
        let count = if candidates[0].last_index <= layout.compacted_index && self.halving_count == 0 {
            // Each repair in the compacted prefix starts at index 1, so one covers all.
            let compacted_count = layout.find_segment_after(layout.compacted_index) - start;
            candidates[..compacted_count].iter().rposition(is_due).map_or(1, |position| position + 1)
        } else {
            let max_count = (MAX_SEGMENTS_PER_REQUEST >> self.halving_count).max(1);
            candidates.iter().take(max_count).take_while(|segment| is_due(segment)).count()
        };
        self.requested_extents = candidates[..count].iter().map(|segment| segment.extent).collect();
        &candidates[..count]
    }

    fn record_refusal(&mut self) {
        match self.requested_extents[..] {
            [extent] => drop(self.refused_extents.insert(extent)),
            _ => self.halving_count = (self.halving_count + 1).min(MAX_SEGMENTS_PER_REQUEST.ilog2()),
        }
    }
}

impl Storage {
    /// Continues to fetch what the replica lacks. `sources` are the reachable nodes that may have a replica of the
    /// group, the most promising first.
    pub fn start_repair(&mut self, group_id: GroupId, sources: &[NodeId]) {
        self.advance_loss_search(group_id, sources);
        let Some(repair) = self.damage.get_mut(group_id).map(|damage| &mut damage.repair) else { return };
        let Ok(log) = self.replicas.get_log(group_id) else { return };
        if !repair.has_segments() || sources.is_empty() {
            return;
        }
        repair.sourceless_tick_count = 0;
        let is_busy =
            self.transfers.receiver.get_download(group_id).is_some_and(|download| {
                sources.contains(&download.peer) || matches!(download.goal, Goal::Snapshot { .. })
            });
        if is_busy || repair.pause_tick_count > 0 {
            return;
        }
        let layout = &log.stored.layout;
        let segments = repair.select_segments(layout);
        let (Some(first), Some(last)) = (segments.first(), segments.last()) else {
            self.compaction.add_candidates([group_id]);
            self.needs_poll = true;
            return;
        };
        let peer = sources[repair.failed_round_count as usize % sources.len()];
        let first_index = if first.first_index <= layout.compacted_index { LogIndex(1) } else { first.first_index };
        self.start_range_repair(group_id, peer, first_index, last.last_index);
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
        if layout.losses.affects(first_index..=last_index, first_index == LogIndex(1)) {
            self.refuse_repair(group_id);
            return;
        }
        let staged = StagedData {
            layout: Layout { last_index: first_index.get_previous(), ..Layout::default() },
            ..StagedData::default()
        };
        self.start_download(group_id, peer, Goal::Repair { first_index, compacted_index }, staged, last_index);
    }

    /// Ends the repair of the selected segments, which their source cannot provide, and asks for the next.
    pub(super) fn refuse_repair(&mut self, group_id: GroupId) {
        self.abandon_download(group_id);
        if let Some(damage) = self.damage.get_mut(group_id) {
            damage.repair.record_refusal();
            self.events.push_back(Event::RepairNeeded { group_id });
        }
    }

    pub(super) fn apply_repair(&mut self, group_id: GroupId, first_index: LogIndex, compacted_index: LogIndex) {
        let Ok(log) = self.replicas.get_log_mut(group_id) else { return };
        let (Some(staged), layout) = (log.stored.staged.take(), &log.stored.layout) else { return };
        let received = &staged.layout;
        if received.reference_index > layout.last_index {
            // The peer dropped records for later ones that are not in the segments here yet.
            return self.request_checkpoint();
        }
        let end = layout.segments.partition_point(|segment| segment.first_index <= received.last_index);
        let positions = layout.find_segment_after(first_index.get_previous()).min(end)..end;
        let is_inside =
            |segment: &Segment| segment.first_index >= first_index && segment.last_index <= received.last_index;
        if layout.compacted_index != compacted_index
            || layout.dropped_tombstone_index > received.last_index
            || layout.losses.affects(first_index..=received.last_index, first_index == LogIndex(1))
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
        self.watch_replica(group_id);
    }
}
