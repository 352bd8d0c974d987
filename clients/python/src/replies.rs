//! Converts replies to Python objects, and errors to exceptions.

use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use pyo3::types::PyList;
use twinlog_client::{self as api, CallResult, FailedBalance, SystemRow};

use crate::cursors::{Position, convert_commit, convert_cursor_list};
use crate::ledgers::{Account, Debit, Payment};
use crate::pickling::{define_message_methods, define_reply_class};
use crate::record_list::{DiscardHandler, RecordList};
use crate::transfers::{Credit, Hold};
use crate::values::list_headers;

#[pyclass(frozen, eq, module = "twinlog_client")]
#[derive(PartialEq)]
pub struct Record(pub api::Record);

define_message_methods!(Record {
    #[getter]
    fn get_offset(&self) -> u64 {
        self.0.offset
    }

    #[getter]
    fn get_key(&self) -> &[u8] {
        &self.0.key
    }

    #[getter]
    fn get_value(&self) -> &[u8] {
        &self.0.value
    }

    #[getter]
    fn get_balance(&self) -> Option<i64> {
        self.0.parse_balance()
    }

    #[getter]
    fn get_delta(&self) -> Option<i64> {
        self.0.delta
    }

    #[getter]
    fn get_previous_offset(&self) -> Option<u64> {
        self.0.previous_offset
    }

    #[getter]
    fn get_timestamp(&self) -> u64 {
        self.0.timestamp
    }

    #[getter]
    fn get_headers(&self) -> Vec<(&str, &[u8])> {
        list_headers(&self.0.headers)
    }

    #[getter]
    fn get_writer(&self) -> &str {
        &self.0.writer
    }

    #[getter]
    fn get_tombstone(&self) -> bool {
        self.0.tombstone
    }

    #[getter]
    fn get_expires(&self) -> bool {
        self.0.expires
    }

    #[getter]
    fn get_last_in_append(&self) -> bool {
        self.0.last_in_append
    }

    #[getter]
    fn get_logical_time(&self) -> u64 {
        self.0.logical_time
    }

    #[getter]
    fn get_source_group(&self) -> Option<u32> {
        self.0.source_group
    }

    #[getter]
    fn get_sequence(&self) -> u64 {
        self.0.sequence
    }

    #[getter]
    fn get_account(&self) -> Account {
        Account(self.0.account.as_deref().copied().unwrap_or_default())
    }

    #[getter]
    fn get_debit(&self) -> Option<Debit> {
        let outbox_debit = if let Some(SystemRow::Outbox(outbox)) = self.0.get_system_row() { &outbox.debit } else { &None };
        self.0.debit.as_deref().or(outbox_debit.as_deref()).cloned().map(Debit)
    }

    #[getter]
    fn get_payment(&self) -> Option<Payment> {
        self.0.payment.as_deref().cloned().map(Payment)
    }

    #[getter]
    fn get_system_kind(&self) -> Option<&str> {
        self.0.system.as_ref().map(|system| match system.row {
            Some(SystemRow::Hold(_)) => "hold",
            Some(SystemRow::ClosedHold(_)) => "closed_hold",
            Some(SystemRow::ExpiredHold(_)) => "expired_hold",
            Some(SystemRow::Outbox(_)) => "outbox",
            _ => "internal",
        })
    }

    #[getter]
    fn get_redacted(&self) -> bool {
        self.0.redacted
    }

    #[getter]
    fn get_hold(&self) -> Option<Hold> {
        match self.0.get_system_row()? {
            SystemRow::Hold(hold) | SystemRow::ClosedHold(hold) | SystemRow::ExpiredHold(hold) => Some(Hold(hold.clone())),
            _ => None,
        }
    }

    #[getter]
    fn get_credit(&self) -> Option<Credit> {
        if let SystemRow::Outbox(outbox) = self.0.get_system_row()? { Some(outbox.clone().into()) } else { None }
    }
});

define_reply_class!(AppendReply {
    group: u32,
    generation: u64,
    first_offset: u64,
    copies: u32,
    balances: Vec<i64>,
    deduplicated: bool,
    payer_balance: Option<i64>,
    credit_states: Vec<String>,
    credit_sequences: Vec<u64>,
    tail_protected: bool,
    slow_stages: Option<Py<SlowStages>>,
});

define_reply_class!(SlowStages { lookup_us: u32, commit_us: u32, release_us: u32, last_stage: String, node_id: u32 });

fn convert_slow_stages(python: Python<'_>, stages: &api::SlowStages) -> PyResult<Py<SlowStages>> {
    let api::SlowStages { lookup_us, commit_us, release_us, node_id, .. } = *stages;
    let last_stage = stages.last_stage().get_short_name().to_owned();
    Py::new(python, SlowStages { lookup_us, commit_us, release_us, last_stage, node_id })
}

define_reply_class!(GetReply {
    group: u32,
    generation: u64,
    records: Py<PyList>,
    end_offset: u64,
});

define_reply_class!(
    ReadReply {
        group: u32,
        generation: u64,
        records: RecordList,
        start_offset: u64,
        end_offset: u64,
        two_copy_offset: u64,
        incomplete: bool,
        starts_inside_append: bool,
        next_position: Position,
    },
    records
);

#[pyclass(frozen, module = "twinlog_client._native")]
pub struct ScanCursor(api::ScanCursor);

define_message_methods!(ScanCursor {});

define_reply_class!(ScanReply {
    group: u32,
    generation: u64,
    records: RecordList,
    next_cursor: Option<Py<ScanCursor>>,
    start_offset: u64,
    end_offset: u64,
    two_copy_offset: u64,
}, records);

#[pyclass(frozen, eq, module = "twinlog_client")]
#[derive(PartialEq)]
pub struct Change(api::Change);

define_message_methods!(Change {
    #[getter]
    fn get_record(&self) -> Record {
        Record(self.0.record.clone().unwrap_or_default())
    }

    #[getter]
    fn get_idempotency_key(&self) -> &[u8] {
        &self.0.idempotency_key
    }

    #[getter]
    fn get_credits(&self) -> Vec<Credit> {
        self.0.credits.iter().cloned().map(Credit).collect()
    }

    #[getter]
    fn get_new_hold(&self) -> Option<Hold> {
        self.0.new_hold.clone().map(Hold)
    }

    #[getter]
    fn get_closed_hold(&self) -> Option<Hold> {
        self.0.closed_hold.clone().map(Hold)
    }

    #[getter]
    fn get_expired_hold(&self) -> Option<Hold> {
        self.0.expired_hold.clone().map(Hold)
    }
});

define_reply_class!(HistoryReply { group: u32, generation: u64, changes: RecordList, trimmed: bool }, changes);

define_reply_class!(TrimReply { group: u32, generation: u64, start_offset: u64 });

/// Returns the reply of `result`, or its error as a `TwinlogError`. [`RecordList`] explains `discard_handler`.
pub fn convert_result(
    python: Python<'_>,
    result: CallResult,
    discard_handler: Option<DiscardHandler>,
) -> PyResult<Py<PyAny>> {
    let api::ReplyHeader { group, generation, .. } = result.get_header().unwrap_or_default();
    let wrap_list = |list| RecordList::new(list, discard_handler);
    match result {
        CallResult::Error(error) => Err(convert_error(python, error)),
        CallResult::Append(reply) => AppendReply {
            group,
            generation,
            credit_states: reply
                .credit_states()
                .map(|state| state.as_str_name().replace("CREDIT_STATE_", ""))
                .collect(),
            first_offset: reply.first_offset,
            copies: reply.copies,
            balances: reply.balances,
            deduplicated: reply.deduplicated,
            payer_balance: reply.payer_balance,
            credit_sequences: reply.credit_sequences,
            tail_protected: reply.tail_protected,
            slow_stages: reply.slow_stages.map(|stages| convert_slow_stages(python, &stages)).transpose()?,
        }
        .into_py_any(python),
        CallResult::Get(api::GetReply { results, end_offset, .. }) => {
            let records = PyList::new(python, results.into_iter().map(|result| result.record.map(Record)))?.unbind();
            GetReply { group, generation, records, end_offset }.into_py_any(python)
        }
        CallResult::Read(reply) => {
            let api::ReadReply { start_offset, end_offset, two_copy_offset, incomplete, starts_inside_append, .. } =
                reply;
            let next_position =
                (group, reply.records.last().map_or(0, |last| last.offset + 1).max(reply.next_offset), generation);
            let records = wrap_list(PyList::new(python, reply.records.into_iter().map(Record))?);
            let reply = ReadReply {
                next_position,
                group,
                generation,
                records,
                start_offset,
                end_offset,
                two_copy_offset,
                incomplete,
                starts_inside_append,
            };
            reply.into_py_any(python)
        }
        CallResult::Scan(reply) => {
            let api::ScanReply { start_offset, end_offset, two_copy_offset, .. } = *reply;
            let next_cursor = reply.next_cursor.map(|cursor| Py::new(python, ScanCursor(cursor))).transpose()?;
            let records = wrap_list(PyList::new(python, reply.records.into_iter().map(Record))?);
            let reply =
                ScanReply { group, generation, records, next_cursor, start_offset, end_offset, two_copy_offset };
            reply.into_py_any(python)
        }
        CallResult::CommitCursor(reply) => convert_commit(python, reply),
        CallResult::ListCursors(reply) => convert_cursor_list(python, *reply),
        CallResult::DeleteCursor(reply) => reply.deleted.into_py_any(python),
        CallResult::History(reply) => {
            let changes = wrap_list(PyList::new(python, reply.changes.into_iter().map(Change))?);
            HistoryReply { group, generation, changes, trimmed: reply.trimmed }.into_py_any(python)
        }
        CallResult::Trim(reply) => {
            TrimReply { group, generation, start_offset: reply.start_offset }.into_py_any(python)
        }
        result => unreachable!("no `Request` has the result {result:?}"),
    }
}

/// Returns the `TwinlogError` for `error`.
pub fn convert_error(python: Python<'_>, error: api::Error) -> PyErr {
    let code = error.code().get_short_name();
    let failed_balance = Some(error.failed_balance()).filter(|balance| *balance != FailedBalance::Unspecified);
    let failed_balance = failed_balance.map(|balance| balance.as_str_name().trim_start_matches("FAILED_BALANCE_"));
    let api::Error { logged, failed_index, logged_on_one_copy, .. } = error;
    let arguments =
        (error.to_string(), code, error.is_not_applied(), logged, failed_index, failed_balance, logged_on_one_copy);
    let module = python.import("twinlog_client._error");
    let exception = module.and_then(|module| module.getattr("TwinlogError")?.call1(arguments));
    exception.map_or_else(|import_error| import_error, PyErr::from_value)
}
