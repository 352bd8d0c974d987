//! Passes the replies of holders, and the changes that the [`TailHost`] reports, to the node's replicas.

use twinlog_consensus::{
    Epoch, Generation, GroupId, Holder, NodeId, ProcessId, ReplicaId, StorageId, Subterm, TailId, TailLocation,
    TailReply, TailReplyBody, TailRequest, Term,
};
use twinlog_proto::v1 as api;

use super::Shard;
use crate::tail::TailHost;

pub(super) fn decode_retained_tail(tail: &api::RetainedTail) -> TailLocation {
    let api::Epoch { term, subterm } = tail.epoch.unwrap_or_default();
    let epoch = Epoch { term: Term(term), subterm: Subterm(subterm) };
    TailLocation {
        tail_id: TailId { generation: Generation(tail.generation), epoch },
        holder: ReplicaId { node_id: NodeId(tail.holder_node_id), storage_id: StorageId(tail.holder_storage_id) },
    }
}

impl Shard {
    /// Returns the tails that the node holds, for checkers.
    pub fn get_holder(&self) -> &Holder {
        self.context.tails.get_holder()
    }

    pub(super) fn handle_tail_reply(&mut self, sender: ProcessId, group_id: GroupId, reply: TailReply) {
        self.context.tails.record_reply(sender.replica_id.node_id, group_id, &reply);
        if let Some(group) = self.groups.get_mut(group_id) {
            if let TailReplyBody::DeletionQuery { last } = reply.body {
                return group.answer_deletion_query(&mut self.context, sender.replica_id, reply.tail_id, last);
            }
            if matches!(&reply.body, TailReplyBody::Closed(part) if !group.admit_tail_part(&self.context, part)) {
                return;
            }
            let former_end = group.replica.get_log().get_last_position();
            let is_tail_part = matches!(reply.body, TailReplyBody::Closed(_));
            group.step_replica(&mut self.context, |replica, context| replica.handle_tail_reply(context, sender, reply));
            if is_tail_part && !group.replica.is_leader() {
                group.record_tail_append(&mut self.context, sender.replica_id.node_id, former_end);
            }
        } else if reply.body == TailReplyBody::CloseRequested {
            let request = TailRequest::new_close_request(reply.tail_id);
            self.context.tails.send_request(&mut self.context.peers, sender.replica_id, group_id, request);
        }
    }

    /// Runs the part of a loop iteration that concerns tails, after the suspicions are current.
    pub(super) fn advance_tails(&mut self) {
        while let Some((group_id, reply)) = self.context.step_tails(TailHost::advance_holder) {
            self.handle_tail_reply(self.context.process_id, group_id, reply);
        }
        let context = &mut self.context;
        while let Some(holder) = context.tails.poll_recovered_holder(&context.peers) {
            self.groups.for_each_group(|group| {
                if group.replica.get_awaited_holder() == Some(holder) {
                    group.mark_ready(context);
                }
            });
        }
        if context.tails.start_link_scan(context.now.monotonic) {
            let survivor = self.groups.list_groups().find_map(|group| group.find_suspected_survivor(context));
            if context.step_tails(|tails, io| tails.scan_links(io, survivor)) {
                self.groups.for_each_group(|group| {
                    if group.replica.get_peer().is_some_and(|peer| context.peers.is_suspected(peer)) {
                        group.repeat_tail_check(context);
                    }
                });
            }
        }
        if context.step_tails(|tails, io| tails.update_choice(io)) {
            self.groups.for_each_group(|group| {
                if group.is_solo() || group.replica.get_holder().is_some() {
                    group.mark_ready(context);
                }
            });
        }
    }
}
