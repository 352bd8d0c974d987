//! A new tail adopts the entries of an earlier one of its group, so that it needs no backfill (T6).

use super::{Holder, HolderContext, Tail};
use crate::{
    Entries, Entry, Epoch, LogPosition, ProcessId, StoredTail, TailId, TailKey, TailState, TailWrite, Verification,
};

impl Holder {
    /// Stores committed entries in a closed tail. A candidate learns no more from that than from a missing one.
    pub(super) fn handle_prefill(
        &mut self,
        context: &mut HolderContext,
        sender: ProcessId,
        key: TailKey,
        previous: LogPosition,
        mut entries: Entries,
    ) {
        let Ok(commit) = Entry::check_sequence(previous, &entries) else { return };
        if self.closed_tail_ids.get(&key.group_id) >= Some(&key.tail_id) || !context.has_backfill_space() {
            return;
        }
        let state = TailState::new(self.disk_verification.max(Verification::Unverified));
        let is_new = !self.tails.contains_key(&key);
        // A later part continues that tail, which is then adopted.
        let has_part = |source: &StoredTail| {
            source.base <= previous
                && commit < source.get_last_position()
                && source.find_nearest_position(commit.index) == commit
        };
        if is_new && self.iterate_adoptable_tails(key).any(|(_, source)| has_part(source)) {
            return;
        }
        let create_tail =
            || Tail { prefill_sender: Some(sender), ..Tail::new_closed_reply(StoredTail::new(previous, state)) };
        self.tails.entry(key).or_insert_with(create_tail);
        if is_new {
            self.adopt_earlier_tail(context, key, state, &mut entries.clone());
        }
        if let Some(Tail { stored, prefill_sender, .. }) = self.tails.get_mut(&key)
            && *prefill_sender == Some(sender)
            && let Some(stored_count) = count_stored_entries(stored, previous, &entries)
        {
            entries.drain(..stored_count);
            let (base, state) = (stored.base, stored.state);
            stored.commit = commit;
            self.update_tail(context, key, base, state, entries);
        }
    }

    /// Makes the new tail of `key` a copy of an earlier one that its first `entries` continue. Removes those that the
    /// copy has, and returns its base.
    pub(super) fn adopt_earlier_tail(
        &mut self,
        context: &mut HolderContext,
        key: TailKey,
        state: TailState,
        entries: &mut Entries,
    ) -> Option<LogPosition> {
        let previous = self.tails.get(&key)?.stored.base;
        let (source_id, source, stored_count) = self
            .iterate_adoptable_tails(key)
            .filter(|(_, source)| source.base < previous)
            .filter_map(|(source_id, source)| {
                Some((source_id, source, count_stored_entries(source, previous, entries)?))
            })
            .min_by_key(|(_, source, _)| source.base)?;
        let (base, mut stored) = (source.base, source.clone());
        (stored.state, stored.commit) = (state, stored.commit.max(previous));
        self.tails.get_mut(&key)?.stored = stored;
        self.writes.start_write(context, TailWrite::Copy { key, source_id, state }, None);
        entries.drain(..stored_count);
        Some(base)
    }

    /// Iterates over the intact, untrimmed tails of the group and generation of `key` that precede it.
    fn iterate_adoptable_tails(&self, key: TailKey) -> impl Iterator<Item = (TailId, &StoredTail)> {
        let first_key = TailKey { tail_id: TailId { epoch: Epoch::default(), ..key.tail_id }, ..key };
        let tails = self.tails.range(first_key..key).filter(|(_, tail)| !tail.is_unreadable && !tail.is_degraded);
        tails
            .map(|(key, tail)| (key.tail_id, &tail.stored))
            .filter(|(_, source)| !source.is_trimmed && source.state.verification != Verification::RolledBack)
    }
}

/// Returns how many of `entries`, which follow `previous`, are in `stored`. `None` if it ends at none of these positions.
fn count_stored_entries(stored: &StoredTail, previous: LogPosition, entries: &[Entry]) -> Option<usize> {
    let mut positions = [previous].into_iter().chain(entries.iter().map(Entry::get_position));
    positions.position(|position| position == stored.get_last_position())
}
