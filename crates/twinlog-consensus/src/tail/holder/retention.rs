//! When a holder may drop entries (T8).
//!
//! Credits and replies rely on the entries of a *retained* tail. It is never trimmed, and outlives its epoch until the
//! peer or a later retained tail has them. For lack of space it only stops growing.

use super::{Holder, HolderContext, Tail};
use crate::{
    Entries, GroupId, LogIndex, LogPosition, Register, ReplicationSet, StoredTail, TailId, TailKey, TailState,
    TailWrite,
};

/// How much of their budget the tails of a holder take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum TailSpace {
    #[default]
    Available,
    /// The rest is reserved for the tails that are already retained. The others get no backfill, and are trimmed.
    Low,
    /// An append with entries seals a retained tail.
    Exhausted,
}

impl HolderContext<'_> {
    pub(super) fn has_backfill_space(&self) -> bool {
        (self.get_tail_space)() == TailSpace::Available
    }

    pub(super) fn can_extend_tail(&self, stored: &StoredTail) -> bool {
        self.has_space && !(stored.state.is_retained && (self.get_tail_space)() == TailSpace::Exhausted)
    }

    pub(super) fn can_start_retention(&self, state: TailState, base: LogPosition, peer_index: LogIndex) -> bool {
        !state.is_retained && base.index <= peer_index && self.has_backfill_space()
    }
}

impl Holder {
    /// Advances the base of the tail of `key` to its commit position, and returns whether it has. It skips a retained
    /// tail, and one without a running leader, which may have the only copy of acknowledged writes.
    pub fn trim_tail(&mut self, context: &mut HolderContext, key: TailKey) -> bool {
        let Some(Tail { stored, session: Some(session), .. }) = self.tails.get(&key) else { return false };
        let (base, state) = (stored.commit, stored.state);
        let is_trimmable = !state.is_retained && stored.base < base && (context.is_leader_healthy)(session.leader);
        if is_trimmable {
            self.update_tail(context, key, base, state, Entries::new());
        }
        is_trimmable
    }

    /// Deletes the tails of `group_id` that are no longer needed. `register` is any value that the node's current store
    /// has returned.
    pub fn handle_register(&mut self, context: &mut HolderContext, group_id: GroupId, register: &Register) {
        let is_paired = matches!(register.replication_set, ReplicationSet::Both(_));
        self.delete_tails_before(context, TailKey { group_id, tail_id: TailId::from_register(register) }, is_paired);
    }

    /// Deletes the tails that the one of `key` replaces. A commit of its epoch proves its fence.
    pub(super) fn delete_covered_tails(&mut self, context: &mut HolderContext, key: TailKey) {
        if let Some(Tail { stored, .. }) = self.tails.get(&key)
            && stored.commit.epoch == key.tail_id.epoch
        {
            self.delete_tails_before(context, key, stored.state.is_retained);
        }
    }

    /// No register can name a tail before `end` any more. One of an earlier generation continues no log.
    pub(super) fn delete_tails_before(&mut self, context: &mut HolderContext, end: TailKey, includes_retained: bool) {
        let start = TailKey { tail_id: TailId::default(), ..end };
        let is_obsolete = |(key, tail): &(&TailKey, &Tail)| {
            includes_retained || !tail.stored.state.is_retained || key.tail_id.generation < end.tail_id.generation
        };
        for key in self.tails.range(start..end).filter(is_obsolete).map(|(key, _)| *key).collect::<Vec<_>>() {
            self.end_session(context, key);
            self.tails.remove(&key);
            self.writes.start_write(context, TailWrite::Delete(key), None);
        }
    }
}
