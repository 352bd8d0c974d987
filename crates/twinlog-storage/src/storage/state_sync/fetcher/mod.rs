//! Fetches ranges of a log from a peer, for snapshots and for repairs. It owns the requests, their timeouts and their
//! repetition, within the node's limits of memory and disk space.
//!
//! A *download* stages a whole range as segments. A *probe* returns the first part of a range that the peer has.

mod probes;
mod replies;
mod requests;
mod staging;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use twinlog_consensus::{GroupId, LogIndex, NodeId};

use self::probes::Probe;
pub(in crate::storage) use self::staging::StagingCompletion;
use super::message::{ChunkHeader, ChunkRequest, ChunkScope, Message, Offer, Prefix, send_message};
use crate::Event;
use crate::PAGE_BYTES;
use crate::disk::key_cache::CacheId;
use crate::disk::layout::Layout;
use crate::disk::layout::losses::fill::FoundEntries;
use crate::disk::manifest::StagedData;
use crate::disk::rewrite::splice::{RepairMethod, Replacement};
use crate::storage::context::Context;
use crate::storage::space::{Reservation, SpaceClass};

const MAX_REQUESTS_PER_PEER: usize = 4;
/// A request counts as lost once this many later ones were sent, although its peer keeps sending. A sender's jobs
/// reorder only a few answers.
const MAX_LATER_REQUEST_COUNT: u64 = 4 * MAX_REQUESTS_PER_PEER as u64;
const MAX_STAGING_JOB_COUNT: usize = 2;
/// A snapshot that has not fit runs beside others if the disk now has space for this many of its size.
const MAX_SHARED_DOWNLOAD_COUNT: i64 = 128;
/// The last entries of a snapshot fill the key cache, so that the replica can lead at once. All of a long history would
/// evict the keys of the other groups.
const MAX_CACHED_ENTRY_COUNT: u64 = 1 << 21;
/// The ticks after which a request is repeated. They double each time, for the sake of slow links.
const INITIAL_TIMEOUT_TICK_COUNT: u32 = 4;

pub(in crate::storage) enum Goal {
    Snapshot {
        offer: Box<Offer>,
        start_offset: u64,
    },
    Repair {
        method: RepairMethod,
        first_index: LogIndex,
        scope: ChunkScope,
        /// Allows the request to be repeated for the part that the peer has, once the peer has rejected it.
        accepts_part: bool,
    },
}

pub(in crate::storage) struct Chunk {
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

/// What the source of a download or a probe has done, as far as a repair must act on it.
pub(in crate::storage) enum FetchOutcome {
    Answered,
    /// The source cannot serve the download of a repair, which has ended.
    Rejected,
    /// The download has ended without an answer.
    TimedOut,
    /// The source has compacted the range of a repair that needs every entry.
    Compacted {
        peer: NodeId,
        first_index: LogIndex,
        last_index: LogIndex,
    },
    /// All chunks of a repair are staged.
    Staged,
    /// The source has nothing of a probe up to `last_index`.
    ProbeEmpty {
        last_index: LogIndex,
    },
    ProbeFound(FoundEntries),
}

/// The reception of a range of one group's log. Its staged data is part of the replica.
pub(in crate::storage) struct Download {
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
    /// The space of `chunks`.
    reservations: Vec<Reservation>,
    /// Set once a chunk of a snapshot had the full size. Other downloads then go first.
    is_large: bool,
    is_staging: bool,
    /// The size of the chunks that a job is staging.
    staging_bytes: u64,
    /// Set if an earlier download of the group has run out of space, and that is still scarce. Such downloads run one at a
    /// time, or each might take the space that the other needs.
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

#[derive(Default)]
pub(in crate::storage) struct RangeFetcher {
    downloads: BTreeMap<GroupId, Download>,
    peers: BTreeMap<NodeId, PeerQueue>,
    /// The downloads that have buffered chunks.
    buffered_group_ids: BTreeSet<GroupId>,
    /// The lowest file ID of each running job.
    staging_file_ids: Vec<u64>,
    /// The exclusive downloads in the order of their offers. Only the first requests chunks.
    exclusive_group_ids: VecDeque<GroupId>,
    probes: BTreeMap<GroupId, Probe>,
    /// The peers from which a chunk or a part of a message has arrived in this tick. Their answers may wait behind it.
    sending_node_ids: BTreeSet<NodeId>,
}

impl RangeFetcher {
    /// Records that more bytes of a large message from `peer` have arrived, so that its other answers are not overdue.
    pub fn record_progress(&mut self, peer: NodeId) {
        self.sending_node_ids.insert(peer);
    }

    /// Keeps the group's download alive if it belongs to `state_sync_id`, and returns whether it does.
    pub fn confirm_state_sync(&mut self, group_id: GroupId, state_sync_id: u64) -> bool {
        let download = self.downloads.get_mut(&group_id).filter(
            |download| matches!(&download.goal, Goal::Snapshot { offer, .. } if offer.state_sync_id == state_sync_id),
        );
        download.map(|download| download.silent_tick_count = 0).is_some()
    }

    pub fn count_downloads(&self) -> u64 {
        self.downloads.len() as u64
    }

    /// Returns the ID from which data files may belong to a running job.
    pub fn get_first_file_id(&self) -> Option<u64> {
        self.staging_file_ids.iter().copied().min()
    }

    pub fn get_download(&self, group_id: GroupId) -> Option<&Download> {
        self.downloads.get(&group_id)
    }

    pub fn is_repairing(&self, group_id: GroupId) -> bool {
        self.get_download(group_id).is_some_and(|download| matches!(download.goal, Goal::Repair { .. }))
    }

    /// Lets the group's download go on to the end of `offer`, if that only extends the snapshot that it receives. A
    /// sender repeats its offer after each suspicion of this node, and a new download would discard the chunks in transit.
    pub fn extend_download(&mut self, group_id: GroupId, peer: NodeId, offer: &Offer, start_offset: u64) -> bool {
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
    pub fn require_prefix(&mut self, group_id: GroupId, prefix: Prefix) {
        if let Some(download) = self.downloads.get_mut(&group_id) {
            download.prefix = Some(prefix);
        }
    }

    /// Ends the group's download without a message to its sender.
    pub fn remove_download(&mut self, group_id: GroupId) -> Option<Download> {
        self.end_request(group_id);
        self.buffered_group_ids.remove(&group_id);
        self.end_exclusive_turn(group_id);
        self.downloads.remove(&group_id)
    }

    /// Lets the next exclusive download request chunks, if the group's was one.
    fn end_exclusive_turn(&mut self, group_id: GroupId) {
        let Some(index) = self.exclusive_group_ids.iter().position(|id| *id == group_id) else { return };
        self.exclusive_group_ids.remove(index);
        if let Some(&next_group_id) = self.exclusive_group_ids.front() {
            self.peers.entry(self.downloads[&next_group_id].peer).or_default().waiting.push_back(next_group_id);
        }
    }

    /// Frees the slot of the group's request, if it has one.
    fn end_request(&mut self, group_id: GroupId) {
        if let Some(download) = self.downloads.get_mut(&group_id)
            && download.request_tick_count.take().is_some()
        {
            self.peers.entry(download.peer).or_default().request_count -= 1;
        }
    }

    /// Replaces the group's download by one that continues `staged` up to `last_index`.
    pub fn start_download(
        &mut self,
        context: &mut Context,
        group_id: GroupId,
        peer: NodeId,
        goal: Goal,
        staged: StagedData,
        last_index: LogIndex,
    ) {
        let shortage_bytes = context.get_log(group_id).and_then(|log| context.trim_limits.get_shortage_bytes(log));
        let shared_bytes = context.space.get_usable_bytes() / MAX_SHARED_DOWNLOAD_COUNT;
        let is_exclusive = matches!(goal, Goal::Snapshot { .. })
            && shortage_bytes.is_some_and(|min_bytes| shared_bytes.saturating_sub_unsigned(min_bytes) <= 0);
        self.abandon_download(context, group_id);
        let download_id = context.allocate_state_sync_id();
        let Ok(log) = context.replicas.get_log_mut(group_id) else { return };
        let request = ChunkRequest {
            download_id,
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
            reservations: Vec::new(),
            is_large: false,
            is_staging: false,
            staging_bytes: 0,
            is_exclusive,
            request_tick_count: None,
            request_number: 0,
            timeout_tick_count: INITIAL_TIMEOUT_TICK_COUNT,
            silent_tick_count: 0,
        };
        let is_received = download.is_received();
        self.downloads.insert(group_id, download);
        if is_exclusive {
            self.exclusive_group_ids.push_back(group_id);
        }
        self.peers.entry(peer).or_default().waiting.push_back(group_id);
        context.timers.request_poll();
        if is_received {
            self.finish_download(context, group_id);
        }
    }

    /// Ends the group's download and tells its sender. The staged data stays, for a later state sync to continue.
    pub fn abandon_download(&mut self, context: &mut Context, group_id: GroupId) {
        // The owner must not decide on a snapshot that is no longer the staged one.
        context
            .events
            .retain(|event| !matches!(event, Event::SnapshotStaged { group_id: staged, .. } if *staged == group_id));
        if let Some(Download { peer, goal: Goal::Snapshot { offer, .. }, .. }) = self.remove_download(group_id) {
            send_message(
                context,
                group_id,
                peer,
                &Message::Ended { state_sync_id: offer.state_sync_id, installed_index: None },
            );
        }
    }

    fn fail_download(&mut self, context: &mut Context, group_id: GroupId, cause: &str) {
        if let Some(download) = self.get_download(group_id) {
            // A repair is repeated at every tick, and its corruption has been logged.
            if matches!(download.goal, Goal::Snapshot { .. }) {
                tracing::warn!(%group_id, peer = %download.peer, cause, "the download of a snapshot failed");
            } else {
                tracing::debug!(%group_id, peer = %download.peer, cause, "the download of a repair failed");
            }
        }
        self.abandon_download(context, group_id);
    }

    /// Ends a download that its sender cannot serve.
    fn reject_download(&mut self, context: &mut Context, group_id: GroupId, cause: &str) -> Option<FetchOutcome> {
        let is_repair = self.is_repairing(group_id);
        self.fail_download(context, group_id, cause);
        is_repair.then_some(FetchOutcome::Rejected)
    }

    /// Acts on a download whose last chunk is staged.
    fn finish_download(&mut self, context: &mut Context, group_id: GroupId) -> Option<FetchOutcome> {
        let Download { peer, goal, .. } = self.get_download(group_id)?;
        let Goal::Snapshot { offer, .. } = goal else { return Some(FetchOutcome::Staged) };
        let (summary, snapshot_context) = (offer.summary.clone(), offer.context.clone());
        context.events.push_back(Event::SnapshotStaged { group_id, peer: *peer, summary, context: snapshot_context });
        // The owner may hold this snapshot until the other downloads are staged too.
        self.end_exclusive_turn(group_id);
        None
    }

    fn has_buffer_space(&self, context: &Context) -> bool {
        let config = &context.disk.config;
        let request_count: usize = self.peers.values().map(|queue| queue.request_count).sum();
        let limit = (4 * config.segment_bytes).min(config.memory_budget_bytes / 8);
        context.space.get_download_bytes() + request_count as u64 * config.state_sync_chunk_bytes < limit
    }

    pub fn discard_snapshot(&mut self, context: &mut Context, group_id: GroupId) {
        self.abandon_download(context, group_id);
        if let Ok(log) = context.replicas.get_log_mut(group_id) {
            log.stored.staged = None;
        }
        context.requests.request_manifest();
        context.timers.request_poll();
    }

    /// Drops staged data that no state sync can use any more.
    pub fn drop_obsolete_staged_data(&mut self, context: &mut Context, group_id: GroupId) {
        let Some(stored) = context.get_log(group_id).map(|log| &log.stored) else { return };
        let is_obsolete =
            |staged: &StagedData| staged.prefix_id.is_none() || staged.layout.last_index <= stored.layout.last_index;
        if stored.staged.as_deref().is_some_and(is_obsolete) && self.get_download(group_id).is_none() {
            self.discard_snapshot(context, group_id);
        }
    }

    /// Drops data that is staged for a later state sync to continue, if the disk is full.
    pub fn drop_idle_staged_data(&mut self, context: &mut Context, group_id: GroupId) {
        let has_staged_data = context.get_log(group_id).is_some_and(|log| log.stored.staged.is_some());
        if context.space.is_full() && has_staged_data && self.get_download(group_id).is_none() {
            self.discard_snapshot(context, group_id);
        }
    }

    /// Returns the entries of the group's repair if all are staged, and the segments here are recent enough for them.
    pub fn get_replacement(&self, context: &Context, group_id: GroupId) -> Option<Arc<Replacement>> {
        let download = self.get_download(group_id).filter(|download| download.is_staged())?;
        let Goal::Repair { method, first_index, .. } = download.goal else { return None };
        let stored = &context.get_log(group_id)?.stored;
        let layout = stored.staged.as_ref()?.layout.clone();
        (layout.reference_index.max(layout.losses.get_reference_index()) <= stored.layout.last_index)
            .then(|| Arc::new(Replacement { method, first_index, layout }))
    }

    /// Returns whether the group's last rejected snapshot would still not fit. That needs no further offer to end.
    pub fn lacks_space_for_snapshot(&self, context: &Context, group_id: GroupId) -> bool {
        let Some(log) = context.get_log(group_id) else { return false };
        // A snapshot of unknown size takes a page. With 0 usable bytes, the result would otherwise change with each small write.
        let class = SpaceClass::Growth { freed_bytes: 0 };
        let fits = |min_bytes: u64| context.space.has_space_for_snapshot(class, min_bytes.max(PAGE_BYTES as u64));
        // The known size is only a lower bound, so a snapshot that seems to fit can fail again and again.
        let has_shortage = context.trim_limits.get_shortage_bytes(log).is_some_and(|min_bytes| !fits(min_bytes))
            || context.trim_limits.has_recent_failed_download(log, context.timers.get_time());
        let download = self.get_download(group_id);
        has_shortage && !matches!(download, Some(Download { goal: Goal::Snapshot { .. }, .. }))
    }

    pub fn count_replicas_without_space(&self, context: &Context) -> usize {
        context
            .trim_limits
            .iterate_shortages()
            .filter(|group_id| self.lacks_space_for_snapshot(context, *group_id))
            .count()
    }
}
