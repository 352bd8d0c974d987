//! The shard's part: performs a replica's outputs, and checks each against the promises.

use std::time::Duration;

use twinlog_consensus::{
    BlockedReason, CommitMode, Context, DiskWrite, EntryPayload, LogIndex, LogPosition, Message, Output, ReadStatus,
    Register, Replica, ReplicaConfig, ReplicaId, Status, StopReason, TailBinding, TailId,
};

use crate::{Call, Disk, NodeIndex, Payload, World, node::Unhashed};

const WITNESS_ROUND_TRIP: Duration = Duration::from_millis(100);

impl World {
    pub(crate) fn start_replica(
        &mut self,
        index: NodeIndex,
        create: impl FnOnce(&mut Context, ReplicaConfig) -> Replica,
    ) -> Result<(), String> {
        let mut outputs = Vec::new();
        let mut replica = create(&mut self.build_context(index, &mut outputs), self.nodes[index].config);
        replica.set_tail_use(self.tail_use);
        self.get_node_mut(index).replica = Some(replica);
        self.perform_outputs(index, outputs, None)
    }

    /// Gives one input to the node's replica, if it has one, and performs the outputs.
    pub(crate) fn call_replica<T>(
        &mut self,
        index: NodeIndex,
        call: impl FnOnce(&mut Replica, &mut Context) -> T,
    ) -> Result<(), String> {
        self.call_replica_with_snapshot(index, None, call)
    }

    pub(crate) fn offer_snapshot(
        &mut self,
        index: NodeIndex,
        sender: ReplicaId,
        snapshot: &Disk,
    ) -> Result<(), String> {
        self.call_replica_with_snapshot(index, Some(snapshot), |replica, context| {
            replica.offer_snapshot(context, sender, snapshot.summary.clone())
        })
    }

    fn call_replica_with_snapshot<T>(
        &mut self,
        index: NodeIndex,
        snapshot: Option<&Disk>,
        call: impl FnOnce(&mut Replica, &mut Context) -> T,
    ) -> Result<(), String> {
        let mut outputs = Vec::new();
        let mut context = self.build_context(index, &mut outputs);
        let Some(replica) = &mut self.get_node_mut(index).replica else { return Ok(()) };
        let previous_status = replica.get_status();
        call(replica, &mut context);
        check_status(&previous_status, &replica.get_status(), &outputs)?;
        self.perform_outputs(index, outputs, snapshot)
    }

    fn build_context<'a>(&self, index: NodeIndex, outputs: &'a mut Vec<Output>) -> Context<'a> {
        let holder = self.nodes[index].holder.map(|holder| self.get_holder(holder).process_id);
        Context { now: self.now, witness_round_trip: WITNESS_ROUND_TRIP, random: 0, holder, outputs }
    }

    fn get_replica(&self, index: NodeIndex) -> Result<&Replica, String> {
        self.nodes[index].replica.as_ref().ok_or_else(|| format!("node {index} has no replica"))
    }

    fn perform_outputs(
        &mut self,
        index: NodeIndex,
        outputs: Vec<Output>,
        snapshot: Option<&Disk>,
    ) -> Result<(), String> {
        self.get_replica(index)?.validate().map_err(|invariant| format!("replica invariant: {invariant}"))?;
        for output in outputs {
            match output {
                Output::Write { write_id, write } => {
                    self.get_node_mut(index).last_write_id = Unhashed(write_id);
                    self.start_write(index, write, snapshot)?;
                }
                Output::Send { recipient, message } => self.send_message(index, recipient, message),
                Output::SendToHolder { holder, request } => self.send_tail_request(index, holder, *request),
                Output::CallRegister { tag, request, .. } => {
                    let node = self.get_node_mut(index);
                    node.call_tag = Unhashed(Some(tag));
                    if node.call.replace(Call::Sent { store_id: node.config.store_id, request }).is_some() {
                        return Err("interface: the replica has two register calls in flight".into());
                    }
                }
                Output::SetDeadline(_) => self.get_node_mut(index).has_deadline = true,
                Output::Committed { commit_index, replicated_index, two_copy_index } => {
                    self.apply_commit(index, commit_index, replicated_index)?;
                    self.check_two_copy_index(index, two_copy_index, replicated_index)?
                }
                Output::BecameLeader => {
                    let node = self.nodes[index].clone();
                    let replica = self.get_replica(index)?;
                    let (generation, term) = (replica.get_generation(), replica.get_epoch().term);
                    self.get_history_mut().record_leader(generation, term, &node.disk)?;
                }
                Output::SteppedDown => self.get_node_mut(index).reads.clear(),
                Output::ReadsConfirmed => self.serve_reads(index)?,
                Output::ExpediteRegisterCall
                | Output::ProgressReset { .. }
                | Output::StatusChanged
                | Output::InputWasStale(_) => {}
            }
        }
        let (node, replica) = (&self.nodes[index], self.get_replica(index)?);
        if node.reads.iter().any(|(read_round, _)| replica.get_read_status(*read_round) != ReadStatus::Pending) {
            return Err("interface: a read round changed its status without an output".into());
        }
        if *replica.get_log() != node.get_cached_disk().summary {
            return Err("interface: the replica's log summary differs from its writes".into());
        }
        if node.is_cloned && !replica.is_leader() {
            // It finds the record of its clone with its next call, and becomes inactive (R17).
            self.end_process(index);
        } else if replica.is_leader() && replica.is_in_move_epoch() {
            let (epoch, leader) =
                ((replica.get_generation(), replica.get_epoch()), (node.get_replica_id(), replica.get_status().pair));
            self.get_history_mut().move_leaders.insert(epoch, leader);
        }
        self.send_appends(index)
    }

    fn start_write(&mut self, index: NodeIndex, write: DiskWrite, snapshot: Option<&Disk>) -> Result<(), String> {
        let node = self.get_node_mut(index);
        let applied = node.disk.summary.get_position(node.applied_index).unwrap_or_default();
        let mut disk = node.get_cached_disk().clone();
        disk.apply_write(write, snapshot)?;
        if !disk.contains(applied) {
            return Err(format!("commit order: node {index} removes its committed index {}", applied.index));
        }
        node.pending_disks.push(disk);
        Ok(())
    }

    fn apply_commit(
        &mut self,
        index: NodeIndex,
        commit_index: LogIndex,
        replicated_index: LogIndex,
    ) -> Result<(), String> {
        let node = self.nodes[index].clone();
        let replica = self.get_replica(index)?;
        // A delayed message can create a learner of an earlier generation, and a restored disk can append a tail of one.
        // Either may only apply what the recovery has kept, which `record_commit` compares entry by entry.
        let is_incomplete = replica.get_hard_state().verification == twinlog_consensus::Verification::RolledBack;
        let is_appending_tail = !replica.is_leader() && commit_index <= replica.get_tail_commit_index();
        let is_replay = (is_incomplete || is_appending_tail) && commit_index <= self.history.get_commit_index();
        if replica.get_generation() < self.history.generation && !is_replay {
            return Err(format!("generation: node {index} commits in generation {}", replica.get_generation()));
        }
        if replica.is_leader() {
            let is_new = commit_index > node.applied_index;
            self.check_copies(index, Some(commit_index).filter(|_| is_new), replicated_index)?;
        }
        if commit_index > node.applied_index {
            let term = replica.get_epoch().term;
            self.get_history_mut().record_commit(term, &node.disk, commit_index)?;
        }
        self.get_node_mut(index).applied_index = commit_index;
        Ok(())
    }

    /// Checks promises 1 and 5: a leader commits on both disks in a paired epoch, and behind a fence in a solo epoch.
    /// A tail epoch also needs the disk of its holder.
    fn check_copies(
        &self,
        index: NodeIndex,
        commit_index: Option<LogIndex>,
        replicated_index: LogIndex,
    ) -> Result<(), String> {
        let (node, replica) = (&self.nodes[index], self.get_replica(index)?);
        let is_on_peer = |log_index: LogIndex| {
            let position = node.disk.get_entry(log_index).map(|entry| entry.get_position()).unwrap_or_default();
            position == LogPosition::default()
                || replica.get_peer().is_some_and(|peer| self.has_held_entry(peer, position))
        };
        if !is_on_peer(replicated_index) {
            return Err(format!(
                "two copies: the peer of node {index} does not hold replicated_index {replicated_index}"
            ));
        }
        let Some(commit_index) = commit_index else { return Ok(()) };
        // The acknowledgement of a release commits in its tail epoch, and starts the next epoch in the same step.
        let run = match replica.get_log().get_runs() {
            [.., previous, last]
                if previous.start.tail.is_bound()
                    && !last.start.is_solo
                    && (previous.first_index..last.first_index).contains(&commit_index) =>
            {
                Some(previous)
            }
            runs => runs.last(),
        };
        let epoch = run.map(|run| run.epoch).unwrap_or_default();
        let is_justified = match run.map(|run| &run.start) {
            Some(start) if start.is_solo => {
                let tail_end = self.history.tail_ends.get(&TailId { generation: start.generation, epoch });
                self.history.is_fenced(start.generation, epoch)
                    && (start.tail.get_holder().is_none() || tail_end >= Some(&commit_index))
            }
            _ => is_on_peer(commit_index),
        };
        if !is_justified || replica.get_commit_mode() == Some(CommitMode::Moving) || replica.is_in_move_epoch() {
            return Err(format!("durability: index {commit_index} commits in epoch {epoch} without a copy or a fence"));
        }
        Ok(())
    }

    /// Checks that no entry up to a leader's `two_copy_index` depends on one disk. A replica that a register names
    /// alone can be elected on any old disk that has the first entry of the register's epoch (R10.2).
    fn check_two_copy_index(
        &self,
        index: NodeIndex,
        two_copy_index: LogIndex,
        replicated_index: LogIndex,
    ) -> Result<(), String> {
        let (node, replica) = (&self.nodes[index], self.get_replica(index)?);
        if two_copy_index > replicated_index {
            return Err(format!("two copies: two_copy_index {two_copy_index} exceeds index {replicated_index}"));
        }
        let predecessor = node.disk.get_entry(LogIndex(two_copy_index.0.saturating_sub(1)));
        let Some(predecessor) = predecessor.filter(|_| replica.is_leader()) else { return Ok(()) };
        let stored = self.stores[node.config.store_id.0 as usize].register.iter();
        let fence = stored.chain(self.iterate_applicable_writes(node.config.store_id)).find(|register| {
            let is_restored = Some((register.store_id, register.get_rank())) < replica.get_hard_state().newest_register;
            self.history.find_trusted_replica(register).is_some()
                && register.generation == replica.get_generation()
                && register.last_epoch <= predecessor.epoch
                && !is_restored
                && !self.is_covered_by_bypass_tail(index, register, two_copy_index)
                && !self.history.forgotten_fences.contains(&TailId::from_register(register))
        });
        fence.map_or(Ok(()), |fence| Err(format!("two copies: index {two_copy_index} follows the fence {fence:?}")))
    }

    /// Returns whether `register` names a bypass epoch of the log of node `index`, whose tail has had `log_index`. Every
    /// survivor that this register elects has that tail (B3).
    fn is_covered_by_bypass_tail(&self, index: NodeIndex, register: &Register, log_index: LogIndex) -> bool {
        let mut entries = self.nodes[index].disk.entries.iter().filter(|entry| entry.epoch == register.last_epoch);
        let is_bypass = matches!(
            entries.next().map(|entry| &entry.payload),
            Some(EntryPayload::EpochStart(start)) if matches!(start.tail, TailBinding::Bypass { .. })
        );
        is_bypass
            && register.holder.is_some()
            && self.history.tail_ends.get(&TailId::from_register(register)) >= Some(&log_index)
    }

    fn has_held_entry(&self, replica_id: ReplicaId, position: LogPosition) -> bool {
        self.find_node(replica_id).is_some_and(|node| self.nodes[node].disk.contains(position))
            || self.history.has_lost_entry(replica_id, position)
    }

    /// Checks promise 3: a read sees every entry that was committed anywhere before it arrived.
    pub(crate) fn serve_reads(&mut self, index: NodeIndex) -> Result<(), String> {
        for (read_round, required_index) in std::mem::take(&mut self.get_node_mut(index).reads) {
            let replica = self.get_replica(index)?;
            let commit_index = replica.get_commit_index();
            match replica.get_read_status(read_round) {
                ReadStatus::Pending => self.get_node_mut(index).reads.push((read_round, required_index)),
                ReadStatus::Void => {}
                ReadStatus::Confirmed if commit_index >= required_index => self.served_read_count.0 += 1,
                ReadStatus::Confirmed => {
                    return Err(format!(
                        "stale read: node {index} serves index {commit_index} after {required_index} committed"
                    ));
                }
            }
        }
        Ok(())
    }

    /// Sends every entry and read round that a leader may send, unless the follower needs a snapshot.
    pub(crate) fn send_appends(&mut self, index: NodeIndex) -> Result<(), String> {
        let Some(replica) = self.nodes[index].get_leading_replica() else { return Ok(()) };
        for follower in [replica.get_peer(), replica.get_learner()].into_iter().flatten() {
            while let Some(progress) = self.get_replica(index)?.get_follower_progress(follower) {
                let disk = self.nodes[index].get_cached_disk();
                let last_index = progress.sendable_index.0.min(progress.next_index.0 + self.max_batch_size - 1);
                let entries =
                    disk.entries.get(progress.next_index.0 as usize - 1..last_index as usize).unwrap_or_default();
                let is_due = !entries.is_empty() || progress.is_read_round_due;
                if !is_due || progress.next_index <= disk.summary.get_compacted_index() {
                    break;
                }
                let entries = entries.iter().cloned().collect();
                let Some(replica) = &mut self.get_node_mut(index).replica else { break };
                let message = replica.build_append(follower, entries).map_err(|error| format!("interface: {error}"))?;
                self.send_message(index, follower, message);
            }
        }
        self.send_tail_appends(index)
    }

    /// Sends `message` to every process of `recipient`.
    fn send_message(&mut self, index: NodeIndex, recipient: ReplicaId, message: Message) {
        for destination in 0..self.nodes.len() {
            if self.nodes[destination].get_replica_id() == recipient {
                self.send_payload(index, destination, Payload::Message(message.clone()));
            }
        }
    }
}

fn check_status(previous: &Status, current: &Status, outputs: &[Output]) -> Result<(), String> {
    if previous == current {
        return Ok(());
    }
    if !outputs.contains(&Output::StatusChanged) {
        return Err(format!("interface: the status changed without an output, from {previous:?} to {current:?}"));
    }
    match current.blocked_reason {
        Some(BlockedReason::Stopped(reason @ StopReason::CommittedEntryConflict { .. })) => {
            Err(format!("commit order: {reason}"))
        }
        Some(BlockedReason::Halted(defect)) => Err(format!("replica invariant: {defect}")),
        _ => Ok(()),
    }
}
