//! The refusals that can be the logged outcome of a request, and their encoding in version 2.

use twinlog_core::{DecodeError, Decoder, put_signed_varint, put_varint};
use twinlog_proto::v1::{self as api, ErrorCode, FailedBalance};

/// Why an append is refused. `index` is the position of the condition or the record in its request. The messages
/// omit balances, which are record values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("min_copies is 2, and the group commits on one copy")]
    InsufficientCopies,
    #[error("condition {index}: the key has version {version}, expected {expected}")]
    VersionDiffers { index: u32, version: u64, expected: u64 },
    #[error("condition {index}: the key is absent, expected version {expected}")]
    KeyAbsent { index: u32, expected: u64 },
    #[error("condition {index}: the key has version {version}, expected it to be absent")]
    KeyPresent { index: u32, version: u64 },
    #[error("condition {index}: the next offset is {next_offset}, expected {expected}")]
    NextOffsetDiffers { index: u32, next_offset: u64, expected: u64 },
    #[error("record {index}: the key's value is not a 64-bit decimal integer")]
    NotABalance { index: u32 },
    #[error("record {index}: the balance plus the delta overflows 64 bits")]
    BalanceOverflow { index: u32, balance: i64, delta: i64 },
    #[error("record {index}: the balance plus the delta is below the minimum {minimum}")]
    Overdraft { index: u32, balance: i64, delta: i64, minimum: i64 },
    #[error("transfer.payer: the key's value is not a 64-bit decimal integer")]
    PayerNotABalance,
    #[error("transfer.payer: the balance minus the debit overflows 64 bits")]
    PayerOverflow,
    #[error("transfer.payer: the balance minus the debit is below the minimum {minimum}")]
    PayerOverdraft { minimum: i64 },
    #[error("transfer.new_hold: the group has an open hold with this id")]
    HoldExists,
    #[error("transfer.hold_id: the group has no such open hold; it is unknown, captured, voided or expired")]
    HoldNotOpen,
    #[error("transfer.hold_id: the credits and new_hold exceed the amount of the hold")]
    HoldExceeded,
    // The refusals of version 7.
    #[error("record {index}: the key is in a ledger, so only a transfer can change its balance")]
    KeyInLedger { index: u32 },
    #[error("record {index}: account is set, but the key is in no ledger; see twinlog ledger add")]
    KeyOutsideLedgers { index: u32 },
    #[error("transfer.credits[{index}]: the key is not in the same ledger as that of the payer")]
    MixedLedgers { index: u32 },
    #[error("record {index}: the account exists already")]
    AccountExists { index: u32 },
    #[error("record {index}: the account does not exist")]
    AccountNotFound { index: u32 },
    #[error("record {index}: the account has a balance or open holds, so it cannot be closed")]
    AccountNotEmpty { index: u32 },
    #[error("transfer.payer: the account does not exist")]
    PayerNotFound,
    #[error("transfer: the account of the payer or the hold is not open")]
    PayerBlocked,
    #[error("transfer.payer: the balance minus the debit is below the minimum of the account")]
    AccountOverdraft { minimum: i64 },
}

impl Refusal {
    /// Returns the error that reports the refusal.
    pub fn to_error(self) -> api::Error {
        let (code, failed_index) = match self {
            Self::InsufficientCopies => (ErrorCode::InsufficientCopies, 0),
            Self::VersionDiffers { index, .. }
            | Self::KeyAbsent { index, .. }
            | Self::KeyPresent { index, .. }
            | Self::NextOffsetDiffers { index, .. } => (ErrorCode::ConditionFailed, index),
            Self::NotABalance { index } => (ErrorCode::NotABalance, index),
            Self::BalanceOverflow { index, .. } => (ErrorCode::BalanceOverflow, index),
            Self::Overdraft { index, .. } => (ErrorCode::Overdraft, index),
            Self::PayerNotABalance => (ErrorCode::NotABalance, 0),
            Self::PayerOverflow => (ErrorCode::BalanceOverflow, 0),
            Self::PayerOverdraft { .. } | Self::AccountOverdraft { .. } => (ErrorCode::Overdraft, 0),
            Self::HoldExists => (ErrorCode::HoldExists, 0),
            Self::HoldNotOpen => (ErrorCode::HoldNotOpen, 0),
            Self::HoldExceeded => (ErrorCode::HoldExceeded, 0),
            Self::KeyInLedger { index } | Self::KeyOutsideLedgers { index } | Self::MixedLedgers { index } => {
                (ErrorCode::InvalidArgument, index)
            }
            Self::AccountExists { index } => (ErrorCode::AccountExists, index),
            Self::AccountNotFound { index } => (ErrorCode::AccountNotFound, index),
            Self::AccountNotEmpty { index } => (ErrorCode::AccountNotEmpty, index),
            Self::PayerNotFound => (ErrorCode::AccountNotFound, 0),
            Self::PayerBlocked => (ErrorCode::AccountBlocked, 0),
        };
        let failed_balance = self.get_failed_balance().into();
        api::Error { failed_index, failed_balance, ..api::Error::not_applied(code, self.to_string()) }
    }

    /// Returns the minimum that the debit of a payer would pass.
    pub(crate) fn get_payer_minimum(self) -> Option<i64> {
        if let Self::PayerOverdraft { minimum } | Self::AccountOverdraft { minimum } = self {
            Some(minimum)
        } else {
            None
        }
    }

    fn get_failed_balance(self) -> FailedBalance {
        match self {
            Self::NotABalance { .. } | Self::BalanceOverflow { .. } | Self::Overdraft { .. } => FailedBalance::Record,
            Self::PayerNotABalance
            | Self::PayerOverflow
            | Self::PayerOverdraft { .. }
            | Self::AccountOverdraft { .. } => FailedBalance::Payer,
            _ => FailedBalance::Unspecified,
        }
    }

    /// Returns the kind, the index, and the other fields as signed varints.
    pub(crate) fn encode(self) -> Vec<u8> {
        let (kind, index, values): (u8, u32, &[i64]) = match self {
            Self::InsufficientCopies => (0, 0, &[]),
            Self::VersionDiffers { index, version, expected } => (1, index, &[version as i64, expected as i64]),
            Self::KeyAbsent { index, expected } => (2, index, &[expected as i64]),
            Self::KeyPresent { index, version } => (3, index, &[version as i64]),
            Self::NextOffsetDiffers { index, next_offset, expected } => {
                (4, index, &[next_offset as i64, expected as i64])
            }
            Self::NotABalance { index } => (5, index, &[]),
            Self::BalanceOverflow { index, balance, delta } => (6, index, &[balance, delta]),
            Self::Overdraft { index, balance, delta, minimum } => (7, index, &[balance, delta, minimum]),
            Self::PayerNotABalance => (8, 0, &[]),
            Self::PayerOverflow => (9, 0, &[]),
            Self::PayerOverdraft { minimum } => (10, 0, &[minimum]),
            Self::HoldExists => (11, 0, &[]),
            Self::HoldNotOpen => (12, 0, &[]),
            Self::HoldExceeded => (13, 0, &[]),
            Self::KeyInLedger { index } => (14, index, &[]),
            Self::KeyOutsideLedgers { index } => (15, index, &[]),
            Self::MixedLedgers { index } => (16, index, &[]),
            Self::AccountExists { index } => (17, index, &[]),
            Self::AccountNotFound { index } => (18, index, &[]),
            Self::AccountNotEmpty { index } => (19, index, &[]),
            Self::PayerNotFound => (20, 0, &[]),
            Self::PayerBlocked => (21, 0, &[]),
            Self::AccountOverdraft { minimum } => (22, 0, &[minimum]),
        };
        let mut output = vec![kind];
        put_varint(&mut output, index.into());
        values.iter().for_each(|value| put_signed_varint(&mut output, *value));
        output
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut decoder = Decoder::new(bytes);
        let kind = decoder.read_u8()?;
        let index = decoder.read_varint()? as u32;
        let mut read_value = || decoder.read_signed_varint();
        Ok(match kind {
            0 => Self::InsufficientCopies,
            1 => Self::VersionDiffers { index, version: read_value()? as u64, expected: read_value()? as u64 },
            2 => Self::KeyAbsent { index, expected: read_value()? as u64 },
            3 => Self::KeyPresent { index, version: read_value()? as u64 },
            4 => Self::NextOffsetDiffers { index, next_offset: read_value()? as u64, expected: read_value()? as u64 },
            5 => Self::NotABalance { index },
            6 => Self::BalanceOverflow { index, balance: read_value()?, delta: read_value()? },
            7 => Self::Overdraft { index, balance: read_value()?, delta: read_value()?, minimum: read_value()? },
            8 => Self::PayerNotABalance,
            9 => Self::PayerOverflow,
            10 => Self::PayerOverdraft { minimum: read_value()? },
            11 => Self::HoldExists,
            12 => Self::HoldNotOpen,
            13 => Self::HoldExceeded,
            14 => Self::KeyInLedger { index },
            15 => Self::KeyOutsideLedgers { index },
            16 => Self::MixedLedgers { index },
            17 => Self::AccountExists { index },
            18 => Self::AccountNotFound { index },
            19 => Self::AccountNotEmpty { index },
            20 => Self::PayerNotFound,
            21 => Self::PayerBlocked,
            22 => Self::AccountOverdraft { minimum: read_value()? },
            _ => return Err(DecodeError("the kind of a refusal is unknown")),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_contain_no_balance() {
        let (index, balance, delta) = (9, 73, -80);
        let refusals = [
            Refusal::BalanceOverflow { index, balance, delta },
            Refusal::Overdraft { index, balance, delta, minimum: 0 },
        ];
        let expected = ["overflows 64 bits", "is below the minimum 0"]
            .map(|cause| format!("record 9: the balance plus the delta {cause}"));
        assert_eq!(refusals.map(|refusal| refusal.to_error().message), expected);
    }

    #[test]
    fn logged_refusal_tells_the_payer_from_record_0() {
        let (index, balance, delta, minimum) = (0, 1, -2, 0);
        for refusals in [
            [Refusal::Overdraft { index, balance, delta, minimum }, Refusal::PayerOverdraft { minimum }],
            [Refusal::BalanceOverflow { index, balance, delta }, Refusal::PayerOverflow],
            [Refusal::NotABalance { index }, Refusal::PayerNotABalance],
        ] {
            let errors = refusals.map(|refusal| Refusal::decode(&refusal.encode()).unwrap().to_error());
            assert_eq!(errors.map(|error| error.failed_balance()), [FailedBalance::Record, FailedBalance::Payer]);
        }
    }

    #[test]
    fn refusals_have_their_golden_bytes() {
        let cases: [(Refusal, &[u8]); 8] = [
            (Refusal::InsufficientCopies, &[0, 0]),
            (Refusal::VersionDiffers { index: 9, version: 2, expected: u64::MAX }, &[1, 9, 4, 1]),
            (Refusal::KeyAbsent { index: 9, expected: 3 }, &[2, 9, 6]),
            (Refusal::KeyPresent { index: 9, version: 3 }, &[3, 9, 6]),
            (Refusal::NextOffsetDiffers { index: 9, next_offset: 2, expected: 3 }, &[4, 9, 4, 6]),
            (Refusal::NotABalance { index: 128 }, &[5, 128, 1]),
            (Refusal::BalanceOverflow { index: 9, balance: 1, delta: -1 }, &[6, 9, 2, 1]),
            (Refusal::Overdraft { index: 9, balance: 10, delta: -30, minimum: 0 }, &[7, 9, 20, 59, 0]),
        ];
        for (refusal, expected_bytes) in cases {
            assert_eq!(refusal.encode(), expected_bytes);
            assert_eq!(Refusal::decode(expected_bytes), Ok(refusal));
        }
    }
}
