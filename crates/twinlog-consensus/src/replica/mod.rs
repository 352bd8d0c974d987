//! The state of one replica. Each submodule adds the methods of one family of rules.

mod bypass;
mod dispatch;
mod durability;
mod election;
mod follower;
mod forced_recovery;
mod handover;
mod inspection;
mod leader;
mod move_epochs;
mod own_tails;
mod reads;
mod register_calls;
mod replacement;
mod restart;
mod snapshot;
mod store_loss;
mod subterm;
mod tail_epochs;
mod tail_recovery;
mod two_copies;
mod validation;
mod voting;

use self::{
    durability::DiskState, election::Campaign, follower::Following, leader::Leadership, own_tails::FormerTails,
    register_calls::WitnessState, tail_recovery::TailRecovery,
};
use crate::{
    Ballot, Context, Defect, Generation, HardState, LogIndex, LogSummary, MessageBody, MonotonicTime, Output,
    ProcessId, ReplicaId, StopReason, StoreId, TailId, TailLocation, Term, Verification,
};
pub use election::PeerHealth;
pub use restart::RecoveredState;
pub use tail_recovery::TailUse;
pub use two_copies::TwoCopyStatus;

/// The identity of a replica's process and of the store that it uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ReplicaConfig {
    pub process_id: ProcessId,
    /// The store identity in the node's durable copy of the cluster metadata.
    pub store_id: StoreId,
}

/// One replica of one group.
///
/// Every input is a method that takes a [`Context`] and appends [`Output`]s to it. The replica is safe under any
/// loss, delay, duplication and reordering of messages. It makes progress if each link delivers in order, and if
/// [`Replica::handle_link_established`] follows every loss.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Replica {
    config: ReplicaConfig,
    /// Distinguishes this value from earlier ones with the same replica ID (R10.4).
    nonce: u64,
    hard_state: HardState,
    log: LogSummary,
    commit_index: LogIndex,
    /// The index up to which the peer is known to hold this log. It can exceed `commit_index`.
    peer_index: LogIndex,
    disk: DiskState,
    /// Boxed, so that the state that every write needs spans fewer cache lines.
    witness: Box<WitnessState>,
    /// The end of the current back-off, which delays register calls and contested elections (R6).
    deadline: Option<MonotonicTime>,
    leadership: Option<Box<Leadership>>,
    following: Following,
    campaign: Option<Campaign>,
    tail_recovery: Option<Box<TailRecovery>>,
    former_tails: Option<Box<FormerTails>>,
    tail_use: TailUse,
    /// The tail from which an operator has allowed a tail failover.
    failover_tail_id: Option<Box<TailId>>,
    /// The minimum generation of a forced recovery in progress (R12).
    recovery_generation: Option<Generation>,
    /// The time after which that recovery is abandoned.
    recovery_deadline: MonotonicTime,
    /// The retained tails that this recovery has yet to append, in descending order.
    recovery_tails: Vec<TailLocation>,
    /// The generation that the replica, as a leader, has found in the cluster metadata. The metadata makes it durable.
    recorded_generation: Generation,
    /// Why the replica has halted. It is not durable: a restart derives the state from the disk again.
    defect: Option<Box<Defect>>,
}

impl Replica {
    fn new(config: ReplicaConfig, nonce: u64, hard_state: HardState, log: LogSummary) -> Self {
        Self {
            config,
            nonce,
            hard_state,
            commit_index: log.get_compacted_index(),
            peer_index: LogIndex(0),
            disk: DiskState::new(log.get_last_index()),
            log,
            witness: Box::new(WitnessState::new(nonce)),
            deadline: None,
            leadership: None,
            following: Following::default(),
            campaign: None,
            tail_recovery: None,
            former_tails: None,
            tail_use: TailUse::default(),
            failover_tail_id: None,
            recovery_generation: None,
            recovery_deadline: MonotonicTime(u64::MAX),
            recovery_tails: Vec::new(),
            recorded_generation: Generation(0),
            defect: None,
        }
    }

    /// Runs `handler`, then every action that the new state enables, and reports a change of status.
    fn process_input<T>(&mut self, context: &mut Context, handler: impl FnOnce(&mut Self, &mut Context) -> T) -> T {
        let previous_status = self.get_status();
        let first_output_index = context.outputs.len();
        let result = handler(self, context);
        self.run_enabled_actions(context);
        if self.get_status() != previous_status {
            self.halt_unless_valid(context, first_output_index);
            context.outputs.push(Output::StatusChanged);
        }
        result
    }

    /// Takes the next steps of whatever the replica is doing. Each depends only on the current state, so the order
    /// in which flushes, messages and register replies arrived does not matter.
    fn run_enabled_actions(&mut self, context: &mut Context) {
        self.advance_tail_recovery(context);
        self.advance_forced_recovery(context);
        if self.is_suspended() {
            return;
        }
        if self.must_read_register() {
            self.read_register(context, false);
            return;
        }
        self.advance_resignation(context);
        self.advance_verification(context);
        self.advance_campaign(context);
        // The campaign may have ended, or have turned to the witness.
        self.advance_tail_recovery(context);
        self.advance_subterm(context);
        self.advance_handover(context);
        self.recheck_invalid_register(context);
    }

    /// Returns whether flushes and replication messages can only move indexes, and so start no epoch.
    pub fn is_converged(&self) -> bool {
        match &self.leadership {
            Some(leadership) => leadership.is_converged(),
            None => {
                self.campaign.is_none()
                    && self.following.leader.is_some()
                    && self.hard_state.verification == Verification::Verified
            }
        }
    }

    /// Returns whether the replica is stopped, halted or in a forced recovery.
    fn is_suspended(&self) -> bool {
        self.is_stopped() || self.recovery_generation.is_some()
    }

    fn is_stopped(&self) -> bool {
        self.hard_state.stop_reason.is_some() || self.defect.is_some() || self.is_outdated()
    }

    /// Moves to `term` as a follower if it is higher than the current one. A campaign returns to its pre-vote.
    fn adopt_term(&mut self, context: &mut Context, term: Term) {
        if term > self.hard_state.term {
            self.enter_term(context, term, Ballot::Unused);
        }
    }

    fn enter_term(&mut self, context: &mut Context, term: Term, ballot: Ballot) {
        self.step_down(context);
        self.following = Following::default();
        if let Some(campaign) = &mut self.campaign {
            campaign.return_to_pre_vote();
        }
        self.hard_state.term = term;
        self.hard_state.ballot = ballot;
        self.save_hard_state(context);
    }

    /// Gives up every role, and tells the other replica not to wait for this one.
    fn suspend(&mut self, context: &mut Context) {
        if let Some(recipient) = self.following.leader.or(self.get_peer()) {
            self.send_message(context, recipient, MessageBody::Unavailable);
        }
        self.step_down(context);
        self.following = Following::default();
        self.campaign = None;
        self.former_tails = None;
        self.recovery_generation = None;
        self.deadline = None;
    }

    /// Records that the log lacks an entry which this replica has committed. A vote for itself becomes void.
    fn mark_rolled_back(&mut self, context: &mut Context) {
        if self.hard_state.verification != Verification::RolledBack {
            (self.hard_state.verification, self.hard_state.ballot) = (Verification::RolledBack, Ballot::Withheld);
            self.former_tails = None;
            self.save_hard_state(context);
        }
    }

    fn stop(&mut self, context: &mut Context, reason: StopReason) {
        self.suspend(context);
        self.hard_state.stop_reason = Some(reason);
        self.save_hard_state(context);
    }

    /// Raises the commit index to `commit_index` if that is higher, sets `peer_index`, and reports any change.
    fn update_indexes(&mut self, context: &mut Context, commit_index: LogIndex, peer_index: LogIndex) {
        let previous_indexes = (self.commit_index, self.get_replicated_index());
        self.commit_index = self.commit_index.max(commit_index);
        self.peer_index = peer_index;
        self.raise_two_copy_limit();
        if (self.commit_index, self.get_replicated_index()) != previous_indexes {
            self.report_indexes(context);
        }
    }

    fn get_replica_id(&self) -> ReplicaId {
        self.config.process_id.replica_id
    }
}
