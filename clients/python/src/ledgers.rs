//! The classes of ledgers, accounts and payments.

use pyo3::IntoPyObjectExt;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use twinlog_client::{self as api, AccountState, ErrorCode};

use crate::pickling::{define_message_methods, define_reply_class};
use crate::transfers::Credit;

define_reply_class!(Ledger { prefix: Vec<u8>, missing_groups: Vec<u32> });

impl From<api::Ledger> for Ledger {
    fn from(api::Ledger { prefix, missing_groups }: api::Ledger) -> Self {
        Self { prefix: prefix.into(), missing_groups }
    }
}

pub fn parse_state(name: &str) -> PyResult<AccountState> {
    let state = AccountState::from_str_name(&format!("ACCOUNT_STATE_{name}"));
    state.ok_or_else(|| PyValueError::new_err(format!("state is {name:?}, expected OPEN, NO_DEBITS, FROZEN or CLOSED")))
}

pub fn convert_optional_bytes(bytes: &[u8]) -> Option<&[u8]> {
    Some(bytes).filter(|bytes| !bytes.is_empty())
}

#[pyclass(frozen, eq, module = "twinlog_client")]
#[derive(PartialEq)]
pub struct Account(pub api::Account);

define_message_methods!(Account {
    #[getter]
    fn get_state(&self) -> &str {
        self.0.state().as_str_name().trim_start_matches("ACCOUNT_STATE_")
    }

    #[getter]
    fn get_minimum(&self) -> Option<i64> {
        self.0.minimum
    }

    #[getter]
    fn get_held(&self) -> u64 {
        self.0.held
    }
});

#[pyclass(frozen, eq, module = "twinlog_client")]
#[derive(PartialEq)]
pub struct Debit(pub api::Debit);

define_message_methods!(Debit {
    #[getter]
    fn get_payer(&self) -> Option<&[u8]> {
        convert_optional_bytes(&self.0.payer)
    }

    #[getter]
    fn get_reference(&self) -> &[u8] {
        &self.0.reference
    }

    #[getter]
    fn get_timestamp(&self) -> u64 {
        self.0.timestamp
    }
});

#[pyclass(frozen, eq, module = "twinlog_client")]
#[derive(PartialEq)]
pub struct Payment(pub api::Payment);

define_message_methods!(Payment {
    #[getter]
    fn get_reference(&self) -> &[u8] {
        &self.0.reference
    }

    #[getter]
    fn get_payer(&self) -> Option<&[u8]> {
        convert_optional_bytes(&self.0.payer)
    }

    #[getter]
    fn get_amount(&self) -> u64 {
        self.0.amount
    }

    #[getter]
    fn get_credits(&self) -> Vec<Credit> {
        self.0.credits.iter().cloned().map(Credit).collect()
    }

    #[getter]
    fn get_hold_id(&self) -> Option<&[u8]> {
        convert_optional_bytes(&self.0.hold_id)
    }

    #[getter]
    fn get_new_hold_id(&self) -> Option<&[u8]> {
        convert_optional_bytes(&self.0.new_hold_id)
    }

    #[getter]
    fn get_new_hold_amount(&self) -> u64 {
        self.0.new_hold_amount
    }

    #[getter]
    fn get_decline(&self) -> Option<&str> {
        self.0.get_decline().map(ErrorCode::get_short_name)
    }
});

#[pyclass(frozen, eq, module = "twinlog_client")]
#[derive(PartialEq)]
pub struct RequestOutcome(pub api::RequestOutcome);

define_message_methods!(RequestOutcome {
    #[getter]
    fn get_first_offset(&self) -> Option<u64> {
        self.0.first_offset
    }

    #[getter]
    fn get_decline(&self) -> Option<&str> {
        self.0.get_decline().map(ErrorCode::get_short_name)
    }
});
