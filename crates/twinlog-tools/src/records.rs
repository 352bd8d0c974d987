//! The keys and values that the load writes.
//!
//! A value starts with the ID of the record, and its other bytes are a function of the seed, that ID, the
//! key and the length. So a reader verifies every byte without a stored copy.

use bytes::{BufMut, Bytes, BytesMut};
use serde::{Deserialize, Serialize};

/// The smallest value: the record ID.
pub const MIN_VALUE_BYTES: usize = 8;
/// The length of every key.
pub const KEY_BYTES: usize = 16;
/// The key index of a record whose key the load did not generate.
pub const FOREIGN_KEY: u32 = u32::MAX;
/// The key index of the receipt of a payment or a transfer, whose key is unique.
pub const RECEIPT_KEY: u32 = u32::MAX - 1;
/// Set in the key index of an account, so that no other append overwrites a balance.
const ACCOUNT_FLAG: u32 = 1 << 31;
const RECEIPT_KEY_PREFIX: &[u8; 4] = b"pay-";
const RECEIPT_KEY_BYTES: usize = 20;
const KEY_PREFIX: &[u8; 6] = b"acct-0";
/// The start of the keys of the accounts of transfers.
pub const LEDGER_KEY_PREFIX: &[u8; 6] = b"xfer-0";
const ARENA_BYTES: usize = 64 << 10;

/// Identifies one record of one operation: the stream, the index in the stream and the index in the append.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RecordId(u64);

impl RecordId {
    /// Stands for a value that is too short to hold an ID.
    pub const FOREIGN: Self = Self(u64::MAX);

    /// `operation_index` must be below 2^31, and `record_index` below 2.
    pub fn new(stream_id: u32, operation_index: usize, record_index: usize) -> Self {
        Self(u64::from(stream_id) << 32 | (operation_index as u64) << 1 | record_index as u64)
    }

    /// The inverse of [`RecordFactory::build_hold_id`].
    pub fn from_hold_id(hold_id: &[u8]) -> Self {
        hold_id.try_into().map_or(Self::FOREIGN, |bytes| Self(u64::from_le_bytes(bytes)))
    }

    pub fn get_bits(self) -> u64 {
        self.0
    }

    pub fn get_stream_id(self) -> u32 {
        (self.0 >> 32) as u32
    }

    pub fn get_operation_index(self) -> usize {
        (self.0 as u32 >> 1) as usize
    }

    pub fn get_record_index(self) -> usize {
        (self.0 & 1) as usize
    }
}

/// What the checker keeps of a record that a node returned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RecordSummary {
    /// For an account, its balance.
    pub id: RecordId,
    /// The index of the key, [`RECEIPT_KEY`] or [`FOREIGN_KEY`].
    pub key: u32,
    /// True if the value has exactly the bytes that the load generates for this ID and key.
    pub is_intact: bool,
}

impl RecordSummary {
    /// Returns the summary of a record that sets `account` to `balance`.
    pub fn from_balance(account: u32, balance: i64) -> Self {
        Self { id: RecordId(balance as u64), key: account, is_intact: true }
    }

    /// Returns the balance, if this is an intact record of an account.
    pub fn get_balance(self) -> Option<i64> {
        (is_account_key(self.key) && self.is_intact).then_some(self.id.0 as i64)
    }
}

/// Returns the key index of the account that has the popularity and the group of `key`.
pub fn get_account_key(key: u32) -> u32 {
    key | ACCOUNT_FLAG
}

/// The inverse of [`get_account_key`].
pub fn get_key_of_account(account: u32) -> u32 {
    account & !ACCOUNT_FLAG
}

pub fn is_account_key(key: u32) -> bool {
    (ACCOUNT_FLAG..RECEIPT_KEY).contains(&key)
}

fn format_receipt_key(id: RecordId) -> [u8; RECEIPT_KEY_BYTES] {
    let mut bytes = [0; RECEIPT_KEY_BYTES];
    let (prefix, digits) = bytes.split_at_mut(RECEIPT_KEY_PREFIX.len());
    prefix.copy_from_slice(RECEIPT_KEY_PREFIX);
    // Like a UUID, the key has no order.
    let bits = mix_bits(id.0);
    for (index, digit) in digits.iter_mut().enumerate() {
        *digit = b"0123456789abcdef"[(bits >> (4 * index)) as usize & 15];
    }
    bytes
}

/// Returns a digest of a sequence of records that depends on their order.
pub fn compute_digest(records: impl IntoIterator<Item = RecordSummary>) -> u64 {
    records.into_iter().fold(0, |digest, record| {
        mix_bits(mix_bits(digest ^ record.id.0) ^ (u64::from(record.key) << 1 | u64::from(record.is_intact)))
    })
}

/// The finalizer of SplitMix64, a bijection on 64-bit integers.
pub fn mix_bits(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// Returns the key with index `key`.
pub fn format_key(key: u32) -> [u8; KEY_BYTES] {
    format_prefixed_key(KEY_PREFIX, key)
}

fn format_prefixed_key(prefix: &[u8], mut key: u32) -> [u8; KEY_BYTES] {
    let mut bytes = [0; KEY_BYTES];
    bytes[..prefix.len()].copy_from_slice(prefix);
    for digit in bytes[prefix.len()..].iter_mut().rev() {
        *digit = b'0' + (key % 10) as u8;
        key /= 10;
    }
    bytes
}

/// Returns the index of an account of transfers.
pub fn parse_ledger_key(bytes: &[u8]) -> Option<u32> {
    parse_key(LEDGER_KEY_PREFIX, bytes)
}

fn parse_key(prefix: &[u8], bytes: &[u8]) -> Option<u32> {
    let digits = bytes.strip_prefix(prefix).filter(|_| bytes.len() == KEY_BYTES)?;
    digits.iter().try_fold(0u32, |key, digit| key.checked_mul(10)?.checked_add(char::from(*digit).to_digit(10)?))
}

/// Returns the 8-byte words of a value after its ID.
fn generate_words(seed: u64, id: RecordId, key: u32, value_bytes: usize) -> impl Iterator<Item = [u8; 8]> {
    let base = mix_bits(mix_bits(seed ^ id.0) ^ (u64::from(key) << 32 | value_bytes as u64));
    (0..).map(move |index: u64| mix_bits(base.wrapping_add(index)).to_le_bytes())
}

/// Identifies a record that a node returned, and verifies its bytes.
pub fn summarize_record(seed: u64, key_bytes: &[u8], value: &[u8]) -> RecordSummary {
    let key = parse_key(KEY_PREFIX, key_bytes).unwrap_or(FOREIGN_KEY);
    if is_account_key(key) {
        let balance = str::from_utf8(value).ok().and_then(|text| text.parse().ok());
        let damaged = RecordSummary { id: RecordId::FOREIGN, key, is_intact: false };
        return balance.map_or(damaged, |balance| RecordSummary::from_balance(key, balance));
    }
    let Some((id_bytes, payload)) = value.split_first_chunk().filter(|_| !key_bytes.starts_with(LEDGER_KEY_PREFIX))
    else {
        return RecordSummary { id: RecordId::FOREIGN, key, is_intact: false };
    };
    let id = RecordId(u64::from_le_bytes(*id_bytes));
    let key = if key == FOREIGN_KEY && key_bytes == format_receipt_key(id) { RECEIPT_KEY } else { key };
    let mut words = generate_words(seed, id, key, value.len());
    let (chunks, remainder) = payload.as_chunks::<8>();
    let is_intact = chunks.iter().all(|chunk| Some(*chunk) == words.next())
        && words.next().is_some_and(|word| word.starts_with(remainder));
    RecordSummary { id, key, is_intact }
}

/// Generates keys and values in shared buffers, so that a record costs no allocation.
pub struct RecordFactory {
    seed: u64,
    arena: BytesMut,
}

impl RecordFactory {
    pub fn new(seed: u64) -> Self {
        Self { seed, arena: BytesMut::new() }
    }

    /// Returns the key with index `key`.
    pub fn build_key(&mut self, key: u32) -> Bytes {
        self.copy_bytes(&format_key(key))
    }

    /// Returns the key of an account of transfers.
    pub fn build_ledger_key(&mut self, account: u32) -> Bytes {
        self.copy_bytes(&format_prefixed_key(LEDGER_KEY_PREFIX, account))
    }

    /// Returns the ID of the hold that the call `id` creates.
    pub fn build_hold_id(&mut self, id: RecordId) -> Bytes {
        self.copy_bytes(&id.0.to_le_bytes())
    }

    pub fn get_seed(&self) -> u64 {
        self.seed
    }

    /// Returns the key of the receipt `id`.
    pub fn build_receipt_key(&mut self, id: RecordId) -> Bytes {
        self.copy_bytes(&format_receipt_key(id))
    }

    fn copy_bytes(&mut self, bytes: &[u8]) -> Bytes {
        self.reserve_space(bytes.len());
        self.arena.put_slice(bytes);
        self.arena.split().freeze()
    }

    /// Returns the value of the record `id`. `value_bytes` must be at least [`MIN_VALUE_BYTES`].
    pub fn build_value(&mut self, id: RecordId, key: u32, value_bytes: usize) -> Bytes {
        let padded_bytes = value_bytes.next_multiple_of(8);
        self.reserve_space(padded_bytes);
        self.arena.put_u64_le(id.0);
        self.arena.resize(padded_bytes, 0);
        let (chunks, _) = self.arena[MIN_VALUE_BYTES..].as_chunks_mut::<8>();
        for (chunk, word) in chunks.iter_mut().zip(generate_words(self.seed, id, key, value_bytes)) {
            *chunk = word;
        }
        self.arena.truncate(value_bytes);
        self.arena.split().freeze()
    }

    fn reserve_space(&mut self, byte_count: usize) {
        if self.arena.capacity() < byte_count {
            self.arena = BytesMut::with_capacity(byte_count.max(ARENA_BYTES));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn generated_record_is_identified_and_intact() {
        let mut factory = RecordFactory::new(7);
        let id = RecordId::new(3, 1 << 30, 1);
        for value_bytes in [8, 9, 256, 1201, 100_000] {
            let value = factory.build_value(id, 42, value_bytes);
            assert_eq!(value.len(), value_bytes);
            let summary = summarize_record(7, &factory.build_key(42), &value);
            assert_eq!(summary, RecordSummary { id, key: 42, is_intact: true });
        }
        assert_eq!((id.get_stream_id(), id.get_operation_index(), id.get_record_index()), (3, 1 << 30, 1));
    }

    #[test]
    fn any_changed_byte_length_or_key_is_detected() {
        let value = RecordFactory::new(7).build_value(RecordId::new(0, 5, 0), 42, 61);
        for index in 0..value.len() {
            let mut damaged_value = value.to_vec();
            damaged_value[index] ^= 1;
            assert!(!summarize_record(7, &format_key(42), &damaged_value).is_intact, "byte {index}");
        }
        assert!(!summarize_record(7, &format_key(42), &value[..60]).is_intact);
        assert!(!summarize_record(7, &format_key(43), &value).is_intact);
    }
}
