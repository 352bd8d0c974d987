//! Routes messages and link events to the rules that handle them.

use super::{PeerHealth, Replica};
use crate::{Context, Defect, Message, MessageBody, NodeId, ProcessId, ReplicaId, StopReason};

impl Replica {
    /// Handles a message. `sender` is the process at the other end of the link.
    pub fn handle_message(&mut self, context: &mut Context, sender: ProcessId, message: Message) {
        let is_routine = self.is_routine_message(sender, &message);
        match message.body {
            MessageBody::Acknowledge(acknowledgement) if is_routine => {
                self.handle_acknowledgement(context, sender, acknowledgement);
            }
            MessageBody::Append(append) if is_routine => self.handle_append(context, append),
            _ => self.process_input(context, |replica, context| replica.filter_message(context, sender, message)),
        }
    }

    /// Returns whether `message` can only move indexes, and so starts no epoch.
    #[inline]
    pub fn is_routine_message(&self, sender: ProcessId, message: &Message) -> bool {
        let is_current = message.term == self.hard_state.term && message.generation == self.hard_state.generation;
        is_current
            && self.is_converged()
            && match &message.body {
                MessageBody::Acknowledge(_) => true,
                MessageBody::Append(append) => self.is_routine_append(sender.replica_id, append),
                _ => false,
            }
    }

    /// Handles messages of other generations (R12), and those that the replica must not handle yet (R10.1).
    fn filter_message(&mut self, context: &mut Context, sender: ProcessId, message: Message) {
        let sender_id = sender.replica_id;
        let is_superseded = matches!(self.hard_state.stop_reason, Some(StopReason::Superseded { .. }));
        if message.generation > self.hard_state.generation && !is_superseded {
            self.stop(context, StopReason::Superseded { generation: message.generation });
        }
        if message.body == MessageBody::Unavailable {
            self.handle_unavailable(context, sender_id);
        } else if self.is_suspended() || self.must_read_register() || message.generation < self.hard_state.generation {
            if message.generation < self.hard_state.generation {
                context.report_stale_message();
            }
            if self.must_read_register() && self.get_peer() != Some(sender_id) {
                self.witness.deferred_sender = Some(sender_id);
            }
            self.send_message(context, sender_id, MessageBody::Unavailable);
        } else {
            self.route_message(context, sender, message);
        }
    }

    fn route_message(&mut self, context: &mut Context, sender: ProcessId, message: Message) {
        let sender_id = sender.replica_id;
        let is_from_leader = matches!(
            message.body,
            MessageBody::Append(_) | MessageBody::Synchronize { .. } | MessageBody::VerificationTarget { .. }
        );
        let was_leader = self.is_leader();
        let is_term_new = message.term > self.hard_state.term;
        // A replica that has been replaced must not depose a leader with its terms.
        if is_from_leader || self.is_related(sender_id) {
            self.adopt_term(context, message.term);
        }
        let is_term_current = message.term == self.hard_state.term;
        if is_from_leader {
            if !is_term_current {
                context.report_stale_message();
                self.send_message(context, sender_id, MessageBody::NotLeading);
                return;
            }
            let known_leader = if self.is_leader() { Some(self.get_replica_id()) } else { self.following.leader };
            if let Some(known_leader) = known_leader.filter(|leader| *leader != sender_id) {
                self.halt(context, Defect::SecondLeader { term: message.term, known_leader, sender: sender_id });
                return;
            }
            self.follow_leader(sender_id, is_term_new);
        }
        match message.body {
            MessageBody::Append(append) => self.handle_append(context, append),
            MessageBody::Synchronize { session } => self.handle_synchronize(context, sender_id, session),
            MessageBody::VerificationTarget { nonce, position } => {
                self.handle_verification_target(context, sender_id, nonce, position);
            }
            MessageBody::NotLeading => self.handle_not_leading(context, sender_id),
            MessageBody::PreVote { last_position } => self.handle_pre_vote(context, sender_id, last_position),
            MessageBody::PreVoteReply { decision } => self.handle_pre_vote_reply(context, sender_id, decision),
            MessageBody::RequestVote { last_position } => {
                self.handle_vote_request(context, sender, last_position, is_term_current);
            }
            MessageBody::VoteReply { candidate_boot_id, decision } => {
                self.handle_vote_reply(context, sender, candidate_boot_id, decision, is_term_current);
            }
            MessageBody::SynchronizeReply(_) if !self.is_leader() => {
                self.send_message(context, sender_id, MessageBody::NotLeading);
            }
            _ if !is_term_current => context.report_stale_message(),
            MessageBody::Acknowledge(acknowledgement) => self.handle_acknowledgement(context, sender, acknowledgement),
            MessageBody::SynchronizeReply(reply) => self.handle_synchronize_reply(context, sender, &reply),
            MessageBody::Verified => self.handle_verified(context, sender),

            MessageBody::HandOverLeadership => self.handle_handover_request(sender_id),
            MessageBody::Unavailable => {}
        }
        // A peer that lost an election can depose a leader with its term alone, and then nobody leads.
        if was_leader && !self.is_leader() && self.following.leader.is_none() && !self.has_voted() {
            self.start_campaign(context, PeerHealth::Healthy);
        }
    }

    fn is_related(&self, replica_id: ReplicaId) -> bool {
        [self.get_peer(), self.get_learner(), self.following.leader].contains(&Some(replica_id))
    }

    fn handle_not_leading(&mut self, context: &mut Context, sender: ReplicaId) {
        // The term does not matter: a former leader on an old disk has a lower one.
        self.following.unconfirm_leader(sender);
        self.synchronize_follower(context, sender);
        if self.get_peer() == Some(sender) {
            self.request_peer_vote(context);
        }
    }

    fn handle_unavailable(&mut self, context: &mut Context, sender: ReplicaId) {
        self.following.unconfirm_leader(sender);
        // If the message is out of date, the reply restores the progress.
        if self.get_follower_progress(sender).is_some() {
            self.synchronize_follower(context, sender);
        }
        if self.get_peer() == Some(sender) {
            self.start_fence(context);
            self.enable_witness_vote();
        }
    }

    /// Reports a new link to `remote`, or that `remote` is healthy again after a failure. Earlier messages may be
    /// lost, so the replica resynchronizes. It also ends the effect of [`PeerHealth::Failed`] on a campaign.
    /// Call it for the node of the peer, of the learner and of the leader. Any other node is ignored.
    pub fn handle_link_established(&mut self, context: &mut Context, remote: ReplicaId) {
        self.process_input(context, |replica, context| {
            replica.reset_node_progress(context, remote.node_id);
            if replica.get_peer().is_some_and(|peer| peer.node_id == remote.node_id && peer != remote) {
                // The peer's disk has been replaced.
                replica.forget_peer_log(context);
            }
            if replica.is_related(remote) {
                replica.resynchronize(context, remote);
            }
        });
    }

    fn resynchronize(&mut self, context: &mut Context, remote: ReplicaId) {
        if self.is_suspended() {
            self.send_message(context, remote, MessageBody::Unavailable);
        } else if self.is_leader() {
            self.synchronize_follower(context, remote);
        } else {
            // The leader may have restarted on a disk that does not know this replica, so it has to confirm its role.
            self.following.unconfirm_leader(remote);
            if self.campaign.is_some() && self.get_peer() == Some(remote) {
                self.resume_campaign_with_peer(context);
            } else if !self.must_read_register() {
                self.send_message(context, remote, MessageBody::NotLeading);
            }
        }
    }

    /// Reports that the link to `node_id` is down. A leader stops sending to it. Starts no fence and no election.
    pub fn handle_link_lost(&mut self, context: &mut Context, node_id: NodeId) {
        self.process_input(context, |replica, context| replica.reset_node_progress(context, node_id));
    }
}
