//! Retirement and forced recovery (R12).

use super::{PeerHealth, Replica};
use crate::{
    Ballot, Context, Generation, HardState, LogIndex, Pair, Register, ReplicationSet, RequestError, StopReason,
    Verification,
};

impl Replica {
    /// Stops the replica for good (R12). Acknowledge to the operator once `has_pending_writes` is false.
    pub fn retire(&mut self, context: &mut Context) {
        self.process_input(context, |replica, context| match replica.hard_state.stop_reason {
            Some(StopReason::Superseded { .. }) => {}
            _ => replica.stop(context, StopReason::Retired),
        });
    }

    /// Makes this replica the only member of a new generation, at least `minimum_generation` (R12). Every other
    /// replica of the group must be retired or stopped for good. The replica writes or creates the register by
    /// itself, and then leads. It has succeeded when the status shows that generation, and is then a no-op.
    pub fn force_recovery(
        &mut self,
        context: &mut Context,
        minimum_generation: Generation,
    ) -> Result<(), RequestError> {
        if self.defect.is_some() {
            return Err(RequestError::Halted);
        }
        // A retirement can be taken back only while no recovery has followed it.
        let has_missed_generation = minimum_generation.0 > self.hard_state.generation.0.saturating_add(1);
        match self.hard_state.stop_reason {
            Some(reason @ StopReason::Superseded { .. }) => return Err(RequestError::Stopped(reason)),
            Some(reason @ StopReason::Retired) if has_missed_generation => return Err(RequestError::Stopped(reason)),
            _ => {}
        }
        if self.hard_state.generation < minimum_generation && self.recovery_generation != Some(minimum_generation) {
            self.process_input(context, |replica, context| {
                replica.suspend(context);
                replica.recovery_generation = Some(minimum_generation);
                replica.witness.is_observation_current = false;
            });
        }
        Ok(())
    }

    pub(super) fn advance_forced_recovery(&mut self, context: &mut Context) {
        let Some(minimum_generation) = self.recovery_generation else { return };
        if !self.witness.is_observation_current {
            return self.read_register(context, false);
        }
        if self.has_pending_writes() {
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
                let register = Register { store_id, generation, term, voted_for: None, last_epoch, replication_set };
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
