//! Read-only views of a replica.

use super::{Replica, election::WitnessUse};
use crate::{
    BlockedReason, CommitMode, Epoch, Generation, GroupState, HardState, LogIndex, LogSummary, Pair, ReplicaId, Role,
    Status, Subterm, Verification,
};

impl Replica {
    /// Returns the slowly changing state.
    pub fn get_status(&self) -> Status {
        Status {
            role: self.get_role(),
            group_state: self.get_group_state(),
            generation: self.hard_state.generation,
            epoch: self.get_epoch(),
            leader: self.get_leader(),
            pair: self.get_pair(),
            commit_mode: self.get_commit_mode(),
            learner: self.get_learner(),
            verification: self.hard_state.verification,
            is_handing_over_leadership: self.get_leadership().is_ok_and(|leadership| leadership.handover.is_some()),
            blocked_reason: self.get_blocked_reason(),
            register_error: self.witness.error,
        }
    }

    /// Returns whether the replica leads its term.
    pub fn is_leader(&self) -> bool {
        self.leadership.is_some()
    }

    /// Returns the leader of the current term, unless it is unknown, has stopped leading or is taken for failed.
    pub fn get_leader(&self) -> Option<ReplicaId> {
        if self.is_leader() {
            return Some(self.get_replica_id());
        }
        self.following.leader.filter(|_| self.campaign.is_none() && self.following.is_leader_confirmed)
    }

    /// Returns the other member of the last pair in the log, if that pair names this replica.
    pub fn get_peer(&self) -> Option<ReplicaId> {
        self.get_pair()?.get_peer(self.get_replica_id())
    }

    /// Returns the other replicas that the last register which this one has read names.
    pub fn list_registered_replicas(&self) -> impl Iterator<Item = ReplicaId> {
        let pair = self.witness.get_last_register().map(|register| register.replication_set.to_pair());
        pair.into_iter().flat_map(|pair| pair.get_members()).filter(|member| *member != self.get_replica_id())
    }

    /// Returns a leader's learner.
    pub fn get_learner(&self) -> Option<ReplicaId> {
        Some(self.leadership.as_ref()?.learner.as_ref()?.replica_id)
    }

    /// Returns how a leader commits.
    pub fn get_commit_mode(&self) -> Option<CommitMode> {
        Some(self.leadership.as_ref()?.mode)
    }

    /// Returns the replica's generation.
    pub fn get_generation(&self) -> Generation {
        self.hard_state.generation
    }

    /// Returns the hard state, which is durable once `has_pending_writes` is false.
    pub fn get_hard_state(&self) -> &HardState {
        &self.hard_state
    }

    /// Returns the current term, with the subterm of the last entry if that entry is of this term.
    pub fn get_epoch(&self) -> Epoch {
        self.log.get_last_position().epoch.max(Epoch { term: self.hard_state.term, subterm: Subterm(0) })
    }

    /// Returns the summary of the log, including entries that are not durable yet.
    pub fn get_log(&self) -> &LogSummary {
        &self.log
    }

    /// Returns the highest index that is known to be committed and is durable locally.
    pub fn get_commit_index(&self) -> LogIndex {
        self.commit_index
    }

    /// Returns the last pair in the log (R11). Pairs of earlier generations do not count (R12).
    pub(super) fn get_pair(&self) -> Option<Pair> {
        let start = self.log.get_last_epoch_start().filter(|start| start.generation == self.hard_state.generation);
        start.map(|start| start.pair).or(self.hard_state.initial_pair)
    }

    pub(super) fn is_member(&self) -> bool {
        self.get_pair().is_some_and(|pair| pair.contains(self.get_replica_id()))
    }

    fn get_role(&self) -> Role {
        if self.is_stopped() {
            Role::Stopped
        } else if self.is_leader() {
            Role::Leader
        } else if !self.is_member() {
            Role::Learner
        } else if self.campaign.is_some() {
            Role::Candidate
        } else {
            Role::Follower
        }
    }

    pub(super) fn get_group_state(&self) -> GroupState {
        let Some(leadership) = &self.leadership else { return GroupState::Unavailable };
        let is_peer_verified = leadership.get_peer_progress().is_some_and(|progress| progress.is_verified);
        let has_follower = leadership.iterate_followers().any(|follower| follower.progress.is_some());
        match leadership.mode {
            _ if self.commit_index < leadership.term_start_index => GroupState::Unavailable,
            CommitMode::Fencing => GroupState::Unavailable,
            CommitMode::Solo if !has_follower => GroupState::Solo,
            CommitMode::Paired if leadership.is_register_paired && is_peer_verified => GroupState::Paired,
            CommitMode::Solo | CommitMode::Paired | CommitMode::Moving => GroupState::CatchingUp,
        }
    }

    fn get_blocked_reason(&self) -> Option<BlockedReason> {
        if self.recovery_generation.is_some() {
            return Some(BlockedReason::RecoveryInProgress);
        }
        if let Some(reason) = self.hard_state.stop_reason {
            return Some(BlockedReason::Stopped(reason));
        }
        if let Some(defect) = &self.defect {
            return Some(BlockedReason::Halted(**defect));
        }
        if self.is_outdated() {
            return Some(BlockedReason::Outdated { generation: self.recorded_generation });
        }
        let is_refused = self.campaign.as_ref().is_some_and(|campaign| campaign.witness_use == WitnessUse::Refused);
        let needs_quorum =
            self.campaign.is_some() || (self.is_leader() && self.get_group_state() == GroupState::Unavailable);
        match (self.witness.error, self.witness.get_last_register()) {
            (Some(error), _) if needs_quorum || self.must_read_register() => {
                Some(BlockedReason::InvalidRegister(error))
            }
            _ if self.must_read_register() => Some(BlockedReason::RegisterNotRead),
            _ if self.hard_state.verification == Verification::RolledBack => Some(BlockedReason::RolledBack),
            (_, Some(register)) if is_refused && !self.is_admitted_by(register) => {
                Some(BlockedReason::Fenced { last_epoch: register.last_epoch })
            }
            _ if is_refused => Some(match (self.get_awaited_holder(), self.get_tail_check()) {
                (Some(holder), _) => BlockedReason::AwaitingHolder { holder },
                (None, Some(check)) if self.hard_state.verification == Verification::Verified => {
                    BlockedReason::UnsupportedByTail { holder: check.holder }
                }
                (None, _) => BlockedReason::Unverified,
            }),
            _ => needs_quorum.then_some(BlockedReason::NoQuorum),
        }
    }
}
