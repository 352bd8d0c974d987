//! The liveness check: once the faults end, a fair environment and a simple shard restore two copies.

use twinlog_consensus::{BlockedReason, CommitMode, GroupState, PeerHealth, Role, StopReason};

use crate::{Action, NodeIndex, World, scenario::describe_action};

/// Bounds a run without faults. More steps mean that the replicas keep each other busy for ever.
const MAX_SETTLE_STEP_COUNT: usize = 5_000;
/// Each round lets every node act on its timers once.
const MAX_ROUND_COUNT: usize = 12;

impl World {
    /// Completes all work in flight for which `is_allowed` holds, in a fixed order, until none is left.
    pub fn settle(&mut self, is_allowed: impl Fn(&Self, Action) -> bool) -> Result<(), String> {
        let mut actions = Vec::new();
        for step in 0..=MAX_SETTLE_STEP_COUNT {
            actions.clear();
            self.list_completions(&mut actions);
            let Some(&action) = actions.iter().find(|action| is_allowed(self, **action)) else { return Ok(()) };
            if step < MAX_SETTLE_STEP_COUNT {
                self.apply_action(action)?;
            }
        }
        let pending = actions.iter().take(4).map(|action| describe_action(self, *action)).collect::<Vec<_>>();
        Err(self
            .describe_stall(&format!("the group is still busy after {MAX_SETTLE_STEP_COUNT} steps, with {pending:#?}")))
    }

    /// Applies `actions`, and completes all work in flight after each.
    pub(crate) fn apply_setup(&mut self, actions: &[Action]) -> Result<(), String> {
        actions.iter().try_for_each(|action| self.apply_and_settle(*action))
    }

    fn apply_and_settle(&mut self, action: Action) -> Result<(), String> {
        self.apply_action(action)?;
        self.settle(|_, _| true)
    }

    /// Requires that the group gets back to two copies, and then commits and reads. An operator rebuilds a lost
    /// store, and forces a recovery only if storage was lost and the rules allow no replica to be elected.
    pub(crate) fn check_liveness(&mut self) -> Result<(), String> {
        (crate::FIRST_HOLDER..).take(self.holders.len()).try_for_each(|index| self.read_holder_record(index))?;
        self.settle(|_, _| true)?;

        self.rebuild_store_if_lost()?;
        let mut leader = self.restore_two_copies()?;
        // The worst time for a write to land is after every candidate has read the register.
        while leader.is_none() && !self.abandoned_writes.is_empty() {
            self.apply_and_settle(Action::ExecuteAbandonedWrite(0))?;
            leader = self.restore_two_copies()?;
        }
        if leader.is_none() {
            let is_electable = (0..self.nodes.len()).any(|node| self.is_electable(node));
            if !self.history.has_lost_storage || (is_electable && !self.has_unfinished_recovery()) {
                return Err(self.describe_stall("the group stays without two copies"));
            }
            let Some(kept) = self.force_recovery()? else { return Ok(()) };
            leader = self.restore_two_copies()?.filter(|leader| *leader == kept);
        }
        let leader = leader.ok_or_else(|| self.describe_stall("a forced recovery does not restore two copies"))?;
        self.apply_action(Action::Append(leader))?;
        self.apply_and_settle(Action::Read(leader))?;
        let node = &self.nodes[leader];
        let two_copy_index = node.get_leading_replica().map(|replica| replica.get_two_copy_index());
        if two_copy_index != Some(node.disk.summary.get_last_index()) || !node.reads.is_empty() {
            return Err(self.describe_stall("a paired group does not commit or read"));
        }
        Ok(())
    }

    /// Ends the process of `failed_node`, and requires that another node commits without it.
    pub(crate) fn check_failover(&mut self, failed_node: NodeIndex) -> Result<(), String> {
        let failed_id = self.nodes[failed_node].get_replica_id();
        self.end_process(failed_node);
        self.settle(|_, _| true)?;
        for node in (0..self.nodes.len()).cycle().take(MAX_ROUND_COUNT * self.nodes.len()) {
            if self.nodes[node].has_deadline {
                self.apply_and_settle(Action::ExpireDeadline(node))?;
            }
            let Some(replica) = &self.nodes[node].replica else { continue };
            let action = match replica.is_leader() {
                false if replica.get_leader() == Some(failed_id) => Action::Campaign(node, PeerHealth::Failed),
                false => continue,
                true if replica.get_learner() == Some(failed_id) => Action::SetLearner { leader: node, learner: None },
                true if replica.get_peer() == Some(failed_id) => Action::Fence(node),
                true => Action::Read(node),
            };
            self.apply_and_settle(action)?;
            let last_index = self.nodes[node].disk.summary.get_last_index();
            self.apply_and_settle(Action::Append(node))?;
            if self.nodes[node].get_leading_replica().is_some_and(|replica| replica.get_commit_index() > last_index) {
                return Ok(());
            }
        }
        Err(self.describe_stall(&format!("the group does not commit without node {failed_node}")))
    }

    /// Connects all nodes, lets every register call time out, and requires that the pair commits.
    pub(crate) fn check_witness_outage(&mut self) -> Result<(), String> {
        let needs_no_witness = |_: &Self, action| {
            !matches!(
                action,
                Action::ExecuteCall(_) | Action::DeliverReply(_) | Action::ConfirmProbe(_) | Action::ConfirmRecord(_)
            )
        };
        let run_action =
            |world: &mut Self, action| world.apply_action(action).and_then(|()| world.settle(needs_no_witness));
        for (first, second) in self.network.broken_links.clone() {
            run_action(self, Action::Connect(first, second))?;
        }
        for (node, peer) in [(0, 1), (1, 0)].into_iter().cycle().take(2 * MAX_ROUND_COUNT) {
            // A leader takes no new holder in an outage.
            self.get_node_mut(node).holder = None;
            if self.nodes[node].call.is_some() {
                run_action(self, Action::TimeOutCall(node))?;
            }
            run_action(self, Action::ExpireDeadline(node))?;
            match self.nodes[node].replica.as_ref().and_then(|replica| replica.get_leader()) {
                None => run_action(self, Action::Campaign(node, PeerHealth::Healthy))?,
                Some(_) => run_action(self, Action::PairWith { leader: node, follower: peer })?,
            }
            let last_index = self.nodes[node].get_cached_disk().summary.get_last_index();
            if self.nodes[node].get_leading_replica().is_some() {
                run_action(self, Action::Append(node))?;
            }
            if self.nodes[node].get_leading_replica().is_some_and(|replica| replica.get_commit_index() > last_index) {
                return Ok(());
            }
        }
        // T7's limit: a replica that has taken over from a tail needs its fence.
        let mut last_terms = self.nodes.iter().map(|node| node.disk.summary.get_last_position().epoch.term);
        if last_terms.any(|term| self.history.tail_failover_terms.contains(&term)) {
            return Ok(());
        }
        Err(self.describe_stall("the connected pair does not commit without the witness"))
    }

    fn rebuild_store_if_lost(&mut self) -> Result<(), String> {
        let rank = self.get_register().map(|register| register.get_rank());
        let store_id = self.get_newest_store_id();
        let mut seen = self.nodes.iter().filter_map(|node| node.disk.hard_state.as_ref()?.newest_register);
        if seen.any(|(seen_store_id, seen_rank)| seen_store_id == store_id && Some(seen_rank) > rank) {
            self.apply_action(Action::StartNewStore)?;
        }
        (0..self.nodes.len()).try_for_each(|node| self.apply_and_settle(Action::SwitchStore(node)))
    }

    /// Returns the leader once the group is paired, or `None` if it does not get there.
    fn restore_two_copies(&mut self) -> Result<Option<NodeIndex>, String> {
        for (first, second) in self.network.broken_links.clone() {
            self.apply_and_settle(Action::Connect(first, second))?;
        }
        for _ in 0..MAX_ROUND_COUNT {
            for node in 0..self.nodes.len() {
                if self.nodes[node].has_deadline {
                    self.apply_and_settle(Action::ExpireDeadline(node))?;
                }
                // A holder that runs has answered by now.
                if self.nodes[node].replica.as_ref().is_some_and(|replica| replica.get_awaited_holder().is_some()) {
                    self.apply_and_settle(Action::ReportHolderFailure(node))?;
                }
                // A forced recovery times out if a holder of its list has been wiped since.
                let awaited_holder = self.nodes[node].replica.as_ref().and_then(|replica| replica.get_awaited_holder());
                if awaited_holder.is_some_and(|holder| self.find_holder(holder).is_none()) {
                    self.apply_and_settle(Action::AbandonRecovery(node))?;
                }
                if let Some(action) = self.choose_shard_action(node) {
                    self.apply_and_settle(action)?;
                }
            }
            if let Some(leader) = self.find_paired_leader() {
                return Ok(Some(leader));
            }
        }
        Ok(None)
    }

    /// Returns a paired leader that has nothing left to do, and that its peer follows.
    fn find_paired_leader(&self) -> Option<NodeIndex> {
        (0..self.nodes.len()).find(|&index| {
            let Some(replica) = self.nodes[index].get_leading_replica() else { return false };
            let peer = replica.get_peer().and_then(|peer| self.nodes[self.find_node(peer)?].replica.as_ref());
            replica.get_status().group_state == GroupState::Paired
                && self.choose_shard_action(index).is_none()
                && peer.is_some_and(|peer| {
                    (peer.get_leader(), peer.get_epoch()) == (replica.get_leader(), replica.get_epoch())
                })
        })
    }

    /// Returns what a shard with a perfect failure detector would do next for the replica at `index`.
    fn choose_shard_action(&self, index: NodeIndex) -> Option<Action> {
        let replica = self.nodes[index].replica.as_ref()?;

        if replica
            .get_holder_progress()
            .is_some_and(|progress| progress.is_rejected || self.find_holder(progress.holder.replica_id).is_none())
        {
            return Some(Action::SetHolder { node: index, holder: self.nodes[index].holder });
        }
        let is_in_service = |node: &NodeIndex| {
            self.nodes[*node].replica.as_ref().is_none_or(|other| {
                other.get_status().role != Role::Stopped || other.get_generation() < replica.get_generation()
            })
        };
        let peer = replica.get_peer().and_then(|peer| self.find_node(peer)).filter(is_in_service);
        let has_replica = |node: &NodeIndex| self.nodes[*node].replica.is_some();
        let Some(mode) = replica.get_commit_mode() else {
            return match (peer.filter(has_replica), replica.get_leader()) {
                (Some(_), Some(_)) => None,
                (_, leader) if replica.get_status().role == Role::Learner => {
                    let is_orphaned = leader.and_then(|leader| self.find_node(leader)).filter(has_replica).is_none();
                    (is_orphaned && replica.is_in_move_epoch()).then_some(Action::Campaign(index, PeerHealth::Failed))
                }
                (Some(_), None) => Some(Action::Campaign(index, PeerHealth::Healthy)),
                (None, _) => Some(Action::Campaign(index, PeerHealth::Failed)),
            };
        };
        if replica.get_status().is_handing_over_leadership {
            return Some(Action::CancelHandover(index));
        }
        let follower = peer.or_else(|| (0..self.nodes.len()).filter(|node| *node != index).find(is_in_service));
        let Some(follower) = follower.filter(|_| peer.is_some() || mode == CommitMode::Solo) else {
            return Some(Action::Fence(index));
        };
        let follower_id = self.nodes[follower].get_replica_id();
        let learner = peer.is_none().then_some(follower);
        if replica.get_learner() != learner.map(|_| follower_id) {
            return Some(Action::SetLearner { leader: index, learner });
        }
        match replica.get_follower_progress(follower_id) {
            // A node that has deleted its replica, or that was stopped, is treated like a new connection.
            _ if !has_replica(&follower) => Some(Action::Connect(index, follower)),
            None => self.nodes[follower].is_rolled_back.then_some(Action::Connect(index, follower)),
            Some(progress) if progress.next_index <= replica.get_log().get_compacted_index() => {
                Some(Action::SendSnapshot { leader: index, follower })
            }
            Some(_) => (mode != CommitMode::Paired).then_some(Action::PairWith { leader: index, follower }),
        }
    }

    /// Returns whether an operator has retired a replica of the newest generation, and so has to finish R12.
    fn has_unfinished_recovery(&self) -> bool {
        let mut replicas = self.nodes.iter().filter_map(|node| node.replica.as_ref());
        replicas.any(|replica| {
            replica.get_status().role == Role::Stopped && replica.get_generation() == self.history.generation
        })
    }

    /// Keeps the replica with the best log and retires the others. Returns `None` if no replica can be kept.
    fn force_recovery(&mut self) -> Result<Option<NodeIndex>, String> {
        let candidates =
            self.nodes.iter().enumerate().filter_map(|(index, node)| Some((index, node.replica.as_ref()?)));
        let best =
            candidates.max_by_key(|(_, replica)| (replica.get_generation(), replica.get_log().get_last_position()));
        let Some((kept, _)) = best else { return Ok(None) };
        for other in (0..self.nodes.len()).filter(|other| *other != kept) {
            self.apply_and_settle(Action::Retire(other))?;
        }
        self.apply_and_settle(Action::ForceRecovery(kept))?;
        self.apply_and_settle(Action::ReportHolderFailure(kept))?;
        let blocked_reason = self.nodes[kept].replica.as_ref().and_then(|replica| replica.get_status().blocked_reason);
        let is_superseded =
            matches!(blocked_reason, Some(BlockedReason::Stopped(StopReason::Superseded { .. } | StopReason::Retired)));
        if let Some(BlockedReason::Stopped(StopReason::Superseded { generation })) = blocked_reason
            && !self.history.has_stored_generation(generation)
        {
            return Err(self.describe_stall("a generation that only the metadata has excludes the best log"));
        }
        Ok(Some(kept).filter(|_| !is_superseded))
    }

    fn describe_stall(&self, problem: &str) -> String {
        let statuses =
            self.nodes.iter().map(|node| format!("\n  {:?}", node.replica.as_ref().map(|it| it.get_status())));
        format!("liveness: {problem}{}\n  {:?}", statuses.collect::<String>(), self.get_register())
    }
}
