//! Compares what a restore would build from a backup with what the committed log gives.

use std::collections::BTreeMap;

use bytes::Bytes;
use twinlog_backup::{GroupPlan, Item, Payload};
use twinlog_consensus::{Entry, EntryPayload, Epoch, LogIndex};
use twinlog_state_machine::{AppliedState, Command, KeyBinding, LedgerState, Record, get_command, iterate_records};

/// A group that keeps every record that it is given.
#[derive(Default)]
pub(super) struct ReplayedGroup {
    state: AppliedState,
    records: BTreeMap<u64, Record>,
    bindings: BTreeMap<Vec<u8>, KeyBinding>,
}

impl ReplayedGroup {
    /// Applies the snapshot at `logical_time` of a complete log. Returns `None` if that is not final.
    pub fn from_log(entries: &[&Entry], logical_time: u64) -> Option<Self> {
        let is_later = |entry: &&Entry| match get_command(entry) {
            Some(Command::Seal { logical_time: seal_time }) => seal_time > logical_time,
            command => command
                .as_ref()
                .and_then(Command::get_header)
                .is_some_and(|header| header.get_logical_time() > logical_time),
        };
        Some(Self::from_entries(&entries[..entries.iter().position(is_later)?]))
    }

    pub fn from_entries(entries: &[&Entry]) -> Self {
        let mut group = Self::default();
        for entry in entries {
            group.state.apply_entry(entry);
            group.add_contents(entry);
        }
        group
    }

    pub fn from_backup(plan: &GroupPlan, items: &[Item]) -> Self {
        let (mut group, mut entries) = (Self::default(), Vec::new());
        for Item { index, payload, .. } in items.iter().cloned() {
            match payload {
                Payload::State(state) => group.state = AppliedState::decode(&state).expect("the state is verified"),
                Payload::Command(command) => {
                    entries.push(Entry {
                        index: LogIndex(index),
                        epoch: Epoch::default(),
                        payload: EntryPayload::Command(command),
                    });
                }
            }
        }
        assert!(entries.is_sorted_by(|left, right| left.index < right.index), "the indexes of a plan do not ascend");
        let base = plan.base.unwrap_or_default();
        for entry in &entries {
            if entry.index.0 > base.state_index {
                group.state.apply_entry(entry);
            }
            group.add_contents(entry);
        }
        group.state.apply(LogIndex(0), &Command::Trim { before_offset: base.start_offset });
        group
    }

    fn add_contents(&mut self, entry: &Entry) {
        self.records.extend(iterate_records(entry, 0).map(|record| (record.offset, record)));
        if let Some(command) = get_command(entry)
            && let Some(key) = command.get_header().and_then(|header| header.get_idempotency_key())
        {
            self.bindings
                .extend(KeyBinding::from_command(entry.index, &command).map(|binding| (key.to_vec(), binding)));
        }
    }

    pub fn get_state(&self) -> &AppliedState {
        &self.state
    }

    /// Returns the ledger with a constant as the time of its last trim.
    fn normalize_ledger(&self) -> LedgerState {
        let mut state = self.state.clone();
        state.apply(LogIndex(0), &Command::Seal { logical_time: u64::MAX });
        state.apply(LogIndex(0), &Command::Trim { before_offset: 0 });
        state.get_ledger().clone()
    }

    fn list_live_keys(&self, start_offset: u64) -> BTreeMap<(bool, &Bytes), &Record> {
        let records = self.records.values().filter(|record| !record.key.is_empty());
        let mut keys = BTreeMap::from_iter(records.map(|record| ((record.attributes.is_system, &record.key), record)));
        keys.retain(|_, record| !record.deletes_key(start_offset));
        keys
    }

    /// Names the first difference from `expected`. `whole_log` has its later entries too: a trim or an expiry has no
    /// logical time, so one that compaction has dropped can be on either side of the snapshot.
    pub fn find_difference(&self, expected: &Self, whole_log: &Self) -> Option<&'static str> {
        let (start_offset, trim_point) = (self.state.get_start_offset(), whole_log.state.get_trim_point());
        let is_live = |(_, binding): &(_, &KeyBinding)| binding.index >= trim_point.idempotency_start_index;
        let checks = [
            ("next offset", self.state.get_next_offset() == expected.state.get_next_offset()),
            ("start offset", start_offset <= trim_point.start_offset),
            ("outbox, timers or holds", self.normalize_ledger() == expected.normalize_ledger()),
            ("records", self.records.range(start_offset..).eq(expected.records.range(start_offset..))),
            ("live keys", self.list_live_keys(start_offset) == expected.list_live_keys(start_offset)),
            ("idempotency keys", self.bindings.iter().filter(is_live).eq(expected.bindings.iter().filter(is_live))),
        ];
        checks.into_iter().find(|(_, is_equal)| !is_equal).map(|(name, _)| name)
    }
}
