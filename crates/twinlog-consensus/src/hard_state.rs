//! The durable state of a replica, apart from its log.

use crate::{Epoch, Generation, LogIndex, LogPosition, LogSummary, Pair, RegisterRank, StoreId, Term, Vote};

/// What a replica keeps on disk beside its log. Storage treats the serialized form as opaque.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct HardState {
    pub generation: Generation,
    pub term: Term,
    pub ballot: Ballot,
    pub verification: Verification,
    /// The pair that holds until the log has an entry of `generation`. `None` for a learner.
    pub initial_pair: Option<Pair>,
    /// The newest register that the replica has seen (R13).
    pub newest_register: Option<(StoreId, RegisterRank)>,
    pub stop_reason: Option<StopReason>,
    /// While the log ends in this epoch or an earlier one, the peer is known to have it only up to this index. The epoch is
    /// the log's last when the peer was found to have lost entries, or that of the tail which the replica appends.
    pub peer_loss: Option<(Epoch, LogIndex)>,
    /// The end of the log when the replica last resigned as the leader of a tail epoch (T11), from format version 6.
    pub resigned_at: Option<LogPosition>,
}

impl HardState {
    /// Returns the state from which a member of a new group is recovered, with an empty log.
    ///
    /// It is unverified, because a disk that was rolled back to before the group's creation looks new too (R10).
    pub fn new_member(pair: Pair) -> Self {
        Self { initial_pair: Some(pair), ..Self::new(Generation(1), Verification::Unverified) }
    }

    /// Returns a substitute for the lost hard state of the replica that has `log`. That replica is old (R10.1).
    pub fn new_old(log: &LogSummary) -> Self {
        let generation = log.get_last_epoch_start().map_or(Generation(1), |start| start.generation);
        Self { term: log.get_last_position().epoch.term, ..Self::new(generation, Verification::RolledBack) }
    }

    /// Makes this the state of an old replica of `generation`, if it is of an earlier one. A replica with entries of
    /// `generation` has then lost its later hard states, and is not superseded (R10.1).
    pub fn restore_generation(&mut self, generation: Generation) {
        if generation > self.generation {
            let (term, newest_register) = (self.term, self.newest_register);
            *self = Self { term, newest_register, ..Self::new(generation, Verification::RolledBack) };
        }
    }

    pub(crate) fn new(generation: Generation, verification: Verification) -> Self {
        Self {
            generation,
            term: Term(0),
            ballot: Ballot::Unused,
            verification,
            initial_pair: None,
            newest_register: None,
            stop_reason: None,
            peer_loss: None,
            resigned_at: None,
        }
    }
}

/// The replica's vote in its current term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Ballot {
    Unused,
    Cast(Vote),
    /// The replica grants no vote, because its disk may have lost one (R10.1).
    Withheld,
}

/// Whether the replica's disk is known to hold everything that the replica acknowledged (R10).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Verification {
    Verified,
    /// The disk may be an old copy.
    Unverified,
    /// The disk is known to be incomplete. The replica neither votes nor campaigns. A learner starts like this.
    RolledBack,
}

/// Why a replica takes no further part in its group. Its data stays on disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum StopReason {
    #[error("an operator retired the replica")]
    Retired,
    #[error("a forced recovery started generation {generation} without this replica")]
    Superseded { generation: Generation },
    #[error("the replica's log and its peer's log disagree on committed index {index}; run a forced recovery")]
    CommittedEntryConflict { index: LogIndex },
}
