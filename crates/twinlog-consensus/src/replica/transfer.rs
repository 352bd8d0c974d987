//! Leadership transfer (R15).

use super::{
    Replica,
    election::{Campaign, Phase},
};
use crate::{Context, GroupState, MessageBody, ReplicaId, RequestError, Verification};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum TransferPhase {
    /// The leader waits until its whole log has committed.
    Draining,
    /// The peer has been asked to start an election.
    Requested,
}

impl Replica {
    /// Hands leadership to the peer once it holds the whole log (R15). Needs [`GroupState::Paired`].
    /// `append_command` is refused until the replica steps down, fences, or the transfer is cancelled.
    pub fn transfer_leadership(&mut self, context: &mut Context) -> Result<(), RequestError> {
        self.get_leadership()?;
        let group_state = self.get_group_state();
        if group_state != GroupState::Paired {
            return Err(RequestError::NotPaired { group_state });
        }
        self.process_input(context, |replica, _| replica.set_transfer_phase(Some(TransferPhase::Draining)));
        Ok(())
    }

    /// Accepts commands again after a transfer that took too long.
    pub fn cancel_leadership_transfer(&mut self, context: &mut Context) {
        self.process_input(context, |replica, _| replica.set_transfer_phase(None));
    }

    /// Returns whether the leader has asked its peer to start an election.
    pub fn has_requested_transfer(&self) -> bool {
        self.leadership.as_ref().is_some_and(|leadership| leadership.transfer == Some(TransferPhase::Requested))
    }

    fn set_transfer_phase(&mut self, phase: Option<TransferPhase>) {
        if let Some(leadership) = &mut self.leadership {
            leadership.transfer = phase;
        }
    }

    pub(super) fn advance_transfer(&mut self, context: &mut Context) {
        let (Some(leadership), Some(peer)) = (&self.leadership, self.get_peer()) else { return };
        let last_index = self.log.get_last_index();
        if leadership.transfer == Some(TransferPhase::Draining)
            && self.get_group_state() == GroupState::Paired
            && self.commit_index == last_index
            && leadership.get_peer_progress().is_some_and(|progress| progress.durable_index == last_index)
        {
            self.set_transfer_phase(Some(TransferPhase::Requested));
            self.send_message(context, peer, MessageBody::TransferLeadership);
        }
    }

    pub(super) fn handle_transfer_request(&mut self, sender: ReplicaId) {
        if self.following.leader == Some(sender) && self.hard_state.verification == Verification::Verified {
            self.campaign = Some(Campaign::new(Phase::PreVoteGranted));
        }
    }
}
