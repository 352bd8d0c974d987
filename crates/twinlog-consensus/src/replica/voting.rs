//! The voter's side of an election (R6, R10).

use super::{PeerHealth, Replica, election::Phase};
use crate::{Ballot, Context, LogPosition, MessageBody, ProcessId, ReplicaId, Verification, VoteDecision};

impl Replica {
    /// Answers a pre-vote. Terms play no part: the candidate adopts the reply's term, and then picks a higher one.
    pub(super) fn handle_pre_vote(&mut self, context: &mut Context, candidate: ReplicaId, last_position: LogPosition) {
        self.following.unconfirm_leader(candidate);
        let mut decision = self.decide_vote(candidate, last_position);
        let is_tied = decision == VoteDecision::Granted && last_position == self.log.get_last_position();
        let has_priority = |phase| phase == Phase::Vote || self.get_replica_id() < candidate;
        let is_competitor = self.campaign.as_ref().is_some_and(|campaign| has_priority(campaign.phase));
        if is_tied && is_competitor && self.is_qualified_for_peer_vote() {
            decision = VoteDecision::Contested;
        }
        self.send_message(context, candidate, MessageBody::PreVoteReply { decision });
        match decision {
            VoteDecision::Leading => self.synchronize_follower(context, candidate),
            VoteDecision::Contested => self.assert_better_claim(context, last_position),
            VoteDecision::Granted | VoteDecision::Unable => {}
        }
    }

    pub(super) fn handle_vote_request(
        &mut self,
        context: &mut Context,
        candidate: ProcessId,
        last_position: LogPosition,
        is_term_current: bool,
    ) {
        let ballot = Ballot::Cast(candidate.into());
        let is_ballot_available = is_term_current && [Ballot::Unused, ballot].contains(&self.hard_state.ballot);
        let decision = match self.decide_vote(candidate.replica_id, last_position) {
            VoteDecision::Granted if is_ballot_available => {
                self.campaign = None;
                // Each write would hold the reply for another flush, so repeated requests could keep it for ever.
                if std::mem::replace(&mut self.hard_state.ballot, ballot) != ballot {
                    self.save_hard_state(context);
                }
                VoteDecision::Granted
            }
            VoteDecision::Granted => VoteDecision::Contested,
            VoteDecision::Contested => {
                self.assert_better_claim(context, last_position);
                VoteDecision::Contested
            }
            decision => decision,
        };
        let reply = MessageBody::VoteReply { candidate_boot_id: candidate.boot_id, decision };
        self.send_message(context, candidate.replica_id, reply);
    }

    /// Applies Raft's comparison of logs, and the restrictions of R10 and R11.
    fn decide_vote(&self, candidate: ReplicaId, last_position: LogPosition) -> VoteDecision {
        if self.get_peer() != Some(candidate) || self.hard_state.verification == Verification::RolledBack {
            VoteDecision::Unable
        } else if self.is_leader() {
            VoteDecision::Leading
        } else if self.has_better_log_than(last_position) {
            if self.is_qualified_for_peer_vote() { VoteDecision::Contested } else { VoteDecision::Unable }
        } else if self.may_support_winner(candidate, last_position.epoch) {
            VoteDecision::Granted
        } else {
            VoteDecision::Unable
        }
    }

    /// A vote for a tail-bound candidate elects only the process that has led its last epoch, and the witness admits only the
    /// survivor of a fenced epoch. That replica must get the vote even if this one has received an entry which it had not
    /// flushed (T5). That process also wins a tie, because it needs no witness (T7).
    fn has_better_log_than(&self, other_end: LogPosition) -> bool {
        let own_end = self.log.get_last_position();
        if self.owns_former_tails() {
            other_end <= own_end
        } else if self.is_tail_bound() {
            other_end.epoch < own_end.epoch
        } else {
            other_end < own_end
        }
    }

    /// Campaigns in place of a candidate that this replica has refused.
    fn assert_better_claim(&mut self, context: &mut Context, other_end: LogPosition) {
        if self.campaign.is_some() {
            self.request_peer_vote(context);
        } else {
            self.start_campaign(context, PeerHealth::Healthy);
        }
        // A candidate with an equal log can contest every pre-vote, but grants its vote in a later term.
        let wins_tie = self.owns_former_tails() && other_end == self.log.get_last_position();
        if let Some(campaign) = self.campaign.as_mut().filter(|campaign| wins_tie && campaign.phase != Phase::Vote) {
            campaign.phase = Phase::PreVoteGranted;
        }
    }

    pub(super) fn has_voted(&self) -> bool {
        matches!(self.hard_state.ballot, Ballot::Cast(_))
    }
}
