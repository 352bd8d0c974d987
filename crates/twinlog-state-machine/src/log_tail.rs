//! The state at the end of a leader's log, against which it evaluates requests (R16).

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use twinlog_consensus::{Entry, LogIndex};

use crate::conditions::KeyState;
use crate::{AppliedState, Command, CommandHeader, ProducerId, RequestResult, get_command, get_command_bytes};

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
    /// `None` for a deleted key.
    keys: BTreeMap<Bytes, Option<KeyState>>,
    /// By idempotency key.
    results: BTreeMap<Bytes, RequestResult>,
    expired_producers: BTreeSet<ProducerId>,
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
        let first_index = log.get_applied_state().0.get_next();
        let overlay = self
            .overlay
            .get_or_insert_with(|| Box::new(Overlay { first_index, next_index: first_index, ..Overlay::default() }));
        log.get_entries_after(overlay.next_index.get_previous()).for_each(|entry| overlay.add_entry(entry));
        overlay
    }
}

impl Overlay {
    /// Returns the state of a key that the overlay's entries write, which is `None` if they delete it.
    pub fn get_key_state(&self, key: &[u8]) -> Option<Option<KeyState>> {
        self.keys.get(key).cloned()
    }

    pub fn get_result(&self, idempotency_key: &[u8]) -> Option<RequestResult> {
        self.results.get(idempotency_key).cloned()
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
        let (Some(bytes), Some(command)) = (get_command_bytes(entry), get_command(entry)) else { return };
        self.command_bytes += bytes.len();
        if let Some(key) = command.get_header().and_then(CommandHeader::get_idempotency_key)
            && let Some(result) = RequestResult::from_command(entry.index, &command)
        {
            self.results.insert(bytes.slice_ref(key), result);
        }
        match command {
            Command::Append { records, .. } => {
                for (offset, record) in records.filter(|(_, record)| !record.key.is_empty()) {
                    let state = KeyState { offset, value: bytes.slice_ref(record.value), expires: record.expires };
                    self.keys.insert(bytes.slice_ref(record.key), (!record.is_tombstone).then_some(state));
                }
            }
            Command::ExpireProducers(producer_ids) => self.expired_producers.extend(producer_ids),
            _ => {}
        }
    }
}
