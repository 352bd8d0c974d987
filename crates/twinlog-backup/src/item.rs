//! What a backup stores of a group.

use std::collections::BTreeMap;

use bytes::Bytes;

/// The items of each group, in the order of their copy.
pub type GroupItems = BTreeMap<u32, Vec<Item>>;

/// An entry of a group's log, or the group's state after one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Item {
    /// The index of the entry in the original log.
    pub index: u64,
    /// The highest logical time of the series up to this entry. In a base, only that of the entry itself, or 0.
    pub logical_time: u64,
    pub payload: Payload,
}

/// The contents of an [`Item`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Payload {
    /// The command as the log stores it. In a base it can be compacted.
    Command(Bytes),
    /// An encoded `AppliedState`, which ends a base. Commands with a lower index can follow it.
    State(Bytes),
}

impl Item {
    /// Returns the size of the payload.
    pub fn get_byte_count(&self) -> usize {
        let (Payload::Command(bytes) | Payload::State(bytes)) = &self.payload;
        bytes.len()
    }
}
