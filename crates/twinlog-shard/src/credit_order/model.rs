//! Checks every interleaving of the real [`CreditOrder`] on two leaders and their followers, within budgets of faults.
//!
//! Leader `i` has node ID `2 * i` and leads group `i`, whose follower has the next ID. The leaders' side of
//! `group/replication/holding.rs` is modelled. No timeout of the barrier expires, and no process restarts.

use std::collections::{BTreeSet, HashSet, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;
use std::time::Duration;

use rand::{SeedableRng, rngs::SmallRng};
use twinlog_consensus::{GroupId, LogIndex, LogPosition, MonotonicTime, NodeId};
use twinlog_proto::v1::{ClusterMetadata, GroupPlacement, NodeDescriptor};

use super::{BarrierIo, CreditOrder, Exposure, HeldInput, NodeSurvey, PeerMessage, RackMessage};
use crate::counters::Counters;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Fewer polls than the timeouts of the barrier need.
const MAX_LIVENESS_POLL_COUNT: usize = 30;

static METADATA: LazyLock<ClusterMetadata> = LazyLock::new(|| {
    let create_node = |node_id| NodeDescriptor { node_id, rack: format!("rack-{}", node_id % 2), ..Default::default() };
    let create_group = |id| GroupPlacement { primary_node_id: id, secondary_node_id: id + 1, ..Default::default() };
    ClusterMetadata {
        nodes: (0..4).map(create_node).collect(),
        groups: [0, 2].map(create_group).into(),
        ..Default::default()
    }
});

/// What a leader sends to its follower, or the reverse.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum LinkItem {
    Append { last_index: u64, is_held: bool },
    Acknowledgement(u64),
    Barrier(PeerMessage),
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Group {
    /// `None` is a debit. A credit has the index of its debit in the other group.
    log: Vec<Option<u64>>,
    /// The last index that the leader has sent, that it knows to be applied, and that the follower has applied.
    sent_index: u64,
    stored_index: u64,
    applied_index: u64,
    /// The items on their way to the leader and to the follower. `None` while the link is cut.
    link: Option<[VecDeque<LinkItem>; 2]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Fault {
    Cut,
    Debit,
    /// The clock advances to the next poll.
    Poll,
    /// The clock advances until a coordinator abandons its round.
    Pause,
    Duplicate,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Inject(Fault, usize),
    Heal(usize),
    /// The group logs the credit of the other's first unpaid debit.
    Credit(usize),
    Send(usize),
    DeliverOnLink {
        node_id: usize,
    },
    DeliverInRack(usize),
    DeliverToFollower(usize),
}

impl Action {
    fn get_fault(self) -> Option<Fault> {
        if let Self::Inject(fault, _) = self { Some(fault) } else { None }
    }
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct World {
    orders: [CreditOrder; 4],
    groups: [Group; 2],
    /// The messages between the leaders, with their recipients. They arrive in any order, or never.
    rack_messages: BTreeSet<(usize, RackMessage)>,
    /// The releases that the followers pass on to each other. The leaders do not, which only delays theirs.
    follower_messages: Vec<(usize, PeerMessage)>,
    now: MonotonicTime,
    round_count: u64,
}

impl World {
    fn get_exposure(&self, group: usize) -> Exposure {
        self.orders[2 * group].exposures.get_exposure(GroupId(group as u32)).unwrap_or_default()
    }

    /// Returns the index in the other group of the first debit that `group` has not paid.
    fn find_unpaid_debit(&self, group: usize) -> Option<u64> {
        let debit_indexes = (1..).zip(&self.groups[1 - group].log).filter(|(_, entry)| entry.is_none());
        debit_indexes.map(|(index, _)| index).find(|index| !self.groups[group].log.contains(&Some(*index)))
    }

    fn send_on_link(&mut self, sender: usize, item: LinkItem) {
        if let Some(link) = &mut self.groups[sender / 2].link {
            link[1 - sender % 2].push_back(item);
        }
    }

    fn step_order(&mut self, node_id: usize, call: impl FnOnce(&mut CreditOrder, &mut BarrierIo)) {
        let mut io = BarrierIo {
            now: self.now,
            node_id: NodeId(node_id as u32),
            metadata: &METADATA,
            random: &mut SmallRng::seed_from_u64(self.round_count),
            counters: &mut Counters::default(),
            rack_messages: Vec::new(),
            peer_messages: Vec::new(),
        };
        call(&mut self.orders[node_id], &mut io);
        while let Some((recipient, message)) = io.rack_messages.pop() {
            if recipient == io.node_id {
                self.orders[node_id].handle_rack_message(&mut io, recipient, message);
            } else {
                self.rack_messages.insert((recipient.0 as usize, message));
            }
        }
        assert_eq!(io.counters.credit_barrier_timeouts, 0);
        self.round_count += u64::from(*io.random != SmallRng::seed_from_u64(self.round_count));
        for (recipient, message) in io.peer_messages {
            self.send_on_link(node_id, LinkItem::Barrier(message));
            self.follower_messages.extend((recipient.is_none() && node_id % 2 == 1).then_some((node_id ^ 2, message)));
        }
    }

    /// Ends a loop iteration of a node.
    fn advance_node(&mut self, node_id: usize) {
        let (group, group_id) = (node_id / 2, GroupId(node_id as u32 / 2));
        while let Some(HeldInput::Snapshot(position)) = self.orders[node_id].held_inputs.pop_released_input(group_id) {
            self.groups[group].applied_index = self.groups[group].applied_index.max(position.index.0);
            self.send_on_link(node_id, LinkItem::Acknowledgement(position.index.0));
        }
        while node_id.is_multiple_of(2)
            && self.orders[node_id].get_next_deadline(self.now).is_some_and(|time| time <= self.now)
        {
            self.step_order(node_id, CreditOrder::poll_nodes);
            if self.orders[node_id].needs_survey(self.now) {
                let survey = self.survey_group(group);
                self.step_order(node_id, |order, io| order.handle_survey(io, &survey));
            }
            if !self.orders[node_id].take_released_groups().is_empty() && !self.get_exposure(group).has_credits {
                self.send_on_link(node_id, LinkItem::Barrier(PeerMessage::Apply { group_id }));
            }
        }
    }

    fn survey_group(&self, group: usize) -> NodeSurvey {
        let (exposure, Group { sent_index, stored_index, link, .. }) = (self.get_exposure(group), &self.groups[group]);
        let is_holding = exposure.has_credits && link.is_some();
        let crossed_index = *stored_index.max(if is_holding { sent_index } else { &0 });
        NodeSurvey {
            missing_entry_count: exposure.debit_index.0.saturating_sub(crossed_index),
            is_copying: link.is_some(),
            follower_node_ids: is_holding.then_some(NodeId(2 * group as u32 + 1)).into_iter().collect(),
            is_waiting: is_holding,
        }
    }

    fn handle_item(&mut self, node_id: usize, item: LinkItem) {
        let (group, group_id, sender) = (node_id / 2, GroupId(node_id as u32 / 2), NodeId(node_id as u32 ^ 1));
        match item {
            LinkItem::Append { last_index, is_held } => {
                let position = LogPosition { index: LogIndex(last_index), ..Default::default() };
                self.orders[node_id].held_inputs.hold_input(group_id, sender, HeldInput::Snapshot(position));
                if !is_held {
                    self.orders[node_id].held_inputs.release_group(group_id);
                }
            }
            LinkItem::Acknowledgement(index) => {
                let (exposure, state) = (self.get_exposure(group), &mut self.groups[group]);
                state.stored_index = state.stored_index.max(index);
                if !exposure.has_credits && exposure.debit_index.0 <= index {
                    self.orders[node_id].exposures.remove_group(group_id);
                    self.orders[node_id].record_progress(self.now);
                }
            }
            LinkItem::Barrier(message) => {
                self.step_order(node_id, |order, io| order.handle_peer_message(io, sender, message))
            }
        }
    }

    fn list_actions(&self) -> Vec<Action> {
        let mut actions = Vec::new();
        for (group, state) in self.groups.iter().enumerate() {
            let Some(link) = &state.link else {
                actions.extend([Action::Heal(group), Action::Inject(Fault::Debit, group)]);
                actions.extend(self.find_unpaid_debit(group).map(|_| Action::Credit(group)));
                continue;
            };
            actions.push(Action::Inject(Fault::Cut, group));
            actions.extend((state.sent_index < state.log.len() as u64).then_some(Action::Send(group)));
            let sides = (0..2).filter(|side| !link[*side].is_empty());
            actions.extend(sides.map(|side| Action::DeliverOnLink { node_id: 2 * group + side }));
        }
        for index in 0..self.rack_messages.len() {
            actions.extend([Action::DeliverInRack(index), Action::Inject(Fault::Duplicate, index)]);
        }
        actions.extend((0..self.follower_messages.len()).map(Action::DeliverToFollower));
        actions.extend([Fault::Poll, Fault::Pause].map(|fault| Action::Inject(fault, 0)));
        actions
    }

    fn apply_action(&mut self, action: Action) {
        match action {
            Action::Inject(Fault::Cut, group) => {
                self.groups[group].link = None;
                self.orders[2 * group].exposures.record_lost_stream(GroupId(group as u32));
            }
            Action::Inject(Fault::Debit, group) => {
                self.groups[group].log.push(None);
                let last_index = LogIndex(self.groups[group].log.len() as u64);
                self.orders[2 * group].exposures.record_debits(GroupId(group as u32), last_index);
            }
            Action::Inject(Fault::Poll, _) => self.now = self.now + POLL_INTERVAL,
            Action::Inject(Fault::Pause, _) => self.now = self.now + POLL_INTERVAL * 10,
            Action::Inject(Fault::Duplicate, index) | Action::DeliverInRack(index) => {
                let (node_id, message) = *self.rack_messages.iter().nth(index).expect("the action was listed");
                self.rack_messages
                    .retain(|other| action != Action::DeliverInRack(index) || *other != (node_id, message));
                self.step_order(node_id, |order, io| {
                    order.handle_rack_message(io, NodeId(node_id as u32 ^ 2), message)
                });
            }
            Action::Heal(group) => {
                self.orders[2 * group + 1].held_inputs.restart_stream(GroupId(group as u32));
                let state = &mut self.groups[group];
                (state.link, state.sent_index) = (Some(Default::default()), state.applied_index);
                for node_id in [2 * group, 2 * group + 1] {
                    self.step_order(node_id, |order, io| order.handle_new_link(io, NodeId(node_id as u32 ^ 1)));
                }
                self.handle_item(2 * group, LinkItem::Acknowledgement(self.groups[group].applied_index));
            }
            Action::Credit(group) => {
                self.orders[2 * group].exposures.record_credit(GroupId(group as u32));
                let debit_index = self.find_unpaid_debit(group);
                self.groups[group].log.push(debit_index);
            }
            Action::Send(group) => {
                let (last_index, is_held) = (self.groups[group].log.len() as u64, self.get_exposure(group).has_credits);
                self.groups[group].sent_index = last_index;
                self.send_on_link(2 * group, LinkItem::Append { last_index, is_held });
                self.orders[2 * group].record_progress(self.now);
            }
            Action::DeliverOnLink { node_id } => {
                let item = self.groups[node_id / 2].link.as_mut().and_then(|link| link[node_id % 2].pop_front());
                self.handle_item(node_id, item.expect("the action was listed"));
            }
            Action::DeliverToFollower(index) => {
                let (node_id, message) = self.follower_messages.remove(index);
                self.handle_item(node_id, LinkItem::Barrier(message));
            }
        }
        (0..4).for_each(|node_id| self.advance_node(node_id));
    }

    /// Returns whether the followers would have the debit of each of their credits if the leaders' rack were lost now.
    fn survives_rack_loss(&self) -> bool {
        let mut world = self.clone();
        world.groups.iter_mut().for_each(|group| group.link = None);
        while !world.follower_messages.is_empty() {
            world.apply_action(Action::DeliverToFollower(0));
        }
        (0..2).all(|group| {
            let mut debit_indexes =
                world.groups[group].log[..world.groups[group].applied_index as usize].iter().flatten();
            debit_indexes.all(|index| *index <= world.groups[1 - group].applied_index)
        })
    }

    /// Returns whether the followers apply both logs once the faults have ended, without a timeout of the barrier.
    fn completes_catch_up(&self) -> bool {
        let mut world = self.clone();
        world.rack_messages.clear();
        (0..MAX_LIVENESS_POLL_COUNT).any(|_| {
            world.apply_action(Action::Inject(Fault::Poll, 0));
            while let Some(action) = world.find_fair_action() {
                world.apply_action(action);
            }
            world.groups.iter().all(|group| group.applied_index == group.log.len() as u64)
        })
    }

    fn find_fair_action(&self) -> Option<Action> {
        self.list_actions().into_iter().find(|action| !matches!(action, Action::Inject(..) | Action::Credit(_)))
    }
}

/// Visits each state that follows a cut with empty logs, depth first. `budgets` says how often each fault may happen.
fn check_scenario(budgets: &[(Fault, usize)], max_round_count: u64, checks_liveness: bool) {
    let (hasher, mut state_hashes) = (RandomState::new(), HashSet::new());
    let mut stack = vec![(World::default(), Vec::new())];
    while let Some((world, path)) = stack.pop() {
        assert!(world.survives_rack_loss(), "X23 is violated after {path:?}");
        assert!(!checks_liveness || world.completes_catch_up(), "the catch-up does not end after {path:?}");
        for action in world.list_actions() {
            let path = [&path[..], &[action]].concat();
            let count_faults = |fault| path.iter().filter(|step| step.get_fault() == Some(fault)).count();
            let has_budget =
                |fault| budgets.iter().any(|(other, count)| *other == fault && count_faults(fault) <= *count);
            if action.get_fault().is_none_or(has_budget) {
                let mut world = world.clone();
                world.apply_action(action);
                let fault_counts = Vec::from_iter(budgets.iter().map(|(fault, _)| count_faults(*fault)));
                if world.round_count <= max_round_count && state_hashes.insert(hasher.hash_one((&world, fault_counts)))
                {
                    stack.push((world, path));
                }
            }
        }
    }
    println!("{budgets:?}, {max_round_count} rounds: {} states", state_hashes.len());
}

#[test]
fn barrier_is_safe_and_live_in_one_round_with_a_flap() {
    check_scenario(&[(Fault::Debit, 2), (Fault::Cut, 1)], 1, true);
}

#[test]
fn barrier_is_safe_in_two_rounds() {
    check_scenario(&[(Fault::Debit, 2)], 2, false);
}

#[test]
#[ignore = "takes minutes"]
fn barrier_is_safe_in_two_rounds_with_a_flap() {
    check_scenario(&[(Fault::Debit, 2), (Fault::Cut, 1)], 2, false);
}

#[test]
#[ignore = "takes minutes"]
fn barrier_is_safe_with_repeated_messages_and_an_abandoned_round() {
    check_scenario(&[(Fault::Debit, 2), (Fault::Poll, 1), (Fault::Duplicate, 1)], 1, false);
    check_scenario(&[(Fault::Debit, 3), (Fault::Cut, 1)], 1, false);
    check_scenario(&[(Fault::Debit, 2), (Fault::Pause, 1)], 2, false);
}
