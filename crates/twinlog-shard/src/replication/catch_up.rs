//! Paces the entries for followers that are behind, so that commits on the same link and disk stay fast.
//!
//! A node pair starts its next round when the peer has flushed the last one, or after a fixed interval if the round trip
//! is long. The node also spaces its rounds to stay within `catch_up_bytes_per_second`. A group stays first until it
//! is live, because a group is exposed until its last byte has arrived. The group with the most bytes on one copy is next.

use std::collections::{BTreeMap, BinaryHeap};
use std::time::Duration;

use twinlog_consensus::{Entry, GroupId, MonotonicTime, NodeId, ReplicaId};
use twinlog_storage::{ReadId, StorageError};

use super::{Phase, transfer_queue::TransferQueue};
use crate::Shard;
use crate::context::ShardContext;
use crate::group::Group;
use crate::peers::Peer;

/// The paced bytes of one round. They prolong one loop iteration and one flush of the peer.
const ROUND_BYTES: usize = 32 << 10;
/// A round that is not flushed after this long no longer holds up the next, so a long round trip leaves 8 MiB/s.
const MAX_ROUND_INTERVAL: Duration = Duration::from_millis(4);
/// Rounds overlap only while the link has fewer bytes than this in flight. Commits queue behind them.
const MAX_OVERLAP_BYTES: u64 = 2 << 20;
/// The most bytes that new writes add to one round.
const MAX_CREDIT_BYTES: usize = 4 << 20;
/// The most disk reads for catch-up in flight.
const MAX_ENTRY_READS: usize = 16;
/// Unused time that later rounds may make up for, since timers fire late.
const MAX_BURST: Duration = Duration::from_millis(2);

/// Puts a group whose catch-up a disk read has interrupted before all others.
const STARTED_PRIORITY: u64 = u64::MAX;

/// The catch-up state of the node.
#[derive(Default)]
pub(crate) struct CatchUpScheduler {
    next_round_at: MonotonicTime,
    /// The node of the last round, so that peers are served round-robin.
    last_node_id: NodeId,
    pub(super) entry_reads: BTreeMap<ReadId, (GroupId, ReplicaId)>,
    pub(super) transfers: TransferQueue,
    /// An empty buffer that is reused for reads of entries.
    pub(super) entry_buffer: Vec<Entry>,
}

/// The catch-up state of one node pair.
#[derive(Default)]
pub(crate) struct PeerCatchUp {
    /// Each group with the bytes that its follower lacked when it was queued, or with `STARTED_PRIORITY`.
    queue: BinaryHeap<(u64, GroupId, ReplicaId)>,
    /// The link's sent bytes at the end of the last round.
    round_end_bytes: u64,
    round_sent_at: MonotonicTime,
    /// The bytes appended to groups that are behind. They are sent beyond the rate, so catch-up always converges.
    credit_bytes: usize,
}

impl PeerCatchUp {
    /// Forgets the round in flight, which ended with its connection.
    pub fn reset_round(&mut self) {
        self.round_end_bytes = 0;
    }
}

impl Peer {
    /// Returns from when the next round may start, or `None` if it waits for an input.
    fn get_next_round_time(&self) -> Option<MonotonicTime> {
        let link = self.get_healthy_link().filter(|_| !self.catch_up.queue.is_empty())?;
        if link.get_acknowledged_bytes() >= self.catch_up.round_end_bytes {
            return Some(self.catch_up.round_sent_at);
        }
        (link.get_bytes_in_flight() < MAX_OVERLAP_BYTES).then(|| self.catch_up.round_sent_at + MAX_ROUND_INTERVAL)
    }

    fn end_round(&mut self, now: MonotonicTime) {
        self.catch_up.round_sent_at = now;
        self.catch_up.round_end_bytes = self.link.as_ref().map_or(0, |link| link.get_sent_bytes());
    }
}

impl Shard {
    /// Starts the rounds and transfers that are due.
    pub(crate) fn run_catch_up(&mut self) {
        while self.context.now.monotonic >= self.context.catch_up.next_round_at
            && let Some(node_id) = self.find_next_round_node()
        {
            self.send_round(node_id);
        }
        self.start_transfers();
    }

    pub(crate) fn get_next_catch_up_deadline(&self) -> Option<MonotonicTime> {
        if self.context.catch_up.transfers.has_next() {
            return Some(self.context.now.monotonic);
        }
        self.list_round_times().map(|(_, time)| time.max(self.context.catch_up.next_round_at)).min()
    }

    pub(crate) fn handle_entries_read(&mut self, read_id: ReadId, result: Result<Vec<Entry>, StorageError>) {
        let context = &mut self.context;
        let Some((group_id, follower)) = context.catch_up.entry_reads.remove(&read_id) else { return };
        let Some(group) = self.groups.get_mut(group_id) else { return };
        if group.streams.get_phase(follower) != Some(Phase::Reading(read_id)) {
            return;
        }
        match result {
            Ok(mut entries) => {
                group.streams.set_phase(follower, Phase::Queued);
                context.counters.catch_up_bytes += group.send_entries(context, follower, &mut entries) as u64;
                group.mark_ready(context);
                if let Some(peer) = context.peers.nodes.get_mut(&follower.node_id) {
                    peer.catch_up.queue.push((STARTED_PRIORITY, group_id, follower));
                    peer.end_round(context.now.monotonic);
                }
            }
            Err(error) => group.restart_after_failure(context, follower, &error),
        }
    }

    /// Returns the peers that have a round to send, each with the time from which it may start.
    fn list_round_times(&self) -> impl Iterator<Item = (NodeId, MonotonicTime)> {
        let peers =
            self.context.peers.nodes.iter().filter(|_| self.context.catch_up.entry_reads.len() < MAX_ENTRY_READS);
        peers.filter_map(|(node_id, peer)| Some((*node_id, peer.get_next_round_time()?)))
    }

    fn find_next_round_node(&self) -> Option<NodeId> {
        let due_rounds = self.list_round_times().filter(|(_, time)| *time <= self.context.now.monotonic);
        due_rounds.map(|(node_id, _)| node_id).min_by_key(|id| (*id <= self.context.catch_up.last_node_id, *id))
    }

    fn send_round(&mut self, node_id: NodeId) {
        let context = &mut self.context;
        let Some(peer) = context.peers.nodes.get_mut(&node_id) else { return };
        let credit_bytes = std::mem::take(&mut peer.catch_up.credit_bytes);
        let mut queue = std::mem::take(&mut peer.catch_up.queue);
        let mut used_bytes = 0;
        while used_bytes < ROUND_BYTES + credit_bytes
            && context.catch_up.entry_reads.len() < MAX_ENTRY_READS
            && let Some(&(_, group_id, follower)) = queue.peek()
        {
            let max_bytes = ROUND_BYTES + credit_bytes - used_bytes;
            match self.groups.get_mut(group_id).and_then(|group| group.advance_catch_up(context, follower, max_bytes)) {
                Some(group_bytes) => used_bytes += group_bytes,
                None => drop(queue.pop()),
            }
        }
        if let Some(peer) = context.peers.nodes.get_mut(&node_id) {
            peer.catch_up.queue = queue;
            if used_bytes > 0 {
                peer.end_round(context.now.monotonic);
            }
        }
        let paced_bytes = used_bytes.saturating_sub(credit_bytes) as f64;
        let earliest_start = MonotonicTime(context.now.monotonic.0.saturating_sub(MAX_BURST.as_nanos() as u64));
        context.catch_up.next_round_at = context.catch_up.next_round_at.max(earliest_start)
            + Duration::from_secs_f64(paced_bytes / context.config.catch_up_bytes_per_second as f64);
        context.catch_up.last_node_id = node_id;
    }
}

impl Group {
    /// Lets the followers that are behind receive `appended_bytes` beyond the catch-up rate.
    pub fn credit_catch_up(&self, context: &mut ShardContext, appended_bytes: usize) {
        for stream in self.streams.streams.iter().filter(|s| matches!(s.phase, Phase::Queued | Phase::Reading(_))) {
            if let Some(peer) = context.peers.nodes.get_mut(&stream.follower.node_id) {
                peer.catch_up.credit_bytes = (peer.catch_up.credit_bytes + appended_bytes).min(MAX_CREDIT_BYTES);
            }
        }
    }

    pub(super) fn queue_catch_up(&mut self, context: &mut ShardContext, follower: ReplicaId) {
        let Some(progress) = self.replica.get_follower_progress(follower) else { return };
        let exposed_bytes = context.get_log(self.id).get_bytes_after(progress.next_index.get_previous());
        if let Some(peer) = context.peers.get_healthy_peer(follower) {
            peer.catch_up.queue.push((exposed_bytes, self.id, follower));
            self.streams.set_phase(follower, Phase::Queued);
        }
    }

    /// Sends or starts to read about `max_bytes`, and returns that size. Returns `None` if the group leaves the queue.
    fn advance_catch_up(&mut self, context: &mut ShardContext, follower: ReplicaId, max_bytes: usize) -> Option<usize> {
        if self.streams.get_phase(follower) != Some(Phase::Queued) {
            return None;
        }
        let progress = self.replica.get_follower_progress(follower)?;
        if progress.next_index > progress.sendable_index {
            self.mark_live(context, follower, progress.sendable_index);
            self.mark_ready(context);
            return None;
        }
        if self.needs_transfer(context, follower, progress.next_index) {
            self.queue_transfer(context, follower);
            return None;
        }
        self.streams.end_transfer_series(follower);
        let lag_bytes = context.get_log(self.id).get_bytes_after(progress.next_index.get_previous());
        let sent_bytes = self.send_next_entries(context, follower, max_bytes);
        context.counters.catch_up_bytes += sent_bytes.unwrap_or(0) as u64;
        // A stream that has reached the end becomes live now, before a new entry puts it behind again.
        if self.get_next_index(follower) > Some(progress.sendable_index) {
            self.mark_live(context, follower, progress.sendable_index);
        }
        Some(sent_bytes.unwrap_or(max_bytes.min(lag_bytes as usize)).max(1))
    }
}
