//! A group in which all work completes at once, except for what a test holds back.

use std::cell::Cell;

use twinlog_consensus::{
    BlockedReason, CommitMode, GroupState, MessageBody, PeerHealth, Register, Replica, ReplicationSet, Status,
    TailSpace, TailUse,
};
use twinlog_model::{Action, Delivery, FIRST_HOLDER, HolderAction, NodeIndex, Payload, RestartKind, World};

pub const A: NodeIndex = 0;
pub const B: NodeIndex = 1;
/// A node that has no replica at first.
pub const C: NodeIndex = 2;
/// The holder that every node uses at first.
pub const HOLDER: NodeIndex = FIRST_HOLDER;
pub const SECOND_HOLDER: NodeIndex = FIRST_HOLDER + 1;

/// Work that does not complete until the test releases it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hold {
    Flushes(NodeIndex),
    /// The store confirms no write of the node's record, and for a holder no read either.
    Records(NodeIndex),
    /// The store answers no probe of the node.
    Probes(NodeIndex),
    /// The node's register calls do not reach the store.
    Requests(NodeIndex),
    /// The node's register calls are executed, and their replies do not arrive.
    Replies(NodeIndex),
    MessagesFrom(NodeIndex),
    MessagesBetween {
        source: NodeIndex,
        destination: NodeIndex,
    },
    AppendsFrom(NodeIndex),
    AcknowledgementsFrom(NodeIndex),
}

pub struct TestGroup {
    pub world: World,
    holds: Vec<Hold>,
    call_count: Cell<usize>,
}

impl Hold {
    fn blocks(self, world: &World, action: Action) -> bool {
        let Action::Deliver(index) = action else {
            let is_record_call =
                |node| matches!(action, Action::Holder(index, HolderAction::CallRecord(_)) if index == node);
            return match self {
                Self::Flushes(node) | Self::Records(node) if is_record_call(node) => true,
                Self::Flushes(node) => {
                    [Action::Flush(node), Action::Holder(node, HolderAction::Flush)].contains(&action)
                }
                Self::Probes(node) => action == Action::ConfirmProbe(node),
                Self::Records(node) => action == Action::ConfirmRecord(node),
                Self::Requests(node) => action == Action::ExecuteCall(node),
                Self::Replies(node) => action == Action::DeliverReply(node),
                _ => false,
            };
        };
        let envelope = world.get_envelope(index);
        let body = if let Payload::Message(message) = &envelope.payload { Some(&message.body) } else { None };
        match (self, body) {
            (Self::MessagesBetween { source, destination }, _) => {
                (envelope.source, envelope.destination) == (source, destination)
            }
            (Self::MessagesFrom(node), _)
            | (Self::AppendsFrom(node), Some(MessageBody::Append(_)))
            | (Self::AcknowledgementsFrom(node), Some(MessageBody::Acknowledge(_))) => envelope.source == node,
            _ => false,
        }
    }
}

impl TestGroup {
    /// Returns a new group without a leader.
    pub fn start() -> Self {
        Self { world: World::new(3, Delivery::Unordered), holds: Vec::new(), call_count: Cell::new(0) }
    }

    /// Returns a group in which A leads term 1, paired with B.
    pub fn start_paired() -> Self {
        Self::start().elect_first_leader()
    }

    /// Like [`Self::start_paired`], with two holders and `node_count` other nodes.
    pub fn start_with_holders(node_count: usize, tail_use: TailUse) -> Self {
        let mut world = World::new(node_count, Delivery::Unordered);
        world.add_holders(2, tail_use);
        Self { world, ..Self::start() }.elect_first_leader()
    }

    /// Like [`Self::start_solo`], in a tail epoch. The backup of A's disk is from before that commit.
    pub fn start_tail_epoch(tail_use: TailUse) -> Self {
        Self::start_tail_epoch_with_space(tail_use, TailSpace::Available)
    }

    /// The tail is retained only if `space` is available.
    pub fn start_tail_epoch_with_space(tail_use: TailUse, space: TailSpace) -> Self {
        let mut group = Self::start_with_holders(3, tail_use);
        group.run(Action::Holder(HOLDER, HolderAction::SetSpace(space)));
        group.cut_and_fence(A, B);
        group.run(Action::BackUpDisk(A));
        group.assert_commits(A);
        group.assert_holder(Some(HOLDER));
        group.take_call_count();
        group
    }

    fn elect_first_leader(mut self) -> Self {
        self.run(Action::Campaign(A, PeerHealth::Healthy));
        self.assert_paired(A);
        self.take_call_count();
        self
    }

    /// Returns a group in which A has committed an entry alone in epoch 1.1, and cannot reach B.
    pub fn start_solo() -> Self {
        let mut group = Self::start_paired();
        group.cut_and_fence(A, B);
        group.assert_commits(A);
        group.take_call_count();
        group
    }

    /// Applies `action`, and completes all work that is not held.
    #[track_caller]
    pub fn run(&mut self, action: Action) {
        self.world.apply_action(action).unwrap();
        self.settle();
    }

    #[track_caller]
    fn settle(&mut self) {
        let is_allowed = |world: &World, action: Action| {
            let is_allowed = !self.holds.iter().any(|hold| hold.blocks(world, action));
            let is_call = is_allowed && matches!(action, Action::ExecuteCall(_));
            self.call_count.set(self.call_count.get() + usize::from(is_call));
            is_allowed
        };
        self.world.settle(is_allowed).unwrap();
    }

    pub fn hold(&mut self, hold: Hold) {
        self.holds.push(hold);
    }

    #[track_caller]
    pub fn release(&mut self, hold: Hold) {
        self.holds.retain(|other| *other != hold);
        self.settle();
    }

    /// Lets the last held message from `source` overtake the others.
    #[track_caller]
    pub fn deliver_newest_message(&mut self, source: NodeIndex) {
        self.run(self.list_held_actions(Hold::MessagesFrom(source)).pop().unwrap());
    }

    /// Returns the work that `hold` blocks, oldest first.
    pub fn list_held_actions(&self, hold: Hold) -> Vec<Action> {
        let mut actions = Vec::new();
        self.world.list_completions(&mut actions);
        actions.retain(|action| hold.blocks(&self.world, *action));
        actions
    }

    /// Restarts `node`, which loses its unflushed writes. Its links stay down.
    #[track_caller]
    pub fn restart(&mut self, node: NodeIndex, kind: RestartKind) {
        self.run(Action::Restart { node, kind, kept_write_count: 0 });
    }

    #[track_caller]
    pub fn restart_holder(&mut self, kind: RestartKind) {
        self.run(Action::Holder(HOLDER, HolderAction::Restart { kind, kept_write_count: 0 }));
    }

    /// Connects both replicas, and lets each campaign until its back-offs have ended.
    #[track_caller]
    pub fn campaign_together(&mut self) {
        self.run(Action::Connect(A, B));
        for node in [A, B, A, B] {
            if self.get_replica(node).get_leader().is_none() {
                self.run(Action::Campaign(node, PeerHealth::Healthy));
            }
            self.run(Action::ExpireDeadline(node));
        }
    }

    #[track_caller]
    pub fn cut_and_fence(&mut self, leader: NodeIndex, peer: NodeIndex) {
        self.run(Action::Disconnect(leader, peer));
        self.run(Action::Fence(leader));
    }

    #[track_caller]
    pub fn connect_and_pair(&mut self, leader: NodeIndex, follower: NodeIndex) {
        self.run(Action::Connect(leader, follower));
        self.run(Action::PairWith { leader, follower });
    }

    /// Makes `learner` copy the log, and then replace the peer of `leader`.
    #[track_caller]
    pub fn replace_peer(&mut self, leader: NodeIndex, learner: NodeIndex) {
        self.run(Action::SetLearner { leader, learner: Some(learner) });
        self.connect_and_pair(leader, learner);
    }

    /// Makes `node` campaign as it does when its peer is silent.
    #[track_caller]
    pub fn campaign_alone(&mut self, node: NodeIndex) {
        self.run(Action::Campaign(node, PeerHealth::Failed));
    }

    /// Answers the register call of `node` with `Unknown`, and lets its back-off end.
    #[track_caller]
    pub fn time_out_call(&mut self, node: NodeIndex) {
        self.run(Action::TimeOutCall(node));
        self.run(Action::ExpireDeadline(node));
    }

    /// Returns the number of register calls that the store has executed since the last use of this method.
    pub fn take_call_count(&mut self) -> usize {
        self.call_count.take()
    }

    #[track_caller]
    pub fn get_replica(&self, node: NodeIndex) -> &Replica {
        self.world.get_node(node).replica.as_ref().unwrap()
    }

    pub fn get_status(&self, node: NodeIndex) -> Status {
        self.get_replica(node).get_status()
    }

    pub fn get_blocked_reason(&self, node: NodeIndex) -> Option<BlockedReason> {
        self.get_status(node).blocked_reason
    }

    pub fn get_term(&self, node: NodeIndex) -> u64 {
        self.get_replica(node).get_epoch().term.0
    }

    pub fn is_leader(&self, node: NodeIndex) -> bool {
        self.get_replica(node).is_leader()
    }

    pub fn get_register(&self) -> Register {
        self.world.get_register().unwrap().clone()
    }

    /// Appends a command at `node`, and returns whether it commits.
    #[track_caller]
    pub fn try_commit(&mut self, node: NodeIndex) -> bool {
        let index = self.get_replica(node).get_log().get_last_index().get_next();
        self.run(Action::Append(node));
        self.is_leader(node) && self.get_replica(node).get_commit_index() >= index
    }

    /// Starts a read at `node`, and returns whether it is served.
    #[track_caller]
    pub fn try_read(&mut self, node: NodeIndex) -> bool {
        let served_read_count = self.world.get_served_read_count();
        self.run(Action::Read(node));
        self.world.get_served_read_count() > served_read_count
    }

    #[track_caller]
    pub fn assert_commits(&mut self, node: NodeIndex) {
        assert!(self.try_commit(node) && self.try_read(node), "node {node} has {:?}", self.get_status(node));
    }

    #[track_caller]
    pub fn assert_serves_nothing(&mut self, node: NodeIndex) {
        assert!(!self.try_read(node) && !self.try_commit(node), "node {node} has {:?}", self.get_status(node));
    }

    /// Asserts that the register names the holder `expected`.
    #[track_caller]
    pub fn assert_holder(&self, expected: Option<NodeIndex>) {
        assert_eq!(
            self.get_register().holder,
            expected.map(|index| self.world.get_holder(index).process_id.replica_id)
        );
    }

    /// Asserts that `leader` commits alone, behind a register that names it.
    #[track_caller]
    pub fn assert_solo(&mut self, leader: NodeIndex) {
        assert_eq!(self.get_status(leader).commit_mode, Some(CommitMode::Solo));
        let replica_id = self.world.get_node(leader).get_replica_id();
        assert_eq!(self.get_register().replication_set, ReplicationSet::Alone(replica_id));
        self.assert_commits(leader);
    }

    /// Asserts that `leader` commits on two identical logs, and that the register names both.
    #[track_caller]
    pub fn assert_paired(&mut self, leader: NodeIndex) {
        let status = self.get_status(leader);
        assert_eq!(status.group_state, GroupState::Paired, "{status:?}");
        assert_eq!(Some(self.get_register().replication_set), status.pair.map(ReplicationSet::Both));
        self.assert_commits(leader);
        let peer = self.get_replica(leader).get_peer().unwrap().node_id.0 as NodeIndex;
        assert_eq!(self.world.get_node(peer).disk.entries, self.world.get_node(leader).disk.entries);
    }
}
