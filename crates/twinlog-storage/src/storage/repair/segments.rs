//! Replaces corrupt segments by the same entries from another replica.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use twinlog_consensus::{GroupId, LogIndex, NodeId};

use super::{RepairManager, has_corrupt_segments};
use crate::Event;
use crate::disk::data_file::Extent;
use crate::disk::layout::Layout;
use crate::disk::manifest::StagedData;
use crate::disk::read_retry::LossPolicy;
use crate::disk::rewrite::splice::{RepairMethod, Replacement, get_min_prefix_index};
use crate::disk::segment::Segment;
use crate::storage::context::Context;
use crate::storage::space::SpaceClass;
use crate::storage::state_sync::fetcher::{Goal, RangeFetcher};
use crate::storage::state_sync::message::ChunkScope;

/// A repair has failed once every corrupt segment has been rejected this many times, and twice by each source.
const MIN_FAILED_ROUND_COUNT: u32 = 3;
/// The pause between two rounds grows by one tick each time, up to this.
const MAX_PAUSE_TICK_COUNT: u32 = 20;
/// A repair has also failed after this many ticks without a source, or five minutes. Corruption stops a group's compaction.
const MAX_SOURCELESS_TICK_COUNT: u32 = 600;
/// The pause after a salvage that has ended at an I/O error, or ten seconds.
const SALVAGE_PAUSE_TICK_COUNT: u32 = 20;
/// The pause of the salvage after a source's I/O error, which is longer than that between two rounds.
const SOURCE_ERROR_PAUSE_TICK_COUNT: u32 = 3 * MAX_PAUSE_TICK_COUNT;
/// I/O errors here or at a source count as an outage in the first five minutes of a repair, and then as bad sectors.
const MAX_OUTAGE_TICK_COUNT: u32 = 600;
/// After this many failed salvages, or five minutes, one gives up the blocks whose errors persist.
const MAX_FAILED_SALVAGE_COUNT: u32 = 30;
/// Bounds the data that is staged beside the corrupt segments.
const MAX_SEGMENTS_PER_REQUEST: usize = 64;

/// How the repair of the corrupt segments of one replica has gone.
#[derive(Default)]
pub(super) struct SegmentRepair {
    /// The segments that were rejected in this round, each by itself.
    rejected_extents: BTreeSet<Extent>,
    /// The segments of the running download.
    requested_extents: Vec<Extent>,
    /// How often the number of segments in one request has been halved, because a source had only some of them, or
    /// the disk had no space for all.
    halving_count: u32,
    failed_round_count: u32,
    /// The failed rounds in which only holders were reachable. An absent replica may still have the entries.
    holder_round_count: u32,
    has_replica_source: bool,
    pause_tick_count: u32,
    source_count: u32,
    /// The downloads that have ended because their source was silent. Each makes the next source take over.
    timeout_count: u32,
    /// Set from such a timeout until a source answers. That time counts as one without a source.
    is_source_silent: bool,
    sourceless_tick_count: u32,
    age_tick_count: u32,
    failed_salvage_count: u32,
    salvage_pause_tick_count: u32,
    source_error_pause_tick_count: u32,
    /// The sources that have caused that pause, each with the rounds that it has rejected since its last I/O error.
    unreadable_sources: BTreeMap<NodeId, u32>,
    /// The source of the last request.
    requested_node_id: Option<NodeId>,
    /// Set once a salvage would not have known the lost keys. It is repeated only after sources have rejected.
    pub needs_source: bool,
    /// Set once a salvage would have given up a whole segment, whose file may return or have intact blocks. It is
    /// repeated only after sources have rejected, or on a full disk.
    pub has_unreadable_segment: bool,
    /// Set once a segment has failed a check, and not only a read.
    pub has_corruption: bool,
    /// Set once all segments have been searched for further bad sectors.
    pub has_searched_segments: bool,
    /// Set once the disk had no space for a second compacted prefix.
    lacks_space_for_prefix: bool,
}

impl SegmentRepair {
    /// Lets every source be asked again, for a segment that was not known to be corrupt.
    pub fn restart_rounds(&mut self) {
        (self.failed_round_count, self.holder_round_count, self.failed_salvage_count) = (0, 0, 0);
    }

    pub fn has_requested_one_segment(&self) -> bool {
        self.requested_extents.len() == 1
    }

    pub fn advance_tick(&mut self) {
        self.pause_tick_count = self.pause_tick_count.saturating_sub(1);
        self.salvage_pause_tick_count = self.salvage_pause_tick_count.saturating_sub(1);
        self.source_error_pause_tick_count = self.source_error_pause_tick_count.saturating_sub(1);
        self.sourceless_tick_count += 1;
        self.age_tick_count += 1;
    }

    /// Records that a source has not answered. Unlike a refusal, that does not show that it lacks the entries.
    pub fn record_timeout(&mut self) {
        self.timeout_count += 1;
        self.is_source_silent = true;
    }

    pub fn record_answer(&mut self) {
        self.is_source_silent = false;
    }

    /// Records that `source` has rejected because of an I/O error, so that it may still have the entries.
    pub fn postpone_salvage(&mut self, source: NodeId) {
        if self.age_tick_count < MAX_OUTAGE_TICK_COUNT {
            self.source_error_pause_tick_count = SOURCE_ERROR_PAUSE_TICK_COUNT;
            self.unreadable_sources.insert(source, 0);
        }
    }

    /// Returns whether a source had a recent I/O error, and has not rejected enough whole rounds without one since.
    fn is_salvage_postponed(&self) -> bool {
        self.source_error_pause_tick_count > 0
            && self.unreadable_sources.values().any(|round_count| *round_count <= MIN_FAILED_ROUND_COUNT)
    }

    /// Returns whether a salvage may give up data that is possibly intact. Without a source it only lets compaction run.
    pub fn may_lose_intact_data(&self, is_disk_full: bool) -> bool {
        self.is_rejected() || is_disk_full
    }

    /// Returns what a salvage may give up, if one is due.
    pub fn select_loss_policy(&self, layout: &Layout, is_disk_full: bool) -> Option<LossPolicy> {
        let may_lose_intact_data = self.may_lose_intact_data(is_disk_full);
        if self.has_unreadable_segment && !may_lose_intact_data {
            return None;
        }
        let have_errors_lasted = may_lose_intact_data && self.failed_salvage_count >= MAX_FAILED_SALVAGE_COUNT;
        let policy = if have_errors_lasted { LossPolicy::CorruptOrPersistent } else { LossPolicy::CorruptOnly };
        (self.has_failed(layout) && self.salvage_pause_tick_count == 0 && !self.is_salvage_postponed())
            .then_some(policy)
    }

    /// Records that a salvage has ended at an I/O error. If that error was not persistent, the count starts again.
    pub fn record_failed_salvage(&mut self, policy: LossPolicy) {
        self.failed_salvage_count = if policy == LossPolicy::CorruptOnly { self.failed_salvage_count + 1 } else { 0 };
        self.salvage_pause_tick_count = SALVAGE_PAUSE_TICK_COUNT;
    }

    /// Returns whether waiting longer for a repair would keep the rest of the replica from being copied or compacted.
    fn has_failed(&self, layout: &Layout) -> bool {
        let has_timed_out = self.sourceless_tick_count >= MAX_SOURCELESS_TICK_COUNT;
        self.is_rejected() || (has_timed_out && layout.is_indexed() && !self.needs_source)
    }

    /// Returns whether every source has rejected every corrupt segment.
    pub fn is_rejected(&self) -> bool {
        self.failed_round_count - self.holder_round_count >= MIN_FAILED_ROUND_COUNT.max(2 * self.source_count)
    }

    /// Returns whether the round requests only the corrupt segments, which needs a scan of the prefix for each request.
    fn uses_index(&self, layout: &Layout) -> bool {
        // Replacing lost ranges would drop the index, which a salvage of the other corrupt segments needs.
        layout.is_indexed()
            && (self.failed_round_count >= self.source_count
                || self.lacks_space_for_prefix
                || !layout.losses.is_empty())
    }

    /// Selects the next adjacent segments to request. Ends the round if there are none.
    fn select_segments<'a>(&mut self, layout: &'a Layout) -> &'a [Segment] {
        let is_due = |segment: &Segment| {
            layout.corrupt_extents.contains(&segment.extent) && !self.rejected_extents.contains(&segment.extent)
        };
        let Some(start) = layout.segments.iter().position(is_due) else {
            self.rejected_extents.clear();
            self.failed_round_count += 1;
            self.holder_round_count += u32::from(!self.has_replica_source);
            if let Some(node_id) = self.requested_node_id {
                self.unreadable_sources.entry(node_id).and_modify(|round_count| *round_count += 1);
            }
            let ignored_round_count = if self.has_replica_source { self.holder_round_count } else { 0 };
            self.pause_tick_count = (self.failed_round_count - ignored_round_count).min(MAX_PAUSE_TICK_COUNT);
            return &[];
        };
        let candidates = &layout.segments[start..];
        let is_compacted = candidates[0].last_index <= layout.compacted_index;
        let count = if is_compacted && self.halving_count == 0 && !self.uses_index(layout) {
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

    fn record_rejection(&mut self) {
        self.record_answer();
        match self.requested_extents[..] {
            [extent] => drop(self.rejected_extents.insert(extent)),
            _ => self.halving_count = (self.halving_count + 1).min(MAX_SEGMENTS_PER_REQUEST.ilog2()),
        }
    }
}

impl RepairManager {
    pub fn start_repair(
        &mut self,
        context: &mut Context,
        fetcher: &mut RangeFetcher,
        group_id: GroupId,
        sources: &[NodeId],
    ) {
        let Some((sources, has_replica_source)) =
            self.groups.get(&group_id).map(|corruption| corruption.list_sources(sources))
        else {
            return;
        };
        self.advance_loss_search(context, fetcher, group_id, &sources, has_replica_source);
        let Some(repair) = self.groups.get_mut(&group_id).map(|corruption| &mut corruption.repair) else { return };
        let Ok(log) = context.replicas.get_log(group_id) else { return };
        if !log.stored.layout.has_corrupt_segments() || sources.is_empty() {
            return;
        }
        if has_replica_source && !repair.is_source_silent {
            repair.sourceless_tick_count = 0;
        }
        (repair.source_count, repair.has_replica_source) = (sources.len() as u32, has_replica_source);
        let is_busy = fetcher.get_download(group_id).is_some_and(|download| {
            sources.contains(&download.peer) || download.is_staged() || matches!(download.goal, Goal::Snapshot { .. })
        });
        if is_busy || repair.pause_tick_count > 0 {
            return;
        }
        let layout = &log.stored.layout;
        let segments = repair.select_segments(layout);
        let (Some(first), Some(last)) = (segments.first(), segments.last()) else {
            context.requests.add_rewrite_candidates([group_id]);
            context.timers.request_poll();
            return;
        };
        let peer = sources[(repair.failed_round_count + repair.timeout_count) as usize % sources.len()];
        repair.requested_node_id = Some(peer);
        let method = if repair.uses_index(layout) {
            RepairMethod::FilterByIndex
        } else if first.first_index <= layout.compacted_index {
            RepairMethod::WholePrefix
        } else {
            RepairMethod::Uncompacted
        };
        self.start_range_repair(context, fetcher, group_id, peer, method, first.first_index..=last.last_index);
    }

    /// Requests no more than `method` needs to replace the range, because a peer that is behind may not have more.
    pub(super) fn start_range_repair(
        &mut self,
        context: &mut Context,
        fetcher: &mut RangeFetcher,
        group_id: GroupId,
        peer: NodeId,
        method: RepairMethod,
        indexes: RangeInclusive<LogIndex>,
    ) {
        let (mut first_index, mut last_index) = indexes.into_inner();
        let Some(log) = context.get_log(group_id) else { return };
        let layout = &log.stored.layout;
        if method == RepairMethod::WholePrefix {
            first_index = LogIndex(1);
            last_index = last_index.max(get_min_prefix_index(layout));
            // A corrupt segment cannot be split.
            if let Some(segment) = layout.segments.get(layout.find_segment_after(last_index))
                && segment.first_index <= last_index
                && layout.corrupt_extents.contains(&segment.extent)
            {
                last_index = segment.last_index;
            }
        }
        if !method.is_applicable(layout, first_index, last_index) {
            self.reject_repair(context, fetcher, group_id);
            return;
        }
        let staged = StagedData {
            layout: Layout { last_index: first_index.get_previous(), ..Layout::default() },
            ..StagedData::default()
        };
        let accepts_part =
            self.groups.get(&group_id).is_some_and(|corruption| corruption.repair.has_requested_one_segment());
        let goal = Goal::Repair { method, first_index, scope: ChunkScope::Whole, accepts_part };
        fetcher.start_download(context, group_id, peer, goal, staged, last_index);
    }

    /// Ends the repair of the selected segments, which their source cannot provide, and asks for the next.
    pub(super) fn reject_repair(&mut self, context: &mut Context, fetcher: &mut RangeFetcher, group_id: GroupId) {
        fetcher.abandon_download(context, group_id);
        if let Some(corruption) = self.groups.get_mut(&group_id) {
            corruption.repair.record_rejection();
            context.events.push_back(Event::RepairNeeded { group_id });
        }
    }

    /// Ends a repair of I/O errors that would take the last free space. They may end, and a trim then needs that space.
    pub(super) fn enforce_repair_space_limit(
        &mut self,
        context: &mut Context,
        fetcher: &mut RangeFetcher,
        group_id: GroupId,
    ) {
        if fetcher.is_repairing(group_id)
            && has_corrupt_segments(context, group_id)
            && let Some(repair) = self.groups.get_mut(&group_id).map(|corruption| &mut corruption.repair)
            && (!repair.has_corruption && repair.age_tick_count < MAX_OUTAGE_TICK_COUNT)
            && !context.space.has_space(SpaceClass::Replacement, 0)
        {
            (repair.lacks_space_for_prefix, repair.pause_tick_count) = (true, MAX_PAUSE_TICK_COUNT);
            fetcher.discard_snapshot(context, group_id);
        }
    }

    /// Lets a repair continue although the disk has no space for its next chunk. No trim of its group can free that
    /// space, because corruption stops compaction.
    pub fn free_space_for_repair(&mut self, context: &mut Context, fetcher: &mut RangeFetcher, group_id: GroupId) {
        self.enforce_repair_space_limit(context, fetcher, group_id);
        let download = fetcher.get_download(group_id).filter(|download| !download.is_staged());
        let Some(&Goal::Repair { method, .. }) = download.map(|download| &download.goal) else { return };
        let layout = context.get_log(group_id).map(|log| &log.stored.layout);
        if method == RepairMethod::WholePrefix
            && layout.is_some_and(|layout| layout.is_indexed() && layout.has_corrupt_segments())
            && let Some(corruption) = self.groups.get_mut(&group_id)
        {
            corruption.repair.lacks_space_for_prefix = true;
            fetcher.discard_snapshot(context, group_id);
        } else if context.space.has_reserve() {
            context.space.release_reserve(context.disk.config.segment_bytes, u64::MAX);
        } else if let Some(corruption) = self.groups.get_mut(&group_id) {
            // The trim of another group needs the space that the staged chunks have taken from the reserve file.
            corruption.repair.pause_tick_count = MAX_PAUSE_TICK_COUNT;
            // That halves the request. If one segment does not fit, a salvage lets compaction run.
            corruption.repair.record_rejection();
            fetcher.discard_snapshot(context, group_id);
        }
    }

    /// Lets a job put the staged entries of a repair into the log.
    pub(super) fn schedule_replacement(
        &mut self,
        context: &mut Context,
        fetcher: &mut RangeFetcher,
        group_id: GroupId,
    ) {
        if fetcher.get_replacement(context, group_id).is_some() && self.groups.contains_key(&group_id) {
            context.requests.add_rewrite_candidates([group_id]);
            return;
        }
        // The peer dropped records for later ones that are not in the segments here yet.
        let goal = fetcher.get_download(group_id).map(|download| &download.goal);
        if matches!(goal, Some(Goal::Repair { method: RepairMethod::RecoverRows, .. })) {
            // Those were applied when the download started. Under load, a repeat would need later ones again.
            return context.request_checkpoint();
        }
        let Some(log) = context.get_log(group_id) else { return };
        if log.stored.staged.as_ref().is_some_and(|staged| staged.layout.reference_index > log.get_applied_index()) {
            // A leader with lost ranges sends those only after this replica has salvaged its segments.
            self.reject_repair(context, fetcher, group_id);
        }
        context.request_checkpoint();
        fetcher.discard_snapshot(context, group_id);
    }

    pub(super) fn finish_repair(
        &mut self,
        context: &mut Context,
        fetcher: &mut RangeFetcher,
        group_id: GroupId,
        planned: &Layout,
        replacement: &Arc<Replacement>,
        segments: Vec<Segment>,
    ) {
        // The staged files of an abandoned download may be deleted.
        if fetcher.get_replacement(context, group_id).as_ref() != Some(replacement) {
            return;
        }
        fetcher.discard_snapshot(context, group_id);
        if replacement.method != RepairMethod::WholePrefix && !replacement.overlaps_corrupt_segment(planned) {
            // The source had only the gap between two segments, so the same request would get no more.
            return self.reject_repair(context, fetcher, group_id);
        }
        if self.apply_repair(context, group_id, |layout| replacement.apply(segments, planned, layout)) {
            let (first_index, last_index) = (replacement.first_index, replacement.layout.last_index);
            tracing::info!(%group_id, %first_index, %last_index, "repaired entries from the peer");
            context.counters.repairs += 1;
        }
    }
}
