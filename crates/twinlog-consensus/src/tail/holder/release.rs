//! The release of a closed tail (T7).
//!
//! A candidate that has read the unreleased tail can be elected on that evidence, while a pair commits without the
//! witness. So only the holder process that has seen every close accepts the request, and only if no process outside that pair
//! has read the tail.

use super::{Holder, HolderContext, PendingReply, Tail};
use crate::{
    Entries, LogIndex, ProcessId, TailAcknowledgement, TailKey, TailRelease, TailState, TailWrite, Verification,
};

/// What remains of the session of a tail that this process has closed.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct EndedSession {
    leader: ProcessId,
    /// The running checksum up to the last entry.
    checksum: u64,
    pub final_acknowledgement: TailAcknowledgement,
    readers: Readers,
}

/// The processes that have asked for a closed tail, besides its leader if the holder knows that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Readers {
    None,
    One(ProcessId),
    Several,
}

impl Readers {
    fn include_only(self, process: ProcessId) -> bool {
        [Self::None, Self::One(process)].contains(&self)
    }

    fn add_reader(&mut self, reader: ProcessId) {
        *self = if self.include_only(reader) { Self::One(reader) } else { Self::Several };
    }
}

impl EndedSession {
    pub fn new(leader: ProcessId, checksum: u64, final_acknowledgement: TailAcknowledgement) -> Self {
        Self { leader, checksum, final_acknowledgement, readers: Readers::None }
    }
}

impl Holder {
    /// Closes the tail of `key` at the request of `reader`.
    pub(super) fn close_tail_for_reader(&mut self, context: &mut HolderContext, key: TailKey, reader: ProcessId) {
        if self.may_create_tail(key, self.boot_id) {
            self.missing_tail_readers.insert(key.group_id, (key.tail_id, Readers::None));
        }
        self.close_tail(context, key);
        if let Some(session) = self.tails.get_mut(&key).and_then(|tail| tail.ended_session.as_mut()) {
            if reader != session.leader {
                session.readers.add_reader(reader);
            }
        } else if let Some((tail_id, readers)) = self.missing_tail_readers.get_mut(&key.group_id)
            && *tail_id == key.tail_id
        {
            readers.add_reader(reader);
        }
    }

    pub(super) fn handle_release(
        &mut self,
        context: &mut HolderContext,
        sender: ProcessId,
        key: TailKey,
        release: TailRelease,
    ) {
        let peer = ProcessId { replica_id: release.peer_replica_id, boot_id: release.peer_boot_id };
        let may_be_lost =
            self.disk_verification == Verification::RolledBack || self.corrupt_group_ids.contains(&key.group_id);
        if may_be_lost && !self.tails.contains_key(&key) {
            return;
        }
        // Any other missing tail would support a restored survivor, so the release creates it.
        let readers = self.missing_tail_readers.get(&key.group_id).filter(|(tail_id, _)| *tail_id == key.tail_id);
        let was_read_by_pair = release.holder_boot_id == self.boot_id
            && readers.is_some_and(|(_, readers)| readers.include_only(sender) || readers.include_only(peer));
        if was_read_by_pair {
            self.missing_tail_readers.remove(&key.group_id);
        }
        if was_read_by_pair || self.may_create_tail(key, release.holder_boot_id) {
            self.tails.insert(key, Tail::open(sender, release.base, 0, &[], LogIndex(0)));
        }
        if self.get_tail(key).is_some_and(|tail| tail.leader == Some(sender)) {
            self.end_session(context, key);
        }
        let Some(Tail { stored, ended_session: Some(session), .. }) = self.tails.get_mut(&key) else { return };
        let is_verified = stored.state.verification == Verification::Verified;
        if session.leader != sender || !session.readers.include_only(peer) || !is_verified {
            return;
        }
        let state = TailState { is_released: true, is_closed: true, ..stored.state };
        stored.state = state;
        let write = TailWrite::Update { key, base: stored.base, commit: stored.commit, state, entries: Entries::new() };
        let last_index = stored.get_last_position().index;
        let reply = PendingReply::Release { recipient: sender, last_index, checksum: session.checksum };
        self.writes.start_write(context, write, Some((key, reply)));
    }
}
