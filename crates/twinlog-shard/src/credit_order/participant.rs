//! A node's part in the rounds of its rack's coordinators.

use std::collections::{BTreeSet, VecDeque};

use twinlog_consensus::{MonotonicTime, NodeId};

use super::exposures::ChangeNumber;
use super::message::{NodeStatus, PeerMessage, RackMessage, RoundId};
use super::{BarrierIo, get_poll_interval};

/// The first nodes of a rack coordinate, and after those the node itself. Its own round times out, so its wait is bounded.
const COORDINATOR_CANDIDATE_COUNT: usize = 3;
/// A coordinator is passed over after this many unanswered requests.
const MAX_REQUEST_COUNT: usize = 4;
const MAX_ROUND_COUNT: usize = COORDINATOR_CANDIDATE_COUNT + 1;

/// What the other rack has of the node's exposed debits.
#[derive(Default)]
pub(crate) struct NodeSurvey {
    pub missing_entry_count: u64,
    pub is_copying: bool,
    /// The nodes that hold entries or snapshots of this one.
    pub follower_node_ids: BTreeSet<NodeId>,
    /// Whether a group with exposed credits reaches the other rack.
    pub is_waiting: bool,
}

#[cfg_attr(test, derive(Clone, PartialEq, Eq, Hash))]
struct Round {
    id: RoundId,
    coordinator: NodeId,
    poll_number: u32,
    is_status_due: bool,
    is_confirmation_due: bool,
    /// A release clears the exposures up to this change.
    covered_change: ChangeNumber,
    /// Set once the marks for `covered_change` are sent: the followers that have not answered.
    unmarked_node_ids: Option<BTreeSet<NodeId>>,
    /// Set once the coordinator was told that all are marked. A later mark could cover a credit from after the second phase.
    is_prepared: bool,
}

#[derive(Default)]
#[cfg_attr(test, derive(Clone, PartialEq, Eq, Hash))]
pub(super) struct Participant {
    rounds: VecDeque<Round>,
    next_request_at: MonotonicTime,
    unanswered_request_count: usize,
}

impl Participant {
    /// `poll_number` is `None` for a `Confirm`.
    pub fn handle_question(&mut self, io: &BarrierIo, coordinator: NodeId, id: RoundId, poll_number: Option<u32>) {
        // The status repeats the request, and the next one follows the next question.
        (self.next_request_at, self.unanswered_request_count) = (io.now + get_poll_interval(io.metadata) * 3, 0);
        if self.find_round(id).is_none() {
            self.rounds.truncate(MAX_ROUND_COUNT - 1);
            self.rounds.push_front(Round {
                id,
                coordinator,
                poll_number: 0,
                is_status_due: false,
                is_confirmation_due: false,
                covered_change: ChangeNumber::default(),
                unmarked_node_ids: None,
                is_prepared: false,
            });
        }
        if let Some(round) = self.find_round(id) {
            match poll_number {
                Some(number) => (round.poll_number, round.is_status_due) = (round.poll_number.max(number), true),
                None => round.is_confirmation_due = true,
            }
        }
    }

    pub fn handle_marked(&mut self, sender: NodeId, id: RoundId) {
        if let Some(node_ids) = self.find_round(id).and_then(|round| round.unmarked_node_ids.as_mut()) {
            node_ids.remove(&sender);
        }
    }

    /// Ends a released round, and returns the last change that it covers, and whether the followers have marked that.
    pub fn end_round(&mut self, now: MonotonicTime, id: RoundId) -> Option<(ChangeNumber, bool)> {
        let index = self.rounds.iter().position(|round| round.id == id)?;
        self.next_request_at = now;
        self.rounds.remove(index).map(|round| (round.covered_change, round.is_prepared))
    }

    pub fn get_request_time(&self) -> MonotonicTime {
        self.next_request_at
    }

    /// Makes the next [`Self::answer_coordinators`] send a request, unless a coordinator polls this node.
    pub fn expedite_request(&mut self, now: MonotonicTime) {
        if self.rounds.is_empty() && self.unanswered_request_count == 0 {
            self.next_request_at = now;
        }
    }

    /// Sends the marks, the answers and the request that `survey` allows. `change` is the node's latest.
    pub fn answer_coordinators(&mut self, io: &mut BarrierIo, survey: &NodeSurvey, change: ChangeNumber) {
        self.rounds.iter_mut().for_each(|round| round.send_answers(io, survey, change));
        if io.now < self.next_request_at {
            return;
        }
        self.next_request_at = io.now + get_poll_interval(io.metadata);
        if !survey.is_waiting {
            self.unanswered_request_count = 0;
            return;
        }
        let candidates = io.list_rack_nodes().into_iter().take(COORDINATOR_CANDIDATE_COUNT);
        let coordinator = candidates.into_iter().nth(self.unanswered_request_count / MAX_REQUEST_COUNT);
        self.unanswered_request_count += 1;
        io.send_in_rack(coordinator.unwrap_or(io.node_id), RackMessage::Request);
    }

    fn find_round(&mut self, id: RoundId) -> Option<&mut Round> {
        self.rounds.iter_mut().find(|round| round.id == id)
    }
}

impl Round {
    fn send_answers(&mut self, io: &mut BarrierIo, survey: &NodeSurvey, change: ChangeNumber) {
        let (round_id, is_complete) = (self.id, survey.missing_entry_count == 0);
        // Only a question extends the round to later exposures. An abandoned round must not cover those of the next cut.
        if self.is_status_due && !self.is_prepared && self.covered_change != change {
            (self.covered_change, self.unmarked_node_ids) = (change, None);
        }
        let is_unchanged = is_complete && self.covered_change == change;
        if is_unchanged && !self.is_prepared {
            let unmarked_node_ids = self.unmarked_node_ids.get_or_insert_with(|| {
                survey
                    .follower_node_ids
                    .iter()
                    .for_each(|node_id| io.send_to_peer(*node_id, PeerMessage::Mark(round_id)));
                survey.follower_node_ids.clone()
            });
            self.is_prepared = unmarked_node_ids.is_empty();
            self.is_status_due |= self.is_prepared;
        }
        if std::mem::take(&mut self.is_status_due) {
            let status = NodeStatus {
                round_id,
                poll_number: self.poll_number,
                missing_entry_count: survey.missing_entry_count.max(u64::from(!self.is_prepared)),
                is_copying: survey.is_copying,
                is_waiting: survey.is_waiting,
            };
            io.send_in_rack(self.coordinator, RackMessage::Status(status));
        }
        if std::mem::take(&mut self.is_confirmation_due) {
            let is_unchanged = is_unchanged && self.is_prepared;
            io.send_in_rack(self.coordinator, RackMessage::Confirmation { round_id, is_unchanged });
        }
    }
}
