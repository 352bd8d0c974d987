//! Connects the node's [`Holder`] to the WAL and to the peer links.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use twinlog_consensus::{
    GroupId, Holder, HolderContext, HolderOutput, MonotonicTime, NodeId, ProcessId, RecordPurpose, Register, ReplicaId,
    TailKey, TailReply, TailRequest, Verification, WriteId,
};
use twinlog_proto::v1::ClusterMetadata;
use twinlog_storage::{DiskStatus, Storage, TailEvent, TailReadError, WriteSequence};

use super::cleanup::CleanupSchedule;
use super::reads::TailReadQueue;
use super::record_calls::RecordCallQueue;
use crate::peers::PeerTable;
use crate::peers::frame::Item;
use crate::witness::WitnessDriver;

/// A leader that is silent for this long has replaced its holder, or cannot commit anyway.
const ORPHAN_TIMEOUT: Duration = Duration::from_secs(5);

/// The environment of one call on the holder.
pub(super) struct HolderIo<'a> {
    pub storage: &'a mut Storage,
    pub peers: &'a mut PeerTable,
}

/// A message between a replica and the holder of the same node.
pub(super) enum LocalMessage {
    Request(TailRequest),
    Reply(TailReply),
}

/// The tails that this node holds for other nodes.
pub(super) struct HolderDriver {
    holder: Holder,
    executor: OutputExecutor,
    cleanup: CleanupSchedule,
}

/// Performs the outputs of the holder.
struct OutputExecutor {
    process_id: ProcessId,
    /// In ascending order.
    unflushed_writes: VecDeque<(WriteSequence, WriteId)>,
    local_messages: VecDeque<(GroupId, LocalMessage)>,
    reads: TailReadQueue,
    record_calls: RecordCallQueue,
    /// An empty buffer that is reused.
    outputs: Vec<HolderOutput>,
}

impl OutputExecutor {
    fn execute_call<T>(&mut self, io: HolderIo, call: impl FnOnce(&mut HolderContext) -> T) -> T {
        let HolderIo { storage, peers } = io;
        let result = call(&mut HolderContext {
            has_space: !storage.get_pressure().is_disk_full,
            get_tail_space: &|| storage.get_tail_space(),
            is_leader_healthy: &|leader| {
                peers.get_healthy_link(leader.replica_id.node_id).is_some_and(|link| link.remote == leader)
            },
            outputs: &mut self.outputs,
        });
        for output in self.outputs.drain(..) {
            match output {
                HolderOutput::Write { write_id, write } => {
                    self.unflushed_writes.push_back((storage.write_tail(write), write_id))
                }
                HolderOutput::ReadEntries(read) => self.reads.push_read(read),
                HolderOutput::CallRecord { key, purpose } => self.record_calls.push_call(key, purpose),
                HolderOutput::Send { recipient, group_id, reply } if recipient == self.process_id => {
                    self.local_messages.push_back((group_id, LocalMessage::Reply(reply)));
                }
                HolderOutput::Send { recipient, group_id, reply } => {
                    if let Some(link) =
                        peers.get_link(recipient.replica_id.node_id).filter(|link| link.remote == recipient)
                    {
                        link.send_item(&Item::TailReply { group_id, reply });
                    }
                }
            }
        }
        result
    }
}

impl HolderDriver {
    /// Restores the tails that storage has recovered. The first flush of the process records `disk_status` in them.
    pub fn recover(io: HolderIo, process_id: ProcessId, disk_status: DiskStatus) -> Self {
        let verification = match disk_status {
            DiskStatus::Intact => Verification::Verified,
            DiskStatus::Unverified => Verification::Unverified,
            DiskStatus::RolledBack => Verification::RolledBack,
        };
        let tails: Vec<_> = io.storage.iterate_tails().map(|(key, tail)| (key, tail.clone())).collect();
        let mut executor = OutputExecutor {
            process_id,
            unflushed_writes: VecDeque::new(),
            local_messages: VecDeque::new(),
            reads: TailReadQueue::default(),
            record_calls: RecordCallQueue::default(),
            outputs: Vec::new(),
        };
        let corrupt_group_ids = io.storage.list_groups_with_lost_tail_writes();
        let holder = executor.execute_call(io, |context| {
            let mut holder = Holder::recover(context, process_id.boot_id, tails, verification);
            corrupt_group_ids.into_iter().for_each(|group_id| holder.invalidate_group(context, group_id));
            holder
        });
        Self { holder, executor, cleanup: CleanupSchedule::default() }
    }

    pub fn get_holder(&self) -> &Holder {
        &self.holder
    }

    /// Makes one call on the holder, and performs its outputs.
    pub fn step_holder(&mut self, io: HolderIo, call: impl FnOnce(&mut Holder, &mut HolderContext)) {
        self.executor.execute_call(io, |context| call(&mut self.holder, context));
    }

    /// Sends the acknowledgements that have waited for the writes up to `sequence`.
    pub fn handle_writes_durable(&mut self, io: HolderIo, sequence: WriteSequence) {
        let writes = &mut self.executor.unflushed_writes;
        let last_write = writes.drain(..writes.partition_point(|write| write.0 <= sequence)).next_back();
        if let Some((_, write_id)) = last_write {
            self.step_holder(io, |holder, context| holder.handle_writes_durable(context, write_id));
        }
    }

    /// Returns the number of tails that it has trimmed.
    pub fn handle_storage_event(&mut self, io: HolderIo, event: TailEvent) -> usize {
        match event {
            TailEvent::EntriesRead { key, result } => {
                if let Some(read) =
                    self.executor.reads.finish_read(key).filter(|_| result != Err(TailReadError::Transient))
                {
                    let entries = (result != Err(TailReadError::Corrupt)).then(|| result.unwrap_or_default());
                    self.step_holder(io, |holder, context| holder.handle_entries_read(context, read, entries));
                }
            }
            TailEvent::TrimDue(batches) => return self.trim_oldest_tails(io, batches),
            TailEvent::Unreadable(key) => {
                self.step_holder(io, |holder, context| holder.handle_unreadable_tail(context, key))
            }
            TailEvent::Degraded(key) => {
                self.step_holder(io, |holder, context| holder.handle_degraded_tail(context, key))
            }
            TailEvent::Corrupt(key) => self.step_holder(io, |holder, context| holder.invalidate_tail(context, key)),
        }
        0
    }

    fn trim_oldest_tails(&mut self, io: HolderIo, batches: Vec<Vec<TailKey>>) -> usize {
        self.executor.execute_call(io, |context| {
            let trim_batch = |keys: &Vec<_>| keys.iter().filter(|key| self.holder.trim_tail(context, **key)).count();
            batches.iter().map(trim_batch).find(|trim_count| *trim_count > 0).unwrap_or(0)
        })
    }

    /// Starts to read the parts of closed tails that candidates wait for.
    pub fn start_entry_reads(&mut self, io: HolderIo) {
        self.executor.reads.start_due_reads(io.storage, io.peers);
    }

    /// Requests the holder's calls on the node's record, and returns one for [`Holder::handle_record_confirmed`].
    pub fn poll_record_call(
        &mut self,
        now: MonotonicTime,
        witness: &mut WitnessDriver,
    ) -> Option<(TailKey, RecordPurpose)> {
        self.executor.record_calls.poll_completed_call(now, witness)
    }

    /// Returns when [`Self::poll_record_call`] has a result without a reply of the witness.
    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        self.executor.record_calls.get_next_deadline()
    }

    /// Queues the `request` of one of this node's replicas.
    pub fn send_local_request(&mut self, group_id: GroupId, request: TailRequest) {
        self.executor.local_messages.push_back((group_id, LocalMessage::Request(request)));
    }

    pub fn poll_local_message(&mut self) -> Option<(GroupId, LocalMessage)> {
        self.executor.local_messages.pop_front()
    }

    /// Returns whether the periodic work on all tails is due, and schedules the next.
    pub fn start_scan(&mut self, now: MonotonicTime) -> bool {
        self.cleanup.start_scan(now)
    }

    /// Returns the leaders of the open tails. The node must time their silence, also if it does not dial them.
    pub fn list_leaders(&self) -> BTreeSet<ReplicaId> {
        self.holder.iterate_tails().filter_map(|tail| Some(tail.leader?.replica_id)).collect()
    }

    /// Closes the tails of failed leaders, which then stay verified across a reboot (T3).
    pub fn close_orphaned_tails(&mut self, io: HolderIo) {
        let mut failed_leaders = self.list_leaders();
        failed_leaders
            .retain(|leader| io.peers.get_failure(*leader).is_some_and(|failure| failure.duration >= ORPHAN_TIMEOUT));
        if !failed_leaders.is_empty() {
            io.peers.invalidate_needed_nodes();
        }
        self.step_holder(io, |holder, context| {
            holder.close_open_tails(context, |leader| failed_leaders.contains(&leader.replica_id))
        });
    }

    /// Returns the groups whose register must be read now. Report each result with [`Self::record_register_reply`].
    pub fn take_due_reads(&mut self, now: MonotonicTime, metadata: &ClusterMetadata) -> Vec<GroupId> {
        self.cleanup.take_due_reads(now, &self.holder, metadata)
    }

    pub fn record_register_reply(&mut self, group_id: GroupId) {
        self.cleanup.record_reply(group_id);
    }

    /// Starts to ask the replicas that `register` names whether the tails before it may be deleted.
    pub fn start_deletion_query(&mut self, now: MonotonicTime, group_id: GroupId, register: &Register) {
        self.cleanup.start_query(now, group_id, register);
    }

    /// Returns the nodes to which the holder needs a connection.
    pub fn list_queried_node_ids(&self) -> impl Iterator<Item = NodeId> {
        self.cleanup.get_queries().values().flat_map(|query| query.node_ids)
    }

    pub fn send_deletion_queries(&mut self, peers: &mut PeerTable, now: MonotonicTime) {
        if self.cleanup.end_finished_queries(now, &self.holder) {
            peers.invalidate_needed_nodes();
        }
        for (&group_id, query) in self.cleanup.get_queries() {
            for reply in self.holder.build_deletion_queries(TailKey { group_id, tail_id: query.end }) {
                for node_id in query.node_ids {
                    let reply = reply.clone();
                    if node_id == self.executor.process_id.replica_id.node_id {
                        self.executor.local_messages.push_back((group_id, LocalMessage::Reply(reply)));
                    } else {
                        peers.require_node(node_id);
                        peers.send_to_node(node_id, &Item::TailReply { group_id, reply });
                    }
                }
            }
        }
    }
}
