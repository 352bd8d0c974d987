//! The state at the end of a leader's log, against which it evaluates requests (R16).

use std::{collections::BTreeSet, hash::BuildHasher, ops::Range};

use bytes::Bytes;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use twinlog_consensus::{Entry, LogIndex};

use crate::{
    AppliedState, Command, IndexKey, IndexQuery, IndexValue, ProducerId, RowTarget, get_command_bytes, visit_index_rows,
};

/// An overlay with more rows is rebuilt once half of its entries have committed, so that it stays in the CPU's cache.
const MAX_OVERLAY_ROW_COUNT: usize = 512;
/// Up to this many unapplied entries, of this size, are searched without an overlay for up to this many keys.
const MAX_SEARCHED_ENTRY_COUNT: usize = 3;
const MAX_SEARCHED_COMMAND_BYTES: usize = 2048;
const MAX_SEARCHED_KEY_COUNT: usize = 16;
/// The rows of four payments.
const INITIAL_OVERLAY_CAPACITY: usize = 12;

/// The part of a replica's log from which a [`LeaderState`] is derived.
pub trait LogView {
    /// Returns the applied index and the state at it.
    fn get_applied_state(&self) -> (LogIndex, &AppliedState);

    /// Iterates over the entries after `index`, which is not below the applied index.
    fn get_entries_after(&self, index: LogIndex) -> impl Iterator<Item = &Entry>;
}

/// The effect of the whole log, including the inherited and the pending entries.
pub struct LeaderState {
    pub state: AppliedState,
    /// Built only when a request needs it, so that unconditional appends do not pay for it.
    overlay: Option<Overlay>,
}

/// What the entries in `indexes` change in the key index.
struct Overlay {
    indexes: Range<LogIndex>,
    rows: HashTable<OverlayRow>,
    /// Randomly seeded, so that clients cannot choose the buckets. Nothing depends on the order of the rows.
    hasher: RandomState,
    expired_producers: BTreeSet<ProducerId>,
}

/// The latest record of a key, or the result of an idempotency key.
struct OverlayRow {
    hash: u64,
    index: LogIndex,
    /// The position of the key in the command of the entry at `index`.
    key_range: Range<u32>,
    target: RowTarget,
    is_system: bool,
}

impl LeaderState {
    /// Returns the state at the end of `log`.
    pub fn new(log: &impl LogView) -> Self {
        let (applied_index, applied_state) = log.get_applied_state();
        let mut state = applied_state.clone();
        log.get_entries_after(applied_index).for_each(|entry| state.apply_entry(entry));
        Self { state, overlay: None }
    }

    /// Applies the command that the leader has just logged at `index`.
    #[inline]
    pub fn apply_command(&mut self, index: LogIndex, command: &[u8]) {
        self.state.apply(index, &Command::parse(command).expect("the leader has encoded the command"));
    }

    /// Drops an overlay that the key index has made redundant.
    pub fn handle_commit(&mut self, commit_index: LogIndex) {
        self.overlay.take_if(|overlay| overlay.is_redundant(commit_index));
    }

    /// Replaces the `values` that the key index has for `queries` by those at the end of `log`.
    pub(crate) fn update_values(
        &mut self,
        log: &impl LogView,
        queries: &[IndexQuery<'_>],
        values: &mut [Option<IndexValue>],
    ) {
        let applied_index = log.get_applied_state().0;
        let is_searchable = |(entry_index, entry)| {
            entry_index < MAX_SEARCHED_ENTRY_COUNT
                && queries.len() <= MAX_SEARCHED_KEY_COUNT
                && get_command_bytes(entry).is_none_or(|command| command.len() <= MAX_SEARCHED_COMMAND_BYTES)
        };
        if self.overlay.is_none() && log.get_entries_after(applied_index).enumerate().all(is_searchable) {
            return log.get_entries_after(applied_index).for_each(|entry| search_entry(entry, queries, values));
        }
        let overlay = self.overlay.get_or_insert_with(|| Overlay::new(applied_index.get_next()));
        for entry in log.get_entries_after(overlay.indexes.end.get_previous()) {
            overlay.add_entry(log, entry);
        }
        for (query, value) in queries.iter().zip(values) {
            overlay.update_value(log, query, value);
        }
    }
}

/// Replaces the `values` of those `queries` for which `entry` has a row.
fn search_entry(entry: &Entry, queries: &[IndexQuery<'_>], values: &mut [Option<IndexValue>]) {
    visit_index_rows(entry, |key, target| {
        for (query, value) in queries.iter().zip(&mut *values).filter(|(query, _)| query.key == key) {
            *value = read_row(target, query, get_command_bytes(entry));
        }
    });
}

/// Returns the answer to `query` from a row of `command`.
fn read_row(target: RowTarget, query: &IndexQuery<'_>, command: Option<&Bytes>) -> Option<IndexValue> {
    match (target, query.key) {
        (RowTarget::Tombstone { .. }, _) => None,
        (_, IndexKey::ExpiredProducer(_)) => target.read_value(None),
        _ => target.read_value(command.filter(|_| query.needs_entry)),
    }
}

impl OverlayRow {
    /// Returns the row's command, or `None` if the entry is applied. The key index then has the row.
    fn get_unapplied_command<'a>(&self, log: &'a impl LogView) -> Option<&'a Bytes> {
        if self.index <= log.get_applied_state().0 {
            return None;
        }
        log.get_entries_after(self.index.get_previous()).next().and_then(get_command_bytes)
    }

    fn get_key<'a>(&self, command: &'a [u8]) -> IndexKey<'a> {
        let key = &command[self.key_range.start as usize..self.key_range.end as usize];
        match self.target {
            RowTarget::Result { .. } => IndexKey::Idempotency(key),
            _ => IndexKey::from_record_key(key, self.is_system),
        }
    }
}

impl Overlay {
    fn new(first_index: LogIndex) -> Self {
        Self {
            indexes: first_index..first_index,
            rows: HashTable::with_capacity(INITIAL_OVERLAY_CAPACITY),
            hasher: RandomState::default(),
            expired_producers: BTreeSet::new(),
        }
    }

    fn update_value(&self, log: &impl LogView, query: &IndexQuery<'_>, value: &mut Option<IndexValue>) {
        let hash = match query.key {
            IndexKey::Record(key) | IndexKey::Idempotency(key) | IndexKey::System(key) => self.hasher.hash_one(key),
            IndexKey::ExpiredProducer(producer_id) => {
                if self.expired_producers.contains(&producer_id) {
                    *value = RowTarget::PRODUCER_EXPIRY.read_value(None);
                }
                return;
            }
        };
        let has_key = |row: &OverlayRow| {
            row.hash == hash && row.get_unapplied_command(log).is_some_and(|command| row.get_key(command) == query.key)
        };
        // A key has two rows if its later one has replaced an applied row of another key with the same hash.
        let rows = self.rows.iter_hash(hash).filter(|row| has_key(row));
        let Some(row) = rows.max_by_key(|row| (row.index, row.key_range.start)) else { return };
        *value = read_row(row.target, query, row.get_unapplied_command(log));
    }

    fn is_redundant(&self, commit_index: LogIndex) -> bool {
        let entry_count = self.indexes.end.0 - self.indexes.start.0;
        let committed_count = commit_index.get_next().0.saturating_sub(self.indexes.start.0);
        committed_count >= entry_count
            || (self.rows.len() > MAX_OVERLAY_ROW_COUNT && 2 * committed_count >= entry_count)
    }

    fn add_entry(&mut self, log: &impl LogView, entry: &Entry) {
        self.indexes.end = entry.index.get_next();
        let Some(command) = get_command_bytes(entry) else { return };
        visit_index_rows(entry, |index_key, target| match index_key {
            IndexKey::ExpiredProducer(producer_id) => drop(self.expired_producers.insert(producer_id)),
            IndexKey::Record(key) | IndexKey::Idempotency(key) | IndexKey::System(key) => {
                let hash = self.hasher.hash_one(key);
                let key_start = (key.as_ptr().addr() - command.as_ptr().addr()) as u32;
                let key_range = key_start..key_start + key.len() as u32;
                let is_replaced = |row: &OverlayRow| {
                    row.hash == hash
                        && row.get_unapplied_command(log).is_none_or(|command| row.get_key(command) == index_key)
                };
                let is_system = matches!(index_key, IndexKey::System(_));
                let row = OverlayRow { hash, index: entry.index, key_range, target, is_system };
                self.rows.entry(hash, is_replaced, |row| row.hash).insert(row);
            }
        });
    }
}
