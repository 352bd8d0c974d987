//! The encoding of the records of an append.

use std::ops::Range;

use twinlog_core::{DecodeError, Decoder, StoredVersion, put_prefixed_bytes, put_signed_varint, put_varint};
use twinlog_proto::v1 as api;

use crate::DebitRef;

// The flags beside the key length.
const RECORD_IS_TOMBSTONE: u64 = 1;
/// The record follows a gap in the offsets, which only the compaction of trimmed records creates.
const RECORD_HAS_GAP: u64 = 2;
const RECORD_FLAG_BITS: u32 = 2;

// The flags of the attribute byte, whose presence version 2 marks in the lowest bit of the value length.
const ATTRIBUTE_EXPIRES: u8 = 1;
const ATTRIBUTE_HAS_CHANGE: u8 = 2;
const ATTRIBUTE_HAS_HEADERS: u8 = 4;
// The flags of version 5.
const ATTRIBUTE_IS_SYSTEM: u8 = 8;
const ATTRIBUTE_HAS_ORIGIN: u8 = 16;
// The flags of version 7.
const ATTRIBUTE_HAS_EXTENSION: u8 = 32;
/// An empty debit stands for that of the command's header.
const ATTRIBUTE_HAS_DEBIT: u8 = 64;
/// The key is in the command's header, and one of the two values below replaces its length.
const ATTRIBUTE_SHARES_KEY: u8 = 128;

const KEY_IS_REFERENCE: u64 = 0;
const KEY_IS_PAYER: u64 = 1;

/// The part of a command's header to which its records can refer.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct SharedFields<'a> {
    pub debit: Option<DebitRef<'a>>,
    encoded_debit: &'a [u8],
}

impl<'a> SharedFields<'a> {
    #[inline(always)]
    pub fn parse(encoded_debit: &'a [u8]) -> Result<Self, DecodeError> {
        let debit = DebitRef::parse(encoded_debit).ok_or(DecodeError("the debit of a command is malformed"))?;
        Ok(Self { debit: Some(debit), encoded_debit })
    }

    #[inline(always)]
    fn get_key(&self, selector: u64) -> Result<&'a [u8], DecodeError> {
        match (self.debit, selector) {
            (Some(debit), KEY_IS_REFERENCE) => Ok(debit.reference),
            (Some(debit), KEY_IS_PAYER) => Ok(debit.payer),
            _ => Err(DecodeError("a record refers to a key that its command lacks")),
        }
    }
}

/// How an `add` arrived at the balance that is its record's value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LoggedChange {
    pub delta: i64,
    /// `None` if the key was absent.
    pub previous_offset: Option<u64>,
}

/// Identifies a credit in the whole cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CreditOrigin {
    /// The group that has logged the debit.
    pub source_group: u32,
    /// The offset of the credit's record in the append of that debit.
    pub sequence: u64,
}

/// The contents of one record. Version 1 stores only the first three fields.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RecordRef<'a> {
    /// Empty for a record without a key.
    pub key: &'a [u8],
    pub value: &'a [u8],
    pub is_tombstone: bool,
    /// The key is absent once this record is trimmed.
    pub expires: bool,
    pub change: Option<LoggedChange>,
    /// The length-prefixed key and value of each header.
    pub headers: &'a [u8],
    /// Set for the state of transfers and holds, whose keys are separate from those of clients. Needs version 5.
    pub is_system: bool,
    /// Set if `change` applies a credit. Needs version 5.
    pub origin: Option<CreditOrigin>,
    /// The encoding of a [`crate::Extension`] without a debit. Needs version 7 unless it is empty.
    pub extension: &'a [u8],
    /// The encoded [`DebitRef`] of the credit that the record applies, or puts into the outbox. Needs version 7 unless it is empty.
    pub debit: &'a [u8],
}

impl<'a> RecordRef<'a> {
    /// Iterates over the keys and values of the headers.
    pub fn iterate_headers(&self) -> impl Iterator<Item = (&'a [u8], &'a [u8])> {
        iterate_headers(self.headers)
    }

    /// Appends the record at `offset`, which follows `gap` unused offsets. `shared_debit` is that of the command's header.
    /// A backup relies on the same bytes for the same arguments.
    #[inline]
    pub(crate) fn encode(
        &self,
        output: &mut Vec<u8>,
        format_version: StoredVersion,
        shared_debit: Option<DebitRef<'_>>,
        offset: u64,
        gap: u64,
    ) {
        let key_selector = shared_debit.filter(|_| !self.is_system && !self.key.is_empty()).and_then(|debit| {
            (self.key == debit.reference)
                .then_some(KEY_IS_REFERENCE)
                .or((self.key == debit.payer).then_some(KEY_IS_PAYER))
        });
        let flags = u64::from(self.is_tombstone) * RECORD_IS_TOMBSTONE + u64::from(gap > 0) * RECORD_HAS_GAP;
        put_varint(output, key_selector.unwrap_or(self.key.len() as u64) << RECORD_FLAG_BITS | flags);
        if gap > 0 {
            put_varint(output, gap);
        }
        match format_version {
            StoredVersion::V1 => put_varint(output, self.value.len() as u64),
            _ => self.encode_length_and_attributes(output, offset, key_selector.is_some()),
        }
        if !self.debit.is_empty() {
            let is_shared = shared_debit.is_some() && shared_debit == DebitRef::parse(self.debit);
            put_prefixed_bytes(output, if is_shared { &[] } else { self.debit });
        }
        if key_selector.is_none() {
            output.extend_from_slice(self.key);
        }
        output.extend_from_slice(self.value);
    }

    /// Appends all attributes but the debit.
    #[inline]
    fn encode_length_and_attributes(&self, output: &mut Vec<u8>, offset: u64, shares_key: bool) {
        let attributes = u8::from(self.expires) * ATTRIBUTE_EXPIRES
            + u8::from(self.change.is_some()) * ATTRIBUTE_HAS_CHANGE
            + u8::from(!self.headers.is_empty()) * ATTRIBUTE_HAS_HEADERS
            + u8::from(self.is_system) * ATTRIBUTE_IS_SYSTEM
            + u8::from(self.origin.is_some()) * ATTRIBUTE_HAS_ORIGIN
            + u8::from(!self.extension.is_empty()) * ATTRIBUTE_HAS_EXTENSION
            + u8::from(!self.debit.is_empty()) * ATTRIBUTE_HAS_DEBIT
            + u8::from(shares_key) * ATTRIBUTE_SHARES_KEY;
        put_varint(output, (self.value.len() as u64) << 1 | u64::from(attributes != 0));
        if attributes == 0 {
            return;
        }
        output.push(attributes);
        if let Some(change) = self.change {
            put_signed_varint(output, change.delta);
            put_varint(output, change.previous_offset.map_or(0, |previous_offset| offset - previous_offset));
        }
        if !self.headers.is_empty() {
            put_prefixed_bytes(output, self.headers);
        }
        if let Some(origin) = self.origin {
            put_varint(output, origin.source_group.into());
            put_varint(output, origin.sequence);
        }
        if !self.extension.is_empty() {
            put_prefixed_bytes(output, self.extension);
        }
    }
}

/// Iterates over the offsets and records of an append.
#[derive(Clone, Copy, Debug)]
pub struct Records<'a> {
    decoder: Decoder<'a>,
    format_version: StoredVersion,
    shared: SharedFields<'a>,
    next_offset: u64,
    end_offset: u64,
}

impl<'a> Records<'a> {
    /// Parses the offsets, which precede the records.
    #[inline(always)]
    pub(super) fn parse(
        mut decoder: Decoder<'a>,
        format_version: StoredVersion,
        shared: SharedFields<'a>,
    ) -> Result<Self, DecodeError> {
        let next_offset = decoder.read_varint()?;
        let end_offset = next_offset
            .checked_add(decoder.read_varint()?)
            .ok_or(DecodeError("the end offset of a command overflows"))?;
        Ok(Self { decoder, format_version, shared, next_offset, end_offset })
    }

    #[inline(always)]
    pub(super) fn verify(mut self) -> Result<(), DecodeError> {
        while !self.decoder.remaining.is_empty() {
            if self.read_record()?.0 >= self.end_offset {
                return Err(DecodeError("a record lies beyond the end offset of its command"));
            }
        }
        Ok(())
    }

    /// Returns the offsets that the records not yet iterated take.
    #[inline]
    pub fn get_offsets(&self) -> Range<u64> {
        self.next_offset..self.end_offset
    }

    #[inline(always)]
    fn read_record(&mut self) -> Result<(u64, RecordRef<'a>), DecodeError> {
        let header = self.decoder.read_varint()?;
        let gap = if header & RECORD_HAS_GAP == 0 { 0 } else { self.decoder.read_varint()? };
        let offset = self.next_offset.saturating_add(gap);
        let mut record = RecordRef { is_tombstone: header & RECORD_IS_TOMBSTONE != 0, ..RecordRef::default() };
        let (mut value_length, mut attributes) = (self.decoder.read_varint()?, 0);
        if self.format_version >= StoredVersion::V2 {
            if value_length & 1 != 0 {
                attributes = self.decoder.read_u8()?;
                self.read_attributes(attributes, offset, &mut record)?;
            }
            value_length >>= 1;
        }
        record.key = match attributes & ATTRIBUTE_SHARES_KEY {
            0 => self.decoder.read_bytes(header >> RECORD_FLAG_BITS)?,
            _ => self.shared.get_key(header >> RECORD_FLAG_BITS)?,
        };
        record.value = self.decoder.read_bytes(value_length)?;
        self.next_offset = offset.saturating_add(1);
        Ok((offset, record))
    }

    #[inline(always)]
    fn read_attributes(&mut self, attributes: u8, offset: u64, record: &mut RecordRef<'a>) -> Result<(), DecodeError> {
        record.expires = attributes & ATTRIBUTE_EXPIRES != 0;
        if attributes & ATTRIBUTE_HAS_CHANGE != 0 {
            let delta = self.decoder.read_signed_varint()?;
            let previous_offset = match self.decoder.read_varint()? {
                0 => None,
                distance => Some(offset.checked_sub(distance).ok_or(DecodeError("a previous offset is negative"))?),
            };
            record.change = Some(LoggedChange { delta, previous_offset });
        }
        if attributes & ATTRIBUTE_HAS_HEADERS != 0 {
            record.headers = self.decoder.read_prefixed_bytes()?;
        }
        record.is_system = attributes & ATTRIBUTE_IS_SYSTEM != 0;
        if attributes & ATTRIBUTE_HAS_ORIGIN != 0 {
            let source_group = read_group(&mut self.decoder)?;
            record.origin = Some(CreditOrigin { source_group, sequence: self.decoder.read_varint()? });
        }
        if attributes & ATTRIBUTE_HAS_EXTENSION != 0 {
            record.extension = self.decoder.read_prefixed_bytes()?;
        }
        if attributes & ATTRIBUTE_HAS_DEBIT != 0 {
            record.debit = match (self.decoder.read_prefixed_bytes()?, self.shared.encoded_debit) {
                ([], []) => return Err(DecodeError("a record refers to a debit that its command lacks")),
                ([], debit) | (debit, _) => debit,
            };
        }
        Ok(())
    }
}

impl<'a> Iterator for Records<'a> {
    type Item = (u64, RecordRef<'a>);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        self.read_record().ok()
    }
}

/// Reads the varint of a group's number.
pub(crate) fn read_group(decoder: &mut Decoder<'_>) -> Result<u32, DecodeError> {
    u32::try_from(decoder.read_varint()?).map_err(|_| DecodeError("the number of a group exceeds 32 bits"))
}

/// Appends `headers` in the encoding of [`RecordRef::headers`].
pub(crate) fn put_headers(output: &mut Vec<u8>, headers: &[api::Header]) {
    for header in headers {
        put_prefixed_bytes(output, header.key.as_bytes());
        put_prefixed_bytes(output, &header.value);
    }
}

/// Iterates over the keys and values in [`RecordRef::headers`].
pub(crate) fn iterate_headers(headers: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    let mut decoder = Decoder::new(headers);
    std::iter::from_fn(move || decoder.read_prefixed_bytes().ok().zip(decoder.read_prefixed_bytes().ok()))
}
