//! The extension of a record: the rules of its account, and the debit that its credit comes from. It needs version 7.
//! `docs/internals/transfers.md` has the format.

use bytes::Bytes;
use twinlog_core::{DecodeError, Decoder, put_prefixed_bytes, put_signed_varint, put_varint};
use twinlog_proto::v1::{self as api, AccountState};

// The first byte of an extension.
const STATE_MASK: u8 = 3;
const HAS_MINIMUM: u8 = 4;
/// Without it, a minimum is 0.
const MINIMUM_FOLLOWS: u8 = 8;
const HELD_FOLLOWS: u8 = 16;
const ALL_FLAGS: u8 = 2 * HELD_FOLLOWS - 1;

/// What each record of a balance repeats, so that a transfer needs no further lookup. The default takes no byte, and is
/// that of a key from before its ledger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Account {
    pub state: AccountState,
    /// With `None`, only the `minimum` of each payer applies.
    pub minimum: Option<i64>,
    /// The sum of the open holds that have been opened within the ledger.
    pub held: u64,
}

impl Account {
    pub(crate) fn accepts_credits(self) -> bool {
        matches!(self.state, AccountState::Open | AccountState::NoDebits)
    }

    pub(crate) fn to_api_account(self) -> Option<api::Account> {
        (self != Self::default()).then(|| api::Account {
            state: self.state.into(),
            minimum: self.minimum,
            held: self.held,
        })
    }
}

/// A parsed [`crate::RecordRef::extension`]. Only a backup stores the record's debit with it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Extension<'a> {
    pub account: Account,
    /// The encoding of a [`DebitRef`], or empty.
    pub debit: &'a [u8],
}

impl<'a> Extension<'a> {
    #[inline]
    pub fn parse(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let Some((&flags, fields)) = bytes.split_first() else { return Ok(Self::default()) };
        if flags & !ALL_FLAGS != 0 {
            return Err(DecodeError("a flag in the extension of a record is unknown"));
        }
        let mut decoder = Decoder::new(fields);
        let minimum = if flags & MINIMUM_FOLLOWS == 0 { 0 } else { decoder.read_signed_varint()? };
        let held = if flags & HELD_FOLLOWS == 0 { 0 } else { decoder.read_varint()? };
        let state = AccountState::try_from(i32::from(flags & STATE_MASK)).expect("two bits name a state");
        let account = Account { state, minimum: (flags & HAS_MINIMUM != 0).then_some(minimum), held };
        Ok(Self { account, debit: decoder.remaining })
    }

    /// Appends nothing for the default.
    #[inline]
    pub fn encode(&self, output: &mut Vec<u8>) {
        let Account { state, minimum, held } = self.account;
        let stored_minimum = minimum.filter(|minimum| *minimum != 0);
        let flags = state as u8
            + u8::from(minimum.is_some()) * HAS_MINIMUM
            + u8::from(stored_minimum.is_some()) * MINIMUM_FOLLOWS
            + u8::from(held > 0) * HELD_FOLLOWS;
        if flags != 0 || !self.debit.is_empty() {
            output.push(flags);
            stored_minimum.into_iter().for_each(|minimum| put_signed_varint(output, minimum));
            if held > 0 {
                put_varint(output, held);
            }
            output.extend_from_slice(self.debit);
        }
    }

    /// Returns the part of `extension` before its debit.
    #[inline]
    pub fn remove_debit(extension: &[u8]) -> &[u8] {
        match extension {
            [] | [0, ..] => &[],
            _ => &extension[..extension.len() - Extension::parse(extension).unwrap_or_default().debit.len()],
        }
    }
}

/// The identity of a payment, which each of its credits carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DebitRef<'a> {
    pub timestamp_ms: u64,
    pub payer: &'a [u8],
    /// The idempotency key of the transfer.
    pub reference: &'a [u8],
}

impl<'a> DebitRef<'a> {
    /// Returns `None` for the empty `bytes` of a credit from before version 7.
    #[inline(always)]
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let mut decoder = Decoder::new(bytes);
        let (timestamp_ms, payer) = (decoder.read_varint().ok()?, decoder.read_prefixed_bytes().ok()?);
        Some(Self { timestamp_ms, payer, reference: decoder.remaining })
    }

    pub(crate) fn from_api_debit(debit: &'a api::Debit) -> Self {
        Self { timestamp_ms: debit.timestamp, payer: &debit.payer, reference: &debit.reference }
    }

    #[inline]
    pub(crate) fn count_encoded_bytes(&self) -> usize {
        let [timestamp_bytes, length_bytes] =
            [self.timestamp_ms, self.payer.len() as u64].map(prost::encoding::encoded_len_varint);
        timestamp_bytes + length_bytes + self.payer.len() + self.reference.len()
    }

    #[inline]
    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        put_varint(output, self.timestamp_ms);
        put_prefixed_bytes(output, self.payer);
        output.extend_from_slice(self.reference);
    }
}

/// Converts the encoded `debit`, which is a part of `buffer`.
pub(crate) fn convert_debit(debit: &[u8], buffer: &Bytes) -> Option<Box<api::Debit>> {
    let DebitRef { timestamp_ms, payer, reference } = DebitRef::parse(debit)?;
    let (payer, reference) = (buffer.slice_ref(payer), buffer.slice_ref(reference));
    Some(Box::new(api::Debit { payer, reference, timestamp: timestamp_ms }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn extensions_have_their_golden_bytes() {
        let mut debit = Vec::new();
        DebitRef { timestamp_ms: 9, payer: b"al", reference: b"o1" }.encode(&mut debit);
        assert_eq!(debit, b"\x09\x02alo1");
        let cases: [(_, _, _, &[u8], &[u8]); 5] = [
            (AccountState::Open, None, 0, &[], &[]),
            (AccountState::Open, Some(0), 0, &[], &[4]),
            (AccountState::Frozen, Some(-2), 0, &[], &[14, 3]),
            (AccountState::Open, None, 0, &debit, b"\x00\x09\x02alo1"),
            (AccountState::NoDebits, Some(1), 7, &debit, b"\x1d\x02\x07\x09\x02alo1"),
        ];
        for (state, minimum, held, debit, expected_bytes) in cases {
            let (extension, mut bytes) = (Extension { account: Account { state, minimum, held }, debit }, Vec::new());
            extension.encode(&mut bytes);
            assert_eq!((&bytes[..], Extension::parse(&bytes)), (expected_bytes, Ok(extension)));
            let without_debit = Extension::parse(Extension::remove_debit(&bytes));
            assert_eq!(without_debit, Ok(Extension { debit: &[], ..extension }));
        }
    }
}
