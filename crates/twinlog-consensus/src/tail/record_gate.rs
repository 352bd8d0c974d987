//! The replies of a holder that wait for a call on its node's record (T9).
//!
//! A tail without a command elects the survivor's peer without an operator. So no copy of such a tail may look current
//! once the original has confirmed a command, and the original may confirm no read once a copy has answered the peer.
//! A *background* command, such as a seal, counts as none. So each of those waits like the first other command.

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
    /// A write, before a sealed tail is sent to the survivor's peer.
    Takeover,
}

/// Limits the acknowledgements of a tail that was created without a command, until its first one is recorded.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct RecordGate {
    /// What the leader may be told.
    allowed: TailAcknowledgement,
    /// The call in flight, and the read round that it confirms.
    call: Option<(RecordPurpose, u64)>,
    /// A background command has arrived since the start of the last write.
    needs_write: bool,
}

impl RecordGate {
    pub fn new(allowed: TailAcknowledgement) -> Self {
        Self { allowed, call: None, needs_write: false }
    }

    pub fn record_background_command(&mut self) {
        self.needs_write = true;
    }

    /// Returns the part of `durable` that may be sent now.
    pub fn limit_acknowledgement(&mut self, durable: TailAcknowledgement, has_commands: bool) -> TailAcknowledgement {
        let is_held =
            has_commands || self.needs_write || matches!(self.call, Some((RecordPurpose::BackgroundCommand, _)));
        let TailAcknowledgement { durable_index, checksum, .. } = if is_held { self.allowed } else { durable };
        let read_round = self.allowed.read_round;
        let is_delayed = is_held || durable.read_round > read_round;
        self.allowed = TailAcknowledgement { durable_index, checksum, read_round, is_delayed, ..durable };
        self.allowed
    }

    /// Returns the call that the last acknowledgement waits for, unless one is in flight. It also confirms `read_round`.
    pub fn start_call(&mut self, read_round: u64, has_commands: bool) -> Option<RecordPurpose> {
        if !self.allowed.is_delayed || self.call.is_some() {
            return None;
        }
        let purpose = match std::mem::take(&mut self.needs_write) {
            _ if has_commands => RecordPurpose::FirstCommand,
            true => RecordPurpose::BackgroundCommand,
            false => RecordPurpose::ReadRound,
        };
        Some(self.call.insert((purpose, read_round)).0)
    }

    /// Completes the call in flight. Returns whether the gate is no longer needed.
    pub fn complete_call(&mut self) -> bool {
        let Some((purpose, read_round)) = self.call.take() else { return false };
        self.allowed.read_round = read_round;
        purpose == RecordPurpose::FirstCommand
    }
}
