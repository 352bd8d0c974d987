//! The changes of which a write to the database consists.

use std::{
    collections::BTreeMap,
    io,
    ops::{Bound, RangeBounds},
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::format::{Versioned, encode};

/// A key of the table of single values. The order of the variants is part of the WAL's format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Field {
    FormatVersion,
    ProcessIndex,
    Vote,
    LastPurged,
    Snapshot,
    RequiredLogId,
    ServiceId,
    DirectoryVersion,
    WalPosition,
}

impl Field {
    pub(super) fn get_name(self) -> &'static str {
        match self {
            Self::FormatVersion => "format_version",
            Self::ProcessIndex => "process_index",
            Self::Vote => "vote",
            Self::LastPurged => "last_purged",
            Self::Snapshot => "snapshot",
            Self::RequiredLogId => "required_log_id",
            Self::ServiceId => "service_id",
            Self::DirectoryVersion => "directory_version",
            Self::WalPosition => "wal_position",
        }
    }
}

/// The WAL stores it in postcard encoding, so the order of the variants and fields is part of its format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    SetField(Field, Bytes),
    PutEntry(u64, Bytes),
    RemoveEntries((Bound<u64>, Bound<u64>)),
}

impl Change {
    pub fn set_field<T: Versioned>(field: Field, value: &T) -> io::Result<Self> {
        Ok(Self::SetField(field, encode(value)?))
    }
}

/// A sequence of changes, without those that later ones have replaced or removed.
#[derive(Default)]
pub(super) struct ChangeSet {
    removed_ranges: Vec<(Bound<u64>, Bound<u64>)>,
    entries: BTreeMap<u64, Bytes>,
    fields: BTreeMap<Field, Bytes>,
}

impl ChangeSet {
    pub fn add_change(&mut self, change: Change) {
        match change {
            Change::SetField(field, value) => drop(self.fields.insert(field, value)),
            Change::PutEntry(index, entry) => drop(self.entries.insert(index, entry)),
            Change::RemoveEntries(range) => {
                self.entries.retain(|index, _| !range.contains(index));
                self.removed_ranges.push(range);
            }
        }
    }

    pub fn has_field(&self, field: Field) -> bool {
        self.fields.contains_key(&field)
    }

    pub fn into_changes(self) -> Vec<Change> {
        let removals = self.removed_ranges.into_iter().map(Change::RemoveEntries);
        let entries = self.entries.into_iter().map(|(index, entry)| Change::PutEntry(index, entry));
        let fields = self.fields.into_iter().map(|(field, value)| Change::SetField(field, value));
        removals.chain(entries).chain(fields).collect()
    }
}
