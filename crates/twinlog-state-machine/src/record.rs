//! Records as readers and conditions see them.

use bytes::Bytes;
use twinlog_proto::v1 as api;

/// A committed record. Its bytes share larger buffers, so copy whatever is kept for long.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub offset: u64,
    pub key: Bytes,
    pub value: Bytes,
    pub is_tombstone: bool,
}

/// The latest record of a key that has not been deleted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LatestRecord {
    pub offset: u64,
    /// Empty for [`KeyDetail::Version`].
    pub value: Bytes,
}

impl From<Record> for api::Record {
    fn from(Record { offset, key, value, is_tombstone }: Record) -> Self {
        Self { offset, key, value, tombstone: is_tombstone, ..Self::default() }
    }
}

impl LatestRecord {
    /// Returns the record as a get of `key` reports it.
    pub fn into_api_record(self, key: Bytes) -> api::Record {
        api::Record { offset: self.offset, key, value: self.value, ..api::Record::default() }
    }
}
