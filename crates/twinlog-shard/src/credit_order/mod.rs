//! Lets no credit of a rack cut reach a log in the other rack before its debit (X23).
//!
//! In a cut, debits and credits are *exposed*: they rely on copies in one rack. The groups have paid each other, so no order of
//! their catch-ups has every debit first. Instead the followers in the other rack *hold* the entries and snapshots of groups with
//! exposed credits, until a *barrier* over this rack shows that all exposed debits have crossed. Then all apply them, also if this
//! rack is lost meanwhile. journal/ledger/credits-after-their-debits.md has the alternatives and the cost.

mod coordinator;
mod exposures;
mod held_inputs;
mod message;
#[cfg(test)]
mod model;
mod participant;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rand::RngCore;
use rand::rngs::SmallRng;
use twinlog_consensus::{GroupId, MonotonicTime, NodeId};
use twinlog_proto::v1::ClusterMetadata;

use self::coordinator::Coordinator;
pub(crate) use self::exposures::{Exposure, Exposures};
pub(crate) use self::held_inputs::{HeldInput, HeldInputs};
use self::message::RoundId;
pub(crate) use self::message::{Envelope, PeerMessage, RackMessage};
pub(crate) use self::participant::NodeSurvey;
use self::participant::Participant;
use crate::counters::Counters;

/// A node passes a release on once, unless this many others have followed it.
const MAX_RELEASED_ROUND_COUNT: usize = 16;

/// Returns the period in which lost messages are repeated. It limits a coordinator to 4,000 questions per second.
fn get_poll_interval(metadata: &ClusterMetadata) -> Duration {
    Duration::from_millis(100).max(Duration::from_micros(125) * metadata.nodes.len() as u32)
}

/// The environment of a call on [`CreditOrder`].
pub(crate) struct BarrierIo<'a> {
    pub now: MonotonicTime,
    pub node_id: NodeId,
    pub metadata: &'a ClusterMetadata,
    pub random: &'a mut SmallRng,
    pub counters: &'a mut Counters,
    /// The messages to send, each with its recipient, which may be this node.
    pub rack_messages: Vec<(NodeId, RackMessage)>,
    /// The same for the peers. `None` stands for all of them.
    pub peer_messages: Vec<(Option<NodeId>, PeerMessage)>,
}

impl BarrierIo<'_> {
    fn draw_round_id(&mut self) -> RoundId {
        RoundId(self.random.next_u64())
    }

    /// Returns this node, and those of its rack that may lead a group.
    fn list_rack_nodes(&self) -> BTreeSet<NodeId> {
        let placed_ids =
            BTreeSet::from_iter(self.metadata.groups.iter().flat_map(|placement| placement.list_node_ids()));
        let rack = self.metadata.find_node(self.node_id.0).map(|node| &node.rack);
        let nodes =
            self.metadata.nodes.iter().filter(|node| Some(&node.rack) == rack && placed_ids.contains(&node.node_id));
        nodes.map(|node| NodeId(node.node_id)).chain([self.node_id]).collect()
    }

    fn send_in_rack(&mut self, node_id: NodeId, message: RackMessage) {
        self.rack_messages.push((node_id, message));
    }

    fn send_to_peer(&mut self, node_id: NodeId, message: PeerMessage) {
        self.peer_messages.push((Some(node_id), message));
    }
}

/// A node's state as a leader, as a follower and as a coordinator.
#[derive(Default)]
#[cfg_attr(test, derive(Clone, PartialEq, Eq, Hash))]
pub(crate) struct CreditOrder {
    pub exposures: Exposures,
    pub held_inputs: HeldInputs,
    participant: Participant,
    coordinator: Coordinator,
    released_round_ids: VecDeque<RoundId>,
    /// The groups that had exposed credits at a release, until their leaders are told.
    released_group_ids: Vec<GroupId>,
    is_survey_due: bool,
}

impl CreditOrder {
    pub fn get_next_deadline(&self, now: MonotonicTime) -> Option<MonotonicTime> {
        let has_work = self.is_survey_due
            || !self.released_group_ids.is_empty()
            || self.held_inputs.find_released_group().is_some();
        let request_time = (!self.exposures.is_empty()).then(|| self.participant.get_request_time());
        has_work.then_some(now).or(request_time.into_iter().chain(self.coordinator.get_next_deadline()).min())
    }

    pub fn handle_rack_message(&mut self, io: &mut BarrierIo, sender: NodeId, message: RackMessage) {
        match message {
            RackMessage::Request => self.coordinator.handle_request(io),
            RackMessage::Status(status) => self.coordinator.handle_status(io, sender, status),
            RackMessage::Confirmation { round_id, is_unchanged } => {
                self.coordinator.handle_confirmation(io, sender, round_id, is_unchanged)
            }
            RackMessage::Prepare { round_id, poll_number } => {
                self.handle_question(io, sender, round_id, Some(poll_number))
            }
            RackMessage::Confirm(round_id) => self.handle_question(io, sender, round_id, None),
            RackMessage::Release(round_id) => self.release_round(io, round_id),
        }
    }

    fn handle_question(&mut self, io: &BarrierIo, sender: NodeId, round_id: RoundId, poll_number: Option<u32>) {
        if !self.released_round_ids.contains(&round_id) {
            self.participant.handle_question(io, sender, round_id, poll_number);
            self.is_survey_due = true;
        }
    }

    /// Handles a message of `sender` that needs no replica.
    pub fn handle_peer_message(&mut self, io: &mut BarrierIo, sender: NodeId, message: PeerMessage) {
        match message {
            PeerMessage::Mark(round_id) => {
                self.held_inputs.mark_inputs(sender, round_id);
                io.send_to_peer(sender, PeerMessage::Marked(round_id));
            }
            PeerMessage::Marked(round_id) => {
                self.participant.handle_marked(sender, round_id);
                self.is_survey_due = true;
            }
            PeerMessage::Released(round_id) => self.release_round(io, round_id),
            PeerMessage::Apply { group_id } => self.held_inputs.release_group(group_id),
            PeerMessage::SnapshotHeld { .. } => {}
        }
    }

    /// Repeats the releases, which may have been lost with the previous connection to `node_id`. That node must pass them on
    /// before it applies a credit that is no longer held, or the loss of this rack could leave the debit held for ever.
    pub fn handle_new_link(&mut self, io: &mut BarrierIo, node_id: NodeId) {
        self.released_round_ids.iter().rev().for_each(|id| io.send_to_peer(node_id, PeerMessage::Released(*id)));
    }

    fn release_round(&mut self, io: &mut BarrierIo, round_id: RoundId) {
        if self.released_round_ids.contains(&round_id) {
            return;
        }
        self.released_round_ids.truncate(MAX_RELEASED_ROUND_COUNT - 1);
        self.released_round_ids.push_front(round_id);
        io.peer_messages.push((None, PeerMessage::Released(round_id)));
        self.held_inputs.release_round(round_id);
        if let Some((change, is_marked)) = self.participant.end_round(io.now, round_id) {
            self.released_group_ids.extend(self.exposures.clear_groups(change, is_marked));
        }
    }

    /// Records that the other rack has received more of an exposed group.
    pub fn record_progress(&mut self, now: MonotonicTime) {
        self.participant.expedite_request(now);
        self.is_survey_due = true;
    }

    pub fn take_released_groups(&mut self) -> Vec<GroupId> {
        std::mem::take(&mut self.released_group_ids)
    }

    /// Returns whether [`Self::handle_survey`] is due.
    pub fn needs_survey(&self, now: MonotonicTime) -> bool {
        self.is_survey_due || (!self.exposures.is_empty() && now >= self.participant.get_request_time())
    }

    pub fn handle_survey(&mut self, io: &mut BarrierIo, survey: &NodeSurvey) {
        self.is_survey_due = false;
        self.participant.answer_coordinators(io, survey, self.exposures.get_last_change());
    }

    pub fn is_coordinating(&self) -> bool {
        self.coordinator.get_next_deadline().is_some()
    }

    pub fn poll_nodes(&mut self, io: &mut BarrierIo) {
        self.coordinator.poll_nodes(io);
    }
}
