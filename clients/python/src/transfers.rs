//! The classes of transfers and holds.

use pyo3::prelude::*;
use twinlog_client::{self as api, Funding};

use crate::ledgers::Debit;
use crate::pickling::define_message_methods;
use crate::values::{Amount, ByteString, Headers, convert_headers, convert_seconds, list_headers};

#[pyclass(frozen, eq, from_py_object, module = "twinlog_client")]
#[derive(Clone, PartialEq)]
pub struct Credit(pub api::Credit);

define_message_methods!(Credit {
    #[staticmethod]
    #[pyo3(signature = (key, amount, *, group=None, require_existing=false, headers=Headers::new()))]
    fn to_account(key: ByteString, amount: Amount, group: Option<u32>, require_existing: bool, headers: Headers) -> Self {
        Self(api::Credit { group, key: key.0, amount: amount.0, require_existing, headers: convert_headers(headers) })
    }

    #[getter]
    fn get_group(&self) -> Option<u32> {
        self.0.group
    }

    #[getter]
    fn get_key(&self) -> &[u8] {
        &self.0.key
    }

    #[getter]
    fn get_amount(&self) -> u64 {
        self.0.amount
    }

    #[getter]
    fn get_headers(&self) -> Vec<(&str, &[u8])> {
        list_headers(&self.0.headers)
    }
});

impl From<api::OutboxCredit> for Credit {
    fn from(outbox: api::OutboxCredit) -> Self {
        Self(outbox.credit.unwrap_or_default())
    }
}

#[pyclass(frozen, from_py_object, module = "twinlog_client")]
#[derive(Clone)]
pub struct Transfer(pub Box<api::Transfer>);

impl Transfer {
    fn from_funding(funding: Funding, credits: Vec<Credit>) -> Self {
        let credits = credits.into_iter().map(|credit| credit.0).collect();
        Self(Box::new(api::Transfer { funding: Some(funding), credits, ..Default::default() }))
    }
}

define_message_methods!(Transfer {
    #[staticmethod]
    #[pyo3(signature = (key, credits=Vec::new(), *, minimum=Some(0)))]
    fn from_account(key: ByteString, credits: Vec<Credit>, minimum: Option<i64>) -> Self {
        Self::from_funding(Funding::Payer(api::Payer { key: key.0, minimum: minimum.unwrap_or(i64::MIN) }), credits)
    }

    #[staticmethod]
    #[pyo3(signature = (hold_id, credits=Vec::new(), *, top_up=false))]
    fn from_hold(hold_id: ByteString, credits: Vec<Credit>, top_up: bool) -> Self {
        let mut transfer = Self::from_funding(Funding::HoldId(hold_id.0), credits);
        transfer.0.top_up = top_up;
        transfer
    }

    fn with_hold(&self, hold_id: ByteString, amount: Amount, timeout: f64) -> PyResult<Self> {
        let mut transfer = self.clone();
        transfer.0.new_hold = Some(api::NewHold::new(hold_id.0, amount.0, convert_seconds("timeout", timeout, MAX_HOLD_SECONDS)?));
        Ok(transfer)
    }
});

/// Only keeps the conversion in range. The Rust client checks the limit of holds.
const MAX_HOLD_SECONDS: u32 = u32::MAX;

#[pyclass(frozen, eq, from_py_object, module = "twinlog_client")]
#[derive(Clone, PartialEq)]
pub struct Hold(pub api::Hold);

define_message_methods!(Hold {
    #[getter]
    fn get_id(&self) -> &[u8] {
        &self.0.id
    }

    #[getter]
    fn get_key(&self) -> &[u8] {
        &self.0.key
    }

    #[getter]
    fn get_amount(&self) -> u64 {
        self.0.amount
    }

    #[getter]
    fn get_deadline_ms(&self) -> u64 {
        self.0.deadline_ms
    }

    #[getter]
    fn get_debit(&self) -> Option<Debit> {
        self.0.debit.clone().map(|debit| Debit(*debit))
    }

    #[getter]
    fn get_headers(&self) -> Vec<(&str, &[u8])> {
        list_headers(&self.0.headers)
    }
});
