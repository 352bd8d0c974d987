//! Handles the frames that peers send.

use bytes::Bytes;
use twinlog_consensus::{Acknowledgement, GroupId, Message, MessageBody, MonotonicTime, NodeId, ProcessId};

use super::Shard;
use super::prefetch::PREFETCH_BATCH_SIZE;
use crate::interface::{ConnectionKind, LinkId, Output};
use crate::peers::frame::{Frame, Item};
use crate::peers::frame_error::FrameError;
use crate::stages::CommitInput;

impl Shard {
    /// Keeps the connection open. Only a whole frame ends a suspicion.
    pub(crate) fn record_received_bytes(&mut self, link_id: LinkId) {
        let context = &mut self.context;
        match context.peers.record_arrival(link_id) {
            Some((node_id, ConnectionKind::Bulk)) => context.storage.record_state_sync_progress(node_id),
            Some((node_id, ConnectionKind::Replication)) => {
                context.peers.record_partial_frame(context.now.monotonic, node_id)
            }
            None => {}
        }
    }

    pub(crate) fn handle_frame(&mut self, link_id: LinkId, frame: Bytes) {
        let Some((node_id, kind)) = self.context.peers.record_arrival(link_id) else { return };
        let result = match kind {
            ConnectionKind::Replication => {
                self.handle_replication_frame(node_id, &frame).map_err(|error| error.to_string())
            }
            ConnectionKind::Bulk => self.handle_bulk_frame(node_id, link_id, frame),
        };
        if let Err(error) = result {
            tracing::warn!(peer = node_id.0, ?kind, error, "closing a connection after a malformed frame");
            self.context.counters.malformed_frames += 1;
            self.close_link(link_id);
        }
    }

    fn handle_replication_frame(&mut self, node_id: NodeId, bytes: &[u8]) -> Result<(), FrameError> {
        let mut frame = Frame::open(bytes)?;
        // A frame of a newer version proves that the cluster has it, although this node's metadata may not say so yet.
        self.context.storage.raise_format_version(frame.version);
        let (report, item_length) = (frame.report, frame.items.len());
        let Some(sender) = self.context.peers.get_link(node_id).map(|link| link.remote) else { return Ok(()) };
        self.context.clock.record_report(self.context.now, node_id, &report);
        self.context.stages.slow_writes.set_current_input(CommitInput::Frame(node_id));
        let mut batch = Vec::new();
        while !frame.items.is_empty() {
            batch.reserve(PREFETCH_BATCH_SIZE);
            while !frame.items.is_empty() && batch.len() < PREFETCH_BATCH_SIZE {
                batch.push(frame.decode_item()?);
            }
            self.prefetch_for_messages(batch.iter().filter_map(|item| match item {
                Item::Consensus { group_id, .. } | Item::TailReply { group_id, .. } => Some(*group_id),
                _ => None,
            }));
            self.context.storage.set_writes_deferrable(report.extension.has_deferrable_entries);
            batch.drain(..).for_each(|item| self.handle_item(sender, item));
            self.context.storage.set_writes_deferrable(false);
        }
        self.record_slowness_report(node_id, &report.extension);
        let context = &mut self.context;
        if report.metadata_version > context.metadata.version
            && context.peers.get_report(node_id).is_some_and(|last| report.metadata_version > last.metadata_version)
        {
            context.outputs.push(Output::RefreshMetadata);
        }
        let last_sequence = context.storage.get_last_sequence();
        context.peers.record_frame(context.now.monotonic, &context.config, node_id, report, item_length, last_sequence);
        if let Some(notice) = report.get_rack_notice() {
            context.step_failure_monitor(|monitor, io| monitor.handle_rack_notice(io, notice));
        }
        Ok(())
    }

    fn handle_item(&mut self, sender: ProcessId, item: Item) {
        match item {
            Item::Consensus { group_id, message } if self.context.credit_order.held_inputs.contains_group(group_id) => {
                self.handle_message_after_held_inputs(sender, group_id, message)
            }
            Item::Consensus { group_id, message } => self.handle_message(sender, group_id, message),
            Item::HeldAppend { group_id, message } => self.hold_append(sender, group_id, message),
            Item::CreditOrder(message) => self.handle_barrier_item(sender, message),
            Item::DelayProbe { sent_at_ns } => {
                let echo = Item::DelayEcho { sent_at_ns, received_at_ns: self.context.now.monotonic.0 };
                self.context.peers.send_to_node(sender.replica_id.node_id, &echo)
            }
            Item::DelayEcho { sent_at_ns, received_at_ns } => {
                let (sent_at, received_at) = (MonotonicTime(sent_at_ns), MonotonicTime(received_at_ns));
                self.context.catch_up.handle_delay_echo(
                    self.context.now.monotonic,
                    sender.replica_id.node_id,
                    sent_at,
                    received_at,
                )
            }
            Item::TailRequest { group_id, request } => {
                self.context.step_tails(|tails, io| tails.handle_request(io, sender, group_id, request))
            }
            Item::TailReply { group_id, reply } => self.handle_tail_reply(sender, group_id, reply),
            Item::DamageReport { group_id, first_offset } => {
                self.handle_damage_report(sender.replica_id.node_id, group_id, first_offset)
            }
            Item::LossQuery { group_id } => self.answer_loss_query(sender.replica_id.node_id, group_id),
            Item::LossAnswer { group_id, is_paired, lost_entries } => {
                self.handle_loss_answer(group_id, is_paired, lost_entries)
            }
            Item::UnusedRemovalQuery { .. } => {}
            Item::RemovalQueryWithPosition { group_id, commit_position } => {
                self.answer_removal_query(sender.replica_id.node_id, group_id, commit_position)
            }
            Item::RemovalApproval { group_id, generation, epoch } => {
                self.handle_removal_approval(group_id, generation, epoch, false)
            }
            Item::QuarantineApproval { group_id, generation, epoch } => {
                self.handle_removal_approval(group_id, generation, epoch, true)
            }
        }
    }

    pub(super) fn handle_message(&mut self, sender: ProcessId, group_id: GroupId, message: Message) {
        if matches!(message.body, MessageBody::Synchronize { .. }) && self.context.is_placed_here(group_id) {
            self.prepare_learner(group_id, message.generation);
        }
        if let MessageBody::Acknowledge(Acknowledgement { durable_index, .. }) = message.body {
            let (now, node_id) = (self.context.now.monotonic, sender.replica_id.node_id);
            self.context.stages.record_acknowledgement(now, node_id, group_id, durable_index);
        }
        let is_unavailable = matches!(message.body, MessageBody::Unavailable);
        if let Some(group) = self.groups.get_mut(group_id) {
            group.run_delayed_resynchronization(&mut self.context);
            if is_unavailable {
                group.handle_unavailable_replica(&mut self.context);
            }
            group.handle_message(&mut self.context, sender, message);
        } else if !is_unavailable {
            let message = Message { body: MessageBody::Unavailable, ..message };
            self.context.peers.send_to_replica(sender.replica_id, &Item::Consensus { group_id, message });
        }
    }
}
