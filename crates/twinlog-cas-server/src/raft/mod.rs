//! The storage, state machine and network that openraft needs, and the start of a Raft member.

mod database;
mod log_store;
mod member;
mod network;
mod state_machine;

use std::{
    fmt, io,
    sync::{Mutex, MutexGuard, PoisonError},
};

use bytes::Bytes;
pub use log_store::LogStore;
pub use member::{LogPosition, Member};
pub use network::{MessageBody, PeerMessage, Peers};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
pub use state_machine::StateMachine;

/// An encoded `WitnessOperations`.
#[derive(Clone, Debug, Serialize, Deserialize)]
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

type LogId = openraft::alias::LogIdOf<TypeConfig>;
type Vote = openraft::alias::VoteOf<TypeConfig>;
type Entry = openraft::alias::EntryOf<TypeConfig>;
type SnapshotMeta = openraft::alias::SnapshotMetaOf<TypeConfig>;
type Snapshot = openraft::alias::SnapshotOf<TypeConfig, Bytes>;

/// Encodes a value for the database or for a peer.
pub fn encode<T: Serialize>(value: &T) -> io::Result<Bytes> {
    postcard::to_stdvec(value).map(Bytes::from).map_err(io::Error::other)
}

/// Decodes the result of [`encode`].
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    postcard::from_bytes(bytes).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
