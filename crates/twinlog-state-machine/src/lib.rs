//! The state machine of one group, without I/O: its commands, producers, conditions and balances (R16).
//!
//! Storage keeps the log, the key index and the encoded [`AppliedState`], and learns what it needs about an entry from
//! the functions of this crate. A leader decides requests against a [`LogTail`].

mod applied_state;
mod command;
mod conditions;
mod entry;
mod log_tail;
mod record;

pub use applied_state::{AppliedState, Producer, ProducerResult};
pub use command::{Command, CommandEncoder, ProducerId, ProducerIds, ProducerTag, RecordRef, Records};
pub use conditions::{LatestRecords, evaluate_append, list_examined_keys};
pub use entry::*;
pub use log_tail::{LogTail, LogView, Overlay};
pub use record::{LatestRecord, Record};
