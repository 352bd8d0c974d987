//! A planned move that survives the failure of any one node or of the witness (R11), from format version 4.
//!
//! The old pair, and the learner with the witness, are quorums that do not intersect. So while the register can name
//! either pair, the logs of the old pair end in a *move epoch*. Nothing commits in one, and only the witness elects a
//! replica whose log ends in one.

use super::Replica;
use crate::{CommitMode, Context, Pair, Register, ReplicaId, ReplicationSet};

/// What the leader of a move epoch waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum MovePhase {
    /// The first entry of the epoch is not yet durable on all three replicas.
    Replicating { learner: ReplicaId },
    /// The write that names the leader and `learner` may have been sent.
    Proposed { learner: ReplicaId },
    /// That write belongs to an earlier epoch. A write of this epoch makes it void, and so does this epoch in the log of `learner`.
    Withdrawing { learner: Option<ReplicaId> },
}

impl Replica {
    /// Returns whether the log ends in a move epoch.
    pub fn is_in_move_epoch(&self) -> bool {
        let start = self.log.get_last_epoch_start();
        start.is_some_and(|start| start.is_move && start.generation == self.hard_state.generation)
    }

    /// Returns whether a planned move waits for flushes, and has not called the witness yet.
    pub fn is_replicating_move_epoch(&self) -> bool {
        matches!(self.get_move_phase(), Some(MovePhase::Replicating { .. }))
    }

    pub(super) fn get_move_phase(&self) -> Option<MovePhase> {
        self.leadership.as_ref()?.move_phase
    }

    /// Determines whether the next subterm is a move epoch.
    pub(super) fn set_move_phase(&mut self, phase: Option<MovePhase>) {
        if let Some(leadership) = &mut self.leadership {
            leadership.move_phase = phase;
        }
    }

    /// Gives up the move. The leader continues in `next_mode`, `Paired` or `Fencing`, as soon as the witness cannot
    /// elect the learner.
    pub(super) fn withdraw_move(&mut self, context: &mut Context, next_mode: CommitMode) {
        let Some(leadership) = &mut self.leadership else { return };
        let waiting_mode = if next_mode == CommitMode::Paired { CommitMode::Moving } else { next_mode };
        match leadership.move_phase {
            Some(MovePhase::Replicating { .. }) => {
                leadership.move_phase = None;
                self.start_subterm(context, next_mode);
            }
            Some(MovePhase::Proposed { learner }) => {
                leadership.move_phase = Some(MovePhase::Withdrawing { learner: Some(learner) });
                // If this disk has stalled, the learner must stay electable.
                leadership.pair_change_index = self.log.get_last_index().get_next();
                self.start_subterm(context, waiting_mode);
            }
            Some(MovePhase::Withdrawing { .. }) => leadership.mode = waiting_mode,
            None => {}
        }
    }

    /// Takes the next step of a leader in a move epoch.
    pub(super) fn advance_move_epoch(&mut self, context: &mut Context, phase: MovePhase) {
        match phase {
            MovePhase::Replicating { learner } => {
                // The old peer needs the epoch too, or it would elect the leader on an old disk without the witness.
                if self.get_peer().into_iter().chain([learner]).all(|follower| self.is_epoch_shared_with(follower)) {
                    self.set_move_phase(Some(MovePhase::Proposed { learner }));
                    self.propose_pair(context, learner);
                }
            }
            MovePhase::Proposed { learner } => self.propose_pair(context, learner),
            MovePhase::Withdrawing { learner }
                if learner.is_some_and(|learner| self.is_epoch_shared_with(learner)) || self.is_old_pair_restored() =>
            {
                let Some(leadership) = &mut self.leadership else { return };
                let mode = if leadership.mode == CommitMode::Moving { CommitMode::Paired } else { leadership.mode };
                leadership.move_phase = None;
                self.start_subterm(context, mode);
            }
            MovePhase::Withdrawing { .. } if self.get_commit_mode() == Some(CommitMode::Moving) => {
                self.restore_old_pair(context)
            }
            MovePhase::Withdrawing { .. } => self.advance_fence(context),
        }
    }

    /// Names the old pair once both have the epoch. A fence or an earlier write would exclude the healthy old peer.
    fn restore_old_pair(&mut self, context: &mut Context) {
        let Some((pair, peer)) = self.get_pair().zip(self.get_peer()) else { return };
        match self.witness.get_current_register() {
            Some(register) if register.last_epoch < self.get_epoch() => {
                if self.is_epoch_shared_with(peer) {
                    self.write_replication_set(context, ReplicationSet::Both(pair), false);
                }
            }
            // This reads the register, or accepts the fence that a rebuild of the store has written (R13).
            _ => self.advance_fence(context),
        }
    }

    fn is_old_pair_restored(&self) -> bool {
        self.witness.get_current_register().zip(self.get_pair()).is_some_and(|(register, pair)| {
            (register.last_epoch, register.replication_set) == (self.get_epoch(), ReplicationSet::Both(pair))
        })
    }

    /// Returns whether the first entry of the leader's epoch is durable here and on `follower`.
    pub(super) fn is_epoch_shared_with(&self, follower: ReplicaId) -> bool {
        self.leadership.as_ref().zip(self.get_follower_progress(follower)).is_some_and(|(leadership, progress)| {
            progress.durable_index.min(self.disk.durable_index) >= leadership.epoch_start_index
        })
    }

    fn propose_pair(&mut self, context: &mut Context, learner: ReplicaId) {
        let both = ReplicationSet::Both(Pair::new(self.get_replica_id(), learner));
        match self.witness.get_current_register() {
            None => self.read_register(context, false),
            Some(register) if (register.last_epoch, register.replication_set) == (self.get_epoch(), both) => {
                self.complete_move(context);
            }
            Some(_) => self.write_replication_set(context, both, false),
        }
    }

    /// R5's admission test for this replica. The register must name a learner in the last epoch of its log, because a
    /// later one withdraws the move. That later epoch admits the old peer: it shows that the new pair has committed nothing.
    pub(super) fn is_admitted_by(&self, register: &Register) -> bool {
        let last_epoch = self.log.get_last_position().epoch;
        register.admits_candidate(self.get_replica_id(), last_epoch)
            && (self.is_member() || register.last_epoch == last_epoch || !self.is_in_move_epoch())
    }

    /// Returns the leader of the move epoch that `register` holds, if it holds one. For R7 and R10.2 that value counts as
    /// a fence of that replica, because the learner's log may not let it vote yet. The old pair of a withdrawal does not count.
    pub fn find_move_leader(&self, register: &Register) -> Option<ReplicaId> {
        let run = self.log.get_runs().iter().rfind(|run| run.epoch <= register.last_epoch)?;
        let mut members =
            run.start.pair.get_members().into_iter().filter(|member| register.replication_set.contains(*member));
        let leader = members.next().filter(|leader| members.all(|member| member == *leader));
        leader.filter(|_| run.epoch == register.last_epoch && run.start.is_move)
    }
}
