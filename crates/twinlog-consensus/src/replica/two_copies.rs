//! Which committed entries a leader reports as having two copies (R7).
//!
//! A replica that the register names alone is elected without its peer, also on a disk that has lost every entry after
//! the start of the register's epoch (R10.2). So later entries survive the loss of either disk only once no register
//! can name one replica alone.

use super::Replica;
use crate::{CommitMode, Context, Epoch, EpochRun, LogIndex, MonotonicTime, Output, ReplicationSet, Verification};

/// Whether a leader reports new entries with two copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum TwoCopyStatus {
    Available,
    /// Entries commit on both replicas, and have two copies once R7's write has succeeded.
    AwaitingRegister {
        /// When the subterm has completed or cancelled a planned move.
        move_ended_at: Option<MonotonicTime>,
        /// When the first fence was cancelled since a fence or R7's write last succeeded.
        fence_cancelled_at: Option<MonotonicTime>,
    },
    /// The replica does not lead a paired subterm.
    Unavailable,
}

impl Replica {
    /// Returns the index up to which committed entries are known to be durable on both replicas.
    /// It decreases when the peer turns out to have lost entries.
    pub fn get_replicated_index(&self) -> LogIndex {
        self.peer_index.min(self.commit_index)
    }

    /// Returns the index up to which committed entries survive the loss or the rollback of either disk.
    pub fn get_two_copy_index(&self) -> LogIndex {
        let limit = self.leadership.as_ref().and_then(|leadership| leadership.two_copy_limit);
        self.get_replicated_index().min(limit.unwrap_or(self.commit_index))
    }

    /// Returns whether new entries get two copies.
    pub fn get_two_copy_status(&self) -> TwoCopyStatus {
        match self.leadership.as_ref().filter(|leadership| leadership.mode == CommitMode::Paired) {
            None => TwoCopyStatus::Unavailable,
            Some(leadership) if leadership.two_copy_limit.is_none() => TwoCopyStatus::Available,
            Some(leadership) => TwoCopyStatus::AwaitingRegister {
                move_ended_at: leadership.move_ended_at,
                fence_cancelled_at: leadership.fence_cancelled_at,
            },
        }
    }

    /// Returns whether the replica follows the leader of a paired epoch, while the register may still name one replica alone.
    pub fn follows_unrecorded_rejoin(&self) -> bool {
        let Some(run) = self.get_last_run().filter(|run| !run.start.is_solo && !run.is_unfenced()) else {
            return false;
        };
        (run.epoch.term, run.start.store_id) == (self.hard_state.term, self.config.store_id)
            && self.get_peer().is_some_and(|peer| self.get_leader() == Some(peer))
            && self.witness.get_last_register().is_none_or(|register| register.last_epoch < run.epoch)
    }

    /// Makes such a follower take the next step of R7's write, which its leader may be unable to send. Until that write, an
    /// old copy of a replica that the register names alone would be elected without the pair's entries.
    pub fn record_rejoin(&mut self, context: &mut Context) {
        self.process_input(context, |replica, context| {
            let Some(run) = replica.get_last_run().filter(|_| replica.follows_unrecorded_rejoin()) else { return };
            if replica.commit_index < run.first_index || replica.hard_state.verification != Verification::Verified {
                return;
            }
            let (epoch, both) = (run.epoch, ReplicationSet::Both(run.start.pair));
            match replica.witness.get_current_register().map(|register| register.record_epoch(epoch, both, None)) {
                None => replica.read_register(context, true),
                Some(Some(updated)) => replica.write_register(context, updated, true),
                Some(None) => {}
            }
        });
    }

    /// Returns the `peer_index` that the log and the hard state prove after a restart.
    pub(super) fn read_logged_peer_index(&self) -> LogIndex {
        let logged_index = match self.get_last_run() {
            Some(run) if run.is_unfenced() || (!run.start.is_solo && self.commit_index >= run.first_index) => {
                self.commit_index
            }
            Some(run) => run.start.two_copy_index,
            None => LogIndex(0),
        };
        match self.hard_state.peer_loss {
            // The start of a later epoch has the lowered index.
            Some((epoch, index)) if epoch >= self.log.get_last_position().epoch => logged_index.min(index),
            _ => logged_index,
        }
    }

    /// Reports that the peer has failed and is being replaced, so that its disk may be lost. Until it synchronizes again, no
    /// entry counts as having two copies, and only a tail of the whole log protects any.
    pub fn presume_peer_lost(&mut self, context: &mut Context) {
        let Some(peer) = self.get_peer() else { return };
        self.process_input(context, |replica, context| {
            replica.reset_node_progress(context, peer.node_id);
            replica.forget_peer_log(context);
        });
    }

    pub(super) fn forget_peer_log(&mut self, context: &mut Context) {
        // A follower outputs no index, since it may be installing a snapshot.
        if self.is_leader() {
            self.update_indexes(context, self.commit_index, LogIndex(0));
        } else {
            self.peer_index = LogIndex(0);
        }
        self.record_peer_loss(context, LogIndex(0));
    }

    /// Saves that the peer holds the log only up to `peer_index`, if a restart would assume more.
    pub(super) fn record_peer_loss(&mut self, context: &mut Context, peer_index: LogIndex) {
        if peer_index < self.read_logged_peer_index() {
            self.save_peer_limit(context, self.log.get_last_position().epoch, peer_index);
        }
    }

    /// Saves that a restart may assume no more than `peer_index` until the log has an epoch after `last_epoch`.
    pub(super) fn save_peer_limit(&mut self, context: &mut Context, last_epoch: Epoch, peer_index: LogIndex) {
        let last_epoch = self.hard_state.peer_loss.map_or(last_epoch, |(epoch, _)| epoch.max(last_epoch));
        if self.hard_state.peer_loss.replace((last_epoch, peer_index)) != self.hard_state.peer_loss {
            self.save_hard_state(context);
        }
    }

    /// Returns the `two_copy_limit` of a new leader. The log determines it, so a pair needs no witness to resume.
    pub(super) fn read_logged_two_copy_limit(&self) -> Option<LogIndex> {
        match self.get_last_run() {
            Some(run) => (!run.is_unfenced()).then_some(run.start.two_copy_index),
            // A new group's register names the pair, and that of a forced recovery one replica.
            None => self.get_peer().is_none().then_some(LogIndex(0)),
        }
    }

    /// Sets a leader's `two_copy_limit`, and reports a change of the two-copy index.
    pub(super) fn set_two_copy_limit(&mut self, context: &mut Context, limit: Option<LogIndex>) {
        let previous_index = self.get_two_copy_index();
        if let Some(leadership) = &mut self.leadership {
            leadership.two_copy_limit = limit;
        }
        if self.get_two_copy_index() != previous_index {
            self.report_indexes(context);
        }
    }

    pub(super) fn report_indexes(&self, context: &mut Context) {
        context.outputs.push(Output::Committed {
            commit_index: self.commit_index,
            replicated_index: self.get_replicated_index(),
            two_copy_index: self.get_two_copy_index(),
        });
    }

    fn get_last_run(&self) -> Option<&EpochRun> {
        self.log.get_runs().last().filter(|run| run.start.generation == self.hard_state.generation)
    }
}
