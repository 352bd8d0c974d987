//! Restarts, and disks that may have come back old (R10).

use super::Replica;
use crate::{
    Ballot, Context, DiskCheckResult, Entries, Entry, Epoch, Generation, HardState, LogIndex, LogPosition, LogSummary,
    MessageBody, Output, ProcessId, Register, ReplicaConfig, ReplicaId, ReplicationSet, Verification,
};

/// Invalidates the verification targets in flight (R10.4). It is large, so that the sum is no other process's boot ID
/// even where those are consecutive numbers.
const DISTRUST_NONCE_STEP: u64 = 1 << 48;

/// A `VerificationTarget` with this nonce asks for a read of the register (R7). Earlier releases ignore the request.
const REGISTER_CHECK_NONCE: u64 = u64::MAX;

/// What storage recovered for one replica. All of it must be durable.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RecoveredState {
    pub hard_state: HardState,
    pub log: LogSummary,
    /// Any index that is known to be committed, such as the applied index.
    pub commit_index: LogIndex,
    /// `Verified` if the restart marker matched the disk. `RolledBack` if the marker was ahead of the disk, the operator
    /// said so, or entries were lost to corruption. Otherwise `Unverified`.
    pub disk_verification: Verification,
}

impl Replica {
    /// Restores a replica after a process start (R10).
    ///
    /// If `disk_verification` is not `Verified`, the replica outputs a hard state that says so. The restart marker
    /// must not vouch for the disk until that write is durable for every replica of the node.
    pub fn recover(context: &mut Context, config: ReplicaConfig, state: RecoveredState) -> Self {
        let mut replica = Self::new(config, config.process_id.boot_id.0, state.hard_state, state.log);

        replica.commit_index = state.commit_index.clamp(replica.commit_index, replica.log.get_last_index());
        replica.peer_index = replica.read_logged_peer_index();
        if state.disk_verification > replica.hard_state.verification {
            replica.hard_state.verification = state.disk_verification;
            replica.save_hard_state(context);
        }
        // Corruption can destroy the record of a term, and keep the entries of that term.
        replica.adopt_term(context, replica.log.get_last_position().epoch.term);
        replica.run_enabled_actions(context);
        replica
    }

    /// Makes a running replica act as if it had restarted on a disk with this `verdict` (R17).
    ///
    /// A displaced disk lacks only what an old copy of it did, and that copy cannot have continued a solo epoch. So a
    /// replica whose log ends in one is merely unverified, and a lone survivor returns by R10.2. But if the replica has
    /// entered a later term, it may have elected its peer, with which the copy can have committed without
    /// a change of the register.
    pub fn invalidate_disk(&mut self, context: &mut Context, verdict: DiskCheckResult) {
        self.process_input(context, |replica, context| {
            let ends_solo = replica.log.get_last_epoch_start().is_some_and(|start| start.is_solo);
            let is_in_last_term = replica.hard_state.term == replica.log.get_last_position().epoch.term;
            let verification = match verdict {
                DiskCheckResult::Displaced if ends_solo && is_in_last_term => Verification::Unverified,
                DiskCheckResult::Displaced | DiskCheckResult::RolledBack => Verification::RolledBack,
            };
            // A held reply to this leader has the former nonce, and a learner has no peer that it would tell.
            replica.witness.deferred_sender = replica.following.leader.or(replica.witness.deferred_sender);
            replica.suspend(context);
            replica.nonce = replica.nonce.wrapping_add(DISTRUST_NONCE_STEP);
            replica.witness.forget_store();
            replica.witness.has_read_register = false;
            replica.hard_state.verification = replica.hard_state.verification.max(verification);
            replica.save_hard_state(context);
        });
    }

    /// Returns whether [`Self::restore_entries`] accepts entries: the replica is rolled back, and no leader is
    /// resynchronizing it. A leader that has failed or reconnected does not count until it synchronizes again.
    pub fn can_restore_entries(&self) -> bool {
        self.hard_state.verification == Verification::RolledBack
            && self.get_leader().is_none()
            && !self.is_suspended()
            && !self.disk.is_installing_snapshot()
    }

    /// Appends `entries`, which follow the last entry of this log in some log of `generation`, as uncommitted (R10).
    /// The replica stays old, so they count only if a forced recovery keeps it. Returns false if it refuses them.
    pub fn restore_entries(&mut self, context: &mut Context, generation: Generation, entries: Entries) -> bool {
        let Ok(last) = Entry::check_sequence(self.log.get_last_position(), &entries) else { return false };
        let is_accepted = self.can_restore_entries() && generation == self.hard_state.generation;
        if is_accepted {
            self.process_input(context, |replica, context| {
                replica.adopt_term(context, last.epoch.term);
                replica.write_entries(context, entries);
            });
        }
        is_accepted
    }

    /// Removes the last entry, which a lost truncation had removed, unless it is committed or the replica cannot
    /// restore entries (R10). Returns whether it did.
    pub fn restore_truncation(&mut self, context: &mut Context) -> bool {
        let last_index = self.log.get_last_index();
        let is_accepted = self.can_restore_entries() && last_index > self.commit_index;
        if is_accepted {
            self.process_input(context, |replica, context| {
                replica.write_truncation(context, last_index.get_previous());
                replica.request_synchronization(context);
            });
        }
        is_accepted
    }

    /// R10.1: an unverified replica reads the register before it does anything else.
    pub(super) fn must_read_register(&self) -> bool {
        self.hard_state.verification != Verification::Verified && !self.witness.has_read_register
    }

    /// R10.1, for a valid register whose term the replica has adopted.
    pub(super) fn apply_restart_rules(&mut self, context: &mut Context, register: &Register, had_valid_register: bool) {
        let is_first_read = self.must_read_register();
        self.witness.has_read_register = true;
        let has_lost_solo_epoch = register.replication_set == ReplicationSet::Alone(self.get_replica_id())
            && self.log.get_last_position().epoch < register.last_epoch;
        if has_lost_solo_epoch && self.hard_state.verification == Verification::Unverified {
            self.hard_state.verification = Verification::RolledBack;
            self.campaign = None;
            self.save_hard_state(context);
        }
        if is_first_read {
            self.hard_state.ballot = Ballot::Withheld;
            self.save_hard_state(context);
        } else if had_valid_register || self.hard_state.verification != Verification::Unverified {
            return;
        }
        // Without a valid register the replica has neither granted nor used a vote (R10.3), so both sides ask again.
        let peer = self.get_peer();
        let deferred_sender = self.witness.deferred_sender.take().filter(|sender| Some(*sender) != peer);
        for recipient in peer.into_iter().chain(deferred_sender) {
            self.send_message(context, recipient, MessageBody::NotLeading);
        }
        self.request_peer_vote(context);
    }

    /// R10.3: an unverified replica helps to elect only a winner that the register admits. No replica helps one whose
    /// log ends before the epoch of a register that it has seen, because only an old disk would give the other vote.
    pub(super) fn may_support_winner(&self, winner: ReplicaId, last_epoch: Epoch) -> bool {
        let newest_rank = self.get_newest_rank().filter(|rank| rank.generation == self.hard_state.generation);
        if newest_rank.is_some_and(|rank| last_epoch < rank.last_epoch) {
            return false;
        }
        self.hard_state.verification == Verification::Verified
            || self.witness.get_last_register().is_some_and(|register| register.admits_candidate(winner, last_epoch))
    }

    pub(super) fn is_qualified_for_peer_vote(&self) -> bool {
        let register = self.witness.get_last_register();
        // The terms of a candidate that its tail rules out would void each witness vote of its peer.
        let is_electable = |register| self.is_admitted_by(register) && !self.has_found_tail_old(register);
        let is_admitted = || register.map_or(self.owns_former_tails(), is_electable);
        self.may_support_winner(self.get_replica_id(), self.log.get_last_position().epoch)
            && (!self.needs_witness_vote() || is_admitted())
            && self.hard_state.verification != Verification::RolledBack
    }

    /// R10.4. The target is the last index, because a late acknowledgement of an earlier process may still commit
    /// any entry up to it.
    pub(super) fn send_verification_target(&mut self, context: &mut Context, follower: ReplicaId, nonce: u64) {
        let position = self.log.get_last_position();
        self.send_message(context, follower, MessageBody::VerificationTarget { nonce, position });
    }

    /// Makes a leader ask `follower` to read the register, where a copy of this leader would have left a later term (R7).
    pub fn request_register_check(&mut self, context: &mut Context, follower: ReplicaId) {
        // The message would replace the held target of an unverified follower.
        if self.get_follower_progress(follower).is_some_and(|progress| progress.is_verified) {
            self.send_verification_target(context, follower, REGISTER_CHECK_NONCE);
        }
    }

    pub(super) fn handle_verification_target(
        &mut self,
        context: &mut Context,
        leader: ReplicaId,
        nonce: u64,
        position: LogPosition,
    ) {
        if nonce == REGISTER_CHECK_NONCE {
            self.read_register(context, false);
        } else if self.hard_state.verification == Verification::Verified {
            self.send_message(context, leader, MessageBody::Verified);
        } else if nonce == self.nonce {
            self.following.verification_target = Some(position);
        }
    }

    pub(super) fn advance_verification(&mut self, context: &mut Context) {
        let (Some(target), Some(leader)) = (self.following.verification_target, self.following.leader) else { return };
        if self.disk.durable_index >= target.index && self.is_entry_present(target) {
            self.following.verification_target = None;
            self.mark_verified(context);
            self.retry_refused_witness_vote();
            self.send_message(context, leader, MessageBody::Verified);
        }
    }

    pub(super) fn mark_verified(&mut self, context: &mut Context) {
        if self.hard_state.verification != Verification::Verified {
            self.hard_state.verification = Verification::Verified;
            self.save_hard_state(context);
        }
    }

    pub(super) fn handle_verified(&mut self, context: &mut Context, sender: ProcessId) {
        if let Some(progress) = self.leadership.as_mut().and_then(|leadership| leadership.find_progress_mut(sender)) {
            progress.is_verified = true;
            context.outputs.push(Output::StatusChanged);
        }
    }
}
