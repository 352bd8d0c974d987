//! Register calls with their late and unknown replies (R4), and the back-off (R6).

use std::{
    hash::{Hash, Hasher},
    time::Duration,
};

use super::Replica;
use crate::{
    CommitMode, Context, MessageBody, MonotonicTime, Output, Register, RegisterCallTag, RegisterError, RegisterReply,
    RegisterRequest, ReplicaId, StaleInput, StopReason, Term, VersionedRegister,
};

/// The back-off after the second consecutive failed call. It doubles with each further failure.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
/// The back-off after reading an unusable register, which only an operator can repair.
const INVALID_REGISTER_DELAY: Duration = Duration::from_secs(2);

/// What the replica knows about its register.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct WitnessState {
    /// The last value that the store returned or accepted.
    observed: Option<VersionedRegister>,
    pub observed_at: MonotonicTime,
    /// Why `observed` must not be acted on (R13).
    pub error: Option<RegisterError>,
    /// False if the register must be read before the next decision.
    pub is_observation_current: bool,
    /// This process has read a valid register (R10.1).
    pub has_read_register: bool,
    /// The last replica besides the peer whose message was refused because the register had not been read.
    pub deferred_sender: Option<ReplicaId>,
    /// The highest term of another replica's witness vote for which this one has backed off (R6).
    pub competitor_term: Term,
    call: Option<PendingCall>,
    last_sequence: CallSequence,
    failure_count: u32,
}

/// Numbers the calls. It is not hashed, so that the model check merges states that behave alike.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct CallSequence(u64);

impl Hash for CallSequence {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct PendingCall {
    /// The value being written, or `None` for a read.
    written: Option<Register>,
    is_background: bool,
    /// The call went to a store that the replica no longer uses, or may precede a forced recovery.
    is_void: bool,
}

impl WitnessState {
    pub fn new(last_sequence: u64) -> Self {
        Self { last_sequence: CallSequence(last_sequence), ..Self::default() }
    }

    /// Returns the last valid value, which may be out of date.
    pub fn get_last_register(&self) -> Option<&Register> {
        self.get_unchecked_register().filter(|_| self.error.is_none())
    }

    /// Returns the value on which the next compare-and-swap may be based.
    pub fn get_current_register(&self) -> Option<&Register> {
        self.get_last_register().filter(|_| self.is_observation_current)
    }

    /// Returns the last value even if it is invalid. Only R12 and R13 may overwrite such a value.
    pub fn get_unchecked_register(&self) -> Option<&Register> {
        self.observed.as_ref().map(|observed| &observed.register)
    }

    /// Returns the value that the call in flight writes.
    pub fn get_pending_write(&self) -> Option<&Register> {
        self.call.as_ref()?.written.as_ref()
    }

    pub fn is_call_in_flight(&self) -> bool {
        self.call.is_some()
    }

    /// Forgets everything that was learned from the previous store.
    pub fn forget_store(&mut self) {
        self.observed = None;
        self.error = None;
        self.require_new_read();
    }

    fn require_new_read(&mut self) {
        self.is_observation_current = false;
        if let Some(call) = &mut self.call {
            call.is_void = true;
        }
    }
}

impl Replica {
    /// Handles the reply to an [`Output::CallRegister`].
    pub fn handle_register_reply(&mut self, context: &mut Context, tag: RegisterCallTag, reply: RegisterReply) {
        let is_awaited = (tag.boot_id, tag.sequence) == (self.config.process_id.boot_id, self.witness.last_sequence.0);
        self.process_input(context, |replica, context| match replica.witness.call.take_if(|_| is_awaited) {
            Some(call) if call.is_void => context.outputs.push(Output::InputWasStale(StaleInput::RegisterReply)),
            Some(call) => replica.complete_register_call(context, call, reply),
            None => {
                context.outputs.push(Output::InputWasStale(StaleInput::RegisterReply));
                replica.adopt_term_of_unexpected_reply(context, &reply);
            }
        });
    }

    /// Makes a leader that commits alone read its register, which shows it a forced recovery without it (R12).
    /// Returns whether the replica is such a leader.
    pub fn recheck_fence(&mut self, context: &mut Context) -> bool {
        let is_solo = self.get_commit_mode() == Some(CommitMode::Solo);
        if is_solo {
            self.process_input(context, |replica, context| replica.read_register(context, true));
        }
        is_solo
    }

    /// Makes a leader read its register, so that it steps down without a fence if its peer has been elected (R4).
    pub fn refresh_register(&mut self, context: &mut Context) {
        if self.is_leader() {
            self.process_input(context, |replica, context| replica.read_register(context, false));
        }
    }

    /// Returns whether the store has returned or accepted a value of the register at `time` or later.
    pub fn has_observed_register_since(&self, time: MonotonicTime) -> bool {
        self.witness.observed_at >= time
    }

    /// Makes a leader commit and read nothing alone until it has read its register again, because a forced recovery of
    /// some group has happened (R12).
    pub fn verify_fence(&mut self, context: &mut Context) {
        self.process_input(context, |replica, _| {
            if let Some(leadership) =
                replica.leadership.as_mut().filter(|leadership| leadership.mode != CommitMode::Paired)
            {
                leadership.must_verify_fence = true;
                replica.witness.require_new_read();
                replica.cancel_back_off();
            }
        });
    }

    /// Acts on the deadline if it has passed.
    pub fn handle_deadline(&mut self, context: &mut Context) {
        if self.deadline.take_if(|deadline| *deadline <= context.now).is_some() {
            self.process_input(context, |replica, context| {
                // The register may have changed during the back-off. A leader's compare-and-swap will show that.
                replica.witness.is_observation_current &= replica.is_leader() && replica.witness.error.is_none();
                replica.retry_refused_witness_vote();
                replica.retry_contested_campaign(context);
            });
        }
    }

    /// Records the outcome of a call. It authorizes nothing by itself: the fence and the election compare the
    /// recorded value with the epoch and the boot ID that are current when they run, so a late success is inert.
    fn complete_register_call(&mut self, context: &mut Context, call: PendingCall, reply: RegisterReply) {
        match (reply, call.written) {
            (RegisterReply::Value(value), _) => self.observe_register(context, Some(value)),
            (RegisterReply::Written(version), Some(register)) => {
                self.observe_register(context, Some(VersionedRegister { register, version }));
            }
            (RegisterReply::Missing, written) => {
                self.observe_register(context, None);
                // Each attempt of a rebuild logs an entry, so the next one waits for the read after the back-off.
                self.witness.is_observation_current = written.is_none();
            }
            (RegisterReply::Conflict, Some(_)) if self.witness.observed.is_some() => {
                self.witness.is_observation_current = false;
            }
            (RegisterReply::Unknown | RegisterReply::Conflict | RegisterReply::Written(_), _) => {
                self.witness.is_observation_current = false;
                self.cancel_move(context);
                // The caller has already waited for the reply, and it spaces the calls to a failing store. Without
                // a back-off after the first failure, the groups of one lost batch read in one batch again.
                if let Some(doubling_count) = self.witness.failure_count.checked_sub(1) {
                    self.back_off(context, MIN_RETRY_DELAY.saturating_mul(1 << doubling_count).min(MAX_RETRY_DELAY));
                }
                self.witness.failure_count = (self.witness.failure_count + 1).min(7);
            }
        }
    }

    fn observe_register(&mut self, context: &mut Context, value: Option<VersionedRegister>) {
        let register = value.as_ref().map(|value| value.register.clone());
        let had_valid_register = self.witness.get_last_register().is_some();
        self.witness.error = register.as_ref().map_or(Some(RegisterError::Missing), |value| self.check_register(value));
        self.witness.observed = value;
        self.witness.observed_at = context.now;
        self.witness.is_observation_current = true;
        self.witness.failure_count = 0;
        if self.is_suspended() {
            return;
        }
        match register.filter(|_| self.witness.error.is_none()) {
            None => {
                self.cancel_move(context);
                self.back_off(context, INVALID_REGISTER_DELAY);
            }
            Some(register) if register.generation > self.hard_state.generation => {
                self.stop(context, StopReason::Superseded { generation: register.generation });
            }
            Some(register) => {
                let replaced_leader =
                    self.get_leader().filter(|_| !self.is_leader() && register.term > self.hard_state.term);
                self.adopt_term(context, register.term);
                if let Some(leader) = replaced_leader {
                    // It would otherwise pair, and serve the reads whose rounds this replica has already echoed.
                    self.send_message(context, leader, MessageBody::NotLeading);
                }
                self.record_newest_register(context, &register);
                self.apply_restart_rules(context, &register, had_valid_register);
                self.back_off_for_competitor(context, &register);
                self.claim_witness_vote(context, &register);
                if self.get_learner().is_some() {
                    // A planned move may start now.
                    context.outputs.push(Output::StatusChanged);
                }
            }
        }
        if self.leadership.as_mut().is_some_and(|leadership| std::mem::take(&mut leadership.must_verify_fence)) {
            self.advance_leader_commit(context);
            context.outputs.push(Output::ReadsConfirmed);
        }
    }

    fn adopt_term_of_unexpected_reply(&mut self, context: &mut Context, reply: &RegisterReply) {
        if let RegisterReply::Value(VersionedRegister { register, .. }) = reply
            && (register.store_id, register.generation) == (self.config.store_id, self.hard_state.generation)
            && !self.is_suspended()
        {
            self.adopt_term(context, register.term);
        }
    }

    /// Sets the deadline to between one and two times `delay` from now.
    pub(super) fn back_off(&mut self, context: &mut Context, delay: Duration) {
        let jitter = delay / 1024 * (context.random % 1024) as u32;
        let deadline = context.now + delay.saturating_add(jitter);
        self.deadline = Some(deadline);
        context.outputs.push(Output::SetDeadline(deadline));
    }

    /// Ends the back-off early. An invalid register is read again, as it would be at the deadline.
    pub(super) fn cancel_back_off(&mut self) {
        self.deadline = None;
        self.witness.is_observation_current &= self.witness.error.is_none();
    }

    /// Reads the register, unless a call is in flight or the replica is backing off.
    pub(super) fn read_register(&mut self, context: &mut Context, is_background: bool) {
        self.call_register(context, None, is_background);
    }

    /// Replaces the observed value by `register`, unless a call is in flight or the replica is backing off.
    pub(super) fn write_register(&mut self, context: &mut Context, register: Register, is_background: bool) {
        self.call_register(context, Some(register), is_background);
    }

    fn call_register(&mut self, context: &mut Context, written: Option<Register>, is_background: bool) {
        if let Some(call) = &mut self.witness.call {
            if call.is_background && !is_background {
                call.is_background = false;
                context.outputs.push(Output::ExpediteRegisterCall);
            }
            return;
        }
        if self.deadline.is_some() {
            return;
        }
        let request = match (written.clone(), &self.witness.observed) {
            (None, _) => RegisterRequest::Read,
            (Some(register), None) => RegisterRequest::Create { register },
            (Some(register), Some(observed)) => {
                RegisterRequest::CompareAndSwap { expected_version: observed.version.clone(), register }
            }
        };
        let sequence = self.witness.last_sequence.0.wrapping_add(1);
        let tag = RegisterCallTag { boot_id: self.config.process_id.boot_id, sequence };
        self.witness.last_sequence = CallSequence(sequence);
        self.witness.call = Some(PendingCall { written, is_background, is_void: false });
        context.outputs.push(Output::CallRegister { tag, request, is_background });
    }
}
