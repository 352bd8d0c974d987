//! A simulated node: the driver around one real shard, in the role of `twinlog-node`.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use rand::Rng;
use twinlog_consensus::{BootId, CommitMode, GroupId, HardState, NodeId, ProcessId, ReplicaId, Status, StorageId};
use twinlog_proto::v1::CallReply;
use twinlog_shard::{ConnectionKind, Input, MAX_FRAME_BYTES, Output, Shard, ShardSetup};
use twinlog_storage::{
    DiskImage, DiskStatus, NodeFile, OpenError, OpenOptions, Recovery, SimulatedFileSystem, Storage,
};
use twinlog_witness::{RecordSchedule, SchedulerConfig};

use crate::{
    Fault, Simulation, Target, Violation,
    backup::RESTORE_CLIENT_ID,
    checker::{Attempt, Contact, NodeView, OperationId},
    clock::convert_to_unix_ms,
    consumers::CONSUMER_CLIENT_ID,
    event::{Event, ProcessKey},
    link::ConnectionId,
    records::{DiskBackup, RecordProgress},
    store::StoreCall,
    transfers::{CHANNEL_CLIENT_ID, check_delivery_replies},
    violation::{require, violation},
};

const METADATA_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// The typical time from an input to the loop iteration that handles it.
const WAKE_UP_LATENCY: Duration = Duration::from_micros(40);
/// The longest pause before a supervisor restarts a process.
const RESTART_DELAY: Duration = Duration::from_millis(150);
/// A shard that needs more consecutive iterations without any input or any progress of time spins.
const MAX_IDLE_STEP_COUNT: u32 = 10_000;

/// A machine. It outlives its processes.
pub(crate) struct Node {
    pub file_system: Arc<SimulatedFileSystem>,
    pub disk_capacity_bytes: Option<u64>,
    pub process: Option<Box<Process>>,
    pub is_powered: bool,
    pub storage_id: StorageId,
    /// A copy of the disk, for a rollback.
    pub backup: Option<DiskBackup>,
    /// The disk that a [`Fault::SwapDisk`] has taken out.
    pub removed_disk: Option<DiskImage>,
    pub record_progress: RecordProgress,
    /// Set once a process has started on the current disk.
    pub is_formatted: bool,
    /// Whether a crash in the middle of file operations is a power loss.
    pub loses_power_at_crash: bool,
    /// The injected flush errors for which no process has exited yet.
    pub flush_error_count: u32,
    /// The groups of which the node has or had a replica.
    pub hosted_groups: BTreeSet<GroupId>,
    /// For each replica that may be on the disk, the last hard state that is known to be durable.
    pub hard_states: BTreeMap<GroupId, Option<HardState>>,
    /// Set once a bit of the disk was flipped. Any later start may find data missing.
    pub is_corrupted: bool,
    /// Set once a second process has run as this node.
    pub has_had_copy: bool,
    /// Set while a start without the restart marker needs the operator's word that the disk is old (R10).
    pub is_undetectably_old: bool,
    /// The groups that may have lost entries on this node, until they have caught up again.
    pub damaged_groups: BTreeSet<GroupId>,
    /// How far the last [`Output::SaveTime`] since the boot was ahead of the true time, its lag, and the true time of the
    /// first confirmation.
    saved_time_error_ms: Option<(i64, u64, u64)>,
    start_count: u32,
}

impl Default for Node {
    fn default() -> Self {
        Self {
            file_system: Arc::default(),
            disk_capacity_bytes: None,
            process: None,
            is_powered: true,
            storage_id: StorageId::default(),
            backup: None,
            removed_disk: None,
            record_progress: RecordProgress::default(),
            is_formatted: false,
            loses_power_at_crash: false,
            flush_error_count: 0,
            hosted_groups: BTreeSet::new(),
            hard_states: BTreeMap::new(),
            is_corrupted: false,
            has_had_copy: false,
            is_undetectably_old: false,
            damaged_groups: BTreeSet::new(),
            saved_time_error_ms: None,
            start_count: 0,
        }
    }
}

/// A running process.
pub(crate) struct Process {
    pub key: ProcessKey,
    pub process_id: ProcessId,
    pub shard: Shard,
    pub peer_ids: Vec<NodeId>,
    pub are_links_open: bool,
    pub unready_reason: Option<twinlog_shard::UnreadyReason>,
    pub connection_ids: BTreeMap<(u32, ConnectionKind), ConnectionId>,
    pub pending_dials: BTreeSet<(u32, ConnectionKind)>,
    pub contact: Contact,
    /// The calls that are in the inbox, by call ID.
    pub queued_calls: BTreeMap<u64, OperationId>,
    /// The calls that the shard has not answered, by call ID, each with the time by which it must.
    attempts: BTreeMap<u64, (Attempt, Duration)>,
    inbox: VecDeque<Input>,
    node_file: NodeFile,
    metadata_version: u64,
    start_time: Duration,
    next_step_time: Option<Duration>,
    /// Set during an iteration that takes time: when it has read its clock, and the number of its inputs.
    running_iteration: Option<(Duration, usize)>,
    idle_step_count: u32,
    view: NodeView,
    logged_statuses: BTreeMap<GroupId, Status>,
}

impl Simulation {
    pub(crate) fn find_process(&mut self, key: ProcessKey) -> Option<&mut Process> {
        self.nodes[key.node_id as usize].process.as_deref_mut().filter(|process| process.key == key)
    }

    pub(crate) fn get_process(&self, node_id: u32) -> Option<&Process> {
        self.nodes[node_id as usize].process.as_deref()
    }

    pub(crate) fn is_paused(&self, node_id: u32) -> bool {
        self.faults.values().any(|fault| *fault == Fault::Pause { node_id })
    }

    pub(crate) fn open_storage(&mut self, node_id: u32) -> Result<(Storage, Recovery, BootId), OpenError> {
        let boot_id = BootId(self.random.random());
        let options = OpenOptions { node_id: NodeId(node_id), boot_id, random_seed: self.random.random() };
        let node = &mut self.nodes[node_id as usize];
        let (storage, recovery) = Storage::open(node.file_system.clone(), self.config.storage.clone(), options)?;
        node.storage_id = recovery.storage_id;
        Ok((storage, recovery, boot_id))
    }

    pub(crate) fn schedule_start(&mut self, node_id: u32) {
        let delay = self.draw_duration(RESTART_DELAY);
        self.schedule(delay, Event::StartProcess { node_id });
    }

    pub(crate) fn start_process(&mut self, node_id: u32) -> Result<(), Violation> {
        if self.get_process(node_id).is_some() || self.faults.values().any(|fault| fault.keeps_node_down(node_id)) {
            return Ok(());
        }
        let node = &mut self.nodes[node_id as usize];
        if !node.is_powered {
            node.saved_time_error_ms = None;
        }
        node.is_powered = true;
        let result = self.create_process(node_id);
        let node = &mut self.nodes[node_id as usize];
        match result {
            Ok(Some(process)) => {
                let key = process.key;
                node.process = Some(Box::new(process));
                node.is_formatted = true;
                self.observe_process(key)?;
                self.request_step(key, Duration::ZERO);
                let delay = self.draw_duration(METADATA_POLL_INTERVAL);
                self.schedule(delay, Event::PollMetadata(key));
                return Ok(());
            }
            Ok(None) => {}
            Err(error) => {
                tracing::info!(time = ?self.now, node_id, %error, "a process fails to start");
                let lacks_space = node.disk_capacity_bytes.is_some() && error.to_string().contains("no storage space");
                if node.file_system.is_operation_limit_reached() {
                    self.complete_crash(node_id);
                } else if lacks_space {
                    // A full disk may prevent the first start, which writes the identity and the metadata, but no restart.
                    require!(!node.is_formatted, Stability, "node {node_id} cannot restart: {error}");
                } else if node.flush_error_count > 0 {
                    node.flush_error_count -= 1;
                } else {
                    // The operator empties a disk that is too corrupted to start from.
                    require!(node.is_corrupted, Stability, "node {node_id} cannot start: {error}");
                    self.wipe_disk(node_id);
                }
            }
        }
        self.exit_process(node_id);
        Ok(())
    }

    /// Returns `None` if the node has no metadata and cannot get it now.
    fn create_process(&mut self, node_id: u32) -> Result<Option<Process>, OpenError> {
        let (storage, recovery, boot_id) = self.open_storage(node_id)?;
        let Recovery { storage_id, mut disk_status, node_file, replicas } = recovery;
        let cached_version = node_file.get_metadata().and_then(|bytes| bytes.first_chunk().copied());
        let metadata_version = match cached_version {
            Some(bytes) => u64::from_le_bytes(bytes),
            None => {
                let Some(version) = self.read_stored_metadata_version(node_id) else { return Ok(None) };
                node_file.save_metadata(1, version.to_le_bytes().to_vec().into())?;
                version
            }
        };
        let node = &mut self.nodes[node_id as usize];
        if node.is_undetectably_old && disk_status == DiskStatus::Unverified {
            disk_status = DiskStatus::RolledBack;
        }
        tracing::info!(time = ?self.now, node_id, ?disk_status, metadata_version, "a process starts");
        node.start_count += 1;
        let process_id = ProcessId { replica_id: ReplicaId { node_id: NodeId(node_id), storage_id }, boot_id };
        let start_count = node.start_count;
        let time_error_ms = self.nodes[node_id as usize].saved_time_error_ms;
        let saved_time = time_error_ms.map(|(error_ms, lag_ms, start_ms)| twinlog_shard::SavedTime {
            unix_ms: convert_to_unix_ms(self.now).saturating_add_signed(error_ms),
            lag_ms,
            tracked_ms: convert_to_unix_ms(self.now) - start_ms,
        });
        let witness = self.machines.as_ref().map(|machines| machines.witness.clone()).unwrap_or_default();
        let setup = ShardSetup {
            config: self.config.shard.clone(),
            scheduler_config: SchedulerConfig {
                min_claim_timeout: self.config.min_claim_timeout,
                ..witness.get_scheduler_config()
            },
            probe_config: witness.get_probe_config(),
            record_schedule: RecordSchedule {
                min_call_spacing: self.config.min_call_spacing,
                relay_count: self.config.relay_count,
                ..witness.get_record_schedule()
            },
            process_id,
            random_seed: self.random.random(),
            metadata: Arc::clone(&self.metadata_versions[&metadata_version]),
            storage,
            replicas,
            disk_status,
            saved_time,
        };
        let shard = Shard::new(setup, self.read_clocks(node_id, self.now));
        Ok(Some(Process {
            key: ProcessKey { node_id, start_count },
            process_id,
            shard,
            peer_ids: Vec::new(),
            are_links_open: false,
            unready_reason: None,
            connection_ids: BTreeMap::new(),
            pending_dials: BTreeSet::new(),
            contact: Contact::default(),
            queued_calls: BTreeMap::new(),
            attempts: BTreeMap::new(),
            inbox: VecDeque::new(),
            node_file,
            metadata_version,
            start_time: self.now,
            next_step_time: None,
            running_iteration: None,
            idle_step_count: 0,
            view: NodeView::default(),
            logged_statuses: BTreeMap::new(),
        }))
    }

    pub(crate) fn kill_process(&mut self, key: ProcessKey) {
        if self.find_process(key).is_some() {
            self.exit_process(key.node_id);
        }
    }

    /// Ends the node's process, if any. A supervisor starts another unless a fault prevents that.
    pub(crate) fn exit_process(&mut self, node_id: u32) {
        let node = &mut self.nodes[node_id as usize];
        node.file_system.limit_operations(None);
        if let Some(process) = node.process.take() {
            tracing::info!(time = ?self.now, node_id, "a process exits");
            process
                .connection_ids
                .into_values()
                .for_each(|connection_id| self.close_connection(node_id, connection_id));
        }
        self.schedule_start(node_id);
    }

    pub(crate) fn deliver_input(&mut self, key: ProcessKey, input: Input) {
        if let Some(process) = self.find_process(key) {
            process.inbox.push_back(input);
            let latency = self.draw_latency(WAKE_UP_LATENCY);
            self.request_step(key, latency);
        }
    }

    /// Makes the process run an iteration after `delay` at the latest.
    pub(crate) fn request_step(&mut self, key: ProcessKey, delay: Duration) {
        let time = self.now + delay;
        if let Some(process) = self.find_process(key)
            && process.next_step_time.is_none_or(|step_time| time < step_time && process.running_iteration.is_none())
        {
            process.next_step_time = Some(time);
            self.events.push(time, Event::StepProcess(key));
        }
    }

    pub(crate) fn handle_step_event(&mut self, key: ProcessKey) -> Result<(), Violation> {
        let now = self.now;
        let is_due = self.find_process(key).and_then(|process| process.next_step_time.take_if(|time| *time == now));
        if is_due.is_none() || self.is_paused(key.node_id) {
            return Ok(());
        }
        if let Some(wait) = self.draw_cpu_wait(key.node_id) {
            self.request_step(key, wait);
            return Ok(());
        }
        if let Some(duration) = self.draw_iteration_duration()
            && let Some(process) = self.find_process(key).filter(|process| process.running_iteration.is_none())
        {
            process.running_iteration = Some((now, process.inbox.len()));
            self.request_step(key, duration);
            return Ok(());
        }
        // A real loop can fire its timers before it has read every socket.
        let input_limit = if self.machines.is_none() && self.random.random_ratio(1, 10) {
            self.random.random_range(0..3)
        } else {
            usize::MAX
        };
        self.step_process(key, input_limit)
    }

    /// Runs one iteration of the shard's loop with up to `input_limit` inputs.
    pub(crate) fn step_process(&mut self, key: ProcessKey, input_limit: usize) -> Result<(), Violation> {
        let _span = tracing::info_span!("step", time = ?self.now, node = key.node_id).entered();
        let Some(process) = self.nodes[key.node_id as usize].process.as_deref_mut() else { return Ok(()) };
        let (clock_time, input_limit) = process.running_iteration.take().unwrap_or((self.now, input_limit));
        let (start_time, duration) = (process.start_time, self.now - clock_time);
        let now = self.read_clocks(key.node_id, start_time + duration);
        let process = self.nodes[key.node_id as usize].process.as_deref_mut().expect("the process was found above");
        let input_count = process.inbox.len().min(input_limit);
        for input in process.inbox.drain(..input_count) {
            match &input {
                Input::Frame { .. } => process.contact.peer_frame_time = self.now,
                Input::Calls { calls, .. } => {
                    for call in calls {
                        let Some(operation_id) = process.queued_calls.remove(&call.id) else { continue };
                        let timeout =
                            Duration::from_millis(call.timeout_ms.into()) + self.config.shard.heartbeat_interval * 2;
                        let attempt = self.checker.start_attempt(operation_id, self.now);
                        process.attempts.insert(call.id, (attempt, self.now + timeout));
                    }
                }
                _ => {}
            }
            process.shard.handle_input(now, input);
        }
        let mut outputs = Vec::new();
        process.shard.poll_outputs(now, &mut outputs);
        let mut delay = process.shard.get_next_deadline().duration_since(now.monotonic + duration);
        process.idle_step_count =
            if (delay + duration).is_zero() && input_count == 0 { process.idle_step_count + 1 } else { 0 };
        require!(process.idle_step_count < MAX_IDLE_STEP_COUNT, Liveness, "the loop of node {} spins", key.node_id);
        if !process.inbox.is_empty() {
            delay = Duration::ZERO;
        }
        self.statistics.add_count("steps", 1);
        self.request_step(key, delay + WAKE_UP_LATENCY);
        self.observe_process(key)?;
        for output in outputs {
            self.perform_output(key, output)?;
        }
        let now = self.now;
        let oldest_attempt = self.find_process(key).and_then(|process| process.attempts.first_key_value());
        if let Some((call_id, _)) = oldest_attempt.filter(|(_, (_, deadline))| *deadline < now) {
            return Err(violation!(Liveness, "node {} has not answered call {call_id} at its timeout", key.node_id));
        }
        Ok(())
    }

    fn observe_process(&mut self, key: ProcessKey) -> Result<(), Violation> {
        if !self.has_checks() {
            return Ok(());
        }
        // A follower without space for its backlog holds nothing.
        if self.has_limited_disk() {
            self.checker.excuse_rack_order(self.now);
        }
        let node = &mut self.nodes[key.node_id as usize];
        let Some(Process { shard, view, logged_statuses, .. }) = node.process.as_deref_mut() else { return Ok(()) };
        self.checker.observe_storage(
            self.now,
            NodeId(key.node_id),
            view,
            shard.get_storage(),
            shard.list_group_ids(),
        )?;
        if shard.get_storage().get_durable_sequence() == shard.get_storage().get_last_sequence() {
            node.hard_states.retain(|group_id, _| shard.get_replica(*group_id).is_some());
        }
        for group_id in shard.list_group_ids() {
            let Some(replica) = shard.get_replica(group_id) else { continue };
            node.hosted_groups.insert(group_id);
            let hard_state = node.hard_states.entry(group_id).or_default();
            if !replica.has_pending_writes() {
                *hard_state = Some(replica.get_hard_state().clone());
            }
            replica.validate().map_err(|cause| violation!(Stability, "group {group_id} on {key:?}: {cause}"))?;
            if let Some(defect) = replica.get_defect() {
                return Err(violation!(Stability, "group {group_id} on {key:?} has halted: {defect}"));
            }
            if tracing::enabled!(tracing::Level::DEBUG) {
                let status = replica.get_status();
                if logged_statuses.insert(group_id, status.clone()).as_ref() != Some(&status) {
                    let (last, commit) = (replica.get_log().get_last_index().0, replica.get_commit_index().0);
                    tracing::debug!(group = group_id.0, last, commit, ?status, "a replica changes");
                }
            }
        }
        if self.config.transfer_share > 0.0 {
            self.checker.check_rack_order(self.now, NodeId(key.node_id), shard)?;
            self.checker.check_new_transfers(self.config.allows_lost_records)?;
        }
        self.update_damaged_groups(key.node_id);
        self.record_restorable_offsets(key.node_id);
        self.observe_rollback_guard(key.node_id)
    }

    fn perform_output(&mut self, key: ProcessKey, output: Output) -> Result<(), Violation> {
        let node_id = key.node_id;
        let Some(process) = self.find_process(key) else { return Ok(()) };
        match output {
            Output::ReadReply { client_id: CONSUMER_CLIENT_ID, call_id, reply } => {
                self.consumers.record_reply(reply.build_call_reply(call_id))
            }
            Output::Replies { client_id: CONSUMER_CLIENT_ID, replies } => {
                replies.into_iter().for_each(|reply| self.consumers.record_reply(reply))
            }
            Output::ReadReply { client_id: RESTORE_CLIENT_ID, call_id, reply } => {
                self.restore_calls.record_reply(reply.build_call_reply(call_id))
            }
            Output::Replies { client_id: RESTORE_CLIENT_ID, replies } => {
                replies.into_iter().for_each(|reply| self.restore_calls.record_reply(reply))
            }
            Output::ReadReply { call_id, reply, .. } => self.send_reply(key, reply.build_call_reply(call_id))?,
            Output::Replies { client_id: CHANNEL_CLIENT_ID, replies } => check_delivery_replies(&replies)?,
            Output::Replies { replies, .. } => replies.into_iter().try_for_each(|reply| self.send_reply(key, reply))?,
            Output::OpenLinks => process.are_links_open = true,
            Output::RefuseLinks => process.are_links_open = false,
            Output::SetUnreadyReason(reason) => process.unready_reason = reason,
            Output::SetPeers(peer_ids) => {
                process.peer_ids.clone_from(&peer_ids);
                for (peer_id, kind) in
                    peer_ids.iter().flat_map(|id| [(id.0, ConnectionKind::Replication), (id.0, ConnectionKind::Bulk)])
                {
                    self.schedule_dial(key, peer_id, kind, Duration::ZERO);
                }
            }
            Output::SendFrame { link_id, frame } => {
                require!(
                    frame.len() <= MAX_FRAME_BYTES,
                    Stability,
                    "node {node_id} sends a frame of {} bytes",
                    frame.len()
                );
                self.send_frame(node_id, link_id, frame);
            }
            Output::CloseLink { link_id } => self.close_connection(node_id, link_id),
            Output::SendChannelMessage { node_id: receiver, message } => {
                self.send_channel_message(node_id, receiver.0, message)
            }
            Output::StorageJob(job) => self.start_job(key, job),
            Output::RegisterBatch { batch, call_id } => self.send_store_call(key, StoreCall::Batch(batch, call_id)),
            Output::RecordCall { call_id, request } => self.send_store_call(key, StoreCall::Record(call_id, request)),
            Output::TakeoverCall { sent_at, request } => {
                self.send_store_call(key, StoreCall::Takeover(sent_at, request))
            }
            // The simulated clients repeat their calls instead.
            Output::PingClients => {}
            Output::Probe(probe_id) => self.send_store_call(key, StoreCall::Probe(probe_id)),
            Output::SaveTime(twinlog_shard::SavedTime { unix_ms, lag_ms, tracked_ms }) => {
                let error_ms = unix_ms as i64 - convert_to_unix_ms(self.now) as i64;
                let start_ms = convert_to_unix_ms(self.now).saturating_sub(tracked_ms);
                self.nodes[node_id as usize].saved_time_error_ms = Some((error_ms, lag_ms, start_ms));
            }
            Output::RefreshMetadata => self.refresh_metadata(key),
            Output::RecordGenerations(generations) => self.record_generations(node_id, &generations),
            Output::AdminReply { request_id, reply } => self.operator.record_reply(request_id, reply),
            Output::ShutdownCompleted => self.exit_process(node_id),
            Output::Fatal(cause) => {
                let flush_error_count = &mut self.nodes[node_id as usize].flush_error_count;
                require!(*flush_error_count > 0, Stability, "node {node_id} exits: {cause}");
                *flush_error_count -= 1;
                self.statistics.add_count("fatal_exits", 1);
                self.exit_process(node_id);
            }
        }
        Ok(())
    }

    fn send_reply(&mut self, key: ProcessKey, CallReply { id, result }: CallReply) -> Result<(), Violation> {
        let node_id = key.node_id;
        let attempt =
            self.find_process(key).and_then(|process| Some((process.attempts.remove(&id)?.0, process.contact)));
        let (Some((attempt, contact)), Some(result)) = (attempt, result) else {
            return Err(violation!(Stability, "node {node_id} answers call {id} twice or without a result"));
        };
        tracing::trace!(operation = attempt.operation_id, ?result, "a shard replies");
        let replica = result.get_header().and_then(|header| self.get_replica(node_id, header.group));
        let is_leader_paired = replica.is_some_and(|replica| replica.get_commit_mode() == Some(CommitMode::Paired));
        if self.has_checks() {
            self.checker.check_reply(&attempt, &result, Contact { is_leader_paired, ..contact })?;
        }
        self.send_result(attempt.operation_id, node_id, result);
        Ok(())
    }

    fn read_stored_metadata_version(&self, node_id: u32) -> Option<u64> {
        self.store.contents.metadata_version.filter(|_| self.is_connected(Target::Node(node_id), Target::Witness))
    }

    pub(crate) fn poll_metadata(&mut self, key: ProcessKey) {
        if self.find_process(key).is_some() {
            self.refresh_metadata(key);
            self.schedule(METADATA_POLL_INTERVAL, Event::PollMetadata(key));
        }
    }

    fn refresh_metadata(&mut self, process: ProcessKey) {
        if let Some(version) = self.read_stored_metadata_version(process.node_id)
            && let Some(poller) = self.get_process(process.node_id)
        {
            // A real poll starts after the loop iteration that has requested it.
            let start_time = self.read_clocks(process.node_id, poller.start_time).monotonic + Duration::from_nanos(1);
            let event = Event::CompleteMetadataPoll { process, start_time, version };
            self.send_message(Target::Witness, Target::Node(process.node_id), event);
        }
    }

    pub(crate) fn complete_metadata_poll(
        &mut self,
        key: ProcessKey,
        start_time: twinlog_consensus::MonotonicTime,
        version: u64,
    ) {
        self.deliver_metadata(key.node_id, version);
        let metadata = Arc::clone(&self.metadata_versions[&version]);
        let Some(process) = self.find_process(key) else { return };
        let unsaved_generations =
            if process.metadata_version < version { metadata.generations.clone() } else { BTreeMap::new() };
        let status = twinlog_shard::MetadataPollStatus {
            stored_policy: Some((start_time, metadata.get_retention())),
            unsaved_generations,
        };
        self.deliver_input(key, Input::MetadataPolled(status));
    }

    pub(crate) fn deliver_metadata(&mut self, node_id: u32, version: u64) {
        let Some(process) = self.nodes[node_id as usize].process.as_deref_mut() else { return };
        if version > process.metadata_version
            && process.node_file.save_metadata(1, version.to_le_bytes().to_vec().into()).is_ok()
        {
            process.metadata_version = version;
            let key = process.key;
            self.deliver_input(key, Input::Metadata(Arc::clone(&self.metadata_versions[&version])));
        }
    }
}
