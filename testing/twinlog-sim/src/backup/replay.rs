//! Compares what a restore builds from a backup with what the committed log gives.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use twinlog_backup::{GroupPlan, Item, add_items, is_backup_cursor};
use twinlog_consensus::{Entry, EntryPayload, Epoch, LogIndex};
use twinlog_proto::v1::{Payment, RestorePhase, RestoreRequest, RestoreState, RestoreStep};
use twinlog_state_machine::{
    AppliedState, Command, CommandEncoder, Cursor, KeyBinding, Record, RestoreAction, check_restored_command,
    decide_restore_step, get_command, iterate_records,
};

const BATCH_BYTES: usize = 2000;

/// What a restore reads of one group.
pub(crate) struct GroupBackup {
    pub plan: GroupPlan,
    pub items: Vec<Item>,
    /// Set only if the plan has lost keys.
    pub lost_offsets: Vec<Range<u64>>,
}

impl GroupBackup {
    /// Returns the steps `Load` and `Complete` for a group that has `logged_count` commands.
    pub fn list_requests(&self, batch_bytes: usize, logged_count: u64) -> Result<VecDeque<RestoreRequest>> {
        let mut stream = self.plan.create_stream(batch_bytes, logged_count);
        add_items(&mut stream, Some(self.items.clone()))?;
        add_items(&mut stream, None)?;
        Ok(std::iter::from_fn(|| stream.pop_request()).collect())
    }
}

/// A group that keeps every record that it is given.
#[derive(Default)]
pub(crate) struct ReplayedGroup {
    last_index: LogIndex,
    state: AppliedState,
    records: BTreeMap<u64, Record>,
    pub payments: BTreeMap<u64, Box<Payment>>,
    bindings: BTreeMap<Vec<u8>, KeyBinding>,
    /// The next offset before the entry of each binding.
    binding_offsets: BTreeMap<Vec<u8>, u64>,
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
        let is_later_mark = |entry: &&Entry| matches!(get_command(entry), Some(Command::TimeMark(mark)) if mark.timestamp_ms > logical_time);
        let entries = entries[..entries.iter().position(is_later)?].iter().copied();
        Some(Self::from_entries(&Vec::from_iter(entries.filter(|entry| !is_later_mark(entry)))))
    }

    pub fn from_entries(entries: &[&Entry]) -> Self {
        let mut group = Self::default();
        entries.iter().for_each(|entry| group.apply_entry(entry));
        group
    }

    /// Takes an empty group through the steps of a restore, up to `Complete`.
    pub fn from_backup(backup: &GroupBackup) -> Result<Self> {
        let (mut group, mut requests) = (Self::default(), backup.list_requests(BATCH_BYTES, 0)?);
        requests.push_front(RestoreRequest { step: RestoreStep::Begin.into(), ..Default::default() });
        for request in requests {
            match decide_restore_step(&group.state, &request).map_err(|error| anyhow!(error.message))? {
                RestoreAction::Nothing => {}
                RestoreAction::SetPhase(state) => {
                    group.log_command(CommandEncoder::default().encode_restore_phase(state))
                }
                RestoreAction::LogCommands(commands) => {
                    for command in commands {
                        check_restored_command(&group.state, &command).map_err(|error| anyhow!(error.message))?;
                        group.log_command(command);
                    }
                }
            }
        }
        Ok(group)
    }

    fn log_command(&mut self, command: Bytes) {
        let (index, payload) = (self.last_index.get_next(), EntryPayload::Command(command));
        self.apply_entry(&Entry { index, epoch: Epoch::default(), payload });
    }

    fn apply_entry(&mut self, entry: &Entry) {
        let first_offset = self.state.get_next_offset();
        self.last_index = entry.index;
        self.state.apply_entry(entry);
        self.records.extend(iterate_records(entry, 0).map(|record| (record.offset, record)));
        self.payments.extend(crate::checker::read_payment(entry));
        if let Some(command) = get_command(entry)
            && let Some(key) = command.get_header().and_then(|header| header.get_idempotency_key())
        {
            self.bindings
                .extend(KeyBinding::from_command(entry.index, &command).map(|binding| (key.to_vec(), binding)));
            self.binding_offsets.insert(key.to_vec(), first_offset);
        }
    }

    pub fn get_state(&self) -> &AppliedState {
        &self.state
    }

    pub fn iterate_retained_records(&self) -> impl Iterator<Item = &Record> {
        self.records.range(self.state.get_start_offset()..).map(|(_, record)| record)
    }

    /// Returns each key that a client has written last outside `lost_offsets`, and its record unless it is deleted.
    pub fn list_client_keys(&self, lost_offsets: &[Range<u64>]) -> BTreeMap<&Bytes, Option<&Record>> {
        let records = self
            .list_latest_records()
            .into_values()
            .filter(|record| !record.attributes.is_system && !is_lost(record, lost_offsets));
        let start_offset = self.state.get_start_offset();
        records.map(|record| (&record.key, (!record.deletes_key(start_offset)).then_some(record))).collect()
    }

    /// Returns the state with constants as its indexes and as the time of its last trim, which a restore does not keep.
    fn normalize_state(&self) -> AppliedState {
        let (mut state, part) = (AppliedState::default(), &self.state.encode());
        for command in [
            Command::RestorePhase(RestoreState { phase: RestorePhase::Loading.into(), ..Default::default() }),
            Command::RestoreBase { part, is_last: true },
            Command::Seal { logical_time: u64::MAX },
            Command::Trim { before_offset: 0 },
        ] {
            state.apply(LogIndex(1), &command);
        }
        state
    }

    fn list_cursors(&self) -> Vec<(&str, Cursor)> {
        self.state.get_cursors().iterate_cursors().filter(|(name, _)| !is_backup_cursor(name)).collect()
    }

    fn list_latest_records(&self) -> BTreeMap<(bool, &Bytes), &Record> {
        let records = self.records.values().filter(|record| !record.key.is_empty());
        BTreeMap::from_iter(records.map(|record| ((record.attributes.is_system, &record.key), record)))
    }

    /// Returns whether `other` has the same live keys, apart from those whose latest record here is in `lost_offsets`.
    fn has_live_keys_of(&self, other: &Self, lost_offsets: &[Range<u64>]) -> bool {
        let latest_records = self.list_latest_records();
        let [own_keys, other_keys] = [self, other].map(|group| {
            let mut keys = group.list_latest_records();
            keys.retain(|key, record| {
                !record.deletes_key(group.state.get_start_offset())
                    && !latest_records.get(key).is_some_and(|record| is_lost(record, lost_offsets))
            });
            keys
        });
        own_keys == other_keys
    }

    /// Returns whether `other` binds each of the unexpired idempotency keys to the same outcome at the same time.
    fn has_bindings_in(&self, other: &Self, lost_offsets: &[Range<u64>]) -> bool {
        let describe_binding = |KeyBinding { timestamp_ms, result, .. }: &KeyBinding| {
            (*timestamp_ms, result.first_offset, result.fingerprint, result.outcome.clone())
        };
        let start_index = self.state.get_trim_point().idempotency_start_index;
        // An entry without records can be lost at either end of a range.
        let is_lost =
            |key| lost_offsets.iter().any(|offsets| (offsets.start..=offsets.end).contains(&self.binding_offsets[key]));
        let mut bindings = self.bindings.iter().filter(|(key, binding)| binding.index >= start_index && !is_lost(*key));
        bindings.all(|(key, binding)| other.bindings.get(key).map(describe_binding) == Some(describe_binding(binding)))
    }

    /// Names the first difference of this restored group from `expected`.
    /// The operator has accepted that the keys in `lost_offsets` are missing.
    pub fn find_difference(&self, expected: &Self, lost_offsets: &[Range<u64>]) -> Option<&'static str> {
        let (state, expected_state) = (self.normalize_state(), expected.normalize_state());
        let start_offset = self.state.get_start_offset();
        let start_index = expected.state.get_trim_point().idempotency_start_index;
        let has_expired = |key| expected.bindings.get(key).is_some_and(|binding| binding.index < start_index);
        let checks = [
            ("next offset", self.state.get_next_offset() == expected.state.get_next_offset()),
            ("start offset", start_offset == expected.state.get_start_offset()),
            ("outbox, timers or holds", state.get_ledger() == expected_state.get_ledger()),
            ("cursors", self.list_cursors() == expected.list_cursors()),
            ("producers", state.get_producers().eq(expected_state.get_producers())),
            ("forgotten producers", state.get_forgotten_attempt_ms() == expected_state.get_forgotten_attempt_ms()),
            ("expired producers", state.get_expired_producer_count() == expected_state.get_expired_producer_count()),
            ("records", self.records.range(start_offset..).eq(expected.records.range(start_offset..))),
            ("live keys", expected.has_live_keys_of(self, lost_offsets)),
            ("missing idempotency keys", expected.has_bindings_in(self, lost_offsets)),
            ("later idempotency keys", self.bindings.keys().all(|key| expected.bindings.contains_key(key))),
            ("expired idempotency keys", !self.bindings.keys().any(has_expired)),
        ];
        checks.into_iter().find(|(_, is_equal)| !is_equal).map(|(name, _)| name)
    }
}

fn is_lost(record: &Record, lost_offsets: &[Range<u64>]) -> bool {
    lost_offsets.iter().any(|offsets| offsets.contains(&record.offset))
}
