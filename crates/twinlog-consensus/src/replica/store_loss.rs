//! Detecting a lost or restored store, and rebuilding the register in a new one (R13).

use super::Replica;
use crate::{
    CommitMode, Context, LogReport, Register, RegisterError, RegisterRank, ReplicationSet, StoreId, Verification,
};

impl Replica {
    /// Switches to the store identity of new, durable cluster metadata (R13). Once both replicas have switched and
    /// committed a fresh paired subterm, the leader creates the register by itself and the group reports `Paired`.
    pub fn set_store_id(&mut self, context: &mut Context, store_id: StoreId) {
        if store_id == self.config.store_id {
            return;
        }
        self.process_input(context, |replica, context| {
            replica.config.store_id = store_id;
            replica.witness.forget_store();
            replica.deadline = None;
            if let Some(leadership) = &mut replica.leadership {
                leadership.is_register_paired = false;
                leadership.rebuild_epoch = None;
            }
            replica.retry_refused_witness_vote();
            replica.retry_contested_campaign(context);
            replica.request_synchronization(context);
        });
    }

    /// Returns the replica's log, if it is a member that is not known to be old, and has seen no register in its store.
    pub fn create_log_report(&self) -> Option<LogReport> {
        let store_id = self.get_new_store_id()?;
        // A register that names the replica in an epoch that a crash removes would make it old (R10.1).
        let is_epoch_durable = self.log.get_runs().last().is_none_or(|run| run.first_index <= self.disk.durable_index);
        // A register names the longer log alone. After a crash, that of a follower could lack committed entries.
        let is_end_durable = self.is_leader() || self.log.get_last_index() <= self.disk.durable_index;
        if !is_epoch_durable
            || !is_end_durable
            || self.is_suspended()
            || self.hard_state.verification == Verification::RolledBack
        {
            return None;
        }
        Some(LogReport {
            store_id,
            replica_id: self.get_replica_id(),
            peer: self.get_peer()?,
            generation: self.hard_state.generation,
            term: self.hard_state.term,
            last_position: self.log.get_last_position(),
            is_solo: self.log.get_last_epoch_start().is_some_and(|start| start.is_solo),
            is_move: self.is_in_move_epoch(),
            tail: self.get_tail_binding(),
            is_leader: self.is_leader(),
            is_verified: self.hard_state.verification == Verification::Verified,
        })
    }

    /// Returns why the replica must not act on `register`, if there is a reason.
    pub(super) fn check_register(&self, register: &Register) -> Option<RegisterError> {
        let generation = self.hard_state.generation;
        let generation_start = RegisterRank { generation, ..RegisterRank::default() };
        let newest = self.get_newest_rank().unwrap_or_default().max(generation_start);
        if register.store_id != self.config.store_id {
            Some(RegisterError::StoreMismatch { expected: self.config.store_id, actual: register.store_id })
        } else if register.get_rank() < newest {
            Some(RegisterError::RolledBack { newest, actual: register.get_rank() })
        } else if register.generation > generation
            && register.replication_set == ReplicationSet::Alone(self.get_replica_id())
        {
            Some(RegisterError::RecoveryInterrupted { generation: register.generation })
        } else {
            None
        }
    }

    /// Makes a follower read an invalid register again after each back-off, or it would report that for good.
    pub(super) fn recheck_invalid_register(&mut self, context: &mut Context) {
        if self.witness.error.is_some()
            && !self.witness.is_observation_current
            && !self.is_leader()
            && self.campaign.is_none()
        {
            self.read_register(context, true);
        }
    }

    pub(super) fn record_newest_register(&mut self, context: &mut Context, register: &Register) {
        if self.get_newest_rank() != Some(register.get_rank()) {
            self.hard_state.newest_register = Some((register.store_id, register.get_rank()));
            self.save_hard_state(context);
        }
    }

    /// Returns the rank of the newest register that the replica has seen in its current store.
    pub(super) fn get_newest_rank(&self) -> Option<RegisterRank> {
        let (store_id, rank) = self.hard_state.newest_register?;
        (store_id == self.config.store_id).then_some(rank)
    }

    /// Returns the current store's identity if the replica has never seen its register there.
    pub(super) fn get_new_store_id(&self) -> Option<StoreId> {
        self.get_newest_rank().is_none().then_some(self.config.store_id)
    }

    /// Creates the register in a new store, after both replicas have switched to that store and have then committed
    /// a fresh paired subterm. That commit shows that the peer was not solo, and it can no longer become solo
    /// behind the old store's register. Each attempt needs a subterm of its own.
    pub(super) fn advance_register_rebuild(&mut self, context: &mut Context) {
        let is_register_absent = self.witness.is_observation_current
            && matches!(self.witness.error, Some(RegisterError::Missing | RegisterError::StoreMismatch { .. }));
        let (Some(leadership), Some(store_id), Some(pair)) =
            (&self.leadership, self.get_new_store_id(), self.get_pair())
        else {
            return;
        };
        let has_peer_switched = leadership.get_peer_progress().is_some_and(|peer| peer.new_store_id == Some(store_id));
        if !is_register_absent || !has_peer_switched || self.witness.is_call_in_flight() {
            return;
        }
        let epoch = self.get_epoch();
        let rebuild_epoch = if leadership.rebuild_epoch != Some(epoch) {
            self.start_subterm(context, CommitMode::Paired);
            Some(self.get_epoch())
        } else if self.is_epoch_committed() {
            let register = Register {
                store_id,
                generation: self.hard_state.generation,
                term: epoch.term,
                voted_for: None,
                last_epoch: epoch,
                replication_set: ReplicationSet::Both(pair),
                holder: None,
            };
            self.deadline = None;
            self.write_register(context, register, true);
            None
        } else {
            return;
        };
        if let Some(leadership) = &mut self.leadership {
            leadership.rebuild_epoch = rebuild_epoch;
        }
    }
}
