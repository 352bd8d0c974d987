//! The rows of the key index: the hash of a key, its latest version, and a small record itself.

use bytes::BufMut;
use siphasher::sip128::SipHasher13;
use twinlog_consensus::{Entry, LogIndex};
use twinlog_state_machine::{EntrySummary, IndexKey, RowTarget, visit_index_rows, visit_inline_rows};

pub(crate) const HASH_BYTES: usize = 16;
/// The size of the output of [`put_row`].
pub(crate) const ROW_BYTES: usize = 24;
/// The size up to which a record is stored in its row. It fits a balance with the name of its writer.
const MAX_INLINE_COMMAND_BYTES: usize = 160;

/// The keyed 128-bit hash that stands for an [`IndexKey`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct KeyHash(pub u64, pub u64);

impl KeyHash {
    pub const MIN: Self = Self(0, 0);
    pub const MAX: Self = Self(u64::MAX, u64::MAX);

    pub fn from_bytes(bytes: [u8; HASH_BYTES]) -> Self {
        let bits = u128::from_le_bytes(bytes);
        Self(bits as u64, (bits >> 64) as u64)
    }

    pub fn to_bytes(self) -> [u8; HASH_BYTES] {
        (u128::from(self.1) << 64 | u128::from(self.0)).to_le_bytes()
    }

    /// Returns the most significant bits.
    pub(super) fn get_prefix(self) -> u32 {
        (self.0 >> 32) as u32
    }
}

/// An encoded [`RowTarget`]. Of two versions of one key, the later is the greater.
///
/// The stored word is `kind << 62 | position << 1 | is a tombstone`, where version 1 has only kind 0. In memory it is
/// rotated, so that the position decides comparisons.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Version(u64);

impl Version {
    const KIND_BITS: u32 = 2;
    const FLAG_BITS: u32 = Self::KIND_BITS + 1;
    const EXPIRING_RECORD: u64 = 1;
    const RESULT: u64 = 2;
    const UNCONFIRMED_RECORD: u64 = 3;
    const TOMBSTONE: u64 = 4;
    const EXPIRY: u64 = 5;

    /// The version in the row of an expired producer. It equals that of a record at offset 0.
    pub const PRODUCER_EXPIRY: Self = Self::new(RowTarget::PRODUCER_EXPIRY);
    /// Replaces it in key runs from format version 4 on, so that a salvage can tell the two apart. The target is the same.
    pub const MARKED_EXPIRY: Self = Self(Self::EXPIRY);

    pub const fn new(target: RowTarget) -> Self {
        let (position, flags) = match target {
            RowTarget::Record { offset } => (offset, 0),
            RowTarget::ExpiringRecord { offset } => (offset, Self::EXPIRING_RECORD),
            RowTarget::Tombstone { offset } => (offset, Self::TOMBSTONE),
            RowTarget::Result { index } => (index.0, Self::RESULT),
        };
        Self(position << Self::FLAG_BITS | flags)
    }

    /// Returns the version of a record that a lost tombstone may have deleted. Only the rows of losses have one, from
    /// format version 4 on. It is between those of the record and of a tombstone at `offset`.
    pub fn new_unconfirmed(offset: u64) -> Self {
        Self(offset << Self::FLAG_BITS | Self::UNCONFIRMED_RECORD)
    }

    pub fn is_unconfirmed(self) -> bool {
        self == Self::new_unconfirmed(self.get_offset())
    }

    pub fn get_target(self) -> RowTarget {
        let position = self.0 >> Self::FLAG_BITS;
        match self.0 % (1 << Self::FLAG_BITS) {
            0 | Self::UNCONFIRMED_RECORD | Self::EXPIRY => RowTarget::Record { offset: position },
            Self::EXPIRING_RECORD => RowTarget::ExpiringRecord { offset: position },
            Self::RESULT => RowTarget::Result { index: LogIndex(position) },
            _ => RowTarget::Tombstone { offset: position },
        }
    }

    /// Returns the offset of a record or a tombstone, or the index of a result.
    pub fn get_offset(self) -> u64 {
        self.0 >> Self::FLAG_BITS
    }

    /// Returns the offset of a record that is not a tombstone. It may have expired.
    pub fn get_live_offset(self) -> Option<u64> {
        (self.0 & (Self::TOMBSTONE | Self::RESULT) == 0).then_some(self.get_offset())
    }

    /// Returns a number that is small for a small position, as suits a varint.
    pub fn to_bits(self) -> u64 {
        self.0
    }

    pub fn from_bits(bits: u64) -> Self {
        Self(bits)
    }

    fn from_stored_word(word: u64) -> Self {
        Self(word.rotate_left(Self::KIND_BITS))
    }

    fn to_stored_word(self) -> u64 {
        self.0.rotate_right(Self::KIND_BITS)
    }
}

pub(crate) type KeyRow = (KeyHash, Version);

pub(crate) fn put_row(output: &mut Vec<u8>, (hash, version): KeyRow) {
    for word in [hash.0, hash.1, version.to_stored_word()] {
        output.put_u64_le(word);
    }
}

pub(crate) fn decode_row(bytes: &[u8; ROW_BYTES]) -> KeyRow {
    let [high, low, version] = std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index]));
    (KeyHash(high, low), Version::from_stored_word(version))
}

/// Hashes each kind of [`IndexKey`] into a key space of its own.
#[derive(Clone, Copy)]
pub(crate) struct KeyHasher {
    keys: SipHasher13,
    producers: SipHasher13,
    idempotency_keys: SipHasher13,
    system_keys: SipHasher13,
}

impl KeyHasher {
    pub fn new(secret: [u8; 16]) -> Self {
        let create_hasher = |mask: u8| SipHasher13::new_with_key(&secret.map(|byte| byte ^ mask));
        Self {
            keys: create_hasher(0),
            producers: create_hasher(0xff),
            idempotency_keys: create_hasher(0x55),
            system_keys: create_hasher(0xaa),
        }
    }

    pub fn hash_key(&self, key: &[u8]) -> KeyHash {
        let hash = self.keys.hash(key);
        KeyHash(hash.h1, hash.h2)
    }

    pub fn hash_index_key(&self, key: IndexKey<'_>) -> KeyHash {
        let hash = match key {
            IndexKey::Record(key) => return self.hash_key(key),
            IndexKey::ExpiredProducer(producer_id) => self.producers.hash(&producer_id.0.to_le_bytes()),
            IndexKey::Idempotency(key) => self.idempotency_keys.hash(key),
            IndexKey::System(key) => self.system_keys.hash(key),
        };
        KeyHash(hash.h1, hash.h2)
    }

    /// Visits the rows that `entry` adds to the key index, in order.
    pub fn visit_rows(&self, entry: &Entry, mut visit: impl FnMut(KeyRow)) {
        visit_index_rows(entry, |key, target| visit((self.hash_index_key(key), Version::new(target))));
    }
}

/// A row with its inline record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RowRef<'a> {
    pub hash: KeyHash,
    pub version: Version,
    /// The output of [`RowTarget::extract_command`], or empty if only the segments have the record.
    pub command: &'a [u8],
}

#[derive(Clone, Copy)]
struct BatchRow {
    hash: KeyHash,
    version: Version,
    command_start: u32,
    command_bytes: u8,
}

/// Collects the rows of a new run in any order.
#[derive(Default)]
pub(crate) struct RowBatch {
    rows: Vec<BatchRow>,
    commands: Vec<u8>,
}

impl RowBatch {
    pub fn clear_rows(&mut self) {
        self.rows.clear();
        self.commands.clear();
    }

    /// Adds the rows of `entry`, and returns its summary.
    pub fn add_entry(&mut self, key_hasher: &KeyHasher, entry: &Entry) -> EntrySummary {
        visit_inline_rows(entry, |key, target, record| {
            let mut row = BatchRow::from((key_hasher.hash_index_key(key), Version::new(target)));
            if matches!(key, IndexKey::ExpiredProducer(_)) {
                row.version = Version::MARKED_EXPIRY;
            }
            if let (Some(record), Ok(start)) = (record, u32::try_from(self.commands.len())) {
                record.put_command(&mut self.commands);
                match self.commands.len() - start as usize {
                    length @ ..=MAX_INLINE_COMMAND_BYTES => {
                        (row.command_start, row.command_bytes) = (start, length as u8)
                    }
                    _ => self.commands.truncate(start as usize),
                }
            }
            self.rows.push(row);
        })
    }

    /// Returns the latest row of each key, in ascending order of hash.
    pub fn sort_latest_rows(&mut self) -> impl Iterator<Item = RowRef<'_>> + Clone {
        let distributed_rows = distribute_rows(&self.rows);
        self.rows.clear();
        for row in distributed_rows {
            let position = self.rows.iter().rposition(|earlier| earlier.hash <= row.hash).map_or(0, |index| index + 1);
            match self.rows[..position].last_mut() {
                Some(earlier) if earlier.hash == row.hash => {
                    if row.version > earlier.version {
                        *earlier = row;
                    }
                }
                _ => self.rows.insert(position, row),
            }
        }
        self.rows.iter().map(|row| RowRef {
            hash: row.hash,
            version: row.version,
            command: &self.commands[row.command_start as usize..][..row.command_bytes.into()],
        })
    }
}

/// Sorts `rows` into as many ranges of hashes. The hashes are uniform, so a range has only a few distinct ones.
fn distribute_rows(rows: &[BatchRow]) -> Vec<BatchRow> {
    let get_range_index = |row: &BatchRow| ((u128::from(row.hash.0) * rows.len() as u128) >> u64::BITS) as usize;
    let mut positions = vec![0_u32; rows.len()];
    rows.iter().for_each(|row| positions[get_range_index(row)] += 1);
    let mut end_position = 0;
    for position in &mut positions {
        end_position += std::mem::replace(position, end_position);
    }
    let mut distributed_rows = rows.to_vec();
    for row in rows {
        let position = &mut positions[get_range_index(row)];
        distributed_rows[*position as usize] = *row;
        *position += 1;
    }
    distributed_rows
}

impl From<KeyRow> for BatchRow {
    fn from((hash, version): KeyRow) -> Self {
        Self { hash, version, command_start: 0, command_bytes: 0 }
    }
}

impl FromIterator<KeyRow> for RowBatch {
    fn from_iter<T: IntoIterator<Item = KeyRow>>(rows: T) -> Self {
        Self { rows: rows.into_iter().map(BatchRow::from).collect(), ..Self::default() }
    }
}
