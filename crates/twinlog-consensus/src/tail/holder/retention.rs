//! When a holder may drop entries (T8).
//!
//! Credits and replies rely on the entries of a *retained* tail. It is never trimmed, and outlives its epoch until the
//! peer or a later retained tail has them. For lack of space it only stops growing. A forced recovery can give up the
//! entries of any tail, so one of an earlier generation stays until a leader finds them in its log.

use super::{Holder, HolderContext, Tail, TailInfo};
use crate::{
    Entries, GroupId, LogIndex, LogPosition, Register, StoredTail, TailId, TailKey, TailReply, TailReplyBody,
    TailState, TailWrite,
};

/// How much of their budget the tails of a holder take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum TailSpace {
    #[default]
    Available,
    /// The rest is reserved for the tails that are already retained. The others get no backfill, and are trimmed.
    Low,
    /// An append with entries closes a retained tail.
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

    /// Deletes the tails of `group_id` that precede `register` and protect nothing. `register` is any value that the node's
    /// current store has returned. A pair can have lost entries, so only a leader can give up the other tails.
    pub fn delete_outdated_tails(&mut self, context: &mut HolderContext, group_id: GroupId, register: &Register) {
        self.delete_tails_before(context, TailKey { group_id, tail_id: TailId::from_register(register) }, false);
    }

    /// Returns the query for each tail before `end`, which a register has reached. Send them to that register's replicas.
    pub fn build_deletion_queries(&self, end: TailKey) -> impl Iterator<Item = TailReply> {
        self.iterate_tails_before(end).map(|tail| TailReply {
            tail_id: tail.key.tail_id,
            body: TailReplyBody::DeletionQuery { last: tail.stored.get_last_position() },
        })
    }

    /// Deletes the tails that the one of `key` replaces. A commit of its epoch proves its fence. The peer's log does not
    /// replace the start of an earlier tail, because it can have lost ranges there.
    pub(super) fn delete_covered_tails(&mut self, context: &mut HolderContext, key: TailKey) {
        if let Some(Tail { stored, .. }) = self.tails.get(&key)
            && stored.commit.epoch == key.tail_id.epoch
        {
            let is_covered = |tail: TailInfo| {
                tail.key.tail_id.generation < key.tail_id.generation || tail.stored.base.index >= stored.base.index
            };
            let includes_retained = stored.state.is_retained && self.iterate_tails_before(key).all(is_covered);
            self.delete_tails_before(context, key, includes_retained);
        }
    }

    /// Deletes tails before `end`, which no register can name any more.
    pub(super) fn delete_tails_before(&mut self, context: &mut HolderContext, end: TailKey, includes_retained: bool) {
        let is_obsolete = |tail: &TailInfo| {
            if tail.key.tail_id.generation < end.tail_id.generation {
                !tail.stored.has_command_entries()
            } else {
                includes_retained || !tail.stored.state.is_retained
            }
        };
        for key in self.iterate_tails_before(end).filter(is_obsolete).map(|tail| tail.key).collect::<Vec<_>>() {
            self.delete_tail(context, key);
        }
    }

    /// Returns the tails of the group of `end` that precede it.
    pub fn iterate_tails_before(&self, end: TailKey) -> impl Iterator<Item = TailInfo<'_>> {
        let start = TailKey { tail_id: TailId::default(), ..end };
        self.tails.range(start..end).map(|(key, tail)| tail.get_info(*key))
    }

    /// Deletes the tail of `key`, whatever it has.
    pub fn delete_tail(&mut self, context: &mut HolderContext, key: TailKey) {
        self.end_session(context, key);
        if self.tails.remove(&key).is_some() {
            self.writes.start_write(context, TailWrite::Delete(key), None);
        }
    }
}
