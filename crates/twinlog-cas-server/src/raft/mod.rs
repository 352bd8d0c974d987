//! The storage, state machine and network that openraft needs, and the start of a Raft member.

mod database;
mod log_store;
mod member;
mod network;
mod state_machine;

use std::{
    fmt,
    sync::{Mutex, MutexGuard, PoisonError},
};

use bytes::Bytes;
pub use log_store::{LogPosition, LogStore};
pub use member::Member;
pub use network::{MessageBody, PeerMessage, Peers};
pub use state_machine::StateMachine;

/// An encoded `WitnessOperations`.
#[derive(Clone, Debug)]
pub struct Command(pub Bytes);

impl fmt::Display for Command {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} bytes of operations", self.0.len())
    }
}

openraft::declare_raft_types!(
    /// A node ID is the index of a process. A response is an encoded `WitnessOutcomes`.
    pub TypeConfig: D = Command, R = Bytes, Node = openraft::EmptyNode
);

pub type LeaderId = openraft::alias::LeaderIdOf<TypeConfig>;
pub type LogId = openraft::alias::LogIdOf<TypeConfig>;
pub type Vote = openraft::alias::VoteOf<TypeConfig>;
pub type Entry = openraft::alias::EntryOf<TypeConfig>;
pub type Membership = openraft::Membership<u64, openraft::EmptyNode>;
pub type StoredMembership = openraft::alias::StoredMembershipOf<TypeConfig>;
pub type SnapshotMeta = openraft::alias::SnapshotMetaOf<TypeConfig>;
pub type Snapshot = openraft::alias::SnapshotOf<TypeConfig, Bytes>;

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
