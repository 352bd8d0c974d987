//! What a replica reports about itself.

use crate::{
    Defect, Epoch, Generation, LogIndex, Pair, ProcessId, RegisterRank, ReplicaId, StopReason, StoreId, Term,
    Verification,
};

/// The slowly changing state of a replica.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Status {
    pub role: Role,
    /// `Unavailable` unless the replica leads.
    pub group_state: GroupState,
    pub generation: Generation,
    /// The current term, with the subterm of the last entry if that entry is of this term.
    pub epoch: Epoch,
    pub leader: Option<ReplicaId>,
    /// The last pair in the log.
    pub pair: Option<Pair>,
    /// Set on a leader.
    pub commit_mode: Option<CommitMode>,
    pub learner: Option<ReplicaId>,
    pub verification: Verification,
    pub is_handing_over_leadership: bool,
    /// Why the replica cannot lead or serve.
    pub blocked_reason: Option<BlockedReason>,
    /// Why the last register that the replica read is unusable (R13). A paired group commits regardless.
    pub register_error: Option<RegisterError>,
}

/// The part that a replica plays in its group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    Follower,
    /// In a pre-vote or an election, also if it has lost and waits for its peer.
    Candidate,
    Leader,
    /// The last pair in the log does not name the replica (R11).
    Learner,
    Stopped,
}

/// The redundancy of a group, as its leader sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum GroupState {
    /// Nothing commits: there is no leader, or it waits for its first commit or for a fence.
    Unavailable,
    /// A paired epoch has committed, the peer is verified, and the register names both replicas (R7).
    Paired,
    /// The leader commits alone, and no other replica receives the log.
    Solo,
    /// The leader commits, and the conditions of `Paired` are being restored.
    CatchingUp,
}

/// How a leader commits in its current subterm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum CommitMode {
    /// On both replicas (R2).
    Paired,
    /// Not at all: the subterm is solo, and its fence has not succeeded yet (R3).
    Fencing,
    /// Not at all: the leader excludes a healthy peer at the witness, and then pairs with the learner (R11).
    Moving,
    /// Alone, behind a successful fence (R3).
    Solo,
}

/// What a leader knows about its peer or its learner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct FollowerProgress {
    /// The follower durably holds the leader's log up to this index.
    pub durable_index: LogIndex,
    /// The index of the next entry to send. If that entry is compacted, the follower needs a snapshot.
    pub next_index: LogIndex,
    /// The highest index that may be sent now. There is something to send if it is at least `next_index`.
    pub sendable_index: LogIndex,
    pub is_verified: bool,
    /// A read waits for the next `Append` to this follower, so build one now, even without entries.
    pub is_read_round_due: bool,
    /// The follower has not been sent the current commit index. Nothing waits for that.
    pub is_commit_index_due: bool,
}

/// What the leader of a tail epoch knows about its holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct HolderProgress {
    pub holder: ProcessId,
    /// The tail has the entries after this index. It continues the peer's log if that is at most the replicated index.
    pub base_index: LogIndex,
    /// The tail is durable up to this index, which is at least the commit index.
    pub durable_index: LogIndex,
    /// The index of the next entry to send. It is never compacted.
    pub next_index: LogIndex,
    /// Entries, a read round or the release wait for the next append, so build one now.
    pub is_append_due: bool,
    /// Nothing more commits until the holder is replaced.
    pub is_rejected: bool,
    /// The holder withholds an acknowledgement until the witness has answered it (T9).
    pub is_delayed: bool,
    /// The holder keeps the entries after `base_index` until the peer or a later tail has them (T8).
    pub is_retained: bool,
}

/// What a candidate knows of the tail that its register names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TailCheck {
    pub holder: ReplicaId,
    /// `None` until the holder has sent all that the candidate needs.
    pub result: Option<TailCheckResult>,
}

/// Whether a candidate's log and a closed tail together have every committed entry. The text continues "the tail".
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, thiserror::Error)]
pub enum TailCheckResult {
    #[error("has every acknowledged write that this replica lacks")]
    Complete,
    #[error("shows no commit of its epoch, and this replica has rebooted, so it may lack writes of the pair")]
    Uncommitted,
    #[error("was released for a rejoin, so it may lack writes of the pair")]
    Released,
    #[error("may lack the last writes, because that node has rebooted")]
    Unverified,
    #[error("is missing, or ends before the survivor's epoch")]
    Missing,
    #[error("starts after the end of this replica's log")]
    Gap,
    #[error("cannot be read; see that node's log")]
    Unreadable,
    #[error("is corrupt, or on a disk that was rolled back")]
    RolledBack,
}

/// Why a replica cannot lead or serve. One replica cannot tell a lost peer from a cut link, so no ordinary wait advises
/// a forced recovery. The cluster status does that, from the reports of all replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum BlockedReason {
    #[error("{0}")]
    Stopped(StopReason),
    #[error("the replica halted because {0}; keep the node's log, and restart the node")]
    Halted(Defect),
    #[error(
        "the cluster metadata has the later generation {generation}; start a node with that log, or run a forced recovery"
    )]
    Outdated { generation: Generation },
    #[error("{0}")]
    InvalidRegister(RegisterError),
    #[error("a forced recovery waits for the witness")]
    RecoveryInProgress,
    #[error("the replica is unverified and waits for the witness to return its register")]
    RegisterNotRead,
    #[error("the replica's log is incomplete, so it waits for a leader to send the rest")]
    RolledBack,
    #[error("the replica is new or has rebooted, so it can be elected only with its peer's vote")]
    Unverified,
    #[error("the replica waits for the tail on {holder}, which shows whether its log is complete")]
    AwaitingHolder { holder: ReplicaId },
    #[error("the tail on {holder} does not show that the replica's log is complete")]
    UnsupportedByTail { holder: ReplicaId },
    #[error("the peer may have committed alone in epoch {last_epoch}, so the replica waits for it")]
    Fenced { last_epoch: Epoch },
    #[error("the replica waits for its peer or for the witness")]
    NoQuorum,
}

/// A register that a replica must not act on (R13).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum RegisterError {
    #[error("the store has no register for the group; if its data is lost, rebuild the store")]
    Missing,
    #[error("the register has store ID {actual}, expected {expected}, until the rebuild of the store completes")]
    StoreMismatch { expected: StoreId, actual: StoreId },
    #[error(
        "the register (generation {}, term {}, epoch {}) is older than one already seen (generation {}, term {}, \
         epoch {}); if it was restored from a backup, rebuild the store",
        actual.generation, actual.term, actual.last_epoch, newest.generation, newest.term, newest.last_epoch
    )]
    RolledBack { newest: RegisterRank, actual: RegisterRank },
    #[error("a forced recovery to generation {generation} was interrupted; run it again")]
    RecoveryInterrupted { generation: Generation },
}

/// Why a replica refused a request. A refused request has no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    #[error("the replica does not lead the group")]
    NotLeader,
    #[error("the leader is transferring its leadership")]
    HandoverInProgress,
    #[error("the group is in state {group_state:?}, expected Paired")]
    NotPaired { group_state: GroupState },
    #[error("{replica_id} is not a synchronized peer, or a synchronized and verified learner")]
    FollowerNotReady { replica_id: ReplicaId },
    #[error("{replica_id} is a member of the pair, so it cannot be a learner")]
    AlreadyMember { replica_id: ReplicaId },
    #[error("the leader cannot pair until its fence has succeeded")]
    FenceInProgress,
    #[error("the leader's epoch has no holder")]
    NoHolder,
    #[error("the replica is no candidate, or its register names no tail")]
    NoTail,
    #[error("the entries do not continue the follower's log from next_index {next_index}")]
    EntriesNotSendable { next_index: LogIndex },
    #[error("the replica cannot be recovered, because {0}")]
    Stopped(StopReason),
    #[error("the replica has halted, so its node must restart first")]
    Halted,
}

/// A read's claim to a proof of leadership (R8). Later rounds of a term are never confirmed before earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReadRound {
    pub(crate) term: Term,
    pub(crate) round: u64,
}

/// Whether the read of a [`ReadRound`] may be served.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ReadStatus {
    /// Serve the read from the state at the current commit index or at any later one.
    Confirmed,
    Pending,
    /// The replica no longer leads the round's term.
    Void,
}
