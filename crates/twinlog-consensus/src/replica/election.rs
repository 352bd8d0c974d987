//! The candidate's side of an election: the witness vote (R5), the pre-vote and duels (R6).

use std::time::Duration;

use super::Replica;
use crate::{
    Ballot, BootId, Context, MessageBody, ProcessId, Register, ReplicaId, ReplicationSet, Term, Verification, Vote,
    VoteDecision,
};

/// A competitor needs a vote, a flush and a fence before the register shows that it has won.
const RIVAL_ROUND_TRIP_COUNT: u32 = 3;
const MIN_RIVAL_DELAY: Duration = Duration::from_millis(50);
/// A peer that answers needs no store to win. If it does vote there, the next read prolongs the wait.
const MAX_PEER_RIVAL_DELAY: Duration = Duration::from_millis(500);
/// How often a refused candidate reads the register while a fence of its own may still land.
const LATE_FENCE_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The back-off of a contested campaign doubles this many times at most.
const MAX_CONTEST_DOUBLINGS: u32 = 4;

/// The failure detector's opinion of the peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum PeerHealth {
    Healthy,
    /// Silent, disconnected, not flushing, running on another storage ID, or without a replica of the group.
    Failed,
}

/// An attempt to become leader. It spans terms, and ends when some replica leads or this one votes for its peer.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Campaign {
    pub phase: Phase,
    pub witness_use: WitnessUse,
    peer_health: PeerHealth,
    contest_count: u32,
    /// Set once the vote for itself is durable. Later writes of the hard state do not delay the election.
    is_own_vote_durable: bool,
    /// The last term in which the peer has voted for this replica without electing it (R11, T5).
    peer_vote_term: Option<Term>,
    /// The process that has given that vote.
    voter: Option<ProcessId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Phase {
    /// The replica waits for a sign that it could win.
    PreVote,
    /// The peer has the better claim. The pre-vote is repeated at the deadline.
    Contested,
    /// The peer would grant its vote.
    PreVoteGranted,
    /// The replica has voted for itself in its current term.
    Vote,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum WitnessUse {
    /// The peer is expected to decide the election.
    Unneeded,
    Enabled,
    /// The register rules the replica out, so it makes no further call until that may have changed.
    Refused,
}

impl Campaign {
    pub fn new(phase: Phase) -> Self {
        Self {
            phase,
            witness_use: WitnessUse::Unneeded,
            peer_health: PeerHealth::Healthy,
            contest_count: 0,
            is_own_vote_durable: false,
            peer_vote_term: None,
            voter: None,
        }
    }

    pub fn return_to_pre_vote(&mut self) {
        if self.phase == Phase::Vote {
            self.phase = Phase::PreVote;
        }
    }

    /// Returns whether the campaign must go on although the leader sends messages, as one with a stalled disk does.
    pub fn is_replacing_failed_leader(&self) -> bool {
        self.peer_health == PeerHealth::Failed && self.phase != Phase::Vote
    }
}

impl Replica {
    /// Tries to become leader, with retries, until some replica leads (R5, R6). Idempotent, and ignored by a leader
    /// and by a replica that must not campaign, so call it whenever `get_leader` is `None` or the leader has failed.
    ///
    /// With `Healthy` the witness is used only if the peer does not grant its vote. With `Failed` it is used at once,
    /// and messages from the current leader do not end the campaign. A replica that the witness elects fences its
    /// peer by itself. One that the register rules out makes no further call.
    pub fn campaign(&mut self, context: &mut Context, peer_health: PeerHealth) {
        self.process_input(context, |replica, context| replica.start_campaign(context, peer_health));
    }

    /// Returns whether the register has an epoch that the log lacks, or `None` while a call is in flight.
    pub fn check_behind_register(&self) -> Option<bool> {
        let is_later = |register: &Register| register.last_epoch > self.log.get_last_position().epoch;
        (!self.witness.is_call_in_flight()).then(|| self.witness.get_last_register().is_some_and(is_later))
    }

    pub(super) fn start_campaign(&mut self, context: &mut Context, peer_health: PeerHealth) {
        if !self.may_campaign() {
            self.following.is_leader_confirmed &= peer_health == PeerHealth::Healthy;
            return;
        }
        let previous_health = self.campaign.as_ref().map(|campaign| campaign.peer_health);
        self.campaign.get_or_insert(Campaign::new(Phase::PreVote)).peer_health = peer_health;
        if peer_health == PeerHealth::Failed || self.get_peer().is_none() {
            self.enable_witness_vote();
        } else if previous_health == Some(PeerHealth::Failed) {
            self.resume_campaign_with_peer(context);
        }
        if previous_health.is_none() {
            self.request_peer_vote(context);
        }
        if let Some(voter) = self.find_voter().filter(|_| !self.is_in_move_epoch()) {
            self.request_releases(context, voter);
        }
    }

    /// Returns the process of the peer, if that has voted for this candidate in the current term without electing it.
    fn find_voter(&self) -> Option<ProcessId> {
        let campaign = self.campaign.as_ref().filter(|campaign| campaign.peer_vote_term == Some(self.hard_state.term));
        campaign?.voter.filter(|_| self.is_candidate_of_current_term() && self.is_qualified_for_peer_vote())
    }

    pub(super) fn may_campaign(&self) -> bool {
        !self.is_leader()
            && !self.is_suspended()
            && (self.is_member() || self.is_in_move_epoch())
            && (self.hard_state.verification != Verification::RolledBack || self.get_tail_register().is_some())
    }

    pub(super) fn is_campaigning_at_witness(&self) -> bool {
        self.campaign.as_ref().is_some_and(|campaign| campaign.witness_use != WitnessUse::Unneeded)
    }

    /// Returns whether the peer's vote alone cannot elect the replica (R11, T5).
    pub(super) fn needs_witness_vote(&self) -> bool {
        self.is_in_move_epoch() || !self.are_former_tails_released()
    }

    /// Lets a campaign go on at the witness, starting with a read.
    pub(super) fn enable_witness_vote(&mut self) {
        if let Some(campaign) = self.campaign.as_mut().filter(|campaign| campaign.witness_use == WitnessUse::Unneeded) {
            campaign.witness_use = WitnessUse::Enabled;
            self.witness.is_observation_current = false;
        }
    }

    /// Reads the register again after a change that can overturn its refusal.
    pub(super) fn retry_refused_witness_vote(&mut self) {
        if let Some(campaign) = self.campaign.as_mut().filter(|campaign| campaign.witness_use == WitnessUse::Refused) {
            campaign.witness_use = WitnessUse::Enabled;
            self.witness.is_observation_current = false;
        }
    }

    /// Like [`Self::retry_refused_witness_vote`], without waiting for the next poll of the register.
    pub(super) fn resume_refused_witness_vote(&mut self) {
        if self
            .campaign
            .as_ref()
            .is_some_and(|campaign| campaign.witness_use == WitnessUse::Refused && campaign.phase != Phase::Contested)
        {
            self.cancel_back_off();
        }
        self.retry_refused_witness_vote();
    }

    /// Turns a campaign back to the peer, which is reachable again.
    pub(super) fn resume_campaign_with_peer(&mut self, context: &mut Context) {
        let Some(campaign) = &mut self.campaign else { return };
        campaign.peer_health = PeerHealth::Healthy;
        if campaign.phase != Phase::Vote {
            campaign.witness_use = WitnessUse::Unneeded;
        }
        self.request_peer_vote(context);
    }

    /// Sends or repeats the request of the campaign's phase.
    pub(super) fn request_peer_vote(&mut self, context: &mut Context) {
        let (Some(campaign), Some(peer)) = (&self.campaign, self.get_peer()) else { return };
        let last_position = self.log.get_last_position();
        let body = match campaign.phase {
            // Each request would end the peer's campaign, and with it the peer's back-off.
            Phase::Vote if campaign.peer_vote_term == Some(self.hard_state.term) => return,
            Phase::Vote => MessageBody::RequestVote { last_position },
            _ => MessageBody::PreVote { last_position },
        };
        if !self.must_read_register() {
            self.send_message(context, peer, body);
        }
    }

    pub(super) fn handle_pre_vote_reply(&mut self, context: &mut Context, voter: ReplicaId, decision: VoteDecision) {
        let is_peer = self.get_peer() == Some(voter);
        let is_qualified = self.is_qualified_for_peer_vote();
        let Some(campaign) = self.campaign.as_mut().filter(|campaign| is_peer && campaign.phase != Phase::Vote) else {
            return;
        };
        if decision == VoteDecision::Granted && is_qualified {
            campaign.phase = Phase::PreVoteGranted;
        } else if campaign.witness_use != WitnessUse::Enabled {
            // The peer answers faster than the witness, so yielding to it again would starve the witness vote.
            self.handle_refusal(context, decision);
        }
    }

    pub(super) fn handle_vote_reply(
        &mut self,
        context: &mut Context,
        voter: ProcessId,
        candidate_boot_id: BootId,
        decision: VoteDecision,
        is_term_current: bool,
    ) {
        let is_own_request =
            candidate_boot_id == self.config.process_id.boot_id && self.get_peer() == Some(voter.replica_id);
        if self.campaign.is_none() || !is_own_request {
            return;
        }
        if decision != VoteDecision::Granted || !self.is_qualified_for_peer_vote() {
            self.handle_refusal(context, decision);
        } else if is_term_current && self.is_candidate_of_current_term() {
            self.accept_peer_vote(context, voter);
        }
    }

    /// Where the peer's vote elects nobody, it lets an unverified replica take the witness's vote (R11, T5), and a former
    /// leader have its tails released (T7).
    fn accept_peer_vote(&mut self, context: &mut Context, voter: ProcessId) {
        if !self.needs_witness_vote() {
            // The cached register may predate the previous leader's writes.
            self.witness.is_observation_current = false;
            self.become_leader(context);
        } else if let Some(campaign) = &mut self.campaign {
            (campaign.peer_vote_term, campaign.voter) = (Some(self.hard_state.term), Some(voter));
            self.enable_witness_vote();
            self.resume_refused_witness_vote();
        }
    }

    fn handle_refusal(&mut self, context: &mut Context, decision: VoteDecision) {
        match decision {
            VoteDecision::Leading => {}
            VoteDecision::Contested => {
                self.yield_to_competitor(context, get_competitor_delay(context).min(MAX_PEER_RIVAL_DELAY))
            }
            // A granted vote gets here if R10.3 forbids its use.
            VoteDecision::Unable | VoteDecision::Granted => self.enable_witness_vote(),
        }
    }

    fn yield_to_competitor(&mut self, context: &mut Context, competitor_delay: Duration) {
        let Some(campaign) = self.campaign.as_mut().filter(|campaign| campaign.phase != Phase::Contested) else {
            return;
        };
        campaign.phase = Phase::Contested;
        let delay = competitor_delay.max(MIN_RIVAL_DELAY * (1 << campaign.contest_count));
        campaign.contest_count = MAX_CONTEST_DOUBLINGS.min(campaign.contest_count + 1);
        self.back_off(context, delay);
    }

    /// The competitor has not won by the deadline, so the campaign asks both the peer and the witness.
    pub(super) fn retry_contested_campaign(&mut self, context: &mut Context) {
        if let Some(campaign) = self.campaign.as_mut().filter(|campaign| campaign.phase == Phase::Contested) {
            campaign.phase = Phase::PreVote;
            self.enable_witness_vote();
            self.request_peer_vote(context);
        }
    }

    /// Backs off once for each witness vote of another replica whose entries have not arrived yet (R6).
    pub(super) fn back_off_for_competitor(&mut self, context: &mut Context, register: &Register) {
        let is_competitor_vote = register.voted_for.is_some_and(|vote| vote.replica_id != self.get_replica_id());
        let known_term = self.witness.competitor_term.max(self.log.get_last_position().epoch.term);
        // A peer that has since voted for this replica does not use its own vote.
        let is_vote_unused =
            self.campaign.as_ref().is_some_and(|campaign| campaign.peer_vote_term > Some(register.term));
        if is_competitor_vote && !is_vote_unused && register.term > known_term && self.may_take_witness_vote(register) {
            self.witness.competitor_term = register.term;
            self.back_off(context, get_competitor_delay(context));
        }
    }

    pub(super) fn advance_campaign(&mut self, context: &mut Context) {
        if !self.may_campaign() {
            self.campaign = None;
        }
        if self.is_in_move_epoch() {
            self.enable_witness_vote();
        }
        if let Some(voter) = self.find_voter().filter(|_| !self.needs_witness_vote()) {
            return self.accept_peer_vote(context, voter);
        }
        // The vote stays valid if the campaign has left `Phase::Vote` before the flush.
        let has_durable_vote = self.is_candidate_of_current_term() && self.disk.is_hard_state_durable();
        let Some(campaign) = &mut self.campaign else { return };
        campaign.is_own_vote_durable |= has_durable_vote;
        let Campaign { phase, witness_use, peer_health, is_own_vote_durable, .. } = *campaign;
        let own_vote = Some(self.get_own_vote());
        if let Some(register) = self.witness.get_current_register()
            && (register.term, register.voted_for) == (self.hard_state.term, own_vote)
            && self.is_candidate_of_current_term()
        {
            if is_own_vote_durable {
                if register.holder.is_none() {
                    // After the vote, no fence of an earlier term can land.
                    self.clear_former_tails();
                }
                self.become_leader(context);
                self.start_fence(context);
            }
            return;
        }
        let is_vote_in_flight = self
            .witness
            .get_pending_write()
            .is_some_and(|written| written.voted_for == own_vote && written.last_epoch.term < written.term);
        if phase == Phase::PreVoteGranted && !is_vote_in_flight {
            self.start_election(context, self.get_next_term());
        } else if witness_use == WitnessUse::Enabled && phase != Phase::Contested {
            self.advance_witness_vote(context, phase, peer_health);
        }
    }

    /// R5, preceded by the read that serves as the witness's pre-vote (R6).
    fn advance_witness_vote(&mut self, context: &mut Context, phase: Phase, peer_health: PeerHealth) {
        let Some(register) = self.witness.get_current_register() else {
            return self.read_register(context, false);
        };
        if !self.may_take_witness_vote(register) {
            if self.may_be_named_by_late_fence(register) {
                self.back_off(context, LATE_FENCE_POLL_INTERVAL);
            }
            if let Some(campaign) = &mut self.campaign {
                campaign.witness_use = WitnessUse::Refused;
            }
            if self.is_tail_bound() && self.is_qualified_for_peer_vote() {
                // The peer may have contested the election before the register ruled it out, or voted while there was none.
                self.request_peer_vote(context);
            }
        } else if self.witness.is_call_in_flight() || self.deadline.is_some() {
            // The reply or the deadline continues the campaign.
        } else if self.disk.durable_index < self.log.get_last_index() {
            // So does the flush.
        } else if peer_health == PeerHealth::Failed && self.log.get_last_position().epoch.term == self.hard_state.term {
            // The leader of this term may fence first. A term that was raised in vain would depose it when the link returns.
            let voted = Register { term: self.get_next_term(), voted_for: Some(self.get_own_vote()), ..*register };
            self.write_register(context, voted, false);
        } else if phase != Phase::Vote {
            self.start_election(context, self.get_next_term());
        } else if register.term == self.hard_state.term && register.voted_for.is_some() {
            self.yield_to_competitor(context, get_competitor_delay(context));
        } else if self.disk.is_hard_state_durable() {
            let voted = Register { term: self.hard_state.term, voted_for: Some(self.get_own_vote()), ..*register };
            self.write_register(context, voted, false);
        }
    }

    /// Returns whether a fence from before the replica's reboot could still land, which would satisfy R10.2.
    /// Besides that, only the write of a move can turn a refusal into a vote, for its learner.
    fn may_be_named_by_late_fence(&self, register: &Register) -> bool {
        (self.hard_state.verification != Verification::Verified || !self.is_member())
            && self.log.may_have_solo_epoch_after(register.last_epoch)
    }

    /// R5's epoch and set test, R10.2 and T5.
    fn may_take_witness_vote(&self, register: &Register) -> bool {
        let replica_id = self.get_replica_id();
        let is_trusted = self.is_verified_without_tail(register)
            || (register.replication_set == ReplicationSet::Alone(replica_id) && self.is_supported_by_holder(register))
            || self.find_move_leader(register) == Some(replica_id)
            || self.campaign.as_ref().is_some_and(|campaign| campaign.peer_vote_term == Some(self.hard_state.term));
        let is_log_complete = is_trusted
            && self.is_admitted_by(register)
            && self.hard_state.verification != Verification::RolledBack
            && !self.may_lack_tail_entries(register);
        is_log_complete || self.is_proven_by_tail(register)
    }

    /// Votes for itself in the term of `register`, if that has voted for this process first (R5).
    pub(super) fn claim_witness_vote(&mut self, context: &mut Context, register: &Register) {
        let is_own_vote = (register.term, register.voted_for) == (self.hard_state.term, Some(self.get_own_vote()));
        let is_term_open = self.hard_state.ballot == Ballot::Unused
            && self.following.leader.is_none()
            && !self.disk.is_installing_snapshot();
        if is_own_vote && is_term_open && self.may_campaign() && self.may_take_witness_vote(register) {
            self.campaign.get_or_insert(Campaign::new(Phase::Vote)).witness_use = WitnessUse::Enabled;
            self.start_election(context, register.term);
        }
    }

    fn get_next_term(&self) -> Term {
        Term(self.hard_state.term.0.saturating_add(1))
    }

    /// Votes for itself in `term`. That write follows every log write, so once it is durable and the
    /// requests leave, the whole log is durable too (R10).
    fn start_election(&mut self, context: &mut Context, term: Term) {
        self.enter_term(context, term, Ballot::Cast(self.get_own_vote()));
        if let Some(campaign) = &mut self.campaign {
            (campaign.phase, campaign.is_own_vote_durable) = (Phase::Vote, false);
        }
        self.request_peer_vote(context);
    }

    /// Returns whether this process has voted for itself in a term that has no entries yet.
    fn is_candidate_of_current_term(&self) -> bool {
        self.hard_state.ballot == Ballot::Cast(self.get_own_vote())
            && self.log.get_last_position().epoch.term < self.hard_state.term
    }

    fn get_own_vote(&self) -> Vote {
        self.config.process_id.into()
    }
}

fn get_competitor_delay(context: &Context) -> Duration {
    context.witness_round_trip.saturating_mul(RIVAL_ROUND_TRIP_COUNT).max(MIN_RIVAL_DELAY)
}
