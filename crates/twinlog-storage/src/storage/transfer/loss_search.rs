//! Asks other replicas for the entries of lost ranges, and answers such requests.
//!
//! Unlike a repair, this takes any part that a replica has: it may be behind, or lack other blocks of the same range.
//! If such a part cannot be combined with the entries here, the log is refilled from its start. Until then this replica
//! is damaged, and the other one is neither overwritten nor removed.

use std::collections::{BTreeMap, BTreeSet};
use std::{cmp::Reverse, sync::Arc};

use bytes::Bytes;
use twinlog_consensus::{GroupId, LogIndex, NodeId};

use super::MAX_SILENT_TICK_COUNT;
use super::message::{ChunkHeader, ChunkRequest, Message};
use super::receiver::decode_chunk_entries;
use super::sender::get_generation;
use crate::disk::losses::fill::{FoundEntries, SourceCompaction};
use crate::{GroupLog, Storage};

/// The ticks after which an unanswered request is repeated.
const TIMEOUT_TICK_COUNT: u32 = 4;
/// The ticks after which a node is asked again. It may have been repaired from a third one.
const REPEAT_TICK_COUNT: u32 = 4;
/// The ticks for which a node's answer holds that it lacks the entries too. A node that restores them presumes this
/// replica damaged for longer than that.
const MAX_ANSWER_TICK_COUNT: u32 = 10;
/// The interval between passes doubles up to five minutes while refills from the node fail, because each holds its compaction.
const MAX_REPEAT_TICK_COUNT: u32 = 600;

/// The search for the lost ranges of one replica.
#[derive(Default)]
pub(in crate::storage) struct LossSearch {
    /// The reachable nodes that may have a replica.
    sources: Vec<NodeId>,
    /// The result of the last pass with each node.
    results: BTreeMap<NodeId, PassResult>,
    pass: Option<Pass>,
    /// Entries that wait for a job to store them.
    found_entries: Option<Arc<FoundEntries>>,
    /// The ID of the last request for a loss report, and the last lost entry that its node is known to have.
    pub(super) report_request: Option<(u64, LogIndex)>,
}

/// One pass over the lost ranges, with one node.
struct Pass {
    peer: NodeId,
    next_index: LogIndex,
    /// The unanswered request, and the ticks since it was sent.
    request: Option<(ChunkRequest, u32)>,
    /// The ticks that `request` does not count, because its answer may have waited behind other messages.
    queued_tick_count: u32,
}

struct PassResult {
    /// True if the node has entries that this replica still lacks.
    has_lost_entries: bool,
    age_tick_count: u32,
    repeat_tick_count: u32,
}

impl LossSearch {
    /// Returns whether other replicas are reachable, and none has any of the lost entries.
    pub fn is_exhausted(&self) -> bool {
        let is_recent = |result: &PassResult| result.age_tick_count < MAX_ANSWER_TICK_COUNT;
        let lacks_entries = |node_id: &NodeId| {
            !self.may_have_lost_entries(*node_id) && self.results.get(node_id).is_some_and(is_recent)
        };
        !self.sources.is_empty() && self.sources.iter().all(lacks_entries)
    }

    fn may_have_lost_entries(&self, node_id: NodeId) -> bool {
        self.found_entries.is_some() || self.results.get(&node_id).is_none_or(|result| result.has_lost_entries)
    }

    /// Starts a pass with `peer`, unless a pass is running or the last one with `peer` is recent.
    fn start_pass_if_due(&mut self, peer: NodeId) {
        let is_due = self.results.get(&peer).is_none_or(|result| result.age_tick_count >= result.repeat_tick_count);
        if is_due {
            self.pass.get_or_insert(Pass { peer, next_index: LogIndex(1), request: None, queued_tick_count: 0 });
        }
    }

    fn finish_pass(&mut self, has_lost_entries: bool) {
        let Some(Pass { peer, .. }) = self.pass.take() else { return };
        let repeat_tick_count = match self.results.get(&peer) {
            Some(previous) if has_lost_entries => (2 * previous.repeat_tick_count).min(MAX_REPEAT_TICK_COUNT),
            _ => REPEAT_TICK_COUNT,
        };
        self.results.insert(peer, PassResult { has_lost_entries, age_tick_count: 0, repeat_tick_count });
    }

    pub fn advance_tick(&mut self, sending_node_ids: &BTreeSet<NodeId>) {
        self.results.values_mut().for_each(|result| result.age_tick_count = result.age_tick_count.saturating_add(1));
        if let Some(Pass { peer, request: Some((_, tick_count)), queued_tick_count, .. }) = &mut self.pass {
            if sending_node_ids.contains(peer) && *queued_tick_count < MAX_SILENT_TICK_COUNT {
                *queued_tick_count += 1;
            } else {
                *tick_count += 1;
            }
        }
    }

    pub fn get_found_entries(&self) -> Option<Arc<FoundEntries>> {
        self.found_entries.clone()
    }

    /// Returns the pass if `request` from `peer` answers its request. The answer can be for a part of it.
    fn get_answered_pass(&mut self, peer: NodeId, request: ChunkRequest) -> Option<(&mut Pass, ChunkRequest)> {
        let pass = self.pass.as_mut()?;
        let (sent, _) = pass.request?;
        (pass.peer == peer && sent.download_id == request.download_id).then_some((pass, sent))
    }
}

impl Storage {
    /// Returns whether the replica on `node_id` may have data that this one lacks, so that it must not be removed.
    /// It becomes a source of repairs for the next seconds.
    pub fn may_need_replica(&mut self, group_id: GroupId, node_id: NodeId) -> bool {
        if let Some(damage) = self.damage.get_mut(group_id) {
            damage.add_former_replica(node_id);
        }
        self.has_damaged_segments(group_id)
            || self.needs_to_ask(group_id, node_id)
            || self.has_unpublished_repair(group_id)
    }

    /// Drops the answers of an earlier process of `node_id`. The new one does not know whom that has refused.
    pub fn forget_loss_answers(&mut self, node_id: NodeId) {
        for group_id in self.damage.list_group_ids() {
            if let Some(damage) = self.damage.get_mut(group_id) {
                damage.search.results.remove(&node_id);
            }
        }
    }

    /// Returns whether this replica has lost entries that the one on `node_id` is not known to lack too.
    pub fn may_have_lost_entries(&self, group_id: GroupId, node_id: NodeId) -> bool {
        let has_ranges = self.get_log(group_id).is_some_and(|log| !log.stored.layout.losses.get_ranges().is_empty());
        has_ranges && self.damage.get(group_id).is_none_or(|damage| damage.search.may_have_lost_entries(node_id))
    }

    /// Returns the nodes that have answered that they lack this replica's lost entries too.
    pub fn list_exhausted_sources(&self, group_id: GroupId) -> impl Iterator<Item = NodeId> {
        self.damage.get(group_id).into_iter().flat_map(|damage| {
            damage.search.sources.iter().copied().filter(|node_id| !damage.search.may_have_lost_entries(*node_id))
        })
    }

    pub(super) fn needs_to_ask(&mut self, group_id: GroupId, node_id: NodeId) -> bool {
        let needs_to_ask = self.may_have_lost_entries(group_id, node_id);
        if needs_to_ask && let Some(damage) = self.damage.get_mut(group_id) {
            damage.search.start_pass_if_due(node_id);
            self.continue_pass(group_id);
        }
        needs_to_ask
    }

    /// Continues the pass if the found entries have been restored. Otherwise starts a refill from their node.
    pub(in crate::storage) fn finish_found_entries(&mut self, group_id: GroupId, is_restored: bool) {
        let Some(search) = self.damage.get_mut(group_id).map(|damage| &mut damage.search) else { return };
        let Some(found) = search.found_entries.take().filter(|_| !is_restored) else { return };
        let Some(peer) = search.pass.as_ref().map(|pass| pass.peer) else { return };
        let is_first_attempt = search.results.get(&peer).is_none_or(|result| !result.has_lost_entries);
        if is_first_attempt {
            tracing::warn!(%group_id, %peer, "another replica has lost entries that only a refill of the log restores");
        }
        search.finish_pass(true);
        if self.transfers.receiver.get_download(group_id).is_none() {
            self.start_refill(group_id, peer, *found.indexes.end(), is_first_attempt);
        }
    }

    pub(super) fn advance_loss_search(&mut self, group_id: GroupId, sources: &[NodeId]) {
        let Some(search) = self.damage.get_mut(group_id).map(|damage| &mut damage.search) else { return };
        search.sources = sources.to_vec();
        // A silent node must not keep the others from being asked.
        search.pass.take_if(|pass| {
            !sources.contains(&pass.peer) && pass.request.is_some_and(|(_, ticks)| ticks >= TIMEOUT_TICK_COUNT)
        });
        // A node that returns may have other data than before.
        search.results.retain(|node_id, _| sources.contains(node_id));
        let mut node_ids = sources.to_vec();
        node_ids.sort_by_key(|node_id| search.results.get(node_id).map(|result| Reverse(result.age_tick_count)));
        node_ids.into_iter().for_each(|node_id| search.start_pass_if_due(node_id));
        self.continue_pass(group_id);
    }

    /// Sends the next request of the pass if one is due, or ends the pass.
    fn continue_pass(&mut self, group_id: GroupId) {
        let Ok(log) = self.replicas.get_log(group_id) else { return };
        let Some(search) = self.damage.get_mut(group_id).map(|damage| &mut damage.search) else { return };
        let Some(pass) = &mut search.pass else { return };
        if search.found_entries.is_some() || pass.request.is_some_and(|(_, ticks)| ticks < TIMEOUT_TICK_COUNT) {
            return;
        }
        let peer = pass.peer;
        let Some(range) = log.stored.layout.losses.find_range_from_index(pass.next_index) else {
            search.finish_pass(false);
            return;
        };
        let first_index = range.first_index.max(pass.next_index);
        // Within one epoch, the other replica can tell that its entries are these even if it has only the first few.
        let summary = log.get_summary();
        let next_epoch_index = summary.get_runs().iter().map(|run| run.first_index).find(|index| *index > first_index);
        let last_index = next_epoch_index.map_or(range.last_index, |index| index.get_previous().min(range.last_index));
        let last_epoch = summary.get_epoch(last_index).filter(|epoch| summary.get_epoch(first_index) == Some(*epoch));
        let download_id = pass.request.map_or_else(|| self.transfers.allocate_id(), |(sent, _)| sent.download_id);
        let request = ChunkRequest { download_id, first_index, last_index, last_epoch };
        (pass.request, pass.queued_tick_count) = (Some((request, 0)), 0);
        self.send_message(group_id, peer, &Message::RequestAvailableChunk(request));
        self.needs_poll = true;
    }

    /// Returns false if the refusal answers no request of the search.
    pub(super) fn handle_search_refusal(&mut self, group_id: GroupId, peer: NodeId, request: ChunkRequest) -> bool {
        let Some(damage) = self.damage.get_mut(group_id) else { return false };
        let Some((pass, sent)) = damage.search.get_answered_pass(peer, request) else { return false };
        (pass.next_index, pass.request) = (sent.last_index.get_next(), None);
        self.continue_pass(group_id);
        true
    }

    /// Returns false if the chunk answers no request of the search. An invalid one is requested again.
    pub(super) fn handle_search_chunk(
        &mut self,
        group_id: GroupId,
        peer: NodeId,
        header: ChunkHeader,
        bytes: &Bytes,
    ) -> bool {
        let Ok(log) = self.replicas.get_log(group_id) else { return false };
        let Some(damage) = self.damage.get_mut(group_id) else { return false };
        let Some((pass, sent)) = damage.search.get_answered_pass(peer, header.request) else { return false };
        let (first_index, prefix) = (header.request.first_index, header.prefix);
        if header.generation != get_generation(log) {
            return self.handle_search_refusal(group_id, peer, sent);
        }
        let mut entries = Vec::new();
        let is_in_request = [sent.first_index, first_index, header.last_index, sent.last_index].is_sorted();
        if !is_in_request || decode_chunk_entries(header, bytes, &mut entries).is_err() {
            tracing::warn!(%group_id, %peer, "a peer sent an invalid chunk of a lost range");
            return true;
        }
        let compaction = (header.last_index <= prefix.compacted_index).then_some(SourceCompaction {
            reference_index: prefix.reference_index,
            dropped_tombstone_index: prefix.dropped_tombstone_index,
        });
        if compaction.is_some() && prefix.reference_index > log.get_checkpoint_index() {
            // The peer dropped records for later ones that are not in the segments here yet.
            self.request_checkpoint();
            return true;
        }
        // The next request repeats any entries that the peer has skipped.
        pass.request = None;
        let found = FoundEntries { indexes: first_index..=header.last_index, entries, compaction };
        tracing::debug!(%group_id, %peer, indexes = ?found.indexes, "another replica has lost entries");
        damage.search.found_entries = Some(Arc::new(found));
        self.compaction.add_candidates([group_id]);
        true
    }
}

/// Returns the last index up to the end of `request` that `log` knows to be committed.
pub(super) fn find_last_committed_index(log: &GroupLog, request: ChunkRequest) -> LogIndex {
    let summary = log.get_summary();
    let mut last_index = request.last_index.min(log.get_applied_index());
    if let Some(epoch) = request.last_epoch {
        // Entries with the epoch and the index of committed ones are those.
        let later_runs = summary.get_runs().iter().filter(|run| run.epoch > epoch);
        let epoch_end = later_runs.map(|run| run.first_index.get_previous()).next().unwrap_or(log.get_last_index());
        let candidate_index = epoch_end.min(request.last_index);
        if summary.get_epoch(candidate_index) == Some(epoch) {
            last_index = last_index.max(candidate_index);
        }
    }
    last_index
}

/// Returns the first part of `request` that `log` has and knows to be committed.
pub(super) fn narrow_request(log: &GroupLog, request: ChunkRequest) -> Option<ChunkRequest> {
    let (summary, layout, last_index) =
        (log.get_summary(), &log.stored.layout, find_last_committed_index(log, request));
    let mut gaps: Vec<_> =
        layout.losses.get_ranges().iter().map(|range| (range.first_index, range.last_index)).collect();
    let stored_part = find_first_part(request.first_index, last_index, &gaps)?;
    // A damaged segment may have intact blocks, so a request for nothing else waits for its salvage.
    let damaged_segments = layout.find_damaged_segments().map(|position| &layout.segments[position]);
    gaps.extend(damaged_segments.map(|segment| (segment.first_index, segment.last_index)));
    gaps.sort_unstable();
    let (first_index, last_index) = find_first_part(request.first_index, last_index, &gaps).unwrap_or(stored_part);
    Some(ChunkRequest { first_index, last_index, last_epoch: summary.get_epoch(last_index), ..request })
}

/// Returns the first and the last index of the first part of a range that is outside the sorted `gaps`.
fn find_first_part(
    mut first_index: LogIndex,
    mut last_index: LogIndex,
    gaps: &[(LogIndex, LogIndex)],
) -> Option<(LogIndex, LogIndex)> {
    for &(gap_start, gap_end) in gaps {
        if (gap_start..=gap_end).contains(&first_index) {
            first_index = gap_end.get_next();
        } else if gap_start > first_index {
            last_index = last_index.min(gap_start.get_previous());
        }
    }
    (first_index <= last_index).then_some((first_index, last_index))
}
