//! Constructors and accessors of ledgers, accounts and the outcomes of payments.

use bytes::Bytes;

use crate::v1::{
    AccountChange, AccountState, ErrorCode, NewRecord, Payment, RequestOutcome, StatementLineKind, call::Request,
};

impl AccountState {
    pub const ALL: [Self; 4] = [Self::Open, Self::NoDebits, Self::Frozen, Self::Closed];

    /// Returns the name on the command line.
    pub fn get_short_name(self) -> &'static str {
        match self {
            Self::Open => "open",
            Self::NoDebits => "no-debits",
            Self::Frozen => "frozen",
            Self::Closed => "closed",
        }
    }

    pub fn from_short_name(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|state| state.get_short_name() == name)
    }
}

impl StatementLineKind {
    /// Returns the name without its prefix, such as `CAPTURE`.
    pub fn get_short_name(self) -> &'static str {
        self.as_str_name().trim_start_matches("STATEMENT_LINE_KIND_")
    }
}

impl NewRecord {
    /// Creates a record that opens the account `key`, whose debits may not leave less than `minimum`.
    pub fn open_account(key: impl Into<Bytes>, minimum: i64) -> Self {
        Self::change_account(key, AccountChange { create: true, state: None, minimum: Some(minimum) })
    }

    /// Creates a record that freezes, closes or reopens the account `key`.
    pub fn set_account_state(key: impl Into<Bytes>, state: AccountState) -> Self {
        Self::change_account(key, AccountChange { state: Some(state.into()), ..AccountChange::default() })
    }

    /// Creates a record that sets the lowest balance which a debit of the account `key` may leave.
    pub fn set_account_minimum(key: impl Into<Bytes>, minimum: i64) -> Self {
        Self::change_account(key, AccountChange { minimum: Some(minimum), ..AccountChange::default() })
    }

    /// Creates a record that applies `change` to the account `key`.
    pub fn change_account(key: impl Into<Bytes>, change: AccountChange) -> Self {
        Self { key: key.into(), account: Some(Box::new(change)), ..Self::default() }
    }

    /// Returns whether the record is logged with the resulting balance of its key.
    #[inline]
    pub fn has_balance(&self) -> bool {
        self.add.is_some() || self.account.is_some()
    }
}

impl Payment {
    /// Returns the code of the decline, or `None` if the transfer was applied.
    pub fn get_decline(&self) -> Option<ErrorCode> {
        (self.decline != 0).then(|| self.decline())
    }
}

impl RequestOutcome {
    /// Returns the code of the decline, or `None` if the request was applied or its key is unused.
    pub fn get_decline(&self) -> Option<ErrorCode> {
        (self.decline != 0).then(|| self.decline())
    }
}

impl Request {
    /// Returns the name of what the request uses of format version 7, if anything.
    pub fn find_version_7_feature(&self) -> Option<&'static str> {
        match self {
            Self::Append(append) if append.transfer.as_ref().is_some_and(|transfer| transfer.top_up) => Some("top_up"),
            Self::Append(append) => append.records.iter().any(|record| record.account.is_some()).then_some("account"),
            Self::Get(get) => (!get.idempotency_keys.is_empty()).then_some("idempotency_keys"),
            Self::Ledgers(request) => request.change.is_some().then_some("a ledger"),
            Self::Read(read) => read.by_logical_time.then_some("by_logical_time"),
            Self::Seal(seal) => seal.only_past.then_some("only_past"),
            _ => None,
        }
    }
}
