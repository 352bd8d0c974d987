//! One group with its environment, and the effect of each action on it.

use std::sync::Arc;

use bytes::Bytes;
use twinlog_consensus::{
    Generation, HardState, LogIndex, Message, MessageBody, MonotonicTime, Pair, RecoveredState, Register,
    RegisterReply, RegisterRequest, Replica, ReplicaId, StoreId, TailUse, Term, Verification,
};

use crate::{
    Action, Call, Delivery, Disk, Envelope, HolderNode, Node, NodeIndex, Payload, RestartKind, Store, history::History,
    network::Network, node::Unhashed, store::get_written_register,
};

/// The complete state of one group. Nodes are shared between clones until they change.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    /// The time of every input. It is the end of time by default, so that all deadlines are equal and due.
    pub now: MonotonicTime,
    /// The most entries in one `Append`. A leader sends whatever it may send at once.
    pub max_batch_size: u64,
    /// Whether a failed compare-and-swap returns the current value, as etcd does and an object store does not.
    pub returns_value_on_conflict: bool,
    /// Whether a holder ignores a peer's close while the leader's process runs (T3). Safety must not depend on that.
    pub holders_hear_leaders: bool,
    pub(crate) nodes: Vec<Arc<Node>>,
    pub(crate) holders: Vec<Arc<HolderNode>>,
    pub(crate) tail_use: TailUse,
    pub(crate) network: Network,
    /// The store with identity N is at index N.
    pub(crate) stores: Vec<Store>,
    pub(crate) store_backup: Option<Store>,
    /// Writes that nobody waits for, and whose condition still holds.
    pub(crate) abandoned_writes: Vec<(StoreId, RegisterRequest)>,
    pub(crate) history: Arc<History>,
    pub(crate) served_read_count: Unhashed<usize>,
}

impl World {
    /// Returns a new group on nodes 0 and 1, which have read the register but have no leader. Any further nodes are empty.
    pub fn new(node_count: usize, delivery: Delivery) -> Self {
        let nodes: Vec<_> = (0..node_count).map(|index| Arc::new(Node::new(index, StoreId(0)))).collect();
        let pair = Pair::new(nodes[0].get_replica_id(), nodes[1].get_replica_id());
        let mut world = Self {
            now: MonotonicTime(u64::MAX),
            max_batch_size: 1,
            returns_value_on_conflict: true,
            holders_hear_leaders: false,
            nodes,
            holders: Vec::new(),
            tail_use: TailUse::default(),
            network: Network { delivery, envelopes: Vec::new(), broken_links: Default::default() },
            stores: vec![Store { register: Some(Register::new_initial(StoreId(0), pair)) }],
            store_backup: None,
            abandoned_writes: Vec::new(),
            history: Arc::new(History::new()),
            served_read_count: Unhashed(0),
        };
        for node in 0..2 {
            world.get_node_mut(node).disk.hard_state = Some(HardState::new_member(pair));
            world.recover_replica(node, Verification::Verified).expect("a new member breaks no property");
        }
        world.settle(|_, _| true).expect("a new group breaks no property");
        world
    }

    /// Returns the node at `index`.
    pub fn get_node(&self, index: NodeIndex) -> &Node {
        &self.nodes[index]
    }

    /// Returns the envelope that `Action::Deliver(index)` delivers.
    pub fn get_envelope(&self, index: usize) -> &Envelope {
        &self.network.envelopes[index]
    }

    /// Returns the register in the newest store.
    pub fn get_register(&self) -> Option<&Register> {
        self.stores.last()?.register.as_ref()
    }

    /// Returns how many reads have been served. Each was checked to be linearizable.
    pub fn get_served_read_count(&self) -> usize {
        self.served_read_count.0
    }

    pub(crate) fn get_node_mut(&mut self, index: NodeIndex) -> &mut Node {
        Arc::make_mut(&mut self.nodes[index])
    }

    pub(crate) fn get_history_mut(&mut self) -> &mut History {
        Arc::make_mut(&mut self.history)
    }

    pub(crate) fn get_newest_store_id(&self) -> StoreId {
        StoreId(self.stores.len() as u64 - 1)
    }

    /// Returns the node that has this replica ID now.
    pub(crate) fn find_node(&self, replica_id: ReplicaId) -> Option<NodeIndex> {
        self.nodes.iter().position(|node| node.get_replica_id() == replica_id)
    }

    /// Takes one step, and returns the property that it violates, if any. A refused request has no effect.
    pub fn apply_action(&mut self, action: Action) -> Result<(), String> {
        self.execute_action(action)?;
        self.check_holder_backups()?;
        self.check_protected_entries()
    }

    fn execute_action(&mut self, action: Action) -> Result<(), String> {
        match action {
            Action::Flush(node) => self.flush(node),
            Action::ConfirmRecord(node) => {
                let position = self.nodes[node].disk.summary.get_last_position();
                self.call_replica(node, |replica, context| replica.handle_entries_recorded(context, position))
            }
            Action::ConfirmProbe(node) => {
                let position = self.nodes[node].get_cached_disk().summary.get_last_position();
                self.call_replica(node, |replica, context| replica.handle_entries_probed(context, position))
            }
            Action::SetHolder { node, holder } => {
                self.get_node_mut(node).holder = holder;
                self.call_replica(node, Replica::replace_holder)
            }
            Action::ReportHolderFailure(node) => self.call_replica(node, Replica::handle_holder_failure),
            Action::AllowTailFailover(node) => {
                // This ends the actions that are safe only without a tail failover.
                self.tail_use = TailUse::TailFailover;
                self.call_replica(node, Replica::allow_tail_failover)
            }
            Action::Holder(index, action) => self.apply_holder_action(index, action),
            Action::Backfill(node) => self.send_backfill(node),
            Action::RevertMemory(node) => self.revert_memory(node),
            Action::StartClone(node) => self.start_clone(node),
            Action::Deliver(index) => self.deliver_envelope(index),
            Action::ExecuteCall(node) => self.execute_call(node),
            Action::DeliverReply(node) | Action::TimeOutCall(node) => {
                let reply = self.take_call(node).filter(|_| action == Action::DeliverReply(node));
                let tag = self.nodes[node].call_tag.0.ok_or("the node has made no register call")?;
                let reply = reply.unwrap_or(RegisterReply::Unknown);
                self.call_replica(node, |replica, context| replica.handle_register_reply(context, tag, reply))
            }
            Action::ExecuteAbandonedWrite(index) => {
                let (store_id, request) = self.abandoned_writes.remove(index);
                self.execute_request(store_id, &request).map(drop)
            }
            Action::Connect(first, second) => {
                self.network.replace_link(first, second);
                [(first, second), (second, first)].into_iter().try_for_each(|(local, remote)| {
                    let remote = self.nodes[remote].get_replica_id();
                    self.call_replica(local, |replica, context| replica.handle_link_established(context, remote))
                })
            }
            Action::Disconnect(first, second) => {
                self.network.break_link(first, second);
                [(first, second), (second, first)].into_iter().try_for_each(|(local, remote)| {
                    let node_id = self.nodes[remote].get_replica_id().node_id;
                    self.call_replica(local, |replica, context| replica.handle_link_lost(context, node_id))
                })
            }
            Action::SwitchStore(node) => {
                let store_id = self.get_newest_store_id();
                self.get_node_mut(node).config.store_id = store_id;
                self.call_replica(node, |replica, context| replica.set_store_id(context, store_id))
            }
            Action::ExpireDeadline(node) => {
                self.get_node_mut(node).has_deadline = false;
                self.call_replica(node, Replica::handle_deadline)
            }
            Action::Campaign(node, health) => {
                self.call_replica(node, |replica, context| replica.campaign(context, health))
            }
            Action::Fence(node) => self.call_replica(node, Replica::fence_peer),
            Action::Bypass(node) => {
                self.get_history_mut().has_bypassed = true;
                self.call_replica(node, Replica::bypass_peer)
            }
            Action::Resign(node) => self.call_replica(node, Replica::resign),
            Action::RenewFence(node) => self.call_replica(node, Replica::renew_fence),
            Action::PairWith { leader, follower } => {
                let follower = self.nodes[follower].get_replica_id();
                self.call_replica(leader, |replica, context| replica.pair_with(context, follower))
            }
            Action::SetLearner { leader, learner } => {
                let learner = learner.map(|learner| self.nodes[learner].get_replica_id());
                self.call_replica(leader, |replica, context| replica.set_learner(context, learner))
            }
            Action::Append(node) => {
                let command = Bytes::from(vec![0; self.nodes[node].revert_count]);
                self.call_replica(node, |replica, context| replica.append_command(context, command))
            }
            Action::AppendTimeMark(node) => self.call_replica(node, |replica, context| {
                replica.append_command(context, Bytes::from_static(b"time")).map(|_| replica.declare_time_mark())
            }),
            Action::Read(node) => self.start_read(node),
            Action::Handover(node) => self.call_replica(node, Replica::hand_over_leadership),
            Action::CancelHandover(node) => self.call_replica(node, Replica::cancel_handover),
            Action::RecordRejoin(node) => self.call_replica(node, Replica::record_rejoin),
            Action::RefreshRegister(node) => self.call_replica(node, Replica::refresh_register),
            Action::VerifyFence(node) => self.call_replica(node, Replica::verify_fence),
            Action::RecheckFence(node) => self.call_replica(node, |replica, context| {
                replica.recheck_fence(context);
                replica.get_peer().inspect(|peer| replica.request_register_check(context, *peer));
            }),
            Action::InvalidateDisk(node, verdict) => {
                self.get_history_mut().has_lost_storage = true;
                self.call_replica(node, |replica, context| replica.invalidate_disk(context, verdict))
            }
            Action::RestoreEntry { node, source } => {
                let entries = self.find_restorable_entry(node, source).cloned().into_iter().collect();
                self.call_replica(node, |replica, context| {
                    replica.restore_entries(context, replica.get_generation(), entries);
                })
            }
            Action::RestoreTruncation(node) => self.call_replica(node, |replica, context| {
                replica.restore_truncation(context);
            }),
            Action::Compact(node) => self.compact_log(node),
            Action::Restart { node, kind, kept_write_count } => self.restart_node(node, kind, kept_write_count),
            Action::Retire(node) => {
                self.get_history_mut().has_lost_storage = true;
                self.call_replica(node, Replica::retire)
            }
            Action::ForceRecovery(node) => {
                let hard_states = self.nodes.iter().filter_map(|node| node.get_cached_disk().hard_state.as_ref());
                let generation = hard_states.map(|state| state.generation).fold(self.history.generation, Ord::max);
                let generation = generation.max(self.history.lost_generation);
                // After a rebuild of the store, generations are not consecutive.
                let minimum_generation = Generation(generation.0 + self.stores.len() as u64);
                let tails = self.list_retained_tails();
                self.call_replica(node, |replica, context| {
                    replica.force_recovery(context, generation, minimum_generation, std::time::Duration::MAX, &tails)
                })
            }
            Action::FindLostGeneration(node) => {
                let generation = Generation(self.history.generation.0 + 1).max(self.history.lost_generation);
                let history = self.get_history_mut();
                (history.lost_generation, history.has_lost_storage) = (generation, true);
                self.call_replica(node, |replica, context| replica.check_recorded_generation(context, generation))?;
                match self.nodes[node].get_leading_replica() {
                    Some(_) => Err(format!("generations: a replica leads below the recorded generation {generation}")),
                    None => Ok(()),
                }
            }
            Action::RefuseSnapshot { leader, follower } => {
                let (sender, mut summary) =
                    (self.nodes[leader].get_replica_id(), self.nodes[leader].disk.summary.clone());
                summary.truncate(self.nodes[leader].applied_index);
                self.call_replica(follower, |replica, context| {
                    replica.resolve_tail(context, sender, &summary);
                })
            }
            Action::AbandonRecovery(node) => self.call_replica(node, Replica::abandon_forced_recovery),
            Action::CheckWitnessOutage => self.check_witness_outage(),
            Action::CheckLiveness => self.check_liveness(),
            Action::CheckFailover(node) => self.check_failover(node),
            _ => {
                self.change_environment(action);
                Ok(())
            }
        }
    }

    /// Applies the actions that call no replica.
    fn change_environment(&mut self, action: Action) {
        match action {
            Action::SendSnapshot { leader, follower } => {
                let mut snapshot = Disk { hard_state: None, ..self.nodes[leader].disk.clone() };
                snapshot.truncate(self.nodes[leader].applied_index);
                snapshot.summary.compact(snapshot.summary.get_last_index());
                self.send_payload(leader, follower, Payload::Snapshot(snapshot));
            }
            Action::Duplicate(index) => self.network.envelopes.insert(index, self.network.envelopes[index].clone()),
            Action::BackUpDisk(node) => self.get_node_mut(node).backup = Some(self.nodes[node].disk.clone()),
            Action::BackUpMemory(node) => self.get_node_mut(node).memory_backup = Some(self.nodes[node].clone()),
            Action::Wipe(node) => {
                self.delete_replica(node);
                self.end_process(node);
                let node = self.get_node_mut(node);
                node.config.process_id.replica_id.storage_id.0 += 1;
                node.backup = None;
                node.is_rolled_back = false;
                let index = node.get_replica_id().node_id.0 as usize;
                self.network.envelopes.retain(|envelope| envelope.destination != index);
            }
            Action::RemoveReplica(node) => self.delete_replica(node),
            Action::BackUpStore => self.store_backup = self.stores.last().cloned(),
            Action::RestoreStore | Action::EmptyStore => {
                let contents = self.store_backup.take_if(|_| action == Action::RestoreStore);
                self.stores.pop();
                self.stores.push(contents.unwrap_or_default());
                // A register from earlier reports would be a restore of the store that only R17 detects.
                (0..self.nodes.len()).for_each(|index| self.get_node_mut(index).log_report = None);
                self.get_history_mut().has_lost_storage = true;
            }
            Action::ReportLog(index) => {
                let node = self.get_node_mut(index);
                node.log_report = node.replica.as_ref().and_then(Replica::create_log_report);
            }
            Action::CreateRegister(first, second) => {
                if let Some(register) = self.build_reported_register(first, second) {
                    self.abandoned_writes.push((register.store_id, RegisterRequest::Create { register }));
                    self.drop_futile_writes();
                }
                [first, second].into_iter().for_each(|index| self.get_node_mut(index).log_report = None);
            }
            Action::StartNewStore => {
                self.stores.push(Store::default());
                self.store_backup = None;
                self.get_history_mut().has_lost_storage = true;
            }
            _ => unreachable!("apply_action handles {action:?}"),
        }
    }

    pub(crate) fn build_reported_register(&self, first: NodeIndex, second: NodeIndex) -> Option<Register> {
        let reports = [self.nodes[first].log_report?, self.nodes[second].log_report?];
        let register = Register::from_log_reports(reports)?;
        let is_move = reports.iter().any(|report| report.is_move && report.last_position.epoch == register.last_epoch);
        let has_no_later_epoch = |node: &Arc<Node>| {
            node.config.store_id == register.store_id
                && !node.is_rolled_back
                && node.replica.as_ref().is_some_and(|replica| {
                    replica.get_hard_state().verification != Verification::RolledBack
                        && replica.get_log().get_last_position().epoch <= register.last_epoch
                })
        };
        (!is_move || self.nodes.iter().all(has_no_later_epoch)).then_some(register)
    }

    fn flush(&mut self, index: NodeIndex) -> Result<(), String> {
        let node = self.get_node_mut(index);
        let Some(disk) = std::mem::take(&mut node.pending_disks).pop() else { return Ok(()) };
        node.disk = disk;
        node.applied_index = node.applied_index.max(node.disk.summary.get_compacted_index());
        let is_verified =
            node.disk.hard_state.as_ref().is_some_and(|state| state.verification == Verification::Verified);
        node.is_rolled_back &= !is_verified;
        let write_id = node.last_write_id.0;
        self.call_replica(index, |replica, context| replica.handle_writes_durable(context, write_id))
    }

    fn deliver_envelope(&mut self, index: usize) -> Result<(), String> {
        let Envelope { source, destination, sender, payload } =
            Arc::unwrap_or_clone(self.network.envelopes.remove(index));
        let message = match payload {
            Payload::Message(message) => message,
            Payload::TailRequest(request) => {
                self.deliver_tail_request(destination, sender, request);
                return Ok(());
            }
            Payload::TailReply(reply) => return self.deliver_tail_reply(destination, sender, reply),
            Payload::Snapshot(snapshot) => return self.offer_snapshot(destination, sender.replica_id, &snapshot),
        };
        if self.nodes[destination].is_cloned && self.nodes[destination].replica.is_none() {
            return Ok(());
        }
        if let MessageBody::Synchronize { .. } = message.body {
            self.create_learner_if_needed(destination, message.generation)?;
        }
        if self.nodes[destination].replica.is_none() && message.body != MessageBody::Unavailable {
            let reply = Message { generation: message.generation, term: Term(0), body: MessageBody::Unavailable };
            self.send_payload(destination, source, Payload::Message(reply));
        }
        self.call_replica(destination, |replica, context| replica.handle_message(context, sender, message))
    }

    /// Creates a learner on a node that has no replica, or only one of an earlier generation.
    fn create_learner_if_needed(&mut self, index: NodeIndex, generation: Generation) -> Result<(), String> {
        match &self.nodes[index].replica {
            Some(replica) if replica.get_generation() >= generation => return Ok(()),
            Some(_) => self.delete_replica(index),
            None => {}
        }
        let node = self.get_node_mut(index);
        node.learner_count += 1;
        let nonce = node.learner_count << 32;
        self.start_replica(index, |context, config| Replica::new_learner(context, config, generation, nonce))
    }

    pub(crate) fn send_payload(&mut self, source: NodeIndex, destination: NodeIndex, payload: Payload) {
        self.network.send(Envelope { source, destination, sender: self.nodes[source].config.process_id, payload });
    }

    fn execute_call(&mut self, node: NodeIndex) -> Result<(), String> {
        if let Some(Call::Sent { store_id, request }) = self.nodes[node].call.clone() {
            self.get_node_mut(node).call = Some(Call::Executed(self.execute_request(store_id, &request)?));
        }
        Ok(())
    }

    fn execute_request(&mut self, store_id: StoreId, request: &RegisterRequest) -> Result<RegisterReply, String> {
        let store = &mut self.stores[store_id.0 as usize];
        let previous = store.register.clone();
        let reply = store.execute(request, self.returns_value_on_conflict);
        if let (RegisterReply::Written(_), Some(written)) = (&reply, get_written_register(request)) {
            self.get_history_mut().record_register_write(previous.as_ref(), written)?;
            self.drop_futile_writes();
        }
        Ok(reply)
    }

    /// Ends the node's register call, and returns its reply if it was executed. Otherwise a write is abandoned.
    fn take_call(&mut self, node: NodeIndex) -> Option<RegisterReply> {
        match self.get_node_mut(node).call.take()? {
            Call::Executed(reply) => return Some(reply),
            Call::Sent { store_id, request } => self.abandoned_writes.push((store_id, request)),
        }
        self.drop_futile_writes();
        None
    }

    fn drop_futile_writes(&mut self) {
        self.abandoned_writes.retain(|(store_id, request)| self.stores[store_id.0 as usize].is_condition_met(request));
        self.abandoned_writes.dedup();
    }

    fn start_read(&mut self, index: NodeIndex) -> Result<(), String> {
        let required_index = self.history.get_commit_index();
        let node = self.get_node_mut(index);
        if let Some(Ok(read_round)) = node.replica.as_mut().map(Replica::start_read) {
            node.reads.push((read_round, required_index));
        }
        self.serve_reads(index)?;
        self.send_appends(index)
    }

    fn compact_log(&mut self, index: NodeIndex) -> Result<(), String> {
        let node = self.get_node_mut(index);
        let applied_index = node.applied_index;
        for disk in std::iter::once(&mut node.disk).chain(&mut node.pending_disks) {
            disk.summary.compact(applied_index);
        }
        self.call_replica(index, |replica, _| replica.compact_log(applied_index))
    }

    /// Drops the replica's volatile state.
    fn drop_replica(&mut self, index: NodeIndex) {
        self.take_call(index);
        let node = self.get_node_mut(index);
        node.replica = None;
        node.pending_disks.clear();
        node.reads.clear();
        node.has_deadline = false;
    }

    fn delete_replica(&mut self, index: NodeIndex) {
        self.drop_replica(index);
        self.replace_disk(index, Disk::default());
    }

    fn replace_disk(&mut self, index: NodeIndex, disk: Disk) {
        let node = self.get_node_mut(index);
        let (replica_id, lost_disk) = (node.get_replica_id(), std::mem::replace(&mut node.disk, disk));
        node.applied_index = LogIndex(0);
        node.is_rolled_back = true;
        self.get_history_mut().record_lost_disk(replica_id, &lost_disk);
    }

    pub(crate) fn end_process(&mut self, index: NodeIndex) {
        self.drop_replica(index);
        self.get_node_mut(index).config.process_id.boot_id.0 += 1;
        self.network.drop_if_ordered(|envelope| envelope.destination == index);
        for other in (0..self.nodes.len()).filter(|other| *other != index) {
            self.network.break_link(index, other);
        }
    }

    fn restart_node(&mut self, index: NodeIndex, kind: RestartKind, kept_write_count: usize) -> Result<(), String> {
        let node = self.get_node_mut(index);
        if let Some(disk) = node.pending_disks.drain(..).take(kept_write_count).next_back() {
            node.disk = disk;
        }
        self.end_process(index);
        if kind.uses_backup() {
            let backup = self.get_node_mut(index).backup.take().ok_or("the node has no backup of its disk")?;
            self.replace_disk(index, backup);
            self.record_forgotten_fences(index);
        }
        let node = self.get_node_mut(index);
        let compacted_index = node.disk.summary.get_compacted_index();
        // A crash keeps the highest applied index that storage can keep, and a reboot the lowest.
        node.applied_index =
            if kind == RestartKind::Crash { node.applied_index.max(compacted_index) } else { compacted_index };

        self.recover_replica(index, kind.get_verification())
    }

    fn recover_replica(&mut self, index: NodeIndex, disk_verification: Verification) -> Result<(), String> {
        let node = &self.nodes[index];
        let Some(hard_state) = node.disk.hard_state.clone() else { return Ok(()) };
        let log = node.disk.summary.clone();
        let state = RecoveredState { hard_state, log, commit_index: node.applied_index, disk_verification };
        self.start_replica(index, |context, config| Replica::recover(context, config, state))?;
        // The restart marker vouches for a disk only once the verdict on that disk is durable.
        self.flush(index)
    }
}
