//! The classes of past balances and of statements.

use pyo3::IntoPyObjectExt;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyDict, PyList};
use twinlog_client as api;

use crate::ledgers::convert_optional_bytes;
use crate::pickling::{define_message_methods, define_reply_class};
use crate::snapshots::TrialBalance;
use crate::values::list_headers;

/// Early in 1973.
const MIN_UNIX_MS: u64 = 100_000_000_000;

define_reply_class!(Balances { accounts: Py<PyList>, totals: Py<PyDict> });

define_reply_class!(Statement { group: u32, opening_balance: i64, lines: Py<PyList>, closing_balance: i64 });

#[pyclass(frozen, eq, module = "twinlog_client")]
#[derive(PartialEq)]
pub struct AccountBalance(api::AccountBalance);

define_message_methods!(AccountBalance {
    #[getter]
    fn get_group(&self) -> u32 {
        self.0.group
    }

    #[getter]
    fn get_key(&self) -> &[u8] {
        &self.0.key
    }

    #[getter]
    fn get_balance(&self) -> Option<i64> {
        self.0.balance
    }

    #[getter]
    fn get_held(&self) -> u64 {
        self.0.held
    }

    #[getter]
    fn get_rejected(&self) -> u64 {
        self.0.rejected
    }

    #[getter]
    fn get_in_transit(&self) -> u64 {
        self.0.in_transit
    }
});

#[pyclass(frozen, eq, module = "twinlog_client")]
#[derive(PartialEq)]
pub struct StatementLine(api::StatementLine);

define_message_methods!(StatementLine {
    #[getter]
    fn get_offset(&self) -> u64 {
        self.0.offset
    }

    #[getter]
    fn get_time(&self) -> u64 {
        self.0.time
    }

    #[getter]
    fn get_kind(&self) -> &str {
        self.0.kind().get_short_name()
    }

    #[getter]
    fn get_amount(&self) -> i64 {
        self.0.amount
    }

    #[getter]
    fn get_held_change(&self) -> i64 {
        self.0.held_change
    }

    #[getter]
    fn get_balance(&self) -> i64 {
        self.0.balance
    }

    #[getter]
    fn get_reference(&self) -> Option<&[u8]> {
        convert_optional_bytes(&self.0.reference)
    }

    #[getter]
    fn get_counterparties(&self) -> Vec<&[u8]> {
        self.0.counterparties.iter().map(|key| &key[..]).collect()
    }

    #[getter]
    fn get_hold_id(&self) -> Option<&[u8]> {
        convert_optional_bytes(&self.0.hold_id)
    }

    #[getter]
    fn get_headers(&self) -> Vec<(&str, &[u8])> {
        list_headers(&self.0.headers)
    }
});

pub fn convert_balances(python: Python<'_>, reply: api::BalancesReply) -> PyResult<Py<PyAny>> {
    let totals = PyDict::new(python);
    for total in &reply.totals {
        let sums = api::TrialBalance::try_from(total)?;
        totals.set_item(PyBytes::new(python, &total.prefix), TrialBalance::from(sums))?;
    }
    let accounts = PyList::new(python, reply.accounts.into_iter().map(AccountBalance))?.unbind();
    Balances { accounts, totals: totals.unbind() }.into_py_any(python)
}

pub fn convert_statement(python: Python<'_>, reply: api::StatementReply) -> PyResult<Py<PyAny>> {
    let api::StatementReply { group, opening_balance, lines, closing_balance, .. } = reply;
    let lines = PyList::new(python, lines.into_iter().map(StatementLine))?.unbind();
    Statement { group, opening_balance, lines, closing_balance }.into_py_any(python)
}

/// Returns a `datetime` or Unix milliseconds as the latter. A bound between two milliseconds is rounded up.
pub fn convert_time(name: &str, time: &Bound<'_, PyAny>) -> PyResult<u64> {
    let create_error = || {
        PyValueError::new_err(format!("{name} is {time:?}, expected a datetime with a time zone, or Unix milliseconds"))
    };
    if let Ok(time_ms) = time.extract::<u64>() {
        // A lower number is probably in seconds.
        return Some(time_ms).filter(|time_ms| *time_ms == 0 || *time_ms >= MIN_UNIX_MS).ok_or_else(create_error);
    }
    if time.call_method0("utcoffset").map_err(|_| create_error())?.is_none() {
        return Err(create_error());
    }
    let time_us = (time.call_method0("timestamp")?.extract::<f64>()? * 1e6).round();
    Some(time_us as u64).filter(|time_us| *time_us > 0).map(|time_us| time_us.div_ceil(1000)).ok_or_else(create_error)
}
