//! One replica of a group as a pure state machine, without I/O, clock, thread or runtime.

mod entry;
mod identifiers;
mod register;
mod time;

pub use entry::{Entry, EntryPayload, EpochStart};
pub use identifiers::*;
pub use register::{
    Register, RegisterReply, RegisterRequest, RegisterVersion, ReplicationSet, VersionedRegister, Vote,
};
pub use time::MonotonicTime;
