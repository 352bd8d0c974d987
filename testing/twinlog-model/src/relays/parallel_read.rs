//! The read that a relay sends to all processes of the CAS service at once.
//!
//! This is a model of the rules of `twinlog-cas-server`'s `relayed_read` and `Member::read_as_leader`, and not their code,
//! which runs inside Raft. Raft itself is abstract: a leader has every committed write in its log, and applies them later.

use super::{CheckedWorld, check_world};
use crate::{Counterexample, Statistics};

const PROCESS_COUNT: usize = 3;
const MAX_TERM: u8 = 3;
const MAX_WRITE_COUNT: u8 = 2;

/// A rule that a run leaves out, to show that the check needs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum OmittedRule {
    /// A follower still has its vote for that leader after the read has started.
    FollowerVote,
    /// The leader's own vote is unchanged.
    LeaderVote,
    /// The leader has applied an entry of its own term.
    OwnEntry,
    /// The process leads since its last start.
    RunningLeader,
    /// The leader waits for the next confirmation of a follower.
    NextConfirmation,
}

/// A term and its candidate.
type LeaderId = (u8, usize);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Process {
    vote: LeaderId,
    is_leading: bool,
    /// The leader that has written the last applied entry, and the number of applied writes.
    applied: (LeaderId, u8),
    /// The applied state after a restart.
    snapshot: (LeaderId, u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Read {
    /// From a status of any age.
    leader_id: LeaderId,
    /// The writes that a client had seen at the start.
    min_write_count: u8,
    /// Whether the processes were cut from each other at the start, with no confirmation on its way.
    must_fail: bool,
    has_reached_leader: bool,
    has_confirmation: bool,
    write_count: Option<u8>,
    has_follower_vote: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Campaign(usize),
    Vote { candidate: usize, voter: usize },
    Commit { leader: usize, follower: usize, is_write: bool },
    TakeSnapshot(usize),
    Restart(usize),
    CutProcesses,
    Confirm { leader: usize, follower: usize },
    DeliverConfirmation,
    StartRead(LeaderId),
    ReachLeader,
    AnswerAsLeader,
    AnswerAsFollower(usize),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    omitted_rule: Option<OmittedRule>,
    processes: [Process; PROCESS_COUNT],
    /// A leader applies a write, and then answers its client.
    write_count: u8,
    has_restarted: bool,
    is_cut: bool,
    /// A follower's confirmation on its way to the leader.
    confirmation: Option<LeaderId>,
    read: Option<Read>,
}

impl World {
    fn holds(&self, rule: OmittedRule, condition: bool) -> bool {
        condition || self.omitted_rule == Some(rule)
    }

    fn list_peer_actions(&self, index: usize, peer_index: usize, actions: &mut Vec<Action>) {
        let (process, peer) = (self.processes[index], self.processes[peer_index]);
        if process.vote.1 == index && peer.vote.0 < process.vote.0 {
            actions.push(Action::Vote { candidate: index, voter: peer_index });
        }
        if process.is_leading && peer.vote == process.vote {
            actions.push(Action::Commit { leader: index, follower: peer_index, is_write: false });
            if self.write_count < MAX_WRITE_COUNT {
                actions.push(Action::Commit { leader: index, follower: peer_index, is_write: true });
            }
            actions
                .extend(self.confirmation.is_none().then_some(Action::Confirm { leader: index, follower: peer_index }));
        }
    }

    fn list_read_actions(&self, read: Read, actions: &mut Vec<Action>) {
        use OmittedRule::*;
        let leader = self.processes[read.leader_id.1];
        actions.extend((!read.has_reached_leader).then_some(Action::ReachLeader));
        let can_answer = read.has_reached_leader
            && read.write_count.is_none()
            && self.holds(NextConfirmation, read.has_confirmation)
            && self.holds(RunningLeader, leader.is_leading)
            && self.holds(LeaderVote, leader.vote == read.leader_id)
            && self.holds(OwnEntry, leader.applied.0 == read.leader_id);
        actions.extend(can_answer.then_some(Action::AnswerAsLeader));
        let can_vote = |index: &usize| {
            *index != read.leader_id.1 && self.holds(FollowerVote, self.processes[*index].vote == read.leader_id)
        };
        actions.extend((0..PROCESS_COUNT).filter(can_vote).map(Action::AnswerAsFollower));
    }

    fn get_read(&mut self) -> &mut Read {
        self.read.as_mut().expect("only the actions of a started read are listed")
    }
}

impl CheckedWorld for World {
    type Action = Action;

    fn list_actions(&self, actions: &mut Vec<Action>) {
        for (index, process) in self.processes.iter().enumerate() {
            actions.extend((process.vote.0 < MAX_TERM).then_some(Action::Campaign(index)));
            // The processes are symmetric, and process 0 is the first leader.
            if index == 0 && !self.has_restarted {
                actions.extend([Action::TakeSnapshot(index), Action::Restart(index)]);
            }
            for peer_index in (0..PROCESS_COUNT).filter(|peer_index| *peer_index != index && !self.is_cut) {
                self.list_peer_actions(index, peer_index, actions);
            }
        }
        actions.push(Action::CutProcesses);
        actions.extend(self.confirmation.map(|_| Action::DeliverConfirmation));
        match self.read {
            Some(read) => self.list_read_actions(read, actions),
            None => actions.extend((1..=MAX_TERM).map(|term| Action::StartRead((term, 0)))),
        }
    }

    fn apply_action(&mut self, action: Action) -> Result<(), String> {
        match action {
            Action::Campaign(index) => {
                let process = &mut self.processes[index];
                (process.vote, process.is_leading) = ((process.vote.0 + 1, index), false);
            }
            Action::Vote { candidate, voter } => {
                let vote = self.processes[candidate].vote;
                (self.processes[voter].vote, self.processes[voter].is_leading) = (vote, false);
                // A restarted leader leads only in a new term, in which it has applied nothing.
                self.processes[candidate].is_leading |= self.processes[candidate].applied.0 != vote;
            }
            Action::Commit { leader, is_write, .. } => {
                self.write_count += u8::from(is_write);
                self.processes[leader].applied = (self.processes[leader].vote, self.write_count);
            }
            Action::TakeSnapshot(index) => self.processes[index].snapshot = self.processes[index].applied,
            Action::Restart(index) => {
                let process = &mut self.processes[index];
                (process.applied, process.is_leading, self.has_restarted) = (process.snapshot, false, true);
            }
            Action::CutProcesses => self.is_cut = true,
            Action::Confirm { leader, .. } => self.confirmation = Some(self.processes[leader].vote),
            Action::DeliverConfirmation => {
                let leader_id = self.confirmation.take();
                if let Some(read) = self.read.as_mut().filter(|read| read.has_reached_leader) {
                    read.has_confirmation |= leader_id == Some(read.leader_id);
                }
            }
            Action::StartRead(leader_id) => {
                self.read = Some(Read {
                    leader_id,
                    min_write_count: self.write_count,
                    must_fail: self.is_cut && self.confirmation.is_none(),
                    has_reached_leader: false,
                    has_confirmation: false,
                    write_count: None,
                    has_follower_vote: false,
                });
            }
            Action::ReachLeader => self.get_read().has_reached_leader = true,
            Action::AnswerAsLeader => {
                let leader_index = self.get_read().leader_id.1;
                self.get_read().write_count = Some(self.processes[leader_index].applied.1);
            }
            Action::AnswerAsFollower(_) => self.get_read().has_follower_vote = true,
        }
        match self.read.filter(|_| self.has_relayed_answer()) {
            Some(read) if read.write_count < Some(read.min_write_count) => Err(format!("stale value: {read:?}")),
            Some(read) if read.must_fail => Err(format!("no majority: {read:?}")),
            _ => Ok(()),
        }
    }

    fn has_relayed_answer(&self) -> bool {
        self.read.is_some_and(|read| read.write_count.is_some() && read.has_follower_vote)
    }
}

/// Checks that a read has every write that a client had seen at its start, and that it fails without a majority.
pub fn check_parallel_read(
    omitted_rule: Option<OmittedRule>,
    thread_count: usize,
) -> Result<Statistics, Counterexample> {
    let mut world = World { omitted_rule, ..World::default() };
    for action in [Action::Campaign(0), Action::Vote { candidate: 0, voter: 1 }] {
        world.apply_action(action).expect("no read has started");
    }
    check_world(world, thread_count)
}
