//! What a leader decides about transfers and holds. `docs/internals/transfers.md` has the rules X1 to X29.
//!
//! Each decision first names the [`Rows`] that it needs, possibly in several rounds, and then writes its records to a
//! [`Transaction`].

mod correction;
mod delivery;
mod expiry;
mod receiver;
mod rows;
mod rules;
mod sender;
#[cfg(test)]
mod tests;
mod transaction;
mod transfer;

pub use self::correction::Correction;
pub use self::delivery::{Acknowledgement, Delivery};
pub use self::expiry::HoldExpiry;
pub use self::receiver::CreditReceiver;
pub use self::rows::{RowKeys, Rows};
pub(crate) use self::rules::{apply_account_change, check_record_keys};
pub use self::sender::{AcknowledgementEffect, CreditSender, DeliveryKind, DeliveryPriority, StoppedChannel};
pub use self::transaction::{Transaction, TransactionCounts};
pub use self::transfer::Transfer;
