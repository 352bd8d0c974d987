//! The running downloads of a node: which may request a chunk, which have timed out, and which are due for staging.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use twinlog_consensus::{GroupId, LogIndex, NodeId};

use super::MAX_SILENT_TICK_COUNT;
use super::chunk::Chunk;
use super::message::{ChunkRequest, ChunkScope, Message, Offer, Prefix};
use crate::StorageConfig;
use crate::disk::key_cache::CacheId;
use crate::disk::splice::RepairMethod;

const MAX_REQUESTS_PER_PEER: usize = 4;
/// The ticks after which a request is repeated. They double each time, for the sake of slow links.
const INITIAL_TIMEOUT_TICK_COUNT: u32 = 4;

/// What becomes of the downloaded entries.
pub(super) enum Goal {
    Snapshot {
        offer: Box<Offer>,
        start_offset: u64,
    },
    Repair {
        method: RepairMethod,
        first_index: LogIndex,
    },
    /// One chunk, which fills a lost range without being staged.
    LostRange,
}

/// The reception of a range of one group's log. Its staged data is part of the replica.
pub(super) struct Download {
    pub peer: NodeId,
    pub goal: Goal,
    /// The next chunk.
    pub request: ChunkRequest,
    pub scope: ChunkScope,
    /// The sender's prefix, once a chunk or the offer has named it.
    pub prefix: Option<Prefix>,
    /// Once set, every staged row updates the key cache under this ID, which the installed replica takes.
    pub cache_id: Option<CacheId>,
    /// Received, and not yet given to a job.
    chunks: Vec<Chunk>,
    /// Set once a chunk of a snapshot had the full size. Other downloads then go first.
    is_large: bool,
    /// Set while a job is staging chunks: their size.
    staging_bytes: Option<u64>,
    /// The ticks since `request` was sent.
    request_tick_count: Option<u32>,
    timeout_tick_count: u32,
    silent_tick_count: u32,
}

impl Download {
    pub fn new(peer: NodeId, goal: Goal, request: ChunkRequest) -> Self {
        let is_lost_range = matches!(goal, Goal::LostRange);
        Self {
            peer,
            request,
            scope: if is_lost_range { ChunkScope::Available } else { ChunkScope::Whole },
            prefix: if let Goal::Snapshot { offer, .. } = &goal { Some(offer.prefix) } else { None },
            goal,
            cache_id: None,
            chunks: Vec::new(),
            is_large: false,
            staging_bytes: None,
            // The caller sends that request at once. A damaged peer answers it only after its own repair, so two nodes
            // whose slots such requests had taken would wait for each other.
            request_tick_count: is_lost_range.then_some(0),
            timeout_tick_count: INITIAL_TIMEOUT_TICK_COUNT,
            silent_tick_count: 0,
        }
    }

    /// Returns the ID of the offer, if this is the download of a snapshot.
    pub fn get_transfer_id(&self) -> Option<u64> {
        if let Goal::Snapshot { offer, .. } = &self.goal { Some(offer.transfer_id) } else { None }
    }

    pub fn record_activity(&mut self) {
        self.silent_tick_count = 0;
    }

    fn is_received(&self) -> bool {
        self.request.first_index > self.request.last_index
    }

    /// Returns whether every chunk is part of the staged data.
    pub fn is_staged(&self) -> bool {
        self.is_received() && self.chunks.is_empty() && self.staging_bytes.is_none()
    }

    pub fn finish_staging(&mut self) {
        self.staging_bytes = None;
    }

    fn get_buffered_bytes(&self) -> u64 {
        self.chunks.iter().map(|chunk| chunk.entries.len() as u64).sum()
    }

    /// Returns the size of the chunks that are received and not yet part of the staged data.
    pub fn get_unstaged_bytes(&self) -> u64 {
        self.get_buffered_bytes() + self.staging_bytes.unwrap_or(0)
    }
}

#[derive(Default)]
struct PeerQueue {
    /// The groups that need to request a chunk. One whose download has ended can remain.
    waiting: VecDeque<GroupId>,
    /// Like `waiting`, for large downloads that continue.
    waiting_large: VecDeque<GroupId>,
    /// The groups whose request is unanswered.
    requested: BTreeSet<GroupId>,
}

impl PeerQueue {
    fn can_request(&self) -> bool {
        self.requested.len() < MAX_REQUESTS_PER_PEER && !(self.waiting.is_empty() && self.waiting_large.is_empty())
    }
}

/// At most one download for each group.
#[derive(Default)]
pub(super) struct DownloadTable {
    downloads: BTreeMap<GroupId, Download>,
    peers: BTreeMap<NodeId, PeerQueue>,
    /// The downloads that have buffered chunks.
    buffered_group_ids: BTreeSet<GroupId>,
    /// Includes the chunks that jobs are staging.
    buffered_bytes: u64,
    /// The groups of which an earlier download has run out of space, in the order of their offers. Only the first requests
    /// chunks, or each might take the space that the other needs.
    exclusive_group_ids: VecDeque<GroupId>,
}

impl DownloadTable {
    pub fn get(&self, group_id: GroupId) -> Option<&Download> {
        self.downloads.get(&group_id)
    }

    pub fn get_mut(&mut self, group_id: GroupId) -> Option<&mut Download> {
        self.downloads.get_mut(&group_id)
    }

    /// Returns the download whose next request is `request`, which `peer` may have narrowed.
    pub fn find_requester(&mut self, group_id: GroupId, peer: NodeId, request: ChunkRequest) -> Option<&mut Download> {
        let download = self.get_mut(group_id)?;
        let sent = download.request;
        let is_within = [sent.first_index, request.first_index, request.last_index, sent.last_index].is_sorted();
        (download.peer == peer && sent.download_id == request.download_id && is_within).then_some(download)
    }

    pub fn iterate_group_ids(&self) -> impl ExactSizeIterator<Item = GroupId> {
        self.downloads.keys().copied()
    }

    pub fn is_empty(&self) -> bool {
        self.downloads.is_empty()
    }

    pub fn get_buffered_bytes(&self) -> u64 {
        self.buffered_bytes
    }

    pub fn has_buffer_space(&self, config: &StorageConfig) -> bool {
        let request_count: usize = self.peers.values().map(|queue| queue.requested.len()).sum();
        let limit = (4 * config.segment_bytes).min(config.memory_budget_bytes / 8);
        self.buffered_bytes + request_count as u64 * config.transfer_chunk_bytes < limit
    }

    /// Adds a download for a group that has none.
    pub fn insert(&mut self, group_id: GroupId, download: Download, is_exclusive: bool) {
        self.peers.entry(download.peer).or_default().waiting.push_back(group_id);
        self.exclusive_group_ids.extend(is_exclusive.then_some(group_id));
        self.downloads.insert(group_id, download);
    }

    pub fn remove(&mut self, group_id: GroupId) -> Option<Download> {
        let download = self.downloads.remove(&group_id)?;
        self.peers.entry(download.peer).or_default().requested.remove(&group_id);
        self.buffered_group_ids.remove(&group_id);
        self.buffered_bytes -= download.get_buffered_bytes();
        if self.exclusive_group_ids.contains(&group_id) {
            self.exclusive_group_ids.retain(|exclusive_group_id| *exclusive_group_id != group_id);
            if let Some(&next_group_id) = self.exclusive_group_ids.front() {
                self.peers.entry(self.downloads[&next_group_id].peer).or_default().waiting.push_back(next_group_id);
            }
        }
        if self.downloads.is_empty() {
            self.peers.clear();
        }
        Some(download)
    }

    /// Frees the slot of the group's request, and returns the queue of its peer.
    fn end_request(&mut self, group_id: GroupId) -> &mut PeerQueue {
        let download = self.downloads.get_mut(&group_id).expect("only a download has a request");
        download.request_tick_count = None;
        let queue = self.peers.entry(download.peer).or_default();
        queue.requested.remove(&group_id);
        queue
    }

    /// Repeats the request of a repair for as much as the sender has. Returns false if the repair cannot use that.
    pub fn request_available_part(&mut self, group_id: GroupId) -> bool {
        let Some(Download {
            goal: Goal::Repair { method: RepairMethod::FilterByIndex, .. },
            scope: scope @ ChunkScope::Whole,
            ..
        }) = self.get_mut(group_id)
        else {
            return false;
        };
        *scope = ChunkScope::Available;
        self.end_request(group_id).waiting.push_front(group_id);
        true
    }

    /// Returns the next request to send, to the peer with the fewest requests.
    pub fn poll_request(&mut self) -> Option<(GroupId, NodeId, Message)> {
        loop {
            let queues = self.peers.iter_mut().filter(|(_, queue)| queue.can_request());
            let (&peer, queue) = queues.min_by_key(|(_, queue)| queue.requested.len())?;
            let group_id = queue.waiting.pop_front().or_else(|| queue.waiting_large.pop_front())?;
            let is_deferred = self.exclusive_group_ids.iter().skip(1).any(|deferred_id| *deferred_id == group_id);
            let Some(download) = self.downloads.get_mut(&group_id) else { continue };
            if download.peer == peer && download.request_tick_count.is_none() && !download.is_received() && !is_deferred
            {
                download.request_tick_count = Some(0);
                queue.requested.insert(group_id);
                let message = match download.scope {
                    ChunkScope::Whole => Message::RequestChunk(download.request),
                    ChunkScope::Available => Message::RequestAvailableChunk(download.request),
                };
                return Some((group_id, peer, message));
            }
        }
    }

    /// Buffers the answer to the group's request, and queues the next request.
    pub fn push_chunk(&mut self, group_id: GroupId, chunk: Chunk, config: &StorageConfig) {
        let Some(download) = self.get_mut(group_id) else { return };
        let byte_count = chunk.entries.len() as u64;
        download.request = ChunkRequest { first_index: chunk.header.last_index.get_next(), ..chunk.header.request };
        download.chunks.push(chunk);
        download.record_activity();
        download.is_large |= download.get_transfer_id().is_some() && byte_count >= config.transfer_chunk_bytes;
        // Finishing one group after another restores second copies soonest, and keeps few buffers open.
        if download.is_large {
            self.end_request(group_id).waiting_large.push_front(group_id);
        } else {
            self.end_request(group_id).waiting.push_front(group_id);
        }
        self.buffered_group_ids.insert(group_id);
        self.buffered_bytes += byte_count;
    }

    /// Queues the requests that have timed out again, and returns the groups whose sender is given up.
    pub fn advance_tick(&mut self) -> Vec<GroupId> {
        let (mut timed_out, mut silent) = (Vec::new(), Vec::new());
        for (group_id, download) in &mut self.downloads {
            let awaits_job = download.is_staged() && matches!(download.goal, Goal::Repair { .. });
            download.silent_tick_count += u32::from(!awaits_job);
            download.request_tick_count = download.request_tick_count.map(|tick_count| tick_count + 1);
            let has_timed_out = download.request_tick_count >= Some(download.timeout_tick_count);
            // A sender does not answer such a request while it cannot read the chunk.
            let is_refused = has_timed_out && download.scope == ChunkScope::Available;
            if download.silent_tick_count >= MAX_SILENT_TICK_COUNT || is_refused {
                silent.push(*group_id);
            } else if has_timed_out {
                download.timeout_tick_count = (2 * download.timeout_tick_count).min(MAX_SILENT_TICK_COUNT);
                timed_out.push(*group_id);
            }
        }
        for group_id in timed_out {
            self.end_request(group_id).waiting.push_back(group_id);
        }
        silent
    }

    /// Takes the chunks of the downloads that are received or have buffered `min_bytes`, until it has `batch_bytes`.
    /// Also returns their size, which counts as buffered until [`Self::release_buffer`].
    pub fn take_batch(&mut self, min_bytes: u64, batch_bytes: u64) -> (Vec<(GroupId, Vec<Chunk>)>, u64) {
        let mut batch = Vec::new();
        // Small and large downloads have a limit each, because a large one with a lower ID could fill every batch.
        let (mut small_bytes, mut large_bytes) = (0, 0);
        self.buffered_group_ids.retain(|group_id| {
            let Some(download) = self.downloads.get_mut(group_id) else { return false };
            let byte_count = download.get_buffered_bytes();
            let is_due = download.is_received() || byte_count >= min_bytes;
            let class_bytes = if download.is_large { &mut large_bytes } else { &mut small_bytes };
            if !is_due || download.staging_bytes.is_some() || *class_bytes >= batch_bytes {
                return true;
            }
            download.staging_bytes = Some(byte_count);
            *class_bytes += byte_count;
            batch.push((*group_id, std::mem::take(&mut download.chunks)));
            false
        });
        (batch, small_bytes + large_bytes)
    }

    pub fn release_buffer(&mut self, byte_count: u64) {
        self.buffered_bytes -= byte_count;
    }
}
