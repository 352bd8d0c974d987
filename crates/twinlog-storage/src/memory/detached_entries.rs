//! Intact entries that recovery found behind damage in the WAL. They wait for the entries that the log lacks before them.

use std::{collections::BTreeMap, ops::RangeInclusive};

use twinlog_consensus::{Entry, EntryPayload, Epoch, Generation, LogIndex, LogPosition};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct DetachedEntries {
    /// That of the log before the damage. A position names one entry only within a generation.
    pub generation: Generation,
    /// Each is a part of a log, without a gap. Lost records between two of them may have truncated that log.
    /// The first entry can be a placeholder, of which only the position is known.
    pub fragments: Vec<Vec<Entry>>,
}

fn is_placeholder(entry: &Entry) -> bool {
    matches!(&entry.payload, EntryPayload::Command(command) if command.is_empty())
}

impl DetachedEntries {
    /// Returns entries that are known to follow the one at `previous`, from the fragment that reaches furthest.
    pub fn find_successors(&self, previous: LogPosition) -> &[Entry] {
        let candidates = self.fragments.iter().filter_map(|fragment| {
            let (earlier, later) = fragment.split_at(fragment.partition_point(|entry| entry.index <= previous.index));
            let epoch = later
                .first()
                .filter(|entry| entry.index.get_previous() == previous.index && !is_placeholder(entry))?
                .epoch;
            // The leader of a term has each of its entries, so its next entry follows `previous` in its log.
            let is_from_same_leader = epoch.term == previous.epoch.term
                && matches!(epoch.subterm.0.checked_sub(previous.epoch.subterm.0), Some(0 | 1));
            earlier.last().map_or(is_from_same_leader, |entry| entry.epoch == previous.epoch).then_some(later)
        });
        candidates.max_by_key(|entries| entries.last().map(|entry| (entry.epoch, entry.index))).unwrap_or_default()
    }

    /// Returns consecutive entries of `epoch` among `indexes`, if any fragment has one.
    pub fn find_entries(&self, indexes: RangeInclusive<LogIndex>, epoch: Epoch) -> &[Entry] {
        let is_match = |entry: &Entry| indexes.contains(&entry.index) && entry.epoch == epoch && !is_placeholder(entry);
        let mut candidates = self.fragments.iter().filter_map(|fragment| {
            let entries = &fragment[fragment.iter().position(is_match)?..];
            Some(&entries[..entries.partition_point(is_match)])
        });
        candidates.next().unwrap_or_default()
    }

    /// Returns one entry for each index, from the latest fragment that has it.
    pub fn merge_fragments(&self) -> Vec<Entry> {
        let entries: BTreeMap<_, _> = self
            .fragments
            .iter()
            .flatten()
            .filter(|entry| !is_placeholder(entry))
            .map(|entry| (entry.index, entry))
            .collect();
        entries.into_values().cloned().collect()
    }
}

/// Collects the fragments of one group during a replay.
#[derive(Default)]
pub(crate) struct FragmentCollector {
    fragments: Vec<Vec<Entry>>,
    current: Vec<Entry>,
}

impl FragmentCollector {
    pub fn append_entries(&mut self, entries: Vec<Entry>) {
        self.current.extend(entries);
    }

    /// Records that the next entries follow `position`.
    pub fn record_log_end(&mut self, LogPosition { index, epoch }: LogPosition) {
        if self.current.is_empty() {
            self.current.push(Entry { index, epoch, payload: EntryPayload::Command(Default::default()) });
        }
    }

    pub fn truncate_log(&mut self, last_kept_index: LogIndex) {
        for fragment in self.fragments.iter_mut().chain([&mut self.current]) {
            fragment.truncate(fragment.partition_point(|entry| entry.index <= last_kept_index));
        }
    }

    /// Records that writes of the group may be lost here.
    pub fn end_fragment(&mut self) {
        if !self.current.is_empty() {
            self.fragments.push(std::mem::take(&mut self.current));
        }
    }

    /// Adds the fragments to `detached`, which has them already if a manifest was written after an earlier replay.
    pub fn finish(mut self, detached: &mut DetachedEntries) {
        self.end_fragment();
        self.fragments.retain(|fragment| !fragment.is_empty() && !detached.fragments.contains(fragment));
        detached.fragments.append(&mut self.fragments);
    }
}
