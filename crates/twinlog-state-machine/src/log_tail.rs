//! The state at the end of a leader's log, against which it evaluates requests (R16).

use std::{collections::BTreeSet, hash::BuildHasher, ops::Range, sync::LazyLock};

use bytes::Bytes;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use twinlog_consensus::{Entry, LogIndex};

use crate::conditions::KeyState;
use crate::{
    AppliedState, Command, CommandHeader, ProducerId, RequestResult, RowTarget, get_command, get_command_bytes,
};

/// The overlay of a group that never drains is rebuilt once this many of its entries have committed.
const MAX_COMMITTED_OVERLAY_ENTRIES: u64 = 4096;
/// An overlay that holds more bytes of commands is rebuilt once half of its entries have committed.
const MAX_OVERLAY_BYTES: usize = 1 << 20;

/// The part of a replica's log from which a [`LogTail`] is derived.
pub trait LogView {
    /// Returns the applied index and the state at it.
    fn get_applied_state(&self) -> (LogIndex, &AppliedState);

    /// Iterates over the entries after `index`, which is not below the applied index.
    fn get_entries_after(&self, index: LogIndex) -> impl Iterator<Item = &Entry>;
}

/// The effect of the whole log, including the inherited and the pending entries.
pub struct LogTail {
    pub state: AppliedState,
    /// Built only when a request needs it, so that unconditional appends do not pay for it.
    overlay: Option<Box<Overlay>>,
}

/// What the entries in `first_index..next_index` change in the key index.
#[derive(Default)]
pub(crate) struct Overlay {
    first_index: LogIndex,
    next_index: LogIndex,
    command_bytes: usize,
    /// The command of each entry, which is empty for the start of an epoch.
    commands: Vec<Bytes>,
    rows: HashTable<OverlayRow>,
    /// Randomly seeded, so that clients cannot choose the buckets. Nothing depends on the order of the rows.
    hasher: RandomState,
    expired_producers: BTreeSet<ProducerId>,
}

/// The latest record of a key, or the result of an idempotency key. Its ranges are in the command at `position`.
struct OverlayRow {
    hash: u64,
    position: u32,
    key: Range<u32>,
    value: Range<u32>,
    target: RowTarget,
}

impl OverlayRow {
    fn has_key(&self, commands: &[Bytes], key: &[u8], is_idempotency_key: bool) -> bool {
        matches!(self.target, RowTarget::Result { .. }) == is_idempotency_key
            && commands[self.position as usize][self.key.start as usize..self.key.end as usize] == *key
    }
}

/// Returns the position of `part` in `command`.
fn locate_part(command: &[u8], part: &[u8]) -> Range<u32> {
    let start = if part.is_empty() { 0 } else { part.as_ptr().addr() - command.as_ptr().addr() };
    start as u32..(start + part.len()) as u32
}

impl LogTail {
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

    /// Returns an overlay that covers at least every entry of `log` after the applied index.
    pub(crate) fn get_overlay(&mut self, log: &impl LogView) -> &Overlay {
        static EMPTY_OVERLAY: LazyLock<Overlay> = LazyLock::new(Overlay::default);
        let applied_index = log.get_applied_state().0;
        if log.get_entries_after(applied_index).next().is_none() {
            return &EMPTY_OVERLAY;
        }
        let first_index = applied_index.get_next();
        let overlay = self
            .overlay
            .get_or_insert_with(|| Box::new(Overlay { first_index, next_index: first_index, ..Overlay::default() }));
        log.get_entries_after(overlay.next_index.get_previous()).for_each(|entry| overlay.add_entry(entry));
        overlay
    }
}

impl Overlay {
    fn find_row(&self, key: &[u8], is_idempotency_key: bool) -> Option<&OverlayRow> {
        if self.rows.is_empty() {
            return None;
        }
        self.rows.find(self.hasher.hash_one(key), |row| row.has_key(&self.commands, key, is_idempotency_key))
    }

    /// Returns the state of a key that the overlay's entries write, which is `None` if they delete it.
    pub fn get_key_state(&self, key: &[u8]) -> Option<Option<KeyState>> {
        let row = self.find_row(key, false)?;
        let value = self.commands[row.position as usize].slice(row.value.start as usize..row.value.end as usize);
        Some(match row.target {
            RowTarget::Record { offset } => Some(KeyState { offset, value, expires: false }),
            RowTarget::ExpiringRecord { offset } => Some(KeyState { offset, value, expires: true }),
            RowTarget::Tombstone { .. } | RowTarget::Result { .. } => None,
        })
    }

    pub fn get_result(&self, idempotency_key: &[u8]) -> Option<RequestResult> {
        let row = self.find_row(idempotency_key, true)?;
        let RowTarget::Result { index } = row.target else { return None };
        RequestResult::from_command(index, &Command::parse(&self.commands[row.position as usize]).ok()?)
    }

    pub fn is_expired(&self, producer_id: ProducerId) -> bool {
        self.expired_producers.contains(&producer_id)
    }

    fn is_redundant(&self, commit_index: LogIndex) -> bool {
        let entry_count = self.next_index.0 - self.first_index.0;
        let committed_count = commit_index.get_next().0.saturating_sub(self.first_index.0);
        committed_count >= entry_count.min(MAX_COMMITTED_OVERLAY_ENTRIES)
            || (self.command_bytes > MAX_OVERLAY_BYTES && 2 * committed_count >= entry_count)
    }

    fn add_entry(&mut self, entry: &Entry) {
        self.next_index = entry.index.get_next();
        self.commands.push(get_command_bytes(entry).cloned().unwrap_or_default());
        let (Some(bytes), Some(command)) = (get_command_bytes(entry), get_command(entry)) else { return };
        self.command_bytes += bytes.len();
        if let Some(key) = command.get_header().and_then(CommandHeader::get_idempotency_key) {
            self.insert_row(bytes, key, &[], RowTarget::Result { index: entry.index });
        }
        match command {
            Command::Append { records, .. } => {
                for (offset, record) in records.filter(|(_, record)| !record.key.is_empty()) {
                    self.insert_row(bytes, record.key, record.value, RowTarget::from_record(offset, &record));
                }
            }
            Command::ExpireProducers(producer_ids) => self.expired_producers.extend(producer_ids),
            _ => {}
        }
    }

    /// Adds a row whose `key` and `value` are parts of `command`, which is the last one.
    fn insert_row(&mut self, command: &[u8], key: &[u8], value: &[u8], target: RowTarget) {
        let (hash, position) = (self.hasher.hash_one(key), self.commands.len() as u32 - 1);
        let is_idempotency_key = matches!(target, RowTarget::Result { .. });
        let has_same_key = |row: &OverlayRow| row.has_key(&self.commands, key, is_idempotency_key);
        let row =
            OverlayRow { hash, position, key: locate_part(command, key), value: locate_part(command, value), target };
        self.rows.entry(hash, has_same_key, |row| row.hash).insert(row);
    }
}
