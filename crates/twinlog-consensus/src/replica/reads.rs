//! The proofs of leadership that reads need (R8).

use super::Replica;
use crate::{CommitMode, ReadRound, ReadStatus, RequestError};

/// A leader's rounds of read confirmation. `confirmed <= started <= requested <= started + 1`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct ReadRounds {
    /// The round that the newest read waits for.
    requested: u64,
    /// The highest round that any message carries.
    started: u64,
    /// The highest round that the peer has echoed.
    confirmed: u64,
}

impl ReadRounds {
    /// Returns whether a read waits for a round that is later than `sent_round`.
    pub fn is_round_due(&self, sent_round: u64) -> bool {
        self.requested > sent_round.max(self.confirmed)
    }

    /// Like [`Self::is_round_due`] for the holder, whose echo that of the peer does not replace.
    pub fn is_round_requested_after(&self, sent_round: u64) -> bool {
        self.requested > sent_round
    }

    /// Returns a round that no message carries yet, and makes it due.
    pub fn request_round(&mut self) -> u64 {
        self.requested = self.started + 1;
        self.requested
    }

    /// Returns whether the peer has echoed `round`.
    pub fn is_confirmed(&self, round: u64) -> bool {
        round <= self.confirmed
    }

    /// Returns the round for a message that is being built. Later reads need a later round.
    pub fn start_requested_round(&mut self) -> u64 {
        self.started = self.requested;
        self.started
    }

    pub fn has_started_round(&self, round: u64) -> bool {
        round <= self.started
    }

    /// Records the peer's echo of a started `round`, and returns whether it is new.
    pub fn confirm_round(&mut self, round: u64) -> bool {
        let is_new = self.confirmed < round;
        if is_new {
            self.confirmed = round;
        }
        is_new
    }

    /// Discards the echoes of a replaced peer. The witness can have elected its successor without its vote (R11).
    pub fn discard_confirmations(&mut self) {
        self.confirmed = 0;
    }
}

impl Replica {
    /// Registers a read that has just arrived (R8). Check the round at once and after each
    /// [`crate::Output::ReadsConfirmed`]. All reads before the next `build_append` share one round.
    pub fn start_read(&mut self) -> Result<ReadRound, RequestError> {
        let reads = &mut self.leadership.as_mut().ok_or(RequestError::NotLeader)?.reads;
        Ok(ReadRound { term: self.hard_state.term, round: reads.request_round() })
    }

    /// Returns whether the read of `read_round` may be served. A solo leader's node must also have read its record since
    /// the read arrived, because the fence does not exclude another copy of this replica.
    pub fn get_read_status(&self, read_round: ReadRound) -> ReadStatus {
        let Some(leadership) = self.leadership.as_ref().filter(|_| read_round.term == self.hard_state.term) else {
            return ReadStatus::Void;
        };
        let has_proof = match leadership.mode {
            CommitMode::Paired => leadership.reads.confirmed >= read_round.round,
            CommitMode::Solo if leadership.must_verify_fence => false,
            CommitMode::Solo => {
                leadership.tail.as_ref().is_none_or(|tail| tail.confirmed_read_round >= read_round.round)
            }
            CommitMode::Fencing | CommitMode::Moving => false,
        };
        if has_proof && self.commit_index >= leadership.term_start_index {
            ReadStatus::Confirmed
        } else {
            ReadStatus::Pending
        }
    }
}
