//! Subterms (R1), the fence (R3) and the rejoin (R7).

use smallvec::smallvec;

use super::{Replica, leader::Leadership, move_epochs::MovePhase, tail_epochs::TailWriter};
use crate::{
    CommitMode, Context, Entry, EntryPayload, Epoch, EpochStart, Output, Pair, ProcessId, ReplicaId, ReplicationSet,
    RequestError, Subterm, TailBinding,
};

impl Replica {
    /// Makes a leader start a solo subterm and fence its peer (R3). Idempotent, and ignored by other roles. Call it
    /// when the peer has failed, and when the peer of a paired subterm turns out not to be nearly caught up (R1).
    pub fn fence_peer(&mut self, context: &mut Context) {
        self.process_input(context, Self::start_fence);
    }

    /// Starts a paired subterm with `follower`, which the caller has found nearly caught up. Idempotent.
    ///
    /// For the peer this is R7. It works in `Fencing` mode too, and cancels a move. For the learner this is R11: in
    /// `Solo` mode the learner replaces the peer at once. In `Paired` mode the leader first reads the register, unless
    /// it has just done so. It then goes through `Moving`, and returns to its old peer if the witness fails. It is refused in `Fencing` mode, and while R7's write is due.
    ///
    /// In a tail epoch the paired subterm starts later by itself: for the peer once the holder has released the tail (T7),
    /// and for the learner after a fence without a holder.
    pub fn pair_with(&mut self, context: &mut Context, follower: ReplicaId) -> Result<(), RequestError> {
        let leadership = self.get_leadership()?;
        let is_peer = leadership.is_peer(follower);
        if is_peer && leadership.mode == CommitMode::Paired {
            return Ok(());
        }
        self.process_input(context, |replica, context| {
            if !is_peer {
                return replica.start_replacement(context, follower);
            }
            replica.get_follower_progress(follower).ok_or(RequestError::FollowerNotReady { replica_id: follower })?;
            if replica.is_in_move_epoch() {
                replica.withdraw_move(context, CommitMode::Paired);
                return Ok(());
            }
            replica.start_rejoin(context, follower)
        })
    }

    /// Starts subterm 0 of a term that the replica has just won (R1). It is a move epoch if the log ends in one (R11).
    pub(super) fn become_leader(&mut self, context: &mut Context) {
        self.campaign = None;
        self.mark_verified(context);
        // Only the register tells an elected learner its peer.
        let named_peer = self.witness.get_last_register().filter(|_| !self.is_member());
        let named_peer =
            named_peer.and_then(|register| register.replication_set.to_pair().get_peer(self.get_replica_id()));
        let peer = self.get_peer().or(named_peer);
        let leadership = Leadership::new(self.log.get_last_index().get_next(), peer, self.read_logged_two_copy_limit());
        self.leadership = Some(Box::new(leadership));
        context.outputs.push(Output::BecameLeader);
        if self.is_in_move_epoch() {
            self.set_move_phase(Some(MovePhase::Withdrawing { learner: None }));
            self.start_subterm(context, CommitMode::Fencing);
        } else if !self.are_former_tails_released() {
            // A paired epoch would commit entries that the tail in the register lacks (T5).
            self.start_subterm(context, CommitMode::Fencing);
        } else {
            self.start_subterm(context, CommitMode::Paired);
        }
        if let Some(peer) = peer {
            self.synchronize_follower(context, peer);
        }
    }

    pub(super) fn start_fence(&mut self, context: &mut Context) {
        let is_bypassing = self.is_bypassing_peer();
        let Some(leadership) = &mut self.leadership else { return };
        match leadership.mode {
            CommitMode::Paired => self.start_subterm(context, CommitMode::Fencing),
            CommitMode::Moving => self.withdraw_move(context, CommitMode::Fencing),
            // A peer that has left must not take over without consent (B4).
            _ if is_bypassing => self.start_subterm(context, CommitMode::Fencing),
            CommitMode::Fencing | CommitMode::Solo => {}
        }
    }

    /// Appends the first entry of the next epoch, which names the leader's current peer (R1).
    ///
    /// The mode changes before that entry can be sent, so reads stop relying on an earlier fence in time (R8).
    pub(super) fn start_subterm(&mut self, context: &mut Context, mode: CommitMode) {
        let holder = context.holder.filter(|_| mode == CommitMode::Fencing && self.get_move_phase().is_none());
        self.start_subterm_with_holder(context, mode, holder, false);
    }

    pub(super) fn start_subterm_with_holder(
        &mut self,
        context: &mut Context,
        mode: CommitMode,
        holder: Option<ProcessId>,
        is_bypass: bool,
    ) {
        let bypassed_peer = self.get_peer().filter(|_| is_bypass);
        let follows_tail_epoch = mode != CommitMode::Paired && self.is_tail_bound();
        self.record_epoch_end(context, mode);
        let replica_id = self.get_replica_id();
        let two_copy_index = self.get_two_copy_index();
        let commit = self.log.get_position(self.commit_index).unwrap_or_default();
        let Some(leadership) = &mut self.leadership else { return };
        let term = self.hard_state.term;
        let last = self.log.get_last_position();
        let subterm = if last.epoch.term == term { Subterm(last.epoch.subterm.0 + 1) } else { Subterm(0) };
        let index = last.index.get_next();
        leadership.move_ended_at = (leadership.mode == CommitMode::Moving).then_some(context.now);
        let first_cancelled_at = leadership.two_copy_limit.and(leadership.fence_cancelled_at);
        let is_cancelled = (leadership.mode, mode) == (CommitMode::Fencing, CommitMode::Paired);
        leadership.fence_cancelled_at = first_cancelled_at.or(is_cancelled.then_some(context.now));
        leadership.mode = mode;
        leadership.epoch_start_index = index;
        leadership.is_register_paired = false;
        leadership.must_verify_fence = false;
        leadership.handover = None;
        leadership.tail = holder.map(|holder| Box::new(TailWriter::new(holder, commit, bypassed_peer.is_some())));
        leadership.promotes_learner_after_fence = false;
        if mode != CommitMode::Paired {
            leadership.two_copy_limit.get_or_insert(index);
        }
        let start = EpochStart {
            pair: Pair::new(replica_id, leadership.peer.as_ref().map_or(replica_id, |peer| peer.replica_id)),
            is_solo: mode != CommitMode::Paired,
            is_move: leadership.move_phase.is_some(),
            tail: match (holder, bypassed_peer) {
                (Some(holder), Some(peer)) => TailBinding::Bypass { holder: holder.replica_id, peer },
                (Some(holder), None) => TailBinding::Holder(holder.replica_id),
                (None, _) if follows_tail_epoch => TailBinding::Inherited,
                (None, _) => TailBinding::Unbound,
            },
            generation: self.hard_state.generation,
            store_id: self.config.store_id,
            two_copy_index: if leadership.two_copy_limit.is_some() { two_copy_index } else { index },
        };
        let entry = Entry { index, epoch: Epoch { term, subterm }, payload: EntryPayload::EpochStart(Box::new(start)) };
        self.write_entries(context, smallvec![entry]);
        self.request_echo();
        self.cancel_back_off();
        if mode == CommitMode::Paired {
            // Rounds that the peer confirmed while the fence was pending count from now on.
            context.outputs.push(Output::ReadsConfirmed);
        }
    }

    /// Makes the register call that the leader's subterm needs next, if any.
    pub(super) fn advance_subterm(&mut self, context: &mut Context) {
        let Some(leadership) = &self.leadership else { return };
        if let Some(phase) = leadership.move_phase {
            return self.advance_move_epoch(context, phase);
        }
        match leadership.mode {
            CommitMode::Fencing | CommitMode::Moving => self.advance_fence(context),
            CommitMode::Paired if !leadership.is_register_paired => {
                self.advance_register_rebuild(context);
                self.advance_rejoin(context);
            }
            CommitMode::Solo if leadership.must_verify_fence => self.read_register(context, false),
            CommitMode::Paired | CommitMode::Solo => {}
        }
    }

    /// R3. The fence has succeeded once the store has returned or accepted this epoch's own value (R4).
    pub(super) fn advance_fence(&mut self, context: &mut Context) {
        let Some(&Leadership { epoch_start_index, .. }) = self.leadership.as_deref() else { return };
        let alone = ReplicationSet::Alone(self.get_replica_id());
        let Some(register) = self.witness.get_current_register() else {
            return self.read_register(context, false);
        };
        if register.last_epoch == self.get_epoch() && register.replication_set == alone {
            self.complete_fence(context);
        } else if register.last_epoch == self.get_epoch() && self.is_tail_bound() {
            // A rebuild of the store has named the peer in this epoch (R13), and this leader cannot pair without a fence.
            self.start_subterm(context, CommitMode::Fencing);
        } else if self.disk.durable_index >= epoch_start_index && !self.is_bypass_unknown_to_peer() {
            self.write_replication_set(context, alone, false);
        }
    }

    fn complete_fence(&mut self, context: &mut Context) {
        let Some(leadership) = &mut self.leadership else { return };
        let is_move_epoch = leadership.move_phase.take().is_some();
        if leadership.mode == CommitMode::Moving {
            return self.complete_move(context);
        }
        if is_move_epoch {
            return self.start_subterm(context, CommitMode::Fencing);
        }
        (leadership.mode, leadership.fence_cancelled_at) = (CommitMode::Solo, None);
        let promotes_learner = std::mem::take(&mut leadership.promotes_learner_after_fence);
        let epoch_start_index = leadership.epoch_start_index;
        self.clear_former_tails();
        if promotes_learner && self.is_learner_ready() {
            return self.promote_learner_after_tail(context);
        }
        self.set_two_copy_limit(context, Some(epoch_start_index));
        self.advance_leader_commit(context);
        context.outputs.push(Output::ReadsConfirmed);
    }

    /// The last step of R7. Its first read also caches the version that a later fence needs.
    fn advance_rejoin(&mut self, context: &mut Context) {
        let Some(&Leadership { two_copy_limit, move_ended_at, .. }) = self.leadership.as_deref() else { return };
        if !self.witness.is_observation_current {
            return self.read_register(context, move_ended_at.is_none());
        }
        let Some(register) = self.witness.get_current_register() else { return };
        let Some(both) = self.get_pair().map(ReplicationSet::Both).filter(|_| self.is_epoch_committed()) else {
            return;
        };
        // The fence of a later solo epoch may still be in flight, and only a write invalidates its expected version.
        if register.replication_set != both
            || self.log.may_have_solo_epoch_after(register.last_epoch)
            || self.find_move_leader(register).is_some()
        {
            self.write_replication_set(context, both, move_ended_at.is_none());
        } else if two_copy_limit.is_some() {
            // The new subterm tells every later leader that the register names the pair.
            self.set_two_copy_limit(context, None);
            self.start_subterm(context, CommitMode::Paired);
        } else if let Some(leadership) = &mut self.leadership {
            leadership.is_register_paired = true;
        }
    }

    pub(super) fn is_epoch_committed(&self) -> bool {
        self.leadership.as_ref().is_some_and(|leadership| self.commit_index >= leadership.epoch_start_index)
    }

    /// Writes the current epoch and `replication_set` under R3's condition.
    pub(super) fn write_replication_set(
        &mut self,
        context: &mut Context,
        replication_set: ReplicationSet,
        is_background: bool,
    ) {
        let Some(register) = self.witness.get_current_register() else { return };
        let holder = self.get_tail_binding().get_holder();
        if let Some(updated) = register.record_epoch(self.get_epoch(), replication_set, holder) {
            self.write_register(context, updated, is_background);
        }
    }
}
