//! A candidate closes the tail that the register names, appends its entries (T4), and is judged by it (T5).

use super::Replica;
use crate::{
    ClosedTail, Context, Entries, Entry, LogIndex, LogPosition, Output, Register, ReplicaId, ReplicationSet,
    RequestError, TailCheck, TailCheckResult, TailId, TailLocation, TailRequest, TailRequestBody, TailState,
    Verification,
};

/// What a replica does with a tail without an operator. With either, a rolled-back survivor restores its log from an
/// intact tail, and its peer takes over if the tail has no command.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum TailUse {
    #[default]
    Repair,
    /// The peer also takes over from a tail with commands.
    TailFailover,
}

/// The recovery from the tail that the last register names. It lasts as long as the campaign or the forced recovery.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct TailRecovery {
    scope: RecoveryScope,
    phase: RecoveryPhase,
    /// The log equals the tail up to this index, which the holder knows to be committed.
    commit_index: LogIndex,
}

/// What a phase refers to. The recovery starts again if any of it changes from outside.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct RecoveryScope {
    tail_id: TailId,
    holder: ReplicaId,
    log_end: LogPosition,
    purpose: RecoveryPurpose,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum RecoveryPurpose {
    /// The survivor and the kept replica of a forced recovery append whatever the tail has.
    Repair,
    /// The peer appends only a tail that elects it.
    TailFailover { may_take_commands: bool },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum RecoveryPhase {
    /// The holder has been asked for the entries after `after_index`. `has_read_failed` if it could not read them last time.
    Fetching { after_index: LogIndex, has_read_failed: bool },
    /// The holder has failed.
    Skipped,
    /// The replica cannot or may not append the tail.
    Stopped(TailCheckResult),
    /// The log ends at or after the end of the closed tail.
    Appended(TailState, TailCheckResult),
}

impl Replica {
    /// Sets what the replica may do with a tail. Call it before any other input.
    pub fn set_tail_use(&mut self, tail_use: TailUse) {
        self.tail_use = tail_use;
    }

    /// Gives an operator's consent to a tail failover from the tail that the replica checks now.
    pub fn allow_tail_failover(&mut self, context: &mut Context) -> Result<(), RequestError> {
        let tail_id = self.tail_recovery.as_ref().ok_or(RequestError::NoTail)?.scope.tail_id;
        self.process_input(context, |replica, _| replica.failover_tail_id = Some(Box::new(tail_id)));
        Ok(())
    }

    /// Makes a refused candidate read its register again, since the survivor may have changed its holder (T6).
    pub fn repeat_tail_check(&mut self, context: &mut Context) {
        self.process_input(context, |replica, _| replica.resume_refused_witness_vote());
    }

    /// Returns what a candidate knows of the tail that its register names.
    pub fn get_tail_check(&self) -> Option<TailCheck> {
        let recovery = self.tail_recovery.as_ref()?;
        let result = match recovery.phase {
            RecoveryPhase::Fetching { has_read_failed: true, .. } => Some(TailCheckResult::Unreadable),
            RecoveryPhase::Fetching { .. } | RecoveryPhase::Skipped => None,
            RecoveryPhase::Stopped(result) | RecoveryPhase::Appended(_, result) => Some(result),
        };
        Some(TailCheck { holder: recovery.scope.holder, result })
    }

    /// Returns the last committed index among the entries that the current recovery has appended from its tail, or 0.
    pub fn get_tail_commit_index(&self) -> LogIndex {
        self.tail_recovery.as_ref().map_or(LogIndex(0), |recovery| recovery.commit_index)
    }

    /// Returns the holder whose reply to a close the replica awaits. Each change outputs `StatusChanged`.
    pub fn get_awaited_holder(&self) -> Option<ReplicaId> {
        let recovery = self.tail_recovery.as_ref()?;
        matches!(recovery.phase, RecoveryPhase::Fetching { .. }).then_some(recovery.scope.holder)
    }

    /// Reports that the awaited holder has failed. Only a forced recovery goes on without its tail: a candidate may be a
    /// copy of the survivor, which the holder does not answer while it is connected to the original.
    /// A listed retained tail has protected writes and is never skipped, so the recovery times out without it.
    pub fn handle_holder_failure(&mut self, context: &mut Context) {
        let may_skip = self.recovery_generation.is_some() && self.recovery_tails.is_empty();
        if self.get_awaited_holder().is_some() && may_skip {
            self.process_input(context, |replica, context| {
                replica.enter_recovery_phase(context, RecoveryPhase::Skipped)
            });
        }
    }

    /// Starts, restarts or ends the recovery, as the register, the log and the replica's role require.
    pub(super) fn advance_tail_recovery(&mut self, context: &mut Context) {
        let scope = self.find_recovery_scope();
        if scope != self.tail_recovery.as_ref().map(|recovery| recovery.scope) {
            let phase = RecoveryPhase::Fetching { after_index: self.commit_index, has_read_failed: false };
            self.tail_recovery = scope.map(|scope| Box::new(TailRecovery { scope, phase, commit_index: LogIndex(0) }));
            self.request_tail_close(context);
            context.outputs.push(Output::StatusChanged);
        }
        // Uncommitted entries stay in memory, and a tail can be far larger than that.
        let Some(&TailRecovery { commit_index, .. }) = self.tail_recovery.as_deref() else { return };
        let commit_index = commit_index.min(self.disk.durable_index);
        // The limit on the peer's index must survive any crash that this commit index survives.
        if commit_index > self.commit_index && self.disk.is_hard_state_durable() {
            self.update_indexes(context, commit_index, self.peer_index);
        }
    }

    pub(super) fn request_tail_close(&self, context: &mut Context) {
        if let Some(&TailRecovery { scope, phase: RecoveryPhase::Fetching { after_index, .. }, .. }) =
            self.tail_recovery.as_deref()
        {
            let body =
                TailRequestBody::Close { after_index, is_tail_failover: scope.purpose != RecoveryPurpose::Repair };
            let request = Box::new(TailRequest { tail_id: scope.tail_id, body });
            context.outputs.push(Output::SendToHolder { holder: scope.holder, request });
        }
    }

    /// A close is permanent, so a reply holds whichever process it answers.
    pub(super) fn handle_closed_tail(
        &mut self,
        context: &mut Context,
        sender: ReplicaId,
        tail_id: TailId,
        closed: ClosedTail,
    ) {
        let Some(&TailRecovery { scope, phase: RecoveryPhase::Fetching { after_index, .. }, .. }) =
            self.tail_recovery.as_deref()
        else {
            return context.report_stale_message();
        };
        let is_expected = (scope.tail_id, scope.holder) == (tail_id, sender)
            && (closed.is_tail_failover || scope.purpose == RecoveryPurpose::Repair)
            && (closed.after_index == after_index || scope.log_end >= closed.last);
        match Entry::check_sequence(closed.previous, &closed.entries) {
            Ok(received_end) if is_expected => {
                let phase = self.append_tail_part(context, scope, closed, received_end);
                self.enter_recovery_phase(context, phase);
            }
            _ => context.report_stale_message(),
        }
    }

    /// Appends the new entries of `closed`, which end at `received_end`, if the replica may. Returns the next phase.
    fn append_tail_part(
        &mut self,
        context: &mut Context,
        scope: RecoveryScope,
        closed: ClosedTail,
        received_end: LogPosition,
    ) -> RecoveryPhase {
        let result = self.check_closed_tail(scope.tail_id, &closed);
        let ClosedTail { after_index, state, commit, last, previous, mut entries, .. } = closed;
        let mut predecessor = scope.log_end;
        if scope.log_end >= last {
            entries = Entries::new();
        } else if entries.is_empty() && previous < last {
            return RecoveryPhase::Fetching { after_index, has_read_failed: true };
        } else {
            let present_count = entries.iter().take_while(|entry| self.is_entry_present(entry.get_position())).count();
            predecessor = entries.drain(..present_count).next_back().map_or(previous, |entry| entry.get_position());
            let is_continued =
                self.is_entry_present(predecessor) && (entries.is_empty() || predecessor.index >= self.commit_index);
            if !is_continued || received_end.index <= after_index {
                if self.is_survivor() {
                    self.mark_rolled_back(context);
                }
                return RecoveryPhase::Stopped(result.max(TailCheckResult::Gap));
            }
        }
        if let RecoveryPurpose::TailFailover { may_take_commands } = scope.purpose {
            // The state covers the entries of the tail's own epoch.
            let earlier_count = entries.partition_point(|entry| entry.epoch < scope.tail_id.epoch);
            let has_commands = state.has_commands_with(&entries[..earlier_count]);
            if result != TailCheckResult::Complete || (has_commands && !may_take_commands) {
                return RecoveryPhase::Stopped(result);
            }
        }
        if !entries.is_empty() {
            // A forced recovery has not adopted the register's term.
            self.adopt_term(context, received_end.epoch.term);
            // After a restart, a committed entry of a paired epoch would count as being on both replicas.
            self.save_peer_limit(context, scope.tail_id.epoch.max(scope.log_end.epoch), self.peer_index);
            self.replace_entries_after(context, predecessor.index, entries);
            self.extend_former_log_end(scope.log_end);
            if let Some(recovery) = &mut self.tail_recovery {
                recovery.commit_index = commit.index.min(received_end.index);
            }
        }
        if self.log.get_last_position() < last {
            RecoveryPhase::Fetching { after_index: received_end.index, has_read_failed: false }
        } else {
            RecoveryPhase::Appended(state, result)
        }
    }

    /// Returns whether the tail has every committed entry after its base, or else why it may not.
    fn check_closed_tail(&self, tail_id: TailId, closed: &ClosedTail) -> TailCheckResult {
        // A restored leader can pair without a release, and the fence that it has forgotten can land afterwards. Once the
        // epoch has committed, the register and the node's record show such a restore.
        let is_verified = self.hard_state.verification == Verification::Verified;
        let may_lack_paired_commits = closed.commit.epoch < tail_id.epoch && !is_verified;
        match closed.state.verification {
            Verification::RolledBack => TailCheckResult::RolledBack,
            _ if closed.last.max(self.log.get_last_position()).epoch < tail_id.epoch => TailCheckResult::Missing,
            Verification::Unverified => TailCheckResult::Unverified,
            // A verified peer would have flushed any paired epoch that has committed since the release (B4).
            Verification::Verified if closed.state.is_released && !(is_verified && self.is_bypassed_in(tail_id)) => {
                TailCheckResult::Released
            }
            Verification::Verified if may_lack_paired_commits => TailCheckResult::Uncommitted,
            Verification::Verified => TailCheckResult::Complete,
        }
    }

    /// Returns whether an intact tail shows that this log has every committed entry.
    pub(super) fn is_proven_by_tail(&self, register: &Register) -> bool {
        self.find_appended_tail(register).is_some_and(|(_, result)| result == TailCheckResult::Complete)
    }

    /// Returns whether the holder, if `register` names one, supports an unverified survivor as a peer's vote would.
    pub(super) fn is_supported_by_holder(&self, register: &Register) -> bool {
        // A paired epoch follows an unreleased tail only if a restored leader has forgotten its fence.
        let mut later_runs = self.log.get_runs().iter().rev().take_while(|run| run.epoch > register.last_epoch);
        let is_intact = |(state, result): (TailState, _)| !state.is_released && result != TailCheckResult::RolledBack;
        register.holder.is_none()
            || self.has_resigned_in(register)
            || (self.find_appended_tail(register).is_some_and(is_intact) && later_runs.all(|run| run.start.is_solo))
    }

    /// Returns whether the tail that `register` names, or would name (B5), may have committed entries after the end of this log.
    pub(super) fn may_lack_tail_entries(&self, register: &Register) -> bool {
        if let Some(tail) = self.find_unregistered_tail(register) {
            return self.find_appended_tail_by_id(tail.tail_id).is_none();
        }
        self.is_judged_by_tail(register)
            && self.find_appended_tail(register).is_none_or(|(_, result)| result == TailCheckResult::RolledBack)
    }

    /// Returns whether the holder has answered this campaign that the tail which `register` names is old.
    pub(super) fn has_found_tail_old(&self, register: &Register) -> bool {
        self.is_judged_by_tail(register)
            && self.find_appended_tail(register).is_some_and(|(_, result)| result == TailCheckResult::RolledBack)
    }

    /// Returns whether the replica is verified, and no tail can contradict that. A restart marker may be a copy too.
    pub(super) fn is_verified_without_tail(&self, register: &Register) -> bool {
        self.hard_state.verification == Verification::Verified && !self.is_judged_by_tail(register)
    }

    /// Returns whether `register` names a tail, the log has no later epoch, and nothing else shows that it has that tail.
    fn is_judged_by_tail(&self, register: &Register) -> bool {
        let last_epoch = self.log.get_last_position().epoch;
        let has_released =
            last_epoch == register.last_epoch && self.owns_former_tails() && self.are_former_tails_released();
        register.holder.is_some()
            && last_epoch <= register.last_epoch
            && !self.has_resigned_in(register)
            && !has_released
    }

    /// Returns the last register, if it names a tail of this generation. That can elect even a rolled-back replica.
    pub(super) fn get_tail_register(&self) -> Option<&Register> {
        let register = self.witness.get_last_register()?;
        (register.holder.is_some() && register.generation == self.hard_state.generation).then_some(register)
    }

    fn find_recovery_scope(&self) -> Option<RecoveryScope> {
        let campaign_register = self.witness.get_last_register().filter(|_| self.is_campaigning_at_witness());
        let unregistered_tail = campaign_register.and_then(|register| self.find_unregistered_tail(register));
        if let Some(TailLocation { tail_id, holder }) = self.recovery_tails.last().copied().or(unregistered_tail) {
            let (log_end, purpose) = (self.log.get_last_position(), RecoveryPurpose::Repair);
            return (!self.disk.is_installing_snapshot()).then_some(RecoveryScope {
                tail_id,
                holder,
                log_end,
                purpose,
            });
        }
        let register = self.get_tail_register()?;
        let tail_id = TailId::from_register(register);
        let is_forced = self.recovery_generation.is_some();
        let is_needed = is_forced || (self.is_campaigning_at_witness() && !self.is_verified_without_tail(register));
        let purpose = if is_forced || self.is_survivor() {
            RecoveryPurpose::Repair
        } else {
            let has_consent = self.failover_tail_id.as_deref() == Some(&tail_id);
            let is_automatic = self.tail_use == TailUse::TailFailover || self.is_bypassed_in(tail_id);
            RecoveryPurpose::TailFailover { may_take_commands: has_consent || is_automatic }
        };
        let scope = RecoveryScope { tail_id, holder: register.holder?, log_end: self.log.get_last_position(), purpose };
        (is_needed && !self.disk.is_installing_snapshot()).then_some(scope)
    }

    fn is_survivor(&self) -> bool {
        let alone = ReplicationSet::Alone(self.get_replica_id());
        self.get_tail_register().is_some_and(|register| register.replication_set == alone)
    }

    fn find_appended_tail(&self, register: &Register) -> Option<(TailState, TailCheckResult)> {
        self.find_appended_tail_by_id(TailId::from_register(register))
    }

    fn find_appended_tail_by_id(&self, tail_id: TailId) -> Option<(TailState, TailCheckResult)> {
        match *self.tail_recovery.as_deref()? {
            TailRecovery { scope, phase: RecoveryPhase::Appended(state, result), .. } if scope.tail_id == tail_id => {
                Some((state, result))
            }
            _ => None,
        }
    }

    fn enter_recovery_phase(&mut self, context: &mut Context, phase: RecoveryPhase) {
        let Some(recovery) = &mut self.tail_recovery else { return };
        (recovery.phase, recovery.scope.log_end) = (phase, self.log.get_last_position());
        match phase {
            // The caller repeats the request periodically.
            RecoveryPhase::Fetching { has_read_failed: true, .. } => {}
            RecoveryPhase::Fetching { .. } => self.request_tail_close(context),
            _ => {
                self.recovery_tails.pop();
                self.resume_refused_witness_vote();
                context.outputs.push(Output::StatusChanged);
            }
        }
    }
}
