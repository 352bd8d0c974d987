//! Starts and ends downloads, sends their requests, and checks the replies.

use std::sync::Arc;

use twinlog_consensus::{GroupId, LogIndex, NodeId};

use super::chunk::Chunk;
use super::downloads::{Download, Goal};
use super::message::{ChunkRequest, ChunkScope};
use super::sender::get_generation;
use crate::disk::manifest::StagedData;
use crate::disk::splice::RepairMethod;
use crate::{Event, Storage};

impl Storage {
    /// Replaces the group's download by one that continues `staged` up to `last_index`.
    pub(super) fn start_download(
        &mut self,
        group_id: GroupId,
        peer: NodeId,
        goal: Goal,
        staged: StagedData,
        last_index: LogIndex,
    ) {
        self.abandon_download(group_id);
        let is_exclusive =
            matches!(goal, Goal::Snapshot { .. }) && self.get_log(group_id).is_some_and(|log| self.has_shortage(log));
        let Ok(log) = self.replicas.get_log_mut(group_id) else { return };
        let request = ChunkRequest {
            download_id: self.transfers.allocate_id(),
            first_index: staged.layout.last_index.get_next(),
            last_index,
            last_epoch: log.get_summary().get_epoch(last_index).filter(|_| last_index <= log.get_applied_index()),
        };
        log.stored.staged = Some(Arc::new(staged));
        self.transfers.downloads.insert(group_id, Download::new(peer, goal, request), is_exclusive);
        self.needs_poll = true;
        if request.first_index > last_index {
            self.finish_download(group_id);
        }
    }

    /// Acts on a download whose last chunk is staged.
    pub(super) fn finish_download(&mut self, group_id: GroupId) {
        let Some(Download { peer, goal: Goal::Snapshot { offer, .. }, .. }) = self.transfers.downloads.get(group_id)
        else {
            return self.schedule_replacement(group_id);
        };
        let (summary, context) = (offer.summary.clone(), offer.context.clone());
        self.events.push_back(Event::SnapshotStaged { group_id, peer: *peer, summary, context });
    }

    /// Ends the group's download and tells its sender. The staged data stays, for a later transfer to continue.
    pub(super) fn abandon_download(&mut self, group_id: GroupId) {
        // The owner must not decide on a snapshot that is no longer the staged one.
        self.events
            .retain(|event| !matches!(event, Event::SnapshotStaged { group_id: staged, .. } if *staged == group_id));
        if let Some(download) = self.transfers.downloads.remove(group_id)
            && let Some(transfer_id) = download.get_transfer_id()
        {
            self.refuse_offer(group_id, download.peer, transfer_id);
        }
    }

    pub(super) fn fail_download(&mut self, group_id: GroupId, cause: &str) {
        if let Some(download) = self.transfers.downloads.get(group_id) {
            // A repair is repeated at every tick, and its damage has been logged.
            if matches!(download.goal, Goal::Snapshot { .. }) {
                tracing::warn!(%group_id, peer = %download.peer, cause, "the download of a snapshot failed");
            } else {
                tracing::debug!(%group_id, peer = %download.peer, cause, "the download of a repair failed");
            }
        }
        self.abandon_download(group_id);
    }

    /// Ends a download that its sender cannot serve.
    fn reject_download(&mut self, group_id: GroupId, cause: &str) {
        let download = self.transfers.downloads.get(group_id);
        let is_repair = download.is_some_and(|download| matches!(download.goal, Goal::Repair { .. }));
        self.fail_download(group_id, cause);
        if is_repair {
            self.refuse_repair(group_id);
        }
    }

    pub(super) fn handle_unavailable_chunk(&mut self, group_id: GroupId, peer: NodeId, request: ChunkRequest) {
        let Some(download) = self.transfers.downloads.find_requester(group_id, peer, request) else { return };
        if matches!(download.goal, Goal::LostRange) {
            return self.skip_lost_range(group_id);
        }
        // A peer that is behind or damaged may have a part of a segment.
        let is_one_segment = self.damage.get(group_id).is_some_and(|damage| damage.repair.has_requested_one_segment());
        if !is_one_segment || !self.transfers.downloads.request_available_part(group_id) {
            self.reject_download(group_id, "the sender cannot read a requested chunk");
        }
    }

    pub(super) fn handle_chunk(&mut self, group_id: GroupId, peer: NodeId, chunk: Chunk) {
        let (header, request) = (chunk.header, chunk.header.request);
        let Ok(log) = self.replicas.get_log(group_id) else { return };
        let Some(download) = self.transfers.downloads.find_requester(group_id, peer, request) else { return };
        let is_own_generation = header.generation == get_generation(log);
        match download.goal {
            Goal::LostRange if is_own_generation => return self.handle_lost_range_chunk(group_id, peer, &chunk),
            Goal::LostRange => return self.skip_lost_range(group_id),
            Goal::Snapshot { .. } | Goal::Repair { .. } => {}
        }
        let Some(staged) = &log.stored.staged else { return };
        let is_compacted = request.first_index <= header.prefix.compacted_index;
        let mut is_valid = (request.first_index..=request.last_index).contains(&header.last_index)
            && is_compacted == chunk.is_compacted();
        if let Goal::Repair { first_index, .. } = &mut download.goal {
            is_valid &= is_own_generation && (!chunk.is_partial || staged.layout.has_losses());
            if download.scope == ChunkScope::Available {
                download.request.last_index = request.last_index;
                // The received entries have no gap, so only the first chunk may start later.
                if download.request.first_index == *first_index {
                    *first_index = request.first_index;
                    download.request.first_index = request.first_index;
                }
                // Such a chunk is never marked as partial, although it can span a lost range that the sender has forgotten.
                is_valid &= log.get_state().get_expired_producer_count() == 0
                    || request.first_index > header.prefix.dropped_tombstone_index;
            }
        }
        is_valid &=
            (request.first_index, request.last_index) == (download.request.first_index, download.request.last_index);
        let needs_same_prefix =
            is_compacted || chunk.is_partial || staged.layout.get_last_lost_index() >= request.first_index;
        let is_same_prefix = download.prefix.get_or_insert(header.prefix).id == header.prefix.id;
        if !is_valid {
            // The sender's lost ranges matter only if they overlap the request, and then it narrows the next one.
            if !chunk.is_partial || !self.transfers.downloads.request_available_part(group_id) {
                self.reject_download(group_id, "a chunk does not match its request");
            }
        } else if is_compacted && matches!(download.goal, Goal::Repair { method: RepairMethod::Uncompacted, .. }) {
            self.start_range_repair(group_id, peer, RepairMethod::WholePrefix, request.first_index, request.last_index);
        } else if needs_same_prefix && !is_same_prefix {
            self.fail_download(group_id, "the sender has compacted, lost or repaired entries meanwhile");
        } else {
            self.counters.transfer_received_bytes += chunk.entries.len() as u64;
            self.transfers.downloads.push_chunk(group_id, chunk, &self.disk.config);
            self.enforce_space_limit(group_id);
        }
    }

    pub(super) fn tick_receiver(&mut self) {
        for group_id in self.transfers.downloads.advance_tick() {
            self.reject_download(group_id, "the sender is silent");
        }
        let is_blocked = !self.has_disk_space_for_chunks();
        if self.space.is_full() || is_blocked {
            for group_id in self.transfers.downloads.iterate_group_ids().collect::<Vec<_>>() {
                self.enforce_space_limit(group_id);
                if is_blocked {
                    self.free_space_for_repair(group_id);
                }
            }
        }
    }

    pub(super) fn send_chunk_requests(&mut self) {
        // A snapshot has its own, stricter limit. A repair must run on a full disk, because damage stops compaction.
        let may_request = !self.transfers.downloads.is_empty() && self.has_disk_space_for_chunks();
        while may_request
            && self.transfers.downloads.has_buffer_space(&self.disk.config)
            && let Some((group_id, peer, message)) = self.transfers.downloads.poll_request()
        {
            self.send_message(group_id, peer, &message);
        }
    }
}
