//! Requests the first part of a range that a peer has, and returns its entries without staging them.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use twinlog_consensus::{GroupId, LogIndex, NodeId};

use super::staging::decode_chunk;
use super::{Chunk, FetchOutcome, INITIAL_TIMEOUT_TICK_COUNT, RangeFetcher};
use crate::disk::layout::losses::fill::{FoundEntries, SourceCompaction};
use crate::storage::context::Context;
use crate::storage::state_sync::MAX_SILENT_TICK_COUNT;
use crate::storage::state_sync::message::{ChunkHeader, ChunkRequest, Message, send_message};

/// An unanswered request. A group has at most one.
pub(super) struct Probe {
    peer: NodeId,
    request: ChunkRequest,
    tick_count: u32,
    /// The ticks that `tick_count` omits, because the answer may have waited behind other messages.
    queued_tick_count: u32,
}

impl Probe {
    pub fn advance_tick(&mut self, sending_node_ids: &BTreeSet<NodeId>) {
        if sending_node_ids.contains(&self.peer) && self.queued_tick_count < MAX_SILENT_TICK_COUNT {
            self.queued_tick_count += 1;
        } else {
            self.tick_count = self.tick_count.saturating_add(1);
        }
    }
}

impl RangeFetcher {
    pub fn has_probe_timed_out(&self, group_id: GroupId) -> bool {
        self.probes.get(&group_id).is_some_and(|probe| probe.tick_count >= INITIAL_TIMEOUT_TICK_COUNT)
    }

    /// Ignores the answer to the group's probe.
    pub fn cancel_probe(&mut self, group_id: GroupId) {
        self.probes.remove(&group_id);
    }

    /// Asks `peer` for the start of `indexes`, unless the group's last probe is unanswered and has not timed out.
    pub fn ensure_probe(
        &mut self,
        context: &mut Context,
        group_id: GroupId,
        peer: NodeId,
        indexes: RangeInclusive<LogIndex>,
    ) {
        let download_id = match self.probes.get(&group_id) {
            Some(_) if !self.has_probe_timed_out(group_id) => return,
            Some(probe) => probe.request.download_id,
            None => context.allocate_state_sync_id(),
        };
        let Some(summary) = context.get_log(group_id).map(|log| log.get_summary()) else { return };
        let (first_index, last_index) = indexes.into_inner();
        // Within one epoch, the other replica can tell that its entries are these even if it has only the first few.
        let next_epoch_index = summary.get_runs().iter().map(|run| run.first_index).find(|index| *index > first_index);
        let last_index = next_epoch_index.map_or(last_index, |index| index.get_previous().min(last_index));
        let last_epoch = summary.get_epoch(last_index).filter(|epoch| summary.get_epoch(first_index) == Some(*epoch));
        let request = ChunkRequest { download_id, first_index, last_index, last_epoch };
        self.probes.insert(group_id, Probe { peer, request, tick_count: 0, queued_tick_count: 0 });
        send_message(context, group_id, peer, &Message::RequestAvailableChunk(request));
        context.timers.request_poll();
    }

    /// Returns the request of the probe that `request` from `peer` answers. The answer can be for a part of it.
    fn get_answered_probe(&self, group_id: GroupId, peer: NodeId, request: ChunkRequest) -> Option<ChunkRequest> {
        let probe = self.probes.get(&group_id)?;
        ((probe.peer, probe.request.download_id) == (peer, request.download_id)).then_some(probe.request)
    }

    pub(super) fn handle_empty_probe(
        &mut self,
        group_id: GroupId,
        peer: NodeId,
        request: ChunkRequest,
    ) -> Option<FetchOutcome> {
        let last_index = self.get_answered_probe(group_id, peer, request)?.last_index;
        self.cancel_probe(group_id);
        Some(FetchOutcome::ProbeEmpty { last_index })
    }

    /// A chunk that cannot be used leaves the probe unanswered, so it is requested again.
    pub(super) fn handle_probe_chunk(
        &mut self,
        context: &mut Context,
        group_id: GroupId,
        peer: NodeId,
        chunk: &Chunk,
    ) -> Option<FetchOutcome> {
        let ChunkHeader { request, last_index, prefix, generation, .. } = chunk.header;
        let sent = self.get_answered_probe(group_id, peer, request).filter(|_| !chunk.is_partial)?;
        let log = context.get_log(group_id)?;
        if generation != log.get_generation() {
            return self.handle_empty_probe(group_id, peer, sent);
        }
        let mut entries = Vec::new();
        let is_in_request = [sent.first_index, request.first_index, last_index, sent.last_index].is_sorted();
        if !is_in_request || decode_chunk(chunk, &mut entries).is_err() {
            tracing::warn!(%group_id, %peer, "a peer sent an invalid chunk of a lost range");
            return None;
        }
        let compaction = (last_index <= prefix.compacted_index).then_some(SourceCompaction {
            reference_index: prefix.reference_index,
            dropped_tombstone_index: prefix.dropped_tombstone_index,
        });
        if compaction.is_some() && prefix.reference_index > log.get_checkpoint_index() {
            // The peer dropped records for later ones that are not in the segments here yet.
            context.request_checkpoint();
            return None;
        }
        self.cancel_probe(group_id);
        let indexes = request.first_index..=last_index;
        tracing::debug!(%group_id, %peer, ?indexes, "another replica has lost entries");
        Some(FetchOutcome::ProbeFound(FoundEntries { indexes, entries, compaction }))
    }
}
