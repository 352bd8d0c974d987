//! The storage, state machine and network that openraft needs, and the start of a Raft member.

mod database;
mod log_store;
mod member;
mod network;
mod operations;
mod state_machine;

use std::sync::{Mutex, MutexGuard, PoisonError};

pub use database::replay_wal_bytes;
pub use log_store::LogStore;
pub use member::Member;
pub use network::Peers;
pub use state_machine::StateMachine;

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
