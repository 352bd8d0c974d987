//! The state machine of one group, without I/O: its commands, producers, conditions, balances (R16), transfers
//! and holds.
//!
//! Storage keeps the log, the key index and the encoded [`AppliedState`], and learns what it needs about an entry from
//! the functions of this crate. A leader decides requests against a [`LeaderState`].

mod amount_check;
mod append;
mod applied_state;
mod clock_reading;
mod command;
mod conditions;
mod cursors;
mod entry;
mod extension;
mod fingerprint;
mod index;
mod key_history;
mod leader_state;
mod ledger;
mod ledgers;
mod payment;
mod producer;
mod producer_limits;
mod record;
mod record_page;
mod recovery_mark;
mod refusal;
mod request_result;
mod restore;
mod scan_class;
mod system_record;
mod time_jumps;
mod time_marks;

pub use amount_check::AmountCheck;
pub use append::{Append, AppendInputs, Evaluation, SequenceConflict};
pub use applied_state::{AppliedState, HoldConflict, HoldLocation, LedgerState, OutboxCredit, TrimPoint};
pub use clock_reading::ClockReading;
pub use command::{
    Command, CommandEncoder, CommandHeader, CreditOrigin, LoggedChange, ProducerId, ProducerIds, ProducerTag,
    RecordRef, Records, RequestId, ResultKind, ResultRef, get_command, get_command_bytes,
};
pub use cursors::{Cursor, Cursors};
pub use entry::*;
pub use extension::{Account, DebitRef, Extension};
pub use fingerprint::Fingerprint;
pub use index::*;
pub use key_history::{KeyHistory, list_changes};
pub use leader_state::{LeaderState, LogView};
pub use ledger::*;
pub use ledgers::Ledgers;
pub use producer::{MAX_ATTEMPT_LEAD_MS, Producer};
pub use producer_limits::ProducerLimits;
pub use record::{LatestRecord, Record, RecordAttributes, ReplySize};
pub use record_page::RecordPage;
pub use recovery_mark::{create_recovery_mark, create_restored_mark};
pub use refusal::Refusal;
pub use request_result::{KeyBinding, RequestResult};
pub use restore::*;
pub use scan_class::{ScanClass, ScanRole, select_class_records, visit_scanned_records};
pub use system_record::{ChannelPosition, CreditRef, HoldRef, RowKey, SystemRecord, TimerRef};
pub use time_jumps::TimeJumps;
pub use time_marks::{AgeLimit, TimeMark, TimeMarkCommand, TimeMarks};
pub use twinlog_proto::v1::ScanScope;
