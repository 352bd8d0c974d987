//! Builds requests from Python values. The Rust client validates them.

use std::time::Duration;

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use twinlog_client as api;

use crate::cursors::Position;
use crate::ledgers::parse_state;
use crate::pickling::define_message_methods;
use crate::transfers::Transfer;
use crate::values::{ByteString, Headers, MAX_CALL_SECONDS, convert_headers, convert_seconds};

#[pyclass(frozen, from_py_object, module = "twinlog_client")]
#[derive(Clone)]
pub struct NewRecord(api::NewRecord);

impl NewRecord {
    fn with_headers(record: api::NewRecord, headers: Headers) -> Self {
        Self(api::NewRecord { headers: convert_headers(headers), ..record })
    }
}

define_message_methods!(NewRecord {
    #[staticmethod]
    #[pyo3(signature = (key, value, *, expires=false, headers=Headers::new()))]
    fn put(key: ByteString, value: ByteString, expires: bool, headers: Headers) -> Self {
        Self::with_headers(api::NewRecord { expires, ..api::NewRecord::put(key.0, value.0) }, headers)
    }

    #[staticmethod]
    #[pyo3(signature = (key, *, headers=Headers::new()))]
    fn delete(key: ByteString, headers: Headers) -> Self {
        Self::with_headers(api::NewRecord::delete(key.0), headers)
    }

    #[staticmethod]
    #[pyo3(signature = (key, delta, *, minimum=None, headers=Headers::new()))]
    fn add_to_balance(key: ByteString, delta: i64, minimum: Option<i64>, headers: Headers) -> Self {
        Self::with_headers(api::NewRecord::add_to_balance(key.0, delta, minimum), headers)
    }

    #[staticmethod]
    #[pyo3(signature = (key, *, minimum=Some(0), headers=Headers::new()))]
    fn open_account(key: ByteString, minimum: Option<i64>, headers: Headers) -> Self {
        Self::with_headers(api::NewRecord::open_account(key.0, minimum.unwrap_or(i64::MIN)), headers)
    }

    #[staticmethod]
    #[pyo3(signature = (key, state, *, headers=Headers::new()))]
    fn set_account_state(key: ByteString, state: &str, headers: Headers) -> PyResult<Self> {
        Ok(Self::with_headers(api::NewRecord::set_account_state(key.0, parse_state(state)?), headers))
    }

    #[staticmethod]
    #[pyo3(signature = (key, minimum, *, headers=Headers::new()))]
    fn set_account_minimum(key: ByteString, minimum: Option<i64>, headers: Headers) -> Self {
        Self::with_headers(api::NewRecord::set_account_minimum(key.0, minimum.unwrap_or(i64::MIN)), headers)
    }
});

#[pyclass(frozen, from_py_object, module = "twinlog_client")]
#[derive(Clone)]
pub struct Condition(api::Condition);

define_message_methods!(Condition {
    #[staticmethod]
    fn require_version(key: ByteString, version: u64) -> Self {
        Self(api::Condition::require_version(key.0, version))
    }

    #[staticmethod]
    fn require_absent(key: ByteString) -> Self {
        Self(api::Condition::require_absent(key.0))
    }

    #[staticmethod]
    fn require_next_offset(next_offset: u64) -> Self {
        Self(api::Condition::require_next_offset(next_offset))
    }
});

#[pyclass(frozen)]
pub struct Request {
    pub message: api::Request,
    /// `None` selects the client's.
    pub timeout: Option<Duration>,
}

impl Request {
    fn new(message: impl Into<api::Request>, timeout: Option<f64>) -> PyResult<Self> {
        let timeout = timeout.map(|seconds| convert_seconds("timeout", seconds, MAX_CALL_SECONDS)).transpose()?;
        Ok(Self { message: message.into(), timeout })
    }
}

#[pymethods]
impl Request {
    #[staticmethod]
    #[pyo3(signature = (
        records, *, idempotency_key=None, conditions=Vec::new(), group=None, min_copies=1, generation=0, transfer=None,
        credit_wait=0.0, timeout=None
    ))]
    #[allow(clippy::too_many_arguments, reason = "keyword arguments")]
    fn create_append(
        records: Vec<NewRecord>,
        idempotency_key: Option<ByteString>,
        conditions: Vec<Condition>,
        group: Option<u32>,
        min_copies: u32,
        generation: u64,
        transfer: Option<Transfer>,
        credit_wait: f64,
        timeout: Option<f64>,
    ) -> PyResult<Self> {
        // In the message, an empty key means none, so a repeat would apply again.
        if idempotency_key.as_ref().is_some_and(|key| key.0.is_empty()) {
            return Err(PyValueError::new_err("idempotency_key is empty; pass None for an append without a key"));
        }
        let message = api::AppendRequest {
            idempotency_key: idempotency_key.unwrap_or_default().0,
            conditions: conditions.into_iter().map(|condition| condition.0).collect(),
            group,
            min_copies,
            generation,
            transfer: transfer.map(|transfer| transfer.0),
            credit_wait_ms: convert_seconds("credit_wait", credit_wait, MAX_CALL_SECONDS)?.as_millis() as u32,
            ..api::AppendRequest::new(records.into_iter().map(|record| record.0))
        };
        Self::new(message, timeout)
    }

    #[staticmethod]
    #[pyo3(signature = (keys, *, group=None, timeout=None))]
    fn create_get(keys: Vec<ByteString>, group: Option<u32>, timeout: Option<f64>) -> PyResult<Self> {
        Self::new(api::GetRequest { group, ..api::GetRequest::new(keys.into_iter().map(|key| key.0)) }, timeout)
    }

    #[staticmethod]
    #[pyo3(signature = (
        group, from_offset, *, from_time=0, max_records=0, max_bytes=0, generation=0, wait=0.0, timeout=None
    ))]
    #[allow(clippy::too_many_arguments, reason = "keyword arguments")]
    fn create_read(
        group: u32,
        from_offset: u64,
        from_time: u64,
        max_records: u32,
        max_bytes: u32,
        generation: u64,
        wait: f64,
        timeout: Option<f64>,
    ) -> PyResult<Self> {
        let wait_ms = convert_seconds("wait", wait, MAX_CALL_SECONDS)?.as_millis() as u32;
        let message = api::ReadRequest {
            group,
            from_offset,
            from_time,
            max_records,
            max_bytes,
            generation,
            wait_ms,
            ..Default::default()
        };
        Self::new(message, timeout)
    }

    #[staticmethod]
    #[pyo3(signature = (
        group, *, prefix=ByteString::default(), max_records=0, max_bytes=0, allow_lost_keys=false, timeout=None
    ))]
    fn create_scan(
        group: u32,
        prefix: ByteString,
        max_records: u32,
        max_bytes: u32,
        allow_lost_keys: bool,
        timeout: Option<f64>,
    ) -> PyResult<Self> {
        let message =
            api::ScanRequest { group, prefix: prefix.0, max_records, max_bytes, allow_lost_keys, ..Default::default() };
        Self::new(message, timeout)
    }

    #[staticmethod]
    #[pyo3(signature = (name, position, *, holding=false, rewind=false, timeout=None))]
    fn create_cursor_commit(
        name: String,
        position: Position,
        holding: bool,
        rewind: bool,
        timeout: Option<f64>,
    ) -> PyResult<Self> {
        let (group, offset, generation) = position;
        Self::new(
            api::CommitCursorRequest { group, name, offset, generation, holding, rewind, ..Default::default() },
            timeout,
        )
    }

    #[staticmethod]
    #[pyo3(signature = (group, *, timeout=None))]
    fn create_cursor_list(group: u32, timeout: Option<f64>) -> PyResult<Self> {
        Self::new(api::ListCursorsRequest { group, ..Default::default() }, timeout)
    }

    #[staticmethod]
    #[pyo3(signature = (name, group, *, holding=false, timeout=None))]
    fn create_cursor_deletion(name: String, group: u32, holding: bool, timeout: Option<f64>) -> PyResult<Self> {
        Self::new(api::DeleteCursorRequest { group, name, holding, ..Default::default() }, timeout)
    }

    #[staticmethod]
    #[pyo3(signature = (key, *, group=None, from_time=0, to_time=0, max_changes=0, timeout=None))]
    fn create_history(
        key: ByteString,
        group: Option<u32>,
        from_time: u64,
        to_time: u64,
        max_changes: u32,
        timeout: Option<f64>,
    ) -> PyResult<Self> {
        Self::new(
            api::HistoryRequest { group, from_time, to_time, max_changes, ..api::HistoryRequest::new(key.0) },
            timeout,
        )
    }

    #[staticmethod]
    #[pyo3(signature = (group, before_offset, *, generation=0, timeout=None))]
    fn create_trim(group: u32, before_offset: u64, generation: u64, timeout: Option<f64>) -> PyResult<Self> {
        Self::new(api::TrimRequest { group, before_offset, generation, ..Default::default() }, timeout)
    }
}
