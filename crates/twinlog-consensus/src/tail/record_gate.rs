//! The replies of a holder that wait for a call on its node's record (T9).
//!
//! A tail without a command elects the survivor's peer without an operator. So no copy of such a tail may look current
//! once the original has confirmed a command, and the original may confirm no read once a copy has answered the peer.
//! A *background* command, such as a close, counts as none. So each of those waits like the first other command.

use std::mem;

use super::message::TailAcknowledgement;

/// Why a holder needs a call on its record (R17). The call must start after the request for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RecordPurpose {
    /// A read, before a tail without a command echoes a read round.
    ReadRound,
    /// A write, before such a tail acknowledges its first command.
    FirstCommand,
    /// A write, before such a tail acknowledges a background command.
    BackgroundCommand,
    /// A write, before a closed tail is sent to the survivor's peer.
    TailFailover,
    /// The same for the tail of a bypass epoch, whose reply is not delayed after the write (B4).
    BypassTailFailover,
}

/// Limits the acknowledgements of a tail that was created without a command, until its first one is recorded.
///
/// It has at most one call of each purpose in flight. They overlap, so that a client's write waits for no other call.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct RecordGate {
    /// What the leader may be told.
    allowed: TailAcknowledgement,
    /// The round that the read in flight confirms.
    pending_read_round: Option<u64>,
    /// A background command has arrived since the start of the last write.
    needs_background_write: bool,
    is_background_write_pending: bool,
    is_first_command_pending: bool,
}

impl RecordGate {
    pub fn new(allowed: TailAcknowledgement) -> Self {
        Self {
            allowed,
            pending_read_round: None,
            needs_background_write: false,
            is_background_write_pending: false,
            is_first_command_pending: false,
        }
    }

    pub fn record_background_command(&mut self) {
        self.needs_background_write = true;
    }

    /// Returns the part of `durable` that may be sent now.
    pub fn limit_acknowledgement(&mut self, durable: TailAcknowledgement, has_commands: bool) -> TailAcknowledgement {
        let is_held = has_commands || self.needs_background_write || self.is_background_write_pending;
        let TailAcknowledgement { durable_index, checksum, .. } = if is_held { self.allowed } else { durable };
        let read_round = self.allowed.read_round;
        let is_delayed = is_held || durable.read_round > read_round;
        self.allowed = TailAcknowledgement { durable_index, checksum, read_round, is_delayed, ..durable };
        self.allowed
    }

    /// Returns the next call that the entries or `read_round` need, and that is not in flight.
    pub fn start_call(&mut self, read_round: u64, has_commands: bool) -> Option<RecordPurpose> {
        if has_commands {
            // Its confirmation ends the gate, and with it every other wait.
            (!mem::replace(&mut self.is_first_command_pending, true)).then_some(RecordPurpose::FirstCommand)
        } else if !self.is_background_write_pending && mem::take(&mut self.needs_background_write) {
            self.is_background_write_pending = true;
            Some(RecordPurpose::BackgroundCommand)
        } else if self.pending_read_round.is_none() && read_round > self.allowed.read_round {
            self.pending_read_round = Some(read_round);
            Some(RecordPurpose::ReadRound)
        } else {
            None
        }
    }

    /// Completes the call for `purpose`. Returns whether the gate is no longer needed. A call that was started before
    /// the first command does not show a copy of the tail without it.
    pub fn complete_call(&mut self, purpose: RecordPurpose) -> bool {
        if let Some(read_round) = self.pending_read_round.take_if(|_| purpose == RecordPurpose::ReadRound) {
            self.allowed.read_round = read_round;
        }
        self.is_background_write_pending &= purpose != RecordPurpose::BackgroundCommand;
        purpose == RecordPurpose::FirstCommand
    }
}
