//! What a holder keeps on its disk.

use serde::{Deserialize, Serialize};

use crate::{Entries, Entry, Epoch, Generation, GroupId, LogIndex, LogPosition, Register, ReplicaId, Verification};

/// Identifies a tail within its group. A register only ever moves to a higher ID.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TailId {
    pub generation: Generation,
    pub epoch: Epoch,
}

impl TailId {
    /// Returns the ID of the tail that `register` names, if it names a holder.
    pub fn from_register(register: &Register) -> Self {
        Self { generation: register.generation, epoch: register.last_epoch }
    }
}

/// Identifies a tail on its holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TailKey {
    pub group_id: GroupId,
    pub tail_id: TailId,
}

/// Locates a tail of one group in the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TailLocation {
    pub tail_id: TailId,
    pub holder: ReplicaId,
}

/// The durable flags of a tail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TailState {
    /// Whether the tail is known to hold everything that its holder acknowledged. It never improves.
    pub verification: Verification,
    /// Entries that the tail lacks may have committed in a paired epoch (T7).
    pub is_released: bool,
    /// An append has had a command that is no background command (T9). Neither a trim nor a backfill changes this.
    pub has_commands: bool,
    /// The leader may count the entries as protected, so they stay until the peer or a later tail has them (T8).
    pub is_retained: bool,
    /// The tail is closed, so every copy of the disk with this flag has all of it. A reboot then leaves it verified (T3).
    pub is_closed: bool,
    /// A time mark that does not count for `has_commands`, because the tail was never stored without it. 0 if none.
    pub time_mark_index: LogIndex,
}

impl TailState {
    /// Returns the state of a tail that has had no append.
    pub const fn new(verification: Verification) -> Self {
        Self {
            verification,
            is_released: false,
            has_commands: false,
            is_retained: false,
            is_closed: false,
            time_mark_index: LogIndex(0),
        }
    }

    /// Returns whether the tail or `entries` have a command, so that a tail failover needs consent (T5).
    pub(crate) fn has_commands_with(self, entries: &[Entry]) -> bool {
        self.has_commands || entries.iter().any(|entry| entry.is_command() && entry.index != self.time_mark_index)
    }
}

/// A change of a holder's durable state. Each is atomic.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum TailWrite {
    /// Creates the tail with [`StoredTail::new`] if it is missing, and then applies [`StoredTail::apply_update`].
    Update {
        key: TailKey,
        base: LogPosition,
        commit: LogPosition,
        state: TailState,
        entries: Entries,
    },
    /// Creates the tail of `key` with `state`, and with the positions and entries of its group's tail `source_id`.
    Copy {
        key: TailKey,
        source_id: TailId,
        state: TailState,
    },
    Delete(TailKey),
}

/// Everything about a tail but its entries, which only the disk has.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StoredTail {
    /// The tail has the consecutive entries after this committed position.
    pub base: LogPosition,
    /// The highest position that the leader has reported as committed, from `base` to the last position.
    pub commit: LogPosition,
    pub state: TailState,
    /// The base has advanced. It is never lowered afterwards, which would only take the space again.
    pub is_trimmed: bool,
    last: LogPosition,
    /// The last position of each epoch before that of `last`, from `base` on.
    epoch_ends: Vec<LogPosition>,
}

impl StoredTail {
    /// Returns a tail without entries.
    pub fn new(base: LogPosition, state: TailState) -> Self {
        Self { base, commit: base, state, is_trimmed: false, last: base, epoch_ends: Vec::new() }
    }

    /// Returns the position of the last entry, or the base.
    pub fn get_last_position(&self) -> LogPosition {
        self.last
    }

    /// Returns whether any entry is a command. The others only start epochs.
    pub fn has_command_entries(&self) -> bool {
        self.last.index.0 - self.base.index.0 > self.epoch_ends.len() as u64
    }

    /// Returns the position from the base to the last one that is nearest to `index`.
    pub fn find_nearest_position(&self, index: LogIndex) -> LogPosition {
        let index = index.max(self.base.index).min(self.last.index);
        let end = self.epoch_ends.get(self.epoch_ends.partition_point(|end| end.index < index));
        LogPosition { epoch: end.unwrap_or(&self.last).epoch, index }
    }

    /// Sets `base`, `commit` and `state`, and adds `entries`. If `base` is lower than before, they lead from it to the
    /// previous base. Otherwise they follow the last position.
    ///
    /// Returns false and changes nothing if the update does not fit, which means that an earlier one is lost.
    pub fn apply_update(
        &mut self,
        base: LogPosition,
        commit: LogPosition,
        state: TailState,
        entries: &[Entry],
    ) -> bool {
        let is_backfill = base.index < self.base.index;
        let previous = if is_backfill { base } else { self.last };
        let last = match Entry::check_sequence(previous, entries) {
            Ok(end) if !is_backfill => end,
            Ok(end) if end == self.base => self.last,
            _ => return false,
        };
        if !(base.index..=last.index).contains(&commit.index) {
            return false;
        }
        let predecessors = [previous].into_iter().chain(entries.iter().map(Entry::get_position));
        let new_ends = predecessors.zip(entries).filter(|(_, entry)| !entry.is_command()).map(|(end, _)| end);
        if is_backfill {
            self.epoch_ends.splice(..0, new_ends);
        } else {
            self.epoch_ends.extend(new_ends);
        }
        if base.index > self.base.index {
            self.is_trimmed = true;
            self.epoch_ends.retain(|end| end.index >= base.index);
        }
        (self.base, self.commit, self.state, self.last) = (base, commit, state, last);
        true
    }
}
