//! Retirement and forced recovery (R12).

use std::time::Duration;

use super::{PeerHealth, Replica};
use crate::{
    Ballot, Context, Generation, HardState, LogIndex, MessageBody, Pair, Register, ReplicationSet, RequestError,
    StopReason, TailLocation, Verification,
};

impl Replica {
    /// Stops the replica for good (R12). Acknowledge to the operator once `has_pending_writes` is false.
    pub fn retire(&mut self, context: &mut Context) {
        self.process_input(context, |replica, context| match replica.hard_state.stop_reason {
            Some(StopReason::Superseded { .. }) => {}
            _ => replica.stop(context, StopReason::Retired),
        });
    }

    /// Makes this replica the only member of a new generation, at least `minimum_generation` (R12). That follows
    /// `previous_generation`, the latest that the operator knows. Every other replica of the group must be retired or
    /// stopped for good. The replica writes or creates the register by itself, and then leads. It has succeeded when
    /// the status shows a later generation than `previous_generation`, and is then a no-op.
    ///
    /// The recovery is abandoned after `timeout`, because the group may have resumed without it by then.
    ///
    /// It first appends those `retained_tails` that can extend its log, and waits for each of their holders (T4).
    /// A repeated call can only remove some.
    pub fn force_recovery(
        &mut self,
        context: &mut Context,
        previous_generation: Generation,
        minimum_generation: Generation,
        timeout: Duration,
        retained_tails: &[TailLocation],
    ) -> Result<(), RequestError> {
        if self.defect.is_some() {
            return Err(RequestError::Halted);
        }
        // A retirement can be taken back only while no recovery has followed it.
        let has_missed_generation = previous_generation > self.hard_state.generation;
        match self.hard_state.stop_reason {
            Some(reason @ StopReason::Superseded { .. }) => return Err(RequestError::Stopped(reason)),
            Some(reason @ StopReason::Retired) if has_missed_generation => return Err(RequestError::Stopped(reason)),
            _ => {}
        }
        self.recovery_deadline = context.now + timeout;
        let is_needed = (self.hard_state.generation..minimum_generation).contains(&previous_generation);
        if is_needed && self.recovery_generation != Some(minimum_generation) {
            self.process_input(context, |replica, context| {
                replica.suspend(context);
                replica.recovery_generation = Some(minimum_generation);
                replica.witness.is_observation_current = false;
                // A log with a later epoch has every committed entry of the tail, whose holder may be unreachable.
                let last_epoch = replica.log.get_last_position().epoch;
                let is_usable = |tail: &TailLocation| {
                    tail.tail_id.generation == replica.hard_state.generation && tail.tail_id.epoch >= last_epoch
                };
                replica.recovery_tails = retained_tails.iter().copied().filter(is_usable).collect();
                replica.recovery_tails.sort_unstable_by(|first, second| second.cmp(first));
            });
        } else if !self.recovery_tails.is_empty() {
            self.process_input(context, |replica, _| {
                replica.recovery_tails.retain(|tail| retained_tails.contains(tail))
            });
        }
        Ok(())
    }

    /// Ends a forced recovery in progress, as its timeout or a restart does. If its write has reached the register,
    /// the replica later reports an interrupted recovery.
    pub fn abandon_forced_recovery(&mut self, context: &mut Context) {
        self.process_input(context, |replica, context| replica.discard_recovery(context));
    }

    /// Stops a leader whose group has a later `generation` in the cluster metadata. A paired leader reads no register,
    /// and the register of a rebuilt store may not show that generation (R13). Every log of that generation may be
    /// lost, so a forced recovery can still keep this one.
    pub fn check_recorded_generation(&mut self, context: &mut Context, generation: Generation) {
        if generation > self.hard_state.generation && self.is_leader() {
            self.process_input(context, |replica, context| {
                replica.suspend(context);
                replica.recorded_generation = generation;
            });
        }
    }

    pub(super) fn is_outdated(&self) -> bool {
        self.recorded_generation > self.hard_state.generation
    }

    /// Returns whether a forced recovery that kept this replica has started its generation.
    pub fn has_started_generation(&self) -> bool {
        let replica_id = self.get_replica_id();
        self.hard_state.initial_pair == Some(Pair::new(replica_id, replica_id))
    }

    fn discard_recovery(&mut self, context: &mut Context) {
        if self.recovery_generation.take().is_none() {
            return;
        }
        self.recovery_tails.clear();
        // A suspended replica has not applied R4 and R10.1 to the registers that it read.
        self.witness.forget_store();
        self.witness.has_read_register = false;
        if let Some(peer) = self.get_peer().filter(|_| !self.is_suspended() && !self.must_read_register()) {
            self.send_message(context, peer, MessageBody::NotLeading);
        }
    }

    pub(super) fn advance_forced_recovery(&mut self, context: &mut Context) {
        let Some(minimum_generation) = self.recovery_generation else { return };
        if context.now > self.recovery_deadline {
            return self.discard_recovery(context);
        }
        if !self.witness.is_observation_current {
            return self.read_register(context, false);
        }
        if self.has_pending_writes() || self.get_awaited_holder().is_some() {
            return;
        }
        let stored = self.witness.get_unchecked_register();
        let replication_set = ReplicationSet::Alone(self.get_replica_id());
        let last_epoch = self.log.get_last_position().epoch;
        let store_id = self.config.store_id;
        match stored.filter(|stored| stored.store_id == store_id) {
            Some(stored)
                if stored.generation >= minimum_generation
                    && (stored.replication_set, stored.last_epoch) == (replication_set, last_epoch) =>
            {
                self.complete_forced_recovery(context, &stored.clone());
            }
            Some(stored)
                if stored.generation > self.hard_state.generation && stored.replication_set != replication_set =>
            {
                self.stop(context, StopReason::Superseded { generation: stored.generation });
            }
            _ => {
                let next_generation = stored.map(|stored| Generation(stored.generation.0.saturating_add(1)));
                let generation = minimum_generation.max(next_generation.unwrap_or_default());
                let term = self.hard_state.term.max(stored.map(|stored| stored.term).unwrap_or_default());
                let register =
                    Register { store_id, generation, term, voted_for: None, last_epoch, replication_set, holder: None };
                self.write_register(context, register, false);
            }
        }
    }

    fn complete_forced_recovery(&mut self, context: &mut Context, register: &Register) {
        let replica_id = self.get_replica_id();
        self.recovery_generation = None;
        self.witness.error = None;
        self.hard_state = HardState {
            term: self.hard_state.term.max(register.term),
            ballot: Ballot::Withheld,
            initial_pair: Some(Pair::new(replica_id, replica_id)),
            newest_register: Some((register.store_id, register.get_rank())),
            ..HardState::new(register.generation, Verification::Verified)
        };
        self.save_hard_state(context);
        self.update_indexes(context, self.commit_index, LogIndex(0));
        self.start_campaign(context, PeerHealth::Failed);
    }
}
