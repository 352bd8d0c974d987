//! Asks other replicas for the entries of lost ranges, and answers such requests.
//!
//! Unlike a repair, this takes any part that a replica has: it may be behind, or lack other blocks of the same range.
//! If such a part cannot be combined with the entries here, the log is refilled from its start. Until then this replica
//! is damaged, and the other one is neither overwritten nor removed.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use twinlog_consensus::{GroupId, LogIndex, NodeId};

use super::chunk::Chunk;
use super::downloads::{Download, Goal};
use super::message::{ChunkRequest, Message};
use crate::Storage;
use crate::disk::layout::losses::fill::{FoundEntries, SourceCompaction};
use crate::disk::splice::RepairMethod;

/// The ticks after which a node is asked again. It may have been repaired from a third one.
const REPEAT_TICK_COUNT: u32 = 4;
/// That interval doubles up to five minutes while refills from the node fail, because each holds its compaction.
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
}

/// One pass over the lost ranges, with one node.
struct Pass {
    peer: NodeId,
    next_index: LogIndex,
    /// Stays the same when a request is repeated, so that the answers on a slow link still count.
    download_id: Option<u64>,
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
        !self.sources.is_empty() && self.sources.iter().all(|node_id| !self.may_have_lost_entries(*node_id))
    }

    fn may_have_lost_entries(&self, node_id: NodeId) -> bool {
        self.found_entries.is_some() || self.results.get(&node_id).is_none_or(|result| result.has_lost_entries)
    }

    /// Starts a pass with `peer`, unless a pass is running or the last one with `peer` is recent.
    fn start_pass_if_due(&mut self, peer: NodeId) {
        let is_due = self.results.get(&peer).is_none_or(|result| result.age_tick_count >= result.repeat_tick_count);
        if is_due {
            self.pass.get_or_insert(Pass { peer, next_index: LogIndex(1), download_id: None });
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

    pub fn advance_tick(&mut self) {
        self.results.values_mut().for_each(|result| result.age_tick_count = result.age_tick_count.saturating_add(1));
    }

    pub fn get_found_entries(&self) -> Option<Arc<FoundEntries>> {
        self.found_entries.clone()
    }
}

impl Storage {
    /// Returns whether this replica has lost entries that the one on `node_id` is not known to lack too.
    pub fn may_have_lost_entries(&self, group_id: GroupId, node_id: NodeId) -> bool {
        let has_ranges = self.get_log(group_id).is_some_and(|log| !log.stored.layout.get_lost_ranges().is_empty());
        has_ranges && self.damage.get(group_id).is_none_or(|damage| damage.search.may_have_lost_entries(node_id))
    }

    pub(in crate::storage) fn needs_to_ask(&mut self, group_id: GroupId, node_id: NodeId) -> bool {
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
        if search.found_entries.take().is_none() || is_restored {
            return;
        }
        let Some(peer) = search.pass.as_ref().map(|pass| pass.peer) else { return };
        if search.results.get(&peer).is_none_or(|result| !result.has_lost_entries) {
            tracing::warn!(%group_id, %peer, "another replica has lost entries that only a refill of the log restores");
        }
        search.finish_pass(true);
        if self.transfers.downloads.get(group_id).is_none() {
            self.start_range_repair(group_id, peer, RepairMethod::WholePrefix, LogIndex(1), LogIndex(1));
        }
    }

    pub(super) fn advance_loss_search(&mut self, group_id: GroupId, sources: &[NodeId]) {
        let Some(search) = self.damage.get_mut(group_id).map(|damage| &mut damage.search) else { return };
        search.sources = sources.to_vec();
        search.pass.take_if(|pass| !sources.is_empty() && !sources.contains(&pass.peer));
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
        if search.found_entries.is_some() || self.transfers.downloads.get(group_id).is_some() {
            return;
        }
        let peer = pass.peer;
        let Some(range) = log.stored.layout.find_lost_range(pass.next_index) else {
            search.finish_pass(false);
            return self.watch_replica(group_id);
        };
        let first_index = range.first_index.max(pass.next_index);
        // Within one epoch, the other replica can tell that its entries are these even if it has only the first few.
        let summary = log.get_summary();
        let next_epoch_index = summary.get_runs().iter().map(|run| run.first_index).find(|index| *index > first_index);
        let last_index = next_epoch_index.map_or(range.last_index, |index| index.get_previous().min(range.last_index));
        let last_epoch = summary.get_epoch(last_index).filter(|epoch| summary.get_epoch(first_index) == Some(*epoch));
        let download_id = *pass.download_id.get_or_insert_with(|| self.transfers.allocate_id());
        let request = ChunkRequest { download_id, first_index, last_index, last_epoch };
        self.transfers.downloads.insert(group_id, Download::new(peer, Goal::LostRange, request), false);
        self.send_message(group_id, peer, &Message::RequestAvailableChunk(request));
        self.needs_poll = true;
    }

    /// Continues the pass after the requested entries, of which its node has none.
    pub(super) fn skip_lost_range(&mut self, group_id: GroupId) {
        let Some(Download { request, .. }) = self.transfers.downloads.remove(group_id) else { return };
        let pass = self.damage.get_mut(group_id).and_then(|damage| damage.search.pass.as_mut());
        // New losses restart the pass.
        if let Some(pass) = pass.filter(|pass| pass.download_id == Some(request.download_id)) {
            pass.next_index = request.last_index.get_next();
        }
        self.continue_pass(group_id);
    }

    /// Lets a job store the entries of `chunk`. If they cannot be used, the request times out and is repeated.
    pub(super) fn handle_lost_range_chunk(&mut self, group_id: GroupId, peer: NodeId, chunk: &Chunk) {
        let Ok(log) = self.replicas.get_log(group_id) else { return };
        let Some(damage) = self.damage.get_mut(group_id) else { return };
        let (header, prefix) = (chunk.header, chunk.header.prefix);
        let ChunkRequest { first_index, last_index, .. } = header.request;
        let mut entries = Vec::new();
        let is_in_request = (first_index..=last_index).contains(&header.last_index);
        if !is_in_request || chunk.is_partial || chunk.decode_entries(&mut entries).is_err() {
            tracing::warn!(%group_id, %peer, "a peer sent an invalid chunk of a lost range");
            return;
        }
        let compaction = (header.last_index <= prefix.compacted_index).then_some(SourceCompaction {
            reference_index: prefix.reference_index,
            dropped_tombstone_index: prefix.dropped_tombstone_index,
        });
        if compaction.is_some() && prefix.reference_index > log.get_checkpoint_index() {
            // The peer dropped records for later ones that are not in the segments here yet.
            return self.request_checkpoint();
        }
        // The next request repeats any entries that the peer has skipped.
        self.transfers.downloads.remove(group_id);
        let found = FoundEntries { indexes: first_index..=header.last_index, entries, compaction };
        tracing::debug!(%group_id, %peer, indexes = ?found.indexes, "another replica has lost entries");
        damage.search.found_entries = Some(Arc::new(found));
        self.request_compaction([group_id]);
    }
}
