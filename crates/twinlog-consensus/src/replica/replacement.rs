//! Learners, and the replacement of the peer (R11).

use std::time::Duration;

use super::{Replica, leader::Follower, move_epochs::MovePhase};
use crate::{
    CommitMode, Context, Generation, HardState, LogSummary, ReplicaConfig, ReplicaId, RequestError, Verification,
};

const MAX_READING_AGE_FOR_MOVE: Duration = Duration::from_millis(200);

impl Replica {
    /// Creates an empty replica of an existing group, on a `Synchronize` message of `generation` (pass that message
    /// to it next). `nonce` must be random. Outputs its first hard state. It is old until a leader verifies it, so
    /// this is safe also if the log or the current pair already names its replica ID.
    pub fn new_learner(context: &mut Context, config: ReplicaConfig, generation: Generation, nonce: u64) -> Self {
        let mut replica =
            Self::new(config, nonce, HardState::new(generation, Verification::RolledBack), LogSummary::default());
        replica.save_hard_state(context);
        replica.run_enabled_actions(context);
        replica
    }

    /// Sets or removes the leader's one learner (R11). Idempotent. The setting ends with the leadership.
    pub fn set_learner(&mut self, context: &mut Context, learner: Option<ReplicaId>) -> Result<(), RequestError> {
        self.get_leadership()?;
        if learner == self.get_learner() {
            return Ok(());
        }
        if let Some(replica_id) = learner.filter(|learner| self.get_pair().is_some_and(|pair| pair.contains(*learner)))
        {
            return Err(RequestError::AlreadyMember { replica_id });
        }
        self.process_input(context, |replica, context| {
            replica.cancel_move(context);
            if let Some(leadership) = &mut replica.leadership {
                if let Some(previous_learner) = &mut leadership.learner {
                    previous_learner.reset_progress(context);
                }
                leadership.learner = learner.map(Follower::new);
            }
            if let Some(learner) = learner {
                replica.synchronize_follower(context, learner);
            }
        });
        Ok(())
    }

    /// Like [`Self::pair_with`], for the learner only.
    pub fn replace_peer(&mut self, context: &mut Context, learner: ReplicaId) -> Result<(), RequestError> {
        self.process_input(context, |replica, context| replica.start_replacement(context, learner))
    }

    pub(super) fn start_replacement(&mut self, context: &mut Context, learner: ReplicaId) -> Result<(), RequestError> {
        if self.get_learner() != Some(learner) || !self.is_learner_ready() {
            return Err(RequestError::FollowerNotReady { replica_id: learner });
        }
        let leadership = self.get_leadership()?;
        match leadership.mode {
            CommitMode::Solo if leadership.tail.is_some() => self.fence_for_replacement(context),
            CommitMode::Solo => self.promote_learner(context),
            CommitMode::Paired if leadership.is_register_paired => self.start_move(context, learner),
            // After a failed attempt, R7's write shows that the witness is back before commits are held again.
            CommitMode::Paired => return Err(RequestError::NotPaired { group_state: self.get_group_state() }),
            CommitMode::Moving => {}
            CommitMode::Fencing => return Err(RequestError::FenceInProgress),
        }
        Ok(())
    }

    /// Ends the `Moving` mode once the register excludes the old peer.
    pub(super) fn complete_move(&mut self, context: &mut Context) {
        if self.is_learner_ready() { self.promote_learner(context) } else { self.cancel_move(context) }
    }

    /// Returns from the `Moving` mode to the old peer, which has kept receiving the log.
    pub(super) fn cancel_move(&mut self, context: &mut Context) {
        match self.get_commit_mode() {
            Some(CommitMode::Moving) if self.get_move_phase().is_some() => {
                self.withdraw_move(context, CommitMode::Paired)
            }
            // The fence of the move epoch has just succeeded.
            Some(CommitMode::Moving) => self.start_subterm(context, CommitMode::Paired),
            _ => {}
        }
    }

    /// Starts the fence of a planned move if the store has just answered, and otherwise reads the register. A fence that
    /// stays unanswered would cost the healthy pair its two copies (R7).
    fn start_move(&mut self, context: &mut Context, learner: ReplicaId) {
        let is_recent = context.now.duration_since(self.witness.observed_at) <= MAX_READING_AGE_FOR_MOVE;
        if is_recent && self.witness.get_last_register().is_some() {
            self.set_move_phase(Some(MovePhase::Replicating { learner }));
            self.start_subterm(context, CommitMode::Moving);
        } else {
            self.read_register(context, true);
        }
    }

    /// Fences without a holder. A release would not do: the old peer's vote could then elect a rolled-back survivor.
    fn fence_for_replacement(&mut self, context: &mut Context) {
        if self.witness.get_last_register().is_none() {
            // A leader that has lost its register still commits, and would then wait for the fence for ever (R13).
            return self.read_register(context, true);
        }
        self.start_subterm_with_holder(context, CommitMode::Fencing, None, false);
        if let Some(leadership) = &mut self.leadership {
            leadership.promotes_learner_after_fence = true;
        }
    }

    /// Promotes the learner, and holds the replies until R7's write as a planned move does, since no tail covers them.
    pub(super) fn promote_learner_after_tail(&mut self, context: &mut Context) {
        self.promote_learner(context);
        if let Some(leadership) = &mut self.leadership {
            leadership.move_ended_at = Some(context.now);
        }
    }

    pub(super) fn is_learner_ready(&self) -> bool {
        let progress = self.get_learner().and_then(|learner| self.get_follower_progress(learner));
        progress.is_some_and(|progress| progress.is_verified)
    }

    /// Starts a paired subterm with the learner. The register of the current epoch must exclude the old peer.
    fn promote_learner(&mut self, context: &mut Context) {
        let Some(leadership) = &mut self.leadership else { return };
        if let Some(previous_peer) = &mut leadership.peer {
            previous_peer.reset_progress(context);
        }
        leadership.peer = leadership.learner.take();
        leadership.reads.discard_confirmations();
        leadership.move_phase = None;
        leadership.pair_change_index = self.log.get_last_index().get_next();
        let peer_index = leadership.get_peer_progress().map(|progress| progress.durable_index).unwrap_or_default();
        self.update_indexes(context, self.commit_index, peer_index);
        self.start_subterm(context, CommitMode::Paired);
    }
}
