//! The keys of one group's memtable.
//!
//! A group that nobody looks keys up in indexes its entries rarely and in bulk.

use smallvec::SmallVec;
use twinlog_consensus::{LogIndex, prefetch_address};

use super::checkpoint_watch::CheckpointWatch;
use super::memtable::Memtable;
use crate::disk::key_run::{KeyHash, KeyHasher, Version};

/// The rows whose slots are prefetched together.
const INSERT_BATCH_SIZE: usize = 24;
const MIN_ROW_CAPACITY: usize = 8;

/// The latest version of a key, and its entry.
#[derive(Clone, Copy)]
pub(crate) struct MemtableRow {
    hash: KeyHash,
    pub version: Version,
    pub index: LogIndex,
}

/// A hash table with linear probing. Unlike that of the standard library, it can prefetch each step of a lookup.
///
/// The hashes are keyed with a secret, so clients cannot choose the slots.
#[derive(Default)]
pub(crate) struct KeyMap {
    /// At most half are in use.
    slots: Vec<KeySlot>,
    rows: Vec<MemtableRow>,
}

#[derive(Clone, Copy, Default)]
struct KeySlot {
    tag: u32,
    /// One more than the position in `rows`, or 0 in an empty slot.
    row_number: u32,
}

fn get_tag(hash: KeyHash) -> u32 {
    hash.1 as u32
}

impl KeyMap {
    fn get_home_position(&self, tag: u32) -> usize {
        ((u64::from(tag) * self.slots.len() as u64) >> u32::BITS) as usize
    }

    /// Returns the position of the first slot from the home of `tag` that is empty or satisfies `is_match`.
    #[inline]
    fn find_slot(&self, tag: u32, is_match: impl Fn(KeySlot) -> bool) -> Option<usize> {
        let mut position = self.get_home_position(tag);
        loop {
            let slot = *self.slots.get(position)?;
            if slot.row_number == 0 || (slot.tag == tag && is_match(slot)) {
                return Some(position);
            }
            position = if position + 1 == self.slots.len() { 0 } else { position + 1 };
        }
    }

    #[inline]
    fn find_key_slot(&self, hash: KeyHash) -> Option<usize> {
        self.find_slot(get_tag(hash), |slot| self.rows[slot.row_number as usize - 1].hash == hash)
    }

    fn get_slot_row(&self, position: Option<usize>) -> Option<&MemtableRow> {
        self.rows.get((self.slots[position?].row_number as usize).checked_sub(1)?)
    }

    fn prefetch_slot(&self, hash: KeyHash) {
        prefetch_address(self.slots.as_ptr().wrapping_add(self.get_home_position(get_tag(hash))));
    }

    fn reserve_rows(&mut self, additional_count: usize) {
        let row_count = self.rows.len() + additional_count;
        if 2 * row_count <= self.slots.len() {
            return;
        }
        let capacity = row_count.max(self.slots.len()).max(MIN_ROW_CAPACITY);
        self.rows.reserve_exact(capacity - self.rows.len());
        let previous_slots = std::mem::replace(&mut self.slots, vec![KeySlot::default(); 2 * capacity]);
        for slot in previous_slots.into_iter().filter(|slot| slot.row_number != 0) {
            let position = self.find_slot(slot.tag, |_| false).expect("the table has slots");
            self.slots[position] = slot;
        }
    }

    fn insert_rows(&mut self, rows: &[MemtableRow]) {
        self.reserve_rows(rows.len());
        rows.iter().for_each(|row| self.prefetch_slot(row.hash));
        for row in rows {
            let position = self.find_key_slot(row.hash).expect("the table has slots");
            match self.slots[position].row_number.checked_sub(1) {
                Some(row_position) => self.rows[row_position as usize] = *row,
                None => {
                    self.rows.push(*row);
                    let row_number = u32::try_from(self.rows.len()).expect("the memory budget bounds the rows");
                    self.slots[position] = KeySlot { tag: get_tag(row.hash), row_number };
                }
            }
        }
    }
}

#[derive(Default)]
pub(crate) struct KeyTable {
    /// The maps below reflect the entries up to this index.
    indexed_index: LogIndex,
    active: KeyMap,
    frozen: KeyMap,
    /// The capacity that `active` takes with its next row. Growing that of a busy group would stall the shard.
    expected_row_count: usize,
    /// Set from a lookup until the next checkpoint. Entries are then indexed at their commit, while they are cached.
    pub has_lookups: bool,
    /// Set if a lookup has needed the disk since the last checkpoint, or still does.
    pub checkpoint_watch: Option<CheckpointWatch>,
}

impl KeyTable {
    pub fn get_indexed_index(&self) -> LogIndex {
        self.indexed_index
    }

    /// Indexes the entries of `memtable` up to `applied_index`.
    pub fn index_entries(&mut self, memtable: &Memtable, applied_index: LogIndex, key_hasher: &KeyHasher) {
        if self.indexed_index == applied_index {
            return;
        }
        self.active.reserve_rows(std::mem::take(&mut self.expected_row_count));
        let mut rows = SmallVec::<[MemtableRow; INSERT_BATCH_SIZE]>::new();
        for (map, last_index) in [(&mut self.frozen, memtable.get_frozen_index()), (&mut self.active, applied_index)] {
            let previous_index = self.indexed_index.max(memtable.get_start().index);
            let entry_count = last_index.0.saturating_sub(previous_index.0) as usize;
            self.indexed_index = previous_index.max(last_index);
            if entry_count == 0 {
                continue;
            }
            for entry in memtable.get_entries_after(previous_index).take(entry_count) {
                key_hasher.visit_rows(entry, |(hash, version)| {
                    if rows.len() == INSERT_BATCH_SIZE {
                        map.insert_rows(&rows);
                        rows.clear();
                    }
                    rows.push(MemtableRow { hash, version, index: entry.index });
                });
            }
            map.insert_rows(&rows);
            rows.clear();
        }
    }

    pub fn get_memtable_row(&self, hash: KeyHash) -> Option<MemtableRow> {
        [&self.active, &self.frozen].into_iter().find_map(|map| map.get_slot_row(map.find_key_slot(hash))).copied()
    }

    /// Starts to load what [`Self::prefetch_row`] reads.
    pub fn prefetch_slot(&self, hash: KeyHash) {
        self.active.prefetch_slot(hash);
        self.frozen.prefetch_slot(hash);
    }

    /// Starts to load the rest of what [`Self::get_memtable_row`] reads. Returns false if that finds no row.
    pub fn prefetch_row(&self, hash: KeyHash) -> bool {
        let mut maps = [&self.active, &self.frozen].into_iter();
        let row = maps.find_map(|map| map.get_slot_row(map.find_slot(get_tag(hash), |_| true)));
        row.inspect(|row| prefetch_address(*row)).is_some()
    }

    /// Follows [`Memtable::freeze`].
    pub fn freeze(&mut self) {
        self.frozen = std::mem::take(&mut self.active);
        self.expected_row_count = self.frozen.rows.len() + self.frozen.rows.len() / 4;
        self.has_lookups = false;
    }

    /// Follows [`Memtable::release_frozen`].
    pub fn release_frozen(&mut self, frozen_index: LogIndex) -> KeyMap {
        self.indexed_index = self.indexed_index.max(frozen_index);
        std::mem::take(&mut self.frozen)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// Few tags make keys collide, and the highest one makes their slots wrap around.
        #[test]
        fn map_has_the_last_row_of_each_key(keys in prop::collection::vec((0..40_u64, 0..4_u64), 0..300), batch_size in 1..30_usize) {
            let create_hash = |(number, tag_index): (u64, u64)| KeyHash(number, tag_index * u64::from(u32::MAX / 3));
            let create_row = |(key, index)| MemtableRow { hash: create_hash(key), version: Version::PRODUCER_EXPIRY, index: LogIndex(index) };
            let rows: Vec<_> = keys.into_iter().zip(0..).map(create_row).collect();
            let mut map = KeyMap::default();
            rows.chunks(batch_size).for_each(|batch| map.insert_rows(batch));
            let expected: BTreeMap<_, _> = rows.iter().map(|row| (row.hash, row.index)).collect();
            for hash in (0..160).map(|number| create_hash((number / 4, number % 4))) {
                prop_assert_eq!(map.get_slot_row(map.find_key_slot(hash)).map(|row| &row.index), expected.get(&hash));
            }
        }
    }
}
