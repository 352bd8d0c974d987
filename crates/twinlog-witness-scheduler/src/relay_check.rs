//! Which readings of its record a node accepts from a relay.

use std::collections::VecDeque;

use twinlog_consensus::{RecordKey, RecordReading, RecordRequest, RecordStamp, RegisterVersion};

/// A reading that more writes have overtaken is repeated at the store.
const MAX_KNOWN_STAMPS: usize = 64;

/// Lets a relay confirm only what the node has exchanged with the store itself.
///
/// A missing identity, an outdated record and another writer's record each stop a node. A relay whose settings name
/// another store would return those, so the node takes them only from its own read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct RelayCheck {
    /// The record that this process writes.
    key: Option<RecordKey>,
    /// By the store's latest reply.
    identity_version: Option<RegisterVersion>,
    /// The highest counter that the store has returned, itself or through a relay.
    confirmed_counter: u64,
    /// The latest stamps that were sent to the store, oldest first.
    sent_stamps: VecDeque<RecordStamp>,
}

/// A read that may go to a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RelayedRead {
    pub key: RecordKey,
    min_counter: u64,
}

impl RelayCheck {
    /// Reports a call that goes to the store itself.
    pub fn record_store_call(&mut self, key: RecordKey, request: &RecordRequest) {
        if let Some(record) = request.find_written_record() {
            if self.key != Some(key) {
                *self = Self { key: Some(key), ..Self::default() };
            }
            if self.sent_stamps.len() == MAX_KNOWN_STAMPS {
                self.sent_stamps.pop_front();
            }
            self.sent_stamps.push_back(record.stamp);
        }
    }

    /// Reports the reply to such a call.
    pub fn record_store_reading(&mut self, key: RecordKey, reading: &RecordReading) {
        if self.key == Some(key) {
            let counter = reading.stored.as_ref().map_or(0, |stored| stored.record.stamp.counter);
            self.confirmed_counter = self.confirmed_counter.max(counter);
            self.identity_version.clone_from(&reading.identity_version);
        }
    }

    /// Returns the read of the node's record that may go to a relay, or `None` if reads must go to the store.
    pub fn start_read(&self) -> Option<RelayedRead> {
        let key = self.key.filter(|_| self.identity_version.is_some())?;
        Some(RelayedRead { key, min_counter: self.confirmed_counter })
    }

    /// Returns whether a relay's `reading` counts as the result of `read`.
    pub fn accept_reading(&mut self, read: RelayedRead, reading: &RecordReading) -> bool {
        let stamp = reading.stored.as_ref().map(|stored| stored.record.stamp);
        let is_expected = self.key == Some(read.key)
            && reading.identity_version.is_some()
            && reading.identity_version == self.identity_version
            && stamp.is_some_and(|stamp| stamp.counter >= read.min_counter && self.sent_stamps.contains(&stamp));
        // The node would take a later reading with a lower counter for a rollback of the store.
        if let Some(stamp) = stamp.filter(|_| is_expected) {
            self.confirmed_counter = self.confirmed_counter.max(stamp.counter);
        }
        is_expected
    }
}
