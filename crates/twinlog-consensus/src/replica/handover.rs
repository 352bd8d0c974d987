//! Handover (R15).

use super::{
    Replica,
    election::{Campaign, Phase},
};
use crate::{Context, GroupState, MessageBody, ReplicaId, RequestError, Verification};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum HandoverPhase {
    /// The leader waits until its whole log has committed.
    Draining,
    /// The peer has been asked to start an election.
    Requested,
}

impl Replica {
    /// Hands leadership to the peer once it holds the whole log (R15). Needs [`GroupState::Paired`].
    /// `append_command` is refused until the replica steps down, fences, or the handover is cancelled.
    pub fn hand_over_leadership(&mut self, context: &mut Context) -> Result<(), RequestError> {
        self.get_leadership()?;
        let group_state = self.get_group_state();
        if group_state != GroupState::Paired {
            return Err(RequestError::NotPaired { group_state });
        }
        self.process_input(context, |replica, _| replica.set_handover_phase(Some(HandoverPhase::Draining)));
        Ok(())
    }

    /// Accepts commands again after a handover that took too long.
    pub fn cancel_handover(&mut self, context: &mut Context) {
        self.process_input(context, |replica, _| replica.set_handover_phase(None));
    }

    /// Returns whether the leader has asked its peer to start an election.
    pub fn has_requested_handover(&self) -> bool {
        self.leadership.as_ref().is_some_and(|leadership| leadership.handover == Some(HandoverPhase::Requested))
    }

    fn set_handover_phase(&mut self, phase: Option<HandoverPhase>) {
        if let Some(leadership) = &mut self.leadership {
            leadership.handover = phase;
        }
    }

    pub(super) fn advance_handover(&mut self, context: &mut Context) {
        let (Some(leadership), Some(peer)) = (&self.leadership, self.get_peer()) else { return };
        let last_index = self.log.get_last_index();
        if leadership.handover == Some(HandoverPhase::Draining)
            && self.get_group_state() == GroupState::Paired
            && self.commit_index == last_index
            && leadership.get_peer_progress().is_some_and(|progress| progress.durable_index == last_index)
        {
            self.set_handover_phase(Some(HandoverPhase::Requested));
            self.send_message(context, peer, MessageBody::HandOverLeadership);
        }
    }

    pub(super) fn handle_handover_request(&mut self, sender: ReplicaId) {
        if self.following.leader == Some(sender) && self.hard_state.verification == Verification::Verified {
            self.campaign = Some(Campaign::new(Phase::PreVoteGranted));
        }
    }
}
