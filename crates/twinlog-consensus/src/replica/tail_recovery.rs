//! A candidate seals the tail that the register names, appends its entries (T4), and is judged by it (T5).

use super::Replica;
use crate::{
    Context, Entry, LogIndex, LogPosition, Output, Register, ReplicaId, ReplicationSet, SealedTail, TailId,
    TailRequest, TailRequestBody, TailState, Verification,
};

/// What a replica may do with a tail. Each level includes the earlier ones. Above `Detection`, a holder that is reverted with
/// its marker or memory can elect a peer that lacks writes, so no node uses those levels (journal/tail-replicas.md).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum TailUse {
    /// The tail shows whether the survivor's disk was rolled back.
    #[default]
    Detection,
    /// A rolled-back survivor restores its log from an intact tail, and a peer that lacks no command takes over. Both
    /// gain little until holders retain committed entries, so turn this on with that (journal/tail-replicas.md).
    Repair,
    /// The peer also takes commands from the tail. This needs the operator's consent, because promise 5 says that a
    /// replica catches up from the survivor.
    Takeover,
}

/// The recovery from the tail that the last register names. It lasts as long as the campaign or the forced recovery.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct TailRecovery {
    tail_id: TailId,
    holder: ReplicaId,
    /// The end of the log when the phase was entered. The phase says nothing about a log that has changed otherwise.
    log_end: LogPosition,
    phase: RecoveryPhase,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum RecoveryPhase {
    /// The holder has been asked for the entries after `after_index`.
    Fetching { after_index: LogIndex },
    /// The holder has failed.
    Skipped,
    /// The tail does not continue the log, or has commands that this replica may not take from it.
    Failed,
    /// The log ends at or after the end of the sealed tail.
    Complete(TailState),
}

impl Replica {
    /// Sets what the replica may do with a tail. Call it before any other input.
    pub fn set_tail_use(&mut self, tail_use: TailUse) {
        self.tail_use = tail_use;
    }

    /// Returns the holder whose reply to a seal the replica awaits. Each change outputs `StatusChanged`.
    pub fn get_awaited_holder(&self) -> Option<ReplicaId> {
        let recovery = self.tail_recovery.as_ref()?;
        matches!(recovery.phase, RecoveryPhase::Fetching { .. }).then_some(recovery.holder)
    }

    /// Reports that the awaited holder has failed. Only a forced recovery goes on without its tail: a candidate may be a
    /// copy of the survivor, which the holder does not answer while it is connected to the original.
    pub fn handle_holder_failure(&mut self, context: &mut Context) {
        if self.get_awaited_holder().is_some() && self.recovery_generation.is_some() {
            self.process_input(context, |replica, context| {
                replica.enter_recovery_phase(context, RecoveryPhase::Skipped)
            });
        }
    }

    /// Starts, restarts or ends the recovery, as the register, the log and the replica's role require.
    pub(super) fn advance_tail_recovery(&mut self, context: &mut Context) {
        let register = self.get_tail_register().filter(|register| self.can_use_tail(register));
        let log_end = self.log.get_last_position();
        let expected = register.and_then(|register| Some((TailId::from_register(register), register.holder?, log_end)));
        if expected == self.tail_recovery.as_ref().map(|recovery| (recovery.tail_id, recovery.holder, recovery.log_end))
        {
            return;
        }
        let phase = RecoveryPhase::Fetching { after_index: self.commit_index };
        self.tail_recovery =
            expected.map(|(tail_id, holder, _)| Box::new(TailRecovery { tail_id, holder, log_end, phase }));
        self.request_seal(context);
        context.outputs.push(Output::StatusChanged);
    }

    pub(super) fn request_seal(&self, context: &mut Context) {
        if let Some(&TailRecovery { tail_id, holder, phase: RecoveryPhase::Fetching { after_index }, .. }) =
            self.tail_recovery.as_deref()
        {
            let request = TailRequest { tail_id, body: TailRequestBody::Seal { after_index, is_takeover: false } };
            context.outputs.push(Output::SendToHolder { holder, request: Box::new(request) });
        }
    }

    /// A seal is permanent, so a reply holds whichever request or process it answers.
    pub(super) fn handle_sealed_tail(
        &mut self,
        context: &mut Context,
        sender: ReplicaId,
        tail_id: TailId,
        sealed: SealedTail,
    ) {
        let SealedTail { after_index: requested_index, state, commit, last, previous, mut entries } = sealed;
        let recovery = self.tail_recovery.as_ref().filter(|it| (it.tail_id, it.holder) == (tail_id, sender));
        let (Some(RecoveryPhase::Fetching { after_index }), Ok(received_end)) =
            (recovery.map(|recovery| recovery.phase), Entry::check_sequence(previous, &entries))
        else {
            return context.report_stale_message();
        };
        if self.log.get_last_position() < last {
            if requested_index != after_index {
                return context.report_stale_message();
            }
            let present_count = entries.iter().take_while(|entry| self.is_entry_present(entry.get_position())).count();
            let predecessor = entries.drain(..present_count).next_back().map_or(previous, |entry| entry.get_position());
            let is_continued =
                self.is_entry_present(predecessor) && (entries.is_empty() || predecessor.index >= self.commit_index);
            let is_survivor = self.get_tail_register().is_some_and(|register| self.is_survivor(register));
            let may_take_commands =
                is_survivor || self.recovery_generation.is_some() || self.tail_use == TailUse::Takeover;
            let has_failed = !is_continued || received_end.index <= after_index;
            // The survivor had flushed every committed entry.
            if is_survivor && (has_failed || self.log.get_last_position() < commit) {
                self.mark_rolled_back(context);
            }
            if has_failed || (!may_take_commands && entries.iter().any(Entry::is_command)) {
                return self.enter_recovery_phase(context, RecoveryPhase::Failed);
            } else if !entries.is_empty() {
                // A forced recovery has not adopted the register's term.
                self.adopt_term(context, received_end.epoch.term);
                self.replace_entries_after(context, predecessor.index, entries);
            }
        }
        let phase = if self.log.get_last_position() < last {
            RecoveryPhase::Fetching { after_index: received_end.index }
        } else {
            RecoveryPhase::Complete(TailState { has_commands: false, ..state })
        };
        self.enter_recovery_phase(context, phase);
    }

    /// Returns whether an intact tail shows that this log has every committed entry. The survivor's peer must be verified:
    /// a restored leader can pair without a release, and the fence that it has forgotten can land afterwards.
    pub(super) fn is_proven_by_tail(&self, register: &Register) -> bool {
        let intact = TailState::new(Verification::Verified);
        self.tail_use >= TailUse::Repair
            && self.get_recovery_phase(register) == Some(RecoveryPhase::Complete(intact))
            && (self.is_survivor(register) || self.hard_state.verification == Verification::Verified)
            && self.log.get_last_position().epoch >= register.last_epoch
    }

    /// Returns whether the holder, if `register` names one, supports an unverified survivor as a peer's vote would.
    pub(super) fn is_supported_by_holder(&self, register: &Register) -> bool {
        register.holder.is_none()
            || matches!(self.get_recovery_phase(register), Some(RecoveryPhase::Complete(state))
                if !state.is_released && state.verification != Verification::RolledBack)
    }

    /// Returns whether the tail that `register` names may have committed entries after the end of this log.
    pub(super) fn may_lack_tail_entries(&self, register: &Register) -> bool {
        let is_recovered = matches!(self.get_recovery_phase(register), Some(RecoveryPhase::Complete(state))
            if state.verification != Verification::RolledBack);
        self.is_judged_by_tail(register) && !is_recovered
    }

    /// Returns whether the replica is verified, and no tail can contradict that. A restart marker may be a copy too.
    pub(super) fn is_verified_without_tail(&self, register: &Register) -> bool {
        self.hard_state.verification == Verification::Verified && !self.is_judged_by_tail(register)
    }

    /// Returns whether `register` names a tail, and the log has no later epoch.
    fn is_judged_by_tail(&self, register: &Register) -> bool {
        register.holder.is_some() && self.log.get_last_position().epoch <= register.last_epoch
    }

    /// Returns whether a tail could make this replica electable although its disk is rolled back.
    pub(super) fn may_be_repaired_by_tail(&self) -> bool {
        self.tail_use >= TailUse::Repair && self.get_tail_register().is_some()
    }

    /// Returns the last register, if it names a tail of this generation.
    fn get_tail_register(&self) -> Option<&Register> {
        let register = self.witness.get_last_register()?;
        (register.holder.is_some() && register.generation == self.hard_state.generation).then_some(register)
    }

    fn can_use_tail(&self, register: &Register) -> bool {
        let is_useful_for_campaign = !self.is_verified_without_tail(register)
            && (self.is_survivor(register) || self.tail_use >= TailUse::Repair);
        !self.disk.is_installing_snapshot()
            && (self.recovery_generation.is_some() || (self.is_campaigning_at_witness() && is_useful_for_campaign))
    }

    fn is_survivor(&self, register: &Register) -> bool {
        register.replication_set == ReplicationSet::Alone(self.get_replica_id())
    }

    fn get_recovery_phase(&self, register: &Register) -> Option<RecoveryPhase> {
        let recovery = self.tail_recovery.as_ref()?;
        (recovery.tail_id == TailId::from_register(register)).then_some(recovery.phase)
    }

    fn enter_recovery_phase(&mut self, context: &mut Context, phase: RecoveryPhase) {
        let Some(recovery) = &mut self.tail_recovery else { return };
        (recovery.phase, recovery.log_end) = (phase, self.log.get_last_position());
        if matches!(phase, RecoveryPhase::Fetching { .. }) {
            self.request_seal(context);
        } else {
            self.resume_refused_witness_vote();
            context.outputs.push(Output::StatusChanged);
        }
    }
}
