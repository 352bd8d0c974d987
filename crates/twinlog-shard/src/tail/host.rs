//! The state of one WAL about tail replicas: the tails that it holds, and the holders of its own solo leaders.

use std::collections::{BTreeMap, BTreeSet};

use twinlog_consensus::{
    DiskCheckResult, GroupId, Holder, LogIndex, MonotonicTime, NodeId, ProcessId, RegisterReply, RegisterRequest,
    ReplicaId, TailId, TailInfo, TailKey, TailReply, TailReplyBody, TailRequest, TailRequestBody, Verification,
};
use twinlog_proto::v1::{self as api, ClusterMetadata};
use twinlog_storage::{DiskStatus, Storage, TailEvent, WriteSequence};
use twinlog_witness_scheduler::Priority;

use super::candidates::HolderCandidates;
use super::cleanup::is_archived;
use super::holder::{HolderDriver, HolderIo, LocalMessage};
use super::link_changes::LinkChangeMonitor;
use crate::config::ShardConfig;
use crate::peers::PeerTable;
use crate::peers::frame::Item;
use crate::slowness::SlownessMonitor;
use crate::witness::{RegisterCaller, WitnessDriver};

/// The environment of one call on a [`TailHost`].
pub(crate) struct TailIo<'a> {
    pub now: MonotonicTime,
    pub config: &'a ShardConfig,
    pub metadata: &'a ClusterMetadata,
    pub storage: &'a mut Storage,
    pub peers: &'a mut PeerTable,
    pub slowness: &'a SlownessMonitor,
    pub witness: &'a mut WitnessDriver,
}

impl TailIo<'_> {
    fn borrow_for_holder(&mut self) -> HolderIo<'_> {
        HolderIo { storage: self.storage, peers: self.peers }
    }
}

/// Holds the tails of other nodes, and chooses the holders of this node's leaders.
pub(crate) struct TailHost {
    process_id: ProcessId,
    driver: HolderDriver,
    candidates: HolderCandidates,
    link_changes: LinkChangeMonitor,
}

impl TailHost {
    /// Restores the tails that `storage` has recovered. Call [`Self::set_metadata`] next.
    pub fn recover(storage: &mut Storage, peers: &mut PeerTable, process_id: ProcessId, status: DiskStatus) -> Self {
        Self {
            process_id,
            driver: HolderDriver::recover(HolderIo { storage, peers }, process_id, status),
            candidates: HolderCandidates::default(),
            link_changes: LinkChangeMonitor::default(),
        }
    }

    pub fn set_metadata(&mut self, metadata: &ClusterMetadata) {
        self.candidates.set_metadata(metadata, self.process_id.replica_id.node_id);
    }

    /// Returns the tails that the node holds.
    pub fn get_holder(&self) -> &Holder {
        self.driver.get_holder()
    }

    /// Returns the nodes that can hold the tails of this node's leaders.
    pub fn get_candidates(&self) -> &HolderCandidates {
        &self.candidates
    }

    /// Returns when a reply to a survivor's peer is due (T9). All other timers run at the shard's tick.
    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        self.driver.get_next_deadline()
    }

    /// Returns the nodes that this node must dial. One can repeat.
    pub fn list_needed_node_ids(&self) -> impl Iterator<Item = NodeId> {
        let survivor_neighbors = self.link_changes.get_survivor_neighbors().iter().copied();
        self.candidates.list_node_ids().chain(self.driver.list_queried_node_ids()).chain(survivor_neighbors)
    }

    /// Returns the leaders of the open tails. The node must time their silence, also if it does not dial them.
    pub fn list_leader_node_ids(&self) -> BTreeSet<NodeId> {
        self.driver.list_leaders().iter().map(|leader| leader.node_id).collect()
    }

    /// Returns the tails that a forced recovery must append, also if no register names them (T8).
    pub fn list_retained_tails(&self) -> Vec<api::RetainedTail> {
        let ReplicaId { node_id, storage_id } = self.process_id.replica_id;
        let encode_key = |TailKey { group_id, tail_id: TailId { generation, epoch } }| api::RetainedTail {
            group: group_id.0,
            generation: generation.0,
            epoch: Some(api::Epoch { term: epoch.term.0, subterm: epoch.subterm.0 }),
            holder_node_id: node_id.0,
            holder_storage_id: storage_id.0,
        };
        let tails = self.get_holder().iterate_tails().filter(|tail| tail.stored.state.is_retained);
        tails.map(|tail| encode_key(tail.key)).collect()
    }

    /// Returns the groups whose latest tail can no longer prove a takeover to be without a loss (T5).
    pub fn list_doubtful_groups(&self) -> Vec<u32> {
        let latest_tails =
            BTreeMap::from_iter(self.get_holder().iterate_tails().map(|tail| (tail.key.group_id.0, tail)));
        let is_doubtful =
            |tail: &TailInfo| tail.is_unreadable || tail.stored.state.verification != Verification::Verified;
        latest_tails.into_iter().filter(|(_, tail)| is_doubtful(tail)).map(|(group, _)| group).collect()
    }

    /// Returns the tails that a forced recovery has outdated, and that no leader has found in its log.
    pub fn list_archived_tails(&self, metadata: &ClusterMetadata) -> Vec<TailKey> {
        self.get_holder().iterate_tails().map(|tail| tail.key).filter(|key| is_archived(metadata, *key)).collect()
    }

    /// Handles the `request` of a replica in the process `sender`.
    pub fn handle_request(&mut self, io: &mut TailIo, sender: ProcessId, group_id: GroupId, request: TailRequest) {
        // The holder answers a peer only once it suspects the leader, whose next heartbeat can be a second away (T3).
        if matches!(request.body, TailRequestBody::Close { .. })
            && let Some(tail) = self.get_holder().get_tail(TailKey { group_id, tail_id: request.tail_id })
            && let Some(leader) = tail.leader
        {
            io.peers.expect_frame(io.now, leader.replica_id);
        }
        // The disk of an inactive process may be a copy, so it answers no close.
        if io.witness.get_rollback_guard().get_inactive_reason().is_none() {
            let io = io.borrow_for_holder();
            self.driver.step_holder(io, |holder, context| holder.handle_request(context, sender, group_id, request));
        } else if matches!(request.body, TailRequestBody::Append(_)) {
            let reply = TailReply { tail_id: request.tail_id, body: TailReplyBody::Rejected };
            io.peers.send_to_replica(sender.replica_id, &Item::TailReply { group_id, reply });
        }
    }

    /// Sends the acknowledgements that have waited for the writes up to `sequence`.
    pub fn handle_writes_durable(&mut self, io: &mut TailIo, sequence: WriteSequence) {
        self.driver.handle_writes_durable(io.borrow_for_holder(), sequence);
    }

    /// Returns the number of tails that it has trimmed.
    pub fn handle_storage_event(&mut self, io: &mut TailIo, event: TailEvent) -> usize {
        self.driver.handle_storage_event(io.borrow_for_holder(), event)
    }

    /// Deletes the tails of `group_id` that the register in `reply` has outdated, or asks its leader about them (T8).
    pub fn handle_register_reply(&mut self, io: &mut TailIo, group_id: GroupId, reply: RegisterReply) {
        self.driver.record_register_reply(group_id);
        if let RegisterReply::Value(stored) = reply
            && stored.register.store_id.0 == io.metadata.store_id
        {
            self.driver.step_holder(io.borrow_for_holder(), |holder, context| {
                holder.delete_outdated_tails(context, group_id, &stored.register)
            });
            self.driver.start_deletion_query(io.now, group_id, &stored.register);
        }
    }

    /// See [`Holder::invalidate_disk`].
    pub fn invalidate_disk(&mut self, io: &mut TailIo, verdict: DiskCheckResult) {
        self.driver.step_holder(io.borrow_for_holder(), |holder, context| holder.invalidate_disk(context, verdict));
    }

    /// Closes every tail at a graceful stop, so that it stays verified across a reboot (T3).
    pub fn close_all_tails(&mut self, io: &mut TailIo) {
        self.driver.step_holder(io.borrow_for_holder(), |holder, context| holder.close_open_tails(context, |_| true));
    }

    /// Deletes the tail of `key` at an operator's request.
    pub fn delete_tail(&mut self, io: &mut TailIo, key: TailKey) {
        self.driver.step_holder(io.borrow_for_holder(), |holder, context| holder.delete_tail(context, key));
    }

    /// Does the holder's work of one loop iteration. Returns early with each reply for a replica of this node, so call it
    /// until it returns `None`.
    pub fn advance_holder(&mut self, io: &mut TailIo) -> Option<(GroupId, TailReply)> {
        while let Some((key, purpose)) = self.driver.poll_record_call(io.now, io.witness) {
            let io = io.borrow_for_holder();
            self.driver.step_holder(io, |holder, context| holder.handle_record_confirmed(context, key, purpose));
        }
        if self.driver.start_scan(io.now) {
            self.scan_tails(io);
        }
        while let Some((group_id, message)) = self.driver.poll_local_message() {
            match message {
                LocalMessage::Request(request) => self.handle_request(io, self.process_id, group_id, request),
                LocalMessage::Reply(reply) => return Some((group_id, reply)),
            }
        }
        self.driver.start_entry_reads(io.borrow_for_holder());
        None
    }

    fn scan_tails(&mut self, io: &mut TailIo) {
        self.driver.close_orphaned_tails(io.borrow_for_holder());
        self.driver.send_deletion_queries(io.peers, io.now);
        for group_id in self.driver.take_due_reads(io.now, io.metadata) {
            let caller = RegisterCaller::Holder(group_id);
            io.witness.call_register(group_id, caller, RegisterRequest::Read, Priority::Background);
        }
    }

    /// Sends the `request` of one of this node's replicas to `holder`, which can be this node.
    pub fn send_request(&mut self, peers: &mut PeerTable, holder: ReplicaId, group_id: GroupId, request: TailRequest) {
        if holder == self.process_id.replica_id {
            self.driver.send_local_request(group_id, request);
        } else {
            peers.send_to_replica(holder, &Item::TailRequest { group_id, request });
        }
    }

    /// See [`HolderCandidates::record_append`].
    pub fn record_append(&mut self, node_id: NodeId, key: TailKey, last_index: LogIndex, sequence: WriteSequence) {
        self.candidates.record_append(node_id, key, last_index, sequence);
    }

    /// Ends the timing of the append that `reply` of `node_id` answers.
    pub fn record_reply(&mut self, node_id: NodeId, group_id: GroupId, reply: &TailReply) {
        self.candidates.record_reply(node_id, group_id, reply);
    }

    /// See [`HolderCandidates::record_failure`].
    pub fn record_holder_failure(&mut self, now: MonotonicTime, holder: ProcessId) {
        self.candidates.record_failure(now, holder);
    }

    /// Makes the node connect to its candidates in the other rack, and use them (T10).
    pub fn require_other_rack(&mut self, peers: &mut PeerTable) {
        if self.candidates.require_other_rack() {
            peers.invalidate_needed_nodes();
        }
    }

    /// Makes [`Self::poll_recovered_holder`] report when `holder` is no longer suspected.
    pub fn watch_holder(&mut self, holder: ReplicaId) {
        self.candidates.watch_node(holder);
    }

    pub fn poll_recovered_holder(&mut self, peers: &PeerTable) -> Option<ReplicaId> {
        self.candidates.poll_recovered_holder(peers)
    }

    /// Chooses the holders for new epochs. Returns whether the choice or a connection has changed.
    pub fn update_choice(&mut self, io: &TailIo) -> bool {
        let guard = io.witness.get_rollback_guard();
        // The first call to a witness that has become slow times out early.
        let is_witness_available =
            guard.get_store_loss().is_none() && io.witness.get_rollback_driver().count_unanswered_calls() <= 1;
        let last_flush = (io.storage.get_durable_sequence(), io.storage.get_last_flush_duration());
        let round_trip = guard.get_slow_round_trip();
        let peers = (&*io.peers, io.slowness);
        self.candidates.update_choice(io.now, peers, last_flush, is_witness_available, round_trip, io.config)
    }

    /// Returns whether [`Self::scan_links`] is due, and schedules the next.
    pub fn start_link_scan(&mut self, now: MonotonicTime) -> bool {
        self.link_changes.start_scan(now)
    }

    /// Dials the holder candidates of `survivor`, a suspected node that has fenced a replica of this one. Returns whether the
    /// fenced replicas must read their registers again (T4).
    pub fn scan_links(&mut self, io: &mut TailIo, survivor: Option<NodeId>) -> bool {
        if self.link_changes.set_survivor(io.metadata, survivor) {
            io.peers.invalidate_needed_nodes();
        }
        self.link_changes.poll_read(io.now, io.peers)
    }
}
