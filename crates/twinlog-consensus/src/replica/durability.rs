//! Disk writes, and the messages that must wait for them (R10).

use std::{
    collections::VecDeque,
    hash::{Hash, Hasher},
    mem::discriminant,
};

use super::Replica;
use crate::{Context, DiskWrite, Entries, LogIndex, Message, MessageBody, Output, ReplicaId, WriteId};

/// Tracks which of the replica's writes are durable.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct DiskState {
    /// The log is durable up to this index.
    pub durable_index: LogIndex,
    last_write_id: WriteId,
    durable_write_id: WriteId,
    /// The last `SaveHardState` write, until it is durable.
    hard_state_write_id: Option<WriteId>,
    /// The `InstallSnapshot` write, until it is durable.
    snapshot_write_id: Option<WriteId>,
    /// The last index that each pending log write makes durable, in write order.
    pending_indexes: VecDeque<(WriteId, LogIndex)>,
    /// In send order. Holds at most one message of each kind for each recipient.
    held_messages: Vec<HeldMessage>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct HeldMessage {
    write_id: WriteId,
    recipient: ReplicaId,
    message: Message,
}

/// Hashes write IDs relative to the durable one, so that the model check merges states that behave alike.
impl Hash for DiskState {
    fn hash<H: Hasher>(&self, state: &mut H) {
        let get_offset = |write_id: WriteId| write_id.0 - self.durable_write_id.0;
        (self.durable_index, get_offset(self.last_write_id)).hash(state);
        (self.hard_state_write_id.map(get_offset), self.snapshot_write_id.map(get_offset)).hash(state);
        (self.pending_indexes.len(), self.held_messages.len()).hash(state);
        for (write_id, index) in &self.pending_indexes {
            (get_offset(*write_id), index).hash(state);
        }
        for held in &self.held_messages {
            (get_offset(held.write_id), held.recipient, &held.message).hash(state);
        }
    }
}

impl DiskState {
    pub fn new(durable_index: LogIndex) -> Self {
        Self { durable_index, ..Self::default() }
    }

    /// Returns whether the hard state is durable, and with it every log write that preceded its last change.
    pub fn is_hard_state_durable(&self) -> bool {
        self.hard_state_write_id.is_none()
    }

    pub fn is_installing_snapshot(&self) -> bool {
        self.snapshot_write_id.is_some()
    }

    fn start_write(&mut self, context: &mut Context, write: DiskWrite) -> WriteId {
        self.last_write_id.0 += 1;
        context.outputs.push(Output::Write { write_id: self.last_write_id, write });
        self.last_write_id
    }

    /// Records that the entries after `last_kept_index` are replaced, so that no earlier write vouches for them.
    fn discard_indexes_after(&mut self, last_kept_index: LogIndex) {
        self.durable_index = self.durable_index.min(last_kept_index);
        for (_, index) in &mut self.pending_indexes {
            *index = last_kept_index.min(*index);
        }
    }

    fn complete_writes(&mut self, context: &mut Context, write_id: WriteId) {
        let durable_write_id = write_id.clamp(self.durable_write_id, self.last_write_id);
        self.durable_write_id = durable_write_id;
        while let Some((_, index)) = self.pending_indexes.pop_front_if(|(id, _)| *id <= durable_write_id) {
            self.durable_index = index;
        }
        self.hard_state_write_id.take_if(|id| *id <= durable_write_id);
        self.snapshot_write_id.take_if(|id| *id <= durable_write_id);
        let released_count = self.held_messages.iter().take_while(|held| held.write_id <= durable_write_id).count();
        for HeldMessage { recipient, message, .. } in self.held_messages.drain(..released_count) {
            context.outputs.push(Output::Send { recipient, message });
        }
    }
}

impl Replica {
    /// Starts to load the heap memory that the next append or acknowledgement needs.
    #[inline]
    pub fn prefetch_buffers(&self) {
        self.log.get_runs().last().inspect(|run| crate::prefetch_value(*run));
        self.leadership.as_deref().inspect(|leadership| crate::prefetch_value(*leadership));
        crate::prefetch_front(&self.disk.pending_indexes);
    }

    /// Reports that every write up to and including `write_id` is durable, and covered by the restart marker.
    pub fn handle_writes_durable(&mut self, context: &mut Context, write_id: WriteId) {
        let handler = |replica: &mut Self, context: &mut Context| {
            replica.disk.complete_writes(context, write_id);
            if replica.is_leader() {
                replica.advance_leader_commit(context);
            } else {
                replica.advance_follower_commit(context);
                replica.send_acknowledgement(context);
            }
        };
        if self.is_converged() { handler(self, context) } else { self.process_input(context, handler) }
    }

    /// Returns whether some write has not been reported durable.
    pub fn has_pending_writes(&self) -> bool {
        self.disk.durable_write_id < self.disk.last_write_id
    }

    pub(super) fn save_hard_state(&mut self, context: &mut Context) {
        let write = DiskWrite::SaveHardState(Box::new(self.hard_state.clone()));
        self.disk.hard_state_write_id = Some(self.disk.start_write(context, write));
    }

    /// Appends `entries`, which the caller has checked to continue the log.
    pub(super) fn write_entries(&mut self, context: &mut Context, entries: Entries) {
        for entry in &entries {
            self.log.push(entry).expect("the caller has checked that the entries continue the log");
        }
        let write_id = self.disk.start_write(context, DiskWrite::AppendEntries(entries));
        self.disk.pending_indexes.push_back((write_id, self.log.get_last_index()));
    }

    /// Appends `entries` after `previous_index`, in place of any uncommitted entries there.
    pub(super) fn replace_entries_after(&mut self, context: &mut Context, previous_index: LogIndex, entries: Entries) {
        if previous_index < self.log.get_last_index() {
            self.write_truncation(context, previous_index);
        }
        self.write_entries(context, entries);
    }

    pub(super) fn write_truncation(&mut self, context: &mut Context, last_kept_index: LogIndex) {
        self.log.truncate(last_kept_index);
        // A leader that is only suspected may have sent the removed entries.
        self.following.matched_index = self.following.matched_index.min(last_kept_index);
        self.disk.discard_indexes_after(last_kept_index);
        self.disk.start_write(context, DiskWrite::Truncate { last_kept_index });
    }

    /// Starts the installation of the snapshot that `self.log` already describes.
    pub(super) fn write_snapshot(&mut self, context: &mut Context) {
        self.disk.discard_indexes_after(self.commit_index);
        let write_id = self.disk.start_write(context, DiskWrite::InstallSnapshot);
        self.disk.pending_indexes.push_back((write_id, self.log.get_last_index()));
        self.disk.snapshot_write_id = Some(write_id);
    }

    pub(super) fn build_message(&self, body: MessageBody) -> Message {
        Message { generation: self.hard_state.generation, term: self.hard_state.term, body }
    }

    /// Sends a message once the term and the vote are durable. A description of the log waits for the log too.
    pub(super) fn send_message(&mut self, context: &mut Context, recipient: ReplicaId, body: MessageBody) {
        let write_id = match body {
            MessageBody::SynchronizeReply(_) => Some(self.disk.last_write_id).filter(|_| self.has_pending_writes()),
            _ => self.disk.hard_state_write_id.max(self.disk.snapshot_write_id),
        };
        let message = self.build_message(body);
        let held_messages = &mut self.disk.held_messages;
        match write_id.max(held_messages.last().map(|held| held.write_id)) {
            None => context.outputs.push(Output::Send { recipient, message }),
            Some(write_id) => {
                let kind = discriminant(&message.body);
                held_messages.retain(|held| held.recipient != recipient || discriminant(&held.message.body) != kind);
                held_messages.push(HeldMessage { write_id, recipient, message });
            }
        }
    }
}
