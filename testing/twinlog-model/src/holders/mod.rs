//! The nodes that hold tails, and the faults that only a tail can show.

mod deletion;

use std::{collections::BTreeMap, sync::Arc};

use twinlog_consensus::{
    BootId, CommitMode, DiskCheckResult, Entry, Generation, GroupId, Holder, HolderContext, HolderOutput, LogIndex,
    NodeId, ProcessId, RecordPurpose, Register, Replica, ReplicaId, StorageId, StoredTail, TailId, TailKey,
    TailLocation, TailRead, TailRequest, TailSpace, TailUse, TailWrite, Verification, WriteId,
};

use crate::{Action, Disk, Envelope, HolderAction, NodeIndex, Payload, RestartKind, World, node::Unhashed};

/// The index of the first holder. Holders have no replica, and follow the nodes that can have one.
pub const FIRST_HOLDER: NodeIndex = 3;
const GROUP_ID: GroupId = GroupId(0);

type TailDisk = BTreeMap<TailKey, DiskTail>;

/// A tail with its entries.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct DiskTail {
    pub stored: StoredTail,
    entries: BTreeMap<LogIndex, Entry>,
}

/// A node that holds tails.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct HolderNode {
    pub process_id: ProcessId,
    pub holder: Holder,
    /// What is durable.
    pub disk: TailDisk,
    pending_writes: Vec<TailWrite>,
    last_write_id: Unhashed<WriteId>,
    backup: TailDisk,
    /// The highest tail of which the node may have lost an acknowledged write.
    lost_tail_id: Option<TailId>,
    is_known_old: bool,
    space: TailSpace,
    record_calls: Vec<RecordCall>,
    /// Set if the backup of the memory has written the node's record (R17). No periodic write shows a copy.
    is_superseded: bool,
    memory_backup: Option<Arc<HolderNode>>,
    /// Set once a copy of the memory has run.
    pub(crate) was_swapped: bool,
}

/// A call on the record of a holder's node that the store has not executed yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct RecordCall {
    key: TailKey,
    purpose: RecordPurpose,
    /// Set for a write whose stamp the backup of the memory does not know.
    supersedes_backup: bool,
}

fn call_with_context<T>(
    space: TailSpace,
    healthy_leaders: &[ProcessId],
    call: impl FnOnce(&mut HolderContext) -> T,
) -> (T, Vec<HolderOutput>) {
    let mut outputs = Vec::new();
    let result = call(&mut HolderContext {
        has_space: true,
        get_tail_space: &|| space,
        is_leader_healthy: &|leader| healthy_leaders.contains(&leader),
        outputs: &mut outputs,
    });
    (result, outputs)
}

impl HolderNode {
    fn new(index: NodeIndex) -> Self {
        let (replica_id, boot_id) = (ReplicaId { node_id: NodeId(index as u32), storage_id: StorageId(1) }, BootId(1));
        let recover = |context: &mut HolderContext| Holder::recover(context, boot_id, [], Verification::Verified);
        Self {
            process_id: ProcessId { replica_id, boot_id },
            holder: call_with_context(TailSpace::Available, &[], recover).0,
            disk: TailDisk::new(),
            pending_writes: Vec::new(),
            last_write_id: Unhashed::default(),
            backup: TailDisk::new(),
            lost_tail_id: None,
            is_known_old: false,
            space: TailSpace::Available,
            record_calls: Vec::new(),
            is_superseded: false,
            memory_backup: None,
            was_swapped: false,
        }
    }

    /// Returns the first entry that `read` asks for, durable or not. So each reply to a close has one entry.
    fn read_entry(&self, read: TailRead) -> Entry {
        let mut disk = self.disk.clone();
        self.pending_writes.iter().for_each(|write| drop(apply_write(&mut disk, write.clone())));
        disk[&read.key].entries[&read.previous.index.get_next()].clone()
    }
}

/// Returns the key of `write`, or an error if it does not fit `disk`.
fn apply_write(disk: &mut TailDisk, write: TailWrite) -> Result<TailKey, String> {
    let (TailWrite::Update { key, .. } | TailWrite::Copy { key, .. } | TailWrite::Delete(key)) = write;
    match write {
        TailWrite::Delete(_) => drop(disk.remove(&key)),
        TailWrite::Copy { source_id, state, .. } => {
            let source = disk.get(&TailKey { tail_id: source_id, ..key });
            let mut tail = source.ok_or("interface: a holder copies a missing tail")?.clone();
            tail.stored.state = state;
            disk.insert(key, tail);
        }
        TailWrite::Update { base, commit, state, entries, .. } => {
            let create_tail = || DiskTail { stored: StoredTail::new(base, state), entries: BTreeMap::new() };
            let tail = disk.entry(key).or_insert_with(create_tail);
            if !tail.stored.apply_update(base, commit, state, &entries) {
                return Err("interface: a holder's write does not continue its tail".into());
            }
            tail.entries.extend(entries.into_iter().map(|entry| (entry.index, entry)));
            tail.entries.retain(|index, _| *index > base.index);
        }
    }
    Ok(key)
}

fn list_keys(holder: &Holder) -> Vec<TailKey> {
    holder.iterate_tails().map(|tail| tail.key).collect()
}

fn get_prefill_base(replica: &Replica) -> LogIndex {
    replica.get_replicated_index().max(replica.get_log().get_compacted_index())
}

impl World {
    /// Adds `holder_count` holders, and makes every node use the first.
    pub fn add_holders(&mut self, holder_count: usize, tail_use: TailUse) {
        self.holders = (FIRST_HOLDER..).take(holder_count).map(|index| Arc::new(HolderNode::new(index))).collect();
        self.tail_use = tail_use;
        for index in 0..self.nodes.len() {
            let node = self.get_node_mut(index);
            node.holder = Some(FIRST_HOLDER);
            node.replica.iter_mut().for_each(|replica| replica.set_tail_use(tail_use));
        }
    }

    /// Returns the holder at `index`, which is at least [`FIRST_HOLDER`].
    pub fn get_holder(&self, index: NodeIndex) -> &HolderNode {
        &self.holders[index - FIRST_HOLDER]
    }

    fn get_holder_mut(&mut self, index: NodeIndex) -> &mut HolderNode {
        Arc::make_mut(&mut self.holders[index - FIRST_HOLDER])
    }

    pub(crate) fn find_holder(&self, replica_id: ReplicaId) -> Option<NodeIndex> {
        Some(FIRST_HOLDER + self.holders.iter().position(|node| node.process_id.replica_id == replica_id)?)
    }

    pub(crate) fn list_holder_completions(&self, actions: &mut Vec<Action>) {
        for (index, node) in (FIRST_HOLDER..).zip(&self.holders) {
            let flush = (!node.pending_writes.is_empty()).then_some(HolderAction::Flush);
            let calls = (0..node.record_calls.len()).map(HolderAction::CallRecord);
            actions.extend(flush.into_iter().chain(calls).map(|action| Action::Holder(index, action)));
        }
    }

    pub(crate) fn list_holder_actions(&self, actions: &mut Vec<Action>) {
        let is_replica_rolled_back = self.nodes.iter().any(|node| node.is_rolled_back);
        for (index, node) in (FIRST_HOLDER..).zip(&self.holders) {
            let mut add_action = |action| actions.push(Action::Holder(index, action));
            (0..self.nodes.len()).map(HolderAction::ResetLink).for_each(&mut add_action);
            add_action(HolderAction::Wipe);
            for kept_write_count in 0..=node.pending_writes.len() {
                add_action(HolderAction::Restart { kind: RestartKind::Crash, kept_write_count });
                add_action(HolderAction::Restart { kind: RestartKind::Reboot, kept_write_count });
            }
            // T9's limit: the record shows no recent copy of a tail that has a command.
            if let Some(backup) = &node.memory_backup
                && self.tail_use == TailUse::Repair
                && !is_replica_rolled_back
            {
                // After a bypass that limit is the one of a pair: only a later record shows the copy.
                let needs_record = self.history.has_bypassed && !backup.is_superseded;
                add_action(if needs_record { HolderAction::WriteRecord } else { HolderAction::SwapMemory });
            }
            if node.space != TailSpace::Exhausted {
                add_action(HolderAction::SetSpace(TailSpace::Exhausted));
            }
            let Some(first_tail) = node.holder.iterate_tails().next() else { continue };
            [HolderAction::Close, HolderAction::Trim, HolderAction::BackUpDisk]
                .into_iter()
                .chain([DiskCheckResult::Displaced, DiskCheckResult::RolledBack].map(HolderAction::InvalidateDisk))
                .for_each(&mut add_action);
            if node.memory_backup.is_none() {
                add_action(HolderAction::BackUpMemory);
            }
            if Some(first_tail.key.tail_id) < self.get_register().map(TailId::from_register) {
                add_action(HolderAction::ReadRegister);
                let leaders = (0..self.nodes.len()).filter(|node| self.nodes[*node].get_leading_replica().is_some());
                leaders.map(HolderAction::RequestDeletion).for_each(&mut add_action);
            }
            // R10's limit: two disks that are old at once cannot be detected.
            if !is_replica_rolled_back {
                add_action(HolderAction::Restart { kind: RestartKind::OldDisk, kept_write_count: 0 });
                add_action(HolderAction::Restart { kind: RestartKind::DetectedOldDisk, kept_write_count: 0 });
            }
        }
    }

    /// Appends the actions of the replica at `index` that need a holder.
    pub(crate) fn list_tail_actions(&self, index: NodeIndex, replica: &Replica, actions: &mut Vec<Action>) {
        if self.holders.is_empty() {
            return;
        }
        actions.extend(replica.get_awaited_holder().map(|_| Action::ReportHolderFailure(index)));
        actions.extend(replica.get_holder().map(|_| Action::Resign(index)));
        let may_consent = self.tail_use == TailUse::Repair && self.holders.iter().all(|holder| !holder.was_swapped);
        actions.extend(replica.get_tail_check().filter(|_| may_consent).map(|_| Action::AllowTailFailover(index)));
        let may_bypass = self.holders.iter().all(|holder| !holder.was_swapped) && !replica.is_bypassing_peer();
        let is_settled = matches!(replica.get_commit_mode(), Some(CommitMode::Paired | CommitMode::Solo));
        actions.extend((may_bypass && is_settled).then_some(Action::Bypass(index)));
        actions.extend(replica.is_bypassing_peer().then_some(Action::Fence(index)));
        let can_backfill = replica
            .get_holder_progress()
            .is_some_and(|progress| progress.base_index > replica.get_log().get_compacted_index());
        actions.extend(can_backfill.then_some(Action::Backfill(index)));
        let current = replica.get_holder();
        if (current.is_some() || replica.get_commit_mode() == Some(CommitMode::Solo))
            && get_prefill_base(replica) < replica.get_commit_index()
        {
            let others = (FIRST_HOLDER..).zip(&self.holders).filter(|(_, node)| Some(node.process_id) != current);
            actions.extend(others.map(|(holder, _)| Action::Holder(holder, HolderAction::Prefill(index))));
        }
        if matches!(replica.get_commit_mode(), Some(CommitMode::Fencing | CommitMode::Solo)) {
            let holders = (FIRST_HOLDER..).take(self.holders.len()).map(Some).chain([None]);
            actions.extend(holders.map(|holder| Action::SetHolder { node: index, holder }));
        }
        if replica.get_holder().is_none() || replica.get_commit_mode() != Some(CommitMode::Solo) {
            return;
        }
        let node = &self.nodes[index];
        actions.extend((node.backup.is_some() && self.nodes.len() < FIRST_HOLDER).then_some(Action::StartClone(index)));
        actions.push(Action::BackUpMemory(index));
        // The node's record shows a copy from before the epoch (T2).
        let is_current_epoch = |disk: &Disk| disk.summary.get_last_position().epoch == replica.get_epoch();
        if node.memory_backup.as_ref().is_some_and(|backup| is_current_epoch(&backup.disk)) {
            actions.push(Action::RevertMemory(index));
        }
        if node.backup.as_ref().is_some_and(is_current_epoch) {
            actions.push(Action::Restart { node: index, kind: RestartKind::OldDiskWithMarker, kept_write_count: 0 });
        }
    }

    /// Records the fences in flight whose epoch the disk of node `index` has just lost. One can land after later paired
    /// commits. It then names that replica alone, but its tail elects no restored disk (T5).
    pub(crate) fn record_forgotten_fences(&mut self, index: NodeIndex) {
        let (node, log) = (&self.nodes[index], &self.nodes[index].disk.summary);
        let is_forgotten = |fence: &&Register| {
            fence.holder.is_some()
                && fence.replication_set.contains(node.get_replica_id())
                && log.get_last_position().epoch < fence.last_epoch
        };
        let tail_ids: Vec<_> =
            self.iterate_writes_in_flight().filter(is_forgotten).map(TailId::from_register).collect();
        self.get_history_mut().forgotten_fences.extend(tail_ids);
    }

    /// Returns what `cluster recover` finds in the status of the holders.
    pub(crate) fn list_retained_tails(&self) -> Vec<TailLocation> {
        let locations = self.holders.iter().flat_map(|node| {
            let tails = node.holder.iterate_tails().filter(|tail| tail.stored.state.is_retained);
            tails.map(|tail| TailLocation { tail_id: tail.key.tail_id, holder: node.process_id.replica_id })
        });
        locations.collect()
    }

    /// Checks that each entry that a leader has ever counted as protected by a tail survives the loss of any replica (T8).
    pub(crate) fn check_protected_entries(&mut self) -> Result<(), String> {
        if self.holders.is_empty() {
            return Ok(());
        }
        let tail_indexes = self.nodes.iter().filter_map(|node| Some(node.replica.as_ref()?.get_tail_index()));
        let index = tail_indexes.fold(self.history.protected_index, Ord::max);
        let is_intact = !self.history.has_lost_storage && self.history.generation == Generation(1);
        let is_recovering = self.get_register().is_some_and(|register| register.generation > Generation(1));
        let protected_index = if is_intact && !is_recovering { index } else { LogIndex(0) };
        if protected_index != self.history.protected_index {
            self.get_history_mut().protected_index = protected_index;
        }
        let has_one_copy = |entry: &&Entry| {
            let mut tails = self.holders.iter().flat_map(|node| node.disk.values());
            self.nodes.iter().filter(|node| node.disk.get_entry(entry.index) == Some(entry)).count() < 2
                && !tails.any(|tail| tail.stored.state.is_retained && tail.entries.get(&entry.index) == Some(entry))
        };
        match self.history.iterate_committed_entries().take(protected_index.0 as usize).find(has_one_copy) {
            Some(entry) => Err(format!("protection: index {} was protected, and is on one disk", entry.index)),
            None => Ok(()),
        }
    }

    /// Checks that the record shows the backup of a holder's memory, if that has a tail without a command which lacks a
    /// commit of its epoch (T9). Such a tail would elect the peer without consent.
    pub(crate) fn check_holder_backups(&self) -> Result<(), String> {
        let backups =
            self.holders.iter().filter(|node| !node.was_swapped).filter_map(|node| node.memory_backup.as_ref());
        for backup in backups.filter(|backup| !backup.is_superseded) {
            let leaders = self.nodes.iter().filter_map(|node| node.get_leading_replica());
            for leader in leaders.filter(|leader| leader.get_holder() == Some(backup.process_id)) {
                let tail_id = TailId { generation: leader.get_generation(), epoch: leader.get_epoch() };
                let tail = backup.holder.get_tail(TailKey { group_id: GROUP_ID, tail_id }).map(|tail| tail.stored);
                let commit_index = leader.get_commit_index();
                let is_outdated = |tail: &StoredTail| {
                    let last = tail.get_last_position();
                    last.epoch == tail_id.epoch && last.index < commit_index && !tail.state.has_commands
                };
                if tail.is_some_and(is_outdated) {
                    return Err(format!(
                        "holder copy: no record shows a tail that lacks committed index {commit_index}"
                    ));
                }
            }
        }
        Ok(())
    }

    /// Returns whether `register` names a tail that no earlier rollback has affected.
    pub(crate) fn is_tail_reliable(&self, register: &Register) -> bool {
        let is_reliable = |index| self.get_holder(index).lost_tail_id < Some(TailId::from_register(register));
        register.holder.is_some_and(|holder| self.find_holder(holder).is_none_or(is_reliable))
    }

    /// Returns whether the holder, if `register` names one, can support an unverified survivor (T5).
    pub(crate) fn can_holder_support_survivor(&self, register: &Register, has_peer_vote: bool) -> bool {
        let key = TailKey { group_id: GROUP_ID, tail_id: TailId::from_register(register) };
        let can_support = |node: &HolderNode| match node.disk.get(&key) {
            Some(DiskTail { stored: tail, .. }) => {
                (has_peer_vote || !tail.state.is_released) && tail.state.verification != Verification::RolledBack
            }
            None => !node.is_known_old,
        };
        register.holder.is_none_or(|id| self.find_holder(id).is_some_and(|index| can_support(self.get_holder(index))))
    }

    pub(crate) fn apply_holder_action(&mut self, index: NodeIndex, action: HolderAction) -> Result<(), String> {
        match action {
            HolderAction::Flush => self.flush_holder(index)?,
            HolderAction::CallRecord(call_index) => self.call_holder_record(index, call_index)?,
            HolderAction::Prefill(node) => self.send_prefill(node, index)?,
            HolderAction::ResetLink(node) => self.reset_holder_link(node, index)?,
            HolderAction::Close => self.call_holder(index, |holder, context| {
                list_keys(holder).into_iter().for_each(|key| holder.close_tail(context, key));
            }),
            HolderAction::Trim => self.call_holder_with_detector(index, true, |holder, context| {
                list_keys(holder).into_iter().for_each(|key| _ = holder.trim_tail(context, key));
            }),
            HolderAction::SetSpace(space) => self.get_holder_mut(index).space = space,
            HolderAction::RequestDeletion(node) => {
                if let Some(request) = self.nodes[node].replica.as_ref().and_then(Replica::build_tail_deletion) {
                    self.send_payload(node, index, Payload::TailRequest(request));
                }
            }
            HolderAction::ReadRegister => self.clean_up_tails(index)?,
            HolderAction::BackUpDisk => self.get_holder_mut(index).backup = self.get_holder(index).disk.clone(),
            HolderAction::BackUpMemory => {
                self.get_holder_mut(index).record_calls.iter_mut().for_each(|call| call.supersedes_backup = false);
                self.get_holder_mut(index).memory_backup = Some(self.holders[index - FIRST_HOLDER].clone());
            }
            HolderAction::WriteRecord => self.execute_holder_record_call(index, true, true)?,
            HolderAction::SwapMemory => self.swap_holder_memory(index)?,
            HolderAction::InvalidateDisk(verdict) => {
                self.get_history_mut().has_lost_storage = true;
                self.get_holder_mut(index).is_known_old = true;
                self.call_holder(index, |holder, context| holder.invalidate_disk(context, verdict));
            }
            HolderAction::Restart { kind, kept_write_count } => self.restart_holder(index, kind, kept_write_count)?,
            HolderAction::Wipe => {
                self.get_history_mut().has_lost_storage = true;
                let node = self.get_holder_mut(index);
                *node = HolderNode { process_id: node.process_id, ..HolderNode::new(index) };
                node.process_id.replica_id.storage_id.0 += 1;
                self.restart_holder(index, RestartKind::Reboot, 0)?;
            }
        }
        Ok(())
    }

    pub(crate) fn deliver_tail_request(&mut self, index: NodeIndex, sender: ProcessId, request: TailRequest) {
        self.call_holder(index, |holder, context| holder.handle_request(context, sender, GROUP_ID, request));
    }

    pub(crate) fn send_tail_request(&mut self, index: NodeIndex, holder: ReplicaId, request: TailRequest) {
        if let Some(destination) = self.find_holder(holder) {
            self.send_payload(index, destination, Payload::TailRequest(request));
        }
    }

    /// Sends every entry, read round and release that the leader at `index` has for its holder.
    pub(crate) fn send_tail_appends(&mut self, index: NodeIndex) -> Result<(), String> {
        while let Some(progress) = self.nodes[index].replica.as_ref().and_then(Replica::get_holder_progress)
            && progress.is_append_due
        {
            let unsent = self.nodes[index].get_cached_disk().entries.iter().skip(progress.next_index.0 as usize - 1);
            let entries = unsent.take(self.max_batch_size as usize).cloned().collect();
            let Some(replica) = &mut self.get_node_mut(index).replica else { break };
            let request = replica.build_tail_append(entries).map_err(|error| format!("interface: {error}"))?;
            self.send_tail_request(index, progress.holder.replica_id, request);
        }
        Ok(())
    }

    pub(crate) fn send_backfill(&mut self, index: NodeIndex) -> Result<(), String> {
        let node = &self.nodes[index];
        let replica = node.get_leading_replica().ok_or("the node does not lead")?;
        let progress = replica.get_holder_progress().ok_or("the leader has no holder")?;
        let entries = node.disk.get_entry(progress.base_index).cloned().into_iter().collect();
        let request = replica.build_tail_backfill(entries).map_err(|error| format!("interface: {error}"))?;
        self.send_tail_request(index, progress.holder.replica_id, request);
        Ok(())
    }

    fn send_prefill(&mut self, index: NodeIndex, holder: NodeIndex) -> Result<(), String> {
        let node = &self.nodes[index];
        let replica = node.get_leading_replica().ok_or("the node does not lead")?;
        let indexes = get_prefill_base(replica).0 + 1..=replica.get_commit_index().0;
        let entries = Vec::from_iter(indexes.filter_map(|index| node.disk.get_entry(LogIndex(index)).cloned()));
        // A returned holder ignores the parts that it has, and adopts its earlier tail with the next one.
        let parts = entries.chunks(if replica.get_holder().is_some() { usize::MAX } else { 1 });
        let requests: Result<Vec<_>, _> =
            parts.map(|part| replica.build_tail_prefill(part.iter().cloned().collect())).collect();
        for request in requests.map_err(|error| format!("interface: {error}"))? {
            self.send_payload(index, holder, Payload::TailRequest(request));
        }
        Ok(())
    }

    /// Restarts node `index` on its backup, while its leader keeps running as a further node. The clone also has the
    /// restart marker, unless the node's record shows that it is from before the epoch (T2).
    pub(crate) fn start_clone(&mut self, index: NodeIndex) -> Result<(), String> {
        self.nodes.push(self.nodes[index].clone());
        self.get_node_mut(self.nodes.len() - 1).is_cloned = true;
        let node = &self.nodes[index];
        let get_epoch = |disk: &Disk| disk.summary.get_last_position().epoch;
        let has_marker = node.backup.as_ref().map(get_epoch) == Some(get_epoch(&node.disk));
        let kind = if has_marker { RestartKind::OldDiskWithMarker } else { RestartKind::OldDisk };
        self.apply_action(Action::Restart { node: index, kind, kept_write_count: 0 })?;
        (0..self.nodes.len() - 1).for_each(|other| self.network.break_link(other, self.nodes.len() - 1));
        Ok(())
    }

    /// Reverts node `index` with its memory. Its links break.
    pub(crate) fn revert_memory(&mut self, index: NodeIndex) -> Result<(), String> {
        let lost = self.nodes[index].clone();
        self.nodes[index] = lost.memory_backup.clone().ok_or("the node has no backup of its memory")?;
        self.get_node_mut(index).revert_count = lost.revert_count + 1;
        self.get_history_mut().record_lost_disk(lost.get_replica_id(), &lost.disk);
        let mut others = (0..self.nodes.len()).filter(|other| *other != index);
        others.try_for_each(|other| self.apply_action(Action::Disconnect(index, other)))?;
        (FIRST_HOLDER..).take(self.holders.len()).try_for_each(|holder| self.reset_holder_link(index, holder))
    }

    fn reset_holder_link(&mut self, node: NodeIndex, holder: NodeIndex) -> Result<(), String> {
        self.network.replace_link(node, holder);
        self.call_replica(node, |replica, context| replica.resend_to_holder(context, NodeId(holder as u32)))
    }

    fn call_holder(&mut self, index: NodeIndex, call: impl FnOnce(&mut Holder, &mut HolderContext)) {
        self.call_holder_with_detector(index, self.holders_hear_leaders, call);
    }

    /// Every leader seems to have failed, unless `hears_leaders` and its process runs.
    fn call_holder_with_detector(
        &mut self,
        index: NodeIndex,
        hears_leaders: bool,
        call: impl FnOnce(&mut Holder, &mut HolderContext),
    ) {
        let leaders: Vec<_> = self.nodes.iter().filter(|_| hears_leaders).map(|node| node.config.process_id).collect();
        let space = self.get_holder(index).space;
        let ((), outputs) =
            call_with_context(space, &leaders, |context| call(&mut self.get_holder_mut(index).holder, context));
        self.perform_holder_outputs(index, outputs);
    }

    fn perform_holder_outputs(&mut self, index: NodeIndex, outputs: Vec<HolderOutput>) {
        for output in outputs {
            match output {
                HolderOutput::Write { write_id, write } => {
                    let node = self.get_holder_mut(index);
                    node.last_write_id = Unhashed(write_id);
                    node.pending_writes.push(write);
                }
                HolderOutput::CallRecord { key, purpose } => {
                    let supersedes_backup = purpose != RecordPurpose::ReadRound;
                    self.get_holder_mut(index).record_calls.push(RecordCall { key, purpose, supersedes_backup })
                }
                HolderOutput::ReadEntries(read) => {
                    let entries = [self.get_holder(index).read_entry(read)].into_iter().collect();
                    self.call_holder(index, |holder, context| holder.handle_entries_read(context, read, Some(entries)));
                }
                HolderOutput::Send { recipient, reply, .. } => {
                    let (sender, payload) = (self.get_holder(index).process_id, Payload::TailReply(reply));
                    if let Some(destination) = self.nodes.iter().position(|node| node.config.process_id == recipient) {
                        self.network.send(Envelope { source: index, destination, sender, payload });
                    }
                }
            }
        }
    }

    fn flush_holder(&mut self, index: NodeIndex) -> Result<(), String> {
        self.store_tail_writes(index, usize::MAX)?;
        let write_id = self.get_holder(index).last_write_id.0;
        self.call_holder(index, |holder, context| holder.handle_writes_durable(context, write_id));
        Ok(())
    }

    fn call_holder_record(&mut self, index: NodeIndex, call_index: usize) -> Result<(), String> {
        let RecordCall { key, purpose, supersedes_backup } = self.get_holder_mut(index).record_calls.remove(call_index);
        self.execute_holder_record_call(index, purpose != RecordPurpose::ReadRound, supersedes_backup)?;
        self.call_holder(index, |holder, context| holder.handle_record_confirmed(context, key, purpose));
        Ok(())
    }

    fn execute_holder_record_call(
        &mut self,
        index: NodeIndex,
        is_write: bool,
        supersedes_backup: bool,
    ) -> Result<(), String> {
        if is_write {
            self.flush_holder(index)?;
        }
        self.read_holder_record(index)?;
        if let Some(backup) = self.get_holder_mut(index).memory_backup.as_mut().filter(|_| supersedes_backup) {
            Arc::make_mut(backup).is_superseded = true;
        }
        Ok(())
    }

    /// Makes a superseded process find its disk old (R17).
    pub(crate) fn read_holder_record(&mut self, index: NodeIndex) -> Result<(), String> {
        if std::mem::take(&mut self.get_holder_mut(index).is_superseded) {
            self.apply_holder_action(index, HolderAction::InvalidateDisk(DiskCheckResult::RolledBack))?;
        }
        Ok(())
    }

    fn swap_holder_memory(&mut self, index: NodeIndex) -> Result<(), String> {
        self.get_history_mut().has_lost_storage = true;
        let node = self.get_holder_mut(index);
        let backup = node.memory_backup.take().ok_or("the holder has no backup of its memory")?;
        let other = std::mem::replace(node, Arc::unwrap_or_clone(backup));
        let last_tail_id = other.disk.keys().next_back().map(|key| key.tail_id);
        node.lost_tail_id = node.lost_tail_id.max(other.lost_tail_id).max(last_tail_id);
        // A process that has found its disk old takes over the record.
        node.is_superseded |= other.is_known_old;
        (node.memory_backup, node.was_swapped) = (Some(Arc::new(other)), true);
        (0..self.nodes.len()).try_for_each(|node| self.reset_holder_link(node, index))
    }

    /// Makes the first `write_count` pending writes durable, and drops the others.
    fn store_tail_writes(&mut self, index: NodeIndex, write_count: usize) -> Result<(), String> {
        for write in std::mem::take(&mut self.get_holder_mut(index).pending_writes).into_iter().take(write_count) {
            let key = apply_write(&mut self.get_holder_mut(index).disk, write)?;
            if let Some(last) = self.get_holder(index).disk.get(&key).map(|tail| tail.stored.get_last_position()) {
                let tail_end = self.get_history_mut().tail_ends.entry(key.tail_id).or_default();
                *tail_end = last.index.max(*tail_end);
            }
        }
        Ok(())
    }

    fn restart_holder(&mut self, index: NodeIndex, kind: RestartKind, kept_write_count: usize) -> Result<(), String> {
        self.store_tail_writes(index, kept_write_count)?;
        if kind.uses_backup() {
            self.get_history_mut().has_lost_storage = true;
            let node = self.get_holder_mut(index);
            node.lost_tail_id = node.lost_tail_id.max(node.disk.keys().next_back().map(|key| key.tail_id));
            node.disk = node.backup.clone();
        }
        let node = self.get_holder_mut(index);
        let other_boot_id = node.memory_backup.as_ref().map_or(0, |other| other.process_id.boot_id.0);
        node.process_id.boot_id.0 = node.process_id.boot_id.0.max(other_boot_id) + 1;
        node.record_calls.clear();
        node.is_known_old |= kind == RestartKind::DetectedOldDisk;
        let (boot_id, tails) = (node.process_id.boot_id, node.disk.clone());
        self.call_holder(index, |holder, context| {
            *holder = Holder::recover(
                context,
                boot_id,
                tails.into_iter().map(|(key, tail)| (key, tail.stored)),
                kind.get_verification(),
            );
        });
        self.flush_holder(index)?;
        (0..self.nodes.len()).try_for_each(|node| self.reset_holder_link(node, index))
    }
}
