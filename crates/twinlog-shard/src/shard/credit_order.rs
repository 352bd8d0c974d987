//! Connects the barrier of [`crate::credit_order`] with the groups, the peers and the other nodes of the rack (X23).

use twinlog_consensus::{GroupId, LogIndex, Message, MessageBody, ProcessId};
use twinlog_proto::v1::{self as api, ErrorCode};

use super::Shard;
use crate::context::ShardContext;
use crate::credit_order::{BarrierIo, CreditOrder, Envelope, HeldInput, NodeSurvey, PeerMessage};
use crate::interface::{OutgoingMessage, Output};
use crate::peers::frame::Item;

/// Bounds the time of a loop iteration after a release. An input counts as at least `MIN_INPUT_ENTRY_COUNT` entries.
const MAX_APPLIED_ENTRIES_PER_ITERATION: usize = 1024;
const MIN_INPUT_ENTRY_COUNT: usize = 16;

impl ShardContext {
    /// Makes one call on the credit order, and sends its messages. Those for this node are handled at once.
    pub(super) fn step_credit_order(&mut self, call: impl FnOnce(&mut CreditOrder, &mut BarrierIo)) {
        let node_id = self.get_node_id();
        let mut io = BarrierIo {
            now: self.now.monotonic,
            node_id,
            metadata: &self.metadata,
            random: &mut self.random,
            counters: &mut self.counters,
            rack_messages: Vec::new(),
            peer_messages: Vec::new(),
        };
        call(&mut self.credit_order, &mut io);
        while let Some((recipient, message)) = io.rack_messages.pop() {
            if recipient == node_id {
                self.credit_order.handle_rack_message(&mut io, node_id, message);
            } else {
                let bytes = Envelope { cluster_id: self.metadata.cluster_id, sender: node_id, message }.encode();
                let message = OutgoingMessage { bytes, max_delay: None };
                self.outputs.push(Output::SendChannelMessage { node_id: recipient, message });
            }
        }
        for (recipient, message) in io.peer_messages {
            let node_ids = self.peers.list_statuses(io.now).map(|(node_id, _)| node_id);
            for node_id in Vec::from_iter(node_ids.filter(|node_id| recipient.is_none_or(|id| id == *node_id))) {
                self.peers.send_to_node(node_id, &Item::CreditOrder(message));
            }
        }
    }
}

impl Shard {
    /// Returns the index up to which the node holds entries or a snapshot of a group, for checkers.
    pub fn find_held_index(&self, group_id: GroupId) -> Option<LogIndex> {
        self.context.credit_order.held_inputs.find_last_index(group_id)
    }

    /// Returns how often the node has stopped to wait for missing debits, for checkers.
    pub fn count_barrier_timeouts(&self) -> u64 {
        self.context.counters.credit_barrier_timeouts
    }

    pub(super) fn handle_barrier_envelope(&mut self, bytes: &[u8]) -> Result<(), api::Error> {
        let Envelope { cluster_id, sender, message } =
            Envelope::decode(bytes).map_err(|error| api::Error::invalid_argument(error.to_string()))?;
        self.context.check_message_cluster(cluster_id)?;
        self.context.step_credit_order(|order, io| order.handle_rack_message(io, sender, message));
        Ok(())
    }

    pub(super) fn handle_barrier_item(&mut self, sender: ProcessId, message: PeerMessage) {
        let (context, node_id) = (&mut self.context, sender.replica_id.node_id);
        match message {
            PeerMessage::SnapshotHeld { group_id, last_index } => {
                if let Some(group) = self.groups.get_mut(group_id) {
                    group.handle_held_snapshot(context, sender.replica_id, last_index);
                }
            }
            _ => context.step_credit_order(|order, io| order.handle_peer_message(io, node_id, message)),
        }
    }

    pub(super) fn hold_append(&mut self, sender: ProcessId, group_id: GroupId, message: Message) {
        if self.groups.get(group_id).is_none() {
            return self.handle_message(sender, group_id, message);
        }
        let input = HeldInput::Append { sender, message };
        self.context.credit_order.held_inputs.hold_input(group_id, sender.replica_id.node_id, input);
    }

    /// Passes `message` to a replica that has held inputs. An append that is not held releases those, and waits behind them.
    pub(super) fn handle_message_after_held_inputs(&mut self, sender: ProcessId, group_id: GroupId, message: Message) {
        match message.body {
            MessageBody::Append(_) => {
                self.hold_append(sender, group_id, message);
                return self.context.credit_order.held_inputs.release_group(group_id);
            }
            MessageBody::Synchronize { .. } => {
                self.context.credit_order.held_inputs.restart_stream(group_id);
                while self.apply_released_input(group_id).is_some() {}
            }
            _ => {}
        }
        self.handle_message(sender, group_id, message);
    }

    pub(super) fn advance_credit_order(&mut self) {
        if self.context.credit_order.is_coordinating() {
            self.context.step_credit_order(CreditOrder::poll_nodes);
        }
        if self.context.credit_order.needs_survey(self.context.now.monotonic) {
            let survey = self.survey_exposed_groups();
            self.context.step_credit_order(|order, io| order.handle_survey(io, &survey));
        }
        for group_id in self.context.credit_order.take_released_groups() {
            if let Some(group) = self.groups.get_mut(group_id) {
                group.handle_release(&mut self.context);
            }
        }
        let mut entry_count = 0;
        while entry_count < MAX_APPLIED_ENTRIES_PER_ITERATION
            && let Some(group_id) = self.context.credit_order.held_inputs.find_released_group()
        {
            entry_count += self.apply_released_input(group_id).unwrap_or(0).max(MIN_INPUT_ENTRY_COUNT);
        }
    }

    fn survey_exposed_groups(&mut self) -> NodeSurvey {
        let context = &mut self.context;
        // A survivor that has restarted knows its exposure only once it is elected again.
        let unelected_count = self.groups.list_groups().filter(|group| group.may_inherit_exposure(context)).count();
        let mut survey = NodeSurvey { missing_entry_count: unelected_count as u64, ..NodeSurvey::default() };
        for (group_id, exposure) in Vec::from_iter(context.credit_order.exposures.list_exposures()) {
            if let Some(group) = self.groups.get(group_id) {
                group.add_to_survey(context, exposure, &mut survey);
            }
        }
        survey
    }

    /// Returns the number of applied entries, or `None` if the group has no released input.
    fn apply_released_input(&mut self, group_id: GroupId) -> Option<usize> {
        let input = self.context.credit_order.held_inputs.pop_released_input(group_id)?;
        let entry_count = input.count_entries();
        match input {
            HeldInput::Append { sender, message } => self.handle_message(sender, group_id, message),
            HeldInput::Snapshot(last_position) => self.offer_held_snapshot(group_id, last_position),
        }
        Some(entry_count)
    }
}

impl ShardContext {
    /// Fails unless `cluster_id`, which a message from another node names, is that of this cluster.
    pub(super) fn check_message_cluster(&self, cluster_id: u64) -> Result<(), api::Error> {
        if cluster_id == self.metadata.cluster_id {
            return Ok(());
        }
        let message = format!("the message is from cluster {cluster_id:016x}, not {:016x}", self.metadata.cluster_id);
        Err(api::Error::not_applied(ErrorCode::PermissionDenied, message))
    }
}
