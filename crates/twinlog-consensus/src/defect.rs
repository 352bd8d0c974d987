//! Inputs and states that no correct process produces.

use crate::{LogIndex, LogSummaryError, ReplicaId, Term};

/// Proof of a bug, of corrupt memory or of a disk that lost data unnoticed. The replica that finds one halts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum Defect {
    #[error("{sender} acknowledged index {durable_index}, but the leader's log ends at index {last_index}")]
    AcknowledgementBeyondLog { sender: ReplicaId, durable_index: LogIndex, last_index: LogIndex },
    #[error("{sender} confirmed read round {read_round}, which the leader has not started")]
    ReadRoundNotStarted { sender: ReplicaId, read_round: u64 },
    #[error("the leader sent entries that do not form a log: {0}")]
    EntriesOutOfSequence(LogSummaryError),
    #[error("the leader of term {leader_term} sent an entry of term {entry_term}")]
    EntryOfLaterTerm { leader_term: Term, entry_term: Term },
    #[error("both {known_leader} and {sender} lead term {term}")]
    SecondLeader { term: Term, known_leader: ReplicaId, sender: ReplicaId },
    #[error("this invariant does not hold: {0}")]
    BrokenInvariant(&'static str),
}

/// An input that a correct process sent, and that later events have made meaningless.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum StaleInput {
    /// A message of an earlier generation, term, connection or process.
    Message,
    /// The reply to a register call of an earlier process, or to a call on a store that was replaced.
    RegisterReply,
}
