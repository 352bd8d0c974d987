//! A leader's replication to its peer and its learner, and the commit rules (R2, R3, R9).

use bytes::Bytes;
use smallvec::smallvec;

use super::{Replica, handover::HandoverPhase, move_epochs::MovePhase, reads::ReadRounds, tail_epochs::TailWriter};
use crate::{
    Acknowledgement, Append, BootId, CommitMode, Context, Defect, Entries, Entry, EntryPayload, Epoch,
    FollowerProgress, LogIndex, LogPosition, Message, MessageBody, MonotonicTime, NodeId, Output, ProcessId, ReplicaId,
    RequestError, StopReason, StoreId, SynchronizeReply,
};

/// The state of a leader, which lasts for one term.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Leadership {
    pub mode: CommitMode,
    pub term_start_index: LogIndex,
    pub epoch_start_index: LogIndex,
    /// Set until a read of the register has shown whether a forced recovery has replaced this leader (R12).
    pub must_verify_fence: bool,
    /// The last entry that the node's record in the store covers (R9).
    recorded_index: LogIndex,
    /// The last entry of this term that names a new pair or withdraws a move, or 0. It is not sent until it is durable (R11).
    pub pair_change_index: LogIndex,
    /// The register names both replicas, and no fence of an earlier epoch can still land (R7).
    pub is_register_paired: bool,
    /// Bounds the two-copy index while the register can name one replica alone (R7).
    pub two_copy_limit: Option<LogIndex>,
    /// When the current subterm has completed or cancelled a planned move (R11).
    pub move_ended_at: Option<MonotonicTime>,
    /// When the first fence was cancelled since a fence or R7's write last succeeded.
    pub fence_cancelled_at: Option<MonotonicTime>,
    /// Set in a move epoch (R11).
    pub move_phase: Option<MovePhase>,
    /// Set in a tail epoch.
    pub tail: Option<Box<TailWriter>>,
    /// The last time mark of this term, or 0.
    pub time_mark_index: LogIndex,
    /// The current epoch only takes the holder out of the register, so that the learner can replace the peer.
    pub promotes_learner_after_fence: bool,
    /// Absent after a forced recovery.
    pub peer: Option<Follower>,
    pub learner: Option<Follower>,
    pub reads: ReadRounds,
    pub handover: Option<HandoverPhase>,
    /// The fresh paired epoch whose commit allows one attempt to create the register (R13).
    pub rebuild_epoch: Option<Epoch>,
    last_session: u64,
}

/// A replica that receives the leader's log.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Follower {
    pub replica_id: ReplicaId,
    /// The `Synchronize` message whose reply is awaited.
    pending_session: Option<u64>,
    pub progress: Option<Progress>,
}

/// What one process of a follower has reported since its last `SynchronizeReply`, and what it was sent.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Progress {
    pub boot_id: BootId,
    pub durable_index: LogIndex,
    pub next_index: LogIndex,
    sent_commit_index: LogIndex,
    sent_read_round: u64,
    pub is_verified: bool,
    pub new_store_id: Option<StoreId>,
}

impl Follower {
    pub fn new(replica_id: ReplicaId) -> Self {
        Self { replica_id, pending_session: None, progress: None }
    }

    pub fn reset_progress(&mut self, context: &mut Context) {
        self.pending_session = None;
        if self.progress.take().is_some() {
            context.outputs.push(Output::ProgressReset { follower: self.replica_id });
        }
    }
}

impl Leadership {
    pub fn new(term_start_index: LogIndex, peer: Option<ReplicaId>, two_copy_limit: Option<LogIndex>) -> Self {
        Self {
            mode: CommitMode::Paired,
            term_start_index,
            epoch_start_index: term_start_index,
            must_verify_fence: false,
            recorded_index: LogIndex(0),
            pair_change_index: LogIndex(0),
            is_register_paired: false,
            two_copy_limit,
            move_ended_at: None,
            fence_cancelled_at: None,
            move_phase: None,
            tail: None,
            time_mark_index: LogIndex(0),
            promotes_learner_after_fence: false,
            peer: peer.map(Follower::new),
            learner: None,
            reads: ReadRounds::default(),
            handover: None,
            rebuild_epoch: None,
            last_session: 0,
        }
    }

    /// Returns whether no register call or handover waits for a flush or an acknowledgement.
    pub fn is_converged(&self) -> bool {
        (self.is_register_paired || self.mode == CommitMode::Solo) && self.handover.is_none()
    }

    /// Returns the last entry that the leader of a tail epoch may send to a follower. After a revert with its memory it
    /// would write other entries at the later positions, which only the holder's checksum shows.
    pub fn get_tail_checked_index(&self) -> Option<LogIndex> {
        Some(self.tail.as_ref()?.durable_index.max(self.epoch_start_index))
    }

    /// Returns the last entry of a solo epoch whose loss the node's record (R9) or the tail (T2) would show.
    fn get_witnessed_index(&self) -> LogIndex {
        match &self.tail {
            None => self.recorded_index,
            Some(_) if self.recorded_index < self.epoch_start_index => LogIndex(0),
            Some(tail) => tail.durable_index.min(tail.probed_index),
        }
    }

    /// Returns the index of a withdrawal that `follower` must not be sent yet. The learner stays electable until the old
    /// peer has become so.
    fn find_withheld_withdrawal(&self, follower: ReplicaId) -> Option<LogIndex> {
        let is_withheld = self.move_phase == Some(MovePhase::Withdrawing { learner: Some(follower) })
            && self.get_peer_progress().is_none_or(|progress| progress.durable_index < self.epoch_start_index);
        is_withheld.then_some(self.epoch_start_index)
    }

    pub fn iterate_followers(&self) -> impl Iterator<Item = &Follower> {
        self.peer.iter().chain(&self.learner)
    }

    fn iterate_followers_mut(&mut self) -> impl Iterator<Item = &mut Follower> {
        self.peer.iter_mut().chain(&mut self.learner)
    }

    fn find_follower_mut(&mut self, replica_id: ReplicaId) -> Option<&mut Follower> {
        self.iterate_followers_mut().find(|follower| follower.replica_id == replica_id)
    }

    /// Returns the progress of `process`. Another process of the same replica has none (R10).
    pub fn find_progress_mut(&mut self, process: ProcessId) -> Option<&mut Progress> {
        let progress = self.find_follower_mut(process.replica_id)?.progress.as_mut();
        progress.filter(|progress| progress.boot_id == process.boot_id)
    }

    pub fn is_peer(&self, replica_id: ReplicaId) -> bool {
        self.peer.as_ref().is_some_and(|peer| peer.replica_id == replica_id)
    }

    pub fn get_peer_progress(&self) -> Option<&Progress> {
        self.peer.as_ref()?.progress.as_ref()
    }
}

impl Replica {
    /// Appends a command to a leader's log in any commit mode, and returns its index. Sends nothing.
    pub fn append_command(&mut self, context: &mut Context, command: Bytes) -> Result<LogIndex, RequestError> {
        if self.get_leadership()?.handover.is_some() {
            return Err(RequestError::HandoverInProgress);
        }
        let LogPosition { epoch, index: last_index } = self.log.get_last_position();
        let index = last_index.get_next();
        self.write_entries(context, smallvec![Entry { index, epoch, payload: EntryPayload::Command(command) }]);
        self.request_echo();
        Ok(index)
    }

    /// Returns the end of a solo leader's log, if it commits only after [`Self::handle_entries_recorded`] (R9).
    /// A tail epoch needs that only for its first entry, and in parallel with its fence (T2).
    pub fn get_unrecorded_position(&self) -> Option<LogPosition> {
        let leadership = self.leadership.as_ref()?;
        let position = match (&leadership.tail, leadership.mode) {
            (Some(_), _) => LogPosition { index: leadership.epoch_start_index, ..self.log.get_last_position() },
            (None, CommitMode::Solo) => self.log.get_last_position(),
            (None, _) => return None,
        };
        (position.index > leadership.recorded_index).then_some(position)
    }

    /// Reports that the store has confirmed a node record whose stamp follows the entry at `position` in the WAL.
    pub fn handle_entries_recorded(&mut self, context: &mut Context, position: LogPosition) {
        self.process_input(context, |replica, context| {
            let is_current_epoch = position.epoch == replica.get_epoch();
            if let Some(leadership) = replica.leadership.as_mut().filter(|_| is_current_epoch) {
                leadership.recorded_index = leadership.recorded_index.max(position.index);
                replica.advance_leader_commit(context);
            }
        });
    }

    /// Returns the progress of the peer or the learner, or `None` unless this replica leads and has synchronized
    /// with `follower` on the current link. Poll it after any call on a leader.
    pub fn get_follower_progress(&self, follower: ReplicaId) -> Option<FollowerProgress> {
        let leadership = self.leadership.as_ref()?;
        let progress = leadership.iterate_followers().find(|other| other.replica_id == follower)?.progress.as_ref()?;
        let is_pair_change_durable = self.disk.durable_index >= leadership.pair_change_index;
        let last_index = leadership.get_tail_checked_index().unwrap_or(self.log.get_last_index());
        let last_index = if is_pair_change_durable { last_index } else { self.disk.durable_index };
        let withheld_index = leadership.find_withheld_withdrawal(follower).or(self.find_withheld_bypass_start());
        Some(FollowerProgress {
            durable_index: progress.durable_index,
            next_index: progress.next_index,
            sendable_index: withheld_index.map_or(last_index, |index| last_index.min(index.get_previous())),
            is_verified: progress.is_verified,
            is_read_round_due: (leadership.mode == CommitMode::Paired || self.is_bypassing_peer())
                && leadership.is_peer(follower)
                && leadership.reads.is_round_due(progress.sent_read_round),
            is_commit_index_due: self.commit_index.min(progress.next_index.get_previous()) > progress.sent_commit_index,
        })
    }

    /// Builds the next `Append` for `follower`, which the caller must send. `entries` start at `next_index` and end
    /// at or before `sendable_index`. They may be empty, to carry only the commit index and the read round.
    pub fn build_append(&mut self, follower: ReplicaId, entries: Entries) -> Result<Message, RequestError> {
        self.get_leadership()?;
        let not_ready = RequestError::FollowerNotReady { replica_id: follower };
        let FollowerProgress { next_index, sendable_index, .. } =
            self.get_follower_progress(follower).ok_or(not_ready)?;
        let not_sendable = RequestError::EntriesNotSendable { next_index };
        let previous = self.log.get_position(next_index.get_previous()).ok_or(not_sendable)?;
        let last = Entry::check_sequence(previous, &entries).map_err(|_| not_sendable)?;
        if !entries.is_empty() && (last.index > sendable_index || !self.log.contains(last)) {
            return Err(not_sendable);
        }

        let leadership = self.leadership.as_mut().ok_or(RequestError::NotLeader)?;
        let read_round = leadership.reads.start_requested_round();
        let progress = leadership.find_follower_mut(follower).and_then(|follower| follower.progress.as_mut());
        let progress = progress.ok_or(not_ready)?;
        progress.next_index = last.index.get_next();
        progress.sent_commit_index = self.commit_index.min(last.index);
        progress.sent_read_round = read_round;
        let append = Append { previous, commit_index: self.commit_index, read_round, entries };
        Ok(self.build_message(MessageBody::Append(append)))
    }

    pub(super) fn get_leadership(&self) -> Result<&Leadership, RequestError> {
        self.leadership.as_deref().ok_or(RequestError::NotLeader)
    }

    /// The leader of a tail epoch also removes the entries that its holder has not confirmed. If it was reverted with its
    /// memory, others may have committed at their positions, and the next leader would compare only the positions (T2).
    pub(super) fn step_down(&mut self, context: &mut Context) {
        let Some(leadership) = &self.leadership else { return };
        let last_index = self.log.get_last_index();
        // A resignation has waited for the holder's checksum, and names the end of the log (T11).
        let is_resigning = leadership.tail.as_ref().is_some_and(|tail| tail.allows_resignation());
        let checked_index = leadership.get_tail_checked_index().filter(|_| !is_resigning);
        let last_kept_index = checked_index.unwrap_or(last_index).max(self.commit_index);
        self.add_former_tail(context, self.log.get_position(last_kept_index));
        self.leadership = None;
        self.peer_index = self.get_replicated_index();
        self.cancel_back_off();
        context.outputs.push(Output::SteppedDown);
        if last_kept_index < last_index {
            self.write_truncation(context, last_kept_index);
        }
    }

    /// Discards what a leader knows about the follower `replica_id`, and asks it where its log ends.
    pub(super) fn synchronize_follower(&mut self, context: &mut Context, replica_id: ReplicaId) {
        let Some(leadership) = &mut self.leadership else { return };
        let session = leadership.last_session + 1;
        let Some(follower) = leadership.find_follower_mut(replica_id) else { return };
        follower.reset_progress(context);
        follower.pending_session = Some(session);
        leadership.last_session = session;
        self.send_message(context, replica_id, MessageBody::Synchronize { session });
    }

    pub(super) fn reset_node_progress(&mut self, context: &mut Context, node_id: NodeId) {
        let Some(leadership) = &mut self.leadership else { return };
        for follower in leadership.iterate_followers_mut().filter(|follower| follower.replica_id.node_id == node_id) {
            follower.reset_progress(context);
        }
    }

    pub(super) fn handle_synchronize_reply(
        &mut self,
        context: &mut Context,
        sender: ProcessId,
        reply: &SynchronizeReply,
    ) {
        let follower_end = reply.uncommitted_run_ends.first().unwrap_or(&reply.commit_position);
        let is_follower_ahead =
            follower_end.epoch == self.get_epoch() && follower_end.index > self.log.get_last_index();
        if is_follower_ahead && self.get_holder().is_some() {
            return self.handle_memory_revert(context);
        }
        let common_index = self.find_common_index(reply);
        let follower = self.leadership.as_mut().and_then(|leadership| leadership.find_follower_mut(sender.replica_id));
        let Some(follower) = follower.filter(|follower| follower.pending_session == Some(reply.session)) else {
            context.report_stale_message();
            return;
        };
        follower.pending_session = None;
        let Some(common_index) = common_index else {
            return self.stop(context, StopReason::CommittedEntryConflict { index: reply.commit_position.index });
        };
        follower.progress = Some(Progress {
            boot_id: sender.boot_id,
            durable_index: common_index,
            next_index: common_index.get_next(),
            sent_commit_index: reply.commit_position.index,
            sent_read_round: 0,
            is_verified: reply.verification_nonce.is_none(),
            new_store_id: reply.new_store_id,
        });
        if let Some(nonce) = reply.verification_nonce {
            self.send_verification_target(context, sender.replica_id, nonce);
        }
        // A verified peer has lost nothing. Its common index can be lower only because this log is compacted.
        if reply.verification_nonce.is_some() && self.get_peer() == Some(sender.replica_id) {
            self.record_peer_loss(context, common_index);
        }
        self.advance_leader_commit(context);
        context.outputs.push(Output::StatusChanged);
    }

    /// Returns an index up to which the follower's log equals this one, or `None` if this log lacks an entry that
    /// the follower knows to be committed.
    fn find_common_index(&self, reply: &SynchronizeReply) -> Option<LogIndex> {
        if self.log.contradicts_committed(reply.commit_position) {
            return None;
        }
        let shared_run_end = reply.uncommitted_run_ends.iter().find_map(|follower_end| {
            let own_end = self.log.iterate_run_ends().find(|own_end| own_end.epoch == follower_end.epoch)?;
            Some(own_end.index.min(follower_end.index))
        });
        Some(shared_run_end.unwrap_or_default().max(reply.commit_position.index))
    }

    pub(super) fn handle_acknowledgement(
        &mut self,
        context: &mut Context,
        sender: ProcessId,
        acknowledgement: Acknowledgement,
    ) {
        let Acknowledgement { durable_index, read_round } = acknowledgement;
        let Some(leadership) = &mut self.leadership else {
            context.report_stale_message();
            return;
        };
        let has_started_round = leadership.reads.has_started_round(read_round);
        let Some(progress) = leadership.find_progress_mut(sender) else {
            context.report_stale_message();
            return;
        };
        // A leader's log only grows in its term, and the message is of this term.
        let last_index = self.log.get_last_index();
        if durable_index > last_index {
            self.halt(
                context,
                Defect::AcknowledgementBeyondLog { sender: sender.replica_id, durable_index, last_index },
            );
            return;
        }
        if !has_started_round {
            self.halt(context, Defect::ReadRoundNotStarted { sender: sender.replica_id, read_round });
            return;
        }
        progress.durable_index = progress.durable_index.max(durable_index);
        if progress.next_index <= progress.durable_index {
            progress.next_index = progress.durable_index.get_next();
            context.outputs.push(Output::ProgressReset { follower: sender.replica_id });
        }
        let is_round_new = leadership.is_peer(sender.replica_id) && leadership.reads.confirm_round(read_round);
        if is_round_new {
            self.record_echo(read_round);
        }
        self.advance_leader_commit(context);
        if is_round_new {
            context.outputs.push(Output::ReadsConfirmed);
        }
    }

    /// Commits what is durable on the replication set, if that includes the first entry of the current epoch.
    pub(super) fn advance_leader_commit(&mut self, context: &mut Context) {
        let Some(leadership) = &self.leadership else { return };
        let acknowledged_index = leadership.get_peer_progress().map(|progress| progress.durable_index);
        let replicated_index = match leadership.mode {
            CommitMode::Paired => self.disk.durable_index.min(acknowledged_index.unwrap_or_default()),
            CommitMode::Solo if leadership.must_verify_fence => LogIndex(0),
            CommitMode::Solo => self.disk.durable_index.min(leadership.get_witnessed_index()),
            CommitMode::Fencing | CommitMode::Moving => LogIndex(0),
        };
        let is_committable = replicated_index >= leadership.epoch_start_index;
        let is_first_commit_of_term = is_committable && self.commit_index < leadership.term_start_index;
        let commit_index = if is_committable { replicated_index } else { self.commit_index };
        self.update_indexes(context, commit_index, acknowledged_index.unwrap_or(self.peer_index));
        if is_first_commit_of_term {
            context.outputs.push(Output::ReadsConfirmed);
        }
    }
}
