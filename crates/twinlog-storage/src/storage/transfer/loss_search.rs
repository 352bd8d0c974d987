//! Asks other replicas for the entries of lost ranges, and answers such requests.
//!
//! Unlike a repair, this takes any part that a replica has: it may be behind, or lack other blocks of the same range.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use twinlog_consensus::{GroupId, LogIndex, NodeId};

use super::message::{ChunkHeader, ChunkRequest, Message};
use super::receiver::decode_chunk_entries;
use super::sender::get_generation;
use crate::disk::losses::fill::{FoundEntries, SourceCompaction};
use crate::{Event, GroupLog, Storage};

/// The ticks after which an unanswered request is repeated.
const TIMEOUT_TICK_COUNT: u32 = 4;
/// The ticks after which a node is asked again. It may have been repaired from a third one.
const REPEAT_TICK_COUNT: u32 = 60;

/// The search for the lost ranges of one replica.
#[derive(Default)]
pub(in crate::storage) struct LossSearch {
    /// `None` until the owner of storage has named them.
    sources: Option<Vec<NodeId>>,
    /// The nodes that have been asked for every range, and the ticks since.
    asked_nodes: BTreeMap<NodeId, u32>,
    pass: Option<Pass>,
    /// Entries that wait for a job to store them.
    found_entries: Option<Arc<FoundEntries>>,
}

/// One pass over the lost ranges, with one node.
struct Pass {
    peer: NodeId,
    next_index: LogIndex,
    /// The unanswered request, and the ticks since it was sent.
    request: Option<(ChunkRequest, u32)>,
}

impl LossSearch {
    /// Returns whether no reachable replica has any of the lost entries.
    pub fn is_exhausted(&self) -> bool {
        let has_asked_all = self.sources.as_ref().is_some_and(|sources| sources.iter().all(|id| self.has_asked(*id)));
        has_asked_all && self.found_entries.is_none()
    }

    fn has_asked(&self, node_id: NodeId) -> bool {
        self.asked_nodes.contains_key(&node_id)
    }

    pub fn advance_tick(&mut self) {
        self.asked_nodes.values_mut().for_each(|tick_count| *tick_count = tick_count.saturating_add(1));
        if let Some(Pass { request: Some((_, tick_count)), .. }) = &mut self.pass {
            *tick_count += 1;
        }
    }

    pub fn get_found_entries(&self) -> Option<Arc<FoundEntries>> {
        self.found_entries.clone()
    }

    /// Continues the pass after the found entries have been stored or rejected.
    pub fn finish_found_entries(&mut self) {
        self.found_entries = None;
    }

    /// Returns the pass if `request` from `peer` answers its request. The answer can be for a part of it.
    fn get_answered_pass(&mut self, peer: NodeId, request: ChunkRequest) -> Option<(&mut Pass, ChunkRequest)> {
        let pass = self.pass.as_mut()?;
        let (sent, _) = pass.request?;
        (pass.peer == peer && sent.download_id == request.download_id).then_some((pass, sent))
    }
}

impl Storage {
    /// Returns whether the replica on `node_id` may have data that this one lacks, so that it must not be overwritten
    /// or removed. If it has not been asked for the lost ranges, that starts now.
    pub fn may_need_replica(&mut self, group_id: GroupId, node_id: NodeId) -> bool {
        self.damage.has_damaged_segments(group_id) || self.needs_to_ask(group_id, node_id)
    }

    pub(super) fn needs_to_ask(&mut self, group_id: GroupId, node_id: NodeId) -> bool {
        let has_ranges = self.get_log(group_id).is_some_and(|log| !log.stored.layout.losses.get_ranges().is_empty());
        let Some(search) = self.damage.get_mut(group_id).map(|damage| &mut damage.search) else { return false };
        if !has_ranges || (search.has_asked(node_id) && search.found_entries.is_none()) {
            return false;
        }
        search.pass.get_or_insert(Pass { peer: node_id, next_index: LogIndex(1), request: None });
        self.continue_pass(group_id);
        true
    }

    pub(super) fn advance_loss_search(&mut self, group_id: GroupId, sources: &[NodeId]) {
        let Some(search) = self.damage.get_mut(group_id).map(|damage| &mut damage.search) else { return };
        search.sources = Some(sources.to_vec());
        // A silent node must not keep the others from being asked.
        search.pass.take_if(|pass| {
            !sources.contains(&pass.peer) && pass.request.is_some_and(|(_, ticks)| ticks >= TIMEOUT_TICK_COUNT)
        });
        let get_age = |node_id: &NodeId| search.asked_nodes.get(node_id).copied().unwrap_or(u32::MAX);
        let oldest = sources.iter().rev().copied().max_by_key(get_age);
        if let Some(peer) = oldest.filter(|node_id| get_age(node_id) >= REPEAT_TICK_COUNT) {
            search.pass.get_or_insert(Pass { peer, next_index: LogIndex(1), request: None });
        }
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
            search.asked_nodes.insert(peer, 0);
            search.pass = None;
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
        pass.request = Some((request, 0));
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
        (pass.next_index, pass.request) = (header.last_index.get_next(), None);
        let found = FoundEntries { indexes: first_index..=header.last_index, entries, compaction };
        if found.find_range(&log.stored.layout).is_some() {
            tracing::info!(%group_id, %peer, indexes = ?found.indexes, "another replica has lost entries");
            damage.search.found_entries = Some(Arc::new(found));
            self.compaction.add_candidates([group_id]);
        } else {
            self.events.push_back(Event::RepairNeeded { group_id });
        }
        true
    }
}

/// Returns the first part of `request` that `log` has and knows to be committed.
pub(super) fn narrow_request(log: &GroupLog, request: ChunkRequest) -> Option<ChunkRequest> {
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
    let mut first_index = request.first_index;
    for range in log.stored.layout.losses.get_ranges() {
        if (range.first_index..=range.last_index).contains(&first_index) {
            first_index = range.last_index.get_next();
        } else if range.first_index > first_index {
            last_index = last_index.min(range.first_index.get_previous());
        }
    }
    let last_epoch = summary.get_epoch(last_index);
    (first_index <= last_index).then_some(ChunkRequest { first_index, last_index, last_epoch, ..request })
}
