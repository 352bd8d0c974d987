//! One replica of a group as a pure state machine, without I/O, clock, thread or runtime.

mod entry;
mod hard_state;
mod identifiers;
mod log_summary;
mod message;
mod output;
mod prefetch;
mod register;
mod replica;
mod status;
mod time;

pub use entry::{Entries, Entry, EntryPayload, EpochStart, LogPosition};
pub use hard_state::{Ballot, HardState, StopReason, Verification};
pub use identifiers::*;
pub use log_summary::{EpochRun, LogSummary, LogSummaryError};
pub use message::{Acknowledgement, Append, Message, MessageBody, SynchronizeReply, VoteDecision};
pub use output::{Context, DiskWrite, Output};
pub use prefetch::{prefetch_address, prefetch_front, prefetch_value};
pub use register::{
    Register, RegisterCallTag, RegisterRank, RegisterReply, RegisterRequest, RegisterVersion, ReplicationSet,
    VersionedRegister, Vote,
};
pub use replica::{PeerHealth, RecoveredState, Replica, ReplicaConfig};
pub use status::{
    BlockedReason, CommitMode, FollowerProgress, GroupState, ReadStatus, ReadTicket, RegisterError, RequestError, Role,
    Status,
};
pub use time::MonotonicTime;
