//! Messages between the replicas of a group.

use crate::{BootId, Entries, Generation, LogIndex, LogPosition, StoreId, Term};

/// A message between two replicas. The transport adds the group, and reports the sender's replica ID and boot ID.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Message {
    pub generation: Generation,
    /// The sender's current term.
    pub term: Term,
    pub body: MessageBody,
}

/// `Append` and `Acknowledge` are the only messages of a healthy group.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum MessageBody {
    Append(Append),
    Acknowledge(Acknowledgement),
    /// A leader asks where the recipient's log ends. It is the first message to a follower, and the only
    /// one for which a node that has no replica of the group may create a learner.
    Synchronize {
        session: u64,
    },
    SynchronizeReply(Box<SynchronizeReply>),
    /// The position that the unverified replica with this `nonce` must hold to become verified (R10.4).
    VerificationTarget {
        nonce: u64,
        position: LogPosition,
    },
    /// The sender has become verified.
    Verified,
    /// The sender does not lead, and may have missed messages. A leader answers with `Synchronize`.
    NotLeading,
    /// The sender is stopped, or must read its register first. Its peer fences it, or campaigns at the witness.
    /// A node that has no replica of the group may answer with this too, in the generation of the request.
    Unavailable,
    /// Asks whether the recipient would vote for a candidate whose log ends at `last_position` (R6).
    PreVote {
        last_position: LogPosition,
    },
    PreVoteReply {
        decision: VoteDecision,
    },
    RequestVote {
        last_position: LogPosition,
    },
    VoteReply {
        candidate_boot_id: BootId,
        decision: VoteDecision,
    },
    /// The leader asks the recipient to start an election without a pre-vote (R15).
    HandOverLeadership,
}

/// Entries, the commit index and a read round from a leader. `entries` may be empty.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Append {
    /// The position before the first of `entries`.
    pub previous: LogPosition,
    pub commit_index: LogIndex,
    /// The latest round of read confirmation that the leader has started (R8).
    pub read_round: u64,
    pub entries: Entries,
}

/// A follower's cumulative progress in the message's term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Acknowledgement {
    /// The follower durably holds the leader's log up to this index.
    pub durable_index: LogIndex,
    /// The highest read round that the follower has received.
    pub read_round: u64,
}

/// Describes a follower's durable log, so that the leader finds the common prefix in one round trip.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SynchronizeReply {
    pub session: u64,
    pub commit_position: LogPosition,
    /// The last positions of the newest epochs after `commit_position`, newest first.
    pub uncommitted_run_ends: Vec<LogPosition>,
    /// Set if the follower is not verified.
    pub verification_nonce: Option<u64>,
    /// Set if the follower uses a new store, in which it has not seen the group's register yet (R13).
    pub new_store_id: Option<StoreId>,
}

/// The answer to a pre-vote or a vote request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum VoteDecision {
    Granted,
    /// The voter leads the group.
    Leading,
    /// The voter has the better claim or has already voted, so the candidate should wait for the outcome.
    Contested,
    /// The voter cannot vote for this candidate, so only the witness can elect it.
    Unable,
}
