//! How far state syncs let each group be compacted: a sender holds trimmed entries for its peer, and a receiver without
//! space compacts ahead of its log.
//!
//! A replica without space cannot receive the entries before a trim, so it cannot receive the trim. But each offer names
//! the leader's start offset, which is committed. The replica compacts its own segments up to that offset, and keeps the
//! latest record of each of its keys, so it remains a complete copy of its part of the log.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use twinlog_consensus::{Generation, GroupId, LogIndex, MonotonicTime};

use crate::GroupLog;

/// The ticks for which compaction waits after a peer last read from disk. Otherwise the entries
/// after a snapshot could be compacted before they are sent, and state syncs would never end.
pub(super) const HOLD_TICK_COUNT: u32 = 60;

/// A running leader repeats a rejected offer within this time.
const MAX_OFFER_INTERVAL: Duration = Duration::from_secs(10);

/// A snapshot that has not fit on the disk.
#[derive(Clone, Copy)]
struct Shortage {
    /// Once the replica's applied index differs from this one, it is catching up in another way. Its last index would
    /// not show that, because a truncation lets it recur.
    applied_index: LogIndex,
    prefix_id: u64,
    /// The space below which a download of a snapshot with `prefix_id` is not tried again.
    min_bytes: u64,
    rejected_at: MonotonicTime,
}

#[derive(Default)]
pub(super) struct TrimLimits {
    /// The remaining ticks for which each group's trimmed entries must stay.
    holds: BTreeMap<GroupId, u32>,
    /// The index after which each group's trimmed entries must stay, and the remaining ticks.
    suffix_holds: BTreeMap<GroupId, (LogIndex, u32)>,
    /// The groups that have an outgoing state sync.
    sending_group_ids: BTreeSet<GroupId>,
    shortages: BTreeMap<GroupId, Shortage>,
    /// The start offsets of the offers that have arrived while space was short.
    offered_start_offsets: BTreeMap<GroupId, (Generation, u64)>,
}

impl TrimLimits {
    pub fn is_held(&self, group_id: GroupId) -> bool {
        self.holds.contains_key(&group_id) || self.sending_group_ids.contains(&group_id)
    }

    pub fn has_holds(&self) -> bool {
        !self.holds.is_empty() || !self.suffix_holds.is_empty() || !self.sending_group_ids.is_empty()
    }

    pub fn extend_hold(&mut self, group_id: GroupId, min_tick_count: u32) {
        let tick_count = self.holds.entry(group_id).or_default();
        *tick_count = min_tick_count.max(*tick_count);
    }

    /// Holds only the trimmed entries after `index`, for `tick_count` ticks.
    pub fn hold_entries_after(&mut self, group_id: GroupId, index: LogIndex, tick_count: u32) {
        self.suffix_holds.insert(group_id, (index, tick_count));
    }

    /// Returns the `index` of a running [`Self::hold_entries_after`].
    pub fn get_suffix_hold_index(&self, group_id: GroupId) -> Option<LogIndex> {
        self.suffix_holds.get(&group_id).map(|(index, _)| *index)
    }

    /// Holds the group's trimmed entries until [`Self::end_state_sync`].
    pub fn start_state_sync(&mut self, group_id: GroupId) {
        self.sending_group_ids.insert(group_id);
    }

    pub fn end_state_sync(&mut self, group_id: GroupId) {
        self.sending_group_ids.remove(&group_id);
    }

    /// Undoes [`Self::extend_hold`].
    pub fn release_hold(&mut self, group_id: GroupId) {
        self.holds.remove(&group_id);
    }

    /// Ends every hold that has a tick count, and returns the groups.
    pub fn release_all_holds(&mut self) -> impl Iterator<Item = GroupId> + use<> {
        std::mem::take(&mut self.holds).into_keys().chain(std::mem::take(&mut self.suffix_holds).into_keys())
    }

    /// Returns the groups whose hold has ended.
    pub fn advance_tick(&mut self) -> Vec<GroupId> {
        self.holds.values_mut().for_each(|tick_count| *tick_count -= 1);
        self.suffix_holds.values_mut().for_each(|(_, tick_count)| *tick_count -= 1);
        let ended = self.holds.extract_if(.., |_, tick_count| *tick_count == 0).map(|(group_id, _)| group_id);
        let ended_suffixes = self.suffix_holds.extract_if(.., |_, (_, tick_count)| *tick_count == 0);
        ended.chain(ended_suffixes.map(|(group_id, _)| group_id)).collect()
    }

    /// Drops what offers have shown about a replica that is removed.
    pub fn forget_offers(&mut self, group_id: GroupId) {
        self.shortages.remove(&group_id);
        self.offered_start_offsets.remove(&group_id);
    }

    pub fn record_offered_start_offset(&mut self, group_id: GroupId, generation: Generation, start_offset: u64) {
        self.offered_start_offsets.insert(group_id, (generation, start_offset));
    }

    /// Records that a snapshot with `prefix_id` takes at least `min_bytes`, which the disk does not have.
    pub fn record_shortage(&mut self, log: &GroupLog, prefix_id: u64, min_bytes: u64, rejected_at: MonotonicTime) {
        let shortage = Shortage { applied_index: log.get_applied_index(), prefix_id, min_bytes, rejected_at };
        self.shortages.insert(log.get_group_id(), shortage);
    }

    pub fn has_shortage(&self, log: &GroupLog) -> bool {
        self.get_shortage(log).is_some()
    }

    /// Iterates over the groups for which [`Self::has_shortage`] may hold.
    pub fn iterate_shortages(&self) -> impl Iterator<Item = GroupId> {
        self.shortages.keys().copied()
    }

    /// Returns the least space that the last rejected snapshot is known to take, if [`Self::has_shortage`] holds.
    pub fn get_shortage_bytes(&self, log: &GroupLog) -> Option<u64> {
        self.get_shortage(log).map(|shortage| shortage.min_bytes)
    }

    /// Returns whether a download has run out of space, and its leader still repeats the offer.
    pub fn has_recent_failed_download(&self, log: &GroupLog, now: MonotonicTime) -> bool {
        self.get_shortage(log)
            .is_some_and(|shortage| shortage.min_bytes > 0 && now < shortage.rejected_at + MAX_OFFER_INTERVAL)
    }

    /// Returns what earlier attempts have shown about the size of a snapshot with `prefix_id`.
    pub fn get_min_snapshot_bytes(&self, log: &GroupLog, prefix_id: u64) -> u64 {
        let shortage = self.get_shortage(log).filter(|shortage| shortage.prefix_id == prefix_id);
        shortage.map_or(0, |shortage| shortage.min_bytes)
    }

    fn get_shortage(&self, log: &GroupLog) -> Option<Shortage> {
        let shortage = self.shortages.get(&log.get_group_id())?;
        (shortage.applied_index == log.get_applied_index()).then_some(*shortage)
    }

    /// Returns the offset below which the records in the group's segments are known to be trimmed.
    pub fn get_known_trim_offset(&self, log: &GroupLog) -> u64 {
        self.get_committed_start_offset(log).min(log.get_end_offset_at(log.get_checkpoint_index()))
    }

    /// Returns the highest start offset that the log or an offer has named.
    pub fn get_committed_start_offset(&self, log: &GroupLog) -> u64 {
        let offered_offset = match self.offered_start_offsets.get(&log.get_group_id()) {
            // A forced recovery starts a generation, in which the offsets beyond its log are used again.
            Some(&(generation, offset)) if log.get_generation() == Some(generation) => offset,
            _ => 0,
        };
        offered_offset.max(log.get_state().get_start_offset())
    }
}
