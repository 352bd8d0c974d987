//! Two preallocated files of checksummed records, which are overwritten in turn.
//!
//! A record starts at a block boundary, so a torn write damages no earlier one. It has four little-endian 64-bit words
//! and then its payload. The words are the checksum of the remainder, the sequence number, the checksum of the previous
//! record and the size of the payload.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::Path,
};

use bytes::{Buf, BufMut};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{change::Change, tables::create_corruption_error};
use crate::format::Versioned;

pub(super) const FILE_NAMES: [&str; 2] = ["witness-0.wal", "witness-1.wal"];
pub(super) const BLOCK_BYTES: usize = 4096;
const CHECKSUM_BYTES: usize = 8;
const HEADER_BYTES: usize = 32;
/// A file grows by this many zero bytes at a time, so that most flushes change no file system metadata.
const GROWTH_BYTES: usize = 256 << 10;

/// Identifies a record, and so all records up to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct WalPosition {
    /// The seed of every checksum of this directory. It keeps a client's value from passing for a record.
    salt: u64,
    sequence: u64,
    checksum: u64,
}

impl Versioned for WalPosition {
    type Encoded = [u64; 3];

    fn to_encoded(&self) -> [u64; 3] {
        [self.salt, self.sequence, self.checksum]
    }

    fn from_encoded([salt, sequence, checksum]: [u64; 3]) -> Self {
        Self { salt, sequence, checksum }
    }
}

struct WalFile {
    file: File,
    allocated_bytes: usize,
}

pub(super) struct Wal {
    /// Records go to the first.
    files: [WalFile; 2],
    offset: usize,
    position: WalPosition,
}

impl Wal {
    /// Creates an empty WAL in `directory`.
    pub fn create(directory: &Path) -> io::Result<Self> {
        for name in FILE_NAMES {
            File::create(directory.join(name))?.sync_all()?;
        }
        File::open(directory)?.sync_all()?;
        Self::open(directory, WalPosition { salt: rand::random(), ..WalPosition::default() }).map(|(wal, _)| wal)
    }

    /// Returns the changes after `checkpoint`. They must be durable elsewhere before the first append.
    pub fn open(directory: &Path, checkpoint: WalPosition) -> io::Result<(Self, Vec<Change>)> {
        let open_file = |name| {
            let path = directory.join(name);
            let contents = fs::read(&path).map_err(|error| match error.kind() {
                io::ErrorKind::NotFound => create_corruption_error("the WAL", &format!("{name} is missing")),
                _ => error,
            })?;
            io::Result::Ok((
                WalFile { file: File::options().write(true).open(path)?, allocated_bytes: contents.len() },
                contents,
            ))
        };
        let ((first, first_bytes), (second, second_bytes)) = (open_file(FILE_NAMES[0])?, open_file(FILE_NAMES[1])?);
        let (position, changes) = replay_records(&[&first_bytes, &second_bytes], checkpoint)
            .map_err(|reason| create_corruption_error("the WAL", &reason))?;
        Ok((Self { files: [first, second], offset: 0, position }, changes))
    }

    /// Returns once `changes` are durable as one record.
    pub fn append_record(&mut self, changes: &[Change]) -> io::Result<()> {
        let (mut bytes, position) = encode_record(self.position, changes)?;
        let (current, end_offset) = (&mut self.files[0], self.offset + bytes.len());
        if end_offset > current.allocated_bytes {
            current.allocated_bytes = end_offset + GROWTH_BYTES;
            bytes.put_bytes(0, GROWTH_BYTES);
        }
        // After a larger write the page cache can hold many blocks as one unit, which each flush would write again.
        for (index, block) in bytes.chunks(BLOCK_BYTES).enumerate() {
            current.file.write_all_at(block, (self.offset + index * BLOCK_BYTES) as u64)?;
        }
        current.file.sync_data()?;
        (self.offset, self.position) = (end_offset, position);
        Ok(())
    }

    pub fn get_position(&self) -> WalPosition {
        self.position
    }

    /// Returns the size of the records in the current file.
    pub fn get_used_bytes(&self) -> usize {
        self.offset
    }

    /// Continues at the start of the other file, whose records must be durable elsewhere.
    pub fn switch_file(&mut self) {
        self.files.swap(0, 1);
        self.offset = 0;
    }
}

fn encode_record(previous: WalPosition, changes: &[Change]) -> io::Result<(Vec<u8>, WalPosition)> {
    let mut bytes = postcard::to_extend(changes, vec![0; HEADER_BYTES]).map_err(io::Error::other)?;
    let (sequence, payload_bytes) = (previous.sequence + 1, (bytes.len() - HEADER_BYTES) as u64);
    let words = [sequence, previous.checksum, payload_bytes].map(u64::to_le_bytes);
    bytes[CHECKSUM_BYTES..HEADER_BYTES].copy_from_slice(words.as_flattened());
    let checksum = xxh3_64_with_seed(&bytes[CHECKSUM_BYTES..], previous.salt);
    bytes[..CHECKSUM_BYTES].copy_from_slice(&checksum.to_le_bytes());
    bytes.resize(bytes.len().next_multiple_of(BLOCK_BYTES), 0);
    Ok((bytes, WalPosition { sequence, checksum, ..previous }))
}

struct Record<'a> {
    position: WalPosition,
    previous_checksum: u64,
    payload: &'a [u8],
}

/// Returns the record at the start of `bytes`, if it matches its checksum.
fn decode_record(bytes: &[u8], salt: u64) -> Option<Record<'_>> {
    let mut header = bytes.get(..HEADER_BYTES)?;
    let [checksum, sequence, previous_checksum, payload_bytes] = [(); 4].map(|()| header.get_u64_le());
    let record = bytes.get(..HEADER_BYTES.checked_add(payload_bytes.try_into().ok()?)?)?;
    (xxh3_64_with_seed(&record[CHECKSUM_BYTES..], salt) == checksum).then(|| Record {
        position: WalPosition { salt, sequence, checksum },
        previous_checksum,
        payload: &record[HEADER_BYTES..],
    })
}

/// Returns the last position, and the changes after `checkpoint`. Only the last record can be torn, so a gap is corruption.
fn replay_records(files: &[&[u8]], checkpoint: WalPosition) -> Result<(WalPosition, Vec<Change>), String> {
    let mut records = BTreeMap::new();
    for file in files {
        let mut offset = 0;
        while offset < file.len() {
            let record = decode_record(&file[offset..], checkpoint.salt);
            let record_bytes = HEADER_BYTES + record.as_ref().map_or(0, |record| record.payload.len());
            offset += record_bytes.next_multiple_of(BLOCK_BYTES);
            records.extend(record.map(|record| (record.position.sequence, record)));
        }
    }
    let (mut position, mut changes) = (checkpoint, Vec::new());
    for (sequence, record) in records.into_iter().filter(|(sequence, _)| *sequence > checkpoint.sequence) {
        if (sequence - 1, record.previous_checksum) != (position.sequence, position.checksum) {
            return Err(format!("record {sequence} does not follow record {}", position.sequence));
        }
        changes.extend(postcard::from_bytes::<Vec<Change>>(record.payload).map_err(|error| error.to_string())?);
        position = record.position;
    }
    Ok((position, changes))
}

/// Decodes `bytes` as a WAL file, and as the payload of a record. For the fuzzer.
pub fn replay_wal_bytes(bytes: &[u8]) {
    drop(replay_records(&[bytes], WalPosition::default()));
    drop(postcard::from_bytes::<Vec<Change>>(bytes));
}

#[cfg(test)]
mod tests {
    use std::ops::Bound;

    use super::{super::change::Field, *};

    #[test]
    fn golden_bytes_of_a_record_are_unchanged() {
        let changes = [
            Change::SetField(Field::DirectoryVersion, "a".into()),
            Change::PutEntry(300, "b".into()),
            Change::RemoveEntries((Bound::Unbounded, Bound::Included(5))),
        ];
        let previous = WalPosition { salt: 1, sequence: 2, checksum: 4 };
        let (bytes, position) = encode_record(previous, &changes).unwrap();
        let hex: String = bytes[..46].iter().map(|byte| format!("{byte:02x}")).collect();
        let expected_hex =
            "a6ccde7a82ee4407 0300000000000000 0400000000000000 0e00000000000000 03 00070161 01ac020162 02000105";
        assert_eq!(hex, expected_hex.replace(' ', ""));
        assert_eq!(replay_records(&[&bytes], previous), Ok((position, changes.into())));
    }
}
