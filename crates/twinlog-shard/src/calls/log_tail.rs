//! The state at the end of a leader's log, against which it evaluates requests (R16).

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use twinlog_consensus::{Entry, EntryPayload, GroupId, LogIndex};
use twinlog_storage::{Command, GroupLog, GroupState, LatestRecord, Lookup, ProducerId, Storage};

use crate::group::Group;
use crate::host::Host;

/// The overlay of a group that never drains is rebuilt once this many of its entries have committed.
const MAX_COMMITTED_OVERLAY_ENTRIES: u64 = 4096;

/// The effect of the whole log, including the inherited and the pending entries.
pub(crate) struct LogTail {
    pub state: GroupState,
    /// Built only when a request needs it, so that unconditional appends do not pay for it.
    overlay: Option<Box<Overlay>>,
}

/// What the entries in `first_index..next_index` change in the key index.
pub(super) struct Overlay {
    first_index: LogIndex,
    next_index: LogIndex,
    /// `None` for a deleted key.
    pub records: BTreeMap<Bytes, Option<LatestRecord>>,
    pub expired_producers: BTreeSet<ProducerId>,
}

#[inline(always)]
fn parse_command(bytes: &[u8]) -> Command<'_> {
    Command::parse(bytes).expect("storage verifies each command that enters the log")
}

fn get_command_bytes(entry: &Entry) -> Option<&Bytes> {
    match &entry.payload {
        EntryPayload::Command(bytes) => Some(bytes),
        EntryPayload::EpochStart(_) => None,
    }
}

impl LogTail {
    pub fn new(log: &GroupLog) -> Self {
        let mut state = log.get_state().clone();
        for entry in log.get_unapplied_entries() {
            if let Some(bytes) = get_command_bytes(entry) {
                state.apply(entry.index, &parse_command(bytes));
            }
        }
        Self { state, overlay: None }
    }

    /// Drops an overlay that the key index has made redundant.
    pub fn handle_commit(&mut self, commit_index: LogIndex) {
        self.overlay.take_if(|overlay| {
            commit_index.get_next() >= overlay.next_index
                || commit_index.0 >= overlay.first_index.0 + MAX_COMMITTED_OVERLAY_ENTRIES
        });
    }

    /// Returns an overlay that covers at least every entry after the applied index.
    pub(super) fn get_overlay(&mut self, storage: &mut Storage, group_id: GroupId) -> &Overlay {
        let log = storage.get_log(group_id).expect("every replica has a log in storage");
        let (first_index, last_index) = (log.get_applied_index().get_next(), log.get_last_index());
        let overlay = self.overlay.get_or_insert_with(|| {
            let (records, expired_producers) = Default::default();
            Box::new(Overlay { first_index, next_index: first_index, records, expired_producers })
        });
        while overlay.next_index <= last_index {
            let mut entries = Vec::new();
            let result = storage.read_entries(group_id, overlay.next_index, usize::MAX, &mut entries);
            assert!(matches!(result, Ok(Lookup::Ready(()))) && !entries.is_empty(), "unapplied entries are in memory");
            entries.iter().for_each(|entry| overlay.add_entry(entry));
        }
        overlay
    }
}

impl Overlay {
    fn add_entry(&mut self, entry: &Entry) {
        self.next_index = entry.index.get_next();
        let Some(bytes) = get_command_bytes(entry) else { return };
        match parse_command(bytes) {
            Command::Append { records, .. } => {
                for (offset, record) in records.filter(|(_, record)| !record.key.is_empty()) {
                    let latest = LatestRecord { offset, value: bytes.slice_ref(record.value) };
                    self.records.insert(bytes.slice_ref(record.key), (!record.is_tombstone).then_some(latest));
                }
            }
            Command::ExpireProducers(producer_ids) => self.expired_producers.extend(producer_ids),
            Command::Refusal { .. } | Command::Trim { .. } => {}
        }
    }
}

impl Group {
    /// Appends `command` to the leader's log. Returns its index, or `None` if the replica accepts no command now.
    pub fn append_command(&mut self, host: &mut Host, command: Bytes) -> Option<LogIndex> {
        let index =
            self.step_replica(host, |replica, context| replica.append_command(context, command.clone())).ok()?;
        self.tail.as_mut()?.state.apply(index, &parse_command(&command));
        self.credit_catch_up(host, command.len());
        Some(index)
    }
}
