//! One replica of a group as a pure state machine, without I/O, clock, thread or runtime.
//!
//! The protocol is Raft for two replicas and a witness register. `docs/internals/protocol.md` states its rules R1 to R17, and
//! names the module of each. Start at [`Replica`], whose inputs are its methods, and at [`Output`].
//!
//! R17 concerns a whole node, and is [`RollbackGuard`].
//!
//! A replica holds no payloads. A leader's caller asks [`Replica::get_follower_progress`] what to send, fetches those
//! entries from storage, and passes them to [`Replica::build_append`].

mod defect;
mod entry;
mod format;
mod hard_state;
mod log_report;
mod log_summary;
mod message;
mod output;
mod register;
mod replica;
mod rollback_guard;
mod status;
mod tail;

pub use defect::{Defect, StaleInput};
pub use entry::{Entries, Entry, EntryPayload, EpochStart, LogPosition, TailBinding};
pub use hard_state::{Ballot, HardState, StopReason, Verification};
pub use log_report::LogReport;
pub use log_summary::{EpochRun, LogSummary, LogSummaryError};
pub use message::{Acknowledgement, Append, Message, MessageBody, SynchronizeReply, VoteDecision};
pub use output::{Context, DiskWrite, Output};
pub use register::{
    Register, RegisterCallTag, RegisterRank, RegisterReply, RegisterRequest, RegisterVersion, ReplicationSet,
    VersionedRegister, Vote,
};
pub use replica::{PeerHealth, RecoveredState, Replica, ReplicaConfig, TailUse, TwoCopyStatus};
pub use rollback_guard::*;
pub use status::{
    BlockedReason, CommitMode, FollowerProgress, GroupState, HolderProgress, ReadRound, ReadStatus, RegisterError,
    RequestError, Role, Status, TailCheck, TailCheckResult,
};
pub use tail::{
    ClosedTail, Holder, HolderContext, HolderOutput, RecordPurpose, StoredTail, TailAcknowledgement, TailAppend,
    TailId, TailInfo, TailKey, TailLocation, TailRead, TailRelease, TailReply, TailReplyBody, TailRequest,
    TailRequestBody, TailSpace, TailState, TailWrite,
};
pub use twinlog_core::identifiers::*;
pub use twinlog_core::{MonotonicTime, prefetch_address, prefetch_front, prefetch_value};
