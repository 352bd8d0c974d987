//! The logged outcome of a request, and the reply that its repeats get.

use prost::Message;
use twinlog_consensus::LogIndex;
use twinlog_core::{Decoder, put_signed_varint};
use twinlog_proto::v1::{self as api, ErrorCode};

use crate::{Command, Fingerprint, Record, Refusal, ResultKind};

/// The logged outcome of one request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RequestResult {
    /// The entry that logged the outcome.
    pub index: LogIndex,
    /// `None` for a refusal.
    pub first_offset: Option<u64>,
    /// `None` for a result of version 1, whose `outcome` has the encoding of that version.
    pub fingerprint: Option<Fingerprint>,
    pub outcome: Box<[u8]>,
}

/// The outcome that an idempotency key is bound to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyBinding {
    /// The entry with which the key expires: that of `result`, or its latest renewal.
    pub index: LogIndex,
    /// The timestamp of that entry.
    pub timestamp_ms: u64,
    pub result: RequestResult,
}

impl KeyBinding {
    /// Returns the binding that `command`, the entry at `index`, logs.
    pub fn from_command(index: LogIndex, command: &Command<'_>) -> Option<Self> {
        let result = RequestResult::from_command(index, command)?;
        Some(Self { index, timestamp_ms: command.get_header()?.timestamp_ms, result })
    }
}

impl RequestResult {
    /// Returns the result that `command`, the entry at `index`, logs.
    #[inline]
    pub fn from_command(index: LogIndex, command: &Command<'_>) -> Option<Self> {
        let result = command.get_header()?.result?;
        let (index, first_offset) = match command {
            Command::Append { header, .. } if header.result_kind == ResultKind::Decline => (index, None),
            Command::Append { records, .. } => (index, Some(records.get_offsets().start)),
            Command::Renewal { outcome_index, first_offset, .. } => (*outcome_index, *first_offset),
            _ => (index, None),
        };
        Some(Self { index, first_offset, fingerprint: result.fingerprint, outcome: result.outcome.into() })
    }

    /// Returns the reply to a repeat, without its header.
    pub fn restore_reply(&self) -> Result<api::AppendReply, api::Error> {
        let Some(first_offset) = self.first_offset else {
            return Err(api::Error { logged: true, deduplicated: true, ..self.decode_refusal() });
        };
        Ok(api::AppendReply {
            first_offset,
            balances: self.decode_balances(),
            deduplicated: true,
            ..Default::default()
        })
    }

    /// Returns what a caller learns about the result without its request.
    pub fn to_request_outcome(&self) -> api::RequestOutcome {
        let decline = if self.first_offset.is_some() { 0 } else { self.decode_refusal().code };
        api::RequestOutcome { first_offset: self.first_offset, decline }
    }

    /// Returns false if `request` differs from the request that this result belongs to.
    ///
    /// Without a fingerprint, the request is compared with the outcome and with `logged_records`, which are the records
    /// of the append, or none if they cannot be read. That leaves out conditions and the amount of an `add`.
    pub fn matches_request(&self, request: &api::AppendRequest, logged_records: &[Record]) -> bool {
        if let Some(fingerprint) = self.fingerprint {
            return fingerprint == Fingerprint::from_request(request);
        }
        if self.first_offset.is_none() {
            return can_cause_refusal(request, &self.decode_refusal());
        }
        let change_count = request.records.iter().filter(|record| record.add.is_some()).count();
        let is_same_record = |(requested, logged): (&api::NewRecord, &Record)| {
            requested.key == logged.key
                && requested.tombstone == logged.is_tombstone
                && (requested.add.is_some() || requested.value == logged.value)
        };
        let has_same_records = logged_records.len() == request.records.len()
            && request.records.iter().zip(logged_records).all(is_same_record);
        change_count == self.decode_balances().len()
            && request.find_version_2_field().is_none()
            && (logged_records.is_empty() || has_same_records)
    }

    fn decode_balances(&self) -> Vec<i64> {
        if self.fingerprint.is_none() {
            return self.outcome.as_chunks().0.iter().copied().map(i64::from_le_bytes).collect();
        }
        let mut decoder = Decoder::new(&self.outcome);
        std::iter::from_fn(|| decoder.read_signed_varint().ok()).collect()
    }

    fn decode_refusal(&self) -> api::Error {
        let error = match self.fingerprint {
            None => api::Error::decode(&self.outcome[..]).map_err(|error| error.to_string()),
            Some(_) => Refusal::decode(&self.outcome).map(Refusal::to_error).map_err(|error| error.to_string()),
        };
        error.unwrap_or_else(|cause| {
            let message = format!("entry {} logs a refusal whose cause cannot be decoded: {cause}", self.index);
            api::Error::not_applied(ErrorCode::DataDamaged, message)
        })
    }
}

/// Returns whether `request` has the condition or the `add` that `error` names.
fn can_cause_refusal(request: &api::AppendRequest, error: &api::Error) -> bool {
    let index = error.failed_index as usize;
    let change = request.records.get(index).and_then(|record| record.add);
    match error.code() {
        ErrorCode::ConditionFailed => index < request.conditions.len(),
        ErrorCode::Overdraft => change.is_some_and(|change| change.minimum.is_some()),
        ErrorCode::BalanceOverflow | ErrorCode::NotABalance => change.is_some(),
        _ => true,
    }
}

/// Returns the `outcome` of an append.
pub(crate) fn encode_balances(balances: &[i64]) -> Vec<u8> {
    let mut output = Vec::new();
    balances.iter().for_each(|balance| put_signed_varint(&mut output, *balance));
    output
}
