//! Validates the answers to requests, and buffers their chunks.

use twinlog_consensus::{GroupId, NodeId};

use super::{Chunk, Download, FetchOutcome, Goal, RangeFetcher};
use crate::GroupLog;
use crate::disk::rewrite::splice::RepairMethod;
use crate::storage::context::Context;
use crate::storage::space::SpaceClass;
use crate::storage::state_sync::message::{ChunkRequest, ChunkScope};

impl RangeFetcher {
    /// Returns whether `request` is the group's unanswered one, which the sender may have narrowed.
    fn is_expected_reply(&self, group_id: GroupId, peer: NodeId, request: ChunkRequest) -> bool {
        self.get_download(group_id).is_some_and(|Download { peer: source, request: sent, .. }| {
            (*source, sent.download_id) == (peer, request.download_id)
                && [sent.first_index, request.first_index, request.last_index, sent.last_index].is_sorted()
        })
    }

    pub fn handle_chunk(
        &mut self,
        context: &mut Context,
        group_id: GroupId,
        peer: NodeId,
        chunk: Chunk,
    ) -> Option<FetchOutcome> {
        let (header, request) = (chunk.header, chunk.header.request);
        if !self.is_expected_reply(group_id, peer, request) {
            return self.handle_probe_chunk(context, group_id, peer, &chunk);
        }
        // The sender's lost ranges matter only if they overlap the request, and then it narrows the next one.
        if chunk.is_partial && self.request_available_part(group_id) {
            return Some(FetchOutcome::Answered);
        }
        let own_generation = context.get_log(group_id).and_then(GroupLog::get_generation);
        let has_expiries =
            context.get_log(group_id).is_some_and(|log| log.get_state().get_expired_producer_count() > 0);
        let staged = context.get_log(group_id).and_then(|log| log.stored.staged.as_ref());
        let expects_gap = staged.is_some_and(|staged| staged.layout.losses.get_last_index() >= request.first_index);
        self.end_request(group_id);
        let download = self.downloads.get_mut(&group_id)?;
        let is_compacted = request.first_index <= header.prefix.compacted_index;
        if let Goal::Repair { first_index, scope: ChunkScope::Available, .. } = &mut download.goal {
            (download.request.last_index, download.request.last_epoch) = (request.last_index, request.last_epoch);
            // The received entries have no gap, so only the first chunk may start later.
            if download.request.first_index == *first_index {
                *first_index = request.first_index;
                download.request.first_index = request.first_index;
            }
        }
        // A snapshot may have been extended since the request.
        let mut is_valid = request.first_index == download.request.first_index
            && (request.last_index == download.request.last_index || matches!(download.goal, Goal::Snapshot { .. }))
            && (request.first_index..=request.last_index).contains(&header.last_index)
            && is_compacted == chunk.is_compacted();
        if let Goal::Repair { method, scope, .. } = &download.goal {
            // Such a chunk is never marked as partial, although it can span a lost range that the sender has forgotten.
            let may_lack_expiries = has_expiries
                && *scope == ChunkScope::Available
                && request.first_index <= header.prefix.dropped_tombstone_index;
            let lacks_losses = chunk.is_partial && *method != RepairMethod::RecoverRows;
            is_valid &= header.generation == own_generation && !lacks_losses && !may_lack_expiries;
            if is_valid && is_compacted && *method == RepairMethod::Uncompacted {
                let ChunkRequest { first_index, last_index, .. } = request;
                return Some(FetchOutcome::Compacted { peer, first_index, last_index });
            }
        }
        let prefix = *download.prefix.get_or_insert(header.prefix);
        if !is_valid {
            return self.reject_download(context, group_id, "a chunk does not match its request");
        }
        if (is_compacted || chunk.is_partial || expects_gap) && prefix.id != header.prefix.id {
            self.fail_download(context, group_id, "the sender has compacted, lost or repaired entries meanwhile");
            return Some(FetchOutcome::Answered);
        }
        let byte_count = chunk.entries.len() as u64;
        download.chunks.push(chunk);
        download.reservations.push(context.space.reserve_without_limit(SpaceClass::Repair, byte_count));
        download.is_large |=
            matches!(download.goal, Goal::Snapshot { .. }) && byte_count >= context.disk.config.state_sync_chunk_bytes;
        (download.request.first_index, download.silent_tick_count) = (header.last_index.get_next(), 0);
        // Finishing one group after another restores second copies soonest, and keeps few buffers open.
        let queue = self.peers.entry(peer).or_default();
        let waiting = if download.is_large { &mut queue.waiting_large } else { &mut queue.waiting };
        waiting.push_front(group_id);
        self.buffered_group_ids.insert(group_id);
        context.counters.state_sync_received_bytes += byte_count;
        Some(FetchOutcome::Answered)
    }

    pub fn handle_unavailable_chunk(
        &mut self,
        context: &mut Context,
        group_id: GroupId,
        peer: NodeId,
        request: ChunkRequest,
    ) -> Option<FetchOutcome> {
        if !self.is_expected_reply(group_id, peer, request) {
            return self.handle_empty_probe(group_id, peer, request);
        }
        // A peer that is behind or corrupt may have a part of a segment.
        let accepts_part = matches!(self.downloads[&group_id].goal, Goal::Repair { accepts_part: true, .. });
        if accepts_part && self.request_available_part(group_id) {
            return None;
        }
        self.reject_download(context, group_id, "the sender cannot read a requested chunk")
    }

    /// Repeats the request of a repair for as much as the sender has. Returns false if the repair cannot use that.
    fn request_available_part(&mut self, group_id: GroupId) -> bool {
        let Some(Download { peer, goal, .. }) = self.downloads.get_mut(&group_id) else { return false };
        let Goal::Repair { method: RepairMethod::FilterByIndex, scope: scope @ ChunkScope::Whole, .. } = goal else {
            return false;
        };
        *scope = ChunkScope::Available;
        self.peers.entry(*peer).or_default().waiting.push_front(group_id);
        self.end_request(group_id);
        true
    }
}
