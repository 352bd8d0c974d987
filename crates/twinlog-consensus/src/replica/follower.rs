//! Receiving a leader's log, as a follower or as a learner.

use super::Replica;
use crate::{
    Acknowledgement, Append, Context, Defect, Entry, LogIndex, LogPosition, MessageBody, Output, ReplicaId, StopReason,
    SynchronizeReply, Verification,
};

/// Bounds the size of a `SynchronizeReply`. Beyond it the leader resends entries from the commit index.
const MAX_REPORTED_RUN_COUNT: usize = 16;

/// What a follower has learned in its current term.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Following {
    /// The leader of the term, which receives the acknowledgements.
    pub leader: Option<ReplicaId>,
    /// `leader` has sent `Synchronize`, and nothing since suggests that it has stopped leading. No other message
    /// confirms it, because only the reply to this one is certain to be corrected by a replica that does not lead.
    pub is_leader_confirmed: bool,
    /// The log is known to equal the leader's up to this index.
    pub matched_index: LogIndex,
    pub verification_target: Option<LogPosition>,
    session: u64,
    leader_commit_index: LogIndex,
    read_round: u64,
    last_acknowledgement: Acknowledgement,
    /// Suppresses further requests while the rest of a rejected pipeline arrives.
    has_requested_synchronization: bool,
}

impl Following {
    pub fn unconfirm_leader(&mut self, replica_id: ReplicaId) {
        self.is_leader_confirmed &= self.leader != Some(replica_id);
    }
}

impl Replica {
    /// Records a message from the leader of the current term.
    pub(super) fn follow_leader(&mut self, leader: ReplicaId, is_term_new: bool) {
        self.following.leader = Some(leader);
        let is_learner = !self.is_member();
        self.campaign.take_if(|campaign| is_term_new || is_learner || !campaign.is_replacing_failed_leader());
    }

    /// Returns whether `append` comes from the known leader, continues the log and starts no epoch.
    pub(super) fn is_routine_append(&self, sender: ReplicaId, append: &Append) -> bool {
        self.get_leader() == Some(sender)
            && append.previous == self.log.get_last_position()
            && append.entries.last().is_none_or(|entry| entry.epoch == append.previous.epoch)
    }

    pub(super) fn handle_synchronize(&mut self, context: &mut Context, leader: ReplicaId, session: u64) {
        // This reply may replace a held one, so it must also answer any later request that overtook this one.
        self.following.session = self.following.session.max(session);
        self.following.is_leader_confirmed = true;
        self.following.read_round = 0;
        self.following.last_acknowledgement = Acknowledgement::default();
        self.following.has_requested_synchronization = false;
        let uncommitted_run_ends = self.log.iterate_run_ends().take_while(|end| end.index > self.commit_index);
        let reply = SynchronizeReply {
            session: self.following.session,
            commit_position: self.log.get_position(self.commit_index).unwrap_or_default(),
            uncommitted_run_ends: uncommitted_run_ends.take(MAX_REPORTED_RUN_COUNT).collect(),
            verification_nonce: (self.hard_state.verification != Verification::Verified).then_some(self.nonce),
            new_store_id: self.get_new_store_id(),
        };
        self.send_message(context, leader, MessageBody::SynchronizeReply(Box::new(reply)));
    }

    pub(super) fn handle_append(&mut self, context: &mut Context, append: Append) {
        let Append { previous, commit_index, read_round, mut entries } = append;
        let last = match self.check_entries(previous, &entries) {
            Ok(last) => last,
            Err(defect) => {
                self.halt(context, defect);
                return;
            }
        };
        if self.disk.is_installing_snapshot() {
            context.report_stale_message();
            return;
        }
        if !self.is_entry_present(previous) {
            return self.reject_entry(context, previous);
        }
        let present_count = entries.iter().take_while(|entry| self.is_entry_present(entry.get_position())).count();
        let first_new = entries.get(present_count).map(Entry::get_position);
        if let Some(first_new) = first_new {
            let predecessor = entries[..present_count].last().map_or(previous, Entry::get_position);
            if first_new.index <= self.commit_index || !self.log.contains(predecessor) {
                return self.reject_entry(context, first_new);
            }
            if last.epoch != predecessor.epoch {
                self.retry_refused_witness_vote();
            }
            entries.drain(..present_count);
            self.replace_entries_after(context, predecessor.index, entries);
        } else if present_count > 0 {
            // The leader resends entries only if it has missed their acknowledgement.
            self.following.last_acknowledgement = Acknowledgement::default();
        }

        let following = &mut self.following;
        following.matched_index = following.matched_index.max(last.index);
        following.leader_commit_index = following.leader_commit_index.max(commit_index);
        following.read_round = following.read_round.max(read_round);
        self.advance_follower_commit(context);
        // After a write, the read round rides on the acknowledgement of the flush. A bypassed peer's flush is too slow (B2).
        let is_round_new = read_round > self.following.last_acknowledgement.read_round;
        if first_new.is_none() || (is_round_new && self.find_bypass_tail().is_some()) {
            self.send_acknowledgement(context);
        }
    }

    /// Returns the last position of `entries`, unless no leader of the current term can have sent them.
    fn check_entries(&self, previous: LogPosition, entries: &[Entry]) -> Result<LogPosition, Defect> {
        let last = Entry::check_sequence(previous, entries).map_err(Defect::EntriesOutOfSequence)?;
        let leader_term = self.hard_state.term;
        if last.epoch.term > leader_term {
            return Err(Defect::EntryOfLaterTerm { leader_term, entry_term: last.epoch.term });
        }
        Ok(last)
    }

    /// Returns whether the log holds the leader's entry at `position`. Compacted entries are committed, so it does.
    pub(super) fn is_entry_present(&self, position: LogPosition) -> bool {
        self.log.contains(position) || position.index < self.log.get_compacted_index()
    }

    /// Handles a leader's entry that does not fit the log. A committed entry is never replaced (R10).
    fn reject_entry(&mut self, context: &mut Context, position: LogPosition) {
        if position.index <= self.commit_index {
            self.stop(context, StopReason::CommittedEntryConflict { index: position.index });
            context.outputs.push(Output::StatusChanged);
        } else if !self.following.has_requested_synchronization {
            self.request_synchronization(context);
        }
    }

    pub(super) fn request_synchronization(&mut self, context: &mut Context) {
        if let Some(leader) = self.following.leader {
            self.following.has_requested_synchronization = true;
            self.send_message(context, leader, MessageBody::NotLeading);
        }
    }

    fn get_durable_matched_index(&self) -> LogIndex {
        self.following.matched_index.min(self.disk.durable_index)
    }

    pub(super) fn advance_follower_commit(&mut self, context: &mut Context) {
        let commit_index = self.following.leader_commit_index.min(self.get_durable_matched_index());
        if commit_index > self.commit_index {
            self.update_indexes(context, commit_index, commit_index);
        }
    }

    /// Reports the durable prefix (R7) and the read round (R8), if the leader has not been told them yet.
    pub(super) fn send_acknowledgement(&mut self, context: &mut Context) {
        let Some(leader) = self.following.leader else { return };
        let acknowledgement =
            Acknowledgement { durable_index: self.get_durable_matched_index(), read_round: self.following.read_round };
        if acknowledgement != self.following.last_acknowledgement && self.disk.is_hard_state_durable() {
            self.following.last_acknowledgement = acknowledgement;
            let message = self.build_message(MessageBody::Acknowledge(acknowledgement));
            context.outputs.push(Output::Send { recipient: leader, message });
        }
    }
}
