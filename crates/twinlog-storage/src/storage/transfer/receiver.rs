//! Requests chunks within the node's rate and memory limits, and stages them.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use twinlog_consensus::{Entry, GroupId, LogIndex, NodeId};
use twinlog_state_machine::verify_entry;

use super::MAX_SILENT_TICK_COUNT;
use super::message::{ChunkHeader, ChunkRequest, Message, Offer, Prefix};
use super::sender::{ChunkScope, get_generation};
use crate::codec::{compute_checksum, decode_entries};
use crate::disk::layout::{Layout, LayoutExtension, LayoutWriter};
use crate::disk::splice::RepairMethod;
use crate::disk::{manifest::StagedData, pacing::PacedDisk};
use crate::file_system::is_disk_full_error;
use crate::memory::key_cache::CacheId;
use crate::storage::scheduler::IoClass;
use crate::storage::space::{SpaceClass, finish_data_files};
use crate::timer::Timer;
use crate::{DecodeError, Event, OpenMode, Storage, WriteSequence};

const MAX_REQUESTS_PER_PEER: usize = 4;
/// A request counts as lost once this many later ones were sent, although its peer keeps sending. A sender's jobs
/// reorder only a few answers.
const MAX_LATER_REQUEST_COUNT: u64 = 4 * MAX_REQUESTS_PER_PEER as u64;
const MAX_STAGING_JOB_COUNT: usize = 2;
/// Small downloads wait this long after a job has started, so that many share its files. Each new file costs a commit of
/// the file system's journal, which delays WAL flushes.
const STAGING_INTERVAL: Duration = Duration::from_millis(100);
/// The last entries of a snapshot fill the key cache, so that the replica can lead at once. All of a long history would
/// evict the keys of the other groups.
const MAX_CACHED_ENTRY_COUNT: u64 = 1 << 21;
/// The ticks after which a request is repeated. They double each time, for the sake of slow links.
const INITIAL_TIMEOUT_TICK_COUNT: u32 = 4;

pub(super) enum Goal {
    Snapshot { offer: Box<Offer>, start_offset: u64 },
    Repair { method: RepairMethod, first_index: LogIndex, scope: ChunkScope },
}

pub(super) struct Chunk {
    pub header: ChunkHeader,
    pub entries: Bytes,
    /// True if the sender's lost ranges affect it.
    pub is_partial: bool,
}

impl Chunk {
    fn is_compacted(&self) -> bool {
        self.header.last_index <= self.header.prefix.compacted_index
    }
}

/// The reception of a range of one group's log. Its staged data is part of the replica.
pub(super) struct Download {
    pub peer: NodeId,
    pub goal: Goal,
    /// Once set, every staged row updates the key cache under this ID, which the installed replica takes.
    pub cache_id: Option<CacheId>,
    /// The next chunk.
    request: ChunkRequest,
    /// The sender's prefix, once a compacted chunk or the offer has named it.
    prefix: Option<Prefix>,
    /// Received, and not yet given to a job.
    chunks: Vec<Chunk>,
    /// Set once a chunk of a snapshot had the full size. Other downloads then go first.
    is_large: bool,
    is_staging: bool,
    /// The size of the chunks that a job is staging.
    staging_bytes: u64,
    /// Set if an earlier download of the group has run out of space. Such downloads run one at a time, or each might
    /// take the space that the other needs.
    is_exclusive: bool,
    /// The ticks since `request` was sent, except those in which its answer may have waited behind others.
    request_tick_count: Option<u32>,
    /// The peer's `sent_count` when `request` was sent.
    request_number: u64,
    timeout_tick_count: u32,
    silent_tick_count: u32,
}

impl Download {
    fn is_received(&self) -> bool {
        self.request.first_index > self.request.last_index
    }

    /// Returns whether every chunk is part of the staged data.
    pub fn is_staged(&self) -> bool {
        self.is_received() && self.chunks.is_empty() && !self.is_staging
    }

    fn get_scope(&self) -> ChunkScope {
        match self.goal {
            Goal::Snapshot { .. } => ChunkScope::Whole,
            Goal::Repair { scope, .. } => scope,
        }
    }

    /// Returns whether the chunks after `staged` are the first to update the key cache.
    fn starts_caching(&self, staged: &Layout) -> bool {
        self.cache_id.is_none()
            && matches!(self.goal, Goal::Snapshot { .. })
            && staged.losses.is_empty()
            && self.request.last_index.0 - staged.last_index.0 <= MAX_CACHED_ENTRY_COUNT
    }

    fn get_buffered_bytes(&self) -> u64 {
        self.chunks.iter().map(|chunk| chunk.entries.len() as u64).sum()
    }

    /// Returns the size of the chunks that are received and not yet part of the staged data.
    pub fn get_unstaged_bytes(&self) -> u64 {
        self.get_buffered_bytes() + self.staging_bytes
    }
}

#[derive(Default)]
struct PeerQueue {
    /// The groups that need to request a chunk. One whose download has ended can remain.
    waiting: VecDeque<GroupId>,
    /// Like `waiting`, for large downloads that continue.
    waiting_large: VecDeque<GroupId>,
    request_count: usize,
    /// All requests to this peer, answered or not.
    sent_count: u64,
}

impl PeerQueue {
    fn can_request(&self) -> bool {
        self.request_count < MAX_REQUESTS_PER_PEER && !(self.waiting.is_empty() && self.waiting_large.is_empty())
    }
}

/// The answer to an offer whose snapshot is installed.
struct Confirmation {
    sequence: WriteSequence,
    group_id: GroupId,
    peer: NodeId,
    transfer_id: u64,
    installed_index: LogIndex,
}

#[derive(Default)]
pub(in crate::storage) struct Receiver {
    downloads: BTreeMap<GroupId, Download>,
    peers: BTreeMap<NodeId, PeerQueue>,
    /// The downloads that have buffered chunks.
    buffered_group_ids: BTreeSet<GroupId>,
    /// Includes the chunks that jobs are staging.
    buffered_bytes: u64,
    /// The lowest file ID of each running job.
    staging_file_ids: Vec<u64>,
    confirmations: VecDeque<Confirmation>,
    /// The exclusive downloads in the order of their offers. Only the first requests chunks.
    exclusive_group_ids: VecDeque<GroupId>,
    pub staging_timer: Timer,
}

impl Receiver {
    pub fn count_downloads(&self) -> u64 {
        self.downloads.len() as u64
    }

    /// Returns the ID from which data files may belong to a running job.
    pub fn get_first_file_id(&self) -> Option<u64> {
        self.staging_file_ids.iter().copied().min()
    }

    pub(super) fn get_buffered_bytes(&self) -> u64 {
        self.buffered_bytes
    }

    pub(super) fn get_download(&self, group_id: GroupId) -> Option<&Download> {
        self.downloads.get(&group_id)
    }

    pub(super) fn is_repairing(&self, group_id: GroupId) -> bool {
        self.get_download(group_id).is_some_and(|download| matches!(download.goal, Goal::Repair { .. }))
    }

    /// Lets the group's download go on to the end of `offer`, if that only extends the snapshot that it receives. A
    /// sender repeats its offer after each suspicion of this node, and a new download would discard the chunks in transit.
    pub(super) fn extend_download(
        &mut self,
        group_id: GroupId,
        peer: NodeId,
        offer: &Offer,
        start_offset: u64,
    ) -> bool {
        let Some(download) = self.downloads.get_mut(&group_id) else { return false };
        let Goal::Snapshot { offer: earlier, .. } = &download.goal else { return false };
        let end = earlier.summary.get_last_position();
        let is_extension = (download.peer, earlier.prefix.id) == (peer, offer.prefix.id)
            && offer.summary.get_position(end.index) == Some(end);
        if !is_extension || download.is_staged() {
            return false;
        }
        (download.request.last_index, download.request.last_epoch) = (offer.summary.get_last_index(), None);
        download.goal = Goal::Snapshot { offer: Box::new(offer.clone()), start_offset };
        // The request may have been lost with a connection.
        (download.timeout_tick_count, download.silent_tick_count) = (INITIAL_TIMEOUT_TICK_COUNT, 0);
        if download.request_tick_count.is_none() && download.request.first_index > end.index {
            self.peers.entry(peer).or_default().waiting.push_back(group_id);
        }
        true
    }

    /// Makes the group's download fail once its sender no longer has `prefix`.
    pub(super) fn require_prefix(&mut self, group_id: GroupId, prefix: Prefix) {
        if let Some(download) = self.downloads.get_mut(&group_id) {
            download.prefix = Some(prefix);
        }
    }

    pub(super) fn confirm_when_durable(
        &mut self,
        sequence: WriteSequence,
        group_id: GroupId,
        peer: NodeId,
        transfer_id: u64,
        installed_index: LogIndex,
    ) {
        self.remove_download(group_id);
        self.confirmations.push_back(Confirmation { sequence, group_id, peer, transfer_id, installed_index });
    }

    fn remove_download(&mut self, group_id: GroupId) -> Option<Download> {
        self.end_request(group_id);
        self.buffered_group_ids.remove(&group_id);
        let download = self.downloads.remove(&group_id)?;
        self.buffered_bytes -= download.get_buffered_bytes();
        if download.is_exclusive {
            self.exclusive_group_ids.retain(|exclusive_group_id| *exclusive_group_id != group_id);
            if let Some(&next_group_id) = self.exclusive_group_ids.front() {
                self.peers.entry(self.downloads[&next_group_id].peer).or_default().waiting.push_back(next_group_id);
            }
        }
        Some(download)
    }

    /// Frees the slot of the group's request, if it has one.
    fn end_request(&mut self, group_id: GroupId) {
        if let Some(download) = self.downloads.get_mut(&group_id)
            && download.request_tick_count.take().is_some()
        {
            self.peers.entry(download.peer).or_default().request_count -= 1;
        }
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

    /// Takes a group that may request a chunk, from the peer with the fewest requests.
    fn take_waiting_group(&mut self) -> Option<GroupId> {
        loop {
            let queues = self.peers.iter_mut().filter(|(_, queue)| queue.can_request());
            let (peer, queue) = queues.min_by_key(|(_, queue)| queue.request_count)?;
            let group_id = queue.waiting.pop_front().or_else(|| queue.waiting_large.pop_front())?;
            let is_waiting = |download: &&mut Download| {
                let is_deferred = download.is_exclusive && self.exclusive_group_ids.front() != Some(&group_id);
                download.peer == *peer
                    && download.request_tick_count.is_none()
                    && !download.is_received()
                    && !is_deferred
            };
            if let Some(download) = self.downloads.get_mut(&group_id).filter(is_waiting) {
                download.request_tick_count = Some(0);
                queue.request_count += 1;
                queue.sent_count += 1;
                download.request_number = queue.sent_count;
                return Some(group_id);
            }
        }
    }
}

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
        // A refused offer is repeated every few seconds, so it must not end a repair.
        if !self.transfers.receiver.is_repairing(group_id) {
            self.abandon_download(group_id);
        }
        let mut is_exclusive = false;
        if let Goal::Snapshot { offer, start_offset } = &goal {
            if !self.admit_offer(group_id, peer, offer, *start_offset, &staged.layout) {
                let refusal = Message::Ended { transfer_id: offer.transfer_id, installed_index: None };
                self.send_message(group_id, peer, &refusal);
                return;
            }
            is_exclusive = self.get_log(group_id).is_some_and(|log| self.has_shortage(log));
        }
        self.abandon_download(group_id);
        let Ok(log) = self.replicas.get_log_mut(group_id) else { return };
        let request = ChunkRequest {
            download_id: self.transfers.allocate_id(),
            first_index: staged.layout.last_index.get_next(),
            last_index,
            last_epoch: log.get_summary().get_epoch(last_index).filter(|_| last_index <= log.get_applied_index()),
        };
        log.stored.staged = Some(Arc::new(staged));
        let prefix = match &goal {
            Goal::Snapshot { offer, .. } => Some(offer.prefix),
            Goal::Repair { .. } => None,
        };
        let download = Download {
            peer,
            goal,
            request,
            prefix,
            cache_id: None,
            chunks: Vec::new(),
            is_large: false,
            is_staging: false,
            staging_bytes: 0,
            is_exclusive,
            request_tick_count: None,
            request_number: 0,
            timeout_tick_count: INITIAL_TIMEOUT_TICK_COUNT,
            silent_tick_count: 0,
        };
        let (receiver, is_received) = (&mut self.transfers.receiver, download.is_received());
        receiver.downloads.insert(group_id, download);
        if is_exclusive {
            receiver.exclusive_group_ids.push_back(group_id);
        }
        receiver.peers.entry(peer).or_default().waiting.push_back(group_id);
        self.needs_poll = true;
        if is_received {
            self.finish_download(group_id);
        }
    }

    /// Ends the group's download and tells its sender. The staged data stays, for a later transfer to continue.
    pub(super) fn abandon_download(&mut self, group_id: GroupId) {
        // The owner must not decide on a snapshot that is no longer the staged one.
        self.events
            .retain(|event| !matches!(event, Event::SnapshotStaged { group_id: staged, .. } if *staged == group_id));
        if let Some(Download { peer, goal: Goal::Snapshot { offer, .. }, .. }) =
            self.transfers.receiver.remove_download(group_id)
        {
            self.send_message(
                group_id,
                peer,
                &Message::Ended { transfer_id: offer.transfer_id, installed_index: None },
            );
        }
    }

    fn fail_download(&mut self, group_id: GroupId, cause: &str) {
        if let Some(download) = self.transfers.receiver.get_download(group_id) {
            // A repair is repeated at every tick, and its damage has been logged.
            if matches!(download.goal, Goal::Snapshot { .. }) {
                tracing::warn!(%group_id, peer = %download.peer, cause, "the download of a snapshot failed");
            } else {
                tracing::debug!(%group_id, peer = %download.peer, cause, "the download of a repair failed");
            }
        }
        self.abandon_download(group_id);
    }

    pub(super) fn handle_probe(&mut self, group_id: GroupId, peer: NodeId, transfer_id: u64) {
        let receiver = &mut self.transfers.receiver;
        let mut is_downloading = false;
        if let Some(download) = receiver.downloads.get_mut(&group_id)
            && matches!(&download.goal, Goal::Snapshot { offer, .. } if offer.transfer_id == transfer_id)
        {
            download.silent_tick_count = 0;
            is_downloading = true;
        }
        let is_known =
            is_downloading || receiver.confirmations.iter().any(|confirmation| confirmation.transfer_id == transfer_id);
        let reply = if is_known {
            Message::InProgress { transfer_id }
        } else {
            Message::Ended { transfer_id, installed_index: None }
        };
        self.send_message(group_id, peer, &reply);
    }

    /// Returns whether `request` is the group's unanswered one, which the sender may have narrowed.
    fn is_expected_reply(&self, group_id: GroupId, peer: NodeId, request: ChunkRequest) -> bool {
        self.transfers.receiver.get_download(group_id).is_some_and(
            |Download { peer: source, request: sent, .. }| {
                (*source, sent.download_id) == (peer, request.download_id)
                    && [sent.first_index, request.first_index, request.last_index, sent.last_index].is_sorted()
            },
        )
    }

    pub(super) fn handle_unavailable_chunk(&mut self, group_id: GroupId, peer: NodeId, request: ChunkRequest) {
        if !self.is_expected_reply(group_id, peer, request) {
            return;
        }
        // A peer that is behind or damaged may have a part of a segment.
        let is_one_segment = self.damage.get(group_id).is_some_and(|damage| damage.repair.has_requested_one_segment());
        if !is_one_segment || !self.transfers.receiver.request_available_part(group_id) {
            self.reject_download(group_id, "the sender cannot read a requested chunk");
        }
    }

    /// Ends a download that its sender cannot serve.
    fn reject_download(&mut self, group_id: GroupId, cause: &str) {
        let is_repair = self.transfers.receiver.is_repairing(group_id);
        self.fail_download(group_id, cause);
        if is_repair {
            self.refuse_repair(group_id);
        }
    }

    pub(super) fn handle_chunk(&mut self, group_id: GroupId, peer: NodeId, chunk: Chunk) {
        let (header, request) = (chunk.header, chunk.header.request);
        if !self.is_expected_reply(group_id, peer, request) {
            return;
        }
        if let Some(damage) = self.damage.get_mut(group_id) {
            damage.repair.record_answer();
        }
        // The sender's lost ranges matter only if they overlap the request, and then it narrows the next one.
        if chunk.is_partial && self.transfers.receiver.request_available_part(group_id) {
            return;
        }
        let own_generation = self.get_log(group_id).and_then(get_generation);
        let has_expiries = self.get_log(group_id).is_some_and(|log| log.get_state().get_expired_producer_count() > 0);
        let staged = self.get_log(group_id).and_then(|log| log.stored.staged.as_ref());
        let expects_gap = staged.is_some_and(|staged| staged.layout.losses.get_last_index() >= request.first_index);
        let receiver = &mut self.transfers.receiver;
        receiver.end_request(group_id);
        let Some(download) = receiver.downloads.get_mut(&group_id) else { return };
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
                let method = RepairMethod::WholePrefix;
                return self.start_range_repair(group_id, peer, method, request.first_index, request.last_index);
            }
        }
        let prefix = *download.prefix.get_or_insert(header.prefix);
        if !is_valid {
            self.reject_download(group_id, "a chunk does not match its request");
            return;
        }
        if (is_compacted || chunk.is_partial || expects_gap) && prefix.id != header.prefix.id {
            self.fail_download(group_id, "the sender has compacted, lost or repaired entries meanwhile");
            return;
        }
        let byte_count = chunk.entries.len() as u64;
        download.chunks.push(chunk);
        download.is_large |=
            matches!(download.goal, Goal::Snapshot { .. }) && byte_count >= self.disk.config.transfer_chunk_bytes;
        (download.request.first_index, download.silent_tick_count) = (header.last_index.get_next(), 0);
        // Finishing one group after another restores second copies soonest, and keeps few buffers open.
        let queue = receiver.peers.entry(peer).or_default();
        let waiting = if download.is_large { &mut queue.waiting_large } else { &mut queue.waiting };
        waiting.push_front(group_id);
        receiver.buffered_group_ids.insert(group_id);
        receiver.buffered_bytes += byte_count;
        self.counters.transfer_received_bytes += byte_count;
        self.enforce_space_limit(group_id);
    }

    pub(super) fn tick_receiver(&mut self, sending_node_ids: &BTreeSet<NodeId>) {
        let is_blocked = !self.has_disk_space_for_chunks();
        let receiver = &mut self.transfers.receiver;
        let (mut timed_out, mut silent, mut rejected) = (Vec::new(), Vec::new(), Vec::new());
        for (group_id, download) in &mut receiver.downloads {
            let sent_count = receiver.peers.get(&download.peer).map_or(0, |queue| queue.sent_count);
            let is_overtaken =
                download.request_tick_count.is_some() && sent_count > download.request_number + MAX_LATER_REQUEST_COUNT;
            if sending_node_ids.contains(&download.peer) && !is_overtaken {
                // On a slow link, a repeated request would add a second copy of its chunk to the sender's queue.
                continue;
            }
            // No probes keep a repair alive while it waits for other downloads or for a job.
            let is_queued = matches!(download.goal, Goal::Repair { .. })
                && download.request_tick_count.is_none()
                && (download.is_staged() || !is_blocked);
            download.silent_tick_count += u32::from(!is_queued);
            download.request_tick_count = download.request_tick_count.map(|tick_count| tick_count + 1);
            let has_timed_out = download.request_tick_count >= Some(download.timeout_tick_count);
            // A sender does not answer such a request while it cannot read the chunk.
            let is_refused = has_timed_out && download.get_scope() == ChunkScope::Available;
            let is_silent = download.silent_tick_count >= MAX_SILENT_TICK_COUNT;
            // Without space for a repair, only a salvage lets compaction free any.
            if is_refused || (is_silent && is_blocked) {
                rejected.push(*group_id);
            } else if is_silent {
                silent.push(*group_id);
            } else if has_timed_out {
                download.timeout_tick_count = (2 * download.timeout_tick_count).min(MAX_SILENT_TICK_COUNT);
                timed_out.push((*group_id, download.peer));
            }
        }
        for (group_id, peer) in timed_out {
            receiver.end_request(group_id);
            receiver.peers.entry(peer).or_default().waiting.push_back(group_id);
        }
        for group_id in rejected {
            self.reject_download(group_id, "the sender cannot read a chunk, or the disk has no space for it");
        }
        for group_id in silent {
            if let Some(damage) = self.damage.get_mut(group_id) {
                damage.repair.record_timeout();
            }
            self.fail_download(group_id, "the sender is silent");
        }
        if self.space.is_full() || is_blocked {
            for group_id in self.transfers.receiver.downloads.keys().copied().collect::<Vec<_>>() {
                self.enforce_space_limit(group_id);
                // The chunks of a running job can count twice, as buffered and as written.
                if is_blocked && self.transfers.receiver.staging_file_ids.is_empty() {
                    self.free_space_for_repair(group_id);
                }
            }
        }
    }

    pub(super) fn poll_receiver(&mut self) {
        let durable_sequence = self.get_durable_sequence();
        while let Some(confirmation) =
            self.transfers.receiver.confirmations.pop_front_if(|confirmation| confirmation.sequence <= durable_sequence)
        {
            let message = Message::Ended {
                transfer_id: confirmation.transfer_id,
                installed_index: Some(confirmation.installed_index),
            };
            self.send_message(confirmation.group_id, confirmation.peer, &message);
        }
        // A snapshot has its own, stricter limit. A repair must run on a full disk, because damage stops compaction.
        let has_disk_space = self.has_disk_space_for_chunks();
        self.transfers.receiver.staging_timer.poll_expiry(self.now);
        if self.transfers.receiver.downloads.is_empty() {
            return self.transfers.receiver.peers.clear();
        }
        while has_disk_space
            && self.has_buffer_space()
            && let Some(group_id) = self.transfers.receiver.take_waiting_group()
        {
            let download = &self.transfers.receiver.downloads[&group_id];
            let message = match download.get_scope() {
                ChunkScope::Whole => Message::RequestChunk(download.request),
                ChunkScope::Available => Message::RequestAvailableChunk(download.request),
            };
            self.send_message(group_id, download.peer, &message);
        }
        while self.transfers.receiver.staging_file_ids.len() < MAX_STAGING_JOB_COUNT && self.start_staging() {}
    }

    fn has_disk_space_for_chunks(&mut self) -> bool {
        self.has_disk_space_for_bytes(self.disk.config.transfer_chunk_bytes.min(self.disk.config.segment_bytes))
    }

    /// Returns whether the buffered chunks and `byte_count` more can be written and listed in a manifest.
    pub(super) fn has_disk_space_for_bytes(&mut self, byte_count: u64) -> bool {
        let needed_bytes = self.transfers.receiver.buffered_bytes + byte_count;
        self.space.reserve_space(SpaceClass::Repair, needed_bytes + self.space.get_metadata_bytes(&self.disk.config), 0)
    }

    fn has_buffer_space(&self) -> bool {
        let (receiver, config) = (&self.transfers.receiver, &self.disk.config);
        let request_count: usize = receiver.peers.values().map(|queue| queue.request_count).sum();
        let limit = (4 * config.segment_bytes).min(config.memory_budget_bytes / 8);
        receiver.buffered_bytes + request_count as u64 * config.transfer_chunk_bytes < limit
    }

    /// Starts a job for the downloads that are complete or have enough for a segment. Returns false if there are none.
    fn start_staging(&mut self) -> bool {
        let (is_buffer_full, segment_bytes) = (!self.has_buffer_space(), self.disk.config.segment_bytes);
        let receiver = &mut self.transfers.receiver;
        let is_stalled = is_buffer_full && receiver.staging_file_ids.is_empty();
        if !is_stalled && !receiver.staging_timer.is_stopped() && receiver.buffered_bytes < segment_bytes / 2 {
            return false;
        }
        let mut batch = Vec::new();
        // Small and large downloads have a limit each, because a large one with a lower ID could fill every batch.
        let (mut small_bytes, mut large_bytes) = (0, 0);
        receiver.buffered_group_ids.retain(|group_id| {
            let Some(download) = receiver.downloads.get_mut(group_id) else { return false };
            let byte_count = download.get_buffered_bytes();
            let is_due = is_stalled || download.is_received() || byte_count >= segment_bytes / 2;
            let class_bytes = if download.is_large { &mut large_bytes } else { &mut small_bytes };
            if !is_due || download.is_staging || *class_bytes >= segment_bytes / 2 {
                return true;
            }
            download.is_staging = true;
            download.staging_bytes = byte_count;
            *class_bytes += byte_count;
            let staged = self.replicas.get_log(*group_id).ok().and_then(|log| log.stored.staged.clone());
            if let Some(staged) = staged.filter(|staged| download.starts_caching(&staged.layout)) {
                download.cache_id = Some(self.replicas.take_cache_id(*group_id, &staged.layout));
            }
            batch.push((
                *group_id,
                download.request.download_id,
                (std::mem::take(&mut download.chunks), download.cache_id),
            ));
            false
        });
        if batch.is_empty() {
            return false;
        }
        let batch_bytes = small_bytes + large_bytes;
        let first_file_id = self.disk.get_next_file_id();
        receiver.staging_file_ids.push(first_file_id);
        receiver.staging_timer = Timer::Running(self.now + STAGING_INTERVAL);
        let metadata_bytes = self.space.get_metadata_bytes(&self.disk.config);
        let stage = move |disk: PacedDisk| async move {
            let downloads: Vec<_> = batch.iter().map(|(group_id, download_id, _)| (*group_id, *download_id)).collect();
            let chunks = batch.into_iter().map(|(_, _, chunks)| chunks).collect();
            (downloads, stage_downloads(&disk, metadata_bytes, chunks).await)
        };
        self.start_paced_job(IoClass::Transfer, "stage chunks", stage, move |storage, (downloads, result)| {
            let receiver = &mut storage.transfers.receiver;
            receiver.buffered_bytes -= batch_bytes;
            let position = receiver.staging_file_ids.iter().position(|file_id| *file_id == first_file_id);
            position.map(|position| receiver.staging_file_ids.swap_remove(position));
            storage.space.record_consumption(batch_bytes);
            // With key runs and padding, the files can take several times as much.
            storage.space.request_check();
            storage.publisher.is_dirty = true;
            if result.as_ref().is_err_and(is_disk_full_error) {
                downloads.iter().for_each(|(group_id, _)| storage.free_space_for_repair(*group_id));
            }
            let mut outputs = result
                .inspect_err(|error| storage.report_write_error("staging a transfer", error))
                .unwrap_or_default()
                .into_iter();
            for (group_id, download_id) in downloads {
                storage.finish_staging(group_id, download_id, outputs.next().flatten());
            }
        });
        true
    }

    fn finish_staging(&mut self, group_id: GroupId, download_id: u64, parts: Option<Vec<StagedPart>>) {
        let download = self.transfers.receiver.downloads.get_mut(&group_id);
        let Some(download) = download.filter(|download| download.request.download_id == download_id) else { return };
        let staged = self.replicas.get_log_mut(group_id).ok().and_then(|log| log.stored.staged.as_mut());
        let (Some(staged), Some(parts)) = (staged.map(Arc::make_mut), parts) else {
            self.fail_download(group_id, "a chunk is invalid or could not be written");
            return;
        };
        download.is_staging = false;
        download.staging_bytes = 0;
        for (extension, prefix) in parts {
            // The last part is installed at once, and lookups need its filters.
            let is_last = extension.last_index == download.request.last_index;
            staged.layout.apply_extension(if is_last { extension } else { extension.without_summaries() });
            if let Some(prefix) = prefix {
                let layout = &mut staged.layout;
                layout.compacted_index = layout.last_index;
                layout.reference_index = layout.reference_index.max(prefix.reference_index);
                layout.dropped_tombstone_index = layout.dropped_tombstone_index.max(prefix.dropped_tombstone_index);
            }
        }
        if let Goal::Snapshot { offer, .. } = &download.goal {
            staged.last_epoch = offer.summary.get_epoch(staged.layout.last_index);
        }
        if staged.layout.last_index == download.request.last_index {
            self.finish_download(group_id);
        }
    }
}

/// Staged entries, and the sender's prefix if they are compacted.
type StagedPart = (LayoutExtension, Option<Prefix>);

/// Writes the chunks of each download. A download with an invalid chunk yields `None`.
async fn stage_downloads(
    disk: &PacedDisk,
    metadata_bytes: u64,
    downloads: Vec<(Vec<Chunk>, Option<CacheId>)>,
) -> io::Result<Vec<Option<Vec<StagedPart>>>> {
    let mut writer = LayoutWriter::new(disk, OpenMode::Create);
    let mut outputs = Vec::new();
    for (chunks, cache_id) in downloads {
        outputs.push(stage_chunks(&mut writer, &chunks, cache_id).await?);
    }
    finish_data_files(writer, metadata_bytes).map(|()| outputs)
}

async fn stage_chunks(
    writer: &mut LayoutWriter<'_>,
    chunks: &[Chunk],
    cache_id: Option<CacheId>,
) -> io::Result<Option<Vec<StagedPart>>> {
    let (compacted, uncompacted) = chunks.split_at(chunks.partition_point(Chunk::is_compacted));
    let mut parts = Vec::new();
    for part in [compacted, uncompacted] {
        let Some(last) = part.last() else { continue };
        let mut entries = Vec::new();
        if let Err(error) = part.iter().try_for_each(|chunk| decode_chunk(chunk, &mut entries)) {
            tracing::warn!(%error, "a peer sent an invalid chunk");
            return Ok(None);
        }
        let byte_count = part.iter().map(|chunk| chunk.entries.len() as u64).sum();
        let extension = writer.write_extension(entries.iter(), byte_count, last.header.last_index, cache_id).await?;
        parts.push((extension, last.is_compacted().then_some(last.header.prefix)));
    }
    Ok(Some(parts))
}

/// Verifies a chunk that must have no gap unless it is compacted, and appends its entries.
pub(super) fn decode_chunk_entries(
    header: ChunkHeader,
    bytes: &Bytes,
    entries: &mut Vec<Entry>,
) -> Result<(), DecodeError> {
    decode_chunk(&Chunk { header, entries: bytes.clone(), is_partial: false }, entries)
}

fn decode_chunk(chunk: &Chunk, entries: &mut Vec<Entry>) -> Result<(), DecodeError> {
    if compute_checksum(&chunk.entries) != chunk.header.checksum {
        return Err(DecodeError("the checksum of a chunk does not match"));
    }
    let may_have_gaps = chunk.is_compacted() || chunk.is_partial;
    let mut next_index = chunk.header.request.first_index;
    for entry in decode_entries(&chunk.entries) {
        let entry = entry?;
        let last_allowed_index = if may_have_gaps { chunk.header.last_index } else { next_index };
        if !(next_index..=last_allowed_index).contains(&entry.index) {
            return Err(DecodeError("the entries of a chunk are out of order"));
        }
        verify_entry(&entry)?;
        next_index = entry.index.get_next();
        entries.push(entry);
    }
    if may_have_gaps || next_index == chunk.header.last_index.get_next() {
        Ok(())
    } else {
        Err(DecodeError("the entries of a chunk do not end at its last index"))
    }
}
