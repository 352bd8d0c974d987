//! The balances and system records that one decision has looked up.

use bytes::Bytes;
use smallvec::SmallVec;

use super::delivery::Rejection;
use crate::conditions::KeyState;
use crate::{
    Account, ChannelPosition, HoldRef, IndexKey, IndexQuery, IndexValue, LeaderState, LogView, RowKey, SystemRecord,
};

impl RowKey {
    /// Returns the query for the row and its value.
    pub fn to_query(&self) -> IndexQuery<'_> {
        IndexQuery::new(IndexKey::from_record_key(self.get_record_key(), self.is_system()), true)
    }
}

/// A set of keys to look up.
#[derive(Clone, Debug, Default)]
pub struct RowKeys(SmallVec<[RowKey; 2]>);

impl RowKeys {
    pub fn insert(&mut self, key: RowKey) {
        if let Err(position) = self.0.binary_search(&key) {
            self.0.insert(position, key);
        }
    }

    pub fn retain(&mut self, mut is_retained: impl FnMut(&RowKey) -> bool) {
        self.0.retain(|key| is_retained(key));
    }

    /// Returns the keys in ascending order.
    pub fn as_slice(&self) -> &[RowKey] {
        &self.0
    }
}

#[derive(Clone, Debug)]
enum RowValue {
    Absent,
    Present {
        offset: u64,
        timestamp_ms: u64,
        value: Bytes,
        account: Account,
        /// Set if the record has returned after an operator has accepted its loss.
        is_written_off: bool,
    },
    /// The replica has lost the record.
    Unreadable,
}

/// The latest records of some keys at the end of a leader's log.
#[derive(Clone, Debug, Default)]
pub struct Rows {
    keys: RowKeys,
    values: SmallVec<[RowValue; 4]>,
    /// Set once no other replica can restore the unreadable records.
    is_loss_final: bool,
}

impl Rows {
    /// Combines the `values` that the key index has for `keys` at the applied index with the entries after it.
    pub fn new(leader: &mut LeaderState, log: &impl LogView, keys: RowKeys, values: &mut [Option<IndexValue>]) -> Self {
        let queries: SmallVec<[_; 4]> = keys.0.iter().map(RowKey::to_query).collect();
        leader.update_values(log, &queries, values);
        drop(queries);
        let start_offset = leader.state.get_start_offset();
        let values = values.iter_mut().map(|value| match value.take() {
            // A trim that is not applied yet has expired the key too.
            Some(IndexValue::Record(record)) if !record.attributes.expires || record.offset >= start_offset => {
                RowValue::Present {
                    offset: record.offset,
                    timestamp_ms: record.attributes.timestamp_ms,
                    is_written_off: leader.state.is_loss_accepted(&(record.offset..record.offset + 1)),
                    value: record.value,
                    account: record.attributes.account,
                }
            }
            Some(IndexValue::Lost) => RowValue::Unreadable,
            _ => RowValue::Absent,
        });
        Self { values: values.collect(), keys, is_loss_final: false }
    }

    pub fn count_unreadable_keys(&self) -> usize {
        self.values.iter().filter(|value| matches!(value, RowValue::Unreadable)).count()
    }

    /// Lets decisions treat the unreadable records as destroyed, because every replica lacks them.
    pub fn declare_loss_final(&mut self) {
        self.is_loss_final = true;
    }

    /// Returns whether another replica may still restore one of the records.
    pub fn has_repairable_loss(&self) -> bool {
        !self.is_loss_final && self.count_unreadable_keys() > 0
    }

    /// Returns whether another replica may still restore the record of `key`. No decision may then depend on it.
    pub fn awaits_repair(&self, key: &RowKey) -> bool {
        !self.is_loss_final && self.is_unreadable(key)
    }

    pub fn contains_key(&self, key: &RowKey) -> bool {
        self.find_key(key).is_some()
    }

    /// Returns the keys of the next round: those of the rows, and `further_keys`.
    pub fn into_keys(mut self, further_keys: Vec<RowKey>) -> RowKeys {
        further_keys.into_iter().for_each(|key| self.keys.insert(key));
        self.keys
    }

    pub(super) fn find_key(&self, key: &RowKey) -> Option<usize> {
        self.keys.0.binary_search(key).ok()
    }

    /// Returns the state of each key, in the order of [`Self::find_key`]. An unreadable key has no balance.
    pub(super) fn list_key_states(&self) -> SmallVec<[Option<KeyState>; 4]> {
        let convert_value = |value: &RowValue| match value {
            RowValue::Absent => None,
            &RowValue::Present { offset, ref value, account, .. } => {
                Some(KeyState { account, ..KeyState::new(offset, value) })
            }
            RowValue::Unreadable => Some(KeyState::new(0, &[])),
        };
        self.values.iter().map(convert_value).collect()
    }

    pub(super) fn is_unreadable(&self, key: &RowKey) -> bool {
        self.find_key(key).is_some_and(|position| matches!(self.values[position], RowValue::Unreadable))
    }

    /// Returns a system record and its offset, unless it is absent, unreadable or not looked up.
    pub(super) fn find_record(&self, key: &RowKey) -> Option<(u64, SystemRecord<'_>)> {
        let position = self.find_key(key)?;
        let RowValue::Present { offset, value, .. } = &self.values[position] else { return None };
        Some((*offset, SystemRecord::parse(self.keys.0[position].get_record_key(), value, false).ok()?))
    }

    /// Returns the timestamp of the record of `key`, or 0.
    pub(super) fn get_timestamp_ms(&self, key: &RowKey) -> u64 {
        match self.find_key(key).map(|position| &self.values[position]) {
            Some(RowValue::Present { timestamp_ms, .. }) => *timestamp_ms,
            _ => 0,
        }
    }

    /// Returns an open hold and the offset of its record. One that is written off may have been refunded, and does not count.
    pub(super) fn find_hold(&self, hold_id: &[u8]) -> Option<(u64, HoldRef<'_>)> {
        let key = RowKey::for_hold(hold_id);
        let is_written_off =
            matches!(self.values[self.find_key(&key)?], RowValue::Present { is_written_off: true, .. });
        self.find_hold_record(&key).filter(|_| !is_written_off)
    }

    /// Returns the hold of `key` and the offset of its record, even if it is written off.
    pub(super) fn find_hold_record(&self, key: &RowKey) -> Option<(u64, HoldRef<'_>)> {
        match self.find_record(key)? {
            (offset, SystemRecord::Hold { hold, .. }) => Some((offset, hold)),
            _ => None,
        }
    }

    /// Returns the rejection that `key` has or may have had, if `key` has been looked up.
    pub(super) fn find_rejection(&self, key: &RowKey) -> Option<Rejection> {
        match self.find_record(key) {
            Some((_, SystemRecord::Rejection { is_in_doubt, .. })) => Some(Rejection { is_in_doubt }),
            _ => self.is_unreadable(key).then_some(Rejection::IN_DOUBT),
        }
    }

    /// Returns the settled or received position of a channel, if `key` has been looked up.
    pub(super) fn find_position(&self, key: &RowKey) -> Option<ChannelPosition> {
        Some(match (&self.values[self.find_key(key)?], self.find_record(key)) {
            (_, Some((_, SystemRecord::Settled { position, .. } | SystemRecord::Received { position, .. }))) => {
                position
            }
            (RowValue::Absent, _) => ChannelPosition::default(),
            _ => ChannelPosition::LOST,
        })
    }
}
