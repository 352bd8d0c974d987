//! Constructors and accessors of requests and replies.

use std::time::Duration;

use bytes::Bytes;

use crate::limits::{DEFAULT_CALL_TIMEOUT_MS, DEFAULT_IDEMPOTENCY_WINDOW, MAX_CALL_TIMEOUT_MS};
use crate::v1::{
    AppendReply, AppendRequest, BalanceChange, Call, CommitCursorReply, CommitCursorRequest, Condition,
    DeleteCursorReply, DeleteCursorRequest, DeliverReply, DeliverRequest, Error, ErrorCode, FetchReply, FetchRequest,
    GetLeaderReply, GetLeaderRequest, GetNodeStatusRequest, GetReply, GetRequest, Header, HistoryReply, HistoryRequest,
    KeyVersion, LedgersReply, LedgersRequest, ListCreditsReply, ListCreditsRequest, ListCursorsReply,
    ListCursorsRequest, NewRecord, ReadEntriesReply, ReadEntriesRequest, ReadReply, ReadRequest, ReconcileReply,
    ReconcileRequest, Record, ReplyHeader, RestoreReply, RestoreRequest, RetentionPolicy, ScanReply, ScanRequest,
    SealReply, SealRequest, TrimReply, TrimRequest, call::Request, call_reply, condition::Kind,
};

/// The memory of a pending call apart from its request: the state in the shard and in the stream, and the reply.
const CALL_OVERHEAD_BYTES: usize = 512;
/// What a node keeps for each further key of a get until it builds the reply.
const KEY_RESULT_BYTES: usize = 256;

impl NewRecord {
    /// Creates a record that sets `key` to `value`. An empty `key` creates a record without a key.
    pub fn put(key: impl Into<Bytes>, value: impl Into<Bytes>) -> Self {
        Self { key: key.into(), value: value.into(), ..Self::default() }
    }

    /// Creates a tombstone, which deletes `key`.
    pub fn delete(key: impl Into<Bytes>) -> Self {
        Self { key: key.into(), tombstone: true, ..Self::default() }
    }

    /// Creates a record that adds `delta` to the balance of `key`, unless the result is below `minimum`.
    pub fn add_to_balance(key: impl Into<Bytes>, delta: i64, minimum: Option<i64>) -> Self {
        Self { key: key.into(), add: Some(BalanceChange { delta, minimum }), ..Self::default() }
    }

    /// Makes the key absent once this record is trimmed.
    pub fn with_expiry(self) -> Self {
        Self { expires: true, ..self }
    }

    /// Adds a header.
    pub fn with_header(mut self, key: impl Into<String>, value: impl Into<Bytes>) -> Self {
        self.headers.push(Header { key: key.into(), value: value.into() });
        self
    }

    /// Returns the size of the keys and values of the headers.
    pub fn get_header_bytes(&self) -> usize {
        Header::sum_bytes(&self.headers)
    }

    /// Returns the size that counts toward [`crate::limits::MAX_APPEND_BYTES`]. A value that an `add` can produce does
    /// not count, so that every logged append can be appended again.
    pub fn get_counted_bytes(&self) -> usize {
        let is_balance = self.value.len() <= "-9223372036854775808".len() && parse_balance(&self.value).is_some();
        self.key.len() + self.get_header_bytes() + if is_balance { 0 } else { self.value.len() }
    }
}

impl Header {
    /// Returns the size of the keys and values of `headers`.
    pub fn sum_bytes(headers: &[Self]) -> usize {
        headers.iter().map(|header| header.key.len() + header.value.len()).sum()
    }
}

impl GetNodeStatusRequest {
    /// Creates a request for the status of a node without that of its replicas.
    pub fn new_without_replicas() -> Self {
        // No group has this ID.
        Self { groups: vec![u32::MAX], ..Self::default() }
    }
}

impl Record {
    /// Returns the value as a balance, or `None` if it is not a signed 64-bit decimal integer.
    pub fn parse_balance(&self) -> Option<i64> {
        parse_balance(&self.value)
    }
}

fn parse_balance(value: &[u8]) -> Option<i64> {
    str::from_utf8(value).ok()?.parse().ok()
}

impl Condition {
    /// Requires that the latest record of `key` has the offset `version`.
    pub fn require_version(key: impl Into<Bytes>, version: u64) -> Self {
        Self { kind: Some(Kind::KeyVersion(KeyVersion { key: key.into(), version })) }
    }

    /// Requires that `key` has no record, or was deleted.
    pub fn require_absent(key: impl Into<Bytes>) -> Self {
        Self { kind: Some(Kind::KeyAbsent(key.into())) }
    }

    /// Requires that the group's next offset is `next_offset`.
    pub fn require_next_offset(next_offset: u64) -> Self {
        Self { kind: Some(Kind::NextOffset(next_offset)) }
    }

    /// Returns the key that the condition examines, if any.
    pub fn get_key(&self) -> Option<&Bytes> {
        match self.kind.as_ref()? {
            Kind::KeyVersion(KeyVersion { key, .. }) | Kind::KeyAbsent(key) => Some(key),
            Kind::NextOffset(_) => None,
        }
    }
}

impl AppendRequest {
    /// Creates an unconditional append to the group that the keys of `records` select.
    pub fn new(records: impl IntoIterator<Item = NewRecord>) -> Self {
        Self { records: records.into_iter().collect(), ..Self::default() }
    }

    /// Gives the request one outcome in its group, however often and by whichever process it is sent.
    pub fn with_idempotency_key(self, idempotency_key: impl Into<Bytes>) -> Self {
        Self { idempotency_key: idempotency_key.into(), ..self }
    }

    /// Returns whether the request has one outcome however often it is sent.
    pub fn is_deduplicated(&self) -> bool {
        !self.idempotency_key.is_empty() || !self.producer_id.is_empty()
    }

    /// Returns the generation that the group must have, or `None` if any is accepted.
    pub fn get_required_generation(&self) -> Option<u64> {
        let names_offset = |condition: &Condition| !matches!(condition.kind, Some(Kind::KeyAbsent(_)));
        match self.generation {
            // A forced recovery can lose the result of a producer's first attempt.
            0 => (!self.producer_id.is_empty() || self.conditions.iter().any(names_offset)).then_some(1),
            generation => Some(generation),
        }
    }

    /// Returns the name of a field that is set and needs format version 2, if there is one.
    pub fn find_version_2_field(&self) -> Option<&'static str> {
        if !self.idempotency_key.is_empty() {
            Some("idempotency_key")
        } else if self.records.iter().any(|record| record.expires) {
            Some("expires")
        } else {
            self.records.iter().any(|record| !record.headers.is_empty()).then_some("headers")
        }
    }
}

impl GetRequest {
    /// Creates a get from the group that `keys` select.
    pub fn new(keys: impl IntoIterator<Item = impl Into<Bytes>>) -> Self {
        Self { keys: keys.into_iter().map(Into::into).collect(), ..Self::default() }
    }

    /// Returns the number that counts toward [`crate::limits::MAX_GET_KEYS`].
    pub fn count_keys(&self) -> usize {
        let group_count = self.source_groups.len() + self.destination_groups.len();
        self.keys.len() + self.hold_ids.len() + self.idempotency_keys.len() + group_count
    }
}

impl HistoryRequest {
    /// Creates the request for the newest changes of `key`, in the group that it selects.
    pub fn new(key: impl Into<Bytes>) -> Self {
        Self { key: key.into(), ..Self::default() }
    }
}

impl ReadReply {
    /// Returns the `from_offset` of the read that continues this one.
    pub fn get_next_offset(&self) -> u64 {
        self.records.last().map_or(self.end_offset, |record| record.offset + 1)
    }
}

impl Call {
    /// Returns `timeout_ms` with the default and the limit applied.
    pub fn get_effective_timeout_ms(&self) -> u32 {
        match self.timeout_ms {
            0 => DEFAULT_CALL_TIMEOUT_MS,
            timeout_ms => timeout_ms.min(MAX_CALL_TIMEOUT_MS),
        }
    }
}

impl Request {
    /// Creates the request that asks a replica whether it leads `group`.
    pub fn create_leader_query(group: u32) -> Self {
        GetLeaderRequest { group, no_forward: true, ..Default::default() }.into()
    }

    /// Returns whether this is a leader query.
    pub fn is_leader_query(&self) -> bool {
        matches!(self, Self::GetLeader(_))
    }

    /// Returns how long the request asks the leader to wait. A client adds this to its timeout.
    pub fn get_wait_time(&self) -> Duration {
        match self {
            Self::Append(append) => Duration::from_millis(append.credit_wait_ms.into()),
            Self::Read(read) => Duration::from_millis(read.wait_ms.into()),
            _ => Duration::ZERO,
        }
    }

    /// Returns true for the requests that can have an unknown outcome.
    pub fn is_write(&self) -> bool {
        matches!(
            self,
            Self::Append(_)
                | Self::Trim(_)
                | Self::CommitCursor(_)
                | Self::DeleteCursor(_)
                | Self::Restore(_)
                | Self::Seal(_)
                | Self::Reconcile(_)
                | Self::Ledgers(LedgersRequest { change: Some(_), .. })
        )
    }

    /// Returns whether the request may create, move or delete a cursor that holds back retention.
    pub fn changes_holding_cursor(&self) -> bool {
        matches!(
            self,
            Self::CommitCursor(CommitCursorRequest { holding: true, .. })
                | Self::DeleteCursor(DeleteCursorRequest { holding: true, .. })
        )
    }

    /// Estimates the memory that a node needs for the call until it has its result.
    pub fn estimate_memory_bytes(&self) -> usize {
        let content_bytes = match self {
            Self::Append(append) => {
                let record_bytes = append.records.iter().map(|record| {
                    let header_bytes = size_of_val(&record.headers[..]) + record.get_header_bytes();
                    size_of_val(record) + record.key.len() + record.value.len() + header_bytes
                });
                let condition_bytes = append
                    .conditions
                    .iter()
                    .map(|condition| size_of_val(condition) + condition.get_key().map_or(0, |key| key.len()));
                let id_bytes = [append.producer_id.len(), append.idempotency_key.len(), append.writer.len()];
                let transfer_bytes = append.transfer.iter().map(|transfer| transfer.estimate_memory_bytes());
                record_bytes.chain(condition_bytes).chain(id_bytes).chain(transfer_bytes).sum()
            }
            Self::Get(get) => {
                let key_bytes = get
                    .keys
                    .iter()
                    .chain(&get.hold_ids)
                    .chain(&get.idempotency_keys)
                    .map(|key| size_of_val(key) + key.len());
                key_bytes.sum::<usize>() + get.count_keys().saturating_sub(1) * KEY_RESULT_BYTES
            }
            Self::Scan(scan) => scan.prefix.len(),
            Self::Restore(restore) => restore.commands.len(),
            Self::History(history) => history.key.len(),
            Self::Fetch(fetch) => size_of_val(&fetch.watches[..]),
            Self::CommitCursor(CommitCursorRequest { name, .. })
            | Self::ListCursors(ListCursorsRequest { name, .. })
            | Self::DeleteCursor(DeleteCursorRequest { name, .. }) => name.len(),
            Self::Deliver(delivery) => delivery.message.len(),
            Self::Reconcile(reconcile) => prost::Message::encoded_len(reconcile),
            Self::Ledgers(request) => prost::Message::encoded_len(request),
            Self::Read(_)
            | Self::Trim(_)
            | Self::GetLeader(_)
            | Self::Seal(_)
            | Self::ListCredits(_)
            | Self::ReadEntries(_) => 0,
        };
        CALL_OVERHEAD_BYTES + content_bytes
    }

    /// Returns the request's `no_forward` field.
    pub fn get_no_forward(&self) -> bool {
        match self {
            Self::Append(request) => request.no_forward,
            Self::Get(request) => request.no_forward,
            Self::Read(request) => request.no_forward,
            Self::Trim(request) => request.no_forward,
            Self::CommitCursor(request) => request.no_forward,
            Self::ListCursors(request) => request.no_forward,
            Self::DeleteCursor(request) => request.no_forward,
            Self::Restore(request) => request.no_forward,
            Self::Scan(request) => request.no_forward,
            Self::History(request) => request.no_forward,
            Self::GetLeader(request) => request.no_forward,
            Self::Seal(request) => request.no_forward,
            Self::Ledgers(request) => request.no_forward,
            Self::ListCredits(request) => request.no_forward,
            Self::ReadEntries(request) => request.no_forward,
            Self::Reconcile(request) => request.no_forward,
            Self::Deliver(_) | Self::Fetch(_) => true,
        }
    }

    /// Sets the request's `no_forward` field.
    pub fn set_no_forward(&mut self, no_forward: bool) {
        match self {
            Self::Append(request) => request.no_forward = no_forward,
            Self::Get(request) => request.no_forward = no_forward,
            Self::Read(request) => request.no_forward = no_forward,
            Self::Trim(request) => request.no_forward = no_forward,
            Self::CommitCursor(request) => request.no_forward = no_forward,
            Self::ListCursors(request) => request.no_forward = no_forward,
            Self::DeleteCursor(request) => request.no_forward = no_forward,
            Self::Restore(request) => request.no_forward = no_forward,
            Self::Scan(request) => request.no_forward = no_forward,
            Self::History(request) => request.no_forward = no_forward,
            Self::GetLeader(request) => request.no_forward = no_forward,
            Self::Seal(request) => request.no_forward = no_forward,
            Self::Ledgers(request) => request.no_forward = no_forward,
            Self::ListCredits(request) => request.no_forward = no_forward,
            Self::ReadEntries(request) => request.no_forward = no_forward,
            Self::Reconcile(request) => request.no_forward = no_forward,
            Self::Deliver(_) | Self::Fetch(_) => {}
        }
    }
}

impl call_reply::Result {
    /// Returns whether this result of [`Request::create_leader_query`] comes from the group's leader.
    pub fn confirms_leadership(&self) -> bool {
        !matches!(self, Self::Error(_))
    }

    /// Returns the header of the reply or of the error.
    pub fn get_header(&self) -> Option<ReplyHeader> {
        match self {
            Self::Error(error) => error.header,
            Self::Append(reply) => reply.header,
            Self::Get(reply) => reply.header,
            Self::Read(reply) => reply.header,
            Self::Trim(reply) => reply.header,
            Self::CommitCursor(reply) => reply.header,
            Self::ListCursors(reply) => reply.header,
            Self::DeleteCursor(reply) => reply.header,
            Self::Restore(reply) => reply.header,
            Self::Scan(reply) => reply.header,
            Self::History(reply) => reply.header,
            Self::GetLeader(reply) => reply.header,
            Self::Seal(reply) => reply.header,
            Self::Ledgers(reply) => reply.header,
            Self::ListCredits(reply) => reply.header,
            Self::ReadEntries(reply) => reply.header,
            Self::Reconcile(reply) => reply.header,
            Self::Deliver(_) | Self::Fetch(_) => None,
        }
    }

    /// Like [`Self::get_header`], for a change.
    pub fn get_header_mut(&mut self) -> Option<&mut ReplyHeader> {
        match self {
            Self::Error(error) => error.header.as_mut(),
            Self::Append(reply) => reply.header.as_mut(),
            Self::Get(reply) => reply.header.as_mut(),
            Self::Read(reply) => reply.header.as_mut(),
            Self::Trim(reply) => reply.header.as_mut(),
            Self::CommitCursor(reply) => reply.header.as_mut(),
            Self::ListCursors(reply) => reply.header.as_mut(),
            Self::DeleteCursor(reply) => reply.header.as_mut(),
            Self::Restore(reply) => reply.header.as_mut(),
            Self::Scan(reply) => reply.header.as_mut(),
            Self::History(reply) => reply.header.as_mut(),
            Self::GetLeader(reply) => reply.header.as_mut(),
            Self::Seal(reply) => reply.header.as_mut(),
            Self::Ledgers(reply) => reply.header.as_mut(),
            Self::ListCredits(reply) => reply.header.as_mut(),
            Self::ReadEntries(reply) => reply.header.as_mut(),
            Self::Reconcile(reply) => reply.header.as_mut(),
            Self::Deliver(_) | Self::Fetch(_) => None,
        }
    }
}

/// Implements `From<$request>` for a call's request, and `TryFrom` of a call's result for `$reply`.
macro_rules! implement_conversions {
    ($variant:ident, $request:ty, $reply:ty) => {
        implement_conversions!($variant, $request, $reply, std::convert::identity);
    };
    ($variant:ident, $request:ty, $reply:ty, $unbox:expr) => {
        impl From<$request> for Request {
            fn from(request: $request) -> Self {
                Self::$variant(request)
            }
        }

        impl TryFrom<call_reply::Result> for $reply {
            type Error = Error;

            fn try_from(result: call_reply::Result) -> Result<Self, Error> {
                match result {
                    call_reply::Result::$variant(reply) => Ok($unbox(reply)),
                    call_reply::Result::Error(error) => Err(error),
                    _ => Err(Error::outcome_unknown(
                        ErrorCode::Unspecified,
                        concat!("the node's reply is not of type ", stringify!($reply)),
                    )),
                }
            }
        }
    };
}

implement_conversions!(Append, AppendRequest, AppendReply);
implement_conversions!(Get, GetRequest, GetReply);
implement_conversions!(Read, ReadRequest, ReadReply);
implement_conversions!(Trim, TrimRequest, TrimReply);
implement_conversions!(Fetch, FetchRequest, FetchReply);
implement_conversions!(CommitCursor, CommitCursorRequest, CommitCursorReply);
implement_conversions!(ListCursors, ListCursorsRequest, ListCursorsReply, |reply: Box<ListCursorsReply>| *reply);
implement_conversions!(DeleteCursor, DeleteCursorRequest, DeleteCursorReply);
implement_conversions!(Seal, SealRequest, SealReply);
implement_conversions!(Ledgers, LedgersRequest, LedgersReply, |reply: Box<LedgersReply>| *reply);
implement_conversions!(History, HistoryRequest, HistoryReply, |reply: Box<HistoryReply>| *reply);
implement_conversions!(ListCredits, ListCreditsRequest, ListCreditsReply, |reply: Box<ListCreditsReply>| *reply);
implement_conversions!(ReadEntries, ReadEntriesRequest, ReadEntriesReply, |reply: Box<ReadEntriesReply>| *reply);
implement_conversions!(Reconcile, ReconcileRequest, ReconcileReply);
implement_conversions!(Restore, RestoreRequest, RestoreReply, |reply: Box<RestoreReply>| *reply);
implement_conversions!(Deliver, DeliverRequest, DeliverReply);
implement_conversions!(GetLeader, GetLeaderRequest, GetLeaderReply);
implement_conversions!(Scan, ScanRequest, ScanReply, |reply: Box<ScanReply>| *reply);

impl RetentionPolicy {
    /// Returns the least time for which an idempotency key is remembered.
    pub fn get_idempotency_window(&self) -> Duration {
        match self.idempotency_window_ms {
            0 => DEFAULT_IDEMPOTENCY_WINDOW,
            window_ms => Duration::from_millis(window_ms),
        }
    }
}
