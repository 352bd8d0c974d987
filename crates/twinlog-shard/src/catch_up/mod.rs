//! Decides when a node sends which backlog, so that the commits on the same link and disks stay fast.
//!
//! Groups queue tasks, and the shard performs the [`Grant`]s. Peers take turns. Entries share one budget, which protects the
//! WAL of their receivers, and all bytes for the other rack share another, which follows the queue of the rack link.

mod backfill_queue;
mod budget;
mod entry_rounds;
mod fragments;
mod peer_queue;
mod probes;
mod rack_link;
mod running_state_syncs;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use twinlog_consensus::{GroupId, MonotonicTime, NodeId, ReplicaId};
use twinlog_storage::ReadId;

use self::backfill_queue::BackfillQueue;
use self::budget::ByteBudget;
use self::entry_rounds::{LinkProgress, MAX_REFUND_BYTES};
pub(crate) use self::peer_queue::Priority;
use self::peer_queue::{PeerQueue, Task, TaskKind};
use self::rack_link::RackLinkPacer;
use self::running_state_syncs::{RunningStateSyncs, classify_state_sync};
use crate::config::ShardConfig;
use crate::interface::{ConnectionKind, LinkId};
use crate::peers::PeerTable;

/// The most disk reads for catch-up in flight.
const MAX_ENTRY_READ_COUNT: usize = 16;
/// A saturated loop, whose iterations take this long, still gets the whole rate of entries.
const MAX_ENTRY_BURST: Duration = Duration::from_millis(20);
/// A node sends its backlog of entries no faster than it must to end within this time, unless credits wait for it. Faster entries only
/// prolong the flushes of both nodes, which commits wait for.
const ENTRY_BACKLOG_DURATION: Duration = Duration::from_millis(400);
const MIN_ENTRY_BYTES_PER_SECOND: f64 = 3e6;
/// Entries that their follower only holds cost it no flush, and all groups wait for the largest backlog. So only this part of their
/// size counts toward the rate of entries and the rounds.
const HELD_ENTRY_DIVISOR: usize = 8;
/// A bulk message up to this size is a request or a short answer, which need not wait for the budget.
const MAX_UNPACED_MESSAGE_BYTES: usize = 128;
/// A probe is repeated after this time, because the sends wait for an echo.
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
/// The state of a peer is dropped after this time without a send.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(4);

/// A peer, and whether the sends to it are paced by the rack link.
#[derive(Clone, Copy)]
pub(crate) struct Route {
    pub node_id: NodeId,
    pub is_paced: bool,
}

/// What the shard must do now.
pub(crate) enum Grant {
    /// Send about `max_bytes`, or `max_held_bytes` that the follower holds, and call [`CatchUpScheduler::finish_grant`].
    Entries {
        group_id: GroupId,
        follower: ReplicaId,
        max_bytes: usize,
        max_held_bytes: usize,
    },
    StateSync {
        group_id: GroupId,
        follower: ReplicaId,
    },
    BulkFrame {
        node_id: NodeId,
        frame: Bytes,
    },
    DelayProbe {
        node_id: NodeId,
    },
}

/// What a group has sent or started to read.
#[derive(Clone, Copy, Default)]
pub(crate) struct SentEntries {
    pub byte_count: usize,
    pub is_held: bool,
}

#[derive(Clone, Copy)]
enum Step {
    Probe,
    StartStateSync(TaskKind, Task),
    SendEntries(Task),
    SendBulkFrame,
}

/// Returns how many bytes of entries this node may send to `node_id` before it learns of the space that they have taken. About four
/// nodes send to it, and an entry is in the WAL and then in a segment. A follower that is overfilled cannot even compact.
pub(crate) fn get_space_for_entries(peers: &PeerTable, node_id: NodeId) -> u64 {
    let usable_kib = peers.get_report(node_id).and_then(|report| report.extension.usable_disk_kib);
    usable_kib.map_or(u64::MAX, |kib| (u64::from(kib) << 10) / 16)
}

/// Returns `None` unless `node_id` is healthy.
fn find_link_progress(peers: &PeerTable, node_id: NodeId) -> Option<LinkProgress> {
    let link = peers.get_healthy_link(node_id)?;
    Some(LinkProgress {
        id: link.id,
        sent_bytes: link.get_sent_bytes(),
        acknowledged_bytes: link.get_acknowledged_bytes(),
        max_unflushed_bytes: get_space_for_entries(peers, node_id),
    })
}

pub(crate) struct CatchUpScheduler {
    peers: BTreeMap<NodeId, PeerQueue>,
    /// The peers of the last send and of the last probe. Those after them go first.
    last_node_ids: [NodeId; 2],
    /// Alternates, so that neither entries nor bulk frames take the whole budget.
    prefers_entries: bool,
    entry_budget: ByteBudget,
    max_entry_bytes_per_second: f64,
    /// The backlogs that were queued since the scheduler was last idle.
    entry_backlog_bytes: u64,
    rack_link: RackLinkPacer,
    state_syncs: RunningStateSyncs,
    entry_reads: BTreeMap<ReadId, (GroupId, ReplicaId)>,
    backfills: BackfillQueue,
}

impl CatchUpScheduler {
    pub fn new(config: &ShardConfig) -> Self {
        Self {
            peers: BTreeMap::new(),
            last_node_ids: Default::default(),
            prefers_entries: false,
            entry_budget: ByteBudget::new(config.catch_up_bytes_per_second as f64, MAX_ENTRY_BURST),
            max_entry_bytes_per_second: config.catch_up_bytes_per_second as f64,
            entry_backlog_bytes: 0,
            rack_link: RackLinkPacer::default(),
            state_syncs: RunningStateSyncs::default(),
            entry_reads: BTreeMap::new(),
            backfills: BackfillQueue::default(),
        }
    }

    pub fn enqueue_entries(
        &mut self,
        now: MonotonicTime,
        route: Route,
        group_id: GroupId,
        follower: ReplicaId,
        priority: Priority,
    ) {
        if !priority.is_started {
            let earlier_bytes = if self.peers.is_empty() { 0 } else { self.entry_backlog_bytes };
            let backlog_bytes = if priority.has_waiting_credits { u64::MAX } else { priority.backlog_bytes };
            self.entry_backlog_bytes = earlier_bytes.saturating_add(backlog_bytes);
            let rate = self.entry_backlog_bytes as f64 / ENTRY_BACKLOG_DURATION.as_secs_f64();
            self.entry_budget.set_rate(now, rate.max(MIN_ENTRY_BYTES_PER_SECOND).min(self.max_entry_bytes_per_second));
        }
        self.get_peer(route).get_tasks_mut(TaskKind::Entries).insert(Task {
            priority: Reverse(priority),
            group_id,
            follower,
        });
    }

    pub fn enqueue_state_sync(&mut self, route: Route, group_id: GroupId, follower: ReplicaId, priority: Priority) {
        let tasks = self.get_peer(route).get_tasks_mut(classify_state_sync(priority.backlog_bytes));
        tasks.insert(Task { priority: Reverse(priority), group_id, follower });
    }

    /// Queues a message of storage for the bulk connection, or returns it if it need not wait.
    pub fn enqueue_bulk_message(&mut self, route: Route, peers: &PeerTable, message: Bytes) -> Option<Bytes> {
        let is_queue_empty = self.peers.get(&route.node_id).is_none_or(|peer| peer.bulk_queue.is_empty());
        if is_queue_empty && (!route.is_paced || message.len() <= MAX_UNPACED_MESSAGE_BYTES) {
            return Some(message);
        }
        let queue = &mut self.get_peer(route).bulk_queue;
        queue.set_link(peers.find_link_id(route.node_id, ConnectionKind::Bulk));
        queue.push_message(message);
        None
    }

    /// Returns the message of storage that a `frame` of the bulk connection is or completes.
    pub fn reassemble_message(
        &mut self,
        node_id: NodeId,
        link_id: LinkId,
        frame: Bytes,
    ) -> Result<Option<Bytes>, String> {
        self.peers.entry(node_id).or_default().reassembly.add_frame(link_id, frame)
    }

    /// Lets a follower on `node_id` that is behind receive the `byte_count` bytes of a new entry beyond the rates.
    pub fn refund_bytes(&mut self, now: MonotonicTime, node_id: NodeId, byte_count: usize, needs_entries: bool) {
        let Some(peer) = self.peers.get_mut(&node_id) else { return };
        if needs_entries {
            peer.rounds.refund_bytes(byte_count);
            self.entry_budget.refund_bytes(now, byte_count, MAX_REFUND_BYTES);
        }
        if peer.is_paced {
            self.rack_link.refund_bytes(now, byte_count);
        }
    }

    pub fn get_next_deadline(&self, peers: &PeerTable) -> Option<MonotonicTime> {
        let steps = self.peers.iter().flat_map(|(node_id, peer)| self.list_steps(*node_id, peer, peers));
        steps.map(|(time, _)| time).chain(self.backfills.get_next_deadline()).min()
    }

    /// Returns the next work that is due. It is no state sync unless `may_start_state_sync`.
    pub fn poll_grant(&mut self, now: MonotonicTime, peers: &PeerTable, may_start_state_sync: bool) -> Option<Grant> {
        loop {
            let (node_id, step) = self.find_due_step(now, peers, may_start_state_sync)?;
            let peer = self.peers.get_mut(&node_id)?;
            match step {
                Step::Probe => {
                    let link_id = peers.find_link_id(node_id, ConnectionKind::Replication);
                    (peer.probe, peer.has_unprobed_send) = (link_id.map(|link_id| (link_id, now)), false);
                    self.last_node_ids[1] = node_id;
                    self.rack_link.record_probe(now);
                    return Some(Grant::DelayProbe { node_id });
                }
                Step::StartStateSync(kind, task) => {
                    peer.get_tasks_mut(kind).remove(&task);
                    self.last_node_ids[0] = node_id;
                    return Some(Grant::StateSync { group_id: task.group_id, follower: task.follower });
                }
                Step::SendEntries(Task { group_id, follower, .. }) => {
                    let link_bytes = if peer.is_paced { self.rack_link.get_send_bytes(now) } else { usize::MAX };
                    let link = find_link_progress(peers, node_id)?;
                    let round_bytes = peer.rounds.open_round(now, link);
                    let held_bytes = (round_bytes * HELD_ENTRY_DIVISOR).min(link.max_unflushed_bytes as usize / 2);
                    let [max_bytes, max_held_bytes] = [0, held_bytes].map(|size| size.max(round_bytes).min(link_bytes));
                    return Some(Grant::Entries { group_id, follower, max_bytes, max_held_bytes });
                }
                Step::SendBulkFrame => {
                    peer.bulk_queue.set_link(peers.find_link_id(node_id, ConnectionKind::Bulk));
                    if let Some(frame) = peer.bulk_queue.pop_frame(self.rack_link.get_send_bytes(now)) {
                        self.prefers_entries = true;
                        self.record_send(now, node_id, frame.len());
                        return Some(Grant::BulkFrame { node_id, frame });
                    }
                }
            }
        }
    }

    /// Records the result of the last [`Grant::Entries`]. `None` ends its task.
    pub fn finish_grant(&mut self, now: MonotonicTime, peers: &PeerTable, node_id: NodeId, sent: Option<SentEntries>) {
        if let Some(sent) = sent {
            self.record_entries(now, peers, node_id, sent);
        } else if let Some(peer) = self.peers.get_mut(&node_id) {
            peer.get_tasks_mut(TaskKind::Entries).pop_first();
        }
    }

    /// Charges entries that were just sent to `node_id`.
    pub fn record_entries(&mut self, now: MonotonicTime, peers: &PeerTable, node_id: NodeId, sent: SentEntries) {
        let charged_bytes = sent.byte_count.div_ceil(if sent.is_held { HELD_ENTRY_DIVISOR } else { 1 });
        if let Some(peer) = self.peers.get_mut(&node_id) {
            peer.rounds.record_send(find_link_progress(peers, node_id), charged_bytes);
        }
        self.prefers_entries = false;
        self.entry_budget.charge_bytes(now, charged_bytes);
        self.record_send(now, node_id, sent.byte_count);
    }

    /// Returns how much of `max_bytes` the next part of a backfill or a prefill may have.
    pub fn limit_tail_part(&mut self, now: MonotonicTime, route: Route, max_bytes: usize) -> usize {
        let burst_bytes = if route.is_paced { self.rack_link.find_max_burst_bytes(now) } else { None };
        burst_bytes.map_or(max_bytes, |burst_bytes| burst_bytes.min(max_bytes))
    }

    /// Charges a part of a backfill or a prefill to the rack link, and delays the next part until the link allows it.
    pub fn record_tail_part(&mut self, now: MonotonicTime, route: Route, byte_count: usize) {
        if route.is_paced {
            self.get_peer(route);
            self.rack_link.get_send_bytes(now);
            self.record_send(now, route.node_id, byte_count);
            self.backfills.await_rack_link(self.rack_link.get_budget_time());
        }
    }

    /// Returns the state of the one part of a backfill or a prefill that may be in flight.
    pub fn get_backfills(&mut self) -> &mut BackfillQueue {
        &mut self.backfills
    }

    /// Handles the answer to the probe of `sent_at`, which has arrived at `received_at` by the clock of `node_id`.
    pub fn handle_delay_echo(
        &mut self,
        now: MonotonicTime,
        node_id: NodeId,
        sent_at: MonotonicTime,
        received_at: MonotonicTime,
    ) {
        if let Some(peer) = self.peers.get_mut(&node_id) {
            peer.probe.take_if(|(_, time)| *time == sent_at);
            self.rack_link.handle_echo(now, sent_at, peer.transit_times.measure_delay(now, sent_at, received_at));
            self.backfills.shorten_link_wait(self.rack_link.get_budget_time());
        }
    }

    pub fn record_state_sync_start(&mut self, group_id: GroupId, byte_count: u64) {
        self.state_syncs.add_state_sync(group_id, byte_count);
    }

    pub fn record_state_sync_end(&mut self, group_id: GroupId) {
        self.state_syncs.remove_state_sync(group_id);
    }

    pub fn add_entry_read(&mut self, read_id: ReadId, group_id: GroupId, follower: ReplicaId) {
        self.entry_reads.insert(read_id, (group_id, follower));
    }

    pub fn take_entry_read(&mut self, read_id: ReadId) -> Option<(GroupId, ReplicaId)> {
        self.entry_reads.remove(&read_id)
    }

    /// Drops the state of the peers that need none, so that a healthy node visits no peer.
    pub fn remove_idle_peers(&mut self, now: MonotonicTime, peers: &PeerTable) {
        self.peers.retain(|node_id, peer| {
            peers.get_status(now, *node_id).is_some()
                && (!peer.is_empty() || now < peer.last_send_at + MAX_IDLE_DURATION)
        });
    }

    fn get_peer(&mut self, route: Route) -> &mut PeerQueue {
        let peer = self.peers.entry(route.node_id).or_default();
        peer.is_paced = route.is_paced;
        peer
    }

    fn record_send(&mut self, now: MonotonicTime, node_id: NodeId, byte_count: usize) {
        let Some(peer) = self.peers.get_mut(&node_id) else { return };
        (peer.last_send_at, peer.has_unprobed_send, self.last_node_ids[0]) = (now, true, node_id);
        if peer.is_paced {
            self.rack_link.record_send(now, byte_count);
        }
    }

    fn find_due_step(
        &self,
        now: MonotonicTime,
        peers: &PeerTable,
        may_start_state_sync: bool,
    ) -> Option<(NodeId, Step)> {
        let steps = self.peers.iter().flat_map(|(node_id, peer)| {
            self.list_steps(*node_id, peer, peers)
                .filter(move |(time, _)| *time <= now)
                .map(|(_, step)| (*node_id, step))
        });
        steps.filter(|(_, step)| may_start_state_sync || !matches!(step, Step::StartStateSync(..))).min_by_key(
            |(node_id, step)| {
                // A probe precedes the bytes of its own node, and a state sync's start costs no budget.
                let (rank, last_node_id) = match step {
                    Step::Probe => (0, self.last_node_ids[1]),
                    Step::StartStateSync(..) => (1, self.last_node_ids[0]),
                    Step::SendEntries(_) => (3 - u8::from(self.prefers_entries), self.last_node_ids[0]),
                    Step::SendBulkFrame => (2 + u8::from(self.prefers_entries), self.last_node_ids[0]),
                };
                (rank.min(2), *node_id <= last_node_id, *node_id, rank)
            },
        )
    }

    /// Returns what `peer` can do without a further input, each with the time from which it may.
    fn list_steps(
        &self,
        node_id: NodeId,
        peer: &PeerQueue,
        peers: &PeerTable,
    ) -> impl Iterator<Item = (MonotonicTime, Step)> {
        let link = find_link_progress(peers, node_id);
        let link_time = if peer.is_paced { self.rack_link.find_send_time() } else { Some(MonotonicTime(0)) };
        let task = peer.get_tasks(TaskKind::Entries).first().filter(|_| self.entry_reads.len() < MAX_ENTRY_READ_COUNT);
        let task = task.zip(link.and_then(|link| peer.rounds.get_ready_time(link)));
        let entries = task.zip(link_time).map(|((task, round_time), link_time)| {
            (round_time.max(link_time).max(self.entry_budget.get_ready_time()), Step::SendEntries(*task))
        });
        let bulk_frame = link_time.filter(|_| !peer.bulk_queue.is_empty()).map(|time| (time, Step::SendBulkFrame));
        let state_sync = [TaskKind::LargeStateSync, TaskKind::SmallStateSync].into_iter().find_map(|kind| {
            let mut tasks = self.state_syncs.has_capacity(kind).then(|| peer.get_tasks(kind).iter())?;
            // Storage runs one state sync per group, so a group's peer and its learner alternate.
            let task = tasks.find(|task| !self.state_syncs.contains_group(task.group_id))?;
            Some((MonotonicTime(0), Step::StartStateSync(kind, *task)))
        });
        let is_active = peer.has_unprobed_send
            || task.is_some()
            || !peer.bulk_queue.is_empty()
            || self.rack_link.get_budget_time() > self.rack_link.get_probe_time();
        // A suspected peer is probed too. Its chunks continue, and their queue may be the cause of the suspicion.
        let link_id = peers.find_link_id(node_id, ConnectionKind::Replication);
        let probe = link_id.filter(|_| peer.is_paced && is_active).map(|link_id| {
            let timeout_time = peer.probe.filter(|(id, _)| *id == link_id).map(|(_, sent_at)| sent_at + PROBE_TIMEOUT);
            (self.rack_link.get_probe_time().max(timeout_time.unwrap_or_default()), Step::Probe)
        });
        [probe, state_sync, entries, bulk_frame].into_iter().flatten()
    }
}
