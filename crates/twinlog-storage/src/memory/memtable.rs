//! The entries of one group that are not in segments yet.

use std::sync::Arc;

use twinlog_consensus::{Entry, EntryPayload, LogIndex, prefetch_address};

use super::Arena;
use crate::codec::get_payload_bytes;

/// The memory of one entry besides its payload: its slot and spare capacity.
const ENTRY_OVERHEAD_BYTES: u64 = 112;
/// The memory of one record's row in the key table.
const RECORD_OVERHEAD_BYTES: u64 = 48;
/// The encoded size of a record without a key or a value.
const MIN_RECORD_BYTES: u64 = 2;

/// The end of a log prefix.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LogEnd {
    pub index: LogIndex,
    /// The group's next offset.
    pub offset: u64,
    /// The payload bytes since an arbitrary origin.
    pub byte_count: u64,
    /// An upper bound of the records since that origin. A restored append can take offsets without records.
    pub record_count: u64,
}

impl LogEnd {
    /// Returns the memory that the entries between `earlier` and `self` take.
    pub fn get_memory_since(self, earlier: Self) -> u64 {
        self.byte_count - earlier.byte_count
            + (self.index.0 - earlier.index.0) * ENTRY_OVERHEAD_BYTES
            + (self.record_count - earlier.record_count) * RECORD_OVERHEAD_BYTES
    }
}

#[derive(Clone)]
pub(crate) struct Slot {
    pub entry: Entry,
    end_offset: u64,
    end_byte_count: u64,
    end_record_count: u64,
}

impl Slot {
    fn get_end(&self) -> LogEnd {
        LogEnd {
            index: self.entry.index,
            offset: self.end_offset,
            byte_count: self.end_byte_count,
            record_count: self.end_record_count,
        }
    }
}

/// Consecutive entries. The frozen ones come first, and a checkpoint job is writing them.
pub(crate) struct Memtable {
    start: LogEnd,
    end: LogEnd,
    frozen: Option<Arc<Vec<Slot>>>,
    active: Vec<Slot>,
    /// The capacity that `active` takes with its next entry. Growing step by step would copy it several times.
    expected_slot_count: u32,
    /// The checkpoint that set `expected_slot_count`. Only the counts of one checkpoint fit the memory budget together.
    checkpoint_number: u32,
}

impl Memtable {
    pub fn new(start: LogEnd) -> Self {
        Self { start, end: start, frozen: None, active: Vec::new(), expected_slot_count: 0, checkpoint_number: 0 }
    }

    /// Starts to load the slot after `index`. If `index` is the last, that is the memory of the next entry.
    #[inline]
    pub fn prefetch_slot_after(&self, index: LogIndex) {
        let (slots, position) = match index.0.checked_sub(self.get_frozen_index().0) {
            Some(position) => (&self.active[..], position),
            None => (self.get_frozen(), index.0.saturating_sub(self.start.index.0)),
        };
        prefetch_address(slots.as_ptr().wrapping_add(position as usize));
    }

    /// Returns the end of the log before the first entry.
    pub fn get_start(&self) -> LogEnd {
        self.start
    }

    pub fn get_end(&self) -> LogEnd {
        self.end
    }

    fn get_frozen(&self) -> &[Slot] {
        self.frozen.as_ref().map_or(&[], |frozen| frozen)
    }

    /// Returns the last index that is frozen or in segments.
    pub fn get_frozen_index(&self) -> LogIndex {
        LogIndex(self.end.index.0 - self.active.len() as u64)
    }

    fn get_slots_after(&self, index: LogIndex) -> impl Iterator<Item = &Slot> {
        let get_suffix = |slots: &'_ [Slot], previous_index: LogIndex| -> std::ops::RangeFrom<usize> {
            (index.0.saturating_sub(previous_index.0).min(slots.len() as u64) as usize)..
        };
        let frozen = if index < self.get_frozen_index() { self.get_frozen() } else { &[] };
        let active = &self.active[get_suffix(&self.active, self.get_frozen_index())];
        frozen[get_suffix(frozen, self.start.index)].iter().chain(active)
    }

    /// Iterates over the entries after `index`.
    pub fn get_entries_after(&self, index: LogIndex) -> impl Iterator<Item = &Entry> {
        self.get_slots_after(index).map(|slot| &slot.entry)
    }

    /// Returns the end of the log at `index`, which is clamped to the memtable.
    pub fn get_end_at(&self, index: LogIndex) -> LogEnd {
        if index <= self.start.index {
            self.start
        } else if index >= self.end.index {
            self.end
        } else {
            self.get_slots_after(index.get_previous()).next().map_or(self.end, Slot::get_end)
        }
    }

    /// Returns the last index whose end satisfies `is_before`, which must hold for a prefix of the entries.
    pub fn find_last_index(&self, is_before: impl Fn(LogEnd) -> bool) -> LogIndex {
        let count_slots = |slots: &[Slot]| slots.partition_point(|slot| is_before(slot.get_end())) as u64;
        LogIndex(self.start.index.0 + count_slots(self.get_frozen()) + count_slots(&self.active))
    }

    /// Appends a copy of `entry`, whose payload then pins no buffer of the caller.
    pub fn push_entry(&mut self, entry: &Entry, end_offset: u64, arena: &mut Arena) {
        self.end.index = entry.index;
        let payload_bytes = get_payload_bytes(entry) as u64;
        self.end.byte_count += payload_bytes;
        self.end.record_count += (end_offset - self.end.offset).min(payload_bytes / MIN_RECORD_BYTES);
        self.end.offset = end_offset;
        let entry = copy_entry(entry, arena);
        if self.checkpoint_number == arena.checkpoint_number {
            self.active.reserve(std::mem::take(&mut self.expected_slot_count) as usize);
        }
        self.active.push(Slot {
            entry,
            end_offset: self.end.offset,
            end_byte_count: self.end.byte_count,
            end_record_count: self.end.record_count,
        });
    }

    /// Removes the entries after `last_kept_index`, none of which is frozen.
    pub fn truncate(&mut self, last_kept_index: LogIndex) {
        let (end, frozen_index) = (self.get_end_at(last_kept_index), self.get_frozen_index());
        self.active.truncate((end.index.0 - frozen_index.0) as usize);
        self.end = end;
    }

    /// Freezes and returns the entries up to `applied_index`. The later ones move to new chunks of
    /// `arena`, or each would keep a chunk of checkpointed entries alive.
    pub fn freeze(&mut self, applied_index: LogIndex, arena: &mut Arena) -> Arc<Vec<Slot>> {
        let frozen_count = (applied_index.0 - self.start.index.0) as usize;
        let mut frozen = std::mem::take(&mut self.active);
        let unapplied = frozen.drain(frozen_count..);
        self.active = unapplied.map(|slot| Slot { entry: copy_entry(&slot.entry, arena), ..slot }).collect();
        self.expected_slot_count = u32::try_from(frozen_count + frozen_count / 4).unwrap_or(u32::MAX);
        self.checkpoint_number = arena.checkpoint_number;
        self.frozen.insert(Arc::new(frozen)).clone()
    }

    /// Undoes [`Self::freeze`].
    pub fn unfreeze(&mut self) {
        self.active.splice(..0, self.frozen.take().map(Arc::unwrap_or_clone).unwrap_or_default());
    }

    /// Removes and returns the frozen entries.
    pub fn release_frozen(&mut self) -> Option<Arc<Vec<Slot>>> {
        self.start = self.get_end_at(self.get_frozen_index());
        self.frozen.take()
    }
}

fn copy_entry(entry: &Entry, arena: &mut Arena) -> Entry {
    let payload = match &entry.payload {
        EntryPayload::Command(bytes) => EntryPayload::Command(arena.payloads.copy_bytes(bytes)),
        start @ EntryPayload::EpochStart(_) => start.clone(),
    };
    Entry { index: entry.index, epoch: entry.epoch, payload }
}

#[cfg(test)]
mod tests {
    use twinlog_consensus::Epoch;
    use twinlog_state_machine::{CommandEncoder, CommandHeader, RecordRef};

    use super::*;
    use crate::{ClusterVersion, disk::key_run::KeyRow};

    #[test]
    fn memory_of_an_entry_includes_the_rows_of_its_records() {
        let records = [RecordRef { key: b"k", ..RecordRef::default() }; 1000];
        let header = CommandHeader::new(ClusterVersion::NEWEST, 0);
        let payload = EntryPayload::Command(CommandEncoder::default().encode_append(header, 0, records.into_iter()));
        let mut memtable = Memtable::new(LogEnd::default());
        memtable.push_entry(
            &Entry { index: LogIndex(1), epoch: Epoch::default(), payload },
            1000,
            &mut Arena::default(),
        );
        assert!(memtable.get_end().get_memory_since(memtable.get_start()) >= 1000 * size_of::<KeyRow>() as u64);
    }

    #[test]
    fn only_the_latest_checkpoint_sizes_the_next_slots() {
        let payload = EntryPayload::Command(CommandEncoder::default().encode_trim(0));
        let create_entry = |index| Entry { index: LogIndex(index), epoch: Epoch::default(), payload: payload.clone() };
        for (idle_checkpoint_count, expected_capacities) in [(0, 1000..2000), (1, 1..10)] {
            let (mut memtable, mut arena) = (Memtable::new(LogEnd::default()), Arena::default());
            (1..=1000).for_each(|index| memtable.push_entry(&create_entry(index), 0, &mut arena));
            memtable.freeze(LogIndex(1000), &mut arena);
            memtable.release_frozen();
            arena.checkpoint_number += idle_checkpoint_count;
            assert_eq!(memtable.active.capacity(), 0);

            memtable.push_entry(&create_entry(1001), 0, &mut arena);
            let capacity = memtable.active.capacity();
            assert!(expected_capacities.contains(&capacity), "capacity {capacity} is not in {expected_capacities:?}");
        }
    }
}
