//! The calls that wait for a disk read.

use twinlog_proto::v1::{self as api, ErrorCode};
use twinlog_state_machine::{AmountCheck, IndexValue, Record, RowKeys};
use twinlog_storage::StorageError;

use super::{Call, Caller};

/// An append that waits for a disk read.
pub(crate) struct WaitingAppend {
    pub call: Call<api::AppendRequest>,
    pub reads: AppendReads,
}

/// What the latest disk read of an append has asked for, and its result. That is exact only when it is delivered.
#[derive(Default)]
pub(crate) struct AppendReads {
    pub includes_producer: bool,
    /// Why the lookup of all inputs has failed. Further lookups ask only for the idempotency key.
    pub lookup_error: Option<Box<api::Error>>,
    /// The keys of a transfer. Their values follow those of the append's own queries.
    pub row_keys: RowKeys,
    pub index_values: Option<Vec<Option<IndexValue>>>,
    /// The records that `amount_check` has asked for. Empty if they cannot be read.
    pub logged_records: Option<Vec<Record>>,
    pub amount_check: Option<Box<AmountCheck>>,
}

impl AppendReads {
    /// Keeps the `error` of a lookup if `request` may be a repeat, whose reply needs no record. Otherwise returns it.
    pub fn defer_lookup_error(&mut self, request: &api::AppendRequest, error: api::Error) -> Result<(), api::Error> {
        if request.idempotency_key.is_empty() || self.lookup_error.is_some() || error.code() == ErrorCode::Overloaded {
            return Err(error);
        }
        self.lookup_error = Some(Box::new(error));
        Ok(())
    }

    /// Drops the results before a further wait, after which they would be out of date.
    pub fn discard_results(&mut self) {
        self.index_values = None;
        self.logged_records = None;
    }
}

/// The result of a key lookup in storage.
pub(crate) type KeyLookupResult = Result<Vec<Option<IndexValue>>, StorageError>;

/// A call that waits for a disk read.
pub(crate) enum DiskRead {
    Append(WaitingAppend),
    Get { call: Call<api::GetRequest>, header: api::ReplyHeader },
    Records { call: Call<api::ReadRequest>, reply: api::ReadReply },
    Entries(Call<Box<api::ReadEntriesReply>>),
    Scan { caller: Caller, header: api::ReplyHeader },
    History { caller: Caller, header: api::ReplyHeader, timestamps_ms: std::ops::Range<u64> },
    Offset { call: Call<api::ReadRequest>, header: api::ReplyHeader },
}

impl DiskRead {
    pub fn get_caller(&self) -> Caller {
        match self {
            Self::Append(append) => append.call.caller,
            Self::Get { call, .. } => call.caller,
            Self::Entries(call) => call.caller,
            Self::Records { call, .. } | Self::Offset { call, .. } => call.caller,
            Self::Scan { caller, .. } | Self::History { caller, .. } => *caller,
        }
    }
}
