//! The types of the Raft log, and the messages among the processes.

use std::fmt;

use bytes::Bytes;
use openraft::raft::{AppendEntriesRequest, VoteRequest};

/// An encoded `WitnessOperations`.
#[derive(Clone, Debug)]
pub struct Command(pub Bytes);

impl fmt::Display for Command {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} bytes of operations", self.0.len())
    }
}

openraft::declare_raft_types!(
    /// A node ID is the index of a process.
    pub TypeConfig: D = Command, R = twinlog_proto::v1::WitnessOutcomes, Node = openraft::EmptyNode
);

pub type LeaderId = openraft::alias::LeaderIdOf<TypeConfig>;
pub type LogId = openraft::alias::LogIdOf<TypeConfig>;
pub type Vote = openraft::alias::VoteOf<TypeConfig>;
pub type Entry = openraft::alias::EntryOf<TypeConfig>;
pub type Membership = openraft::Membership<u64, openraft::EmptyNode>;
pub type StoredMembership = openraft::alias::StoredMembershipOf<TypeConfig>;
pub type SnapshotMeta = openraft::alias::SnapshotMetaOf<TypeConfig>;
pub type Snapshot = openraft::alias::SnapshotOf<TypeConfig, Bytes>;

/// What a process remembers of elections and of the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LogPosition {
    pub vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
}

impl LogPosition {
    pub fn is_empty(&self) -> bool {
        self.vote.is_none() && self.last_log_id.is_none()
    }
}

/// The payload of `WitnessRequest.replicate`. Its extension is the boot ID of the sender.
pub struct PeerMessage {
    /// The receiver refuses a message for another index, which reveals differing address lists.
    pub target_index: u64,
    pub body: MessageBody,
}

pub enum MessageBody {
    GetPosition,
    Append(AppendEntriesRequest<TypeConfig>),
    PreVote(VoteRequest<TypeConfig>),
    Vote(VoteRequest<TypeConfig>),
    InstallSnapshot(Vote, Snapshot),
}

impl MessageBody {
    /// Returns the index of the leader or candidate that has sent a Raft message.
    pub fn get_sender_index(&self) -> Option<u64> {
        let vote = match self {
            Self::GetPosition => return None,
            Self::Append(request) => &request.vote,
            Self::PreVote(request) | Self::Vote(request) => &request.vote,
            Self::InstallSnapshot(vote, _) => vote,
        };
        Some(vote.leader_id.node_id)
    }
}
