//! Starts and installs snapshots, and passes the messages of peers to the parts that they concern.

use bytes::Bytes;
use twinlog_consensus::{GroupId, LogIndex, LogSummary, NodeId};

use crate::disk::layout::losses::Losses;
use crate::orphans::entry_search::LostEntries;
use crate::storage::state_sync::fetcher::{Chunk, Goal};
use crate::storage::state_sync::message::{ChunkRequest, ChunkScope, Message};
use crate::storage::state_sync::sender::send_loss_report;
use crate::storage::state_sync::snapshots::{ValidOffer, enforce_space_limit};
use crate::{DecodeError, StateSyncProgress, Storage, StorageError, WriteSequence};

impl Storage {
    /// Starts or resumes sending the group's log to `peer`, which must have a replica. The snapshot ends at
    /// [`crate::GroupLog::get_applied_index`]. `snapshot_context` reaches the peer's [`crate::Event::SnapshotStaged`]. Replaces an
    /// earlier state sync of the group. Fails while `peer` may have lost entries, which the snapshot would overwrite.
    pub fn start_state_sync(
        &mut self,
        group_id: GroupId,
        peer: NodeId,
        snapshot_context: Bytes,
    ) -> Result<(), StorageError> {
        if self.repair.needs_to_ask(&mut self.context, &mut self.fetcher, group_id, peer) {
            let detail = format!("node {peer} is being asked for the lost entries");
            return Err(StorageError::Damaged { group_id, detail });
        }
        self.sender.offer_snapshot(&mut self.context, group_id, peer, snapshot_context)
    }

    /// Returns the state of the group's outgoing state sync, if one runs.
    pub fn find_outgoing_state_sync(&self, group_id: GroupId) -> Option<StateSyncProgress> {
        self.sender.find_progress(group_id)
    }

    /// Restarts the timeout of a state sync whose receiver has staged the snapshot, and so requests nothing.
    pub fn prolong_state_sync(&mut self, group_id: GroupId) {
        self.sender.prolong_state_sync(group_id);
    }

    /// Returns the fields of the group's last [`crate::Event::SnapshotStaged`], while that snapshot can be installed.
    pub fn find_staged_snapshot(&self, group_id: GroupId) -> Option<(NodeId, &LogSummary, &[u8])> {
        let download = self.fetcher.get_download(group_id).filter(|download| download.is_staged())?;
        let Goal::Snapshot { offer, .. } = &download.goal else { return None };
        Some((download.peer, &offer.summary, &offer.context))
    }

    /// Atomically replaces the whole log and the applied state with the staged snapshot, which must
    /// not end before the applied index. Keeps the hard state.
    pub fn install_snapshot(&mut self, group_id: GroupId) -> Result<WriteSequence, StorageError> {
        let sender = self.fetcher.get_download(group_id).map(|download| download.peer);
        let sequence =
            self.snapshots.install_snapshot(&mut self.context, &mut self.wal, &mut self.fetcher, group_id)?;
        self.sender.cancel_state_sync(&mut self.context, group_id);
        self.compactor.check_key_runs(&mut self.context, group_id);
        self.repair.watch_new_losses(&mut self.context, group_id);
        // The sender has the same lost ranges, and has asked this replica for them before its offer.
        if let Some(sender) = sender.filter(|_| self.get_lost_entries(group_id).is_some()) {
            self.repair.record_rejected_probe(group_id, sender);
        }
        Ok(sequence)
    }

    /// Keeps the trimmed entries of the groups in `backlogs` sendable for about two more seconds. Each has the index after
    /// which the entries must stay, and their size. The delay ends when the usable space falls below both the sum of the sizes
    /// and `tail_disk_percent` of the disk.
    pub fn delay_compaction(&mut self, backlogs: &[(GroupId, LogIndex, u64)]) {
        const DELAY_TICK_COUNT: u32 = 4;
        let (space, config) = (&self.context.space, &self.context.disk.config);
        let backlog_bytes: u64 = backlogs.iter().map(|(.., byte_count)| byte_count).sum();
        let min_usable_bytes = backlog_bytes.min(space.get_capacity_bytes() / 100 * config.tail_disk_percent);
        if u64::try_from(space.get_usable_bytes()).is_ok_and(|usable_bytes| usable_bytes > min_usable_bytes) {
            for &(group_id, index, _) in backlogs {
                self.context.trim_limits.hold_entries_after(group_id, index, DELAY_TICK_COUNT);
                self.context.timers.request_poll();
            }
        }
    }

    /// Reports that more bytes of a large message from `peer` have arrived, so that its other answers are not overdue.
    pub fn record_state_sync_progress(&mut self, peer: NodeId) {
        self.fetcher.record_progress(peer);
    }

    /// Handles a message that storage on `peer` sent. A malformed message is an error and changes nothing.
    pub fn handle_state_sync_message(&mut self, peer: NodeId, message: Bytes) -> Result<(), DecodeError> {
        self.context.timers.request_poll();
        let (version, group_id, message, entries) = Message::decode(&message)?;
        self.raise_format_version(version);
        if !entries.is_empty() {
            self.record_state_sync_progress(peer);
        }
        match message {
            Message::Offer(offer) => self.dispatch_offer(group_id, peer, ValidOffer::new(offer, Losses::default())?),
            Message::OfferWithLosses(offer, losses) => {
                self.dispatch_offer(group_id, peer, ValidOffer::new(offer, Losses::decode(&losses)?)?)
            }
            Message::Probe { state_sync_id } => {
                self.snapshots.handle_probe(&mut self.context, &mut self.fetcher, group_id, peer, state_sync_id)
            }
            Message::InProgress { state_sync_id } => self.sender.record_progress(group_id, peer, state_sync_id),
            Message::Ended { state_sync_id, installed_index } => {
                self.sender.handle_state_sync_end(&mut self.context, group_id, peer, state_sync_id, installed_index)
            }
            Message::RequestChunk(request) => self.sender.queue_request(group_id, peer, request, ChunkScope::Whole),
            Message::RequestAvailableChunk(request) => {
                self.sender.queue_request(group_id, peer, request, ChunkScope::Available)
            }
            Message::Chunk(header) => self.dispatch_chunk(group_id, peer, Chunk { header, entries, is_partial: false }),
            Message::PartialChunk(header) => {
                self.dispatch_chunk(group_id, peer, Chunk { header, entries, is_partial: true })
            }
            Message::ChunkUnavailable(request) => self.dispatch_rejection(group_id, peer, request),
            Message::ChunkUnreadable(request) => {
                self.repair.record_source_error(group_id, peer);
                self.dispatch_rejection(group_id, peer, request);
            }
            Message::RequestLossReport(request) => send_loss_report(&mut self.context, group_id, peer, request),
            Message::LossReport(report) => {
                self.repair.handle_loss_report(&mut self.context, &mut self.fetcher, group_id, peer, &report)?
            }
            Message::RequestGap(request) => {
                self.gap_server.handle_gap_request(&mut self.context, group_id, peer, request)
            }
            Message::GapEntries { request, checksum } => {
                self.reattachment.handle_gap_entries(&mut self.context, group_id, request, checksum, &entries)?;
                self.reattachment.record_answer(group_id, peer, request);
            }
            Message::GapUnavailable(request) => self.reattachment.record_answer(group_id, peer, request),
        }
        Ok(())
    }

    fn dispatch_offer(&mut self, group_id: GroupId, peer: NodeId, offer: ValidOffer) {
        if offer.losses.is_empty() && self.lacks_space() {
            self.reattachment.release_compacted_detached_entries(&mut self.context, group_id, &offer.offer);
        }
        let can_compact =
            self.context.get_log(group_id).is_some_and(|log| self.compactor.can_compact_group(&self.context, log));
        self.snapshots.handle_offer(&mut self.context, &mut self.fetcher, group_id, peer, offer, can_compact);
    }

    fn dispatch_chunk(&mut self, group_id: GroupId, peer: NodeId, chunk: Chunk) {
        if let Some(outcome) = self.fetcher.handle_chunk(&mut self.context, group_id, peer, chunk) {
            enforce_space_limit(&mut self.context, &mut self.fetcher, group_id);
            self.repair.handle_fetch_outcome(&mut self.context, &mut self.fetcher, group_id, outcome);
        }
    }

    fn dispatch_rejection(&mut self, group_id: GroupId, peer: NodeId, request: ChunkRequest) {
        if let Some(outcome) = self.fetcher.handle_unavailable_chunk(&mut self.context, group_id, peer, request) {
            self.repair.handle_fetch_outcome(&mut self.context, &mut self.fetcher, group_id, outcome);
        }
    }

    /// Ends the group's outgoing state sync, if any, without an event. The peer keeps what it has staged.
    pub fn cancel_state_sync(&mut self, group_id: GroupId) {
        self.sender.cancel_state_sync(&mut self.context, group_id);
    }

    /// Drops whatever is staged for the group.
    pub fn discard_snapshot(&mut self, group_id: GroupId) {
        self.fetcher.discard_snapshot(&mut self.context, group_id);
    }

    /// Returns whether the last attempt to receive the group's snapshot has ended for lack of space.
    pub fn lacks_space_for_snapshot(&self, group_id: GroupId) -> bool {
        self.fetcher.lacks_space_for_snapshot(&self.context, group_id)
    }

    /// Returns the number of groups for which [`Self::lacks_space_for_snapshot`] holds.
    pub fn count_replicas_without_space(&self) -> usize {
        self.fetcher.count_replicas_without_space(&self.context)
    }

    /// Records the result of [`crate::Storage::get_lost_entries`] on the group's leader.
    pub fn record_leader_losses(&mut self, group_id: GroupId, lost_entries: Option<LostEntries>) {
        self.snapshots.record_leader_losses(group_id, lost_entries);
    }
}
