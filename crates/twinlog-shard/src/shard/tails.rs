//! Passes the messages of tail replicas to the node's holder and to its replicas.

use std::collections::BTreeMap;

use twinlog_consensus::{
    Epoch, Generation, GroupId, Holder, HolderContext, NodeId, ProcessId, RegisterReply, RegisterRequest, ReplicaId,
    StorageId, Subterm, TailId, TailInfo, TailKey, TailLocation, TailReply, TailReplyBody, TailRequest,
    TailRequestBody, Term, Verification,
};
use twinlog_proto::v1 as api;
use twinlog_storage::{TailEvent, WriteSequence};
use twinlog_witness_scheduler::Priority;

use super::Shard;
use crate::peers::frame::Item;
use crate::tail::{HolderDriver, HolderIo, LocalMessage, is_archived};
use crate::witness::RegisterCaller;

pub(super) fn decode_retained_tail(tail: &api::RetainedTail) -> TailLocation {
    let api::Epoch { term, subterm } = tail.epoch.unwrap_or_default();
    let epoch = Epoch { term: Term(term), subterm: Subterm(subterm) };
    TailLocation {
        tail_id: TailId { generation: Generation(tail.generation), epoch },
        holder: ReplicaId { node_id: NodeId(tail.holder_node_id), storage_id: StorageId(tail.holder_storage_id) },
    }
}

impl Shard {
    /// Returns the tails that a forced recovery must append, also if no register names them (T8).
    pub(super) fn list_retained_tails(&self) -> Vec<api::RetainedTail> {
        let ReplicaId { node_id, storage_id } = self.context.process_id.replica_id;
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
    pub(super) fn list_doubtful_tail_groups(&self) -> Vec<u32> {
        let latest_tails =
            BTreeMap::from_iter(self.get_holder().iterate_tails().map(|tail| (tail.key.group_id.0, tail)));
        let is_doubtful =
            |tail: &TailInfo| tail.is_unreadable || tail.stored.state.verification != Verification::Verified;
        latest_tails.into_iter().filter(|(_, tail)| is_doubtful(tail)).map(|(group, _)| group).collect()
    }

    /// Returns the tails that the node holds, for checkers.
    pub fn get_holder(&self) -> &Holder {
        self.context.holder.get_holder()
    }

    pub(super) fn step_holder(&mut self, call: impl FnOnce(&mut Holder, &mut HolderContext)) {
        let (holder, io) = self.borrow_holder();
        holder.step_holder(io, call);
    }

    pub(super) fn handle_tail_writes_durable(&mut self, sequence: WriteSequence) {
        let (holder, io) = self.borrow_holder();
        holder.handle_writes_durable(io, sequence);
    }

    pub(super) fn handle_tail_event(&mut self, event: TailEvent) {
        let (holder, io) = self.borrow_holder();
        let trim_count = holder.handle_storage_event(io, event);
        self.context.counters.tail_trims += trim_count as u64;
    }

    pub(super) fn handle_tail_request(&mut self, sender: ProcessId, group_id: GroupId, request: TailRequest) {
        // The disk of an inactive process may be a copy, so it answers no seal.
        if self.context.witness.get_rollback_guard().get_inactive_reason().is_none() {
            self.step_holder(|holder, context| holder.handle_request(context, sender, group_id, request));
        } else if matches!(request.body, TailRequestBody::Append(_)) {
            let reply = TailReply { tail_id: request.tail_id, body: TailReplyBody::Rejected };
            self.context.peers.send_to_replica(sender.replica_id, &Item::TailReply { group_id, reply });
        }
    }

    pub(super) fn handle_tail_reply(&mut self, sender: ProcessId, group_id: GroupId, reply: TailReply) {
        self.context.holder_candidates.record_reply(sender.replica_id.node_id, group_id, &reply);
        if let Some(group) = self.groups.get_mut(group_id) {
            if let TailReplyBody::DeletionQuery { last } = reply.body {
                return group.answer_deletion_query(&mut self.context, sender.replica_id, reply.tail_id, Some(last));
            }
            if matches!(&reply.body, TailReplyBody::Sealed(part) if !group.admit_tail_part(&self.context, part)) {
                return;
            }
            group.step_replica(&mut self.context, |replica, context| replica.handle_tail_reply(context, sender, reply));
        } else if reply.body == TailReplyBody::SealRequested {
            let request = TailRequest::new_seal(reply.tail_id);
            self.context.peers.send_to_replica(sender.replica_id, &Item::TailRequest { group_id, request });
        }
    }

    /// Runs the part of a loop iteration that concerns tails, after the suspicions are current.
    pub(super) fn advance_tails(&mut self) {
        while let Some((key, purpose)) =
            self.context.holder.poll_record_call(self.context.now.monotonic, &mut self.context.witness)
        {
            self.step_holder(|holder, context| holder.handle_record_confirmed(context, key, purpose));
        }
        let now = self.context.now.monotonic;
        if self.context.holder.start_scan(now) {
            self.scan_tails();
        }
        while let Some((group_id, message)) = self.context.holder.poll_local_message() {
            match message {
                LocalMessage::Request(request) => self.handle_tail_request(self.context.process_id, group_id, request),
                LocalMessage::Reply(reply) => self.handle_tail_reply(self.context.process_id, group_id, reply),
            }
        }
        let (holder, io) = self.borrow_holder();
        holder.start_entry_reads(io);
        let context = &mut self.context;
        let durable_sequence = context.storage.get_durable_sequence();
        while let Some(holder) = context.holder_candidates.poll_recovered_holder(&context.peers) {
            self.groups.for_each_group(|group| {
                if group.replica.get_awaited_holder() == Some(holder) {
                    group.mark_ready(context);
                }
            });
        }
        if context.link_changes.start_scan(now) {
            let survivor = self.groups.list_groups().find_map(|group| group.find_suspected_survivor(context));
            if context.link_changes.set_survivor(&context.metadata, survivor) {
                context.peers.invalidate_needed_nodes();
            }
            if context.link_changes.poll_read(now, &context.peers) {
                self.groups.for_each_group(|group| {
                    if group.replica.get_peer().is_some_and(|peer| context.peers.is_suspected(peer)) {
                        group.repeat_tail_check(context);
                    }
                });
            }
        }
        // The first call to a witness that has become slow times out early.
        let is_witness_available = context.witness.get_rollback_guard().get_store_loss().is_none()
            && context.witness.get_rollback_driver().count_unanswered_calls() <= 1;
        let round_trip = context.witness.get_rollback_guard().get_slow_round_trip();
        if context.holder_candidates.update_choice(
            now,
            &context.peers,
            durable_sequence,
            is_witness_available,
            round_trip,
            &context.config,
        ) {
            self.groups.for_each_group(|group| {
                if group.is_solo() || group.replica.get_holder().is_some() {
                    group.mark_ready(context);
                }
            });
        }
    }

    fn scan_tails(&mut self) {
        let (holder, io) = self.borrow_holder();
        holder.seal_orphaned_tails(io);
        let context = &mut self.context;
        context.holder.send_deletion_queries(&mut context.peers, context.now.monotonic);
        for group_id in context.holder.take_due_reads(context.now.monotonic, &context.metadata) {
            let caller = RegisterCaller::Holder(group_id);
            context.witness.call_register(group_id, caller, RegisterRequest::Read, Priority::Background);
        }
    }

    /// Deletes the tails of `group_id` that the register in `reply` has outdated, or asks its leader about them (T8).
    pub(super) fn delete_outdated_tails(&mut self, group_id: GroupId, reply: RegisterReply) {
        self.context.holder.record_register_reply(group_id);
        let RegisterReply::Value(stored) = reply else { return };
        let register = &stored.register;
        if register.store_id.0 != self.context.metadata.store_id {
            return;
        }
        self.step_holder(|holder, context| holder.delete_outdated_tails(context, group_id, register));
        self.context.holder.start_deletion_query(self.context.now.monotonic, group_id, register);
    }

    /// Returns the tails that a forced recovery has outdated, and that no leader has found in its log.
    pub(super) fn list_archived_tails(&self) -> Vec<TailKey> {
        let keys = self.get_holder().iterate_tails().map(|tail| tail.key);
        keys.filter(|key| is_archived(&self.context.metadata, *key)).collect()
    }

    fn borrow_holder(&mut self) -> (&mut HolderDriver, HolderIo<'_>) {
        let context = &mut self.context;
        (&mut context.holder, HolderIo { storage: &mut context.storage, peers: &mut context.peers })
    }
}
